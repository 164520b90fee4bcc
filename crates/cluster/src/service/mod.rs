//! Accepts channels, and dispatches each to the coordinator, a callee, the pings, a lease or a route check.

mod agent;
mod callee;
mod coordinator;
mod deliveries;
mod embedded;
mod host;
mod incomplete_nodes;
mod inventory_exchange;
mod local_call;
mod log_records;
mod pings;
mod query_age;
mod route_checks;

pub use embedded::run_embedded_agent;
pub use pings::UNCONFIRMED_INVENTORY_MESSAGE;

use crate::config::AgentConfig;
use crate::registry::serve_registry_request;
use crate::resources::Resources;
use crate::resources::served_queries::{QueryFile, write_served_queries};
use crate::session::table::Sessions;
use agent::Agent;
use coordinator::serve_client;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use insitu_model::coverage::GapReason;
use insitu_model::store::{LogStore, Scheduler};
use insitu_protocol::engine_threads::EngineThreads;
use insitu_protocol::runtime::{Runtime, SystemRuntime, run_with};
use insitu_protocol::{Hello, ToCaller, ToClient, Wire, WireError};
use insitu_transport::{Incoming, MAX_USER_MESSAGE_BYTES, Network, Peer, TransportError};
use insitu_trust::Verifier;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

/// How long a new channel may stay without its first message.
const HELLO_TIMEOUT: Duration = Duration::from_secs(30);

/// Serves `incoming` until it closes. `scheduler` runs all blocking work.
pub async fn run_agent(
    config: AgentConfig,
    scheduler: Scheduler,
    store: Arc<dyn LogStore>,
    verifier: Arc<dyn Verifier>,
    network: Arc<dyn Network>,
    incoming: mpsc::Receiver<Incoming>,
) {
    let runtime = Arc::new(SystemRuntime {
        clock_offset: config.simulated_clock_offset,
        scheduler: Some(scheduler),
        engine_threads: EngineThreads::start()
            .inspect_err(|error| tracing::error!(%error, "cannot start the engine threads"))
            .ok(),
    });
    run_agent_on(runtime, config, store, verifier, network, incoming).await;
}

/// [`run_agent`] with another clock, randomness and threads than the system's.
pub async fn run_agent_on(
    runtime: Arc<dyn Runtime>,
    config: AgentConfig,
    store: Arc<dyn LogStore>,
    verifier: Arc<dyn Verifier>,
    network: Arc<dyn Network>,
    mut incoming: mpsc::Receiver<Incoming>,
) {
    let sessions = Arc::new(Sessions::new(config.limits.clone(), config.metrics.clone()));
    let resources = Arc::new(Resources::new(runtime, config, store, verifier, network));
    let agent = Agent {
        resources: resources.clone(),
        sessions: sessions.clone(),
    };
    let query_file = resources
        .config
        .state_directory
        .as_deref()
        .map(QueryFile::load);
    if let Some(file) = &query_file {
        sessions.restore_used_queries(file.queries.clone());
    }
    let _shutdown_guard = resources.shutdown.clone().drop_guard();
    let accept_channels = async {
        while let Some(incoming) = incoming.recv().await {
            resources.spawn(serve_channel(agent.clone(), incoming));
        }
    };
    // Unlike a `join`, this polls only the one that was woken, and every query wakes this task three times.
    let duties = FuturesUnordered::from_iter([
        apply_limit_changes(&resources).boxed(),
        pings::join_fleet(&resources).boxed(),
        pings::save_history_periodically(&resources).boxed(),
        log_records::update_log_records(&resources).boxed(),
        write_served_queries(&resources.served_queries, &*resources.runtime, query_file).boxed(),
    ]);
    run_with(accept_channels, duties.count()).await;
    pings::save_history(&resources).await;
    log_records::save_log_records(&resources).await;
    log_records::save_secondary_records(&resources).await;
}

async fn apply_limit_changes(resources: &Resources) {
    let mut limits = resources.config.limits.clone();
    while limits.changed().await.is_ok() {
        (resources.admission).apply_limits(&limits.borrow_and_update());
    }
}

async fn serve_channel(agent: Agent, Incoming { peer, channel }: Incoming) {
    let resources = &agent.resources;
    let mut wire = Wire::new(channel);
    if !matches!(peer, Peer::Node(_)) {
        wire.reader.max_message_bytes = MAX_USER_MESSAGE_BYTES;
    }
    let Ok(hello) = tokio::time::timeout(HELLO_TIMEOUT, wire.reader.receive()).await else {
        return;
    };
    match (&peer, hello) {
        (
            Peer::User(user),
            Ok(Hello::Query {
                signed_query,
                hedge,
                inventory,
                secret,
            }),
        ) => {
            if let Err(cause) = pings::wait_for_current_inventory(resources).await {
                resources.record_refusal(user, cause);
                wire.writer.send(&ToClient::Error(cause.into())).await.ok();
                return;
            }
            Box::pin(serve_client(
                &agent,
                user,
                signed_query,
                hedge,
                inventory,
                secret,
                wire,
            ))
            .await;
        }
        (Peer::User(user), Ok(Hello::Subscription { key })) => {
            Box::pin(resources.subscriptions.serve_client(user, key, wire)).await;
        }
        (Peer::Node(name), Ok(Hello::Open(open))) => {
            Box::pin(callee::serve_caller(&agent, name, *open, wire)).await;
        }
        (_, Ok(Hello::Registry(request))) => {
            Box::pin(serve_registry_request(resources, &peer, &request, wire)).await;
        }
        (Peer::Token(pool), _) => {
            resources.record_refusal(pool, "a join token can only add a node")
        }
        (Peer::Node(name), Ok(Hello::Pings)) => pings::answer_pings(resources, name, wire).await,
        (Peer::Node(name), Ok(Hello::Lease)) => resources.leases.answer_polls(name, wire).await,
        (
            Peer::Node(_),
            Ok(Hello::RouteCheck {
                query_id: Some(id), ..
            }),
        ) if !agent.sessions.has_session(id) => {
            let refusal = ToCaller::Refusal(GapReason::Unreachable);
            wire.writer.send(&refusal).await.ok();
        }
        (
            Peer::Node(_),
            Ok(Hello::RouteCheck {
                forward_to,
                nodes,
                blocking_query_id,
                ..
            }),
        ) => {
            if let Some(query_id) = blocking_query_id {
                resources.admission.report_remote_waiter(query_id);
            }
            route_checks::answer_route_check(resources, forward_to, nodes, wire).await;
        }
        (
            _,
            Err(
                WireError::Closed
                | WireError::Transport(TransportError::Unreachable(_) | TransportError::TimedOut(_)),
            ),
        ) => {}
        (Peer::Node(name), hello) => {
            let (reason, cause) = match hello {
                Ok(_) => (
                    GapReason::Unauthorized,
                    "a node's credential cannot start a query".into(),
                ),
                Err(error) => (GapReason::Version, error.to_string()),
            };
            resources.record_refusal(name, &cause);
            wire.writer.send(&ToCaller::Refusal(reason)).await.ok();
        }
        (Peer::User(user), hello) => {
            let cause = match hello {
                Ok(_) => "a user's credential cannot act as a node".into(),
                Err(error) => error.to_string(),
            };
            resources.record_refusal(user, &cause);
            wire.writer.send(&ToClient::Error(cause)).await.ok();
        }
    }
}
