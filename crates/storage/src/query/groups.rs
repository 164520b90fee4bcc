//! Counts the rows that an aggregate cannot tell apart, so that it takes each such group once.

use super::blocks::RowMatch;
use super::projector::Projector;
use super::select::Batch;
use crate::index::block::Rows;
use crate::index::decimal::Decimal;
use foldhash::HashMap;
use insitu_formats::{Micros, Resolution};
use insitu_model::aggregate::AggregateSpec;
use insitu_model::store::Tuple;
use insitu_query::time::Window;

/// Rows with more projected numbers hardly repeat.
const MAX_GROUP_NUMBERS: usize = 2;
const MAX_HASHED_GROUPS: usize = 1 << 15;
/// A class with one column has a counter for each integer or choice below this, while counters last.
const CLASS_COUNTERS: usize = 1 << 12;
const MAX_COUNTERS: usize = 1 << 16;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct GroupKey {
    class: usize,
    numbers: [Decimal; MAX_GROUP_NUMBERS],
}

/// The counters of one class.
#[derive(Clone, Copy)]
struct Counters {
    start: usize,
    length: usize,
    /// The column whose value selects a counter. A class of constants has one counter.
    column: usize,
}

/// The groups of one time bucket.
pub struct Groups<'a> {
    spec: &'a AggregateSpec,
    bucket: Window,
    /// The oldest time in the bucket so far, which all its groups report.
    min_time: Micros,
    /// By class.
    class_counters: Vec<Counters>,
    counts: Vec<u64>,
    /// The class and the index within it of each counter that is not 0.
    used_counters: Vec<(usize, usize)>,
    hashed_counts: HashMap<GroupKey, u64>,
}

impl<'a> Groups<'a> {
    pub fn new(spec: &'a AggregateSpec) -> Groups<'a> {
        Groups {
            spec,
            bucket: Window { since: 0, until: 0 },
            min_time: Micros::MAX,
            class_counters: Vec::new(),
            counts: Vec::new(),
            used_counters: Vec::new(),
            hashed_counts: HashMap::default(),
        }
    }

    /// Whether the times of events in `window` change neither their bucket nor the oldest time.
    pub fn ignores_times(&self, window: Window) -> bool {
        self.min_time <= window.since && window.until <= self.bucket.until
    }

    /// Adds `count` rows of a class without columns.
    pub fn add_constant(
        &mut self,
        class: usize,
        time: Micros,
        count: u64,
        projector: &Projector<'_>,
        batch: &mut Batch,
    ) {
        self.add_counters(projector);
        self.set_time(time, projector, batch);
        self.increase_counter(class, 0, count);
    }

    /// `rows` lacks its times only if [`Self::ignores_times`] holds for its block.
    pub fn add_rows(
        &mut self,
        rows: &Rows,
        matches: &[RowMatch],
        projector: &Projector<'_>,
        batch: &mut Batch,
    ) {
        self.add_counters(projector);
        if rows.times.is_empty() {
            return self.add_bucket_rows(&rows.shapes, matches, projector, batch);
        }
        let get_time = |found: &RowMatch| rows.times[found.row as usize];
        let mut rest = matches;
        while let Some(first) = rest.first() {
            self.set_time(get_time(first), projector, batch);
            let count = 1 + rest[1..]
                .iter()
                .take_while(|found| self.bucket.contains(get_time(found)))
                .count();
            self.min_time = rest[..count]
                .iter()
                .map(get_time)
                .fold(self.min_time, Micros::min);
            self.add_bucket_rows(&rows.shapes, &rest[..count], projector, batch);
            rest = &rest[count..];
        }
    }

    fn add_bucket_rows(
        &mut self,
        shapes: &[u32],
        mut matches: &[RowMatch],
        projector: &Projector<'_>,
        batch: &mut Batch,
    ) {
        loop {
            // This loop has the common case, a counter that is in use, and keeps its state in registers.
            let (class_counters, counts) =
                (self.class_counters.as_slice(), self.counts.as_mut_slice());
            let exception = matches.iter().enumerate().find_map(|(position, found)| {
                let row = found.row as usize;
                let class = projector.get_class(shapes[row]);
                let Counters {
                    start,
                    length,
                    column,
                } = class_counters[class];
                let index = projector.get_number(column, row).to_index();
                if index >= length || counts[start + index] == 0 {
                    return Some((position, row, class, index));
                }
                counts[start + index] += 1;
                None
            });
            let Some((position, row, class, index)) = exception else {
                return;
            };
            if index < self.class_counters[class].length {
                self.increase_counter(class, index, 1);
            } else {
                self.add_hashed_row(class, row, projector, batch);
            }
            matches = &matches[position + 1..];
        }
    }

    fn add_counters(&mut self, projector: &Projector<'_>) {
        for class in &projector.classes[self.class_counters.len()..] {
            let start = self.counts.len();
            let length = match class.columns.len() {
                0 => 1,
                1 if start < MAX_COUNTERS => CLASS_COUNTERS,
                _ => 0,
            };
            self.class_counters.push(Counters {
                start,
                length,
                column: class.columns.first().map_or(0, |&column| column),
            });
            self.counts.resize(start + length, 0);
        }
    }

    #[inline]
    fn set_time(&mut self, time: Micros, projector: &Projector<'_>, batch: &mut Batch) {
        if !self.bucket.contains(time) {
            self.flush(projector, batch);
            self.bucket = self.spec.get_bucket_window(time).unwrap_or(Window::ALL);
            self.min_time = time;
        }
        self.min_time = self.min_time.min(time);
    }

    #[inline]
    fn increase_counter(&mut self, class: usize, index: usize, count: u64) {
        let counter = &mut self.counts[self.class_counters[class].start + index];
        if *counter == 0 {
            self.used_counters.push((class, index));
        }
        *counter += count;
    }

    fn add_hashed_row(
        &mut self,
        class: usize,
        row: usize,
        projector: &Projector<'_>,
        batch: &mut Batch,
    ) {
        if projector.classes[class].columns.len() > MAX_GROUP_NUMBERS {
            projector.add_values(class, projector.list_numbers(class, row), &mut batch.values);
            return add_group(self.min_time, 1, batch);
        }
        let mut key = GroupKey {
            class,
            numbers: Default::default(),
        };
        key.numbers
            .iter_mut()
            .zip(projector.list_numbers(class, row))
            .for_each(|(slot, number)| *slot = number);
        *self.hashed_counts.entry(key).or_default() += 1;
        if self.hashed_counts.len() >= MAX_HASHED_GROUPS {
            self.flush(projector, batch);
        }
    }

    /// Moves the groups to `batch`.
    pub fn flush(&mut self, projector: &Projector<'_>, batch: &mut Batch) {
        for (class, index) in self.used_counters.drain(..) {
            let count = std::mem::take(&mut self.counts[self.class_counters[class].start + index]);
            projector.add_values(
                class,
                std::iter::once(Decimal::from_integer(index as u64)),
                &mut batch.values,
            );
            add_group(self.min_time, count, batch);
        }
        // Taking the table keeps the cost of a flush proportional to its groups.
        for (key, count) in std::mem::take(&mut self.hashed_counts) {
            projector.add_values(key.class, key.numbers.into_iter(), &mut batch.values);
            add_group(self.min_time, count, batch);
        }
    }
}

fn add_group(time: Micros, count: u64, batch: &mut Batch) {
    batch.weights.resize(batch.tuples.len(), 1);
    batch.weights.push(count);
    batch.tuples.push(Tuple {
        fingerprint: 0,
        time,
        steps: 1,
        resolution: Resolution::default(),
        origin: Default::default(),
    });
}
