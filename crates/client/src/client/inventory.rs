//! The client's inventory, and its exchange with a coordinator: whichever has the older one gets the other's.

use futures::future::BoxFuture;
use insitu_join::Verdict;
use insitu_model::coverage::{Gap, GapReason, NodeCoverage, NodeStatus};
use insitu_model::record::{Record, Status, Summary};
use insitu_protocol::ToClient;
use insitu_trust::{Inventory, Node};
use std::collections::HashSet;
use std::sync::Arc;

/// A client's copy of the inventory, which coordinators keep up to date.
pub trait ClientInventory: Send + Sync {
    fn get_inventory(&self) -> Arc<Inventory>;

    /// The current inventory with its signature.
    fn export_inventory(&self) -> Vec<u8>;

    /// Adopts and stores a coordinator's inventory if its signature is valid and its serial number is higher.
    fn import_inventory(&self, signed_inventory: &[u8]);

    /// The content of a coordinator's inventory, if its signature is valid.
    fn parse_inventory(&self, _signed_inventory: &[u8]) -> Option<Arc<Inventory>> {
        None
    }

    /// Fetches the inventory from nodes that the client does not use as coordinators, since all of those have
    /// failed, and may have been moved or retired.
    fn refresh_inventory(&self) -> BoxFuture<'_, ()>;

    /// The name and address of each node of `inventory` that the client may use.
    fn list_coordinators(&self, inventory: &Inventory) -> Vec<(String, String)>;

    /// What every summary should say about the client's own files, such as a credential that expires soon.
    fn list_notices(&self) -> Vec<String>;

    /// Whether the current inventory revokes any credential of `user`.
    fn has_revocation(&self, _user: &str) -> bool {
        false
    }

    /// See [`super::Client::list_default_links`].
    fn list_default_links(&self) -> Vec<String> {
        Vec::new()
    }
}

/// The nodes that a result should list. A pool's node may have left, and the registrars vouch for the list of those.
fn list_expected_nodes(inventory: &Inventory) -> impl Iterator<Item = &Node> {
    (inventory.list_active_nodes()).filter(|node| node.enrolment.is_none())
}

/// Whether [`add_unlisted_nodes`] will add a node to the results of a coordinator with `other`.
pub(super) fn has_unlisted_nodes(inventory: &Inventory, other: &Inventory) -> bool {
    list_expected_nodes(inventory).any(|node| other.find_node(&node.name).is_none())
}

/// Gives what such a coordinator sends the marks of a missing node. No match is certain, since a pattern may have an absence.
pub(super) fn mark_message(message: &mut ToClient) {
    match message {
        ToClient::Records(records) => {
            for record in records {
                if let Record::Row(row) = record {
                    row.is_partial = true;
                }
            }
        }
        ToClient::Timelines(page) => {
            (page.is_whole, page.matcher.has_gaps) = (false, true);
            page.deleted_times.clear();
            (page.winners.iter_mut()).for_each(|winner| winner.verdict = Verdict::Possible);
        }
        ToClient::Summary { summary, .. } if summary.coverage.timeline_window.is_some() => {
            (summary.count.certain, summary.count.possible) = (0, summary.count.total);
        }
        _ => {}
    }
}

/// Adds the active nodes of the client's `inventory` that `summary` does not list as missing. There are such nodes
/// only if the coordinator's inventory conflicts with the client's.
pub(super) fn add_unlisted_nodes(summary: &mut Summary, inventory: &Inventory) {
    let nodes = summary.coverage.nodes.iter().zip(&inventory.nodes);
    if nodes
        .filter(|(left, right)| left.node == right.name)
        .count()
        == inventory.nodes.len()
    {
        return;
    }
    let notice = "the client's inventory conflicts with the coordinator's, since they come from different copies of \
        the operator's directory; run `insitu node pull`";
    add_missing_nodes(summary, list_expected_nodes(inventory), notice);
}

/// For the summaries of a coordinator that has asked for the client's `inventory`. It lists the pools' nodes unless it
/// cannot read a roster, and then no registrar vouches for its list.
pub(super) fn add_unlisted_pool_nodes(records: &mut [Record], inventory: &Inventory) {
    for record in records {
        if let Record::Summary(summary) = record
            && summary.status != Status::Refused
        {
            let nodes = (inventory.list_active_nodes()).filter(|node| node.enrolment.is_some());
            let notice = "the coordinator has not adopted the client's list of the pools' nodes; release 0.3.0 cannot";
            if add_missing_nodes(summary, nodes, notice)
                && summary.coverage.timeline_window.is_some()
            {
                (summary.count.certain, summary.count.possible) = (0, summary.count.total);
            }
        }
    }
}

/// Returns whether `summary` has lacked any of `nodes`. It then gets `notice`.
fn add_missing_nodes<'a>(
    summary: &mut Summary,
    nodes: impl Iterator<Item = &'a Node>,
    notice: &str,
) -> bool {
    let coverage = &mut summary.coverage;
    let listed: HashSet<String> = coverage.nodes.iter().map(|it| it.node.clone()).collect();
    for node in nodes.filter(|node| !listed.contains(&node.name)) {
        let gap = Gap {
            window: coverage.window,
            reason: GapReason::Inventory,
            path: None,
            round: None,
            detail: None,
        };
        coverage.nodes.push(NodeCoverage {
            node: node.name.clone(),
            status: NodeStatus::Missing,
            reason: Some(gap.reason),
            ranges: Vec::new(),
            gaps: vec![gap],
            services: Vec::new(),
            assumed: Vec::new(),
            deleted: Vec::new(),
            last_seen: None,
        });
    }
    let has_added = coverage.nodes.len() > listed.len();
    if has_added {
        summary.status = summary.status.max(Status::Partial);
        summary.count.exact = false;
        summary.notices.push(notice.into());
    }
    has_added
}
