//! A pattern query: its join, and the pages of its winners.

use super::aggregates::emit_rows;
use super::estimates::add_estimate;
use super::first_errors::group_by_timelines;
use super::joins::{JoinPage, build_matcher, join_tuples};
use super::newest_range::join_counted;
use super::resumption::skip_preceding_matches;
use super::selections::{Selections, count_tuples};
use super::timelines::emit_winners;
use crate::engine::pass::Pass;
use crate::engine::planner::{MAX_COORDINATOR_TUPLES, is_worth_recording};
use crate::operators::select_tuples::NodeTuples;
use insitu_model::aggregate::AggregateSpec;
use insitu_protocol::timelines::Matcher;
use insitu_query::pattern::Pattern;
use std::time::Duration;
use tokio::time::Instant;

/// The first page of a pattern's matches, and what further pages and the fetch need.
pub(super) struct Joined {
    pub selections: Selections,
    pub page: JoinPage,
    matcher: Matcher,
    /// Of the rounds after the count.
    pub duration: Duration,
}

/// Also sets the counts of the summary. `None` if the query has no pattern.
pub(super) async fn join_pattern(pass: &mut Pass<'_>) -> Option<Joined> {
    let pattern = pass.session.leaf.statement.get_pattern()?;
    let mut counted = count_tuples(pass, pattern).await;
    let is_costly = counted.sum_weights() > MAX_COORDINATOR_TUPLES
        || counted.measure_volume(pass, pattern).is_broad();
    pass.confirm_before_join(is_costly).await;
    counted.retain_counted(&pass.manifest);
    // No pair matters if all lines of the timelines have the key.
    if !pass.manifest.get_id_presence().has_keyless_events() {
        (pass.manifest).exclude_retired_outside(pass.session.leaf.get_timeline_window());
    }
    let is_recorded = is_worth_recording(counted.by_node.values().map(NodeTuples::get_weight));
    let started = Instant::now();
    let (selections, page) = join_counted(pass, pattern, counted).await;
    if is_recorded {
        let history = &pass.session.resources.tuple_history;
        history.record_match_count(page.result.match_counts.iter().sum());
    }
    Some(Joined {
        duration: started.elapsed(),
        ..finish_count(pass, pattern, selections, page)
    })
}

/// Sets the counts of the summary to those of `page`.
pub(super) fn finish_count(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    selections: Selections,
    page: JoinPage,
) -> Joined {
    // The count and each match's certainty stand for the manifest at this point, whatever the fetch loses.
    let matcher = build_matcher(pass, selections.key.since, None);
    pass.manifest.count_deleted_pairs();
    pass.manifest.freeze_count();
    pass.manifest
        .check_clock_offsets(selections.by_node.keys().copied());
    pass.summary.step_counts = selections.count_steps(pattern);
    pass.summary.count = page.result.get_count(!matcher.has_gaps);
    pass.summary.count.exact &= !pass.manifest.lacks_certain_matches() && !page.is_inexact;
    pass.summary.first_seen = page.result.first_match_time;
    add_estimate(pass);
    Joined {
        selections,
        page,
        matcher,
        duration: Duration::ZERO,
    }
}

pub(super) async fn match_traces(pass: &mut Pass<'_>, aggregate: Option<&AggregateSpec>) {
    let Some(mut joined) = join_pattern(pass).await else {
        return;
    };
    pass.manifest.freeze_certainty();
    let mut lacks_matches = false;
    if let Some(spec) = aggregate {
        lacks_matches = !group_by_timelines(pass, &mut joined, spec).await;
    }
    let (mut selections, mut page, matcher) = (joined.selections, joined.page, joined.matcher);
    let counted = (selections.by_node.len(), page.result.match_counts);
    let aggregate_result = std::mem::take(&mut page.result.aggregate);
    let undecided_count = page.result.undecided_count;
    while let winners =
        skip_preceding_matches(pass, &page.result.winners, &selections.links.graph).await
        && emit_winners(pass, winners, &matcher, &selections.links.graph).await
        && pass.get_remaining_count() > 0
        && let Some(previous_min) = page.min_rank
        && pass.may_start_page()
    {
        page = join_tuples(pass, &mut selections, previous_min.saturating_sub(1)).await;
        // A join without some of the counted tuples would skip matches, and invent others.
        if (selections.by_node.len(), page.result.match_counts) != counted {
            pass.truncate(
                "a node or a log was lost after the count, so the remaining matches cannot be listed",
            );
            break;
        }
    }
    if undecided_count > 0 {
        pass.truncate(format!(
            "{undecided_count} traces have too many events to test every combination, and count as possible"
        ));
    }
    if let Some(spec) = aggregate {
        let trace_count = pass.summary.returned_count;
        emit_rows(pass, aggregate_result, spec, lacks_matches).await;
        pass.summary.returned_count = trace_count;
    }
}
