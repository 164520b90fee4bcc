//! The duration that an event states, such as a request's response time.

use super::proxies::is_proxy_event;
use insitu_formats::{Event, Field, LineFormat, Role, is_request_start};
use insitu_query::Micros;
use insitu_query::duration::{find_logger_unit, get_unit_length, parse_logged_nanoseconds};
use insitu_query::number::{CommaMeaning, Number};
use insitu_query::time::{DAY, HOUR, MINUTE};
use memchr::memmem::Finder;
use regex::bytes::Regex;
use serde::{Deserialize, Serialize};
use std::sync::LazyLock;

/// Names of a duration, in lower case and without separators. A unit follows in the name or in the value.
const STEMS: [&str; 27] = [
    "dur",
    "duration",
    "elapsed",
    "elapsedtime",
    "executiontime",
    "grpcduration",
    "grpctime", // go-grpc-middleware
    "httpduration",
    "httplatency",
    "httprequestduration",
    "httprequestlatency", // Google Cloud Logging
    "httpresponsetime",
    "latency",
    "latencyhuman", // Echo
    "processingtime",
    "processtime",
    "requestduration",
    "requestlatency",
    "requesttime",
    "responseduration",
    "responselatency",
    "responsetime",
    "rpcduration",
    "rt",
    "timetaken",
    "took",
    "totaltime",
];

/// By the first letter of the [`STEMS`], a bit for each second letter.
const STEM_STARTS: [u32; 26] = {
    let (mut starts, mut index) = ([0; 26], 0);
    while index < STEMS.len() {
        let stem = STEMS[index].as_bytes();
        starts[(stem[0] - b'a') as usize] |= 1 << (stem[1] - b'a');
        index += 1;
    }
    starts
};

/// Rust's `tracing` closes a span with these two parts of its duration.
const SPAN_TIME_NAMES: [&[u8]; 2] = [b"time.busy", b"time.idle"];

/// The text before the duration of finished work, as in Rails's `Completed 200 OK in 2500ms`.
static COMPLETION: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(
        r"(?x-u) \b (?<future>be\x20)? (?: (?i:completed|finished|succeeded|processed|handled|served|done|failed)
            | (?i:completed|responded|sent) \x20 [1-5][0-9]{2} (?:\x20[A-Z][A-Za-z-]*)*
            | generated \x20 [0-9]+ \x20 bytes
            | [1-5][0-9]{2} \x20 [0-9]+B ) \x20 in \x20",
    )
    .expect("the regex is valid")
});
static COMPLETION_SUFFIX: LazyLock<Finder<'static>> = LazyLock::new(|| Finder::new(" in "));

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
    Some(find_duration_field(event)?.0)
}

/// Like [`find_logged_duration`], with the field, unless the message states the duration.
pub(super) fn find_duration_field<'a>(
    event: &Event<'a>,
) -> Option<(LoggedDuration, Option<Field<'a>>)> {
    let fields = event
        .list_own_fields()
        .filter(|field| field.role == Role::Other);
    let lengths = fields.filter_map(|field| Some((read_duration(event, field)?, Some(field))));
    // Beside another field, a long `duration` may be that of a lease or a song.
    let get_name = |field: Option<Field<'a>>| field.map_or(&b""[..], |field| field.name);
    let get_rank = |&(length, field): &(Micros, _)| {
        let name = get_name(field);
        (
            length < MINUTE || !b"duration".eq_ignore_ascii_case(name),
            length,
            name,
        )
    };
    let (length, field) =
        (lengths.max_by_key(get_rank)).or_else(|| Some((read_message(event.message)?, None)))?;
    let name = get_name(field);
    let may_be_proxy_column = event.format == LineFormat::Access && name == b"duration_ms";
    let is_start_time = |field: Field<'_>| {
        field.name.starts_with(b"start")
            || may_be_proxy_column && is_request_start(event.raw, event.fields(), field)
    };
    let time_field = event.fields().find(|field| field.role == Role::Time);
    let duration = LoggedDuration {
        length,
        starts_at_event: time_field.is_some_and(is_start_time),
        is_from_proxy: event.request_id.is_some()
            && event.span_id.is_none()
            && is_proxy_event(event),
    };
    Some((duration, field))
}

fn read_message(message: &[u8]) -> Option<Micros> {
    let stated = MESSAGE_PREFIXES.iter().find_map(|prefix| {
        let start = prefix.find(message)? + prefix.needle().len();
        read_measured_value(&message[start..])
    });
    stated.or_else(|| {
        let first_line = &message[..memchr::memchr(b'\n', message).unwrap_or(message.len())];
        COMPLETION_SUFFIX.find(first_line)?;
        let found = (COMPLETION.captures(first_line)).filter(|it| it.name("future").is_none())?;
        read_measured_value(&first_line[found.get_match().end()..])
    })
}

/// The duration that `field` of `event` states.
fn read_duration(event: &Event<'_>, field: Field<'_>) -> Option<Micros> {
    // Rust's `tracing` nests all of an event's fields.
    let name = field.name.strip_prefix(b"fields.").unwrap_or(field.name);
    if !matches!(field.value, [b'0'..=b'9', ..] | [b'P', b'T', ..]) || name.len() > MAX_NAME_BYTES {
        return None;
    }
    if name == SPAN_TIME_NAMES[0] {
        let parts = (event.fields())
            .filter(|it| SPAN_TIME_NAMES.iter().any(|name| it.name.ends_with(name)));
        return parts
            .map(|part| read_value(part.value, None))
            .sum::<Option<Micros>>()
            .filter(|it| *it <= MAX_DURATION);
    }
    let Some(row) = find_logger_unit(name) else {
        return read_field(name, field.value);
    };
    // A source's alias, such as `rt_ms`, states the unit.
    let states_unit = |other: Field<'_>| {
        other.value == field.value
            && other.name != field.name
            && read_field(other.name, other.value).is_some()
    };
    let unit = (row.integer_unit.filter(|_| !field.value.contains(&b'.'))).unwrap_or(row.unit);
    read_value(field.value, Some(unit / 1e3)).filter(|_| !event.fields().any(states_unit))
}

fn read_field(name: &[u8], value: &[u8]) -> Option<Micros> {
    if name.len() > MAX_NAME_BYTES {
        return None;
    }
    let mut letters =
        (name.iter().filter(|byte| byte.is_ascii_alphanumeric())).map(u8::to_ascii_lowercase);
    let start = [letters.next()?, letters.next()?];
    let second_letters = STEM_STARTS.get(usize::from(start[0].wrapping_sub(b'a')))?;
    (second_letters.checked_shr(start[1].wrapping_sub(b'a').into())? & 1 == 1).then_some(())?;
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
        [] if matches!(&buffer[..length], b"duration" | b"dur" | b"totaltime") => {
            read_measured_value(value)
        }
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
