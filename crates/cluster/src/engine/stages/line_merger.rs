//! Orders the lines of a search across its pages.

use insitu_model::record::{Line, LineKey};
use std::collections::BTreeMap;

/// Puts lines in order and drops repeats, since the context of two matches may overlap.
#[derive(Default)]
pub(super) struct LineMerger {
    pub context: u32,
    /// Context lines that are older than every match so far.
    deferred: Vec<Line>,
    last_key: Option<LineKey>,
    /// By node and stream, the lowest position that has been returned.
    min_positions: BTreeMap<(String, u32), u64>,
    /// What is at or above this key was returned by an earlier coordinator.
    cursor: Option<LineKey>,
}

impl LineMerger {
    pub fn new(context: u32, cursor: Option<LineKey>) -> LineMerger {
        LineMerger {
            context,
            cursor,
            ..LineMerger::default()
        }
    }

    /// Adds `lines`, and returns those down to `min_key`. Older matches will be read again.
    pub fn take_lines(&mut self, mut lines: Vec<Line>, min_key: Option<LineKey>) -> Vec<Line> {
        lines.append(&mut self.deferred);
        lines.sort_by(|left, right| {
            right
                .key
                .cmp(&left.key)
                .then(left.is_context.cmp(&right.is_context))
        });
        lines.dedup_by(|next, first| next.key == first.key);
        self.deferred =
            lines.split_off(lines.partition_point(|line| Some(&line.key) >= min_key.as_ref()));
        self.deferred.retain(|line| line.is_context);
        lines.retain(|line| {
            self.cursor.as_ref().is_none_or(|cursor| line.key < *cursor) && !self.is_repeat(line)
        });
        for line in lines.iter().filter(|_| self.context > 0) {
            let min_position = self
                .min_positions
                .entry((line.key.node.to_string(), line.stream))
                .or_insert(u64::MAX);
            *min_position = line.position.min(*min_position);
        }
        self.last_key = min_key;
        lines
    }

    fn is_repeat(&self, line: &Line) -> bool {
        let get_min_position = || {
            self.min_positions
                .get(&(line.key.node.to_string(), line.stream))
        };
        self.last_key
            .as_ref()
            .is_some_and(|last_key| line.key >= *last_key)
            && get_min_position().is_some_and(|&min_position| line.position >= min_position)
    }
}
