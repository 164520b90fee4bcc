//! Gives each frame that a rotation has split to the generation in which it starts.

use crate::content::{Content, Continuation, EventStream, Stage};
use crate::layout::{Layout, LogFile, Part};
use crate::scan_cache::{HEAD_BYTES, ScanCache};
use insitu_formats::Micros;
use insitu_formats::limits::MAX_FRAME_BYTES;
use insitu_logfiles::{Generation, ReadError};
use insitu_model::store::Work;
use insitu_streams::continuation::Boundary;
use std::sync::Arc;

impl Layout {
    /// Moves the first lines of each file that continue the last frame of its predecessor to that frame.
    pub fn join_continuations(&mut self, scan_cache: &ScanCache, work: &Arc<Work>) {
        let mut owner_index = 0;
        for index in 1..self.files.len() {
            let (older, newer) = self.files.split_at_mut(index);
            let owner = &mut older[owner_index];
            let file = &mut newer[0];
            if file.head.could_continue && file.position.has_predecessor() {
                // The content records a read error, which becomes a gap.
                let _ = join_continuation(scan_cache, owner, file, work);
            }
            if Some(file.visible_start) != file.content.generation.length {
                owner_index = index;
            }
        }
    }
}

fn join_continuation(
    scan_cache: &ScanCache,
    owner: &mut LogFile,
    file: &mut LogFile,
    work: &Arc<Work>,
) -> Result<(), ReadError> {
    let generation: &Arc<Generation> = &file.content.generation;
    if scan_cache.is_unrelated(&owner.content.generation, generation) {
        return Ok(());
    }
    // The last frame is read from the log, since the index has it without its continuation.
    let (part_count, mut start) = match owner.parts.last() {
        Some(Part::Indexed(extent)) if extent.chunk.is_last_frame => {
            (owner.parts.len() - 1, extent.chunk.start.clone())
        }
        Some(Part::Unindexed { start, end: None }) => (owner.parts.len() - 1, start.clone()),
        _ => return Ok(()),
    };
    let tail = Part::Unindexed {
        start: start.clone(),
        end: None,
    };
    if let Some(chunk) = scan_cache
        .get_chunks(&owner.content, start.offset, None)
        .into_iter()
        .rfind(|chunk| !chunk.is_last_frame)
    {
        start = chunk.end;
    }
    let (frame_offset, frame, older_last_time) =
        read_last_frame(EventStream::new(&owner.content, work, start, None))?;
    let bytes = read_continuation(&file.content, &frame, work)?;
    let length = bytes.len();
    let boundary = Boundary {
        older_last_time,
        older_modified: owner.content.generation.modified,
        newer_first_time: file.head.first_time,
        newer_first_write: generation.write_history.get_write_time(0),
    };
    if length == 0 || frame.is_empty() || !boundary.is_continued_by(&bytes) {
        scan_cache.set_unrelated(&owner.content.generation, generation);
        return Ok(());
    }
    let empty = || {
        Continuation {
            offset: frame_offset + frame.len() as u64,
            bytes: Vec::new(),
            origins: Vec::new(),
        }
        .into()
    };
    let continuation = Arc::make_mut(owner.content.continuation.get_or_insert_with(empty));
    continuation.bytes.extend_from_slice(&bytes);
    continuation
        .origins
        .push((generation.clone(), length as u64));
    owner.parts.truncate(part_count);
    owner.parts.push(tail);
    file.visible_start += length as u64;
    Ok(())
}

/// The first lines of `content` that continue `frame`.
fn read_continuation(
    content: &Content,
    frame: &[u8],
    work: &Arc<Work>,
) -> Result<Vec<u8>, ReadError> {
    let (mut reader, mut max_length) = (content.open_reader(work), HEAD_BYTES);
    loop {
        let mut head = reader.read_prefix(content.generation.start, max_length)?;
        let length = content.format.measure_continuation(Some(frame), &head);
        // With only empty lines left, the file has no frame of its own that the next file could continue.
        if length > 0 && head.len() < max_length && head[length..].trim_ascii().is_empty() {
            return Ok(head);
        }
        let has_next_line = head[length..].trim_ascii_start().contains(&b'\n');
        if has_next_line || head.len() < max_length || max_length >= MAX_FRAME_BYTES {
            head.truncate(length);
            return Ok(head);
        }
        max_length *= 4;
    }
}

/// The offset and bytes of the last frame, with the continuation that it has so far, and the last timestamp.
fn read_last_frame(mut stream: EventStream) -> Result<(u64, Vec<u8>, Option<Micros>), ReadError> {
    while stream.advance(|_| {})? == Stage::Reading {}
    let (offset, mut frame) = (stream.get_offset(), Vec::new());
    stream.advance(|located| located.buffer.clone_into(&mut frame))?;
    Ok((offset, frame, stream.get_cursor().state.get_time()))
}
