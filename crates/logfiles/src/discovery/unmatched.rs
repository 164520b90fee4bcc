//! Finds the rotations of selected logs that no pattern matches: those in subdirectories, and those with a number
//! in their stem. It runs after all patterns, so a source that names such a file keeps it.

use super::claims::Evidence;
use super::walk::{Selector, StreamLocation, VisitedDirectory, Walk};
use super::{Discovery, Member};
use crate::names::{self, NameRank};
use crate::pattern::Component;

/// A directory with more subdirectories is searched only in those whose names suggest an archive.
const MAX_SEARCHED_SUBDIRECTORY_COUNT: usize = 64;
/// Enough for `archive/2027/01/08`.
const MAX_ARCHIVE_DEPTH: usize = 4;

impl<'a> Walk<'a> {
    pub fn add_unmatched_rotations(&mut self, previous: &Discovery) {
        for (selector, parent) in std::mem::take(&mut self.selections) {
            self.add_numbered_stems(selector, &parent, previous);
            self.search_subdirectories(selector, &parent, &parent, 1);
        }
    }

    /// Searches the subdirectories of `current`, which are `depth` levels below `parent`.
    fn search_subdirectories(
        &mut self,
        selector: Selector<'a>,
        parent: &VisitedDirectory,
        current: &VisitedDirectory,
        depth: usize,
    ) {
        let entries = &current.directory.entries;
        let subdirectory_count = entries
            .iter()
            .filter(|entry| entry.file_type.is_dir())
            .count();
        for entry in entries.iter().filter(|entry| !entry.file_type.is_file()) {
            let name = entry.get_name();
            let is_archive =
                names::is_archive_directory(name) || names::is_date_directory(name, depth > 1);
            // logrotate's `olddir` can have any name.
            let may_be_olddir = depth == 1
                && entry.file_type.is_dir()
                && subdirectory_count <= MAX_SEARCHED_SUBDIRECTORY_COUNT
                && !name.as_encoded_bytes().starts_with(b".")
                && !self
                    .mounts
                    .table
                    .is_remote(&current.directory.real_path.join(name));
            let path = current.path.join(name);
            if !(is_archive || may_be_olddir) || !self.may_enter(selector, &path) {
                continue;
            }
            let Some(child) = self.read_directory(selector, &path, is_archive) else {
                continue;
            };
            self.add_archived_files(selector, parent, &child, is_archive);
            if is_archive && depth < MAX_ARCHIVE_DEPTH {
                self.search_subdirectories(selector, parent, &child, depth + 1);
            }
        }
    }

    /// Unless `child` has the name of an archive, it may be another program's directory. Then its files count only
    /// if their live file is in `parent` and not in `child`.
    fn add_archived_files(
        &mut self,
        selector: Selector<'a>,
        parent: &VisitedDirectory,
        child: &VisitedDirectory,
        is_archive: bool,
    ) {
        for entry in &child.directory.entries {
            let stem = entry.numbered_stem.as_ref().filter(|stem| {
                (stem.is_rotation || stem.is_being_archived || is_archive)
                    && selector.selects_stem(stem)
                    && !parent.directory.has_file(entry.get_stream_name())
            });
            let Some(stream_name) = selector
                .file
                .select_stream(&entry.base_names)
                .or(stem.map(|stem| stem.stream_name.as_os_str()))
                .filter(|_| entry.file_type.is_file())
            else {
                continue;
            };
            let is_live_in_parent =
                parent.directory.has_file(stream_name) || selector.file.is_literal(stream_name);
            let is_rotation = match is_archive {
                true => is_live_in_parent || entry.get_name() != stream_name,
                false => is_live_in_parent && !child.directory.has_file(stream_name),
            };
            if is_rotation {
                let mut member = child.create_member(entry, stream_name);
                member.rank = member.rank.min(NameRank::Renamed);
                member.is_archived = true;
                member.is_tentative = matches!(selector.file, Component::Any)
                    && names::has_ambiguous_extension(stream_name);
                let location = parent.locate_stream(selector, stream_name);
                let evidence = match is_archive {
                    true if child.directory.has_file(stream_name) => Evidence::Weak,
                    true => Evidence::Strong,
                    false => Evidence::Weak,
                };
                self.add_rotation(selector, location, member, evidence);
            }
        }
    }

    /// A file that may be a rotation or the log of another instance is reported as skipped.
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
            let member = visited.create_member(entry, &stem.stream_name);
            let location = visited.locate_stream(selector, &stem.stream_name);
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
                self.add_rotation(selector, location, member, Evidence::Weak);
            } else if !is_claimed {
                let cause = "its name is that of a rotation or of another instance; add it to `paths` to read it";
                self.add_skipped_file(selector, member.path, cause);
            }
        }
    }

    fn add_rotation(
        &mut self,
        selector: Selector<'a>,
        location: StreamLocation,
        member: Member,
        evidence: Evidence,
    ) {
        (self.claims).add_rotation(
            &member.real_path,
            selector.groups,
            &location.real_path,
            evidence,
        );
        self.add_member(selector, location, member);
    }
}
