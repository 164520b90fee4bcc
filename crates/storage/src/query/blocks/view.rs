//! The decoded rows of the block that a task group is at.

use crate::query::node_snapshot::NodeSnapshot;
use crate::query::plan::columns::ColumnHits;
use crate::query::plan::decide::{PredicateMask, RowFacts, Verdict};
use crate::query::plan::segment_plan::SegmentPlan;
use crate::query::plan::task::BlockTask;
use crate::query::plan::verdicts::VerdictTable;
use crate::query::select::block_rows::RowMatch;
use insitu_index::block::{Block, BlockReader, Column, Rows, visit_selected_rows};
use insitu_index::codec::Result;
use insitu_index::decimal::Decimal;
use insitu_index::stored_rows::decode_stored_rows;
use insitu_query::pattern::StepMask;

const MEMO_COUNT: usize = 1 << 9;

/// Everything that the verdict on a row depends on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct MemoKey {
    table: u32,
    shape: u32,
    facts: RowFacts,
}

/// The rows of the current block of a task group, with buffers that last between blocks.
pub struct BlockView<'a> {
    pub snapshot: &'a NodeSnapshot,
    pub plan: &'a SegmentPlan<'a>,
    pub task: &'a BlockTask<'a>,
    pub block: &'a Block,
    pub table: &'a VerdictTable,
    pub(super) reader: BlockReader,
    pub(super) column_hits: ColumnHits,
    pub(super) memo: Vec<Option<(MemoKey, Verdict)>>,
}

/// Replaces `matches` with the rows whose shapes `is_selected` accepts, and gives each the steps of its shape
/// from `get_steps`. It has no branch that depends on a row.
#[inline]
pub fn select_rows(
    shapes: &[u32],
    matches: &mut Vec<RowMatch>,
    is_selected: impl Fn(usize) -> bool,
    get_steps: impl Fn(usize) -> StepMask,
) {
    matches.clear();
    visit_selected_rows(shapes, is_selected, |first_row, indexes| {
        let rows = indexes.iter().map(|&index| first_row + usize::from(index));
        matches.extend(rows.map(|row| RowMatch {
            row: row as u32,
            steps: get_steps(shapes[row] as usize),
        }));
    });
}

impl BlockView<'_> {
    #[inline]
    pub fn get_rows(&self) -> &Rows {
        &self.reader.rows
    }

    /// Whether the block's rows have come from its columns.
    pub fn has_read_columns(&self) -> bool {
        self.task.stored.is_empty() && !self.reader.rows.shapes.is_empty()
    }

    /// Stored rows come with all columns.
    pub fn load_columns(&mut self, columns: &[Column]) -> Result<()> {
        let (plan, shapes) = (self.plan, self.plan.decider.get_shapes());
        if self.task.stored.is_empty() {
            self.reader.load_columns(
                &plan.segment.reader,
                &self.snapshot.work,
                self.block,
                shapes,
                columns,
            )?;
        } else if self.reader.rows.shapes.is_empty() {
            decode_stored_rows(
                plan.list_stored_rows(self.task),
                self.block,
                shapes,
                &mut self.reader.rows,
            )?;
        }
        Ok(())
    }

    /// The columns that a match needs.
    pub fn list_output_columns(&self) -> Vec<Column> {
        let selection = self.plan.decider.predicates.selection;
        let mut columns = vec![Column::Times];
        columns.extend(selection.ids.is_some().then_some(Column::Traces));
        columns.extend((selection.needs_locators || self.is_clipped()).then_some(Column::Starts));
        columns
    }

    /// Whether the block may have late events, or the continuation of the previous file's last frame.
    fn is_clipped(&self) -> bool {
        (self.task.file).may_hide_events(self.block.start.offset, self.block.times)
    }

    /// The steps whose windows contain `row`.
    #[inline]
    pub fn get_steps_in_window(&self, row: usize) -> StepMask {
        let rows = self.get_rows();
        if self.is_clipped()
            && (self.task.file).is_hidden(
                self.block.start.offset + u64::from(rows.starts[row]),
                rows.times[row],
            )
        {
            return 0;
        }
        self.task
            .get_steps_at(rows.times[row], self.plan.decider.predicates.selection)
    }

    /// Loads the numeric columns whose templates pass `is_needed`. The block's rows must not be stored ones.
    pub fn load_numbers(&mut self, is_needed: impl Fn(u32) -> bool) -> Result<()> {
        let reader = &self.plan.segment.reader;
        (self.reader.numbers).load(reader, &self.snapshot.work, self.block, is_needed)
    }

    /// The values in a column that [`Self::load_numbers`] has loaded.
    pub fn get_number_column(&self, template: u32) -> &[Decimal] {
        self.reader.numbers.get_column(template)
    }

    /// Uses the row's column hits if the block's columns were tested.
    #[inline]
    pub fn decide_row(&mut self, row: usize, misses: PredicateMask) -> Verdict {
        let shape = self.plan.tables.first_shapes[self.reader.rows.shapes[row] as usize];
        let hits = self.column_hits.get_hits(row);
        let facts = RowFacts {
            column_hits: self.task.needs_numbers.then_some(hits),
            misses,
        };
        let key = MemoKey {
            table: self.task.table as u32,
            shape,
            facts,
        };
        let hash = (hits ^ u64::from(shape) << 40 ^ misses.rotate_left(20))
            .wrapping_mul(0x9e37_79b9_7f4a_7c15);
        if self.memo.is_empty() {
            self.memo.resize(MEMO_COUNT, None);
        }
        match &mut self.memo[(hash >> (u64::BITS - MEMO_COUNT.ilog2())) as usize] {
            Some((known_key, verdict)) if *known_key == key => *verdict,
            slot => {
                let decider = &self.plan.decider;
                let verdict = decider.decide_shape(
                    &decider.get_shapes()[shape as usize],
                    &self.table.facts,
                    facts,
                );
                slot.insert((key, verdict)).1
            }
        }
    }
}
