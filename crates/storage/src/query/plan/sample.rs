//! Plans a selection of sampled traces from the segment's stored sample, so that it reads no postings and no block.

use super::segment_plan::{SegmentPlan, group_by_task};
use insitu_index::codec::{Result, ensure};
use insitu_index::stored_rows::decode_keys;
use insitu_model::store::Work;

impl SegmentPlan<'_> {
    /// Gives each task its sampled rows in place of all. Returns false, and changes nothing, unless the selection is
    /// sampled and the stored sample covers every task. `task_indexes` has the index of each block's task.
    pub fn add_sampled_rows(&mut self, task_indexes: &[u32], work: &Work) -> Result<bool> {
        let selection = self.decider.predicates.selection;
        let table = self.decider.table.clone();
        let Some(list) = (table.lists.stored.last()).filter(|_| selection.projection.is_sampled)
        else {
            return Ok(false);
        };
        let mut keys = self.read_entries(&[list.keys], task_indexes, work)?;
        let entries = group_by_task(&mut keys.positions, |entry| entry.0);
        let mut tasks = self.tasks.clone();
        for (index, range) in entries {
            let task = &mut tasks[index];
            for entry in keys.list_entries(range.clone()) {
                let rows = decode_keys(entry, &self.blocks[task.block])?;
                if rows.len() == 0 {
                    return Ok(false);
                }
                for shape in rows.map(|row| row.shape as usize) {
                    ensure(shape < table.dictionary.shapes.len(), "stored shape")?;
                    task.add_rows(&self.tables[task.table], shape, 1);
                }
            }
            task.stored = range;
            task.needs_rows = task.row_count > 0;
        }
        self.tasks = tasks;
        self.stored.keys = keys;
        if (self.tasks.iter()).any(|task| task.needs_rows && !self.has_tuple_keys(task)) {
            self.add_details(&[list.details], task_indexes, work)?;
        }
        Ok(true)
    }
}
