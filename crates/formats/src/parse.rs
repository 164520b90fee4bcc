//! Chooses the parser for one event's text.

use crate::escape::unescape;
use crate::fields::meaning::{MAX_KNOWN_NAME_BYTES, Meaning, is_client_name};
use crate::fields::rank::{Origin, priority};
use crate::fields::record::Record;
use crate::format::{Syntax, find_canonical_role};
use crate::framing::line::remove_carriage_returns;
use crate::framing::{crash, repeated_header, time_prefix, trace_extent};
use crate::scan::find_any;
use crate::structured::{journal, journal_json, json, logfmt, ltsv, otlp, quoted_object};
use crate::tables::conventions::{LINE_NAMES, SHIPPER_LINE_NAMES, SHIPPER_MARKERS};
use crate::tables::equals_any;
use crate::tables::records::POSTGRES_LEVEL_NAME;
use crate::text::free_text::FreeText;
use crate::text::inner_record::InnerRecord;
use crate::text::{ids, layout, pairs, tokens};
use crate::{Field, Format, Level, LineFormat, Reading, Role, text};
use regex::bytes::Regex;

/// How many fields of a record are compared with those inside its message.
pub const MAX_COMPARED_FIELDS: usize = 64;

/// Adds the fields of `text`, which is an event's decoded lines.
#[inline]
pub fn add_fields<'a>(record: &mut Record<'a>, format: &'a Format, text: &'a [u8]) {
    add_logged_fields(record, format, text);
    record.add_further_fields(format, text);
    if record.canonical.level == Some(Level::Warn) && crash::may_hide_crash(text) {
        record.mark_undecided(Reading::Level(Some(Level::Error)), None);
    }
}

#[inline(always)]
pub fn add_logged_fields<'a>(record: &mut Record<'a>, format: &'a Format, text: &'a [u8]) {
    let (syntax, file) = (&format.syntax, &format.context.layout);
    record.has_service_in_message = file.has_service_in_message && !format.has_configured_service;
    record.has_configured_service =
        format.has_configured_service || format.names_role(Role::Service);
    record.is_undated = file.is_undated;
    record.has_id_in_message = file.profile.has_message_slot();
    if journal_json::find_entry_time(text).is_some() {
        return journal_json::add_entries(record, format, text);
    }
    if matches!(syntax, Syntax::Auto) && add_json(record, text).is_some() {
        return;
    }
    if matches!(syntax, Syntax::Auto) && journal::is_entry_start(text) {
        journal::add_entry(record, text);
        return add_message_fields(record);
    }
    let line_end = memchr::memchr(b'\n', text).unwrap_or(text.len());
    let (text, line_end) = match text[..line_end] {
        [.., b'\r'] if line_end < text.len() => {
            (remove_carriage_returns(text, record.arena), line_end - 1)
        }
        _ => (text, line_end),
    };
    let line = &text[..line_end];
    record.first_byte = line.first().copied().unwrap_or_default();
    let record_end = match syntax {
        Syntax::Text => None,
        Syntax::Regex(regex) if add_groups(record, regex, line).is_some() => Some(line_end),
        Syntax::Regex(_) if add_json(record, text).is_some() => return,
        Syntax::Regex(_) | Syntax::Auto => add_logfmt(record, text, line_end)
            .or_else(|| ltsv::add_columns(record, line).map(|()| line_end)),
    };
    if let Some(end) = record_end {
        record.apply_numeric_level();
        record.join_date_and_time();
        let has_message = record.has(Role::Message);
        record.extend_message(&text[end..]);
        ids::add_message_ids(record);
        if has_message && record.format != LineFormat::Regex {
            add_message_pairs(record);
        }
    } else if let Some(spaced) = tokens::replace_header_or_object_spaces(line, record.arena) {
        let joined = record
            .arena
            .alloc_slice_copy(&[spaced, &text[line_end..]].concat());
        text::add_fields(record, file, joined, spaced.len());
        add_logged_spellings(record, &joined[..spaced.len()], line);
        mark_continuation(record, format, &joined[..spaced.len()]);
    } else {
        text::add_fields(record, file, text, line_end);
        mark_continuation(record, format, line);
    }
    if line_end < text.len() {
        trace_extent::review_level(record, format, text);
    }
    if matches!(text, [b'{', b' ' | b'\n', ..]) {
        quoted_object::add_inspected_record(record, text);
    }
    if record.canonical.timestamp.is_none() {
        // With other digits, a field that was passed over could have been the timestamp.
        record.depends_on_digits |= !record.passed_over.is_empty();
        if line.starts_with(b"{'") {
            quoted_object::add_time_and_level(record, line);
        } else {
            layout::TIME_ROWS.add_fields(record, line, 0);
        }
    }
}

/// Marks the event that starts with the text `line`, if that may also be the rest of an earlier event.
#[inline]
fn mark_continuation(record: &mut Record<'_>, format: &Format, line: &[u8]) {
    let file = &format.context.layout;
    if record.format == LineFormat::Access {
        return;
    }
    if (repeated_header::is_frame_with_header(line, file.header_rules)
        || record.envelope.is_some() && trace_extent::is_inside_trace(line))
        && format.event_start.is_none()
    {
        record.mark_undecided(Reading::Continuation, None);
    } else if record.envelope.is_none()
        && !matches!(format.syntax, Syntax::Regex(_))
        && time_prefix::may_be_continuation(record, file, line)
        && format.event_start.is_none()
    {
        record.mark_undecided(Reading::Continuation, Some("pattern"));
    }
}

/// Adds again, as it is in `line`, each named value whose Unicode spaces `spaced` has replaced. Filters match both
/// spellings. Aggregates take the first, since the second is not derived.
#[cold]
fn add_logged_spellings<'a>(record: &mut Record<'a>, spaced: &[u8], line: &'a [u8]) {
    // For each replaced space: its index in `spaced`, and how much later the bytes after it are in `line`.
    let mut shifts: Vec<(usize, usize)> = Vec::new();
    for index in memchr::memchr_iter(b' ', spaced) {
        let shift = shifts.last().map_or(0, |last| last.1);
        if let length @ 2.. = line[index + shift].leading_ones() as usize {
            shifts.push((index, shift + length - 1));
        }
    }
    let convert_index = |index: usize| {
        let earlier = &shifts[..shifts.partition_point(|shift| shift.0 < index)];
        index + earlier.last().map_or(0, |last| last.1)
    };
    for index in 0..record.fields.len() {
        let field = record.fields[index];
        let start = (field.value.as_ptr().addr()).wrapping_sub(spaced.as_ptr().addr());
        if !field.name.is_empty()
            && !record.is_full()
            && start < spaced.len()
            && let Some(value) =
                line.get(convert_index(start)..convert_index(start + field.value.len()))
            && value != field.value
        {
            record.fields.push(Field {
                value,
                role: Role::Other,
                is_derived: false,
                ..field
            });
        }
    }
}

#[inline]
fn add_json<'a>(record: &mut Record<'a>, text: &'a [u8]) -> Option<()> {
    let text = text.trim_ascii_start();
    if !text.starts_with(b"{") {
        return None;
    }
    let field_count = record.fields.len();
    let length = json::add_object(record, text, false);
    record.has_text_after_object = length.is_none();
    match length {
        Some(length)
            if record
                .get_field(Role::Time)
                .is_some_and(|field| otlp::is_time_name(field.name))
                && field_count == 0
                && length == text.len() =>
        {
            record.clear();
            otlp::add_record(record, text);
        }
        Some(length) if matches!(text[length..].trim_ascii(), b"" | b",") => {}
        Some(length) => {
            record.has_text_after_object = true;
            record.extend_message(remove_carriage_returns(&text[length..], record.arena))
        }
        None if record.fields.len() == field_count => return None,
        // A line that was cut off keeps the fields before the error, and all its words.
        None => record.add_fallback_message(unescape(text, record.arena)),
    }
    record.apply_conventions();
    add_message_fields(record);
    if let Some(message) = record.canonical.message
        && (record.get_field(Role::Level))
            .is_some_and(|field| field.name == POSTGRES_LEVEL_NAME.as_bytes())
    {
        let outer_count = record.fields.len();
        layout::MESSAGE_ROWS.add_fields(record, message, 0);
        remove_repeated_names(record, outer_count);
    }
    Some(())
}

/// Adds what the message of a structured record has: a whole record or log line that a shipper wrapped, or IDs.
/// In a record with neither a message nor a level, any field may have the wrapped record.
#[inline]
pub fn add_message_fields(record: &mut Record<'_>) {
    if let Some(&field) = record
        .get_field(Role::Message)
        .filter(|field| !field.name.is_empty())
    {
        let (message, field_count) = (field.value, record.fields.len());
        if message.starts_with(b"{") || logfmt::find_first_key(message).is_some() {
            add_embedded_record(record, field);
        } else if !record.has_own_level() && equals_any(field.name, &LINE_NAMES) {
            text::add_wrapped_fields(record, message);
        }
        if record.fields.len() == field_count {
            ids::add_message_ids(record);
            return add_message_pairs(record);
        }
        // The message is that of the record inside the field.
        if (record.get_field(Role::Message)).is_some_and(|inner| inner.value.len() < message.len())
        {
            ids::add_message_ids(record);
            return add_message_pairs(record);
        }
    } else if !record.has_own_level()
        && let Some(&field) = record.fields.iter().find(|field| {
            field.value.starts_with(b"{\"")
                && (1..=MAX_KNOWN_NAME_BYTES).contains(&field.name.len())
        })
        && !is_client_name(field.name)
    {
        add_embedded_record(record, field);
    }
    ids::add_message_ids(record);
}

/// Adds the record in `field`. In a shipper's record, one with a message of its own is the event's real record. An
/// application's record has a level or an ID of its own, and what its message shows is data.
#[inline(never)]
fn add_embedded_record<'a>(record: &mut Record<'a>, field: Field<'a>) {
    let message = field.value.trim_ascii_end();
    let is_application = match equals_any(field.name, &LINE_NAMES) {
        true => record.has_own_level() && !is_shipped(record, message),
        false => record.has_own_level() || record.has(Role::TraceId),
    };
    if (!is_application || equals_any(field.name, &SHIPPER_LINE_NAMES))
        && record.with_origin(Origin::Embedded, |record| {
            text::add_structured_message(record, message)
        })
    {
        return;
    }
    let (checkpoint, outer_count) = (record.save(), record.fields.len());
    let origin = if is_application || record.has_own_level() && !has_time_or_level(record, message)
    {
        Origin::Message
    } else {
        Origin::Embedded
    };
    let is_whole = record.with_origin(origin, |record| {
        json::add_object(record, message, true) == Some(message.len())
            || logfmt::add_pairs(record, message, true).is_some()
    });
    if !is_whole {
        return record.restore(checkpoint);
    }
    remove_repeated_names(record, outer_count);
}

/// Whether the JSON or logfmt `message` of `outer` has a time or a level, which pairs that are only data lack.
fn has_time_or_level(outer: &mut Record<'_>, message: &[u8]) -> bool {
    let mut inner = Record::new(outer.arena, outer.names);
    if json::add_object(&mut inner, message, true).is_none() {
        logfmt::add_pairs(&mut inner, message, true);
    }
    let (has_time, has_level) = (inner.has(Role::Time), inner.has(Role::Level));
    outer.depends_on_digits |= !has_level && (has_time || !inner.passed_over.is_empty());
    has_time || has_level
}

/// Whether the level of `record` is a transport's: it has a shipper's fields, or it has no trace ID and `message` is a
/// whole log record.
fn is_shipped(record: &mut Record<'_>, message: &[u8]) -> bool {
    SHIPPER_MARKERS
        .iter()
        .any(|marker| record.has_marker(marker))
        || !record.has(Role::TraceId)
            && InnerRecord::parse(record, message)
                .is_some_and(|inner| inner.timestamp.is_some() && inner.level.is_some())
}

/// Adds the `key=value` pairs in the message of a structured record, as those of a text line are. They supply no
/// canonical field.
#[inline]
pub fn add_message_pairs(record: &mut Record<'_>) {
    let has_equals = |text: &&[u8]| find_any(text, 0, [b'=']) < text.len();
    if let Some(message) = record.canonical.message.filter(has_equals) {
        let outer_count = record.fields.len();
        record.with_origin(Origin::Client, |record| {
            pairs::add_pairs_and_ids(record, message, FreeText::ALL)
        });
        remove_repeated_names(record, outer_count);
    }
}

/// Whether a query takes the two names for one: it ignores letter case and separators.
fn is_same_name(left: &[u8], right: &[u8]) -> bool {
    let [left, right] = [left, right].map(|name| {
        name.iter()
            .filter(|byte| !b"_-.".contains(byte))
            .map(u8::to_ascii_lowercase)
    });
    left.eq(right)
}

/// Makes the later fields unnamed if one of the first `outer_count` has their name. A second value under one name
/// would count twice in an aggregate.
pub fn remove_repeated_names(record: &mut Record<'_>, outer_count: usize) {
    let (outer, inner) = record.fields.split_at_mut(outer_count);
    for field in inner {
        if outer
            .iter()
            .take(MAX_COMPARED_FIELDS)
            .any(|own| is_same_name(own.name, field.name))
        {
            (field.name, field.name_id) = (b"", 0);
        }
    }
}

/// Adds the pairs of the logfmt record that `text` starts with, and returns its length. That is `line_end`, unless a
/// quoted value has a line break.
#[inline]
fn add_logfmt<'a>(record: &mut Record<'a>, text: &'a [u8], line_end: usize) -> Option<usize> {
    let start = line_end - text[..line_end].trim_ascii_start().len();
    logfmt::find_first_key(&text[start..line_end])?;
    let mut end = line_end;
    let mut is_open = end < text.len() && logfmt::has_open_quote(&text[..end], false);
    while is_open && end < text.len() {
        let next_end = find_any(text, end + 1, [b'\n']);
        is_open = logfmt::has_open_quote(&text[end..next_end], true);
        end = next_end;
    }
    record.format = LineFormat::Logfmt;
    let checkpoint = record.save();
    logfmt::add_pairs(record, &text[start..end], false)
        .map(|()| end)
        .or_else(|| {
            record.restore(checkpoint);
            None
        })
}

/// Adds the named groups of `regex`, the text between them, and the line's `key=value` pairs.
fn add_groups<'a>(record: &mut Record<'a>, regex: &'a Regex, line: &'a [u8]) -> Option<()> {
    let captures = regex.captures(line)?;
    record.format = LineFormat::Regex;
    let mut covered = 0;
    for (name, group) in regex.capture_names().zip(captures.iter()) {
        let (Some(name), Some(group)) = (name, group.filter(|group| !group.is_empty())) else {
            continue;
        };
        record.add_column(
            line.get(covered..group.start())
                .unwrap_or_default()
                .trim_ascii(),
        );
        covered = covered.max(group.end());
        match find_canonical_role(name) {
            Some(role) => record.add(
                name.as_bytes(),
                group.as_bytes(),
                false,
                Meaning::new(role, priority::HEADER),
            ),
            None => record.add_named(name.as_bytes(), group.as_bytes(), false),
        }
    }
    record.add_column(line[covered..].trim_ascii());
    if !regex.capture_names().any(|name| name == Some("message")) {
        record.add_fallback_message(line);
    }
    // Pairs are cut from single values, so that each is derived from one.
    for index in 0..record.fields.len() {
        let field = record.fields[index];
        if field.role != Role::Time && (field.role, field.name) != (Role::Message, b"") {
            let free_text = if field.role == Role::Message {
                FreeText::ALL
            } else {
                FreeText::NONE
            };
            pairs::add_pairs_and_ids(record, field.value, free_text);
        }
    }
    Some(())
}
