//! Computes a segment's rollup from its rows, in a build and in a merge alike.

use super::format::{Cell, CellService, FieldSketch, Rollup, RollupField, SLOT_LENGTH};
use super::shapes::{RollupShapes, Summand};
use super::slots::SlotBlocks;
use crate::block::{Block, Rows};
use crate::codec::Result;
use crate::decimal::Decimal;
use crate::dictionary::Dictionary;
use crate::section::{SectionWriter, compress, encode_value};
use foldhash::HashMap;
use insitu_formats::{Level, Micros};
use insitu_model::aggregate::Sketch;
use insitu_model::varint::write_varint;
use std::collections::BTreeMap;
use std::io::Write;

/// A segment with more has no rollup. Its times are scattered, or its services are many.
const MAX_OPEN_CELL_COUNT: usize = 512;
const MAX_CELL_COUNT: usize = 1 << 15;
/// With more cells of single blocks, the rollup lacks them all.
const MAX_BLOCK_CELL_COUNT: usize = 1 << 16;
const LOG_BYTES_PER_BLOCK_CELL: u64 = 4 << 10;
/// The sketches take at most this share of the log's bytes, plus [`BASE_BYTES`].
const SKETCH_BYTES_DIVISOR: u64 = 500;
/// The same for the cells, which stay in memory.
const CELL_BYTES_DIVISOR: u64 = 16_000;
/// The cells of a quiet hourly file take about this much, which is less than its extent does in memory.
const CELL_BYTES_PER_EXTENT: u64 = 128;
const BASE_BYTES: u64 = 4 << 10;
/// A field with more loses its sketches at once, which bounds the memory.
const MAX_FIELD_BYTES: usize = 1 << 20;
/// The values of one field and cell that are added to its sketch together.
const BATCH_LENGTH: usize = 512;

/// The values of one field in a cell that may get more rows.
struct OpenSketch {
    /// The first value, and how often it has occurred. Many fields are nearly constant.
    repeated: (Decimal, u64),
    pending: Vec<f64>,
    values: FieldSketch,
    value_count: u64,
}

/// Some rows of a cell.
#[derive(Clone, Copy)]
struct RowSummary {
    count: u64,
    min_time: Micros,
    max_time: Micros,
    has_anonymous_fields: bool,
}

type CellKey = (i64, CellService, Option<Level>);

struct OpenCell {
    first_block: u32,
    first_offset: u64,
    /// Those of the current block, and those of the blocks before it.
    block_rows: RowSummary,
    rows: RowSummary,
    /// By numeric field.
    sketches: Vec<Option<Box<OpenSketch>>>,
}

#[derive(Clone, Default)]
struct EncodedField {
    bytes: Vec<u8>,
    value_count: u64,
    is_dropped: bool,
}

pub struct RollupWriter {
    shapes: RollupShapes,
    /// By slot, service and level.
    open_cells: HashMap<CellKey, OpenCell>,
    cells: Vec<Cell>,
    slots: BTreeMap<i64, SlotBlocks>,
    block_cell_count: usize,
    /// By numeric field.
    fields: Vec<EncodedField>,
    log_bytes: u64,
    extent_count: u64,
    is_abandoned: bool,
}

impl RowSummary {
    const EMPTY: RowSummary = RowSummary {
        count: 0,
        min_time: Micros::MAX,
        max_time: Micros::MIN,
        has_anonymous_fields: false,
    };

    #[inline]
    fn merge(&mut self, other: RowSummary) {
        self.count += other.count;
        self.min_time = self.min_time.min(other.min_time);
        self.max_time = self.max_time.max(other.max_time);
        self.has_anonymous_fields |= other.has_anonymous_fields;
    }

    fn to_cell(self, (_, service, level): CellKey, first_block: u32, first_offset: u64) -> Cell {
        Cell {
            first_block,
            first_offset,
            min_time: self.min_time,
            duration: (self.max_time - self.min_time) as u32,
            service,
            level,
            row_count: self.count,
            has_anonymous_fields: self.has_anonymous_fields,
        }
    }
}

impl OpenSketch {
    /// The number that an aggregate sums for `number`. An address has none.
    #[inline]
    fn convert_number(&mut self, number: Decimal, duration_unit: f64) -> Option<f64> {
        (!number.is_address()).then_some(())?;
        let length = number.to_nanoseconds();
        self.values.kinds.has_durations |= length.is_some();
        self.values.kinds.has_numbers |= length.is_none();
        Some(length.map_or_else(|| number.to_f64(), |length| length / duration_unit))
    }

    /// [`Decimal::NONE`] stands for a value that only the log has.
    #[inline]
    fn add_number(&mut self, number: Decimal, duration_unit: f64) {
        self.value_count += 1;
        if number == self.repeated.0 {
            self.repeated.1 += 1;
        } else if number == Decimal::NONE {
            self.values.is_incomplete = true;
        } else if let Some(value) = self.convert_number(number, duration_unit) {
            self.pending.push(value);
            if self.pending.len() >= BATCH_LENGTH {
                self.flush_pending();
            }
        }
    }

    fn flush_pending(&mut self) {
        if let Some(sketch) = Sketch::from_values(&self.pending) {
            self.values.sketch.merge(&sketch);
        }
        self.pending.clear();
    }

    fn finish(mut self, duration_unit: f64) -> FieldSketch {
        let (number, count) = self.repeated;
        if self.values.is_incomplete || number == Decimal::NONE {
            return FieldSketch {
                is_incomplete: true,
                ..FieldSketch::default()
            };
        }
        self.flush_pending();
        if let Some(value) = self.convert_number(number, duration_unit) {
            self.values.sketch.add(value, count);
        }
        self.values
    }
}

impl RollupWriter {
    pub fn new(dictionary: &Dictionary) -> RollupWriter {
        let shapes = RollupShapes::new(dictionary);
        RollupWriter {
            fields: vec![EncodedField::default(); shapes.duration_units.len()],
            shapes,
            open_cells: HashMap::default(),
            cells: Vec::new(),
            slots: BTreeMap::new(),
            block_cell_count: 0,
            log_bytes: 0,
            extent_count: 0,
            is_abandoned: false,
        }
    }

    /// Call it before the first block of each extent.
    pub fn start_extent(&mut self) {
        self.extent_count += 1;
        self.close_cells(|_| true);
    }

    /// `rows` is the whole of `block`, which has its position in the segment.
    pub fn add_block(&mut self, block_index: u32, block: &Block, rows: &Rows) {
        let slots =
            block.times.min.div_euclid(SLOT_LENGTH)..=block.times.max.div_euclid(SLOT_LENGTH);
        self.close_cells(|slot| !slots.contains(&slot));
        self.log_bytes += u64::from(block.length);
        for (row, (&shape, &time)) in rows.shapes.iter().zip(&rows.times).enumerate() {
            if self.is_abandoned || self.open_cells.len() > MAX_OPEN_CELL_COUNT {
                self.is_abandoned = true;
                return self.open_cells.clear();
            }
            let shape = &self.shapes.shapes[shape as usize];
            let numbers = &rows.numbers[rows.first_numbers[row] as usize..];
            let service = self.shapes.get_service(shape, numbers);
            let key = (time.div_euclid(SLOT_LENGTH), service, shape.level);
            let open = self.open_cells.entry(key).or_insert_with(|| OpenCell {
                first_block: block_index,
                first_offset: block.start.offset,
                block_rows: RowSummary::EMPTY,
                rows: RowSummary::EMPTY,
                sketches: Vec::from_iter(self.fields.iter().map(|_| None)),
            });
            open.block_rows.merge(RowSummary {
                count: 1,
                min_time: time,
                max_time: time,
                has_anonymous_fields: shape.has_anonymous_fields,
            });
            for &(field, summand) in &self.shapes.summands[shape.summands.clone()] {
                let number = match summand {
                    Summand::Column(position) => numbers[position as usize],
                    Summand::Constant(number) => number,
                };
                let create_sketch = || {
                    Box::new(OpenSketch {
                        repeated: (number, 0),
                        pending: Vec::new(),
                        values: FieldSketch::default(),
                        value_count: 0,
                    })
                };
                let sketch = open.sketches[field as usize].get_or_insert_with(create_sketch);
                sketch.add_number(number, self.shapes.duration_units[field as usize]);
            }
        }
        self.finish_block(block_index, block);
    }

    fn finish_block(&mut self, block_index: u32, block: &Block) {
        let mut cells = Vec::new();
        for (&key, open) in self
            .open_cells
            .iter_mut()
            .filter(|it| it.1.block_rows.count > 0)
        {
            let rows = std::mem::replace(&mut open.block_rows, RowSummary::EMPTY);
            open.rows.merge(rows);
            cells.push(rows.to_cell(key, block_index, block.start.offset));
        }
        self.block_cell_count += cells.len();
        if self.block_cell_count > MAX_BLOCK_CELL_COUNT {
            return self.slots.clear();
        }
        cells.sort_unstable_by_key(|cell| (cell.get_slot(), cell.service, cell.level));
        for cells in cells.chunk_by(|cell, next| cell.get_slot() == next.get_slot()) {
            let blocks = self.slots.entry(cells[0].get_slot()).or_default();
            blocks.push((block.clone(), cells.to_vec()));
        }
    }

    /// Encodes the open cells whose slots pass `is_closed`.
    fn close_cells(&mut self, is_closed: impl Fn(i64) -> bool) {
        let closed = self.open_cells.extract_if(|key, _| is_closed(key.0));
        let mut closed = Vec::from_iter(closed);
        closed.sort_unstable_by_key(|(key, _)| *key);
        for (key, open) in closed {
            for (index, sketch) in open.sketches.into_iter().enumerate() {
                let field = &mut self.fields[index];
                let Some(sketch) = sketch.filter(|_| !field.is_dropped) else {
                    continue;
                };
                field.value_count += sketch.value_count;
                write_varint(&mut field.bytes, self.cells.len() as u64);
                (sketch.finish(self.shapes.duration_units[index])).encode(&mut field.bytes);
                if field.bytes.len() > MAX_FIELD_BYTES {
                    (field.bytes, field.is_dropped) = (Vec::new(), true);
                }
            }
            self.cells
                .push(open.rows.to_cell(key, open.first_block, open.first_offset));
        }
        self.is_abandoned |= self.cells.len() > MAX_CELL_COUNT;
    }

    /// Writes the sketches, and returns the encoded [`Rollup`], or nothing if the segment has none.
    pub fn write(mut self, writer: &mut SectionWriter<impl Write>) -> Result<Vec<u8>> {
        self.close_cells(|_| true);
        let max_bytes = self.log_bytes / CELL_BYTES_DIVISOR
            + self.extent_count * CELL_BYTES_PER_EXTENT
            + BASE_BYTES;
        if self.is_abandoned || encode_value(&self.cells)?.len() as u64 > max_bytes {
            return Ok(Vec::new());
        }
        // A field with few values for each byte of its sketches gains least over its column.
        let mut fields = Vec::from_iter(self.fields.into_iter().enumerate());
        fields
            .sort_by_key(|(_, field)| (field.bytes.len() << 10) as u64 / field.value_count.max(1));
        let mut free_bytes = self.log_bytes / SKETCH_BYTES_DIVISOR + BASE_BYTES;
        let mut sections = vec![None; fields.len()];
        for (index, field) in fields.into_iter().filter(|(_, field)| !field.is_dropped) {
            let bytes = compress(field.bytes)?;
            if let Some(rest) = free_bytes.checked_sub(bytes.len() as u64) {
                free_bytes = rest;
                sections[index] = Some(writer.write_section(&bytes)?);
            }
        }
        let create_field = |(name, index): (Box<[u8]>, Option<u32>)| RollupField {
            name,
            sketches: index.and_then(|index| sections[index as usize]),
            duration_unit: index.map_or(0.0, |index| self.shapes.duration_units[index as usize]),
        };
        // Where a block has many slots, its rows are about as cheap to read as its cells.
        let has_slots = !self.slots.is_empty()
            && self.block_cell_count as u64 <= self.log_bytes / LOG_BYTES_PER_BLOCK_CELL;
        let keys = self.shapes.list_keys().filter(|_| has_slots);
        let mut slots = Vec::new();
        for (slot, blocks) in self.slots.iter().filter(|_| keys.is_some()) {
            slots.push((*slot, writer.write_value(blocks)?));
        }
        let rollup = Rollup {
            slots,
            shape_keys: keys.map(|keys| writer.write_value(&keys)).transpose()?,
            services: self.shapes.services,
            cells: self.cells,
            fields: self.shapes.names.into_iter().map(create_field).collect(),
        };
        encode_value(&rollup)
    }
}
