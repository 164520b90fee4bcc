//! Reads and evaluates the outlines of a list of traces, in pages that fit the memory: one page on the coordinator, and
//! several at a time on owners.
//!
//! The traces are in time order, so each page reads other blocks of the logs.

use super::incremental_fetch::list_linked_nodes;
use super::joins::build_matcher;
use super::members::{Members, find_members_within};
use crate::engine::owners::ManifestChanged;
use crate::engine::pass::Pass;
use crate::engine::plan::Decision;
use crate::leaf::TraceSet;
use crate::operators::evaluate_spans::{
    EvaluateSpans, EvaluatedPage, FIRST_PAGE_TRACES, Page, evaluate_page,
};
use crate::operators::read_spans::ReadSpans;
use crate::shared_arguments::{SHARED_ARGUMENT_LEVEL, share_arguments};
use insitu_join::links::LinkGraph;
use insitu_join::outlines::{OutlineResults, TraceResult, UndecidedTimes};
use insitu_memory::Purpose;
use insitu_model::coverage::GapReason;
use insitu_protocol::runtime::run_until;
use insitu_query::Micros;
use tokio::time::Instant;

/// About 400,000 events.
const PAGE_BYTES: u64 = 8 << 20;
/// A page of few traces reserves less: this much for one, and at least [`FURTHER_TRACE_BYTES`] for each further one.
const FIRST_TRACE_BYTES: u64 = 2 << 20;
const FURTHER_TRACE_BYTES: u64 = 16 << 10;
const MAX_PAGE_TRACES: usize = 16_000;
/// Each owner has every node read at once. After each round, all nodes wait for the last owner and for the next links.
const MAX_OWNERS: usize = 64;
/// The results of one round take about 100 bytes for each trace on the coordinator.
const MAX_ROUND_TRACES: usize = 256_000;
/// The remaining time does not shorten a round below this, since each round has a fixed cost.
const MIN_TIMED_TRACES: usize = 500;
/// The first round of a query, whose speed is unknown.
const MAX_UNTIMED_TRACES: usize = 32_000;
/// The linked IDs of one round, which take about 300 bytes each on the coordinator.
const MAX_ROUND_MEMBERS: usize = 1 << 17;
/// A round whose encoded links exceed this is repeated with fewer traces. It holds 1.5 times [`MAX_ROUND_MEMBERS`].
const MAX_LINK_BYTES: u64 = 4 << 20;
/// The linked IDs in all messages that one node sends for a round, at about 45 bytes each.
const MAX_SENT_MEMBERS: usize = 1 << 19;

/// What all rounds of one list share.
pub(super) struct SpanPages<'a> {
    /// The start of the window of the join.
    since: Micros,
    /// The links that the join has used.
    graph: &'a LinkGraph,
    /// See [`Page::weight`].
    weight: u64,
    page_length: usize,
    /// In the last page. It is a lower bound if that page has exceeded its limit.
    bytes_per_trace: u64,
    /// The traces whose linked IDs are expected to fit a round.
    max_round_length: usize,
    /// See [`ReadSpans::reads_all_evidence`].
    reads_all_evidence: bool,
    /// See [`crate::leaf::Senders::may_skip_lost_nodes`].
    pub may_skip_lost_nodes: bool,
}

impl<'a> SpanPages<'a> {
    pub fn new(
        pass: &mut Pass<'_>,
        trace_count: usize,
        since: Micros,
        graph: &'a LinkGraph,
        weight: u64,
    ) -> Self {
        let decisions = &mut pass.summary.decisions;
        decisions.retain(|decision| !matches!(decision, Decision::Outlines { .. }));
        decisions.push(Decision::Outlines { trace_count });
        SpanPages {
            since,
            graph,
            weight,
            page_length: FIRST_PAGE_TRACES.div_ceil(pass.get_page_divisor()),
            bytes_per_trace: 0,
            max_round_length: MAX_ROUND_TRACES,
            reads_all_evidence: false,
            may_skip_lost_nodes: false,
        }
    }

    fn choose_owner_count(&self, pass: &Pass<'_>, trace_count: usize) -> usize {
        let owner_count = pass.request.options.plan.owner_count.map_or_else(
            || (trace_count.div_ceil(self.page_length)).min(pass.manifest.list_live_nodes().len()),
            |count| count as usize,
        );
        owner_count.clamp(1, MAX_OWNERS)
    }

    /// The most of `trace_count` traces that the next round takes. The deadline discards a round that it cuts, so one is
    /// expected to take at most half of the remaining time.
    pub fn get_round_length(&self, pass: &Pass<'_>, trace_count: usize) -> usize {
        let max_seconds = pass.context.get_remaining_time().as_secs_f64() / 2.0;
        let seconds_per_trace = pass.context.early_revisions.lock().seconds_per_outline;
        let timely_length = seconds_per_trace.map_or(MAX_UNTIMED_TRACES, |seconds| {
            ((max_seconds / seconds) as usize).max(MIN_TIMED_TRACES)
        });
        (self.choose_owner_count(pass, trace_count) * self.page_length)
            .min(self.max_round_length)
            .min(timely_length)
            .min(trace_count)
    }

    /// Evaluates a prefix of `traces`, which is empty if the round has to be repeated.
    pub async fn evaluate_round<const IS_AFTER_COUNT: bool>(
        &mut self,
        pass: &mut Pass<'_>,
        traces: impl ExactSizeIterator<Item = u64> + Clone,
    ) -> Result<OutlineResults, GapReason> {
        let started = Instant::now();
        let mut results = (self.evaluate_pages::<IS_AFTER_COUNT>(pass, traces.clone())).await?;
        let mut undecided = Vec::from_iter(
            traces
                .zip(&mut results.traces)
                .filter(|(_, it)| it.lacks_evidence),
        );
        let was_reading_all = std::mem::replace(&mut self.reads_all_evidence, true);
        let mut rest = &mut undecided[..];
        while !rest.is_empty() {
            let traces = Vec::from_iter(rest.iter().map(|(trace, _)| *trace));
            let repeated =
                (self.evaluate_pages::<IS_AFTER_COUNT>(pass, traces.into_iter())).await?;
            if repeated.traces.is_empty() && pass.context.is_due() {
                return Err(GapReason::Deadline);
            }
            let decided;
            (decided, rest) = rest.split_at_mut(repeated.traces.len());
            (decided.iter_mut().zip(repeated.traces)).for_each(|((_, old), new)| **old = new);
            results.undecided.extend(repeated.undecided);
        }
        // Two reads of over half of the traces cost more than one read with all evidence.
        self.reads_all_evidence = was_reading_all || undecided.len() * 2 > results.traces.len();
        if !results.traces.is_empty() && !started.elapsed().is_zero() {
            let trace_count = results.traces.len().max(MIN_TIMED_TRACES);
            pass.context.early_revisions.lock().seconds_per_outline =
                Some(started.elapsed().as_secs_f64() / trace_count as f64);
        }
        Ok(results)
    }

    /// Like [`Self::evaluate_round`], but a result may lack evidence.
    async fn evaluate_pages<const IS_AFTER_COUNT: bool>(
        &mut self,
        pass: &mut Pass<'_>,
        traces: impl ExactSizeIterator<Item = u64>,
    ) -> Result<OutlineResults, GapReason> {
        let length = self.get_round_length(pass, traces.len());
        let owner_count = self.choose_owner_count(pass, length);
        let mut traces = Vec::from_iter(traces.take(length));
        let Some(members) = self.find_members(pass, &mut traces, owner_count).await else {
            return Ok(OutlineResults {
                traces: vec![create_skipped_result()],
                ..OutlineResults::default()
            });
        };
        let pages = Vec::from_iter(traces.chunks(traces.len().div_ceil(owner_count).max(1)));
        let mut evaluated = match owner_count {
            1 => vec![
                self.run_on_coordinator::<IS_AFTER_COUNT>(pass, &traces, &members)
                    .await?,
            ],
            _ => {
                self.run_on_owners::<IS_AFTER_COUNT>(pass, &pages, members)
                    .await?
            }
        };
        evaluated.sort_unstable_by_key(|page| page.index);
        let mut results = OutlineResults::default();
        for (traces, page) in pages.iter().zip(evaluated) {
            self.bytes_per_trace = page.byte_count / traces.len() as u64;
            self.page_length =
                get_next_page_length(traces.len(), page.byte_count, get_page_bytes(pass));
            match page.results {
                Some(page) if page.traces.len() == traces.len() => results.append(page),
                Some(_) => return Err(GapReason::Failed),
                None if traces.len() == 1 => results.traces.push(create_skipped_result()),
                None => {
                    self.page_length = self.page_length.min(traces.len().div_ceil(4));
                    break;
                }
            }
        }
        Ok(results)
    }

    /// Shortens `traces` until their linked IDs fit a round on `owner_count` owners. `None` if the first has too many.
    async fn find_members(
        &mut self,
        pass: &mut Pass<'_>,
        traces: &mut Vec<u64>,
        owner_count: usize,
    ) -> Option<Members> {
        let members = loop {
            match find_members_within(pass, traces, self.graph, Some(MAX_LINK_BYTES)).await {
                Some(members) => break members,
                None if traces.len() == 1 => return None,
                None => self.max_round_length = traces.len().div_ceil(4),
            }
            traces.truncate(self.max_round_length);
        };
        let max_count = get_max_member_count(pass, owner_count);
        let fitting_length = traces.len() * max_count / members.members.len().max(1);
        // Several nodes may send each link, so their bytes can exceed the limit although the members fit.
        self.max_round_length = (self.max_round_length * 5).div_ceil(4);
        self.max_round_length =
            (self.max_round_length.min(fitting_length)).clamp(1, MAX_ROUND_TRACES);
        traces.truncate(members.count_fitting_traces(traces, max_count));
        Some(members)
    }

    fn build_read<const IS_AFTER_COUNT: bool>(
        &self,
        pass: &Pass<'_>,
        traces: &[u64],
    ) -> ReadSpans<IS_AFTER_COUNT> {
        // A page reserves twice its limit, and fails if that exceeds the capacity.
        let capacity = pass
            .session
            .resources
            .get_budget(Purpose::Join)
            .get_capacity();
        let bytes_per_trace = self.bytes_per_trace * u64::from(capacity >= 2 * PAGE_BYTES);
        ReadSpans {
            traces: TraceSet::new(traces.iter().copied(), self.since),
            max_bytes: get_read_limit(traces.len(), bytes_per_trace, get_page_bytes(pass)),
            reads_all_evidence: self.reads_all_evidence,
        }
    }

    fn build_page(&self, pass: &Pass<'_>, index: u32) -> Page {
        Page {
            index,
            matcher: build_matcher(pass, self.since, None),
            weight: self.weight,
        }
    }

    async fn run_on_coordinator<const IS_AFTER_COUNT: bool>(
        &self,
        pass: &mut Pass<'_>,
        traces: &[u64],
        members: &Members,
    ) -> Result<EvaluatedPage, GapReason> {
        let read = self.build_read::<IS_AFTER_COUNT>(pass, traces);
        let reserve = run_until(
            read.reserve_page(pass.session),
            pass.context.wait_until_overdue(),
        );
        let _reservations = reserve.await.ok_or(GapReason::Deadline)??;
        let arguments = members.list_arguments(pass, traces);
        let reply = pass.gather(read.clone(), arguments).await;
        let evaluate = evaluate_page(pass.session, &read, self.build_page(pass, 0), reply);
        let result = run_until(evaluate, pass.context.wait_until_overdue()).await;
        result.unwrap_or(Err(GapReason::Deadline))
    }

    /// Empty if the manifest has changed meanwhile.
    async fn run_on_owners<const IS_AFTER_COUNT: bool>(
        &self,
        pass: &mut Pass<'_>,
        pages: &[&[u64]],
        members: Members,
    ) -> Result<Vec<EvaluatedPage>, GapReason> {
        let mut senders = pass.build_senders(Members::default().list_arguments(pass, &[]));
        senders.may_skip_lost_nodes = self.may_skip_lost_nodes;
        let build_operator = |((traces, members), index): ((&&[u64], Members), u32)| {
            let mut senders = pass.build_senders(members.list_arguments(pass, traces));
            senders.may_skip_lost_nodes = self.may_skip_lost_nodes;
            share_arguments(&mut senders.targets, pass.manifest.get_feature_level());
            EvaluateSpans::<IS_AFTER_COUNT> {
                read: self.build_read(pass, traces),
                senders,
                page: self.build_page(pass, index),
            }
        };
        let parts = pages.iter().zip(members.split_by_page(pages));
        let operators = Vec::from_iter(parts.zip(0..).map(build_operator));
        let placement = pass.place_owners(pages.len() as u32, None);
        match pass
            .gather_from_owners(operators, &senders, &placement)
            .await
        {
            Ok(results) => results.into_iter().collect(),
            Err(ManifestChanged) => Ok(Vec::new()),
        }
    }
}

fn create_skipped_result() -> TraceResult {
    TraceResult {
        is_skipped: true,
        ..TraceResult::default()
    }
}

/// The most linked IDs of a round on `owner_count` owners. Each node with linked lines gets all those of a page.
fn get_max_member_count(pass: &Pass<'_>, owner_count: usize) -> usize {
    let node_count = list_linked_nodes(pass).len().max(1);
    let fan_in = pass.session.get_topology().get_fan_in() as usize;
    let count = match pass.manifest.get_feature_level() >= SHARED_ARGUMENT_LEVEL {
        // An owner sends one copy to each relay, and to each node of its own group.
        true => MAX_SENT_MEMBERS * owner_count / node_count.min(2 * fan_in),
        false => MAX_SENT_MEMBERS / node_count,
    };
    count.min(MAX_ROUND_MEMBERS) / pass.get_page_divisor()
}

fn get_page_bytes(pass: &Pass<'_>) -> u64 {
    (PAGE_BYTES / pass.get_page_divisor() as u64).max(FIRST_TRACE_BYTES)
}

/// The traces that fill half of `page_bytes`, after a page of `trace_count` traces with `byte_count` bytes.
fn get_next_page_length(trace_count: usize, byte_count: u64, page_bytes: u64) -> usize {
    let length = page_bytes / 2 * trace_count as u64 / byte_count.max(1);
    (length as usize).clamp(1, MAX_PAGE_TRACES)
}

/// The [`ReadSpans::max_bytes`] of `trace_count` traces that are expected to take `bytes_per_trace` each.
fn get_read_limit(trace_count: usize, bytes_per_trace: u64, page_bytes: u64) -> u64 {
    let further_bytes = match trace_count as u64 {
        // A trace above `FIRST_TRACE_BYTES` is skipped, so a longer read of it is wasted.
        1 => FURTHER_TRACE_BYTES,
        count => {
            count
                * bytes_per_trace
                    .saturating_mul(2)
                    .clamp(FURTHER_TRACE_BYTES, page_bytes)
        }
    };
    (FIRST_TRACE_BYTES + further_bytes).min(page_bytes)
}

/// Gives the result an `ambiguous` gap for each of `undecided`.
pub(super) fn report_undecided_times(pass: &mut Pass<'_>, undecided: Vec<UndecidedTimes>) {
    for entry in undecided {
        if let Some(node) = pass.session.get_nodes().get(entry.node as usize) {
            let file = (node.name.clone(), entry.path);
            (pass.undecided_lines).add_times(entry.doubt, file, entry.times);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn planned_page_fits_its_read_limit() {
        for page_bytes in [FIRST_TRACE_BYTES, PAGE_BYTES / 2, PAGE_BYTES] {
            for bytes_per_trace in (100..FIRST_TRACE_BYTES).step_by(997) {
                let length = get_next_page_length(10, 10 * bytes_per_trace, page_bytes);
                let limit = get_read_limit(length, bytes_per_trace, page_bytes);
                assert!(
                    (length as u64 * bytes_per_trace..=page_bytes).contains(&limit),
                    "{length} traces of {bytes_per_trace} bytes have a limit of {limit}"
                );
            }
        }
    }
}
