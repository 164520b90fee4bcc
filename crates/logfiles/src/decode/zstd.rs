//! Decodes a zstd file, and records a checkpoint every few windows. See journal/design/archive-checkpoints.md.

use super::checkpoints::{Checkpoint, CheckpointWriter, MAX_WINDOW_LENGTH};
use super::input::FileRange;
use super::memory::{OVERHEAD_BYTES, UNRESERVED_BYTES, reserve_decoder_memory};
use super::zstd_frames::{FrameReader, MAX_BLOCK_LENGTH};
use insitu_memory::Reservation;
use std::io::{self, Read};

/// The content between two checkpoints is this many windows, and at least `MIN_DISTANCE`.
const WINDOWS_PER_CHECKPOINT: u64 = 4;
const MIN_DISTANCE: u64 = 8 << 20;
/// The most compressed bytes that restoring a checkpoint decodes for their tables.
const MAX_REPLAYED_BYTES: u64 = 1 << 20;
/// Recording holds this many windows in memory.
const RECORDING_WINDOW_COUNT: u64 = 7;
/// The library refuses a longer window.
const MAX_DECODED_WINDOW_LENGTH: u64 = 1 << 27;

pub(super) struct ZstdDecoder {
    reader: FrameReader,
    /// From where the decoder started.
    content_offset: u64,
    reservation: Option<Reservation>,
    pub checkpoint_writer: Option<CheckpointWriter>,
    /// The content offset of the last attempt at a checkpoint.
    checkpoint_offset: u64,
    /// A checkpoint that waits for one window of content to be checked against.
    candidate: Option<Checkpoint>,
    /// The frame's last content, while a checkpoint is near or `candidate` is set.
    history: Vec<u8>,
}

impl ZstdDecoder {
    pub fn new(
        input: FileRange,
        checkpoint_writer: Option<CheckpointWriter>,
    ) -> io::Result<ZstdDecoder> {
        Ok(ZstdDecoder::from_reader(
            FrameReader::new(input)?,
            checkpoint_writer,
        ))
    }

    pub fn resume(input: FileRange, checkpoint: &Checkpoint) -> io::Result<ZstdDecoder> {
        let reservation = reserve_decoder_memory(checkpoint.window.len() as u64 + OVERHEAD_BYTES)?;
        let reader = FrameReader::resume(input, checkpoint, &checkpoint.window)?;
        Ok(ZstdDecoder {
            reservation: Some(reservation),
            ..ZstdDecoder::from_reader(reader, None)
        })
    }

    fn from_reader(
        reader: FrameReader,
        checkpoint_writer: Option<CheckpointWriter>,
    ) -> ZstdDecoder {
        ZstdDecoder {
            reader,
            content_offset: 0,
            reservation: None,
            checkpoint_writer,
            checkpoint_offset: 0,
            candidate: None,
            history: Vec::new(),
        }
    }

    /// The window's length, if checkpoints are recorded in the current frame.
    fn get_recorded_window_length(&self) -> Option<usize> {
        self.checkpoint_writer.as_ref()?;
        let length = usize::try_from(self.reader.frame?.window_length).ok()?;
        (MAX_BLOCK_LENGTH..=MAX_WINDOW_LENGTH)
            .contains(&length)
            .then_some(length)
    }

    fn get_due_offset(&self, window_length: usize) -> u64 {
        self.checkpoint_offset + MIN_DISTANCE.max(WINDOWS_PER_CHECKPOINT * window_length as u64)
    }

    fn reserve_memory(&mut self) -> io::Result<()> {
        if let Some(frame) = self.reader.frame
            && self.reservation.is_none()
            && self.content_offset >= UNRESERVED_BYTES
        {
            let byte_count = match self.get_recorded_window_length() {
                Some(length) => RECORDING_WINDOW_COUNT * length as u64,
                None => frame.window_length.min(MAX_DECODED_WINDOW_LENGTH),
            };
            self.reservation = Some(reserve_decoder_memory(byte_count + OVERHEAD_BYTES)?);
        }
        self.reservation
            .iter()
            .for_each(Reservation::report_progress);
        Ok(())
    }

    fn add_content(&mut self, content: &[u8]) {
        self.content_offset += content.len() as u64;
        if let Some(length) = self.get_recorded_window_length()
            && (self.candidate.is_some()
                || self.content_offset + length as u64 >= self.get_due_offset(length))
        {
            self.history.extend_from_slice(content);
        }
    }

    /// Call it between two units.
    fn update_checkpoint(&mut self) {
        if self.reader.frame.is_none()
            && self.content_offset >= self.get_due_offset(0)
            && let Some(writer) = &mut self.checkpoint_writer
            && writer.is_due(self.content_offset)
        {
            let bit_offset = 8 * self.reader.get_position();
            self.checkpoint_offset = self.content_offset;
            writer.append(Checkpoint {
                content_offset: self.content_offset,
                bit_offset,
                block_bit_offset: bit_offset,
                has_checksum: false,
                block_header: Vec::new(),
                packing: None,
                window: Vec::new(),
            });
        }
        let length = self
            .get_recorded_window_length()
            .filter(|_| self.reader.has_next_block());
        let (Some(length), Some(frame)) = (length, self.reader.frame) else {
            self.candidate = None;
            return self.history.clear();
        };
        if self.history.len() < length {
            return;
        }
        if let Some(candidate) = self.candidate.take() {
            let following = std::mem::take(&mut self.history);
            if let Some(checkpoint) =
                complete_checkpoint(candidate, self.reader.get_input(), &following[..length])
                && let Some(writer) = self.checkpoint_writer.as_mut()
                && writer.is_due(checkpoint.content_offset)
            {
                writer.append(checkpoint);
            }
            return;
        }
        self.history.drain(..self.history.len() - length);
        let position = self.reader.get_position();
        if let Some(tables_position) = frame.tables_position
            && position - tables_position <= MAX_REPLAYED_BYTES
            && self.content_offset >= self.get_due_offset(length)
        {
            self.checkpoint_offset = self.content_offset;
            self.candidate = Some(Checkpoint {
                content_offset: self.content_offset,
                bit_offset: 8 * position,
                block_bit_offset: 8 * tables_position,
                has_checksum: frame.has_checksum,
                block_header: Vec::new(),
                packing: None,
                window: std::mem::take(&mut self.history),
            });
        }
    }
}

impl Read for ZstdDecoder {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        self.reserve_memory()?;
        while !output.is_empty() {
            if let count @ 1.. = self.reader.decode_unit(output)? {
                self.add_content(&output[..count]);
                return Ok(count);
            }
            self.update_checkpoint();
            if !self.reader.read_unit()? {
                break;
            }
        }
        Ok(0)
    }
}

/// Zeroes the bytes of the window of `checkpoint` that are never copied, so that it compresses well. Returns `None` unless
/// the result decodes to `following`, which is the next window of content.
///
/// Three marker windows together spell each byte's index, and the first and the last differ in every byte. An output byte
/// that differs between their runs was copied from the window, and names its source.
fn complete_checkpoint(
    mut checkpoint: Checkpoint,
    input: &FileRange,
    following: &[u8],
) -> Option<Checkpoint> {
    FrameReader::restores_repeat_offsets(input, &checkpoint).then_some(())?;
    let decode = |window: &[u8]| {
        let mut reader = FrameReader::resume(input.clone(), &checkpoint, window).ok()?;
        let mut output = vec![0; window.len()];
        let mut filled = 0;
        while filled < output.len() {
            match reader.decode_unit(&mut output[filled..]).ok()? {
                0 => reader.read_unit().ok()?.then_some(())?,
                count => filled += count,
            }
        }
        Some(output)
    };
    let indexes = || 0..checkpoint.window.len() as u32;
    let low_bytes = decode(&Vec::from_iter(indexes().map(|index| index as u8)))?;
    let middle_bytes = decode(&Vec::from_iter(indexes().map(|index| (index >> 8) as u8)))?;
    let encode_high = |index: u32| (index >> 16) as u8 | !(index as u8) & 0x80;
    let high_bytes = decode(&Vec::from_iter(indexes().map(encode_high)))?;
    let mut sparse_window = vec![0; checkpoint.window.len()];
    for ((low, middle), high) in low_bytes.into_iter().zip(middle_bytes).zip(high_bytes) {
        if low != high {
            let index = u32::from_le_bytes([low, middle, high & 0x7f, 0]) as usize;
            *sparse_window.get_mut(index)? = checkpoint.window[index];
        }
    }
    (decode(&sparse_window)? == following).then_some(())?;
    checkpoint.window = sparse_window;
    Some(checkpoint)
}
