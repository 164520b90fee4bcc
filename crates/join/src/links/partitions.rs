//! Splits a node's links among the owners of hash partitions, from one read of its pairs for each hour.

use super::collect::{LinkCollector, build_link};
use super::node::{Children, LOWEST_ID, is_short_key, visit_links};
use super::{Link, LinkContext, PartitionLinks, TooManyLinks, get_partition};
use crate::{IdFilter, scale_hash};
use insitu_model::links::{LinkSnapshot, Pair};
use insitu_query::Micros;
use insitu_query::ids::{Id, Rank};
use insitu_query::time::{HOUR, Window};
use parking_lot::Mutex;

/// A longer range is not read an hour at a time.
const MAX_SEPARATE_HOURS: Micros = 10_000;
/// With this many hash ranges, the pairs of each are sorted in the CPU's cache.
const MIN_BUCKET_COUNT: usize = 256;
/// A bucket grows by chunks of up to this many pairs, so that it copies none.
const MAX_CHUNK_PAIRS: usize = 256;
/// These take 42 MB.
const PAIR_LIMITS: PairLimits = PairLimits {
    max_count: 1_700_000,
    max_bucket_count: 1 << 15,
};

/// The children of one partition whose links are packed.
pub enum NeededChildren {
    None,
    All,
    Filtered(IdFilter),
}

#[derive(Clone, Copy)]
struct PairLimits {
    /// The buckets past this many pairs take another read.
    max_count: usize,
    /// A larger bucket, as of a constant, takes a read that merges repeated pairs.
    max_bucket_count: usize,
}

/// The rank of all children is equal.
#[derive(Clone, Copy)]
#[repr(C, packed)]
struct StoredPair {
    child: u64,
    parent: u64,
    time: Micros,
    parent_rank: Rank,
}

#[derive(Default)]
struct Bucket {
    full_chunks: Vec<Vec<StoredPair>>,
    last_chunk: Vec<StoredPair>,
    /// Of all chunks.
    capacity: usize,
}

/// The pairs of one read, by hash range of their children.
struct Buckets {
    limits: PairLimits,
    /// `None` for a bucket that is past its limit.
    buckets: Vec<Option<Bucket>>,
    /// The read is for the buckets from `start` to `end`, which shrinks as pairs arrive.
    start: usize,
    end: usize,
    /// The sum of the buckets' capacities.
    capacity: usize,
}

impl NeededChildren {
    /// `needed` has one entry for each partition.
    #[inline]
    fn contains(needed: &[NeededChildren], child: u64) -> bool {
        match &needed[scale_hash(child, needed.len())] {
            NeededChildren::None => false,
            NeededChildren::All => true,
            NeededChildren::Filtered(filter) => filter.contains(child),
        }
    }
}

impl Buckets {
    #[inline]
    fn add_pair(&mut self, pair: &Pair) {
        let index = scale_hash(pair.child.fingerprint, self.buckets.len());
        let is_full = |bucket: &Bucket| bucket.last_chunk.len() == bucket.last_chunk.capacity();
        if self.buckets[index].as_ref().is_some_and(is_full) {
            self.grow_bucket(index);
        }
        if let Some(bucket) = &mut self.buckets[index] {
            bucket.last_chunk.push(StoredPair {
                child: pair.child.fingerprint,
                parent: pair.parent.fingerprint,
                time: pair.time,
                parent_rank: pair.parent.rank,
            });
        }
    }

    /// May drop the bucket `index`, and those at the end.
    #[cold]
    fn grow_bucket(&mut self, index: usize) {
        let mut bucket = self.take_bucket(index).unwrap_or_default();
        if bucket.capacity < self.limits.max_bucket_count {
            let length = bucket.capacity.clamp(1, MAX_CHUNK_PAIRS);
            let full_chunk = std::mem::replace(&mut bucket.last_chunk, Vec::with_capacity(length));
            bucket.full_chunks.push(full_chunk);
            bucket.capacity += length;
            self.capacity += bucket.capacity;
            self.buckets[index] = Some(bucket);
        }
        while self.capacity > self.limits.max_count && self.end > self.start + 1 {
            self.end -= 1;
            self.take_bucket(self.end);
        }
    }

    fn take_bucket(&mut self, index: usize) -> Option<Bucket> {
        let bucket = self.buckets[index].take()?;
        self.capacity -= bucket.capacity;
        Some(bucket)
    }
}

/// The links of the `needed` children of `rank`, with their times cut to the context's window, by partition.
/// `needed` has one entry for each partition. A constant has a link to itself. Fails once `reserve_bytes` refuses their
/// size so far.
pub fn pack_partitions(
    snapshot: &dyn LinkSnapshot,
    context: LinkContext<'_>,
    (rank, needed): (Rank, &[NeededChildren]),
    mut reserve_bytes: impl FnMut(usize) -> bool,
) -> Result<Vec<PartitionLinks>, TooManyLinks> {
    let window = context.get_pair_window();
    let length = match window.until.saturating_sub(window.since) / HOUR {
        ..=MAX_SEPARATE_HOURS => HOUR.cast_unsigned(),
        _ => u64::MAX,
    };
    let empty = PartitionLinks::from_links(rank, context.window, &[]);
    let (mut packs, mut byte_count) = (vec![empty; needed.len()], 0);
    let mut pack_links = |mut links: Vec<Link>| {
        links.retain_mut(|link| {
            link.times = link.times.intersect(context.window);
            link.times.since < link.times.until
        });
        let get_index = |link: &Link| get_partition(link.child, needed.len() as u32) as usize;
        for links in links.chunk_by(|left, right| get_index(left) == get_index(right)) {
            let pack = &mut packs[get_index(&links[0])];
            byte_count -= pack.get_size_bytes();
            pack.add_links(links);
            byte_count += pack.get_size_bytes();
        }
        reserve_bytes(byte_count)
    };
    let mut since = window.since;
    while since < window.until {
        let until = since.saturating_add_unsigned(length).min(window.until);
        let search = PairSearch {
            snapshot,
            context,
            rank,
            needed,
            window: Window { since, until },
        };
        search.visit_links(PAIR_LIMITS, &mut pack_links)?;
        since = until;
    }
    packs.iter_mut().for_each(PartitionLinks::finish);
    Ok(packs)
}

/// The pairs in `window`, which is whole hours, of the `needed` children of `rank`.
struct PairSearch<'a> {
    snapshot: &'a dyn LinkSnapshot,
    context: LinkContext<'a>,
    rank: Rank,
    needed: &'a [NeededChildren],
    window: Window,
}

impl PairSearch<'_> {
    /// Passes the links, and those that mark constants, to `accept` in parts. Fails if that returns false.
    fn visit_links(
        &self,
        limits: PairLimits,
        mut accept: impl FnMut(Vec<Link>) -> bool,
    ) -> Result<(), TooManyLinks> {
        let bucket_count = MIN_BUCKET_COUNT.next_multiple_of(self.needed.len());
        let mut is_oversized = vec![false; bucket_count];
        let (mut start, mut constants) = (0, Vec::new());
        while start < bucket_count {
            let mut buckets = self.read_buckets(limits, start, bucket_count);
            for (index, is_oversized) in (start..buckets.end).zip(&mut is_oversized[start..]) {
                let bucket = buckets.take_bucket(index);
                *is_oversized = bucket.is_none();
                let mut bucket = bucket.unwrap_or_default();
                bucket.full_chunks.push(bucket.last_chunk);
                if !accept(self.build_links(bucket.full_chunks.concat(), &mut constants)?) {
                    return Err(TooManyLinks);
                }
            }
            start = buckets.end;
        }
        if is_oversized.contains(&true) {
            let needed = self.needed;
            let is_left = |child| {
                is_oversized[scale_hash(child, bucket_count)]
                    && NeededChildren::contains(needed, child)
            };
            let children = (self.rank, Children::Filtered(&is_left));
            let (snapshot, context) = (self.snapshot, self.context);
            constants.extend(visit_links(
                snapshot,
                context,
                children,
                self.window,
                &mut accept,
            )?);
        }
        constants.sort_unstable();
        let build_marker = |child| Link::mark_constant(child, self.context.window);
        match accept(constants.into_iter().map(build_marker).collect()) {
            true => Ok(()),
            false => Err(TooManyLinks),
        }
    }

    /// As many of `bucket_count` buckets from `start` on as fit `limits`.
    fn read_buckets(&self, limits: PairLimits, start: usize, bucket_count: usize) -> Buckets {
        let buckets = Mutex::new(Buckets {
            limits,
            buckets: Vec::from_iter(
                (0..bucket_count).map(|index| (index >= start).then(Bucket::default)),
            ),
            start,
            end: bucket_count,
            capacity: 0,
        });
        let needed = self.needed;
        (self.snapshot).visit_pairs(self.rank, None, self.window, &|pairs| {
            let mut buckets = buckets.lock();
            let is_needed = |pair: &&Pair| NeededChildren::contains(needed, pair.child.fingerprint);
            (pairs.iter().filter(is_needed)).for_each(|pair| buckets.add_pair(pair));
        });
        buckets.into_inner()
    }

    /// The links of all `pairs` of some children. Adds the constants among those to `constants`.
    fn build_links(
        &self,
        mut pairs: Vec<StoredPair>,
        constants: &mut Vec<Id>,
    ) -> Result<Vec<Link>, TooManyLinks> {
        pairs.sort_unstable_by_key(|pair| pair.child);
        let expand_pair = |pair: &StoredPair| Pair {
            child: Id {
                rank: self.rank,
                fingerprint: pair.child,
            },
            parent: Id {
                rank: pair.parent_rank,
                fingerprint: pair.parent,
            },
            time: pair.time,
        };
        let drops_constants = !is_short_key(self.context, self.rank);
        let mut repeated = LinkCollector::new(self.context, drops_constants, LOWEST_ID);
        let mut links = Vec::with_capacity(pairs.len());
        for pairs in pairs.chunk_by(|left, right| { left.child } == { right.child }) {
            match pairs {
                [pair] => links.push(build_link(self.context, expand_pair(pair))),
                _ => repeated.add_pairs(pairs.iter().map(expand_pair)),
            }
        }
        // A bucket has fewer pairs than a collector holds links.
        let repeated = repeated.finish()?;
        links.extend(repeated.links);
        constants.extend(repeated.constants);
        Ok(links)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_model::facts::FactSpec;
    use insitu_model::links::{FoundEvent, IdPresence, QueryFields};
    use insitu_model::store::{StepScan, Tuple, TupleRun};
    use insitu_query::ids::IdFields;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use std::ops::ControlFlow;
    use std::sync::Arc;

    const RANK: Rank = 2;

    struct Pairs(Vec<Pair>);

    impl LinkSnapshot for Pairs {
        fn visit_pairs(
            &self,
            _: Rank,
            _: Option<&[u64]>,
            _: Window,
            visit: &(dyn Fn(&[Pair]) + Sync),
        ) {
            self.0.chunks(100).for_each(visit);
        }

        fn bind_fields(&self, _: Arc<QueryFields>) {}

        fn get_id_presence(&self, _: Window) -> IdPresence {
            IdPresence::default()
        }

        fn read_fact_tuples(
            &self,
            _: &[StepScan],
            _: &FactSpec,
            _: &(dyn Fn(&Tuple) -> bool + Sync),
            _: &(dyn Fn(&TupleRun) -> ControlFlow<()> + Sync),
        ) {
        }

        fn visit_events(
            &self,
            _: &[Id],
            _: Window,
            _: &[StepScan],
            _: &(dyn Fn(&FoundEvent<'_>) -> ControlFlow<()> + Sync),
        ) {
        }
    }

    #[test]
    fn buckets_give_the_links_of_one_collector_whatever_their_limits() {
        let build_id = |rank, number: u64| Id {
            rank,
            fingerprint: number.wrapping_mul(0x9e37_79b9_7f4a_7c15),
        };
        for seed in 0..40 {
            let rng = &mut StdRng::seed_from_u64(seed);
            // The children 1 to 3 have about as many parents as make a constant.
            let pairs = Pairs(Vec::from_iter((0..3_000).map(|_| {
                let child = match rng.random_bool(0.2) {
                    true => rng.random_range(1..4),
                    false => rng.random_range(4..4_000),
                };
                let parent = child + rng.random_range(0..if child < 4 { 150 } else { 2 });
                Pair {
                    child: build_id(RANK, child),
                    parent: build_id(rng.random_range(0..2), parent),
                    time: rng.random_range(0..HOUR * (1 + seed as Micros % 2)),
                }
            })));
            let context = LinkContext {
                fields: &IdFields::default(),
                fingerprint_seed: 0,
                margin: rng.random_range(1..HOUR),
                window: Window::ALL,
                frontier: rng.random_range(-HOUR..HOUR / 2),
            };
            let children = Vec::from_iter((0..2_000).map(|it| build_id(RANK, it).fingerprint));
            let filter = IdFilter::encode_bloom(&children);
            let needed = (0..rng.random_range(1..8)).map(|_| match rng.random_range(0..3) {
                0 => NeededChildren::None,
                1 => NeededChildren::All,
                _ => NeededChildren::Filtered(IdFilter::decode(&filter).unwrap()),
            });
            let search = PairSearch {
                snapshot: &pairs,
                context,
                rank: RANK,
                needed: &Vec::from_iter(needed),
                window: Window::ALL,
            };
            let limits = PairLimits {
                max_count: [300, 2_000, 1 << 20][rng.random_range(0..3)],
                max_bucket_count: [1, 40, 1 << 15][rng.random_range(0..3)],
            };
            let mut links = Vec::new();
            let accept = |part| {
                links.extend(part);
                true
            };
            search.visit_links(limits, accept).unwrap();
            let mut collector = LinkCollector::new(context, true, LOWEST_ID);
            let is_needed =
                |pair: &Pair| NeededChildren::contains(search.needed, pair.child.fingerprint);
            collector.add_pairs(pairs.0.iter().copied().filter(is_needed));
            let collected = collector.finish().unwrap();
            let markers =
                (collected.constants.iter()).map(|&it| Link::mark_constant(it, Window::ALL));
            let mut expected = Vec::from_iter(collected.links.into_iter().chain(markers));
            for links in [&mut links, &mut expected] {
                links.retain(|link| link.times.since < link.times.until);
                links.sort_by_key(|it| (it.child, it.parent, it.times.since, it.times.until));
            }
            assert!(links == expected, "seed {seed}");
        }
    }
}
