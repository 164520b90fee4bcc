//! The process's share of its machine: cores, descriptors, priority and signals.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_getaffinity};
use std::io;
use tokio::signal::unix::{SignalKind, signal};

/// The cores that the affinity mask and the cgroup allow.
pub fn get_core_count() -> usize {
    static CORE_COUNT: std::sync::OnceLock<usize> = std::sync::OnceLock::new();
    *CORE_COUNT.get_or_init(|| std::thread::available_parallelism().map_or(1, usize::from))
}

/// The cores in the calling thread's affinity mask.
pub fn list_cores() -> io::Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU)
        .filter(|&core| allowed.is_set(core))
        .collect())
}

/// Raises the soft limit on open files to the hard one. The usual 1,024 is less than a large cluster's connections.
pub fn raise_descriptor_limit() -> io::Result<()> {
    let limit = getrlimit(Resource::Nofile);
    Ok(setrlimit(
        Resource::Nofile,
        Rlimit {
            current: limit.maximum,
            ..limit
        },
    )?)
}

/// Catches SIGINT and SIGTERM from this call on. The future ends on the first of them.
pub fn watch_stop_signals() -> io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Adds to the umask what keeps other users from reading new files. An index holds words and values of the logs.
pub fn hide_new_files_from_others() {
    let inherited_mask = rustix::process::umask(rustix::fs::Mode::RWXO);
    rustix::process::umask(inherited_mask | rustix::fs::Mode::RWXO);
}
