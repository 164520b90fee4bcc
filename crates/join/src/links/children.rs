//! Finds the links that lead to a set of IDs, in one round for each rank.

use super::members::list_own_ids;
use super::{Link, LinkGraph, LinkReply, LinkRequest};
use insitu_model::links::IdPresence;
use insitu_query::ids::{Id, IdFields, LoggedId, RankMask};
use insitu_query::time::Window;
use std::collections::BTreeSet;

/// Asks for the first field first, so that each round has all IDs of its rank.
pub struct ChildSearch<'a> {
    fields: &'a IdFields,
    fingerprint_seed: u64,
    presence: IdPresence,
    /// The IDs whose children are not requested yet.
    pending_ids: Vec<Id>,
    /// The trace IDs whose low halves are needed, and whose text no reply has had. Asking for a low half reads all events
    /// of its trace, so the other children are requested first.
    unspelled_ids: BTreeSet<Id>,
    graph: LinkGraph,
}

impl<'a> ChildSearch<'a> {
    /// Starts from `ids` and the parents in `graph`. `presence` is that of all nodes.
    pub fn new(
        fields: &'a IdFields,
        fingerprint_seed: u64,
        mut ids: Vec<Id>,
        graph: LinkGraph,
        presence: IdPresence,
    ) -> ChildSearch<'a> {
        ids.extend(graph.list_links().map(|link| link.parent));
        let roots = ids.iter().filter(|id| fields.is_root(id.rank));
        let mut traces = Vec::from_iter(roots.map(|id| id.fingerprint));
        traces.sort_unstable();
        traces.dedup();
        // A fingerprint names the same trace in every root rank, and may have children in each.
        ids.extend(list_own_ids(fields, &traces));
        ChildSearch {
            fields,
            fingerprint_seed,
            presence,
            pending_ids: ids,
            unspelled_ids: BTreeSet::new(),
            graph,
        }
    }

    /// `None` once all links are known. Pass the reply to [`Self::add_reply`] before the next call.
    pub fn take_request(&mut self) -> Option<LinkRequest> {
        if let Some(id) = self.unspelled_ids.first() {
            return Some(LinkRequest::Children {
                child_ranks: 2 << id.rank,
                parents: Vec::from_iter(std::mem::take(&mut self.unspelled_ids)),
            });
        }
        let ids = &mut self.pending_ids;
        ids.retain(|id| self.presence.primary_ranks >> id.rank & 1 == 1);
        ids.sort_unstable();
        ids.dedup();
        let rank = ids.first()?.rank;
        let mut child_ranks = self.presence.get_linked_ranks() & RankMask::MAX << 1 << rank;
        let parents = Vec::from_iter(ids.drain(..ids.partition_point(|id| id.rank == rank)));
        let low_half_ranks = RankMask::from(self.fields.is_low_half(rank + 1, rank)) << 1 << rank;
        if child_ranks & low_half_ranks != 0 && child_ranks != low_half_ranks {
            child_ranks &= !low_half_ranks;
            self.unspelled_ids.extend(&parents);
        }
        (child_ranks != 0).then_some(LinkRequest::Children {
            parents,
            child_ranks,
        })
    }

    /// Adds the merged reply of the nodes.
    pub fn add_reply(&mut self, mut reply: LinkReply) {
        let spelled = (reply.found_parents.iter()).filter(|(id, _)| self.unspelled_ids.remove(id));
        reply.links.extend(spelled.filter_map(|(id, text)| {
            let logged = LoggedId {
                id: *id,
                is_primary: true,
                text: text.as_bytes(),
            };
            Some(Link {
                child: self.fields.find_low_half(self.fingerprint_seed, &logged)?,
                parent: *id,
                times: Window::ALL,
            })
        }));
        (self.pending_ids).extend(reply.links.iter().map(|link| link.child));
        self.graph.add_links(reply.links);
    }

    /// The links that were given and found.
    pub fn into_graph(self) -> LinkGraph {
        self.graph
    }
}
