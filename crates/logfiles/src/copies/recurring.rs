//! Tells a copy of a small undated log from the equal output of another run, within one stream.

use super::{Candidate, ContentComparer, MODIFICATION_TIME_RESOLUTION};
use crate::identity::{Identity, find_identity};
use crate::names::{NameRank, strip_compression};
use crate::reconcile::StreamState;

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
