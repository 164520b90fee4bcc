//! A sample of traces by their fingerprints, which is the same on every node.

use crate::record::Estimate;

/// Partitions use a fingerprint's high bits and hash tables its low bits, so the sample is chosen by those between.
const FIRST_BIT: u32 = 24;
/// Fewer matches give no estimate.
const MIN_MATCH_COUNT: u64 = 100;
/// The standard normal quantile of a two-sided 95% interval.
const Z_SCORE: f64 = 1.96;

/// One in `1 << bits` traces. A smaller sample is a subset of a larger one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TraceSample {
    pub bits: u8,
}

impl TraceSample {
    /// The sample whose rows the index stores together.
    pub const STORED: TraceSample = TraceSample { bits: 8 };
    pub const MAX_BITS: u8 = 24;

    #[inline]
    pub fn contains(self, fingerprint: u64) -> bool {
        (fingerprint >> FIRST_BIT).trailing_zeros() >= u32::from(self.bits)
    }

    /// A bijection under which the fingerprints of each sample come before all others.
    #[inline]
    pub fn get_sort_key(fingerprint: u64) -> u64 {
        fingerprint.rotate_right(FIRST_BIT).reverse_bits()
    }

    /// The inverse of [`Self::get_sort_key`].
    pub fn get_fingerprint(sort_key: u64) -> u64 {
        sort_key.reverse_bits().rotate_left(FIRST_BIT)
    }

    /// The number of all matches, if the sample has `match_count`.
    ///
    /// Each trace is in the sample independently, whatever its size, so `match_count` is binomial. The bounds are the
    /// totals from whose mean it is [`Z_SCORE`] standard deviations away.
    pub fn estimate_count(self, match_count: u64) -> Option<Estimate> {
        let factor = f64::from(self.bits).exp2();
        let count = match_count as f64;
        let shift = Z_SCORE * Z_SCORE * (1.0 - 1.0 / factor) / 2.0;
        let radius = (shift * (2.0 * count + shift)).sqrt();
        (match_count >= MIN_MATCH_COUNT).then_some(Estimate {
            value: (count * factor) as u64,
            low: ((count + shift - radius) * factor).floor() as u64,
            high: ((count + shift + radius) * factor).ceil() as u64,
        })
    }
}
