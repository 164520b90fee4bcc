//! A listing put in order: each stream's generations from oldest to newest, and each split into the parts
//! that the index covers and the parts that must be scanned.

use crate::assumed_dates::assume_dates;
use crate::content::{Content, Continuation, Cursor, EventStream, Stage};
use crate::index::segment::Segment;
use crate::index::trace_directory::TraceDirectory;
use crate::index::{ExtentRef, SegmentSet};
use crate::overlap::has_overlap;
use crate::scan_cache::{HEAD_BYTES, Head, ScanCache};
use crate::store::Shared;
use foldhash::HashMap;
use insitu_formats::Micros;
use insitu_formats::limits::MAX_FRAME_BYTES;
use insitu_logfiles::{FileOrder, Generation, Listing, ReadError, Stream};
use insitu_model::store::Work;
use insitu_query::filter::SourceFields;
use insitu_query::time::{MINUTE, Window, get_current_time};
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, OnceLock};

/// A position in a stream is a generation's rank above an offset of this many bits.
const OFFSET_BITS: u32 = 44;

pub struct Layout {
    /// Just before the listing.
    pub time: Micros,
    pub listing: Arc<Listing>,
    /// By stream, and then oldest first.
    pub files: Vec<LogFile>,
}

/// One generation within a layout.
pub struct LogFile {
    pub content: Content,
    pub stream_index: u32,
    listing: Arc<Listing>,
    /// In [`Layout::files`].
    index: u32,
    /// The number of older generations in the stream.
    rank: u64,
    /// The times of the stream's files overlap, so they have several writers.
    pub is_concurrent: bool,
    pub head: Head,
    /// Events before this offset are part of the previous generation's last frame.
    pub visible_start: u64,
    /// In file order.
    pub parts: Vec<Part>,
    /// The oldest time that scans of this layout have seen.
    pub oldest_scanned_time: AtomicI64,
    fields: OnceLock<SourceFields>,
}

pub enum Part {
    Indexed(ExtentRef),
    /// `end` is a frame boundary, or `None` for the end of the content.
    Unindexed {
        start: Cursor,
        end: Option<u64>,
    },
}

/// A segment, with those of its extents that match the files on disk.
pub struct SegmentUse {
    pub segment: Arc<Segment>,
    /// In the order of their blocks, each with the index of its file.
    pub extents: Vec<(usize, ExtentRef)>,
    /// Contains all their events.
    pub window: Window,
}

impl SegmentUse {
    pub fn get_trace_directory(&self) -> &TraceDirectory {
        &self.extents[0].1.traces
    }
}

impl LogFile {
    fn get_stream(&self) -> &Stream {
        &self.listing.streams[self.stream_index as usize]
    }

    /// Orders the files of a stream, oldest first. Of two that start alike, the older was closed right after those
    /// events. Any other modification time may be that of a copy.
    fn get_age_key(&self) -> (bool, [Micros; 2], Micros) {
        let Generation { path, modified, .. } = &*self.content.generation;
        let times = self.head.order_times.unwrap_or([*modified; 2]);
        let closing_time = if modified.abs_diff(times[1]) < MINUTE as u64 {
            *modified
        } else {
            Micros::MAX
        };
        (*path == self.get_stream().path, times, closing_time)
    }

    pub fn get_fields(&self) -> &SourceFields {
        self.fields.get_or_init(|| {
            self.content
                .source
                .create_fields(self.get_stream(), &self.content.generation.path)
        })
    }

    pub fn get_stream_path(&self) -> String {
        self.get_stream().path.to_string_lossy().into_owned()
    }

    /// Equal for the files whose events are ordered by their position.
    pub fn get_ordered_stream(&self) -> u32 {
        let is_ordered = !self.is_concurrent && self.get_stream().file_order != FileOrder::Unknown;
        if is_ordered {
            self.index - self.rank as u32
        } else {
            self.index
        }
    }

    /// The position of `offset` in the whole stream.
    pub fn get_position(&self, offset: u64) -> u64 {
        (self.rank << OFFSET_BITS) + offset
    }

    /// The times of the file's events, as far as they are known without a scan.
    pub fn get_known_window(&self, scan_cache: &ScanCache) -> Window {
        let modified = self.content.generation.modified;
        let first_time = self.head.first_time.unwrap_or(modified);
        let since = first_time.min(self.oldest_scanned_time.load(Ordering::Relaxed));
        let mut window = Window {
            since,
            until: first_time.saturating_add(1),
        };
        for part in &self.parts {
            match part {
                Part::Indexed(extent) => {
                    window = window.unite(extent.chunk.times.to_window(modified))
                }
                Part::Unindexed { start, end } => {
                    let chunks = scan_cache.get_chunks(&self.content, start.offset, *end);
                    window = chunks
                        .iter()
                        .map(|chunk| chunk.times.to_window(modified))
                        .fold(window, Window::unite);
                }
            }
        }
        window
    }

    /// Takes the size of the file for a compressed file of unknown length.
    pub fn get_unindexed_length(&self) -> u64 {
        let generation = &self.content.generation;
        let get_length = |part: &Part| match part {
            Part::Indexed(_) => 0,
            Part::Unindexed { start, end } => end
                .or(generation.length)
                .map_or(generation.file_size, |end| end.saturating_sub(start.offset)),
        };
        self.parts.iter().map(get_length).sum()
    }
}

impl Layout {
    pub fn create(shared: &Shared, work: &Arc<Work>) -> Layout {
        // The index is taken first, so that it covers no byte past a listed length.
        let segments = shared.index.get_segments();
        let time = get_current_time();
        let listing = Arc::new(shared.catalog.list());
        work.progress.fetch_add(1, Ordering::Relaxed);
        let generations = listing
            .streams
            .iter()
            .flat_map(|stream| &stream.generations);
        shared
            .scan_cache
            .retain(generations.map(|generation| generation.id));
        let mut files = Vec::new();
        for (stream_index, stream) in listing.streams.iter().enumerate() {
            let first_index = files.len();
            for generation in &stream.generations {
                let mut content = Content::new(
                    generation.clone(),
                    shared.sources[stream.source_index].clone(),
                    time,
                );
                content.format = shared.scan_cache.get_format(&content, &segments, work);
                let mut parts = split_content(&content, &segments, work);
                let mut head = find_head(shared, &content, &parts, work);
                if head.is_date_assumed {
                    assume_dates(&mut content, &mut head, &segments, &shared.scan_cache, work);
                    parts = split_content(&content, &segments, work);
                }
                files.push(LogFile {
                    head,
                    visible_start: generation.start,
                    parts,
                    content,
                    stream_index: stream_index as u32,
                    listing: listing.clone(),
                    index: 0,
                    rank: 0,
                    is_concurrent: false,
                    oldest_scanned_time: AtomicI64::new(Micros::MAX),
                    fields: OnceLock::new(),
                });
            }
            // The sort is stable, so names decide between equal times.
            files[first_index..].sort_by_key(LogFile::get_age_key);
            let is_concurrent = stream.file_order != FileOrder::Sequential
                && has_overlap(&files[first_index..], &shared.scan_cache, work);
            for (rank, file) in files[first_index..].iter_mut().enumerate() {
                (file.index, file.rank) = ((first_index + rank) as u32, rank as u64);
                file.is_concurrent = is_concurrent;
            }
        }
        Layout {
            time,
            listing,
            files,
        }
    }

    /// The segments in use, newest first.
    pub fn group_by_segment(&self) -> Vec<SegmentUse> {
        let mut uses: HashMap<u64, SegmentUse> = HashMap::default();
        for (file_index, file) in self.files.iter().enumerate() {
            for part in &file.parts {
                let Part::Indexed(extent) = part else {
                    continue;
                };
                let window = extent
                    .chunk
                    .times
                    .to_window(file.content.generation.modified);
                let create_use = || SegmentUse {
                    segment: extent.segment.clone(),
                    extents: Vec::new(),
                    window,
                };
                let used = uses.entry(extent.segment.id).or_insert_with(create_use);
                used.extents.push((file_index, extent.clone()));
                used.window = used.window.unite(window);
            }
        }
        let mut uses: Vec<SegmentUse> = uses.into_values().collect();
        uses.iter_mut()
            .for_each(|used| used.extents.sort_by_key(|(_, extent)| extent.index));
        uses.sort_by_key(|used| std::cmp::Reverse((used.window.until, used.segment.id)));
        uses
    }

    /// Gives each frame that a rotation has split to the generation in which it starts.
    pub fn join_continuations(&mut self, scan_cache: &ScanCache, work: &Arc<Work>) {
        let mut owner_index = 0;
        for index in 1..self.files.len() {
            let (older, newer) = self.files.split_at_mut(index);
            let (owner, file) = (&mut older[owner_index], &mut newer[0]);
            if file.head.could_continue
                && file.stream_index == owner.stream_index
                && !file.is_concurrent
            {
                // A read error becomes a gap when the file is scanned.
                let _ = join_continuation(scan_cache, owner, file, work);
            }
            if Some(file.visible_start) != file.content.generation.length {
                owner_index = index;
            }
        }
    }
}

/// Covers `content` with the extents that still match it.
pub fn split_content(content: &Content, segments: &SegmentSet, work: &Work) -> Vec<Part> {
    let generation = &content.generation;
    let report_progress = || _ = work.progress.fetch_add(1, Ordering::Relaxed);
    let (mut parts, mut cursor) = (Vec::new(), content.get_start());
    for extent in segments.get_extents(generation.id) {
        let chunk = &extent.chunk;
        if chunk.start.offset < cursor.offset
            || extent.segment.is_damaged()
            || extent.format_digest != content.format.get_digest()
            || !content.has_dates_of(&chunk.start)
            || chunk.is_last_frame && !content.is_final_at(chunk.end.offset)
            || !generation.has_mark_with_progress(&chunk.mark, &report_progress)
        {
            continue;
        }
        if chunk.start.offset > cursor.offset {
            parts.push(Part::Unindexed {
                start: cursor,
                end: Some(chunk.start.offset),
            });
        }
        parts.push(Part::Indexed(extent.clone()));
        cursor = chunk.end.clone();
    }
    if generation.length != Some(cursor.offset) {
        parts.push(Part::Unindexed {
            start: cursor,
            end: None,
        });
    }
    parts
}

/// A file whose head cannot be read becomes a gap when it is scanned.
fn find_head(shared: &Shared, content: &Content, parts: &[Part], work: &Arc<Work>) -> Head {
    let indexed_head = parts.iter().rev().find_map(|part| match part {
        Part::Indexed(extent) => Some(extent.head),
        Part::Unindexed { .. } => None,
    });
    let is_current = |head: &Head| head.is_final || matches!(parts.last(), Some(Part::Indexed(_)));
    indexed_head
        .filter(is_current)
        .or_else(|| shared.scan_cache.get_head(content, work).ok())
        .unwrap_or_default()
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
    let (frame_offset, frame) =
        read_last_frame(EventStream::new(&owner.content, work, start, None))?;
    let bytes = read_continuation(&file.content, &frame, work)?;
    let length = bytes.len();
    if length == 0 || frame.is_empty() {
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
        let has_next_line = head[length..].trim_ascii_start().contains(&b'\n');
        if has_next_line || head.len() < max_length || max_length >= MAX_FRAME_BYTES {
            head.truncate(length);
            return Ok(head);
        }
        max_length *= 4;
    }
}

/// The offset and bytes of the last frame, with the continuation that it has so far.
fn read_last_frame(mut stream: EventStream) -> Result<(u64, Vec<u8>), ReadError> {
    while stream.advance(|_| {})? == Stage::Reading {}
    let (offset, mut frame) = (stream.get_offset(), Vec::new());
    stream.advance(|located| located.buffer.clone_into(&mut frame))?;
    Ok((offset, frame))
}
