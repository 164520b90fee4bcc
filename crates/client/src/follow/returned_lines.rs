//! Records which lines were returned, in memory that does not grow with their number.
//!
//! Files only grow. So once a line has been returned, a complete sweep that begins later returns all matches
//! before it in its file, and the line's offset stands for all of them.

use foldhash::HashMap;
use insitu_model::record::LineKey;
use std::collections::BTreeSet;

#[derive(Default)]
struct Offsets {
    /// All matches before this offset were returned.
    covered_end: u64,
    /// The returned offsets from `covered_end` on.
    recent: BTreeSet<u64>,
    /// The end of `recent` when the last sweep began.
    swept_end: u64,
}

/// By node and generation. A line's time is no part of its identity, since it changes if it is the file's.
#[derive(Default)]
pub struct ReturnedLines(HashMap<(String, u64), Offsets>);

impl ReturnedLines {
    /// Returns whether the line is new.
    pub fn insert(&mut self, key: &LineKey) -> bool {
        let offsets = self
            .0
            .entry((key.node.to_string(), key.id.generation))
            .or_default();
        key.id.offset >= offsets.covered_end && offsets.recent.insert(key.id.offset)
    }

    pub fn begin_sweep(&mut self) {
        for offsets in self.0.values_mut() {
            offsets.swept_end = offsets
                .recent
                .last()
                .map_or(offsets.covered_end, |offset| offset + 1);
        }
    }

    /// Call it if the sweep has returned every match.
    pub fn finish_sweep(&mut self) {
        for offsets in self.0.values_mut() {
            offsets.covered_end = offsets.swept_end;
            offsets.recent = offsets.recent.split_off(&offsets.covered_end);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_model::record::EventId;

    #[test]
    fn a_sweep_covers_only_the_lines_before_those_returned_when_it_began() {
        let create_key = |offset| LineKey {
            time: 0,
            node: "a".into(),
            id: EventId {
                generation: 1,
                offset,
            },
        };
        let mut lines = ReturnedLines::default();
        assert!(lines.insert(&create_key(10)));
        lines.begin_sweep();
        assert!(lines.insert(&create_key(5)) && lines.insert(&create_key(30)));
        lines.finish_sweep();
        assert_eq!(
            [5, 10, 20, 30].map(|offset| lines.insert(&create_key(offset))),
            [false, false, true, false]
        );
        assert_eq!(lines.0[&("a".to_owned(), 1)].recent.len(), 2);
    }
}
