//! The lines into which `insitu-journal` decodes entries. An event of several entries has the fields of the first, and the
//! messages of all.

use crate::escape::{ESCAPE, strip_color, unescape};
use crate::fields::rank::{Origin, Rank, priority};
use crate::fields::record::Record;
use crate::framing::line::trim_line;
use crate::framing::trace_extent;
use crate::parse::{add_logged_fields, add_message_fields};
use crate::scan::{find_any, parse_decimal};
use crate::structured::json_scanner::{Scalar, Scanner};
use crate::structured::{json, logfmt};
use crate::tables::equals_any;
use crate::{Field, Format, LineFormat, Role};
use bumpalo::Bump;
use memchr::memmem::Finder;
use std::ops::Range;
use std::sync::LazyLock;

const CURSOR_START: &[u8] = br#"{"__CURSOR":"s="#;
const TIME_START: &[u8] = br#"","__REALTIME_TIMESTAMP":""#;
const MONOTONIC_START: &[u8] = br#"","__MONOTONIC_TIMESTAMP":""#;
/// The further fields that `journalctl --unit` and `--user-unit` match. A filter on `unit` matches `UNIT` by its name.
const OTHER_UNIT_NAMES: [&str; 6] = [
    "COREDUMP_UNIT",
    "COREDUMP_USER_UNIT",
    "OBJECT_SYSTEMD_UNIT",
    "OBJECT_SYSTEMD_USER_UNIT",
    "USER_UNIT",
    "_SYSTEMD_USER_UNIT",
];

/// The members that [`find_value`] finds.
#[derive(Clone, Copy)]
pub enum Member {
    Message,
    StreamId,
    ProcessId,
    LineBreak,
    ContainerId,
    ContainerPartial,
    Priority,
}

/// The `__REALTIME_TIMESTAMP` of `line`, if that starts like an entry. journalctl's own lines have their keys in any order.
#[inline(always)]
pub fn find_entry_time(line: &[u8]) -> Option<&[u8]> {
    find_time_after_cursor(line.strip_prefix(CURSOR_START)?)
}

#[inline(never)]
fn find_time_after_cursor(text: &[u8]) -> Option<&[u8]> {
    let text = text[find_any(text, 0, [b'"'])..].strip_prefix(TIME_START)?;
    let (time, rest) = text.split_at(find_any(text, 0, [b'"']));
    rest.starts_with(MONOTONIC_START).then_some(time)
}

/// Whether `text` is of the journal, and may have a value as an array of its bytes, in which no search for a word finds it.
#[inline]
pub fn may_have_byte_array(text: &[u8]) -> bool {
    static ARRAY_START: LazyLock<Finder> = LazyLock::new(|| Finder::new(br#"":["#));
    // A quote inside a string follows a backslash, and a key ends in none.
    find_entry_time(text).is_some() && ARRAY_START.find_iter(text).any(|it| text[it - 1] != b'\\')
}

/// Where the JSON value of `member` is in the entry `line`. No string has the key, since its quotes would be escaped.
pub fn find_value(line: &[u8], member: Member) -> Option<Range<usize>> {
    static KEYS: LazyLock<[Finder; 7]> = LazyLock::new(|| {
        [
            r#","MESSAGE":"#,
            r#","_STREAM_ID":"#,
            r#","_PID":"#,
            r#","_LINE_BREAK":"#,
            r#","CONTAINER_ID_FULL":"#,
            r#","CONTAINER_PARTIAL_MESSAGE":"#,
            r#","PRIORITY":"#,
        ]
        .map(Finder::new)
    });
    let key = &KEYS[member as usize];
    let index = key.find(line)? + key.needle().len();
    let length = Scanner { text: line, index }.skip_value()?.len();
    Some(index..index + length)
}

pub fn get_value(line: &[u8], member: Member) -> &[u8] {
    find_value(line, member).map_or(b"", |range| &line[range])
}

/// Whether journald has cut a long line after the entry `line`.
pub fn is_cut(line: &[u8]) -> bool {
    get_value(line, Member::LineBreak) == br#""line-max""#
}

/// Whether journald or a container's runtime has cut a long line after the entry `line`.
pub fn is_partial(line: &[u8]) -> bool {
    is_cut(line) || get_value(line, Member::ContainerPartial) == br#""true""#
}

/// How many blanks journald has stripped from the end of a piece, of which `length` bytes are left. It cuts at `LineMax`,
/// which is set in KiB. The first piece of a line may also have lost a priority such as `<3>`.
fn count_stripped_blanks(length: usize, is_first: bool) -> usize {
    const MAX_BLANK_COUNT: usize = 128;
    match length.next_multiple_of(1024) - length {
        count if is_first && count == "<3>".len() || count > MAX_BLANK_COUNT => 0,
        count => count,
    }
}

/// The bytes of `value`, if it is an array of numbers.
fn decode_byte_array<'a>(value: &[u8], arena: &'a Bump) -> Option<&'a [u8]> {
    let numbers = value.strip_prefix(b"[")?.strip_suffix(b"]")?;
    let bytes =
        (numbers.split(|&byte| byte == b',')).map(|it| u8::try_from(parse_decimal(it)?).ok());
    Some(arena.alloc_slice_copy(&bytes.collect::<Option<Vec<u8>>>()?))
}

/// The `MESSAGE` of the entry `line`. It is empty unless the entry has exactly one.
pub fn get_message<'a>(line: &'a [u8], arena: &'a Bump) -> Scalar<'a> {
    let value = get_value(line, Member::Message);
    Scanner::new(value).take_string().unwrap_or_else(|| Scalar {
        text: decode_byte_array(value, arena).unwrap_or_default(),
        has_escape: false,
    })
}

/// Appends a string with `bytes`, but without their color codes. The parser needs no other escapes than these.
fn write_string(output: &mut Vec<u8>, bytes: &[u8], arena: &Bump) {
    let has_color = bytes.contains(&ESCAPE);
    let bytes = if has_color {
        strip_color(bytes, arena)
    } else {
        bytes
    };
    output.push(b'"');
    for &byte in trim_line(bytes) {
        output.extend(matches!(byte, b'"' | b'\\').then_some(b'\\'));
        output.push(byte);
    }
    output.push(b'"');
}

/// Appends `text`, which consists of whole JSON tokens, with a string in place of each array of numbers.
fn write_decoded_arrays(output: &mut Vec<u8>, mut text: &[u8], arena: &Bump) {
    while !text.is_empty() {
        let length = match text {
            [b'"', ..] | [b'[', b'0'..=b'9', ..] => {
                Scanner::new(text).skip_value().unwrap_or(text).len()
            }
            _ => 1,
        };
        let token;
        (token, text) = text.split_at(length);
        match decode_byte_array(token, arena) {
            Some(bytes) => write_string(output, bytes, arena),
            None => output.extend_from_slice(token),
        }
    }
}

/// The first entry of `text` without byte arrays and with the messages of all entries. The second result has the lines
/// that follow a whole JSON or logfmt record in place of that.
#[cold]
fn join_entries<'a>(text: &'a [u8], arena: &'a Bump) -> (&'a [u8], &'a [u8]) {
    let first = &text[..find_any(text, 0, [b'\n'])];
    let (mut object, mut message, mut rest) = (Vec::new(), Vec::new(), &[][..]);
    match find_value(first, Member::Message).filter(|_| first.len() < text.len()) {
        None => write_decoded_arrays(&mut object, first, arena),
        Some(range) => {
            for line in text.split(|&byte| byte == b'\n') {
                let piece = get_message(line, arena).decode(arena);
                let is_first = matches!(message.last(), None | Some(b'\n'));
                message.extend_from_slice(trim_line(piece));
                if is_cut(line) {
                    let blank_count = count_stripped_blanks(piece.len(), is_first);
                    message.extend(std::iter::repeat_n(b' ', blank_count));
                }
                message.extend((!is_partial(line)).then_some(b'\n'));
            }
            let message = trim_line(strip_color(&message, arena));
            let line = &message[..find_any(message, 0, [b'\n'])];
            let is_record = match line {
                [b'{', ..] => json::update_depth(0, line) == 0,
                _ => logfmt::find_first_key(line).is_some() && !logfmt::has_open_quote(line, false),
            };
            let own;
            (own, rest) = message.split_at(if is_record { line.len() } else { message.len() });
            write_decoded_arrays(&mut object, &first[..range.start], arena);
            write_string(&mut object, own, arena);
            write_decoded_arrays(&mut object, &first[range.end..], arena);
        }
    }
    (arena.alloc_slice_copy(&object), rest)
}

/// Adds the fields of `text`, whose lines are the entries of one event.
#[inline(never)]
pub fn add_entries<'a>(record: &mut Record<'a>, format: &'a Format, text: &'a [u8]) {
    let has_several_lines = memchr::memchr(b'\n', text).is_some();
    let (object, rest) = match has_several_lines || may_have_byte_array(text) {
        true => join_entries(text, record.arena),
        false => (text, &[][..]),
    };
    record.format = LineFormat::Journal;
    if json::add_object(record, object, false) != Some(object.len()) {
        record.add_column(unescape(object, record.arena));
    }
    let find_index = |name: &[u8]| record.fields.iter().position(|field| field.name == name);
    let time_names = [&b"_SOURCE_REALTIME_TIMESTAMP"[..], b"__REALTIME_TIMESTAMP"];
    let time_indexes = time_names.map(find_index);
    (time_indexes.into_iter().flatten()).any(|index| record.take_protocol_time(index));
    let message = record.canonical.message.unwrap_or_default();
    let entry_count = record.fields.len();
    add_message_fields(record);
    // Only journald writes the fields whose names start with an underscore.
    let (entry_fields, message_fields) = record.fields.split_at_mut(entry_count);
    for field in message_fields {
        if field.name == b"_SYSTEMD_UNIT"
            || field.name.starts_with(b"_") && entry_fields.iter().any(|own| own.name == field.name)
        {
            (field.name, field.name_id) = (b"", 0);
        }
    }
    record.extend_message(rest);
    add_output_level(record, format, message);
    if let Some(text) = record.canonical.message.filter(|_| has_several_lines) {
        trace_extent::review_level(record, format, text);
    }
    record.add_alias("unit", "_SYSTEMD_UNIT");
    for index in 0..entry_count {
        let field = record.fields[index];
        if field.name.ends_with(b"_UNIT")
            && equals_any(field.name, &OTHER_UNIT_NAMES)
            && !record.is_full()
        {
            // Filters match it. Aggregates take the writer's unit, since this one is not derived.
            record.fields.push(Field {
                name: b"unit",
                name_id: record.names.look_up(b"unit").meaning.name_id,
                ..field
            });
        }
    }
}

/// Every line of a service's output has the priority 6 unless it asks for another, and every line of a container's has that of
/// its stream. So the level that `message` would have in a file outranks that.
fn add_output_level<'a>(record: &mut Record<'a>, format: &'a Format, message: &'a [u8]) {
    let has_default_level = (record.get_field(Role::Level)).is_some_and(|field| {
        field.name == b"PRIORITY"
            && (field.value == b"6"
                && (record.find_field(b"_TRANSPORT")).is_some_and(|it| it.value == b"stdout")
                || record.find_field(b"CONTAINER_ID_FULL").is_some())
    });
    if has_default_level {
        let mut line = Record::new(record.arena, record.names);
        add_logged_fields(&mut line, format, message);
        let level = line.canonical.level;
        drop(line);
        if let Some(level) = level {
            record.add_level(b"", level, Rank::new(Origin::Embedded, priority::HEADER));
        }
    }
}
