//! Remembers which parts of each file a search with context has read, so that it returns each line once.

use foldhash::HashMap;
use insitu_model::record::EventId;
use insitu_protocol::NodeIndex;
use std::collections::BTreeMap;

/// This many of the last ranges stay exact. Twice as many take about 10 MB.
const RECENT_RANGE_COUNT: u64 = 100_000;
/// The ranges of a file with at most this many stay exact.
const MAX_SMALL_FILE_RANGES: usize = 64;

#[derive(Default)]
pub(super) struct ReadRanges {
    /// By node and generation, and then by first offset. The ranges of a file are disjoint.
    by_file: HashMap<(NodeIndex, u64), BTreeMap<u64, ReadRange>>,
    insertion_count: u64,
}

#[derive(Clone, Copy)]
struct ReadRange {
    /// Every line up to this offset was read.
    last_exact_offset: u64,
    /// Only some of the further lines up to this one were.
    last_offset: u64,
    insertion_index: u64,
}

impl ReadRanges {
    /// Whether the line `id` of `node` was read. `None` if that is no longer known.
    pub fn contains_line(&self, node: NodeIndex, id: EventId) -> Option<bool> {
        let ranges = self.by_file.get(&(node, id.generation));
        match ranges.and_then(|ranges| ranges.range(..=id.offset).next_back()) {
            Some((_, range)) if id.offset <= range.last_exact_offset => Some(true),
            Some((_, range)) if id.offset <= range.last_offset => None,
            _ => Some(false),
        }
    }

    /// Adds the lines of `node` from `first` to `last_offset` of the same generation.
    pub fn insert_range(&mut self, node: NodeIndex, first: EventId, last_offset: u64) {
        self.insertion_count += 1;
        let ranges = self.by_file.entry((node, first.generation)).or_default();
        let mut first_offset = first.offset;
        let mut united = ReadRange {
            last_exact_offset: last_offset,
            last_offset,
            insertion_index: self.insertion_count,
        };
        while let Some((&start, &range)) = ranges.range(..=last_offset).next_back()
            && range.last_offset >= first.offset
        {
            ranges.remove(&start);
            first_offset = first_offset.min(start);
            united.last_offset = united.last_offset.max(range.last_offset);
            united.last_exact_offset = match range.last_exact_offset < first.offset {
                true => range.last_exact_offset,
                false => united.last_exact_offset.max(range.last_exact_offset),
            };
        }
        ranges.insert(first_offset, united);
        if self.insertion_count.is_multiple_of(RECENT_RANGE_COUNT) {
            self.merge_old_ranges();
        }
    }

    /// A search goes backwards through a file whose times ascend, so it never returns to the lines between them.
    fn merge_old_ranges(&mut self) {
        let max_old_index = self.insertion_count - RECENT_RANGE_COUNT;
        let files = self.by_file.values_mut();
        for ranges in files.filter(|ranges| ranges.len() > MAX_SMALL_FILE_RANGES) {
            let mut merged = Vec::from_iter(std::mem::take(ranges));
            merged.dedup_by(|(_, next), (_, previous)| {
                let is_old = next.insertion_index.max(previous.insertion_index) <= max_old_index;
                if is_old {
                    previous.last_offset = next.last_offset;
                }
                is_old
            });
            ranges.extend(merged);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_id(offset: u64) -> EventId {
        EventId {
            generation: 1,
            offset,
        }
    }

    #[test]
    fn long_search_keeps_few_ranges_and_never_guesses() {
        const RANGE_COUNT: u64 = 5 * RECENT_RANGE_COUNT;
        let mut ranges = ReadRanges::default();
        for index in (1..=RANGE_COUNT).rev() {
            let first = build_id(10 * index);
            assert_eq!(ranges.contains_line(0, first), Some(false));
            ranges.insert_range(0, first, first.offset + 4);
            assert!(ranges.by_file[&(0, 1)].len() as u64 <= 2 * RECENT_RANGE_COUNT);
        }
        let contains_offset = |offset| ranges.contains_line(0, build_id(offset));
        assert_eq!([14, 15].map(contains_offset), [Some(true), Some(false)]);
        assert_eq!(contains_offset(10 * RANGE_COUNT - 3), None);
        assert_eq!(contains_offset(10 * RANGE_COUNT + 5), Some(false));
    }
}
