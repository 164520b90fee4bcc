//! The `[limits]` table.

use super::values::Duration;
use bytesize::ByteSize;
use insitu_cluster::Limits;
use insitu_query::time::MILLISECOND;
use serde::Deserialize;
use std::num::{NonZeroU64, NonZeroUsize};

/// The optional keys are those of [`Limits`], which has their meaning and their defaults.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LimitsTable {
    pub scan_threads: NonZeroUsize,
    pub network_threads: NonZeroUsize,
    /// The cores that the network threads may run on. Empty means all.
    pub network_cores: Vec<usize>,
    /// How far the priority of the threads that read logs lies below that of the network threads.
    pub nice: u8,
    pub audit_log_size: ByteSize,
    query_memory: Option<ByteSize>,
    max_queries: Option<NonZeroUsize>,
    max_queued_queries: Option<usize>,
    queue_timeout: Option<Duration>,
    max_running_scans: Option<NonZeroUsize>,
    max_join_tuples: Option<NonZeroU64>,
    max_span_traces: Option<NonZeroU64>,
    stall_timeout: Option<Duration>,
    send_per_second: Option<ByteSize>,
}

impl Default for LimitsTable {
    fn default() -> LimitsTable {
        // A CPU quota is already a share of the machine, so it caps the threads and is not divided again.
        let quota = crate::host::get_core_count();
        let core_count = crate::host::list_cores().map_or(quota, |cores| cores.len());
        let clamp_threads = |count: usize, max| {
            NonZeroUsize::new(count.min(max).min(quota)).unwrap_or(NonZeroUsize::MIN)
        };
        LimitsTable {
            scan_threads: clamp_threads(core_count / 2, 8),
            network_threads: clamp_threads(core_count / 4, 4),
            network_cores: Vec::new(),
            nice: 10,
            audit_log_size: ByteSize::mib(64),
            query_memory: None,
            max_queries: None,
            max_queued_queries: None,
            queue_timeout: None,
            max_running_scans: None,
            max_join_tuples: None,
            max_span_traces: None,
            stall_timeout: None,
            send_per_second: None,
        }
    }
}

impl LimitsTable {
    pub fn get_query_limits(&self) -> Limits {
        let defaults = Limits::default();
        let to_milliseconds = |duration: Duration| (duration.0 / MILLISECOND).unsigned_abs();
        Limits {
            join_thread_count: self.scan_threads.get(),
            query_memory_bytes: self
                .query_memory
                .map_or(defaults.query_memory_bytes, |size| size.as_u64()),
            max_queries: self.max_queries.map_or(defaults.max_queries, usize::from),
            max_queued_queries: self
                .max_queued_queries
                .unwrap_or(defaults.max_queued_queries),
            queue_timeout_ms: self
                .queue_timeout
                .map_or(defaults.queue_timeout_ms, to_milliseconds),
            max_running_scans: self
                .max_running_scans
                .map_or(defaults.max_running_scans, usize::from),
            max_join_tuples: self
                .max_join_tuples
                .map_or(defaults.max_join_tuples, u64::from),
            max_span_traces: (self.max_span_traces).map_or(defaults.max_span_traces, u64::from),
            send_bytes_per_second: (self.send_per_second)
                .map_or(defaults.send_bytes_per_second, |size| {
                    NonZeroU64::new(size.as_u64())
                }),
            stall_timeout_ms: self
                .stall_timeout
                .map_or(defaults.stall_timeout_ms, to_milliseconds),
        }
    }
}
