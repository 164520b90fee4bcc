//! The fetched lines of traces, and how a large set of lines is split into messages.

use super::TraceSize;
use insitu_model::record::Line;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const PART_BYTES: u64 = 1 << 20;

/// By fingerprint, each trace's in any order. Replies are merged as they arrive, so that no grouping is left to do
/// after the last one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct TraceLines(BTreeMap<u64, Vec<Line>>);

impl TraceLines {
    pub fn add_line(&mut self, fingerprint: u64, line: Line) {
        self.0.entry(fingerprint).or_default().push(line);
    }

    pub fn merge(&mut self, other: TraceLines) {
        for (fingerprint, mut lines) in other.0 {
            let all_lines = self.0.entry(fingerprint).or_default();
            if lines.len() > all_lines.len() {
                std::mem::swap(all_lines, &mut lines);
            }
            all_lines.append(&mut lines);
        }
    }

    pub fn remove_trace(&mut self, fingerprint: u64) -> Vec<Line> {
        self.0.remove(&fingerprint).unwrap_or_default()
    }

    pub fn into_lines(self) -> impl Iterator<Item = (u64, Line)> {
        self.0
            .into_iter()
            .flat_map(|(fingerprint, lines)| lines.into_iter().map(move |line| (fingerprint, line)))
    }

    /// Like [`split_leading_parts`].
    pub fn split_leading_parts(&mut self) -> Vec<TraceLines> {
        if self
            .0
            .values()
            .flatten()
            .map(TraceSize::measure_line)
            .sum::<u64>()
            <= PART_BYTES
        {
            return Vec::new();
        }
        let lines = std::mem::take(self).into_lines();
        split_parts(
            lines,
            self,
            |(_, line)| line,
            |part, (fingerprint, line)| part.add_line(fingerprint, line),
        )
    }
}

/// Removes and returns all but the last part of `lines`. A large result is sent as such parts, so that it is
/// never in memory both decoded and encoded.
pub(crate) fn split_leading_parts(lines: &mut Vec<Line>) -> Vec<Vec<Line>> {
    split_parts(std::mem::take(lines), lines, |line| line, Vec::push)
}

fn split_parts<Item, Part: Default>(
    items: impl IntoIterator<Item = Item>,
    last_part: &mut Part,
    get_line: impl Fn(&Item) -> &Line,
    add_item: impl Fn(&mut Part, Item),
) -> Vec<Part> {
    let (mut parts, mut byte_count) = (Vec::new(), 0);
    for item in items {
        if byte_count >= PART_BYTES {
            parts.push(std::mem::take(last_part));
            byte_count = 0;
        }
        byte_count += TraceSize::measure_line(get_line(&item));
        add_item(last_part, item);
    }
    parts
}
