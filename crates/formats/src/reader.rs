//! Splits a file's content into frames and parses them.

use crate::clock::{Clock, ReadState};
use crate::names::{Meaning, NameTable, priority};
use crate::record::Record;
use crate::{Event, Format, Micros, Role};
use bumpalo::Bump;
use std::ops::ControlFlow;
use std::sync::Arc;

impl Format {
    /// The length of the whole lines at the start of a file that continue `previous_frame`, the last frame
    /// of the file before it. Without `previous_frame`, the length that could continue some frame.
    pub fn measure_continuation(&self, _previous_frame: Option<&[u8]>, _head: &[u8]) -> usize {
        0
    }
}

pub struct EventReader {
    clock: Clock,
    names: NameTable,
    arena: Bump,
}

impl EventReader {
    /// `modified` is the file's modification time, which supplies a missing year or timestamp.
    pub fn new(format: Arc<Format>, modified: Micros, state: ReadState) -> EventReader {
        let clock = Clock::new(format.zone.clone(), modified, state);
        EventReader { clock, names: NameTable::new(format.configured_names.clone()), arena: Bump::new() }
    }

    /// Visits the events of each whole frame in `bytes`, which starts at a frame, and returns the length of
    /// those frames. Unless `is_end`, a last frame that more bytes could extend is left unread. Bytes that
    /// belong to no event (blank lines, NUL holes) lie between frames. `Break` stops after the current frame.
    pub fn read(
        &mut self,
        bytes: &[u8],
        is_end: bool,
        mut visit: impl FnMut(&Event<'_>) -> ControlFlow<()>,
    ) -> usize {
        let mut start = 0;
        while start < bytes.len() {
            let newline = memchr::memchr(b'\n', &bytes[start..]);
            let Some(length) = newline.or(is_end.then_some(bytes.len() - start)) else { break };
            let (part, end) = (start..start + length, (start + length + 1).min(bytes.len()));
            let raw = &bytes[part.clone()];
            start = end;
            if raw.trim_ascii().is_empty() {
                continue;
            }
            self.arena.reset();
            let mut record = Record::new(&self.arena, &mut self.names);
            let checkpoint = record.save();
            if crate::json::add_object(&mut record, raw, false).is_none() {
                record.restore(checkpoint);
                record.add(b"", raw, false, Meaning::new(Role::Message, priority::HEADER));
            }
            record.finish();
            let canonical = &record.canonical;
            let (time, resolution, time_source) = self.clock.advance(canonical.timestamp);
            let event = Event {
                frame: part.start..end,
                index_in_frame: 0,
                parts: std::slice::from_ref(&part),
                raw,
                time,
                time_source,
                resolution,
                level: canonical.level,
                message: canonical.message.unwrap_or_default(),
                service: canonical.service,
                trace_id: canonical.trace_id,
                span_id: canonical.span_id,
                parent_span_id: canonical.parent_span_id,
                fields: &record.fields,
            };
            if visit(&event).is_break() {
                break;
            }
        }
        start
    }

    /// The state after the last frame that was read.
    pub fn get_state(&self) -> ReadState {
        self.clock.state.clone()
    }
}
