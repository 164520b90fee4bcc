//! Finds the ranges of the logs that have undecided events.

use super::matching_blocks::MatchingBlocks;
use crate::query::node_snapshot::NodeSnapshot;
use crate::query::scan::ScanTask;
use crate::snapshot::log_file::{LogFile, Part};
use insitu_formats::Aspects;
use insitu_index::SegmentUse;
use insitu_index::block::Block;
use insitu_index::codec::Result;
use insitu_index::directory::{Entry, get_key};
use insitu_index::events::TimeRange;
use insitu_query::filter::Filter;
use insitu_query::time::Window;
use std::collections::BTreeSet;

/// The undecided events that a call may depend on.
#[derive(Clone, Copy)]
pub(super) struct MarkSearch<'a> {
    pub aspects: u8,
    pub window: Window,
    /// If set, an event or the one before it has one of these trace or request IDs under some reading.
    pub fingerprints: Option<&'a [u64]>,
    /// If set, an event or one that it may continue matches this.
    pub filter: Option<&'a Filter>,
}

/// A range with undecided events.
pub(super) struct MarkedRange<'a> {
    /// It starts earlier if it also has the events that the range may continue.
    pub task: ScanTask<'a>,
    pub start_offset: u64,
    /// False if the task has all events that the range may continue.
    pub may_lack_host: bool,
}

impl<'a> MarkedRange<'a> {
    fn new(task: ScanTask<'a>, may_lack_host: bool) -> MarkedRange<'a> {
        MarkedRange {
            start_offset: task.start.offset,
            task,
            may_lack_host,
        }
    }

    fn from_unknown_tasks(tasks: Vec<ScanTask<'a>>) -> Vec<MarkedRange<'a>> {
        Vec::from_iter(tasks.into_iter().map(|task| MarkedRange::new(task, true)))
    }
}

/// Joins the adjacent `ranges` of each archive, since each task would inflate it again from a checkpoint.
pub(super) fn join_archive_ranges(mut ranges: Vec<MarkedRange<'_>>) -> Vec<MarkedRange<'_>> {
    ranges.dedup_by(|next, MarkedRange { task: last, .. }| {
        let is_joined = last.file.content.generation.is_compressed
            && std::ptr::eq(last.file, next.task.file)
            && last.end == Some(next.start_offset);
        if is_joined {
            last.end = next.task.end;
            last.times = last
                .times
                .map(|own| own.merge(next.task.times.unwrap_or_default()));
        }
        is_joined
    });
    ranges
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
                let ranges = self
                    .list_candidate_ranges(search, used)
                    .unwrap_or_else(|error| {
                        MarkedRange::from_unknown_tasks(self.replace_by_scans(
                            used,
                            Window::ALL,
                            &error,
                        ))
                    });
                self.add_marked_ranges(search, ranges, &mut marked);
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
                self.add_marked_ranges(search, MarkedRange::from_unknown_tasks(tasks), &mut marked);
            }
        }
        marked
    }

    /// The marked blocks of `used` that may have one of the fingerprints and a match of the filter, or whose events may continue one that does.
    fn list_candidate_ranges(
        &self,
        search: MarkSearch<'_>,
        used: &SegmentUse,
    ) -> Result<Vec<MarkedRange<'_>>> {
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
        let matches = (search.filter)
            .and_then(|filter| self.find_matching_blocks(search, filter, used, &blocks));
        let mut ranges = Vec::new();
        for (file_index, extent) in &used.extents {
            let file = &self.files[*file_index];
            let may_hide_events = |index: u32| {
                let block = &blocks[index as usize];
                file.may_hide_events(block.start.offset, block.times)
            };
            let get_previous = |index: u32| index.saturating_sub(1).max(extent.blocks.start);
            let may_lack_host = |index: u32| {
                let block = &blocks[index as usize];
                block.has_distant_host
                    || block.times.undecided.has_any(Aspects::BOUNDARY)
                        && (may_hide_events(index) || may_hide_events(get_previous(index)))
            };
            // The joined ranges of an archive can reach a distant host.
            let needs_all =
                file.content.generation.is_compressed && extent.blocks.clone().any(may_lack_host);
            let may_match = |index: u32| {
                (matches.as_ref()).is_none_or(|it| it.may_contain(file, &blocks[index as usize]))
            };
            for index in extent.blocks.clone() {
                let (block, previous) = (&blocks[index as usize], get_previous(index));
                let has_boundary = block.times.undecided.has_any(Aspects::BOUNDARY);
                let may_have_id = has_id(index)
                    || has_boundary && has_id(previous)
                    || index == extent.blocks.start && may_lack_host(index);
                if may_have_id
                    && block.times.undecided.has_any(search.aspects)
                    && (needs_all
                        || may_lack_host(index)
                        || may_match(index)
                        || has_boundary && may_match(previous))
                {
                    let task = ScanTask::from_block(file, block);
                    ranges.push(MarkedRange::new(task, may_lack_host(index)));
                }
            }
        }
        Ok(ranges)
    }

    /// Searches at least the `blocks` of `used` that `search` may select, and the block before each. `None` if there are none.
    fn find_matching_blocks(
        &self,
        search: MarkSearch<'_>,
        filter: &Filter,
        used: &SegmentUse,
        blocks: &[Block],
    ) -> Option<MatchingBlocks> {
        let (mut extents, mut times) = (Vec::new(), TimeRange::default());
        for used_extent @ (_, extent) in &used.extents {
            let blocks = &blocks[extent.blocks.start as usize..extent.blocks.end as usize];
            let find_times = |(index, block): (usize, &Block)| {
                let times = block.times.merge(blocks[index.saturating_sub(1)].times);
                (block.times.undecided.has_any(search.aspects) && search.selects(times))
                    .then_some(times)
            };
            let marked_times = blocks.iter().enumerate().filter_map(find_times);
            if let Some(marked_times) = marked_times.reduce(TimeRange::merge) {
                times = times.merge(marked_times);
                extents.push(used_extent.clone());
            }
        }
        let marked = SegmentUse {
            segment: used.segment.clone(),
            window: times.to_window(),
            extents,
        };
        (!marked.extents.is_empty())
            .then(|| MatchingBlocks::find(self, &marked, (filter, marked.window)))
    }

    /// Adds the selected of `ranges`, whose times are known. One with an undecided boundary includes the range before it.
    fn add_marked_ranges<'a>(
        &'a self,
        search: MarkSearch<'_>,
        ranges: Vec<MarkedRange<'a>>,
        marked: &mut Vec<MarkedRange<'a>>,
    ) {
        for mut range in ranges {
            let task = &mut range.task;
            let mut times = task.times.unwrap_or_default();
            if times.undecided.has_any(search.aspects & Aspects::BOUNDARY)
                && let Some(previous) = self.find_previous_range(task.file, range.start_offset)
            {
                times = times.merge(previous.times.unwrap_or_default());
                (task.start, task.times) = (previous.start, Some(times));
            }
            marked.extend(search.selects(times).then_some(range));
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
