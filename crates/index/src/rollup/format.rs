//! The parts of a rollup, and their encoding.

use crate::codec::{Decoder, IndexError, Result, ensure, write_signed};
use crate::events::TimeRange;
use crate::section::{Section, SectionReader, decompress};
use insitu_formats::{Level, Micros};
use insitu_model::aggregate::{Sketch, ValueKinds};
use insitu_model::store::Work;
use insitu_model::varint::write_varint;
use insitu_query::time::MINUTE;
use serde::{Deserialize, Serialize};

/// A cell's events lie in one *slot* of this length. Every time zone's offset is a multiple of it.
pub const SLOT_LENGTH: Micros = 15 * MINUTE;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum CellService {
    /// The events name none.
    Absent,
    /// An index into [`Rollup::services`].
    Listed(u32),
    /// Only the log has it.
    Unknown,
}

/// Rows of one extent. Several cells may have the same slot, service and level.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cell {
    /// The first block with one of the rows, and that block's offset in the log.
    pub first_block: u32,
    pub first_offset: u64,
    pub min_time: Micros,
    /// From `min_time` to the newest row.
    pub duration: u32,
    pub service: CellService,
    pub level: Option<Level>,
    pub row_count: u64,
    /// Some row has fields whose names the segment lacks.
    pub has_anonymous_fields: bool,
}

impl Cell {
    pub fn get_slot(&self) -> i64 {
        self.min_time.div_euclid(SLOT_LENGTH)
    }

    /// Has only the rows' times.
    pub fn get_times(&self) -> TimeRange {
        TimeRange {
            min: self.min_time,
            max: self.min_time.saturating_add(self.duration.into()),
            ..TimeRange::default()
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RollupField {
    /// As logged.
    pub name: Box<[u8]>,
    /// `None` if the field has no sketches.
    pub sketches: Option<Section>,
    /// The length in nanoseconds of the unit in which its durations count.
    pub duration_unit: f64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Rollup {
    pub services: Vec<Box<[u8]>>,
    pub cells: Vec<Cell>,
    /// Every name in the segment.
    pub fields: Vec<RollupField>,
    /// Each slot, in ascending order, with its cells by block. Empty without `shape_keys`.
    pub(super) slots: Vec<(i64, Section)>,
    /// `None` if some shape has rows of several services.
    pub(super) shape_keys: Option<Section>,
}

/// The values of one field in one cell.
#[derive(Default)]
pub struct FieldSketch {
    /// Some row has a value that `sketch` lacks, such as a list.
    pub is_incomplete: bool,
    pub kinds: ValueKinds,
    pub sketch: Sketch,
}

impl Rollup {
    /// `block_count` is that of the segment.
    pub fn decode(bytes: &[u8], block_count: usize) -> Result<Rollup> {
        let rollup: Rollup =
            postcard::from_bytes(&decompress(bytes)?).map_err(|_| IndexError::Corrupt("rollup"))?;
        let is_valid = |cell: &Cell| {
            (cell.first_block as usize) < block_count && rollup.has_service(cell.service)
        };
        ensure(rollup.cells.iter().all(is_valid), "rollup")?;
        Ok(rollup)
    }

    pub(crate) fn list_slot_sections(&self) -> impl Iterator<Item = Section> {
        self.slots.iter().map(|slot| slot.1).chain(self.shape_keys)
    }

    pub(super) fn has_service(&self, service: CellService) -> bool {
        !matches!(service, CellService::Listed(index) if index as usize >= self.services.len())
    }

    /// Visits the index of each cell that has a value in `section` of a [`RollupField`].
    pub fn read_sketches(
        &self,
        reader: &SectionReader,
        section: Section,
        work: &Work,
        mut visit: impl FnMut(usize, FieldSketch),
    ) -> Result<()> {
        let bytes = reader.read_decompressed(section, work)?;
        let mut decoder = Decoder(&bytes);
        while !decoder.0.is_empty() {
            let index = decoder.read_varint()? as usize;
            ensure(index < self.cells.len(), "rollup cell")?;
            visit(index, FieldSketch::decode(&mut decoder)?);
        }
        Ok(())
    }
}

impl FieldSketch {
    pub fn merge(&mut self, other: FieldSketch) {
        self.is_incomplete |= other.is_incomplete;
        self.kinds.merge(other.kinds);
        match self.sketch.bins.is_empty() {
            true => self.sketch = other.sketch,
            false => self.sketch.merge(&other.sketch),
        }
    }

    /// ```text
    /// flags | bin count | [min | max | sum | (distance from the previous bin | count)...]
    /// ```
    pub(super) fn encode(&self, output: &mut Vec<u8>) {
        let sketch = &self.sketch;
        let flags = [
            self.is_incomplete,
            self.kinds.has_numbers,
            self.kinds.has_durations,
            sketch.has_fraction,
        ];
        output.push(
            flags
                .iter()
                .rfold(0, |bits, &flag| bits << 1 | u8::from(flag)),
        );
        write_varint(output, sketch.bins.len() as u64);
        if sketch.bins.is_empty() {
            return;
        }
        // The low bytes of most are zero.
        for bound in [sketch.min, sketch.max] {
            write_varint(output, bound.to_bits().swap_bytes());
        }
        write_signed(output, (sketch.scaled_sum >> i64::BITS) as i64);
        write_varint(output, sketch.scaled_sum as u64);
        let mut previous_bin = 0;
        for &(bin, count) in &sketch.bins {
            write_signed(output, i64::from(bin) - previous_bin);
            write_varint(output, count);
            previous_bin = bin.into();
        }
    }

    fn decode(decoder: &mut Decoder<'_>) -> Result<FieldSketch> {
        let bits = decoder.read_bytes(1)?[0];
        let [is_incomplete, has_numbers, has_durations, has_fraction] =
            [0, 1, 2, 3].map(|bit| bits >> bit & 1 == 1);
        let bin_count = decoder.read_varint()? as usize;
        ensure(bin_count <= decoder.0.len(), "bin count")?;
        let mut sketch = Sketch {
            bins: Vec::with_capacity(bin_count),
            has_fraction,
            ..Sketch::default()
        };
        if bin_count > 0 {
            sketch.min = f64::from_bits(decoder.read_varint()?.swap_bytes());
            sketch.max = f64::from_bits(decoder.read_varint()?.swap_bytes());
            sketch.scaled_sum = i128::from(decoder.read_signed()?) << i64::BITS
                | i128::from(decoder.read_varint()?);
        }
        let mut bin = 0i16;
        for _ in 0..bin_count {
            bin = bin.wrapping_add(decoder.read_signed()? as i16);
            sketch.bins.push((bin, decoder.read_varint()?));
        }
        Ok(FieldSketch {
            is_incomplete,
            kinds: ValueKinds {
                has_numbers,
                has_durations,
                has_ambiguous_numbers: false,
            },
            sketch,
        })
    }
}
