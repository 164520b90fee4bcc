//! Tests the order and the distance of two events, given what is known of their clocks.

use crate::constraints::PairTest;
use insitu_model::record::{Certainty, ClockPeriod, SavedClock};
use insitu_model::timeline::NodeClock;
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use insitu_query::{Micros, Resolution};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What the evaluator knows of an event.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TraceEvent {
    pub time: Micros,
    /// An index into [`Clocks::offsets`].
    pub node: u32,
    pub stream: u32,
    /// Increases in file order within the stream.
    pub position: u64,
    pub steps: StepMask,
    pub resolution: Resolution,
    /// The event's trace is a request ID without a parent, which a pair on a missing node would replace.
    pub is_unpaired: bool,
}

impl TraceEvent {
    pub(crate) fn has_step(&self, step: usize) -> bool {
        self.steps >> step & 1 == 1
    }

    /// Among the events of a node, `position` orders those with equal results: the stream, and the queue in a journal.
    #[inline(always)]
    pub(crate) fn get_queue(&self) -> u64 {
        let socket = match self.resolution {
            Resolution::Queued(queue) => queue.get_socket(),
            _ => 0,
        };
        u64::from(self.stream) << u16::BITS | u64::from(socket)
    }

    /// The first microsecond that the timestamp can stand for.
    pub(crate) fn get_start(&self) -> Micros {
        self.time.saturating_sub(self.resolution.get_max_lead())
    }

    /// The last microsecond that the timestamp can stand for.
    pub(crate) fn get_end(&self) -> Micros {
        self.time
            .saturating_add(self.resolution.get_max_delay() - 1)
    }
}

/// A node's clock minus the query's reference clock, over time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClockOffset {
    /// Disjoint, and in ascending order. There is no measurement for the times between them.
    pub periods: Vec<OffsetPeriod>,
    /// The times between the steps that the node has recorded, in the order of true time, each with the sum of the earlier
    /// steps as its offset. They overlap if the clock was set back. Empty without a step.
    pub runs: Vec<OffsetPeriod>,
    /// When the node has seen its clock slewed fast, each with how far back and forward.
    pub slews: Vec<OffsetPeriod>,
}

/// The offset was within `low..=high` throughout `window`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OffsetPeriod {
    pub low: Micros,
    pub high: Micros,
    pub window: Window,
}

impl ClockOffset {
    pub fn new(periods: Vec<OffsetPeriod>) -> ClockOffset {
        ClockOffset {
            periods,
            ..ClockOffset::default()
        }
    }

    #[inline]
    pub fn has_own_changes(&self) -> bool {
        !self.runs.is_empty() || !self.slews.is_empty()
    }

    /// Bounds on how far the clock was slewed forward within `window`.
    fn bound_slews(&self, window: Window) -> (Micros, Micros) {
        let slews = self.slews.iter().filter(|it| it.window.overlaps(window));
        slews.fold((0, 0), |(low, high), slew| {
            let overlap = slew.window.intersect(window);
            let max_size = overlap.until.saturating_sub(overlap.since) / MAX_SLEW_DIVISOR;
            (
                slew.low.max(-max_size).saturating_add(low),
                slew.high.min(max_size).saturating_add(high),
            )
        })
    }

    #[inline]
    pub fn find_period(&self, time: Micros) -> Option<&OffsetPeriod> {
        self.periods
            .iter()
            .find(|period| period.window.contains(time))
    }

    /// Whether this is the coordinator's own clock. No measurement is exact.
    pub fn is_reference(&self) -> bool {
        matches!(
            self.periods[..],
            [OffsetPeriod {
                low: 0,
                high: 0,
                ..
            }]
        )
    }

    /// The periods that may hold at some of `times`, which are the first and the last time on the reference clock.
    fn list_periods_at(&self, times: (Micros, Micros)) -> impl Iterator<Item = &OffsetPeriod> {
        self.periods.iter().filter(move |period| {
            times.0.saturating_add(period.low) < period.window.until
                && times.1.saturating_add(period.high) >= period.window.since
        })
    }

    /// The indexes of the runs in which an event with the bounds `logged` can lie. A time that none has shown is from
    /// before the first.
    fn list_run_indexes(&self, logged: (Micros, Micros)) -> impl Iterator<Item = usize> + Clone {
        let has_event =
            move |run: &OffsetPeriod| logged.0 < run.window.until && run.window.since <= logged.1;
        let is_unshown = !self.runs.iter().any(has_event);
        (0..self.runs.len())
            .filter(move |&index| has_event(&self.runs[index]) || is_unshown && index == 0)
    }

    /// The period that contains `time`, or else the closest one.
    pub fn find_nearest_period(&self, time: Micros) -> Option<&OffsetPeriod> {
        let get_distance = |period: &&OffsetPeriod| {
            let window = period.window;
            time.abs_diff(time.min(window.until.saturating_sub(1)).max(window.since))
        };
        self.periods.iter().min_by_key(get_distance)
    }
}

impl From<&ClockOffset> for SavedClock {
    fn from(offset: &ClockOffset) -> SavedClock {
        let convert = |it: &OffsetPeriod| ClockPeriod::new(it.low, it.high, it.window);
        let lists = [&offset.periods, &offset.runs, &offset.slews];
        let [periods, runs, slews] = lists.map(|list| list.iter().map(convert).collect());
        SavedClock {
            periods,
            runs,
            slews,
        }
    }
}

impl OffsetPeriod {
    /// The offset of least magnitude that the measurement allows.
    pub fn get_least_offset(&self) -> Micros {
        0.min(self.high).max(self.low)
    }

    pub fn get_width(&self) -> Micros {
        self.high.saturating_sub(self.low)
    }

    /// How far the two intervals of offsets are apart, or 0 if they overlap.
    pub fn get_distance(&self, other: &OffsetPeriod) -> Micros {
        (self.low.max(other.low))
            .saturating_sub(self.high.min(other.high))
            .max(0)
    }

    /// The hull of the offsets and of the windows.
    pub fn unite(&self, other: &OffsetPeriod) -> OffsetPeriod {
        OffsetPeriod {
            low: self.low.min(other.low),
            high: self.high.max(other.high),
            window: self.window.unite(other.window),
        }
    }

    pub fn widen(&self, below: Micros, above: Micros) -> OffsetPeriod {
        OffsetPeriod {
            low: self.low.saturating_sub(below),
            high: self.high.saturating_add(above),
            window: self.window,
        }
    }
}

/// The least and the greatest offset of `periods`.
fn find_offset_range<'a>(
    periods: impl Iterator<Item = &'a OffsetPeriod>,
) -> Option<(Micros, Micros)> {
    (periods.map(|period| (period.low, period.high)))
        .reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)))
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Clocks {
    /// The bound on the difference between two nodes' clocks.
    pub skew: Micros,
    /// By node index. A node past the end has no measurement.
    pub offsets: Vec<Option<ClockOffset>>,
}

/// Exceeds the distance between any two timestamps of years 0 to 9999, and adding it to one cannot overflow.
const MAX_SKEW: Micros = 1 << 61;

/// The kernel slews a clock by less than one part in this many of the time that it shows.
const MAX_SLEW_DIVISOR: Micros = 8;

/// A ping makes no interval of offsets this wide. Only a step of a clock does.
const MIN_STEP_WIDTH: Micros = 1_000_000;

/// An event with its clock looked up, for a search that tests it several times.
#[derive(Clone, Copy, Default)]
pub(crate) struct ResolvedEvent {
    node: u32,
    queue: u64,
    position: u64,
    time: Micros,
    /// The first and the last microsecond that the timestamp can stand for.
    logged: (Micros, Micros),
    /// The same on the reference clock, if the node's offset was measured at that time.
    measured: Option<(Micros, Micros)>,
    /// See [`Clocks::spans_step`].
    is_near_step: bool,
    has_several_periods: bool,
    has_own_changes: bool,
}

/// Bounds on the true time from one event to another.
struct Elapsed {
    /// The range that a certain match must pass throughout. The true time may lie up to 1 µs beyond either end,
    /// because a timestamp stands for an interval, however short.
    worst: (Micros, Micros),
    /// The range that a possible match must pass somewhere in. It overlaps `worst`.
    ///
    /// A measurement's width depends on the coordinator, and the count must not. So the configured bound gives this
    /// range, unless the two clocks were measured beyond it.
    best: (Micros, Micros),
}

/// Whether a test passes under the best error, and under the worst.
#[derive(Clone, Copy)]
pub(crate) struct TestResult {
    pub is_possible: bool,
    pub is_certain: bool,
}

impl TestResult {
    pub fn get_certainty(self) -> Option<Certainty> {
        self.is_possible.then_some(if self.is_certain {
            Certainty::Certain
        } else {
            Certainty::Possible
        })
    }
}

impl Clocks {
    #[inline(always)]
    pub(crate) fn resolve_event(&self, event: &TraceEvent) -> ResolvedEvent {
        let TraceEvent {
            time,
            node,
            position,
            resolution,
            ..
        } = *event;
        let start = time.wrapping_sub(resolution.get_max_lead());
        let end = time.wrapping_add(resolution.get_max_delay() - 1);
        let (offset, node_offset) = (self.get_offset(event), self.get_node_offset(node));
        let measured = offset.map(|offset| {
            (
                start.wrapping_sub(offset.high),
                end.wrapping_sub(offset.low),
            )
        });
        ResolvedEvent {
            node,
            queue: event.get_queue(),
            position,
            time,
            logged: (start, end),
            measured,
            is_near_step: offset.is_some_and(|offset| self.spans_step(offset)),
            has_several_periods: node_offset.is_some_and(|offset| offset.periods.len() > 1),
            has_own_changes: node_offset.is_some_and(ClockOffset::has_own_changes),
        }
    }

    /// Whether `period` has the offsets from both sides of a step beyond the bound.
    #[inline(always)]
    fn spans_step(&self, period: &OffsetPeriod) -> bool {
        period.high.saturating_sub(period.low) > self.skew.saturating_mul(2).max(MIN_STEP_WIDTH)
    }

    #[inline(always)]
    pub(crate) fn test_pair(
        &self,
        test: PairTest,
        first: &TraceEvent,
        second: &TraceEvent,
    ) -> TestResult {
        self.test_resolved_pair(
            test,
            &self.resolve_event(first),
            &self.resolve_event(second),
        )
    }

    #[inline(always)]
    pub(crate) fn test_resolved_pair(
        &self,
        test: PairTest,
        first: &ResolvedEvent,
        second: &ResolvedEvent,
    ) -> TestResult {
        let Elapsed { worst, best } = self.get_elapsed(first, second);
        let (min, max, is_in_file_order) = match test.is_ordered {
            false => (-test.max_distance, test.max_distance, true),
            true if (first.node, first.queue) != (second.node, second.queue) => {
                (0, test.max_distance, true)
            }
            true => (
                -test.max_distance,
                test.max_distance,
                first.position < second.position,
            ),
        };
        TestResult {
            is_possible: is_in_file_order & (best.0 <= max) & (best.1 >= min),
            is_certain: is_in_file_order & (worst.0 > min) & (worst.1 < max),
        }
    }

    /// Whether `second` is at least `duration` later than `first`.
    pub(crate) fn test_delay(
        &self,
        duration: Micros,
        first: &TraceEvent,
        second: &TraceEvent,
    ) -> TestResult {
        let Elapsed { worst, best } =
            self.get_elapsed(&self.resolve_event(first), &self.resolve_event(second));
        TestResult {
            is_possible: best.1 >= duration,
            is_certain: worst.0 > duration,
        }
    }

    /// The least and the greatest time from `first` to `second`, by the bound unless their clocks were measured beyond it.
    pub(crate) fn bound_elapsed_time(
        &self,
        first: &TraceEvent,
        second: &TraceEvent,
    ) -> (Micros, Micros) {
        self.get_elapsed(&self.resolve_event(first), &self.resolve_event(second))
            .best
    }

    /// Whether the clocks of some of `events` were measured further apart than the bound, or stepped between them.
    pub(crate) fn is_beyond_bound<'a>(
        &self,
        events: impl Iterator<Item = &'a TraceEvent> + Clone,
    ) -> bool {
        let offsets = events.clone().filter_map(|event| self.get_offset(event));
        let has_step = offsets.clone().any(|offset| self.spans_step(offset))
            || self.measure_own_steps(events) > 0;
        let (low, high) = offsets.fold((Micros::MIN, Micros::MAX), |(low, high), offset| {
            (low.max(offset.low), high.min(offset.high))
        });
        has_step || low.saturating_sub(high) > self.skew
    }

    /// The most by which the steps and slews of one node's clock can change the time between two of its `events`.
    pub(crate) fn measure_own_steps<'a>(
        &self,
        events: impl Iterator<Item = &'a TraceEvent>,
    ) -> Micros {
        // By node: the hull of its events' times and of the offsets of their runs, and their number.
        let mut hulls = BTreeMap::<u32, (&ClockOffset, OffsetPeriod, usize)>::new();
        for event in events {
            let offset = self.get_node_offset(event.node);
            let Some(offset) = offset.filter(|offset| offset.has_own_changes()) else {
                continue;
            };
            let (since, until) = (event.get_start(), event.get_end());
            let indexes = offset.list_run_indexes((since, until));
            let (low, high) =
                find_offset_range(indexes.map(|index| &offset.runs[index])).unwrap_or((0, 0));
            let window = Window { since, until };
            let period = OffsetPeriod { low, high, window };
            let (_, hull, count) = hulls.entry(event.node).or_insert((offset, period, 0));
            (*hull, *count) = (hull.unite(&period), *count + 1);
        }
        let hulls = hulls.values().filter(|(.., count)| *count > 1);
        let widths = hulls.map(|(offset, hull, _)| {
            let (low, high) = offset.bound_slews(hull.window);
            hull.widen(-low, high).get_width().min(MAX_SKEW)
        });
        widths.max().unwrap_or(0)
    }

    /// Bounds on how far a node's clock was set or slewed forward from `first` to `second`, two of its events. They include 0, since
    /// a pause of the machine can look like a step.
    #[cold]
    fn bound_own_steps(&self, first: &ResolvedEvent, second: &ResolvedEvent) -> (Micros, Micros) {
        let Some(offset) = self.get_node_offset(first.node) else {
            return (0, 0);
        };
        let file_order =
            (first.queue == second.queue).then(|| first.position.cmp(&second.position));
        let mut bounds = (0, 0);
        for from in offset.list_run_indexes(first.logged) {
            for to in offset.list_run_indexes(second.logged) {
                if file_order.is_none_or(|order| order == from.cmp(&to)) {
                    let size = offset.runs[to].low.saturating_sub(offset.runs[from].low);
                    bounds = (bounds.0.min(size), bounds.1.max(size));
                }
            }
        }
        let (low, high) = offset.bound_slews(Window {
            since: first.logged.0.min(second.logged.0),
            until: first.logged.1.max(second.logged.1),
        });
        let (low, high) = match first.time <= second.time {
            true => (low, high),
            false => (-high, -low),
        };
        (bounds.0.saturating_add(low), bounds.1.saturating_add(high))
    }

    /// Whether some clock was measured further behind the reference clock than the bound.
    pub fn has_lagging_clock(&self) -> bool {
        let mut periods = (self.offsets.iter().flatten()).flat_map(|offset| &offset.periods);
        periods.any(|period| self.get_lag(period) > 0)
    }

    /// The event's time, plus what its clock was behind the reference clock if that exceeds the bound.
    pub(crate) fn add_lag(&self, event: &TraceEvent) -> Micros {
        let period = self.find_nearest_period(event.node, event.time);
        (event.time).saturating_add(period.map_or(0, |period| self.get_lag(period)))
    }

    fn get_lag(&self, period: &OffsetPeriod) -> Micros {
        let lag = period.high.saturating_neg();
        if lag > self.skew { lag } else { 0 }
    }

    fn find_nearest_period(&self, node: u32, time: Micros) -> Option<&OffsetPeriod> {
        self.get_node_offset(node)?.find_nearest_period(time)
    }

    #[inline(always)]
    fn get_node_offset(&self, node: u32) -> Option<&ClockOffset> {
        self.offsets.get(node as usize)?.as_ref()
    }

    /// The largest difference between two clocks that any test allows for.
    pub(crate) fn get_max_skew(&self) -> Micros {
        let offsets = self
            .offsets
            .iter()
            .flatten()
            .flat_map(|offset| &offset.periods);
        let (high, low) = (
            offsets.clone().map(|offset| offset.high).max(),
            offsets.map(|offset| offset.low).min(),
        );
        self.skew
            .max(high.unwrap_or(0).saturating_sub(low.unwrap_or(0)))
    }

    /// Only a malformed timestamp or offset makes the arithmetic wrap.
    #[inline(always)]
    fn get_elapsed(&self, first: &ResolvedEvent, second: &ResolvedEvent) -> Elapsed {
        let subtract = |to: (Micros, Micros), from: (Micros, Micros)| {
            (to.0.wrapping_sub(from.1), to.1.wrapping_sub(from.0))
        };
        let logged = subtract(second.logged, first.logged);
        let is_one_node = first.node == second.node;
        let skew = self.skew.min(MAX_SKEW);
        let error = match is_one_node {
            true if first.has_own_changes => self.bound_own_steps(first, second),
            true => (0, 0),
            false => (-skew, skew),
        };
        let bounded = subtract(logged, error);
        let (Some(from), Some(to), false) = (first.measured, second.measured, is_one_node) else {
            return Elapsed {
                worst: bounded,
                best: bounded,
            };
        };
        let mut worst = subtract(to, from);
        let is_beyond_bound = (worst.0.wrapping_sub(logged.0) > skew)
            | (logged.1.wrapping_sub(worst.1) > skew)
            | first.is_near_step
            | second.is_near_step;
        if first.has_several_periods | second.has_several_periods {
            worst = subtract(worst, self.bound_reference_step(first, second));
        }
        let best = match is_beyond_bound {
            true => (worst.0.min(bounded.0), worst.1.max(bounded.1)),
            false => bounded,
        };
        Elapsed { worst, best }
    }

    /// Bounds on how far the reference clock was set forward from `first` to `second`. They include 0.
    ///
    /// Such a step changes every offset alike, and so do equal steps of all other clocks. A change that only one of
    /// two measured nodes shows is that node's own.
    fn bound_reference_step(
        &self,
        first: &ResolvedEvent,
        second: &ResolvedEvent,
    ) -> (Micros, Micros) {
        let first_change = (self.find_offset_change(first, second))
            .map(|(low, high)| (high.saturating_neg(), low.saturating_neg()));
        match (first_change, self.find_offset_change(second, first)) {
            (Some(left), Some(right)) => (left.0.max(right.0), left.1.min(right.1)),
            (Some(change), None) | (None, Some(change))
                if change != (0, 0) && !self.has_steady_offset([first, second], change) =>
            {
                change
            }
            _ => (0, 0),
        }
    }

    /// How far below and above its offset at `event` the same node's offset may be at the time of `other`. `None` for
    /// the reference clock, and without a measurement.
    fn find_offset_change(
        &self,
        event: &ResolvedEvent,
        other: &ResolvedEvent,
    ) -> Option<(Micros, Micros)> {
        let offset = (self.get_node_offset(event.node)).filter(|offset| !offset.is_reference())?;
        let own = offset.find_period(event.time)?;
        let (low, high) = find_offset_range(offset.list_periods_at(other.measured?))?;
        Some((
            low.saturating_sub(own.low).min(0),
            high.saturating_sub(own.high).max(0),
        ))
    }

    /// Whether some node was measured at the times of `events`, and its offset never varies by half of `change`.
    #[cold]
    fn has_steady_offset(&self, events: [&ResolvedEvent; 2], change: (Micros, Micros)) -> bool {
        self.offsets.iter().flatten().any(|offset| {
            let mut times = events.iter().filter_map(|event| event.measured);
            !offset.is_reference()
                && find_offset_range(offset.periods.iter()).is_some_and(|(low, high)| {
                    high.saturating_sub(low) < change.1.saturating_sub(change.0) / 2
                })
                && times.all(|times| offset.list_periods_at(times).next().is_some())
        })
    }

    /// What a timeline knows of the clock of `node` at `time`.
    pub fn get_node_clock(&self, node: Option<u32>, time: Micros) -> NodeClock {
        let period = node.and_then(|node| self.find_nearest_period(node, time));
        let is_covered = period.is_some_and(|period| period.window.contains(time));
        NodeClock::new(
            period.map(|period| (period.low, period.high)),
            is_covered,
            self.skew,
        )
    }

    #[inline]
    pub(crate) fn get_offset(&self, event: &TraceEvent) -> Option<&OffsetPeriod> {
        self.offsets
            .get(event.node as usize)?
            .as_ref()?
            .find_period(event.time)
    }
}
