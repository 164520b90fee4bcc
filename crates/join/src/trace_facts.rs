//! Answers the questions about a whole trace from the facts of its events.

use crate::clocks::{Clocks, TraceEvent};
use foldhash::HashMap;
use insitu_model::facts::EventFacts;
use insitu_model::store::{TupleRun, get_log_id};
use insitu_query::pattern::StepMask;
use insitu_query::{Micros, Resolution};
use std::cmp::Reverse;

/// Bounds on the duration of a trace. They differ only if it depends on two clocks.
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

/// The longest time between two of `events` on one node, or the longest duration that one states. The time between two
/// nodes replaces it if no error of `clocks` makes that shorter. Each event comes with the duration that it states, or 0.
/// May reorder `events`.
pub fn measure_duration(events: &mut [(TraceEvent, Micros)], clocks: &Clocks) -> TraceDuration {
    events.sort_unstable_by_key(|(event, _)| event.node);
    let nodes = events.chunk_by(|left, right| left.0.node == right.0.node);
    let stated_durations = events.iter().map(|(_, duration)| *duration);
    let local = (nodes.map(measure_extent).chain(stated_durations)).fold(0, Micros::max);
    let between_nodes = measure_between_nodes(events, clocks);
    (between_nodes.filter(|duration| duration.min > local)).unwrap_or(local.into())
}

fn measure_between_nodes(
    events: &[(TraceEvent, Micros)],
    clocks: &Clocks,
) -> Option<TraceDuration> {
    let events = events.iter().map(|(event, _)| event);
    let first = events.clone().min_by_key(|event| event.get_end())?;
    let last =
        (events.clone().max_by_key(|event| event.time)).filter(|last| last.node != first.node)?;
    let (min, max) = clocks.bound_elapsed_time(first, last);
    let start = events.clone().map(|event| event.time).min()?;
    let end = events.map(TraceEvent::get_end).max()?;
    let logged_max = end.saturating_sub(start).saturating_add(clocks.skew);
    Some(TraceDuration {
        min,
        max: max.max(logged_max),
    })
}

/// A timestamp in whole seconds may stand for the end of its second, so it does not lengthen the time to a
/// precise one by the fraction that it lacks.
fn measure_extent(events: &[(TraceEvent, Micros)]) -> Micros {
    let find_range = |is_coarse: bool| {
        let events = events.iter().map(|(event, _)| event);
        let events = events.filter(|event| event.resolution.is_whole_second() == is_coarse);
        let first = events.clone().min_by_key(|event| event.time)?;
        Some((first, events.map(|event| event.time).max()?))
    };
    let ranges = [find_range(false), find_range(true)];
    let own_extents =
        (ranges.iter().flatten()).map(|(first, last_time)| last_time.saturating_sub(first.time));
    let mixed_extent = ranges[0].zip(ranges[1]).map(|(precise, coarse)| {
        let coarse_end = coarse
            .0
            .time
            .saturating_add(Resolution::Second.as_micros() - 1);
        (precise.1.saturating_sub(coarse_end)).max(coarse.1.saturating_sub(precise.0.time))
    });
    own_extents.chain(mixed_extent).fold(0, Micros::max)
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
