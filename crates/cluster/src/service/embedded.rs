//! An agent that shares its process with all others of its cluster.

use super::agent::Agent;
use super::serve_channel;
use crate::config::AgentConfig;
use crate::resources::Resources;
use crate::resources::served_queries::write_served_queries;
use crate::session::table::Sessions;
use insitu_model::store::LogStore;
use insitu_protocol::runtime::{SystemRuntime, run_with};
use insitu_transport::{Incoming, Network};
use insitu_trust::Verifier;
use std::sync::Arc;
use tokio::sync::mpsc;

/// Serves `incoming` until it closes. The agent sends no pings, since its peers have its inventory, clock and lifetime.
pub async fn run_embedded_agent(
    config: AgentConfig,
    store: Arc<dyn LogStore>,
    verifier: Arc<dyn Verifier>,
    network: Arc<dyn Network>,
    mut incoming: mpsc::Receiver<Incoming>,
) {
    let runtime = Arc::new(SystemRuntime {
        clock_offset: 0,
        scheduler: None,
        engine_threads: None,
    });
    config.status.synchronized.cancel();
    let agent = Agent {
        sessions: Arc::new(Sessions::new(config.limits.clone(), config.metrics.clone())),
        resources: Arc::new(Resources::new(runtime, config, store, verifier, network)),
    };
    let resources = &agent.resources;
    let accept_channels = async {
        while let Some(incoming) = incoming.recv().await {
            resources.spawn(serve_channel(agent.clone(), incoming));
        }
    };
    let record_queries = write_served_queries(&resources.served_queries, &*resources.runtime, None);
    run_with(accept_channels, record_queries).await;
}
