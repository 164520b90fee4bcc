//! How many threads compete for the host's cores, and how much of them this process uses.

use nix::time::{ClockId, clock_gettime};
use nix::unistd::{SysconfVar, sysconf};
use std::sync::LazyLock;
use std::time::Duration;

static CORE_COUNT: LazyLock<u32> = LazyLock::new(|| {
    sysconf(SysconfVar::_NPROCESSORS_ONLN)
        .ok()
        .flatten()
        .map_or(1, |count| count as u32)
});

/// The other threads that run or wait for a core at this moment, per 100 cores. The load average lags by a minute.
pub fn read_host_load() -> u32 {
    let text = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
    let field = text.split([' ', '/']).nth(3);
    let runnable_count: u32 = field.and_then(|field| field.parse().ok()).unwrap_or(0);
    100 * runnable_count.saturating_sub(1) / *CORE_COUNT
}

/// Of all threads, since the process started.
pub fn read_process_cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).map_or(Duration::ZERO, Duration::from)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    #[test]
    fn busy_loops_raise_the_load() {
        let is_done = AtomicBool::new(false);
        let loads = std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| {
                    while !is_done.load(Relaxed) {
                        std::hint::spin_loop()
                    }
                });
            }
            let loads = Vec::from_iter((0..1_000).map(|_| read_host_load()));
            is_done.store(true, Relaxed);
            loads
        });
        assert!(loads.into_iter().max() >= Some(400 / *CORE_COUNT));
    }
}
