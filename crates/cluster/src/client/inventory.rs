//! The client's inventory, and its exchange with a coordinator: whichever has the older one gets the other's.

use crate::agent::Agent;
use crate::membership::InventoryVersion;
use crate::protocol::{FromClient, ToClient, Wire, WireError};
use futures::future::BoxFuture;
use insitu_model::coverage::{Gap, GapReason, NodeCoverage, NodeStatus};
use insitu_model::record::{Status, Summary};
use insitu_transport::MAX_INVENTORY_BYTES;
use insitu_trust::Inventory;
use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;

const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);

/// A client's copy of the inventory, which coordinators keep up to date.
pub trait ClientInventory: Send + Sync {
    fn get_inventory(&self) -> Arc<Inventory>;

    /// The current inventory with its signature.
    fn export_inventory(&self) -> Vec<u8>;

    /// Adopts and stores a coordinator's inventory if its signature is valid and its serial number is higher.
    fn import_inventory(&self, signed_inventory: &[u8]);

    /// Fetches the inventory from nodes that the client does not use as coordinators, since all of those have
    /// failed, and may have been moved or retired.
    fn refresh_inventory(&self) -> BoxFuture<'_, ()>;

    /// The name and address of each node of `inventory` that the client may use.
    fn list_coordinators(&self, inventory: &Inventory) -> Vec<(String, String)>;

    /// What every summary should say about the client's own files, such as a credential that expires soon.
    fn list_notices(&self) -> Vec<String>;

    /// See [`super::Client::list_default_links`].
    fn list_default_links(&self) -> Vec<String> {
        Vec::new()
    }
}

/// The coordinator's half of the exchange, before it starts the query of a client with `client_version`. Returns
/// whether the client has interrupted the query meanwhile. On an error the query must not start.
pub(crate) async fn synchronize_inventory(
    agent: &Agent,
    wire: &mut Wire,
    client_version: InventoryVersion,
) -> Result<bool, WireError> {
    let serial = agent.verifier.get_inventory().serial;
    let mut is_interrupted = false;
    if client_version.serial < serial {
        let message = ToClient::Inventory(agent.verifier.export_inventory().into());
        let send = timeout(TRANSFER_TIMEOUT, wire.writer.send(&message));
        send.await.map_err(|_| WireError::Closed)??;
    } else if client_version.serial > serial {
        wire.writer.send(&ToClient::NeedInventory).await?;
        let usual_limit = wire.reader.max_message_bytes;
        wire.reader.max_message_bytes = MAX_INVENTORY_BYTES;
        let receive = async {
            loop {
                match wire.reader.receive().await? {
                    FromClient::Inventory(signed) => return Ok::<_, WireError>(signed),
                    FromClient::Interrupt => is_interrupted = true,
                    FromClient::Poll => wire.writer.send(&ToClient::Heartbeat).await?,
                }
            }
        };
        let signed_inventory = timeout(TRANSFER_TIMEOUT, receive).await;
        agent
            .membership
            .import_inventory(&signed_inventory.map_err(|_| WireError::Closed)??);
        wire.reader.max_message_bytes = usual_limit;
    }
    if agent.membership.is_replaced() {
        let cause = "the node has moved to another address; if this is its machine, install its new files and restart its agent";
        wire.writer.send(&ToClient::Error(cause.into())).await?;
        return Err(WireError::Closed);
    }
    Ok(is_interrupted)
}

/// Adds the active nodes of the client's `inventory` that `summary` does not list as missing. There are such nodes
/// only if the coordinator's inventory conflicts with the client's.
pub(super) fn add_unlisted_nodes(summary: &mut Summary, inventory: &Inventory) {
    let coverage = &mut summary.coverage;
    let nodes = coverage.nodes.iter().zip(&inventory.nodes);
    if nodes
        .filter(|(left, right)| left.node == right.name)
        .count()
        == inventory.nodes.len()
    {
        return;
    }
    let listed: HashSet<String> = coverage.nodes.iter().map(|it| it.node.clone()).collect();
    for node in inventory.list_active_nodes() {
        if listed.contains(&node.name) {
            continue;
        }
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
            last_seen: None,
        });
    }
    if coverage.nodes.len() > listed.len() {
        summary.status = summary.status.max(Status::Partial);
        summary.count.exact = false;
        summary.notices.push(
            "the client's inventory conflicts with the coordinator's, since they come from different copies of \
             the operator's directory; run `insitu node pull`"
                .into(),
        );
    }
}
