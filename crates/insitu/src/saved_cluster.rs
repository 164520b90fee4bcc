//! `--from FILE`: a cluster within this process, with one agent for each node of a saved result.

mod content;
mod network;

pub use content::read_results;

use anyhow::Context;
use content::SavedContent;
use insitu_client::Client;
use insitu_cluster::{AgentConfig, Limits, run_embedded_agent};
use insitu_memory::MemoryPool;
use insitu_query::Micros;
use insitu_storage::SavedStore;
use insitu_transport::Peer;
use insitu_trust::{Inventory, Node, Signer, TrustError, VerifiedRequest, Verifier};
use network::MemoryNetwork;
use std::path::Path;
use std::sync::Arc;
use tokio::sync::{mpsc, watch};

const USER: &str = "(saved result)";
const QUERY_MEMORY_BYTES: u64 = 2 << 30;
/// No agent can fail alone, so only a suspended process reaches it.
const STALL_TIMEOUT_MS: u64 = 600_000;
const QUEUED_CHANNEL_COUNT: usize = 1 << 16;

/// No message leaves the process, so nothing is signed.
struct LocalTrust(Arc<Inventory>);

/// Reads the file at `path`, or stdin for `-`, and starts the agents as tasks of the current runtime.
pub fn start_cluster(path: &Path) -> anyhow::Result<Client> {
    let content =
        SavedContent::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let create_node = |name: &String| Node {
        name: name.clone(),
        address: name.clone(),
        ..Node::default()
    };
    let inventory = Arc::new(Inventory {
        serial: 1,
        fingerprint_seed: rand::random(),
        nodes: content.nodes.keys().map(create_node).collect(),
        ..Inventory::default()
    });
    let trust = Arc::new(LocalTrust(inventory.clone()));
    let (senders, receivers): (Vec<_>, Vec<_>) = (content.nodes.keys())
        .map(|_| mpsc::channel(QUEUED_CHANNEL_COUNT))
        .unzip();
    let listeners = Arc::new(content.nodes.keys().cloned().zip(senders).collect());
    let connect_as = |peer| {
        Arc::new(MemoryNetwork {
            peer,
            listeners: Arc::clone(&listeners),
        })
    };
    let limits = watch::Sender::new(Limits {
        query_memory_bytes: QUERY_MEMORY_BYTES,
        stall_timeout_ms: STALL_TIMEOUT_MS,
        send_bytes_per_second: None,
        ..Limits::default()
    });
    for ((name, node), incoming) in content.nodes.into_iter().zip(receivers) {
        let config = AgentConfig {
            node: name.clone(),
            clock_skew: content.clocks.skew,
            simulated_clock_offset: 0,
            shares_writer_clock: false,
            feature_level: insitu_protocol::FEATURE_LEVEL,
            state_directory: None,
            limits: limits.subscribe(),
            memory: MemoryPool::new(QUERY_MEMORY_BYTES),
            metrics: Arc::default(),
            status: Arc::default(),
            kubernetes: None,
        };
        let store = Arc::new(SavedStore::new(node, inventory.fingerprint_seed));
        let network = connect_as(Peer::Node(name));
        tokio::spawn(run_embedded_agent(
            config,
            store,
            trust.clone(),
            network,
            incoming,
        ));
    }
    let reference = (inventory.nodes.iter()).find(|node| node.name == content.clocks.reference);
    let coordinator = &reference.unwrap_or(&inventory.nodes[0]).name;
    let coordinators = vec![(coordinator.clone(), coordinator.clone())];
    let client = Client::new(connect_as(Peer::User(USER.into())), trust, coordinators);
    Ok(client.with_saved_scope(content.scope))
}

impl Signer for LocalTrust {
    fn sign_request(&self, payload: &[u8], _expiry: Micros) -> Vec<u8> {
        payload.to_vec()
    }
}

impl Verifier for LocalTrust {
    fn get_inventory(&self) -> Arc<Inventory> {
        self.0.clone()
    }

    fn export_inventory(&self) -> Vec<u8> {
        Vec::new()
    }

    fn import_inventory(&self, _signed_inventory: &[u8]) -> Result<(), TrustError> {
        Err(TrustError("the nodes of a saved result are fixed".into()))
    }

    fn verify_request(
        &self,
        signed_request: &[u8],
        now: Micros,
    ) -> Result<VerifiedRequest, TrustError> {
        Ok(VerifiedRequest {
            user: USER.into(),
            delegated: None,
            groups: None,
            expiry: now + insitu_query::time::MINUTE,
            payload: signed_request.to_vec(),
        })
    }

    fn get_certificate_expiry(&self) -> Micros {
        insitu_query::time::get_current_time() + 365 * insitu_query::time::DAY
    }
}
