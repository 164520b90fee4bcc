//! Counts of matches by time and node, so that one node's absence hides no other node's new lines.

use super::{Counts, floor_time};
use insitu_query::Micros;
use insitu_query::time::Window;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// The start of a bucket, and a node. Without a node, it stands for an unknown set of nodes.
pub type CountKey = (Micros, Option<String>);

#[derive(Default)]
pub struct NodeCounts(pub BTreeMap<CountKey, u64>);

fn get_key_range(window: Window) -> Range<CountKey> {
    (window.since, None)..(window.until, None)
}

/// Whether a request that lacks `lost_nodes` has all the lines that were counted under `node`.
pub fn is_included(node: Option<&String>, lost_nodes: &BTreeSet<String>) -> bool {
    node.map_or(lost_nodes.is_empty(), |node| !lost_nodes.contains(node))
}

impl NodeCounts {
    pub fn add_count(&mut self, key: CountKey, count: u64) {
        *self.0.entry(key).or_default() += count;
    }

    pub fn add_counts(&mut self, other: &NodeCounts) {
        for (key, &count) in &other.0 {
            self.add_count(key.clone(), count);
        }
    }

    /// Removes the counts of the buckets that start in `window` for which `is_obsolete` holds.
    pub fn remove_counts(&mut self, window: Window, is_obsolete: impl Fn(&CountKey) -> bool) {
        (self
            .0
            .extract_if(get_key_range(window), |key, _| is_obsolete(key)))
        .for_each(drop);
    }

    /// The counts of the buckets that start in `window`.
    pub fn list_counts(&self, window: Window) -> impl Iterator<Item = (&CountKey, &u64)> {
        self.0.range(get_key_range(window))
    }

    /// Whether a `step` of `window` has lost matches, by `counts`, which are of all nodes but `lost_nodes`.
    pub fn has_lower_count(
        &self,
        window: Window,
        step: Micros,
        counts: &Counts,
        lost_nodes: &BTreeSet<String>,
    ) -> bool {
        let mut known_counts = Counts::new();
        for ((bucket, node), count) in self.list_counts(window) {
            let is_included = is_included(node.as_ref(), lost_nodes);
            *known_counts.entry(floor_time(*bucket, step)).or_default() +=
                count * u64::from(is_included);
        }
        (known_counts.iter())
            .any(|(bucket, known_count)| counts.get(bucket).unwrap_or(&0) < known_count)
    }

    /// Whether `count`, which is of all nodes but `lost_nodes`, shows that `window` has changed.
    pub fn has_changed(&self, window: Window, count: u64, lost_nodes: &BTreeSet<String>) -> bool {
        let (mut min_count, mut max_count) = (0, 0);
        for ((_, node), &known_count) in self.0.range(get_key_range(window)) {
            let is_included = is_included(node.as_ref(), lost_nodes);
            min_count += known_count * u64::from(is_included);
            max_count += known_count * u64::from(is_included || node.is_none());
        }
        !(min_count..=max_count).contains(&count)
    }
}
