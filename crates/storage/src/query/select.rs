//! Finds the events that match a set of filters, and hands them to a sink in batches.

pub mod block_rows;
pub mod cached_tuples;
pub mod primary_ranks;
pub mod selection;

use super::plan::predicates::Predicates;
use super::plan::pruning::find_possible_steps;
use super::plan::segment_plan::{SegmentPlan, TaskGroup};
use super::scan::ScanTask;
use super::scan::tail::TailFilter;
use super::sinks::DiscardingSink;
use crate::pool::{Cost, TASK_COST};
use crate::query::node_snapshot::NodeSnapshot;
use crate::query::select::selection::{
    Batch, Demand, Projection, Selection, Sink, Value, VisitEvent,
};
use crate::snapshot::log_file::LogFile;
use cached_tuples::{CachedSelection, Recorder};
use insitu_formats::fingerprint_trace_id;
use insitu_index::SegmentUse;
use insitu_index::codec::IndexError;
use insitu_index::events::LocatedEvent;
use insitu_model::links::TupleOrigin;
use insitu_model::store::{StepScan, Tuple};
use insitu_query::filter::Filter;
use insitu_query::ids::{IdKinds, KEY_RANK, RankMask};
use insitu_query::time::Window;
use insitu_scheduler::{is_cost_exceeded, try_charge_cost};
use std::borrow::Cow;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// The number of segments whose postings are in memory at a time.
const MAX_PLANNED_SEGMENTS: usize = 8;
/// A plan takes up to about the size of its segment's dictionary. All selections of the process share this size, but
/// each may plan one segment.
const MAX_PLANNED_BYTES: u64 = 32 << 20;
const PLAN_COST_PER_BLOCK: Cost = 100;
const PLAN_COST_PER_SEGMENT: Cost = 15_000;
/// Loading a shape, and deciding it for a few predicates.
const PLAN_COST_PER_SHAPE: Cost = 200;

static RUNNING_SELECTION_COUNT: AtomicU64 = AtomicU64::new(0);

/// Counts in [`RUNNING_SELECTION_COUNT`] until it is dropped.
struct RunningSelection;

impl RunningSelection {
    fn start() -> RunningSelection {
        RUNNING_SELECTION_COUNT.fetch_add(1, Ordering::Relaxed);
        RunningSelection
    }
}

impl Drop for RunningSelection {
    fn drop(&mut self) {
        RUNNING_SELECTION_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

/// The number of leading `segments` that a [`RunningSelection`] plans together, which is at least 1.
fn count_planned_segments(segments: &[&SegmentUse]) -> usize {
    let max_bytes = MAX_PLANNED_BYTES / RUNNING_SELECTION_COUNT.load(Ordering::Relaxed);
    let mut byte_count = 0u64;
    let fits = |used: &&&SegmentUse| {
        byte_count = byte_count.saturating_add(used.segment.header.dictionary_size);
        byte_count <= max_bytes
    };
    let segments = segments.iter().take(MAX_PLANNED_SEGMENTS);
    segments.take_while(fits).count().max(1)
}

fn estimate_plan_cost(used: &SegmentUse) -> Cost {
    PLAN_COST_PER_SEGMENT
        + used.segment.get_block_count() as Cost * PLAN_COST_PER_BLOCK
        + Cost::from(used.segment.header.summary.shape_count) * PLAN_COST_PER_SHAPE
}

impl NodeSnapshot {
    /// The scan that replaces a damaged block repeats its events, so a run of `compute` that finds damage is discarded.
    pub(super) fn retry_on_damage<T>(&self, compute: impl Fn() -> T) -> T {
        let count_damaged = || {
            (self.segments.iter())
                .filter(|used| used.segment.is_damaged())
                .count()
        };
        loop {
            let damaged_count = count_damaged();
            let result = compute();
            if count_damaged() == damaged_count {
                return result;
            }
            self.last_count.lock().take();
        }
    }

    /// Selects the events that match `steps` and have an ID.
    pub(super) fn select_tuples(
        &self,
        steps: &[StepScan],
        projection: Projection<'_>,
        sink: &dyn Sink,
    ) {
        let ids = &self.get_fields().ids;
        let mut steps = Cow::Borrowed(steps);
        if !ids.is_default() {
            for step in steps.to_mut() {
                let has_id = ids.build_presence_filter(RankMask::MAX);
                step.filter = Filter::And(vec![step.filter.clone(), has_id]);
            }
        }
        self.select_matches(&Selection::from_steps(&steps, ids, projection), sink);
        self.report_candidate_step(&steps);
    }

    /// Parses and visits the events in `window` that match `filter`. `id_kinds` is [`Selection::id_kinds`].
    pub(super) fn visit_matches(
        &self,
        filter: &Filter,
        id_kinds: u8,
        window: Window,
        visit: VisitEvent<'_>,
    ) {
        let selection = Selection {
            id_kinds,
            visit: Some(visit),
            ..Selection::from_filter(filter, window, Projection::default())
        };
        self.select_matches(&selection, &DiscardingSink);
    }

    pub(super) fn select_in_windows(&self, selection: &Selection<'_>, sink: &dyn Sink) {
        let segments = self.segments.iter();
        let segments = segments.filter(|used| !sink.skips_segment(used));
        let list_scan_tasks = || self.list_scan_tasks(selection.get_window());
        self.select_from_segments(segments, list_scan_tasks, selection, sink);
    }

    /// Selects from the extents of `segments`, and from the content of `list_scan_tasks`.
    pub(super) fn select_from_segments<'a>(
        &'a self,
        segments: impl Iterator<Item = &'a SegmentUse>,
        list_scan_tasks: impl FnOnce() -> Vec<ScanTask<'a>>,
        selection: &Selection<'_>,
        sink: &dyn Sink,
    ) {
        if sink.has_cost_limit() && is_cost_exceeded() {
            return;
        }
        let window = selection.get_window();
        let predicates = Predicates::new(selection, self.shared.fingerprint_seed);
        let segments: Vec<&SegmentUse> = segments
            .filter(|used| {
                used.window.overlaps(window)
                    && (used.extents.iter())
                        .any(|(_, extent)| selection.may_have_marks(extent.chunk.times))
                    && find_possible_steps(self, used, &predicates) != 0
            })
            .collect();
        let cached = CachedSelection::new(self, &predicates, sink);
        let ControlFlow::Continue(mut segments) = cached.replay_segments(segments) else {
            return;
        };
        let mut scan_tasks = list_scan_tasks();
        if selection.undecided_aspects != 0 {
            scan_tasks.retain(|task| {
                (self.find_times(task)).is_none_or(|times| selection.may_have_marks(times))
            });
        }
        if selection.projection.is_reversed {
            segments.sort_by_key(|used| used.window.since);
            scan_tasks.reverse();
        }
        let _running = RunningSelection::start();
        let mut unplanned_segments = segments.as_slice();
        while !unplanned_segments.is_empty() {
            let planned_segments;
            (planned_segments, unplanned_segments) =
                unplanned_segments.split_at(count_planned_segments(unplanned_segments));
            let cost = planned_segments
                .iter()
                .copied()
                .map(estimate_plan_cost)
                .sum();
            let create_input = |&used| (used, cached.create_recorder(used));
            let inputs = Vec::from_iter(planned_segments.iter().map(create_input));
            let results = self.shared.pool.map(&inputs, cost, |(used, recorder)| {
                // A visitor or an aggregate would see the events of a damaged block twice.
                if (selection.visit.is_some() || selection.projection.aggregate.is_some())
                    && used.segment.is_damaged()
                {
                    return Err(IndexError::Stale);
                }
                SegmentPlan::create(self, used, &predicates, recorder)
            });
            let mut plans = Vec::new();
            for ((used, recorder), result) in inputs.iter().zip(results) {
                match result {
                    Ok(plan) => plans.extend(plan.map(|plan| (plan, recorder))),
                    Err(error) => scan_tasks.extend(self.replace_by_scans(used, window, &error)),
                }
            }
            if self.run_plans(&plans, selection, sink).is_break() {
                return;
            }
            drop(plans);
            inputs
                .into_iter()
                .for_each(|(_, recorder)| recorder.store_tuples());
        }
        let cost = scan_tasks.iter().map(ScanTask::estimate_cost).sum();
        let _ = self.shared.pool.run(&scan_tasks, cost, |task| {
            self.select_by_scan(&predicates, task, sink)
        });
    }

    fn run_plans(
        &self,
        plans: &[(SegmentPlan<'_>, &Recorder<'_>)],
        selection: &Selection<'_>,
        sink: &dyn Sink,
    ) -> ControlFlow<()> {
        let mut groups: Vec<_> = plans
            .iter()
            .flat_map(|plan| plan.0.groups.iter().map(move |group| (plan, group)))
            .collect();
        if selection.projection.is_reversed {
            groups.sort_by_key(|(_, group)| group.window.since);
        }
        let run_group =
            |((plan, recorder), group): &(&(SegmentPlan<'_>, &Recorder<'_>), &TaskGroup)| {
                self.select_from_blocks(plan, group, *recorder)
            };
        // The newest blocks usually fill a page of lines. The postings then count the rest, which needs no threads.
        let (mut rest, mut spent_cost) = (groups.as_slice(), 0);
        while let [first @ (_, group), others @ ..] = rest
            && selection.needs_locators
            && group.counting_cost == 0
            && spent_cost < TASK_COST
        {
            spent_cost += group.estimate_cost(sink);
            run_group(first)?;
            rest = others;
        }
        let cost = (rest.iter().map(|(_, group)| group.estimate_cost(sink))).sum();
        if sink.has_cost_limit() && !try_charge_cost(Duration::from_nanos(cost)) {
            return ControlFlow::Break(());
        }
        self.shared.pool.run(rest, cost, run_group)
    }

    pub(super) fn select_by_scan(
        &self,
        predicates: &Predicates<'_>,
        task: &ScanTask<'_>,
        sink: &dyn Sink,
    ) -> ControlFlow<()> {
        let selection = predicates.selection;
        if sink.get_demand(task.get_window()) == Demand::Nothing {
            return ControlFlow::Continue(());
        }
        let mut batch = Batch::default();
        self.scan_candidates(task, &TailFilter::Steps(predicates), |located| {
            let Some(located) = located else {
                return batch.flush(task.file, sink);
            };
            if batch.tuples.is_empty() {
                batch.start_offset = located.locator.offset;
            }
            if self.add_parsed_event(
                selection,
                task.file,
                &located,
                &mut batch.tuples,
                &mut batch.values,
            ) {
                (batch.locators).extend(selection.needs_locators.then_some(located.locator));
            }
            ControlFlow::Continue(())
        })
    }

    /// Appends the tuples of `located` with their projected values, and returns whether it has any.
    #[inline]
    pub(super) fn add_parsed_event(
        &self,
        selection: &Selection<'_>,
        file: &LogFile,
        located: &LocatedEvent<'_, '_>,
        tuples: &mut Vec<Tuple>,
        values: &mut Vec<Value>,
    ) -> bool {
        let event = located.event;
        let steps = selection.match_event(located, file.get_fields());
        if steps == 0 {
            return false;
        }
        if let Some(visit) = selection.visit {
            visit(file, located);
            return false;
        }
        let first_index = tuples.len();
        let mut add_tuple = |rank, fingerprint| {
            let previous = tuples[first_index..].last();
            let has_known_values = previous.is_some_and(|tuple| tuple.origin.rank == rank);
            tuples.push(Tuple {
                fingerprint,
                time: located.locator.time,
                steps,
                resolution: located.locator.resolution,
                origin: TupleOrigin {
                    rank,
                    is_same_event: tuples.len() > first_index,
                },
            });
            // They take a pass over the event, which may have thousands of IDs.
            if has_known_values {
                return values
                    .extend_from_within(values.len() - selection.projection.get_width()..);
            }
            selection
                .projection
                .add_values(event, file.get_fields(), values);
            if !selection.projection.is_empty() {
                self.report_ambiguous_values(&selection.projection, file, located, values);
            }
            if let Some(ids) = selection.ids {
                (selection.projection).encode_facts((event, file.get_fields()), ids, rank, values);
            }
        };
        let seed = self.shared.fingerprint_seed;
        match (selection.ids, event.trace_id) {
            (None, _) => add_tuple(KEY_RANK, 0),
            (Some(ids), Some(id))
                if ids.has_trace_key()
                    && event.more_trace_ids.is_empty()
                    && !event.is_undecided() =>
            {
                if let Some(fingerprint) = fingerprint_trace_id(seed, id) {
                    add_tuple(
                        ids.get_primary_rank(IdKinds::from_event(event)),
                        fingerprint,
                    );
                }
            }
            (Some(ids), _) => (ids.list_ids(seed, event, file.get_fields()).iter())
                .filter(|logged| logged.is_primary)
                .for_each(|logged| add_tuple(logged.id.rank, logged.id.fingerprint)),
        }
        tuples.len() > first_index
    }
}
