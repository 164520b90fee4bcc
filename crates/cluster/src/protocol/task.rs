//! What one call asks of each node.

use super::{CompactKey, NodeIndex};
use bytes::Bytes;
use insitu_join::ClockOffset;
use insitu_model::record::{EventId, LineKey};
use insitu_model::request::Operation;
use insitu_query::pattern::StepMask;
use insitu_query::{Micros, fingerprint_trace_id};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Task {
    /// Selects the node's tuples for the later calls and counts them. At most `max_inline_tuples` come with
    /// the reply. With `filter`, the selection is reduced by a semi-join.
    SelectTuples {
        since: Micros,
        filter: Option<SemiJoinFilter>,
        max_inline_tuples: u64,
    },
    /// Returns the selected tuples that have one of `steps`.
    ReadTuples {
        steps: StepMask,
    },
    /// Returns the selected tuples of one hash partition to its owner.
    ReadPartition(Partition),
    /// Makes the callee the owner of a partition.
    Join(Box<JoinTask>),
    FetchTraces {
        fingerprints: Vec<[u8; 8]>,
        mode: FetchMode,
    },
    /// Counts the matching lines, and finds the newest `limit` of all targets together.
    CountLines {
        limit: u32,
        before: Option<LineKey>,
    },
    /// Finds each target's next keys.
    FindLines(Vec<KeyPage>),
    /// Reads `keys`, which are in descending order. A node stops early once it has `max_bytes_per_key` for
    /// each of its keys.
    ReadLines {
        keys: Vec<CompactKey>,
        context: u32,
        max_bytes_per_key: u64,
    },
    Aggregate,
    /// Does nothing, and so finds the targets that are silent.
    Probe,
    GetStatus,
    ListQueries,
    CancelQuery {
        query_id: u64,
    },
}

impl Task {
    /// Only `operation` is signed by the user, so a caller must not get more with it than it asks for.
    pub fn is_part_of(&self, operation: &Operation, fingerprint_seed: u64) -> bool {
        match (operation, self) {
            (
                Operation::Search {
                    context: allowed, ..
                },
                Task::ReadLines { context, .. },
            ) => context == allowed,
            (
                Operation::Context {
                    key: allowed,
                    count,
                },
                Task::ReadLines { keys, context, .. },
            ) => {
                context == count
                    && keys
                        .iter()
                        .all(|key| (key.time, key.id) == (allowed.time, allowed.id))
            }
            (Operation::Trace { trace_id }, Task::FetchTraces { fingerprints, .. }) => {
                let allowed = fingerprint_trace_id(fingerprint_seed, trace_id.as_bytes());
                fingerprints
                    .iter()
                    .all(|&fingerprint| Some(u64::from_le_bytes(fingerprint)) == allowed)
            }
            (Operation::Cancel { query_id: allowed }, Task::CancelQuery { query_id }) => {
                query_id == allowed
            }
            (Operation::Search { .. }, Task::CountLines { .. } | Task::FindLines(_))
            | (
                Operation::Traces { .. },
                Task::SelectTuples { .. }
                | Task::ReadTuples { .. }
                | Task::ReadPartition(_)
                | Task::Join(_)
                | Task::FetchTraces { .. },
            )
            | (Operation::Stats { .. }, Task::Aggregate)
            | (_, Task::Probe)
            | (Operation::Status, Task::GetStatus)
            | (Operation::ListQueries, Task::ListQueries) => true,
            _ => false,
        }
    }

    /// The share of this task for `targets`, which are in increasing order.
    pub fn restrict(&self, targets: &[NodeIndex]) -> Task {
        let is_target = |node| targets.binary_search(&node).is_ok();
        match self {
            Task::FindLines(pages) => Task::FindLines(
                pages
                    .iter()
                    .filter(|page| is_target(page.node))
                    .cloned()
                    .collect(),
            ),
            &Task::ReadLines {
                ref keys,
                context,
                max_bytes_per_key,
            } => {
                let keys = keys
                    .iter()
                    .filter(|key| is_target(key.node))
                    .copied()
                    .collect();
                Task::ReadLines {
                    keys,
                    context,
                    max_bytes_per_key,
                }
            }
            &Task::FetchTraces {
                ref fingerprints,
                mode: FetchMode::Lines {
                    max_branch_bytes, ..
                },
            } => {
                let mode = FetchMode::Lines {
                    max_bytes: max_branch_bytes,
                    max_branch_bytes,
                };
                Task::FetchTraces {
                    fingerprints: fingerprints.clone(),
                    mode,
                }
            }
            task => task.clone(),
        }
    }
}

/// Drops the tuples without one of `source_steps` whose trace is not in `encoded_ids`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SemiJoinFilter {
    pub source_steps: StepMask,
    pub encoded_ids: Bytes,
}

/// One of `count` hash ranges. A node encodes `count_per_pass` consecutive ones from one scan.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Partition {
    pub index: u32,
    pub count: u32,
    pub count_per_pass: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct JoinTask {
    pub partition: Partition,
    /// The nodes that have tuples, in increasing order.
    pub senders: Vec<NodeIndex>,
    /// The nodes that must not be given a role.
    pub lost: Vec<NodeIndex>,
    pub expected_bytes: u64,
    pub since: Micros,
    /// A node is already known to be missing or partial.
    pub has_gaps: bool,
    pub clock_skew: Micros,
    pub clock_offsets: Vec<(NodeIndex, ClockOffset)>,
    pub limit: u64,
    pub max_match_time: Micros,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum FetchMode {
    /// Every line. A reply that would exceed `max_bytes` holds each trace's size instead. The limit of the
    /// replies that it is merged from is `max_branch_bytes`.
    Lines {
        max_bytes: u64,
        max_branch_bytes: u64,
    },
    /// Only what the evaluator needs of the events that match a step.
    StepEvents,
    /// The oldest `fraction` of each node's lines, and those at the (node, stream, position) of `required`.
    Sample {
        fraction: f64,
        required: Vec<(NodeIndex, u32, u64)>,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct KeyPage {
    pub node: NodeIndex,
    pub before: LineKey,
    pub limit: u32,
}

impl CompactKey {
    pub fn new(node: NodeIndex, key: &LineKey) -> CompactKey {
        CompactKey {
            time: key.time,
            node,
            id: key.id,
        }
    }

    /// Orders like [`LineKey`].
    pub fn get_sort_key<'a>(&self, nodes: &'a [insitu_trust::Node]) -> (Micros, &'a str, EventId) {
        (
            self.time,
            nodes.get(self.node as usize).map_or("", |node| &node.name),
            self.id,
        )
    }

    pub fn expand(&self, nodes: &[insitu_trust::Node]) -> LineKey {
        let (time, node, id) = self.get_sort_key(nodes);
        LineKey {
            time,
            node: node.into(),
            id,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn task_cannot_read_more_than_the_signed_operation() {
        let fetch = |trace_id: &str| {
            let fingerprints = vec![
                fingerprint_trace_id(1, trace_id.as_bytes())
                    .unwrap()
                    .to_le_bytes(),
            ];
            Task::FetchTraces {
                fingerprints,
                mode: FetchMode::StepEvents,
            }
        };
        let lookup = Operation::Trace {
            trace_id: "abc123".into(),
        };
        assert!(fetch("abc123").is_part_of(&lookup, 1));
        assert!(!fetch("abc124").is_part_of(&lookup, 1));
        assert!(!fetch("abc123").is_part_of(&Operation::Status, 1));

        let read = |context| Task::ReadLines {
            keys: Vec::new(),
            context,
            max_bytes_per_key: 1,
        };
        let search = Operation::Search {
            filter: "*".into(),
            context: 2,
        };
        assert!(read(2).is_part_of(&search, 1));
        assert!(!read(u32::MAX).is_part_of(&search, 1));
    }
}
