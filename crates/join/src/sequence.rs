//! Searches one trace for events that satisfy one chain of `times`, `then` and `within`.
//!
//! Under clock skew "precedes" is not transitive, so no greedy pass is exact. This is a backtracking search
//! that fills the groups in order, each in time order. In a large trace it first drops events that have no
//! successor, and looks only at the time range that the chosen events leave open.

use crate::clocks::{Clocks, TraceEvent};
use crate::pruning::{measure_disorder, retain_predecessors};
use insitu_query::Micros;
use insitu_query::pattern::Sequence;
use insitu_query::record::Certainty;
use std::ops::Range;

/// Up to this many events, pruning costs more than it saves.
const SMALL_TRACE_EVENTS: usize = 8;
/// A search gives up after this many steps, plus [`SEARCH_STEPS_PER_EVENT`].
const SEARCH_STEPS: usize = 4_000_000;
const SEARCH_STEPS_PER_EVENT: usize = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Found {
    Nothing,
    Certain,
    /// The pair of events, by index, on which a test passes only under the best error.
    Possible(u32, u32),
    /// The step limit ended the search before any match was found.
    Undecided,
}

/// One event to choose.
struct Slot {
    group: usize,
    /// The events that the group still needs, this one included.
    needed_count: usize,
    /// The untried events, as a range of `Searcher::lists`. Each passes all tests with the earlier slots.
    options: Range<usize>,
    /// The length of `Searcher::lists` that this slot needs.
    list_length: usize,
}

/// Buffers that are reused from trace to trace. Events are named by index.
#[derive(Default)]
pub(crate) struct Searcher {
    /// By group: the events of its step, in time order.
    candidates: Vec<Vec<u32>>,
    lists: Vec<u32>,
    slots: Vec<Slot>,
    chosen: Vec<u32>,
    /// By group: where its events start in `chosen`. One more entry ends the last group.
    group_starts: Vec<usize>,
    is_chosen: Vec<bool>,
}

struct Search<'a> {
    sequence: &'a Sequence,
    events: &'a [TraceEvent],
    clocks: &'a Clocks,
    required: Certainty,
    /// How far a `within` can reach beyond its duration, by timestamps.
    distance_slack: Micros,
    /// How far a `then` can go back, by timestamps.
    order_slack: Micros,
    remaining_steps: usize,
}

impl Searcher {
    /// Finds the most certain match in `events`, which are in time order, and appends it to `witness`.
    pub fn find(
        &mut self,
        sequence: &Sequence,
        events: &[TraceEvent],
        clocks: &Clocks,
        witness: &mut Vec<u32>,
    ) -> Found {
        let Some(mut search) = self.prepare(sequence, events, clocks) else { return Found::Nothing };
        if !self.run(&mut search) {
            return if search.remaining_steps == 0 { Found::Undecided } else { Found::Nothing };
        }
        let witness_start = witness.len();
        witness.extend(&self.chosen);
        let Some((first, second)) = self.find_uncertain_pair(&search) else { return Found::Certain };
        let candidate_count: usize = self.candidates[..sequence.groups.len()].iter().map(Vec::len).sum();
        search.required = Certainty::Certain;
        if candidate_count > self.chosen.len() && self.run(&mut search) {
            witness[witness_start..].copy_from_slice(&self.chosen);
            return Found::Certain;
        }
        Found::Possible(first, second)
    }

    /// Lists each group's candidates. `None` if a group has too few.
    fn prepare<'a>(
        &mut self,
        sequence: &'a Sequence,
        events: &'a [TraceEvent],
        clocks: &'a Clocks,
    ) -> Option<Search<'a>> {
        let mut search = Search {
            sequence,
            events,
            clocks,
            required: Certainty::Possible,
            distance_slack: Micros::MAX,
            order_slack: Micros::MAX,
            remaining_steps: SEARCH_STEPS + SEARCH_STEPS_PER_EVENT * events.len(),
        };
        let group_count = sequence.groups.len();
        if self.candidates.len() < group_count {
            self.candidates.resize_with(group_count, Vec::new);
        }
        let is_large = events.len() > SMALL_TRACE_EVENTS;
        let max_skew = if is_large { clocks.get_max_skew() } else { 0 };
        for (index, group) in sequence.groups.iter().enumerate().rev() {
            let (candidates, later) = self.candidates[index..group_count].split_first_mut()?;
            candidates.clear();
            candidates.extend(
                (0..events.len() as u32).filter(|&i| events[i as usize].steps >> group.step & 1 == 1),
            );
            if is_large && let Some(next) = later.first() {
                retain_predecessors(events, candidates, next, max_skew);
            }
            if candidates.len() < group.count {
                return None;
            }
        }
        if is_large {
            let max_resolution = events.iter().map(|event| event.resolution).max()?;
            search.distance_slack = max_skew.saturating_add(max_resolution.as_micros() - 1);
            search.order_slack = search.distance_slack.max(measure_disorder(events));
        }
        self.group_starts.clear();
        self.group_starts.push(0);
        for (index, group) in sequence.groups.iter().enumerate() {
            self.group_starts.push(self.group_starts[index] + group.count);
        }
        Some(search)
    }

    /// Leaves a match of the required certainty in `chosen`, or returns false.
    fn run(&mut self, search: &mut Search<'_>) -> bool {
        self.lists.clear();
        self.slots.clear();
        self.chosen.clear();
        self.is_chosen.clear();
        self.is_chosen.resize(search.events.len(), false);
        self.open_group(search, 0);
        while search.spend(1)
            && let Some(slot) = self.slots.last_mut()
        {
            if slot.options.len() < slot.needed_count {
                self.slots.pop();
                if let Some(event) = self.chosen.pop() {
                    self.is_chosen[event as usize] = false;
                }
                continue;
            }
            let event = self.lists[slot.options.start];
            slot.options.start += 1;
            let (group, needed_count, rest) = (slot.group, slot.needed_count - 1, slot.options.clone());
            self.lists.truncate(slot.list_length);
            let is_last_group = group + 1 == search.sequence.groups.len();
            if needed_count > 0 && !is_last_group && !self.has_successors(search, group + 1, event) {
                continue;
            }
            self.chosen.push(event);
            self.is_chosen[event as usize] = true;
            if needed_count > 0 {
                let options = self.narrow_options(search, group, event, rest);
                self.slots.push(Slot { group, needed_count, options, list_length: self.lists.len() });
            } else if is_last_group {
                return true;
            } else {
                self.open_group(search, group + 1);
            }
        }
        false
    }

    /// Pushes the first slot of `group`, whose options pass every test with the earlier groups.
    fn open_group(&mut self, search: &mut Search<'_>, group: usize) {
        let start = self.lists.len();
        let needed_count = search.sequence.groups[group].count;
        let is_final_slot = needed_count == 1 && group + 1 == search.sequence.groups.len();
        let candidates = &self.candidates[group];
        for &event in &candidates[self.find_open_range(search, group)] {
            let mut test_count = 1;
            let passes = !self.is_chosen[event as usize]
                && self.test_earlier_groups(search, group, event, |_, certainty| {
                    test_count += 1;
                    certainty >= Some(search.required)
                });
            if !search.spend(test_count) {
                break;
            }
            if passes {
                self.lists.push(event);
                if is_final_slot {
                    break;
                }
            }
        }
        self.slots.push(Slot {
            group,
            needed_count,
            options: start..self.lists.len(),
            list_length: self.lists.len(),
        });
    }

    /// The candidates of `group` whose timestamps the chosen events allow.
    fn find_open_range(&self, search: &Search<'_>, group: usize) -> Range<usize> {
        let candidates = &self.candidates[group];
        let Some(&previous) = self.chosen.last().filter(|_| search.order_slack < Micros::MAX) else {
            return 0..candidates.len();
        };
        let mut latest = Micros::MAX;
        for limit in search.sequence.limits.iter().filter(|limit| limit.first_group < group) {
            // A group in the middle of the `within` ends no later than the last one, but for each `then`'s slack.
            if let Some(then_count) = limit.last_group.checked_sub(group) {
                let first_time = search.get_time(self.chosen[self.group_starts[limit.first_group]]);
                let slack = search
                    .order_slack
                    .saturating_mul(then_count as i64)
                    .saturating_add(search.distance_slack);
                latest = latest.min(first_time.saturating_add(limit.duration).saturating_add(slack));
            }
        }
        let earliest = search.get_time(previous).saturating_sub(search.order_slack);
        let start = candidates.partition_point(|&event| search.get_time(event) < earliest);
        start..start + candidates[start..].partition_point(|&event| search.get_time(event) <= latest)
    }

    /// Runs the tests between `event` of `group` and the events chosen for earlier groups, while `accept`,
    /// which gets the earlier event and the result, returns true.
    #[inline]
    fn test_earlier_groups(
        &self,
        search: &Search<'_>,
        group: usize,
        event: u32,
        mut accept: impl FnMut(u32, Option<Certainty>) -> bool,
    ) -> bool {
        let mut limits =
            search.sequence.limits.iter().filter(|it| it.last_group == group && it.first_group < group);
        (group == 0
            || self
                .get_chosen(group - 1)
                .iter()
                .rev()
                .all(|&earlier| accept(earlier, search.test_order(earlier, event))))
            && limits.all(|limit| {
                let mut first_events = self.get_chosen(limit.first_group).iter();
                first_events.all(|&first| accept(first, search.test_distance(first, event, limit.duration)))
            })
    }

    /// Whether enough candidates of `group` follow `event`. Without this test, a `times` before a failing
    /// `then` would try every subset of its events.
    fn has_successors(&self, search: &mut Search<'_>, group: usize, event: u32) -> bool {
        let earliest = search.get_time(event).saturating_sub(search.order_slack);
        let mut needed_count = search.sequence.groups[group].count;
        for &next in self.candidates[group].iter().rev() {
            if needed_count == 0 || search.get_time(next) < earliest || !search.spend(1) {
                break;
            }
            needed_count -= usize::from(search.test_order(event, next) >= Some(search.required));
        }
        needed_count == 0
    }

    /// The events of `options` that are near enough to `event`, which precedes them in the same group.
    fn narrow_options(
        &mut self,
        search: &mut Search<'_>,
        group: usize,
        event: u32,
        options: Range<usize>,
    ) -> Range<usize> {
        let Some(duration) = search.get_inner_duration(group) else { return options };
        let latest = search.get_time(event).saturating_add(duration);
        let slack = if search.required == Certainty::Certain { search.distance_slack } else { 0 };
        if self.lists[options.clone()]
            .last()
            .is_none_or(|&last| search.get_time(last).saturating_add(slack) <= latest)
            && (slack == 0 || search.distance_slack < Micros::MAX)
        {
            return options;
        }
        let start = self.lists.len();
        for index in options {
            let option = self.lists[index];
            if search.get_time(option) > latest.saturating_add(search.distance_slack) || !search.spend(1) {
                break;
            }
            if search.test_distance(event, option, duration) >= Some(search.required) {
                self.lists.push(option);
            }
        }
        start..self.lists.len()
    }

    /// A pair of chosen events on which a test is not certain.
    fn find_uncertain_pair(&self, search: &Search<'_>) -> Option<(u32, u32)> {
        let mut pair = None;
        for group in 0..search.sequence.groups.len() {
            let events = self.get_chosen(group);
            let inner_duration = search.get_inner_duration(group);
            for (index, &event) in events.iter().enumerate() {
                let mut accept = |earlier, certainty| {
                    pair = (certainty != Some(Certainty::Certain)).then_some((earlier, event));
                    pair.is_none()
                };
                let is_certain = self.test_earlier_groups(search, group, event, &mut accept)
                    && inner_duration.is_none_or(|duration| {
                        // Only the oldest events of the group are near enough to the limit to need a test.
                        let safe_time = search
                            .get_time(event)
                            .saturating_sub(duration)
                            .saturating_add(search.distance_slack);
                        let is_small = search.distance_slack == Micros::MAX;
                        let mut oldest = events[..index]
                            .iter()
                            .take_while(|&&it| is_small || search.get_time(it) < safe_time);
                        oldest.all(|&earlier| accept(earlier, search.test_distance(earlier, event, duration)))
                    });
                if !is_certain {
                    return pair;
                }
            }
        }
        None
    }

    fn get_chosen(&self, group: usize) -> &[u32] {
        &self.chosen[self.group_starts[group]..self.group_starts[group + 1]]
    }
}

impl Search<'_> {
    /// Returns false once the step limit is reached.
    fn spend(&mut self, step_count: usize) -> bool {
        self.remaining_steps = self.remaining_steps.saturating_sub(step_count);
        self.remaining_steps > 0
    }

    fn get_time(&self, event: u32) -> Micros {
        self.events[event as usize].time
    }

    /// The limit on the distance between two events of `group`.
    fn get_inner_duration(&self, group: usize) -> Option<Micros> {
        let limits = self.sequence.limits.iter();
        limits
            .filter(|limit| (limit.first_group, limit.last_group) == (group, group))
            .map(|limit| limit.duration)
            .min()
    }

    fn test_order(&self, first: u32, second: u32) -> Option<Certainty> {
        self.clocks.test_order(&self.events[first as usize], &self.events[second as usize])
    }

    fn test_distance(&self, first: u32, second: u32, duration: Micros) -> Option<Certainty> {
        self.clocks.test_distance(&self.events[first as usize], &self.events[second as usize], duration)
    }
}
