//! The nodes that had many tuples in a coordinator's last join, which may send them with their next count.
//!
//! In an incident the queries differ, but their steps match on the same few hosts. A coordinator cannot know those from
//! a query, and without this list every node must keep to a share that is safe if all nodes match.

use insitu_protocol::NodeIndex;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A node with fewer tuples stays within its usual share, also in a somewhat broader query.
const MIN_WEIGHT: u64 = 512;
/// The list goes to every node.
const MAX_NODE_COUNT: usize = 128;

#[derive(Default)]
pub(crate) struct TupleHistory {
    /// Heaviest first.
    nodes: Mutex<Vec<NodeWeight>>,
    match_count: AtomicU64,
}

#[derive(Clone, Copy)]
pub(crate) struct NodeWeight {
    pub node: NodeIndex,
    /// See [`crate::operators::select_tuples::NodeTuples::get_weight`].
    pub weight: u64,
    /// A semi-join would have reduced all its tuples.
    pub is_filtered: bool,
}

/// What the history allows the nodes of one query. Both lists are in increasing order of nodes.
pub(crate) struct InlineShares {
    /// See [`crate::operators::select_tuples::SelectTuples::allowances`].
    pub allowances: Vec<(NodeIndex, u64)>,
    /// See [`crate::operators::select_tuples::SelectTuples::filtered_nodes`].
    pub filtered_nodes: Vec<(NodeIndex, u64)>,
    /// Of the last join.
    pub match_count: u64,
}

impl TupleHistory {
    /// Replaces the weights of the nodes that `has_answered` accepts.
    pub fn record_weights(
        &self,
        mut weights: Vec<NodeWeight>,
        has_answered: impl Fn(NodeIndex) -> bool,
    ) {
        weights.retain(|entry| entry.weight >= MIN_WEIGHT && has_answered(entry.node));
        let mut known = self.nodes.lock();
        known.retain(|entry| !has_answered(entry.node));
        known.extend(weights);
        known.sort_by_key(|entry| std::cmp::Reverse(entry.weight));
        known.truncate(MAX_NODE_COUNT);
    }

    pub fn record_match_count(&self, match_count: u64) {
        self.match_count.store(match_count, Relaxed);
    }

    /// Divides `total_weight` among the recorded nodes in proportion to their weights.
    pub fn divide_budget(&self, total_weight: u64) -> InlineShares {
        let mut nodes = self.nodes.lock().clone();
        nodes.sort_unstable_by_key(|entry| entry.node);
        let sum: u64 = nodes.iter().map(|entry| entry.weight).sum();
        let get_allowance = |entry: &NodeWeight| (entry.node, entry.weight * total_weight / sum);
        let filtered = nodes.iter().filter(|entry| entry.is_filtered);
        InlineShares {
            allowances: nodes.iter().map(get_allowance).collect(),
            // A query with far fewer tuples there probably has another source step.
            filtered_nodes: filtered.map(|it| (it.node, it.weight / 2)).collect(),
            match_count: self.match_count.load(Relaxed),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budget_follows_the_last_weights_and_keeps_a_share_for_a_silent_node() {
        let history = TupleHistory::default();
        let build_entry = |(node, weight)| NodeWeight {
            node,
            weight,
            is_filtered: node > 0,
        };
        assert_eq!(history.divide_budget(100).allowances, []);
        let weights = [(1, 1_000), (2, 3_000), (3, 5)].map(build_entry);
        history.record_weights(weights.into(), |_| true);
        assert_eq!(history.divide_budget(100).allowances, [(1, 25), (2, 75)]);
        history.record_weights(vec![build_entry((0, 1_000))], |node| node != 1);
        let shares = history.divide_budget(100);
        assert_eq!(shares.allowances, [(0, 50), (1, 50)]);
        assert_eq!(shares.filtered_nodes, [(1, 500)]);
    }
}
