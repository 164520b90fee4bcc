//! Reserves the memory of a scan that computes a large aggregate, many templates or a large sample. Queries share the threads in slices,
//! so without a reservation all of them would grow at once.

use crate::{Budget, MemoryPool, Purpose, Rank, Reservation};
use insitu_scheduler::Work;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const LARGE_AGGREGATE_BYTES: u64 = 32 << 20;
const HUGE_AGGREGATE_BYTES: u64 = 64 << 20;

/// What a [`LargeAggregatePermit`] reserves for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AggregateSize {
    /// Thousands of groups.
    Large,
    /// Over about 25,000.
    Huge,
}

/// One aggregate's memory, from its first [`Self::try_acquire`] until it is dropped.
pub struct LargeAggregatePermit {
    budget: Budget,
    reservation: Mutex<Reservation>,
    is_huge: AtomicBool,
    is_refused: AtomicBool,
    /// That of a large aggregate of the work of [`Self::run_with_retry`], at its start.
    rank: Mutex<Rank>,
}

impl Default for LargeAggregatePermit {
    fn default() -> LargeAggregatePermit {
        LargeAggregatePermit::new(MemoryPool::get_process_pool().get_budget(Purpose::ScanAggregate))
    }
}

impl LargeAggregatePermit {
    /// The default takes `budget` from the pool of the process.
    pub fn new(budget: Budget) -> LargeAggregatePermit {
        LargeAggregatePermit {
            reservation: Mutex::new(budget.create_empty_reservation()),
            budget,
            is_huge: AtomicBool::new(false),
            is_refused: AtomicBool::new(false),
            rank: Mutex::default(),
        }
    }

    /// Runs `compute`, which may stop early once [`Self::try_acquire`] has failed. Its result is then discarded, and it runs
    /// again with the memory. So a waiting query holds no buffers and only one thread.
    pub fn run_with_retry<T: Default>(&self, work: &Work, compute: impl Fn() -> T) -> T {
        *self.rank.lock() = Rank::from_work(work, LARGE_AGGREGATE_BYTES);
        if work.has_huge_aggregate.load(Relaxed) {
            self.try_acquire(AggregateSize::Huge);
        }
        loop {
            if !self.is_refused() {
                let result = compute();
                (work.has_huge_aggregate).store(self.is_huge.load(Relaxed), Relaxed);
                if !self.is_refused() {
                    return result;
                }
            }
            *self.reservation.lock() = self.budget.create_empty_reservation();
            let Some(reservation) = self
                .budget
                .reserve_short_first(self.get_needed_bytes(), work)
            else {
                return T::default();
            };
            *self.reservation.lock() = reservation;
            self.is_refused.store(false, Relaxed);
        }
    }

    /// Returns whether the aggregate may have `size`. Any of its threads may call it at any time.
    pub fn try_acquire(&self, size: AggregateSize) -> bool {
        self.is_huge.fetch_or(size == AggregateSize::Huge, Relaxed);
        let mut reservation = self.reservation.lock();
        let (held_bytes, needed_bytes) = (reservation.get_amount(), self.get_needed_bytes());
        if held_bytes < needed_bytes && !self.is_refused() {
            let (rank, is_huge) = (*self.rank.lock(), self.is_huge.load(Relaxed));
            let would_overtake =
                held_bytes == 0 && self.budget.has_waiter(|other| is_huge || other <= rank);
            let needed_bytes = needed_bytes.min(self.budget.get_capacity()).max(held_bytes);
            if would_overtake || !reservation.try_resize(needed_bytes) {
                self.is_refused.store(true, Relaxed);
            }
        }
        !self.is_refused()
    }

    /// Whether the current result will be discarded.
    pub fn is_refused(&self) -> bool {
        self.is_refused.load(Relaxed)
    }

    fn get_needed_bytes(&self) -> u64 {
        match self.is_huge.load(Relaxed) {
            true => HUGE_AGGREGATE_BYTES,
            false => LARGE_AGGREGATE_BYTES,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn short_work_overtakes_the_waiting_aggregates_of_long_works() {
        let budget = MemoryPool::new(160 << 20).get_budget(Purpose::ScanAggregate);
        let [holder, waiter, short] = [(); 3].map(|()| LargeAggregatePermit::new(budget.clone()));
        let long_work = Work::default();
        long_work.demote(insitu_scheduler::Priority::Low);
        assert!(holder.try_acquire(AggregateSize::Huge));
        let acquire_huge = || waiter.try_acquire(AggregateSize::Huge);
        std::thread::scope(|scope| {
            let waiting = scope.spawn(|| waiter.run_with_retry(&long_work, acquire_huge));
            while !budget.has_waiters() {
                std::thread::sleep(Duration::from_millis(1));
            }
            // A cancelled work does not wait, so it gets only the memory that is granted at once.
            let short_work = Work::default();
            short_work.is_cancelled.store(true, Relaxed);
            let has_overtaken =
                short.run_with_retry(&short_work, || short.try_acquire(AggregateSize::Large));
            drop(holder);
            assert!(waiting.join().unwrap() && has_overtaken);
        });
    }

    #[test]
    fn a_third_aggregate_waits_for_a_release_or_its_cancellation() {
        let budget = MemoryPool::new(160 << 20).get_budget(Purpose::ScanAggregate);
        let create_permit = || LargeAggregatePermit::new(budget.clone());
        let [first, second, third, cancelled] = [(); 4].map(|()| create_permit());
        let work = Work::default();
        assert!(first.try_acquire(AggregateSize::Huge));
        assert!(
            second.try_acquire(AggregateSize::Large) && !second.try_acquire(AggregateSize::Huge)
        );
        let cancelled_work = Work::default();
        cancelled_work.is_cancelled.store(true, Relaxed);
        assert!(!cancelled.run_with_retry(&cancelled_work, || {
            cancelled.try_acquire(AggregateSize::Large)
        }));
        drop(cancelled);
        std::thread::scope(|scope| {
            let waiter = scope
                .spawn(|| third.run_with_retry(&work, || third.try_acquire(AggregateSize::Large)));
            while work.progress.load(Relaxed) < 2 {
                assert!(!waiter.is_finished());
                std::thread::sleep(Duration::from_millis(20));
            }
            drop(first);
            assert!(waiter.join().unwrap());
        });
        drop(second);
        // An earlier aggregate that is only large does not block a huge one.
        assert!(create_permit().try_acquire(AggregateSize::Huge));
    }
}
