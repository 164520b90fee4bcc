//! Counts over a time range that is not known in advance.

use insitu_query::Micros;
use insitu_query::time::{SECOND, Window};
use serde::{Deserialize, Serialize};

/// The limit on the buckets from the first to the last one with a count.
const MAX_BUCKETS: i64 = 32;

/// Its buckets are the shortest of a power of two of seconds that cover its times, so the order of additions and
/// merges does not matter.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    /// A bucket is 2 to this power seconds long.
    pub exponent: u8,
    /// The number of each bucket since the Unix epoch and its count, in ascending order.
    pub buckets: Vec<(i64, u64)>,
}

/// The smallest exponent of at least `min_exponent` whose buckets cover `first_second..=last_second`.
fn find_exponent(min_exponent: u8, first_second: i64, last_second: i64) -> u8 {
    let is_sufficient =
        |exponent: &u8| (last_second >> exponent) - (first_second >> exponent) < MAX_BUCKETS;
    (min_exponent..i64::BITS as u8)
        .find(is_sufficient)
        .unwrap_or(min_exponent)
}

/// The exponent of the shortest buckets that cover `window`.
pub fn find_window_exponent(window: Window) -> u8 {
    let [first_second, last_second] =
        [window.since, window.until - 1].map(|time| time.div_euclid(SECOND));
    find_exponent(0, first_second, last_second)
}

impl Histogram {
    #[inline]
    pub fn add(&mut self, time: Micros) {
        self.add_count(time.div_euclid(SECOND), 1);
    }

    /// Adds `count` events to the bucket of `second`.
    #[inline]
    pub fn add_count(&mut self, second: i64, count: u64) {
        match self.buckets.last_mut() {
            Some((number, sum)) if *number == second >> self.exponent => *sum += count,
            _ => self.add_to_other_bucket(second, count),
        }
    }

    fn add_to_other_bucket(&mut self, second: i64, count: u64) {
        let number = second >> self.exponent;
        match (self.buckets).binary_search_by_key(&number, |(number, _)| *number) {
            Ok(index) => self.buckets[index].1 += count,
            Err(index) => {
                // A query may hold 200,000 histograms, so their vectors neither start with room for four nor double.
                if self.buckets.len() == self.buckets.capacity() {
                    self.buckets.reserve_exact(self.buckets.len().clamp(1, 4));
                }
                self.buckets.insert(index, (number, count));
                let [first, last] =
                    [0, self.buckets.len() - 1].map(|index| self.buckets[index].0 << self.exponent);
                self.coarsen(find_exponent(self.exponent, first, last));
            }
        }
    }

    fn coarsen(&mut self, exponent: u8) {
        if exponent <= self.exponent {
            return;
        }
        for (number, _) in &mut self.buckets {
            *number >>= exponent - self.exponent;
        }
        self.buckets.dedup_by(|next, kept| {
            let is_same = next.0 == kept.0;
            kept.1 += if is_same { next.1 } else { 0 };
            is_same
        });
        self.exponent = exponent;
    }

    pub fn merge(&mut self, other: &Histogram) {
        self.coarsen(other.exponent);
        for &(number, count) in &other.buckets {
            self.add_count(number << other.exponent, count);
        }
    }

    /// The counts in the buckets of `window`, which contains all times. Histograms get equal buckets for one `window`, and
    /// one `min_exponent` that none of theirs exceeds.
    pub fn build_series(&self, window: Window, min_exponent: u8) -> Series {
        let first_second = window.since.div_euclid(SECOND);
        let last_second = (window.until - 1).div_euclid(SECOND);
        let exponent = find_exponent(self.exponent.max(min_exponent), first_second, last_second);
        let first_number = first_second >> exponent;
        let mut counts = vec![0; ((last_second >> exponent) - first_number + 1) as usize];
        for (number, count) in &self.buckets {
            let index = (number >> (exponent - self.exponent)) - first_number;
            if let Some(sum) = counts.get_mut(index as usize) {
                *sum += count;
            }
        }
        Series {
            start: (first_number << exponent).saturating_mul(SECOND),
            step: SECOND << exponent,
            counts,
        }
    }
}

/// The counts of consecutive buckets.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Series {
    pub start: Micros,
    pub step: Micros,
    pub counts: Vec<u64>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_histogram_has_little_spare_capacity() {
        let mut histogram = Histogram::default();
        (0..1_000).for_each(|second| histogram.add(second * SECOND));
        assert!(histogram.buckets.capacity() <= MAX_BUCKETS as usize + 4);
    }

    #[test]
    fn merged_parts_equal_the_whole() {
        let times = Vec::from_iter((0..500).map(|index| (index * index - 900) * SECOND));
        let mut whole = Histogram::default();
        times.iter().for_each(|&time| whole.add(time));
        let mut merged = Histogram::default();
        for times in times.chunks(7).rev() {
            let mut part = Histogram::default();
            times.iter().for_each(|&time| part.add(time));
            merged.merge(&part);
        }
        assert_eq!(merged, whole);
        let series = whole.build_series(
            Window {
                since: times[0],
                until: times[499] + 1,
            },
            0,
        );
        for (index, &count) in (0..).zip(&series.counts) {
            let is_inside = |time: &&Micros| (**time - series.start) / series.step == index;
            assert_eq!(times.iter().filter(is_inside).count() as u64, count);
        }
        assert_eq!(series.counts.iter().sum::<u64>(), 500);
    }
}
