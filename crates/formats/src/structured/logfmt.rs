//! Lines that consist of `key=value` pairs only.

use crate::escape::unescape;
use crate::fields::name_table::{KeySyntax, NameId};
use crate::fields::predicted::{self, Position};
use crate::fields::record::Record;
use crate::scan::{find_any, find_closing_quote, is_blank, skip_alphanumeric};
use crate::structured::delimiters::{
    LEAD_BYTES, find_typographic_value, is_pair_separator, skip_spaces, strip_angle_brackets,
};
use crate::structured::json_scanner::Scalar;

/// The bytes of a key beside letters and digits.
pub const KEY_PUNCTUATION: [u8; 4] = *b"_.-@";

/// The key of the pair that `line` starts with.
#[inline]
pub fn find_first_key(line: &[u8]) -> Option<&[u8]> {
    if !matches!(line.first()?, b'a'..=b'z' | b'A'..=b'Z' | b'_' | b'@') {
        return None;
    }
    let end = skip_alphanumeric(line, 1, KEY_PUNCTUATION);
    (line.get(end) == Some(&b'=')).then(|| &line[..end])
}

/// Whether `line` ends inside a quoted value. `is_open` says that it starts inside one.
pub fn has_open_quote(line: &[u8], mut is_open: bool) -> bool {
    let mut index = 0;
    loop {
        let quote = match is_open {
            true => find_closing_quote(line, index).map(|(quote, _)| quote),
            false => memchr::memchr(b'"', &line[index..]).map(|offset| index + offset),
        };
        let Some(quote) = quote else {
            return is_open;
        };
        (index, is_open) = (quote + 1, !is_open);
    }
}

/// Adds the pairs of `line` to `record`. Returns `None` at the first word that is not a pair; the pairs
/// before it have been added. `is_derived` says that `line` is part of another field's value.
pub fn add_pairs<'a>(record: &mut Record<'a>, line: &'a [u8], is_derived: bool) -> Option<()> {
    find_first_key(line)?;
    let mut position = Position {
        index: 0,
        previous: NameId::START,
    };
    loop {
        position = predicted::add_pairs(
            record,
            KeySyntax::Logfmt,
            line,
            position,
            is_derived,
            find_plain_end,
        );
        if skip_spaces(line, position.index) == line.len() {
            break;
        }
        position = add_unpredicted_pair(record, line, position, is_derived)?;
    }
    if record.is_full() {
        record.add_column(unescape(line, record.arena));
    }
    Some(())
}

const END_BYTES: [u8; 5] = [b' ', b'\t', LEAD_BYTES[0], LEAD_BYTES[1], LEAD_BYTES[2]];

/// The end of the unquoted value at `start`, unless [`find_bare_value`] has to decide it.
#[inline(always)]
fn find_plain_end(line: &[u8], start: usize) -> Option<usize> {
    let end = find_any(line, start, END_BYTES);
    let is_delimited = line.get(end).is_none_or(|&byte| is_blank(byte));
    (is_delimited && !matches!(line[end - 1], b',' | b'\'' | b'>')).then_some(end)
}

/// The unquoted value at `start`, and its end.
fn find_bare_value(line: &[u8], start: usize) -> Option<(&[u8], usize)> {
    let mut end = find_any(line, start, END_BYTES);
    while end < line.len() && !is_blank(line[end]) && !is_pair_separator(line, end) {
        end = find_any(line, end + 1, END_BYTES);
    }
    // `a=1, b=2` is a sentence, whose values do not include the comma. `a='b c'` is text too.
    (!matches!(line[end - 1], b',' | b'\'')).then(|| (strip_angle_brackets(&line[start..end]), end))
}

#[inline(never)]
fn add_unpredicted_pair<'a>(
    record: &mut Record<'a>,
    line: &'a [u8],
    position: Position,
    mut is_derived: bool,
) -> Option<Position> {
    let rest = &line[position.index..];
    let key_start = skip_spaces(rest, 0);
    let equals = find_any(rest, key_start, [b'=', b' ', b'"', b'\t']);
    if *rest.get(equals)? != b'=' || equals == key_start || (key_start == 0 && position.index > 0) {
        return None;
    }
    let key = record.names.learn(
        KeySyntax::Logfmt,
        position.previous,
        &rest[..=equals],
        key_start..equals,
    );
    let start = position.index + equals + 1;
    let (value, index) = if line.get(start) == Some(&b'"') {
        let (quote, has_escape) = find_closing_quote(line, start + 1)?;
        (
            Scalar {
                text: &line[start + 1..quote],
                has_escape,
            },
            quote + 1,
        )
    } else {
        let (text, end) =
            find_typographic_value(line, start).or_else(|| find_bare_value(line, start))?;
        // A phrase that is copied from the line has the brackets or quotes, so they stay in a value.
        if text.len() < end - start && !std::mem::replace(&mut is_derived, true) {
            record.add_column(&line[start..end]);
        }
        (
            Scalar {
                text,
                has_escape: false,
            },
            end,
        )
    };
    record.add(
        key.name,
        value.decode(record.arena),
        is_derived && !value.has_escape,
        key.meaning,
    );
    Some(Position {
        index,
        previous: key.id,
    })
}
