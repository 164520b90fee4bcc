//! Tells by file times whether `a-1.log`, which no source matches, is a rotation of `a.log` or another instance's log.

use super::directory::Entry;
use super::walk::VisitedDirectory;
use crate::stamp::{Stamp, get_birth_time};
use std::ffi::OsStr;
use std::path::Path;

/// In nanoseconds, how long a logger may take from renaming its file to creating the next.
pub(super) const ROTATION_DURATION: i64 = 2_000_000_000;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum NumberedFile {
    /// It was renamed when the live file, or a later rotation, was created.
    Rotation,
    /// It was written after the live file was created.
    Instance,
    Ambiguous,
}

struct FileTimes {
    stamp: Stamp,
    birth_time: i64,
}

impl FileTimes {
    fn read(path: &Path) -> Option<FileTimes> {
        Some(FileTimes {
            stamp: Stamp::read(path).ok()?,
            birth_time: get_birth_time(&path.metadata().ok()?)?,
        })
    }

    /// Whether the file was renamed at `successor_birth_time`. A copy is younger than its modification time, and
    /// instances that start together are written within the same moment, but not renamed.
    fn is_renamed_at(&self, successor_birth_time: i64) -> bool {
        let Stamp {
            modified, changed, ..
        } = self.stamp;
        (self.birth_time..=successor_birth_time).contains(&modified)
            && changed.abs_diff(successor_birth_time) <= ROTATION_DURATION as u64
            && (changed > modified || self.birth_time + ROTATION_DURATION < successor_birth_time)
    }
}

/// The verdict for each of `entries` of `visited`, which have the stem `live_name`. That file is in `parent`.
pub(super) fn classify_numbered_files<'a>(
    (parent, live_name): (&VisitedDirectory, &OsStr),
    visited: &VisitedDirectory,
    entries: Vec<&'a Entry>,
) -> Vec<(&'a Entry, NumberedFile)> {
    let read_times = |visited: &VisitedDirectory, name: &OsStr| {
        FileTimes::read(&visited.directory.real_path.join(name))
    };
    let live_birth_time = read_times(parent, live_name).map(|times| times.birth_time);
    let mut files = Vec::from_iter(
        (entries.into_iter()).map(|entry| (entry, read_times(visited, entry.get_name()))),
    );
    files.sort_by_key(|(_, times)| std::cmp::Reverse(times.as_ref().map(|it| it.stamp.modified)));
    // A logger either renames only its live file, or shifts all its files at each rotation.
    let mut birth_times = Vec::from_iter(live_birth_time);
    let classify_file = |(entry, times): (&'a Entry, Option<FileTimes>)| {
        let verdict = match times.zip(live_birth_time) {
            Some((times, _)) if birth_times.iter().any(|&time| times.is_renamed_at(time)) => {
                birth_times.push(times.birth_time);
                NumberedFile::Rotation
            }
            Some((times, time)) if times.stamp.modified > time + ROTATION_DURATION => {
                NumberedFile::Instance
            }
            _ => NumberedFile::Ambiguous,
        };
        (entry, verdict)
    };
    files.into_iter().map(classify_file).collect()
}
