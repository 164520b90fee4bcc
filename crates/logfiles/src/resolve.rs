//! Resolves and opens paths without letting the kernel follow a symlink, so a link cannot change between its check and its use.
//!
//! A *real path* is absolute and has no symlink. [`resolve_path`] computes one, and [`open_real_path`] fails if it has gained a symlink.

use rustix::fs::{CWD, FileType, Mode, OFlags, ResolveFlags};
use rustix::io::Errno;
use std::ffi::{OsStr, OsString};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::path::{Component, Path, PathBuf};
use std::sync::LazyLock;

/// The kernel's limit for one path.
const MAX_LINK_COUNT: usize = 40;
const HANDLE_FLAGS: OFlags = OFlags::PATH.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);

pub(crate) struct ResolvedPath {
    pub real_path: PathBuf,
    /// The number of its last components that do not exist.
    pub missing_name_count: usize,
    /// The owners of the symlinks on the way, other than root and this process's user.
    pub untrusted_owners: Vec<u32>,
}

/// Resolves `path`, which is absolute or relative to the real path `base`. Each link's owner and target come from one descriptor.
pub(crate) fn resolve_path(base: &Path, path: &Path) -> io::Result<ResolvedPath> {
    let (mut real_path, mut untrusted_owners) = (base.to_owned(), Vec::new());
    let mut directory = open_real_path(base, OFlags::PATH | OFlags::DIRECTORY)?;
    let mut pending_names = Vec::from_iter(list_names_in_reverse(path));
    let (mut link_count, mut missing_name_count) = (0, 0);
    while let Some(name) = pending_names.pop() {
        // Without DIRECTORY, the call would not trigger an automount.
        let handle = match open_entry(&directory, &name, OFlags::DIRECTORY) {
            Ok(child) => {
                directory = child;
                match name == ".." {
                    true => _ = real_path.pop(),
                    false => real_path.push(name),
                }
                continue;
            }
            Err(Errno::NOTDIR) => open_entry(&directory, &name, OFlags::empty()),
            Err(error) => Err(error),
        };
        match handle.and_then(|handle| read_link(&handle)) {
            Ok(Some(_)) if link_count == MAX_LINK_COUNT => return Err(Errno::LOOP.into()),
            Ok(Some((owner, target))) => {
                link_count += 1;
                if owner != 0 && owner != rustix::process::geteuid().as_raw() {
                    untrusted_owners.push(owner);
                }
                pending_names.extend(list_names_in_reverse(&target));
            }
            Err(Errno::NOENT) => {
                missing_name_count = pending_names.len() + 1;
                real_path.push(name);
                real_path.extend(pending_names.drain(..).rev());
            }
            Ok(None) if pending_names.is_empty() => real_path.push(name),
            Ok(None) => return Err(Errno::NOTDIR.into()),
            Err(error) => return Err(error.into()),
        }
    }
    Ok(ResolvedPath {
        real_path,
        missing_name_count,
        untrusted_owners,
    })
}

/// The root is the name `/`.
fn list_names_in_reverse(path: &Path) -> impl Iterator<Item = OsString> {
    let components = path.components().filter(|it| *it != Component::CurDir);
    components.rev().map(|it| it.as_os_str().to_owned())
}

/// A descriptor for the entry `name` itself, also if that is a symlink. It allows no read.
pub(crate) fn open_entry(
    directory: impl AsFd,
    name: &OsStr,
    flags: OFlags,
) -> Result<OwnedFd, Errno> {
    rustix::fs::openat(directory, name, flags | HANDLE_FLAGS, Mode::empty())
}

/// The owner and the target. `None` if `handle` is no symlink.
fn read_link(handle: &OwnedFd) -> Result<Option<(u32, PathBuf)>, Errno> {
    let stat = rustix::fs::fstat(handle)?;
    if !FileType::from_raw_mode(stat.st_mode).is_symlink() {
        return Ok(None);
    }
    let target = rustix::fs::readlinkat(handle, c"", Vec::new())?.into_bytes();
    Ok(Some((stat.st_uid, OsString::from_vec(target).into())))
}

/// Fails with `ELOOP` or `ENOTDIR` if any component of `real_path` is a symlink. `O_PATH` opens the last one itself.
pub(crate) fn open_real_path(real_path: &Path, flags: OFlags) -> Result<OwnedFd, Errno> {
    let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let resolve_flags = ResolveFlags::NO_SYMLINKS;
    // Linux before 5.6 lacks the call, and an older seccomp profile denies it with EPERM.
    static HAS_OPENAT2: LazyLock<bool> = LazyLock::new(|| {
        rustix::fs::openat2(CWD, "/", HANDLE_FLAGS, Mode::empty(), ResolveFlags::empty())
            .map_or_else(
                |error| !matches!(error, Errno::NOSYS | Errno::PERM),
                |_| true,
            )
    });
    match *HAS_OPENAT2 {
        true => rustix::fs::openat2(CWD, real_path, flags, Mode::empty(), resolve_flags),
        false => open_by_components(real_path, flags),
    }
}

fn open_by_components(real_path: &Path, flags: OFlags) -> Result<OwnedFd, Errno> {
    let mut names = real_path.iter();
    let last_name = names.next_back().ok_or(Errno::NOENT)?;
    let mut directory: Option<OwnedFd> = None;
    for name in names {
        let parent = directory.as_ref().map_or(CWD, AsFd::as_fd);
        directory = Some(open_entry(parent, name, OFlags::DIRECTORY)?);
    }
    let parent = directory.as_ref().map_or(CWD, AsFd::as_fd);
    rustix::fs::openat(parent, last_name, flags, Mode::empty())
}

/// Opens the directory at the absolute `path`. Fails if a symlink on the way belongs to neither root nor this process's user.
pub fn open_trusted_directory(path: &Path) -> io::Result<OwnedFd> {
    let resolved = resolve_path(Path::new("/"), path)?;
    if let Some(owner) = resolved.untrusted_owners.first() {
        let cause = format!("{} leads through a symlink of user {owner}", path.display());
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, cause));
    }
    Ok(open_real_path(&resolved.real_path, OFlags::DIRECTORY)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::prelude::*;
    use std::fs;

    #[test]
    fn random_paths_resolve_as_in_the_kernel_and_open_only_without_symlinks() {
        let mut random = StdRng::seed_from_u64(1854);
        for _ in 0..50 {
            let directory = tempfile::tempdir().unwrap();
            let root = directory.path().canonicalize().unwrap();
            let base = root.join("a/a/a/a");
            fs::create_dir_all(base.join("a/a")).unwrap();
            let mut generate_path = || {
                let names = ["a", "a", "b", "c", "file", "..", "."];
                let length = random.random_range(1..4);
                let path =
                    PathBuf::from_iter((0..length).map(|_| names.choose(&mut random).unwrap()));
                if random.random_bool(0.3) {
                    base.join(path)
                } else {
                    path
                }
            };
            for parent in [base.clone(), base.join("a")] {
                fs::write(parent.join("file"), "").unwrap();
                for name in ["b", "c"] {
                    std::os::unix::fs::symlink(generate_path(), parent.join(name)).unwrap();
                }
            }
            for path in (0..50).map(|_| generate_path()) {
                let Ok(expected) = base.join(&path).canonicalize() else {
                    continue;
                };
                assert_eq!(resolve_path(&base, &path).unwrap().real_path, expected);
                let path = PathBuf::from_iter(base.join(path).components());
                let has_link = path.ancestors().any(Path::is_symlink);
                for open in [open_real_path, open_by_components] {
                    assert!(open(&expected, OFlags::NOFOLLOW).is_ok());
                    assert_eq!(open(&path, OFlags::NOFOLLOW).is_err(), has_link, "{path:?}");
                }
            }
        }
    }
}
