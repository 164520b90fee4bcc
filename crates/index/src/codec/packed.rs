//! Bit-packed columns with exceptions (patched frame of reference).
//!
//! A group of up to 128 values is stored as its minimum and the low bits of each distance from it. The few
//! distances that need more bits are exceptions, so that one outlier does not widen the whole group.
//!
//! ```text
//! minimum | width | exception count | low bits | [exception indexes | bytes per exception | high bits]
//! ```

use super::{Decoder, Result, ensure, load_word, write_fixed_column, write_signed};
use bitpacking::{BitPacker, BitPacker4x};

pub const GROUP_LENGTH: usize = BitPacker4x::BLOCK_LEN;
const MAX_WIDTH: u32 = u32::BITS;
/// [`BitPacker4x`] distributes the values over this many lanes, and interleaves the lanes' 32-bit words.
const LANE_COUNT: usize = 4;

/// The packed size of `length` values. The bytes of a full group after it would be padding.
fn get_packed_size(length: usize, width: u32) -> usize {
    (length.div_ceil(LANE_COUNT) * width as usize).div_ceil(u32::BITS as usize)
        * LANE_COUNT
        * size_of::<u32>()
}

#[multiversion::multiversion(targets("x86_64+avx2"))]
pub fn write_column(output: &mut Vec<u8>, values: &[i64]) {
    let packer = BitPacker4x::new();
    let (groups, rest) = values.as_chunks::<GROUP_LENGTH>();
    for group in groups {
        write_group(output, group, GROUP_LENGTH, packer);
    }
    if let Some(&min) = rest.iter().min() {
        let mut group = [min; GROUP_LENGTH];
        group[..rest.len()].copy_from_slice(rest);
        write_group(output, &group, rest.len(), packer);
    }
}

/// The values of `group` from `length` on equal its minimum.
#[inline(always)]
fn write_group(
    output: &mut Vec<u8>,
    group: &[i64; GROUP_LENGTH],
    length: usize,
    packer: BitPacker4x,
) {
    let min = group.iter().copied().fold(i64::MAX, i64::min);
    let (mut distances, mut low_bits) = ([0; GROUP_LENGTH], [0; GROUP_LENGTH]);
    distances
        .iter_mut()
        .zip(group)
        .for_each(|(distance, value)| *distance = value.wrapping_sub(min) as u64);
    let (width, exception_count) = choose_width(&distances, length);
    write_signed(output, min);
    output.extend([width as u8, exception_count as u8]);
    let (start, mask) = (output.len(), (1 << width) - 1);
    low_bits
        .iter_mut()
        .zip(&distances)
        .for_each(|(low, distance)| *low = (distance & mask) as u32);
    output.resize(start + get_packed_size(GROUP_LENGTH, width), 0);
    packer.compress(&low_bits, &mut output[start..], width as u8);
    output.truncate(start + get_packed_size(length, width));
    if exception_count > 0 {
        let (mut indexes, mut count) = ([0; GROUP_LENGTH], 0);
        for (index, &distance) in distances.iter().enumerate() {
            indexes[count % GROUP_LENGTH] = index as u8;
            count += usize::from(distance > mask);
        }
        output.extend_from_slice(&indexes[..count]);
        write_fixed_column(
            output,
            indexes[..count]
                .iter()
                .map(|&index| distances[usize::from(index)] >> width),
        );
    }
}

/// The width that makes the first `length` of `distances` smallest, and its number of exceptions.
#[inline(always)]
fn choose_width(distances: &[u64; GROUP_LENGTH], length: usize) -> (u32, usize) {
    let full_width = u64::BITS
        - distances
            .iter()
            .fold(0, |union, distance| union | distance)
            .leading_zeros();
    let (mut best, mut best_size) = ((0, 0), usize::MAX);
    for width in (0..=full_width.min(MAX_WIDTH)).rev() {
        let count = if width == full_width {
            0
        } else {
            count_exceptions(distances, width)
        };
        let exception_size =
            count * (1 + (full_width - width).div_ceil(u8::BITS) as usize) + count.min(1);
        let size = get_packed_size(length, width) + exception_size;
        if size < best_size {
            (best, best_size) = ((width, count), size);
        }
        // Many exceptions are slow to decode, and a smaller width has even more.
        if count > GROUP_LENGTH / 5 {
            break;
        }
    }
    best
}

#[inline(always)]
fn count_exceptions(distances: &[u64; GROUP_LENGTH], width: u32) -> usize {
    distances
        .iter()
        .map(|distance| usize::from(distance >> width != 0))
        .sum()
}

/// The parts of an encoded group.
struct Group<'a> {
    min: i64,
    width: u32,
    low_bits: &'a [u8],
    exception_indexes: &'a [u8],
    exception_size: usize,
    /// Goes on to the end of the decoder's bytes, which allows loads of 8 bytes.
    high_bits: &'a [u8],
}

impl Group<'_> {
    #[inline(always)]
    fn unpack(&self, packer: BitPacker4x, low_bits: &mut [u32; GROUP_LENGTH]) {
        if self.low_bits.len() == get_packed_size(GROUP_LENGTH, self.width) {
            packer.decompress(self.low_bits, low_bits, self.width as u8);
        } else {
            let mut padded = [0; GROUP_LENGTH * size_of::<u32>()];
            padded[..self.low_bits.len()].copy_from_slice(self.low_bits);
            packer.decompress(&padded, low_bits, self.width as u8);
        }
    }

    /// The index of the exception `ordinal`, and the part of its distance above the low bits.
    #[inline(always)]
    fn get_exception(&self, ordinal: usize, length: usize) -> Result<(usize, u64)> {
        let index = usize::from(self.exception_indexes[ordinal]);
        ensure(index < length, "exception index")?;
        let mask = !u64::MAX.unbounded_shl(8 * self.exception_size as u32);
        Ok((
            index,
            (load_word(&self.high_bits[ordinal * self.exception_size..]) & mask) << self.width,
        ))
    }
}

impl<'a> Decoder<'a> {
    #[inline(always)]
    fn read_group(&mut self, length: usize) -> Result<Group<'a>> {
        let (min, header) = (self.read_signed()?, self.read_bytes(2)?);
        let (width, exception_count) = (u32::from(header[0]), usize::from(header[1]));
        let low_bits = self.read_bytes(get_packed_size(length, width))?;
        let exception_indexes = self.read_bytes(exception_count)?;
        let exception_size = if exception_count > 0 {
            usize::from(self.read_bytes(1)?[0])
        } else {
            0
        };
        ensure(
            width <= MAX_WIDTH && exception_size <= size_of::<u64>(),
            "column width",
        )?;
        let high_bits = self.0;
        self.read_bytes(exception_count * exception_size)?;
        Ok(Group {
            min,
            width,
            low_bits,
            exception_indexes,
            exception_size,
            high_bits,
        })
    }

    /// Decodes the low 32 bits of the next group, which has `length` values. The rest of `values` becomes 0.
    #[inline(always)]
    pub fn read_narrow_group(
        &mut self,
        length: usize,
        values: &mut [u32; GROUP_LENGTH],
    ) -> Result<()> {
        if length > 0 {
            let group = self.read_group(length)?;
            group.unpack(BitPacker4x::new(), values);
            for ordinal in 0..group.exception_indexes.len() {
                let (index, high_bits) = group.get_exception(ordinal, length)?;
                values[index] |= high_bits as u32;
            }
            for value in values.iter_mut() {
                *value = value.wrapping_add(group.min as u32);
            }
        }
        values[length..].fill(0);
        Ok(())
    }

    /// The wrapping sum of the first `count` values of the next group, which has `length` values.
    #[inline(always)]
    pub fn sum_group(&mut self, length: usize, count: usize) -> Result<i64> {
        if length == 0 {
            return Ok(0);
        }
        let (group, mut low_bits) = (self.read_group(length)?, [0; GROUP_LENGTH]);
        group.unpack(BitPacker4x::new(), &mut low_bits);
        let mut sum: u64 = low_bits[..count].iter().copied().map(u64::from).sum();
        for ordinal in 0..group.exception_indexes.len() {
            let (index, high_bits) = group.get_exception(ordinal, length)?;
            sum = sum.wrapping_add(if index < count { high_bits } else { 0 });
        }
        Ok(group
            .min
            .wrapping_mul(count as i64)
            .wrapping_add(sum as i64))
    }

    /// Appends `convert` applied to each of `count` values to `output`. It may be called for other values too.
    #[inline(always)]
    pub fn read_column<T>(
        &mut self,
        count: usize,
        output: &mut Vec<T>,
        convert: impl Fn(i64) -> T,
    ) -> Result<()> {
        ensure(count / GROUP_LENGTH <= self.0.len(), "column length")?;
        let (packer, mut low_bits) = (BitPacker4x::new(), [0; GROUP_LENGTH]);
        output.reserve(count);
        for length in list_group_lengths(count) {
            let (group, start) = (self.read_group(length)?, output.len());
            group.unpack(packer, &mut low_bits);
            output.extend(
                low_bits[..length]
                    .iter()
                    .map(|&low| convert(group.min.wrapping_add(low.into()))),
            );
            for ordinal in 0..group.exception_indexes.len() {
                let (index, high_bits) = group.get_exception(ordinal, length)?;
                let distance = high_bits | u64::from(low_bits[index]);
                output[start + index] = convert(group.min.wrapping_add(distance as i64));
            }
        }
        Ok(())
    }
}

#[inline(always)]
fn list_group_lengths(count: usize) -> impl Iterator<Item = usize> {
    (0..count.div_ceil(GROUP_LENGTH))
        .map(move |index| GROUP_LENGTH.min(count - index * GROUP_LENGTH))
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    #[test]
    fn columns_round_trip_at_every_width_and_length() {
        let mut random = StdRng::seed_from_u64(1);
        for (width, length) in
            (0..64).flat_map(|width| (0..=260).map(move |length| (width, length)))
        {
            let outlier_share = [0.0, 0.02, 0.3][length % 3];
            let generate_value = |_| {
                let shift = if random.random_bool(outlier_share) {
                    random.random_range(0..64)
                } else {
                    width
                };
                (random.random::<u64>() >> shift) as i64
            };
            let values: Vec<i64> = (0..length).map(generate_value).collect();
            let (mut bytes, mut decoded) = (Vec::new(), Vec::new());
            write_column(&mut bytes, &values);
            let mut reading = Decoder(&bytes);
            reading
                .read_column(length, &mut decoded, |value| value)
                .unwrap();
            assert_eq!(decoded, values, "width {width}, length {length}");
            let (mut narrowing, mut summing, mut narrow) =
                (Decoder(&bytes), Decoder(&bytes), [1; GROUP_LENGTH]);
            for group in values.chunks(GROUP_LENGTH) {
                narrowing
                    .read_narrow_group(group.len(), &mut narrow)
                    .unwrap();
                assert_eq!(
                    narrow,
                    std::array::from_fn(|index| group.get(index).map_or(0, |&value| value as u32))
                );
                let count = random.random_range(0..=group.len());
                let expected_sum = group[..count].iter().copied().fold(0, i64::wrapping_add);
                assert_eq!(summing.sum_group(group.len(), count).unwrap(), expected_sum);
            }
            assert!(reading.0.is_empty(), "width {width}, length {length}");
        }
    }

    #[test]
    fn an_outlier_does_not_widen_its_group() {
        let mut values = [0, 1].repeat(GROUP_LENGTH / 2);
        values[7] = 1 << 40;
        let mut bytes = Vec::new();
        write_column(&mut bytes, &values);
        assert!(bytes.len() < 32, "{} bytes", bytes.len());
    }
}
