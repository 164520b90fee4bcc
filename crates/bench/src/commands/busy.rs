//! `insitu-bench busy`: takes a share of the CPU at normal priority, as a host's own service would.

use anyhow::{Result, ensure};
use rand::RngExt;
use rustix::time::{ClockId, clock_gettime};
use std::time::{Duration, Instant};

/// The mean time between two bursts of work.
const MEAN_PERIOD: Duration = Duration::from_millis(10);
/// A thread that is further behind its schedule skips the work that it missed.
const MAX_BACKLOG: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// The share of a core that each thread asks for. At 1 it is a busy loop
    #[arg(long, value_name = "SHARE", default_value_t = 0.6)]
    load: f64,
    #[arg(long, value_name = "N", default_value_t = 1)]
    threads: usize,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let load = arguments.load;
    ensure!(
        load > 0.0 && load <= 1.0,
        "--load is {load}, but must be above 0 and at most 1"
    );
    std::thread::scope(|scope| {
        for _ in 0..arguments.threads {
            scope.spawn(|| consume_cpu(load));
        }
    });
    Ok(())
}

fn get_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("CPU time is not negative")
}

/// Each burst is measured in CPU time and is due on an open-loop schedule, so competing work does not lower `load`.
fn consume_cpu(load: f64) -> ! {
    let mut random = rand::rng();
    let mut due_time = Instant::now();
    loop {
        let period = MEAN_PERIOD.mul_f64(random.random_range(0.5..1.5));
        let burst_end = get_thread_cpu_time() + period.mul_f64(load);
        while get_thread_cpu_time() < burst_end {
            for iteration in 0..10_000 {
                std::hint::black_box(iteration);
            }
        }
        due_time = (due_time + period).max(Instant::now() - MAX_BACKLOG);
        std::thread::sleep(due_time.saturating_duration_since(Instant::now()));
    }
}
