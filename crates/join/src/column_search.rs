//! Evaluates, a column at a time, the traces that have exactly one event for each step.
//!
//! Most traces of a broad join are such. They have only one assignment of events to steps, so there is nothing
//! to search, and no branch depends on a trace.

use crate::chains::is_chain;
use crate::clocks::{Clocks, TestResult, TraceEvent};
use crate::collector::{MAX_MATCHES, Matches};
use crate::constraints::{PairTest, iterate_constraints};
use crate::evaluator::{MatchContext, Verdict};
use crate::owner::Pass;
use insitu_query::Micros;
use insitu_query::pattern::{Expression, MAX_STEPS, Pattern};
use std::collections::BTreeMap;

pub(crate) struct ColumnSearch {
    /// By the steps of the first and the second event.
    tests: BTreeMap<(usize, usize), PairTest>,
    /// By step and trace, the index of the event.
    columns: Box<[[u32; MAX_MATCHES]; MAX_STEPS]>,
    /// The tests of pairs do not decide a match that is not certain.
    has_chain: bool,
    /// The traces that need the evaluator for that reason.
    pub undecided_traces: Vec<u32>,
}

impl ColumnSearch {
    /// `None` unless a match of `pattern` has exactly one event for each step.
    pub fn new(pattern: &Pattern) -> Option<ColumnSearch> {
        let mut search = ColumnSearch {
            tests: BTreeMap::new(),
            columns: Box::new([[0; _]; _]),
            has_chain: false,
            undecided_traces: Vec::new(),
        };
        search.add_tests(&pattern.root).then_some(search)
    }

    fn add_tests(&mut self, expression: &Expression) -> bool {
        match expression {
            Expression::Sequence(sequence) => {
                self.has_chain |= is_chain(sequence);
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
                sequence.is_plain() && sequence.groups.iter().all(|group| group.count == 1)
            }
            Expression::And(left, right) => self.add_tests(left) && self.add_tests(right),
            Expression::AndNot(..) | Expression::Or(..) | Expression::MinDuration(_) => false,
        }
    }

    /// `traces` has at most [`MAX_MATCHES`] indexes of traces with exactly one event for each step.
    pub fn find_matches(
        &mut self,
        context: &MatchContext<'_>,
        pass: &Pass<'_>,
        traces: &[u32],
        matches: &mut Matches,
    ) {
        let (match_times, is_unpaired) =
            self.fill_columns(context.pattern.steps.len(), pass, traces);
        let mut results = [TestResult {
            is_possible: true,
            is_certain: true,
        }; MAX_MATCHES];
        for (&(first_step, second_step), &test) in &self.tests {
            let columns = [&self.columns[first_step], &self.columns[second_step]];
            test_pairs(
                context.clocks,
                test,
                columns,
                pass.events,
                &mut results[..traces.len()],
            );
        }
        let may_lack_pairs = !context.deleted_times.is_empty();
        if self.has_chain || may_lack_pairs {
            for ((&trace, result), &is_unpaired) in
                traces.iter().zip(&mut results).zip(&is_unpaired)
            {
                let needs_search =
                    (self.has_chain && !result.is_certain) || (may_lack_pairs && is_unpaired);
                if result.is_possible && needs_search {
                    self.undecided_traces.push(trace);
                    result.is_possible = false;
                }
            }
        }
        let window = context.window;
        let columns = traces.iter().zip(&results).zip(&match_times);
        matches.replace_with(columns.zip(&is_unpaired).map(
            |(((&trace, result), &time), &is_unpaired)| {
                let verdict = match (result.is_certain, is_unpaired) {
                    (true, false) => Verdict::Certain,
                    (true, true) => Verdict::CertainIfCovered,
                    (false, _) => Verdict::Possible,
                };
                (
                    result.is_possible & window.contains(time),
                    trace,
                    time,
                    verdict,
                )
            },
        ));
    }

    /// Returns the time of each trace's latest event, and whether it has an unpaired one.
    #[inline(never)]
    fn fill_columns(
        &mut self,
        step_count: usize,
        pass: &Pass<'_>,
        traces: &[u32],
    ) -> ([Micros; MAX_MATCHES], [bool; MAX_MATCHES]) {
        let mut is_unpaired = [false; MAX_MATCHES];
        let (mut match_times, mut tuples) = ([Micros::MIN; MAX_MATCHES], [0; MAX_MATCHES]);
        tuples[..traces.len()].copy_from_slice(traces);
        // A malformed event without steps would otherwise leave an index of an earlier pass.
        self.columns[..step_count].fill(tuples);
        for _ in 0..step_count {
            for trace in 0..traces.len().min(MAX_MATCHES) {
                let (tuple, event) = (tuples[trace], &pass.events[tuples[trace] as usize]);
                self.columns[event.steps.trailing_zeros() as usize % MAX_STEPS][trace] = tuple;
                is_unpaired[trace] |= event.is_unpaired;
                (tuples[trace], match_times[trace]) = (
                    pass.table.get_previous(tuple),
                    event.time.max(match_times[trace]),
                );
            }
        }
        (match_times, is_unpaired)
    }
}

/// Lowers each of `results` by `test` on the `events` that the two columns have for it.
#[inline(never)]
fn test_pairs(
    clocks: &Clocks,
    test: PairTest,
    [first_column, second_column]: [&[u32; MAX_MATCHES]; 2],
    events: &[TraceEvent],
    results: &mut [TestResult],
) {
    for (result, (&first, &second)) in results
        .iter_mut()
        .zip(first_column.iter().zip(second_column))
    {
        let TestResult {
            is_possible,
            is_certain,
        } = clocks.test_pair(test, &events[first as usize], &events[second as usize]);
        result.is_possible &= is_possible;
        result.is_certain &= is_certain;
    }
}
