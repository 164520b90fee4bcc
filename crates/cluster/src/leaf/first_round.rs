//! Runs a query's first scan in slices, newest first. Hedges share it, and a preview returns what it has finished.

use super::call::COPIES_PER_REPLY;
use super::scan_state::{FirstRound, ScanState};
use super::slicer::{IndexUse, Slicer, Slicing, lacks_index};
use super::{Leaf, NodeCall, Operator, Reply, ReplyMerger};
use crate::resources::aggregate_memory::AggregateMemory;
use insitu_memory::{Purpose, Rank, Reservation};
use insitu_model::causes::Analysis;
use insitu_model::coverage::{Gap, GapReason};
use insitu_model::request::Operation;
use insitu_model::store::demote_long_work;
use insitu_protocol::runtime::{run_with, to_duration};
use insitu_protocol::{Block, CallMode};
use insitu_query::Micros;
use insitu_query::time::{Window, format_duration};
use insitu_scheduler::{Priority, WORK_BUDGET, run_within_cost};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// A scan returns its permit after this long, so that long scans cannot keep short ones waiting.
const MAX_PERMIT_DURATION: Duration = Duration::from_millis(50);
/// Added to the rank of a query that has reached the node late.
const LATE_USER_SHARE: u32 = 2;
/// A smaller reply is kept for hedges without a reservation.
const MIN_RESERVED_REPLY_BYTES: u64 = 32 << 10;

/// A first slice that relies on the index is replaced by short ones if its plan has more estimated CPU time than this,
/// or than the timeout divided by [`FIRST_SLICES_PER_TIMEOUT`].
const MAX_FIRST_SLICE_COST: Duration = Duration::from_millis(250);
const FIRST_SLICES_PER_TIMEOUT: u32 = 16;

/// Reads the events in a range.
type Read<O> = fn(&O, &Leaf, Window) -> Result<Reply<<O as Operator>::Output>, GapReason>;

struct Scan<O: Operator> {
    operator: O,
    read: Read<O>,
    slicing: Slicing,
    merger: ReplyMerger<O>,
    /// `None` until the snapshot is open.
    slicer: Option<Slicer>,
    /// All slices are read, but they have skipped archives by their dates.
    has_assumptions: bool,
    deadline: Option<Instant>,
    memory: AggregateMemory,
    /// The leaf has scanned before, and later rounds may rely on its snapshot to skip no archive.
    is_repeated: bool,
}

impl ScanState {
    /// The result of a scan that is done, with the memory for sending it.
    fn take_reply(&mut self, call: &NodeCall) -> Option<Result<Block, GapReason>> {
        let sizes = self.latest.iter().flatten().map(Block::get_size_bytes);
        let byte_count = sizes.sum::<usize>() as u64;
        let budget = call.session.resources.get_budget(Purpose::Retained);
        self.cache_reservation = match self.reply_reservation.take() {
            Some(reservation) => {
                call.hold_until_sent(reservation);
                budget.try_reserve(byte_count)
            }
            None if byte_count < MIN_RESERVED_REPLY_BYTES || self.cache_reservation.is_some() => {
                return self.latest.clone();
            }
            // It has inline tuples, and a query may wait for other nodes until its timeout.
            None => budget.try_reserve_spare(byte_count),
        };
        match self.cache_reservation {
            Some(_) => self.latest.clone(),
            None => self.latest.take(),
        }
    }
}

/// Whether the query is a `patterns` that the index answers. Each slice of it would read its ends from the logs.
fn has_template_counts(leaf: &Leaf, allows_loss: bool) -> bool {
    matches!(
        leaf.request.options.analysis,
        Some(Analysis::Patterns { .. })
    ) && (leaf.statement.get_filter()).is_some_and(|filter| {
        (leaf.get_snapshot()).has_template_counts(filter, leaf.request.window, allows_loss)
    })
}

impl IndexUse {
    fn from_query(leaf: &Leaf, operator: &impl Operator) -> IndexUse {
        match leaf.request.operation {
            Operation::Trace { .. } if leaf.statement.fields.ids.is_default() => IndexUse::Lookup,
            _ if leaf.statement.has_regex() => IndexUse::Nothing,
            _ if has_template_counts(leaf, operator.allows_provisional_reply()) => IndexUse::Lookup,
            _ if leaf.has_costly_scan.load(Relaxed) => IndexUse::Nothing,
            _ => IndexUse::Scan,
        }
    }
}

impl NodeCall {
    /// Like [`NodeCall::read_store`], for an operator that can be a query's first round.
    pub async fn scan<O: Operator>(
        &self,
        operator: O,
        slicing: Slicing,
        read: Read<O>,
    ) -> Result<Block, GapReason> {
        let leaf = &self.session.leaf;
        let is_replacement =
            !operator.allows_provisional_reply() && leaf.has_provisional_reply.load(Relaxed);
        let slot = match is_replacement {
            true => &leaf.exact_first_round,
            false => &leaf.first_round,
        };
        let first_round = match self.mode {
            CallMode::Later => return self.read_measured(operator, read).await,
            CallMode::First => slot.get_or_init(|| {
                let first_round = Arc::default();
                self.start_scan(
                    &first_round,
                    operator.clone(),
                    slicing,
                    read,
                    is_replacement,
                );
                first_round
            }),
            CallMode::Preview | CallMode::LastPreview => {
                let first_round = slot.get().ok_or(GapReason::Deadline)?;
                first_round
                    .is_stopped
                    .fetch_or(self.mode == CallMode::LastPreview, Relaxed);
                let latest = first_round.state.borrow().latest.clone();
                let mut block = latest.unwrap_or(Err(GapReason::Deadline))?;
                let gaps = block.reports.iter_mut().flat_map(|it| &mut it.1.store.gaps);
                for gap in gaps.filter(|gap| gap.reason == GapReason::Pending) {
                    if self.mode == CallMode::LastPreview {
                        gap.reason = GapReason::Deadline;
                    }
                }
                return Ok(block);
            }
        };
        let mut receiver = first_round.state.subscribe();
        loop {
            let (mut reply, mut must_repeat) = (None, false);
            first_round.state.send_if_modified(|state| {
                if state.is_done {
                    reply = state.take_reply(self);
                    must_repeat = reply.is_none();
                    state.is_done = !must_repeat;
                } else if state.latest.is_some() {
                    self.announce_advance();
                }
                false
            });
            if let Some(reply) = reply {
                return reply;
            }
            if must_repeat {
                self.start_scan(first_round, operator.clone(), slicing, read, true);
            }
            receiver.changed().await.map_err(|_| GapReason::Failed)?;
        }
    }

    fn start_scan<O: Operator>(
        &self,
        first_round: &Arc<FirstRound>,
        operator: O,
        slicing: Slicing,
        read: Read<O>,
        is_repeated: bool,
    ) {
        let session = &self.session;
        let options = &session.get_request().options;
        let rank = session.get_rank();
        let scan = Scan {
            merger: ReplyMerger::new(operator.clone(), session.inventory.clone()),
            operator,
            read,
            slicing,
            slicer: None,
            has_assumptions: false,
            deadline: options
                .limit
                .map(|_| Instant::now() + to_duration(options.timeout)),
            memory: AggregateMemory::new(
                &session.resources.get_budget(Purpose::AggregateReply),
                rank,
            ),
            is_repeated,
        };
        let leaf = session.leaf.clone();
        (session.resources).spawn(run_scan(scan, leaf, rank, first_round.clone()));
    }
}

async fn run_scan<O: Operator>(
    scan: Scan<O>,
    leaf: Arc<Leaf>,
    rank: Rank,
    first_round: Arc<FirstRound>,
) {
    let scan_all = async {
        // Dozens of old queries start at once when this node resumes.
        let rank = match leaf.is_reached_late {
            true => Rank {
                user_share: rank.user_share.saturating_add(LATE_USER_SHARE),
                ..rank
            },
            false => rank,
        };
        let permit = leaf.resources.admission.scans.reserve(rank, 1).await?;
        let release_permit = async {
            sleep(MAX_PERMIT_DURATION).await;
            drop(permit);
        };
        run_with(scan.read_slices(&leaf, &first_round), release_permit).await
    };
    let (result, reservation) = match scan_all.await {
        Ok(None) => return,
        Ok(Some((block, reservation))) => (Ok(block), Some(reservation)),
        Err(reason) => (Err(reason), None),
    };
    first_round.state.send_replace(ScanState {
        latest: Some(result),
        is_done: true,
        reply_reservation: reservation.filter(|it| it.get_amount() > 0),
        cache_reservation: None,
    });
}

impl<O: Operator> Scan<O> {
    /// The block of the whole range with its memory, or `None` if the scan is stopped before.
    async fn read_slices(
        mut self,
        leaf: &Arc<Leaf>,
        first_round: &FirstRound,
    ) -> Result<Option<(Block, Reservation)>, GapReason> {
        while !first_round.is_stopped.load(Relaxed) {
            leaf.check_cancellation()?;
            let started = Instant::now();
            let block;
            (self, block) = leaf
                .call_store(move |leaf| self.read_reserved_slice(leaf).map(|block| (self, block)))
                .await?;
            leaf.start_check();
            let Some(block) = block else {
                first_round.state.send_modify(|state| state.latest = None);
                self.memory.wait_for_memory().await?;
                continue;
            };
            if self.has_assumptions {
                first_round
                    .state
                    .send_modify(|state| state.latest = Some(Ok(block)));
                continue;
            }
            let Some(slicer) = self
                .slicer
                .as_mut()
                .filter(|slicer| slicer.get_frontier().is_some())
            else {
                let byte_count = COPIES_PER_REPLY * block.output.len();
                return Ok(Some((block, self.memory.into_reservation(byte_count))));
            };
            // Only a regex costs the same for every byte, whatever the index has.
            if leaf.statement.has_regex() {
                demote_long_work(&leaf.work, slicer.get_finished_share());
            }
            let time_left = self.deadline.map(|deadline| deadline - Instant::now());
            let is_long = slicer.advance(started.elapsed(), time_left);
            first_round.state.send_if_modified(|state| {
                state.latest = Some(Ok(block));
                is_long
            });
        }
        Ok(None)
    }

    /// Like [`Self::read_slice`]. Without memory for the result, it resets the scan to its start and returns `None`.
    fn read_reserved_slice(&mut self, leaf: &Leaf) -> Result<Option<Block>, GapReason> {
        let block = self.read_slice(leaf)?;
        let mut output_bytes = O::OUTPUT_SIZE.measure_output(&self.merger.reply.output);
        if output_bytes == 0 {
            return Ok(Some(block));
        }
        if !self.has_assumptions
            && self
                .slicer
                .as_ref()
                .and_then(Slicer::get_frontier)
                .is_none()
        {
            self.merger.reply = Reply::default();
            output_bytes = 0;
        }
        if (self.memory).try_grow(output_bytes + COPIES_PER_REPLY * block.output.len()) {
            return Ok(Some(block));
        }
        self.merger.reply = Reply::default();
        (self.slicer, self.has_assumptions, self.is_repeated) = (None, false, true);
        Ok(None)
    }

    /// Returns the block of all slices so far.
    fn read_slice(&mut self, leaf: &Leaf) -> Result<Block, GapReason> {
        let window = self.operator.get_window(leaf);
        if std::mem::take(&mut self.has_assumptions) {
            return self.finish_scan(leaf, window);
        }
        let (mut has_cost_limit, mut may_yield) = (false, false);
        let timeout = to_duration(leaf.request.options.timeout);
        let slicer = self.slicer.get_or_insert_with(|| {
            if !self.is_repeated {
                leaf.allow_assumptions();
            }
            let extents = leaf.get_snapshot().list_extents(window);
            if !leaf.statement.has_regex() && lacks_index(&extents) {
                leaf.work.mark_unindexed();
            }
            let past = Window {
                since: Micros::MIN,
                until: leaf.start.parameters.started,
            };
            let index_use = IndexUse::from_query(leaf, &self.operator);
            // Beside a repeated scan, a later round could use the incomplete selection of a stopped slice.
            let may_stop = !(self.is_repeated && self.slicing == Slicing::Growing);
            has_cost_limit = may_stop && matches!(index_use, IndexUse::Scan);
            // A user's first regex gets its first page at the normal priority. Eight would take seconds of a saturated host.
            may_yield = may_stop
                && leaf.statement.has_regex()
                && leaf.start.parameters.user_share > 0
                && !leaf.work.is_long();
            Slicer::new(
                self.slicing,
                (&extents, window.until),
                index_use,
                leaf.request.window.intersect(past),
                timeout,
            )
        });
        leaf.wait_for_index(window.intersect(slicer.get_range()));
        let read = || (self.read)(&self.operator, leaf, slicer.get_range());
        let max_cost = match has_cost_limit {
            true => MAX_FIRST_SLICE_COST.min(timeout / FIRST_SLICES_PER_TIMEOUT),
            false if may_yield && slicer.get_frontier().is_none() => WORK_BUDGET,
            false if may_yield => WORK_BUDGET.mul_f64(slicer.get_finished_share()),
            false => Duration::MAX,
        };
        let Some(reply) = run_within_cost(max_cost, read) else {
            if may_yield {
                leaf.work.demote(Priority::Low);
            }
            leaf.drop_selections(|selection| selection.key.filter_hash.is_none());
            leaf.has_costly_scan.store(true, Relaxed);
            self.slicer = None;
            return self.read_slice(leaf);
        };
        let reply = reply?;
        leaf.check_cancellation()?;
        if self.slicing == Slicing::Growing {
            self.merger.reply = Reply::default();
        }
        self.merger.add_decoded(reply);
        if let frontier @ Some(_) = slicer.get_frontier() {
            return Ok(self.build_block(leaf, window, frontier));
        }
        // An early revision can show the slices while the archives are read. Its later rounds name this frontier.
        let starts = [
            leaf.get_timeline_window().since.min(window.since),
            window.since,
        ];
        let frontier = starts.into_iter().find(|&since| since > Micros::MIN);
        self.has_assumptions = frontier.is_some() && leaf.get_snapshot().has_assumptions(window);
        match self.has_assumptions {
            true => Ok(self.build_block(leaf, window, frontier)),
            false => self.finish_scan(leaf, window),
        }
    }

    /// Reads the archives that the slices have skipped, and the whole range again if they have events in it.
    fn finish_scan(&mut self, leaf: &Leaf, window: Window) -> Result<Block, GapReason> {
        if leaf.end_assumptions(window) {
            leaf.drop_selections(|selection| selection.key.filter_hash.is_none());
            self.merger.reply = Reply::default();
            (self.merger).add_decoded((self.read)(&self.operator, leaf, Window::ALL)?);
        }
        leaf.check_cancellation()?;
        Ok(self.build_block(leaf, window, None))
    }

    /// The block of the slices from `frontier` on.
    fn build_block(&self, leaf: &Leaf, window: Window, frontier: Option<Micros>) -> Block {
        let since = window.since.max(frontier.unwrap_or(Micros::MIN));
        let snapshot = leaf.get_snapshot();
        let mut report = snapshot.get_report(Window { since, ..window });
        report.gaps.extend(report.assumed.iter().map(|path| Gap {
            window: Window { since, ..window },
            reason: GapReason::Pending,
            path: Some(path.clone()),
            round: None,
            detail: Some("its dates lie before the window, but it has not been read yet".into()),
        }));
        if leaf.statement.has_absence() && snapshot.has_events_outside(leaf.get_searched_window()) {
            let margin = format_duration(leaf.request.options.margin);
            report.notices.push(format!(
                "an absence holds only within {margin} of the window, and there are logs beyond; `--margin all` searches them"
            ));
        }
        let result_window = match leaf.statement.get_pattern() {
            Some(_) => leaf.get_timeline_window(),
            None => window,
        };
        (report.gaps).extend(leaf.list_lost_content(result_window, frontier.is_none()));
        let mut block = leaf.build_block(CallMode::First, &self.merger.reply, report);
        for (_, report) in &mut block.reports {
            report.frontier = frontier;
            leaf.report_deleted_logs(report);
            report.files = leaf.build_file_report(result_window);
            leaf.record_files(result_window, report);
            report.ids = leaf.get_id_presence(Window {
                since: frontier.unwrap_or(Micros::MIN),
                until: Micros::MAX,
            });
        }
        block
    }
}
