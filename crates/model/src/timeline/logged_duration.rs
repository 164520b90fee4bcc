//! The duration that an event states, such as a request's response time.

use super::proxies::is_proxy_event;
use insitu_formats::{Event, Field, LineFormat, Role};
use insitu_query::Micros;
use insitu_query::duration::{get_unit_length, parse_logged_nanoseconds};
use insitu_query::number::{CommaMeaning, Number};
use insitu_query::time::{DAY, HOUR, MINUTE};
use memchr::memmem::Finder;
use serde::{Deserialize, Serialize};
use std::sync::LazyLock;

/// Names of a duration, in lower case and without separators. A unit follows in the name or in the value.
const STEMS: [&str; 11] = [
    "duration",
    "elapsed",
    "elapsedtime",
    "latency",
    "took",
    "timetaken",
    "responsetime",
    "requesttime",
    "requestduration",
    "httpduration",
    "httprequestlatency", // Google Cloud Logging
];

/// Exact names whose unit their logger fixes, with the microseconds per unit.
const NAMES_WITH_UNIT: [(&str, f64); 7] = [
    ("rt", 1e6),         // nginx
    ("rt_seconds", 1e6), // nginx's `rt`, named with its unit
    ("rt_ms", 1e3),
    ("request_time", 1e6),    // nginx
    ("responseTime", 1e3),    // pino-http, Fastify
    ("event.duration", 1e-3), // Elastic Common Schema
    ("time-taken", 1e3),      // IIS
];

/// Text before a number and its unit in a message. The first is Postgres's.
static MESSAGE_PREFIXES: LazyLock<[Finder<'static>; 2]> =
    LazyLock::new(|| ["duration: ", "took "].map(Finder::new));

/// A longer value is a lifetime or a timeout.
const MAX_DURATION: Micros = DAY;
const MAX_NAME_BYTES: usize = 32;

/// The time that the operation which an event reports has taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedDuration {
    pub length: Micros,
    /// The event's timestamp is the operation's start. Most loggers write its end.
    pub starts_at_event: bool,
    /// The event has a request ID but no span ID, and the format or the fields of a proxy's.
    pub is_from_proxy: bool,
}

impl LoggedDuration {
    /// The start and the end of the operation, for an event at `time`.
    pub fn get_range(self, time: Micros) -> (Micros, Micros) {
        if self.starts_at_event {
            (time, time + self.length)
        } else {
            (time - self.length, time)
        }
    }
}

/// The longest duration that `event` states. A number whose unit is unknown is none.
pub fn find_logged_duration(event: &Event<'_>) -> Option<LoggedDuration> {
    let fields = event
        .list_own_fields()
        .filter(|field| field.role == Role::Other);
    let lengths =
        fields.filter_map(|field| Some((read_field(field.name, field.value)?, field.name)));
    // Beside another field, a long `duration` may be that of a lease or a song.
    let get_rank = |&(length, name): &(Micros, _)| {
        (
            length < MINUTE || !b"duration".eq_ignore_ascii_case(name),
            length,
            name,
        )
    };
    let (length, name) = lengths.max_by_key(get_rank).or_else(|| {
        let length = MESSAGE_PREFIXES.iter().find_map(|prefix| {
            let start = prefix.find(event.message)? + prefix.needle().len();
            read_measured_value(&event.message[start..])
        });
        Some((length?, b""))
    })?;
    // The access logs that have this column, Envoy's and HAProxy's, have the time of the request's arrival in brackets.
    // A syslog header before it has the time of the request's end.
    let is_proxy_column = event.format == LineFormat::Access && name == b"duration_ms";
    let is_start_time = |field: Field<'_>| {
        field.name.starts_with(b"start")
            || is_proxy_column && is_in_brackets(event.raw, field.value)
    };
    let time_field = event.fields().find(|field| field.role == Role::Time);
    Some(LoggedDuration {
        length,
        starts_at_event: time_field.is_some_and(is_start_time),
        is_from_proxy: event.request_id.is_some()
            && event.span_id.is_none()
            && is_proxy_event(event),
    })
}

fn is_in_brackets(line: &[u8], value: &[u8]) -> bool {
    memchr::memmem::find_iter(line, value).any(|start| line[..start].ends_with(b"["))
}

fn read_field(name: &[u8], value: &[u8]) -> Option<Micros> {
    // Rust's `tracing` nests all of an event's fields.
    let name = name.strip_prefix(b"fields.").unwrap_or(name);
    if !matches!(value, [b'0'..=b'9', ..] | [b'P', b'T', ..]) || name.len() > MAX_NAME_BYTES {
        return None;
    }
    if let Some((_, unit)) = (NAMES_WITH_UNIT.iter()).find(|row| row.0.as_bytes() == name) {
        return read_value(value, Some(*unit));
    }
    let mut letters =
        (name.iter().filter(|byte| byte.is_ascii_alphanumeric())).map(u8::to_ascii_lowercase);
    let start = [letters.next()?, letters.next()?];
    STEMS.iter().find(|stem| stem.as_bytes()[..2] == start)?;
    let mut buffer = [0; MAX_NAME_BYTES];
    let mut length = 0;
    for byte in name.iter().filter(|byte| byte.is_ascii_alphanumeric()) {
        buffer[length] = byte.to_ascii_lowercase();
        length += 1;
    }
    let mut suffixes =
        (STEMS.iter()).filter_map(|stem| buffer[..length].strip_prefix(stem.as_bytes()));
    // Under other names, `17:19:43` may be a time of day.
    let allows_colons = || {
        buffer.starts_with(b"elapsed")
            || buffer.starts_with(b"took")
            || buffer.starts_with(b"duration") && value.contains(&b'.')
    };
    suffixes.find_map(|suffix| match suffix {
        _ if value.get(2) == Some(&b':') && !allows_colons() => None,
        [] if buffer[..length] == *b"duration" => read_measured_value(value),
        [] => read_value(value, None),
        _ => read_value(value, Some(find_unit(suffix)?)),
    })
}

/// The microseconds per unit. A name with a unit over a second, such as `duration_minutes`, is that of a lifetime.
fn find_unit(name: &[u8]) -> Option<f64> {
    let nanoseconds = get_unit_length(str::from_utf8(name).ok()?)?;
    (nanoseconds <= 1e9).then_some(nanoseconds / 1e3)
}

/// The number at the start of `text`, with the word after it if it has no unit of its own.
fn find_quantity(text: &[u8]) -> &[u8] {
    let find_end = |start: usize| {
        let is_in_word =
            |byte: &&u8| byte.is_ascii_alphanumeric() || !byte.is_ascii() || b".,:".contains(byte);
        start + text[start..].iter().take_while(is_in_word).count()
    };
    let mut end = find_end(0);
    if text[..end].last().is_some_and(u8::is_ascii_digit) && !text[..end].contains(&b':') {
        end = find_end(text.len() - text[end..].trim_ascii_start().len());
    }
    let is_unit_end = |pair: &[u8]| pair[0].is_ascii_alphabetic() && b".,:".contains(&pair[1]);
    let unit_end = text[..end].windows(2).position(is_unit_end);
    &text[..unit_end.map_or(end, |index| index + 1)]
}

/// Reads the duration at the start of `text`, or all of `text` as a number in `default_unit`.
fn read_value(text: &[u8], default_unit: Option<f64>) -> Option<Micros> {
    let number = CommaMeaning::Thousands.remove_grouping(text.trim_ascii_end());
    let length = match number.and_then(|number| Number::parse(&number)) {
        Some(number) => number.to_f64() * default_unit?,
        None => {
            let parse_quantity = |text: &[u8]| {
                let text = CommaMeaning::Thousands.remove_grouping(text)?;
                parse_logged_nanoseconds(str::from_utf8(&text).ok()?)
            };
            parse_quantity(text).or_else(|| parse_quantity(find_quantity(text)))? / 1e3
        }
    };
    Some(length.round() as Micros).filter(|length| (0..=MAX_DURATION).contains(length))
}

/// Like [`read_value`], for a `text` that may also be a lifetime or a size. That has hours or whole minutes, as `30m0s` and `512m` do.
fn read_measured_value(text: &[u8]) -> Option<Micros> {
    let mut units = find_quantity(text).split(|byte| !byte.is_ascii_alphabetic());
    let first_unit = units.find(|unit| !unit.is_empty());
    read_value(text, None).filter(|length| {
        length % MINUTE != 0 && *length < HOUR || first_unit.and_then(find_unit).is_some()
    })
}
