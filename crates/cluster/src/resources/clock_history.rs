//! The measured offsets of the peers' clocks over time.
//!
//! [`ClockSamples`] turns the latest pings into periods. Older periods are kept as segments, which only ever widen.

use super::clock_movement::{ClockReading, MIN_JUMP};
use super::clock_samples::{ClockSamples, DRIFT_MARGIN, PingTimes, VALIDITY};
use super::clock_steps::ClockSteps;
use crate::state_file::{decode_state_file, write_state_file};
use insitu_join::{ClockOffset, OffsetPeriod};
use insitu_protocol::ClockMovement;
use insitu_query::Micros;
use insitu_query::time::Window;
use insitu_trust::{Inventory, TrustError};
use std::collections::BTreeMap;
use std::path::Path;

const MAX_SEGMENTS_PER_PEER: usize = 128;
/// Every node's first reply carries its periods.
const MAX_PERIODS: usize = 6;
/// Adjacent periods become one if that widens neither's interval by more than this, or by more than a quarter.
const MAX_MERGE_WIDENING: Micros = 2_000;
/// The same for segments.
const MAX_SEGMENT_WIDENING: Micros = 300;
/// An interval of offsets that is wider can hold both sides of a step.
const MAX_PING_WIDTH: Micros = 100_000;
const FILE_NAME: &str = "clock-offsets-v1";
const LAST_OFFSETS_FILE_NAME: &str = "clock-last-offsets-v1";

/// The name of `peer` in the history of `own_node`. An offset holds between two machines, so it has both addresses.
pub(crate) fn build_peer_key(inventory: &Inventory, own_node: &str, peer: &str) -> String {
    let get_address = |name| inventory.find_node(name).map_or("", |node| &node.address);
    format!("{peer} {} {}", get_address(peer), get_address(own_node))
}

/// This node's clock minus each peer's, by [`build_peer_key`].
#[derive(Clone, Debug, Default)]
pub(crate) struct ClockHistory {
    /// In the order of true time, until the oldest of `samples`.
    segments: BTreeMap<String, Vec<Segment>>,
    samples: BTreeMap<String, ClockSamples>,
    /// The last offsets of the previous process, with the peer's movement at that time, until the peer answers again.
    saved_offsets: BTreeMap<String, (OffsetPeriod, ClockMovement)>,
}

/// Its window reaches [`VALIDITY`] beyond its first and its last ping, so it overlaps its neighbours'.
type Segment = OffsetPeriod;

/// What a caller states about the clocks on a query's route.
pub(crate) struct CallerClock<'a> {
    pub offset: &'a ClockOffset,
    pub movement: Option<ClockMovement>,
    /// See [`insitu_protocol::Start::reference_changes`].
    pub reference_changes: &'a [OffsetPeriod],
}

impl ClockHistory {
    /// If the peer's clock was steady since its last pong, this also corrects `own_steps`.
    pub fn add_sample(&mut self, peer: &str, ping: &PingTimes, own_steps: &mut ClockSteps) {
        let samples = self.samples.entry(peer.into()).or_default();
        let bound_change = |earlier: OffsetPeriod, earlier_movement: Option<ClockMovement>| {
            let movement = ping.peer_movement?.subtract(earlier_movement?)?.get_total();
            let later = ping.bound_offset()?.widen(movement, movement);
            Some(OffsetPeriod {
                low: later.low.saturating_sub(earlier.high),
                high: later.high.saturating_sub(earlier.low),
                window: earlier.window.unite(later.window),
            })
        };
        if let Some((offset, reading, peer_movement)) = samples.get_last_offset()
            && let Some(change) = bound_change(offset, peer_movement)
        {
            own_steps.discard_pause(reading, &change);
        }
        if let Some((offset, peer_movement)) = self.saved_offsets.remove(peer)
            && let Some(change) = bound_change(offset, Some(peer_movement))
        {
            own_steps.add_reboot_step(&change);
        }
        let segments = self.segments.entry(peer.into()).or_default();
        add_segments(segments, samples.add_sample(ping));
    }

    /// Whether `peer` has ever answered a ping of an agent with this state directory.
    pub fn has_peer(&self, peer: &str) -> bool {
        self.segments.contains_key(peer)
    }

    /// The width of the best recent interval of the offset to `peer`, or the maximum if there is none.
    pub fn get_uncertainty(&self, peer: &str) -> Micros {
        let min_width = (self.samples.get(peer)).and_then(ClockSamples::find_min_width);
        min_width.unwrap_or(Micros::MAX)
    }

    fn list_segments(
        &self,
        peer: &str,
        now: ClockReading,
        peer_movement: Option<ClockMovement>,
    ) -> Vec<Segment> {
        let mut segments = self.segments.get(peer).cloned().unwrap_or_default();
        if let Some(samples) = self.samples.get(peer) {
            add_segments(&mut segments, samples.list_periods(now, peer_movement));
        }
        segments
    }

    /// Turns the offset of `peer`, the caller, to some reference clock into this node's. The result holds wherever both
    /// the given offset and this history do.
    pub fn compose(
        &self,
        peer: &str,
        caller: &CallerClock<'_>,
        own_steps: &ClockSteps,
    ) -> Option<ClockOffset> {
        let peer_offset = caller.offset;
        let window = peer_offset
            .periods
            .first()?
            .window
            .unite(peer_offset.periods.last()?.window);
        let segments = self.list_segments(peer, own_steps.get_reading(), caller.movement);
        let is_needed = |segment: &Segment| {
            (segment.window).overlaps(window.unite(shift_window(window, segment)))
        };
        let mut periods = Vec::new();
        for own in list_periods(&segments, is_needed) {
            let convert_period = |other: &OffsetPeriod| {
                let mut shifted = shift_window(other.window, &own);
                // The outer bounds may be those of the query, which apply to every clock as it is.
                if other.window.since == window.since {
                    shifted.since = shifted.since.min(window.since);
                }
                if other.window.until == window.until {
                    shifted.until = shifted.until.max(window.until);
                }
                OffsetPeriod {
                    window: shifted,
                    ..*other
                }
            };
            let overlapping = peer_offset
                .periods
                .iter()
                .map(convert_period)
                .filter(|other| other.window.overlaps(own.window));
            let sums = Vec::from_iter(overlapping.map(|other| {
                OffsetPeriod {
                    low: other
                        .low
                        .saturating_add(own.low)
                        .saturating_sub(DRIFT_MARGIN),
                    high: other
                        .high
                        .saturating_add(own.high)
                        .saturating_add(DRIFT_MARGIN),
                    window: own.window.intersect(other.window),
                }
            }));
            let windows = split_time(sums.iter()).into_iter();
            periods.extend(windows.filter_map(|window| find_hull(&sums, window)));
        }
        own_steps.narrow_periods(&mut periods, caller.reference_changes);
        limit_periods(&mut periods);
        (!periods.is_empty()).then_some(ClockOffset::new(periods))
    }

    /// An absent or damaged file gives an empty history, which only makes fewer matches certain.
    pub fn load(directory: &Path) -> ClockHistory {
        let read_file = |name| std::fs::read(directory.join(name)).unwrap_or_default();
        ClockHistory {
            segments: decode_state_file(&read_file(FILE_NAME)).unwrap_or_default(),
            samples: BTreeMap::new(),
            saved_offsets: decode_state_file(&read_file(LAST_OFFSETS_FILE_NAME))
                .unwrap_or_default(),
        }
    }

    /// Earlier releases have saved each peer under its name alone. Their samples are assigned to the current addresses.
    pub fn upgrade_keys(&mut self, inventory: &Inventory, own_node: &str) {
        for node in &inventory.nodes {
            if let Some(segments) = self.segments.remove(&node.name) {
                self.segments
                    .insert(build_peer_key(inventory, own_node, &node.name), segments);
            }
        }
    }

    pub fn save(&self, directory: &Path, now: ClockReading) -> Result<(), TrustError> {
        let peers = self.segments.keys();
        let segments =
            BTreeMap::from_iter(peers.map(|peer| (peer, self.list_segments(peer, now, None))));
        let last_offsets =
            BTreeMap::from_iter(self.samples.iter().filter_map(|(peer, samples)| {
                let offset = samples.list_periods(now, None).pop()?;
                Some((peer, (offset, samples.get_last_offset()?.2?)))
            }));
        write_state_file(&directory.join(FILE_NAME), &segments)?;
        write_state_file(&directory.join(LAST_OFFSETS_FILE_NAME), &last_offsets)
    }
}

/// Whether the hull of two intervals is wider than either by at most `max_widening`, or by a quarter.
fn is_similar(first: &OffsetPeriod, second: &OffsetPeriod, max_widening: Micros) -> bool {
    let min_width = first.get_width().min(second.get_width());
    first.unite(second).get_width() - min_width <= max_widening.max(min_width / 4)
}

fn add_segments(segments: &mut Vec<Segment>, periods: Vec<OffsetPeriod>) {
    for mut segment in periods {
        segment.window = segment.window.widen(VALIDITY, VALIDITY);
        match segments.last_mut() {
            Some(last)
                if last.window.overlaps(segment.window)
                    && is_similar(last, &segment, MAX_SEGMENT_WIDENING) =>
            {
                *last = last.unite(&segment)
            }
            _ => segments.push(segment),
        }
        if segments.len() > MAX_SEGMENTS_PER_PEER {
            shrink_segments(segments);
        }
    }
}

/// `window`, which is on the peer's clock, on this node's clock during `segment`. Around a step, either offset may apply.
fn shift_window(window: Window, segment: &Segment) -> Window {
    let (low, high) = match segment.get_width() <= MAX_PING_WIDTH {
        true => (segment.get_least_offset(), segment.get_least_offset()),
        false => (segment.low, segment.high),
    };
    Window {
        since: window.since.saturating_add(low),
        until: window.until.saturating_add(high),
    }
}

/// The times at which `segments` start or end, as consecutive windows.
fn split_time<'a>(segments: impl Iterator<Item = &'a Segment>) -> Vec<Window> {
    let windows = segments.map(|segment| segment.window);
    let non_empty = windows.filter(|window| window.since < window.until);
    let mut bounds = Vec::from_iter(non_empty.flat_map(|window| [window.since, window.until]));
    bounds.sort_unstable();
    bounds.dedup();
    Vec::from_iter(
        bounds
            .array_windows()
            .map(|&[since, until]| Window { since, until }),
    )
}

/// The hull of those `segments` that contain `window`, which is a part of [`split_time`].
fn find_hull(segments: &[Segment], window: Window) -> Option<OffsetPeriod> {
    let containing = segments
        .iter()
        .filter(|segment| segment.window.contains(window.since));
    let hull = containing
        .copied()
        .reduce(|hull, segment| hull.unite(&segment))?;
    Some(OffsetPeriod { window, ..hull })
}

/// Merges the two adjacent segments that give the narrowest interval, or else drops the oldest segment.
fn shrink_segments(segments: &mut Vec<Segment>) {
    let pairs = segments
        .array_windows()
        .enumerate()
        .filter(|(_, [a, b])| a.window.overlaps(b.window));
    let hulls = pairs.map(|(index, [first, second])| (index, first.unite(second)));
    let narrowest = hulls.min_by_key(|(_, hull)| hull.get_width());
    if let Some((index, hull)) = narrowest {
        segments[index + 1] = hull;
    }
    segments.remove(narrowest.map_or(0, |(index, _)| index));
}

/// Splits time into disjoint periods, as far as `is_needed`. A time has the offsets of all segments whose pings surround
/// it, which are several if this clock has shown it twice. Between two segments, the offsets of both apply.
fn list_periods(segments: &[Segment], is_needed: impl Fn(&Segment) -> bool) -> Vec<OffsetPeriod> {
    let get_pinged = |segment: &Segment| Segment {
        window: segment.window.widen(-VALIDITY, -VALIDITY),
        ..*segment
    };
    let mut parts = Vec::from_iter(segments.iter().map(get_pinged));
    let (mut starts, mut ends) = (
        Vec::from_iter(segments.first()),
        Vec::from_iter(segments.last()),
    );
    for [earlier, later] in segments.array_windows() {
        // If this clock was set back, it has shown that many of the times on either side twice.
        let repeated_duration = earlier.low.saturating_sub(later.high).max(0);
        if !earlier.window.overlaps(later.window) || repeated_duration > MIN_JUMP {
            ends.push(earlier);
            starts.push(later);
            continue;
        }
        let window = Window {
            since: get_pinged(earlier).window.until,
            until: get_pinged(later).window.since,
        };
        parts.push(Segment {
            window: window.widen(repeated_duration, repeated_duration),
            ..earlier.unite(later)
        });
    }
    parts.extend(starts.into_iter().map(|&(mut segment)| {
        segment.window.until = segment.window.since.saturating_add(VALIDITY);
        segment
    }));
    parts.extend(ends.into_iter().map(|&(mut segment)| {
        segment.window.since = segment.window.until.saturating_sub(VALIDITY);
        segment
    }));
    parts.retain(is_needed);
    let windows = split_time(parts.iter()).into_iter();
    Vec::from_iter(windows.filter_map(|window| find_hull(&parts, window)))
}

/// For how long, and by what factor, the hull of two periods is wider than they are.
fn measure_merge_cost(first: &OffsetPeriod, second: &OffsetPeriod) -> u64 {
    let get_width = |period: &OffsetPeriod| period.get_width().saturating_add(DRIFT_MARGIN) as f64;
    let hull_width = get_width(&first.unite(second));
    let costs = [first, second].map(|period| {
        let duration = period.window.until.abs_diff(period.window.since);
        duration as f64 * (hull_width / get_width(period)).ln()
    });
    (costs[0] + costs[1]) as u64
}

/// Merges adjacent periods that hardly differ, and further ones while there are over [`MAX_PERIODS`]. If none are
/// adjacent, it drops the shortest.
fn limit_periods(periods: &mut Vec<OffsetPeriod>) {
    periods.dedup_by(|next, merged| {
        let is_merged = merged.window.until == next.window.since
            && is_similar(merged, next, MAX_MERGE_WIDENING);
        if is_merged {
            *merged = merged.unite(next);
        }
        is_merged
    });
    while periods.len() > MAX_PERIODS {
        let pairs = (periods.array_windows().enumerate())
            .filter(|(_, [first, second])| first.window.until == second.window.since);
        let cheapest = pairs
            .map(|(index, [first, second])| (measure_merge_cost(first, second), index))
            .min();
        if let Some((_, index)) = cheapest {
            periods[index] = periods[index].unite(&periods[index + 1]);
            periods.remove(index + 1);
        } else {
            let get_length = |&index: &usize| {
                periods[index]
                    .window
                    .until
                    .abs_diff(periods[index].window.since)
            };
            periods.remove((0..periods.len()).min_by_key(get_length).unwrap_or(0));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_query::time::SECOND;

    /// A ping of "a", an agent of 0.4.0. This node's clock was set back by `backward` before it.
    fn add_ping(
        history: &mut ClockHistory,
        [sent, peer_time, received]: [Micros; 3],
        backward: Micros,
    ) {
        let movement = ClockMovement {
            backward,
            ..Default::default()
        };
        let [sent, received] = [sent, received].map(|time| ClockReading {
            time,
            movement,
            ..Default::default()
        });
        let ping = PingTimes {
            sent,
            peer_time,
            peer_movement: None,
            received,
        };
        history.add_sample("a", &ping, &mut ClockSteps::default());
    }

    fn build_history(samples: impl Iterator<Item = (Micros, Micros)>) -> ClockHistory {
        let (mut history, mut max_offset) = (ClockHistory::default(), Micros::MIN);
        for (second, offset) in samples {
            let time = second * SECOND;
            max_offset = max_offset.max(offset);
            let times = [time - 100, time - offset, time + 100];
            add_ping(&mut history, times, max_offset - offset);
        }
        history
    }

    fn get_offset(history: &ClockHistory, since: Micros, until: Micros) -> Option<ClockOffset> {
        let window = Window {
            since: since * SECOND,
            until: until * SECOND,
        };
        let period = OffsetPeriod {
            low: 0,
            high: 0,
            window,
        };
        let caller = CallerClock {
            offset: &ClockOffset::new(vec![period]),
            movement: None,
            reference_changes: &[],
        };
        history.compose("a", &caller, &ClockSteps::default())
    }

    /// The bounds at `second`, in a query over the first hour.
    fn get_bounds(history: &ClockHistory, second: Micros) -> Option<(Micros, Micros)> {
        let period = *get_offset(history, -600, 3_600)?.find_period(second * SECOND)?;
        Some((period.low, period.high))
    }

    #[test]
    fn clock_step_widens_only_the_time_between_two_pings() {
        let history =
            build_history((0..100).map(|index| (index * 15, if index < 50 { 0 } else { 400_000 })));
        assert_eq!(get_bounds(&history, 730), Some((-300, 300)));
        assert_eq!(get_bounds(&history, 740), Some((-300, 400_300)));
        assert_eq!(get_bounds(&history, 755), Some((399_700, 400_300)));
        assert_eq!(get_bounds(&history, -100), None);
    }

    /// A peer of 0.4.0 states no movement, so only the pings show its step.
    #[test]
    fn forward_step_of_a_peer_widens_only_the_time_between_two_pings() {
        let mut history = ClockHistory::default();
        for index in 0..100 {
            let (time, offset) = (index * 15 * SECOND, if index < 50 { 0 } else { -400_000 });
            add_ping(&mut history, [time - 100, time - offset, time + 100], 0);
        }
        assert_eq!(get_bounds(&history, 730), Some((-300, 300)));
        assert_eq!(get_bounds(&history, 740), Some((-400_300, 300)));
        assert_eq!(get_bounds(&history, 755), Some((-400_300, -399_700)));
        assert_eq!(get_bounds(&history, -100), None);
    }

    #[test]
    fn offset_covers_both_sides_of_an_interruption_but_not_its_inside() {
        let history = build_history([0, 15, 1000, 1015].into_iter().map(|second| (second, 0)));
        let covered =
            [10, 50, 960, 1010, 1050].map(|second| get_bounds(&history, second).is_some());
        assert_eq!(covered, [true, false, false, true, false]);
    }

    #[test]
    fn relay_offset_covers_the_latest_events_of_a_clock_that_is_far_off() {
        for offset in [120, -120] {
            let history = build_history(
                [0, 15, 30]
                    .into_iter()
                    .map(|second| (second + offset, offset * SECOND)),
            );
            let composed = get_offset(&history, -30, 60).unwrap();
            let period = composed.find_period((20 + offset) * SECOND).unwrap();
            assert!((period.low..period.high).contains(&(offset * SECOND)));
        }
    }

    #[test]
    fn times_that_a_corrected_clock_has_shown_twice_have_both_offsets() {
        let before = (0..=20).map(|index| (index * 15, 60 * SECOND));
        let history = build_history(before.chain((17..40).map(|index| (index * 15, 0))));
        assert_eq!(get_bounds(&history, 200), Some((59_999_700, 60_000_300)));
        for second in [245, 260, 290, 310] {
            assert_eq!(get_bounds(&history, second), Some((-300, 60_000_300)));
        }
        assert_eq!(get_bounds(&history, 320), Some((-300, 300)));
    }

    #[test]
    fn limited_periods_cover_no_unmeasured_time() {
        let history = build_history((1..20).map(|index| (index * index * 100, 0)));
        let offset = get_offset(&history, 0, 40_000).unwrap();
        let is_covered = |second| offset.find_period(second * SECOND).is_some();
        assert_eq!(offset.periods.len(), MAX_PERIODS);
        assert!(is_covered(36_100));
        assert!((1..20).all(|index| !is_covered(index * index * 100 + 50)));
    }

    #[test]
    fn slow_ping_extends_a_history_but_starts_none() {
        let mut history = ClockHistory::default();
        add_ping(&mut history, [0, 0, SECOND], 0);
        assert_eq!(get_offset(&history, 0, 1), None);
        for time in [2 * SECOND, 17 * SECOND] {
            add_ping(&mut history, [time; 3], 0);
        }
        add_ping(&mut history, [50 * SECOND, 50 * SECOND, 51 * SECOND], 0);
        assert_eq!(
            get_bounds(&history, 65).map(|bounds| bounds.1),
            Some(DRIFT_MARGIN)
        );
    }

    /// Bug 1803.
    #[test]
    fn distant_peer_is_measured() {
        for (round_trip, offset) in [(130_000, 0), (130_000, 3 * SECOND), (600_000, -3 * SECOND)] {
            let mut history = ClockHistory::default();
            add_ping(&mut history, [0, round_trip / 2 - offset, round_trip], 0);
            let (low, high) = get_bounds(&history, 1).unwrap();
            assert!((low..high).contains(&offset) && high - low < round_trip * 5 / 4);
        }
    }

    #[test]
    fn slow_ping_widens_the_offset_only_if_the_clock_has_jumped() {
        for (offset, expected_low) in [
            (-1_000, -8_371),
            // The drift of 100 ppm for 30 s, less half of `DRIFT_MARGIN`, is 2,900.
            (-SECOND, -21 * SECOND - 2_900 - DRIFT_MARGIN),
        ] {
            let mut history = build_history([(0, 0)].into_iter());
            add_ping(
                &mut history,
                [15 * SECOND, 35 * SECOND - offset, 35 * SECOND],
                0,
            );
            let (low, _) = get_bounds(&history, 40).unwrap();
            assert_eq!(low, expected_low);
        }
    }

    #[test]
    fn drifting_clock_stays_within_a_bounded_history() {
        let history = build_history((0..2000).map(|index| (index * 15, index * 1000)));
        assert_eq!(history.segments["a"].len(), MAX_SEGMENTS_PER_PEER);
        for index in 0..2000 {
            let offset = get_offset(&history, index * 15, index * 15 + 1)
                .unwrap()
                .periods[0];
            assert!((offset.low..=offset.high).contains(&(index * 1000)));
        }
    }

    #[test]
    fn history_survives_an_upgrade_but_no_move_of_either_node() {
        let build_node = |name: &str| insitu_trust::Node {
            name: name.into(),
            address: format!("{name}:7441"),
            ..Default::default()
        };
        let inventory = Inventory {
            nodes: ["a", "b"].map(build_node).into(),
            ..Default::default()
        };
        let mut history = build_history([(0, 5)].into_iter());
        history.upgrade_keys(&inventory, "b");
        assert!(history.has_peer(&build_peer_key(&inventory, "b", "a")));
        for moved_index in 0..2 {
            let mut moved = inventory.clone();
            moved.nodes[moved_index].address = "new:7441".into();
            assert!(!history.has_peer(&build_peer_key(&moved, "b", "a")));
        }
    }

    #[test]
    fn saved_history_loads_unless_damaged() {
        let (history, directory) = (
            build_history([(0, 5)].into_iter()),
            tempfile::tempdir().unwrap(),
        );
        (history.save(directory.path(), ClockReading::default())).unwrap();
        let loaded = ClockHistory::load(directory.path());
        assert_eq!(get_offset(&loaded, -60, 60), get_offset(&history, -60, 60));
        let path = directory.path().join(FILE_NAME);
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[8] ^= 1;
        std::fs::write(&path, bytes).unwrap();
        assert!(ClockHistory::load(directory.path()).segments.is_empty());
    }
}
