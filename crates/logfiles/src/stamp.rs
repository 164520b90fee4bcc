//! File metadata that proves, without a read, that a file has not changed.

use rustix::fs::{AtFlags, CWD, FileType, Statx, StatxFlags, makedev};
use serde::{Deserialize, Serialize};
use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

pub(crate) const SECOND_NANOS: i64 = 1_000_000_000;
/// The coarsest resolution of a modification time, in nanoseconds.
pub(crate) const MODIFICATION_TIME_RESOLUTION: i64 = 2 * SECOND_NANOS;
/// Twice the longest kernel tick, which is the step of file timestamps before Linux 6.13.
const TICK_MARGIN_NANOS: i64 = 20_000_000;

const STATX_FIELDS: StatxFlags = StatxFlags::BASIC_STATS.union(StatxFlags::BTIME);

/// A device and an inode number. Two files that exist at the same time have different ones.
pub(crate) type FileId = (u64, u64);

/// Times are nanoseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub device: u64,
    pub inode: u64,
    pub size: u64,
    pub modified: i64,
    pub changed: i64,
    pub is_regular_file: bool,
    /// `None` if the file system does not record it, and in a stamp from the state file.
    #[serde(skip)]
    pub born: Option<i64>,
    /// The access, modification and change times are equal, as `touch` leaves them. So does a write that is read at once.
    #[serde(skip)]
    pub has_equal_times: bool,
}

/// A new file has a new change time, so the birth time adds nothing.
impl PartialEq for Stamp {
    fn eq(&self, other: &Stamp) -> bool {
        self.has_same_write(other)
            && (self.get_file_id(), self.changed, self.is_regular_file)
                == (other.get_file_id(), other.changed, other.is_regular_file)
    }
}

fn to_nanos(seconds: i64, nanos: i64) -> i64 {
    seconds.saturating_mul(SECOND_NANOS).saturating_add(nanos)
}

/// When the inode was created, in nanoseconds since the Unix epoch, if its file system records that.
pub(crate) fn get_birth_time(file: &std::fs::Metadata) -> Option<i64> {
    Some(
        file.created()
            .ok()?
            .duration_since(UNIX_EPOCH)
            .ok()?
            .as_nanos() as i64,
    )
}

impl From<Statx> for Stamp {
    fn from(stat: Statx) -> Stamp {
        let has_birth_time =
            stat.stx_mask & StatxFlags::BTIME.bits() != 0 && stat.stx_btime.tv_sec > 0;
        let times = [stat.stx_atime, stat.stx_mtime, stat.stx_ctime];
        let [accessed, modified, changed] = times.map(|it| to_nanos(it.tv_sec, it.tv_nsec.into()));
        let stamp = Stamp {
            device: makedev(stat.stx_dev_major, stat.stx_dev_minor),
            inode: stat.stx_ino,
            size: stat.stx_size,
            modified,
            changed,
            has_equal_times: accessed == modified && modified == changed,
            is_regular_file: FileType::from_raw_mode(stat.stx_mode.into()).is_file(),
            born: has_birth_time
                .then(|| to_nanos(stat.stx_btime.tv_sec, stat.stx_btime.tv_nsec.into())),
        };
        #[cfg(test)]
        let stamp = crate::histories::clock::replace_times(stamp);
        stamp
    }
}

impl Stamp {
    pub fn read(path: &Path) -> io::Result<Stamp> {
        Stamp::read_at(CWD, path)
    }

    /// Follows symlinks. A relative `path` saves the kernel the walk to `directory`.
    ///
    /// A network file system asks its server instead of its attribute cache, which is up to 60 s old. If a
    /// directory has changed, that also invalidates its cached entries.
    pub fn read_at(directory: impl AsFd, path: &Path) -> io::Result<Stamp> {
        let flags = AtFlags::STATX_FORCE_SYNC;
        Ok(rustix::fs::statx(directory, path, flags, STATX_FIELDS)?.into())
    }

    pub(crate) fn read_open_file(file: impl AsFd) -> io::Result<Stamp> {
        Ok(rustix::fs::statx(file, c"", AtFlags::EMPTY_PATH, STATX_FIELDS)?.into())
    }

    /// When the content can have begun. A copy can keep a modification time from before its birth.
    pub(crate) fn get_start_time(&self) -> i64 {
        self.born
            .map_or(self.modified, |born| born.min(self.modified))
    }

    /// Whether neither has seen a write that the other has not.
    pub(crate) fn has_same_write(&self, other: &Stamp) -> bool {
        (self.size, self.modified) == (other.size, other.modified)
    }

    /// Whether `later`, which has the same inode, is known to be of another file.
    pub(crate) fn is_recreated_as(&self, later: &Stamp) -> bool {
        (later.born).is_some_and(|born| self.born.map_or(born > self.changed, |own| own != born))
    }

    /// Whether any change from now on gives another stamp. A second change within one step of the file
    /// system's clock does not, so call this before reading the content that the stamp is to identify.
    pub fn is_settled(&self) -> bool {
        let has_whole_seconds = self.changed % SECOND_NANOS == 0;
        let margin = if has_whole_seconds {
            2 * SECOND_NANOS
        } else {
            TICK_MARGIN_NANOS
        };
        self.get_age_nanos().saturating_abs() > margin
    }

    /// Whether the file changed within the last few seconds.
    pub fn is_recent(&self) -> bool {
        self.get_age_nanos().saturating_abs() < 5 * SECOND_NANOS
    }

    /// The time between the last change and now, which a file server's clock can put in either order.
    pub fn get_age(&self) -> Duration {
        Duration::from_nanos(self.get_age_nanos().unsigned_abs())
    }

    pub fn get_file_id(&self) -> FileId {
        (self.device, self.inode)
    }

    pub fn get_modified_micros(&self) -> i64 {
        self.modified.div_euclid(1000)
    }

    fn get_age_nanos(&self) -> i64 {
        let now = SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default();
        (now.as_nanos() as i64).saturating_sub(self.changed)
    }
}
