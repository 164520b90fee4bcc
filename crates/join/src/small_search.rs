//! The search for one sequence in a trace of a few events, which nearly all traces are. It tries every
//! assignment of events to groups, with sets of events as bit masks and no allocation.

use crate::clocks::{Clocks, TraceEvent};
use crate::constraints::iterate_constraints;
use crate::evaluator::Outcome;
use insitu_query::pattern::{MAX_STEPS, Sequence};

/// Bit `i` stands for event `i`.
type EventSet = u8;
pub(crate) const MAX_EVENTS: usize = EventSet::BITS as usize;

struct Search<'a> {
    sequence: &'a Sequence,
    events: &'a [TraceEvent],
    clocks: &'a Clocks,
    candidates_by_group: [EventSet; MAX_STEPS],
    chosen_by_group: [EventSet; MAX_STEPS],
    best: Option<(Outcome, EventSet)>,
}

/// Finds the most certain match in at most [`MAX_EVENTS`] events, and appends it to `witness`.
pub(crate) fn find(
    sequence: &Sequence,
    events: &[TraceEvent],
    clocks: &Clocks,
    witness: &mut Vec<u32>,
) -> Option<Outcome> {
    let (mut candidates_by_group, chosen_by_group) = ([0; MAX_STEPS], [0; MAX_STEPS]);
    for (candidates, group) in candidates_by_group.iter_mut().zip(&sequence.groups) {
        *candidates =
            events.iter().rev().fold(0, |set, event| set << 1 | EventSet::from(event.has_step(group.step)));
        if (candidates.count_ones() as usize) < group.count {
            return None;
        }
    }
    let mut search = Search { sequence, events, clocks, candidates_by_group, chosen_by_group, best: None };
    search.extend_group(0, 0, Outcome::Certain);
    let (outcome, chosen) = search.best?;
    witness.extend(iterate_events(chosen));
    Some(outcome)
}

impl Search<'_> {
    /// Fills `group` and the later ones with events outside `chosen`. Returns true once a match is certain.
    #[inline]
    fn extend_group(&mut self, group: usize, chosen: EventSet, outcome: Outcome) -> bool {
        let Some(spec) = self.sequence.groups.get(group) else {
            self.best = Some((outcome, chosen));
            return outcome == Outcome::Certain;
        };
        self.choose_events(group, spec.count, self.candidates_by_group[group] & !chosen, chosen, outcome)
    }

    /// Tries each way to add `needed_count` of `options` to `group`.
    fn choose_events(
        &mut self,
        group: usize,
        needed_count: usize,
        mut options: EventSet,
        chosen: EventSet,
        outcome: Outcome,
    ) -> bool {
        for event in iterate_events(options) {
            options ^= 1 << event;
            let Some(outcome) = self.test_event(group, event, outcome) else { continue };
            if outcome != Outcome::Certain && self.best.is_some() {
                continue;
            }
            self.chosen_by_group[group] ^= 1 << event;
            let is_certain = match needed_count {
                1 => self.extend_group(group + 1, chosen | 1 << event, outcome),
                _ => self.choose_events(group, needed_count - 1, options, chosen | 1 << event, outcome),
            };
            self.chosen_by_group[group] ^= 1 << event;
            if is_certain {
                return true;
            }
        }
        false
    }

    /// Lowers `outcome` by the tests between `event` of `group` and the chosen events. `None` if one fails.
    #[inline(always)]
    fn test_event(&self, group: usize, event: u32, outcome: Outcome) -> Option<Outcome> {
        iterate_constraints(self.sequence, group).try_fold(outcome, |outcome, (first_group, test)| {
            iterate_events(self.chosen_by_group[first_group]).try_fold(outcome, |outcome, first| {
                let result =
                    self.clocks.test_pair(test, &self.events[first as usize], &self.events[event as usize]);
                result.is_possible.then_some(if result.is_certain {
                    outcome
                } else {
                    Outcome::UncertainPair(first, event)
                })
            })
        })
    }
}

fn iterate_events(mut set: EventSet) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let index = (set != 0).then(|| set.trailing_zeros())?;
        set &= set - 1;
        Some(index)
    })
}
