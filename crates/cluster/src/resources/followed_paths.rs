//! The cache of the names at which each follower first saw each file.

use insitu_model::store::EmptyFiles;
use lru::LruCache;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Of all followers in memory. The state directory has the others.
const MAX_CACHED_PATH_COUNT: usize = 100_000;

/// By generation, the path at which one follower first saw it.
pub(crate) type FirstPaths = BTreeMap<u64, String>;

/// What one follower has seen of this node's files.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FirstNames {
    pub paths: FirstPaths,
    /// The default services, by generation.
    pub services: BTreeMap<u64, String>,
    /// As of its last request.
    pub empty_files: EmptyFiles,
}

pub(crate) struct FollowedPaths(pub Mutex<LruCache<u64, Arc<FirstNames>>>);

impl Default for FollowedPaths {
    fn default() -> FollowedPaths {
        FollowedPaths(Mutex::new(LruCache::unbounded()))
    }
}

impl FollowedPaths {
    pub fn insert_paths(&self, key: u64, names: Arc<FirstNames>) {
        let count_paths = |names: &FirstNames| names.paths.len() + names.empty_files.len() + 1;
        let mut followers = self.0.lock();
        followers.put(key, names);
        let mut path_count: usize = followers.iter().map(|(_, names)| count_paths(names)).sum();
        while path_count > MAX_CACHED_PATH_COUNT
            && let Some((_, names)) = followers.pop_lru()
        {
            path_count -= count_paths(&names);
        }
    }
}
