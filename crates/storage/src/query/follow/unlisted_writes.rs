//! Adds a gap for each sign of lines that were written and deleted between two listings. `journal/design/follow-unlisted-lines.md`
//! has the histories that leave none.

use super::{Poll, is_excluded_path};
use crate::query::report::findings::MAX_TIMESTAMP_LEAD;
use crate::snapshot::log_file::LogFile;
use insitu_logfiles::{Access, ReadError};
use insitu_model::follow::{Cursors, FileCursor};
use insitu_query::Micros;
use insitu_query::time::{SECOND, Window};
use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

/// A write sets the modification time up to this long before the size, and a new entry's birth time before its directory's time.
const MAX_UPDATE_DURATION: Micros = SECOND;

const REWRITE_DETAIL: &str = "it was modified without growing, so lines may have been written and removed again; no setting decides that";
const OUTAGE_DETAIL: &str = "an entry of this directory was deleted while its agent did not list it, and may have been a new log; no setting decides that";

fn to_micros(time: std::io::Result<SystemTime>) -> Option<Micros> {
    Some(time.ok()?.duration_since(UNIX_EPOCH).ok()?.as_micros() as Micros)
}

/// Whether `directory` has changed after `since`, and its last change was not the creation of one of its entries.
fn has_lost_entry(directory: &Path, since: Micros) -> bool {
    let metadata = std::fs::metadata(directory).ok().filter(|it| it.is_dir());
    let modified = metadata.and_then(|metadata| to_micros(metadata.modified()));
    modified.filter(|time| *time > since).is_some_and(|time| {
        let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
        let mut birth_times = entries.filter_map(|it| to_micros(it.metadata().ok()?.created()));
        !birth_times.any(|birth_time| birth_time > since.max(time - MAX_UPDATE_DURATION))
    })
}

impl Poll<'_> {
    /// The times that a line which no poll has read can have.
    pub(super) fn get_unread_window(&self) -> Window {
        Window {
            since: Micros::MIN,
            until: self.snapshot.time.saturating_add(MAX_TIMESTAMP_LEAD),
        }
    }

    /// Adds a gap if `file`, whose content has not changed since `previous`, was written meanwhile.
    pub(super) fn report_undone_write(
        &self,
        file: &LogFile,
        previous: &FileCursor,
        cursor: &mut FileCursor,
    ) {
        if !previous.is_live || previous.path != cursor.path || previous.modified == cursor.modified
        {
            return;
        }
        if !self.search.is_last
            && self.snapshot.time.abs_diff(cursor.modified) < MAX_UPDATE_DURATION as u64
        {
            cursor.modified = previous.modified;
            return;
        }
        // A time that a program has set, as `touch -d` and `rsync` do, differs from the change time.
        let generation = &file.content.generation;
        let is_written = std::fs::metadata(&generation.path).is_ok_and(|it| {
            it.len() == generation.file_size
                && (it.mtime(), it.mtime_nsec()) == (it.ctime(), it.ctime_nsec())
        });
        if is_written {
            let error = ReadError::Ambiguous(REWRITE_DETAIL.to_owned());
            self.add_gap(&cursor.path, self.get_unread_window(), &error);
        }
    }

    /// Adds a gap for the empty files that were written and deleted after `previous`. Such a file may also be of a group that the
    /// user lacks, so the gap has no path.
    pub(super) fn report_lost_empty_files(&self, previous: &Cursors) {
        let files = (self.snapshot.shared.listing_history).list_lost_empty_files(previous.time);
        let may_have_matched = |(path, access): &(PathBuf, Access)| match self.search.groups {
            Some(groups) if !access.is_granted_to(groups) => access.affects_user(groups),
            _ => !is_excluded_path(self.search.filter, &path.to_string_lossy()),
        };
        if files.iter().any(may_have_matched) {
            let mut findings = self.snapshot.findings.lock();
            findings.add_gap(None, self.get_unread_window(), &ReadError::Gone);
        }
    }

    /// Adds a gap for each directory of logs whose change in an outage after `previous` no followed file explains.
    pub(super) fn report_outage(&self, previous: &Cursors) {
        let (shared, files) = (&self.snapshot.shared, &self.snapshot.files);
        let max_duration = self.get_max_unlisted_duration();
        let Some(since) = (shared.listing_history).find_outage_start(previous.time, max_duration)
        else {
            return;
        };
        let roots = Vec::from_iter(shared.sources.iter().flat_map(|source| &source.roots));
        let paths = files.iter().map(|file| &file.content.generation.path);
        let mut directories = BTreeSet::from_iter(
            (paths.flat_map(|path| path.ancestors().skip(1)))
                .filter(|directory| roots.iter().any(|root| directory.starts_with(root))),
        );
        // A limited user may not learn the directories of other groups.
        let visible_directories = directories.clone();
        let own_sources = (shared.sources.iter())
            .filter(|source| (self.search.groups).is_none_or(|it| source.access.is_granted_to(it)));
        directories.extend(own_sources.flat_map(|it| &it.roots).map(PathBuf::as_path));
        let listed = BTreeSet::from_iter(
            files
                .iter()
                .map(|it| (it.content.generation.id, it.get_path())),
        );
        for (id, cursor) in &previous.files {
            if cursor.absent_since.is_none()
                && !listed.contains(&(*id, cursor.path.as_str().into()))
            {
                // A directory that is gone too has changed its own parent.
                let mut ancestors = Path::new(&cursor.path).ancestors().skip(1);
                ancestors
                    .find(|it| it.exists())
                    .map(|it| directories.remove(it));
            }
        }
        let problems = &self.snapshot.listing.problems;
        for directory in directories {
            if !problems.iter().any(|it| directory.starts_with(&it.path))
                && has_lost_entry(directory, since)
            {
                let is_visible =
                    self.search.groups.is_none() || visible_directories.contains(directory);
                let path = is_visible.then(|| directory.to_string_lossy().into_owned());
                let error = ReadError::Ambiguous(OUTAGE_DETAIL.to_owned());
                (self.snapshot.findings.lock()).add_gap(path, self.get_unread_window(), &error);
            }
        }
    }
}
