//! The elements of an array as one projected value.

use super::MAX_GROUP_VALUE_BYTES;
use std::borrow::Cow;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_128;

/// Starts a packed array, and is not UTF-8. Each element follows as a little-endian `u16` length and its bytes.
const ARRAY_MARKER: &[u8] = b"\xff\xfe\xfd";
/// In place of a length: a path precedes the element, as a `u8` count and that many little-endian `u32`.
const PATH_MARKER: u16 = u16::MAX;

/// A value that is too long for a group becomes its first bytes, `…` and a hash of all its bytes.
#[inline]
pub(super) fn shorten_value(value: &[u8], max_bytes: usize) -> Cow<'_, [u8]> {
    if value.len() <= max_bytes {
        return value.into();
    }
    let suffix = format!("…{:032x}", xxh3_128(value));
    let max_length = max_bytes - suffix.len();
    let is_character_start = |index: &usize| value[*index] & 0xc0 != 0x80;
    let length = (max_length - 3..=max_length).rfind(is_character_start);
    [&value[..length.unwrap_or(max_length)], suffix.as_bytes()]
        .concat()
        .into()
}

/// One value that stands for all `elements` of a field, each shortened to [`MAX_GROUP_VALUE_BYTES`]. `None` if there is none.
pub fn pack_elements<'a>(elements: impl Iterator<Item = &'a [u8]>) -> Option<Arc<[u8]>> {
    pack_nested_elements(elements.map(|element| (Vec::new(), element)), false)
}

/// Like [`pack_elements`], with each element's path from [`insitu_query::filter::list_paired_elements`]. A value that
/// `is_summed` may be a long list of numbers, so it is not shortened to the length of a group.
pub fn pack_nested_elements<'a>(
    elements: impl Iterator<Item = (Vec<u32>, &'a [u8])>,
    is_summed: bool,
) -> Option<Arc<[u8]>> {
    let max_bytes = if is_summed {
        usize::from(PATH_MARKER) - 1
    } else {
        MAX_GROUP_VALUE_BYTES
    };
    let mut elements = elements.peekable();
    let first = elements.next()?;
    if elements.peek().is_none() && first.0.is_empty() && !is_packed(first.1) {
        return Some(if is_summed {
            first.1.into()
        } else {
            shorten_value(first.1, max_bytes).into()
        });
    }
    let mut packed = ARRAY_MARKER.to_vec();
    for (path, element) in [first].into_iter().chain(elements) {
        if !path.is_empty() {
            packed.extend(PATH_MARKER.to_le_bytes());
            packed.push(path.len() as u8);
            packed.extend(path.into_iter().flat_map(u32::to_le_bytes));
        }
        let element = shorten_value(element, max_bytes);
        packed.extend((element.len() as u16).to_le_bytes());
        packed.extend_from_slice(&element);
    }
    Some(packed.into())
}

/// Whether `value` is the elements of an array, from [`pack_elements`].
#[inline]
pub fn is_packed(value: &[u8]) -> bool {
    value.starts_with(ARRAY_MARKER)
}

pub(super) struct Element<'a> {
    /// Each item is an array and an element of it.
    pub path: &'a [[u8; 8]],
    pub value: &'a [u8],
}

pub(super) fn unpack_elements(value: &[u8]) -> Vec<Element<'_>> {
    let Some(mut rest) = value.strip_prefix(ARRAY_MARKER) else {
        return vec![Element { path: &[], value }];
    };
    let take_element = || {
        let mut path: &[u8] = &[];
        if let Some(tail) = rest.strip_prefix(&PATH_MARKER.to_le_bytes()) {
            let (count, tail) = tail.split_first()?;
            (path, rest) = tail.split_at_checked(usize::from(*count) * size_of::<u32>())?;
        }
        let (length, tail) = rest.split_first_chunk()?;
        let value;
        (value, rest) = tail.split_at_checked(u16::from_le_bytes(*length).into())?;
        Some(Element {
            path: path.as_chunks().0,
            value,
        })
    };
    std::iter::from_fn(take_element).collect()
}
