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
pub(crate) fn write_sorted_list(bytes: &mut Vec<u8>, values: &[u64]) {
    write_varint(bytes, values.len() as u64);
    let (Some(&first), Some(&last)) = (values.first(), values.last()) else {
        return;
    };
    // The quotients then add up to less than twice the count, whatever the distribution.
    let remainder_bits = ((last - first) / values.len() as u64).max(1).ilog2();
    write_varint(bytes, first);
    write_varint(bytes, remainder_bits.into());
    bytes.reserve(values.len() * (remainder_bits as usize + 3) / 8);
    let mut buffer = 0u128;
    let mut bit_count = 0;
    let mut write_bits = |value: u64, length: u32| {
        buffer |= u128::from(value) << bit_count;
        bit_count += length;
        if bit_count >= u64::BITS {
            bytes.extend((buffer as u64).to_le_bytes());
            buffer >>= u64::BITS;
            bit_count -= u64::BITS;
        }
    };
    for pair in values.windows(2) {
        let gap = pair[1] - pair[0];
        let mut quotient = gap >> remainder_bits;
        while quotient >= u64::BITS.into() {
            write_bits(u64::MAX, u64::BITS);
            quotient -= u64::from(u64::BITS);
        }
        write_bits((1 << quotient) - 1, quotient as u32 + 1);
        write_bits(gap & ((1 << remainder_bits) - 1), remainder_bits);
    }
    bytes.extend(&buffer.to_le_bytes()[..bit_count.div_ceil(8) as usize]);
}

/// The 64 bits of `bytes` from bit `position` on, with zeros past their end.
#[inline]
fn peek_bits(bytes: &[u8], position: usize) -> u64 {
    let rest = bytes.get(position / 8..).unwrap_or_default();
    let word = rest.first_chunk().copied().unwrap_or_else(|| {
        let mut word = [0; size_of::<u128>()];
        word[..rest.len()].copy_from_slice(rest);
        word
    });
    (u128::from_le_bytes(word) >> (position % 8)) as u64
}

/// The inverse of [`write_sorted_list`]. `None` if `bytes` are malformed.
pub(crate) fn read_sorted_list(bytes: &mut &[u8]) -> Option<Vec<u64>> {
    let count = read_varint(bytes)?;
    if count == 0 {
        return Some(Vec::new());
    }
    let mut value = read_varint(bytes)?;
    let remainder_bits = read_varint(bytes).filter(|&bits| bits < 64)? as u32;
    if count - 1 > bytes.len() as u64 * 8 / u64::from(remainder_bits + 1) {
        return None;
    }
    let mut values = Vec::with_capacity(count as usize);
    values.push(value);
    let mut position = 0;
    for _ in 1..count {
        let mut quotient = 0;
        loop {
            let one_count = peek_bits(bytes, position).trailing_ones();
            quotient += u64::from(one_count);
            position += one_count as usize;
            if one_count < u64::BITS {
                break;
            }
        }
        let remainder = peek_bits(bytes, position + 1) & ((1 << remainder_bits) - 1);
        position += remainder_bits as usize + 1;
        value = value.checked_add(quotient.checked_mul(1 << remainder_bits)? | remainder)?;
        values.push(value);
    }
    bytes.split_off(..position.div_ceil(8))?;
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
