//! Starts the async runtime with the priorities and cores of its threads.
//!
//! Linux gives each thread its own nice value, which new threads inherit. The network threads keep the process's
//! value, so that an agent on a busy host still answers polls, and so that the scheduler's threads, which they start,
//! begin at that value. The runtime's blocking threads only do housekeeping, at the low priority.

use crate::config::LimitsTable;
use insitu_model::store::set_kernel_slice;
use rustix::process::{getpriority_process, setpriority_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};

const NETWORK_THREAD_NAME: &str = "network";
const MAX_NICE: i32 = 19;
/// Longer than most turns of a network thread, and shorter than the default slice of the host's threads.
const NETWORK_SLICE: Duration = Duration::from_micros(500);
const WORKER_CHECK_PERIOD: Duration = Duration::from_micros(200);

/// Starts the network threads as runtime workers, and lowers the priority of its blocking threads by `limits.nice`.
pub fn start_runtime(limits: &LimitsTable) -> io::Result<Runtime> {
    let (network_thread_count, all_cores) =
        (limits.network_threads.get(), sched_getaffinity(None)?);
    let network_cores = select_cores(&limits.network_cores)?;
    let nice = (getpriority_process(None)? + i32::from(limits.nice)).min(MAX_NICE);
    let started_count = AtomicUsize::new(0);
    let runtime = Builder::new_multi_thread()
        .enable_all()
        .worker_threads(network_thread_count)
        // Tokio has one start hook for both kinds of thread, but creates and names all workers first.
        .thread_name_fn(move || {
            let is_worker = started_count.fetch_add(1, Ordering::Relaxed) < network_thread_count;
            if is_worker {
                NETWORK_THREAD_NAME
            } else {
                "blocking"
            }
            .to_owned()
        })
        .on_thread_start(move || {
            let is_network_thread = std::thread::current().name() == Some(NETWORK_THREAD_NAME);
            if is_network_thread {
                set_kernel_slice(NETWORK_SLICE);
            } else {
                set_kernel_slice(Duration::ZERO);
                set_thread_nice(nice);
            }
            // A blocking thread inherits the cores of the network thread that starts it.
            if let Some(network_cores) = &network_cores
                && let Err(error) = sched_setaffinity(
                    None,
                    if is_network_thread {
                        network_cores
                    } else {
                        &all_cores
                    },
                )
            {
                tracing::warn!(%error, "cannot set a thread's cores");
            }
        })
        .build()?;
    // Workers start as jobs in the queue of the blocking threads. If other jobs were queued before every network
    // thread has taken its own, a blocking thread could become a worker, at the low priority.
    while (0..network_thread_count).any(|index| runtime.metrics().worker_park_count(index) == 0) {
        std::thread::sleep(WORKER_CHECK_PERIOD);
    }
    Ok(runtime)
}

/// Those of `cores` that the agent may use, or `None` if there are none.
fn select_cores(cores: &[usize]) -> io::Result<Option<CpuSet>> {
    let mut selected = CpuSet::new();
    crate::host::list_cores()?
        .into_iter()
        .filter(|core| cores.contains(core))
        .for_each(|core| selected.set(core));
    Ok((selected.count() > 0).then_some(selected))
}

fn set_thread_nice(nice: i32) {
    if let Err(error) = setpriority_process(None, nice) {
        tracing::warn!(nice, %error, "cannot lower a thread's priority");
    }
}
