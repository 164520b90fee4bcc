//! Cuts the IDs from a propagation header.

use super::classify::is_present;
use super::classify::is_words;
use super::key::is_canonical;
use super::{MAX_ID_BYTES, is_hex_id, is_unpadded_id, is_uuid};
use crate::scan::skip_alphanumeric;
use crate::tables::ids::{
    ID_TERMINATORS, PARENT_MEMBER, RESOURCE_PREFIX, ROOT_MEMBER, VALUE_LABELS, WIDE_BRACKETS,
    WRAPPER_TYPES,
};
use crate::tables::starts_with_any;

/// The length of a W3C `traceparent` of version 0.
pub const TRACEPARENT_BYTES: usize = 55;

/// `value` without the brackets, quotes and [`WRAPPER_TYPES`] that a layout or a type's formatting puts around an ID.
pub fn unwrap_id(mut value: &[u8]) -> &[u8] {
    loop {
        value = value.trim_ascii();
        if let Some(id) = cut_id_from_sentence(value) {
            return id;
        }
        if value.last().is_none_or(u8::is_ascii_alphanumeric) {
            return value;
        }
        let untyped = WRAPPER_TYPES
            .iter()
            .find_map(|name| value.strip_prefix(name.as_bytes()));
        let wrapped = untyped.unwrap_or(value);
        value = match wrapped {
            // A template's placeholder.
            [b'{', b'{', ..] => return value,
            [b'[', inner @ .., b']']
            | [b'(', inner @ .., b')']
            | [b'{', inner @ .., b'}']
            | [b'<', inner @ .., b'>']
            | [b'"', inner @ .., b'"']
            | [b'`', inner @ .., b'`']
            | [b'\'', inner @ .., b'\'']
                if is_wrapped_id(wrapped) =>
            {
                inner
            }
            _ => return value,
        };
    }
}

/// The ID that `value` starts with, if one of [`ID_TERMINATORS`] follows it.
fn cut_id_from_sentence(value: &[u8]) -> Option<&[u8]> {
    let inner = (WIDE_BRACKETS.iter()).find_map(|bracket| value.strip_prefix(bracket.as_bytes()));
    let value = inner.unwrap_or(value);
    let (id, rest) = value.split_at(skip_alphanumeric(value, 0, *b"-_"));
    let is_whole = match rest {
        [] => false,
        // An ellipsis may also shorten an ID.
        _ if starts_with_any(rest, &ID_TERMINATORS[..2]) => {
            is_uuid(id) || id.len() == 32 && is_hex_id(id)
        }
        _ => starts_with_any(rest, &ID_TERMINATORS),
    };
    is_whole.then_some(id)
}

/// Whether the brackets or quotes of `wrapped` hold one ID. A word there is a mark such as `[FILTERED]`.
fn is_wrapped_id(wrapped: &[u8]) -> bool {
    let inner = wrapped[1..wrapped.len() - 1].trim_ascii();
    !inner.contains(&b' ') && (!is_words(wrapped) || is_hex_id(inner))
}

/// The IDs in a field's value, which is a bare trace ID or a propagation header.
#[derive(Clone, Copy, Debug, Default)]
pub struct Carrier<'a> {
    pub trace_id: &'a [u8],
    pub span_id: Option<&'a [u8]>,
    pub parent_span_id: Option<&'a [u8]>,
}

impl<'a> Carrier<'a> {
    fn from_trace_id(trace_id: &'a [u8]) -> Carrier<'a> {
        Carrier {
            trace_id,
            ..Carrier::default()
        }
    }

    /// Cuts the IDs from `value`, a header or a bare ID. Returns `None` if it means "no trace".
    pub fn parse(value: &'a [u8]) -> Option<Carrier<'a>> {
        let value = unwrap_id(value);
        let unlabelled = VALUE_LABELS
            .iter()
            .find_map(|label| value.strip_prefix(label.as_bytes()));
        let value = unlabelled.map_or(value, unwrap_id);
        let carrier = Carrier::parse_header(value).unwrap_or(Carrier::from_trace_id(value));
        is_present(carrier.trace_id).then_some(carrier)
    }

    /// Parses a valid W3C `traceparent`. A header that was sent several times must name one trace.
    pub fn parse_traceparent(value: &'a [u8]) -> Option<Carrier<'a>> {
        let parse_one = |value: &'a [u8]| {
            let (header, rest) = value.trim_ascii().split_at_checked(TRACEPARENT_BYTES)?;
            let (version, trace_id, caller) = (&header[..2], &header[3..35], &header[36..52]);
            let is_hex = |digits: &[u8]| digits.iter().all(u8::is_ascii_hexdigit);
            let is_id =
                |id: &[u8]| is_canonical(id) || is_hex(id) && id.iter().any(|&byte| byte != b'0');
            let is_valid = [header[2], header[35], header[52]] == [b'-'; 3]
                && is_hex(version)
                && is_hex(&header[53..])
                && !version.eq_ignore_ascii_case(b"ff")
                && (rest.is_empty() || version != b"00" && rest[0] == b'-')
                && is_id(trace_id)
                && is_id(caller);
            is_valid.then_some(Carrier {
                trace_id,
                span_id: None,
                parent_span_id: Some(caller),
            })
        };
        if value.len() == TRACEPARENT_BYTES {
            return parse_one(value);
        }
        let mut copies = value.split(|&byte| byte == b',').map(parse_one);
        let first = copies.next()??;
        copies
            .all(|copy| copy.is_some_and(|copy| copy.trace_id == first.trace_id))
            .then_some(first)
    }

    /// Whether `value` has the form of a header with a trace and a span, which no other value has.
    pub fn has_header_form(value: &[u8]) -> bool {
        Carrier::parse_header(value).is_some_and(|ids| ids.span_id.or(ids.parent_span_id).is_some())
    }

    /// Returns `None` if `value` has the form of no header.
    fn parse_header(value: &'a [u8]) -> Option<Carrier<'a>> {
        if value.len() < 32 || value.len() > 4 * MAX_ID_BYTES || is_uuid(value) {
            return None;
        }
        let find_member = |name: &str| {
            value
                .split(|byte| b";,".contains(byte))
                .find_map(|part| part.strip_prefix(name.as_bytes()))
        };
        if let Some(trace_id) = find_member(ROOT_MEMBER) {
            return Some(Carrier {
                trace_id,
                span_id: None,
                parent_span_id: find_member(PARENT_MEMBER),
            });
        }
        if value.starts_with(RESOURCE_PREFIX.as_bytes()) {
            return value
                .rsplit(|&byte| byte == b'/')
                .next()
                .map(Carrier::from_trace_id);
        }
        // The hierarchical `|trace.span.`.
        if let [b'|', ids @ .., b'.'] = value
            && let Some((trace_id, [b'.', caller @ ..])) = ids.split_at_checked(32)
            && is_hex_id(trace_id)
        {
            return Some(Carrier {
                trace_id,
                span_id: None,
                parent_span_id: Some(caller).filter(|id| is_hex_id(id)),
            });
        }
        let mut parts = value.split(|byte| matches!(byte, b'-' | b':' | b'/' | b'%'));
        let (trace_id, span_id, parent_span_id) = match std::array::from_fn(|_| {
            parts.next().unwrap_or(b"")
        }) {
            // W3C: the span is the caller's.
            [[_, _], trace, caller, [_, _, ..]] if is_hex_id(trace) && is_hex_id(caller) => {
                (trace, None, Some(caller))
            }
            // `trace:span:parent:flags`, which may leave out leading zeros.
            [trace, span, parent, [_] | [_, _]]
                if value.get(trace.len()) == Some(&b':')
                    && is_unpadded_id(trace)
                    && is_unpadded_id(span) =>
            {
                (trace, Some(span), Some(parent))
            }
            // The same with URL-encoded colons.
            [
                trace,
                [b'3', b'A', span @ ..],
                [b'3', b'A', parent @ ..],
                [b'3', b'A', ..],
            ] if value.get(trace.len()) == Some(&b'%')
                && is_unpadded_id(trace)
                && is_unpadded_id(span) =>
            {
                (trace, Some(span), Some(parent))
            }
            // B3 has the sampling flag before the parent.
            [trace, span, _, parent] if is_hex_id(trace) && span.len() == 16 && is_hex_id(span) => {
                (
                    trace,
                    Some(span),
                    Some(parent).filter(|parent| is_hex_id(parent)),
                )
            }
            // `trace/span;options`, with the span in decimal.
            [trace, ..] if is_hex_id(trace) && value.get(32) == Some(&b'/') => (trace, None, None),
            _ => return None,
        };
        Some(Carrier {
            trace_id,
            span_id,
            parent_span_id,
        })
    }
}
