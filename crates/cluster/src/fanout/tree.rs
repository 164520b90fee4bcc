//! Splits a call's targets into branches: this node, leaves that it calls itself, and subtrees behind relays.

use super::grid::MAX_FLAT_NODE_COUNT;
use super::keepalive::{KEEPALIVE_CALL_NUMBER, answer_for_linked_nodes};
use super::leaf::call_leaf;
use super::link::Link;
use super::role::{Role, call_role};
use super::route_search::{FirstRoutes, Search, SearchCause, Widening, check_routes, search_route};
use super::routes::Detour;
use super::topology::Subtree;
use super::{Host, Route, Topology, Updates};
use crate::liveness::Contact;
use crate::shared_arguments::resolve_arguments;
use futures::StreamExt;
use futures::stream::{self, SelectAll};
use insitu_model::coverage::GapReason;
use insitu_protocol::runtime::to_micros;
use insitu_protocol::timeouts::{MIN_POLL_PERIOD, WIDE_SEARCH_DELAY, WIDE_SEARCH_SILENCE};
use insitu_protocol::{Call, CallMode, Frame, Liveness, NodeIndex, RouteFailure, Target, Update};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::Instant;

/// A relay reserves memory for the frames of a block beyond this size.
const FREE_RELAYED_BYTES: usize = 1 << 20;
/// If more of one caller's nodes are silent, they are more likely late than behind broken links.
const MAX_ISOLATED_LATE_NODES: usize = 8;

/// The links below one node in one query. Several calls may run on it at once.
pub(crate) struct Tree {
    pub(super) host: Arc<dyn Host>,
    topology: Arc<Topology>,
    /// Whether this node calls every target itself. By default that depends on regions and their sizes.
    is_flat: Option<bool>,
    is_root: bool,
    /// See [`Topology::find_own_subtree`].
    own_subtree: Option<Subtree>,
    idle_links: Mutex<BTreeMap<Route, Link>>,
    /// The nodes that get no further role in this query.
    ineligible_nodes: Mutex<BTreeSet<NodeIndex>>,
    /// Of a root, by node: whether it has replied and was not lost since.
    is_attached: Mutex<Vec<bool>>,
    /// The nodes that have been silent in a call without a relay.
    late_nodes: Mutex<BTreeSet<NodeIndex>>,
    /// The bytes of frames that its links may still receive without a reservation.
    remaining_frame_bytes: AtomicU64,
}

impl Tree {
    /// The tree of a coordinator or an owner.
    pub fn new_root(host: Arc<dyn Host>, is_flat: Option<bool>) -> Arc<Tree> {
        Tree::new(host, is_flat, true)
    }

    /// Its updates return the targets that it does not reach.
    pub fn new_relay(host: Arc<dyn Host>, is_flat: Option<bool>) -> Arc<Tree> {
        Tree::new(host, is_flat, false)
    }

    fn new(host: Arc<dyn Host>, is_flat: Option<bool>, is_root: bool) -> Arc<Tree> {
        let (topology, own_node) = (host.get_topology(), host.get_own_node());
        let is_coordinator = is_root && own_node == host.get_coordinator();
        Arc::new(Tree {
            own_subtree: (topology.find_own_subtree(own_node))
                .filter(|_| is_coordinator && is_flat != Some(true)),
            topology,
            host,
            is_flat,
            is_root,
            idle_links: Mutex::default(),
            ineligible_nodes: Mutex::default(),
            is_attached: Mutex::default(),
            late_nodes: Mutex::default(),
            remaining_frame_bytes: AtomicU64::new(u64::MAX),
        })
    }

    /// The frames of all links beyond `byte_count` need [`Host::reserve_frame`].
    pub fn limit_frame_bytes(&self, byte_count: u64) {
        self.remaining_frame_bytes.store(byte_count, Relaxed);
    }

    /// Fails with [`GapReason::Budget`] if this node has no memory for `frame`. Its block has `held_bytes` so far.
    pub(super) fn charge_frame(
        &self,
        frame: &mut Frame,
        held_bytes: usize,
    ) -> Result<(), GapReason> {
        let subtract = |remaining: u64| remaining.checked_sub(frame.bytes.len() as u64);
        let is_free = match self.is_root {
            true => (self
                .remaining_frame_bytes
                .fetch_update(Relaxed, Relaxed, subtract))
            .is_ok(),
            false => held_bytes < FREE_RELAYED_BYTES,
        };
        if !is_free {
            frame.bytes =
                (self.host.reserve_frame(frame.bytes.clone())).ok_or(GapReason::Budget)?;
        }
        Ok(())
    }

    pub(super) fn is_root(&self) -> bool {
        self.is_root
    }

    /// Has each target of `call` run its task. `contact` follows this node's own caller.
    pub fn call(self: &Arc<Self>, mut call: Call, contact: &Arc<Contact>) -> Updates {
        resolve_arguments(&mut call.targets);
        let own_node = self.host.get_own_node();
        let mut subtrees: BTreeMap<Subtree, Vec<Target>> = BTreeMap::new();
        let mut leaves = Vec::new();
        // A relay's inventory may have other labels than its caller's, so the depth is limited here.
        let is_allowed = |subtree: &Subtree| match subtree {
            Subtree::Region(_) => self.is_root,
            Subtree::Group(_) => self.is_root || call.is_regional,
        };
        let (stalled_nodes, detoured_nodes) = match self.is_root {
            true => (
                self.host.get_peers().list_stalled_nodes(),
                self.host.get_routes().list_detoured_nodes(),
            ),
            false => Default::default(),
        };
        for target in std::mem::take(&mut call.targets) {
            if stalled_nodes.binary_search(&target.node).is_ok() {
                // Its relay will probably return it, and this search is then under way.
                drop(self.search_route(target.node, SearchCause::Silence(Duration::MAX)));
            }
            let subtree = self
                .topology
                .find_subtree(own_node, target.node, self.is_flat)
                .or(self.own_subtree.filter(|_| target.node != own_node));
            match subtree.filter(is_allowed) {
                Some(subtree) if detoured_nodes.binary_search(&target.node).is_err() => {
                    subtrees.entry(subtree).or_default().push(target);
                }
                _ => leaves.push(target),
            }
        }
        // The longest paths start first.
        let mut branches = SelectAll::new();
        for (subtree, targets) in subtrees {
            let relays = self.topology.list_relays(own_node, subtree);
            let mut call = call.with_targets(targets);
            call.is_regional = matches!(subtree, Subtree::Region(_));
            let updates = call_role(self, Role::Relay, relays, call.clone(), contact);
            branches.push(match self.is_root {
                true => self.reroute_returned_targets(updates, call, contact),
                false => updates,
            });
        }
        if call.number == KEEPALIVE_CALL_NUMBER && call.urgency.is_none() {
            branches.push(stream::iter(answer_for_linked_nodes(self, &mut leaves)).boxed());
        }
        branches.push(self.call_directly(call.with_targets(leaves), contact));
        // A node that has nothing to show in a preview is reported as lost, but keeps its session.
        if !self.is_root || matches!(call.mode, CallMode::Preview | CallMode::LastPreview) {
            return branches.boxed();
        }
        let tree = self.clone();
        (branches.inspect(move |update| tree.update_attached_nodes(update))).boxed()
    }

    /// The nodes that a call to all would now choose as relays in this node's region.
    pub fn list_near_relays(&self) -> Vec<NodeIndex> {
        let own_node = self.host.get_own_node();
        let nodes = 0..self.topology.get_node_count() as NodeIndex;
        let subtrees =
            nodes.filter_map(|node| self.topology.find_subtree(own_node, node, self.is_flat));
        let groups = subtrees.filter(|subtree| matches!(subtree, Subtree::Group(_)));
        let find_relay = |group| {
            let mut candidates = self.topology.list_relays(own_node, group).into_iter();
            Some(candidates.find_map(|node| self.find_route(node))?.node)
        };
        let groups = BTreeSet::from_iter(groups.chain(self.own_subtree));
        groups.into_iter().filter_map(find_relay).collect()
    }

    fn update_attached_nodes(&self, update: &Update) {
        let answered = update.block.as_ref().map_or(&[][..], |block| &block.nodes);
        self.host.get_routes().record_answers(answered);
        let mut is_attached = self.is_attached.lock();
        is_attached.resize(self.topology.get_node_count(), false);
        let changes = answered.iter().map(|&node| (node, true));
        for (node, value) in changes.chain(update.lost.iter().map(|loss| (loss.0, false))) {
            if let Some(entry) = is_attached.get_mut(node as usize) {
                *entry = value;
            }
        }
    }

    /// The nodes that have a session, in increasing order.
    pub(super) fn list_attached_nodes(&self) -> Vec<NodeIndex> {
        let is_attached = self.is_attached.lock();
        let nodes = (0..).zip(is_attached.iter());
        nodes
            .filter_map(|(node, is_attached)| is_attached.then_some(node))
            .collect()
    }

    /// Gives each target of `call` that `updates` return a branch of its own.
    fn reroute_returned_targets(
        self: &Arc<Self>,
        updates: Updates,
        call: Call,
        contact: &Arc<Contact>,
    ) -> Updates {
        let state = (
            SelectAll::from_iter([updates]),
            self.clone(),
            call,
            contact.clone(),
            0,
        );
        let started = Instant::now();
        stream::unfold(
            state,
            move |(mut branches, tree, call, contact, mut late_count)| async move {
                let mut update = branches.next().await?;
                late_count += update
                    .liveness
                    .iter()
                    .filter(|it| it.1 == Liveness::Silent)
                    .count();
                // The rest of the stall timeout is left for other routes. A relay keeps many late nodes for longer.
                let divisor = if tree.are_many_late(late_count) { 2 } else { 3 };
                let max_silence = to_micros(tree.host.get_stall_timeout() / divisor);
                for (node, mut failure) in std::mem::take(&mut update.returned) {
                    if let RouteFailure::Silent(silence) = &mut failure {
                        if tree.host.get_peers().is_stalled(node) {
                            // The checks were sent with the call, one poll period before a poll would have been.
                            *silence = to_micros(started.elapsed() + MIN_POLL_PERIOD);
                        }
                        *silence = max_silence.min(*silence);
                    }
                    let target = call.targets.iter().find(|target| target.node == node)?;
                    let call = call.with_targets(vec![target.clone()]);
                    branches.push(call_leaf(&tree, call, &contact, Some(failure)));
                }
                Some((update, (branches, tree, call, contact, late_count)))
            },
        )
        .boxed()
    }

    /// Has one of `candidates` run `call`, whose only target is this node, or else runs it here. The updates name the
    /// node that ran it.
    pub fn call_owner(
        self: &Arc<Self>,
        candidates: Vec<NodeIndex>,
        mut call: Call,
        contact: &Arc<Contact>,
    ) -> Updates {
        call.delegation = self.host.delegate_to_owner();
        call_role(self, Role::Owner, candidates, call, contact)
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
                false if self.has_slow_link(node) => stream::iter([Update::from_slow(node)])
                    .chain(call_leaf(self, call, contact, None))
                    .boxed(),
                false => call_leaf(self, call, contact, None),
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
        if self.topology.are_peers(own_node, node) {
            return Some(Route::new_direct(node));
        }
        // A peer that has refused may be back, and its dial is cheap. A forwarded call costs the permits of a group.
        let routes = self.host.get_routes();
        if routes.has_refused(node) {
            return None;
        }
        let mut forwarders = self.topology.list_forwarders(own_node, node).into_iter();
        let forwarder = forwarders.find(|&it| self.is_eligible(it) && !routes.has_refused(it))?;
        Some(Route::new_forwarded(node, forwarder))
    }

    /// Only a root uses detours.
    pub(super) fn find_detour(&self, node: NodeIndex) -> Option<Detour> {
        self.is_root
            .then(|| self.host.get_routes().find_detour(node))?
    }

    pub fn has_detour(&self, node: NodeIndex) -> bool {
        self.find_detour(node).is_some()
    }

    pub(super) fn add_late_node(&self, node: NodeIndex) {
        self.late_nodes.lock().insert(node);
    }

    pub(super) fn has_many_late_nodes(&self) -> bool {
        self.are_many_late(self.late_nodes.lock().len())
    }

    fn are_many_late(&self, late_count: usize) -> bool {
        late_count > MAX_ISOLATED_LATE_NODES && self.has_costly_searches()
    }

    /// Whether a direct call to `node` is kept through silences that would make another one search for a route.
    pub(super) fn is_erratic(&self, node: NodeIndex) -> bool {
        self.has_costly_searches() && self.host.get_peers().is_erratic(node)
    }

    /// In a fleet whose nodes are all peers, a search makes no connection.
    pub(super) fn has_costly_searches(&self) -> bool {
        self.topology.get_node_count() > MAX_FLAT_NODE_COUNT as usize
    }

    pub(super) fn search_route(&self, node: NodeIndex, cause: SearchCause) -> Search {
        let (host, peers) = (&self.host, self.host.get_peers());
        let mut routes = FirstRoutes::new(
            &self.topology,
            host.get_own_node(),
            host.get_coordinator(),
            node,
        );
        // Each check reaches a host that is only late, which delays it further and so starts more searches.
        let widening = match cause {
            SearchCause::Silence(silence) if self.has_costly_searches() => {
                match peers.has_erratic_peer() || peers.has_recovered(node) {
                    true => Widening::Deferred,
                    false => Widening::After(
                        WIDE_SEARCH_SILENCE
                            .saturating_sub(silence)
                            .max(WIDE_SEARCH_DELAY),
                    ),
                }
            }
            _ => Widening::Prompt,
        };
        if widening != Widening::Prompt && self.topology.are_peers(host.get_own_node(), node) {
            routes.add_forwarder(self.find_common_peer(node));
        }
        search_route(host.get_route_checker(), routes, cause, widening)
    }

    /// A relay's check of the routes to `node` through a peer of both and through the coordinator. It never returns while
    /// both are silent.
    pub(super) fn check_other_routes(&self, node: NodeIndex) -> Search {
        let own_node = self.host.get_own_node();
        let coordinator =
            Some(self.host.get_coordinator()).filter(|&it| it != own_node && it != node);
        let forwarders = self.find_common_peer(node).into_iter().chain(coordinator);
        let routes = forwarders.map(|forwarder| Route::new_forwarded(node, forwarder));
        check_routes(self.host.get_route_checker(), routes.collect())
    }

    /// A responsive peer that has a connection to `node`.
    fn find_common_peer(&self, node: NodeIndex) -> Option<NodeIndex> {
        let mut peers = self.host.get_peers().list_responsive_peers().into_iter();
        peers.rfind(|&peer| peer != node && self.topology.are_peers(peer, node))
    }

    /// The measured round trip to `node`, or else one that follows from those to peers. Zero if none has answered a ping.
    pub(super) fn estimate_round_trip(&self, node: NodeIndex) -> Duration {
        let own_node = self.host.get_own_node();
        let peers = self.host.get_peers();
        if self.topology.are_peers(own_node, node) {
            return peers.get_round_trip(node);
        }
        // In a grid, each forwarder's second hop is parallel to the other's first one. A gateway's second hop is short.
        let forwarders = self.topology.list_forwarders(own_node, node).into_iter();
        let round_trips = forwarders.map(|forwarder| peers.get_round_trip(forwarder));
        match self.topology.share_region(own_node, node) {
            true => round_trips.sum(),
            false => round_trips.max().unwrap_or_default(),
        }
    }

    /// The round trip to the region of `node`: that of its nearest gateway, or zero for this node's own region. A
    /// single node's slow link does not count, since a revision should not wait for it.
    pub fn estimate_region_round_trip(&self, node: NodeIndex) -> Duration {
        let own_node = self.host.get_own_node();
        if self.topology.share_region(own_node, node) {
            return Duration::ZERO;
        }
        let gateways = self.topology.list_forwarders(own_node, node).into_iter();
        let round_trips = gateways
            .chain([node])
            .map(|it| self.host.get_peers().get_round_trip(it));
        round_trips
            .filter(|it| !it.is_zero())
            .min()
            .unwrap_or_default()
    }

    /// See [`crate::liveness::Peers::has_slow_link`].
    fn has_slow_link(&self, node: NodeIndex) -> bool {
        let peers = self.host.get_peers();
        let round_trip = match self.find_detour(node) {
            // A detour has two hops.
            Some(detour) => detour.round_trip / 2,
            None => peers.get_round_trip(node),
        };
        peers.has_slow_link(node, round_trip, |other| {
            (other as usize) < self.topology.get_node_count()
                && self.topology.share_region(node, other)
        })
    }

    fn is_eligible(&self, node: NodeIndex) -> bool {
        let entry = &self.host.get_nodes()[node as usize];
        entry.retired.is_none()
            && !entry.is_expected()
            && self.host.get_peers().is_responsive(node)
            && !self.has_slow_link(node)
            && !self.host.get_peers().is_saturated(node)
            && !self.has_detour(node)
            && !self.ineligible_nodes.lock().contains(&node)
    }

    /// Whether `route` has an idle link that is open. One that has ended is removed.
    pub(super) fn has_open_link(&self, route: Route) -> bool {
        let is_open = (self.idle_links.lock().get_mut(&route)).is_some_and(Link::is_open);
        if !is_open {
            drop(self.take_idle_link(route));
        }
        is_open
    }

    pub(super) fn take_idle_link(&self, route: Route) -> Option<Link> {
        self.idle_links.lock().remove(&route)
    }

    pub(super) fn add_idle_link(&self, route: Route, link: Link) {
        self.idle_links.lock().entry(route).or_insert(link);
    }
}
