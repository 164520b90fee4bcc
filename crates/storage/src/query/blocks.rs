//! Runs a plan's block tasks: decodes rows, and decides those that the index can decide.

pub mod groups;
pub mod json_member;
pub mod output;
pub mod projector;
pub mod read_causes;
pub mod verify;

use super::aggregates::rollups::RollupMatches;
use super::plan::columns::ColumnHits;
use super::plan::decide::{PredicateMask, RowFacts, Verdict};
use super::plan::predicates::Predicates;
use super::plan::task::BlockTask;
use super::plan::verdicts::VerdictTable;
use super::plan::{SegmentPlan, TaskGroup};
use super::scan::ScanTask;
use crate::query::node_snapshot::NodeSnapshot;
use crate::query::select::selection::{Demand, Selection, Sink};
use insitu_index::SegmentUse;
use insitu_index::block::{Block, BlockReader, Column, Rows};
use insitu_index::codec::Result;
use insitu_index::decimal::Decimal;
use insitu_index::section::Prefetcher;
use insitu_index::stored_rows::decode_stored_rows;
use insitu_query::pattern::StepMask;
use output::BatchWriter;
use std::ops::ControlFlow;
use std::sync::atomic::Ordering;
use verify::Verifier;

const MEMO_COUNT: usize = 1 << 9;

/// A row, and the steps that it matches.
#[derive(Clone, Copy, Default)]
pub struct RowMatch {
    pub row: u32,
    pub steps: StepMask,
}

/// What the rows of one block are decided for.
enum Goal<'a> {
    /// Their number for each step, which is added to these.
    Counts(&'a mut [u64]),
    /// The groups of those whose values the postings do not give.
    VaryingGroups,
    Matches,
}

/// Everything that the verdict on a row depends on.
#[derive(Clone, Copy, PartialEq, Eq)]
struct MemoKey {
    table: u32,
    shape: u32,
    facts: RowFacts,
}

/// The rows of the current block of a [`TaskGroup`], with buffers that last between blocks.
pub struct BlockView<'a> {
    pub snapshot: &'a NodeSnapshot,
    pub plan: &'a SegmentPlan<'a>,
    pub task: &'a BlockTask<'a>,
    pub block: &'a Block,
    pub table: &'a VerdictTable,
    reader: BlockReader,
    column_hits: ColumnHits,
    memo: Vec<Option<(MemoKey, Verdict)>>,
}

impl NodeSnapshot {
    /// Gives `sink` the matches of `selection` in `used`, and returns true, if the segment's rollup serves it. After an
    /// error, `sink` has none of them.
    pub(super) fn select_from_rollup(
        &self,
        used: &SegmentUse,
        selection: &Selection<'_>,
        sink: &dyn Sink,
    ) -> Result<bool> {
        let Some(matches) = RollupMatches::find((&self.files, &self.work), used, selection, sink)?
        else {
            return Ok(false);
        };
        let narrow_selection = |&window| Selection {
            steps: vec![(selection.steps[0].0, window)],
            ..selection.clone()
        };
        let selections = Vec::from_iter(matches.remaining_windows.iter().map(narrow_selection));
        let seed = self.shared.fingerprint_seed;
        let predicates = Vec::from_iter(selections.iter().map(|it| Predicates::new(it, seed)));
        let mut plans = Vec::new();
        for predicates in &predicates {
            plans.extend(SegmentPlan::create_from_shapes(
                self, used, predicates, sink,
            )?);
        }
        matches.add_to_sink(&self.files, selection, sink);
        for plan in &plans {
            let cost = plan.groups.iter().map(|it| it.estimate_cost(sink)).sum();
            let run_group = |group: &TaskGroup| self.select_from_blocks(plan, group, sink);
            if self
                .shared
                .pool
                .run(&plan.groups, cost, run_group)
                .is_break()
            {
                break;
            }
        }
        Ok(true)
    }

    pub(super) fn select_from_blocks(
        &self,
        plan: &SegmentPlan<'_>,
        group: &TaskGroup,
        sink: &dyn Sink,
    ) -> ControlFlow<()> {
        let (selection, first) = (
            plan.decider.predicates.selection,
            &plan.tasks[group.tasks.start],
        );
        let mut view = BlockView {
            snapshot: self,
            plan,
            task: first,
            block: &plan.blocks[first.block],
            table: &plan.tables[first.table],
            reader: BlockReader::default(),
            column_hits: ColumnHits::default(),
            memo: Vec::new(),
        };
        let mut neighbours = plan.tasks[group.tasks.start.saturating_sub(1)..]
            .iter()
            .take(3);
        if neighbours.any(|task| task.block.abs_diff(first.block) == 1) {
            view.reader.numbers.prefetcher = Some(Prefetcher::default());
        }
        let (mut output, mut verifier, mut matches) = (
            BatchWriter::new(plan, first.file),
            Verifier::default(),
            Vec::new(),
        );
        let (mut counts, mut ranked_tuples) = (vec![0; selection.steps.len()], Vec::new());
        for index in group
            .tasks
            .clone()
            .filter(|&index| plan.tasks[index].row_count > 0)
        {
            let task = &plan.tasks[index];
            (view.task, view.block, view.table) =
                (task, &plan.blocks[task.block], &plan.tables[task.table]);
            let goal = match sink.get_demand(task.window) {
                Demand::Nothing => continue,
                Demand::Counts if task.is_counted(view.block) => {
                    let task_counts = &plan.counts[index * selection.steps.len()..];
                    counts
                        .iter_mut()
                        .zip(task_counts)
                        .for_each(|(sum, count)| *sum += count);
                    continue;
                }
                Demand::Counts if task.is_contained(view.block) => Goal::Counts(&mut counts),
                Demand::Groups if plan.is_grouped(task) => Goal::VaryingGroups,
                _ => Goal::Matches,
            };
            self.report_progress()?;
            let is_grouped = matches!(goal, Goal::VaryingGroups);
            let result = if plan.has_tuple_keys(task) {
                plan.add_stored_tuples(task, &mut output.batch, &mut ranked_tuples)
            } else if is_grouped && !output.find_varying_shapes(task) {
                Ok(())
            } else {
                view.find_matches(goal, &mut matches, &mut verifier, &mut output, sink)
            };
            if let Err(error) = result {
                plan.segment.mark_damaged(&error);
                output.batch.flush(task.file, sink)?;
                self.select_by_scan(
                    plan.decider.predicates,
                    &ScanTask::from_block(task.file, view.block),
                    sink,
                )?;
            } else if is_grouped {
                output.add_postings(task);
            }
            if output.batch.tuples.len() >= sink.get_batch_length() {
                output.batch.flush(task.file, sink)?;
            }
        }
        if counts.iter().any(|&count| count > 0) {
            first.file.has_matches.store(true, Ordering::Relaxed);
        }
        verifier
            .read_causes
            .report(plan.decider.predicates, &self.work);
        sink.add_counts(&counts);
        output.flush_groups();
        output.batch.flush(first.file, sink)
    }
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
    const CHUNK_ROWS: usize = 1 << u8::BITS;
    let mut indexes = [0u8; CHUNK_ROWS];
    matches.clear();
    for (first_row, chunk) in (0..).step_by(CHUNK_ROWS).zip(shapes.chunks(CHUNK_ROWS)) {
        let mut count = 0;
        for (index, &shape) in chunk.iter().enumerate() {
            indexes[count % CHUNK_ROWS] = index as u8;
            count += usize::from(is_selected(shape as usize));
        }
        matches.extend(indexes[..count].iter().map(|&index| RowMatch {
            row: first_row + u32::from(index),
            steps: get_steps(chunk[usize::from(index)] as usize),
        }));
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

    /// Adds the block's matches to the counts of `goal` or else to `output`, or nothing if it returns an error.
    fn find_matches(
        &mut self,
        goal: Goal<'_>,
        matches: &mut Vec<RowMatch>,
        verifier: &mut Verifier,
        output: &mut BatchWriter<'_>,
        sink: &dyn Sink,
    ) -> Result<()> {
        let task = self.task;
        self.reader.rows.clear();
        self.reader.numbers.clear();
        self.column_hits.clear();
        matches.clear();
        verifier.clear();
        if task.needs_numbers {
            self.find_column_hits()?;
        }
        if task.may_match_without_hits || !self.column_hits.rows.is_empty() {
            self.load_columns(&self.list_candidate_columns(&goal, output))?;
            match goal {
                Goal::VaryingGroups => {
                    let (steps, indexes) =
                        (&self.table.visited_steps, &self.plan.projections.indexes);
                    let is_selected = |shape: usize| {
                        (steps[shape] != 0) & output.is_varying[indexes[shape] as usize]
                    };
                    select_rows(&self.get_rows().shapes, matches, is_selected, |_| 1)
                }
                _ => self.select_candidates(matches),
            }
            if task.unknown_count > task.prefiltered_count {
                self.decide_matches(matches, verifier);
            }
            output.move_unprojected(self, matches, verifier);
        }
        verifier.verify_rows(self, matches, output, sink)?;
        let Goal::Counts(counts) = goal else {
            return output.add_matches(self, matches, verifier);
        };
        for (step, count) in counts.iter_mut().enumerate() {
            let all_matches = matches.iter().chain(&verifier.parsed_matches);
            *count += all_matches
                .filter(|found| found.steps >> step & 1 == 1)
                .count() as u64;
        }
        Ok(())
    }

    /// Decodes no other column of a block in which no number or choice has a hit.
    fn find_column_hits(&mut self) -> Result<()> {
        let tests = self.plan.get_column_tests();
        let decider = &self.plan.decider;
        if !self.task.stored.is_empty() {
            self.load_columns(&[])?;
            self.column_hits
                .test_rows(tests, decider, &self.reader.rows);
            return Ok(());
        }
        self.load_numbers(|template| tests.has_test(template))?;
        if (self.column_hits).test_columns(tests, decider, &self.reader.numbers) {
            self.load_columns(&[])?;
            (self.column_hits).assign_to_rows(tests, decider, &self.reader)?;
        }
        Ok(())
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

    fn list_candidate_columns(&self, goal: &Goal<'_>, output: &BatchWriter<'_>) -> Vec<Column> {
        let (task, infos) = (self.task, &self.plan.decider.predicates.infos);
        let needs_only_shapes = matches!(goal, Goal::Counts(_))
            || task.is_contained(self.block) && output.ignores_times(task.window);
        let mut columns = if needs_only_shapes {
            Vec::new()
        } else {
            self.list_output_columns()
        };
        if task.unknown_count > task.prefiltered_count
            && infos.iter().any(|info| info.fingerprint.is_some())
        {
            columns.push(Column::Traces);
        }
        columns
    }

    /// Replaces `matches` with the rows that may match and are not prefiltered.
    fn select_candidates(&self, matches: &mut Vec<RowMatch>) {
        let (task, table, shapes) = (self.task, self.table, &self.get_rows().shapes);
        let overlapping_steps = task.overlapping_steps;
        let get_steps = move |steps: &[StepMask], shape: usize| steps[shape] & overlapping_steps;
        if task.may_match_without_hits {
            let steps = &table.steps_without_hits[..];
            select_rows(
                shapes,
                matches,
                move |shape| get_steps(steps, shape) != 0,
                move |shape| get_steps(steps, shape),
            );
        }
        let selected_count = matches.len();
        matches.extend(self.column_hits.rows.iter().filter_map(|&row| {
            let shape = shapes[row as usize] as usize;
            let steps = get_steps(&table.visited_steps, shape);
            (steps != 0 && get_steps(&table.steps_without_hits, shape) == 0)
                .then_some(RowMatch { row, steps })
        }));
        if selected_count > 0 && matches.len() > selected_count {
            matches.sort_by_key(|found| found.row);
        }
        if !task.is_contained(self.block) {
            matches.retain_mut(|RowMatch { row, steps }| {
                *steps &= self.get_steps_in_window(*row as usize);
                *steps != 0
            });
        }
    }

    /// Keeps the rows of `matches` that certainly match, and gives those that stay unknown to `verifier`.
    fn decide_matches(&mut self, matches: &mut Vec<RowMatch>, verifier: &mut Verifier) {
        let infos = self
            .plan
            .decider
            .predicates
            .infos
            .iter()
            .take(PredicateMask::BITS as usize)
            .enumerate();
        let fingerprints: Vec<(usize, u64)> = infos
            .filter_map(|(index, info)| Some((index, info.fingerprint?)))
            .collect();
        matches.retain_mut(|RowMatch { row, steps }| {
            let rows = self.get_rows();
            let mut verdict = self.table.verdicts[rows.shapes[*row as usize] as usize];
            if verdict.unknown & *steps != 0 {
                let misses = fingerprints
                    .iter()
                    .fold(0, |misses, &(index, fingerprint)| {
                        misses
                            | PredicateMask::from(
                                rows.get_fingerprint(*row as usize) != fingerprint,
                            ) << index
                    });
                if misses != 0 || verdict.needs_numbers {
                    verdict = self.decide_row(*row as usize, misses);
                }
                if verdict.unknown & *steps != 0 {
                    verifier.add_row(
                        RowMatch {
                            row: *row,
                            steps: *steps,
                        },
                        misses,
                        verdict.open_predicates,
                    );
                    return false;
                }
            }
            *steps &= verdict.matched;
            *steps != 0
        });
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
