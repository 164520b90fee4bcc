//! The slews of this node's clock that are fast enough to change the time between two of its events.

use super::clock_movement::ClockReading;
use insitu_join::OffsetPeriod;
use insitu_query::Micros;
use insitu_query::time::{MILLISECOND, SECOND, Window};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// A slower slew moves the clock by less than one part in this many.
const MIN_RATE_DIVISOR: Micros = 500;
/// Movements that are at most this far apart are one slew.
const MAX_INTERRUPTION: Micros = 2 * SECOND;
const MAX_SLEW_COUNT: usize = 128;
/// Every owner gets the slews of every node, so only the largest count.
const MAX_REPORTED_COUNT: usize = 4;
const MIN_REPORTED_SIZE: Micros = 10 * MILLISECOND;

/// Oldest first. See [`insitu_join::ClockOffset::slews`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FastSlews(Vec<OffsetPeriod>);

impl FastSlews {
    /// The clock was not stepped between the two readings.
    pub(super) fn add_readings(&mut self, earlier: ClockReading, later: ClockReading) {
        let movement = (later.movement.subtract(earlier.movement)).unwrap_or_default();
        let elapsed = later.time - earlier.time;
        // A suspended machine's oscillator stands still, which no slew can equal.
        if movement.get_total() <= elapsed / MIN_RATE_DIVISOR || movement.get_total() > elapsed / 4
        {
            return;
        }
        let window = Window {
            since: earlier.time,
            until: later.time,
        };
        match self.0.last_mut() {
            Some(last) if last.window.widen(0, MAX_INTERRUPTION).overlaps(window) => {
                *last = last.widen(movement.backward, movement.forward);
                last.window = last.window.unite(window);
            }
            _ => {
                self.0.pop_if(|last| last.get_width() < MIN_REPORTED_SIZE);
                self.0.push(OffsetPeriod {
                    low: -movement.backward,
                    high: movement.forward,
                    window,
                });
            }
        }
        if self.0.len() > MAX_SLEW_COUNT {
            self.0.remove(0);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_slews(&self, window: Window) -> Vec<OffsetPeriod> {
        let mut slews = self.0.clone();
        slews.retain(|slew| slew.window.overlaps(window) && slew.get_width() >= MIN_REPORTED_SIZE);
        slews.sort_by_key(|slew| Reverse(slew.get_width()));
        slews.truncate(MAX_REPORTED_COUNT);
        slews
    }
}
