//! A listing put in order: each stream's generations from oldest to newest, and each split into the parts
//! that the index covers and the parts that must be scanned.

use super::stream::assumed_dates::assume_dates;
use super::stream::assumed_years::assume_years;
use super::stream::order::{StreamPosition, order_files};
use super::stream::repeated_hour::choose_pass;
use crate::content::Content;
use crate::shared::Shared;
use crate::snapshot::deleted_logs::view::DeletionView;
use crate::snapshot::log_file::{LogFile, Part, hash_path, split_content};
use foldhash::{HashMap, HashSet};
use insitu_formats::Micros;
use insitu_index::chunk::Head;
use insitu_logfiles::{Generation, Listing, Stream};
use insitu_model::store::{SnapshotBounds, Work};
use insitu_query::time::get_current_time;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

pub struct Layout {
    /// Just before the listing.
    pub time: Micros,
    pub listing: Arc<Listing>,
    /// By stream, and then oldest first.
    pub files: Vec<LogFile>,
    pub deletions: DeletionView,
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
        let mut listing = shared.list_files(None);
        let has_all_files = groups.is_none() && bounds.is_none();
        // Only a layout of all files can record their changes.
        if !has_all_files && shared.deleted_logs.has_unrecorded_change(&listing) {
            Layout::create(shared, None, work);
        }
        if let Some(groups) = groups {
            listing.limit_to_groups(groups);
        }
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
                    assume_years(
                        &mut content,
                        &mut head,
                        stream,
                        &segments,
                        &shared.scan_cache,
                        work,
                    );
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
                    late_range: OnceLock::new(),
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
        if has_all_files {
            (shared.deleted_logs).record_listing(
                &files,
                &listing,
                started,
                &shared.scan_cache,
                work,
            );
            if shared.indexer.is_none() {
                shared.deleted_logs.save_state();
            }
        }
        Layout {
            time,
            listing,
            files,
            deletions: DeletionView {
                logs: shared.deleted_logs.get_logs(),
                groups: groups.map(<[String]>::to_vec),
                resumed_ids: bounds
                    .into_iter()
                    .flat_map(SnapshotBounds::keys)
                    .copied()
                    .collect(),
            },
        }
    }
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
