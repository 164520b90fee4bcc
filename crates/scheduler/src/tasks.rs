//! Spreads the tasks of one job over the slots that are idle.

use crate::queue::Status;
use crate::runner::{end_expired_slice, get_current_work, start_wait};
use crate::scheduler::Scheduler;
use std::any::Any;
use std::ops::ControlFlow;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};

/// The next task's index after one has broken.
const STOPPED_INDEX: usize = usize::MAX / 2;

type Panic = Box<dyn Any + Send>;

/// Threads that borrow from the caller's stack. Dropping it waits for them.
struct Helpers {
    /// Each helper holds a clone for as long as it borrows.
    sender: Option<Sender<Panic>>,
    panics: Receiver<Panic>,
}

impl Drop for Helpers {
    fn drop(&mut self) {
        self.sender = None;
        let _wait = start_wait();
        if let Some(panic) = self.panics.iter().last()
            && !std::thread::panicking()
        {
            resume_unwind(panic);
        }
    }
}

impl Scheduler {
    /// Starts `tasks` in order until one breaks, on the calling thread and on at most `max_thread_count - 1` others.
    /// Those work for the caller's work, start only in idle slots, and end when another runner is queued.
    pub fn run_tasks<T: Sync>(
        &self,
        tasks: &[T],
        max_thread_count: usize,
        run_task: impl Fn(&T) -> ControlFlow<()> + Sync,
    ) -> ControlFlow<()> {
        let max_thread_count = max_thread_count.min(self.get_slot_count());
        let run_task = |task| {
            end_expired_slice();
            run_task(task)
        };
        if max_thread_count.min(tasks.len()) <= 1 {
            return tasks.iter().try_for_each(run_task);
        }
        let work = get_current_work().unwrap_or_default();
        let next_index = AtomicUsize::new(0);
        let thread_count = AtomicUsize::new(1);
        let run_next_task = || {
            let task = tasks.get(next_index.fetch_add(1, Relaxed));
            if task.is_some_and(|task| run_task(task).is_break()) {
                next_index.store(STOPPED_INDEX, Relaxed);
            }
            task.is_some()
        };
        let lock_queue = || self.get_queue(work.get_priority()).lock();
        let run_helper: &(dyn Fn() + Sync) = &|| {
            while run_next_task() && lock_queue().count_entries(Status::Queued) == 0 {}
            thread_count.fetch_sub(1, Relaxed);
        };
        // SAFETY: `helpers` is dropped before all that `run_helper` borrows, also in a panic. That waits until each
        // clone of its sender is dropped, which a helper does after its last use of `run_helper`.
        #[expect(unsafe_code)]
        let run_helper: &'static (dyn Fn() + Sync) = unsafe { std::mem::transmute(run_helper) };
        let (sender, panics) = channel();
        let helpers = Helpers {
            sender: Some(sender),
            panics,
        };
        // Helpers take tasks and end while others are started, so each start needs the current count.
        let count_remaining_tasks = || tasks.len().saturating_sub(next_index.load(Relaxed));
        loop {
            while thread_count.load(Relaxed) < max_thread_count.min(count_remaining_tasks())
                && lock_queue().count_idle_slots() > 0
                && let Some(sender) = helpers.sender.clone()
            {
                let job = move || {
                    if let Err(panic) = catch_unwind(AssertUnwindSafe(run_helper)) {
                        let _ = sender.send(panic);
                    }
                };
                // A helper that cannot be started stays counted, so that it is not tried again.
                thread_count.fetch_add(1, Relaxed);
                let _ = self.spawn(work.clone(), job);
            }
            if !run_next_task() {
                break;
            }
        }
        drop(helpers);
        match next_index.load(Relaxed) >= STOPPED_INDEX {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    }
}
