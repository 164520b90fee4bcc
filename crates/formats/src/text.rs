//! The fields of a plain text event.
//!
//! The timestamp, the message and the unnamed text around the timestamp cover every word of the event.
//! The level, IDs, `key=value` pairs and embedded JSON are derived from them.

mod access;
mod column;
pub mod embedded_time;
pub mod header;
pub mod labels;
mod syslog;

use crate::fields::names::{Meaning, priority};
use crate::fields::record::Record;
use crate::scan::{find_any, is_word_byte};
use crate::structured::json_scanner::Scanner;
use crate::structured::{json, logfmt};
use crate::time::timestamp::Date;
use crate::{LineFormat, Role};
use header::Header;

/// Adds the fields of `text`, whose first line has `line_length` bytes.
pub fn add_fields<'a>(record: &mut Record<'a>, text: &'a [u8], line_length: usize) {
    let line = &text[..line_length];
    let header = Header::parse(line);
    record.format = if header.syslog.is_some() {
        LineFormat::Syslog
    } else {
        LineFormat::Text
    };
    record.depends_on_digits |= header.has_second_timestamp;
    let message = &text[header.message_start..];
    if header.message_start > 0
        && line_length == text.len()
        && add_structured_message(record, message)
    {
        // A record inside a syslog line knows its own service, and its time has a year and a zone.
        add_header(
            record,
            line,
            &header,
            header
                .syslog
                .map_or(priority::HEADER, |_| priority::CARRIER),
        );
        record.add_column(message);
        labels::add_pairs_and_ids(record, &text[..header.message_start]);
        labels::add_message_ids(record);
        return;
    }
    add_header(record, line, &header, priority::HEADER);
    record.add(
        b"",
        message,
        false,
        Meaning::new(Role::Message, priority::HEADER),
    );
    let time = header.time.map_or(0..0, |(_, range)| range);
    if let Some(end) = access::add_fields(record, line, time.start) {
        record.format = LineFormat::Access;
        labels::add_pairs_and_ids(
            record,
            &text[time.end..find_any(line, 0, [b'"']).max(time.end)],
        );
        labels::add_pairs_and_ids(record, &text[end..]);
        return;
    }
    labels::add_pairs_and_ids(record, &text[..time.start]);
    if header.syslog.is_some() && syslog::add_escaped_lines(record, &text[time.end..]) {
        return;
    }
    match find_trailing_object(line).filter(|&start| start >= time.end) {
        Some(start) => {
            labels::add_pairs_and_ids(record, &text[time.end..start]);
            json::add_object(record, &line[start..], true);
            labels::add_pairs_and_ids(record, &text[line_length..]);
        }
        None => labels::add_pairs_and_ids(record, &text[time.end..]),
    }
}

/// Adds the fields of `message` if it is a JSON or logfmt record with a message of its own.
#[inline]
fn add_structured_message<'a>(record: &mut Record<'a>, message: &'a [u8]) -> bool {
    if !message.starts_with(b"{") && logfmt::find_first_key(message).is_none() {
        return false;
    }
    let checkpoint = record.save();
    let is_whole = json::add_object(record, message, true) == Some(message.trim_ascii_end().len())
        || logfmt::add_pairs(record, message, true).is_some();
    let is_record = is_whole && record.canonical.message.is_some();
    if !is_record {
        record.restore(checkpoint);
    }
    is_record
}

/// Where the JSON object that ends `line` starts, as in zap's console format.
#[inline]
fn find_trailing_object(line: &[u8]) -> Option<usize> {
    let line = line.trim_ascii_end();
    line.strip_suffix(b"}")?;
    let start = memchr::memmem::find(line, b"{\"")?;
    (Scanner::new(&line[start..]).skip_value()?.len() == line.len() - start).then_some(start)
}

#[inline]
fn add_header<'a>(
    record: &mut Record<'a>,
    line: &'a [u8],
    header: &Header<'a>,
    header_priority: u8,
) {
    let mut columns_start = 0;
    if let Some((timestamp, range)) = &header.time {
        record.add_column(trim_punctuation(&line[..range.start]));
        let has_date = timestamp.date != Date::Absent;
        record.add_time(
            &line[range.clone()],
            *timestamp,
            if has_date {
                header_priority
            } else {
                priority::LAST_RESORT
            },
        );
        columns_start = range.end;
    }
    record.add_column(trim_punctuation(&line[columns_start..header.message_start]));
    if let Some(level) = header.priority_level {
        record.add_level(b"", level, priority::CARRIER);
    }
    if let Some((level, name)) = header.level {
        // A word of the message counts only if nothing else states the level.
        record.add_level(
            name,
            level,
            if header.is_level_leading {
                priority::HEADER
            } else {
                priority::FALLBACK
            },
        );
    }
    if let Some(service) = header.service.or(header.ids.and_then(|ids| ids.service)) {
        record.add(
            b"",
            service,
            true,
            Meaning::new(Role::Service, header_priority),
        );
    }
    if let Some(syslog) = &header.syslog {
        for (name, value) in [
            ("host", syslog.host),
            ("pid", syslog.process_id),
            ("msgid", syslog.message_id),
        ] {
            if !value.is_empty() {
                record.add_named(name.as_bytes(), value, true);
            }
        }
    }
    if let Some(ids) = header.ids {
        let (role, id_priority) = if ids.span_id.is_some() {
            (Role::TraceId, priority::NESTED)
        } else {
            (Role::RequestId, priority::LAST_RESORT)
        };
        record.add(b"", ids.trace_id, true, Meaning::new(role, id_priority));
        if let Some(span_id) = ids.span_id {
            record.add(b"", span_id, true, Meaning::new(Role::SpanId, id_priority));
        }
    }
}

/// `text` without surrounding white space, or nothing if it has no word.
fn trim_punctuation(text: &[u8]) -> &[u8] {
    let has_word = text.iter().any(|&byte| is_word_byte(byte));
    if has_word { text.trim_ascii() } else { b"" }
}
