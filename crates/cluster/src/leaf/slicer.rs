//! Chooses the time slices of a scan, from where the node's bytes lie and from how fast the last slice was. No I/O.

use insitu_model::store::Extent;
use insitu_protocol::timeouts::ROUND_TIMEOUT;
use insitu_query::Micros;
use insitu_query::time::Window;
use std::time::Duration;

/// Costs are in bytes that must be read from the log. The first slice takes about an eighth of a second on a cold disk.
const FIRST_SLICE_COST: f64 = 16e6;
/// A pattern with this many times that cost needs an early revision, so its first slice is smaller by the same factor.
const LONG_SCAN_FACTOR: f64 = 4.0;
/// A regex scan above this cost also starts with such a slice, since only its first has the normal priority.
const MIN_LONG_REGEX_COST: f64 = 1e9;
/// Without the index, the first slice shrinks in proportion to a shorter timeout. A regex can take over half a second for
/// [`FIRST_SLICE_COST`], and a node that has finished no slice covers nothing.
const FULL_FIRST_SLICE_TIMEOUT: Duration = Duration::from_secs(8);
/// An hour of a busy host's indexed log, even with a margin of another hour, is one slice.
const COST_PER_INDEXED_BYTE: f64 = 1.0 / 160.0;
/// A lookup reads a few pages of each day's directory, so a week of a busy host is one slice.
const COST_PER_LOOKED_UP_BYTE: f64 = 1.0 / 20_000.0;
/// A slice takes the rest too, unless that makes it more than this many times as large.
const MAX_LAST_SLICE_FACTOR: f64 = 1.5;
const MIN_SLICE_DURATION: Duration = Duration::from_millis(200);
const MAX_SLICE_DURATION: Duration = Duration::from_millis(500);
/// Limits the harm of a slice that was fast by chance.
const MAX_GROWTH_FACTOR: f64 = 64.0;
/// With [`Slicing::Growing`], this bounds the repeated work to a seventh of the whole.
const USUAL_GROWTH_FACTOR: f64 = 8.0;
const MIN_GROWTH_FACTOR: f64 = 1.25;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Slicing {
    /// Each slice ends where the last one began, and their outputs merge like those of two nodes.
    Disjoint,
    /// Each slice includes the last one, and its output replaces the last one's. Tuples need this, since their order
    /// in a stream is defined only within one read.
    Growing,
}

/// What the index is expected to do for a scan.
#[derive(Clone, Copy)]
pub(super) enum IndexUse {
    /// It saves no read of the log.
    Nothing,
    Scan,
    /// Its directories name the few blocks to read.
    Lookup,
}

pub(super) struct Slicer {
    slicing: Slicing,
    /// Each extent's window and cost.
    extents: Vec<(Window, f64)>,
    /// Contains every frontier.
    window: Window,
    /// The start of the current slice, or `None` if that is the last one.
    frontier: Option<Micros>,
    /// The start of the previous slice.
    previous_frontier: Micros,
    elapsed: Duration,
}

/// Whether more of `extents` has no index than the first slice takes.
pub(super) fn lacks_index(extents: &[Extent]) -> bool {
    count_unindexed_bytes(extents) as f64 > FIRST_SLICE_COST * MAX_LAST_SLICE_FACTOR
}

fn count_unindexed_bytes(extents: &[Extent]) -> u64 {
    let unindexed = extents.iter().filter(|extent| !extent.is_indexed);
    unindexed.map(|extent| extent.byte_count).sum()
}

/// The part of `extent` before `until`, if its events are spread evenly. Content that can only be read whole stays whole.
fn truncate_extent(extent: Extent, until: Micros) -> Extent {
    let window = extent.window;
    if until <= window.since || window.until <= until {
        return extent;
    }
    let share = (until as f64 - window.since as f64) / (window.until as f64 - window.since as f64);
    Extent {
        window: Window { until, ..window },
        byte_count: (extent.byte_count as f64 * share) as u64,
        ..extent
    }
}

impl Slicer {
    /// The scan reads the events of `extents` before `read_until`, which lies after `window` if there is a margin.
    pub fn new(
        slicing: Slicing,
        (extents, read_until): (&[Extent], Micros),
        index_use: IndexUse,
        window: Window,
        timeout: Duration,
    ) -> Slicer {
        let get_cost = |extent: &Extent| {
            let cost_per_byte = match index_use {
                IndexUse::Scan if extent.is_indexed => COST_PER_INDEXED_BYTE,
                IndexUse::Lookup if extent.is_indexed => COST_PER_LOOKED_UP_BYTE,
                _ => 1.0,
            };
            extent.byte_count as f64 * cost_per_byte
        };
        let mut slicer = Slicer {
            slicing,
            extents: extents
                .iter()
                .map(|&extent| truncate_extent(extent, read_until))
                .map(|extent| (extent.window, get_cost(&extent)))
                .collect(),
            window,
            frontier: None,
            previous_frontier: Micros::MAX,
            elapsed: Duration::ZERO,
        };
        let is_long = slicer.sum_costs(Micros::MIN) > LONG_SCAN_FACTOR * FIRST_SLICE_COST;
        let is_very_long = slicer.sum_costs(Micros::MIN) > MIN_LONG_REGEX_COST;
        let first_cost = match (slicing, index_use) {
            (Slicing::Disjoint, IndexUse::Nothing) if is_very_long => {
                FIRST_SLICE_COST / LONG_SCAN_FACTOR
            }
            (Slicing::Growing, IndexUse::Scan) if is_long => FIRST_SLICE_COST / LONG_SCAN_FACTOR,
            _ => FIRST_SLICE_COST,
        };
        let max_cost = match index_use {
            IndexUse::Nothing => {
                FIRST_SLICE_COST * timeout.div_duration_f64(FULL_FIRST_SLICE_TIMEOUT)
            }
            IndexUse::Scan | IndexUse::Lookup => first_cost,
        };
        slicer.frontier = slicer.find_frontier(0.0, first_cost.min(max_cost));
        slicer
    }

    pub fn get_frontier(&self) -> Option<Micros> {
        self.frontier
    }

    /// The range of the current slice.
    pub fn get_range(&self) -> Window {
        Window {
            since: self.frontier.unwrap_or(Micros::MIN),
            until: match self.slicing {
                Slicing::Disjoint => self.previous_frontier,
                Slicing::Growing => Micros::MAX,
            },
        }
    }

    /// The share of the whole scan's cost that the current slice and the earlier ones have.
    pub fn get_finished_share(&self) -> f64 {
        self.sum_costs(self.get_range().since) / self.sum_costs(Micros::MIN).max(1.0)
    }

    /// Moves on from a slice that took `duration` and was not the last. `time_left` runs until the query's deadline.
    /// Returns whether the whole scan is expected to outlast a round of an early revision.
    pub fn advance(&mut self, duration: Duration, time_left: Option<Duration>) -> bool {
        let range = self.get_range();
        let finished_cost = self.sum_costs(range.since);
        let slice_cost = (finished_cost - self.sum_costs(range.until)).max(1.0);
        let cost_per_second = slice_cost / duration.as_secs_f64().max(1e-6);
        self.elapsed += duration;
        self.previous_frontier = range.since;
        let usual_duration = (self.elapsed / 2).clamp(MIN_SLICE_DURATION, MAX_SLICE_DURATION);
        let usual_cost =
            (cost_per_second * usual_duration.as_secs_f64()).min(slice_cost * MAX_GROWTH_FACTOR);
        let (kept_cost, next_cost) = match self.slicing {
            Slicing::Disjoint => (finished_cost, usual_cost.max(FIRST_SLICE_COST / 4.0)),
            Slicing::Growing => {
                let affordable_cost =
                    time_left.map_or(f64::MAX, |time| cost_per_second * time.as_secs_f64() / 2.0);
                let max_cost =
                    usual_cost.max(slice_cost * USUAL_GROWTH_FACTOR) * MAX_LAST_SLICE_FACTOR;
                let mut cost = self.sum_costs(Micros::MIN);
                while cost > max_cost {
                    cost /= USUAL_GROWTH_FACTOR;
                }
                (
                    0.0,
                    cost.min(affordable_cost)
                        .max(slice_cost * MIN_GROWTH_FACTOR),
                )
            }
        };
        self.frontier = self.find_frontier(kept_cost, next_cost);
        let remaining_seconds = (self.sum_costs(Micros::MIN) - kept_cost) / cost_per_second;
        self.elapsed.as_secs_f64() + remaining_seconds > ROUND_TIMEOUT.as_secs_f64()
    }

    /// The cost of the events from `since` on, if each extent's are spread evenly over its window.
    fn sum_costs(&self, since: Micros) -> f64 {
        let get_cost = |(window, cost): &(Window, f64)| {
            let length = (window.until as f64 - window.since as f64).max(1.0);
            cost * ((window.until as f64 - since as f64) / length).clamp(0.0, 1.0)
        };
        self.extents.iter().map(get_cost).sum()
    }

    /// The latest time before the previous frontier from which on the cost is `kept_cost + slice_cost`.
    fn find_frontier(&self, kept_cost: f64, slice_cost: f64) -> Option<Micros> {
        if self.sum_costs(Micros::MIN) <= kept_cost + slice_cost * MAX_LAST_SLICE_FACTOR {
            return None;
        }
        let mut low = self.window.since;
        let mut high = self.window.until.min(self.previous_frontier);
        while high.saturating_sub(low) > 1 {
            let middle = low.midpoint(high);
            match self.sum_costs(middle) >= kept_cost + slice_cost {
                true => low = middle,
                false => high = middle,
            }
        }
        (low > self.window.since).then_some(low)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_query::time::HOUR;

    const BYTES_PER_HOUR: f64 = 1.7e9;

    /// The ranges of a scan of `hour_count` hours that reads `bytes_per_second`.
    fn list_ranges(
        slicing: Slicing,
        hour_count: i64,
        index_use: IndexUse,
        bytes_per_second: f64,
    ) -> Vec<Window> {
        let window = Window {
            since: 0,
            until: hour_count * HOUR,
        };
        let extent = Extent {
            window,
            byte_count: (hour_count as f64 * BYTES_PER_HOUR) as u64,
            is_indexed: true,
        };
        let mut slicer = Slicer::new(
            slicing,
            (&[extent], window.until),
            index_use,
            window,
            Duration::from_secs(60),
        );
        let mut ranges = vec![slicer.get_range().intersect(window)];
        while slicer.get_frontier().is_some() {
            let seconds = count_bytes(&ranges[ranges.len() - 1..]) / bytes_per_second;
            slicer.advance(Duration::from_secs_f64(seconds), None);
            ranges.push(slicer.get_range().intersect(window));
        }
        ranges
    }

    fn count_bytes(ranges: &[Window]) -> f64 {
        let length: i64 = ranges.iter().map(|range| range.until - range.since).sum();
        length as f64 / HOUR as f64 * BYTES_PER_HOUR
    }

    #[test]
    fn two_indexed_hours_are_one_slice() {
        assert_eq!(
            list_ranges(Slicing::Growing, 2, IndexUse::Scan, 1e12).len(),
            1
        );
    }

    #[test]
    fn lookup_in_an_indexed_week_is_one_slice() {
        assert_eq!(
            list_ranges(Slicing::Disjoint, 168, IndexUse::Lookup, 1e12).len(),
            1
        );
    }

    #[test]
    fn first_slice_of_a_slow_regex_takes_a_small_part_of_any_timeout() {
        const BYTES_PER_SECOND: f64 = 25e6;
        let window = Window {
            since: 0,
            until: HOUR,
        };
        for slicing in [Slicing::Disjoint, Slicing::Growing] {
            for byte_count in [5e6, 20e6, 50e6, 2e9] {
                for timeout in [100, 600, 2_000, 60_000].map(Duration::from_millis) {
                    let extent = Extent {
                        window,
                        byte_count: byte_count as u64,
                        is_indexed: true,
                    };
                    let slicer = Slicer::new(
                        slicing,
                        (&[extent], window.until),
                        IndexUse::Nothing,
                        window,
                        timeout,
                    );
                    let seconds = slicer.get_finished_share() * byte_count / BYTES_PER_SECOND;
                    assert!(
                        seconds < timeout.as_secs_f64() / 8.0,
                        "{slicing:?}, {byte_count} bytes, {timeout:?}: {seconds} s"
                    );
                }
            }
        }
    }

    #[test]
    fn content_after_the_window_does_not_change_the_slices() {
        let window = Window {
            since: 0,
            until: HOUR,
        };
        let list_frontiers = |slicing, hour_count: f64| {
            let extent = Extent {
                window: Window {
                    since: 0,
                    until: (hour_count * HOUR as f64) as Micros,
                },
                byte_count: (hour_count * BYTES_PER_HOUR) as u64,
                is_indexed: true,
            };
            let (content, timeout) = ((&[extent][..], window.until), Duration::from_secs(1));
            let mut slicer = Slicer::new(slicing, content, IndexUse::Nothing, window, timeout);
            let mut frontiers = Vec::new();
            while let Some(frontier) = slicer.get_frontier() {
                frontiers.push(frontier);
                let seconds = count_bytes(&[slicer.get_range().intersect(window)]) / 125e6;
                slicer.advance(Duration::from_secs_f64(seconds), None);
            }
            frontiers
        };
        for slicing in [Slicing::Disjoint, Slicing::Growing] {
            let expected = list_frontiers(slicing, 1.0);
            for hour_count in [1.125, 2.0, 16.0] {
                assert_eq!(
                    list_frontiers(slicing, hour_count),
                    expected,
                    "{hour_count} hours"
                );
            }
        }
    }

    #[test]
    fn disjoint_slices_are_short_and_cover_the_window_once() {
        let ranges = list_ranges(Slicing::Disjoint, 24, IndexUse::Nothing, 125e6);
        assert!(
            ranges
                .array_windows()
                .all(|[newer, older]| newer.since == older.until)
        );
        assert_eq!(
            (ranges[0].until, ranges[ranges.len() - 1].since),
            (24 * HOUR, 0)
        );
        assert!(ranges.chunks(1).all(|range| count_bytes(range) < 125e6));
    }

    #[test]
    fn growing_slices_repeat_a_seventh_of_the_scan() {
        for hour_count in [1, 5, 24, 168] {
            let ranges = list_ranges(Slicing::Growing, hour_count, IndexUse::Nothing, 125e6);
            assert!(
                ranges.len() > 1
                    && count_bytes(&ranges) < 1.17 * hour_count as f64 * BYTES_PER_HOUR
            );
        }
    }
}
