//! When a round stops waiting for a node, and when the next revision starts. No I/O.
//!
//! Both are guesses that cost only time: a node that a pass leaves out is `pending`, and a later pass includes it.
//!
//! A query has two phases. It is *urgent* until a revision covers every healthy node: its passes start at once, wait for
//! no sick node, and keep their priority. Its *completion* then waits for the sick nodes, and gives way to new queries.

use super::health::{Health, NodeWait};
use insitu_protocol::timeouts::{
    EARLY_REVISION_PERIOD, LATER_PASS_TIMEOUT, MAX_RECOVERY_SPREAD, MAX_REVISION_DELAY,
    ROUND_TIMEOUT, SUSPECT_TIMEOUT, YOUNG_QUERY_AGE,
};
use std::time::Duration;

/// Until a query has this many revisions with most nodes, the late reply of a healthy node gives another at once.
pub(super) const MAX_IMMEDIATE_REVISIONS: u32 = 4;
/// Until a query has had this many passes, any late reply starts a repeatable one at once.
const MAX_IMMEDIATE_PASSES: u32 = 64;
/// While more than one node in this many still works, the query is slow, and the first to finish starts no pass at once.
const NODES_PER_WORKING_NODE: usize = 10;
/// From this many revisions on, a pass that starts with no pending node is final.
const MAX_CUT_REVISIONS: u32 = 8;
/// The passes for a sick node are spread over at most their query's age divided by this.
const RECOVERY_SPREAD_DIVISOR: u32 = 4;
/// The time between two such passes, on average.
const SPREAD_PER_QUERY: Duration = Duration::from_millis(100);
/// The same for passes that call only that node, since it changes no winner.
const SPREAD_PER_CHEAP_PASS: Duration = Duration::from_millis(10);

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

/// The state of the round that waits.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RoundWait {
    pub is_first: bool,
    pub is_half_answered: bool,
    /// How long a healthy node may need for the other queries in its queue. A cut would only add a pass to that queue.
    pub queue_delay: Duration,
    /// What [`super::health::NodeTable::get_round_timeout`] adds to [`ROUND_TIMEOUT`].
    pub straggler_delay: Duration,
    /// See [`super::health::NodeTable::get_silent_timeout`].
    pub silent_timeout: Duration,
    /// Some revision has been sent.
    pub is_later_pass: bool,
    /// See [`super::publication`].
    pub is_repeatable: bool,
    /// It is a fetch that asks only a few nodes, since the replies of the others are kept.
    pub is_small_fetch: bool,
    /// A node that the last revision lacked has answered all its requests, and a cut would cost little coverage.
    pub is_delaying_late_node: bool,
    /// Such a node is healthy or recovered, whatever a cut would cost.
    pub is_delaying_healthy_node: bool,
    /// Such a node is healthy, and has never been slow.
    pub is_delaying_undoubted_node: bool,
}

/// What has happened to the nodes that the last revision lacks.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LateNodes {
    /// The query still waits for one.
    has_pending_node: bool,
    has_pending_slow_node: bool,
    /// The healthy and recovered ones that have not answered yet.
    working_count: usize,
    /// The best health of those that have answered all their requests.
    finished_health: Option<Health>,
    /// Any has answered a request, or advanced its frontier.
    has_progressed: bool,
    /// The first reply of any may change the result, and so the requests to the other nodes.
    pub has_new_matches: bool,
    /// No revision has covered all healthy nodes.
    pub is_urgent: bool,
}

/// The pass that a query waits after, and the last revision.
pub(super) struct LastPass {
    pub number: u32,
    /// See [`super::publication`].
    pub is_repeatable: bool,
    /// See [`super::publication::Publication::Postponed`].
    pub is_postponed: bool,
    pub revision_count: u32,
    /// The revisions so far that had a range of most nodes.
    pub substantial_count: u32,
    /// The query's age at the end of the last revision.
    pub time: Duration,
    pub node_count: usize,
    /// That had no range of most nodes.
    pub was_mostly_empty: bool,
    /// It covers only the newest range, although nodes have finished more.
    pub is_narrowed: bool,
    /// The query's age at which its pass may start for the first sick node that has finished.
    pub spread_end: Option<Duration>,
    /// From 0 to 1, and different for each query.
    pub spread_share: f64,
}

/// The age of the query at which a revision follows one of `last_time`, unless it is due at once. The delays grow
/// geometrically, so that revisions are few however many nodes are late.
pub(super) fn get_revision_time(last_time: Duration) -> Duration {
    last_time + (last_time / 2).min(MAX_REVISION_DELAY)
}

pub(super) fn has_few_working_nodes(working_count: usize, node_count: usize) -> bool {
    working_count <= node_count / NODES_PER_WORKING_NODE
}

impl LateNodes {
    pub fn add_node(&mut self, health: Health, is_pending: bool, has_progressed: bool) {
        self.has_pending_node |= is_pending;
        self.has_pending_slow_node |= is_pending && health == Health::Slow;
        self.working_count += usize::from(is_pending && health < Health::Slow);
        self.has_progressed |= has_progressed;
        if has_progressed && !is_pending {
            self.finished_health = Some(health.min(self.finished_health.unwrap_or(health)));
        }
    }

    /// The age of the query at which the next pass starts, as of `elapsed`. `None` while a pass would show nothing new.
    pub fn plan_next_pass(
        self,
        last: &mut LastPass,
        elapsed: Duration,
        count_waiting_queries: impl FnOnce() -> usize,
    ) -> Option<Duration> {
        let has_few_working = has_few_working_nodes(self.working_count, last.node_count);
        let is_cheap = last.is_repeatable && last.number < MAX_IMMEDIATE_PASSES;
        let is_needed = last.substantial_count < MAX_IMMEDIATE_REVISIONS
            || (self.is_urgent && self.working_count == 0);
        let time = match self.finished_health {
            _ if !self.has_pending_node => last.time,
            Some(_) if has_few_working && is_cheap => last.time,
            Some(Health::Healthy | Health::Recovered) if has_few_working && is_needed => last.time,
            Some(Health::Healthy | Health::Recovered) => get_revision_time(last.time),
            _ if last.is_postponed => get_revision_time(last.time),
            _ if !self.has_progressed => return None,
            _ if last.was_mostly_empty => get_revision_time(last.time),
            _ => (4 * last.time).min(last.time + MAX_REVISION_DELAY),
        };
        if elapsed < YOUNG_QUERY_AGE
            || !matches!(self.finished_health, Some(Health::Recovered | Health::Slow))
        {
            return Some(time);
        }
        // All queries that have waited for the node get its reply at about the same time, and their passes together
        // would delay new queries for seconds.
        let spread_end = last.spread_end.get_or_insert_with(|| {
            let other_count = count_waiting_queries().saturating_sub(1) as u32;
            let period = match last.is_repeatable && !self.has_new_matches {
                true => SPREAD_PER_CHEAP_PASS,
                false => SPREAD_PER_QUERY,
            };
            let spread = (elapsed / RECOVERY_SPREAD_DIVISOR).min(period * other_count);
            elapsed + spread.min(MAX_RECOVERY_SPREAD).mul_f64(last.spread_share)
        });
        Some(time.max(*spread_end))
    }

    /// The rule of a pass that starts when its query is `elapsed` old. A healthy node that was late must not wait for the
    /// later rounds of a slow one.
    pub fn choose_rule(self, last: &LastPass, elapsed: Duration) -> CutRule {
        let has_finished_node = (self.finished_health).is_some_and(|health| health < Health::Slow);
        let is_young = last.is_repeatable && elapsed < YOUNG_QUERY_AGE;
        if (is_young && self.finished_health.is_some())
            || (has_finished_node
                && (elapsed < EARLY_REVISION_PERIOD || self.has_pending_slow_node))
        {
            CutRule::Prompt
        } else if self.has_pending_node
            || (has_finished_node && last.revision_count < MAX_CUT_REVISIONS)
        {
            CutRule::Responsive { query_age: elapsed }
        } else {
            CutRule::Complete
        }
    }
}

impl CutRule {
    /// How long `round` waits for `node`, from its request on.
    ///
    /// The share of the nodes that have answered never ends a wait by itself: the few nodes with matches have the most
    /// work. But a later round that most nodes have not answered would give a revision without content.
    pub fn get_timeout(self, node: NodeWait, round: RoundWait) -> Duration {
        let is_slow =
            node.health == Health::Slow || (node.is_doubted && round.is_delaying_undoubted_node);
        let timeout = if is_slow {
            SUSPECT_TIMEOUT
        } else {
            ROUND_TIMEOUT + round.queue_delay + round.straggler_delay
        };
        // Among many nodes, each pass would otherwise lack another healthy one, and no revision would have them all.
        let is_cut_cheap = node.was_late && (round.is_first || round.is_repeatable);
        let is_kept = round.is_later_pass && !node.was_sick && !is_cut_cheap;
        let timeout = match is_kept {
            true => timeout.max(LATER_PASS_TIMEOUT),
            false => timeout,
        };
        let may_cut = round.is_half_answered || is_slow;
        match self {
            _ if node.health >= Health::Stalled => Duration::ZERO,
            CutRule::Complete => Duration::MAX,
            // A healthy node on a busy host is often silent, and one that is not healthy stalls soon.
            _ if node.health == Health::Silent && is_kept && !node.is_often_silent => timeout,
            _ if node.health == Health::Silent && node.was_sick => round.queue_delay,
            _ if node.health == Health::Silent => round.queue_delay.max(round.silent_timeout),
            _ if round.is_first && node.has_frontier => Duration::ZERO,
            _ if round.is_first || (is_slow && round.is_delaying_healthy_node) => timeout,
            CutRule::Prompt if may_cut => timeout,
            CutRule::Responsive { query_age }
                if (may_cut || round.is_small_fetch) && round.is_delaying_late_node =>
            {
                // A later round of a node with a frontier may repeat its scan.
                timeout.max(query_age / if node.has_frontier { 1 } else { 2 })
            }
            CutRule::Prompt | CutRule::Responsive { .. } => Duration::MAX,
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
            let round = RoundWait {
                is_first,
                is_half_answered,
                ..RoundWait::default()
            };
            node.duration < rule.get_timeout(node, round)
        })
    }

    #[test]
    fn only_the_final_pass_waits_for_a_silent_node_and_none_for_a_stalled_one() {
        for (health, expected) in [
            (Health::Silent, [false, false, true]),
            (Health::Stalled, [false; 3]),
        ] {
            let node = NodeWait {
                health,
                ..NodeWait::default()
            };
            assert_eq!(list_waits(node, false, false), expected);
        }
    }

    /// Beside a slow node that still works, after a first revision at 10 s.
    fn plan_pass_for(health: Health, spread_share: f64) -> (Option<Duration>, CutRule) {
        let (mut late_nodes, elapsed) = (LateNodes::default(), Duration::from_secs(12));
        late_nodes.add_node(Health::Slow, true, false);
        late_nodes.add_node(health, false, true);
        let mut last = LastPass {
            number: 1,
            is_repeatable: false,
            is_postponed: false,
            revision_count: 1,
            substantial_count: 1,
            time: Duration::from_secs(10),
            node_count: 100,
            was_mostly_empty: false,
            is_narrowed: false,
            spread_end: None,
            spread_share,
        };
        let time = late_nodes.plan_next_pass(&mut last, elapsed, || 100);
        (time, late_nodes.choose_rule(&last, elapsed))
    }

    #[test]
    fn pass_is_immediate_for_a_healthy_node_and_spread_for_a_recovered_one() {
        let from_seconds = |seconds| Some(Duration::from_secs(seconds));
        assert_eq!(
            plan_pass_for(Health::Healthy, 1.0),
            (from_seconds(10), CutRule::Prompt)
        );
        for (share, seconds) in [(0.0, 12), (1.0, 15)] {
            assert_eq!(
                plan_pass_for(Health::Recovered, share),
                (from_seconds(seconds), CutRule::Prompt)
            );
        }
        assert_eq!(plan_pass_for(Health::Slow, 0.0).0, from_seconds(20));
    }

    #[test]
    fn round_of_only_slow_nodes_does_not_delay_a_late_node() {
        let node = NodeWait {
            duration: 2 * ROUND_TIMEOUT,
            health: Health::Slow,
            ..NodeWait::default()
        };
        let round = RoundWait {
            is_delaying_late_node: true,
            ..RoundWait::default()
        };
        assert_eq!(
            RULES.map(|rule| node.duration < rule.get_timeout(node, round)),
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
