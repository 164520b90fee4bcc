//! Adds a gap for each file that has vanished with lines, or perhaps with lines, that a follower has not read.

use super::{Poll, is_excluded_path};
use crate::snapshot::listing_history::ListedGeneration;
use crate::snapshot::write_watches::WriteState;
use foldhash::HashSet;
use insitu_logfiles::{Listing, ReadError};
use insitu_model::follow::{Cursors, FileCursor};
use insitu_query::Micros;
use insitu_query::time::SECOND;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// A follower keeps the cursors of this many absent files, which may return.
const MAX_ABSENT_COUNT: usize = 1_024;
/// A file that was written this shortly before its last listing has probably got further lines.
const ACTIVE_DURATION: Micros = SECOND;
/// An idle live file may have got lines if the agent has not listed it for this long.
const MAX_UNLISTED_DURATION: Micros = 10 * SECOND;
/// The same after a missed poll, which shows an outage. The indexer lists the files every second.
const MAX_UNLISTED_OUTAGE_DURATION: Micros = 2 * SECOND;

impl Poll<'_> {
    /// Returns the cursors to keep for the files that are not among `listed_ids`.
    pub(super) fn report_lost_files(
        &self,
        previous: &Cursors,
        listed_ids: &HashSet<u64>,
        unread_paths: &BTreeSet<String>,
    ) -> BTreeMap<u64, FileCursor> {
        let now = self.snapshot.time;
        let history = self.snapshot.shared.listing_history.list_files(|id, file| {
            let is_unseen = file.vanished_time.is_some() && file.listed_time > previous.time;
            let is_followed = |cursor: &FileCursor| cursor.absent_since.is_none() || is_unseen;
            !listed_ids.contains(&id) && previous.files.get(&id).map_or(is_unseen, is_followed)
        });
        let add_gap = |path: &str| self.add_gap(path, self.get_unread_window(), &ReadError::Gone);
        let mut absent_cursors = Vec::new();
        for (id, cursor) in previous
            .files
            .iter()
            .filter(|(id, _)| !listed_ids.contains(id))
        {
            let mut cursor = cursor.clone();
            if (cursor.absent_since.is_none() || history.contains_key(id))
                && !self.is_hidden(&cursor)
            {
                if !cursor.is_excluded
                    && self.may_have_unread_lines(previous, &cursor, history.get(id))
                {
                    add_gap(&cursor.path);
                }
                cursor.absent_since = Some(now);
            }
            absent_cursors.push((*id, cursor));
        }
        let unseen_files = history
            .into_iter()
            .filter(|(id, _)| !previous.files.contains_key(id));
        let mut listing = Listing::default();
        listing
            .streams
            .extend(unseen_files.map(|(_, file)| file.stream));
        self.search
            .groups
            .inspect(|groups| listing.limit_to_groups(groups));
        for stream in &listing.streams {
            let paths =
                [&stream.generations[0].path, &stream.path].map(|path| path.to_string_lossy());
            if !paths
                .iter()
                .all(|path| is_excluded_path(self.search.filter, path))
            {
                add_gap(&paths[0]);
            }
        }
        for path in previous.unread_paths.difference(unread_paths) {
            if !Path::new(path).exists() {
                add_gap(path);
            }
        }
        absent_cursors.sort_by_key(|(_, cursor)| Reverse(cursor.absent_since.unwrap_or(now)));
        let is_kept = |(index, (_, cursor)): &(usize, (u64, FileCursor))| {
            *index < MAX_ABSENT_COUNT || cursor.absent_since.is_none()
        };
        (absent_cursors.into_iter().enumerate())
            .filter(is_kept)
            .map(|(_, entry)| entry)
            .collect()
    }

    /// Adds a gap for each deleted log that may have been written from `since` on, while the follower lacked this node.
    pub(super) fn report_unfollowed_logs(&self, since: Micros) {
        let (deletions, node) = (&self.snapshot.deletions, &self.snapshot.shared.node);
        for path in deletions.list_written_logs(since, self.search.filter, node) {
            let mut findings = self.snapshot.findings.lock();
            findings.add_gap(path, self.get_unread_window(), &ReadError::Gone);
        }
    }

    pub(super) fn get_max_unlisted_duration(&self) -> Micros {
        match self.search.has_missed_poll {
            true => MAX_UNLISTED_OUTAGE_DURATION,
            false => MAX_UNLISTED_DURATION,
        }
    }

    /// Whether a problem of the listing, which is a gap itself, may explain the absence of the file of `cursor`.
    fn is_hidden(&self, cursor: &FileCursor) -> bool {
        let paths = [&cursor.path, &cursor.stream_path].map(Path::new);
        let mut problems = self.snapshot.listing.problems.iter();
        problems.any(|problem| paths.iter().any(|path| path.starts_with(&problem.path)))
    }

    /// `listed` is the agent's last listing of the vanished file of `cursor`, unless it has restarted since.
    fn may_have_unread_lines(
        &self,
        previous: &Cursors,
        cursor: &FileCursor,
        listed: Option<&ListedGeneration>,
    ) -> bool {
        let is_live = cursor.is_live;
        let Some(listed) = listed else {
            return is_live || cursor.length < Some(cursor.end.0) && !cursor.is_compressed;
        };
        let generation = &listed.stream.generations[0];
        let has_grown = match generation.length.zip(cursor.length) {
            Some((length, read_length)) => length > read_length,
            None => generation.get_end() != cursor.end && is_live,
        };
        // Each run of a source that `overwrites` truncates its log, which is a write too.
        let was_written = listed.write_state == WriteState::Unknown
            && !generation.is_remote()
            && !self.snapshot.shared.sources[generation.source_index].overwrites;
        let unlisted_duration =
            listed.vanished_time.unwrap_or(self.snapshot.time) - listed.listed_time;
        let is_new_rotation = || {
            self.snapshot.files.iter().any(|file| {
                let (generation, stream) = (&file.content.generation, file.get_stream());
                *stream.path == *cursor.stream_path
                    && generation.path != stream.path
                    && !previous.files.contains_key(&generation.id)
            })
        };
        has_grown
            || is_live
                && (listed.listed_time.abs_diff(generation.modified) < ACTIVE_DURATION as u64
                    || was_written
                    || unlisted_duration > self.get_max_unlisted_duration()
                    || is_new_rotation())
    }
}
