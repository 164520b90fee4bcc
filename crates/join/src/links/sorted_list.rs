//! A lossless Rice code for ascending integers. A uniform list takes about 1.5 bits per value over the logarithm of
//! its mean gap.
//!
//! ```text
//! list = [count] ([first value] [remainder bits] gap*)?
//! gap  = quotient in unary, remainder
//! ```
//!
//! Integers in brackets are LEB128. Gaps are packed from the low bit, and the last byte is padded.

use insitu_model::varint::{read_varint, write_varint};

/// Appends `values`, which ascend and may repeat.
pub(super) fn write_sorted_list(bytes: &mut Vec<u8>, values: &[u64]) {
    write_varint(bytes, values.len() as u64);
    let (Some(&first), Some(&last)) = (values.first(), values.last()) else {
        return;
    };
    // The quotients then add up to less than twice the count, whatever the distribution.
    let remainder_bits = ((last - first) / values.len() as u64).max(1).ilog2();
    write_varint(bytes, first);
    write_varint(bytes, remainder_bits.into());
    let mut buffer = 0u128;
    let mut bit_count = 0;
    let mut write_bits = |value: u64, length: u32| {
        buffer |= u128::from(value) << bit_count;
        bit_count += length;
        while bit_count >= 8 {
            bytes.push(buffer as u8);
            buffer >>= 8;
            bit_count -= 8;
        }
    };
    for pair in values.windows(2) {
        let gap = pair[1] - pair[0];
        (0..gap >> remainder_bits).for_each(|_| write_bits(1, 1));
        write_bits((gap & ((1 << remainder_bits) - 1)) << 1, remainder_bits + 1);
    }
    write_bits(0, 7);
}

/// The inverse of [`write_sorted_list`]. `None` if `bytes` are malformed.
pub(super) fn read_sorted_list(bytes: &mut &[u8]) -> Option<Vec<u64>> {
    let count = read_varint(bytes)?;
    if count == 0 {
        return Some(Vec::new());
    }
    let mut value = read_varint(bytes)?;
    let remainder_bits = read_varint(bytes).filter(|&bits| bits < 64)? as u32;
    let mut buffer = 0u128;
    let mut bit_count = 0;
    let mut read_bits = |length: u32| {
        while bit_count < length {
            buffer |= u128::from(*bytes.split_off_first()?) << bit_count;
            bit_count += 8;
        }
        let bits = (buffer & ((1 << length) - 1)) as u64;
        buffer >>= length;
        bit_count -= length;
        Some(bits)
    };
    let mut values = vec![value];
    for _ in 1..count {
        while read_bits(1)? == 1 {
            value = value.checked_add(1 << remainder_bits)?;
        }
        value = value.checked_add(read_bits(remainder_bits)?)?;
        values.push(value);
    }
    Some(values)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_round_trip_and_truncated_ones_are_rejected() {
        let mut uniform =
            Vec::from_iter((0..1000u64).map(|index| index.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
        uniform.sort_unstable();
        let clustered = Vec::from_iter((0..100).chain([u64::MAX]));
        let lists = [
            &[][..],
            &[7],
            &[5, 5, 5],
            &[0, u64::MAX],
            &clustered,
            &uniform,
        ];
        for values in lists {
            let mut bytes = Vec::new();
            write_sorted_list(&mut bytes, values);
            assert!(bytes.len() <= 20 + values.len() * 8);
            assert_eq!(read_sorted_list(&mut &bytes[..bytes.len() - 1]), None);
            bytes.push(42);
            let mut rest = &bytes[..];
            assert_eq!(read_sorted_list(&mut rest).as_deref(), Some(values));
            assert_eq!(rest, [42]);
        }
    }
}
