//! Charges the IDs and links that a node keeps to its memory pool.

use super::link_state::{
    BYTES_PER_ID, LinkMemory, ReservedIds, UNCHARGED_ID_COUNT, get_charged_bytes,
};
use super::{Leaf, NodeCall, SelectionKey};
use insitu_join::links::{KeylessCollector, LinkGraph, SortedIds};
use insitu_memory::{Purpose, Reservation};
use insitu_model::coverage::GapReason;
use parking_lot::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::timeout;

/// The most IDs that a node links for one selection.
const MAX_ID_COUNT: usize = 2_000_000;
/// The most that a read of all pairs of a window takes.
const LINK_SCAN_BYTES: u64 = 45_000_000;
/// Two queries may each hold the memory of a node that the other waits for. After this, a query takes what is left.
const LINK_MEMORY_TIMEOUT: Duration = Duration::from_secs(15);

/// The limit on the IDs of `tuple_count` tuples. An event with several IDs may have been counted as one tuple.
fn get_max_id_count(tuple_count: u64) -> usize {
    MAX_ID_COUNT.min(2 * tuple_count as usize + UNCHARGED_ID_COUNT)
}

impl NodeCall {
    /// Waits for other queries to free the memory that the IDs of the selection `key` may need.
    pub async fn wait_for_link_memory(&self, key: SelectionKey) {
        if let Some(selection) = self.session.leaf.find_latest_selection(key)
            && selection.keyless.get().is_none()
        {
            let reserve = || self.reserve_link_memory(selection.tuple_count);
            selection.memory_wait.get_or_init(reserve).await;
        }
    }

    async fn reserve_link_memory(&self, tuple_count: u64) {
        let leaf = &self.session.leaf;
        let budget = self.session.resources.get_budget(Purpose::Links);
        let byte_count = get_charged_bytes(get_max_id_count(tuple_count) * BYTES_PER_ID);
        let mut reservation = budget.try_reserve(byte_count);
        if reservation.is_none() {
            leaf.drop_large_links();
            drop(leaf.links.awaited_memory.lock().take());
            // What this query still holds for earlier windows is not freed by waiting.
            let query_bytes = leaf.links.query_bytes.load(Relaxed);
            let byte_count = byte_count.min(budget.get_capacity().saturating_sub(query_bytes));
            let reserve = budget.reserve(self.session.get_rank(), byte_count);
            reservation = (timeout(LINK_MEMORY_TIMEOUT, reserve).await.ok()).and_then(Result::ok);
        }
        *leaf.links.awaited_memory.lock() = reservation;
    }

    /// Waits for the memory to read all pairs of a window.
    pub async fn reserve_link_scan(&self) -> Result<Reservation, GapReason> {
        let budget = self.session.resources.get_budget(Purpose::LinkScan);
        Ok((budget.reserve_at_most(self.session.get_rank(), LINK_SCAN_BYTES)).await?)
    }
}

impl Leaf {
    pub(super) fn create_link_memory(&self) -> LinkMemory {
        LinkMemory {
            reservation: self
                .resources
                .get_budget(Purpose::Links)
                .create_empty_reservation(),
            byte_count: 0,
            query_bytes: self.links.query_bytes.clone(),
        }
    }

    /// Keeps the IDs of the at most `tuple_count` tuples that `add_runs` adds, if the budget has room for their links.
    pub(super) fn collect_ids(
        &self,
        tuple_count: u64,
        add_runs: impl FnOnce(&Mutex<KeylessCollector>),
    ) -> ReservedIds {
        let mut link_memory = self.create_link_memory();
        if let Some(reservation) = self.links.awaited_memory.lock().take() {
            link_memory.reservation = reservation;
        }
        let mut max_count = get_max_id_count(tuple_count);
        if !link_memory.try_resize(max_count * BYTES_PER_ID) {
            self.drop_large_links();
        }
        while !link_memory.try_resize(max_count * BYTES_PER_ID) {
            max_count = (max_count / 4 * 3).max(UNCHARGED_ID_COUNT);
        }
        let collector = Mutex::new(KeylessCollector::new(max_count));
        add_runs(&collector);
        let tuples = collector.into_inner().finish();
        let id_count = tuples.ids.as_ref().map_or(0, |_| tuples.id_count as usize);
        let id_bytes = id_count * SortedIds::BYTES_PER_ID;
        let mut memory = self.create_link_memory();
        memory.reservation = (link_memory.reservation).split_off(get_charged_bytes(id_bytes));
        memory.set_size(id_bytes);
        link_memory.try_resize(id_count * LinkGraph::MAX_BYTES_PER_LINK);
        ReservedIds {
            tuples,
            max_count: max_count as u64,
            _memory: memory,
            link_memory: Mutex::new(Some(link_memory)),
        }
    }
}
