//! Checksummed byte ranges of an index file.

use super::codec::{IndexError, Result, ensure};
use foldhash::HashSet;
use insitu_model::store::Work;
use rustix::fs::{Advice, fadvise};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::fs::File;
use std::io::Write;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering;
use zstd::bulk::Decompressor;

/// Checksums and compression would keep a fuzzer's edits from reaching the decoders.
const IS_FUZZING: bool = cfg!(fuzzing);
const CHECKSUM_BYTES: usize = 4;
/// Sections this close together are fetched by one read.
const MAX_SKIPPED_BYTES: u32 = 8 << 10;
const MAX_READ_BYTES: u32 = 256 << 10;
pub const MAX_DECOMPRESSED_BYTES: usize = 128 << 20;

thread_local! {
    /// A new one runs `cpuid`, which takes tens of microseconds in a virtual machine.
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// A payload and the checksum after it. An empty section has neither.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Section {
    pub start: u32,
    pub end: u32,
}

impl Section {
    pub fn get_size(self) -> u32 {
        self.end.saturating_sub(self.start)
    }
}

/// Seeded with the position, so that zeros or another section's bytes do not pass.
fn compute_checksum(start: u32, payload: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new_with_initial(start ^ 0x696e_7369);
    hasher.update(payload);
    hasher.finalize().to_le_bytes()
}

pub fn compress(bytes: Vec<u8>) -> Result<Vec<u8>> {
    match IS_FUZZING {
        true => Ok(bytes),
        false => Ok(zstd::bulk::compress(&bytes, 1)?),
    }
}

pub fn encode_value(value: &impl Serialize) -> Result<Vec<u8>> {
    compress(postcard::to_vec(value).map_err(std::io::Error::other)?)
}

pub fn decompress(payload: &[u8]) -> Result<Vec<u8>> {
    if IS_FUZZING {
        return Ok(payload.to_vec());
    }
    let size = zstd::zstd_safe::get_frame_content_size(payload).ok();
    let capacity = MAX_DECOMPRESSED_BYTES.min(size.flatten().unwrap_or(0) as usize);
    Ok(DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(payload, capacity))?)
}

pub struct SectionWriter<W> {
    pub output: W,
    pub position: u32,
}

impl<W: Write> SectionWriter<W> {
    pub fn write_section(&mut self, payload: &[u8]) -> Result<Section> {
        let start = self.position;
        if !payload.is_empty() {
            let end = u32::try_from(start as usize + payload.len() + CHECKSUM_BYTES);
            self.position =
                end.map_err(|_| std::io::Error::from(std::io::ErrorKind::FileTooLarge))?;
            self.output.write_all(payload)?;
            self.output.write_all(&compute_checksum(start, payload))?;
        }
        Ok(Section {
            start,
            end: self.position,
        })
    }

    pub fn write_value(&mut self, value: &impl Serialize) -> Result<Section> {
        self.write_section(&encode_value(value)?)
    }
}

pub struct SectionReader {
    pub file: File,
    pub length: u64,
}

impl SectionReader {
    /// Visits the payloads of `sections`, which ascend, each with its index.
    pub fn read_sections(
        &self,
        sections: &[Section],
        work: &Work,
        mut visit: impl FnMut(usize, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let (mut buffer, mut index) = (Vec::new(), 0);
        for group in group_sections(sections) {
            for range in self.read_span(group, work, &mut buffer, 0)? {
                visit(index, &buffer[range])?;
                index += 1;
            }
        }
        Ok(())
    }

    /// Reads all of `sections`, which ascend, into `buffer`, and returns the ranges of their payloads.
    pub fn read_payloads(
        &self,
        sections: &[Section],
        work: &Work,
        buffer: &mut Vec<u8>,
    ) -> Result<Vec<Range<usize>>> {
        let mut ranges: Vec<Range<usize>> = Vec::new();
        for group in group_sections(sections) {
            ranges.extend(self.read_span(
                group,
                work,
                buffer,
                ranges.last().map_or(0, |range| range.end),
            )?);
        }
        Ok(ranges)
    }

    /// Reads `sections` with one call to `position` in `buffer`, which only grows, so that it is zeroed only
    /// once.
    fn read_span(
        &self,
        sections: &[Section],
        work: &Work,
        buffer: &mut Vec<u8>,
        position: usize,
    ) -> Result<Vec<Range<usize>>> {
        let (start, end) = (sections[0].start, sections[sections.len() - 1].end);
        ensure(
            u64::from(end) <= self.length
                && sections.iter().all(|section| section.start <= section.end),
            "section range",
        )?;
        let locate = |offset: u32| position + (offset - start) as usize;
        if buffer.is_empty() {
            // Fresh pages are zero already.
            *buffer = vec![0; locate(end)];
        }
        buffer.resize(buffer.len().max(locate(end)), 0);
        self.file
            .read_exact_at(&mut buffer[position..locate(end)], start.into())?;
        work.index_bytes_read
            .fetch_add((end - start).into(), Ordering::Relaxed);
        work.report_progress();
        let check_section = |section: &Section| {
            let bytes = &buffer[locate(section.start)..locate(section.end)];
            let (payload, checksum) = bytes.split_at(bytes.len().saturating_sub(CHECKSUM_BYTES));
            ensure(
                IS_FUZZING
                    || bytes.is_empty()
                    || checksum == compute_checksum(section.start, payload),
                "checksum",
            )?;
            Ok(locate(section.start)..locate(section.start) + payload.len())
        };
        sections.iter().map(check_section).collect()
    }

    /// Has the kernel start to read `sections`, which ascend, without waiting for it.
    pub fn prefetch_sections(&self, sections: &[Section]) {
        for group in group_sections(sections) {
            let (start, end) = (group[0].start, group[group.len() - 1].end);
            if let length @ Some(_) = NonZeroU64::new(end.saturating_sub(start).into()) {
                let _ = fadvise(&self.file, start.into(), length, Advice::WillNeed);
            }
        }
    }

    pub fn read_decompressed(&self, section: Section, work: &Work) -> Result<Vec<u8>> {
        let mut buffer = Vec::new();
        let ranges = self.read_payloads(&[section], work, &mut buffer)?;
        decompress(&buffer[ranges[0].clone()])
    }

    pub fn read_value<T: DeserializeOwned>(&self, section: Section, work: &Work) -> Result<T> {
        let bytes = self.read_decompressed(section, work)?;
        postcard::from_bytes(&bytes).map_err(|_| IndexError::Corrupt("metadata"))
    }
}

/// Has the kernel read whole pieces of one file, for a reader that will need most of the small sections in them.
pub struct Prefetcher {
    piece_bytes: u32,
    /// The positions of the pieces so far, in units of `piece_bytes`.
    requested_pieces: HashSet<u32>,
}

impl Default for Prefetcher {
    /// A cloud volume transfers about one such piece in the time of one request.
    fn default() -> Prefetcher {
        Prefetcher::with_piece_bytes(32 << 10)
    }
}

impl Prefetcher {
    pub fn with_piece_bytes(piece_bytes: u32) -> Prefetcher {
        Prefetcher {
            piece_bytes,
            requested_pieces: HashSet::default(),
        }
    }

    pub fn prefetch_sections(&mut self, reader: &SectionReader, sections: &[Section]) {
        let length = NonZeroU64::new(self.piece_bytes.into());
        for position in sections
            .iter()
            .flat_map(|it| [it.start, it.end.saturating_sub(1)])
        {
            let piece = position / self.piece_bytes;
            if self.requested_pieces.insert(piece) {
                let offset = u64::from(piece * self.piece_bytes);
                let _ = fadvise(&reader.file, offset, length, Advice::WillNeed);
            }
        }
    }
}

/// Splits `sections` into the runs that one read each should fetch.
fn group_sections(mut sections: &[Section]) -> impl Iterator<Item = &[Section]> {
    std::iter::from_fn(move || {
        let start = sections.first()?.start;
        let is_near = |pair: &&[Section]| {
            pair[1]
                .start
                .checked_sub(pair[0].end)
                .is_some_and(|gap| gap <= MAX_SKIPPED_BYTES)
                && pair[1].end.saturating_sub(start) <= MAX_READ_BYTES
        };
        sections.split_off(..1 + sections.windows(2).take_while(is_near).count())
    })
}
