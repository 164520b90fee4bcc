//! What a node keeps to link its tuples: their IDs, and the links that it was sent.

use super::Leaf;
use super::link_state::{LinkSet, MAX_COORDINATOR_IDS, ReservedGraph, ReservedIds};
use insitu_join::links::{
    Link, LinkContext, LinkGraphBuilder, LinkRequest, SortedIds, get_partition,
};
use insitu_model::coverage::GapReason;
use insitu_model::links::IdPresence;
use insitu_model::request::Operation;
use insitu_protocol::tag_struct;
use insitu_query::Micros;
use insitu_query::ids::{Id, KEY_RANK};
use insitu_query::time::Window;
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

    /// Those of `ids` that are in the partition, in ascending order.
    pub fn select_ids(self, ids: &SortedIds) -> Vec<Id> {
        ids.list_partition(self.index, self.count)
    }
}

impl Leaf {
    /// For the events in `window`, on the node's `range`.
    pub fn get_link_context(&self, window: Window, range: Window) -> LinkContext<'_> {
        LinkContext {
            fields: &self.statement.fields.ids,
            fingerprint_seed: self.resources.verifier.get_inventory().fingerprint_seed,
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

    /// Adds one partition of the set `id`, which is for `ids`. A repeated call changes nothing.
    pub fn add_links(
        &self,
        (id, range): (u64, Window),
        ids: Option<&ReservedIds>,
        partition: IdPartition,
        links: Vec<Link>,
    ) -> Result<(), GapReason> {
        let mut sets = self.links.sets.lock();
        let index = (sets.iter()).position(|set| (set.id, set.range) == (id, range));
        let mut set = match index {
            Some(index) => sets.remove(index),
            None => {
                let link_count = match ids.filter(|_| partition.count > 1) {
                    Some(ids) => ids.tuples.id_count.min(ids.max_count) as usize,
                    None => links.len(),
                };
                let is_large = partition.count > 1 && link_count as u64 > MAX_COORDINATOR_IDS;
                let mut abandoned_memory = None;
                if is_large {
                    // A call of an abandoned round may arrive late, and the sets on owners are numbered in order.
                    if sets.iter().any(|set| set.is_large && set.id > id) {
                        return Err(GapReason::Deadline);
                    }
                    let earlier = sets.extract_if(.., |set| set.is_large);
                    abandoned_memory = earlier.filter_map(|set| Some(set.builder?.1)).last();
                    self.drop_selections(|selection| selection.has_large_graph());
                }
                let memory = ids.and_then(|ids| ids.link_memory.lock().take());
                let mut memory =
                    (memory.or(abandoned_memory)).unwrap_or_else(|| self.take_awaited_memory());
                self.add_spare_memory(&mut memory);
                LinkSet {
                    id,
                    range,
                    is_large,
                    missing_partitions: (0..partition.count).collect(),
                    builder: Some((LinkGraphBuilder::default(), memory)),
                    graph: None,
                }
            }
        };
        if set.missing_partitions.remove(&partition.index)
            && let Some((builder, memory)) = &mut set.builder
        {
            builder.add_links(links);
            let byte_count = builder.get_size_bytes();
            // Until the last partition, the rest of the reservation is kept for the others.
            let is_resized =
                set.missing_partitions.is_empty() || byte_count > memory.get_size_bytes();
            if is_resized && !memory.try_resize(byte_count) {
                return Err(GapReason::Budget);
            }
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
    ) -> Result<Arc<ReservedGraph>, GapReason> {
        let mut sets = self.links.sets.lock();
        let set = sets
            .iter_mut()
            .find(|set| (set.id, set.range) == (id, range));
        let set = set.ok_or(GapReason::Failed)?;
        if let Some((builder, memory)) = set.builder.take_if(|_| set.missing_partitions.is_empty())
        {
            set.graph = Some(Arc::new(ReservedGraph {
                links: builder.finish(),
                is_large: set.is_large,
                _memory: memory,
            }));
        }
        set.graph.clone().ok_or(GapReason::Failed)
    }

    /// The links of the set `id` that answer `request`, if this node has that set.
    pub fn find_held_links(&self, id: u64, range: Window, request: &LinkRequest) -> Vec<Link> {
        let graph = self.get_link_graph(id, range);
        graph.map_or(Vec::new(), |graph| graph.links.answer_request(request))
    }

    /// Frees the large lists of IDs and sets of links, which belong to an earlier window or pass.
    pub(super) fn drop_large_links(&self) {
        self.links.sets.lock().retain(|set| !set.is_large);
        self.drop_selections(|selection| selection.has_large_graph() || selection.has_many_ids());
    }

    /// Frees all IDs and links, so that the query can wait for their purpose.
    pub(super) fn drop_all_links(&self) {
        self.links.sets.lock().clear();
        self.links.packs.lock().clear();
        self.links.awaited_memory.lock().take();
        self.links.spare_memory.lock().take();
        self.drop_selections(|it| it.graph.is_some() || it.keyless.get().is_some());
    }
}
