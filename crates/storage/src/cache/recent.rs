//! Keeps parts of recent queries' work for later queries, within a size and for a short time.

use lru::LruCache;
use parking_lot::Mutex;
use std::hash::Hash;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Set to anything, it disables these caches, so that a benchmark that repeats a query times its real work.
const DISABLING_VARIABLE: &str = "INSITU_NO_RESULT_CACHE";
/// What an entry takes besides the size that its caller states.
const ENTRY_BYTES: usize = 256;
const EXPIRY_TIME: Duration = Duration::from_secs(60);

struct Entry<V> {
    value: Arc<V>,
    size: usize,
    last_use: Instant,
}

struct Entries<K, V> {
    by_key: LruCache<K, Entry<V>>,
    size: usize,
}

pub struct RecentCache<K, V> {
    /// If not, it stays empty.
    pub is_enabled: bool,
    max_size: usize,
    entries: Mutex<Entries<K, V>>,
}

impl<K: Hash + Eq, V> RecentCache<K, V> {
    pub fn new(max_size: usize) -> RecentCache<K, V> {
        RecentCache {
            is_enabled: std::env::var_os(DISABLING_VARIABLE).is_none(),
            max_size,
            entries: Mutex::new(Entries {
                by_key: LruCache::unbounded(),
                size: 0,
            }),
        }
    }

    pub fn get(&self, key: &K) -> Option<Arc<V>> {
        let mut entries = self.entries.lock();
        let entry = entries.by_key.get_mut(key)?;
        entry.last_use = Instant::now();
        Some(entry.value.clone())
    }

    /// `value` refers to `size` bytes.
    pub fn insert(&self, key: K, value: V, size: usize) {
        if !self.is_enabled {
            return;
        }
        let entry = Entry {
            value: Arc::new(value),
            size: size + ENTRY_BYTES,
            last_use: Instant::now(),
        };
        let mut entries = self.entries.lock();
        entries.size += entry.size;
        let replaced = entries.by_key.put(key, entry);
        entries.size -= replaced.map_or(0, |entry| entry.size);
        drop(entries);
        self.evict_entries();
    }

    /// Removes the entries that have expired, and the least recently used ones that do not fit.
    pub fn evict_entries(&self) {
        let mut entries = self.entries.lock();
        while let Some((_, oldest)) = entries.by_key.peek_lru()
            && (entries.size > self.max_size || oldest.last_use.elapsed() >= EXPIRY_TIME)
        {
            entries.size -= oldest.size;
            entries.by_key.pop_lru();
        }
    }
}
