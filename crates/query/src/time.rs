//! Time ranges, and times and durations as text.

mod format;
mod parse;

pub use format::{format_duration, format_utc, to_timestamp};
pub use parse::{TimeError, parse_duration, parse_time};

use crate::Micros;
use serde::{Deserialize, Serialize};

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;
pub const MINUTE: Micros = 60 * SECOND;
pub const HOUR: Micros = 60 * MINUTE;
pub const DAY: Micros = 24 * HOUR;

/// The system clock.
pub fn get_current_time() -> Micros {
    jiff::Timestamp::now().as_microsecond()
}

/// The half-open range `[since, until)`. `Micros::MIN` and `Micros::MAX` mean "no bound".
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Window {
    pub since: Micros,
    pub until: Micros,
}

impl Window {
    pub const ALL: Window = Window {
        since: Micros::MIN,
        until: Micros::MAX,
    };

    /// The window that contains only `time`.
    pub fn at(time: Micros) -> Window {
        Window {
            since: time,
            until: time.saturating_add(1),
        }
    }

    pub fn contains(self, time: Micros) -> bool {
        self.since <= time && time < self.until
    }

    pub fn overlaps(self, other: Window) -> bool {
        self.since < other.until && other.since < self.until
    }

    /// The smallest window that contains both.
    pub fn unite(self, other: Window) -> Window {
        Window {
            since: self.since.min(other.since),
            until: self.until.max(other.until),
        }
    }

    /// The times in both windows. Unless they overlap, `until` is not after `since`.
    pub fn intersect(self, other: Window) -> Window {
        Window {
            since: self.since.max(other.since),
            until: self.until.min(other.until),
        }
    }

    /// Ends a window that has a start and no end a day after `now`, unless it starts later. No time zone is that far ahead, so a
    /// later timestamp comes from a wrong clock, and would count as recent in every query.
    pub fn exclude_far_future(self, now: Micros) -> Window {
        let limit = now.saturating_add(DAY);
        let is_recent =
            self.until == Micros::MAX && self.since != Micros::MIN && self.since < limit;
        Window {
            since: self.since,
            until: if is_recent { limit } else { self.until },
        }
    }

    /// Moves each bound outward. `Micros::MAX` as a distance removes the bound.
    pub fn widen(self, before: Micros, after: Micros) -> Window {
        Window {
            since: if before == Micros::MAX {
                Micros::MIN
            } else {
                self.since.saturating_sub(before)
            },
            until: if after == Micros::MAX {
                Micros::MAX
            } else {
                self.until.saturating_add(after)
            },
        }
    }
}

/// The smallest round bucket width that divides `duration` into at most `bucket_count` buckets.
pub fn choose_step(duration: Micros, bucket_count: i64) -> Micros {
    let seconds = [1, 2, 5, 10, 30].map(|count| count * SECOND);
    let minutes = [1, 2, 5, 10, 30].map(|count| count * MINUTE);
    let mut steps = seconds
        .into_iter()
        .chain(minutes)
        .chain([1, 3, 6, 12].map(|count| count * HOUR));
    let least_step = duration / bucket_count;
    steps
        .find(|step| *step >= least_step)
        .unwrap_or((least_step + DAY - 1) / DAY * DAY)
}
