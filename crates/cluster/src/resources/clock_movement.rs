//! Measures how far this node's wall clock is stepped and slewed, against the machine's oscillator.

use insitu_protocol::ClockMovement;
use insitu_query::Micros;
use insitu_query::time::{MINUTE, SECOND};

/// A smaller deviation is counted once it has grown to this, so the noise of the readings does not add up.
const MIN_MOVEMENT: f64 = 100.0;
/// The kernel's limit on the correction of an oscillator's frequency. A faster change is a slew or a step.
const MAX_USUAL_RATE: f64 = 500e-6;
/// The usual rate is at first the mean over this time, and then follows a change within about [`RATE_DURATION`].
const FIRST_RATE_DURATION: Micros = 2 * SECOND;
const RATE_DURATION: Micros = 10 * MINUTE;
/// After a larger step, the clock shows times that are far from those before it.
pub(super) const MIN_JUMP: Micros = 2 * MINUTE;

/// This node's wall clock, and its movement until then.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct ClockReading {
    pub time: Micros,
    pub movement: ClockMovement,
    /// The part of `movement` in steps of over [`MIN_JUMP`].
    pub jumps: ClockMovement,
}

#[derive(Clone, Debug, Default)]
pub(super) struct MovementMeter {
    /// At the last sample.
    pub reading: ClockReading,
    last_raw_time: Option<Micros>,
    /// What the wall clock steadily gains on the oscillator. That is no movement, since it corrects the oscillator.
    usual_rate: f64,
    averaged_duration: Micros,
    uncounted_deviation: f64,
}

impl MovementMeter {
    pub fn add_sample(&mut self, raw_time: Micros, time: Micros) {
        let last_time = std::mem::replace(&mut self.reading.time, time);
        let Some(last_raw_time) = self.last_raw_time.replace(raw_time) else {
            return;
        };
        let elapsed = (raw_time - last_raw_time).max(0);
        let gain = (time - last_time - elapsed) as f64;
        let deviation = gain - self.usual_rate * elapsed as f64;
        if gain.abs() <= MAX_USUAL_RATE * elapsed as f64 + MIN_MOVEMENT / 2.0 {
            let duration = match self.averaged_duration < FIRST_RATE_DURATION {
                true => (self.averaged_duration + elapsed).max(SECOND / 10),
                false => RATE_DURATION.max(elapsed),
            };
            self.averaged_duration += elapsed;
            let change = deviation / duration as f64;
            self.usual_rate = (self.usual_rate + change).clamp(-MAX_USUAL_RATE, MAX_USUAL_RATE);
        }
        self.uncounted_deviation += deviation;
        if self.uncounted_deviation.abs() >= MIN_MOVEMENT {
            let deviation = std::mem::take(&mut self.uncounted_deviation) as Micros;
            let add_deviation = |total: &mut ClockMovement| {
                total.forward += deviation.max(0);
                total.backward -= deviation.min(0);
            };
            add_deviation(&mut self.reading.movement);
            if deviation.abs() > MIN_JUMP {
                add_deviation(&mut self.reading.jumps);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steady_correction_and_noise_are_no_movement() {
        let mut meter = MovementMeter::default();
        for index in 0..36_000 {
            let raw_time = index * SECOND / 10;
            meter.add_sample(raw_time, raw_time + raw_time / 12_500 + index % 3 * 10);
        }
        assert!(meter.reading.movement.get_total() <= 10_000, "{meter:?}");
    }
}
