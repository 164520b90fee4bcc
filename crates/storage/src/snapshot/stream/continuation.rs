//! Gives each frame that a rotation has split to the generation in which it starts.

use super::split_line::{
    LineRest, PossibleSplit, complete_timestamp, ends_inside_line, find_line_rest, has_cut_evidence,
};
use crate::cache::scans::{HEAD_BYTES, ScanCache};
use crate::content::{Content, Continuation, EventStream};
use crate::snapshot::deleted_logs::view::DeletionView;
use crate::snapshot::log_file::{LogFile, Part};
use insitu_formats::Micros;
use insitu_formats::limits::MAX_FRAME_BYTES;
use insitu_index::events::{EventSource, Stage};
use insitu_logfiles::{Generation, ReadError};
use insitu_model::store::Work;
use insitu_query::time::Window;
use insitu_streams::continuation::Boundary;
use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use xxhash_rust::xxh3::Xxh3;

/// Two files without timestamps that start with this many equal bytes are from two runs.
const RUN_START_LENGTH: usize = 4;
/// How much of the start of two files shows what their whole lines look like.
const SAMPLE_BYTES: usize = 8 << 10;
/// A shorter unread end of a file is parsed at once.
const MIN_DEFERRED_BYTES: u64 = 64 << 10;

/// Moves the first lines of each of `files` that continue the last frame of its predecessor to that frame. It skips the
/// predecessors that `should_defer` accepts, and returns their indexes. No frame continues across lost or unreadable content.
pub fn join_continuations(
    files: &mut [LogFile],
    deletions: &DeletionView,
    should_defer: impl Fn(usize, &LogFile) -> bool,
    scan_cache: &ScanCache,
    work: &Arc<Work>,
) -> Vec<usize> {
    let (mut owner_index, mut deferred_indexes) = (0, Vec::new());
    for index in 1..files.len() {
        let (older, newer) = files.split_at_mut(index);
        let owner = &older[owner_index];
        let file = &mut newer[0];
        let summaries = owner.get_outline().zip(file.get_summary());
        if summaries
            .is_some_and(|(owner, file)| file.unrelated_predecessor_id.load(Relaxed) == owner.id)
        {
            owner_index = index;
            continue;
        }
        let mut is_decided =
            !may_continue_frame(file) || is_known_unrelated(owner, file, scan_cache);
        if !is_decided
            && file.position.is_rotation()
            && lacks_content_between([&older[index - 1], file], deletions, scan_cache)
        {
            owner_index = index;
            continue;
        }
        let owner = &mut older[owner_index];
        if !is_decided && file.position.is_rotation() && should_defer(owner_index, owner) {
            deferred_indexes.push(owner_index);
        } else if !is_decided && file.position.has_predecessor() {
            // The content records a read error, which becomes a gap.
            is_decided = join_continuation(scan_cache, owner, file, work).is_ok();
        }
        // A file that the join has changed has no summary.
        if is_decided && let Some((owner, file)) = owner.get_outline().zip(file.get_summary()) {
            file.unrelated_predecessor_id.store(owner.id, Relaxed);
        }
        if Some(file.visible_start) != file.content.generation.length {
            owner_index = index;
        }
    }
    deferred_indexes
}

/// Whether a deleted, truncated or unreadable rotation had content between two adjacent files of a stream.
fn lacks_content_between(
    pair @ [_, newer]: [&LogFile; 2],
    deletions: &DeletionView,
    scan_cache: &ScanCache,
) -> bool {
    let generations = pair.map(|file| &*file.content.generation);
    let mut problems = newer.listing.problems.iter();
    problems.any(|problem| newer.get_stream().is_rotation_between(problem, generations))
        || deletions.find_hole(pair, scan_cache).is_some()
}

/// Identifies all that the join of two files depends on. `None` unless the index covers both.
pub fn compute_boundary_key(older: &LogFile, newer: &LogFile) -> Option<u64> {
    let mut hasher = Xxh3::new();
    for file in [older, newer] {
        let (generation, format) = (&file.content.generation, &file.content.format);
        let content = (generation.id, generation.length, generation.get_end());
        let times = (generation.modified, file.get_outline()?.window.since);
        (content, times, format.get_digest()).hash(&mut hasher);
    }
    Some(hasher.digest())
}

/// Whether the indexer has found that `newer` does not continue the last frame of `older`.
pub fn is_known_unrelated(older: &LogFile, newer: &LogFile, scan_cache: &ScanCache) -> bool {
    compute_boundary_key(older, newer).is_some_and(|key| scan_cache.boundaries.has_key(key))
}

/// Whether the start of `file` may be the rest of another file's last frame.
pub fn may_continue_frame(file: &LogFile) -> bool {
    let head = &file.head;
    // A head with one record has no other to show that its start is missing.
    let may_have_one_record = !head.is_final && head.start_times.is_none_or(|it| it.min == it.max);
    head.could_continue || may_have_one_record || head.first_time.is_none()
}

/// Undoes [`join_continuations`], except that the last frame stays unindexed.
pub fn remove_continuations(files: &mut [LogFile]) {
    for file in files.iter_mut().filter(|it| it.get_outline().is_none()) {
        file.visible_start = file.content.generation.start;
        (file.content.continuation, file.content.possible_split) = (None, None);
    }
}

/// Whether the last frame of `file` can be found only by parsing a long range that no scan has read.
pub fn has_unread_end(file: &LogFile, scan_cache: &ScanCache) -> bool {
    let Some(Part::Unindexed { start, end: None }) = file.parts.last() else {
        return false;
    };
    let chunks = scan_cache.get_chunks(&file.content, start.offset, None);
    let offset = chunks.last().map_or(start.offset, |chunk| chunk.end.offset);
    !chunks.last().is_some_and(|chunk| chunk.is_last_frame)
        && file.content.estimate_length(offset, None) >= MIN_DEFERRED_BYTES
}

fn join_continuation(
    scan_cache: &ScanCache,
    owner: &mut LogFile,
    file: &mut LogFile,
    work: &Arc<Work>,
) -> Result<(), ReadError> {
    let generation: &Arc<Generation> = &file.content.generation;
    if let Some(possible_split) = scan_cache.find_unrelated(&owner.content.generation, generation) {
        if possible_split.is_some() {
            owner.content.possible_split = possible_split;
        }
        return Ok(());
    }
    if !file.head.could_continue && !ends_inside_line(&owner.content) {
        scan_cache.set_unrelated(&owner.content.generation, generation, None);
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
    // A continuation follows all bytes of the owner, also a last line that has only just been written.
    let settled_content = Content {
        is_settled: true,
        ..owner.content.clone()
    };
    let (frame_offset, frame, older_last_time) =
        read_last_frame(EventStream::new(&settled_content, work, start, None))?;
    let frame_end = frame_offset + frame.len() as u64;
    let (bytes, line_rest) = read_continuation(&file.content, &frame, work)?;
    let completed_time =
        (line_rest.as_ref()).and_then(|_| complete_timestamp(&file.content, &frame, &bytes));
    let older_last_time = older_last_time.map(|time| completed_time.unwrap_or(time));
    let length = bytes.len();
    let boundary = Boundary {
        older_last_time,
        older_modified: owner.content.generation.modified,
        newer_first_time: file.head.first_time,
        newer_first_write: generation.write_history.get_write_time(0),
    };
    let is_continued = match line_rest {
        None => boundary.is_continued_by(&bytes),
        Some(LineRest::Certain) => true,
        Some(LineRest::Possible) if older_last_time.is_some() => boundary.is_continued_by(&bytes),
        // Only the newline was missing.
        Some(LineRest::Possible) if bytes.trim_ascii_end().is_empty() => true,
        // A job can end each output without a newline. If the next file starts like the last, that is another run.
        Some(LineRest::Possible) => {
            let older = &owner.content.generation;
            let first_bytes = &bytes[..length.min(RUN_START_LENGTH)];
            let read_head = |content: &Content| {
                (content.open_reader(work)).read_prefix(content.generation.start, SAMPLE_BYTES)
            };
            let older_head = read_head(&owner.content)?;
            if !older_head.starts_with(first_bytes) {
                let heads = [&older_head[..], &read_head(&file.content)?];
                let is_cut = has_cut_evidence(&frame, frame_end, &bytes, heads);
                let last_write = Window::at(older.write_history.get_write_time(u64::MAX));
                let window = last_write.unite(Window::at(boundary.newer_first_write));
                owner.content.possible_split =
                    Some(Arc::new(PossibleSplit::new(&frame, &bytes, is_cut, window)));
            }
            false
        }
    };
    if length == 0 || frame.is_empty() || !is_continued {
        scan_cache.set_unrelated(
            &owner.content.generation,
            generation,
            owner.content.possible_split.clone(),
        );
        return Ok(());
    }
    let empty = || {
        Continuation {
            offset: frame_end,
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

/// The first lines of `content` that continue `frame`, and how its last line is completed if it lacks a newline.
fn read_continuation(
    content: &Content,
    frame: &[u8],
    work: &Arc<Work>,
) -> Result<(Vec<u8>, Option<LineRest>), ReadError> {
    let (mut reader, mut max_length) = (content.open_reader(work), HEAD_BYTES);
    loop {
        let mut head = reader.read_prefix(content.generation.start, max_length)?;
        let (rest_length, line_rest) = find_line_rest(content, frame, &head).unzip();
        let (rest, lines) = head.split_at(rest_length.unwrap_or(0));
        let whole_frame = [frame, rest].concat();
        let length = rest.len()
            + content
                .format
                .measure_continuation(Some(&whole_frame), lines);
        // The file's own parse hides the events that start in the moved bytes, so their later lines must move too.
        let is_end = head.len() < max_length || max_length >= MAX_FRAME_BYTES;
        let Some(length) = content.format.find_frames_end(&head, is_end, length) else {
            max_length *= 4;
            continue;
        };
        // An event of another service would get a second ID, once a later entry extends the continuation past it.
        if content.generation.is_binary && content.format.has_event_start(frame, &head[..length]) {
            return Ok((Vec::new(), None));
        }
        // With only empty lines left, the file has no frame of its own that the next file could continue.
        if length > 0 && head.len() < max_length && head[length..].trim_ascii().is_empty() {
            return Ok((head, line_rest));
        }
        let has_next_line = head[length..].trim_ascii_start().contains(&b'\n');
        if has_next_line || head.len() < max_length || max_length >= MAX_FRAME_BYTES {
            head.truncate(length);
            return Ok((head, line_rest));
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
