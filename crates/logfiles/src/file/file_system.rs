//! Which file systems take the inode lock, which every write needs, for a read.

use parking_lot::RwLock;
use std::collections::BTreeMap;
use std::fs::File;
use std::io;

/// The values of `f_type` in statfs(2).
const CEPH_MAGIC: u32 = 0x00c3_6400;
const NFS_MAGIC: u32 = 0x6969;
/// overlayfs does not tell its upper file system, which container hosts often format as XFS.
const OVERLAYFS_MAGIC: u32 = 0x794c_7630;
const XFS_MAGIC: u32 = 0x5846_5342;

static BY_DEVICE: RwLock<BTreeMap<u64, bool>> = RwLock::new(BTreeMap::new());

/// Whether a buffered `read` of `file`, which is on `device`, holds the inode lock, also while it waits for the
/// disk or for a core. The result is cached, since `fstatfs` is a round trip on NFS.
pub(super) fn locks_inode_on_read(file: &File, device: u64) -> io::Result<bool> {
    if let Some(&locks_inode) = BY_DEVICE.read().get(&device) {
        return Ok(locks_inode);
    }
    let magic = rustix::fs::fstatfs(file)?.f_type as u32;
    let locks_inode = [CEPH_MAGIC, NFS_MAGIC, OVERLAYFS_MAGIC, XFS_MAGIC].contains(&magic);
    BY_DEVICE.write().insert(device, locks_inode);
    Ok(locks_inode)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::file::LogFile;
    use crate::stamp::Stamp;

    /// Only the system's own files have an old change time.
    #[test]
    fn idle_file_is_mapped_where_reads_lock() {
        let path = std::fs::canonicalize("/bin/sh").unwrap();
        BY_DEVICE
            .write()
            .insert(Stamp::read(&path).unwrap().device, true);
        assert!(LogFile::open(&path).unwrap().open_file.is_mapped);
    }
}
