//! Records whose every line has a header: a database's detail lines, and stack traces that syslog has split.

use crate::framing::stack_trace;
use crate::scan::{find_any, find_sequence, skip_alphanumeric, skip_while};
use crate::tables::layouts::CONTROL_ESCAPES;
use crate::tables::records::{CAUSE_PREFIXES, DETAIL_SEPARATOR, DETAIL_WORDS, FRAME_PREFIXES};
use crate::tables::{ends_with_any, equals_any, starts_with_any};
use crate::text::header::{Header, HeaderRules};

/// How much of a line can precede a word of [`DETAIL_WORDS`].
const MAX_PREFIX_BYTES: usize = 256;

/// The text before the upper-case word and the [`DETAIL_SEPARATOR`] that end the header of `line`, and that word.
#[inline]
pub fn split_severity(line: &[u8]) -> Option<(&[u8], &[u8])> {
    let line = &line[..line.len().min(MAX_PREFIX_BYTES)];
    let colon = find_sequence(line, DETAIL_SEPARATOR)?;
    let start = line[..colon]
        .iter()
        .rposition(|byte| !byte.is_ascii_uppercase() && !byte.is_ascii_digit())
        .map_or(0, |index| index + 1);
    (colon - start >= 3).then(|| line[..colon].split_at(start))
}

/// The text of a syslog line after its tag.
#[inline]
fn find_payload(line: &[u8]) -> Option<&[u8]> {
    Some(&line[find_sequence(line, *b": ")? + 2..])
}

/// Whether `text` has the form `at a.B.c(B.java:7)`.
pub fn is_unindented_call(text: &[u8]) -> bool {
    text.strip_prefix(b"at ").is_some_and(|frame| {
        frame.get(skip_alphanumeric(frame, 0, *b".$_/")) == Some(&b'(')
            && matches!(frame, [.., b')' | b']'])
    })
}

/// Whether `payload` continues a stack trace, or is a later part of a numbered message, such as `[7-2] text`.
#[inline]
fn is_continuing_payload(payload: &[u8]) -> bool {
    match payload {
        [b'[', rest @ ..] => {
            if let [.., b'-', b'1'] = rest[..find_any(rest, 0, [b']'])] {
                return false;
            }
            let dash = skip_while(rest, 0, |byte| byte.is_ascii_digit());
            let end = skip_while(rest, dash + 1, |byte| byte.is_ascii_digit());
            dash > 0
                && rest.get(dash) == Some(&b'-')
                && rest.get(end) == Some(&b']')
                && end > dash + 1
        }
        [b' ' | b'\t' | b'#', ..] => {
            let unescaped = payload
                .strip_prefix(CONTROL_ESCAPES[0].as_bytes())
                .unwrap_or(payload);
            starts_with_any(unescaped.trim_ascii_start(), &FRAME_PREFIXES)
        }
        [b'a', b't', b' ', ..] => is_unindented_call(payload),
        [b'a'..=b'z', ..] => {
            let name = &payload[..skip_alphanumeric(payload, 0, *b".$")];
            name.contains(&b'.') && stack_trace::is_trace_start(payload)
        }
        _ => starts_with_any(payload, &CAUSE_PREFIXES),
    }
}

/// Whether the text of the syslog line `line` starts with the name of an exception.
pub fn starts_exception(line: &[u8]) -> bool {
    find_payload(line).is_some_and(|payload| {
        payload.first().is_some_and(u8::is_ascii_lowercase) && stack_trace::is_trace_start(payload)
    })
}

fn is_detail(line: &[u8]) -> bool {
    split_severity(line).is_some_and(|(_, word)| equals_any(word, &DETAIL_WORDS))
}

/// Whether `line` starts with a word of [`DETAIL_WORDS`], as it does if the database's line prefix is empty.
pub fn is_bare_detail(line: &[u8]) -> bool {
    starts_with_any(line, &DETAIL_WORDS)
        && is_detail(line)
        && split_severity(line).is_some_and(|(prefix, _)| prefix.is_empty())
}

/// A cheap test that is true whenever [`is_continuation`] is.
#[inline(never)]
pub fn may_continue(line: &[u8]) -> bool {
    let start = &line[..line.len().min(MAX_PREFIX_BYTES)];
    let has_detail_word = |colon: usize| ends_with_any(&line[..colon], &DETAIL_WORDS);
    find_sequence(line, *b": ").is_some_and(|colon| {
        is_continuing_payload(&line[colon + 2..])
            || start
                .get(colon..)
                .and_then(|rest| find_sequence(rest, DETAIL_SEPARATOR))
                .is_some_and(|offset| has_detail_word(colon + offset))
    })
}

/// Like [`is_continuation`], without the lines of stack traces.
pub fn is_database_part(head: &[u8], line: &[u8], rules: HeaderRules) -> bool {
    (is_detail(line) || find_payload(line).is_some_and(|payload| payload.starts_with(b"[")))
        && is_continuation(head, line, rules)
}

/// Whether `line`, which has a header of its own, is part of the record that starts with `head`.
pub fn is_continuation(head: &[u8], line: &[u8], rules: HeaderRules) -> bool {
    if is_detail(line) {
        return split_severity(head).zip(split_severity(line)).is_some_and(
            |((head_prefix, _), (prefix, _))| {
                find_process_id(head_prefix).is_none_or(|id| Some(id) == find_process_id(prefix))
            },
        );
    }
    if !find_payload(line).is_some_and(is_continuing_payload) {
        return false;
    }
    let (Some(first), Some(next)) = (
        Header::parse(head, rules).syslog,
        Header::parse(line, rules).syslog,
    ) else {
        return false;
    };
    let find_number = |line: &'_ [u8], start: usize| {
        line[start..]
            .starts_with(b" [")
            .then(|| line[start..find_any(line, start, [b'-'])].to_vec())
    };
    (first.host, first.tag, first.process_id) == (next.host, next.tag, next.process_id)
        && find_number(line, next.end)
            .is_none_or(|number| Some(number) == find_number(head, first.end))
}

/// The first number in brackets.
fn find_process_id(prefix: &[u8]) -> Option<&[u8]> {
    memchr::memchr_iter(b'[', prefix).find_map(|bracket| {
        let end = skip_while(prefix, bracket + 1, |byte| byte.is_ascii_digit());
        (end > bracket + 1 && prefix.get(end) == Some(&b']')).then(|| &prefix[bracket + 1..end])
    })
}
