//! Reads the content of a compressed file at any offset: from a checkpoint if there is one, else from the start.

mod checkpoints;
mod gzip;
mod inflate;
mod input;
mod lookahead;
mod memory;
mod references;
mod sequential;
mod zstd;
mod zstd_frames;

pub(crate) use checkpoints::{CHECKPOINT_VERSION, CheckpointFile, Checkpoints};
pub(crate) use input::get_hashed_range;

use crate::error::ReadError;
use crate::file::{LogFile, clip_buffer};
use crate::mark::{ContentMark, MARK_LENGTH};
use checkpoints::{Checkpoint, CheckpointWriter, SPACING, StoredCheckpoints};
use gzip::GzipDecoder;
use input::{ChecksumTable, FileRange, RangeHasher};
use parking_lot::Mutex;
use sequential::SequentialDecoder;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;
use zstd::ZstdDecoder;

/// The bytes that [`Compression::detect`] needs.
pub(crate) const MAGIC_LENGTH: usize = 5;
/// An archive with at most this much content is cheap to decode from its start, and has no checkpoints.
pub(crate) const MAX_SMALL_CONTENT_LENGTH: u64 = 1 << 20;
const INPUT_BUFFER_LENGTH: usize = 128 << 10;
/// Sizes the first read of an archive whose ratio is unknown. Most readers of a new archive need only its start.
const USUAL_RATIO: u64 = 3;
/// About a millisecond of inflating.
const STEP_LENGTH: u64 = 1 << 20;
/// Starting at a checkpoint takes as long as inflating this much.
const RESUMPTION_COST: u64 = 64 << 10;
const SKIP_BUFFER_LENGTH: usize = 256 << 10;
/// Decoded content that is kept for short steps backward. Without dense checkpoints, the last read is kept as well.
const HISTORY_LENGTH: usize = 64 << 10;
const MAX_HISTORY_LENGTH: usize = 8 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Compression {
    Gzip,
    Zstd,
    Xz,
    Bzip2,
}

impl Compression {
    pub fn allows_checkpoints(self) -> bool {
        matches!(self, Compression::Gzip | Compression::Zstd)
    }

    /// Recognises a file by its first bytes. An error names a format that is known but not supported.
    pub fn detect(first_bytes: &[u8]) -> Result<Option<Compression>, &'static str> {
        match first_bytes {
            [0x1f, 0x8b, ..] => Ok(Some(Compression::Gzip)),
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
                Ok(Some(Compression::Zstd))
            }
            [0xfd, b'7', b'z', b'X', b'Z', ..] => Ok(Some(Compression::Xz)),
            [b'B', b'Z', b'h', b'1'..=b'9', 0x31 | 0x17, ..] => Ok(Some(Compression::Bzip2)),
            [0x04, 0x22, 0x4d, 0x18, ..] => Err("lz4"),
            [b'P', b'K', 3, 4, ..] => Err("zip"),
            [b'7', b'z', 0xbc, 0xaf, ..] => Err("7z"),
            [0x1f, 0x9d, ..] => Err("LZW"),
            [b'L', b'Z', b'I', b'P', 1, ..] => Err("lzip"),
            [0x89, b'L', b'Z', b'O', ..] => Err("lzop"),
            [0x5d, 0, 0, ..] => Err("lzma"),
            _ => Ok(None),
        }
    }
}

/// What decoding a file to its end has shown.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DecodedEnd {
    pub mark: ContentMark,
    /// Why decoding stopped early.
    pub damage: Option<String>,
    pub checkpoints: Checkpoints,
    /// False if the end is only inferred from the plain file that was compressed.
    pub is_verified: bool,
}

impl DecodedEnd {
    fn has_checkpoints(&self) -> bool {
        self.checkpoints != Checkpoints::Absent
    }
}

/// A compressed file, and what all of its readers know about it.
pub(crate) struct Archive {
    pub file: Arc<LogFile>,
    pub file_size: u64,
    pub compression: Compression,
    pub checkpoint_file: Option<CheckpointFile>,
    pub end: Arc<Mutex<Option<DecodedEnd>>>,
}

enum Decoder {
    Gzip(Box<GzipDecoder>),
    Zstd(Box<ZstdDecoder>),
    Sequential(Box<SequentialDecoder>),
    Failed(FailedDecoder),
}

/// Stands for a decoder whose first input is damaged, so that its cause is reported like any later damage.
struct FailedDecoder(String);

impl Read for FailedDecoder {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(io::Error::new(io::ErrorKind::InvalidData, self.0.clone()))
    }
}

impl Decoder {
    fn take_checkpoint_writer(&mut self) -> Option<CheckpointWriter> {
        match self {
            Decoder::Gzip(decoder) => decoder.checkpoint_writer.take(),
            Decoder::Zstd(decoder) => decoder.checkpoint_writer.take(),
            Decoder::Sequential(_) | Decoder::Failed(_) => None,
        }
    }
}

pub(crate) struct Decompressor {
    archive: Archive,
    decoder: Option<Decoder>,
    /// The content offset of the decoder's next byte, at which `history` ends.
    position: u64,
    history: VecDeque<u8>,
    /// Set once the decoder has stopped at `position`.
    reached_end: Option<DecodedEnd>,
    /// Of the decoders that have started without checkpoints, and so without the checksums of blocks.
    input_hasher: Arc<Mutex<RangeHasher>>,
}

impl Decompressor {
    pub fn new(archive: Archive) -> Decompressor {
        Decompressor {
            archive,
            decoder: None,
            position: 0,
            history: VecDeque::new(),
            reached_end: None,
            input_hasher: Arc::default(),
        }
    }

    /// The end of the input that was read without checkpoints, and the end and the hash of each range of it that has
    /// been finished since the last call.
    pub fn take_input_hashes(&self) -> (u64, Vec<(u64, u64)>) {
        let mut hasher = self.input_hasher.lock();
        (hasher.position, std::mem::take(&mut hasher.hashes))
    }

    /// Fills `buffer`, and returns less only at the end of the content or before damage.
    pub fn read_at(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, ReadError> {
        let known_end = self.archive.end.lock().clone();
        if let Some(end) = known_end
            .as_ref()
            .filter(|end| end.is_verified && offset >= end.mark.offset)
        {
            return end
                .damage
                .clone()
                .map_or(Ok(0), |cause| Err(ReadError::Damaged(cause)));
        }
        let has_checkpoints = known_end.as_ref().is_some_and(|end| end.has_checkpoints());
        let mut filled = self.copy_history(offset, buffer);
        if filled < buffer.len() {
            let range = offset + filled as u64..offset.saturating_add(buffer.len() as u64);
            self.choose_decoder(range, known_end.as_ref())?;
            self.skip_to(offset + filled as u64)?;
            let is_dense = |end: &DecodedEnd| end.checkpoints == Checkpoints::Dense;
            let kept_length = if known_end.as_ref().is_some_and(is_dense) {
                0
            } else {
                buffer.len().min(MAX_HISTORY_LENGTH)
            };
            filled += self.decode(&mut buffer[filled..], HISTORY_LENGTH + kept_length)?;
        }
        if !has_checkpoints && known_end.is_some_and(|end| end.mark.offset == self.position) {
            // A caller that knows the length stops here, but only seeing the end completes the checkpoints.
            self.decode(&mut [0], self.history.len())?;
        }
        match self.reached_end.as_ref().and_then(|end| end.damage.clone()) {
            Some(cause) if filled == 0 && !buffer.is_empty() => Err(ReadError::Damaged(cause)),
            _ => Ok(filled),
        }
    }

    /// Decodes up to `STEP_LENGTH` bytes of the way to `offset`, and returns whether more may remain. If not,
    /// a read at `offset` decodes at most as many.
    pub fn step_toward(&mut self, offset: u64) -> io::Result<bool> {
        let known_end = self.archive.end.lock().clone();
        let is_past_end = known_end
            .as_ref()
            .is_some_and(|end| end.is_verified && offset >= end.mark.offset);
        if is_past_end || self.is_near(offset) {
            return Ok(false);
        }
        self.choose_decoder(offset..offset, known_end.as_ref())?;
        if self.is_near(offset) {
            return Ok(false);
        }
        self.skip_to(self.position + STEP_LENGTH)?;
        Ok(self.reached_end.is_none())
    }

    /// Whether the current decoder reaches `offset`, or its end, within one step.
    fn is_near(&self, offset: u64) -> bool {
        self.decoder.is_some()
            && offset >= self.position - self.history.len() as u64
            && (self.reached_end.is_some() || offset <= self.position + STEP_LENGTH)
    }

    /// Shares the end and the checkpoints, if the decoder has reached the end, and returns whether they are
    /// new. The caller has verified that the file did not change while it was decoded.
    pub fn publish_end(&mut self) -> bool {
        let (Some(end), Some(decoder)) = (&self.reached_end, &mut self.decoder) else {
            return false;
        };
        let mut end = end.clone();
        if let Some(writer) = decoder
            .take_checkpoint_writer()
            .filter(|_| end.mark.offset > MAX_SMALL_CONTENT_LENGTH)
        {
            let result = writer.finish(end.mark.offset);
            end.checkpoints = result
                .inspect_err(|error| tracing::warn!(%error, "cannot store checkpoints"))
                .unwrap_or(Checkpoints::Absent);
        }
        let mut known_end = self.archive.end.lock();
        let is_new =
            known_end.as_ref().is_none_or(|known| !known.is_verified) || end.has_checkpoints();
        if is_new {
            *known_end = Some(end);
        } else if let Some(known) = known_end.as_mut().filter(|known| known.damage.is_none()) {
            known.damage = end.damage;
            return known.damage.is_some();
        }
        is_new
    }

    fn copy_history(&self, offset: u64, buffer: &mut [u8]) -> usize {
        let Some(skipped) = offset.checked_sub(self.position - self.history.len() as u64) else {
            return 0;
        };
        let buffer = clip_buffer(buffer, offset, self.position);
        let kept = self.history.iter().skip(skipped as usize);
        buffer
            .iter_mut()
            .zip(kept)
            .for_each(|(target, byte)| *target = *byte);
        buffer.len()
    }

    /// Replaces the decoder if it is past the start of `range`, or if a checkpoint is nearer.
    fn choose_decoder(
        &mut self,
        range: Range<u64>,
        known_end: Option<&DecodedEnd>,
    ) -> io::Result<()> {
        let can_continue = self.decoder.is_some() && self.position <= range.start;
        let floor = match can_continue {
            true => self.position + RESUMPTION_COST,
            false => 0,
        };
        if can_continue && range.start - range.start % SPACING <= floor {
            return Ok(());
        }
        let (stored, checkpoint) = self.find_checkpoint(range.start, floor, known_end).unzip();
        let checkpoint = checkpoint.flatten();
        if checkpoint.is_some() || !can_continue {
            // The old decoder's memory must not delay the new one.
            self.decoder = None;
            let decoder = self.create_decoder(stored, checkpoint.as_ref(), range.end);
            self.decoder = Some(match decoder {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    Decoder::Failed(FailedDecoder(error.to_string()))
                }
                result => result?,
            });
            self.position = checkpoint.map_or(0, |checkpoint| checkpoint.content_offset);
            self.history.clear();
            self.reached_end = None;
        }
        Ok(())
    }

    /// Moves the decoder forward to `offset`, or to the end of the content if that comes first.
    fn skip_to(&mut self, offset: u64) -> io::Result<()> {
        let mut skipped = vec![0; (offset - self.position).min(SKIP_BUFFER_LENGTH as u64) as usize];
        while self.position < offset && self.reached_end.is_none() {
            self.decode(
                clip_buffer(&mut skipped, self.position, offset),
                MARK_LENGTH,
            )?;
        }
        Ok(())
    }

    /// The archive's checkpoints, unless they are absent or damaged, and the last one in `floor + 1..=offset`.
    fn find_checkpoint(
        &self,
        offset: u64,
        floor: u64,
        known_end: Option<&DecodedEnd>,
    ) -> Option<(StoredCheckpoints, Option<Checkpoint>)> {
        let length = known_end.filter(|end| end.has_checkpoints())?.mark.offset;
        let checkpoint_file = self.archive.checkpoint_file.as_ref()?;
        let result = (checkpoint_file.open(self.archive.file_size, length)).and_then(|stored| {
            let checkpoint = stored.find_checkpoint(offset.min(length), floor)?;
            Ok((stored, checkpoint))
        });
        if let Err(error) = &result {
            tracing::warn!(path = %checkpoint_file.path.display(), %error, "discarding checkpoints");
            self.archive.end.lock().as_mut()?.checkpoints = Checkpoints::Absent;
        }
        result.ok()
    }

    /// The decoder's first read is to end at `read_end`.
    fn create_decoder(
        &self,
        stored: Option<StoredCheckpoints>,
        checkpoint: Option<&Checkpoint>,
        read_end: u64,
    ) -> io::Result<Decoder> {
        let Archive {
            file,
            file_size,
            compression,
            checkpoint_file,
            end,
        } = &self.archive;
        let known_end = end.lock().clone().filter(|_| stored.is_some());
        let writer = (checkpoint_file.clone())
            .filter(|_| stored.is_none())
            .map(|target| CheckpointWriter::new(target, *file_size));
        let hasher = stored.is_none().then(|| self.input_hasher.clone());
        let checksums = match stored.zip(known_end.as_ref()) {
            Some((_, end)) if end.damage.is_some() => None,
            Some((stored, _)) => Some(stored.get_checksums()),
            None => writer
                .as_ref()
                .map(|it| ChecksumTable::Recording(it.checksums.clone())),
        };
        // An eighth above the archive's mean ratio, so that a fetch seldom takes a second read.
        let input_length = known_end.map_or((read_end / USUAL_RATIO) as usize, |end| {
            let content_length = read_end - checkpoint.map_or(0, |it| it.content_offset);
            (content_length as f64 * 1.125 * *file_size as f64 / end.mark.offset as f64) as usize
        });
        let input = FileRange {
            file: file.clone(),
            position: 0,
            end: *file_size,
            checksums,
            hasher,
        };
        Ok(match (compression, checkpoint) {
            (Compression::Gzip, Some(checkpoint)) => {
                Decoder::Gzip(GzipDecoder::resume(input, input_length, checkpoint)?.into())
            }
            (Compression::Gzip, None) => {
                Decoder::Gzip(GzipDecoder::new(input, input_length, writer)?.into())
            }
            (Compression::Zstd, Some(checkpoint)) => {
                Decoder::Zstd(ZstdDecoder::resume(input, checkpoint)?.into())
            }
            (Compression::Zstd, None) => Decoder::Zstd(ZstdDecoder::new(input, writer)?.into()),
            _ => Decoder::Sequential(SequentialDecoder::new(*compression, input)?.into()),
        })
    }

    /// Fills `buffer` from the decoder unless it stops, and keeps the last `history_length` bytes.
    fn decode(&mut self, buffer: &mut [u8], history_length: usize) -> io::Result<usize> {
        let decoder: &mut dyn Read = match &mut self.decoder {
            None => return Ok(0),
            Some(_) if self.reached_end.is_some() => return Ok(0),
            Some(Decoder::Gzip(decoder)) => decoder,
            Some(Decoder::Zstd(decoder)) => decoder,
            Some(Decoder::Sequential(decoder)) => decoder,
            Some(Decoder::Failed(decoder)) => decoder,
        };
        let (mut filled, mut damage) = (0, None);
        while filled < buffer.len() && damage.is_none() {
            match decoder.read(&mut buffer[filled..]) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.raw_os_error().is_some() => {
                    self.decoder = None;
                    return Err(error);
                }
                Err(error) => damage = Some(error),
            }
        }
        self.position += filled as u64;
        let added = &buffer[filled.saturating_sub(history_length)..filled];
        self.history
            .drain(..(self.history.len() + added.len()).saturating_sub(history_length));
        self.history.extend(added);
        if filled < buffer.len() {
            self.reached_end = Some(DecodedEnd {
                mark: ContentMark::new(self.position, self.history.make_contiguous()),
                damage: damage.map(|error| format!("{error} at content offset {}", self.position)),
                checkpoints: Checkpoints::Absent,
                is_verified: true,
            });
        }
        Ok(filled)
    }
}
