//! The steps of this node's own wall clock, which show against the time since the machine's boot.
//!
//! Offsets between nodes cannot tell which clock was stepped. With its own steps, a coordinator gives a query a reference
//! clock that has none, and any other node discards the uncertainty that another node's step has left in its offset.

use super::clock_movement::{ClockReading, MovementMeter};
use super::clock_slews::FastSlews;
use crate::state_file::{decode_state_file, write_state_file};
use insitu_join::{ClockOffset, OffsetPeriod};
use insitu_protocol::runtime::Runtime;
use insitu_query::Micros;
use insitu_query::time::{MILLISECOND, SECOND, Window};
use insitu_trust::TrustError;
use serde::{Deserialize, Serialize};
use std::path::Path;

/// A smaller change is no step, and a sample that takes longer is discarded.
const MIN_STEP: Micros = 2 * MILLISECOND;
/// Smaller steps correct the drift of the boot time as well, so the reference clock keeps them.
const MIN_REFERENCE_STEP: Micros = SECOND;
/// Within this time of a step, every peer has measured its offset again.
const MEASUREMENT_DELAY: Micros = 30 * SECOND;
/// An interval of offsets that is at most this much wider than the narrowest comes from pings, and not from a step.
const MAX_MEASURED_WIDENING: Micros = 100 * MILLISECOND;
/// A clock that moves by [`MIN_STEP`] within this time, without a step, is being slewed.
const SLEW_DURATION: Micros = 15 * SECOND;
/// A reading of the clocks that takes longer was interrupted, and is repeated.
const MAX_READING_DURATION: Micros = 40;
const MAX_READING_ATTEMPTS: usize = 4;
/// A clock gains or loses less than one part in this many while its machine is down or nobody measures it.
const DRIFT_DIVISOR: Micros = 10_000;
/// Every owner gets the runs of every node, so only the largest steps count between two events of one node.
const MAX_REPORTED_STEPS: usize = 6;
const MIN_REPORTED_STEP: Micros = 10 * MILLISECOND;
/// Every call carries them.
const MAX_REFERENCE_CHANGES: usize = 4;
const MAX_RUN_COUNT: usize = 128;
const FILE_NAME: &str = "clock-steps-v1";
const SLEWS_FILE_NAME: &str = "clock-slews-v1";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClockSteps {
    boot_id: String,
    /// Of that boot, oldest first. A step lies between each two, or a slew, which has the size 0.
    runs: Vec<Run>,
    /// Of earlier boots, oldest first.
    earlier_steps: Vec<Step>,
    #[serde(skip)]
    meter: MovementMeter,
    #[serde(skip)]
    pub fast_slews: FastSlews,
    /// The boot time and the total movement from which a slew is measured.
    #[serde(skip)]
    slew_start: Option<(Micros, Micros)>,
    /// The clock's last time before a reboot that this process has seen, until a peer shows whether that has stepped it.
    #[serde(skip)]
    time_before_reboot: Option<Micros>,
}

/// Consecutive samples with one difference between the wall clock and the boot time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Run {
    difference: Micros,
    first_boot_time: Micros,
    last_boot_time: Micros,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Step {
    /// Contains the times that the clock has shown between the samples on either side, and `MEASUREMENT_DELAY` more.
    window: Window,
    /// Positive if the clock was set forward.
    size: Micros,
}

impl Step {
    fn is_removed_from_reference(&self) -> bool {
        self.size.abs() > MIN_REFERENCE_STEP
    }
}

impl ClockSteps {
    pub fn take_sample(&mut self, runtime: &dyn Runtime) {
        let read_clocks = || {
            let raw_time = runtime.get_raw_time()?;
            let (time, boot_time) = (runtime.get_time(), runtime.get_boot_time());
            let duration = runtime.get_raw_time()? - raw_time;
            Some((duration, raw_time, time, boot_time))
        };
        let mut reading = read_clocks();
        for _ in 1..MAX_READING_ATTEMPTS {
            if reading.is_some_and(|(duration, ..)| duration > MAX_READING_DURATION) {
                reading = reading.min(read_clocks());
            }
        }
        if let Some((duration, raw_time, time, boot_time)) = reading
            && duration < MIN_STEP / 2
        {
            self.add_reading(raw_time, boot_time, time);
        }
    }

    pub(super) fn add_reading(
        &mut self,
        raw_time: Micros,
        boot_time: Option<(&str, Micros)>,
        time: Micros,
    ) {
        let earlier = self.meter.reading;
        self.meter.add_sample(raw_time, time);
        if let Some((boot_id, boot_time)) = boot_time {
            self.add_sample(boot_id, boot_time, time);
            if (self.runs.last()).is_some_and(|run| run.first_boot_time < boot_time) {
                self.fast_slews.add_readings(earlier, self.meter.reading);
            }
            self.record_slew(boot_time);
        }
    }

    /// The last sample.
    pub fn get_reading(&self) -> ClockReading {
        self.meter.reading
    }

    /// Ends the last run where a slew has started, if one has moved the clock until `boot_time`.
    fn record_slew(&mut self, boot_time: Micros) {
        let movement = self.meter.reading.movement.get_total();
        let (start, start_movement) = *self.slew_start.get_or_insert((boot_time, movement));
        let Some(run) = self.runs.last_mut() else {
            return;
        };
        let is_after_step = run.first_boot_time > start;
        if !is_after_step && movement - start_movement >= MIN_STEP {
            let later = Run {
                first_boot_time: boot_time,
                ..*run
            };
            run.last_boot_time = start;
            if let [.., earlier, run] = self.runs[..]
                && earlier.difference == run.difference
                && run.first_boot_time == start
            {
                self.runs.pop();
            }
            self.add_run(later);
        } else if !is_after_step && boot_time - start < SLEW_DURATION {
            return;
        }
        self.slew_start = Some((boot_time, movement));
    }

    /// Past [`MAX_RUN_COUNT`], two slews become one, or else the oldest step is forgotten.
    fn add_run(&mut self, run: Run) {
        self.runs.push(run);
        if self.runs.len() > MAX_RUN_COUNT {
            let is_between_slews = |[earlier, run, later]: &[Run; 3]| {
                earlier.difference == run.difference && run.difference == later.difference
            };
            let index = self.runs.array_windows().position(is_between_slews);
            self.runs.remove(index.map_or(0, |index| index + 1));
        }
    }

    fn add_sample(&mut self, boot_id: &str, boot_time: Micros, time: Micros) {
        if self.boot_id != boot_id
            || (self.runs.last()).is_some_and(|run| run.last_boot_time > boot_time)
        {
            self.boot_id = boot_id.into();
            self.time_before_reboot =
                (self.runs.last()).map(|run| run.last_boot_time + run.difference);
            let steps = Vec::from_iter(self.list_steps());
            self.earlier_steps = steps[steps.len().saturating_sub(MAX_RUN_COUNT)..].to_vec();
            self.runs.clear();
        }
        let difference = time - boot_time;
        match self.runs.last_mut() {
            Some(run) if (run.difference - difference).abs() < MIN_STEP => {
                run.last_boot_time = boot_time
            }
            _ => self.add_run(Run {
                difference,
                first_boot_time: boot_time,
                last_boot_time: boot_time,
            }),
        }
    }

    /// While a machine is paused, its boot time can stand still, so the right time afterwards looks like a step. This
    /// discards the last step if it is the only one since `start`, and exceeds `change`, the bounds on how far the clock
    /// has really moved since then.
    pub(super) fn discard_pause(&mut self, start: ClockReading, change: &OffsetPeriod) {
        let [.., earlier, later] = self.runs[..] else {
            return;
        };
        let size = later.difference - earlier.difference;
        let max_change = (change.low.saturating_abs()).max(change.high.saturating_abs());
        let was_set_back =
            self.meter.reading.movement.backward - start.movement.backward >= MIN_STEP;
        if size > max_change.saturating_mul(2).max(MIN_STEP)
            && !was_set_back
            && earlier.first_boot_time + earlier.difference <= start.time
            && start.time < later.first_boot_time + later.difference - size
            && later.first_boot_time + later.difference <= change.window.until
        {
            self.runs.pop();
            for run in &mut self.runs {
                run.difference += size;
                run.first_boot_time -= size;
                run.last_boot_time -= size;
            }
            let last_index = self.runs.len() - 1;
            self.runs[last_index].last_boot_time = later.last_boot_time;
        }
    }

    /// Records a step at the last reboot, if `change`, which bounds how far the clock has moved since before it, needs one.
    pub(super) fn add_reboot_step(&mut self, change: &OffsetPeriod) {
        let (Some(earlier_time), Some(first), Some(last)) =
            (self.time_before_reboot, self.runs.first(), self.runs.last())
        else {
            return;
        };
        let size = change.low.midpoint(change.high) - (last.difference - first.difference);
        let later_time = first.first_boot_time + first.difference;
        let error = change.get_width() + (later_time - size - earlier_time).abs() / DRIFT_DIVISOR;
        if size.abs() > error.saturating_mul(2).max(MIN_REFERENCE_STEP) {
            let window = Window {
                since: earlier_time + size.min(0),
                until: later_time - size.min(0) + MEASUREMENT_DELAY,
            };
            self.earlier_steps.push(Step { window, size });
            self.time_before_reboot = None;
        }
    }

    fn list_steps(&self) -> impl DoubleEndedIterator<Item = Step> {
        let current_steps = self.runs.array_windows().map(|[earlier, later]| Step {
            window: Window {
                since: earlier.last_boot_time + earlier.difference.min(later.difference),
                until: later.first_boot_time
                    + earlier.difference.max(later.difference)
                    + MEASUREMENT_DELAY,
            },
            size: later.difference - earlier.difference,
        });
        self.earlier_steps.iter().copied().chain(current_steps)
    }

    /// This node's clock minus a reference clock that equals it at the end of `window`, and has none of its large steps.
    pub fn build_reference_offset(&self, window: Window) -> ClockOffset {
        let mut steps = Vec::from_iter(
            self.list_steps()
                .filter(|step| step.is_removed_from_reference() && step.window.overlaps(window)),
        );
        let mut periods = Vec::new();
        let (mut until, mut offset) = (window.until, 0);
        while let Some(last) = steps.last() {
            let mut uncertain = OffsetPeriod {
                low: offset,
                high: offset,
                window: last.window,
            };
            let later = uncertain;
            // A step may have set the clock back past earlier ones.
            while let Some(step) = steps.pop_if(|step| step.window.until > uncertain.window.since) {
                offset -= step.size;
                uncertain.low = uncertain.low.min(offset);
                uncertain.high = uncertain.high.max(offset);
                uncertain.window = uncertain.window.unite(step.window);
            }
            let later_window = Window {
                since: uncertain.window.until,
                until,
            };
            periods.push(OffsetPeriod {
                window: later_window,
                ..later
            });
            uncertain.window = uncertain.window.intersect(Window { until, ..window });
            periods.push(uncertain);
            until = until.min(uncertain.window.since);
        }
        periods.push(OffsetPeriod {
            low: offset,
            high: offset,
            window: Window { until, ..window },
        });
        periods.retain(|period| period.window.since < period.window.until);
        periods.reverse();
        ClockOffset::new(periods)
    }

    /// The movements of this clock within `window` that [`Self::build_reference_offset`] keeps. Each has its times on the
    /// reference clock, and bounds on its size.
    pub fn list_reference_changes(&self, window: Window) -> Vec<OffsetPeriod> {
        let (mut changes, mut offset) = (Vec::<OffsetPeriod>::new(), 0);
        for step in (self.list_steps().rev()).filter(|step| step.window.overlaps(window)) {
            // The size of a slew is not recorded.
            let size = if step.size == 0 {
                Micros::MAX
            } else {
                step.size.abs()
            };
            let change = OffsetPeriod {
                low: -size,
                high: size,
                window: step.window.widen(offset, -offset),
            };
            match changes.get_mut(MAX_REFERENCE_CHANGES - 1) {
                _ if step.is_removed_from_reference() => offset -= step.size,
                Some(oldest) => {
                    *oldest = oldest.widen(size, size);
                    oldest.window = oldest.window.unite(change.window);
                }
                None => changes.push(change),
            }
        }
        changes
    }

    /// See [`ClockOffset::runs`]. It has only the steps within `window`.
    pub fn list_runs(&self, window: Window) -> Vec<OffsetPeriod> {
        let mut steps =
            Vec::from_iter(self.list_steps().filter(|step| {
                step.size.abs() >= MIN_REPORTED_STEP && step.window.overlaps(window)
            }));
        while steps.len() > MAX_REPORTED_STEPS {
            let smallest = (0..steps.len()).min_by_key(|&index| steps[index].size.abs());
            steps.remove(smallest.unwrap_or(0));
        }
        if steps.is_empty() {
            return Vec::new();
        }
        // A clock that started ahead is not known to have shown the times before its first sample.
        let first_index = self
            .list_steps()
            .position(|step| step.window == steps[0].window);
        let since = (first_index.and_then(|index| index.checked_sub(self.earlier_steps.len())))
            .and_then(|index| {
                self.runs[..=index]
                    .iter()
                    .map(|run| run.first_boot_time + run.difference)
                    .min()
            });
        let mut runs = vec![OffsetPeriod {
            low: 0,
            high: 0,
            window: Window {
                since: since.unwrap_or(Window::ALL.since),
                ..Window::ALL
            },
        }];
        for Step { window, size } in steps {
            let last_index = runs.len() - 1;
            let earlier = &mut runs[last_index];
            earlier.window.until = window.until - MEASUREMENT_DELAY - size.max(0) + 1;
            let offset = earlier.low + size;
            runs.push(OffsetPeriod {
                low: offset,
                high: offset,
                window: Window {
                    since: window.since + size.max(0),
                    ..Window::ALL
                },
            });
        }
        runs
    }

    fn is_steady(&self, window: Window) -> bool {
        let is_sampled =
            |run: &Run| run.first_boot_time + run.difference - MEASUREMENT_DELAY <= window.since;
        self.runs.first().is_some_and(is_sampled)
            && self.list_steps().all(|step| !step.window.overlaps(window))
    }

    /// Narrows the `periods` of this node's offset that only steps of the nodes on the route to it have widened: this clock
    /// was steady, and the offset is the same on both sides, apart from `reference_changes`. After the last period, the
    /// earlier side decides.
    pub fn narrow_periods(&self, periods: &mut [OffsetPeriod], reference_changes: &[OffsetPeriod]) {
        let min_width = periods.iter().map(OffsetPeriod::get_width).min();
        let max_width = min_width.unwrap_or(0).saturating_add(MAX_MEASURED_WIDENING);
        let is_measured = |period: &OffsetPeriod| period.get_width() <= max_width;
        let measured_indexes =
            Vec::from_iter((0..periods.len()).filter(|&index| is_measured(&periods[index])));
        let ends = measured_indexes
            .iter()
            .skip(1)
            .copied()
            .chain([periods.len()]);
        for (&index, end) in measured_indexes.iter().zip(ends) {
            let (earlier, later) = (periods[index], *periods.get(end).unwrap_or(&periods[index]));
            let hull = OffsetPeriod {
                low: earlier.low.min(later.low),
                high: earlier.high.max(later.high),
                window: Window {
                    since: earlier.window.until,
                    until: periods[end - 1].window.until,
                },
            };
            let reference_window = hull.window.widen(hull.high, hull.low.saturating_neg());
            if end > index + 1 && is_measured(&hull) && self.is_steady(hull.window) {
                let drift = match end == periods.len() {
                    true => {
                        (hull.window.until.min(self.meter.reading.time) - hull.window.since).max(0)
                    }
                    false => 0,
                } / DRIFT_DIVISOR;
                let changes = (reference_changes.iter())
                    .filter(|change| change.window.overlaps(reference_window));
                let error = changes.fold(drift, |error, change| error.saturating_add(change.high));
                let hull = hull.widen(error, error);
                for period in &mut periods[index + 1..end] {
                    // The offset of a measured side may lie just outside the interval, by its own error.
                    if period.get_distance(&hull) == 0 && hull.get_width() < period.get_width() {
                        (period.low, period.high) = (hull.low, hull.high);
                    }
                }
            }
        }
    }

    /// An absent or damaged file gives no samples, and so narrows nothing.
    pub fn load(directory: Option<&Path>, instance_id: u64) -> ClockSteps {
        let read_file = |name| std::fs::read(directory?.join(name)).ok();
        let mut steps: ClockSteps =
            decode_state_file(&read_file(FILE_NAME).unwrap_or_default()).unwrap_or_default();
        steps.fast_slews =
            decode_state_file(&read_file(SLEWS_FILE_NAME).unwrap_or_default()).unwrap_or_default();
        steps.meter.reading.movement.instance_id = instance_id;
        steps
    }

    pub fn save(&self, directory: &Path) -> Result<(), TrustError> {
        if !self.fast_slews.is_empty() {
            write_state_file(&directory.join(SLEWS_FILE_NAME), &self.fast_slews)?;
        }
        write_state_file(&directory.join(FILE_NAME), self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::resources::clock_history::{CallerClock, ClockHistory};
    use crate::resources::clock_samples::PingTimes;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    const DURATION: Micros = 600 * SECOND;
    const EPOCH: Micros = 1_000_000 * SECOND;

    /// The true time and the size of a clock's only step.
    type Clock = (Micros, Micros);

    fn read_clock((step_time, size): Clock, time: Micros) -> Micros {
        EPOCH + time + if time >= step_time { size } else { 0 }
    }

    /// The offsets of `clocks`, each of which is reached through the one before it.
    fn measure_offsets(clocks: &[Clock]) -> Vec<ClockOffset> {
        let mut offsets = Vec::new();
        for (index, &clock) in clocks.iter().enumerate() {
            let (mut steps, mut history) = (ClockSteps::default(), ClockHistory::default());
            for time in (index as Micros * 4 * SECOND..DURATION).step_by(15 * SECOND as usize) {
                let own_time = read_clock(clock, time);
                steps.add_reading(time, Some(("boot", time)), own_time);
                let read_own_clock = |delay| ClockReading {
                    time: own_time + delay,
                    ..steps.get_reading()
                };
                let ping = PingTimes {
                    sent: read_own_clock(-100),
                    peer_time: read_clock(clocks[index.saturating_sub(1)], time),
                    peer_movement: None,
                    received: read_own_clock(100),
                };
                history.add_sample("caller", &ping, &mut steps);
            }
            offsets.push(match offsets.last() {
                Some(offset) => {
                    let caller = CallerClock {
                        offset,
                        movement: None,
                        reference_changes: &[],
                    };
                    history.compose("caller", &caller, &steps).unwrap()
                }
                None => steps.build_reference_offset(Window::ALL),
            });
        }
        offsets
    }

    #[test]
    fn step_before_a_reboot_stays_out_of_the_reference() {
        let mut steps = ClockSteps::default();
        for time in (0..DURATION).step_by(15 * SECOND as usize) {
            let (boot_id, boot_time) = match time < 400 * SECOND {
                true => ("first", time),
                false => ("second", time - 400 * SECOND),
            };
            steps.add_sample(
                boot_id,
                boot_time,
                read_clock((200 * SECOND, 60 * SECOND), time),
            );
        }
        let offset = steps.build_reference_offset(Window::ALL);
        for (second, expected) in [(100, -60 * SECOND), (400, 0), (600, 0)] {
            let period = offset.find_period(EPOCH + second * SECOND).unwrap();
            assert_eq!((period.low, period.high), (expected, expected));
        }
    }

    /// Bug 1387.
    #[test]
    fn steady_peer_reveals_a_step_at_a_reboot() {
        for size in [60 * SECOND, -60 * SECOND, 0] {
            let directory = tempfile::tempdir().unwrap();
            let mut steps = ClockSteps::default();
            for (boot_id, start) in [("first", 0), ("second", 400 * SECOND)] {
                steps = ClockSteps::load(Some(directory.path()), start as u64);
                let mut history = ClockHistory::load(directory.path());
                for boot_time in (0..300 * SECOND).step_by(15 * SECOND as usize) {
                    let time = start + boot_time;
                    let own_time = read_clock((350 * SECOND, size), time);
                    steps.add_reading(boot_time, Some((boot_id, boot_time)), own_time);
                    let ping = PingTimes {
                        sent: steps.get_reading(),
                        peer_time: EPOCH + time,
                        peer_movement: Some(Default::default()),
                        received: steps.get_reading(),
                    };
                    history.add_sample("peer", &ping, &mut steps);
                }
                history.save(directory.path(), steps.get_reading()).unwrap();
                steps.save(directory.path()).unwrap();
            }
            let offset = steps.build_reference_offset(Window::ALL);
            for (second, expected) in [(100, -size), (600, 0)] {
                let period = offset.find_period(EPOCH + second * SECOND).unwrap();
                assert_eq!((period.low, period.high), (expected, expected));
            }
        }
    }

    #[test]
    fn offsets_contain_the_truth_and_stay_narrow_on_a_steady_clock() {
        for seed in 0..500 {
            let mut rng = StdRng::seed_from_u64(seed);
            let step_time = rng.random_range(200..400) * SECOND;
            let size = [-60, -2, 2, 60][rng.random_range(0..4)] * SECOND;
            let clocks = [(); 3].map(|()| (step_time, size * rng.random_range(0..2)));
            let reference_shift = clocks[0].1;
            for (clock, offset) in clocks.into_iter().zip(measure_offsets(&clocks)) {
                for time in (20 * SECOND..DURATION - 20 * SECOND).step_by(SECOND as usize) {
                    let own_time = read_clock(clock, time);
                    let expected = own_time - (EPOCH + time + reference_shift);
                    let period = offset.find_period(own_time);
                    let period = period
                        .unwrap_or_else(|| panic!("{clocks:?}, {clock:?} at {time}: {offset:?}"));
                    let case = || format!("{clocks:?}, {clock:?} at {time}: {period:?}");
                    assert!((period.low..=period.high).contains(&expected), "{}", case());
                    assert!(
                        clock.1 != 0 || period.high - period.low < 10 * MILLISECOND,
                        "{}",
                        case()
                    );
                }
            }
        }
    }
}
