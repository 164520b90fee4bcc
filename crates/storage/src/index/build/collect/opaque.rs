//! Summarizes the words of timestamps and IDs, which get neither a template nor directory entries.

use crate::index::words::{DIGITS, HEX_DIGITS, Variables, visit_words};
use insitu_formats::Event;
use insitu_formats::scan::{is_lowercase_hex, match_range};
use wide::u8x16;

/// The values that a field's variables are known to cover.
#[derive(Default)]
pub struct OpaqueSummary {
    /// The length of the last hex ID, and whether it was the trace ID.
    last_id: Option<(usize, bool)>,
    /// The last other value. All that differ from it only in their digits are covered too.
    last_text: Vec<u8>,
}

impl OpaqueSummary {
    /// Extends `variables` to cover `text`, which is a value of `event`.
    #[inline(always)]
    pub fn add(&mut self, variables: &mut Variables, text: &[u8], event: &Event<'_>) {
        let is_id = match text.as_chunks() {
            ([low], []) => is_lowercase_hex(low),
            ([high, low], []) => is_lowercase_hex(high) && is_lowercase_hex(low),
            _ => false,
        };
        if is_id {
            let is_trace_id = event.trace_id.is_some_and(|id| std::ptr::eq(id, text) || id == text);
            if self.last_id.replace((text.len(), is_trace_id)) != Some((text.len(), is_trace_id)) {
                let words = if is_trace_id { &mut variables.indexed } else { &mut variables.unindexed };
                words.insert(text, HEX_DIGITS);
                words.insert(text, HEX_DIGITS & !DIGITS);
            }
        } else if !differs_only_in_digits(text, &self.last_text) {
            self.add_other(variables, text);
        }
    }

    #[inline(never)]
    fn add_other(&mut self, variables: &mut Variables, text: &[u8]) {
        let widen = |alphabet| if alphabet & DIGITS == 0 { alphabet } else { alphabet | DIGITS };
        visit_words(text, |range, alphabet| variables.unindexed.insert(&text[range], widen(alphabet)));
        text.clone_into(&mut self.last_text);
    }
}

#[inline]
fn differs_only_in_digits(left: &[u8], right: &[u8]) -> bool {
    let is_alike = |left: &[u8; 16], right: &[u8; 16]| {
        let (left, right) = (u8x16::from_array(*left), u8x16::from_array(*right));
        (left.simd_eq(right) | match_range(left, b'0', b'9') & match_range(right, b'0', b'9')).to_bitmask()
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
            _ => left
                .iter()
                .zip(right)
                .all(|(left, right)| left == right || left.is_ascii_digit() && right.is_ascii_digit()),
        }
}
