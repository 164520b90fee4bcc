//! Keeps the agent's work behind the host's own.
//!
//! Linux gives each thread its own nice value, which new threads inherit and BFQ's I/O priority follows.
//! The network threads keep the process's value, so that an agent on a busy host still reports progress promptly
//! and is not taken for stalled. All threads that read logs get one higher value. The indexer must not go lower
//! still: queries wait for its locks, and journal/priority.md shows healthy nodes named as stalled when it did.

use rustix::process::{getpriority_process, setpriority_process};
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use tokio::runtime::{Builder, Runtime};

const NETWORK_THREAD_NAME: &str = "network";
const MAX_NICE: i32 = 19;

/// Starts `network_thread_count` runtime workers, then lowers the priority of the calling thread, of the threads
/// that it starts later, and of the runtime's blocking threads by `nice_increment`.
pub fn start_runtime(network_thread_count: usize, nice_increment: u8) -> io::Result<Runtime> {
    let nice = (getpriority_process(None)? + i32::from(nice_increment)).min(MAX_NICE);
    let started_count = AtomicUsize::new(0);
    let runtime = Builder::new_multi_thread()
        .enable_all()
        .worker_threads(network_thread_count)
        // Tokio has one start hook for both kinds of thread, but creates and names all workers first.
        .thread_name_fn(move || {
            let is_worker = started_count.fetch_add(1, Ordering::Relaxed) < network_thread_count;
            if is_worker { NETWORK_THREAD_NAME } else { "query" }.to_owned()
        })
        .on_thread_start(move || {
            if std::thread::current().name() != Some(NETWORK_THREAD_NAME) {
                set_thread_nice(nice);
            }
        })
        .build()?;
    set_thread_nice(nice);
    Ok(runtime)
}

fn set_thread_nice(nice: i32) {
    if let Err(error) = setpriority_process(None, nice) {
        tracing::warn!(nice, %error, "cannot lower a thread's priority");
    }
}
