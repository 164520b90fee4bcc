//! A cache whose entries are weighted by their size, and that lives in the memory that no work has reserved.

use crate::pool::MemoryPool;
use lru::LruCache;
use parking_lot::Mutex;
use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// What an entry takes besides the size that its caller states.
const ENTRY_BYTES: u64 = 256;
/// See [`Cache::resist_scans`].
const LARGE_ENTRY_BYTES: u64 = 128 << 10;

/// Keeps values that can be computed again, and evicts the least recently used. Any entry may be gone at any time.
/// A value must hold no reservation.
pub struct Cache<K, V> {
    shared: Arc<SharedCache<K, V>>,
    max_bytes: u64,
    /// A large entry evicts none that was used within this time.
    protection_time: Duration,
}

/// What the pool does with a cache of any type.
pub(crate) trait EvictableCache: Send + Sync {
    fn get_size_bytes(&self) -> u64;
    /// Frees at least `byte_count`, or everything.
    fn evict_bytes(&self, byte_count: u64);
    fn remove_expired(&self);
}

struct SharedCache<K, V> {
    pool: Arc<MemoryPool>,
    idle_timeout: Duration,
    entries: Mutex<Entries<K, V>>,
}

struct Entries<K, V> {
    by_key: LruCache<K, Entry<V>>,
    size_bytes: u64,
}

struct Entry<V> {
    value: V,
    size_bytes: u64,
    last_use: Instant,
}

impl<K: Hash + Eq, V> Entries<K, V> {
    fn remove(&mut self, key: &K) -> Option<V> {
        let entry = self.by_key.pop(key)?;
        self.size_bytes -= entry.size_bytes;
        Some(entry.value)
    }

    /// Evicts entries that were not used for `min_idle_time`, until at most `max_bytes` are left.
    fn shrink_to(&mut self, max_bytes: u64, min_idle_time: Duration) {
        while self.size_bytes > max_bytes
            && let Some((_, oldest)) = self.by_key.peek_lru()
            && oldest.last_use.elapsed() >= min_idle_time
        {
            self.size_bytes -= oldest.size_bytes;
            self.by_key.pop_lru();
        }
    }
}

impl<K: Hash + Eq + Clone + Send + 'static, V: Clone + Send + 'static> Cache<K, V> {
    /// It holds at most `max_bytes`. [`MemoryPool::remove_expired_entries`] frees what was not used for `idle_timeout`.
    pub fn new(pool: &Arc<MemoryPool>, max_bytes: u64, idle_timeout: Duration) -> Cache<K, V> {
        let shared = Arc::new(SharedCache {
            pool: pool.clone(),
            idle_timeout,
            entries: Mutex::new(Entries {
                by_key: LruCache::unbounded(),
                size_bytes: 0,
            }),
        });
        let evictable: Arc<dyn EvictableCache> = shared.clone();
        pool.caches.lock().push(Arc::downgrade(&evictable));
        Cache {
            shared,
            max_bytes,
            protection_time: Duration::ZERO,
        }
    }

    /// An entry of 128 KiB or more then evicts none that was used within `protection_time`, and is dropped instead. In a
    /// cycle over more entries than fit, evicting the least recently used would leave no hit at all.
    pub fn resist_scans(self, protection_time: Duration) -> Cache<K, V> {
        Cache {
            protection_time,
            ..self
        }
    }

    /// False if `max_bytes` is 0.
    pub fn is_enabled(&self) -> bool {
        self.max_bytes > 0
    }

    /// Counts as a use of the entry.
    pub fn get(&self, key: &K) -> Option<V> {
        let mut entries = self.shared.entries.lock();
        let entry = entries.by_key.get_mut(key)?;
        entry.last_use = Instant::now();
        Some(entry.value.clone())
    }

    /// Does not count as a use of the entry.
    pub fn contains_key(&self, key: &K) -> bool {
        self.shared.entries.lock().by_key.contains(key)
    }

    /// Evicts what an entry of `size_bytes` would. Returns whether that entry would be kept.
    pub fn make_room(&self, size_bytes: usize) -> bool {
        let max_bytes = self.get_available_bytes();
        let size_bytes = size_bytes as u64 + ENTRY_BYTES;
        (self.shared).change_entries(|entries| self.evict_for(entries, size_bytes, max_bytes))
    }

    /// `value` refers to `size_bytes`.
    pub fn insert(&self, key: K, value: V, size_bytes: usize) {
        self.update(key, |_| (value, size_bytes));
    }

    /// Replaces the entry atomically. `build_value` gets the present value, and returns the new one with its size. It runs
    /// under the cache's lock, so it must be short and must not use the pool.
    pub fn update(&self, key: K, build_value: impl FnOnce(Option<V>) -> (V, usize)) {
        let max_bytes = self.get_available_bytes();
        self.shared.change_entries(|entries| {
            let (value, size_bytes) = build_value(entries.remove(&key));
            let size_bytes = size_bytes as u64 + ENTRY_BYTES;
            if self.evict_for(entries, size_bytes, max_bytes) {
                entries.size_bytes += size_bytes;
                let entry = Entry {
                    value,
                    size_bytes,
                    last_use: Instant::now(),
                };
                entries.by_key.put(key, entry);
            }
        });
        self.shared.pool.evict_caches();
    }

    /// Returns the value that `key` had.
    pub fn remove(&self, key: &K) -> Option<V> {
        self.shared.change_entries(|entries| entries.remove(key))
    }

    /// Removes the entries whose keys `is_retained` rejects.
    pub fn retain(&self, is_retained: impl Fn(&K) -> bool) {
        self.shared.change_entries(|entries| {
            let keys = entries.by_key.iter().map(|(key, _)| key);
            for key in Vec::from_iter(keys.filter(|key| !is_retained(key)).cloned()) {
                entries.remove(&key);
            }
        });
    }

    fn get_available_bytes(&self) -> u64 {
        self.max_bytes.min(self.shared.pool.get_unreserved_bytes())
    }

    fn evict_for(&self, entries: &mut Entries<K, V>, size_bytes: u64, max_bytes: u64) -> bool {
        let Some(other_bytes) = max_bytes.checked_sub(size_bytes) else {
            return false;
        };
        let is_large = size_bytes >= LARGE_ENTRY_BYTES;
        let min_idle_time = if is_large {
            self.protection_time
        } else {
            Duration::ZERO
        };
        entries.shrink_to(other_bytes, min_idle_time);
        entries.size_bytes <= other_bytes
    }
}

impl<K, V> SharedCache<K, V> {
    /// Charges the change of their size to the pool.
    fn change_entries<T>(&self, change: impl FnOnce(&mut Entries<K, V>) -> T) -> T {
        let mut entries = self.entries.lock();
        let previous_bytes = entries.size_bytes;
        let result = change(&mut entries);
        let difference = entries.size_bytes.wrapping_sub(previous_bytes);
        self.pool.cached_bytes.fetch_add(difference, Relaxed);
        result
    }
}

impl<K: Hash + Eq + Send, V: Send> EvictableCache for SharedCache<K, V> {
    fn get_size_bytes(&self) -> u64 {
        self.entries.lock().size_bytes
    }

    fn evict_bytes(&self, byte_count: u64) {
        self.change_entries(|entries| {
            entries.shrink_to(
                entries.size_bytes.saturating_sub(byte_count),
                Duration::ZERO,
            );
        });
    }

    fn remove_expired(&self) {
        self.change_entries(|entries| entries.shrink_to(0, self.idle_timeout));
    }
}

impl<K, V> Drop for SharedCache<K, V> {
    fn drop(&mut self) {
        (self.pool.cached_bytes).fetch_sub(self.entries.get_mut().size_bytes, Relaxed);
    }
}
