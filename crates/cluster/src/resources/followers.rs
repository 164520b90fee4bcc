//! The cache of the cursors of each follower.

use insitu_model::follow::Cursors;
use insitu_query::Micros;
use lru::LruCache;
use parking_lot::Mutex;
use std::sync::Arc;

/// Of all followers in memory, in about 40 MB. The state directory has the others.
const MAX_CURSOR_COUNT: usize = 100_000;

/// The cursors at the end of one poll.
#[derive(Clone)]
pub(crate) struct PollCursors {
    pub number: u64,
    pub cursors: Arc<Cursors>,
}

#[derive(Default)]
pub(crate) struct FollowerState {
    /// Of the newest poll so far. `None` until the state directory has been read.
    pub latest_number: Option<u64>,
    /// Of the last poll that the follower is known to have received.
    pub received: Option<PollCursors>,
    /// Of the first snapshot for a later poll. Any other snapshot for that poll ends no earlier.
    pub pending: Option<PollCursors>,
    /// When the state directory last got `received`, and a hash of its set of files.
    pub saved: Option<(Micros, u64)>,
}

type Entry = (Arc<Mutex<FollowerState>>, usize);

pub(crate) struct Followers(Mutex<LruCache<u64, Entry>>);

impl Default for Followers {
    fn default() -> Followers {
        Followers(Mutex::new(LruCache::unbounded()))
    }
}

impl Followers {
    pub fn get_state(&self, key: u64) -> Arc<Mutex<FollowerState>> {
        let mut followers = self.0.lock();
        followers
            .get_or_insert(key, || (Arc::default(), 1))
            .0
            .clone()
    }

    /// Evicts the least recent followers if the one with `key` needs their room.
    pub fn set_cursor_count(&self, key: u64, cursor_count: usize) {
        let mut followers = self.0.lock();
        if let Some(entry) = followers.get_mut(&key) {
            entry.1 = cursor_count.max(1);
        }
        let mut total: usize = followers.iter().map(|(_, entry)| entry.1).sum();
        while total > MAX_CURSOR_COUNT
            && followers.len() > 1
            && let Some((_, entry)) = followers.pop_lru()
        {
            total -= entry.1;
        }
    }
}
