//! The search for one sequence in a trace of a few events, which nearly all traces are. It tries every
//! assignment of events to groups, with sets of events as bit masks and no allocation.

use crate::clocks::{Clocks, TraceEvent};
use crate::evaluator::Outcome;
use insitu_query::pattern::{MAX_STEPS, Sequence};
use insitu_query::record::Certainty;

/// Bit `i` stands for event `i`.
type EventSet = u8;
pub(crate) const MAX_EVENTS: usize = EventSet::BITS as usize;

struct Search<'a> {
    sequence: &'a Sequence,
    events: &'a [TraceEvent],
    clocks: &'a Clocks,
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
    let mut search = Search { sequence, events, clocks, chosen_by_group: [0; MAX_STEPS], best: None };
    search.extend(0, 0, 0, Outcome::Certain);
    let (outcome, chosen) = search.best?;
    witness.extend(iterate_events(chosen));
    Some(outcome)
}

/// Whether event `i` can only be the one event of group `i`, as in most traces of a broad join.
#[inline]
pub(crate) fn has_one_assignment(sequence: &Sequence, events: &[TraceEvent]) -> bool {
    let mut pairs = events.iter().zip(&sequence.groups);
    events.len() == sequence.groups.len()
        && pairs.all(|(event, group)| group.count == 1 && event.steps == 1 << group.step)
}

/// Tests the match that has event `i` in group `i`.
#[inline(always)]
pub(crate) fn test_assignment(
    sequence: &Sequence,
    events: &[TraceEvent],
    clocks: &Clocks,
) -> Option<Outcome> {
    let mut outcome = Outcome::Certain;
    for last in 1..events.len() {
        if clocks.test_order(&events[last - 1], &events[last])? == Certainty::Possible {
            outcome = Outcome::UncertainPair(last as u32 - 1, last as u32);
        }
    }
    for limit in sequence.limits.iter().filter(|limit| limit.first_group < limit.last_group) {
        let (first, last) = (limit.first_group, limit.last_group);
        if clocks.test_distance(&events[first], &events[last], limit.duration)? == Certainty::Possible {
            outcome = Outcome::UncertainPair(first as u32, last as u32);
        }
    }
    Some(outcome)
}

impl Search<'_> {
    /// Tries each event from `start` on as the next one of `group`. Returns true once a match is certain.
    fn extend(&mut self, group: usize, start: usize, chosen: EventSet, outcome: Outcome) -> bool {
        let spec = self.sequence.groups[group];
        let in_group = self.chosen_by_group[group];
        for index in start..self.events.len() {
            if !self.events[index].has_step(spec.step) || chosen >> index & 1 == 1 {
                continue;
            }
            let Some(outcome) = self.test_event(group, index as u32, outcome) else { continue };
            if outcome != Outcome::Certain && self.best.is_some() {
                continue;
            }
            let chosen = chosen | 1 << index;
            self.chosen_by_group[group] |= 1 << index;
            let is_certain = if spec.count > 1 && in_group.count_ones() as usize + 1 < spec.count {
                self.extend(group, index + 1, chosen, outcome)
            } else if group + 1 < self.sequence.groups.len() {
                self.extend(group + 1, 0, chosen, outcome)
            } else {
                self.best = Some((outcome, chosen));
                outcome == Outcome::Certain
            };
            if is_certain {
                return true;
            }
            self.chosen_by_group[group] = in_group;
        }
        false
    }

    /// Lowers `outcome` by the tests between `event` of `group` and the chosen events. `None` if one fails.
    #[inline(always)]
    fn test_event(&self, group: usize, event: u32, mut outcome: Outcome) -> Option<Outcome> {
        let get_event = |index: u32| &self.events[index as usize];
        for earlier in
            iterate_events(group.checked_sub(1).map_or(0, |previous| self.chosen_by_group[previous]))
        {
            if self.clocks.test_order(get_event(earlier), get_event(event))? == Certainty::Possible {
                outcome = Outcome::UncertainPair(earlier, event);
            }
        }
        for limit in self.sequence.limits.iter().filter(|limit| limit.last_group == group) {
            for first in iterate_events(self.chosen_by_group[limit.first_group]) {
                if self.clocks.test_distance(get_event(first), get_event(event), limit.duration)?
                    == Certainty::Possible
                {
                    outcome = Outcome::UncertainPair(first, event);
                }
            }
        }
        Some(outcome)
    }
}

fn iterate_events(mut set: EventSet) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let index = (set != 0).then(|| set.trailing_zeros())?;
        set &= set - 1;
        Some(index)
    })
}
