//! Decodes one hash range of many batches. [`crate::batch`] describes their format.

use crate::batch::{ATTRIBUTE_BITS, Header, MAX_SLICE_BITS, WORD_BYTES, get_mask, get_resolution, get_steps};
use crate::clocks::TraceEvent;
use crate::{DecodeError, scale_hash};
use insitu_query::Micros;
use insitu_query::pattern::StepMask;
use insitu_query::varint::read_varint;
use multiversion::multiversion;
use std::ops::Range;

const CACHE_LINE_BYTES: usize = 64;
const MALFORMED: DecodeError = DecodeError("tuple batch");

/// One of the `1 << bits` equal parts of a partition.
#[derive(Clone, Copy)]
pub(crate) struct HashRange {
    pub index: usize,
    pub bits: u8,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct DecodedTuple {
    pub fingerprint: u64,
    pub time: Micros,
    /// From bit 0 upward: the attributes, the index of its record, and that of its batch.
    source: u64,
}

impl DecodedTuple {
    #[inline(always)]
    pub fn get_steps(&self) -> StepMask {
        get_steps(self.source as u32)
    }

    #[inline(always)]
    fn get_record(&self) -> u16 {
        (self.source >> ATTRIBUTE_BITS) as u16
    }

    #[inline(always)]
    fn get_batch(&self) -> usize {
        (self.source >> (ATTRIBUTE_BITS + u16::BITS)) as usize
    }
}

/// A batch whose header, slices and groups are valid.
struct Batch<'a> {
    node: u32,
    header: Header,
    /// The number of fingerprints in a slice, rounded down.
    slice_width: u64,
    record_bytes: usize,
    slice_starts: &'a [[u8; 2]],
    records: &'a [u8],
    groups: &'a [u8],
}

impl<'a> Batch<'a> {
    fn parse(node: u32, bytes: &'a [u8]) -> Option<Batch<'a>> {
        let (header, mut rest) = postcard::take_from_bytes::<Header>(bytes).ok()?;
        if header.partition >= header.partition_count
            || header.slice_bits > MAX_SLICE_BITS
            || header.tuple_count == 0
            || !header.fields.is_valid()
        {
            return None;
        }
        let batch = Batch {
            node,
            header,
            slice_width: ((1 << u64::BITS) / u128::from(header.count_all_slices())) as u64,
            record_bytes: header.count_record_bytes(),
            slice_starts: rest.split_off(..(2 << header.slice_bits) - 2)?.as_chunks().0,
            records: rest.split_off(..header.count_all_record_bytes())?,
            groups: rest,
        };
        let mut records = 0..usize::from(header.tuple_count);
        let is_valid = (0..=1 << header.slice_bits).is_sorted_by_key(|slice| batch.get_slice_start(slice))
            && (rest.is_empty() || records.all(|record| batch.read_group(record).is_some()));
        is_valid.then_some(batch)
    }

    /// The slices that overlap `range`.
    #[inline(always)]
    fn find_slices(&self, range: HashRange) -> Range<usize> {
        let first = range.index << self.header.slice_bits >> range.bits;
        first..first + (1 << self.header.slice_bits.saturating_sub(range.bits))
    }

    #[inline(always)]
    fn get_slice_start(&self, slice: usize) -> usize {
        let Some(index) = slice.checked_sub(1) else { return 0 };
        self.slice_starts
            .get(index)
            .map_or(self.header.tuple_count, |&start| u16::from_le_bytes(start))
            .into()
    }

    #[inline(always)]
    fn find_records(&self, slices: Range<usize>) -> Range<usize> {
        self.get_slice_start(slices.start)..self.get_slice_start(slices.end)
    }

    /// Loads `records` into the CPU's cache. Done for many batches in a row, the cache misses overlap, which
    /// those of the decoder do not.
    fn prefetch_records(&self, records: Range<usize>) {
        let bytes = &self.records[records.start * self.record_bytes..records.end * self.record_bytes];
        std::hint::black_box(
            bytes.iter().step_by(CACHE_LINE_BYTES).chain(bytes.last()).fold(0, |sum, byte| sum ^ byte),
        );
    }

    /// The outer `None` stands for a malformed batch, or one without groups.
    fn read_group(&self, record: usize) -> Option<Option<&'a [u8]>> {
        let (offsets, values) = self.groups.split_at_checked(4 * usize::from(self.header.tuple_count))?;
        let mut value = values.get(u32::from_le_bytes(offsets.as_chunks().0[record]) as usize..)?;
        match read_varint(&mut value)?.checked_sub(1) {
            None => Some(None),
            Some(length) => value.get(..length as usize).map(Some),
        }
    }
}

/// The batches of one partition.
pub(crate) struct BatchReader<'a> {
    batches: Vec<Batch<'a>>,
}

impl<'a> BatchReader<'a> {
    /// Each batch comes with the index of its node.
    pub fn parse(batches: &[(u32, &'a [u8])]) -> Result<BatchReader<'a>, DecodeError> {
        let batches = batches.iter().map(|&(node, bytes)| Batch::parse(node, bytes).ok_or(MALFORMED));
        Ok(BatchReader { batches: batches.collect::<Result<_, _>>()? })
    }

    pub fn count_batches(&self) -> usize {
        self.batches.len()
    }

    /// The tuples that `1 << range_bits` ranges decode in all. A slice is decoded for each range that it overlaps.
    pub fn count_decoded_tuples(&self, range_bits: u8) -> usize {
        let headers = self.batches.iter().map(|batch| &batch.header);
        headers
            .map(|header| usize::from(header.tuple_count) << range_bits.saturating_sub(header.slice_bits))
            .sum()
    }

    /// Returns the tuples of `range`, in `buffer`.
    pub fn decode_range<'b>(
        &self,
        range: HashRange,
        buffer: &'b mut Vec<DecodedTuple>,
    ) -> &'b [DecodedTuple] {
        let records: Vec<_> =
            self.batches.iter().map(|batch| batch.find_records(batch.find_slices(range))).collect();
        self.batches
            .iter()
            .zip(&records)
            .for_each(|(batch, records)| batch.prefetch_records(records.clone()));
        let mut length = 0;
        for ((batch_index, batch), records) in (0..).zip(&self.batches).zip(records) {
            if buffer.len() < length + records.len() {
                buffer.resize(length + records.len(), DecodedTuple::default());
            }
            let tuples = &mut buffer[length..length + records.len()];
            decode_slices(batch, batch_index, batch.find_slices(range), tuples);
            length += match range.bits > batch.header.slice_bits {
                true => retain_range(tuples, &batch.header, range),
                false => tuples.len(),
            };
        }
        &buffer[..length]
    }

    #[inline(always)]
    pub fn get_event(&self, tuple: &DecodedTuple) -> TraceEvent {
        let Batch { node, header, .. } = &self.batches[tuple.get_batch()];
        TraceEvent {
            time: tuple.time,
            node: *node,
            stream: header.stream,
            position: header.position.wrapping_add(tuple.get_record().into()),
            steps: tuple.get_steps(),
            resolution: get_resolution(tuple.source as u32),
        }
    }

    pub fn get_group(&self, tuple: &DecodedTuple) -> Option<&'a [u8]> {
        self.batches[tuple.get_batch()].read_group(tuple.get_record().into()).flatten()
    }
}

/// `tuples` has one entry for each record of `slices`.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2"))]
fn decode_slices(batch: &Batch<'_>, batch_index: u64, slices: Range<usize>, mut tuples: &mut [DecodedTuple]) {
    let (header, record_bytes) = (batch.header, batch.record_bytes);
    let (field_bits, mask) =
        (header.fields.count_bits() % u64::BITS, get_mask(header.count_fingerprint_bits()));
    for slice in slices {
        let min_fingerprint =
            (u64::from(header.partition) << header.slice_bits | slice as u64) * batch.slice_width;
        let records = batch.find_records(slice..slice + 1);
        let mut source = (batch_index << u16::BITS | records.start as u64) << ATTRIBUTE_BITS;
        let mut start = records.start * record_bytes;
        for tuple in tuples.split_off_mut(..records.len()).unwrap_or_default() {
            let mut word = [0; WORD_BYTES];
            word.copy_from_slice(&batch.records[start..start + WORD_BYTES]);
            let word = u128::from_le_bytes(word);
            let distance = ((word >> field_bits) as u64).wrapping_sub(min_fingerprint) & mask;
            let (time, attributes) = header.fields.decode_fields(word);
            let fingerprint = min_fingerprint.wrapping_add(distance);
            *tuple = DecodedTuple { fingerprint, time, source: source | u64::from(attributes) };
            (source, start) = (source + (1 << ATTRIBUTE_BITS), start + record_bytes);
        }
    }
}

/// Moves those of `tuples` that are in `range` to the front, and returns their number.
fn retain_range(tuples: &mut [DecodedTuple], header: &Header, range: HashRange) -> usize {
    let expected = (header.partition as usize) << range.bits | range.index;
    let (range_count, mut length) = ((header.partition_count as usize) << range.bits, 0);
    for index in 0..tuples.len() {
        tuples[length] = tuples[index];
        length += usize::from(scale_hash(tuples[index].fingerprint, range_count) == expected);
    }
    length
}
