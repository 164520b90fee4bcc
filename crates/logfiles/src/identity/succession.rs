//! Rows 1 to 3 of the decision table: whether a file holds a generation that has lost the file of the previous listing.

use super::Identity;
use super::candidate::{Candidates, TOLERANCE};
use super::location::Location;
use super::table::{Pair, Side, may_be_copied};
use crate::comparison::have_same_base_name;
use crate::config::Repeats;
use crate::names::NameRank;
use crate::stamp::Stamp;
use std::borrow::Cow;
use std::cell::OnceCell;
use std::cmp::Ordering;
use std::ffi::OsStr;
use std::path::Path;
use std::sync::Arc;

/// A known generation that no file has continued by only growing.
pub(super) struct Orphan<'a> {
    pub identity: &'a Identity,
    pub stream_key: &'a Arc<OsStr>,
    pub loss: Loss<'a>,
    location: OnceCell<Location<'a>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Loss<'a> {
    /// The file was deleted, moved or rewritten since the previous listing.
    Removed,
    /// The file is still there.
    Unreadable,
    /// It was removed earlier, and one of these files, which were unreadable then, may have its content.
    MaybeMoved(&'a [Stamp]),
}

impl<'a> Orphan<'a> {
    pub fn new(identity: &'a Identity, stream_key: &'a Arc<OsStr>, loss: Loss<'a>) -> Orphan<'a> {
        Orphan {
            identity,
            stream_key,
            loss,
            location: OnceCell::new(),
        }
    }

    pub fn get_location(&self, files: &Candidates<'a>) -> &Location<'a> {
        self.location.get_or_init(|| {
            let [path, stream] =
                [&self.identity.real_path, self.stream_key].map(|it| Path::new(&**it));
            Location::new(path, stream, None, files.verdicts)
        })
    }
}

impl<'a> Candidates<'a> {
    fn is_at_path_of(&self, index: usize, old: &Identity) -> bool {
        *self.files[index].file.member.real_path == *old.real_path
    }

    /// Whether the file has the inode and the birth time of `old`. A device's number can change at a boot.
    pub fn has_key_of(&self, index: usize, old: &Identity) -> bool {
        let (stamp, old_stamp) = (self.files[index].get_stamp(), &old.fingerprint.stamp);
        stamp.inode == old_stamp.inode
            && !old_stamp.is_recreated_as(stamp)
            && (stamp.device == old_stamp.device || self.is_at_path_of(index, old))
    }

    fn is_shorter_than(&self, index: usize, old: &Identity) -> bool {
        (old.fingerprint.get_end_mark())
            .is_some_and(|end| self.files[index].file.get_end_offset() < end.offset)
    }

    /// Whether the bytes that the file shares with `old` are dated.
    fn has_dates_of(&self, index: usize, old: &Identity) -> bool {
        let end = old
            .fingerprint
            .get_end_mark()
            .map_or(u64::MAX, |end| end.offset);
        let stamp = &old.fingerprint.stamp;
        let lifetime = stamp.get_start_time().min(old.get_first_write_time())..=stamp.modified;
        self.find_dates(index, end, lifetime).is_dated
    }

    /// Whether `overwrites` makes the file another generation than `old`.
    fn is_overwritten(&self, index: usize, old: &Identity) -> bool {
        self.get_options(index).overwrites
            && self.is_at_path_of(index, old)
            && !self.files[index]
                .get_stamp()
                .has_same_write(&old.fingerprint.stamp)
    }

    /// Row 1, for a file that has the key of `old`, and has moved to another stream or was rewritten.
    pub fn is_continued(&self, index: usize, old: &Identity) -> bool {
        let file = self.files[index].file;
        let (earlier, current) = (&old.fingerprint, file.fingerprint);
        // A modification time before the last known change was set, and is not that of a write.
        let is_rewritten = current.compression.is_none()
            && current.get_used_size() == earlier.get_used_size()
            && current.may_be_edit_of(earlier)
            && current.stamp.modified >= earlier.stamp.changed.max(earlier.stamp.modified)
            && !(current.is_touched && file.member.rank == NameRank::Live);
        let is_new_run = || {
            self.is_at_path_of(index, old)
                && !self.has_grown_slowly(old)
                && !self.has_dates_of(index, old)
        };
        current.get_used_size() >= earlier.get_used_size()
            && !self.is_overwritten(index, old)
            && self.comparer.may_continue(file, earlier)
            && !(is_rewritten && is_new_run())
    }

    /// The exception of row 1: the new file at `rotation` has the content of `old`, and the file at `live`, which had that
    /// content and still starts with it, is a later run.
    pub fn is_refilled(&self, live: usize, old: &Identity, rotation: usize) -> bool {
        let [live_stamp, stamp] = [live, rotation].map(|index| self.files[index].get_stamp());
        let first_time = live_stamp.get_start_time().min(old.get_first_write_time());
        let is_later_run = |order| {
            let create_side = |index| Side {
                index,
                location: self.get_location(index),
                stamp: self.files[index].get_stamp(),
                listed: (index == live).then_some(old),
            };
            Pair::new(self, create_side(rotation), create_side(live), order).is_later_run()
        };
        let has_run_again = || match self.compare_samples(rotation, live) {
            None => true,
            Some(order) => {
                let end = self.files[rotation]
                    .file
                    .get_end_offset()
                    .min(self.files[live].file.get_end_offset());
                self.get_options(live).repeats != Some(Repeats::Copies)
                    && self
                        .get_location(rotation)
                        .is_known_rotation_of(self.get_location(live))
                    && !self
                        .find_dates(live, end, first_time..=live_stamp.modified)
                        .is_dated
                    && (order == Ordering::Greater || is_later_run(order))
            }
        };
        old.fingerprint
            .stamp
            .modified
            .max(first_time.saturating_add(TOLERANCE))
            <= stamp.get_start_time()
            && old
                .fingerprint
                .starts_like(self.files[rotation].file.fingerprint)
            && self.get_location(rotation).is_rotation()
            && self
                .get_location(rotation)
                .is_related(self.get_location(live))
            && !self.is_shorter_than(rotation, old)
            && self
                .comparer
                .may_continue(self.files[rotation].file, &old.fingerprint)
            && !self.is_beside_source(rotation)
            && has_run_again()
    }

    /// Whether the file is an archive beside the plain file of its name.
    pub fn is_beside_source(&self, index: usize) -> bool {
        let archive = self.files[index].file;
        let is_source = |other: usize| {
            let plain = self.files[other].file;
            plain.fingerprint.compression.is_none()
                && plain.fingerprint.starts_like(archive.fingerprint)
                && have_same_base_name(&plain.member.real_path, &archive.member.real_path)
        };
        archive.fingerprint.compression.is_some() && self.list_stream_files(index).any(is_source)
    }

    /// Row 2. With `accepts_any_name`, a later file with the dated content needs no related name.
    pub fn is_successor(&self, index: usize, orphan: &Orphan<'a>, accepts_any_name: bool) -> bool {
        let (file, old) = (self.files[index].file, orphan.identity);
        let (stamp, old_stamp) = (&file.fingerprint.stamp, &old.fingerprint.stamp);
        let old_location = orphan.get_location(self);
        let location = self.get_location(index).join_stream(old_location);
        let (is_at_path, is_shorter) = (
            self.is_at_path_of(index, old),
            self.is_shorter_than(index, old),
        );
        if (is_at_path && is_shorter) || self.is_overwritten(index, old) {
            return false;
        }
        // Lines that are appended between the copy and the truncation of `copytruncate` are lost.
        let is_whole = stamp.modified >= old_stamp.modified && !is_shorter;
        // logrotate gives an archive the modification time that the live file had before the rotation.
        let is_compressed_form = file.fingerprint.compression.is_some()
            && old.fingerprint.compression.is_none()
            && !is_shorter
            && have_same_base_name(&file.member.real_path, Path::new(&*old.real_path));
        let is_late_enough = is_whole
            || is_compressed_form
            || (file.fingerprint.prefix_hash.is_some()
                && stamp.modified >= old.get_first_write_time());
        let has_set_time = stamp.born.is_none_or(|born| stamp.modified < born);
        let may_have_length = (file
            .fingerprint
            .get_end_mark()
            .zip(old.fingerprint.get_end_mark()))
        .is_none_or(|(own, other)| own == other);
        let is_preserved = is_whole
            && match stamp.modified == old_stamp.modified {
                true => (has_set_time && may_have_length) || is_at_path,
                false => has_set_time && stamp.born.is_some() && is_at_path && location.is_live(),
            };
        let is_edited = is_at_path
            && !self.has_key_of(index, old)
            && (self.has_grown_slowly(old)
                || self.get_options(index).repeats == Some(Repeats::Copies));
        let is_related = location.is_related(old_location)
            || (self.is_observed()
                && !location.has_live_file
                && location.has_same_log_name(old_location)
                && location
                    .origin
                    .is_none_or(|origin| origin == old_location.stream));
        let is_rotated = !is_at_path
            && match location.compare_ages(old_location) {
                Ordering::Less => self.is_observed() || !old_location.is_rotation(),
                Ordering::Equal => {
                    !old_location.is_live() && (self.is_observed() || old_location.has_date())
                }
                Ordering::Greater => false,
            };
        // During an outage, the generation can have been deleted and a later run rotated. That has times of its own.
        let has_own_times = file.fingerprint.compression.is_none() && !may_be_copied(stamp);
        let may_be_later_run = has_own_times
            || (self.get_options(index).overwrites && stamp.modified != old_stamp.modified);
        let is_rotated = is_rotated && (self.is_observed() || !may_be_later_run);
        let is_copied =
            accepts_any_name && stamp.born.is_none_or(|born| born >= old_stamp.modified);
        // No job writes to a rotation, and no other file has turned out to hold its content.
        let is_touched = accepts_any_name
            && is_at_path
            && location.is_rotation()
            && location.has_live_file
            && self.has_key_of(index, old);
        (is_preserved
            || is_touched
            || is_edited
            || (is_related && is_rotated && is_late_enough)
            || ((is_related || is_copied) && self.has_dates_of(index, old)))
            && !self.is_beside_source(index)
            && self.comparer.may_continue(file, &old.fingerprint)
    }

    /// Row 3: another file at the live path of `orphan` repeats it, as after `sed -i`, or after `rm` and another run.
    pub fn is_replacement(&self, index: usize, orphan: &Orphan<'_>) -> bool {
        let (old, options) = (orphan.identity, self.get_options(index));
        self.is_at_path_of(index, old)
            && self.get_location(index).is_live()
            && !self.has_key_of(index, old)
            && !self.is_shorter_than(index, old)
            && options.repeats.is_none()
            && !options.overwrites
            && self
                .comparer
                .may_continue(self.files[index].file, &old.fingerprint)
    }
}

/// The identity from the previous state that a generation continues.
pub(super) type Predecessor<'a> = Cow<'a, Identity>;
