//! Decodes all members of a gzip file, from its start or from a checkpoint.

use super::checkpoints::{Checkpoint, CheckpointWriter, Packing, SPACING};
use super::inflate::{Bits, Inflater, Stop, WINDOW_LENGTH};
use super::input::FileRange;
use super::lookahead::LookaheadReader;
use super::references::find_references;
use crate::file::clip_buffer;
use std::io::{self, BufRead, Read};

/// The CRC and length after a member's deflate data.
const TRAILER_LENGTH: usize = 8;
/// Above the length of any block's header.
const MAX_BLOCK_HEADER_LENGTH: usize = 1 << 10;
/// A checkpoint is at the first symbol in this much content after a multiple of [`SPACING`]. A stored block has no
/// symbols, so there it is at the next block.
const MAX_SYMBOL_SEARCH_LENGTH: u64 = 1 << 10;
/// No code takes over 15 bits for a byte, so this much input nearly always decodes to a whole window.
const MAX_WINDOW_INPUT_LENGTH: usize = 2 * WINDOW_LENGTH;

pub(super) struct GzipDecoder {
    input: LookaheadReader,
    inflater: Inflater,
    state: State,
    content_offset: u64,
    /// The bit offset and the first bytes of the current block, while checkpoints are written.
    block_bit_offset: u64,
    block_header: Vec<u8>,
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
    /// The caller expects to need `input_length` bytes of `input`.
    pub fn new(
        input: FileRange,
        input_length: usize,
        checkpoint_writer: Option<CheckpointWriter>,
    ) -> io::Result<GzipDecoder> {
        Ok(GzipDecoder {
            input: LookaheadReader::new(input, input_length),
            inflater: Inflater::new()?,
            state: State::InMember,
            content_offset: 0,
            block_bit_offset: 0,
            block_header: Vec::new(),
            checkpoint_writer,
        })
    }

    /// The caller expects to need `input_length` bytes from `checkpoint` on.
    pub fn resume(
        input: FileRange,
        input_length: usize,
        checkpoint: &Checkpoint,
    ) -> io::Result<GzipDecoder> {
        let position = checkpoint.bit_offset / 8;
        let min_length = checkpoint.packing.map_or(1, |it| it.input_length);
        let input = FileRange { position, ..input };
        let mut decoder = GzipDecoder::new(input, input_length.max(min_length), None)?;
        let following = decoder.input.peek_bytes(position, min_length)?;
        let window = unpack_window(checkpoint, following).ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidData, super::input::CHANGED_ARCHIVE)
        })?;
        let (position, block_header) = get_bits(checkpoint, following);
        decoder.inflater.resume(position, block_header, &window)?;
        decoder.input.consume(1);
        decoder.state = State::InResumedMember;
        decoder.content_offset = checkpoint.content_offset;
        Ok(decoder)
    }

    fn inflate_member(&mut self, output: &mut [u8]) -> io::Result<usize> {
        let splits_block =
            self.content_offset % SPACING < MAX_SYMBOL_SEARCH_LENGTH && self.is_checkpoint_due();
        let output_end = match self.checkpoint_writer {
            // Single bytes reach the end of the current symbol.
            Some(_) if splits_block => self.content_offset + 1,
            Some(_) => (self.content_offset + 1).next_multiple_of(SPACING),
            None => u64::MAX,
        };
        let output = clip_buffer(output, self.content_offset, output_end);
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
                self.block_bit_offset = self.get_bit_offset(unused_bit_count);
                let bytes =
                    (self.input).peek_bytes(self.block_bit_offset / 8, MAX_BLOCK_HEADER_LENGTH)?;
                bytes[..bytes.len().min(MAX_BLOCK_HEADER_LENGTH)]
                    .clone_into(&mut self.block_header);
                self.record_checkpoint(unused_bit_count)?;
            }
            Stop::Buffer
                if splits_block && progress.produced > 0 && self.input.has_buffered_bytes() =>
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
        self.input.get_position() * 8 - bit_count
    }

    /// Records the position that [`Self::get_bit_offset`] gives for `bit_count`, if a checkpoint is due.
    fn record_checkpoint(&mut self, bit_count: u64) -> io::Result<()> {
        if !self.is_checkpoint_due() {
            return Ok(());
        }
        let bit_offset = self.get_bit_offset(bit_count);
        let mut checkpoint = Checkpoint {
            content_offset: self.content_offset,
            bit_offset,
            block_bit_offset: self.block_bit_offset,
            has_checksum: false,
            block_header: match bit_offset == self.block_bit_offset {
                true => Vec::new(),
                false => self.block_header.clone(),
            },
            packing: None,
            window: self.inflater.get_window(),
        };
        let following = (self.input).peek_bytes(bit_offset / 8, MAX_WINDOW_INPUT_LENGTH)?;
        pack_window(&mut checkpoint, following);
        if let Some(writer) = &mut self.checkpoint_writer {
            writer.append(checkpoint);
        }
        Ok(())
    }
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

/// The position of `checkpoint` in `following`, which starts at its byte, and the header of the block that it is inside.
fn get_bits<'a>(checkpoint: &'a Checkpoint, following: &'a [u8]) -> (Bits<'a>, Option<Bits<'a>>) {
    let to_bits = |bytes, bit_offset: u64| Bits {
        bytes,
        bit_index: (bit_offset % 8) as u32,
    };
    let header = (checkpoint.block_bit_offset != checkpoint.bit_offset)
        .then(|| to_bits(&checkpoint.block_header, checkpoint.block_bit_offset));
    (to_bits(following, checkpoint.bit_offset), header)
}

/// Reduces the window of `checkpoint` to the bytes that `following` copies. Keeps it whole if that is cut off or invalid.
fn pack_window(checkpoint: &mut Checkpoint, following: &[u8]) {
    let (position, block_header) = get_bits(checkpoint, following);
    let window_length = checkpoint.window.len();
    if let Some(references) = find_references(position, block_header, window_length) {
        let indexes = references.window_indexes.into_iter().map(usize::from);
        checkpoint.window = indexes.map(|index| checkpoint.window[index]).collect();
        (checkpoint.block_header).truncate(references.block_header_length);
        checkpoint.packing = Some(Packing {
            window_length,
            input_length: references.input_length,
        });
    }
}

/// The window of `checkpoint`, with zeros for the bytes that are never copied. `None` unless it was packed for `following`.
fn unpack_window(checkpoint: &Checkpoint, following: &[u8]) -> Option<Vec<u8>> {
    let Some(packing) = checkpoint.packing else {
        return Some(checkpoint.window.clone());
    };
    let (position, block_header) = get_bits(checkpoint, following);
    let indexes = find_references(position, block_header, packing.window_length)?.window_indexes;
    let mut window = vec![0; packing.window_length];
    for (index, byte) in indexes.iter().zip(&checkpoint.window) {
        window[usize::from(*index)] = *byte;
    }
    (indexes.len() == checkpoint.window.len()).then_some(window)
}
