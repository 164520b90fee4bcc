//! The services that each node last reported, so that a result can say what a node that does not answer runs.
//!
//! A node's pongs carry its services, so its peers know them. Its relay is such a peer, and tells the coordinator.

use super::session::Session;
use super::{Agent, find_node};
use crate::fanout::Updates;
use futures::StreamExt;
use insitu_model::coverage::{Gap, GapReason};
use insitu_protocol::runtime::{JobKind, run_blocking};
use insitu_protocol::{NodeIndex, Update};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A node reports only this many, in alphabetical order.
const MAX_SERVICES: usize = 32;

#[derive(Default)]
pub(crate) struct Services(Mutex<BTreeMap<NodeIndex, Vec<String>>>);

impl Services {
    pub fn set_services(&self, node: NodeIndex, mut services: Vec<String>) {
        services.truncate(MAX_SERVICES);
        self.0.lock().insert(node, services);
    }

    /// Empty unless `node` is this node or a peer, or a relay has described it.
    pub fn list_services(&self, node: NodeIndex) -> Vec<String> {
        self.0.lock().get(&node).cloned().unwrap_or_default()
    }
}

impl Agent {
    pub(super) async fn update_own_services(&self) {
        let store = self.store.clone();
        let list = run_blocking(&*self.runtime, JobKind::Store(Arc::default()), move || {
            store.list_services()
        });
        if let (Ok(services), Some(node)) = (list.await, self.find_own_node()) {
            self.services
                .set_services(node, services.into_iter().collect());
        }
    }

    pub(super) fn list_own_services(&self) -> Vec<String> {
        self.find_own_node()
            .map(|node| self.services.list_services(node))
            .unwrap_or_default()
    }

    fn find_own_node(&self) -> Option<NodeIndex> {
        find_node(&self.verifier.get_inventory(), &self.config.node)
    }
}

/// Adds to a relay's `updates` the services of each of `targets` that does not answer with the others and without a gap.
pub(super) fn describe_incomplete_nodes(
    session: Arc<Session>,
    updates: Updates,
    mut targets: BTreeSet<NodeIndex>,
) -> Updates {
    let describe = move |mut update: Update| {
        let mut described = std::mem::take(&mut targets);
        if let Some(block) = &update.block {
            let is_failure = |gap: &Gap| gap.reason != GapReason::BeforeOldestLog;
            let with_gaps = block
                .reports
                .iter()
                .filter(|(_, report)| report.store.gaps.iter().any(is_failure));
            described.retain(|node| !block.nodes.contains(node));
            described.extend(with_gaps.map(|report| report.0));
        }
        let services = &session.agent.services;
        let describe_node = |node| (node, services.list_services(node));
        // A gateway also passes on what its relays know.
        update
            .services
            .extend(described.into_iter().map(describe_node));
        update.services.retain(|(_, services)| !services.is_empty());
        update
    };
    updates.map(describe).boxed()
}
