//! Chooses the number of threads for a list of tasks from their cost.

use insitu_scheduler::Scheduler;
use parking_lot::Mutex;
use std::ops::ControlFlow;

/// An estimate of the time that some work takes on one thread, in nanoseconds.
pub type Cost = u64;

/// The work that one task should have at least.
pub const TASK_COST: Cost = 250_000;
/// A thread is woken only for this much work, since it may have to wait for a core that other processes use.
pub const THREAD_COST: Cost = 750_000;
/// Reading a block of a compressed file, and inflating it from the previous checkpoint.
pub const COMPRESSED_BLOCK_COST: Cost = 1_000_000;

/// The calling thread always runs its own tasks, and borrows only idle slots of the scheduler. A task that takes
/// more than about a millisecond calls [`Work::report_progress`](insitu_scheduler::Work::report_progress).
pub struct Pool {
    pub scheduler: Scheduler,
}

impl Pool {
    /// Starts `tasks` in order, on as many threads as their total `cost` justifies, until one breaks.
    pub fn run<T: Sync>(
        &self,
        tasks: &[T],
        cost: Cost,
        run_task: impl Fn(&T) -> ControlFlow<()> + Sync,
    ) -> ControlFlow<()> {
        let max_thread_count = (cost / THREAD_COST) as usize;
        self.scheduler.run_tasks(tasks, max_thread_count, run_task)
    }

    /// Like [`Pool::run`], and returns the tasks' results in order.
    pub fn map<'a, T: Sync, R: Send>(
        &self,
        tasks: &'a [T],
        cost: Cost,
        run_task: impl Fn(&'a T) -> R + Sync,
    ) -> Vec<R> {
        let slots: Vec<_> = tasks.iter().map(|task| (task, Mutex::new(None))).collect();
        let _ = self.run(&slots, cost, |(task, slot)| {
            *slot.lock() = Some(run_task(task));
            ControlFlow::Continue(())
        });
        slots
            .into_iter()
            .filter_map(|(_, slot)| slot.into_inner())
            .collect()
    }
}
