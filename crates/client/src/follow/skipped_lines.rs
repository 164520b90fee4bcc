//! Tells the lines that `--limit` left out from those that were written later with as old a timestamp.
//!
//! The left-out lines are counted once, per node and *bucket*: a second within an hour of the first returned line, and a
//! minute before that. A line beyond its file's length at that count is late. If a bucket gains k other lines,
//! the last k of each file in it include them.

use super::counted_lengths::CountedLengths;
use super::floor_time;
use super::known_files::KnownFiles;
use super::node_counts::{CountKey, NodeCounts, is_included};
use super::returned_lines::{FileKey, get_file_key};
use foldhash::HashMap;
use insitu_model::record::{EventId, Line, LineKey, Summary};
use insitu_query::Micros;
use insitu_query::time::{HOUR, MINUTE, SECOND, Window};
use std::collections::{BTreeMap, BTreeSet};

/// If the left-out lines may need more counts than this, one count stands for all nodes in the older buckets.
const MAX_NODE_COUNTS: u64 = 250_000;

pub struct SkippedLines {
    /// The lines before this key were left out. It is after `start` if lines are dated ahead.
    pub first_key: LineKey,
    /// They replace `first_key` for the nodes that the first search has lacked.
    pub node_first_keys: HashMap<String, LineKey>,
    /// When the first search began.
    pub start: Micros,
    /// The buckets before this time are minutes.
    pub seconds_start: Micros,
    /// The buckets before this time have one count for all nodes.
    pub by_node_start: Micros,
    /// The nodes whose left-out lines are not counted yet. All their lines before `first_key` and `start` count as left out.
    pub uncounted_nodes: BTreeSet<String>,
    /// When counting them may be tried again.
    pub retry_time: Micros,
    /// Why a count has failed although its nodes answered. Late lines were taken as left out until one succeeded.
    pub failure: Option<String>,
    /// The number of lines that were left out on the counted nodes, and not returned since.
    pub line_count: u64,
    pub counted_lengths: CountedLengths,
    /// The lines before `first_key` that are not new, and that `counted_lengths` does not show to be late.
    counts: NodeCounts,
    /// For each file, the offset of its last line in the first result. No line before it is new.
    initial_offsets: HashMap<FileKey, u64>,
}

/// A key below those of all lines at `time`.
pub fn create_min_key(time: Micros) -> LineKey {
    let id = EventId {
        generation: 0,
        offset: 0,
    };
    LineKey {
        time,
        node: "".into(),
        id,
    }
}

impl SkippedLines {
    /// `first_result` and `summary` are those of the search that began at `start`.
    pub fn new(
        first_key: LineKey,
        first_result: &[Line],
        summary: &Summary,
        start: Micros,
    ) -> SkippedLines {
        let mut initial_offsets = HashMap::default();
        for line in first_result {
            let offset = initial_offsets.entry(get_file_key(line)).or_default();
            *offset = line.key.id.offset.max(*offset);
        }
        let end = floor_time(first_key.time.min(start), SECOND);
        let seconds_start = floor_time(end - HOUR, MINUTE);
        let nodes = &summary.coverage.nodes;
        let bucket_count = (MAX_NODE_COUNTS / nodes.len().max(1) as u64) as Micros;
        let by_node_start = match bucket_count - (end - seconds_start) / SECOND {
            _ if summary.count.total <= MAX_NODE_COUNTS => Micros::MIN,
            minute_count @ 0.. => seconds_start - minute_count * MINUTE,
            _ => end - bucket_count * SECOND,
        };
        SkippedLines {
            first_key,
            node_first_keys: HashMap::default(),
            start,
            seconds_start,
            by_node_start,
            uncounted_nodes: nodes.iter().map(|node| node.node.clone()).collect(),
            retry_time: Micros::MIN,
            failure: None,
            line_count: 0,
            counted_lengths: CountedLengths::default(),
            counts: NodeCounts::default(),
            initial_offsets,
        }
    }

    pub fn get_first_key(&self, node: &str) -> &LineKey {
        self.node_first_keys.get(node).unwrap_or(&self.first_key)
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
        (
            bucket,
            (bucket >= self.by_node_start).then(|| line.key.node.to_string()),
        )
    }

    /// Whether the bucket of `line`, which has `key`, has left-out lines on a node that reads its file.
    fn has_count(&self, key: &CountKey, line: &Line, known_files: &KnownFiles) -> bool {
        let mut aliases = known_files.list_aliases(&get_file_key(line));
        self.counts.0.contains_key(key)
            || aliases.any(|(node, _)| self.counts.0.contains_key(&(key.0, Some(node.clone()))))
    }

    /// Adds `counts` to the left-out lines.
    pub fn add_counts(&mut self, counts: &NodeCounts) {
        self.counts.add_counts(counts);
        self.line_count += counts.0.values().sum::<u64>();
    }

    /// Forgets the counts of the buckets in `window` for which `is_empty` holds, since the count of lines that were
    /// deleted would hide as many new ones. The lines of `failed_nodes` may come back, and would then count as new.
    pub fn remove_empty_buckets(
        &mut self,
        window: Window,
        failed_nodes: &BTreeSet<String>,
        is_empty: impl Fn(&CountKey) -> bool,
    ) {
        let failed_nodes = failed_nodes - &self.uncounted_nodes;
        (self.counts).remove_counts(window, |key| {
            is_included(key.1.as_ref(), &failed_nodes) && is_empty(key)
        });
    }

    /// Removes the left-out lines from `lines`, but none for which `is_returned` holds. `lines` holds the whole buckets
    /// of `window`, newest first, and may lack lines of `failed_nodes`.
    pub fn remove_from(
        &mut self,
        lines: &mut Vec<Line>,
        window: Window,
        failed_nodes: &BTreeSet<String>,
        known_files: &KnownFiles,
        is_returned: impl Fn(&Line) -> bool,
    ) {
        // Each has its new value in `counts`, and the lines that `counted_lengths` does not decide.
        let mut buckets: BTreeMap<CountKey, (u64, Vec<Line>)> = BTreeMap::new();
        let older_lines =
            lines.extract_if(.., |line| line.key < *self.get_first_key(&line.key.node));
        for line in Vec::from_iter(older_lines) {
            let key = self.get_count_key(&line);
            if self.uncounted_nodes.contains(line.key.node.as_str()) {
                lines.extend((line.key.time >= self.start).then_some(line));
            } else if line.key.time < self.start
                || key.0 > self.start && self.has_count(&key, &line, known_files)
            {
                // Also an empty bucket keeps its key, which `has_count` needs.
                let (count, bucket_lines) = buckets.entry(key).or_default();
                let is_late = self.counted_lengths.is_late(&line, known_files);
                *count += u64::from(is_late != Some(true));
                match is_late {
                    Some(is_late) => lines.extend((is_late || is_returned(&line)).then_some(line)),
                    None => bucket_lines.push(line),
                }
            } else {
                lines.push(line);
            }
        }
        self.remove_empty_buckets(window, failed_nodes, |key| !buckets.contains_key(key));
        let failed_nodes = failed_nodes - &self.uncounted_nodes;
        for (bucket, (count, mut bucket_lines)) in buckets {
            let is_complete = is_included(bucket.1.as_ref(), &failed_nodes);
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
            // The others of the last lines are left-out ones.
            let added_count = bucket_lines
                .iter()
                .filter(|line| !is_returned(line))
                .count() as u64;
            self.line_count = self
                .line_count
                .saturating_sub(added_count.saturating_sub(new_count));
            lines.append(&mut bucket_lines);
        }
        lines.sort_by(|left, right| right.key.cmp(&left.key));
    }
}
