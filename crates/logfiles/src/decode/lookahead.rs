//! The gzip decoder's input buffer. Unlike `BufReader`, it looks ahead and a few bytes back, and its reads start short.

use super::INPUT_BUFFER_LENGTH;
use super::input::{BLOCK_LENGTH, FileRange};
use std::io::{self, BufRead, Read};

/// The consumed bytes that stay buffered. Above the length of a symbol and of the bits that the inflater reads ahead.
const LOOKBEHIND_LENGTH: usize = 32;

pub(super) struct LookaheadReader {
    /// Its position is the end of `bytes`, and is at a block's start or at the end of the file.
    file: FileRange,
    bytes: Vec<u8>,
    /// The file offset of the next byte to consume.
    position: u64,
    /// Of the next read. It doubles up to [`INPUT_BUFFER_LENGTH`].
    read_length: usize,
}

impl LookaheadReader {
    /// The first read has at least `read_length` bytes from the position of `file`, or [`INPUT_BUFFER_LENGTH`].
    pub fn new(mut file: FileRange, read_length: usize) -> LookaheadReader {
        let position = file.position;
        file.position -= position % BLOCK_LENGTH;
        LookaheadReader {
            file,
            bytes: Vec::new(),
            position,
            read_length: read_length.clamp(1, INPUT_BUFFER_LENGTH),
        }
    }

    pub fn get_position(&self) -> u64 {
        self.position
    }

    pub fn has_buffered_bytes(&self) -> bool {
        self.position < self.file.position
    }

    /// At least `min_length` bytes from the file offset `start`, or those up to the end of the file. `start` is the
    /// position, or at most [`LOOKBEHIND_LENGTH`] consumed bytes before it.
    pub fn peek_bytes(&mut self, start: u64, min_length: usize) -> io::Result<&[u8]> {
        while self.file.position < start + min_length as u64 && self.read_blocks()? > 0 {}
        let length = self.file.position.saturating_sub(start) as usize;
        Ok(&self.bytes[self.bytes.len() - length..])
    }

    fn read_blocks(&mut self) -> io::Result<usize> {
        let unconsumed_length = self.file.position.saturating_sub(self.position) as usize;
        let kept_length = self.bytes.len().min(unconsumed_length + LOOKBEHIND_LENGTH);
        self.bytes.drain(..self.bytes.len() - kept_length);
        let end = self.file.position.max(self.position) + self.read_length as u64;
        let length = end.next_multiple_of(BLOCK_LENGTH).min(self.file.end);
        let length = length.saturating_sub(self.file.position) as usize;
        self.read_length = INPUT_BUFFER_LENGTH.min(2 * self.read_length);
        self.bytes.resize(kept_length + length, 0);
        let result = self.file.read(&mut self.bytes[kept_length..]);
        (self.bytes).truncate(kept_length + result.as_ref().unwrap_or(&0));
        result
    }
}

impl BufRead for LookaheadReader {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        self.peek_bytes(self.position, 1)
    }

    fn consume(&mut self, length: usize) {
        self.position += length as u64;
    }
}

impl Read for LookaheadReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.fill_buf()?.read(buffer)?;
        self.consume(count);
        Ok(count)
    }
}
