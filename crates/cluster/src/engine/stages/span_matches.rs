//! The join of a query that needs spans: the tuples give candidates, and the outline of each decides it.

use super::first_errors::find_huge_first_error;
use super::growing_ranges::JoinState;
use super::joins::{JoinPage, join_tuples};
use super::selections::Selections;
use super::span_pages::{SpanPages, report_undecided_times};
use crate::engine::manifest::Manifest;
use crate::engine::pass::Pass;
use insitu_join::links::LinkGraph;
use insitu_join::outlines::{OutlineResults, TraceResult};
use insitu_join::{JoinResult, Verdict, Winner};
use insitu_memory::Purpose;
use insitu_model::aggregate::GroupBy;
use insitu_model::coverage::GapReason;
use insitu_model::graph::to_milliseconds;
use insitu_model::record::Certainty;
use insitu_protocol::NodeIndex;
use insitu_protocol::runtime::run_until;
use insitu_query::Micros;
use insitu_query::time::Window;
use std::cmp::Reverse;
use tokio::time::Instant;

/// Fewer candidates take no more memory than the winners of any join.
const MAX_UNRESERVED_CANDIDATES: u64 = 50_000;
/// Services that are named like IDs would give one for each call.
const MAX_EDGES: usize = 20_000;

/// What a verdict depends on besides the trace's events: the counted nodes, whether they have gaps, and their ambiguous logs.
type Evidence = (Vec<NodeIndex>, bool, Vec<((NodeIndex, u32), Window)>);

/// The window has more than `max_count` candidates, and at most that many from `since` on.
pub(super) struct OverBudget {
    pub since: Micros,
    pub max_count: u64,
}

/// All matches of `selections`, with the winners that the query lists.
pub(super) async fn join_with_spans(
    pass: &mut Pass<'_>,
    selections: &mut Selections,
) -> Result<JoinPage, OverBudget> {
    // The candidates and all outlines must stand for the same nodes and gaps.
    loop {
        let mut page = join_tuples(pass, selections, Micros::MAX).await;
        if page.has_failed_partition {
            return Ok(page);
        }
        let evidence = describe_evidence(&pass.manifest);
        let result = match list_all_candidates(pass, selections, &mut page).await {
            Ok(Some(over_budget)) => return Err(over_budget),
            Ok(None) => {
                let (count, started) = (page.result.winners.len(), Instant::now());
                let result = decide_candidates(pass, selections, &mut page, &evidence).await;
                pass.context.early_revisions.lock().last_outlines = (count, started.elapsed());
                result
            }
            Err(reason) => Err(reason),
        };
        match result {
            Ok(true) => return Ok(page),
            Ok(false) if describe_evidence(&pass.manifest).0 != evidence.0 => pass.record_restart(),
            Ok(false) => {}
            Err(reason) => {
                for node in pass.manifest.list_live_nodes() {
                    pass.manifest.remove_node(node, reason);
                }
                selections.retain_counted(&pass.manifest);
                pass.truncate_for(reason);
                return Ok(JoinPage {
                    has_failed_partition: true,
                    ..JoinPage::default()
                });
            }
        }
    }
}

fn describe_evidence(manifest: &Manifest) -> Evidence {
    let losses = manifest.list_losses().into_iter();
    let mut nodes = manifest.list_live_nodes();
    nodes.extend(
        losses
            .map(|loss| loss.node)
            .filter(|&it| manifest.is_counted(it)),
    );
    nodes.sort_unstable();
    (
        nodes,
        manifest.has_tuple_gaps(),
        manifest.list_ambiguous_logs(),
    )
}

/// Adds the winners of the later pages to the first `page`, unless they exceed the budget.
async fn list_all_candidates(
    pass: &mut Pass<'_>,
    selections: &mut Selections,
    page: &mut JoinPage,
) -> Result<Option<OverBudget>, GapReason> {
    let resources = &pass.session.resources;
    let max_count = resources.config.limits.borrow().max_span_traces;
    let count = max_count.min(page.result.match_counts.iter().sum());
    // A repeated comparison holds memory of this purpose already, and would wait for itself.
    if count > MAX_UNRESERVED_CANDIDATES && !pass.aggregate_memory.is_reserved() {
        let budget = resources.get_budget(Purpose::Merge);
        let byte_count = count * size_of::<Winner>() as u64;
        let reserve = budget.reserve_at_most(pass.session.get_rank(), byte_count);
        let reservation = run_until(reserve, pass.context.wait_until_overdue()).await;
        page._reservation = Some(reservation.ok_or(GapReason::Deadline)??);
    }
    let candidates = &mut page.result.winners;
    candidates.reserve_exact((count as usize).saturating_sub(candidates.len()));
    let mut excess = candidates.get(max_count as usize).copied();
    while let (Some(min_rank), None) = (page.min_rank.take(), excess) {
        let next = join_tuples(pass, selections, min_rank.saturating_sub(1)).await;
        if next.has_failed_partition {
            return Err(match pass.context.is_due() {
                true => GapReason::Deadline,
                false => GapReason::Failed,
            });
        }
        let mut winners = next.result.winners.into_iter();
        candidates.extend(winners.by_ref().take(max_count as usize - candidates.len()));
        (page.min_rank, excess) = (next.min_rank, winners.next());
    }
    // A join lists only a limited number of the candidates with one match time.
    page.is_inexact = (candidates.len() as u64) < count;
    Ok(excess.map(|winner| OverBudget {
        since: winner.match_time + 1,
        max_count,
    }))
}

/// Replaces the candidates of `page` with the result of their outlines. Returns false if `evidence` has changed meanwhile.
async fn decide_candidates(
    pass: &mut Pass<'_>,
    selections: &Selections,
    page: &mut JoinPage,
    evidence: &Evidence,
) -> Result<bool, GapReason> {
    let spec = &pass.session.leaf.statement.outlines;
    let mut candidates = std::mem::take(&mut page.result.winners);
    page.result = JoinResult {
        undecided_count: page.result.undecided_count * u64::from(!spec.tests_spans),
        ..JoinResult::default()
    };
    let (key, graph) = (selections.key, &selections.links.graph);
    let weight = key.sample.map_or(1, |sample| 1 << sample.bits);
    let mut pages = SpanPages::new(pass, candidates.len(), key.since, graph, weight);
    pages.may_skip_lost_nodes = pass.tolerate_repeated_losses();
    // The finished part is the end of the window, whatever the result's order.
    candidates.sort_by_key(|candidate| Reverse(candidate.match_time));
    let (mut next, mut match_count) = (0, 0);
    let (mut undecided, mut skipped_count) = (Vec::new(), 0);
    while let Some(first) = candidates.get(next) {
        let state = JoinState::capture(pass);
        let results = match next > 0 && pass.context.is_due() {
            true => Err(GapReason::Deadline),
            false => evaluate_newest(pass, &mut pages, &candidates[next..], graph, evidence).await,
        };
        let results = match results {
            Ok(Some(results)) => results,
            Ok(None) if next == 0 || !pass.context.is_due() => return Ok(false),
            Err(reason) if next == 0 => return Err(reason),
            unfinished => {
                let reason = unfinished.err().unwrap_or(GapReason::Deadline);
                state.restore(pass);
                pass.manifest.freeze_certainty();
                pass.manifest.move_since(first.match_time + 1);
                pass.truncate_range_for(reason);
                break;
            }
        };
        let is_covered = !pass.manifest.has_tuple_gaps();
        for trace in results.traces {
            let candidate = candidates[next];
            next += 1;
            skipped_count += u64::from(trace.is_skipped);
            if let Some(winner) = add_match(pass, &mut page.result, (candidate, trace), is_covered)
            {
                candidates[match_count] = winner;
                match_count += 1;
            }
        }
        undecided.extend(results.undecided);
        page.edges.merge(results.edges);
        page.unknown_parent_count =
            (page.unknown_parent_count).saturating_add(results.unknown_parent_count);
        if page.edges.0.len() > MAX_EDGES {
            pass.truncate(format!(
                "the graph has over {MAX_EDGES} edges, so some are left out"
            ));
            page.edges.0 = std::mem::take(&mut page.edges.0)
                .into_iter()
                .take(MAX_EDGES)
                .collect();
        }
    }
    if describe_evidence(&pass.manifest) != *evidence {
        return Ok(false);
    }
    if skipped_count > 0 {
        pass.truncate(format!(
            "{skipped_count} traces have too many events to read their spans"
        ));
    }
    page.is_inexact |= spec.tests_spans && !undecided.is_empty();
    report_undecided_times(pass, undecided);
    candidates.truncate(match_count);
    page.result.winners = candidates;
    let options = &pass.request.options;
    let limit = options.limit.filter(|_| options.analysis.is_none());
    (page.result).truncate_winners(limit.map_or(usize::MAX, |limit| limit as usize));
    Ok(true)
}

/// The results of a prefix of `candidates` that has all ties of its match times. `None` if `evidence` has changed meanwhile.
async fn evaluate_newest(
    pass: &mut Pass<'_>,
    pages: &mut SpanPages<'_>,
    candidates: &[Winner],
    graph: &LinkGraph,
    evidence: &Evidence,
) -> Result<Option<OutlineResults>, GapReason> {
    let needs_first_error = pass.session.leaf.statement.outlines.needs_first_error;
    let count_newer = |length: usize| match candidates.get(length) {
        Some(next) => candidates.partition_point(|it| it.match_time > next.match_time),
        None => candidates.len(),
    };
    let mut results = OutlineResults::default();
    while let start = results.traces.len()
        && (start == 0 || count_newer(start) < start)
    {
        let max_end = start + pages.get_round_length(pass, candidates.len() - start);
        let end = Some(count_newer(max_end)).filter(|&end| end > start);
        let round = &candidates[start..end.unwrap_or(max_end)];
        let traces = round.iter().map(|it| it.fingerprint);
        let mut evaluated = pages.evaluate_round::<false>(pass, traces).await?;
        for (trace, candidate) in evaluated.traces.iter_mut().zip(round) {
            if trace.is_skipped && needs_first_error {
                trace.group = find_huge_first_error(pass, candidate.fingerprint, graph).await?;
            }
        }
        if describe_evidence(&pass.manifest) != *evidence {
            return Ok(None);
        }
        results.append(evaluated);
    }
    Ok(Some(results))
}

/// Counts `candidate` in `result` and returns it, if its outline shows a match.
fn add_match(
    pass: &Pass<'_>,
    result: &mut JoinResult,
    (candidate, trace): (Winner, TraceResult),
    is_covered: bool,
) -> Option<Winner> {
    let tests_spans = pass.session.leaf.statement.outlines.tests_spans;
    let verdict = match (tests_spans, trace.is_skipped) {
        (false, _) => candidate.verdict,
        (true, true) => Verdict::Possible,
        (true, false) => trace.verdict?,
    };
    result.undecided_count += u64::from(trace.is_undecided || tests_spans && trace.is_skipped);
    let (options, time) = (&pass.request.options, candidate.match_time);
    if options.only_certain && verdict.get_certainty(is_covered) != Certainty::Certain {
        return None;
    }
    result.match_counts[verdict as usize] += 1;
    result.first_match_time = Some(time);
    if let Some(spec) = pass.request.operation.get_aggregate() {
        let group = [trace.group.as_deref()];
        let group = &group[..usize::from(spec.by != GroupBy::Nothing)];
        let duration = trace.duration.filter(|_| spec.value.is_some());
        (result.aggregate).add(spec, time, group, 1, duration.map(to_milliseconds));
    }
    Some(Winner {
        sort_key: options.get_sort_key(time, trace.duration),
        verdict,
        ..candidate
    })
}
