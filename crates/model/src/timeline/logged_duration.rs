//! The duration that an event states, such as a request's response time.

use super::proxies::is_proxy_event;
use insitu_formats::{Event, LineFormat, Role};
use insitu_query::Micros;
use insitu_query::time::DAY;
use memchr::memmem::Finder;
use serde::{Deserialize, Serialize};
use std::sync::LazyLock;

/// Names of a duration, in lower case and without separators. A unit follows in the name or in the value.
const STEMS: [&str; 10] = [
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
];

/// Exact names whose unit their logger fixes, with the microseconds per unit.
const NAMES_WITH_UNIT: [(&str, f64); 5] = [
    ("rt", 1e6),              // nginx
    ("request_time", 1e6),    // nginx
    ("responseTime", 1e3),    // pino-http, Fastify
    ("event.duration", 1e-3), // Elastic Common Schema
    ("time-taken", 1e3),      // IIS
];

/// Microseconds per unit.
const UNITS: [(&str, f64); 13] = [
    ("ns", 1e-3),
    ("nanos", 1e-3),
    ("us", 1.0),
    ("µs", 1.0),
    ("micros", 1.0),
    ("ms", 1e3),
    ("msec", 1e3),
    ("millis", 1e3),
    ("milliseconds", 1e3),
    ("s", 1e6),
    ("sec", 1e6),
    ("secs", 1e6),
    ("seconds", 1e6),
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
    let (length, name) = lengths.max().or_else(|| {
        let length = MESSAGE_PREFIXES.iter().find_map(|prefix| {
            let start = prefix.find(event.message)? + prefix.needle().len();
            read_value(&event.message[start..], None)
        });
        Some((length?, b""))
    })?;
    // The access logs that have this column, Envoy's and HAProxy's, carry the time of the request's arrival.
    let is_proxy_column = event.format == LineFormat::Access && name == b"duration_ms";
    let has_start_time = || {
        (event.fields()).any(|field| field.role == Role::Time && field.name.starts_with(b"start"))
    };
    Some(LoggedDuration {
        length,
        starts_at_event: is_proxy_column || has_start_time(),
        is_from_proxy: event.request_id.is_some()
            && event.span_id.is_none()
            && is_proxy_event(event),
    })
}

fn read_field(name: &[u8], value: &[u8]) -> Option<Micros> {
    if !value.first()?.is_ascii_digit() || name.len() > MAX_NAME_BYTES {
        return None;
    }
    if let Some((_, unit)) = (NAMES_WITH_UNIT.iter()).find(|row| row.0.as_bytes() == name) {
        return read_value(value, Some(*unit));
    }
    let mut buffer = [0; MAX_NAME_BYTES];
    let mut length = 0;
    for byte in name.iter().filter(|byte| byte.is_ascii_alphanumeric()) {
        buffer[length] = byte.to_ascii_lowercase();
        length += 1;
    }
    let mut suffixes =
        (STEMS.iter()).filter_map(|stem| buffer[..length].strip_prefix(stem.as_bytes()));
    suffixes.find_map(|suffix| match suffix {
        [] => read_value(value, None),
        _ => read_value(value, Some(find_unit(suffix)?)),
    })
}

fn find_unit(name: &[u8]) -> Option<f64> {
    let row = UNITS.iter().find(|row| row.0.as_bytes() == name);
    row.map(|row| row.1)
}

/// Reads the number at the start of `text`, in the unit that follows it, or else in `default_unit`.
fn read_value(text: &[u8], default_unit: Option<f64>) -> Option<Micros> {
    let is_in_number = |byte: &&u8| byte.is_ascii_digit() || **byte == b'.';
    let (number, rest) = text.split_at(text.iter().take_while(is_in_number).count());
    let number: f64 = str::from_utf8(number).ok()?.parse().ok()?;
    let unit = match rest.trim_ascii_start() {
        [] => default_unit?,
        rest => {
            let mut words = rest.split(|byte| byte.is_ascii() && !byte.is_ascii_alphanumeric());
            find_unit(words.next()?)?
        }
    };
    Some((number * unit).round() as Micros).filter(|length| *length <= MAX_DURATION)
}
