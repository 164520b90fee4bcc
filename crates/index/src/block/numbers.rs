//! A block's numeric columns, which need no other column until their values are given to rows.
//!
//! Each column is a section of its own, so that a query reads only those that it needs. They precede the block's
//! section [`Column::Numbers`], which lists them.
//!
//! ```text
//! column: mantissas | [formats]
//! list:   size of all columns | (template | count | size | format + 1, or 0 if the column has formats)...
//! ```

use super::{Block, Column, Rows};
use crate::codec::{Decoder, IndexError, Result, ensure, write_column};
use crate::decimal::{Decimal, FORMAT_BITS};
use crate::dictionary::Shape;
use crate::section::{Section, SectionReader, SectionWriter};
use insitu_model::store::Work;
use insitu_model::varint::write_varint;
use std::io::Write;
use std::ops::Range;

struct ListedColumn {
    template: u32,
    count: usize,
    section: Section,
    /// That of all its values, if they have the same.
    format: Option<u8>,
    /// In [`NumberColumns::values`]. Empty until it is loaded.
    values: Range<usize>,
}

/// The columns of one block at a time. Each has the values of the rows with its template, in file order.
#[derive(Default)]
pub struct NumberColumns {
    bytes: Vec<u8>,
    /// By ascending template. Empty until the first load.
    columns: Vec<ListedColumn>,
    sections: Vec<Section>,
    values: Vec<Decimal>,
    formats: Vec<u8>,
}

impl NumberColumns {
    pub fn clear(&mut self) {
        self.columns.clear();
        self.values.clear();
    }

    /// Adds the columns of `block` whose templates pass `is_needed`. Call [`Self::clear`] before another block.
    pub fn load(
        &mut self,
        reader: &SectionReader,
        work: &Work,
        block: &Block,
        is_needed: impl Fn(u32) -> bool,
    ) -> Result<()> {
        if self.columns.is_empty() {
            self.read_list(reader, work, block)?;
        }
        let is_missing =
            |column: &ListedColumn| column.values.is_empty() && is_needed(column.template);
        let missing = self.columns.iter().filter(|column| is_missing(column));
        self.sections.clear();
        self.sections.extend(missing.map(|column| column.section));
        let ranges = reader.read_payloads(&self.sections, work, &mut self.bytes)?;
        let missing = self.columns.iter_mut().filter(|column| is_missing(column));
        for (column, range) in missing.zip(ranges) {
            let start = self.values.len();
            let decoder = Decoder(&self.bytes[range]);
            decode_column(decoder, column, &mut self.values, &mut self.formats)?;
            column.values = start..self.values.len();
        }
        Ok(())
    }

    fn read_list(&mut self, reader: &SectionReader, work: &Work, block: &Block) -> Result<()> {
        let section = block.get_section(Column::Numbers);
        if section.start == section.end {
            return Ok(());
        }
        let ranges = reader.read_payloads(&[section], work, &mut self.bytes)?;
        let mut decoder = Decoder(&self.bytes[ranges[0].clone()]);
        let mut end = section.start.wrapping_sub(decoder.read_varint()? as u32);
        while !decoder.0.is_empty() {
            let template = decoder.read_varint()? as u32;
            let count = decoder.read_varint()? as usize;
            let start = end;
            end = end.wrapping_add(decoder.read_varint()? as u32);
            let is_ascending = (self.columns.last()).is_none_or(|last| last.template < template);
            ensure(
                is_ascending && start <= end && count <= block.row_count as usize,
                "number column",
            )?;
            self.columns.push(ListedColumn {
                template,
                count,
                section: Section { start, end },
                format: decoder.read_bytes(1)?[0].checked_sub(1),
                values: 0..0,
            });
        }
        Ok(())
    }

    #[inline]
    fn find_index(&self, template: u32) -> Option<usize> {
        let get_template = |column: &ListedColumn| column.template;
        (self.columns.binary_search_by_key(&template, get_template)).ok()
    }

    /// Empty if the column is not loaded, or no row has `template`.
    #[inline]
    pub fn get_column(&self, template: u32) -> &[Decimal] {
        let index = self.find_index(template);
        index.map_or(&[], |index| {
            &self.values[self.columns[index].values.clone()]
        })
    }

    /// Moves the numbers of all columns, which are loaded, to `rows`, which has its shapes.
    pub(super) fn move_to_rows(&mut self, shapes: &[Shape], rows: &mut Rows) -> Result<()> {
        let length = (self.columns.last()).map_or(0, |column| column.template as usize + 1);
        ensure(length <= 1 << 22, "number column")?;
        let mut ranges = vec![0..0; length];
        for column in self.columns.drain(..) {
            ranges[column.template as usize] = column.values;
        }
        rows.extend_first_numbers(shapes);
        for template in rows.list_number_templates(shapes) {
            let Some(index) = ranges.get_mut(template as usize).and_then(Iterator::next) else {
                return Err(IndexError::Corrupt("number column"));
            };
            rows.numbers.push(self.values[index]);
        }
        Ok(())
    }
}

#[multiversion::multiversion(targets("x86_64+avx2"))]
fn decode_column(
    mut decoder: Decoder<'_>,
    column: &ListedColumn,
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
    decoder.read_column(column.count, values, convert_mantissa)?;
    match column.format {
        Some(0) => {}
        Some(format) => {
            for value in &mut values[start..] {
                value.0 |= u64::from(format);
            }
        }
        None => {
            formats.clear();
            decoder.read_column(column.count, formats, convert_format)?;
            for (value, &format) in values[start..].iter_mut().zip(&*formats) {
                value.0 |= u64::from(format);
            }
        }
    }
    Ok(())
}

/// Encodes the numeric columns of blocks, and keeps its buffers between them.
#[derive(Default)]
pub(super) struct NumberWriter {
    /// By template.
    columns: Vec<Vec<Decimal>>,
    values: Vec<i64>,
    bytes: Vec<u8>,
}

impl NumberWriter {
    /// Writes the columns of `rows`, which is a whole block, and returns their list.
    pub fn write_columns(
        &mut self,
        writer: &mut SectionWriter<impl Write>,
        rows: &Rows,
        shapes: &[Shape],
    ) -> Result<Vec<u8>> {
        let templates = rows.list_number_templates(shapes);
        for (template, &number) in templates.into_iter().zip(&rows.numbers) {
            if self.columns.len() <= template as usize {
                self.columns.resize(template as usize + 1, Vec::new());
            }
            self.columns[template as usize].push(number);
        }
        let start = writer.position;
        let mut entries = Vec::new();
        for (template, column) in self.columns.iter_mut().enumerate() {
            let Some(format) = column.first().map(|number| number.get_format()) else {
                continue;
            };
            let is_uniform = column.iter().all(|number| number.get_format() == format);
            self.bytes.clear();
            self.values.clear();
            (self.values).extend(column.iter().map(|number| number.get_mantissa() as i64));
            write_column(&mut self.bytes, &self.values);
            if !is_uniform {
                self.values.clear();
                (self.values).extend(column.iter().map(|number| number.get_format() as i64));
                write_column(&mut self.bytes, &self.values);
            }
            let section = writer.write_section(&self.bytes)?;
            write_varint(&mut entries, template as u64);
            write_varint(&mut entries, column.len() as u64);
            write_varint(&mut entries, (section.end - section.start).into());
            entries.push(if is_uniform { format as u8 + 1 } else { 0 });
            column.clear();
        }
        let mut list = Vec::new();
        if !entries.is_empty() {
            write_varint(&mut list, (writer.position - start).into());
            list.extend(entries);
        }
        Ok(list)
    }
}
