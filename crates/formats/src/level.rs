//! Maps the level names and numbers of all loggers to six levels.

use crate::scan::parse_decimal;
use crate::tables::levels::{self, Scale, Usage};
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
        Level::parse_with_usage(name).map(|(level, _)| level)
    }

    #[inline]
    pub(crate) fn parse_with_usage(name: &[u8]) -> Option<(Level, Usage)> {
        match name {
            b"info" | b"INFO" => Some((Level::Info, Usage::Plain)),
            b"debug" | b"DEBUG" => Some((Level::Debug, Usage::Plain)),
            [b'A'..=b'z', _, _, ..] if name.len() <= 16 => Level::look_up_name(name),
            _ => None,
        }
    }

    /// A name may end in a sublevel, as `INFO+2` and `DEBUG2` do.
    fn look_up_name(name: &[u8]) -> Option<(Level, Usage)> {
        match name {
            [name @ .., b'+' | b'-', b'0'..=b'9'] | [name @ .., b'1'..=b'5'] | name => {
                levels::NAMES.get(name)
            }
        }
    }

    /// Maps the value of a level field: a name, a letter, or a number on `scale`.
    pub(crate) fn parse_code(value: &[u8], scale: &Scale) -> Option<Level> {
        let strip_any = |prefixes: &[&str]| {
            prefixes
                .iter()
                .find_map(|prefix| value.strip_prefix(prefix.as_bytes()))
        };
        match value {
            [b'0'..=b'9', ..] => Level::from_number(
                parse_decimal(value.strip_suffix(b".0").unwrap_or(value))?,
                scale,
            ),
            [letter] | [letter @ b'D', b'1'..=b'5'] => {
                Level::from_symbol(letter.to_ascii_uppercase(), &levels::LETTERS)
            }
            _ => match strip_any(&levels::VERBOSITY_PREFIXES) {
                Some(rest) => Level::from_number(
                    parse_decimal(rest.strip_suffix(b")")?)?,
                    levels::VERBOSITY_SCALE,
                ),
                None => Level::parse(strip_any(&levels::VALUE_PREFIXES).unwrap_or(value)),
            },
        }
    }

    #[inline]
    pub(crate) fn from_symbol(symbol: u8, table: &[(u8, Level)]) -> Option<Level> {
        table.iter().find(|row| row.0 == symbol).map(|row| row.1)
    }

    #[inline]
    pub(crate) fn from_number(number: u64, scale: &Scale) -> Option<Level> {
        scale
            .iter()
            .find(|row| row.0.contains(&number))
            .map(|row| row.1)
    }
}
