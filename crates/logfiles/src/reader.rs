//! Reads a generation wherever rotation moves it.

use crate::cursor::FileCursor;
use crate::error::ReadError;
use crate::file::{LogFile, clip_buffer};
use crate::generation::Generation;
use crate::mark::ContentMark;
use std::ops::Range;
use std::sync::Arc;

/// How often one call follows its content before it fails.
const MAX_RELOCATION_COUNT: usize = 64;
const CHECKSUM_READ_LENGTH: u64 = 256 << 10;

/// One thread's cursor. It follows the content if the file is renamed, copied or compressed meanwhile.
/// It holds one descriptor from its first read until it is dropped.
pub struct ContentReader {
    listed: Arc<Generation>,
    /// The same generation in the latest listing that this reader needed.
    current: Arc<Generation>,
    cursor: Option<FileCursor>,
    /// See [`Self::skip_verification`].
    skips_verification: bool,
    keeps_pages: bool,
}

impl ContentReader {
    pub(crate) fn new(generation: Arc<Generation>) -> ContentReader {
        ContentReader {
            listed: generation.clone(),
            current: generation,
            cursor: None,
            keeps_pages: false,
            skips_verification: false,
        }
    }

    /// Makes the reader return an archive's bytes before its checksum has been verified, which saves a pass. It is for a
    /// caller that only compares them with checksums of its own.
    pub fn skip_verification(&mut self) {
        self.skips_verification = true;
    }

    /// Leaves even long reads in the page cache, for bytes that each query reads again. Call it before the first read.
    pub fn keep_pages(&mut self) {
        self.keeps_pages = true;
    }

    /// Fills `buffer` from `offset`, and returns less only at the listed end of the content, or before damage,
    /// which the next read reports. Never returns bytes of other content. Ascending reads of a compressed file
    /// continue one decoder, and reading one from start to end stores its checkpoints in the cache directory.
    pub fn read_at(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, ReadError> {
        let count = self.read_untranslated(offset, buffer)?;
        self.translate_line_ends(offset, &mut buffer[..count]);
        Ok(count)
    }

    /// Like [`ContentReader::read_at`], but a CR that ends a line stays a CR.
    pub fn read_untranslated(
        &mut self,
        offset: u64,
        buffer: &mut [u8],
    ) -> Result<usize, ReadError> {
        let length = (self.listed.length).or_else(|| self.listed.fingerprint.get_length());
        let buffer = clip_buffer(buffer, offset, length.unwrap_or(u64::MAX));
        if buffer.is_empty() {
            return Ok(0);
        }
        let end = offset + buffer.len() as u64;
        match self.read_verified(end, |cursor| cursor.read_at(offset, buffer))? {
            // copytruncate destroys what is written between its copy and its truncation.
            0 if length.is_some() => Err(ReadError::Gone),
            count => Ok(count),
        }
    }

    /// Fills `buffer` with the bytes of `ranges`, which ascend and lie within the listed length. A file that is
    /// being written takes several reads to check, so this is much cheaper than a read of each range.
    pub fn read_ranges(
        &mut self,
        ranges: &[Range<u64>],
        buffer: &mut [u8],
        report_progress: &dyn Fn(),
    ) -> Result<(), ReadError> {
        let end = ranges.last().map_or(0, |range| range.end);
        self.read_verified(end, |cursor| {
            cursor.read_ranges(ranges, buffer, report_progress)
        })?;
        let mut rest = buffer;
        for range in ranges
            .iter()
            .take_while(|range| range.start < self.listed.fingerprint.cr_lines_end)
        {
            let bytes = rest
                .split_off_mut(..(range.end - range.start) as usize)
                .unwrap_or_default();
            self.translate_line_ends(range.start, bytes);
        }
        Ok(())
    }

    /// Calls `read`, which ends at `end`. A caller that knows the length need not read up to an archive's checksum,
    /// so it gets the damage in place of bytes that may be altered.
    fn read_verified<T>(
        &mut self,
        end: u64,
        mut read: impl FnMut(&mut FileCursor) -> Result<T, ReadError>,
    ) -> Result<T, ReadError> {
        let verifies = !self.skips_verification;
        let result = self.call_cursor(|cursor| {
            while verifies && cursor.step_verification(end)? {}
            read(cursor)
        })?;
        let has_length = self.current.is_compressed && self.listed.length.is_some();
        match has_length.then(|| self.current.fingerprint.get_damage()) {
            Some(Some(cause)) => Err(ReadError::Damaged(cause)),
            _ => Ok(result),
        }
    }

    /// Replaces each CR that ends a line with LF, which keeps all offsets. `bytes` start at `offset`.
    fn translate_line_ends(&self, offset: u64, bytes: &mut [u8]) {
        let cr_lines = clip_buffer(bytes, offset, self.listed.fingerprint.cr_lines_end);
        cr_lines
            .iter_mut()
            .filter(|byte| **byte == b'\r')
            .for_each(|byte| *byte = b'\n');
    }

    /// Marks the content before `offset`. Cheap just after a read that passed `offset`.
    pub fn create_mark(&mut self, offset: u64) -> Result<ContentMark, ReadError> {
        let mark = self
            .call_cursor(|cursor| cursor.read_mark(offset))?
            .ok_or(ReadError::Gone)?;
        Ok(mark.toggle_revision(self.listed.revision))
    }

    /// Like [`Generation::has_mark`], but ascending marks of a compressed file continue one decoder.
    pub fn has_mark(&mut self, mark: &ContentMark) -> bool {
        let mark = &mark.toggle_revision(self.listed.revision);
        let known = self.listed.fingerprint.look_up_mark(mark);
        known.unwrap_or_else(|| self.call_cursor(|cursor| cursor.has_mark(mark)) == Ok(true))
    }

    /// Decodes one short step of the way to `offset` in a file that is not seekable, and returns whether more
    /// steps may be needed. A read takes all the steps itself; this lets a caller report progress or give up.
    pub fn step_toward(&mut self, offset: u64) -> Result<bool, ReadError> {
        let verifies = !self.skips_verification;
        let step = |cursor: &mut FileCursor| {
            Ok(verifies && cursor.step_verification(offset)? || cursor.step_toward(offset)?)
        };
        Ok(self.current.is_compressed && self.call_cursor(step)?)
    }

    /// The CRC-32 of `range`. Fails with [`ReadError::Gone`] if the content ends before it does.
    pub fn compute_checksum(
        &mut self,
        mut range: Range<u64>,
        report_progress: &dyn Fn(),
    ) -> Result<u32, ReadError> {
        while self.step_toward(range.start)? {
            report_progress();
        }
        let mut buffer = vec![0; CHECKSUM_READ_LENGTH.min(range.end - range.start) as usize];
        let mut hasher = crc32fast::Hasher::new();
        while !range.is_empty() {
            let count = self.read_at(
                range.start,
                clip_buffer(&mut buffer, range.start, range.end),
            )?;
            if count == 0 {
                return Err(ReadError::Gone);
            }
            hasher.update(&buffer[..count]);
            range.start += count as u64;
            report_progress();
        }
        Ok(hasher.finalize())
    }

    /// Decodes the rest of an archive, which shows its length.
    pub fn decode_to_end(&mut self, report_progress: &dyn Fn()) -> Result<(), ReadError> {
        self.call_cursor(|cursor| cursor.decode_to_end(report_progress))
    }

    fn call_cursor<T>(
        &mut self,
        mut operation: impl FnMut(&mut FileCursor) -> Result<T, ReadError>,
    ) -> Result<T, ReadError> {
        for _ in 0..MAX_RELOCATION_COUNT {
            let cursor = match self.cursor.take() {
                Some(cursor) => Ok(Some(cursor)),
                None => self.open_cursor(),
            };
            let result = match cursor {
                Ok(Some(cursor)) => operation(self.cursor.insert(cursor)),
                Ok(None) => break,
                Err(error) => Err(error),
            };
            if !matches!(result, Err(ReadError::Gone)) {
                return result;
            }
            self.cursor = None;
            let catalog = self.listed.catalog.upgrade().ok_or(ReadError::Gone)?;
            self.current = catalog
                .relocate(&self.listed, &self.current)
                .ok_or_else(|| catalog.explain_loss(&self.listed))?;
        }
        Err(ReadError::Gone)
    }

    /// `None` if the current file starts like the listed content but continues differently.
    fn open_cursor(&self) -> Result<Option<FileCursor>, ReadError> {
        let Generation {
            real_path,
            remote_mount,
            fingerprint,
            cache,
            ..
        } = &*self.current;
        let file = LogFile::open_on_mount(real_path, remote_mount.as_ref())?;
        if self.keeps_pages {
            file.keep_pages();
        }
        let mut cursor = FileCursor::open(file, fingerprint, cache)?;
        Ok(cursor
            .is_continuation_of(&self.listed.fingerprint)?
            .then_some(cursor))
    }
}
