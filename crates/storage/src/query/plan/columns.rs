//! Tests predicates on whole columns of numbers and choices, so that only the rows with a *hit* cost more.

use super::decide::{Decider, PredicateMask, get_candidate_bit, get_hit_bit};
use super::number_ranges::NumberRanges;
use super::outcome::Outcome;
use insitu_index::block::{BlockReader, NumberColumns, Rows};
use insitu_index::codec::{Result, ensure};
use insitu_index::decimal::{Decimal, DecimalText};
use insitu_index::dictionary::Kind;
use std::cell::OnceCell;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

/// The hits of the integers and choices below this are cached.
const MAX_CACHED_VALUES: u64 = 1 << 13;
/// A column has one cache entry per this many rows at most, which bounds the memory of many sparse columns.
const ROWS_PER_CACHED_VALUE: u64 = 32;
/// This many values are skipped together if the cache has no hit for any.
const CHUNK_VALUES: usize = 64;

/// The predicates that only the values of one column decide.
struct ColumnTest {
    template: u32,
    predicates: Vec<usize>,
    /// For a column of numbers: the ranges of each predicate, and their union.
    ranges: Vec<NumberRanges>,
    union: Option<NumberRanges>,
    /// By value: the complement of its hits, or 0 until they are known.
    cache: Box<[AtomicU64]>,
}

/// The tests of one segment, by ascending template.
pub struct ColumnTests(Vec<ColumnTest>);

/// The hits of one block at a time.
#[derive(Default)]
pub struct ColumnHits {
    /// The index in its column and the hits of each value that has any, and the range of those for each test.
    values: Vec<(u32, PredicateMask)>,
    ranges: Vec<Range<usize>>,
    /// The row of each value of one column.
    column_rows: Vec<u32>,
    /// The rows that have a hit, in file order.
    pub rows: Vec<u32>,
    /// By row. A row past its end has no hit.
    masks: Vec<PredicateMask>,
}

impl ColumnTest {
    #[inline]
    fn get_hits(&self, decider: &Decider<'_>, value: Decimal) -> PredicateMask {
        let cell = self.cache.get(value.to_index());
        match cell.map_or(0, |cell| cell.load(Ordering::Relaxed)) {
            0 => {
                let hits = self.compute_hits(decider, value);
                cell.inspect(|cell| cell.store(!hits, Ordering::Relaxed));
                hits
            }
            complement => !complement,
        }
    }

    /// Puts the index and the hits of each value of `column` that has any at the start of `found`, and returns their
    /// number. No branch depends on a single hit.
    fn list_hits(
        &self,
        decider: &Decider<'_>,
        column: &[Decimal],
        found: &mut [(u32, PredicateMask)],
    ) -> usize {
        let get_cached = |value: &Decimal| {
            self.cache
                .get(value.to_index())
                .map_or(0, |cell| cell.load(Ordering::Relaxed))
        };
        let mut count = 0;
        if let Some(union) = &self.union {
            let hit = get_hit_bit(self.predicates[0]);
            for (index, &value) in (0..).zip(column) {
                found[count] = (index, hit);
                count += usize::from(union.contains(value));
            }
            for position in 0..if union.is_exact {
                0
            } else {
                std::mem::take(&mut count)
            } {
                let index = found[position].0;
                let hits = self.get_hits(decider, column[index as usize]);
                found[count] = (index, hits);
                count += usize::from(hits != 0);
            }
            return count;
        }
        for (start, chunk) in (0..).step_by(CHUNK_VALUES).zip(column.chunks(CHUNK_VALUES)) {
            if chunk
                .iter()
                .map(get_cached)
                .fold(!0, |misses, complement| misses & complement)
                == !0
            {
                continue;
            }
            for (index, &value) in (start..).zip(chunk) {
                let hits = self.get_hits(decider, value);
                found[count] = (index, hits);
                count += usize::from(hits != 0);
            }
        }
        count
    }

    #[inline(never)]
    fn compute_hits(&self, decider: &Decider<'_>, value: Decimal) -> PredicateMask {
        let passes = |&(position, &index): &(usize, &usize)| {
            let test = &decider.predicates.infos[index].predicate.test;
            let mut buffer = DecimalText::default();
            match self.ranges.get(position) {
                Some(ranges) if ranges.is_exact || !ranges.contains(value) => {
                    ranges.contains(value)
                }
                _ => test.matches(
                    decider
                        .constants
                        .get_text(self.template, value, &mut buffer),
                ),
            }
        };
        let passed = self.predicates.iter().enumerate().filter(passes);
        passed.fold(0, |hits, (_, &index)| hits | get_hit_bit(index))
    }
}

/// By choice of the template `id`, which has masked ones: the complement of its hits for `predicates`.
fn list_masked_hits(decider: &Decider<'_>, id: usize, predicates: &[usize]) -> Box<[AtomicU64]> {
    let mut complements = Vec::new();
    for &index in predicates {
        let info = &decider.predicates.infos[index];
        let outcomes = (info.list_choice_outcomes(&decider.constants, id)).unwrap_or_default();
        complements.resize(outcomes.len(), !0);
        for (complement, outcome) in complements.iter_mut().zip(&*outcomes) {
            match outcome {
                Outcome::True => *complement &= !get_hit_bit(index),
                Outcome::Unknown(_) => *complement &= !get_candidate_bit(index),
                _ => {}
            }
        }
    }
    complements.into_iter().map(AtomicU64::new).collect()
}

impl ColumnTests {
    pub fn new(decider: &Decider<'_>) -> ColumnTests {
        let dictionary = &decider.table.dictionary;
        let mut row_counts = vec![0u64; dictionary.templates.len()];
        let candidates = decider.candidates.shapes.iter();
        for shape in candidates.map(|&id| &dictionary.shapes[id as usize]) {
            for &template in &shape.number_templates {
                row_counts[template as usize] =
                    row_counts[template as usize].saturating_add(shape.row_count);
            }
        }
        let number_ranges = vec![OnceCell::new(); decider.predicates.infos.len()];
        let create_test = |(template, row_count): (usize, u64)| {
            let is_open = |&index: &usize| {
                row_count > 0
                    && decider.predicates.infos[index].step_bit & decider.candidates.steps != 0
                    && match decider.get_outcome(index, template) {
                        Outcome::Unknown(_) => {
                            dictionary.templates[template].kind.has_column_values()
                        }
                        outcome => matches!(outcome, Outcome::ByChoice { .. }),
                    }
            };
            let predicates: Vec<usize> = (0..decider.predicates.infos.len())
                .filter(is_open)
                .collect();
            (!predicates.is_empty()).then(|| {
                let cache_length = (row_count / ROWS_PER_CACHED_VALUE).min(MAX_CACHED_VALUES);
                let cache = match dictionary.templates[template].kind {
                    Kind::MaskedChoice => list_masked_hits(decider, template, &predicates),
                    _ => (0..cache_length).map(|_| AtomicU64::new(0)).collect(),
                };
                let is_number = dictionary.templates[template].kind == Kind::Number;
                let get_ranges = |&index: &usize| {
                    let test = &decider.predicates.infos[index].predicate.test;
                    (number_ranges[index].get_or_init(|| NumberRanges::new(test))).clone()
                };
                let ranges =
                    Vec::from_iter(predicates.iter().filter(|_| is_number).map(get_ranges));
                ColumnTest {
                    template: template as u32,
                    union: ranges.iter().cloned().reduce(NumberRanges::unite),
                    ranges,
                    predicates,
                    cache,
                }
            })
        };
        ColumnTests(
            row_counts
                .into_iter()
                .enumerate()
                .filter_map(create_test)
                .collect(),
        )
    }

    pub fn has_test(&self, template: u32) -> bool {
        self.find_test(template).is_some()
    }

    fn find_test(&self, template: u32) -> Option<&ColumnTest> {
        self.0
            .binary_search_by_key(&template, |test| test.template)
            .ok()
            .map(|index| &self.0[index])
    }
}

impl ColumnHits {
    pub fn clear(&mut self) {
        self.ranges.clear();
        self.rows.clear();
        self.masks.clear();
    }

    #[inline]
    pub fn get_hits(&self, row: usize) -> PredicateMask {
        self.masks.get(row).copied().unwrap_or(0)
    }

    /// Tests the loaded columns, and returns whether any value has a hit.
    pub fn test_columns(
        &mut self,
        tests: &ColumnTests,
        decider: &Decider<'_>,
        columns: &NumberColumns,
    ) -> bool {
        let mut count = 0;
        for test in &tests.0 {
            let (column, start) = (columns.get_column(test.template), count);
            // It only grows, so that it is zeroed only once.
            self.values
                .resize(self.values.len().max(start + column.len()), (0, 0));
            count += test.list_hits(decider, column, &mut self.values[start..]);
            self.ranges.push(start..count);
        }
        count > 0
    }

    /// Gives the hits of [`Self::test_columns`] to the rows of `reader`, which has their shapes.
    pub fn assign_to_rows(
        &mut self,
        tests: &ColumnTests,
        decider: &Decider<'_>,
        reader: &BlockReader,
    ) -> Result<()> {
        let shapes = &reader.rows.shapes;
        self.masks.resize(shapes.len(), 0);
        for (test, range) in tests
            .0
            .iter()
            .zip(&self.ranges)
            .filter(|(_, range)| !range.is_empty())
        {
            let column_rows = list_column_rows(
                shapes,
                decider.get_column_shapes(test.template),
                &mut self.column_rows,
            );
            ensure(
                column_rows.len() == reader.numbers.get_column(test.template).len(),
                "number column",
            )?;
            self.rows
                .extend(self.values[range.clone()].iter().map(|&(index, hits)| {
                    let row = column_rows[index as usize];
                    self.masks[row as usize] |= hits;
                    row
                }));
        }
        // The stable sort merges the columns' ascending runs.
        self.rows.sort();
        self.rows.dedup();
        Ok(())
    }

    /// Tests rows that have their numbers already.
    pub fn test_rows(&mut self, tests: &ColumnTests, decider: &Decider<'_>, rows: &Rows) {
        for (row, &shape) in rows.shapes.iter().enumerate() {
            let shape = &decider.get_shapes()[shape as usize];
            let values = shape
                .number_templates
                .iter()
                .zip(rows.get_numbers(row, shape));
            let hits = values.fold(0, |hits, (&template, &value)| {
                hits | tests
                    .find_test(template)
                    .map_or(0, |test| test.get_hits(decider, value))
            });
            self.masks.push(hits);
            self.rows.extend((hits != 0).then_some(row as u32));
        }
    }
}

/// The rows whose shapes have a value in a column, without a branch that depends on a row.
fn list_column_rows<'a>(shapes: &[u32], has_value: &[bool], buffer: &'a mut Vec<u32>) -> &'a [u32] {
    buffer.resize(shapes.len(), 0);
    let (rows, mut count) = (buffer.as_mut_slice(), 0);
    for (row, &shape) in (0..).zip(shapes) {
        rows[count] = row;
        count += usize::from(has_value[shape as usize]);
    }
    &rows[..count]
}
