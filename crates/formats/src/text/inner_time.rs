//! Finds a timestamp that does not start a column, or that follows several words.

use crate::scan::{is_word_byte, mask_any, measure_alphanumeric_suffix, search_each};
use crate::tables::times::MENTION_WORDS;
use crate::time::suffix::SuffixRules;
use crate::time::timestamp::{Date, Timestamp};
use std::ops::Range;

/// How much of a line is searched.
const MAX_SEARCHED_BYTES: usize = 512;
/// The most bytes of a timestamp before the first colon of its time of day.
const MAX_DATE_BYTES: usize = 32;

/// The first timestamp with a date at or after `start`, unless it is a pair's value or a sentence mentions it.
pub fn find_inner_time(
    line: &[u8],
    start: usize,
    rules: SuffixRules,
) -> Option<(Timestamp, Range<usize>)> {
    let (timestamp, range) = find_first_timestamp(line, start, rules)?;
    let before = &line[..range.start];
    let is_value = before
        .rsplit(|byte| b" \t|".contains(byte))
        .next()
        .is_some_and(|column| column.contains(&b'='));
    (!is_value && !matches!(before, [.., b'"' | b'\'' | b'/' | b'_']) && !ends_with_mention(before))
        .then_some((timestamp, range))
}

/// The first timestamp with a date at or after `start`.
#[inline]
pub fn find_first_timestamp(
    line: &[u8],
    start: usize,
    rules: SuffixRules,
) -> Option<(Timestamp, Range<usize>)> {
    let searched = &line[..line.len().min(MAX_SEARCHED_BYTES)];
    let is_time_of_day = |&colon: &usize| {
        colon > start
            && matches!(
                line[colon - 1..],
                [
                    b'0'..=b'9',
                    _,
                    b'0'..=b'9',
                    b'0'..=b'9',
                    b':',
                    b'0'..=b'9',
                    ..
                ]
            )
    };
    let colon = search_each(
        searched,
        start,
        |block| mask_any(block, [b':']),
        |colon| Some(colon).filter(is_time_of_day),
    )?;
    let starts_word = |&index: &usize| {
        is_word_byte(line[index]) && (index == start || !is_word_byte(line[index - 1]))
    };
    (colon.saturating_sub(MAX_DATE_BYTES).max(start)..colon)
        .filter(starts_word)
        .find_map(|index| {
            let (timestamp, length) = Timestamp::parse_prefix(&line[index..], rules)?;
            let is_whole = !line
                .get(index + length)
                .is_some_and(|&byte| is_word_byte(byte));
            (timestamp.date != Date::Absent && index + length > colon && is_whole)
                .then_some((timestamp, index..index + length))
        })
}

/// Whether the time of day at `index` belongs to a date that is a pair's value and ends `line`.
#[inline(never)]
pub fn is_in_trailing_pair(line: &[u8], index: usize) -> bool {
    let is_zone_or_empty = |rest: &[u8]| rest.len() <= 4 && rest.iter().all(u8::is_ascii_uppercase);
    let find_value_end = |equals: usize| {
        let (_, length) = Timestamp::parse_prefix(&line[equals + 1..], SuffixRules::ANY)?;
        Some(equals + 1 + length)
    };
    (memchr::memrchr(b'=', &line[..index]).and_then(find_value_end))
        .is_some_and(|end| end > index && is_zone_or_empty(line[end..].trim_ascii()))
}

/// Whether the last word of `text` is one after which a sentence mentions a timestamp.
fn ends_with_mention(text: &[u8]) -> bool {
    let end = (text.iter().rposition(|byte| !b" :([<".contains(byte))).map_or(0, |index| index + 1);
    MENTION_WORDS.contains(&text[end - measure_alphanumeric_suffix(&text[..end], 16, [])..end])
}

/// Whether the timestamp at `range`, which starts a column of `line`, is part of the message: it is the value of a
/// label such as `Last-Modified:`, or follows the first word of a message as in `WARNING:logger:word`.
#[inline(never)]
pub fn is_mentioned_column(line: &[u8], range: Range<usize>, has_level: bool) -> bool {
    let before = &line[..range.start];
    if !has_level {
        return !line[range.end..].iter().any(|&byte| is_word_byte(byte))
            && ends_with_mention(before);
    }
    let mut parts = before.splitn(3, |&byte| byte == b':');
    let is_name = |part: &[u8]| !part.is_empty() && !part.contains(&b' ');
    parts.by_ref().take(2).all(is_name)
        && parts
            .next()
            .and_then(<[u8]>::first)
            .is_some_and(u8::is_ascii_alphabetic)
}
