//! A template table in memory, and how it is fitted into its share of the log.

use super::cells::{TemplateCell, count_seconds};
use super::page::{CellEncoding, EncodedPage, Entry};
use super::{CLASS_COUNT, TemplateDirectory};
use crate::codec::Result;
use crate::section::{Section, SectionWriter};
use crate::segment::Extent;
use foldhash::HashMap;
use insitu_model::causes::merging::{TemplateEvents, merge_entry, merge_variants};
use smallvec::SmallVec;
use std::io::Write;

const TEMPLATES_PER_PAGE: usize = 4_096;
/// Variants are merged among this many templates that are adjacent in ascending order, which bounds the memory.
const TEMPLATES_PER_MERGE: usize = 16_384;
/// By class: a table takes at most the log's bytes over this, plus an allowance for the texts, which grow more slowly than the log.
const SIZE_DIVISORS: [u64; CLASS_COUNT] = [400, 4_000, 2_000];
/// The allowance is [`project_length`] over the first, and at most the log's bytes over the second.
const ALLOWANCE_DIVISOR: u64 = 64;
const MIN_ALLOWANCE_DIVISOR: u64 = 4;
const PROJECTED_SECONDS: u64 = 900;
const MIN_ALLOWANCE_BYTES: u64 = 16 << 10;
const MAX_ALLOWANCE_BYTES: [u64; CLASS_COUNT] = [1 << 20, 256 << 10, 512 << 10];
/// A segment with less log is read instead, if its table has lost more than one in [`MAX_LOSS_DIVISOR`] events.
const MAX_SCANNED_BYTES: u64 = 512 << 20;
const MAX_LOSS_DIVISOR: u64 = 16;
/// A lossy table drops the templates with at most one event for each such amount of log. A query would evict them.
const LOG_BYTES_PER_DROPPED_EVENT: u64 = 768 << 20;
/// By class: a table in which more templates have one event becomes lossy. Their number grows with the log, so a long query has too
/// many for an exact count anyway. Warnings and errors are few, and stay exact within their size.
const MAX_UNIQUE_COUNTS: [usize; CLASS_COUNT] = [8_192, usize::MAX, usize::MAX];
/// Estimates of the encoded sizes.
const CELL_BYTES: u64 = 24;
const ENTRY_BYTES: u64 = 8;
const TEXT_COMPRESSION_RATIO: u64 = 4;
/// The memory of a template beside its text and its entries.
pub(super) const TEMPLATE_MEMORY_BYTES: usize = 96;

/// Those of one template. Several may have the same cell.
#[derive(Default)]
pub(super) struct Entries(pub SmallVec<[Entry; 1]>);

impl Entries {
    /// Leaves one for each cell, in ascending order.
    fn combine(&mut self) {
        self.0.sort_unstable_by_key(|entry| entry.cell);
        self.0.dedup_by(|next, kept| {
            let is_same_cell = next.cell == kept.cell;
            if is_same_cell {
                kept.merge(next);
            }
            is_same_cell
        });
        self.0.shrink_to_fit();
    }
}

impl TemplateEvents for Entries {
    fn get_count(&self) -> u64 {
        self.0.iter().map(|entry| u64::from(entry.count)).sum()
    }

    /// All events of a table are on the same side.
    fn is_severe(&self) -> bool {
        false
    }

    fn merge(&mut self, other: Entries) {
        self.0.extend_from_slice(&other.0);
    }
}

#[derive(Default)]
pub(super) struct TemplateTable {
    /// Without pages.
    pub directory: TemplateDirectory,
    pub templates: HashMap<String, Entries>,
}

/// A table that is ready to be written, in a small part of its memory.
pub struct EncodedTable {
    directory: TemplateDirectory,
    pages: Vec<EncodedPage>,
}

fn estimate_encoded_bytes(text: &str, entries: &Entries) -> u64 {
    text.len() as u64 / TEXT_COMPRESSION_RATIO + entries.0.len() as u64 * ENTRY_BYTES
}

fn estimate_memory_bytes(text: &str, entries: &Entries) -> u64 {
    (TEMPLATE_MEMORY_BYTES + text.len() + size_of_val(&*entries.0)) as u64
}

fn estimate_cell_bytes(cell: &TemplateCell) -> u64 {
    CELL_BYTES + size_of_val(&*cell.sampled_hashes) as u64
}

/// The length of `extent` after at least [`PROJECTED_SECONDS`]. A short piece of a busy file is merged with the rest, which would
/// lose its table too.
fn project_length(extent: &Extent) -> u64 {
    let seconds = count_seconds(extent);
    extent
        .chunk
        .get_length()
        .saturating_mul(PROJECTED_SECONDS.max(seconds))
        / seconds
}

impl TemplateTable {
    fn take_sorted_templates(&mut self) -> Vec<(String, Entries)> {
        let mut templates = Vec::from_iter(std::mem::take(&mut self.templates));
        templates.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        templates
    }

    fn merge_variants(&mut self) {
        let mut sorted = self.take_sorted_templates().into_iter();
        while sorted.len() > 0 {
            let chunk = sorted.by_ref().take(TEMPLATES_PER_MERGE).collect();
            for (text, entries) in merge_variants(chunk) {
                merge_entry(&mut self.templates, text, entries);
            }
        }
        self.templates.values_mut().for_each(Entries::combine);
    }

    /// Reduces the sum of `estimate_bytes` to `max_bytes`, first by merging variants, and then by dropping the rarest templates.
    /// A lossy table also drops those with at most `negligible_count` events.
    fn reduce(
        &mut self,
        max_bytes: u64,
        negligible_count: u64,
        estimate_bytes: fn(&str, &Entries) -> u64,
    ) {
        self.templates.values_mut().for_each(Entries::combine);
        let sizes = (self.templates.iter()).map(|(text, entries)| estimate_bytes(text, entries));
        self.directory.is_lossy |= sizes.sum::<u64>() > max_bytes;
        if !self.directory.is_lossy {
            return;
        }
        self.merge_variants();
        let templates = self.templates.iter();
        let mut sizes = Vec::from_iter(
            templates.map(|(text, entries)| (entries.get_count(), estimate_bytes(text, entries))),
        );
        sizes.sort_unstable();
        let mut total_bytes = 0;
        let first_excess = sizes.iter().rev().find(|(count, bytes)| {
            total_bytes += bytes;
            total_bytes > max_bytes || *count <= negligible_count
        });
        if let Some(&(max_dropped_count, _)) = first_excess {
            (self.templates).retain(|_, entries| entries.get_count() > max_dropped_count);
            self.directory.count_error =
                (self.directory.count_error).saturating_add(max_dropped_count);
        }
    }

    /// Returns the memory that the templates hold afterwards, which is at most `max_bytes`.
    pub fn limit_memory(&mut self, max_bytes: u64) -> u64 {
        self.reduce(max_bytes, 0, estimate_memory_bytes);
        let templates = self.templates.iter();
        (templates.map(|(text, entries)| estimate_memory_bytes(text, entries))).sum()
    }

    /// `None` if the table of `class` is not worth its space in a segment with `extents`.
    pub fn encode(mut self, class: usize, extents: &[Extent]) -> Result<Option<EncodedTable>> {
        let log_bytes: u64 = extents.iter().map(|it| it.chunk.get_length()).sum();
        let projected_bytes: u64 = extents.iter().map(project_length).sum();
        let allowance = (projected_bytes / ALLOWANCE_DIVISOR)
            .min(log_bytes / MIN_ALLOWANCE_DIVISOR)
            .clamp(MIN_ALLOWANCE_BYTES, MAX_ALLOWANCE_BYTES[class]);
        let cell_bytes = self.directory.cells.iter().map(estimate_cell_bytes).sum();
        let max_bytes = (log_bytes / SIZE_DIVISORS[class] + allowance).checked_sub(cell_bytes);
        let Some(max_bytes) = max_bytes else {
            return Ok(None);
        };
        let unique_templates = self.templates.values().filter(|it| it.get_count() == 1);
        self.directory.is_lossy |= unique_templates.count() > MAX_UNIQUE_COUNTS[class];
        self.reduce(
            max_bytes,
            log_bytes / LOG_BYTES_PER_DROPPED_EVENT,
            estimate_encoded_bytes,
        );
        let cells = self.directory.cells.iter();
        let event_count = cells.fold(0, |sum, cell| cell.event_count.saturating_add(sum));
        let kept_count = self.templates.values().map(Entries::get_count).sum();
        let is_inaccurate = event_count.saturating_sub(kept_count) > event_count / MAX_LOSS_DIVISOR;
        let entries = self.templates.values().flat_map(|entries| &entries.0);
        if !CellEncoding::assign(&mut self.directory.cells, entries)
            || is_inaccurate && log_bytes < MAX_SCANNED_BYTES
            || self.directory.missing_extents.len() == extents.len()
        {
            return Ok(None);
        }
        let templates = self.take_sorted_templates();
        let encode_page = |templates: &[(String, Entries)]| {
            let templates = (templates.iter()).map(|(text, entries)| (&**text, &*entries.0));
            EncodedPage::encode(templates, &self.directory.cells, extents)
        };
        let pages = templates.chunks(TEMPLATES_PER_PAGE).map(encode_page);
        Ok(Some(EncodedTable {
            pages: pages.collect::<Result<_>>()?,
            directory: self.directory,
        }))
    }
}

impl EncodedTable {
    /// Returns the sections of the directories, which are adjacent.
    pub fn write_all(
        mut tables: [Option<EncodedTable>; CLASS_COUNT],
        writer: &mut SectionWriter<impl Write>,
    ) -> Result<[Section; CLASS_COUNT]> {
        for table in tables.iter_mut().flatten() {
            table.directory.pages = EncodedPage::write_all(&table.pages, writer)?;
        }
        let mut sections = [Section::default(); CLASS_COUNT];
        for (table, section) in tables.iter().zip(&mut sections) {
            if let Some(table) = table {
                *section = writer.write_value(&table.directory)?;
            }
        }
        Ok(sections)
    }
}
