//! A sender's work: moves the tuples whose times do not matter from its runs into sets.

use super::{Class, Set, encode_set};
use crate::batch_writer::RECENT_TRACE_SLOTS;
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
    state: Mutex<State>,
}

struct State {
    newest: Edge,
    oldest: Edge,
    sets: Sets,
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

#[derive(Default)]
struct Sets(BTreeMap<Class, Set>);

/// The tuples of one run that are in one class.
struct Piece {
    class: Class,
    /// Contains the time of every tuple of the class.
    cell: Window,
    set: Set,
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
    /// The class of `tuple`, and a range of times around its own that have the same.
    fn classify_tuple(&self, tuple: &Tuple) -> (Class, Window) {
        let is_positive = tuple.steps & self.positive_steps != 0;
        let unsettled_since = self.settled_until.saturating_add(1);
        let (since, until) = match tuple.time {
            _ if !is_positive => (Micros::MIN, Micros::MAX),
            time if time < self.since => (Micros::MIN, self.since),
            time if time < unsettled_since => (self.since, unsettled_since),
            _ => (self.since.max(unsettled_since), Micros::MAX),
        };
        let is_timed = is_positive && tuple.time >= self.since;
        let spec = self.aggregate.filter(|_| is_timed);
        let bucket = spec.and_then(|spec| spec.get_bucket_window(tuple.time));
        let cell = Window { since, until }.intersect(bucket.unwrap_or(Window::ALL));
        let class = Class {
            steps: tuple.steps,
            rank: tuple.origin.rank,
            cell_start: is_timed.then_some(cell.since),
        };
        (class, cell)
    }

    /// Splits `tuples` by class, and drops most repeated fingerprints. It needs no lock.
    fn split_tuples<'t>(&self, tuples: impl Iterator<Item = &'t Tuple>) -> Vec<Piece> {
        let mut pieces = Vec::<Piece>::new();
        // By a fingerprint's low bits, its index in the set that it was last added to.
        let mut recent = [0u32; RECENT_TRACE_SLOTS];
        let mut index = 0;
        for tuple in tuples {
            let is_of_piece = |piece: &Piece| {
                (piece.class.steps, piece.class.rank) == (tuple.steps, tuple.origin.rank)
                    && piece.cell.contains(tuple.time)
            };
            if !pieces.get(index).is_some_and(is_of_piece) {
                index = pieces.iter().rposition(is_of_piece).unwrap_or_else(|| {
                    let (class, cell) = self.classify_tuple(tuple);
                    let set = Set {
                        times: Window::at(tuple.time),
                        fingerprints: Vec::new(),
                    };
                    pieces.push(Piece { class, cell, set });
                    pieces.len() - 1
                });
            }
            let set = &mut pieces[index].set;
            set.times = set.times.unite(Window::at(tuple.time));
            let slot = &mut recent[tuple.fingerprint as usize % RECENT_TRACE_SLOTS];
            if set.fingerprints.get(*slot as usize) != Some(&tuple.fingerprint) {
                *slot = set.fingerprints.len() as u32;
                set.fingerprints.push(tuple.fingerprint);
            }
        }
        pieces
    }
}

impl Sets {
    fn add_pieces(&mut self, pieces: Vec<Piece>) {
        for Piece { class, set, .. } in pieces {
            let times = set.times;
            let known = self.0.entry(class).or_insert(Set {
                times,
                fingerprints: Vec::new(),
            });
            known.times = known.times.unite(times);
            known.fingerprints.extend(set.fingerprints);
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
            sets: Sets::default(),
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
        let (newest_time, oldest_product) = {
            let state = self.state.lock();
            (state.newest.min_product, state.oldest.min_product)
        };
        let mut edge_tuples = Vec::new();
        let inner_tuples = run.tuples.iter().filter(|tuple| {
            let partition = scale_hash(tuple.fingerprint, self.partition_count);
            if !(is_present(tuple) & self.partitions.contains(&partition)) {
                return false;
            }
            let is_at_edge = (tuple.time > newest_time
                || tuple.time.saturating_neg() > oldest_product)
                && tuple.steps & spec.positive_steps != 0
                && tuple.time >= spec.since;
            edge_tuples.extend(is_at_edge.then_some(**tuple));
            !is_at_edge
        });
        let pieces = spec.split_tuples(inner_tuples);
        let mut state = self.state.lock();
        state.sets.add_pieces(pieces);
        state.newest.exchange_tuples(&mut edge_tuples);
        state.oldest.exchange_tuples(&mut edge_tuples);
        drop(state);
        let pieces = spec.split_tuples(edge_tuples.iter());
        self.state.lock().sets.add_pieces(pieces);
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
                tuples: tuples.to_vec().into(),
                groups: Vec::new(),
            });
        }
        self.batches.finish();
        let get_partition = |fingerprint: u64| scale_hash(fingerprint, self.partition_count);
        for (class, mut set) in sets.0 {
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
