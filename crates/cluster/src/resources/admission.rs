//! Bounds the scans of all queries on one node, and gives them access to its memory.

use crate::config::Limits;
use insitu_memory::{Budget, MemoryPool, Purpose, Rank};
use insitu_protocol::runtime::{run_until, run_with};
use insitu_protocol::timeouts::MAX_POLL_PERIOD;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{broadcast, watch};

/// Hedges on a busy node can ask for hundreds of such scans, each with its own thread and buffers.
const MAX_PARTITION_SCANS: u64 = 4;
/// A query whose client does not read holds a page of results that is not reserved.
const MAX_PAUSED_CLIENTS: u64 = 8;
/// A node repeats its report while it has a waiter, so one that overflows this queue is only delayed.
const MAX_QUEUED_WAITER_REPORTS: usize = 64;
const WAITING_SCANS_PER_QUERY: usize = 4;
/// A call of a completion returns its permit after this long, so one that waits for the disk, for memory or for other
/// nodes blocks no other.
const MAX_COMPLETION_PERMIT_DURATION: Duration = Duration::from_millis(500);
/// Besides two for each scan thread. With fewer, the core idles while a slow host's network thread passes a permit on.
const EXTRA_COMPLETION_CALLS: u64 = 2;

pub(crate) struct Admission {
    /// One unit for each query at the start of its first round.
    pub scans: Budget,
    /// One unit for each scan of a single partition, which has no memory of [`Purpose::Reply`].
    pub partition_scans: Budget,
    /// In bytes, for the frames of all queries together that [`Purpose::Frame`] has no room for.
    pub excess_frames: Budget,
    /// In bytes: the part of [`Purpose::Join`] that the pages of span queries may hold, each for a whole round.
    pub span_pages: Budget,
    /// In bytes, for the outlines that this node is reading for all owners together.
    pub span_reads: Budget,
    /// One unit for each query that this node coordinates, and keeps although its client does not read.
    paused_clients: Budget,
    /// The arguments of [`Admission::report_remote_waiter`].
    blocking_query_ids: broadcast::Sender<u64>,
    /// One unit for each call that [`Admission::run_completion_call`] has just started.
    completion_calls: Budget,
    /// The number of [`UrgentQuery`] guards.
    urgent_count: watch::Sender<usize>,
    memory: Arc<MemoryPool>,
}

/// While it exists, the completions of the other queries on its coordinator wait.
pub(crate) struct UrgentQuery(watch::Sender<usize>);

impl Drop for UrgentQuery {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

impl Admission {
    pub fn new(limits: &Limits, memory: Arc<MemoryPool>) -> Admission {
        let admission = Admission {
            scans: Budget::create_semaphore(0, 0),
            partition_scans: Budget::create_semaphore(MAX_PARTITION_SCANS, usize::MAX),
            excess_frames: Budget::create_semaphore(0, 0),
            span_pages: Budget::create_semaphore(0, 0),
            span_reads: Budget::create_semaphore(0, 0),
            paused_clients: Budget::create_semaphore(MAX_PAUSED_CLIENTS, 0),
            blocking_query_ids: broadcast::Sender::new(MAX_QUEUED_WAITER_REPORTS),
            completion_calls: Budget::create_semaphore(0, 0),
            urgent_count: watch::Sender::default(),
            memory,
        };
        admission.apply_limits(limits);
        admission
    }

    /// What is reserved stays so, even above a lower limit.
    pub fn apply_limits(&self, limits: &Limits) {
        self.memory.set_limit(limits.query_memory_bytes);
        let join_bytes = self.memory.get_budget(Purpose::Join).get_capacity();
        self.excess_frames.resize_semaphore(join_bytes / 4, 0);
        (self.span_pages).resize_semaphore(join_bytes / 3 * 2, usize::MAX);
        (self.span_reads).resize_semaphore(join_bytes / 8 * 3, usize::MAX);
        self.completion_calls.resize_semaphore(
            EXTRA_COMPLETION_CALLS + 2 * limits.join_thread_count as u64,
            usize::MAX,
        );
        self.scans.resize_semaphore(
            limits.max_running_scans.max(1) as u64,
            limits.max_queries.saturating_mul(WAITING_SCANS_PER_QUERY),
        );
    }

    pub fn add_urgent_query(&self) -> UrgentQuery {
        self.urgent_count.send_modify(|count| *count += 1);
        UrgentQuery(self.urgent_count.clone())
    }

    /// Returns once this node coordinates no [`UrgentQuery`].
    pub async fn wait_for_urgent_queries(&self) {
        let mut counts = self.urgent_count.subscribe();
        counts.wait_for(|&count| count == 0).await.ok();
    }

    /// Runs `call` in turn with those of the other completions. When a sick node answers, a hundred queries can repeat a
    /// round at once, and on a slow host their threads would take the core and the locks from new queries.
    pub async fn run_completion_call<T>(&self, rank: Rank, call: impl Future<Output = T>) -> T {
        let permit = self.completion_calls.reserve(rank, 1).await;
        let release_permit = async {
            tokio::time::sleep(MAX_COMPLETION_PERMIT_DURATION).await;
            drop(permit);
        };
        run_with(call, release_permit).await
    }

    /// Returns once the query `query_id`, whose client does not read, must end. That client can resume it later.
    pub async fn keep_paused_query(&self, query_id: u64) {
        if let Some(_permit) = self.paused_clients.try_reserve(1) {
            let mut ids = self.blocking_query_ids.subscribe();
            let wait_for_report = async { while ids.recv().await != Ok(query_id) {} };
            run_until(self.wait_until_blocking(query_id), wait_for_report).await;
        }
    }

    /// Ends the query `query_id` if it is paused, since a query on another node waits for memory that it holds there.
    pub fn report_remote_waiter(&self, query_id: u64) {
        self.blocking_query_ids.send(query_id).ok();
    }

    /// Returns once another query waits for memory that the query `query_id` holds on this node.
    pub async fn wait_until_blocking(&self, query_id: u64) {
        let purposes = [Purpose::Join, Purpose::Links, Purpose::Merge];
        let budgets = purposes.map(|purpose| self.memory.get_budget(purpose));
        while !(budgets.iter().chain([&self.span_pages])).any(|budget| budget.is_blocking(query_id))
        {
            tokio::time::sleep(MAX_POLL_PERIOD).await;
        }
    }
}
