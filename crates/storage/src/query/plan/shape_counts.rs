//! Reads the postings of a plan's candidate shapes, and gives their row counts to its tasks.

use super::segment_plan::{SegmentPlan, TaskPosting, group_by_task};
use super::task::BlockTask;
use foldhash::HashMap;
use insitu_index::block::BlockReader;
use insitu_index::codec::Result;
use insitu_index::postings::read_postings;
use insitu_index::section::Section;
use insitu_model::store::Work;
use std::collections::BTreeSet;

/// Bounds the memory of the sums. The shapes of further kinds are added one by one.
const MAX_SUM_COUNT: usize = 1 << 18;
/// Each block is a further read on a cold disk.
const MAX_COUNTED_BLOCKS: usize = 64;
/// Postings of this size take as long to read as one row's shape.
const POSTING_BYTES_PER_ROW: u64 = 3;

/// The postings of one shape, or the sum of those of several that a plan cannot tell apart.
#[derive(Clone, Copy)]
struct PostingList {
    /// The first of the shapes.
    shape: usize,
    section: Section,
    /// Equal for shapes with the same verdict in every task, and the same projection.
    kind: (u32, Option<u32>),
}

impl SegmentPlan<'_> {
    /// `task_indexes` has the index of each block's task. Returns the stored lists of the shapes that occur in a task.
    pub fn add_postings(&mut self, task_indexes: &[u32], work: &Work) -> Result<BTreeSet<u32>> {
        let lists = self.list_postings();
        self.counts = vec![0; self.tasks.len() * self.decider.predicates.selection.steps.len()];
        let list_ids = match self.has_few_rows(&lists) {
            true => self.count_block_shapes(work)?,
            false => self.sum_postings(&lists, task_indexes, work)?,
        };
        for (index, range) in group_by_task(&mut self.postings, |posting| posting.task) {
            let task = &mut self.tasks[index];
            task.postings = range;
            if task.is_counted(&self.blocks[task.block]) {
                self.first_match_bound = self.first_match_bound.min(task.window.until);
            }
        }
        Ok(BTreeSet::from_iter(list_ids))
    }

    /// Whether the shapes of the tasks' blocks take less time to read than the postings in `lists`, as after a lookup
    /// of an ID.
    fn has_few_rows(&self, lists: &[PostingList]) -> bool {
        let get_size = |list: &PostingList| u64::from(list.section.get_size());
        let count_rows = |task: &BlockTask<'_>| u64::from(self.blocks[task.block].row_count);
        self.tasks.len() <= MAX_COUNTED_BLOCKS
            && self.tasks.iter().map(count_rows).sum::<u64>() * POSTING_BYTES_PER_ROW
                < lists.iter().map(get_size).sum()
    }

    /// Returns the stored lists of the shapes that may match.
    fn count_block_shapes(&mut self, work: &Work) -> Result<Vec<u32>> {
        let table = self.decider.table.clone();
        let shapes = &table.dictionary.shapes;
        let (mut reader, mut row_counts) = (BlockReader::default(), vec![0; shapes.len()]);
        let mut list_ids = Vec::new();
        for task in 0..self.tasks.len() {
            let block = &self.blocks[self.tasks[task].block];
            reader.rows.clear();
            reader.load_columns(&self.segment.reader, work, block, shapes, &[])?;
            let row_shapes = || reader.rows.shapes.iter().map(|&shape| shape as usize);
            row_shapes().for_each(|shape| row_counts[shape] += 1);
            for shape in row_shapes() {
                let row_count = std::mem::take(&mut row_counts[shape]);
                if row_count > 0 && self.add_task_rows(task, shape, row_count).is_some() {
                    list_ids.extend(shapes[shape].stored_list);
                }
            }
        }
        Ok(list_ids)
    }

    /// Returns the stored lists of those of `lists` that occur in a task.
    fn sum_postings(
        &mut self,
        lists: &[PostingList],
        task_indexes: &[u32],
        work: &Work,
    ) -> Result<Vec<u32>> {
        let table = self.decider.table.clone();
        let (shapes, task_count) = (&table.dictionary.shapes, self.tasks.len());
        let sections = Vec::from_iter(lists.iter().map(|list| list.section));
        let mut list_ids = Vec::new();
        // A segment has thousands of shapes but few kinds, so a task takes the sum of each kind. A last sum is for the
        // blocks without a task.
        let mut sums: Vec<(usize, Vec<u32>)> = Vec::new();
        let mut sum_indexes = HashMap::default();
        let segment = self.segment;
        segment
            .reader
            .read_sections(&sections, work, |index, bytes| {
                let PostingList { shape, kind, .. } = lists[index];
                let kind = (kind, shapes[shape].stored_list.is_some());
                let sum_index = *sum_indexes.entry(kind).or_insert_with(|| {
                    ((sums.len() + 1) * task_count <= MAX_SUM_COUNT).then(|| {
                        sums.push((shape, vec![0; task_count + 1]));
                        sums.len() - 1
                    })
                });
                let mut occurs = false;
                let mut get_task = |block: usize| {
                    let task = task_count.min(task_indexes[block] as usize);
                    occurs |= task < task_count;
                    task
                };
                match sum_index.map(|index| sums[index].1.as_mut_slice()) {
                    Some(sums) => read_postings(bytes, task_indexes.len(), |block, row_count| {
                        let sum = &mut sums[get_task(block)];
                        *sum = sum.saturating_add(row_count);
                    })?,
                    None => read_postings(bytes, task_indexes.len(), |block, row_count| {
                        self.add_task_rows(get_task(block), shape, row_count);
                    })?,
                }
                list_ids.extend(shapes[shape].stored_list.filter(|_| occurs));
                Ok(())
            })?;
        for task in 0..task_count {
            for (shape, sums) in sums.iter().filter(|(_, sums)| sums[task] > 0) {
                self.add_task_rows(task, *shape, sums[task]);
            }
        }
        Ok(list_ids)
    }

    /// The postings of the shapes that may match in some task, in the order of the file.
    fn list_postings(&self) -> Vec<PostingList> {
        let (table, shape_ids) = (&self.decider.table, self.list_possible_shapes());
        let create_list = |(&shape, verdict_kind): (&usize, u32)| PostingList {
            shape,
            section: table.lists.postings[shape],
            kind: (verdict_kind, self.projections.indexes.get(shape).copied()),
        };
        let lists = Vec::from_iter(
            shape_ids
                .iter()
                .zip(self.list_verdict_kinds(&shape_ids))
                .map(create_list),
        );
        let get_stored_list = |list: &PostingList| table.dictionary.shapes[list.shape].stored_list;
        let find_sum = |group: &[PostingList]| {
            let (summed, id) = (&table.lists.summed, get_stored_list(&group[0])?);
            let sum = summed[summed.binary_search_by_key(&id, |sum| sum.list).ok()?];
            let is_whole = sum.shape_count as usize == group.len()
                && group.iter().all(|list| list.kind == group[0].kind);
            is_whole.then_some(sum.section)
        };
        let (mut sums, mut others) = (Vec::new(), Vec::new());
        for group in lists.chunk_by(|list, next| get_stored_list(list) == get_stored_list(next)) {
            match find_sum(group) {
                Some(section) => sums.push(PostingList {
                    section,
                    ..group[0]
                }),
                None => others.extend_from_slice(group),
            }
        }
        sums.append(&mut others);
        sums
    }

    /// The shapes that may match in some task, in the order of their postings.
    fn list_possible_shapes(&self) -> Vec<usize> {
        let used_tables = (self.tables.iter()).filter(|table| !table.visited_steps.is_empty());
        let used_tables = Vec::from_iter(used_tables);
        let may_match =
            |&id: &usize| (used_tables.iter()).any(|table| table.verdicts[id].get_possible() != 0);
        let candidates = self.decider.candidates.shapes.iter().map(|&id| id as usize);
        let postings = &self.decider.table.lists.postings;
        let create_key = |id: usize| u64::from(postings[id].start) << u32::BITS | id as u64;
        let mut keys = Vec::from_iter(candidates.filter(may_match).map(create_key));
        keys.sort_unstable();
        keys.into_iter().map(|key| key as u32 as usize).collect()
    }

    /// For each of `shape_ids`: a number that is equal for shapes with the same verdict in every task.
    fn list_verdict_kinds(&self, shape_ids: &[usize]) -> Vec<u32> {
        let mut kinds = vec![0; shape_ids.len()];
        for table in (self.tables.iter()).filter(|table| !table.visited_steps.is_empty()) {
            let mut known_kinds = HashMap::default();
            let mut last = None;
            for (kind, &id) in kinds.iter_mut().zip(shape_ids) {
                let verdict = &table.verdicts[id];
                let first_shape = (verdict.unknown != 0).then(|| self.tables.first_shapes[id]);
                let key = (*kind, verdict.matched, first_shape);
                let next_kind = known_kinds.len() as u32;
                *kind = match last {
                    Some((last_key, last_kind)) if last_key == key => last_kind,
                    _ => *known_kinds.entry(key).or_insert(next_kind),
                };
                last = Some((key, *kind));
            }
        }
        kinds
    }

    /// `None` if `index` is that of no task, or if no row of `shape` can match in it.
    #[inline]
    fn add_task_rows(&mut self, index: usize, shape: usize, row_count: u32) -> Option<()> {
        let task = self.tasks.get_mut(index)?;
        let steps = task.add_rows(&self.tables[task.table], shape, row_count)?;
        task.needs_columns |= self.decider.get_shapes()[shape].stored_list.is_none();
        let block = &self.blocks[task.block];
        // The counts are a lower bound.
        let is_clipped = task.file.may_hide_events(block.start.offset, block.times);
        let row_count = if is_clipped { 0 } else { row_count };
        let selection = self.decider.predicates.selection;
        let step_count = selection.steps.len();
        let counts = &mut self.counts[index * step_count..][..step_count];
        for (step, count) in counts.iter_mut().enumerate() {
            *count += u64::from(row_count) * u64::from(steps >> step & 1);
        }
        if selection.projection.aggregate.is_some() {
            self.postings.push(TaskPosting {
                task: index as u32,
                shape: shape as u32,
                row_count,
            });
        }
        Some(())
    }
}
