//! Follows the symlinks of a walk. Each file and directory gets a real path, and the owners of the links that have led to it.

use super::Member;
use super::directory::Entry;
use super::walk::{LinkTarget, Selector, VisitedDirectory, Walk};
use crate::links::LinkOwners;
use crate::names;
use crate::pattern::Component;
use crate::resolve::{ResolvedPath, resolve_path};
use std::ffi::OsStr;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;

pub(super) struct Location {
    pub real_path: PathBuf,
    pub link_owners: LinkOwners,
    /// The real path of the parent and the target, if the last component is a symlink.
    link: Option<(PathBuf, ResolvedPath)>,
}

impl Location {
    fn from_real_path(real_path: PathBuf) -> Location {
        Location {
            real_path,
            link_owners: LinkOwners::default(),
            link: None,
        }
    }
}

pub(super) struct FileLocation {
    pub real_path: PathBuf,
    pub link_owners: LinkOwners,
    pub inode: u64,
}

/// A file that another user's symlink may not lead to.
pub(super) struct DeniedFile<'a> {
    selector: Selector<'a>,
    path: PathBuf,
    real_path: PathBuf,
    error: io::Error,
}

impl<'a> Walk<'a> {
    /// The operator has chosen the symlinks in a pattern's `root`, whoever owns them.
    pub fn add_root(&mut self, selector: Selector<'a>, root: &Path) {
        match root.canonicalize().map(Location::from_real_path) {
            Ok(location) => _ = self.locations.insert(root.to_owned(), Rc::new(location)),
            Err(error) => self.report_error(selector, root, error),
        }
    }

    /// A name that becomes a symlink after this call is not followed, since only real paths are opened.
    pub fn locate_directory(&mut self, path: &Path) -> io::Result<Rc<Location>> {
        if let Some(location) = self.locations.get(path) {
            return Ok(location.clone());
        }
        let mut names = path.iter();
        let name = names.next_back().ok_or(io::ErrorKind::NotFound)?;
        let parent = match name == "/" {
            true => return Ok(Rc::new(Location::from_real_path(name.into()))),
            false => self.locate_directory(names.as_path())?,
        };
        let mut location = Location {
            real_path: parent.real_path.join(name),
            link_owners: parent.link_owners.clone(),
            link: None,
        };
        if name == ".." || location.real_path.is_symlink() {
            let target = resolve_path(&parent.real_path, name.as_ref())?;
            location.real_path = target.real_path.clone();
            location.link_owners.0.extend(&target.untrusted_owners);
            location.link = Some((parent.real_path.clone(), target));
        }
        let location = Rc::new(location);
        self.locations.insert(path.to_owned(), location.clone());
        Ok(location)
    }

    /// False if `path` is unreachable, or a symlink to something else than a directory. With `is_named`, a pattern spells out
    /// its last component.
    pub fn may_enter(&mut self, selector: Selector<'a>, path: &Path, is_named: bool) -> bool {
        if !self.is_reachable(selector, path) {
            return false;
        }
        // Reading the directory reports the error.
        let Ok(location) = self.locate_directory(path) else {
            return true;
        };
        let Some((parent, target)) = &location.link else {
            return true;
        };
        let is_directory = || (target.real_path.metadata()).map_or(true, |it| it.is_dir());
        if target.missing_name_count == 0 && is_directory() {
            return true;
        }
        self.add_dependency(path);
        // A wildcard also matches the link to a document, or to a log that is not yet created.
        let is_dangling = match is_named {
            true => target.missing_name_count > 0,
            false => {
                target.missing_name_count > 1 && path.file_name().is_some_and(names::may_be_log)
            }
        };
        if is_dangling {
            self.add_dangling_link(selector, (path, parent), target);
        }
        false
    }

    /// The target of the symlink `name` in `visited`, which need not exist, with the owners of all links on the way.
    fn resolve_link(
        &mut self,
        selector: Selector<'a>,
        visited: &VisitedDirectory,
        name: &OsStr,
    ) -> Option<(PathBuf, LinkOwners)> {
        let (path, parent) = (visited.path.join(name), &visited.directory.real_path);
        self.add_dependency(&path);
        let target = resolve_path(parent, name.as_ref())
            .map_err(|error| self.report_error(selector, &path, error))
            .ok()?;
        if target.missing_name_count > 1 {
            self.add_dangling_link(selector, (&path, parent), &target);
            return None;
        }
        let link_owners = (visited.link_owners).join(&LinkOwners(target.untrusted_owners));
        Some((target.real_path, link_owners))
    }

    /// The regular file that `entry` of `visited` is or leads to.
    pub fn locate_file(
        &mut self,
        selector: Selector<'a>,
        visited: &VisitedDirectory,
        entry: &Entry,
    ) -> Option<FileLocation> {
        let name = entry.get_name();
        if entry.file_type.is_file() {
            return Some(FileLocation {
                real_path: visited.directory.real_path.join(name),
                link_owners: visited.link_owners.clone(),
                inode: entry.inode,
            });
        }
        let path = visited.path.join(name);
        self.is_reachable(selector, &path).then_some(())?;
        let (real_path, link_owners) = self.resolve_link(selector, visited, name)?;
        let file = (real_path.symlink_metadata())
            .map_err(|error| self.report_error(selector, &path, error))
            .ok()?;
        let is_excluded = selector.excluded_directory == real_path.parent();
        (file.is_file() && !is_excluded).then(|| FileLocation {
            real_path,
            link_owners,
            inode: file.ino(),
        })
    }

    /// Whether the symlinks of `link_owners` may lead to `member`. If not, it is a problem, unless a source reads it by another path.
    pub fn check_link_owners(
        &mut self,
        selector: Selector<'a>,
        link_owners: &LinkOwners,
        member: &mut Member,
    ) -> bool {
        let result = link_owners.check_access(&member.real_path);
        member.checked_id = result.as_ref().ok().copied().flatten();
        let Err(error) = result else {
            return true;
        };
        if !self.claimed_files.contains(&member.real_path) {
            self.denied_files.push(DeniedFile {
                selector,
                path: member.path.clone(),
                real_path: member.real_path.clone(),
                error,
            });
        }
        false
    }

    /// Makes each denied file a problem, unless a later path has led to it, and it is in the group of the denied source.
    pub fn report_denied_files(&mut self) {
        for file in std::mem::take(&mut self.denied_files) {
            if !self.claimed_files.contains(&file.real_path)
                || !(self.claims).has_groups(&file.real_path, file.selector.groups)
            {
                self.report_error(file.selector, &file.path, file.error);
            }
        }
    }

    /// Adds the target of the symlink `name` in `parent`, and the rotated files beside the target, which have no link.
    pub fn follow_link(
        &mut self,
        selector: Selector<'a>,
        parent: &VisitedDirectory,
        name: &OsStr,
        link_stream_name: &OsStr,
    ) -> Option<()> {
        let (target, link_owners) = self.resolve_link(selector, parent, name)?;
        let directory = self.read_directory(selector, target.parent()?)?;
        let visited = VisitedDirectory {
            link_owners: link_owners.join(&directory.link_owners),
            path: directory.directory.real_path.clone(),
            ..directory
        };
        let target_name = target.file_name()?;
        let stream_name = names::list_base_names(target_name).pop()?;
        for entry in &visited.directory.entries {
            if !entry.file_type.is_file() || entry.get_stream_name() != stream_name {
                continue;
            }
            let mut member = visited.create_member(selector, entry, &stream_name);
            member.path = parent.path.join(name);
            if !self.check_link_owners(selector, &visited.link_owners, &mut member) {
                continue;
            }
            (self.claims).add_match(&member.real_path, selector.groups, selector.names_stream);
            if !self.claimed_files.contains(&member.real_path) {
                if entry.get_name() != target_name {
                    member.path = member.real_path.clone();
                }
                let mut stream = visited.locate_stream(&stream_name);
                stream.path = parent.path.join(link_stream_name);
                self.add_matched_file(selector, member, stream);
            }
        }
        self.link_targets.push(LinkTarget {
            selector,
            stream_name: Component::Literal(stream_name),
            directory: visited,
        });
        Some(())
    }
}
