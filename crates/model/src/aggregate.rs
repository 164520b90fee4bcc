//! Mergeable counts, sums and percentiles by time bucket and field value.
//!
//! Below the size limit, the result does not depend on the order of additions and merges. Past it, the
//! smallest groups are evicted, so the large ones remain, with counts that are too low by a known bound.

mod buckets;
mod distinct;
mod elements;
mod expansion;
mod group_filter;
mod omission;
mod ranking;
mod rows;
mod sketch;
mod values;

pub use buckets::UtcOffset;
pub use distinct::{DistinctCount, DistinctSketch, MAX_EXACT_DISTINCT};
pub use elements::{is_packed, pack_elements, pack_nested_elements};
pub use group_filter::GroupFilter;
pub use omission::Contenders;
pub use ranking::SortOrder;
pub(crate) use rows::escape_invalid_bytes;
pub use rows::{BYTES_MARK, Measures, Row, compute_fraction};
pub use sketch::{PERCENTILE_ERROR, Sketch, ValueSummary};
pub use values::ValueKinds;

use elements::shorten_value;
use expansion::expand_elements;
use foldhash::fast::FixedState;
use insitu_query::Micros;
use insitu_query::number::Number;
use serde::{Deserialize, Serialize};
use std::hash::BuildHasher;

/// The limit on one aggregate's memory. It holds about 100,000 short groups without percentiles.
pub const MAX_AGGREGATE_BYTES: usize = 8 << 20;
/// The start of the reason of a result whose aggregate has reached that limit.
pub const CAPPED_REASON: &str = "too many groups";
/// A longer field value is grouped by its first bytes and a hash of all.
pub const MAX_GROUP_VALUE_BYTES: usize = 1_024;
/// The hash table's and the allocator's share of a cell.
const CELL_OVERHEAD_BYTES: usize = 56;
/// Stands in a key for the length of an absent value.
const ABSENT_LENGTH: u16 = u16::MAX;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct AggregateSpec {
    pub by: GroupBy,
    /// The width of a time bucket. Buckets start at multiples of it since the Unix epoch, in local time.
    pub step: Option<Micros>,
    /// The local time of the buckets, in ascending order. Empty for UTC. See [`AggregateSpec::align_buckets`].
    pub utc_offsets: Vec<UtcOffset>,
    /// The numeric field to sum and to take percentiles of.
    pub value: Option<String>,
    /// Returns only this many of the first groups.
    pub top: Option<u32>,
    pub sort: SortOrder,
    /// The field whose distinct values to count.
    pub distinct: Option<String>,
    /// Unless it is empty, only the groups whose hash is in one of these ascending, inclusive ranges are kept.
    pub hash_ranges: Vec<(u64, u64)>,
    /// If it is not empty: the value of each selected group, for a spec with one field. A store may use it instead of
    /// `hash_ranges`.
    pub selected_values: Vec<Box<[u8]>>,
    /// A node may leave out the groups that are much smaller than its `top`. See [`Aggregate::record_omission`].
    pub omits_small_groups: bool,
    /// A filter. Each cell also counts its events that pass it.
    pub share: Option<String>,
    /// The distance to the earlier period that each row is compared with. Only the client uses it.
    pub offset: Option<Micros>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub enum GroupBy {
    #[default]
    Nothing,
    Fields(Vec<String>),
    /// An event counts once for the name of each field that it has.
    FieldName,
}

/// What a match adds to the sum and the percentiles.
enum Summand<'a> {
    Number(Option<f64>),
    /// A logged value that may have several numbers.
    Text(&'a [u8]),
    /// The numbers of all matches.
    Sketch(&'a Sketch),
}

/// One group in one time bucket.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cell {
    pub count: u64,
    pub sketch: Option<Box<Sketch>>,
    pub distinct: Option<Box<DistinctSketch>>,
    /// The part of [`Aggregate::count_error`] that does not apply to this cell.
    pub excluded_error: u64,
    /// The events that pass [`AggregateSpec::share`].
    pub share_count: u64,
}

impl Cell {
    fn get_sketch_size(&self) -> usize {
        self.sketch.as_deref().map_or(0, Sketch::get_size)
            + self.distinct.as_deref().map_or(0, DistinctSketch::get_size)
    }
}

/// One node's or one subtree's share of the result. The number of groups is capped, with a flag. The fields are
/// public for the protocol's schema, and only the methods keep them consistent.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Aggregate {
    /// A key is the bucket's start, then each field's length and value, with little-endian integers.
    pub cells: foldhash::HashMap<Box<[u8]>, Cell>,
    pub size_bytes: usize,
    pub total: u64,
    pub first_time: Option<Micros>,
    pub count_error: u64,
    pub value_kinds: ValueKinds,
    /// Empty between calls.
    #[serde(skip)]
    pub key_buffer: Vec<u8>,
}

impl Aggregate {
    /// Adds `count` events or traces at `time`, each with `value`. `key` has one value per field of `spec.by`, and
    /// `None` where the field is absent. They count once for each distinct element of a value from [`pack_elements`].
    /// With `spec.distinct`, that field's value follows the others in `key`.
    pub fn add(
        &mut self,
        spec: &AggregateSpec,
        time: Micros,
        key: &[Option<&[u8]>],
        count: u64,
        value: Option<f64>,
    ) {
        self.add_matches(spec, time, key, count, Summand::Number(value));
    }

    /// Like [`Aggregate::add`], with each number of the logged `value`, which may also be from [`pack_elements`].
    pub fn add_logged(
        &mut self,
        spec: &AggregateSpec,
        time: Micros,
        key: &[Option<&[u8]>],
        count: u64,
        value: Option<&[u8]>,
    ) {
        let summand = match value {
            Some(text) => Number::parse(text).map_or(Summand::Text(text), |number| {
                Summand::Number(Some(number.to_f64()))
            }),
            None => Summand::Number(None),
        };
        self.add_matches(spec, time, key, count, summand);
    }

    /// Like [`Aggregate::add`], with the numbers of all `count` events. No value of `key` is an array. The caller
    /// updates `value_kinds`.
    pub fn add_sketch(
        &mut self,
        spec: &AggregateSpec,
        time: Micros,
        key: &[Option<&[u8]>],
        count: u64,
        sketch: &Sketch,
    ) {
        self.add_matches(spec, time, key, count, Summand::Sketch(sketch));
    }

    #[inline]
    fn add_matches(
        &mut self,
        spec: &AggregateSpec,
        time: Micros,
        key: &[Option<&[u8]>],
        count: u64,
        summand: Summand<'_>,
    ) {
        if count == 0 {
            return;
        }
        let bucket = spec.get_bucket(time).unwrap_or(0);
        let (distinct, key) = match key.split_last() {
            Some((value, key)) if spec.distinct.is_some() => (*value, key),
            _ => (None, key),
        };
        let (number, text, sketch) = match summand {
            Summand::Number(number) => (number, None, None),
            Summand::Text(text) => (None, Some(text), None),
            Summand::Sketch(sketch) => (None, None, Some(sketch)),
        };
        let mut kinds = self.value_kinds;
        kinds.has_numbers |= number.is_some();
        if key
            .iter()
            .chain([&text, &distinct])
            .flatten()
            .any(|value| is_packed(value))
        {
            let expansion = expand_elements(key, text, distinct);
            for (group, measures) in expansion.groups {
                let mut numbers = Vec::from_iter(number);
                for summand in measures.summands.into_values() {
                    numbers.extend(kinds.parse_values(spec, summand));
                }
                self.add_to_cell(
                    spec,
                    (bucket, &group),
                    measures.distinct_values,
                    count,
                    (numbers.into_iter(), sketch),
                );
            }
            self.count_error += count * u64::from(expansion.is_truncated);
        } else if let Some(text) = text {
            self.add_to_cell(
                spec,
                (bucket, key),
                distinct,
                count,
                (kinds.parse_values(spec, text), None),
            );
        } else {
            self.add_to_cell(
                spec,
                (bucket, key),
                distinct,
                count,
                (number.into_iter(), sketch),
            );
        }
        self.value_kinds.merge(kinds);
        // Every event has the field `node` once, so that name counts the events.
        if !matches!(spec.by, GroupBy::FieldName) || key == [Some(&b"node"[..])] {
            self.total += count;
        }
        self.first_time = Some(self.first_time.map_or(time, |first| first.min(time)));
    }

    fn add_to_cell<'a>(
        &mut self,
        spec: &AggregateSpec,
        (bucket, key): (Micros, &[Option<&[u8]>]),
        distinct_values: impl IntoIterator<Item = &'a [u8]>,
        count: u64,
        (numbers, sketch): (impl Iterator<Item = f64>, Option<&Sketch>),
    ) {
        let mut buffer = std::mem::take(&mut self.key_buffer);
        buffer.extend(bucket.to_le_bytes());
        for field in key {
            let field = field.map(|field| shorten_value(field, MAX_GROUP_VALUE_BYTES));
            let field = field.as_deref();
            buffer.extend(
                field
                    .map_or(ABSENT_LENGTH, |field| field.len() as u16)
                    .to_le_bytes(),
            );
            buffer.extend_from_slice(field.unwrap_or_default());
        }
        if spec.is_selected(&buffer) {
            self.update_cell(&buffer, count, |cell| {
                for number in numbers.filter(|number| number.is_finite()) {
                    cell.sketch.get_or_insert_default().add(number, count);
                }
                if let Some(sketch) = sketch.filter(|sketch| **sketch != Sketch::default()) {
                    cell.sketch.get_or_insert_default().merge(sketch);
                }
                for value in distinct_values {
                    cell.distinct.get_or_insert_default().add(value);
                }
            });
        }
        buffer.clear();
        self.key_buffer = buffer;
        self.enforce_size_limit();
    }

    pub fn merge(&mut self, mut other: Aggregate) {
        if other.cells.len() > self.cells.len() {
            std::mem::swap(self, &mut other);
        }
        for (key, cell) in &other.cells {
            self.update_cell(key, cell.count, |merged| {
                merged.excluded_error = merged.excluded_error.saturating_add(cell.excluded_error);
                merged.share_count = merged.share_count.saturating_add(cell.share_count);
                if let Some(sketch) = &cell.sketch {
                    merged.sketch.get_or_insert_default().merge(sketch);
                }
                if let Some(sketch) = &cell.distinct {
                    merged.distinct.get_or_insert_default().merge(sketch);
                }
            });
        }
        self.total = self.total.saturating_add(other.total);
        self.value_kinds.merge(other.value_kinds);
        self.first_time = self.first_time.into_iter().chain(other.first_time).min();
        self.count_error = self.count_error.saturating_add(other.count_error);
        self.enforce_size_limit();
    }

    /// Takes the counts of `subset`, which has the same groups of some of the events, as the cells' shares.
    pub fn set_shares(&mut self, subset: &Aggregate) {
        for (key, cell) in &mut self.cells {
            cell.share_count = (subset.cells.get(key)).map_or(0, |part| part.count.min(cell.count));
        }
        self.count_error = self.count_error.max(subset.count_error);
    }

    #[inline]
    fn update_cell(&mut self, key: &[u8], count: u64, update_sketches: impl FnOnce(&mut Cell)) {
        let cell = match self.cells.get_mut(key) {
            Some(cell) => cell,
            None => {
                self.size_bytes = self
                    .size_bytes
                    .saturating_add(CELL_OVERHEAD_BYTES + key.len());
                self.cells.entry(key.into()).or_default()
            }
        };
        let previous_size = cell.get_sketch_size();
        cell.count = cell.count.saturating_add(count);
        update_sketches(cell);
        self.size_bytes = self
            .size_bytes
            .saturating_add(cell.get_sketch_size() - previous_size);
    }

    #[inline]
    fn enforce_size_limit(&mut self) {
        while self.size_bytes > MAX_AGGREGATE_BYTES {
            self.evict_smaller_half();
        }
    }

    /// Takes linear time, which is spread over the additions that fill the aggregate again.
    #[cold]
    fn evict_smaller_half(&mut self) {
        let get_rank = |key: &[u8], cell: &Cell| (cell.count, FixedState::default().hash_one(key));
        let mut ranks: Vec<_> = self
            .cells
            .iter()
            .map(|(key, cell)| get_rank(key, cell))
            .collect();
        let middle = ranks.len() / 2;
        let median = if ranks.is_empty() {
            (0, 0)
        } else {
            *ranks.select_nth_unstable(middle).1
        };
        self.cells.retain(|key, cell| get_rank(key, cell) > median);
        self.count_error = self.count_error.saturating_add(median.0);
        self.measure_size();
    }

    fn measure_size(&mut self) {
        let sizes = self
            .cells
            .iter()
            .map(|(key, cell)| CELL_OVERHEAD_BYTES + key.len() + cell.get_sketch_size());
        self.size_bytes = sizes.sum();
    }

    /// The number of events or traces, also of those that did not fit in a group.
    pub fn get_total(&self) -> u64 {
        self.total
    }

    /// An estimate of the memory that the aggregate holds.
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// The earliest `time` that was added.
    pub fn get_first_time(&self) -> Option<Micros> {
        self.first_time
    }

    pub fn is_capped(&self) -> bool {
        self.count_error > 0
    }

    /// The most by which eviction can have lowered a row's count, including that of a row that is left out.
    pub fn get_count_error(&self) -> u64 {
        self.count_error
    }
}
