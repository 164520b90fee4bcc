//! Charges the IDs and links that a node keeps to its `link_memory`.

use super::{Leaf, NodeCall};
use crate::agent::admission::Reservation;
use insitu_join::links::{KeylessCollector, KeylessTuples, LinkGraph, SortedIds};
use insitu_model::coverage::GapReason;
use parking_lot::Mutex;

/// The most IDs that a node links for one selection.
const MAX_ID_COUNT: usize = 2_000_000;
/// With one link.
const BYTES_PER_ID: usize = SortedIds::BYTES_PER_ID + LinkGraph::MAX_BYTES_PER_LINK;
/// This many are not charged, so that a broad query cannot make a narrow one fail.
const UNCHARGED_ID_COUNT: usize = 2_048;

/// A part of the budget.
pub(super) struct LinkMemory {
    reservation: Reservation,
    byte_count: usize,
}

/// The tuples without the key of one selection.
pub(crate) struct HeldIds {
    pub tuples: KeylessTuples,
    /// The limit on their IDs, which is lower while other queries hold a part of the budget.
    pub max_count: u64,
    _memory: LinkMemory,
    /// For one link of each ID, until a link set takes it.
    pub(super) link_memory: Mutex<Option<LinkMemory>>,
}

impl LinkMemory {
    /// Returns false, and changes nothing, if the budget has no room for `byte_count`.
    pub fn try_resize(&mut self, byte_count: usize) -> bool {
        let charged_bytes = byte_count.saturating_sub(UNCHARGED_ID_COUNT * BYTES_PER_ID);
        let is_resized = self.reservation.try_resize(charged_bytes as u64);
        if is_resized {
            self.byte_count = byte_count;
        }
        is_resized
    }

    pub fn get_size_bytes(&self) -> usize {
        self.byte_count
    }
}

impl NodeCall {
    /// Waits for the permit to read all pairs of a window.
    pub async fn reserve_link_scan(&self) -> Result<Reservation, GapReason> {
        let budget = &self.session.agent.budgets.link_scans;
        budget.reserve(self.session.get_rank(), 1).await
    }
}

impl Leaf {
    pub(super) fn create_link_memory(&self) -> LinkMemory {
        LinkMemory {
            reservation: self.agent.budgets.link_memory.create_empty_reservation(),
            byte_count: 0,
        }
    }

    /// Keeps the IDs of the at most `tuple_count` tuples that `add_runs` adds, if the budget has room for their links.
    pub(super) fn collect_ids(
        &self,
        tuple_count: u64,
        add_runs: impl FnOnce(&Mutex<KeylessCollector>),
    ) -> HeldIds {
        let mut link_memory = self.create_link_memory();
        // An event with several IDs may have been counted as one tuple.
        let mut max_count = MAX_ID_COUNT.min(2 * tuple_count as usize + UNCHARGED_ID_COUNT);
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
        link_memory.try_resize(id_count * LinkGraph::MAX_BYTES_PER_LINK);
        let mut memory = self.create_link_memory();
        // This fails only if another query has just taken what `link_memory` has released.
        memory.try_resize(id_count * SortedIds::BYTES_PER_ID);
        HeldIds {
            tuples,
            max_count: max_count as u64,
            _memory: memory,
            link_memory: Mutex::new(Some(link_memory)),
        }
    }
}
