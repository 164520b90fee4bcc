//! Follows links from children to parents.

use super::{Link, LinkRequest};
use crate::scale_hash;
use foldhash::HashSet;
use insitu_model::links::TupleOrigin;
use insitu_model::store::{Tuple, TupleRun};
use insitu_query::Micros;
use insitu_query::ids::{Id, IdFields, KEY_RANK, Rank};
use insitu_query::time::Window;
use std::ops::ControlFlow;

/// Each tuple of a run leaves this many bits of positions for those that it is resolved to.
const POSITION_SHIFT: u32 = 8;
/// A resolved run ends after the event that takes it to this many tuples.
const MAX_RESOLVED_TUPLES: usize = 1 << 16;
/// The links that a lookup searches on average.
const LINKS_PER_BUCKET: usize = 8;

/// A set of links.
#[derive(Clone, Debug, Default)]
pub struct LinkGraph {
    /// Ordered by the child's fingerprint. Each parent has a lower rank than its child.
    links: Vec<StoredLink>,
    /// Most links of a broad join share one.
    times: Vec<Window>,
    /// For each hash range of children, and for the end, the index of the first link.
    bucket_starts: Vec<u32>,
}

/// Collects the links of a graph in several parts, and sorts them once.
pub struct LinkGraphBuilder(LinkGraph);

#[derive(Clone, Copy, Debug)]
struct StoredLink {
    child: u64,
    parent: u64,
    times_index: u32,
    child_rank: Rank,
    parent_rank: Rank,
}

impl StoredLink {
    fn get_sort_key(&self) -> (u64, Rank, Rank, u64) {
        (self.child, self.child_rank, self.parent_rank, self.parent)
    }
}

impl LinkGraphBuilder {
    /// With room for `link_count` links.
    pub fn with_capacity(link_count: usize) -> LinkGraphBuilder {
        LinkGraphBuilder(LinkGraph {
            links: Vec::with_capacity(link_count),
            ..LinkGraph::default()
        })
    }

    /// Adds `links`, which may be in any order and may repeat.
    pub fn add_links(&mut self, links: impl IntoIterator<Item = Link>) {
        self.0.append_links(links);
    }

    /// The memory that the links so far take.
    pub fn get_size_bytes(&self) -> usize {
        self.0.get_size_bytes()
    }

    /// The graph of all added links.
    pub fn finish(mut self) -> LinkGraph {
        self.0.sort_links();
        self.0
    }
}

impl LinkGraph {
    /// The memory of a link whose times differ from those of the others.
    pub const MAX_BYTES_PER_LINK: usize = size_of::<StoredLink>() + size_of::<Window>();

    /// Adds `links`, which may be in any order and may repeat.
    pub fn add_links(&mut self, links: impl IntoIterator<Item = Link>) {
        self.append_links(links);
        self.sort_links();
    }

    fn append_links(&mut self, links: impl IntoIterator<Item = Link>) {
        for link in (links.into_iter()).filter(|link| link.parent.rank < link.child.rank) {
            if self.times.last() != Some(&link.times) {
                self.times.push(link.times);
            }
            self.links.push(StoredLink {
                child: link.child.fingerprint,
                parent: link.parent.fingerprint,
                times_index: self.times.len() as u32 - 1,
                child_rank: link.child.rank,
                parent_rank: link.parent.rank,
            });
        }
    }

    fn sort_links(&mut self) {
        let times = &mut self.times;
        self.links.sort_unstable_by(|left, right| {
            let get_since = |link: &StoredLink| times[link.times_index as usize].since;
            (left.get_sort_key().cmp(&right.get_sort_key()))
                .then_with(|| get_since(left).cmp(&get_since(right)))
        });
        self.links.dedup_by(|next, merged| {
            if next.get_sort_key() != merged.get_sort_key() {
                return false;
            }
            let [next_times, merged_times] =
                [&next, &merged].map(|link| times[link.times_index as usize]);
            if (merged_times.since..=merged_times.until).contains(&next_times.since)
                && next_times.until > merged_times.until
            {
                merged.times_index = times.len() as u32;
                times.push(merged_times.unite(next_times));
            }
            next_times.since <= merged_times.until
        });
        self.links.shrink_to_fit();
        self.times.shrink_to_fit();
        let bucket_count = self.links.len().div_ceil(LINKS_PER_BUCKET);
        self.bucket_starts = vec![0; bucket_count + 1];
        for link in &self.links {
            self.bucket_starts[scale_hash(link.child, bucket_count) + 1] += 1;
        }
        for bucket in 0..bucket_count {
            self.bucket_starts[bucket + 1] += self.bucket_starts[bucket];
        }
    }

    /// Whether the graph has no link.
    pub fn is_empty(&self) -> bool {
        self.links.is_empty()
    }

    /// The memory that the links take.
    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&self.links[..]) + size_of_val(&self.times[..])
    }

    /// All links, in no useful order.
    pub fn list_links(&self) -> impl Iterator<Item = Link> {
        self.links.iter().map(|link| self.expand_link(link))
    }

    /// The links of `child`.
    pub fn find_links(&self, child: Id) -> impl Iterator<Item = Link> {
        let bucket_count = self.bucket_starts.len().saturating_sub(1);
        let bucket = scale_hash(child.fingerprint, bucket_count);
        let links = match self.bucket_starts.get(bucket..bucket + 2) {
            Some(&[start, end]) => &self.links[start as usize..end as usize],
            _ => &[],
        };
        let key = (child.fingerprint, child.rank);
        let rest = &links[links.partition_point(|link| (link.child, link.child_rank) < key)..];
        let own = (rest.iter()).take_while(move |link| (link.child, link.child_rank) == key);
        own.map(|link| self.expand_link(link))
    }

    fn expand_link(&self, link: &StoredLink) -> Link {
        Link {
            child: Id {
                rank: link.child_rank,
                fingerprint: link.child,
            },
            parent: Id {
                rank: link.parent_rank,
                fingerprint: link.parent,
            },
            times: self.times[link.times_index as usize],
        }
    }

    /// The links on all paths from `ids`.
    pub fn select_links(&self, mut ids: Vec<Id>) -> Vec<Link> {
        let mut links = Vec::new();
        while !ids.is_empty() {
            let first_index = links.len();
            links.extend(ids.iter().flat_map(|&id| self.find_links(id)));
            let parents = links[first_index..].iter().map(|link: &Link| link.parent);
            ids = parents.filter(|id| id.rank != KEY_RANK).collect();
            ids.sort_unstable();
            ids.dedup();
        }
        links
    }

    /// The links that answer `request`, unless that has a filter.
    pub fn answer_request(&self, request: &LinkRequest) -> Vec<Link> {
        match request {
            &LinkRequest::Parents { rank, ref children } => (children.iter())
                .flat_map(|&fingerprint| self.find_links(Id { rank, fingerprint }))
                .collect(),
            LinkRequest::FilteredParents { .. } => Vec::new(),
            LinkRequest::Children { parents, .. } => {
                let parents = HashSet::from_iter(parents);
                let links = self.list_links();
                links
                    .filter(|link| parents.contains(&link.parent))
                    .collect()
            }
        }
    }

    /// Replaces `ids`, the primary IDs of an event at `time`, with the IDs of its traces, one for each fingerprint.
    pub fn resolve_ids(&self, fields: &IdFields, time: Micros, ids: &mut Vec<Id>) {
        let max_rank = ids.iter().map(|id| id.rank).max().unwrap_or(KEY_RANK);
        for rank in (KEY_RANK + 1..=max_rank).rev() {
            let length = ids.len();
            let mut kept_count = 0;
            for index in 0..length {
                let id = ids[index];
                let previous_length = ids.len();
                if id.rank == rank {
                    let links = self.find_links(id).filter(|link| link.times.contains(time));
                    ids.extend(links.map(|link| link.parent));
                }
                if id.rank != rank || ids.len() == previous_length && fields.is_root(rank) {
                    ids[kept_count] = id;
                    kept_count += 1;
                }
            }
            ids.drain(kept_count..length);
            ids.sort_unstable_by_key(|id| (id.fingerprint, id.rank));
            ids.dedup();
        }
        ids.dedup_by_key(|id| id.fingerprint);
    }

    /// Gives each event of `run` one tuple for each of its traces, and passes them to `emit` in runs of a bounded
    /// size. Several of those may have one position, and then have no trace in common. Resolve all runs of a node or none.
    pub fn resolve_run(
        &self,
        fields: &IdFields,
        run: &TupleRun,
        mut emit: impl FnMut(&TupleRun) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let get_position = |index: usize| (run.position + index as u64) << POSITION_SHIFT;
        let mut resolved = TupleRun {
            stream: run.stream,
            position: get_position(0),
            tuples: Vec::with_capacity(run.tuples.len()).into(),
            groups: Vec::with_capacity(run.groups.len()),
        };
        let mut ids = Vec::new();
        let mut index = 0;
        for tuples in run.tuples.chunk_by(|_, next| next.origin.is_same_event) {
            if resolved.tuples.len() >= MAX_RESOLVED_TUPLES {
                emit_before(&resolved, get_position(index), &mut emit)?;
                resolved.position = get_position(index);
                resolved.tuples.to_mut().clear();
                resolved.groups.clear();
            }
            ids.clear();
            ids.extend(tuples.iter().map(Tuple::get_id));
            if ids.iter().any(|id| id.rank != KEY_RANK) {
                self.resolve_ids(fields, tuples[0].time, &mut ids);
            }
            for (trace_index, id) in ids.iter().enumerate() {
                resolved.tuples.to_mut().push(Tuple {
                    fingerprint: id.fingerprint,
                    origin: TupleOrigin {
                        rank: id.rank,
                        is_same_event: trace_index > 0,
                    },
                    ..tuples[0]
                });
                resolved.groups.extend(run.groups.get(index).cloned());
            }
            index += tuples.len();
        }
        emit_before(&resolved, get_position(index), &mut emit)
    }
}

/// Emits the tuples of `run` with positions below `end`. Only those of one trace need an order, so a run that is too long
/// for that is split by trace into several at its position. No trace has more tuples than the positions before `end`.
fn emit_before(
    run: &TupleRun,
    end: u64,
    emit: &mut impl FnMut(&TupleRun) -> ControlFlow<()>,
) -> ControlFlow<()> {
    let (tuples, max_length) = (&*run.tuples, (end - run.position) as usize);
    if tuples.len() <= max_length {
        return emit(run);
    }
    let get_trace = |&index: &usize| tuples[index].fingerprint;
    let mut indexes = Vec::from_iter(0..tuples.len());
    indexes.sort_by_key(get_trace);
    let mut rest = &indexes[..];
    while !rest.is_empty() {
        let next_trace = rest.get(max_length).map(get_trace);
        let is_before = |index: &usize| next_trace.is_none_or(|next| get_trace(index) < next);
        let part;
        (part, rest) = rest.split_at(rest.partition_point(is_before));
        let groups = part.iter().map_while(|&index| run.groups.get(index));
        emit(&TupleRun {
            stream: run.stream,
            position: run.position,
            tuples: part.iter().map(|&index| tuples[index]).collect(),
            groups: groups.cloned().collect(),
        })?;
    }
    ControlFlow::Continue(())
}
