//! The CPU time and run-queue wait of store jobs. They are measured only at the level `debug`.

use insitu_model::store::read_thread_times;
use parking_lot::Mutex;
use std::time::{Duration, Instant};
use tracing::Level;

/// The sums over a query's finished store jobs.
#[derive(Clone, Copy, Default)]
pub(crate) struct JobTimes {
    pub cpu: Duration,
    /// Until the job's thread started, and while it waited for a core.
    pub run_queue: Duration,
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
