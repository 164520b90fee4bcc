//! A segment: one immutable index file, which covers ranges of any number of generations.
//!
//! ```text
//! template rollups | blocks and stripes | error lines | word directory | postings and stored lists | constant directory | choice lists
//!        | template texts | shape table | block table | sketches | trace directory | header | footer
//! ```
//!
//! A shared trace directory is a file of the same format with only the last three parts.

use super::block::{Block, BlockWriter, Column, NumberWriter, Rows};
use super::codec::{IndexError, Result, ensure};
use super::dictionary::Dictionary;
use super::directory::Directory;
use super::postings::PostingsWriter;
use super::rollup::{Rollup, RollupWriter};
use super::section::{Section, SectionReader, SectionWriter};
use super::shape_table::{ShapeHead, ShapeTable, TableSections};
use super::summary::Summary;
use super::template_rollup::{CLASS_COUNT, EncodedTable};
use crate::chunk::{Chunk, Head};
use insitu_model::store::Work;
use rustix::fs::{Advice, fadvise};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{Read, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

/// Ends every segment. Its last byte is the format's version, and a file of another version counts as absent.
const MAGIC: [u8; 8] = *b"insitu\0\x24";
/// The position of the header, and then [`MAGIC`].
const FOOTER_BYTES: usize = 4 + MAGIC.len();

/// Consecutive blocks that cover one range of one generation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Extent {
    pub generation: u64,
    /// Of the format that parsed the range.
    pub format_digest: u64,
    pub context: insitu_formats::FileContext,
    pub chunk: Chunk,
    /// The CRC-32 of the range's content.
    pub checksum: u32,
    pub blocks: Range<u32>,
    pub head: Head,
    /// The segment has only its events' positions, times, levels, services and IDs, and a full one will replace it.
    pub is_outline: bool,
}

impl Extent {
    /// `next` starts where this extent ends.
    pub fn append(&mut self, next: Extent) {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum);
        hasher.combine(&crc32fast::Hasher::new_with_initial_len(
            next.checksum,
            next.chunk.get_length(),
        ));
        self.checksum = hasher.finalize();
        self.blocks.end = next.blocks.end;
        self.chunk.times = self.chunk.times.merge(next.chunk.times);
        (self.chunk.end, self.chunk.mark, self.head) = (next.chunk.end, next.chunk.mark, next.head);
        self.context = next.context;
    }
}

/// What stays in memory.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Header {
    pub fingerprint_seed: u64,
    pub extents: Vec<Extent>,
    /// Has no pages once a shared directory has its entries.
    pub traces: Directory,
    /// For a shared directory: the ID of each member, and the numbers of its blocks in `traces`.
    pub members: Vec<(u64, Range<u32>)>,
    pub words: Directory,
    /// The size of the serialized dictionary, which limits merging.
    pub dictionary_size: u64,
    /// The part of that which is lists of choices.
    pub choice_size: u64,
    pub summary: Summary,
    pub(crate) shape_table: TableSections,
    pub(crate) block_table: Section,
    /// Compressed, since a week has many, and empty if the segment has none. It saves counts a read per segment.
    rollup: Vec<u8>,
    /// By class of levels. Empty if the segment lacks that table.
    pub(crate) template_directories: [Section; CLASS_COUNT],
}

impl Header {
    pub fn for_shared_directory(
        fingerprint_seed: u64,
        traces: Directory,
        members: Vec<(u64, Range<u32>)>,
    ) -> Header {
        Header {
            fingerprint_seed,
            traces,
            members,
            ..Header::default()
        }
    }

    /// Ends the file.
    pub fn write<W: Write>(&self, mut sections: SectionWriter<W>) -> Result<W> {
        let start = sections.write_value(self)?.start;
        sections
            .output
            .write_all(&[&start.to_le_bytes()[..], &MAGIC].concat())?;
        Ok(sections.output)
    }

    fn validate(&self) -> Result<()> {
        if self.traces.has_pages() {
            self.traces.validate()?;
        }
        if !self.extents.is_empty() {
            self.words.validate()?;
            self.summary.constants.validate()?;
            self.summary.constant_ids.validate()?;
        }
        let has_range = |Extent { chunk, .. }: &Extent| chunk.start.offset <= chunk.end.offset;
        let extent_blocks = self.extents.iter().map(|extent| &extent.blocks);
        ensure(
            are_consecutive(extent_blocks) && self.extents.iter().all(has_range),
            "extent",
        )?;
        ensure(
            are_consecutive(self.members.iter().map(|(_, blocks)| blocks)),
            "member",
        )
    }
}

/// Whether the first of `ranges` starts at 0, and each other where the previous one ends.
fn are_consecutive<'a>(mut ranges: impl Iterator<Item = &'a Range<u32>>) -> bool {
    ranges
        .try_fold(0, |end, range| {
            (range.start == end && end <= range.end).then_some(range.end)
        })
        .is_some()
}

pub struct Segment {
    /// Unique within the index directory.
    pub id: u64,
    pub path: PathBuf,
    pub header: Header,
    pub reader: SectionReader,
    is_damaged: AtomicBool,
}

impl Segment {
    pub fn open(id: u64, path: PathBuf) -> Result<Segment> {
        let file = File::open(&path)?;
        // A query reads a few small sections, after each of which the kernel would read up to megabytes more.
        let _ = fadvise(&file, 0, None, Advice::Random);
        let length = file.metadata()?.len();
        let end = length
            .checked_sub(FOOTER_BYTES as u64)
            .and_then(|end| u32::try_from(end).ok());
        let end = end.ok_or(IndexError::Corrupt("file length"))?;
        let mut footer = [0; FOOTER_BYTES];
        file.read_exact_at(&mut footer, end.into())?;
        let [a, b, c, d, magic @ ..] = footer;
        ensure(magic == MAGIC, "footer, or another version")?;
        let reader = SectionReader { file, length };
        let section = Section {
            start: u32::from_le_bytes([a, b, c, d]),
            end,
        };
        let header: Header = reader.read_value(section, &Work::default())?;
        header.validate()?;
        Ok(Segment {
            id,
            path,
            header,
            reader,
            is_damaged: AtomicBool::new(false),
        })
    }

    pub(crate) fn locate_header(&self) -> Result<Section> {
        let end = self.reader.length as u32 - FOOTER_BYTES as u32;
        let mut start = [0; 4];
        self.reader.file.read_exact_at(&mut start, end.into())?;
        Ok(Section {
            start: u32::from_le_bytes(start),
            end,
        })
    }

    pub fn get_block_count(&self) -> usize {
        self.header
            .extents
            .last()
            .map_or(0, |extent| extent.blocks.end as usize)
    }

    /// Also returns an estimate of its size in memory.
    pub fn read_shape_table(&self, work: &Work) -> Result<(ShapeTable, usize)> {
        ShapeTable::read(&self.reader, self.header.shape_table, work)
    }

    /// Also returns their size in memory.
    pub fn read_shape_heads(&self, work: &Work) -> Result<(Vec<ShapeHead>, usize)> {
        let heads: Vec<ShapeHead> = self
            .reader
            .read_value(self.header.shape_table.heads, work)?;
        let size = size_of_val(heads.as_slice());
        Ok((heads, size))
    }

    /// Also returns its size in memory.
    pub fn read_block_table(&self, work: &Work) -> Result<(Vec<Block>, usize)> {
        let blocks: Vec<Block> = self.reader.read_value(self.header.block_table, work)?;
        let has_range = |block: &Block| {
            block
                .start
                .offset
                .checked_add(block.length.into())
                .is_some()
        };
        ensure(
            blocks.len() == self.get_block_count() && blocks.iter().all(has_range),
            "block table",
        )?;
        let size = size_of_val(blocks.as_slice());
        Ok((blocks, size))
    }

    /// `None` if the segment has no rollup.
    pub fn decode_rollup(&self) -> Result<Option<Rollup>> {
        let bytes = &self.header.rollup;
        let decode = || Rollup::decode(bytes, self.get_block_count());
        (!bytes.is_empty()).then(decode).transpose()
    }

    /// Writes a copy in which all other parts keep their positions.
    pub fn copy_without_trace_directory(&self, output: &mut File) -> Result<()> {
        let position = self.header.traces.start;
        let mut input = &self.reader.file;
        input.rewind()?;
        if std::io::copy(&mut input.take(position.into()), output)? < u64::from(position) {
            let error = IndexError::Corrupt("file length");
            self.mark_damaged(&error);
            return Err(error);
        }
        let header = Header {
            traces: self.header.traces.without_pages(),
            ..self.header.clone()
        };
        header.write(SectionWriter { output, position }).map(drop)
    }

    /// Keeps later snapshots from using the segment, and makes the indexer replace it.
    pub fn mark_damaged(&self, error: &IndexError) {
        if !self.is_damaged.swap(true, Ordering::Relaxed) {
            tracing::warn!(path = %self.path.display(), %error, "index segment is damaged and will be rebuilt");
        }
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }
}

/// Writes a segment's parts in the order of the file.
pub struct SegmentWriter<W> {
    pub sections: SectionWriter<W>,
    pub dictionary: Dictionary,
    blocks: Vec<Block>,
    postings: PostingsWriter,
    rollup: RollupWriter,
    template_directories: [Section; CLASS_COUNT],
    /// Those of the template rollups.
    template_bytes: u32,
    block_writer: BlockWriter,
    number_writer: NumberWriter,
}

impl<W: Write> SegmentWriter<W> {
    pub(crate) fn new(
        output: W,
        dictionary: Dictionary,
        template_tables: [Option<EncodedTable>; CLASS_COUNT],
    ) -> Result<SegmentWriter<W>> {
        let mut sections = SectionWriter {
            output,
            position: 0,
        };
        Ok(SegmentWriter {
            template_directories: EncodedTable::write_all(template_tables, &mut sections)?,
            template_bytes: sections.position,
            sections,
            postings: PostingsWriter::new(&dictionary),
            rollup: RollupWriter::new(&dictionary),
            dictionary,
            blocks: Vec::new(),
            block_writer: BlockWriter::default(),
            number_writer: NumberWriter::default(),
        })
    }

    pub fn get_block_count(&self) -> usize {
        self.blocks.len()
    }

    /// What has been written after the template rollups, which have a budget of their own, plus the postings and the last stripe.
    pub fn get_size(&self) -> u64 {
        u64::from(self.sections.position - self.template_bytes)
            + (self.postings.get_size() + self.number_writer.get_size()) as u64
    }

    /// Call it before the first block of each extent.
    pub fn start_extent(&mut self) {
        self.rollup.start_extent();
    }

    /// `encoded` has some of the columns of `rows` already encoded.
    pub fn add_block(
        &mut self,
        block: &Block,
        rows: &Rows,
        encoded: &[(Column, &[u8])],
    ) -> Result<()> {
        let shapes = &self.dictionary.shapes;
        self.postings
            .add_block(self.blocks.len() as u32, block, rows, shapes);
        let block =
            (self.block_writer).write_block(&mut self.sections, block, rows, shapes, encoded)?;
        self.rollup
            .add_block(self.blocks.len() as u32, &block, rows);
        self.blocks.push(block);
        self.number_writer.add_block(rows, shapes);
        if self.number_writer.is_full() {
            (self.number_writer).write_stripe(&mut self.sections, &mut self.blocks)?;
        }
        Ok(())
    }

    /// Gives `blocks`, which have been added, the page at `section`.
    pub fn set_error_lines(&mut self, blocks: Range<u32>, section: Section) {
        let blocks = &mut self.blocks[blocks.start as usize..blocks.end as usize];
        (blocks.iter_mut()).for_each(|block| block.error_lines = section);
    }

    /// `words` was written to `sections` after the last block.
    pub fn finish(
        mut self,
        fingerprint_seed: u64,
        extents: Vec<Extent>,
        words: Directory,
        write_traces: impl FnOnce(&mut SectionWriter<W>) -> Result<Directory>,
    ) -> Result<W> {
        (self.number_writer).write_stripe(&mut self.sections, &mut self.blocks)?;
        let lists = self
            .postings
            .write_lists(&mut self.sections, &self.dictionary.shapes)?;
        let (shape_table, summary) =
            ShapeTable::write(&mut self.sections, &self.dictionary, lists)?;
        let header = Header {
            fingerprint_seed,
            extents,
            members: Vec::new(),
            words,
            dictionary_size: self.dictionary.estimate_size() as u64,
            choice_size: self.dictionary.estimate_choice_size() as u64,
            summary,
            shape_table,
            block_table: self.sections.write_value(&self.blocks)?,
            rollup: self.rollup.write(&mut self.sections)?,
            template_directories: self.template_directories,
            traces: write_traces(&mut self.sections)?,
        };
        header.write(self.sections)
    }
}
