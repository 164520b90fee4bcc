//! Decodes the columns of a block.

use super::{Block, Column, Rows};
use crate::index::codec::{Decoder, IndexError, Result, ensure};
use crate::index::decimal::{Decimal, FORMAT_BITS};
use crate::index::dictionary::Shape;
use crate::index::section::{Section, SectionReader};
use insitu_query::store::Work;
use multiversion::multiversion;

/// Up to this many numeric columns are decoded by one pass over the rows each, and more by one slower pass.
const MAX_SCATTERED_COLUMNS: usize = 4;

/// Decodes the columns of one block at a time, and keeps its buffers between blocks.
#[derive(Default)]
pub struct BlockReader {
    pub rows: Rows,
    /// If set, the numbers of other templates may be left undecoded. It ascends.
    pub needed_templates: Option<Vec<u32>>,
    bytes: Vec<u8>,
    /// By number template: the next value of its column in `column_values`, and the column's end.
    cursors: Vec<(u32, u32)>,
    column_values: Vec<u64>,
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
        let is_needed = |column: &Column| {
            (*column == Column::Shapes || columns.contains(column)) && !self.rows.has_column(*column)
        };
        let columns: Vec<Column> = Column::ALL.into_iter().filter(is_needed).collect();
        let sections: Vec<Section> = columns.iter().map(|&column| block.get_section(column)).collect();
        let mut bytes = std::mem::take(&mut self.bytes);
        let ranges = reader.read_payloads(&sections, work, &mut bytes)?;
        let mut payloads: Vec<(Column, &[u8])> =
            columns.into_iter().zip(ranges.into_iter().map(|range| &bytes[range])).collect();
        // The other columns depend on the shapes.
        payloads.sort_by_key(|(column, _)| *column != Column::Shapes);
        let row_count = block.row_count as usize;
        ensure(row_count > 0, "row count")?;
        for (column, payload) in payloads {
            let (decoder, rows) = (Decoder(payload), &mut self.rows);
            match column {
                Column::Shapes => decode_shapes(decoder, row_count, shapes, rows)?,
                Column::Starts => decode_starts(decoder, block, shapes, rows)?,
                Column::Times => decode_times(decoder, row_count, rows)?,
                Column::Traces => decode_traces(decoder, row_count, rows)?,
                Column::Numbers => self.decode_numbers(decoder, shapes)?,
            }
        }
        self.bytes = bytes;
        Ok(())
    }

    fn decode_numbers(&mut self, mut decoder: Decoder<'_>, shapes: &[Shape]) -> Result<()> {
        let (rows, values) = (&mut self.rows, &mut self.column_values);
        let needed = self.needed_templates.as_deref().filter(|needed| needed.len() <= MAX_SCATTERED_COLUMNS);
        let number_count = rows.extend_first_numbers(shapes);
        let mut formats = Vec::new();
        self.cursors.clear();
        values.clear();
        while !decoder.0.is_empty() {
            let (template, count, start) =
                (decoder.read_varint()? as usize, decoder.read_varint()? as usize, values.len());
            ensure(
                template < 1 << 22 && template >= self.cursors.len() && count <= rows.shapes.len(),
                "number column",
            )?;
            if needed.is_some_and(|needed| !needed.contains(&(template as u32))) {
                decoder.skip_column(count)?;
                decoder.skip_column(count)?;
                continue;
            }
            formats.clear();
            decoder.read_column(count, values, |mantissa| (mantissa as u64) << FORMAT_BITS)?;
            decoder.read_column(count, &mut formats, |format| format as u8)?;
            values[start..].iter_mut().zip(&formats).for_each(|(value, &format)| *value |= u64::from(format));
            self.cursors.resize(template, (0, 0));
            self.cursors.push((start as u32, values.len() as u32));
        }
        if needed.is_some() {
            // The last slot takes the stores of the rows that lack a template.
            rows.numbers.resize(number_count + 1, Decimal::NONE);
            for (template, &(start, end)) in
                self.cursors.iter().enumerate().filter(|(_, (start, end))| start < end)
            {
                scatter_column(&values[start as usize..end as usize], template as u32, shapes, rows);
            }
            return Ok(());
        }
        for template in rows.shapes.iter().flat_map(|&shape| &shapes[shape as usize].number_templates) {
            let cursor = self.cursors.get_mut(*template as usize).filter(|(next, end)| next < end);
            let (next, _) = cursor.ok_or(IndexError::Corrupt("number column"))?;
            rows.numbers.push(Decimal(values[*next as usize]));
            *next += 1;
        }
        Ok(())
    }
}

/// Gives `values`, which is not empty, to the rows that have `template`, without a branch that depends on a
/// row.
fn scatter_column(values: &[u64], template: u32, shapes: &[Shape], rows: &mut Rows) {
    let find_position = |shape: &Shape| {
        shape.number_templates.iter().position(|&id| id == template).unwrap_or(rows.numbers.len())
    };
    let positions: Vec<usize> = shapes[..=rows.shapes.iter().copied().max().unwrap_or(0) as usize]
        .iter()
        .map(find_position)
        .collect();
    let (last_slot, mut next) = (rows.numbers.len() - 1, 0);
    for (&shape, &first) in rows.shapes.iter().zip(&rows.first_numbers) {
        let slot = (first as usize + positions[shape as usize]).min(last_slot);
        rows.numbers[slot] = Decimal(values[next.min(values.len() - 1)]);
        next += usize::from(slot < last_slot);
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
    values.iter().fold(true, |is_below, &value| is_below & (value < limit as u32))
}

#[multiversion(targets("x86_64+avx2"))]
fn decode_shapes(
    mut decoder: Decoder<'_>,
    row_count: usize,
    shapes: &[Shape],
    rows: &mut Rows,
) -> Result<()> {
    decoder.read_column(row_count, &mut rows.shapes, truncate_value)?;
    ensure(are_all_below(&rows.shapes, shapes.len()), "shape ID")
}

/// The column has the first start, and then each length minus the minimum of the row's shape.
#[multiversion(targets("x86_64+avx2"))]
fn decode_starts(mut decoder: Decoder<'_>, block: &Block, shapes: &[Shape], rows: &mut Rows) -> Result<()> {
    let mut start = decoder.read_varint()? & u64::from(u32::MAX);
    decoder.read_column(rows.shapes.len() - 1, &mut rows.starts, truncate_value)?;
    for (slot, &shape) in rows.starts.iter_mut().zip(&rows.shapes) {
        let length = slot.wrapping_add(shapes[shape as usize].min_length);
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
fn decode_traces(mut decoder: Decoder<'_>, row_count: usize, rows: &mut Rows) -> Result<()> {
    let count = decoder.read_varint()? as usize;
    rows.fingerprints.push(0);
    let (fingerprints, _) = decoder.read_bytes(count.saturating_mul(8))?.as_chunks();
    rows.fingerprints.extend(fingerprints.iter().copied().map(u64::from_le_bytes));
    decoder.read_column(row_count, &mut rows.traces, truncate_value)?;
    let mut seen_count = 0u32;
    for slot in &mut rows.traces {
        let code = *slot;
        *slot = std::hint::select_unpredictable(code == 0, 0, (seen_count + 2).wrapping_sub(code));
        seen_count += u32::from(code == 1);
    }
    ensure(are_all_below(&rows.traces, rows.fingerprints.len()), "trace index")
}
