//! When a round stops waiting for a node, and when the next revision starts. No I/O.
//!
//! Both are guesses that cost only time: a node that a pass leaves out is `pending`, and a later pass includes it.

use crate::liveness::timeouts::{
    EARLY_REVISION_PERIOD, MAX_REVISION_DELAY, ROUND_TIMEOUT, SUSPECT_TIMEOUT,
};
use crate::protocol::Liveness;
use std::time::Duration;

/// Each revision of a long query comes this many times later than the last, so that they are few.
const REVISION_TIME_FACTOR: u32 = 4;

/// How long the rounds of one pass wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CutRule {
    /// For the nodes that are expected to answer soon.
    Prompt,
    /// The same in the first round, and then for every responsive node.
    Responsive,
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
    /// It was slow in a recent query.
    pub is_known_slow: bool,
}

/// The state of the round that waits.
#[derive(Clone, Copy, Debug)]
pub(super) struct RoundWait {
    pub is_first: bool,
    pub is_half_answered: bool,
}

impl CutRule {
    /// The rule of a pass that starts when its query is `elapsed` old. With `has_overtaking_node`, a node that is
    /// usually fast has answered while one that is known to be slow has not, and must not wait for that one.
    pub fn choose(
        elapsed: Duration,
        has_pending_nodes: bool,
        has_overtaking_node: bool,
    ) -> CutRule {
        if elapsed < EARLY_REVISION_PERIOD || has_overtaking_node {
            CutRule::Prompt
        } else if has_pending_nodes {
            CutRule::Responsive
        } else {
            CutRule::Complete
        }
    }

    /// The share of the nodes that have answered never ends a wait by itself: the few nodes with matches have the most
    /// work. But a later round that most nodes have not answered would give a revision without content.
    pub fn is_awaited(self, node: NodeWait, round: RoundWait) -> bool {
        let timeout = if node.is_known_slow {
            SUSPECT_TIMEOUT
        } else {
            ROUND_TIMEOUT
        };
        match self {
            CutRule::Complete => node.liveness != Liveness::Stalled,
            _ if node.liveness != Liveness::Responsive => false,
            _ if round.is_first => !node.has_frontier && node.duration < timeout,
            CutRule::Responsive => true,
            CutRule::Prompt => {
                node.duration < timeout || !(round.is_half_answered || node.is_known_slow)
            }
        }
    }
}

/// The age of the query at which a late reply starts a pass, if the last revision ended at `last_revision`.
pub(super) fn get_next_revision_time(
    last_revision: Duration,
    is_known_slow: bool,
    elapsed: Duration,
) -> Duration {
    match elapsed < EARLY_REVISION_PERIOD && !is_known_slow {
        true => elapsed,
        false => (last_revision * REVISION_TIME_FACTOR).min(last_revision + MAX_REVISION_DELAY),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RULES: [CutRule; 3] = [CutRule::Prompt, CutRule::Responsive, CutRule::Complete];

    fn list_waits(node: NodeWait, is_first: bool, is_half_answered: bool) -> [bool; 3] {
        RULES.map(|rule| {
            rule.is_awaited(
                node,
                RoundWait {
                    is_first,
                    is_half_answered,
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
