//! Lines that consist of `key=value` pairs only.

use crate::escape::unescape;
use crate::json::Scalar;
use crate::record::Record;
use crate::scan::{find_any, find_closing_quote, is_blank, skip_while};

pub fn is_key_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'.' | b'-' | b'@')
}

/// The key of the pair that `line` starts with.
#[inline]
pub fn find_first_key(line: &[u8]) -> Option<&[u8]> {
    if !matches!(line.first()?, b'a'..=b'z' | b'A'..=b'Z' | b'_' | b'@') {
        return None;
    }
    let end = skip_while(line, 1, is_key_byte);
    (line.get(end) == Some(&b'=')).then(|| &line[..end])
}

/// Adds the pairs of `line` to `record`. Returns `None` at the first word that is not a pair; the pairs
/// before it have been added. `is_derived` says that `line` is part of another field's value.
pub fn add_pairs<'a>(record: &mut Record<'a>, line: &'a [u8], is_derived: bool) -> Option<()> {
    find_first_key(line)?;
    let mut index = 0;
    let mut overflow_start = None;
    while index < line.len() {
        let equals = find_any(line, index, [b'=', b' ', b'"', b'\t']);
        if *line.get(equals)? != b'=' || equals == index {
            return None;
        }
        let (value, end) = if line.get(equals + 1) == Some(&b'"') {
            let (quote, has_escape) = find_closing_quote(line, equals + 2)?;
            (Scalar { text: &line[equals + 2..quote], has_escape }, quote + 1)
        } else {
            let end = find_any(line, equals + 1, [b' ', b'\t']);
            (Scalar { text: &line[equals + 1..end], has_escape: false }, end)
        };
        if record.is_full() {
            overflow_start.get_or_insert(index);
        }
        record.add_named(&line[index..equals], value.decode(record.arena), is_derived && !value.has_escape);
        index = skip_while(line, end, is_blank);
        // `a=1, b=2` is a sentence, whose values do not include the comma.
        if index < line.len() && (index == end || line[end - 1] == b',') {
            return None;
        }
    }
    if let Some(start) = overflow_start {
        record.add_column(unescape(&line[start..], record.arena));
    }
    Some(())
}
