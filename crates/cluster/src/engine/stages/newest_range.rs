//! The early revisions of a broad pattern, which cover only the end of the window.

use super::estimates::estimate_count;
use super::growing_ranges::{
    abandon_join, join_longest_range, measure_share, record_whole_duration, wait_for_late_join,
};
use super::joins::{JoinPage, join_selections};
use super::selections::{Selections, prepare_join, select_from_nodes};
use crate::engine::broad::{EarlyRevisions, EarlyStep, RangeSearch};
use crate::engine::cut::CutRule;
use crate::engine::pass::Pass;
use crate::engine::plan::Decision;
use insitu_model::coverage::GapReason;
use insitu_protocol::runtime::run_until;
use insitu_protocol::timeouts::LATE_JOIN_TIMEOUT;
use insitu_query::Micros;
use insitu_query::pattern::Pattern;
use tokio::time::Instant;

/// Joins the `counted` tuples of the first round, or only those of the newest range. All older ranges are then pending.
pub(super) async fn join_counted(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    counted: Selections,
) -> (Selections, JoinPage) {
    let context = pass.context;
    let wait_until_late = || wait_for_late_join(context, LATE_JOIN_TIMEOUT);
    match run_until(join_early_range(pass, pattern, &counted), wait_until_late()).await {
        Some(Some(joined)) => return joined,
        Some(None) => {}
        None => return abandon_join(pass, &counted),
    }
    let frontier = context.early_revisions.lock().frontier;
    let is_too_late =
        frontier.is_some() && context.is_due() && counted.measure_volume(pass, pattern).is_broad();
    if !is_too_late
        && let Some(joined) = join_longest_range(pass, pattern, &counted, frontier.is_some()).await
    {
        return joined;
    }
    // The last revision covers the newest range again.
    let join = async {
        let selections = select_range(pass, &counted, frontier?).await;
        Some(join_range(pass, pattern, selections).await)
    };
    let joined = run_until(join, wait_until_late()).await.flatten();
    joined.unwrap_or_else(|| abandon_join(pass, &counted))
}

/// `None` unless the pass should be an early revision.
async fn join_early_range(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    counted: &Selections,
) -> Option<(Selections, JoinPage)> {
    let context = pass.context;
    let EarlyRevisions {
        next_step: step,
        mut frontier,
        ..
    } = *context.early_revisions.lock();
    let options = &pass.request.options;
    if step == EarlyStep::WholeWindow || options.analysis.is_some() || options.is_reversed {
        return None;
    }
    let volume = counted.measure_volume(pass, pattern);
    let mut next_step = EarlyStep::WholeWindow;
    let mut joined = None;
    if pass.rule == CutRule::Complete {
        // No later pass would cover the rest.
    } else if let Some(frontier) = frontier {
        // A node that misses the rounds of the newest range may still give a sample.
        let manifest = pass.manifest.clone();
        let selections = select_range(pass, counted, frontier).await;
        joined = Some(join_range(pass, pattern, selections).await);
        estimate_count(pass, pattern, (counted, manifest), &volume).await;
    } else if let Some(search) = volume.start_range_search(context.plan.has_long_window) {
        (frontier, joined) = Some(search_range(pass, pattern, counted, search).await).unzip();
        if volume.is_worth_estimating() {
            next_step = EarlyStep::Estimate;
        }
    } else if pass.manifest.is_mostly_empty() {
        next_step = EarlyStep::NewestRange;
    }
    let mut early_revisions = context.early_revisions.lock();
    early_revisions.next_step = next_step;
    early_revisions.frontier = frontier;
    joined
}

/// Also returns the start of the range.
async fn search_range(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    counted: &Selections,
    mut search: RangeSearch,
) -> (Micros, (Selections, JoinPage)) {
    loop {
        let (frontier, started) = (search.get_frontier(), Instant::now());
        let selections = select_range(pass, counted, frontier).await;
        let tuple_count = selections.count_tuples();
        if search.shrink_range(tuple_count) {
            continue;
        }
        let (selections, page) = join_range(pass, pattern, selections).await;
        let share = measure_share(pattern, counted, &selections);
        record_whole_duration(pass, &selections, started.elapsed(), share);
        let match_count: u64 = page.result.match_counts.iter().sum();
        if match_count >= pass.get_remaining_count() || !search.grow_range(tuple_count) {
            return (frontier, (selections, page));
        }
    }
}

async fn select_range(pass: &mut Pass<'_>, counted: &Selections, frontier: Micros) -> Selections {
    let reason = match pass.context.is_due() {
        true => GapReason::Deadline,
        false => GapReason::Pending,
    };
    pass.manifest.set_min_frontier(frontier, reason);
    select_from_nodes(pass, counted.key, counted.by_node.keys().copied()).await
}

async fn join_range(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    selections: Selections,
) -> (Selections, JoinPage) {
    let selections = prepare_join(pass, pattern, selections).await;
    // Past the limit on IDs to link, the tuples cannot be joined.
    if selections.links.excess_factor.is_some() {
        (selections.by_node.keys()).for_each(|&node| pass.remove_node(node));
    }
    let joined = join_selections(pass, pattern, selections).await;
    pass.summary.decisions.insert(0, Decision::NewestRange);
    joined
}
