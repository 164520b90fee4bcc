//! The services that each node last reported, so that a result can say what a node that does not answer runs.
//!
//! A node's pongs carry its services, so its peers know them. Its relay is such a peer, and tells the coordinator.

use insitu_protocol::NodeIndex;
use parking_lot::Mutex;
use std::collections::BTreeMap;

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
