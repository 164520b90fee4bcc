//! A block's rows by their IDs, decoded once for the many lookups of its newest traces.

use super::lookup::FingerprintSet;
use super::reader::BlockReader;
use super::rows::{Block, Column, visit_selected_rows};
use crate::codec::{Decoder, Result, ensure};
use crate::dictionary::Attributes;
use crate::directory::get_key;
use crate::events::Locator;
use crate::key_table::KeyTable;
use crate::section::SectionReader;
use crate::shape_table::ShapeHead;
use insitu_formats::Micros;
use insitu_model::store::Work;

#[derive(Clone, Copy, Default)]
struct IdRow {
    fingerprint: u64,
    start: u32,
    end: u32,
    time: Micros,
    attributes: Attributes,
}

/// An event with a request ID beside its trace ID.
#[derive(Clone, Copy, Default)]
pub struct PairRow {
    pub trace: u64,
    pub request: u64,
    pub time: Micros,
    pub attributes: Attributes,
}

pub struct IdRows {
    /// Those with an ID, by its key.
    rows: KeyTable<IdRow>,
    /// By the key of the request.
    pairs: KeyTable<PairRow>,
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

        let mut rows = Vec::with_capacity(columns.shapes.len());
        for (row, &index) in columns.traces.indexes.iter().enumerate() {
            let shape = &shapes[columns.shapes[row] as usize];
            let get_end = |length: &u32| start.wrapping_add(length.wrapping_add(shape.min_length));
            let end = lengths.get(row).map_or(block.length, get_end);
            ensure(start < end && end <= block.length, "row length")?;
            rows.extend((index != 0).then(|| IdRow {
                fingerprint: columns.get_fingerprint(row),
                start,
                end,
                time: columns.times[row],
                attributes: shape.attributes,
            }));
            start = end;
        }
        Ok(IdRows {
            rows: KeyTable::new(&rows, |row| get_key(row.fingerprint)),
            pairs: KeyTable::new(&pairs, |pair| get_key(pair.request)),
        })
    }

    /// In memory.
    pub fn get_size(&self) -> usize {
        self.rows.get_size() + self.pairs.get_size()
    }

    /// The pairs whose request has one of the distinct directory `keys`.
    pub fn list_pairs(&self, keys: impl Iterator<Item = u32>) -> impl Iterator<Item = &PairRow> {
        keys.flat_map(|key| {
            (self.pairs.get_bucket(key).iter()).filter(move |pair| get_key(pair.request) == key)
        })
    }

    /// Like [`super::TraceLookup::find_events`], for those of `traces` that have one of the distinct directory `keys`.
    pub fn find_events(
        &self,
        block: &Block,
        keys: impl Iterator<Item = u32>,
        (traces, kinds): (&FingerprintSet, u8),
    ) -> Vec<Locator> {
        let mut locators = Vec::new();
        for key in keys {
            let is_selected = |row: &&IdRow| {
                get_key(row.fingerprint) == key
                    && (kinds == u8::MAX || row.attributes.get_id_kinds().has_any(kinds))
                    && traces.contains(row.fingerprint)
            };
            let rows = self.rows.get_bucket(key).iter().filter(is_selected);
            locators.extend(rows.map(|row| Locator {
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
