//! What each kind of query does with its matches.

use super::aggregates::value_counts::ValueCounts;
use crate::pool::{Cost, TASK_COST};
use crate::query::lines::last_search::FoundEvent;
use crate::query::select::selection::{Batch, Demand, Projection, Sink, split_field_names};
use crate::snapshot::log_file::LogFile;
use insitu_memory::{AggregateSize, LargeAggregatePermit};
use insitu_model::aggregate::{Aggregate, AggregateSpec};
use insitu_model::record::compare_results;
use insitu_model::run_tuples::{RunTuples, SharedTuples};
use insitu_model::store::{LineSearch, MAX_RUN_TUPLES, StepCounts, TupleRun, Work};
use insitu_query::Micros;
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};

const MAX_THREAD_AGGREGATE_BYTES: usize = 512 << 10;
const MIN_HUGE_AGGREGATE_BYTES: usize = 2 << 20;
/// Each run costs a header in every hash partition, and the owners decode long runs faster.
const RUN_TUPLES: usize = 24 << 10;
/// Tuples are costly if at least this many log bytes were read for each.
const COSTLY_TUPLE_BYTES: u64 = 64;
const TASK_COST_PER_LINE: Cost = 25;

/// Counts the matches of each step, and keeps them while they are few.
pub struct CountSink<'a> {
    max_tuple_count: u64,
    /// The limit instead, while the tuples are costly.
    max_costly_count: u64,
    /// The index does not know which matches have an ID, since a value of `--key` or `--link` may be a placeholder.
    needs_ids: bool,
    work: &'a Work,
    /// The log bytes of `work` before this count.
    initial_log_bytes: u64,
    /// Some matches were only counted.
    is_over_limit: AtomicBool,
    /// Two lower bounds on the sum of the final counts: from the index, and from the matches so far.
    expected_count: AtomicU64,
    accepted_count: AtomicU64,
    totals: Mutex<StepCounts>,
}

impl<'a> CountSink<'a> {
    pub fn new(
        step_count: usize,
        max_tuple_count: u64,
        max_costly_count: u64,
        needs_ids: bool,
        work: &'a Work,
    ) -> CountSink<'a> {
        let totals = Mutex::new(StepCounts {
            counts: vec![0; step_count],
            runs: Some(Vec::new()),
        });
        CountSink {
            max_tuple_count,
            max_costly_count,
            needs_ids,
            work,
            initial_log_bytes: work.log_bytes_read.load(Ordering::Relaxed),
            is_over_limit: false.into(),
            expected_count: 0.into(),
            accepted_count: 0.into(),
            totals,
        }
    }

    pub fn into_counts(self) -> StepCounts {
        let keeps_runs = self.keeps_runs();
        let StepCounts { counts, runs } = self.totals.into_inner();
        StepCounts {
            counts,
            runs: runs.filter(|_| keeps_runs),
        }
    }

    /// May take `run`.
    fn add_run(&self, run: &mut TupleRun) -> ControlFlow<()> {
        let StepCounts { counts, runs } = &mut *self.totals.lock();
        run.add_step_counts(counts);
        self.accepted_count
            .store(counts.iter().sum(), Ordering::Relaxed);
        runs.take_if(|_| !self.keeps_runs());
        if let Some(runs) = runs {
            runs.push(std::mem::take(run));
        }
        ControlFlow::Continue(())
    }

    fn keeps_runs(&self) -> bool {
        let load = |counter: &AtomicU64| counter.load(Ordering::Relaxed);
        let log_bytes = load(&self.work.log_bytes_read) - self.initial_log_bytes;
        let max_costly_count = self.max_costly_count.min(log_bytes / COSTLY_TUPLE_BYTES);
        if load(&self.expected_count).max(load(&self.accepted_count))
            > self.max_tuple_count.max(max_costly_count)
        {
            self.is_over_limit.store(true, Ordering::Relaxed);
        }
        !self.is_over_limit.load(Ordering::Relaxed)
    }
}

impl Sink for CountSink<'_> {
    fn has_cost_limit(&self) -> bool {
        true
    }

    fn accept(&self, file: &LogFile, batch: &mut Batch) -> ControlFlow<()> {
        visit_runs(file, batch, |run| self.add_run(run))
    }

    fn accept_shared(
        &self,
        file: &LogFile,
        start_offset: u64,
        tuples: &Arc<SharedTuples>,
    ) -> ControlFlow<()> {
        self.add_run(&mut create_shared_run(file, start_offset, tuples))
    }

    fn get_match_capacity(&self) -> u64 {
        (self.max_tuple_count).saturating_sub(self.accepted_count.load(Ordering::Relaxed))
    }

    fn expect_matches(&self, count: u64) {
        self.expected_count.fetch_add(count, Ordering::Relaxed);
    }

    fn add_counts(&self, counts: &[u64]) {
        self.totals
            .lock()
            .counts
            .iter_mut()
            .zip(counts)
            .for_each(|(total, count)| *total += count);
    }

    fn get_demand(&self, _window: Window) -> Demand {
        if self.keeps_runs() || self.needs_ids {
            Demand::Matches
        } else {
            Demand::Counts
        }
    }

    fn get_batch_length(&self) -> usize {
        RUN_TUPLES
    }
}

/// For a selection whose visitor takes the matches.
pub struct DiscardingSink;

impl Sink for DiscardingSink {
    fn accept(&self, _file: &LogFile, _batch: &mut Batch) -> ControlFlow<()> {
        ControlFlow::Continue(())
    }
}

pub struct TupleSink<'a> {
    pub emit: &'a (dyn Fn(&TupleRun) -> ControlFlow<()> + Sync),
}

impl Sink for TupleSink<'_> {
    fn has_cost_limit(&self) -> bool {
        true
    }

    fn accept(&self, file: &LogFile, batch: &mut Batch) -> ControlFlow<()> {
        visit_runs(file, batch, |run| (self.emit)(run))
    }

    fn accept_shared(
        &self,
        file: &LogFile,
        start_offset: u64,
        tuples: &Arc<SharedTuples>,
    ) -> ControlFlow<()> {
        (self.emit)(&create_shared_run(file, start_offset, tuples))
    }

    fn get_batch_length(&self) -> usize {
        RUN_TUPLES
    }

    /// No run is longer than its task.
    fn get_task_cost(&self) -> Cost {
        8 * TASK_COST
    }
}

fn create_shared_run(file: &LogFile, start_offset: u64, tuples: &Arc<SharedTuples>) -> TupleRun {
    TupleRun {
        stream: file.get_ordered_stream(),
        position: file.get_position(start_offset),
        tuples: RunTuples::Shared(tuples.clone()),
        groups: Vec::new(),
    }
}

/// Visits the matches of `batch` as runs, which `visit` may take.
fn visit_runs(
    file: &LogFile,
    batch: &mut Batch,
    mut visit: impl FnMut(&mut TupleRun) -> ControlFlow<()>,
) -> ControlFlow<()> {
    // The last run takes over the batch's vectors, so only an oversized batch is copied.
    while !batch.tuples.is_empty() {
        let min_start = batch.tuples.len().saturating_sub(MAX_RUN_TUPLES);
        // The tuples of one event stay in one run.
        let is_first = |index: &usize| !batch.tuples[*index].origin.is_same_event;
        let start = (min_start..batch.tuples.len())
            .find(is_first)
            .unwrap_or(min_start);
        let (tuples, groups) = match start {
            0 => (
                std::mem::take(&mut batch.tuples),
                std::mem::take(&mut batch.values),
            ),
            _ => (
                batch.tuples.split_off(start),
                batch.values.split_off(start.min(batch.values.len())),
            ),
        };
        // Each event has at least one byte, so `position + i` stays below the next run's position.
        let position = file.get_position(batch.start_offset) + start as u64;
        let mut run = TupleRun {
            stream: file.get_ordered_stream(),
            position,
            tuples: tuples.into(),
            groups,
        };
        visit(&mut run)?;
        if start == 0 {
            batch.tuples = std::mem::take(run.tuples.to_mut());
            batch.tuples.clear();
        }
    }
    ControlFlow::Continue(())
}

/// Counts matches and keeps the newest, or the oldest of a reversed search.
pub struct NewestSink<'a> {
    search: &'a LineSearch<'a>,
    node: &'a str,
    count: AtomicU64,
    /// In no order, and up to a quarter more than the limit.
    newest: Mutex<Vec<FoundEvent>>,
    /// No event whose [`Self::rank_time`] is lower can be among those.
    min_time: AtomicI64,
}

impl<'a> NewestSink<'a> {
    pub fn new(search: &'a LineSearch<'a>, node: &'a str) -> NewestSink<'a> {
        let min_time = AtomicI64::new(if search.limit == 0 {
            Micros::MAX
        } else {
            Micros::MIN
        });
        NewestSink {
            search,
            node,
            count: AtomicU64::new(0),
            newest: Mutex::default(),
            min_time,
        }
    }

    /// Higher for a time that comes earlier in the result.
    #[inline]
    fn rank_time(&self, time: Micros) -> Micros {
        if self.search.is_reversed { !time } else { time }
    }

    #[inline]
    fn compare_events(&self, left: &FoundEvent, right: &FoundEvent) -> std::cmp::Ordering {
        compare_results(
            left.get_sort_key(),
            right.get_sort_key(),
            self.search.is_reversed,
        )
    }

    /// The count, and the kept events in the order of the result.
    pub fn into_events(self) -> (u64, Vec<FoundEvent>) {
        let mut newest = std::mem::take(&mut *self.newest.lock());
        newest.sort_unstable_by(|left, right| self.compare_events(left, right));
        newest.truncate(self.search.limit);
        (
            if self.search.needs_count {
                self.count.into_inner()
            } else {
                0
            },
            newest,
        )
    }
}

impl Sink for NewestSink<'_> {
    fn has_cost_limit(&self) -> bool {
        true
    }

    fn accept(&self, file: &LogFile, batch: &mut Batch) -> ControlFlow<()> {
        self.count
            .fetch_add(batch.tuples.len() as u64, Ordering::Relaxed);
        let (mut newest, &LineSearch { limit, before, .. }) = (self.newest.lock(), self.search);
        let min_time = self.min_time.load(Ordering::Relaxed);
        for locator in batch
            .locators
            .drain(..)
            .rev()
            .filter(|locator| self.rank_time(locator.time) >= min_time)
        {
            let event = FoundEvent {
                generation: file.content.generation.id,
                locator,
            };
            let (time, id) = event.get_sort_key();
            if before.is_none_or(|before| {
                let before = (before.time, before.node.as_str(), before.id);
                compare_results(before, (time, self.node, id), self.search.is_reversed).is_lt()
            }) {
                newest.push(event);
            }
        }
        if limit > 0 && newest.len() >= limit.saturating_add(limit / 4) {
            let time = newest
                .select_nth_unstable_by(limit - 1, |left, right| self.compare_events(left, right))
                .1
                .locator
                .time;
            self.min_time.store(self.rank_time(time), Ordering::Relaxed);
            newest.truncate(limit);
        }
        ControlFlow::Continue(())
    }

    fn add_counts(&self, counts: &[u64]) {
        self.count.fetch_add(counts[0], Ordering::Relaxed);
    }

    fn get_demand(&self, window: Window) -> Demand {
        let window = match self.search.is_reversed {
            true => Window {
                since: (!window.until).saturating_add(1),
                until: (!window.since).saturating_add(1),
            },
            false => window,
        };
        let is_on_page =
            (self.search.before).is_none_or(|before| window.since <= self.rank_time(before.time));
        if is_on_page && window.until > self.min_time.load(Ordering::Relaxed) {
            Demand::Matches
        } else if self.search.needs_count {
            Demand::Counts
        } else {
            Demand::Nothing
        }
    }

    /// A task goes from its oldest block to its newest, so a long one would find many more than the limit.
    fn get_task_cost(&self) -> Cost {
        (self.search.limit as Cost)
            .saturating_mul(TASK_COST_PER_LINE)
            .clamp(TASK_COST / 100, TASK_COST)
    }
}

pub struct AggregateSink<'a> {
    spec: &'a AggregateSpec,
    projection: Projection<'a>,
    /// One for each thread that is not in `accept` now.
    idle_aggregates: Mutex<Vec<Aggregate>>,
    /// Takes a thread's aggregate once that is large, which bounds their memory and the time of the last
    /// merge.
    total: Mutex<Aggregate>,
    /// Needed before the aggregate or the value counts grow large.
    permit: &'a LargeAggregatePermit,
}

impl<'a> AggregateSink<'a> {
    pub fn new(
        spec: &'a AggregateSpec,
        projection: Projection<'a>,
        permit: &'a LargeAggregatePermit,
    ) -> AggregateSink<'a> {
        AggregateSink {
            spec,
            projection,
            idle_aggregates: Mutex::default(),
            total: Mutex::default(),
            permit,
        }
    }

    fn limit_value_counts(&self) {
        if let Some(size) = (self.projection.value_counts).and_then(ValueCounts::classify_size) {
            self.permit.try_acquire(size);
        }
    }

    pub fn into_aggregate(self) -> Aggregate {
        let mut total = self.total.into_inner();
        self.idle_aggregates
            .into_inner()
            .into_iter()
            .for_each(|aggregate| total.merge(aggregate));
        total
    }
}

impl Sink for AggregateSink<'_> {
    fn has_cost_limit(&self) -> bool {
        true
    }

    fn accept(&self, _file: &LogFile, batch: &mut Batch) -> ControlFlow<()> {
        self.limit_value_counts();
        if self.permit.is_refused() {
            return ControlFlow::Break(());
        }
        let mut aggregate = self.idle_aggregates.lock().pop().unwrap_or_default();
        aggregate.value_kinds.merge(batch.value_kinds);
        let width = self.projection.get_width();
        let mut key = Vec::new();
        let (mut counted_texts, mut counted_time) = (Vec::new(), Micros::MAX);
        for (index, tuple) in batch.tuples.iter().enumerate() {
            let mut values = batch.values[index * width..][..width]
                .iter()
                .map(Option::as_deref);
            let value = self.spec.value.as_ref().and_then(|_| values.next()?);
            let count = batch.weights.get(index).copied().unwrap_or(1);
            if self.projection.has_field_names() {
                for name in values.flatten().flat_map(split_field_names) {
                    aggregate.add_logged(self.spec, tuple.time, &[Some(name)], count, value);
                }
            } else {
                key.clear();
                key.extend(values);
                if let Some(sketch) = batch.sketches.get(index).and_then(Option::as_ref) {
                    aggregate.add_sketch(self.spec, tuple.time, &key, count, sketch);
                } else if let (Some(_), &[Some(text)]) = (self.projection.value_counts, &key[..])
                    && ValueCounts::accepts_text(text)
                {
                    counted_texts.push((text, count));
                    counted_time = counted_time.min(tuple.time);
                } else {
                    aggregate.add_logged(self.spec, tuple.time, &key, count, value);
                }
            }
        }
        if let Some(value_counts) = self.projection.value_counts {
            value_counts.add_texts(&counted_texts, counted_time);
        }
        if aggregate.get_size_bytes() > MAX_THREAD_AGGREGATE_BYTES {
            let mut total = self.total.lock();
            let size = match total.get_size_bytes().max(aggregate.get_size_bytes())
                > MIN_HUGE_AGGREGATE_BYTES
            {
                true => AggregateSize::Huge,
                false => AggregateSize::Large,
            };
            if !self.permit.try_acquire(size) {
                return ControlFlow::Break(());
            }
            total.merge(aggregate);
        } else {
            self.idle_aggregates.lock().push(aggregate);
        }
        ControlFlow::Continue(())
    }

    fn get_demand(&self, window: Window) -> Demand {
        // Numbers reach the value counts without a batch.
        self.limit_value_counts();
        if self.permit.is_refused() {
            return Demand::Nothing;
        }
        let is_one_bucket = self.spec.get_bucket(window.since)
            == self.spec.get_bucket(window.until.saturating_sub(1));
        if is_one_bucket {
            Demand::Groups
        } else {
            Demand::Matches
        }
    }

    /// Each task adds its own groups to the aggregate.
    fn get_task_cost(&self) -> Cost {
        6 * TASK_COST
    }
}
