//! Brings each change of the roster to each node once: along the tree that a query takes, or else by a pull.

use super::{Context, PHASE_TIMEOUT};
use crate::resources::find_node;
use bytes::Bytes;
use futures::future::join_all;
use insitu_protocol::NodeIndex;
use insitu_protocol::registry::{RegistryRequest, RegistryResponse};
use insitu_protocol::runtime::{JobKind, run_until};
use insitu_trust::{Inventory, Node, Verifier};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// How long a pull waits for an earlier one, whose source may be silent.
const PULL_HEDGE_DELAY: Duration = Duration::from_millis(200);
/// A snapshot can have megabytes.
const PULL_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a node waits for the announcement of a change that a ping has revealed.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_RELAY_ATTEMPTS: usize = 4;

impl Context {
    pub(super) async fn pull_requested_updates(&self) {
        let mut requests = self.get_state().pulls.requested.subscribe();
        requests.mark_changed();
        while requests.changed().await.is_ok() {
            let (peer, serial) = requests.borrow_and_update().clone();
            let wait = self.wait_until(|| self.get_serial() >= serial);
            run_until(wait, sleep(ANNOUNCEMENT_TIMEOUT)).await;
            self.pull_update(&peer, serial).await;
        }
    }

    /// Gets inventory `serial` from `source` unless this node has it. Returns whether it has it afterwards.
    pub(super) async fn pull_update(&self, source: &str, serial: u64) -> bool {
        if self.get_serial() >= serial {
            return true;
        }
        let _guard = timeout(PULL_HEDGE_DELAY, self.get_state().pulls.running.lock()).await;
        let own_serial = self.get_serial();
        if own_serial < serial {
            let call = self.call_node(source, RegistryRequest::GetUpdate { serial: own_serial });
            if let Ok(Some(RegistryResponse::Update(update))) = timeout(PULL_TIMEOUT, call).await {
                self.0.membership.import_update(update).await;
            }
        }
        self.get_serial() >= serial
    }

    pub(super) async fn export_update(&self, serial: u64) -> RegistryResponse {
        let export = self.run_job(JobKind::Compute, move |store| {
            Ok(store.export_update(serial))
        });
        match export.await {
            Ok(update) => RegistryResponse::Update(update.into()),
            Err(_) => self.build_unavailable(),
        }
    }

    pub(super) fn announce_to_all(&self, serial: u64, update: Bytes) {
        let targets = Vec::from_iter(0..self.get_inventory().nodes.len() as NodeIndex);
        self.forward_announcement(serial, update, targets);
    }

    pub(super) async fn accept_announcement(
        &self,
        sender: &str,
        serial: u64,
        update: Bytes,
        targets: Vec<NodeIndex>,
    ) -> RegistryResponse {
        if serial == self.get_next_serial() {
            self.0.membership.import_update(update.clone()).await;
        }
        if !self.pull_update(sender, serial).await {
            return self.build_unavailable();
        }
        self.forward_announcement(serial, update, targets);
        RegistryResponse::Done
    }

    fn forward_announcement(&self, serial: u64, update: Bytes, mut targets: Vec<NodeIndex>) {
        if targets.is_empty() {
            return;
        }
        let context = self.clone();
        self.0.spawn(async move {
            let inventory = context.get_inventory();
            let Some(own_node) = find_node(&inventory, context.get_name()) else {
                return;
            };
            // A node learns of its own retirement only this way, or when it is refused.
            let needs_update = |node: &Node| {
                !node.is_expected() && (node.retired.is_none() || node.admission_serial == serial)
            };
            targets.retain(|&target| {
                let node = inventory.nodes.get(target as usize);
                target != own_node && node.is_some_and(needs_update)
            });
            let topology = context.0.get_topology(&inventory, inventory.nodes.len());
            let groups = topology.group_by_subtree(own_node, targets).into_iter();
            let announce = |group| context.announce_to_group(&inventory, serial, &update, group);
            join_all(groups.map(announce)).await;
        });
    }

    /// The first member of `group` that answers informs the others.
    async fn announce_to_group(
        &self,
        inventory: &Inventory,
        serial: u64,
        update: &Bytes,
        mut group: Vec<NodeIndex>,
    ) {
        let is_retired = |node| inventory.nodes[node as usize].retired.is_some();
        group.sort_by_key(|&node| is_retired(node) || !self.0.peers.is_responsive(node));
        for index in 0..group.len().min(MAX_RELAY_ATTEMPTS) {
            let request = RegistryRequest::Announce {
                serial,
                update: update.clone(),
                targets: group[index + 1..].to_vec(),
            };
            let call = self.call_node(&inventory.nodes[group[index] as usize].name, request);
            if let Ok(Some(RegistryResponse::Done)) = timeout(PHASE_TIMEOUT, call).await {
                return;
            }
        }
    }
}
