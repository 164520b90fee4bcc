//! A listing put in order: each stream's generations from oldest to newest, and each split into the parts
//! that the index covers and the parts that must be scanned.

use super::stream::assumed_dates::assume_dates;
use super::stream::assumed_years::assume_years;
use super::stream::order::order_files;
use super::stream::repeated_hour::choose_pass;
use crate::content::{Content, count_read_errors};
use crate::pool::{Cost, THREAD_COST};
use crate::shared::Shared;
use crate::snapshot::deleted_logs::view::DeletionView;
use crate::snapshot::file_layout::FileLayout;
use crate::snapshot::layout_cache::{CachedFiles, add_summary};
use crate::snapshot::log_file::{LogFile, Part, hash_path, split_content};
use foldhash::{HashMap, HashSet};
use insitu_formats::Micros;
use insitu_index::SegmentSet;
use insitu_index::chunk::Head;
use insitu_logfiles::{Generation, Listing, Stream};
use insitu_model::store::{GenerationBound, SnapshotBounds, Work};
use insitu_query::time::get_current_time;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

pub struct Layout {
    /// Just before the listing.
    pub time: Micros,
    /// [`count_read_errors`] at a time when none of the shared layouts had one.
    pub read_error_count: u64,
    pub listing: Arc<Listing>,
    /// By stream, and then oldest first.
    pub files: Vec<LogFile>,
    pub deletions: DeletionView,
}

impl Layout {
    pub fn create(shared: &Shared, groups: Option<&[String]>, work: &Arc<Work>) -> Layout {
        Layout::create_within(shared, groups, None, false, work)
    }

    /// With `bounds`, it has only the content inside them. `is_urgent` says that a query waits for it.
    pub fn create_within(
        shared: &Shared,
        groups: Option<&[String]>,
        bounds: Option<&SnapshotBounds>,
        is_urgent: bool,
        work: &Arc<Work>,
    ) -> Layout {
        // The index is taken first, so that it covers no byte past a listed length.
        let segments = shared.index.get_segments();
        let (time, started) = (get_current_time(), Instant::now());
        let mut listing = shared.list_all_files(is_urgent);
        let mut spare_files = shared.layout_cache.take_spare_files().into_iter();
        let has_all_files = groups.is_none() && bounds.is_none();
        // Only a layout of all files can record their changes.
        if !has_all_files && shared.deleted_logs.has_unrecorded_change(&listing) {
            Layout::create(shared, None, work);
        }
        if let Some(groups) = groups {
            Arc::make_mut(&mut listing).limit_to_groups(groups);
        }
        if let Some(bounds) = bounds {
            apply_bounds(Arc::make_mut(&mut listing), bounds);
        }
        work.report_progress();
        let read_error_count = count_read_errors();
        let label_version = (shared.pod_labels.as_ref()).map_or(0, |labels| labels.get_version());
        let cached =
            (shared.layout_cache).select_files((&listing, has_all_files), &segments, label_version);
        read_new_starts(shared, &listing, &cached, &segments, time, work);
        let file_count = listing.streams.iter().map(|it| it.generations.len()).sum();
        let (mut files, mut new_layouts) = (Vec::with_capacity(file_count), Vec::new());
        for (stream_index, stream) in listing.streams.iter().enumerate() {
            let first_index = files.len();
            let stream_index = stream_index as u32;
            for generation in &stream.generations {
                let spare = spare_files.next();
                let bound = bounds.and_then(|bounds| bounds.get(&generation.id));
                if let Some(file) = cached.get_file(files.len(), generation)
                    && bound
                        .is_none_or(|it| it.is_settled && Path::new(&it.path) == generation.path)
                {
                    let layout = (&file.layout, file.outline);
                    files.push(LogFile::from_shared(
                        layout,
                        spare,
                        listing.clone(),
                        stream_index,
                    ));
                    continue;
                }
                let is_compared = generation.is_compressed
                    && (shared.checked_files).compare_new_archive(generation, &segments, work);
                let listed = (stream, generation);
                let mut layout = create_file_layout(shared, listed, bound, &segments, time, work);
                if has_all_files {
                    add_summary(&mut layout, listed, &segments, time);
                }
                let layout = Arc::new(layout);
                if layout.get_summary().is_some() {
                    new_layouts.push((files.len(), layout.clone()));
                }
                let file = LogFile::new(layout, listing.clone(), stream_index);
                if is_compared {
                    shared.checked_files.add_compared_file(&file);
                }
                files.push(file);
            }
            let stream_files = &mut files[first_index..];
            order_files(stream_files, first_index, stream, &shared.scan_cache, work);
        }
        if has_all_files {
            shared.reserve_file_memory(files.len());
            (shared.deleted_logs).record_listing(
                &files,
                &listing,
                started,
                &shared.scan_cache,
                work,
            );
            shared.layout_cache.set_files(match new_layouts.is_empty() {
                true => cached,
                false => Arc::new(cached.add_layouts(new_layouts)),
            });
            if shared.indexer.is_none() {
                shared.deleted_logs.save_state();
            }
        }
        Layout {
            time,
            read_error_count,
            listing,
            files,
            deletions: DeletionView {
                logs: shared.deleted_logs.get_logs(),
                groups: groups.map(<[String]>::to_vec),
                hides_services: groups.is_some_and(|it| shared.deleted_logs.hides_files_from(it)),
                resumed_ids: bounds
                    .into_iter()
                    .flat_map(SnapshotBounds::keys)
                    .copied()
                    .collect(),
            },
        }
    }
}

/// Reads the format and the head of each file of `listing` that neither the caches nor `segments` know, on all idle threads.
/// Concurrent layouts divide these files between them.
fn read_new_starts(
    shared: &Shared,
    listing: &Listing,
    cached: &CachedFiles,
    segments: &SegmentSet,
    time: Micros,
    work: &Arc<Work>,
) {
    let generations = listing.streams.iter().flat_map(|it| &it.generations);
    let is_new = |&(index, generation): &(usize, &Arc<Generation>)| {
        cached.get_file(index, generation).is_none()
            && segments.get_extents(generation.id).is_empty()
            && !shared.scan_cache.has_entry(generation)
    };
    let new_files = Vec::from_iter(generations.enumerate().filter(is_new));
    let cost = new_files.len() as Cost * THREAD_COST;
    let _ = shared.pool.run(&new_files, cost, |&(_, generation)| {
        if !shared.scan_cache.has_entry(generation) {
            let source = shared.sources[generation.source_index].clone();
            let mut content = Content::new(generation.refresh_length(), source, time);
            content.format = shared.scan_cache.get_format(&content, segments, work);
            let head = shared.scan_cache.get_head(&content, work);
            // After an error, the file's layout reads it again, and has the gap.
            if head.is_err() || content.read_error.get().is_some() {
                shared.scan_cache.remove_entry(generation);
            }
        }
        ControlFlow::Continue(())
    });
}

/// The layout of `generation`, a file of `stream`, at `time`.
fn create_file_layout(
    shared: &Shared,
    (stream, generation): (&Stream, &Arc<Generation>),
    bound: Option<&GenerationBound>,
    segments: &SegmentSet,
    time: Micros,
    work: &Arc<Work>,
) -> FileLayout {
    let mut content = Content::new(
        generation.refresh_length(),
        shared.sources[generation.source_index].clone(),
        time,
    );
    if let Some(bound) = bound {
        content.is_settled = bound.is_settled;
    }
    content.format = shared.scan_cache.get_format(&content, segments, work);
    let mut parts = split_content(&content, segments, work);
    let mut head = find_head(shared, &content, &parts, work);
    if head.is_date_assumed {
        assume_dates(&mut content, &mut head, segments, &shared.scan_cache, work);
        parts = split_content(&content, segments, work);
    } else if head.is_year_assumed {
        assume_years(
            &mut content,
            &mut head,
            stream,
            segments,
            &shared.scan_cache,
            work,
        );
        if content.year_start.is_some() {
            parts = split_content(&content, segments, work);
        }
    }
    choose_pass(
        &mut content,
        &mut head,
        stream,
        segments,
        &shared.scan_cache,
        work,
    );
    if content.starts_in_second_pass {
        parts = split_content(&content, segments, work);
    }
    content.first_time = head.first_time;
    if content.read_error.get().is_some() {
        parts.retain(|part| matches!(part, Part::Indexed(_)));
    }
    let mut layout = FileLayout::new(content, head, parts);
    layout.filter_path = bound.map(|bound| PathBuf::from(&bound.path));
    layout
}

/// Keeps only the content inside `bounds`, and the files that may have replaced a lost generation.
fn apply_bounds(listing: &mut Listing, bounds: &SnapshotBounds) {
    let generations = listing
        .streams
        .iter()
        .flat_map(|stream| &stream.generations);
    let listed_ids = HashSet::from_iter(generations.map(|generation| generation.id));
    let lost_bounds = bounds.iter().filter(|(id, _)| !listed_ids.contains(id));
    let lost_bounds = Vec::from_iter(lost_bounds.map(|(_, bound)| bound));
    let lost_paths = HashSet::from_iter(lost_bounds.iter().map(|bound| bound.path.as_str()));
    // By stream, whether it has lost the file at its own path, which was its newest.
    let mut has_lost_newest = HashMap::default();
    for bound in lost_bounds {
        *has_lost_newest.entry(bound.stream_hash).or_default() |=
            hash_path(Path::new(&bound.path)) == bound.stream_hash;
    }
    for stream in &mut listing.streams {
        // An edited copy of a lost file may have been rotated since. Files after the newest known one are new instead.
        let is_known = |generation: &Arc<Generation>| bounds.contains_key(&generation.id);
        let replacement_end = match has_lost_newest.get(&hash_path(&stream.path)) {
            Some(true) => stream.generations.len(),
            Some(false) => stream.generations.iter().rposition(is_known).unwrap_or(0),
            None => 0,
        };
        let limit_generation =
            |(index, generation): (usize, &Arc<Generation>)| match bounds.get(&generation.id) {
                Some(bound) => Some(generation.limit_length(bound.length)),
                None => (index < replacement_end
                    || lost_paths.contains(&*generation.path.to_string_lossy()))
                .then(|| generation.clone()),
            };
        let generations = stream.generations.iter().enumerate();
        stream.generations = Vec::from_iter(generations.filter_map(limit_generation));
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
