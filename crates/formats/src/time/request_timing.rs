//! How the timestamp of a line that states a request's duration relates to the time at which the line was written.
//!
//! The index and a tuple have no durations, so this keeps one to within a quarter of its value.

use crate::Micros;
use serde::{Deserialize, Serialize};

const DATING_BITS: u32 = 2;
const IS_WHOLE_SECOND: u16 = 1 << DATING_BITS;
const CLASS_SHIFT: u32 = DATING_BITS + 1;
const CLASS_BITS: u32 = 7;
/// Each doubling of a duration has `1 << MANTISSA_BITS` classes. Each class is a further shape in the index.
const MANTISSA_BITS: u32 = 2;

/// The instant of its request that a line's timestamp stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dating {
    End = 1,
    Start = 2,
    /// The line's layout is that of writers of both kinds, such as Apache and gunicorn.
    StartOrEnd = 3,
}

impl Dating {
    pub fn from_bits(bits: u16) -> Option<Dating> {
        match bits % (1 << DATING_BITS) {
            0 => None,
            1 => Some(Dating::End),
            2 => Some(Dating::Start),
            _ => Some(Dating::StartOrEnd),
        }
    }
}

/// From bit 0: the [`Dating`], whether the timestamp is a whole second and not a millisecond, and the duration's class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestTiming(u16);

impl RequestTiming {
    pub const BIT_COUNT: u32 = CLASS_SHIFT + CLASS_BITS;

    /// `length` is the stated duration, of at most a day.
    pub fn new(dating: Dating, is_whole_second: bool, length: Micros) -> RequestTiming {
        let timing = RequestTiming(dating as u16 | (IS_WHOLE_SECOND * u16::from(is_whole_second)));
        let unit_count = match dating {
            Dating::End => 0,
            _ => (length / timing.get_class_unit()).clamp(0, 1 << 30),
        };
        let exponent = unit_count.max(1).ilog2().saturating_sub(MANTISSA_BITS);
        let class = (exponent << MANTISSA_BITS) as u16 + (unit_count >> exponent) as u16;
        RequestTiming(timing.0 | class << CLASS_SHIFT)
    }

    #[inline]
    pub fn from_bits(bits: u16) -> Option<RequestTiming> {
        Dating::from_bits(bits).map(|_| RequestTiming(bits % (1 << RequestTiming::BIT_COUNT)))
    }

    #[inline]
    pub fn get_bits(self) -> u16 {
        self.0
    }

    #[inline]
    pub fn get_dating(self) -> Dating {
        Dating::from_bits(self.0).unwrap_or(Dating::End)
    }

    #[inline]
    pub fn is_whole_second(self) -> bool {
        self.0 & IS_WHOLE_SECOND != 0
    }

    #[inline]
    fn get_class_unit(self) -> Micros {
        if self.is_whole_second() {
            16_000
        } else {
            1_000
        }
    }

    /// The least and the greatest time from the instant that the timestamp stands for to the request's end.
    pub fn bound_delay(self) -> (Micros, Micros) {
        let class = (self.0 >> CLASS_SHIFT) % (1 << CLASS_BITS);
        let exponent = (class >> MANTISSA_BITS).saturating_sub(1);
        let mantissa = Micros::from(class - (exponent << MANTISSA_BITS));
        let [least, most] = [0, 1].map(|it| ((mantissa + it) << exponent) * self.get_class_unit());
        match self.get_dating() {
            Dating::End => (0, 0),
            Dating::Start => (least, most),
            Dating::StartOrEnd => (0, most),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_contain_the_stated_duration() {
        for length in (0..2_000).chain((11..27).map(|shift| (1 << shift) + 12_345 % shift)) {
            let length = length * 1_000;
            let (least, most) = RequestTiming::new(Dating::Start, false, length).bound_delay();
            assert!((least..most).contains(&length), "{length}");
            assert!(most - least <= (length / 4).max(1_000), "{length}");
        }
    }
}
