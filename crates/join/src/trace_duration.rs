//! Bounds the duration of a trace: from the first start to the last end of its events and of the work that they state.

use crate::clocks::{Clocks, TraceEvent};
use insitu_model::facts::NO_STATED_DURATION;
use insitu_model::timeline::MAX_ORDINARY_OVERHANG;
use insitu_query::time::MILLISECOND;
use insitu_query::{Dating, Micros, RequestTiming, Resolution};

/// Bounds on the duration of a trace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TraceDuration {
    pub min: Micros,
    pub max: Micros,
    /// At most `max`. It depends on the coordinator's measurements, so it decides only the certainty of a match.
    pub measured_max: Micros,
}

impl From<Micros> for TraceDuration {
    fn from(length: Micros) -> TraceDuration {
        TraceDuration {
            min: length,
            max: length,
            measured_max: length,
        }
    }
}

impl TraceDuration {
    pub(crate) const UNKNOWN: TraceDuration = TraceDuration {
        min: 0,
        max: Micros::MAX,
        measured_max: Micros::MAX,
    };
}

/// An event with its [`insitu_model::facts::EventFacts::duration`].
type TimedEvent = (TraceEvent, Micros);

/// The first and the last microsecond at which some events can have started, and ended.
#[derive(Clone, Copy)]
struct Extent {
    start: (Micros, Micros),
    end: (Micros, Micros),
    /// The longest duration that one of them states.
    stated: Micros,
    /// The greatest time from the first start to the last end.
    most: Micros,
}

impl Extent {
    fn new((event, stated): &TimedEvent) -> Extent {
        let stated = 0.max(*stated);
        let timestamp = TraceEvent {
            resolution: event.resolution.remove_request_timing(),
            ..*event
        };
        let add_delay = |least: Micros, most: Micros| {
            (
                timestamp.get_start().saturating_add(least),
                timestamp.get_end().saturating_add(most),
            )
        };
        let (least, most) = match get_dating(event) {
            Some(Dating::Start) => (stated, stated),
            Some(Dating::StartOrEnd) => (0, stated),
            Some(Dating::End) | None => (0, 0),
        };
        Extent {
            start: add_delay(least - stated, most - stated),
            end: add_delay(least, most),
            stated,
            most: stated,
        }
    }

    fn unite(self, other: Extent) -> Extent {
        let across = (self.end.1.saturating_sub(other.start.0))
            .max(other.end.1.saturating_sub(self.start.0));
        Extent {
            start: (
                self.start.0.min(other.start.0),
                self.start.1.min(other.start.1),
            ),
            end: (self.end.0.max(other.end.0), self.end.1.max(other.end.1)),
            stated: self.stated.max(other.stated),
            most: across.max(self.most).max(other.most),
        }
    }

    /// For a clock whose offset is within `low..=high`.
    fn subtract_offset(self, (low, high): (Micros, Micros)) -> Extent {
        let correct = |(first, last): (Micros, Micros)| {
            (first.saturating_sub(high), last.saturating_sub(low))
        };
        Extent {
            start: correct(self.start),
            end: correct(self.end),
            ..self
        }
    }

    fn get_least(&self) -> Micros {
        self.end.0.saturating_sub(self.start.1).max(self.stated)
    }

    /// Whether some of `other` can be during these events, if their clocks differ by up to `skew`.
    fn may_overlap(&self, other: &Extent, skew: Micros) -> bool {
        self.start.0 <= other.end.1.saturating_add(skew)
            && other.start.0 <= self.end.1.saturating_add(skew)
    }
}

fn get_dating(event: &TraceEvent) -> Option<Dating> {
    Some(event.resolution.get_request_timing()?.get_dating())
}

/// Whether the event is an access line whose timestamp does not place its request among the other events.
fn is_unplaced((event, _): &TimedEvent) -> bool {
    get_dating(event).is_some_and(|dating| dating != Dating::Start)
}

fn unite_all(extents: impl Iterator<Item = Extent>) -> Option<Extent> {
    extents.reduce(Extent::unite)
}

fn split_by_node(events: &[TimedEvent]) -> impl Iterator<Item = &[TimedEvent]> + Clone {
    events.chunk_by(|left, right| left.0.node == right.0.node)
}

/// Gives both readings to an event from a node of 0.4.0, which does not say whether its `stated` duration starts at its time.
pub(crate) fn assume_either_dating(event: TraceEvent, stated: Micros) -> TraceEvent {
    let timing = RequestTiming::new(
        Dating::StartOrEnd,
        event.resolution.is_whole_second(),
        stated,
    );
    match stated != NO_STATED_DURATION && event.resolution == event.resolution.get_unit() {
        true => TraceEvent {
            resolution: Resolution::Request(timing),
            ..event
        },
        false => event,
    }
}

/// May reorder `events`.
///
/// The lower bound holds under any error of `clocks`. The upper bound rests on the two assumptions of docs/promises.md
/// about enclosed work. Without them, each trace on two nodes or with an access line in whole seconds would be in doubt.
pub fn measure_duration(events: &mut [(TraceEvent, Micros)], clocks: &Clocks) -> TraceDuration {
    if let [] | [(_, NO_STATED_DURATION)] = events {
        return TraceDuration::UNKNOWN;
    }
    events.sort_unstable_by_key(|(event, _)| (event.node, event.stream));
    let duration = measure_sorted_events(events, clocks);
    match clocks.measure_own_steps(events.iter().map(|event| &event.0)) {
        0 => duration,
        step => {
            let stated = events.iter().map(|event| event.1).fold(0, Micros::max);
            let max = duration.max.saturating_add(step);
            TraceDuration {
                min: duration.min.saturating_sub(step).max(stated),
                ..max.into()
            }
        }
    }
}

/// Like [`measure_duration`], if no node's clock was stepped between two of its `events`.
fn measure_sorted_events(events: &[TimedEvent], clocks: &Clocks) -> TraceDuration {
    let local = split_by_node(events)
        .filter_map(|events| Some(unite_all(events.iter().map(Extent::new))?.get_least()))
        .fold(0, Micros::max);
    let has_several_nodes = events[0].0.node != events[events.len() - 1].0.node;
    let is_beyond_bound =
        has_several_nodes && clocks.is_beyond_bound(events.iter().map(|it| &it.0));
    let get_extent = |event: &TimedEvent| {
        let period = is_beyond_bound
            .then(|| clocks.get_offset(&event.0))
            .flatten();
        let offset = period.map_or(0, |it| it.get_least_offset());
        Extent::new(event).subtract_offset((offset, offset))
    };
    let (logged_max, skew) = bound_from_above(events, &get_extent, clocks.skew);
    let logged_max = logged_max.max(local);
    if !has_several_nodes {
        return TraceDuration {
            min: local,
            ..logged_max.into()
        };
    }
    let measured = events.iter().map(|event| {
        let period = clocks.get_offset(&event.0)?;
        Some(Extent::new(event).subtract_offset((period.low, period.high)))
    });
    let is_measured = measured.clone().all(|extent| extent.is_some());
    let measured = unite_all(measured.flatten());
    let (min, queued_max) = measure_between_nodes(events, clocks)
        .filter(|(min, _)| *min > local)
        .unwrap_or((local, local));
    let revealed = measured.map_or(0, |extent| extent.get_least());
    let max = (logged_max.saturating_add(skew))
        .max(queued_max)
        .max(revealed);
    let measured_max = measured.filter(|_| is_measured && !is_beyond_bound);
    TraceDuration {
        min,
        max,
        measured_max: measured_max.map_or(max, |extent| extent.most.max(logged_max).min(max)),
    }
}

/// The greatest duration by the logged times, and what the clocks' `skew` can add to it.
fn bound_from_above(
    events: &[TimedEvent],
    get_extent: &dyn Fn(&TimedEvent) -> Extent,
    skew: Micros,
) -> (Micros, Micros) {
    let bound_selected = |is_selected: &dyn Fn(&&TimedEvent) -> bool| {
        let nodes = split_by_node(events)
            .filter_map(|events| unite_all(events.iter().filter(is_selected).map(get_extent)));
        let all = unite_all(nodes.clone())?;
        let longest = nodes.clone().map(|node| node.most).fold(0, Micros::max);
        let encloses_all = |node: Extent| {
            let overhang = (node.start.0.saturating_sub(all.start.0))
                .max(all.end.1.saturating_sub(node.end.1));
            overhang == 0 || overhang <= MAX_ORDINARY_OVERHANG && node.most + MILLISECOND >= longest
        };
        Some((
            all,
            if nodes.clone().any(encloses_all) {
                0
            } else {
                skew
            },
        ))
    };
    let Some((all, all_skew)) = bound_selected(&|_| true) else {
        return (0, 0);
    };
    let access_lines = events.iter().filter(|event| is_unplaced(event));
    let Some(request) = access_lines.clone().max_by_key(|(_, stated)| *stated) else {
        return (all.most, all_skew);
    };
    let (length, others) = (0.max(request.1), bound_selected(&|it| !is_unplaced(it)));
    // A stated duration is often truncated to milliseconds.
    let encloses_others = all.get_least() <= length.saturating_add(MILLISECOND);
    let anchor = match others {
        Some((others, _)) if !encloses_others => others,
        _ => get_extent(request),
    };
    let has_one_clock = split_by_node(events).count() == 1;
    let is_anchored = (access_lines.clone())
        .all(|it| get_extent(it).may_overlap(&anchor, if has_one_clock { 0 } else { skew }));
    // Two lines of one access log are two requests, of which neither encloses the other.
    let has_two_requests = (access_lines.clone().zip(access_lines.clone().skip(1)))
        .any(|(left, right)| (left.0.node, left.0.stream) == (right.0.node, right.0.stream));
    let (most, others_skew) = others.map_or((0, 0), |(others, skew)| (others.most, skew));
    match () {
        () if !is_anchored || has_two_requests => (all.most, all_skew),
        () if encloses_others => (most.max(length), 0),
        () if others.is_none() => (all.most, all_skew),
        // Each request overlaps the other events, so it extends them by at most its duration.
        () => (all.most.min(most.saturating_add(length)), others_skew),
    }
}

/// The least and the greatest time from the first start to the last end, if those are on two nodes.
fn measure_between_nodes(events: &[TimedEvent], clocks: &Clocks) -> Option<(Micros, Micros)> {
    let first = events
        .iter()
        .min_by_key(|event| Extent::new(event).start.1)?;
    let last = (events.iter().max_by_key(|event| Extent::new(event).end.0))
        .filter(|last| last.0.node != first.0.node)?;
    let timestamps = [first, last].map(|(event, _)| TraceEvent {
        resolution: event.resolution.remove_request_timing(),
        ..*event
    });
    let (min, max) = clocks.bound_elapsed_time(&timestamps[0], &timestamps[1]);
    let added = (timestamps[0]
        .get_end()
        .saturating_sub(Extent::new(first).start.1))
    .saturating_add(
        Extent::new(last)
            .end
            .0
            .saturating_sub(timestamps[1].get_start()),
    );
    let logged_max = unite_all(events.iter().map(Extent::new))?.most;
    Some((
        min.saturating_add(added),
        max.saturating_add(added)
            .max(logged_max.saturating_add(clocks.skew)),
    ))
}
