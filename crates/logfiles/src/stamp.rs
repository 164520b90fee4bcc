//! File metadata that proves, without a read, that a file has not changed.

use rustix::fs::{AtFlags, CWD, FileType, Stat};
use serde::{Deserialize, Serialize};
use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

const SECOND_NANOS: i64 = 1_000_000_000;
/// Twice the longest kernel tick, which is the step of file timestamps before Linux 6.13.
const TICK_MARGIN_NANOS: i64 = 20_000_000;

/// Times are nanoseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub device: u64,
    pub inode: u64,
    pub size: u64,
    pub modified: i64,
    pub changed: i64,
    pub is_regular_file: bool,
}

impl From<Stat> for Stamp {
    fn from(stat: Stat) -> Stamp {
        let to_nanos =
            |seconds: i64, nanos: i64| seconds.saturating_mul(SECOND_NANOS).saturating_add(nanos);
        Stamp {
            device: stat.st_dev as _,
            inode: stat.st_ino as _,
            size: stat.st_size as _,
            modified: to_nanos(stat.st_mtime as _, stat.st_mtime_nsec as _),
            changed: to_nanos(stat.st_ctime as _, stat.st_ctime_nsec as _),
            is_regular_file: FileType::from_raw_mode(stat.st_mode).is_file(),
        }
    }
}

impl Stamp {
    pub fn read(path: &Path) -> io::Result<Stamp> {
        Stamp::read_at(CWD, path)
    }

    /// Follows symlinks. A relative `path` saves the kernel the walk to `directory`.
    pub fn read_at(directory: impl AsFd, path: &Path) -> io::Result<Stamp> {
        Ok(rustix::fs::statat(directory, path, AtFlags::empty())?.into())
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
