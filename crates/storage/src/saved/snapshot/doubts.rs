//! The gaps of a saved result's events that have several readings, or a value that has.

use super::SavedSnapshot;
use crate::query::report::UndecidedEvent;
use crate::query::report::findings::Findings;
use crate::query::report::undecided::{COMMA_DETAIL, REPEATED_KEY_DETAIL, has_ambiguous_summand};
use crate::query::report::unknown_units::list_unit_dependences;
use crate::query::select::selection::Selection;
use insitu_model::record::Line;
use insitu_query::filter::Test;
use insitu_query::time::Window;
use std::ops::ControlFlow::Continue;

impl SavedSnapshot {
    fn list_undecided_lines(&self) -> &[Line] {
        self.logs.undecided_lines.get_or_init(|| {
            let mut undecided_lines = Vec::new();
            let lines = (self.logs.node.lines.iter())
                .filter(|line| !line.parse.is_known || line.parse.details.is_some());
            self.visit_lines(lines, |line, parsed| {
                undecided_lines.extend(parsed.event.is_undecided().then(|| line.clone()));
                Continue(())
            });
            undecided_lines
        })
    }

    pub(super) fn visit_undecided_events(
        &self,
        mut visit: impl FnMut(&UndecidedEvent<'_>, &mut Findings),
    ) {
        self.visit_lines(self.list_undecided_lines().iter(), |_, parsed| {
            let undecided = UndecidedEvent {
                event: parsed.event,
                source: parsed.source,
                fingerprint_seed: self.logs.fingerprint_seed,
            };
            visit(&undecided, &mut self.findings.lock());
            Continue(())
        });
    }

    /// Adds a gap for each event whose reading, or that of one of its values, can change the answer to `selection`.
    pub(super) fn report_doubts(&self, selection: &Selection<'_>) {
        self.visit_undecided_events(|event, findings| event.check_selection(selection, findings));
        let projection = &selection.projection;
        let summed_name = projection.aggregate.and_then(|spec| spec.value.as_deref());
        for &(filter, window) in &selection.steps {
            let mut predicates = filter.get_predicates().into_iter();
            if summed_name.is_none() && !predicates.any(|it| matches!(it.test, Test::Compare(_))) {
                continue;
            }
            let unit_dependences = list_unit_dependences(filter, selection.ids);
            self.visit_window(window, |_, parsed| {
                let (event, source) = (parsed.event, parsed.source);
                if selection.ids.is_some() && self.list_ids(parsed).is_empty() {
                    return Continue(());
                }
                let is_match = filter.matches(event, source);
                let add_gap = |detail: &str, is_match| {
                    let (path, window) = (source.path.clone(), Window::at(parsed.time));
                    (self.findings.lock()).add_value_gap(path, window, detail.into(), is_match);
                };
                for (dependence, detail) in &unit_dependences {
                    if dependence.matches(event, source) {
                        add_gap(detail, is_match);
                    }
                }
                if filter.decide(event, source).is_none() {
                    add_gap(COMMA_DETAIL, is_match);
                }
                if let Some(name) = summed_name.filter(|_| is_match) {
                    if has_ambiguous_summand(name, &projection.targets[0], event, source) {
                        add_gap(COMMA_DETAIL, false);
                    }
                    if projection.targets[0].has_repeated_key(event, source) {
                        add_gap(REPEATED_KEY_DETAIL, true);
                    }
                }
                Continue(())
            });
        }
    }
}
