//! An agent's settings and counters.

use crate::kubernetes::KubernetesApi;
use crate::membership::AgentStatus;
use insitu_memory::MemoryPool;
use insitu_protocol::FeatureLevel;
use insitu_query::Micros;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use tokio::sync::watch;

pub struct AgentConfig {
    pub node: String,
    /// The bound on the difference between two nodes' clocks.
    pub clock_skew: Micros,
    /// Added to the system clock, so that one machine can run agents with skewed clocks.
    pub simulated_clock_offset: Micros,
    /// The logs' timestamps come from the agent's clock, so that its measured offset applies to them.
    pub shares_writer_clock: bool,
    /// [`insitu_protocol::FEATURE_LEVEL`], except in tests of an upgrade.
    pub feature_level: FeatureLevel,
    /// Where the history of clock offsets is kept.
    pub state_directory: Option<PathBuf>,
    /// A new value applies to running queries too, but takes nothing from them that they hold.
    pub limits: watch::Receiver<Limits>,
    /// The agent keeps its limit at [`Limits::query_memory_bytes`].
    pub memory: Arc<MemoryPool>,
    pub metrics: Arc<Metrics>,
    pub status: Arc<AgentStatus>,
    /// Only a registrar of a Kubernetes pool uses it.
    pub kubernetes: Option<Arc<dyn KubernetesApi>>,
}

/// The query limits of the `[limits]` table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Limits {
    /// A coordinator starts no query while this many work on its node. One that only waits for other nodes does not
    /// count.
    pub max_queries: usize,
    /// The queries that may wait at a coordinator. Further ones are refused.
    pub max_queued_queries: usize,
    /// How long a query waits at a coordinator before it is refused.
    pub queue_timeout_ms: u64,
    /// The queries that may be in the first 50 ms of their scan at the same time.
    pub max_running_scans: usize,
    /// The memory that all queries and caches share.
    pub query_memory_bytes: u64,
    /// A pattern query with more tuples in the fleet gets a later `since`.
    pub max_join_tuples: u64,
    /// A query that needs the spans of more traces gets a later `since`.
    pub max_span_traces: u64,
    /// The default of `--stall-timeout`.
    pub stall_timeout_ms: u64,
    /// The threads that one join of a partition may use.
    pub join_thread_count: usize,
    /// For the replies that all queries send to other machines. `None` is no limit.
    pub send_bytes_per_second: Option<NonZeroU64>,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            max_queries: 32,
            max_queued_queries: 128,
            queue_timeout_ms: 2_000,
            max_running_scans: 8,
            query_memory_bytes: 160 << 20,
            max_join_tuples: 250_000_000,
            max_span_traces: 1_000_000,
            stall_timeout_ms: 700,
            join_thread_count: 2,
            send_bytes_per_second: NonZeroU64::new(50 << 20),
        }
    }
}

/// Counters since the agent started, except where a field says "current".
#[derive(Debug, Default)]
pub struct Metrics {
    /// The queries that this agent took part in, in any role.
    pub query_count: AtomicU64,
    pub coordinated_query_count: AtomicU64,
    pub refused_query_count: AtomicU64,
    pub round_durations: crate::RoundDurations,
    /// The calls that this node has run on its own logs, and the probes that it has answered.
    pub call_count: AtomicU64,
    /// The calls repeated because a relay or an owner was silent or failed.
    pub hedge_count: AtomicU64,
    /// The calls to the log store that stopped making progress.
    pub stalled_store_call_count: AtomicU64,
    pub log_bytes_read: AtomicU64,
    pub index_bytes_read: AtomicU64,
    /// Current.
    pub active_query_count: AtomicU64,
    /// Current: the peers that do not answer.
    pub suspect_count: AtomicU64,
}
