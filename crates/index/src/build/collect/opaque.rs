//! Summarizes the words of timestamps and IDs, which get no template, and directory entries only as IDs of their event.

use crate::addresses::find_addresses;
use crate::words::{Alphabet, DIGITS, HEX_DIGITS, SPAN_ID_BYTES, SPAN_IDS, Variables, visit_words};
use insitu_formats::scan::{compact_uuid, is_lowercase_hex, match_range};
use insitu_formats::{Event, Field, Role};
use wide::u8x16;

/// Loggers that trim trailing zeros write timestamps of several lengths.
const FORM_COUNT: usize = 4;

/// The values that a field's variables are known to cover.
#[derive(Default)]
pub struct OpaqueSummary {
    /// The length of the last hex ID, and its marker if a directory has it.
    last_id: (usize, Option<Alphabet>),
    /// Whether all lower-case UUIDs are covered, without and with OpenStack's prefix.
    has_uuids: [bool; 2],
    /// The last other values, by their length. All that differ from one only in their digits are covered too.
    last_texts: [Vec<u8>; FORM_COUNT],
}

impl OpaqueSummary {
    /// Returns variables that cover `logged`, which is a value of `event`, unless earlier ones do.
    #[inline(always)]
    pub fn add(&mut self, logged: &Field<'_>, event: &Event<'_>) -> Option<Variables> {
        let text = logged.value;
        let is_id = match text.as_chunks() {
            ([low], []) => is_lowercase_hex(low),
            ([high, low], []) => is_lowercase_hex(high) && is_lowercase_hex(low),
            _ => false,
        };
        if is_id {
            let (indexed_id, marker) = match logged.role {
                Role::TraceId => (event.trace_id, 0),
                Role::SpanId if text.len() == SPAN_ID_BYTES => (event.span_id, SPAN_IDS[0]),
                Role::ParentSpanId if text.len() == SPAN_ID_BYTES => {
                    (event.parent_span_id, SPAN_IDS[1])
                }
                _ => (None, 0),
            };
            let marker = indexed_id
                .is_some_and(|id| std::ptr::eq(id, text))
                .then_some(marker);
            (self.last_id != (text.len(), marker)).then(|| self.add_id(text, marker))
        } else if let uuid = text.strip_prefix(b"req-").unwrap_or(text)
            && compact_uuid(uuid).is_some()
        {
            let is_covered = std::mem::replace(
                &mut self.has_uuids[usize::from(uuid.len() < text.len())],
                true,
            );
            (!is_covered).then(|| summarize_uuids(text))
        } else {
            let last_text = &mut self.last_texts[text.len() % FORM_COUNT];
            (!differs_only_in_digits(text, last_text)).then(|| summarize_text(text, last_text))
        }
    }

    #[cold]
    fn add_id(&mut self, text: &[u8], marker: Option<Alphabet>) -> Variables {
        self.last_id = (text.len(), marker);
        let mut variables = Variables::default();
        let words = if marker.is_some() {
            &mut variables.indexed
        } else {
            &mut variables.unindexed
        };
        words.insert(text, HEX_DIGITS | marker.unwrap_or(0));
        words.insert(text, HEX_DIGITS & !DIGITS);
        variables
    }
}

/// Covers `text`, and each value that differs from it in the hex digits of its UUID.
#[cold]
fn summarize_uuids(text: &[u8]) -> Variables {
    let mut variables = Variables::default();
    visit_words(text, |range, alphabet| {
        for alphabet in [alphabet | HEX_DIGITS, (alphabet | HEX_DIGITS) & !DIGITS] {
            variables.unindexed.insert(&text[range.clone()], alphabet);
        }
    });
    variables
}

#[inline(never)]
fn summarize_text(text: &[u8], last_text: &mut Vec<u8>) -> Variables {
    let mut variables = Variables::default();
    let widen = |alphabet| {
        if alphabet & DIGITS == 0 {
            alphabet
        } else {
            alphabet | DIGITS
        }
    };
    visit_words(text, |range, alphabet| {
        variables.unindexed.insert(&text[range], widen(alphabet))
    });
    if find_addresses(text).next().is_some() {
        variables.unindexed.insert_address();
    }
    text.clone_into(last_text);
    variables
}

#[inline]
fn differs_only_in_digits(left: &[u8], right: &[u8]) -> bool {
    let is_alike = |left: &[u8; 16], right: &[u8; 16]| {
        let (left, right) = (u8x16::from_array(*left), u8x16::from_array(*right));
        (left.simd_eq(right) | match_range(left, b'0', b'9') & match_range(right, b'0', b'9'))
            .to_bitmask()
            == 0xffff
    };
    left.len() == right.len()
        && match (left.last_chunk(), right.last_chunk()) {
            (Some(left_end), Some(right_end)) => {
                is_alike(left_end, right_end)
                    && left
                        .as_chunks()
                        .0
                        .iter()
                        .zip(right.as_chunks().0)
                        .all(|(left, right)| is_alike(left, right))
            }
            _ => left.iter().zip(right).all(|(left, right)| {
                left == right || left.is_ascii_digit() && right.is_ascii_digit()
            }),
        }
}
