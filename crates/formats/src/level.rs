//! Maps the level names and numbers of all loggers to six levels.

use crate::scan::parse_decimal;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Level {
    Trace,
    Debug,
    Info,
    Warn,
    Error,
    Fatal,
}

impl Level {
    /// In increasing order of severity.
    pub const ALL: [Level; 6] = [
        Level::Trace,
        Level::Debug,
        Level::Info,
        Level::Warn,
        Level::Error,
        Level::Fatal,
    ];

    pub fn as_str(self) -> &'static str {
        ["trace", "debug", "info", "warn", "error", "fatal"][self as usize]
    }

    /// Maps any logger's level name (`WARNING`, `dpanic`, `INFO+2`), ignoring letter case.
    #[inline]
    pub fn parse(name: &[u8]) -> Option<Level> {
        match name {
            b"info" | b"INFO" => Some(Level::Info),
            b"debug" | b"DEBUG" => Some(Level::Debug),
            _ if (3..=13).contains(&name.len()) => Level::parse_any_name(name),
            _ => None,
        }
    }

    fn parse_any_name(name: &[u8]) -> Option<Level> {
        let mut lowercase = [0; 16];
        let mut length = 0;
        for &byte in name
            .iter()
            .take(16)
            .take_while(|byte| byte.is_ascii_alphabetic())
        {
            lowercase[length] = byte | 0x20;
            length += 1;
        }
        // slog writes `INFO+2`; Postgres and OpenTelemetry write `DEBUG2`.
        if !matches!(
            name[length..],
            [] | [b'1'..=b'5'] | [b'+' | b'-', b'0'..=b'9']
        ) {
            return None;
        }
        Some(match &lowercase[..length] {
            b"info" | b"information" | b"informational" | b"inf" | b"notice" | b"note" | b"log"
            | b"config" | b"http" | b"success" => Level::Info,
            b"debug" | b"dbg" | b"dbug" | b"debu" | b"fine" | b"verbose" | b"vrb" => Level::Debug,
            b"warn" | b"warning" | b"wrn" => Level::Warn,
            b"error" | b"err" | b"erro" | b"eror" | b"severe" | b"fail" | b"dpanic" => Level::Error,
            b"trace" | b"trc" | b"trce" | b"trac" | b"finer" | b"finest" | b"silly" => Level::Trace,
            b"fatal" | b"ftl" | b"fata" | b"critical" | b"crit" | b"panic" | b"alert"
            | b"emerg" | b"emergency" => Level::Fatal,
            _ => return None,
        })
    }

    /// Maps the value of a level field: a name, a single letter or a number.
    #[inline]
    pub(crate) fn parse_value(value: &[u8]) -> Option<Level> {
        Level::parse(value).or_else(|| Level::parse_code(value))
    }

    fn parse_code(value: &[u8]) -> Option<Level> {
        match value.trim_ascii() {
            [letter] if letter.is_ascii_alphabetic() => {
                Level::from_letter(letter.to_ascii_uppercase())
            }
            digits @ [b'0'..=b'9', ..] => {
                Level::from_number(parse_decimal(digits.strip_suffix(b".0").unwrap_or(digits))?)
            }
            name => Level::parse(name),
        }
    }

    /// The first letter of a level, as in klog, Android and MongoDB.
    pub(crate) fn from_letter(letter: u8) -> Option<Level> {
        Some(match letter {
            b'T' | b'V' => Level::Trace,
            b'D' => Level::Debug,
            b'I' => Level::Info,
            b'W' => Level::Warn,
            b'E' => Level::Error,
            b'F' => Level::Fatal,
            _ => return None,
        })
    }

    /// The scales do not overlap: syslog is 0 to 7, pino and bunyan 10 to 60, Monolog 100 to 600.
    pub(crate) fn from_number(number: u64) -> Option<Level> {
        Some(match number {
            10..20 => Level::Trace,
            7 | 20..30 | 100..200 => Level::Debug,
            5 | 6 | 30..40 | 200..300 => Level::Info,
            4 | 40..50 | 300..400 => Level::Warn,
            3 | 50..60 | 400..500 => Level::Error,
            0..=2 | 60..70 | 500..=800 => Level::Fatal,
            _ => return None,
        })
    }

    /// OpenTelemetry's `severityNumber`: four numbers per level, starting at 1.
    pub(crate) fn from_severity_number(number: u64) -> Option<Level> {
        Level::ALL
            .get(usize::try_from(number.checked_sub(1)? / 4).ok()?)
            .copied()
    }
}
