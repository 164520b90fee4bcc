//! Chooses the pass of a local time in the hour that daylight saving repeats.
//!
//! A step back is a late line, such as one with the start time of a request, or a pause of an hour less that step.

use crate::Micros;
use crate::time::timestamp::MICROS_PER_SECOND;
use serde::{Deserialize, Serialize};

/// A step back of less is a late line. One of half the repeated hour starts the second pass, and one between the two
/// has both readings.
const MAX_LINE_DELAY: Micros = 300 * MICROS_PER_SECOND;
/// Replaces [`MAX_LINE_DELAY`] where other evidence suggests the second pass. It is enough for threads that write out of order.
const MAX_THREAD_DELAY: Micros = 5 * MICROS_PER_SECOND;
/// After a late line, a busy log returns to within this of the time before it.
const MAX_RETURN_DISTANCE: Micros = 60 * MICROS_PER_SECOND;

/// What is known of an event that is dated in the first pass.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FirstPass {
    /// Also of each event outside the repeated hour.
    #[default]
    Decided,
    /// The event is in a burst that began at this time after a pause of about an hour, as those of an hourly job do.
    HourlyBurst(Micros),
    /// The event may be in the second pass.
    Undecided(Doubt),
}

/// Why an event may be in the second pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubt {
    /// It follows a step back or a pause. A return to this time ends the doubt.
    Step(Micros),
    /// It closely follows the start of a [`FirstPass::HourlyBurst`] at this time, so it may be of a short job's next run.
    ShortRun(Micros),
}

/// The times of a timestamp in both passes, and what precedes it.
pub struct Readings {
    pub first: Micros,
    pub second: Micros,
    pub previous_time: Micros,
    pub is_previous_in_second_pass: bool,
    /// A rotation has started the file in the second pass, so it has few lines of the first.
    pub starts_in_second_pass: bool,
}

impl Readings {
    /// `None` for the second pass. `previous` is of the previous event.
    pub fn choose_first(&self, previous: FirstPass) -> Option<FirstPass> {
        let (shift, step_back) = (self.second - self.first, self.previous_time - self.first);
        let previous = match previous {
            FirstPass::Undecided(Doubt::ShortRun(start)) => FirstPass::HourlyBurst(start),
            previous => previous,
        };
        let is_second = match previous {
            _ if step_back >= 2 * shift => return Some(FirstPass::Decided),
            _ if step_back < MAX_THREAD_DELAY => false,
            _ if step_back >= shift / 2 => true,
            FirstPass::HourlyBurst(start) => (start - self.first).abs() <= MAX_THREAD_DELAY,
            _ => {
                self.is_previous_in_second_pass
                    && (self.starts_in_second_pass || step_back >= MAX_LINE_DELAY)
            }
        };
        let pause_excess = -step_back - shift;
        let first_pass = match previous {
            _ if step_back >= MAX_LINE_DELAY => {
                FirstPass::Undecided(Doubt::Step(self.previous_time))
            }
            // A log with such pauses may have no line in the first pass.
            _ if pause_excess > MAX_LINE_DELAY => FirstPass::Undecided(Doubt::Step(Micros::MAX)),
            _ if pause_excess >= -MAX_LINE_DELAY => FirstPass::HourlyBurst(self.first),
            FirstPass::HourlyBurst(_) if step_back >= MAX_THREAD_DELAY => {
                FirstPass::Undecided(Doubt::Step(Micros::MAX))
            }
            FirstPass::Undecided(Doubt::Step(time))
                if time.abs_diff(self.first) <= MAX_RETURN_DISTANCE as u64 =>
            {
                FirstPass::Decided
            }
            // The second run of a short job has no step back that shows it, if it starts later within its hour than the first.
            FirstPass::HourlyBurst(start) if self.first - start < MAX_LINE_DELAY => {
                FirstPass::Undecided(Doubt::ShortRun(start))
            }
            _ => previous,
        };
        (!is_second).then_some(first_pass)
    }
}
