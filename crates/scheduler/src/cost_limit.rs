//! Lets a caller that expects a call to be short stop it once its plan shows otherwise, without cancelling its work.

use std::cell::Cell;
use std::time::Duration;

#[derive(Clone, Copy)]
enum CostLimit {
    Unlimited,
    Remaining(Duration),
    Exceeded,
}

thread_local! {
    static COST_LIMIT: Cell<CostLimit> = const { Cell::new(CostLimit::Unlimited) };
}

/// Removes the thread's limit, also in a panic.
struct LimitGuard;

impl Drop for LimitGuard {
    fn drop(&mut self) {
        COST_LIMIT.set(CostLimit::Unlimited);
    }
}

/// The result of `job`, or `None` if its calls of [`try_charge_cost`] on this thread add up to more than `max_cost`.
/// That result is incomplete, and so is any state that `job` has derived from it.
pub fn run_within_cost<T>(max_cost: Duration, job: impl FnOnce() -> T) -> Option<T> {
    let _guard = LimitGuard;
    COST_LIMIT.set(CostLimit::Remaining(max_cost));
    let result = job();
    (!is_cost_exceeded()).then_some(result)
}

/// Returns whether tasks with the estimated CPU time `cost` may start. Always true outside [`run_within_cost`].
pub fn try_charge_cost(cost: Duration) -> bool {
    if let CostLimit::Remaining(remaining) = COST_LIMIT.get() {
        let remaining = remaining.checked_sub(cost);
        COST_LIMIT.set(remaining.map_or(CostLimit::Exceeded, CostLimit::Remaining));
    }
    !is_cost_exceeded()
}

/// Whether the result of this thread's [`run_within_cost`] will be discarded.
pub fn is_cost_exceeded() -> bool {
    matches!(COST_LIMIT.get(), CostLimit::Exceeded)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn costs_add_up_and_the_limit_ends_with_its_job() {
        let charge_seconds = |seconds| try_charge_cost(Duration::from_secs(seconds));
        let max_cost = Duration::from_secs(3);
        assert_eq!(run_within_cost(max_cost, || charge_seconds(3)), Some(true));
        let charge_all = || assert_eq!([2, 2, 0].map(charge_seconds), [true, false, false]);
        assert_eq!(run_within_cost(max_cost, charge_all), None);
        assert!(charge_seconds(100) && !is_cost_exceeded());
    }
}
