//! What queries keep in memory for later queries. No cache changes an answer.

pub mod boundary_keys;
pub mod id_rows;
pub mod scans;
pub mod tails;
pub mod time_checks;
pub mod tuples;

use insitu_memory::{Cache, MemoryPool};
use std::hash::Hash;
use std::time::Duration;

/// Set to anything, it disables the caches of results, so that a benchmark that repeats a query times its real work.
const DISABLING_VARIABLE: &str = "INSITU_NO_RESULT_CACHE";
const RESULT_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// A cache of up to `max_bytes` for parts of recent queries' work.
pub fn create_result_cache<K, V>(max_bytes: u64) -> Cache<K, V>
where
    K: Hash + Eq + Clone + Send + 'static,
    V: Clone + Send + 'static,
{
    let is_disabled = std::env::var_os(DISABLING_VARIABLE).is_some();
    let max_bytes = if is_disabled { 0 } else { max_bytes };
    Cache::new(
        MemoryPool::get_process_pool(),
        max_bytes,
        RESULT_IDLE_TIMEOUT,
    )
}
