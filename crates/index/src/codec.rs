//! Variable-length integers, columns and bit streams.

mod packed;

pub use packed::{GROUP_LENGTH, write_column};

use insitu_model::varint::{read_varint, write_varint};

/// An index file cannot be read, or is not what was written.
#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    #[error("{0}")]
    Io(#[from] std::io::Error),
    #[error("corrupt {0}")]
    Corrupt(&'static str),
    #[error("the log was edited after it was indexed")]
    Stale,
}

pub type Result<T> = std::result::Result<T, IndexError>;

#[inline]
pub fn ensure(condition: bool, subject: &'static str) -> Result<()> {
    if condition {
        Ok(())
    } else {
        Err(IndexError::Corrupt(subject))
    }
}

#[inline]
pub fn write_signed(output: &mut Vec<u8>, value: i64) {
    write_varint(output, encode_zigzag(value));
}

#[inline]
pub fn encode_zigzag(value: i64) -> u64 {
    (value << 1 ^ value >> 63) as u64
}

#[inline]
pub fn decode_zigzag(value: u64) -> i64 {
    (value >> 1) as i64 ^ -((value & 1) as i64)
}

/// A short column: the number of bytes per value, and then the values.
pub fn write_fixed_column(output: &mut Vec<u8>, values: impl Iterator<Item = u64> + Clone) {
    let width = 8 - values
        .clone()
        .fold(0, |union, value| union | value)
        .leading_zeros() as usize
        / 8;
    output.push(width as u8);
    values.for_each(|value| output.extend_from_slice(&value.to_le_bytes()[..width]));
}

/// The first 8 bytes in little-endian order, with zeros for those that are missing.
#[inline]
fn load_word(bytes: &[u8]) -> u64 {
    match bytes.first_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => bytes
            .iter()
            .rev()
            .fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

/// What [`write_fixed_column`] wrote, and the bytes after it.
#[derive(Clone, Copy)]
pub struct FixedColumn<'a> {
    bytes: &'a [u8],
    width: usize,
    mask: u64,
}

impl FixedColumn<'_> {
    #[inline]
    pub fn get(&self, index: usize) -> u64 {
        load_word(&self.bytes[index * self.width..]) & self.mask
    }

    /// The first `count` values.
    #[inline]
    pub fn list_values(self, count: usize) -> impl Iterator<Item = u64> {
        (0..count).map(move |index| self.get(index))
    }
}

/// A wider value may span more than the 8 bytes of one load, so it takes 64 bits.
const MAX_UNALIGNED_BITS: u32 = 56;

/// A short column: the number of bits per value, and then the values.
pub fn write_bit_column(output: &mut Vec<u8>, values: impl Iterator<Item = u64> + Clone) {
    let union = values.clone().fold(0, |union, value| union | value);
    let width = match u64::BITS - union.leading_zeros() {
        width @ ..=MAX_UNALIGNED_BITS => width,
        _ => u64::BITS,
    };
    output.push(width as u8);
    let (mut pending, mut pending_count) = (0u128, 0);
    for value in values {
        pending |= u128::from(value) << pending_count;
        pending_count += width;
        if pending_count >= u64::BITS {
            output.extend_from_slice(&(pending as u64).to_le_bytes());
            (pending, pending_count) = (pending >> u64::BITS, pending_count - u64::BITS);
        }
    }
    output.extend_from_slice(&pending.to_le_bytes()[..pending_count.div_ceil(8) as usize]);
}

/// What [`write_bit_column`] wrote, and the bytes after it.
#[derive(Clone, Copy)]
pub struct BitColumn<'a> {
    bytes: &'a [u8],
    width: usize,
    mask: u64,
}

impl BitColumn<'_> {
    #[inline(always)]
    pub fn get(&self, index: usize) -> u64 {
        let position = index * self.width;
        load_word(&self.bytes[position / 8..]) >> (position % 8) & self.mask
    }
}

/// Reads what the `write_` functions wrote.
pub struct Decoder<'a>(pub &'a [u8]);

impl<'a> Decoder<'a> {
    #[inline]
    pub fn read_bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        // `ok_or` would call the destructor of the unused error.
        let Some(bytes) = self.0.split_off(..length) else {
            return Err(IndexError::Corrupt("length"));
        };
        Ok(bytes)
    }

    #[inline]
    pub fn read_fixed_column(&mut self, count: usize) -> Result<FixedColumn<'a>> {
        let width = usize::from(self.read_bytes(1)?[0]);
        ensure(width <= 8, "column width")?;
        let column = FixedColumn {
            bytes: self.0,
            width,
            mask: !u64::MAX.unbounded_shl(8 * width as u32),
        };
        self.read_bytes(count.saturating_mul(width)).map(|_| column)
    }

    #[inline]
    pub fn read_bit_column(&mut self, count: usize) -> Result<BitColumn<'a>> {
        let width = self.read_bytes(1)?[0];
        ensure(u32::from(width) <= u64::BITS, "column width")?;
        let column = BitColumn {
            bytes: self.0,
            width: width.into(),
            mask: !u64::MAX.unbounded_shl(width.into()),
        };
        let length = count.saturating_mul(width.into()).div_ceil(8);
        self.read_bytes(length).map(|_| column)
    }

    /// Reads `count` values that [`write_column`] wrote.
    pub fn read_u32_column(&mut self, count: usize) -> Result<Vec<u32>> {
        let mut values = Vec::new();
        self.read_column(count, &mut values, |value| value as u32)?;
        Ok(values)
    }

    /// A long column that [`write_fixed_column`] wrote, with vector instructions for the usual width.
    pub fn read_fixed_u32s<T: FromIterator<u32>>(&mut self, count: usize) -> Result<T> {
        let column = self.read_fixed_column(count)?;
        Ok(match column.width {
            2 => (column.bytes[..2 * count].as_chunks().0.iter())
                .map(|&bytes| u16::from_le_bytes(bytes).into())
                .collect(),
            _ => column
                .list_values(count)
                .map(|value| value as u32)
                .collect(),
        })
    }

    #[inline]
    pub fn read_varint(&mut self) -> Result<u64> {
        let Some(value) = read_varint(&mut self.0) else {
            return Err(IndexError::Corrupt("integer"));
        };
        Ok(value)
    }

    #[inline]
    pub fn read_signed(&mut self) -> Result<i64> {
        self.read_varint().map(decode_zigzag)
    }
}

/// Writes bits from the least significant on.
#[derive(Default)]
pub struct BitWriter {
    /// Only grows. The bytes after the written bits are arbitrary.
    bytes: Vec<u8>,
    /// The number of whole bytes that are written, and the bits of the next byte.
    length: usize,
    pending: u64,
    pending_count: u32,
}

impl BitWriter {
    const MAX_BIT_COUNT: u32 = 56;

    /// `value` has at most `count` bits, and `count` is at most [`Self::MAX_BIT_COUNT`]. It always stores 8 bytes,
    /// so that no branch depends on `count`.
    #[inline(always)]
    pub(crate) fn write_bits(&mut self, value: u64, count: u32) {
        let (word, count) = (
            self.pending | value << self.pending_count,
            self.pending_count + count,
        );
        match self
            .bytes
            .get_mut(self.length..)
            .and_then(<[u8]>::first_chunk_mut)
        {
            Some(bytes) => *bytes = word.to_le_bytes(),
            None => self.grow(word),
        }
        self.length += (count / 8) as usize;
        (self.pending, self.pending_count) = (word >> (count / 8 * 8), count % 8);
    }

    #[cold]
    fn grow(&mut self, word: u64) {
        self.bytes.truncate(self.length);
        self.bytes.extend(word.to_le_bytes());
        self.bytes.resize(2 * self.bytes.len(), 0);
    }

    /// Writes the exponential Golomb code of order `order` for `value < 2^31`, and then the `suffix_width` bits of
    /// `suffix`.
    #[inline(always)]
    pub fn write_golomb(&mut self, (value, order): (u32, u32), (suffix, suffix_width): (u32, u32)) {
        let shifted = value + (1 << order);
        let width = shifted.ilog2();
        let (zero_count, code) = (width - order, u64::from(shifted ^ 1 << width) << 1 | 1);
        let count = zero_count + 1 + width + suffix_width;
        if count <= Self::MAX_BIT_COUNT {
            self.write_bits(
                (code | u64::from(suffix) << (1 + width)) << zero_count,
                count,
            );
        } else {
            let parts = [
                (0, zero_count),
                (code, 1 + width),
                (suffix.into(), suffix_width),
            ];
            parts
                .into_iter()
                .for_each(|(part, count)| self.write_bits(part, count));
        }
    }

    /// Pads the bits to whole bytes, passes them to `consume` and starts again.
    pub fn flush<T>(&mut self, consume: impl FnOnce(&[u8]) -> T) -> T {
        let result = consume(&self.bytes[..self.length + self.pending_count.div_ceil(8) as usize]);
        (self.length, self.pending, self.pending_count) = (0, 0, 0);
        result
    }
}

/// Reads what a [`BitWriter`] wrote, and zeros after that.
pub struct BitReader<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> BitReader<'a> {
        BitReader { bytes, position: 0 }
    }

    /// At least 57 valid bits.
    #[inline]
    fn peek(&self) -> u64 {
        load_word(self.bytes.get(self.position / 8..).unwrap_or_default()) >> (self.position % 8)
    }

    #[inline]
    pub fn read_bits(&mut self, count: u32) -> u32 {
        let value = self.peek() & ((1 << count) - 1);
        self.position += count as usize;
        value as u32
    }

    /// `None` at the end of the bits.
    #[inline]
    pub fn read_golomb(&mut self, order: u32) -> Option<u32> {
        let zero_count = self.peek().trailing_zeros();
        let width = Some(zero_count + order).filter(|&width| width < 32)?;
        self.position += zero_count as usize + 1;
        Some((self.read_bits(width) | 1 << width) - (1 << order))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bit_columns_of_each_width_round_trip() {
        for (width, count) in
            (0..=u64::BITS).flat_map(|width| [1, 8, 21].map(|count| (width, count)))
        {
            let values = (1..=count).map(|index: u64| {
                index
                    .wrapping_mul(0x9e37_79b9_7f4a_7c15)
                    .unbounded_shr(u64::BITS - width)
            });
            let mut bytes = Vec::new();
            write_bit_column(&mut bytes, values.clone());
            let mut decoder = Decoder(&bytes);
            let column = decoder.read_bit_column(count as usize).unwrap();
            assert!(
                decoder.0.is_empty()
                    && (0..count as usize)
                        .map(|index| column.get(index))
                        .eq(values)
            );
        }
    }

    #[test]
    fn golomb_codes_round_trip_and_end() {
        let cases = [
            (0, 0),
            (1, 0),
            (5, 3),
            ((1 << 30) - 1, 0),
            (7, 30),
            ((1 << 30) - 1, 30),
        ];
        let mut writer = BitWriter::default();
        cases
            .iter()
            .for_each(|&(value, order)| writer.write_golomb((value, order), (value, 30)));
        let bytes = writer.flush(<[u8]>::to_vec);
        let mut reader = BitReader::new(&bytes);
        for (value, order) in cases {
            assert_eq!(reader.read_golomb(order), Some(value));
            assert_eq!(reader.read_bits(30), value);
        }
        assert_eq!(reader.read_golomb(0), None);
    }
}
