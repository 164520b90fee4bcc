//! Sums the time, the network bytes and the disk reads of each round of a query.

use foldhash::HashMap;
use insitu_model::coverage::Round;
use insitu_model::record::{LogReadCause, RoundStats, Stats};
use insitu_protocol::NodeIndex;
use insitu_trust::Node;
use std::time::Duration;

pub(super) struct QueryUsage {
    coordinator: NodeIndex,
    rounds: Vec<(Round, Usage)>,
    /// Of all rounds.
    pub log_read_causes: Vec<LogReadCause>,
}

#[derive(Default)]
struct Usage {
    elapsed: Duration,
    /// The duration of the longest call, and the node that it waited for last.
    longest_wait: Option<(Duration, NodeIndex)>,
    received_bytes: HashMap<NodeIndex, u64>,
    log_bytes_read: u64,
    index_bytes_read: u64,
}

impl QueryUsage {
    pub fn new(coordinator: NodeIndex) -> QueryUsage {
        QueryUsage {
            coordinator,
            rounds: Vec::new(),
            log_read_causes: Vec::new(),
        }
    }

    pub fn add_usage(&mut self, round: Round, usage: insitu_protocol::Usage) {
        LogReadCause::merge(&mut self.log_read_causes, usage.log_read_causes);
        self.get_round(round).add_bytes(
            usage.received_bytes,
            usage.log_bytes_read,
            usage.index_bytes_read,
        );
    }

    pub fn add_elapsed(&mut self, round: Round, elapsed: Duration) {
        self.get_round(round).elapsed += elapsed;
    }

    /// Records a call of `round` that took `elapsed`, and waited for `node` last.
    pub fn add_wait(&mut self, round: Round, elapsed: Duration, node: NodeIndex) {
        let longest_wait = &mut self.get_round(round).longest_wait;
        *longest_wait = Some((elapsed, node)).max(*longest_wait);
    }

    fn get_round(&mut self, round: Round) -> &mut Usage {
        let index = self
            .rounds
            .iter()
            .position(|entry| entry.0 == round)
            .unwrap_or_else(|| {
                self.rounds.push((round, Usage::default()));
                self.rounds.len() - 1
            });
        &mut self.rounds[index].1
    }

    pub fn list_round_stats(&self, nodes: &[Node]) -> Vec<RoundStats> {
        let rounds = self.rounds.iter();
        rounds
            .map(|(round, usage)| RoundStats {
                round: *round,
                stats: usage.get_stats(self.coordinator),
                last_node: usage
                    .longest_wait
                    .map(|(_, node)| nodes[node as usize].name.clone()),
            })
            .collect()
    }

    pub fn get_total_stats(&self, elapsed: Duration) -> Stats {
        let mut total = Usage {
            elapsed,
            ..Usage::default()
        };
        for (_, usage) in &self.rounds {
            total.add_bytes(
                usage
                    .received_bytes
                    .iter()
                    .map(|(&node, &count)| (node, count)),
                usage.log_bytes_read,
                usage.index_bytes_read,
            );
        }
        total.get_stats(self.coordinator)
    }
}

impl Usage {
    fn add_bytes(
        &mut self,
        received_bytes: impl IntoIterator<Item = (NodeIndex, u64)>,
        log_bytes_read: u64,
        index_bytes_read: u64,
    ) {
        for (node, byte_count) in received_bytes {
            *self.received_bytes.entry(node).or_default() += byte_count;
        }
        self.log_bytes_read += log_bytes_read;
        self.index_bytes_read += index_bytes_read;
    }

    fn get_stats(&self, coordinator: NodeIndex) -> Stats {
        Stats {
            elapsed_ms: self.elapsed.as_secs_f64() * 1e3,
            network_bytes: self.received_bytes.values().sum(),
            coordinator_bytes: self.received_bytes.get(&coordinator).copied().unwrap_or(0),
            max_node_bytes: self.received_bytes.values().copied().max().unwrap_or(0),
            log_bytes_read: self.log_bytes_read,
            index_bytes_read: self.index_bytes_read,
        }
    }
}
