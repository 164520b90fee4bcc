//! A compressed copy of the events with the level `error` or higher. They are rare and scattered, so a regex or a
//! `patterns` over errors would otherwise inflate a piece of an archive for each. Returned lines come from the log.
//!
//! A *page* has those events of consecutive blocks of one extent, and is the same in any segment.
//!
//! ```text
//! page: run count | (distance from the previous run's end | length)... | bytes
//! ```

use crate::codec::{Decoder, Result, ensure};
use crate::events::LocatedEvent;
use crate::section::{Prefetcher, Section, SectionReader, SectionWriter, compress};
use crate::segment::Extent;
use insitu_formats::Level;
use insitu_model::store::Work;
use insitu_model::varint::write_varint;
use std::io::Write;
use std::ops::Range;

pub const MIN_COPIED_LEVEL: Level = Level::Error;
/// A page ends after the block that brings it to this size.
const PAGE_BYTES: usize = 96 << 10;
/// A build has no pages if they take more than this share of its log, plus [`BASE_BYTES`].
const COMPRESSED_DIVISOR: u64 = 64;
const BASE_BYTES: u64 = 4 << 10;
/// A build with more bytes of errors has no pages, which bounds its memory.
const MAX_COLLECTED_BYTES: usize = 4 << 20;
/// A query that needs one page of a stream usually needs all, and they are adjacent.
const PREFETCH_BYTES: u32 = 128 << 10;

/// Adjacent frames of one block.
struct Run {
    block: u32,
    offsets: Range<u64>,
}

/// Collects the errors of one build.
#[derive(Default)]
pub struct ErrorLineCollector {
    runs: Vec<Run>,
    bytes: Vec<u8>,
    is_abandoned: bool,
}

impl ErrorLineCollector {
    /// Call it for each event, in order. `block` is the index of its block in the build.
    #[inline]
    pub fn add_event(&mut self, block: u32, located: &LocatedEvent<'_, '_>) {
        if located.event.level >= Some(MIN_COPIED_LEVEL) && !self.is_abandoned {
            self.add_frames(block, located);
        }
    }

    #[inline(never)]
    fn add_frames(&mut self, block: u32, located: &LocatedEvent<'_, '_>) {
        let offsets = located.locator.frames.clone();
        let bytes = &located.buffer[located.event.frame.clone()];
        if self.bytes.len() + bytes.len() > MAX_COLLECTED_BYTES {
            return self.abandon();
        }
        match self.runs.last_mut().filter(|run| run.block == block) {
            // An earlier event has the same frame.
            Some(run) if offsets.start < run.offsets.end => return,
            Some(run) if offsets.start == run.offsets.end => run.offsets.end = offsets.end,
            _ => self.runs.push(Run { block, offsets }),
        }
        self.bytes.extend_from_slice(bytes);
    }

    /// Makes the build one without pages.
    pub fn abandon(&mut self) {
        (self.runs, self.bytes, self.is_abandoned) = (Vec::new(), Vec::new(), true);
    }

    /// Keeps the errors of the first `block_count` blocks.
    pub fn discard_blocks(&mut self, block_count: usize) {
        let count = (self.runs).partition_point(|run| (run.block as usize) < block_count);
        self.runs.truncate(count);
        self.bytes.truncate(sum_lengths(&self.runs));
    }

    /// Writes the pages, and returns each with its blocks. `extents` are those of the build.
    pub fn write_pages(
        self,
        writer: &mut SectionWriter<impl Write>,
        extents: &[Extent],
    ) -> Result<Vec<(Range<u32>, Section)>> {
        let (mut runs, mut bytes, mut pages) = (&self.runs[..], &self.bytes[..], Vec::new());
        while let Some(first) = runs.first() {
            let extent = extents.partition_point(|extent| extent.blocks.end <= first.block);
            let (mut count, mut length) = (0, 0);
            for block_runs in runs.chunk_by(|run, next| run.block == next.block) {
                if length >= PAGE_BYTES || block_runs[0].block >= extents[extent].blocks.end {
                    break;
                }
                count += block_runs.len();
                length += sum_lengths(block_runs);
            }
            let blocks = first.block..runs[count - 1].block + 1;
            pages.push((blocks, encode_page(&runs[..count], &bytes[..length])?));
            (runs, bytes) = (&runs[count..], &bytes[length..]);
        }
        let log_bytes: u64 = extents.iter().map(|it| it.chunk.get_length()).sum();
        let size: usize = pages.iter().map(|(_, page)| page.len()).sum();
        if size as u64 > log_bytes / COMPRESSED_DIVISOR + BASE_BYTES {
            return Ok(Vec::new());
        }
        let write_page = |(blocks, page): (_, Vec<u8>)| Ok((blocks, writer.write_section(&page)?));
        pages.into_iter().map(write_page).collect()
    }
}

fn sum_lengths(runs: &[Run]) -> usize {
    let lengths = runs.iter().map(|run| run.offsets.end - run.offsets.start);
    lengths.sum::<u64>() as usize
}

fn encode_page(runs: &[Run], bytes: &[u8]) -> Result<Vec<u8>> {
    let mut page = Vec::with_capacity(bytes.len() + 8 * runs.len());
    write_varint(&mut page, runs.len() as u64);
    let mut end = 0;
    for Run { offsets, .. } in runs {
        write_varint(&mut page, offsets.start - end);
        write_varint(&mut page, offsets.end - offsets.start);
        end = offsets.end;
    }
    page.extend_from_slice(bytes);
    compress(page)
}

/// One page of a segment at a time.
#[derive(Default)]
pub struct ErrorLineReader {
    /// Of the page in `bytes`.
    section: Section,
    bytes: Vec<u8>,
    /// The offsets of each run in the log, which ascend, and its start in `bytes`.
    runs: Vec<(Range<u64>, usize)>,
    prefetcher: Option<Prefetcher>,
}

impl ErrorLineReader {
    /// `section` is not empty.
    pub fn load_page(
        &mut self,
        reader: &SectionReader,
        section: Section,
        work: &Work,
    ) -> Result<()> {
        if section == self.section {
            return Ok(());
        }
        self.section = Section::default();
        self.runs.clear();
        let create_prefetcher = || Prefetcher::with_piece_bytes(PREFETCH_BYTES);
        (self.prefetcher.get_or_insert_with(create_prefetcher))
            .prefetch_sections(reader, &[section]);
        self.bytes = reader.read_decompressed(section, work)?;
        let (mut decoder, mut runs) = (Decoder(&self.bytes), Vec::new());
        let (mut end, mut total_length) = (0u64, 0usize);
        for _ in 0..decoder.read_varint()? {
            let start = end.saturating_add(decoder.read_varint()?);
            end = start.saturating_add(decoder.read_varint()?);
            runs.push((start..end, total_length));
            total_length = total_length.saturating_add((end - start) as usize);
        }
        ensure(total_length == decoder.0.len(), "error lines")?;
        let header_length = self.bytes.len() - total_length;
        runs.iter_mut()
            .for_each(|(_, start)| *start += header_length);
        (self.section, self.runs) = (section, runs);
        Ok(())
    }

    /// The log's bytes at `offsets`, if the loaded page has them all.
    #[inline]
    pub fn find_bytes(&self, offsets: Range<u64>) -> Option<&[u8]> {
        let index = (self.runs).partition_point(|(run, _)| run.end <= offsets.start);
        let (run, start) = self.runs.get(index)?;
        let locate = |offset: u64| start + (offset - run.start) as usize;
        (run.start <= offsets.start && offsets.end <= run.end)
            .then(|| &self.bytes[locate(offsets.start)..locate(offsets.end)])
    }
}
