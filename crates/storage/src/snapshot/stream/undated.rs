//! Gives the events without a timestamp their write times.

use super::tail::{TAIL_BYTES, Tail};
use crate::content::{Content, parse_events};
use insitu_formats::{Event, EventReader, Micros, Resolution, TimeSource};
use insitu_index::events::{LocatedEvent, Locator};
use insitu_model::store::Work;
use insitu_streams::continuation::is_inside_event;
use std::sync::Arc;

/// Applies a generation's write history to a parse of it.
pub struct EventDater {
    content: Content,
    work: Arc<Work>,
    /// The end of the last tail that was read, and the offset from which its events have no timestamp.
    undated_tail: Option<(u64, u64)>,
}

impl EventDater {
    pub fn new(content: &Content, work: &Arc<Work>) -> EventDater {
        EventDater {
            content: content.clone(),
            work: work.clone(),
            undated_tail: None,
        }
    }

    /// Like [`parse_events`]. A pause of the writer also ends a frame, since any text continues a text event.
    pub fn parse_events(
        &mut self,
        parser: &mut EventReader,
        buffer: &[u8],
        buffer_offset: u64,
        is_end: bool,
        mut visit: impl FnMut(LocatedEvent<'_, '_>),
    ) -> usize {
        let history = self.content.generation.write_history.clone();
        let pauses = history
            .list_pauses(buffer_offset..buffer_offset + buffer.len() as u64)
            .map(|offset| (offset - buffer_offset) as usize)
            .filter(|&index| starts_undated_event(buffer, index));
        let mut start = 0;
        for end in pauses.chain([buffer.len()]) {
            let is_pause = end < buffer.len();
            let parsed_length = parse_events(
                parser,
                &buffer[start..end],
                buffer_offset + start as u64,
                is_end || is_pause,
                |located| match located.event.time_source {
                    TimeSource::Own => visit(located),
                    _ => self.visit_undated_event(located, &mut visit),
                },
            );
            start = if is_pause { end } else { start + parsed_length };
        }
        start
    }

    fn visit_undated_event(
        &mut self,
        located: LocatedEvent<'_, '_>,
        visit: &mut impl FnMut(LocatedEvent<'_, '_>),
    ) {
        let Some(time) = self.find_write_time(&located) else {
            return visit(located);
        };
        let resolution = Resolution::Second;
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

    /// `None` if the event keeps the previous event's time.
    fn find_write_time(&mut self, located: &LocatedEvent<'_, '_>) -> Option<Micros> {
        let offset = located.locator.offset;
        let content = &self.content;
        let history = &content.generation.write_history;
        if located.event.time_source == TimeSource::Modified {
            // The event precedes the file's first timestamp, if there is one.
            let first_time = content.first_time.unwrap_or(Micros::MAX);
            return Some(history.get_write_time(offset).min(first_time));
        }
        history.find_late_write_time(offset, located.event.time, |end| {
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
        })
    }
}

/// Whether an event of plain text can start at `index`. A container's record starts with `{` or a digit, and has a
/// timestamp of its own.
fn starts_undated_event(buffer: &[u8], index: usize) -> bool {
    buffer[index - 1] == b'\n'
        && !is_inside_event(&buffer[index..])
        && !matches!(buffer[index], b'{' | b'0'..=b'9')
}
