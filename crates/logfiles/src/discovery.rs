//! Expands the sources into files, and groups the files into streams by name.

use crate::error::{Problem, ReadError};
use crate::links::LinkChain;
use crate::names::{self, NameRank};
use crate::pattern::{Component, Pattern};
use crate::stamp::Stamp;
use foldhash::{HashMap, HashSet};
use insitu_streams::order::FileNaming;
use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fs::{self, FileType};
use std::io;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;

/// The most files that a catalog lists, and the most directories that it searches.
pub const MAX_FILE_COUNT: usize = 20_000;
/// The most entries in one directory, whether or not they match.
const MAX_ENTRY_COUNT: usize = 200_000;

/// The files of one stream.
#[derive(Debug, PartialEq)]
pub(crate) struct StreamFiles {
    pub source_index: usize,
    /// The stream's path without symlinks, which identifies it.
    pub real_path: PathBuf,
    /// The stream's path as the source spells it.
    pub path: PathBuf,
    /// Oldest first by name.
    pub members: Vec<Member>,
    /// The stream has no live file, but one of the same name in another directory has. logrotate's `olddir` may
    /// then hold a copy of that file.
    pub may_hold_copies: bool,
}

#[derive(Debug, PartialEq)]
pub(crate) struct Member {
    pub real_path: PathBuf,
    pub path: PathBuf,
    pub rank: NameRank,
    /// The file is in a subdirectory of the stream's directory, as with logrotate's `olddir`.
    pub is_archived: bool,
    /// Makes two discoveries differ if another file has taken the name.
    inode: u64,
}

impl StreamFiles {
    pub fn has_live_file(&self) -> bool {
        self.members
            .iter()
            .any(|member| member.rank == NameRank::Live)
    }

    pub fn get_naming(&self) -> FileNaming {
        let may_name_writer = |member: &Member| member.rank.may_name_writer(member.get_name());
        match self.members.iter().any(may_name_writer) {
            false => FileNaming::Rotations,
            true if self.has_live_file() => FileNaming::RotationsOrWriters,
            true => FileNaming::Writers,
        }
    }
}

impl Member {
    pub fn get_name(&self) -> &OsStr {
        self.real_path.file_name().unwrap_or_default()
    }
}

/// The result of one walk over the sources.
pub(crate) struct Discovery {
    pub streams: Vec<Arc<StreamFiles>>,
    pub problems: Vec<Problem>,
    /// The directories and symlinks that the result depends on. `None` if their stamps prove nothing.
    dependencies: Option<Vec<(PathBuf, Option<Stamp>)>>,
}

impl Discovery {
    pub fn new(patterns: &[Pattern]) -> Discovery {
        let mut walk = Walk {
            is_reusable: true,
            ..Walk::default()
        };
        for pattern in patterns {
            walk.visited.clear();
            walk.visit_directory(pattern, &pattern.root, &pattern.directories);
        }
        let mut streams: Vec<_> = walk.streams.into_values().collect();
        streams.sort_by_key(|stream| stream.source_index);
        let get_name = |stream: &StreamFiles| stream.real_path.file_name().map(OsStr::to_owned);
        let live_names: HashSet<_> = streams
            .iter()
            .filter(|stream| stream.has_live_file())
            .map(get_name)
            .collect();
        for stream in &mut streams {
            stream.may_hold_copies =
                !stream.has_live_file() && live_names.contains(&get_name(stream));
            stream
                .members
                .sort_by(|a, b| (&a.rank, &a.real_path).cmp(&(&b.rank, &b.real_path)));
        }
        Discovery {
            streams: streams.into_iter().map(Arc::new).collect(),
            problems: walk.problems,
            dependencies: walk
                .is_reusable
                .then(|| walk.dependencies.into_iter().collect()),
        }
    }

    /// The streams by their real path.
    pub fn index_streams(&self) -> HashMap<&OsStr, &Arc<StreamFiles>> {
        self.streams
            .iter()
            .map(|files| (files.real_path.as_os_str(), files))
            .collect()
    }

    /// Whether another walk is certain to give the same result.
    pub fn is_current(&self) -> bool {
        let is_unchanged = |(path, stamp): &(PathBuf, _)| read_dependency(path).ok() == *stamp;
        self.dependencies
            .as_ref()
            .is_some_and(|dependencies| dependencies.iter().all(is_unchanged))
    }
}

/// The stamp of a directory, or only the identity of the file that a symlink leads to.
fn read_dependency(path: &Path) -> io::Result<Stamp> {
    let stamp = Stamp::read(path)?;
    Ok(if stamp.is_regular_file {
        Stamp {
            size: 0,
            modified: 0,
            changed: 0,
            ..stamp
        }
    } else {
        stamp
    })
}

struct Directory {
    real_path: PathBuf,
    entries: Vec<Entry>,
}

impl Directory {
    /// Whether `**` must not enter `entry`: the file system's own directory, or a symlink to an ancestor.
    fn is_outside_walk(&self, entry: &Entry) -> bool {
        let is_ancestor = |target: PathBuf| self.real_path.starts_with(target);
        entry.get_name() == "lost+found"
            || (entry.file_type.is_symlink()
                && fs::canonicalize(self.real_path.join(entry.get_name())).is_ok_and(is_ancestor))
    }
}

struct Entry {
    /// The entry's name first, and its stream's last.
    base_names: Vec<OsString>,
    /// The name that the file had if logrotate's `addextension` gave it its extension, as `syslog` for
    /// `syslog.1.log`. `None` if a live file has that extension.
    name_without_extension: Option<OsString>,
    inode: u64,
    file_type: FileType,
}

impl Entry {
    fn get_name(&self) -> &OsStr {
        &self.base_names[0]
    }

    fn get_stream_name(&self) -> &OsStr {
        &self.base_names[self.base_names.len() - 1]
    }
}

#[derive(Default)]
struct Walk {
    streams: BTreeMap<PathBuf, StreamFiles>,
    problems: Vec<Problem>,
    dependencies: HashMap<PathBuf, Option<Stamp>>,
    is_reusable: bool,
    directories: HashMap<PathBuf, Option<Rc<Directory>>>,
    /// Real directories with the number of components left, which ends symlink loops.
    visited: HashSet<(PathBuf, usize)>,
    claimed_files: HashSet<PathBuf>,
    is_over_limit: bool,
}

impl Walk {
    fn visit_directory(&mut self, pattern: &Pattern, path: &Path, components: &[Component]) {
        if let [Component::Literal(name), rest @ ..] = components {
            return self.visit_child(pattern, &path.join(name), rest);
        }
        let Some(directory) = self.read_directory(path) else {
            return;
        };
        if !self
            .visited
            .insert((directory.real_path.clone(), components.len()))
        {
            return;
        }
        let [component, rest @ ..] = components else {
            return self.select_files(pattern, path, &directory);
        };
        let is_recursive = matches!(component, Component::Recursive);
        if is_recursive {
            self.visit_directory(pattern, path, rest);
        }
        for entry in directory
            .entries
            .iter()
            .filter(|entry| !entry.file_type.is_file())
        {
            if component.matches(entry.get_name())
                && !(is_recursive && directory.is_outside_walk(entry))
            {
                let child_components = if is_recursive { components } else { rest };
                self.visit_child(pattern, &path.join(entry.get_name()), child_components);
            }
        }
    }

    /// Visits a directory below the pattern's root, where the writers of logs may create symlinks.
    fn visit_child(&mut self, pattern: &Pattern, path: &Path, components: &[Component]) {
        match LinkChain::resolve(path).map(|chain| chain.check_access(path)) {
            Some(Err(error)) if path.is_dir() => self.report_error(path, error),
            Some(Err(_)) => self.is_reusable = false,
            Some(Ok(())) | None => self.visit_directory(pattern, path, components),
        }
    }

    fn select_files(&mut self, pattern: &Pattern, path: &Path, directory: &Directory) {
        for entry in &directory.entries {
            let named_stream = entry
                .name_without_extension
                .as_deref()
                .filter(|name| pattern.file.is_literal(name));
            let Some(stream_name) =
                named_stream.or_else(|| pattern.file.select_stream(&entry.base_names))
            else {
                continue;
            };
            let (file_path, stream_path) = (path.join(entry.get_name()), path.join(stream_name));
            if entry.file_type.is_file() {
                self.add_member(
                    pattern,
                    directory,
                    entry,
                    stream_name,
                    file_path,
                    &stream_path,
                );
            } else if entry.file_type.is_symlink() {
                self.follow_link(pattern, &file_path, &stream_path);
            }
        }
    }

    /// Adds the link's target, and the rotated files beside the target, which have no link.
    fn follow_link(
        &mut self,
        pattern: &Pattern,
        link_path: &Path,
        stream_path: &Path,
    ) -> Option<()> {
        self.add_dependency(link_path);
        let chain = LinkChain::resolve(link_path)?;
        let target = &chain.target;
        let directory = self.read_directory(target.parent()?)?;
        let target_name = target.file_name()?;
        let stream_name = names::list_base_names(target_name).pop()?;
        for entry in &directory.entries {
            if entry.file_type.is_file() && entry.get_stream_name() == stream_name {
                let real_path = directory.real_path.join(entry.get_name());
                if self.claimed_files.contains(&real_path) {
                    continue;
                }
                if let Err(error) = chain.check_access(&real_path) {
                    self.report_error(link_path, error);
                    continue;
                }
                let path = if entry.get_name() == target_name {
                    link_path.into()
                } else {
                    real_path
                };
                self.add_member(pattern, &directory, entry, &stream_name, path, stream_path);
            }
        }
        Some(())
    }

    fn add_member(
        &mut self,
        pattern: &Pattern,
        directory: &Directory,
        entry: &Entry,
        stream_name: &OsStr,
        path: PathBuf,
        stream_path: &Path,
    ) {
        let real_path = directory.real_path.join(entry.get_name());
        if self.claimed_files.contains(&real_path)
            || !self.check_limit(self.claimed_files.len(), &path)
        {
            return;
        }
        self.claimed_files.insert(real_path.clone());
        let rank = NameRank::new(entry.get_name(), stream_name);
        let is_archived = rank != NameRank::Live
            && directory
                .real_path
                .file_name()
                .is_some_and(names::is_archive_directory);
        let locate =
            |path: PathBuf| match path.parent().and_then(Path::parent).zip(path.file_name()) {
                Some((parent, name)) if is_archived => parent.join(name),
                _ => path,
            };
        let stream = self
            .streams
            .entry(locate(directory.real_path.join(stream_name)))
            .or_insert_with_key(|key| {
                let (source_index, path) = (pattern.source_index, locate(stream_path.into()));
                StreamFiles {
                    source_index,
                    real_path: key.clone(),
                    path,
                    members: Vec::new(),
                    may_hold_copies: false,
                }
            });
        stream.members.push(Member {
            real_path,
            path,
            rank,
            is_archived,
            inode: entry.inode,
        });
    }

    fn read_directory(&mut self, path: &Path) -> Option<Rc<Directory>> {
        if let Some(directory) = self.directories.get(path) {
            return directory.clone();
        }
        if !self.check_limit(self.directories.len(), path) {
            return None;
        }
        self.add_dependency(path);
        let directory = read_entries(path)
            .map_err(|error| self.report_error(path, error))
            .ok()
            .map(Rc::new);
        self.directories.insert(path.to_owned(), directory.clone());
        directory
    }

    fn add_dependency(&mut self, path: &Path) {
        let stamp = read_dependency(path).ok();
        self.is_reusable &= stamp.is_none_or(|stamp| stamp.is_settled());
        self.dependencies.entry(path.to_owned()).or_insert(stamp);
    }

    fn report_error(&mut self, path: &Path, error: io::Error) {
        let is_absent = matches!(
            error.kind(),
            io::ErrorKind::NotFound | io::ErrorKind::NotADirectory
        ) || error.raw_os_error() == Some(rustix::io::Errno::LOOP.raw_os_error());
        if !is_absent {
            self.is_reusable = false;
            self.problems.push(Problem {
                path: path.to_owned(),
                modified: None,
                error: error.into(),
            });
        }
    }

    /// Whether `count` leaves room for `path`. The first path that is left out becomes a problem.
    fn check_limit(&mut self, count: usize, path: &Path) -> bool {
        if count >= MAX_FILE_COUNT && !std::mem::replace(&mut self.is_over_limit, true) {
            let cause =
                format!("the sources match more than {MAX_FILE_COUNT} files or directories");
            self.problems.push(Problem {
                path: path.into(),
                modified: None,
                error: ReadError::Unreadable(cause),
            });
        }
        count < MAX_FILE_COUNT
    }
}

/// Regular files and directories come before symlinks, so that a file is listed under its own name.
fn read_entries(path: &Path) -> io::Result<Directory> {
    let mut entries = Vec::new();
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        if entries.len() == MAX_ENTRY_COUNT {
            return Err(io::Error::other(format!(
                "the directory has more than {MAX_ENTRY_COUNT} entries"
            )));
        }
        let file_type = match entry.file_type() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            result => result?,
        };
        if file_type.is_file() || file_type.is_dir() || file_type.is_symlink() {
            let base_names = names::list_base_names(&entry.file_name());
            entries.push(Entry {
                base_names,
                name_without_extension: None,
                inode: entry.ino(),
                file_type,
            });
        }
    }
    entries.sort_by(|a, b| {
        (a.file_type.is_symlink(), a.get_name()).cmp(&(b.file_type.is_symlink(), b.get_name()))
    });
    remove_added_extensions(&mut entries);
    Ok(Directory {
        real_path: fs::canonicalize(path)?,
        entries,
    })
}

/// Gives `syslog.1.log` to the stream `syslog` if that file exists and `syslog.log` does not.
fn remove_added_extensions(entries: &mut [Entry]) {
    let live_files = entries
        .iter()
        .filter(|entry| entry.base_names.len() == 1 && !entry.file_type.is_dir());
    let live_names: HashSet<OsString> = live_files
        .map(|entry| entry.get_name().to_owned())
        .collect();
    for entry in entries
        .iter_mut()
        .filter(|entry| !live_names.contains(entry.get_stream_name()))
    {
        let name = names::strip_added_extension(entry.get_name(), entry.get_stream_name())
            .map(OsStr::to_owned);
        entry
            .base_names
            .extend(name.clone().filter(|name| live_names.contains(name)));
        entry.name_without_extension = name;
    }
}
