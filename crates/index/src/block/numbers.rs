//! A block's numeric columns, which need no other column until their values are given to rows.
//!
//! Each column of a block is a section of its own, and one more section lists them. In a *stripe* of consecutive blocks,
//! the sections of one field are adjacent, and so are the lists, so a scan of one field takes few disk requests.
//!
//! ```text
//! column: mantissas | [formats]
//! list:   (template | count | start | size | format + 1, or 0 if the column has formats)...
//! ```

use super::rows::{Block, Rows};
use crate::codec::{Decoder, IndexError, Result, ensure, write_column};
use crate::decimal::{Decimal, FORMAT_BITS};
use crate::dictionary::Shape;
use crate::section::{Prefetcher, Section, SectionReader, SectionWriter};
use insitu_model::store::Work;
use insitu_model::varint::write_varint;
use std::io::Write;
use std::ops::Range;

/// A stripe ends at either limit.
const MAX_STRIPE_BLOCK_COUNT: usize = 128;
const MAX_STRIPE_BYTES: usize = 2 << 20;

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
    /// Set it if the neighbouring blocks will be loaded too. It must be reset for another segment.
    pub prefetcher: Option<Prefetcher>,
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
        if let Some(prefetcher) = &mut self.prefetcher {
            prefetcher.prefetch_sections(reader, &self.sections);
        }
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
        let section = block.number_list;
        if section.start == section.end {
            return Ok(());
        }
        if let Some(prefetcher) = &mut self.prefetcher {
            prefetcher.prefetch_sections(reader, &[section]);
        }
        let ranges = reader.read_payloads(&[section], work, &mut self.bytes)?;
        let mut decoder = Decoder(&self.bytes[ranges[0].clone()]);
        while !decoder.0.is_empty() {
            let template = decoder.read_varint()? as u32;
            let count = decoder.read_varint()? as usize;
            let start = decoder.read_varint()? as u32;
            let end = start.wrapping_add(decoder.read_varint()? as u32);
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

    pub(crate) fn list_sections(&self) -> impl Iterator<Item = Section> {
        self.columns.iter().map(|column| column.section)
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

/// One block's values of one template.
struct EncodedColumn {
    template: u32,
    /// Within the stripe.
    block_index: usize,
    count: usize,
    format: Option<u8>,
    /// In [`NumberWriter::bytes`].
    range: Range<usize>,
}

/// Collects the numeric columns of one stripe at a time.
#[derive(Default)]
pub struct NumberWriter {
    /// By template, for the current block.
    columns: Vec<Vec<Decimal>>,
    values: Vec<i64>,
    bytes: Vec<u8>,
    encoded_columns: Vec<EncodedColumn>,
    block_count: usize,
}

impl NumberWriter {
    /// The bytes that are not written yet.
    pub fn get_size(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_full(&self) -> bool {
        self.block_count >= MAX_STRIPE_BLOCK_COUNT || self.bytes.len() >= MAX_STRIPE_BYTES
    }

    /// `rows` is a whole block.
    pub fn add_block(&mut self, rows: &Rows, shapes: &[Shape]) {
        let templates = rows.list_number_templates(shapes);
        for (template, &number) in templates.into_iter().zip(&rows.numbers) {
            if self.columns.len() <= template as usize {
                self.columns.resize(template as usize + 1, Vec::new());
            }
            self.columns[template as usize].push(number);
        }
        for (template, column) in (0..).zip(&mut self.columns) {
            let Some(format) = column.first().map(|number| number.get_format()) else {
                continue;
            };
            let is_uniform = column.iter().all(|number| number.get_format() == format);
            let start = self.bytes.len();
            self.values.clear();
            (self.values).extend(column.iter().map(|number| number.get_mantissa() as i64));
            write_column(&mut self.bytes, &self.values);
            if !is_uniform {
                self.values.clear();
                (self.values).extend(column.iter().map(|number| number.get_format() as i64));
                write_column(&mut self.bytes, &self.values);
            }
            self.encoded_columns.push(EncodedColumn {
                template,
                block_index: self.block_count,
                count: column.len(),
                format: is_uniform.then_some(format as u8),
                range: start..self.bytes.len(),
            });
            column.clear();
        }
        self.block_count += 1;
    }

    /// Writes the columns of the blocks that were added since the last call, which are the last of `blocks`, and sets
    /// their [`Block::number_list`].
    pub fn write_stripe(
        &mut self,
        writer: &mut SectionWriter<impl Write>,
        blocks: &mut [Block],
    ) -> Result<()> {
        let mut lists = vec![Vec::new(); std::mem::take(&mut self.block_count)];
        self.encoded_columns.sort_by_key(|column| column.template);
        for column in self.encoded_columns.drain(..) {
            let section = writer.write_section(&self.bytes[column.range])?;
            let list = &mut lists[column.block_index];
            write_varint(list, column.template.into());
            write_varint(list, column.count as u64);
            write_varint(list, section.start.into());
            write_varint(list, (section.end - section.start).into());
            list.push(column.format.map_or(0, |format| format + 1));
        }
        self.bytes.clear();
        let first_index = blocks.len() - lists.len();
        for (block, list) in blocks[first_index..].iter_mut().zip(lists) {
            block.number_list = writer.write_section(&list)?;
        }
        Ok(())
    }
}
