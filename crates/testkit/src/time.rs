//! Times and durations in microseconds, and their text forms.

use anyhow::{Context, Result};
pub use insitu_formats::Micros;
use jiff::{SignedDuration, Timestamp};

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000 * MILLISECOND;
pub const MINUTE: Micros = 60 * SECOND;
pub const HOUR: Micros = 60 * MINUTE;

pub fn get_current_time() -> Micros {
    Timestamp::now().as_microsecond()
}

pub fn sleep_until(time: Micros) {
    while let Ok(remaining @ 1..) = u64::try_from(time - get_current_time()) {
        std::thread::sleep(std::time::Duration::from_micros(remaining));
    }
}

pub fn parse_time(text: &str) -> Result<Micros> {
    let time: Timestamp = text
        .parse()
        .with_context(|| format!("{text:?} is not an RFC 3339 time"))?;
    Ok(time.as_microsecond())
}

/// RFC 3339 in UTC with six decimals.
pub fn format_time(time: Micros) -> String {
    Timestamp::from_microsecond(time).map_or_else(|_| time.to_string(), |time| format!("{time:.6}"))
}

pub fn parse_duration(text: &str) -> Result<Micros> {
    if let Some(days) = text.strip_suffix('d') {
        return Ok(parse_duration(&format!("{days}h"))? * 24);
    }
    let duration: SignedDuration = text
        .parse()
        .with_context(|| format!("{text:?} is not a duration"))?;
    Ok(duration.as_micros().try_into()?)
}

pub fn format_duration(duration: Micros) -> String {
    format!("{}ms", duration as f64 / MILLISECOND as f64)
}

/// Serde adapter between [`Micros`] and RFC 3339 text.
pub(crate) mod rfc3339 {
    use super::{Micros, format_time, parse_time};
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(time: &Micros, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&format_time(*time))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Micros, D::Error> {
        parse_time(&String::deserialize(deserializer)?).map_err(D::Error::custom)
    }

    pub mod optional {
        use super::{
            Deserialize, Deserializer, Error, Micros, Serializer, format_time, parse_time,
        };
        use serde::Serialize;

        pub fn serialize<S: Serializer>(
            time: &Option<Micros>,
            serializer: S,
        ) -> Result<S::Ok, S::Error> {
            time.map(format_time).serialize(serializer)
        }

        pub fn deserialize<'de, D: Deserializer<'de>>(
            deserializer: D,
        ) -> Result<Option<Micros>, D::Error> {
            let text = Option::<String>::deserialize(deserializer)?;
            text.map(|text| parse_time(&text).map_err(D::Error::custom))
                .transpose()
        }
    }
}
