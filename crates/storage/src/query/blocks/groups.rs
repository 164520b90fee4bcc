//! Counts the rows that an aggregate cannot tell apart, so that it takes each such group once.

use super::projector::Projector;
use crate::query::aggregates::value_counts::ValueCounts;
use crate::query::select::block_rows::RowMatch;
use crate::query::select::selection::{Batch, Projection};
use foldhash::HashMap;
use insitu_formats::Micros;
use insitu_index::block::Rows;
use insitu_index::decimal::Decimal;
use insitu_model::aggregate::{AggregateSpec, Sketch};
use insitu_query::time::Window;

/// Rows with more projected numbers hardly repeat.
const MAX_GROUP_NUMBERS: usize = 2;
const MAX_HASHED_GROUPS: usize = 1 << 15;
/// A class with one column has a counter for each choice, or for each integer below this, while counters last.
const INTEGER_COUNTERS: usize = 1 << 12;
const MAX_COUNTERS: usize = 1 << 16;
/// The number of samples, or of uncounted numbers, after which they are flushed.
const MAX_BUFFER_LENGTH: usize = 1 << 16;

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
    /// The column of its samples, or 0.
    sample_column: usize,
    overflow: Overflow,
}

/// What becomes of a row whose number has no counter.
#[derive(Clone, Copy, PartialEq)]
enum Overflow {
    /// It gets one from the hash table.
    Hashed,
    /// The number goes to the value counts.
    Counted,
    /// The number is a sample of one further counter.
    Sampled,
}

impl Counters {
    /// The column of the samples of the counter at `index`, or 0.
    #[inline]
    fn get_sample_column(&self, index: usize) -> usize {
        match self.overflow {
            Overflow::Sampled if index == self.length => self.column,
            _ => self.sample_column,
        }
    }
}

/// The groups of one time bucket.
pub struct Groups<'a> {
    spec: &'a AggregateSpec,
    value_counts: Option<&'a ValueCounts>,
    /// See [`AggregateSpec::get_duration_unit`].
    duration_unit: f64,
    bucket: Window,
    /// The oldest time in the bucket so far, which all its groups report.
    min_time: Micros,
    /// By class.
    class_counters: Vec<Counters>,
    counts: Vec<u64>,
    /// Each group whose counter is not 0, with the index of that.
    used_counters: Vec<(GroupKey, usize)>,
    /// The counters of the other groups, and those that such groups have left.
    hashed_counters: HashMap<GroupKey, usize>,
    free_counters: Vec<usize>,
    /// The counter and the summed number of each row of a class with a sample column.
    samples: Vec<(usize, Decimal)>,
    /// For `value_counts`.
    numbers: Vec<Decimal>,
}

impl<'a> Groups<'a> {
    /// `None` unless `projection` is for an aggregate.
    pub fn new(projection: &Projection<'a>) -> Option<Groups<'a>> {
        Some(Groups {
            spec: projection.aggregate?,
            value_counts: projection.value_counts,
            duration_unit: projection.aggregate?.get_duration_unit(),
            bucket: Window { since: 0, until: 0 },
            min_time: Micros::MAX,
            class_counters: Vec::new(),
            counts: Vec::new(),
            used_counters: Vec::new(),
            hashed_counters: HashMap::default(),
            free_counters: Vec::new(),
            samples: Vec::new(),
            numbers: Vec::new(),
        })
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
        while let Some(position) = self.add_common_rows(shapes, matches, projector) {
            let row = matches[position].row as usize;
            let class = projector.get_class(shapes[row]);
            let counters = self.class_counters[class];
            let index = projector.get_number(counters.column, row).to_index();
            let counter = match index < counters.length || counters.overflow == Overflow::Sampled {
                true => Some(self.increase_counter(class, index.min(counters.length), 1)),
                false => self.add_hashed_row(class, row, projector, batch),
            };
            let column = counters.get_sample_column(index.min(counters.length));
            if let Some(counter) = counter.filter(|_| column != 0) {
                (self.samples).push((counter, projector.get_number(column, row)));
            }
            matches = &matches[position + 1..];
        }
        if self.numbers.len() >= MAX_BUFFER_LENGTH {
            self.flush_numbers(batch);
        }
        if self.samples.len() >= MAX_BUFFER_LENGTH
            || self.hashed_counters.len() >= MAX_HASHED_GROUPS
        {
            self.flush(projector, batch);
        }
    }

    /// Adds `matches` up to the first that needs a counter which is not in use, and returns its position.
    #[inline(never)]
    fn add_common_rows(
        &mut self,
        shapes: &[u32],
        matches: &[RowMatch],
        projector: &Projector<'_>,
    ) -> Option<usize> {
        let (class_counters, counts) = (self.class_counters.as_slice(), self.counts.as_mut_slice());
        matches.iter().position(|found| {
            let row = found.row as usize;
            let counters = &class_counters[projector.get_class(shapes[row])];
            let number = projector.get_number(counters.column, row);
            let (mut index, mut sample_column) = (number.to_index(), counters.sample_column);
            if index >= counters.length {
                match counters.overflow {
                    Overflow::Hashed => return true,
                    Overflow::Counted => {
                        self.numbers.push(number);
                        return false;
                    }
                    Overflow::Sampled => {
                        (index, sample_column) = (counters.length, counters.column)
                    }
                }
            }
            let counter = counters.start + index;
            if counts[counter] == 0 {
                return true;
            }
            counts[counter] += 1;
            if sample_column != 0 {
                (self.samples).push((counter, projector.get_number(sample_column, row)));
            }
            false
        })
    }

    fn add_counters(&mut self, projector: &Projector<'_>) {
        for class in &projector.classes[self.class_counters.len()..] {
            let start = self.counts.len();
            let choice_count = (class.columns.first())
                .and_then(|&column| Some(projector.get_choices(column)?.get_count()));
            let length = match class.columns.len() {
                0 => 1,
                1 if start < MAX_COUNTERS => choice_count.unwrap_or(INTEGER_COUNTERS),
                _ => 0,
            };
            self.class_counters.push(Counters {
                start,
                length,
                column: class.columns.first().map_or(0, |&column| column),
                sample_column: class.sample_column.unwrap_or(0),
                overflow: match self.value_counts {
                    _ if class.has_only_summands => Overflow::Sampled,
                    Some(_) if choice_count.is_none() => Overflow::Counted,
                    _ => Overflow::Hashed,
                },
            });
            self.counts.resize(start + length + 1, 0);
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

    /// Returns the counter.
    #[inline]
    fn increase_counter(&mut self, class: usize, index: usize, count: u64) -> usize {
        let counter = self.class_counters[class].start + index;
        if self.counts[counter] == 0 {
            let numbers = [Decimal::from_integer(index as u64), Decimal::default()];
            (self.used_counters).push((GroupKey { class, numbers }, counter));
        }
        self.counts[counter] += count;
        counter
    }

    /// Returns the row's counter, or `None` if the row is a group of its own.
    fn add_hashed_row(
        &mut self,
        class: usize,
        row: usize,
        projector: &Projector<'_>,
        batch: &mut Batch,
    ) -> Option<usize> {
        let numbers = projector.list_numbers(class, row);
        if projector.classes[class].columns.len() > MAX_GROUP_NUMBERS {
            projector.add_values(class, numbers, &mut batch.values);
            if let Some(column) = projector.classes[class].sample_column {
                add_sketch(
                    &[projector.get_number(column, row)],
                    self.duration_unit,
                    batch,
                );
            }
            batch.add_group(self.min_time, 1);
            return None;
        }
        let mut key = GroupKey {
            class,
            numbers: Default::default(),
        };
        (key.numbers.iter_mut().zip(numbers)).for_each(|(slot, number)| *slot = number);
        let counter = *self.hashed_counters.entry(key).or_insert_with(|| {
            let counter = self.free_counters.pop().unwrap_or_else(|| {
                self.counts.push(0);
                self.counts.len() - 1
            });
            self.used_counters.push((key, counter));
            counter
        });
        self.counts[counter] += 1;
        Some(counter)
    }

    fn flush_numbers(&mut self, batch: &mut Batch) {
        if let Some(value_counts) = self.value_counts.filter(|_| !self.numbers.is_empty()) {
            value_counts.add_numbers(&self.numbers, self.min_time);
            batch.has_counted_matches = true;
            self.numbers.clear();
        }
    }

    /// Moves the groups to `batch`, or to the value counts.
    pub fn flush(&mut self, projector: &Projector<'_>, batch: &mut Batch) {
        self.flush_numbers(batch);
        let samples = self.sort_samples();
        let (mut sample_start, mut texts) = (0, Vec::new());
        for (GroupKey { class, numbers }, counter) in self.used_counters.drain(..) {
            let mut count = std::mem::take(&mut self.counts[counter]);
            let counters = &self.class_counters[class];
            if self.value_counts.is_some()
                && let Some(choices) = projector.get_choices(counters.column)
            {
                let text = choices.get(numbers[0].to_index()).unwrap_or_default();
                if ValueCounts::accepts_text(text) {
                    texts.push((text, count));
                    continue;
                }
            }
            if counters.get_sample_column(numbers[0].to_index()) != 0 {
                let range = std::mem::replace(&mut sample_start, count as usize)..count as usize;
                count = range.len() as u64;
                add_sketch(&samples[range], self.duration_unit, batch);
            }
            projector.add_values(class, numbers.into_iter(), &mut batch.values);
            batch.add_group(self.min_time, count);
        }
        if let Some(value_counts) = self.value_counts.filter(|_| !texts.is_empty()) {
            value_counts.add_texts(&texts, self.min_time);
            batch.has_counted_matches = true;
        }
        // Taking the table keeps the cost of a flush proportional to its groups.
        (self.free_counters).extend(std::mem::take(&mut self.hashed_counters).into_values());
    }

    /// Removes the samples, and returns them in the order of `used_counters`. Each counter with samples then has
    /// their end.
    fn sort_samples(&mut self) -> Vec<Decimal> {
        let mut start = 0;
        for &(key, counter) in &self.used_counters {
            if self.class_counters[key.class].get_sample_column(key.numbers[0].to_index()) != 0 {
                start += std::mem::replace(&mut self.counts[counter], start);
            }
        }
        let mut sorted = vec![Decimal::default(); self.samples.len()];
        for (counter, number) in self.samples.drain(..) {
            sorted[self.counts[counter] as usize] = number;
            self.counts[counter] += 1;
        }
        sorted
    }
}

/// Gives the next group of `batch` the sketch of `samples`. An address is no number.
fn add_sketch(samples: &[Decimal], duration_unit: f64, batch: &mut Batch) {
    let mut values = Vec::with_capacity(samples.len());
    for sample in samples.iter().filter(|sample| !sample.is_address()) {
        let length = sample.to_nanoseconds();
        batch.value_kinds.has_durations |= length.is_some();
        batch.value_kinds.has_numbers |= length.is_none();
        values.push(length.map_or_else(|| sample.to_f64(), |length| length / duration_unit));
    }
    batch.sketches.resize(batch.tuples.len(), None);
    batch
        .sketches
        .push(Some(Sketch::from_values(&values).unwrap_or_default()));
}
