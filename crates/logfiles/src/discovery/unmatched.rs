//! Finds the rotations of selected logs that no pattern matches: those in subdirectories, and those with a number
//! in their stem. It runs after all patterns, so a source that names such a file keeps it.

use super::claims::Evidence;
use super::closed_directories::ClosedDirectory;
use super::directory::Entry;
use super::numbered_files::{NumberedFile, classify_numbered_files};
use super::walk::{LOST_AND_FOUND, Selector, StreamLocation, VisitedDirectory, Walk};
use super::{Discovery, Member};
use crate::error::ReadError;
use crate::names::{self, NameRank};
use crate::pattern::Component;
use aho_corasick::AhoCorasick;
use foldhash::HashMap;
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Every host has private directories of other programs in it.
const SYSTEM_LOG_DIRECTORY: &str = "/var/log";
/// Enough for `archive/2027/01/08`.
const MAX_ARCHIVE_DEPTH: usize = 4;

impl<'a> Walk<'a> {
    pub fn add_unmatched_rotations(&mut self, previous: &Discovery) {
        let selections = self.selections.clone();
        (self.selections)
            .sort_by(|left, right| left.1.directory.real_path.cmp(&right.1.directory.real_path));
        for (selector, parent) in selections {
            self.add_numbered_stems(selector, &parent, previous);
            self.search_archives(selector, &parent, &parent, 1, previous);
            self.search_olddirs(selector, &parent, previous);
        }
    }

    /// Searches the archive directories in `current`, which are `depth` levels below `parent`.
    fn search_archives(
        &mut self,
        selector: Selector<'a>,
        parent: &VisitedDirectory,
        current: &VisitedDirectory,
        depth: usize,
        previous: &Discovery,
    ) {
        for entry in &current.directory.entries {
            if !entry.is_archive_directory(depth) {
                continue;
            }
            let path = current.path.join(entry.get_name());
            if self.may_enter(selector, &path, false)
                && let Some(child) = self.read_directory(selector, &path)
            {
                self.add_archived_files(selector, parent, &child, true, previous);
                if depth < MAX_ARCHIVE_DEPTH {
                    self.search_archives(selector, parent, &child, depth + 1, previous);
                }
            }
        }
    }

    /// Searches the other subdirectories of `parent`, since logrotate's `olddir` can have any name.
    fn search_olddirs(
        &mut self,
        selector: Selector<'a>,
        parent: &VisitedDirectory,
        previous: &Discovery,
    ) {
        let stems = LazyCell::new(|| compile_stems(selector, parent, previous));
        for entry in &parent.directory.entries {
            let name = entry.get_name();
            if !(entry.file_type.is_dir()
                || (entry.file_type.is_symlink() && names::suggests_archive(name)))
                || entry.is_archive_directory(1)
                || name == LOST_AND_FOUND
                || name.as_encoded_bytes().starts_with(b".")
            {
                continue;
            }
            let (path, real_path) = (
                parent.path.join(name),
                parent.directory.real_path.join(name),
            );
            if self.mounts.table.is_remote(&real_path)
                || (entry.file_type.is_symlink() && !self.may_enter(selector, &path, false))
            {
                continue;
            }
            let is_known = previous.olddirs.contains(real_path.as_os_str());
            let child = match (is_known, &*stems) {
                (true, _) => Ok(self.read_directory(selector, &path)),
                (false, Some(stems)) => self.read_directory_with_stems(selector, &path, stems),
                (false, None) => continue,
            };
            let holds_rotations = match child {
                Ok(Some(child)) => {
                    self.add_archived_files(selector, parent, &child, false, previous)
                }
                Ok(None) => is_known,
                Err(error) => {
                    if names::suggests_archive(name)
                        || (!self.has_tried_directory(&path)
                            && may_be_olddir(selector, parent, &path))
                    {
                        self.report_error(selector, &path, error);
                    } else {
                        let real_path = real_path.clone();
                        (self.closed_directories).push(ClosedDirectory { path, real_path });
                    }
                    false
                }
            };
            self.olddirs
                .extend(holds_rotations.then(|| real_path.into()));
        }
    }

    /// Unless `child` has the name of an archive, it may be another program's directory. Then its files count only
    /// if their live file is or was in `parent` and not in `child`. Returns whether it has found any.
    fn add_archived_files(
        &mut self,
        selector: Selector<'a>,
        parent: &VisitedDirectory,
        child: &VisitedDirectory,
        is_archive: bool,
        previous: &Discovery,
    ) -> bool {
        let was_live_in_parent = |name: &OsStr| {
            previous
                .find_stream(&parent.directory.real_path.join(name))
                .is_some()
        };
        // The logs whose numbered names are rather those of instances: some are live, or the log is archived without a number.
        let instance_stems = LazyCell::new(|| {
            let stems = parent
                .directory
                .entries
                .iter()
                .filter_map(|it| it.numbered_stem.as_ref());
            let live_stems = stems
                .filter(|it| !it.is_rotation)
                .map(|it| &*it.stream_name);
            BTreeSet::from_iter(
                live_stems.chain(child.directory.entries.iter().map(Entry::get_stream_name)),
            )
        });
        let rivals = self.find_rivals(selector, &parent.directory, &child.directory);
        let moved_logs = self.find_moved_logs(selector, parent, child, is_archive, previous);
        let has_live_file =
            |name: &OsStr| child.directory.has_file(name) && !moved_logs.contains_key(name);
        let mut has_rotation = false;
        for entry in &child.directory.entries {
            let moved_name = moved_logs.get(entry.get_stream_name()).copied();
            let stem = entry.numbered_stem.as_ref().filter(|stem| {
                (stem.is_rotation || stem.is_being_archived || is_archive)
                    && selector.selects_stem(stem)
                    && !parent.directory.has_file(entry.get_stream_name())
            });
            let stem_name = stem.map(|stem| stem.stream_name.as_os_str());
            let live_name = stem_name
                .filter(|name| parent.directory.has_file(name) || was_live_in_parent(name))
                .filter(|name| {
                    rivals
                        .list_owners(entry, name)
                        .all(|it| it.groups.is_empty())
                });
            // `*.log` also selects `app-1.log` as a stream of its own.
            let Some(stream_name) = moved_name
                .or(live_name.filter(|name| !instance_stems.contains(name)))
                .or(selector.file.select_stream(&entry.base_names))
                .or(stem_name)
                .filter(|_| !entry.file_type.is_dir())
            else {
                continue;
            };
            let is_live_in_parent =
                parent.directory.has_file(stream_name) || selector.file.is_literal(stream_name);
            let is_rotation = match is_archive {
                _ if moved_name.is_some() => true,
                true => is_live_in_parent || entry.get_name() != stream_name,
                false => {
                    (is_live_in_parent || was_live_in_parent(stream_name))
                        && !has_live_file(stream_name)
                }
            };
            if is_rotation {
                let mut member = child.create_member(selector, entry, stream_name);
                member.rank = member.rank.min(NameRank::Renamed);
                member.is_archived = true;
                member.is_tentative = matches!(selector.file, Component::Any)
                    && names::has_ambiguous_extension(stream_name);
                let location = parent.locate_stream(stream_name);
                let evidence = match is_archive {
                    true if child.directory.has_file(stream_name) => Evidence::Weak,
                    true => Evidence::Strong,
                    false => Evidence::Weak,
                };
                self.add_rotation(selector, location, (child, entry), member, evidence);
                has_rotation = true;
            }
        }
        let is_live = |name: &OsStr| {
            (parent.directory.has_file(name) || selector.file.is_literal(name))
                && (is_archive || !has_live_file(name))
        };
        self.add_numbered_files(selector, parent, child, is_live) || has_rotation
    }

    /// The files in `child` that have a live file's name, no source yet, and an inode that `previous` had in a stream of
    /// `parent`. Maps the name of each to the name of that stream.
    fn find_moved_logs<'b>(
        &self,
        selector: Selector<'a>,
        parent: &VisitedDirectory,
        child: &'b VisitedDirectory,
        is_archive: bool,
        previous: &Discovery,
    ) -> HashMap<&'b OsStr, &'b OsStr> {
        let may_keep_name =
            is_archive || child.path.file_name().is_some_and(names::suggests_archive);
        let find_stream = |entry: &'b Entry| {
            let own_name = entry.get_name();
            let stem_name = (entry.numbered_stem.as_ref())
                .filter(|stem| selector.selects_stem(stem) && !parent.directory.has_file(own_name))
                .map(|stem| stem.stream_name.as_os_str())
                .filter(|name| !child.directory.has_file(name));
            let kept_name = (may_keep_name && selector.file.matches(own_name)).then_some(own_name);
            let name = kept_name.into_iter().chain(stem_name).find(|name| {
                let member = child.create_member(selector, entry, name);
                !self.claimed_files.contains(&member.real_path)
                    && previous.has_member(&parent.directory.real_path.join(name), &member)
            })?;
            Some((own_name, name))
        };
        (child.directory.entries.iter())
            .filter(|entry| entry.file_type.is_file() && entry.base_names.len() == 1)
            .filter_map(find_stream)
            .collect()
    }

    /// Adds the files of `visited` that their names or `previous` show to be rotations, and then the other numbered ones.
    fn add_numbered_stems(
        &mut self,
        selector: Selector<'a>,
        visited: &VisitedDirectory,
        previous: &Discovery,
    ) {
        for entry in &visited.directory.entries {
            let Some(stem) = entry
                .numbered_stem
                .as_ref()
                .filter(|stem| selector.selects_stem(stem))
            else {
                continue;
            };
            let member = visited.create_member(selector, entry, &stem.stream_name);
            let location = visited.locate_stream(&stem.stream_name);
            let is_claimed = self.claimed_files.contains(&member.real_path);
            // Only a source that does not select the live file beside it makes such a file a stream of its own.
            if stem.is_rotation
                && visited.directory.has_file(&stem.stream_name)
                && entry.base_names.len() == 1
                && self.streams.contains_key(&member.real_path)
            {
                continue;
            }
            if stem.is_rotation
                || stem.is_being_archived
                || (!is_claimed && previous.has_member(&location.real_path, &member))
            {
                self.add_rotation(selector, location, (visited, entry), member, Evidence::Weak);
            }
        }
        self.add_numbered_files(selector, visited, visited, |_| true);
    }

    /// Judges the unclaimed files of `visited` that add a number to the name of a log in `parent` which passes `is_live`.
    /// Returns whether one is a rotation.
    fn add_numbered_files(
        &mut self,
        selector: Selector<'a>,
        parent: &VisitedDirectory,
        visited: &VisitedDirectory,
        is_live: impl Fn(&OsStr) -> bool,
    ) -> bool {
        let mut entries_by_stem: BTreeMap<&OsStr, Vec<&Entry>> = BTreeMap::new();
        for entry in &visited.directory.entries {
            if let Some(stem) = &entry.numbered_stem
                && selector.selects_stem(stem)
                && is_live(&stem.stream_name)
                && (self.locate_file(selector, visited, entry))
                    .is_some_and(|it| !self.claimed_files.contains(&it.real_path))
            {
                (entries_by_stem.entry(&stem.stream_name).or_default()).push(entry);
            }
        }
        let is_archived = parent.directory.real_path != visited.directory.real_path;
        let mut has_rotation = false;
        for (name, entries) in entries_by_stem {
            for (entry, verdict) in classify_numbered_files((parent, name), visited, entries) {
                let mut member = visited.create_member(selector, entry, name);
                match verdict {
                    NumberedFile::Rotation => {
                        member.is_archived = is_archived;
                        self.add_rotation(
                            selector,
                            parent.locate_stream(name),
                            (visited, entry),
                            member,
                            Evidence::Weak,
                        );
                        has_rotation = true;
                    }
                    NumberedFile::Ambiguous
                        if !self.previous.instance_paths.contains(&member.real_path) =>
                    {
                        // A write, which changes no directory, would show that it is an instance's.
                        self.is_reusable = false;
                        let error = ReadError::Ambiguous(format!(
                            "it may be a rotation of {} or the log of a stopped instance, and is not read; add it to `paths` to read it",
                            name.display()
                        ));
                        self.add_unread_file(selector, (member.real_path, member.path), error);
                    }
                    NumberedFile::Instance | NumberedFile::Ambiguous => {
                        self.instance_paths.insert(member.real_path);
                        if !is_archived {
                            let cause =
                                "it is the log of another instance; add it to `paths` to read it";
                            self.add_skipped_file(selector, member.path, cause);
                        }
                    }
                }
            }
        }
        has_rotation
    }

    fn add_rotation(
        &mut self,
        selector: Selector<'a>,
        location: StreamLocation,
        (visited, entry): (&VisitedDirectory, &Entry),
        mut member: Member,
        evidence: Evidence,
    ) {
        let Some(file) = self.locate_file(selector, visited, entry) else {
            return;
        };
        if entry.file_type.is_symlink() {
            // The target is not in the stream's directory.
            (member.real_path, member.inode, member.is_archived) =
                (file.real_path, file.inode, true);
        }
        if !self.check_link_owners(selector, &file.link_owners, &mut member) {
            return;
        }
        (self.claims).add_rotation(&member.real_path, selector, &location.real_path, evidence);
        self.add_member(selector, location, member);
    }
}

/// The files that `selector` selects in `parent`, each with the name of its stream.
fn list_selected_files<'a>(
    selector: Selector<'a>,
    parent: &'a VisitedDirectory,
) -> impl Iterator<Item = (&'a Entry, &'a OsStr)> {
    let files = (parent.directory.entries.iter()).filter(|entry| !entry.file_type.is_dir());
    files.filter_map(move |entry| Some((entry, selector.file.select_stream(&entry.base_names)?)))
}

/// Matches the name of each rotation of a log that `selector` selects in `parent`, or that `previous` had there.
/// `None` without such a log.
fn compile_stems(
    selector: Selector<'_>,
    parent: &VisitedDirectory,
    previous: &Discovery,
) -> Option<RotationFilter> {
    let mut stream_names =
        BTreeSet::from_iter(list_selected_files(selector, parent).map(|it| it.1));
    if let Component::Literal(name) = selector.file {
        stream_names.insert(name);
    } else {
        let directory = &*parent.directory.real_path;
        let start = (previous.streams).partition_point(|stream| stream.real_path < directory);
        let streams = (previous.streams[start..].iter())
            .take_while(|stream| stream.real_path.starts_with(directory))
            .filter(|stream| stream.real_path.parent() == Some(directory));
        stream_names.extend(streams.filter_map(|stream| {
            let name = stream.real_path.file_name()?;
            let mut names = stream.members.iter().map(Member::get_name).chain([name]);
            names
                .any(|name| selector.file.matches(name))
                .then_some(name)
        }));
    }
    let compile_parts = |get_part: fn(&Path) -> Option<&OsStr>| {
        let parts = stream_names
            .iter()
            .map(|name| get_part(Path::new(name)).unwrap_or_default());
        AhoCorasick::new(BTreeSet::from_iter(parts.map(OsStr::as_encoded_bytes))).ok()
    };
    stream_names.first()?;
    Some(RotationFilter {
        stems: compile_parts(Path::file_stem)?,
        extensions: compile_parts(Path::extension)?,
        stream_names: stream_names.iter().map(|&name| name.to_owned()).collect(),
    })
}

/// Recognises the names of the rotations of some streams. Only a name with a stem and an extension of theirs is parsed.
pub(super) struct RotationFilter {
    stems: AhoCorasick,
    extensions: AhoCorasick,
    stream_names: BTreeSet<OsString>,
}

impl RotationFilter {
    pub fn may_be_rotation(&self, name: &OsStr) -> bool {
        let is_stream = |name: &OsString| {
            self.stream_names.contains(name)
                || names::StemNumber::parse(name)
                    .is_some_and(|it| self.stream_names.contains(&it.0))
        };
        self.stems.is_match(name.as_encoded_bytes())
            && self.extensions.is_match(name.as_encoded_bytes())
            && names::list_base_names(name).iter().any(is_stream)
    }
}

/// Whether the unreadable directory at `path` is a likely place for the rotations of the logs in `parent`: none of
/// them is rotated in place, and neither its location nor its owner makes it another program's.
fn may_be_olddir(selector: Selector<'_>, parent: &VisitedDirectory, path: &Path) -> bool {
    let read_owner = |path: &Path| Some(path.symlink_metadata().ok()?.uid());
    let owner = read_owner(path);
    let list_files = || list_selected_files(selector, parent);
    let has_owner =
        |(entry, _): (&Entry, _)| read_owner(&parent.path.join(entry.get_name())) == owner;
    parent.directory.real_path != Path::new(SYSTEM_LOG_DIRECTORY)
        && list_files().all(|(entry, stream_name)| entry.get_name() == stream_name)
        && (owner == Some(0)
            || owner == read_owner(&parent.directory.real_path)
            || list_files().any(has_owner))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mounts::{MountGuard, Mounts};
    use crate::pattern::Pattern;
    use crate::{CatalogConfig, SourcePaths};

    #[test]
    fn each_pattern_compiles_only_the_stems_that_it_selects() {
        let root = tempfile::tempdir().unwrap();
        for name in ["a.log", "b.log", "c.log"] {
            std::fs::write(root.path().join(name), "").unwrap();
        }
        let globs =
            ["a.log", "b*.log", "*.log"].map(|glob| format!("{}/{glob}", root.path().display()));
        let config = CatalogConfig {
            sources: vec![crate::CatalogSource::new(
                SourcePaths::Globs(globs.into()),
                None,
            )],
            ..CatalogConfig::default()
        };
        let guard = MountGuard::new(&Mounts::open().into(), false);
        let patterns = Pattern::parse_sources(&config).unwrap();
        let previous = Discovery::new(&patterns, &guard, &Discovery::default());
        let mut walk = Walk::new(&guard, &previous);
        patterns
            .iter()
            .for_each(|pattern| walk.visit_pattern(pattern));
        let stem_counts = walk.selections.iter().map(|(selector, parent)| {
            compile_stems(*selector, parent, &previous)
                .unwrap()
                .stream_names
                .len()
        });
        assert_eq!(Vec::from_iter(stem_counts), [1, 1, 3]);
    }

    #[test]
    fn directory_whose_names_only_contain_the_stem_is_not_read() {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir(root.path().join("out")).unwrap();
        for name in ["export.log", "out/export_1.csv", "out/export_errors.log"] {
            std::fs::write(root.path().join(name), "").unwrap();
        }
        let paths = SourcePaths::Globs(vec![format!("{}/export.log", root.path().display())]);
        let config = CatalogConfig {
            sources: vec![crate::CatalogSource::new(paths, None)],
            ..CatalogConfig::default()
        };
        let guard = MountGuard::new(&Mounts::open().into(), false);
        let patterns = Pattern::parse_sources(&config).unwrap();
        let discovery = Discovery::new(&patterns, &guard, &Discovery::default());
        assert!(
            !discovery
                .parsed_names
                .contains_key(OsStr::new("export_1.csv"))
        );
    }
}
