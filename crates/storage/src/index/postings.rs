//! Postings list the blocks that have a shape, and how often. The rows of a rare message are also stored in a
//! list of their own, so that a query for it reads a few contiguous bytes and not every block.

use super::block::{Block, Rows};
use super::codec::{Decoder, Result, ensure, write_fixed_column};
use super::decimal::Decimal;
use super::dictionary::{Dictionary, Shape};
use insitu_query::varint::write_varint;

/// Block numbers as differences, each followed by its payload.
#[derive(Clone, Default)]
struct List {
    bytes: Vec<u8>,
    last_block: u32,
}

impl List {
    fn add_entry(&mut self, block: u32, value: usize) {
        write_varint(&mut self.bytes, (block - std::mem::replace(&mut self.last_block, block)).into());
        write_varint(&mut self.bytes, value as u64);
    }
}

pub struct PostingsWriter {
    /// By shape, and then by stored list.
    lists: Vec<List>,
    /// Of the current block: the rows of each shape, and the stored rows with their lists.
    row_counts: Vec<usize>,
    stored_rows: Vec<(u32, u32)>,
    buffer: Vec<u8>,
}

impl PostingsWriter {
    pub fn new(dictionary: &Dictionary) -> PostingsWriter {
        PostingsWriter {
            lists: vec![List::default(); dictionary.shapes.len() + dictionary.stored_list_count as usize],
            row_counts: vec![0; dictionary.shapes.len()],
            stored_rows: Vec::new(),
            buffer: Vec::new(),
        }
    }

    pub fn add_block(&mut self, block_index: u32, block: &Block, rows: &Rows, shapes: &[Shape]) {
        self.stored_rows.clear();
        for (row, &shape) in rows.shapes.iter().enumerate() {
            self.row_counts[shape as usize] += 1;
            self.stored_rows.extend(shapes[shape as usize].stored_list.map(|list| (list, row as u32)));
        }
        for &shape in &rows.shapes {
            if let row_count @ 1.. = std::mem::take(&mut self.row_counts[shape as usize]) {
                self.lists[shape as usize].add_entry(block_index, row_count);
            }
        }
        self.stored_rows.sort_unstable();
        for group in self.stored_rows.chunk_by(|left, right| left.0 == right.0) {
            self.buffer.clear();
            encode_rows(group.iter().map(|&(_, row)| row as usize), block, rows, shapes, &mut self.buffer);
            let list = &mut self.lists[shapes.len() + group[0].0 as usize];
            list.add_entry(block_index, self.buffer.len());
            list.bytes.extend_from_slice(&self.buffer);
        }
    }

    pub fn get_size(&self) -> usize {
        self.lists.iter().map(|list| list.bytes.len()).sum()
    }

    /// The postings of each shape, and then the stored lists.
    pub fn into_lists(self) -> impl Iterator<Item = Vec<u8>> {
        self.lists.into_iter().map(|list| list.bytes)
    }
}

fn encode_rows(
    selected: impl ExactSizeIterator<Item = usize> + Clone,
    block: &Block,
    rows: &Rows,
    shapes: &[Shape],
    output: &mut Vec<u8>,
) {
    write_varint(output, selected.len() as u64);
    write_fixed_column(output, selected.clone().map(|row| rows.shapes[row].into()));
    write_fixed_column(output, selected.clone().map(|row| rows.starts[row].into()));
    write_fixed_column(
        output,
        selected.clone().map(|row| (rows.get_end(row, block) - rows.starts[row]).into()),
    );
    write_fixed_column(
        output,
        selected.clone().map(|row| rows.times[row].wrapping_sub(block.times.min) as u64),
    );
    write_fixed_column(output, selected.clone().map(|row| rows.get_fingerprint(row)));
    let numbers = selected.flat_map(|row| rows.get_numbers(row, &shapes[rows.shapes[row] as usize]));
    write_fixed_column(output, numbers.map(|number| number.0));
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
pub fn read_postings(bytes: &[u8], block_count: usize, mut visit: impl FnMut(usize, u32)) -> Result<()> {
    read_list(bytes, block_count, |block, decoder| {
        decoder.read_varint().map(|row_count| visit(block, row_count as u32))
    })
}

/// Visits each block of a stored list, with the position of its rows in `bytes`.
pub fn read_stored_list(bytes: &[u8], block_count: usize, mut visit: impl FnMut(usize, usize)) -> Result<()> {
    read_list(bytes, block_count, |block, decoder| {
        let length = decoder.read_varint()? as usize;
        visit(block, bytes.len() - decoder.0.len());
        decoder.read_bytes(length).map(drop)
    })
}

/// Replaces `rows` with the stored rows of `block` that start each of `entries`, in file order.
pub fn decode_stored_rows<'a>(
    entries: impl Iterator<Item = &'a [u8]>,
    block: &Block,
    shapes: &[Shape],
    rows: &mut Rows,
) -> Result<()> {
    rows.clear();
    rows.fingerprints.push(0);
    for mut decoder in entries.map(Decoder) {
        let (first_row, count) = (rows.shapes.len(), decoder.read_varint()? as usize);
        ensure(count <= block.row_count.min(block.length) as usize, "stored row count")?;
        decoder.read_fixed_column(count, &mut rows.shapes, |shape| shape as u32)?;
        decoder.read_fixed_column(count, &mut rows.starts, |start| start as u32)?;
        decoder.read_fixed_column(count, &mut rows.ends, |length| length as u32)?;
        decoder
            .read_fixed_column(count, &mut rows.times, |time| block.times.min.wrapping_add(time as i64))?;
        decoder.read_fixed_column(count, &mut rows.fingerprints, |fingerprint| fingerprint)?;
        ensure(
            rows.shapes[first_row..].iter().all(|&shape| (shape as usize) < shapes.len()),
            "stored shape",
        )?;
        let number_count = rows.extend_first_numbers(shapes);
        decoder.read_fixed_column(number_count, &mut rows.numbers, Decimal)?;
    }
    rows.ends.iter_mut().zip(&rows.starts).for_each(|(end, start)| *end = end.saturating_add(*start));
    rows.traces.extend(1..=rows.shapes.len() as u32);
    if !rows.starts.is_sorted() {
        // The traces hold the permutation, since each row has its own fingerprint.
        rows.traces.sort_by_key(|&trace| rows.starts[trace as usize - 1]);
        for column in [&mut rows.shapes, &mut rows.starts, &mut rows.ends, &mut rows.first_numbers] {
            permute(column, &rows.traces);
        }
        permute(&mut rows.times, &rows.traces);
    }
    let next_starts = rows.starts.iter().skip(1).chain([&block.length]);
    ensure(
        rows.starts
            .iter()
            .zip(&rows.ends)
            .zip(next_starts)
            .all(|((start, end), next)| start < end && end <= next),
        "stored row",
    )
}

/// `order` has the new sequence, counting from 1.
fn permute<T: Copy>(column: &mut Vec<T>, order: &[u32]) {
    let length = column.len();
    order.iter().for_each(|&position| column.push(column[position as usize - 1]));
    column.drain(..length);
}
