//! Turns a timeout or a budget into a shorter window, so that it costs no node.
//!
//! A broad pattern is joined on growing ends of its window, and the last join that has finished is the result. Ranges are
//! skipped while a longer one is expected to fit the remaining time. Any other pattern tries shorter ranges only after a
//! limit. See journal/design/growing-ranges.md.

use super::graph::{is_cheaper_than_graph, join_sample};
use super::joins::{JoinPage, join_selections};
use super::selections::{Selections, select_again};
use super::tuple_budget::select_within_budget;
use crate::engine::broad::{Volume, WindowEnd};
use crate::engine::manifest::Manifest;
use crate::engine::pass::{Context, Pass};
use crate::engine::plan::{Decision, Stage};
use crate::leaf::Reply;
use futures::future::join;
use insitu_join::choose_source_steps;
use insitu_model::coverage::GapReason;
use insitu_model::timeline::UndecidedLines;
use insitu_protocol::NodeIndex;
use insitu_protocol::runtime::run_until;
use insitu_protocol::timeouts::{LATE_JOIN_TIMEOUT, LATE_ROUND_TIMEOUT};
use insitu_query::pattern::Pattern;
use std::time::Duration;
use tokio::time::Instant;

/// Shorter ranges are skipped if the remaining time is this many times what a longer one is expected to take.
const TIME_SAFETY_FACTOR: u32 = 3;

/// The links of even the shortest range take several rounds and a read of whole hours of pairs, and the coordinator does
/// what up to 64 owners do for a longer one. So this share of a join with links is expected not to grow with its range.
const FIXED_LINK_SHARE: f64 = 0.875;
/// The rest of a longer join is a sign of load.
const MAX_FIXED_LINK_DURATION: Duration = Duration::from_millis(500);

pub(super) type RangeJoin = (Selections, JoinPage);

/// All that a join changes in its pass.
#[derive(Clone)]
pub(super) struct JoinState {
    manifest: Manifest,
    notices: Vec<String>,
    truncation: Option<String>,
    decisions: Vec<Decision>,
    undecided_lines: UndecidedLines,
    cut_nodes: Vec<NodeIndex>,
    copy_free_nodes: Vec<NodeIndex>,
    logs_with_copies: Vec<(NodeIndex, u32)>,
    held_links: Option<(u64, Vec<NodeIndex>)>,
}

impl JoinState {
    pub fn capture(pass: &Pass<'_>) -> JoinState {
        JoinState {
            manifest: pass.manifest.clone(),
            notices: pass.summary.notices.clone(),
            truncation: pass.summary.truncation.clone(),
            decisions: pass.summary.decisions.clone(),
            undecided_lines: pass.undecided_lines.clone(),
            cut_nodes: pass.cut_nodes.clone(),
            copy_free_nodes: pass.copy_free_nodes.clone(),
            logs_with_copies: pass.logs_with_copies.clone(),
            held_links: pass.held_links.clone(),
        }
    }

    pub fn restore(self, pass: &mut Pass<'_>) {
        JoinState {
            manifest: pass.manifest,
            notices: pass.summary.notices,
            truncation: pass.summary.truncation,
            decisions: pass.summary.decisions,
            undecided_lines: pass.undecided_lines,
            cut_nodes: pass.cut_nodes,
            copy_free_nodes: pass.copy_free_nodes,
            logs_with_copies: pass.logs_with_copies,
            held_links: pass.held_links,
        } = self;
    }
}

/// One join, with the state of the pass that it stands for.
struct Attempt {
    joined: RangeJoin,
    state: JoinState,
    /// The limit that has cost it nodes.
    limit: Option<GapReason>,
    /// It has no result, or lacks most of the nodes that have tuples.
    is_void: bool,
}

impl Attempt {
    /// Makes this the result of `pass`. A longer range has ended at `limit`.
    fn accept(self, pass: &mut Pass<'_>, limit: Option<GapReason>) -> RangeJoin {
        self.state.restore(pass);
        if let Some(reason) = limit.filter(|_| !pass.manifest.is_whole_window_searched()) {
            pass.truncate_range_for(reason);
        }
        self.joined
    }
}

/// Returns `duration` after the query became due, and at least one late round from now.
pub(super) async fn wait_for_late_join(context: &Context<'_>, duration: Duration) {
    join(
        context.wait_past_due_time(duration),
        context.wait_until_overdue(),
    )
    .await;
}

/// The result of a join that has not ended in time. It covers none of the nodes that have `counted` tuples.
pub(super) fn abandon_join(pass: &mut Pass<'_>, counted: &Selections) -> RangeJoin {
    (counted.by_node.keys()).for_each(|&node| pass.manifest.remove_node(node, GapReason::Deadline));
    pass.truncate_for(GapReason::Deadline);
    let page = JoinPage {
        has_failed_partition: true,
        ..JoinPage::default()
    };
    let selections = Selections::new(counted.key, Reply::default(), &pass.manifest);
    (selections, page)
}

/// The share of the matches of `counted` that `part` can have.
pub(super) fn measure_share(pattern: &Pattern, counted: &Selections, part: &Selections) -> f64 {
    let (steps, total) = choose_source_steps(&pattern.root, &counted.count_steps(pattern));
    let counts = part.count_steps(pattern).into_iter().enumerate();
    let count: u64 = counts
        .map(|(step, it)| it * u64::from(steps >> step & 1))
        .sum();
    (count.max(1) as f64 / total.max(1) as f64).min(1.0)
}

/// Extrapolates from the join of `part`, which took `duration` for `share` of the matches.
pub(super) fn record_whole_duration(
    pass: &Pass<'_>,
    part: &Selections,
    duration: Duration,
    share: f64,
) {
    let mut early_revisions = pass.context.early_revisions.lock();
    let duration = early_revisions.take_join_duration(duration, share);
    let reads_spans = pass.session.leaf.statement.outlines.covers_all_matches();
    let fixed_duration = match part.links.set.is_some() && !reads_spans {
        true => MAX_FIXED_LINK_DURATION.min(duration.mul_f64(FIXED_LINK_SHARE)),
        false => Duration::ZERO,
    };
    let whole_duration = fixed_duration + (duration - fixed_duration).div_f64(share);
    early_revisions.whole_join_duration = Some(whole_duration);
}

/// Joins the `counted` tuples of the first round, or as long an end of their window as the limits allow. With
/// `has_late_fallback`, it returns `None` and leaves `pass` as it was if the deadline leaves no such range.
pub(super) async fn join_longest_range(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    counted: &Selections,
    has_late_fallback: bool,
) -> Option<RangeJoin> {
    let (context, initial) = (pass.context, JoinState::capture(pass));
    let volume = counted.measure_volume(pass, pattern);
    let early_revisions = *context.early_revisions.lock();
    // The client returns an earlier revision in place of a last one that the deadline has cost nodes.
    let has_whole_revision = early_revisions.has_whole_join && pass.calls.sent_revision.number > 0;
    let mut all_ranges = volume.list_ranges();
    all_ranges.retain(|range| {
        !has_whole_revision && early_revisions.frontier.is_none_or(|it| range.since < it)
    });
    let has_deadline = pass.request.options.limit.is_some();
    let mut ranges = match volume.is_broad() && has_deadline {
        true => &all_ranges[..],
        false => &[],
    };
    let mut finished: Option<Attempt> = None;
    let failed = loop {
        let fitting_count = count_fitting_ranges(pass, &volume, ranges);
        if let Some(last) = finished.take_if(|_| context.is_due() && fitting_count == 0) {
            return Some(last.accept(pass, Some(GapReason::Deadline)));
        }
        ranges = &ranges[fitting_count.saturating_sub(1)..];
        let range = ranges.split_off_first().copied();
        let (started, has_fallback) = (Instant::now(), has_late_fallback || finished.is_some());
        let attempt = try_join(pass, pattern, counted, range, has_fallback).await;
        if pass.aggregate_memory.is_exhausted() {
            return Some(abandon_join(pass, counted));
        }
        let Some(mut attempt) = attempt else {
            // The search for the longest range within the budgets starts from the whole window.
            ranges = &[];
            continue;
        };
        let since = attempt.state.manifest.get_covered_since();
        // A few slow nodes do not end the search before it has a result.
        if attempt.is_void || (attempt.limit.is_some() && (has_fallback || range.is_none())) {
            break attempt;
        }
        if let Some(last) = finished.take_if(|it| it.state.manifest.get_covered_since() < since)
            && context.is_due()
        {
            return Some(last.accept(pass, Some(GapReason::Deadline)));
        }
        let is_behind_revision =
            has_whole_revision || early_revisions.frontier.is_some_and(|it| it < since);
        if context.is_due() && is_behind_revision && !pass.manifest.is_whole_window_searched() {
            initial.restore(pass);
            return (!has_late_fallback).then(|| abandon_join(pass, counted));
        }
        let share = measure_share(pattern, counted, &attempt.joined.0);
        record_whole_duration(pass, &attempt.joined.0, started.elapsed(), share);
        if range.is_none_or(|range| range.since < since) {
            context.early_revisions.lock().has_whole_join |=
                pass.manifest.is_whole_window_searched() && !pass.manifest.is_mostly_empty();
            return Some(attempt.accept(pass, None));
        }
        if context.plan.stage == Stage::BuildGraph {
            // `share` includes the tuples of the lookback, which may be many times as long as the range.
            let match_share = range.map_or(share, |range| range.share.min(share));
            let trace_count =
                attempt.joined.1.result.match_counts.iter().sum::<u64>() as f64 / match_share;
            ranges = &ranges
                [..ranges.partition_point(|it| is_cheaper_than_graph(trace_count, it.share))];
        }
        // The next join waits for memory of that purpose.
        attempt.joined.1._reservation = None;
        attempt.joined.1.result.winners.shrink_to_fit();
        finished = Some(attempt);
        // The next join does not wait again for the nodes that this one has lost.
        let (losses, cut_nodes) = (pass.manifest.list_losses(), pass.cut_nodes.clone());
        initial.clone().restore(pass);
        pass.cut_nodes = cut_nodes;
        for loss in losses {
            if pass.manifest.is_live(loss.node) {
                pass.manifest.remove_node(loss.node, loss.reason);
            }
        }
    };
    let limit = failed.limit.or(Some(GapReason::Failed));
    if let Some(last) = finished {
        return Some(last.accept(pass, limit));
    }
    if context.is_due() && has_late_fallback {
        initial.restore(pass);
        return None;
    }
    let failed_since = failed.state.manifest.get_covered_since();
    all_ranges
        .retain(|range| failed.is_void && failed.limit.is_some() && range.since > failed_since);
    while let Some(range) = all_ranges.pop() {
        if context.is_due() && !all_ranges.is_empty() {
            continue;
        }
        initial.clone().restore(pass);
        let attempt = try_join(pass, pattern, counted, Some(range), false).await;
        if let Some(attempt) = attempt.filter(|it| !it.is_void && it.limit.is_none()) {
            return Some(attempt.accept(pass, limit));
        }
    }
    Some(failed.accept(pass, limit))
}

/// How many of `ranges` and the whole window are expected to fit the remaining time, up to the first that exceeds the
/// budget for outlines.
fn count_fitting_ranges(pass: &Pass<'_>, volume: &Volume, ranges: &[WindowEnd]) -> usize {
    let (context, estimates) = (pass.context, *pass.context.early_revisions.lock());
    let Some(mut whole_duration) = estimates.whole_join_duration else {
        return 0;
    };
    if volume.reads_spans && !volume.has_many_tuples() && !context.is_due() {
        whole_duration = Duration::ZERO;
    }
    let max_duration = (context.get_remaining_time() / TIME_SAFETY_FACTOR).max(LATE_ROUND_TIMEOUT);
    let max_count = (pass.session.resources.config.limits.borrow()).max_span_traces as f64;
    let needed_count =
        ranges.partition_point(|it| it.share * estimates.whole_candidate_count <= max_count) + 1;
    let shares = ranges
        .iter()
        .map(|range| range.share)
        .chain([1.0])
        .take(needed_count);
    (shares.take_while(|&share| whole_duration.mul_f64(share) <= max_duration)).count()
}

/// Joins `range`, or else the whole window. `None` if `range` exceeds the budget for tuples or for IDs to link.
async fn try_join(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    counted: &Selections,
    range: Option<WindowEnd>,
    has_fallback: bool,
) -> Option<Attempt> {
    let context = pass.context;
    let since = range.map_or(pass.request.window.since, |range| range.since);
    pass.manifest.move_since(since);
    let mut counted = counted.clone();
    counted.retain_counted(&pass.manifest);
    let live_nodes = pass.manifest.list_live_nodes();
    let late_timeout = match has_fallback {
        true => 2 * LATE_ROUND_TIMEOUT,
        false => LATE_JOIN_TIMEOUT,
    };
    let join = Box::pin(join_range(pass, pattern, &counted, range));
    let joined = match run_until(join, wait_for_late_join(context, late_timeout)).await {
        Some(joined) => joined?,
        None => abandon_join(pass, &counted),
    };
    let mut losses = pass.manifest.list_losses();
    losses.retain(|loss| {
        let is_limit = matches!(loss.reason, GapReason::Deadline | GapReason::Budget)
            || (loss.reason == GapReason::Pending && context.is_due());
        is_limit && live_nodes.binary_search(&loss.node).is_ok()
    });
    let lost = (losses.iter()).filter(|loss| counted.by_node.contains_key(&loss.node));
    Some(Attempt {
        is_void: joined.1.has_failed_partition || 2 * lost.count() > counted.by_node.len(),
        limit: losses.first().map(|loss| match loss.reason {
            GapReason::Budget => GapReason::Budget,
            _ => GapReason::Deadline,
        }),
        state: JoinState::capture(pass),
        joined,
    })
}

/// See [`try_join`].
async fn join_range(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    counted: &Selections,
    range: Option<WindowEnd>,
) -> Option<RangeJoin> {
    let selections = if let Some(range) = range {
        let selections = select_again(pass, pattern, range.since).await;
        let max_count = pass
            .session
            .resources
            .config
            .limits
            .borrow()
            .max_join_tuples;
        (selections.links.excess_factor.is_none() && selections.count_tuples() <= max_count)
            .then_some(selections)?
    } else if pass.context.plan.stage == Stage::BuildGraph
        && let Some(joined) = join_sample(pass, pattern, counted).await
    {
        return Some(joined);
    } else {
        select_within_budget(pass, pattern, counted.clone()).await
    };
    Some(join_selections(pass, pattern, selections).await)
}
