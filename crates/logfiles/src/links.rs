//! What another user's symlink may lead to. Whoever can write to a log directory must not be able to expose another
//! user's file, such as the agent's credential, by linking to it.

use crate::resolve::open_entry;
use crate::stamp::FileId;
use rustix::fs::{CWD, FileType, Mode, OFlags};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;

/// The owners of the symlinks that have led to a path, other than root and this process's user.
#[derive(Clone, Default)]
pub(crate) struct LinkOwners(pub Vec<u32>);

impl LinkOwners {
    pub fn join(&self, other: &LinkOwners) -> LinkOwners {
        LinkOwners([&self.0[..], &other.0].concat())
    }

    pub fn is_subset(&self, other: &LinkOwners) -> bool {
        self.0.iter().all(|owner| other.0.contains(owner))
    }

    /// Fails unless each user owns `real_path`, or owns a directory above it from which every user can read it. The result
    /// holds only for the returned file, which is `None` if there is nothing to check.
    pub fn check_access(&self, real_path: &Path) -> io::Result<Option<FileId>> {
        if self.0.is_empty() {
            return Ok(None);
        }
        let (mut handle, mut file_id) = (None::<OwnedFd>, None);
        let mut denied_owners = self.0.clone();
        for name in real_path {
            let parent = handle.as_ref().map_or(CWD, AsFd::as_fd);
            let child = open_entry(parent, name, OFlags::empty())?;
            let stat = rustix::fs::fstat(&child)?;
            let public_mode = match FileType::from_raw_mode(stat.st_mode) {
                FileType::Directory => Mode::ROTH | Mode::XOTH,
                _ => Mode::ROTH,
            };
            if !Mode::from_raw_mode(stat.st_mode).contains(public_mode) {
                denied_owners.clone_from(&self.0);
            }
            denied_owners.retain(|&owner| owner != stat.st_uid);
            (handle, file_id) = (Some(child), Some((stat.st_dev, stat.st_ino)));
        }
        let Some(owner) = denied_owners.first() else {
            return Ok(file_id);
        };
        let cause =
            format!("a symlink on its path belongs to user {owner}, who does not own its target");
        Err(io::Error::new(io::ErrorKind::PermissionDenied, cause))
    }
}
