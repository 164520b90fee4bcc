//! What Linux knows about one thread of this process: its CPU time, its state and its nice value.

use nix::time::{ClockId, clock_gettime};
use rustix::process::{Pid, getpriority_process, setpriority_process};
use std::time::Duration;

/// `CPUCLOCK_PERTHREAD_MASK | CPUCLOCK_SCHED` of the kernel's ABI, as in `pthread_getcpuclockid`.
const THREAD_CLOCK_FLAGS: i32 = 4 | 2;

#[derive(Clone, Copy, Debug)]
pub(crate) struct OsThread(Pid);

/// What a thread has done since its last sample.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ThreadState {
    /// It has run, or waits for a core.
    Running,
    /// It has been in an uninterruptible sleep.
    WaitingForDisk,
    Blocked,
}

impl OsThread {
    pub fn get_current() -> OsThread {
        OsThread(rustix::thread::gettid())
    }

    /// Zero if the thread has ended.
    pub fn read_cpu_time(self) -> Duration {
        let clock = ClockId::from_raw(!self.0.as_raw_pid() << 3 | THREAD_CLOCK_FLAGS);
        clock_gettime(clock).map_or(Duration::ZERO, Duration::from)
    }

    fn read_state(self) -> ThreadState {
        let path = format!("/proc/self/task/{}/stat", self.0.as_raw_pid());
        let stat = std::fs::read_to_string(path).unwrap_or_default();
        match stat
            .rsplit_once(") ")
            .and_then(|(_, fields)| fields.chars().next())
        {
            Some('R') => ThreadState::Running,
            Some('D') => ThreadState::WaitingForDisk,
            _ => ThreadState::Blocked,
        }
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

/// Sets the calling thread's time slice in the kernel, or the default for zero. Threads that it starts inherit it.
///
/// A shorter slice gets a busy core sooner after a wake-up, and no larger share of it. Linux ignores it before 6.12.
pub fn set_kernel_slice(duration: Duration) {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: OsThread::get_current().read_nice(),
        sched_priority: 0,
        sched_runtime: duration.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel reads `attributes.size` bytes of `attributes`, which outlives the call.
    #[expect(unsafe_code, reason = "neither rustix nor nix wraps sched_setattr")]
    if unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } != 0 {
        let error = std::io::Error::last_os_error();
        tracing::debug!(%error, "cannot set a thread's time slice");
    }
}

/// The totals of one thread since its start.
#[derive(Clone, Copy, Debug)]
pub struct ThreadTimes {
    pub cpu: Duration,
    /// The time for which it has waited for a core. Zero on a kernel without `CONFIG_SCHED_INFO`.
    pub run_queue: Duration,
}

/// Those of the calling thread.
pub fn read_thread_times() -> ThreadTimes {
    let schedstat = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    let wait_nanos = schedstat
        .split(' ')
        .nth(1)
        .and_then(|text| text.parse().ok());
    ThreadTimes {
        cpu: OsThread::get_current().read_cpu_time(),
        run_queue: Duration::from_nanos(wait_nanos.unwrap_or(0)),
    }
}

/// Lets other threads that wait for one thread tell whether it is blocked.
#[derive(Clone, Debug)]
pub struct ThreadWatch {
    thread: OsThread,
    cpu_time: Duration,
    /// It has waited for a core since it had `cpu_time`, which it cannot stop without running.
    is_queued: bool,
}

impl ThreadWatch {
    pub fn for_current_thread() -> ThreadWatch {
        ThreadWatch {
            thread: OsThread::get_current(),
            cpu_time: Duration::ZERO,
            is_queued: false,
        }
    }

    /// Whether the thread has run since the last call, or waits for a core.
    pub fn check_progress(&mut self) -> bool {
        self.sample_state() == ThreadState::Running
    }

    pub(crate) fn sample_state(&mut self) -> ThreadState {
        let cpu_time = self.thread.read_cpu_time();
        let has_run = std::mem::replace(&mut self.cpu_time, cpu_time) < cpu_time;
        let state = match has_run || self.is_queued {
            true => ThreadState::Running,
            false => self.thread.read_state(),
        };
        self.is_queued = !has_run && state == ThreadState::Running;
        state
    }

    /// Whether the thread has a higher nice value than the calling thread.
    pub fn has_lower_priority(&self) -> bool {
        self.thread.read_nice() > OsThread::get_current().read_nice()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slice_leaves_the_nice_value_unchanged() {
        let thread = OsThread::get_current();
        let nice = (thread.read_nice() + 3).min(19);
        thread.set_nice(nice);
        set_kernel_slice(Duration::from_micros(500));
        assert_eq!(thread.read_nice(), nice);
    }
}
