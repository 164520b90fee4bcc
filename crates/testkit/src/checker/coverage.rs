//! Checks that a summary is consistent, and reads what it claims to cover.

use super::evidence::require;
use super::record::RecordedAnswer;
use super::schedule::{Event, LOG_NAMES};
use super::{Evidence, Record, Schedule, Violation};
use crate::answer::{Certainty, NodeCoverage, NodeStatus, Status, TimeRange};
use crate::time::{Micros, SECOND};

/// One node's entry of a summary's coverage.
pub struct NodeClaim<'a>(pub &'a NodeCoverage);

impl NodeClaim<'_> {
    pub fn is_missing(&self) -> bool {
        self.0.status == NodeStatus::Missing
    }

    /// Whether the answer claims to include the node's `event`, if that matches.
    pub fn covers(&self, event: &Event) -> bool {
        match self.0.status {
            NodeStatus::Complete | NodeStatus::Excluded => true,
            NodeStatus::Missing => false,
            NodeStatus::Partial => {
                self.0.ranges.iter().any(|range| range.contains(event.time))
                    && !self.get_losses().any(|gap| is_in_gap(event, gap))
            }
        }
    }

    /// Whether `event` may have been counted and then lost, with its node or its file.
    pub fn is_lost_after_count(&self, event: &Event) -> bool {
        self.0.status == NodeStatus::Partial
            && self
                .get_losses()
                .any(|gap| gap.round.is_some() || gap.path.is_some() && is_in_gap(event, gap))
    }

    fn get_losses(&self) -> impl Iterator<Item = &TimeRange> {
        self.0
            .gaps
            .iter()
            .filter(|gap| gap.reason.as_deref() != Some("before_oldest_log"))
    }

    /// The end of the time from `since` on that the ranges and gaps account for.
    fn get_accounted_end(&self, since: Micros) -> Micros {
        let mut end = since;
        while let Some(range) = self
            .0
            .ranges
            .iter()
            .chain(&self.0.gaps)
            .find(|range| range.contains(end))
        {
            end = range.to.unwrap_or(Micros::MAX);
        }
        end
    }
}

/// A gap in a file of the node's other stream does not excuse `event`.
fn is_in_gap(event: &Event, gap: &TimeRange) -> bool {
    let other_name = LOG_NAMES[1 - event.get_log_index()];
    let file_name = gap.path.as_deref().and_then(|path| path.rsplit('/').next());
    gap.contains(event.time) && !file_name.is_some_and(|name| name.starts_with(other_name))
}

pub fn check_flags(answer: &RecordedAnswer) -> Result<(), Violation> {
    let summary = &answer.summary;
    let (status, returned) = (summary.status, answer.count_records() as u64);
    require!(
        answer.exit_code == status.get_exit_code(),
        Flags,
        "exit code {} for {status:?}",
        answer.exit_code
    );
    require!(
        summary.returned == returned,
        Flags,
        "{returned} records, but returned is {}",
        summary.returned
    );
    require!(
        status < Status::Truncated || summary.reason.is_some(),
        Flags,
        "{status:?} without a reason"
    );
    require!(
        status != Status::Complete || summary.count.exact,
        Flags,
        "complete with an inexact count"
    );
    if status == Status::Refused {
        require!(
            returned == 0 && summary.retry_after_ms.is_some(),
            Flags,
            "results or no retry_after_ms when refused"
        );
    }
    for trace in &answer.traces {
        require!(
            !trace.is_truncated,
            Flags,
            "a timeline far below the limit is truncated: {trace:?}"
        );
        let is_possible = trace.certainty == Certainty::Possible;
        require!(
            !is_possible || trace.has_reason,
            Flags,
            "a possible match has no reason: {trace:?}"
        );
    }
    Ok(())
}

/// The claims by node index.
pub fn read_claims<'a>(
    evidence: &Evidence,
    record: &Record,
    answer: &'a RecordedAnswer,
) -> Result<Vec<NodeClaim<'a>>, Violation> {
    let (status, nodes) = (answer.summary.status, &answer.summary.coverage.nodes);
    let node_count = evidence.schedule.node_count;
    let names = (0..node_count).map(Schedule::get_node_name);
    let claims: Vec<_> = names
        .filter_map(|name| nodes.iter().find(|node| node.node == name))
        .map(NodeClaim)
        .collect();
    require!(
        claims.len() == node_count as usize && nodes.len() == claims.len(),
        Coverage,
        "coverage has {} entries for {} of the {node_count} nodes",
        nodes.len(),
        claims.len()
    );
    let window = &record.request.window;
    // A node's snapshot time is on its own clock, which may be behind.
    let searched_end = window.end.min(record.period.start - SECOND);
    for claim in &claims {
        let (node, is_covered) = (claim.0, claim.0.is_covered());
        require!(
            is_covered == claim.get_losses().next().is_none(),
            Coverage,
            "status and gaps disagree: {node:?}"
        );
        require!(
            is_covered || status != Status::Complete,
            Coverage,
            "a complete result has {node:?}"
        );
        require!(
            !claim.is_missing() || node.reason.is_some(),
            Coverage,
            "missing without a reason: {node:?}"
        );
        let is_accounted_for = node.status == NodeStatus::Excluded
            || claim.get_accounted_end(window.start) >= searched_end;
        require!(
            is_accounted_for,
            Coverage,
            "ranges and gaps leave out a part of the window: {node:?}"
        );
    }
    let is_covered = nodes.iter().all(NodeCoverage::is_covered);
    require!(
        status != Status::Partial || !is_covered,
        Coverage,
        "a partial result names no node"
    );
    Ok(claims)
}
