//! Bounds the scans and the memory of all queries on one node.

use crate::config::Metrics;
use insitu_query::Micros;
use insitu_query::coverage::GapReason;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tokio::sync::oneshot;

/// Lower ranks run first. Every node computes the same rank for a query, so all nodes shed the same ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    pub user_share: u32,
    pub started: Micros,
    pub query_id: u64,
}

/// A semaphore whose waiters are ordered by rank.
pub(crate) struct ScanQueue {
    max_waiting_count: usize,
    state: Mutex<QueueState>,
}

struct QueueState {
    free_count: usize,
    waiting: BTreeMap<Rank, oneshot::Sender<ScanPermit>>,
}

pub(crate) struct ScanPermit(Option<Arc<ScanQueue>>);

impl ScanQueue {
    pub fn new(max_running_count: usize, max_waiting_count: usize) -> Arc<ScanQueue> {
        let state = QueueState { free_count: max_running_count.max(1), waiting: BTreeMap::new() };
        Arc::new(ScanQueue { max_waiting_count, state: Mutex::new(state) })
    }

    /// Fails if `rank` is, or becomes, the highest in a full queue.
    pub async fn acquire(self: &Arc<Self>, rank: Rank) -> Result<ScanPermit, GapReason> {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.state.lock();
            if state.free_count > 0 {
                state.free_count -= 1;
                return Ok(ScanPermit(Some(self.clone())));
            }
            state.waiting.retain(|_, sender| !sender.is_closed());
            state.waiting.insert(rank, sender);
            if state.waiting.len() > self.max_waiting_count {
                state.waiting.pop_last();
            }
        }
        receiver.await.map_err(|_| GapReason::Overloaded)
    }
}

impl Drop for ScanPermit {
    fn drop(&mut self) {
        let Some(queue) = self.0.take() else { return };
        let mut state = queue.state.lock();
        while let Some((_, sender)) = state.waiting.pop_first() {
            match sender.send(ScanPermit(Some(queue.clone()))) {
                Ok(()) => return,
                Err(mut unused) => unused.0 = None,
            }
        }
        state.free_count += 1;
    }
}

#[derive(Clone)]
pub(crate) struct MemoryBudget {
    pub max_bytes: u64,
    pub metrics: Arc<Metrics>,
}

/// A part of the budget, until it is dropped.
pub(crate) struct Reservation {
    byte_count: u64,
    metrics: Arc<Metrics>,
}

impl MemoryBudget {
    /// Never waits, since the queries that hold memory may in turn wait for this one on another node.
    pub fn reserve(&self, byte_count: u64) -> Result<Reservation, GapReason> {
        let add = |reserved: u64| reserved.checked_add(byte_count).filter(|&total| total <= self.max_bytes);
        self.metrics
            .reserved_memory_bytes
            .try_update(Relaxed, Relaxed, add)
            .map_err(|_| GapReason::Budget)?;
        Ok(Reservation { byte_count, metrics: self.metrics.clone() })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.metrics.reserved_memory_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn full_queue_sheds_the_highest_rank_and_runs_the_lowest() {
        let queue = ScanQueue::new(1, 2);
        let acquire = |user_share, started| queue.acquire(Rank { user_share, started, query_id: 0 }).boxed();
        let running = acquire(0, 0).now_or_never().unwrap().unwrap();
        let mut waiters = [acquire(5, 1), acquire(0, 3), acquire(0, 2)];
        for waiter in &mut waiters {
            assert!(waiter.now_or_never().is_none());
        }
        let [heavy_user, later, earlier] = &mut waiters;
        assert!(matches!(heavy_user.now_or_never(), Some(Err(GapReason::Overloaded))));
        drop(running);
        assert!(later.now_or_never().is_none());
        assert!(matches!(earlier.now_or_never(), Some(Ok(_))));
        assert!(matches!(later.now_or_never(), Some(Ok(_))));
    }

    #[test]
    fn dropped_reservation_frees_its_bytes() {
        let budget = MemoryBudget { max_bytes: 10, metrics: Arc::default() };
        let reservation = budget.reserve(6).unwrap();
        assert!(budget.reserve(5).is_err());
        drop(reservation);
        assert!(budget.reserve(10).is_ok());
    }
}
