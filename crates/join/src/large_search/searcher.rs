//! Backtracks over the candidates: fills the groups in order, each in time order. It looks only at the time range
//! that the chosen events leave open, and stores the ranges that failed.

use super::context::Search;
use super::pruning::retain_followed_candidates;
use crate::constraints::{PairTest, iterate_constraints};
use insitu_model::record::Certainty;
use insitu_query::Micros;
use insitu_query::pattern::Sequence;
use std::ops::Range;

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
pub(super) struct Searcher {
    groups: Vec<GroupState>,
    lists: Vec<u32>,
    slots: Vec<Slot>,
    pub chosen: Vec<u32>,
    is_chosen: Vec<bool>,
}

impl Searcher {
    /// `candidates` has each group's events in time order.
    pub fn new(search: &Search<'_>, candidates: Vec<Vec<u32>>) -> Searcher {
        let mut chosen_end = 0;
        let groups = search
            .sequence
            .groups
            .iter()
            .zip(candidates)
            .map(|(group, candidates)| {
                chosen_end += group.count;
                GroupState {
                    candidates,
                    chosen: chosen_end - group.count..chosen_end,
                    failed_from: usize::MAX,
                }
            });
        let is_chosen = vec![false; search.events.len()];
        Searcher {
            groups: groups.collect(),
            lists: Vec::new(),
            slots: Vec::new(),
            chosen: Vec::new(),
            is_chosen,
        }
    }

    /// Leaves a match of the required certainty in `chosen`, or returns false.
    pub fn run(&mut self, search: &mut Search<'_>) -> bool {
        self.lists.clear();
        self.slots.clear();
        self.chosen.clear();
        self.is_chosen.fill(false);
        self.groups
            .iter_mut()
            .for_each(|group| group.failed_from = usize::MAX);
        if search.sequence.groups.iter().any(|group| group.count > 1) {
            for index in (1..self.groups.len()).rev() {
                let (earlier, later) = self.groups.split_at_mut(index);
                let needed_count = search.sequence.groups[index].count;
                retain_followed_candidates(
                    search,
                    &mut earlier[index - 1].candidates,
                    &later[0].candidates,
                    needed_count,
                );
            }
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
            let (group, needed_count, rest) =
                (slot.group, slot.needed_count - 1, slot.options.clone());
            self.lists.truncate(slot.list_length);
            if !self.may_reach_limit_ends(search, group, event) {
                continue;
            }
            self.chosen.push(event);
            self.is_chosen[event as usize] = true;
            if needed_count > 0 {
                let options = self.narrow_options(search, group, event, rest);
                self.slots.push(Slot {
                    group,
                    needed_count,
                    options,
                    list_length: self.lists.len(),
                });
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
        search
            .sequence
            .limits
            .iter()
            .filter(|it| it.first_group == group && it.last_group > group)
            .all(|limit| {
                let reach = limit
                    .duration
                    .saturating_add(search.slack.across_nodes.distance);
                let ends = &self.groups[limit.last_group].candidates;
                let start =
                    ends.partition_point(|&end| search.get_time(end) < time.saturating_sub(reach));
                let near_ends = ends[start..]
                    .iter()
                    .take_while(|&&end| search.get_time(end) <= time.saturating_add(reach));
                near_ends.enumerate().any(|(index, &end)| {
                    index == MAX_LOOKAHEAD_EVENTS
                        || search.test_pair(PairTest::from_distance(limit.duration), event, end)
                            >= Some(search.required)
                })
            })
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
        let Sequence { groups, limits, .. } = search.sequence;
        let is_needed_later = |&event: &u32| {
            groups[group + 1..]
                .iter()
                .any(|later| search.events[event as usize].has_step(later.step))
        };
        !limits
            .iter()
            .any(|limit| limit.first_group < group && group <= limit.last_group)
            && !self.chosen.iter().any(is_needed_later)
    }

    /// The indexes of the candidates of `group` whose timestamps the chosen events allow.
    fn find_open_range(&self, search: &Search<'_>, group: usize) -> Range<usize> {
        let candidates = &self.groups[group].candidates;
        let Some(&previous) = self.chosen.last() else {
            return 0..candidates.len();
        };
        let (mut order_slack, mut latest) = (search.slack.across_nodes.order, Micros::MAX);
        for (index, limit) in search.sequence.limits.iter().enumerate() {
            if limit.first_group < group && group <= limit.last_group {
                let first_time =
                    search.get_time(self.chosen[self.groups[limit.first_group].chosen.start]);
                let slack = search.slack.get_near(search.sequence, index, first_time);
                order_slack = order_slack.min(slack.order);
                latest = latest.min(
                    first_time
                        .saturating_add(slack.get_reach(limit.duration, limit.last_group - group)),
                );
            }
        }
        let earliest = search.get_time(previous).saturating_sub(order_slack);
        let start = candidates.partition_point(|&event| search.get_time(event) < earliest);
        start
            ..start + candidates[start..].partition_point(|&event| search.get_time(event) <= latest)
    }

    /// Runs the tests between `event` of `group` and the events chosen for earlier groups, while `accept`,
    /// which gets the earlier event and the result, returns true. It skips those that the timestamps prove.
    #[inline]
    fn test_earlier_groups(
        &self,
        search: &Search<'_>,
        group: usize,
        event: u32,
        mut accept: impl FnMut(u32, Option<Certainty>) -> bool,
    ) -> bool {
        iterate_constraints(search.sequence, group)
            .filter(|&(first_group, _)| first_group < group)
            .all(|(first_group, test)| {
                let first_events = self.get_chosen(first_group);
                let certain = search.find_certain_range(test, first_events, event);
                // The events that are most likely to fail come first.
                let uncertain = first_events[..certain.start]
                    .iter()
                    .chain(first_events[certain.end..].iter().rev());
                uncertain
                    .copied()
                    .all(|first| accept(first, search.test_pair(test, first, event)))
            })
    }

    /// The events of `options` that are near enough to `event`, which precedes them in the same group.
    fn narrow_options(
        &mut self,
        search: &mut Search<'_>,
        group: usize,
        event: u32,
        options: Range<usize>,
    ) -> Range<usize> {
        let Some((duration, slack)) = search.get_inner_limit(group, event) else {
            return options;
        };
        let time = search.get_time(event);
        let last_time = search.get_time(self.lists[options.end - 1]);
        let error = if search.required == Certainty::Certain {
            slack
        } else {
            search.slack.max_certain_delay
        };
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
            if search.test_pair(PairTest::from_distance(duration), event, option)
                >= Some(search.required)
            {
                self.lists.push(option);
            }
        }
        start..self.lists.len()
    }

    /// A pair of chosen events on which a test is not certain.
    pub fn find_uncertain_pair(&self, search: &Search<'_>) -> Option<(u32, u32)> {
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
                    let get_distance = |earlier| {
                        search
                            .get_time(event)
                            .saturating_sub(search.get_time(earlier))
                    };
                    let mut farthest = events[..index]
                        .iter()
                        .take_while(|&&earlier| get_distance(earlier) > duration - slack);
                    farthest.all(|&earlier| {
                        accept(
                            earlier,
                            search.test_pair(PairTest::from_distance(duration), earlier, event),
                        )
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
