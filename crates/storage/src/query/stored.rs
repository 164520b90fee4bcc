//! Reads the stored lists of a plan, and turns their keys straight into tuples where that is enough.

use super::plan::{SegmentPlan, group_by_task};
use super::select::{Batch, Sink};
use super::task::BlockTask;
use crate::index::codec::{IndexError, Result, ensure};
use crate::index::postings::{StoredList, read_stored_list};
use crate::index::section::Section;
use crate::index::stored_rows::{RowKey, decode_keys};
use insitu_query::store::{Tuple, Work};
use std::collections::BTreeSet;
use std::ops::Range;

/// The keys or the details of a plan's stored lists.
#[derive(Default)]
pub struct StoredEntries {
    /// The index of a task, and the position in `bytes` of one list's entry for its block. By task, and then by
    /// list.
    positions: Vec<(u32, usize)>,
    bytes: Vec<u8>,
}

impl StoredEntries {
    fn list_entries(&self, range: Range<usize>) -> impl Iterator<Item = &[u8]> {
        self.positions[range].iter().map(|&(_, position)| &self.bytes[position..])
    }
}

fn sum_sizes(sections: &[Section]) -> u64 {
    sections.iter().map(|section| u64::from(section.end.saturating_sub(section.start))).sum()
}

impl SegmentPlan<'_> {
    /// Reads the stored lists `list_ids`, if that is less than the columns of the blocks that could use them.
    /// `task_indexes` has the index of each block's task.
    pub(super) fn add_stored_rows(
        &mut self,
        list_ids: &BTreeSet<u32>,
        task_indexes: &[u32],
        work: &Work,
        sink: &dyn Sink,
    ) -> Result<()> {
        let lists = list_ids.iter().map(|&id| self.decider.table.lists.stored[id as usize]);
        let (keys, details): (Vec<Section>, Vec<Section>) =
            lists.map(|list| (list.keys, list.details)).unzip();
        if self.sum_column_bytes(sink, |task| !task.needs_columns) <= sum_sizes(&keys) + sum_sizes(&details) {
            return Ok(());
        }
        self.stored.keys = self.read_entries(&keys, task_indexes, work)?;
        for (index, range) in group_by_task(&mut self.stored.keys.positions, |entry| entry.0) {
            self.tasks[index].stored = range;
        }
        let needs_details =
            |plan: &Self, task: &BlockTask<'_>| !task.stored.is_empty() && !plan.has_tuple_keys(task);
        if self.sum_column_bytes(sink, |task| needs_details(self, task)) <= sum_sizes(&details) {
            for index in 0..self.tasks.len() {
                if needs_details(self, &self.tasks[index]) {
                    self.tasks[index].stored = 0..0;
                }
            }
            return Ok(());
        }
        self.stored.details = self.read_entries(&details, task_indexes, work)?;
        let StoredList { keys, details } = &mut self.stored;
        details.positions.sort_by_key(|entry| entry.0);
        let [key_tasks, detail_tasks] =
            [keys, details].map(|entries| entries.positions.iter().map(|entry| entry.0));
        ensure(key_tasks.eq(detail_tasks), "stored list")
    }

    /// The size of the blocks of the tasks that pass `is_selected` and whose rows `sink` needs.
    fn sum_column_bytes(&self, sink: &dyn Sink, is_selected: impl Fn(&BlockTask<'_>) -> bool) -> u64 {
        let tasks = self.tasks.iter().filter(|task| is_selected(task) && self.needs_rows(task, sink));
        tasks.flat_map(|task| self.blocks[task.block].column_sizes).map(u64::from).sum()
    }

    fn read_entries(&self, sections: &[Section], task_indexes: &[u32], work: &Work) -> Result<StoredEntries> {
        let (mut positions, mut bytes) = (Vec::with_capacity(self.tasks.len()), Vec::new());
        for range in self.segment.reader.read_payloads(sections, work, &mut bytes)? {
            read_stored_list(&bytes[range.clone()], self.blocks.len(), |block, position| {
                let is_used =
                    self.tasks.get(task_indexes[block] as usize).is_some_and(|task| !task.needs_columns);
                positions.extend(is_used.then_some((task_indexes[block], range.start + position)));
            })?;
        }
        Ok(StoredEntries { positions, bytes })
    }

    /// The bytes from the start of the keys and of the details of each stored list of `task`.
    pub fn list_stored_rows(&self, task: &BlockTask<'_>) -> impl Iterator<Item = (&[u8], &[u8])> {
        let StoredList { keys, details } = &self.stored;
        keys.list_entries(task.stored.clone()).zip(details.list_entries(task.stored.clone()))
    }

    /// Whether the keys of one list give all that is needed of `task`. Several lists need the details for
    /// their order.
    #[inline]
    pub fn has_tuple_keys(&self, task: &BlockTask<'_>) -> bool {
        let (selection, block) = (self.decider.predicates.selection, &self.blocks[task.block]);
        task.stored.len() == 1
            && task.unknown_count == 0
            && !selection.needs_offsets
            && selection.projection.is_empty()
            && !block.times.uses_modified
            && block.start.offset >= task.file.visible_start
    }

    /// Adds the matches of a task that [`Self::has_tuple_keys`] to `batch`, or nothing if it returns an error.
    pub fn add_stored_tuples(&self, task: &BlockTask<'_>, batch: &mut Batch) -> Result<()> {
        let (block, selection) = (&self.blocks[task.block], self.decider.predicates.selection);
        let (shape_steps, shapes) = (&self.tables[task.table].visited_steps, self.decider.get_shapes());
        let (_, position) = self.stored.keys.positions[task.stored.start];
        let keys = decode_keys(&self.stored.keys.bytes[position..], block)?;
        let first_index = batch.tuples.len();
        if first_index == 0 {
            batch.start_offset = block.start.offset;
        }
        batch.tuples.reserve(keys.len());
        for RowKey { shape, time, fingerprint } in keys {
            let Some((steps, shape)) = shape_steps.get(shape as usize).zip(shapes.get(shape as usize)) else {
                batch.tuples.truncate(first_index);
                return Err(IndexError::Corrupt("stored shape"));
            };
            let steps = steps & task.get_steps_at(time, selection);
            if steps != 0 {
                batch.tuples.push(Tuple {
                    fingerprint,
                    time,
                    steps,
                    resolution: shape.attributes.resolution,
                });
            }
        }
        Ok(())
    }
}
