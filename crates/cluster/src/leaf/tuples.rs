//! A node's share of the count and join rounds: selects its tuples, and encodes them for their owners.

use super::store_calls::call_store;
use super::{Leaf, get_searched_window};
use crate::agent::admission::Reservation;
use crate::agent::session::Session;
use crate::protocol::{Batch, NodeTuples, Output, Partition, Reply, SemiJoinFilter};
use insitu_join::{BatchWriter, IdFilter, get_existence_steps, get_partition};
use insitu_query::Micros;
use insitu_query::aggregate::GroupBy;
use insitu_query::coverage::GapReason;
use insitu_query::pattern::StepMask;
use insitu_query::request::Operation;
use insitu_query::store::{StepScan, Tuple, TupleRun};
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;

pub(crate) const ENCODED_TUPLE_BYTES: u64 = 11;
/// A selection up to this size stays in memory, so that a rare step is scanned only once.
const MAX_HELD_TUPLES: u64 = 1 << 17;
/// How long a pull waits for the memory to encode its whole pass, before each pull scans for itself.
const PASS_MEMORY_TIMEOUT: Duration = Duration::from_secs(2);
/// A batch usually fits one frame of the transport, which then need not reassemble it.
const BATCH_BYTES: usize = 28 << 10;

/// The tuples that a node contributes to the join.
pub(super) struct Selection {
    pub window: Window,
    scans: Vec<StepScan>,
    filter: Option<(StepMask, IdFilter)>,
    tuple_count: u64,
    /// Without them, the tuples are read from the snapshot again.
    held_runs: Option<Vec<(TupleRun, Reservation)>>,
}

/// The encoded partitions of one pass that their owners have not pulled yet.
#[derive(Default)]
pub(super) struct EncodedPass {
    call_number: u32,
    partitions: BTreeMap<u32, Vec<Batch>>,
    reservation: Option<Reservation>,
}

struct Tally {
    step_counts: Vec<u64>,
    tuple_count: u64,
    held_runs: Option<Vec<(TupleRun, Reservation)>>,
}

impl Selection {
    #[inline]
    fn contains(&self, tuple: &Tuple) -> bool {
        let passes =
            |(steps, ids): &(StepMask, IdFilter)| tuple.steps & steps != 0 || ids.contains(tuple.fingerprint);
        self.filter.as_ref().is_none_or(passes)
    }

    fn filter_run(&self, run: &TupleRun) -> TupleRun {
        if self.filter.is_none() {
            return run.clone();
        }
        let mut filtered = TupleRun { stream: run.stream, position: run.position, ..TupleRun::default() };
        for (index, tuple) in run.tuples.iter().enumerate().filter(|(_, tuple)| self.contains(tuple)) {
            filtered.tuples.push(*tuple);
            filtered.groups.extend(run.groups.get(index).cloned());
        }
        filtered
    }
}

impl Leaf {
    pub(super) fn select_tuples(
        &self,
        since: Micros,
        filter: Option<SemiJoinFilter>,
        max_inline_tuples: u64,
    ) -> Result<Output, GapReason> {
        let window = Window { since, until: self.request.window.until };
        let decode =
            |filter: SemiJoinFilter| Ok((filter.source_steps, IdFilter::decode(&filter.encoded_ids)?));
        let filter =
            filter.map(decode).transpose().map_err(|_: insitu_join::DecodeError| GapReason::Version)?;
        let scans = self.get_step_scans(window);
        let mut selection = Selection { window, scans, filter, tuple_count: 0, held_runs: None };
        let Tally { step_counts, tuple_count, held_runs } = self.tally_tuples(&selection);
        (selection.tuple_count, selection.held_runs) = (tuple_count, held_runs);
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
            output.batches =
                self.encode_tuples(&selection, 1, 0..1, StepMask::MAX).into_values().flatten().collect();
        }
        *self.selection.lock() = Some(Arc::new(selection));
        Ok(output)
    }

    /// Counts the selected tuples, and holds them if they are few.
    fn tally_tuples(&self, selection: &Selection) -> Tally {
        let step_counts = vec![0; selection.scans.len()];
        let tally = Mutex::new(Tally { step_counts, tuple_count: 0, held_runs: Some(Vec::new()) });
        let previous = self.selection.lock().clone().filter(|previous| previous.window == selection.window);
        self.visit_runs(previous.as_deref().unwrap_or(selection), &|run| {
            let run = selection.filter_run(run);
            let mut tally = tally.lock();
            for (step, count) in tally.step_counts.iter_mut().enumerate() {
                *count += run.tuples.iter().filter(|tuple| tuple.steps >> step & 1 == 1).count() as u64;
            }
            tally.tuple_count += run.tuples.len() as u64;
            let reservation = self.cache_memory.try_reserve(size_of_val(&run.tuples[..]) as u64);
            match (reservation.filter(|_| tally.tuple_count <= MAX_HELD_TUPLES), &mut tally.held_runs) {
                (Some(reservation), Some(runs)) => runs.push((run, reservation)),
                (_, held_runs) => *held_runs = None,
            }
            let needs_more = tally.held_runs.is_some() || selection.filter.is_some();
            if needs_more { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        let mut tally = tally.into_inner();
        if tally.held_runs.is_none() && selection.filter.is_none() {
            tally.step_counts = self.get_snapshot().count_steps(&selection.scans);
            tally.tuple_count = tally.step_counts.iter().sum();
        }
        tally
    }

    /// The runs may hold tuples that the selection's filter rejects.
    fn visit_runs(&self, selection: &Selection, visit: &(dyn Fn(&TupleRun) -> ControlFlow<()> + Sync)) {
        match &selection.held_runs {
            Some(runs) => drop(runs.iter().try_for_each(|(run, _)| visit(run))),
            None => self.get_snapshot().read_tuples(&selection.scans, self.get_group_field(), visit),
        }
    }

    fn get_group_field(&self) -> Option<&str> {
        let Operation::Traces { aggregate: Some(spec), .. } = &self.request.operation else { return None };
        let GroupBy::Fields(fields) = &spec.by else { return None };
        fields.first().map(String::as_str)
    }

    fn get_selection(&self) -> Result<Arc<Selection>, GapReason> {
        self.selection.lock().clone().ok_or(GapReason::Failed)
    }

    pub(super) fn read_tuples(&self, steps: StepMask) -> Result<Output, GapReason> {
        let partitions = self.encode_tuples(&*self.get_selection()?, 1, 0..1, steps);
        Ok(Output { batches: partitions.into_values().flatten().collect(), ..Output::default() })
    }

    /// The batches of each of `partitions`, with the selected tuples that have one of `steps`.
    fn encode_tuples(
        &self,
        selection: &Selection,
        partition_count: u32,
        partitions: Range<u32>,
        steps: StepMask,
    ) -> BTreeMap<u32, Vec<Batch>> {
        let existence_steps =
            self.statement.get_pattern().map_or(0, |pattern| get_existence_steps(&pattern.root));
        let includes_all =
            selection.filter.is_none() && steps == StepMask::MAX && partitions == (0..partition_count);
        let is_included = |tuple: &Tuple| {
            tuple.steps & steps != 0
                && partitions.contains(&(get_partition(tuple.fingerprint, partition_count as usize) as u32))
                && selection.contains(tuple)
        };
        let batches =
            Mutex::new(partitions.clone().map(|index| (index, Vec::new())).collect::<BTreeMap<_, _>>());
        let take_batches = |writer: &mut BatchWriter, min_bytes| {
            for (partition, bytes) in writer.take_batches(min_bytes) {
                batches
                    .lock()
                    .entry(partition as u32)
                    .or_default()
                    .push(Batch { node: self.node, bytes: bytes.into() });
            }
        };
        let idle_writers = Mutex::new(Vec::new());
        self.visit_runs(selection, &|run| {
            let writer = idle_writers.lock().pop();
            let mut writer = writer.unwrap_or_else(|| {
                BatchWriter::new(partition_count as usize, existence_steps, selection.tuple_count)
            });
            writer.push_run(run, |tuple| includes_all || is_included(tuple));
            take_batches(&mut writer, BATCH_BYTES);
            idle_writers.lock().push(writer);
            ControlFlow::Continue(())
        });
        for mut writer in idle_writers.into_inner() {
            take_batches(&mut writer, 0);
        }
        batches.into_inner()
    }
}

/// The first owner's pull encodes all partitions of the pass. A repeated pull encodes its partition again.
pub(super) async fn read_partition(
    session: &Session,
    call_number: u32,
    partition: Partition,
) -> Result<Reply, GapReason> {
    let (leaf, Partition { index, count, count_per_pass }) = (session.leaf.clone(), partition);
    let selection = leaf.get_selection()?;
    let mut pass = session.leaf.partitions.lock().await;
    if let Some(batches) = pass.take_batches(call_number, index) {
        return Ok(Reply { output: Output { batches, ..Output::default() }, ..Reply::default() });
    }
    let mut reservation = None;
    if pass.call_number < call_number {
        *pass = EncodedPass { call_number, ..EncodedPass::default() };
        let byte_count =
            selection.tuple_count * ENCODED_TUPLE_BYTES / u64::from(count.max(1)) * u64::from(count_per_pass);
        let reserve = session.agent.budgets.pass_memory.reserve(session.get_rank(), byte_count);
        reservation = timeout(PASS_MEMORY_TIMEOUT, reserve).await.ok().and_then(Result::ok);
    }
    let first_index = index - index.checked_rem(count_per_pass).ok_or(GapReason::Failed)?;
    let range =
        if reservation.is_some() { first_index..first_index + count_per_pass } else { index..index + 1 };
    let encode = move || {
        let mut partitions = leaf.encode_tuples(&selection, count, range, StepMask::MAX);
        let output = Output { batches: partitions.remove(&index).unwrap_or_default(), ..Output::default() };
        Ok((
            leaf.build_reply(output, get_searched_window(&leaf.request, &leaf.statement), false)?,
            partitions,
        ))
    };
    let (reply, partitions) = call_store(session, encode).await?;
    if !partitions.is_empty() {
        *pass = EncodedPass { call_number, partitions, reservation };
    }
    Ok(reply)
}

impl EncodedPass {
    fn take_batches(&mut self, call_number: u32, index: u32) -> Option<Vec<Batch>> {
        let batches = (self.call_number == call_number).then(|| self.partitions.remove(&index))?;
        self.reservation.take_if(|_| self.partitions.is_empty());
        batches
    }
}
