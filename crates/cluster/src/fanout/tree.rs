//! Splits a call's targets into branches: this node, leaves that it calls itself, and groups behind relays.

use super::branch::{Role, call_leaf, call_role};
use super::link::Link;
use super::{Grid, Host, Route, Updates};
use crate::liveness::Contact;
use crate::protocol::{Call, NodeIndex, Target};
use futures::StreamExt;
use futures::stream::SelectAll;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The links below one node in one query. Several calls may run on it at once.
pub(crate) struct Tree {
    pub(super) host: Arc<dyn Host>,
    grid: Grid,
    /// Whether this node calls every target itself.
    is_flat: bool,
    idle_links: Mutex<BTreeMap<Route, Link>>,
    /// The nodes that get no further role in this query.
    ineligible_nodes: Mutex<BTreeSet<NodeIndex>>,
}

impl Tree {
    pub fn new(host: Arc<dyn Host>, is_flat: bool) -> Arc<Tree> {
        Arc::new(Tree {
            grid: Grid::new(host.get_nodes().len() as u32),
            host,
            is_flat,
            idle_links: Mutex::default(),
            ineligible_nodes: Mutex::default(),
        })
    }

    /// Has each target of `call` run its task. `contact` follows this node's own caller.
    pub fn call(self: &Arc<Self>, mut call: Call, contact: &Arc<Contact>) -> Updates {
        let own_group = self.grid.get_group(self.host.get_own_node());
        let mut groups: BTreeMap<u32, Vec<Target>> = BTreeMap::new();
        let mut leaves = Vec::new();
        for target in std::mem::take(&mut call.targets) {
            let group = self.grid.get_group(target.node);
            if self.is_flat || group == own_group {
                leaves.push(target);
            } else {
                groups.entry(group).or_default().push(target);
            }
        }
        // The longest paths start first.
        let mut branches = SelectAll::new();
        for (group, targets) in groups {
            let relays = self.grid.list_relays(self.host.get_own_node(), group);
            let call = call.with_targets(targets);
            branches.push(call_role(
                self,
                Role::Relay,
                Box::new(relays),
                call,
                contact,
            ));
        }
        branches.push(self.call_directly(call.with_targets(leaves), contact));
        branches.boxed()
    }

    /// Has one of `candidates` run `call`, whose only target is this node, or else runs it here. The updates name the
    /// node that ran it.
    pub fn call_owner(
        self: &Arc<Self>,
        candidates: Vec<NodeIndex>,
        call: Call,
        contact: &Arc<Contact>,
    ) -> Updates {
        call_role(
            self,
            Role::Owner,
            Box::new(candidates.into_iter()),
            call,
            contact,
        )
    }

    /// Like [`Tree::call`], without relays.
    pub(super) fn call_directly(
        self: &Arc<Self>,
        mut call: Call,
        contact: &Arc<Contact>,
    ) -> Updates {
        let own_node = self.host.get_own_node();
        let mut targets = std::mem::take(&mut call.targets);
        // This node's own work starts last.
        targets.sort_by_key(|target| target.node == own_node);
        let call_target = |target: Target| {
            let node = target.node;
            let call = call.with_targets(vec![target]);
            match node == own_node {
                true => self.host.clone().run_locally(call, contact.clone()),
                false => call_leaf(self, Route::new_direct(node), call, contact),
            }
        };
        SelectAll::from_iter(targets.into_iter().map(call_target)).boxed()
    }

    pub fn add_ineligible_node(&self, node: NodeIndex) {
        self.ineligible_nodes.lock().insert(node);
    }

    pub fn list_ineligible_nodes(&self) -> Vec<NodeIndex> {
        self.ineligible_nodes.lock().iter().copied().collect()
    }

    /// A route for giving `node` a role, over connections that already exist. `None` unless the node and one of its
    /// forwarders are eligible.
    pub(super) fn find_route(&self, node: NodeIndex) -> Option<Route> {
        let own_node = self.host.get_own_node();
        if !self.is_eligible(node) {
            return None;
        }
        if self.grid.are_peers(own_node, node) {
            return Some(Route::new_direct(node));
        }
        let mut forwarders = self.grid.get_forwarders(own_node, node).into_iter();
        let forwarder = forwarders.find(|&forwarder| self.is_eligible(forwarder))?;
        Some(Route {
            node,
            forwarder: Some(forwarder),
        })
    }

    fn is_eligible(&self, node: NodeIndex) -> bool {
        self.host.get_nodes()[node as usize].retired.is_none()
            && self.host.get_peers().is_eligible(node)
            && !self.ineligible_nodes.lock().contains(&node)
    }

    pub(super) fn take_idle_link(&self, route: Route) -> Option<Link> {
        self.idle_links.lock().remove(&route)
    }

    pub(super) fn add_idle_link(&self, route: Route, link: Link) {
        self.idle_links.lock().entry(route).or_insert(link);
    }
}
