//! Finds the ranges of the logs that have undecided events.

use crate::query::node_snapshot::NodeSnapshot;
use crate::query::scan::ScanTask;
use crate::snapshot::log_file::{LogFile, Part};
use insitu_formats::Aspects;
use insitu_index::SegmentUse;
use insitu_index::codec::Result;
use insitu_index::directory::{Entry, get_key};
use insitu_index::events::TimeRange;
use insitu_query::time::Window;
use std::collections::BTreeSet;

/// The undecided events that a call may depend on.
#[derive(Clone, Copy)]
pub(super) struct MarkSearch<'a> {
    pub aspects: u8,
    pub window: Window,
    /// If set, an event or the one before it has one of these trace or request IDs under some reading.
    pub fingerprints: Option<&'a [u64]>,
}

/// A range with undecided events.
pub(super) struct MarkedRange<'a> {
    /// It starts earlier if it also has the events that the range may continue.
    pub task: ScanTask<'a>,
    pub start_offset: u64,
}

impl MarkSearch<'_> {
    fn selects(&self, times: TimeRange) -> bool {
        times.get_undecided_aspects(self.window) & self.aspects != 0
    }
}

impl NodeSnapshot {
    /// The [`Aspects`] of the events that the index or a scan has seen, and that some reading puts in `window`.
    pub(in crate::query) fn find_undecided_aspects(&self, window: Window) -> u8 {
        (self.list_known_times()).fold(0, |aspects, times| {
            aspects | times.get_undecided_aspects(window)
        })
    }

    /// Call it after the window's unindexed ranges have been scanned.
    pub(super) fn list_marked_ranges(&self, search: MarkSearch<'_>) -> Vec<MarkedRange<'_>> {
        let mut marked = Vec::new();
        for used in self.segments.iter() {
            let mut extents = (used.extents.iter()).filter(|it| !self.files[it.0].is_decided());
            if extents.any(|(_, extent)| search.selects(extent.chunk.times)) {
                let tasks = self.list_candidate_ranges(search, used);
                let tasks =
                    tasks.unwrap_or_else(|error| self.replace_by_scans(used, Window::ALL, &error));
                self.add_marked_ranges(search, tasks, &mut marked);
            }
        }
        for file in self.files.iter().filter(|it| it.get_outline().is_none()) {
            let scanned_times = (self.scanned_ranges.lock().iter())
                .filter(|range| range.generation == file.content.generation.id)
                .fold(TimeRange::default(), |times, range| {
                    times.merge(range.times)
                });
            for (start, end) in file.list_unindexed_ranges() {
                let mut tasks = self.split_at_chunks(file, start, end);
                (tasks.iter_mut()).for_each(|task| _ = task.times.get_or_insert(scanned_times));
                self.add_marked_ranges(search, tasks, &mut marked);
            }
        }
        marked
    }

    /// The blocks of `used` that may have one of the fingerprints, or that follow such a block or start an extent.
    fn list_candidate_ranges(
        &self,
        search: MarkSearch<'_>,
        used: &SegmentUse,
    ) -> Result<Vec<ScanTask<'_>>> {
        let blocks = self
            .shared
            .index
            .load_block_table(&used.segment, &self.work)?;
        let mut hits = None;
        if let Some(fingerprints) = search.fingerprints {
            let mut keys = Vec::from_iter(fingerprints.iter().copied().map(get_key));
            keys.sort_unstable();
            keys.dedup();
            let directory = used.get_trace_directory();
            let entries = (self.shared.index).find_trace_entries(directory, &keys, &self.work)?;
            hits = Some(BTreeSet::from_iter(
                directory
                    .select_entries(&entries)
                    .into_iter()
                    .map(Entry::get_block),
            ));
        }
        let has_id = |index: u32| hits.as_ref().is_none_or(|hits| hits.contains(&index));
        let mut tasks = Vec::new();
        for (file_index, extent) in &used.extents {
            for index in extent.blocks.clone() {
                let block = &blocks[index as usize];
                let may_continue = block.times.undecided.has_any(Aspects::BOUNDARY)
                    && (index == extent.blocks.start || has_id(index - 1));
                if has_id(index) || may_continue {
                    tasks.push(ScanTask::from_block(&self.files[*file_index], block));
                }
            }
        }
        Ok(tasks)
    }

    /// Adds the selected of `tasks`, whose times are known. One with an undecided boundary includes the range before it.
    fn add_marked_ranges<'a>(
        &'a self,
        search: MarkSearch<'_>,
        tasks: Vec<ScanTask<'a>>,
        marked: &mut Vec<MarkedRange<'a>>,
    ) {
        for mut task in tasks {
            let (start_offset, mut times) = (task.start.offset, task.times.unwrap_or_default());
            if times.undecided.has_any(search.aspects & Aspects::BOUNDARY)
                && let Some(previous) = self.find_previous_range(task.file, start_offset)
            {
                times = times.merge(previous.times.unwrap_or_default());
                (task.start, task.times) = (previous.start, Some(times));
            }
            let is_compressed = task.file.content.generation.is_compressed;
            match marked.last_mut().map(|last| &mut last.task) {
                _ if !search.selects(times) => {}
                // Each task of an archive would inflate it again from a checkpoint.
                Some(last)
                    if is_compressed
                        && std::ptr::eq(last.file, task.file)
                        && last.end == Some(start_offset) =>
                {
                    (last.end, last.times) = (task.end, last.times.map(|own| own.merge(times)));
                }
                _ => marked.push(MarkedRange { task, start_offset }),
            }
        }
    }

    /// The block or the known chunk of `file` that ends at `offset`.
    fn find_previous_range<'a>(&'a self, file: &'a LogFile, offset: u64) -> Option<ScanTask<'a>> {
        file.parts.iter().find_map(|part| match part {
            Part::Indexed(extent)
                if (extent.chunk.start.offset + 1..=extent.chunk.end.offset).contains(&offset) =>
            {
                let blocks = self
                    .shared
                    .index
                    .load_block_table(&extent.segment, &self.work)
                    .ok()?;
                let mut blocks = extent.blocks.clone().map(|index| &blocks[index as usize]);
                (blocks.find(|block| block.get_range().end == offset))
                    .map(|block| ScanTask::from_block(file, block))
            }
            Part::Indexed(_) => None,
            Part::Unindexed { start, end } => (self.split_at_chunks(file, start, *end).into_iter())
                .find(|task| task.end == Some(offset) && task.times.is_some()),
        })
    }
}
