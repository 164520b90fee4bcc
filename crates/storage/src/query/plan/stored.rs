//! Reads the stored lists of a plan, and turns their keys straight into tuples where that is enough.

use super::segment_plan::{SegmentPlan, StoredEntries, group_by_task};
use super::task::BlockTask;
use crate::query::select::selection::{Batch, Demand, Sink};
use insitu_index::codec::{Result, ensure};
use insitu_index::postings::{StoredList, read_stored_list};
use insitu_index::section::Section;
use insitu_index::stored_rows::{RowKey, count_keys, decode_keys};
use insitu_model::store::{Tuple, Work};
use insitu_query::time::Window;
use std::collections::BTreeSet;

/// A batch that grows by doubling copies its tuples, and touches twice their pages.
const MAX_RESERVED_TUPLES: usize = 25 << 10;

fn sum_sizes(sections: &[Section]) -> u64 {
    sections
        .iter()
        .map(|section| u64::from(section.get_size()))
        .sum()
}

impl SegmentPlan<'_> {
    /// Gives each task the keys of its stored rows, and reads no postings. Returns false, and changes nothing, unless
    /// those keys have all that `sink` needs. `task_indexes` has the index of each block's task.
    pub fn add_stored_keys(
        &mut self,
        task_indexes: &[u32],
        sink: &dyn Sink,
        work: &Work,
    ) -> Result<bool> {
        let Some(list_ids) = self.find_sufficient_lists(sink) else {
            return Ok(false);
        };
        let lists = &self.decider.table.lists.stored;
        let sections = Vec::from_iter(list_ids.iter().map(|&id| lists[id as usize].keys));
        let column_sizes =
            (self.tasks.iter()).flat_map(|task| self.blocks[task.block].column_sizes);
        if column_sizes.map(u64::from).sum::<u64>() <= sum_sizes(&sections) {
            return Ok(false);
        }
        let mut keys = self.read_entries(&sections, task_indexes, work)?;
        for (index, range) in group_by_task(&mut keys.positions, |entry| entry.0) {
            let task = &mut self.tasks[index];
            for entry in keys.list_entries(range.clone()) {
                let row_count = count_keys(entry, &self.blocks[task.block])?;
                task.row_count = task.row_count.saturating_add(row_count as u32);
            }
            task.stored = range;
            task.lacks_postings = true;
            task.needs_rows = true;
        }
        self.stored.keys = keys;
        Ok(true)
    }

    /// The stored lists with all matches, if every shape is decided and `sink` takes their tuples.
    fn find_sufficient_lists(&self, sink: &dyn Sink) -> Option<BTreeSet<u32>> {
        let is_decided = |task: &BlockTask<'_>| {
            !self.tables[task.table].has_unknown && self.needs_only_keys(task)
        };
        if sink.get_demand(Window::ALL) != Demand::Matches || !self.tasks.iter().all(is_decided) {
            return None;
        }
        let mut list_ids = BTreeSet::new();
        let mut capacity = sink.get_match_capacity();
        for id in self.decider.candidates.shapes.iter().map(|&id| id as usize) {
            let mut used_steps = self
                .tables
                .iter()
                .filter_map(|table| table.visited_steps.get(id));
            if used_steps.any(|&steps| steps != 0) {
                let shape = &self.decider.get_shapes()[id];
                list_ids.insert(shape.stored_list?);
                capacity = capacity.checked_sub(shape.row_count)?;
            }
        }
        Some(list_ids)
    }

    /// Reads the stored lists `list_ids`, if that is less than the columns of the blocks that could use them.
    /// `task_indexes` has the index of each block's task.
    pub fn add_stored_rows(
        &mut self,
        list_ids: &BTreeSet<u32>,
        task_indexes: &[u32],
        work: &Work,
    ) -> Result<()> {
        let lists = list_ids
            .iter()
            .map(|&id| self.decider.table.lists.stored[id as usize]);
        let (keys, details): (Vec<Section>, Vec<Section>) =
            lists.map(|list| (list.keys, list.details)).unzip();
        if self.sum_column_bytes(|task| !task.needs_columns)
            <= sum_sizes(&keys) + sum_sizes(&details)
        {
            return Ok(());
        }
        self.stored.keys = self.read_entries(&keys, task_indexes, work)?;
        for (index, range) in group_by_task(&mut self.stored.keys.positions, |entry| entry.0) {
            self.tasks[index].stored = range;
        }
        let needs_details = |plan: &Self, task: &BlockTask<'_>| {
            !task.stored.is_empty() && !plan.has_tuple_keys(task)
        };
        if self.sum_column_bytes(|task| needs_details(self, task)) <= sum_sizes(&details) {
            for index in 0..self.tasks.len() {
                if needs_details(self, &self.tasks[index]) {
                    self.tasks[index].stored = 0..0;
                }
            }
            return Ok(());
        }
        self.add_details(&details, task_indexes, work)
    }

    /// Reads the details of the lists whose keys the plan has.
    pub fn add_details(
        &mut self,
        sections: &[Section],
        task_indexes: &[u32],
        work: &Work,
    ) -> Result<()> {
        self.stored.details = self.read_entries(sections, task_indexes, work)?;
        let StoredList { keys, details } = &mut self.stored;
        details.positions.sort_by_key(|entry| entry.0);
        let [key_tasks, detail_tasks] =
            [keys, details].map(|entries| entries.positions.iter().map(|entry| entry.0));
        ensure(key_tasks.eq(detail_tasks), "stored list")
    }

    /// The size of the blocks of the tasks that pass `is_selected` and whose rows are needed.
    fn sum_column_bytes(&self, is_selected: impl Fn(&BlockTask<'_>) -> bool) -> u64 {
        let tasks = self
            .tasks
            .iter()
            .filter(|task| is_selected(task) && task.needs_rows);
        tasks
            .flat_map(|task| self.blocks[task.block].column_sizes)
            .map(u64::from)
            .sum()
    }

    pub fn read_entries(
        &self,
        sections: &[Section],
        task_indexes: &[u32],
        work: &Work,
    ) -> Result<StoredEntries> {
        let (mut positions, mut bytes) = (Vec::with_capacity(self.tasks.len()), Vec::new());
        for range in self
            .segment
            .reader
            .read_payloads(sections, work, &mut bytes)?
        {
            read_stored_list(
                &bytes[range.clone()],
                self.blocks.len(),
                |block, position| {
                    let is_used = self
                        .tasks
                        .get(task_indexes[block] as usize)
                        .is_some_and(|task| !task.needs_columns);
                    positions
                        .extend(is_used.then_some((task_indexes[block], range.start + position)));
                },
            )?;
        }
        Ok(StoredEntries { positions, bytes })
    }

    /// The bytes from the start of the keys and of the details of each stored list of `task`.
    pub fn list_stored_rows(&self, task: &BlockTask<'_>) -> impl Iterator<Item = (&[u8], &[u8])> {
        let StoredList { keys, details } = &self.stored;
        keys.list_entries(task.stored.clone())
            .zip(details.list_entries(task.stored.clone()))
    }

    /// Whether the keys of its stored rows give all that is needed of `task`.
    #[inline]
    pub fn has_tuple_keys(&self, task: &BlockTask<'_>) -> bool {
        !task.stored.is_empty() && task.unknown_count == 0 && self.needs_only_keys(task)
    }

    /// Whether a match in the block of `task` needs nothing but its key.
    #[inline]
    fn needs_only_keys(&self, task: &BlockTask<'_>) -> bool {
        let selection = self.decider.predicates.selection;
        let block = &self.blocks[task.block];
        !selection.needs_locators
            && selection.projection.is_empty()
            && selection.has_only_indexed_ids(block.times.ids)
            && !task.file.may_hide_events(block.start.offset, block.times)
    }

    /// Adds the matches of a task that [`Self::has_tuple_keys`] to `batch`, or nothing if it returns an error.
    pub fn add_stored_tuples(
        &self,
        task: &BlockTask<'_>,
        batch: &mut Batch,
        buffer: &mut Vec<(u32, Tuple)>,
    ) -> Result<()> {
        let first_index = batch.tuples.len();
        if first_index == 0 {
            batch.start_offset = self.blocks[task.block].start.offset;
            let later_tasks = &self.tasks[self.tasks.element_offset(task).unwrap_or(0)..];
            let file_tasks =
                (later_tasks.iter()).take_while(|later| std::ptr::eq(later.file, task.file));
            let row_count: usize = file_tasks.map(|later| later.row_count as usize).sum();
            batch.tuples.reserve(row_count.min(MAX_RESERVED_TUPLES));
        }
        if task.stored.len() == 1 {
            let result = self.visit_stored_tuples(task, |_, tuple| batch.tuples.push(tuple));
            return result.inspect_err(|_| batch.tuples.truncate(first_index));
        }
        buffer.clear();
        self.visit_stored_tuples(task, |rank, tuple| buffer.push((rank, tuple)))?;
        buffer.sort_unstable_by_key(|(rank, _)| *rank);
        batch.tuples.extend(buffer.iter().map(|(_, tuple)| *tuple));
        Ok(())
    }

    /// Visits the matches of `task` with their ranks, one list after the other.
    #[inline(always)]
    fn visit_stored_tuples(
        &self,
        task: &BlockTask<'_>,
        mut visit: impl FnMut(u32, Tuple),
    ) -> Result<()> {
        let (selection, shapes) = (self.decider.predicates.selection, self.decider.get_shapes());
        let shape_steps = &self.tables[task.table].visited_steps[..shapes.len()];
        for entry in self.stored.keys.list_entries(task.stored.clone()) {
            for RowKey {
                rank,
                shape,
                time,
                fingerprint,
            } in decode_keys(entry, &self.blocks[task.block])?
            {
                ensure((shape as usize) < shapes.len(), "stored shape")?;
                let steps = shape_steps[shape as usize] & task.get_steps_at(time, selection);
                if steps != 0 {
                    let attributes = shapes[shape as usize].attributes;
                    visit(
                        rank,
                        Tuple {
                            fingerprint,
                            time,
                            steps,
                            resolution: attributes.resolution,
                            origin: self.decider.predicates.get_origin(attributes),
                        },
                    );
                }
            }
        }
        Ok(())
    }
}
