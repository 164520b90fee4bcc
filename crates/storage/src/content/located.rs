//! Reads and parses scattered events whose locations are known.

use super::{Content, READ_BYTES, Reader, parse_events};
use insitu_formats::{EventReader, ReadState};
use insitu_index::events::{LocatedEvent, Locator};
use insitu_logfiles::ReadError;
use insitu_model::store::Work;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

/// The reads that share one check of the file take about this many bytes, which stay in the cache until parsed.
const BATCH_BYTES: u64 = 64 << 10;
/// Copying this many bytes costs about as much as another system call.
const MAX_SKIPPED_BYTES: u64 = 4 << 10;

/// A buffered writer leaves at most this much of an unfinished line after the last frame.
const MAX_FRAGMENT_BYTES: u64 = 64 << 10;
/// Usually includes the end of the next line.
const NEXT_LINE_BYTES: u64 = 512;

/// The number of leading `frames`, which ascend, that one read should fetch, and the range of that read.
pub fn group_frames(mut frames: impl Iterator<Item = Range<u64>>) -> (usize, Range<u64>) {
    let Some(mut range) = frames.next() else {
        return (0, 0..0);
    };
    let mut count = 1;
    for next in frames {
        if next.start < range.start
            || next.start > range.end + MAX_SKIPPED_BYTES
            || next.end > range.end.max(range.start + READ_BYTES as u64)
        {
            break;
        }
        range.end = range.end.max(next.end);
        count += 1;
    }
    (count, range)
}

/// Reads scattered events of one generation. Its parser learns their layout, so it is worth keeping.
pub struct LocatedReader {
    reader: Reader,
    parser: EventReader,
    buffer: Vec<u8>,
}

impl LocatedReader {
    pub fn new(content: &Content, work: &Arc<Work>) -> LocatedReader {
        let parser = content.create_parser(ReadState::default());
        LocatedReader {
            reader: content.open_reader(work),
            parser,
            buffer: Vec::new(),
        }
    }

    /// Whether scattered events cost less if they are read together.
    pub fn can_batch_reads(&self) -> bool {
        self.reader.can_batch_reads()
    }

    /// Returns the permit for a long frame, before the reader is idle.
    pub fn pause(&mut self) {
        self.reader.shrink_buffer(&mut self.buffer, 0);
    }

    /// Whether the generation is plain, and a write can still extend `frame`. That holds if no whole line but blank
    /// ones follows it, or if the parser needs more lines to end it.
    pub fn is_last_frame(&mut self, frame: Range<u64>) -> bool {
        let generation = &self.reader.content.generation;
        let length = generation.length.filter(|_| !generation.is_compressed);
        let rest_length = length.map_or(u64::MAX, |length| length.saturating_sub(frame.end));
        let frame_length = (frame.end - frame.start) as usize;
        let may_grow = |max_length: u64| {
            let length = frame_length + max_length.min(rest_length) as usize;
            self.reader
                .read_prefix(frame.start, length)
                .is_ok_and(|bytes| {
                    let rest = bytes.get(frame_length..).unwrap_or_default();
                    let mut parser = self.reader.content.create_parser(ReadState::default());
                    !rest.trim_ascii_start().contains(&b'\n')
                        || parser.read(&bytes, false, |_| ControlFlow::Break(())) == 0
                })
        };
        rest_length == 0
            || rest_length <= MAX_FRAGMENT_BYTES
                && [NEXT_LINE_BYTES, rest_length].into_iter().all(may_grow)
    }

    /// Visits the events of `locators`, which ascend, up to the first that cannot be read.
    pub fn read_events(
        &mut self,
        mut locators: &[Locator],
        mut visit: impl FnMut(LocatedEvent<'_, '_>),
    ) -> Result<(), ReadError> {
        while !locators.is_empty() {
            let unread = locators;
            let (mut groups, mut ranges, mut byte_count) = (Vec::new(), Vec::new(), 0);
            while !locators.is_empty()
                && byte_count < BATCH_BYTES
                && (groups.is_empty() || self.reader.can_batch_reads())
            {
                let (count, range) =
                    group_frames(locators.iter().map(|locator| locator.frames.clone()));
                byte_count += range.end - range.start;
                ranges.push(range);
                groups.extend(locators.split_off(..count));
            }
            let batch = &unread[..unread.len() - locators.len()];
            let mut rest = match self.reader.read_ranges(&ranges, &mut self.buffer) {
                // The copy that copytruncate has made may end within `batch`.
                Err(ReadError::Gone) if batch.len() > 1 => {
                    for half in batch.chunks(batch.len().div_ceil(2)) {
                        self.read_events(half, &mut visit as &mut dyn FnMut(LocatedEvent<'_, '_>))?;
                    }
                    continue;
                }
                result => result?,
            };
            for (group, range) in groups.into_iter().zip(ranges) {
                let bytes;
                (bytes, rest) = rest.split_at((range.end - range.start) as usize);
                parse_located_events(&mut self.parser, bytes, range.start, group, |_, event| {
                    visit(event)
                })?;
            }
        }
        Ok(())
    }
}

/// Visits the events of `locators`, each with its index. `bytes` start at `offset` and hold all their frames.
pub fn parse_located_events(
    parser: &mut EventReader,
    bytes: &[u8],
    offset: u64,
    locators: &[Locator],
    mut visit: impl FnMut(usize, LocatedEvent<'_, '_>),
) -> Result<(), ReadError> {
    let mut index = 0;
    while let Some(Locator {
        frames, columns, ..
    }) = locators.get(index)
    {
        parser.set_columns(columns.as_ref());
        let first_index = index;
        let frame_bytes = &bytes[(frames.start - offset) as usize..(frames.end - offset) as usize];
        parse_events(parser, frame_bytes, frames.start, true, |event| {
            if let Some(locator) = locators
                .get(index)
                .filter(|next| next.offset == event.locator.offset)
            {
                visit(
                    index,
                    LocatedEvent {
                        locator: locator.clone(),
                        ..event
                    },
                );
                index += 1;
            }
        });
        if index == first_index {
            return Err(ReadError::Damaged(format!(
                "the content at offset {} has changed",
                frames.start
            )));
        }
    }
    Ok(())
}
