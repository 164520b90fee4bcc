//! The verdicts of a segment's shapes, computed once for all blocks with the same facts.

use super::decide::{BlockFacts, Decider, RowFacts, Verdict};
use super::equal_shapes::{find_equal_candidates, find_equal_shapes};
use super::probes::{BlockProbes, FoundBlocks};
use foldhash::HashMap;
use insitu_index::sectors::SECTOR_COUNT;
use insitu_query::filter::SourceFields;
use insitu_query::pattern::StepMask;
use std::ops::Deref;

/// Past this many verdicts, further blocks share the verdicts that hold for any block.
const MAX_VERDICT_COUNT: usize = 1 << 16;
/// Deciding fewer shapes again costs less than finding the equal ones.
const MIN_GROUPED_SHAPE_COUNT: usize = 32;

pub struct VerdictTable {
    pub facts: BlockFacts,
    pub verdicts: Vec<Verdict>,
    pub has_candidate: bool,
    pub has_unknown: bool,
    /// By shape: the steps that it may match, or 0 if its rows are prefiltered. Empty until a task uses the
    /// table.
    pub visited_steps: Vec<StepMask>,
    /// The same, but 0 if only a row with a column hit can match.
    pub steps_without_hits: Vec<StepMask>,
}

impl VerdictTable {
    /// The steps that a prefiltered row of `shape` may match if a prefilter matches in it, or 0 if it is not
    /// prefiltered.
    #[inline]
    pub fn get_prefiltered_steps(&self, shape: usize) -> StepMask {
        self.verdicts[shape].get_possible() & !self.visited_steps[shape]
    }
}

#[derive(Default)]
pub struct VerdictTables {
    tables: Vec<VerdictTable>,
    indexes: HashMap<BlockFacts, usize>,
    /// By shape: the first shape with the same verdicts. Empty until the first table is added.
    pub first_shapes: Vec<u32>,
}

impl Deref for VerdictTables {
    type Target = [VerdictTable];

    fn deref(&self) -> &[VerdictTable] {
        &self.tables
    }
}

impl VerdictTables {
    /// The index of the table that holds for every block of the file with `source`. `found` is `None` if the probes were
    /// not run.
    pub fn find_file_table(
        &mut self,
        decider: &Decider<'_>,
        source: &SourceFields,
        found: Option<&FoundBlocks>,
    ) -> usize {
        let predicates = decider.predicates.infos.iter().map(|info| info.predicate);
        let source_results = predicates.map(|predicate| {
            predicate
                .target
                .get_source_value(source)
                .is_some_and(|value| predicate.test.matches(value))
        });
        let facts = BlockFacts {
            source_results: source_results.collect(),
            found_probes: found.map(|found| found.probes.clone()),
        };
        if let Some(&index) = self.indexes.get(&facts) {
            return index;
        }
        let mut is_ungrouped = false;
        if self.tables.is_empty() {
            self.first_shapes = (0..decider.get_shapes().len() as u32).collect();
            is_ungrouped = !find_equal_candidates(decider, &mut self.first_shapes);
        }
        let verdicts = map_candidates(decider, &self.first_shapes, |id| {
            decider.decide_shape(&decider.get_shapes()[id], &facts, RowFacts::default())
        });
        if is_ungrouped {
            // Only a shape that is unknown here is decided again, for blocks and rows.
            let shapes = decider.candidates.shapes.iter().copied();
            let unknown = Vec::from_iter(shapes.filter(|&id| verdicts[id as usize].unknown != 0));
            if unknown.len() >= MIN_GROUPED_SHAPE_COUNT {
                find_equal_shapes(decider, &unknown, &mut self.first_shapes);
            }
        }
        self.add_table(decider, facts, verdicts)
    }

    /// Refines `file_table` for the blocks that exactly `found_probes` found.
    pub fn find_block_table(
        &mut self,
        decider: &Decider<'_>,
        file_table: usize,
        found_probes: Vec<usize>,
    ) -> usize {
        let general = &self.tables[file_table];
        let facts = BlockFacts {
            source_results: general.facts.source_results.clone(),
            found_probes: Some(found_probes),
        };
        match self.indexes.get(&facts) {
            Some(&index) => index,
            None if self.tables.len() > 4 + MAX_VERDICT_COUNT / general.verdicts.len().max(1) => {
                file_table
            }
            None => {
                let verdicts = map_candidates(decider, &self.first_shapes, |id| {
                    match general.verdicts[id].unknown {
                        0 => general.verdicts[id],
                        _ => decider.decide_shape(
                            &decider.get_shapes()[id],
                            &facts,
                            RowFacts::default(),
                        ),
                    }
                });
                self.add_table(decider, facts, verdicts)
            }
        }
    }

    /// Refines `file_table` for each sector of a block with `probes`.
    pub fn find_sector_tables(
        &mut self,
        decider: &Decider<'_>,
        file_table: usize,
        probes: &BlockProbes,
    ) -> [usize; SECTOR_COUNT] {
        let mut tables = [file_table; SECTOR_COUNT];
        for sector in 0..SECTOR_COUNT {
            let found = probes.list_probes(1 << sector);
            let is_equal = |earlier: &usize| probes.list_probes(1 << earlier).eq(found.clone());
            tables[sector] = match (0..sector).find(is_equal) {
                Some(earlier) => tables[earlier],
                None => self.find_block_table(decider, file_table, found.collect()),
            };
        }
        tables
    }

    fn add_table(
        &mut self,
        decider: &Decider<'_>,
        facts: BlockFacts,
        verdicts: Vec<Verdict>,
    ) -> usize {
        let candidates = || (decider.candidates.shapes.iter()).map(|&id| &verdicts[id as usize]);
        let has_candidate = candidates().any(|verdict| verdict.get_possible() != 0);
        let has_unknown = candidates().any(|verdict| verdict.unknown != 0);
        self.indexes.insert(facts.clone(), self.tables.len());
        self.tables.push(VerdictTable {
            facts,
            verdicts,
            has_candidate,
            has_unknown,
            visited_steps: Vec::new(),
            steps_without_hits: Vec::new(),
        });
        self.tables.len() - 1
    }

    /// Finds the prefiltered shapes of the table, which may compile prefilters, so it waits for a task.
    pub fn mark_used(&mut self, decider: &Decider<'_>, index: usize) {
        let table = &mut self.tables[index];
        if !table.visited_steps.is_empty() {
            return;
        }
        let get_steps = |id: usize| {
            let shape = &decider.get_shapes()[id];
            let verdict = &table.verdicts[id];
            let get_possible = |row| {
                decider
                    .decide_shape(shape, &table.facts, row)
                    .get_possible()
            };
            // Numbers are cheaper than log bytes, so they decide first.
            let misses = if verdict.needs_log {
                decider.find_searchable(verdict.open_predicates)
            } else {
                0
            };
            if misses != 0
                && get_possible(RowFacts {
                    column_hits: None,
                    misses,
                }) == 0
            {
                (0, 0)
            } else if verdict.needs_numbers
                && get_possible(RowFacts {
                    column_hits: Some(0),
                    misses: 0,
                }) == 0
            {
                (verdict.get_possible(), 0)
            } else {
                (verdict.get_possible(), verdict.get_possible())
            }
        };
        (table.visited_steps, table.steps_without_hits) =
            map_candidates(decider, &self.first_shapes, get_steps)
                .into_iter()
                .unzip();
    }
}

/// By shape, what `compute` gives for its entry of `first_shapes`, or the default if it is no candidate.
fn map_candidates<T: Copy + Default>(
    decider: &Decider<'_>,
    first_shapes: &[u32],
    compute: impl Fn(usize) -> T,
) -> Vec<T> {
    let mut results = vec![T::default(); first_shapes.len()];
    for id in decider.candidates.shapes.iter().map(|&id| id as usize) {
        let first = first_shapes[id] as usize;
        results[id] = if first < id {
            results[first]
        } else {
            compute(id)
        };
    }
    results
}
