//! Identifies the content of one file from a few short reads.

use crate::binary::BinaryLog;
use crate::cursor::FileCursor;
use crate::decode::{
    Archive, Checkpoints, Compression, DecodedEnd, Decompressor, MAGIC_LENGTH,
    MAX_SMALL_CONTENT_LENGTH,
};
use crate::error::ReadError;
use crate::file::{LogFile, clip_buffer};
use crate::mark::{ContentMark, MARK_LENGTH};
use crate::screening::is_binary;
use crate::stamp::Stamp;
use foldhash::HashSet;
use parking_lot::Mutex;
use regex::bytes::Regex;
use serde::{Deserialize, Serialize};
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, LazyLock, Weak};
use std::time::Instant;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

const HEAD_LENGTH: usize = MARK_LENGTH;
/// Longer than any banner, so that files with the same prefix hash are nearly always copies.
pub(crate) const PREFIX_LENGTH: usize = 64 << 10;
/// Bounds the marks of a live file, which an indexer may mark again at each growth.
const MAX_MARK_COUNT: usize = 4096;
/// Set in the offset of an entry of `marks` whose hash covers all the content before it. No file offset has this bit.
const CONTENT_HASH_FLAG: u64 = 1 << 63;
/// In place of the end of a content hash, for the hash of an archive's own bytes. The end of a range of them is added to it.
const ARCHIVE_HASH_END: u64 = 1 << 62;
/// Padding of up to this length is read in full whenever the file has changed.
const MAX_RESCANNED_PADDING_LENGTH: u64 = 64 << 20;
/// Bytes per second at which all other padding is read again.
const PADDING_SCAN_RATE: f64 = (16 << 20) as f64;

/// One file at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fingerprint {
    pub stamp: Stamp,
    /// Whether an equal stamp proves equal content.
    pub is_settled: bool,
    /// Marks of the file's own bytes, near its start and at its used size.
    anchors: [ContentMark; 2],
    pub compression: Option<Compression>,
    /// The offset after a leading hole of NUL bytes.
    pub start: u64,
    /// The first bytes from `start`. Empty if the file has no content.
    pub head: Arc<[u8]>,
    /// The hash of `PREFIX_LENGTH` bytes from `start`, if there are that many.
    pub prefix_hash: Option<u64>,
    pub is_binary: bool,
    /// The lines before this offset end in a lone CR, which readers return as LF. It is 0 for most files.
    pub cr_lines_end: u64,
    /// Set once a compressed file has been read to its end.
    pub decoded_end: Arc<Mutex<Option<DecodedEnd>>>,
    /// The cursor that all readers advance while the archive [`Self::needs_verification`].
    #[serde(skip)]
    pub verifier: Arc<Mutex<Weak<Mutex<FileCursor>>>>,
    /// Marks that the content is known to have. Shared with the fingerprints of the same file as it grows.
    marks: Arc<Mutex<HashSet<ContentMark>>>,
    /// The last four bytes of a gzip file: if it is complete, the length of its last member modulo 2^32.
    trailer_length: Option<u32>,
    /// When all the padding at the end of the file was last read.
    #[serde(skip)]
    padding_scan_time: Option<Instant>,
    /// `touch` may have set the modification time, not a write.
    #[serde(skip)]
    pub is_touched: bool,
    /// If it is set, all other fields describe its text.
    #[serde(skip)]
    pub binary_log: Option<Arc<dyn BinaryLog>>,
}

impl Fingerprint {
    /// Reads as little as `previous`, a fingerprint of the same inode, allows. [`ReadError::Gone`] means that
    /// the file was truncated meanwhile.
    pub fn read(
        file: &Arc<LogFile>,
        previous: Option<&Fingerprint>,
    ) -> Result<Fingerprint, ReadError> {
        let mut stamp = file.get_stamp()?;
        // Precedes the first read, which can change the access time.
        let is_touched = previous.is_some_and(|known| {
            known.stamp.size == stamp.size
                && known.stamp.modified != stamp.modified
                && file.may_be_touched_since(&known.stamp)
        });
        if previous.is_some_and(|known| {
            known.get_used_size() == stamp.size
                && known.stamp.modified != stamp.modified
                && known.has_anchors(file).unwrap_or(false)
        }) {
            // An append sets the modification time before the size, and must not pass for an overwrite.
            stamp = file.wait_for_append(stamp)?;
        }
        if !stamp.is_regular_file {
            return Err(ReadError::Gone);
        }

        let is_settled = stamp.is_settled();
        let compression = detect_compression(file)?;
        let (used_size, padding_scan_time) = match compression {
            Some(_) => (stamp.size, None),
            None => find_used_size(file, &stamp, previous)?,
        };
        // A write into the padding of a memory-mapped file need not change the stamp.
        let is_settled = is_settled && used_size == stamp.size;
        let read_anchor = |offset| file.read_mark(offset)?.ok_or(ReadError::Gone);
        let end_anchor = read_anchor(used_size)?;
        let mut marks = Arc::default();
        let mut min_start = 0;
        if let Some(previous) = previous.filter(|previous| previous.can_precede(&stamp, used_size))
            // A restore from a backup can repair an archive, and keep its samples and modification time.
            && (previous.stamp == stamp || previous.get_damage().is_none())
            && previous.has_anchors(file)?
            && !previous.stamp.is_recreated_as(&stamp)
        {
            if previous.get_used_size() == used_size || previous.prefix_hash.is_some() {
                let anchors = [previous.anchors[0], end_anchor];
                return Ok(Fingerprint {
                    stamp,
                    is_settled,
                    anchors,
                    padding_scan_time,
                    ..previous.clone()
                });
            }
            marks = previous.marks.clone();
            min_start = previous.start;
        }

        let decoded_end = Arc::default();
        let (start, prefix) = read_prefix(file, min_start, used_size, compression, &decoded_end)?;
        let head = &prefix[..prefix.len().min(HEAD_LENGTH)];
        let start_anchor = match compression {
            None => mark_head(start, head),
            Some(_) => read_anchor(stamp.size.min(MARK_LENGTH as u64))?,
        };
        let fingerprint = Fingerprint {
            stamp,
            is_settled,
            anchors: [start_anchor, end_anchor],
            compression,
            start,
            head: head.into(),
            prefix_hash: (prefix.len() == PREFIX_LENGTH).then(|| xxh3_64(&prefix)),
            is_binary: is_binary(&prefix),
            cr_lines_end: find_cr_lines_end(start, &prefix),
            decoded_end,
            verifier: Arc::default(),
            marks,
            trailer_length: read_trailer_length(file, stamp.size, compression)?,
            padding_scan_time,
            is_touched,
            binary_log: None,
        };
        if fingerprint.has_anchors(file)? {
            Ok(fingerprint)
        } else {
            Err(ReadError::Gone)
        }
    }

    /// Whether a rename or an append explains the change to `stamp`. A write that adds nothing has overwritten.
    fn can_precede(&self, stamp: &Stamp, used_size: u64) -> bool {
        let has_grown = self.compression.is_none() && used_size > self.get_used_size();
        has_grown || (used_size, stamp.modified) == (self.get_used_size(), self.stamp.modified)
    }

    /// A copy with `stamp`, which equals the present one.
    pub fn replace_stamp(&self, stamp: Stamp) -> Fingerprint {
        Fingerprint {
            stamp,
            ..self.clone()
        }
    }

    /// Makes the next listing read the file anew, as if it had been replaced.
    pub fn invalidate_samples(&mut self) {
        self.is_settled = false;
        self.anchors[0] = ContentMark::from_hash(self.anchors[0].offset, 0);
    }

    /// A copy without log text, and without the marks.
    pub fn remove_head(&self) -> Fingerprint {
        Fingerprint {
            head: Arc::default(),
            binary_log: None,
            marks: Arc::default(),
            ..self.clone()
        }
    }

    /// Undoes [`Fingerprint::remove_head`], if `later` describes the same content.
    pub fn restore_head(&mut self, later: &Fingerprint) {
        let length = (self.get_length().unwrap_or(u64::MAX)).saturating_sub(self.start);
        let head = &later.head[..length.min(later.head.len() as u64) as usize];
        self.head = head.into();
    }

    /// The size of the file without any padding at its end.
    pub fn get_used_size(&self) -> u64 {
        self.anchors[1].offset
    }

    /// Whether `file` holds this content now, possibly with more after it.
    pub fn matches(&self, file: &LogFile) -> io::Result<bool> {
        Ok((self.is_settled && file.get_stamp()? == self.stamp) || self.has_anchors(file)?)
    }

    fn has_anchors(&self, file: &LogFile) -> io::Result<bool> {
        for anchor in self.anchors {
            if file.read_mark(anchor.offset)? != Some(anchor) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether this file, which has the name and the samples of `earlier`, may differ from it elsewhere.
    pub fn may_be_edit_of(&self, earlier: &Fingerprint) -> bool {
        match self.compression {
            None => {
                self.get_used_size() == self.stamp.size
                    && self.stamp.modified != earlier.stamp.modified
            }
            Some(_) => {
                let has_grown =
                    self.stamp.inode == earlier.stamp.inode && self.stamp.size > earlier.stamp.size;
                earlier.compression.is_some()
                    && !has_grown
                    && self.get_archive_key() != earlier.get_archive_key()
            }
        }
    }

    /// Whether both describe one file, which has at most grown between them.
    pub fn has_same_lineage(&self, other: &Fingerprint) -> bool {
        Arc::ptr_eq(&self.marks, &other.marks)
    }

    /// Whether one of the two contents could be a prefix of the other.
    pub fn starts_like(&self, other: &Fingerprint) -> bool {
        self.start == other.start
            && self
                .prefix_hash
                .zip(other.prefix_hash)
                .is_none_or(|(own, other)| own == other)
            && (self.head.starts_with(&other.head) || other.head.starts_with(&self.head))
    }

    /// Whether this content, which starts like `original` but ends before it, is known to be a prefix of it.
    pub fn is_short_copy_of(&self, original: &Fingerprint) -> bool {
        (self.prefix_hash.is_some() && self.prefix_hash == original.prefix_hash)
            || original.is_known_to_hold(self)
            || (self.head.len() < HEAD_LENGTH && original.head.starts_with(&self.head))
    }

    /// The mark at the end of the readable content, if known.
    pub fn get_end_mark(&self) -> Option<ContentMark> {
        match self.compression {
            None => Some(self.anchors[1]),
            Some(_) => self.decoded_end.lock().as_ref().map(|end| end.mark),
        }
    }

    /// Of the file's own bytes, which for a compressed file are not its content.
    pub fn get_file_end_mark(&self) -> ContentMark {
        self.anchors[1]
    }

    pub fn get_damage(&self) -> Option<String> {
        self.decoded_end.lock().as_ref()?.damage.clone()
    }

    /// The length of the content, unless it is unknown or ends in damage.
    pub fn get_length(&self) -> Option<u64> {
        match self.compression {
            None => Some(self.get_used_size()),
            Some(_) => self
                .decoded_end
                .lock()
                .as_ref()
                .filter(|end| end.damage.is_none())
                .map(|end| end.mark.offset),
        }
    }

    /// Takes over the end and the marks of `plain` if this gzip file has its start and its exact length, so that
    /// compressing an indexed file costs no count a pass. The pass that builds checkpoints verifies the end, or else
    /// the first read. A short file has no such pass, and is decoded at once.
    pub fn inherit_from(&self, plain: &Fingerprint) {
        let is_compressed_form = plain.compression.is_none()
            && self.trailer_length == Some(plain.get_used_size() as u32)
            && plain.get_used_size() > MAX_SMALL_CONTENT_LENGTH
            && self.prefix_hash.is_some()
            && (self.start, self.prefix_hash) == (plain.start, plain.prefix_hash);
        if is_compressed_form {
            let end = DecodedEnd {
                mark: plain.anchors[1],
                damage: None,
                checkpoints: Checkpoints::Absent,
                is_verified: false,
            };
            self.decoded_end.lock().get_or_insert(end);
            let mut marks = plain.marks.lock().clone();
            marks.retain(|mark| mark.offset & CONTENT_HASH_FLAG == 0);
            self.marks.lock().extend(marks);
        }
    }

    /// Whether the content before `offset` is only inferred to be that of the file that was compressed.
    pub fn needs_verification(&self, offset: u64) -> bool {
        self.compression.is_some()
            && offset > self.start + PREFIX_LENGTH as u64
            && (self.decoded_end.lock().as_ref()).is_some_and(|end| !end.is_verified)
    }

    /// Identifies the bytes of a compressed file, whose end holds a checksum of its content.
    pub fn get_archive_key(&self) -> u64 {
        self.anchors[0].get_hash().rotate_left(32) ^ self.anchors[1].get_hash() ^ self.stamp.size
    }

    /// A hash of all the bytes of this archive, which is at `path`. It is read once.
    pub fn hash_archive(&self, path: &Path) -> Result<u64, ReadError> {
        if let Some(hash) = self.look_up_content_hash(ARCHIVE_HASH_END) {
            return Ok(hash);
        }
        let hash = self.hash_range(&*LogFile::open(path)?, 0..self.stamp.size)?;
        self.add_content_hash(ARCHIVE_HASH_END, hash);
        Ok(hash)
    }

    /// Of the file's own bytes.
    pub fn hash_range(&self, file: &LogFile, range: Range<u64>) -> Result<u64, ReadError> {
        let buffer_length = (range.end - range.start).clamp(1, 1 << 20) as usize;
        let (mut hasher, mut buffer) = (Xxh3::new(), vec![0; buffer_length]);
        for offset in range.clone().step_by(buffer_length) {
            let count = file.read_at(offset, clip_buffer(&mut buffer, offset, range.end))?;
            hasher.update(&buffer[..count]);
        }
        if !self.matches(file)? {
            return Err(ReadError::Gone);
        }
        Ok(hasher.digest())
    }

    /// Whether a hash is known for the range of this archive's own bytes that ends at `range_end`.
    pub fn has_archive_range(&self, range_end: u64) -> bool {
        self.look_up_content_hash(ARCHIVE_HASH_END + range_end)
            .is_some()
    }

    /// Records the `hash` of that range, and returns whether it is new. An archive that was decoded to its end and had
    /// other bytes there is damaged.
    pub fn check_archive_range(&self, range_end: u64, hash: u64) -> Result<bool, ReadError> {
        let mark = ContentMark::from_hash((ARCHIVE_HASH_END + range_end) | CONTENT_HASH_FLAG, hash);
        let marks = self.marks.lock();
        let has_changed = !marks.contains(&mark) && marks.iter().any(|it| it.offset == mark.offset);
        drop(marks);
        if has_changed
            && let Some(end) = self
                .decoded_end
                .lock()
                .as_mut()
                .filter(|end| end.is_verified)
        {
            let cause = "the archive has changed since it was first read";
            return Err(ReadError::Damaged(
                end.damage.get_or_insert_with(|| cause.into()).clone(),
            ));
        }
        Ok(self.add_mark(mark))
    }

    /// Takes over what decoding has shown about `other`, an archive with the same bytes.
    pub fn adopt_decoding(&self, other: &Fingerprint) {
        let end = other.decoded_end.lock().clone();
        if end.is_some() && self.get_end_mark().is_none() {
            *self.decoded_end.lock() = end;
            let marks = other.marks.lock().clone();
            self.marks.lock().extend(marks);
        }
    }

    /// Whether the content has `mark`, if that is known without a read.
    pub fn look_up_mark(&self, mark: &ContentMark) -> Option<bool> {
        match self.get_end_mark() {
            Some(end) if mark.offset >= end.offset => Some(*mark == end),
            _ => self.marks.lock().contains(mark).then_some(true),
        }
    }

    /// Whether the content is known, without a read, to have the end mark of `other`.
    pub fn is_known_to_hold(&self, other: &Fingerprint) -> bool {
        other
            .get_end_mark()
            .is_some_and(|end| self.look_up_mark(&end) == Some(true))
    }

    /// The hash of all the content before `end`, if it has been read.
    pub fn look_up_content_hash(&self, end: u64) -> Option<u64> {
        Some(self.find_last_content_hash(|offset| offset == end)?.1)
    }

    /// The greatest end of a known content hash for which `is_usable` holds, and that hash.
    pub fn find_last_content_hash(&self, is_usable: impl Fn(u64) -> bool) -> Option<(u64, u64)> {
        let marks = self.marks.lock();
        let hashes = marks
            .iter()
            .filter(|mark| mark.offset & CONTENT_HASH_FLAG != 0);
        let hashes = hashes.map(|mark| (mark.offset ^ CONTENT_HASH_FLAG, mark.get_hash()));
        hashes.filter(|&(end, _)| is_usable(end)).max()
    }

    pub fn add_content_hash(&self, end: u64, hash: u64) {
        self.add_mark(ContentMark::from_hash(end | CONTENT_HASH_FLAG, hash));
    }

    /// Records that the content has `mark`, and returns whether that is new.
    pub fn add_mark(&self, mark: ContentMark) -> bool {
        let mut marks = self.marks.lock();
        if marks.len() >= MAX_MARK_COUNT {
            marks.clear();
        }
        marks.insert(mark)
    }
}

/// The size of a plain file without its padding, and when all of that padding was last read.
///
/// A writer usually continues where `previous` ends, but one that was restarted leaves the old padding behind.
fn find_used_size(
    file: &LogFile,
    stamp: &Stamp,
    previous: Option<&Fingerprint>,
) -> io::Result<(u64, Option<Instant>)> {
    if let Some(previous) = previous.filter(|known| known.stamp.size == stamp.size)
        && let Some(scan_time) = previous.padding_scan_time
    {
        let used_size = file.find_padding(stamp.size, Some(previous.get_used_size()))?;
        let padding_length = stamp.size - used_size;
        let is_unchanged = previous.stamp == *stamp;
        let is_explained = match padding_length > MAX_RESCANNED_PADDING_LENGTH {
            true => is_unchanged || used_size > previous.get_used_size(),
            false => is_unchanged && !stamp.is_recent(),
        };
        let is_due = scan_time.elapsed().as_secs_f64() * PADDING_SCAN_RATE > padding_length as f64;
        if padding_length == 0 || (is_explained && !is_due) {
            return Ok((used_size, Some(scan_time)));
        }
    }
    let scan_time = Instant::now();
    Ok((file.find_padding(stamp.size, None)?, Some(scan_time)))
}

/// The length of `head` up to the end of its first line with a time of day or an epoch time. Up to there, two
/// generations of a stream can be equal without being copies.
pub(crate) fn find_timed_line_end(head: &[u8]) -> Option<usize> {
    static TIMED_LINE: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(?-u)(?:\d\d:\d\d:\d\d|\d{10})[^\r\n]*\r?\n?").expect("the pattern is valid")
    });
    TIMED_LINE.find(head).map(|line| line.end())
}

/// The mark at the end of `head`, which only NUL bytes precede.
fn mark_head(start: u64, head: &[u8]) -> ContentMark {
    let mut preceding = vec![0; start.min(MARK_LENGTH as u64) as usize];
    preceding.extend(head);
    ContentMark::new(start + head.len() as u64, &preceding)
}

fn read_trailer_length(
    file: &LogFile,
    size: u64,
    compression: Option<Compression>,
) -> io::Result<Option<u32>> {
    let mut bytes = [0; 4];
    let is_read = compression == Some(Compression::Gzip)
        && file.read_at(size.saturating_sub(4), &mut bytes)? == 4;
    Ok(is_read.then(|| u32::from_le_bytes(bytes)))
}

fn detect_compression(file: &LogFile) -> Result<Option<Compression>, ReadError> {
    let mut first_bytes = [0; MAGIC_LENGTH];
    let length = file.read_at(0, &mut first_bytes)?;
    let describe = |format| ReadError::Unreadable(format!("{format} compression is not supported"));
    Compression::detect(&first_bytes[..length]).map_err(describe)
}

/// The offset of the first byte of content that is not NUL, and up to `PREFIX_LENGTH` bytes from there.
/// Only NUL bytes precede `start`.
fn read_prefix(
    file: &Arc<LogFile>,
    mut start: u64,
    file_size: u64,
    compression: Option<Compression>,
    decoded_end: &Arc<Mutex<Option<DecodedEnd>>>,
) -> Result<(u64, Vec<u8>), ReadError> {
    let mut decompressor = compression.map(|compression| {
        let (file, end) = (file.clone(), decoded_end.clone());
        Decompressor::new(Archive {
            file,
            file_size,
            compression,
            checkpoint_file: None,
            end,
        })
    });
    let mut prefix = vec![0; PREFIX_LENGTH];
    loop {
        let length = match &mut decompressor {
            None => file.read_at(start, clip_buffer(&mut prefix, start, file_size))?,
            Some(decompressor) => match decompressor.read_at(start, &mut prefix) {
                Err(ReadError::Damaged(_)) => 0,
                result => result?,
            },
        };
        let hole_length = prefix[..length]
            .iter()
            .take_while(|&&byte| byte == 0)
            .count();
        if hole_length == 0 {
            decompressor.as_mut().map(Decompressor::publish_end);
            prefix.truncate(length);
            return Ok((start, prefix));
        }
        let hole = start..start + hole_length as u64;
        start = match compression {
            None => file.skip_hole(hole)?.min(file_size),
            Some(_) => hole.end,
        };
    }
}

/// The offset of the first LF in `prefix`, which is at `start`, or `u64::MAX` without one. It is 0 unless CRs divide
/// the text before that LF into several parts with a time. Growth never changes how a final event was read.
fn find_cr_lines_end(start: u64, prefix: &[u8]) -> u64 {
    let newline_index = memchr::memchr(b'\n', prefix);
    let parts = prefix[..newline_index.unwrap_or(prefix.len())].split(|&byte| byte == b'\r');
    if parts.filter_map(find_timed_line_end).nth(1).is_none() {
        return 0;
    }
    newline_index.map_or(u64::MAX, |index| start + index as u64)
}
