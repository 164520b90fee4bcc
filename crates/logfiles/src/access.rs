//! Access groups: which of them a file needs, and the part of a listing that a limited user may see.

mod backup;
mod history;
mod removed_content;

pub(crate) use backup::GroupBackup;
pub(crate) use history::{Doubts, GroupHistory, PathDoubts};
pub(crate) use removed_content::{ContentMatch, RemovedContents};

use crate::catalog::Listing;
use crate::error::{Problem, ReadError};
use crate::generation::Generation;
use crate::identity::Original;
use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

/// The group of a file that no source with a named group matches.
const DEFAULT_GROUP: &str = "default";

/// Sorted names of access groups.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct GroupSet(Vec<Arc<str>>);

impl<T: Into<Arc<str>>> FromIterator<T> for GroupSet {
    fn from_iter<I: IntoIterator<Item = T>>(names: I) -> GroupSet {
        let mut names = Vec::from_iter(names.into_iter().map(Into::into));
        names.sort();
        names.dedup();
        GroupSet(names)
    }
}

impl GroupSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_subset(&self, other: &GroupSet) -> bool {
        self.0.iter().all(|name| other.0.contains(name))
    }

    pub fn insert_all(&mut self, other: &GroupSet) {
        if !other.is_subset(self) {
            *self = self.0.iter().chain(&other.0).cloned().collect();
        }
    }

    pub fn remove_all(&mut self, other: &GroupSet) {
        self.0.retain(|name| !other.0.contains(name));
    }

    /// Whether a user of these groups has all of `required`, which stands for the default group if it is empty.
    pub fn grants(&self, required: &GroupSet) -> bool {
        match required.is_empty() {
            true => self.0.iter().any(|name| &**name == DEFAULT_GROUP),
            false => required.is_subset(self),
        }
    }

    pub fn resolve_default(&self) -> GroupSet {
        match self.is_empty() {
            true => GroupSet::from_iter([DEFAULT_GROUP]),
            false => self.clone(),
        }
    }
}

/// Each named group with the hash of each of its paths.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct GroupConfig(pub(crate) BTreeSet<(Arc<str>, u64)>);

impl GroupConfig {
    /// Whether any file can need a group that `user_groups` lacks.
    pub fn hides_files_from(&self, user_groups: &[String]) -> bool {
        let mut names = self.0.iter().map(|it| &*it.0).chain([DEFAULT_GROUP]);
        names.any(|name| user_groups.iter().all(|it| it != name))
    }
}

/// The named groups that the sources give a file by its path.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct PathGroups {
    /// Their sources match the file or one of its base names, also through a link.
    pub matched: GroupSet,
    /// The file is a rotation of one of their logs, with a number in its stem or in a subdirectory.
    pub inferred: GroupSet,
    /// The same, unless the file belongs to the log that another source finds in it.
    pub ambiguous: GroupSet,
    /// A source states the file's group, or spells out its path. A log that only starts like it then adds no group.
    pub is_exempt: bool,
}

impl PathGroups {
    pub fn get_named_groups(&self) -> GroupSet {
        let mut groups = self.matched.clone();
        groups.insert_all(&self.inferred);
        groups
    }

    pub fn list_possible_groups(&self) -> GroupSet {
        let mut groups = self.get_named_groups();
        groups.insert_all(&self.ambiguous);
        groups
    }

    /// The part that holds for the content of the file wherever that is.
    pub fn remove_doubts(self) -> PathGroups {
        PathGroups {
            matched: self.get_named_groups(),
            ..PathGroups::default()
        }
    }

    pub fn insert_all(&mut self, other: &PathGroups) {
        self.matched.insert_all(&other.matched);
        self.inferred.insert_all(&other.inferred);
        self.ambiguous.insert_all(&other.ambiguous);
    }

    pub fn get_access(&self) -> Access {
        let mut access = Access::new(self.get_named_groups());
        access.add_ambiguous_groups(&self.ambiguous);
        access
    }
}

/// Who may see a file or a problem, and who else lacks content because of it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Access {
    /// Empty for the default group.
    required: GroupSet,
    /// A user who lacks a group of `required`, and has all groups of one of these, gets a gap without a path.
    affected: Vec<GroupSet>,
}

impl Access {
    /// For a file of which only [`Generation::get_required_groups`] is known.
    pub fn from_required_groups(groups: &[Arc<str>]) -> Access {
        Access::new(groups.iter().cloned().collect())
    }

    pub fn is_granted_to(&self, user_groups: &[String]) -> bool {
        GroupSet::from_iter(user_groups.iter().map(String::as_str)).grants(&self.required)
    }

    /// Whether a user of `user_groups` who may not see the file gets a gap without a path.
    pub fn affects_user(&self, user_groups: &[String]) -> bool {
        self.affects(&user_groups.iter().map(String::as_str).collect())
    }

    /// Brings the access to a file that no longer exists to `config`. `matched` has the groups that its path has there. Without
    /// the `earlier` config, only the groups that `config` lacks are known to have lost a path.
    ///
    /// `matched` is `None` if no source selects the file. It then keeps the groups that have lost a path, and `retained_groups`
    /// lists them until a source selects it again.
    pub(crate) fn apply_config(
        &mut self,
        (earlier, config): (Option<&GroupConfig>, &GroupConfig),
        matched: Option<&GroupSet>,
        retained_groups: &mut Vec<Arc<str>>,
    ) {
        let mut narrowed = self.required.clone();
        narrowed.0.retain(|name| match earlier {
            Some(earlier) => earlier.0.difference(&config.0).any(|it| it.0 == *name),
            None => &**name != DEFAULT_GROUP && config.0.iter().all(|it| it.0 != *name),
        });
        narrowed.insert_all(&GroupSet::from_iter(retained_groups.drain(..)));
        let Some(matched) = matched else {
            *retained_groups = narrowed.0;
            return;
        };
        self.required.remove_all(&narrowed);
        self.affected.retain_mut(|set| {
            set.remove_all(&narrowed);
            !set.is_empty()
        });
        if !matched.is_subset(&self.required) {
            self.add_source(matched);
        }
    }

    pub(crate) fn new(required: GroupSet) -> Access {
        Access {
            required,
            affected: Vec::new(),
        }
    }

    /// For a problem that affects the files of each of `source_groups`.
    pub(crate) fn for_sources<'a>(source_groups: impl IntoIterator<Item = &'a GroupSet>) -> Access {
        let mut access = Access::default();
        for groups in source_groups {
            access.add_source(groups);
        }
        access
    }

    /// For a problem that affects the files of each of `parts`.
    pub(crate) fn for_files(parts: impl IntoIterator<Item = Access>) -> Access {
        let mut access = Access::default();
        parts.into_iter().for_each(|part| access.add_file(&part));
        access
    }

    pub(crate) fn get_required_groups(&self) -> &GroupSet {
        &self.required
    }

    pub(crate) fn add_source(&mut self, groups: &GroupSet) {
        self.required.insert_all(groups);
        self.add_affected_groups(groups);
    }

    pub(crate) fn add_file(&mut self, file: &Access) {
        self.add_source(&file.required);
        for groups in &file.affected {
            self.add_affected_groups(groups);
        }
    }

    fn add_affected_groups(&mut self, groups: &GroupSet) {
        if !self.affected.contains(groups) {
            self.affected.push(groups.clone());
        }
    }

    /// The file may be in `groups` instead. It then needs those too.
    fn add_ambiguous_groups(&mut self, groups: &GroupSet) {
        if groups.is_subset(&self.required) {
            return;
        }
        self.required = self.required.resolve_default();
        self.add_affected_groups(&self.required.clone());
        for name in &groups.0 {
            self.add_source(&GroupSet(vec![name.clone()]));
        }
    }

    fn affects(&self, user_groups: &GroupSet) -> bool {
        self.affected.iter().any(|set| user_groups.grants(set))
    }
}

impl Generation {
    pub fn get_access(&self) -> &Access {
        &self.access
    }

    /// Empty for the default group.
    pub fn get_required_groups(&self) -> &[Arc<str>] {
        &self.access.required.0
    }
}

impl Listing {
    /// The files that may hold the lines of groups that their paths do not show, each with all the groups that it needs.
    pub fn list_files_in_doubt(&self) -> Vec<(PathBuf, Vec<String>)> {
        let files = self.streams.iter().flat_map(|it| &it.generations);
        let describe = |file: &Arc<Generation>| {
            let Access { required, affected } = &file.access;
            let is_in_doubt = required.0.len() > 1 && affected.iter().any(|it| it != required);
            is_in_doubt.then(|| {
                (
                    file.path.clone(),
                    required.0.iter().map(ToString::to_string).collect(),
                )
            })
        };
        files.filter_map(describe).collect()
    }

    /// Removes what a user of `groups` may not see. Problems with an empty path stand for the content that is removed
    /// or unreadable, and may be of `groups`.
    pub fn limit_to_groups(&mut self, groups: &[String]) {
        let groups = Arc::new(GroupSet::from_iter(groups.iter().map(String::as_str)));
        let is_allowed = |access: &Access| groups.grants(&access.required);
        let mut hidden_problems = Vec::new();
        let mut add_hidden_problem = |access: &Access, modified, cause: &str| {
            hidden_problems.extend(access.affects(&groups).then(|| Problem {
                path: PathBuf::new(),
                modified,
                error: ReadError::Unreadable(cause.to_owned()),
                access: Access::default(),
            }));
        };
        for problem in (self.problems).extract_if(.., |problem| !is_allowed(&problem.access)) {
            let cause = "logs that may be of your access groups cannot be read; a user of all groups sees their path";
            add_hidden_problem(&problem.access, problem.modified, cause);
        }
        for stream in &mut self.streams {
            for file in (stream.generations).extract_if(.., |file| !is_allowed(&file.access)) {
                let cause =
                    "a file that may be of your access groups may also be of one that you lack";
                add_hidden_problem(&file.access, Some(file.modified), cause);
            }
            for file in &mut stream.generations {
                *file = Arc::new(Generation {
                    reader_groups: Some(groups.clone()),
                    ..Generation::clone(file)
                });
            }
        }
        self.problems.extend(hidden_problems);
        self.streams.retain(|stream| !stream.generations.is_empty());
        self.skipped.retain(|file| is_allowed(&file.access));
        self.empty_files.retain(|file| is_allowed(&file.access));
        self.losses.retain(|loss| is_allowed(&loss.access));
        let files = self.streams.iter().flat_map(|it| &it.generations);
        let ids = LazyCell::new(|| HashSet::from_iter(files.map(|file| file.id)));
        self.repetitions.retain(|it| match it.original {
            Original::Listed(other_id) => ids.contains(&it.id) && ids.contains(&other_id),
            Original::Replaced(_) => ids.contains(&it.id),
        });
    }
}
