//! Undecided first errors: marks on a timeline, and gaps only with `--by first_error`. Those excuse no missing event and
//! no `possible` match.

use super::super::groups::{FIRST_ERROR_PREFIX, may_follow};
use super::super::matches::group_traces;
use super::super::{Case, require};
use super::recovery::Recoveries;
use crate::Query;
use crate::answer::{Answer, Line, Marks, NodeStatus, Status, TimeRange};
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

/// The possible first errors of all timelines, other than their `first_error`. Each is paired with whether the
/// oracle finds that its request may have recovered from it.
fn list_other_first_errors(answer: &Answer) -> Vec<(&Line, bool)> {
    let is_candidate = |marks: &Marks| marks.possible_first_error && !marks.first_error;
    let mut candidates = Vec::new();
    for trace in &answer.traces {
        let mut events = Vec::from_iter(trace.events.iter().map(|line| (line, line.get_marks())));
        let shared_marks = trace.shared_events.iter().map(|shared| &shared.marks);
        if !(events.iter().map(|(_, marks)| marks).chain(shared_marks)).any(is_candidate) {
            continue;
        }
        for shared in &trace.shared_events {
            // The check of the timeline reports an unknown `id` or an invalid `index`.
            let mut lines = answer.traces.iter().flat_map(|trace| &trace.events);
            if let Some(line) = lines.find(|line| line.id == shared.id) {
                events.insert(shared.index.min(events.len()), (line, shared.marks));
            }
        }
        let recoveries = Recoveries {
            events,
            spans: &trace.spans,
        };
        let recovered = recoveries.list_possible();
        for (index, (line, marks)) in recoveries.events.iter().enumerate() {
            if is_candidate(marks) {
                candidates.push((*line, recovered.contains(&index)));
            }
        }
    }
    candidates
}

/// With `--by first_error`, each of those gaps needs an error that another service's error may follow in its trace.
pub fn check_grouped_first_error_gaps(case: &Case<'_>, answer: &Answer) -> Result<()> {
    let mut gaps = Vec::from_iter(list_first_error_gaps(answer));
    if gaps.is_empty() || !is_grouped_by_first_error(&case.query) {
        return Ok(());
    }
    let nodes = case.source.list_nodes();
    case.source
        .visit_traces(&case.query, &HashSet::new(), &mut |batch| {
            for trace in group_traces(&batch, &case.query, &case.claims) {
                let errors = Vec::from_iter(trace.members.iter().filter_map(|member| {
                    Some((
                        member.event.occurrence,
                        &member.event.error.as_ref()?.service,
                    ))
                }));
                for (error, service) in &errors {
                    let has_later_failure = errors.iter().any(|(other, other_service)| {
                        other_service != service
                            && may_follow(other, error, &case.query, &case.timing)
                    });
                    if has_later_failure {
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

/// `answer` without those gaps, which only `--by first_error` may have: see [`check_grouped_first_error_gaps`]. Each
/// further possible first error of a timeline needs a possible recovery.
pub fn remove_first_error_gaps<'a>(query: &Query, answer: &'a Answer) -> Result<Cow<'a, Answer>> {
    for (line, may_be_recovered) in list_other_first_errors(answer) {
        require!(
            may_be_recovered,
            Coverage,
            "no request may have recovered from the possible first error {line:?}"
        );
    }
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
