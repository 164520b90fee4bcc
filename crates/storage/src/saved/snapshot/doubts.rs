//! The gaps of a saved result's events that have several readings, or a value that has.

use super::SavedSnapshot;
use crate::query::report::UndecidedEvent;
use crate::query::report::findings::Findings;
use crate::query::report::undecided::{COMMA_DETAIL, REPEATED_KEY_DETAIL, has_ambiguous_summand};
use crate::query::report::unknown_units::list_unit_dependences;
use crate::query::select::selection::Selection;
use crate::saved::events::LineParser;
use insitu_formats::Reading;
use insitu_model::record::Line;
use insitu_query::filter::Test;
use insitu_query::time::Window;
use std::ops::ControlFlow::Continue;

impl SavedSnapshot {
    /// Each undecided line, with the line that it may continue or else itself.
    fn list_undecided_lines(&self) -> &[[Line; 2]] {
        self.logs.undecided_lines.get_or_init(|| {
            let (mut parser, mut pairs) = (LineParser::new(), Vec::new());
            let mut host: Option<&Line> = None;
            for line in &self.logs.node.lines {
                self.work.report_progress();
                let may_be_undecided = !line.parse.is_known || line.parse.details.is_some();
                let find_marks = || {
                    parser.visit_event(line, |event| {
                        let mut readings = event.alternatives.iter().map(|it| it.reading);
                        (
                            event.is_undecided(),
                            readings.any(|it| it == Reading::Continuation),
                        )
                    })
                };
                let (is_undecided, may_continue) = may_be_undecided
                    .then(find_marks)
                    .flatten()
                    .unwrap_or_default();
                if !may_continue || host.is_none_or(|host| host.stream != line.stream) {
                    host = Some(line);
                }
                pairs.extend(is_undecided.then(|| [line.clone(), host.unwrap_or(line).clone()]));
            }
            pairs
        })
    }

    pub(super) fn visit_undecided_events(
        &self,
        mut visit: impl FnMut(&UndecidedEvent<'_>, &mut Findings),
    ) {
        let mut parsers = None;
        for [line, host] in self.list_undecided_lines() {
            self.work.report_progress();
            let [parser, host_parser] =
                parsers.get_or_insert_with(|| [(); 2].map(|()| LineParser::new()));
            parser.visit_event(line, |event| {
                host_parser.visit_event(host, |host| {
                    let undecided = UndecidedEvent {
                        event,
                        host,
                        source: &self.logs.sources[line.stream as usize],
                        fingerprint_seed: self.logs.fingerprint_seed,
                    };
                    visit(&undecided, &mut self.findings.lock());
                })
            });
        }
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
