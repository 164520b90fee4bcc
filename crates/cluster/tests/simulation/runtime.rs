//! One simulated process: its tasks can be paused or killed, and its disk can be slow or hang.

use futures::future::BoxFuture;
use insitu_model::store::Priority;
use insitu_protocol::runtime::{JobKind, Runtime};
use insitu_query::Micros;
use insitu_query::time::SECOND;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Poll, Waker};
use std::time::Duration;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

/// The true time at which every simulation starts.
pub const START_TIME: Micros = 1_800_000_000 * SECOND;

const PROGRESS_PERIOD: Duration = Duration::from_millis(10);

/// Blocks the futures that pass through it while it is closed.
#[derive(Default)]
pub struct Gate(Mutex<Option<Vec<Waker>>>);

impl Gate {
    pub fn set_closed(&self, is_closed: bool) {
        let wakers = std::mem::replace(&mut *self.0.lock(), is_closed.then(Vec::new));
        wakers.into_iter().flatten().for_each(Waker::wake);
    }

    pub async fn run<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = std::pin::pin!(future);
        poll_fn(|context| {
            if let Some(wakers) = &mut *self.0.lock() {
                wakers.push(context.waker().clone());
                return Poll::Pending;
            }
            future.as_mut().poll(context)
        })
        .await
    }
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

async fn add_cpu_time(mut task: BoxFuture<'static, ()>, total: Arc<Mutex<Option<Duration>>>) {
    poll_fn(|context| {
        let start = total.lock().map(|_| read_thread_cpu_time());
        let result = task.as_mut().poll(context);
        if let Some((total, start)) = total.lock().as_mut().zip(start) {
            *total += read_thread_cpu_time() - start;
        }
        result
    })
    .await
}

type DrawLatency = fn(&mut StdRng) -> Duration;

pub struct Process {
    pub scheduler: Arc<Gate>,
    pub disk: Arc<Gate>,
    /// Closed while a long computation occupies the engine threads.
    pub engine: Arc<Gate>,
    pub killed: CancellationToken,
    /// How long each store call takes.
    pub store_latency: Mutex<Duration>,
    /// If present, it replaces `store_latency`.
    pub draw_latency: Mutex<Option<DrawLatency>>,
    /// How long each other blocking job takes.
    pub compute_latency: Mutex<Duration>,
    /// Whether the disk causes `store_latency`, and not the processor.
    pub has_slow_disk: AtomicBool,
    /// While set, each work that starts a store call gets the low priority, like a long scan.
    pub demotes_works: AtomicBool,
    /// Each blocking job holds a reference until it ends.
    pub job_references: Arc<()>,
    pub host_load: Mutex<u32>,
    /// The process has used a whole core since then.
    pub computing_since: Mutex<Option<Instant>>,
    /// The number of jobs of the kind [`JobKind::Completion`].
    pub completion_job_count: Mutex<usize>,
    /// While set, new tasks are discarded.
    pub discards_tasks: AtomicBool,
    /// While present, each poll of a task adds its CPU time.
    pub cpu_time: Arc<Mutex<Option<Duration>>>,
    epoch: Instant,
    pub clock_offset: Mutex<Micros>,
    /// For how long the monotonic clock has stood still.
    pub monotonic_lag: Mutex<Micros>,
    rng: Mutex<StdRng>,
}

impl Process {
    pub fn new(seed: u64, epoch: Instant, clock_offset: Micros) -> Arc<Process> {
        Arc::new(Process {
            scheduler: Arc::default(),
            disk: Arc::default(),
            engine: Arc::default(),
            killed: CancellationToken::new(),
            has_slow_disk: AtomicBool::new(false),
            demotes_works: AtomicBool::new(false),
            job_references: Arc::default(),
            host_load: Mutex::default(),
            computing_since: Mutex::default(),
            store_latency: Mutex::new(Duration::from_millis(2)),
            draw_latency: Mutex::default(),
            compute_latency: Mutex::default(),
            completion_job_count: Mutex::default(),
            discards_tasks: AtomicBool::new(false),
            cpu_time: Arc::default(),
            epoch,
            clock_offset: Mutex::new(clock_offset),
            monotonic_lag: Mutex::default(),
            rng: Mutex::new(StdRng::seed_from_u64(seed)),
        })
    }
}

impl Runtime for Process {
    fn get_time(&self) -> Micros {
        START_TIME + self.epoch.elapsed().as_micros() as Micros + *self.clock_offset.lock()
    }

    fn get_boot_time(&self) -> Option<(&str, Micros)> {
        Some(("simulated", self.epoch.elapsed().as_micros() as Micros))
    }

    fn get_raw_time(&self) -> Option<Micros> {
        Some(self.get_monotonic_time())
    }

    fn get_monotonic_time(&self) -> Micros {
        self.epoch.elapsed().as_micros() as Micros - *self.monotonic_lag.lock()
    }

    fn get_random(&self) -> u64 {
        self.rng.lock().random()
    }

    fn get_host_load(&self) -> u32 {
        *self.host_load.lock()
    }

    fn get_cpu_time(&self) -> Duration {
        self.computing_since
            .lock()
            .map_or(Duration::ZERO, |time| time.elapsed())
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        let (scheduler, killed) = (self.scheduler.clone(), self.killed.clone());
        if !killed.is_cancelled() && !self.discards_tasks.load(Relaxed) {
            let task = add_cpu_time(task, self.cpu_time.clone());
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = killed.cancelled() => {}
                    () = scheduler.run(task) => {}
                }
            });
        }
    }

    fn run_on_engine_thread(&self, future: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        let engine = self.engine.clone();
        Box::pin(async move { engine.run(future).await })
    }

    fn spawn_blocking(&self, kind: JobKind, job: Box<dyn FnOnce() + Send>) {
        let (disk, mut latency) = (self.disk.clone(), *self.store_latency.lock());
        if let Some(draw_latency) = *self.draw_latency.lock() {
            latency = draw_latency(&mut self.rng.lock());
        }
        let has_slow_disk = self.has_slow_disk.load(Relaxed);
        if let JobKind::Store(work) = &kind
            && self.demotes_works.load(Relaxed)
        {
            work.demote(Priority::Low);
        }
        *self.completion_job_count.lock() += usize::from(matches!(kind, JobKind::Completion));
        let compute_latency = *self.compute_latency.lock();
        let reference = self.job_references.clone();
        self.spawn(Box::pin(async move {
            let _reference = reference;
            if matches!(kind, JobKind::Compute | JobKind::Completion) && !compute_latency.is_zero()
            {
                sleep(compute_latency).await;
            }
            while let JobKind::Store(work) = &kind
                && !latency.is_zero()
                && !work.is_cancelled.load(Relaxed)
            {
                disk.run(sleep(latency.min(PROGRESS_PERIOD))).await;
                work.progress.fetch_add(1, Relaxed);
                latency = latency.saturating_sub(PROGRESS_PERIOD);
                if has_slow_disk {
                    work.add_disk_wait(PROGRESS_PERIOD);
                }
            }
            job();
        }));
    }
}
