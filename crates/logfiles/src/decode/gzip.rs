//! Decodes all members of a gzip file, from its start or from a checkpoint.

use super::INPUT_BUFFER_LENGTH;
use super::checkpoints::{Checkpoint, CheckpointWriter};
use super::inflate::{Inflater, Stop, WINDOW_LENGTH};
use crate::file::FileRange;
use std::io::{self, BufRead, BufReader, Read};
use std::sync::LazyLock;

/// The CRC and length after a member's deflate data.
const TRAILER_LENGTH: usize = 8;

pub(super) struct GzipDecoder {
    input: BufReader<FileRange>,
    inflater: Inflater,
    state: State,
    content_offset: u64,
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
        decoder.inflater.resume(
            first_byte[0],
            (checkpoint.bit_offset % 8) as u32,
            &checkpoint.window,
        );
        decoder.state = State::InResumedMember;
        decoder.content_offset = checkpoint.content_offset;
        Ok(decoder)
    }

    fn inflate_member(&mut self, output: &mut [u8]) -> io::Result<usize> {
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
            Stop::Block { unused_bit_count } => self.record_checkpoint(unused_bit_count)?,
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

    fn record_checkpoint(&mut self, unused_bit_count: u64) -> io::Result<()> {
        let content_offset = self.content_offset;
        let Some(writer) = self
            .checkpoint_writer
            .as_mut()
            .filter(|writer| writer.is_due(content_offset))
        else {
            return Ok(());
        };
        let range = self.input.get_ref();
        let bit_offset = (range.position - self.input.buffer().len() as u64) * 8 - unused_bit_count;
        // No valid code takes over 15 bits for a byte, so this nearly always decodes to a whole window.
        let mut following = vec![0; 2 * WINDOW_LENGTH];
        let following_length = range.file.read_at(bit_offset / 8, &mut following)?;
        let mut window = self.inflater.get_window();
        clear_unreferenced(
            &mut window,
            &following[..following_length],
            (bit_offset % 8) as u32,
        )?;
        writer.append(&Checkpoint {
            content_offset,
            bit_offset,
            window,
        });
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

/// Zeroes the bytes of `window` that the deflate data in `following` never copies, so that it compresses well.
///
/// Inflates twice, with two windows that differ in every byte and together spell each byte's index. An output
/// byte that differs between the runs was copied from the window, and names its source.
fn clear_unreferenced(window: &mut Vec<u8>, following: &[u8], bit_index: u32) -> io::Result<()> {
    static MARKER_WINDOWS: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| {
        let encode_high = |index: usize| (index >> 8) as u8 | (!(index as u8) & 0x80);
        [
            (0..WINDOW_LENGTH).map(|index| index as u8).collect(),
            (0..WINDOW_LENGTH).map(encode_high).collect(),
        ]
    });
    let Some((&first_byte, input)) = following.split_first() else {
        return Ok(());
    };
    let mut inflater = Inflater::new()?;
    let [low_bytes, high_bytes] = MARKER_WINDOWS.each_ref().map(|marker_window| {
        inflater.resume(first_byte, bit_index, &marker_window[..window.len()]);
        let mut output = vec![0; WINDOW_LENGTH];
        let progress = inflater.inflate(input, &mut output, false);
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
        *window = sparse_window;
    }
    Ok(())
}
