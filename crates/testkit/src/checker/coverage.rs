//! Checks that a summary is consistent, and reads what it claims to cover.

use super::evidence::require;
use super::record::RecordedAnswer;
use super::{Evidence, Record, Schedule, Violation};
use crate::answer::{NodeCoverage, NodeStatus, Status, TimeRange};
use crate::time::{Micros, SECOND};

/// One node's entry of a summary's coverage.
pub struct NodeClaim<'a>(pub &'a NodeCoverage);

impl NodeClaim<'_> {
    pub fn is_missing(&self) -> bool {
        self.0.status == NodeStatus::Missing
    }

    /// Whether the answer claims to include the node's matching events with the timestamp `time`.
    pub fn covers(&self, time: Micros) -> bool {
        match self.0.status {
            NodeStatus::Complete | NodeStatus::Excluded => true,
            NodeStatus::Missing => false,
            NodeStatus::Partial => {
                self.0.ranges.iter().any(|range| range.contains(time))
                    && !self.get_losses().any(|gap| gap.contains(time))
            }
        }
    }

    fn get_losses(&self) -> impl Iterator<Item = &TimeRange> {
        self.0.gaps.iter().filter(|gap| gap.reason.as_deref() != Some("before_oldest_log"))
    }

    /// The end of the time from `since` on that the ranges and gaps account for.
    fn get_accounted_end(&self, since: Micros) -> Micros {
        let mut end = since;
        while let Some(range) = self.0.ranges.iter().chain(&self.0.gaps).find(|range| range.contains(end)) {
            end = range.to.unwrap_or(Micros::MAX);
        }
        end
    }
}

pub fn check_flags(answer: &RecordedAnswer) -> Result<(), Violation> {
    let summary = &answer.summary;
    let (status, returned) = (summary.status, (answer.lines.len() + answer.traces.len()) as u64);
    require!(
        answer.exit_code == status.get_exit_code(),
        Flags,
        "exit code {} for {status:?}",
        answer.exit_code
    );
    require!(summary.returned == returned, Flags, "{returned} records, but returned is {}", summary.returned);
    require!(status < Status::Truncated || summary.reason.is_some(), Flags, "{status:?} without a reason");
    require!(status != Status::Complete || summary.count.exact, Flags, "complete with an inexact count");
    if status == Status::Refused {
        require!(
            returned == 0 && summary.retry_after_ms.is_some(),
            Flags,
            "results or no retry_after_ms when refused"
        );
    }
    let has_truncated_trace = answer.traces.iter().any(|trace| trace.is_truncated);
    require!(
        !has_truncated_trace || status == Status::Truncated,
        Flags,
        "a truncated timeline in {status:?}"
    );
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
    let claims: Vec<_> =
        names.filter_map(|name| nodes.iter().find(|node| node.node == name)).map(NodeClaim).collect();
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
        require!(is_covered || status != Status::Complete, Coverage, "a complete result has {node:?}");
        require!(
            !claim.is_missing() || node.reason.is_some(),
            Coverage,
            "missing without a reason: {node:?}"
        );
        let is_accounted_for =
            node.status == NodeStatus::Excluded || claim.get_accounted_end(window.start) >= searched_end;
        require!(is_accounted_for, Coverage, "ranges and gaps leave out a part of the window: {node:?}");
    }
    let is_covered = nodes.iter().all(NodeCoverage::is_covered);
    require!(status != Status::Partial || !is_covered, Coverage, "a partial result names no node");
    Ok(claims)
}
