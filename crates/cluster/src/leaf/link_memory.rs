//! Charges the IDs and links that a node keeps to its memory pool.

use super::link_state::{
    BYTES_PER_ID, LinkMemory, MAX_NODE_IDS, ReservedIds, UNCHARGED_ID_COUNT, get_charged_bytes,
};
use super::{Leaf, NodeCall, SelectionKey};
use crate::session::Session;
use futures::future::join_all;
use insitu_join::links::{KeylessCollector, LinkGraph, SortedIds};
use insitu_memory::{Purpose, Reservation};
use insitu_model::coverage::GapReason;
use insitu_protocol::runtime::{run_with, to_duration};
use insitu_protocol::{Hello, ToCaller};
use parking_lot::Mutex;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// The most that a read of all pairs of a window takes.
const LINK_SCAN_BYTES: u64 = 45_000_000;
/// While other queries wait for link memory, a query that has not waited takes it for at most this many IDs.
const MAX_OVERTAKING_IDS: usize = 1 << 15;
/// A query waits for at most this part of the budget, since narrow ones may always hold some of it.
const MAX_AWAITED_PERCENT: u64 = 88;
/// Without a coordinator that orders the waits, two queries may each hold the memory of a node that the other waits for.
/// So a wait ends after the timeout divided by this.
const UNORDERED_WAITS_PER_TIMEOUT: u32 = 4;
const BLOCKING_REPORT_PERIOD: Duration = Duration::from_millis(500);
/// A silent coordinator delays the next reports to the others by this much.
const BLOCKING_REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// The limit on the IDs of `tuple_count` tuples. An event with several IDs may have been counted as one tuple.
fn get_max_id_count(tuple_count: u64) -> usize {
    MAX_NODE_IDS.min(2 * tuple_count as usize + UNCHARGED_ID_COUNT)
}

/// Whether another node coordinates the query, and may have to wait for its client. A plain count sends only summaries.
fn may_pause_remotely(session: &Session) -> bool {
    let request = session.get_request();
    session.interrupt.is_none()
        && (request.options.limit != Some(0) || request.operation.get_aggregate().is_some())
}

impl NodeCall {
    /// Frees the query's IDs and links, and waits up to `max_wait` for the memory of `id_count` IDs with their links.
    /// What exceeds `listed_id_count` IDs is for [`Leaf::add_spare_memory`].
    pub async fn replace_link_memory(
        &self,
        id_count: u64,
        listed_id_count: Option<u64>,
        max_wait: Duration,
    ) -> Result<(), GapReason> {
        let leaf = &self.session.leaf;
        (leaf.links.min_call_number).fetch_max(self.number, Ordering::SeqCst);
        // Other store calls hold their locks for long.
        leaf.call_store(|leaf| {
            leaf.drop_all_links();
            Ok(())
        })
        .await?;
        self.reserve_id_memory(id_count as usize, max_wait).await;
        if let Some(count) = listed_id_count
            && let Some(awaited) = &mut *leaf.links.awaited_memory.lock()
        {
            let listed_bytes = get_charged_bytes(MAX_NODE_IDS.min(count as usize) * BYTES_PER_ID);
            let spare_bytes = awaited.get_amount().saturating_sub(listed_bytes);
            *leaf.links.spare_memory.lock() = Some(awaited.split_off(spare_bytes));
        }
        Ok(())
    }

    /// Waits for the memory that the IDs of the selection `key` may need, in a fleet whose coordinator cannot request that.
    pub async fn wait_for_link_memory(&self, key: SelectionKey) {
        let leaf = &self.session.leaf;
        let Some(selection) = leaf.find_latest_selection(key) else {
            return;
        };
        let id_count = get_max_id_count(selection.tuple_count);
        let reserve = || async {
            drop(leaf.links.awaited_memory.lock().take());
            let drop_links = |leaf: &Leaf| {
                leaf.drop_large_links();
                Ok(())
            };
            let budget = self.session.resources.get_budget(Purpose::Links);
            let byte_count = get_charged_bytes(id_count * BYTES_PER_ID);
            if budget.has_waiters() || budget.try_reserve(byte_count).is_none() {
                _ = leaf.call_store(drop_links).await;
            }
            let max_wait = to_duration(leaf.request.options.timeout) / UNORDERED_WAITS_PER_TIMEOUT;
            self.reserve_id_memory(id_count, max_wait).await;
        };
        if selection.keyless.get().is_none() && id_count > MAX_OVERTAKING_IDS {
            selection.memory_wait.get_or_init(reserve).await;
        }
    }

    async fn reserve_id_memory(&self, id_count: usize, max_wait: Duration) {
        let budget = self.session.resources.get_budget(Purpose::Links);
        let byte_count = get_charged_bytes(MAX_NODE_IDS.min(id_count) * BYTES_PER_ID)
            .min(budget.get_capacity() / 100 * MAX_AWAITED_PERCENT);
        if byte_count > 0 {
            let reserve = budget.reserve_in_order(self.session.get_rank(), byte_count);
            let reserve = run_with(reserve, self.report_blocking_queries());
            let reservation = timeout(max_wait, reserve).await.ok().and_then(Result::ok);
            *self.session.leaf.links.awaited_memory.lock() = reservation;
        }
    }

    /// Keeps telling the coordinators of the queries with link memory on this node that another query waits for it.
    /// Only a coordinator knows whether its client has stopped reading.
    async fn report_blocking_queries(&self) {
        let resources = &self.session.resources;
        let budget = resources.get_budget(Purpose::Links);
        loop {
            sleep(BLOCKING_REPORT_PERIOD).await;
            let sessions = self.session.sessions.list_sessions().into_iter();
            let holders =
                sessions.filter(|it| may_pause_remotely(it) && budget.is_blocking(it.query.id));
            let send_reports = holders.map(|holder| {
                let (inventory, query_id) = (holder.inventory.clone(), holder.query.id);
                let coordinator = holder.start.parameters.coordinator;
                async move {
                    let mut wire = resources.open_wire(&inventory, coordinator).await.ok()?;
                    let report = Hello::RouteCheck {
                        forward_to: None,
                        nodes: Vec::new(),
                        query_id: None,
                        blocking_query_id: Some(query_id),
                    };
                    wire.writer.send(&report).await.ok()?;
                    wire.reader.receive::<ToCaller>().await.ok()
                }
            });
            _ = timeout(BLOCKING_REPORT_TIMEOUT, join_all(send_reports)).await;
        }
    }

    /// Waits for the memory to read all pairs of a window.
    pub async fn reserve_link_scan(&self) -> Result<Reservation, GapReason> {
        let budget = self.session.resources.get_budget(Purpose::LinkScan);
        Ok((budget.reserve_at_most(self.session.get_rank(), LINK_SCAN_BYTES)).await?)
    }
}

impl Leaf {
    /// Fails for a pull from before [`NodeCall::replace_link_memory`], which would take the memory that the query waits for.
    pub fn check_link_pull(&self, call_number: u32) -> Result<(), GapReason> {
        let is_current = call_number >= self.links.min_call_number.load(Ordering::SeqCst);
        is_current.then_some(()).ok_or(GapReason::Deadline)
    }

    pub(super) fn create_link_memory(&self) -> LinkMemory {
        LinkMemory {
            reservation: self
                .resources
                .get_budget(Purpose::Links)
                .create_empty_reservation(),
            byte_count: 0,
            query_id: self.query_id,
        }
    }

    /// With the reservation of [`NodeCall::replace_link_memory`], if there is one.
    pub(super) fn take_awaited_memory(&self) -> LinkMemory {
        let mut memory = self.create_link_memory();
        if let Some(reservation) = self.links.awaited_memory.lock().take() {
            memory.reservation = reservation;
        }
        memory
    }

    /// Moves the spare part of the reservation of [`NodeCall::replace_link_memory`], if there is one, to `memory`.
    pub(super) fn add_spare_memory(&self, memory: &mut LinkMemory) {
        if let Some(spare) = self.links.spare_memory.lock().take() {
            memory.byte_count += spare.get_amount() as usize;
            memory.reservation.merge(spare);
            memory.update_holder();
        }
    }

    /// Keeps the IDs of the at most `tuple_count` tuples that `add_runs` adds, if the budget has room for their links.
    pub(super) fn collect_ids(
        &self,
        tuple_count: u64,
        add_runs: impl FnOnce(&Mutex<KeylessCollector>),
    ) -> ReservedIds {
        let mut link_memory = self.take_awaited_memory();
        let awaited_bytes = link_memory.reservation.get_amount() as usize;
        let min_count = UNCHARGED_ID_COUNT + awaited_bytes / BYTES_PER_ID;
        let mut max_count = get_max_id_count(tuple_count);
        if link_memory.reservation.get_budget().has_waiters() && awaited_bytes == 0 {
            max_count = max_count.min(MAX_OVERTAKING_IDS);
        }
        if !link_memory.try_resize(max_count * BYTES_PER_ID) {
            self.drop_large_links();
        }
        while !link_memory.try_resize(max_count * BYTES_PER_ID) {
            max_count = (max_count / 4 * 3).max(min_count);
        }
        let collector = Mutex::new(KeylessCollector::new(max_count));
        add_runs(&collector);
        let tuples = collector.into_inner().finish();
        let id_count = tuples.ids.as_ref().map_or(0, |_| tuples.id_count as usize);
        let id_bytes = id_count * SortedIds::BYTES_PER_ID;
        let mut memory = LinkMemory {
            reservation: (link_memory.reservation).split_off(get_charged_bytes(id_bytes)),
            byte_count: id_bytes,
            query_id: self.query_id,
        };
        memory.update_holder();
        link_memory.try_resize(id_count * LinkGraph::MAX_BYTES_PER_LINK);
        ReservedIds {
            tuples,
            max_count: max_count as u64,
            _memory: memory,
            link_memory: Mutex::new(Some(link_memory)),
        }
    }
}
