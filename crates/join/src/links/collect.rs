//! Turns one node's pairs into links, and leaves out those of constants.

use super::{Link, LinkContext, TooManyLinks};
use foldhash::HashSet;
use insitu_model::links::Pair;
use insitu_query::Micros;
use insitu_query::ids::Id;
use insitu_query::time::{HOUR, MINUTE, Window};

/// A child with more parents on one node in one UTC hour is a constant, and that hour gives no link for it.
pub const MAX_PARENT_COUNT: usize = 10_000;
/// The same for a request ID whose pairs in that hour are over [`MAX_REQUEST_MINUTES`] apart, as those of a reused ID are.
const MAX_REUSED_PARENT_COUNT: usize = 100;
const MAX_REQUEST_MINUTES: u8 = 10;
/// For a pair that counts only towards a constant.
const NO_TIMES: Window = Window {
    since: Micros::MAX,
    until: Micros::MAX,
};
const MIN_COMPACTED_LENGTH: usize = 1 << 12;
/// With the pairs between two compactions, this many links take 30 MB.
const MAX_COLLECTED_LINKS: usize = 1 << 18;

/// When the pairs of a link were logged.
#[derive(Clone, Copy)]
struct PairTimes {
    hour: i32,
    first_minute: u8,
    last_minute: u8,
}

impl PairTimes {
    fn new(time: Micros) -> PairTimes {
        let minute = (time.rem_euclid(HOUR) / MINUTE) as u8;
        PairTimes {
            hour: time.div_euclid(HOUR) as i32,
            first_minute: minute,
            last_minute: minute,
        }
    }

    /// `other` is in the same hour.
    fn unite(self, other: PairTimes) -> PairTimes {
        PairTimes {
            hour: self.hour,
            first_minute: self.first_minute.min(other.first_minute),
            last_minute: self.last_minute.max(other.last_minute),
        }
    }
}

/// The result of a [`LinkCollector`].
pub(super) struct CollectedLinks {
    /// Ordered by child.
    pub links: Vec<Link>,
    /// The children that are a constant in some hour, in any order.
    pub constants: Vec<Id>,
    /// The `first_child` of the rest, if the links did not all fit.
    pub next_child: Option<Id>,
}

/// Takes pairs in any order. Its memory grows with the links, and not with repeated pairs or constants. Past
/// [`MAX_COLLECTED_LINKS`], it keeps only those of the lowest children.
pub(super) struct LinkCollector<'a> {
    context: LinkContext<'a>,
    drops_constants: bool,
    links: Vec<(PairTimes, Link)>,
    /// The length of `links` after the last compaction.
    compacted_length: usize,
    constants: HashSet<(Id, i32)>,
    /// The lowest child whose links are kept.
    first_child: Id,
    /// The lowest child whose links did not fit.
    next_child: Option<Id>,
}

impl<'a> LinkCollector<'a> {
    /// For the children from `first_child` on.
    pub fn new(
        context: LinkContext<'a>,
        drops_constants: bool,
        first_child: Id,
    ) -> LinkCollector<'a> {
        LinkCollector {
            context,
            drops_constants,
            links: Vec::new(),
            compacted_length: 0,
            constants: HashSet::default(),
            first_child,
            next_child: None,
        }
    }

    pub fn add_pairs(&mut self, pairs: impl Iterator<Item = Pair>) {
        for Pair {
            child,
            parent,
            time,
        } in pairs
        {
            let pair_times = PairTimes::new(time);
            if child >= self.first_child
                && self.next_child.is_none_or(|next| child < next)
                && !self.constants.contains(&(child, pair_times.hour))
            {
                let times = if time < self.context.frontier {
                    NO_TIMES
                } else if self.context.fields.is_low_half(child.rank, parent.rank) {
                    Window::ALL
                } else {
                    Window::at(time).widen(self.context.margin, self.context.margin)
                };
                self.links.push((
                    pair_times,
                    Link {
                        child,
                        parent,
                        times,
                    },
                ));
            }
        }
        if self.links.len() >= MIN_COMPACTED_LENGTH.max(self.compacted_length * 3 / 2) {
            self.compact_links();
        }
    }

    pub fn finish(mut self) -> Result<CollectedLinks, TooManyLinks> {
        self.compact_links();
        if self.next_child == Some(self.first_child) {
            return Err(TooManyLinks);
        }
        let links = self.links.into_iter().map(|(_, link)| link);
        let links = links.filter(|link| link.times != NO_TIMES);
        Ok(CollectedLinks {
            links: links.collect(),
            constants: self.constants.iter().map(|constant| constant.0).collect(),
            next_child: self.next_child,
        })
    }

    /// `group` has the links of one child in one hour, ordered by parent.
    fn is_constant(&self, group: &[(PairTimes, Link)]) -> bool {
        if !self.drops_constants || group.len() <= MAX_REUSED_PARENT_COUNT {
            return false;
        }
        let (first_times, Link { child, .. }) = group[0];
        let times = (group.iter().map(|entry| entry.0)).fold(first_times, PairTimes::unite);
        let is_reused = self.context.fields.get_request_ranks() >> child.rank & 1 == 1
            && times.last_minute - times.first_minute > MAX_REQUEST_MINUTES;
        let parents = group.chunk_by(|left, right| left.1.parent == right.1.parent);
        parents.count()
            > match is_reused {
                true => MAX_REUSED_PARENT_COUNT,
                false => MAX_PARENT_COUNT,
            }
    }

    fn compact_links(&mut self) {
        let get_group = |(times, link): &(PairTimes, Link)| (link.child, times.hour);
        (self.links).sort_by_key(|entry| (get_group(entry), entry.1.parent, entry.1.times.since));
        self.links.dedup_by(|next, merged| {
            let is_adjacent = (get_group(next), next.1.parent)
                == (get_group(merged), merged.1.parent)
                && next.1.times.since <= merged.1.times.until
                && (next.1.times == NO_TIMES) == (merged.1.times == NO_TIMES);
            if is_adjacent {
                merged.0 = merged.0.unite(next.0);
                merged.1.times = merged.1.times.unite(next.1.times);
            }
            is_adjacent
        });
        for group in (self.links).chunk_by(|left, right| get_group(left) == get_group(right)) {
            if self.is_constant(group) {
                self.constants.insert(get_group(&group[0]));
            }
        }
        if !self.constants.is_empty() {
            (self.links).retain(|entry| !self.constants.contains(&get_group(entry)));
        }
        if let Some(&(_, Link { child, .. })) = self.links.get(MAX_COLLECTED_LINKS) {
            let length = (self.links).partition_point(|entry| entry.1.child < child);
            self.links.truncate(length);
            self.next_child = Some(child);
        }
        self.compacted_length = self.links.len();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_query::ids::IdFields;

    #[test]
    fn many_links_come_in_bounded_parts_without_a_constant() {
        const CHILD_COUNT: u64 = 700_000;
        let context = LinkContext {
            fields: &IdFields::default(),
            fingerprint_seed: 0,
            margin: HOUR,
            window: Window::ALL,
            frontier: Micros::MIN,
        };
        let build_id = |rank, number: u64| Id {
            rank,
            fingerprint: number.wrapping_mul(0x9e37_79b9_7f4a_7c15),
        };
        // Every third pair has the child 1, which is a constant.
        let build_pair = |number: u64| Pair {
            child: build_id(2, if number.is_multiple_of(3) { 1 } else { number }),
            parent: build_id(0, number),
            time: 0,
        };
        let mut children = Vec::new();
        let mut next_child = Some(build_id(0, 0));
        while let Some(first_child) = next_child {
            let mut collector = LinkCollector::new(context, true, first_child);
            for start in (0..CHILD_COUNT).step_by(1_000) {
                collector.add_pairs((start..start + 1_000).map(build_pair));
                assert!(collector.links.len() < 2 * MAX_COLLECTED_LINKS);
            }
            let collected = collector.finish().unwrap();
            next_child = collected.next_child;
            children.extend(collected.links.iter().map(|link| link.child));
        }
        let numbers = (2..CHILD_COUNT).filter(|number| !number.is_multiple_of(3));
        let mut expected = Vec::from_iter(numbers.map(|number| build_id(2, number)));
        expected.sort_unstable();
        assert!(children == expected);
    }
}
