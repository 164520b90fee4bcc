//! The times of one query's repetitions, by tool.

use crate::statistics::Sample;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Timings(BTreeMap<String, Vec<f64>>);

impl Timings {
    pub fn add_time(&mut self, tool: &str, elapsed_ms: f64) {
        self.0.entry(tool.to_owned()).or_default().push(elapsed_ms);
    }

    /// Removes the times of `tool`, and returns them without the first, which is the warm-up.
    pub fn take_sample(&mut self, tool: &str) -> Sample {
        self.0.remove(tool).into_iter().flatten().skip(1).collect()
    }

    /// The samples of the remaining tools.
    pub fn into_samples(mut self) -> Vec<(String, Sample)> {
        let tools = Vec::from_iter(self.0.keys().cloned());
        let take_entry = |tool: String| {
            let sample = self.take_sample(&tool);
            (tool, sample)
        };
        tools.into_iter().map(take_entry).collect()
    }
}
