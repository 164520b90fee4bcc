//! Tracks how far an inventory has spread, so that a new or moved node reports `ready` only once every
//! coordinator knows it.

use super::Membership;
use insitu_protocol::runtime::run_until;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// How long a node waits for silent peers before it calls its inventory spread.
const SPREAD_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Spreading {
    serial: u64,
    started: Option<Instant>,
    /// The peers that may lack inventory `serial`.
    uninformed_peers: BTreeSet<String>,
    /// Only while this node joins: the peers whose own peers may lack the inventory.
    forwarding_peers: BTreeSet<String>,
    /// The nodes that this one pings under inventory `serial`.
    peers: BTreeSet<String>,
    /// The peers that are still finding out whether this node's address leads to this process.
    verifying_peers: BTreeSet<String>,
}

impl Spreading {
    /// Whether every peer that answers has inventory `serial`.
    pub fn is_spread(&self, serial: u64) -> bool {
        let is_overdue = |started: Instant| started.elapsed() >= SPREAD_TIMEOUT;
        self.serial == serial
            && (self.uninformed_peers.is_empty() || self.started.is_some_and(is_overdue))
    }

    pub fn is_peer(&self, node: &str) -> bool {
        self.peers.contains(node)
    }

    pub fn set_verifying(&mut self, peer: &str, is_verifying: bool) {
        if is_verifying {
            self.verifying_peers.insert(peer.into());
        } else {
            self.verifying_peers.remove(peer);
        }
    }

    pub fn is_forwarding(&self, peer: &str) -> bool {
        self.forwarding_peers.contains(peer)
    }
}

impl Membership {
    /// Call before pinging `peers` under the new inventory `serial`. With `has_other_nodes`, some nodes are not
    /// peers, and get the inventory in a second hop.
    pub fn start_spreading(&self, serial: u64, peers: BTreeSet<String>, has_other_nodes: bool) {
        // No node can have an older inventory than the first.
        let awaits_second_hop = has_other_nodes && serial > 1 && !self.status.joined.is_cancelled();
        self.state.lock().spreading = Spreading {
            serial,
            started: Some(Instant::now()),
            forwarding_peers: match awaits_second_hop {
                true => peers.clone(),
                false => BTreeSet::new(),
            },
            uninformed_peers: peers.clone(),
            peers,
            verifying_peers: BTreeSet::new(),
        };
        self.spreading_changed.notify_one();
    }

    /// Records that `peer` has or cannot get inventory `serial`, and with `is_forwarded` the same of its peers.
    pub fn confirm_peer(&self, peer: &str, serial: u64, is_forwarded: bool) {
        let spreading = &mut self.state.lock().spreading;
        if spreading.serial <= serial {
            spreading.uninformed_peers.remove(peer);
            if is_forwarded {
                spreading.forwarding_peers.remove(peer);
            }
            self.spreading_changed.notify_one();
        }
    }

    /// Returns once the nodes that answer have this node's inventory and know of any second process under its name, or after a timeout for each hop.
    pub async fn wait_until_spread(&self) {
        let wait_for = async |is_done: fn(&Spreading) -> bool| {
            while !is_done(&self.state.lock().spreading) {
                self.spreading_changed.notified().await;
            }
        };
        let first_hop = wait_for(|it| it.started.is_some() && it.uninformed_peers.is_empty());
        run_until(first_hop, sleep(SPREAD_TIMEOUT)).await;
        if self.has_reached_a_peer() {
            self.status.synchronized.cancel();
        }
        let second_hop = wait_for(|it| {
            it.forwarding_peers.is_subset(&it.uninformed_peers) && it.verifying_peers.is_empty()
        });
        run_until(second_hop, sleep(SPREAD_TIMEOUT)).await;
        self.state.lock().spreading.forwarding_peers.clear();
    }

    /// Whether any node has answered a ping that left at `time` or later.
    pub fn has_pong_since(&self, time: Instant) -> bool {
        self.state
            .lock()
            .pongs
            .values()
            .any(|pong| pong.sent >= time)
    }

    /// Whether any node has answered a ping.
    pub fn has_reached_a_peer(&self) -> bool {
        !self.state.lock().pongs.is_empty()
    }
}
