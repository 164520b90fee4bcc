//! The cache of the file lists behind recent exports' digests.

use insitu_memory::{Cache, MemoryPool};
use insitu_model::store::SnapshotFile;
use insitu_protocol::FileDigest;
use std::sync::Arc;
use std::time::Duration;

const MAX_LIST_BYTES: u64 = 8 << 20;

/// The user's access groups are part of it, so that a gap names only a path that the user may read.
type ListKey = (Option<Vec<String>>, FileDigest);
pub(crate) type FileList = Arc<[SnapshotFile]>;

/// The files of this node's recent exports.
pub(crate) struct FileLists(Cache<ListKey, FileList>);

impl FileLists {
    pub fn new(memory: &Arc<MemoryPool>) -> FileLists {
        FileLists(Cache::new(memory, MAX_LIST_BYTES, Duration::MAX))
    }

    pub fn get_list(&self, key: &ListKey) -> Option<FileList> {
        self.0.get(key)
    }

    pub fn insert_list(&self, key: ListKey, files: FileList) {
        let path_bytes: usize = files.iter().map(|file| file.path.len()).sum();
        let size_bytes = size_of_val(&*files) + path_bytes;
        self.0.insert(key, files, size_bytes);
    }
}
