//! The gaps of undecided first errors, which excuse no missing event and no `possible` match.

use super::super::groups::FIRST_ERROR_PREFIX;
use super::super::require;
use super::recovery::Recoveries;
use crate::Query;
use crate::answer::{Answer, NodeStatus, Status, TimeRange, Trace};
use anyhow::Result;
use std::borrow::Cow;

fn is_first_error_gap(gap: &TimeRange) -> bool {
    let is_about_first_error = |detail: &String| detail.contains("its first error is undecided");
    gap.has_reason("ambiguous") && gap.detail.as_ref().is_some_and(is_about_first_error)
}

/// Whether `gap` of `node` has an error of `trace` that the request may have recovered from.
fn has_possible_recovery(trace: &Trace, node: &str, gap: &TimeRange) -> bool {
    let is_in_gap = |index: usize| {
        let line = &trace.events[index];
        line.node == node && gap.contains(line.time)
    };
    let recoveries = Recoveries {
        events: Vec::from_iter(trace.events.iter().map(|line| (line, line.get_marks()))),
        spans: &trace.spans,
    };
    // The events that another record has may be the error or the recovery.
    !trace.shared_events.is_empty()
        || (0..trace.events.len()).any(is_in_gap)
            && recoveries.list_possible().into_iter().any(is_in_gap)
}

impl Answer {
    /// The status, if no gap of an undecided first error counts.
    fn get_search_status(&self) -> Status {
        let nodes = self.summary.coverage.nodes.iter();
        let mut nodes = nodes.filter(|node| !node.is_covered()).peekable();
        let is_only_undecided = nodes.peek().is_some()
            && nodes.all(|node| {
                node.status == NodeStatus::Partial && node.list_losses().all(is_first_error_gap)
            });
        match self.summary.status {
            Status::Partial if is_only_undecided => Status::Complete,
            status => status,
        }
    }
}

/// `answer` without those gaps, each of which needs a timeline with a possible recovery, or `--by first_error`.
pub fn remove_first_error_gaps<'a>(query: &Query, answer: &'a Answer) -> Result<Cow<'a, Answer>> {
    let is_grouped = (query.grouping.by.iter()).any(|field| field.starts_with(FIRST_ERROR_PREFIX));
    let mut decided = Cow::Borrowed(answer);
    for (index, node) in answer.summary.coverage.nodes.iter().enumerate() {
        for gap in node.gaps.iter().filter(|gap| is_first_error_gap(gap)) {
            require!(
                !node.is_covered() && answer.summary.status != Status::Complete,
                Coverage,
                "{gap:?} leaves {} or the result complete",
                node.node
            );
            require!(
                is_grouped
                    || (answer.traces.iter()).any(|it| has_possible_recovery(it, &node.node, gap)),
                Coverage,
                "no request may have recovered from an error in {gap:?} of {}",
                node.node
            );
            let node = &mut decided.to_mut().summary.coverage.nodes[index];
            node.gaps.retain(|gap| !is_first_error_gap(gap));
            if node.status == NodeStatus::Partial && node.list_losses().next().is_none() {
                (node.status, node.reason) = (NodeStatus::Complete, None);
            }
        }
    }
    let status = answer.get_search_status();
    if status != answer.summary.status {
        require!(
            !answer.summary.is_final() || answer.exit_code == answer.summary.status.get_exit_code(),
            Flags,
            "exit code {} for a partial result",
            answer.exit_code
        );
        let decided = decided.to_mut();
        (decided.summary.status, decided.exit_code) = (status, status.get_exit_code());
    }
    Ok(decided)
}
