//! The wire format of tuples: about 10 to 12 bytes each.
//!
//! A batch is one byte, its slice or [`ALL_SLICES`], and a list of tuples. It decodes without any other batch. Integers in brackets are LEB128, and
//! the others are little-endian.
//!
//! ```text
//! tuple  = fingerprint (8 bytes)  head (2, 3, 4 or 8 bytes)  change?
//! head   = zigzag(time - previous time) << 3 | has_change << 2 | length code (0 to 3)
//! change = [steps << 1 | has_run]  run?
//! run    = [stream]  [position]  [resolution]  [group length + 1, or 0]  group
//! ```
//!
//! A tuple's position is its run's plus the number of tuples since, so file order costs no bytes.

use crate::{DecodeError, scale_hash};
use insitu_query::pattern::StepMask;
use insitu_query::store::{MAX_RUN_TUPLES, Tuple, TupleRun};
use insitu_query::varint::{read_varint, write_varint};
use insitu_query::{Micros, Resolution};

/// The slots of the table that finds repeated tuples. A trace's events are near each other in a file.
const RECENT_TRACE_SLOTS: usize = 1 << 12;

/// The head states its own length, so that neither side branches on the usual ones as LEB128 would.
#[inline]
fn get_head_length(length_code: u64) -> usize {
    if length_code < 3 {
        length_code as usize + 2
    } else {
        std::hint::cold_path();
        8
    }
}

/// A writer with many tuples splits each partition by hash into this many slices, with batches of their own.
/// The owner can then join one slice at a time, in memory that stays in the CPU's cache.
pub(crate) const SLICE_COUNT: usize = 32;
const ALL_SLICES: u8 = u8::MAX;
const MIN_SLICE_TUPLES: u64 = 500;

/// Splits a partition evenly into `range_count` ranges, by the bits that [`get_partition`] does not use.
pub(crate) fn get_hash_range(fingerprint: u64, range_count: usize) -> usize {
    scale_hash(fingerprint << 32, range_count)
}

/// The one slice that all tuples of `batch` are in, if it states one.
pub(crate) fn get_slice(batch: &[u8]) -> Option<usize> {
    batch.first().map(|&slice| usize::from(slice)).filter(|&slice| slice < SLICE_COUNT)
}

/// The partition of a trace, from the high bits of its fingerprint.
pub fn get_partition(fingerprint: u64, partition_count: usize) -> usize {
    scale_hash(fingerprint, partition_count)
}

/// Encodes one node's tuples into open batches for each partition.
pub struct BatchWriter {
    /// By partition, and then by slice.
    batches: Vec<OpenBatch>,
    partition_count: usize,
    /// 1 or [`SLICE_COUNT`].
    slice_count: usize,
    existence_steps: StepMask,
    run_count: u64,
}

#[derive(Clone, Default)]
struct OpenBatch {
    bytes: Vec<u8>,
    /// The tuples of the current run. This buffer stays in the CPU's cache, and the end of `bytes` does not.
    run_bytes: Vec<u8>,
    /// Of the last tuple.
    time: Micros,
    state: TupleState,
}

/// What is sent only when it changes, in one word: the writer's `run_count`, the resolution and the steps.
/// It is 0 in an empty batch.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct TupleState(u64);

impl TupleState {
    #[inline]
    fn new(run_number: u64, tuple: &Tuple) -> TupleState {
        TupleState((run_number << 8 | tuple.resolution as u64) << StepMask::BITS | u64::from(tuple.steps))
    }

    fn has_same_run(self, other: TupleState) -> bool {
        (self.0 ^ other.0) >> StepMask::BITS == 0
    }
}

impl BatchWriter {
    /// A tuple that has only `existence_steps` is left out if a later one of its run says the same. Pass
    /// [`crate::get_existence_steps`] for that. `expected_tuple_count` is an estimate for the node.
    pub fn new(partition_count: usize, existence_steps: StepMask, expected_tuple_count: u64) -> BatchWriter {
        let is_large = expected_tuple_count >= MIN_SLICE_TUPLES * (partition_count * SLICE_COUNT) as u64;
        let slice_count = if is_large { SLICE_COUNT } else { 1 };
        let batches = vec![OpenBatch::default(); partition_count * slice_count];
        BatchWriter { batches, partition_count, slice_count, existence_steps, run_count: 0 }
    }

    /// Appends the tuples of `run` that `is_included` accepts, and returns their number.
    pub fn push_run(&mut self, run: &TupleRun, is_included: impl Fn(&Tuple) -> bool) -> u64 {
        self.run_count += 1;
        let is_redundant = self.find_redundant_tuples(run);
        let (partition_count, slice_count, run_number) =
            (self.partition_count, self.slice_count, self.run_count);
        let (batches, has_groups) = (&mut self.batches[..], !run.groups.is_empty());
        let mut tuple_count = 0;
        for (index, tuple) in run.tuples.iter().enumerate() {
            if is_redundant.get(index) != Some(&true) && is_included(tuple) {
                let slice = get_hash_range(tuple.fingerprint, slice_count);
                let batch =
                    &mut batches[get_partition(tuple.fingerprint, partition_count) * slice_count + slice];
                let state = TupleState::new(run_number, tuple);
                if batch.state == state && !has_groups {
                    batch.push_tuple(tuple, false);
                } else {
                    batch.push_changed_tuple(run, index, state);
                }
                tuple_count += 1;
            }
        }
        for (index, batch) in batches.iter_mut().enumerate().filter(|(_, batch)| !batch.run_bytes.is_empty())
        {
            if batch.bytes.is_empty() {
                batch.bytes.push(if slice_count == 1 { ALL_SLICES } else { (index % slice_count) as u8 });
            }
            batch.bytes.append(&mut batch.run_bytes);
        }
        tuple_count
    }

    /// Removes the batches of at least `min_bytes`, each with its partition. 0 takes all but the empty ones.
    pub fn take_batches(&mut self, min_bytes: usize) -> Vec<(usize, Vec<u8>)> {
        let batches = self.batches.iter_mut().enumerate();
        batches
            .filter(|(_, batch)| batch.bytes.len() >= min_bytes.max(1))
            .map(|(index, batch)| (index / self.slice_count, batch.take_bytes(min_bytes + min_bytes / 8)))
            .collect()
    }

    /// One flag per tuple, or none if no tuple can be redundant.
    fn find_redundant_tuples(&self, run: &TupleRun) -> Vec<bool> {
        if self.existence_steps == 0 || !run.groups.is_empty() {
            return Vec::new();
        }
        let mut is_redundant = vec![false; run.tuples.len()];
        let mut recent: Vec<Option<&Tuple>> = vec![None; RECENT_TRACE_SLOTS];
        for (index, tuple) in run.tuples.iter().enumerate().rev() {
            let slot = &mut recent[tuple.fingerprint as usize % RECENT_TRACE_SLOTS];
            is_redundant[index] = slot.is_some_and(|later| {
                later.fingerprint == tuple.fingerprint
                    && later.time >= tuple.time
                    && tuple.steps & !(later.steps & self.existence_steps) == 0
            });
            if !is_redundant[index] {
                *slot = Some(tuple);
            }
        }
        is_redundant
    }
}

impl OpenBatch {
    /// Ends the batch, and starts one with a capacity of `next_capacity` bytes.
    fn take_bytes(&mut self, next_capacity: usize) -> Vec<u8> {
        (self.time, self.state) = (0, TupleState::default());
        std::mem::replace(&mut self.bytes, Vec::with_capacity(next_capacity))
    }

    #[inline(always)]
    fn push_tuple(&mut self, tuple: &Tuple, has_change: bool) {
        let delta = tuple.time.wrapping_sub(self.time);
        let head = ((delta << 1) ^ (delta >> 63)).cast_unsigned() << 3 | u64::from(has_change) << 2;
        let length_code =
            u64::from(head >= 1 << 16) + u64::from(head >= 1 << 24) + u64::from(head >= 1 << 32);
        let end = self.run_bytes.len() + 8 + get_head_length(length_code);
        self.run_bytes.extend_from_slice(
            &(u128::from(head | length_code) << 64 | u128::from(tuple.fingerprint)).to_le_bytes(),
        );
        self.run_bytes.truncate(end);
        self.time = tuple.time;
    }

    #[inline(never)]
    fn push_changed_tuple(&mut self, run: &TupleRun, index: usize, state: TupleState) {
        let (tuple, previous) = (&run.tuples[index], std::mem::replace(&mut self.state, state));
        let has_run = !previous.has_same_run(state) || !run.groups.is_empty();
        self.push_tuple(tuple, true);
        write_varint(&mut self.run_bytes, u64::from(tuple.steps) << 1 | u64::from(has_run));
        if has_run {
            let group = run.groups.get(index).and_then(Option::as_deref);
            write_varint(&mut self.run_bytes, run.stream.into());
            write_varint(&mut self.run_bytes, run.position + index as u64);
            write_varint(&mut self.run_bytes, tuple.resolution as u64);
            write_varint(&mut self.run_bytes, group.map_or(0, |value| value.len() as u64 + 1));
            self.run_bytes.extend_from_slice(group.unwrap_or_default());
        }
    }
}

/// What consecutive tuples of a batch share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Run<'a> {
    pub stream: u32,
    pub position: u64,
    pub resolution: Resolution,
    pub group: Option<&'a [u8]>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct DecodedTuple {
    pub fingerprint: u64,
    pub time: Micros,
    pub steps: StepMask,
    pub index_in_run: u16,
}

const MALFORMED: DecodeError = DecodeError("tuple batch");

/// Visits each tuple with its run.
#[inline]
pub(crate) fn read_batch<'a>(
    mut bytes: &'a [u8],
    mut visit: impl FnMut(&Run<'a>, DecodedTuple),
) -> Result<(), DecodeError> {
    bytes.split_off_first().ok_or(MALFORMED)?;
    let mut run = Run { stream: 0, position: 0, resolution: Resolution::default(), group: None };
    // The first tuple is rejected unless it starts a run.
    let mut index_in_run = MAX_RUN_TUPLES;
    let (mut time, mut steps): (Micros, StepMask) = (0, 0);
    while !bytes.is_empty() {
        let (fingerprint, rest) = bytes.split_first_chunk().ok_or(MALFORMED)?;
        let fingerprint = u64::from_le_bytes(*fingerprint);
        let padded_head =
            rest.first_chunk().map_or_else(|| read_short_word(rest), |word| u64::from_le_bytes(*word));
        let head_length = get_head_length(padded_head & 3);
        bytes = rest.get(head_length..).ok_or(MALFORMED)?;
        let head = padded_head & u64::MAX >> (64 - 8 * head_length);
        time = time.wrapping_add((head >> 4).cast_signed() ^ -(head >> 3 & 1).cast_signed());
        if head >> 2 & 1 == 1 {
            // With a copy, `bytes` itself can stay in registers.
            let mut rest = bytes;
            let change = read_integer(&mut rest)?;
            steps = StepMask::try_from(change >> 1).map_err(|_| MALFORMED)?;
            if change & 1 == 1 {
                (run, index_in_run) = (read_run(&mut rest)?, 0);
            }
            bytes = rest;
        }
        let index = u16::try_from(index_in_run).map_err(|_| MALFORMED)?;
        visit(&run, DecodedTuple { fingerprint, time, steps, index_in_run: index });
        index_in_run += 1;
    }
    Ok(())
}

#[cold]
fn read_short_word(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
}

fn read_run<'a>(bytes: &mut &'a [u8]) -> Result<Run<'a>, DecodeError> {
    let stream = u32::try_from(read_integer(bytes)?).map_err(|_| MALFORMED)?;
    let position = read_integer(bytes)?;
    let resolutions = [Resolution::Microsecond, Resolution::Millisecond, Resolution::Second];
    let resolution = *resolutions.get(read_integer(bytes)? as usize).ok_or(MALFORMED)?;
    let group = match read_integer(bytes)? {
        0 => None,
        length => Some(bytes.split_off(..length as usize - 1).ok_or(MALFORMED)?),
    };
    Ok(Run { stream, position, resolution, group })
}

#[inline]
fn read_integer(bytes: &mut &[u8]) -> Result<u64, DecodeError> {
    read_varint(bytes).ok_or(MALFORMED)
}
