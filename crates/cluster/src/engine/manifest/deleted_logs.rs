//! What the nodes' deleted logs mean for a pass. Unlike other gaps, one affects only the traces of its own time.

use super::{Manifest, NodeState};
use crate::engine::planner::may_refute_absence;
use insitu_join::links::normalize_times;
use insitu_model::coverage::{Gap, GapReason};
use insitu_query::time::Window;

impl Manifest {
    /// See [`insitu_join::MatchContext::deleted_times`].
    pub fn list_deleted_times(&self) -> Vec<Window> {
        let statement = &self.session.leaf.statement;
        // Any node's event can lengthen a trace or a span, or be the pair that links an event of a negated step.
        let has_keyless_events = self.get_id_presence().has_keyless_events();
        let needs_every_node = has_keyless_events
            || statement.outlines.tests_spans
            || statement
                .get_pattern()
                .is_some_and(|pattern| pattern.root.has_duration());
        let states = (self.nodes.iter().zip(self.session.get_nodes())).filter(|(state, node)| {
            !state.deleted_times.is_empty()
                && (needs_every_node || may_refute_absence(statement, node))
        });
        let margin = self.session.get_request().options.margin;
        let pair_times = self.list_deleted_windows().filter(|_| has_keyless_events);
        normalize_times(
            states
                .flat_map(|(state, _)| match &state.deleted_step_times {
                    Some(times) if !needs_every_node => times.clone(),
                    _ => state.deleted_times.clone(),
                })
                .chain(self.list_terminated_times(needs_every_node))
                .chain(pair_times.map(|window| window.widen(margin, margin)))
                .collect(),
        )
    }

    /// With `--certain`, declares that any deleted pair can lower the count, since it makes absences possible.
    pub fn count_deleted_pairs(&mut self) {
        if self.session.get_request().options.only_certain
            && self.session.leaf.statement.has_absence()
            && self.get_id_presence().has_keyless_events()
        {
            (self.nodes.iter_mut()).for_each(NodeState::count_all_deleted_content);
            self.roster_gaps.count_all_terminations();
        }
    }

    /// A timeline with an event in one of these times may lack others. Only those that overlap `extent` are listed.
    pub fn list_timeline_gaps(&self, extent: Window) -> Vec<Window> {
        let options = &self.session.get_request().options;
        let skew = (options.clock_skew).unwrap_or(self.session.resources.config.clock_skew);
        // The pair that links a request ID to its trace may lie anywhere in the margin.
        let pair_reach = options.margin * i64::from(self.get_id_presence().has_keyless_events());
        let reach = options.lookback.max(skew).max(pair_reach);
        let windows = (self.list_deleted_windows()).map(|window| window.widen(reach, reach));
        normalize_times(windows.filter(|window| window.overlaps(extent)).collect())
    }

    /// Whether a deleted log may have had the pair of a request ID whose events lie in `extent`.
    pub fn may_lack_pair(&self, extent: Window) -> bool {
        let margin = self.session.get_request().options.margin;
        let extent = extent.widen(margin, margin);
        (self.list_deleted_windows()).any(|window| window.overlaps(extent))
    }

    /// Those of all holes, other deleted logs and terminated nodes, whatever the query's filters.
    fn list_deleted_windows(&self) -> impl Iterator<Item = Window> {
        let windows = self.nodes.iter().flat_map(|state| {
            let gaps = state.gaps.iter().chain(&state.earlier_gaps);
            let holes = gaps.filter(|gap| is_hole(gap)).map(|gap| gap.window);
            holes.chain(state.deleted.iter().map(|content| content.window))
        });
        windows.chain(self.roster_gaps.list_windows())
    }

    /// Forgets the deleted content outside `window`, which has all events of the result.
    pub fn limit_deleted_content(&mut self, window: Window) {
        self.roster_gaps.limit_to_window(window);
        for state in &mut self.nodes {
            (state.gaps).retain(|gap| !is_hole(gap) || gap.window.overlaps(window));
            (state.deleted).retain(|content| content.window.overlaps(window));
        }
    }
}

impl NodeState {
    /// Declares that any event can change the count, also one that matches no filter.
    pub(super) fn count_all_deleted_content(&mut self) {
        let holes = self.deleted.extract_if(.., |content| content.is_hole);
        self.gaps.extend(holes.map(|content| content.to_gap()));
        (self.deleted.iter_mut()).for_each(|content| content.may_match = true);
    }
}

/// A gap without a path can stand for several of any reason, after a query was resumed.
pub(super) fn is_hole(gap: &Gap) -> bool {
    gap.reason == GapReason::Deleted && gap.path.is_some()
}
