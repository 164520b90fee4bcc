//! Undecided first errors: marks on a timeline, and gaps only with `--by first_error`. Those excuse no missing event and
//! no `possible` match.

use super::super::groups::{FIRST_ERROR_PREFIX, may_follow};
use super::super::matches::group_traces;
use super::super::{Case, KnownEvent, require};
use crate::Query;
use crate::answer::{Answer, NodeStatus, Status, TimeRange};
use crate::time::SECOND;
use anyhow::Result;
use std::borrow::Cow;
use std::collections::HashSet;

fn is_first_error_gap(gap: &TimeRange) -> bool {
    let is_about_first_error = |detail: &String| detail.contains("its first error is undecided");
    gap.has_reason("ambiguous") && gap.detail.as_ref().is_some_and(is_about_first_error)
}

fn is_grouped_by_first_error(query: &Query) -> bool {
    (query.grouping.by.iter()).any(|field| field.starts_with(FIRST_ERROR_PREFIX))
}

fn list_first_error_gaps(answer: &Answer) -> impl Iterator<Item = (&str, &TimeRange)> {
    let nodes = answer.summary.coverage.nodes.iter();
    let gaps = nodes.flat_map(|node| node.gaps.iter().map(|gap| (node.node.as_str(), gap)));
    gaps.filter(|(_, gap)| is_first_error_gap(gap))
}

/// With `--by first_error`, each of those gaps needs two errors of one trace in different groups, of which either may be
/// the earlier, or of which the request may have recovered from the earlier.
pub fn check_grouped_first_error_gaps(case: &Case<'_>, answer: &Answer) -> Result<()> {
    let mut gaps = Vec::from_iter(list_first_error_gaps(answer));
    if gaps.is_empty() || !is_grouped_by_first_error(&case.query) {
        return Ok(());
    }
    let nodes = case.source.list_nodes();
    case.source
        .visit_traces(&case.query, &HashSet::new(), &mut |batch| {
            for trace in group_traces(&batch, &case.query, &case.claims) {
                let events = || trace.members.iter().map(|member| member.event);
                let errors = Vec::from_iter(events().filter(|event| event.error.is_some()));
                let follows = |event: &KnownEvent, other: &KnownEvent| {
                    may_follow(
                        &event.occurrence,
                        &other.occurrence,
                        &case.query,
                        &case.timing,
                    )
                };
                let is_retried_success = |event: &KnownEvent, error: &KnownEvent| {
                    event.may_report_success
                        && event.occurrence.ids.service == error.occurrence.ids.service
                        && errors.iter().any(|retry| {
                            retry.error.as_ref().is_some_and(|it| it.may_announce_retry)
                                && follows(event, retry)
                        })
                };
                let may_be_recovered = |error: &KnownEvent, later_error: &KnownEvent| {
                    follows(later_error, error)
                        && events().any(|event| {
                            event.may_show_progress
                                && follows(event, error)
                                && (follows(later_error, event) || is_retried_success(event, error))
                        })
                };
                for event in &errors {
                    let error = event.occurrence;
                    let mut others = errors
                        .iter()
                        .filter(|it| it.get_position() != event.get_position());
                    let has_alternative = others.any(|other| {
                        let is_concurrent = follows(other, event) && follows(event, other);
                        let is_undated = error.resolution.max(other.occurrence.resolution) > SECOND;
                        other.groups != event.groups
                            && (is_concurrent
                                || is_undated
                                || may_be_recovered(event, other)
                                || may_be_recovered(other, event))
                    });
                    if has_alternative {
                        gaps.retain(|(node, gap)| {
                            *node != nodes[error.node as usize] || !gap.contains(error.time)
                        });
                    }
                }
            }
            Ok(())
        })?;
    require!(
        gaps.is_empty(),
        Coverage,
        "no request may have recovered from an error in {gaps:?}"
    );
    Ok(())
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

/// `answer` without those gaps, which only `--by first_error` may have: see [`check_grouped_first_error_gaps`].
pub fn remove_first_error_gaps<'a>(query: &Query, answer: &'a Answer) -> Result<Cow<'a, Answer>> {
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
                is_grouped_by_first_error(query),
                Coverage,
                "the result does not depend on the first errors in {gap:?} of {}",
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
