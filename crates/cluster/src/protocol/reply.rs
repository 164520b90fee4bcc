//! What a node or a subtree answers to a call, and how two answers merge.

use super::{FetchMode, NodeIndex, Task, TraceLines};
use bytes::Bytes;
use insitu_join::{ClockOffset, JoinResult, TraceEvent};
use insitu_model::aggregate::Aggregate;
use insitu_model::coverage::GapReason;
use insitu_model::record::{EventId, Line, NodeHealth, RunningQuery};
use insitu_model::store::SnapshotReport;
use insitu_query::Micros;
use insitu_trust::Node;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// Stands for exactly the targets of its call: each has either contributed to `output` or is in `lost`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Reply {
    pub output: Output,
    pub lost: Vec<(NodeIndex, GapReason)>,
    /// Each node's first report, and later only what is new.
    pub reports: Vec<(NodeIndex, SnapshotReport)>,
    /// The bytes that nodes received for this call. A node may occur several times.
    pub received_bytes: Vec<(NodeIndex, u64)>,
    pub log_bytes_read: u64,
    pub index_bytes_read: u64,
}

/// A task fills the fields that it has a use for. The others take one byte each.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Output {
    /// Only of the nodes that have tuples.
    pub tuples: Vec<NodeTuples>,
    pub batches: Vec<Batch>,
    pub join_result: Option<Box<JoinResult>>,
    pub trace_lines: TraceLines,
    /// The size of `trace_lines` by [`TraceSize::measure_line`].
    pub trace_bytes: u64,
    /// Not empty if `trace_lines` were dropped for their size.
    pub trace_sizes: BTreeMap<u64, TraceSize>,
    pub step_events: Vec<TraceEvent>,
    /// Only of the nodes that have matches.
    pub line_counts: Vec<(NodeIndex, u64)>,
    /// In descending order.
    pub newest_keys: Vec<CompactKey>,
    pub node_keys: Vec<NodeKeys>,
    pub lines: Vec<Line>,
    /// For each node that stopped early, the first key that it did not read.
    pub unread_keys: Vec<CompactKey>,
    pub aggregate: Option<Box<Aggregate>>,
    pub health: Vec<(NodeIndex, NodeHealth)>,
    pub queries: Vec<RunningQuery>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeTuples {
    pub node: NodeIndex,
    pub step_counts: Vec<u64>,
    /// At most this many tuples are selected.
    pub tuple_count: u64,
    /// All of them are in the reply's batches.
    pub is_inline: bool,
    pub clock_offset: Option<ClockOffset>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub node: NodeIndex,
    pub bytes: Bytes,
}

impl Batch {
    /// A frame of its own saves three copies of a large batch on each hop.
    pub fn needs_own_frame(&self) -> bool {
        const MIN_FRAME_BYTES: usize = 8 << 10;
        self.bytes.len() >= MIN_FRAME_BYTES
    }
}

/// A line's key with its node's index in place of the name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CompactKey {
    pub time: Micros,
    pub node: NodeIndex,
    pub id: EventId,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct NodeKeys {
    pub node: NodeIndex,
    pub keys: Vec<CompactKey>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TraceSize {
    pub trace_id: String,
    pub event_count: u64,
    pub byte_count: u64,
}

impl TraceSize {
    /// About the memory that `line` takes.
    pub fn measure_line(line: &Line) -> u64 {
        (size_of::<Line>() + line.content.get_size_bytes()) as u64
    }

    pub fn add_line(&mut self, line: &Line) {
        self.add(
            line.content.get_trace_id().unwrap_or_default(),
            1,
            Self::measure_line(line),
        );
    }

    /// Keeps W3C's spelling of the ID, or else the longest, and of those the least, whatever the order of
    /// the calls.
    fn add(&mut self, trace_id: &str, event_count: u64, byte_count: u64) {
        const W3C_ID_LENGTH: usize = 32;
        let get_rank = |id: &str| (id.len() != W3C_ID_LENGTH, Reverse(id.len()));
        if (get_rank(trace_id), trace_id) < (get_rank(&self.trace_id), &self.trace_id) {
            self.trace_id = trace_id.into();
        }
        self.event_count += event_count;
        self.byte_count += byte_count;
    }
}

impl Reply {
    pub fn from_lost(nodes: &[NodeIndex], reason: GapReason) -> Reply {
        Reply {
            lost: nodes.iter().map(|&node| (node, reason)).collect(),
            ..Reply::default()
        }
    }

    /// Adds the reply of other targets to the same `task`.
    pub fn merge(&mut self, mut other: Reply, task: &Task, nodes: &[Node]) {
        self.output
            .merge(std::mem::take(&mut other.output), task, nodes);
        self.merge_bookkeeping(other);
    }

    /// Adds everything of `other` but its output.
    pub fn merge_bookkeeping(&mut self, other: Reply) {
        self.lost.extend(other.lost);
        self.reports.extend(other.reports);
        self.received_bytes.extend(other.received_bytes);
        self.log_bytes_read += other.log_bytes_read;
        self.index_bytes_read += other.index_bytes_read;
    }

    /// Leaves one entry per node in `received_bytes`.
    pub fn sum_received_bytes(&mut self) {
        self.received_bytes.sort_unstable();
        self.received_bytes.dedup_by(|next, first| {
            let is_same_node = next.0 == first.0;
            first.1 += if is_same_node { next.1 } else { 0 };
            is_same_node
        });
    }
}

impl Output {
    fn merge(&mut self, other: Output, task: &Task, nodes: &[Node]) {
        self.tuples.extend(other.tuples);
        self.batches.extend(other.batches);
        self.join_result = self.join_result.take().or(other.join_result);
        self.trace_lines.merge(other.trace_lines);
        self.trace_bytes += other.trace_bytes;
        for (fingerprint, size) in other.trace_sizes {
            let total = self.trace_sizes.entry(fingerprint).or_default();
            total.add(&size.trace_id, size.event_count, size.byte_count);
        }
        self.step_events.extend(other.step_events);
        self.line_counts.extend(other.line_counts);
        self.newest_keys.extend(other.newest_keys);
        self.node_keys.extend(other.node_keys);
        self.lines.extend(other.lines);
        self.unread_keys.extend(other.unread_keys);
        if let Some(aggregate) = other.aggregate {
            self.aggregate.get_or_insert_default().merge(*aggregate);
        }
        self.health.extend(other.health);
        self.queries.extend(other.queries);
        match *task {
            Task::CountLines { limit, .. } => {
                self.newest_keys
                    .sort_by_key(|key| Reverse(key.get_sort_key(nodes)));
                self.newest_keys.truncate(limit as usize);
            }
            Task::FetchTraces {
                mode: FetchMode::Lines { max_bytes, .. },
                ..
            } => self.limit_trace_lines(max_bytes),
            _ => {}
        }
    }

    /// Replaces the trace lines by their sizes if they exceed `max_bytes`, or if others already did.
    pub fn limit_trace_lines(&mut self, max_bytes: u64) {
        if self.trace_bytes > max_bytes || !self.trace_sizes.is_empty() {
            self.trace_bytes = 0;
            for (fingerprint, line) in std::mem::take(&mut self.trace_lines).into_lines() {
                self.trace_sizes
                    .entry(fingerprint)
                    .or_default()
                    .add_line(&line);
            }
        }
    }
}
