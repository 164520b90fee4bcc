//! Watches idle rotations on local file systems, so that a listing need not ask for the stamp of each.
//!
//! The kernel queues an event before the call that causes it returns. A watch is on an inode, so it sees a write through any
//! link. A write through a memory map has an event only when the map is closed.

use super::idle_files::is_idle;
use crate::generation::Generation;
use crate::stamp::{FileId, Stamp};
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::io::Errno;
use std::ffi::OsStr;
use std::os::fd::OwnedFd;
use std::sync::{LazyLock, OnceLock};

/// Fewer files are not worth an inotify instance, of which a user has 128 by default.
const MIN_FILE_COUNT: usize = 32;

/// The `f_type` of statfs(2) for ext4, XFS, Btrfs, F2FS, ZFS and tmpfs, whose files change only through this kernel.
const LOCAL_FILE_SYSTEMS: [u32; 6] = [
    0xef53,
    0x5846_5342,
    0x9123_683e,
    0xf2f5_2010,
    0x2fc1_2fc1,
    0x0102_1994,
];
const WATCH_FLAGS: WatchFlags = WatchFlags::MODIFY
    .union(WatchFlags::ATTRIB)
    .union(WatchFlags::CLOSE_WRITE)
    .union(WatchFlags::MOVE_SELF)
    .union(WatchFlags::DELETE_SELF)
    .union(WatchFlags::DONT_FOLLOW);

/// Leaves half of the user's watches to other programs.
static MAX_WATCH_COUNT: LazyLock<usize> = LazyLock::new(|| {
    let text = std::fs::read_to_string("/proc/sys/fs/inotify/max_user_watches");
    text.map_or(0, |text| text.trim().parse().unwrap_or(0) / 2)
});

#[derive(Default)]
pub(crate) struct Watches {
    instance: OnceLock<OwnedFd>,
    event_count: Mutex<u64>,
    /// The descriptor of each watch, and a stamp that its file had after the watch was added.
    files: Mutex<HashMap<FileId, (i32, Stamp)>>,
}

impl Watches {
    /// Increases with any event, also an overflow of the queue or the removal of a watch.
    pub fn count_events(&self) -> u64 {
        let mut event_count = self.event_count.lock();
        while let Some(instance) = self.instance.get() {
            match rustix::io::read(instance, &mut [0; 4096]) {
                Err(Errno::AGAIN) => break,
                Ok(_) => *event_count += 1,
                Err(_) => {
                    *event_count += 1;
                    break;
                }
            }
        }
        *event_count
    }

    /// Watches those of `files` that are compressed, idle and local, and no others. Returns the real paths of the files that cannot leave
    /// their listed stamps without an event, or `None` while another thread does this.
    pub fn watch_files<'a>(
        &self,
        files: impl Iterator<Item = &'a Generation>,
    ) -> Option<HashSet<&'a OsStr>> {
        let mut paths = HashSet::default();
        // The lock's holder may be blocked by a disk.
        let mut watched = self.files.try_lock()?;
        let mut is_local = HashMap::default();
        let mut is_watchable = |file: &&Generation| {
            let has_local_type = || {
                let file_system = rustix::fs::statfs(&file.real_path);
                file_system.is_ok_and(|it| LOCAL_FILE_SYSTEMS.contains(&(it.f_type as u32)))
            };
            // A write through a memory map has no event, and a logger may map a plain file.
            file.is_compressed
                && is_idle(file)
                && *(is_local.entry(file.get_file_id().0)).or_insert_with(has_local_type)
        };
        let files = Vec::from_iter(files.filter(&mut is_watchable).take(*MAX_WATCH_COUNT));
        if files.len() < MIN_FILE_COUNT && watched.is_empty() {
            return Some(paths);
        }
        if self.instance.get().is_none()
            && let Ok(instance) = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)
        {
            self.instance.get_or_init(|| instance);
        }
        let Some(instance) = self.instance.get() else {
            return Some(paths);
        };
        let mut earlier = std::mem::take(&mut *watched);
        let mut descriptors = Vec::from_iter(earlier.values().map(|watch| watch.0));
        for file in files {
            let stamp = file.fingerprint.stamp;
            let mut add_watch = || {
                let descriptor = inotify::add_watch(instance, &file.real_path, WATCH_FLAGS).ok()?;
                descriptors.push(descriptor);
                (Stamp::read(&file.real_path).ok()? == stamp).then_some((descriptor, stamp))
            };
            let known = (earlier.remove(&stamp.get_file_id())).filter(|watch| watch.1 == stamp);
            if let Some(watch) = known.or_else(&mut add_watch) {
                watched.insert(stamp.get_file_id(), watch);
                paths.insert(file.real_path.as_os_str());
            }
        }
        let used = HashSet::from_iter(watched.values().map(|watch| watch.0));
        for descriptor in descriptors.into_iter().filter(|it| !used.contains(it)) {
            // The kernel has removed the watch of a deleted file already.
            let _ = inotify::remove_watch(instance, descriptor);
        }
        Some(paths)
    }
}
