//! Reads one file for as long as it holds the content of a fingerprint.

use crate::binary::open_text;
use crate::cache::Cache;
use crate::decode::{Archive, Decompressor, get_hashed_range};
use crate::error::ReadError;
use crate::file::{LogFile, clip_buffer};
use crate::fingerprint::Fingerprint;
use crate::mark::ContentMark;
use insitu_scheduler::start_wait;
use parking_lot::Mutex;
use std::ops::Range;
use std::sync::Arc;
use xxhash_rust::xxh3::Xxh3;

const HASH_READ_LENGTH: u64 = 1 << 20;
/// A content hash is a chain with links of this length, so that of a growing copy continues from its last whole link.
const HASH_LINK_LENGTH: u64 = 4 << 20;

/// Each method fails with [`ReadError::Gone`] if the file holds other content.
pub(crate) struct FileCursor {
    file: Arc<LogFile>,
    fingerprint: Arc<Fingerprint>,
    decompressor: Option<Decompressor>,
    /// The end of the archive's bytes that [`Self::check_input`] has hashed.
    checked_input_end: u64,
    cache: Arc<Cache>,
    /// Keeps [`Fingerprint::verifier`] alive between steps.
    verifier: Option<Arc<Mutex<FileCursor>>>,
}

impl FileCursor {
    pub fn open(
        file: Arc<LogFile>,
        fingerprint: &Arc<Fingerprint>,
        cache: &Arc<Cache>,
    ) -> Result<FileCursor, ReadError> {
        let file = match &fingerprint.binary_log {
            Some(log) => open_text(log, file),
            None => file,
        };
        let stamp = file.get_stamp()?;
        if !stamp.is_regular_file || stamp.size < fingerprint.get_used_size() {
            return Err(ReadError::Gone);
        }
        let decompressor = fingerprint.compression.map(|compression| {
            Decompressor::new(Archive {
                file: file.clone(),
                file_size: fingerprint.stamp.size,
                compression,
                checkpoint_file: cache.get_checkpoint_file(fingerprint),
                end: fingerprint.decoded_end.clone(),
            })
        });
        Ok(FileCursor {
            file,
            fingerprint: fingerprint.clone(),
            decompressor,
            checked_input_end: 0,
            cache: cache.clone(),
            verifier: None,
        })
    }

    pub fn read_at(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, ReadError> {
        let result = self.read_unchecked(offset, buffer);
        self.check_content()?;
        result
    }

    /// Fills `buffer` with the bytes of `ranges`, one after the other, and checks the file only once.
    pub fn read_ranges(
        &mut self,
        ranges: &[Range<u64>],
        buffer: &mut [u8],
        report_progress: &dyn Fn(),
    ) -> Result<(), ReadError> {
        let result = match self.decompressor {
            None => self.read_plain_ranges(ranges, buffer, report_progress),
            Some(_) => self.decode_ranges(ranges, buffer, report_progress),
        };
        self.check_content()?;
        result
    }

    fn read_plain_ranges(
        &self,
        ranges: &[Range<u64>],
        buffer: &mut [u8],
        report_progress: &dyn Fn(),
    ) -> Result<(), ReadError> {
        let size = self.fingerprint.get_used_size();
        let is_whole = ranges.iter().all(|range| range.end <= size)
            && self.file.read_ranges(ranges, buffer, report_progress)?;
        is_whole.then_some(()).ok_or(ReadError::Gone)
    }

    /// For a plain generation whose file has been compressed since it was listed.
    fn decode_ranges(
        &mut self,
        ranges: &[Range<u64>],
        mut buffer: &mut [u8],
        report_progress: &dyn Fn(),
    ) -> Result<(), ReadError> {
        ranges.iter().try_for_each(|range| {
            let mut rest = buffer
                .split_off_mut(..(range.end - range.start) as usize)
                .ok_or(ReadError::Gone)?;
            while !rest.is_empty() {
                match self.read_unchecked(range.end - rest.len() as u64, rest)? {
                    0 => return Err(ReadError::Gone),
                    count => rest = &mut rest[count..],
                }
            }
            report_progress();
            Ok(())
        })
    }

    fn read_unchecked(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, ReadError> {
        let Some(decompressor) = &mut self.decompressor else {
            let buffer = clip_buffer(buffer, offset, self.fingerprint.get_used_size());
            let count = self.file.read_at(offset, buffer)?;
            return if count == buffer.len() {
                Ok(count)
            } else {
                Err(ReadError::Gone)
            };
        };
        decompressor.read_at(offset, buffer)
    }

    /// Must follow a read, since the file may be truncated and regrow at any moment before it.
    fn check_content(&mut self) -> Result<(), ReadError> {
        if !self.fingerprint.matches(&self.file)? {
            return Err(ReadError::Gone);
        }
        self.check_input()?;
        if self
            .decompressor
            .as_mut()
            .is_some_and(Decompressor::publish_end)
        {
            self.cache.mark_dirty();
        }
        Ok(())
    }

    /// Compares the decoder's input with what earlier readers had, since a read that stops early sees no checksum.
    fn check_input(&mut self) -> Result<(), ReadError> {
        let Some(decompressor) = &self.decompressor else {
            return Ok(());
        };
        let fingerprint = &self.fingerprint;
        let (input_end, hashes) = decompressor.take_input_hashes();
        let check_range = |end, hash| {
            let result = fingerprint.check_archive_range(end, hash);
            if result != Ok(false) {
                self.cache.mark_dirty();
            }
            result
        };
        for (end, hash) in hashes {
            check_range(end, hash)?;
            self.checked_input_end = self.checked_input_end.max(end);
        }
        while self.checked_input_end < input_end {
            let range = get_hashed_range(self.checked_input_end, fingerprint.stamp.size);
            if !fingerprint.has_archive_range(range.end) {
                break;
            }
            check_range(
                range.end,
                fingerprint.hash_range(&self.file, range.clone())?,
            )?;
            self.checked_input_end = range.end;
        }
        Ok(())
    }

    /// Marks the content before `offset`. `None` if the content is shorter.
    pub fn read_mark(&mut self, offset: u64) -> Result<Option<ContentMark>, ReadError> {
        let mark = ContentMark::read(offset, |start, buffer| self.read_at(start, buffer))?;
        if mark.is_some_and(|mark| self.fingerprint.add_mark(mark)) && self.decompressor.is_some() {
            self.cache.mark_dirty();
        }
        Ok(mark)
    }

    /// Decodes one step of the way to `offset`, and returns whether more steps may be needed.
    pub fn step_toward(&mut self, offset: u64) -> Result<bool, ReadError> {
        let Some(decompressor) = &mut self.decompressor else {
            return Ok(false);
        };
        let result = decompressor.step_toward(offset);
        if !matches!(result, Ok(false)) {
            self.check_content()?;
        }
        Ok(result?)
    }

    /// Decodes a compressed file to its end, which shows its length and stores its checkpoints.
    pub fn decode_to_end(&mut self, report_progress: &dyn Fn()) -> Result<(), ReadError> {
        let verified_end = self
            .fingerprint
            .decoded_end
            .lock()
            .clone()
            .filter(|end| end.is_verified);
        let last_offset = verified_end
            .map_or(u64::MAX, |end| end.mark.offset)
            .saturating_sub(1);
        while self.step_toward(last_offset)? {
            report_progress();
        }
        self.has_content_at(last_offset).map(drop)
    }

    /// Decodes one step of an archive whose checksum must be verified before a read that ends at `offset`. Returns
    /// whether it has done so. Concurrent readers take turns with one decoder, so the archive is decoded once for all.
    pub fn step_verification(&mut self, offset: u64) -> Result<bool, ReadError> {
        const PAST_END: u64 = u64::MAX - 1;
        if !self.fingerprint.needs_verification(offset) {
            self.verifier = None;
            return Ok(false);
        }
        let verifier = self.join_verifier()?;
        let mut cursor = verifier.try_lock().unwrap_or_else(|| {
            let _wait = start_wait();
            verifier.lock()
        });
        if self.fingerprint.needs_verification(offset) && !cursor.step_toward(PAST_END)? {
            cursor.has_content_at(PAST_END)?;
        }
        Ok(true)
    }

    fn join_verifier(&mut self) -> Result<Arc<Mutex<FileCursor>>, ReadError> {
        let shared = &self.fingerprint.verifier;
        let running = shared.lock().upgrade();
        let verifier = match running {
            Some(verifier) => verifier,
            None => {
                let cursor = FileCursor::open(self.file.clone(), &self.fingerprint, &self.cache)?;
                let mut shared = shared.lock();
                let verifier = shared.upgrade().unwrap_or_else(|| Arc::new(cursor.into()));
                *shared = Arc::downgrade(&verifier);
                verifier
            }
        };
        Ok(self.verifier.insert(verifier).clone())
    }

    /// Whether there is content at `offset`.
    fn has_content_at(&mut self, offset: u64) -> Result<bool, ReadError> {
        match self.read_at(offset, &mut [0]) {
            Err(ReadError::Damaged(_)) => Ok(false),
            result => Ok(result? > 0),
        }
    }

    /// Whether this file, which starts like `original`, is `original` with any later appends, or a copy of it
    /// that was cut short.
    pub fn is_continuation_of(&mut self, original: &Fingerprint) -> Result<bool, ReadError> {
        let Some(end) = original.get_end_mark() else {
            // Only an archive that is longer than its prefix has an unknown end.
            return Ok(self.fingerprint.prefix_hash == original.prefix_hash);
        };
        if self.fingerprint.is_known_to_hold(original) {
            return Ok(true);
        }
        match self.read_mark(end.offset) {
            Ok(Some(mark)) => Ok(mark == end),
            Ok(None) | Err(ReadError::Damaged(_)) => {
                Ok(self.fingerprint.is_short_copy_of(original))
            }
            Err(error) => Err(error),
        }
    }

    /// A hash of all the content before `end`, which the fingerprint then keeps. `None` if it is damaged or shorter.
    pub fn hash_content(&mut self, end: u64) -> Result<Option<u64>, ReadError> {
        let start = self.fingerprint.start;
        let is_link = |offset: u64| {
            offset <= end
                && offset
                    .saturating_sub(start)
                    .is_multiple_of(HASH_LINK_LENGTH)
        };
        let (mut offset, mut hash) = self
            .fingerprint
            .find_last_content_hash(is_link)
            .unwrap_or((start, 0));
        let mut buffer = vec![0; end.saturating_sub(offset).min(HASH_READ_LENGTH) as usize];
        while offset < end {
            let link_end = end.min(offset + HASH_LINK_LENGTH);
            if link_end == end && offset > start {
                self.fingerprint.add_content_hash(offset, hash);
            }
            let mut hasher = Xxh3::with_seed(hash);
            while offset < link_end {
                let count = match self.read_at(offset, clip_buffer(&mut buffer, offset, link_end)) {
                    Ok(0) | Err(ReadError::Damaged(_)) => return Ok(None),
                    result => result?,
                };
                hasher.update(&buffer[..count]);
                offset += count as u64;
            }
            hash = hasher.digest();
        }
        self.fingerprint.add_content_hash(end, hash);
        self.cache.mark_dirty();
        Ok(Some(hash))
    }

    pub fn has_mark(&mut self, mark: &ContentMark) -> Result<bool, ReadError> {
        match self.read_mark(mark.offset) {
            Err(ReadError::Damaged(_)) => Ok(false),
            result => Ok(result? == Some(*mark)),
        }
    }
}
