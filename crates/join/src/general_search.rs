//! The search for a sequence that is not [plain](Sequence::is_plain). It backtracks over the events of each group in
//! time order: first for a possible match, and then for a certain one.

use crate::chains::{MAX_CHAIN_EVENTS, is_consistent};
use crate::clocks::{Clocks, TestResult, TraceEvent};
use crate::constraints::PairTest;
use crate::evaluator::Outcome;
use crate::span_tests::SpanTests;
use crate::{large_search, small_search};
use insitu_query::Micros;
use insitu_query::pattern::{Limit, Sequence};
use std::cmp::Reverse;
use std::ops::Range;

/// Keeps its buffers between traces. Events are named by index.
#[derive(Default)]
pub(crate) struct GeneralSearch {
    candidates: GroupedEvents,
    /// The events of the filled slots. The ranges are those of a whole match.
    chosen: GroupedEvents,
    /// One for each of `chosen`, and one for the event to choose next.
    slots: Vec<Slot>,
    is_chosen: Vec<bool>,
    /// By span.
    is_caller: Vec<bool>,
}

/// The events of one group after those of the previous one, each group's in time order.
#[derive(Default)]
struct GroupedEvents {
    events: Vec<u32>,
    /// By group, its start in `events`, and then the end of the last.
    starts: Vec<usize>,
}

struct Slot {
    group: usize,
    /// The untried events, as a range of the candidates.
    options: Range<usize>,
    /// Of the earlier slots.
    outcome: Outcome,
}

/// What is searched, and for how much longer.
struct Problem<'a> {
    sequence: &'a Sequence,
    events: &'a [TraceEvent],
    clocks: &'a Clocks,
    /// `None` if the span tree is unknown.
    spans: Option<SpanTests<'a>>,
    /// No test allows for a larger error in the difference of two timestamps.
    slack: Micros,
    needs_certainty: bool,
    remaining_steps: usize,
}

impl GroupedEvents {
    fn clear(&mut self) {
        self.events.clear();
        self.starts.clear();
        self.starts.push(0);
    }

    /// Reverses the order of the groups, and of the events in each.
    fn reverse(&mut self) {
        self.events.reverse();
        self.starts.reverse();
        (self.starts.iter_mut()).for_each(|start| *start = self.events.len() - *start);
    }

    fn get_events(&self, groups: Range<usize>) -> &[u32] {
        let get_start = |group: usize| self.starts[group].min(self.events.len());
        &self.events[get_start(groups.start)..get_start(groups.end)]
    }
}

impl GeneralSearch {
    /// Finds the most certain match, and appends it to `witness`. `events` are in time order unless they are few.
    #[inline(never)]
    pub fn find_match(
        &mut self,
        sequence: &Sequence,
        events: &[TraceEvent],
        (clocks, max_skew): (&Clocks, Micros),
        spans: Option<SpanTests<'_>>,
        witness: &mut Vec<u32>,
    ) -> Option<Outcome> {
        self.list_candidates(sequence, events, spans)?;
        // That search ignores `after` and `span_duration`, and needs no subsets to find out that a `times` fails.
        let has_calls = sequence.groups.iter().any(|group| group.call.is_some());
        if events.len() > small_search::MAX_EVENTS && !has_calls {
            large_search::find(sequence, events, clocks, max_skew, &mut Vec::new())?;
        }
        let lengths = (events.iter()).map(|event| {
            event
                .get_end()
                .saturating_sub(event.get_start().min(event.time))
        });
        let max_length =
            (lengths.max().unwrap_or(0)).saturating_add(clocks.measure_own_steps(events.iter()));
        let is_one_node = events.iter().all(|event| event.node == events[0].node);
        let max_skew = if is_one_node { 0 } else { max_skew };
        let problem = &mut Problem {
            sequence,
            events,
            clocks,
            spans,
            slack: max_skew.saturating_add(max_length).saturating_mul(2),
            needs_certainty: false,
            remaining_steps: large_search::get_step_limit(events.len()),
        };
        let Some(outcome) = self.fill_slots(problem) else {
            return (problem.remaining_steps == 0).then_some(Outcome::Undecided);
        };
        let start = witness.len();
        witness.extend(&self.chosen.events);
        problem.needs_certainty = true;
        let is_final = outcome == Outcome::Certain || sequence.has_spans && spans.is_none();
        if !is_final && self.fill_slots(problem).is_some() {
            witness[start..].copy_from_slice(&self.chosen.events);
            return Some(Outcome::Certain);
        }
        Some(outcome)
    }

    /// `None` if a group has too few.
    fn list_candidates(
        &mut self,
        sequence: &Sequence,
        events: &[TraceEvent],
        spans: Option<SpanTests<'_>>,
    ) -> Option<()> {
        // The last group comes first, since only a span with a callee is a caller.
        let candidates = &mut self.candidates;
        candidates.clear();
        let mut callee_call = None;
        for group in sequence.groups.iter().rev() {
            let is_candidate = |&index: &u32| {
                events[index as usize].has_step(group.step)
                    && spans.is_none_or(|spans| {
                        let span = spans.tree.event_spans[index as usize];
                        (callee_call.is_none() || self.is_caller[span as usize])
                            && (group.span_duration)
                                .is_none_or(|range| spans.test_duration(range, index).is_some())
                    })
            };
            let start = candidates.events.len();
            (candidates.events).extend((0..events.len() as u32).rev().filter(is_candidate));
            let own = &mut candidates.events[start..];
            if own.len() < group.count {
                return None;
            }
            own.sort_by_key(|&index| Reverse(events[index as usize].time));
            callee_call = group.call;
            if let Some((spans, call)) = spans.zip(group.call) {
                spans.mark_callers(call, own, &mut self.is_caller);
            }
            candidates.starts.push(candidates.events.len());
        }
        candidates.reverse();
        self.chosen.clear();
        let mut slot_count = 0;
        for group in &sequence.groups {
            slot_count += group.count;
            self.chosen.starts.push(slot_count);
        }
        Some(())
    }

    /// Leaves a match in `chosen`, and returns what limits its certainty.
    fn fill_slots(&mut self, problem: &mut Problem<'_>) -> Option<Outcome> {
        for limit in &problem.sequence.lower_limits {
            problem.test_lower_limit(limit, &self.candidates)?;
        }
        self.chosen.events.clear();
        self.slots.clear();
        self.is_chosen.clear();
        self.is_chosen.resize(problem.events.len(), false);
        self.open_group(problem, 0, Outcome::Certain);
        while problem.consume_steps(1) {
            let slot = self.slots.last_mut()?;
            let (group, index) = (slot.group, self.chosen.events.len());
            let needed_count = self.chosen.starts[group + 1] - index;
            if slot.options.len() < needed_count {
                self.slots.pop();
                self.is_chosen[self.chosen.events.pop()? as usize] = false;
                continue;
            }
            let event = self.candidates.events[slot.options.next()?];
            if self.is_chosen[event as usize] {
                continue;
            }
            let (options, earlier_outcome) = (slot.options.clone(), slot.outcome);
            self.chosen.events.push(event);
            let Some(outcome) = self.test_last_event(problem, group, earlier_outcome) else {
                self.chosen.events.pop();
                continue;
            };
            self.is_chosen[event as usize] = true;
            if needed_count > 1 {
                let options = self.narrow_options(problem, group, options);
                self.slots.push(Slot {
                    group,
                    options,
                    outcome,
                });
            } else if group + 1 < problem.sequence.groups.len() {
                self.open_group(problem, group + 1, outcome);
            } else {
                return Some(outcome);
            }
        }
        None
    }

    fn open_group(&mut self, problem: &Problem<'_>, group: usize, outcome: Outcome) {
        let options = self.candidates.starts[group]..self.candidates.starts[group + 1];
        self.slots.push(Slot {
            group,
            options: self.narrow_options(problem, group, options),
            outcome,
        });
    }

    /// Those of `options` for `group` whose timestamps each `within` allows.
    fn narrow_options(
        &self,
        problem: &Problem<'_>,
        group: usize,
        mut options: Range<usize>,
    ) -> Range<usize> {
        for limit in problem.list_limits(group) {
            let Some(&first) = (self.chosen.events).get(self.chosen.starts[limit.first_group])
            else {
                continue;
            };
            let time = problem.get_event(first).time;
            let reach = limit.duration.saturating_add(problem.slack);
            let events = &self.candidates.events[options.clone()];
            let find_end = |max_time: Micros| {
                options.start + events.partition_point(|&it| problem.get_event(it).time <= max_time)
            };
            options = find_end(time.saturating_sub(reach).saturating_sub(1))
                ..find_end(time.saturating_add(reach));
        }
        options
    }

    /// Tests the last chosen event, which is of `group`, against the others, which have `outcome`.
    fn test_last_event(
        &self,
        problem: &mut Problem<'_>,
        group: usize,
        mut outcome: Outcome,
    ) -> Option<Outcome> {
        let (sequence, event) = (problem.sequence, *self.chosen.events.last()?);
        if sequence.has_spans {
            let spans_outcome = match problem.spans {
                Some(spans) => self.test_spans(spans, sequence, group)?,
                None => Outcome::UnknownSpans,
            };
            if problem.needs_certainty && spans_outcome != Outcome::Certain {
                return None;
            }
            outcome = outcome.choose_weaker(spans_outcome);
        }
        let previous = sequence.get_operand(group).start.checked_sub(1);
        let order = previous.map(|previous| (previous, PairTest::ORDER));
        let distances = (problem.list_limits(group))
            .map(|limit| (limit.first_group, PairTest::from_distance(limit.duration)));
        for (first_group, test) in order.into_iter().chain(distances) {
            let first_events = self.chosen.get_events(sequence.get_operand(first_group));
            problem.consume_steps(first_events.len());
            for &first in first_events.iter().filter(|first| **first != event) {
                let events = [first, event].map(|index| problem.get_event(index));
                let result = problem.clocks.test_pair(test, events[0], events[1]);
                outcome = outcome.choose_weaker(problem.judge_pair(result, first, event)?);
            }
        }
        if self.chosen.events.len() < self.chosen.starts[group + 1] {
            return Some(outcome);
        }
        for limit in (sequence.lower_limits.iter()).filter(|limit| limit.last_group == group) {
            outcome = outcome.choose_weaker(problem.test_lower_limit(limit, &self.chosen)?);
        }
        let needs_chain_test =
            outcome != Outcome::Certain && group > 1 && group + 1 == sequence.groups.len();
        (!needs_chain_test || self.is_chain_consistent(problem)).then_some(outcome)
    }

    /// Tests the span of the last chosen event, which is of `group`.
    fn test_spans(
        &self,
        spans: SpanTests<'_>,
        sequence: &Sequence,
        group: usize,
    ) -> Option<Outcome> {
        let event = *self.chosen.events.last()?;
        let get_first = |group: usize| self.chosen.events[self.chosen.starts[group]];
        let is_caller = (sequence.groups.get(group + 1)).is_some_and(|next| next.call.is_some());
        if is_caller && !spans.is_same_span(get_first(group), event) {
            return None;
        }
        let mut outcome = Outcome::Certain;
        if let Some(call) = sequence.groups[group].call {
            outcome = spans.test_call(call, get_first(group - 1), event)?;
        }
        if let Some(range) = sequence.groups[group].span_duration {
            outcome = outcome.choose_weaker(spans.test_duration(range, event)?);
        }
        Some(outcome)
    }

    fn is_chain_consistent(&self, problem: &mut Problem<'_>) -> bool {
        let event_count = self.chosen.events.len();
        if event_count > MAX_CHAIN_EVENTS {
            return true;
        }
        problem.consume_steps(event_count * event_count);
        let (sequence, events) = (problem.sequence, problem.events);
        let operands = (0..sequence.groups.len()).map(|group| sequence.get_operand(group));
        let operands = operands
            .enumerate()
            .filter(|(group, it)| it.start == *group);
        let chosen = operands.enumerate().flat_map(|(operand, (_, groups))| {
            let indexes = self.chosen.get_events(groups).iter();
            indexes.map(move |&index| (operand, &events[index as usize]))
        });
        is_consistent(problem.clocks, chosen)
    }
}

impl<'a> Problem<'a> {
    /// Returns false once the step limit is reached.
    fn consume_steps(&mut self, step_count: usize) -> bool {
        self.remaining_steps = self.remaining_steps.saturating_sub(step_count);
        self.remaining_steps > 0
    }

    fn get_event(&self, index: u32) -> &'a TraceEvent {
        &self.events[index as usize]
    }

    /// The `within`s that end with the operand of `group`.
    fn list_limits(&self, group: usize) -> impl Iterator<Item = &'a Limit> + use<'a> {
        let last_group = self.sequence.get_operand(group).end - 1;
        (self.sequence.limits.iter()).filter(move |limit| limit.last_group == last_group)
    }

    /// `None` if the `result` of a test of `first` and `second` is too weak.
    fn judge_pair(&self, result: TestResult, first: u32, second: u32) -> Option<Outcome> {
        match (result.is_possible, result.is_certain) {
            (true, true) => Some(Outcome::Certain),
            (true, false) if !self.needs_certainty => Some(Outcome::UncertainPair(first, second)),
            _ => None,
        }
    }

    /// The outcome of the first pair of `grouped` that passes the `after` of `limit`.
    fn test_lower_limit(&mut self, limit: &Limit, grouped: &GroupedEvents) -> Option<Outcome> {
        let min_distance = limit.duration.saturating_sub(self.slack);
        let first_events = grouped.get_events(self.sequence.get_operand(limit.first_group));
        for last_group in self.sequence.get_operand(limit.last_group) {
            let last_events = grouped.get_events(last_group..last_group + 1);
            for &first in first_events {
                let first_event = self.get_event(first);
                for &last in last_events.iter().rev().filter(|last| **last != first) {
                    let last_event = self.get_event(last);
                    if !self.consume_steps(1) {
                        return None;
                    }
                    if last_event.time.saturating_sub(first_event.time) < min_distance {
                        break;
                    }
                    let result = (self.clocks).test_delay(limit.duration, first_event, last_event);
                    if let Some(outcome) = self.judge_pair(result, first, last) {
                        return Some(outcome);
                    }
                }
            }
        }
        None
    }
}
