//! Recognises the reports of crashes and uncaught exceptions, which no logger writes and which state no level.

use crate::Level;
use crate::framing::stack_trace::{
    has_exception_name, is_any_frame, is_outermost_frame, mentions_failure,
};
use crate::tables::crashes::{ASSERTION_MARKERS, MODULE_PREFIX, SCRIPT_EXTENSIONS};
use crate::tables::records::{GROUP_TRACEBACK, TRACEBACK, TRACEBACK_FRAME};
use crate::tables::{ends_with_any, equals_any};
use crate::text::layout::CRASH_ROWS;
use bumpalo::Bump;

/// The level of the report that starts with `line`. Such a report is no part of the event before it.
pub fn find_report_level(line: &[u8], arena: &Bump) -> Option<Level> {
    let line = line.trim_ascii_end();
    CRASH_ROWS.find_level(line, arena).or_else(|| {
        let is_crash = match line.last()? {
            b'0'..=b'9' => is_script_location(line),
            b')' => is_ruby_exception(line),
            b'.' => is_failed_assertion(line),
            _ => false,
        };
        is_crash.then_some(Level::Fatal)
    })
}

/// The level of an event without one, if its message starts with `line`. An exception counts too, since no record has it.
pub fn find_message_level(line: &[u8], arena: &Bump) -> Option<Level> {
    find_report_level(line, arena).or_else(|| {
        let is_exception = equals_any(
            line,
            &[
                TRACEBACK,
                GROUP_TRACEBACK.trim_ascii_start(),
                GROUP_TRACEBACK,
            ],
        ) || has_exception_name(line)
            || is_syntax_error_location(line);
        is_exception.then_some(Level::Error)
    })
}

/// Whether the line after `head`, which starts a report, belongs to it in any form: a panic's message, or source code.
pub fn has_second_line(head: &[u8]) -> bool {
    let head = head.trim_ascii_end();
    head.ends_with(b":") || is_script_location(head)
}

/// Whether `line` has the form `  File "main.py", line 7`, with which Python starts the syntax error of a script.
pub fn is_syntax_error_location(line: &[u8]) -> bool {
    line.starts_with(TRACEBACK_FRAME.as_bytes())
        && line.last().is_some_and(u8::is_ascii_digit)
        && memchr::memmem::find(line, b", in ").is_none()
}

/// Whether the warning `text` reports no failure, but has a traceback from the outermost frame. That is a crash, unless
/// the module's own code has logged the exception.
#[inline(never)]
pub fn may_hide_crash(text: &[u8]) -> bool {
    let mut lines = text
        .split(|&byte| byte == b'\n')
        .map(<[u8]>::trim_ascii_end);
    let Some(end) = memchr::memchr(b'\n', text) else {
        return false;
    };
    lines.any(|line| line == TRACEBACK.as_bytes())
        && lines.next().is_some_and(is_outermost_frame)
        && !mentions_failure(&text[..end])
}

/// Whether `line` has the form `/app/main.js:7` or `node:events:502`.
fn is_script_location(line: &[u8]) -> bool {
    let digit_count = line.iter().rev().take_while(|byte| byte.is_ascii_digit());
    let path = line[..line.len() - digit_count.count()].strip_suffix(b":");
    path.is_some_and(|path| {
        (path.starts_with(MODULE_PREFIX.as_bytes()) || ends_with_any(path, &SCRIPT_EXTENSIONS))
            && !path.iter().any(u8::is_ascii_whitespace)
    })
}

/// Whether `line` has the form `app.rb:7:in 'save': text (KeyError)`.
fn is_ruby_exception(line: &[u8]) -> bool {
    let first_word = line.split(u8::is_ascii_whitespace).next();
    first_word.is_some_and(|word| word.ends_with(b":in"))
        && is_any_frame(line)
        && memchr::memmem::find(line, b"': ").is_some()
}

fn is_failed_assertion(line: &[u8]) -> bool {
    let [start, end] = ASSERTION_MARKERS.map(str::as_bytes);
    line.ends_with(end)
        && !line[0].is_ascii_whitespace()
        && memchr::memmem::find(line, start).is_some()
}
