//! Summarizes the words of timestamps and IDs, which get neither a template nor directory entries.

use crate::index::words::{DIGITS, HEX_DIGITS, Variables, visit_words};
use insitu_formats::scan::{compact_uuid, is_lowercase_hex, match_range};
use insitu_formats::{Event, Field, Role};
use wide::u8x16;

/// Loggers that trim trailing zeros write timestamps of several lengths.
const FORM_COUNT: usize = 4;

/// The values that a field's variables are known to cover.
#[derive(Default)]
pub struct OpaqueSummary {
    /// The length of the last hex ID, and whether it was the trace ID.
    last_id: (usize, bool),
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
            let is_trace_id = logged.role == Role::TraceId
                && event.trace_id.is_some_and(|id| std::ptr::eq(id, text));
            (self.last_id != (text.len(), is_trace_id)).then(|| self.add_id(text, is_trace_id))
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
    fn add_id(&mut self, text: &[u8], is_trace_id: bool) -> Variables {
        self.last_id = (text.len(), is_trace_id);
        let mut variables = Variables::default();
        let words = if is_trace_id {
            &mut variables.indexed
        } else {
            &mut variables.unindexed
        };
        words.insert(text, HEX_DIGITS);
        words.insert(text, HEX_DIGITS & !DIGITS);
        variables
    }
}

/// Covers `text`, and each value that differs from it in the hex digits of its UUID.
#[cold]
fn summarize_uuids(text: &[u8]) -> Variables {
    let mut variables = Variables::default();
    visit_words(text, |range, alphabet| {
        variables
            .unindexed
            .insert(&text[range.clone()], alphabet | HEX_DIGITS);
        variables
            .unindexed
            .insert(&text[range], HEX_DIGITS & !DIGITS);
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
