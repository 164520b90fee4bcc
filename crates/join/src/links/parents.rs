//! Finds the links from a set of IDs to their traces, in one round for each rank.

use super::{LinkGraph, LinkReply, LinkRequest};
use insitu_query::ids::{Id, KEY_RANK, RankMask};

/// Asks for the last field first, so that each round has all IDs of its rank.
pub struct ParentSearch {
    child_ranks: RankMask,
    /// The IDs whose parents are not requested yet.
    pending_ids: Vec<Id>,
    graph: LinkGraph,
}

impl ParentSearch {
    /// `child_ranks` are those of which any node has pairs.
    pub fn new(ids: Vec<Id>, child_ranks: RankMask) -> ParentSearch {
        ParentSearch {
            child_ranks: child_ranks & !(1 << KEY_RANK),
            pending_ids: ids,
            graph: LinkGraph::default(),
        }
    }

    /// `None` once all links are known. Pass the reply to [`Self::add_reply`] before the next call.
    pub fn take_request(&mut self) -> Option<LinkRequest> {
        let ids = &mut self.pending_ids;
        ids.retain(|id| self.child_ranks >> id.rank & 1 == 1);
        ids.sort_unstable();
        ids.dedup();
        let rank = ids.last()?.rank;
        self.child_ranks &= (1 << rank) - 1;
        let children = ids.drain(ids.partition_point(|id| id.rank < rank)..);
        Some(LinkRequest::Parents {
            rank,
            children: children.map(|id| id.fingerprint).collect(),
        })
    }

    /// Adds the merged reply of the nodes.
    pub fn add_reply(&mut self, reply: LinkReply) {
        let parents = reply.links.iter().map(|link| link.parent);
        (self.pending_ids).extend(parents.filter(|id| id.rank != KEY_RANK));
        self.graph.add_links(reply.links);
    }

    /// Gives up the search for the parents of `id`, unless another ID leads to it.
    pub fn remove_id(&mut self, id: Id) {
        if let Some(index) = self.pending_ids.iter().position(|pending| *pending == id) {
            self.pending_ids.swap_remove(index);
        }
    }

    /// The links that were found.
    pub fn into_graph(self) -> LinkGraph {
        self.graph
    }
}
