//! For each shape, the blocks that have it and how often. The postings of a rare shape also hold its rows, so
//! that a query for it reads a few contiguous bytes and not every block.

use super::block::{Block, Rows};
use super::codec::{Decoder, Result, ensure, write_signed, write_varint};
use super::decimal::Decimal;
use super::dictionary::{Attributes, Shape};
use insitu_formats::Micros;

#[derive(Clone, Default)]
struct List {
    bytes: Vec<u8>,
    last_block: u32,
    /// Of the current block.
    row_count: u32,
    row_bytes: Vec<u8>,
    last_start: u32,
}

pub struct PostingsWriter {
    /// By shape.
    lists: Vec<List>,
}

impl PostingsWriter {
    pub fn new(shape_count: usize) -> PostingsWriter {
        PostingsWriter { lists: vec![List::default(); shape_count] }
    }

    pub fn add_block(&mut self, block_index: u32, block: &Block, rows: &Rows, shapes: &[Shape]) {
        let mut block_shapes = Vec::new();
        for (row, &shape_id) in rows.shapes.iter().enumerate() {
            let (list, shape) = (&mut self.lists[shape_id as usize], &shapes[shape_id as usize]);
            if list.row_count == 0 {
                block_shapes.push(shape_id as usize);
            }
            list.row_count += 1;
            if shape.is_stored {
                let (output, start) = (&mut list.row_bytes, rows.starts[row]);
                write_varint(output, (start - std::mem::replace(&mut list.last_start, start)).into());
                write_varint(
                    output,
                    (rows.get_end(row, block) - start).wrapping_sub(shape.min_length).into(),
                );
                write_signed(output, rows.times[row].wrapping_sub(block.times.min));
                if shape.attributes.has(Attributes::HAS_FINGERPRINT) {
                    output.extend_from_slice(&rows.get_fingerprint(row).to_le_bytes());
                }
                rows.get_numbers(row, shape).iter().for_each(|number| write_varint(output, number.0));
            }
        }
        for shape_id in block_shapes {
            let list = &mut self.lists[shape_id];
            write_varint(&mut list.bytes, (block_index - list.last_block).into());
            write_varint(&mut list.bytes, list.row_count.into());
            if shapes[shape_id].is_stored {
                write_varint(&mut list.bytes, list.row_bytes.len() as u64);
                list.bytes.append(&mut list.row_bytes);
            }
            (list.last_block, list.row_count, list.last_start) = (block_index, 0, 0);
        }
    }

    pub fn get_size(&self) -> usize {
        self.lists.iter().map(|list| list.bytes.len()).sum()
    }

    /// The encoded postings of each shape.
    pub fn into_lists(self) -> impl Iterator<Item = Vec<u8>> {
        self.lists.into_iter().map(|list| list.bytes)
    }
}

pub struct Posting<'a> {
    pub block: usize,
    pub row_count: u32,
    /// Empty unless the shape is stored.
    pub row_bytes: &'a [u8],
}

#[inline]
pub fn read_postings<'a>(
    bytes: &'a [u8],
    shape: &Shape,
    block_count: usize,
    mut visit: impl FnMut(Posting<'a>),
) -> Result<()> {
    let (mut decoder, mut block) = (Decoder(bytes), 0usize);
    while !decoder.0.is_empty() {
        block = block.saturating_add(decoder.read_varint()? as usize);
        ensure(block < block_count, "posting")?;
        let row_count = decoder.read_varint()? as u32;
        let length = if shape.is_stored { decoder.read_varint()? as usize } else { 0 };
        visit(Posting { block, row_count, row_bytes: decoder.read_bytes(length)? });
    }
    Ok(())
}

struct StoredRow {
    start: u32,
    end: u32,
    shape: u32,
    first_number: u32,
    time: Micros,
    fingerprint: u64,
}

/// Puts the stored rows of several shapes of one block in file order.
#[derive(Default)]
pub struct StoredRows {
    rows: Vec<StoredRow>,
    /// A row's start above its index in `rows`.
    order: Vec<u64>,
}

impl StoredRows {
    /// Replaces `output` with the rows of `postings`, which are shape IDs with their [`Posting::row_bytes`].
    pub fn decode<'a>(
        &mut self,
        postings: impl Iterator<Item = (u32, &'a [u8])>,
        block: &Block,
        shapes: &[Shape],
        output: &mut Rows,
    ) -> Result<()> {
        self.rows.clear();
        self.order.clear();
        output.clear();
        for (shape_id, bytes) in postings {
            let (shape, mut decoder, mut start) = (&shapes[shape_id as usize], Decoder(bytes), 0u32);
            while !decoder.0.is_empty() {
                start = start.wrapping_add(decoder.read_varint()? as u32);
                let end = start.wrapping_add(decoder.read_varint()? as u32).wrapping_add(shape.min_length);
                ensure(start < end && end <= block.length, "stored row")?;
                let time = decoder.read_signed()?.wrapping_add(block.times.min);
                let fingerprint =
                    if shape.attributes.has(Attributes::HAS_FINGERPRINT) { decoder.read_u64()? } else { 0 };
                let first_number = output.numbers.len() as u32;
                for _ in &shape.number_templates {
                    output.numbers.push(Decimal(decoder.read_varint()?));
                }
                self.order.push(u64::from(start) << 32 | self.rows.len() as u64);
                self.rows.push(StoredRow { start, end, shape: shape_id, first_number, time, fingerprint });
            }
        }
        self.order.sort_unstable();
        let rows = self.order.iter().map(|&key| &self.rows[key as u32 as usize]);
        output.shapes.extend(rows.clone().map(|row| row.shape));
        output.starts.extend(rows.clone().map(|row| row.start));
        output.ends.extend(rows.clone().map(|row| row.end));
        output.times.extend(rows.clone().map(|row| row.time));
        output.first_numbers.extend(rows.clone().map(|row| row.first_number));
        output.traces.extend(1..=self.rows.len() as u32);
        output.fingerprints.push(0);
        output.fingerprints.extend(rows.map(|row| row.fingerprint));
        ensure(
            output.starts[output.starts.len().min(1)..]
                .iter()
                .zip(&output.ends)
                .all(|(start, end)| start >= end),
            "stored row",
        )
    }
}
