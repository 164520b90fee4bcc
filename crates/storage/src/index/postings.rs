//! Postings list the blocks that have a shape, and how often. The rows of a rare message are also stored in a
//! list of their own, so that a query for it reads a few contiguous bytes and not every block.

use super::block::{Block, Rows};
use super::codec::{Decoder, Result, ensure};
use super::dictionary::{Dictionary, Shape};
use super::section::{Section, SectionWriter};
use super::stored_rows::{encode_details, encode_keys};
use insitu_model::varint::write_varint;
use serde::{Deserialize, Serialize};
use std::io::Write;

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
            stored_lists: vec![StoredList::default(); dictionary.stored_list_count as usize],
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
            let StoredList { keys, details } = &mut self.stored_lists[group[0].0 as usize];
            keys.add_payload(block_index, &mut self.buffer, |bytes| {
                encode_keys(
                    &selected,
                    group.iter().map(|&(_, rank, _)| rank),
                    block,
                    rows,
                    bytes,
                )
            });
            details.add_payload(block_index, &mut self.buffer, |bytes| {
                encode_details(&selected, block, rows, shapes, bytes)
            });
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
