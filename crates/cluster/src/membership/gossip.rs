//! Builds and applies the [`Gossip`] of each ping and pong.

use super::notices::Finding;
use super::{Membership, PongRecord, State, is_recent};
use bytes::Bytes;
use insitu_protocol::runtime::to_micros;
use insitu_protocol::{Gossip, InventoryVersion};
use insitu_query::Micros;
use insitu_trust::{
    FIRST_ROSTER_SERIAL, Inventory, Node, SignedInventory, count_majority, is_roster_serial,
};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// A peer without a pong for this long, which exceeds the ping period, is reported as silent.
const MIN_REPORTED_SILENCE: Duration = Duration::from_secs(17);
const MAX_SHARED_STREAMS: usize = 4;
/// How soon a joining node asks a peer again whether that has informed its own peers.
const FORWARDING_POLL_PERIOD: Duration = Duration::from_millis(50);
/// How often in a row a node asks again whether a peer has found it at its address.
const MAX_VERIFICATION_POLLS: u32 = 20;

/// One end of a ping channel. The caller uses `build_ping` and `accept_pong`, and the callee `answer_ping`.
pub(crate) struct Exchange<'a> {
    membership: &'a Membership,
    peer: Arc<str>,
    channel_number: u64,
    opened: Instant,
    peer_version: Option<InventoryVersion>,
    /// Of the last inventories that crossed this channel.
    sent_version: Option<InventoryVersion>,
    received_version: Option<InventoryVersion>,
    peer_accepts_patches: bool,
    /// Of the last patch. A peer that still lacks that inventory gets all of it.
    patched_version: Option<InventoryVersion>,
    /// The highest that the peer has reported or was sent.
    peer_charter_serial: Option<u64>,
    sent_streams: Arc<BTreeMap<u64, String>>,
    received_streams: Vec<u64>,
    /// The consecutive pings that came while the peer's address led to another process.
    foreign_ping_count: u32,
    /// The last ping had [`Gossip::is_cloned`].
    has_sent_clone_report: bool,
    /// The consecutive pongs with [`Gossip::is_unverified`].
    unverified_pong_count: u32,
}

impl<'a> Exchange<'a> {
    pub fn new(membership: &'a Membership, peer: &str) -> Exchange<'a> {
        let mut state = membership.state.lock();
        state.channel_count += 1;
        Exchange {
            membership,
            peer: peer.into(),
            channel_number: state.channel_count,
            opened: Instant::now(),
            peer_version: None,
            sent_version: None,
            received_version: None,
            peer_accepts_patches: false,
            patched_version: None,
            peer_charter_serial: None,
            sent_streams: Arc::default(),
            received_streams: Vec::new(),
            foreign_ping_count: 0,
            has_sent_clone_report: false,
            unverified_pong_count: 0,
        }
    }

    pub fn build_ping(&mut self) -> Gossip {
        let gossip = self.build_gossip();
        let state = self.membership.state.lock();
        let sent_streams = std::mem::replace(&mut self.sent_streams, state.own_streams.clone());
        // A peer that has moved is no clone of the process at its earlier address.
        let inventory = self.membership.verifier.get_inventory();
        let pong = (state.pongs.get(&*self.peer)).filter(|pong| {
            pong.last_clone_ping.is_some()
                && (inventory.find_node(&self.peer)).is_none_or(|node| node.address == pong.address)
        });
        self.has_sent_clone_report =
            pong.is_some_and(|pong| pong.last_clone_ping.is_some_and(is_recent));
        Gossip {
            is_cloned: self.has_sent_clone_report,
            has_moved: self.membership.has_moved(),
            streams: (sent_streams != state.own_streams)
                .then(|| state.own_streams.keys().copied().collect()),
            ..gossip
        }
    }

    /// Takes in the answer to the ping that left for `address` at `sent`. Returns the delay until the next ping, if the peer
    /// needs one before the ping period has passed.
    pub fn accept_pong(
        &mut self,
        pong: Gossip,
        address: &str,
        sent: Instant,
        peer_time: Micros,
    ) -> Option<Duration> {
        self.accept_inventory(&pong);
        let membership = self.membership;
        if pong.is_cloned {
            membership.report_clone(&self.peer);
        }
        let (_, version) = membership.get_inventory();
        let now = membership.runtime.get_time();
        let mut state = membership.state.lock();
        state.clocks.add_sample(&self.peer, sent, peer_time);
        let previous = state.pongs.remove(&*self.peer);
        let previous = previous.filter(|record| record.instance_id == pong.instance_id);
        let record = PongRecord {
            address: address.into(),
            instance_id: pong.instance_id,
            sent,
            last_clone_ping: previous.and_then(|record| record.last_clone_ping),
            has_clone_report: self.has_sent_clone_report,
        };
        state.pongs.insert(self.peer.to_string(), record);
        for (node, silence) in pong.silent_nodes {
            let last_seen = now.saturating_sub(silence);
            let entry = state.silent_nodes.entry(node);
            let known = entry.or_insert((last_seen, Instant::now()));
            *known = (known.0.max(last_seen), Instant::now());
        }
        for (identity, node) in pong.shared_streams {
            if let Some(path) = self.sent_streams.get(&identity).cloned() {
                state.add_finding(Finding::SharedStream { path, node });
            }
        }
        self.unverified_pong_count = match pong.is_unverified {
            true => self.unverified_pong_count.saturating_add(1),
            false => 0,
        };
        let is_verifying = (1..=MAX_VERIFICATION_POLLS).contains(&self.unverified_pong_count);
        state.spreading.set_verifying(&self.peer, is_verifying);
        if self.needs_inventory(version)
            || self.find_missing_charter().is_some()
            || self.sent_streams != state.own_streams
        {
            return Some(Duration::ZERO);
        }
        let is_forwarding = state.spreading.is_forwarding(&self.peer) && !pong.is_spread;
        drop(state);
        membership.confirm_peer(&self.peer, version.serial, !is_forwarding);
        (is_forwarding || is_verifying).then_some(FORWARDING_POLL_PERIOD)
    }

    /// Returns the pong's gossip, and whether this node should ping the peer's address now.
    pub fn answer_ping(&mut self, ping: Gossip) -> (Gossip, bool) {
        self.accept_inventory(&ping);
        let gossip = self.build_gossip();
        let (inventory, version) = self.membership.get_inventory();
        // A peer with a newer inventory may have moved.
        let entry = inventory
            .find_node(&self.peer)
            .filter(|_| ping.inventory.serial <= version.serial)
            .filter(|node| !self.may_have_moved(node, ping.charter_serial));
        let mut state = self.membership.state.lock();
        if ping.is_cloned {
            state.add_finding(Finding::Clone);
        }
        if let Some(streams) = ping.streams {
            self.replace_streams(&mut state, streams);
        }
        // The old machine of a moved node gets no announcement of its move.
        let lacks_charter = is_roster_serial(version.serial)
            && ping
                .charter_serial
                .is_some_and(|it| Some(it) < self.get_charter_serial());
        let was_cloned = self.is_clone_confirmed();
        self.check_instance(
            &mut state,
            (ping.instance_id, ping.has_moved || lacks_charter),
            entry.map(|node| &node.address),
        );
        let is_verified = state.pongs.get(&*self.peer).is_some_and(|pong| {
            pong.instance_id == ping.instance_id
                || self.is_clone_confirmed() && (pong.has_clone_report || ping.has_moved)
        });
        let silences = state.pongs.iter().filter_map(|(node, pong)| {
            let silence = pong.sent.elapsed();
            (silence >= MIN_REPORTED_SILENCE).then(|| (node.clone(), to_micros(silence)))
        });
        let gossip = Gossip {
            is_cloned: self.is_clone_confirmed(),
            is_unverified: entry.is_some() && !is_verified && state.spreading.is_peer(&self.peer),
            shared_streams: self.list_shared_streams(&state),
            silent_nodes: silences.collect(),
            is_spread: state.spreading.is_spread(gossip.inventory.serial),
            ..gossip
        };
        (gossip, self.is_clone_confirmed() && !was_cloned)
    }

    fn build_gossip(&mut self) -> Gossip {
        let (_, version) = self.membership.get_inventory();
        let inventory_patch = self.take_patch(version);
        let signed_inventory =
            (inventory_patch.is_none() && self.needs_inventory(version)).then(|| {
                self.sent_version = Some(version);
                let serial = self.peer_version.map_or(0, |version| version.serial);
                self.membership.verifier.export_update(serial).into()
            });
        let pending_charter = self.find_missing_charter().map(|charter| {
            self.peer_charter_serial = Some(charter.inventory.serial);
            Bytes::copy_from_slice(charter.as_bytes())
        });
        Gossip {
            charter_serial: self.get_charter_serial(),
            pending_charter,
            instance_id: self.membership.instance_id,
            inventory: version,
            signed_inventory,
            inventory_patch,
            accepts_patches: true,
            is_unconfirmed: !self.membership.verifier.is_inventory_confirmed(),
            is_catching_up: self.membership.is_catching_up(),
            ..Gossip::default()
        }
    }

    fn get_charter_serial(&self) -> Option<u64> {
        let store = self.membership.verifier.get_store()?;
        Some(store.get_charter().inventory.serial)
    }

    /// Whether a charter that the roster has yet to adopt may give the peer another address than that of its entry `node`.
    fn may_have_moved(&self, node: &Node, peer_charter_serial: Option<u64>) -> bool {
        let store = self.membership.verifier.get_store();
        let Some(store) = store.filter(|it| node.enrolment.is_none() && it.get_roster().is_some())
        else {
            return false;
        };
        let has_other_address = |charter: Arc<SignedInventory>| {
            (charter.inventory.find_node(&node.name)).is_some_and(|it| it.address != node.address)
        };
        peer_charter_serial > self.get_charter_serial()
            || store.find_pending_charter().is_some_and(has_other_address)
    }

    /// A charter that the peer lacks, and that no roster brings it. Its revocations must spread without the registrars.
    fn find_missing_charter(&self) -> Option<Arc<SignedInventory>> {
        let store = self.membership.verifier.get_store()?;
        let (charter, peer_serial) = (store.find_pending_charter()?, self.peer_charter_serial?);
        (peer_serial < charter.inventory.serial && store.get_roster().is_some()).then_some(charter)
    }

    fn take_patch(&mut self, version: InventoryVersion) -> Option<Bytes> {
        let is_due = self.peer_accepts_patches
            && self.patched_version != Some(version)
            && !is_roster_serial(version.serial)
            && self.needs_inventory(version);
        let store = self.membership.verifier.get_store().filter(|_| is_due)?;
        let patch = store.export_patch(self.peer_version?.serial)?;
        self.patched_version = Some(version);
        Some(patch.into())
    }

    /// A peer pulls a roster itself, from one node. It is only sent one if it may not know this node's address.
    fn needs_inventory(&self, version: InventoryVersion) -> bool {
        let lacks_this_node = |peer_serial| {
            let inventory = self.membership.verifier.get_inventory();
            let node = inventory.find_node(&self.membership.node);
            node.is_some_and(|it| it.admission_serial > FIRST_ROSTER_SERIAL.max(peer_serial))
        };
        self.peer_version
            .is_some_and(|InventoryVersion { serial, .. }| {
                serial < version.serial
                    && self.sent_version != Some(version)
                    && (!is_roster_serial(version.serial) || lacks_this_node(serial))
            })
    }

    /// Two inventories conflict if they have one serial number, or if the newer was sent and not adopted.
    fn accept_inventory(&mut self, gossip: &Gossip) {
        let serial = gossip.inventory.serial;
        self.peer_accepts_patches = gossip.accepts_patches;
        if let (Some(patch), Some(store)) = (
            &gossip.inventory_patch,
            self.membership.verifier.get_store(),
        ) && serial > self.membership.get_inventory().1.serial
            && store.import_patch(patch).is_ok()
        {
            self.membership.inventory_changed.notify_one();
        }
        match &gossip.signed_inventory {
            Some(update) if is_roster_serial(serial) => {
                drop(self.membership.import_update(update.clone()))
            }
            Some(signed_inventory) => {
                self.membership.import_inventory(signed_inventory);
                self.received_version = Some(gossip.inventory);
            }
            None if is_roster_serial(serial)
                && serial > self.membership.get_inventory().1.serial =>
            {
                self.membership
                    .registry
                    .pulls
                    .request_pull(&self.peer, serial);
            }
            None => {}
        }
        if let Some(charter) = &gossip.pending_charter {
            self.membership.import_inventory(charter);
        }
        self.peer_charter_serial = self.peer_charter_serial.max(gossip.charter_serial);
        let awaits_charter =
            gossip.pending_charter.is_none() && gossip.charter_serial > self.get_charter_serial();
        self.peer_version = Some(gossip.inventory);
        let (inventory, version) = self.membership.get_inventory();
        if gossip.inventory.serial <= version.serial && !awaits_charter {
            match gossip.is_unconfirmed {
                true => self.membership.verifier.add_unconfirmed_peer(),
                false => self.confirm_inventory(&inventory, gossip),
            }
        }
        let is_conflict = match gossip.inventory.serial.cmp(&version.serial) {
            std::cmp::Ordering::Less => {
                self.sent_version == Some(version) && !is_roster_serial(version.serial)
            }
            std::cmp::Ordering::Equal => gossip.inventory != version,
            std::cmp::Ordering::Greater => self.received_version == self.peer_version,
        };
        let finding = Finding::Conflict {
            node: self.peer.to_string(),
        };
        let mut state = self.membership.state.lock();
        if is_conflict {
            state.add_finding(finding);
        } else if gossip.inventory == version || inventory.find_node(&self.peer).is_some() {
            state.findings.remove(&finding);
        }
    }

    /// The peer has stored state, and no newer inventory than `inventory`. Each registrar stores a confirmed revocation,
    /// and a majority of them does not roll back at one time.
    fn confirm_inventory(&self, inventory: &Inventory, gossip: &Gossip) {
        let membership = self.membership;
        membership.verifier.confirm_inventory();
        let Some(store) = (membership.verifier.get_store()).filter(|it| !it.has_caught_up()) else {
            return;
        };
        let mut compared = membership.registry.compared_registrars.lock();
        if inventory.is_registrar(&self.peer) {
            compared.insert(self.peer.to_string());
        }
        let own_count = usize::from(inventory.is_registrar(&membership.node));
        let majority = count_majority(inventory.list_registrars().len());
        if !gossip.is_catching_up || compared.len() + own_count >= majority {
            store.mark_caught_up();
        }
    }

    /// Counts the ping as foreign if another process has answered at the peer's `address` since this channel opened.
    fn check_instance(
        &mut self,
        state: &mut State,
        (instance_id, has_moved): (u64, bool),
        address: Option<&String>,
    ) {
        let is_other = |pong: &&mut PongRecord| {
            pong.instance_id != instance_id
                && Some(&pong.address) == address
                && pong.sent >= self.opened
                && is_recent(pong.sent)
        };
        let Some(pong) = state.pongs.get_mut(&*self.peer).filter(is_other) else {
            self.foreign_ping_count = 0;
            return;
        };
        self.foreign_ping_count = self.foreign_ping_count.saturating_add(1);
        if self.is_clone_confirmed() && !has_moved {
            pong.last_clone_ping = Some(Instant::now());
        }
    }

    /// One foreign ping may be a delayed one of a process that has since been restarted.
    fn is_clone_confirmed(&self) -> bool {
        self.foreign_ping_count >= 2
    }

    fn replace_streams(&mut self, state: &mut State, streams: Vec<u64>) {
        let get_key = |&identity: &u64| (identity, self.peer.clone(), self.channel_number);
        for key in self.received_streams.iter().map(get_key) {
            state.peer_streams.remove(&key);
        }
        state.peer_streams.extend(streams.iter().map(get_key));
        self.received_streams = streams;
    }

    fn list_shared_streams(&self, state: &State) -> Vec<(u64, String)> {
        let first_name: Arc<str> = Arc::default();
        let find_other_reader = |&identity: &u64| {
            if state.own_streams.contains_key(&identity) {
                return Some((identity, self.membership.node.clone()));
            }
            let entries = state
                .peer_streams
                .range((identity, first_name.clone(), 0)..);
            let mut readers = entries.take_while(|entry| entry.0 == identity);
            let (_, node, _) = readers.find(|entry| entry.1 != self.peer)?;
            Some((identity, node.to_string()))
        };
        let shared = self.received_streams.iter().filter_map(find_other_reader);
        shared.take(MAX_SHARED_STREAMS).collect()
    }
}

impl Drop for Exchange<'_> {
    fn drop(&mut self) {
        let membership = self.membership;
        self.replace_streams(&mut membership.state.lock(), Vec::new());
    }
}
