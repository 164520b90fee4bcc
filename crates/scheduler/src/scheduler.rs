//! Starts jobs.

use crate::monitor::Monitor;
use crate::queue::{Queue, Status};
use crate::queue_lock::QueueLock;
use crate::runner::{Runner, get_current_work};
use crate::threads::Threads;
use crate::work::{Priority, Work};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{fmt, io};

/// A handle that is cheap to clone. Its threads end some seconds after the last job and the last handle.
#[derive(Clone)]
pub struct Scheduler(Arc<Shared>);

struct Shared {
    slot_count: AtomicUsize,
    queues: Arc<Queues>,
    threads: Arc<Threads>,
    monitor: Monitor,
}

/// By priority. A thread at low priority does not take the lock of the normal queue.
pub(crate) type Queues = [QueueLock; Priority::ALL.len()];

impl Scheduler {
    /// Each priority has `slot_count` slots, and at least one. The normal priority is that of the calling thread,
    /// and the low priority's nice value is higher by `nice_increment`.
    pub fn new(slot_count: usize, nice_increment: u8) -> io::Result<Scheduler> {
        let slot_count = slot_count.max(1);
        let create_queue = |priority| QueueLock::new(Queue::new(priority, slot_count));
        let queues = Arc::new(Priority::ALL.map(create_queue));
        Ok(Scheduler(Arc::new(Shared {
            slot_count: slot_count.into(),
            threads: Arc::new(Threads::new(nice_increment)?),
            monitor: Monitor::start(queues.clone())?,
            queues,
        })))
    }

    pub fn get_slot_count(&self) -> usize {
        self.0.slot_count.load(Relaxed)
    }

    /// Above a lower `slot_count`, a job keeps its slot until its slice ends.
    pub fn set_slot_count(&self, slot_count: usize) {
        let slot_count = slot_count.max(1);
        self.0.slot_count.store(slot_count, Relaxed);
        for queue in self.0.queues.iter() {
            queue.lock().set_slot_count(slot_count);
        }
    }

    /// Starts `job` at once on a thread of its own. Fails, and drops `job`, if no thread can be started.
    pub fn spawn(&self, work: Arc<Work>, job: impl FnOnce() + Send + 'static) -> io::Result<()> {
        // A helper has the priority of its job, whose thread may not take this lock.
        let is_helper = get_current_work().is_some();
        if !is_helper {
            self.get_queue(Priority::Normal).lock().review_budget(&work);
        }
        let mut priority = work.get_priority();
        // The holder of a lower queue's lock may wait long for a core, and the caller may be a network thread. The job
        // then enters that queue from its own thread, as in a demotion.
        let is_deferred = !is_helper
            && priority != Priority::Normal
            && self.get_queue(priority).try_lock().is_none();
        if is_deferred {
            priority = Priority::Normal;
        }
        let runner = Runner::new(work, self.0.threads.take_worker(priority)?);
        runner.is_held_back.store(is_deferred, Relaxed);
        self.start_runner(runner, priority, job);
        Ok(())
    }

    /// Like [`Self::spawn`], but the thread keeps the normal nice value, which the calling thread must have. It uses the
    /// slots of the priority of `work`, and its helpers have that priority.
    pub fn spawn_at_normal_nice(
        &self,
        work: Arc<Work>,
        job: impl FnOnce() + Send + 'static,
    ) -> io::Result<()> {
        let priority = work.get_priority();
        let runner = Runner::new(work, self.0.threads.take_worker(Priority::Normal)?);
        runner.keeps_nice.store(true, Relaxed);
        self.start_runner(runner, priority, job);
        Ok(())
    }

    fn start_runner(
        &self,
        runner: Arc<Runner>,
        priority: Priority,
        job: impl FnOnce() + Send + 'static,
    ) {
        let mut queue = self.get_queue(priority).lock();
        (runner.is_held_back).fetch_or(queue.needs_first_slot(&runner.work), Relaxed);
        queue.add_runner(runner.clone(), Status::Starting);
        drop(queue);
        self.get_monitor().add_active_runner();
        runner.start_job(self.clone(), priority, job);
    }

    pub(crate) fn get_monitor(&self) -> &Monitor {
        &self.0.monitor
    }

    pub(crate) fn get_queue(&self, priority: Priority) -> &QueueLock {
        &self.0.queues[priority as usize]
    }
}

impl fmt::Debug for Scheduler {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Scheduler({} slots)", self.get_slot_count())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::os_thread::OsThread;
    use std::sync::mpsc::channel;
    use std::time::Duration;

    #[test]
    fn start_of_a_low_priority_job_does_not_wait_for_the_lock_of_its_queue() {
        let scheduler = Scheduler::new(1, 1).unwrap();
        let work = Arc::new(Work::for_user("a"));
        work.demote(Priority::Low);
        let ((nice_sender, nice_values), (start_sender, starts)) = (channel(), channel());
        let queue = scheduler.get_queue(Priority::Low).lock();
        let caller = scheduler.clone();
        std::thread::spawn(move || {
            let job = move || {
                nice_sender
                    .send(OsThread::get_current().read_nice())
                    .unwrap()
            };
            start_sender.send(caller.spawn(work, job).is_ok()).unwrap();
        });
        assert_eq!(starts.recv_timeout(Duration::from_secs(60)), Ok(true));
        assert!(nice_values.try_recv().is_err());
        drop(queue);
        let expected = (OsThread::get_current().read_nice() + 1).min(19);
        assert_eq!(nice_values.recv(), Ok(expected));
    }
}
