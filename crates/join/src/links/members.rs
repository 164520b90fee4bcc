//! Finds the IDs whose events are in given traces, and at which times.

use super::time_set::{invert_times, normalize_times};
use super::{Link, LinkGraph, LinkReply, LinkRequest, ParentSearch};
use foldhash::{HashMap, HashSet};
use insitu_model::links::IdPresence;
use insitu_query::ids::{Id, IdFields, KEY_RANK, Rank, RankMask};
use insitu_query::time::Window;
use std::collections::BTreeMap;

/// An event at one of `times` that has the primary ID `id` is in `trace`.
///
/// A trace's own fingerprint is a member at all times, in each rank that can name a trace, unless a `Member`
/// says otherwise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub id: Id,
    pub trace: u64,
    pub times: Vec<Window>,
}

/// Asks for the first field first, so that each round has all IDs of its rank.
pub struct MemberSearch<'a> {
    fields: &'a IdFields,
    traces: &'a [u64],
    trace_set: HashSet<u64>,
    presence: IdPresence,
    /// The links that the join has used. They hold even if their node misses these rounds.
    known_graph: &'a LinkGraph,
    graph: LinkGraph,
    /// The rank whose children are requested next.
    next_rank: Rank,
    /// For the traces that are named by an ID without a parent, which may have one at other times.
    parent_search: Option<ParentSearch>,
    names: HashMap<u64, String>,
}

impl<'a> MemberSearch<'a> {
    /// `presence` is that of all nodes.
    pub fn new(
        fields: &'a IdFields,
        traces: &'a [u64],
        presence: IdPresence,
        known_graph: &'a LinkGraph,
    ) -> MemberSearch<'a> {
        MemberSearch {
            fields,
            traces,
            trace_set: traces.iter().copied().collect(),
            presence,
            known_graph,
            graph: LinkGraph::default(),
            next_rank: KEY_RANK,
            parent_search: None,
            names: HashMap::default(),
        }
    }

    /// `None` once all members are known. Pass the reply to [`Self::add_reply`] before the next call.
    pub fn take_request(&mut self) -> Option<LinkRequest> {
        if let Some(request) = self
            .parent_search
            .as_mut()
            .and_then(ParentSearch::take_request)
        {
            return Some(request);
        }
        self.parent_search = None;
        while let rank = self.next_rank
            && let child_ranks = self.presence.get_linked_ranks() & RankMask::MAX << 1 << rank
            && child_ranks != 0
        {
            self.next_rank += 1;
            let mut parents = match rank {
                KEY_RANK => self.list_own_ids().collect(),
                _ => Vec::from_iter(
                    self.find_times()
                        .into_keys()
                        .map(|(id, _)| id)
                        .filter(|id| id.rank == rank),
                ),
            };
            // The first round has asked for the traces' own IDs of all ranks.
            parents.retain(|id| {
                self.presence.primary_ranks >> id.rank & 1 == 1
                    && (rank == KEY_RANK || !self.is_own_id(*id))
            });
            parents.dedup();
            if !parents.is_empty() {
                return Some(LinkRequest::Children {
                    parents,
                    child_ranks,
                });
            }
        }
        None
    }

    /// Adds the merged reply of the nodes.
    pub fn add_reply(&mut self, reply: LinkReply) {
        self.graph.add_links(reply.links);
        if self.parent_search.is_none() && self.next_rank == KEY_RANK + 1 {
            let ids = reply.found_parents.iter().map(|found| found.0).collect();
            self.parent_search = Some(ParentSearch::new(ids, self.presence.child_ranks));
            let names = reply.found_parents.into_iter();
            self.names = names.map(|(id, text)| (id.fingerprint, text)).collect();
        }
    }

    /// The members, and a name for the traces that have a pair. It serves if no fetched line has one.
    pub fn finish(self) -> (Vec<Member>, HashMap<u64, String>) {
        let members =
            (self.find_times().into_iter()).map(|((id, trace), times)| Member { id, trace, times });
        let is_implied = |member: &Member| {
            member.id.fingerprint == member.trace && self.fields.is_root(member.id.rank)
        };
        let is_needed = |member: &Member| match is_implied(member) {
            true => member.times != [Window::ALL],
            false => !member.times.is_empty(),
        };
        let members =
            members.filter(|member| self.presence.primary_ranks >> member.id.rank & 1 == 1);
        (members.filter(is_needed).collect(), self.names)
    }

    fn list_own_ids(&self) -> impl Iterator<Item = Id> {
        list_own_ids(self.fields, self.traces)
    }

    fn is_own_id(&self, id: Id) -> bool {
        self.fields.is_root(id.rank) && self.trace_set.contains(&id.fingerprint)
    }

    /// The times at which each ID leads to each trace, by the links so far. A trace's own ID without links, which does
    /// so at all times, has no entry.
    fn find_times(&self) -> BTreeMap<(Id, u64), Vec<Window>> {
        let graphs = [self.known_graph, &self.graph];
        let mut members: BTreeMap<(Id, u64), Vec<Window>> = BTreeMap::new();
        for id in self.list_own_ids() {
            let links = graphs.iter().flat_map(|graph| graph.find_links(id));
            let paired_times = Vec::from_iter(links.map(|link| link.times));
            if !paired_times.is_empty() {
                let times = invert_times(&normalize_times(paired_times));
                members.insert((id, id.fingerprint), times);
            }
        }
        for rank in self.fields.list_ranks() {
            let links = graphs.iter().flat_map(|graph| graph.list_links());
            let mut children = Vec::new();
            for Link {
                child,
                parent,
                times,
            } in links.filter(|link| link.child.rank == rank)
            {
                if self.is_own_id(parent) && !members.contains_key(&(parent, parent.fingerprint)) {
                    children.push(((child, parent.fingerprint), times));
                }
                for ((_, trace), parent_times) in members.range((parent, 0)..=(parent, u64::MAX)) {
                    let windows = parent_times.iter().map(|window| window.intersect(times));
                    children.extend(windows.map(|window| ((child, *trace), window)));
                }
            }
            for (key, window) in children {
                let create_times = || Vec::with_capacity(1);
                members.entry(key).or_insert_with(create_times).push(window);
            }
            for (_, times) in members.iter_mut().filter(|((id, _), _)| id.rank == rank) {
                *times = normalize_times(std::mem::take(times));
            }
        }
        members
    }
}

/// The fingerprints of `traces` in each rank that can name a trace.
pub fn list_own_ids(fields: &IdFields, traces: &[u64]) -> impl Iterator<Item = Id> {
    let ranks = fields.list_ranks().filter(|&rank| fields.is_root(rank));
    ranks.flat_map(|rank| {
        traces
            .iter()
            .map(move |&fingerprint| Id { rank, fingerprint })
    })
}
