//! Stack traces of Java, Node, .NET and PHP whose every line repeats the logger's header, with a new timestamp.

use crate::framing::stack_trace::has_exception_name;
use crate::scan::{
    find_sequence, is_blank, mask_any, parse_decimal, search_each, skip_alphanumeric, skip_while,
};
use crate::structured::logfmt;
use crate::tables::layouts::CONTROL_ESCAPES;
use crate::tables::records::{
    CALL_PREFIX, CAUSE_PREFIXES, FRAME_PREFIXES, LINE_NUMBER_LABEL, NUMBERED_TRACE_START,
    TRACE_REMARKS,
};
use crate::tables::starts_with_any;
use crate::text::header::{Header, HeaderRules};
use crate::text::tokens::{Column, skip_separators};

/// A cheap test of whether `line` ends as the first line of such a stack trace does. In a Docker record, `line` still
/// has its escapes.
#[inline]
pub fn may_open(line: &[u8]) -> bool {
    let line = match line {
        [text @ .., b'\\', b'r', b'\\', b'n'] | [text @ .., b'\\', b'n'] | [text @ .., b'\r'] => {
            text
        }
        text => text,
    };
    match line.trim_ascii_end() {
        [.., b')'] | [.., b':'] | [.., b':', b'"'] | [.., b':', b'\\', b'"'] => true,
        // Logback and Log4j 2 end a frame with its archive, as in `(B.java:7) ~[a.jar:1]`.
        [text @ .., b']'] => memchr::memrchr(b'[', text).is_some_and(|start| {
            matches!(text[..start], [.., b')', b' '] | [.., b')', b' ', b'~'])
        }),
        [.., b'0'..=b'9'] => {
            let text = strip_number(line);
            text.ends_with(LINE_NUMBER_LABEL.as_bytes()) || text.ends_with(b":")
        }
        _ => false,
    }
}

/// A test of the whole of `line` that is true whenever [`RepeatedHeader::open`] accepts it.
#[inline(never)]
pub fn has_marker(line: &[u8]) -> bool {
    find_sequence(line, *b"at ").is_some() || find_sequence(line, *b"trace:").is_some()
}

/// Whether an exception's name directly follows the thread or process in the header of `line`, as in
/// `(task-1) a.LockException: held` and `shop[7]: TypeError: text`.
#[inline]
pub fn has_exception_after_header(line: &[u8]) -> bool {
    const MAX_HEADER_BYTES: usize = 128;
    let header = &line[..line.len().min(MAX_HEADER_BYTES)];
    let find_exception = |index: usize| match &line[index + 1..] {
        [b' ', text @ ..] | [b':', b' ', text @ ..] => {
            has_exception_name(text.trim_ascii_end()).then_some(())
        }
        _ => None,
    };
    !matches!(line, [b'{' | b'a'..=b'z', ..])
        && search_each(header, 0, |block| mask_any(block, *b")]"), find_exception).is_some()
}

/// Whether the message of `line` is a stack frame, which has a header of its own.
#[inline]
pub fn is_frame_with_header(line: &[u8], rules: HeaderRules) -> bool {
    let is_call_end = || match line.trim_ascii_end() {
        // A group after a space is a location, which ends in a number. Some loggers end each line with their name.
        [text @ .., last, b')'] if !last.is_ascii_digit() => {
            memchr::memrchr2(b'(', b' ', text).is_some_and(|index| !text[..=index].ends_with(b" ("))
        }
        _ => may_open(line),
    };
    let start = if is_call_end() {
        find_sequence(line, *b"at ").filter(|&start| is_call(line[start..].trim_ascii_end()))
    } else {
        let function =
            memchr::memrchr(b' ', line).filter(|&space| line[..space].ends_with(b", in"));
        function.and_then(|_| find_sequence(line, *b"File \""))
    };
    start.is_some_and(|start| is_indented_header(&line[..start], rules))
}

/// Whether `text` is a header without a word of a message, and then the indentation of a stack frame.
#[inline(never)]
fn is_indented_header(text: &[u8], rules: HeaderRules) -> bool {
    let [tab, line_feed, _] = CONTROL_ESCAPES.map(str::as_bytes);
    let unindented = text.strip_suffix(tab).unwrap_or(text).trim_ascii_end();
    let header = Header::parse(unindented, rules);
    let is_indented = text.len() > unindented.len() + 2 || text.ends_with(b"\t");
    let mut columns = &unindented[header.message_start..];
    while let [_, ..] = columns {
        let column = Column::parse(columns, 0);
        if column.is_prose() || has_exception_name(columns) {
            return false;
        }
        columns = columns[column.end..].trim_ascii_start();
    }
    is_indented && header.time.is_some() && memchr::memmem::find(text, line_feed).is_none()
}

/// Whether both lines start with the same timestamp of the form `2024-03-05 10:00:00.123456`.
#[inline]
pub fn has_same_microsecond(head: &[u8], line: &[u8]) -> bool {
    const LENGTH: usize = "2024-03-05 10:00:00.123456".len();
    line.first_chunk::<LENGTH>().is_some_and(|time| {
        matches!(
            time,
            [
                ..,
                b'.' | b',',
                _,
                _,
                _,
                b'0'..=b'9',
                b'0'..=b'9',
                b'0'..=b'9'
            ]
        ) && Some(time) == head.first_chunk()
    })
}

/// Whether `line` is a later line of the message of `head`, whose logger repeats its header on each: the microsecond, the
/// level and the column after it are equal. Since a coarse clock gives separate records one microsecond, the first line
/// must end in a colon, or the header in an Erlang process such as `<0.730.0>`.
pub fn continues_message(
    head: &[u8],
    ends_in_colon: bool,
    line: &[u8],
    rules: HeaderRules,
) -> bool {
    if !has_same_microsecond(head, line) {
        return false;
    }
    let level = Header::parse(head, rules).find_level_range(head);
    let start = level.map(|level| skip_separators(head, level.end));
    let Some(column) =
        (start.filter(|&start| start < head.len())).map(|start| Column::parse(head, start))
    else {
        return false;
    };
    let is_process = column.whole.starts_with(b"<")
        && column
            .text
            .split(|&byte| byte == b'.')
            .map(parse_decimal)
            .map(|it| it.is_some())
            .eq([true; 3]);
    column.is_bracketed && (is_process || ends_in_colon) && line.starts_with(&head[..column.end])
}

/// The header that the lines of one stack trace share.
#[derive(Clone)]
pub struct RepeatedHeader {
    length: usize,
}

impl RepeatedHeader {
    /// Returns the header if `line` has that of `head`, and then a stack frame or the start of a numbered trace.
    pub fn open(head: &[u8], line: &[u8], rules: HeaderRules) -> Option<RepeatedHeader> {
        let line = line.trim_ascii_end();
        let has_frame_at = |start: usize| {
            let payload = &line[start..];
            let indent = measure_indent(payload);
            (indent > 1 || payload.starts_with(b"\t")) && is_call(&payload[indent..])
        };
        let has_trace_start_at = |start: usize| {
            let marker = NUMBERED_TRACE_START.as_bytes();
            matches!(
                line[start..].strip_prefix(marker),
                Some([] | [b'"' | b',', ..])
            ) && matches!(line[start - 1], b' ' | b'"')
                && !head[start..].starts_with(marker)
        };
        let start = (1..line.len().min(head.len() + 1)).find(|&start| match line[start] {
            b' ' | b'\t' | b'#' => has_frame_at(start),
            byte => byte == NUMBERED_TRACE_START.as_bytes()[0] && has_trace_start_at(start),
        })?;
        let header = RepeatedHeader { length: start };
        let is_structured = line.starts_with(b"{") || logfmt::find_first_key(line).is_some();
        (!is_structured && header.is_shared(head, line, rules)).then_some(header)
    }

    /// Whether `line` has the header of `head`, and then a further line of the stack trace.
    pub fn is_continued_by(&self, head: &[u8], line: &[u8], rules: HeaderRules) -> bool {
        let Some(payload) = line.get(self.length..) else {
            return false;
        };
        let indent = measure_indent(payload);
        let text = &payload[indent..];
        let follows_number = |start: usize, separator: &[u8]| {
            let end = skip_while(text, start, |byte| byte.is_ascii_digit());
            end > start && text[end..].starts_with(separator)
        };
        let is_indented = indent > 1 || payload.starts_with(b"\t");
        let is_trace_line = starts_with_any(text, &CAUSE_PREFIXES)
            || text.starts_with(b"#") && follows_number(1, b" ")
            || indent > 0 && follows_number(0, b". ") && text.contains(&b'(')
            || is_indented
                && (starts_with_any(text, &FRAME_PREFIXES)
                    || starts_with_any(text, &TRACE_REMARKS));
        is_trace_line && self.is_shared(head, line, rules)
    }

    /// Whether the headers of `head` and `line` differ only in their timestamps.
    pub fn is_shared(&self, head: &[u8], line: &[u8], rules: HeaderRules) -> bool {
        let time_range = Header::parse_time(line, rules).map_or(0..0, |(_, range)| range);
        line.len() >= self.length
            && (0..self.length)
                .all(|index| head[index] == line[index] || time_range.contains(&index))
    }
}

/// The length of the blanks that `payload` starts with, including a tab that syslog has escaped.
fn measure_indent(payload: &[u8]) -> usize {
    let indent = skip_while(payload, 0, is_blank);
    let escape = CONTROL_ESCAPES[0].as_bytes();
    if payload[indent..].starts_with(escape) {
        skip_while(payload, indent + escape.len(), is_blank)
    } else {
        indent
    }
}

/// Whether `text` has the form `at a.B.c(…)`, or `at … file:1:2` with or without parentheses.
pub fn is_call(text: &[u8]) -> bool {
    let Some(call) = text.strip_prefix(CALL_PREFIX.as_bytes()) else {
        return false;
    };
    let (name, arguments) = call.split_at(skip_alphanumeric(call, 0, *b".$_/<>@`+-"));
    let location = call.strip_suffix(b")").unwrap_or(call);
    let file = (0..2).try_fold(location, |rest, _| strip_number(rest).strip_suffix(b":"));
    name.contains(&b'.') && arguments.starts_with(b"(")
        || file.is_some_and(|file| file.last().is_some_and(u8::is_ascii_alphabetic))
}

/// `text` without the digits that it ends with.
#[inline]
fn strip_number(text: &[u8]) -> &[u8] {
    let last = text.iter().rposition(|byte| !byte.is_ascii_digit());
    &text[..last.map_or(0, |index| index + 1)]
}
