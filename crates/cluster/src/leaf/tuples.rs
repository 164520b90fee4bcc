//! A node's share of the count and join rounds: selects its tuples, and encodes them for their owners.

use super::Leaf;
use crate::agent::admission::Reservation;
use crate::protocol::{Batch, NodeTuples, Output, SemiJoinFilter};
use insitu_join::{BatchWriter, IdFilter, filter_run, get_existence_steps};
use insitu_model::aggregate::GroupBy;
use insitu_model::coverage::GapReason;
use insitu_model::request::Operation;
use insitu_model::store::{StepCounts, StepScan, Tuple, TupleRun};
use insitu_query::Micros;
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::borrow::Cow;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

pub(crate) const ENCODED_TUPLE_BYTES: u64 = 11;
/// A selection up to this size stays in memory, so that a rare step is scanned only once.
const MAX_HELD_TUPLES: u64 = 1 << 17;

/// The tuples that a node contributes to the join.
pub(super) struct Selection {
    pub window: Window,
    scans: Vec<StepScan>,
    filter: Option<(StepMask, IdFilter)>,
    pub tuple_count: u64,
    /// Without them, the tuples are read from the snapshot again.
    held_runs: Option<(Vec<TupleRun>, Reservation)>,
}

impl Selection {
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
    pub(super) fn select_tuples(
        &self,
        since: Micros,
        filter: Option<SemiJoinFilter>,
        max_inline_tuples: u64,
    ) -> Result<Output, GapReason> {
        let window = Window {
            since,
            until: self.request.window.until,
        };
        let decode = |filter: SemiJoinFilter| {
            Ok((filter.source_steps, IdFilter::decode(&filter.encoded_ids)?))
        };
        let filter = filter
            .map(decode)
            .transpose()
            .map_err(|_: insitu_join::DecodeError| GapReason::Version)?;
        let scans = self.get_step_scans(window);
        let mut selection = Selection {
            window,
            scans,
            filter,
            tuple_count: 0,
            held_runs: None,
        };
        let (
            StepCounts {
                counts: step_counts,
                runs,
            },
            tuple_count,
        ) = self.count_tuples(&selection);
        selection.tuple_count = tuple_count;
        selection.held_runs = runs.and_then(|runs| {
            let byte_count = runs
                .iter()
                .map(|run| run.tuples.capacity() * size_of::<Tuple>())
                .sum::<usize>();
            Some((runs, self.cache_memory.try_reserve(byte_count as u64)?))
        });
        let is_inline = tuple_count <= max_inline_tuples && selection.held_runs.is_some();
        let mut output = Output::default();
        if tuple_count > 0 {
            let clock_offset = self.clock_offset.clone();
            output.tuples.push(NodeTuples {
                node: self.node,
                step_counts,
                tuple_count,
                is_inline,
                clock_offset,
            });
        }
        if is_inline {
            output.batches = self.encode_steps(&selection, StepMask::MAX);
        }
        *self.selection.lock() = Some(Arc::new(selection));
        Ok(output)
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

    /// Like [`Self::count_tuples`], but visits every tuple. It starts from the previous selection if it can.
    fn scan_tuples(&self, selection: &Selection) -> (StepCounts, u64) {
        let totals = Mutex::new((
            StepCounts {
                counts: vec![0; selection.scans.len()],
                runs: Some(Vec::new()),
            },
            0,
        ));
        let previous = self
            .selection
            .lock()
            .clone()
            .filter(|previous| previous.window == selection.window);
        self.visit_runs(previous.as_deref().unwrap_or(selection), &|run| {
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

    fn visit_runs(&self, selection: &Selection, visit: &(dyn Fn(&TupleRun) + Sync)) {
        match &selection.held_runs {
            Some((runs, _)) => runs.iter().for_each(visit),
            None => {
                self.get_snapshot()
                    .read_tuples(&selection.scans, self.get_group_field(), &|run| {
                        visit(&selection.apply_filter(run));
                        ControlFlow::Continue(())
                    })
            }
        }
    }

    fn get_group_field(&self) -> Option<&str> {
        let Operation::Traces {
            aggregate: Some(spec),
            ..
        } = &self.request.operation
        else {
            return None;
        };
        let GroupBy::Fields(fields) = &spec.by else {
            return None;
        };
        fields.first().map(String::as_str)
    }

    pub(super) fn get_selection(&self) -> Result<Arc<Selection>, GapReason> {
        self.selection.lock().clone().ok_or(GapReason::Failed)
    }

    pub(super) fn read_tuples(&self, steps: StepMask) -> Result<Output, GapReason> {
        Ok(Output {
            batches: self.encode_steps(&*self.get_selection()?, steps),
            ..Output::default()
        })
    }

    /// The selected tuples that have one of `steps`, for a single owner.
    fn encode_steps(&self, selection: &Selection, steps: StepMask) -> Vec<Batch> {
        let batches = Mutex::new(Vec::new());
        self.encode_tuples(selection, 1, 0..1, steps, |_, batch| {
            batches.lock().push(batch)
        });
        batches.into_inner()
    }

    /// Emits the batches of `partitions`, with the selected tuples that have one of `steps`.
    pub(super) fn encode_tuples(
        &self,
        selection: &Selection,
        partition_count: u32,
        partitions: Range<u32>,
        steps: StepMask,
        emit: impl Fn(u32, Batch) + Sync,
    ) {
        let existence_steps = self
            .statement
            .get_pattern()
            .map_or(0, |pattern| get_existence_steps(&pattern.root));
        let emit = |partition, bytes: Vec<u8>| {
            emit(
                partition as u32,
                Batch {
                    node: self.node,
                    bytes: bytes.into(),
                },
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
