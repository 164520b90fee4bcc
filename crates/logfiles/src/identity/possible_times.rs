//! Finds text that may be the time of an event, although the source's parser does not date its line by it.
//!
//! This evidence only makes a pair of files ambiguous. It never merges them.

use super::candidate::list_timestamps;
use crate::stamp::Stamp;
use insitu_formats::Format;
use regex::bytes::Regex;
use std::sync::LazyLock;

/// Bounds the calls of the parser for one file.
const MAX_MATCH_COUNT: usize = 16;
/// As in `Tue Nov 14 22:13:19`, where the clock time is the last word.
const MAX_DATE_WORD_COUNT: usize = 4;
/// A logger's prefix, such as a level or a host name, and the time.
const HEADER_WORD_COUNT: usize = 2;

pub(super) struct PossibleTime {
    /// The offset after it in the text.
    pub end: u64,
    /// In nanoseconds.
    pub time: i64,
    /// It is a number in brackets or in a leading column, and so no part of a message.
    pub is_field: bool,
}

/// The first epoch times, `YYYYMMDDhhmmss` numbers and dates with a clock time in `text`, at any position in a line.
pub(super) fn list_possible_times(
    format: &Format,
    text: &[u8],
    stamp: &Stamp,
) -> Vec<PossibleTime> {
    static PATTERN: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(concat!(
            r"(?-u)\b(?:(?<epoch>1\d{9})(?:\.\d+|(?:\d{3}){0,3})",
            r"|(?<compact>20\d{6}[T_-]?\d{6})(?:\.?\d{3})?Z?)\b|\d\d:\d\d:\d\d",
        ))
        .expect("the pattern is valid")
    });
    let parse_time = |line: &[u8]| {
        let timestamps = list_timestamps(format, &[line, b" -\n"].concat(), stamp);
        timestamps.first().map(|it| it.time)
    };
    let mut times = Vec::new();
    for captures in PATTERN.captures_iter(text).take(MAX_MATCH_COUNT) {
        let range = captures.get_match().range();
        let line_start = memchr::memrchr(b'\n', &text[..range.start]).map_or(0, |it| it + 1);
        let (before, after) = (&text[line_start..range.start], &text[range.end..]);
        let (time, is_number) = if let Some(epoch) = captures.name("epoch") {
            let seconds = String::from_utf8_lossy(epoch.as_bytes()).parse::<i64>();
            (seconds.ok().map(|it| it * crate::stamp::SECOND_NANOS), true)
        } else if let Some(compact) = captures.name("compact") {
            let digits = String::from_utf8_lossy(compact.as_bytes()).replace(['T', '_', '-'], "");
            let time = jiff::civil::DateTime::strptime("%Y%m%d%H%M%S", digits).ok();
            (
                time.and_then(|it| parse_time(it.to_string().as_bytes())),
                true,
            )
        } else {
            let zone_length = after
                .iter()
                .take_while(|it| b"0123456789.,:+-Z".contains(it));
            let end = range.end + zone_length.count();
            let is_word_start =
                |&offset: &usize| offset == line_start || b" \t=\"'[(|".contains(&text[offset - 1]);
            let starts = (line_start..range.start).rev().filter(is_word_start);
            let mut starts = starts.take(MAX_DATE_WORD_COUNT);
            (
                starts.find_map(|start| parse_time(&text[start..end])),
                false,
            )
        };
        times.extend(time.map(|time| PossibleTime {
            end: range.end as u64,
            time,
            is_field: is_number && is_own_field(before, after),
        }));
    }
    times
}

/// Whether a number is in brackets or fills a leading column. `before` is the start of its line, and `after` the rest of the text.
fn is_own_field(before: &[u8], after: &[u8]) -> bool {
    let is_separator = |byte: &u8| byte.is_ascii_whitespace() || b"|,;".contains(byte);
    let word_count = before
        .split(is_separator)
        .filter(|it| !it.is_empty())
        .count();
    (before.ends_with(b"[") && after.starts_with(b"]"))
        || (word_count < HEADER_WORD_COUNT
            && before.last().is_none_or(is_separator)
            && after.first().is_none_or(is_separator))
}
