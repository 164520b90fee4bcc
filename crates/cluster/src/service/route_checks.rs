//! Both ends of a route check, which tells whether an agent answers on a route. It needs no session.

use crate::fanout::{Route, RouteChecker, Routes, SWEEP_BATCH_SIZE};
use crate::resources::Resources;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use insitu_model::coverage::GapReason;
use insitu_protocol::runtime::run_until;
use insitu_protocol::{Hello, NodeIndex, ToCaller, Wire};

impl RouteChecker for Resources {
    fn get_routes(&self) -> &Routes {
        &self.routes
    }

    fn list_responsive_peers(&self) -> Vec<NodeIndex> {
        self.peers.list_responsive_peers()
    }

    fn check_route(&self, route: Route) -> BoxFuture<'_, bool> {
        let check = async move {
            loop {
                match send_route_check(self, route).await {
                    Err(GapReason::Stalled) => {}
                    result => return result.is_ok(),
                }
            }
        };
        check.boxed()
    }

    fn check_nodes(
        &self,
        forwarder: Option<NodeIndex>,
        nodes: Vec<NodeIndex>,
    ) -> BoxStream<'_, NodeIndex> {
        let Some(forwarder) = forwarder else {
            let check_node = |node| {
                let check = self.check_route(Route::new_direct(node));
                check.map(move |works| works.then_some(node))
            };
            let checks = FuturesUnordered::from_iter(nodes.into_iter().map(check_node));
            return checks.filter_map(std::future::ready).boxed();
        };
        let send_check = async move {
            let inventory = self.verifier.get_inventory();
            let mut wire = self.open_wire(&inventory, forwarder).await.ok()?;
            let check = Hello::RouteCheck {
                forward_to: None,
                nodes,
                query_id: None,
                blocking_query_id: None,
            };
            wire.writer.send(&check).await.ok()?;
            Some(wire)
        };
        let receive_node = move |wire: Option<Wire>| async move {
            let mut wire = wire?;
            let ToCaller::Reached(node) = wire.reader.receive().await.ok()? else {
                return None;
            };
            self.peers.record_answer(forwarder, node);
            Some((node, Some(wire)))
        };
        let reached = send_check.map(move |wire| stream::unfold(wire, receive_node));
        reached.flatten_stream().boxed()
    }

    fn spawn_search(&self, search: BoxFuture<'static, ()>) {
        self.spawn(search);
    }
}

/// Whether `coordinator` refuses connections, or has no session of `query_id`. One that is silent, or whose channel breaks, may
/// still run that query.
pub(super) async fn has_query_ended(
    resources: &Resources,
    coordinator: NodeIndex,
    query_id: u64,
) -> bool {
    let inventory = resources.verifier.get_inventory();
    let mut wire = match resources.open_wire(&inventory, coordinator).await {
        Ok(wire) => wire,
        Err(reason) => return reason == GapReason::Unreachable,
    };
    let check = Hello::RouteCheck {
        forward_to: None,
        nodes: Vec::new(),
        query_id: Some(query_id),
        blocking_query_id: None,
    };
    wire.writer.send(&check).await.is_ok()
        && matches!(wire.reader.receive().await, Ok(ToCaller::Refusal(_)))
}

/// Fails with [`GapReason::Stalled`] if the connection times out.
async fn send_route_check(resources: &Resources, route: Route) -> Result<(), GapReason> {
    let inventory = resources.verifier.get_inventory();
    let first_hop = route.get_first_hop();
    let mut wire = resources.open_wire(&inventory, first_hop).await?;
    let check = Hello::RouteCheck {
        forward_to: route.forwarder.map(|_| route.node),
        nodes: Vec::new(),
        query_id: None,
        blocking_query_id: None,
    };
    wire.writer.send(&check).await?;
    wire.reader.receive::<ToCaller>().await?;
    resources.peers.record_answer(first_hop, route.node);
    Ok(())
}

pub(super) async fn answer_route_check(
    resources: &Resources,
    forward_to: Option<NodeIndex>,
    mut nodes: Vec<NodeIndex>,
    mut wire: Wire,
) {
    if !nodes.is_empty() {
        nodes.truncate(SWEEP_BATCH_SIZE);
        let mut reached = resources.check_nodes(None, nodes);
        let send_nodes = async {
            while let Some(node) = reached.next().await {
                wire.writer.send(&ToCaller::Reached(node)).await.ok();
            }
        };
        run_until(send_nodes, wire.reader.receive_frame()).await;
        return;
    }
    let works = match forward_to {
        None => true,
        Some(node) => tokio::select! {
            biased;
            // The caller sends nothing more, so this is the end of its search.
            _ = wire.reader.receive_frame() => false,
            works = resources.check_route(Route::new_direct(node)) => works,
        },
    };
    if works {
        wire.writer.send(&ToCaller::Heartbeat).await.ok();
    }
}
