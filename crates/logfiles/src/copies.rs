//! Finds the files of a stream whose whole content another of its files holds too: the two sides of a
//! copytruncate or a compression in progress, and restored copies.

use crate::cache::Cache;
use crate::cursor::FileCursor;
use crate::discovery::Member;
use crate::error::ReadError;
use crate::file::LogFile;
use crate::fingerprint::{Fingerprint, find_timed_line_end};
use crate::generation::Generation;
use crate::mark::{ContentMark, MARK_LENGTH};
use crate::names::{NameRank, strip_compression};
use crate::observe::StreamObservation;
use crate::stamp::Stamp;
use crate::stream::Stream;
use foldhash::HashMap;
use regex::bytes::Regex;
use std::cmp::Reverse;
use std::fs;
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, UNIX_EPOCH};

/// Up to this size, a compressed file is decoded at each listing while it is written.
const SMALL_ARCHIVE_SIZE: u64 = 64 << 10;

/// A file that has content.
pub(crate) struct Candidate<'a> {
    pub member_index: usize,
    pub member: &'a Member,
    pub fingerprint: Arc<Fingerprint>,
}

/// Keeps the longest file of each content, in the given order. [`ReadError::Gone`] asks for another listing.
pub(crate) fn remove_copies(
    candidates: &mut Vec<Candidate<'_>>,
    cache: &Arc<Cache>,
) -> Result<(), ReadError> {
    // In this order, the files that start with a file's head follow it directly.
    let mut order: Vec<usize> = (0..candidates.len()).collect();
    order.sort_by_key(|&index| {
        (
            candidates[index].fingerprint.start,
            &*candidates[index].fingerprint.head,
        )
    });
    let mut is_copy = vec![false; candidates.len()];
    for (position, &first_index) in order.iter().enumerate() {
        let first = &candidates[first_index];
        for &second_index in &order[position + 1..] {
            let second = &candidates[second_index];
            if is_copy[first_index] || !second.fingerprint.head.starts_with(&first.fingerprint.head)
            {
                break;
            }
            if !is_copy[second_index] && first.fingerprint.starts_like(&second.fingerprint) {
                match find_copy(first, second, cache) {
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

/// Answers the one question about content that fingerprints leave open.
pub(crate) trait ContentComparer {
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

/// Keeps the longer of a live file and its copy in a stream of the same name that has no live file, as with
/// logrotate's `olddir`. `streams` were created from `observations`.
pub(crate) fn remove_copies_between_streams(
    streams: &mut [Stream],
    observations: &[StreamObservation],
    comparer: &impl ContentComparer,
) {
    let pairs = || streams.iter().zip(observations);
    let mut holders: HashMap<_, Vec<_>> = HashMap::default();
    for (stream, observed) in pairs().filter(|(_, observed)| !observed.files.has_live_file()) {
        holders
            .entry(observed.files.get_name())
            .or_default()
            .push(stream);
    }
    if holders.is_empty() {
        return;
    }
    let mut removed_ids = Vec::new();
    for (stream, observed) in pairs() {
        let live_file = stream
            .generations
            .last()
            .filter(|file| file.path == stream.path);
        let Some((source, holders)) = live_file.zip(holders.get(observed.files.get_name())) else {
            continue;
        };
        let files = holders.iter().flat_map(|holder| &holder.generations);
        for copy in files.filter(|file| file.id != source.id && is_copy_of(file, source, comparer))
        {
            let is_longer = copy.fingerprint.get_length() > source.length;
            removed_ids.push(if is_longer { source.id } else { copy.id });
        }
    }
    streams.iter_mut().for_each(|stream| {
        stream
            .generations
            .retain(|file| !removed_ids.contains(&file.id))
    });
}

/// Whether one file is a prefix of the other. If one has just been truncated or compressed, their starts decide.
fn is_copy_of(copy: &Generation, source: &Generation, comparer: &impl ContentComparer) -> bool {
    let differs = |file: &Generation, other: &Generation| {
        !comparer.may_continue(&file.real_path, &file.fingerprint, &other.fingerprint)
    };
    // Even the first bytes of a copy are one, if they end within a line.
    let is_fragment =
        !copy.fingerprint.head.contains(&b'\n') && copy.file_size < MARK_LENGTH as u64;
    copy.fingerprint.starts_like(&source.fingerprint)
        && (is_fragment
            || (copy.fingerprint.is_short_copy_of(&source.fingerprint)
                && !differs(copy, source)
                && !differs(source, copy)))
}

/// Which of two files that start alike adds nothing to the other, if any.
fn find_copy<'a, 'b>(
    first: &'a Candidate<'b>,
    second: &'a Candidate<'b>,
    cache: &Arc<Cache>,
) -> Result<Option<&'a Candidate<'b>>, ReadError> {
    let is_one_name = have_same_base_name(first.member, second.member);
    for (archive, source) in [(first, second), (second, first)] {
        let is_source =
            source.fingerprint.compression.is_none() && source.fingerprint.prefix_hash.is_some();
        if is_one_name && is_source && archive.is_being_compressed() {
            return Ok(Some(archive));
        }
        if is_one_name {
            archive.fingerprint.inherit_from(&source.fingerprint);
        }
    }
    let mut pair = [
        (first, first.read_end_mark(cache)?),
        (second, second.read_end_mark(cache)?),
    ];
    pair.sort_by_key(|(candidate, end)| (end.offset, candidate.get_preference()));
    let [(shorter, shorter_end), (longer, longer_end)] = pair;
    if !longer.has_mark(&shorter_end, cache)? {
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
    Ok((!shorter.may_recur() || shorter.may_be_copied_from(longer)).then_some(shorter))
}

/// Whether the names differ only by what a compressor adds.
pub(crate) fn have_same_base_name(first: &Member, second: &Member) -> bool {
    strip_compression(first.get_name()) == strip_compression(second.get_name())
        && first.real_path.parent() == second.real_path.parent()
}

impl Candidate<'_> {
    fn is_being_compressed(&self) -> bool {
        let Fingerprint {
            compression, stamp, ..
        } = &*self.fingerprint;
        compression.is_some() && stamp.size > SMALL_ARCHIVE_SIZE && stamp.is_recent()
    }

    /// Of two files with equal content, the greater is kept: it can still grow, or is cheaper to read.
    fn get_preference(&self) -> impl Ord {
        let is_intact = self.fingerprint.get_damage().is_none();
        let name_length = self.member.get_name().len();
        (
            is_intact,
            self.fingerprint.compression.is_none(),
            Reverse(name_length),
            self.member_index,
        )
    }

    /// Whether a program may write the same content again: whole lines without a date, such as a banner, or the
    /// output of a daily job that has only times of day.
    fn may_recur(&self) -> bool {
        static DATE: LazyLock<Regex> = LazyLock::new(|| {
            let month = "(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*";
            let pattern = format!(
                r"(?-u)\d{{4}}[-/.]\d\d?[-/.]\d|\d[-/]\d\d?[-/]\d\d|\d\.\d\d\.\d{{4}}|\d{{8}}|\d{{4,6}} \d\d:\d\d|\b{month}[ /-]+\d"
            );
            Regex::new(&pattern).expect("the pattern is valid")
        });
        let head = &self.fingerprint.head;
        let has_whole_lines = match head.len() {
            MARK_LENGTH => self.fingerprint.prefix_hash.is_none(),
            _ => head.ends_with(b"\n"),
        };
        let timed_lines = find_timed_line_end(head).map(|end| &head[..end]);
        has_whole_lines && timed_lines.is_none_or(|lines| !DATE.is_match(lines))
    }

    /// A copy is created and written after the creation of its source: the live file or, with logrotate's `renamecopy`, its `.tmp`.
    /// A renamed predecessor was created before it.
    fn may_be_copied_from(&self, source: &Candidate<'_>) -> bool {
        let get_birth =
            |file: &Candidate<'_>| fs::metadata(&file.member.real_path).ok()?.created().ok();
        let source_birth = get_birth(source);
        source.member.rank >= NameRank::Renamed
            && self.fingerprint.compression.is_none()
            && get_birth(self) >= source_birth
            && Some(UNIX_EPOCH + Duration::from_nanos(self.fingerprint.stamp.modified as u64))
                >= source_birth
    }

    fn read_end_mark(&self, cache: &Arc<Cache>) -> Result<ContentMark, ReadError> {
        if self.fingerprint.get_end_mark().is_none() {
            self.open_cursor(cache)?.decode_to_end(&|| ())?;
        }
        self.fingerprint.get_end_mark().ok_or(ReadError::Gone)
    }

    fn has_mark(&self, mark: &ContentMark, cache: &Arc<Cache>) -> Result<bool, ReadError> {
        self.fingerprint
            .look_up_mark(mark)
            .map_or_else(|| self.open_cursor(cache)?.has_mark(mark), Ok)
    }

    fn open_cursor(&self, cache: &Arc<Cache>) -> Result<FileCursor, ReadError> {
        FileCursor::open(
            LogFile::open(&self.member.real_path)?,
            &self.fingerprint,
            cache,
        )
    }
}
