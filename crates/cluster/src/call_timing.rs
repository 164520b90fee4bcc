//! Where the time of one call on this node goes. It is measured and logged only at the level `debug`.

use crate::leaf::Leaf;
use insitu_model::store::read_thread_times;
use insitu_protocol::Call;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tracing::Level;

/// The sums over a query's finished store jobs.
#[derive(Clone, Copy, Default)]
pub(crate) struct JobTimes {
    cpu: Duration,
    /// Until the job's thread started, and while it waited for a core.
    run_queue: Duration,
}

/// Times one store job, from its submission.
pub(crate) struct JobTimer(Option<Instant>);

impl JobTimer {
    pub fn start() -> JobTimer {
        JobTimer(tracing::enabled!(Level::DEBUG).then(Instant::now))
    }

    /// Runs `job` on the calling thread, and adds its times to `totals`.
    pub fn run_job<T>(self, totals: &Mutex<JobTimes>, job: impl FnOnce() -> T) -> T {
        let Some(submitted) = self.0 else {
            return job();
        };
        let start_delay = submitted.elapsed();
        let before = read_thread_times();
        let result = job();
        let after = read_thread_times();
        let mut totals = totals.lock();
        totals.cpu += after.cpu.saturating_sub(before.cpu);
        totals.run_queue += start_delay + after.run_queue.saturating_sub(before.run_queue);
        result
    }
}

/// Logs a `call` record when it is dropped. Concurrent calls of one query share their times.
pub(crate) struct CallTimer {
    leaf: Arc<Leaf>,
    query_id: u64,
    number: u32,
    operator_tag: u32,
    started: Instant,
    earlier_times: JobTimes,
    earlier_disk_wait: Duration,
}

impl CallTimer {
    pub fn start(leaf: &Arc<Leaf>, query_id: u64, call: &Call) -> Option<CallTimer> {
        tracing::enabled!(Level::DEBUG).then(|| CallTimer {
            leaf: leaf.clone(),
            query_id,
            number: call.number,
            operator_tag: call.task.tag,
            started: Instant::now(),
            earlier_times: *leaf.job_times.lock(),
            earlier_disk_wait: leaf.work.get_disk_wait(),
        })
    }
}

impl Drop for CallTimer {
    fn drop(&mut self) {
        let times = *self.leaf.job_times.lock();
        let to_micros = |duration: Duration| duration.as_micros() as u64;
        tracing::debug!(
            query_id = format_args!("{:016x}", self.query_id),
            number = self.number,
            operator = self.operator_tag,
            elapsed_us = to_micros(self.started.elapsed()),
            cpu_us = to_micros(times.cpu - self.earlier_times.cpu),
            run_queue_us = to_micros(times.run_queue - self.earlier_times.run_queue),
            disk_us = to_micros(self.leaf.work.get_disk_wait() - self.earlier_disk_wait),
            "call"
        );
    }
}
