//! Which symlinks may be followed. Whoever can write to a log directory must not be able to expose another
//! user's file, such as the agent's credential, by linking to it.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

const MAX_LINK_COUNT: usize = 40;

/// A chain of symlinks.
pub(crate) struct LinkChain {
    /// The last path. It need not exist: rotation may just have renamed it.
    pub target: PathBuf,
    /// The owners of the links, other than root and this process's user.
    untrusted_owners: Vec<u32>,
}

impl LinkChain {
    /// `None` for a loop. A `path` that is no symlink is its own target.
    pub fn resolve(path: &Path) -> Option<LinkChain> {
        let trusted_owners = [0, rustix::process::geteuid().as_raw()];
        let mut chain = LinkChain {
            target: path.to_owned(),
            untrusted_owners: Vec::new(),
        };
        for _ in 0..MAX_LINK_COUNT {
            let Ok(next) = fs::read_link(&chain.target) else {
                return Some(chain);
            };
            let owner = fs::symlink_metadata(&chain.target).ok()?.uid();
            chain
                .untrusted_owners
                .extend((!trusted_owners.contains(&owner)).then_some(owner));
            // Collecting drops a trailing `/` or `/.`, with which the next call would follow a link unseen.
            chain.target = chain.target.parent()?.join(next).components().collect();
        }
        None
    }

    /// Fails unless the owner of each untrusted link also owns `path`, which was reached through the links.
    pub fn check_access(&self, path: &Path) -> io::Result<()> {
        for &owner in &self.untrusted_owners {
            if fs::metadata(path)?.uid() != owner {
                let cause =
                    format!("the symlink belongs to user {owner}, who does not own its target");
                return Err(io::Error::new(io::ErrorKind::PermissionDenied, cause));
            }
        }
        Ok(())
    }
}
