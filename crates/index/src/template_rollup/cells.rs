//! The cells of a template table, and the length of their slots.

use super::page::CellEncoding;
use crate::events::TimeRange;
use crate::segment::Extent;
use insitu_formats::{Level, Micros};
use insitu_query::time::SECOND;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

/// A slot is 2 to such a power seconds long and aligned to the epoch, like a bucket of a template's histogram.
pub(super) const SLOT_EXPONENTS: RangeInclusive<u8> = 8..=12;
/// An extent has the shortest slots that hold this much log. A query reads the slots that its window cuts from the log, and
/// the table grows with their number.
const MIN_SLOT_BYTES: u64 = 8 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TemplateCell {
    /// An index into the segment's extents.
    pub extent: u32,
    /// The smallest offset of an event.
    pub first_offset: u64,
    pub min_time: Micros,
    /// From `min_time` to the newest event.
    pub duration: u32,
    /// As the events name it.
    pub service: Option<Box<[u8]>>,
    pub level: Option<Level>,
    /// Includes those of dropped templates.
    pub event_count: u64,
    /// Of its templates before any were merged or dropped. They estimate the number of templates in a set of cells.
    pub sampled_hashes: Vec<u32>,
    pub(super) encoding: CellEncoding,
}

pub(super) fn get_slot(time: Micros, exponent: u8) -> i64 {
    time.div_euclid(SECOND) >> exponent
}

impl TemplateCell {
    /// Has only the events' times.
    pub fn get_times(&self) -> TimeRange {
        TimeRange {
            min: self.min_time,
            max: self.get_max_time(),
            ..TimeRange::default()
        }
    }

    fn get_max_time(&self) -> Micros {
        self.min_time.saturating_add(self.duration.into())
    }

    /// That of the shortest slots of which one has all events.
    pub fn find_exponent(&self) -> u8 {
        let differing_bits = get_slot(self.min_time, 0) ^ get_slot(self.get_max_time(), 0);
        (*SLOT_EXPONENTS.start()).max((i64::BITS - differing_bits.leading_zeros()) as u8)
    }

    pub(super) fn is_valid(&self) -> bool {
        SLOT_EXPONENTS.contains(&self.find_exponent()) && self.encoding.is_valid()
    }

    /// The times are in the cell's slot.
    #[inline]
    pub(super) fn add_times(&mut self, min_time: Micros, max_time: Micros) {
        let max_time = self.get_max_time().max(max_time);
        self.min_time = self.min_time.min(min_time);
        self.duration = (max_time - self.min_time) as u32;
    }

    fn merge(&mut self, other: TemplateCell) {
        self.add_times(other.min_time, other.get_max_time());
        self.first_offset = self.first_offset.min(other.first_offset);
        self.event_count = self.event_count.saturating_add(other.event_count);
        self.sampled_hashes.extend(other.sampled_hashes);
    }
}

/// From the oldest event of `extent` to the newest, and at least 1.
pub(super) fn count_seconds(extent: &Extent) -> u64 {
    let times = extent.chunk.times;
    (times.max.saturating_sub(times.min) / SECOND).max(1) as u64
}

fn choose_exponent(extent: &Extent) -> u8 {
    let seconds = count_seconds(extent);
    let holds_enough = |exponent: &u8| {
        extent.chunk.get_length() >= seconds.saturating_mul(MIN_SLOT_BYTES >> exponent)
    };
    (SLOT_EXPONENTS.clone().find(holds_enough)).unwrap_or(*SLOT_EXPONENTS.end())
}

/// Merges the `cells` of each slot of `extents`, and sorts them. Also returns the new index of each of `cells`.
pub(super) fn combine_cells(
    cells: Vec<TemplateCell>,
    extents: &[Extent],
) -> (Vec<TemplateCell>, Vec<u32>) {
    let mut exponents = Vec::from_iter(extents.iter().map(choose_exponent));
    for cell in &cells {
        let exponent = &mut exponents[cell.extent as usize];
        *exponent = cell.find_exponent().max(*exponent);
    }
    let compare = |left: &TemplateCell, right: &TemplateCell| {
        let [left, right] = [left, right].map(|cell| {
            let slot = get_slot(cell.min_time, exponents[cell.extent as usize]);
            (cell.extent, &cell.service, cell.level, slot)
        });
        left.cmp(&right)
    };
    let mut new_indexes = vec![0; cells.len()];
    let mut cells = Vec::from_iter(cells.into_iter().enumerate());
    cells.sort_unstable_by(|left, right| compare(&left.1, &right.1));
    let mut combined: Vec<TemplateCell> = Vec::new();
    for (index, cell) in cells {
        match combined.last_mut() {
            Some(last) if compare(last, &cell).is_eq() => last.merge(cell),
            _ => combined.push(cell),
        }
        new_indexes[index] = combined.len() as u32 - 1;
    }
    for cell in &mut combined {
        cell.sampled_hashes.sort_unstable();
        cell.sampled_hashes.dedup();
    }
    (combined, new_indexes)
}
