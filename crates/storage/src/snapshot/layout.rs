//! A listing put in order: each stream's generations from oldest to newest, and each split into the parts
//! that the index covers and the parts that must be scanned.

use super::stream::assumed_dates::assume_dates;
use super::stream::assumed_years::assume_years;
use super::stream::order::{StreamPosition, order_files};
use super::stream::repeated_hour::choose_pass;
use crate::cache::scans::ScanCache;
use crate::content::Content;
use crate::store::Shared;
use foldhash::{HashMap, HashSet};
use insitu_formats::Micros;
use insitu_index::chunk::Head;
use insitu_index::events::FrameCursor;
use insitu_index::{ExtentRef, SegmentSet, SegmentUse};
use insitu_logfiles::{Generation, Listing, Stream};
use insitu_model::store::{SnapshotBounds, Work};
use insitu_query::filter::SourceFields;
use insitu_query::time::{Window, get_current_time};
use std::borrow::Cow;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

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
    pub position: StreamPosition,
    pub head: Head,
    /// Events before this offset are part of the previous generation's last frame.
    pub visible_start: u64,
    /// In file order.
    pub parts: Vec<Part>,
    /// The oldest time that scans of this layout have seen.
    pub oldest_scanned_time: AtomicI64,
    /// Some selection has matched an event of the file.
    pub has_matches: AtomicBool,
    /// The query has waited for the indexer in vain, and scans the file itself.
    pub has_waited: AtomicBool,
    /// The path that filters test, if it is not the generation's. It is set before the first [`LogFile::get_fields`].
    pub filter_path: Option<PathBuf>,
    /// Replaces the default service. It is set like `filter_path`.
    pub followed_service: Option<String>,
    fields: OnceLock<SourceFields>,
}

#[derive(Clone)]
pub enum Part {
    Indexed(ExtentRef),
    /// `end` is a frame boundary, or `None` for the end of the content.
    Unindexed {
        start: FrameCursor,
        end: Option<u64>,
    },
}

impl LogFile {
    pub fn get_stream(&self) -> &Stream {
        &self.listing.streams[self.stream_index as usize]
    }

    pub fn get_fields(&self) -> &SourceFields {
        self.fields.get_or_init(|| {
            let path = self
                .filter_path
                .as_ref()
                .unwrap_or(&self.content.generation.path);
            let mut fields = self.content.source.create_fields(self.get_stream(), path);
            if let Some(service) = &self.followed_service {
                fields.service.clone_from(service);
            }
            fields
        })
    }

    /// Where the file was when it was listed.
    pub fn get_path(&self) -> Cow<'_, str> {
        match self.filter_path {
            Some(_) => self.content.generation.path.to_string_lossy(),
            None => Cow::from(&self.get_fields().path),
        }
    }

    pub fn get_stream_path(&self) -> String {
        self.get_stream().path.to_string_lossy().into_owned()
    }

    /// Equal for the files whose events are ordered by their position.
    pub fn get_ordered_stream(&self) -> u32 {
        self.position.get_run_id()
    }

    /// The position of `offset` in the whole stream.
    pub fn get_position(&self, offset: u64) -> u64 {
        self.position.add_offset(offset)
    }

    /// The times of the file's events, as far as they are known without a scan.
    pub fn get_known_window(&self, scan_cache: &ScanCache) -> Window {
        let first_write = self.content.generation.write_history.get_write_time(0);
        let first_time = self.head.first_time.unwrap_or(first_write);
        let since = first_time.min(self.oldest_scanned_time.load(Ordering::Relaxed));
        let mut window = Window {
            since,
            until: first_time.saturating_add(1),
        };
        for part in &self.parts {
            match part {
                Part::Indexed(extent) => window = window.unite(extent.chunk.times.to_window()),
                Part::Unindexed { start, end } => {
                    let chunks = scan_cache.get_chunks(&self.content, start.offset, *end);
                    window = chunks
                        .iter()
                        .map(|chunk| chunk.times.to_window())
                        .fold(window, Window::unite);
                }
            }
        }
        window
    }

    /// The start and the end of each [`Part::Unindexed`].
    pub fn list_unindexed_ranges(&self) -> impl Iterator<Item = (&FrameCursor, Option<u64>)> {
        self.parts.iter().filter_map(|part| match part {
            Part::Indexed(_) => None,
            Part::Unindexed { start, end } => Some((start, *end)),
        })
    }

    /// Takes the size of the file for a compressed file of unknown length.
    pub fn get_unindexed_length(&self) -> u64 {
        let generation = &self.content.generation;
        let get_length = |(start, end): (&FrameCursor, Option<u64>)| {
            end.or(generation.length)
                .map_or(generation.file_size, |end| end.saturating_sub(start.offset))
        };
        self.list_unindexed_ranges().map(get_length).sum()
    }

    /// In uncompressed bytes. See [`Content::estimate_length`].
    pub fn estimate_unindexed_length(&self) -> u64 {
        let ranges = self.list_unindexed_ranges();
        ranges
            .map(|(start, end)| self.content.estimate_length(start.offset, end))
            .sum()
    }

    /// The same file, with those extents of `segments` that lie inside its unindexed parts.
    fn apply_index(&self, segments: &SegmentSet, work: &Work) -> LogFile {
        let content = Content {
            generation: self.content.generation.refresh_length(),
            ..self.content.clone()
        };
        let split_part = |part: &Part| match part {
            Part::Indexed(_) => vec![part.clone()],
            Part::Unindexed { start, end } => {
                split_range(&content, start.clone(), *end, segments, work)
            }
        };
        LogFile {
            parts: self.parts.iter().flat_map(split_part).collect(),
            content,
            stream_index: self.stream_index,
            listing: self.listing.clone(),
            position: StreamPosition::default(),
            head: self.head,
            visible_start: self.visible_start,
            oldest_scanned_time: self.oldest_scanned_time.load(Ordering::Relaxed).into(),
            has_matches: self.has_matches.load(Ordering::Relaxed).into(),
            has_waited: self.has_waited.load(Ordering::Relaxed).into(),
            filter_path: self.filter_path.clone(),
            followed_service: self.followed_service.clone(),
            fields: OnceLock::new(),
        }
    }
}

impl Layout {
    pub fn create(shared: &Shared, groups: Option<&[String]>, work: &Arc<Work>) -> Layout {
        Layout::create_within(shared, groups, None, work)
    }

    /// With `bounds`, it has only the content inside them.
    pub fn create_within(
        shared: &Shared,
        groups: Option<&[String]>,
        bounds: Option<&SnapshotBounds>,
        work: &Arc<Work>,
    ) -> Layout {
        // The index is taken first, so that it covers no byte past a listed length.
        let segments = shared.index.get_segments();
        let (time, started) = (get_current_time(), Instant::now());
        let mut listing = shared.list_files(groups);
        if let Some(bounds) = bounds {
            apply_bounds(&mut listing, bounds);
        }
        let listing = Arc::new(listing);
        work.report_progress();
        let mut files = Vec::new();
        for (stream_index, stream) in listing.streams.iter().enumerate() {
            let first_index = files.len();
            for generation in &stream.generations {
                let is_compared = generation.is_compressed
                    && (shared.checked_files).compare_new_archive(generation, &segments, work);
                let mut content = Content::new(
                    generation.refresh_length(),
                    shared.sources[generation.source_index].clone(),
                    time,
                );
                let bound = bounds.and_then(|bounds| bounds.get(&generation.id));
                if let Some(bound) = bound {
                    content.is_settled = bound.is_settled;
                }
                content.format = shared.scan_cache.get_format(&content, &segments, work);
                let mut parts = split_content(&content, &segments, work);
                let mut head = find_head(shared, &content, &parts, work);
                if head.is_date_assumed {
                    assume_dates(&mut content, &mut head, &segments, &shared.scan_cache, work);
                    parts = split_content(&content, &segments, work);
                } else if head.is_year_assumed {
                    assume_years(&mut content, &mut head, &segments, &shared.scan_cache, work);
                    if content.year_start.is_some() {
                        parts = split_content(&content, &segments, work);
                    }
                }
                choose_pass(
                    &mut content,
                    &mut head,
                    stream,
                    &segments,
                    &shared.scan_cache,
                    work,
                );
                if content.starts_in_second_pass {
                    parts = split_content(&content, &segments, work);
                }
                content.first_time = head.first_time;
                if content.read_error.get().is_some() {
                    parts.retain(|part| matches!(part, Part::Indexed(_)));
                }
                files.push(LogFile {
                    head,
                    visible_start: generation.start,
                    parts,
                    content,
                    stream_index: stream_index as u32,
                    listing: listing.clone(),
                    position: StreamPosition::default(),
                    has_matches: AtomicBool::new(false),
                    has_waited: AtomicBool::new(false),
                    oldest_scanned_time: AtomicI64::new(Micros::MAX),
                    filter_path: bound.map(|bound| PathBuf::from(&bound.path)),
                    followed_service: None,
                    fields: OnceLock::new(),
                });
                if let Some(file) = files.last().filter(|_| is_compared) {
                    shared.checked_files.add_compared_file(file);
                }
            }
            let stream_files = &mut files[first_index..];
            order_files(stream_files, first_index, stream, &shared.scan_cache, work);
        }
        if groups.is_none() && bounds.is_none() {
            (shared.deleted_logs).record_listing(
                &files,
                &listing.problems,
                started,
                &shared.scan_cache,
            );
            if shared.indexer.is_none() {
                shared.deleted_logs.save_state();
            }
        }
        Layout {
            time,
            listing,
            files,
        }
    }
}

pub fn hash_path(path: &Path) -> u64 {
    xxh3_64(path.as_os_str().as_encoded_bytes())
}

fn apply_bounds(listing: &mut Listing, bounds: &SnapshotBounds) {
    let generations = listing
        .streams
        .iter()
        .flat_map(|stream| &stream.generations);
    let listed_ids = HashSet::from_iter(generations.map(|generation| generation.id));
    let lost_bounds = bounds.iter().filter(|(id, _)| !listed_ids.contains(id));
    let lost_paths = HashSet::from_iter(lost_bounds.map(|(_, bound)| bound.path.as_str()));
    let limit_generation = |generation: &Arc<Generation>| match bounds.get(&generation.id) {
        Some(bound) => Some(generation.limit_length(bound.length)),
        None => lost_paths
            .contains(&*generation.path.to_string_lossy())
            .then(|| generation.clone()),
    };
    for stream in &mut listing.streams {
        stream.generations = Vec::from_iter(stream.generations.iter().filter_map(limit_generation));
    }
    restore_streams(&mut listing.streams, bounds);
    (listing.streams).retain(|stream| !stream.generations.is_empty());
}

/// Moves each generation to the stream that it has in `bounds`, if its source still has that stream.
fn restore_streams(streams: &mut [Stream], bounds: &SnapshotBounds) {
    let keys = (streams.iter()).map(|stream| (stream.source_index, hash_path(&stream.path)));
    let stream_indexes = HashMap::from_iter(keys.zip(0..));
    for index in 0..streams.len() {
        let stream = &mut streams[index];
        let (source_index, stream_hash) = (stream.source_index, hash_path(&stream.path));
        for generation in std::mem::take(&mut stream.generations) {
            let first_index = (bounds.get(&generation.id))
                .filter(|bound| bound.stream_hash != stream_hash)
                .and_then(|bound| stream_indexes.get(&(source_index, bound.stream_hash)));
            (streams[*first_index.unwrap_or(&index)].generations).push(generation);
        }
    }
}

/// The same `files`, with the extents that the index has got since they were listed.
pub fn apply_current_index(files: &[LogFile], shared: &Shared, work: &Arc<Work>) -> Vec<LogFile> {
    let segments = shared.index.get_segments();
    let mut files = Vec::from_iter(files.iter().map(|file| file.apply_index(&segments, work)));
    let mut first_index = 0;
    for stream_files in files.chunk_by_mut(|left, right| left.stream_index == right.stream_index) {
        let listing = stream_files[0].listing.clone();
        let stream = &listing.streams[stream_files[0].stream_index as usize];
        // The order is the same, but the index may now save the reads that find it.
        order_files(stream_files, first_index, stream, &shared.scan_cache, work);
        first_index += stream_files.len();
    }
    files
}

/// The segments that `files` use, newest first.
pub fn group_by_segment(files: &[LogFile]) -> Vec<SegmentUse> {
    let mut uses: HashMap<u64, SegmentUse> = HashMap::default();
    for (file_index, file) in files.iter().enumerate() {
        for part in &file.parts {
            let Part::Indexed(extent) = part else {
                continue;
            };
            let window = extent.chunk.times.to_window();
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

/// Covers `content` with the extents that still match it.
pub fn split_content(content: &Content, segments: &SegmentSet, work: &Work) -> Vec<Part> {
    split_range(content, content.get_start(), None, segments, work)
}

/// Like [`split_content`] for the range from `cursor` to `end`.
fn split_range(
    content: &Content,
    mut cursor: FrameCursor,
    end: Option<u64>,
    segments: &SegmentSet,
    work: &Work,
) -> Vec<Part> {
    let generation = &content.generation;
    let report_progress = || work.report_progress();
    let mut parts = Vec::new();
    for extent in segments.get_extents(generation.id) {
        let chunk = &extent.chunk;
        if chunk.start.offset < cursor.offset
            || (end.or(generation.length)).is_some_and(|end| chunk.end.offset > end)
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
    if end.map_or(!content.is_final_at(cursor.offset), |end| {
        end > cursor.offset
    }) {
        parts.push(Part::Unindexed { start: cursor, end });
    }
    parts
}

/// A file whose head cannot be read becomes a gap. See [`Content::read_error`].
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
