//! Finds the links that lead to a set of IDs, in one round for each rank.

use super::members::list_own_ids;
use super::{LinkGraph, LinkReply, LinkRequest};
use insitu_model::links::IdPresence;
use insitu_query::ids::{Id, IdFields, RankMask};

/// Asks for the first field first, so that each round has all IDs of its rank.
pub struct ChildSearch {
    presence: IdPresence,
    /// The IDs whose children are not requested yet.
    pending_ids: Vec<Id>,
    graph: LinkGraph,
}

impl ChildSearch {
    /// Starts from `ids` and the parents in `graph`. `presence` is that of all nodes.
    pub fn new(
        fields: &IdFields,
        mut ids: Vec<Id>,
        graph: LinkGraph,
        presence: IdPresence,
    ) -> ChildSearch {
        ids.extend(graph.list_links().map(|link| link.parent));
        let roots = ids.iter().filter(|id| fields.is_root(id.rank));
        let mut traces = Vec::from_iter(roots.map(|id| id.fingerprint));
        traces.sort_unstable();
        traces.dedup();
        // A fingerprint names the same trace in every root rank, and may have children in each.
        ids.extend(list_own_ids(fields, &traces));
        ChildSearch {
            presence,
            pending_ids: ids,
            graph,
        }
    }

    /// `None` once all links are known. Pass the reply to [`Self::add_reply`] before the next call.
    pub fn take_request(&mut self) -> Option<LinkRequest> {
        let ids = &mut self.pending_ids;
        ids.retain(|id| self.presence.primary_ranks >> id.rank & 1 == 1);
        ids.sort_unstable();
        ids.dedup();
        let rank = ids.first()?.rank;
        let child_ranks = self.presence.get_linked_ranks() & RankMask::MAX << 1 << rank;
        let parents = ids.drain(..ids.partition_point(|id| id.rank == rank));
        (child_ranks != 0).then(|| LinkRequest::Children {
            parents: parents.collect(),
            child_ranks,
        })
    }

    /// Adds the merged reply of the nodes.
    pub fn add_reply(&mut self, reply: LinkReply) {
        (self.pending_ids).extend(reply.links.iter().map(|link| link.child));
        self.graph.add_links(reply.links);
    }

    /// The links that were given and found.
    pub fn into_graph(self) -> LinkGraph {
        self.graph
    }
}
