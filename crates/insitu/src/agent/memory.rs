//! Keeps freed memory from adding to the agent's peak.
//!
//! The allocator keeps freed pages for 5 s, which saves the next query its page faults. Under many large
//! queries, or a backfill on several threads, those pages would double the resident size.

use crate::allocator::set_immediate_purge;
use insitu_cluster::Limits;
use std::time::Duration;
use std::{fs, io, thread};
use tokio::sync::watch;

/// Even an idle agent can grow by 50 MB in this time, once queries or the indexer meet long lines.
const CHECK_PERIOD: Duration = Duration::from_millis(20);

/// Starts a thread that makes the allocator purge at once from when over `query_memory_bytes` are resident,
/// until half as many are.
pub fn start_purge_thread(limits: watch::Receiver<Limits>) -> io::Result<()> {
    let watch_resident_size = move || {
        let mut is_purging = false;
        loop {
            let threshold = limits.borrow().query_memory_bytes / if is_purging { 2 } else { 1 };
            let must_purge = read_resident_bytes().is_some_and(|byte_count| byte_count > threshold);
            if std::mem::replace(&mut is_purging, must_purge) != must_purge {
                set_immediate_purge(must_purge);
            }
            thread::sleep(CHECK_PERIOD);
        }
    };
    thread::Builder::new()
        .name("jemalloc-purge".into())
        .spawn(watch_resident_size)
        .map(drop)
}

fn read_resident_bytes() -> Option<u64> {
    let page_count: u64 = fs::read_to_string("/proc/self/statm")
        .ok()?
        .split(' ')
        .nth(1)?
        .parse()
        .ok()?;
    Some(page_count * rustix::param::page_size() as u64)
}
