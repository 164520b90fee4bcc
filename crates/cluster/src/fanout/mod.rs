//! Sends one call to many nodes, through relays and around silent ones. It knows no operator and no session.
//!
//! A call yields a stream of updates that accounts for each target exactly once. It never gives a silent target up:
//! it reports the target's liveness, and the root decides how long to wait.
//!
//! | Module | Job |
//! | --- | --- |
//! | `topology`, `grid` | Which nodes are peers, and which can relay for which: between regions, and within one |
//! | `tree` | Splits the targets into branches, and chooses their routes |
//! | `leaf` | Follows one node, on one route after another |
//! | `role` | Hedges one relay or owner |
//! | `route_search` | Searches for a route to a node |
//! | `routes` | Remembers routes and refusals, and has the searches' budget |
//! | `route_sweep` | Checks the routes that the budget has left out |
//! | `link` | One call on one channel |
//! | `relay` | Merges a relay's updates into few messages |
//! | `keepalive` | Repeats a call, so that the nodes of a failed relay keep their sessions |

mod grid;
mod keepalive;
mod leaf;
mod link;
mod relay;
mod role;
mod route_search;
mod route_sweep;
mod routes;
mod topology;
mod tree;

pub(crate) use keepalive::keep_sessions_alive;
pub(crate) use relay::{Merger, RelayKind, merge_updates};
pub(crate) use route_sweep::SWEEP_BATCH_SIZE;
pub(crate) use routes::{RouteChecker, Routes};
pub(crate) use topology::Topology;
pub(crate) use tree::Tree;

use crate::liveness::{Contact, Peers};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use insitu_model::coverage::GapReason;
use insitu_protocol::watch::Lease;
use insitu_protocol::{Call, Delegation, NodeIndex, Update, Wire};
use insitu_trust::Node;
use std::sync::Arc;
use std::time::Duration;

/// It ends once it has accounted for each target of its call.
pub(crate) type Updates = BoxStream<'static, Update>;

/// How a caller reaches a callee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Route {
    pub node: NodeIndex,
    /// The peer that copies the messages.
    pub forwarder: Option<NodeIndex>,
}

/// What a tree needs of the node that it runs on, for one query.
pub(crate) trait Host: Send + Sync {
    fn get_own_node(&self) -> NodeIndex;

    /// The query's inventory.
    fn get_nodes(&self) -> &[Node];

    fn get_coordinator(&self) -> NodeIndex;

    /// Of [`Host::get_nodes`].
    fn get_topology(&self) -> Arc<Topology>;

    fn get_stall_timeout(&self) -> Duration;

    fn get_peers(&self) -> &Peers;

    fn get_routes(&self) -> &Routes;

    fn get_route_checker(&self) -> Arc<dyn RouteChecker>;

    /// A lower bound of the time since the query's start.
    fn measure_min_query_age(&self) -> insitu_query::Micros;

    /// For a node with inventory `serial`.
    fn export_inventory(&self, serial: u64) -> Bytes;

    /// Adds to `call` what shows the nodes at and behind the end of `route` that it belongs to the query's tree.
    fn authorize_call(&self, route: Route, call: &mut Call, is_root: bool);

    /// What lets an owner pull. `None` unless this node is the coordinator.
    fn delegate_to_owner(&self) -> Option<Delegation>;

    /// Opens a channel to the query's session at the end of `route`, and sends `call` on it.
    fn open_link(&self, route: Route, call: Call) -> BoxFuture<'_, Result<Wire, GapReason>>;

    /// This node's lease on `callee`, or `None` if that grants none.
    fn take_lease(&self, callee: NodeIndex) -> Option<Lease>;

    /// Takes a channel that is no longer needed. If the query has ended, `callee` is told so.
    fn close_link(&self, callee: NodeIndex, wire: Wire);

    /// Runs `call`, whose only target is this node.
    fn run_locally(self: Arc<Self>, call: Call, contact: Arc<Contact>) -> Updates;

    fn count_hedge(&self);

    /// Counts `bytes` towards this node's memory until their last copy is dropped. `None` if they do not fit.
    fn reserve_frame(&self, bytes: Bytes) -> Option<Bytes>;

    /// Reserves memory to receive a reply of `byte_count`, for as long as the returned sender reports progress.
    fn reserve_transfer(&self, byte_count: u64) -> Option<tokio::sync::watch::Sender<()>>;
}

impl Route {
    pub fn new_direct(node: NodeIndex) -> Route {
        Route {
            node,
            forwarder: None,
        }
    }

    pub fn new_forwarded(node: NodeIndex, forwarder: NodeIndex) -> Route {
        Route {
            node,
            forwarder: Some(forwarder),
        }
    }

    pub fn get_first_hop(self) -> NodeIndex {
        self.forwarder.unwrap_or(self.node)
    }
}
