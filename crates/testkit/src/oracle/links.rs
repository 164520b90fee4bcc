//! Finds the traces that an event is in, by its own IDs and by the pairs of IDs that other events log.
//!
//! An event with a value of the key is in exactly those traces. Any other is in every trace that its first ID
//! field leads to, from child to parent, by pairs within the margin of its time.

use super::claims::{Claims, Inclusion, Inclusions};
use super::{KnownEvent, RankedId, TraceKey};
use crate::linking::get_low_half;
use crate::time::{HOUR, Micros};
use crate::{Operation, Query};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;

/// A child with more parents on one node in one UTC hour is a constant.
const MAX_PARENT_COUNT: usize = 10_000;
/// The same for an ID that links without `--link`.
const MAX_REQUEST_PARENT_COUNT: usize = 100;
/// With the default key.
const REQUEST_ID_RANK: usize = 1;

pub struct Linker<'a> {
    query: &'a Query,
    /// By child.
    pairs: HashMap<&'a RankedId, Vec<Pair<'a>>>,
    /// The children that may be a constant in some hour, with their parents in those hours.
    constants: HashMap<&'a RankedId, Vec<&'a RankedId>>,
    /// The 128-bit trace IDs by their low half, each with the strongest inclusion of its events in the fetch.
    long_ids: HashMap<&'a str, BTreeMap<&'a TraceKey, Inclusion>>,
}

struct Pair<'a> {
    parent: &'a RankedId,
    time: Micros,
    inclusions: Inclusions,
}

/// One way in which an ID leads to a trace.
pub struct Path<'a> {
    pub key: &'a TraceKey,
    pub inclusions: Inclusions,
    /// The key is a request ID without a parent.
    pub is_unpaired: bool,
}

/// The times of the pairs that can affect `query`: twice the margin around its window, in whole hours.
pub fn get_pair_window(query: &Query) -> Range<Micros> {
    let window = query.get_outer_window();
    let reach = get_pair_margin(query).saturating_add(HOUR);
    window.start.saturating_sub(reach)..window.end.saturating_add(reach)
}

/// A lookup uses the pairs of the whole retention.
fn get_pair_margin(query: &Query) -> Micros {
    match query.operation {
        Operation::Trace { .. } => Micros::MAX,
        _ => query.margin,
    }
}

impl<'a> Linker<'a> {
    pub fn new(events: &'a [KnownEvent], query: &'a Query, claims: &Claims) -> Linker<'a> {
        let mut linker = Linker {
            query,
            pairs: HashMap::new(),
            constants: HashMap::new(),
            long_ids: HashMap::new(),
        };
        let has_default_key = query.linking.has_default_key();
        let mut buckets: HashMap<_, Vec<&KnownEvent>> = HashMap::new();
        for event in events {
            let (parents, children) = event.split_ids();
            let is_linked =
                |(rank, _): &&RankedId| !query.linking.no_link || query.linking.is_link_rank(*rank);
            for child in children.iter().filter(is_linked) {
                let hour = event.occurrence.time.div_euclid(HOUR);
                buckets
                    .entry((child, event.occurrence.node, hour))
                    .or_default()
                    .push(event);
            }
            for (_, id) in parents
                .iter()
                .filter(|(rank, id)| has_default_key && *rank == 0 && get_low_half(id) != id)
            {
                let keys = linker.long_ids.entry(get_low_half(id)).or_default();
                let fetch = keys.entry(id).or_insert(Inclusion::Forbidden);
                *fetch = claims.get_inclusions(event).fetch.max(*fetch);
            }
        }
        for ((child, _, hour), events) in buckets {
            let is_constant = |counts_concurrent: bool| {
                let events = events
                    .iter()
                    .filter(|event| counts_concurrent || !event.is_concurrent);
                let parents = BTreeSet::from_iter(events.flat_map(|event| event.split_ids().0));
                match query.linking.is_link_rank(child.0) {
                    true => parents.len() > MAX_PARENT_COUNT,
                    false => parents.len() > MAX_REQUEST_PARENT_COUNT,
                }
            };
            let may_be_constant = is_constant(true);
            if may_be_constant {
                let parents = events.iter().flat_map(|event| event.split_ids().0);
                linker.constants.entry(child).or_default().extend(parents);
            }
            if is_constant(false) {
                continue;
            }
            for event in &events {
                let inclusions =
                    get_pair_inclusions(event, hour, claims).weaken_if(may_be_constant);
                let time = event.occurrence.time;
                let parents = event.split_ids().0.iter();
                linker
                    .pairs
                    .entry(child)
                    .or_default()
                    .extend(parents.map(|parent| Pair {
                        parent,
                        time,
                        inclusions,
                    }));
            }
        }
        linker
    }

    /// Whether `key` is a 128-bit ID that only events outside the coverage have.
    pub fn is_uncovered_long_id(&self, key: &TraceKey) -> bool {
        let keys = self.long_ids.get(get_low_half(key));
        keys.and_then(|keys| keys.get(key)) == Some(&Inclusion::Forbidden)
    }

    pub fn may_be_constant(&self, id: &RankedId) -> bool {
        self.constants.contains_key(id)
    }

    /// The low halves of `ids`, and of all IDs that they would lead to at any time if constants had links.
    pub fn list_ancestors(&self, mut ids: Vec<&'a RankedId>) -> HashSet<&'a str> {
        let mut visited = HashSet::new();
        while let Some(id) = ids.pop() {
            if visited.insert(id) {
                ids.extend(
                    self.pairs
                        .get(id)
                        .into_iter()
                        .flatten()
                        .map(|pair| pair.parent),
                );
                ids.extend(self.constants.get(id).into_iter().flatten());
            }
        }
        visited.into_iter().map(|id| get_low_half(&id.1)).collect()
    }

    /// Appends the traces that `id` leads to at `time`. `inclusions` are those of the path so far.
    pub fn find_paths(
        &self,
        id: &'a RankedId,
        time: Micros,
        inclusions: Inclusions,
        paths: &mut Vec<Path<'a>>,
    ) {
        let (rank, value) = id;
        if *rank == 0 {
            return self.find_long_ids(value, inclusions, paths);
        }
        let margin = get_pair_margin(self.query) as u64;
        let mut is_paired = Inclusions::FORBIDDEN;
        for pair in self.pairs.get(id).into_iter().flatten() {
            let distance = pair.time.abs_diff(time);
            if distance <= margin {
                // No document says on which side a pair at exactly the margin lies.
                let pair_inclusions = pair.inclusions.weaken_if(distance == margin);
                is_paired = is_paired.unite(pair_inclusions);
                self.find_paths(
                    pair.parent,
                    time,
                    inclusions.intersect(pair_inclusions),
                    paths,
                );
            }
        }
        if *rank == REQUEST_ID_RANK && self.query.linking.has_default_key() {
            let inclusions = inclusions.intersect(is_paired.negate());
            paths.push(Path {
                key: value,
                inclusions,
                is_unpaired: !self.query.linking.no_link,
            });
        }
    }

    /// A 64-bit ID belongs to the 128-bit ID that ends in it. Among several of those, it may be in any or none.
    fn find_long_ids(&self, id: &'a TraceKey, inclusions: Inclusions, paths: &mut Vec<Path<'a>>) {
        let mut keys = Vec::from_iter(self.long_ids.get(id.as_str()).into_iter().flatten());
        let inclusions = inclusions.weaken_if(keys.len() > 1);
        if keys.len() != 1 {
            keys.push((&id, &Inclusion::Required));
        }
        paths.extend(keys.into_iter().map(|(&key, &long_fetch)| {
            // The events with the 128-bit ID are the pairs of this link, and the fetch may have lost all of them.
            let link = Inclusions {
                fetch: long_fetch,
                is_lost_after_count: true,
                ..Inclusions::REQUIRED
            };
            Path {
                key,
                inclusions: match long_fetch {
                    Inclusion::Allowed => inclusions.intersect(link),
                    _ => inclusions,
                },
                is_unpaired: false,
            }
        }));
    }
}

/// A node reports the pairs of a whole hour, so those of an hour that it covers in part may or may not be used.
fn get_pair_inclusions(event: &KnownEvent, hour: i64, claims: &Claims) -> Inclusions {
    let mut inclusions = claims.get_inclusions(event);
    if claims.has_gaps {
        for time in [hour * HOUR, (hour + 1) * HOUR - 1] {
            let mut moved = event.clone();
            moved.occurrence.time = time;
            let other = claims.get_inclusions(&moved);
            for (own, other) in [
                (&mut inclusions.count, other.count),
                (&mut inclusions.fetch, other.fetch),
            ] {
                if *own != other {
                    *own = Inclusion::Allowed;
                }
            }
        }
    }
    inclusions
}

impl Inclusions {
    pub const FORBIDDEN: Inclusions = Inclusions::create_uniform(Inclusion::Forbidden);
    pub const REQUIRED: Inclusions = Inclusions::create_uniform(Inclusion::Required);

    const fn create_uniform(inclusion: Inclusion) -> Inclusions {
        Inclusions {
            count: inclusion,
            fetch: inclusion,
            complete: inclusion,
            is_lost_after_count: false,
        }
    }

    fn combine(
        self,
        other: Inclusions,
        choose: impl Fn(Inclusion, Inclusion) -> Inclusion,
    ) -> Inclusions {
        Inclusions {
            count: choose(self.count, other.count),
            fetch: choose(self.fetch, other.fetch),
            complete: choose(self.complete, other.complete),
            is_lost_after_count: self.is_lost_after_count || other.is_lost_after_count,
        }
    }

    pub fn unite(self, other: Inclusions) -> Inclusions {
        self.combine(other, Ord::max)
    }

    pub fn intersect(self, other: Inclusions) -> Inclusions {
        self.combine(other, Ord::min)
    }

    fn negate(self) -> Inclusions {
        self.combine(self, |inclusion, _| match inclusion {
            Inclusion::Forbidden => Inclusion::Required,
            Inclusion::Allowed => Inclusion::Allowed,
            Inclusion::Required => Inclusion::Forbidden,
        })
    }

    /// With `is_uncertain`, what is required is only allowed.
    fn weaken_if(self, is_uncertain: bool) -> Inclusions {
        match is_uncertain {
            true => self.intersect(Inclusions::create_uniform(Inclusion::Allowed)),
            false => self,
        }
    }
}
