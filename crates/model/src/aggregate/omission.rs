//! The most frequent groups from aggregates that leave out their small ones. Each cell knows which omissions it has
//! escaped, so the merged aggregate usually proves its first groups without another round.

use super::rows::split_values;
use super::{Aggregate, AggregateSpec, Cell, SortOrder};
use insitu_query::Micros;
use std::cmp::Reverse;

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
    pub fn list_first_values(&self) -> Vec<Vec<u8>> {
        let groups = (self.cells.keys()).filter_map(|key| key.get(size_of::<Micros>()..));
        let values = groups.filter_map(|group| split_values(group).next()?);
        values.map(<[u8]>::to_vec).collect()
    }

    /// Clears the count error if the `spec.top` first groups have exact counts, and no other can reach them.
    pub fn prove_top_groups(&mut self, spec: &AggregateSpec) {
        let (Some(top @ 1..), SortOrder::Count, None) = (spec.top, spec.sort, spec.step) else {
            return;
        };
        let mut cells = Vec::from_iter(self.cells.values());
        if cells.len() < top as usize {
            return;
        }
        let (_, last, _) =
            cells.select_nth_unstable_by_key(top as usize - 1, |cell| Reverse(cell.count));
        let min_count = last.count;
        let is_settled = |cell: &Cell| match self.count_error.saturating_sub(cell.excluded_error) {
            0 => true,
            error => cell.count.saturating_add(error) < min_count,
        };
        if self.count_error < min_count && cells.into_iter().all(is_settled) {
            self.count_error = 0;
        }
    }
}
