//! The keys of the rotations that are known to have split no frame. They are stored with the index.

use foldhash::HashSet;
use parking_lot::Mutex;
use std::path::{Path, PathBuf};

/// In the index directory. A file that is lost or garbled matches no key, so it only costs reads.
const STATE_FILE_NAME: &str = "boundaries.state";

#[derive(Default)]
pub struct BoundaryKeys {
    state_path: Option<PathBuf>,
    keys: Mutex<HashSet<u64>>,
}

impl BoundaryKeys {
    pub fn open(index_directory: &Path) -> BoundaryKeys {
        let state_path = index_directory.join(STATE_FILE_NAME);
        let bytes = std::fs::read(&state_path).unwrap_or_default();
        BoundaryKeys {
            state_path: Some(state_path),
            keys: Mutex::new(postcard::from_bytes(&bytes).unwrap_or_default()),
        }
    }

    pub fn has_key(&self, key: u64) -> bool {
        self.keys.lock().contains(&key)
    }

    /// Keeps the earlier keys if `keys` cannot be stored.
    pub fn replace_keys(&self, keys: HashSet<u64>) {
        if *self.keys.lock() != keys
            && let Some(path) = &self.state_path
            && let Ok(bytes) = postcard::to_vec(&keys)
            && std::fs::write(path, bytes).is_ok()
        {
            *self.keys.lock() = keys;
        }
    }
}
