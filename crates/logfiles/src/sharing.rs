//! Recognises a file on every node that reads it, as on a share that two nodes mount.

use crate::catalog::Listing;
use crate::generation::Generation;
use crate::mark::ContentMark;
use crate::stamp::FileId;
use parking_lot::RwLock;
use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::{Arc, LazyLock};
use xxhash_rust::xxh3::Xxh3;

/// Tells a file from an earlier one with the same inode number.
const HEAD_BYTES: usize = 64;
/// Tells most logs apart without their inode numbers.
const CONTENT_KEY_BYTES: usize = 256;

/// In microseconds, how long before a query's start a new file may have been listed although another node's snapshot
/// lacks it. Clocks differ, and an NFS client caches a directory for up to a minute.
const LOCAL_APPEARANCE_MARGIN: i64 = 2_000_000;
const REMOTE_APPEARANCE_MARGIN: i64 = 62_000_000;

/// See [`Listing::get_appearance_time`]. By generation and file.
pub(crate) type AppearanceTimes = foldhash::HashMap<(u64, FileId), i64>;

/// The `f_type` of statfs(2) for the file systems that several machines can mount at once.
const SHARED_FILE_SYSTEMS: [u32; 12] = [
    0x0000_6969, // NFS
    0x0000_517b, // SMB
    0xff53_4d42, // CIFS
    0xfe53_4d42, // SMB2
    0x00c3_6400, // Ceph
    0x6573_5546, // FUSE, which includes GlusterFS and virtiofs
    0x0102_1997, // 9p
    0x0bd0_0bd0, // Lustre
    0x0116_1970, // GFS2
    0x7461_636f, // OCFS2
    0x4750_4653, // GPFS
    0x5346_414f, // AFS
];

impl Listing {
    /// In a query that started before this time, another node may have read the content of `file` from an earlier file,
    /// such as the source of an archive. It is in microseconds since the Unix epoch.
    pub fn get_appearance_time(&self, file: &Generation) -> Option<i64> {
        self.appearance_times
            .get(&(file.id, file.get_file_id()))
            .copied()
    }

    /// The listing has ended at `time`. `previous` is `None` for the first one, whose files need not be new.
    pub(crate) fn record_appearances(&mut self, previous: Option<&AppearanceTimes>, time: i64) {
        let find_time = |file: &Arc<Generation>| {
            let key = (file.id, file.get_file_id());
            let margin = match file.is_remote() {
                true => REMOTE_APPEARANCE_MARGIN,
                false => LOCAL_APPEARANCE_MARGIN,
            };
            (
                key,
                previous.map_or(time, |times| *times.get(&key).unwrap_or(&(time + margin))),
            )
        };
        let files = self.streams.iter().flat_map(|stream| &stream.generations);
        self.appearance_times = Arc::new(files.map(find_time).collect());
    }
}

impl Generation {
    /// Equal on all nodes that read this file. Machines from one disk image have equal inode numbers and content, so a
    /// file on a local disk is also identified by the running kernel and the device. Files in two clones of a share can
    /// still have one identity, and only [`Generation::has_end`] tells them apart.
    pub fn compute_file_identity(&self) -> u64 {
        self.hash_head(self.fingerprint.stamp.inode, HEAD_BYTES)
    }

    /// The [`Generation::compute_file_identity`] that the file had with only its first line, if that is another.
    pub fn compute_first_line_identity(&self) -> Option<u64> {
        let head = &self.fingerprint.head[..self.fingerprint.head.len().min(HEAD_BYTES)];
        let length = memchr::memchr(b'\n', head)? + 1;
        (length < head.len()).then(|| self.hash_head(self.fingerprint.stamp.inode, length))
    }

    /// Like [`Generation::compute_file_identity`], but also equal for the file's archive or copy, and for any other
    /// file with the same start.
    pub fn compute_content_key(&self) -> u64 {
        self.hash_head(0, CONTENT_KEY_BYTES)
    }

    /// The content key of each start of the file whose length is a power of two, in ascending order of length. The last
    /// is among those of each file that has grown from this one.
    pub fn compute_prefix_keys(&self) -> impl DoubleEndedIterator<Item = u64> {
        let max_length = self.fingerprint.head.len().clamp(1, CONTENT_KEY_BYTES);
        (0..=max_length.ilog2()).map(|exponent| self.hash_head(0, 1 << exponent))
    }

    /// The last of [`Generation::compute_prefix_keys`], if growth changes [`Generation::compute_content_key`].
    pub fn compute_short_key(&self) -> Option<u64> {
        match self.fingerprint.head.len() {
            ..CONTENT_KEY_BYTES => self.compute_prefix_keys().next_back(),
            _ => None,
        }
    }

    fn hash_head(&self, inode: u64, max_length: usize) -> u64 {
        static BOOT_ID: LazyLock<Vec<u8>> =
            LazyLock::new(|| std::fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default());
        let (stamp, head) = (self.fingerprint.stamp, &self.fingerprint.head);
        let mut hasher = Xxh3::new();
        (inode, &head[..head.len().min(max_length)]).hash(&mut hasher);
        if !self.is_on_shared_file_system() {
            (&BOOT_ID[..], stamp.device).hash(&mut hasher);
        }
        hasher.digest()
    }

    /// The size of the file, and a hash of its last bytes.
    pub fn get_end(&self) -> (u64, u64) {
        let mark = self.fingerprint.get_file_end_mark();
        (mark.offset, mark.get_hash())
    }

    /// Whether the file has, or has grown from, the `end` that another node saw.
    pub fn has_end(self: &Arc<Self>, end: (u64, u64)) -> bool {
        let mark = ContentMark::from_hash(end.0, end.1).toggle_revision(self.revision);
        end == self.get_end() || (!self.is_compressed && self.has_mark(&mark))
    }

    /// Whether the content starts with that of a plain file with `end`. A new modification time does not change that.
    pub fn has_content_end(self: &Arc<Self>, end: (u64, u64), report_progress: &dyn Fn()) -> bool {
        let mark = ContentMark::from_hash(end.0, end.1).toggle_revision(self.revision);
        self.has_mark_with_progress(&mark, report_progress)
    }

    fn is_on_shared_file_system(&self) -> bool {
        static BY_DEVICE: RwLock<BTreeMap<u64, bool>> = RwLock::new(BTreeMap::new());
        if self.remote_mount.is_some() {
            return true;
        }
        let device = self.fingerprint.stamp.device;
        if let Some(&is_shared) = BY_DEVICE.read().get(&device) {
            return is_shared;
        }
        let Ok(file_system) = rustix::fs::statfs(&self.real_path) else {
            return false;
        };
        let is_shared = SHARED_FILE_SYSTEMS.contains(&(file_system.f_type as u32));
        BY_DEVICE.write().insert(device, is_shared);
        is_shared
    }
}
