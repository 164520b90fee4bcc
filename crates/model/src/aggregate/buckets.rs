//! The time buckets of an aggregate, which follow the client's time zone.

use super::AggregateSpec;
use insitu_query::Micros;
use insitu_query::time::{DAY, HOUR, SECOND, Window, to_timestamp};
use jiff::tz::TimeZone;

/// How far past the present a window without an end follows the changes of its zone.
const FUTURE_SPAN: Micros = 366 * DAY;
const WEEK: Micros = 7 * DAY;
/// The epoch is a Thursday.
const MONDAY_TO_EPOCH: Micros = 3 * DAY;

/// A zone's offset from UTC, from `since` to the next entry of a list. For buckets of whole weeks it is three days more,
/// which makes them start on Monday.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UtcOffset {
    pub since: Micros,
    pub offset: Micros,
}

impl AggregateSpec {
    /// Aligns the buckets within `window` to the clock of `zone`. Buckets of over an hour start at the same local times
    /// also after a change of the offset. Shorter ones keep their width, and take the offset at the window's end or at `now`.
    pub fn align_buckets(&mut self, zone: &TimeZone, window: Window, now: Micros) {
        let Some(step) = self.step.filter(|step| *step > 0) else {
            return;
        };
        let week_shift = if step % WEEK == 0 { MONDAY_TO_EPOCH } else { 0 };
        let get_offset =
            |time| Micros::from(zone.to_offset(to_timestamp(time)).seconds()) * SECOND + week_shift;
        let follows_changes = step > HOUR;
        let start = if follows_changes {
            window.since.max(0) - step
        } else {
            window.until.min(now)
        };
        let end = window
            .until
            .min(now.max(window.since).saturating_add(FUTURE_SPAN))
            .saturating_add(step);
        let changes = zone
            .following(to_timestamp(start))
            .map(|change| change.timestamp().as_microsecond());
        let changes = changes.take_while(|since| follows_changes && *since < end);
        self.utc_offsets = vec![UtcOffset {
            since: Micros::MIN,
            offset: get_offset(start),
        }];
        self.utc_offsets.extend(changes.map(|since| UtcOffset {
            since,
            offset: get_offset(since),
        }));
        if self
            .utc_offsets
            .iter()
            .all(|entry| entry.offset % step == 0)
        {
            self.utc_offsets.clear();
        }
    }

    /// Moves the bounds of all buckets back by `distance`.
    pub fn shift_buckets(&mut self, distance: Micros) {
        let Some(step) = self.step.filter(|step| *step > 0) else {
            return;
        };
        // `convert_to_utc` needs an upper bound on the offsets, so they only decrease.
        let change = -(-distance).rem_euclid(step);
        if self.utc_offsets.is_empty() && change != 0 {
            self.utc_offsets.push(UtcOffset {
                since: Micros::MIN,
                offset: 0,
            });
        }
        for entry in &mut self.utc_offsets {
            entry.since = entry.since.saturating_sub(distance);
            entry.offset += change;
        }
    }

    /// The start of the bucket that holds `time`, or `None` without a positive `step`.
    #[inline]
    pub fn get_bucket(&self, time: Micros) -> Option<Micros> {
        self.get_bucket_window(time).map(|bucket| bucket.since)
    }

    /// The bucket that holds `time`, or `None` without a positive `step`.
    #[inline]
    pub fn get_bucket_window(&self, time: Micros) -> Option<Window> {
        let step = self.step.filter(|step| *step > 0)?;
        let index = self
            .utc_offsets
            .partition_point(|entry| entry.since <= time);
        let offset = self.utc_offsets[..index]
            .last()
            .map_or(0, |entry| entry.offset);
        let local_time = time.saturating_add(offset);
        let start = local_time.saturating_sub(local_time.rem_euclid(step));
        let convert_bucket = |start: Micros| Window {
            since: self.convert_to_utc(start),
            until: self.convert_to_utc(start.saturating_add(step)),
        };
        // A clock that is set back over the start of a bucket does not return to the previous one.
        let starts = std::iter::successors(Some(start), |start| start.checked_add(step));
        let bucket = starts
            .map(convert_bucket)
            .find(|bucket| time < bucket.until);
        Some(bucket.unwrap_or_else(|| convert_bucket(start)))
    }

    /// The first instant at which the local clock shows `local_time` or later.
    #[inline]
    fn convert_to_utc(&self, local_time: Micros) -> Micros {
        let earlier_count = self.utc_offsets.partition_point(|entry| {
            entry.since <= local_time.saturating_sub(DAY + MONDAY_TO_EPOCH)
        });
        let mut entries = self.utc_offsets[earlier_count.saturating_sub(1)..]
            .iter()
            .peekable();
        while let Some(entry) = entries.next() {
            let time = local_time.saturating_sub(entry.offset).max(entry.since);
            if entries.peek().is_none_or(|next| time < next.since) {
                return time;
            }
        }
        local_time
    }
}
