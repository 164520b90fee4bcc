//! The clock, randomness and threads, behind a trait so that the protocol can run in a simulation.

use crate::engine_threads::EngineThreads;
use futures::future::BoxFuture;
use insitu_model::coverage::GapReason;
use insitu_model::store::{Scheduler, Work, read_host_load, read_process_cpu_time};
use insitu_query::Micros;
use nix::time::{ClockId, clock_gettime};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime};
use tokio::sync::{Semaphore, oneshot};

/// Timers are tokio's, which a simulation can pause.
pub trait Runtime: Send + Sync {
    /// This node's wall clock.
    fn get_time(&self) -> Micros;

    /// The ID of the machine's boot, and the time since then, which no step of the wall clock changes.
    fn get_boot_time(&self) -> Option<(&str, Micros)>;

    /// The time of the machine's oscillator, which no step or slew changes.
    fn get_raw_time(&self) -> Option<Micros>;

    /// A clock without steps, from any origin. It can stand still while the machine is paused.
    fn get_monotonic_time(&self) -> Micros;

    fn get_random(&self) -> u64;

    /// See [`read_host_load`].
    fn get_host_load(&self) -> u32;

    /// See [`read_process_cpu_time`].
    fn get_cpu_time(&self) -> Duration;

    fn spawn(&self, task: BoxFuture<'static, ()>);

    fn spawn_blocking(&self, kind: JobKind, job: Box<dyn FnOnce() + Send>);

    /// Polls `future` where a long poll does not keep this node from answering. Dropping the result drops `future`.
    fn run_on_engine_thread(&self, future: BoxFuture<'static, ()>) -> BoxFuture<'static, ()>;
}

pub enum JobKind {
    /// A call to the log store, which blocks for as long as the disk does, and reports to this [`Work`].
    Store(Arc<Work>),
    Compute,
    /// Like `Compute`, for a query that has its useful answer. It gives way to other jobs on an agent, and a client runs
    /// one at a time.
    Completion,
    /// A short write to the state directory that replies wait for. It shares no user's budget or slots.
    StateWrite,
}

pub struct SystemRuntime {
    pub clock_offset: Micros,
    /// An agent's. A client has none.
    pub scheduler: Option<Scheduler>,
    pub engine_threads: Option<EngineThreads>,
}

impl Runtime for SystemRuntime {
    fn get_time(&self) -> Micros {
        to_micros(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()) + self.clock_offset
    }

    fn get_boot_time(&self) -> Option<(&str, Micros)> {
        static BOOT_ID: LazyLock<Option<String>> =
            LazyLock::new(|| std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok());
        let time = clock_gettime(ClockId::CLOCK_BOOTTIME).ok()?;
        Some((BOOT_ID.as_deref()?, to_micros(time.into())))
    }

    fn get_raw_time(&self) -> Option<Micros> {
        let time = clock_gettime(ClockId::CLOCK_MONOTONIC_RAW).ok()?;
        Some(to_micros(time.into()))
    }

    fn get_monotonic_time(&self) -> Micros {
        static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
        to_micros(ORIGIN.elapsed())
    }

    fn get_random(&self) -> u64 {
        rand::random()
    }

    fn get_host_load(&self) -> u32 {
        read_host_load()
    }

    fn get_cpu_time(&self) -> Duration {
        read_process_cpu_time()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn run_on_engine_thread(&self, future: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        match &self.engine_threads {
            Some(threads) => threads.run_future(future),
            None => future,
        }
    }

    fn spawn_blocking(&self, kind: JobKind, job: Box<dyn FnOnce() + Send>) {
        let Some(scheduler) = &self.scheduler else {
            return match kind {
                JobKind::Completion => spawn_in_turn(job),
                _ => drop(tokio::task::spawn_blocking(job)),
            };
        };
        let work = match kind {
            JobKind::Store(work) => work,
            JobKind::Compute => Arc::default(),
            JobKind::Completion => {
                Arc::new(Work::for_user("query completions").limit_urgency(Duration::ZERO))
            }
            JobKind::StateWrite => Arc::new(Work::for_user("state directory")),
        };
        // A job may wake a task or start one.
        let runtime = tokio::runtime::Handle::current();
        let run_job = move || {
            let _context = runtime.enter();
            job();
        };
        if let Err(error) = scheduler.spawn(work, run_job) {
            tracing::error!(%error, "cannot start a thread");
        }
    }
}

/// Runs `job` after the earlier such jobs of all clients in this process, so that together they take at most one core.
fn spawn_in_turn(job: Box<dyn FnOnce() + Send>) {
    static TURN: Semaphore = Semaphore::const_new(1);
    tokio::spawn(async move {
        let permit = TURN.acquire().await;
        tokio::task::spawn_blocking(move || {
            let _permit = permit;
            job();
        });
    });
}

/// Starts `job` at once. A panic in it becomes [`GapReason::Failed`].
pub fn run_blocking<T: Send + 'static, Job: FnOnce() -> T + Send + 'static>(
    runtime: &dyn Runtime,
    kind: JobKind,
    job: Job,
) -> impl Future<Output = Result<T, GapReason>> + use<T, Job> {
    let (sender, receiver) = oneshot::channel();
    let run_job = move || {
        if let Ok(output) = catch_unwind(AssertUnwindSafe(job)) {
            sender.send(output).ok();
        }
    };
    runtime.spawn_blocking(kind, Box::new(run_job));
    async { receiver.await.map_err(|_| GapReason::Failed) }
}

pub fn to_micros(duration: Duration) -> Micros {
    Micros::try_from(duration.as_micros()).unwrap_or(Micros::MAX)
}

/// Clamps `micros` to between 0 and a year, which any timer can add to the current instant.
pub fn to_duration(micros: Micros) -> Duration {
    Duration::from_micros(micros.max(0).cast_unsigned()).min(Duration::from_secs(365 * 86_400))
}

/// Runs `future` until it completes, or until `trigger` completes first.
pub async fn run_until<T>(future: impl Future<Output = T>, trigger: impl Future) -> Option<T> {
    tokio::select! {
        biased;
        output = future => Some(output),
        _ = trigger => None,
    }
}

/// Runs `future` to completion, and polls `side_effect` meanwhile.
pub async fn run_with<T>(future: impl Future<Output = T>, side_effect: impl Future) -> T {
    tokio::select! {
        biased;
        output = future => output,
        output = async { side_effect.await; std::future::pending().await } => output,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc::channel;

    #[tokio::test]
    async fn client_runs_one_completion_job_at_a_time_and_other_jobs_beside_it() {
        let runtime = SystemRuntime {
            clock_offset: 0,
            scheduler: None,
            engine_threads: None,
        };
        let (release, released) = channel();
        let (log, entries) = channel();
        let (start_sender, started) = oneshot::channel();
        let first_log = log.clone();
        let first = run_blocking(&runtime, JobKind::Completion, move || {
            start_sender.send(()).unwrap();
            released.recv().unwrap();
            first_log.send("first").unwrap();
        });
        started.await.unwrap();
        let start_job = |kind, name| {
            let log = log.clone();
            run_blocking(&runtime, kind, move || log.send(name).unwrap())
        };
        let second = start_job(JobKind::Completion, "second");
        start_job(JobKind::Compute, "new").await.unwrap();
        tokio::time::sleep(Duration::from_millis(20)).await;
        release.send(()).unwrap();
        first.await.and(second.await).unwrap();
        assert!(entries.try_iter().eq(["new", "first", "second"]));
    }
}
