//! Follows links from children to parents.

use super::Link;
use insitu_model::links::TupleOrigin;
use insitu_model::store::{Tuple, TupleRun};
use insitu_query::Micros;
use insitu_query::ids::{Id, IdFields, KEY_RANK};

/// A resolved run may have many tuples for one event. Runs are at least one position per byte apart, so this shift
/// keeps them apart with up to 32 traces per byte of an event. Positions leave these bits free.
const POSITION_SHIFT: u32 = 5;

/// A set of links.
#[derive(Clone, Debug, Default)]
pub struct LinkGraph {
    /// Ordered by child. Each parent has a lower rank than its child.
    links: Vec<Link>,
}

impl LinkGraph {
    /// Adds `links`, which may be in any order and may repeat.
    pub fn add_links(&mut self, links: impl IntoIterator<Item = Link>) {
        let links = links.into_iter();
        (self.links).extend(links.filter(|link| link.parent.rank < link.child.rank));
        (self.links).sort_by_key(|link| (link.child, link.parent, link.times.since));
        self.links.dedup_by(|next, merged| {
            let is_adjacent = (next.child, next.parent) == (merged.child, merged.parent)
                && next.times.since <= merged.times.until;
            if is_adjacent {
                merged.times = merged.times.unite(next.times);
            }
            is_adjacent
        });
    }

    /// All links, ordered by child.
    pub fn get_links(&self) -> &[Link] {
        &self.links
    }

    /// The links of `child`.
    pub fn find_links(&self, child: Id) -> &[Link] {
        let rest = &self.links[self.links.partition_point(|link| link.child < child)..];
        &rest[..rest.iter().take_while(|link| link.child == child).count()]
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

    /// Replaces `ids`, the primary IDs of an event at `time`, with the IDs of its traces, one for each fingerprint.
    pub fn resolve_ids(&self, fields: &IdFields, time: Micros, ids: &mut Vec<Id>) {
        let max_rank = ids.iter().map(|id| id.rank).max().unwrap_or(KEY_RANK);
        for rank in (KEY_RANK + 1..=max_rank).rev() {
            let length = ids.len();
            let mut kept_count = 0;
            for index in 0..length {
                let id = ids[index];
                let previous_length = ids.len();
                let links = if id.rank == rank {
                    self.find_links(id)
                } else {
                    &[]
                };
                let links = links.iter().filter(|link| link.times.contains(time));
                ids.extend(links.map(|link| link.parent));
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

    /// Gives each event of `run` one tuple for each of its traces. Resolve all runs of a node or none.
    pub fn resolve_run(&self, fields: &IdFields, run: &TupleRun) -> TupleRun {
        let mut resolved = TupleRun {
            stream: run.stream,
            position: run.position << POSITION_SHIFT,
            tuples: Vec::with_capacity(run.tuples.len()),
            groups: Vec::with_capacity(run.groups.len()),
        };
        let mut ids = Vec::new();
        let mut index = 0;
        for tuples in run.tuples.chunk_by(|_, next| next.origin.is_same_event) {
            ids.clear();
            ids.extend(tuples.iter().map(Tuple::get_id));
            if ids.iter().any(|id| id.rank != KEY_RANK) {
                self.resolve_ids(fields, tuples[0].time, &mut ids);
            }
            for (trace_index, id) in ids.iter().enumerate() {
                resolved.tuples.push(Tuple {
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
        resolved
    }
}
