//! What the timelines of a pattern's newest matches show about all its matches.

use super::targets::{Grouping, Target};
use insitu_join::{DELETED_LOG_REASON, UNCOVERED_CALL_REASON, UNPAIRED_REASON, UNSETTLED_REASON};
use insitu_model::record::{Certainty, Line, LineIds, Trace};
use insitu_protocol::statement::Statement;
use insitu_protocol::timelines::is_unpaired;
use insitu_query::Micros;
use insitu_query::ids::is_unpaired_request;
use insitu_query::pattern::Group;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The matches that the loss of one node can turn into others.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct NodeShare {
    /// It may have the value of their group, and another node has an event of a step.
    pub movable_count: u64,
    /// It has a pair of IDs that joins their parts.
    pub paired_count: u64,
    /// It has all events of their steps, so they vanish.
    #[serde(default)]
    pub hidden_count: u64,
    /// How many may then count in which further group.
    #[serde(default)]
    pub targets: Vec<(Target, u64)>,
}

impl NodeShare {
    pub fn get_target_count(&mut self, target: &Target) -> &mut u64 {
        let index = self.targets.iter().position(|(other, _)| other == target);
        let index = index.unwrap_or_else(|| {
            self.targets.push((target.clone(), 0));
            self.targets.len() - 1
        });
        &mut self.targets[index].1
    }
}

/// By node.
pub(crate) type NodeShares = BTreeMap<String, NodeShare>;

#[derive(Default)]
pub(super) struct MatchSample {
    /// Those with an event that decides a match.
    pub nodes: BTreeSet<String>,
    /// Those that have lost logs between the count and the sample.
    pub lost_nodes: Vec<String>,
    /// The start times of the absences that a deleted log may have refuted.
    pub deleted_absence_times: Vec<Micros>,
    /// The number of all matches.
    pub total: u64,
    pub newest_match_time: Option<Micros>,
    shares: NodeShares,
    /// The `possible` matches whose requests may still be running.
    unsettled_count: u64,
    /// The `possible` matches that a lost span between the caller and the callee, or in a span, may have created.
    doubtful_call_count: u64,
    /// The services of each `possible` match that may be a part of a trace whose pair of IDs is lost.
    unpaired_services: Vec<BTreeSet<String>>,
    /// For each other match, the services with a line that has both its trace ID and a request ID.
    pairing_services: Vec<BTreeSet<String>>,
}

/// Whether some step of the pattern of `statement`, with its call and its `span_duration`, passes `test`.
pub(super) fn has_step(statement: &Statement, test: impl Fn(&Group) -> bool) -> bool {
    let sequences = (statement.get_pattern()).map_or_else(Vec::new, |it| it.root.list_sequences());
    sequences.iter().flat_map(|it| &it.groups).any(test)
}

impl MatchSample {
    fn count_traces(&self) -> u64 {
        (self.unpaired_services.len() + self.pairing_services.len()) as u64
    }

    /// The part of `total` matches that `count` of the sample stand for.
    fn scale_count(&self, count: u64, total: u64) -> u64 {
        let trace_count = self.count_traces().max(1);
        (count.saturating_mul(total.max(trace_count))).div_ceil(trace_count)
    }

    pub fn estimate_doubtful_calls(&self, total: u64) -> u64 {
        self.scale_count(self.doubtful_call_count, total)
    }

    pub fn estimate_unsettled_matches(&self, total: u64) -> u64 {
        self.scale_count(self.unsettled_count, total)
    }

    pub fn estimate_shares(&self, total: u64, has_groups: bool) -> NodeShares {
        let mut shares = self.shares.clone();
        for share in shares.values_mut() {
            share.movable_count = self.scale_count(share.movable_count, total);
            share.paired_count = self.scale_count(share.paired_count, total);
            share.hidden_count = self.scale_count(share.hidden_count, total);
            for (_, count) in &mut share.targets {
                *count = self.scale_count(*count, total);
            }
        }
        let whole = NodeShare {
            movable_count: total * u64::from(has_groups),
            paired_count: total,
            hidden_count: 0,
            targets: Vec::from_iter(has_groups.then_some((Target::Unknown, total))),
        };
        shares.extend(
            self.lost_nodes
                .iter()
                .map(|node| (node.clone(), whole.clone())),
        );
        shares
    }

    /// How many of the `total` matches may be a second part of one that has no pair, and how many of any other. A service
    /// that logs the pair of a trace's request itself would have done so for a further request of that trace.
    ///
    /// All matches beyond the sample may be duplicates, since the caller bounds those by the certain matches. With
    /// `tests_spans` none is certain, so the sample stands for all.
    pub fn compute_max_duplicate_counts(&self, total: u64, tests_spans: bool) -> [u64; 2] {
        let may_have_duplicate = |pairing: &&BTreeSet<String>| {
            (self.unpaired_services.iter()).any(|unpaired| unpaired.is_disjoint(pairing))
        };
        let candidates = self.pairing_services.iter().filter(may_have_duplicate);
        let pairless_count = candidates.clone().filter(|it| it.is_empty()).count();
        let (unpaired_count, paired_count) =
            (self.unpaired_services.len(), self.pairing_services.len());
        let [mut count, max_count] = [pairless_count, candidates.count()].map(|candidate_count| {
            if unpaired_count == 0 || paired_count > 0 && candidate_count == 0 {
                return 0;
            }
            unpaired_count.min(candidate_count) as u64 + total.saturating_sub(self.count_traces())
        });
        if tests_spans {
            count = count.min(self.scale_count(unpaired_count.min(pairless_count) as u64, total));
        }
        [count, max_count]
    }

    /// `grouping` is set if the rule has `by` or `group`.
    pub fn add_trace(&mut self, trace: &Trace, statement: &Statement, grouping: Option<&Grouping>) {
        let has_groups = grouping.is_some();
        self.newest_match_time = self.newest_match_time.max(Some(trace.match_time));
        self.add_pairs(trace);
        self.add_reason(trace, statement);
        let list_nodes = |test: &dyn Fn(&Line) -> bool| {
            let lines = trace.events.iter().filter(|line| test(line));
            BTreeSet::from_iter(lines.map(|line| &*line.key.node))
        };
        let has_linked_step =
            (trace.events.iter()).any(|it| it.steps != 0 && it.get_trace_name().is_none());
        let count_ids = |ids: &LineIds| ids.others.len() + usize::from(ids.trace.is_some());
        let pair_nodes = list_nodes(&|line| {
            has_linked_step && line.ids.as_deref().is_some_and(|ids| count_ids(ids) > 1)
        });
        let step_nodes = list_nodes(&|line| line.steps != 0);
        for node in list_nodes(&|_| true) {
            let has_pair = pair_nodes.contains(node);
            if has_pair || has_groups || statement.needs_all_events() {
                self.nodes.insert(node.to_string());
            }
            let is_movable = has_groups && step_nodes.iter().any(|other| *other != node);
            // The loss of a node without a share hides traces, and with them the shares of other nodes.
            if has_pair || has_groups {
                let share = self.shares.entry(node.to_string()).or_default();
                share.movable_count += u64::from(is_movable);
                share.paired_count += u64::from(has_pair);
                share.hidden_count += u64::from(has_groups && !is_movable);
                if let Some(grouping) = grouping.filter(|_| is_movable) {
                    for target in grouping.list_targets(trace, node, has_pair) {
                        *share.get_target_count(&target) += 1;
                    }
                }
            }
        }
    }

    fn add_pairs(&mut self, trace: &Trace) {
        let events = || trace.events.iter();
        let get_service = |line: &Line| line.content.get_service().to_owned();
        if trace.certainty == Certainty::Possible && events().any(is_unpaired) {
            (self.unpaired_services).push(events().map(get_service).collect());
        } else {
            let has_pair = |line: &&Line| {
                line.ids.as_deref().is_some_and(|ids| {
                    ids.trace.is_some()
                        && (ids.others.iter()).any(|(id, _)| is_unpaired_request(id.rank))
                })
            };
            (self.pairing_services).push(events().filter(has_pair).map(get_service).collect());
        }
    }

    fn add_reason(&mut self, trace: &Trace, statement: &Statement) {
        let tests_duration = has_step(statement, |step| step.span_duration.is_some());
        match trace.reason.as_deref() {
            Some(reason) if reason.starts_with(UNSETTLED_REASON) => self.unsettled_count += 1,
            Some(DELETED_LOG_REASON) => self.deleted_absence_times.push(trace.get_time_range().0),
            Some(reason) if tests_duration && reason != UNPAIRED_REASON => {
                self.doubtful_call_count += 1
            }
            None | Some(UNCOVERED_CALL_REASON) => {}
            Some(_) => {
                // Without parent IDs, each call is possible on all logs too, and only `~>` depends on the spans between.
                let needs_shown_parent = |step: &Group| {
                    (step.call).is_some_and(|call| call.is_direct && call.follows_timeline)
                };
                let has_parent_id = |line: &Line| line.content.get_parent_span_id().is_some();
                let is_doubtful = statement.outlines.tests_spans
                    && (has_step(statement, needs_shown_parent)
                        || trace.events.iter().any(has_parent_id));
                self.doubtful_call_count += u64::from(is_doubtful);
            }
        }
    }
}
