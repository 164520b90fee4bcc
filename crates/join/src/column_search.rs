//! Evaluates, a column at a time, the traces that have exactly one event for each step.
//!
//! Most traces of a broad join are such. They have only one assignment of events to steps, so there is nothing
//! to search, and no branch depends on a trace.

use crate::clocks::{Clocks, TestResult, TraceEvent};
use crate::constraints::{PairTest, iterate_constraints};
use crate::trace_table::TraceTable;
use insitu_query::Micros;
use insitu_query::pattern::{Expression, Pattern};
use std::collections::BTreeMap;

/// The traces that are evaluated together, whose events stay in the L1 cache from one column to the next.
pub(crate) const MAX_TRACES: usize = 256;

pub(crate) struct ColumnSearch {
    /// By the steps of the first and the second event.
    tests: BTreeMap<(usize, usize), PairTest>,
    /// By step and trace, the index of the event.
    columns: Vec<[u32; MAX_TRACES]>,
}

/// By trace.
pub(crate) struct ColumnResults {
    pub outcomes: [TestResult; MAX_TRACES],
    pub match_times: [Micros; MAX_TRACES],
}

impl ColumnSearch {
    /// `None` unless a match of `pattern` has exactly one event for each step.
    pub fn new(pattern: &Pattern) -> Option<ColumnSearch> {
        let mut search =
            ColumnSearch { tests: BTreeMap::new(), columns: vec![[0; MAX_TRACES]; pattern.steps.len()] };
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

    /// `traces` has the last tuples of at most [`MAX_TRACES`] traces with exactly one event for each step.
    pub fn evaluate_traces(
        &mut self,
        traces: &[u32],
        table: &TraceTable,
        events: &[TraceEvent],
        clocks: &Clocks,
    ) -> ColumnResults {
        let mut match_times = [Micros::MIN; MAX_TRACES];
        let mut tuples = [0; MAX_TRACES];
        let (tuples, columns) = (&mut tuples[..traces.len()], &mut self.columns[..]);
        tuples.copy_from_slice(traces);
        for _ in 0..columns.len() {
            for (trace, (tuple, match_time)) in tuples.iter_mut().zip(&mut match_times).enumerate() {
                let event = &events[*tuple as usize];
                columns[event.steps.trailing_zeros() as usize][trace] = *tuple;
                (*tuple, *match_time) = (table.get_previous(*tuple), event.time.max(*match_time));
            }
        }
        let mut outcomes = [TestResult { is_possible: true, is_certain: true }; MAX_TRACES];
        for (&(first_step, second_step), &test) in &self.tests {
            let pairs = columns[first_step].iter().zip(&columns[second_step]);
            for (outcome, (&first, &second)) in outcomes[..traces.len()].iter_mut().zip(pairs) {
                let result = clocks.test_pair(test, &events[first as usize], &events[second as usize]);
                outcome.is_possible &= result.is_possible;
                outcome.is_certain &= result.is_certain;
            }
        }
        ColumnResults { outcomes, match_times }
    }
}
