//! The range of each node that one pass stands for, and what it has lost since.
//!
//! Until the count is frozen, a node that misses a round leaves the pass with everything that it has sent. After that,
//! it stays counted, and has a `fetch` gap. [`Manifest::keep_lost_nodes`] is the exception.

mod deleted_logs;
mod resumption;
mod roster;
mod snapshots;

pub(super) use snapshots::ReportArrivals;

use super::plan::NodeScope;
use crate::session::Session;
use deleted_logs::is_hole;
use insitu_join::{ClockOffset, OffsetPeriod};
use insitu_model::coverage::{
    Coverage, DeletedContent, Gap, GapReason, NodeCoverage, NodeStatus, Round,
};
use insitu_model::links::IdPresence;
use insitu_model::request::Operation;
use insitu_protocol::statement::{get_timeline_window, is_administrative};
use insitu_protocol::{
    BASE_LEVEL, FeatureLevel, FileDigest, FileLength, LeafReport, Loss, NodeIndex,
};
use insitu_query::Micros;
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};
use roster::RosterGaps;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

const MAX_NOTICES: usize = 20;

#[derive(Clone)]
pub(super) struct Manifest {
    session: Arc<Session>,
    nodes: Vec<NodeState>,
    roster_gaps: RosterGaps,
    /// The nodes of each notice.
    notices: BTreeMap<String, BTreeSet<NodeIndex>>,
    /// Later than the request's if a limit moved it.
    covered_since: Micros,
    is_count_frozen: bool,
    /// See [`Manifest::keep_lost_nodes`].
    keeps_lost_nodes: bool,
    /// See [`Manifest::freeze_certainty`].
    frozen_tuple_gaps: Option<bool>,
    /// See [`Manifest::set_min_frontier`].
    is_narrowed: bool,
    /// `--nodes` or the user's access groups leave out logs, which is no gap.
    has_hidden_lines: bool,
    /// Those logs can have events of a step.
    has_hidden_tuples: bool,
    /// See [`Manifest::mark_unlinked_events`].
    has_unlinked_tuples: bool,
    /// While another plan could avoid the links of a constant: whether this plan has needed them.
    pub deferred_constant: Option<bool>,
    /// The lowest of the nodes that have answered the first round.
    min_feature_level: Option<FeatureLevel>,
}

#[derive(Clone, Default)]
struct NodeState {
    is_excluded: bool,
    /// See [`NodeScope::TimelinesOnly`].
    has_no_tuples: bool,
    /// The round is `None` if the result has nothing of the node.
    loss: Option<(GapReason, Option<Round>)>,
    /// Set while the node is counted.
    snapshot_time: Option<Micros>,
    arrival: snapshots::ReportArrival,
    /// The start of the node's range if it has not finished, and the reason of the gap before.
    frontier: Option<(Micros, GapReason)>,
    /// The frontier that the node has reported, which is earlier if the pass covers only the newest range.
    reported_frontier: Option<Micros>,
    clock_offset: Option<ClockOffset>,
    ids: IdPresence,
    gaps: Vec<Gap>,
    /// Some ambiguous gap may change which events a timeline has.
    has_ambiguous_events: bool,
    /// By log ID, from the reports before the count was frozen.
    ambiguous_logs: BTreeMap<u32, Window>,
    /// Those of the records from earlier coordinators.
    earlier_gaps: Vec<Gap>,
    assumed: BTreeSet<String>,
    file_digest: Option<FileDigest>,
    file_lengths: Vec<FileLength>,
    lacks_file_list: bool,
    has_clock_notice: bool,
    /// See [`NodeCoverage::deleted`].
    deleted: Vec<DeletedContent>,
    deleted_times: Vec<Window>,
    deleted_step_times: Option<Vec<Window>>,
}

impl Manifest {
    pub fn new(session: &Arc<Session>, scopes: &[NodeScope]) -> Manifest {
        let request = session.get_request();
        let window = session.leaf.get_searched_window();
        // A line of a timeline may be linked by a pair that lies another margin away.
        let read_window = match request.operation {
            Operation::Traces { .. } | Operation::Trace { .. } => {
                get_timeline_window(request).widen(request.options.margin, request.options.margin)
            }
            _ => window,
        };
        // A node may have been retired since the records of an earlier coordinator, which then hold its lines.
        let retired_round = session.query.resume.as_ref().map(|_| Round::Fetch);
        let is_pattern = session.leaf.statement.get_pattern().is_some();
        let get_initial_state = |(node, &scope): (&Node, &NodeScope)| {
            let is_retired = node.retired.is_some();
            let has_logs =
                !is_administrative(&request.operation) && get_lifetime(node).overlaps(read_window);
            let is_excluded = matches!(scope, NodeScope::Excluded | NodeScope::Deselected { .. })
                || (is_retired && !has_logs)
                || node.is_vacant();
            NodeState {
                is_excluded,
                has_no_tuples: scope == NodeScope::TimelinesOnly
                    || (is_pattern && is_retired_outside(node, window)),
                loss: (is_retired && !is_excluded).then_some((GapReason::Retired, retired_round)),
                ..NodeState::default()
            }
        };
        let mut nodes = Vec::from_iter(
            session
                .get_nodes()
                .iter()
                .zip(scopes)
                .map(get_initial_state),
        );
        if let Some(resume) = &session.query.resume {
            resumption::restore_losses(&mut nodes, session.get_nodes(), &resume.lost);
        }
        let is_limited = session.leaf.statement.groups.is_some();
        Manifest {
            session: session.clone(),
            nodes,
            roster_gaps: RosterGaps::new(session),
            notices: BTreeMap::new(),
            covered_since: request.window.since,
            is_count_frozen: false,
            keeps_lost_nodes: false,
            frozen_tuple_gaps: None,
            is_narrowed: false,
            has_hidden_lines: is_limited
                || scopes
                    .iter()
                    .any(|scope| matches!(scope, NodeScope::Deselected { .. })),
            has_hidden_tuples: is_limited
                || scopes.contains(&NodeScope::Deselected {
                    may_have_tuples: true,
                }),
            has_unlinked_tuples: false,
            deferred_constant: None,
            min_feature_level: None,
        }
    }

    /// Declares that `node` has no match, whether or not it answers.
    pub fn exclude(&mut self, node: NodeIndex) {
        self.nodes[node as usize] = NodeState {
            is_excluded: true,
            ..NodeState::default()
        };
    }

    /// Excludes the retired nodes that have no logs in `window`.
    pub fn exclude_retired_outside(&mut self, window: Window) {
        for (index, node) in (0..).zip(self.session.clone().get_nodes()) {
            if is_retired_outside(node, window) {
                self.exclude(index);
            }
        }
    }

    /// Whether `node` takes part in the next round.
    pub fn is_live(&self, node: NodeIndex) -> bool {
        let state = self.nodes.get(node as usize);
        state.is_some_and(|state| !state.is_excluded && state.loss.is_none())
    }

    /// Whether the count includes the range of `node`.
    pub fn is_counted(&self, node: NodeIndex) -> bool {
        self.nodes
            .get(node as usize)
            .is_some_and(|state| state.snapshot_time.is_some())
    }

    pub fn is_node_complete(&self, node: NodeIndex) -> bool {
        self.nodes[node as usize].is_complete()
    }

    pub fn get_frontier(&self, node: NodeIndex) -> Option<Micros> {
        Some(self.nodes[node as usize].frontier?.0)
    }

    pub fn list_live_nodes(&self) -> Vec<NodeIndex> {
        (0..self.nodes.len() as NodeIndex)
            .filter(|&node| self.is_live(node))
            .collect()
    }

    /// The nodes that a later pass may cover more of.
    pub fn list_pending_nodes(&self) -> Vec<NodeIndex> {
        let pending = (0..)
            .zip(&self.nodes)
            .filter(|(_, state)| state.is_pending());
        pending.map(|(node, _)| node).collect()
    }

    /// Whether most of the nodes that have or may get a range have none yet.
    pub fn is_mostly_empty(&self) -> bool {
        let counted = self
            .nodes
            .iter()
            .filter(|state| state.snapshot_time.is_some());
        let awaited = self
            .nodes
            .iter()
            .filter(|state| state.snapshot_time.is_none() && state.is_pending());
        awaited.count() > counted.count()
    }

    pub fn list_losses(&self) -> Vec<Loss> {
        let get_loss = |(node, state): (NodeIndex, &NodeState)| {
            let (reason, round) = state.loss?;
            Some(Loss {
                node,
                reason,
                round,
            })
        };
        (0..).zip(&self.nodes).filter_map(get_loss).collect()
    }

    /// By node index, the offsets of `nodes`, which are in increasing order, or else of all. The offset with the
    /// fewest changes is always included, since it can show that a step was not the coordinator's.
    pub fn list_clock_offsets(&self, nodes: Option<&[NodeIndex]>) -> Vec<Option<ClockOffset>> {
        let get_rank = |(node, state): (NodeIndex, &NodeState)| {
            let offset = (state.clock_offset.as_ref()).filter(|offset| !offset.is_reference())?;
            Some((
                offset.periods.len(),
                offset.periods.first()?.window.since,
                node,
            ))
        };
        let steadiest_node = (0..)
            .zip(&self.nodes)
            .filter_map(get_rank)
            .min()
            .map(|rank| rank.2);
        let get_offset = |(node, state): (NodeIndex, &NodeState)| {
            let is_listed = nodes.is_none_or(|nodes| nodes.binary_search(&node).is_ok())
                || steadiest_node == Some(node);
            state.clock_offset.as_ref().filter(|_| is_listed).cloned()
        };
        (0..).zip(&self.nodes).map(get_offset).collect()
    }

    /// Of all counted nodes.
    pub fn get_id_presence(&self) -> IdPresence {
        let presences = self.nodes.iter().map(|state| state.ids);
        presences.fold(IdPresence::default(), IdPresence::unite)
    }

    /// Of each live node.
    pub fn list_id_presences(&self) -> Vec<(NodeIndex, IdPresence)> {
        let nodes = self.list_live_nodes().into_iter();
        nodes
            .map(|node| (node, self.nodes[node as usize].ids))
            .collect()
    }

    /// Declares that the count depends on events that match no step, such as pairs, so that every gap affects it.
    pub fn require_all_nodes(&mut self) {
        let margin = self.session.get_request().options.margin;
        let window = self
            .session
            .leaf
            .get_searched_window()
            .widen(margin, margin);
        for (state, node) in self.nodes.iter_mut().zip(self.session.get_nodes()) {
            state.has_no_tuples &= is_retired_outside(node, window);
            state.count_all_deleted_content();
        }
        self.roster_gaps.count_all_terminations();
        self.has_hidden_tuples = self.has_hidden_lines;
    }

    /// Declares that some events are not linked to their traces. Before the count is frozen, those include tuples.
    pub fn mark_unlinked_events(&mut self) {
        self.has_hidden_lines = true;
        self.has_unlinked_tuples |= !self.is_count_frozen;
    }

    pub fn has_unlinked_tuples(&self) -> bool {
        self.has_unlinked_tuples
    }

    pub fn has_lost_counted_node(&self) -> bool {
        let mut states = self.nodes.iter();
        states.any(|state| state.loss.is_some() && state.snapshot_time.is_some())
    }

    /// From now on, a node that misses a round stays counted.
    pub fn freeze_count(&mut self) {
        self.is_count_frozen = true;
    }

    /// Fixes [`Manifest::has_tuple_gaps`], so that the join of each later page judges absences as the first did.
    pub fn freeze_certainty(&mut self) {
        self.frozen_tuple_gaps = Some(self.has_tuple_gaps());
    }

    /// Whether a counted node has lost anything in a `fetch` round.
    pub fn has_fetch_gaps(&self) -> bool {
        let mut gaps = self.nodes.iter().flat_map(|state| &state.gaps);
        self.has_lost_counted_node() || gaps.any(|gap| gap.round == Some(Round::Fetch))
    }

    /// Whether a node has first reported a gap in a `join` round.
    pub fn has_join_gaps(&self) -> bool {
        let mut gaps = self.nodes.iter().flat_map(|state| &state.gaps);
        gaps.any(|gap| gap.round == Some(Round::Join))
    }

    /// Takes `node` out of the later rounds.
    pub fn remove_node(&mut self, node: NodeIndex, reason: GapReason) {
        let state = &mut self.nodes[node as usize];
        if self.keeps_lost_nodes && !self.is_count_frozen {
            state.loss.get_or_insert((reason, Some(Round::Join)));
        } else if !self.is_count_frozen {
            *state = NodeState {
                has_no_tuples: state.has_no_tuples,
                earlier_gaps: std::mem::take(&mut state.earlier_gaps),
                ..NodeState::default()
            };
        }
        // The records from an earlier coordinator may hold the node's lines.
        let has_contributed = state.snapshot_time.is_some() || self.session.query.resume.is_some();
        state
            .loss
            .get_or_insert((reason, has_contributed.then_some(Round::Fetch)));
    }

    /// From now on, a node that misses a round before the count stays in the work that is finished, and has a `join` gap.
    pub fn keep_lost_nodes(&mut self) {
        self.keeps_lost_nodes = true;
    }

    /// Adds `node` to the count. `reason` is that of the gap before its frontier, if it has one.
    pub fn add_first_report(&mut self, node: NodeIndex, mut report: LeafReport, reason: GapReason) {
        let state = &mut self.nodes[node as usize];
        state.snapshot_time = Some(report.store.snapshot_time);
        state.frontier = report.frontier.map(|frontier| (frontier, reason));
        state.reported_frontier = report.frontier;
        state.clock_offset.clone_from(&report.clock_offset);
        state.ids = report.ids;
        state.has_clock_notice = report.has_clock_notice;
        state.deleted = std::mem::take(&mut report.deleted);
        state.deleted_times = std::mem::take(&mut report.deleted_times);
        state.deleted_step_times = report.deleted_step_times.take();
        state.file_digest = report.file_digest;
        state.file_lengths = std::mem::take(&mut report.file_lengths);
        state.lacks_file_list = report.lacks_file_list;
        let level = self
            .min_feature_level
            .get_or_insert(self.session.resources.config.feature_level);
        *level = report.feature_level.min(*level);
        // An agent of 0.3.0 reports these for a fleet with agents of the release before it, which take no part.
        if report.feature_level == BASE_LEVEL {
            (report.store.gaps).retain(|gap| gap.reason != GapReason::Version);
        }
        self.check_query_age(node, &mut report);
        self.add_report(node, report, None);
    }

    /// The level that all nodes of the pass have. Before the first round, that is the one which the request needs.
    pub fn get_feature_level(&self) -> FeatureLevel {
        self.min_feature_level
            .unwrap_or(BASE_LEVEL)
            .max(self.session.query.required_level)
    }

    pub fn add_later_report(&mut self, node: NodeIndex, report: LeafReport, round: Round) {
        // The outlines that decide matches are linked by the operator of the fetch.
        let decides_matches =
            !self.is_count_frozen && self.session.leaf.statement.outlines.tests_spans;
        let round = match round {
            Round::Fetch if decides_matches => Round::Join,
            round => round,
        };
        if self.is_live(node) {
            self.add_report(node, report, Some(round));
        }
    }

    fn add_report(&mut self, node: NodeIndex, report: LeafReport, round: Option<Round>) {
        let state = &mut self.nodes[node as usize];
        state.has_ambiguous_events |= !report.store.has_only_ambiguous_values
            && (report.store.gaps.iter()).any(|gap| gap.reason == GapReason::Ambiguous);
        for &(log, window) in (report.store.ambiguous_logs.iter()).filter(|_| !self.is_count_frozen)
        {
            let known = state.ambiguous_logs.entry(log).or_insert(window);
            *known = known.unite(window);
        }
        state.add_reported_gaps(report.store.gaps, round);
        state.assumed.extend(report.store.assumed);
        for notice in report.store.notices {
            self.notices.entry(notice).or_default().insert(node);
        }
    }

    /// Adds a notice for each of `nodes` whose clock was measured beyond the bound, unless it has reported that itself.
    pub fn check_clock_offsets(&mut self, nodes: impl Iterator<Item = NodeIndex>) {
        let config = &self.session.resources.config;
        let window = self.session.leaf.get_searched_window();
        for node in nodes {
            let offset = self.nodes[node as usize].clock_offset.as_ref();
            let periods = offset.iter().flat_map(|offset| &offset.periods);
            let offsets = periods
                .filter(|period| period.window.overlaps(window))
                .map(OffsetPeriod::get_least_offset);
            let offset = offsets
                .max_by_key(|offset| offset.saturating_abs())
                .unwrap_or(0);
            let is_known = self.nodes[node as usize].has_clock_notice;
            if offset.saturating_abs() > config.clock_skew && !is_known {
                let offset_ms = offset / 1_000;
                let bound_ms = config.clock_skew / 1_000;
                let coordinator = &config.node;
                let notice = format!(
                    "clock is {offset_ms:+} ms from that of {coordinator} in this window, beyond the {bound_ms} ms bound"
                );
                self.notices.entry(notice).or_default().insert(node);
                self.nodes[node as usize].has_clock_notice = true;
            }
        }
    }

    /// A time in the window before which no node has logs. Only in a window without a start does every stream report
    /// where it begins.
    pub fn get_oldest_log_time(&self) -> Micros {
        let since = self.session.get_request().window.since;
        let gaps = self.nodes.iter().flat_map(|state| &state.gaps);
        let starts = gaps
            .filter(|gap| is_retention_gap(gap))
            .map(|gap| gap.window.until);
        match since {
            Micros::MIN => starts.min().unwrap_or(0),
            _ => since,
        }
    }

    /// Makes the pass stand for the matches from `since` on. The window before that is a `budget` gap, whatever the
    /// limit was: unlike the gap before a frontier, it leaves the lookback and the margin read.
    pub fn move_since(&mut self, since: Micros) {
        self.covered_since = since;
    }

    pub fn get_covered_since(&self) -> Micros {
        self.covered_since
    }

    /// Leaves the events before `time` of every counted node out of the pass, for `reason`. It replaces an earlier call.
    pub fn set_min_frontier(&mut self, time: Micros, reason: GapReason) {
        self.is_narrowed = true;
        for state in (self.nodes.iter_mut()).filter(|state| state.snapshot_time.is_some()) {
            let frontier = time.max(state.reported_frontier.unwrap_or(Micros::MIN));
            state.frontier = Some((frontier, reason));
        }
    }

    pub fn is_narrowed(&self) -> bool {
        self.is_narrowed
    }

    /// Whether a counted node has not finished its first round.
    pub fn has_unfinished_node(&self) -> bool {
        (self.nodes.iter()).any(|state| state.reported_frontier.is_some())
    }

    /// Gives each counted node the whole window, for rounds that read only a sample.
    pub fn clear_frontiers(&mut self) {
        (self.nodes.iter_mut()).for_each(|state| state.frontier = None);
    }

    pub fn is_whole_window_searched(&self) -> bool {
        self.covered_since == self.session.get_request().window.since
    }

    /// Whether the pass stands for the whole window, and for a list of nodes that is beyond doubt.
    fn has_whole_scope(&self) -> bool {
        self.is_whole_window_searched() && self.roster_gaps.doubt.is_none()
    }

    pub fn is_complete(&self) -> bool {
        self.has_whole_scope() && self.nodes.iter().all(NodeState::is_complete)
    }

    /// Whether a timeline has all events of its trace, outside [`Manifest::list_timeline_gaps`].
    pub fn has_whole_timelines(&self) -> bool {
        self.has_whole_scope()
            && self.nodes.iter().all(NodeState::has_all_events)
            && !self.has_hidden_lines
    }

    /// Whether a join that starts now lacks any tuples, so that it can prove no absence. After [`Manifest::move_since`]
    /// it lacks none, since it reads the lookback and the margin of that time.
    pub fn has_tuple_gaps(&self) -> bool {
        let has_gap = |state: &NodeState| !state.has_no_tuples && !state.has_all_tuples();
        self.frozen_tuple_gaps.unwrap_or_else(|| {
            self.has_hidden_tuples
                || self.has_unlinked_tuples
                || self.roster_gaps.doubt.is_some()
                || self.nodes.iter().any(has_gap)
        })
    }

    /// Whether `--certain` has left out matches of any time, because a gap of the join has made them possible.
    pub fn lacks_certain_matches(&self) -> bool {
        let has_doubtful_matches = self.session.leaf.statement.has_absence()
            || self.session.leaf.statement.outlines.tests_spans
            || self.get_id_presence().has_keyless_events();
        self.session.get_request().options.only_certain
            && has_doubtful_matches
            && !self.has_hidden_tuples
            && self.has_tuple_gaps()
    }

    /// See [`insitu_join::MatchContext::ambiguous_logs`].
    pub fn list_ambiguous_logs(&self) -> Vec<((NodeIndex, u32), Window)> {
        let list_logs = |(node, state): (NodeIndex, &NodeState)| {
            Vec::from_iter(
                (state.ambiguous_logs.iter()).map(|(&log, &window)| ((node, log), window)),
            )
        };
        (0..).zip(&self.nodes).flat_map(list_logs).collect()
    }

    /// Whether every loss and gap came after the matches were counted, or is on a node that can have none.
    pub fn is_count_covered(&self) -> bool {
        let is_resumed = self.session.query.resume.is_some();
        let is_covered = |state: &NodeState| {
            state
                .loss
                .is_none_or(|(_, round)| round == Some(Round::Fetch) && !is_resumed)
                && state.frontier.is_none()
                && state.earlier_gaps.is_empty()
                && state
                    .gaps
                    .iter()
                    .all(|gap| is_retention_gap(gap) || gap.round == Some(Round::Fetch))
        };
        self.has_whole_scope()
            && !self.has_unlinked_tuples
            && self
                .nodes
                .iter()
                .all(|state| state.has_no_tuples || is_covered(state))
    }

    /// The deadline or budget that cut some node's work.
    pub fn find_cut(&self) -> Option<GapReason> {
        let mut reasons = self.nodes.iter().flat_map(NodeState::list_reasons);
        reasons.find(|reason| matches!(reason, GapReason::Deadline | GapReason::Budget))
    }

    pub fn list_notices(&self) -> Vec<String> {
        let format_notice = |(notice, nodes): (&String, &BTreeSet<NodeIndex>)| {
            let name = nodes
                .iter()
                .map(|&node| self.session.get_nodes()[node as usize].name.as_str())
                .min();
            match nodes.len() {
                1 => format!("{}: {notice}", name.unwrap_or_default()),
                count => format!(
                    "{} and {} more: {notice}",
                    name.unwrap_or_default(),
                    count - 1
                ),
            }
        };
        let mut notices: Vec<_> = self
            .notices
            .iter()
            .take(MAX_NOTICES)
            .map(format_notice)
            .collect();
        notices.extend(self.roster_gaps.list_notices());
        if let Some(filter) = &self.session.get_request().options.nodes
            && self.nodes.iter().all(|state| state.is_excluded)
        {
            notices.push(format!("no node is searched: --nodes {filter:?} is tested on `node:` and the inventory's labels"));
        }
        let required_level = self.session.query.required_level;
        let is_outdated = |&node: &NodeIndex| {
            matches!(
                self.nodes[node as usize].loss,
                Some((GapReason::Version, _))
            )
        };
        let outdated = BTreeSet::from_iter((0..self.nodes.len() as NodeIndex).filter(is_outdated));
        if required_level > BASE_LEVEL && !outdated.is_empty() {
            let notice =
                format!("this query needs feature level {required_level}; upgrade the agent");
            notices.push(format_notice((&notice, &outdated)));
        }
        if self.notices.len() > MAX_NOTICES {
            notices.push(format!(
                "{} more notices are not shown",
                self.notices.len() - MAX_NOTICES
            ));
        }
        notices
    }

    /// An unbounded range is reported to end with the window, so one that extends past the window needs its own bound.
    fn get_timeline_range(&self) -> Window {
        let request = self.session.get_request();
        let snapshot_times = self.nodes.iter().filter_map(|state| state.snapshot_time);
        let end = snapshot_times.fold(request.window.until, Micros::max);
        bound_window(get_timeline_window(request), end)
    }

    pub fn build_coverage(&self) -> Coverage {
        let request = self.session.get_request();
        let has_timelines = matches!(
            request.operation,
            Operation::Traces { .. } | Operation::Trace { .. }
        );
        let nodes = (0..).zip(self.session.get_nodes());
        let end = self
            .find_snapshot_end()
            .unwrap_or(self.session.start.parameters.started);
        let mut nodes =
            Vec::from_iter(nodes.map(|(index, node)| self.build_node_coverage(index, node, end)));
        self.add_roster_coverage(&mut nodes, end);
        Coverage {
            window: request.window,
            timeline_window: has_timelines.then(|| self.get_timeline_range()),
            expired_window: self.roster_gaps.expired_window,
            nodes,
        }
    }

    /// `end` is from [`Manifest::find_snapshot_end`].
    fn build_node_coverage(&self, index: NodeIndex, node: &Node, end: Micros) -> NodeCoverage {
        let state = &self.nodes[index as usize];
        let range = self.get_range(state);
        let gaps = self.list_gaps(node, state, range, end);
        let reason = gaps
            .iter()
            .find(|gap| !is_retention_gap(gap))
            .map(|gap| gap.reason);
        let status = match (state.loss, reason) {
            _ if state.is_excluded => NodeStatus::Excluded,
            _ if state.is_pending() => NodeStatus::Pending,
            (Some((_, None)), _) => NodeStatus::Missing,
            (_, Some(_)) => NodeStatus::Partial,
            (_, None) => NodeStatus::Complete,
        };
        let is_lost = state.loss.is_some() && node.retired.is_none();
        NodeCoverage {
            node: node.name.clone(),
            status,
            reason: reason.or(node.retired.map(|_| GapReason::Retired)),
            ranges: Vec::from_iter(range),
            gaps,
            deleted: state.deleted.clone(),
            services: match status.is_failed() && self.session.leaf.statement.groups.is_none() {
                true => self.session.resources.services.list_services(index),
                false => Vec::new(),
            },
            assumed: state.assumed.iter().cloned().collect(),
            last_seen: is_lost
                .then(|| self.session.resources.membership.get_last_seen(&node.name))
                .flatten(),
        }
    }

    /// The part of the window that the count includes.
    fn get_range(&self, state: &NodeState) -> Option<Window> {
        let window = Window {
            since: self
                .covered_since
                .max(state.frontier.map_or(Micros::MIN, |frontier| frontier.0)),
            until: self.session.get_request().window.until,
        };
        // The records from the first coordinator stand for an earlier snapshot.
        let resume = self.session.query.resume.as_deref();
        let first_start = resume.map_or(Micros::MAX, resumption::get_first_start);
        let snapshot_time = state.snapshot_time?.min(first_start);
        let mut range = bound_window(window, snapshot_time);
        // A range that starts after the end still stands for its lookback, and for lines that are dated ahead.
        if self.is_window_open() && snapshot_time > range.since {
            range.until = range.until.min(snapshot_time);
        }
        Some(range)
    }

    fn list_gaps(
        &self,
        node: &Node,
        state: &NodeState,
        range: Option<Window>,
        end: Micros,
    ) -> Vec<Gap> {
        let window = self.session.get_request().window;
        let mut gaps = Vec::new();
        if let Some((reason, round)) = state.loss {
            let lifetime = if reason == GapReason::Retired {
                get_lifetime(node)
            } else {
                Window::ALL
            };
            let end = end.max(self.session.start.parameters.started);
            let whole = range.unwrap_or(bound_window(window, end));
            let gap = build_gap(find_overlap(whole, lifetime).unwrap_or(whole), reason);
            gaps.push(Gap { round, ..gap });
        }
        if let Some(range) = range {
            let mut until = range.since;
            if let Some((frontier, reason)) = state
                .frontier
                .filter(|frontier| frontier.0 > self.covered_since)
            {
                let since = match self.is_whole_window_searched() {
                    true => self.session.leaf.get_searched_window().since,
                    false => self.covered_since,
                };
                gaps.push(build_gap(
                    Window {
                        since,
                        until: frontier,
                    },
                    reason,
                ));
                until = self.covered_since;
            }
            if !self.is_whole_window_searched() {
                gaps.push(build_gap(Window { until, ..window }, GapReason::Budget));
            }
        }
        gaps.extend(
            state
                .gaps
                .iter()
                .filter_map(|gap| clip_retention_gap(gap, window)),
        );
        resumption::add_earlier_gaps(&mut gaps, &state.earlier_gaps);
        gaps
    }
}

impl NodeState {
    /// Each reply repeats the node's gaps, which may have grown. One entry is kept per reason, path and round.
    fn add_reported_gaps(&mut self, gaps: Vec<Gap>, round: Option<Round>) {
        let get_key = Gap::get_key;
        let latest_indexes: HashMap<_, usize> = self.gaps.iter().map(get_key).zip(0..).collect();
        for gap in gaps {
            match latest_indexes
                .get(&get_key(&gap))
                .map(|&index| &mut self.gaps[index])
            {
                Some(known) if known.window == gap.window => {}
                Some(known) if known.round == round => {
                    known.window.since = known.window.since.min(gap.window.since);
                    known.window.until = known.window.until.max(gap.window.until);
                }
                _ => self.gaps.push(Gap { round, ..gap }),
            }
        }
    }

    fn list_reasons(&self) -> impl Iterator<Item = GapReason> {
        let loss = self.loss.map(|loss| loss.0);
        let frontier = self.frontier.map(|frontier| frontier.1);
        loss.into_iter()
            .chain(frontier)
            .chain((self.gaps.iter().chain(&self.earlier_gaps)).map(|gap| gap.reason))
    }

    fn is_complete(&self) -> bool {
        self.list_reasons()
            .all(|reason| reason == GapReason::BeforeOldestLog)
    }

    /// Like [`Self::is_complete`], but for holes, which [`Manifest::list_deleted_times`] has.
    fn has_all_tuples(&self) -> bool {
        let mut gaps = self.gaps.iter().chain(&self.earlier_gaps);
        self.loss.is_none()
            && self.frontier.is_none()
            && gaps.all(|gap| is_retention_gap(gap) || is_hole(gap))
    }

    /// Like [`Self::has_all_tuples`], but an event may have been undecidable for a filter. The fetch still finds it.
    fn has_all_events(&self) -> bool {
        let is_value_gap =
            |gap: &Gap| gap.reason == GapReason::Ambiguous && !self.has_ambiguous_events;
        self.loss.is_none()
            && self.frontier.is_none()
            && self
                .gaps
                .iter()
                .all(|gap| is_retention_gap(gap) || is_hole(gap) || is_value_gap(gap))
            && self
                .earlier_gaps
                .iter()
                .all(|gap| is_retention_gap(gap) || is_hole(gap))
    }

    fn is_pending(&self) -> bool {
        self.list_reasons()
            .any(|reason| reason == GapReason::Pending)
    }
}

pub(super) fn build_refused_coverage(
    inventory: &Inventory,
    window: Window,
    now: Micros,
    reason: GapReason,
) -> Coverage {
    let build_node = |node: &Node| NodeCoverage {
        services: Vec::new(),
        assumed: Vec::new(),
        deleted: Vec::new(),
        last_seen: None,
        node: node.name.clone(),
        status: NodeStatus::Missing,
        reason: Some(reason),
        ranges: Vec::new(),
        gaps: vec![build_gap(bound_window(window, now), reason)],
    };
    Coverage {
        window,
        timeline_window: None,
        expired_window: None,
        nodes: (inventory.nodes.iter().filter(|it| !it.is_vacant()))
            .map(build_node)
            .collect(),
    }
}

fn build_gap(window: Window, reason: GapReason) -> Gap {
    Gap {
        window,
        reason,
        path: None,
        round: None,
        detail: None,
    }
}

fn is_retention_gap(gap: &Gap) -> bool {
    gap.reason == GapReason::BeforeOldestLog
}

/// Clips a `BeforeOldestLog` gap to `window`, and leaves other gaps as they are.
fn clip_retention_gap(gap: &Gap, window: Window) -> Option<Gap> {
    let window = if is_retention_gap(gap) {
        find_overlap(gap.window, window)?
    } else {
        gap.window
    };
    Some(Gap {
        window,
        ..gap.clone()
    })
}

/// Ends `window` at `now` if it has no upper bound.
fn bound_window(window: Window, now: Micros) -> Window {
    Window {
        until: if window.until == Micros::MAX {
            now.max(window.since)
        } else {
            window.until
        },
        ..window
    }
}

fn find_overlap(first: Window, second: Window) -> Option<Window> {
    Some(first.intersect(second)).filter(|window| window.since < window.until)
}

fn is_retired_outside(node: &Node, window: Window) -> bool {
    node.retired.is_some() && !get_lifetime(node).overlaps(window)
}

fn get_lifetime(node: &Node) -> Window {
    Window {
        since: node.oldest_log.unwrap_or(Micros::MIN),
        until: node.retired.unwrap_or(Micros::MAX),
    }
}
