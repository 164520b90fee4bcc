//! The accounts of all purposes, and the rule that decides whether an amount fits.

use crate::budget::{Budget, Rank};
use crate::cache::EvictableCache;
use crate::purpose::{Purpose, Share};
use crate::reservation::Reservation;
use futures::channel::oneshot;
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Weak};

/// A purpose's only reservation fills the pool up to this, which leaves the rest to small ones within their guarantees.
const MAX_BORROWING_PERCENT: u64 = 90;

/// The memory of one node's queries and caches. The crate's documentation has its rules.
pub struct MemoryPool {
    pub(crate) state: Mutex<PoolState>,
    /// Wakes the threads in [`Budget::reserve_blocking`].
    pub(crate) granted: Condvar,
    pub(crate) cached_bytes: AtomicU64,
    pub(crate) caches: Mutex<Vec<Weak<dyn EvictableCache>>>,
}

/// A pool's present use, and its history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryUsage {
    /// By all purposes.
    pub reserved_bytes: u64,
    /// In all caches.
    pub cached_bytes: u64,
    /// The highest `reserved_bytes` so far.
    pub peak_reserved_bytes: u64,
    /// The reservations that have taken `reserved_bytes` above the limit.
    pub overdraft_count: u64,
}

pub(crate) struct PoolState {
    limit: u64,
    pub accounts: Vec<Account>,
    pub max_waiting_count: usize,
    pub next_ticket: u64,
    peak_reserved: u64,
    overdraft_count: u64,
}

pub(crate) struct Account {
    pub share: Share,
    pub reserved: u64,
    /// By rank and ticket, each with its amount.
    pub waiters: BTreeMap<(Rank, u64), (u64, oneshot::Sender<Reservation>)>,
    /// By the ID of a query or thread, the number of its reservations.
    pub holders: BTreeMap<u64, usize>,
    /// Changes whenever a holder advances.
    pub progress: u64,
    /// The reservations that were granted because the other holders had stalled.
    pub excess_count: usize,
    /// A waiter has needed an overdraft, and the pool is still as full. The next one then does not wait for it again.
    pub is_overdrawn: bool,
}

impl Account {
    pub fn remove_cancelled_waiters(&mut self) {
        self.waiters.retain(|_, (_, sender)| !sender.is_canceled());
    }

    pub fn iterate_waiting_ranks(&self) -> impl Iterator<Item = Rank> {
        let waiters = self.waiters.iter();
        waiters.filter_map(|((rank, _), (_, sender))| (!sender.is_canceled()).then_some(*rank))
    }
}

impl PoolState {
    fn get_percentage(&self, percent: u64) -> u64 {
        (u128::from(self.limit) * u128::from(percent) / 100) as u64
    }

    pub fn get_capacity(&self, index: usize) -> u64 {
        let share = self.accounts[index].share;
        self.get_percentage(share.max_percent).min(share.max_bytes)
    }

    fn sum_reserved(&self) -> u64 {
        self.accounts.iter().map(|account| account.reserved).sum()
    }

    /// Whether a reservation that has `held` in the account `index` may grow by `growth`.
    pub fn can_grow(&self, index: usize, held: u64, growth: u64) -> bool {
        let account = &self.accounts[index];
        let reserved = account.reserved.saturating_add(growth);
        if reserved > self.get_capacity(index) {
            return false;
        }
        if growth == 0 || reserved <= self.get_percentage(account.share.guaranteed_percent) {
            return true;
        }
        let others = (self.accounts.iter().enumerate()).filter(|(other, _)| *other != index);
        let claims = others.map(|(_, other)| self.get_claim(other));
        claims.fold(reserved, u64::saturating_add) <= self.limit
            || (account.reserved == held && self.can_grow_alone(index, growth))
    }

    /// What other accounts must leave to `account`. If it holds nothing, that includes its first waiter's amount.
    fn get_claim(&self, account: &Account) -> u64 {
        let first_waiter = account
            .waiters
            .values()
            .find(|(_, sender)| !sender.is_canceled());
        let needed = match (account.reserved, first_waiter) {
            (0, Some(&(amount, _))) => amount,
            (reserved, _) => reserved,
        };
        needed.max(self.get_percentage(account.share.guaranteed_percent))
    }

    /// The only reservation of a purpose may take most of the others' unused guarantees, since they may wait for it.
    fn can_grow_alone(&self, index: usize, growth: u64) -> bool {
        let account = &self.accounts[index];
        let total = self.sum_reserved().saturating_add(growth);
        !account.share.is_optional
            && (account.is_overdrawn || total <= self.get_percentage(MAX_BORROWING_PERCENT))
    }

    /// Whether `growth` fits in the account `index` if other accounts claim only what they have reserved.
    pub fn can_borrow(&self, index: usize, growth: u64) -> bool {
        self.accounts[index].reserved.saturating_add(growth) <= self.get_capacity(index)
            && self.sum_reserved().saturating_add(growth) <= self.limit
    }

    pub fn add_amount(&mut self, index: usize, amount: u64) {
        let account = &mut self.accounts[index];
        account.reserved += amount;
        account.progress += 1;
        let total = self.sum_reserved();
        self.peak_reserved = self.peak_reserved.max(total);
        if total <= self.get_percentage(MAX_BORROWING_PERCENT) {
            self.accounts[index].is_overdrawn = false;
        }
        self.overdraft_count += u64::from(amount > 0 && total > self.limit);
    }

    /// Whether a waiter for `amount` can be served. One above the capacity is served once it is alone.
    pub fn can_serve(&self, index: usize, amount: u64) -> bool {
        let can_never_fit = amount > self.get_percentage(MAX_BORROWING_PERCENT);
        self.can_grow(index, 0, amount)
            || (self.accounts[index].reserved == 0
                && (can_never_fit || self.can_grow_alone(index, amount)))
    }
}

impl MemoryPool {
    /// A pool of `limit_bytes`.
    pub fn new(limit_bytes: u64) -> Arc<MemoryPool> {
        MemoryPool::with_shares(limit_bytes, &Purpose::ALL.map(Purpose::get_share))
    }

    /// The pool that the stores and decoders of this process use. Only the purposes' own maxima limit it until an agent
    /// calls [`Self::set_limit`].
    pub fn get_process_pool() -> &'static Arc<MemoryPool> {
        static POOL: LazyLock<Arc<MemoryPool>> = LazyLock::new(|| MemoryPool::new(u64::MAX));
        &POOL
    }

    pub(crate) fn with_shares(limit: u64, shares: &[Share]) -> Arc<MemoryPool> {
        let create_account = |&share| Account {
            share,
            reserved: 0,
            waiters: BTreeMap::new(),
            holders: BTreeMap::new(),
            progress: 0,
            excess_count: 0,
            is_overdrawn: false,
        };
        Arc::new(MemoryPool {
            state: Mutex::new(PoolState {
                limit,
                accounts: shares.iter().map(create_account).collect(),
                max_waiting_count: usize::MAX,
                next_ticket: 0,
                peak_reserved: 0,
                overdraft_count: 0,
            }),
            granted: Condvar::new(),
            cached_bytes: AtomicU64::new(0),
            caches: Mutex::default(),
        })
    }

    /// The handle through which work of `purpose` reserves memory.
    pub fn get_budget(self: &Arc<Self>, purpose: Purpose) -> Budget {
        Budget {
            pool: self.clone(),
            index: purpose as usize,
        }
    }

    /// In bytes.
    pub fn get_limit(&self) -> u64 {
        self.state.lock().limit
    }

    /// What is reserved stays so, even above a lower limit. Waiters that can no longer fit fail.
    pub fn set_limit(self: &Arc<Self>, limit_bytes: u64) {
        let mut state = self.state.lock();
        state.limit = limit_bytes;
        for index in 0..state.accounts.len() {
            let capacity = state.get_capacity(index);
            (state.accounts[index].waiters).retain(|_, (amount, _)| *amount <= capacity);
        }
        self.serve_waiters(state);
    }

    /// For metrics and tests.
    pub fn get_usage(&self) -> MemoryUsage {
        let state = self.state.lock();
        MemoryUsage {
            reserved_bytes: state.sum_reserved(),
            cached_bytes: self.cached_bytes.load(Relaxed),
            peak_reserved_bytes: state.peak_reserved,
            overdraft_count: state.overdraft_count,
        }
    }

    /// Frees the entries of all caches that have outlived their cache's idle timeout.
    pub fn remove_expired_entries(&self) {
        self.list_caches()
            .iter()
            .for_each(|cache| cache.remove_expired());
    }

    fn list_caches(&self) -> Vec<Arc<dyn EvictableCache>> {
        let mut caches = self.caches.lock();
        caches.retain(|cache| cache.strong_count() > 0);
        caches.iter().filter_map(Weak::upgrade).collect()
    }

    /// What the caches may hold together.
    pub(crate) fn get_unreserved_bytes(&self) -> u64 {
        let state = self.state.lock();
        state.limit.saturating_sub(state.sum_reserved())
    }

    /// Shrinks the caches until they fit beside the reservations. The caller holds no lock.
    pub(crate) fn evict_caches(&self) {
        self.shrink_caches(|| self.get_unreserved_bytes());
    }

    /// Shrinks the caches, the largest first, until they hold at most `get_max_bytes()`. The caller holds no lock.
    pub fn shrink_caches(&self, get_max_bytes: impl Fn() -> u64) {
        let get_excess = || match self.cached_bytes.load(Relaxed) {
            0 => 0,
            cached_bytes => cached_bytes.saturating_sub(get_max_bytes()),
        };
        if get_excess() == 0 {
            return;
        }
        let mut caches = self.list_caches();
        caches.sort_by_cached_key(|cache| std::cmp::Reverse(cache.get_size_bytes()));
        for cache in caches {
            match get_excess() {
                0 => return,
                excess_bytes => cache.evict_bytes(excess_bytes),
            }
        }
    }

    /// Serves each account's waiters in order, as far as they fit.
    pub(crate) fn serve_waiters(self: &Arc<Self>, mut state: MutexGuard<'_, PoolState>) {
        let mut grants = Vec::new();
        let is_half_empty = state.sum_reserved() <= state.limit / 2;
        for index in 0..state.accounts.len() {
            state.accounts[index].is_overdrawn &= !is_half_empty;
            state.accounts[index].remove_cancelled_waiters();
            while let Some((_, &(amount, _))) = state.accounts[index].waiters.first_key_value()
                && state.can_serve(index, amount)
                && let Some((_, (_, sender))) = state.accounts[index].waiters.pop_first()
            {
                state.add_amount(index, amount);
                let pool = self.clone();
                grants.push((sender, Reservation::new(Budget { pool, index }, amount)));
            }
        }
        // A reservation that its waiter no longer takes is dropped in turn, which needs the lock.
        drop(state);
        self.evict_caches();
        if !grants.is_empty() {
            for (sender, reservation) in grants {
                sender.send(reservation).ok();
            }
            // After this, no thread is between its check of the channel and its wait. Holding the lock any longer would
            // pass it to a waiter, which may have the low priority.
            drop(self.state.lock());
            self.granted.notify_all();
        }
    }
}
