//! The rows of a rare message in one block, stored once more so that a query for it reads no block.
//!
//! The *keys* of the rows are all that a tuple needs. Their *details* lie in a section of their own.

use super::block::{Block, Rows};
use super::codec::{Decoder, Result, ensure, write_fixed_column};
use super::decimal::Decimal;
use super::dictionary::Shape;
use insitu_formats::Micros;
use insitu_model::varint::write_varint;

pub struct RowKey {
    /// The number of stored rows of all lists before it in the block.
    pub rank: u32,
    /// Not validated.
    pub shape: u32,
    pub time: Micros,
    pub fingerprint: u64,
}

/// `selected` has the rows, and `ranks` the rank of each.
pub fn encode_keys(
    selected: &[usize],
    ranks: impl Iterator<Item = u64> + Clone,
    block: &Block,
    rows: &Rows,
    output: &mut Vec<u8>,
) {
    write_varint(output, selected.len() as u64);
    write_fixed_column(output, ranks);
    write_fixed_column(output, selected.iter().map(|&row| rows.shapes[row].into()));
    write_fixed_column(
        output,
        selected
            .iter()
            .map(|&row| rows.times[row].wrapping_sub(block.times.min) as u64),
    );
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
    write_fixed_column(output, selected.iter().map(|&row| rows.starts[row].into()));
    write_fixed_column(
        output,
        selected
            .iter()
            .map(|&row| (rows.get_end(row, block) - rows.starts[row]).into()),
    );
    let numbers = selected
        .iter()
        .flat_map(|&row| rows.get_numbers(row, &shapes[rows.shapes[row] as usize]));
    write_fixed_column(output, numbers.map(|number| number.0));
}

/// The number of keys that start at `bytes`.
pub fn count_keys(bytes: &[u8], block: &Block) -> Result<usize> {
    read_row_count(&mut Decoder(bytes), block)
}

#[inline(always)]
fn read_row_count(decoder: &mut Decoder<'_>, block: &Block) -> Result<usize> {
    let count = decoder.read_varint()? as usize;
    let max_count = block.row_count.min(block.length) as usize;
    ensure(count <= max_count, "stored row count").map(|()| count)
}

/// The keys that start at `bytes`, in file order.
#[inline(always)]
pub fn decode_keys(bytes: &[u8], block: &Block) -> Result<impl ExactSizeIterator<Item = RowKey>> {
    let (mut decoder, min_time) = (Decoder(bytes), block.times.min);
    let count = read_row_count(&mut decoder, block)?;
    let (ranks, shapes) = (
        decoder.read_fixed_column(count)?,
        decoder.read_fixed_column(count)?,
    );
    let (times, fingerprints) = (
        decoder.read_fixed_column(count)?,
        decoder.read_fixed_column(count)?,
    );
    Ok((0..count).map(
        #[inline(always)]
        move |row| RowKey {
            rank: ranks.get(row) as u32,
            shape: shapes.get(row) as u32,
            time: min_time.wrapping_add(times.get(row) as i64),
            fingerprint: fingerprints.get(row),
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
            details.read_fixed_column(count)?,
            details.read_fixed_column(count)?,
        );
        rows.starts
            .extend((0..count).map(|row| starts.get(row) as u32));
        rows.ends.extend(
            (0..count).map(|row| (starts.get(row) as u32).saturating_add(lengths.get(row) as u32)),
        );
        let number_count = rows.extend_first_numbers(shapes);
        let numbers = details.read_fixed_column(number_count)?;
        rows.numbers
            .extend((0..number_count).map(|index| Decimal(numbers.get(index))));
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
