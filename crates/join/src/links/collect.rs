//! Turns one node's pairs into links, and leaves out those of constants.

use super::{Link, LinkContext, TooManyLinks};
use foldhash::HashSet;
use insitu_model::links::Pair;
use insitu_query::Micros;
use insitu_query::ids::Id;
use insitu_query::time::{HOUR, Window};

/// A child with more parents on one node in one UTC hour is a constant, and that hour gives no link for it.
pub const MAX_PARENT_COUNT: usize = 10_000;
/// The same for an ID that links without `--link`. A client that reuses its request ID looks like a batch.
const MAX_REQUEST_PARENT_COUNT: usize = 100;
/// Beside runs of zeros, what programs log for an ID that is not set. Each is an ID all the same if it has at most
/// [`MAX_REQUEST_PARENT_COUNT`] parents.
const ZERO_VALUES: &str = "00000000-0000-0000-0000-000000000000 -1 0.0 0x0 ? -- [] {} unknown <unknown> <none> (none) na nan \
                           false unset not_set notset missing empty default anonymous guest system [filtered] [redacted] \
                           redacted *** NaN NotSet notSet";
/// For a pair that counts only towards a constant.
const NO_TIMES: Window = Window {
    since: Micros::MAX,
    until: Micros::MAX,
};
const MIN_COMPACTED_LENGTH: usize = 1 << 12;
/// With the pairs between two compactions, this many links take 30 MB.
const MAX_COLLECTED_LINKS: usize = 1 << 18;

/// The link of `pair`, unless its child is a constant. Its times are empty if the pair precedes the frontier.
#[inline]
pub(super) fn build_link(context: LinkContext<'_>, pair: Pair) -> Link {
    let times = if pair.time < context.frontier {
        NO_TIMES
    } else if (context.fields).is_low_half(pair.child.rank, pair.parent.rank) {
        Window::ALL
    } else {
        Window::at(pair.time).widen(context.margin, context.margin)
    };
    Link {
        child: pair.child,
        parent: pair.parent,
        times,
    }
}

/// The result of a [`LinkCollector`].
pub(super) struct CollectedLinks {
    /// Ordered by child.
    pub links: Vec<Link>,
    /// The children that are a constant in some hour, and may be a batch. In any order.
    pub constants: Vec<Id>,
    /// The `first_child` of the rest, if the links did not all fit.
    pub next_child: Option<Id>,
}

/// Takes pairs in any order. Its memory grows with the links, and not with repeated pairs or constants. Past
/// [`MAX_COLLECTED_LINKS`], it keeps only those of the lowest children.
pub(super) struct LinkCollector<'a> {
    context: LinkContext<'a>,
    drops_constants: bool,
    /// Each with the hour of its pairs.
    links: Vec<(Micros, Link)>,
    /// The length of `links` after the last compaction.
    compacted_length: usize,
    constants: HashSet<(Id, Micros)>,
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
        for pair in pairs {
            let (child, hour) = (pair.child, pair.time.div_euclid(HOUR));
            if child >= self.first_child
                && self.next_child.is_none_or(|next| child < next)
                && !self.constants.contains(&(child, hour))
            {
                self.links.push((hour, build_link(self.context, pair)));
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
        let constants = self.constants.iter().map(|constant| constant.0);
        let constants = Vec::from_iter(constants.filter(|&child| !self.is_zero_value(child)));
        let links = self.links.into_iter().map(|(_, link)| link);
        let links = links.filter(|link| link.times != NO_TIMES);
        Ok(CollectedLinks {
            links: links.collect(),
            constants,
            next_child: self.next_child,
        })
    }

    /// `group` has the links of one child in one hour, ordered by parent.
    fn is_constant(&self, group: &[(Micros, Link)]) -> bool {
        let child = group[0].1.child;
        let parents = group.chunk_by(|left, right| left.1.parent == right.1.parent);
        let parent_count = parents.count();
        self.drops_constants
            && parent_count > MAX_REQUEST_PARENT_COUNT
            && (parent_count > MAX_PARENT_COUNT
                || self.is_request_id(child)
                || self.is_zero_value(child))
    }

    fn is_request_id(&self, child: Id) -> bool {
        self.context.fields.get_request_ranks() >> child.rank & 1 == 1
    }

    /// Whether `child` is one of [`ZERO_VALUES`] in a `--link` field.
    fn is_zero_value(&self, child: Id) -> bool {
        let LinkContext {
            fields,
            fingerprint_seed,
            ..
        } = self.context;
        let list_spellings = |text: &str| {
            [
                text.to_owned(),
                text.to_uppercase(),
                text[..1].to_uppercase() + &text[1..],
            ]
        };
        let mut values = (ZERO_VALUES.split(' ').flat_map(list_spellings))
            .chain((1..=32).map(|length| "0".repeat(length)));
        !self.is_request_id(child)
            && values.any(|text| {
                fields.parse_id(fingerprint_seed, child.rank, text.as_bytes()) == Some(child)
            })
    }

    fn compact_links(&mut self) {
        let get_group = |(hour, link): &(Micros, Link)| (link.child, *hour);
        (self.links).sort_by_key(|entry| (get_group(entry), entry.1.parent, entry.1.times.since));
        self.links.dedup_by(|next, merged| {
            let is_adjacent = (get_group(next), next.1.parent)
                == (get_group(merged), merged.1.parent)
                && next.1.times.since <= merged.1.times.until
                && (next.1.times == NO_TIMES) == (merged.1.times == NO_TIMES);
            if is_adjacent {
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
