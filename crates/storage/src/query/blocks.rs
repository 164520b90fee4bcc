//! Runs a plan's block tasks: decodes rows, and decides those that the index can decide.

pub mod groups;
pub mod json_member;
pub mod output;
pub mod projector;
pub mod read_causes;
pub mod verify;
pub mod view;

use super::aggregates::rollups::RollupMatches;
use super::plan::columns::ColumnHits;
use super::plan::decide::PredicateMask;
use super::plan::predicates::Predicates;
use super::plan::segment_plan::{SegmentPlan, TaskGroup};
use super::scan::ScanTask;
use crate::query::node_snapshot::NodeSnapshot;
use crate::query::select::block_rows::RowMatch;
use crate::query::select::selection::{Demand, Selection, Sink};
use insitu_index::SegmentUse;
use insitu_index::block::{BlockReader, Column};
use insitu_index::codec::Result;
use insitu_index::section::Prefetcher;
use insitu_query::pattern::StepMask;
use output::BatchWriter;
use std::ops::ControlFlow;
use std::sync::atomic::Ordering;
use verify::Verifier;
use view::{BlockView, select_rows};

/// If this many first tasks of a group have all read their columns, the others probably will.
const PREFETCH_TASK_COUNT: usize = 2;

/// What the rows of one block are decided for.
enum Goal<'a> {
    /// Their number for each step, which is added to these.
    Counts(&'a mut [u64]),
    /// The groups of those whose values the postings do not give.
    VaryingGroups,
    Matches,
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
        let indexes = (group.tasks.clone()).filter(|&index| plan.tasks[index].row_count > 0);
        let mut column_read_count = 0;
        for (task_count, index) in (1..).zip(indexes) {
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
                let result =
                    view.find_matches(goal, &mut matches, &mut verifier, &mut output, sink);
                column_read_count += usize::from(view.has_read_columns());
                result
            };
            if [task_count, column_read_count] == [PREFETCH_TASK_COUNT; 2] {
                plan.prefetch_columns(group, index);
            }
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

impl BlockView<'_> {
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
}
