//! When the bytes of a generation were written, as far as listings have seen.
//!
//! A modification time dates only a file's last write. The history keeps the one with which each range of bytes was
//! first listed, so an event without a timestamp keeps its time while the file grows.

use crate::{MINUTE, Micros, SECOND};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::ops::Range;

/// Growth within this time of a span's `time` extends that span. It is the resolution of a write time.
const SPAN_DURATION: Micros = SECOND;
/// See [`WriteHistory::backdate_last_span`]. It is the default bound on clock skew, and less than [`SPAN_DURATION`].
const MIN_SPAN_AGE: Micros = SECOND / 2;
/// An event without a timestamp keeps the previous timestamp unless it was written more than this much later.
const MAX_INHERITED_AGE: Micros = 10 * SECOND;
/// How far a timestamp can be ahead of the modification time of the write that holds it.
const MAX_TIMESTAMP_LEAD: Micros = 2 * SECOND;
/// A line that is written after a pause of this length does not continue the event before it.
const MIN_PAUSE: Micros = 5 * MINUTE;
/// The same for the first line of a stack trace.
const MIN_STACK_TRACE_PAUSE: Micros = 2 * SECOND;

/// The bytes from `start` to the next span's `start`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Span {
    start: u64,
    /// The file's length and modification time in the first listing that had bytes of the span.
    listed_length: u64,
    time: Micros,
    /// The modification time in the listing before that one, or `Micros::MIN`.
    previous_time: Micros,
    /// How long before `time` the events of that listing are dated, except its last.
    #[serde(skip)]
    backdate: Micros,
}

/// The stored layout has no `backdate`, so a span with one is stored twice: first with its earlier time. Earlier releases
/// then read the second copy.
fn serialize_spans<S: Serializer>(spans: &[Span], serializer: S) -> Result<S::Ok, S::Error> {
    let mut stored = Vec::with_capacity(2 * spans.len());
    for &span in spans {
        let time = span.get_backdated_time();
        stored.extend((time < span.time).then_some(Span { time, ..span }));
        stored.push(span);
    }
    stored.serialize(serializer)
}

fn deserialize_spans<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Span>, D::Error> {
    let mut spans = Vec::<Span>::deserialize(deserializer)?;
    spans.dedup_by(|span, earlier| {
        let is_copy = (span.start, span.listed_length) == (earlier.start, earlier.listed_length);
        if is_copy {
            span.backdate = span.time.saturating_sub(earlier.time);
            *earlier = *span;
        }
        is_copy
    });
    spans.shrink_to_fit();
    Ok(spans)
}

impl Span {
    fn get_backdated_time(&self) -> Micros {
        (self.time.saturating_sub(self.backdate)).max(self.previous_time.min(self.time))
    }

    fn get_idle_time(&self) -> Micros {
        self.time.saturating_sub(self.previous_time)
    }
}

/// The growth of one generation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteHistory {
    /// Never empty. Ascending, and the first starts at offset 0.
    #[serde(
        serialize_with = "serialize_spans",
        deserialize_with = "deserialize_spans"
    )]
    spans: Vec<Span>,
    /// Of the last listing.
    length: u64,
    modified: Micros,
}

impl WriteHistory {
    /// The history of a file that is listed for the first time.
    pub fn new(length: u64, modified: Micros) -> WriteHistory {
        let span = Span {
            start: 0,
            listed_length: length,
            time: modified,
            previous_time: Micros::MIN,
            backdate: 0,
        };
        WriteHistory {
            spans: vec![span],
            length,
            modified,
        }
    }

    /// Precedes [`Self::add_listing`]. If the file has grown to `length` under a clock that was set back, its earlier bytes
    /// keep their times. A copy that gets its source's time does not count: its `change_time` closely follows its last write.
    pub fn record_clock_step(&mut self, length: u64, modified: Micros, change_time: Micros) {
        if length > self.length
            && !(0..MIN_PAUSE).contains(&change_time.saturating_sub(self.modified))
        {
            self.modified = self.modified.min(modified);
        }
    }

    /// Records a later listing, and returns whether it added a span. Above `max_span_count`, merges the span whose
    /// time changes least in proportion to its age.
    pub fn add_listing(&mut self, length: u64, modified: Micros, max_span_count: usize) -> bool {
        // No byte was written after the modification time, also if a user has set it back.
        if modified < self.modified {
            for span in &mut self.spans {
                span.time = span.time.min(modified);
                span.previous_time = span.previous_time.min(modified);
            }
        }
        let last_time = self.spans[self.spans.len() - 1].time;
        let is_new_span = length > self.length && (modified - last_time).abs() >= SPAN_DURATION;
        if is_new_span {
            self.spans.push(Span {
                start: self.length,
                listed_length: length,
                time: modified,
                previous_time: self.modified.min(modified),
                backdate: 0,
            });
        }
        self.length = self.length.max(length);
        self.modified = modified;
        while self.spans.len() > max_span_count.max(2) {
            let get_relative_error = |index: usize| {
                let time = self.spans[index].time;
                (time - self.spans[index - 1].time).abs() as f64
                    / ((modified - time).abs() + SECOND) as f64
            };
            let merged_index = (1..self.spans.len() - 1)
                .min_by(|&a, &b| get_relative_error(a).total_cmp(&get_relative_error(b)));
            self.spans.remove(merged_index.unwrap_or(1));
        }
        is_new_span
    }

    /// Dates the events that a listing at `now` has just added at least [`MIN_SPAN_AGE`] before that listing. A window that
    /// has ended just before the listing then has them, although the file has grown since. The last one keeps the
    /// modification time, which is exact for it.
    pub fn backdate_last_span(&mut self, now: Micros) {
        if let [_, .., span] = &mut self.spans[..]
            && span.time <= now
        {
            let time = (now - MIN_SPAN_AGE).clamp(span.previous_time.min(span.time), span.time);
            span.backdate = span.time - time;
        }
    }

    /// Records that the last span was added by a listing of a copy, whose modification time is exact for no event.
    pub fn mark_last_span_as_copied(&mut self) {
        if let [_, .., span] = &mut self.spans[..] {
            // No event then ends the listing.
            span.listed_length += 1;
        }
    }

    /// Whether events without a timestamp can have exactly `time` as their write time.
    pub fn is_write_time(&self, time: Micros) -> bool {
        (self.spans.iter()).any(|span| time == span.time || time == span.get_backdated_time())
    }

    /// Whether the last span follows a time without writes that exceeds [`MAX_INHERITED_AGE`].
    pub fn has_resumed_after_pause(&self) -> bool {
        self.find_span(u64::MAX).get_idle_time() > MAX_INHERITED_AGE
    }

    /// The earliest time of the events that may have been written before `time`, but have a later write time.
    pub fn find_events_around(&self, time: Micros) -> Option<Micros> {
        let span = (self.spans.iter()).find(|span| span.get_backdated_time() >= time)?;
        (span.previous_time < time).then_some(span.previous_time)
    }

    /// The time from the first write time to the last.
    pub fn get_duration(&self) -> Micros {
        (self.get_write_time(u64::MAX)).saturating_sub(self.get_write_time(0))
    }

    /// Takes the write times of `earlier`, a history of the same content, if this one was started after its end.
    pub fn prepend_history(&mut self, earlier: &WriteHistory) {
        let first = self.spans[0];
        if first.listed_length < earlier.length || first.time < earlier.modified {
            return;
        }
        let rest = (self.spans.get(1).map_or(self.length, |it| it.start) > earlier.length)
            .then_some(Span {
                start: earlier.length,
                previous_time: earlier.modified,
                ..first
            });
        self.spans
            .splice(..1, earlier.spans.iter().copied().chain(rest));
    }

    /// The write time of the last of `length` bytes, if a listing has seen them all in a plain file.
    pub fn find_last_write_time(&self, length: u64) -> Option<Micros> {
        (self.length == length).then(|| self.get_write_time(length))
    }

    /// The modification time with which the byte at `offset` was first listed.
    pub fn get_write_time(&self, offset: u64) -> Micros {
        self.find_span(offset).time
    }

    /// The file's length in the listing that [`Self::get_write_time`] refers to.
    pub fn get_listed_length(&self, offset: u64) -> u64 {
        self.find_span(offset).listed_length
    }

    /// The write time of `bytes`, the first line of an event.
    pub fn get_event_time(&self, bytes: Range<u64>) -> Micros {
        let span = self.find_span(bytes.start);
        match bytes.end < span.listed_length {
            true => span.get_backdated_time(),
            false => span.time,
        }
    }

    /// The earliest and the latest time at which `bytes`, one event, can have been written. `modified` is the file's
    /// present modification time, which alone dates the bytes that no listing has seen in a plain file.
    pub fn bound_write_time(&self, bytes: Range<u64>, modified: Micros) -> (Micros, Micros) {
        let index = self.spans.partition_point(|span| span.start <= bytes.start) - 1;
        let span = &self.spans[index];
        if bytes.start >= self.length {
            let earliest = if self.length == 0 {
                Micros::MIN
            } else {
                span.time
            };
            return (earliest, modified.max(span.time));
        }
        // A modification time is that of the last write, unless the file is new and may be a copy.
        let is_last =
            bytes.start >= span.listed_length || bytes.end >= span.listed_length && index > 0;
        let earliest = if is_last {
            span.time
        } else {
            span.previous_time
        };
        let latest = match self.spans.get(index + 1) {
            _ if bytes.start < span.listed_length => span.time,
            // The next span may follow some that were merged into this one.
            Some(next) => next.previous_time.max(span.time + SPAN_DURATION),
            None => span.time + SPAN_DURATION,
        };
        (earliest, latest)
    }

    /// Whether the event at `offset`, which has no timestamp, is known to have been written well after
    /// `previous_timestamp`, the last one before it.
    ///
    /// `is_in_undated_tail(length)` tells whether the event is among the last before `length`, none of which has a
    /// timestamp. A modification time dates those events, however long the file was not listed.
    pub fn has_late_write_time(
        &self,
        offset: u64,
        previous_timestamp: Micros,
        is_in_undated_tail: impl FnOnce(u64) -> bool,
    ) -> bool {
        let span = self.find_span(offset);
        span.time.saturating_sub(previous_timestamp) > MAX_INHERITED_AGE
            && (previous_timestamp <= span.previous_time + MAX_TIMESTAMP_LEAD
                || offset < span.listed_length && is_in_undated_tail(span.listed_length))
    }

    /// The offsets strictly inside `range` at which writing resumed after a pause of minutes, or of seconds if
    /// `starts_stack_trace(offset)`: a logger writes a record and its stack trace at once.
    pub fn list_pauses(
        &self,
        range: Range<u64>,
        starts_stack_trace: impl Fn(u64) -> bool,
    ) -> impl Iterator<Item = u64> {
        let first_index = self.spans.partition_point(|span| span.start <= range.start);
        self.spans[first_index..]
            .iter()
            .take_while(move |span| span.start < range.end)
            .filter(move |span| {
                span.get_idle_time() >= MIN_PAUSE
                    || span.get_idle_time() >= MIN_STACK_TRACE_PAUSE
                        && starts_stack_trace(span.start)
            })
            .map(|span| span.start)
    }

    fn find_span(&self, offset: u64) -> &Span {
        &self.spans[self.spans.partition_point(|span| span.start <= offset) - 1]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Micros = 60 * MINUTE;

    /// Bugs 1903 and 2341.
    #[test]
    fn lines_from_before_a_listing_are_dated_before_it() {
        let mut history = WriteHistory::new(0, HOUR);
        for index in 1..200 {
            let now = HOUR + index * 170_000;
            if history.add_listing(2 * index as u64, now, 512) {
                history.backdate_last_span(now);
            }
            let (length, is_new) = (2 * index as u64, history.get_write_time(u64::MAX) == now);
            let time = history.get_event_time(length - 2..length - 1);
            assert!(now - SECOND < time && time <= now - 170_000);
            let last_time = history.get_event_time(length - 1..length);
            assert_eq!(last_time, if is_new { now } else { time });
            let stored = postcard::to_vec(&history).unwrap();
            assert_eq!(
                postcard::from_bytes::<WriteHistory>(&stored).unwrap(),
                history
            );
        }
    }

    #[test]
    fn bytes_keep_the_time_of_their_first_listing() {
        let mut history = WriteHistory::new(100, HOUR);
        history.add_listing(150, HOUR + SECOND / 2, 8);
        history.add_listing(200, 2 * HOUR, 8);
        history.add_listing(200, 3 * HOUR, 8);
        let times = [0, 149, 150, 199].map(|offset| history.get_write_time(offset));
        assert_eq!(times, [HOUR, HOUR, 2 * HOUR, 2 * HOUR]);
        assert_eq!(
            Vec::from_iter(history.list_pauses(0..200, |_| false)),
            [150]
        );
        assert_eq!(history.list_pauses(150..200, |_| false).count(), 0);

        history.add_listing(200, MINUTE, 8);
        assert_eq!(history.get_write_time(199), MINUTE);
    }

    #[test]
    fn earlier_modification_time_of_a_grown_file_applies_to_all_bytes_only_of_a_copy() {
        for (change_time, expected) in [(HOUR, 3 * HOUR), (3 * HOUR + SECOND, HOUR)] {
            let mut history = WriteHistory::new(100, 3 * HOUR);
            history.record_clock_step(200, HOUR, change_time);
            history.add_listing(200, HOUR, 8);
            assert_eq!(
                [0, 100].map(|offset| history.get_write_time(offset)),
                [expected, HOUR]
            );
        }
    }

    #[test]
    fn merged_spans_have_an_error_in_proportion_to_their_age() {
        const DURATION_SECONDS: u64 = 20_000;
        let mut history = WriteHistory::new(1, 0);
        for second in 1..=DURATION_SECONDS {
            history.add_listing(second + 1, second as Micros * SECOND, 256);
        }
        assert_eq!(history.spans.len(), 256);
        for second in 0..=DURATION_SECONDS {
            let error = second - (history.get_write_time(second) / SECOND) as u64;
            assert!(error <= (DURATION_SECONDS - second) / 10, "{second}");
        }
    }

    #[test]
    fn bounds_contain_the_true_write_time_also_in_merged_spans() {
        let mut history = WriteHistory::new(3, 2 * MINUTE);
        for length in (6..=300).step_by(3) {
            history.add_listing(length, (length as Micros - 1) * MINUTE, 16);
        }
        for offset in 0..300 {
            let (earliest, latest) = history.bound_write_time(offset..offset + 1, 299 * MINUTE);
            assert!(
                (earliest..=latest).contains(&(offset as Micros * MINUTE)),
                "{offset}"
            );
        }
        let bound_minutes = |offset| {
            let (earliest, latest) = history.bound_write_time(offset..offset + 1, 299 * MINUTE);
            (earliest / MINUTE, latest / MINUTE)
        };
        assert_eq!([298, 299].map(bound_minutes), [(296, 299), (299, 299)]);
    }

    #[test]
    fn undated_event_takes_its_write_time_only_if_that_is_known() {
        let mut history = WriteHistory::new(100, HOUR);
        history.add_listing(200, 50 * HOUR, 8);
        for (offset, previous_timestamp, is_in_tail, expected) in [
            (50, MINUTE, false, None),
            (50, MINUTE, true, Some(HOUR)),
            (50, HOUR - SECOND, true, None),
            (100, HOUR, false, Some(50 * HOUR)),
            (150, 20 * HOUR, false, None),
            (150, 20 * HOUR, true, Some(50 * HOUR)),
        ] {
            let is_late = history.has_late_write_time(offset, previous_timestamp, |_| is_in_tail);
            let time = is_late.then(|| history.get_event_time(offset..offset + 1));
            assert_eq!(time, expected, "{offset} {previous_timestamp}");
        }
    }
}
