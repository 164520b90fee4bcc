//! Two pools of threads, one for each priority. They start threads on demand, so a job never queues here.

use crate::os_thread::{OsThread, ThreadState, ThreadWatch, set_kernel_slice};
use crate::work::{Priority, SharedPriority};
use parking_lot::Mutex;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

const MAX_NICE: i32 = 19;
/// An idle thread keeps its stack and its allocator's cache.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// Must not panic.
pub(crate) type Job = Box<dyn FnOnce() + Send>;

/// By priority.
type NiceValues = [i32; Priority::ALL.len()];

/// One thread of a pool.
pub(crate) struct Worker {
    /// Both are unset until the thread has started. Only the monitor uses `watch`.
    os_thread: OnceLock<OsThread>,
    watch: OnceLock<Mutex<ThreadWatch>>,
    priority: SharedPriority,
    /// The thread's CPU time that has been charged to works.
    charged_nanos: AtomicU64,
    nice_values: NiceValues,
    jobs: Sender<Job>,
}

pub(crate) struct Threads {
    /// By priority, the most recently used last.
    idle_workers: [Mutex<Vec<Arc<Worker>>>; Priority::ALL.len()],
    nice_values: NiceValues,
    /// A thread would otherwise inherit the cores of the network thread that starts it.
    cores: CpuSet,
}

impl Worker {
    pub fn sample_state(&self) -> ThreadState {
        let watch = self.watch.get();
        watch.map_or(ThreadState::Running, |watch| watch.lock().sample_state())
    }

    fn get_os_thread(&self) -> Option<OsThread> {
        self.os_thread.get().copied()
    }

    pub fn start_job(&self, job: Job) {
        let result = self.jobs.send(job);
        result.expect("a worker that was taken from its pool waits for a job");
    }

    /// Lowers the thread's priority, if it has started. It returns to the pool of that priority after its job. Returns
    /// whether the priority was higher.
    pub fn demote(&self, priority: Priority) -> bool {
        let thread = (self.get_os_thread()).filter(|_| self.priority.lower_to(priority));
        thread
            .inspect(|thread| thread.set_nice(self.nice_values[priority as usize]))
            .is_some()
    }

    /// The CPU time since the last call.
    pub fn take_cpu_time(&self) -> Duration {
        let total = self.get_os_thread().map(OsThread::read_cpu_time);
        let total_nanos = total.unwrap_or_default().as_nanos() as u64;
        let charged_nanos = self.charged_nanos.fetch_max(total_nanos, Relaxed);
        Duration::from_nanos(total_nanos.saturating_sub(charged_nanos))
    }
}

impl Threads {
    /// The normal priority and the cores are those of the calling thread.
    pub fn new(nice_increment: u8) -> io::Result<Threads> {
        let nice = OsThread::get_current().read_nice();
        Ok(Threads {
            idle_workers: Default::default(),
            nice_values: [0, nice_increment / 2, nice_increment]
                .map(|increment| (nice + i32::from(increment)).min(MAX_NICE)),
            cores: sched_getaffinity(None)?,
        })
    }

    /// A worker that waits for [`Worker::start_job`].
    pub fn take_worker(self: &Arc<Self>, priority: Priority) -> io::Result<Arc<Worker>> {
        if let Some(worker) = self.idle_workers[priority as usize].lock().pop() {
            return Ok(worker);
        }
        let (sender, receiver) = channel();
        let worker = Arc::new(Worker {
            os_thread: OnceLock::new(),
            watch: OnceLock::new(),
            priority: SharedPriority::default(),
            charged_nanos: AtomicU64::new(0),
            nice_values: self.nice_values,
            jobs: sender,
        });
        let thread_worker = worker.clone();
        let threads = Arc::downgrade(self);
        let cores = self.cores;
        let run_thread = move || {
            let thread = *thread_worker.os_thread.get_or_init(OsThread::get_current);
            (thread_worker.watch).get_or_init(|| ThreadWatch::for_current_thread().into());
            if let Err(error) = sched_setaffinity(None, &cores) {
                tracing::warn!(%error, "cannot set a thread's cores");
            }
            set_kernel_slice(Duration::ZERO);
            // A thread inherits the nice value of the one that starts it.
            let nice = thread.read_nice();
            let inherited = (Priority::ALL.into_iter())
                .find(|&other| thread_worker.nice_values[other as usize] >= nice);
            thread_worker.demote(priority.max(inherited.unwrap_or(Priority::Low)));
            run_jobs(&thread_worker, &receiver, &threads);
        };
        let builder = std::thread::Builder::new().name("worker".to_owned());
        builder.spawn(run_thread)?;
        Ok(worker)
    }

    fn get_idle_list(&self, worker: &Worker) -> &Mutex<Vec<Arc<Worker>>> {
        &self.idle_workers[worker.priority.get() as usize]
    }

    /// Returns false if `worker` is not idle, because a job is on its way.
    fn remove_idle_worker(&self, worker: &Arc<Worker>) -> bool {
        let mut idle_workers = self.get_idle_list(worker).lock();
        let mut removed = idle_workers.extract_if(.., |other| Arc::ptr_eq(other, worker));
        removed.next().is_some()
    }
}

fn run_jobs(worker: &Arc<Worker>, jobs: &Receiver<Job>, threads: &Weak<Threads>) {
    loop {
        let job = jobs.recv_timeout(IDLE_TIMEOUT);
        let has_run = job.map(|job| job()).is_ok();
        let Some(threads) = threads.upgrade() else {
            return;
        };
        if has_run {
            threads.get_idle_list(worker).lock().push(worker.clone());
        } else if threads.remove_idle_worker(worker) {
            return;
        }
    }
}
