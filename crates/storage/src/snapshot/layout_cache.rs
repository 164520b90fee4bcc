//! Keeps the layouts of the indexed files between queries, so that a query examines only the files that have changed.

use super::file_layout::{FileLayout, FileOutline, FileSummary};
use super::log_file::{LogFile, Part, group_by_segment};
use super::stream::order::{compute_age_key, get_end_times};
use crate::content::count_read_errors;
use foldhash::HashMap;
use insitu_index::{ExtentRef, SegmentSet, SegmentUse};
use insitu_logfiles::{Generation, Listing, Stream};
use insitu_query::Micros;
use insitu_query::ids::IdKinds;
use parking_lot::Mutex;
use std::cell::LazyCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Fewer files stay in the processor's cache.
const MIN_SPARE_FILE_COUNT: usize = 64;

#[derive(Default)]
pub struct LayoutCache {
    files: Mutex<Arc<CachedFiles>>,
    segment_uses: Mutex<Option<Arc<CachedUses>>>,
    /// Those of a query that has ended. The next one takes them over, since counting a reference to each file's layout
    /// would miss the processor's cache twice for each.
    spare_files: Mutex<Vec<LogFile>>,
}

/// The shared layouts of one listing.
#[derive(Default)]
pub struct CachedFiles {
    file_set_id: u64,
    /// [`count_read_errors`] when no layout had one.
    read_error_count: u64,
    /// Of the pods' labels, which the fields of a layout include.
    label_version: u64,
    segments: Arc<SegmentSet>,
    /// In the order of the listing.
    entries: Vec<Option<CachedFile>>,
}

#[derive(Clone)]
pub struct CachedFile {
    /// Of the generation, which `layout` keeps allocated.
    address: usize,
    pub layout: Arc<FileLayout>,
    /// That of the layout's summary.
    pub outline: FileOutline,
}

struct CachedUses {
    keys: Vec<FileKey>,
    uses: Arc<[SegmentUse]>,
}

/// Equal for two files with the same extents.
#[derive(PartialEq)]
enum FileKey {
    Summary(u64),
    Extents(Vec<ExtentKey>),
}

/// The IDs of the segment and of its trace directory, and the index of the extent.
type ExtentKey = (u64, u64, usize);

fn get_extent_key(extent: &ExtentRef) -> ExtentKey {
    (extent.segment.id, extent.traces.file.id, extent.index)
}

fn get_address(generation: &Arc<Generation>) -> usize {
    Arc::as_ptr(generation).addr()
}

fn list_generations(listing: &Listing) -> impl Iterator<Item = &Arc<Generation>> {
    listing.streams.iter().flat_map(|it| &it.generations)
}

/// A running query may be about to compute the fields of `layout`.
fn may_be_pod_log(layout: &FileLayout) -> bool {
    (layout.fields.get()).is_none_or(|fields| fields.labels.contains_key("pod"))
}

/// Whether the parts of `layout` are exactly its extents in `segments`, and none is damaged.
fn has_current_extents(layout: &FileLayout, segments: &SegmentSet) -> bool {
    let extents = segments.get_extents(layout.content.generation.id);
    let is_current = |(part, extent): (&Part, &ExtentRef)| {
        part.get_extent().is_some_and(|own| {
            Arc::ptr_eq(&own.segment, &extent.segment)
                && get_extent_key(own) == get_extent_key(extent)
                && !extent.segment.is_damaged()
        })
    };
    layout.parts.len() == extents.len() && layout.parts.iter().zip(extents).all(is_current)
}

/// Gives `layout` a summary if later layouts of the same generation and extents are equal to it. It was made from `listed`
/// and `segments` at `time`.
pub fn add_summary(
    layout: &mut FileLayout,
    (stream, listed): (&Stream, &Arc<Generation>),
    segments: &SegmentSet,
    time: Micros,
) {
    static NEXT_ID: AtomicU64 = AtomicU64::new(1);
    let content = &layout.content;
    // The pass of a repeated hour depends on other files.
    let has_two_passes = |time| content.format.find_second_pass(time).is_some();
    let is_stable = Arc::ptr_eq(&content.generation, listed)
        && content.is_settled
        && (listed.is_compressed || listed.modified < time)
        && content.read_error.get().is_none()
        && !content.starts_in_second_pass
        && !layout.head.first_time.is_some_and(has_two_passes)
        && !layout.parts.is_empty()
        && has_current_extents(layout, segments);
    let is_decided = |extent: &ExtentRef| {
        let times = extent.chunk.times;
        !times.undecided.has_any(u8::MAX)
            && times.other_times.is_none()
            && !times.ids.has_any(IdKinds::EXCESS_FIELDS)
    };
    layout.summary.0 = is_stable.then(|| FileSummary {
        outline: FileOutline {
            id: NEXT_ID.fetch_add(1, Relaxed),
            generation_id: listed.id,
            window: layout.get_indexed_window(),
            is_decided: content.ambiguous_times.is_none()
                && layout
                    .parts
                    .iter()
                    .filter_map(Part::get_extent)
                    .all(is_decided),
        },
        sequential_predecessor_id: 0.into(),
        examined_predecessor_id: 0.into(),
        unrelated_predecessor_id: 0.into(),
        is_checked: false.into(),
        age_key: compute_age_key(layout, stream),
        end_times: get_end_times(layout),
    });
}

impl CachedFiles {
    /// The layout of `generation`, which has `index` in the listing that these files were selected for.
    #[inline]
    pub fn get_file(&self, index: usize, generation: &Arc<Generation>) -> Option<&CachedFile> {
        let file = self.entries.get(index)?.as_ref()?;
        (file.address == get_address(generation)).then_some(file)
    }

    /// A copy with `layouts`, each with the index of its generation in the listing.
    pub fn add_layouts(&self, layouts: Vec<(usize, Arc<FileLayout>)>) -> CachedFiles {
        let mut entries = self.entries.clone();
        for (index, layout) in layouts {
            let address = get_address(&layout.content.generation);
            let outline = layout.get_summary().map(|summary| summary.outline);
            entries[index] = outline.map(|outline| CachedFile {
                address,
                layout,
                outline,
            });
        }
        CachedFiles {
            file_set_id: self.file_set_id,
            read_error_count: self.read_error_count,
            label_version: self.label_version,
            segments: self.segments.clone(),
            entries,
        }
    }
}

impl LayoutCache {
    /// The cached layouts that still agree with `segments`, in the order of `listing`. `is_whole` says that it has all files.
    pub fn select_files(
        &self,
        (listing, is_whole): (&Listing, bool),
        segments: &Arc<SegmentSet>,
        label_version: u64,
    ) -> Arc<CachedFiles> {
        let cached = self.files.lock().clone();
        let has_same_labels = cached.label_version == label_version;
        let read_error_count = count_read_errors();
        let is_unchanged = Arc::ptr_eq(&cached.segments, segments)
            && cached.read_error_count == read_error_count
            && has_same_labels
            && !segments.segments.iter().any(|segment| segment.is_damaged());
        if is_unchanged && is_whole && cached.file_set_id == listing.file_set_id {
            return cached;
        }
        let files = LazyCell::new(|| {
            HashMap::from_iter((cached.entries.iter().flatten()).map(|file| (file.address, file)))
        });
        let has_same_order = is_whole && cached.file_set_id == listing.file_set_id;
        let find_file = |(index, generation): (usize, _)| {
            let file = match has_same_order {
                true => cached.entries[index].as_ref()?,
                false => *files.get(&get_address(generation))?,
            };
            let is_valid = || {
                file.layout.content.read_error.get().is_none()
                    && (has_same_labels || !may_be_pod_log(&file.layout))
                    && has_current_extents(&file.layout, segments)
            };
            (is_unchanged || is_valid()).then(|| file.clone())
        };
        Arc::new(CachedFiles {
            file_set_id: listing.file_set_id,
            read_error_count,
            label_version,
            segments: segments.clone(),
            entries: list_generations(listing)
                .enumerate()
                .map(find_file)
                .collect(),
        })
    }

    /// `files` are from a listing of all files.
    pub fn set_files(&self, files: Arc<CachedFiles>) {
        let previous = std::mem::replace(&mut *self.files.lock(), files.clone());
        // Replaced segments stay open for as long as a use has them.
        if !Arc::ptr_eq(&previous.segments, &files.segments) {
            let _uses = self.segment_uses.lock().take();
        }
    }

    pub fn take_spare_files(&self) -> Vec<LogFile> {
        std::mem::take(&mut self.spare_files.lock())
    }

    pub fn set_spare_files(&self, files: Vec<LogFile>) {
        if files.len() >= MIN_SPARE_FILE_COUNT {
            let _previous = std::mem::replace(&mut *self.spare_files.lock(), files);
        }
    }

    /// Like [`group_by_segment`].
    pub fn get_segment_uses(&self, files: &[LogFile]) -> Arc<[SegmentUse]> {
        let get_key = |file: &LogFile| match file.get_outline() {
            Some(outline) => FileKey::Summary(outline.id),
            None => {
                let extents = file.parts.iter().filter_map(Part::get_extent);
                FileKey::Extents(extents.map(get_extent_key).collect())
            }
        };
        let cached = self.segment_uses.lock().clone();
        let is_current = |cached: &Arc<CachedUses>| {
            cached.keys.len() == files.len()
                && (cached.keys.iter().zip(files)).all(|(key, file)| *key == get_key(file))
        };
        if let Some(cached) = cached.filter(is_current) {
            return cached.uses.clone();
        }
        let uses: Arc<[SegmentUse]> = group_by_segment(files).into();
        let cached = CachedUses {
            keys: files.iter().map(get_key).collect(),
            uses: uses.clone(),
        };
        let _previous = self.segment_uses.lock().replace(Arc::new(cached));
        uses
    }
}
