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

use insitu_model::store::Tuple;
use insitu_model::varint::write_varint;
use insitu_query::ids::is_unpaired_request;
use insitu_query::pattern::StepMask;
use insitu_query::time::MILLISECOND;
use insitu_query::{JournalQueue, Micros, RequestTiming, Resolution, TimeBounds};
use multiversion::multiversion;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

pub(crate) const MAX_BATCH_TUPLES: usize = u16::MAX as usize;
pub(crate) const MAX_SLICE_BITS: u8 = 7;
/// A record is read and written as one `u128`, and the padding completes that of the last record.
pub(crate) const WORD_BYTES: usize = size_of::<u128>();
const MAX_HEADER_BYTES: usize = 64;
const RESOLUTION_BITS: u32 = 2;
/// The position of the steps in the attributes.
const STEPS_SHIFT: u32 = RESOLUTION_BITS + 1;
/// The position of the [`TimeBounds`], the [`JournalQueue`] or the [`RequestTiming`] in the attributes. A release without them ignores these bits.
const BOUNDS_SHIFT: u32 = STEPS_SHIFT + StepMask::BITS;
const _: () = assert!(BOUNDS_SHIFT + TimeBounds::BIT_COUNT <= u32::BITS);
const _: () = assert!(BOUNDS_SHIFT + JournalQueue::BIT_COUNT <= u32::BITS);
const _: () = assert!(BOUNDS_SHIFT + RequestTiming::BIT_COUNT <= u32::BITS);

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

/// How a record stores everything but the fingerprint, in under 64 bits. The tuples of a run usually have equal
/// attributes, and the compiler makes a shorter loop for each `match` on that.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FieldLayout {
    min_time: Micros,
    is_in_milliseconds: bool,
    time_bits: u8,
    min_attributes: u32,
    attribute_bits: u8,
}

/// A tuple's *attributes* are, from the highest bit, the bounds of its time if it has no timestamp, its journal queue or its request timing, its steps,
/// whether its ID is unpaired, and its resolution.
#[inline]
fn get_attributes(tuple: &Tuple) -> u32 {
    let is_unpaired = is_unpaired_request(tuple.origin.rank);
    u32::from(tuple.steps) << STEPS_SHIFT
        | u32::from(is_unpaired) << RESOLUTION_BITS
        | match tuple.resolution {
            Resolution::Microsecond => 0,
            Resolution::Millisecond => 1,
            Resolution::Second => 2,
            Resolution::Undated(bounds) => u32::from(bounds.get_bits()) << BOUNDS_SHIFT | 3,
            Resolution::Queued(queue) => u32::from(queue.get_bits()) << BOUNDS_SHIFT,
            Resolution::Request(timing) => {
                u32::from(timing.get_bits()) << BOUNDS_SHIFT
                    | (1 + u32::from(timing.is_whole_second()))
            }
        }
}

#[inline]
pub(crate) fn get_mask(bit_count: u32) -> u64 {
    !u64::MAX.unbounded_shl(bit_count)
}

/// As many low bits as tell apart the fingerprints of one slice, if all partitions have `slice_count`.
#[inline]
pub(crate) fn count_fingerprint_bits(slice_count: u64) -> u32 {
    u64::BITS - slice_count.ilog2()
}

impl FieldLayout {
    /// `None` if the fields of `tuples`, which is not empty, vary too much to fit.
    pub fn fit_tuples(tuples: &[Tuple]) -> Option<FieldLayout> {
        let (mut min_time, mut max_time) = (Micros::MAX, Micros::MIN);
        let (mut min_attributes, mut max_attributes) = (u32::MAX, 0);
        for tuple in tuples {
            let attributes = get_attributes(tuple);
            (min_time, max_time) = (min_time.min(tuple.time), max_time.max(tuple.time));
            (min_attributes, max_attributes) = (
                min_attributes.min(attributes),
                max_attributes.max(attributes),
            );
        }
        let is_in_milliseconds = tuples.iter().all(|tuple| tuple.time % MILLISECOND == 0);
        let count_bits = |range: u64| (u64::BITS - range.leading_zeros()) as u8;
        let mut layout = FieldLayout {
            min_time,
            is_in_milliseconds,
            time_bits: 0,
            min_attributes,
            attribute_bits: 0,
        };
        layout.time_bits = count_bits(max_time.abs_diff(min_time) / layout.get_time_unit());
        layout.attribute_bits = count_bits((max_attributes - min_attributes).into());
        (layout.count_bits() < u64::BITS).then_some(layout)
    }

    #[inline]
    fn get_time_unit(&self) -> u64 {
        if self.is_in_milliseconds {
            MILLISECOND as u64
        } else {
            1
        }
    }

    #[inline]
    pub fn count_bits(&self) -> u32 {
        u32::from(self.time_bits) + u32::from(self.attribute_bits)
    }

    #[inline(always)]
    fn encode_record(&self, tuple: &Tuple) -> u128 {
        let time = tuple.time.wrapping_sub(self.min_time).cast_unsigned();
        // A constant divisor compiles to a multiplication.
        let time = if self.is_in_milliseconds {
            time / MILLISECOND as u64
        } else {
            time
        };
        let fields = match self.attribute_bits {
            0 => time,
            _ => u64::from(get_attributes(tuple) - self.min_attributes) << self.time_bits | time,
        };
        u128::from(tuple.fingerprint) << (self.count_bits() % u64::BITS) | u128::from(fields)
    }

    /// The last value is [`crate::TraceEvent::is_unpaired`].
    #[inline(always)]
    pub fn decode_fields(&self, record: u128) -> (Micros, StepMask, Resolution, bool) {
        let time =
            (record as u64 & get_mask(self.time_bits.into())).wrapping_mul(self.get_time_unit());
        let attributes = match self.attribute_bits {
            0 => self.min_attributes,
            bits => self
                .min_attributes
                .wrapping_add((record as u64 >> self.time_bits & get_mask(bits.into())) as u32),
        };
        let bits = (attributes >> BOUNDS_SHIFT) as u16;
        let resolution = match attributes % (1 << RESOLUTION_BITS) {
            0 => Resolution::from_queue_bits(bits),
            1 => {
                RequestTiming::from_bits(bits).map_or(Resolution::Millisecond, Resolution::Request)
            }
            2 => RequestTiming::from_bits(bits).map_or(Resolution::Second, Resolution::Request),
            _ => Resolution::Undated(TimeBounds::from_bits(bits)),
        };
        (
            self.min_time.wrapping_add_unsigned(time),
            (attributes >> STEPS_SHIFT) as StepMask,
            resolution,
            attributes >> RESOLUTION_BITS & 1 == 1,
        )
    }
}

impl Header {
    /// The number of slices in all partitions.
    pub fn count_all_slices(&self) -> u64 {
        u64::from(self.partition_count) << self.slice_bits
    }

    pub fn count_record_bytes(&self) -> usize {
        (self.fields.count_bits() + count_fingerprint_bits(self.count_all_slices())).div_ceil(8)
            as usize
    }

    /// Includes the padding.
    pub fn count_all_record_bytes(&self) -> usize {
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
    let start = bytes.len();
    bytes.resize(start + header.count_all_record_bytes(), 0);
    write_records(
        header.fields,
        header.count_record_bytes(),
        indexes,
        tuples,
        &mut bytes[start..],
    );
    if !groups.is_empty() {
        append_groups(
            indexes
                .iter()
                .map(|&index| groups[usize::from(index)].as_deref()),
            &mut bytes,
        );
    }
    bytes
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2"))]
fn write_records(
    fields: FieldLayout,
    record_bytes: usize,
    indexes: &[u16],
    tuples: &[Tuple],
    output: &mut [u8],
) {
    let mut rest = output;
    for &index in indexes {
        let record = fields.encode_record(&tuples[usize::from(index)]);
        rest[..WORD_BYTES].copy_from_slice(&record.to_le_bytes());
        rest = &mut rest[record_bytes.min(WORD_BYTES)..];
    }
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
