//! What a plan knows about one block before it reads any of its rows.

use super::decide::PredicateMask;
use super::verdicts::VerdictTable;
use crate::query::select::selection::Selection;
use crate::snapshot::log_file::LogFile;
use insitu_index::block::Block;
use insitu_index::events::TimeRange;
use insitu_index::sectors::SECTOR_COUNT;
use insitu_query::Micros;
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use std::ops::Range;

/// A block that may have matches.
#[derive(Clone)]
pub struct BlockTask<'a> {
    pub file: &'a LogFile,
    pub block: usize,
    pub table: usize,
    /// By sector, unless `table` is as exact as the word directory allows.
    pub sector_tables: Option<Box<[usize; SECTOR_COUNT]>>,
    /// Contains the block's events.
    pub window: Window,
    /// The steps whose windows overlap `window`, and those whose windows contain it.
    pub overlapping_steps: StepMask,
    pub containing_steps: StepMask,
    /// The rows that may match, those of them for which some step is unknown, and those of them that are
    /// prefiltered.
    pub row_count: u32,
    pub unknown_count: u32,
    pub prefiltered_count: u32,
    /// The unknown rows that no column can decide.
    pub log_row_count: u32,
    /// The predicates that are unknown for a prefiltered row.
    pub prefiltered_predicates: PredicateMask,
    /// `row_count` is only an upper bound, since the plan read no postings.
    pub lacks_postings: bool,
    /// The sink needed more than the postings when the plan was made.
    pub needs_rows: bool,
    /// Some row that may match is in no stored list.
    pub needs_columns: bool,
    pub needs_numbers: bool,
    /// Some row that is not prefiltered may match without a column hit.
    pub may_match_without_hits: bool,
    /// In the plan's `postings`.
    pub postings: Range<usize>,
    /// In the plan's `stored`. If it is empty, rows come from the block's columns.
    pub stored: Range<usize>,
}

impl<'a> BlockTask<'a> {
    /// `None` if no event of a block with `times` lies in the window of a step of `selection`.
    pub fn new(
        selection: &Selection<'_>,
        file: &'a LogFile,
        block: usize,
        times: TimeRange,
        table: usize,
    ) -> Option<BlockTask<'a>> {
        let window = times.to_window();
        let (mut overlapping_steps, mut containing_steps) = (0, 0);
        for (step, (_, step_window)) in selection.steps.iter().enumerate() {
            let contains = step_window.since <= window.since && window.until <= step_window.until;
            overlapping_steps |= StepMask::from(step_window.overlaps(window)) << step;
            containing_steps |= StepMask::from(contains) << step;
        }
        (overlapping_steps != 0).then_some(BlockTask {
            file,
            block,
            table,
            sector_tables: None,
            window,
            overlapping_steps,
            containing_steps: containing_steps & overlapping_steps,
            row_count: 0,
            unknown_count: 0,
            prefiltered_count: 0,
            log_row_count: 0,
            prefiltered_predicates: 0,
            lacks_postings: false,
            needs_rows: false,
            needs_columns: false,
            needs_numbers: false,
            may_match_without_hits: false,
            postings: 0..0,
            stored: 0..0,
        })
    }

    /// Counts rows of `shape`, and returns the steps that they all match, or `None` if none of them can
    /// match.
    #[inline]
    pub fn add_rows(&mut self, table: &VerdictTable, shape: usize, count: u32) -> Option<StepMask> {
        let verdict = Some(&table.verdicts[shape])
            .filter(|verdict| verdict.get_possible() & self.overlapping_steps != 0)?;
        self.row_count = self.row_count.saturating_add(count);
        self.may_match_without_hits |=
            table.steps_without_hits[shape] & self.overlapping_steps != 0;
        if verdict.unknown & self.overlapping_steps != 0 {
            self.log_row_count =
                self.log_row_count
                    .saturating_add(if verdict.needs_log { count } else { 0 });
            self.unknown_count = self.unknown_count.saturating_add(count);
            if table.visited_steps[shape] == 0 {
                self.prefiltered_count = self.prefiltered_count.saturating_add(count);
                self.prefiltered_predicates |= verdict.open_predicates;
            } else {
                self.needs_numbers |= verdict.needs_numbers;
            }
        }
        Some(verdict.matched & self.containing_steps)
    }

    /// The steps whose windows contain `time`, which is that of one of the block's events.
    #[inline]
    pub fn get_steps_at(&self, time: Micros, selection: &Selection<'_>) -> StepMask {
        if self.overlapping_steps == self.containing_steps {
            return self.containing_steps;
        }
        let steps = selection.steps.iter().enumerate();
        steps.fold(0, |mask, (step, (_, window))| {
            mask | StepMask::from(window.contains(time)) << step
        })
    }

    /// Whether each of the block's events is visible, and lies in the window of every overlapping step.
    pub fn is_contained(&self, block: &Block) -> bool {
        self.overlapping_steps == self.containing_steps
            && !self.file.may_hide_events(block.start.offset, block.times)
    }

    /// Whether the postings give the number of matches of each step.
    pub fn is_counted(&self, block: &Block) -> bool {
        self.unknown_count == 0 && !self.lacks_postings && self.is_contained(block)
    }
}
