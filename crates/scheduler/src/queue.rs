//! The runners of one priority, and which of them hold its slots.

use crate::budget::Budget;
use crate::runner::Runner;
use crate::work::{Priority, Work};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Status {
    /// Runs without a slot until its slice expires.
    Starting,
    /// Waits for the disk or for another thread.
    Blocked,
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
}

pub(crate) struct Queue {
    priority: Priority,
    slot_count: usize,
    entries: Vec<Entry>,
    budget: Budget,
}

impl Queue {
    pub fn new(priority: Priority, slot_count: usize) -> Queue {
        Queue {
            priority,
            slot_count,
            entries: Vec::new(),
            budget: Budget::new(Instant::now()),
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
        });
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

    /// Demotes `work` if `cpu_time` exhausts a budget of the normal priority.
    pub fn charge_work(&mut self, work: &Work, cpu_time: Duration) {
        self.budget.charge_work(work, cpu_time, Instant::now());
        if self.priority == Priority::Normal && !self.budget.allows_normal_priority(work) {
            work.demote();
        }
    }

    pub fn count_entries(&self, status: Status) -> usize {
        let entries = self.entries.iter();
        entries.filter(|entry| entry.status == status).count()
    }

    /// The slots that no runner holds or may soon queue for.
    pub fn count_idle_slots(&self) -> usize {
        let active_count = self.entries.len() - self.count_entries(Status::Blocked);
        self.slot_count.saturating_sub(active_count)
    }

    /// Takes the slot of `runner` if a lighter user is queued. At most twice `slot_count` threads then run.
    pub fn preempt_runner(&mut self, runner: &Arc<Runner>) {
        let rank = self.budget.get_rank(&runner.work);
        let first_rank = self.find_first_queued().map(|(_, rank)| rank);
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
            false => self.budget.get_rank(work),
        }
    }

    /// The index and the rank of the queued entry that gets the next slot.
    fn find_first_queued(&self) -> Option<(usize, (u64, Duration))> {
        let entries = self.entries.iter().enumerate();
        entries
            .filter(|(_, entry)| entry.status == Status::Queued)
            .map(|(index, entry)| (index, self.get_rank(&entry.runner.work)))
            .min_by_key(|(_, rank)| *rank)
    }

    fn grant_slots(&mut self) {
        while self.count_entries(Status::Slotted) < self.slot_count
            && let Some((index, _)) = self.find_first_queued()
        {
            self.entries[index].status = Status::Slotted;
            self.entries[index].runner.slot_granted.notify_one();
        }
    }
}
