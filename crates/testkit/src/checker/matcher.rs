//! Evaluates a request's pattern on the events of one trace that an answer had to see, or was allowed to.

use super::evidence::Case;
use super::schedule::{Event, Kind};
use crate::Query;
use crate::answer::Certainty;
use crate::reference::pattern::{Assumptions, Occurrence, Pattern};
use crate::reference::{DEFAULT_CLOCK_SKEW, parse_pattern};
use crate::time::Micros;

pub struct Matcher<'a> {
    case: &'a Case<'a>,
    pattern: Pattern,
    step_kinds: &'static [Kind],
    query: Query,
}

impl<'a> Matcher<'a> {
    pub fn new(case: &'a Case<'a>) -> Matcher<'a> {
        let request = &case.record.request;
        let (text, step_kinds) = request.probe.get_pattern().expect("the probe is a pattern");
        let pattern = parse_pattern(text).expect("the load's patterns are valid");
        Matcher {
            case,
            pattern,
            step_kinds,
            query: request.to_query(&case.evidence.schedule),
        }
    }

    pub fn has_negated_step(&self) -> bool {
        self.pattern.steps.iter().any(|step| step.is_negated)
    }

    /// The earliest match time of a trace that every right answer counts.
    pub fn find_required_match(&self, events: &[Event]) -> Option<Micros> {
        self.find_match(&self.select_required(events), DEFAULT_CLOCK_SKEW)
    }

    /// The latest match time of a trace that a right answer may count, if only the events that pass `is_seen`
    /// took part in its match.
    pub fn find_allowed_match(
        &self,
        events: &[Event],
        is_seen: impl Fn(&Event) -> bool,
    ) -> Option<Micros> {
        let case = self.case;
        // Measured offsets may widen the bound.
        let widening = if self.query.clock_skew.is_none() {
            case.evidence.clock_tolerance
        } else {
            0
        };
        let is_positive = |event: &Event| case.is_allowed(event) && is_seen(event);
        let is_negative = |event: &Event| case.is_required_in_count(event);
        let occurrences =
            self.select_occurrences(events, is_positive, is_negative, |event| event.time);
        self.find_match(&occurrences, DEFAULT_CLOCK_SKEW + widening)
    }

    /// Whether a right answer may give the trace `match_time`.
    pub fn allows_match_time(&self, events: &[Event], match_time: Micros) -> bool {
        self.find_allowed_match(events, |event| event.time <= match_time) == Some(match_time)
            && self.pattern.get_match_time(&self.select_required(events)) <= Some(match_time)
    }

    /// `Certain` if the trace matches in true time by more than the clock tolerance.
    pub fn evaluate_in_true_time(&self, events: &[Event]) -> Option<Certainty> {
        let case = self.case;
        let occurrences = self.select_occurrences(
            events,
            |event| case.is_allowed(event),
            |event| case.was_on_disk_before(event),
            |event| event.true_time,
        );
        self.evaluate(&occurrences, case.evidence.clock_tolerance)
    }

    fn select_required(&self, events: &[Event]) -> Vec<Occurrence> {
        let is_positive = |event: &Event| self.case.is_required_in_count(event);
        self.select_occurrences(
            events,
            is_positive,
            |event| self.case.is_allowed(event),
            |event| event.time,
        )
    }

    /// Steps that are not negated see the events that pass `is_positive`, and the others those that pass
    /// `is_negative`. Each occurrence has the time that `get_time` returns.
    fn select_occurrences(
        &self,
        events: &[Event],
        is_positive: impl Fn(&Event) -> bool,
        is_negative: impl Fn(&Event) -> bool,
        get_time: fn(&Event) -> Micros,
    ) -> Vec<Occurrence> {
        let create_occurrence = |event: &Event| {
            let steps = self
                .pattern
                .steps
                .iter()
                .zip(self.step_kinds)
                .enumerate()
                .filter(|(_, (step, kind))| {
                    let window = if step.is_negated {
                        self.query.get_outer_window()
                    } else {
                        self.query.get_step_window()
                    };
                    **kind == event.kind
                        && window.contains(&event.time)
                        && if step.is_negated {
                            is_negative(event)
                        } else {
                            is_positive(event)
                        }
                });
            Occurrence {
                node: event.node,
                stream: event.get_stream(),
                position: event.true_time as u64,
                time: get_time(event),
                resolution: 1,
                steps: steps.map(|(index, _)| 1 << index).sum(),
            }
        };
        events
            .iter()
            .map(create_occurrence)
            .filter(|occurrence| occurrence.steps != 0)
            .collect()
    }

    fn evaluate(&self, occurrences: &[Occurrence], clock_skew: Micros) -> Option<Certainty> {
        self.pattern.root.evaluate(
            occurrences,
            Assumptions {
                clock_skew,
                absence: Certainty::Certain,
            },
        )
    }

    /// The match time, if the trace is a result.
    fn find_match(&self, occurrences: &[Occurrence], clock_skew: Micros) -> Option<Micros> {
        let match_time = self.pattern.get_match_time(occurrences);
        match_time.filter(|time| {
            self.query.window.contains(time) && self.evaluate(occurrences, clock_skew).is_some()
        })
    }
}
