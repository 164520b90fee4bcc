//! A page of a template table: a few thousand templates in ascending order, each with one entry for each of its cells.
//!
//! ```text
//! texts:   (length shared with the previous text | length of the rest | the rest)...
//! counts:  (entry count | [index of the oldest entry | index of the newest] | (distance from the previous cell | count)...)...
//! bounds:  each template's first time, and the time and offset of its newest event
//! details: the same for its other entries
//! ```
//!
//! Times and offsets are relative to the entry's cell, and have the bits of its [`CellEncoding`]. Only a query that needs some of the cells reads the details.

use super::cells::TemplateCell;
use crate::codec::{BitReader, BitWriter, Decoder, IndexError, Result, ensure};
use crate::section::{Section, SectionReader, SectionWriter, compress, decompress};
use crate::segment::Extent;
use insitu_formats::Micros;
use insitu_model::store::Work;
use insitu_model::varint::write_varint;
use serde::{Deserialize, Serialize};
use std::io::Write;

/// The events of one template in one cell.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    /// An index into the table's cells.
    pub cell: u32,
    pub count: u32,
    /// Without the details, it may be later unless the entry has the template's first event.
    pub first_time: Micros,
    /// The time and the offset. Without the details, the time may be earlier unless the entry has the template's newest event.
    pub newest: (Micros, u64),
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TemplatePage {
    pub template_count: u32,
    /// The texts, the counts and the bounds, which are adjacent.
    head: [Section; 3],
    details: Section,
}

/// The payloads of a [`TemplatePage`]'s sections.
pub(super) struct EncodedPage {
    template_count: u32,
    head: [Vec<u8>; 3],
    details: Vec<u8>,
}

/// Whether the first time of the entry at `index`, and its newest event, are among the bounds. An entry of one event has only
/// the latter.
#[inline]
fn locate_values(index: usize, count: u32, (oldest, newest): (usize, usize)) -> [bool; 2] {
    let is_oldest = index == oldest;
    [is_oldest, index == newest || is_oldest && count == 1]
}

impl Entry {
    /// `other` has the same cell.
    #[inline]
    pub(super) fn merge(&mut self, other: &Entry) {
        self.count = self.count.saturating_add(other.count);
        self.first_time = self.first_time.min(other.first_time);
        self.newest = self.newest.max(other.newest);
    }
}

/// How the entries of one cell are packed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CellEncoding {
    /// An index into [`TIME_UNITS`].
    time_unit: u8,
    time_width: u8,
    offset_width: u8,
}

/// In microseconds.
const TIME_UNITS: [u32; 3] = [1, 1_000, 1_000_000];

impl CellEncoding {
    /// Gives each of `cells` the smallest that holds its `entries`. Returns false if an offset has too many bits.
    pub(super) fn assign<'a>(
        cells: &mut [TemplateCell],
        entries: impl Iterator<Item = &'a Entry>,
    ) -> bool {
        let find_unit = |distance: Micros| {
            TIME_UNITS
                .iter()
                .rposition(|&unit| (distance as u32).is_multiple_of(unit))
                .unwrap_or(0) as u8
        };
        for cell in &mut *cells {
            cell.encoding = CellEncoding {
                time_unit: find_unit(cell.duration.into()),
                ..CellEncoding::default()
            };
        }
        for entry in entries {
            let cell = &mut cells[entry.cell as usize];
            let distance = entry.newest.1.wrapping_sub(cell.first_offset);
            let encoding = &mut cell.encoding;
            encoding.offset_width =
                (encoding.offset_width).max((u64::BITS - distance.leading_zeros()) as u8);
            for time in [entry.first_time, entry.newest.0] {
                encoding.time_unit =
                    (encoding.time_unit).min(find_unit(time.wrapping_sub(cell.min_time)));
            }
        }
        for cell in &mut *cells {
            let max_value = cell.duration / TIME_UNITS[usize::from(cell.encoding.time_unit)];
            cell.encoding.time_width = (u32::BITS - max_value.leading_zeros()) as u8;
        }
        cells.iter().all(|cell| cell.encoding.is_valid())
    }

    pub(super) fn is_valid(self) -> bool {
        usize::from(self.time_unit) < TIME_UNITS.len()
            && u32::from(self.time_width.max(self.offset_width)) <= u32::BITS
    }
}

fn write_time(output: &mut BitWriter, cell: &TemplateCell, time: Micros) {
    let distance = (time.wrapping_sub(cell.min_time) as u32).min(cell.duration);
    let value = distance / TIME_UNITS[usize::from(cell.encoding.time_unit)];
    output.write_bits(value.into(), cell.encoding.time_width.into());
}

#[inline]
fn read_time(input: &mut BitReader<'_>, cell: &TemplateCell) -> Micros {
    let value = input.read_bits(cell.encoding.time_width.into());
    let distance = value.saturating_mul(TIME_UNITS[usize::from(cell.encoding.time_unit)]);
    cell.min_time
        .saturating_add(distance.min(cell.duration).into())
}

impl EncodedPage {
    /// `templates` and the entries of each are in ascending order.
    pub fn encode<'a>(
        templates: impl Iterator<Item = (&'a str, &'a [Entry])>,
        cells: &[TemplateCell],
        extents: &[Extent],
    ) -> Result<EncodedPage> {
        let [mut texts, mut counts] = [Vec::new(), Vec::new()];
        let mut details_and_bounds = [BitWriter::default(), BitWriter::default()];
        let (mut previous_text, mut template_count) = ("", 0);
        for (text, entries) in templates {
            let pairs = text.bytes().zip(previous_text.bytes());
            let shared_length = pairs.take_while(|(left, right)| left == right).count();
            write_varint(&mut texts, shared_length as u64);
            write_varint(&mut texts, (text.len() - shared_length) as u64);
            texts.extend_from_slice(&text.as_bytes()[shared_length..]);
            (previous_text, template_count) = (text, template_count + 1);

            let get_newest_key = |&index: &usize| {
                let Entry { cell, newest, .. } = entries[index];
                let extent = &extents[cells[cell as usize].extent as usize];
                (newest.0, extent.generation, newest.1)
            };
            let oldest = (0..entries.len()).min_by_key(|&index| entries[index].first_time);
            let bounds = oldest.zip((0..entries.len()).max_by_key(get_newest_key));
            let bounds = bounds.unwrap_or_default();
            write_varint(&mut counts, entries.len() as u64);
            if entries.len() > 1 {
                write_varint(&mut counts, bounds.0 as u64);
                write_varint(&mut counts, bounds.1 as u64);
            }
            let mut previous_cell = 0;
            for (index, entry) in entries.iter().enumerate() {
                write_varint(&mut counts, (entry.cell - previous_cell).into());
                write_varint(&mut counts, entry.count.into());
                previous_cell = entry.cell;
                let cell = &cells[entry.cell as usize];
                let [first_part, newest_part] =
                    locate_values(index, entry.count, bounds).map(usize::from);
                if entry.count > 1 {
                    write_time(&mut details_and_bounds[first_part], cell, entry.first_time);
                }
                let output = &mut details_and_bounds[newest_part];
                write_time(output, cell, entry.newest.0);
                let distance = entry.newest.1.wrapping_sub(cell.first_offset);
                output.write_bits(distance, cell.encoding.offset_width.into());
            }
        }
        let [details, bounds] = details_and_bounds.map(|mut bits| bits.flush(<[u8]>::to_vec));
        Ok(EncodedPage {
            template_count,
            head: [compress(texts)?, compress(counts)?, bounds],
            details,
        })
    }

    /// Writes the heads of all `pages`, and then their details.
    pub fn write_all(
        pages: &[EncodedPage],
        writer: &mut SectionWriter<impl Write>,
    ) -> Result<Vec<TemplatePage>> {
        let mut written = vec![TemplatePage::default(); pages.len()];
        for (page, written) in pages.iter().zip(&mut written) {
            written.template_count = page.template_count;
            for (payload, section) in page.head.iter().zip(&mut written.head) {
                *section = writer.write_section(payload)?;
            }
        }
        for (page, written) in pages.iter().zip(&mut written) {
            written.details = writer.write_section(&page.details)?;
        }
        Ok(written)
    }
}

impl TemplatePage {
    pub(crate) fn list_sections(&self) -> [(Section, &'static str); 4] {
        let [texts, counts, bounds] = self.head;
        [
            (texts, "pattern texts"),
            (counts, "pattern counts"),
            (bounds, "pattern bounds"),
            (self.details, "pattern details"),
        ]
    }

    /// Visits each template with its entries. `cells` are those of the table.
    pub fn read_templates(
        &self,
        (reader, cells): (&SectionReader, &[TemplateCell]),
        needs_details: bool,
        work: &Work,
        mut visit: impl FnMut(&str, &[Entry]),
    ) -> Result<()> {
        let (mut head, mut details) = (Vec::new(), Vec::new());
        let ranges = reader.read_payloads(&self.head, work, &mut head)?;
        let texts = decompress(&head[ranges[0].clone()])?;
        let counts = decompress(&head[ranges[1].clone()])?;
        let details_range = match needs_details {
            true => reader.read_payloads(&[self.details], work, &mut details)?[0].clone(),
            false => 0..0,
        };
        let (mut texts, mut counts) = (Decoder(&texts), Decoder(&counts));
        let mut details_and_bounds =
            [&details[details_range], &head[ranges[2].clone()]].map(BitReader::new);
        let (mut text, mut entries) = (Vec::new(), Vec::new());
        for _ in 0..self.template_count {
            text.truncate(texts.read_varint()? as usize);
            let length = texts.read_varint()? as usize;
            text.extend_from_slice(texts.read_bytes(length)?);
            let entry_count = counts.read_varint()? as usize;
            let bounds = match entry_count {
                0 | 1 => (0, 0),
                _ => (
                    counts.read_varint()? as usize,
                    counts.read_varint()? as usize,
                ),
            };
            entries.clear();
            let mut cell_index = 0u32;
            for index in 0..entry_count {
                cell_index = cell_index.saturating_add(counts.read_varint()? as u32);
                let count = counts.read_varint()? as u32;
                ensure(
                    (cell_index as usize) < cells.len() && count > 0,
                    "template entry",
                )?;
                let cell = &cells[cell_index as usize];
                let mut entry = Entry {
                    cell: cell_index,
                    count,
                    first_time: Micros::MAX,
                    newest: (Micros::MIN, 0),
                };
                let [has_first, has_newest] = locate_values(index, count, bounds);
                if count > 1 && (has_first || needs_details) {
                    entry.first_time =
                        read_time(&mut details_and_bounds[usize::from(has_first)], cell);
                }
                if has_newest || needs_details {
                    let input = &mut details_and_bounds[usize::from(has_newest)];
                    let time = read_time(input, cell);
                    let distance = input.read_bits(cell.encoding.offset_width.into());
                    entry.newest = (time, cell.first_offset.wrapping_add(distance.into()));
                    entry.first_time = entry.first_time.min(time);
                }
                entries.push(entry);
            }
            let text = str::from_utf8(&text).map_err(|_| IndexError::Corrupt("template text"))?;
            visit(text, &entries);
        }
        Ok(())
    }
}
