//! Keeps queries from each reading a long history that has no index yet: they wait for the indexer to read it once for
//! all of them.

use super::ScanTask;
use crate::indexer::control::Need;
use crate::query::node_snapshot::NodeSnapshot;
use crate::snapshot::layout::apply_current_index;
use crate::snapshot::log_file::{LogFile, group_by_segment};
use insitu_model::store::Extent;
use insitu_query::Micros;
use insitu_query::filter::{Filter, Target};
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::sync::atomic::Ordering::Relaxed;

/// A query scans fewer unindexed bytes itself, which its CPU time at normal priority allows.
pub const MIN_SHARED_BYTES: u64 = 32 << 20;
/// A query that waits does so until less is left. It would scan that rest in each round, and so would all that waited with it.
const MAX_REMAINING_BYTES: u64 = 2 << 20;

pub fn get_first_service(file: &LogFile) -> &[u8] {
    match file.head.get_service() {
        [] => file.get_fields().service.as_bytes(),
        service => service,
    }
}

/// Whether `filter` may match the events of `file` that have the service of its first. It is a guess.
fn may_match_service(filter: &Filter, file: &LogFile) -> bool {
    let service = get_first_service(file);
    let verdict = filter.evaluate(&mut |predicate| {
        matches!(predicate.target, Target::Service).then(|| predicate.test.matches(service))
    });
    verdict != Some(false)
}

impl NodeSnapshot {
    /// What a scan of `window` has to parse, without reading anything, each task with the index of its file.
    fn list_needed_tasks(&self, window: Window) -> Vec<(usize, ScanTask<'_>)> {
        let mut needed_tasks = Vec::new();
        for (index, is_assumed) in self.list_unindexed_files(window) {
            let file = &self.files[index];
            let ranges = file.list_unindexed_ranges();
            let tasks = ranges.flat_map(|(start, end)| self.split_at_chunks(file, start, end));
            let is_needed = |task: &ScanTask<'_>| match task.times {
                Some(times) => times.to_window().overlaps(window),
                None => !is_assumed,
            };
            needed_tasks.extend(tasks.filter(is_needed).map(|task| (index, task)));
        }
        needed_tasks
    }

    /// The files to wait for, with the bytes that a scan of `window` has to parse of them, unless those are under `min_bytes`.
    fn list_shared_files(&self, window: Window, min_bytes: u64) -> Option<(Vec<&LogFile>, u64)> {
        let lengths = self.files.iter().map(LogFile::estimate_unindexed_length);
        let control = self.shared.indexer.as_ref()?;
        if lengths.sum::<u64>() < min_bytes {
            return None;
        }
        let mut tasks = Vec::from_iter(
            self.list_needed_tasks(window)
                .into_iter()
                .map(|task| task.1),
        );
        let report = control.report.lock();
        tasks.retain(|task| {
            !report.is_paused
                && !report.skipped.contains(&task.file.content.generation.id)
                && !task.file.has_waited.load(Relaxed)
        });
        drop(report);
        let byte_count: u64 = tasks.iter().map(ScanTask::get_length).sum();
        (byte_count >= min_bytes)
            .then(|| (tasks.iter().map(|task| task.file).collect(), byte_count))
    }

    /// See [`insitu_model::store::Snapshot::wait_for_index`].
    pub fn wait_for_indexer(
        &self,
        window: Window,
        filters: &[&Filter],
        filtered_since: Micros,
    ) -> Option<NodeSnapshot> {
        let describe_need = |file: &&LogFile| {
            let generation = &file.content.generation;
            let is_filtered = filters.iter().any(|filter| may_match_service(filter, file));
            let need = Need {
                length: generation.length.unwrap_or(u64::MAX),
                values_since: if is_filtered {
                    filtered_since
                } else {
                    Micros::MAX
                },
            };
            (generation.id, need)
        };
        let control = self.shared.indexer.as_ref()?;
        // While other queries wait, a scan would take the CPU from the indexer.
        let min_bytes = match control.has_recent_waiters() {
            true => MAX_REMAINING_BYTES,
            false => MIN_SHARED_BYTES,
        };
        self.list_shared_files(window, min_bytes)?;
        let mut snapshot = self.apply_current_index();
        let Some((files, byte_count)) = snapshot.list_shared_files(window, min_bytes) else {
            return Some(snapshot);
        };
        let needs = files.iter().map(describe_need).collect();
        // A later merge may join an extent with one that ends past this snapshot, so each is taken when it is new.
        let count_missing_bytes = || {
            snapshot = snapshot.apply_current_index();
            let (_, byte_count) = snapshot.list_shared_files(window, MAX_REMAINING_BYTES)?;
            Some(byte_count - MAX_REMAINING_BYTES)
        };
        let missing_bytes = byte_count - MAX_REMAINING_BYTES;
        control.wait_for_content(needs, &self.work, missing_bytes, count_missing_bytes);
        if let Some((files, _)) = snapshot.list_shared_files(window, MIN_SHARED_BYTES) {
            files
                .iter()
                .for_each(|file| file.has_waited.store(true, Relaxed));
        }
        Some(snapshot)
    }

    /// The same files and lengths, with the extents that the index has got since.
    pub fn apply_current_index(&self) -> NodeSnapshot {
        let files = apply_current_index(&self.files, &self.shared, &self.work);
        NodeSnapshot {
            shared: self.shared.clone(),
            work: self.work.clone(),
            time: self.time,
            listing_end: self.listing_end,
            reservation: self.reservation.clone(),
            read_error_count: self.read_error_count,
            listing: self.listing.clone(),
            segments: group_by_segment(&files).into(),
            files,
            deletions: self.deletions.clone(),
            fields: self.fields.clone(),
            may_assume: self.may_assume.clone(),
            unjoined_files: self.unjoined_files.clone(),
            shared_identities: self.shared_identities.clone(),
            findings: self.findings.clone(),
            scanned_ranges: Mutex::default(),
            rest_rows: Mutex::default(),
            last_count: Mutex::default(),
            last_search: Mutex::default(),
        }
    }

    /// See [`insitu_model::store::Snapshot::list_extents`].
    pub fn list_content_extents(&self, window: Window) -> Vec<Extent> {
        let mut extents = Vec::new();
        let mut add_extent = |index: usize, times: Option<Window>, byte_count, is_indexed| {
            let file = &self.files[index];
            // Content that can only be read whole counts as one instant, so that no slice ends inside it.
            let get_instant = || {
                let previous_end = index
                    .checked_sub(1)
                    .and_then(|index| self.get_assumed_end(index));
                let first_time = file
                    .head
                    .first_time
                    .unwrap_or(file.content.generation.modified);
                Window::at(previous_end.map_or(first_time, |end| end.saturating_add(1)))
            };
            let times = times.filter(|_| file.content.generation.is_seekable());
            extents.push(Extent {
                window: times.unwrap_or_else(get_instant),
                byte_count,
                is_indexed,
            });
        };
        let segments = self
            .segments
            .iter()
            .filter(|used| used.window.overlaps(window));
        let may_overlap = |index: usize| {
            (self.files[index].get_outline()).is_none_or(|outline| outline.window.overlaps(window))
        };
        for (index, extent) in segments
            .flat_map(|used| &used.extents)
            .filter(|it| may_overlap(it.0))
        {
            let times = extent.chunk.times.to_window();
            if times.overlaps(window) {
                add_extent(*index, Some(times), extent.chunk.get_length(), true);
            }
        }
        for (index, task) in self.list_needed_tasks(window) {
            let times = task.times.map(|times| times.to_window());
            add_extent(index, times, task.get_length(), false);
        }
        extents
    }
}
