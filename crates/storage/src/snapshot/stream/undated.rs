//! Gives the events without a timestamp their write times, and bounds on their true times.

use super::next_timestamp::{NextTimestamp, Pending, TimestampFinder};
use super::tail::{TAIL_BYTES, Tail};
use crate::content::{Content, parse_events};
use insitu_formats::{Event, EventReader, Micros, ReadState, Resolution, TimeSource};
use insitu_index::events::{LocatedEvent, Locator};
use insitu_model::store::Work;
use insitu_streams::continuation::is_inside_event;
use std::ops::Range;
use std::sync::Arc;

/// Applies a generation's write history to a parse of it.
pub struct EventDater {
    content: Content,
    work: Arc<Work>,
    /// The end of the last tail that was read, and the offset from which its events have no timestamp.
    undated_tail: Option<(u64, u64)>,
    timestamp_finder: TimestampFinder,
}

impl EventDater {
    pub fn new(content: &Content, work: &Arc<Work>) -> EventDater {
        EventDater {
            content: content.clone(),
            work: work.clone(),
            undated_tail: None,
            timestamp_finder: TimestampFinder::default(),
        }
    }

    /// Like [`parse_events`]. A pause of the writer also ends a frame, since any text continues a text event. The last
    /// events without a timestamp are left unread if the bytes that extend `pending` may bound their times.
    pub fn parse_events(
        &mut self,
        parser: &mut EventReader,
        pending: Pending<'_>,
        is_end: bool,
        mut visit: impl FnMut(LocatedEvent<'_, '_>),
    ) -> usize {
        let (buffer, buffer_offset) = (pending.bytes, pending.offset);
        let history = self.content.generation.write_history.clone();
        let pauses = history
            .list_pauses(
                buffer_offset..buffer_offset + buffer.len() as u64,
                |offset| {
                    let (earlier, later) = buffer.split_at((offset - buffer_offset) as usize);
                    insitu_formats::starts_stack_trace(earlier, later)
                },
            )
            .map(|offset| (offset - buffer_offset) as usize)
            .filter(|&index| starts_undated_event(buffer, index));
        let (state, mut start, mut unread_offset) = (parser.get_state(), 0, None);
        for end in pauses.chain([buffer.len()]) {
            let is_pause = end < buffer.len();
            let parsed_length = parse_events(
                parser,
                &buffer[start..end],
                buffer_offset + start as u64,
                is_end || is_pause,
                |located| match located.event.time_source {
                    _ if unread_offset.is_some() => {}
                    TimeSource::Own => visit(located),
                    _ => match self.find_time(&located, (pending, &state)) {
                        Some(time) => visit_at_time(located, time, &mut visit),
                        None => unread_offset = Some(located.locator.frames.start),
                    },
                },
            );
            if let Some(offset) = unread_offset {
                return (offset - buffer_offset) as usize;
            }
            start = if is_pause { end } else { start + parsed_length };
        }
        start
    }

    /// The time of an event without a timestamp, and its bounds. `None` if those depend on bytes after `pending`, whose
    /// parse has started with `state`.
    fn find_time(
        &mut self,
        located: &LocatedEvent<'_, '_>,
        (mut pending, state): (Pending<'_>, &ReadState),
    ) -> Option<(Micros, Resolution)> {
        let (event, frames) = (located.event, &located.locator.frames);
        let generation = &self.content.generation;
        let (earliest, latest) =
            (generation.write_history).bound_write_time(frames.clone(), generation.modified);
        let previous_time = (event.time_source == TimeSource::Previous).then_some(event.time);
        if let Some(time) = self.find_write_time(located) {
            let lead = time.saturating_sub(earliest.max(previous_time.unwrap_or(Micros::MIN)));
            let latest = match previous_time {
                Some(_) => latest,
                None => latest.min(self.content.first_time.unwrap_or(latest)),
            };
            let delay = latest - time - Resolution::Second.as_micros();
            return Some((time, Resolution::Second.widen(lead, delay)));
        }
        // A modification time well before the timestamp is of another clock, and bounds nothing.
        let write_delay =
            Some(latest - event.time).filter(|&delay| delay > -Resolution::MAX_INHERITED_AGE);
        if write_delay.is_some_and(|delay| delay <= Resolution::MAX_INHERITED_AGE) {
            return Some((event.time, event.resolution));
        }
        pending.is_extended_later &= event.index_in_frame == 0;
        let context = (&self.content, &self.work);
        let next_delay = match (self.timestamp_finder).find_next(
            context,
            (pending, state),
            frames.start,
            event.time,
        ) {
            NextTimestamp::Found(end) => Some(end - event.time - event.resolution.as_micros()),
            NextTimestamp::Absent => None,
            NextTimestamp::Unread => return None,
        };
        let delay = write_delay.into_iter().chain(next_delay).min().unwrap_or(0);
        Some((
            event.time,
            event
                .resolution
                .widen(0, delay.max(Resolution::MAX_INHERITED_AGE)),
        ))
    }

    /// `None` if the event keeps the previous event's time.
    fn find_write_time(&mut self, located: &LocatedEvent<'_, '_>) -> Option<Micros> {
        let offset = located.locator.offset;
        let content = &self.content;
        let history = &content.generation.write_history;
        let get_event_time = || {
            let frames_end = located.locator.frames.end;
            history.get_event_time(find_first_line(offset..frames_end, located.event.raw))
        };
        if located.event.time_source == TimeSource::Modified {
            // The event precedes the file's first timestamp, if there is one.
            let first_time = content.first_time.unwrap_or(Micros::MAX);
            return Some(get_event_time().min(first_time));
        }
        let is_late = history.has_late_write_time(offset, located.event.time, |end| {
            if end - offset >= TAIL_BYTES as u64 {
                return false;
            }
            self.undated_tail.take_if(|tail| tail.0 != end);
            let read_tail = || {
                let tail = Tail::read(content, Some(end), &self.work);
                let start = tail.map_or(end, |tail| tail.last_dated_offset.unwrap_or(0));
                (end, start)
            };
            offset >= self.undated_tail.get_or_insert_with(read_tail).1
        });
        is_late.then(get_event_time)
    }
}

/// The first line of the event in `bytes`, which starts with `text`. Its other lines may be of later writes.
pub fn find_first_line(bytes: Range<u64>, text: &[u8]) -> Range<u64> {
    match memchr::memchr(b'\n', text) {
        Some(index) => bytes.start..bytes.end.min(bytes.start + index as u64 + 1),
        None => bytes,
    }
}

fn visit_at_time(
    located: LocatedEvent<'_, '_>,
    (time, resolution): (Micros, Resolution),
    visit: &mut impl FnMut(LocatedEvent<'_, '_>),
) {
    let event = Event {
        time,
        resolution,
        frame: located.event.frame.clone(),
        ..*located.event
    };
    visit(LocatedEvent {
        event: &event,
        locator: Locator {
            time,
            resolution,
            ..located.locator
        },
        ..located
    });
}

/// Whether an event of plain text can start at `index`. A container's record starts with `{` or a digit, and has a
/// timestamp of its own.
fn starts_undated_event(buffer: &[u8], index: usize) -> bool {
    buffer[index - 1] == b'\n'
        && !is_inside_event(&buffer[index..])
        && !matches!(buffer[index], b'{' | b'0'..=b'9')
}
