//! Order statistics, and their units.

use std::fmt;
use std::time::Duration;

/// Sorted values. An infinite one stands for a failed query.
#[derive(Clone, Debug, Default)]
pub struct Sample(Vec<f64>);

impl FromIterator<f64> for Sample {
    fn from_iter<Values: IntoIterator<Item = f64>>(values: Values) -> Sample {
        let mut values: Vec<f64> = values.into_iter().collect();
        values.sort_by(f64::total_cmp);
        Sample(values)
    }
}

impl Sample {
    /// The nearest-rank percentile, or NaN if the sample is empty.
    pub fn get_percentile(&self, percent: usize) -> f64 {
        let rank = (percent * self.0.len()).div_ceil(100).max(1);
        self.0.get(rank - 1).copied().unwrap_or(f64::NAN)
    }

    pub fn get_median(&self) -> f64 {
        self.get_percentile(50)
    }

    pub fn get_max(&self) -> f64 {
        self.get_percentile(100)
    }

    /// For a sample in milliseconds.
    pub fn format_latencies(&self) -> String {
        format!(
            "p50 {:.2} ms, p90 {:.2} ms, p99 {:.2} ms, max {:.2} ms",
            self.get_median(),
            self.get_percentile(90),
            self.get_percentile(99),
            self.get_max()
        )
    }
}

/// The median, then the range.
impl fmt::Display for Sample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let median = self.get_median();
        let digits = usize::from(median < 100.0) + usize::from(median < 10.0);
        formatter.pad(&format!(
            "{median:.digits$} ({:.digits$}-{:.digits$})",
            self.get_percentile(0),
            self.get_max()
        ))
    }
}

pub fn to_milliseconds(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1e3
}

pub fn format_bytes(byte_count: f64) -> String {
    match byte_count {
        1e9.. => format!("{:.2} GB", byte_count / 1e9),
        1e6.. => format!("{:.2} MB", byte_count / 1e6),
        _ => format!("{:.1} KB", byte_count / 1e3),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let sample: Sample = (1..=200).rev().map(f64::from).collect();
        assert_eq!(
            [0, 50, 99, 100].map(|percent| sample.get_percentile(percent)),
            [1.0, 100.0, 198.0, 200.0]
        );
        assert!(Sample::default().get_median().is_nan());
    }

    #[test]
    fn two_failures_in_a_hundred_make_p99_infinite() {
        let sample: Sample = (0..100)
            .map(|index| if index < 2 { f64::INFINITY } else { 1.0 })
            .collect();
        assert_eq!(
            (sample.get_median(), sample.get_percentile(99)),
            (1.0, f64::INFINITY)
        );
    }
}
