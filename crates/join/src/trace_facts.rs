//! Answers the questions about a whole trace from the facts of its events.

use crate::clocks::{Clocks, TraceEvent};
use foldhash::HashSet;
use insitu_model::facts::EventFacts;
use insitu_model::timeline::{ErrorEvent, find_first_error};
use insitu_query::pattern::StepMask;
use insitu_query::{Micros, Resolution};
use std::cmp::Reverse;

/// The longest time between two of `events` on one node, or the longest duration that one states. Each event
/// comes with the duration that it states, or 0. May reorder `events`.
pub fn measure_duration(events: &mut [(TraceEvent, Micros)]) -> Micros {
    events.sort_unstable_by_key(|(event, _)| event.node);
    let nodes = events.chunk_by(|left, right| left.0.node == right.0.node);
    let stated_durations = events.iter().map(|(_, duration)| *duration);
    (nodes.map(measure_extent).chain(stated_durations)).fold(0, Micros::max)
}

/// A timestamp in whole seconds may stand for the end of its second, so it does not lengthen the time to a
/// precise one by the fraction that it lacks.
fn measure_extent(events: &[(TraceEvent, Micros)]) -> Micros {
    let find_range = |is_coarse: bool| {
        let events = events.iter().map(|(event, _)| event);
        let events = events.filter(|event| (event.resolution == Resolution::Second) == is_coarse);
        let first = events.clone().min_by_key(|event| event.time)?;
        Some((first, events.map(|event| event.time).max()?))
    };
    let ranges = [find_range(false), find_range(true)];
    let own_extents =
        (ranges.iter().flatten()).map(|(first, last_time)| last_time.saturating_sub(first.time));
    let mixed_extent = ranges[0].zip(ranges[1]).map(|(precise, coarse)| {
        (precise.1.saturating_sub(coarse.0.get_end())).max(coarse.1.saturating_sub(precise.0.time))
    });
    own_extents.chain(mixed_extent).fold(0, Micros::max)
}

/// The value of the latest event that has one and matches one of `steps`, or else of the first that has one.
pub(crate) fn find_group<'a>(
    events: &[(TraceEvent, EventFacts<'a>)],
    steps: StepMask,
) -> Option<&'a [u8]> {
    let values = (events.iter()).filter_map(|(event, facts)| Some((event, facts.value?)));
    let matching_values = values.clone().filter(|(event, _)| event.steps & steps != 0);
    let (_, value) = matching_values.max().or_else(|| values.min())?;
    Some(value)
}

/// The value of the error at which the trace's failure began.
pub(crate) fn find_error_group<'a>(
    events: &[(TraceEvent, EventFacts<'a>)],
    clocks: &Clocks,
) -> Option<&'a [u8]> {
    let convert_error = |(event, facts): &(TraceEvent, EventFacts<'a>)| {
        let spans = facts.error?;
        let error = ErrorEvent {
            time: (spans.proxy_duration)
                .map_or(event.time, |duration| duration.get_range(event.time).1),
            resolution: event.resolution,
            clock: clocks.get_node_clock(Some(event.node), event.time),
            node: event.node,
            stream: event.stream,
            position: event.position,
            span: spans.span,
            parent: spans.parent,
        };
        Some((
            error,
            spans.proxy_duration.map(|duration| duration.length),
            facts.value,
        ))
    };
    let mut errors = Vec::from_iter(events.iter().filter_map(convert_error));
    // A proxy's error is the caller of that of the next faster proxy, and the fastest of all other outermost errors.
    errors.sort_by_key(|(error, duration, _)| (Reverse(*duration), error.node, error.position));
    let failed_spans = HashSet::from_iter(errors.iter().filter_map(|entry| entry.0.span));
    let mut proxy_span = None;
    for ((error, duration, _), index) in errors.iter_mut().zip(0..) {
        error.parent = (error.parent.filter(|parent| failed_spans.contains(parent))).or(proxy_span);
        if duration.is_some() {
            error.span = Some(index);
            proxy_span = error.span;
        }
    }
    errors[find_first_error(&Vec::from_iter(errors.iter().map(|entry| entry.0)))?].2
}
