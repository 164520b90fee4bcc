//! One generation within a layout, split into the parts that the index covers and the parts that must be scanned.

use crate::cache::scans::ScanCache;
use crate::content::Content;
use crate::snapshot::file_layout::{FileLayout, FileOutline};
use crate::snapshot::stream::order::StreamPosition;
use foldhash::HashMap;
use insitu_index::events::{FrameCursor, TimeRange};
use insitu_index::{ExtentRef, SegmentSet, SegmentUse};
use insitu_logfiles::{Listing, Stream};
use insitu_model::store::Work;
use insitu_query::Micros;
use insitu_query::filter::SourceFields;
use insitu_query::time::Window;
use std::borrow::Cow;
use std::ops::{Deref, DerefMut};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::sync::{Arc, OnceLock};
use xxhash_rust::xxh3::xxh3_64;

/// One generation within a layout: its [`FileLayout`], to which it dereferences, and one query's state. A mutable
/// dereference copies a layout that is shared.
pub struct LogFile {
    layout: Arc<FileLayout>,
    /// That of the layout's summary.
    outline: Option<FileOutline>,
    pub stream_index: u32,
    pub listing: Arc<Listing>,
    pub position: StreamPosition,
    /// See [`insitu_model::store::Snapshot::exclude_late_lines`].
    pub late_range: OnceLock<LateRange>,
    /// The write times from the end of the window on. See [`insitu_model::store::Snapshot::check_window_end`].
    pub late_write_times: OnceLock<Window>,
    /// The oldest time that scans of this layout have seen.
    pub oldest_scanned_time: AtomicI64,
    /// Some selection has matched an event of the file.
    pub has_matches: AtomicBool,
    /// The query has waited for the indexer in vain, and scans the file itself.
    pub has_waited: AtomicBool,
}

impl Deref for LogFile {
    type Target = FileLayout;

    #[inline]
    fn deref(&self) -> &FileLayout {
        &self.layout
    }
}

impl DerefMut for LogFile {
    fn deref_mut(&mut self) -> &mut FileLayout {
        self.outline = None;
        let layout = Arc::make_mut(&mut self.layout);
        (layout.summary.0, layout.fields) = (None, OnceLock::new());
        layout
    }
}

/// The events from `offset` on whose time is in `window`.
#[derive(Clone, Copy, Debug)]
pub struct LateRange {
    pub offset: u64,
    pub window: Window,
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

impl Part {
    pub fn get_extent(&self) -> Option<&ExtentRef> {
        match self {
            Part::Indexed(extent) => Some(extent),
            Part::Unindexed { .. } => None,
        }
    }
}

impl LogFile {
    pub fn new(layout: Arc<FileLayout>, listing: Arc<Listing>, stream_index: u32) -> LogFile {
        let outline = layout.get_summary().map(|summary| summary.outline);
        LogFile::from_outline((layout, outline), listing, stream_index)
    }

    /// Like [`Self::new`], and reads nothing of `layout`. It takes over the reference of `spare` if that has the same.
    #[inline]
    pub fn from_shared(
        (layout, outline): (&Arc<FileLayout>, FileOutline),
        spare: Option<LogFile>,
        listing: Arc<Listing>,
        stream_index: u32,
    ) -> LogFile {
        let spare = (spare.map(|file| file.layout)).filter(|spare| Arc::ptr_eq(spare, layout));
        let layout = spare.unwrap_or_else(|| layout.clone());
        LogFile::from_outline((layout, Some(outline)), listing, stream_index)
    }

    #[inline]
    fn from_outline(
        (layout, outline): (Arc<FileLayout>, Option<FileOutline>),
        listing: Arc<Listing>,
        stream_index: u32,
    ) -> LogFile {
        LogFile {
            outline,
            layout,
            stream_index,
            listing,
            position: StreamPosition::default(),
            late_range: OnceLock::new(),
            late_write_times: OnceLock::new(),
            oldest_scanned_time: AtomicI64::new(Micros::MAX),
            has_matches: AtomicBool::new(false),
            has_waited: AtomicBool::new(false),
        }
    }

    /// The same file without a query's state.
    pub fn share_layout(&self) -> LogFile {
        LogFile::new(self.layout.clone(), self.listing.clone(), self.stream_index)
    }

    /// `None` unless the layout is shared, and so has only indexed parts.
    #[inline]
    pub fn get_outline(&self) -> Option<&FileOutline> {
        self.outline.as_ref()
    }

    /// See [`FileOutline::is_decided`]. False if that is not known without a look at the parts.
    #[inline]
    pub fn is_decided(&self) -> bool {
        self.outline.is_some_and(|outline| outline.is_decided)
    }

    /// Whether the index covers the whole file, which has not changed since it was last compared with it.
    pub fn agrees_with_index(&self) -> bool {
        (self.get_summary()).is_some_and(|summary| summary.is_checked.load(Ordering::Relaxed))
    }

    #[inline]
    pub fn get_generation_id(&self) -> u64 {
        (self.outline).map_or_else(|| self.content.generation.id, |it| it.generation_id)
    }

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

    /// The late events that the query leaves out. In a file without timestamps, an event's time says only when a listing
    /// first saw it, so all of them stay.
    #[inline]
    pub fn get_excluded_range(&self) -> Option<&LateRange> {
        self.late_range
            .get()
            .filter(|_| self.head.first_time.is_some())
    }

    /// Whether the event at `offset` with `time` is no part of the snapshot.
    #[inline]
    pub fn is_hidden(&self, offset: u64, time: Micros) -> bool {
        let is_late = |late: &LateRange| offset >= late.offset && late.window.contains(time);
        offset < self.visible_start || self.get_excluded_range().is_some_and(is_late)
    }

    /// False if [`Self::is_hidden`] holds for no event of a block or chunk that starts at `offset` and has `times`.
    #[inline]
    pub fn may_hide_events(&self, offset: u64, times: TimeRange) -> bool {
        let overlaps = |late: &LateRange| late.window.overlaps(times.to_window());
        offset < self.visible_start || self.get_excluded_range().is_some_and(overlaps)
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
        let summary_window = self.outline.map(|outline| outline.window);
        let mut window = summary_window.unwrap_or_else(|| self.get_indexed_window());
        window.since = (window.since).min(self.oldest_scanned_time.load(Ordering::Relaxed));
        for (start, end) in self.list_unindexed_ranges() {
            let chunks = scan_cache.get_chunks(&self.content, start.offset, end);
            let windows = chunks.iter().map(|chunk| chunk.times.to_window());
            window = windows.fold(window, Window::unite);
        }
        window
    }

    /// The start and the end of each [`Part::Unindexed`].
    pub fn list_unindexed_ranges(&self) -> impl Iterator<Item = (&FrameCursor, Option<u64>)> {
        let parts = match self.outline {
            Some(_) => &[][..],
            None => &self.parts,
        };
        parts.iter().filter_map(|part| match part {
            Part::Indexed(_) => None,
            Part::Unindexed { start, end } => Some((start, *end)),
        })
    }

    /// Takes the size of the file for a compressed file of unknown length.
    pub fn get_unindexed_length(&self) -> u64 {
        let get_length = |(start, end): (&FrameCursor, Option<u64>)| {
            let generation = &self.content.generation;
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
    pub fn apply_index(&self, segments: &SegmentSet, work: &Work) -> LogFile {
        let mut file = LogFile {
            late_range: self.late_range.clone(),
            late_write_times: self.late_write_times.clone(),
            oldest_scanned_time: self.oldest_scanned_time.load(Ordering::Relaxed).into(),
            has_matches: self.has_matches.load(Ordering::Relaxed).into(),
            has_waited: self.has_waited.load(Ordering::Relaxed).into(),
            ..self.share_layout()
        };
        if self.get_summary().is_none() {
            file.content.generation = self.content.generation.refresh_length();
            let split_part = |part: &Part| match part {
                Part::Indexed(_) => vec![part.clone()],
                Part::Unindexed { start, end } => {
                    split_range(&file.content, start.clone(), *end, segments, work)
                }
            };
            let parts = self.parts.iter().flat_map(split_part).collect();
            file.parts = parts;
        }
        file
    }
}

pub fn hash_path(path: &Path) -> u64 {
    xxh3_64(path.as_os_str().as_encoded_bytes())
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
