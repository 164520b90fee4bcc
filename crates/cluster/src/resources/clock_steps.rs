//! The steps of this node's own wall clock, which show against the time since the machine's boot.
//!
//! Offsets between nodes cannot tell which clock was stepped. With its own steps, a coordinator gives a query a reference
//! clock that has none, and any other node discards the uncertainty that another node's step has left in its offset.

use crate::state_file::{decode_state_file, encode_state_file};
use insitu_join::{ClockOffset, OffsetPeriod};
use insitu_protocol::runtime::Runtime;
use insitu_query::Micros;
use insitu_query::time::{MILLISECOND, SECOND, Window};
use insitu_trust::{TrustError, Visibility, write_atomically};
use serde::{Deserialize, Serialize};
use std::path::Path;

/// A smaller change is no step, and a sample that takes longer is discarded.
const MIN_STEP: Micros = 2 * MILLISECOND;
/// Smaller steps correct the drift of the boot time as well, so the reference clock keeps them.
const MIN_REFERENCE_STEP: Micros = SECOND;
/// Within this time of a step, every peer has measured its offset again.
const MEASUREMENT_DELAY: Micros = 30 * SECOND;
/// An interval of offsets up to this width comes from pings, and not from a step.
const MAX_MEASURED_WIDTH: Micros = 100 * MILLISECOND;
const MAX_RUN_COUNT: usize = 128;
const FILE_NAME: &str = "clock-steps-v1";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClockSteps {
    boot_id: String,
    /// Of that boot, oldest first. A step lies between each two.
    runs: Vec<Run>,
    /// Of earlier boots, oldest first.
    earlier_steps: Vec<Step>,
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

pub(super) fn is_measured(period: &OffsetPeriod) -> bool {
    period.high.saturating_sub(period.low) <= MAX_MEASURED_WIDTH
}

impl ClockSteps {
    pub fn take_sample(&mut self, runtime: &dyn Runtime) {
        let before = runtime.get_boot_time();
        let time = runtime.get_time();
        if let Some(((boot_id, boot_time), (_, after))) = before.zip(runtime.get_boot_time())
            && after - boot_time < MIN_STEP / 2
        {
            self.add_sample(boot_id, boot_time, time);
        }
    }

    fn add_sample(&mut self, boot_id: &str, boot_time: Micros, time: Micros) {
        if self.boot_id != boot_id
            || (self.runs.last()).is_some_and(|run| run.last_boot_time > boot_time)
        {
            self.boot_id = boot_id.into();
            let steps = Vec::from_iter(self.list_steps());
            self.earlier_steps = steps[steps.len().saturating_sub(MAX_RUN_COUNT)..].to_vec();
            self.runs.clear();
        }
        let difference = time - boot_time;
        match self.runs.last_mut() {
            Some(run) if (run.difference - difference).abs() < MIN_STEP => {
                run.last_boot_time = boot_time
            }
            _ => self.runs.push(Run {
                difference,
                first_boot_time: boot_time,
                last_boot_time: boot_time,
            }),
        }
        if self.runs.len() > MAX_RUN_COUNT {
            self.runs.remove(0);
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
        let mut steps =
            Vec::from_iter(self.list_steps().filter(|step| {
                step.size.abs() > MIN_REFERENCE_STEP && step.window.overlaps(window)
            }));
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
        ClockOffset { periods }
    }

    fn is_steady(&self, window: Window) -> bool {
        let is_sampled =
            |run: &Run| run.first_boot_time + run.difference - MEASUREMENT_DELAY <= window.since;
        self.runs.first().is_some_and(is_sampled)
            && self.list_steps().all(|step| !step.window.overlaps(window))
    }

    /// Narrows the `periods` of this node's offset that only steps of the nodes on the route to it have widened: this clock
    /// was steady, and the offset is the same on both sides. After the last period, the earlier side decides.
    pub fn narrow_periods(&self, periods: &mut [OffsetPeriod]) {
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
            if end > index + 1 && is_measured(&hull) && self.is_steady(hull.window) {
                for period in &mut periods[index + 1..end] {
                    // The offset of a measured side may lie just outside the interval, by its own error.
                    if period.low <= hull.high && hull.low <= period.high {
                        (period.low, period.high) = (hull.low, hull.high);
                    }
                }
            }
        }
    }

    /// An absent or damaged file gives no samples, and so narrows nothing.
    pub fn load(directory: &Path) -> ClockSteps {
        let bytes = std::fs::read(directory.join(FILE_NAME)).unwrap_or_default();
        decode_state_file(&bytes).unwrap_or_default()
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::resources::clock_history::ClockHistory;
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
                steps.add_sample("boot", time, own_time);
                let caller_time = read_clock(clocks[index.saturating_sub(1)], time);
                history.add_sample("caller", own_time - 100, caller_time, own_time + 100);
            }
            offsets.push(match offsets.last() {
                Some(offset) => history.compose("caller", offset, &steps).unwrap(),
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
