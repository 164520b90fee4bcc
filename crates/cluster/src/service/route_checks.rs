//! Both ends of a route check, which tells whether an agent answers on a route. It needs no session.

use crate::fanout::{Route, RouteChecker, Routes};
use crate::resources::Resources;
use futures::FutureExt;
use futures::future::BoxFuture;
use insitu_model::coverage::GapReason;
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

    fn spawn_search(&self, search: BoxFuture<'static, ()>) {
        self.spawn(search);
    }
}

/// Fails with [`GapReason::Stalled`] if the connection times out.
async fn send_route_check(resources: &Resources, route: Route) -> Result<(), GapReason> {
    let inventory = resources.verifier.get_inventory();
    let first_hop = route.get_first_hop();
    let mut wire = resources.open_wire(&inventory, first_hop).await?;
    let forward_to = route.forwarder.map(|_| route.node);
    wire.writer.send(&Hello::RouteCheck { forward_to }).await?;
    wire.reader.receive::<ToCaller>().await?;
    resources.peers.record_answer(first_hop, route.node);
    Ok(())
}

pub(super) async fn answer_route_check(
    resources: &Resources,
    forward_to: Option<NodeIndex>,
    mut wire: Wire,
) {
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
