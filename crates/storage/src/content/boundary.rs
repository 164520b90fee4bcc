//! Finds frame boundaries inside a plain file without parsing it from its start.

use super::{Content, parse_events};
use insitu_index::events::FrameCursor;
use insitu_model::store::Work;
use std::sync::Arc;

/// The bytes before a boundary from which its frame and the parser's state are derived.
const SAMPLE_BYTES: u64 = 128 << 10;
const MAX_SAMPLE_COUNT: u64 = 4;

/// The sample that ends at `end`, and its offset.
fn read_sample(content: &Content, end: u64, work: &Arc<Work>) -> Option<(Vec<u8>, u64)> {
    let offset = end.checked_sub(SAMPLE_BYTES)?;
    Some((
        content
            .open_reader(work)
            .read_prefix(offset, SAMPLE_BYTES as usize)
            .ok()?,
        offset,
    ))
}

/// Where a parse that reads up to `end` probably stops before its last frame. The caller must verify it.
pub fn guess_cursor(content: &Content, end: u64, work: &Arc<Work>) -> Option<FrameCursor> {
    let (sample, offset) = read_sample(content, end, work)?;
    let (mut parser, mut event_count) = (content.create_parser(content.get_start().state), 0);
    let length = parse_events(&mut parser, &sample, offset, false, |_| event_count += 1);
    (event_count > 1).then(|| FrameCursor {
        offset: offset + length as u64,
        state: parser.get_state(),
    })
}

/// A cursor at most 512 KiB before `end` that needs no verification. Logs without complete timestamps and
/// container logs have none.
pub fn find_cursor(content: &Content, end: u64, work: &Arc<Work>) -> Option<FrameCursor> {
    (0..MAX_SAMPLE_COUNT).find_map(|index| {
        let (sample, offset) = read_sample(content, end.checked_sub(index * SAMPLE_BYTES)?, work)?;
        let (length, state) = content
            .create_parser(content.get_start().state)
            .find_boundary(&sample)?;
        Some(FrameCursor {
            offset: offset + length as u64,
            state,
        })
    })
}
