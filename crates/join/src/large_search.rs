//! The search for one sequence in a trace of many events, in near-linear time.
//!
//! Under clock skew "precedes" is not transitive, so no greedy pass is exact. This search backtracks: it fills
//! the groups in order, each in time order. It first drops events that have no successor, then looks only at
//! the time range that the chosen events leave open, and remembers the ranges that failed.

use crate::clocks::{Clocks, TraceEvent};
use crate::constraints::{PairTest, iterate_constraints};
use crate::evaluator::Outcome;
use crate::pruning::{bound_burst_size, retain_predecessors};
use crate::slack::TraceSlack;
use insitu_query::Micros;
use insitu_query::pattern::{Sequence, Within};
use insitu_query::record::Certainty;
use std::ops::Range;

/// A search gives up after this many steps, plus [`SEARCH_STEPS_PER_EVENT`].
const SEARCH_STEPS: usize = 4_000_000;
const SEARCH_STEPS_PER_EVENT: usize = 200;
/// How many events at the end of a `within` are tested in advance against an event at its start.
const MAX_LOOKAHEAD_EVENTS: usize = 16;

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

struct GroupState {
    /// The events of the group's step, in time order.
    candidates: Vec<u32>,
    /// The group's part of `Searcher::chosen`.
    chosen: Range<usize>,
    /// The candidates from this index on are known not to complete a match, whatever precedes them.
    failed_from: usize,
}

/// The state of the search. Events are named by index.
struct Searcher {
    groups: Vec<GroupState>,
    lists: Vec<u32>,
    slots: Vec<Slot>,
    chosen: Vec<u32>,
    is_chosen: Vec<bool>,
}

/// What is searched, and for how much longer.
struct Search<'a> {
    sequence: &'a Sequence,
    events: &'a [TraceEvent],
    clocks: &'a Clocks,
    required: Certainty,
    slack: TraceSlack,
    remaining_steps: usize,
}

/// Finds the most certain match in `events`, which are in time order, and appends it to `witness`.
pub(crate) fn find(
    sequence: &Sequence,
    events: &[TraceEvent],
    clocks: &Clocks,
    max_skew: Micros,
    witness: &mut Vec<u32>,
) -> Option<Outcome> {
    let groups = list_candidates(sequence, events, max_skew)?;
    let is_chosen = vec![false; events.len()];
    let mut searcher =
        Searcher { groups, lists: Vec::new(), slots: Vec::new(), chosen: Vec::new(), is_chosen };
    let search = &mut Search {
        sequence,
        events,
        clocks,
        required: Certainty::Possible,
        slack: TraceSlack::new(sequence, events, max_skew),
        remaining_steps: SEARCH_STEPS + SEARCH_STEPS_PER_EVENT * events.len(),
    };
    if !searcher.run(search) {
        return (search.remaining_steps == 0).then_some(Outcome::Undecided);
    }
    let witness_start = witness.len();
    witness.extend(&searcher.chosen);
    let Some((first, second)) = searcher.find_uncertain_pair(search) else { return Some(Outcome::Certain) };
    search.required = Certainty::Certain;
    if !searcher.run(search) {
        return Some(Outcome::UncertainPair(first, second));
    }
    witness[witness_start..].copy_from_slice(&searcher.chosen);
    Some(Outcome::Certain)
}

/// `None` if a group has too few candidates.
fn list_candidates(sequence: &Sequence, events: &[TraceEvent], max_skew: Micros) -> Option<Vec<GroupState>> {
    let mut groups: Vec<GroupState> = Vec::new();
    let mut chosen_end: usize = sequence.groups.iter().map(|group| group.count).sum();
    for group in sequence.groups.iter().rev() {
        let mut candidates = (0..)
            .zip(events)
            .filter(|(_, event)| event.has_step(group.step))
            .map(|(index, _)| index)
            .collect();
        if let Some(next) = groups.last() {
            retain_predecessors(events, &mut candidates, &next.candidates, max_skew);
        }
        if candidates.len() < group.count {
            return None;
        }
        groups.push(GroupState {
            candidates,
            chosen: chosen_end - group.count..chosen_end,
            failed_from: usize::MAX,
        });
        chosen_end -= group.count;
    }
    groups.reverse();
    let is_too_sparse = |&Within { first_group, last_group, duration }: &Within| {
        first_group == last_group
            && bound_burst_size(events, &groups[first_group].candidates, duration)
                < sequence.groups[first_group].count
    };
    (!sequence.limits.iter().any(is_too_sparse)).then_some(groups)
}

impl Searcher {
    /// Leaves a match of the required certainty in `chosen`, or returns false.
    fn run(&mut self, search: &mut Search<'_>) -> bool {
        self.lists.clear();
        self.slots.clear();
        self.chosen.clear();
        self.is_chosen.fill(false);
        self.groups.iter_mut().for_each(|group| group.failed_from = usize::MAX);
        if search.sequence.groups.iter().any(|group| group.count > 1) {
            self.retain_followed_candidates(search);
        }
        self.open_group(search, 0);
        while search.consume_steps(1)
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
            if !self.may_reach_limit_ends(search, group, event) {
                continue;
            }
            self.chosen.push(event);
            self.is_chosen[event as usize] = true;
            if needed_count > 0 {
                let options = self.narrow_options(search, group, event, rest);
                self.slots.push(Slot { group, needed_count, options, list_length: self.lists.len() });
            } else if group + 1 == search.sequence.groups.len() {
                return true;
            } else {
                self.open_group(search, group + 1);
            }
        }
        false
    }

    /// False if no event can end a `within` that starts with `event` of `group`. Otherwise the search would
    /// find that out once for every choice of the events in between.
    fn may_reach_limit_ends(&self, search: &Search<'_>, group: usize, event: u32) -> bool {
        let time = search.get_time(event);
        search.sequence.limits.iter().filter(|it| it.first_group == group && it.last_group > group).all(
            |limit| {
                let reach = limit.duration.saturating_add(search.slack.across_nodes.distance);
                let ends = &self.groups[limit.last_group].candidates;
                let start = ends.partition_point(|&end| search.get_time(end) < time.saturating_sub(reach));
                let near_ends = ends[start..]
                    .iter()
                    .take_while(|&&end| search.get_time(end) <= time.saturating_add(reach));
                near_ends.enumerate().any(|(index, &end)| {
                    index == MAX_LOOKAHEAD_EVENTS
                        || search.test_pair(PairTest::from_distance(limit.duration), event, end)
                            >= Some(search.required)
                })
            },
        )
    }

    /// Pushes the first slot of `group`, whose options pass every test with the earlier groups.
    fn open_group(&mut self, search: &mut Search<'_>, group: usize) {
        let start = self.lists.len();
        let needed_count = search.sequence.groups[group].count;
        let is_final_slot = needed_count == 1 && group + 1 == search.sequence.groups.len();
        let range = self.find_open_range(search, group);
        let mut accepted_from = range.start;
        for index in range {
            let state = &self.groups[group];
            if index >= state.failed_from && self.lists.len() == start {
                break;
            }
            let (event, mut test_count) = (state.candidates[index], 1);
            let passes = !self.is_chosen[event as usize]
                && self.test_earlier_groups(search, group, event, |_, certainty| {
                    test_count += 1;
                    certainty >= Some(search.required)
                });
            if passes {
                self.lists.push(event);
            } else {
                accepted_from = index + 1;
            }
            if !search.consume_steps(test_count) || (passes && is_final_slot) {
                break;
            }
        }
        if self.is_independent_of_earlier_groups(search, group) {
            // The group is opened again only if these options fail.
            let failed_from = &mut self.groups[group].failed_from;
            *failed_from = accepted_from.min(*failed_from);
        }
        self.slots.push(Slot {
            group,
            needed_count,
            options: start..self.lists.len(),
            list_length: self.lists.len(),
        });
    }

    /// Whether the chosen events restrict the rest of the search only through the options of `group`.
    fn is_independent_of_earlier_groups(&self, search: &Search<'_>, group: usize) -> bool {
        let Sequence { groups, limits } = search.sequence;
        let is_needed_later = |&event: &u32| {
            groups[group + 1..].iter().any(|later| search.events[event as usize].has_step(later.step))
        };
        !limits.iter().any(|limit| limit.first_group < group && group <= limit.last_group)
            && !self.chosen.iter().any(is_needed_later)
    }

    /// The indexes of the candidates of `group` whose timestamps the chosen events allow.
    fn find_open_range(&self, search: &Search<'_>, group: usize) -> Range<usize> {
        let candidates = &self.groups[group].candidates;
        let Some(&previous) = self.chosen.last() else { return 0..candidates.len() };
        let (mut order_slack, mut latest) = (search.slack.across_nodes.order, Micros::MAX);
        for (index, limit) in search.sequence.limits.iter().enumerate() {
            if limit.first_group < group && group <= limit.last_group {
                let first_time = search.get_time(self.chosen[self.groups[limit.first_group].chosen.start]);
                let slack = search.slack.get_near(search.sequence, index, first_time);
                order_slack = order_slack.min(slack.order);
                latest = latest.min(
                    first_time.saturating_add(slack.get_reach(limit.duration, limit.last_group - group)),
                );
            }
        }
        let earliest = search.get_time(previous).saturating_sub(order_slack);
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
        iterate_constraints(search.sequence, group).filter(|&(first_group, _)| first_group < group).all(
            |(first_group, test)| {
                let mut first_events = self.get_chosen(first_group).iter();
                let mut passes = |&first: &u32| accept(first, search.test_pair(test, first, event));
                // The event that is most likely to fail comes first.
                if test.is_ordered { first_events.rev().all(passes) } else { first_events.all(&mut passes) }
            },
        )
    }

    /// Drops the candidates that too few candidates of the next group follow. Otherwise a `times` before a
    /// failing `then` would try every subset of its events.
    fn retain_followed_candidates(&mut self, search: &mut Search<'_>) {
        let slack = search.slack.across_nodes.order;
        for index in (1..self.groups.len()).rev() {
            let (earlier, later) = self.groups.split_at_mut(index);
            let (successors, needed_count) = (&later[0].candidates, search.sequence.groups[index].count);
            let Some(&last_needed) = successors.iter().rev().nth(needed_count - 1) else {
                earlier[index - 1].candidates.clear();
                continue;
            };
            earlier[index - 1].candidates.retain(|&event| {
                let time = search.get_time(event);
                if time.saturating_add(slack) < search.get_time(last_needed) {
                    return true;
                }
                let mut missing_count = needed_count;
                for &next in successors.iter().rev() {
                    if missing_count == 0
                        || search.get_time(next) < time.saturating_sub(slack)
                        || !search.consume_steps(1)
                    {
                        break;
                    }
                    missing_count -=
                        usize::from(search.test_pair(PairTest::ORDER, event, next) >= Some(search.required));
                }
                missing_count == 0
            });
        }
    }

    /// The events of `options` that are near enough to `event`, which precedes them in the same group.
    fn narrow_options(
        &mut self,
        search: &mut Search<'_>,
        group: usize,
        event: u32,
        options: Range<usize>,
    ) -> Range<usize> {
        let Some((duration, slack)) = search.get_inner_limit(group, event) else { return options };
        let time = search.get_time(event);
        let last_time = search.get_time(self.lists[options.end - 1]);
        let error = if search.required == Certainty::Certain { slack } else { 0 };
        if last_time.saturating_sub(time) <= duration - error {
            return options;
        }
        let latest = time.saturating_add(duration).saturating_add(slack);
        let start = self.lists.len();
        for index in options {
            let option = self.lists[index];
            if search.get_time(option) > latest || !search.consume_steps(1) {
                break;
            }
            if search.test_pair(PairTest::from_distance(duration), event, option) >= Some(search.required) {
                self.lists.push(option);
            }
        }
        start..self.lists.len()
    }

    /// A pair of chosen events on which a test is not certain.
    fn find_uncertain_pair(&self, search: &Search<'_>) -> Option<(u32, u32)> {
        for group in 0..search.sequence.groups.len() {
            let events = self.get_chosen(group);
            for (index, &event) in events.iter().enumerate() {
                let mut uncertain = None;
                let mut accept = |earlier, certainty| {
                    uncertain = (certainty != Some(Certainty::Certain)).then_some(earlier);
                    uncertain.is_none()
                };
                if self.test_earlier_groups(search, group, event, &mut accept)
                    && let Some((duration, slack)) = search.get_inner_limit(group, event)
                {
                    let get_distance =
                        |earlier| search.get_time(event).saturating_sub(search.get_time(earlier));
                    let mut farthest = events[..index]
                        .iter()
                        .take_while(|&&earlier| get_distance(earlier) > duration - slack);
                    farthest.all(|&earlier| {
                        accept(earlier, search.test_pair(PairTest::from_distance(duration), earlier, event))
                    });
                }
                if let Some(earlier) = uncertain {
                    return Some((earlier, event));
                }
            }
        }
        None
    }

    fn get_chosen(&self, group: usize) -> &[u32] {
        &self.chosen[self.groups[group].chosen.clone()]
    }
}

impl Search<'_> {
    /// Returns false once the step limit is reached.
    fn consume_steps(&mut self, step_count: usize) -> bool {
        self.remaining_steps = self.remaining_steps.saturating_sub(step_count);
        self.remaining_steps > 0
    }

    fn get_time(&self, event: u32) -> Micros {
        self.events[event as usize].time
    }

    /// The limit on the distance from `event` to another event of `group`, and how far timestamps can exceed it.
    fn get_inner_limit(&self, group: usize, event: u32) -> Option<(Micros, Micros)> {
        let limits = self.sequence.limits.iter().enumerate();
        let inner_limits =
            limits.filter(|(_, limit)| (limit.first_group, limit.last_group) == (group, group));
        let (index, limit) = inner_limits.min_by_key(|(_, limit)| limit.duration)?;
        Some((limit.duration, self.slack.get_near(self.sequence, index, self.get_time(event)).distance))
    }

    fn test_pair(&self, test: PairTest, first: u32, second: u32) -> Option<Certainty> {
        self.clocks
            .test_pair(test, &self.events[first as usize], &self.events[second as usize])
            .get_certainty()
    }
}
