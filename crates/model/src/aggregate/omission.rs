//! The most frequent groups from aggregates that leave out their small ones. Each cell knows which omissions it has
//! escaped, so the merged aggregate usually proves its first groups without another round.

use super::rows::split_values;
use super::{Aggregate, AggregateSpec, SortOrder};
use insitu_query::Micros;
use std::cmp::Reverse;
use xxhash_rust::xxh3::xxh3_64;

/// The groups of a capped aggregate that may be among its first.
#[derive(Default)]
pub struct Contenders {
    /// For [`AggregateSpec::hash_ranges`] and [`AggregateSpec::selected_values`].
    pub hash_ranges: Vec<(u64, u64)>,
    pub values: Vec<Box<[u8]>>,
    /// Otherwise the aggregate has the right rows already.
    pub has_inexact_count: bool,
}

impl Aggregate {
    /// Notes that groups of up to `max_count` events were left out, and that none of those has a cell.
    pub fn record_omission(&mut self, max_count: u64) {
        self.count_error += max_count;
        for cell in self.cells.values_mut() {
            cell.excluded_error += max_count;
        }
    }

    /// Whether [`Self::record_omission`] has caused some of the count error.
    pub fn has_omissions(&self) -> bool {
        self.cells.values().any(|cell| cell.excluded_error > 0)
    }

    /// The value of the first field in each cell that has one.
    pub fn list_first_values(&self) -> Vec<Box<[u8]>> {
        let groups = (self.cells.keys()).filter_map(|key| key.get(size_of::<Micros>()..));
        let values = groups.filter_map(|group| split_values(group).next()?);
        values.map(Box::from).collect()
    }

    /// The count of the last of the `spec.top` first groups, if no group without a cell can reach it.
    fn find_min_top_count(&self, spec: &AggregateSpec) -> Option<u64> {
        let (Some(top @ 1..), SortOrder::Count, None) = (spec.top, spec.sort, spec.step) else {
            return None;
        };
        let mut counts = Vec::from_iter(self.cells.values().map(|cell| Reverse(cell.count)));
        let index = Some(top as usize - 1).filter(|&index| index < counts.len())?;
        Some(counts.select_nth_unstable(index).1.0).filter(|&count| count > self.count_error)
    }

    /// The groups that may be among the `spec.top` first. `None` if one without a cell may be.
    pub fn find_contenders(&self, spec: &AggregateSpec) -> Option<Contenders> {
        let min_count = self.find_min_top_count(spec)?;
        let mut contenders = Contenders::default();
        for (key, cell) in &self.cells {
            let error = self.count_error.saturating_sub(cell.excluded_error);
            if cell.count.saturating_add(error) >= min_count {
                let group = key.get(size_of::<Micros>()..)?;
                contenders.has_inexact_count |= error > 0;
                contenders
                    .hash_ranges
                    .push((xxh3_64(group), xxh3_64(group)));
                (contenders.values).extend(split_values(group).next().flatten().map(Box::from));
            }
        }
        contenders.hash_ranges.sort_unstable();
        Some(contenders)
    }

    /// Removes the cells that `spec.hash_ranges` does not select.
    pub fn retain_selected(&mut self, spec: &AggregateSpec) {
        self.cells.retain(|key, _| spec.is_selected(key));
        self.measure_size();
    }
}
