//! Decides which bytes of a parsed text can change without changing its fields.
//!
//! The parsers treat all digits alike, and all hex IDs, with three kinds of exception:
//!
//! - Timestamps. A skeleton parses them again, with the header's search for one.
//! - Values that could supply a canonical field. They are fixed, unless they are hex IDs.
//! - Names and syntax with digits. [`is_syntax`] must list each rule of a parser that looks for certain digits.
//!   The tests change each digit of each example line, and so fail for a rule that it lacks.

use super::Variability;
use super::bounds::Bounds;
use crate::id::key::{ZERO_HIGH_HALF, strip_zero_high_half};
use crate::scan::{compact_uuid, find_digit, is_lowercase_hex, skip_alphanumeric, skip_while};
use crate::tables::ids::{ROOT_MEMBER, UUID_PREFIX};
use crate::{Field, Level, LineFormat, Role};
use std::ops::Range;
use wide::bytemuck::cast;
use wide::i8x16;

const ID_CHUNK_BYTES: usize = 16;
const UUID_BYTES: usize = 36;

pub struct Variation {
    /// For each byte: its least value, and how far above that it may be.
    least: Vec<u8>,
    ranges: Vec<u8>,
    ids: Vec<Range<usize>>,
}

/// Whether `chunk`, whose bytes are dashes or from `0` to `f`, has digits, hex letters and no other such byte.
#[inline(always)]
pub fn is_mixed_hex(chunk: &[u8; ID_CHUNK_BYTES]) -> bool {
    let chunk: i8x16 = cast(*chunk);
    let [from_digit, above_digit, from_letter] =
        [b'/', b'9', b'`'].map(|byte| chunk.simd_gt(i8x16::splat(byte as i8)).to_bitmask());
    above_digit == from_letter && from_letter != 0 && from_digit != from_letter
}

impl Variation {
    /// `ranges` has the value of each of `fields` in `text`. Returns `None` if a name's digits cannot be located.
    pub fn find(
        text: &[u8],
        format: LineFormat,
        fields: &[Field<'_>],
        ranges: &[Range<usize>],
    ) -> Option<Variation> {
        // A numeric escape can spell any name.
        if memchr::memchr_iter(b'\\', text)
            .any(|index| matches!(text.get(index + 1), Some(b'u' | b'x')))
        {
            return None;
        }
        let mut variation = Variation {
            least: text.to_vec(),
            ranges: vec![0; text.len()],
            ids: Vec::new(),
        };
        let mut end = 0;
        while let start = find_digit(text, end)
            && start < text.len()
        {
            if let Some(id) = find_id(text, start) {
                end = id.end;
                id.clone()
                    .filter(|&index| text[index] != b'-')
                    .for_each(|index| variation.allow(index, b'f'));
                variation.ids.push(id);
            } else {
                end = skip_while(text, start, |byte| byte.is_ascii_digit());
                if !is_syntax(text, start..end, format) {
                    (start..end).for_each(|index| variation.allow(index, b'9'));
                }
            }
        }
        for (field, range) in fields.iter().zip(ranges) {
            if find_digit(field.name, 0) < field.name.len() {
                variation.fix(text, super::locate(text, field.name)?);
            }
            if field.role != Role::Time {
                variation.fix_candidate(text, field.role, range.clone());
            }
        }
        Some(variation)
    }

    /// Keeps the value at `range` as valid or invalid for `role` as it is.
    pub fn fix_candidate(&mut self, text: &[u8], role: Role, range: Range<usize>) {
        let is_whole_value = |id: &Range<usize>| {
            id.end == range.end
                && text.get(range.start..id.start).is_some_and(|prefix| {
                    [b"", UUID_PREFIX.as_bytes(), ZERO_HIGH_HALF].contains(&prefix)
                })
        };
        match role {
            Role::Message | Role::Service | Role::Other => {}
            Role::TraceId | Role::RequestId | Role::SpanId | Role::ParentSpanId
                if self.ids.iter().any(is_whole_value) => {}
            _ => self.fix(text, range),
        }
    }

    /// Lets the byte at `index` be from `0` to `last`.
    fn allow(&mut self, index: usize, last: u8) {
        (self.least[index], self.ranges[index]) = (b'0', last - b'0');
    }

    fn fix(&mut self, text: &[u8], range: Range<usize>) {
        self.least[range.clone()].copy_from_slice(&text[range.clone()]);
        self.ranges[range].fill(0);
    }

    pub fn get_variability(&self, range: Range<usize>) -> Variability {
        let is_irregular = |id: &Range<usize>| {
            let is_whole_word =
                range.start <= id.start && id.end <= range.end && id.len() != UUID_BYTES;
            id.start < range.end && range.start < id.end && !is_whole_word
        };
        match self.ranges[range.clone()].iter().any(|&range| range > 0) {
            false => Variability::Constant,
            true if self.ids.iter().any(is_irregular) => Variability::Any,
            true => Variability::Digits,
        }
    }

    pub fn get_bounds(&self) -> Bounds {
        Bounds::new(&self.least, &self.ranges)
    }

    pub fn list_id_chunks(&self) -> Box<[u16]> {
        self.ids
            .iter()
            .flat_map(list_chunk_starts)
            .map(|start| start as u16)
            .collect()
    }
}

fn list_chunk_starts(id: &Range<usize>) -> impl Iterator<Item = usize> + use<> {
    let last_start = id.end - ID_CHUNK_BYTES;
    id.clone()
        .step_by(ID_CHUNK_BYTES)
        .map(move |start| start.min(last_start))
}

/// The variable part of the lower-case hex ID or UUID whose first digit is at `digit`, if no parser could take it for a key, a
/// logger's name or an escape when it starts with a letter.
fn find_id(text: &[u8], digit: usize) -> Option<Range<usize>> {
    let mut start = text[..digit]
        .iter()
        .rposition(|byte| !byte.is_ascii_alphabetic())
        .map_or(0, |index| index + 1);
    let end = skip_alphanumeric(text, digit, *b"-");
    let id = &text[start..end];
    let is_id = match id.as_chunks() {
        (chunks @ ([_] | [_, _]), []) => chunks.iter().all(is_lowercase_hex),
        _ => compact_uuid(id).is_some(),
    };
    let range = end - strip_zero_high_half(id).len()..end;
    if !is_id
        || !list_chunk_starts(&range)
            .all(|start| text[start..].first_chunk().is_some_and(is_mixed_hex))
    {
        return None;
    }
    start -= if id.len() == UUID_BYTES && text[..start].ends_with(UUID_PREFIX.as_bytes()) {
        UUID_PREFIX.len()
    } else {
        0
    };
    let next_column = skip_while(text, end, |byte| b" \t|],;".contains(&byte));
    let is_delimited = matches!(
        text[..start],
        [] | [.., b' ' | b'\t' | b'"' | b'=' | b':' | b',' | b'[' | b'(']
    ) && match text[end..] {
        [] | [b'"' | b']' | b')' | b'}' | b',' | b'\n', ..] => true,
        [b' ', ..] => text.get(next_column) != Some(&b'-'),
        _ => false,
    };
    is_delimited.then_some(range)
}

/// Whether a parser may look for certain values of the run of digits `digits`.
fn is_syntax(text: &[u8], digits: Range<usize>, format: LineFormat) -> bool {
    let (before, after) = (&text[..digits.start], &text[digits.end..]);
    let find_last = |is_found: fn(&u8) -> bool| {
        before
            .iter()
            .rposition(is_found)
            .map_or(0, |index| index + 1)
    };
    let is_one_digit_syntax = || {
        let word = &before[find_last(|byte| !byte.is_ascii_alphabetic())..];
        let label = &before[..find_last(|byte| !b"_-. ".contains(byte))];
        // `DEBUG2`, the label `b3`, the version of a trace's root, and RFC 5424's version.
        Level::parse(word).is_some()
            || matches!(label, [.., b'b' | b'B'])
            || before.ends_with(ROOT_MEMBER.as_bytes())
            || text.starts_with(b"<") && before.ends_with(b">")
    };
    let precedes_trace_id = || matches!(after, [b'-', id @ ..] if id.get(..32).is_some_and(|id| id.iter().all(u8::is_ascii_hexdigit)));
    // The others are syslog's priority and escapes, and the version of a `traceparent`.
    digits.len() == 1 && is_one_digit_syntax()
        || before == b"<"
        || format == LineFormat::Syslog && before.ends_with(b"#")
        || precedes_trace_id()
}
