//! The measured offsets of the peers' clocks over time.
//!
//! A ping bounds an offset to an interval as wide as its round trip. While the intervals overlap, the offset
//! is taken as constant and they are intersected. An interval that does not overlap starts a new segment.

use super::clock_steps::{ClockSteps, is_measured};
use crate::state_file::{decode_state_file, encode_state_file};
use insitu_join::{ClockOffset, OffsetPeriod};
use insitu_query::Micros;
use insitu_query::time::{SECOND, Window};
use insitu_trust::{Inventory, TrustError, Visibility, write_atomically};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::Path;

/// A measurement is taken to hold for this long on either side, which is two ping periods.
const VALIDITY: Micros = 30 * SECOND;
/// What two disciplined clocks may drift apart between pings.
const DRIFT_MARGIN: Micros = 200;
/// A ping this slow that misses the last segment by at most [`MAX_DRIFT`] shows no jump of the clock. Its wide
/// interval would make matches possible that the configured bound rules out.
const MIN_SLOW_ROUND_TRIP: Micros = 20_000;
const MAX_DRIFT: Micros = 5_000;
const MAX_SEGMENTS_PER_PEER: usize = 128;
/// A history does not start with a slower ping, whose interval could be wider than the configured bound.
const MAX_FIRST_ROUND_TRIP: Micros = 100_000;
/// Every node's first reply carries its periods.
const MAX_PERIODS: usize = 6;
/// Adjacent periods become one if that widens neither's interval by more than this.
const MAX_MERGE_WIDENING: Micros = 2_000;
const FILE_NAME: &str = "clock-offsets-v1";

/// The name of `peer` in the history of `own_node`. An offset holds between two machines, so it has both addresses.
pub(crate) fn build_peer_key(inventory: &Inventory, own_node: &str, peer: &str) -> String {
    let get_address = |name| inventory.find_node(name).map_or("", |node| &node.address);
    format!("{peer} {} {}", get_address(peer), get_address(own_node))
}

/// By [`build_peer_key`], in time order: this node's clock minus the peer's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ClockHistory(BTreeMap<String, Vec<Segment>>);

/// Its window reaches [`VALIDITY`] beyond its first and its last ping, so it overlaps its neighbours'.
type Segment = OffsetPeriod;

impl ClockHistory {
    /// Records that the peer's clock showed `peer_time` between `sent` and `received` on this node's clock.
    pub fn add_sample(&mut self, peer: &str, sent: Micros, peer_time: Micros, received: Micros) {
        let (low, high) = (
            sent.saturating_sub(peer_time),
            received.saturating_sub(peer_time),
        );
        if low > high {
            return;
        }
        let window = Window {
            since: sent,
            until: received,
        }
        .widen(VALIDITY, VALIDITY);
        let round_trip = received.saturating_sub(sent);
        let segments = self.0.entry(peer.into()).or_default();
        match segments.last_mut() {
            Some(last) if last.window.overlaps(window) && low <= last.high && last.low <= high => {
                (last.low, last.high) = (last.low.max(low), last.high.min(high));
                last.window.until = last.window.until.max(window.until);
            }
            Some(last)
                if last.window.overlaps(window)
                    && round_trip >= MIN_SLOW_ROUND_TRIP
                    && low
                        .saturating_sub(last.high)
                        .max(last.low.saturating_sub(high))
                        <= MAX_DRIFT =>
            {
                let low = low.max(last.low.saturating_sub(2 * MAX_DRIFT));
                let high = high.min(last.high.saturating_add(2 * MAX_DRIFT));
                segments.push(Segment { low, high, window })
            }
            // A jump of the clock must be recorded however imprecise the sample is.
            Some(last) if last.window.overlaps(window) => {
                segments.push(Segment { low, high, window })
            }
            _ if round_trip <= MAX_FIRST_ROUND_TRIP => segments.push(Segment { low, high, window }),
            _ => {}
        }
        if segments.len() > MAX_SEGMENTS_PER_PEER {
            shrink_segments(segments);
        }
    }

    /// Whether `peer` has ever answered a ping of an agent with this state directory.
    pub fn has_peer(&self, peer: &str) -> bool {
        self.0.contains_key(peer)
    }

    /// The width of the latest interval of the offset to `peer`, or the maximum if there is none.
    pub fn get_uncertainty(&self, peer: &str) -> Micros {
        let segment = self.0.get(peer).and_then(|segments| segments.last());
        segment.map_or(Micros::MAX, |segment| {
            segment.high.saturating_sub(segment.low)
        })
    }

    /// Turns the peer's offset to some reference clock into this node's. The result holds wherever both the
    /// given offset and this history do.
    pub fn compose(
        &self,
        peer: &str,
        peer_offset: &ClockOffset,
        own_steps: &ClockSteps,
    ) -> Option<ClockOffset> {
        let window = peer_offset
            .periods
            .first()?
            .window
            .unite(peer_offset.periods.last()?.window);
        let segments = self.0.get(peer)?.iter().filter(|segment| {
            segment
                .window
                .overlaps(window.unite(shift_window(window, segment)))
        });
        let mut periods = Vec::new();
        for own in list_periods(&Vec::from_iter(segments.copied())) {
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
        own_steps.narrow_periods(&mut periods);
        limit_periods(&mut periods);
        (!periods.is_empty()).then_some(ClockOffset { periods })
    }

    /// An absent or damaged file gives an empty history, which only makes fewer matches certain.
    pub fn load(directory: &Path) -> ClockHistory {
        let bytes = std::fs::read(directory.join(FILE_NAME)).unwrap_or_default();
        decode_state_file(&bytes).unwrap_or_default()
    }

    /// Earlier releases have saved each peer under its name alone. Their samples are assigned to the current addresses.
    pub fn upgrade_keys(&mut self, inventory: &Inventory, own_node: &str) {
        for node in &inventory.nodes {
            if let Some(segments) = self.0.remove(&node.name) {
                self.0
                    .insert(build_peer_key(inventory, own_node, &node.name), segments);
            }
        }
    }

    pub fn save(&self, directory: &Path) -> Result<(), TrustError> {
        let bytes = encode_state_file(self);
        write_atomically(
            &directory.join(FILE_NAME),
            &bytes,
            Visibility::Public,
            false,
        )
    }
}

/// `window`, which is on the peer's clock, on this node's clock during `segment`. Around a step, either offset may apply.
fn shift_window(window: Window, segment: &Segment) -> Window {
    let (low, high) = match is_measured(segment) {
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
        .reduce(|hull, segment| get_hull(&hull, &segment))?;
    Some(OffsetPeriod { window, ..hull })
}

fn get_hull(first: &Segment, second: &Segment) -> Segment {
    let window = first.window.unite(second.window);
    Segment {
        low: first.low.min(second.low),
        high: first.high.max(second.high),
        window,
    }
}

/// Merges the two adjacent segments that give the narrowest interval, or else drops the oldest segment.
fn shrink_segments(segments: &mut Vec<Segment>) {
    let pairs = segments
        .array_windows()
        .enumerate()
        .filter(|(_, [a, b])| a.window.overlaps(b.window));
    let hulls = pairs.map(|(index, [first, second])| (index, get_hull(first, second)));
    let narrowest = hulls.min_by_key(|(_, hull)| hull.high.saturating_sub(hull.low));
    if let Some((index, hull)) = narrowest {
        segments[index + 1] = hull;
    }
    segments.remove(narrowest.map_or(0, |(index, _)| index));
}

/// Splits time into disjoint periods. Between a segment's pings its own interval holds. Near a change of the offset,
/// which may have happened at any time between two pings, the hull of the segments on both sides does.
fn list_periods(segments: &[Segment]) -> Vec<OffsetPeriod> {
    let mut pinged = segments.to_vec();
    (pinged.iter_mut())
        .for_each(|segment| segment.window = segment.window.widen(-VALIDITY, -VALIDITY));
    for (index, [earlier, later]) in segments.array_windows().enumerate() {
        // If this clock was set back, it has shown that many of the times on either side twice.
        let repeated_duration = earlier.low.saturating_sub(later.high).max(0);
        pinged[index].window = pinged[index].window.widen(0, -repeated_duration);
        pinged[index + 1].window = pinged[index + 1].window.widen(-repeated_duration, 0);
    }
    let windows = split_time(segments.iter().chain(&pinged)).into_iter();
    let get_period = |window| find_hull(&pinged, window).or_else(|| find_hull(segments, window));
    windows.filter_map(get_period).collect()
}

/// Merges adjacent periods that hardly differ, and further ones while there are over [`MAX_PERIODS`]. If none are
/// adjacent, it drops the shortest.
fn limit_periods(periods: &mut Vec<OffsetPeriod>) {
    let get_width = |period: &OffsetPeriod| period.high.saturating_sub(period.low);
    let get_widening = |first: &OffsetPeriod, second: &OffsetPeriod| {
        let widening =
            get_width(&get_hull(first, second)) - get_width(first).min(get_width(second));
        (first.window.until == second.window.since).then_some(widening)
    };
    periods.dedup_by(|next, merged| {
        let is_merged =
            get_widening(merged, next).is_some_and(|widening| widening <= MAX_MERGE_WIDENING);
        if is_merged {
            *merged = get_hull(merged, next);
        }
        is_merged
    });
    while periods.len() > MAX_PERIODS {
        let pairs = periods.array_windows().enumerate();
        let cheapest = pairs
            .filter_map(|(index, [first, second])| Some((get_widening(first, second)?, index)))
            .min();
        if let Some((_, index)) = cheapest {
            periods[index] = get_hull(&periods[index], &periods[index + 1]);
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

    fn build_history(samples: impl Iterator<Item = (Micros, Micros)>) -> ClockHistory {
        let mut history = ClockHistory::default();
        for (second, offset) in samples {
            history.add_sample(
                "a",
                second * SECOND - 100,
                second * SECOND - offset,
                second * SECOND + 100,
            );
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
        history.compose(
            "a",
            &ClockOffset {
                periods: vec![period],
            },
            &ClockSteps::default(),
        )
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
        history.add_sample("a", 0, 0, SECOND);
        assert_eq!(get_offset(&history, 0, 1), None);
        history.add_sample("a", 2 * SECOND, 2 * SECOND, 2 * SECOND);
        history.add_sample("a", 50 * SECOND, 50 * SECOND, 51 * SECOND);
        assert_eq!(
            get_bounds(&history, 65).map(|bounds| bounds.1),
            Some(DRIFT_MARGIN)
        );
    }

    #[test]
    fn slow_ping_widens_the_offset_only_if_the_clock_has_jumped() {
        for (offset, expected_low) in [(-1_000, -10_300), (-SECOND, -21 * SECOND - DRIFT_MARGIN)] {
            let mut history = build_history([(0, 0)].into_iter());
            history.add_sample("a", 15 * SECOND, 35 * SECOND - offset, 35 * SECOND);
            assert_eq!(
                get_bounds(&history, 40).map(|bounds| bounds.0),
                Some(expected_low)
            );
        }
    }

    #[test]
    fn drifting_clock_stays_within_a_bounded_history() {
        let history = build_history((0..2000).map(|index| (index * 15, index * 1000)));
        assert_eq!(history.0["a"].len(), MAX_SEGMENTS_PER_PEER);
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
        history.save(directory.path()).unwrap();
        assert_eq!(ClockHistory::load(directory.path()), history);
        let path = directory.path().join(FILE_NAME);
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[8] ^= 1;
        std::fs::write(&path, bytes).unwrap();
        assert_eq!(
            ClockHistory::load(directory.path()),
            ClockHistory::default()
        );
    }
}
