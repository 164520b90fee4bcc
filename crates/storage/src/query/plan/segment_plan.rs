//! The blocks of one segment that a selection visits, and what is known about them.

use super::columns::ColumnTests;
use super::decide::Decider;
use super::equal_projections::Projections;
use super::task::BlockTask;
use super::verdicts::VerdictTables;
use crate::pool::Cost;
use crate::query::select::selection::{Demand, Sink};
use insitu_index::block::Block;
use insitu_index::postings::StoredList;
use insitu_index::segment::Segment;
use insitu_query::Micros;
use insitu_query::time::Window;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

/// Consecutive tasks of one file, for one thread.
pub struct TaskGroup {
    pub tasks: Range<usize>,
    pub cost: Cost,
    /// The share of `cost` that remains if the sink needs only counts.
    pub counting_cost: Cost,
    /// Contains the events of the tasks.
    pub window: Window,
}

impl TaskGroup {
    /// The cost for `sink` as it is now.
    pub fn estimate_cost(&self, sink: &dyn Sink) -> Cost {
        match sink.get_demand(self.window) {
            Demand::Nothing => 0,
            Demand::Counts => self.counting_cost,
            Demand::Groups | Demand::Matches => self.cost,
        }
    }
}

/// The rows in one block of `shape` and of the shapes that have its verdict and its projection.
pub struct TaskPosting {
    pub(super) task: u32,
    pub shape: u32,
    pub row_count: u32,
}

/// The keys or the details of a plan's stored lists.
#[derive(Default)]
pub struct StoredEntries {
    /// The index of a task, and the position in `bytes` of one list's entry for its block. By task, and then by
    /// list.
    pub positions: Vec<(u32, usize)>,
    pub(super) bytes: Vec<u8>,
}

impl StoredEntries {
    pub fn list_entries(&self, range: Range<usize>) -> impl Iterator<Item = &[u8]> {
        self.positions[range]
            .iter()
            .map(|&(_, position)| &self.bytes[position..])
    }
}

pub struct SegmentPlan<'a> {
    pub segment: &'a Segment,
    pub decider: Decider<'a>,
    pub blocks: Arc<Vec<Block>>,
    pub tables: VerdictTables,
    pub projections: Projections,
    pub(super) column_tests: OnceLock<ColumnTests>,
    pub tasks: Vec<BlockTask<'a>>,
    /// By task and step.
    pub counts: Vec<u64>,
    /// By task, and only for an aggregate.
    pub postings: Vec<TaskPosting>,
    pub stored: StoredList<StoredEntries>,
    /// The oldest match is before this time.
    pub first_match_bound: Micros,
    /// Newest first.
    pub groups: Vec<TaskGroup>,
}

impl SegmentPlan<'_> {
    /// Prefetches the columns of the tasks of `group` after `task_index`, which has read its own, and those of the next
    /// older group. With a cold page cache, each block would otherwise wait for a disk request of its own.
    pub fn prefetch_columns(&self, group: &TaskGroup, task_index: usize) {
        let is_counted = |task: &BlockTask<'_>| task.is_counted(&self.blocks[task.block]);
        let reads_counted_tasks = is_counted(&self.tasks[task_index]);
        let reads_columns = |task: &&BlockTask<'_>| {
            task.row_count > 0
                && task.stored.is_empty()
                && (reads_counted_tasks || !is_counted(task))
        };
        let Range { start, end } = group.tasks;
        // A search usually ends after its first groups.
        let needs_older_tasks = !self.decider.predicates.selection.needs_locators;
        let older_count = start.min(end - start) * usize::from(needs_older_tasks);
        for range in [task_index + 1..end, start - older_count..start] {
            let tasks = self.tasks[range].iter().filter(reads_columns);
            let sections = tasks.map(|task| self.blocks[task.block].get_columns_section());
            (self.segment.reader).prefetch_sections(&Vec::from_iter(sections));
        }
    }
}

/// Sorts `entries` by task, and returns each task's index with its range of them.
pub fn group_by_task<T>(
    entries: &mut [T],
    get_task: impl Fn(&T) -> u32,
) -> Vec<(usize, Range<usize>)> {
    // The stable sort merges the ascending runs that the lists have left.
    entries.sort_by_key(&get_task);
    let mut end = 0;
    let groups = entries
        .chunk_by(|left, right| get_task(left) == get_task(right))
        .map(|group| {
            end += group.len();
            (get_task(&group[0]) as usize, end - group.len()..end)
        });
    groups.collect()
}
