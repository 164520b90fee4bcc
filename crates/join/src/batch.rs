//! The wire format of tuples: records of one width, about 9 to 12 bytes each.
//!
//! ```text
//! batch  = header  slice_start*  record*  padding  (group_offset*  group*)?
//! record = time - min_time | attributes - min_attributes | the fingerprint's low bits   (from bit 0 upward)
//! group  = [length + 1, or 0 for no value]  value
//! ```
//!
//! A batch holds the tuples of one run that belong to one hash partition. They are sorted by *slice*, a hash
//! range within the partition, so that the owner can decode a few slices at a time into memory that stays in the
//! CPU's cache. The partition and the slice imply the fingerprint's high bits. The tuples of a slice keep their
//! file order, so a record's index gives its position among the events of its trace.
//!
//! The header is a [`Header`] in postcard's encoding. Each slice but the first has the index of its first record
//! in 2 bytes, and a group offset has 4. Integers in brackets are LEB128, and the others are little-endian.

use crate::clocks::TraceEvent;
use crate::{DecodeError, scale_hash};
use insitu_query::pattern::StepMask;
use insitu_query::store::Tuple;
use insitu_query::time::MILLISECOND;
use insitu_query::varint::{read_varint, write_varint};
use insitu_query::{Micros, Resolution};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;

pub(crate) const MAX_BATCH_TUPLES: usize = u16::MAX as usize;
pub(crate) const MAX_SLICE_BITS: u8 = 6;
/// A record is read and written as one `u128`, and the padding completes that of the last record.
const WORD_BYTES: usize = size_of::<u128>();
const MAX_HEADER_BYTES: usize = 64;
const RESOLUTION_BITS: u32 = 2;
/// By discriminant. No encoder writes the last.
const RESOLUTIONS: [Resolution; 1 << RESOLUTION_BITS] =
    [Resolution::Microsecond, Resolution::Millisecond, Resolution::Second, Resolution::Second];
const MALFORMED: DecodeError = DecodeError("tuple batch");

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Header {
    pub stream: u32,
    pub position: u64,
    pub partition: u32,
    pub partition_count: u32,
    /// The partition has `1 << slice_bits` slices.
    pub slice_bits: u8,
    pub tuple_count: u16,
    pub fields: FieldLayout,
}

/// How a record stores everything but the fingerprint, in under 64 bits.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FieldLayout {
    min_time: Micros,
    is_in_milliseconds: bool,
    time_bits: u8,
    min_attributes: u32,
    attribute_bits: u8,
}

#[inline]
fn get_attributes(tuple: &Tuple) -> u32 {
    u32::from(tuple.steps) << RESOLUTION_BITS | tuple.resolution as u32
}

#[inline]
fn get_mask(bit_count: u32) -> u64 {
    !u64::MAX.unbounded_shl(bit_count)
}

impl FieldLayout {
    /// `None` if the fields of `tuples`, which is not empty, vary too much to fit.
    pub fn fit_tuples(tuples: &[Tuple]) -> Option<FieldLayout> {
        let (mut min_time, mut max_time) = (Micros::MAX, Micros::MIN);
        let (mut min_attributes, mut max_attributes) = (u32::MAX, 0);
        let mut is_in_milliseconds = true;
        for tuple in tuples {
            let attributes = get_attributes(tuple);
            (min_time, max_time) = (min_time.min(tuple.time), max_time.max(tuple.time));
            (min_attributes, max_attributes) =
                (min_attributes.min(attributes), max_attributes.max(attributes));
            is_in_milliseconds = is_in_milliseconds && tuple.time % MILLISECOND == 0;
        }
        let count_bits = |range: u64| (u64::BITS - range.leading_zeros()) as u8;
        let mut layout =
            FieldLayout { min_time, is_in_milliseconds, time_bits: 0, min_attributes, attribute_bits: 0 };
        layout.time_bits = count_bits(max_time.abs_diff(min_time) / layout.get_time_unit());
        layout.attribute_bits = count_bits((max_attributes - min_attributes).into());
        (layout.count_bits() < u64::BITS).then_some(layout)
    }

    #[inline]
    fn get_time_unit(&self) -> u64 {
        if self.is_in_milliseconds { MILLISECOND as u64 } else { 1 }
    }

    #[inline]
    fn count_bits(&self) -> u32 {
        u32::from(self.time_bits) + u32::from(self.attribute_bits)
    }

    #[inline]
    fn encode_record(&self, tuple: &Tuple) -> u128 {
        let time = tuple.time.wrapping_sub(self.min_time).cast_unsigned();
        // A constant divisor compiles to a multiplication.
        let time = if self.is_in_milliseconds { time / MILLISECOND as u64 } else { time };
        let fields = u64::from(get_attributes(tuple) - self.min_attributes) << self.time_bits | time;
        u128::from(tuple.fingerprint) << (self.count_bits() % u64::BITS) | u128::from(fields)
    }

    #[inline]
    fn decode_fields(&self, record: u64) -> (Micros, StepMask, Resolution) {
        let time = (record & get_mask(self.time_bits.into())).wrapping_mul(self.get_time_unit());
        let attributes = (record >> self.time_bits & get_mask(self.attribute_bits.into())) as u32;
        let attributes = attributes.wrapping_add(self.min_attributes);
        let resolution = RESOLUTIONS[attributes as usize % RESOLUTIONS.len()];
        (self.min_time.wrapping_add_unsigned(time), (attributes >> RESOLUTION_BITS) as StepMask, resolution)
    }
}

impl Header {
    /// The number of slices in all partitions.
    fn count_all_slices(&self) -> u64 {
        u64::from(self.partition_count) << self.slice_bits
    }

    /// As many low bits as tell apart the fingerprints of one slice.
    fn count_fingerprint_bits(&self) -> u32 {
        u64::BITS - self.count_all_slices().ilog2()
    }

    fn count_record_bytes(&self) -> usize {
        (self.fields.count_bits() + self.count_fingerprint_bits()).div_ceil(8) as usize
    }

    /// Includes the padding.
    fn count_all_record_bytes(&self) -> usize {
        (usize::from(self.tuple_count) - 1) * self.count_record_bytes() + WORD_BYTES
    }
}

/// Encodes the `tuples` at `indexes`, which are sorted by slice. `groups` is empty or has one entry per tuple.
pub(crate) fn encode_batch(
    header: &Header,
    slice_starts: impl ExactSizeIterator<Item = u16>,
    indexes: &[u16],
    tuples: &[Tuple],
    groups: &[Option<Arc<[u8]>>],
) -> Vec<u8> {
    let capacity = MAX_HEADER_BYTES + 2 * slice_starts.len() + header.count_all_record_bytes();
    let mut bytes = Vec::with_capacity(capacity);
    postcard::to_extend(header, &mut bytes).expect("a vector can grow");
    bytes.extend(slice_starts.flat_map(u16::to_le_bytes));
    let (start, record_bytes, fields) = (bytes.len(), header.count_record_bytes(), header.fields);
    bytes.resize(start + header.count_all_record_bytes(), 0);
    let mut rest = &mut bytes[start..];
    for &index in indexes {
        let record = fields.encode_record(&tuples[usize::from(index)]);
        rest[..WORD_BYTES].copy_from_slice(&record.to_le_bytes());
        rest = &mut rest[record_bytes..];
    }
    if !groups.is_empty() {
        append_groups(indexes.iter().map(|&index| groups[usize::from(index)].as_deref()), &mut bytes);
    }
    bytes
}

fn append_groups<'a>(groups: impl Iterator<Item = Option<&'a [u8]>>, bytes: &mut Vec<u8>) {
    let (mut offsets, mut values) = (foldhash::HashMap::default(), Vec::new());
    for group in groups {
        let offset = offsets.entry(group).or_insert_with(|| {
            let offset = values.len() as u32;
            write_varint(&mut values, group.map_or(0, |value| value.len() as u64 + 1));
            values.extend_from_slice(group.unwrap_or_default());
            offset
        });
        bytes.extend(offset.to_le_bytes());
    }
    bytes.extend(values);
}

/// One of the `1 << bits` equal parts of a partition.
#[derive(Clone, Copy)]
pub(crate) struct HashRange {
    pub index: usize,
    pub bits: u8,
}

/// The tuples of a hash range, by column.
#[derive(Default)]
pub(crate) struct DecodedTuples<'a> {
    pub fingerprints: Vec<u64>,
    pub events: Vec<TraceEvent>,
    /// The tuples past its end have no group.
    pub groups: Vec<Option<&'a [u8]>>,
}

impl DecodedTuples<'_> {
    pub fn truncate(&mut self, length: usize) {
        self.fingerprints.truncate(length);
        self.events.truncate(length);
        self.groups.truncate(length);
    }

    /// Removes those tuples from index `start` on whose fingerprint `is_included` rejects.
    fn retain_from(&mut self, start: usize, is_included: impl Fn(u64) -> bool) {
        let mut length = start;
        for index in start..self.fingerprints.len() {
            let fingerprint = self.fingerprints[index];
            (self.fingerprints[length], self.events[length]) = (fingerprint, self.events[index]);
            if let Some(&group) = self.groups.get(index) {
                self.groups[length] = group;
            }
            length += usize::from(is_included(fingerprint));
        }
        self.truncate(length);
    }
}

/// A batch whose header and length are valid.
pub(crate) struct BatchReader<'a> {
    pub header: Header,
    node: u32,
    /// The number of fingerprints in a slice, rounded down.
    slice_width: u64,
    record_bytes: usize,
    slice_starts: &'a [[u8; 2]],
    records: &'a [u8],
    groups: &'a [u8],
}

impl<'a> BatchReader<'a> {
    pub fn parse(node: u32, bytes: &'a [u8]) -> Result<BatchReader<'a>, DecodeError> {
        let (header, mut rest) = postcard::take_from_bytes::<Header>(bytes).map_err(|_| MALFORMED)?;
        if header.partition >= header.partition_count
            || header.slice_bits > MAX_SLICE_BITS
            || header.tuple_count == 0
            || header.fields.count_bits() >= u64::BITS
        {
            return Err(MALFORMED);
        }
        let slice_starts = rest.split_off(..(2 << header.slice_bits) - 2).ok_or(MALFORMED)?.as_chunks().0;
        let records = rest.split_off(..header.count_all_record_bytes()).ok_or(MALFORMED)?;
        let slice_width = ((1 << u64::BITS) / u128::from(header.count_all_slices())) as u64;
        let record_bytes = header.count_record_bytes();
        Ok(BatchReader { header, node, slice_width, record_bytes, slice_starts, records, groups: rest })
    }

    /// Loads the records of `range` into the CPU's cache. Done for many batches in a row, the cache misses
    /// overlap, which those of [`Self::decode_range`] do not.
    #[inline]
    pub fn prefetch_range(&self, range: HashRange) {
        const CACHE_LINE_BYTES: usize = 64;
        let slices = self.find_slices(range);
        let [start, end] =
            [slices.start, slices.end].map(|slice| self.get_slice_start(slice) * self.record_bytes);
        let (mut position, mut checksum) = (start, 0);
        while position < end + CACHE_LINE_BYTES {
            checksum ^= self.records.get(position.min(end)).unwrap_or(&0);
            position += CACHE_LINE_BYTES;
        }
        std::hint::black_box(checksum);
    }

    /// Appends the tuples of `range`.
    pub fn decode_range(&self, range: HashRange, tuples: &mut DecodedTuples<'a>) -> Result<(), DecodeError> {
        let start = tuples.events.len();
        self.find_slices(range).try_for_each(|slice| self.decode_slice(slice, tuples))?;
        if range.bits > self.header.slice_bits {
            let expected = (self.header.partition as usize) << range.bits | range.index;
            let range_count = (self.header.partition_count as usize) << range.bits;
            tuples.retain_from(start, |fingerprint| scale_hash(fingerprint, range_count) == expected);
        }
        Ok(())
    }

    /// The slices that overlap `range`.
    #[inline]
    fn find_slices(&self, range: HashRange) -> Range<usize> {
        let first = range.index << self.header.slice_bits >> range.bits;
        first..first + (1 << self.header.slice_bits.saturating_sub(range.bits))
    }

    #[inline]
    fn get_slice_start(&self, slice: usize) -> usize {
        let Some(index) = slice.checked_sub(1) else { return 0 };
        self.slice_starts
            .get(index)
            .map_or(self.header.tuple_count, |&start| u16::from_le_bytes(start))
            .into()
    }

    fn decode_slice(&self, slice: usize, tuples: &mut DecodedTuples<'a>) -> Result<(), DecodeError> {
        let (Header { stream, position, fields, .. }, node) = (self.header, self.node);
        let indexes = self.get_slice_start(slice)..self.get_slice_start(slice + 1);
        if indexes.start > indexes.end || indexes.end > self.header.tuple_count.into() {
            return Err(MALFORMED);
        }
        if !self.groups.is_empty() {
            tuples.groups.resize(tuples.events.len(), None);
            for index in indexes.clone() {
                tuples.groups.push(self.read_group(index).ok_or(MALFORMED)?);
            }
        }
        let (records, record_bytes) = (self.records, self.record_bytes);
        let read_record = move |index: usize| {
            u128::from_le_bytes(*records[index * record_bytes..].first_chunk().expect("records are padded"))
        };
        let slice_number = u64::from(self.header.partition) << self.header.slice_bits | slice as u64;
        let min_fingerprint = slice_number * self.slice_width;
        let mask = get_mask(self.header.count_fingerprint_bits());
        tuples.fingerprints.extend(indexes.clone().map(move |index| {
            let low_bits = (read_record(index) >> (fields.count_bits() % u64::BITS)) as u64;
            min_fingerprint.wrapping_add(low_bits.wrapping_sub(min_fingerprint) & mask)
        }));
        tuples.events.extend(indexes.map(move |index| {
            let (time, steps, resolution) = fields.decode_fields(read_record(index) as u64);
            TraceEvent {
                time,
                node,
                stream,
                position: position.wrapping_add(index as u64),
                steps,
                resolution,
            }
        }));
        Ok(())
    }

    /// The outer `None` stands for a malformed batch.
    fn read_group(&self, index: usize) -> Option<Option<&'a [u8]>> {
        let (offsets, values) = self.groups.split_at_checked(4 * usize::from(self.header.tuple_count))?;
        let mut value = values.get(u32::from_le_bytes(offsets.as_chunks().0[index]) as usize..)?;
        match read_varint(&mut value)?.checked_sub(1) {
            None => Some(None),
            Some(length) => value.get(..length as usize).map(Some),
        }
    }
}
