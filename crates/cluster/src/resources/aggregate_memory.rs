//! Reserves the memory of an aggregate, whose size is not known before it has been computed.
//!
//! A holder that cannot grow discards its aggregate, waits without a reservation, and computes the aggregate again. So no
//! two holders wait for each other.

use insitu_memory::{Budget, Rank, Reservation};
use insitu_model::coverage::GapReason;

/// This much needs no reservation, so a query with a few thousand groups never waits.
pub(crate) const FREE_AGGREGATE_BYTES: u64 = 1 << 20;

pub(crate) struct AggregateMemory {
    budget: Budget,
    rank: Rank,
    reservation: Reservation,
    /// The amount that [`Self::try_grow`] has failed to reserve.
    refused_bytes: Option<u64>,
    has_waited: bool,
    /// What the holder keeps besides the aggregate that it passes to [`Self::try_grow`].
    pub kept_bytes: usize,
}

impl AggregateMemory {
    pub fn new(budget: &Budget, rank: Rank) -> AggregateMemory {
        AggregateMemory {
            budget: budget.clone(),
            // A waiting query is no load, so its user's later queries would have a lower share and overtake it.
            rank: Rank {
                user_share: 0,
                ..rank
            },
            reservation: budget.create_empty_reservation(),
            refused_bytes: None,
            has_waited: false,
            kept_bytes: 0,
        }
    }

    /// Returns whether `byte_count` may be held. If not, the holder must free its data and call [`Self::wait_for_memory`].
    pub fn try_grow(&mut self, byte_count: usize) -> bool {
        let amount = self.compute_amount(byte_count);
        let previous_amount = self.reservation.get_amount();
        if amount > previous_amount && !self.is_exhausted() {
            let must_queue = (previous_amount..amount).contains(&(self.budget.get_capacity() / 4))
                && self.budget.has_waiter_before(self.rank);
            if must_queue || !self.reservation.try_resize(amount) {
                self.refused_bytes = Some(amount);
            } else if previous_amount == 0 {
                let reservation = self.reservation.split_off(amount);
                self.reservation = reservation.assign_holder(self.rank.query_id);
            }
        }
        !self.is_exhausted()
    }

    /// Like [`Self::try_grow`] for a holder that cannot start again, and so keeps its data even without the memory.
    pub fn grow_if_possible(&mut self, byte_count: usize) {
        let amount = self
            .compute_amount(byte_count)
            .max(self.reservation.get_amount());
        self.reservation.try_resize_borrowing(amount);
    }

    fn compute_amount(&self, byte_count: usize) -> u64 {
        let byte_count = (self.kept_bytes + byte_count) as u64;
        self.limit_amount(byte_count.saturating_sub(FREE_AGGREGATE_BYTES))
    }

    pub fn is_reserved(&self) -> bool {
        self.reservation.get_amount() > 0
    }

    /// Whether another query waits for this one's memory.
    pub fn is_blocking(&self) -> bool {
        self.is_reserved() && self.budget.has_waiters()
    }

    pub fn has_waited(&self) -> bool {
        self.has_waited
    }

    /// Has the same effect as a failure of [`Self::try_grow`].
    pub fn mark_exhausted(&mut self) {
        self.refused_bytes = Some(self.reservation.get_amount());
    }

    pub fn release_reservation(&mut self) {
        self.reservation = self.budget.create_empty_reservation();
    }

    /// Whether [`Self::try_grow`] has failed since the last wait.
    pub fn is_exhausted(&self) -> bool {
        self.refused_bytes.is_some()
    }

    /// Returns the reservation, and waits for the refused amount. Each further wait doubles that, so retries are few.
    pub async fn wait_for_memory(&mut self) -> Result<(), GapReason> {
        let factor = 1 + u64::from(std::mem::replace(&mut self.has_waited, true));
        let amount = self.limit_amount(factor * self.refused_bytes.unwrap_or(0));
        self.release_reservation();
        self.reservation = self.budget.reserve_in_order(self.rank, amount).await?;
        (self.refused_bytes, self.kept_bytes) = (None, 0);
        Ok(())
    }

    /// The part of the reservation that `byte_count` needs.
    pub fn into_reservation(mut self, byte_count: usize) -> Reservation {
        (self.reservation).split_off((byte_count as u64).saturating_sub(FREE_AGGREGATE_BYTES))
    }

    /// An aggregate has its own size limit, and must fit if it is alone. A quarter stays for smaller ones.
    fn limit_amount(&self, amount: u64) -> u64 {
        amount.min(self.budget.get_capacity() / 4 * 3)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use insitu_memory::{MemoryPool, Purpose};

    /// Two replies of 100,000 templates take about that much while they are merged.
    #[test]
    #[should_panic(expected = "the aggregate exceeds its reservation")]
    fn known_issue_1685_largest_aggregate_is_reserved_whole() {
        const BYTE_COUNT: usize = 90 << 20;
        let pool = MemoryPool::new(160 << 20);
        let mut memory = AggregateMemory::new(&pool.get_budget(Purpose::Merge), Rank::default());
        assert!(
            !memory.try_grow(BYTE_COUNT)
                || pool.get_usage().reserved_bytes + FREE_AGGREGATE_BYTES >= BYTE_COUNT as u64,
            "the aggregate exceeds its reservation"
        );
    }

    #[tokio::test]
    async fn large_aggregate_overtakes_no_earlier_waiter() {
        let budget = MemoryPool::new(160 << 20).get_budget(Purpose::Merge);
        let [mut holder, mut waiter, mut large, mut small] =
            [(0, 0), (7, 1), (0, 2), (0, 3)].map(|(user_share, started)| {
                AggregateMemory::new(
                    &budget,
                    Rank {
                        user_share,
                        started,
                        query_id: 0,
                    },
                )
            });
        assert!(holder.try_grow(20 << 20) && !waiter.try_grow(36 << 20));
        let mut first_wait = waiter.wait_for_memory().boxed();
        assert!((&mut first_wait).now_or_never().is_none());
        assert!(small.try_grow(4 << 20) && !large.try_grow(20 << 20));
        let mut second_wait = large.wait_for_memory().boxed();
        assert!((&mut second_wait).now_or_never().is_none());
        drop(holder);
        assert_eq!(
            (first_wait.now_or_never(), second_wait.now_or_never()),
            (Some(Ok(())), None)
        );
    }
}
