//! The nodes that had many tuples in a coordinator's last join, which may send them with their next count.
//!
//! In an incident the queries differ, but their steps match on the same few hosts. A coordinator cannot know those from
//! a query, and without this list every node must keep to a share that is safe if all nodes match.

use insitu_protocol::NodeIndex;
use parking_lot::Mutex;

/// A node with fewer tuples stays within its usual share, also in a somewhat broader query.
const MIN_WEIGHT: u64 = 512;
/// The list goes to every node.
const MAX_NODE_COUNT: usize = 128;

/// Each node with its [`crate::operators::select_tuples::NodeTuples::get_weight`], heaviest first.
#[derive(Default)]
pub(crate) struct TupleHistory(Mutex<Vec<(NodeIndex, u64)>>);

impl TupleHistory {
    /// Replaces the weights of the nodes that `has_answered` accepts.
    pub fn record_weights(
        &self,
        weights: impl Iterator<Item = (NodeIndex, u64)>,
        has_answered: impl Fn(NodeIndex) -> bool,
    ) {
        let mut known = self.0.lock();
        known.retain(|&(node, _)| !has_answered(node));
        known.extend(weights.filter(|&(node, weight)| weight >= MIN_WEIGHT && has_answered(node)));
        known.sort_by_key(|&(_, weight)| std::cmp::Reverse(weight));
        known.truncate(MAX_NODE_COUNT);
    }

    /// Divides `total_weight` among the recorded nodes in proportion to their weights. In increasing order of nodes.
    pub fn divide_budget(&self, total_weight: u64) -> Vec<(NodeIndex, u64)> {
        let mut shares = self.0.lock().clone();
        let sum: u64 = shares.iter().map(|&(_, weight)| weight).sum();
        for (_, weight) in &mut shares {
            *weight = *weight * total_weight / sum;
        }
        shares.sort_unstable();
        shares
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budget_follows_the_last_weights_and_keeps_a_share_for_a_silent_node() {
        let history = TupleHistory::default();
        assert_eq!(history.divide_budget(100), []);
        history.record_weights([(1, 1_000), (2, 3_000), (3, 5)].into_iter(), |_| true);
        assert_eq!(history.divide_budget(100), [(1, 25), (2, 75)]);
        history.record_weights([(0, 1_000)].into_iter(), |node| node != 1);
        assert_eq!(history.divide_budget(100), [(0, 50), (1, 50)]);
    }
}
