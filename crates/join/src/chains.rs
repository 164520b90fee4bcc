//! Tests an uncertain chain of three or more groups as a whole.
//!
//! The searches test each group against the previous one, and each pair chooses its own clock error. So `a` may precede
//! `b` and `b` may precede `c`, although no error puts `a` before `c`.

use crate::clocks::{Clocks, TraceEvent};
use crate::constraints::{PairTest, iterate_constraints};
use insitu_query::Micros;
use insitu_query::pattern::Sequence;

/// A match of more events stays possible.
pub(crate) const MAX_CHAIN_EVENTS: usize = 512;
const MAX_TESTS: usize = 2_000_000;

pub(crate) enum Chain {
    /// The indexes of its events, and of a pair of them that is not certain.
    Found(Vec<u32>, Option<(u32, u32)>),
    Impossible,
    /// The match that was given stands.
    Unchanged,
    /// The search has reached its limit.
    Undecided,
}

/// Whether pairs of adjacent groups do not decide if `sequence` is possible.
pub(crate) fn is_chain(sequence: &Sequence) -> bool {
    sequence.groups.len() > 2
}

struct ChainSearch<'a> {
    sequence: &'a Sequence,
    events: &'a [TraceEvent],
    clocks: &'a Clocks,
    /// The group of each event to choose.
    slots: Vec<usize>,
    /// The index of the event in each of the first slots.
    chosen: Vec<usize>,
    remaining_tests: usize,
    /// No file's order contradicts its timestamps, so every pair of groups must be in order.
    is_monotonic: bool,
}

/// Searches `events` for a possible match in which the groups that are not adjacent can be in order too.
/// `witness` is a match by adjacent groups, and is tried first if it is in the order of the groups.
#[cold]
pub(crate) fn find_chain(
    sequence: &Sequence,
    events: &[TraceEvent],
    clocks: &Clocks,
    witness: Option<&[u32]>,
) -> Chain {
    let groups = sequence.groups.iter().enumerate();
    let slots = groups.flat_map(|(index, group)| std::iter::repeat_n(index, group.count));
    let mut search = ChainSearch {
        sequence,
        events,
        clocks,
        slots: slots.take(MAX_CHAIN_EVENTS + 1).collect(),
        chosen: Vec::new(),
        remaining_tests: MAX_TESTS,
        is_monotonic: false,
    };
    if search.slots.len() > MAX_CHAIN_EVENTS {
        return Chain::Unchanged;
    }
    if let Some(witness) = witness {
        search
            .chosen
            .extend(witness.iter().map(|&index| index as usize));
        if search.is_consistent() {
            return Chain::Unchanged;
        }
        search.chosen.clear();
    }
    search.is_monotonic = is_monotonic(events);
    if !search.fill_slots() {
        return match search.remaining_tests {
            0 => Chain::Undecided,
            _ => Chain::Impossible,
        };
    }
    let mut tests = (0..search.slots.len()).flat_map(|slot| search.list_tests(slot));
    let uncertain = tests.find(|&(test, first, second)| {
        !(clocks.test_pair(test, &events[first], &events[second])).is_certain
    });
    Chain::Found(
        search.chosen.iter().map(|&index| index as u32).collect(),
        uncertain.map(|(_, first, second)| (first as u32, second as u32)),
    )
}

fn is_one_file(first: &TraceEvent, second: &TraceEvent) -> bool {
    (first.node, first.get_queue()) == (second.node, second.get_queue())
}

/// The timestamp, unless the event is certainly later.
fn get_write_time(event: &TraceEvent) -> Micros {
    event.time.max(event.get_start())
}

fn is_monotonic(events: &[TraceEvent]) -> bool {
    let mut events = events.to_vec();
    events.sort_unstable_by_key(|event| (event.node, event.get_queue(), event.position));
    (events.array_windows()).all(|[first, second]| {
        !is_one_file(first, second) || get_write_time(first) <= get_write_time(second)
    })
}

impl ChainSearch<'_> {
    /// False if a later group has no event that the last chosen one may precede.
    fn may_be_extended(&mut self) -> bool {
        let slot = self.chosen.len() - 1;
        let (first, mut test_count) = (&self.events[self.chosen[slot]], 0);
        let mut groups = self.sequence.groups.iter().skip(self.slots[slot] + 2);
        let has_successors = !self.is_monotonic
            || groups.all(|group| {
                let mut events = self.events.iter().rev().inspect(|_| test_count += 1);
                events.any(|second| {
                    second.has_step(group.step) && may_precede(self.clocks, first, second)
                })
            });
        self.remaining_tests = self.remaining_tests.saturating_sub(test_count);
        has_successors
    }

    fn fill_slots(&mut self) -> bool {
        let slot = self.chosen.len();
        let Some(&group) = self.slots.get(slot) else {
            self.remaining_tests = self.remaining_tests.saturating_sub(slot * slot);
            return self.is_consistent();
        };
        // The events of one group are interchangeable.
        let first_index = match slot.checked_sub(1) {
            Some(previous) if self.slots[previous] == group => self.chosen[previous] + 1,
            _ => 0,
        };
        for index in first_index..self.events.len() {
            self.remaining_tests = self.remaining_tests.saturating_sub(slot + 1);
            if self.remaining_tests == 0 {
                return false;
            }
            if !self.events[index].has_step(self.sequence.groups[group].step)
                || self.chosen.contains(&index)
            {
                continue;
            }
            self.chosen.push(index);
            let is_possible = self.list_tests(slot).all(|(test, first, second)| {
                (self
                    .clocks
                    .test_pair(test, &self.events[first], &self.events[second]))
                .is_possible
            });
            if is_possible && self.may_be_extended() && self.fill_slots() {
                return true;
            }
            self.chosen.pop();
        }
        false
    }

    /// The tests of the event in `slot` with those of the earlier slots, each with the indexes of its two events.
    fn list_tests(&self, slot: usize) -> impl Iterator<Item = (PairTest, usize, usize)> {
        iterate_constraints(self.sequence, self.slots[slot]).flat_map(move |(group, test)| {
            let earlier = (0..slot).filter(move |&earlier| self.slots[earlier] == group);
            earlier.map(move |earlier| (test, self.chosen[earlier], self.chosen[slot]))
        })
    }

    fn is_consistent(&self) -> bool {
        let events = self.chosen.iter().map(|&index| &self.events[index]);
        is_consistent(self.clocks, self.slots.iter().copied().zip(events))
    }
}

/// For two events whose operands of `then` are not adjacent.
fn may_precede(clocks: &Clocks, first: &TraceEvent, second: &TraceEvent) -> bool {
    (clocks.test_pair(PairTest::ORDER, first, second)).is_possible
        || is_one_file(first, second) && get_write_time(second) > get_write_time(first)
}

/// Whether the operands of `then` that are not adjacent can be in order. Each of `chosen` has the index of its operand.
pub(crate) fn is_consistent<'a>(
    clocks: &Clocks,
    chosen: impl Iterator<Item = (usize, &'a TraceEvent)> + Clone,
) -> bool {
    let list_pairs = |is_selected: fn(usize) -> bool| {
        let chosen = chosen.clone();
        chosen.clone().flat_map(move |(operand, first)| {
            let later =
                (chosen.clone()).filter(move |it| is_selected(it.0.saturating_sub(operand)));
            later.map(move |(_, second)| (first, second))
        })
    };
    // Where a file's order contradicts its timestamps, those say nothing about the other events.
    let has_inversion = list_pairs(|distance| distance == 1)
        .any(|(first, second)| is_one_file(first, second) && second.get_end() < first.get_start());
    has_inversion
        || list_pairs(|distance| distance > 1)
            .all(|(first, second)| may_precede(clocks, first, second))
}
