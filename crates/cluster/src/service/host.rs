//! A session as the host of relay trees: opens and closes their links, and runs their calls to this node.

use super::local_call::run_call;
use crate::fanout::{Host, Route, RouteChecker, Routes, Topology, Updates};
use crate::leaf::Operator;
use crate::liveness::{Contact, Peers};
use crate::operators::fetch_traces::FetchTraces;
use crate::resources::reserved_bytes::reserve_bytes;
use crate::session::Session;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use insitu_memory::Purpose;
use insitu_model::coverage::GapReason;
use insitu_protocol::timeouts::IDLE_TRANSFER_TIMEOUT;
use insitu_protocol::watch::Lease;
use insitu_protocol::{Call, Delegation, Hello, LEASE_LEVEL, NodeIndex, Open, ToCallee, Wire};
use insitu_query::Micros;
use insitu_trust::Node;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::sync::watch;

const END_TIMEOUT: Duration = Duration::from_secs(5);

impl Host for Session {
    fn get_own_node(&self) -> NodeIndex {
        self.own_node
    }

    fn get_nodes(&self) -> &[Node] {
        Session::get_nodes(self)
    }

    fn get_coordinator(&self) -> NodeIndex {
        self.start.parameters.coordinator
    }

    fn get_topology(&self) -> Arc<Topology> {
        Session::get_topology(self)
    }

    fn get_stall_timeout(&self) -> Duration {
        self.stall_timeout
    }

    fn get_peers(&self) -> &Peers {
        &self.resources.peers
    }

    fn get_routes(&self) -> &Routes {
        &self.resources.routes
    }

    fn get_route_checker(&self) -> Arc<dyn RouteChecker> {
        self.resources.clone()
    }

    fn measure_min_query_age(&self) -> Micros {
        let now = self.resources.uptimes.get_uptime().time;
        (self.start.latest_start).map_or(0, |start| now.saturating_sub(start))
    }

    fn export_inventory(&self, serial: u64) -> Bytes {
        self.resources.verifier.export_update(serial).into()
    }

    fn authorize_call(&self, route: Route, call: &mut Call, is_root: bool) {
        self.add_credentials(route, call, is_root);
        let is_fetch = is_root && call.task.tag == FetchTraces::TAG;
        call.delivery_key = self.delivery_key.get().copied().filter(|_| is_fetch);
    }

    fn delegate_to_owner(&self) -> Option<Delegation> {
        self.build_owner_delegation()
    }

    fn open_link(&self, route: Route, call: Call) -> BoxFuture<'_, Result<Wire, GapReason>> {
        let open = Open {
            query_id: self.query.id,
            forward_to: route.forwarder.map(|_| route.node),
            // A later call would give a node that has restarted since its reply a second snapshot.
            start: (call.number == 0).then(|| self.start.clone()),
            call,
            is_forwarded: false,
            accepts_offers: true,
        };
        let send_open = async move {
            let mut wire = self
                .resources
                .open_wire(&self.inventory, route.get_first_hop())
                .await?;
            wire.writer.send_call(&Hello::Open(Box::new(open))).await?;
            Ok(wire)
        };
        send_open.boxed()
    }

    fn take_lease(&self, callee: NodeIndex) -> Option<Lease> {
        let resources = &self.resources;
        if resources.config.feature_level < LEASE_LEVEL || !resources.peers.accepts_leases(callee) {
            return None;
        }
        let (lease, new_state) = resources.leases.subscribe(callee);
        if let Some(state) = new_state {
            let resources = resources.clone();
            self.resources.spawn(async move {
                let open_wire = || async {
                    let inventory = resources.verifier.get_inventory();
                    resources.open_wire(&inventory, callee).await.ok()
                };
                let round_trip = resources.peers.get_round_trip(callee);
                (resources
                    .leases
                    .keep_lease(callee, state, round_trip, open_wire))
                .await;
            });
        }
        Some(lease)
    }

    fn close_link(&self, callee: NodeIndex, mut wire: Wire) {
        if let Some(mut end) = self.end.get().cloned() {
            if !end.still_stalled.is_empty() {
                let topology = self.get_topology();
                let is_gateway = !topology.share_region(self.own_node, callee);
                end.still_stalled.retain(|&node| {
                    (node as usize) < topology.get_node_count()
                        && (topology.are_peers(callee, node)
                            || is_gateway && topology.share_region(callee, node))
                });
            }
            let end = ToCallee::End(end);
            self.resources.spawn(async move {
                tokio::time::timeout(END_TIMEOUT, wire.writer.send(&end))
                    .await
                    .ok();
            });
        }
    }

    fn run_locally(self: Arc<Self>, call: Call, contact: Arc<Contact>) -> Updates {
        let start_call = async move {
            // The connections first write the calls to other nodes. On a shared core, this node's own read would
            // preempt them.
            tokio::task::yield_now().await;
            run_call(self, call, contact)
        };
        start_call.flatten_stream().boxed()
    }

    fn reserve_frame(&self, bytes: Bytes) -> Option<Bytes> {
        reserve_bytes(&self.resources.get_budget(Purpose::Frame), bytes.clone())
            .or_else(|| reserve_bytes(&self.resources.admission.excess_frames, bytes))
    }

    fn reserve_transfer(&self, byte_count: u64) -> Option<watch::Sender<()>> {
        let budget = self.resources.get_budget(Purpose::Transfer);
        let reservation = budget.try_reserve(byte_count.min(budget.get_capacity() / 2))?;
        let (sender, mut progress) = watch::channel(());
        // A task of its own frees it even if nothing polls the call, so two relays cannot wait for each other.
        self.resources.spawn(async move {
            while let Ok(Ok(())) =
                tokio::time::timeout(IDLE_TRANSFER_TIMEOUT, progress.changed()).await
            {}
            drop(reservation);
        });
        Some(sender)
    }

    fn count_hedge(&self) {
        self.resources
            .config
            .metrics
            .hedge_count
            .fetch_add(1, Relaxed);
    }
}
