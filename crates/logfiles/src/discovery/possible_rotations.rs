//! Adds a source's access group to the files in subdirectories that may be its rotations, whether or not it reads them,
//! so that no other source opens them to users who lack the group.

use super::Discovery;
use super::claims::Evidence;
use super::directory::{Directory, Entry};
use super::walk::{Selector, Walk};
use crate::names;
use std::ffi::OsStr;

impl<'a> Walk<'a> {
    /// Covers the subdirectories without an archive's name that any source has read.
    pub(super) fn claim_possible_olddirs(&mut self, previous: &Discovery) {
        let mut selections = self.selections.clone();
        selections.retain(|(selector, _)| !selector.groups.is_empty());
        if selections.is_empty() {
            return;
        }
        let directories = self.index_directories();
        for (selector, parent) in selections {
            let parent = &parent.directory;
            for entry in parent.entries.iter().filter(|it| it.file_type.is_dir()) {
                if !entry.is_archive_directory(1)
                    && let Some(child) = directories.get(&parent.real_path.join(entry.get_name()))
                {
                    self.claim_possible_rotations(selector, parent, child, false, previous);
                }
            }
        }
    }

    /// Unless `child` `is_archive`, a claim needs two of three signs: the log is in `parent`, the file has a rotation's
    /// name and no live file beside it, and the name of `child` suggests an archive.
    pub(super) fn claim_possible_rotations(
        &mut self,
        selector: Selector<'a>,
        parent: &Directory,
        child: &Directory,
        is_archive: bool,
        previous: &Discovery,
    ) {
        if selector.groups.is_empty() {
            return;
        }
        let suggests_archive = (child.real_path.file_name()).is_some_and(names::is_likely_olddir);
        let rivals = self.find_rivals(selector, parent, child);
        for entry in child.entries.iter().filter(|it| it.file_type.is_file()) {
            let stem = (entry.numbered_stem.as_ref()).filter(|stem| {
                selector.selects_stem(stem) && !parent.has_file(entry.get_stream_name())
            });
            let stem_name = stem.map(|stem| stem.stream_name.as_os_str());
            for name in
                (stem_name.into_iter()).chain(selector.file.select_stream(&entry.base_names))
            {
                let stream_path = parent.real_path.join(name);
                let is_in_parent = selector.file.is_literal(name)
                    || parent.has_file(name)
                    || self.streams.contains_key(&stream_path)
                    || previous.find_stream(&stream_path).is_some();
                let is_renamed = !child.has_file(name);
                let signs = [is_in_parent, is_renamed, suggests_archive];
                let is_likely = is_renamed && (is_in_parent || is_archive);
                if (is_archive || signs.into_iter().filter(|&sign| sign).count() >= 2)
                    && (rivals.list_owners(entry, name)).all(|it| is_likely && it.groups.is_empty())
                {
                    let real_path = child.real_path.join(entry.get_name());
                    (self.claims).add_rotation(
                        &real_path,
                        selector,
                        &stream_path,
                        Evidence::Possible,
                    );
                }
            }
        }
    }

    pub(super) fn find_rivals(
        &self,
        selector: Selector<'a>,
        parent: &Directory,
        child: &Directory,
    ) -> Rivals<'a> {
        let [in_parent, in_child] = [parent, child].map(|directory| {
            let selectors = self.list_selectors(directory);
            Vec::from_iter(selectors.filter(|other| other.groups != selector.groups))
        });
        Rivals {
            in_parent,
            in_child,
        }
    }

    /// Those that select files in `directory`. It needs the `selections` sorted by their real paths.
    fn list_selectors(&self, directory: &Directory) -> impl Iterator<Item = Selector<'a>> {
        let path = &directory.real_path;
        let start = (self.selections).partition_point(|it| it.1.directory.real_path < *path);
        let selections = self.selections[start..].iter();
        selections.map_while(move |it| (it.1.directory.real_path == *path).then_some(it.0))
    }
}

/// The sources with other groups that select files in a directory or in its subdirectory.
pub(super) struct Rivals<'a> {
    in_parent: Vec<Selector<'a>>,
    in_child: Vec<Selector<'a>>,
}

impl<'a> Rivals<'a> {
    /// Those that select `entry` as a log of its own, and whose group does not select `live_name` in the parent.
    pub fn list_owners(
        &self,
        entry: &Entry,
        live_name: &OsStr,
    ) -> impl Iterator<Item = &Selector<'a>> {
        (self.in_parent.iter().chain(&self.in_child)).filter(move |rival| {
            let selects_live_file = |other: &Selector<'_>| {
                other.groups == rival.groups && other.file.matches(live_name)
            };
            rival.file.select_stream(&entry.base_names).is_some()
                && !self.in_parent.iter().any(selects_live_file)
        })
    }
}
