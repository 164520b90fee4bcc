//! The cache of the cursors of each follower.

use crate::state_file::{decode_state_file, encode_state_file};
use insitu_model::follow::Cursors;
use insitu_query::Micros;
use lru::LruCache;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Of all followers in memory, in about 40 MB. Those of less recent followers are compressed.
const MAX_CURSOR_COUNT: usize = 100_000;
/// Enough for about 400,000 cursors. Past it, only the state directory may have a follower's.
const MAX_COMPRESSED_BYTES: usize = 16 << 20;

/// The cursors at the end of one poll.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PollCursors {
    pub number: u64,
    pub cursors: Arc<Cursors>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct FollowerState {
    /// Of the newest poll so far. `None` until the state directory has been read.
    pub latest_number: Option<u64>,
    /// A poll that is newer than the saved cursors has arrived.
    pub has_begun_poll: bool,
    /// The newest poll sets no cursors.
    pub is_frozen: bool,
    /// Of the last poll that the follower is known to have received.
    pub received: Option<PollCursors>,
    /// Of the first snapshot for a later poll. Any other snapshot for that poll ends no earlier.
    pub pending: Option<PollCursors>,
    /// When the state directory last got `received`, and a hash of its set of files.
    pub saved: Option<(Micros, u64)>,
}

enum Entry {
    /// With its number of cursors.
    Open(Arc<Mutex<FollowerState>>, usize),
    Compressed(Vec<u8>),
}

impl Entry {
    fn get_cursor_count(&self) -> usize {
        match self {
            Entry::Open(_, cursor_count) => *cursor_count,
            Entry::Compressed(_) => 0,
        }
    }

    fn get_compressed_length(&self) -> usize {
        match self {
            Entry::Open(..) => 0,
            Entry::Compressed(bytes) => bytes.len(),
        }
    }
}

pub(crate) struct Followers(Mutex<LruCache<u64, Entry>>);

impl Default for Followers {
    fn default() -> Followers {
        Followers(Mutex::new(LruCache::unbounded()))
    }
}

impl Followers {
    pub fn get_state(&self, key: u64) -> Arc<Mutex<FollowerState>> {
        let mut followers = self.0.lock();
        let entry = followers.get_or_insert_mut(key, || Entry::Open(Arc::default(), 1));
        let state: FollowerState = match entry {
            Entry::Open(state, _) => return state.clone(),
            Entry::Compressed(bytes) => (zstd::decode_all(&bytes[..]).ok())
                .and_then(|bytes| decode_state_file(&bytes))
                .unwrap_or_default(),
        };
        let polls = state.received.iter().chain(&state.pending);
        let cursor_count = polls.map(|poll| poll.cursors.files.len()).sum();
        let state = Arc::new(Mutex::new(state));
        *entry = Entry::Open(state.clone(), cursor_count);
        state
    }

    /// Compresses and then evicts the least recent followers if the one with `key` needs their room.
    pub fn set_cursor_count(&self, key: u64, cursor_count: usize) {
        let mut followers = self.0.lock();
        if let Some(Entry::Open(_, count)) = followers.get_mut(&key) {
            *count = cursor_count.max(1);
        }
        let mut total: usize = followers.iter().map(|it| it.1.get_cursor_count()).sum();
        for (_, entry) in followers.iter_mut().rev() {
            // A running poll still changes its state.
            if total > MAX_CURSOR_COUNT
                && let Entry::Open(state, count) = entry
                && let Some(state) = Arc::get_mut(state)
                && let Ok(bytes) = zstd::bulk::compress(&encode_state_file(state.get_mut()), 1)
            {
                total -= *count;
                *entry = Entry::Compressed(bytes.as_slice().into());
            }
        }
        let mut length: usize = followers
            .iter()
            .map(|it| it.1.get_compressed_length())
            .sum();
        while length > MAX_COMPRESSED_BYTES
            && let Some((_, entry)) = followers.pop_lru()
        {
            length -= entry.get_compressed_length();
        }
    }
}
