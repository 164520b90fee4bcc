//! An open directory. No operation on it follows a symlink or replaces a file.

use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, RenameFlags, Stat};
use rustix::io::Errno;
use std::ffi::OsStr;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};

pub struct Directory {
    handle: OwnedFd,
    /// Only for error messages.
    path: PathBuf,
}

impl AsFd for Directory {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.handle.as_fd()
    }
}

impl Directory {
    /// `path` is the operator's, so it may lead through symlinks of root or of this process's user.
    pub fn open_root(path: &Path) -> io::Result<Directory> {
        Ok(Directory {
            handle: insitu_logfiles::open_trusted_directory(path)?,
            path: path.to_owned(),
        })
    }

    /// Opens each component of `relative_path` in turn.
    pub fn open_descendant(&self, relative_path: &Path) -> io::Result<Directory> {
        self.walk_path(relative_path, Directory::open_child)
    }

    /// As `open_descendant`, but creates missing directories. Fails for one that another user owns or can write to.
    pub fn create_private_descendant(&self, relative_path: &Path) -> io::Result<Directory> {
        self.walk_path(relative_path, |parent, name| {
            match rustix::fs::mkdirat(parent, name, Mode::RWXU) {
                Ok(()) | Err(Errno::EXIST) => parent.open_private_child(name),
                Err(error) => Err(error.into()),
            }
        })
    }

    /// As `open_descendant`, but fails for a directory that another user owns or can write to.
    pub fn open_private_descendant(&self, relative_path: &Path) -> io::Result<Directory> {
        self.walk_path(relative_path, Directory::open_private_child)
    }

    fn walk_path(
        &self,
        relative_path: &Path,
        open_child: impl Fn(&Directory, &OsStr) -> io::Result<Directory>,
    ) -> io::Result<Directory> {
        let mut names = relative_path.iter();
        let first = open_child(self, names.next().ok_or(ErrorKind::InvalidInput)?)?;
        names.try_fold(first, |parent, name| open_child(&parent, name))
    }

    fn open_child(&self, name: &OsStr) -> io::Result<Directory> {
        let path = self.path.join(name);
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        match rustix::fs::openat(self, name, flags, Mode::empty()) {
            Ok(handle) => Ok(Directory { handle, path }),
            Err(Errno::NOTDIR | Errno::LOOP) => Err(io::Error::other(format!(
                "{} must be a directory, and not a symlink",
                path.display()
            ))),
            Err(error) => Err(error.into()),
        }
    }

    fn open_private_child(&self, name: &OsStr) -> io::Result<Directory> {
        let child = self.open_child(name)?;
        let (stat, user) = (rustix::fs::fstat(&child)?, rustix::process::geteuid());
        let is_shared = Mode::from_raw_mode(stat.st_mode).intersects(Mode::WGRP | Mode::WOTH);
        if stat.st_uid != user.as_raw() || is_shared {
            return Err(io::Error::other(format!(
                "{} must belong to user {}, and be writable by no other",
                child.path.display(),
                user.as_raw()
            )));
        }
        Ok(child)
    }

    /// The name and the inode of each entry that has `file_type`.
    pub fn list_entries(&self, file_type: FileType) -> io::Result<Vec<(String, u64)>> {
        let mut entries = Vec::new();
        for entry in Dir::read_from(self)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy();
            let entry_type = match entry.file_type() {
                FileType::Unknown => (self.read_metadata(&*name))
                    .map_or(FileType::Unknown, |it| FileType::from_raw_mode(it.st_mode)),
                known_type => known_type,
            };
            if entry_type == file_type && name != "." && name != ".." {
                entries.push((name.into_owned(), entry.ino()));
            }
        }
        Ok(entries)
    }

    pub fn read_metadata(&self, name: impl AsRef<OsStr>) -> io::Result<Stat> {
        let flags = AtFlags::SYMLINK_NOFOLLOW;
        Ok(rustix::fs::statat(self, name.as_ref(), flags)?)
    }

    pub fn remove_file(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(self, name, AtFlags::empty())?)
    }

    /// Removes the directory at `relative_path` and then its parents, as long as they are empty.
    pub fn remove_empty_directories(&self, relative_path: &Path) -> io::Result<()> {
        let mut names = relative_path.iter();
        let Some(name) = names.next() else {
            return Ok(());
        };
        (self.open_child(name)?).remove_empty_directories(names.as_path())?;
        Ok(rustix::fs::unlinkat(self, name, AtFlags::REMOVEDIR)?)
    }

    pub fn link_file(&self, name: &str, target: &Directory) -> io::Result<()> {
        Ok(rustix::fs::linkat(
            self,
            name,
            target,
            name,
            AtFlags::empty(),
        )?)
    }

    /// Fails if `target` has an entry `target_name`.
    pub fn move_file(&self, name: &str, target: &Directory, target_name: &str) -> io::Result<()> {
        match rustix::fs::renameat_with(self, name, target, target_name, RenameFlags::NOREPLACE) {
            // NFS and ZFS before 2.2 lack the flag.
            Err(Errno::INVAL) => {
                rustix::fs::linkat(self, name, target, target_name, AtFlags::empty())?;
                self.remove_file(name)
            }
            result => Ok(result?),
        }
    }
}
