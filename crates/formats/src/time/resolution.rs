//! How exactly an event's time is known.

use crate::{JournalQueue, Micros, RequestTiming};
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;

/// A timestamp stands for the interval `[time, time + resolution)`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Resolution {
    #[default]
    Microsecond,
    Millisecond,
    Second,
    /// The event has no timestamp. Its time is an earlier event's, as in each line of a Rails request after `Started`,
    /// or a write time.
    Undated(TimeBounds),
    /// A microsecond, of an entry of the journal. File order holds only among the entries of its queue.
    Queued(JournalQueue),
    /// The line states the duration of a request. It is dated at that request's start, or may be, or is an access line
    /// in whole seconds. Its bounds are those of the request's end, at which it was written.
    Request(RequestTiming),
}

/// The resolution of the time that an event without a timestamp takes, and how far from that interval it can lie.
///
/// From bit 0: 5 bits for the class of the delay, 5 for that of the lead, and 2 for the resolution. All zeros are
/// an inherited whole second, which is the only value that 0.3.0 has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimeBounds(u16);

const CLASS_BITS: u32 = 5;
/// The class of a distance without a bound.
const MAX_CLASS: u16 = (1 << CLASS_BITS) - 1;
/// The class of [`Resolution::MAX_INHERITED_AGE`].
const INHERITED_CLASS: u16 = 5;
/// Over 1,000 years. Sums of a few such distances and times do not overflow.
const UNBOUNDED_DISTANCE: Micros = 1 << 55;

/// Class 0 is no distance. Each further class has twice the distance of the one before.
#[inline]
fn get_class_distance(class: u16) -> Micros {
    match class {
        0 => 0,
        MAX_CLASS => UNBOUNDED_DISTANCE,
        _ => Resolution::MAX_INHERITED_AGE << class >> INHERITED_CLASS,
    }
}

/// The lowest class whose distance is at least `distance`.
fn find_class(distance: Micros) -> u16 {
    (0..MAX_CLASS)
        .find(|&class| get_class_distance(class) >= distance)
        .unwrap_or(MAX_CLASS)
}

impl TimeBounds {
    pub const BIT_COUNT: u32 = 2 * CLASS_BITS + 2;

    #[inline]
    pub fn from_bits(bits: u16) -> TimeBounds {
        TimeBounds(bits % (1 << TimeBounds::BIT_COUNT))
    }

    #[inline]
    pub fn get_bits(self) -> u16 {
        self.0
    }
}

impl Resolution {
    /// An event without a timestamp keeps the previous timestamp unless it was written more than this much later.
    pub const MAX_INHERITED_AGE: Micros = 10_000_000;

    /// Of an event that takes a time of this resolution, and lies up to `lead` before its interval or `delay` after it.
    /// Both are rounded up, by less than a factor of 2 from 625 ms on.
    pub fn widen(self, lead: Micros, delay: Micros) -> Resolution {
        let unit = match self.get_unit() {
            Resolution::Microsecond => 2,
            Resolution::Millisecond => 1,
            _ => 0,
        };
        let classes = find_class(lead) << CLASS_BITS | find_class(delay) ^ INHERITED_CLASS;
        Resolution::Undated(TimeBounds(unit << (2 * CLASS_BITS) | classes))
    }

    /// The resolution of the time itself, without bounds or a queue.
    #[inline]
    pub fn get_unit(self) -> Resolution {
        match self {
            Resolution::Undated(TimeBounds(bits)) => match bits >> (2 * CLASS_BITS) {
                2 => Resolution::Microsecond,
                1 => Resolution::Millisecond,
                _ => Resolution::Second,
            },
            Resolution::Queued(_) => Resolution::Microsecond,
            Resolution::Request(timing) if timing.is_whole_second() => Resolution::Second,
            Resolution::Request(_) => Resolution::Millisecond,
            unit => unit,
        }
    }

    #[inline]
    pub fn get_request_timing(self) -> Option<RequestTiming> {
        match self {
            Resolution::Request(timing) => Some(timing),
            _ => None,
        }
    }

    /// For a caller that has the exact duration which the line states.
    #[inline]
    pub fn remove_request_timing(self) -> Resolution {
        self.get_request_timing().map_or(self, |_| self.get_unit())
    }

    /// The bits of its [`JournalQueue`], or 0.
    #[inline]
    pub fn get_queue_bits(self) -> u16 {
        match self {
            Resolution::Queued(queue) => queue.get_bits(),
            _ => 0,
        }
    }

    /// The inverse of [`Resolution::get_queue_bits`], for a microsecond.
    #[inline]
    pub fn from_queue_bits(bits: u16) -> Resolution {
        JournalQueue::from_bits(bits).map_or(Resolution::Microsecond, Resolution::Queued)
    }

    #[inline]
    pub fn is_whole_second(self) -> bool {
        self.get_unit() == Resolution::Second
    }

    /// The event happened at most this much before its time. Negative if it happened at least that much later.
    #[inline]
    pub fn get_max_lead(self) -> Micros {
        match self {
            Resolution::Undated(TimeBounds(bits)) => {
                get_class_distance(bits >> CLASS_BITS & MAX_CLASS)
            }
            Resolution::Queued(queue) => queue.get_max_lead(),
            Resolution::Request(timing) => -timing.bound_delay().0,
            _ => 0,
        }
    }

    /// The event happened less than this much after its time.
    #[inline]
    pub fn get_max_delay(self) -> Micros {
        match self {
            Resolution::Undated(TimeBounds(bits)) => {
                self.as_micros() + get_class_distance(bits & MAX_CLASS ^ INHERITED_CLASS)
            }
            Resolution::Queued(queue) => 1 + queue.get_max_delay(),
            Resolution::Request(timing) => self.as_micros() + timing.bound_delay().1,
            _ => self.as_micros(),
        }
    }

    #[inline]
    pub fn as_micros(self) -> Micros {
        match self.get_unit() {
            Resolution::Microsecond => 1,
            Resolution::Millisecond => 1_000,
            _ => 1_000_000,
        }
    }
}

/// From the finest unit to the coarsest, and then from the narrowest bounds to the widest.
impl Ord for Resolution {
    fn cmp(&self, other: &Resolution) -> Ordering {
        let get_key = |resolution: &Resolution| {
            (
                resolution.as_micros(),
                matches!(resolution, Resolution::Undated(_)),
                resolution.get_max_delay(),
                resolution.get_max_lead(),
                resolution.get_queue_bits(),
                resolution.get_request_timing().map(RequestTiming::get_bits),
            )
        };
        get_key(self).cmp(&get_key(other))
    }
}

impl PartialOrd for Resolution {
    fn partial_cmp(&self, other: &Resolution) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_are_rounded_up_by_less_than_a_factor_of_two() {
        let units = [
            Resolution::Microsecond,
            Resolution::Millisecond,
            Resolution::Second,
        ];
        for (unit, shift) in units.into_iter().cycle().zip(20..48) {
            let (lead, delay) = (1 << shift, 1 << (67 - shift));
            let resolution = unit.widen(lead, delay);
            assert_eq!(resolution.get_unit(), unit);
            assert!((lead..2 * lead).contains(&resolution.get_max_lead()));
            assert!((delay..2 * delay).contains(&(resolution.get_max_delay() - unit.as_micros())));
        }
        let unbounded = Resolution::Second.widen(Micros::MAX, -1);
        assert_eq!(unbounded.get_max_lead(), UNBOUNDED_DISTANCE);
        assert_eq!(unbounded.get_max_delay(), 1_000_000);
    }

    #[test]
    fn zero_bits_are_an_inherited_second() {
        let inherited = Resolution::Second.widen(0, Resolution::MAX_INHERITED_AGE);
        assert_eq!(inherited, Resolution::Undated(TimeBounds::from_bits(0)));
    }
}
