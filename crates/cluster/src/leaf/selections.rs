//! The tuples that a node contributes to a join: selects them, keeps small sets, and encodes them for their owners.

use super::Leaf;
use crate::agent::admission::Reservation;
use crate::operators::select_tuples::SemiJoinFilter;
use crate::protocol::{Frame, FrameKind};
use insitu_join::{BatchWriter, IdFilter, filter_run, get_existence_steps};
use insitu_model::aggregate::GroupBy;
use insitu_model::coverage::GapReason;
use insitu_model::store::{StepCounts, StepScan, Tuple, TupleRun};
use insitu_query::Micros;
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

pub(crate) const ENCODED_TUPLE_BYTES: u64 = 11;
/// A selection up to this size stays in memory, so that a rare step is scanned only once.
const MAX_HELD_TUPLES: u64 = 1 << 17;
/// The selections that a node keeps, with a filter and without. The coordinator uses only those of its last two passes,
/// and the rest allows for calls that a replaced relay delivers late.
const MAX_SELECTIONS: usize = 4;

/// Together with the call's range, it names a selection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SelectionKey {
    /// The start of the window, which the tuple budget may have moved.
    pub since: Micros,
    /// `None` for all tuples.
    pub filter_hash: Option<u64>,
}

pub(crate) struct Selection {
    key: SelectionKey,
    range: Window,
    scans: Vec<StepScan>,
    filter: Option<(StepMask, IdFilter)>,
    pub step_counts: Vec<u64>,
    /// An upper bound.
    pub tuple_count: u64,
    /// Without them, the tuples are read from the snapshot again.
    held_runs: Option<(Vec<TupleRun>, Reservation)>,
}

impl Selection {
    pub fn is_held(&self) -> bool {
        self.held_runs.is_some()
    }

    fn apply_filter<'a>(&self, run: &'a TupleRun) -> Cow<'a, TupleRun> {
        let Some((steps, ids)) = &self.filter else {
            return Cow::Borrowed(run);
        };
        Cow::Owned(filter_run(run, |_, tuple| {
            (tuple.steps & steps != 0) | ids.contains(tuple.fingerprint)
        }))
    }
}

impl Leaf {
    /// The selection that an earlier call made. One without a filter can be made again.
    pub fn get_selection(
        &self,
        key: SelectionKey,
        range: Window,
    ) -> Result<Arc<Selection>, GapReason> {
        match key.filter_hash {
            Some(_) => self.find_selection(key, range).ok_or(GapReason::Failed),
            None => self.select_tuples(key, range, None),
        }
    }

    fn find_selection(&self, key: SelectionKey, range: Window) -> Option<Arc<Selection>> {
        let mut selections = self.selections.lock();
        let index = selections
            .iter()
            .position(|selection| (selection.key, selection.range) == (key, range))?;
        selections[index..].rotate_left(1);
        selections.last().cloned()
    }

    /// Counts the tuples in `range` that pass `filter`, unless an earlier call has.
    pub fn select_tuples(
        &self,
        key: SelectionKey,
        range: Window,
        filter: Option<&SemiJoinFilter>,
    ) -> Result<Arc<Selection>, GapReason> {
        if let Some(selection) = self.find_selection(key, range) {
            return Ok(selection);
        }
        let decode_filter = |filter: &SemiJoinFilter| {
            let ids = IdFilter::decode(&filter.encoded_ids).map_err(|_| GapReason::Version)?;
            Ok::<_, GapReason>((filter.source_steps, ids))
        };
        let mut selection = Selection {
            key,
            range,
            scans: self.get_step_scans(key.since, range),
            filter: filter.map(decode_filter).transpose()?,
            step_counts: Vec::new(),
            tuple_count: 0,
            held_runs: None,
        };
        let (steps, tuple_count) = self.count_tuples(&selection);
        selection.step_counts = steps.counts;
        selection.tuple_count = tuple_count;
        selection.held_runs = steps.runs.and_then(|runs| {
            let capacity: usize = runs.iter().map(|run| run.tuples.capacity()).sum();
            let byte_count = (capacity * size_of::<Tuple>()) as u64;
            Some((
                runs,
                self.agent.budgets.cache_memory.try_reserve(byte_count)?,
            ))
        });
        let selection = Arc::new(selection);
        let mut selections = self.selections.lock();
        let is_same_kind = |other: &Arc<Selection>| other.filter.is_some() == filter.is_some();
        if selections
            .iter()
            .filter(|other| is_same_kind(other))
            .count()
            >= MAX_SELECTIONS
            && let Some(oldest) = selections.iter().position(is_same_kind)
        {
            selections.remove(oldest);
        }
        selections.push(selection.clone());
        Ok(selection)
    }

    /// Also returns an upper bound on the number of selected tuples.
    fn count_tuples(&self, selection: &Selection) -> (StepCounts, u64) {
        if selection.filter.is_some() {
            return self.scan_tuples(selection);
        }
        let has_groups = self.get_group_field().is_some();
        let max_count = if has_groups { 0 } else { MAX_HELD_TUPLES };
        let steps = self.get_snapshot().count_steps(&selection.scans, max_count);
        let tuple_count = match &steps.runs {
            Some(runs) => runs.iter().map(|run| run.tuples.len() as u64).sum(),
            None => steps.counts.iter().sum(),
        };
        if has_groups && (1..=MAX_HELD_TUPLES).contains(&tuple_count) {
            return self.scan_tuples(selection);
        }
        (steps, tuple_count)
    }

    /// Like [`Self::count_tuples`], but visits every tuple. It starts from the selection without a filter if it can.
    fn scan_tuples(&self, selection: &Selection) -> (StepCounts, u64) {
        let steps = StepCounts {
            counts: vec![0; selection.scans.len()],
            runs: Some(Vec::new()),
        };
        let totals = Mutex::new((steps, 0));
        let unfiltered_key = SelectionKey {
            filter_hash: None,
            ..selection.key
        };
        let unfiltered = self.find_selection(unfiltered_key, selection.range);
        self.visit_runs(unfiltered.as_deref().unwrap_or(selection), &|run| {
            let run = selection.apply_filter(run);
            let (StepCounts { counts, runs }, tuple_count) = &mut *totals.lock();
            run.add_step_counts(counts);
            *tuple_count += run.tuples.len() as u64;
            runs.take_if(|_| *tuple_count > MAX_HELD_TUPLES);
            if let Some(runs) = runs {
                runs.push(run.into_owned());
            }
        });
        totals.into_inner()
    }

    /// The only way by which runs pass from the snapshot to a filter or an encoder.
    fn visit_runs(&self, selection: &Selection, visit: &(dyn Fn(&TupleRun) + Sync)) {
        if let Some((runs, _)) = &selection.held_runs {
            return runs.iter().for_each(visit);
        }
        self.get_snapshot()
            .read_tuples(&selection.scans, self.get_group_field(), &|run| {
                visit(&selection.apply_filter(run));
                ControlFlow::Continue(())
            });
    }

    fn get_group_field(&self) -> Option<&str> {
        match &self.request.operation.get_aggregate()?.by {
            GroupBy::Fields(fields) => fields.first().map(String::as_str),
            GroupBy::Nothing | GroupBy::FieldName => None,
        }
    }

    /// The selected tuples that have one of `steps`, for a single owner.
    pub fn encode_steps(&self, selection: &Selection, steps: StepMask) -> Vec<Frame> {
        let batches = Mutex::new(Vec::new());
        self.encode_tuples(selection, 1, 0..1, steps, |_, batch| {
            batches.lock().push(batch)
        });
        batches.into_inner()
    }

    /// Emits the batches of `partitions`, with the selected tuples that have one of `steps`.
    pub fn encode_tuples(
        &self,
        selection: &Selection,
        partition_count: u32,
        partitions: Range<u32>,
        steps: StepMask,
        emit: impl Fn(u32, Frame) + Sync,
    ) {
        let pattern = self.statement.get_pattern();
        let existence_steps = pattern.map_or(0, |pattern| get_existence_steps(&pattern.root));
        let emit = |partition, bytes: Vec<u8>| {
            emit(
                partition as u32,
                Frame::new(self.node, FrameKind::Binary, bytes),
            )
        };
        let partitions = partitions.start as usize..partitions.end as usize;
        let writer = BatchWriter::new(partition_count as usize, partitions, existence_steps, &emit);
        self.visit_runs(selection, &|run| match steps {
            StepMask::MAX => writer.push_run(run),
            _ => writer.push_run(&filter_run(run, |_, tuple| tuple.steps & steps != 0)),
        });
        writer.finish();
    }
}
