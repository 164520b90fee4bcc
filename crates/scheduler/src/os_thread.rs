//! What Linux knows about one thread of this process: its CPU time, its state and its nice value.

use nix::time::{ClockId, clock_gettime};
use rustix::process::{Pid, getpriority_process, setpriority_process};
use std::time::Duration;

/// `CPUCLOCK_PERTHREAD_MASK | CPUCLOCK_SCHED` of the kernel's ABI, as in `pthread_getcpuclockid`.
const THREAD_CLOCK_FLAGS: i32 = 4 | 2;

#[derive(Clone, Copy, Debug)]
pub(crate) struct OsThread(Pid);

impl OsThread {
    pub fn get_current() -> OsThread {
        OsThread(rustix::thread::gettid())
    }

    /// Zero if the thread has ended.
    pub fn read_cpu_time(self) -> Duration {
        let clock = ClockId::from_raw(!self.0.as_raw_pid() << 3 | THREAD_CLOCK_FLAGS);
        clock_gettime(clock).map_or(Duration::ZERO, Duration::from)
    }

    /// Whether the thread is running or waits for a core.
    pub fn is_runnable(self) -> bool {
        let path = format!("/proc/self/task/{}/stat", self.0.as_raw_pid());
        let stat = std::fs::read_to_string(path).unwrap_or_default();
        stat.rsplit_once(") ")
            .is_some_and(|(_, fields)| fields.starts_with('R'))
    }

    pub fn read_nice(self) -> i32 {
        getpriority_process(Some(self.0)).unwrap_or_default()
    }

    pub fn set_nice(self, nice: i32) {
        if let Err(error) = setpriority_process(Some(self.0), nice) {
            tracing::warn!(nice, %error, "cannot lower a thread's priority");
        }
    }
}

/// Lets other threads that wait for one thread tell whether it is blocked.
#[derive(Clone, Debug)]
pub struct ThreadWatch {
    thread: OsThread,
    cpu_time: Duration,
}

impl ThreadWatch {
    pub fn for_current_thread() -> ThreadWatch {
        ThreadWatch {
            thread: OsThread::get_current(),
            cpu_time: Duration::ZERO,
        }
    }

    /// Whether the thread has run since the last call, or waits for a core.
    pub fn check_progress(&mut self) -> bool {
        let cpu_time = self.thread.read_cpu_time();
        std::mem::replace(&mut self.cpu_time, cpu_time) < cpu_time || self.thread.is_runnable()
    }

    /// Whether the thread has a higher nice value than the calling thread.
    pub fn has_lower_priority(&self) -> bool {
        self.thread.read_nice() > OsThread::get_current().read_nice()
    }
}
