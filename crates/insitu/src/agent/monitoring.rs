//! The HTTP endpoints `/metrics`, `/health` and `/ready`. They need no credential, so they expose counts and no log content.

use super::logging::LogCounters;
use axum::Router;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use insitu_model::store::{LogStore, StoreStatus};
use insitu_query::time::SECOND;
use insitu_transport::TrafficCounters;
use insitu_trust::{TrustStore, Verifier, get_current_time};
use prometheus_client::encoding::{prometheus_text, text};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::sync::Mutex;

const MAX_CONNECTIONS: usize = 64;
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const OPEN_METRICS_CONTENT_TYPE: &str =
    "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub struct Monitor {
    /// Locked for each call, so that a hung disk holds one thread however often it is polled.
    pub store: Arc<Mutex<Arc<dyn LogStore>>>,
    pub trust: Arc<TrustStore>,
    pub traffic: Arc<TrafficCounters>,
    pub queries: Arc<insitu_cluster::Metrics>,
    pub agent: Arc<insitu_cluster::AgentStatus>,
    pub log_counters: Arc<LogCounters>,
}

impl Monitor {
    pub async fn serve(self, socket: TcpListener) -> std::io::Result<()> {
        let router = Router::new()
            .route("/metrics", get(get_metrics))
            .route("/health", get(get_health))
            .route("/ready", get(get_readiness));
        let router = router.with_state(Arc::new(self));
        insitu_server::serve_public_routes(socket.into_std()?, router, MAX_CONNECTIONS).await
    }

    async fn get_store_status(&self) -> Option<StoreStatus> {
        let call = async {
            let store = self.store.clone().lock_owned().await;
            tokio::task::spawn_blocking(move || store.get_status())
                .await
                .ok()
        };
        tokio::time::timeout(STATUS_TIMEOUT, call)
            .await
            .ok()
            .flatten()
    }

    fn check_health(&self, status: Option<&StoreStatus>) -> anyhow::Result<()> {
        self.trust
            .authorize_peer(&self.trust.get_credential().identity, get_current_time())?;
        anyhow::ensure!(
            self.trust.is_inventory_confirmed(),
            insitu_cluster::UNCONFIRMED_INVENTORY_MESSAGE
        );
        anyhow::ensure!(
            !self.agent.is_clone(),
            "this node's address leads to another agent with the same credential, so no query reads this machine's logs"
        );
        anyhow::ensure!(
            status.is_some(),
            "the log files could not be listed within {STATUS_TIMEOUT:?}"
        );
        Ok(())
    }

    fn build_registry(&self, status: Option<&StoreStatus>) -> Registry {
        let mut registry = Registry::with_prefix("insitu");
        registry.register(
            "build",
            "The agent's release",
            Info::new([("version", env!("CARGO_PKG_VERSION"))]),
        );
        registry.register(
            "round_duration_seconds",
            "Rounds of the queries that this node coordinated",
            self.queries.round_durations.0.clone(),
        );
        let (queries, traffic, log) = (&self.queries, &self.traffic, &self.log_counters);
        for (name, help, counter) in [
            (
                "queries",
                "Queries that this node took part in",
                &queries.query_count,
            ),
            (
                "coordinated_queries",
                "Queries that this node coordinated",
                &queries.coordinated_query_count,
            ),
            (
                "calls",
                "Calls of queries that this node has run",
                &queries.call_count,
            ),
            (
                "hedges",
                "Calls repeated for a silent or failed peer",
                &queries.hedge_count,
            ),
            (
                "stalled_reads",
                "Reads of logs that stopped making progress",
                &queries.stalled_store_call_count,
            ),
            (
                "log_read_bytes",
                "Log bytes that queries read",
                &queries.log_bytes_read,
            ),
            (
                "index_read_bytes",
                "Index bytes that queries read",
                &queries.index_bytes_read,
            ),
            (
                "refusals",
                "Connections and requests refused",
                &log.refusals,
            ),
            (
                "dropped_log_lines",
                "Audit and diagnostic lines that were not written",
                &log.dropped_lines,
            ),
            (
                "network_sent_bytes",
                "Bytes sent to agents and clients",
                &traffic.sent_bytes,
            ),
            (
                "network_received_bytes",
                "Bytes received from agents and clients",
                &traffic.received_bytes,
            ),
        ] {
            registry.register(
                name,
                help,
                ConstCounter::new(counter.load(Ordering::Relaxed)),
            );
        }
        let load = |gauge: &AtomicU64| Some(gauge.load(Ordering::Relaxed));
        let memory = insitu_memory::MemoryPool::get_process_pool().get_usage();
        let to_seconds = |time: i64| u64::try_from(time / SECOND).ok();
        for (name, help, value) in [
            (
                "healthy",
                "1 if /health succeeds",
                Some(self.check_health(status).is_ok().into()),
            ),
            (
                "connections",
                "Open connections",
                load(&traffic.open_connections),
            ),
            (
                "active_queries",
                "Queries that are running",
                load(&queries.active_query_count),
            ),
            (
                "suspect_peers",
                "Peers that do not answer",
                load(&queries.suspect_count),
            ),
            (
                "query_memory_bytes",
                "Memory that queries have reserved",
                Some(memory.reserved_bytes),
            ),
            (
                "query_memory_peak_bytes",
                "The most memory that queries have reserved at a time",
                Some(memory.peak_reserved_bytes),
            ),
            (
                "cache_memory_bytes",
                "Memory in caches, which queries evict",
                Some(memory.cached_bytes),
            ),
            (
                "inventory_serial",
                "The inventory's serial number",
                Some(self.trust.get_inventory().serial),
            ),
            (
                "certificate_expiry_seconds",
                "When the credential expires",
                to_seconds(self.trust.get_certificate_expiry()),
            ),
            (
                "log_files",
                "Log files found",
                status.map(|status| status.file_count),
            ),
            (
                "log_bytes",
                "Size of the log files",
                status.map(|status| status.log_bytes),
            ),
            (
                "index_bytes",
                "Size of the index",
                status.map(|status| status.index_bytes),
            ),
            (
                "index_lag_bytes",
                "Log bytes not indexed yet",
                status.map(|status| status.index_lag_bytes),
            ),
            (
                "newest_log_seconds",
                "Time of the newest event",
                status.and_then(|status| to_seconds(status.newest_time?)),
            ),
        ] {
            if let Some(value) = value {
                registry.register(name, help, ConstGauge::new(value));
            }
        }
        registry
    }
}

/// Whether the `Accept` header names OpenMetrics with a weight above 0, and not below that of the text format.
fn prefers_open_metrics(accept: &str) -> bool {
    let find_weight = |media_type: &str| {
        let parse_range = |range: &str| {
            let mut parts = range.split(';').map(str::trim);
            parts
                .next()
                .filter(|name| name.eq_ignore_ascii_case(media_type))?;
            parts
                .find_map(|part| part.strip_prefix("q="))
                .map_or(Some(1.0), |weight| weight.parse().ok())
        };
        accept
            .split(',')
            .filter_map(parse_range)
            .fold(0.0, f32::max)
    };
    let weight = find_weight("application/openmetrics-text");
    weight > 0.0 && weight >= find_weight("text/plain")
}

async fn get_metrics(State(monitor): State<Arc<Monitor>>, headers: HeaderMap) -> impl IntoResponse {
    let registry = monitor.build_registry(monitor.get_store_status().await.as_ref());
    let accepted_types = headers
        .get(header::ACCEPT)
        .and_then(|value| value.to_str().ok());
    let mut body = String::new();
    let (content_type, result) = if accepted_types.is_some_and(prefers_open_metrics) {
        (
            OPEN_METRICS_CONTENT_TYPE,
            text::encode(&mut body, &registry),
        )
    } else {
        (
            prometheus_text::CONTENT_TYPE,
            prometheus_text::encode(&mut body, &registry),
        )
    };
    result.expect("writing to a String cannot fail");
    ([(header::CONTENT_TYPE, content_type)], body)
}

/// Like [`TrustStore::is_listed`], but it also accepts another name of the installed address.
async fn is_machine_listed(trust: &TrustStore) -> bool {
    const LOOKUP_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(1);
    let Some([listed, installed]) = trust.find_own_addresses() else {
        return false;
    };
    let compare_addresses = async {
        let installed = Vec::from_iter(tokio::net::lookup_host(&installed).await.ok()?);
        (tokio::net::lookup_host(&listed).await.ok()?).find(|it| installed.contains(it))
    };
    listed == installed
        || matches!(
            tokio::time::timeout(LOOKUP_TIMEOUT, compare_addresses).await,
            Ok(Some(_))
        )
}

/// Succeeds once every later `complete` result lists this node.
async fn get_readiness(State(monitor): State<Arc<Monitor>>) -> (StatusCode, &'static str) {
    let status = &monitor.agent;
    let is_admitted = status.admitted.is_cancelled() && status.refusal.get().is_none();
    match is_admitted && status.joined.is_cancelled() && monitor.trust.is_inventory_confirmed() {
        true if !is_machine_listed(&monitor.trust).await => (
            StatusCode::SERVICE_UNAVAILABLE,
            "the inventory does not list this machine\n",
        ),
        true => (StatusCode::OK, "ready\n"),
        false => (
            StatusCode::SERVICE_UNAVAILABLE,
            "the agent has not joined\n",
        ),
    }
}

async fn get_health(State(monitor): State<Arc<Monitor>>) -> (StatusCode, String) {
    match monitor.check_health(monitor.get_store_status().await.as_ref()) {
        Ok(()) => (StatusCode::OK, "ok\n".into()),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, format!("{error}\n")),
    }
}
