//! Rows 4 to 10 of the decision table: whether two files of one listing, of which one starts the other, have the same events.

use super::Identity;
use super::candidate::{Candidates, SharedDates, TOLERANCE};
use super::location::Location;
use crate::comparison::have_same_base_name;
use crate::config::Repeats;
use crate::names::NameRank;
use crate::stamp::{SECOND_NANOS, Stamp};
use std::cell::LazyCell;
use std::cmp::Ordering;
use std::ops::RangeInclusive;

/// The longest time in which `cp` or `sed -i` writes a small file, or in which two programs start together.
const MAX_COPY_DURATION: i64 = SECOND_NANOS;

/// 20 MB/s.
const MAX_COPY_NANOS_PER_BYTE: i64 = 50;

/// Whether the file was written as fast as a copy is, as far as its birth time tells.
pub(super) fn may_be_copied(stamp: &Stamp) -> bool {
    let max_duration = MAX_COPY_DURATION
        .saturating_add((stamp.size as i64).saturating_mul(MAX_COPY_NANOS_PER_BYTE));
    stamp
        .born
        .is_none_or(|born| stamp.modified.saturating_sub(born) <= max_duration)
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Verdict {
    Same,
    Distinct,
    Ambiguous,
}

/// One file of a pair.
#[derive(Clone, Copy)]
pub(super) struct Side<'a> {
    pub index: usize,
    pub location: &'a Location<'a>,
    pub stamp: &'a Stamp,
    /// Of its generation, if the previous listing had that.
    pub listed: Option<&'a Identity>,
}

impl Side<'_> {
    /// When the content can have begun.
    pub fn get_start_time(&self) -> i64 {
        let first_write_time = self.listed.map_or(i64::MAX, Identity::get_first_write_time);
        self.stamp.get_start_time().min(first_write_time)
    }
}

/// Two files, by the order of their names.
pub(super) struct Pair<'a, 'b> {
    files: &'a Candidates<'b>,
    older: Side<'a>,
    newer: Side<'a>,
    /// Of the length of `older` to that of `newer`.
    length_order: Ordering,
}

impl<'a, 'b> Pair<'a, 'b> {
    /// `length_order` is that of `first` to `second`.
    pub fn new(
        files: &'a Candidates<'b>,
        first: Side<'a>,
        second: Side<'a>,
        length_order: Ordering,
    ) -> Pair<'a, 'b> {
        let (older, newer, length_order) = match first.location.compare_ages(second.location) {
            Ordering::Greater => (second, first, length_order.reverse()),
            _ => (first, second, length_order),
        };
        Pair {
            files,
            older,
            newer,
            length_order,
        }
    }

    /// The first row that applies, and its verdict. `is_unexplained` tells that a running agent has seen one of the files appear
    /// as a rotation that came from no live file.
    pub fn find_verdict(&self, is_unexplained: bool) -> (u8, Verdict) {
        let (older, newer) = (self.older.location, self.newer.location);
        let is_related = older.is_related(newer);
        let repeats = (self.list_by_start().iter().rev())
            .find_map(|it| self.files.get_options(it.index).repeats);
        let dates = LazyCell::new(|| self.find_dates());
        if is_related && self.is_converted() {
            (4, Verdict::Same)
        } else if repeats == Some(Repeats::Copies) || (is_related && self.is_copy_of_live_file()) {
            (5, Verdict::Same)
        } else if repeats == Some(Repeats::Runs) {
            (6, Verdict::Distinct)
        } else if older.stream != newer.stream
            && let Some(verdict) = self.compare_birth_with_events(&dates)
        {
            (6, verdict)
        } else if (is_related || self.is_newly_archived())
            && (dates.is_dated || (dates.has_timestamp && older.compare_ages(newer).is_eq()))
            && !self.may_repeat_old_dates(&dates)
        {
            (7, Verdict::Same)
        } else if !is_related && !self.may_be_saved_copy(&dates) {
            (8, Verdict::Distinct)
        } else if is_related
            && !is_unexplained
            && self.is_later_run()
            && (self.is_live_file_shorter()
                || !self.may_have_events(&dates, self.length_order.is_eq()))
        {
            (9, Verdict::Distinct)
        } else {
            (10, Verdict::Ambiguous)
        }
    }

    /// The earlier file, and then the later one.
    pub fn list_by_start(&self) -> [Side<'a>; 2] {
        let mut sides = [self.older, self.newer];
        sides.sort_by_key(|side| (side.get_start_time(), side.stamp.born));
        sides
    }

    fn get_shared_end(&self) -> u64 {
        let get_end = |side: Side<'_>| self.files.files[side.index].file.get_end_offset();
        get_end(self.older).min(get_end(self.newer))
    }

    /// That of the earlier file.
    fn get_lifetime(&self) -> RangeInclusive<i64> {
        let earlier = self.list_by_start()[0];
        earlier.get_start_time()..=earlier.stamp.modified
    }

    fn find_dates(&self) -> SharedDates {
        let longer = if self.length_order.is_gt() {
            self.older
        } else {
            self.newer
        };
        self.files
            .find_dates(longer.index, self.get_shared_end(), self.get_lifetime())
    }

    /// Whether the shared bytes may have the time of an event, which another run would not repeat. With `accepts_old_event`,
    /// one record outside the earlier file's lifetime suffices.
    fn may_have_events(&self, dates: &SharedDates, accepts_old_event: bool) -> bool {
        let earlier = self.list_by_start()[0];
        dates.is_dated
            || (accepts_old_event && dates.has_event)
            || self.files.has_possible_times(
                earlier.index,
                self.get_shared_end(),
                self.get_lifetime(),
            )
    }

    /// Whether both have equal bytes, and one was given the modification time of the other. Whole seconds agree by chance.
    fn has_preserved_time(&self) -> bool {
        let (older, newer) = (self.older.stamp, self.newer.stamp);
        self.length_order.is_eq()
            && older.modified == newer.modified
            && older.modified % SECOND_NANOS != 0
            && older.born.max(newer.born) > Some(older.modified)
    }

    /// Row 4.
    fn is_converted(&self) -> bool {
        let (older, newer) = (self.older, self.newer);
        let is_made_from_temporary_file = newer.location.is_temporary
            && older.stamp.born.unwrap_or(older.stamp.modified) >= newer.stamp.changed;
        is_made_from_temporary_file
            || (have_same_base_name(older.location.path, newer.location.path)
                && !(older.location.is_temporary && newer.location.is_live()))
            || (newer.location.is_rotation() && self.has_preserved_time())
    }

    /// Until when `older` can have been copied from a live file. A copy reads what is appended while it runs.
    fn get_copy_time(&self) -> i64 {
        match self.files.files[self.older.index]
            .file
            .fingerprint
            .compression
        {
            None => self.older.stamp.modified,
            Some(_) => self.older.stamp.get_start_time(),
        }
    }

    /// Row 5.
    fn is_copy_of_live_file(&self) -> bool {
        let (files, rotation, live) = (self.files, self.older, self.newer);
        if !live.location.is_live()
            || !rotation.location.is_rotation()
            || rotation.listed.is_some()
            || self.length_order.is_gt()
        {
            return false;
        }
        let start_time = rotation.stamp.get_start_time();
        let is_unwritten = live.stamp.modified <= self.get_copy_time();
        let is_source = match live.listed {
            Some(listed) => {
                start_time >= listed.get_first_write_time()
                    && (is_unwritten || files.has_grown_slowly(listed))
            }
            // Within the tolerance, the rotation may be made from a predecessor of the live file that no listing has seen.
            None if files.is_observed() => {
                is_unwritten
                    && live.stamp.born.is_some()
                    && live.stamp.get_start_time() <= start_time
            }
            None => {
                is_unwritten
                    && live.stamp.born.is_some()
                    && live.stamp.get_start_time() < start_time - TOLERANCE
            }
        };
        let is_newer = |index| {
            files
                .get_location(index)
                .compare_ages(rotation.location)
                .is_gt()
        };
        is_source
            && (rotation.location.is_known_rotation_of(live.location)
                || self.is_written_at_once(live, rotation))
            && !files.list_rotations(rotation.index).any(is_newer)
    }

    /// Row 6. A rotator that runs every second copies into an `olddir` within the tolerance, but after the last shared event.
    fn compare_birth_with_events(&self, dates: &SharedDates) -> Option<Verdict> {
        let (older, newer) = (self.older.location, self.newer.location);
        let born = self.list_by_start()[1].stamp.born?;
        let (first_time, last_time) = dates
            .event_times
            .filter(|times| born <= times.0 + TOLERANCE)?;
        match (older.is_related(newer), self.files.is_observed()) {
            (false, _) => Some(Verdict::Distinct),
            (true, false) if born < last_time => Some(Verdict::Distinct),
            (true, false) => (first_time == last_time).then_some(Verdict::Ambiguous),
            (true, true) => (born < last_time && !older.is_known_rotation_of(newer))
                .then_some(Verdict::Ambiguous),
        }
    }

    /// Whether a running agent has seen the later file appear in a stream of the earlier one's name that never had a live file.
    fn is_newly_archived(&self) -> bool {
        let [earlier, later] = self.list_by_start();
        self.files.is_observed()
            && earlier.listed.is_some()
            && later.listed.is_none()
            && earlier.location.has_live_file
            && !later.location.has_live_file
            && later.location.has_same_log_name(earlier.location)
            && later
                .location
                .origin
                .is_none_or(|it| it == earlier.location.stream)
    }

    /// The exception of row 7: the whole shared text has only dates from another time than its own, as a banner or a report has,
    /// and the files look like those of two runs.
    fn may_repeat_old_dates(&self, dates: &SharedDates) -> bool {
        let shorter = if self.length_order.is_gt() {
            self.newer
        } else {
            self.older
        };
        let file = self.files.files[shorter.index].file;
        dates.event_times.is_none()
            && file.fingerprint.prefix_hash.is_none()
            && (self.is_live_file_shorter()
                || self.older.stamp.modified.saturating_add(TOLERANCE) < self.newer.stamp.modified)
            && self.is_later_run()
            && (self.length_order.is_eq() || self.files.comparer.read_prefix(file).ends_with(b"\n"))
    }

    /// The exception of row 8.
    fn may_be_saved_copy(&self, dates: &SharedDates) -> bool {
        let [earlier, later] = self.list_by_start();
        let first_time = earlier
            .stamp
            .born
            .map(|born| born.min(earlier.listed.map_or(born, Identity::get_first_write_time)));
        let is_new = earlier.listed.is_some() && later.listed.is_none();
        let are_born_together = (first_time.zip(later.stamp.born))
            .is_some_and(|(first, born)| born.abs_diff(first) <= MAX_COPY_DURATION as u64);
        if are_born_together && (later.location.is_live() || !is_new) {
            return false;
        }
        let is_archived = earlier.location.has_same_log_name(later.location)
            && earlier.location.has_live_file != later.location.has_live_file
            && [(earlier, later), (later, earlier)]
                .iter()
                .all(|(own, other)| {
                    own.location
                        .origin
                        .is_none_or(|it| it == other.location.stream)
                });
        // No logger writes `incident.log.gz` or `incident.log.bak`, unless it has written `incident.log`.
        let is_saved_archive = is_new
            && later.location.rank == NameRank::Renamed
            && !later.location.has_live_file
            && (self.length_order.is_eq() || dates.has_timestamp);
        // The rotations of another live log come from that log.
        let may_be_manual = later.location.rank >= NameRank::Renamed || is_archived;
        ((may_be_manual || self.files.is_observed()) && self.may_have_events(dates, may_be_manual))
            || (is_archived && (self.files.is_observed() || is_new))
            || is_saved_archive
            || (may_be_manual
                && (self.has_preserved_time() || self.is_written_at_once(earlier, later)))
    }

    /// Whether `later` has got the shared bytes as fast as a copy does, which the agent saw `earlier` get over a long time.
    fn is_written_at_once(&self, earlier: Side<'_>, later: Side<'_>) -> bool {
        let (Some(listed), Some(_)) = (earlier.listed, later.stamp.born) else {
            return false;
        };
        let last_write_time = listed
            .write_history
            .get_write_time(self.get_shared_end().saturating_sub(1));
        let duration = last_write_time
            .saturating_mul(1000)
            .saturating_sub(listed.get_first_write_time());
        duration > TOLERANCE && may_be_copied(later.stamp)
    }

    fn is_live_file_shorter(&self) -> bool {
        !self.newer.location.is_rotation() && self.length_order.is_gt()
    }

    /// Whether the present content of `newer` can have begun before `older` did. If that or a newer rotation is no prefix of it,
    /// that proves a later truncation.
    fn may_be_source(&self) -> bool {
        let (files, live) = (self.files, self.newer);
        let start_time = self.older.stamp.get_start_time();
        let max_time = start_time.saturating_sub(TOLERANCE);
        // A logger compresses its renamed file just after it has created the next, and gives the archive no other time.
        let may_be_loggers_archive = files.files[self.older.index]
            .file
            .fingerprint
            .compression
            .is_some()
            && self.older.stamp.born <= Some(self.older.stamp.modified);
        let has_begun = live.get_start_time()
            < if may_be_loggers_archive {
                max_time
            } else {
                start_time
            };
        let is_known_before = live
            .listed
            .is_some_and(|it| it.get_first_write_time() <= start_time);
        let proves_truncation = |index: usize| {
            files.files[index].get_stamp().get_start_time() >= max_time
                && files
                    .get_location(index)
                    .compare_ages(self.older.location)
                    .is_ge()
                && files
                    .compare_samples(index, live.index)
                    .is_none_or(Ordering::is_gt)
        };
        self.older.listed.is_none()
            && (live.stamp.born.is_none() || is_known_before || has_begun)
            && !files
                .list_rotations(self.older.index)
                .any(proves_truncation)
    }

    /// Row 9.
    pub fn is_later_run(&self) -> bool {
        let (older, newer) = (self.older, self.newer);
        if older.location.compare_ages(newer.location).is_eq() {
            false
        } else if newer.location.is_rotation() {
            older.stamp.modified < newer.stamp.modified
        } else if self.is_live_file_shorter() {
            true
        } else if self.may_be_source() {
            self.length_order.is_eq() && self.get_copy_time() < newer.stamp.modified
        } else {
            !self.may_be_editor_backup() && !self.may_be_prompt_copy()
        }
    }

    /// Whether `older` is a plain file that was begun when `newer` had all its content. So is the copy of `renamecopy`, if the
    /// same text is logged again at once.
    fn may_be_prompt_copy(&self) -> bool {
        let (files, older) = (self.files, self.older);
        older.listed.is_none()
            && files.files[older.index]
                .file
                .fingerprint
                .compression
                .is_none()
            && self.newer.stamp.modified <= older.stamp.get_start_time()
    }

    /// An editor writes the new file, and then renames the old one. Within one clock tick, that equals a rotation and a run.
    fn may_be_editor_backup(&self) -> bool {
        let (backup, edited) = (self.older.stamp, self.newer.stamp);
        let is_numbered = matches!(self.older.location.rank, NameRank::Numbered(_));
        self.length_order.is_eq()
            && backup.born < edited.born
            && edited.born <= Some(backup.changed - i64::from(is_numbered))
            && (0..=MAX_COPY_DURATION).contains(&backup.changed.saturating_sub(edited.modified))
    }
}
