//! A mergeable summary of numbers: their sum, extremes and percentiles.

use serde::{Deserialize, Serialize};

/// A percentile differs from the true value at its rank by at most this fraction.
pub const PERCENTILE_ERROR: f64 = 0.01;
/// The ratio between the bounds of a bin.
const BIN_RATIO: f64 = (1.0 + PERCENTILE_ERROR) / (1.0 - PERCENTILE_ERROR);
/// The bin of 1. Zero has bin 0, and a negative value has the negated bin of its magnitude.
const UNIT_BIN: f64 = 16_384.0;
/// Sums are integers of this many units per 1, so that they do not depend on the order of addition.
const SUM_SCALE: i128 = 1_000_000_000;
/// With more bins in their range, values are cheaper to insert one by one than to count.
const MAX_COUNTERS_PER_VALUE: usize = 16;

/// A histogram with logarithmic bins, as in DDSketch. It holds at least one value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sketch {
    /// Each bin with its count, in ascending order.
    pub bins: Vec<(i16, u64)>,
    pub scaled_sum: i128,
    pub has_fraction: bool,
    pub min: f64,
    pub max: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValueSummary {
    /// The number of events that have a numeric value.
    pub count: u64,
    pub sum: f64,
    pub min: f64,
    pub max: f64,
    pub p50: f64,
    pub p90: f64,
    pub p95: f64,
    pub p99: f64,
}

impl ValueSummary {
    /// Whether the sum, or a part of it, may have reached its limit of about 1.7e29.
    pub fn may_have_saturated(&self) -> bool {
        self.count as f64 * self.max.abs().max(self.min.abs()) >= (i128::MAX / SUM_SCALE) as f64
    }
}

impl Default for Sketch {
    fn default() -> Sketch {
        Sketch {
            bins: Vec::new(),
            scaled_sum: 0,
            has_fraction: false,
            min: f64::INFINITY,
            max: f64::NEG_INFINITY,
        }
    }
}

#[inline(always)]
fn find_bin(value: f64) -> i16 {
    let magnitude = ((value.abs().ln() / BIN_RATIO.ln()).ceil() + UNIT_BIN).max(0.0) as i16;
    if value < 0.0 { -magnitude } else { magnitude }
}

/// `value` in units of 1 / [`SUM_SCALE`].
#[inline(always)]
fn scale_value(value: f64) -> i128 {
    let fraction = i128::from((value.fract() * SUM_SCALE as f64).round() as i64);
    // The conversion to 128 bits is a call, and so is the saturating multiplication.
    match value.abs() < i64::MAX as f64 {
        true => i128::from(value as i64) * SUM_SCALE + fraction,
        false => (value as i128).saturating_mul(SUM_SCALE),
    }
}

/// Sets all but the bins of `sketch` from `values`, and returns the bin of each.
#[multiversion::multiversion(targets("x86_64+avx2"))]
fn summarize_values(values: &[f64], sketch: &mut Sketch) -> Vec<i16> {
    let mut bins = vec![0; values.len()];
    for (bin, &value) in bins.iter_mut().zip(values) {
        *bin = find_bin(value);
    }
    for &value in values {
        sketch.scaled_sum = sketch.scaled_sum.saturating_add(scale_value(value));
        sketch.has_fraction |= value.fract() != 0.0;
        sketch.min = sketch.min.min(value);
        sketch.max = sketch.max.max(value);
    }
    bins
}

impl Sketch {
    /// The same as [`Sketch::add`] of each of `values`, which are finite. `None` if there are none.
    pub fn from_values(values: &[f64]) -> Option<Sketch> {
        let mut sketch = Sketch::default();
        let bins = summarize_values(values, &mut sketch);
        let (&first, &last) = bins.iter().min().zip(bins.iter().max())?;
        let range_length = usize::from(last.abs_diff(first)) + 1;
        if range_length > MAX_COUNTERS_PER_VALUE * bins.len() {
            bins.into_iter().for_each(|bin| sketch.add_to_bin(bin, 1));
            return Some(sketch);
        }
        let mut counts = vec![0; range_length];
        for bin in bins {
            counts[usize::from(bin.abs_diff(first))] += 1;
        }
        let bins = (first..=last).zip(counts).filter(|&(_, count)| count > 0);
        sketch.bins = bins.collect();
        Some(sketch)
    }

    pub fn add(&mut self, value: f64, count: u64) {
        self.add_to_bin(find_bin(value), count);
        let scaled = scale_value(value);
        self.scaled_sum = self
            .scaled_sum
            .saturating_add(scaled.saturating_mul(count.into()));
        self.has_fraction |= value.fract() != 0.0;
        self.min = self.min.min(value);
        self.max = self.max.max(value);
    }

    fn add_to_bin(&mut self, bin: i16, count: u64) {
        match self.bins.binary_search_by_key(&bin, |(bin, _)| *bin) {
            Ok(index) => self.bins[index].1 = self.bins[index].1.saturating_add(count),
            Err(index) => self.bins.insert(index, (bin, count)),
        }
    }

    pub fn merge(&mut self, other: &Sketch) {
        // The stable sort merges the two ascending runs.
        self.bins.extend_from_slice(&other.bins);
        self.bins.sort_by_key(|(bin, _)| *bin);
        self.bins.dedup_by(|next, kept| {
            kept.1 = kept
                .1
                .saturating_add(if next.0 == kept.0 { next.1 } else { 0 });
            next.0 == kept.0
        });
        self.scaled_sum = self.scaled_sum.saturating_add(other.scaled_sum);
        self.has_fraction |= other.has_fraction;
        self.min = self.min.min(other.min);
        self.max = self.max.max(other.max);
    }

    pub fn get_size(&self) -> usize {
        size_of::<Sketch>() + size_of_val(self.bins.as_slice())
    }

    pub fn summarize(&self) -> ValueSummary {
        let count = self
            .bins
            .iter()
            .fold(0, |total: u64, (_, count)| total.saturating_add(*count));
        let get_percentile =
            |percent: u128| self.estimate_value((u128::from(count) * percent).div_ceil(100));
        let fraction = (self.scaled_sum % SUM_SCALE) as f64 / SUM_SCALE as f64;
        ValueSummary {
            count,
            sum: (self.scaled_sum / SUM_SCALE) as f64 + fraction,
            min: self.min,
            max: self.max,
            p50: get_percentile(50),
            p90: get_percentile(90),
            p95: get_percentile(95),
            p99: get_percentile(99),
        }
    }

    /// The value at `rank`, where the smallest value has rank 1.
    fn estimate_value(&self, rank: u128) -> f64 {
        let mut cumulative_count = 0;
        let bin = self.bins.iter().find(|(_, count)| {
            cumulative_count += u128::from(*count);
            cumulative_count >= rank
        });
        let bin = bin.map_or(0, |(bin, _)| *bin);
        let upper_bound = BIN_RATIO.powf(f64::from(bin).abs() - UNIT_BIN);
        // The bin of a small integer holds no other, so that value is known exactly.
        let is_exact =
            !self.has_fraction && upper_bound.floor() - (upper_bound / BIN_RATIO).floor() == 1.0;
        let magnitude = if is_exact {
            upper_bound.floor()
        } else {
            upper_bound * (1.0 - PERCENTILE_ERROR)
        };
        (f64::from(bin.signum()) * magnitude)
            .max(self.min)
            .min(self.max)
    }
}
