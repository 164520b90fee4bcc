//! The search for one sequence in a trace of a few events, which nearly all traces are. It tries every
//! assignment of events to groups, with sets of events as bit masks and no allocation.

use crate::clocks::{Clocks, ResolvedEvent, TraceEvent};
use crate::constraints::iterate_constraints;
use crate::evaluator::Outcome;
use insitu_query::pattern::{MAX_STEPS, Sequence};

/// Bit `i` stands for event `i`.
type EventSet = u8;
pub(crate) const MAX_EVENTS: usize = EventSet::BITS as usize;

/// Keeps its arrays between traces, so that it does not have to initialize them.
#[derive(Default)]
pub(crate) struct SmallSearch {
    events: [ResolvedEvent; MAX_EVENTS],
    candidates_by_group: [EventSet; MAX_STEPS],
    /// All empty between searches.
    chosen_by_group: [EventSet; MAX_STEPS],
    best: Option<Prefix>,
}

/// The choices so far: their events, and what limits their certainty.
#[derive(Clone, Copy)]
struct Prefix {
    events: EventSet,
    uncertain_pair: Option<(u8, u8)>,
}

impl SmallSearch {
    /// Finds the most certain match in at most [`MAX_EVENTS`] events, and appends it to `witness`.
    pub fn find_match(
        &mut self,
        sequence: &Sequence,
        events: &[TraceEvent],
        clocks: &Clocks,
        witness: &mut Vec<u32>,
    ) -> Option<Outcome> {
        for (candidates, group) in self.candidates_by_group.iter_mut().zip(&sequence.groups) {
            *candidates = events.iter().rev().fold(0, |set, event| {
                set << 1 | EventSet::from(event.has_step(group.step))
            });
            if *candidates == 0 || group.count > events.len() {
                return None;
            }
        }
        for (resolved, event) in self.events.iter_mut().zip(events) {
            *resolved = clocks.resolve_event(event);
        }
        let prefix = Prefix {
            events: 0,
            uncertain_pair: None,
        };
        self.choose_events(
            sequence,
            clocks,
            0,
            sequence.groups[0].count,
            self.candidates_by_group[0],
            prefix,
        );
        let Prefix {
            events: chosen,
            uncertain_pair,
        } = self.best.take()?;
        iterate_events(chosen).for_each(|event| witness.push(event.into()));
        Some(uncertain_pair.map_or(Outcome::Certain, |(first, second)| {
            Outcome::UncertainPair(first.into(), second.into())
        }))
    }

    /// Tries each way to add `needed_count` of `options` to `group`, and to fill the later groups. Returns true
    /// once a match is certain.
    fn choose_events(
        &mut self,
        sequence: &Sequence,
        clocks: &Clocks,
        group: usize,
        needed_count: usize,
        mut options: EventSet,
        prefix: Prefix,
    ) -> bool {
        for event in iterate_events(options) {
            options ^= 1 << event;
            let Some(prefix) = self.add_event(sequence, clocks, group, event, prefix) else {
                continue;
            };
            self.chosen_by_group[group] ^= 1 << event;
            let is_certain = if needed_count > 1 {
                self.choose_events(sequence, clocks, group, needed_count - 1, options, prefix)
            } else if let Some(next) = sequence.groups.get(group + 1) {
                let options = self.candidates_by_group[group + 1] & !prefix.events;
                self.choose_events(sequence, clocks, group + 1, next.count, options, prefix)
            } else {
                self.best = Some(prefix);
                prefix.uncertain_pair.is_none()
            };
            self.chosen_by_group[group] ^= 1 << event;
            if is_certain {
                return true;
            }
        }
        false
    }

    /// Tests `event` of `group` against the chosen events. `None` if it fails, or cannot improve on `self.best`.
    #[inline(always)]
    fn add_event(
        &self,
        sequence: &Sequence,
        clocks: &Clocks,
        group: usize,
        event: u8,
        mut prefix: Prefix,
    ) -> Option<Prefix> {
        let get_event = |index: u8| &self.events[usize::from(index) % MAX_EVENTS];
        for (first_group, test) in iterate_constraints(sequence, group) {
            for first in iterate_events(self.chosen_by_group[first_group]) {
                let result = clocks.test_resolved_pair(test, get_event(first), get_event(event));
                if !result.is_certain {
                    prefix.uncertain_pair = Some((first, event));
                    if !result.is_possible || self.best.is_some() {
                        return None;
                    }
                }
            }
        }
        prefix.events |= 1 << event;
        (prefix.uncertain_pair.is_none() || self.best.is_none()).then_some(prefix)
    }
}

fn iterate_events(mut set: EventSet) -> impl Iterator<Item = u8> {
    std::iter::from_fn(move || {
        let index = (set != 0).then(|| set.trailing_zeros())?;
        set &= set - 1;
        Some(index as u8)
    })
}
