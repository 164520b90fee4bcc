//! A sender's work: moves the tuples whose times do not matter from its runs into sets.

use super::{Class, Set, encode_set};
use crate::{BatchWriter, filter_run, scale_hash};
use insitu_model::aggregate::AggregateSpec;
use insitu_model::store::{MAX_RUN_TUPLES, Tuple, TupleRun};
use insitu_query::Micros;
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

/// For tuples whose order does not matter.
pub(super) const UNORDERED_STREAM: u32 = u32::MAX;
/// One in this many tuples keeps its time at either end of the window, which is 28 s of an even hour.
const TUPLES_PER_EDGE_TUPLE: u64 = 128;
const MIN_EDGE_TUPLES: usize = 128;
/// A longer set is split, which bounds the size of a frame.
const MAX_SET_FINGERPRINTS: usize = 1 << 16;

/// Which tuples go into sets, and what their times can decide.
#[derive(Clone, Copy)]
pub struct PresenceSpec<'a> {
    /// Some of [`crate::get_existence_steps`]. A tuple with any other step keeps its time.
    pub steps: StepMask,
    /// From [`crate::get_positive_steps`].
    pub positive_steps: StepMask,
    /// The start of [`crate::MatchContext::window`].
    pub since: Micros,
    /// As in [`crate::MatchContext`].
    pub settled_until: Micros,
    /// It has no groups.
    pub aggregate: Option<&'a AggregateSpec>,
}

/// Encodes one node's tuples, from any number of threads.
pub struct PresenceWriter<'a> {
    spec: PresenceSpec<'a>,
    batches: BatchWriter<'a>,
    partition_count: usize,
    partitions: Range<usize>,
    state: Mutex<State<'a>>,
}

struct State<'a> {
    newest: Edge,
    oldest: Edge,
    sets: Sets<'a>,
}

/// Keeps the tuples with the highest or the lowest times.
struct Edge {
    /// Multiplies a time so that the highest products are kept.
    sign: Micros,
    count: usize,
    /// Up to twice `count`.
    tuples: Vec<Tuple>,
    /// `count` tuples have a product of at least this.
    min_product: Micros,
}

struct Sets<'a> {
    spec: PresenceSpec<'a>,
    /// Consecutive tuples are usually in one cell, and this is the last one's.
    cell: Window,
    by_class: BTreeMap<Class, Set>,
}

impl Edge {
    fn new(sign: Micros, count: usize) -> Edge {
        Edge {
            sign,
            count,
            tuples: Vec::new(),
            min_product: Micros::MIN,
        }
    }

    /// Exchanges some of `tuples` for those that it no longer keeps.
    fn exchange_tuples(&mut self, tuples: &mut Vec<Tuple>) {
        let sign = self.sign;
        let get_product = |tuple: &Tuple| tuple.time.saturating_mul(sign);
        (self.tuples).extend(tuples.extract_if(.., |tuple| get_product(tuple) > self.min_product));
        if self.tuples.len() > 2 * self.count {
            let get_key = |tuple: &Tuple| Reverse(get_product(tuple));
            self.min_product = get_product(
                self.tuples
                    .select_nth_unstable_by_key(self.count, get_key)
                    .1,
            );
            tuples.extend(self.tuples.drain(self.count..));
        }
    }
}

impl PresenceSpec<'_> {
    /// Whether the time of `tuple` can be a match time.
    fn is_timed(&self, tuple: &Tuple) -> bool {
        tuple.steps & self.positive_steps != 0 && tuple.time >= self.since
    }

    /// The cell of a tuple that [`Self::is_timed`].
    fn find_cell(&self, time: Micros) -> Window {
        let bucket = self.aggregate.and_then(|spec| spec.get_bucket_window(time));
        let unsettled_since = self.settled_until.saturating_add(1);
        let (since, until) = match time < unsettled_since {
            true => (self.since, unsettled_since),
            false => (self.since.max(unsettled_since), Micros::MAX),
        };
        Window { since, until }.intersect(bucket.unwrap_or(Window::ALL))
    }
}

impl Sets<'_> {
    fn add_tuples(&mut self, mut tuples: &[Tuple]) {
        while let Some(first) = tuples.first() {
            let is_timed = self.spec.is_timed(first);
            if is_timed && !self.cell.contains(first.time) {
                self.cell = self.spec.find_cell(first.time);
            }
            let is_of_class = |tuple: &&Tuple| {
                (tuple.steps, tuple.origin.rank) == (first.steps, first.origin.rank)
                    && self.spec.is_timed(tuple) == is_timed
                    && (!is_timed || self.cell.contains(tuple.time))
            };
            let length = 1 + tuples[1..].iter().take_while(is_of_class).count();
            let class = Class {
                steps: first.steps,
                rank: first.origin.rank,
                cell_start: is_timed.then_some(self.cell.since),
            };
            let set = self.by_class.entry(class).or_insert(Set {
                times: Window::at(first.time),
                fingerprints: Vec::new(),
            });
            for tuple in &tuples[..length] {
                set.times = set.times.unite(Window::at(tuple.time));
                set.fingerprints.push(tuple.fingerprint);
            }
            tuples = &tuples[length..];
        }
    }
}

impl<'a> PresenceWriter<'a> {
    /// `batches` takes the other tuples, and has the partitions. The node has about `tuple_count` in all partitions.
    pub fn new(spec: PresenceSpec<'a>, batches: BatchWriter<'a>, tuple_count: u64) -> Self {
        let (partition_count, partitions) = batches.get_partitions();
        let share = tuple_count.saturating_mul(partitions.len() as u64) / partition_count as u64;
        let edge_count = MIN_EDGE_TUPLES.max((share / TUPLES_PER_EDGE_TUPLE) as usize);
        let state = State {
            newest: Edge::new(1, edge_count),
            oldest: Edge::new(-1, edge_count),
            sets: Sets {
                spec,
                cell: Window { since: 0, until: 0 },
                by_class: BTreeMap::new(),
            },
        };
        PresenceWriter {
            batches,
            spec,
            partition_count,
            partitions,
            state: Mutex::new(state),
        }
    }

    /// `run` has no groups.
    pub fn push_run(&self, run: &TupleRun) {
        let spec = &self.spec;
        let is_present = |tuple: &Tuple| tuple.steps & !spec.steps == 0;
        if !run.tuples.iter().all(is_present) {
            (self.batches).push_run(&filter_run(run, |_, tuple| !is_present(tuple)));
        }
        let mut tuples = filter_run(run, |_, tuple| {
            let partition = scale_hash(tuple.fingerprint, self.partition_count);
            is_present(tuple) & self.partitions.contains(&partition)
        })
        .tuples;
        let untimed = Vec::from_iter(tuples.extract_if(.., |tuple| !spec.is_timed(tuple)));
        let state = &mut *self.state.lock();
        state.newest.exchange_tuples(&mut tuples);
        state.oldest.exchange_tuples(&mut tuples);
        state.sets.add_tuples(&tuples);
        state.sets.add_tuples(&untimed);
    }

    /// Passes each set to `emit` with its partition, and finishes the batches.
    pub fn finish(self, emit: impl Fn(usize, Vec<u8>)) {
        let State {
            newest,
            oldest,
            sets,
        } = self.state.into_inner();
        let edge_tuples = [oldest.tuples, newest.tuples].concat();
        for (position, tuples) in (0..)
            .step_by(MAX_RUN_TUPLES)
            .zip(edge_tuples.chunks(MAX_RUN_TUPLES))
        {
            self.batches.push_run(&TupleRun {
                stream: UNORDERED_STREAM,
                position,
                tuples: tuples.to_vec(),
                groups: Vec::new(),
            });
        }
        self.batches.finish();
        let get_partition = |fingerprint: u64| scale_hash(fingerprint, self.partition_count);
        for (class, mut set) in sets.by_class {
            set.fingerprints.sort_unstable();
            set.fingerprints.dedup();
            let partitions = (set.fingerprints)
                .chunk_by(|&left, &right| get_partition(left) == get_partition(right));
            for part in partitions.flat_map(|partition| partition.chunks(MAX_SET_FINGERPRINTS)) {
                emit(get_partition(part[0]), encode_set(class, set.times, part));
            }
        }
    }
}
