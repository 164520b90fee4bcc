//! A block's entry in the block table, and its decoded rows.

use super::ids::IdColumn;
use crate::decimal::Decimal;
use crate::dictionary::Shape;
use crate::events::{FrameCursor, Locator, TimeRange};
use crate::section::Section;
use crate::shape_table::HasShapeHead;
use insitu_formats::Micros;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// In the order of the file, which keeps the columns of each kind of query adjacent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    /// Its section is empty: see [`Block::number_list`].
    Numbers,
    Starts,
    Shapes,
    Times,
    Traces,
    /// The request IDs that are beside a trace ID. It is empty if the block has none.
    Requests,
}

impl Column {
    pub const ALL: [Column; 6] = [
        Column::Numbers,
        Column::Starts,
        Column::Shapes,
        Column::Times,
        Column::Traces,
        Column::Requests,
    ];
}

/// An entry of a segment's block table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Block {
    pub start: FrameCursor,
    pub length: u32,
    pub times: TimeRange,
    pub row_count: u32,
    /// Some frame has several events, or a header changes the columns, so reading one event takes a parse of the whole block.
    pub has_shared_frames: bool,
    /// Some event may continue an earlier one that is neither in this block nor in the previous one of its extent.
    pub has_distant_host: bool,
    /// Where the first column starts in the segment, and the size of each column's section.
    pub position: u32,
    pub column_sizes: [u32; Column::ALL.len()],
    /// Lists the numeric columns, which lie with those of the neighbouring blocks.
    pub number_list: Section,
    /// The page of [`crate::error_lines`] with those of the block. Empty if there is none.
    pub error_lines: Section,
}

impl Block {
    pub fn get_range(&self) -> Range<u64> {
        self.start.offset..self.start.offset + u64::from(self.length)
    }

    /// The range to parse for the event that takes `range` of the block.
    #[inline]
    pub(super) fn get_frames(&self, range: Range<u64>) -> Range<u64> {
        match self.has_shared_frames {
            true => self.get_range(),
            false => self.start.offset + range.start..self.start.offset + range.end,
        }
    }

    /// See [`Locator::excess_length`]. `range` ends at the next event's start. It has 1 byte if that event is a record of
    /// the same line, and may be only the first piece of a split line if it is long.
    #[inline]
    pub(super) fn get_excess_length(&self, range: Range<u32>) -> u32 {
        /// A writer's usual buffer. CRI-O splits lines at twice this length, and Docker and containerd at four times.
        const MIN_PIECE_LENGTH: usize = 4 << 10;
        match self.has_shared_frames && (2..MIN_PIECE_LENGTH).contains(&range.len()) {
            true => {
                // Later pieces lie in the ranges of the events between them, and so raise the mean.
                let min_length = 2 * (self.length / self.row_count.max(1));
                self.length
                    .saturating_sub(min_length.max(range.len() as u32))
            }
            false => 0,
        }
    }

    /// The sections of all columns but the numeric ones.
    pub fn get_columns_section(&self) -> Section {
        Section {
            start: self.position,
            end: self.get_section(Column::Requests).end,
        }
    }

    pub(crate) fn get_section(&self, column: Column) -> Section {
        let start = self.column_sizes[..column as usize]
            .iter()
            .fold(self.position, |start, &size| start.wrapping_add(size));
        Section {
            start,
            end: start.wrapping_add(self.column_sizes[column as usize]),
        }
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
    /// Each row's first trace ID, or else its request ID.
    pub traces: IdColumn,
    pub requests: IdColumn,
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
        self.requests.clear();
        self.numbers.clear();
        self.first_numbers.clear();
    }

    pub(super) fn has_column(&self, column: Column) -> bool {
        let lengths = [
            self.first_numbers.len(),
            self.starts.len(),
            self.shapes.len(),
            self.times.len(),
            self.traces.indexes.len(),
            self.requests.indexes.len(),
        ];
        lengths[column as usize] > 0
    }

    #[inline]
    pub fn get_fingerprint(&self, row: usize) -> u64 {
        self.traces.get_fingerprint(row)
    }

    #[inline]
    pub fn get_numbers(&self, row: usize, shape: &Shape) -> &[Decimal] {
        &self.numbers[self.first_numbers[row] as usize..][..shape.number_templates.len()]
    }

    #[inline]
    pub fn get_end(&self, row: usize, block: &Block) -> u32 {
        self.ends
            .get(row)
            .or(self.starts.get(row + 1))
            .copied()
            .unwrap_or(block.length)
    }

    /// The range to parse for the event of `row`.
    #[inline]
    pub fn get_frames(&self, row: usize, block: &Block) -> Range<u64> {
        block.get_frames(self.starts[row].into()..self.get_end(row, block).into())
    }

    #[inline]
    pub fn get_locator(&self, row: usize, block: &Block, shapes: &[impl HasShapeHead]) -> Locator {
        Locator {
            offset: block.start.offset + u64::from(self.starts[row]),
            frames: self.get_frames(row, block),
            excess_length: block.get_excess_length(self.starts[row]..self.get_end(row, block)),
            time: self.times[row],
            resolution: shapes[self.shapes[row] as usize]
                .get_head()
                .attributes
                .resolution,
            columns: block.start.state.get_columns().cloned(),
        }
    }

    /// The template of each number of a whole block's rows.
    pub fn list_number_templates(&self, shapes: &[Shape]) -> Vec<u32> {
        let mut templates = Vec::with_capacity(self.numbers.len());
        for &shape in &self.shapes {
            templates.extend_from_slice(&shapes[shape as usize].number_templates);
        }
        templates
    }

    /// Gives the rows that lack one their entry of `first_numbers`, after the numbers so far, and returns the
    /// count of their numbers.
    pub fn extend_first_numbers(&mut self, shapes: &[Shape]) -> usize {
        let mut count = self.numbers.len();
        self.first_numbers.extend(
            self.shapes[self.first_numbers.len()..]
                .iter()
                .map(|&shape| {
                    let first = count;
                    count += shapes[shape as usize].number_templates.len();
                    first as u32
                }),
        );
        count - self.numbers.len()
    }
}

/// Finds the rows whose value in `column` passes `is_selected`, without a branch that depends on a row. `visit_chunk` gets
/// them in ascending chunks, as the chunk's first row and the distances from it.
#[inline]
pub fn visit_selected_rows(
    column: &[u32],
    is_selected: impl Fn(usize) -> bool,
    mut visit_chunk: impl FnMut(usize, &[u8]),
) {
    const CHUNK_ROWS: usize = 1 << u8::BITS;
    let mut indexes = [0u8; CHUNK_ROWS];
    for (first_row, chunk) in (0..).step_by(CHUNK_ROWS).zip(column.chunks(CHUNK_ROWS)) {
        let mut count = 0;
        for (index, &value) in chunk.iter().enumerate() {
            indexes[count % CHUNK_ROWS] = index as u8;
            count += usize::from(is_selected(value as usize));
        }
        visit_chunk(first_row, &indexes[..count]);
    }
}
