//! The labels and the text of the lines that a selection has found.

use super::label_source::UNKNOWN_LEVEL;
use super::{BUILT_IN_LABELS, ERROR_LABEL, JSON_ERROR, LEVEL_LABEL, Selection};
use crate::syntax::{Stage, TemplatePart};
use insitu_model::record::Line;
use insitu_query::label::{Bump, read_line};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

pub type LineLabels<'a> = BTreeMap<Cow<'a, str>, Cow<'a, str>>;

/// After each stage, the text and the labels may each have this many times the line's size, and [`EXTRA_ENTRY_BYTES`].
const MAX_ENTRY_GROWTH: usize = 32;
const EXTRA_ENTRY_BYTES: usize = 4 << 10;

/// A pipeline makes a line far larger than it is in its log.
#[derive(Debug, thiserror::Error)]
#[error(
    "the stages of the query grow a line of {0} bytes to over {MAX_ENTRY_GROWTH} times its size"
)]
pub struct EntryTooLarge(usize);

pub struct Entry<'a> {
    pub labels: LineLabels<'a>,
    pub text: Cow<'a, str>,
}

impl Entry<'_> {
    /// In bytes, of the text and the labels.
    pub fn measure_size(&self) -> usize {
        self.text.len() + measure_labels(&self.labels)
    }
}

fn measure_labels(labels: &LineLabels<'_>) -> usize {
    labels
        .iter()
        .map(|(name, value)| name.len() + value.len())
        .sum()
}

/// `text`, which borrows `bytes` if it lies in them.
fn borrow_or_copy<'a>(text: &str, bytes: &'a [u8]) -> Cow<'a, str> {
    let start = text.as_ptr().addr().wrapping_sub(bytes.as_ptr().addr());
    let slice = bytes.get(start..).and_then(|rest| rest.get(..text.len()));
    (slice.and_then(|slice| str::from_utf8(slice).ok()))
        .map_or_else(|| text.to_owned().into(), Cow::Borrowed)
}

impl Selection {
    /// The fields that [`Selection::build_entry`] needs in [`Line::columns`].
    pub fn list_columns(&self) -> Vec<String> {
        let fields = self.list_column_labels().map(|it| self.get_field_name(it));
        Vec::from_iter(BTreeSet::from_iter(fields).into_iter().map(str::to_owned))
    }

    fn list_column_labels(&self) -> impl Iterator<Item = &str> {
        let labels = self.stream_labels.keys().chain(&self.metadata_labels);
        (labels.map(String::as_str))
            .filter(|label| *label != LEVEL_LABEL && !BUILT_IN_LABELS.contains(label))
    }

    pub fn build_entry<'a>(&'a self, line: &'a Line) -> Result<Entry<'a>, EntryTooLarge> {
        let content = &line.content;
        let (bytes, arena) = (content.get_text(), Bump::new());
        let output = read_line(bytes, &arena);
        let mut text = borrow_or_copy(output, bytes);
        let has_metadata = self.list_parsers().next().is_none();
        let level = line.level.map_or(UNKNOWN_LEVEL, |level| level.as_str());
        let own_labels = [
            (LEVEL_LABEL, Some(level)),
            ("node", Some(line.key.node.as_str())),
            ("path", Some(content.get_path())),
            ("service_name", Some(content.get_service())),
            ("span_id", content.get_span_id().filter(|_| has_metadata)),
            ("trace_id", content.get_trace_id().filter(|_| has_metadata)),
        ];
        let columns = self.list_column_labels().map(|label| {
            let values = line.columns.get(self.get_field_name(label));
            (label, values.and_then(|it| it.first()).map(String::as_str))
        });
        let mut labels = LineLabels::new();
        for (name, value) in own_labels.into_iter().chain(columns) {
            labels.extend(value.map(|value| (name.into(), value.into())));
        }
        let max_bytes = MAX_ENTRY_GROWTH * line.measure_size() + EXTRA_ENTRY_BYTES;
        let check_size = |byte_count: usize| match byte_count <= max_bytes {
            true => Ok(()),
            false => Err(EntryTooLarge(bytes.len())),
        };
        for stage in &self.stages {
            match stage {
                Stage::Parser(parser) => {
                    let mut byte_count = measure_labels(&labels);
                    let is_valid = parser.visit_labels(output, &arena, |name, value| {
                        let name = self.name_parsed_label(name);
                        if name != ERROR_LABEL && !labels.contains_key(name.as_str()) {
                            let value = borrow_or_copy(value.decode(&arena), bytes);
                            byte_count += name.len() + value.len();
                            labels.insert(name.into(), value);
                        }
                        match byte_count <= max_bytes {
                            true => ControlFlow::Continue(()),
                            false => ControlFlow::Break(()),
                        }
                    });
                    check_size(byte_count)?;
                    if !is_valid {
                        labels.insert(ERROR_LABEL.into(), JSON_ERROR.into());
                    }
                }
                Stage::LineFormat(parts) => {
                    let pieces = parts.iter().map(|part| match part {
                        TemplatePart::Text(literal) => literal.as_str(),
                        TemplatePart::Label(name) => {
                            labels.get(name.as_str()).map_or("", |value| value)
                        }
                        TemplatePart::Line => &text,
                    });
                    check_size(pieces.clone().map(str::len).sum())?;
                    text = Cow::Owned(pieces.collect());
                }
                Stage::Drop(names) => {
                    labels.retain(|name, _| names.iter().all(|dropped| dropped != name))
                }
                Stage::Keep(names) => labels
                    .retain(|name, _| name == ERROR_LABEL || names.iter().any(|kept| kept == name)),
                Stage::LineFilter { .. } | Stage::LabelFilter(_) => {}
            }
        }
        labels.retain(|_, value| !value.is_empty());
        Ok(Entry { labels, text })
    }
}
