//! Decides, for one segment, which blocks a selection must visit and what it must read of each.

pub mod candidates;
pub mod columns;
pub mod constants;
pub mod decide;
pub mod equal_projections;
pub mod equal_shapes;
pub mod number_ranges;
pub mod outcome;
pub mod predicates;
pub mod probes;
pub mod pruning;
pub mod sample;
pub mod segment_plan;
pub mod shape_counts;
pub mod spanning;
pub mod stored;
pub mod task;
pub mod verdicts;

use super::blocks::projector::Projector;
use super::scan::get_task_bytes;
use crate::pool::{COMPRESSED_BLOCK_COST, Cost};
use crate::query::node_snapshot::NodeSnapshot;
use crate::query::select::selection::{Demand, Sink};
use crate::snapshot::log_file::LogFile;
use candidates::find_candidates;
use columns::ColumnTests;
use constants::Constants;
use decide::Decider;
use equal_projections::Projections;
use insitu_index::SegmentUse;
use insitu_index::codec::Result;
use insitu_index::postings::StoredList;
use insitu_index::sectors::ALL_SECTORS;
use insitu_query::Micros;
use insitu_query::ids::IdKinds;
use predicates::{Predicates, is_target};
use probes::{FoundBlocks, run_probes};
use pruning::SegmentWords;
use segment_plan::{SegmentPlan, TaskGroup};
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use task::BlockTask;
use verdicts::VerdictTables;

const STORED_KEY_COST: Cost = 4;
const STORED_ROW_COST: Cost = 12;
const COLUMN_ROW_COST: Cost = 5;
/// Each read of a block's columns.
const COLUMN_READ_COST: Cost = 1_500;
/// Decoding a row's number or choice, and adding it to a group.
const PROJECTED_VALUE_COST: Cost = 8;
const LOG_ROW_COST: Cost = 100;
/// Reading and parsing a row for its projected values.
const PARSED_ROW_COST: Cost = 1_000;
const MAX_GROUPS_PER_SEGMENT: Cost = 256;

struct CandidateExtent<'a> {
    file: &'a LogFile,
    table: usize,
    blocks: Range<u32>,
}

impl<'a> SegmentPlan<'a> {
    /// `None` if the segment has nothing for `sink`.
    pub fn create(
        snapshot: &'a NodeSnapshot,
        used: &'a SegmentUse,
        predicates: &'a Predicates<'a>,
        sink: &dyn Sink,
    ) -> Result<Option<SegmentPlan<'a>>> {
        if sink.get_demand(used.window) == Demand::Nothing || snapshot.report_progress().is_break()
        {
            return Ok(None);
        }
        if snapshot.add_field_counts(used, predicates.selection, sink)?
            || snapshot.select_from_rollup(used, predicates.selection, sink)?
        {
            return Ok(None);
        }
        SegmentPlan::create_from_shapes(snapshot, used, predicates, sink)
    }

    /// Like [`Self::create`], without the segment's rollup.
    pub fn create_from_shapes(
        snapshot: &'a NodeSnapshot,
        used: &'a SegmentUse,
        predicates: &'a Predicates<'a>,
        sink: &dyn Sink,
    ) -> Result<Option<SegmentPlan<'a>>> {
        let (index, work) = (&snapshot.shared.index, &*snapshot.work);
        let Some(words) = SegmentWords::look_up(snapshot, used, predicates)? else {
            return Ok(None);
        };
        let table = index.load_shape_table(&used.segment, work)?;
        let files = used
            .extents
            .iter()
            .map(|(index, _)| &snapshot.files[*index]);
        let sources = Vec::from_iter(files.map(LogFile::get_fields));
        let candidates = find_candidates(
            predicates,
            &used.segment.header.summary,
            &table,
            &words,
            &sources,
        );
        if candidates.steps == 0 {
            return Ok(None);
        }
        let shape_ids = (!candidates.is_broad(&table)).then_some(&candidates.shapes[..]);
        table.load_texts(shape_ids, &used.segment.reader, work)?;
        let mut plan = SegmentPlan {
            segment: &used.segment,
            decider: Decider::new(
                predicates,
                Constants::new(&used.segment, table, words.constants, work),
                candidates,
            ),
            blocks: Arc::default(),
            tables: VerdictTables::default(),
            projections: Projections::default(),
            column_tests: OnceLock::new(),
            tasks: Vec::new(),
            counts: Vec::new(),
            postings: Vec::new(),
            stored: StoredList::default(),
            first_match_bound: Micros::MAX,
            groups: Vec::new(),
        };
        let extents = plan.find_candidate_extents(snapshot, used, words.found_blocks.as_ref());
        plan.add_tasks(snapshot, used, extents, words.found_blocks)?;
        plan.load_choices()?;
        if plan.tasks.is_empty() {
            return Ok(None);
        }
        plan.projections = Projections::find(&plan.decider);
        let mut task_indexes = vec![u32::MAX; plan.blocks.len()];
        for (index, task) in plan.tasks.iter().enumerate() {
            task_indexes[task.block] = index as u32;
        }
        if !plan.add_sampled_rows(&task_indexes, work)?
            && !plan.add_stored_keys(&task_indexes, sink, work)?
        {
            let list_ids = plan.add_postings(&task_indexes, work)?;
            sink.expect_matches(plan.counts.iter().sum());
            plan.apply_demand(sink);
            plan.add_stored_rows(&list_ids, &task_indexes, work)?;
        }
        plan.group_tasks(sink);
        Ok(Some(plan))
    }

    /// Reads the lists that the projection needs, and fails if one of those or of the verdicts' lists is damaged.
    fn load_choices(&self) -> Result<()> {
        let Decider {
            constants,
            table,
            predicates,
            ..
        } = &self.decider;
        let targets = &predicates.selection.projection.targets;
        for list in table.choice_lists.iter().filter(|_| !self.tasks.is_empty()) {
            let field = &table.dictionary.templates[list.template as usize].field;
            if targets.iter().any(|target| is_target(target, field)) {
                constants.get_choices(list.template);
            }
        }
        constants.check_choices()
    }

    /// The extents in the window in which some shape may match, each with its file and that file's table.
    fn find_candidate_extents(
        &mut self,
        snapshot: &'a NodeSnapshot,
        used: &SegmentUse,
        found: Option<&FoundBlocks>,
    ) -> Vec<CandidateExtent<'a>> {
        let window = self.decider.predicates.selection.get_window();
        let mut candidates = Vec::new();
        for (file_index, extent) in &used.extents {
            let (file, times) = (&snapshot.files[*file_index], extent.chunk.times);
            if !times.to_window().overlaps(window) {
                continue;
            }
            let table = self
                .tables
                .find_file_table(&self.decider, file.get_fields(), found);
            if self.tables[table].has_candidate {
                candidates.push(CandidateExtent {
                    file,
                    table,
                    blocks: extent.blocks.clone(),
                });
            }
        }
        candidates
    }

    /// Adds a task for each block of `extents` that the directories do not rule out.
    fn add_tasks(
        &mut self,
        snapshot: &NodeSnapshot,
        used: &SegmentUse,
        extents: Vec<CandidateExtent<'a>>,
        found: Option<FoundBlocks>,
    ) -> Result<()> {
        let steps = self.decider.candidates.steps;
        let probe = || run_probes(used, self.decider.predicates, steps, &snapshot.work);
        let found = (self.tables.iter().any(|table| table.has_unknown))
            .then(|| found.map_or_else(probe, Ok))
            .transpose()?;
        if found.is_none() {
            self.tasks
                .reserve(extents.iter().map(|extent| extent.blocks.len()).sum());
        }
        for CandidateExtent {
            file,
            table: file_table,
            blocks,
        } in extents
        {
            let default_table = match found {
                Some(_) => self
                    .tables
                    .find_block_table(&self.decider, file_table, Vec::new()),
                None => file_table,
            };
            for block in blocks.map(|block| block as usize) {
                let probes = found.as_ref().and_then(|found| found.by_block.get(&block));
                let table = match probes {
                    Some(probes) => {
                        let probes = probes.list_probes(ALL_SECTORS).collect();
                        (self.tables).find_block_table(&self.decider, file_table, probes)
                    }
                    None => default_table,
                };
                if self.tables[table].has_candidate {
                    if self.blocks.is_empty() {
                        self.blocks = snapshot
                            .shared
                            .index
                            .load_block_table(self.segment, &snapshot.work)?;
                    }
                    let selection = self.decider.predicates.selection;
                    if let Some(mut task) =
                        BlockTask::new(selection, file, block, self.blocks[block].times, table)
                    {
                        self.tables.mark_used(&self.decider, table);
                        task.sector_tables = (probes.filter(|probes| !probes.has_equal_sectors()))
                            .map(|probes| {
                                self.tables
                                    .find_sector_tables(&self.decider, file_table, probes)
                                    .into()
                            });
                        self.tasks.push(task);
                    }
                }
            }
        }
        Ok(())
    }

    pub fn get_column_tests(&self) -> &ColumnTests {
        self.column_tests
            .get_or_init(|| ColumnTests::new(&self.decider))
    }

    /// Marks the tasks of which `sink`, as it is now, needs more than the postings.
    fn apply_demand(&mut self, sink: &dyn Sink) {
        for task in self.tasks.iter_mut().filter(|task| task.row_count > 0) {
            task.needs_rows = match sink.get_demand(task.window) {
                Demand::Nothing => false,
                Demand::Counts => !task.is_counted(&self.blocks[task.block]),
                Demand::Groups | Demand::Matches => true,
            };
        }
    }

    /// Whether an aggregate can take the postings of `task`. It needs the rows of the oldest match's block.
    pub fn is_grouped(&self, task: &BlockTask<'_>) -> bool {
        task.is_counted(&self.blocks[task.block]) && task.window.since >= self.first_match_bound
    }

    /// With `has_unknown_choices`, a column may leave a row unknown.
    fn estimate_cost(&self, task: &BlockTask<'_>, has_unknown_choices: bool) -> Cost {
        let block = &self.blocks[task.block];
        if !task.needs_rows {
            return 0;
        }
        let row_cost = match task.stored.is_empty() {
            true => {
                let value_count =
                    self.decider.predicates.selection.projection.targets.len() as Cost;
                let read_count = 1 + 2 * Cost::from(task.needs_numbers || value_count > 0);
                Cost::from(block.row_count) * COLUMN_ROW_COST
                    + Cost::from(task.row_count) * value_count * PROJECTED_VALUE_COST
                    + read_count * COLUMN_READ_COST
            }
            false if self.has_tuple_keys(task) => Cost::from(task.row_count) * STORED_KEY_COST,
            false => Cost::from(task.row_count) * STORED_ROW_COST,
        };
        let log_row_count = match self
            .decider
            .predicates
            .selection
            .has_only_indexed_ids(IdKinds::default())
        {
            true => task.log_row_count,
            false => task.row_count,
        };
        let may_read_log = log_row_count > 0 || task.needs_numbers && has_unknown_choices;
        let inflates = may_read_log && task.file.content.generation.is_compressed;
        row_cost
            + Cost::from(log_row_count) * LOG_ROW_COST
            + if inflates { COMPRESSED_BLOCK_COST } else { 0 }
    }

    fn group_tasks(&mut self, sink: &dyn Sink) {
        let has_unknown_choices = self.decider.constants.has_unknown_choices();
        // A file's own fields change no projection from needing the log to not needing it.
        let mut projector = Projector::new(self, self.tasks[0].file.get_fields());
        let estimate_cost = |task: &BlockTask<'_>| {
            let postings = self.postings[task.postings.clone()].iter();
            let parsed = postings.filter(|posting| projector.find_class(posting.shape).is_none());
            // The rows that the filter leaves unknown may all be ruled out.
            let parsed_count = (parsed
                .map(|posting| Cost::from(posting.row_count))
                .sum::<Cost>())
            .saturating_sub(task.unknown_count.into());
            self.estimate_cost(task, has_unknown_choices) + parsed_count * PARSED_ROW_COST
        };
        let costs = Vec::from_iter(self.tasks.iter().map(estimate_cost));
        let min_cost = sink
            .get_task_cost()
            .max(costs.iter().sum::<Cost>() / MAX_GROUPS_PER_SEGMENT);
        let selection = self.decider.predicates.selection;
        let may_read_log = selection.projection.get_width() > 0
            || !selection.has_only_indexed_ids(IdKinds::default())
            || self.tasks.iter().any(|task| task.log_row_count > 0);
        let mut groups: Vec<TaskGroup> = Vec::new();
        for (index, (task, cost)) in self.tasks.iter().zip(costs).enumerate() {
            let has_capacity = |group: &TaskGroup| {
                let first = &self.tasks[group.tasks.start];
                let length = self.blocks[task.block]
                    .start
                    .offset
                    .wrapping_sub(self.blocks[first.block].start.offset);
                // A batch must not span content that another segment or a scan covers.
                let extents = &self.segment.header.extents;
                let extent = &extents
                    [extents.partition_point(|extent| extent.blocks.end as usize <= task.block)];
                extent.blocks.start as usize <= first.block
                    && (group.cost < min_cost || may_read_log && length < get_task_bytes(task.file))
            };
            let counting_cost = if task.is_counted(&self.blocks[task.block]) {
                0
            } else {
                cost
            };
            match groups.last_mut() {
                Some(group) if has_capacity(group) => {
                    (group.tasks.end, group.window) = (index + 1, group.window.unite(task.window));
                    group.cost += cost;
                    group.counting_cost += counting_cost;
                }
                _ => groups.push(TaskGroup {
                    tasks: index..index + 1,
                    cost,
                    counting_cost,
                    window: task.window,
                }),
            }
        }
        groups.sort_by_key(|group| std::cmp::Reverse(group.window.until));
        self.groups = groups;
    }
}
