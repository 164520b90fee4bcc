//! The search for one sequence in a trace of many events, in near-linear time.
//!
//! Under clock skew "precedes" is not transitive, so no greedy pass is exact. [`pruning`] drops the events that
//! have no successor, [`bursts`] decides each `times … within` by itself, and [`searcher`] backtracks over the rest.

mod bursts;
mod context;
mod pruning;
mod searcher;
mod slack;

use crate::clocks::{Clocks, TraceEvent};
use crate::evaluator::Outcome;
use bursts::{Preference, find_burst};
use context::Search;
pub(crate) use context::get_step_limit;
use insitu_model::record::Certainty;
use insitu_query::Micros;
use insitu_query::pattern::Sequence;
use searcher::Searcher;
use slack::ClockErrors;

/// Finds the most certain match in `events`, which are in time order, and appends it to `witness`.
pub(crate) fn find(
    sequence: &Sequence,
    events: &[TraceEvent],
    clocks: &Clocks,
    max_skew: Micros,
    witness: &mut Vec<u32>,
) -> Option<Outcome> {
    let errors = ClockErrors {
        across_nodes: max_skew,
        within_node: clocks.measure_own_steps(events.iter()),
    };
    let candidates = list_candidates(sequence, events, errors)?;
    let bursts = narrow_to_bursts(sequence, events, &candidates, errors)?;
    let search = &mut Search::new(sequence, events, clocks, errors);
    // A burst across nodes may be one of exponentially many subsets, so the known bursts are tried first.
    let mut burst_searcher = (bursts != candidates).then(|| Searcher::new(search, bursts));
    let mut searcher = Searcher::new(search, candidates);
    let step_limit = search.remaining_steps;
    burst_searcher.take_if(|searcher| !searcher.run(search));
    search.remaining_steps = step_limit;
    if burst_searcher.is_none() && !searcher.run(search) {
        return (search.remaining_steps == 0).then_some(Outcome::Undecided);
    }
    let (found, witness_start) = (burst_searcher.as_ref().unwrap_or(&searcher), witness.len());
    witness.extend(&found.chosen);
    let Some((first, second)) = found.find_uncertain_pair(search) else {
        return Some(Outcome::Certain);
    };
    search.required = Certainty::Certain;
    if !searcher.run(search) {
        return Some(Outcome::UncertainPair(first, second));
    }
    witness[witness_start..].copy_from_slice(&searcher.chosen);
    Some(Outcome::Certain)
}

/// By group, the events of its step that have a successor. `None` if a group has too few.
fn list_candidates(
    sequence: &Sequence,
    events: &[TraceEvent],
    errors: ClockErrors,
) -> Option<Vec<Vec<u32>>> {
    let mut lists: Vec<Vec<u32>> = Vec::new();
    for group in sequence.groups.iter().rev() {
        let indexes = 0..events.len() as u32;
        let mut candidates = indexes
            .filter(|&index| events[index as usize].has_step(group.step))
            .collect();
        if let Some(successors) = lists.last() {
            pruning::retain_predecessors(events, &mut candidates, successors, errors);
        }
        if candidates.len() < group.count {
            return None;
        }
        lists.push(candidates);
    }
    lists.reverse();
    Some(lists)
}

/// `candidates`, with only one burst for each group that has a `within` of its own. `None` if one has no burst.
fn narrow_to_bursts(
    sequence: &Sequence,
    events: &[TraceEvent],
    candidates: &[Vec<u32>],
    errors: ClockErrors,
) -> Option<Vec<Vec<u32>>> {
    let narrow_group = |(group, candidates): (usize, &Vec<u32>)| {
        let limits = sequence
            .limits
            .iter()
            .filter(|limit| (limit.first_group, limit.last_group) == (group, group));
        let Some(duration) = limits.map(|limit| limit.duration).min() else {
            return Some(candidates.clone());
        };
        let preference = if group == 0 {
            Preference::Earliest
        } else {
            Preference::Latest
        };
        find_burst(
            events,
            candidates,
            sequence.groups[group].count,
            duration.saturating_add(errors.within_node),
            errors.across_nodes,
            preference,
        )
    };
    candidates.iter().enumerate().map(narrow_group).collect()
}
