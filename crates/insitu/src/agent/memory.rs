//! Keeps freed memory and the caches from adding to the agent's peak.
//!
//! The allocator keeps freed pages for 5 s, which saves the next query its page faults. Under many large
//! queries, or a backfill on several threads, those pages would double the resident size. The caches fill what the pool
//! has not reserved, although some work holds more than it reserves.

use crate::allocator::{set_immediate_purge, watch_allocations};
use insitu_cluster::Limits;
use insitu_memory::MemoryPool;
use std::time::Duration;
use std::{fs, io, thread};
use tokio::sync::watch;

/// What an agent has resident besides `query_memory_bytes`: its code, stacks, connections and index headers.
const BASE_BYTES: u64 = 32 << 20;
/// The purge ends this far below the size at which it starts.
const HYSTERESIS_BYTES: u64 = 16 << 20;
/// The caches shrink by what is resident beyond `query_memory_bytes` and this. It exceeds [`BASE_BYTES`], so freed pages go first.
const MAX_UNRESERVED_BYTES: u64 = 48 << 20;
/// They keep `query_memory_bytes` divided by this, since the state of many files can exceed any limit.
const MIN_CACHE_DIVISOR: u64 = 8;
/// The time between two checks while the agent allocates. It can grow by 25 MB meanwhile.
const MIN_CHECK_PERIOD: Duration = Duration::from_millis(10);
/// The same otherwise, for what grows only in small blocks.
const MAX_CHECK_PERIOD: Duration = Duration::from_secs(5);

/// Starts a thread that makes the allocator purge at once while the agent is larger than `query_memory_bytes` explains.
pub fn start_purge_thread(limits: watch::Receiver<Limits>) -> io::Result<()> {
    let watch_resident_size = move || {
        let mut is_purging = false;
        loop {
            let limit_bytes = limits.borrow().query_memory_bytes;
            let resident_bytes = read_resident_bytes().unwrap_or(0);
            let must_purge = needs_immediate_purge(resident_bytes, limit_bytes, is_purging);
            if std::mem::replace(&mut is_purging, must_purge) != must_purge {
                set_immediate_purge(must_purge);
            } else {
                limit_caches(MemoryPool::get_process_pool(), resident_bytes, limit_bytes);
            }
            thread::sleep(MIN_CHECK_PERIOD);
            // An allocation ends this wait, so an idle agent with a purge that is still on pays nothing for it.
            thread::park_timeout(MAX_CHECK_PERIOD);
        }
    };
    let builder = thread::Builder::new().name("jemalloc-purge".into());
    watch_allocations(builder.spawn(watch_resident_size)?.thread().clone());
    Ok(())
}

fn needs_immediate_purge(resident_bytes: u64, limit_bytes: u64, is_purging: bool) -> bool {
    let margin_bytes = BASE_BYTES - if is_purging { HYSTERESIS_BYTES } else { 0 };
    resident_bytes > limit_bytes.saturating_add(margin_bytes)
}

fn limit_caches(pool: &MemoryPool, resident_bytes: u64, limit_bytes: u64) {
    let excess_bytes =
        resident_bytes.saturating_sub(limit_bytes.saturating_add(MAX_UNRESERVED_BYTES));
    if excess_bytes > 0 {
        let max_bytes = pool.get_usage().cached_bytes.saturating_sub(excess_bytes);
        pool.shrink_caches(|| max_bytes.max(limit_bytes / MIN_CACHE_DIVISOR));
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn purge_ends_once_the_agent_is_within_its_limit_again() {
        let mut is_purging = false;
        let states = [150, 190, 200, 180, 170, 180].map(|resident_mebibytes: u64| {
            is_purging = needs_immediate_purge(resident_mebibytes << 20, 160 << 20, is_purging);
            is_purging
        });
        assert_eq!(states, [false, false, true, true, false, false]);
    }

    #[test]
    fn caches_shrink_by_the_resident_excess_and_keep_a_minimum() {
        let pool = MemoryPool::new(160 << 20);
        let cache = insitu_memory::Cache::new(&pool, u64::MAX, Duration::MAX);
        (0..80).for_each(|key| cache.insert(key, (), (1 << 20) - 256));
        let sizes = [208, 218, 200, 400].map(|resident_mebibytes: u64| {
            limit_caches(&pool, resident_mebibytes << 20, 160 << 20);
            pool.get_usage().cached_bytes >> 20
        });
        assert_eq!(sizes, [80, 70, 70, 20]);
    }
}
