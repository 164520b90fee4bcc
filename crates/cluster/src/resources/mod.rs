//! What all queries on one node share: its memory, store, clock, caches and peers.

pub(crate) mod admission;
pub(crate) mod aggregate_memory;
pub(crate) mod cancelled_queries;
pub(crate) mod clock_history;
mod clock_movement;
pub(crate) mod clock_samples;
mod clock_slews;
pub(crate) mod clock_steps;
#[cfg(test)]
mod clock_tests;
pub(crate) mod file_lists;
pub(crate) mod followed_paths;
pub(crate) mod followers;
pub(crate) mod log_records;
mod node_index;
pub(crate) mod overload;
mod pacer;
pub(crate) mod page_shares;
mod ping_budget;
pub(crate) mod reserved_bytes;
pub(crate) mod served_queries;
mod services;
mod slow_calls;
pub(crate) mod store_calls;
mod subscriptions;
pub(crate) mod tuple_history;
mod uptimes;
pub(crate) mod used_queries;

pub(crate) use node_index::find_node;

use crate::config::AgentConfig;
use crate::fanout::{Routes, Topology};
use crate::liveness::{Leases, Peers};
use crate::membership::Membership;
use admission::Admission;
use clock_history::{CallerClock, ClockHistory, build_peer_key};
use clock_movement::ClockReading;
use clock_samples::PingTimes;
use clock_steps::ClockSteps;
use file_lists::FileLists;
use followed_paths::FollowedPaths;
use insitu_memory::{Budget, Purpose};
use insitu_model::coverage::GapReason;
use insitu_model::store::LogStore;
use insitu_protocol::runtime::{JobKind, run_blocking};
use insitu_protocol::runtime::{Runtime, run_until};
use insitu_protocol::{NodeIndex, Start, Wire, WireError};
use insitu_query::Micros;
use insitu_query::time::Window;
use insitu_transport::Network;
use insitu_trust::{Inventory, Verifier};
use log_records::LogRecords;
use parking_lot::{Mutex, MutexGuard};
use served_queries::ServedQueries;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use store_calls::StoreCalls;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

/// A query's first bytes count towards the rate but never wait, so a narrow query does not queue behind a broad one.
const UNDELAYED_BYTES: u64 = 1 << 20;

pub(crate) struct Resources {
    pub config: AgentConfig,
    pub runtime: Arc<dyn Runtime>,
    pub store: Arc<dyn LogStore>,
    pub verifier: Arc<dyn Verifier>,
    pub network: Arc<dyn Network>,
    pub peers: Peers,
    pub leases: Leases,
    pub routes: Routes,
    /// The one that was used last, with its inventory.
    topology: Mutex<Option<(Arc<Inventory>, Arc<Topology>)>>,
    pub membership: Membership,
    pub services: services::Services,
    pub tuple_history: tuple_history::TupleHistory,
    pub uptimes: uptimes::Uptimes,
    pub admission: Admission,
    pacer: pacer::Pacer,
    pub slow_calls: slow_calls::SlowCalls,
    pub page_shares: page_shares::PageShares,
    pub ping_budget: ping_budget::PingBudget,
    pub store_calls: Arc<StoreCalls>,
    pub subscriptions: subscriptions::Subscriptions,
    pub file_lists: FileLists,
    pub followed_paths: FollowedPaths,
    pub followers: followers::Followers,
    pub cancelled_queries: cancelled_queries::CancelledQueries,
    pub served_queries: ServedQueries,
    pub clock_history: Mutex<ClockHistory>,
    clock_steps: Mutex<ClockSteps>,
    /// `None` without a state directory.
    pub log_records: Option<Mutex<LogRecords>>,
    pub earlier_record_received: tokio::sync::Notify,
    pub shutdown: CancellationToken,
}

impl Resources {
    /// The time since a coordinator started the query. Without a measurement, the clocks are assumed to agree.
    pub fn estimate_query_age(&self, start: &Start) -> Micros {
        match start.start_uptime {
            Some(uptime) => self.uptimes.get_uptime().time.saturating_sub(uptime.time),
            None => (self.runtime.get_time()).saturating_sub(start.parameters.started),
        }
    }

    pub fn new(
        runtime: Arc<dyn Runtime>,
        config: AgentConfig,
        store: Arc<dyn LogStore>,
        verifier: Arc<dyn Verifier>,
        network: Arc<dyn Network>,
    ) -> Resources {
        let metrics = &config.metrics;
        let limits = config.limits.borrow().clone();
        let mut clock_history = (config.state_directory.as_deref())
            .map(ClockHistory::load)
            .unwrap_or_default();
        clock_history.upgrade_keys(&verifier.get_inventory(), &config.node);
        let membership = Membership::new(
            config.node.clone(),
            config.clock_skew,
            runtime.clone(),
            verifier.clone(),
            config.status.clone(),
        );
        let clock_steps =
            ClockSteps::load(config.state_directory.as_deref(), membership.instance_id);
        Resources {
            peers: Peers::new(metrics.clone()),
            leases: Leases::default(),
            routes: Routes::default(),
            topology: Mutex::default(),
            uptimes: uptimes::Uptimes::new(membership.instance_id, runtime.clone()),
            membership,
            services: services::Services::default(),
            tuple_history: tuple_history::TupleHistory::default(),
            admission: Admission::new(&limits, config.memory.clone()),
            pacer: pacer::Pacer::default(),
            slow_calls: slow_calls::SlowCalls::default(),
            page_shares: page_shares::PageShares::default(),
            ping_budget: Default::default(),
            store_calls: Arc::default(),
            subscriptions: subscriptions::Subscriptions::default(),
            file_lists: FileLists::new(&config.memory),
            followed_paths: FollowedPaths::default(),
            followers: followers::Followers::default(),
            cancelled_queries: cancelled_queries::CancelledQueries::default(),
            served_queries: ServedQueries::new(config.state_directory.is_some()),
            clock_history: Mutex::new(clock_history),
            clock_steps: Mutex::new(clock_steps),
            log_records: config.state_directory.as_ref().map(|directory| {
                let bytes = std::fs::read(directory.join(log_records::FILE_PATH));
                let now = runtime.get_time();
                let mut records = LogRecords::new(&config.node, &bytes.unwrap_or_default(), now);
                let bytes = std::fs::read(directory.join(log_records::SECONDARY_FILE_PATH));
                records.load_secondary_records(&bytes.unwrap_or_default());
                records.needs_groups = store.needs_group_backup();
                Mutex::new(records)
            }),
            earlier_record_received: Default::default(),
            shutdown: CancellationToken::new(),
            config,
            runtime,
            store,
            verifier,
            network,
        }
    }

    pub fn get_budget(&self, purpose: Purpose) -> Budget {
        self.config.memory.get_budget(purpose)
    }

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

    /// Replaces the clock offset of `caller` in `start` with this node's.
    pub fn compose_offset(&self, caller: &str, start: &mut Start) {
        let Some(offset) = start.clock_offset.take() else {
            return;
        };
        let key = build_peer_key(&self.verifier.get_inventory(), &self.config.node, caller);
        let steps = self.sample_own_clock();
        let caller = CallerClock {
            offset: &offset,
            movement: start.clock_movement.replace(steps.get_reading().movement),
            reference_changes: &start.reference_changes,
        };
        start.clock_offset = self.clock_history.lock().compose(&key, &caller, &steps);
    }

    pub fn add_clock_sample(&self, peer_key: &str, ping: &PingTimes) {
        let mut steps = self.clock_steps.lock();
        (self.clock_history.lock()).add_sample(peer_key, ping, &mut steps);
    }

    pub fn read_own_clock(&self) -> ClockReading {
        let reading = self.sample_own_clock().get_reading();
        let time = self.runtime.get_time();
        ClockReading { time, ..reading }
    }

    /// The steps of this node's clock until now.
    pub fn sample_own_clock(&self) -> MutexGuard<'_, ClockSteps> {
        let mut steps = self.clock_steps.lock();
        steps.take_sample(&*self.runtime);
        steps
    }

    /// Returns once a query that has sent `sent_bytes` to other machines may send `byte_count` more.
    pub async fn wait_for_send_rate(&self, sent_bytes: u64, byte_count: u64) {
        let Some(rate) = self.config.limits.borrow().send_bytes_per_second else {
            return;
        };
        let now = Instant::now();
        let time = self.pacer.schedule_bytes(byte_count, rate.get(), now);
        if time > now && byte_count > 0 && sent_bytes >= UNDELAYED_BYTES {
            sleep_until(time).await;
        }
    }

    pub async fn update_own_services(&self) {
        let store = self.store.clone();
        let list = run_blocking(&*self.runtime, JobKind::Store(Arc::default()), move || {
            store.list_services()
        });
        if let (Ok(services), Some(node)) = (list.await, self.find_own_node()) {
            self.services
                .set_services(node, services.into_iter().collect());
        }
    }

    /// Gives `log_records` a new listing. It blocks like a call to the store.
    pub fn list_recorded_files(&self) {
        while let Some(records) = &self.log_records {
            let restored_time = records.lock().get_restored_time();
            let snapshot = self.store.open_unchecked_snapshot(Arc::default()).0;
            let (files, deleted_files) = (snapshot.list_files(), snapshot.list_deleted_files());
            let mut ends = records.lock().list_expected_ends(&files);
            ends.retain(|&(generation, end)| snapshot.has_file_end(generation, end) == Some(false));
            let (groups, now) = (self.store.encode_group_backup(), self.runtime.get_time());
            let mut records = records.lock();
            // Otherwise a peer has returned a record meanwhile, whose groups and files this listing has not seen.
            if records.get_restored_time() == restored_time {
                return records.set_files(&files, &deleted_files, &ends, groups.into(), now);
            }
        }
    }

    /// See [`LogRecords::list_lost_windows`]. It may block like a call to the store.
    pub fn list_lost_windows(&self) -> Vec<Window> {
        let Some(records) = &self.log_records else {
            return Vec::new();
        };
        if records.lock().needs_listing {
            self.list_recorded_files();
        }
        records.lock().list_lost_windows()
    }

    pub fn list_own_services(&self) -> Vec<String> {
        self.find_own_node()
            .map(|node| self.services.list_services(node))
            .unwrap_or_default()
    }

    fn find_own_node(&self) -> Option<NodeIndex> {
        find_node(&self.verifier.get_inventory(), &self.config.node)
    }
}
