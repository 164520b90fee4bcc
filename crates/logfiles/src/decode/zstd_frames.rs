//! Feeds a zstd file to the library one block at a time, from its start or from a checkpoint.
//!
//! The library cannot save its state. A checkpoint is restored with a made-up frame instead: filler, the real blocks
//! since the last one that defines all entropy tables, and the window as raw blocks. The real blocks restore the tables
//! and the repeated offsets, and their output is discarded. RFC 8878 has the format.

use super::INPUT_BUFFER_LENGTH;
use super::checkpoints::Checkpoint;
use super::input::FileRange;
use std::io::{self, BufRead, BufReader, Read};
use zstd::stream::raw::{Decoder, Operation};

const FRAME_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
pub(super) const MAX_BLOCK_LENGTH: usize = 128 << 10;
const BLOCK_HEADER_LENGTH: usize = 3;
const CHECKSUM_LENGTH: usize = 4;
const MIN_WINDOW_LOG: u32 = 10;
const RAW_BLOCK: u32 = 0;
const RLE_BLOCK: u32 = 1;
const COMPRESSED_BLOCK: u32 = 2;

/// The contents of two compressed blocks. Each has 3 raw literals, 3 sequences of one literal and a match of 16 bytes, one
/// symbol for each table, and then the extra bits of the offsets. This one sets all repeat offsets to 125.
const OFFSET_RESET_BLOCK: &[u8] = &[3 << 3, 0, 0, 0, 3, 0x54, 1, 7, 13, 0, 0, 0x20];
/// Copies from each of the three repeat offsets.
const OFFSET_PROBE_BLOCK: &[u8] = &[3 << 3, 0, 0, 0, 3, 0x54, 1, 1, 13, 0x0f];

/// The frame that is being decoded.
#[derive(Clone, Copy)]
pub(super) struct Frame {
    /// How far back it can refer.
    pub window_length: u64,
    pub has_checksum: bool,
    /// The library has not seen its start, so it cannot verify the checksum.
    is_resumed: bool,
    has_ended: bool,
    /// The file position of the last block that defines all entropy tables.
    pub tables_position: Option<u64>,
}

pub(super) struct FrameReader {
    input: BufReader<FileRange>,
    decoder: Decoder<'static>,
    /// A header, a block or a checksum, and how much of it the library has taken.
    unit: Vec<u8>,
    taken_length: usize,
    /// `None` between frames.
    pub frame: Option<Frame>,
}

impl FrameReader {
    pub fn new(input: FileRange) -> io::Result<FrameReader> {
        Ok(FrameReader {
            input: BufReader::with_capacity(INPUT_BUFFER_LENGTH, input),
            decoder: Decoder::new()?,
            unit: Vec::new(),
            taken_length: 0,
            frame: None,
        })
    }

    /// Continues at `checkpoint`, as if `window` were the content before it. Without one, a frame starts there.
    pub fn resume(
        input: FileRange,
        checkpoint: &Checkpoint,
        window: &[u8],
    ) -> io::Result<FrameReader> {
        FrameReader::replay_blocks(input, checkpoint, window, None)
    }

    /// Whether the blocks that `checkpoint` replays determine all three repeat offsets. One that they only pass on is
    /// wrong after a resumption, and may be used at any distance.
    pub fn restores_repeat_offsets(input: &FileRange, checkpoint: &Checkpoint) -> bool {
        let words = 0..checkpoint.window.len() as u32 / 4;
        let distinct_bytes = Vec::from_iter(words.flat_map(u32::to_le_bytes));
        let probe_offsets = |first_block| {
            let input = input.clone();
            let mut reader =
                FrameReader::replay_blocks(input, checkpoint, &distinct_bytes, first_block).ok()?;
            reader.append_block(
                COMPRESSED_BLOCK,
                OFFSET_PROBE_BLOCK.len(),
                OFFSET_PROBE_BLOCK,
            );
            let mut output = [0; 64];
            reader.decode_unit(&mut output).ok().map(|_| output)
        };
        let output = probe_offsets(None);
        output.is_some() && output == probe_offsets(Some(OFFSET_RESET_BLOCK))
    }

    /// Like [`Self::resume`], and decodes the compressed `first_block` before the real ones.
    fn replay_blocks(
        input: FileRange,
        checkpoint: &Checkpoint,
        window: &[u8],
        first_block: Option<&[u8]>,
    ) -> io::Result<FrameReader> {
        let position = checkpoint.block_bit_offset / 8;
        let mut reader = FrameReader::new(FileRange { position, ..input })?;
        if window.is_empty() {
            return Ok(reader);
        }
        let window_log = window.len().next_power_of_two().ilog2().max(MIN_WINDOW_LOG);
        let mut discarded = vec![0; MAX_BLOCK_LENGTH];
        reader.unit = [
            &FRAME_MAGIC[..],
            &[0, ((window_log - MIN_WINDOW_LOG) << 3) as u8],
        ]
        .concat();
        for chunk in window.chunks(MAX_BLOCK_LENGTH) {
            reader.append_block(RLE_BLOCK, chunk.len(), &[0]);
        }
        if let Some(block) = first_block {
            reader.append_block(COMPRESSED_BLOCK, block.len(), block);
        }
        reader.discard_output(&mut discarded)?;
        while reader.get_position() < checkpoint.bit_offset / 8 {
            reader.read_block()?;
            reader.discard_output(&mut discarded)?;
        }
        for chunk in window.chunks(MAX_BLOCK_LENGTH) {
            reader.append_block(RAW_BLOCK, chunk.len(), chunk);
            reader.discard_output(&mut discarded)?;
        }
        reader.frame = Some(Frame {
            window_length: window.len() as u64,
            has_checksum: checkpoint.has_checksum,
            is_resumed: true,
            has_ended: false,
            tables_position: None,
        });
        Ok(reader)
    }

    pub fn get_input(&self) -> &FileRange {
        self.input.get_ref()
    }

    /// The file position after the current unit.
    pub fn get_position(&self) -> u64 {
        self.input.get_ref().position - self.input.buffer().len() as u64
    }

    /// Whether a further block of the current frame follows the current unit.
    pub fn has_next_block(&self) -> bool {
        self.frame.is_some_and(|frame| !frame.has_ended)
    }

    /// Decodes the current unit into `output`, which is not empty. Returns 0 once it has no more content.
    pub fn decode_unit(&mut self, output: &mut [u8]) -> io::Result<usize> {
        loop {
            let status = self
                .decoder
                .run_on_buffers(&self.unit[self.taken_length..], output)?;
            self.taken_length += status.bytes_read;
            if status.bytes_written > 0 {
                return Ok(status.bytes_written);
            }
            if self.taken_length == self.unit.len() {
                self.unit.clear();
                self.taken_length = 0;
                return Ok(0);
            }
        }
    }

    /// Call it after [`Self::decode_unit`] has returned 0. Returns false at the end of the file.
    pub fn read_unit(&mut self) -> io::Result<bool> {
        match self.frame {
            None if self.input.fill_buf()?.is_empty() => return Ok(false),
            None => self.read_frame_header()?,
            Some(frame) if frame.has_ended => {
                self.append_input(CHECKSUM_LENGTH * usize::from(frame.has_checksum))?;
                if frame.is_resumed {
                    self.unit.clear();
                }
                self.frame = None;
            }
            Some(_) => self.read_block()?,
        }
        Ok(true)
    }

    fn discard_output(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        while self.decode_unit(buffer)? > 0 {}
        Ok(())
    }

    fn append_block(&mut self, kind: u32, length: usize, content: &[u8]) {
        let header = (length as u32) << 3 | kind << 1;
        self.unit
            .extend_from_slice(&header.to_le_bytes()[..BLOCK_HEADER_LENGTH]);
        self.unit.extend_from_slice(content);
    }

    /// Appends `length` bytes of the file to the unit, and returns them.
    fn append_input(&mut self, length: usize) -> io::Result<&[u8]> {
        let start = self.unit.len();
        self.unit.resize(start + length, 0);
        self.input.read_exact(&mut self.unit[start..])?;
        Ok(&self.unit[start..])
    }

    /// Skips a skippable frame.
    fn read_frame_header(&mut self) -> io::Result<()> {
        let magic = self.append_input(FRAME_MAGIC.len())?;
        if let [0x50..=0x5f, 0x2a, 0x4d, 0x18] = magic {
            let length = decode_integer(self.append_input(4)?);
            self.unit.clear();
            let skipped_length = io::copy(&mut (&mut self.input).take(length), &mut io::sink())?;
            return (skipped_length == length)
                .then_some(())
                .ok_or(io::ErrorKind::UnexpectedEof.into());
        }
        if magic != FRAME_MAGIC {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "no zstd frame starts here",
            ));
        }
        let descriptor = usize::from(self.append_input(1)?[0]);
        let is_single_segment = descriptor & 0x20 != 0;
        let window_byte = decode_integer(self.append_input(usize::from(!is_single_segment))?);
        self.append_input([0, 1, 2, 4][descriptor & 3])?;
        let size_length = [usize::from(is_single_segment), 2, 4, 8][descriptor >> 6];
        let content_size = decode_integer(self.append_input(size_length)?);
        let window_base = 1 << (u64::from(MIN_WINDOW_LOG) + (window_byte >> 3));
        self.frame = Some(Frame {
            window_length: match is_single_segment {
                true => content_size,
                false => window_base + window_base / 8 * (window_byte & 7),
            },
            has_checksum: descriptor & 4 != 0,
            is_resumed: false,
            has_ended: false,
            tables_position: None,
        });
        Ok(())
    }

    fn read_block(&mut self) -> io::Result<()> {
        let position = self.get_position();
        let header = decode_integer(self.append_input(BLOCK_HEADER_LENGTH)?) as u32;
        let kind = header >> 1 & 3;
        let length = if kind == RLE_BLOCK { 1 } else { header >> 3 };
        let content = self.append_input(length as usize)?;
        let has_tables = kind == COMPRESSED_BLOCK && defines_all_tables(content) == Some(true);
        if let Some(frame) = &mut self.frame {
            frame.has_ended = header & 1 == 1;
            frame.tables_position = has_tables.then_some(position).or(frame.tables_position);
        }
        Ok(())
    }
}

/// `bytes` are at most 8, in little-endian order.
fn decode_integer(bytes: &[u8]) -> u64 {
    (bytes.iter().rev()).fold(0, |value, &byte| value << 8 | u64::from(byte))
}

/// Whether the compressed `block` has a Huffman table and sequences, and repeats no table of an earlier block.
fn defines_all_tables(block: &[u8]) -> Option<bool> {
    const COMPRESSED_LITERALS: u8 = 2;
    const REPEAT_MODE: u8 = 3;
    (block.first()? & 3 == COMPRESSED_LITERALS).then_some(())?;
    let (header_length, size_bits) =
        [(3, 10), (3, 10), (4, 14), (5, 18)][usize::from(block[0] >> 2 & 3)];
    let literals_length = decode_integer(block.get(..header_length)?) >> (4 + size_bits);
    let modes = match *block.get(header_length + literals_length as usize..)? {
        [1..=127, modes, ..] | [128..=254, _, modes, ..] | [255, _, _, modes, ..] => modes,
        _ => return None,
    };
    Some(
        [2, 4, 6]
            .iter()
            .all(|shift| modes >> shift & 3 != REPEAT_MODE),
    )
}
