//! Reserves the memory of a query's compiled regexes.
//!
//! Only running store calls need it, so a query holds none on one node while it waits for it on another.

use super::Leaf;
use insitu_memory::{Purpose, Rank, Reservation};
use insitu_model::coverage::GapReason;
use insitu_protocol::timeouts::MIN_POLL_PERIOD;
use insitu_query::lazy_regex::LazyRegex;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Smaller regexes need no reservation, and stay compiled until the query ends.
const MAX_UNRESERVED_BYTES: u64 = 1 << 20;
/// The programs outlast a store call by this, so that the next slice or round does not compile them again.
const IDLE_TIMEOUT: Duration = Duration::from_millis(500);

/// The concurrent store calls of a query share one. Dropping it frees the programs.
pub(super) struct RegexMemory {
    regexes: Vec<LazyRegex>,
    reservation: Reservation,
}

impl Drop for RegexMemory {
    fn drop(&mut self) {
        self.regexes.iter().for_each(LazyRegex::unload_program);
    }
}

impl Leaf {
    /// Waits until the query's regexes may be compiled. `None` if they need no reservation.
    pub(super) async fn reserve_regex_memory(&self) -> Result<Option<Arc<RegexMemory>>, GapReason> {
        let regexes = self.statement.list_regexes();
        let thread_count = self.resources.config.limits.borrow().join_thread_count;
        let sizes = regexes
            .iter()
            .map(|regex| regex.estimate_memory(thread_count) as u64);
        let byte_count: u64 = sizes.sum();
        if byte_count <= MAX_UNRESERVED_BYTES {
            return Ok(None);
        }
        let mut current = self.regex_memory.lock().await;
        if let Some(memory) = current.upgrade() {
            return Ok(Some(memory));
        }
        let budget = self.resources.get_budget(Purpose::Regex);
        let rank = Rank {
            user_share: self.start.parameters.user_share,
            started: self.start.parameters.started,
            query_id: 0,
        };
        let reservation =
            (budget.reserve_in_order(rank, byte_count.min(budget.get_capacity()))).await?;
        self.check_cancellation()?;
        let memory = Arc::new(RegexMemory {
            regexes: regexes.into_iter().cloned().collect(),
            reservation,
        });
        *current = Arc::downgrade(&memory);
        Ok(Some(memory))
    }

    /// Keeps `memory` for [`IDLE_TIMEOUT`], or until another query waits for it or this one has ended.
    pub(super) fn release_regex_memory(self: &Arc<Self>, memory: Arc<RegexMemory>) {
        let (leaf, end) = (self.clone(), Instant::now() + IDLE_TIMEOUT);
        let may_keep = move || {
            Instant::now() < end
                && !memory.reservation.get_budget().has_waiters()
                && leaf.check_cancellation().is_ok()
        };
        if may_keep() {
            self.resources.spawn(async move {
                while may_keep() {
                    sleep(MIN_POLL_PERIOD).await;
                }
            });
        }
    }
}
