//! Keeps decoded tables for later queries, within a fixed size.

use lru::LruCache;
use std::any::{Any, TypeId};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A table of at least this size evicts only the tables that are idle. Queries visit segments in a cycle, in which
/// evicting the least recently used table would leave no hit at all.
const LARGE_TABLE_BYTES: usize = 128 << 10;
const IDLE_TIME: Duration = Duration::from_secs(30);
/// An agent without queries frees a table after this time.
const EXPIRY_TIME: Duration = Duration::from_secs(600);

struct Entry {
    table: Arc<dyn Any + Send + Sync>,
    size: usize,
    last_use: Instant,
}

pub struct TableCache {
    /// By segment ID and type.
    entries: LruCache<(u64, TypeId), Entry>,
    size: usize,
    max_size: usize,
}

impl TableCache {
    pub fn new(max_size: usize) -> TableCache {
        TableCache {
            entries: LruCache::unbounded(),
            size: 0,
            max_size,
        }
    }

    pub fn get<T: Any + Send + Sync>(&mut self, segment_id: u64, now: Instant) -> Option<Arc<T>> {
        let entry = self.entries.get_mut(&(segment_id, TypeId::of::<T>()))?;
        entry.last_use = now;
        entry.table.clone().downcast().ok()
    }

    /// Keeps `table`, which takes `size` bytes, if there is room or it may evict others.
    pub fn insert<T: Any + Send + Sync>(
        &mut self,
        segment_id: u64,
        table: Arc<T>,
        size: usize,
        now: Instant,
    ) {
        self.remove(segment_id, TypeId::of::<T>());
        if !self.make_room(size, now) {
            return;
        }
        self.size += size;
        let entry = Entry {
            table,
            size,
            last_use: now,
        };
        self.entries.put((segment_id, TypeId::of::<T>()), entry);
    }

    /// Evicts tables until `size` bytes are free. Returns false if those that it may evict are not enough.
    pub fn make_room(&mut self, size: usize, now: Instant) -> bool {
        while self.size + size > self.max_size {
            let is_evictable = |(_, oldest): &(_, &Entry)| {
                size < LARGE_TABLE_BYTES || now.duration_since(oldest.last_use) >= IDLE_TIME
            };
            let Some((&(oldest_id, type_id), _)) = self.entries.peek_lru().filter(is_evictable)
            else {
                return false;
            };
            self.remove(oldest_id, type_id);
        }
        true
    }

    pub fn remove_expired(&mut self, now: Instant) {
        while let Some((&(segment_id, type_id), oldest)) = self.entries.peek_lru()
            && now.duration_since(oldest.last_use) >= EXPIRY_TIME
        {
            self.remove(segment_id, type_id);
        }
    }

    /// Removes the tables, of every type, of the segments whose IDs `is_retained` rejects.
    pub fn retain_segments(&mut self, is_retained: impl Fn(u64) -> bool) {
        let keys = self.entries.iter().map(|(&key, _)| key);
        for (segment_id, type_id) in Vec::from_iter(keys.filter(|key| !is_retained(key.0))) {
            self.remove(segment_id, type_id);
        }
    }

    fn remove(&mut self, segment_id: u64, type_id: TypeId) {
        let entry = self.entries.pop(&(segment_id, type_id));
        self.size -= entry.map_or(0, |entry| entry.size);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::ops::Range;

    /// Loads the table of each of `segment_ids`, and returns the number of hits.
    fn count_hits(cache: &mut TableCache, segment_ids: Range<u64>, now: Instant) -> usize {
        let is_hit = |&id: &u64| {
            let is_hit = cache.get::<u64>(id, now).is_some();
            if !is_hit {
                cache.insert(id, Arc::new(id), LARGE_TABLE_BYTES, now);
            }
            is_hit
        };
        segment_ids.filter(is_hit).count()
    }

    #[test]
    fn a_cycle_over_too_many_tables_keeps_hits_and_idle_tables_give_way() {
        let mut cache = TableCache::new(4 * LARGE_TABLE_BYTES);
        let start = Instant::now();
        assert_eq!(count_hits(&mut cache, 0..6, start), 0);
        assert_eq!(count_hits(&mut cache, 0..6, start), 4);
        assert_eq!(count_hits(&mut cache, 10..13, start + IDLE_TIME), 0);
        assert_eq!(count_hits(&mut cache, 10..13, start + IDLE_TIME), 3);
        assert_eq!(cache.size, cache.max_size);
        cache.remove_expired(start + EXPIRY_TIME);
        assert_eq!(cache.size, 3 * LARGE_TABLE_BYTES);
        cache.insert(10, Arc::new("another type"), 1, start);
        cache.retain_segments(|id| id != 10);
        assert_eq!(cache.size, 2 * LARGE_TABLE_BYTES);
    }
}
