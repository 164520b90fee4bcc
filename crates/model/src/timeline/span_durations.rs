//! Bounds each span's duration by its logged times. The shifts of a timeline take no part.

use super::clocks::EventTime;
use super::spans::SpanTree;
use super::{GetClock, OutlineEvent};
use insitu_query::Micros;

/// The least and the greatest value.
type Bounds = (Micros, Micros);

/// A span runs from its first event, or that of a logged descendant, to its last event.
#[derive(Clone, Copy, Debug, Default)]
pub struct SpanDuration {
    /// By the logged times and the skew bound, so that it does not depend on the coordinator's measurements.
    pub possible: Bounds,
    /// By the measured clocks, or else `possible`.
    pub measured: Bounds,
    /// The least duration of the span's own events.
    pub own_min: Micros,
}

/// The times of some events. Each is by the nodes' clocks, unless it is measured.
#[derive(Clone, Copy)]
struct Extent {
    start: Bounds,
    end: Bounds,
    /// The start and the end by the reference clock, if all the events' clocks were measured.
    measured: Option<(Bounds, Bounds)>,
    /// `None` for several.
    node: Option<u32>,
    skew: Micros,
    /// Of the events of one span.
    length: Bounds,
}

fn get_min(left: Bounds, right: Bounds) -> Bounds {
    (left.0.min(right.0), left.1.min(right.1))
}

fn get_max(left: Bounds, right: Bounds) -> Bounds {
    (left.0.max(right.0), left.1.max(right.1))
}

fn subtract(end: Bounds, start: Bounds) -> Bounds {
    (end.0.saturating_sub(start.1), end.1.saturating_sub(start.0))
}

impl Extent {
    fn new(line: &OutlineEvent, get_clock: GetClock<'_>) -> Extent {
        let clock = get_clock(line.node, line.time);
        let (start, end) = EventTime::bound_range(line, clock);
        let stated = line.duration.map_or(0, |duration| duration.length);
        Extent {
            start: start.logged,
            end: end.logged,
            measured: start.measured.zip(end.measured),
            node: Some(line.node),
            skew: clock.skew,
            length: (stated, stated),
        }
    }

    fn unite(self, other: Extent) -> Extent {
        let (start, end) = (
            get_min(self.start, other.start),
            get_max(self.end, other.end),
        );
        let measured = self.measured.zip(other.measured);
        Extent {
            start,
            end,
            measured: measured
                .map(|(own, other)| (get_min(own.0, other.0), get_max(own.1, other.1))),
            node: self.node.filter(|_| self.node == other.node),
            skew: self.skew,
            length: get_max(get_max(self.length, other.length), subtract(end, start)),
        }
    }

    /// How long this span lasts from the start of `child`, whose descendants have the events `subtree` with it: by the
    /// logged times, and by the measured ones.
    ///
    /// A child that is logged within the span, and is no longer than it, is taken to be within it. Otherwise each span
    /// with a call to another node would be in doubt.
    fn bound_from_child(&self, child: &Extent, subtree: &Extent) -> (Bounds, Bounds) {
        let skew = if subtree.node == self.node {
            0
        } else {
            self.skew
        };
        let (least, most) = subtract(self.end, subtree.start);
        let lead = subtract(self.start, subtree.start).0;
        let is_asynchronous = subtract(child.end, self.end).0 > skew;
        let is_longer = child.length.0 > self.length.1 && !is_asynchronous;
        let max = match (lead > 0, is_longer) {
            (true, _) if is_longer || lead > self.length.1 => most.saturating_add(skew),
            (true, _) => most,
            (false, true) => child.length.1,
            (false, false) => 0,
        };
        let logged = (least.saturating_sub(skew), max);
        let Some(((start, end), (child_start, _))) =
            (self.measured.zip(subtree.measured)).filter(|_| subtree.node != self.node)
        else {
            return (logged, logged);
        };
        let (least, most) = subtract(end, child_start);
        let most = if child_start.1 < start.0 {
            most
        } else {
            most.min(max)
        };
        (logged, (least, most))
    }

    /// The longest that a child can be, if this span has events on both sides of its only one.
    fn bound_child(&self, child: &Extent) -> Option<Micros> {
        (self.start.0..=self.end.1)
            .contains(&child.start.0)
            .then_some(self.length.1)
    }
}

/// By span. `top_down` has all spans, each after its parent.
pub(super) fn bound_durations(
    lines: &[OutlineEvent],
    tree: &SpanTree,
    top_down: &[usize],
    get_clock: GetClock<'_>,
) -> Vec<SpanDuration> {
    let mut extents: Vec<Extent> = Vec::with_capacity(tree.spans.len());
    for (line, &span) in lines.iter().zip(&tree.line_spans) {
        let extent = Extent::new(line, get_clock);
        match extents.get_mut(span) {
            Some(known) => *known = known.unite(extent),
            None => extents.push(extent),
        }
    }
    let mut durations = Vec::from_iter(extents.iter().map(|extent| SpanDuration {
        possible: extent.length,
        measured: extent.length,
        own_min: extent.length.0,
    }));
    let mut subtrees = extents.clone();
    for &index in top_down.iter().rev() {
        let (span, duration) = (&tree.spans[index], &mut durations[index]);
        let parent = span.get_logged_parent();
        if span.has_guessed_lines {
            (duration.possible, duration.measured) = ((0, Micros::MAX), (0, Micros::MAX));
        } else if !span.has_duration {
            let parent = parent.filter(|parent| tree.spans[*parent].has_duration);
            let max = parent.and_then(|parent| extents[parent].bound_child(&extents[index]));
            duration.possible = (0, max.unwrap_or(Micros::MAX));
            duration.measured = (0, Micros::MAX);
        } else if duration.measured.0 > duration.possible.1
            || duration.measured.1 < duration.possible.0
        {
            duration.possible = duration.measured;
        }
        if let Some(parent) = parent {
            let (logged, measured) =
                extents[parent].bound_from_child(&extents[index], &subtrees[index]);
            let duration = &mut durations[parent];
            duration.possible = get_max(duration.possible, (logged.0, logged.0.max(logged.1)));
            duration.measured =
                get_max(duration.measured, (measured.0, measured.0.max(measured.1)));
            subtrees[parent] = subtrees[parent].unite(subtrees[index]);
        }
    }
    durations
}
