//! A block's rows by their IDs, decoded once for the many lookups of its newest traces.

use super::lookup::FingerprintSet;
use super::reader::BlockReader;
use super::rows::{Block, Column, visit_selected_rows};
use crate::codec::{Decoder, Result, ensure};
use crate::dictionary::Attributes;
use crate::events::Locator;
use crate::section::SectionReader;
use crate::shape_table::ShapeHead;
use insitu_formats::Micros;
use insitu_model::store::Work;

#[derive(Clone, Copy, Default)]
struct IdRow {
    start: u32,
    end: u32,
    time: Micros,
    attributes: Attributes,
}

/// An event with a request ID beside its trace ID.
pub struct PairRow {
    pub trace: u64,
    pub request: u64,
    pub time: Micros,
    pub attributes: Attributes,
}

pub struct IdRows {
    /// As [`super::IdColumn::fingerprints`] has them.
    fingerprints: Vec<u64>,
    /// By fingerprint: the start of its events in `rows`, and then the end of the last.
    row_starts: Vec<u32>,
    rows: Vec<IdRow>,
    pub pairs: Vec<PairRow>,
}

/// Visits the pairs in the columns that [`BlockReader::load_id_columns`] has loaded, in file order.
#[inline]
pub fn visit_pairs(reader: &BlockReader, shapes: &[ShapeHead], mut visit: impl FnMut(PairRow)) {
    let rows = &reader.rows;
    let visit_chunk = |first_row: usize, indexes: &[u8]| {
        for row in indexes.iter().map(|&index| first_row + usize::from(index)) {
            visit(PairRow {
                trace: rows.get_fingerprint(row),
                request: rows.requests.get_fingerprint(row),
                time: rows.times[row],
                attributes: shapes[rows.shapes[row] as usize].attributes,
            });
        }
    };
    visit_selected_rows(&rows.requests.indexes, |index| index != 0, visit_chunk);
}

impl IdRows {
    pub fn read(
        (reader, work): (&SectionReader, &Work),
        block: &Block,
        shapes: &[ShapeHead],
    ) -> Result<IdRows> {
        let mut columns = BlockReader::default();
        columns.load_id_columns(reader, work, block, shapes.len())?;
        let mut pairs = Vec::with_capacity(columns.rows.requests.fingerprints.len());
        visit_pairs(&columns, shapes, |pair| pairs.push(pair));
        let columns = columns.rows;
        let mut bytes = Vec::new();
        let ranges =
            reader.read_payloads(&[block.get_section(Column::Starts)], work, &mut bytes)?;
        let mut decoder = Decoder(&bytes[ranges[0].clone()]);
        let mut start = decoder.read_varint()? as u32;
        let mut lengths: Vec<u32> = Vec::new();
        decoder.read_column(columns.shapes.len() - 1, &mut lengths, |length| {
            length as u32
        })?;

        // A counting sort by fingerprint. Each position moves from its fingerprint's start to the next one's.
        let mut row_starts = vec![0u32; columns.traces.fingerprints.len() + 2];
        for &index in &columns.traces.indexes {
            row_starts[index as usize + 2] += 1;
        }
        for index in 1..row_starts.len() {
            row_starts[index] += row_starts[index - 1];
        }
        let mut rows = vec![IdRow::default(); columns.shapes.len()];
        for (row, &index) in columns.traces.indexes.iter().enumerate() {
            let shape = &shapes[columns.shapes[row] as usize];
            let get_end = |length: &u32| start.wrapping_add(length.wrapping_add(shape.min_length));
            let end = lengths.get(row).map_or(block.length, get_end);
            ensure(start < end && end <= block.length, "row length")?;
            let position = &mut row_starts[index as usize + 1];
            rows[*position as usize] = IdRow {
                start: std::mem::replace(&mut start, end),
                end,
                time: columns.times[row],
                attributes: shape.attributes,
            };
            *position += 1;
        }
        row_starts.pop();
        Ok(IdRows {
            fingerprints: columns.traces.fingerprints,
            row_starts,
            rows,
            pairs,
        })
    }

    /// In memory.
    pub fn get_size(&self) -> usize {
        self.fingerprints.capacity() * (size_of::<u64>() + size_of::<u32>())
            + self.rows.len() * size_of::<IdRow>()
            + self.pairs.capacity() * size_of::<PairRow>()
    }

    /// Like [`super::TraceLookup::find_events`].
    pub fn find_events(&self, block: &Block, traces: &FingerprintSet, kinds: u8) -> Vec<Locator> {
        let mut locators = Vec::new();
        for (index, &fingerprint) in self.fingerprints.iter().enumerate().skip(1) {
            if !traces.contains(fingerprint) {
                continue;
            }
            let range = self.row_starts[index] as usize..self.row_starts[index + 1] as usize;
            let has_kind =
                |row: &&IdRow| kinds == u8::MAX || row.attributes.get_id_kinds().has_any(kinds);
            locators.extend(self.rows[range].iter().filter(has_kind).map(|row| Locator {
                excess_length: 0,
                offset: block.start.offset + u64::from(row.start),
                frames: block.get_frames(row.start.into()..row.end.into()),
                time: row.time,
                resolution: row.attributes.resolution,
                columns: block.start.state.get_columns().cloned(),
            }));
        }
        locators.sort_unstable_by_key(|locator| locator.offset);
        locators
    }
}
