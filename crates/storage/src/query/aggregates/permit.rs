//! Limits how many queries of the process compute a large aggregate, or many templates, at a time. One takes up to 80 MB, and queries share
//! the threads in slices, so without a limit all of them would grow at once.

use insitu_model::store::Work;
use insitu_scheduler::start_wait;
use parking_lot::{Condvar, Mutex};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Only one of them may be [`AggregateSize::Huge`].
const PERMIT_COUNT: usize = 2;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);

static NEXT_TICKET: AtomicU64 = AtomicU64::new(0);
/// The tickets in the order of their requests. The first [`PERMIT_COUNT`] have their permits. Each says whether its aggregate is huge.
static QUEUE: Mutex<Vec<(u64, bool)>> = Mutex::new(Vec::new());
/// The ticket of the huge aggregate that has its permit. It is locked after [`QUEUE`].
static HUGE_TICKET: Mutex<Option<u64>> = Mutex::new(None);
static RELEASED: Condvar = Condvar::new();

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AggregateSize {
    /// Thousands of groups.
    Large,
    /// Over about 25,000.
    Huge,
}

/// One aggregate's position in the queue, from its first [`Self::try_acquire`] until it is dropped.
#[derive(Default)]
pub struct LargeAggregatePermit {
    ticket: OnceLock<u64>,
    is_huge: AtomicBool,
    is_refused: AtomicBool,
}

impl LargeAggregatePermit {
    /// Runs `compute`, which may stop early once [`Self::try_acquire`] has failed. Its result is then discarded, and it runs
    /// again with the permit. So a waiting query holds no buffers and only one thread.
    pub fn run_with_retry<T: Default>(&self, work: &Work, compute: impl Fn() -> T) -> T {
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
            let _wait = start_wait();
            while !self.is_granted() {
                if work.is_cancelled.load(Relaxed) {
                    return T::default();
                }
                RELEASED.wait_for(&mut QUEUE.lock(), PROGRESS_INTERVAL);
                work.report_progress();
            }
            self.is_refused.store(false, Relaxed);
        }
    }

    /// Returns whether the aggregate may have `size`. Any of its threads may call it at any time.
    pub fn try_acquire(&self, size: AggregateSize) -> bool {
        self.is_huge.fetch_or(size == AggregateSize::Huge, Relaxed);
        if !self.is_granted() {
            self.is_refused.store(true, Relaxed);
        }
        !self.is_refused()
    }

    /// Whether the current result will be discarded.
    pub fn is_refused(&self) -> bool {
        self.is_refused.load(Relaxed)
    }

    /// The first call joins the queue.
    fn is_granted(&self) -> bool {
        let mut queue = QUEUE.lock();
        let ticket = self.ticket.get_or_init(|| {
            let ticket = NEXT_TICKET.fetch_add(1, Relaxed);
            queue.push((ticket, false));
            ticket
        });
        let Some(index) = queue
            .iter()
            .take(PERMIT_COUNT)
            .position(|entry| entry.0 == *ticket)
        else {
            return false;
        };
        queue[index].1 = self.is_huge.load(Relaxed);
        let mut huge_ticket = HUGE_TICKET.lock();
        *huge_ticket = huge_ticket.or_else(|| Some(queue.iter().find(|entry| entry.1)?.0));
        !queue[index].1 || *huge_ticket == Some(*ticket)
    }
}

impl Drop for LargeAggregatePermit {
    fn drop(&mut self) {
        if let Some(ticket) = self.ticket.get() {
            QUEUE.lock().retain(|(other, _)| other != ticket);
            HUGE_TICKET.lock().take_if(|other| other == ticket);
            RELEASED.notify_all();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_third_aggregate_waits_for_a_release_or_its_cancellation() {
        let [first, second, third, cancelled] = [(); 4].map(|()| LargeAggregatePermit::default());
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
                std::thread::sleep(PROGRESS_INTERVAL);
            }
            drop(first);
            assert!(waiter.join().unwrap());
        });
        drop(second);
        // An earlier aggregate that is only large does not block a huge one.
        assert!(LargeAggregatePermit::default().try_acquire(AggregateSize::Huge));
    }
}
