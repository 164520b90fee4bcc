//! Follows links from children to parents.

use super::{Link, LinkRequest};
use crate::scale_hash;
use foldhash::HashSet;
use insitu_model::links::TupleOrigin;
use insitu_model::store::{Tuple, TupleRun};
use insitu_query::Micros;
use insitu_query::ids::{Id, IdFields, KEY_RANK, Rank, RankMask};
use insitu_query::time::Window;
use std::ops::ControlFlow;

/// Each tuple of a run leaves this many bits of positions for those that it is resolved to.
const POSITION_SHIFT: u32 = 8;
/// A resolved run ends after the event that takes it to this many tuples.
const MAX_RESOLVED_TUPLES: usize = 1 << 16;
/// The links that a lookup searches on average.
const LINKS_PER_BUCKET: usize = 4;
/// A larger bucket has a child with many parents, and gets a binary search.
const MAX_SCANNED_LINKS: usize = 16;
/// The links of this many tuples are loaded into the CPU's cache together.
const PREFETCHED_TUPLES: usize = 64;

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
#[derive(Default)]
pub struct LinkGraphBuilder {
    /// Has the times of `parts`, and no link.
    graph: LinkGraph,
    parts: Vec<Vec<StoredLink>>,
}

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
    /// Adds `links`, which may be in any order and may repeat.
    pub fn add_links(&mut self, links: impl IntoIterator<Item = Link>) {
        self.graph.append_links(links);
        // A set from the coordinator has one part, and must fit the memory that was awaited for its number of links.
        if self.parts.is_empty() {
            self.graph.times.shrink_to_fit();
        }
        let mut part = std::mem::take(&mut self.graph.links);
        part.shrink_to_fit();
        // The stable sort merges the ascending sections of a message.
        part.sort_by_key(StoredLink::get_sort_key);
        self.parts.push(part);
    }

    /// The memory that the links so far take.
    pub fn get_size_bytes(&self) -> usize {
        let part_bytes: usize = self.parts.iter().map(|part| size_of_val(&part[..])).sum();
        self.graph.get_size_bytes() + part_bytes
    }

    /// The graph of all added links.
    pub fn finish(mut self) -> LinkGraph {
        // Parts that are hash partitions are then in order, which the sort detects.
        (self.parts).sort_by_key(|part| part.first().map(|link| link.child));
        (self.graph.links).reserve_exact(self.parts.iter().map(Vec::len).sum());
        for part in self.parts {
            self.graph.links.extend(part);
        }
        self.graph.sort_links();
        self.graph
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
    #[inline]
    pub fn find_links(&self, child: Id) -> impl Iterator<Item = Link> {
        let links = self.get_bucket(child.fingerprint);
        let key = (child.fingerprint, child.rank);
        let rest = &links[links.partition_point(|link| (link.child, link.child_rank) < key)..];
        let own = (rest.iter()).take_while(move |link| (link.child, link.child_rank) == key);
        own.map(|link| self.expand_link(link))
    }

    #[inline]
    fn get_bucket(&self, child: u64) -> &[StoredLink] {
        let bucket = scale_hash(child, self.bucket_starts.len().saturating_sub(1));
        match self.bucket_starts.get(bucket..bucket + 2) {
            Some(&[start, end]) => &self.links[start as usize..end as usize],
            _ => &[],
        }
    }

    /// Loads the links of `tuples` into the CPU's cache. These loads overlap, whereas a lookup waits for its own.
    fn prefetch_links(&self, tuples: &[Tuple]) {
        let read_bucket = |tuple: &Tuple| match self.get_bucket(tuple.fingerprint) {
            [] => 0,
            links => links[0].child ^ links[links.len() / 2].child ^ links[links.len() - 1].child,
        };
        std::hint::black_box(tuples.iter().map(read_bucket).fold(0, u64::wrapping_add));
    }

    /// The only trace of an event at `time` whose only primary ID is `id`. `None` unless `id` is a key, has one link to
    /// a key, or is one of `root_ranks` without a link.
    #[inline(always)]
    fn find_only_trace(&self, id: Id, time: Micros, root_ranks: RankMask) -> Option<Id> {
        if id.rank == KEY_RANK {
            return Some(id);
        }
        // No branch depends on the position in the bucket.
        let (links, mut match_count, mut index) = (self.get_bucket(id.fingerprint), 0, 0);
        for link in links.iter().take(MAX_SCANNED_LINKS) {
            match_count += usize::from(link.child == id.fingerprint);
            index += usize::from(link.child < id.fingerprint);
        }
        match match_count {
            _ if links.len() > MAX_SCANNED_LINKS => None,
            0 => (root_ranks >> id.rank & 1 == 1).then_some(id),
            1 => Some(self.expand_link(&links[index]))
                .filter(|link| link.child == id && link.parent.rank == KEY_RANK)
                .filter(|link| link.times.contains(time))
                .map(|link| link.parent),
            _ => None,
        }
    }

    #[inline]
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
            LinkRequest::FilteredParents { .. } | LinkRequest::SampledParents { .. } => Vec::new(),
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
        let root_ranks = (fields.list_ranks().filter(|&rank| fields.is_root(rank)))
            .fold(0, |ranks: RankMask, rank| ranks | 1 << rank);
        let (all_tuples, mut ids) = (&*run.tuples, Vec::new());
        let (mut index, mut prefetched_end) = (0, 0);
        loop {
            let position = get_position(index);
            let mut tuples = Vec::with_capacity(MAX_RESOLVED_TUPLES.min(all_tuples.len() - index));
            let mut groups = Vec::with_capacity(run.groups.len().saturating_sub(index));
            for event in all_tuples[index..].chunk_by(|_, next| next.origin.is_same_event) {
                if tuples.len() >= MAX_RESOLVED_TUPLES {
                    break;
                }
                let first = event[0];
                if index >= prefetched_end && first.origin.rank != KEY_RANK {
                    prefetched_end = all_tuples.len().min(index + PREFETCHED_TUPLES);
                    self.prefetch_links(&all_tuples[index..prefetched_end]);
                }
                let mut add_tuple = |id: Id, is_same_event| {
                    let rank = id.rank;
                    tuples.push(Tuple {
                        fingerprint: id.fingerprint,
                        origin: TupleOrigin {
                            rank,
                            is_same_event,
                        },
                        ..first
                    });
                    if let Some(group) = run.groups.get(index) {
                        groups.push(group.clone());
                    }
                };
                if event.len() == 1
                    && let Some(trace) =
                        self.find_only_trace(first.get_id(), first.time, root_ranks)
                {
                    add_tuple(trace, false);
                } else {
                    ids.clear();
                    ids.extend(event.iter().map(Tuple::get_id));
                    if ids.iter().any(|id| id.rank != KEY_RANK) {
                        self.resolve_ids(fields, first.time, &mut ids);
                    }
                    (ids.iter().enumerate()).for_each(|(number, &id)| add_tuple(id, number > 0));
                }
                index += event.len();
            }
            let resolved = TupleRun {
                stream: run.stream,
                position,
                tuples: tuples.into(),
                groups,
            };
            emit_before(&resolved, get_position(index), &mut emit)?;
            if index == all_tuples.len() {
                return ControlFlow::Continue(());
            }
        }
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
