//! Decodes one hash range of many batches. [`crate::batch`] describes their format.

use crate::batch::{Header, MAX_SLICE_BITS, WORD_BYTES, count_fingerprint_bits, get_mask};
use crate::clocks::TraceEvent;
use crate::thinning::{MAX_WHOLE_RANGE_TUPLES, Thinning};
use crate::{DecodeError, scale_hash};
use insitu_model::varint::read_varint;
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

/// The tuples of one hash range. The vectors only grow, so that a range does not have to initialize them.
#[derive(Default)]
pub(crate) struct DecodedTuples {
    fingerprints: Vec<u64>,
    events: Vec<TraceEvent>,
    /// By batch, the end of its tuples.
    ends: Vec<usize>,
    thinning: Option<Thinning>,
}

impl DecodedTuples {
    /// Whether some tuples of the trace with `fingerprint` were left out.
    #[inline]
    pub fn is_thinned(&self, fingerprint: u64) -> bool {
        (self.thinning.as_ref())
            .is_some_and(|thinning| thinning.thinned_traces.contains(&fingerprint))
    }

    #[inline]
    fn count_tuples(&self) -> usize {
        self.ends.last().copied().unwrap_or(0)
    }

    #[inline]
    pub fn get_fingerprints(&self) -> &[u64] {
        &self.fingerprints[..self.count_tuples()]
    }

    #[inline]
    pub fn get_events(&self) -> &[TraceEvent] {
        &self.events[..self.count_tuples()]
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
            || header.fields.count_bits() >= u64::BITS
        {
            return None;
        }
        let batch = Batch {
            node,
            header,
            slice_width: ((1 << u64::BITS) / u128::from(header.count_all_slices())) as u64,
            record_bytes: header.count_record_bytes(),
            slice_starts: rest
                .split_off(..(2 << header.slice_bits) - 2)?
                .as_chunks()
                .0,
            records: rest.split_off(..header.count_all_record_bytes())?,
            groups: rest,
        };
        let mut records = 0..usize::from(header.tuple_count);
        let is_valid = (0..=1 << header.slice_bits)
            .is_sorted_by_key(|slice| batch.get_slice_start(slice))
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
        let Some(index) = slice.checked_sub(1) else {
            return 0;
        };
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
        let bytes =
            &self.records[records.start * self.record_bytes..records.end * self.record_bytes];
        std::hint::black_box(
            bytes
                .iter()
                .step_by(CACHE_LINE_BYTES)
                .chain(bytes.last())
                .fold(0, |sum, byte| sum ^ byte),
        );
    }

    /// The outer `None` stands for a malformed batch, or one without groups.
    fn read_group(&self, record: usize) -> Option<Option<&'a [u8]>> {
        let (offsets, values) = self
            .groups
            .split_at_checked(4 * usize::from(self.header.tuple_count))?;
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
        let batches = batches
            .iter()
            .map(|&(node, bytes)| Batch::parse(node, bytes).ok_or(MALFORMED));
        Ok(BatchReader {
            batches: batches.collect::<Result<_, _>>()?,
        })
    }

    pub fn count_batches(&self) -> usize {
        self.batches.len()
    }

    /// The tuples that `1 << range_bits` ranges decode in all. A slice is decoded for each range that it overlaps.
    pub fn count_decoded_tuples(&self, range_bits: u8) -> usize {
        let headers = self.batches.iter().map(|batch| &batch.header);
        headers
            .map(|header| {
                usize::from(header.tuple_count) << range_bits.saturating_sub(header.slice_bits)
            })
            .sum()
    }

    /// Replaces `tuples` with those of `range`.
    pub fn decode_range(&self, range: HashRange, tuples: &mut DecodedTuples) {
        let records: Vec<_> = self
            .batches
            .iter()
            .map(|batch| batch.find_records(batch.find_slices(range)))
            .collect();
        self.batches
            .iter()
            .zip(&records)
            .for_each(|(batch, records)| batch.prefetch_records(records.clone()));
        tuples.ends.clear();
        tuples.thinning = None;
        for (batch, records) in self.batches.iter().zip(records) {
            let (start, end) = (tuples.count_tuples(), tuples.count_tuples() + records.len());
            if tuples.events.len() < end {
                tuples.fingerprints.resize(end, 0);
                tuples.events.resize(end, TraceEvent::default());
            }
            let (fingerprints, events) = (
                &mut tuples.fingerprints[start..end],
                &mut tuples.events[start..end],
            );
            decode_slices(batch, batch.find_slices(range), fingerprints, events);
            let mut length = match range.bits > batch.header.slice_bits {
                true => retain_range(fingerprints, events, &batch.header, range),
                false => end - start,
            };
            if start >= MAX_WHOLE_RANGE_TUPLES {
                let thinning = tuples.thinning.get_or_insert_default();
                length = thinning.retain_tuples(&mut fingerprints[..length], &mut events[..length]);
            }
            tuples.ends.push(start + length);
        }
    }

    /// The group of the tuple at `index`.
    pub fn get_group(&self, tuples: &DecodedTuples, index: usize) -> Option<&'a [u8]> {
        let batch = &self.batches[tuples.ends.partition_point(|&end| end <= index)];
        batch
            .read_group(
                tuples.events[index]
                    .position
                    .wrapping_sub(batch.header.position) as usize,
            )
            .flatten()
    }
}

/// `fingerprints` and `events` have one entry for each record of `slices`.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2"))]
fn decode_slices(
    batch: &Batch<'_>,
    slices: Range<usize>,
    mut fingerprints: &mut [u64],
    events: &mut [TraceEvent],
) {
    let (header, node, record_bytes) = (batch.header, batch.node, batch.record_bytes);
    let (field_bits, mask) = (
        header.fields.count_bits() % u64::BITS,
        get_mask(count_fingerprint_bits(header.count_all_slices())),
    );
    let first_record = batch.get_slice_start(slices.start);
    let all_records = &batch.records[first_record * record_bytes..];
    let (mut records, mut position) = (
        all_records,
        header.position.wrapping_add(first_record as u64),
    );
    for event in events {
        let (time, steps, resolution, is_unpaired) = header
            .fields
            .decode_fields(take_word(&mut records, record_bytes));
        *event = TraceEvent {
            time,
            node,
            stream: header.stream,
            position,
            steps,
            resolution,
            is_unpaired,
        };
        position = position.wrapping_add(1);
    }
    records = all_records;
    for slice in slices {
        let min_fingerprint =
            (u64::from(header.partition) << header.slice_bits | slice as u64) * batch.slice_width;
        for fingerprint in fingerprints
            .split_off_mut(..batch.find_records(slice..slice + 1).len())
            .unwrap_or_default()
        {
            let low_bits = (take_word(&mut records, record_bytes) >> field_bits) as u64;
            *fingerprint =
                min_fingerprint.wrapping_add(low_bits.wrapping_sub(min_fingerprint) & mask);
        }
    }
}

/// Removes one record from `records`, and returns it with the bytes that follow it in a word.
#[inline(always)]
fn take_word(records: &mut &[u8], record_bytes: usize) -> u128 {
    let word = *records
        .first_chunk()
        .expect("the last record is padded to a word");
    *records = &records[record_bytes.min(WORD_BYTES)..];
    u128::from_le_bytes(word)
}

/// Moves the tuples that are in `range` to the front, and returns their number.
fn retain_range(
    fingerprints: &mut [u64],
    events: &mut [TraceEvent],
    header: &Header,
    range: HashRange,
) -> usize {
    let expected = (header.partition as usize) << range.bits | range.index;
    let (range_count, mut length) = ((header.partition_count as usize) << range.bits, 0);
    for index in 0..fingerprints.len() {
        let fingerprint = fingerprints[index];
        (fingerprints[length], events[length]) = (fingerprint, events[index]);
        length += usize::from(scale_hash(fingerprint, range_count) == expected);
    }
    length
}
