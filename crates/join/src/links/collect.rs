//! Turns one node's pairs into links, and leaves out those of constants.

use super::{Link, LinkContext, MAX_LINK_COUNT, TooManyLinks};
use foldhash::HashSet;
use insitu_model::links::Pair;
use insitu_query::Micros;
use insitu_query::ids::Id;
use insitu_query::time::{HOUR, Window};

/// A child with more parents on one node in one UTC hour is a constant, and that hour gives no link for it.
pub const MAX_PARENT_COUNT: usize = 100;
/// For a pair that counts only towards a constant.
const NO_TIMES: Window = Window {
    since: Micros::MAX,
    until: Micros::MAX,
};
const MIN_COMPACTED_LENGTH: usize = 1 << 12;

/// Takes pairs in any order. Its memory grows with the links, and not with repeated pairs or constants.
pub(super) struct LinkCollector<'a> {
    context: LinkContext<'a>,
    max_parent_count: usize,
    /// Each with the hour of its pairs.
    links: Vec<(Micros, Link)>,
    /// The length of `links` after the last compaction.
    compacted_length: usize,
    constants: HashSet<(Id, Micros)>,
    is_full: bool,
}

impl<'a> LinkCollector<'a> {
    pub fn new(context: LinkContext<'a>, max_parent_count: usize) -> LinkCollector<'a> {
        LinkCollector {
            context,
            max_parent_count,
            links: Vec::new(),
            compacted_length: 0,
            constants: HashSet::default(),
            is_full: false,
        }
    }

    pub fn add_pairs(&mut self, pairs: impl Iterator<Item = Pair>) {
        if self.is_full {
            return;
        }
        for Pair {
            child,
            parent,
            time,
        } in pairs
        {
            let hour = time.div_euclid(HOUR);
            if !self.constants.contains(&(child, hour)) {
                let times = if time < self.context.frontier {
                    NO_TIMES
                } else if self.context.fields.is_low_half(child.rank, parent.rank) {
                    Window::ALL
                } else {
                    Window::at(time).widen(self.context.margin, self.context.margin)
                };
                self.links.push((
                    hour,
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

    /// The links, ordered by child.
    pub fn finish(mut self) -> Result<Vec<Link>, TooManyLinks> {
        self.compact_links();
        if self.is_full {
            return Err(TooManyLinks);
        }
        let links = self.links.into_iter().map(|(_, link)| link);
        Ok(links.filter(|link| link.times != NO_TIMES).collect())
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
            let parents = group.chunk_by(|left, right| left.1.parent == right.1.parent);
            if parents.count() > self.max_parent_count {
                self.constants.insert(get_group(&group[0]));
            }
        }
        if !self.constants.is_empty() {
            (self.links).retain(|entry| !self.constants.contains(&get_group(entry)));
        }
        self.compacted_length = self.links.len();
        self.is_full |= self.compacted_length > MAX_LINK_COUNT;
    }
}
