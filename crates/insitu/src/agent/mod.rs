//! The daemon: connects the store, the trust store, the transport and the cluster protocol.

mod enrolment;
mod joining;
mod logging;
mod memory;
mod monitoring;
mod pid_file;
mod priority;
mod reload;
mod socket;
mod systemd;

use crate::config::AgentFile;
use crate::deployment::ADOPTED_INVENTORY_FILE_NAME;
use crate::host;
use crate::kubernetes::{ApiClient, add_kept_paths, start_pod_watch};
use anyhow::{Context, anyhow, ensure};
use insitu_cluster::{AgentConfig, Limits, run_agent};
use insitu_memory::MemoryPool;
use insitu_model::store::LogStore;
use insitu_protocol::runtime::run_with;
use insitu_query::Micros;
use insitu_query::time::DAY;
use insitu_storage::{Scheduler, StoreConfig};
use insitu_transport::{Listener, TlsNetwork};
use insitu_trust::{
    EXPIRY_NOTICE_PERIOD, Node, PoolSetup, TrustPaths, TrustStore, Verifier, format_time,
    get_current_time,
};
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::time::MissedTickBehavior;

pub use enrolment::{PoolConfig, PoolNode};
pub use pid_file::{find_running_agent, is_unclaimed};

const RELOAD_INTERVAL: Duration = Duration::from_secs(2);

/// How long a stop waits until a peer has the access groups of the node's files. It is shorter than a successor's wait for the
/// state directory's lock.
const GROUP_BACKUP_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);

/// Runs an agent until SIGINT or SIGTERM, with a reload for each SIGHUP, on `socket` or else on the configured address. Calls `report_ready`
/// once it accepts queries, and the other nodes have its inventory.
pub fn run_daemon(
    config_path: &Path,
    socket: Option<TcpListener>,
    pool: Option<(PoolSetup, PoolConfig)>,
    report_ready: impl FnOnce(),
) -> anyhow::Result<()> {
    // Tokio's handler stays for the life of the process, so a reload during the start does not end it.
    let signal_runtime = tokio::runtime::Builder::new_current_thread()
        .enable_io()
        .build()?;
    signal_runtime.block_on(async { signal(SignalKind::hangup()).map(drop) })?;
    drop(signal_runtime);
    // A pool's file is absent or outdated if its disk is not writable.
    let config = (pool.as_ref()).and_then(|(_, it)| Some(it.create_config(it.settings.as_ref()?)));
    let config = &config.unwrap_or_else(|| AgentFile::load(config_path))?;
    host::raise_descriptor_limit()?;
    let _pid_file = pid_file::claim_state_directory(&config.state_directory)?;
    host::hide_new_files_from_others();
    let logger = logging::Logger::install(
        &config.state_directory,
        config.limits.audit_log_size.as_u64(),
        config.log_level.0,
    )?;
    let (pool_setup, pool_config) = pool.unzip();
    let (trust, node) = open_trust_store(config, pool_setup)?;
    // Only `insitu local` passes `socket`, and its logs may be copies from other hosts.
    let shares_writer_clock = socket.is_none() || config.simulated_clock_offset.is_some();
    let socket = socket.map_or_else(|| socket::bind_socket(config.listen, &node.address), Ok)?;
    let query_limits = watch::Sender::new(config.limits.get_query_limits());
    let api_client = Arc::new(ApiClient::new(config.kubernetes.clone()));
    let agent_config = AgentConfig {
        kubernetes: Some(api_client.clone()),
        ..build_agent_config(config, &node, shares_writer_clock, query_limits.subscribe())
    };
    memory::start_purge_thread(query_limits.subscribe())?;

    let scheduler = Scheduler::new(config.limits.scan_threads.get(), config.limits.nice)?;
    let runtime = priority::start_runtime(&config.limits)?;
    let result = runtime.block_on(async {
        let stop_signal = host::watch_stop_signals()?;
        let reload_signals = signal(SignalKind::hangup())?;
        let limited_parts = reload::LimitedParts {
            scheduler: scheduler.clone(),
            query_limits,
            logger: logger.clone(),
        };
        let pod_labels = (config.kubernetes.pod_labels)
            .then(|| start_pod_watch(api_client, &node.name, &config.state_directory));
        let reloader = reload::Reloader::open(config_path, config, &node, trust.clone(), limited_parts, pod_labels, pool_config)?;
        let store: Arc<dyn LogStore> = reloader.store.clone();
        let reloadable_store = reloader.store.clone();
        tokio::spawn(reloader.run(reload_signals));
        let network = Arc::new(TlsNetwork::for_node(trust.clone())?);
        if let Some(address) = config.metrics_listen {
            let socket = tokio::net::TcpListener::bind(address).await;
            let monitor = monitoring::Monitor {
                store: Arc::new(store.clone().into()),
                trust: trust.clone(),
                traffic: network.get_counters(),
                queries: agent_config.metrics.clone(),
                agent: agent_config.status.clone(),
                log_counters: logger.counters.clone(),
            };
            tokio::spawn(
                monitor.serve(socket.with_context(|| format!("cannot listen on metrics_listen {address}"))?),
            );
        }
        let address = socket.local_addr()?;
        let incoming = Listener::start(socket, &network, trust.clone())?;
        let status = agent_config.status.clone();
        let agent = run_agent(agent_config, scheduler, store, trust.clone(), network, incoming);
        let agent = tokio::spawn(agent);
        tokio::spawn(reload_trust_files(trust.clone()));
        tokio::spawn(joining::store_confirmed_inventory(trust.clone()));
        let join_fleet = async {
            run_with(joining::wait_until_ready(&status, &trust), systemd::report_waiting()).await?;
            tracing::info!(node = node.name, %address, version = env!("CARGO_PKG_VERSION"), "the agent is ready");
            report_ready();
            systemd::report_ready();
            tokio::spawn(systemd::ping_watchdog());
            std::future::pending().await
        };
        tokio::select! {
            result = join_fleet => result,
            () = stop_signal => {
                status.stop_requested.cancel();
                tokio::time::timeout(GROUP_BACKUP_TIMEOUT, status.groups_sent.cancelled()).await.ok();
                reloadable_store.save_state().await;
                Ok(())
            }
            result = agent => Err(result.map_or_else(Into::into, |()| anyhow!("the listener stopped"))),
        }
    });
    logger.flush();
    runtime.shutdown_background();
    result
}

/// Also returns this node's entry in the inventory.
fn open_trust_store(
    config: &AgentFile,
    pool_setup: Option<PoolSetup>,
) -> anyhow::Result<(Arc<TrustStore>, Node)> {
    let mut trust = TrustStore::open(TrustPaths {
        credential: config.credential.clone(),
        installed_inventory: config.inventory.clone(),
        adopted_inventory: config.state_directory.join(ADOPTED_INVENTORY_FILE_NAME),
    })?;
    let identity = trust.get_credential().identity.clone();
    ensure!(
        identity.issuer.is_some() == pool_setup.is_some(),
        "{identity} is a pool's node, so its agent needs --join-token-file"
    );
    if let Some(setup) = pool_setup {
        trust = trust.with_pool_setup(setup);
    }
    identity.check_expiry(get_current_time())?;
    if let Some(name) = &config.name {
        let path = config.credential.display();
        ensure!(
            name.0 == identity.name,
            "the config is for node {:?}, but {path} is for {identity}",
            name.0
        );
    }
    let node = trust.find_own_node();
    let node =
        node.with_context(|| format!("{} does not list {identity}", config.inventory.display()))?;
    ensure!(node.retired.is_none(), "{identity} is retired");
    Ok((Arc::new(trust), node))
}

fn build_store_config(
    config: &AgentFile,
    node: &Node,
    fingerprint_seed: u64,
    scheduler: Scheduler,
) -> anyhow::Result<StoreConfig> {
    // Coordinators exclude nodes by the inventory's labels, so those must be the ones that events have.
    let labels = config
        .labels
        .clone()
        .into_iter()
        .chain(node.labels.clone())
        .collect();
    let mut sources = config.resolve_sources(
        config
            .log_directory
            .as_deref()
            .context("log_directory is not resolved")?,
    )?;
    if let Some(directory) = &config.kubernetes.kept_pod_logs {
        add_kept_paths(&mut sources, directory)?;
    }
    logging::check_audit_exclusion(&sources, &config.state_directory)?;
    Ok(StoreConfig {
        node: node.name.clone(),
        labels,
        sources,
        fingerprint_seed,
        index: config.get_index_config(),
        scheduler,
    })
}

fn build_agent_config(
    config: &AgentFile,
    node: &Node,
    shares_writer_clock: bool,
    limits: watch::Receiver<Limits>,
) -> AgentConfig {
    AgentConfig {
        node: node.name.clone(),
        clock_skew: config.clock_skew.0,
        simulated_clock_offset: config.simulated_clock_offset.map_or(0, |offset| offset.0),
        shares_writer_clock,
        feature_level: config
            .simulated_feature_level
            .unwrap_or(insitu_protocol::FEATURE_LEVEL),
        state_directory: Some(config.state_directory.clone()),
        limits,
        memory: MemoryPool::get_process_pool().clone(),
        metrics: Arc::default(),
        status: Arc::default(),
        kubernetes: None,
    }
}

/// Picks up a renewed credential or a replaced inventory file, stores an inventory that came from a peer, and warns
/// daily of a credential that expires soon.
async fn reload_trust_files(trust: Arc<TrustStore>) {
    let mut logged_errors = Vec::new();
    let mut last_expiry_warning = Micros::MIN;
    let mut interval = tokio::time::interval(RELOAD_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        interval.tick().await;
        let now = get_current_time();
        let expiry = trust.get_certificate_expiry();
        if expiry - now < EXPIRY_NOTICE_PERIOD
            && trust.get_pool_setup().is_none()
            && now.saturating_sub(last_expiry_warning) >= DAY
        {
            last_expiry_warning = now;
            let expiry = format_time(expiry);
            tracing::warn!(
                expiry,
                "the credential expires soon; run `insitu node renew`"
            );
        }
        let trust = trust.clone();
        let reload = move || {
            let renewal = trust.reload_credential().map(|is_renewed| {
                if is_renewed {
                    tracing::info!(
                        expiry = format_time(trust.get_certificate_expiry()),
                        "loaded a renewed credential"
                    );
                }
            });
            let results = [renewal, trust.reload_inventory(), trust.store_inventory()];
            Vec::from_iter(
                results
                    .into_iter()
                    .filter_map(Result::err)
                    .map(|error| error.0),
            )
        };
        let Ok(errors) = tokio::task::spawn_blocking(reload).await else {
            return;
        };
        for error in errors
            .iter()
            .filter(|error| !logged_errors.contains(*error))
        {
            tracing::warn!(error, "cannot update the credential or the inventory");
        }
        logged_errors = errors;
    }
}
