//! Tells a symlink whose target was deleted, or is not yet created, from one into a file system that the agent does not see.

use super::walk::{Selector, Walk};
use crate::resolve::ResolvedPath;
use foldhash::HashSet;
use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};

pub(super) struct DanglingLink<'a> {
    selector: Selector<'a>,
    path: PathBuf,
    /// The real path of the directory that holds the link.
    parent: PathBuf,
    /// The deepest existing directory of the target.
    ancestor: PathBuf,
    target: PathBuf,
}

impl<'a> Walk<'a> {
    /// Records that the link at `path`, in the real directory `parent`, leads to `target`, which does not exist.
    pub fn add_dangling_link(
        &mut self,
        selector: Selector<'a>,
        (path, parent): (&Path, &Path),
        target: &ResolvedPath,
    ) {
        let ancestor = (target.real_path.ancestors()).nth(target.missing_name_count);
        self.dangling_links.extend(ancestor.map(|it| DanglingLink {
            selector,
            path: path.to_owned(),
            parent: parent.to_owned(),
            ancestor: it.to_owned(),
            target: target.real_path.clone(),
        }));
    }

    /// Makes a link a problem if its target ends in an empty directory, as at a mount point, or on a mount without logs, as in a
    /// container's image. Returns the targets that are exempt from that, because the agent has seen their deletion.
    pub fn report_dangling_links(&mut self) -> BTreeSet<OsString> {
        let (links, previous) = (std::mem::take(&mut self.dangling_links), self.previous);
        let mut deleted_targets = BTreeSet::new();
        let table = self.mounts.table.clone();
        let streams = self.streams.keys().filter(|_| !links.is_empty());
        let log_mounts = HashSet::from_iter(streams.filter_map(|it| table.find_mount_point(it)));
        let log_mounts = Vec::from_iter(log_mounts.into_iter().map(Path::to_owned));
        for link in links {
            let directory = link.target.parent().unwrap_or(&link.target);
            let index = (previous.streams).partition_point(|it| it.real_path < link.target);
            let mut neighbors = previous
                .streams
                .iter()
                .skip(index.saturating_sub(1))
                .take(2);
            let was_listed = neighbors.any(|it| {
                it.real_path.parent() == Some(directory) && directory != link.ancestor
                    || it.real_path.starts_with(&link.target)
            });
            let mount_point = table.find_mount_point(&link.ancestor);
            let is_on_log_mount = log_mounts.iter().any(|it| Some(&**it) == mount_point)
                || mount_point == table.find_mount_point(&link.parent);
            let is_empty = || (link.ancestor.read_dir()).is_ok_and(|mut it| it.next().is_none());
            if was_listed
                || previous
                    .deleted_link_targets
                    .contains(link.target.as_os_str())
            {
                deleted_targets.insert(link.target.into());
            } else if !is_on_log_mount || is_empty() {
                let cause = format!(
                    "it is a symlink to {}, which the agent does not see; mount that directory, or remove the link",
                    link.target.display()
                );
                self.report_error(link.selector, &link.path, io::Error::other(cause));
            }
        }
        deleted_targets
    }
}
