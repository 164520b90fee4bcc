//! The ways to reserve: at once, asynchronously in the order of ranks, or by blocking a scan's thread.

use crate::pool::{MemoryPool, PoolState};
use crate::purpose::Share;
use crate::reservation::Reservation;
use futures::channel::oneshot;
use insitu_scheduler::{Work, start_wait};
use parking_lot::MutexGuard;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tokio::time::timeout;

/// After this long, a waiter assumes that the holders wait for it, or are blocked by a hung disk or a slow client.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(15);

/// Lower ranks run first. Every node computes the same rank for a query, so all nodes shed the same ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    /// The number of the user's other running queries.
    pub user_share: u32,
    /// In microseconds since the epoch.
    pub started: i64,
    /// Breaks ties, and identifies the holder for [`Budget::is_blocking`].
    pub query_id: u64,
}

impl Rank {
    /// The order of [`Budget::reserve_short_first`]. All long works have one rank, and so take turns.
    pub(crate) fn from_work(work: &Work, amount: u64) -> Rank {
        Rank {
            user_share: match work.is_long() {
                true => u32::MAX,
                false => (amount >> 20) as u32,
            },
            ..Rank::default()
        }
    }
}

/// Why a wait has ended without a reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReserveError {
    /// The amount exceeds [`Budget::get_capacity`].
    TooLarge,
    /// The waiter had the highest rank in a full queue, or the limit has been lowered.
    Shed,
}

/// One purpose's access to a pool. It is a weighted semaphore whose waiters are served in the order of their rank.
#[derive(Clone)]
pub struct Budget {
    pub(crate) pool: Arc<MemoryPool>,
    pub(crate) index: usize,
}

impl Budget {
    /// A budget of `capacity` units that are not bytes, with a pool of its own.
    pub fn create_semaphore(capacity: u64, max_waiting_count: usize) -> Budget {
        let pool = MemoryPool::with_shares(capacity, &[Share::WHOLE]);
        pool.state.lock().max_waiting_count = max_waiting_count;
        Budget { pool, index: 0 }
    }

    /// Changes the arguments of [`Self::create_semaphore`].
    pub fn resize_semaphore(&self, capacity: u64, max_waiting_count: usize) {
        self.pool.state.lock().max_waiting_count = max_waiting_count;
        self.pool.set_limit(capacity);
    }

    /// The most that the purpose can hold.
    pub fn get_capacity(&self) -> u64 {
        self.pool.state.lock().get_capacity(self.index)
    }

    /// A reservation of nothing, for [`Reservation::try_resize`].
    pub fn create_empty_reservation(&self) -> Reservation {
        Reservation::new(self.clone(), 0)
    }

    /// `None` if `amount` is not available now.
    pub fn try_reserve(&self, amount: u64) -> Option<Reservation> {
        let state = self.pool.state.lock();
        (state.can_grow(self.index, 0, amount)).then(|| self.grant_amount(state, amount))
    }

    /// Whether `amount` more would leave a third of the capacity free.
    pub fn has_spare_capacity(&self, amount: u64) -> bool {
        let state = self.pool.state.lock();
        let reserved = state.accounts[self.index].reserved.saturating_add(amount);
        reserved <= state.get_capacity(self.index) / 3 * 2
    }

    /// Like [`Self::try_reserve`], for work that leaves a third of the capacity to more urgent work.
    pub fn try_reserve_spare(&self, amount: u64) -> Option<Reservation> {
        self.has_spare_capacity(amount)
            .then(|| self.try_reserve(amount))?
    }

    /// Waits for `amount`. If that fits, it overtakes the waiters, so a trace lookup does not wait for a broad join.
    pub async fn reserve(&self, rank: Rank, amount: u64) -> Result<Reservation, ReserveError> {
        self.wait_for_reservation(rank, amount, true).await
    }

    /// Like [`Self::reserve`], but it overtakes no waiter of a lower rank.
    pub async fn reserve_in_order(
        &self,
        rank: Rank,
        amount: u64,
    ) -> Result<Reservation, ReserveError> {
        self.wait_for_reservation(rank, amount, false).await
    }

    /// Like [`Self::reserve`], but an `amount` above the capacity takes the whole budget.
    pub async fn reserve_at_most(
        &self,
        rank: Rank,
        amount: u64,
    ) -> Result<Reservation, ReserveError> {
        self.reserve(rank, amount.min(self.get_capacity())).await
    }

    /// Blocks the thread until `amount` is free, in the order of the calls, and reports progress to `work` meanwhile.
    /// Returns `None` if `work` is cancelled first.
    ///
    /// An `amount` above the capacity runs alone. A thread that holds a reservation of this purpose does not wait. If no
    /// holder calls [`Reservation::report_progress`] for 2 s, the purposes of readers admit the first waiter anyway.
    pub fn reserve_blocking(&self, amount: u64, work: &Work) -> Option<Reservation> {
        self.reserve_blocking_with_rank(Rank::default(), amount, work)
    }

    /// Like [`Self::reserve_blocking`], but a short `work` overtakes the long ones, and the short ones that need more.
    pub fn reserve_short_first(&self, amount: u64, work: &Work) -> Option<Reservation> {
        self.reserve_blocking_with_rank(Rank::from_work(work, amount), amount, work)
    }

    fn reserve_blocking_with_rank(
        &self,
        rank: Rank,
        amount: u64,
        work: &Work,
    ) -> Option<Reservation> {
        let thread_id =
            BuildHasherDefault::<DefaultHasher>::new().hash_one(std::thread::current().id());
        loop {
            let mut state = self.pool.state.lock();
            let account = &state.accounts[self.index];
            let is_first =
                (account.iterate_waiting_ranks().next()).is_none_or(|first| rank < first);
            if account.holders.contains_key(&thread_id)
                || (is_first && state.can_serve(self.index, amount))
            {
                return Some(self.grant_amount(state, amount).assign_holder(thread_id));
            }
            let (ticket, receiver) = self.enqueue_waiter(&mut state, rank, amount);
            drop(state);
            // A lower limit sheds the waiter, which then queues again.
            if let Ok(reservation) = self.block_until_served(ticket, receiver, work) {
                return reservation.map(|reservation| reservation.assign_holder(thread_id));
            }
        }
    }

    /// Whether any work waits for this purpose.
    pub fn has_waiters(&self) -> bool {
        self.has_waiter(|_| true)
    }

    /// Whether work of a lower rank than `rank` waits for this purpose.
    pub fn has_waiter_before(&self, rank: Rank) -> bool {
        self.has_waiter(|other| other < rank)
    }

    /// Whether the query `query_id` holds memory of this purpose, and another query waits for some.
    pub fn is_blocking(&self, query_id: u64) -> bool {
        let state = self.pool.state.lock();
        let account = &state.accounts[self.index];
        account.holders.contains_key(&query_id)
            && (account.iterate_waiting_ranks()).any(|rank| rank.query_id != query_id)
    }

    pub(crate) fn has_waiter(&self, predicate: impl FnMut(Rank) -> bool) -> bool {
        let state = self.pool.state.lock();
        (state.accounts[self.index].iterate_waiting_ranks()).any(predicate)
    }

    fn grant_amount(&self, mut state: MutexGuard<'_, PoolState>, amount: u64) -> Reservation {
        state.add_amount(self.index, amount);
        drop(state);
        self.pool.evict_caches();
        Reservation::new(self.clone(), amount)
    }

    /// Returns the waiter's ticket and channel.
    fn enqueue_waiter(
        &self,
        state: &mut PoolState,
        rank: Rank,
        amount: u64,
    ) -> (u64, oneshot::Receiver<Reservation>) {
        let (sender, receiver) = oneshot::channel();
        state.next_ticket += 1;
        let account = &mut state.accounts[self.index];
        account.remove_cancelled_waiters();
        (account.waiters).insert((rank, state.next_ticket), (amount, sender));
        if account.waiters.len() > state.max_waiting_count {
            account.waiters.pop_last();
        }
        (state.next_ticket, receiver)
    }

    async fn wait_for_reservation(
        &self,
        rank: Rank,
        amount: u64,
        may_overtake: bool,
    ) -> Result<Reservation, ReserveError> {
        let (ticket, mut receiver, mut progress) = {
            let mut state = self.pool.state.lock();
            if amount > state.get_capacity(self.index) {
                return Err(ReserveError::TooLarge);
            }
            let first_rank = state.accounts[self.index].iterate_waiting_ranks().next();
            let is_next = may_overtake || first_rank.is_none_or(|first| rank <= first);
            if is_next && state.can_grow(self.index, 0, amount) {
                return Ok(self
                    .grant_amount(state, amount)
                    .assign_holder(rank.query_id));
            }
            let (ticket, receiver) = self.enqueue_waiter(&mut state, rank, amount);
            (ticket, receiver, state.accounts[self.index].progress)
        };
        let reservation = loop {
            if let Ok(result) = timeout(STALL_TIMEOUT, &mut receiver).await {
                break result.map_err(|_| ReserveError::Shed)?;
            }
            let state = self.pool.state.lock();
            let previous_progress =
                std::mem::replace(&mut progress, state.accounts[self.index].progress);
            if previous_progress == progress
                && let Some(reservation) = self.end_stall(state, ticket)
            {
                break reservation;
            }
        };
        Ok(reservation.assign_holder(rank.query_id))
    }

    /// Serves the waiter with `ticket` beyond the limit, if it is the first and its purpose holds nothing, or allows an excess.
    fn end_stall(&self, mut state: MutexGuard<'_, PoolState>, ticket: u64) -> Option<Reservation> {
        let account = &mut state.accounts[self.index];
        account.remove_cancelled_waiters();
        let is_excess = account.reserved > 0;
        if is_excess && account.excess_count >= account.share.max_excess_count {
            return None;
        }
        let first = account.waiters.first_entry()?;
        let (amount, _) = (first.key().1 == ticket).then(|| first.remove())?;
        account.excess_count += usize::from(is_excess);
        account.is_overdrawn |= !is_excess;
        Some(self.grant_amount(state, amount).set_excess(is_excess))
    }

    /// `Ok(None)` if `work` is cancelled.
    fn block_until_served(
        &self,
        ticket: u64,
        mut receiver: oneshot::Receiver<Reservation>,
        work: &Work,
    ) -> Result<Option<Reservation>, oneshot::Canceled> {
        let _wait = start_wait();
        let mut last_progress = (0, Instant::now());
        while !work.is_cancelled.load(Relaxed) {
            let mut state = self.pool.state.lock();
            if let Some(reservation) = receiver.try_recv()? {
                return Ok(Some(reservation));
            }
            let progress = state.accounts[self.index].progress;
            if progress != last_progress.0 {
                last_progress = (progress, Instant::now());
            }
            if last_progress.1.elapsed() < STALL_TIMEOUT {
                self.pool.granted.wait_for(&mut state, PROGRESS_INTERVAL);
                drop(state);
            } else if let Some(reservation) = self.end_stall(state, ticket) {
                return Ok(Some(reservation));
            } else {
                last_progress.1 = Instant::now();
            }
            work.report_progress();
        }
        drop(receiver);
        self.pool.serve_waiters(self.pool.state.lock());
        Ok(None)
    }
}
