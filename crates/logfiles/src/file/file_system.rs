//! Which system calls take the inode lock, which every write needs, on the file system of a log.

use parking_lot::RwLock;
use std::collections::BTreeMap;
use std::fs::File;
use std::io;

/// The values of `f_type` in statfs(2).
const CEPH_MAGIC: u32 = 0x00c3_6400;
const EXT4_MAGIC: u32 = 0xef53;
const NFS_MAGIC: u32 = 0x6969;
const OVERLAYFS_MAGIC: u32 = 0x794c_7630;
const XFS_MAGIC: u32 = 0x5846_5342;

#[derive(Clone, Copy)]
pub(super) struct FileSystem {
    /// A buffered `read` holds the inode lock, also while it waits for the disk or for a core.
    pub locks_inode_on_read: bool,
    /// `FS_IOC_FIEMAP` lists all data, written back or not, and does not take the inode lock.
    pub has_lock_free_fiemap: bool,
}

impl FileSystem {
    /// The file system of `file`, which is on `device`. Cached, since `fstatfs` is a round trip on NFS.
    pub fn detect(file: &File, device: u64) -> io::Result<FileSystem> {
        static BY_DEVICE: RwLock<BTreeMap<u64, FileSystem>> = RwLock::new(BTreeMap::new());
        if let Some(&file_system) = BY_DEVICE.read().get(&device) {
            return Ok(file_system);
        }
        // overlayfs does not tell its upper file system, which container hosts often format as XFS.
        let magic = rustix::fs::fstatfs(file)?.f_type as u32;
        let file_system = FileSystem {
            locks_inode_on_read: [CEPH_MAGIC, NFS_MAGIC, OVERLAYFS_MAGIC, XFS_MAGIC]
                .contains(&magic),
            has_lock_free_fiemap: [EXT4_MAGIC, OVERLAYFS_MAGIC, XFS_MAGIC].contains(&magic),
        };
        BY_DEVICE.write().insert(device, file_system);
        Ok(file_system)
    }
}
