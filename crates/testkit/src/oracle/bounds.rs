//! The weakest and the strongest verdict that a right answer can give one trace.

use super::Timing;
use super::claims::{Claims, Inclusion, is_unread};
use crate::Query;
use crate::answer::Certainty::{self, Certain, Possible};
use crate::answer::TimeRange;
use crate::reference::DEFAULT_CLOCK_SKEW;
use crate::reference::copies::{count_proven_records, list_distinct_choices};
use crate::reference::pattern::{Assumptions, Expression, Occurrence, Pattern, test_duration};
use crate::reference::spans::{LoggedSpans, SpanBound};
use crate::time::Micros;
use std::ops::Range;

/// `None` is no match, and orders below both certainties.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    pub min: Option<Certainty>,
    pub max: Option<Certainty>,
}

/// A pattern with everything that its evaluation depends on, except one trace's events.
pub struct Evaluator {
    pub pattern: Pattern,
    pub timing: Timing,
    clock_skew: Micros,
    settle: Micros,
    /// The largest difference between two clocks, if the cluster may use measured offsets.
    measured_spread: Option<Micros>,
    /// The verdict on an absence, as far as the coverage decides it.
    pub covered_absence: Bounds,
    /// The times of the `deleted` gaps.
    deleted_times: Vec<Range<Micros>>,
}

/// The events of one evaluation.
struct Operands<'a> {
    required: &'a [Occurrence],
    /// Includes the required events.
    allowed: &'a [Occurrence],
    absence: Bounds,
    /// The spans of the required and of the allowed events, if the pattern tests any.
    spans: Option<&'a [LoggedSpans; 2]>,
}

impl Evaluator {
    pub fn new(pattern: Pattern, query: &Query, claims: &Claims, timing: Timing) -> Evaluator {
        let spread = timing.get_clock_spread();
        // A gap costs no certainty on a node that the steps rule out by name.
        let may_rule_out_nodes = query.operation.get_text().contains("node");
        let outer_window = query.get_outer_window();
        let has_unread_gap = claims.list_gaps(&outer_window).any(is_unread);
        Evaluator {
            pattern,
            clock_skew: query.clock_skew.unwrap_or(DEFAULT_CLOCK_SKEW),
            settle: query.get_settle(),
            measured_spread: query.clock_skew.is_none().then_some(spread),
            covered_absence: Bounds {
                min: get_certainty(
                    !claims.has_gaps
                        && !claims.has_unlinked_tuples
                        && !claims.has_deleted_gap(&outer_window),
                ),
                max: get_certainty(
                    (!has_unread_gap || may_rule_out_nodes) && !claims.has_unlinked_tuples,
                ),
            },
            deleted_times: (claims.list_deleted_gaps().map(TimeRange::get_bounds)).collect(),
            timing,
        }
    }

    /// The verdicts on a trace with `events`, which are not forbidden, and `match_time`. Later events take part in
    /// negated steps alone.
    pub fn evaluate(&self, events: &[(Occurrence, Inclusion)], match_time: Micros) -> Bounds {
        let positive_steps = self.pattern.get_positive_steps();
        let select_events = |min_inclusion| -> Vec<Occurrence> {
            let selected = events
                .iter()
                .filter(|(_, inclusion)| *inclusion >= min_inclusion);
            let restrict_steps = |(event, _): &(Occurrence, _)| Occurrence {
                steps: event.steps
                    & !if event.time > match_time {
                        positive_steps
                    } else {
                        0
                    },
                ..*event
            };
            selected.map(restrict_steps).collect()
        };
        let max_offset = self
            .timing
            .clock_offsets
            .iter()
            .map(|offset| offset.abs())
            .max();
        let clock_error = max_offset.unwrap_or(0) + self.timing.clock_tolerance;
        let settled_time = match_time.saturating_add(self.settle);
        let period = &self.timing.period;
        let is_in_deleted_log =
            (self.deleted_times.iter()).any(|times| times.contains(&match_time));
        let absence = Bounds {
            min: get_certainty(settled_time < period.start - clock_error)
                .min(self.covered_absence.min),
            max: get_certainty(settled_time <= period.end + clock_error && !is_in_deleted_log)
                .min(self.covered_absence.max),
        };
        let events = [Inclusion::Required, Inclusion::Allowed].map(select_events);
        let spans = (self.pattern.root.tests_spans())
            .then(|| events.each_ref().map(|events| LoggedSpans::new(events)));
        let operands = Operands {
            required: &events[0],
            allowed: &events[1],
            absence,
            spans: spans.as_ref(),
        };
        self.evaluate_expression(&self.pattern.root, &operands)
    }

    fn evaluate_expression(&self, expression: &Expression, operands: &Operands<'_>) -> Bounds {
        let evaluate = |operand| self.evaluate_expression(operand, operands);
        let combine = |left: Bounds, right: Bounds, choose: fn(_, _) -> _| Bounds {
            min: choose(left.min, right.min),
            max: choose(left.max, right.max),
        };
        match expression {
            Expression::Sequence(sequence) => {
                let mut bounds = self.evaluate_sequence(expression, operands);
                if bounds.max == Some(Certain)
                    && sequence.groups.iter().any(|group| {
                        group.count > 1
                            && count_proven_records(operands.allowed, 1 << group.step) < group.count
                    })
                {
                    bounds.max = Some(Possible);
                }
                if bounds.min == Some(Certain)
                    && operands
                        .required
                        .iter()
                        .any(|event| event.is_in_file_with_copies)
                {
                    let is_certain = |distinct: &Vec<Occurrence>| {
                        let operands = Operands {
                            required: distinct,
                            allowed: distinct,
                            ..*operands
                        };
                        self.evaluate_sequence(expression, &operands).min == Some(Certain)
                    };
                    let choices =
                        list_distinct_choices(operands.required, &expression.list_reusable_steps());
                    bounds.min = get_certainty(choices.iter().all(is_certain));
                }
                bounds
            }
            Expression::MinDuration(duration) => Bounds {
                min: test_duration(
                    operands.required,
                    operands.allowed,
                    *duration,
                    (
                        self.clock_skew,
                        -self
                            .measured_spread
                            .filter(|it| *it > self.clock_skew)
                            .unwrap_or(0),
                    ),
                ),
                max: test_duration(
                    operands.allowed,
                    operands.required,
                    *duration,
                    (self.clock_skew, self.measured_spread.unwrap_or(0)),
                ),
            },
            Expression::And(left, right) => combine(evaluate(left), evaluate(right), Ord::min),
            Expression::Or(left, right) => combine(evaluate(left), evaluate(right), Ord::max),
            Expression::AndNot(left, right) => {
                let negate = |verdict, absence| match verdict {
                    Some(Certain) => None,
                    Some(Possible) => Some(Possible),
                    None => absence,
                };
                let operand = evaluate(right);
                // A measurement may prove a short duration that holds in true time. It removes no match.
                let is_refuted = matches!(**right, Expression::MinDuration(bound) if {
                    let events = self.correct_times(operands.required);
                    let errors = (0, -self.timing.clock_tolerance);
                    self.measured_spread.is_some()
                        && operand.min == Some(Possible)
                        && test_duration(&events, operands.allowed, bound, errors).is_none()
                });
                let negation = Bounds {
                    min: negate(operand.max, operands.absence.min),
                    max: negate(operand.min.filter(|_| !is_refuted), operands.absence.max),
                };
                combine(evaluate(left), negation, Ord::min)
            }
        }
    }

    /// `events` at their true times.
    fn correct_times(&self, events: &[Occurrence]) -> Vec<Occurrence> {
        let offsets = &self.timing.clock_offsets;
        Vec::from_iter(events.iter().map(|event| Occurrence {
            time: event.time - offsets.get(event.node as usize).unwrap_or(&0),
            ..*event
        }))
    }

    fn evaluate_sequence(&self, sequence: &Expression, operands: &Operands<'_>) -> Bounds {
        let is_negated = matches!(sequence, Expression::Sequence(it) if self.pattern.steps[it.groups[0].step].is_negated);
        let max_shift =
            2 * self.clock_skew + self.timing.get_clock_spread() + self.timing.clock_tolerance;
        let evaluate = |events: &[Occurrence], clock_skew, is_upper| {
            let choose = |bounds: Bounds| if is_upper { bounds.max } else { bounds.min };
            let spans = operands.spans.map(|[required, allowed]| SpanBound {
                required,
                allowed,
                is_upper,
                is_negated,
                if_covered: choose(self.covered_absence),
                if_settled: choose(operands.absence),
                max_shift,
            });
            let assumptions = Assumptions {
                spans,
                clock_skew,
                absence: Certain,
            };
            sequence.evaluate(events, assumptions)
        };
        let mut min = evaluate(operands.required, self.clock_skew, false);
        let mut max =
            match operands.allowed.len() == operands.required.len() && !sequence.tests_spans() {
                true => min,
                false => evaluate(operands.allowed, self.clock_skew, true),
            };
        let Some(spread) = self.measured_spread else {
            return Bounds { min, max };
        };

        // A measurement may widen the bound, or prove an order that holds in true time. It removes no match.
        let tolerance = self.timing.clock_tolerance;
        if min == Some(Certain) && spread + tolerance > 0 {
            min = evaluate(
                operands.required,
                self.clock_skew + spread + tolerance,
                false,
            );
        }
        let widening = tolerance + if spread > self.clock_skew { spread } else { 0 };
        if max.is_none() && widening > 0 {
            max = evaluate(operands.allowed, self.clock_skew + widening, true);
        }
        if max == Some(Possible) {
            let corrected = self.correct_times(operands.allowed);
            max = max.max(evaluate(&corrected, -tolerance, true));
        }
        Bounds { min, max }
    }
}

fn get_certainty(is_certain: bool) -> Option<Certainty> {
    Some(if is_certain { Certain } else { Possible })
}
