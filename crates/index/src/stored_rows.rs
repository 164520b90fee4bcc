//! The rows of a rare message in one block, stored once more so that a query for it reads no block.
//!
//! The *keys* of the rows are all that a tuple needs. Their *details* lie in a section of their own.
//!
//! ```text
//! keys:    row count and time unit | ranks | shapes | times | fingerprints
//! details: starts | lengths | numbers
//! ```
//!
//! Ranks and times are differences from the previous row.

use super::block::{Block, Rows};
use super::codec::{
    Decoder, Result, decode_zigzag, encode_zigzag, ensure, write_bit_column, write_fixed_column,
};
use super::decimal::Decimal;
use super::dictionary::Shape;
use insitu_formats::Micros;
use insitu_model::varint::write_varint;

/// The units of the times' differences, by the low [`UNIT_BITS`] of an entry's first integer.
const TIME_UNITS: [Micros; 1 << UNIT_BITS] = [1_000_000, 1_000, 1, 1];
const UNIT_BITS: u32 = 2;

pub struct RowKey {
    /// The number of stored rows of all lists before it in the block.
    pub rank: u32,
    /// Not validated.
    pub shape: u32,
    pub time: Micros,
    pub fingerprint: u64,
}

/// `selected` has the rows, and `ranks` the rank of each, which ascend.
pub fn encode_keys(
    selected: &[usize],
    ranks: impl Iterator<Item = u64> + Clone,
    block: &Block,
    rows: &Rows,
    output: &mut Vec<u8>,
) {
    let differences = (selected.iter()).scan(block.times.min, |time, &row| {
        Some(rows.times[row].wrapping_sub(std::mem::replace(time, rows.times[row])))
    });
    let is_unit = |unit: &Micros| differences.clone().all(|difference| difference % unit == 0);
    let unit_index = TIME_UNITS.iter().position(is_unit).expect("1 is a unit");
    write_varint(output, (selected.len() << UNIT_BITS | unit_index) as u64);
    let get_gap = |next: &mut u64, rank: u64| Some(rank - std::mem::replace(next, rank + 1));
    write_bit_column(output, ranks.scan(0, get_gap));
    write_bit_column(output, selected.iter().map(|&row| rows.shapes[row].into()));
    let encode_time = |difference: Micros| encode_zigzag(difference / TIME_UNITS[unit_index]);
    write_bit_column(output, differences.map(encode_time));
    write_fixed_column(
        output,
        selected.iter().map(|&row| rows.get_fingerprint(row)),
    );
}

pub fn encode_details(
    selected: &[usize],
    block: &Block,
    rows: &Rows,
    shapes: &[Shape],
    output: &mut Vec<u8>,
) {
    write_bit_column(output, selected.iter().map(|&row| rows.starts[row].into()));
    let get_length = |&row: &usize| (rows.get_end(row, block) - rows.starts[row]).into();
    write_bit_column(output, selected.iter().map(get_length));
    for &row in selected {
        for number in rows.get_numbers(row, &shapes[rows.shapes[row] as usize]) {
            write_varint(output, number.0);
        }
    }
}

/// The number of keys that start at `bytes`.
pub fn count_keys(bytes: &[u8], block: &Block) -> Result<usize> {
    read_row_count(&mut Decoder(bytes), block).map(|(count, _)| count)
}

/// Also returns the unit of the times.
#[inline(always)]
fn read_row_count(decoder: &mut Decoder<'_>, block: &Block) -> Result<(usize, Micros)> {
    let value = decoder.read_varint()? as usize;
    let (count, max_count) = (
        value >> UNIT_BITS,
        block.row_count.min(block.length) as usize,
    );
    ensure(count <= max_count, "stored row count")?;
    Ok((count, TIME_UNITS[value % TIME_UNITS.len()]))
}

/// The keys that start at `bytes`, in file order.
#[inline(always)]
pub fn decode_keys(bytes: &[u8], block: &Block) -> Result<impl ExactSizeIterator<Item = RowKey>> {
    let mut decoder = Decoder(bytes);
    let (count, unit) = read_row_count(&mut decoder, block)?;
    let (gaps, shapes) = (
        decoder.read_bit_column(count)?,
        decoder.read_bit_column(count)?,
    );
    let times = decoder.read_bit_column(count)?;
    let fingerprints = decoder.read_fixed_column(count)?;
    let (mut next_rank, mut time) = (0u32, block.times.min);
    Ok((0..count).map(
        #[inline(always)]
        move |row| {
            next_rank = next_rank.wrapping_add(gaps.get(row) as u32).wrapping_add(1);
            time = time.wrapping_add(decode_zigzag(times.get(row)).wrapping_mul(unit));
            RowKey {
                rank: next_rank.wrapping_sub(1),
                shape: shapes.get(row) as u32,
                time,
                fingerprint: fingerprints.get(row),
            }
        },
    ))
}

/// Replaces `rows` with the stored rows of `block`, in file order. Each of `entries` has the bytes from the
/// start of one list's keys and of its details.
pub fn decode_stored_rows<'a>(
    entries: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    block: &Block,
    shapes: &[Shape],
    rows: &mut Rows,
) -> Result<()> {
    rows.clear();
    rows.traces.fingerprints.push(0);
    for (keys, details) in entries {
        let (keys, mut details) = (decode_keys(keys, block)?, Decoder(details));
        let count = keys.len();
        for key in keys {
            ensure((key.shape as usize) < shapes.len(), "stored shape")?;
            rows.shapes.push(key.shape);
            rows.times.push(key.time);
            rows.traces.fingerprints.push(key.fingerprint);
        }
        let (starts, lengths) = (
            details.read_bit_column(count)?,
            details.read_bit_column(count)?,
        );
        rows.starts
            .extend((0..count).map(|row| starts.get(row) as u32));
        rows.ends.extend(
            (0..count).map(|row| (starts.get(row) as u32).saturating_add(lengths.get(row) as u32)),
        );
        for _ in 0..rows.extend_first_numbers(shapes) {
            rows.numbers.push(Decimal(details.read_varint()?));
        }
    }
    rows.traces.indexes.extend(1..=rows.shapes.len() as u32);
    if !rows.starts.is_sorted() {
        // The traces hold the permutation, since each row has its own fingerprint.
        rows.traces
            .indexes
            .sort_by_key(|&trace| rows.starts[trace as usize - 1]);
        for column in [
            &mut rows.shapes,
            &mut rows.starts,
            &mut rows.ends,
            &mut rows.first_numbers,
        ] {
            permute(column, &rows.traces.indexes);
        }
        permute(&mut rows.times, &rows.traces.indexes);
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
    order
        .iter()
        .for_each(|&position| column.push(column[position as usize - 1]));
    column.drain(..length);
}
