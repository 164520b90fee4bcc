//! What a node keeps to link its tuples: their IDs, the links that it was sent, and its own links for owners.

use super::Leaf;
use crate::protocol::tag_struct;
use bytes::Bytes;
use insitu_join::links::{
    Link, LinkContext, LinkGraph, MAX_LINK_COUNT, get_partition, pack_partitions,
};
use insitu_model::coverage::GapReason;
use insitu_model::links::IdPresence;
use insitu_model::request::Operation;
use insitu_query::Micros;
use insitu_query::ids::{Id, KEY_RANK, Rank};
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;

/// The coordinator uses only those of its last two passes, and the third allows for a call that arrives late.
const MAX_LINK_SETS: usize = 3;

/// One of `count` hash ranges of IDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct IdPartition {
    pub index: u32,
    pub count: u32,
}
tag_struct!(IdPartition { 1: index, 2: count });

impl IdPartition {
    pub const ALL: IdPartition = IdPartition { index: 0, count: 1 };
    const MAX_COUNT: u32 = 1 << 12;

    pub fn is_valid(self) -> bool {
        self.index < self.count && self.count <= IdPartition::MAX_COUNT
    }

    pub fn contains(self, id: Id) -> bool {
        get_partition(id, self.count) == self.index
    }

    /// Those of `ids`, which ascend, that are in the partition.
    pub fn select_ids(self, mut ids: &[Id]) -> Vec<Id> {
        let mut selected = Vec::new();
        while let Some(&Id { rank, .. }) = ids.first() {
            let find_start = |index| {
                ids.partition_point(|&id| id.rank == rank && get_partition(id, self.count) < index)
            };
            selected.extend(&ids[find_start(self.index)..find_start(self.index + 1)]);
            ids = &ids[find_start(self.count)..];
        }
        selected
    }
}

#[derive(Default)]
pub(crate) struct LinkState {
    /// Oldest first.
    sets: Mutex<Vec<LinkSet>>,
    /// The owners' pulls wait here, and not on a thread each, while the first one packs the links.
    pub packing: tokio::sync::Mutex<()>,
    packs: Mutex<Vec<LinkPacks>>,
}

/// This node's links of one rank.
struct LinkPacks {
    rank: Rank,
    /// The window and the range that they were read for.
    windows: [Window; 2],
    /// By partition.
    encoded: Vec<Bytes>,
}

/// The links of one selection's IDs.
struct LinkSet {
    id: u64,
    range: Window,
    partition_count: u32,
    /// By index, until `graph` takes them.
    partitions: BTreeMap<u32, Vec<Link>>,
    graph: Option<Arc<LinkGraph>>,
}

impl Leaf {
    /// For the events in `window`, on the node's `range`.
    pub fn get_link_context(&self, window: Window, range: Window) -> LinkContext<'_> {
        LinkContext {
            fields: &self.statement.fields.ids,
            fingerprint_seed: self.agent.verifier.get_inventory().fingerprint_seed,
            margin: match self.request.operation {
                Operation::Trace { .. } => Micros::MAX,
                _ => self.request.options.margin,
            },
            window,
            frontier: range.since,
        }
    }

    /// The primary IDs of timelines, and the pairs that may link them. Only a store call may use it.
    pub(super) fn get_id_presence(&self, range: Window) -> IdPresence {
        if !matches!(
            self.request.operation,
            Operation::Traces { .. } | Operation::Trace { .. }
        ) {
            return IdPresence::default();
        }
        let snapshot = self.get_snapshot();
        let window = self.get_timeline_window();
        let around =
            snapshot.get_id_presence(self.get_link_context(window, range).get_pair_window());
        // A chain of `--link` fields may pass through an ID that is primary only in the margin.
        if !self.statement.fields.ids.is_default() {
            return around;
        }
        // Most nodes have only keys, which saves the second call.
        let primary_ranks = match around.primary_ranks & !(1 << KEY_RANK) {
            0 => 0,
            _ => {
                snapshot
                    .get_id_presence(window.intersect(range))
                    .primary_ranks
            }
        };
        IdPresence {
            primary_ranks: primary_ranks | around.primary_ranks & 1 << KEY_RANK,
            ..around
        }
    }

    /// Adds one partition of the set `id`. A repeated call changes nothing.
    pub fn add_links(
        &self,
        id: u64,
        range: Window,
        partition: IdPartition,
        links: Vec<Link>,
    ) -> Result<(), GapReason> {
        let mut sets = self.links.sets.lock();
        let index = sets
            .iter()
            .position(|set| (set.id, set.range) == (id, range));
        let mut set = index.map_or_else(
            || LinkSet {
                id,
                range,
                partition_count: partition.count,
                partitions: BTreeMap::new(),
                graph: None,
            },
            |index| sets.remove(index),
        );
        let link_count = links.len() + set.partitions.values().map(Vec::len).sum::<usize>();
        if link_count > MAX_LINK_COUNT {
            return Err(GapReason::Budget);
        }
        if set.graph.is_none() {
            set.partitions.insert(partition.index, links);
        }
        if sets.len() == MAX_LINK_SETS {
            sets.remove(0);
        }
        sets.push(set);
        Ok(())
    }

    /// Fails unless all partitions of the set `id` have arrived.
    pub(super) fn get_link_graph(
        &self,
        id: u64,
        range: Window,
    ) -> Result<Arc<LinkGraph>, GapReason> {
        let mut sets = self.links.sets.lock();
        let set = sets
            .iter_mut()
            .find(|set| (set.id, set.range) == (id, range));
        let set = set.ok_or(GapReason::Failed)?;
        if set.partitions.len() == set.partition_count as usize {
            let mut graph = LinkGraph::default();
            graph.add_links(std::mem::take(&mut set.partitions).into_values().flatten());
            set.graph = Some(Arc::new(graph));
        }
        set.graph.clone().ok_or(GapReason::Failed)
    }

    /// The encoded links of this node's children of `rank` in `partition`. One read serves all partitions.
    pub fn read_link_pack(
        &self,
        rank: Rank,
        window: Window,
        range: Window,
        partition: IdPartition,
    ) -> Result<Bytes, GapReason> {
        let mut packs = self.links.packs.lock();
        packs.retain(|known| {
            known.windows == [window, range] && known.encoded.len() == partition.count as usize
        });
        if let Some(known) = packs.iter().find(|known| known.rank == rank) {
            return Ok(known.encoded[partition.index as usize].clone());
        }
        let context = self.get_link_context(window, range);
        let encoded = pack_partitions(&*self.get_snapshot(), context, rank, partition.count);
        let encoded = Vec::from_iter(
            encoded
                .map_err(|_| GapReason::Budget)?
                .into_iter()
                .map(Bytes::from),
        );
        self.check_cancellation()?;
        let pack = encoded[partition.index as usize].clone();
        packs.push(LinkPacks {
            rank,
            windows: [window, range],
            encoded,
        });
        Ok(pack)
    }
}
