//! Links the events that lack a key to their traces. `docs/guide/linked-ids.md` has the rule.
//!
//! Traces never merge. A [`Link`] says that an event with its child ID is in the traces of its parent ID.
//!
//! - Before the join, a [`ParentSearch`] finds the links that lead from the IDs of tuples without a key to their
//!   traces. Each node then rewrites its tuples with [`LinkGraph::resolve_run`], so the join sees only traces.
//! - If a required step is rare, that search starts from its IDs alone, and a [`ChildSearch`] adds the links of the
//!   other tuples of their traces.
//! - Before the fetch, a [`MemberSearch`] finds the IDs that lead to the winners, and at which times.
//!   [`visit_trace_lines`] then reads a node's lines of those.
//!
//! The searches are state machines that yield one [`LinkRequest`] for each round. A node answers with
//! [`answer_request`].

mod children;
mod collect;
mod graph;
mod keyless;
mod lines;
mod members;
mod node;
mod offers;
mod packing;
mod parents;
mod partition_links;
mod partitions;
mod time_set;

pub use time_set::normalize_times;

pub use children::ChildSearch;
pub use collect::MAX_PARENT_COUNT;
pub use graph::{LinkGraph, LinkGraphBuilder};
pub use keyless::{KeylessCollector, KeylessTuples, SortedIds};
pub use lines::{VisitParsedLine, visit_parsed_trace_lines, visit_trace_events};
pub use members::{Member, MemberSearch, list_own_ids};
pub use node::{TooManyLinks, answer_request, find_children};
pub use offers::{OfferedLinks, answer_selection, encode_offer};
pub use packing::{decode_ids, decode_links, encode_ids, encode_links};
pub use parents::ParentSearch;
pub use partition_links::PartitionLinks;
pub use partitions::{NeededChildren, pack_partitions};

use crate::{IdFilter, scale_hash};
use insitu_model::links::IdPresence;
use insitu_model::sample::TraceSample;
use insitu_query::Micros;
use insitu_query::ids::{Id, IdFields, Rank, RankMask};
use insitu_query::time::{HOUR, Window};

/// An event at one of `times` whose primary ID is `child` is in the traces that `parent` leads to at that time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    pub child: Id,
    pub parent: Id,
    pub times: Window,
}

impl Link {
    /// How a constant travels among links. Relays of an earlier release pass it on, and a graph ignores it.
    pub fn mark_constant(child: Id, times: Window) -> Link {
        Link {
            child,
            parent: child,
            times,
        }
    }

    /// Whether it is from [`Self::mark_constant`].
    pub fn is_constant(&self) -> bool {
        self.child == self.parent
    }
}

/// What all nodes must agree on to link the events of one query.
#[derive(Clone, Copy)]
pub struct LinkContext<'a> {
    pub fields: &'a IdFields,
    pub fingerprint_seed: u64,
    /// The longest distance between an event and a pair that links it. `Micros::MAX` is no limit.
    pub margin: Micros,
    /// Contains the events to link.
    pub window: Window,
    /// A node that has not finished its range gives no link for a pair before this time.
    pub frontier: Micros,
}

impl LinkContext<'_> {
    /// The range that decides the links: the margin around the events, in whole hours.
    pub fn get_pair_window(&self) -> Window {
        let window = self.window.widen(self.margin, self.margin);
        round_to_hours(Window {
            since: window.since.max(self.frontier),
            ..window
        })
    }
}

/// Whether a child is a constant is decided for each hour, so only whole hours are read.
fn round_to_hours(window: Window) -> Window {
    Window {
        since: window.since.saturating_sub(window.since.rem_euclid(HOUR)),
        until: (window.until).saturating_add((HOUR - window.until.rem_euclid(HOUR)) % HOUR),
    }
}

/// The index of `value` in `values`, which ascend. It is found sooner if it is at `hint` or just after.
#[inline]
fn find_near<T: Ord>(values: &[T], hint: usize, value: &T) -> Option<usize> {
    let near = (values.iter().enumerate().skip(hint).take(2)).find(|entry| entry.1 == value);
    near.map_or_else(|| values.binary_search(value).ok(), |entry| Some(entry.0))
}

/// Which of `partition_count` hash partitions an ID is in.
pub fn get_partition(id: Id, partition_count: u32) -> u32 {
    scale_hash(id.fingerprint, partition_count as usize) as u32
}

/// What one round asks of the nodes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LinkRequest {
    /// The links of these children, which have `rank`.
    Parents { rank: Rank, children: Vec<u64> },
    /// The same for many children, as an [`crate::IdFilter`]. The reply may have the links of a few others.
    FilteredParents { rank: Rank, children: Box<[u8]> },
    /// The links of these parents whose children have one of `child_ranks`. If that is 0, the reply has only
    /// [`LinkReply::found_parents`].
    Children {
        parents: Vec<Id>,
        child_ranks: RankMask,
    },
    /// The links of the children of `rank` that are in `sample`, or that have a parent in it.
    SampledParents { rank: Rank, sample: TraceSample },
}

impl LinkRequest {
    /// Replaces a long list of children with a filter. Their lookups would visit most blocks of an index anyway.
    #[must_use]
    pub fn compress(self) -> LinkRequest {
        const MAX_LISTED_CHILDREN: usize = 2_048;
        match self {
            LinkRequest::Parents { rank, children } if children.len() > MAX_LISTED_CHILDREN => {
                LinkRequest::FilteredParents {
                    rank,
                    children: IdFilter::encode_sorted_set(&children).into(),
                }
            }
            request => request,
        }
    }

    /// Keeps `max_count` parents, and returns the request for the others if there are any.
    pub fn split_off_parents(&mut self, max_count: usize) -> Option<LinkRequest> {
        match self {
            LinkRequest::Children {
                parents,
                child_ranks,
            } if parents.len() > max_count => Some(LinkRequest::Children {
                parents: parents.split_off(max_count),
                child_ranks: *child_ranks,
            }),
            _ => None,
        }
    }

    /// False if the request lists children, in ascending order, and `id` is none of them.
    pub fn has_child(&self, id: Id) -> bool {
        match self {
            LinkRequest::Parents { children, .. } => {
                children.binary_search(&id.fingerprint).is_ok()
            }
            _ => true,
        }
    }

    /// Whether it selects its children by a test, and does not list them.
    pub fn reads_all_pairs(&self) -> bool {
        matches!(
            self,
            LinkRequest::FilteredParents { .. } | LinkRequest::SampledParents { .. }
        )
    }

    /// Whether its ranks are those of `fields`.
    pub fn is_valid(&self, fields: &IdFields) -> bool {
        match self {
            LinkRequest::Parents { rank, .. }
            | LinkRequest::FilteredParents { rank, .. }
            | LinkRequest::SampledParents { rank, .. } => fields.list_ranks().contains(rank),
            LinkRequest::Children { parents, .. } => {
                (parents.iter()).all(|id| fields.list_ranks().contains(&id.rank))
            }
        }
    }

    /// False if a node with `presence` would reply with nothing.
    pub fn is_for_node(&self, presence: IdPresence) -> bool {
        match self {
            LinkRequest::Parents { rank, .. }
            | LinkRequest::FilteredParents { rank, .. }
            | LinkRequest::SampledParents { rank, .. } => presence.child_ranks >> rank & 1 == 1,
            LinkRequest::Children {
                parents,
                child_ranks,
            } => {
                let ranks = parents.iter().fold(0, |ranks, id| ranks | 1 << id.rank);
                let has_parent = presence.primary_ranks & ranks != 0;
                let has_child = (presence.child_ranks | presence.primary_ranks) & child_ranks != 0;
                has_parent && (has_child || *child_ranks == 0)
            }
        }
    }
}

/// The reply of one node to a [`LinkRequest`], or of several after [`LinkReply::merge`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LinkReply {
    pub links: Vec<Link>,
    /// The requested parents that are the primary ID of an event, each with a spelling.
    pub found_parents: Vec<(Id, String)>,
    /// The children whose links are left out for some hour, since they have too many parents in it.
    pub constants: Vec<Id>,
}

impl LinkReply {
    /// Adds the reply of other nodes.
    pub fn merge(&mut self, mut other: LinkReply) {
        self.links.append(&mut other.links);
        self.found_parents.append(&mut other.found_parents);
        self.found_parents.sort_unstable();
        self.found_parents.dedup_by_key(|found| found.0);
        self.constants.append(&mut other.constants);
        self.constants.sort_unstable();
        self.constants.dedup();
    }
}
