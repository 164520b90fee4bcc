//! A wrapper that puts its time and the level `info` before each line of a program's output, which has a header of its own.

use crate::Level;
use crate::framing::stack_trace::has_stem;
use crate::framing::{crash, trace_extent};
use crate::structured::logfmt;
use crate::tables::levels::{LEVEL_NAME_STEMS, MESSAGE_NAME_STEMS};
use crate::text::header::{Header, HeaderRules, MAX_DATE_BYTES};
use crate::text::inner_record::{has_same_day, has_same_time_of_day};
use crate::time::resolution::Resolution;
use crate::time::suffix::SuffixRules;
use bumpalo::Bump;

/// What follows a timestamp of whole seconds if a syslog daemon writes only that and the default priority.
const DEFAULT_PRIORITY: &[u8] = b"] [info] ";

/// If `header`, which has the leading level `info`, is a wrapper's, lets the rest of `line` supply all but the time. That takes
/// the form of [`DEFAULT_PRIORITY`], or a second header with the same time.
#[inline(always)]
pub fn take_inner_header<'a>(header: &mut Header<'a>, line: &'a [u8]) {
    let (Some((time, range)), None) = (&header.time, &header.syslog) else {
        return;
    };
    let has_default_priority =
        time.resolution == Resolution::Second && line[range.end..].starts_with(DEFAULT_PRIORITY);
    if has_default_priority {
        let start = range.end + DEFAULT_PRIORITY.len();
        parse_output(header, line, start, true);
    } else if let [b'0'..=b'9', ..] | [b'[', b'0'..=b'9', ..] = line[header.message_start..]
        && (line[header.message_start..].iter().take(MAX_DATE_BYTES)).any(|&byte| byte == b':')
    {
        parse_output(header, line, header.message_start, false);
    }
}

#[inline(never)]
fn parse_output<'a>(
    header: &mut Header<'a>,
    line: &'a [u8],
    start: usize,
    has_default_priority: bool,
) {
    let (output, &Some((time, _))) = (&line[start..], &header.time) else {
        return;
    };
    let rules = HeaderRules {
        suffixes: SuffixRules::default(),
        ..header.rules
    };
    let inner = Header::parse(output, rules);
    header.has_second_timestamp |= output
        .iter()
        .take(2 * MAX_DATE_BYTES)
        .any(|&byte| byte == b':');
    let is_same_write = match inner.time {
        Some((inner, _)) => has_same_day(inner, time) && has_same_time_of_day(inner, time),
        None => has_default_priority && has_logger_form(&inner, output),
    };
    let is_record = || {
        (output.starts_with(b"{\"") || logfmt::find_first_key(output).is_some())
            && has_stem(output, &LEVEL_NAME_STEMS)
            && has_stem(output, &MESSAGE_NAME_STEMS)
    };
    if inner.is_level_leading && is_same_write {
        *header = Header {
            rules: header.rules,
            time: header.time.take(),
            is_time_leading: header.is_time_leading,
            doubtful_id_start: inner.doubtful_id_start.map(|index| start + index),
            message_start: start + inner.message_start,
            has_second_timestamp: header.has_second_timestamp,
            ..inner
        };
    } else if has_default_priority
        && (is_record()
            || trace_extent::may_start_trace(output)
            || crash::find_report_level(output, &Bump::new()).is_some())
    {
        (header.level, header.is_level_leading) = (None, false);
        header.priority_level = Some(Level::Info);
    }
}

/// Whether `output`, whose `header` has no timestamp, starts as `SEVERE: text`, `[WARN] text`, `ERROR shop: text` or
/// `ERROR [main] text` does. Otherwise its level may be the first word of a message.
fn has_logger_form(header: &Header<'_>, output: &[u8]) -> bool {
    header.find_level_range(output).is_some_and(|range| {
        let rest = &output[range.end..];
        let next_word = rest.trim_ascii_start().split(|&byte| byte == b' ').next();
        !output[range.clone()].iter().any(u8::is_ascii_lowercase)
            && (range.start > 0
                || header.ids.is_some()
                || !rest.starts_with(b" ")
                || matches!(next_word, Some([b'[', ..] | [.., b':']))
                || next_word.is_some_and(|word| word.contains(&b'.')))
    })
}
