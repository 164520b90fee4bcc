//! A part of a pool, held until it is dropped.

use crate::budget::Budget;
use crate::pool::Account;
use std::collections::btree_map::Entry;

/// A part of a [`Budget`], until it is dropped.
pub struct Reservation {
    budget: Budget,
    amount: u64,
    /// The ID of the query or thread that has waited for it.
    holder: Option<u64>,
    /// It was granted because the other holders had stalled.
    is_excess: bool,
}

impl Reservation {
    /// The account of `budget` includes `amount` already.
    pub(crate) fn new(budget: Budget, amount: u64) -> Reservation {
        Reservation {
            budget,
            amount,
            holder: None,
            is_excess: false,
        }
    }

    pub(crate) fn set_excess(mut self, is_excess: bool) -> Reservation {
        self.is_excess = is_excess;
        self
    }

    /// In bytes, or in a semaphore's units.
    pub fn get_amount(&self) -> u64 {
        self.amount
    }

    /// The budget that it is a part of.
    pub fn get_budget(&self) -> &Budget {
        &self.budget
    }

    /// Names the query for [`Budget::is_blocking`].
    pub fn assign_holder(mut self, holder_id: u64) -> Reservation {
        self.set_holder(Some(holder_id));
        self
    }

    /// Replaces or removes the holder of [`Self::assign_holder`].
    pub fn set_holder(&mut self, holder_id: Option<u64>) {
        let previous_id = std::mem::replace(&mut self.holder, holder_id);
        if previous_id != holder_id {
            let account = &mut self.budget.pool.state.lock().accounts[self.budget.index];
            remove_holder(account, previous_id);
            if let Some(id) = holder_id {
                *account.holders.entry(id).or_default() += 1;
            }
        }
    }

    /// Tells the threads in [`Budget::reserve_blocking`] that the holder advances.
    pub fn report_progress(&self) {
        self.budget.pool.state.lock().accounts[self.budget.index].progress += 1;
    }

    /// Moves up to `amount` into a reservation of its own.
    pub fn split_off(&mut self, amount: u64) -> Reservation {
        let amount = amount.min(self.amount);
        self.amount -= amount;
        Reservation::new(self.budget.clone(), amount)
    }

    /// Takes over the amount of `other`, which must be of the same budget.
    pub fn merge(&mut self, mut other: Reservation) {
        debug_assert_eq!(self.budget.index, other.budget.index);
        self.amount += std::mem::take(&mut other.amount);
    }

    /// Changes the amount without waiting. Returns false, and changes nothing, if the budget lacks the difference.
    pub fn try_resize(&mut self, amount: u64) -> bool {
        self.resize(amount, false)
    }

    /// Like [`Self::try_resize`], but it may also take the unused guarantees of other purposes. It is for work that can
    /// neither wait nor start again, so that a refusal would truncate an answer.
    pub fn try_resize_borrowing(&mut self, amount: u64) -> bool {
        self.resize(amount, true)
    }

    fn resize(&mut self, amount: u64, may_borrow: bool) -> bool {
        let Some(growth) = amount.checked_sub(self.amount) else {
            drop(self.split_off(self.amount - amount));
            return true;
        };
        let Budget { pool, index } = &self.budget;
        let mut state = pool.state.lock();
        let fits = growth == 0
            || state.can_grow(*index, self.amount, growth)
            || (may_borrow && state.can_borrow(*index, growth));
        if !fits {
            return false;
        }
        state.add_amount(*index, growth);
        drop(state);
        self.amount = amount;
        pool.evict_caches();
        true
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let Budget { pool, index } = &self.budget;
        let mut state = pool.state.lock();
        let account = &mut state.accounts[*index];
        account.reserved -= self.amount;
        account.progress += 1;
        account.excess_count -= usize::from(self.is_excess);
        remove_holder(account, self.holder);
        pool.serve_waiters(state);
    }
}

fn remove_holder(account: &mut Account, holder_id: Option<u64>) {
    if let Some(id) = holder_id
        && let Entry::Occupied(mut entry) = account.holders.entry(id)
    {
        *entry.get_mut() -= 1;
        if *entry.get() == 0 {
            entry.remove();
        }
    }
}
