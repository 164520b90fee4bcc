//! Gives a file the access group of each source above it whose file pattern matches its name without numbers and dates. It
//! may be a rotation that the source does not read, which no other source may open to users who lack the group.

use super::Member;
use super::numbered_files::ROTATION_DURATION;
use super::walk::{Selector, VisitedDirectory};
use crate::access::GroupSet;
use crate::names;
use crate::pattern::Pattern;
use crate::stamp::Stamp;
use foldhash::{HashMap, HashSet};
use std::ffi::OsStr;
use std::path::{Path, PathBuf};

pub(super) struct Namesakes<'a> {
    /// By the real path of a directory, those that select files in it.
    selectors: HashMap<&'a Path, Vec<Selector<'a>>>,
    /// The indexes of the sources that state a group, also `default`.
    explicit_sources: HashSet<usize>,
}

impl<'a> Namesakes<'a> {
    /// `None` without a named group.
    pub fn new(
        patterns: &[Pattern],
        selections: &'a [(Selector<'a>, VisitedDirectory)],
    ) -> Option<Namesakes<'a>> {
        patterns.iter().find(|it| !it.groups.is_empty())?;
        let mut selectors: HashMap<_, Vec<_>> = HashMap::default();
        for (selector, visited) in selections {
            selectors
                .entry(&*visited.directory.real_path)
                .or_default()
                .push(*selector);
        }
        let explicit = patterns
            .iter()
            .filter(|it| it.has_default_group || !it.groups.is_empty());
        Some(Namesakes {
            selectors,
            explicit_sources: explicit.map(|it| it.source_index).collect(),
        })
    }

    fn list_selectors(&self, directory: &Path) -> impl Iterator<Item = &Selector<'a>> + Clone {
        self.selectors.get(directory).into_iter().flatten()
    }

    /// Sets `is_exempt` for a member that a source with a stated group reads, and adds to its `ambiguous` groups.
    /// Adds its real path to `idle_files` with the modification time after which it would lose one of those.
    pub fn assign_groups(&self, member: &mut Member, idle_files: &mut Vec<(PathBuf, i64)>) {
        let directory = member.real_path.parent().unwrap_or(&member.real_path);
        let above = directory
            .ancestors()
            .flat_map(|it| self.list_selectors(it).map(move |selector| (it, selector)));
        let is_explicit = |source_index: usize| self.explicit_sources.contains(&source_index);
        let has_literal_path = member.groups.is_exempt;
        if has_literal_path || !above.clone().any(|(_, it)| is_explicit(it.source_index)) {
            member.groups.is_exempt |= is_explicit(member.source_index);
            return;
        }
        let base_names = names::list_base_names(member.get_name());
        let log_names = names::list_log_names(&base_names);
        let readers = (self.list_selectors(directory))
            .filter(|it| it.file.select_stream(&base_names).is_some());
        let mut groups = member.groups.clone();
        groups.is_exempt = is_explicit(member.source_index)
            || readers.clone().any(|it| is_explicit(it.source_index));
        let is_local_default = |reader: &Selector<'_>| {
            is_explicit(reader.source_index)
                && reader.groups.is_empty()
                && (above.clone())
                    .all(|(path, it)| path == directory || it.source_index != reader.source_index)
        };
        // Only the number in its stem has made the file a rotation of a log above.
        if base_names.len() == 1 && readers.clone().any(is_local_default) {
            groups.ambiguous = GroupSet::default();
        }
        for (path, selector) in above.filter(|(_, it)| !it.groups.is_empty()) {
            let selects_name = |selector: &Selector<'_>, name: &OsStr| {
                selector.file.select_stream(&[name.into()]).is_some()
            };
            let Some(log_name) = log_names.iter().find(|name| selects_name(selector, name)) else {
                continue;
            };
            // A source that selects the live file too, such as `**/*.log`, does not show that this file is another log.
            let selects_live_file = |reader: &Selector<'_>| {
                (self.list_selectors(path))
                    .any(|it| it.source_index == reader.source_index && selects_name(it, log_name))
            };
            let mut is_written_beside = || {
                let Some((modified, min_time)) = read_write_times(&member.real_path, log_name)
                else {
                    return false;
                };
                idle_files
                    .extend((modified <= min_time).then(|| (member.real_path.clone(), min_time)));
                modified > min_time
            };
            let is_owner = |reader: &Selector<'_>| match (
                is_explicit(reader.source_index),
                reader.groups.is_empty(),
            ) {
                (true, true) => true,
                (true, false) => !selects_live_file(reader) || log_name == member.get_name(),
                (false, _) => {
                    path == directory && (!selects_live_file(reader) || is_written_beside())
                }
            };
            let is_read_as_rotation = readers.clone().next().is_none() && groups.is_exempt;
            if !is_read_as_rotation && !readers.clone().any(is_owner) {
                groups.ambiguous.insert_all(selector.groups);
            }
        }
        member.groups = groups;
    }
}

/// The modification time of the file at `path`, and the latest one that a rotation of the file `live_name` beside it can have.
/// Equal times have no order, and a writer may append to a renamed file until it has opened the next one.
fn read_write_times(path: &Path, live_name: &OsStr) -> Option<(i64, i64)> {
    let live_birth_time = Stamp::read(&path.with_file_name(live_name)).ok()?.born?;
    let own = Stamp::read(path).ok()?;
    let margin = match own.born > Some(live_birth_time) {
        true => 0,
        false => ROTATION_DURATION,
    };
    Some((own.modified, live_birth_time.saturating_add(margin)))
}
