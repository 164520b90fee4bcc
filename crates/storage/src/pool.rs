//! The threads that queries share.

use crate::config::OpenError;
use parking_lot::Mutex;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicUsize, Ordering};

/// An estimate of the time that some work takes on one thread, in nanoseconds.
pub type Cost = u64;

/// The work that one task should have at least.
pub const TASK_COST: Cost = 250_000;
/// A thread is woken only for this much work, since it may have to wait for a core that other processes use.
pub const THREAD_COST: Cost = 750_000;
/// Reading a block of a compressed file, and inflating it from the previous checkpoint.
pub const COMPRESSED_BLOCK_COST: Cost = 1_000_000;

/// The calling thread always runs its own tasks, and borrows only threads that are idle. So no query waits
/// in a queue behind another query's hung read or slow consumer.
pub struct Pool {
    threads: Option<rayon::ThreadPool>,
    idle_count: AtomicUsize,
}

impl Pool {
    /// `thread_count` includes the calling thread.
    pub fn new(name: &'static str, thread_count: usize) -> Result<Pool, OpenError> {
        let helper_count = thread_count.saturating_sub(1);
        let builder = rayon::ThreadPoolBuilder::new()
            .num_threads(helper_count)
            .thread_name(|_| name.into());
        let threads = (helper_count > 0).then(|| builder.build()).transpose();
        let threads =
            threads.map_err(|error| OpenError(format!("cannot start {name} threads: {error}")))?;
        Ok(Pool {
            threads,
            idle_count: AtomicUsize::new(helper_count),
        })
    }

    /// Starts `tasks` in order, on as many threads as their total `cost` justifies, until one breaks.
    pub fn run<T: Sync>(
        &self,
        tasks: &[T],
        cost: Cost,
        run_task: impl Fn(&T) -> ControlFlow<()> + Sync,
    ) -> ControlFlow<()> {
        let max_thread_count = (cost / THREAD_COST) as usize;
        let Some(threads) = self
            .threads
            .as_ref()
            .filter(|_| max_thread_count.min(tasks.len()) > 1)
        else {
            return tasks.iter().try_for_each(run_task);
        };
        const STOPPED: usize = usize::MAX / 2;
        let next_index = AtomicUsize::new(0);
        let run_next = || {
            let task = tasks.get(next_index.fetch_add(1, Ordering::Relaxed));
            if task.is_some_and(|task| run_task(task).is_break()) {
                next_index.store(STOPPED, Ordering::Relaxed);
            }
            task.is_some()
        };
        threads.in_place_scope(|scope| {
            let mut thread_count = 1;
            loop {
                let waiting_count = tasks
                    .len()
                    .saturating_sub(next_index.load(Ordering::Relaxed));
                while thread_count < max_thread_count.min(waiting_count)
                    && let Some(permit) = self.acquire_permit()
                {
                    thread_count += 1;
                    let run_next = &run_next;
                    scope.spawn(move |_| {
                        while run_next() {}
                        drop(permit);
                    });
                }
                if !run_next() {
                    break;
                }
            }
        });
        if next_index.into_inner() >= STOPPED {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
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

    fn acquire_permit(&self) -> Option<Permit<'_>> {
        let result = self
            .idle_count
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |count| {
                count.checked_sub(1)
            });
        result.ok().map(|_| Permit(&self.idle_count))
    }
}

struct Permit<'a>(&'a AtomicUsize);

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }
}
