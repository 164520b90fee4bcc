//! The counts of a field's values, kept for a round that asks for some of them.

use crate::query::aggregates::value_counts::ValueCounts;
use insitu_memory::{MemoryPool, Purpose, Reservation};
use insitu_model::aggregate::{Aggregate, GroupBy};
use insitu_query::time::Window;

/// What a snapshot keeps of its last count of a field's values. A query counts those of one filter only.
pub struct LastCount {
    pub window: Window,
    pub by: GroupBy,
    pub values: ValueCounts,
    /// The groups of absent values and of arrays.
    pub others: Aggregate,
    /// Present while the snapshot keeps it.
    pub reservation: Option<Reservation>,
}

impl LastCount {
    /// Whether there is memory to keep the count. A query holds its snapshot while it waits for other nodes, so it does
    /// not wait for that memory, and counts again instead.
    pub fn reserve_memory(&mut self) -> bool {
        let size_bytes = self.values.get_size() + self.others.get_size_bytes();
        let budget = MemoryPool::get_process_pool().get_budget(Purpose::Retained);
        let reservation =
            (self.reservation).get_or_insert_with(|| budget.create_empty_reservation());
        reservation.try_resize(size_bytes as u64)
    }
}
