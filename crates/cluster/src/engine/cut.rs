//! When a round stops waiting for a node, and when the next revision starts. No I/O.
//!
//! Both are guesses that cost only time: a node that a pass leaves out is `pending`, and a later pass includes it.

use insitu_protocol::Liveness;
use insitu_protocol::timeouts::{
    EARLY_REVISION_PERIOD, MAX_REVISION_DELAY, ROUND_TIMEOUT, SUSPECT_TIMEOUT,
};
use std::time::Duration;

/// Until a query has this many revisions, the last late reply of a usually fast node starts a pass at once.
const MAX_IMMEDIATE_REVISIONS: u32 = 3;
/// From this many revisions on, a pass that starts with no pending node is final.
const MAX_CUT_REVISIONS: u32 = 8;

/// How long the rounds of one pass wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CutRule {
    /// For the nodes that are expected to answer soon.
    Prompt,
    /// The same in the first round, and then for every responsive node, unless it delays a late node's data for long.
    /// The pass started when its query was `query_age` old.
    Responsive { query_age: Duration },
    /// For every node that has not stalled. Such a pass is final.
    Complete,
}

/// What is known of a node that owes a reply.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct NodeWait {
    pub liveness: Liveness,
    /// Since its oldest unanswered request of this kind of round.
    pub duration: Duration,
    /// It has announced that its first round will take long.
    pub has_frontier: bool,
    /// It is one of few that wait for a slow disk or for their index, or that are behind a slow link.
    pub is_slow: bool,
}

/// The state of the round that waits.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RoundWait {
    pub is_first: bool,
    pub is_half_answered: bool,
    /// A node that the last revision lacked has answered all its requests, and a cut would cost little coverage.
    pub is_delaying_late_node: bool,
    /// Such a node is not slow, whatever a cut would cost.
    pub is_delaying_fast_node: bool,
}

/// What has happened to the pending nodes of the last revision. A *fast* node is one that is not slow.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct PendingNodes {
    /// The query still waits for one.
    pub has_pending_node: bool,
    pub has_pending_slow_node: bool,
    /// A fast one is responsive, and has not answered yet.
    pub has_working_fast_node: bool,
    /// A fast one has answered all its requests.
    pub has_finished_fast_node: bool,
    /// Any has answered a request, or advanced its frontier.
    pub has_progressed: bool,
    /// The last revision had no range of most nodes.
    pub was_mostly_empty: bool,
}

impl PendingNodes {
    /// The age of the query at which the next pass starts, if the last of `revision_count` revisions ended at
    /// `last_revision`. `None` while a pass would show nothing new.
    ///
    /// The delays grow geometrically, so that revisions are few however many nodes are late.
    pub fn get_next_pass_time(
        self,
        last_revision: Duration,
        revision_count: u32,
    ) -> Option<Duration> {
        let factor = match (self.has_finished_fast_node, self.has_working_fast_node) {
            _ if !self.has_pending_node => 1.0,
            _ if !self.has_progressed => return None,
            (true, false) if revision_count < MAX_IMMEDIATE_REVISIONS => 1.0,
            (true, _) => 1.5,
            (false, _) if self.was_mostly_empty => 1.5,
            (false, _) => 4.0,
        };
        Some(
            last_revision
                .mul_f64(factor)
                .min(last_revision + MAX_REVISION_DELAY),
        )
    }

    /// The rule of a pass that starts when its query is `elapsed` old. A fast node that was late must not wait for the
    /// later rounds of a slow one.
    pub fn choose_rule(self, elapsed: Duration, revision_count: u32) -> CutRule {
        if self.has_finished_fast_node
            && (elapsed < EARLY_REVISION_PERIOD || self.has_pending_slow_node)
        {
            CutRule::Prompt
        } else if self.has_pending_node
            || (self.has_finished_fast_node && revision_count < MAX_CUT_REVISIONS)
        {
            CutRule::Responsive { query_age: elapsed }
        } else {
            CutRule::Complete
        }
    }
}

impl CutRule {
    /// The share of the nodes that have answered never ends a wait by itself: the few nodes with matches have the most
    /// work. But a later round that most nodes have not answered would give a revision without content.
    pub fn is_awaited(self, node: NodeWait, round: RoundWait) -> bool {
        let timeout = if node.is_slow {
            SUSPECT_TIMEOUT
        } else {
            ROUND_TIMEOUT
        };
        match self {
            CutRule::Complete => node.liveness != Liveness::Stalled,
            _ if node.liveness != Liveness::Responsive => false,
            _ if round.is_first => !node.has_frontier && node.duration < timeout,
            _ if node.is_slow && round.is_delaying_fast_node => node.duration < timeout,
            CutRule::Responsive { query_age } => {
                // A later round of a node with a frontier may repeat its scan.
                let allowance = query_age / if node.has_frontier { 1 } else { 2 };
                node.duration < allowance.max(timeout)
                    || !(round.is_delaying_late_node && (round.is_half_answered || node.is_slow))
            }
            CutRule::Prompt => node.duration < timeout || !(round.is_half_answered || node.is_slow),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RULES: [CutRule; 3] = [
        CutRule::Prompt,
        CutRule::Responsive {
            query_age: Duration::ZERO,
        },
        CutRule::Complete,
    ];

    fn list_waits(node: NodeWait, is_first: bool, is_half_answered: bool) -> [bool; 3] {
        RULES.map(|rule| {
            rule.is_awaited(
                node,
                RoundWait {
                    is_first,
                    is_half_answered,
                    ..RoundWait::default()
                },
            )
        })
    }

    #[test]
    fn only_the_final_pass_waits_for_a_silent_node_and_none_for_a_stalled_one() {
        for (liveness, expected) in [
            (Liveness::Silent, [false, false, true]),
            (Liveness::Stalled, [false; 3]),
        ] {
            let node = NodeWait {
                liveness,
                ..NodeWait::default()
            };
            assert_eq!(list_waits(node, false, false), expected);
        }
    }

    #[test]
    fn round_of_only_slow_nodes_does_not_delay_a_late_node() {
        let node = NodeWait {
            duration: 2 * ROUND_TIMEOUT,
            is_slow: true,
            ..NodeWait::default()
        };
        let round = RoundWait {
            is_delaying_late_node: true,
            ..RoundWait::default()
        };
        assert_eq!(
            RULES.map(|rule| rule.is_awaited(node, round)),
            [false, false, true]
        );
    }

    #[test]
    fn later_round_that_is_slow_everywhere_is_awaited() {
        let node = NodeWait {
            duration: 2 * ROUND_TIMEOUT,
            ..NodeWait::default()
        };
        assert_eq!(list_waits(node, false, false), [true; 3]);
        assert_eq!(list_waits(node, false, true), [false, true, true]);
        assert_eq!(list_waits(node, true, false), [false, false, true]);
    }
}
