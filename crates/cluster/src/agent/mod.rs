//! The state that all queries on one node share, and the loop that accepts channels.

mod access;
pub(crate) mod admission;
pub(crate) mod aggregate_memory;
mod callee;
mod cancelled_queries;
mod clock_history;
mod coordinator;
mod host;
mod inventory_exchange;
pub(crate) mod overload;
mod pacer;
mod pings;
mod route_checks;
mod served_queries;
mod services;
pub(crate) mod session;
pub(crate) mod sessions;
mod used_queries;

pub use pings::UNCONFIRMED_INVENTORY_MESSAGE;

use crate::config::AgentConfig;
use crate::fanout::{Routes, Topology};
use crate::leaf::{FileLists, FollowedPaths, StoreCalls};
use crate::liveness::Peers;
use crate::membership::Membership;
use admission::Budgets;
use clock_history::{ClockHistory, build_peer_key};
use coordinator::serve_client;
use futures::future::join4;
use insitu_join::ClockOffset;
use insitu_model::coverage::GapReason;
use insitu_model::store::{LogStore, Scheduler};
use insitu_protocol::engine_threads::EngineThreads;
use insitu_protocol::runtime::{Runtime, SystemRuntime, run_until, run_with};
use insitu_protocol::{Hello, NodeIndex, ToCaller, ToClient, Wire, WireError};
use insitu_transport::{Incoming, MAX_USER_MESSAGE_BYTES, Network, Peer, TransportError};
use insitu_trust::{Inventory, Verifier};
use parking_lot::Mutex;
use served_queries::{QueryFile, ServedQueries, write_served_queries};
use sessions::Sessions;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

/// How long a new channel may stay without its first message.
const HELLO_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct Agent {
    pub config: AgentConfig,
    pub runtime: Arc<dyn Runtime>,
    pub store: Arc<dyn LogStore>,
    pub verifier: Arc<dyn Verifier>,
    network: Arc<dyn Network>,
    pub sessions: Sessions,
    pub peers: Peers,
    routes: Routes,
    /// The one that was used last, with its inventory.
    topology: Mutex<Option<(Arc<Inventory>, Arc<Topology>)>>,
    pub membership: Membership,
    pub services: services::Services,
    pub budgets: Budgets,
    pacer: pacer::Pacer,
    pub store_calls: Arc<StoreCalls>,
    pub file_lists: FileLists,
    pub followed_paths: FollowedPaths,
    pub cancelled_queries: cancelled_queries::CancelledQueries,
    served_queries: ServedQueries,
    clock_history: Mutex<ClockHistory>,
    shutdown: CancellationToken,
}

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
    let metrics = &config.metrics;
    let limits = config.limits.borrow().clone();
    let mut clock_history = (config.state_directory.as_deref())
        .map(ClockHistory::load)
        .unwrap_or_default();
    clock_history.upgrade_keys(&verifier.get_inventory(), &config.node);
    let agent = Arc::new(Agent {
        sessions: Sessions::new(config.limits.clone(), metrics.clone()),
        peers: Peers::new(metrics.clone()),
        routes: Routes::new(),
        topology: Mutex::default(),
        membership: Membership::new(
            config.node.clone(),
            config.clock_skew,
            runtime.clone(),
            verifier.clone(),
            config.status.clone(),
        ),
        services: services::Services::default(),
        budgets: Budgets::new(&limits, metrics),
        pacer: pacer::Pacer::default(),
        store_calls: Arc::default(),
        file_lists: FileLists::default(),
        followed_paths: FollowedPaths::default(),
        cancelled_queries: cancelled_queries::CancelledQueries::default(),
        served_queries: ServedQueries::new(config.state_directory.is_some()),
        clock_history: Mutex::new(clock_history),
        shutdown: CancellationToken::new(),
        config,
        runtime,
        store,
        verifier,
        network,
    });
    let query_file = agent.config.state_directory.as_deref().map(QueryFile::load);
    if let Some(file) = &query_file {
        agent.sessions.restore_used_queries(file.queries.clone());
    }
    let _shutdown_guard = agent.shutdown.clone().drop_guard();
    let accept_channels = async {
        while let Some(incoming) = incoming.recv().await {
            agent.spawn(serve_channel(agent.clone(), incoming));
        }
    };
    run_with(
        accept_channels,
        join4(
            apply_limit_changes(&agent),
            pings::join_fleet(&agent),
            pings::save_history_periodically(&agent),
            write_served_queries(&agent, query_file),
        ),
    )
    .await;
    pings::save_history(&agent).await;
}

async fn apply_limit_changes(agent: &Agent) {
    let mut limits = agent.config.limits.clone();
    while limits.changed().await.is_ok() {
        let budgets = Budgets::new(&limits.borrow_and_update(), &agent.config.metrics);
        agent.budgets.resize_like(budgets);
    }
}

async fn serve_channel(agent: Arc<Agent>, Incoming { peer, channel }: Incoming) {
    let mut wire = Wire::new(channel);
    if let Peer::User(_) = peer {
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
            if let Err(cause) = pings::wait_for_current_inventory(&agent).await {
                agent.record_refusal(user, cause);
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
        (Peer::Node(name), Ok(Hello::Open(open))) => {
            Box::pin(callee::serve_caller(&agent, name, *open, wire)).await;
        }
        (Peer::Node(name), Ok(Hello::Pings)) => pings::answer_pings(&agent, name, wire).await,
        (Peer::Node(_), Ok(Hello::RouteCheck { forward_to })) => {
            route_checks::answer_route_check(&agent, forward_to, wire).await;
        }
        (_, Err(WireError::Closed | WireError::Transport(TransportError::Unreachable(_)))) => {}
        (Peer::Node(name), hello) => {
            let (reason, cause) = match hello {
                Ok(_) => (
                    GapReason::Unauthorized,
                    "a node's credential cannot start a query".into(),
                ),
                Err(error) => (GapReason::Version, error.to_string()),
            };
            agent.record_refusal(name, &cause);
            wire.writer.send(&ToCaller::Refusal(reason)).await.ok();
        }
        (Peer::User(user), hello) => {
            let cause = match hello {
                Ok(_) => "a user's credential cannot act as a node".into(),
                Err(error) => error.to_string(),
            };
            agent.record_refusal(user, &cause);
            wire.writer.send(&ToClient::Error(cause)).await.ok();
        }
    }
}

pub(crate) fn find_node(inventory: &Inventory, name: &str) -> Option<NodeIndex> {
    inventory
        .nodes
        .iter()
        .position(|node| node.name == name)
        .map(|index| index as NodeIndex)
}

impl Agent {
    /// Runs `task` until it completes or the agent stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let shutdown = self.shutdown.clone().cancelled_owned();
        self.runtime.spawn(Box::pin(async {
            run_until(task, shutdown).await;
        }));
    }

    /// The topology of the first `node_count` nodes of `inventory`.
    pub fn get_topology(&self, inventory: &Arc<Inventory>, node_count: usize) -> Arc<Topology> {
        let mut cached = self.topology.lock();
        cached.take_if(|(known, topology)| {
            !Arc::ptr_eq(known, inventory) || topology.get_node_count() != node_count
        });
        let build = || Arc::new(Topology::new(&inventory.nodes[..node_count]));
        let (_, topology) = cached.get_or_insert_with(|| (inventory.clone(), build()));
        topology.clone()
    }

    pub async fn open_wire(
        &self,
        inventory: &Inventory,
        node: NodeIndex,
    ) -> Result<Wire, GapReason> {
        let node = inventory
            .nodes
            .get(node as usize)
            .ok_or(GapReason::Unreachable)?;
        Ok(Wire::new(
            self.network
                .open(&node.name, &node.address)
                .await
                .map_err(WireError::from)?,
        ))
    }

    pub fn record_refusal(&self, peer: &str, cause: &str) {
        self.config
            .metrics
            .refused_query_count
            .fetch_add(1, Relaxed);
        tracing::warn!(target: "audit", peer, reason = cause, "refused");
    }

    /// This node's clock minus the coordinator's, given the offset of `caller`.
    fn compose_offset(&self, caller: &str, offset: Option<ClockOffset>) -> Option<ClockOffset> {
        let key = build_peer_key(&self.verifier.get_inventory(), &self.config.node, caller);
        self.clock_history.lock().compose(&key, &offset?)
    }
}
