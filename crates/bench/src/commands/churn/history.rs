//! What the machines have been told, and the check of each result against that.

use anyhow::{Result, ensure};
use insitu_model::coverage::{GapReason, NodeStatus};
use insitu_model::record::{Status, Summary};
use std::collections::{HashMap, HashSet};

#[derive(Clone, Default)]
pub struct History {
    pub ready: HashSet<String>,
    pub leaving: HashSet<String>,
    pub left: HashSet<String>,
}

/// Checks a `summary` of the flagship, which has `full_count` matches on all `slot_count` slots. `before` is from before
/// the query's start, and `after` from after its end.
pub fn check_summary(
    summary: &Summary,
    (before, after): (&History, &History),
    (slot_count, full_count): (usize, u64),
) -> Result<()> {
    let nodes = &summary.coverage.nodes;
    let statuses: HashMap<&String, NodeStatus> =
        nodes.iter().map(|it| (&it.node, it.status)).collect();
    ensure!(statuses.len() == nodes.len(), "a node is listed twice");
    for node in nodes
        .iter()
        .filter(|it| it.status == NodeStatus::Terminated)
    {
        ensure!(
            after.leaving.contains(&node.node),
            "{} is terminated without leaving",
            node.node
        );
    }
    let mut gaps = nodes.iter().flat_map(|node| &node.gaps);
    let is_unconfirmed = gaps.any(|gap| gap.reason == GapReason::Inventory);
    for name in before.ready.iter().filter(|_| !is_unconfirmed) {
        let status = statuses.get(name).copied();
        let is_right = match status {
            None | Some(NodeStatus::Excluded) => false,
            Some(NodeStatus::Terminated) => true,
            Some(NodeStatus::Complete) => !before.left.contains(name),
            Some(_) => summary.status != Status::Complete,
        };
        ensure!(is_right, "{name} was ready, and has the status {status:?}");
    }
    ensure!(
        !is_unconfirmed || summary.status != Status::Complete,
        "an unconfirmed result is complete"
    );
    let complete_count = (statuses.values())
        .filter(|&&it| it == NodeStatus::Complete)
        .count();
    let count = summary.count.total;
    ensure!(
        count == full_count || (count < full_count && complete_count < slot_count),
        "{complete_count} complete nodes have {count} matches, and all have {full_count}"
    );
    Ok(())
}
