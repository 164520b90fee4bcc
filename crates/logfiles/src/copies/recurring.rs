//! Tells a copy of a log without dated events from the equal output of another run, within one stream.

use super::{Candidate, ContentComparer, MODIFICATION_TIME_RESOLUTION};
use crate::cache::Cache;
use crate::error::ReadError;
use crate::fingerprint::PREFIX_LENGTH;
use crate::identity::{Identity, find_identity};
use crate::names::{NameRank, strip_compression};
use crate::reconcile::StreamState;
use std::sync::Arc;

/// The files of a stream in this listing and in the previous one.
#[derive(Clone, Copy)]
pub(super) struct StreamChange<'a> {
    pub candidates: &'a [Candidate<'a>],
    pub previous: Option<&'a StreamState>,
}

impl StreamChange<'_> {
    /// Whether `copy` was made from `source`, which starts with all its content.
    pub fn is_copy(
        &self,
        copy: &Candidate<'_>,
        source: &Candidate<'_>,
        comparer: &impl ContentComparer,
    ) -> bool {
        let may_be_copied = (copy.as_file()).may_be_copied_from(source.as_file(), comparer);
        (may_be_copied && !self.is_earlier_output(copy, source)) || self.is_later_copy(copy, source)
    }

    /// Whether `file` is no known generation, and its last timestamp is the time at which `source` got that line.
    pub fn ends_with_event_of(
        &self,
        file: &Candidate<'_>,
        source: &Candidate<'_>,
        cache: &Arc<Cache>,
    ) -> bool {
        let Some((identity, length)) = self
            .find_identity(source)
            .zip(file.fingerprint.get_length())
        else {
            return false;
        };
        self.find_identity(file).is_none()
            && !file.fingerprint.is_short_text()
            && (file
                .last_time
                .get_or_init(|| cache.read_last_time(file.as_file())))
            .is_some_and(|time| time.matches(identity.write_history.get_write_time(length - 1)))
            && source.member.rank > file.member.rank
            && !self.may_succeed_orphan(file)
    }

    /// Whether two runs have written `shorter`, which is long or mentions a date, and `longer`, which starts with all of it.
    /// Such text seldom recurs, so the names and the times of both files must show that.
    pub fn are_separate_runs(
        &self,
        shorter: &Candidate<'_>,
        longer: &Candidate<'_>,
        is_equal: bool,
        cache: &Arc<Cache>,
    ) -> Result<bool, ReadError> {
        let mut pair = [shorter, longer];
        pair.sort_by_key(|file| &file.member.rank);
        let [earlier, later] = pair;
        let [modified, later_modified] = pair.map(|file| file.fingerprint.stamp.modified);
        if earlier.member.rank == later.member.rank
            || pair
                .iter()
                .any(|file| file.member.rank == NameRank::Renamed)
            || modified == later_modified
            || shorter.fingerprint.is_fragment()
            || !self.lacks_event_times(shorter, cache)?
        {
            return Ok(false);
        }
        let is_new = |file: &Candidate<'_>| self.find_identity(file).is_none();
        let has_new_live_file = later.member.rank == NameRank::Live && is_new(later);
        let new_rotation_count =
            pair.into_iter().filter(|file| is_new(file)).count() - usize::from(has_new_live_file);
        let are_rotations_known = self.has_moved_generations(shorter, new_rotation_count);
        if are_rotations_known && !has_new_live_file {
            return Ok(true);
        }
        // An editor writes its backup and the live file together, so no listing sees the log without this content.
        let is_edited = has_new_live_file
            && shorter.fingerprint.prefix_hash.is_some()
            && later_modified.abs_diff(earlier.fingerprint.stamp.changed)
                <= MODIFICATION_TIME_RESOLUTION as u64
            && (self.previous.iter().flat_map(|it| it.identities.values())).any(|it| {
                *it.real_path == *later.member.real_path
                    && it.fingerprint.starts_like(&later.fingerprint)
                    && it.fingerprint.stamp.modified <= modified
            });
        if is_edited {
            return Ok(false);
        }
        let has_overlap = self.find_identity(later).is_some_and(|identity| {
            identity.write_history.get_write_time(0)
                <= earlier.fingerprint.stamp.get_modified_micros()
        });
        if (!are_rotations_known && (has_overlap || self.was_dropped(shorter)))
            || self.is_copy(shorter, longer, cache)
        {
            return Ok(false);
        }
        // `cp -r` writes the files of a directory in any order.
        let end_time = match are_rotations_known {
            true => modified,
            false => modified.saturating_add(MODIFICATION_TIME_RESOLUTION),
        };
        // A source that has grown since it was copied is modified later too.
        let may_have_grown = !are_rotations_known
            && !is_equal
            && later.member_index == longer.member_index
            && shorter.fingerprint.prefix_hash.is_some()
            && !(cache.read_birth_time(&later.member.real_path))
                .is_some_and(|time| (modified..=later_modified).contains(&time));
        Ok(later_modified > end_time && !may_have_grown)
    }

    fn lacks_event_times(
        &self,
        file: &Candidate<'_>,
        cache: &Arc<Cache>,
    ) -> Result<bool, ReadError> {
        let content = &file.fingerprint;
        let examine_text = || {
            let mut write_times = vec![content.stamp.get_modified_micros()];
            if let Some(Identity { write_history, .. }) = self.find_identity(file) {
                write_times
                    .extend([0, u64::MAX].map(|offset| write_history.get_write_time(offset)));
            }
            let text = (file.as_file()).read_text(content.start, PREFIX_LENGTH, cache)?;
            Ok(content.get_damage().is_none() && content.lacks_event_times(&text, &write_times))
        };
        file.lacks_event_times.get_or_init(examine_text).clone()
    }

    /// Whether `count` generations that start like `file` have left their files. A live file that has been written again
    /// does not count, since its rotation may be a backup.
    fn has_moved_generations(&self, file: &Candidate<'_>, count: usize) -> bool {
        let identities = self.previous.iter().flat_map(|it| it.identities.values());
        let has_backup = count > 0 && self.was_dropped(file);
        let moved = identities.filter(|identity| {
            let is_holder = |it: &Candidate<'_>| {
                it.fingerprint.has_same_lineage(&identity.fingerprint)
                    || (has_backup
                        && it.member.rank == NameRank::Live
                        && *it.member.real_path == *identity.real_path
                        && it.fingerprint.starts_like(&identity.fingerprint)
                        && it.fingerprint.get_used_size() >= identity.fingerprint.get_used_size())
            };
            identity.fingerprint.starts_like(&file.fingerprint)
                && !self.candidates.iter().any(is_holder)
        });
        moved.take(count).count() == count
    }

    /// Whether `file` holds a known generation, and all of `other` was written after it, as after a `copytruncate`.
    fn is_earlier_output(&self, file: &Candidate<'_>, other: &Candidate<'_>) -> bool {
        let first_write_time = match self.find_identity(other) {
            Some(identity) => identity.write_history.get_write_time(0),
            None if other.fingerprint.is_touched => return false,
            None => other.fingerprint.stamp.get_modified_micros(),
        };
        let modified = file.fingerprint.stamp.get_modified_micros();
        match self.find_identity(file) {
            Some(_) => first_write_time >= modified,
            None => first_write_time > modified && self.may_succeed_orphan(file),
        }
    }

    /// Whether `copy` is an archive that was written after `source`, and no file that is gone explains it.
    pub fn is_later_copy(&self, copy: &Candidate<'_>, source: &Candidate<'_>) -> bool {
        let [modified, source_modified] = [copy, source].map(|it| it.fingerprint.stamp.modified);
        let is_written_later = || match self.find_identity(source) {
            Some(identity) => {
                (*identity.real_path == *source.member.real_path && modified >= source_modified)
                    || self.was_dropped(copy)
            }
            // `cp -r` writes the files of a directory in any order.
            None => {
                source.member.rank == NameRank::Live
                    && (modified == source_modified && copy.has_preserved_time()
                        || modified.saturating_sub(source_modified) > MODIFICATION_TIME_RESOLUTION)
                    && copy.fingerprint.compression.is_some()
            }
        };
        // Logback renames the live file to a temporary name, compresses that, and deletes it.
        let is_made_from_temporary_file = source.member.real_path.extension()
            == Some("tmp".as_ref())
            && copy.fingerprint.compression.is_some()
            && modified >= source.fingerprint.stamp.changed;
        let [order, source_order] =
            [copy, source].map(|it| (&it.member.rank, !it.member.is_archived));
        // Runs and workers write equal text to `job.log.1` and `job.log.2`, so a plain copy must keep its name.
        let is_archive = copy.member.get_name() == source.member.get_name()
            || (copy.fingerprint.compression.is_some() && source.fingerprint.compression.is_none());
        is_archive
            && self.find_identity(copy).is_none()
            && (is_made_from_temporary_file || (order < source_order && is_written_later()))
            && !self.may_succeed_orphan(copy)
    }

    fn find_identity(&self, file: &Candidate<'_>) -> Option<&Identity> {
        find_identity(&self.previous?.identities, &file.fingerprint)
    }

    /// Whether `file` starts like a generation whose file has been deleted or overwritten since the previous listing.
    fn may_succeed_orphan(&self, file: &Candidate<'_>) -> bool {
        let mut identities = self.previous.iter().flat_map(|it| it.identities.values());
        identities.any(|Identity { fingerprint, .. }| {
            fingerprint.starts_like(&file.fingerprint)
                && !(self.candidates.iter()).any(|it| it.fingerprint.has_same_lineage(fingerprint))
        })
    }

    /// Whether `file` starts like one that was a copy in the previous listing.
    fn was_dropped(&self, file: &Candidate<'_>) -> bool {
        self.previous.is_some_and(|state| {
            state.fingerprints.iter().any(|(file_id, earlier)| {
                !state.identities.contains_key(file_id)
                    && !earlier.head.is_empty()
                    && earlier.starts_like(&file.fingerprint)
            })
        })
    }
}

impl Candidate<'_> {
    /// Whether one is a rotation, and the other has its name in an `olddir` and its exact modification time, as after `cp -p`.
    pub(super) fn is_same_rotation(&self, other: &Candidate<'_>) -> bool {
        let modified = self.fingerprint.stamp.modified;
        modified == other.fingerprint.stamp.modified
            && modified % 1000 != 0
            && self.member.is_archived != other.member.is_archived
            && [self, other]
                .iter()
                .all(|it| it.member.rank < NameRank::Renamed)
            && strip_compression(self.member.get_name())
                == strip_compression(other.member.get_name())
    }

    /// Whether the modification time was set from another file's, and is too precise to equal a third one's by chance.
    fn has_preserved_time(&self) -> bool {
        let stamp = self.fingerprint.stamp;
        stamp.modified % 1000 != 0
            && stamp.changed.saturating_sub(stamp.modified) > MODIFICATION_TIME_RESOLUTION
    }
}
