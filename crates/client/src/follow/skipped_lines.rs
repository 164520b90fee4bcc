//! Tells the lines that `--limit` left out from those that were written later with as old a timestamp.
//!
//! The left-out lines are counted once, per node and *bucket*: a second within an hour of the first returned line, and a
//! minute before that. If a bucket gains k lines, the last k of each file in it include them.

use super::floor_time;
use super::node_counts::{CountKey, NodeCounts};
use super::returned_lines::{FileKey, get_file_key};
use foldhash::HashMap;
use insitu_model::record::{Line, LineKey};
use insitu_query::Micros;
use insitu_query::time::{HOUR, MINUTE, SECOND};
use std::collections::{BTreeMap, BTreeSet};

/// If the left-out lines may need more counts than this, one count stands for all nodes.
const MAX_NODE_COUNTS: u64 = 100_000;

pub struct SkippedLines {
    /// The lines before this key were left out.
    pub first_key: LineKey,
    /// The buckets before this time are minutes.
    pub seconds_start: Micros,
    /// The nodes whose left-out lines are not counted yet. All their lines before `first_key` count as left out.
    pub uncounted_nodes: BTreeSet<String>,
    /// When counting them may be tried again.
    pub retry_time: Micros,
    pub is_by_node: bool,
    /// The number of lines that were left out on the counted nodes.
    pub line_count: u64,
    /// The lines before `first_key` that are not new.
    pub counts: NodeCounts,
    /// For each file, the offset of its last line in the first result. No line before it is new.
    initial_offsets: HashMap<FileKey, u64>,
}

impl SkippedLines {
    pub fn new(
        first_key: LineKey,
        first_result: &[Line],
        nodes: BTreeSet<String>,
        match_count: u64,
    ) -> SkippedLines {
        let mut initial_offsets = HashMap::default();
        for line in first_result {
            let offset = initial_offsets.entry(get_file_key(line)).or_default();
            *offset = line.key.id.offset.max(*offset);
        }
        SkippedLines {
            seconds_start: floor_time(first_key.time.saturating_sub(HOUR), MINUTE),
            first_key,
            uncounted_nodes: nodes,
            retry_time: Micros::MIN,
            is_by_node: match_count <= MAX_NODE_COUNTS,
            line_count: 0,
            counts: NodeCounts::default(),
            initial_offsets,
        }
    }

    /// The length of the bucket that contains `time`.
    pub fn get_step(&self, time: Micros) -> Micros {
        if time < self.seconds_start {
            MINUTE
        } else {
            SECOND
        }
    }

    pub fn get_count_key(&self, line: &Line) -> CountKey {
        let bucket = floor_time(line.key.time, self.get_step(line.key.time));
        (bucket, self.is_by_node.then(|| line.key.node.to_string()))
    }

    /// Adds `counts` to the left-out lines.
    pub fn add_counts(&mut self, counts: &NodeCounts) {
        self.counts.add_counts(counts);
        self.line_count += counts.0.values().sum::<u64>();
    }

    /// Removes the left-out lines from `lines`, which holds whole buckets, newest first, but none for which
    /// `is_returned` holds. `is_complete` says that no node's lines are missing from it.
    pub fn remove_from(
        &mut self,
        lines: &mut Vec<Line>,
        is_complete: bool,
        is_returned: impl Fn(&Line) -> bool,
    ) {
        let mut older = lines.split_off(lines.partition_point(|line| line.key >= self.first_key));
        older.retain(|line| !self.uncounted_nodes.contains(line.key.node.as_str()));
        let mut buckets: BTreeMap<CountKey, Vec<Line>> = BTreeMap::new();
        for line in older {
            buckets
                .entry(self.get_count_key(&line))
                .or_default()
                .push(line);
        }
        for (bucket, mut bucket_lines) in buckets {
            let count = bucket_lines.len() as u64;
            let known_count = self.counts.0.entry(bucket).or_default();
            let new_count = count.saturating_sub(*known_count);
            if is_complete || new_count > 0 {
                *known_count = count;
            }
            bucket_lines.sort_by_key(|line| std::cmp::Reverse(line.key.id.offset));
            let mut file_counts: HashMap<FileKey, u64> = HashMap::default();
            bucket_lines.retain(|line| {
                let file_key = get_file_key(line);
                let is_after_first_result =
                    self.initial_offsets.get(&file_key) < Some(&line.key.id.offset);
                let later_count = file_counts.entry(file_key).or_default();
                *later_count += 1;
                (*later_count <= new_count && is_after_first_result) || is_returned(line)
            });
            lines.append(&mut bucket_lines);
        }
        lines.sort_by(|left, right| right.key.cmp(&left.key));
    }
}
