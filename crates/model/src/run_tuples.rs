//! The tuples of a run, which several queries may share together with what they derive from them.

use crate::store::Tuple;
use insitu_query::ids::RankMask;
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use std::ops::Deref;
use std::sync::{Arc, Mutex};

/// The usual size of a tuple in a batch, rounded up.
const ENCODED_TUPLE_BYTES: usize = 12;

/// All that the batches of a run for a single owner depend on besides its tuples: its stream, its position, and the
/// steps for which one tuple of a trace is enough.
pub type EncodingKey = (u32, u64, StepMask);

type Batches = Arc<[Vec<u8>]>;

/// Immutable tuples, with their summary and their last encoding.
#[derive(Debug)]
pub struct SharedTuples {
    tuples: Box<[Tuple]>,
    step_counts: [u64; StepMask::BITS as usize],
    ranks: RankMask,
    /// Contains the time of each tuple.
    times: Window,
    encoding: Mutex<Option<(EncodingKey, Batches)>>,
}

#[derive(Clone, Debug)]
pub enum RunTuples {
    Owned(Vec<Tuple>),
    Shared(Arc<SharedTuples>),
}

fn add_step_counts(tuples: &[Tuple], counts: &mut [u64]) {
    for (step, count) in counts.iter_mut().enumerate() {
        let count_event =
            |tuple: &Tuple| u64::from(tuple.steps >> step & u16::from(!tuple.origin.is_same_event));
        *count += tuples.iter().map(count_event).sum::<u64>();
    }
}

fn find_ranks(tuples: &[Tuple]) -> RankMask {
    (tuples.iter()).fold(0, |ranks, tuple| ranks | 1 << tuple.origin.rank)
}

impl SharedTuples {
    /// No tuple has a step from `step_count` on.
    pub fn new(tuples: &[Tuple], step_count: usize) -> SharedTuples {
        let mut step_counts = [0; _];
        add_step_counts(tuples, &mut step_counts[..step_count]);
        let instants = tuples.iter().map(|tuple| Window::at(tuple.time));
        SharedTuples {
            tuples: tuples.into(),
            step_counts,
            ranks: find_ranks(tuples),
            times: instants.reduce(Window::unite).unwrap_or(Window::ALL),
            encoding: Mutex::default(),
        }
    }

    /// Whether each tuple lies in the window of each of its steps. It may be false even so.
    pub fn is_within(&self, step_windows: impl Iterator<Item = Window>) -> bool {
        let mut step_windows = step_windows.fuse();
        self.step_counts.iter().all(|&count| {
            let window = step_windows.next();
            count == 0 || window.is_some_and(|window| window.intersect(self.times) == self.times)
        })
    }

    /// In memory, with an encoding.
    pub fn get_size_bytes(&self) -> usize {
        size_of::<Self>() + self.tuples.len() * (size_of::<Tuple>() + ENCODED_TUPLE_BYTES)
    }

    /// Calls `encode` unless the last call had the same `key`.
    pub fn get_batches(&self, key: EncodingKey, encode: impl FnOnce() -> Vec<Vec<u8>>) -> Batches {
        let lock = || self.encoding.lock().expect("no holder of the lock panics");
        let known = lock().clone().filter(|(known_key, _)| *known_key == key);
        let (_, batches) = known.unwrap_or_else(|| {
            let encoding = (key, encode().into());
            *lock() = Some(Clone::clone(&encoding));
            encoding
        });
        batches
    }
}

impl RunTuples {
    /// Copies shared tuples first.
    pub fn to_mut(&mut self) -> &mut Vec<Tuple> {
        match self {
            RunTuples::Owned(tuples) => tuples,
            RunTuples::Shared(shared) => {
                *self = shared.to_vec().into();
                self.to_mut()
            }
        }
    }

    /// Adds the number of events of each step to its entry of `counts`.
    pub fn add_step_counts(&self, counts: &mut [u64]) {
        match self {
            RunTuples::Owned(tuples) => add_step_counts(tuples, counts),
            RunTuples::Shared(shared) => {
                (counts.iter_mut().zip(shared.step_counts)).for_each(|(sum, count)| *sum += count)
            }
        }
    }

    /// The ranks of the tuples' IDs.
    pub fn find_ranks(&self) -> RankMask {
        match self {
            RunTuples::Owned(tuples) => find_ranks(tuples),
            RunTuples::Shared(shared) => shared.ranks,
        }
    }

    /// The memory that they keep from being freed.
    pub fn get_size_bytes(&self) -> usize {
        match self {
            RunTuples::Owned(tuples) => tuples.capacity() * size_of::<Tuple>(),
            RunTuples::Shared(shared) => shared.get_size_bytes(),
        }
    }
}

impl Deref for SharedTuples {
    type Target = [Tuple];

    fn deref(&self) -> &[Tuple] {
        &self.tuples
    }
}

impl Deref for RunTuples {
    type Target = [Tuple];

    #[inline]
    fn deref(&self) -> &[Tuple] {
        match self {
            RunTuples::Owned(tuples) => tuples,
            RunTuples::Shared(shared) => shared,
        }
    }
}

impl Default for RunTuples {
    fn default() -> RunTuples {
        Vec::new().into()
    }
}

impl PartialEq for RunTuples {
    fn eq(&self, other: &RunTuples) -> bool {
        **self == **other
    }
}

impl Eq for RunTuples {}

impl From<Vec<Tuple>> for RunTuples {
    fn from(tuples: Vec<Tuple>) -> RunTuples {
        RunTuples::Owned(tuples)
    }
}

impl FromIterator<Tuple> for RunTuples {
    fn from_iter<I: IntoIterator<Item = Tuple>>(tuples: I) -> RunTuples {
        Vec::from_iter(tuples).into()
    }
}

impl<'a> IntoIterator for &'a RunTuples {
    type Item = &'a Tuple;
    type IntoIter = std::slice::Iter<'a, Tuple>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}
