//! Decodes the columns of a block.

use super::ids::IdColumn;
use super::numbers::NumberColumns;
use super::rows::{Block, Column, Rows};
use crate::codec::{Decoder, Result, ensure};
use crate::dictionary::Shape;
use crate::section::{Section, SectionReader};
use crate::shape_table::{HasShapeHead, ShapeHead};
use insitu_model::store::Work;
use multiversion::multiversion;
use std::ops::Range;

/// Decodes the columns of one block at a time, and keeps its buffers between blocks.
#[derive(Default)]
pub struct BlockReader {
    pub rows: Rows,
    /// What the last load read, and where each column is in it.
    bytes: Vec<u8>,
    payloads: Vec<(Column, Range<usize>)>,
    pub numbers: NumberColumns,
}

impl BlockReader {
    /// Adds those of `columns`, which ascend, that `rows` lacks. Clear `rows` before another block.
    pub fn load_columns(
        &mut self,
        reader: &SectionReader,
        work: &Work,
        block: &Block,
        shapes: &[Shape],
        columns: &[Column],
    ) -> Result<()> {
        self.decode_columns(reader, work, block, (shapes, shapes, shapes.len()), columns)
    }

    /// Adds what [`Rows::get_locator`] needs of `block` to `rows`.
    pub fn load_locations(
        &mut self,
        reader: &SectionReader,
        work: &Work,
        block: &Block,
        heads: &[ShapeHead],
    ) -> Result<()> {
        let columns = [Column::Starts, Column::Times];
        self.decode_columns(reader, work, block, (heads, &[], heads.len()), &columns)
    }

    /// Replaces `rows` with the shapes, times, traces and requests of `block`, which need only the `shape_count`.
    pub fn load_id_columns(
        &mut self,
        reader: &SectionReader,
        work: &Work,
        block: &Block,
        shape_count: usize,
    ) -> Result<()> {
        self.rows.clear();
        let columns = [Column::Times, Column::Traces, Column::Requests];
        self.decode_columns::<Shape>(reader, work, block, (&[], &[], shape_count), &columns)
    }

    /// Adds the shapes and times of `block` to `rows`, unless it has them. They need only the `shape_count`.
    pub fn load_times(
        &mut self,
        reader: &SectionReader,
        work: &Work,
        block: &Block,
        shape_count: usize,
    ) -> Result<()> {
        self.decode_columns::<Shape>(
            reader,
            work,
            block,
            (&[], &[], shape_count),
            &[Column::Times],
        )
    }

    /// Only starts use `heads`, and only numbers use `shapes`.
    fn decode_columns<H: HasShapeHead>(
        &mut self,
        reader: &SectionReader,
        work: &Work,
        block: &Block,
        (heads, shapes, shape_count): (&[H], &[Shape], usize),
        columns: &[Column],
    ) -> Result<()> {
        let is_needed = |column: &Column| {
            (*column == Column::Shapes || columns.contains(column))
                && !self.rows.has_column(*column)
        };
        let columns: Vec<Column> = Column::ALL.into_iter().filter(is_needed).collect();
        let sections: Vec<Section> = columns
            .iter()
            .map(|&column| block.get_section(column))
            .collect();
        let ranges = reader.read_payloads(&sections, work, &mut self.bytes)?;
        self.payloads.clear();
        self.payloads.extend(columns.into_iter().zip(ranges));
        // The other columns depend on the shapes.
        self.payloads
            .sort_by_key(|(column, _)| *column != Column::Shapes);
        let row_count = block.row_count as usize;
        ensure(row_count > 0, "row count")?;
        for (column, range) in &self.payloads {
            let (decoder, rows) = (Decoder(&self.bytes[range.clone()]), &mut self.rows);
            match column {
                Column::Shapes => decode_shapes(decoder, row_count, shape_count, rows)?,
                Column::Starts => decode_starts(decoder, block, heads, rows)?,
                Column::Times => decode_times(decoder, row_count, rows)?,
                Column::Traces => decode_ids(decoder, row_count, &mut rows.traces)?,
                Column::Requests if range.is_empty() => {}
                Column::Requests => decode_ids(decoder, row_count, &mut rows.requests)?,
                Column::Numbers => {
                    self.numbers.clear();
                    self.numbers.load(reader, work, block, |_| true)?;
                    self.numbers.move_to_rows(shapes, rows)?
                }
            }
        }
        Ok(())
    }

    /// The encoded columns of the last load that are the same with any dictionary.
    pub fn list_portable_columns(&self) -> Vec<(Column, &[u8])> {
        let payloads = self.payloads.iter().filter(|(column, _)| {
            matches!(column, Column::Times | Column::Traces | Column::Requests)
        });
        payloads
            .map(|(column, range)| (*column, &self.bytes[range.clone()]))
            .collect()
    }
}

/// The `multiversion` functions below pass named functions and contain no closure. A closure inherits their
/// target features, so an iterator adapter that lacks those cannot inline it, and calls it for every value.
fn truncate_value(value: i64) -> u32 {
    value as u32
}

#[inline]
pub(super) fn are_all_below(values: &[u32], limit: usize) -> bool {
    // Vectorizes without an instruction for the unsigned maximum.
    values
        .iter()
        .fold(true, |is_below, &value| is_below & (value < limit as u32))
}

#[multiversion(targets("x86_64+avx2"))]
fn decode_shapes(
    mut decoder: Decoder<'_>,
    row_count: usize,
    shape_count: usize,
    rows: &mut Rows,
) -> Result<()> {
    decoder.read_column(row_count, &mut rows.shapes, truncate_value)?;
    ensure(are_all_below(&rows.shapes, shape_count), "shape ID")
}

/// The column has the first start, and then each length minus the minimum of the row's shape.
#[multiversion(targets("x86_64+avx2"))]
fn decode_starts<H: HasShapeHead>(
    mut decoder: Decoder<'_>,
    block: &Block,
    shapes: &[H],
    rows: &mut Rows,
) -> Result<()> {
    let mut start = decoder.read_varint()? & u64::from(u32::MAX);
    decoder.read_column(rows.shapes.len() - 1, &mut rows.starts, truncate_value)?;
    for (slot, &shape) in rows.starts.iter_mut().zip(&rows.shapes) {
        let length = slot.wrapping_add(shapes[shape as usize].get_head().min_length);
        *slot = start as u32;
        start += u64::from(length);
    }
    rows.starts.push(start as u32);
    ensure(start < block.length.into(), "row length")
}

/// The column has the first time, a unit, and each difference in that unit.
#[multiversion(targets("x86_64+avx2"))]
fn decode_times(mut decoder: Decoder<'_>, row_count: usize, rows: &mut Rows) -> Result<()> {
    let (mut time, unit) = (decoder.read_signed()?, decoder.read_signed()?);
    rows.times.push(time);
    decoder.read_column(row_count - 1, &mut rows.times, std::convert::identity)?;
    for slot in &mut rows.times[1..] {
        time = time.wrapping_add(slot.wrapping_mul(unit));
        *slot = time;
    }
    Ok(())
}

/// The column has the distinct fingerprints. Then a row has 0 for none, 1 for the next, and else 2 plus the
/// distance back from the latest, which is short because a trace's events are close together.
#[multiversion(targets("x86_64+avx2"))]
fn decode_ids(mut decoder: Decoder<'_>, row_count: usize, ids: &mut IdColumn) -> Result<()> {
    let count = decoder.read_varint()? as usize;
    ids.fingerprints.push(0);
    let (fingerprints, _) = decoder.read_bytes(count.saturating_mul(8))?.as_chunks();
    ids.fingerprints
        .extend(fingerprints.iter().copied().map(u64::from_le_bytes));
    decoder.read_column(row_count, &mut ids.indexes, truncate_value)?;
    let (mut seen_count, mut new_counts) = (0u32, [0u8; 128]);
    for codes in ids.indexes.chunks_mut(new_counts.len()) {
        for (is_new, &code) in new_counts.iter_mut().zip(&*codes) {
            *is_new = u8::from(code == 1);
        }
        sum_prefixes(&mut new_counts[..codes.len().next_multiple_of(8)]);
        for (code, &new_count) in codes.iter_mut().zip(&new_counts) {
            let trace = (seen_count + u32::from(new_count) + 2).wrapping_sub((*code).max(2));
            *code = if *code == 0 { 0 } else { trace };
        }
        seen_count += u32::from(new_counts[codes.len() - 1]);
    }
    ensure(
        are_all_below(&ids.indexes, ids.fingerprints.len()),
        "trace index",
    )
}

/// Replaces each of `bytes` with the sum up to it, which is right while that is below 256. One multiplication
/// does eight bytes, so only the caller's other loops run per row, and those vectorize.
#[inline(always)]
fn sum_prefixes(bytes: &mut [u8]) {
    let mut total = 0;
    for word in bytes.as_chunks_mut().0 {
        let sums = u64::from_le_bytes(*word)
            .wrapping_add(total)
            .wrapping_mul(0x0101_0101_0101_0101);
        (*word, total) = (sums.to_le_bytes(), sums >> 56);
    }
}
