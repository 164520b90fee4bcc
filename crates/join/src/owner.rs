//! An owner's work: groups its partition's tuples by trace, and counts and ranks the matches.
//!
//! Batches stay encoded until all have arrived. They are then decoded into buckets that fit the CPU cache,
//! and each bucket is grouped with a small hash table.

use crate::DecodeError;
use crate::batch::{Run, SLICE_COUNT, get_hash_range, get_slice, read_batch};
use crate::clocks::TraceEvent;
use crate::evaluator::{Evaluator, MatchContext, Outcome, Verdict};
use crate::steps::{could_match, get_required_steps};
use crate::trace_table::{Record, TraceTable};
use insitu_query::Micros;
use insitu_query::aggregate::{Aggregate, AggregateSpec, GroupBy};
use insitu_query::pattern::StepMask;
use insitu_query::record::Count;
use insitu_query::store::Work;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// The encoded bytes that one pass decodes, which bounds its memory to about 40 MB. Larger inputs are read
/// once per hash range.
const PASS_BYTES: usize = 16 << 20;
const MIN_THREAD_BYTES: usize = 512 << 10;
const MAX_THREADS: usize = 4;
const MIN_SLICED_RATIO: usize = 4;
const BUCKET_BYTES: usize = 32 << 10;
const MIN_TUPLE_BYTES: usize = 10;
const MAX_TIME_COUNTS: usize = 1 << 12;

pub struct JoinRequest<'a> {
    pub context: MatchContext<'a>,
    /// How many of the newest matches to return. All that tie with the last one are returned too.
    pub limit: usize,
    /// Newer matches are counted but not returned, which continues an earlier page.
    pub max_match_time: Micros,
    /// A trace's group is the value on its latest event that has one and matches a step that is not negated.
    pub aggregate: Option<&'a AggregateSpec>,
    pub work: &'a Work,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Winner {
    pub match_time: Micros,
    pub fingerprint: u64,
    pub verdict: Verdict,
}

/// The result of one partition, or of several after [`JoinResult::merge`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JoinResult {
    /// The number of matches by [`Verdict`].
    match_counts: [u64; 3],
    /// The possible matches whose search reached its step limit. They make the count inexact.
    pub undecided_count: u64,
    pub first_match_time: Option<Micros>,
    /// Newest first.
    pub winners: Vec<Winner>,
    pub aggregate: Aggregate,
}

impl JoinResult {
    /// `is_covered` is as in [`Verdict::get_certainty`]. The caller clears `exact` if a gap affected the count.
    pub fn get_count(&self, is_covered: bool) -> Count {
        let [possible, certain_if_covered, certain] = self.match_counts;
        let total = possible + certain_if_covered + certain;
        let certain = certain + if is_covered { certain_if_covered } else { 0 };
        Count { total, certain, possible: total - certain, exact: self.undecided_count == 0 }
    }

    /// Adds the result of another partition, and keeps the newest `limit` winners with their ties.
    pub fn merge(&mut self, other: JoinResult, limit: usize) {
        for (count, other_count) in self.match_counts.iter_mut().zip(other.match_counts) {
            *count += other_count;
        }
        self.undecided_count += other.undecided_count;
        self.first_match_time = self.first_match_time.into_iter().chain(other.first_match_time).min();
        self.aggregate.merge(other.aggregate);
        self.winners.extend(other.winners);
        self.truncate_winners(limit);
    }

    /// Sorts the winners and drops those behind `limit`. Returns the match time that a new winner needs.
    fn truncate_winners(&mut self, limit: usize) -> Micros {
        self.winners.sort_by_key(|&winner| Reverse(winner));
        let min_match_time = match limit.checked_sub(1) {
            Some(last) => self.winners.get(last).map_or(Micros::MIN, |winner| winner.match_time),
            None => Micros::MAX,
        };
        self.winners.truncate(self.winners.partition_point(|winner| winner.match_time >= min_match_time));
        min_match_time
    }
}

/// The distinct fingerprints of the tuples that have one of `steps`, to build an [`crate::IdFilter`] from.
pub fn read_fingerprints(batches: &[(u32, &[u8])], steps: StepMask) -> Result<Vec<u64>, DecodeError> {
    let mut fingerprints = Vec::new();
    for (_, batch) in batches {
        read_batch(batch, |_, tuple| {
            fingerprints.extend((tuple.steps & steps != 0).then_some(tuple.fingerprint))
        })?;
    }
    fingerprints.sort_unstable();
    fingerprints.dedup();
    Ok(fingerprints)
}

/// The number of threads that [`join_passes`] can use on `batches`. Together they decode at most `PASS_BYTES`
/// at a time, which takes passes by slice.
pub fn count_useful_threads(batches: &[(u32, &[u8])]) -> usize {
    if !is_by_slice(batches) {
        return 1;
    }
    let byte_count = count_bytes(batches);
    (byte_count / MIN_THREAD_BYTES).min(SLICE_COUNT * PASS_BYTES / byte_count).clamp(1, MAX_THREADS)
}

fn count_bytes<'a>(batches: impl IntoIterator<Item = &'a (u32, &'a [u8])>) -> usize {
    batches.into_iter().map(|(_, batch)| batch.len()).sum()
}

/// Every pass decodes the batches that have no slice, so passes by slice pay only if those are few.
fn is_by_slice(batches: &[(u32, &[u8])]) -> bool {
    let sliced_byte_count = count_bytes(batches.iter().filter(|(_, batch)| get_slice(batch).is_some()));
    sliced_byte_count > (count_bytes(batches) - sliced_byte_count) * MIN_SLICED_RATIO
}

/// Evaluates the pattern on `batches`, each with the index of its node. No tuple may occur twice.
pub fn join_batches(request: &JoinRequest<'_>, batches: &[(u32, &[u8])]) -> Result<JoinResult, DecodeError> {
    join_passes(request, batches, &AtomicUsize::new(0))
}

/// One thread's share of [`join_batches`]. The threads share `next_pass`, which starts at 0, and their results
/// are to be merged.
pub fn join_passes(
    request: &JoinRequest<'_>,
    batches: &[(u32, &[u8])],
    next_pass: &AtomicUsize,
) -> Result<JoinResult, DecodeError> {
    let (byte_count, is_by_slice) = (count_bytes(batches), is_by_slice(batches));
    let pass_count =
        byte_count.div_ceil(PASS_BYTES).next_multiple_of(if is_by_slice { SLICE_COUNT } else { 1 });
    let bucket_count = byte_count.div_ceil(pass_count.max(1) * BUCKET_BYTES);
    let mut buckets: Vec<Vec<Record>> = Vec::new();
    buckets.resize_with(bucket_count, || Vec::with_capacity(byte_count.min(BUCKET_BYTES) / MIN_TUPLE_BYTES));
    let mut runs = Vec::new();
    let mut table = TraceTable::default();
    let mut collector = Collector::new(request);
    let root = &request.context.pattern.root;
    let required_steps = get_required_steps(root);
    let has_alternatives = !could_match(root, required_steps);
    while let pass = next_pass.fetch_add(1, Relaxed)
        && pass < pass_count
    {
        runs.clear();
        let is_in_pass = |slice| !is_by_slice || slice == pass * SLICE_COUNT / pass_count;
        for &(node, batch) in batches.iter().filter(|(_, batch)| get_slice(batch).is_none_or(is_in_pass)) {
            let mut is_run_stored = false;
            read_batch(batch, |run, tuple| {
                is_run_stored &= tuple.index_in_run > 0;
                let index = get_hash_range(tuple.fingerprint, pass_count * bucket_count);
                let Some(bucket) = buckets.get_mut(index.wrapping_sub(pass * bucket_count)) else { return };
                if !std::mem::replace(&mut is_run_stored, true) {
                    runs.push((node, *run));
                }
                bucket.push(Record {
                    fingerprint: tuple.fingerprint,
                    time: tuple.time,
                    run: runs.len() as u32 - 1,
                    index_in_run: tuple.index_in_run,
                    steps: tuple.steps,
                });
            })?;
            request.work.progress.fetch_add(1, Relaxed);
        }
        for bucket in &mut buckets {
            if request.work.is_cancelled.load(Relaxed) {
                return Ok(JoinResult::default());
            }
            table.group_records(bucket, required_steps);
            table.visit_traces(bucket, |steps, records| {
                if !has_alternatives || could_match(root, steps) {
                    collector.add_trace(records, &runs);
                }
            });
            bucket.clear();
            request.work.progress.fetch_add(1, Relaxed);
        }
    }
    collector.flush_time_counts();
    collector.result.truncate_winners(request.limit);
    Ok(collector.result)
}

/// Evaluates traces one by one and keeps the result.
struct Collector<'a> {
    request: &'a JoinRequest<'a>,
    evaluator: Evaluator<'a>,
    events: Vec<TraceEvent>,
    result: JoinResult,
    /// The matches that an aggregate without groups has yet to get: by time bucket, their count and oldest time.
    time_counts: foldhash::HashMap<Micros, (u64, Micros)>,
    min_match_time: Micros,
    /// The number of winners at which they are truncated again.
    winner_capacity: usize,
}

impl<'a> Collector<'a> {
    fn new(request: &'a JoinRequest<'a>) -> Collector<'a> {
        Collector {
            request,
            evaluator: Evaluator::new(request.context),
            events: Vec::new(),
            result: JoinResult::default(),
            time_counts: foldhash::HashMap::default(),
            min_match_time: Micros::MIN,
            winner_capacity: request.limit,
        }
    }

    #[inline]
    fn add_trace(&mut self, records: &[&Record], runs: &[(u32, Run<'_>)]) {
        self.events.clear();
        self.events.extend(records.iter().map(|record| get_event(record, runs)));
        let Some((outcome, match_time)) = self.evaluator.evaluate(&mut self.events) else { return };
        let (verdict, result) = (outcome.get_verdict(), &mut self.result);
        result.match_counts[verdict as usize] += 1;
        result.undecided_count += u64::from(outcome == Outcome::Undecided);
        result.first_match_time =
            Some(result.first_match_time.map_or(match_time, |first| first.min(match_time)));
        match self.request.aggregate {
            None => {}
            Some(spec) if matches!(spec.by, GroupBy::Nothing) => self.add_time_count(spec, match_time),
            Some(spec) => {
                let positive_records =
                    records.iter().filter(|record| record.steps & self.evaluator.positive_steps != 0);
                let groups = positive_records
                    .filter_map(|record| Some((get_event(record, runs), runs[record.run as usize].1.group?)));
                result.aggregate.add(spec, match_time, &[groups.max().map(|(_, group)| group)], 1, None);
            }
        }
        if (self.min_match_time..=self.request.max_match_time).contains(&match_time) {
            let result = &mut self.result;
            result.winners.push(Winner { match_time, fingerprint: records[0].fingerprint, verdict });
            if result.winners.len() > self.winner_capacity {
                self.min_match_time = result.truncate_winners(self.request.limit);
                self.winner_capacity = 2 * result.winners.len();
            }
        }
    }

    #[inline]
    fn add_time_count(&mut self, spec: &AggregateSpec, time: Micros) {
        let entry = self.time_counts.entry(spec.get_bucket(time).unwrap_or(0)).or_insert((0, time));
        *entry = (entry.0 + 1, entry.1.min(time));
        if self.time_counts.len() >= MAX_TIME_COUNTS {
            self.flush_time_counts();
        }
    }

    fn flush_time_counts(&mut self) {
        let Some(spec) = self.request.aggregate else { return };
        for (_, (count, time)) in self.time_counts.drain() {
            self.result.aggregate.add(spec, time, &[], count, None);
        }
    }
}

#[inline]
fn get_event(record: &Record, runs: &[(u32, Run<'_>)]) -> TraceEvent {
    let (node, run) = &runs[record.run as usize];
    TraceEvent {
        time: record.time,
        node: *node,
        stream: run.stream,
        position: run.position.wrapping_add(record.index_in_run.into()),
        steps: record.steps,
        resolution: run.resolution,
    }
}
