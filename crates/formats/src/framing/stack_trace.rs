//! The lines of Java, Python, Node, .NET and Go stack traces.

use crate::Level;
use crate::scan::{is_blank, skip_while};

const TRACEBACK: &[u8] = b"Traceback (most recent call last):";

fn starts_with_any(line: &[u8], prefixes: &[&str]) -> bool {
    prefixes
        .iter()
        .any(|prefix| line.starts_with(prefix.as_bytes()))
}

/// The identifier or dotted name that `line` starts with, if a colon or the end of the line follows it.
fn find_type_name(line: &[u8]) -> Option<&[u8]> {
    let end = skip_while(line, 0, |byte| {
        byte.is_ascii_alphanumeric() || b"._$".contains(&byte)
    });
    let is_name = line.first()?.is_ascii_alphabetic()
        && matches!(line[end..], [] | [b':', ..] | [b' ', b'(' | b'[', ..]);
    is_name.then(|| &line[..end])
}

fn is_exception(name: &[u8]) -> bool {
    ["Exception", "Error", "Throwable"]
        .iter()
        .any(|suffix| name.len() > suffix.len() && name.ends_with(suffix.as_bytes()))
}

/// Whether `line` names a Java exception. Its message, which may have several lines, precedes its frames.
pub fn is_java_exception(line: &[u8]) -> bool {
    line.starts_with(b"Caused by: ")
        || find_type_name(line)
            .is_some_and(|name| name.contains(&b'.') && name.ends_with(b"Exception"))
}

pub fn is_frame(line: &[u8]) -> bool {
    let indent = skip_while(line, 0, is_blank);
    indent > 0 && starts_with_any(&line[indent..], &["at ", "File \"", "... "])
}

pub fn has_python_frame(text: &[u8]) -> bool {
    memchr::memmem::find(text, b"  File \"").is_some()
}

/// Whether `line` belongs to a stack trace even if no earlier line does.
pub fn is_trace_start(line: &[u8]) -> bool {
    starts_with_any(
        line,
        &[
            "Caused by: ",
            "goroutine ",
            "stack backtrace:",
            "Stack trace:",
        ],
    ) || is_frame(line)
        || line.starts_with(TRACEBACK)
        || find_type_name(line).is_some_and(is_exception)
}

/// Whether `line` continues a stack trace.
pub fn is_trace_line(line: &[u8]) -> bool {
    let is_class = |name: &[u8]| {
        let last_segment = name.rsplit(|&byte| byte == b'.').next().unwrap_or(name);
        let is_camel_case = last_segment.first().is_some_and(u8::is_ascii_uppercase)
            && last_segment.iter().any(u8::is_ascii_lowercase);
        let suffixes = [
            "Exception",
            "Interrupt",
            "Exit",
            "Iteration",
            "Timeout",
            "NotFound",
        ];
        is_camel_case
            && (last_segment.len() < name.len()
                || suffixes
                    .iter()
                    .any(|suffix| name.ends_with(suffix.as_bytes())))
    };
    let is_go_function = || {
        let name = line.split(|&byte| byte == b'(').next().unwrap_or(line);
        name.contains(&b'.') && !name.contains(&b' ') && line[0].is_ascii_lowercase()
    };
    line.first().is_none_or(|&byte| is_blank(byte))
        || starts_with_any(
            line,
            &[
                "During handling of ",
                "The above exception ",
                "created by ",
                "panic(",
                "--- End of ",
            ],
        )
        || find_type_name(line).is_some_and(is_class)
        || is_go_function()
}

/// A cheap test that is true whenever [`PrefixedTraceback::open`] may accept `head` or `line`.
#[inline]
pub fn may_open_traceback(head: &[u8], line: &[u8]) -> bool {
    [head, line]
        .iter()
        .any(|text| matches!(text, [.., b')', b':'] | [.., b')', b':', b'\r']))
}

/// A Python traceback whose every line repeats the logger's prefix, as OpenStack and syslog write it.
pub struct PrefixedTraceback {
    prefix: Vec<u8>,
    /// The exception line, which is not indented, has been seen.
    has_exception: bool,
}

impl PrefixedTraceback {
    /// Starts a traceback if `line` opens one with the time, process and logger of `head`.
    pub fn open(head: &[u8], line: &[u8]) -> Option<PrefixedTraceback> {
        let prefix = line.strip_suffix(TRACEBACK)?.strip_suffix(b" ")?;
        // OpenStack writes the traceback at another level, and without the request context in brackets.
        let is_shared = |column: &&[u8]| Level::parse(column).is_none();
        let columns = prefix.split(|&byte| byte == b' ').filter(is_shared);
        let head_columns = head.split(|&byte| byte == b' ').filter(is_shared);
        let is_same_record = prefix.iter().any(u8::is_ascii_digit)
            && columns
                .zip(head_columns)
                .enumerate()
                .take_while(|(index, (column, _))| *index == 0 || !column.starts_with(b"[instance"))
                .all(|(_, (column, head_column))| column == head_column);
        is_same_record.then(|| PrefixedTraceback {
            prefix: prefix.to_vec(),
            has_exception: false,
        })
    }

    pub fn is_continued_by(&mut self, line: &[u8]) -> bool {
        match line.strip_prefix(self.prefix.as_slice()) {
            Some([] | [b' '] | [b' ', b' ' | b'\t', ..]) => true,
            Some([b' ', text @ ..]) if text == TRACEBACK => {
                self.has_exception = false;
                true
            }
            Some([b' ', text @ ..]) => {
                !std::mem::replace(&mut self.has_exception, true) || is_trace_line(text)
            }
            _ => false,
        }
    }
}
