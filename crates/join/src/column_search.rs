//! Evaluates, a column at a time, the traces that have exactly one event for each step.
//!
//! Most traces of a broad join are such. They have only one assignment of events to steps, so there is nothing
//! to search, and no branch depends on a trace.

use crate::clocks::{Clocks, TestResult};
use crate::collector::{MAX_MATCHES, Matches};
use crate::constraints::{PairTest, iterate_constraints};
use crate::evaluator::{MatchContext, Verdict};
use crate::owner::Pass;
use insitu_query::Micros;
use insitu_query::pattern::{Expression, Pattern};
use std::collections::BTreeMap;

pub(crate) struct ColumnSearch {
    /// By the steps of the first and the second event.
    tests: BTreeMap<(usize, usize), PairTest>,
}

impl ColumnSearch {
    /// `None` unless a match of `pattern` has exactly one event for each step.
    pub fn new(pattern: &Pattern) -> Option<ColumnSearch> {
        let mut search = ColumnSearch { tests: BTreeMap::new() };
        search.add_tests(&pattern.root).then_some(search)
    }

    fn add_tests(&mut self, expression: &Expression) -> bool {
        match expression {
            Expression::Sequence(sequence) => {
                for (index, group) in sequence.groups.iter().enumerate() {
                    let constraints =
                        iterate_constraints(sequence, index).filter(|&(first, _)| first != index);
                    for (first, test) in constraints {
                        let steps = (sequence.groups[first].step, group.step);
                        self.tests
                            .entry(steps)
                            .and_modify(|known| *known = known.intersect(test))
                            .or_insert(test);
                    }
                }
                sequence.groups.iter().all(|group| group.count == 1)
            }
            Expression::And(left, right) => self.add_tests(left) && self.add_tests(right),
            Expression::AndNot(..) | Expression::Or(..) => false,
        }
    }

    /// `traces` has at most [`MAX_MATCHES`] indexes of traces with exactly one event for each step.
    pub fn find_matches(
        &self,
        context: &MatchContext<'_>,
        pass: &Pass<'_>,
        traces: &[u32],
        matches: &mut Matches,
    ) {
        let mut match_times = [Micros::MIN; MAX_MATCHES];
        for step in 0..context.pattern.steps.len() {
            for (match_time, &trace) in match_times.iter_mut().zip(traces) {
                *match_time = pass.tuples[pass.table.get_step_tuple(trace, step)].time.max(*match_time);
            }
        }
        let mut results = [TestResult { is_possible: true, is_certain: true }; MAX_MATCHES];
        for (&steps, &test) in &self.tests {
            test_pairs(context.clocks, test, steps, pass, traces, &mut results);
        }
        let window = context.window;
        matches.replace_with(traces.iter().zip(&results).zip(&match_times).map(
            |((&trace, result), &time)| {
                let verdict = if result.is_certain { Verdict::Certain } else { Verdict::Possible };
                (result.is_possible & window.contains(time), trace, time, verdict)
            },
        ));
    }
}

/// Lowers the result of each of `traces` by `test` on its events of two steps.
#[inline(never)]
fn test_pairs(
    clocks: &Clocks,
    test: PairTest,
    (first_step, second_step): (usize, usize),
    pass: &Pass<'_>,
    traces: &[u32],
    results: &mut [TestResult],
) {
    for (result, &trace) in results.iter_mut().zip(traces) {
        let first = pass.get_event(pass.table.get_step_tuple(trace, first_step));
        let second = pass.get_event(pass.table.get_step_tuple(trace, second_step));
        let TestResult { is_possible, is_certain } = clocks.test_pair(test, &first, &second);
        result.is_possible &= is_possible;
        result.is_certain &= is_certain;
    }
}
