//! Where one stack trace ends and another starts. The rule is the same in a plain file and inside every envelope.
//! journal/design/stack-trace-extent.md has the reasons.

use crate::fields::rank::{Origin, Rank, priority};
use crate::fields::record::Record;
use crate::framing::stack_trace::{
    find_type_name, has_exception_name, has_stem, is_any_frame, is_class_line, is_frame,
    is_numbered_frame, is_trace_line, is_trace_start, mentions_failure,
};
use crate::framing::{repeated_header, wrapped};
use crate::scan::{find_any, is_blank};
use crate::tables::records::{
    CAUSE_PREFIXES, CAUSE_STEMS, GROUP_TRACEBACK, INCIDENT_STEMS, REMOTE_STEMS, START_UP_STEMS,
    SUPPRESSED_PREFIX, TRACEBACK, TRACEBACK_FRAME, TRACEBACK_QUOTE, XML_LEVEL_TAGS, XML_TIME_TAG,
};
use crate::tables::{equals_any, starts_with_any};
use crate::text::header::parse_level_line;
use crate::time::timestamp::MICROS_PER_SECOND;
use crate::{Format, Level, Micros, Reading, Role};

/// How far the lines of an event have come in its last stack trace.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TracePhase {
    /// The event has none.
    Absent,
    /// An exception or a cause has started, and its frames are still to come.
    BeforeFrames,
    /// The frames of Java, Node, .NET or PHP end a stack trace.
    AfterFrames,
    InTraceback,
    /// The exception ends a Python traceback.
    AfterTraceback,
    /// The last line says that another traceback of the same error follows.
    BeforeTraceback,
}

pub fn is_traceback_start(line: &[u8]) -> bool {
    equals_any(line, &[TRACEBACK, GROUP_TRACEBACK])
}

/// Whether a stack trace can start with `line`.
pub fn may_start_trace(line: &[u8]) -> bool {
    is_traceback_start(line)
        || find_type_name(line).is_some() && (has_exception_name(line) || is_class_line(line))
}

/// Whether the lines `later` start with an exception or a traceback, and the last of the lines `earlier` is inside no
/// stack trace, as the one before Python's exception is.
pub fn starts_stack_trace(earlier: &[u8], later: &[u8]) -> bool {
    let mut lines = later
        .split(|&byte| byte == b'\n')
        .map(<[u8]>::trim_ascii_end);
    let previous = earlier
        .trim_ascii_end()
        .rsplit(|&byte| byte == b'\n')
        .next();
    (lines.find(|line| !line.is_empty()))
        .is_some_and(|line| line == TRACEBACK.as_bytes() || has_exception_name(line))
        && previous.is_some_and(|line| !matches!(line, [b' ' | b'\t', ..] | [.., b':']))
}

/// Whether `line` is a frame or a cause. If that starts an event, a limit has parted it from the start of its stack trace.
#[inline]
pub fn is_inside_trace(line: &[u8]) -> bool {
    match line {
        [b' ' | b'\t', ..] => {
            let text = line.trim_ascii_start();
            let text = text[..find_any(text, 0, [b'\n'])].trim_ascii_end();
            repeated_header::is_call(text)
                || line.starts_with(TRACEBACK_FRAME.as_bytes())
                    && memchr::memmem::find(text, b", in ").is_some()
        }
        _ => starts_with_any(line, &CAUSE_PREFIXES),
    }
}

/// Marks `record`, which is `delay` after a frame that the size limit has ended among open events, if it may be the rest of
/// one of those. Returns whether a later event may be too.
#[cold]
pub fn review_after_cut(record: &mut Record<'_>, delay: Micros) -> bool {
    const MAX_DELAY: Micros = 2 * MICROS_PER_SECOND;
    let message = record.canonical.message.unwrap_or_default();
    let line = &message[..find_any(message, 0, [b'\n'])];
    let is_recent = delay.abs() <= MAX_DELAY;
    if is_recent
        && (is_trace_start(line) || is_trace_line(line) || has_exception_name(line))
        && !record.may_be_continuation()
    {
        record.mark_undecided(Reading::Continuation, None);
    }
    is_recent
}

/// Whether the record `line` says that something went wrong or that more follows, so that a stack trace can be its own.
pub fn announces_trace(line: &[u8]) -> bool {
    line.trim_ascii_end().ends_with(b":")
        || mentions_failure(line)
        || has_stem(line, &INCIDENT_STEMS)
}

impl TracePhase {
    /// The phase after the event's next `line`.
    #[inline]
    pub fn advance(self, line: &[u8]) -> TracePhase {
        use TracePhase::*;
        let line = line.trim_ascii_end();
        match (self, line) {
            (_, []) => self,
            (_, [.., b')', b':']) if line.ends_with(TRACEBACK.as_bytes()) => InTraceback,
            (InTraceback, [first, ..]) if is_blank(*first) => self,
            _ if line.starts_with(TRACEBACK_FRAME.as_bytes()) => InTraceback,
            _ if line.starts_with(SUPPRESSED_PREFIX.as_bytes()) => BeforeFrames,
            // The frames of a suppressed exception have two tabs.
            (BeforeFrames, [b'\t', b'\t', ..]) => self,
            _ if is_frame(line) || is_numbered_frame(line) => AfterFrames,
            (_, [first, ..]) if is_blank(*first) => self,
            (InTraceback | AfterTraceback | BeforeTraceback, _) => {
                let announces_traceback = line.ends_with(b":")
                    || line == TRACEBACK_QUOTE.as_bytes()
                    || has_stem(line, &CAUSE_STEMS)
                    || has_stem(line, &REMOTE_STEMS)
                    || self == BeforeTraceback && line.iter().all(|&byte| byte == b'-');
                match announces_traceback {
                    true => BeforeTraceback,
                    false => AfterTraceback,
                }
            }
            (AfterFrames, _) if has_stem(line, &CAUSE_STEMS) => BeforeFrames,
            _ if has_exception_name(line) => BeforeFrames,
            _ => self,
        }
    }

    /// Whether `line` starts another stack trace after the whole one of this phase.
    pub fn is_ended_by(self, line: &[u8]) -> bool {
        match self {
            TracePhase::AfterFrames => may_start_trace(line),
            TracePhase::InTraceback | TracePhase::AfterTraceback => is_traceback_start(line),
            _ => false,
        }
    }
}

/// The content of `line`, if that is the element with the level of an XML record.
fn find_xml_level(line: &[u8]) -> Option<&[u8]> {
    let [start, end] = XML_LEVEL_TAGS.map(str::as_bytes);
    line.trim_ascii_start()
        .strip_prefix(start)?
        .strip_suffix(end)
}

/// Whether the first of `lines` names an exception after other words, as `Failed: TypeError: text` does, and frames follow.
fn has_labelled_trace<'a>(mut lines: impl Iterator<Item = &'a [u8]>) -> bool {
    let head = lines.next().unwrap_or_default();
    head.split(|&byte| byte == b' ').any(has_exception_name)
        && lines.any(|line| {
            is_frame(line) && is_inside_trace(line)
                || is_any_frame(line) && memchr::memmem::find(line, b":in ").is_some()
        })
}

/// Reviews the level of `record`, whose `text` has several lines. With a stack trace, an event without a level is an error.
/// After a record below `warn` about a start-up, the stack trace may be an error that no logger has written.
#[inline(never)]
pub fn review_level(record: &mut Record<'_>, format: &Format, text: &[u8]) {
    if record.canonical.level >= Some(Level::Warn) {
        return;
    }
    let (file, arena) = (&format.context.layout, record.arena);
    let mut lines = (text.split(|&byte| byte == b'\n'))
        .map(|line| {
            wrapped::find_output(line, file, arena)
                .unwrap_or(line)
                .trim_ascii_end()
        })
        .peekable();
    let head = lines.peek().copied().unwrap_or_default();
    let rank = Rank::new(Origin::Message, priority::HEADER);
    let lacks_level = |record: &Record<'_>| {
        !record.has(Role::Level)
            || record.get_rank(Role::Level) == Rank::new(Origin::Message, priority::CARRIER)
    };
    // java.util.logging has the level on the second line of its output.
    if file.wrapper.is_some()
        && lacks_level(record)
        && !may_start_trace(head)
        && let Some((level, name)) = lines.clone().nth(1).and_then(parse_level_line)
    {
        record.add_level(arena.alloc_slice_copy(name), level, rank);
        return;
    }
    if head.trim_ascii_start().starts_with(XML_TIME_TAG.as_bytes())
        && lacks_level(record)
        && let Some(name) = lines.clone().find_map(find_xml_level)
        && let Some(level) = Level::parse(name)
    {
        record.add_level(arena.alloc_slice_copy(name), level, rank);
        return;
    }
    if lacks_level(record) && has_labelled_trace(lines.clone()) {
        record.add_level(b"", Level::Error, rank);
        return;
    }
    let Some(exception) = lines.find(|line| may_start_trace(line)) else {
        return;
    };
    // The stacks of Go have functions that look like classes, and other frames.
    let first_frame = lines.find(|line| is_any_frame(line));
    if !(is_traceback_start(exception)
        || first_frame.is_some_and(|line| is_frame(line) || is_numbered_frame(line)))
    {
        return;
    }
    let message = memchr::memmem::find(exception, b": ").map(|colon| &exception[colon + 2..]);
    if lacks_level(record) {
        record.add_level(b"", Level::Error, rank);
    } else if format.event_start.is_none()
        && has_stem(head, &START_UP_STEMS)
        && !announces_trace(head)
    {
        record.depends_on_digits = true;
        if message.is_none_or(|message| memchr::memmem::find(head, message).is_none()) {
            record.mark_undecided(Reading::Level(Some(Level::Error)), Some("event_start"));
        }
    }
}
