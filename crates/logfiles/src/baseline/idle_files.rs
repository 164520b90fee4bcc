//! The idle rotations that no watch covers. Each listing asks for their stamps, at the cost of that system call alone.

use crate::generation::Generation;
use crate::stamp::Stamp;
use rustix::fs::{Mode, OFlags};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

/// In microseconds. A file that was modified more recently may still have its writer.
const MIN_IDLE_TIME: i64 = 60_000_000;

/// By directory, the names of the files and their listed stamps.
#[derive(Default)]
pub(super) struct IdleFiles(BTreeMap<PathBuf, Vec<(Box<Path>, Stamp)>>);

/// Whether an equal stamp proves that `file` is unchanged, and a write to it is unlikely.
pub(super) fn is_idle(file: &Generation) -> bool {
    file.fingerprint.is_settled
        && crate::observe::read_clock().saturating_sub(file.modified) > MIN_IDLE_TIME
        && !file.is_remote()
        && !file.is_binary
}

impl IdleFiles {
    /// Returns false if `file` needs more than a comparison of its stamp.
    pub fn add_file(&mut self, file: &Generation) -> bool {
        let path = &file.real_path;
        let parts = path.parent().zip(path.file_name());
        // Data can appear in the hole before a later start.
        let Some((directory, name)) = parts.filter(|_| is_idle(file) && file.start == 0) else {
            return false;
        };
        let entry = (Path::new(name).into(), file.fingerprint.stamp);
        self.0.entry(directory.to_owned()).or_default().push(entry);
        true
    }

    pub fn are_unchanged(&self) -> bool {
        self.0.iter().all(|(directory, files)| {
            let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
            rustix::fs::open(directory, flags, Mode::empty()).is_ok_and(|directory| {
                files.iter().all(|(name, known)| {
                    let stamp = Stamp::read_at(&directory, name);
                    stamp.is_ok_and(|stamp| stamp == *known && stamp.born == known.born)
                })
            })
        })
    }
}
