//! Reads the timestamps near the end of a generation, without parsing it from its start.

use crate::content::{Content, parse_events};
use insitu_formats::{Micros, ReadState, TimeSource};
use insitu_logfiles::ReadError;
use insitu_model::store::Work;
use std::sync::Arc;

/// Several times the buffer of a logger, so that a tail holds the last write of each of several writers.
pub const TAIL_BYTES: usize = 256 << 10;

/// The events with a timestamp among the last [`TAIL_BYTES`] before some offset.
#[derive(Default)]
pub struct Tail {
    pub max_time: Option<Micros>,
    /// The offset of the last of them.
    pub last_dated_offset: Option<u64>,
    pub last_time: Option<Micros>,
    /// Of the bytes of the events without a timestamp that follow the last of them.
    pub undated_end_hash: Option<u64>,
}

impl Tail {
    /// Without `end`, takes a pass over `content` to find its end.
    pub fn read(content: &Content, end: Option<u64>, work: &Arc<Work>) -> Result<Tail, ReadError> {
        Tail::visit_times(content, end, work, |_| {})
    }

    /// Like [`Tail::read`], and passes each timestamp to `visit`.
    pub fn visit_times(
        content: &Content,
        end: Option<u64>,
        work: &Arc<Work>,
        mut visit: impl FnMut(Micros),
    ) -> Result<Tail, ReadError> {
        let (offset, bytes) = read_last_bytes(content, end, work)?;
        let is_whole = offset == content.generation.start;
        let state = match content.assumed_start {
            Some(_) if !is_whole => ReadState::assume_last_day(content.generation.modified),
            None if !is_whole => ReadState::default(),
            _ => content.get_start().state,
        };
        let fragment_length = match is_whole {
            true => 0,
            false => memchr::memchr(b'\n', &bytes).map_or(bytes.len(), |index| index + 1),
        };
        let (mut tail, mut undated_offset) = (Tail::default(), None);
        parse_events(
            &mut content.create_parser(state),
            &bytes[fragment_length..],
            offset + fragment_length as u64,
            true,
            |located| {
                if located.event.time_source == TimeSource::Own {
                    visit(located.event.time);
                    tail.max_time = tail.max_time.max(Some(located.event.time));
                    tail.last_dated_offset = Some(located.locator.offset);
                    tail.last_time = Some(located.event.time);
                    undated_offset = None;
                } else if tail.last_time.is_some() {
                    undated_offset.get_or_insert(located.locator.offset);
                }
            },
        );
        tail.undated_end_hash = undated_offset
            .and_then(|start| bytes.get(start.checked_sub(offset)? as usize..))
            .map(xxhash_rust::xxh3::xxh3_64);
        Ok(tail)
    }
}

/// Up to [`TAIL_BYTES`] before `end`, and their offset.
pub fn read_last_bytes(
    content: &Content,
    end: Option<u64>,
    work: &Arc<Work>,
) -> Result<(u64, Vec<u8>), ReadError> {
    let mut reader = content.open_reader(work);
    let start = content.generation.start;
    if let Some(end) = end {
        let offset = end.saturating_sub(TAIL_BYTES as u64).max(start);
        let length = end.saturating_sub(offset) as usize;
        return Ok((offset, reader.read_prefix(offset, length)?));
    }
    let mut offset = start;
    let mut bytes = Vec::new();
    loop {
        let next_bytes = reader.read_prefix(offset + bytes.len() as u64, TAIL_BYTES)?;
        if next_bytes.is_empty() {
            return Ok((offset, bytes));
        }
        bytes.extend_from_slice(&next_bytes);
        let excess_length = bytes.len().saturating_sub(TAIL_BYTES);
        bytes.drain(..excess_length);
        offset += excess_length as u64;
    }
}
