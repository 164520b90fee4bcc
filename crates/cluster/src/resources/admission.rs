//! Bounds the scans and the memory of all queries on one node.

use crate::config::{Limits, Metrics};
use insitu_model::coverage::GapReason;
use insitu_protocol::timeouts::MAX_POLL_PERIOD;
use insitu_query::Micros;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use tokio::sync::oneshot;

/// Hedges on a busy node can ask for hundreds of such scans, each with its own thread and buffers.
const MAX_PARTITION_SCANS: u64 = 4;
/// Each takes up to 45 MB.
const MAX_LINK_SCANS: u64 = 1;

/// Lower ranks run first. Every node computes the same rank for a query, so all nodes shed the same ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    pub user_share: u32,
    pub started: Micros,
    pub query_id: u64,
}

/// Memory is split by use, so that no cycle of waits can form across nodes: an owner waits for `working_memory`
/// and then for its senders, and a sender that gets no `reply_memory` in time does without.
pub(crate) struct Budgets {
    /// One unit for each query at the start of its first round.
    pub scans: Arc<Budget>,
    /// One unit for each scan of a single partition, which has no part of `reply_memory`.
    pub partition_scans: Arc<Budget>,
    /// One unit for each read of all pairs of a window.
    pub link_scans: Arc<Budget>,
    /// For the IDs and links that a node keeps to link its tuples. A wait for it has a timeout.
    pub link_memory: Arc<Budget>,
    /// For the input of joins, and for timelines.
    pub working_memory: Arc<Budget>,
    /// For encoded partitions that their owners have yet to pull, and for very long lines until they are sent.
    pub reply_memory: Arc<Budget>,
    /// For the frames that a relay has yet to forward, and for those beyond an owner's plan. Nothing waits for it.
    pub frame_memory: Arc<Budget>,
    /// For small selections of tuples and for large replies that have been sent, which can be read again instead.
    pub cache_memory: Arc<Budget>,
    /// For the replies that a coordinator keeps for a later revision, and a node's own beyond `cache_memory`. They can be
    /// requested or computed again instead.
    pub revision_memory: Arc<Budget>,
    /// For a node's own aggregate, until it has been sent.
    pub scan_memory: Arc<Budget>,
    /// For a coordinator's merged aggregate and its rows.
    pub merge_memory: Arc<Budget>,
    /// For the large replies that are on their way to this node.
    pub transfer_memory: Arc<Budget>,
}

/// A weighted semaphore whose waiters are served in the order of their rank.
pub(crate) struct Budget {
    capacity: AtomicU64,
    max_waiting_count: AtomicUsize,
    /// Present if the units are bytes.
    metrics: Option<Arc<Metrics>>,
    state: Mutex<BudgetState>,
}

#[derive(Default)]
struct BudgetState {
    reserved: u64,
    /// The second part of the key tells the waiters of one query apart.
    waiting: BTreeMap<(Rank, u64), (u64, oneshot::Sender<Reservation>)>,
    waiter_count: u64,
    /// By query ID, the number of its reservations.
    holders: BTreeMap<u64, usize>,
}

/// A part of a budget, until it is dropped.
pub(crate) struct Reservation {
    amount: u64,
    budget: Arc<Budget>,
    /// The ID of the query that has waited for it.
    holder: Option<u64>,
}

impl Budgets {
    pub fn new(limits: &Limits, metrics: &Arc<Metrics>) -> Budgets {
        let create_memory_budget = |tenths| {
            Budget::new(
                limits.query_memory_bytes / 10 * tenths,
                usize::MAX,
                Some(metrics.clone()),
            )
        };
        Budgets {
            scans: Budget::new(
                limits.max_running_scans.max(1) as u64,
                limits.max_queries.saturating_mul(4),
                None,
            ),
            partition_scans: Budget::new(MAX_PARTITION_SCANS, usize::MAX, None),
            link_scans: Budget::new(MAX_LINK_SCANS, usize::MAX, None),
            link_memory: create_memory_budget(6),
            working_memory: create_memory_budget(6),
            reply_memory: create_memory_budget(3),
            frame_memory: create_memory_budget(5),
            revision_memory: create_memory_budget(2),
            cache_memory: create_memory_budget(1),
            scan_memory: create_memory_budget(2),
            merge_memory: create_memory_budget(3),
            transfer_memory: create_memory_budget(1),
        }
    }

    /// Returns once another query waits for memory that the query `query_id` holds.
    pub async fn wait_until_blocking(&self, query_id: u64) {
        let budgets = [&self.working_memory, &self.link_memory, &self.merge_memory];
        while !budgets.iter().any(|budget| budget.is_blocking(query_id)) {
            tokio::time::sleep(MAX_POLL_PERIOD).await;
        }
    }

    /// Takes the sizes of `other`. What is reserved stays so, even above a lower capacity.
    pub fn resize_like(&self, other: Budgets) {
        let Budgets {
            scans,
            partition_scans,
            link_scans,
            link_memory,
            working_memory,
            reply_memory,
            frame_memory,
            cache_memory,
            revision_memory,
            scan_memory,
            merge_memory,
            transfer_memory,
        } = other;
        self.scans.resize_like(&scans);
        self.partition_scans.resize_like(&partition_scans);
        self.link_scans.resize_like(&link_scans);
        self.link_memory.resize_like(&link_memory);
        self.working_memory.resize_like(&working_memory);
        self.reply_memory.resize_like(&reply_memory);
        self.frame_memory.resize_like(&frame_memory);
        self.cache_memory.resize_like(&cache_memory);
        self.revision_memory.resize_like(&revision_memory);
        self.scan_memory.resize_like(&scan_memory);
        self.merge_memory.resize_like(&merge_memory);
        self.transfer_memory.resize_like(&transfer_memory);
    }
}

impl BudgetState {
    fn has_waiter_before(&self, rank: Rank) -> bool {
        (self.waiting.range(..(rank, 0))).any(|(_, (_, sender))| !sender.is_closed())
    }
}

impl Budget {
    fn resize_like(self: &Arc<Self>, other: &Budget) {
        let capacity = other.capacity.load(Relaxed);
        self.capacity.store(capacity, Relaxed);
        self.max_waiting_count
            .store(other.max_waiting_count.load(Relaxed), Relaxed);
        // A waiter that can no longer fit would block those behind it.
        (self.state.lock().waiting).retain(|_, (amount, _)| *amount <= capacity);
        // Releasing nothing serves the waiters that fit now.
        drop(Reservation {
            amount: 0,
            budget: self.clone(),
            holder: None,
        });
    }

    fn new(capacity: u64, max_waiting_count: usize, metrics: Option<Arc<Metrics>>) -> Arc<Budget> {
        Arc::new(Budget {
            capacity: capacity.into(),
            max_waiting_count: max_waiting_count.into(),
            metrics,
            state: Mutex::default(),
        })
    }

    pub fn try_reserve(self: &Arc<Self>, amount: u64) -> Option<Reservation> {
        self.take(&mut self.state.lock(), amount)
    }

    /// Fails if `amount` exceeds the capacity, or if `rank` is or becomes the highest in a full queue.
    ///
    /// A small amount need not queue behind a large one, so a trace lookup does not wait for a broad join.
    pub async fn reserve(
        self: &Arc<Self>,
        rank: Rank,
        amount: u64,
    ) -> Result<Reservation, GapReason> {
        self.wait_for_reservation(rank, amount, true).await
    }

    /// Like [`Budget::reserve`], but it overtakes no waiter of a lower rank.
    pub async fn reserve_in_order(
        self: &Arc<Self>,
        rank: Rank,
        amount: u64,
    ) -> Result<Reservation, GapReason> {
        self.wait_for_reservation(rank, amount, false).await
    }

    pub fn has_waiter_before(&self, rank: Rank) -> bool {
        self.state.lock().has_waiter_before(rank)
    }

    async fn wait_for_reservation(
        self: &Arc<Self>,
        rank: Rank,
        amount: u64,
        may_overtake: bool,
    ) -> Result<Reservation, GapReason> {
        if amount > self.capacity.load(Relaxed) {
            return Err(GapReason::Budget);
        }
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.state.lock();
            if (may_overtake || !state.has_waiter_before(rank))
                && let Some(reservation) = self.take(&mut state, amount)
            {
                drop(state);
                return Ok(reservation.assign_holder(rank.query_id));
            }
            state.waiter_count += 1;
            let key = (rank, state.waiter_count);
            state.waiting.retain(|_, (_, sender)| !sender.is_closed());
            state.waiting.insert(key, (amount, sender));
            if state.waiting.len() > self.max_waiting_count.load(Relaxed) {
                state.waiting.pop_last();
            }
        }
        let reservation = receiver.await.map_err(|_| GapReason::Overloaded)?;
        Ok(reservation.assign_holder(rank.query_id))
    }

    /// Like [`Budget::reserve`], but an `amount` above the capacity takes the whole budget.
    pub async fn reserve_at_most(
        self: &Arc<Self>,
        rank: Rank,
        amount: u64,
    ) -> Result<Reservation, GapReason> {
        self.reserve(rank, amount.min(self.capacity.load(Relaxed)))
            .await
    }

    pub fn get_capacity(&self) -> u64 {
        self.capacity.load(Relaxed)
    }

    fn is_blocking(&self, query_id: u64) -> bool {
        let state = self.state.lock();
        state.holders.contains_key(&query_id)
            && (state.waiting.iter())
                .any(|((rank, _), (_, sender))| rank.query_id != query_id && !sender.is_closed())
    }

    pub fn has_waiters(&self) -> bool {
        let state = self.state.lock();
        (state.waiting.values()).any(|(_, sender)| !sender.is_closed())
    }

    /// A reservation of nothing, for [`Reservation::try_resize`].
    pub fn create_empty_reservation(self: &Arc<Self>) -> Reservation {
        Reservation {
            amount: 0,
            budget: self.clone(),
            holder: None,
        }
    }

    fn take(self: &Arc<Self>, state: &mut BudgetState, amount: u64) -> Option<Reservation> {
        state.reserved = state
            .reserved
            .checked_add(amount)
            .filter(|&total| total <= self.capacity.load(Relaxed))?;
        self.metrics
            .iter()
            .for_each(|metrics| _ = metrics.reserved_memory_bytes.fetch_add(amount, Relaxed));
        Some(Reservation {
            amount,
            budget: self.clone(),
            holder: None,
        })
    }
}

impl Reservation {
    pub fn get_amount(&self) -> u64 {
        self.amount
    }

    /// See [`Budgets::wait_until_blocking`].
    pub fn assign_holder(mut self, query_id: u64) -> Reservation {
        *self
            .budget
            .state
            .lock()
            .holders
            .entry(query_id)
            .or_default() += 1;
        self.holder = Some(query_id);
        self
    }

    /// Moves up to `amount` into a reservation of its own.
    pub fn split_off(&mut self, amount: u64) -> Reservation {
        let amount = amount.min(self.amount);
        self.amount -= amount;
        Reservation {
            amount,
            budget: self.budget.clone(),
            holder: None,
        }
    }

    /// Changes the amount without waiting. Returns false, and changes nothing, if the budget lacks the difference.
    pub fn try_resize(&mut self, amount: u64) -> bool {
        match amount.checked_sub(self.amount) {
            Some(growth) => match self.budget.try_reserve(growth) {
                Some(mut added) => added.amount = 0,
                None => return false,
            },
            None => drop(Reservation {
                amount: self.amount - amount,
                budget: self.budget.clone(),
                holder: None,
            }),
        }
        self.amount = amount;
        true
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let budget = &self.budget;
        budget.metrics.iter().for_each(|metrics| {
            _ = metrics
                .reserved_memory_bytes
                .fetch_sub(self.amount, Relaxed)
        });
        let mut state = budget.state.lock();
        state.reserved -= self.amount;
        if let Some(holder) = self.holder
            && let Entry::Occupied(mut entry) = state.holders.entry(holder)
        {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
        state.waiting.retain(|_, (_, sender)| !sender.is_closed());
        let mut granted = Vec::new();
        while let Some((_, &(amount, _))) = state.waiting.first_key_value()
            && let Some(reservation) = budget.take(&mut state, amount)
        {
            granted.extend(
                state
                    .waiting
                    .pop_first()
                    .map(|(_, (_, sender))| (sender, reservation)),
            );
        }
        // A reservation that its waiter no longer takes is dropped in turn, which needs the lock.
        drop(state);
        for (sender, reservation) in granted {
            sender.send(reservation).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    fn get_rank(user_share: u32, started: Micros) -> Rank {
        Rank {
            user_share,
            started,
            query_id: 0,
        }
    }

    #[test]
    fn full_queue_sheds_the_highest_rank_and_runs_the_lowest() {
        let budget = Budget::new(1, 2, None);
        let running = budget.try_reserve(1).unwrap();
        let mut waiters = [(5, 1), (0, 3), (0, 2)]
            .map(|(share, started)| budget.reserve(get_rank(share, started), 1).boxed());
        for waiter in &mut waiters {
            assert!(waiter.now_or_never().is_none());
        }
        let [heavy_user, later, earlier] = &mut waiters;
        assert!(matches!(
            heavy_user.now_or_never(),
            Some(Err(GapReason::Overloaded))
        ));
        drop(running);
        assert!(later.now_or_never().is_none());
        assert!(matches!(earlier.now_or_never(), Some(Ok(_))));
        assert!(matches!(later.now_or_never(), Some(Ok(_))));
    }

    #[test]
    fn resizing_serves_the_waiters_that_fit_and_sheds_those_that_never_will() {
        let budget = Budget::new(10, 8, None);
        let _reservation = budget.try_reserve(8).unwrap();
        let mut large = budget.reserve(get_rank(0, 0), 10).boxed();
        let mut small = budget.reserve(get_rank(0, 1), 4).boxed();
        assert!((&mut large).now_or_never().is_none() && (&mut small).now_or_never().is_none());
        budget.resize_like(&Budget::new(5, 8, None));
        assert!(matches!(large.now_or_never(), Some(Err(_))));
        assert!((&mut small).now_or_never().is_none());
        budget.resize_like(&Budget::new(12, 8, None));
        assert!(matches!(small.now_or_never(), Some(Ok(_))));
    }

    #[test]
    fn amount_waits_until_it_fits_unless_it_never_can() {
        let budget = Budget::new(10, 8, None);
        let reservation = budget.try_reserve(6).unwrap();
        assert!(matches!(
            budget.reserve(get_rank(0, 0), 11).now_or_never(),
            Some(Err(GapReason::Budget))
        ));
        let mut waiter = budget.reserve(get_rank(0, 0), 10).boxed();
        assert!((&mut waiter).now_or_never().is_none());
        assert!(matches!(
            budget.reserve(get_rank(0, 1), 4).now_or_never(),
            Some(Ok(_))
        ));
        drop(reservation);
        assert!(matches!(waiter.now_or_never(), Some(Ok(_))));
    }
}
