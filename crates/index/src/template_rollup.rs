//! The message templates of `insitu patterns` with their counts by *cell*: one extent's events of one service and level in
//! one *slot* of time. A query over hours or days reads them in place of the logs.
//!
//! A segment has one table for each [`LEVEL_CLASSES`], so a query for errors reads no other template, and routine messages
//! take none of their space. A table that exceeds its share of the log becomes *lossy*: its variants are merged, and its
//! rarest templates are dropped.

mod cells;
mod collector;
mod merge;
mod page;
mod table;

pub use cells::TemplateCell;
pub(crate) use collector::TemplateCollector;
pub(crate) use merge::merge_template_tables;
pub use page::{Entry, TemplatePage};
pub(crate) use table::EncodedTable;

use crate::codec::{Result, ensure};
use crate::section::Section;
use crate::segment::Segment;
use insitu_formats::Level;
use insitu_model::store::Work;
use serde::{Deserialize, Serialize};

pub const CLASS_COUNT: usize = 3;
pub const LEVEL_CLASSES: [&[Option<Level>]; CLASS_COUNT] = [
    &[
        None,
        Some(Level::Trace),
        Some(Level::Debug),
        Some(Level::Info),
    ],
    &[Some(Level::Warn)],
    &[Some(Level::Error), Some(Level::Fatal)],
];

/// The description of one table. Its templates are in its pages.
#[derive(Default, Serialize, Deserialize)]
pub struct TemplateDirectory {
    /// By extent.
    pub cells: Vec<TemplateCell>,
    /// In ascending order. The table has nothing of these extents, whatever their events.
    pub missing_extents: Vec<u32>,
    pub is_lossy: bool,
    /// The most events that one template can have lost.
    pub count_error: u64,
    pub pages: Vec<TemplatePage>,
}

impl TemplateDirectory {
    /// `None` if `segment` has no table for the index `class` of [`LEVEL_CLASSES`].
    pub fn read(segment: &Segment, class: usize, work: &Work) -> Result<Option<TemplateDirectory>> {
        let section = segment.header.template_directories[class];
        if section == Section::default() {
            return Ok(None);
        }
        let directory: TemplateDirectory = segment.reader.read_value(section, work)?;
        let is_valid = |cell: &TemplateCell| {
            (cell.extent as usize) < segment.header.extents.len() && cell.is_valid()
        };
        ensure(
            directory.cells.iter().all(is_valid)
                && directory.cells.is_sorted_by_key(|cell| cell.extent),
            "template cell",
        )?;
        Ok(Some(directory))
    }

    pub fn has_extent(&self, extent: usize) -> bool {
        (self.missing_extents.binary_search(&(extent as u32))).is_err()
    }
}
