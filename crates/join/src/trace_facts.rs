//! Answers the questions about a whole trace from the facts of its events.

use crate::clocks::{Clocks, TraceEvent};
use foldhash::HashMap;
use insitu_model::facts::{EventFacts, NO_STATED_DURATION};
use insitu_model::store::{TupleRun, get_log_id};
use insitu_query::Micros;
use insitu_query::pattern::StepMask;
use std::cmp::Reverse;

/// Bounds on the duration of a trace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TraceDuration {
    pub min: Micros,
    pub max: Micros,
}

impl From<Micros> for TraceDuration {
    fn from(length: Micros) -> TraceDuration {
        TraceDuration {
            min: length,
            max: length,
        }
    }
}

/// Bounds the longest time between two of `events`, or the longest duration that one states. Each event comes with its
/// [`EventFacts::duration`]. May reorder `events`.
///
/// The lower bound holds under any error of `clocks`. The upper bound takes the times of different nodes as logged,
/// unless the bound or a measurement proves more. Otherwise each trace on two nodes would be in doubt.
pub fn measure_duration(events: &mut [(TraceEvent, Micros)], clocks: &Clocks) -> TraceDuration {
    if let [] | [(_, NO_STATED_DURATION)] = events {
        return TraceDuration {
            min: 0,
            max: Micros::MAX,
        };
    }
    events.sort_unstable_by_key(|(event, _)| (event.node, event.stream));
    let stated = events
        .iter()
        .map(|(_, duration)| *duration)
        .fold(0, Micros::max);
    let nodes = events.chunk_by(|left, right| left.0.node == right.0.node);
    let local = (nodes.map(|events| measure_least(events.iter().map(get_bounds))))
        .fold(stated, Micros::max);
    let streams = events
        .chunk_by(|left, right| (left.0.node, left.0.stream) == (right.0.node, right.0.stream));
    let max = (streams.map(|events| measure_most(events.iter().map(get_bounds))))
        .fold(local, Micros::max);

    let has_several_nodes = events[0].0.node != events[events.len() - 1].0.node;
    let is_beyond_bound =
        has_several_nodes && clocks.is_beyond_bound(events.iter().map(|it| &it.0));
    let get_times = |event: &(TraceEvent, Micros)| {
        let period = is_beyond_bound
            .then(|| clocks.get_offset(&event.0))
            .flatten();
        let (offset, (start, end)) = (
            period.map_or(0, |it| it.get_least_offset()),
            get_bounds(event),
        );
        (start.saturating_sub(offset), end.saturating_sub(offset))
    };
    // An access line in whole seconds states the duration of the other files' events.
    let is_access_line = |(event, stated): &(TraceEvent, Micros)| {
        event.resolution.is_whole_second() && *stated != NO_STATED_DURATION
    };
    let others = events.iter().filter(|event| !is_access_line(event));
    let max = (max.max(measure_most(others.map(get_times))))
        .max(measure_least(events.iter().map(get_times)));
    if !has_several_nodes {
        return TraceDuration { min: local, max };
    }
    let measured = events.iter().filter_map(|event| {
        let (period, (start, end)) = (clocks.get_offset(&event.0)?, get_bounds(event));
        Some((
            start.saturating_sub(period.high),
            end.saturating_sub(period.low),
        ))
    });
    let between_nodes =
        measure_between_nodes(events, clocks).filter(|duration| duration.min > local);
    let proven = between_nodes.unwrap_or(local.into());
    TraceDuration {
        min: proven.min,
        max: proven.max.max(max).max(measure_least(measured)),
    }
}

/// The first and the last microsecond that the event's timestamp can stand for.
fn get_bounds((event, _): &(TraceEvent, Micros)) -> (Micros, Micros) {
    (event.get_start(), event.get_end())
}

/// The least time from the first to the last of the events with the bounds `times`.
fn measure_least(times: impl Iterator<Item = (Micros, Micros)>) -> Micros {
    let inner = times.reduce(|left, right| (left.0.max(right.0), left.1.min(right.1)));
    inner.map_or(0, |(last_start, first_end)| {
        last_start.saturating_sub(first_end)
    })
}

/// The greatest such time.
fn measure_most(mut times: impl Iterator<Item = (Micros, Micros)>) -> Micros {
    let unite = |left: (Micros, Micros), right: (Micros, Micros)| {
        (left.0.min(right.0), left.1.max(right.1))
    };
    let first_two = times.next().zip(times.next());
    let outer = first_two.map(|(first, second)| times.fold(unite(first, second), unite));
    outer.map_or(0, |(start, end)| end.saturating_sub(start))
}

fn measure_between_nodes(
    events: &[(TraceEvent, Micros)],
    clocks: &Clocks,
) -> Option<TraceDuration> {
    let events = events.iter().map(|(event, _)| event);
    let first = events.clone().min_by_key(|event| event.get_end())?;
    let last = (events.clone().max_by_key(|event| event.get_start()))
        .filter(|last| last.node != first.node)?;
    let (min, max) = clocks.bound_elapsed_time(first, last);
    let start = events.clone().map(TraceEvent::get_start).min()?;
    let end = events.map(TraceEvent::get_end).max()?;
    let logged_max = end.saturating_sub(start).saturating_add(clocks.skew);
    Some(TraceDuration {
        min,
        max: max.max(logged_max),
    })
}

/// The value of the latest event that has one and matches one of `steps`, or else of the first that has one. Events
/// with equal timestamps are in the order of their nodes, their logs and their lines.
pub(crate) fn find_group<'a>(
    events: &[(TraceEvent, EventFacts<'a>)],
    steps: StepMask,
) -> Option<&'a [u8]> {
    let values = (events.iter()).filter_map(|(event, facts)| Some((event, facts.value?)));
    let matching_values = values.clone().filter(|(event, _)| event.steps & steps != 0);
    // Among the streams of one log, an older one has a higher ID.
    let get_order = |(event, _): &(&TraceEvent, &[u8])| {
        let log = (event.node, get_log_id(event.stream));
        (event.time, log, Reverse(event.stream), event.position)
    };
    let (_, value) =
        (matching_values.max_by_key(get_order)).or_else(|| values.min_by_key(get_order))?;
    Some(value)
}

/// `run` with only those group values that [`find_group`] may choose for `steps`: one for each trace.
pub fn retain_candidate_groups(run: &TupleRun, steps: StepMask) -> TupleRun {
    let mut candidates: HashMap<u64, usize> = HashMap::default();
    let is_matching = |index: usize| run.tuples[index].steps & steps != 0;
    for (index, tuple) in run.tuples.iter().enumerate() {
        if run.groups[index].is_some() {
            let best = candidates.entry(tuple.fingerprint).or_insert(index);
            let is_later = tuple.time >= run.tuples[*best].time;
            let is_better = match is_matching(*best) {
                true => is_matching(index) && is_later,
                false => is_matching(index) || !is_later,
            };
            if is_better {
                *best = index;
            }
        }
    }
    let mut groups = vec![None; run.groups.len()];
    for index in candidates.into_values() {
        groups[index].clone_from(&run.groups[index]);
    }
    TupleRun {
        tuples: run.tuples.clone(),
        groups,
        ..*run
    }
}

/// What the errors of a trace say of its group.
pub(crate) enum ErrorGroup<'a> {
    /// The value of the error at which the failure began. `None` if that has none, or if there is no error.
    Value(Option<&'a [u8]>),
    /// It depends on the trace's other events.
    NeedsTimeline,
}

/// Errors with different values do not decide the group, since the request may have recovered from some of them.
pub(crate) fn find_error_group<'a>(events: &[(TraceEvent, EventFacts<'a>)]) -> ErrorGroup<'a> {
    let errors = events.iter().filter(|(_, facts)| facts.error.is_some());
    let mut values = errors.map(|(_, facts)| facts.value);
    let first = values.next().flatten();
    match values.all(|value| value == first) {
        true => ErrorGroup::Value(first),
        false => ErrorGroup::NeedsTimeline,
    }
}
