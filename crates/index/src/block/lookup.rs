//! Finds the events of a few traces in a block. A group of rows without one of them is only summed up.
//! `reader` describes the columns.

use super::reader::are_all_below;
use super::rows::{Block, Column};
use crate::codec::{Decoder, GROUP_LENGTH, Result, ensure};
use crate::events::Locator;
use crate::section::SectionReader;
use crate::shape_table::ShapeHead;
use foldhash::HashSet;
use insitu_model::store::Work;
use multiversion::multiversion;

const MIN_FILTER_WORDS: usize = 1 << 9;
/// A larger filter would leave the processor's second cache.
const MAX_FILTER_WORDS: usize = 1 << 15;
/// The rows that are compared at once, to one bit each.
const MASK_LENGTH: usize = u32::BITS as usize;

pub struct FingerprintSet {
    fingerprints: HashSet<u64>,
    /// A power of two of bits, by the low bits of a fingerprint. It rejects nearly all others faster than the set.
    filter: Box<[u64]>,
}

impl FingerprintSet {
    pub fn new(fingerprints: &[u64]) -> FingerprintSet {
        let word_count = fingerprints.len().next_power_of_two();
        let mut set = FingerprintSet {
            fingerprints: fingerprints.iter().copied().collect(),
            filter: vec![0; word_count.clamp(MIN_FILTER_WORDS, MAX_FILTER_WORDS)].into(),
        };
        for &fingerprint in fingerprints {
            let (index, mask) = set.locate_bit(fingerprint);
            set.filter[index] |= mask;
        }
        set
    }

    #[inline]
    fn locate_bit(&self, fingerprint: u64) -> (usize, u64) {
        let bit_count = u64::from(u64::BITS);
        let index = (fingerprint / bit_count) as usize & (self.filter.len() - 1);
        (index, 1 << (fingerprint % bit_count))
    }

    #[inline]
    pub fn contains(&self, fingerprint: u64) -> bool {
        let (index, mask) = self.locate_bit(fingerprint);
        self.filter[index] & mask != 0 && self.fingerprints.contains(&fingerprint)
    }
}

/// Searches one block at a time, and keeps its buffers between blocks.
#[derive(Default)]
pub struct TraceLookup {
    bytes: Vec<u8>,
}

impl TraceLookup {
    /// The events of `traces` in `block`, in file order, that have any of the ID `kinds`.
    pub fn find_events(
        &mut self,
        (reader, work): (&SectionReader, &Work),
        (block, shapes): (&Block, &[ShapeHead]),
        (traces, kinds): (&FingerprintSet, u8),
    ) -> Result<Vec<Locator>> {
        let columns = [
            Column::Starts,
            Column::Shapes,
            Column::Times,
            Column::Traces,
        ];
        let ranges = reader.read_payloads(
            &columns.map(|column| block.get_section(column)),
            work,
            &mut self.bytes,
        )?;
        let [start_column, shape_column, time_column, trace_column] =
            [0, 1, 2, 3].map(|index| Decoder(&self.bytes[ranges[index].clone()]));
        let rows = find_rows(trace_column, block.row_count as usize, traces)?;
        locate_rows(
            [start_column, shape_column, time_column],
            (block, shapes),
            &rows,
            kinds,
        )
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn find_rows(
    mut column: Decoder<'_>,
    row_count: usize,
    traces: &FingerprintSet,
) -> Result<Vec<usize>> {
    let fingerprint_count = column.read_varint()? as usize;
    let (fingerprints, _) = column
        .read_bytes(fingerprint_count.saturating_mul(8))?
        .as_chunks();
    let mut expected_indexes = Vec::new();
    for (index, &fingerprint) in fingerprints.iter().enumerate() {
        if traces.contains(u64::from_le_bytes(fingerprint)) {
            expected_indexes.push(index as u32 + 1);
        }
    }
    let (mut rows, mut codes) = (Vec::new(), [0; GROUP_LENGTH]);
    // The number of traces that have had a row, and of the expected ones among them.
    let (mut seen_count, mut seen_expected_count) = (0u32, 0);
    for group_row in (0..row_count).step_by(GROUP_LENGTH) {
        column.read_narrow_group(GROUP_LENGTH.min(row_count - group_row), &mut codes)?;
        for (first_row, codes) in (group_row..).step_by(MASK_LENGTH).zip(codes.as_chunks().0) {
            let first_rows = mask_codes(codes, 1) & !mask_codes(codes, 2);
            let next_seen_count = seen_count + first_rows.count_ones();
            while expected_indexes
                .get(seen_expected_count)
                .is_some_and(|&index| index <= next_seen_count)
            {
                seen_expected_count += 1;
            }
            let candidates = &expected_indexes[..seen_expected_count];
            // A smaller code stands for a later trace than the last candidate.
            let min_code = candidates
                .last()
                .map(|&index| (seen_count + 2).saturating_sub(index).max(1));
            let mut mask = min_code.map_or(0, |min_code| mask_codes(codes, min_code));
            while mask != 0 {
                let bit = mask.trailing_zeros();
                let row_seen_count = seen_count + (first_rows & ((1 << bit) - 1)).count_ones();
                if candidates
                    .binary_search(&(row_seen_count + 2).wrapping_sub(codes[bit as usize]))
                    .is_ok()
                {
                    rows.push(first_row + bit as usize);
                }
                mask &= mask - 1;
            }
            seen_count = next_seen_count;
        }
    }
    Ok(rows)
}

/// A bit for each of `codes` that is at least `min_code`.
#[inline(always)]
fn mask_codes(codes: &[u32; MASK_LENGTH], min_code: u32) -> u32 {
    let mut mask = 0;
    for (bit, &code) in codes.iter().enumerate() {
        mask |= u32::from(code >= min_code) << bit;
    }
    mask
}

/// `rows` ascend. Leaves out those without any of the ID `kinds`.
#[multiversion(targets("x86_64+avx2"))]
fn locate_rows(
    [mut start_column, mut shape_column, mut time_column]: [Decoder<'_>; 3],
    (block, shapes): (&Block, &[ShapeHead]),
    mut rows: &[usize],
    kinds: u8,
) -> Result<Vec<Locator>> {
    let (mut group_time, time_unit) = (time_column.read_signed()?, time_column.read_signed()?);
    let (mut group_start, mut group_row) = (start_column.read_varint()? as u32, 0);
    let (mut shape_ids, mut lengths) = ([0; GROUP_LENGTH], [0; GROUP_LENGTH]);
    let mut locators = Vec::with_capacity(rows.len());
    while !rows.is_empty() {
        // The block's last row has no length and no difference.
        let remaining_count = block.row_count as usize - group_row;
        let length_count = GROUP_LENGTH.min(remaining_count - 1);
        shape_column.read_narrow_group(GROUP_LENGTH.min(remaining_count), &mut shape_ids)?;
        start_column.read_narrow_group(length_count, &mut lengths)?;
        ensure(are_all_below(&shape_ids, shapes.len()), "shape ID")?;
        for (length, &shape) in lengths.iter_mut().zip(&shape_ids) {
            *length = length.wrapping_add(shapes[shape as usize].min_length);
        }
        while let Some(index) = rows
            .first()
            .map(|row| row - group_row)
            .filter(|&index| index < GROUP_LENGTH)
        {
            rows = &rows[1..];
            let attributes = shapes[shape_ids[index] as usize].attributes;
            if kinds != u8::MAX && !attributes.get_id_kinds().has_any(kinds) {
                continue;
            }
            let start = group_start.wrapping_add(sum_values(&lengths[..index]));
            let end = if index < length_count {
                start.wrapping_add(lengths[index])
            } else {
                block.length
            };
            ensure(start < end && end <= block.length, "row length")?;
            let difference = Decoder(time_column.0).sum_group(length_count, index)?;
            let time = group_time.wrapping_add(difference.wrapping_mul(time_unit));
            locators.push(Locator {
                excess_length: 0,
                columns: block.start.state.get_columns().cloned(),
                offset: block.start.offset + u64::from(start),
                frames: block.get_frames(start.into()..end.into()),
                time,
                resolution: attributes.resolution,
            });
        }
        let difference = time_column.sum_group(length_count, length_count)?;
        group_time = group_time.wrapping_add(difference.wrapping_mul(time_unit));
        (group_start, group_row) = (
            group_start.wrapping_add(sum_values(&lengths)),
            group_row + GROUP_LENGTH,
        );
    }
    Ok(locators)
}

#[inline(always)]
fn sum_values(values: &[u32]) -> u32 {
    values.iter().copied().fold(0, u32::wrapping_add)
}
