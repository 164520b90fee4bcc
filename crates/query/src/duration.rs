//! Durations with units, as queries and logs spell them.

/// A field whose unit its logger fixes. Units are in nanoseconds.
pub struct LoggerUnit {
    name: &'static str,
    pub unit: f64,
    /// Set if the logger writes a decimal fraction, so that an integer may be another logger's. It is the usual unit of that.
    pub integer_unit: Option<f64>,
}

impl LoggerUnit {
    /// The regex for the fraction that the logger writes, if it writes one.
    pub fn get_fraction_regex(&self) -> Option<&'static str> {
        self.integer_unit.map(|_| match self.name {
            // Applications log fractional milliseconds under these names. nginx always has three decimals.
            "rt" | "request_time" => r"\.[0-9]{3}(?:[^0-9]|$)",
            _ => r"\.",
        })
    }
}

const fn create_logger_unit(
    name: &'static str,
    unit: f64,
    integer_unit: Option<f64>,
) -> LoggerUnit {
    LoggerUnit {
        name,
        unit,
        integer_unit,
    }
}

static LOGGER_UNITS: [LoggerUnit; 7] = [
    create_logger_unit("rt", 1e9, Some(1e9)), // nginx
    create_logger_unit("request_time", 1e9, Some(1e9)),
    create_logger_unit("upstream_response_time", 1e9, Some(1e9)),
    create_logger_unit("Query_time", 1e9, Some(1e9)), // MySQL
    create_logger_unit("time-taken", 1e9, Some(1e6)), // CloudFront, and the integers of IIS
    create_logger_unit("responseTime", 1e6, None),    // pino-http, Fastify
    create_logger_unit("event.duration", 1.0, None),  // Elastic Common Schema
];

pub fn find_logger_unit(name: &[u8]) -> Option<&'static LoggerUnit> {
    LOGGER_UNITS.iter().find(|row| row.name.as_bytes() == name)
}

/// The length in nanoseconds of the time unit `name`, which is in lower case.
pub fn get_unit_length(name: &str) -> Option<f64> {
    Some(match name {
        "ns" | "nanos" | "nanosecond" | "nanoseconds" => 1.0,
        "us" | "µs" | "μs" | "usec" | "micros" | "microsecond" | "microseconds" => 1e3,
        "ms" | "msec" | "msecs" | "millis" | "millisecond" | "milliseconds" => 1e6,
        "s" | "sec" | "secs" | "second" | "seconds" => 1e9,
        "m" | "min" | "mins" | "minute" | "minutes" => 60e9,
        "h" | "hr" | "hrs" | "hour" | "hours" => 3_600e9,
        "d" | "day" | "days" => 86_400e9,
        "w" | "week" | "weeks" => 604_800e9,
        _ => return None,
    })
}

/// Parses `1.5s`, `12 ms` or a sum such as `2m3.1s`, and rounds it to whole nanoseconds. A unit may have any
/// letter case, except that an `M` alone is no unit: it can mean months or millions.
pub fn parse_nanoseconds(text: &str) -> Option<f64> {
    let is_numeric = |character: char| character.is_ascii_digit() || character == '.';
    let mut rest = text;
    let mut total = 0.0;
    loop {
        let (number, tail) = rest.split_at(rest.find(|character| !is_numeric(character))?);
        let number: f64 = number.parse().ok()?;
        let (unit, tail) = tail.split_at(tail.find(is_numeric).unwrap_or(tail.len()));
        let unit = unit.trim();
        if unit == "M" && !text.contains(['H', 'S']) {
            return None;
        }
        let length =
            get_unit_length(unit).or_else(|| get_unit_length(&unit.to_ascii_lowercase()))?;
        total += number * length;
        if tail.is_empty() {
            return Some(total.round());
        }
        rest = tail;
    }
}

/// Like [`parse_nanoseconds`], and also reads a decimal comma (`2,5s`), Java's `PT2.5S` and .NET's `00:00:02.5`.
pub fn parse_logged_nanoseconds(text: &str) -> Option<f64> {
    parse_nanoseconds(text).or_else(|| match text.as_bytes() {
        [b'P', b'T', ..] => parse_nanoseconds(&text[2..].to_ascii_lowercase()),
        [_, _, b':', _, _, b':', _, _] | [_, _, b':', _, _, b':', _, _, b'.', .., b'0'..=b'9'] => {
            parse_nanoseconds(&format!("{}h{}m{}s", &text[..2], &text[3..5], &text[6..]))
        }
        _ => {
            let (integer, rest) = text.split_once(',')?;
            // Three digits may be a group of thousands.
            let digit_count = rest.bytes().take_while(u8::is_ascii_digit).count();
            (integer.parse::<u32>().is_ok() && !matches!(digit_count, 0 | 3)).then_some(())?;
            parse_nanoseconds(&format!("{integer}.{rest}"))
        }
    })
}

/// The length in nanoseconds of the unit that the field `name` ends with, as `duration_ms` and `elapsedSeconds` do.
pub fn get_field_unit(name: &str) -> Option<f64> {
    let is_word_start = |(index, character): &(usize, char)| {
        let previous = name[..*index].chars().next_back();
        previous.is_some_and(|previous| {
            !previous.is_alphanumeric() || previous.is_lowercase() && character.is_uppercase()
        })
    };
    let start = name
        .char_indices()
        .rfind(is_word_start)
        .map_or(0, |(index, _)| index);
    let unit = name[start..].to_lowercase();
    // These also abbreviate metres, a minimum and a height or width.
    get_unit_length(&unit).filter(|_| !matches!(unit.as_str(), "m" | "min" | "h" | "d" | "w"))
}
