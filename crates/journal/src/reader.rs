//! Reads any range of the text of a file.

use crate::error::{JournalError, Result};
use crate::header::Header;
use crate::input::ReadAt;
use crate::line::LineEncoder;
use crate::table::{CHECKPOINT_SPACING, EntryTable, MAX_BATCH_LENGTH};
use std::ops::Range;
use std::sync::Arc;

/// Ascending reads decode each entry once.
pub struct TextReader {
    table: Arc<EntryTable>,
    encoder: LineEncoder,
    /// Where the encoder's line is in the text. It is empty if that line is not valid.
    line_range: Range<u64>,
    /// Of the entry whose line follows.
    next_index: u64,
    /// The file offsets of the entries from `next_index` on, in reverse.
    next_offsets: Vec<u64>,
}

impl TextReader {
    pub fn new(table: Arc<EntryTable>) -> TextReader {
        TextReader {
            table,
            encoder: LineEncoder::default(),
            line_range: 0..0,
            next_index: 0,
            next_offsets: Vec::new(),
        }
    }

    /// Fills `buffer` from `offset`, and returns less only at the end of the table's text. Fails if the entries of `file` are
    /// no longer those of the table.
    pub fn read_at(&mut self, file: &dyn ReadAt, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let length = self.table.get_text_length().saturating_sub(offset);
        let length = length.min(buffer.len() as u64) as usize;
        let result = self.copy_text(file, offset, &mut buffer[..length]);
        // The file can be overwritten at any moment before this check.
        let result = match Header::read(file) {
            Ok(header) if self.table.header.can_precede(&header) => result,
            Err(JournalError::Io(error)) => Err(error.into()),
            _ => Err(JournalError::Replaced),
        };
        if result.is_err() {
            *self = TextReader::new(self.table.clone());
        }
        result.map(|()| length)
    }

    fn copy_text(
        &mut self,
        file: &dyn ReadAt,
        mut offset: u64,
        mut buffer: &mut [u8],
    ) -> Result<()> {
        let checkpoints = &self.table.checkpoints;
        let count_checkpoints = |offset| checkpoints.partition_point(|&start| start <= offset);
        let Some(first) = (count_checkpoints(offset).checked_sub(1)).filter(|_| !buffer.is_empty())
        else {
            return Ok(());
        };
        let last_offset = offset + buffer.len() as u64 - 1;
        let end_index = count_checkpoints(last_offset) as u64 * CHECKPOINT_SPACING;
        if offset < self.line_range.start || checkpoints[first] > self.line_range.end {
            self.line_range = checkpoints[first]..checkpoints[first];
            self.next_index = first as u64 * CHECKPOINT_SPACING;
            self.next_offsets.clear();
        }
        while !buffer.is_empty() {
            while self.line_range.end <= offset {
                self.advance(file, end_index.min(self.table.entry_count))?;
            }
            let rest = &self.encoder.line[(offset - self.line_range.start) as usize..];
            let length = rest.len().min(buffer.len());
            buffer[..length].copy_from_slice(&rest[..length]);
            (offset, buffer) = (offset + length as u64, &mut buffer[length..]);
        }
        Ok(())
    }

    /// Decodes the next entry, which must be before `end_index`.
    #[inline]
    fn advance(&mut self, file: &dyn ReadAt, end_index: u64) -> Result<()> {
        const CHANGED: JournalError =
            JournalError::Damaged("an entry has changed since it was first read");
        let (table, index, start) = (&*self.table, self.next_index, self.line_range.end);
        if index >= end_index {
            return Err(CHANGED);
        }
        if self.next_offsets.is_empty() {
            let indexes = index..end_index.min(index + MAX_BATCH_LENGTH);
            self.next_offsets = table.arrays.read_offsets(file, &table.header, indexes)?;
            self.next_offsets.reverse();
        }
        let last_offset = self.next_offsets[0];
        let offset = self.next_offsets.pop().unwrap_or(last_offset);
        let mut end = start;
        if !table.is_skipped(index) {
            (self.encoder).encode_entry(file, &table.header, offset, last_offset)?;
            end += self.encoder.line.len() as u64;
        }
        (self.line_range, self.next_index) = (start..end, index + 1);
        let checkpoint = (table.checkpoints).get((self.next_index / CHECKPOINT_SPACING) as usize);
        match checkpoint.filter(|_| self.next_index.is_multiple_of(CHECKPOINT_SPACING)) {
            Some(&expected) if expected != end => Err(CHANGED),
            _ => Ok(()),
        }
    }
}
