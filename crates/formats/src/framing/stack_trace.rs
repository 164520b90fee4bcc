//! Recognises the lines of stack traces.

use crate::Level;
use crate::scan::{is_blank, skip_alphanumeric, skip_while};
use crate::tables::records::{
    CAUSE_PREFIXES, CHAIN_LINES, EXCEPTION_DETAILS, EXCEPTION_SUFFIXES, FAILURE_STEMS,
    FRAME_PREFIXES, GROUP_MARGIN, OUTERMOST_FUNCTIONS, TRACE_LINES, TRACE_STARTS, TRACEBACK,
    TRACEBACK_CONTEXT_COLUMN, TRACEBACK_FRAME, TYPE_SUFFIXES, VALIDATION_MARKERS,
};
use crate::tables::{ends_with_any, equals_any, starts_with_any};
use crate::text::header::{Header, HeaderRules};
use std::ops::Range;

/// The identifier or dotted name that `line` starts with, if a colon or the end of the line follows it.
pub fn find_type_name(line: &[u8]) -> Option<&[u8]> {
    let end = skip_alphanumeric(line, 0, *b"._$");
    let is_name = line.first()?.is_ascii_alphabetic()
        && matches!(line[end..], [] | [b':', ..] | [b' ', b'(' | b'[', ..]);
    is_name.then(|| &line[..end])
}

/// A nested class, as in `FeignException$NotFound`, counts by the name of any of its classes.
fn is_exception(name: &[u8]) -> bool {
    !equals_any(name, &EXCEPTION_SUFFIXES)
        && name
            .split(|&byte| byte == b'$')
            .any(|class| ends_with_any(class, &EXCEPTION_SUFFIXES))
}

/// Whether `line` names an exception whose message, which may have several lines, precedes its frames.
pub fn is_exception_head(line: &[u8]) -> bool {
    starts_with_any(line, &CAUSE_PREFIXES)
        || find_type_name(line).is_some_and(|name| {
            name.contains(&b'.') && name.ends_with(EXCEPTION_SUFFIXES[0].as_bytes())
        })
}

/// Whether `line` starts as `TypeError: text` or `Error: text` does.
pub fn has_exception_name(line: &[u8]) -> bool {
    find_type_name(line).is_some_and(|name| ends_with_any(name, &EXCEPTION_SUFFIXES))
}

/// Like [`has_exception_name`], also after other words, as in `refresh failed Error: text`.
pub fn mentions_exception(line: &[u8]) -> bool {
    has_exception_name(line)
        || (line.split(|&byte| byte == b' '))
            .any(|word| word.ends_with(b":") && has_exception_name(word))
}

/// Whether `line` shows that the lines since a Python exception are the rest of its message.
pub fn continues_python_exception(line: &[u8]) -> bool {
    let has_marker = |marker: &&str| memchr::memmem::find(line, marker.as_bytes()).is_some();
    starts_with_any(line, &EXCEPTION_DETAILS)
        || starts_with_any(line, &CHAIN_LINES)
        || line.starts_with(b"  ") && VALIDATION_MARKERS.iter().any(has_marker)
}

pub fn is_frame(line: &[u8]) -> bool {
    let indent = skip_while(line, 0, is_blank);
    indent > 0 && starts_with_any(&line[indent..], &FRAME_PREFIXES)
}

/// Like [`is_frame`], with the frames that are a source location: `\t/a.go:7 +0x1d`, `a.rb:7:in 'save'` and `#0 /a.php(7)`.
pub fn is_any_frame(line: &[u8]) -> bool {
    let text = line.trim_ascii_start();
    let skip_digits = |start: usize| {
        let end = skip_while(text, start, |byte| byte.is_ascii_digit());
        text.get(end..).filter(|_| end > start)
    };
    let is_location = || {
        let colon = memchr::memchr(b':', text)?;
        let (path, rest) = (&text[..colon], skip_digits(colon + 1)?);
        let is_indented = text.len() < line.len();
        Some(
            path.contains(&b'.')
                && (is_indented || !path.contains(&b' '))
                && (rest.starts_with(b":in ")
                    || line[0] == b'\t' && matches!(rest, [] | [b' ', b'+', ..])),
        )
    };
    is_frame(line) || is_numbered_frame(text) || is_location() == Some(true)
}

/// Whether `line` has the form `#0 /a.php(7)`.
pub fn is_numbered_frame(line: &[u8]) -> bool {
    matches!(line, [b'#', b'0'..=b'9', ..])
        && matches!(
            line[skip_while(line, 1, |byte| byte.is_ascii_digit())..],
            [b' ', b'/' | b'{' | b'[', ..]
        )
}

/// Whether `line` is the frame with which the traceback of an uncaught Python exception starts.
pub fn is_outermost_frame(line: &[u8]) -> bool {
    let line = line.strip_prefix(GROUP_MARGIN.as_bytes()).unwrap_or(line);
    line.starts_with(TRACEBACK_FRAME.as_bytes()) && ends_with_any(line, &OUTERMOST_FUNCTIONS)
}

/// Whether `line` has a word of [`FAILURE_STEMS`], in any letter case.
pub fn mentions_failure(line: &[u8]) -> bool {
    has_stem(line, &FAILURE_STEMS)
}

/// Whether `line` has one of `stems`, in any letter case.
pub fn has_stem(line: &[u8], stems: &[&str]) -> bool {
    let lower = line.to_ascii_lowercase();
    stems
        .iter()
        .any(|stem| memchr::memmem::find(&lower, stem.as_bytes()).is_some())
}

pub fn has_traceback_frame(text: &[u8]) -> bool {
    memchr::memmem::find(text, TRACEBACK_FRAME.as_bytes()).is_some()
}

/// Whether `line` belongs to a stack trace even if no earlier line does.
pub fn is_trace_start(line: &[u8]) -> bool {
    starts_with_any(line, &TRACE_STARTS)
        || is_frame(line)
        || find_type_name(line).is_some_and(is_exception)
}

/// Whether `line` starts with the name of a class, as an exception with any name does.
pub fn is_class_line(line: &[u8]) -> bool {
    find_type_name(line).is_some_and(|name| {
        let last_segment = name.rsplit(|&byte| byte == b'.').next().unwrap_or(name);
        let is_camel_case = last_segment.first().is_some_and(u8::is_ascii_uppercase)
            && last_segment.iter().any(u8::is_ascii_lowercase);
        is_camel_case && (last_segment.len() < name.len() || ends_with_any(name, &TYPE_SUFFIXES))
    })
}

/// Whether `line` continues a stack trace.
pub fn is_trace_line(line: &[u8]) -> bool {
    let is_function = || {
        let name = line.split(|&byte| byte == b'(').next().unwrap_or(line);
        name.contains(&b'.') && !name.contains(&b' ') && line[0].is_ascii_lowercase()
    };
    // Go prints the registers as `rax    0x0`, and Node its native frames as `10: 0xee8300 name`.
    let has_address = || {
        let rest = &line[skip_while(line, 0, |byte| byte.is_ascii_alphanumeric())..];
        let value = rest.trim_ascii_start().strip_prefix(b"0x");
        value.is_some_and(|digits| digits.iter().all(u8::is_ascii_hexdigit))
            || line[0].is_ascii_digit() && rest.starts_with(b": 0x")
    };
    line.first().is_none_or(|&byte| is_blank(byte))
        || starts_with_any(line, &TRACE_LINES)
        || is_class_line(line)
        || is_function()
        || has_address()
}

/// A cheap test that is true whenever [`PrefixedTraceback::open`] may accept `line`.
#[inline]
pub fn may_open_traceback(line: &[u8]) -> bool {
    matches!(line, [.., b')', b':'] | [.., b')', b':', b'\r'])
}

/// Whether the two texts of equal length differ only in hexadecimal digits.
fn have_same_form(left: &[u8], right: &[u8]) -> bool {
    (left.iter().zip(right)).all(|(a, b)| a == b || a.is_ascii_hexdigit() && b.is_ascii_hexdigit())
}

/// The rest of `line` after `prefix`, whose digits in `time_range` may differ.
fn strip_prefix_with_any_time<'a>(
    line: &'a [u8],
    prefix: &[u8],
    time_range: &Range<usize>,
) -> Option<&'a [u8]> {
    let (start, rest) = line.split_at_checked(prefix.len())?;
    let has_prefix = have_same_form(start, prefix)
        && (0..start.len())
            .all(|index| start[index] == prefix[index] || time_range.contains(&index));
    has_prefix.then_some(rest)
}

/// A traceback whose every line repeats the logger's prefix.
#[derive(Clone)]
pub struct PrefixedTraceback {
    prefix: Vec<u8>,
    /// The bytes of `prefix` that may differ on each line.
    time_range: Range<usize>,
    /// A record precedes the traceback, and a logger's timestamp is in `prefix`.
    has_record: bool,
    /// `prefix` has a level, so it may be the header of a record whose message is the traceback.
    has_level: bool,
    /// A frame had `prefix`. A logger whose message is a traceback puts it before the first line alone.
    has_frame: bool,
    /// The exception line, which is not indented, has been seen.
    has_exception: bool,
    /// The last unindented line ends in a colon, as those between chained exceptions do.
    announces_traceback: bool,
    /// Another traceback has started with `prefix`, and the later lines are that one's.
    has_ended: bool,
}

impl PrefixedTraceback {
    /// Starts a traceback if `line` opens one with the time, process and logger of `head`. The time may differ if `head` has
    /// the same prefix before a warning or an error, since the prefix is then a wrapper's. The caller limits the difference.
    pub fn open(head: &[u8], line: &[u8], rules: HeaderRules) -> Option<PrefixedTraceback> {
        let prefix = line
            .strip_suffix(TRACEBACK.as_bytes())?
            .strip_suffix(b" ")?;
        // The traceback may have another level, and lack the request context in brackets.
        let is_shared = |column: &&[u8]| Level::parse(column).is_none();
        let time_range = Header::parse_time(line, rules).map_or(0..0, |(_, range)| range);
        let is_wrapped_failure = || {
            strip_prefix_with_any_time(head, prefix, &time_range).is_some_and(|output| {
                let header = Header::parse(output.trim_ascii_start(), rules);
                header.is_level_leading && header.level.map(|(level, _)| level) >= Some(Level::Warn)
            })
        };
        let columns = prefix.split(|&byte| byte == b' ').filter(is_shared);
        let head_columns = head.split(|&byte| byte == b' ').filter(is_shared);
        let is_same_record = prefix.iter().any(u8::is_ascii_digit)
            && (columns
                .zip(head_columns)
                .enumerate()
                .take_while(|(index, (column, _))| {
                    *index == 0 || !column.starts_with(TRACEBACK_CONTEXT_COLUMN.as_bytes())
                })
                .all(|(_, (column, head_column))| column == head_column)
                || is_wrapped_failure());
        is_same_record.then(|| PrefixedTraceback {
            prefix: prefix.to_vec(),
            has_record: head != line && !time_range.is_empty(),
            has_level: Header::parse(prefix, rules).level.is_some(),
            has_frame: false,
            time_range,
            has_exception: false,
            announces_traceback: false,
            has_ended: false,
        })
    }

    pub fn may_be_message(&self) -> bool {
        self.has_level && self.has_record
    }

    /// Whether a frame has shown that a traceback which [may be a message](Self::may_be_message) is none.
    pub fn is_confirmed(&self) -> bool {
        self.may_be_message() && self.has_frame
    }

    pub fn has_exception(&self) -> bool {
        self.has_exception
    }

    pub fn is_continued_by(&mut self, line: &[u8]) -> bool {
        match strip_prefix_with_any_time(line, &self.prefix, &self.time_range) {
            _ if self.has_ended => false,
            Some(rest) if !self.has_frame => {
                let frame = TRACEBACK_FRAME.trim_start().as_bytes();
                self.has_frame = rest.trim_ascii_start().starts_with(frame);
                self.has_frame
            }
            Some([] | [b' '] | [b' ', b' ' | b'\t', ..]) => true,
            Some([b' ', text @ ..]) if text == TRACEBACK.as_bytes() => {
                // The exception's message may have a remote traceback. Its lines have the time of the record.
                self.has_ended = !(std::mem::take(&mut self.announces_traceback)
                    || self.has_record && line.starts_with(&self.prefix));
                self.has_exception = false;
                !self.has_ended
            }
            Some([b' ', text @ ..]) => {
                self.announces_traceback = text.trim_ascii_end().ends_with(b":");
                !std::mem::replace(&mut self.has_exception, true) || is_trace_line(text)
            }
            _ => false,
        }
    }
}
