//! The IDs and links that a node keeps for one query, with their memory.

use bytes::Bytes;
use insitu_join::links::KeylessTuples;
use insitu_join::links::{LinkGraph, LinkGraphBuilder, PartitionLinks, SortedIds};
use insitu_memory::Reservation;
use insitu_query::ids::Rank;
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;

/// With one link.
pub(crate) const BYTES_PER_ID: usize = SortedIds::BYTES_PER_ID + LinkGraph::MAX_BYTES_PER_LINK;
/// This many are not charged, so that a broad query cannot make a narrow one fail.
pub(super) const UNCHARGED_ID_COUNT: usize = 2_048;
/// The most IDs that a node links for one selection.
pub(crate) const MAX_NODE_IDS: usize = 2_000_000;
/// Up to this many IDs without the key, the coordinator links them all, and a later pass may rely on the node having
/// those links. The links of more IDs are *large*: only the latest pass uses them.
pub(crate) const MAX_COORDINATOR_IDS: u64 = 250_000;

#[derive(Default)]
pub(crate) struct LinkState {
    /// Oldest first.
    pub(super) sets: Mutex<Vec<LinkSet>>,
    /// The owners' pulls wait here, and not on a thread each, while the first one packs the links.
    pub(super) packing: tokio::sync::Mutex<()>,
    pub(super) packs: Mutex<Vec<LinkPacks>>,
    pub(super) filters: Mutex<ArrivedFilters>,
    /// Wakes the pull that waits for the other `filters`.
    pub(super) has_new_filter: tokio::sync::Notify,
    /// For the next list of IDs, or set of links without one.
    pub(super) awaited_memory: Mutex<Option<Reservation>>,
    /// For the next read of packs or set of links, after this node has refused an owner's call.
    pub(super) spare_memory: Mutex<Option<Reservation>>,
    /// The pulls of earlier calls belong to a round on owners that the coordinator has abandoned.
    pub(super) min_call_number: AtomicU32,
}

/// This node's links of one rank.
pub(super) struct LinkPacks {
    pub(super) rank: Rank,
    /// The window and the range that they were read for.
    pub(super) windows: [Window; 2],
    /// By partition.
    pub(super) packs: Vec<Option<LinkPack>>,
    pub(super) memory: LinkMemory,
}

/// The links of one partition.
#[derive(Clone)]
pub(super) struct LinkPack {
    /// Of the filter that their children have passed, if any.
    pub(super) filter_hash: Option<u64>,
    pub(super) links: Arc<PartitionLinks>,
}

/// The filters that the owners of the latest call have sent.
#[derive(Default)]
pub(super) struct ArrivedFilters {
    /// The call's number, and the rank of the children.
    pub(super) call: (u32, Rank),
    /// By partition. `None` once a read has taken it.
    pub(super) by_partition: BTreeMap<u32, Option<Bytes>>,
}

/// The links of one selection's IDs.
pub(super) struct LinkSet {
    pub(super) id: u64,
    pub(super) range: Window,
    pub(super) is_large: bool,
    pub(super) missing_partitions: BTreeSet<u32>,
    /// Until all partitions have arrived.
    pub(super) builder: Option<(LinkGraphBuilder, LinkMemory)>,
    pub(super) graph: Option<Arc<ReservedGraph>>,
}

pub(super) struct ReservedGraph {
    pub(super) links: LinkGraph,
    pub(super) is_large: bool,
    pub(super) _memory: LinkMemory,
}

/// A part of the budget.
pub(super) struct LinkMemory {
    pub(super) reservation: Reservation,
    pub(super) byte_count: usize,
    pub(super) query_id: u64,
}

/// The tuples without the key of one selection.
pub(crate) struct ReservedIds {
    pub tuples: KeylessTuples,
    /// The limit on their IDs, which is lower while other queries hold a part of the budget.
    pub max_count: u64,
    pub(super) _memory: LinkMemory,
    /// For one link of each ID, until a link set takes it.
    pub(super) link_memory: Mutex<Option<LinkMemory>>,
}

pub(super) fn get_charged_bytes(byte_count: usize) -> u64 {
    byte_count.saturating_sub(UNCHARGED_ID_COUNT * BYTES_PER_ID) as u64
}

impl LinkMemory {
    /// Returns false, and changes nothing, if the budget has no room for `byte_count`.
    pub fn try_resize(&mut self, byte_count: usize) -> bool {
        let is_resized = self
            .reservation
            .try_resize_borrowing(get_charged_bytes(byte_count));
        if is_resized {
            self.byte_count = byte_count;
        }
        self.update_holder();
        is_resized
    }

    /// Call after each change of the reservation. A query that is charged nothing blocks no other.
    pub fn update_holder(&mut self) {
        let is_charged = self.reservation.get_amount() > 0;
        (self.reservation).set_holder(is_charged.then_some(self.query_id));
    }

    pub fn get_size_bytes(&self) -> usize {
        self.byte_count
    }
}
