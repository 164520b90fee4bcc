//! The early revisions of a broad pattern, which cover only the end of the window.

use super::estimates::estimate_count;
use super::joins::{JoinPage, join_selections};
use super::selections::{Selections, prepare_join, select_from_nodes};
use super::tuple_budget::select_within_budget;
use crate::engine::broad::{EarlyRevisions, EarlyStep, RangeSearch};
use crate::engine::cut::CutRule;
use crate::engine::pass::Pass;
use crate::engine::plan::Decision;
use crate::leaf::Reply;
use futures::future::join;
use insitu_model::coverage::GapReason;
use insitu_protocol::runtime::run_until;
use insitu_protocol::timeouts::LATE_JOIN_TIMEOUT;
use insitu_query::Micros;
use insitu_query::pattern::Pattern;

/// Joins the `counted` tuples of the first round, or only those of the newest range. All older ranges are then pending.
/// If that has not ended [`LATE_JOIN_TIMEOUT`] after the deadline, the pass covers none of the nodes that have tuples.
pub(super) async fn join_counted(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    counted: Selections,
) -> (Selections, JoinPage) {
    let (context, key) = (pass.context, counted.key);
    let nodes = Vec::from_iter(counted.by_node.keys().copied());
    let end = join(
        context.wait_past_due_time(LATE_JOIN_TIMEOUT),
        context.wait_until_overdue(),
    );
    if let Some(joined) = run_until(join_any_range(pass, pattern, counted), end).await {
        return joined;
    }
    (nodes.into_iter()).for_each(|node| pass.manifest.remove_node(node, GapReason::Deadline));
    pass.truncate_for(GapReason::Deadline);
    let page = JoinPage {
        has_failed_partition: true,
        ..JoinPage::default()
    };
    (Selections::new(key, Reply::default(), &pass.manifest), page)
}

async fn join_any_range(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    counted: Selections,
) -> (Selections, JoinPage) {
    if let Some(joined) = join_early_range(pass, pattern, &counted).await {
        return joined;
    }
    let frontier = pass.context.early_revisions.lock().frontier;
    let Some(frontier) = frontier else {
        return join_whole_window(pass, pattern, counted).await;
    };
    // A join that the deadline cuts has no result, so the last revision then covers the newest range again.
    if !(pass.context.is_due() && counted.measure_volume(pass, pattern).is_broad()) {
        let manifest = pass.manifest.clone();
        let end = pass.context.wait_until_overdue();
        let joined = run_until(join_whole_window(pass, pattern, counted.clone()), end).await;
        let has_lost_node = pass.manifest.list_live_nodes() != manifest.list_live_nodes();
        if let Some((selections, page)) = joined
            && !(pass.context.is_due() && (page.has_failed_partition || has_lost_node))
        {
            return (selections, page);
        }
        pass.manifest = manifest;
        pass.held_links = None;
        pass.summary.truncation = None;
    }
    let selections = select_range(pass, &counted, frontier).await;
    join_range(pass, pattern, selections).await
}

async fn join_whole_window(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    counted: Selections,
) -> (Selections, JoinPage) {
    let selections = select_within_budget(pass, pattern, counted).await;
    join_selections(pass, pattern, selections).await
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
        let frontier = search.get_frontier();
        let selections = select_range(pass, counted, frontier).await;
        let tuple_count = selections.count_tuples();
        if search.shrink_range(tuple_count) {
            continue;
        }
        let (selections, page) = join_range(pass, pattern, selections).await;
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
