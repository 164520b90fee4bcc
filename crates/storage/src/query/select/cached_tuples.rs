//! Answers a selection of tuples in a segment from the tuple cache, or records its matches there.

use crate::cache::tuples::{CachedBatch, SegmentTuples, TupleKey};
use crate::pool::Cost;
use crate::query::node_snapshot::NodeSnapshot;
use crate::query::plan::predicates::Predicates;
use crate::query::plan::pruning::find_possible_steps;
use crate::query::select::selection::{Batch, Demand, Sink};
use crate::snapshot::log_file::LogFile;
use foldhash::HashMap;
use insitu_index::SegmentUse;
use insitu_model::run_tuples::SharedTuples;
use insitu_model::store::Tuple;
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use xxhash_rust::xxh3::xxh3_128;

/// Of all segments of one selection. The tuples of a broader step would only evict those of the rare ones.
const MAX_RECORDED_TUPLES: usize = 1 << 17;
/// A query copies a batch that the end of its window cuts, and shares the others.
const MAX_BATCH_TUPLES: usize = 8 << 10;

/// The tuple cache, as one selection uses it.
pub struct CachedSelection<'a> {
    snapshot: &'a NodeSnapshot,
    predicates: &'a Predicates<'a>,
    sink: &'a dyn Sink,
    is_cacheable: bool,
    /// Of the ID fields, which decide the rank in a tuple's origin.
    id_fields_hash: u128,
    /// By step and by file. The derived `Debug` output of a filter has all that decides its matches.
    filter_hashes: Vec<OnceLock<u128>>,
    file_hashes: Mutex<HashMap<usize, u128>>,
    recorded_count: AtomicUsize,
}

/// Passes the matches of one segment to the selection's sink, and keeps a copy.
pub struct Recorder<'a> {
    selection: &'a CachedSelection<'a>,
    used: &'a SegmentUse,
    key: Option<TupleKey>,
    /// Some match was not recorded.
    is_incomplete: AtomicBool,
    batches: Mutex<Vec<CachedBatch>>,
}

impl<'a> CachedSelection<'a> {
    pub fn new(
        snapshot: &'a NodeSnapshot,
        predicates: &'a Predicates<'a>,
        sink: &'a dyn Sink,
    ) -> CachedSelection<'a> {
        let selection = predicates.selection;
        let is_cacheable = snapshot.shared.tuple_cache.is_enabled()
            && selection.ids.is_some_and(|ids| ids.is_default())
            && selection.visit.is_none()
            && !selection.needs_locators
            && selection.projection.is_empty()
            && !selection.projection.is_sampled;
        let create_cells = |count| vec![OnceLock::new(); if is_cacheable { count } else { 0 }];
        CachedSelection {
            snapshot,
            predicates,
            sink,
            is_cacheable,
            id_fields_hash: xxh3_128(format!("{:?}", selection.ids).as_bytes()),
            filter_hashes: create_cells(selection.steps.len()),
            file_hashes: Mutex::default(),
            recorded_count: AtomicUsize::new(0),
        }
    }

    /// Gives the sink the matches of those of `segments` that the cache has, and returns the other segments.
    pub fn replay_segments(
        &self,
        segments: Vec<&'a SegmentUse>,
    ) -> ControlFlow<(), Vec<&'a SegmentUse>> {
        let mut uncached = Vec::new();
        for used in segments {
            match self.find_tuples(used) {
                Some(tuples) => self.replay_tuples(used, &tuples)?,
                None => uncached.push(used),
            }
        }
        ControlFlow::Continue(uncached)
    }

    pub fn create_recorder(&'a self, used: &'a SegmentUse) -> Recorder<'a> {
        let key = self.compute_key(used).map(|(key, _)| key);
        Recorder {
            selection: self,
            used,
            key,
            is_incomplete: AtomicBool::new(key.is_none()),
            batches: Mutex::default(),
        }
    }

    /// Also returns the steps that the key stands for. No other step has a match in `used`, so queries that differ only in
    /// those share an entry.
    fn compute_key(&self, used: &SegmentUse) -> Option<(TupleKey, StepMask)> {
        if !self.is_cacheable || used.segment.is_damaged() {
            return None;
        }
        let steps = find_possible_steps(self.snapshot, used, self.predicates);
        let mut parts = vec![u128::from(steps), self.id_fields_hash];
        for (step, (filter, _)) in self.predicates.selection.steps.iter().enumerate() {
            let hash_filter = || xxh3_128(format!("{filter:?}").as_bytes());
            let is_possible = steps >> step & 1 == 1;
            parts.extend(is_possible.then(|| *self.filter_hashes[step].get_or_init(hash_filter)));
        }
        for (file_index, extent) in &used.extents {
            let file = &self.snapshot.files[*file_index];
            // The times of such a file depend on when it is read.
            if file.head.first_time.is_none() || file.head.is_date_assumed {
                return None;
            }
            let late_range = file.get_excluded_range();
            if late_range.is_some_and(|late| late.window.overlaps(extent.chunk.times.to_window())) {
                return None;
            }
            let facts = (file.get_fields(), file.visible_start);
            let hash_file = || xxh3_128(format!("{facts:?}").as_bytes());
            let file_hash = *(self.file_hashes.lock().entry(*file_index)).or_insert_with(hash_file);
            parts.extend([extent.index as u128, file_hash]);
        }
        let bytes = Vec::from_iter(parts.into_iter().flat_map(u128::to_le_bytes));
        Some(((used.segment.id, xxh3_128(&bytes)), steps))
    }

    /// The cached matches of `used`, if they were searched in windows that contain the selection's.
    fn find_tuples(&self, used: &SegmentUse) -> Option<Arc<SegmentTuples>> {
        let (key, steps) = self.compute_key(used)?;
        let tuples = self.snapshot.shared.tuple_cache.get(&key)?;
        let is_searched = |(step, (_, window)): (usize, &(_, Window))| {
            let needed = window.intersect(used.window);
            steps >> step & 1 == 0 || tuples.windows[step].intersect(needed) == needed
        };
        let mut all_steps = self.predicates.selection.steps.iter().enumerate();
        all_steps.all(is_searched).then_some(tuples)
    }

    fn replay_tuples(&self, used: &SegmentUse, cached: &SegmentTuples) -> ControlFlow<()> {
        let steps = &self.predicates.selection.steps;
        let clip_tuple = |tuple: &Tuple| {
            let in_window = (steps.iter().enumerate()).fold(0, |mask, (step, (_, window))| {
                mask | StepMask::from(window.contains(tuple.time)) << step
            });
            let steps = tuple.steps & in_window;
            (steps != 0).then_some(Tuple { steps, ..*tuple })
        };
        let mut batch = Batch::default();
        for recorded in &cached.batches {
            self.snapshot.report_progress()?;
            let mut extents = used.extents.iter();
            let extent = extents.find(|(_, extent)| extent.generation == recorded.generation);
            let (file_index, _) = extent.expect("the key has the same extents");
            let file = &self.snapshot.files[*file_index];
            if (recorded.tuples).is_within(steps.iter().map(|(_, window)| *window)) {
                file.has_matches.store(true, Relaxed);
                (self.sink).accept_shared(file, recorded.start_offset, &recorded.tuples)?;
            } else {
                batch.start_offset = recorded.start_offset;
                batch.tuples.reserve_exact(recorded.tuples.len());
                (batch.tuples).extend(recorded.tuples.iter().filter_map(clip_tuple));
                batch.flush(file, self.sink)?;
            }
        }
        ControlFlow::Continue(())
    }
}

impl Recorder<'_> {
    /// Call it after all of the segment's tasks have run. Stores nothing if any content could not be read.
    pub fn store_tuples(self) {
        let snapshot = self.selection.snapshot;
        // A replay would not meet the ambiguous value again, and so would lack its gap.
        let has_skipped_value = (self.selection.predicates.selection.steps.iter())
            .flat_map(|(filter, _)| filter.get_predicates())
            .any(|predicate| predicate.has_skipped_value());
        let is_complete = !self.is_incomplete.into_inner()
            && !has_skipped_value
            && !self.used.segment.is_damaged()
            && !snapshot.work.is_cancelled.load(Relaxed)
            && !snapshot.findings.lock().has_read_error;
        if let Some(key) = self.key.filter(|_| is_complete) {
            let steps = self.selection.predicates.selection.steps.iter();
            let tuples = SegmentTuples {
                windows: steps.map(|(_, window)| *window).collect(),
                batches: self.batches.into_inner(),
            };
            let size = tuples.get_size();
            snapshot
                .shared
                .tuple_cache
                .insert(key, Arc::new(tuples), size);
        }
    }

    fn record_batch(&self, file: &LogFile, batch: &Batch) {
        let step_count = self.selection.predicates.selection.steps.len();
        let mut start = 0;
        while start < batch.tuples.len() {
            // The tuples of one event stay in one batch.
            let end = (start + MAX_BATCH_TUPLES..batch.tuples.len())
                .find(|&index| !batch.tuples[index].origin.is_same_event)
                .unwrap_or(batch.tuples.len());
            let recorded = CachedBatch {
                generation: file.content.generation.id,
                // Each tuple stands for at least one byte.
                start_offset: batch.start_offset + start as u64,
                tuples: Arc::new(SharedTuples::new(&batch.tuples[start..end], step_count)),
            };
            self.batches.lock().push(recorded);
            start = end;
        }
    }

    fn stop_recording(&self) {
        self.is_incomplete.store(true, Relaxed);
    }
}

impl Sink for Recorder<'_> {
    fn accept(&self, file: &LogFile, batch: &mut Batch) -> ControlFlow<()> {
        if !self.is_incomplete.load(Relaxed) {
            let count = batch.tuples.len();
            if self.selection.recorded_count.fetch_add(count, Relaxed) + count > MAX_RECORDED_TUPLES
            {
                self.stop_recording();
            } else {
                self.record_batch(file, batch);
            }
        }
        let flow = self.selection.sink.accept(file, batch);
        if flow.is_break() {
            self.stop_recording();
        }
        flow
    }

    fn expect_matches(&self, count: u64) {
        if count > MAX_RECORDED_TUPLES as u64 {
            self.stop_recording();
        }
        self.selection.sink.expect_matches(count);
    }

    fn get_match_capacity(&self) -> u64 {
        self.selection.sink.get_match_capacity()
    }

    fn add_counts(&self, counts: &[u64]) {
        self.selection.sink.add_counts(counts);
    }

    fn get_demand(&self, window: Window) -> Demand {
        let demand = self.selection.sink.get_demand(window);
        if demand != Demand::Matches && self.key.is_some() {
            self.stop_recording();
        }
        demand
    }

    fn get_batch_length(&self) -> usize {
        self.selection.sink.get_batch_length()
    }

    fn get_task_cost(&self) -> Cost {
        self.selection.sink.get_task_cost()
    }
}
