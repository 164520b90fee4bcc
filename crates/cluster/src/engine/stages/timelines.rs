//! The fetch round: collects the winners' lines from every node within a byte budget, and forwards them.

use super::incremental_fetch::IncrementalFetch;
use super::joins::build_matcher;
use super::members::{Members, find_members, find_traces_of_id};
use super::resumption::{has_unordered_ties, skip_preceding_matches};
use super::trace_sample::{MAX_TRACE_BYTES, gather_sample};
use crate::engine::pass::Pass;
use crate::leaf::{MemberList, Operator, Reply, TraceSet};
use crate::operators::evaluate_spans::sort_nodes_by_name;
use crate::operators::fetch_step_events::FetchStepEvents;
use crate::operators::fetch_traces::{FetchTraces, FetchedLines};
use crate::operators::join_partition::borrow_batches;
use crate::operators::measure_traces::MeasureTraces;
use crate::operators::read_spans::ReadSpans;
use crate::operators::sample_trace::SampleTrace;
use insitu_join::links::LinkGraph;
use insitu_join::outlines::{MAX_OUTLINE_BYTES, OutlineRequest, find_outline_match};
use insitu_join::{Match, TraceEvent, Verdict, Winner, find_match_with_any_duration};
use insitu_model::record::Certainty;
use insitu_model::request::Operation;
use insitu_protocol::ResumeCursor;
use insitu_protocol::runtime::{JobKind, run_blocking};
use insitu_protocol::timelines::{Matcher, SampledMatch, TimelinePage, TraceSize};
use insitu_query::Micros;
use insitu_query::ids::KEY_RANK;
use insitu_query::time::Window;
use std::cmp::Reverse;
use std::collections::BTreeMap;

pub(super) const FIRST_PAGE_TRACES: usize = 128;
/// Every node receives a page's fingerprints, so this bounds the page's traces times the nodes.
const MAX_PAGE_FINGERPRINTS: usize = 1 << 20;
pub(super) const MAX_PAGE_TRACES: usize = 512;
pub(super) const PAGE_BYTES: u64 = 24 << 20;
/// More traces with one match time are ordered by fingerprint instead of ID.
pub(super) const MAX_TIED_TRACES: usize = 20_000;

/// The first round reads the lines that have `trace_id` itself, which are all unless some ID is linked.
pub(super) async fn look_up_trace(pass: &mut Pass<'_>, trace_id: &str) {
    let fields = &pass.session.leaf.statement.fields.ids;
    let own_id = fields.parse_id(
        pass.session.inventory.fingerprint_seed,
        KEY_RANK,
        trace_id.as_bytes(),
    );
    let own_traces = Vec::from_iter(own_id.map(|id| id.fingerprint));
    if own_id.is_none() {
        pass.summary.notices.push(format!(
            "{trace_id:?} means \"no trace\", so no event has it as its ID"
        ));
    }
    let build_winner = |&fingerprint: &u64| Winner {
        sort_key: None,
        match_time: Micros::MIN,
        fingerprint,
        verdict: Verdict::Certain,
    };
    let own_winners = Vec::from_iter(own_traces.iter().map(build_winner));
    let matcher = build_matcher(pass, pass.request.window.since, None);
    let mut fetch = Fetch {
        pass,
        matcher: &matcher,
        members: Members::default(),
    };
    let reply = fetch.fetch_page(&own_winners, None).await;
    // The lines and pairs of a node that misses a link round stay in the result.
    if fetch.pass.manifest.get_id_presence().child_ranks != 0 {
        fetch.pass.manifest.freeze_count();
    }
    let has_own_lines = reply.output.byte_count > 0;
    let (traces, graph) = find_traces_of_id(fetch.pass, trace_id, has_own_lines).await;
    let mut winners = Vec::from_iter(traces.iter().map(build_winner));
    if winners.len() > 1 {
        winners = fetch.order_lookup(&winners, &graph).await;
        set_lookup_total(pass, &winners, has_own_lines);
        let winners = skip_preceding_matches(pass, &winners, &graph).await;
        emit_winners(pass, winners, &matcher, &graph).await;
        return;
    }
    fetch.members = find_members(fetch.pass, &traces, &graph).await;
    let is_fetched =
        traces.iter().all(|trace| own_traces.contains(trace)) && fetch.members.members.is_empty();
    let reply = match is_fetched {
        true => reply,
        false => fetch.fetch_page(&winners, None).await,
    };
    let has_lines = reply.output.byte_count > 0;
    let extent = reply.output.extent.unwrap_or(Window::ALL);
    let verdict = get_lookup_verdict(fetch.pass, reply.output.is_unpaired, extent);
    (winners.iter_mut()).for_each(|winner| winner.verdict = verdict);
    exclude_distant_gaps(
        fetch.pass,
        reply.output.extent.filter(|_| !reply.output.is_oversized),
    );
    set_lookup_total(
        fetch.pass,
        if has_lines { &winners } else { &[] },
        has_own_lines,
    );
    fetch
        .emit_page(&winners, Some(reply), fetch.pass.get_cursor())
        .await;
}

fn build_sampled_match(events: &[TraceEvent], mut found: Match) -> SampledMatch {
    let matched_events = found.events.iter().map(|&index| events[index]).collect();
    found.events = (0..found.events.len()).collect();
    SampledMatch {
        events: matched_events,
        found: Some(found),
    }
}

/// A trace that is named by a request ID would be replaced by a pair that a gap hides.
fn get_lookup_verdict(pass: &Pass<'_>, is_unpaired: bool, extent: Window) -> Verdict {
    match is_unpaired {
        true if pass.manifest.may_lack_pair(extent) => Verdict::Possible,
        true => Verdict::CertainIfCovered,
        false => Verdict::Certain,
    }
}

/// `extent` contains the times of all lines of a lookup.
fn exclude_distant_gaps(pass: &mut Pass<'_>, extent: Option<Window>) {
    let margin = pass.request.options.margin;
    if let Some(extent) = extent {
        (pass.manifest).exclude_retired_outside(extent.widen(margin, margin));
        (pass.manifest).limit_deleted_content(extent.widen(margin, margin));
    }
}

/// All rounds so far have determined `winners`, so their count is exact only if none of them has lost anything.
fn set_lookup_total(pass: &mut Pass<'_>, winners: &[Winner], has_own_lines: bool) {
    pass.set_total(winners.len().max(usize::from(has_own_lines)) as u64);
    pass.manifest.freeze_certainty();
    let is_covered = !pass.manifest.has_tuple_gaps();
    let certainties = winners
        .iter()
        .map(|it| it.verdict.get_certainty(is_covered));
    let possible = certainties.filter(|certainty| *certainty == Certainty::Possible);
    pass.summary.count.possible = possible.count() as u64;
    pass.summary.count.certain -= pass.summary.count.possible;
    pass.summary.count.exact = pass.summary.truncation.is_none() && !pass.manifest.has_fetch_gaps();
    pass.manifest.freeze_count();
}

/// Emits the timelines of `winners`, which are in the result's order, up to the limit. Returns whether it did so in time.
/// `graph` has the links that the join has used.
pub(super) async fn emit_winners(
    pass: &mut Pass<'_>,
    mut winners: &[Winner],
    matcher: &Matcher,
    graph: &LinkGraph,
) -> bool {
    let max_length = (MAX_PAGE_FINGERPRINTS / pass.session.get_nodes().len())
        .clamp(FIRST_PAGE_TRACES, MAX_PAGE_TRACES);
    let mut page_length = FIRST_PAGE_TRACES;
    let cursor = (pass.get_cursor()).filter(|cursor| !has_unordered_ties(cursor, winners));
    while !winners.is_empty() && pass.get_remaining_count() > 0 {
        let length = page_length
            .min(winners.len())
            .min(pass.get_remaining_count() as usize);
        let tied_length =
            winners.partition_point(|winner| winner.get_rank() >= winners[length - 1].get_rank());
        if tied_length > length + MAX_TIED_TRACES {
            let notices = &mut pass.summary.notices;
            notices.push(format!(
                "over {MAX_TIED_TRACES} traces have the same match time, and are not ordered by ID"
            ));
            notices.dedup();
        }
        let page;
        (page, winners) = winners.split_at(tied_length.min(length + MAX_TIED_TRACES));
        let ties_with_cursor = matches!(pass.get_cursor(), Some(ResumeCursor::Trace { match_time, .. }) if *match_time == page[0].get_rank());
        let needs_ids = ties_with_cursor || is_cheaper_to_order(page.len(), length);
        let mut fetch = Fetch {
            pass,
            matcher,
            members: Members::default(),
        };
        let reply = match needs_ids {
            true => {
                fetch.members = find_members(fetch.pass, &list_fingerprints(page), graph).await;
                None
            }
            false => Some(fetch.fetch_page(page, Some(graph)).await),
        };
        if !fetch.emit_page(page, reply, cursor).await
            || (!winners.is_empty() && pass.get_remaining_count() > 0 && !pass.may_start_page())
        {
            return false;
        }
        page_length = (page_length * 2)
            .min(max_length / pass.get_page_divisor())
            .max(FIRST_PAGE_TRACES);
    }
    true
}

/// For a page of `length` traces that has `tied_length` with the ties of its last. Few ties are cheaper to fetch.
pub(super) fn is_cheaper_to_order(tied_length: usize, length: usize) -> bool {
    tied_length > length + length / 4 + 1
}

fn get_page_bytes(pass: &Pass<'_>) -> u64 {
    PAGE_BYTES / pass.get_page_divisor() as u64
}

/// The first attempt at the lines of `fingerprints`. `since` is the start of the join's window.
pub(super) fn build_fetch(pass: &Pass<'_>, fingerprints: &[u64], since: Micros) -> FetchTraces {
    let page_bytes = get_page_bytes(pass);
    let fan_in = u64::from(pass.session.get_topology().get_fan_in());
    FetchTraces {
        traces: TraceSet::new(fingerprints.iter().copied(), since),
        max_bytes: (2 * page_bytes).min(PAGE_BYTES),
        max_branch_bytes: (2 * page_bytes / fan_in).min(page_bytes),
    }
}

/// By fingerprint, for those of `page` that have lines.
pub(super) async fn measure_winners(
    pass: &mut Pass<'_>,
    page: &[Winner],
    graph: &LinkGraph,
) -> BTreeMap<u64, TraceSize> {
    let matcher = &build_matcher(pass, pass.request.window.since, None);
    let members = find_members(pass, &list_fingerprints(page), graph).await;
    let mut fetch = Fetch {
        pass,
        matcher,
        members,
    };
    fetch.measure_traces(page).await
}

struct Fetch<'f, 'a> {
    pass: &'f mut Pass<'a>,
    matcher: &'f Matcher,
    members: Members,
}

fn list_fingerprints(winners: &[Winner]) -> Vec<u64> {
    winners.iter().map(|winner| winner.fingerprint).collect()
}

impl Fetch<'_, '_> {
    /// All lines of `page`, unless they exceed the budget. With the known links in `graph`, it also finds the members.
    async fn fetch_page(
        &mut self,
        page: &[Winner],
        graph: Option<&LinkGraph>,
    ) -> Reply<FetchedLines> {
        let since = self.matcher.window.since;
        let template = build_fetch(self.pass, &[], since);
        let build_operator = |fingerprints: &[u64]| FetchTraces {
            traces: TraceSet::new(fingerprints.iter().copied(), since),
            ..template
        };
        let fingerprints = list_fingerprints(page);
        let mut fetch = IncrementalFetch::new(self.pass, &fingerprints, &build_operator);
        if let Some(graph) = graph {
            self.members = fetch.find_members(self.pass, graph).await;
        }
        fetch.collect_lines(self.pass, &self.members).await
    }

    /// Usually `reply`, which is that of [`Self::fetch_page`], has all lines. Otherwise one round returns each trace's
    /// ID and size, and the lines follow in as many rounds as the budget needs.
    async fn emit_page(
        &mut self,
        page: &[Winner],
        reply: Option<Reply<FetchedLines>>,
        cursor: Option<&ResumeCursor>,
    ) -> bool {
        let page_bytes = get_page_bytes(self.pass);
        if let Some(reply) = reply.filter(|reply| !reply.output.is_oversized) {
            self.forward_lines(page, reply, None).await;
            return true;
        }
        let sized = self.measure_page(page, cursor).await;
        let max_events = u64::from(self.pass.request.options.max_timeline_events);
        let mut rest = &sized[..];
        while let Some((first, first_size)) = rest.first() {
            let mut byte_count = 0;
            let mut winners = Vec::new();
            for (winner, size) in rest {
                if size.event_count > max_events || byte_count + size.byte_count > page_bytes {
                    break;
                }
                byte_count += size.byte_count;
                winners.push(*winner);
            }
            match winners.is_empty() {
                true => self.emit_large_trace(*first, first_size).await,
                false => self.emit_sized_page(&winners, byte_count).await,
            }
            rest = &rest[winners.len().max(1)..];
            if !rest.is_empty() && !self.pass.may_start_page() {
                return false;
            }
        }
        true
    }

    /// Those of `winners` that have lines, each with the time of its last, and newest first.
    async fn order_lookup(&mut self, winners: &[Winner], graph: &LinkGraph) -> Vec<Winner> {
        let mut ordered = Vec::new();
        for page in winners.chunks(MAX_PAGE_TRACES) {
            self.members = find_members(self.pass, &list_fingerprints(page), graph).await;
            let sizes = self.measure_traces(page).await;
            ordered.extend(page.iter().filter_map(|winner| {
                let size = sizes.get(&winner.fingerprint)?;
                Some(Winner {
                    match_time: size.last_time?,
                    verdict: get_lookup_verdict(
                        self.pass,
                        size.is_unpaired,
                        Window::at(size.last_time?),
                    ),
                    ..*winner
                })
            }));
        }
        ordered.sort_unstable_by_key(|&winner| Reverse(winner));
        ordered
    }

    /// By fingerprint, for the traces that have lines.
    async fn measure_traces(&mut self, page: &[Winner]) -> BTreeMap<u64, TraceSize> {
        let mut sizes = self
            .gather(MeasureTraces(self.build_trace_set(page)), page)
            .await
            .output;
        for (fingerprint, size) in sizes
            .iter_mut()
            .filter(|(_, size)| size.trace_id.is_empty())
        {
            size.trace_id = self
                .members
                .names
                .get(fingerprint)
                .cloned()
                .unwrap_or_default();
        }
        sizes
    }

    /// Runs `operator` on all nodes, each with its members of `winners`.
    async fn gather<O: Operator<Argument = MemberList>>(
        &mut self,
        operator: O,
        winners: &[Winner],
    ) -> Reply<O::Output> {
        let arguments = self
            .members
            .list_arguments(self.pass, &list_fingerprints(winners));
        self.pass.gather(operator, arguments).await
    }

    /// The winners of `page` that the result has behind `cursor`, in its order.
    async fn measure_page(
        &mut self,
        page: &[Winner],
        cursor: Option<&ResumeCursor>,
    ) -> Vec<(Winner, TraceSize)> {
        let mut sizes = self.measure_traces(page).await;
        let take_size = |winner: &Winner| {
            (
                *winner,
                sizes.remove(&winner.fingerprint).unwrap_or_default(),
            )
        };
        let mut sized = Vec::from_iter(page.iter().map(take_size));
        let options = &self.pass.request.options;
        sized.sort_by(|(left, left_size), (right, right_size)| {
            let left = (left.get_rank(), &*left_size.trace_id);
            options.compare_traces(left, (right.get_rank(), &right_size.trace_id))
        });
        if let Some(ResumeCursor::Trace {
            match_time,
            trace_id,
        }) = cursor
        {
            sized.retain(|(winner, size)| {
                let own = (winner.get_rank(), &*size.trace_id);
                (options.compare_traces(own, (*match_time, trace_id))).is_gt()
            });
        }
        sized.truncate(self.pass.get_remaining_count().max(1) as usize);
        sized
    }

    async fn emit_sized_page(&mut self, page: &[Winner], byte_count: u64) {
        let _reservation = match self.pass.reserve_memory(byte_count).await {
            Ok(reservation) => reservation,
            Err(reason) => return self.pass.truncate_for(reason),
        };
        let operator = FetchTraces {
            traces: self.build_trace_set(page),
            max_bytes: u64::MAX,
            max_branch_bytes: u64::MAX,
        };
        let reply = self.gather(operator, page).await;
        self.forward_lines(page, reply, None).await;
    }

    async fn emit_large_trace(&mut self, winner: Winner, size: &TraceSize) {
        let event_fraction =
            f64::from(self.pass.request.options.max_timeline_events) / size.event_count as f64;
        let fraction = event_fraction.min(MAX_TRACE_BYTES as f64 / size.byte_count as f64);
        if fraction >= 1.0 {
            return self.emit_sized_page(&[winner], size.byte_count).await;
        }
        let _reservation = match self
            .pass
            .reserve_memory((size.byte_count as f64 * fraction) as u64)
            .await
        {
            Ok(reservation) => reservation,
            Err(reason) => return self.pass.truncate_for(reason),
        };
        let sample = self.find_sampled_match(winner, size.event_count).await;
        let operator = SampleTrace {
            trace: self.build_trace_set(&[winner]),
            fraction,
            required: sample
                .events
                .iter()
                .map(|event| (event.node, event.stream, event.position))
                .collect(),
            byte_limits: None,
        };
        let trace = (winner.fingerprint, size.byte_count);
        let reply = gather_sample(self.pass, operator, &self.members, trace).await;
        self.forward_lines(&[winner], reply, Some(sample)).await;
    }

    async fn find_sampled_match(&mut self, winner: Winner, event_count: u64) -> SampledMatch {
        let session = self.pass.session;
        if session.leaf.statement.get_pattern().is_none() {
            return SampledMatch::default();
        }
        if session.leaf.statement.outlines.tests_spans
            && let Some(sample) = self.match_outline(winner).await
        {
            return sample;
        }
        let trace = self.build_trace_set(&[winner]);
        let operator = FetchStepEvents::new(trace, event_count, session.get_nodes().len());
        let events = self.gather(operator.clone(), &[winner]).await.output;
        let retries = operator.list_retries(&events);
        let mut sample = self.match_step_events(events).await;
        let get_verdict = |sample: &SampledMatch| sample.found.as_ref().map(|found| found.verdict);
        for operator in retries {
            if get_verdict(&sample) >= Some(winner.verdict) || self.pass.context.is_due() {
                break;
            }
            let events = self.gather(operator, &[winner]).await.output;
            let other = self.match_step_events(events).await;
            sample = std::cmp::max_by_key(other, sample, get_verdict);
        }
        sample
    }

    /// The events of the steps alone do not show which span calls which. `None` if the outline is too large.
    async fn match_outline(&mut self, winner: Winner) -> Option<SampledMatch> {
        let read = ReadSpans::<true> {
            traces: self.build_trace_set(&[winner]),
            max_bytes: MAX_OUTLINE_BYTES as u64,
            reads_all_evidence: false,
        };
        let frames = self.gather(read, &[winner]).await.frames;
        let (session, matcher) = (self.pass.session, self.matcher.clone());
        let (leaf, sorted_nodes) = (session.leaf.clone(), sort_nodes_by_name(session));
        let find = move || {
            let request = OutlineRequest {
                context: matcher.get_context(leaf.statement.get_pattern()?),
                spec: &leaf.statement.outlines,
                sorted_nodes: &sorted_nodes,
                weight: 1,
                work: &leaf.work,
            };
            let (events, found) = find_outline_match(&request, &borrow_batches(&frames))?;
            Some(build_sampled_match(&events, found))
        };
        (run_blocking(&*session.resources.runtime, JobKind::Compute, find).await).ok()?
    }

    async fn match_step_events(&mut self, events: Vec<TraceEvent>) -> SampledMatch {
        let session = self.pass.session;
        let leaf = session.leaf.clone();
        let matcher = self.matcher.clone();
        let find = move || {
            let context = matcher.get_context(leaf.statement.get_pattern()?);
            // The join has tested the duration, which these events do not give.
            let found = find_match_with_any_duration(context, &events)?;
            Some(build_sampled_match(&events, found))
        };
        let result = run_blocking(&*session.resources.runtime, JobKind::Compute, find).await;
        result.ok().flatten().unwrap_or_default()
    }

    fn build_trace_set(&self, winners: &[Winner]) -> TraceSet {
        TraceSet::new(
            winners.iter().map(|winner| winner.fingerprint),
            self.matcher.window.since,
        )
    }

    async fn forward_lines(
        &mut self,
        winners: &[Winner],
        reply: Reply<FetchedLines>,
        sample: Option<SampledMatch>,
    ) {
        let pass = &mut *self.pass;
        let mut matcher = self.matcher.clone();
        if let Operation::Trace { .. } = pass.request.operation {
            // A lookup learns the clocks only with its lines.
            matcher.clocks.offsets = pass.manifest.list_clock_offsets(None);
            matcher.has_gaps = pass.manifest.has_tuple_gaps();
            if pass.summary.count.total <= winners.len() as u64 {
                exclude_distant_gaps(pass, reply.output.extent);
            }
        }
        let is_whole = pass.manifest.has_whole_timelines();
        let deleted_times = match is_whole {
            true => (pass.manifest).list_timeline_gaps(reply.output.extent.unwrap_or(Window::ALL)),
            false => Vec::new(),
        };
        let page = TimelinePage {
            winners: winners.to_vec(),
            names: (list_fingerprints(winners).into_iter())
                .filter_map(|fingerprint| {
                    Some((fingerprint, self.members.names.get(&fingerprint)?.clone()))
                })
                .collect(),
            matcher,
            is_whole: is_whole && deleted_times.is_empty(),
            deleted_times,
            sample,
            cursor: pass.get_cursor().cloned(),
            max_count: pass.get_remaining_count(),
            line_groups: Vec::new(),
            kept_groups: Vec::new(),
            late_window: pass.manifest.find_late_window(),
        };
        pass.emit_timelines(page, reply.frames).await;
    }
}
