//! Postings list the blocks that have a shape, and how often. The rows of a rare message are also stored in a
//! list of their own, so that a query for it reads a few contiguous bytes and not every block. One more list
//! has the rows of the traces in [`TraceSample::STORED`].

use super::block::{Block, Rows};
use super::codec::{Decoder, Result, ensure, write_column};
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

/// A stored list of at least this many shapes also has the sum of their postings.
const MIN_SUMMED_SHAPE_COUNT: u32 = 8;

#[derive(Clone, Copy, Debug, Default)]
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
    /// By ascending list. They precede all of `postings`.
    pub summed: Vec<SummedPostings>,
}

/// The postings of all shapes of one stored list, as if they were one shape.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SummedPostings {
    pub list: u32,
    pub shape_count: u32,
    pub section: Section,
}

/// The shapes in the order of their postings, which keeps those of each stored list together.
fn sort_by_stored_list(shapes: &[Shape], list_count: usize) -> Vec<u32> {
    let get_index = |shape: &Shape| shape.stored_list.map_or(0, |list| list as usize + 1);
    let mut starts = vec![0u32; list_count + 2];
    for shape in shapes {
        starts[get_index(shape) + 1] += 1;
    }
    (1..starts.len()).for_each(|index| starts[index] += starts[index - 1]);
    let mut shape_ids = vec![0; shapes.len()];
    for (id, shape) in (0..).zip(shapes) {
        let start = &mut starts[get_index(shape)];
        shape_ids[*start as usize] = id;
        *start += 1;
    }
    shape_ids
}

impl ListSections {
    /// The sections are adjacent, so this writes only the first position and their sizes.
    pub fn encode(&self, output: &mut Vec<u8>) {
        let starts = self.postings.iter().map(|section| section.start);
        write_varint(
            output,
            starts.min().unwrap_or(self.stored[0].keys.start).into(),
        );
        write_varint(output, self.stored.len() as u64);
        let mut write_sizes = |sections: &mut dyn Iterator<Item = Section>| {
            write_column(
                output,
                &Vec::from_iter(sections.map(|it| it.get_size().into())),
            )
        };
        write_sizes(&mut self.postings.iter().copied());
        write_sizes(&mut self.stored.iter().map(|list| list.keys));
        write_sizes(&mut self.stored.iter().map(|list| list.details));
    }

    /// Reads what [`Self::encode`] wrote for `shapes`.
    pub fn decode(
        decoder: &mut Decoder<'_>,
        shapes: &[Shape],
        summed: Vec<SummedPostings>,
    ) -> Result<ListSections> {
        let mut end = decoder.read_varint()? as u32;
        let mut add_section = |size: u32| Section {
            start: end,
            end: {
                end = end.wrapping_add(size);
                end
            },
        };
        let list_count = decoder.read_varint()? as usize;
        let sizes = decoder.read_u32_column(shapes.len())?;
        let key_sizes = decoder.read_u32_column(list_count)?;
        let detail_sizes = decoder.read_u32_column(list_count)?;
        let is_valid =
            |shape: &Shape| (shape.stored_list).is_none_or(|id| (id as usize) < list_count);
        ensure(shapes.iter().all(is_valid), "stored list")?;
        let mut postings = vec![Section::default(); shapes.len()];
        for id in sort_by_stored_list(shapes, list_count) {
            postings[id as usize] = add_section(sizes[id as usize]);
        }
        let mut stored = vec![StoredList::default(); list_count];
        for (list, size) in stored.iter_mut().zip(key_sizes) {
            list.keys = add_section(size);
        }
        for (list, size) in stored.iter_mut().zip(detail_sizes) {
            list.details = add_section(size);
        }
        Ok(ListSections {
            postings,
            stored,
            summed,
        })
    }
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
    /// By stored list: its number of shapes, and its postings if it gets any.
    summed_postings: Vec<(u32, List)>,
    /// Of the current block: the rows of each shape, and the list, rank and row of each stored row.
    row_counts: Vec<usize>,
    stored_rows: Vec<(u32, u64, usize)>,
    buffer: Vec<u8>,
}

impl PostingsWriter {
    pub fn new(dictionary: &Dictionary) -> PostingsWriter {
        let mut summed_postings = vec![(0, List::default()); dictionary.stored_list_count as usize];
        for list in dictionary
            .shapes
            .iter()
            .filter_map(|shape| shape.stored_list)
        {
            summed_postings[list as usize].0 += 1;
        }
        PostingsWriter {
            summed_postings,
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
            if let (MIN_SUMMED_SHAPE_COUNT.., postings) =
                &mut self.summed_postings[group[0].0 as usize]
            {
                postings.add_entry(block_index, group.len());
            }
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
            let ranks = 0..selected.len() as u64;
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

    pub fn write_lists(
        self,
        writer: &mut SectionWriter<impl Write>,
        shapes: &[Shape],
    ) -> Result<ListSections> {
        let mut summed = Vec::new();
        for (list, (shape_count, postings)) in (0..).zip(self.summed_postings) {
            if shape_count >= MIN_SUMMED_SHAPE_COUNT {
                summed.push(SummedPostings {
                    list,
                    shape_count,
                    section: writer.write_section(&postings.bytes)?,
                });
            }
        }
        let mut postings = vec![Section::default(); shapes.len()];
        for id in sort_by_stored_list(shapes, self.stored_lists.len()) {
            postings[id as usize] = writer.write_section(&self.postings[id as usize].bytes)?;
        }
        let mut stored = vec![StoredList::default(); self.stored_lists.len()];
        for (sections, list) in stored.iter_mut().zip(&self.stored_lists) {
            sections.keys = writer.write_section(&list.keys.bytes)?;
        }
        for (sections, list) in stored.iter_mut().zip(&self.stored_lists) {
            sections.details = writer.write_section(&list.details.bytes)?;
        }
        Ok(ListSections {
            postings,
            stored,
            summed,
        })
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
