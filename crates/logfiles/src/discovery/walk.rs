//! Visits the directories that the patterns name, and adds the files that they match.

use super::claims::Claims;
use super::closed_directories::ClosedDirectory;
use super::counted_files::find_counted_files;
use super::dangling_links::DanglingLink;
use super::directory::{Directory, Entry, NameParser, NumberedStem, ParsedNames, open_directory};
use super::failures::Failures;
use super::linked_files::{DeniedFile, Location};
use super::unmatched::RotationFilter;
use super::{Discovery, MAX_FILE_COUNT, Member, StreamFiles, read_dependency};
use crate::access::{Access, GroupSet};
use crate::binary::JournalScope;
use crate::error::{Problem, ReadError, SkippedFile};
use crate::links::LinkOwners;
use crate::mounts::MountGuard;
use crate::names::{self, NameRank};
use crate::pattern::{Component, Pattern};
use crate::stamp::Stamp;
use foldhash::{HashMap, HashSet};
use rustix::fs::DirEntry;
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::{fs, io};

/// The file system's own directory at the root of a volume, which only root may read.
pub(super) const LOST_AND_FOUND: &str = "lost+found";
/// The most entries in one directory, whether or not they match.
const MAX_ENTRY_COUNT: usize = 200_000;

/// What is left of a pattern.
#[derive(Clone, Copy)]
pub(super) struct Selector<'a> {
    pub source_index: usize,
    /// The source's named access group, if it has one.
    pub groups: &'a GroupSet,
    directories: &'a [Component],
    pub file: &'a Component,
    /// The pattern has no wildcard in its last two components.
    pub names_stream: bool,
    pub excluded_directory: Option<&'a Path>,
    journal_scope: &'a JournalScope,
    /// Of the symlinks that have led to a link's target, whose directories are visited by their real paths.
    link_owners: Option<&'a LinkOwners>,
}

/// A stream that a symlink leads to, whose rotations may have names that no pattern matches.
pub(super) struct LinkTarget<'a> {
    pub selector: Selector<'a>,
    pub stream_name: Component,
    pub directory: VisitedDirectory,
}

impl LinkTarget<'_> {
    pub fn get_selector(&self) -> Selector<'_> {
        Selector {
            file: &self.stream_name,
            link_owners: Some(&self.directory.link_owners),
            ..self.selector
        }
    }
}

/// A directory, with the path that a source gives it.
#[derive(Clone)]
pub(super) struct VisitedDirectory {
    pub path: PathBuf,
    pub directory: Rc<Directory>,
    pub link_owners: LinkOwners,
}

/// The stream that a file is added to.
pub(super) struct StreamLocation {
    pub real_path: PathBuf,
    pub path: PathBuf,
}

impl VisitedDirectory {
    pub fn locate_stream(&self, name: &OsStr) -> StreamLocation {
        StreamLocation {
            real_path: self.directory.real_path.join(name),
            path: self.path.join(name),
        }
    }

    pub fn create_member(
        &self,
        selector: Selector<'_>,
        entry: &Entry,
        stream_name: &OsStr,
    ) -> Member {
        Member {
            source_index: selector.source_index,
            real_path: self.directory.real_path.join(entry.get_name()),
            path: self.path.join(entry.get_name()),
            rank: NameRank::new(entry.get_name(), stream_name),
            is_archived: false,
            is_tentative: false,
            binary_format: selector
                .journal_scope
                .find_format(&self.path, entry.get_name()),
            inode: entry.inode,
            checked_id: None,
            groups: Default::default(),
            parent_stream: None,
        }
    }
}

pub(super) struct Walk<'a> {
    pub mounts: &'a MountGuard,
    pub previous: &'a Discovery,
    pub name_parser: NameParser<'a>,
    pub streams: BTreeMap<PathBuf, StreamFiles>,
    pub claims: Claims,
    pub failures: Failures,
    /// The logs that `*` leaves out because their names show an unsupported format, and the files that may be
    /// rotations, by real path.
    unsupported_files: BTreeMap<PathBuf, Problem>,
    skipped: BTreeMap<PathBuf, SkippedFile>,
    pub dependencies: HashMap<PathBuf, Option<Stamp>>,
    pub is_reusable: bool,
    /// Each directory in which a pattern has selected files.
    pub selections: Vec<(Selector<'a>, VisitedDirectory)>,
    pub link_targets: Vec<LinkTarget<'a>>,
    /// The real paths of the members.
    pub claimed_files: HashSet<PathBuf>,
    /// The directories whose names were searched for rotations.
    searched_directories: HashSet<PathBuf>,
    /// The real paths of the subdirectories that hold rotations, or held some when they were last readable.
    pub olddirs: BTreeSet<OsString>,
    pub closed_directories: Vec<ClosedDirectory>,
    pub instance_paths: BTreeSet<PathBuf>,
    /// By the path that a source gives a directory. Each is resolved once.
    pub locations: HashMap<PathBuf, Rc<Location>>,
    pub dangling_links: Vec<DanglingLink<'a>>,
    pub denied_files: Vec<DeniedFile<'a>>,
    directories: HashMap<PathBuf, Option<(Rc<Directory>, LinkOwners)>>,
    /// Real directories with the number of components left and whether the file component is `*`, which ends
    /// symlink loops. Each has the link owners of its visits, since fewer owners may lead to more files.
    visited: HashMap<(PathBuf, usize, bool), Vec<LinkOwners>>,
}

impl<'a> Walk<'a> {
    pub fn new(mounts: &'a MountGuard, previous: &'a Discovery) -> Walk<'a> {
        Walk {
            mounts,
            previous,
            name_parser: NameParser {
                previous: &previous.parsed_names,
                current: ParsedNames::default(),
            },
            streams: BTreeMap::new(),
            claims: Claims::default(),
            failures: Failures::default(),
            unsupported_files: BTreeMap::new(),
            skipped: BTreeMap::new(),
            dependencies: HashMap::default(),
            is_reusable: true,
            selections: Vec::new(),
            link_targets: Vec::new(),
            claimed_files: HashSet::default(),
            searched_directories: HashSet::default(),
            olddirs: BTreeSet::new(),
            closed_directories: Vec::new(),
            instance_paths: BTreeSet::new(),
            locations: HashMap::default(),
            dangling_links: Vec::new(),
            directories: HashMap::default(),
            denied_files: Vec::new(),
            visited: HashMap::default(),
        }
    }

    pub fn visit_pattern(&mut self, pattern: &'a Pattern) {
        self.visited.clear();
        let selector = Selector {
            source_index: pattern.source_index,
            directories: &pattern.directories,
            link_owners: None,
            file: &pattern.file,
            groups: &pattern.groups,
            excluded_directory: pattern.excluded_directory.as_deref(),
            journal_scope: &pattern.journal_scope,
            names_stream: matches!(
                (pattern.directories.last(), &pattern.file),
                (None | Some(Component::Literal(_)), Component::Literal(_))
            ),
        };
        if self.is_reachable(selector, &pattern.root) {
            self.add_root(selector, &pattern.root);
            self.visit_directory(selector, &pattern.root);
        }
    }

    fn visit_directory(&mut self, selector: Selector<'a>, path: &Path) {
        let with_directories = |directories| Selector {
            directories,
            ..selector
        };
        if let [Component::Literal(name), rest @ ..] = selector.directories {
            return self.visit_child(with_directories(rest), &path.join(name), true);
        }
        let Some(visited) = self.read_directory(selector, path) else {
            return;
        };
        let directory = &visited.directory;
        let is_any = matches!(selector.file, Component::Any);
        let key = (
            directory.real_path.clone(),
            selector.directories.len(),
            is_any,
        );
        let earlier_owners = self.visited.entry(key).or_default();
        if (earlier_owners.iter()).any(|it| it.is_subset(&visited.link_owners)) {
            return;
        }
        earlier_owners.push(visited.link_owners.clone());
        let [component, rest @ ..] = selector.directories else {
            return self.select_files(selector, visited);
        };
        let is_recursive = matches!(component, Component::Recursive);
        if is_recursive {
            self.visit_directory(with_directories(rest), path);
        }
        for entry in &directory.entries {
            if entry.file_type.is_file()
                || entry.get_name() == LOST_AND_FOUND
                || !component.matches(entry.get_name())
            {
                continue;
            }
            let child_path = path.join(entry.get_name());
            if !is_recursive {
                self.visit_child(with_directories(rest), &child_path, false);
            } else if !self.is_outside_walk(selector, directory, entry) {
                self.visit_child(selector, &child_path, false);
            }
        }
    }

    /// Whether `**` must not enter `entry`, a symlink to an ancestor.
    fn is_outside_walk(
        &mut self,
        selector: Selector<'a>,
        directory: &Directory,
        entry: &Entry,
    ) -> bool {
        let path = directory.real_path.join(entry.get_name());
        let is_ancestor = |target: PathBuf| directory.real_path.starts_with(target);
        entry.file_type.is_symlink()
            && self.is_reachable(selector, &path)
            && fs::canonicalize(path).is_ok_and(is_ancestor)
    }

    /// With `is_named`, the pattern spells out the last component of `path`.
    fn visit_child(&mut self, selector: Selector<'a>, path: &Path, is_named: bool) {
        if self.may_enter(selector, path, is_named) {
            self.visit_directory(selector, path);
        }
    }

    /// False if `path` leads through a mount that does not respond, which the guard then reports.
    pub fn is_reachable(&mut self, selector: Selector<'a>, path: &Path) -> bool {
        let Some(mount_point) = self.mounts.find_unresponsive_mount(path) else {
            return true;
        };
        self.is_reusable = false;
        self.failures.add_mount(selector, mount_point, path);
        false
    }

    fn select_files(&mut self, selector: Selector<'a>, visited: VisitedDirectory) {
        let is_any = matches!(selector.file, Component::Any);
        let (directory, previous) = (visited.directory.clone(), self.previous);
        let counted_files = LazyCell::new(|| find_counted_files(&directory, previous));
        for entry in &visited.directory.entries {
            let name = entry.get_name();
            let named_stream = entry
                .name_without_extension
                .as_deref()
                .filter(|name| selector.file.is_literal(name));
            let is_journal = || (selector.journal_scope.find_format(&visited.path, name)).is_some();
            let stream_name = (named_stream
                .or_else(|| selector.file.select_stream(&entry.base_names)))
            .or_else(|| (is_any && is_journal()).then(|| entry.get_stream_name()));
            let path = || visited.path.join(name);
            let is_matched = || !is_any && selector.file.matches(name);
            match stream_name {
                _ if entry.file_type.is_dir() => {
                    if is_matched() {
                        self.visit_child(selector.select_every_log(), &path(), false);
                    }
                }
                Some(stream_name) if entry.file_type.is_file() => {
                    let stem = entry.numbered_stem.as_ref().filter(|stem| {
                        selector.selects_stem(stem)
                            && ((stem.is_rotation && directory.has_file(&stem.stream_name))
                                || (stem.counter.is_some() && counted_files.contains(name)))
                    });
                    let stream_name = stem.map_or(stream_name, |stem| &stem.stream_name);
                    let mut member = visited.create_member(selector, entry, stream_name);
                    (self.claims).add_match(
                        &member.real_path,
                        selector.groups,
                        selector.names_stream,
                    );
                    if self.check_link_owners(selector, &visited.link_owners, &mut member) {
                        self.add_matched_file(selector, member, visited.locate_stream(stream_name));
                    }
                }
                Some(_) if !self.is_reachable(selector, &path()) => {}
                Some(_) if is_matched() && path().is_dir() => {
                    self.visit_child(selector.select_every_log(), &path(), false)
                }
                Some(stream_name) => {
                    self.follow_link(selector, &visited, name, stream_name);
                }
                None => {
                    if let Some(cause) = names::describe_unreadable_log(name).filter(|_| is_any) {
                        let real_path = visited.directory.real_path.join(name);
                        let error = ReadError::Unreadable(cause.to_owned());
                        self.add_unread_file(selector, (real_path, path()), error);
                    }
                }
            }
        }
        self.selections.push((selector, visited));
    }

    pub fn add_matched_file(
        &mut self,
        selector: Selector<'a>,
        mut member: Member,
        mut stream: StreamLocation,
    ) {
        let stream_name = stream.real_path.file_name().unwrap_or_default();
        member.is_tentative = matches!(selector.file, Component::Any)
            && !matches!(member.rank, NameRank::Numbered(_))
            && names::has_ambiguous_extension(stream_name);
        let directory_name = member.real_path.parent().and_then(Path::file_name);
        member.is_archived = member.rank != NameRank::Live
            && directory_name.is_some_and(names::is_archive_directory)
            && crate::service::find_pod_name(&stream.path).is_none();
        if member.is_archived {
            move_to_parent(&mut stream.real_path);
            move_to_parent(&mut stream.path);
        }
        self.add_member(selector, stream, member);
    }

    /// Does nothing if another stream has the file.
    pub fn add_member(&mut self, selector: Selector<'a>, location: StreamLocation, member: Member) {
        if self.claimed_files.contains(&member.real_path) {
            return self.confirm_member(location, member);
        }
        if !self.check_limit(selector, self.claimed_files.len(), &member.path) {
            return;
        }
        self.claimed_files.insert(member.real_path.clone());
        let stream = self
            .streams
            .entry(location.real_path)
            .or_insert_with_key(|real_path| StreamFiles {
                source_index: member.source_index,
                real_path: real_path.clone(),
                path: location.path,
                members: Vec::new(),
            });
        stream.members.push(member);
    }

    /// Gives a stream that only `*` has selected so far to the source that names `member`.
    fn confirm_member(&mut self, location: StreamLocation, member: Member) {
        if !member.is_tentative
            && !matches!(member.rank, NameRank::Numbered(_))
            && names::has_ambiguous_extension(location.real_path.as_os_str())
            && let Some(stream) = self.streams.get_mut(&location.real_path)
            && stream.members.iter().any(|member| member.is_tentative)
        {
            for other in &mut stream.members {
                other.source_index = member.source_index;
                other.is_tentative = false;
            }
        }
    }

    /// A directory that cannot be read is a problem.
    pub fn read_directory(
        &mut self,
        selector: Selector<'a>,
        path: &Path,
    ) -> Option<VisitedDirectory> {
        if !self.directories.contains_key(path) {
            if !self.check_limit(selector, self.directories.len(), path) {
                return None;
            }
            self.add_dependency(path);
            let directory = self.locate_directory(path).and_then(|location| {
                let (real_path, parser) = (&location.real_path, &mut self.name_parser);
                let checked_id = location.link_owners.check_access(real_path)?;
                let directory = Directory::read(real_path, checked_id, MAX_ENTRY_COUNT, parser)?;
                Ok((Rc::new(directory), location.link_owners.clone()))
            });
            let directory = directory.map_err(|error| self.report_error(selector, path, error));
            self.directories.insert(path.to_owned(), directory.ok());
        }
        self.failures.add_selector(selector, path);
        let (directory, link_owners) = self.directories[path].clone()?;
        (selector.excluded_directory != Some(&directory.real_path)).then(|| VisitedDirectory {
            path: path.to_owned(),
            directory,
            link_owners: link_owners.join(selector.link_owners.unwrap_or(&LinkOwners::default())),
        })
    }

    /// Reads a directory only if one of its names passes `filter`, which costs less than parsing them all. An error means
    /// that the agent may not read it.
    pub fn read_directory_with_stems(
        &mut self,
        selector: Selector<'a>,
        path: &Path,
        filter: &RotationFilter,
    ) -> io::Result<Option<VisitedDirectory>> {
        if !matches!(self.directories.get(path), Some(Some(_))) {
            if self.searched_directories.len() >= MAX_ENTRY_COUNT {
                self.failures.add_excess(selector, path, MAX_ENTRY_COUNT);
                return Ok(None);
            }
            self.searched_directories.insert(path.to_owned());
            self.add_dependency(path);
            let may_match = |entry: rustix::io::Result<DirEntry>| {
                entry.map_or(true, |entry| {
                    filter.may_be_rotation(OsStr::from_bytes(entry.file_name().to_bytes()))
                })
            };
            let entries =
                (self.locate_directory(path)).and_then(|it| open_directory(&it.real_path));
            match entries.map(|mut entries| entries.any(may_match)) {
                Ok(false) => return Ok(None),
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Err(error),
                _ => {}
            }
        }
        Ok(self.read_directory(selector, path))
    }

    /// Whether a pattern has tried to list `path`.
    pub fn has_tried_directory(&self, path: &Path) -> bool {
        self.directories.contains_key(path)
    }

    pub fn add_dependency(&mut self, path: &Path) {
        let stamp = read_dependency(path).ok();
        self.is_reusable &= stamp.is_none_or(|stamp| stamp.is_settled());
        self.dependencies.entry(path.to_owned()).or_insert(stamp);
    }

    pub fn report_error(&mut self, selector: Selector<'a>, path: &Path, error: io::Error) {
        let is_absent = matches!(
            error.kind(),
            io::ErrorKind::NotFound | io::ErrorKind::NotADirectory
        ) || error.raw_os_error() == Some(rustix::io::Errno::LOOP.raw_os_error());
        if !is_absent {
            self.is_reusable = false;
            self.failures.add_error(selector, path, error.into());
        }
    }

    /// Whether `count` leaves room for `path`. The first path that is left out becomes a problem.
    fn check_limit(&mut self, selector: Selector<'a>, count: usize, path: &Path) -> bool {
        if count >= MAX_FILE_COUNT {
            self.failures.add_excess(selector, path, MAX_FILE_COUNT);
        }
        count < MAX_FILE_COUNT
    }

    /// Makes the file at `real_path` a problem, unless a pattern selects it.
    pub fn add_unread_file(
        &mut self,
        selector: Selector<'a>,
        (real_path, path): (PathBuf, PathBuf),
        error: ReadError,
    ) {
        let file = self.unsupported_files.entry(real_path).or_insert(Problem {
            path,
            modified: None,
            error,
            access: Access::default(),
        });
        file.access.add_source(selector.groups);
    }

    pub fn add_skipped_file(&mut self, selector: Selector<'a>, path: PathBuf, cause: &'static str) {
        let file = self
            .skipped
            .entry(path)
            .or_insert_with_key(|path| SkippedFile {
                path: path.clone(),
                cause,
                access: Access::default(),
            });
        file.access.add_source(selector.groups);
    }

    /// Those that no other pattern has selected.
    pub fn list_unsupported_files(&self) -> Vec<Problem> {
        let files = self.unsupported_files.iter();
        let unclaimed = files.filter(|(real_path, _)| !self.claimed_files.contains(*real_path));
        let create_problem = |(_, file): (_, &Problem)| Problem {
            access: Access::new(file.access.get_required_groups().clone()),
            ..file.clone()
        };
        unclaimed.map(create_problem).collect()
    }

    /// Those that no other pattern has selected.
    pub fn list_skipped_files(&self) -> Vec<SkippedFile> {
        let is_unclaimed = |file: &&SkippedFile| !self.claimed_files.contains(&file.path);
        self.skipped
            .values()
            .filter(is_unclaimed)
            .cloned()
            .collect()
    }
}

impl<'a> Selector<'a> {
    /// Whether this selects every log at any depth.
    pub fn is_exhaustive(self) -> bool {
        matches!(
            (self.directories, self.file),
            ([Component::Recursive], Component::Any)
        )
    }

    pub fn selects_stem(self, stem: &NumberedStem) -> bool {
        let base_names = std::slice::from_ref(&stem.stream_name);
        self.file.select_stream(base_names).is_some()
    }

    /// The selector for a directory that the file component has matched.
    fn select_every_log(self) -> Selector<'a> {
        static RECURSIVE: [Component; 1] = [Component::Recursive];
        static ANY: Component = Component::Any;
        Selector {
            directories: &RECURSIVE,
            file: &ANY,
            names_stream: false,
            ..self
        }
    }
}

/// Turns `a/b/name` into `a/name`.
fn move_to_parent(path: &mut PathBuf) {
    let grandparent = path.parent().and_then(Path::parent);
    if let Some((directory, name)) = grandparent.zip(path.file_name()) {
        *path = directory.join(name);
    }
}
