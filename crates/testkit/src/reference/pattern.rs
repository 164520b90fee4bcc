//! Patterns, evaluated by trying every choice of one trace's events.

use super::filter::Filter;
use super::spans::{Call, SpanBound, SpanIds};
use crate::Query;
use crate::answer::Certainty;
use crate::time::{MILLISECOND, Micros};
use std::ops::{Range, RangeInclusive};

/// The bit of [`Occurrence::steps`] for an event that counts toward its trace's duration.
pub const DURATION_BIT: u32 = 1 << 31;
/// The bit for every event, if the pattern tests spans.
pub const SPAN_BIT: u32 = 1 << 30;

#[derive(Clone, Debug)]
pub struct Pattern {
    pub steps: Vec<Step>,
    pub root: Expression,
}

#[derive(Clone, Debug)]
pub struct Step {
    pub filter: Filter,
    pub is_negated: bool,
}

#[derive(Clone, Debug)]
pub enum Expression {
    Sequence(Sequence),
    /// The trace lasts at least this long.
    MinDuration(Micros),
    And(Box<Expression>, Box<Expression>),
    AndNot(Box<Expression>, Box<Expression>),
    Or(Box<Expression>, Box<Expression>),
}

#[derive(Clone, Debug)]
pub struct Sequence {
    pub groups: Vec<Group>,
    pub limits: Vec<Limit>,
}

/// `{step} times count`.
#[derive(Clone, Debug)]
pub struct Group {
    pub step: usize,
    pub count: usize,
    /// From the span of the previous group. Without one, `then` precedes the group.
    pub call: Option<Call>,
    pub span_durations: Vec<RangeInclusive<Micros>>,
}

#[derive(Clone, Copy, Debug)]
pub struct Limit {
    /// It is an `after`, and not a `within`.
    pub is_lower: bool,
    pub first_group: usize,
    pub last_group: usize,
    pub duration: Micros,
}

/// What a pattern needs to know about one event.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Occurrence {
    pub node: u32,
    /// Unique in the cluster.
    pub stream: u32,
    /// Unique in the cluster, and equal for all rotations of one log.
    pub log: u32,
    /// Increases in file order within the stream.
    pub position: u64,
    pub time: Micros,
    pub resolution: Micros,
    /// The duration that the event states, or 0.
    pub logged_duration: Micros,
    pub states_duration: bool,
    pub ids: SpanIds,
    /// Bit `i` is set if the event matches step `i` within that step's window.
    pub steps: u32,
    /// Its file and another may hold one record that a sequence can use twice.
    pub is_in_file_with_copies: bool,
    /// A hash of its content, if a sequence can use it twice and no container has written it.
    pub record: Option<u64>,
}

/// The assumptions under which a trace is evaluated.
#[derive(Clone, Copy)]
pub struct Assumptions<'a> {
    /// Only a sequence that tests spans needs it.
    pub spans: Option<SpanBound<'a>>,
    pub clock_skew: Micros,
    /// The certainty of an `and not` whose operand has no match.
    pub absence: Certainty,
}

impl Pattern {
    /// The times at which each step can match.
    pub fn list_step_windows(&self, query: &Query) -> Vec<Range<Micros>> {
        let get_window = |step: &Step| match step.is_negated {
            true => query.get_outer_window(),
            false => query.get_step_window(),
        };
        self.steps.iter().map(get_window).collect()
    }

    pub fn get_positive_steps(&self) -> u32 {
        self.steps
            .iter()
            .enumerate()
            .filter(|(_, step)| !step.is_negated)
            .map(|(index, _)| 1 << index)
            .sum()
    }

    /// The time of the latest event that matches a step that is not negated.
    pub fn get_match_time(&self, events: &[Occurrence]) -> Option<Micros> {
        let positive_steps = self.get_positive_steps();
        events
            .iter()
            .filter(|event| event.steps & positive_steps != 0)
            .map(|event| event.time)
            .max()
    }
}

/// Whether the trace of `events` takes at least `bound`, from the first start of stated work to the last event. It certainly
/// does if it does under any resolution and `clock_skew`. It may if it does under some resolution, plus `clock_error`
/// between two nodes. The skew applies unless the `local_events` of one node enclose all `events`, and adds to `clock_error`
/// only if that is beyond it. One such event has no known duration.
///
/// The reference knows no access lines, which are the only ones that may count by less than their whole second.
pub fn test_duration(
    events: &[Occurrence],
    local_events: &[Occurrence],
    bound: Micros,
    (clock_skew, clock_error): (Micros, Micros),
) -> Option<Certainty> {
    let [events, local_events] = [events, local_events].map(|events| {
        Vec::from_iter(
            events
                .iter()
                .filter(|event| event.steps & DURATION_BIT != 0),
        )
    });
    let least = measure_least_duration(&events, clock_skew);
    if least >= bound {
        return Some(Certainty::Certain);
    }
    let is_queued = least > measure_least_duration(&local_events, Micros::MAX / 2);
    let has_several_nodes = events.iter().any(|event| event.node != events[0].node);
    let is_enclosed = match clock_error.abs() > clock_skew {
        true => clock_error < 0,
        false => {
            (local_events.iter()).any(|event| encloses_all(&local_events, event.node, &events))
        }
    };
    let skew = clock_skew * Micros::from(is_queued || has_several_nodes && !is_enclosed);
    let may_reach_bound = |first: &Occurrence, last: &Occurrence| {
        let error = clock_error * Micros::from(first.node != last.node);
        let most = measure_most_duration(first, last);
        let margin = match clock_error.abs() > clock_skew {
            true => error + skew,
            false => error.max(skew),
        };
        most + margin >= bound || clock_skew > 0 && is_queued && most + clock_skew >= bound
    };
    let is_unknown =
        local_events.len() < 2 && !local_events.iter().any(|event| event.states_duration);
    (is_unknown
        || (events.iter()).any(|first| events.iter().any(|last| may_reach_bound(first, last))))
    .then_some(Certainty::Possible)
}

/// The longest time from the start of what `first` reports to `last`.
fn measure_most_duration(first: &Occurrence, last: &Occurrence) -> Micros {
    match std::ptr::eq(first, last) {
        true => first.logged_duration,
        false => last.time + last.resolution - 1 - (first.time - first.logged_duration),
    }
}

/// Whether `events` lie within the `local_events` of `node`, or up to 10 ms outside them if no node's take longer.
fn encloses_all(local_events: &[&Occurrence], node: u32, events: &[&Occurrence]) -> bool {
    let measure_node = |events: &[&Occurrence], node: u32| {
        let own = events.iter().filter(|event| event.node == node);
        let pairs = own
            .clone()
            .flat_map(|first| own.clone().map(|last| measure_most_duration(first, last)));
        pairs.max().unwrap_or(0)
    };
    let length = measure_node(local_events, node) + MILLISECOND;
    let is_longest = events
        .iter()
        .all(|event| measure_node(events, event.node) <= length);
    let tolerance = 10 * MILLISECOND * Micros::from(is_longest);
    let own = local_events.iter().filter(|event| event.node == node);
    events.iter().all(|event| {
        let (start, end) = (
            event.time - event.logged_duration,
            event.time + event.resolution,
        );
        event.node == node
            || (own.clone()).any(|it| it.time - it.logged_duration <= start + tolerance)
                && (own.clone()).any(|it| it.time + it.resolution >= end - tolerance)
    })
}

/// The longest time that certainly lies between the start of what one of `events` reports and another.
fn measure_least_duration(events: &[&Occurrence], clock_skew: Micros) -> Micros {
    let mut duration = 0;
    for first in events {
        duration = duration.max(first.logged_duration);
        let start = first.time + first.resolution - 1 - first.logged_duration;
        for last in events {
            let skew = clock_skew * Micros::from(first.node != last.node);
            duration = duration.max(last.time - start - skew);
        }
    }
    duration
}

impl Expression {
    /// The mask of each step with `times`, and that of all steps of each `then`.
    pub fn list_reusable_steps(&self) -> Vec<u32> {
        match self {
            Expression::Sequence(Sequence { groups, .. }) => {
                let repeated = groups.iter().filter(|group| group.count > 1);
                let chained = groups.iter().map(|group| 1 << group.step).sum();
                (repeated.map(|group| 1 << group.step))
                    .chain((groups.len() > 1).then_some(chained))
                    .collect()
            }
            Expression::MinDuration(_) => Vec::new(),
            Expression::And(left, right)
            | Expression::AndNot(left, right)
            | Expression::Or(left, right) => {
                [left.list_reusable_steps(), right.list_reusable_steps()].concat()
            }
        }
    }

    pub fn tests_duration(&self) -> bool {
        match self {
            Expression::Sequence(_) => false,
            Expression::MinDuration(_) => true,
            Expression::And(left, right)
            | Expression::AndNot(left, right)
            | Expression::Or(left, right) => left.tests_duration() || right.tests_duration(),
        }
    }

    pub fn tests_spans(&self) -> bool {
        match self {
            Expression::Sequence(sequence) => (sequence.groups.iter())
                .any(|group| group.call.is_some() || !group.span_durations.is_empty()),
            Expression::MinDuration(_) => false,
            Expression::And(left, right)
            | Expression::AndNot(left, right)
            | Expression::Or(left, right) => left.tests_spans() || right.tests_spans(),
        }
    }

    /// `None` is no match, and orders below both certainties.
    pub fn evaluate(
        &self,
        events: &[Occurrence],
        assumptions: Assumptions<'_>,
    ) -> Option<Certainty> {
        let evaluate = |operand: &Expression| operand.evaluate(events, assumptions);
        match self {
            Expression::Sequence(sequence) => [Certainty::Certain, Certainty::Possible]
                .into_iter()
                .find(|&goal| {
                    Search {
                        sequence,
                        events,
                        goal,
                        clock_skew: assumptions.clock_skew,
                        spans: assumptions.spans,
                    }
                    .extend_choice(&mut Vec::new())
                }),
            Expression::MinDuration(duration) => {
                test_duration(events, events, *duration, (assumptions.clock_skew, 0))
            }
            Expression::And(left, right) => evaluate(left).min(evaluate(right)),
            Expression::Or(left, right) => evaluate(left).max(evaluate(right)),
            Expression::AndNot(left, right) => evaluate(left).min(match evaluate(right) {
                Some(Certainty::Certain) => None,
                Some(Certainty::Possible) => Some(Certainty::Possible),
                None => Some(assumptions.absence),
            }),
        }
    }
}

impl Sequence {
    /// The number of `then`s before `group`.
    fn get_rank(&self, group: usize) -> usize {
        (self.groups[1..=group].iter().filter(|it| it.call.is_none())).count()
    }

    /// Whether `limit` is on the events of `first_group` and `last_group`.
    fn is_limited(&self, limit: &Limit, first_group: usize, last_group: usize) -> bool {
        self.get_rank(limit.first_group) == self.get_rank(first_group)
            && self.get_rank(limit.last_group) == self.get_rank(last_group)
    }

    pub fn append(&mut self, other: Sequence) {
        let shift = self.groups.len();
        self.groups.extend(other.groups);
        self.limits
            .extend(other.limits.into_iter().map(|limit| Limit {
                first_group: limit.first_group + shift,
                last_group: limit.last_group + shift,
                ..limit
            }));
    }
}

/// A backtracking search for events that pass every test with the certainty `goal`.
struct Search<'a> {
    sequence: &'a Sequence,
    events: &'a [Occurrence],
    goal: Certainty,
    clock_skew: Micros,
    spans: Option<SpanBound<'a>>,
}

#[derive(Clone, Copy)]
struct Choice {
    group: usize,
    event: usize,
}

impl Search<'_> {
    fn extend_choice(&self, chosen: &mut Vec<Choice>) -> bool {
        let groups = self.sequence.groups.iter().enumerate();
        let mut slots = groups.flat_map(|(index, group)| std::iter::repeat_n(index, group.count));
        let Some(group) = slots.nth(chosen.len()) else {
            return self.is_long_enough(chosen)
                && (self.goal == Certainty::Certain || self.is_consistent(chosen));
        };
        // The events of one group are interchangeable, so only ascending choices are tried.
        let first_event = chosen
            .last()
            .filter(|last| last.group == group)
            .map_or(0, |last| last.event + 1);
        for event in first_event..self.events.len() {
            let next = Choice { group, event };
            let matches_step =
                self.events[event].steps & (1 << self.sequence.groups[group].step) != 0;
            if matches_step
                && self.has_span_duration(next)
                && chosen
                    .iter()
                    .all(|&earlier| self.passes_tests(earlier, next))
            {
                chosen.push(next);
                if self.extend_choice(chosen) {
                    return true;
                }
                chosen.pop();
            }
        }
        false
    }

    /// Whether the groups that are not adjacent can be in order, unless a file's order contradicts its timestamps.
    fn is_consistent(&self, chosen: &[Choice]) -> bool {
        let (mut has_inversion, mut is_ordered) = (false, true);
        for earlier in chosen {
            for later in chosen {
                let (first, second) = (&self.events[earlier.event], &self.events[later.event]);
                let skew = self.clock_skew * i64::from(first.node != second.node);
                let is_timely = second.time + second.resolution + skew > first.time;
                let is_one_file = first.stream == second.stream;
                let [rank, later_rank] =
                    [earlier, later].map(|it| self.sequence.get_rank(it.group));
                has_inversion |= later_rank == rank + 1 && is_one_file && !is_timely;
                is_ordered &= later_rank <= rank + 1
                    || match is_one_file {
                        true => first.position < second.position || first.time < second.time,
                        false => is_timely,
                    };
            }
        }
        has_inversion || is_ordered
    }

    /// The exclusive bounds of the true time of `later` minus that of `earlier`.
    fn bound_distance(&self, earlier: Choice, later: Choice) -> (Micros, Micros) {
        let (first, second) = (&self.events[earlier.event], &self.events[later.event]);
        let skew = self.clock_skew * i64::from(first.node != second.node);
        (
            second.time - (first.time + first.resolution) - skew,
            (second.time + second.resolution) - first.time + skew,
        )
    }

    /// Whether each `after` has a first and a last event that are far enough apart.
    fn is_long_enough(&self, chosen: &[Choice]) -> bool {
        let is_far = |limit: &Limit, first: Choice, last: Choice| {
            let (lowest, highest) = self.bound_distance(first, last);
            self.sequence.is_limited(limit, first.group, last.group)
                && first.event != last.event
                && match self.goal {
                    Certainty::Certain => lowest >= limit.duration,
                    Certainty::Possible => highest > limit.duration,
                }
        };
        (self.sequence.limits.iter().filter(|limit| limit.is_lower)).all(|limit| {
            (chosen.iter()).any(|&first| chosen.iter().any(|&last| is_far(limit, first, last)))
        })
    }

    fn has_span_duration(&self, choice: Choice) -> bool {
        let ranges = self.sequence.groups[choice.group].span_durations.iter();
        let range = ranges
            .cloned()
            .reduce(|left, right| *left.start().max(right.start())..=*left.end().min(right.end()));
        range.is_none_or(|range| {
            let spans = self.spans.expect("the sequence tests spans");
            spans.test_duration(&range, &self.events[choice.event]) >= Some(self.goal)
        })
    }

    /// The events of a caller are in one span.
    fn passes_call(&self, earlier: Choice, later: Choice) -> bool {
        let (first, second) = (&self.events[earlier.event], &self.events[later.event]);
        let next_group = self.sequence.groups.get(earlier.group + 1);
        match (next_group.and_then(|group| group.call), self.spans) {
            (Some(_), _) if later.group == earlier.group => {
                (first.node, first.ids.service, first.ids.span)
                    == (second.node, second.ids.service, second.ids.span)
            }
            (Some(call), spans) if later.group == earlier.group + 1 => {
                let spans = spans.expect("the sequence tests spans");
                spans.test_call(call, first, second) >= Some(self.goal)
            }
            _ => true,
        }
    }

    fn passes_tests(&self, earlier: Choice, later: Choice) -> bool {
        let (first, second) = (&self.events[earlier.event], &self.events[later.event]);
        let (lowest, highest) = self.bound_distance(earlier, later);
        let is_ordered = match self.goal {
            _ if first.stream == second.stream => first.position < second.position,
            Certainty::Certain => lowest >= 0,
            Certainty::Possible => highest > 0,
        };
        let is_within = |limit: &Limit| match self.goal {
            _ if limit.is_lower => true,
            _ if !self.sequence.is_limited(limit, earlier.group, later.group) => true,
            Certainty::Certain => -limit.duration <= lowest && highest <= limit.duration,
            Certainty::Possible => -limit.duration < highest && lowest < limit.duration,
        };
        earlier.event != later.event
            && (self.sequence.get_rank(later.group) != self.sequence.get_rank(earlier.group) + 1
                || is_ordered)
            && self.passes_call(earlier, later)
            && self.sequence.limits.iter().all(is_within)
    }
}
