//! Fetches the inventories of some running agents.

use futures::StreamExt;
use insitu_transport::{TlsNetwork, TransportError};
use insitu_trust::{Credential, Node, SignedInventory};
use rand::seq::SliceRandom;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// An inventory reaches all running agents within a second, so a sample of them shows what the fleet has.
const SAMPLE_NODE_COUNT: usize = 16;
const MAX_CONCURRENT_FETCHES: usize = 64;
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the rest of a sample may take after its first answer.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct InventorySample {
    /// With their nodes' names, by name.
    pub inventories: Vec<(String, SignedInventory)>,
    /// The contacted nodes that have another version of the exchange, which are those of 0.2.0 and earlier.
    pub incompatible_nodes: BTreeSet<String>,
}

/// Fetches the inventories of a random sample of `nodes`.
pub async fn sample_inventories(
    credential: &Credential,
    nodes: Vec<&Node>,
) -> Result<InventorySample, TransportError> {
    let network = &TlsNetwork::for_user(credential.clone())?;
    let fetch = async |node: &Node| {
        let result = network
            .exchange_inventory(&node.name, &node.address, None)
            .await;
        (node.name.clone(), result)
    };
    let mut fetches = Vec::from_iter(nodes.into_iter().map(fetch));
    fetches.shuffle(&mut rand::rng());
    let mut answers = futures::stream::iter(fetches).buffer_unordered(MAX_CONCURRENT_FETCHES);
    let mut sample = InventorySample::default();
    let mut deadline = Instant::now() + FIRST_ANSWER_TIMEOUT;
    while sample.inventories.len() < SAMPLE_NODE_COUNT
        && let Ok(Some((name, result))) = timeout_at(deadline, answers.next()).await
    {
        match result {
            Ok(inventory) => {
                deadline = deadline.min(Instant::now() + SAMPLE_TIMEOUT);
                sample.inventories.push((name, inventory));
            }
            Err(TransportError::Version) => _ = sample.incompatible_nodes.insert(name),
            Err(_) => {}
        }
    }
    sample
        .inventories
        .sort_by(|left, right| left.0.cmp(&right.0));
    Ok(sample)
}
