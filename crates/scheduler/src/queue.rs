//! The runners of one priority, and which of them hold its slots.

use crate::budget::Budget;
use crate::runner::Runner;
use crate::work::{Priority, Work};
use std::cell::LazyCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// A read that takes longer may hang, and no longer holds up its user's other runners.
const MAX_COUNTED_DISK_WAIT: Duration = Duration::from_secs(1);

/// A saturated host gives each thread its own share of a core, so the new queries of a few users need not take turns.
/// Their budget bounds the CPU time.
const MIN_URGENT_SLOT_COUNT: usize = 3;
/// How many jobs of short queries may be under way, besides two for each slot. Each has buffers of up to some MB outside
/// the memory pool, and under overload none would finish while all take turns.
const MAX_STARTED_COUNT: usize = 4;
/// The same for a new job that is urgent at the normal priority, or whose user has none under way.
const MAX_PREFERRED_STARTED_COUNT: usize = 16;
/// Added to the rank of a work at the normal priority that is not urgent.
const OLD_WORK_RANK: u64 = 1 << 62;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Status {
    /// Runs without a slot until its slice expires.
    Starting,
    /// Waits for another thread, or in a way that the monitor cannot tell from that.
    Blocked,
    /// With the time that it has waited in this slice.
    WaitingForDisk(Duration),
    Queued,
    Slotted,
    /// Has lost its slot in a slice that took too long, and still runs.
    Preempted,
}

pub(crate) struct Entry {
    pub runner: Arc<Runner>,
    pub status: Status,
    /// The CPU time of the current slice, as far as the monitor has seen it.
    pub slice_cpu_time: Duration,
    /// Orders the runners of one work, so that a short call does not wait for the end of a long scan.
    slice_count: u64,
}

pub(crate) struct Queue {
    priority: Priority,
    slot_count: usize,
    entries: Vec<Entry>,
    budget: Budget,
    /// They have got a slot, and are not woken yet.
    granted_runners: Vec<Arc<Runner>>,
}

impl Queue {
    pub fn new(priority: Priority, slot_count: usize) -> Queue {
        Queue {
            priority,
            slot_count,
            entries: Vec::new(),
            budget: Budget::new(Instant::now()),
            granted_runners: Vec::new(),
        }
    }

    pub fn set_slot_count(&mut self, slot_count: usize) {
        self.slot_count = slot_count;
        self.grant_slots();
    }

    pub fn add_runner(&mut self, runner: Arc<Runner>, status: Status) {
        self.entries.push(Entry {
            runner,
            status,
            slice_cpu_time: Duration::ZERO,
            slice_count: 0,
        });
    }

    pub fn take_granted_runners(&mut self) -> Vec<Arc<Runner>> {
        std::mem::take(&mut self.granted_runners)
    }

    /// Whether a new job of `work` queues before its first slice. A node that resumes starts dozens of old queries at
    /// once, and a user may start as many scans. Each of their threads would take a share of the core from a new query.
    pub fn needs_first_slot(&self, work: &Work) -> bool {
        let is_active =
            |status| matches!(status, Status::Starting | Status::Queued | Status::Slotted);
        self.priority == Priority::Normal
            && (!work.is_urgent(Instant::now()) || self.has_busy_user(work, is_active))
            || !self.may_start_job(work, &self.list_started_works())
    }

    /// One for each job of a short query that has started, and that waits for nothing but a slot or a core.
    fn list_started_works(&self) -> Vec<&Work> {
        let is_started = |entry: &&Entry| match entry.status {
            Status::Blocked | Status::WaitingForDisk(_) => false,
            Status::Slotted | Status::Preempted => true,
            Status::Starting | Status::Queued => !entry.runner.is_held_back.load(Relaxed),
        };
        let works = self
            .entries
            .iter()
            .filter(is_started)
            .map(|entry| &*entry.runner.work);
        Vec::from_iter(works.filter(|work| work.is_short_query()))
    }

    fn may_start_job(&self, work: &Work, started_works: &[&Work]) -> bool {
        let count = started_works.len().saturating_sub(2 * self.slot_count);
        let is_preferred = || {
            self.priority == Priority::Normal && work.is_urgent(Instant::now())
                || started_works.iter().all(|other| other.user != work.user)
        };
        count < MAX_STARTED_COUNT
            || !work.is_short_query()
            || count < MAX_PREFERRED_STARTED_COUNT && is_preferred()
    }

    /// Whether the other works of the user of `work` have `slot_count` runners whose status `is_counted`.
    fn has_busy_user(&self, work: &Work, is_counted: impl Fn(Status) -> bool) -> bool {
        let is_rival = |entry: &&Entry| {
            let other = &*entry.runner.work;
            is_counted(entry.status) && !std::ptr::eq(other, work) && other.user == work.user
        };
        !work.user.is_empty() && self.entries.iter().filter(is_rival).count() >= self.slot_count
    }

    pub fn remove_runner(&mut self, runner: &Arc<Runner>) {
        self.entries
            .retain(|entry| !Arc::ptr_eq(&entry.runner, runner));
        self.grant_slots();
    }

    /// Those outside [`crate::start_wait`].
    pub fn list_active_runners(&self) -> Vec<(Arc<Runner>, Status)> {
        let entries = self.entries.iter();
        entries
            .filter(|entry| !entry.runner.is_waiting())
            .map(|entry| (entry.runner.clone(), entry.status))
            .collect()
    }

    pub fn find_entry(&mut self, runner: &Arc<Runner>) -> Option<&mut Entry> {
        let mut entries = self.entries.iter_mut();
        entries.find(|entry| Arc::ptr_eq(&entry.runner, runner))
    }

    /// Starts a new slice of `runner`, and passes on any slot that is free then.
    pub fn set_status(&mut self, runner: &Arc<Runner>, status: Status) {
        if let Some(entry) = self.find_entry(runner) {
            entry.status = status;
            entry.slice_cpu_time = Duration::ZERO;
        }
        self.grant_slots();
    }

    /// Passes on the slot of `runner`, which has waited for the disk for another `duration`.
    pub fn add_disk_wait(&mut self, runner: &Arc<Runner>, duration: Duration) {
        let earlier_duration = match self.find_entry(runner).map(|entry| entry.status) {
            Some(Status::WaitingForDisk(duration)) => duration,
            _ => Duration::ZERO,
        };
        self.set_status(runner, Status::WaitingForDisk(earlier_duration + duration));
    }

    pub fn has_disk_wait(&self) -> bool {
        (self.entries.iter()).any(|entry| matches!(entry.status, Status::WaitingForDisk(_)))
    }

    /// Adds `duration` to the disk wait of the runners that wait for another runner or for a slot.
    pub fn add_indirect_disk_wait(&self, duration: Duration) {
        let entries = self.entries.iter();
        for entry in
            entries.filter(|entry| matches!(entry.status, Status::Blocked | Status::Queued))
        {
            entry.runner.add_disk_wait(duration);
        }
    }

    /// Gives `work` the normal priority again if its budgets allow that now.
    pub fn review_budget(&mut self, work: &Work) {
        self.budget
            .charge_work(work, Duration::ZERO, Instant::now());
        (work.is_over_budget).store(!self.budget.allows_normal_priority(work), Relaxed);
    }

    /// Demotes `work` if `cpu_time` exhausts a budget of the normal priority.
    pub fn charge_work(&mut self, work: &Work, cpu_time: Duration) {
        self.budget.charge_work(work, cpu_time, Instant::now());
        if self.priority == Priority::Normal && !self.budget.allows_continuation(work) {
            work.is_over_budget.store(true, Relaxed);
        }
    }

    pub fn count_entries(&self, status: Status) -> usize {
        let entries = self.entries.iter();
        entries.filter(|entry| entry.status == status).count()
    }

    /// The slots that no runner holds or may soon queue for.
    pub fn count_idle_slots(&self) -> usize {
        let is_active =
            |entry: &&Entry| !matches!(entry.status, Status::Blocked | Status::WaitingForDisk(_));
        self.slot_count
            .saturating_sub(self.entries.iter().filter(is_active).count())
    }

    /// Takes the slot of `runner` if a lighter user is queued. At most twice `slot_count` threads then run.
    pub fn preempt_runner(&mut self, runner: &Arc<Runner>) {
        let rank = self.budget.get_rank(&runner.work);
        let first_rank = self.find_first_queued(false).map(|(_, rank)| rank);
        if first_rank.is_some_and(|first_rank| first_rank.0 < rank.0)
            && self.count_entries(Status::Preempted) < self.slot_count
        {
            self.set_status(runner, Status::Preempted);
        }
    }

    /// A cancelled work runs first, since it ends at once and frees its memory.
    fn get_rank(&self, work: &Work) -> (u64, Duration) {
        match work.is_cancelled.load(Relaxed) {
            true => (0, Duration::ZERO),
            false => {
                let (user_rank, cpu_time) = self.budget.get_rank(work);
                let is_old = self.priority == Priority::Normal && !work.is_urgent(Instant::now());
                (user_rank + u64::from(is_old) * OLD_WORK_RANK, cpu_time)
            }
        }
    }

    /// Whether the user of `work` has as many slow reads as there are slots. More would fill the disk's queue, in
    /// which users are not served fairly.
    fn has_max_disk_waits(&self, work: &Work) -> bool {
        let is_counted = |entry: &&Entry| {
            matches!(entry.status, Status::WaitingForDisk(duration) if duration < MAX_COUNTED_DISK_WAIT)
                && entry.runner.work.user == work.user
        };
        self.entries.iter().filter(is_counted).count() >= self.slot_count
    }

    /// The index and the rank of the queued entry that gets the next slot.
    fn find_first_queued(&self, skips_busy_users: bool) -> Option<(usize, (u64, Duration))> {
        let started_works = LazyCell::new(|| self.list_started_works());
        let entries = self.entries.iter().enumerate();
        entries
            .filter(|(_, entry)| {
                let work = &entry.runner.work;
                entry.status == Status::Queued
                    && (!entry.runner.is_held_back.load(Relaxed)
                        || self.may_start_job(work, &started_works))
                    && !self.has_max_disk_waits(work)
                    && !(skips_busy_users && self.has_busy_user(work, |it| it == Status::Slotted))
            })
            .map(|(index, entry)| (index, self.get_rank(&entry.runner.work)))
            .min_by_key(|&(index, rank)| (rank, self.entries[index].slice_count))
    }

    fn grant_slots(&mut self) {
        let max_count = match self.priority {
            Priority::Normal => self.slot_count.max(MIN_URGENT_SLOT_COUNT),
            Priority::Medium | Priority::Low => self.slot_count,
        };
        while let slotted_count = self.count_entries(Status::Slotted)
            && slotted_count < max_count
            && let is_extra = slotted_count >= self.slot_count
            && let Some((index, (rank, _))) = self.find_first_queued(is_extra)
            && (!is_extra || rank < OLD_WORK_RANK)
        {
            self.entries[index].status = Status::Slotted;
            self.entries[index].slice_count += 1;
            (self.granted_runners).push(self.entries[index].runner.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::threads::Threads;

    #[test]
    fn new_runner_goes_before_an_older_one_of_its_work() {
        let threads = Arc::new(Threads::new(0).unwrap());
        let mut queue = Queue::new(Priority::Normal, 1);
        let work = Arc::<Work>::default();
        let [scan, fetch] = [(); 2].map(|()| {
            let runner = Runner::new(work.clone(), threads.take_worker(Priority::Normal).unwrap());
            queue.add_runner(runner.clone(), Status::Starting);
            runner
        });
        queue.set_status(&scan, Status::Queued);
        queue.set_status(&fetch, Status::Queued);
        queue.set_status(&scan, Status::Queued);
        assert_eq!(queue.find_entry(&fetch).unwrap().status, Status::Slotted);
    }

    #[test]
    fn new_queries_run_side_by_side_and_before_old_ones() {
        let threads = Arc::new(Threads::new(0).unwrap());
        let mut queue = Queue::new(Priority::Normal, 1);
        let runners =
            [("a", 0), ("b", 0), ("c", 60), ("d", 60), ("e", 60)].map(|(user, urgent_seconds)| {
                let work = Work::for_user(user).limit_urgency(Duration::from_secs(urgent_seconds));
                let runner = Runner::new(
                    Arc::new(work),
                    threads.take_worker(Priority::Normal).unwrap(),
                );
                queue.add_runner(runner.clone(), Status::Starting);
                queue.set_status(&runner, Status::Queued);
                runner
            });
        let list_slotted = |queue: &Queue| {
            Vec::from_iter(
                queue
                    .entries
                    .iter()
                    .map(|entry| entry.status == Status::Slotted),
            )
        };
        assert_eq!(list_slotted(&queue), [true, false, true, true, false]);
        queue.set_status(&runners[0], Status::Queued);
        assert_eq!(list_slotted(&queue), [false, false, true, true, true]);
    }

    #[test]
    fn burst_of_one_user_runs_on_one_thread_and_delays_no_other_user() {
        let threads = Arc::new(Threads::new(0).unwrap());
        let mut queue = Queue::new(Priority::Normal, 1);
        let states = ["a", "a", "a", "b"].map(|user| {
            let worker = threads.take_worker(Priority::Normal).unwrap();
            let runner = Runner::new(Arc::new(Work::for_user(user)), worker);
            let needs_slot = queue.needs_first_slot(&runner.work);
            queue.add_runner(runner.clone(), Status::Starting);
            queue.set_status(&runner, Status::Queued);
            (needs_slot, queue.find_entry(&runner).unwrap().status)
        });
        let (running, queued) = ((false, Status::Slotted), (true, Status::Queued));
        assert_eq!(states, [running, queued, queued, running]);
    }

    #[test]
    fn backlog_starts_few_jobs_at_once_and_all_in_the_end() {
        let threads = Arc::new(Threads::new(0).unwrap());
        let worker = threads.take_worker(Priority::Normal).unwrap();
        for (priority, user_count, expected_count) in [
            (Priority::Low, 1, 6),
            (Priority::Low, 50, 18),
            (Priority::Normal, 5, 18),
        ] {
            let mut queue = Queue::new(priority, 1);
            for index in 0..100 {
                let work = Work::for_user(&format!("user-{}", index % user_count));
                let work = Arc::new(work.limit_urgency(Duration::from_secs(600)));
                let runner = Runner::new(work, worker.clone());
                (runner.is_held_back).store(queue.needs_first_slot(&runner.work), Relaxed);
                queue.add_runner(runner.clone(), Status::Starting);
                queue.set_status(&runner, Status::Queued);
            }
            let mut max_count = 0;
            while let Some(entry) = queue.entries.iter().find(|it| it.status == Status::Slotted) {
                let runner = entry.runner.clone();
                runner.is_held_back.store(false, Relaxed);
                max_count = max_count.max(queue.list_started_works().len());
                runner.work.add_cpu_time(Duration::from_millis(3));
                match runner.work.get_cpu_time() < Duration::from_millis(12) {
                    true => queue.set_status(&runner, Status::Queued),
                    false => queue.remove_runner(&runner),
                }
            }
            assert_eq!((max_count, queue.entries.len()), (expected_count, 0));
        }
    }

    #[test]
    fn slow_read_holds_up_only_its_own_user_and_not_for_long() {
        Priority::ALL.into_iter().for_each(check_slow_read);
    }

    fn check_slow_read(priority: Priority) {
        let threads = Arc::new(Threads::new(0).unwrap());
        let mut queue = Queue::new(priority, 1);
        let [reader, same_user, other_user] = ["a", "a", "b"].map(|user| {
            let worker = threads.take_worker(Priority::Normal).unwrap();
            let runner = Runner::new(Arc::new(Work::for_user(user)), worker);
            queue.add_runner(runner.clone(), Status::Starting);
            runner
        });
        queue.add_disk_wait(&reader, MAX_COUNTED_DISK_WAIT / 2);
        queue.set_status(&same_user, Status::Queued);
        queue.set_status(&other_user, Status::Queued);
        assert_eq!(
            queue.find_entry(&other_user).unwrap().status,
            Status::Slotted
        );
        queue.remove_runner(&other_user);
        assert_eq!(queue.find_entry(&same_user).unwrap().status, Status::Queued);
        assert!(queue.has_disk_wait());
        queue.add_indirect_disk_wait(Duration::from_millis(10));
        assert!(
            !same_user.work.get_disk_wait().is_zero() && other_user.work.get_disk_wait().is_zero()
        );
        queue.add_disk_wait(&reader, MAX_COUNTED_DISK_WAIT / 2);
        assert_eq!(
            queue.find_entry(&same_user).unwrap().status,
            Status::Slotted
        );
    }
}
