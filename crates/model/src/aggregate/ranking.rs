//! The order of groups, and the selections of groups that let an aggregate past its size limit be computed in parts.

use super::sketch::{Sketch, ValueSummary};
use super::{Aggregate, AggregateSpec, Cell, compute_fraction};
use insitu_query::Micros;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// What groups are in descending order of, over all their buckets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SortOrder {
    #[default]
    Count,
    Sum,
    Max,
    P50,
    P90,
    P95,
    P99,
    /// The fraction of the events that pass [`AggregateSpec::share`].
    Share,
}

impl SortOrder {
    /// Sorts before the count. It is the lowest for a group without numbers, and equal for all groups of `Count`.
    pub(super) fn compute_rank<'a>(self, cells: impl Iterator<Item = &'a Cell>) -> f64 {
        let get_rank: fn(ValueSummary) -> f64 = match self {
            SortOrder::Count => return 0.0,
            SortOrder::Share => {
                let counts = cells.map(|cell| (cell.share_count, cell.count));
                let (part, total) =
                    counts.fold((0, 0), |sum, cell| (sum.0 + cell.0, sum.1 + cell.1));
                return compute_fraction(part, total).unwrap_or(f64::NEG_INFINITY);
            }
            SortOrder::Sum => |summary| summary.sum,
            SortOrder::Max => |summary| summary.max,
            SortOrder::P50 => |summary| summary.p50,
            SortOrder::P90 => |summary| summary.p90,
            SortOrder::P95 => |summary| summary.p95,
            SortOrder::P99 => |summary| summary.p99,
        };
        let mut merged: Option<Sketch> = None;
        for sketch in cells.filter_map(|cell| cell.sketch.as_deref()) {
            merged.get_or_insert_default().merge(sketch);
        }
        merged.map_or(f64::NEG_INFINITY, |sketch| get_rank(sketch.summarize()))
    }
}

impl AggregateSpec {
    /// `key` is a cell's. With `top`, its bucket is not hashed, since a group is ranked over all buckets.
    #[inline]
    pub(super) fn is_selected(&self, key: &[u8]) -> bool {
        if self.hash_ranges.is_empty() {
            return true;
        }
        let hash = xxh3_64(&key[self.top.map_or(0, |_| size_of::<Micros>())..]);
        let index = self.hash_ranges.partition_point(|(_, last)| *last < hash);
        (self.hash_ranges.get(index)).is_some_and(|(first, _)| *first <= hash)
    }
}

impl Aggregate {
    /// The hash and the count of each of the `spec.top` first groups, in their order.
    pub fn list_top_counts(&self, spec: &AggregateSpec) -> Vec<(u64, u64)> {
        let groups = self.list_top_groups(spec).into_iter();
        Vec::from_iter(groups.map(|group| (xxh3_64(group.key), group.total as u64)))
    }

    /// Adds `part`, which has other cells, and keeps the `spec.top` first groups of both whatever their size.
    pub fn add_part(&mut self, part: Aggregate, spec: &AggregateSpec) {
        self.cells.extend(part.cells);
        let groups = self.list_top_groups(spec).into_iter();
        let kept = foldhash::HashSet::from_iter(groups.map(|group| group.key.to_vec()));
        self.cells.retain(|key, _| {
            (key.split_first_chunk::<8>()).is_some_and(|(_, group)| kept.contains(group))
        });
        self.measure_size();
    }
}
