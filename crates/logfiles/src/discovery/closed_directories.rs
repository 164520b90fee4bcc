//! Recognises an unreadable subdirectory with a neutral name as an `olddir`: it changes while a live file beside it
//! vanishes with its content.

use super::Discovery;
use crate::catalog::Listing;
use crate::error::{Problem, ReadError};
use crate::generation::Generation;
use crate::stamp::Stamp;
use foldhash::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

/// Allows for coarse timestamps.
const TIME_MARGIN: Duration = Duration::from_secs(2);
/// `copytruncate` changes the directory when its copy starts, and truncates the live file when it ends.
const MIN_COPY_BYTES_PER_SECOND: u64 = 20 << 20;

/// A subdirectory of a directory of logs that the agent may not read, and that is no problem so far.
#[derive(Clone)]
pub(super) struct ClosedDirectory {
    pub path: PathBuf,
    pub real_path: PathBuf,
}

impl ClosedDirectory {
    /// Whether it may have received `file`, which a listing had `interval` ago.
    fn may_hold(&self, file: &Generation, interval: Duration) -> bool {
        let copy_duration = Duration::from_secs(file.file_size / MIN_COPY_BYTES_PER_SECOND);
        let has_changed = |stamp: Stamp| stamp.get_age() <= interval + copy_duration + TIME_MARGIN;
        self.real_path.parent() == file.real_path.parent()
            && Stamp::read(&self.real_path).is_ok_and(has_changed)
    }
}

/// Adds the directories that may hold a live file of `previous` to the `olddirs` of `discovery`, and to the problems of
/// `listing`. `previous` began `interval` ago. Returns whether it has found any.
pub(crate) fn report_closed_olddirs(
    discovery: &mut Arc<Discovery>,
    (previous, interval): (&Listing, Duration),
    listing: &mut Listing,
) -> bool {
    if discovery.closed_directories.is_empty() {
        return false;
    }
    let mut has_olddir = false;
    for file in list_vanished_live_files(previous, listing) {
        let directories = discovery.closed_directories.iter();
        for directory in Vec::from_iter(
            directories
                .filter(|it| it.may_hold(file, interval))
                .cloned(),
        ) {
            let discovery = Arc::make_mut(discovery);
            discovery.olddirs.insert(directory.real_path.into());
            discovery.dependencies = None;
            let cause = format!(
                "the agent may not read it, and it changed when {} vanished",
                file.path.display()
            );
            listing.problems.push(Problem {
                path: directory.path,
                modified: None,
                error: ReadError::Unreadable(cause),
                access: file.access.clone(),
            });
            has_olddir = true;
        }
    }
    has_olddir
}

/// The live files of `previous` whose content `listing` lacks, without a problem that explains it.
fn list_vanished_live_files<'a>(previous: &'a Listing, listing: &Listing) -> Vec<&'a Generation> {
    let files = listing.streams.iter().flat_map(|it| &it.generations);
    let listed_ids = HashSet::from_iter(files.map(|file| file.id));
    let has_problem = |path: &Path| (listing.problems.iter()).any(|it| path.starts_with(&it.path));
    let live_files = previous
        .streams
        .iter()
        .filter_map(|stream| (stream.generations.last()).filter(|file| file.path == stream.path));
    live_files
        .filter(|file| !listed_ids.contains(&file.id) && !has_problem(&file.path))
        .map(Arc::as_ref)
        .collect()
}
