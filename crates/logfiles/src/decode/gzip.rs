//! Decodes all members of a gzip file, from its start or from a checkpoint.

use super::INPUT_BUFFER_LENGTH;
use super::checkpoints::{Checkpoint, CheckpointWriter, SPACING};
use super::inflate::{Bits, Inflater, Stop, WINDOW_LENGTH};
use super::input::FileRange;
use std::io::{self, BufRead, BufReader, Read};
use std::sync::LazyLock;

/// The CRC and length after a member's deflate data.
const TRAILER_LENGTH: usize = 8;
/// Above the length of any block's header.
const MAX_BLOCK_HEADER_LENGTH: usize = 1 << 10;
/// A checkpoint is put inside a block once the block has this much content. Usual blocks have less.
const MIN_SPLIT_BLOCK_LENGTH: u64 = SPACING / 2;

pub(super) struct GzipDecoder {
    input: BufReader<FileRange>,
    inflater: Inflater,
    state: State,
    content_offset: u64,
    /// The content offset and the bit offset of the current block, while checkpoints are written.
    block_start: (u64, u64),
    pub checkpoint_writer: Option<CheckpointWriter>,
}

enum State {
    InMember,
    /// The inflater saw no header, so it neither reads nor verifies the trailer.
    InResumedMember,
    BeforeTrailer,
    BetweenMembers,
    Invalid(String),
}

impl GzipDecoder {
    pub fn new(
        input: FileRange,
        checkpoint_writer: Option<CheckpointWriter>,
    ) -> io::Result<GzipDecoder> {
        Ok(GzipDecoder {
            input: BufReader::with_capacity(INPUT_BUFFER_LENGTH, input),
            inflater: Inflater::new()?,
            state: State::InMember,
            content_offset: 0,
            block_start: (0, 0),
            checkpoint_writer,
        })
    }

    pub fn resume(input: FileRange, checkpoint: &Checkpoint) -> io::Result<GzipDecoder> {
        let mut decoder = GzipDecoder::new(
            FileRange {
                position: checkpoint.bit_offset / 8,
                ..input
            },
            None,
        )?;
        let mut first_byte = [0];
        decoder.input.read_exact(&mut first_byte)?;
        let header = read_block_header(decoder.input.get_ref(), checkpoint)?;
        resume_inflater(
            &mut decoder.inflater,
            checkpoint,
            &header,
            &first_byte,
            &checkpoint.window,
        )?;
        decoder.state = State::InResumedMember;
        decoder.content_offset = checkpoint.content_offset;
        Ok(decoder)
    }

    fn inflate_member(&mut self, output: &mut [u8]) -> io::Result<usize> {
        let splits_block = self.is_checkpoint_due()
            && self.content_offset - self.block_start.0 >= MIN_SPLIT_BLOCK_LENGTH;
        // Single bytes reach the end of the current symbol.
        let output = if splits_block {
            &mut output[..1]
        } else {
            output
        };
        let input = self.input.fill_buf()?;
        let is_input_finished = input.is_empty();
        let progress = self
            .inflater
            .inflate(input, output, self.checkpoint_writer.is_some());
        self.input.consume(progress.consumed);
        self.content_offset += progress.produced as u64;
        match progress.stop {
            Stop::End if matches!(self.state, State::InResumedMember) => {
                self.state = State::BeforeTrailer
            }
            Stop::End => self.state = State::BetweenMembers,
            Stop::Invalid(cause) => self.state = State::Invalid(cause),
            Stop::Block { unused_bit_count } => {
                self.block_start = (self.content_offset, self.get_bit_offset(unused_bit_count));
                self.record_checkpoint(unused_bit_count)?;
            }
            Stop::Buffer
                if splits_block && progress.produced > 0 && !self.input.buffer().is_empty() =>
            {
                if let Some(bit_count) = self.inflater.find_symbol_start() {
                    self.record_checkpoint(bit_count)?;
                }
            }
            Stop::Buffer if is_input_finished && progress.produced == 0 => {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            Stop::Buffer => {}
        }
        Ok(progress.produced)
    }

    /// Skips the NUL bytes that pad some archives, and returns whether another member follows.
    fn find_next_member(&mut self) -> io::Result<bool> {
        loop {
            let input = self.input.fill_buf()?;
            match input.iter().take_while(|&&byte| byte == 0).count() {
                0 => return Ok(!input.is_empty()),
                padding_length => self.input.consume(padding_length),
            }
        }
    }

    fn is_checkpoint_due(&self) -> bool {
        (self.checkpoint_writer.as_ref()).is_some_and(|writer| writer.is_due(self.content_offset))
    }

    /// The position `bit_count` bits before the end of the consumed input.
    fn get_bit_offset(&self, bit_count: u64) -> u64 {
        (self.input.get_ref().position - self.input.buffer().len() as u64) * 8 - bit_count
    }

    /// Records the position that [`Self::get_bit_offset`] gives for `bit_count`, if a checkpoint is due.
    fn record_checkpoint(&mut self, bit_count: u64) -> io::Result<()> {
        if !self.is_checkpoint_due() {
            return Ok(());
        }
        let mut checkpoint = Checkpoint {
            content_offset: self.content_offset,
            bit_offset: self.get_bit_offset(bit_count),
            block_bit_offset: self.block_start.1,
            has_checksum: false,
            window: self.inflater.get_window(),
        };
        clear_unreferenced(&mut checkpoint, self.input.get_ref())?;
        (self.checkpoint_writer.iter_mut()).for_each(|writer| writer.append(&checkpoint));
        Ok(())
    }
}

/// Up to `max_length` bytes of `input` from the one that has `bit_offset`.
fn read_bytes(input: &FileRange, bit_offset: u64, max_length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; max_length];
    let length = input.file.read_at(bit_offset / 8, &mut bytes)?;
    bytes.truncate(length);
    Ok(bytes)
}

/// The first bytes of the block that `checkpoint` is inside, or nothing if it is at a block's start.
fn read_block_header(input: &FileRange, checkpoint: &Checkpoint) -> io::Result<Vec<u8>> {
    match checkpoint.block_bit_offset == checkpoint.bit_offset {
        true => Ok(Vec::new()),
        false => read_bytes(input, checkpoint.block_bit_offset, MAX_BLOCK_HEADER_LENGTH),
    }
}

/// `header` is from [`read_block_header`], and `bytes` start at the byte of `checkpoint`.
fn resume_inflater(
    inflater: &mut Inflater,
    checkpoint: &Checkpoint,
    header: &[u8],
    bytes: &[u8],
    window: &[u8],
) -> io::Result<()> {
    let to_bits = |bytes, bit_offset: u64| Bits {
        bytes,
        bit_index: (bit_offset % 8) as u32,
    };
    let header = (!header.is_empty()).then(|| to_bits(header, checkpoint.block_bit_offset));
    inflater.resume(to_bits(bytes, checkpoint.bit_offset), header, window)
}

impl Read for GzipDecoder {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        while !output.is_empty() {
            match &self.state {
                State::InMember | State::InResumedMember => match self.inflate_member(output)? {
                    0 => {}
                    count => return Ok(count),
                },
                State::BeforeTrailer => {
                    self.input.read_exact(&mut [0; TRAILER_LENGTH])?;
                    self.state = State::BetweenMembers;
                }
                State::BetweenMembers => {
                    if !self.find_next_member()? {
                        break;
                    }
                    self.inflater.start_member();
                    self.state = State::InMember;
                }
                State::Invalid(cause) => {
                    return Err(io::Error::new(io::ErrorKind::InvalidData, cause.clone()));
                }
            }
        }
        Ok(0)
    }
}

/// Zeroes the bytes of the window of `checkpoint` that the deflate data after it in `input` never copies, so that it compresses well.
///
/// Inflates twice, with two windows that differ in every byte and together spell each byte's index. An output
/// byte that differs between the runs was copied from the window, and names its source.
fn clear_unreferenced(checkpoint: &mut Checkpoint, input: &FileRange) -> io::Result<()> {
    static MARKER_WINDOWS: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| {
        let encode_high = |index: usize| (index >> 8) as u8 | (!(index as u8) & 0x80);
        [
            (0..WINDOW_LENGTH).map(|index| index as u8).collect(),
            (0..WINDOW_LENGTH).map(encode_high).collect(),
        ]
    });
    // No valid code takes over 15 bits for a byte, so this nearly always decodes to a whole window.
    let following = read_bytes(input, checkpoint.bit_offset, 2 * WINDOW_LENGTH)?;
    let header = read_block_header(input, checkpoint)?;
    let window = &checkpoint.window;
    let mut inflater = Inflater::new()?;
    let [low_bytes, high_bytes] = MARKER_WINDOWS.each_ref().map(|marker_window| {
        resume_inflater(
            &mut inflater,
            checkpoint,
            &header,
            &following,
            &marker_window[..window.len()],
        )
        .ok()?;
        let mut output = vec![0; WINDOW_LENGTH];
        let progress = inflater.inflate(&following[1..], &mut output, false);
        (progress.produced == WINDOW_LENGTH || matches!(progress.stop, Stop::End)).then_some(output)
    });
    if let (Some(low_bytes), Some(high_bytes)) = (low_bytes, high_bytes) {
        let mut sparse_window = vec![0; window.len()];
        for (low, high) in low_bytes
            .into_iter()
            .zip(high_bytes)
            .filter(|(low, high)| low != high)
        {
            let index = usize::from(high & 0x7f) << 8 | usize::from(low);
            sparse_window[index] = window[index];
        }
        checkpoint.window = sparse_window;
    }
    Ok(())
}
