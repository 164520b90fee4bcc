//! Colors, escaping, and the text of numbers and times.

use anstyle::{AnsiColor, Style};
use insitu_query::time::{HOUR, MILLISECOND, MINUTE, SECOND, to_timestamp};
use insitu_query::{Level, Micros};
use jiff::tz::TimeZone;
use std::borrow::Cow;
use std::fmt::{Display, from_fn};
use std::io::IsTerminal;
use std::os::fd::AsFd;
use unicode_width::{UnicodeWidthChar, UnicodeWidthStr};

pub const PLAIN: Style = Style::new();
pub const BOLD: Style = Style::new().bold();
pub const DIM: Style = Style::new().dimmed();
pub const ACCENT: Style = AnsiColor::Cyan.on_default();
pub const HIGHLIGHT: Style = AnsiColor::Magenta.on_default().bold();
pub const WARNING: Style = AnsiColor::Yellow.on_default();
pub const ERROR: Style = AnsiColor::Red.on_default().bold();

/// The width of a terminal that does not report one.
const DEFAULT_WIDTH: usize = 120;

/// How one output stream displays text.
pub struct Terminal {
    pub has_color: bool,
    /// In columns. `None` for a pipe or a file.
    pub width: Option<usize>,
    pub zone: TimeZone,
}

impl Terminal {
    pub fn detect(
        stream: impl IsTerminal + AsFd,
        color: clap::ColorChoice,
        zone: TimeZone,
    ) -> Terminal {
        let get_width = || {
            terminal_size::terminal_size_of(&stream).map_or(DEFAULT_WIDTH, |size| size.0.0.into())
        };
        let width = stream.is_terminal().then(get_width);
        let has_color = match color {
            clap::ColorChoice::Auto => {
                width.is_some()
                    && std::env::var_os("NO_COLOR").is_none_or(|value| value.is_empty())
                    && std::env::var_os("TERM").is_none_or(|name| name != "dumb")
            }
            choice => choice == clap::ColorChoice::Always,
        };
        Terminal {
            has_color,
            width,
            zone,
        }
    }

    /// `text` in `style`. A width in the format string applies to `text`.
    pub fn paint<T: Display>(&self, style: Style, text: T) -> impl Display + use<T> {
        let style = if self.has_color { style } else { PLAIN };
        from_fn(move |formatter| {
            if style == PLAIN {
                return text.fmt(formatter);
            }
            write!(formatter, "{}", style.render())?;
            text.fmt(formatter)?;
            write!(formatter, "{}", style.render_reset())
        })
    }

    pub fn format_level(&self, level: Option<Level>) -> impl Display + use<> {
        let (style, name) = match level {
            None => (PLAIN, "     "),
            Some(Level::Trace) => (DIM, "TRACE"),
            Some(Level::Debug) => (DIM, "DEBUG"),
            Some(Level::Info) => (PLAIN, "INFO "),
            Some(Level::Warn) => (WARNING, "WARN "),
            Some(Level::Error) => (ERROR, "ERROR"),
            Some(Level::Fatal) => (ERROR, "FATAL"),
        };
        self.paint(style, name)
    }

    /// `2027-01-07 10:00:00`, with `decimal_count` decimals, in the client's zone.
    pub fn format_time(&self, time: Micros, decimal_count: usize) -> String {
        format!(
            "{:.decimal_count$}",
            self.zone.to_datetime(to_timestamp(time))
        )
        .replacen('T', " ", 1)
    }

    /// The zone's abbreviation at `time`.
    pub fn format_zone(&self, time: Micros) -> String {
        self.zone
            .to_offset_info(to_timestamp(time))
            .abbreviation()
            .to_owned()
    }
}

/// Control codes, and the marks that reorder text or break lines.
fn is_unsafe(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn escape_except<'a>(bytes: &'a [u8], kept: &str) -> Cow<'a, str> {
    let is_printable_ascii = bytes
        .iter()
        .fold(true, |all, byte| all & matches!(byte, b' '..=b'~'));
    if is_printable_ascii && let Ok(text) = str::from_utf8(bytes) {
        return Cow::Borrowed(text);
    }
    let mut text = String::with_capacity(bytes.len());
    for chunk in bytes.utf8_chunks() {
        for character in chunk.valid().chars() {
            if is_unsafe(character) && !kept.contains(character) {
                text.extend(character.escape_default());
            } else {
                text.push(character);
            }
        }
        text.extend(chunk.invalid().escape_ascii().map(char::from));
    }
    Cow::Owned(text)
}

/// Untrusted bytes as one line of text, with control codes and invalid UTF-8 as visible escapes.
pub fn escape_text(bytes: &(impl AsRef<[u8]> + ?Sized)) -> Cow<'_, str> {
    escape_except(bytes.as_ref(), "")
}

/// The same lines of JSON, with an escape for each character that JSON allows in a string and a terminal would obey.
pub fn escape_json(json: &str) -> String {
    let mut text = String::with_capacity(json.len());
    for character in json.chars() {
        match is_unsafe(character) && character != '\n' {
            true => text += &format!("\\u{:04x}", u32::from(character)),
            false => text.push(character),
        }
    }
    text
}

/// Like [`escape_text`], but keeps newlines and tabs.
pub fn escape_lines(bytes: &[u8]) -> Cow<'_, str> {
    escape_except(bytes, "\n\t")
}

/// At most `width` terminal columns of `text`, with an ellipsis if any is cut.
pub fn truncate_text(text: &str, width: usize) -> Cow<'_, str> {
    if text.len() <= width || text.width() <= width {
        return Cow::Borrowed(text);
    }
    let mut used_width = 0;
    let kept = text.chars().take_while(|character| {
        used_width += character.width().unwrap_or(1);
        used_width < width
    });
    Cow::Owned(kept.chain((width > 0).then_some('…')).collect())
}

/// `7,112`.
pub fn format_count(count: u64) -> String {
    match count {
        0..1_000 => count.to_string(),
        _ => format!("{},{:03}", format_count(count / 1_000), count % 1_000),
    }
}

/// `1 node` or `2,000 nodes`.
pub fn format_quantity(count: impl TryInto<u64>, noun: &str) -> String {
    let count = count.try_into().unwrap_or(u64::MAX);
    format!(
        "{} {noun}{}",
        format_count(count),
        if count == 1 { "" } else { "s" }
    )
}

/// Three significant digits, or all the digits before the decimal point.
pub fn format_number(number: f64) -> String {
    let decimal_count = (2.0 - number.abs().log10().floor()).clamp(0.0, 9.0) as usize;
    if decimal_count == 0 || number.fract() == 0.0 {
        let sign = if number < 0.0 { "-" } else { "" };
        return if number.abs() < 1e18 {
            format!("{sign}{}", format_count(number.abs().round() as u64))
        } else {
            format!("{number:.3e}")
        };
    }
    format!("{number:.decimal_count$}")
}

/// A rounded duration, such as `41.2 ms`.
pub fn format_elapsed(duration: Micros) -> String {
    let units = [(HOUR, "h"), (MINUTE, "min"), (SECOND, "s")];
    let (unit, name) = units
        .into_iter()
        .find(|(unit, _)| duration.abs() >= *unit)
        .unwrap_or((MILLISECOND, "ms"));
    format!("{} {name}", format_number(duration as f64 / unit as f64))
}

pub fn format_bytes(byte_count: u64) -> String {
    bytesize::ByteSize(byte_count).display().si().to_string()
}

/// The name of an enum's variant in NDJSON, such as `stalled`.
pub fn format_variant(variant: impl serde::Serialize) -> String {
    serde_json::to_string(&variant)
        .unwrap_or_default()
        .trim_matches('"')
        .to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_everything_that_a_terminal_interprets() {
        let text = b"a\x1b[2J\r\n\xc2\x9b\xe2\x80\xae\xff \xc3\xa9";
        assert_eq!(escape_text(text), r"a\u{1b}[2J\r\n\u{9b}\u{202e}\xff é");
        assert_eq!(escape_lines(b"a\n\tb\x07"), "a\n\tb\\u{7}");
    }

    #[test]
    fn rounds_numbers_for_reading() {
        let numbers = [0.0, 5.0, 0.01234, 41.26, -1234.5678, 7_112_000.0];
        assert_eq!(
            numbers.map(format_number),
            ["0", "5", "0.0123", "41.3", "-1,235", "7,112,000"]
        );
    }
}
