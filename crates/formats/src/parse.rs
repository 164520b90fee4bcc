//! Chooses the parser for one event's text.

use crate::escape::unescape;
use crate::fields::names::{Meaning, priority};
use crate::fields::record::Record;
use crate::format::{Syntax, find_canonical_role};
use crate::framing::line::remove_carriage_returns;
use crate::structured::{journal, json, logfmt, ltsv, otlp};
use crate::text::{embedded_time, labels};
use crate::{Level, LineFormat, Role, text};
use regex::bytes::Regex;

/// Adds the fields of `text`, which is an event's decoded lines.
#[inline]
pub fn add_fields<'a>(record: &mut Record<'a>, syntax: &'a Syntax, text: &'a [u8]) {
    if matches!(syntax, Syntax::Auto) && add_json(record, text).is_some() {
        return;
    }
    if matches!(syntax, Syntax::Auto) && journal::is_entry_start(text) {
        journal::add_entry(record, text);
        return labels::add_message_ids(record);
    }
    let line_end = memchr::memchr(b'\n', text).unwrap_or(text.len());
    let (text, line_end) = match text[..line_end] {
        [.., b'\r'] if line_end < text.len() => {
            (remove_carriage_returns(text, record.arena), line_end - 1)
        }
        _ => (text, line_end),
    };
    let (line, continuation) = text.split_at(line_end);
    let is_structured = match syntax {
        Syntax::Text => false,
        Syntax::Regex(regex) if add_groups(record, regex, line).is_some() => true,
        Syntax::Regex(_) if add_json(record, text).is_some() => return,
        Syntax::Regex(_) | Syntax::Auto => add_logfmt(record, line)
            .or_else(|| ltsv::add_columns(record, line))
            .is_some(),
    };
    if is_structured {
        join_date_and_time(record);
        record.extend_message(continuation);
        labels::add_message_ids(record);
    } else {
        text::add_fields(record, text, line.len());
    }
    if record.canonical.timestamp.is_none() {
        // With other digits, a field that was passed over could have been the timestamp.
        record.depends_on_digits |= !record.passed_over.is_empty();
        embedded_time::add_time(record, line);
    }
}

#[inline]
fn add_json<'a>(record: &mut Record<'a>, text: &'a [u8]) -> Option<()> {
    let text = text.trim_ascii_start();
    if !text.starts_with(b"{") {
        return None;
    }
    let field_count = record.fields.len();
    match json::add_object(record, text, false) {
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
            record.extend_message(remove_carriage_returns(&text[length..], record.arena))
        }
        None if record.fields.len() == field_count => return None,
        // A line that was cut off keeps the fields before the error, and all its words.
        None => record.add(
            b"",
            unescape(text, record.arena),
            false,
            Meaning::new(Role::Message, priority::LAST_RESORT),
        ),
    }
    apply_logger_conventions(record);
    if record.canonical.message.is_none() {
        add_object_message(record);
    }
    join_date_and_time(record);
    labels::add_message_ids(record);
    Some(())
}

/// Rules that depend on more than one field.
#[inline]
fn apply_logger_conventions(record: &mut Record<'_>) {
    match record.get_field(Role::Level) {
        // Serilog leaves out the level `Information`.
        None if record.fields.iter().any(|field| field.name == b"@t") => {
            record.canonical.level = Some(Level::Info)
        }
        // Datadog calls the level `status`, which in other logs is the outcome of a request.
        None if record
            .fields
            .iter()
            .any(|field| field.name.starts_with(b"dd.")) =>
        {
            let status = record.fields.iter().find(|field| field.name == b"status");
            record.canonical.level = status.and_then(|field| Level::parse(field.value));
        }
        // `name` is the service in bunyan, which has numeric levels and a format version `v`.
        Some(level)
            if record.canonical.service.is_none()
                && level.value.first().is_some_and(u8::is_ascii_digit) =>
        {
            if record.fields.iter().any(|field| field.name == b"v")
                && let Some(name) = record
                    .fields
                    .iter_mut()
                    .find(|field| field.name == b"name" && field.role == Role::Other)
            {
                name.role = Role::Service;
                record.canonical.service = Some(name.value);
            }
        }
        _ => {}
    }
}

/// log4j2 and winston log an object as `message`. Its values, one per line, are then the message.
fn add_object_message(record: &mut Record<'_>) {
    let members = record
        .fields
        .iter()
        .filter(|field| field.name.starts_with(b"message."));
    let values: Vec<&[u8]> = members.map(|field| field.value).collect();
    if !values.is_empty() {
        let message = record.arena.alloc_slice_copy(&values.join(&b'\n'));
        record.add(
            b"",
            message,
            false,
            Meaning::new(Role::Message, priority::LAST_RESORT),
        );
    }
}

/// Combines `date=2024-03-05 time=10:00:00` if no single field has the timestamp.
#[inline]
fn join_date_and_time(record: &mut Record<'_>) {
    let find_value = |name: &[u8]| {
        record
            .fields
            .iter()
            .find(|field| field.name.eq_ignore_ascii_case(name))
            .map(|field| field.value)
    };
    if record.get_priority(Role::Time) < priority::USUAL
        && let Some(date) = find_value(b"date")
        && let Some(time) = find_value(b"time")
    {
        let joined = record.arena.alloc_slice_copy(&[date, b" ", time].concat());
        record.add(b"", joined, true, Meaning::new(Role::Time, priority::USUAL));
    }
}

#[inline]
fn add_logfmt<'a>(record: &mut Record<'a>, line: &'a [u8]) -> Option<()> {
    let line = line.trim_ascii_start();
    logfmt::find_first_key(line)?;
    record.format = LineFormat::Logfmt;
    let checkpoint = record.save();
    logfmt::add_pairs(record, line, false).or_else(|| {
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
        record.add(
            b"",
            line,
            false,
            Meaning::new(Role::Message, priority::LAST_RESORT),
        );
    }
    // Pairs are cut from single values, so that each is derived from one.
    for index in 0..record.fields.len() {
        let field = record.fields[index];
        if field.role != Role::Time && (field.role, field.name) != (Role::Message, b"") {
            labels::add_pairs_and_ids(record, field.value);
        }
    }
    Some(())
}
