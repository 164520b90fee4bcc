//! Byte-level primitives that the parsers and the index builder share.

use wide::u8x16;

/// The index of the first byte at or after `start` whose bit `match_block` sets, or `bytes.len()`.
///
/// Values in logs are short, so an inlined 16-byte compare is faster than a call to `memchr`.
#[inline(always)]
fn find_match(bytes: &[u8], start: usize, match_block: impl Fn(u8x16) -> u32) -> usize {
    let mut index = start;
    while let Some(block) = bytes.get(index..).and_then(|rest| rest.first_chunk()) {
        let mask = match_block(u8x16::from_array(*block));
        if mask != 0 {
            return index + mask.trailing_zeros() as usize;
        }
        index += 16;
    }
    if index >= bytes.len() {
        return bytes.len();
    }
    let block = bytes
        .last_chunk()
        .copied()
        .unwrap_or_else(|| pad_front(bytes));
    let mask = (match_block(u8x16::from_array(block)) | 1 << 16) >> (index + 16 - bytes.len());
    index + mask.trailing_zeros() as usize
}

/// `bytes`, which has fewer than 16, after zeros.
#[inline]
fn pad_front(bytes: &[u8]) -> [u8; 16] {
    (load_short_word(bytes).unbounded_shl(8 * (16 - bytes.len() as u32))).to_le_bytes()
}

/// The first 16 bytes of `text` in little-endian order, with zeros for those that are missing. A copy to a buffer would
/// take a call, and stall the load that follows.
#[inline(always)]
pub fn load_short_word(text: &[u8]) -> u128 {
    let length = text.len();
    if let Some(bytes) = text.first_chunk() {
        u128::from_le_bytes(*bytes)
    } else if let (Some(first), Some(last)) = (text.first_chunk(), text.last_chunk()) {
        u128::from(u64::from_le_bytes(*first))
            | u128::from(u64::from_le_bytes(*last)) << (8 * (length - 8))
    } else if let (Some(first), Some(last)) = (text.first_chunk(), text.last_chunk()) {
        (u64::from(u32::from_le_bytes(*first))
            | u64::from(u32::from_le_bytes(*last)) << (8 * (length - 4)))
            .into()
    } else {
        text.iter()
            .rev()
            .fold(0, |word, &byte| word << 8 | u32::from(byte))
            .into()
    }
}

#[inline(always)]
fn match_any<const N: usize>(block: u8x16, needles: [u8; N]) -> u8x16 {
    needles
        .into_iter()
        .fold(u8x16::splat(0), |matches, needle| {
            matches | block.simd_eq(u8x16::splat(needle))
        })
}

/// One bit for each byte of `block` that is one of `needles`.
#[inline(always)]
pub fn mask_any<const N: usize>(block: u8x16, needles: [u8; N]) -> u32 {
    match_any(block, needles).to_bitmask()
}

/// Sets the bytes of `block` that are from `first` to `last`, and clears the others.
#[inline(always)]
pub fn match_range(block: u8x16, first: u8, last: u8) -> u8x16 {
    let offset = block - u8x16::splat(first);
    offset.min(u8x16::splat(last - first)).simd_eq(offset)
}

#[inline(always)]
fn match_alphanumeric<const N: usize>(block: u8x16, others: [u8; N]) -> u32 {
    let letters = match_range(block | u8x16::splat(0x20), b'a', b'z');
    (letters | match_range(block, b'0', b'9') | match_any(block, others)).to_bitmask()
}

/// The index of the first byte at or after `start` that is one of `needles`, or `bytes.len()`.
#[inline(always)]
pub fn find_any<const N: usize>(bytes: &[u8], start: usize, needles: [u8; N]) -> usize {
    find_match(
        bytes,
        start,
        #[inline(always)]
        |block| mask_any(block, needles),
    )
}

/// Visits the indexes from `start` on of the bytes whose bit `match_block` sets, until `visit` returns `Some`.
/// Where they are close together, as escapes are, this takes less than a [`find_any`] for each.
#[inline(always)]
pub fn search_each<T>(
    bytes: &[u8],
    start: usize,
    match_block: impl Fn(u8x16) -> u32,
    mut visit: impl FnMut(usize) -> Option<T>,
) -> Option<T> {
    let mut index = start;
    while index < bytes.len() {
        let mut mask = match bytes[index..].first_chunk() {
            Some(block) => match_block(u8x16::from_array(*block)),
            None => {
                let block = bytes
                    .last_chunk()
                    .copied()
                    .unwrap_or_else(|| pad_front(bytes));
                match_block(u8x16::from_array(block)) >> (index + 16 - bytes.len())
            }
        };
        while mask != 0 {
            if let Some(result) = visit(index + mask.trailing_zeros() as usize) {
                return Some(result);
            }
            mask &= mask - 1;
        }
        index += 16;
    }
    None
}

/// The index of the first byte at or after `start` that is at most `max_byte`, or `bytes.len()`. It is made for
/// distances of a line's length.
#[inline(always)]
pub fn find_at_most(bytes: &[u8], start: usize, max_byte: u8) -> usize {
    let match_block = |block: u8x16| {
        block
            .min(u8x16::splat(max_byte))
            .simd_eq(block)
            .to_bitmask()
    };
    let (groups, _) = bytes[start..].as_chunks::<64>();
    for (index, group) in groups.iter().enumerate() {
        let load = |index: usize| u8x16::from_array(group.as_chunks().0[index]);
        if match_block(load(0).min(load(1)).min(load(2).min(load(3)))) != 0 {
            let mask = (0..4).fold(0, |mask, index| {
                mask | u64::from(match_block(load(index))) << (16 * index)
            });
            return start + 64 * index + mask.trailing_zeros() as usize;
        }
    }
    find_match(bytes, start + 64 * groups.len(), match_block)
}

/// The index of the last `needle`, which is usually near the end.
#[inline(always)]
pub fn find_last(mut bytes: &[u8], needle: u8) -> Option<usize> {
    while let Some((before, block)) = bytes.split_last_chunk() {
        match mask_any(u8x16::from_array(*block), [needle]) {
            0 => bytes = before,
            mask => return Some(before.len() + mask.ilog2() as usize),
        }
    }
    bytes.iter().rposition(|&byte| byte == needle)
}

/// The index of the first occurrence of `sequence`, which is short.
#[inline(always)]
pub fn find_sequence<const N: usize>(bytes: &[u8], sequence: [u8; N]) -> Option<usize> {
    let mut index = 0;
    while let Some(window) = bytes.get(index..index + 15 + N) {
        let compare = |offset: usize| {
            let block = window[offset..].first_chunk().copied().unwrap_or_default();
            u8x16::from_array(block).simd_eq(u8x16::splat(sequence[offset]))
        };
        let mask = (1..N)
            .fold(compare(0), |matches, offset| matches & compare(offset))
            .to_bitmask();
        if mask != 0 {
            return Some(index + mask.trailing_zeros() as usize);
        }
        index += 16;
    }
    let is_match = |&start: &usize| bytes[start..].starts_with(&sequence);
    search_each(
        bytes,
        index,
        |block| mask_any(block, [sequence[0]]),
        |start| Some(start).filter(is_match),
    )
}

/// Like the slice's own method, which takes its last bytes one by one.
#[inline(always)]
pub fn is_ascii(bytes: &[u8]) -> bool {
    let Some(&last) = bytes.last_chunk() else {
        return bytes.is_ascii();
    };
    let blocks = bytes.as_chunks().0.iter().copied().map(u8x16::from_array);
    (blocks.fold(u8x16::from_array(last), |bits, block| bits | block)).to_bitmask() == 0
}

/// Whether `bytes` has an upper-case ASCII letter.
#[inline(always)]
pub fn has_uppercase(bytes: &[u8]) -> bool {
    find_match(bytes, 0, |block| {
        match_range(block, b'A', b'Z').to_bitmask()
    }) < bytes.len()
}

/// The index of the first ASCII digit at or after `start`, or `bytes.len()`.
#[inline(always)]
pub fn find_digit(bytes: &[u8], start: usize) -> usize {
    find_match(
        bytes,
        start,
        #[inline(always)]
        |block| match_range(block, b'0', b'9').to_bitmask(),
    )
}

/// The end of the run of ASCII letters, digits and `others` at `start`.
#[inline(always)]
pub fn skip_alphanumeric<const N: usize>(bytes: &[u8], start: usize, others: [u8; N]) -> usize {
    find_match(
        bytes,
        start,
        #[inline(always)]
        |block| match_alphanumeric(block, others) ^ 0xffff,
    )
}

/// The length, up to `limit`, of the run of ASCII letters, digits and `others` that `bytes` ends with.
#[inline(always)]
pub fn measure_alphanumeric_suffix<const N: usize>(
    bytes: &[u8],
    limit: usize,
    others: [u8; N],
) -> usize {
    let mut length = 0;
    while length < limit {
        let rest = &bytes[..bytes.len() - length];
        let block = rest
            .last_chunk()
            .copied()
            .unwrap_or_else(|| pad_front(rest));
        let run = (match_alphanumeric(u8x16::from_array(block), others) as u16).leading_ones();
        length += run as usize;
        if run < 16 {
            break;
        }
    }
    length.min(limit)
}

#[inline(always)]
pub fn is_lowercase_hex(block: &[u8; 16]) -> bool {
    let block = u8x16::from_array(*block);
    (match_range(block, b'0', b'9') | match_range(block, b'a', b'f')).to_bitmask() == 0xffff
}

/// The 32 digits of `text`, if it is a UUID in lower case.
#[inline]
pub fn compact_uuid(text: &[u8]) -> Option<[u8; 32]> {
    let text: &[u8; 36] = text.try_into().ok()?;
    let mut digits = [0; 32];
    for (dash_count, group) in [0..8, 8..12, 12..16, 16..20, 20..32]
        .into_iter()
        .enumerate()
    {
        digits[group.clone()]
            .copy_from_slice(&text[group.start + dash_count..group.end + dash_count]);
    }
    let has_dashes = [text[8], text[13], text[18], text[23]] == [b'-'; 4];
    (has_dashes && digits.as_chunks().0.iter().all(is_lowercase_hex)).then_some(digits)
}

/// The index of the first byte at or after `start` that fails `predicate`, or `bytes.len()`.
#[inline(always)]
pub fn skip_while(bytes: &[u8], start: usize, predicate: impl Fn(u8) -> bool) -> usize {
    let mut index = start;
    while index < bytes.len() && predicate(bytes[index]) {
        index += 1;
    }
    index
}

pub fn is_blank(byte: u8) -> bool {
    byte == b' ' || byte == b'\t'
}

/// Whether `byte` may be part of a letter or digit.
pub fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || !byte.is_ascii()
}

/// The value of `digits`, or `None` if it is empty, has another byte or overflows.
#[inline(always)]
pub fn parse_decimal(digits: &[u8]) -> Option<u64> {
    if digits.is_empty() {
        return None;
    }
    digits.iter().try_fold(0u64, |value, &byte| {
        let digit = byte.is_ascii_digit().then(|| u64::from(byte - b'0'))?;
        value.checked_mul(10)?.checked_add(digit)
    })
}

/// The index of the quote that closes the string whose content starts at `start`, and whether the
/// content has a backslash escape.
#[inline(always)]
pub fn find_closing_quote(bytes: &[u8], start: usize) -> Option<(usize, bool)> {
    let index = find_any(bytes, start, [b'"', b'\\']);
    match bytes.get(index)? {
        b'"' => Some((index, false)),
        _ => Some((find_unescaped_quote(bytes, index)?, true)),
    }
}

/// `start` is the index of a backslash that starts an escape.
#[inline(never)]
fn find_unescaped_quote(bytes: &[u8], start: usize) -> Option<usize> {
    // A quote after exactly one backslash is escaped. What precedes the block is unknown.
    let match_block = |block| {
        let backslashes = mask_any(block, [b'\\']);
        mask_any(block, [b'"']) & !(backslashes << 1 & !(backslashes << 2 | 0b11))
    };
    search_each(bytes, start, match_block, |index| {
        let backslash_count = bytes[start..index]
            .iter()
            .rev()
            .take_while(|&&byte| byte == b'\\')
            .count();
        backslash_count.is_multiple_of(2).then_some(index)
    })
}
