//! Keeps freed memory from adding to the agent's peak.
//!
//! The allocator keeps freed pages for a second, which saves the next query its page faults. Under many large
//! queries those pages would double the resident size.

use crate::allocator::purge_freed_pages;
use insitu_cluster::Metrics;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fs, io, thread};

const ACTIVE_CHECK_PERIOD: Duration = Duration::from_millis(10);
const IDLE_CHECK_PERIOD: Duration = Duration::from_millis(100);

/// Starts a thread that purges freed pages whenever queries run and over `max_resident_bytes` are resident.
/// Call it before the priority is lowered.
pub fn start_purge_thread(metrics: Arc<Metrics>, max_resident_bytes: u64) -> io::Result<()> {
    let purge_periodically = move || {
        loop {
            let is_active = metrics.active_query_count.load(Relaxed) > 0;
            if is_active && read_resident_bytes().is_some_and(|byte_count| byte_count > max_resident_bytes) {
                purge_freed_pages();
            }
            thread::sleep(if is_active { ACTIVE_CHECK_PERIOD } else { IDLE_CHECK_PERIOD });
        }
    };
    thread::Builder::new().name("jemalloc-purge".into()).spawn(purge_periodically).map(drop)
}

fn read_resident_bytes() -> Option<u64> {
    let page_count: u64 = fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size() as u64)
}
