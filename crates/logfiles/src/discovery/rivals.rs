//! Finds the sources of other access groups that take a file in a subdirectory for a log of their own.

use super::directory::{Directory, Entry};
use super::walk::{Selector, Walk};
use std::ffi::OsStr;

impl<'a> Walk<'a> {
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
