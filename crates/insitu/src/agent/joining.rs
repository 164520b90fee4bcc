//! The start of an agent that has no stored inventory.

use anyhow::bail;
use futures::{StreamExt, stream};
use insitu_cluster::{AgentStatus, UNCONFIRMED_INVENTORY_MESSAGE};
use insitu_trust::{Node, TrustStore, Verifier};
use std::future::ready;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

const POLL_PERIOD: Duration = Duration::from_millis(20);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const ADMISSION_WARNING_DELAY: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_CONNECTIONS: usize = 64;

/// Stores the inventory as soon as it is confirmed, so that the agent's next start needs no other node.
pub async fn store_confirmed_inventory(trust: Arc<TrustStore>) {
    while !trust.is_inventory_confirmed() {
        sleep(POLL_PERIOD).await;
    }
    // The periodic reload tries again, and logs the error.
    tokio::task::spawn_blocking(move || trust.store_inventory().ok());
}

/// Returns once every later `complete` result lists this node. The error is the registrars' refusal.
pub async fn wait_until_ready(status: &AgentStatus, trust: &TrustStore) -> anyhow::Result<()> {
    status.joined.cancelled().await;
    if timeout(ADMISSION_WARNING_DELAY, status.admitted.cancelled())
        .await
        .is_err()
    {
        tracing::warn!("the agent is not ready: it waits for a majority of the registrars");
        status.admitted.cancelled().await;
    }
    if let Some(cause) = status.refusal.get() {
        bail!("the registrars refuse this node: {cause}");
    }
    wait_for_network(trust).await;
    Ok(())
}

/// Returns unless a running fleet may lack this node: it is not in the first inventory, and reaches neither a node with stored state nor the
/// host of the oldest node nor most hosts, since a few others may be as new as this one. The oldest node itself needs any other host.
/// A host that refuses the connection runs no agent, as when a fleet starts for the first time.
/// For a node that [`Node::is_pending`], a fleet is known to run, so only a node with a confirmed inventory counts.
async fn wait_for_network(trust: &TrustStore) {
    let own_name = trust.get_credential().identity.name.clone();
    let reaches_host =
        async |node: &Node| match timeout(CONNECT_TIMEOUT, TcpStream::connect(&node.address)).await
        {
            Ok(Err(error)) => error.kind() == ErrorKind::ConnectionRefused,
            result => result.is_ok(),
        };
    let mut has_warned = false;
    while !trust.is_inventory_confirmed() {
        let inventory = trust.get_inventory();
        let nodes = Vec::from_iter(inventory.list_active_nodes());
        let others = (nodes.iter().enumerate()).filter(|(_, node)| node.name != own_name);
        let probes = stream::iter(others)
            .map(async |(index, node)| reaches_host(node).await.then_some(index))
            .buffer_unordered(MAX_CONCURRENT_CONNECTIONS);
        let mut host_count = 1;
        let reaches_fleet = probes.filter_map(ready).any(|index| {
            host_count += 1;
            ready(index == 0 || nodes[0].name == own_name || 2 * host_count > nodes.len())
        });
        let is_pending = (inventory.find_node(&own_name)).is_some_and(|node| node.is_pending);
        if inventory.serial <= 1 || (!is_pending && reaches_fleet.await) {
            trust.trust_unconfirmed_peers();
            if !trust.is_inventory_confirmed() {
                tracing::warn!("{UNCONFIRMED_INVENTORY_MESSAGE}");
            }
            return;
        }
        if !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(
                "the agent is not ready: it reaches no node that has joined the fleet, so queries do not include it; \
                 check the network, start an earlier node, or run `insitu node publish`"
            );
        }
        sleep(CONNECT_TIMEOUT).await;
    }
}
