//! Checks what an answer must satisfy whatever the logs hold.

use super::require;
use crate::Query;
use crate::answer::{Answer, Certainty, NodeCoverage, NodeStatus, Status};
use crate::time::{Micros, SECOND};
use anyhow::Result;
use std::collections::HashSet;

/// A longer result may send timelines before a later page loses a node. They are checked to be whole.
const MAX_SINGLE_PAGE_RESULTS: usize = 100;

/// With `--revisions`, summaries are numbered from 1 and only the last is final. An export has one.
pub fn check_revision_sequence(query: &Query, answer: &Answer) -> Result<()> {
    let earlier_count = answer.earlier_revisions.len();
    require!(
        earlier_count == 0
            || (query.revisions && (query.limit.is_some() || query.operation.is_aggregate())),
        Flags,
        "{earlier_count} revisions precede the final one of an export, or without --revisions"
    );
    let revisions = answer.earlier_revisions.iter().chain([answer]);
    let summaries = revisions.map(|answer| (answer.summary.revision, answer.summary.is_final));
    let expected =
        (0..=earlier_count).map(|index| (Some(index as u32 + 1), Some(index == earlier_count)));
    require!(
        !query.revisions || summaries.clone().eq(expected),
        Flags,
        "revision and final are {:?}",
        Vec::from_iter(summaries)
    );
    Ok(())
}

/// `query_start` is the earliest time at which the query can have started, on any clock.
pub fn check_flags(query: &Query, answer: &Answer, query_start: Micros) -> Result<()> {
    let summary = &answer.summary;
    let status = summary.status;
    let result_count = answer.lines.len() + answer.traces.len();
    require!(
        !summary.is_final() || answer.exit_code == status.get_exit_code(),
        Flags,
        "exit code {} for {status:?}",
        answer.exit_code
    );
    require!(
        query.operation.is_aggregate() || summary.returned == result_count as u64,
        Flags,
        "{result_count} results, but returned is {}",
        summary.returned
    );
    require!(
        query.limit.is_none_or(|limit| result_count <= limit),
        Flags,
        "{result_count} results exceed the limit"
    );
    require!(
        status < Status::Truncated || summary.reason.is_some(),
        Flags,
        "{status:?} without a reason"
    );
    require!(
        status != Status::Complete || (summary.count.exact && summary.reason.is_none()),
        Flags,
        "complete with {:?} and the reason {:?}",
        summary.count,
        summary.reason
    );
    require!(
        summary.count.estimate.is_none_or(|estimate| {
            !summary.count.exact && (estimate.low..=estimate.high).contains(&estimate.value)
        }),
        Flags,
        "the estimate of {:?} is for an exact count, or outside its interval",
        summary.count
    );
    require!(
        status != Status::Refused
            || (result_count + answer.rows.len() == 0 && summary.retry_after_ms.is_some()),
        Flags,
        "a refusal has results or no retry_after_ms"
    );
    for node in summary.coverage.nodes.iter().filter(|_| summary.is_final()) {
        require!(
            node.status != NodeStatus::Pending
                && node.gaps.iter().all(|gap| !gap.has_reason("pending")),
            Flags,
            "a final summary has {node:?}"
        );
    }
    // A `deleted` gap affects only the timelines of its time.
    let has_gaps = summary.coverage.nodes.iter().any(|node| {
        let has_only_holes = node.status == NodeStatus::Partial
            && node.list_losses().all(|gap| gap.has_reason("deleted"));
        !node.is_covered() && !has_only_holes
    });
    // A coordinator may fail between its timelines and its summary. Only that makes a count inexact although every
    // gap is one of the fetch, except in a lookup, whose count depends on the fetch.
    let mut gaps = (summary.coverage.nodes.iter()).flat_map(NodeCoverage::list_losses);
    let may_be_resumed = summary.is_final()
        && !summary.count.exact
        && gaps.all(|gap| gap.round.as_deref() == Some("fetch"));
    // The clocks of a test are less than a second apart.
    let ranges = summary.coverage.nodes.iter().flat_map(|node| &node.ranges);
    let first_end = ranges
        .map(|range| range.get_bounds().end)
        .min()
        .unwrap_or(Micros::MAX);
    let min_late_time = query_start.max(first_end - SECOND);
    let lines = answer.traces.iter().flat_map(|trace| &trace.events);
    let late_ids = HashSet::<&str>::from_iter(
        (lines.filter(|line| line.time > min_late_time)).map(|line| &*line.id),
    );
    for trace in &answer.traces {
        // Only such a timeline is compared with the complete logs.
        let is_verified = trace.whole == Some(true) && !trace.has_unknown_id();
        let may_precede_gaps =
            (may_be_resumed && is_verified) || result_count > MAX_SINGLE_PAGE_RESULTS;
        require!(
            trace.whole == Some(false) || !has_gaps || may_precede_gaps,
            Flags,
            "the timeline of {} looks whole although a node has a gap",
            trace.trace_id
        );
        let times = trace.events.iter().map(|line| line.time);
        let overlaps_deleted_gap = |reach: Micros| {
            let extent = times.clone().min().zip(times.clone().max());
            let mut gaps =
                (summary.coverage.nodes.iter()).flat_map(NodeCoverage::list_deleted_gaps);
            gaps.any(|gap| {
                extent.is_none_or(|(first, last)| gap.overlaps(&(first - reach..last + reach + 1)))
            })
        };
        require!(
            trace.whole == Some(false) || !overlaps_deleted_gap(query.lookback) || may_precede_gaps,
            Flags,
            "the timeline of {} looks whole although a deleted log overlaps it",
            trace.trace_id
        );
        // Only a node that the query has reached late has searched the time of such a line.
        let has_late_line = trace.events.iter().any(|line| late_ids.contains(&*line.id))
            || trace
                .shared_events
                .iter()
                .any(|shared| late_ids.contains(&*shared.id));
        require!(
            trace.whole != Some(false)
                || status != Status::Complete
                || has_late_line
                || overlaps_deleted_gap(query.lookback.max(SECOND)),
            Flags,
            "the timeline of {} is not whole in a complete result",
            trace.trace_id
        );
        require!(
            trace.certainty == Certainty::Certain || trace.reason.is_some(),
            Flags,
            "the possible match {} has no reason",
            trace.trace_id
        );
        require!(
            !trace.truncated || trace.whole != Some(true),
            Flags,
            "the truncated timeline of {} looks whole",
            trace.trace_id
        );
        require!(
            !trace.truncated || status == Status::Truncated,
            Flags,
            "the timeline of {} is truncated, but the status is {status:?}",
            trace.trace_id
        );
    }
    Ok(())
}
