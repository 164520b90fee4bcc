//! A sender's work: splits its runs of tuples by hash into batches.

use crate::batch::{
    FieldLayout, Header, MAX_BATCH_TUPLES, MAX_SLICE_BITS, count_fingerprint_bits, encode_batch,
};
use crate::{scale_hash, select_indexes};
use insitu_model::run_tuples::RunTuples;
use insitu_model::store::{Tuple, TupleRun};
use insitu_query::pattern::StepMask;
use parking_lot::Mutex;
use std::borrow::Cow;
use std::ops::Range;

/// The slots of the table that finds repeated tuples. A trace's events are near each other in a file.
pub(crate) const RECENT_TRACE_SLOTS: usize = 1 << 12;
/// A smaller slice would cost more to find than to decode.
const MIN_SLICE_TUPLES: usize = 32;
/// A run with fewer tuples for each partition is deferred, to be concatenated with its neighbours.
const MIN_BATCH_TUPLES: usize = 256;
const MAX_DEFERRED_TUPLES: usize = 1 << 18;
const MAX_DEFERRED_GROUP_BYTES: usize = 8 << 20;
/// The slices are numbered in 16 bits.
pub const MAX_PARTITIONS: usize = 1 << u16::BITS;

/// Encodes one node's tuples, from any number of threads.
pub struct BatchWriter<'a> {
    partition_count: usize,
    partitions: Range<usize>,
    existence_steps: StepMask,
    emit: &'a (dyn Fn(usize, Vec<u8>) + Sync),
    deferred: Mutex<DeferredRuns>,
}

#[derive(Default)]
struct DeferredRuns {
    /// A run that is already encoded is here without its tuples, since no concatenation may span it.
    runs: Vec<TupleRun>,
    tuple_count: usize,
    group_bytes: usize,
}

impl DeferredRuns {
    fn add_boundary(&mut self, encoded: &TupleRun) {
        self.runs.push(TupleRun {
            stream: encoded.stream,
            position: encoded.position,
            ..TupleRun::default()
        });
    }
}

/// The tuples of `run` that `is_included` accepts, given their index. No branch depends on its result.
#[inline]
pub fn filter_run(run: &TupleRun, mut is_included: impl FnMut(usize, &Tuple) -> bool) -> TupleRun {
    let (tuples, mut indexes) = (&*run.tuples, Vec::new());
    select_indexes(
        tuples
            .iter()
            .enumerate()
            .map(|(index, tuple)| is_included(index, tuple)),
        &mut indexes,
    );
    let indexes = indexes.iter().map(|&index| index as usize);
    TupleRun {
        stream: run.stream,
        position: run.position,
        tuples: indexes.clone().map(|index| tuples[index]).collect(),
        groups: indexes
            .map_while(|index| run.groups.get(index).cloned())
            .collect(),
    }
}

/// An upper bound on the memory of the group values of `run`.
pub fn measure_groups(run: &TupleRun) -> usize {
    run.groups.iter().flatten().map(|value| value.len()).sum()
}

impl<'a> BatchWriter<'a> {
    /// Passes each batch to `emit` with its partition, which is one of `partitions`. `partition_count` is at
    /// most [`MAX_PARTITIONS`]. A tuple that has only `existence_steps` is left out if a later one of its run
    /// says the same. Pass [`crate::get_existence_steps`] for that.
    pub fn new(
        partition_count: usize,
        partitions: Range<usize>,
        existence_steps: StepMask,
        emit: &'a (dyn Fn(usize, Vec<u8>) + Sync),
    ) -> BatchWriter<'a> {
        assert!(
            !partitions.is_empty() && (partitions.end..=MAX_PARTITIONS).contains(&partition_count)
        );
        BatchWriter {
            partition_count,
            partitions,
            existence_steps,
            emit,
            deferred: Mutex::default(),
        }
    }

    /// The number of all partitions, and those that it encodes.
    pub(crate) fn get_partitions(&self) -> (usize, Range<usize>) {
        (self.partition_count, self.partitions.clone())
    }

    pub fn push_run(&self, run: &TupleRun) {
        match &run.tuples {
            RunTuples::Shared(shared)
                if self.partition_count == 1
                    && run.groups.is_empty()
                    && shared.len() >= MIN_BATCH_TUPLES =>
            {
                let key = (run.stream, run.position, self.existence_steps);
                let batches = shared.get_batches(key, || self.encode_alone(run));
                self.deferred.lock().add_boundary(run);
                (batches.iter()).for_each(|batch| (self.emit)(0, batch.clone()));
            }
            _ => self.encode_or_defer(run),
        }
    }

    /// The batches of `run` for a single partition.
    fn encode_alone(&self, run: &TupleRun) -> Vec<Vec<u8>> {
        let batches = Mutex::new(Vec::new());
        let emit = |_, batch| batches.lock().push(batch);
        let writer = BatchWriter::new(1, 0..1, self.existence_steps, &emit);
        writer.encode_or_defer(run);
        writer.finish();
        batches.into_inner()
    }

    fn encode_or_defer(&self, run: &TupleRun) {
        let run = self.select_tuples(run);
        let tuple_count = run.tuples.len();
        if tuple_count == 0 {
            return;
        }
        let group_bytes = measure_groups(&run);
        let mut deferred = self.deferred.lock();
        if tuple_count < MIN_BATCH_TUPLES * self.partitions.len()
            && deferred.tuple_count + tuple_count <= MAX_DEFERRED_TUPLES
            && deferred.group_bytes + group_bytes <= MAX_DEFERRED_GROUP_BYTES
        {
            deferred.group_bytes += group_bytes;
            deferred.tuple_count += tuple_count;
            deferred.runs.push(run.into_owned());
        } else {
            deferred.add_boundary(&run);
            drop(deferred);
            self.encode_range(&run, 0..tuple_count);
        }
    }

    /// Encodes the deferred runs. Only now is it known which of them are adjacent.
    pub fn finish(self) {
        let mut runs = std::mem::take(&mut self.deferred.lock().runs);
        runs.sort_unstable_by_key(|run| (run.stream, run.position));
        // Runs at one position overlap, so a concatenation with one would reorder the tuples of another's traces.
        let get_start = |run: &TupleRun| (run.stream, run.position);
        for overlapping in runs.chunk_by_mut(|left, right| get_start(left) == get_start(right)) {
            if overlapping.len() > 1 {
                for run in overlapping.iter_mut().filter(|run| !run.tuples.is_empty()) {
                    self.encode_range(run, 0..run.tuples.len());
                    run.tuples = RunTuples::default();
                }
            }
        }
        runs.dedup_by(|next, previous| {
            let is_adjacent = next.stream == previous.stream
                && !next.tuples.is_empty()
                && !previous.tuples.is_empty();
            if is_adjacent {
                previous.tuples.to_mut().extend(&next.tuples);
                previous.groups.append(&mut next.groups);
            }
            is_adjacent
        });
        for run in runs.iter().filter(|run| !run.tuples.is_empty()) {
            self.encode_range(run, 0..run.tuples.len());
        }
    }

    /// Drops the tuples that are redundant or of other partitions.
    fn select_tuples<'r>(&self, run: &'r TupleRun) -> Cow<'r, TupleRun> {
        let mut run = Cow::Borrowed(run);
        if self.partitions.len() < self.partition_count {
            run = Cow::Owned(filter_run(&run, |_, tuple| {
                let partition = scale_hash(tuple.fingerprint, self.partition_count);
                partition.wrapping_sub(self.partitions.start) < self.partitions.len()
            }));
        }
        remove_redundant_tuples(run, self.existence_steps)
    }

    /// Emits the tuples of `run` in `range`, which is not empty, as one batch per partition if they fit.
    fn encode_range(&self, run: &TupleRun, range: Range<usize>) {
        let tuples = &run.tuples[range.clone()];
        let Some(fields) = (tuples.len() <= MAX_BATCH_TUPLES)
            .then(|| FieldLayout::fit_tuples(tuples))
            .flatten()
        else {
            let middle = range.start.midpoint(range.end);
            self.encode_range(run, range.start..middle);
            return self.encode_range(run, middle..range.end);
        };
        let slice_bits = self.choose_slice_bits(tuples.len(), &fields);
        let (indexes, slice_starts) = self.sort_by_slice(tuples, slice_bits);
        let groups = run.groups.get(range.clone()).unwrap_or_default();
        let starts_by_partition = slice_starts
            .windows((1 << slice_bits) + 1)
            .step_by(1 << slice_bits);
        for (partition, starts) in self.partitions.clone().zip(starts_by_partition) {
            let (start, end) = (starts[0], starts[1 << slice_bits]);
            if start < end {
                let header = Header {
                    stream: run.stream,
                    position: run.position + range.start as u64,
                    partition: partition as u32,
                    partition_count: self.partition_count as u32,
                    slice_bits,
                    tuple_count: end - start,
                    fields,
                };
                let inner_starts = starts[1..1 << slice_bits]
                    .iter()
                    .map(|inner_start| inner_start - start);
                let indexes = &indexes[start.into()..end.into()];
                (self.emit)(
                    partition,
                    encode_batch(&header, inner_starts, indexes, tuples, groups),
                );
            }
        }
    }

    fn choose_slice_bits(&self, tuple_count: usize, fields: &FieldLayout) -> u8 {
        let max_slice_count = tuple_count / self.partitions.len() / MIN_SLICE_TUPLES;
        let Some(slice_bits) = max_slice_count.checked_ilog2() else {
            return 0;
        };
        // Twice as many slices imply one more bit of the fingerprint, which may save a byte in every record.
        let saves_byte = (fields.count_bits()
            + count_fingerprint_bits((self.partition_count as u64) << slice_bits))
            % 8
            == 1;
        MAX_SLICE_BITS.min(slice_bits as u8 + u8::from(saves_byte))
    }

    /// A stable counting sort. Returns the indexes of `tuples`, and where in them each slice starts and the last
    /// one ends.
    fn sort_by_slice(&self, tuples: &[Tuple], slice_bits: u8) -> (Vec<u16>, Vec<u16>) {
        let (all_count, first) = (
            self.partition_count << slice_bits,
            self.partitions.start << slice_bits,
        );
        let slices: Vec<u16> = tuples
            .iter()
            .map(|tuple| (scale_hash(tuple.fingerprint, all_count) - first) as u16)
            .collect();
        let mut bounds = vec![0u16; (self.partitions.len() << slice_bits) + 1];
        slices
            .iter()
            .for_each(|&slice| bounds[usize::from(slice)] += 1);
        (1..bounds.len()).for_each(|slice| bounds[slice] += bounds[slice - 1]);
        let mut indexes = vec![0; tuples.len()];
        // Each bound moves from its slice's end to its start.
        for (index, &slice) in slices.iter().enumerate().rev() {
            let bound = &mut bounds[usize::from(slice)];
            *bound -= 1;
            indexes[usize::from(*bound)] = index as u16;
        }
        (indexes, bounds)
    }
}

/// `run` without the tuples that a [`BatchWriter`] with `existence_steps` leaves out.
pub fn remove_redundant_tuples(
    run: Cow<'_, TupleRun>,
    existence_steps: StepMask,
) -> Cow<'_, TupleRun> {
    if existence_steps != 0 && run.groups.is_empty() {
        let is_redundant = find_redundant_tuples(&run.tuples, existence_steps);
        if is_redundant.contains(&true) {
            return Cow::Owned(filter_run(&run, |index, _| !is_redundant[index]));
        }
    }
    run
}

/// For each tuple, whether a later one of its trace has all its steps, and those are `existence_steps`.
fn find_redundant_tuples(tuples: &[Tuple], existence_steps: StepMask) -> Vec<bool> {
    let mut is_redundant = vec![false; tuples.len()];
    let last_index = tuples.len().saturating_sub(1);
    let mut recent = [last_index as u32; RECENT_TRACE_SLOTS];
    for (index, tuple) in tuples[..last_index].iter().enumerate().rev() {
        let slot = &mut recent[tuple.fingerprint as usize % RECENT_TRACE_SLOTS];
        let later = &tuples[*slot as usize];
        is_redundant[index] = (later.fingerprint == tuple.fingerprint)
            & (later.time >= tuple.time)
            & (tuple.steps & !(later.steps & existence_steps) == 0);
        *slot = std::hint::select_unpredictable(is_redundant[index], *slot, index as u32);
    }
    is_redundant
}
