//! The step that tells the join which traces have an event with undecided IDs.
//!
//! Such an event has a tuple in the trace of each of its readings. A node without any never selects the step.

use super::{Leaf, narrow_window};
use insitu_model::store::StepScan;
use insitu_query::extract::build_predicate;
use insitu_query::filter::{Filter, Target, Test};
use insitu_query::time::Window;
use std::sync::atomic::Ordering::Relaxed;

impl Leaf {
    /// Contains the pairs that can link an event of a timeline.
    fn get_candidate_window(&self, range: Window) -> Window {
        let margin = self.request.options.margin;
        narrow_window(self.get_timeline_window().widen(margin, margin), range)
    }

    /// Makes later selections have the step, if the index or a scan has seen such an event.
    pub(super) fn discover_candidates(&self, range: Window) {
        if self.statement.fields.ids.includes_candidates
            && self.get_candidate_step().is_none()
            && (self.get_snapshot()).has_undecided_ids(self.get_candidate_window(range))
        {
            self.has_candidates.store(true, Relaxed);
        }
    }

    /// The index of the step, if the node selects it.
    pub(super) fn get_candidate_step(&self) -> Option<usize> {
        let pattern = self.statement.get_pattern()?;
        pattern
            .get_undecided_step()
            .filter(|_| self.has_candidates.load(Relaxed))
    }

    /// Appends the step to `scans` if the node selects it, after an empty auxiliary step if they have none.
    pub(super) fn add_candidate_scan(&self, scans: &mut Vec<StepScan>, range: Window) {
        if let Some(step) = self.get_candidate_step() {
            let window = self.get_candidate_window(range);
            let filter = Filter::Or(Vec::new());
            scans.resize(step, StepScan { filter, window });
            let filter = build_predicate(Target::UndecidedIds, Test::Present);
            scans.push(StepScan { filter, window });
        }
    }
}
