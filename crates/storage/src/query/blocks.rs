//! Runs a plan's block tasks: decodes rows, and decides those that the index can decide.

use super::NodeSnapshot;
use super::decide::{PredicateMask, RowFacts, Verdict};
use super::output::Output;
use super::plan::{SegmentPlan, TaskGroup};
use super::scan::ScanTask;
use super::select::{Demand, Sink};
use super::task::BlockTask;
use super::verdicts::VerdictTable;
use super::verify::Verifier;
use crate::index::block::{Block, BlockReader, Column, Rows};
use crate::index::codec::Result;
use crate::index::decimal::Decimal;
use crate::index::stored_rows::decode_stored_rows;
use insitu_query::pattern::StepMask;
use std::ops::ControlFlow;

const MEMO_COUNT: usize = 1 << 10;

/// A row, and the steps that it matches.
#[derive(Clone, Copy, Default)]
pub struct RowMatch {
    pub row: u32,
    pub steps: StepMask,
}

/// Everything that the verdict on a row depends on, if that includes at most one number.
#[derive(Clone, Copy, PartialEq, Eq)]
struct MemoKey {
    table: u32,
    shape: u32,
    misses: PredicateMask,
    number: Decimal,
}

/// The rows of the current block of a [`TaskGroup`], with buffers that last between blocks.
pub struct BlockView<'a> {
    pub snapshot: &'a NodeSnapshot,
    pub plan: &'a SegmentPlan<'a>,
    pub task: &'a BlockTask<'a>,
    pub block: &'a Block,
    pub table: &'a VerdictTable,
    reader: BlockReader,
    memo: Vec<Option<(MemoKey, Verdict)>>,
}

impl NodeSnapshot {
    pub(super) fn select_from_blocks(
        &self,
        plan: &SegmentPlan<'_>,
        group: &TaskGroup,
        sink: &dyn Sink,
    ) -> ControlFlow<()> {
        let (selection, first) = (plan.decider.predicates.selection, &plan.tasks[group.tasks.start]);
        let mut view = BlockView {
            snapshot: self,
            plan,
            task: first,
            block: &plan.blocks[first.block],
            table: &plan.tables[first.table],
            reader: BlockReader::default(),
            memo: Vec::new(),
        };
        let (mut output, mut verifier, mut matches) =
            (Output::new(plan, first.file), Verifier::default(), Vec::new());
        let mut counts = vec![0; selection.steps.len()];
        for index in group.tasks.clone().filter(|&index| plan.tasks[index].row_count > 0) {
            let task = &plan.tasks[index];
            (view.task, view.block, view.table) = (task, &plan.blocks[task.block], &plan.tables[task.table]);
            match sink.get_demand(task.window) {
                Demand::Nothing => continue,
                Demand::Counts if task.is_counted(view.block) => {
                    counts
                        .iter_mut()
                        .zip(&plan.counts[index * selection.steps.len()..])
                        .for_each(|(sum, count)| *sum += count);
                    continue;
                }
                Demand::Groups if plan.is_grouped(task) && output.add_postings(&view) => {}
                _ => {
                    self.report_progress()?;
                    let result = match plan.has_tuple_keys(task) {
                        true => plan.add_stored_tuples(task, &mut output.batch),
                        false => view.find_matches(&mut matches, &mut verifier, &mut output),
                    };
                    if let Err(error) = result {
                        plan.segment.mark_damaged(&error);
                        output.batch.flush(task.file, sink)?;
                        self.select_by_scan(selection, &ScanTask::from_block(task.file, view.block), sink)?;
                    }
                }
            }
            if output.batch.tuples.len() >= sink.get_batch_length() {
                output.batch.flush(task.file, sink)?;
            }
        }
        sink.add_counts(&counts);
        output.flush_groups();
        output.batch.flush(first.file, sink)
    }
}

/// Replaces `matches` with the rows whose shapes have a step in `get_steps`. It has no branch that depends on
/// a row.
#[inline]
pub fn select_rows(shapes: &[u32], matches: &mut Vec<RowMatch>, get_steps: impl Fn(usize) -> StepMask) {
    const CHUNK_ROWS: usize = 256;
    let mut selected = [RowMatch::default(); CHUNK_ROWS];
    matches.clear();
    for (first_row, chunk) in (0..).step_by(CHUNK_ROWS).zip(shapes.chunks(CHUNK_ROWS)) {
        let mut count = 0;
        for (row, &shape) in (first_row..).zip(chunk) {
            let steps = get_steps(shape as usize);
            selected[count % CHUNK_ROWS] = RowMatch { row, steps };
            count += usize::from(steps != 0);
        }
        matches.extend_from_slice(&selected[..count]);
    }
}

impl BlockView<'_> {
    #[inline]
    pub fn get_rows(&self) -> &Rows {
        &self.reader.rows
    }

    /// Stored rows come with all columns.
    pub fn load_columns(&mut self, columns: &[Column]) -> Result<()> {
        let (plan, shapes) = (self.plan, self.plan.decider.get_shapes());
        if self.task.stored.is_empty() {
            if columns.contains(&Column::Numbers) {
                self.reader.needed_templates.get_or_insert_with(|| plan.decider.list_number_templates());
            }
            self.reader.load_columns(
                &plan.segment.reader,
                &self.snapshot.work,
                self.block,
                shapes,
                columns,
            )?;
        } else if self.reader.rows.shapes.is_empty() {
            decode_stored_rows(plan.list_stored_rows(self.task), self.block, shapes, &mut self.reader.rows)?;
        }
        self.reader.rows.set_modified_time(self.block, shapes, self.task.file.content.generation.modified);
        Ok(())
    }

    /// The columns that a match needs.
    pub fn list_output_columns(&self) -> Vec<Column> {
        let selection = self.plan.decider.predicates.selection;
        let mut columns = vec![Column::Times];
        columns.extend(selection.needs_trace.then_some(Column::Traces));
        columns.extend((selection.needs_offsets || self.is_clipped()).then_some(Column::Starts));
        columns
    }

    /// Whether the block starts with the continuation of the previous file's last frame.
    fn is_clipped(&self) -> bool {
        self.block.start.offset < self.task.file.visible_start
    }

    /// The steps whose windows contain `row`.
    #[inline]
    pub fn get_steps_in_window(&self, row: usize) -> StepMask {
        let rows = self.get_rows();
        if self.is_clipped()
            && self.block.start.offset + u64::from(rows.starts[row]) < self.task.file.visible_start
        {
            return 0;
        }
        self.task.get_steps_at(rows.times[row], self.plan.decider.predicates.selection)
    }

    /// Adds the block's matches to `output`, or nothing if it returns an error.
    fn find_matches(
        &mut self,
        matches: &mut Vec<RowMatch>,
        verifier: &mut Verifier,
        output: &mut Output<'_>,
    ) -> Result<()> {
        let (task, table) = (self.task, self.table);
        self.reader.rows.clear();
        matches.clear();
        verifier.clear();
        if task.prefiltered_count < task.row_count {
            let mut columns = self.list_output_columns();
            if task.unknown_count > task.prefiltered_count {
                let infos = &self.plan.decider.predicates.infos;
                columns.extend(infos.iter().any(|info| info.fingerprint.is_some()).then_some(Column::Traces));
                columns.extend(task.needs_numbers.then_some(Column::Numbers));
            }
            self.load_columns(&columns)?;
            select_rows(&self.get_rows().shapes, matches, |shape| {
                table.visited_steps[shape] & task.overlapping_steps
            });
            if task.overlapping_steps != task.containing_steps || self.is_clipped() {
                matches.retain_mut(|RowMatch { row, steps }| {
                    *steps &= self.get_steps_in_window(*row as usize);
                    *steps != 0
                });
            }
            if task.unknown_count > task.prefiltered_count {
                self.decide_matches(matches, verifier);
            }
            output.move_unprojected(self, matches, verifier);
        }
        verifier.verify_rows(self, matches, output)?;
        output.add_matches(self, matches, verifier)
    }

    /// Keeps the rows of `matches` that certainly match, and gives those that stay unknown to `verifier`.
    fn decide_matches(&mut self, matches: &mut Vec<RowMatch>, verifier: &mut Verifier) {
        let infos = self.plan.decider.predicates.infos.iter().take(PredicateMask::BITS as usize).enumerate();
        let fingerprints: Vec<(usize, u64)> =
            infos.filter_map(|(index, info)| Some((index, info.fingerprint?))).collect();
        matches.retain_mut(|RowMatch { row, steps }| {
            let rows = self.get_rows();
            let shape = rows.shapes[*row as usize] as usize;
            let mut verdict = self.table.verdicts[shape];
            if verdict.unknown & *steps == 0 {
                *steps &= verdict.matched;
                return *steps != 0;
            }
            let known = self.table.find_number_verdict(&self.plan.decider, rows, *row as usize);
            if let Some(matched) = known {
                *steps &= matched;
                return *steps != 0;
            }
            let misses = fingerprints.iter().fold(0, |misses, &(index, fingerprint)| {
                misses | PredicateMask::from(rows.get_fingerprint(*row as usize) != fingerprint) << index
            });
            if misses != 0 || verdict.open_numbers != 0 {
                verdict = self.decide_row(*row as usize, misses);
            }
            if verdict.unknown & *steps != 0 {
                verifier.add_row(RowMatch { row: *row, steps: *steps }, misses, verdict.open_predicates);
                return false;
            }
            *steps &= verdict.matched;
            *steps != 0
        });
    }

    /// Uses the row's numbers if they are loaded.
    #[inline]
    pub fn decide_row(&mut self, row: usize, misses: PredicateMask) -> Verdict {
        let (decider, rows) = (&self.plan.decider, &self.reader.rows);
        let shape_id = rows.shapes[row];
        let (shape, open_numbers) =
            (&decider.get_shapes()[shape_id as usize], self.table.verdicts[shape_id as usize].open_numbers);
        let numbers =
            (open_numbers != 0 && !rows.first_numbers.is_empty()).then(|| rows.get_numbers(row, shape));
        let decide = || decider.decide_shape(shape, &self.table.facts, RowFacts { numbers, misses });
        if numbers.is_some() && (!open_numbers.is_power_of_two() || open_numbers.leading_zeros() == 0) {
            return decide();
        }
        let number = numbers.map_or(Decimal::NONE, |numbers| numbers[open_numbers.trailing_zeros() as usize]);
        let key = MemoKey { table: self.task.table as u32, shape: shape_id, misses, number };
        let hash = (number.0 ^ u64::from(shape_id) << 40 ^ misses.rotate_left(20))
            .wrapping_mul(0x9e37_79b9_7f4a_7c15);
        if self.memo.is_empty() {
            self.memo.resize(MEMO_COUNT, None);
        }
        match &mut self.memo[(hash >> (u64::BITS - MEMO_COUNT.ilog2())) as usize] {
            Some((known_key, verdict)) if *known_key == key => *verdict,
            slot => slot.insert((key, decide())).1,
        }
    }
}
