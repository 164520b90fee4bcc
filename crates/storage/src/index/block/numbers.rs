//! Decodes a block's numeric columns, which need no other column until their values are given to rows.

use super::{Block, Column, Rows};
use crate::index::codec::{Decoder, IndexError, Result, ensure};
use crate::index::decimal::{Decimal, FORMAT_BITS};
use crate::index::dictionary::Shape;
use crate::index::section::SectionReader;
use insitu_model::store::Work;
use std::ops::Range;

/// The columns of one block at a time. Each has the values of the rows with its template, in file order.
#[derive(Default)]
pub struct NumberColumns {
    bytes: Vec<u8>,
    /// By template, in `values`.
    ranges: Vec<Range<usize>>,
    values: Vec<Decimal>,
    formats: Vec<u8>,
}

impl NumberColumns {
    /// Replaces the columns with those of `block` whose templates pass `is_needed`.
    pub fn load(
        &mut self,
        reader: &SectionReader,
        work: &Work,
        block: &Block,
        is_needed: impl Fn(u32) -> bool,
    ) -> Result<()> {
        let mut bytes = std::mem::take(&mut self.bytes);
        let ranges =
            reader.read_payloads(&[block.get_section(Column::Numbers)], work, &mut bytes)?;
        let result = self.decode(
            Decoder(&bytes[ranges[0].clone()]),
            block.row_count as usize,
            is_needed,
        );
        self.bytes = bytes;
        result
    }

    fn decode(
        &mut self,
        mut decoder: Decoder<'_>,
        row_count: usize,
        is_needed: impl Fn(u32) -> bool,
    ) -> Result<()> {
        self.ranges.clear();
        self.values.clear();
        while !decoder.0.is_empty() {
            let (template, count) = (
                decoder.read_varint()? as usize,
                decoder.read_varint()? as usize,
            );
            ensure(
                template < 1 << 22 && template >= self.ranges.len() && count <= row_count,
                "number column",
            )?;
            if is_needed(template as u32) {
                self.ranges.resize(template, 0..0);
                self.ranges
                    .push(self.values.len()..self.values.len() + count);
                decode_column(&mut decoder, count, &mut self.values, &mut self.formats)?;
            } else {
                decoder.skip_column(count)?;
                decoder.skip_column(count)?;
            }
        }
        Ok(())
    }

    /// Empty if the column is not loaded, or no row has `template`.
    #[inline]
    pub fn get_column(&self, template: u32) -> &[Decimal] {
        self.ranges
            .get(template as usize)
            .map_or(&[], |range| &self.values[range.clone()])
    }

    /// Sets all numbers of `rows`, which has its shapes.
    pub(super) fn decode_rows(
        &mut self,
        decoder: Decoder<'_>,
        shapes: &[Shape],
        rows: &mut Rows,
    ) -> Result<()> {
        self.decode(decoder, rows.shapes.len(), |_| true)?;
        rows.extend_first_numbers(shapes);
        for template in rows.list_number_templates(shapes) {
            let index = self
                .ranges
                .get_mut(template as usize)
                .and_then(Iterator::next);
            rows.numbers
                .push(self.values[index.ok_or(IndexError::Corrupt("number column"))?]);
        }
        Ok(())
    }
}

/// A column has the mantissas, and then the formats.
#[multiversion::multiversion(targets("x86_64+avx2"))]
fn decode_column(
    decoder: &mut Decoder<'_>,
    count: usize,
    values: &mut Vec<Decimal>,
    formats: &mut Vec<u8>,
) -> Result<()> {
    fn convert_mantissa(mantissa: i64) -> Decimal {
        Decimal((mantissa as u64) << FORMAT_BITS)
    }
    fn convert_format(format: i64) -> u8 {
        format as u8
    }
    let start = values.len();
    formats.clear();
    decoder.read_column(count, values, convert_mantissa)?;
    decoder.read_column(count, formats, convert_format)?;
    for (value, &format) in values[start..].iter_mut().zip(&*formats) {
        value.0 |= u64::from(format);
    }
    Ok(())
}
