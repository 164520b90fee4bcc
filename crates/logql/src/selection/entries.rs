//! The labels and the text of the lines that a selection has found.

use super::label_source::UNKNOWN_LEVEL;
use super::{BUILT_IN_LABELS, ERROR_LABEL, JSON_ERROR, LEVEL_LABEL, Selection};
use crate::parsers::{copy_labels, extract_labels};
use crate::syntax::{Stage, TemplatePart};
use insitu_model::record::Line;
use std::borrow::Cow;
use std::collections::BTreeMap;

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

impl Selection {
    /// The fields that [`Selection::build_entry`] needs in [`Line::columns`].
    pub fn list_columns(&self) -> Vec<String> {
        let labels = self.stream_labels.union(&self.metadata_labels);
        let is_in_line = |label: &str| label == LEVEL_LABEL || BUILT_IN_LABELS.contains(&label);
        labels.filter(|label| !is_in_line(label)).cloned().collect()
    }

    pub fn build_entry<'a>(&'a self, line: &'a Line) -> Result<Entry<'a>, EntryTooLarge> {
        let content = &line.content;
        let bytes = content.get_text();
        let bytes = bytes.strip_suffix(b"\r").unwrap_or(bytes);
        // The lossy conversion validates several times more slowly.
        let mut text =
            str::from_utf8(bytes).map_or_else(|_| String::from_utf8_lossy(bytes), Cow::Borrowed);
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
        let columns = (line.columns.iter())
            .map(|(name, values)| (name.as_str(), values.first().map(String::as_str)));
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
                    let parsed = match &text {
                        Cow::Borrowed(text) => extract_labels(parser, text),
                        Cow::Owned(text) => extract_labels(parser, text).map(copy_labels),
                    };
                    let failure = || vec![(ERROR_LABEL.into(), JSON_ERROR.into())];
                    for (name, value) in parsed.unwrap_or_else(failure) {
                        labels.entry(self.name_parsed_label(name)).or_insert(value);
                    }
                    check_size(measure_labels(&labels))?;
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
