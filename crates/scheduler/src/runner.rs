//! One thread's part of a job, and what the code in a job calls to share its thread.

use crate::queue::Status;
use crate::queue_lock::QueueGuard;
use crate::scheduler::Scheduler;
use crate::threads::Worker;
use crate::work::{Priority, Work};
use std::cell::RefCell;
use std::marker::PhantomData;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::Thread;
use std::time::{Duration, Instant};

/// Passing a slot on takes about 10 µs.
pub(crate) const SLICE_DURATION: Duration = Duration::from_millis(3);

/// What a runner shares with its queue and the monitor.
pub(crate) struct Runner {
    pub work: Arc<Work>,
    pub worker: Arc<Worker>,
    /// Set when it first queues.
    thread: OnceLock<Thread>,
    is_slot_granted: AtomicBool,
    /// See [`Scheduler::spawn_at_normal_nice`].
    pub keeps_nice: AtomicBool,
    /// Its job has not started, since it needs a slot first.
    pub is_held_back: AtomicBool,
    wait_count: AtomicUsize,
    pin_count: AtomicUsize,
    disk_wait_nanos: AtomicU64,
}

/// The runner of the current thread.
struct Context {
    scheduler: Scheduler,
    runner: Arc<Runner>,
    /// Of the queue that has `runner`.
    priority: Priority,
    slice_end: Instant,
}

thread_local! {
    static CONTEXT: RefCell<Option<Context>> = const { RefCell::new(None) };
}

/// `None` outside a job.
fn access_context<T>(access: impl FnOnce(&mut Context) -> T) -> Option<T> {
    CONTEXT.with_borrow_mut(|context| context.as_mut().map(access))
}

impl Runner {
    pub fn new(work: Arc<Work>, worker: Arc<Worker>) -> Arc<Runner> {
        Arc::new(Runner {
            work,
            worker,
            thread: OnceLock::new(),
            is_slot_granted: AtomicBool::new(false),
            keeps_nice: AtomicBool::new(false),
            is_held_back: AtomicBool::new(false),
            wait_count: AtomicUsize::new(0),
            pin_count: AtomicUsize::new(0),
            disk_wait_nanos: AtomicU64::new(0),
        })
    }

    /// Runs `job` on the runner's thread, and then removes the runner, which is in the queue of `priority`.
    pub fn start_job(
        self: Arc<Self>,
        scheduler: Scheduler,
        priority: Priority,
        job: impl FnOnce() + Send + 'static,
    ) {
        self.worker.clone().start_job(Box::new(move || {
            let needs_slot = self.is_held_back.load(Relaxed);
            CONTEXT.set(Some(Context {
                scheduler,
                runner: self,
                priority,
                slice_end: Instant::now() + SLICE_DURATION,
            }));
            if needs_slot {
                access_context(Context::wait_for_first_slice);
            }
            // The panic hook has printed the message, and the job's owner sees its channel closed.
            let _ = catch_unwind(AssertUnwindSafe(job));
            if let Some(context) = CONTEXT.take() {
                context.charge_slice().remove_runner(&context.runner);
                context.leave_monitor();
            }
        }));
    }

    /// Ends the runner's wait for a slot.
    pub fn grant_slot(&self) {
        self.is_slot_granted.store(true, Relaxed);
        self.thread.get().inspect(|thread| thread.unpark());
    }

    /// Adds `duration` to the disk wait of the runner and of its work.
    pub fn add_disk_wait(&self, duration: Duration) {
        (self.disk_wait_nanos).fetch_add(duration.as_nanos() as u64, Relaxed);
        self.work.add_disk_wait(duration);
    }

    pub fn is_waiting(&self) -> bool {
        self.wait_count.load(Relaxed) > 0
    }

    pub fn is_pinned(&self) -> bool {
        self.pin_count.load(Relaxed) > 0
    }
}

impl Context {
    /// Returns the runner's queue, locked.
    fn charge_slice(&self) -> QueueGuard<'_> {
        let cpu_time = self.runner.worker.take_cpu_time();
        let mut queue = self.scheduler.get_queue(self.priority).lock();
        queue.charge_work(&self.runner.work, cpu_time);
        queue
    }

    fn leave_monitor(&self) {
        let priority = self.runner.work.get_priority().max(self.priority);
        self.scheduler.get_monitor().remove_active_runner(priority);
    }

    fn wait_for_first_slice(&mut self) {
        self.wait_for_slice();
        if self.priority == Priority::Normal {
            // The budget may have ended meanwhile.
            self.charge_slice().review_budget(&self.runner.work);
            if self.runner.work.get_priority() != Priority::Normal {
                self.wait_for_slice();
            }
        }
        self.runner.is_held_back.store(false, Relaxed);
    }

    fn wait_for_slice(&mut self) {
        let runner = &self.runner;
        let mut queue = self.charge_slice();
        let priority = runner.work.get_priority().max(self.priority);
        if priority != self.priority {
            queue.remove_runner(runner);
            drop(queue);
            queue = self.scheduler.get_queue(priority).lock();
            queue.add_runner(runner.clone(), Status::Starting);
        }
        runner.thread.get_or_init(std::thread::current);
        queue.set_status(runner, Status::Queued);
        drop(queue);
        if priority != self.priority {
            runner.worker.demote(priority);
        }
        while !runner.is_slot_granted.swap(false, Relaxed) {
            std::thread::park();
        }
        self.priority = priority;
        self.slice_end = Instant::now() + SLICE_DURATION;
    }
}

pub(crate) fn end_expired_slice() {
    access_context(|context| {
        let runner = &context.runner;
        if Instant::now() >= context.slice_end && !runner.is_pinned() && !runner.is_waiting() {
            context.wait_for_slice();
        }
    });
}

/// The work of the job that the calling thread runs.
pub fn get_current_work() -> Option<Arc<Work>> {
    access_context(|context| context.runner.work.clone())
}

/// The calling thread's part of [`Work::get_disk_wait`] in its current job. Zero outside a job.
pub fn get_thread_disk_wait() -> Duration {
    let nanos = access_context(|context| context.runner.disk_wait_nanos.load(Relaxed));
    Duration::from_nanos(nanos.unwrap_or(0))
}

/// See [`start_wait`].
#[must_use]
pub struct WaitGuard(PhantomData<*const ()>);

/// Passes on the calling thread's slot until the guard is dropped. Meanwhile only [`Work::report_progress`] counts
/// as progress, so a loop that polls a hung thread does not hide the hang.
pub fn start_wait() -> WaitGuard {
    access_context(|context| {
        if context.runner.wait_count.fetch_add(1, Relaxed) == 0 {
            let mut queue = context.charge_slice();
            queue.set_status(&context.runner, Status::Blocked);
            drop(queue);
            context.leave_monitor();
        }
    });
    WaitGuard(PhantomData)
}

impl Drop for WaitGuard {
    fn drop(&mut self) {
        access_context(|context| {
            if context.runner.wait_count.fetch_sub(1, Relaxed) == 1 {
                let mut queue = context.charge_slice();
                queue.set_status(&context.runner, Status::Starting);
                drop(queue);
                context.scheduler.get_monitor().add_active_runner();
            }
        });
    }
}

/// See [`pin_thread`].
#[must_use]
pub struct PinGuard(Option<Arc<Runner>>);

/// Keeps the calling thread running, at its current priority, until the guard is dropped. For a thread that holds
/// something which other works wait for.
pub fn pin_thread() -> PinGuard {
    PinGuard(access_context(|context| {
        context.runner.pin_count.fetch_add(1, Relaxed);
        context.runner.clone()
    }))
}

impl Drop for PinGuard {
    fn drop(&mut self) {
        if let Some(runner) = &self.0 {
            runner.pin_count.fetch_sub(1, Relaxed);
        }
    }
}
