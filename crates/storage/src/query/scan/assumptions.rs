//! Lets an early answer skip the unread archives whose dates lie before its window, and reads them for the final one.

use super::ScanTask;
use crate::query::node_snapshot::NodeSnapshot;
use insitu_query::Micros;
use insitu_query::time::{MINUTE, Window};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

/// If all unindexed content before the window is smaller, it is read, and nothing is assumed.
const MIN_ASSUMED_BYTES: u64 = 16 << 20;
/// How much later than its rotation a file's timestamps may be, as when the clock is set back.
const ROTATION_TOLERANCE: Micros = MINUTE;

impl NodeSnapshot {
    /// The time that no event of a rotated file should be after, by its modification time and by its successor.
    pub fn get_assumed_end(&self, file_index: usize) -> Option<Micros> {
        let file = &self.files[file_index];
        let successor = self.files.get(file_index + 1)?;
        let successor_start = successor.head.start_times?.max;
        let end = successor_start.max(file.content.generation.modified);
        (successor.position.is_rotation()).then(|| end.saturating_add(ROTATION_TOLERANCE))
    }

    /// The files with unindexed content, each with whether the part that was never read is assumed to lie before
    /// `window`.
    pub fn list_unindexed_files(&self, window: Window) -> Vec<(usize, bool)> {
        let is_before = |index| {
            self.get_assumed_end(index)
                .is_some_and(|end| end < window.since)
        };
        let mut files: Vec<(usize, bool)> = (0..self.files.len())
            .filter(|&index| self.files[index].list_unindexed_ranges().next().is_some())
            .map(|index| (index, is_before(index)))
            .collect();
        let assumed_files = files.iter().filter(|(_, is_assumed)| *is_assumed);
        let lengths =
            assumed_files.map(|(index, _)| self.files[*index].estimate_unindexed_length());
        if !self.may_assume.load(Relaxed) || lengths.sum::<u64>() < MIN_ASSUMED_BYTES {
            files.iter_mut().for_each(|file| file.1 = false);
        }
        files
    }

    /// The paths of those of the files at `indexes`, which calls have skipped, that were not read later or that
    /// turned out to have later events.
    pub fn list_assumed_paths(&self, indexes: Vec<usize>, window: Window) -> Vec<String> {
        let is_assumed = |index: &usize| {
            let known_window = || self.files[*index].get_known_window(&self.shared.scan_cache);
            (self
                .get_assumed_end(*index)
                .filter(|_| self.may_assume.load(Relaxed)))
            .is_some_and(|end| end < window.since || end < known_window().until - 1)
        };
        let get_path = |index: usize| self.files[index].get_fields().path.clone();
        Vec::from_iter(indexes.into_iter().filter(is_assumed).map(get_path))
    }

    /// See [`insitu_model::store::Snapshot::end_assumptions`]. Other calls go on skipping the files meanwhile.
    pub fn read_assumed_files(&self, window: Window) -> Option<(NodeSnapshot, bool)> {
        let indexes = self.findings.lock().assumed_files.clone();
        indexes.first()?;
        let mut reader = self.apply_current_index();
        reader.may_assume = Arc::default();
        let reader = (reader.wait_for_indexer(window, &[], Micros::MAX)).unwrap_or(reader);
        let mut tasks = Vec::new();
        let mut has_missed_events = false;
        for index in indexes {
            let (file, assumed_end) = (&reader.files[index], self.get_assumed_end(index));
            let min_missed_time = assumed_end.unwrap_or(Micros::MIN).max(window.since);
            let known_window = file.get_known_window(&self.shared.scan_cache);
            has_missed_events |= known_window.until > min_missed_time;
            let ranges = file.list_unindexed_ranges();
            let file_tasks = ranges.flat_map(|(start, end)| reader.split_range(file, start, end));
            let unread_tasks = file_tasks.filter(|task| task.times.is_none());
            tasks.extend(unread_tasks.map(|task| (task, min_missed_time)));
        }
        let has_missed_event = |(task, min_time): &(ScanTask<'_>, Micros)| {
            let mut is_found = false;
            let _ = reader.scan(task, |event| {
                is_found |= event.is_some_and(|event| event.locator.time >= *min_time);
                ControlFlow::Continue(())
            });
            is_found
        };
        let cost = tasks.iter().map(|(task, _)| task.estimate_cost()).sum();
        has_missed_events |= (self.shared.pool.map(&tasks, cost, has_missed_event)).contains(&true);
        Some((reader.apply_current_index(), has_missed_events))
    }
}
