//! Keeps the revision that covers most, so that neither the deadline nor a fault takes its results from the final one.

use insitu_model::coverage::{GapReason, NodeCoverage, NodeStatus};
use insitu_model::record::{Record, Status, Summary};
use insitu_query::Micros;
use std::cmp::Reverse;
use std::collections::HashMap;

/// The records of a revision that is not final, with its summary.
#[derive(Default)]
pub(super) struct BestRevision(Vec<Record>);

impl BestRevision {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the revision of `records`, or the kept one in place of a final one that covers less.
    pub fn choose_revision(&mut self, records: Vec<Record>) -> Vec<Record> {
        let Some(Record::Summary(summary)) = records.last() else {
            return records;
        };
        if !summary.is_final {
            if !matches!(self.0.last(), Some(Record::Summary(earlier)) if has_lost_coverage(earlier, summary) || has_lost_matches(earlier, summary))
            {
                self.0.clone_from(&records);
            }
            return records;
        }
        let mut earlier_records = std::mem::take(&mut self.0);
        match earlier_records.last_mut() {
            Some(Record::Summary(earlier))
                if summary.status == Status::Refused
                    || (summary.status == Status::Truncated
                        && has_lost_coverage(earlier, summary))
                    || has_lost_matches(earlier, summary) =>
            {
                finalize_summary(earlier, summary);
                earlier_records
            }
            _ => records,
        }
    }
}

/// Whether `last` has fewer certain matches than `earlier`, has lost a node, and covers more of none.
fn has_lost_matches(earlier: &Summary, last: &Summary) -> bool {
    let earlier_nodes = index_nodes(earlier);
    let mut has_lost_node = false;
    let has_no_gain = |node: &NodeCoverage| {
        earlier_nodes
            .get(node.node.as_str())
            .is_some_and(|earlier_node| {
                has_lost_node |= rank_coverage(node) < rank_coverage(earlier_node);
                rank_coverage(node) <= rank_coverage(earlier_node)
                    && (node.status.is_failed() || !earlier_node.status.is_failed())
            })
    };
    last.count.certain < earlier.count.certain
        && last.coverage.nodes.iter().all(has_no_gain)
        && has_lost_node
}

/// Whether `last` has had no time for the data of at least as many nodes as it adds to `earlier`.
fn has_lost_coverage(earlier: &Summary, last: &Summary) -> bool {
    let earlier_nodes = index_nodes(earlier);
    let (mut lost_count, mut gained_count) = (0, 0);
    for node in &last.coverage.nodes {
        let Some(earlier_node) = earlier_nodes.get(node.node.as_str()) else {
            return false;
        };
        let is_cut = (node.gaps.iter())
            .any(|gap| matches!(gap.reason, GapReason::Deadline | GapReason::Pending));
        let (coverage, earlier_coverage) = (rank_coverage(node), rank_coverage(earlier_node));
        lost_count += usize::from(is_cut && coverage < earlier_coverage);
        gained_count += usize::from(coverage > earlier_coverage);
    }
    lost_count > 0 && lost_count >= gained_count
}

/// Higher for a range that starts earlier, and then if no round has lost the node. `None` without a range.
fn rank_coverage(node: &NodeCoverage) -> Option<(Reverse<Micros>, bool)> {
    let since = node.ranges.iter().map(|range| range.since).min()?;
    let has_all_rounds = (node.gaps.iter()).all(|gap| gap.round.is_none() || gap.path.is_some());
    Some((Reverse(since), has_all_rounds))
}

fn index_nodes(summary: &Summary) -> HashMap<&str, &NodeCoverage> {
    let nodes = summary.coverage.nodes.iter();
    nodes.map(|node| (node.node.as_str(), node)).collect()
}

/// Makes `earlier` take the place of `last`, which says why its pending nodes are lacking.
fn finalize_summary(earlier: &mut Summary, last: &Summary) {
    let last_nodes = index_nodes(last);
    let nodes = earlier.coverage.nodes.iter_mut();
    for node in nodes.filter(|node| node.status == NodeStatus::Pending) {
        let last_node = last_nodes.get(node.node.as_str());
        let reason = last_node
            .filter(|last_node| {
                last_node.status == NodeStatus::Missing
                    || (last_node.status == NodeStatus::Partial && last.status == Status::Partial)
            })
            .and_then(|last_node| last_node.reason)
            .unwrap_or(GapReason::Deadline);
        let reasons = node.gaps.iter_mut().map(|gap| &mut gap.reason);
        for pending in reasons.chain(&mut node.reason) {
            if *pending == GapReason::Pending {
                *pending = reason;
            }
        }
        node.status = match node.ranges.is_empty() {
            true => NodeStatus::Missing,
            false => NodeStatus::Partial,
        };
    }
    earlier.revision = last.revision;
    earlier.is_final = true;
    if last.status >= Status::Truncated {
        earlier.status = Status::Truncated;
        earlier.reason.clone_from(&last.reason);
    }
    earlier.stats.clone_from(&last.stats);
}
