//! Bounds on the offset to one peer at all times, from the latest pings.
//!
//! A ping bounds the offset at its own time, to an interval as wide as its round trip. The bound holds at another time
//! only after it is widened by the drift and by the movements that either node has observed meanwhile. So the pings
//! around a slow one narrow it. They never narrow it below the best round trip, since a pause of a machine moves its clock
//! unobserved.

use super::clock_movement::ClockReading;
use insitu_join::OffsetPeriod;
use insitu_protocol::ClockMovement;
use insitu_query::Micros;
use insitu_query::time::{MILLISECOND, SECOND, Window};

/// A measurement is taken to hold for this long on either side, which is two ping periods.
pub(super) const VALIDITY: Micros = 30 * SECOND;
/// What two steady clocks may deviate from their measured drift between pings. Every composed offset includes it.
pub(super) const DRIFT_MARGIN: Micros = 200;
/// Two steady clocks drift apart by at most this much more than their pings prove.
const ORDINARY_DRIFT_RATE: f64 = 100e-6;
/// A ping that needs a faster drift contradicts the earlier ones.
const MAX_DRIFT_RATE: f64 = 500e-6;
/// Pings within this time measure one offset.
const BURST_DURATION: Micros = SECOND;
/// About 4 minutes, in which the rate of a steady clock hardly changes.
const MAX_SAMPLE_COUNT: usize = 16;
/// A history does not start with a slower ping, unless that proves an offset of [`MIN_PROVEN_OFFSET`]. Its interval would
/// say less than the configured bound, and look like a step.
const MAX_UNPROVEN_WIDTH: Micros = 400 * MILLISECOND;
const MIN_PROVEN_OFFSET: Micros = 100 * MILLISECOND;

/// The peer's clock showed `peer_time` between `sent` and `received`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PingTimes {
    pub sent: ClockReading,
    pub peer_time: Micros,
    /// An agent of 0.4.0 or earlier states none.
    pub peer_movement: Option<ClockMovement>,
    pub received: ClockReading,
}

impl PingTimes {
    /// The bounds on this node's clock minus the peer's. `None` if the times are impossible.
    pub(super) fn bound_offset(&self) -> Option<OffsetPeriod> {
        let backward = self.received.movement.backward - self.sent.movement.backward;
        let (since, until) = (self.sent.time - backward, self.received.time + backward);
        (since <= until).then_some(OffsetPeriod {
            low: since.saturating_sub(self.peer_time),
            high: until.saturating_sub(self.peer_time),
            window: Window { since, until },
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Sample {
    /// Holds at some time within its window.
    offset: OffsetPeriod,
    reading: ClockReading,
    /// The totals of the movements of both clocks that raise the offset, and of those that lower it.
    rise: Micros,
    fall: Micros,
    /// The earlier samples do not bound this one or the later ones.
    starts_series: bool,
    /// Of a series that has ended, and whose samples are being removed.
    final_drift_rate: Option<f64>,
}

impl Sample {
    /// The sample's window, without the movements of this node's clock.
    fn get_steady_window(&self) -> Window {
        let movement = self.reading.movement.forward - self.reading.movement.backward;
        self.offset.window.widen(movement, -movement)
    }

    /// The greatest time that can lie between the two samples.
    fn get_distance(&self, other: &Sample) -> Micros {
        let window = self.get_steady_window().unite(other.get_steady_window());
        window.until.saturating_sub(window.since)
    }

    /// Like [`Self::get_distance`], if every step forward until `later` was a pause of the machine.
    fn get_max_distance(&self, later: &Sample) -> Micros {
        let forward = later.reading.movement.forward - self.reading.movement.forward;
        self.get_distance(later).saturating_add(forward)
    }

    fn get_movement(&self, other: &Sample) -> Micros {
        (self.rise.saturating_add(self.fall))
            .saturating_sub(other.rise.saturating_add(other.fall))
            .saturating_abs()
    }

    /// This sample's bounds at the time of `other`.
    fn project_offset(&self, other: &Sample, drift_rate: f64) -> OffsetPeriod {
        let drift = (drift_rate * self.get_distance(other) as f64) as Micros;
        let error = drift.saturating_add(self.get_movement(other));
        self.offset.widen(error, error)
    }

    fn is_connected(&self, later: &Sample) -> bool {
        let gap = (later.get_steady_window().since).saturating_sub(self.get_steady_window().until);
        gap < 2 * VALIDITY && self.reading.jumps == later.reading.jumps
    }

    /// How far the offset can have fallen and risen until `later`, apart from jumps of this node's clock.
    fn bound_change(&self, later: &Sample) -> (Micros, Micros) {
        let jumps = (later.reading.jumps.subtract(self.reading.jumps)).unwrap_or_default();
        (
            later.fall - self.fall - jumps.backward,
            later.rise - self.rise - jumps.forward,
        )
    }

    /// How far this node's clock was set back and forward until `later`, apart from jumps.
    fn bound_own_change(&self, later: &Sample) -> (Micros, Micros) {
        let get_totals = |ClockReading {
                              movement, jumps, ..
                          }| {
            (
                movement.backward - jumps.backward,
                movement.forward - jumps.forward,
            )
        };
        let (first, last) = (get_totals(self.reading), get_totals(later.reading));
        (last.0 - first.0, last.1 - first.1)
    }
}

/// A sample with the bounds that its series gives it.
struct Estimate {
    sample: Sample,
    drift_rate: f64,
}

impl Estimate {
    /// The bounds for up to `duration` before or after the sample, in which the clocks lower and raise the offset as given.
    fn extrapolate(&self, duration: Micros, (fall, rise): (Micros, Micros)) -> OffsetPeriod {
        let drift = (self.drift_rate * duration.clamp(0, VALIDITY) as f64) as Micros;
        let error = (drift - DRIFT_MARGIN / 2).max(0);
        (self.sample.offset).widen(error.saturating_add(fall), error.saturating_add(rise))
    }

    /// The bounds from this sample until `later`.
    fn list_periods_until(&self, later: &Estimate) -> Vec<OffsetPeriod> {
        let (first, last) = (self.sample, later.sample);
        let ((fall, rise), (backward, forward)) =
            (first.bound_change(&last), first.bound_own_change(&last));
        if !first.is_connected(&last) {
            let mut periods = vec![
                self.extrapolate(VALIDITY, (fall, rise)),
                later.extrapolate(VALIDITY, (rise, fall)),
            ];
            periods[0].window = first.offset.window.widen(backward, forward);
            periods[1].window = last.offset.window.widen(forward, backward);
            return periods;
        }
        // A steady offset lies between its two ends. Any other may have drifted one way and moved the other, or moved away
        // and back.
        let is_steady = !last.starts_series && first.get_movement(&last) == 0;
        let duration = if is_steady {
            0
        } else {
            first.get_max_distance(&last)
        };
        let hull = (self.extrapolate(duration, (0, 0))).unite(&later.extrapolate(duration, (0, 0)));
        let from_first = self.extrapolate(duration, (fall, rise));
        let from_last = later.extrapolate(duration, (rise, fall));
        vec![OffsetPeriod {
            low: hull.low.min(from_first.low.max(from_last.low)),
            high: hull.high.max(from_first.high.min(from_last.high)),
            window: Window {
                since: first.offset.window.since - backward,
                until: last.offset.window.until + backward,
            },
        }]
    }
}

/// An upper bound on how fast the offset changes in `series`, apart from the observed movements.
fn bound_drift_rate(series: &[Sample]) -> f64 {
    let (mut proven_rate, mut allowed_rate) = (0.0_f64, f64::MAX);
    for (index, first) in series.iter().enumerate() {
        for last in &series[index + 1..] {
            let distance = first.get_distance(last).max(BURST_DURATION) as f64;
            let (from, to) = (first.project_offset(last, 0.0), last.offset);
            let hull = from.unite(&to);
            proven_rate = proven_rate.max(from.get_distance(&to) as f64 / distance);
            allowed_rate = allowed_rate.min(hull.get_width() as f64 / distance);
        }
    }
    allowed_rate.clamp(proven_rate, proven_rate + ORDINARY_DRIFT_RATE)
}

fn estimate_series(series: &[Sample]) -> impl Iterator<Item = Estimate> {
    let drift_rate = (series[0].final_drift_rate).unwrap_or_else(|| bound_drift_rate(series));
    let widths = series.iter().map(|sample| sample.offset.get_width());
    let min_width = widths.min().unwrap_or(0);
    series.iter().map(move |&(mut sample)| {
        let own = sample.offset;
        let projections = (series.iter()).map(|other| other.project_offset(&sample, drift_rate));
        let (low, high) = projections.fold((own.low, own.high), |(low, high), other| {
            (low.max(other.low), high.min(other.high))
        });
        sample.offset.low = (low.min(high.saturating_sub(min_width))).max(own.low);
        sample.offset.high = (high.max(low.saturating_add(min_width))).min(own.high);
        Estimate { sample, drift_rate }
    })
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct ClockSamples {
    /// Oldest first.
    samples: Vec<Sample>,
    /// At the last sample.
    peer_movement: Option<ClockMovement>,
    has_removed_samples: bool,
}

impl ClockSamples {
    /// Returns the final periods before the oldest sample that stays.
    pub fn add_sample(&mut self, ping: &PingTimes) -> Vec<OffsetPeriod> {
        let Some(offset) = ping.bound_offset() else {
            return Vec::new();
        };
        let mut sample = self.build_sample(offset, ping.received, ping.peer_movement);
        let last = self.list_estimates().pop().map(|estimate| estimate.sample);
        let last = last.filter(|last| last.is_connected(&sample));
        if last.is_none()
            && offset.get_width() > MAX_UNPROVEN_WIDTH
            && offset.get_least_offset().saturating_abs() < MIN_PROVEN_OFFSET
        {
            return Vec::new();
        }
        sample.starts_series = last.is_none_or(|last| {
            let expected = last.project_offset(&sample, MAX_DRIFT_RATE);
            expected.get_distance(&offset) > DRIFT_MARGIN
        });
        self.peer_movement = ping.peer_movement;
        match self.samples.last_mut() {
            Some(last)
                if last.get_distance(&sample) <= BURST_DURATION
                    && last.get_movement(&sample) == 0
                    && last.offset.get_distance(&offset) == 0 =>
            {
                last.offset = OffsetPeriod {
                    low: last.offset.low.max(offset.low),
                    high: last.offset.high.min(offset.high),
                    window: last.offset.window.unite(offset.window),
                };
            }
            _ => self.samples.push(sample),
        }
        if self.samples.len() <= MAX_SAMPLE_COUNT {
            return Vec::new();
        }
        let estimates = self.list_estimates();
        let periods = self.list_periods_between(&estimates[..2]);
        self.samples.remove(0);
        self.samples[0] = estimates[1].sample;
        let has_ended = self.samples[1..].iter().any(|sample| sample.starts_series);
        self.samples[0].final_drift_rate = has_ended.then_some(estimates[1].drift_rate);
        self.has_removed_samples = true;
        periods
    }

    fn build_sample(
        &self,
        offset: OffsetPeriod,
        reading: ClockReading,
        peer_movement: Option<ClockMovement>,
    ) -> Sample {
        let (rise, fall) = self.samples.last().map_or((0, 0), |last| {
            let own = (reading.movement.subtract(last.reading.movement)).unwrap_or_default();
            let peer = (peer_movement.zip(self.peer_movement))
                .and_then(|(later, earlier)| later.subtract(earlier))
                .unwrap_or_default();
            (
                (last.rise.saturating_add(own.forward)).saturating_add(peer.backward),
                (last.fall.saturating_add(own.backward)).saturating_add(peer.forward),
            )
        });
        Sample {
            offset,
            reading,
            rise,
            fall,
            starts_series: true,
            final_drift_rate: None,
        }
    }

    fn list_estimates(&self) -> Vec<Estimate> {
        let series = self.samples.chunk_by(|_, later| !later.starts_series);
        series.flat_map(estimate_series).collect()
    }

    /// `estimates` start with the oldest sample.
    fn list_periods_between(&self, estimates: &[Estimate]) -> Vec<OffsetPeriod> {
        let first = estimates.first().filter(|_| !self.has_removed_samples);
        let earlier_period = first.map(|first| first.extrapolate(VALIDITY, (0, 0)));
        let periods =
            (estimates.array_windows()).flat_map(|[first, last]| first.list_periods_until(last));
        earlier_period.into_iter().chain(periods).collect()
    }

    /// The periods that [`Self::add_sample`] has not returned, in the order of true time. The first and the last also hold
    /// for [`VALIDITY`] beyond their windows, as far as that is before `now`, when the peer's clock had `peer_movement`.
    pub fn list_periods(
        &self,
        now: ClockReading,
        peer_movement: Option<ClockMovement>,
    ) -> Vec<OffsetPeriod> {
        let estimates = self.list_estimates();
        let mut periods = self.list_periods_between(&estimates);
        if let Some(estimate) = estimates.last() {
            let last = estimate.sample;
            let window = Window::at(now.time);
            let current = self.build_sample(
                OffsetPeriod {
                    window,
                    ..last.offset
                },
                now,
                peer_movement,
            );
            let (elapsed, (backward, forward)) = (
                last.get_max_distance(&current),
                last.bound_own_change(&current),
            );
            periods.push(OffsetPeriod {
                window: last.offset.window.widen(backward, forward),
                ..estimate.extrapolate(elapsed, last.bound_change(&current))
            });
            if now.jumps != last.reading.jumps && last.get_distance(&current) <= VALIDITY {
                // What looks like a jump forward may have been a pause of the machine.
                let change = (current.fall - last.fall, current.rise - last.rise);
                periods.push(OffsetPeriod {
                    window: window.widen(forward, backward),
                    ..estimate.extrapolate(elapsed, change)
                });
            }
        }
        periods
    }

    /// The latest bounds, with the reading of this node's clock and the movement of the peer's at that time.
    pub fn get_last_offset(&self) -> Option<(OffsetPeriod, ClockReading, Option<ClockMovement>)> {
        let last = self.list_estimates().pop()?.sample;
        Some((last.offset, last.reading, self.peer_movement))
    }

    /// That of the best sample since the last contradiction.
    pub fn find_min_width(&self) -> Option<Micros> {
        let start = (self.samples.iter()).rposition(|sample| sample.starts_series);
        let series = self.samples[start.unwrap_or(0)..].iter();
        series.map(|sample| sample.offset.get_width()).min()
    }
}
