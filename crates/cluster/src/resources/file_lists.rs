//! The cache of the file lists behind recent exports' digests.

use insitu_model::store::SnapshotFile;
use insitu_protocol::FileDigest;
use lru::LruCache;
use parking_lot::Mutex;
use std::sync::Arc;

const MAX_LIST_BYTES: usize = 8 << 20;
/// What a list takes besides its files.
const ENTRY_BYTES: usize = 256;

/// The user's access groups are part of it, so that a gap names only a path that the user may read.
type ListKey = (Option<Vec<String>>, FileDigest);
pub(crate) type FileList = Arc<[SnapshotFile]>;

/// The files of this node's recent exports.
pub(crate) struct FileLists(Mutex<StoredLists>);

struct StoredLists {
    by_key: LruCache<ListKey, FileList>,
    byte_count: usize,
}

impl Default for FileLists {
    fn default() -> FileLists {
        FileLists(Mutex::new(StoredLists {
            by_key: LruCache::unbounded(),
            byte_count: 0,
        }))
    }
}

impl FileLists {
    pub fn get_list(&self, key: &ListKey) -> Option<FileList> {
        self.0.lock().by_key.get(key).cloned()
    }

    pub fn insert_list(&self, key: ListKey, files: FileList) {
        let lists = &mut *self.0.lock();
        lists.byte_count += measure_list(&files);
        let replaced = lists.by_key.put(key, files);
        lists.byte_count -= replaced.map_or(0, |files| measure_list(&files));
        while lists.byte_count > MAX_LIST_BYTES
            && let Some((_, files)) = lists.by_key.pop_lru()
        {
            lists.byte_count -= measure_list(&files);
        }
    }
}

fn measure_list(files: &[SnapshotFile]) -> usize {
    ENTRY_BYTES + size_of_val(files) + files.iter().map(|file| file.path.len()).sum::<usize>()
}
