//! Runs a plan's block tasks: decodes rows, decides what their shapes left unknown, and fills batches.

use super::NodeSnapshot;
use super::decide::{PredicateMask, Projected, RowFacts, Verdict};
use super::plan::{BlockTask, SegmentPlan, TaskGroup};
use super::scan::ScanTask;
use super::select::{Batch, Demand, Sink, Value};
use crate::content::{Locator, Reader, group_frames, parse_located_events};
use crate::index::block::{Block, BlockBuffers, Columns};
use crate::index::codec::Result;
use crate::index::decimal::{Decimal, DecimalText};
use crate::index::postings::StoredRows;
use crate::layout::LogFile;
use foldhash::HashMap;
use insitu_formats::{EventReader, Micros, ReadState};
use insitu_logfiles::ReadError;
use insitu_query::pattern::StepMask;
use insitu_query::store::Tuple;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

/// A batch is flushed after the block that brings it to this size.
const BATCH_TUPLES: usize = 4 << 10;
const MEMO_COUNT: usize = 1 << 9;

/// A row that may match.
struct Candidate {
    row: u32,
    first_number: u32,
    /// The steps whose windows contain the row.
    steps_in_window: StepMask,
    matched: StepMask,
    misses: PredicateMask,
    /// The range of the projected values that were read from the log.
    values: Range<u32>,
}

/// Everything that the verdict on a row depends on, if that is at most one number.
#[derive(Clone, Copy, PartialEq, Eq)]
struct MemoKey {
    table: u32,
    shape: u32,
    misses: PredicateMask,
    number: Decimal,
}

/// One thread's state while it runs a [`TaskGroup`].
struct Runner<'a> {
    snapshot: &'a NodeSnapshot,
    plan: &'a SegmentPlan<'a>,
    file: &'a LogFile,
    buffers: BlockBuffers,
    stored_rows: StoredRows,
    batch: Batch,
    candidates: Vec<Candidate>,
    /// The indexes of the candidates that the index cannot decide or project.
    pending: Vec<usize>,
    parsed_values: Vec<Value>,
    memo: Vec<Option<(MemoKey, Verdict)>>,
    /// By shape.
    projections: HashMap<u32, Option<Vec<Projected>>>,
    log: Option<(Reader, EventReader, Vec<u8>)>,
}

impl NodeSnapshot {
    pub(super) fn select_from_blocks(
        &self,
        plan: &SegmentPlan<'_>,
        group: &TaskGroup,
        sink: &dyn Sink,
    ) -> ControlFlow<()> {
        let (selection, file) = (plan.decider.predicates.selection, plan.tasks[group.tasks.start].file);
        let mut runner = Runner {
            snapshot: self,
            plan,
            file,
            buffers: BlockBuffers::default(),
            stored_rows: StoredRows::default(),
            batch: Batch::default(),
            candidates: Vec::new(),
            pending: Vec::new(),
            parsed_values: Vec::new(),
            memo: Vec::new(),
            projections: HashMap::default(),
            log: None,
        };
        let mut counts = vec![0; selection.steps.len()];
        let mut batch_end = 0;
        for index in group.tasks.clone().filter(|&index| plan.tasks[index].row_count > 0) {
            let task = &plan.tasks[index];
            let block = &plan.blocks[task.block];
            match sink.get_demand(task.window) {
                Demand::Nothing => continue,
                Demand::Counts if task.is_counted(block) => {
                    counts
                        .iter_mut()
                        .zip(&plan.counts[index * selection.steps.len()..])
                        .for_each(|(sum, count)| *sum += count);
                    continue;
                }
                _ => self.tick()?,
            }
            // A batch must not span content that another segment or a scan covers.
            if runner.batch.tuples.len() >= BATCH_TUPLES || !plan.is_contiguous(batch_end, task.block) {
                runner.batch.flush(file, sink)?;
            }
            batch_end = task.block;
            match runner.load_rows(task, block) {
                Ok(()) => runner.add_matches(task, block),
                Err(error) => {
                    plan.segment.mark_damaged(&error);
                    runner.batch.flush(file, sink)?;
                    self.select_by_scan(selection, &ScanTask::of_block(file, block), sink)?;
                }
            }
        }
        sink.add_counts(&counts);
        runner.batch.flush(file, sink)
    }
}

impl SegmentPlan<'_> {
    /// Whether one extent has the blocks `first` and `last`.
    fn is_contiguous(&self, first: usize, last: usize) -> bool {
        let extents = &self.segment.header.extents;
        extents[extents.partition_point(|extent| extent.blocks.end as usize <= last)].blocks.start as usize
            <= first
    }
}

impl Runner<'_> {
    fn load_rows(&mut self, task: &BlockTask<'_>, block: &Block) -> Result<()> {
        let (plan, shapes) = (self.plan, self.plan.decider.get_shapes());
        if task.needs_columns {
            let predicates = plan.decider.predicates;
            let columns = Columns {
                fingerprints: predicates.selection.needs_trace
                    || predicates.infos.iter().any(|info| info.fingerprint.is_some()),
                numbers: task.needs_numbers || predicates.selection.projection.get_width() > 0,
            };
            return self.snapshot.read_block(
                (plan.segment, shapes),
                (self.file, block),
                columns,
                &mut self.buffers,
            );
        }
        let postings = plan.stored[task.stored.clone()]
            .iter()
            .map(|posting| (posting.shape, &plan.stored_bytes[posting.bytes.clone()]));
        self.stored_rows.decode(postings, block, shapes, &mut self.buffers.rows)?;
        if block.times.uses_modified {
            self.buffers.rows.set_modified_time(shapes, self.file.content.generation.modified);
        }
        Ok(())
    }

    #[inline]
    fn get_steps_in_window(&self, task: &BlockTask<'_>, time: Micros) -> StepMask {
        if task.overlapping_steps == task.containing_steps {
            return task.containing_steps;
        }
        let steps = self.plan.decider.predicates.selection.steps.iter().enumerate();
        steps.fold(0, |mask, (step, (_, window))| mask | StepMask::from(window.contains(time)) << step)
    }

    #[inline]
    fn push_match(&mut self, row: usize, block: &Block, steps: StepMask) {
        let rows = &self.buffers.rows;
        let resolution = self.plan.decider.get_shapes()[rows.shapes[row] as usize].attributes.resolution;
        let fingerprint = rows.fingerprints.get(row).copied().unwrap_or(0);
        self.batch.tuples.push(Tuple { fingerprint, time: rows.times[row], steps, resolution });
        self.batch.offsets.push(block.start.offset + u64::from(rows.starts[row]));
    }

    fn add_matches(&mut self, task: &BlockTask<'_>, block: &Block) {
        let verdicts = &self.plan.tables[task.table].verdicts;
        let first_row = self
            .buffers
            .rows
            .starts
            .partition_point(|&start| block.start.offset + u64::from(start) < self.file.visible_start);
        let has_projection = self.plan.decider.predicates.selection.projection.get_width() > 0;
        if task.unknown_count == 0 && !has_projection {
            for row in first_row..self.buffers.rows.shapes.len() {
                let rows = &self.buffers.rows;
                let steps = verdicts[rows.shapes[row] as usize].matched
                    & self.get_steps_in_window(task, rows.times[row]);
                if steps != 0 {
                    self.push_match(row, block, steps);
                }
            }
            return;
        }
        let open_predicates = self.collect_candidates(task, first_row);
        if let Err(error) = self.read_pending(task, block, open_predicates) {
            self.snapshot.findings.lock().add_error(self.file, task.window, &error);
        }
        let candidates = std::mem::take(&mut self.candidates);
        for candidate in candidates.iter().filter(|candidate| candidate.matched != 0) {
            self.push_match(candidate.row as usize, block, candidate.matched);
            if has_projection {
                self.push_values(candidate);
            }
        }
        self.candidates = candidates;
    }

    /// Fills `candidates` and `pending`, and returns the predicates that are unknown for a pending row.
    fn collect_candidates(&mut self, task: &BlockTask<'_>, first_row: usize) -> PredicateMask {
        let (decider, verdicts) = (&self.plan.decider, &self.plan.tables[task.table].verdicts);
        let infos = decider.predicates.infos.iter().take(PredicateMask::BITS as usize).enumerate();
        let fingerprints: Vec<(usize, u64)> =
            infos.filter_map(|(index, info)| Some((index, info.fingerprint?))).collect();
        let (mut open_predicates, mut number_count) = (0, 0);
        self.candidates.clear();
        self.pending.clear();
        self.parsed_values.clear();
        for row in 0..self.buffers.rows.shapes.len() {
            let rows = &self.buffers.rows;
            let (shape, first_number) = (rows.shapes[row] as usize, number_count);
            number_count += decider.get_shapes()[shape].number_templates.len() as u32;
            let mut verdict = verdicts[shape];
            if verdict.get_possible() == 0 || row < first_row {
                continue;
            }
            let steps_in_window = self.get_steps_in_window(task, rows.times[row]);
            let misses = fingerprints.iter().fold(0, |misses, &(index, fingerprint)| {
                misses | PredicateMask::from(rows.fingerprints[row] != fingerprint) << index
            });
            let mut candidate = Candidate {
                row: row as u32,
                first_number,
                steps_in_window,
                matched: 0,
                misses,
                values: 0..0,
            };
            if verdict.unknown & steps_in_window != 0 && (misses != 0 || verdict.open_numbers != 0) {
                verdict = self.decide_row(task, &candidate);
            }
            if verdict.get_possible() & steps_in_window == 0 {
                continue;
            }
            if self.settle(&mut candidate, verdict) {
                open_predicates |= verdict.open_predicates;
                self.pending.push(self.candidates.len());
            }
            self.candidates.push(candidate);
        }
        open_predicates
    }

    /// Gives `candidate` its steps, or returns true if the event must be parsed.
    #[inline]
    fn settle(&mut self, candidate: &mut Candidate, verdict: Verdict) -> bool {
        let decider = &self.plan.decider;
        let matched = verdict.matched & candidate.steps_in_window;
        let shape = self.buffers.rows.shapes[candidate.row as usize];
        let project = || decider.project_shape(&decider.get_shapes()[shape as usize], self.file.get_fields());
        let needs_values = matched != 0 && decider.predicates.selection.projection.get_width() > 0;
        let needs_parse = verdict.unknown & candidate.steps_in_window != 0
            || needs_values && self.projections.entry(shape).or_insert_with(project).is_none();
        candidate.matched = if needs_parse { 0 } else { matched };
        needs_parse
    }

    #[inline]
    fn decide_row(&mut self, task: &BlockTask<'_>, candidate: &Candidate) -> Verdict {
        let (table, rows) = (&self.plan.tables[task.table], &self.buffers.rows);
        let shape_id = rows.shapes[candidate.row as usize];
        let (shape, open_numbers) = (
            &self.plan.decider.get_shapes()[shape_id as usize],
            table.verdicts[shape_id as usize].open_numbers,
        );
        let numbers = (open_numbers != 0)
            .then(|| &rows.numbers[candidate.first_number as usize..][..shape.number_templates.len()]);
        let decide = || {
            self.plan.decider.decide_shape(
                shape,
                &table.facts,
                RowFacts { numbers, misses: candidate.misses },
            )
        };
        if open_numbers.count_ones() > 1 || open_numbers.leading_zeros() == 0 {
            return decide();
        }
        let number = numbers.map_or(Decimal(0), |numbers| numbers[open_numbers.trailing_zeros() as usize]);
        let key = MemoKey { table: task.table as u32, shape: shape_id, misses: candidate.misses, number };
        let hash = (number.0 ^ u64::from(shape_id) << 40 ^ key.misses.rotate_left(20))
            .wrapping_mul(0x9e37_79b9_7f4a_7c15);
        self.memo.resize(MEMO_COUNT, None);
        match &mut self.memo[(hash >> (u64::BITS - MEMO_COUNT.ilog2())) as usize] {
            Some((known_key, verdict)) if *known_key == key => *verdict,
            slot => slot.insert((key, decide())).1,
        }
    }

    /// Reads the frames of the pending rows, and parses those that the prefilters do not rule out.
    fn read_pending(
        &mut self,
        task: &BlockTask<'_>,
        block: &Block,
        open_predicates: PredicateMask,
    ) -> std::result::Result<(), ReadError> {
        if self.pending.is_empty() {
            return Ok(());
        }
        let (content, shapes) = (&self.file.content, self.plan.decider.get_shapes());
        let open_log = || {
            (
                content.open_reader(&self.snapshot.work),
                content.create_parser(ReadState::default()),
                Vec::new(),
            )
        };
        let (mut reader, mut parser, mut buffer) = self.log.take().unwrap_or_else(open_log);
        let (pending, mut candidates) =
            (std::mem::take(&mut self.pending), std::mem::take(&mut self.candidates));
        let frames: Vec<Range<u64>> = pending
            .iter()
            .map(|&index| self.buffers.rows.get_frames(candidates[index].row as usize, block))
            .collect();
        let mut read_groups = || {
            let (mut start, mut locators, mut indexes) = (0, Vec::<Locator>::new(), Vec::new());
            while start < pending.len() {
                let (count, range) = group_frames(frames[start..].iter().cloned());
                let (group, group_frames) = (&pending[start..start + count], &frames[start..start + count]);
                let bytes = reader.read_range(range.clone(), &mut buffer)?;
                let misses = self.find_misses(bytes, range.start, group_frames, open_predicates);
                locators.clear();
                indexes.clear();
                for (&index, misses) in group.iter().zip(misses) {
                    let candidate = &mut candidates[index];
                    candidate.misses |= misses;
                    if misses == 0 || {
                        let verdict = self.decide_row(task, candidate);
                        self.settle(candidate, verdict)
                    } {
                        locators.push(self.buffers.rows.get_locator(candidate.row as usize, block, shapes));
                        indexes.push(index);
                    }
                }
                let (selection, source) = (self.plan.decider.predicates.selection, self.file.get_fields());
                parse_located_events(&mut parser, bytes, range.start, &locators, |index, located| {
                    let (candidate, first_value) =
                        (&mut candidates[indexes[index]], self.parsed_values.len() as u32);
                    candidate.matched = selection.match_event(&located, source);
                    if candidate.matched != 0 {
                        selection.projection.add_values(located.event, source, &mut self.parsed_values);
                        candidate.values = first_value..self.parsed_values.len() as u32;
                    }
                })?;
                start += count;
            }
            Ok(())
        };
        let result = read_groups();
        (self.pending, self.candidates, self.log) = (pending, candidates, Some((reader, parser, buffer)));
        result
    }

    /// For each of `frames`, the open predicates whose prefilters do not match in it. `bytes` starts at `offset`.
    fn find_misses(
        &self,
        bytes: &[u8],
        offset: u64,
        frames: &[Range<u64>],
        open_predicates: PredicateMask,
    ) -> Vec<PredicateMask> {
        let mut misses = vec![0; frames.len()];
        let infos = self.plan.decider.predicates.infos.iter().enumerate();
        for (index, info) in infos.filter(|(index, _)| open_predicates.unbounded_shr(*index as u32) & 1 == 1)
        {
            let Some(prefilter) = info.get_prefilter() else { continue };
            // The first match at or after the start of the current frame.
            let mut next_match = None;
            for (frame, misses) in frames.iter().zip(&mut misses) {
                let (start, end) = ((frame.start - offset) as usize, (frame.end - offset) as usize);
                let position = next_match.filter(|&position| position >= start).unwrap_or_else(|| {
                    prefilter.find_at(bytes, start).map_or(usize::MAX, |found| found.start())
                });
                next_match = Some(position);
                *misses |= PredicateMask::from(position >= end) << index;
            }
        }
        misses
    }

    fn push_values(&mut self, candidate: &Candidate) {
        if !candidate.values.is_empty() {
            let values =
                &mut self.parsed_values[candidate.values.start as usize..candidate.values.end as usize];
            return self.batch.values.extend(values.iter_mut().map(Option::take));
        }
        let rows = &self.buffers.rows;
        let projected =
            self.projections.get(&rows.shapes[candidate.row as usize]).into_iter().flatten().flatten();
        self.batch.values.extend(projected.map(|projected| match projected {
            Projected::Constant(value) => value.clone(),
            Projected::Number(index) => Some(Arc::from(
                rows.numbers[candidate.first_number as usize + index].format(&mut DecimalText::default()),
            )),
        }));
    }
}
