//! The text that a program wrote, from the bytes of its event.

use crate::escape::decode_escapes;
use crate::framing::envelope::Envelope;
use crate::framing::line::trim_line;
use crate::structured::{journal, journal_json};
use bumpalo::Bump;

/// [`crate::Event::raw`] without its Docker, CRI or journal envelopes and its final line break. It keeps color codes.
pub fn unwrap_output<'a>(raw: &'a [u8], arena: &'a Bump) -> &'a [u8] {
    let raw = trim_line(raw);
    if journal::is_entry_start(raw) {
        return trim_line(journal::find_message(raw).unwrap_or(raw));
    }
    let mut lines = raw.split(|&byte| byte == b'\n');
    let is_one_line = memchr::memchr(b'\n', raw).is_none();
    let first_line = if is_one_line { Some(raw) } else { lines.next() };
    let Some(first) = first_line.and_then(|line| unwrap_piece(line, arena)) else {
        return raw;
    };
    if is_one_line {
        return trim_line(first.0);
    }
    let mut output = bumpalo::collections::Vec::with_capacity_in(raw.len(), arena);
    let others = lines.map(|line| unwrap_piece(line, arena).unwrap_or((line, false)));
    for (text, is_partial) in std::iter::once(first).chain(others) {
        output.extend_from_slice_copy(text);
        output.extend((!is_partial).then_some(b'\n'));
    }
    trim_line(output.into_bump_slice())
}

/// The content of the envelope `line`, and whether it goes on in the next one.
fn unwrap_piece<'a>(line: &'a [u8], arena: &'a Bump) -> Option<(&'a [u8], bool)> {
    let (content, is_partial) = match journal_json::find_entry_time(line) {
        Some(_) => (
            journal_json::get_message(line, arena),
            journal_json::is_partial(line),
        ),
        None => Envelope::parse(trim_line(line)).map(|it| (it.content, it.is_partial))?,
    };
    let text = match content.has_escape {
        true => decode_escapes(content.text, arena).0,
        false => content.text,
    };
    Some((text, is_partial))
}
