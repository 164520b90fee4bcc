//! What one agent knows of the fleet's members: the inventory, and what its peers report with their pings.
//!
//! Every ping and every pong carries a [`insitu_protocol::Gossip`]. Any two nodes have a common peer, so two hops are enough to
//! spread an inventory or to compare two nodes, and queries carry none of this.

mod clocks;
mod gossip;
mod notices;
mod spreading;
mod status;

pub(crate) use gossip::Exchange;
pub use status::AgentStatus;

use crate::registry::RegistryState;
use crate::resources::find_node;
use bytes::Bytes;
use clocks::PeerClocks;
use insitu_model::store::LogStore;
use insitu_protocol::InventoryVersion;
use insitu_protocol::runtime::{JobKind, Runtime, run_blocking};
use insitu_query::Micros;
use insitu_trust::{Inventory, SignedInventory, TrustStore, Verifier, is_roster_serial};
use notices::Finding;
use parking_lot::Mutex;
use spreading::Spreading;
use status::{REPORT_VALIDITY, is_recent};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tokio::sync::Notify;
use tokio::time::Instant;

pub(crate) struct Membership {
    node: String,
    /// This node's address in the inventory that is installed on this machine.
    installed_address: Option<String>,
    /// Random for each process.
    pub instance_id: u64,
    /// The configured bound on the difference between two clocks.
    clock_skew: Micros,
    runtime: Arc<dyn Runtime>,
    verifier: Arc<dyn Verifier>,
    status: Arc<AgentStatus>,
    /// The last inventory whose version was computed.
    hashed_inventory: Mutex<(Arc<Inventory>, InventoryVersion)>,
    /// Notified when a peer or a client has brought a newer inventory.
    pub inventory_changed: Arc<Notify>,
    pub registry: RegistryState,
    state: Mutex<State>,
    /// Notified when `State::spreading` has advanced.
    spreading_changed: Notify,
}

#[derive(Default)]
struct State {
    spreading: Spreading,
    clocks: PeerClocks,
    /// The last pong of each peer.
    pongs: BTreeMap<String, PongRecord>,
    /// For each node that a peer has reported as silent: when it was last seen, and when that was reported.
    silent_nodes: BTreeMap<String, (Micros, Instant)>,
    /// When each was last confirmed.
    findings: BTreeMap<Finding, Instant>,
    /// The path of each of this node's streams, by its identity.
    own_streams: Arc<BTreeMap<u64, String>>,
    /// The identity of each stream of each peer with an open ping channel, that peer, and the channel's number.
    peer_streams: BTreeSet<(u64, Arc<str>, u64)>,
    channel_count: u64,
}

struct PongRecord {
    /// Where its ping went.
    address: String,
    instance_id: u64,
    /// When its ping was sent.
    sent: Instant,
    /// When another process than `instance_id` last sent a ping in the peer's name.
    last_clone_ping: Option<Instant>,
    /// Its ping told the peer of that process.
    has_clone_report: bool,
}

fn import_inventory(verifier: &dyn Verifier, changed: &Notify, signed_inventory: &[u8]) {
    match verifier.import_inventory(signed_inventory) {
        Ok(()) => changed.notify_one(),
        Err(error) => tracing::warn!(%error, "cannot adopt an inventory"),
    }
}

impl Membership {
    pub fn new(
        node: String,
        clock_skew: Micros,
        runtime: Arc<dyn Runtime>,
        verifier: Arc<dyn Verifier>,
        status: Arc<AgentStatus>,
    ) -> Membership {
        Membership {
            installed_address: verifier
                .get_installed_inventory()
                .find_node(&node)
                .map(|node| node.address.clone()),
            node,
            instance_id: runtime.get_random(),
            clock_skew,
            runtime,
            verifier,
            status,
            hashed_inventory: Mutex::default(),
            inventory_changed: Arc::default(),
            registry: RegistryState::default(),
            state: Mutex::default(),
            spreading_changed: Notify::new(),
        }
    }

    /// How far this node's clock is at least ahead of those of most peers.
    pub fn get_clock_offset(&self) -> Micros {
        self.state.lock().clocks.get_offset(self.runtime.get_time())
    }

    /// The current inventory and its version.
    pub fn get_inventory(&self) -> (Arc<Inventory>, InventoryVersion) {
        let inventory = self.verifier.get_inventory();
        // A roster has its hash, and holding on to one would make the next change copy it.
        if inventory.roster_hash.is_some() {
            let version = InventoryVersion::new(&inventory);
            return (inventory, version);
        }
        let mut hashed = self.hashed_inventory.lock();
        if !Arc::ptr_eq(&hashed.0, &inventory) {
            *hashed = (inventory.clone(), InventoryVersion::new(&inventory));
        }
        hashed.clone()
    }

    /// The inventory for a query of `version`: that one, or a newer one. `None` if this node has an older or a
    /// conflicting one, or if its index was not yet its own in `version`.
    pub fn pin_inventory(&self, version: InventoryVersion) -> Option<Arc<Inventory>> {
        let (inventory, own_version) = self.get_inventory();
        let had_index = || {
            let (Some(registry), Some(index)) =
                (&inventory.registry, find_node(&inventory, &self.node))
            else {
                return true;
            };
            match is_roster_serial(version.serial) {
                true => inventory.nodes[index as usize].admission_serial <= version.serial,
                false => !is_roster_serial(own_version.serial) || index < registry.founder_count,
            }
        };
        (own_version == version || own_version.serial > version.serial && had_index())
            .then_some(inventory)
    }

    /// Whether this node's address may now lead to another machine. This agent must not coordinate then, since it
    /// would answer for the node from its own logs.
    pub fn is_replaced(&self) -> bool {
        self.has_moved() || self.status.is_clone()
    }

    fn has_moved(&self) -> bool {
        let inventory = self.verifier.get_inventory();
        let address = inventory.find_node(&self.node).map(|node| &node.address);
        let is_moved_in = |charter: Arc<SignedInventory>| {
            (charter.inventory.find_node(&self.node))
                .is_some_and(|node| Some(&node.address) != address)
        };
        address != self.installed_address.as_ref()
            || (self
                .verifier
                .get_store()
                .and_then(TrustStore::find_pending_charter))
            .is_some_and(is_moved_in)
    }

    /// The opposite of [`insitu_trust::TrustStore::has_caught_up`], in a fleet with registrars.
    pub fn is_catching_up(&self) -> bool {
        (self.verifier.get_store())
            .is_some_and(|store| !store.has_caught_up() && store.get_inventory().registry.is_some())
    }

    pub fn is_retired(&self) -> bool {
        let inventory = self.verifier.get_inventory();
        (inventory.find_node(&self.node)).is_some_and(|node| node.retired.is_some())
    }

    /// Whether the roster has no entry for this node.
    pub fn is_unlisted(&self) -> bool {
        let inventory = self.verifier.get_inventory();
        (inventory.find_node(&self.node)).is_none_or(|node| node.is_expected())
    }

    /// Like [`Membership::import_inventory`], but off the network threads.
    pub fn import_update(&self, update: Bytes) -> impl Future<Output = ()> + use<> {
        let (verifier, changed) = (self.verifier.clone(), self.inventory_changed.clone());
        let import = move || import_inventory(&*verifier, &changed, &update);
        let job = run_blocking(&*self.runtime, JobKind::Compute, import);
        async { job.await.unwrap_or_default() }
    }

    /// Forgets what the nodes that are not in `peers` have answered, since the names of a pool's nodes do not return.
    pub fn forget_other_nodes(&self, peers: &BTreeSet<String>) {
        let mut state = self.state.lock();
        state.pongs.retain(|node, _| peers.contains(node));
        state.silent_nodes.retain(|_, (_, time)| is_recent(*time));
    }

    /// Adopts `signed_inventory` if it supersedes the current one.
    pub fn import_inventory(&self, signed_inventory: &[u8]) {
        import_inventory(&*self.verifier, &self.inventory_changed, signed_inventory);
    }

    /// When `node` last answered a ping of this node or of a peer, on this node's clock. `None` if that is
    /// unknown, as it is for up to two ping periods after a node that is not a peer has failed.
    pub fn get_last_seen(&self, node: &str) -> Option<Micros> {
        let state = self.state.lock();
        let direct = state.pongs.get(node).map(|pong| self.to_time(pong.sent));
        let report = state.silent_nodes.get(node);
        let reported = report.filter(|(_, reported)| is_recent(*reported));
        direct.max(reported.map(|(last_seen, _)| *last_seen))
    }

    /// Lists the streams of `store` for the next pings, and returns whether they have changed.
    pub async fn update_streams(&self, store: Arc<dyn LogStore>) -> bool {
        let list = move || BTreeMap::from_iter(store.list_stream_identities());
        let kind = JobKind::Store(Arc::default());
        let Ok(streams) = run_blocking(&*self.runtime, kind, list).await else {
            return false;
        };
        let mut state = self.state.lock();
        let is_changed = *state.own_streams != streams;
        if is_changed {
            state.own_streams = Arc::new(streams);
        }
        is_changed
    }

    fn to_time(&self, instant: Instant) -> Micros {
        self.runtime.get_time() - insitu_protocol::runtime::to_micros(instant.elapsed())
    }
}
