//! A block: the rows of about 1 MB of a log, one per event, stored as columns.

use super::codec::{Decoder, IndexError, Result, ensure, write_column, write_signed, write_varint};
use super::decimal::{Decimal, FORMAT_BITS};
use super::dictionary::{Attributes, Shape};
use super::section::Section;
use crate::content::{Cursor, Locator, TimeRange};
use foldhash::HashMap;
use insitu_formats::Micros;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// An entry of a segment's block table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Block {
    pub start: Cursor,
    pub length: u32,
    pub times: TimeRange,
    pub row_count: u32,
    /// Some frame has several events, so reading one event takes a parse of the whole block.
    pub has_shared_frames: bool,
    pub section: Section,
}

impl Block {
    pub fn get_range(&self) -> Range<u64> {
        self.start.offset..self.start.offset + u64::from(self.length)
    }
}

/// Some or all rows of one block, in file order.
#[derive(Clone, Debug, Default)]
pub struct Rows {
    pub shapes: Vec<u32>,
    /// From the start of the block.
    pub starts: Vec<u32>,
    /// Where the block's next event starts. Empty if that is always the next row's start.
    pub ends: Vec<u32>,
    pub times: Vec<Micros>,
    /// 0 where the shape has no fingerprint.
    pub fingerprints: Vec<u64>,
    /// Row by row, one for each of the shape's number templates.
    pub numbers: Vec<Decimal>,
}

impl Rows {
    pub fn clear(&mut self) {
        self.shapes.clear();
        self.starts.clear();
        self.ends.clear();
        self.times.clear();
        self.fingerprints.clear();
        self.numbers.clear();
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
    pub fn set_modified_time(&mut self, shapes: &[Shape], modified: Micros) {
        for (time, &shape) in self.times.iter_mut().zip(&self.shapes) {
            if shapes[shape as usize].attributes.has(Attributes::USES_MODIFIED) {
                *time = modified;
            }
        }
    }
}

/// The optional columns of a decoded block. Shapes, starts and times are always decoded.
#[derive(Clone, Copy, Debug)]
pub struct Columns {
    pub fingerprints: bool,
    pub numbers: bool,
}

impl Columns {
    pub const ALL: Columns = Columns { fingerprints: true, numbers: true };
}

/// What reading a block needs, kept between blocks.
#[derive(Default)]
pub struct BlockBuffers {
    pub bytes: Vec<u8>,
    pub codec: BlockCodec,
    pub rows: Rows,
}

/// Holds buffers between blocks.
#[derive(Default)]
pub struct BlockCodec {
    values: Vec<i64>,
    ordinals: HashMap<u64, u32>,
    /// The distinct fingerprints of the last block, in the order of their first rows.
    pub fingerprints: Vec<u64>,
}

impl BlockCodec {
    /// `rows` is a whole block, and not empty.
    pub fn encode(&mut self, rows: &Rows, shapes: &[Shape], output: &mut Vec<u8>) {
        self.write_values(output, rows.shapes.iter().map(|&shape| shape.into()));

        write_varint(output, rows.starts[0].into());
        let lengths = rows.starts.windows(2).map(|pair| i64::from(pair[1] - pair[0]));
        let min_lengths = rows.shapes.iter().map(|&shape| i64::from(shapes[shape as usize].min_length));
        self.write_values(output, lengths.zip(min_lengths).map(|(length, min_length)| length - min_length));

        let differences = rows.times.windows(2).map(|pair| pair[1].wrapping_sub(pair[0]));
        write_signed(output, rows.times[0]);
        if differences.clone().any(|difference| difference % 1_000 != 0) {
            write_signed(output, 1);
            self.write_values(output, differences);
        } else {
            let unit = if differences.clone().any(|difference| difference % 1_000_000 != 0) {
                1_000
            } else {
                1_000_000
            };
            write_signed(output, unit);
            self.write_values(output, differences.map(|difference| difference / unit));
        }

        self.encode_fingerprints(rows, output);
        encode_numbers(rows, shapes, output);
    }

    fn write_values(&mut self, output: &mut Vec<u8>, values: impl Iterator<Item = i64>) {
        self.values.clear();
        self.values.extend(values);
        write_column(output, &self.values);
    }

    /// A row has 0 for no fingerprint, 1 for a new one, and else 2 plus the distance back from the newest.
    fn encode_fingerprints(&mut self, rows: &Rows, output: &mut Vec<u8>) {
        self.ordinals.clear();
        self.fingerprints.clear();
        self.values.clear();
        for &fingerprint in &rows.fingerprints {
            let count = self.fingerprints.len() as u32;
            if fingerprint == 0 {
                self.values.push(0);
                continue;
            }
            let ordinal = *self.ordinals.entry(fingerprint).or_insert(count);
            if ordinal == count {
                self.fingerprints.push(fingerprint);
            }
            self.values.push((count - ordinal + 1).into());
        }
        write_varint(output, self.fingerprints.len() as u64);
        output.extend(self.fingerprints.iter().flat_map(|fingerprint| fingerprint.to_le_bytes()));
        write_column(output, &self.values);
    }

    pub fn decode(
        &mut self,
        bytes: &[u8],
        block: &Block,
        shapes: &[Shape],
        columns: Columns,
        rows: &mut Rows,
    ) -> Result<()> {
        let (mut decoder, row_count) = (Decoder(bytes), block.row_count as usize);
        ensure(row_count > 0, "row count")?;
        rows.clear();
        decoder.read_column(row_count, &mut rows.shapes, |shape| shape as u32)?;
        ensure(
            (rows.shapes.iter().fold(0, |max, &shape| shape.max(max)) as usize) < shapes.len(),
            "shape ID",
        )?;

        let mut start = decoder.read_varint()? & u64::from(u32::MAX);
        decoder.read_column(row_count - 1, &mut rows.starts, |excess| excess as u32)?;
        for (slot, &shape) in rows.starts.iter_mut().zip(&rows.shapes) {
            let length = slot.wrapping_add(shapes[shape as usize].min_length);
            *slot = start as u32;
            start += u64::from(length);
        }
        ensure(start < block.length.into(), "row length")?;
        rows.starts.push(start as u32);

        let (mut time, unit) = (decoder.read_signed()?, decoder.read_signed()?);
        decoder.read_column(row_count - 1, &mut rows.times, |difference| {
            let next_time = time.wrapping_add(difference.wrapping_mul(unit));
            std::mem::replace(&mut time, next_time)
        })?;
        rows.times.push(time);

        if columns.fingerprints || columns.numbers {
            let count = decoder.read_varint()? as usize;
            let fingerprints = decoder.read_bytes(count.saturating_mul(8))?.as_chunks().0;
            let mut seen_count = 0usize;
            decoder.read_column(row_count, &mut rows.fingerprints, |code| {
                let index = seen_count.wrapping_sub((code as usize).wrapping_sub(1));
                seen_count += usize::from(code == 1);
                fingerprints.get(index).filter(|_| code != 0).map_or(0, |bytes| u64::from_le_bytes(*bytes))
            })?;
        }
        if columns.numbers { self.decode_numbers(decoder, shapes, rows) } else { Ok(()) }
    }

    fn decode_numbers(&mut self, mut decoder: Decoder<'_>, shapes: &[Shape], rows: &mut Rows) -> Result<()> {
        // By template ID.
        let mut columns: Vec<std::vec::IntoIter<u64>> = Vec::new();
        let id_limit =
            shapes.iter().flat_map(|shape| &shape.number_templates).max().map_or(0, |&id| id as usize + 1);
        columns.resize_with(id_limit, Default::default);
        while !decoder.0.is_empty() {
            let (template, count) = (decoder.read_varint()? as usize, decoder.read_varint()? as usize);
            let mut numbers = Vec::new();
            decoder.read_column(count, &mut numbers, |mantissa| (mantissa as u64) << FORMAT_BITS)?;
            decoder.read_column(count, &mut self.values, |format| format)?;
            numbers.iter_mut().zip(&self.values).for_each(|(number, &format)| *number |= format as u64);
            *columns.get_mut(template).ok_or(IndexError::Corrupt("number template"))? = numbers.into_iter();
        }
        for &shape in &rows.shapes {
            for &template in &shapes[shape as usize].number_templates {
                let number = columns[template as usize].next().ok_or(IndexError::Corrupt("number column"))?;
                rows.numbers.push(Decimal(number));
            }
        }
        Ok(())
    }
}

/// Each number template has a column of mantissas and one of formats.
fn encode_numbers(rows: &Rows, shapes: &[Shape], output: &mut Vec<u8>) {
    let templates = rows.shapes.iter().flat_map(|&shape| &shapes[shape as usize].number_templates);
    let mut columns: BTreeMap<u32, [Vec<i64>; 2]> = BTreeMap::new();
    for (&template, number) in templates.zip(&rows.numbers) {
        let [mantissas, formats] = columns.entry(template).or_default();
        mantissas.push((number.0 >> FORMAT_BITS) as i64);
        formats.push((number.0 % (1 << FORMAT_BITS)) as i64);
    }
    for (template, [mantissas, formats]) in columns {
        write_varint(output, template.into());
        write_varint(output, mantissas.len() as u64);
        write_column(output, &mantissas);
        write_column(output, &formats);
    }
}
