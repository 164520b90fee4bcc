//! Postings list the blocks that have a shape, and how often. The rows of a rare message are also stored in a
//! list of their own, so that a query for it reads a few contiguous bytes and not every block. One more list
//! has the rows of the traces in [`TraceSample::STORED`].

use super::block::{Block, Rows};
use super::codec::{Decoder, Result, ensure};
use super::dictionary::{Attributes, Dictionary, Shape};
use super::section::{Section, SectionWriter};
use super::stored_rows::{encode_details, encode_keys};
use insitu_model::sample::TraceSample;
use insitu_model::varint::write_varint;
use insitu_query::ids::IdKinds;
use serde::{Deserialize, Serialize};
use std::io::Write;

/// A block has more sampled rows only if a sampled trace is most of its log, which would then be stored twice.
const MAX_SAMPLED_ROWS: usize = 1 << 10;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StoredList<T> {
    pub keys: T,
    pub details: T,
}

/// Where the lists of a segment are.
#[derive(Debug)]
pub struct ListSections {
    /// By shape.
    pub postings: Vec<Section>,
    /// The last one is the sample. An entry without rows in it stands for a block that it does not cover.
    pub stored: Vec<StoredList<Section>>,
}

/// Block numbers as differences, each followed by its payload.
#[derive(Clone, Default)]
struct List {
    bytes: Vec<u8>,
    last_block: u32,
}

impl List {
    fn add_entry(&mut self, block: u32, value: usize) {
        write_varint(
            &mut self.bytes,
            (block - std::mem::replace(&mut self.last_block, block)).into(),
        );
        write_varint(&mut self.bytes, value as u64);
    }

    /// Adds the bytes that `encode` writes to `buffer`, after their length.
    fn add_payload(&mut self, block: u32, buffer: &mut Vec<u8>, encode: impl FnOnce(&mut Vec<u8>)) {
        buffer.clear();
        encode(buffer);
        self.add_entry(block, buffer.len());
        self.bytes.extend_from_slice(buffer);
    }
}

impl StoredList<List> {
    /// Adds one block's entry, with its `selected` rows.
    fn add_rows(
        &mut self,
        (block_index, block, rows, shapes): (u32, &Block, &Rows, &[Shape]),
        selected: &[usize],
        ranks: impl Iterator<Item = u64> + Clone,
        buffer: &mut Vec<u8>,
    ) {
        self.keys.add_payload(block_index, buffer, |bytes| {
            encode_keys(selected, ranks, block, rows, bytes)
        });
        self.details.add_payload(block_index, buffer, |bytes| {
            encode_details(selected, block, rows, shapes, bytes)
        });
    }
}

/// The rows of the sample's entry for `block`, or `None` if it needs none. A row has only its event's first trace, so
/// the sample does not cover a block with events of several.
fn select_sampled_rows(block: &Block, rows: &Rows, shapes: &[Shape]) -> Option<Vec<usize>> {
    let is_sampled = |&row: &usize| {
        TraceSample::STORED.contains(rows.get_fingerprint(row))
            && (shapes[rows.shapes[row] as usize].attributes).has(Attributes::HAS_FINGERPRINT)
    };
    let selected = Vec::from_iter((0..rows.shapes.len()).filter(is_sampled));
    if selected.len() > MAX_SAMPLED_ROWS || block.times.ids.has_any(IdKinds::SEVERAL_TRACES) {
        return Some(Vec::new());
    }
    (!selected.is_empty()).then_some(selected)
}

pub struct PostingsWriter {
    /// By shape.
    postings: Vec<List>,
    stored_lists: Vec<StoredList<List>>,
    /// Of the current block: the rows of each shape, and the list, rank and row of each stored row.
    row_counts: Vec<usize>,
    stored_rows: Vec<(u32, u64, usize)>,
    buffer: Vec<u8>,
}

impl PostingsWriter {
    pub fn new(dictionary: &Dictionary) -> PostingsWriter {
        PostingsWriter {
            postings: vec![List::default(); dictionary.shapes.len()],
            stored_lists: vec![StoredList::default(); dictionary.stored_list_count as usize + 1],
            row_counts: vec![0; dictionary.shapes.len()],
            stored_rows: Vec::new(),
            buffer: Vec::new(),
        }
    }

    pub fn add_block(&mut self, block_index: u32, block: &Block, rows: &Rows, shapes: &[Shape]) {
        self.stored_rows.clear();
        for (row, &shape) in rows.shapes.iter().enumerate() {
            self.row_counts[shape as usize] += 1;
            let rank = self.stored_rows.len() as u64;
            self.stored_rows.extend(
                shapes[shape as usize]
                    .stored_list
                    .map(|list| (list, rank, row)),
            );
        }
        for &shape in &rows.shapes {
            if let row_count @ 1.. = std::mem::take(&mut self.row_counts[shape as usize]) {
                self.postings[shape as usize].add_entry(block_index, row_count);
            }
        }
        self.stored_rows.sort_unstable();
        for group in self.stored_rows.chunk_by(|left, right| left.0 == right.0) {
            let selected: Vec<usize> = group.iter().map(|&(_, _, row)| row).collect();
            let ranks = group.iter().map(|&(_, rank, _)| rank);
            let list = &mut self.stored_lists[group[0].0 as usize];
            list.add_rows(
                (block_index, block, rows, shapes),
                &selected,
                ranks,
                &mut self.buffer,
            );
        }
        if let Some(selected) = select_sampled_rows(block, rows, shapes)
            && let Some(list) = self.stored_lists.last_mut()
        {
            let ranks = selected.iter().map(|_| 0);
            list.add_rows(
                (block_index, block, rows, shapes),
                &selected,
                ranks,
                &mut self.buffer,
            );
        }
    }

    pub fn get_size(&self) -> usize {
        let stored_lists = self
            .stored_lists
            .iter()
            .flat_map(|list| [&list.keys, &list.details]);
        self.postings
            .iter()
            .chain(stored_lists)
            .map(|list| list.bytes.len())
            .sum()
    }

    /// Keeps the postings of each rare message together, so that one read fetches them.
    pub fn write_lists(
        self,
        writer: &mut SectionWriter<impl Write>,
        shapes: &[Shape],
    ) -> Result<ListSections> {
        let mut shape_ids: Vec<usize> = (0..shapes.len()).collect();
        shape_ids.sort_by_key(|&id| shapes[id].stored_list);
        let mut postings = vec![Section::default(); shapes.len()];
        for id in shape_ids {
            postings[id] = writer.write_section(&self.postings[id].bytes)?;
        }
        let mut stored = vec![StoredList::default(); self.stored_lists.len()];
        for (sections, list) in stored.iter_mut().zip(&self.stored_lists) {
            sections.keys = writer.write_section(&list.keys.bytes)?;
        }
        for (sections, list) in stored.iter_mut().zip(&self.stored_lists) {
            sections.details = writer.write_section(&list.details.bytes)?;
        }
        Ok(ListSections { postings, stored })
    }
}

/// Visits each block of a list, with the decoder after its block number.
#[inline]
fn read_list<'a>(
    bytes: &'a [u8],
    block_count: usize,
    mut visit: impl FnMut(usize, &mut Decoder<'a>) -> Result<()>,
) -> Result<()> {
    let (mut decoder, mut block) = (Decoder(bytes), 0usize);
    while !decoder.0.is_empty() {
        block = block.saturating_add(decoder.read_varint()? as usize);
        ensure(block < block_count, "posting")?;
        visit(block, &mut decoder)?;
    }
    Ok(())
}

/// Visits each block of a shape's postings, with its number of rows.
#[inline]
pub fn read_postings(
    bytes: &[u8],
    block_count: usize,
    mut visit: impl FnMut(usize, u32),
) -> Result<()> {
    read_list(bytes, block_count, |block, decoder| {
        decoder
            .read_varint()
            .map(|row_count| visit(block, row_count as u32))
    })
}

/// Visits each block of a stored list's keys or details, with the position of its entry in `bytes`.
pub fn read_stored_list(
    bytes: &[u8],
    block_count: usize,
    mut visit: impl FnMut(usize, usize),
) -> Result<()> {
    read_list(bytes, block_count, |block, decoder| {
        let length = decoder.read_varint()? as usize;
        visit(block, bytes.len() - decoder.0.len());
        decoder.read_bytes(length).map(drop)
    })
}
