//! Checks that a result which reports a constant depends on one.

use super::links::Linker;
use super::{Case, KnownEvent, require};
use crate::Operation;
use crate::linking::get_low_half;
use crate::reference::parse_pattern;
use crate::reference::pattern::Expression;
use anyhow::Result;
use std::collections::HashSet;

/// A step, or the steps of which every match of an expression has an event.
#[derive(Clone, Copy, Default)]
struct Source {
    /// The bounds of its tuple count.
    min_count: usize,
    max_count: usize,
    /// One of its traces lacks the events of a constant.
    has_constant: bool,
}

impl Case<'_> {
    /// Requires a constant that leaves events out of a trace of the lookup, or of the pattern's rarest required step.
    pub(super) fn check_constant(&self) -> Result<()> {
        let query = &self.query;
        let (pattern, readings) = match &query.operation {
            Operation::Traces { pattern } => (Some(parse_pattern(pattern)?), Vec::new()),
            Operation::Trace { trace_id } => (None, query.linking.list_readings(trace_id)),
            _ => (None, Vec::new()),
        };
        let mut steps = vec![Source::default(); pattern.as_ref().map_or(0, |it| it.steps.len())];
        let mut has_lookup_constant = false;
        (self.source).visit_traces(query, &HashSet::new(), &mut |batch| {
            let linker = Linker::new(&batch.events, query, &self.claims);
            let primary_ids = batch.events.iter().flat_map(|event| event.split_ids().0);
            let constants = (primary_ids.chain(&readings)).filter(|id| linker.may_be_constant(id));
            let affected_ids = linker.list_ancestors(constants.collect());
            let has_constant = |ids| !linker.list_ancestors(ids).is_disjoint(&affected_ids);
            has_lookup_constant |= has_constant(readings.iter().collect());
            for (index, step) in steps.iter_mut().enumerate() {
                let is_match = |event: &&KnownEvent| event.occurrence.steps >> index & 1 == 1;
                let events = batch.events.iter().filter(is_match);
                let ids = Vec::from_iter(events.clone().flat_map(|event| event.split_ids().0));
                let counted = events.filter(|event| !event.is_concurrent && !self.claims.has_gaps);
                let keys = (counted.flat_map(|event| event.split_ids().0))
                    .map(|id| get_low_half(&id.1))
                    .filter(|key| (batch.has_trace)(key));
                step.min_count += keys.collect::<HashSet<_>>().len();
                step.max_count += ids.len();
                step.has_constant |= has_constant(ids);
            }
            Ok(())
        })?;
        let source = pattern.and_then(|pattern| find_source(&pattern.root, &steps));
        require!(
            has_lookup_constant || source.is_some_and(|source| source.has_constant),
            Flags,
            "the result reports a constant, and depends on none"
        );
        Ok(())
    }
}

/// The union of the sources of `expression` that can have the fewest tuples. A duration has none.
fn find_source(expression: &Expression, steps: &[Source]) -> Option<Source> {
    let find = |operand| find_source(operand, steps);
    let choices = match expression {
        Expression::Sequence(sequence) => {
            Vec::from_iter(sequence.groups.iter().map(|group| steps[group.step]))
        }
        Expression::And(left, right) => find(left).into_iter().chain(find(right)).collect(),
        Expression::AndNot(left, _) => return find(left),
        Expression::MinDuration(_) => return None,
        Expression::Or(left, right) => {
            let (left, right) = (find(left)?, find(right)?);
            return Some(Source {
                min_count: left.min_count + right.min_count,
                max_count: left.max_count + right.max_count,
                has_constant: left.has_constant || right.has_constant,
            });
        }
    };
    let max_count = choices.iter().map(|choice| choice.max_count).min()?;
    Some(Source {
        min_count: choices.iter().map(|choice| choice.min_count).min()?,
        max_count,
        has_constant: (choices.iter())
            .any(|choice| choice.has_constant && choice.min_count <= max_count),
    })
}
