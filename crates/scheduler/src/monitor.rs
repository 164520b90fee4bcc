//! A thread at normal priority that does for runners what they cannot do while they are blocked, wait for a core, or
//! are in a loop that reports nothing.

use crate::os_thread::ThreadState;
use crate::queue::{Queue, Status};
use crate::queue_lock::QueueLock;
use crate::runner::{Runner, SLICE_DURATION};
use crate::scheduler::Queues;
use crate::work::Priority;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

/// The time constant of the disk's busy share, in samples.
const DISK_SAMPLE_COUNT: f64 = 50.0;
const SLOW_DISK_SHARE: f64 = 0.6;

/// Dropping it ends the thread.
pub(crate) struct Monitor(Arc<Alarm>);

/// Wakes the thread once some runner has been active for [`SAMPLE_INTERVAL`]. Most jobs end before, and wake nothing.
struct Alarm {
    timer: OwnedFd,
    /// The runners that are not in [`crate::start_wait`].
    active_count: AtomicUsize,
    is_stopped: AtomicBool,
}

impl Alarm {
    /// Zero disarms the timer.
    fn set_timer(&self, delay: Duration) {
        let setting = Itimerspec {
            it_interval: Timespec::default(),
            it_value: delay.try_into().expect("the delay is short"),
        };
        let result = timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting);
        result.expect("the timer and its setting are valid");
    }
}

impl Monitor {
    pub fn start(queues: Arc<Queues>) -> io::Result<Monitor> {
        let alarm = Arc::new(Alarm {
            timer: timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?,
            active_count: AtomicUsize::new(0),
            is_stopped: AtomicBool::new(false),
        });
        let monitor = Monitor(alarm.clone());
        let builder = std::thread::Builder::new().name("monitor".to_owned());
        builder.spawn(move || run_monitor(&queues, &alarm))?;
        Ok(monitor)
    }

    /// Call it after a runner has been added to its queue, or has ended a wait.
    pub fn add_active_runner(&self) {
        if self.0.active_count.fetch_add(1, SeqCst) == 0 {
            self.0.set_timer(SAMPLE_INTERVAL);
        }
    }

    /// Call it on a runner's thread, which has `priority`, when it ends or starts a wait.
    pub fn remove_active_runner(&self, priority: Priority) {
        // At a lower priority, the thread may wait long for a core between the two calls.
        if self.0.active_count.fetch_sub(1, SeqCst) == 1 && priority == Priority::Normal {
            self.0.set_timer(Duration::ZERO);
            if self.0.active_count.load(SeqCst) > 0 {
                self.0.set_timer(SAMPLE_INTERVAL);
            }
        }
    }
}

impl Drop for Monitor {
    fn drop(&mut self) {
        self.0.is_stopped.store(true, SeqCst);
        self.0.set_timer(SAMPLE_INTERVAL);
    }
}

fn run_monitor(queues: &Queues, alarm: &Alarm) {
    while !alarm.is_stopped.load(SeqCst) {
        // After a signal, the sample is only early.
        let _ = rustix::io::read(&alarm.timer, &mut [0; 8]);
        let mut runner_lists = Priority::ALL.map(|_| Vec::new());
        let mut disk_busy_share = 0.0;
        while alarm.active_count.load(SeqCst) > 0 {
            for (queue, runners) in queues.iter().zip(&mut runner_lists) {
                // A low-priority holder may wait long for a core.
                if let Some(queue) = queue.try_lock() {
                    *runners = queue.list_active_runners();
                }
                sample_runners(queue, runners);
            }
            sample_disk(queues, &mut disk_busy_share);
            std::thread::sleep(SAMPLE_INTERVAL);
        }
    }
}

/// Adds a sample to `busy_share`, the share of the recent time in which some query waited for a slow read. While that is
/// high, the queries that wait for each other wait for the disk too. The indexer's `fsync` is slow on a healthy disk as well.
fn sample_disk(queues: &Queues, busy_share: &mut f64) {
    let lock_queues = || {
        let priorities = [Priority::Normal, Priority::Low].into_iter();
        priorities.filter_map(|priority| queues[priority as usize].try_lock())
    };
    let is_busy = lock_queues().any(|queue| queue.has_disk_wait());
    *busy_share += (f64::from(is_busy) - *busy_share) / DISK_SAMPLE_COUNT;
    if *busy_share > SLOW_DISK_SHARE {
        lock_queues().for_each(|queue| queue.add_indirect_disk_wait(SAMPLE_INTERVAL));
    }
}

fn sample_runners(queue: &QueueLock, runners: &[(Arc<Runner>, Status)]) {
    let mut samples = Vec::new();
    for (runner, status) in runners {
        // The queue always advances, since a blocked runner loses its slot.
        let is_queued = *status == Status::Queued;
        let state = match is_queued {
            true => ThreadState::Running,
            false => runner.worker.sample_state(),
        };
        if state == ThreadState::WaitingForDisk {
            runner.add_disk_wait(SAMPLE_INTERVAL);
        }
        if state == ThreadState::Running && !runner.is_waiting() {
            runner.work.progress.fetch_add(1, Relaxed);
        }
        if !is_queued {
            samples.push((runner, state));
        }
    }
    if let Some(mut queue) = queue.try_lock() {
        for (runner, state) in samples {
            update_runner(&mut queue, runner, runner.worker.take_cpu_time(), state);
        }
    }
}

/// `cpu_time` is what `runner` has used and not charged itself.
fn update_runner(queue: &mut Queue, runner: &Arc<Runner>, cpu_time: Duration, state: ThreadState) {
    queue.charge_work(&runner.work, cpu_time);
    let Some(entry) = queue.find_entry(runner) else {
        return;
    };
    entry.slice_cpu_time += cpu_time;
    let is_overdue = entry.slice_cpu_time > 2 * SLICE_DURATION;
    // Any other runner demotes itself, after it has left this queue.
    let is_demoted = is_overdue
        && !runner.is_pinned()
        && !runner.keeps_nice.load(Relaxed)
        && runner.worker.demote(runner.work.get_priority());
    match entry.status {
        Status::Queued => {}
        // It may now need long to reach the end of its slice.
        _ if is_demoted => queue.set_status(runner, Status::Blocked),
        _ if state == ThreadState::WaitingForDisk => queue.add_disk_wait(runner, SAMPLE_INTERVAL),
        _ if state == ThreadState::Blocked => queue.set_status(runner, Status::Blocked),
        Status::Slotted if is_overdue => queue.preempt_runner(runner),
        _ => {}
    }
}
