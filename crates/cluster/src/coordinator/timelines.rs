//! The fetch round: collects the winners' events from every node within a byte budget.

use super::Coordinator;
use super::timeline_builder::{SampledMatch, Subject, TimelineBuilder, split_page};
use crate::owner::Matcher;
use crate::protocol::{Cursor, FetchMode, Output, Task, TraceSize};
use crate::runtime::{JobKind, run_blocking};
use insitu_join::{Verdict, Winner, find_match};
use insitu_model::coverage::{GapReason, Round};
use insitu_model::record::{Record, Trace};
use insitu_query::{Micros, fingerprint_trace_id, normalize_trace_id};
use std::cmp::Reverse;
use std::sync::Arc;
use tokio::time::Instant;

const FIRST_PAGE_TRACES: usize = 128;
/// Every node receives a page's fingerprints, so this bounds the page's traces times the nodes.
const MAX_PAGE_FINGERPRINTS: usize = 1 << 20;
const MAX_PAGE_TRACES: usize = 512;
const PAGE_BYTES: u64 = 24 << 20;
/// A page of one trace may be this large, which holds the default of 100,000 usual events.
const MAX_TRACE_BYTES: u64 = 80 << 20;
/// More traces with one match time are ordered by fingerprint instead of ID.
const MAX_TIED_TRACES: usize = 20_000;
/// Fewer lines are stitched in less time than it takes to move them to another core's cache and back.
const MIN_OFFLOADED_LINES: usize = 2_000;
const CHUNK_LINES: usize = 256;

impl Coordinator<'_> {
    pub(super) async fn look_up_trace(&mut self, trace_id: &str) {
        self.findings.plan_description = "every node looks the trace's fingerprint up".into();
        let fingerprint =
            fingerprint_trace_id(self.session.inventory.fingerprint_seed, trace_id.as_bytes());
        let (Some(fingerprint), Some(key)) = (fingerprint, normalize_trace_id(trace_id.as_bytes()))
        else {
            self.findings.notices.push(format!(
                "{trace_id:?} means \"no trace\", so no event has it as its ID"
            ));
            self.fetch_traces(&[], FetchMode::StepEvents).await;
            return;
        };
        let winner = Winner {
            match_time: Micros::MIN,
            fingerprint,
            verdict: Verdict::Certain,
        };
        self.emit_page(&[winner], &Subject::Id(key), false).await;
    }

    /// Emits the timelines of `winners`, which are newest first, up to the limit. Returns whether it did
    /// so in time.
    pub(super) async fn emit_timelines(
        &mut self,
        mut winners: &[Winner],
        matcher: &Arc<Matcher>,
    ) -> bool {
        let subject = Subject::Pattern(matcher.clone());
        let max_length = (MAX_PAGE_FINGERPRINTS / self.session.get_nodes().len())
            .clamp(FIRST_PAGE_TRACES, MAX_PAGE_TRACES);
        let mut page_length = FIRST_PAGE_TRACES;
        while !winners.is_empty() && self.get_remaining_count() > 0 {
            let length = page_length
                .min(winners.len())
                .min(self.get_remaining_count() as usize);
            let tied_length = winners
                .partition_point(|winner| winner.match_time >= winners[length - 1].match_time);
            if tied_length > length + MAX_TIED_TRACES {
                self.findings.notices.push(format!(
                    "over {MAX_TIED_TRACES} traces have the same match time, and are not ordered by ID"
                ));
                self.findings.notices.dedup();
            }
            let page;
            (page, winners) = winners.split_at(tied_length.min(length + MAX_TIED_TRACES));
            // Few ties are cheaper to fetch than to order first.
            let needs_ids = page.len() > length + length / 4 + 1;
            let has_more = !winners.is_empty();
            if !self.emit_page(page, &subject, needs_ids).await
                || (has_more && self.get_remaining_count() > 0 && !self.check_deadline())
            {
                return false;
            }
            page_length = (page_length * 2)
                .min(max_length / self.get_page_divisor())
                .max(FIRST_PAGE_TRACES);
        }
        true
    }

    pub(super) fn report_too_many_ties(&mut self) {
        self.truncate("too many traces have the same match time to list them all");
    }

    /// Usually one call returns all lines. Otherwise it returns each trace's ID and size, and the lines follow
    /// in as many calls as the budget needs.
    async fn emit_page(&mut self, page: &[Winner], subject: &Subject, needs_ids: bool) -> bool {
        let page_bytes = PAGE_BYTES / self.get_page_divisor() as u64;
        let max_bytes = if needs_ids { 0 } else { page_bytes };
        let max_branch_bytes =
            (2 * max_bytes / u64::from(self.session.grid.get_fan_in())).min(max_bytes);
        let output = self
            .fetch_traces(
                page,
                FetchMode::Lines {
                    max_bytes,
                    max_branch_bytes,
                },
            )
            .await;
        if output.trace_sizes.is_empty() {
            self.build_and_emit(page, output, subject, None).await;
            return true;
        }
        let empty_size = TraceSize::default();
        let get_size = |winner: &Winner| {
            output
                .trace_sizes
                .get(&winner.fingerprint)
                .unwrap_or(&empty_size)
        };
        let mut ordered = page.to_vec();
        ordered.sort_by_key(|winner| Reverse((winner.match_time, &get_size(winner).trace_id)));
        ordered
            .retain(|winner| self.is_after_cursor(winner.match_time, &get_size(winner).trace_id));
        ordered.truncate(self.get_remaining_count().max(1) as usize);
        let max_events = u64::from(self.request.options.max_timeline_events);
        let is_oversized =
            |size: &TraceSize| size.event_count > max_events || size.byte_count > page_bytes;
        let mut rest = &ordered[..];
        while let Some(first) = rest.first() {
            let totals = rest
                .iter()
                .map(get_size)
                .take_while(|size| !is_oversized(size))
                .scan(0, |total, size| {
                    *total += size.byte_count;
                    Some(*total).filter(|&total| total <= page_bytes)
                });
            let (length, byte_count) =
                totals.fold((0, 0), |(length, _), total| (length + 1, total));
            if length == 0 {
                self.emit_large_trace(*first, get_size(first), subject)
                    .await;
            } else {
                self.emit_sized_page(&rest[..length], byte_count, subject)
                    .await;
            }
            rest = &rest[length.max(1)..];
            if !rest.is_empty() && !self.check_deadline() {
                return false;
            }
        }
        true
    }

    async fn emit_sized_page(&mut self, page: &[Winner], byte_count: u64, subject: &Subject) {
        let _reservation = match self.reserve_memory(byte_count).await {
            Ok(reservation) => reservation,
            Err(reason) => return self.truncate(self.describe_cut(reason)),
        };
        let mode = FetchMode::Lines {
            max_bytes: u64::MAX,
            max_branch_bytes: u64::MAX,
        };
        let output = self.fetch_traces(page, mode).await;
        self.build_and_emit(page, output, subject, None).await;
    }

    async fn emit_large_trace(&mut self, winner: Winner, size: &TraceSize, subject: &Subject) {
        let event_fraction =
            f64::from(self.request.options.max_timeline_events) / size.event_count as f64;
        let fraction = event_fraction.min(MAX_TRACE_BYTES as f64 / size.byte_count as f64);
        if fraction >= 1.0 {
            return self
                .emit_sized_page(&[winner], size.byte_count, subject)
                .await;
        }
        let _reservation = match self
            .reserve_memory((size.byte_count as f64 * fraction) as u64)
            .await
        {
            Ok(reservation) => reservation,
            Err(reason) => return self.truncate(self.describe_cut(reason)),
        };
        let (mut events, mut found) = (Vec::new(), None);
        if let Subject::Pattern(matcher) = subject {
            let step_events = self
                .fetch_traces(&[winner], FetchMode::StepEvents)
                .await
                .step_events;
            let (leaf, matcher) = (self.session.leaf.clone(), matcher.clone());
            let find = move || {
                let found = leaf
                    .statement
                    .get_pattern()
                    .and_then(|pattern| find_match(matcher.get_context(pattern), &step_events));
                (step_events, found)
            };
            (events, found) = run_blocking(&*self.session.agent.runtime, JobKind::Compute, find)
                .await
                .unwrap_or_default();
        }
        let matched_events = found
            .iter()
            .flat_map(|found| &found.events)
            .map(|&index| events[index]);
        let required = matched_events
            .map(|event| (event.node, event.stream, event.position))
            .collect();
        let output = self
            .fetch_traces(&[winner], FetchMode::Sample { fraction, required })
            .await;
        self.build_and_emit(&[winner], output, subject, Some((events, found)))
            .await;
    }

    async fn fetch_traces(&mut self, winners: &[Winner], mode: FetchMode) -> Output {
        let fingerprints = winners
            .iter()
            .map(|winner| winner.fingerprint.to_le_bytes())
            .collect();
        self.gather_from_all(Round::Fetch, Task::FetchTraces { fingerprints, mode })
            .await
    }

    fn is_after_cursor(&self, match_time: Micros, trace_id: &str) -> bool {
        match self.get_cursor() {
            Some(Cursor::Trace {
                match_time: last_time,
                trace_id: last_id,
            }) => (match_time, trace_id) < (*last_time, last_id),
            _ => true,
        }
    }

    /// Emits `page` in chunks, so that the client decodes one while the next is built.
    async fn build_and_emit(
        &mut self,
        page: &[Winner],
        output: Output,
        subject: &Subject,
        sampled_match: Option<SampledMatch>,
    ) {
        let (session, mut started) = (self.session, Instant::now());
        let builder = Arc::new(TimelineBuilder::new(
            session,
            subject.clone(),
            self.coverage.is_complete(),
            sampled_match,
        ));
        for chunk in split_page(page, output.trace_lines, CHUNK_LINES) {
            let (builder, is_large) = (builder.clone(), chunk.line_count >= MIN_OFFLOADED_LINES);
            let build = move || builder.build_chunk(chunk);
            let result = match is_large {
                true => run_blocking(&*session.agent.runtime, JobKind::Compute, build).await,
                false => Ok(build()),
            };
            self.usage.add_elapsed(Round::Fetch, started.elapsed());
            let Ok(traces) = result else {
                return self.truncate(self.describe_cut(GapReason::Failed));
            };
            if let Subject::Id(_) = subject {
                self.set_total(traces.len() as u64);
            }
            self.emit_traces(traces).await;
            started = Instant::now();
        }
    }

    async fn emit_traces(&mut self, mut traces: Vec<Trace>) {
        traces.retain(|trace| self.is_after_cursor(trace.match_time, &trace.trace_id));
        traces.truncate(self.get_remaining_count() as usize);
        if let Some(Trace {
            trace_id, events, ..
        }) = traces.iter().find(|trace| trace.is_truncated)
        {
            self.truncate(format!(
                "the timeline of {trace_id} is cut to {} events",
                events.len()
            ));
        }
        self.findings.unknown_trace_count += traces
            .iter()
            .filter(|trace| trace.events.is_empty())
            .count();
        self.emit(traces.into_iter().map(Record::Trace).collect())
            .await;
    }
}
