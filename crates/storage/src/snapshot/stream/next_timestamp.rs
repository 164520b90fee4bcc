//! Finds the timestamp that follows an event without one, which bounds that event's time from above.

use crate::content::Content;
use insitu_formats::{EventReader, Micros, ReadState, Resolution, TimeSource};
use insitu_model::store::Work;
use std::ops::ControlFlow;
use std::sync::Arc;

/// A timestamp that is further from an event does not bound it.
const MAX_DISTANCE_BYTES: usize = 64 << 10;
/// In a busy log, a timestamp this far ahead bounds all events before it, which saves parsing them twice.
const PROBE_DISTANCE_BYTES: usize = 16 << 10;

/// The bytes that a parse has read and not yet consumed.
#[derive(Clone, Copy)]
pub struct Pending<'a> {
    pub bytes: &'a [u8],
    pub offset: u64,
    /// The parse goes on with more bytes.
    pub is_extended_later: bool,
}

pub enum NextTimestamp {
    /// The end of its interval, or of a later timestamp's that is within [`Resolution::MAX_INHERITED_AGE`].
    Found(Micros),
    Absent,
    /// It may be in the bytes that extend the [`Pending`] ones.
    Unread,
}

/// What a search has found for the events before `end`.
#[derive(Clone, Copy, Default)]
struct Bound {
    end: u64,
    time: Option<Micros>,
}

#[derive(Default)]
pub struct TimestampFinder {
    /// Runs ahead of the main parser.
    parser: Option<Box<EventReader>>,
    probe: Bound,
    next: Bound,
}

impl TimestampFinder {
    /// Searches from `offset`, where a frame starts whose event inherits `time`. `state` is of a parse at or before it.
    pub fn find_next(
        &mut self,
        (content, work): (&Content, &Arc<Work>),
        (pending, state): (Pending<'_>, &ReadState),
        offset: u64,
        time: Micros,
    ) -> NextTimestamp {
        let parser =
            (self.parser).get_or_insert_with(|| content.create_parser(state.clone()).into());
        let mut search = |bytes: &[u8], offset: u64, is_end: bool| {
            parser.set_state(state.clone(), time);
            find_first_timestamp(parser, bytes, offset, is_end)
        };
        let rest = &pending.bytes[(offset - pending.offset) as usize..];
        let rest = &rest[..rest.len().min(MAX_DISTANCE_BYTES)];
        if offset >= self.probe.end
            && let Some(far_bytes) = rest.get(PROBE_DISTANCE_BYTES..)
            && let Some(newline) = memchr::memchr(b'\n', far_bytes)
        {
            let start = offset + (PROBE_DISTANCE_BYTES + newline + 1) as u64;
            self.probe = search(&far_bytes[newline + 1..], start, false);
        }
        let is_near = |end: &Micros| (time..=time + Resolution::MAX_INHERITED_AGE).contains(end);
        if let Some(end) = self
            .probe
            .time
            .filter(|end| offset < self.probe.end && is_near(end))
        {
            return NextTimestamp::Found(end);
        }
        if offset >= self.next.end {
            let generation = &content.generation;
            let is_end = generation.length == Some(offset + rest.len() as u64);
            let mut next = search(rest, offset, is_end && content.is_settled);
            if next.time.is_none() && rest.len() < MAX_DISTANCE_BYTES && !is_end {
                if pending.is_extended_later {
                    return NextTimestamp::Unread;
                }
                // A second decoder of a sequential archive would have to start at its first byte.
                let read_bytes = || {
                    content
                        .open_reader(work)
                        .read_prefix(offset, MAX_DISTANCE_BYTES)
                };
                if let Some(Ok(bytes)) = generation.is_seekable().then(read_bytes) {
                    next = search(
                        &bytes,
                        offset,
                        bytes.len() < MAX_DISTANCE_BYTES && content.is_settled,
                    );
                }
            }
            self.next = next;
        }
        (self.next.time).map_or(NextTimestamp::Absent, NextTimestamp::Found)
    }
}

/// `bytes` start at `offset`.
fn find_first_timestamp(
    parser: &mut EventReader,
    bytes: &[u8],
    offset: u64,
    is_end: bool,
) -> Bound {
    let mut time = None;
    let length = parser.read(bytes, is_end, |event| {
        if event.time_source != TimeSource::Own {
            return ControlFlow::Continue(());
        }
        time = time.or(Some(event.time + event.resolution.as_micros()));
        ControlFlow::Break(())
    });
    Bound {
        end: offset + length as u64,
        time,
    }
}
