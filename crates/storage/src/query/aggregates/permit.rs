//! Limits how many queries of the process hold a large aggregate, or many templates, at a time. One takes up to 60 MB, and queries share
//! the threads in slices, so without a limit all of them would grow at once.

use insitu_model::store::Work;
use insitu_scheduler::start_wait;
use parking_lot::{Condvar, Mutex};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

const PERMIT_COUNT: usize = 2;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);

static NEXT_TICKET: AtomicU64 = AtomicU64::new(0);
/// The tickets in the order of their requests. The first [`PERMIT_COUNT`] have their permits.
static QUEUE: Mutex<Vec<u64>> = Mutex::new(Vec::new());
static RELEASED: Condvar = Condvar::new();

/// One aggregate's position in the queue, from its first [`Self::acquire`] until it is dropped.
#[derive(Default)]
pub struct LargeAggregatePermit {
    ticket: OnceLock<u64>,
}

impl LargeAggregatePermit {
    /// Returns once the aggregate has its permit, or `work` is cancelled. Any of its threads may call it at any time.
    pub fn acquire(&self, work: &Work) {
        let mut queue = QUEUE.lock();
        let ticket = self.ticket.get_or_init(|| {
            let ticket = NEXT_TICKET.fetch_add(1, Relaxed);
            queue.push(ticket);
            ticket
        });
        let is_granted = |queue: &[u64]| queue.iter().take(PERMIT_COUNT).any(|held| held == ticket);
        if is_granted(&queue) {
            return;
        }
        drop(queue);
        let _wait = start_wait();
        while !work.is_cancelled.load(Relaxed) {
            let mut queue = QUEUE.lock();
            if is_granted(&queue) {
                return;
            }
            RELEASED.wait_for(&mut queue, PROGRESS_INTERVAL);
            drop(queue);
            work.report_progress();
        }
    }
}

impl Drop for LargeAggregatePermit {
    fn drop(&mut self) {
        if let Some(ticket) = self.ticket.get() {
            QUEUE.lock().retain(|other| other != ticket);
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
        first.acquire(&work);
        second.acquire(&work);
        let cancelled_work = Work::default();
        cancelled_work.is_cancelled.store(true, Relaxed);
        cancelled.acquire(&cancelled_work);
        drop(cancelled);
        std::thread::scope(|scope| {
            let waiter = scope.spawn(|| third.acquire(&work));
            while work.progress.load(Relaxed) < 2 {
                assert!(!waiter.is_finished());
                std::thread::sleep(PROGRESS_INTERVAL);
            }
            drop(first);
        });
    }
}
