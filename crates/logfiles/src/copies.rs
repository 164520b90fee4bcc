//! Finds the files of a stream whose whole content another of its files holds too: the two sides of a
//! copytruncate or a compression in progress, and restored copies.

mod between_streams;
mod recurring;

pub(crate) use between_streams::remove_copies_between_streams;

use crate::cache::Cache;
use crate::cursor::FileCursor;
use crate::discovery::Member;
use crate::error::ReadError;
use crate::file::LogFile;
use crate::fingerprint::{Fingerprint, LocalTime};
use crate::mark::{ContentMark, MARK_LENGTH};
use crate::names::{NameRank, strip_compression};
use crate::reconcile::StreamState;
use crate::stamp::{Stamp, get_birth_time};
use recurring::StreamChange;
use std::cell::OnceCell;
use std::cmp::Reverse;
use std::fs;
use std::path::Path;
use std::sync::Arc;

/// The coarsest resolution of a modification time, in nanoseconds.
pub(crate) const MODIFICATION_TIME_RESOLUTION: i64 = 2_000_000_000;
/// Up to this size, a compressed file is decoded at each listing while it is written.
const SMALL_ARCHIVE_SIZE: u64 = 64 << 10;
/// The bytes at the end of a file that are searched for its last timestamp.
const TAIL_LENGTH: usize = 16 << 10;

/// A file that has content.
pub(crate) struct Candidate<'a> {
    pub member_index: usize,
    pub member: &'a Member,
    pub fingerprint: Arc<Fingerprint>,
    /// These two are read at most once for all the files that this one is compared with.
    pub lacks_event_times: OnceCell<Result<bool, ReadError>>,
    pub last_time: OnceCell<Option<LocalTime>>,
}

/// Keeps the longest file of each content, in the given order. [`ReadError::Gone`] asks for another listing.
pub(crate) fn remove_copies(
    candidates: &mut Vec<Candidate<'_>>,
    previous: Option<&StreamState>,
    cache: &Arc<Cache>,
) -> Result<(), ReadError> {
    // The previous listing has compared each pair of these.
    let is_unchanged = Vec::from_iter(candidates.iter().map(|file| file.is_listed_in(previous)));
    if !is_unchanged.contains(&false) {
        return Ok(());
    }
    // In this order, the files that start with a file's head follow it directly.
    let mut order: Vec<usize> = (0..candidates.len()).collect();
    order.sort_by_key(|&index| {
        (
            candidates[index].fingerprint.start,
            &*candidates[index].fingerprint.head,
        )
    });
    let change = StreamChange {
        candidates,
        previous,
    };
    let mut is_copy = vec![false; candidates.len()];
    for (position, &first_index) in order.iter().enumerate() {
        let first = &candidates[first_index];
        for &second_index in &order[position + 1..] {
            let second = &candidates[second_index];
            if is_copy[first_index] || !second.fingerprint.head.starts_with(&first.fingerprint.head)
            {
                break;
            }
            if !(is_copy[second_index] || is_unchanged[first_index] && is_unchanged[second_index])
                && first.fingerprint.starts_like(&second.fingerprint)
                && first.member.groups.get_named_groups() == second.member.groups.get_named_groups()
            {
                match find_copy(first, second, change, cache) {
                    Ok(Some(copy)) if copy.member_index == first.member_index => {
                        is_copy[first_index] = true
                    }
                    Ok(copy) => is_copy[second_index] = copy.is_some(),
                    Err(error) => return Err(error),
                }
            }
        }
    }
    let mut is_copy = is_copy.into_iter();
    candidates.retain(|_| is_copy.next() == Some(false));
    Ok(())
}

#[derive(Clone, Copy)]
pub(crate) struct ObservedFile<'a> {
    pub member: &'a Member,
    pub fingerprint: &'a Arc<Fingerprint>,
}

/// Answers the questions about files that fingerprints leave open.
pub(crate) trait ContentComparer {
    /// Whether `longer`, which starts like `shorter`, starts with all of its content. If one has just been truncated
    /// or removed, their lengths decide.
    fn is_prefix(&self, shorter: ObservedFile<'_>, longer: ObservedFile<'_>) -> bool;

    /// In nanoseconds since the Unix epoch.
    fn read_birth_time(&self, path: &Path) -> Option<i64>;

    fn read_stamp(&self, path: &Path) -> Option<Stamp>;

    /// The last time near the end of `file`, unless that is a long archive.
    fn read_last_time(&self, file: ObservedFile<'_>) -> Option<LocalTime>;

    /// False only if the file at `path`, which has `fingerprint` and starts like `original`, is known to differ from it.
    fn may_continue(
        &self,
        path: &Path,
        fingerprint: &Arc<Fingerprint>,
        original: &Fingerprint,
    ) -> bool;
}

/// Reads the file.
impl ContentComparer for Arc<Cache> {
    fn is_prefix(&self, shorter: ObservedFile<'_>, longer: ObservedFile<'_>) -> bool {
        shorter.is_being_compressed_from(longer, self)
            || longer.starts_with(shorter, self).unwrap_or_else(|error| {
                error == ReadError::Gone
                    && shorter.fingerprint.get_length() <= longer.fingerprint.get_length()
            })
    }

    fn read_birth_time(&self, path: &Path) -> Option<i64> {
        get_birth_time(&fs::metadata(path).ok()?)
    }

    fn read_stamp(&self, path: &Path) -> Option<Stamp> {
        Stamp::read(path).ok()
    }

    fn read_last_time(&self, file: ObservedFile<'_>) -> Option<LocalTime> {
        let content = file.fingerprint;
        let is_cheap = content.compression.is_none() || content.prefix_hash.is_none();
        let length = content.get_length().filter(|_| is_cheap)?;
        let offset = length.saturating_sub(TAIL_LENGTH as u64);
        LocalTime::find_last(&file.read_text(offset, TAIL_LENGTH, self).ok()?)
    }

    fn may_continue(
        &self,
        path: &Path,
        fingerprint: &Arc<Fingerprint>,
        original: &Fingerprint,
    ) -> bool {
        let file = LogFile::open(path).map_err(ReadError::from);
        let cursor = file.and_then(|file| FileCursor::open(file, fingerprint, self));
        cursor.and_then(|mut cursor| cursor.is_continuation_of(original)) != Ok(false)
    }
}

/// Which of two files that start alike adds nothing to the other, if any.
fn find_copy<'a, 'b>(
    first: &'a Candidate<'b>,
    second: &'a Candidate<'b>,
    change: StreamChange<'_>,
    cache: &Arc<Cache>,
) -> Result<Option<&'a Candidate<'b>>, ReadError> {
    let is_one_name = have_same_base_name(first.member, second.member);
    for (archive, source) in [(first, second), (second, first)] {
        if is_one_name
            && archive
                .as_file()
                .is_being_compressed_from(source.as_file(), cache)
        {
            return Ok(Some(archive));
        }
        if is_one_name {
            archive.fingerprint.inherit_from(&source.fingerprint);
        }
    }
    first.as_file().share_decoding(second.as_file(), cache)?;
    let mut pair = [
        (first, first.as_file().read_end_mark(cache)?),
        (second, second.as_file().read_end_mark(cache)?),
    ];
    pair.sort_by_key(|(candidate, end)| (end.offset, candidate.get_preference()));
    let [(shorter, shorter_end), (longer, longer_end)] = pair;
    if !longer.as_file().starts_with(shorter.as_file(), cache)? {
        return Ok(None);
    }
    if is_one_name {
        return Ok(Some(shorter));
    }
    if shorter.member.rank == NameRank::Live && shorter_end.offset < longer_end.offset {
        // A copy is never longer than its source, unless the source has grown since it was examined.
        let stamp = Stamp::read(&shorter.member.real_path)?;
        return if stamp == shorter.fingerprint.stamp {
            Ok(None)
        } else {
            Err(ReadError::Gone)
        };
    }
    let is_equal = shorter_end.offset == longer_end.offset;
    let may_recur = (shorter.fingerprint.may_recur()
        && !change.ends_with_event_of(shorter, longer, cache))
        || shorter
            .fingerprint
            .may_recur_unterminated(&longer.fingerprint);
    if !may_recur && change.are_separate_runs(shorter, longer, is_equal, cache)? {
        return Ok(None);
    }
    if !may_recur || change.is_copy(shorter, longer, cache) {
        return Ok(Some(shorter));
    }
    if is_equal && change.is_later_copy(longer, shorter) {
        return Ok(Some(longer));
    }
    Ok((is_equal && shorter.is_same_rotation(longer)).then_some(shorter))
}

/// Whether the names differ only by what a compressor adds.
fn have_same_base_name(first: &Member, second: &Member) -> bool {
    strip_compression(first.get_name()) == strip_compression(second.get_name())
        && first.real_path.parent() == second.real_path.parent()
}

impl Candidate<'_> {
    /// Whether a compressor may have written `archive` from this file. It is then no older than this file's content,
    /// and a live file is not left beside its finished archive.
    pub fn may_be_source_of(&self, archive: &Member) -> bool {
        if !have_same_base_name(self.member, archive) {
            return false;
        }
        let Ok(stamp) = Stamp::read(&archive.real_path) else {
            return false;
        };
        let [own_birth_time, birth_time] = [self.member, archive]
            .map(|member| get_birth_time(&fs::metadata(&member.real_path).ok()?));
        (own_birth_time.zip(birth_time)).is_none_or(|(own, archive)| own <= archive)
            && self.fingerprint.stamp.modified
                <= stamp.modified.saturating_add(MODIFICATION_TIME_RESOLUTION)
            && (self.member.rank != NameRank::Live || stamp.is_recent())
    }

    /// Whether the listing that has left `previous` had this file as a generation, with its current path and stamp.
    fn is_listed_in(&self, previous: Option<&StreamState>) -> bool {
        let identity =
            previous.and_then(|it| it.identities.get(&self.fingerprint.stamp.get_file_id()));
        identity
            .and_then(|it| it.generation.as_ref())
            .is_some_and(|listed| {
                Arc::ptr_eq(&listed.fingerprint, &self.fingerprint)
                    && listed.real_path.as_os_str() == self.member.real_path.as_os_str()
            })
    }

    fn as_file(&self) -> ObservedFile<'_> {
        ObservedFile {
            member: self.member,
            fingerprint: &self.fingerprint,
        }
    }

    /// Of two files with equal content, the greater is kept: it can still grow, or is cheaper to read.
    fn get_preference(&self) -> impl Ord {
        let is_intact = self.fingerprint.get_damage().is_none();
        let name_length = self.member.get_name().len();
        (
            is_intact,
            self.fingerprint.compression.is_none(),
            !self.member.is_archived,
            Reverse(name_length),
            self.member_index,
        )
    }
}

impl ObservedFile<'_> {
    /// Whether this is an archive that is still written from `source`, and not one that `source` is extracted from.
    fn is_being_compressed_from(
        &self,
        source: ObservedFile<'_>,
        comparer: &impl ContentComparer,
    ) -> bool {
        let (archive, plain) = (self.fingerprint, source.fingerprint);
        archive.compression.is_some()
            && plain.compression.is_none()
            && plain.prefix_hash.is_some()
            && (SMALL_ARCHIVE_SIZE..plain.stamp.size).contains(&archive.stamp.size)
            && archive.stamp.is_recent()
            && plain.stamp.modified <= archive.stamp.changed
            && self.is_created_after(source, comparer)
    }

    /// True also if that is unknown.
    fn is_created_after(&self, other: ObservedFile<'_>, comparer: &impl ContentComparer) -> bool {
        let [own, other] =
            [self, &other].map(|file| comparer.read_birth_time(&file.member.real_path));
        own.zip(other).is_none_or(|(own, other)| own >= other)
    }

    /// A copy is created and written after the creation of its source: the live file or, with logrotate's `renamecopy`, its `.tmp`.
    /// A renamed predecessor was created before it. A source that was written later without growing has been rewritten.
    fn may_be_copied_from(
        &self,
        source: ObservedFile<'_>,
        comparer: &impl ContentComparer,
    ) -> bool {
        let (stamp, source_stamp) = (self.fingerprint.stamp, source.fingerprint.stamp);
        let is_rewritten = stamp.size == source_stamp.size
            && source_stamp.modified > stamp.modified.saturating_add(MODIFICATION_TIME_RESOLUTION);
        source.member.rank >= NameRank::Renamed
            && self.fingerprint.compression.is_none()
            && !is_rewritten
            && self.is_created_after(source, comparer)
            && Some(stamp.modified) >= comparer.read_birth_time(&source.member.real_path)
    }

    /// Whether this file starts with all the content of `other`. Samples decide only about a damaged archive.
    fn starts_with(&self, other: ObservedFile<'_>, cache: &Arc<Cache>) -> Result<bool, ReadError> {
        if self.share_decoding(other, cache)? {
            return Ok(true);
        }
        let end = other.read_end_mark(cache)?;
        if !self.has_mark(&end, cache)? {
            return Ok(false);
        }
        if end.offset <= MARK_LENGTH as u64 {
            return Ok(true);
        }
        let own_hash = self.hash_content(end.offset, cache)?;
        let hashes = own_hash.zip(other.hash_content(end.offset, cache)?);
        let is_damaged = |file: &ObservedFile<'_>| file.fingerprint.get_damage().is_some();
        Ok(
            hashes.is_none_or(|(own, other)| own == other)
                || is_damaged(self)
                || is_damaged(&other),
        )
    }

    /// Returns whether both files are archives with the same bytes. If so, both then know their end, for which at most one
    /// is decoded.
    fn share_decoding(
        &self,
        other: ObservedFile<'_>,
        cache: &Arc<Cache>,
    ) -> Result<bool, ReadError> {
        let (own, copy) = (self.fingerprint, other.fingerprint);
        let is_identical = own.compression.is_some()
            && own.get_archive_key() == copy.get_archive_key()
            && own.hash_archive(&self.member.real_path)?
                == copy.hash_archive(&other.member.real_path)?;
        if is_identical {
            own.adopt_decoding(copy);
            self.read_end_mark(cache)?;
            copy.adopt_decoding(own);
        }
        Ok(is_identical)
    }

    fn hash_content(&self, end: u64, cache: &Arc<Cache>) -> Result<Option<u64>, ReadError> {
        match self.fingerprint.look_up_content_hash(end) {
            None => self.open_cursor(cache)?.hash_content(end),
            hash => Ok(hash),
        }
    }

    pub fn read_end_mark(&self, cache: &Arc<Cache>) -> Result<ContentMark, ReadError> {
        if self.fingerprint.get_end_mark().is_none() {
            self.open_cursor(cache)?.decode_to_end(&|| ())?;
        }
        self.fingerprint.get_end_mark().ok_or(ReadError::Gone)
    }

    fn read_text(
        &self,
        offset: u64,
        max_length: usize,
        cache: &Arc<Cache>,
    ) -> Result<Vec<u8>, ReadError> {
        let mut text = vec![0; max_length];
        let length = match self.open_cursor(cache)?.read_at(offset, &mut text) {
            Err(ReadError::Damaged(_)) => 0,
            result => result?,
        };
        text.truncate(length);
        Ok(text)
    }

    fn has_mark(&self, mark: &ContentMark, cache: &Arc<Cache>) -> Result<bool, ReadError> {
        self.fingerprint
            .look_up_mark(mark)
            .map_or_else(|| self.open_cursor(cache)?.has_mark(mark), Ok)
    }

    fn open_cursor(&self, cache: &Arc<Cache>) -> Result<FileCursor, ReadError> {
        FileCursor::open(
            LogFile::open(&self.member.real_path)?,
            self.fingerprint,
            cache,
        )
    }
}
