//! The paths that a walk could not list, each with the access groups of all sources that lead there.

use super::walk::Selector;
use crate::access::{Access, GroupSet};
use crate::error::{Problem, ReadError};
use foldhash::HashMap;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

#[derive(Default)]
pub(super) struct Failures {
    errors: BTreeMap<PathBuf, (ReadError, Visits)>,
    /// By mount point.
    mounts: HashMap<PathBuf, Visits>,
    /// The first path past the limit of files or directories, and the sources that have reached that limit.
    excess: Option<Problem>,
}

/// Each path that a source has tried to list, and that source's named group.
#[derive(Default)]
struct Visits {
    paths: Vec<(PathBuf, GroupSet)>,
    /// The paths below which a named group has every log.
    exhausted_paths: Vec<PathBuf>,
}

impl Visits {
    fn add_visit(&mut self, selector: Selector<'_>, path: &Path) {
        self.paths.push((path.into(), selector.groups.clone()));
        if selector.is_exhaustive() && !selector.groups.is_empty() {
            self.exhausted_paths.push(path.into());
        }
    }

    fn get_access(&self) -> Access {
        let may_lack_files = |(path, groups): &&(PathBuf, GroupSet)| {
            !groups.is_empty() || !self.exhausted_paths.iter().any(|it| path.starts_with(it))
        };
        Access::for_sources(self.paths.iter().filter(may_lack_files).map(|it| &it.1))
    }
}

impl Failures {
    pub fn add_error(&mut self, selector: Selector<'_>, path: &Path, error: ReadError) {
        let entry = self.errors.entry(path.into());
        let (_, visits) = entry.or_insert_with(|| (error, Visits::default()));
        visits.add_visit(selector, path);
    }

    /// Adds the source of `selector` to the error of `path`, if there is one.
    pub fn add_selector(&mut self, selector: Selector<'_>, path: &Path) {
        if let Some((_, visits)) = self.errors.get_mut(path) {
            visits.add_visit(selector, path);
        }
    }

    /// `path` leads through the unresponsive mount at `mount_point`.
    pub fn add_mount(&mut self, selector: Selector<'_>, mount_point: PathBuf, path: &Path) {
        let visits = self.mounts.entry(mount_point).or_default();
        visits.add_visit(selector, path);
    }

    /// `path` is left out because there are already `limit` files or directories.
    pub fn add_excess(&mut self, selector: Selector<'_>, path: &Path, limit: usize) {
        let problem = self.excess.get_or_insert_with(|| Problem {
            path: path.into(),
            modified: None,
            error: ReadError::Unreadable(format!(
                "the sources match more than {limit} files or directories"
            )),
            access: Access::default(),
        });
        // The path is of one source only, so it takes the groups of all to see it.
        problem
            .access
            .add_source(&selector.groups.resolve_default());
    }

    /// The problems, and the access to the problem of each mount.
    pub fn into_problems(self) -> (Vec<Problem>, HashMap<PathBuf, Access>) {
        let create_problem = |(path, (error, visits)): (_, (_, Visits))| Problem {
            path,
            modified: None,
            error,
            access: visits.get_access(),
        };
        let problems = self.errors.into_iter().map(create_problem);
        let mounts = self.mounts.into_iter();
        (
            problems.chain(self.excess).collect(),
            mounts
                .map(|(path, visits)| (path, visits.get_access()))
                .collect(),
        )
    }
}
