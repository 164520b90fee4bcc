//! Accounts the CPU time of one priority by user, and decides who may still use the normal priority. Reads no clock.

use crate::work::{Priority, Work};
use foldhash::HashMap;
use std::time::{Duration, Instant};

/// The CPU time that one work gets at normal priority.
pub const WORK_BUDGET: Duration = Duration::from_millis(100);
/// The normal priority would shorten a work that needs this many times `WORK_BUDGET` by little.
const LONG_WORK_FACTOR: f64 = 5.0;
/// Less CPU time is mostly the cost of a work's start, and says nothing about its rest.
const MIN_EXTRAPOLATED_TIME: Duration = Duration::from_millis(4);
/// The share of one core that all works together get at normal priority, on average over `AVERAGING_SECONDS`.
const NODE_CORE_SHARE: f64 = 0.2;
const AVERAGING_SECONDS: f64 = 10.0;
const MAX_BALANCE_SECONDS: f64 = NODE_CORE_SHARE * AVERAGING_SECONDS;
/// For the jobs that have started. At the end of the budget, each new job would otherwise start and then be demoted, and
/// keep its buffers for as long as the low priority takes.
const OVERDRAFT_SECONDS: f64 = 0.4;
/// The time constant of the usage that orders users. A user who joins runs alone for at most 0.7 times as long.
const RANKING_SECONDS: f64 = 0.1;
const DECAY_INTERVAL: Duration = Duration::from_millis(5);
/// An account with less usage is deleted.
const MIN_USAGE_SECONDS: f64 = 1e-5;

/// CPU seconds that decay exponentially, with the time constants `AVERAGING_SECONDS` and `RANKING_SECONDS`.
#[derive(Clone, Copy, Default)]
struct Usage {
    average_seconds: f64,
    ranking_seconds: f64,
}

pub(crate) struct Budget {
    /// A token bucket, in CPU seconds.
    balance_seconds: f64,
    usage_by_user: HashMap<String, Usage>,
    decay_time: Instant,
}

/// Demotes `work` before it has used its budget if that is far too small. `finished_share` of the work is done.
pub fn demote_long_work(work: &Work, finished_share: f64) {
    let max_seconds = LONG_WORK_FACTOR * WORK_BUDGET.as_secs_f64();
    let cpu_time = work.get_cpu_time();
    if cpu_time >= MIN_EXTRAPOLATED_TIME && cpu_time.as_secs_f64() > max_seconds * finished_share {
        work.demote(Priority::Low);
    }
}

impl Budget {
    pub fn new(now: Instant) -> Budget {
        Budget {
            balance_seconds: MAX_BALANCE_SECONDS,
            usage_by_user: HashMap::default(),
            decay_time: now,
        }
    }

    /// Adds `cpu_time`, which `work` has used by `now`, to all accounts.
    pub fn charge_work(&mut self, work: &Work, cpu_time: Duration, now: Instant) {
        self.decay_usage(now);
        work.add_cpu_time(cpu_time);
        let seconds = cpu_time.as_secs_f64();
        self.balance_seconds = (self.balance_seconds - seconds).max(-MAX_BALANCE_SECONDS);
        let usage = match self.usage_by_user.get_mut(&work.user) {
            Some(usage) => usage,
            None => self.usage_by_user.entry(work.user.clone()).or_default(),
        };
        usage.average_seconds += seconds;
        usage.ranking_seconds += seconds;
    }

    /// Whether a job of `work` may start at the normal priority.
    pub fn allows_normal_priority(&self, work: &Work) -> bool {
        self.has_balance(work, 0.0)
    }

    /// Whether a job of `work` that has started may keep the normal priority.
    pub fn allows_continuation(&self, work: &Work) -> bool {
        self.has_balance(work, OVERDRAFT_SECONDS)
    }

    /// A user stops once its usage equals the remaining balance, so a heavy user leaves some for each lighter one.
    fn has_balance(&self, work: &Work, overdraft_seconds: f64) -> bool {
        let reserved_seconds = match work.is_urgent(self.decay_time) {
            true => 0.0,
            false => MAX_BALANCE_SECONDS / 2.0,
        };
        work.get_cpu_time() < WORK_BUDGET
            && self.get_usage(work).average_seconds
                < self.balance_seconds + overdraft_seconds - reserved_seconds
    }

    /// The work with the lower rank runs first.
    pub fn get_rank(&self, work: &Work) -> (u64, Duration) {
        let user_nanos = self.get_usage(work).ranking_seconds * 1e9;
        (user_nanos as u64, work.get_cpu_time())
    }

    fn get_usage(&self, work: &Work) -> Usage {
        let usage = self.usage_by_user.get(&work.user);
        usage.copied().unwrap_or_default()
    }

    fn decay_usage(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(self.decay_time);
        if elapsed < DECAY_INTERVAL {
            return;
        }
        self.decay_time = now;
        let seconds = elapsed.as_secs_f64();
        self.balance_seconds =
            (self.balance_seconds + seconds * NODE_CORE_SHARE).min(MAX_BALANCE_SECONDS);
        let average_factor = (-seconds / AVERAGING_SECONDS).exp();
        let ranking_factor = (-seconds / RANKING_SECONDS).exp();
        self.usage_by_user.retain(|_, usage| {
            usage.average_seconds *= average_factor;
            usage.ranking_seconds *= ranking_factor;
            usage.average_seconds >= MIN_USAGE_SECONDS
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUERY_TIME: Duration = Duration::from_millis(10);

    /// Offers a query of `user` at `now`, and returns whether it ran at normal priority.
    fn offer_query(budget: &mut Budget, user: &str, now: Instant) -> bool {
        let work = Work::for_user(user);
        budget.charge_work(&work, Duration::ZERO, now);
        let is_allowed = budget.allows_normal_priority(&work);
        budget.charge_work(&work, QUERY_TIME * u32::from(is_allowed), now);
        is_allowed
    }

    #[test]
    fn flood_gets_a_fifth_of_a_core_and_leaves_a_light_user_its_priority() {
        for flooding_user_count in [1, 4] {
            let start = Instant::now();
            let mut budget = Budget::new(start);
            let mut allowed_count = 0;
            for index in 0..10_000 {
                let now = start + QUERY_TIME * index;
                let user = format!("user-{}", index % flooding_user_count);
                allowed_count += u32::from(offer_query(&mut budget, &user, now));
                if index % 200 == 0 {
                    assert!(offer_query(&mut budget, "light", now), "query {index}");
                    allowed_count += 1;
                }
            }
            assert!((1800..=2200).contains(&allowed_count), "{allowed_count}");
        }
    }

    #[test]
    fn old_queries_of_many_users_leave_half_the_budget_to_new_ones() {
        let works =
            Vec::from_iter((0..200).map(|index| {
                Work::for_user(&format!("user-{index}")).limit_urgency(Duration::ZERO)
            }));
        let now = Instant::now();
        let mut budget = Budget::new(now);
        for work in &works {
            if budget.allows_normal_priority(work) {
                budget.charge_work(work, QUERY_TIME, now);
            }
        }
        let allowed_count = (0..200)
            .filter(|index| offer_query(&mut budget, &format!("new-{index}"), now))
            .count();
        assert!((99..=101).contains(&allowed_count), "{allowed_count}");
    }

    #[test]
    fn work_loses_the_normal_priority_at_its_own_budget() {
        let now = Instant::now();
        let mut budget = Budget::new(now);
        let work = Work::for_user("a");
        budget.charge_work(&work, WORK_BUDGET - QUERY_TIME, now);
        assert!(budget.allows_normal_priority(&work));
        budget.charge_work(&work, QUERY_TIME, now);
        assert!(!budget.allows_normal_priority(&work));
        assert!(budget.allows_normal_priority(&Work::for_user("a")));
    }

    #[test]
    fn work_is_demoted_early_only_if_it_needs_many_budgets() {
        for (finished_share, expected) in [(0.1, Priority::Normal), (0.01, Priority::Low)] {
            let work = Work::for_user("a");
            work.add_cpu_time(MIN_EXTRAPOLATED_TIME / 2);
            demote_long_work(&work, 1e-6);
            work.add_cpu_time(QUERY_TIME);
            demote_long_work(&work, finished_share);
            assert_eq!(work.get_priority(), expected);
        }
    }

    #[test]
    fn lighter_user_ranks_first_and_then_the_shorter_work() {
        let now = Instant::now();
        let mut budget = Budget::new(now);
        let works = ["light", "heavy", "heavy"].map(Work::for_user);
        for (work, factor) in works.iter().zip([3, 1, 4]) {
            budget.charge_work(work, QUERY_TIME * factor, now);
        }
        assert!(works.is_sorted_by_key(|work| budget.get_rank(work)));
    }
}
