//! Reads files to tell whether the content of one starts that of another.

use crate::cache::Cache;
use crate::cursor::FileCursor;
use crate::decode::{Compression, MAX_SMALL_CONTENT_LENGTH};
use crate::discovery::Member;
use crate::error::ReadError;
use crate::file::LogFile;
use crate::fingerprint::{Fingerprint, PREFIX_LENGTH};
use crate::mark::{ContentMark, MARK_LENGTH};
use crate::names::{is_temporary_name, strip_compression};
use crate::stamp::Stamp;
use std::cell::Cell;
use std::cmp::Ordering;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

/// Up to this size, a compressed file is decoded at each listing while it is written.
const SMALL_ARCHIVE_SIZE: u64 = 64 << 10;
/// With several threads, xz writes nothing while it compresses a block, which can take a minute on a busy host.
const MAX_XZ_PAUSE: Duration = Duration::from_secs(300);

#[derive(Clone, Copy)]
pub(crate) struct ObservedFile<'a> {
    pub member: &'a Member,
    pub fingerprint: &'a Arc<Fingerprint>,
}

/// Serves one observation.
pub(crate) struct Comparer<'a> {
    cache: &'a Arc<Cache>,
    is_outdated: Cell<bool>,
}

impl<'a> Comparer<'a> {
    pub fn new(cache: &'a Arc<Cache>) -> Comparer<'a> {
        Comparer {
            cache,
            is_outdated: Cell::new(false),
        }
    }

    /// Whether a file has moved or changed since its observation, so that another observation gives better answers.
    pub fn is_outdated(&self) -> bool {
        self.is_outdated.get()
    }

    /// Makes the observation outdated if `file` has changed since.
    pub fn check_stamp(&self, file: ObservedFile<'_>) {
        if file.fingerprint.binary_log.is_some() {
            self.check_presence(file);
        } else if Stamp::read(&file.member.real_path).ok() != Some(file.fingerprint.stamp) {
            self.is_outdated.set(true);
        }
    }

    /// Makes the observation outdated if `file` has been removed, replaced or truncated since.
    pub fn check_presence(&self, file: ObservedFile<'_>) {
        let observed = file.fingerprint.stamp;
        let is_present = |stamp: Stamp| {
            (stamp.inode, stamp.born) == (observed.inode, observed.born)
                && (stamp.size >= observed.size || file.fingerprint.binary_log.is_some())
        };
        if !Stamp::read(&file.member.real_path).is_ok_and(is_present) {
            self.is_outdated.set(true);
        }
    }

    fn check_result<T>(&self, result: Result<T, ReadError>) -> Option<T> {
        if matches!(result, Err(ReadError::Gone)) {
            self.is_outdated.set(true);
        }
        result.ok()
    }

    /// The order of the lengths of both contents, unless their samples show that neither starts the other.
    pub fn compare_samples(
        &self,
        first: ObservedFile<'_>,
        second: ObservedFile<'_>,
    ) -> Option<Ordering> {
        let (own, other) = (first.fingerprint, second.fingerprint);
        if !own.starts_like(other) {
            return None;
        }
        if own.head.len().min(other.head.len()) < MARK_LENGTH {
            return Some(own.head.len().cmp(&other.head.len()));
        }
        for (archive, source, order) in [
            (first, second, Ordering::Less),
            (second, first, Ordering::Greater),
        ] {
            if archive.is_being_compressed_from(source) {
                return Some(order);
            }
            if have_same_base_name(&archive.member.real_path, &source.member.real_path) {
                archive.fingerprint.inherit_from(source.fingerprint);
            }
        }
        let get_order = || first.get_end_offset().cmp(&second.get_end_offset());
        let has_prefix = || {
            if own.prefix_hash.is_some() && other.prefix_hash.is_some() {
                self.share_decoding(first, second)?;
                self.read_end_mark(first)?;
                self.read_end_mark(second)?;
            }
            match get_order() {
                Ordering::Greater => self.has_mark(first, &self.read_end_mark(second)?),
                _ => self.has_mark(second, &self.read_end_mark(first)?),
            }
        };
        self.check_result(has_prefix())
            .unwrap_or(true)
            .then(get_order)
    }

    /// Whether all bytes agree, where [`Self::compare_samples`] has found that `shorter` starts `longer`. Samples decide
    /// about a damaged or unfinished archive. `None` if a file cannot be read.
    pub fn verify_prefix(
        &self,
        shorter: ObservedFile<'_>,
        longer: ObservedFile<'_>,
    ) -> Option<bool> {
        let compare_hashes = || {
            if shorter.fingerprint.head.len() < MARK_LENGTH
                || shorter.is_being_compressed_from(longer)
                || self.share_decoding(shorter, longer)?
            {
                return Ok(true);
            }
            let end = self.read_end_mark(shorter)?.offset;
            let hashes = (self.hash_content(longer, end)?).zip(self.hash_content(shorter, end)?);
            let is_damaged = |file: ObservedFile<'_>| file.fingerprint.get_damage().is_some();
            Ok(hashes.is_none_or(|(own, other)| own == other)
                || is_damaged(shorter)
                || is_damaged(longer))
        };
        self.check_result(compare_hashes())
    }

    /// Whether `file` holds the content of `earlier`, which no file has any more, or is a copy of it that was cut short.
    /// Where the proof would cost a pass over an archive, equal starts suffice: an ID only names content, and readers and
    /// marks verify it again.
    pub fn may_continue(&self, file: ObservedFile<'_>, earlier: &Fingerprint) -> bool {
        let current = file.fingerprint;
        let is_cheap = current.compression.is_none()
            || current.prefix_hash.is_none()
            || earlier
                .get_end_mark()
                .is_some_and(|end| end.offset <= MAX_SMALL_CONTENT_LENGTH);
        let read_marks = || self.open_cursor(file)?.is_continuation_of(earlier);
        earlier.starts_like(current)
            && (!is_cheap || self.check_result(read_marks()) != Some(false))
    }

    /// The first `PREFIX_LENGTH` bytes of the content, or its head if those cannot be read.
    pub fn read_prefix(&self, file: ObservedFile<'_>) -> Vec<u8> {
        let content = file.fingerprint;
        let read_text = || {
            let mut text = vec![0; PREFIX_LENGTH];
            let length = self.open_cursor(file)?.read_at(content.start, &mut text)?;
            text.truncate(length);
            Ok(text)
        };
        let text = (content.head.len() == MARK_LENGTH).then(|| self.check_result(read_text()));
        text.flatten().unwrap_or_else(|| content.head.to_vec())
    }

    /// Returns whether both files are archives with the same bytes. If so, both then know their end, for which at most one
    /// is decoded.
    fn share_decoding(
        &self,
        first: ObservedFile<'_>,
        second: ObservedFile<'_>,
    ) -> Result<bool, ReadError> {
        let (own, copy) = (first.fingerprint, second.fingerprint);
        let is_identical = own.compression.is_some()
            && own.get_archive_key() == copy.get_archive_key()
            && own.hash_archive(&first.member.real_path)?
                == copy.hash_archive(&second.member.real_path)?;
        if is_identical {
            own.adopt_decoding(copy);
            self.read_end_mark(first)?;
            copy.adopt_decoding(own);
        }
        Ok(is_identical)
    }

    fn hash_content(&self, file: ObservedFile<'_>, end: u64) -> Result<Option<u64>, ReadError> {
        match file.fingerprint.look_up_content_hash(end) {
            None => self.open_cursor(file)?.hash_content(end),
            hash => Ok(hash),
        }
    }

    fn read_end_mark(&self, file: ObservedFile<'_>) -> Result<ContentMark, ReadError> {
        if file.fingerprint.get_end_mark().is_none() {
            self.open_cursor(file)?.decode_to_end(&|| ())?;
        }
        file.fingerprint.get_end_mark().ok_or(ReadError::Gone)
    }

    /// Whether the content of `file` has `mark`. `None` if it cannot be read.
    pub fn check_mark(&self, file: ObservedFile<'_>, mark: &ContentMark) -> Option<bool> {
        self.check_result(self.has_mark(file, mark))
    }

    fn has_mark(&self, file: ObservedFile<'_>, mark: &ContentMark) -> Result<bool, ReadError> {
        (file.fingerprint.look_up_mark(mark))
            .map_or_else(|| self.open_cursor(file)?.has_mark(mark), Ok)
    }

    fn open_cursor(&self, file: ObservedFile<'_>) -> Result<FileCursor, ReadError> {
        FileCursor::open(
            LogFile::open(&file.member.real_path)?,
            file.fingerprint,
            self.cache,
        )
    }
}

/// Whether the paths differ only by what a compressor adds.
pub(crate) fn have_same_base_name(first: &Path, second: &Path) -> bool {
    first.parent() == second.parent()
        && first.file_name().map(strip_compression) == second.file_name().map(strip_compression)
}

impl ObservedFile<'_> {
    /// The end of the readable content. It is `u64::MAX` for a long archive that was never decoded.
    pub fn get_end_offset(&self) -> u64 {
        self.fingerprint
            .get_end_mark()
            .map_or(u64::MAX, |end| end.offset)
    }

    /// Whether this is an archive that is still written from `source`, and not one that `source` is extracted from.
    fn is_being_compressed_from(&self, source: ObservedFile<'_>) -> bool {
        let (archive, plain) = (self.fingerprint, source.fingerprint);
        archive.compression.is_some()
            && plain.compression.is_none()
            && plain.prefix_hash.is_some()
            && (SMALL_ARCHIVE_SIZE..plain.stamp.size).contains(&archive.stamp.size)
            && plain.stamp.modified <= archive.stamp.changed
            && (archive.stamp.born.zip(plain.stamp.born)).is_none_or(|(own, other)| own >= other)
            && (have_same_base_name(&self.member.real_path, &source.member.real_path)
                || (is_temporary_name(source.member.get_name())
                    && plain.stamp.changed <= archive.stamp.changed))
            && (archive.stamp.is_recent() || self.is_paused_xz_archive())
    }

    /// Whether this is an xz archive without the footer of its stream, which has changed within [`MAX_XZ_PAUSE`].
    fn is_paused_xz_archive(&self) -> bool {
        let Fingerprint {
            stamp, compression, ..
        } = **self.fingerprint;
        let lacks_footer = |file: Arc<LogFile>| {
            let mut end = [0; 2];
            let length = file.read_at(stamp.size.saturating_sub(2), &mut end);
            // Null bytes may pad a finished stream.
            length.is_ok_and(|length| length == 2) && &end != b"YZ" && end != [0; 2]
        };
        compression == Some(Compression::Xz)
            && stamp.get_age() < MAX_XZ_PAUSE
            && LogFile::open(&self.member.real_path).is_ok_and(lacks_footer)
    }
}
