//! Orders the lines of a search across its pages.

use crate::protocol::RecentLines;
use foldhash::HashSet;
use foldhash::quality::RandomState;
use insitu_model::record::{Line, LineKey};
use insitu_query::Micros;
use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;

/// About 4 MB.
const MAX_REMEMBERED_LINES: usize = 100_000;

/// Puts lines in order and drops repeats, since the context of two matches may overlap.
#[derive(Default)]
pub(super) struct LineMerger {
    pub context: u32,
    /// Context lines that are older than every match so far.
    deferred: Vec<Line>,
    /// The hashes of the last returned keys.
    returned_hashes: HashSet<u64>,
    /// The same with their lines' times, in the order of the result.
    returned_order: VecDeque<(u64, Micros)>,
    /// The least time of the returned lines that are no longer in `returned_hashes`.
    min_evicted_time: Option<Micros>,
    hasher: RandomState,
    /// By node and stream, the lowest position that has been returned.
    min_positions: BTreeMap<(String, u32), u64>,
    /// The matches at or above this key were returned by an earlier coordinator.
    cursor: Option<LineKey>,
    /// The same for context lines.
    context_cursor: Option<LineKey>,
}

impl LineMerger {
    pub fn new(context: u32, cursor: Option<LineKey>, recent: Option<&RecentLines>) -> LineMerger {
        let mut merger = LineMerger {
            context,
            context_cursor: recent.map_or(cursor.clone(), |recent| recent.min_evicted_key.clone()),
            cursor,
            ..LineMerger::default()
        };
        for key in recent.iter().flat_map(|recent| &recent.keys) {
            merger.remember_key(key);
        }
        merger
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
            let cursor = match line.is_context {
                true => &self.context_cursor,
                false => &self.cursor,
            };
            cursor.as_ref().is_none_or(|cursor| line.key < *cursor) && !self.is_repeat(line)
        });
        let has_context = self.context > 0;
        for line in lines.iter().filter(|_| has_context) {
            let min_position = self
                .min_positions
                .entry((line.key.node.to_string(), line.stream))
                .or_insert(u64::MAX);
            *min_position = line.position.min(*min_position);
            self.remember_key(&line.key);
        }
        lines
    }

    fn remember_key(&mut self, key: &LineKey) {
        let hash = self.hasher.hash_one(key);
        self.returned_hashes.insert(hash);
        self.returned_order.push_back((hash, key.time));
        if self.returned_order.len() > MAX_REMEMBERED_LINES
            && let Some((hash, time)) = self.returned_order.pop_front()
        {
            self.returned_hashes.remove(&hash);
            self.min_evicted_time = Some(time.min(self.min_evicted_time.unwrap_or(time)));
        }
    }

    /// Among the evicted times, only the position tells whether `line` may have been returned.
    fn is_repeat(&self, line: &Line) -> bool {
        if self.context == 0 {
            return false;
        }
        let get_min_position = || {
            self.min_positions
                .get(&(line.key.node.to_string(), line.stream))
        };
        self.returned_hashes
            .contains(&self.hasher.hash_one(&line.key))
            || line.is_context
                && self
                    .min_evicted_time
                    .is_some_and(|time| line.key.time >= time)
                && get_min_position().is_some_and(|&min_position| line.position >= min_position)
    }
}
