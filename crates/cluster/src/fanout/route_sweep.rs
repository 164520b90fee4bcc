//! After a mass failure, checks every route to the nodes that got no wide search: in the background, at a fixed rate,
//! and with one message to each peer for many nodes. A route that works serves the node's next search.

use super::Route;
use super::routes::RouteChecker;
use futures::StreamExt;
use futures::stream::{FuturesUnordered, SelectAll};
use insitu_protocol::NodeIndex;
use insitu_protocol::runtime::{run_until, run_with};
use insitu_protocol::timeouts::{ROUTE_SEARCH_TIMEOUT, ROUTE_SWEEP_PERIOD};
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::time::sleep;

/// The nodes of one [`ROUTE_SWEEP_PERIOD`].
pub(crate) const SWEEP_BATCH_SIZE: usize = 100;

/// Returns once no node is deferred.
pub(super) async fn sweep_deferred_nodes(checker: Arc<dyn RouteChecker>) {
    let mut batches = FuturesUnordered::new();
    let mut first_node = 0;
    loop {
        run_with(sleep(ROUTE_SWEEP_PERIOD), batches.by_ref().count()).await;
        let nodes = (checker.get_routes()).take_deferred_nodes(first_node, SWEEP_BATCH_SIZE);
        let Some(&last_node) = nodes.last() else {
            batches.count().await;
            return;
        };
        first_node = last_node + 1;
        let batch = check_batch(&*checker, nodes);
        batches.push(run_until(batch, sleep(ROUTE_SEARCH_TIMEOUT)));
    }
}

async fn check_batch(checker: &dyn RouteChecker, nodes: Vec<NodeIndex>) {
    let peers = checker.list_responsive_peers().into_iter().map(Some);
    let mut answers = SelectAll::new();
    for forwarder in [None].into_iter().chain(peers) {
        let reached = checker.check_nodes(forwarder, nodes.clone());
        answers.push(reached.map(move |node| Route { node, forwarder }));
    }
    let mut silent_nodes = BTreeSet::from_iter(nodes);
    while !silent_nodes.is_empty()
        && let Some(route) = answers.next().await
    {
        if silent_nodes.remove(&route.node) {
            checker.get_routes().add_working_route(route);
        }
    }
}
