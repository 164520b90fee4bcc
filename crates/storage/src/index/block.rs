//! A block: the rows of about 1 MB of a log, one per event, stored as columns.

use super::codec::{Decoder, IndexError, Result, ensure, write_column, write_signed, write_varint};
use super::decimal::{Decimal, FORMAT_BITS};
use super::dictionary::{Attributes, Shape};
use super::section::{Section, SectionReader, SectionWriter};
use crate::content::{Cursor, Locator, TimeRange};
use insitu_formats::Micros;
use insitu_query::store::Work;
use serde::{Deserialize, Serialize};
use std::io::Write;
use std::ops::Range;

/// Up to this many numeric columns are decoded by one pass over the rows each, and more by one slower pass.
const MAX_SCATTERED_COLUMNS: usize = 4;

/// In the order of the file, which keeps the columns of each kind of query adjacent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    Numbers,
    Starts,
    Shapes,
    Times,
    Traces,
}

impl Column {
    pub const ALL: [Column; 5] =
        [Column::Numbers, Column::Starts, Column::Shapes, Column::Times, Column::Traces];
}

/// An entry of a segment's block table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Block {
    pub start: Cursor,
    pub length: u32,
    pub times: TimeRange,
    pub row_count: u32,
    /// Some frame has several events, so reading one event takes a parse of the whole block.
    pub has_shared_frames: bool,
    /// Where the first column starts in the segment, and the size of each column's section.
    pub position: u32,
    pub column_sizes: [u32; Column::ALL.len()],
}

impl Block {
    pub fn get_range(&self) -> Range<u64> {
        self.start.offset..self.start.offset + u64::from(self.length)
    }

    fn get_section(&self, column: Column) -> Section {
        let start = self.column_sizes[..column as usize]
            .iter()
            .fold(self.position, |start, &size| start.wrapping_add(size));
        Section { start, end: start.wrapping_add(self.column_sizes[column as usize]) }
    }
}

/// Some or all rows of one block, in file order. A column that is not loaded is empty.
#[derive(Clone, Debug, Default)]
pub struct Rows {
    pub shapes: Vec<u32>,
    /// From the start of the block.
    pub starts: Vec<u32>,
    /// Where the block's next event starts. Empty if that is always the next row's start.
    pub ends: Vec<u32>,
    pub times: Vec<Micros>,
    /// Indexes into `fingerprints`.
    pub traces: Vec<u32>,
    /// 0 for "none", and then the fingerprints in the order of their first rows.
    pub fingerprints: Vec<u64>,
    /// For each row, one number per number template of its shape, from the row's entry of `first_numbers` on.
    pub numbers: Vec<Decimal>,
    pub first_numbers: Vec<u32>,
}

impl Rows {
    pub fn clear(&mut self) {
        self.shapes.clear();
        self.starts.clear();
        self.ends.clear();
        self.times.clear();
        self.traces.clear();
        self.fingerprints.clear();
        self.numbers.clear();
        self.first_numbers.clear();
    }

    fn has_column(&self, column: Column) -> bool {
        let lengths = [
            self.first_numbers.len(),
            self.starts.len(),
            self.shapes.len(),
            self.times.len(),
            self.traces.len(),
        ];
        lengths[column as usize] > 0
    }

    #[inline]
    pub fn get_fingerprint(&self, row: usize) -> u64 {
        self.traces.get(row).map_or(0, |&index| self.fingerprints[index as usize])
    }

    #[inline]
    pub fn get_numbers(&self, row: usize, shape: &Shape) -> &[Decimal] {
        &self.numbers[self.first_numbers[row] as usize..][..shape.number_templates.len()]
    }

    #[inline]
    pub fn get_end(&self, row: usize, block: &Block) -> u32 {
        self.ends.get(row).or(self.starts.get(row + 1)).copied().unwrap_or(block.length)
    }

    /// The range to parse for the event of `row`.
    #[inline]
    pub fn get_frames(&self, row: usize, block: &Block) -> Range<u64> {
        match block.has_shared_frames {
            true => block.get_range(),
            false => {
                block.start.offset + u64::from(self.starts[row])
                    ..block.start.offset + u64::from(self.get_end(row, block))
            }
        }
    }

    #[inline]
    pub fn get_locator(&self, row: usize, block: &Block, shapes: &[Shape]) -> Locator {
        Locator {
            offset: block.start.offset + u64::from(self.starts[row]),
            frames: self.get_frames(row, block),
            time: self.times[row],
            resolution: shapes[self.shapes[row] as usize].attributes.resolution,
        }
    }

    /// Gives `modified` to the rows that have no time of their own.
    pub fn set_modified_time(&mut self, block: &Block, shapes: &[Shape], modified: Micros) {
        for (time, &shape) in
            self.times.iter_mut().zip(&self.shapes).take_while(|_| block.times.uses_modified)
        {
            if shapes[shape as usize].attributes.has(Attributes::USES_MODIFIED) {
                *time = modified;
            }
        }
    }

    /// Gives the rows that lack one their entry of `first_numbers`, after the numbers so far, and returns the
    /// count of their numbers.
    pub fn extend_first_numbers(&mut self, shapes: &[Shape]) -> usize {
        let mut count = self.numbers.len();
        self.first_numbers.extend(self.shapes[self.first_numbers.len()..].iter().map(|&shape| {
            let first = count;
            count += shapes[shape as usize].number_templates.len();
            first as u32
        }));
        count - self.numbers.len()
    }
}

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

/// Gives `values`, which is not empty, to the rows that have `template`, without a branch that depends on a row.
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

fn decode_shapes(
    mut decoder: Decoder<'_>,
    row_count: usize,
    shapes: &[Shape],
    rows: &mut Rows,
) -> Result<()> {
    decoder.read_column(row_count, &mut rows.shapes, |shape| shape as u32)?;
    // Vectorizes without an instruction for the unsigned maximum.
    let is_valid = rows.shapes.iter().fold(true, |is_valid, &shape| is_valid & (shape < shapes.len() as u32));
    ensure(is_valid, "shape ID")
}

/// The column has the first start, and then each length minus the minimum of the row's shape.
fn decode_starts(mut decoder: Decoder<'_>, block: &Block, shapes: &[Shape], rows: &mut Rows) -> Result<()> {
    let mut start = decoder.read_varint()? & u64::from(u32::MAX);
    decoder.read_column(rows.shapes.len() - 1, &mut rows.starts, |excess| excess as u32)?;
    for (slot, &shape) in rows.starts.iter_mut().zip(&rows.shapes) {
        let length = slot.wrapping_add(shapes[shape as usize].min_length);
        *slot = start as u32;
        start += u64::from(length);
    }
    rows.starts.push(start as u32);
    ensure(start < block.length.into(), "row length")
}

/// The column has the first time, a unit, and each difference in that unit.
fn decode_times(mut decoder: Decoder<'_>, row_count: usize, rows: &mut Rows) -> Result<()> {
    let (mut time, unit) = (decoder.read_signed()?, decoder.read_signed()?);
    rows.times.push(time);
    decoder.read_column(row_count - 1, &mut rows.times, |difference| difference)?;
    for slot in &mut rows.times[1..] {
        time = time.wrapping_add(slot.wrapping_mul(unit));
        *slot = time;
    }
    Ok(())
}

/// The column has the distinct fingerprints. Then a row has 0 for none, 1 for the next, and else 2 plus the
/// distance back from the latest, which is short because a trace's events are close together.
fn decode_traces(mut decoder: Decoder<'_>, row_count: usize, rows: &mut Rows) -> Result<()> {
    let count = decoder.read_varint()? as usize;
    rows.fingerprints.push(0);
    rows.fingerprints.extend(
        decoder
            .read_bytes(count.saturating_mul(8))?
            .as_chunks()
            .0
            .iter()
            .map(|bytes| u64::from_le_bytes(*bytes)),
    );
    decoder.read_column(row_count, &mut rows.traces, |code| code as u32)?;
    let mut seen_count = 0u32;
    for slot in &mut rows.traces {
        let code = *slot;
        *slot = if code == 0 { 0 } else { (seen_count + 2).wrapping_sub(code) };
        seen_count += u32::from(code == 1);
    }
    ensure(
        rows.traces.iter().fold(true, |is_valid, &index| is_valid & (index <= count as u32)),
        "trace index",
    )
}

/// Encodes blocks, and keeps its buffers between them.
#[derive(Default)]
pub struct BlockWriter {
    values: Vec<i64>,
    bytes: Vec<u8>,
    /// By number template.
    number_columns: Vec<Vec<Decimal>>,
}

impl BlockWriter {
    /// `rows` is the whole of `block`, and not empty. Returns the block with its position.
    pub fn write_block(
        &mut self,
        writer: &mut SectionWriter<impl Write>,
        block: &Block,
        rows: &Rows,
        shapes: &[Shape],
    ) -> Result<Block> {
        let mut block = Block { position: writer.position, ..block.clone() };
        for column in Column::ALL {
            self.bytes.clear();
            match column {
                Column::Numbers => self.encode_numbers(rows, shapes),
                Column::Starts => self.encode_starts(rows, shapes),
                Column::Shapes => self.write_values(rows.shapes.iter().map(|&shape| shape.into())),
                Column::Times => self.encode_times(&rows.times),
                Column::Traces => self.encode_traces(rows),
            }
            let section = writer.write_section(&self.bytes)?;
            block.column_sizes[column as usize] = section.end - section.start;
        }
        Ok(block)
    }

    fn write_values(&mut self, values: impl Iterator<Item = i64>) {
        self.values.clear();
        self.values.extend(values);
        write_column(&mut self.bytes, &self.values);
    }

    fn encode_starts(&mut self, rows: &Rows, shapes: &[Shape]) {
        write_varint(&mut self.bytes, rows.starts[0].into());
        let lengths = rows.starts.windows(2).map(|pair| i64::from(pair[1] - pair[0]));
        let min_lengths = rows.shapes.iter().map(|&shape| i64::from(shapes[shape as usize].min_length));
        self.write_values(lengths.zip(min_lengths).map(|(length, min_length)| length - min_length));
    }

    fn encode_times(&mut self, times: &[Micros]) {
        let differences = times.windows(2).map(|pair| pair[1].wrapping_sub(pair[0]));
        let is_unit = |unit: &i64| differences.clone().all(|difference| difference % unit == 0);
        let unit = [1_000_000, 1_000].into_iter().find(is_unit);
        write_signed(&mut self.bytes, times[0]);
        write_signed(&mut self.bytes, unit.unwrap_or(1));
        match unit {
            Some(unit) => self.write_values(differences.map(|difference| difference / unit)),
            None => self.write_values(differences),
        }
    }

    fn encode_traces(&mut self, rows: &Rows) {
        write_varint(&mut self.bytes, rows.fingerprints.len() as u64 - 1);
        rows.fingerprints[1..]
            .iter()
            .for_each(|fingerprint| self.bytes.extend_from_slice(&fingerprint.to_le_bytes()));
        let mut seen_count = 0;
        self.write_values(rows.traces.iter().map(|&index| {
            let code = if index == 0 { 0 } else { seen_count + 2 - i64::from(index) };
            seen_count += i64::from(code == 1);
            code
        }));
    }

    /// Each number template has a column of mantissas and one of formats.
    fn encode_numbers(&mut self, rows: &Rows, shapes: &[Shape]) {
        let mut columns = std::mem::take(&mut self.number_columns);
        let templates = rows.shapes.iter().flat_map(|&shape| &shapes[shape as usize].number_templates);
        for (&template, &number) in templates.zip(&rows.numbers) {
            if columns.len() <= template as usize {
                columns.resize(template as usize + 1, Vec::new());
            }
            columns[template as usize].push(number);
        }
        for (template, column) in columns.iter_mut().enumerate().filter(|(_, column)| !column.is_empty()) {
            write_varint(&mut self.bytes, template as u64);
            write_varint(&mut self.bytes, column.len() as u64);
            self.write_values(column.iter().map(|number| (number.0 >> FORMAT_BITS) as i64));
            self.write_values(column.drain(..).map(|number| (number.0 % (1 << FORMAT_BITS)) as i64));
        }
        self.number_columns = columns;
    }
}
