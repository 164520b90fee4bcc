//! Decides whether a line continues the event before it.
//!
//! After a text line with a timestamp, every line continues the event until one looks like the start of
//! an event. After any other line, and inside container records, which each have their own time, only the
//! lines of a stack trace or an indented block do. Other lines between an error and its first stack frame belong to it too.
//! A line whose own time is much later than the event's never continues it.

use crate::context::FileLayout;
use crate::escape::ESCAPE;
use crate::fields::name_table::NameTable;

use crate::fields::record::Record;
use crate::format::Syntax;
use crate::framing::crash;
use crate::framing::envelope::Envelope;
use crate::framing::line::{Line, decode_text};
use crate::framing::prefixed;
use crate::framing::repeated_header::{self, RepeatedHeader};
use crate::framing::stack_trace::{self, PrefixedTraceback};
use crate::framing::time_prefix::{self, PrefixedLine};
use crate::framing::trace_extent::{self, TracePhase};
use crate::scan::{find_any, is_blank, skip_while};
use crate::structured::json_scanner::Scalar;
use crate::structured::{journal, json, logfmt};
use crate::tables::records::{
    BLOCK_STARTS, CAUSE_PREFIXES, DRIVER_DETAILS, ELIXIR_EXCEPTION_PREFIX, ELIXIR_REPORT_LINES,
    GO_OUTERMOST_FUNCTION, GROUP_TRACEBACK, HTTP_METHODS, MARKED_FRAME, RECORD_STARTS,
    RESPONSE_REPORTS, TRACEBACK,
};
use crate::tables::{equals_any, starts_with_any};
use crate::text::header::{Header, parse_level_line};
use crate::text::ids::add_message_ids;
use crate::text::template::{Captures, Template};
use crate::text::tokens::replace_unicode_spaces;
use crate::time::suffix::SuffixRules;
use crate::time::timestamp::{MICROS_PER_SECOND, Timestamp};
use crate::{Format, Level, Micros};
use bumpalo::Bump;
use regex::bytes::Regex;
use std::cell::LazyCell;
use std::sync::{Arc, LazyLock};

/// How much of an event's first line is kept for comparisons with later lines.
const KEPT_HEAD_BYTES: usize = 256;
/// The most lines between an exception's first line and its first stack frame.
const MAX_MESSAGE_LINES: u8 = 32;
/// How long a program takes to write the lines of one record.
pub const MAX_WRITE_DURATION: Micros = MICROS_PER_SECOND;
/// The same for lines that nothing but their time or a later stack frame marks as part of it.
pub const MAX_BURST_DURATION: Micros = MICROS_PER_SECOND / 20;
/// The same if the program or its runtime stalls inside a stack trace or an object.
const MAX_STALLED_WRITE_DURATION: Micros = 60 * MICROS_PER_SECOND;

/// Whether a line continues an event.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Membership {
    Member,
    /// The line is a member only if a later line is.
    Tentative,
    Unrelated,
}

impl From<bool> for Membership {
    fn from(is_member: bool) -> Membership {
        if is_member {
            Membership::Member
        } else {
            Membership::Unrelated
        }
    }
}

/// A cheap test that settles most pairs of lines: both are JSON objects, start with the same logfmt key or
/// the same date, or `line` has a timestamp where text and access logs have it.
#[inline]
pub fn is_obvious_boundary(file: &FileLayout, head: &[u8], line: &[u8]) -> bool {
    has_boundary_form(head, line)
        && (matches!(line, [b'{' | b'a'..=b'z', ..])
            || !(stack_trace::may_open_traceback(head)
                || repeated_header::has_same_microsecond(head, line)
                || may_repeat_header(file, line)))
}

/// A cheap test of whether `line` may continue a record although it has a header.
#[inline]
pub fn may_repeat_header(file: &FileLayout, line: &[u8]) -> bool {
    stack_trace::may_open_traceback(line)
        || repeated_header::may_open(line) && repeated_header::has_marker(line)
        || file.has_prefixed_records && prefixed::may_continue(line)
}

/// Like [`is_obvious_boundary`], if no record repeats its header.
#[inline(always)]
pub fn has_boundary_form(head: &[u8], line: &[u8]) -> bool {
    if let ([b'{', b'"' | b'\\', ..], [b'{', ..]) = (head, line) {
        return true;
    }
    if journal::is_entry_start(head) {
        return false;
    }
    match line {
        [b'a'..=b'z', ..] => {
            logfmt::find_first_key(line).is_some_and(|key| head.starts_with(&line[..=key.len()]))
        }
        [b'0'..=b'9' | b'A'..=b'Z' | b'[' | b'<', ..] => {
            let has_date = |start: &[u8; 10]| {
                start[..3].iter().all(u8::is_ascii_digit)
                    || start.iter().filter(|byte| byte.is_ascii_digit()).count() >= 3
            };
            let follows_client =
                || line[0].is_ascii_digit() && head.first().is_some_and(u8::is_ascii_digit);
            line.first_chunk()
                .is_some_and(|start| Some(start) == head.first_chunk() && has_date(start))
                || follows_client()
                    && line
                        .get(find_any(line, 0, [b'[']) + 1..)
                        .and_then(|text| Timestamp::parse_prefix(text, SuffixRules::ANY))
                        .is_some()
        }
        _ => false,
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum HeadKind {
    /// Text with a timestamp. `is_time_leading` is false if a word precedes it.
    Timestamped {
        is_time_leading: bool,
    },
    /// The `{` of a pretty-printed object.
    OpenObject,
    /// A JSON record whose first line ends inside this many objects and arrays.
    OpenRecord(usize),
    /// A record with a quoted value that is not closed yet.
    OpenQuote,
    /// A line of [`BLOCK_STARTS`].
    Block,
    /// The first field of an entry of the journal export format.
    JournalEntry,
    /// Nothing continues the event any more.
    Closed,
    Other,
}

/// What is known about an event whose lines are being collected.
#[derive(Clone)]
pub struct MultilineState {
    head: Vec<u8>,
    kind: HeadKind,
    /// The next line is the second of the record's header, if it has that form.
    awaits_second_line: bool,
    is_in_trace: bool,
    /// How many more lines of any form may belong to the message of the last exception.
    message_line_budget: u8,
    has_timestamp: bool,
    /// Where the timestamp of the first line starts.
    time_start: Option<usize>,
    /// Where the level starts that follows that timestamp, or the spaces in its place.
    level_start: Option<usize>,
    /// That timestamp, unless other text precedes it that may be part of a message.
    header_time: Option<Timestamp>,
    /// That timestamp has the form of a value in a message.
    has_value_time: bool,
    /// The first line matches the source's pattern.
    is_pattern_match: bool,
    ends_in_colon: bool,
    /// The first line ends in a colon, and no line has followed yet. `has_list` stays set until a stack frame.
    announces_body: bool,
    has_list: bool,
    /// The previous line ends the first line with a colon, or is an unindented line of the message that names no exception.
    is_in_body: bool,
    /// The previous line is a record without a level. It is a logged body only if a stack trace follows.
    awaits_stack_trace: bool,
    level: Option<Level>,
    /// The previous line starts a Python traceback, whose first frame shows whether it is a crash.
    awaits_first_frame: bool,
    /// The previous line repeats the level of the error. It is part of that only if a database's detail follows.
    awaits_detail: bool,
    has_frame: bool,
    /// The first line is a JSON or logfmt record, which has its whole message.
    has_whole_message: bool,
    /// A container runtime's times show whether the lines were written together.
    has_line_times: bool,
    /// A line so far names an exception, whose message may have several lines.
    has_exception: bool,
    has_python_traceback: bool,
    has_elixir_exception: bool,
    /// A whole stack of Go has ended. The message and the stack of an error that wraps it may follow.
    has_go_stack: bool,
    /// The event is inside a Python traceback, which ends with its exception.
    awaits_exception: bool,
    /// The lines since the last member, and how many of them are not blank.
    tentative_count: u8,
    tentative_text_count: u8,
    /// The event is a warning, an error or an exception.
    is_failure: bool,
    trace_phase: TracePhase,
    /// The last traceback started on the first line, so it is part of the message.
    has_traceback_in_message: bool,
    /// The previous line is a logger's header and the start of a traceback. It is a record of its own unless the first frame
    /// repeats that header.
    awaits_prefixed_frame: bool,
    follows_blank_line: bool,
    traceback: Option<PrefixedTraceback>,
    repeated_header: Option<RepeatedHeader>,
}

impl MultilineState {
    pub fn has_frame(&self) -> bool {
        self.has_frame
    }

    pub fn has_trace(&self) -> bool {
        self.has_frame || self.trace_phase != TracePhase::Absent
    }

    pub fn has_python_traceback(&self) -> bool {
        self.has_python_traceback
    }

    pub fn has_confirmed_traceback(&self) -> bool {
        (self.traceback.as_ref()).is_some_and(PrefixedTraceback::is_confirmed)
    }

    /// Whether the first line is text with a level.
    pub fn has_level(&self) -> bool {
        self.level.is_some() && !self.has_whole_message
    }

    /// Whether the event has a stack trace whose every line has a header.
    pub fn has_prefixed_trace(&self) -> bool {
        self.repeated_header.is_some() || self.traceback.is_some()
    }
}

/// Parses lines on trial. The parser shares its name table.
pub struct Classifier {
    pub format: Arc<Format>,
    pub names: NameTable,
    arena: Bump,
}

impl Classifier {
    pub fn new(format: Arc<Format>) -> Classifier {
        Classifier {
            names: NameTable::new(format.configured_names.clone()),
            format,
            arena: Bump::new(),
        }
    }

    fn start_trial(&mut self) -> Trial<'_> {
        self.arena.reset();
        Trial {
            syntax: &self.format.syntax,
            event_start: self.format.event_start.as_ref(),
            file: &self.format.context.layout,
            names: &mut self.names,
            arena: &self.arena,
        }
    }

    /// Whether `line` continues the event that starts with `head`.
    pub fn continues_lines(
        &mut self,
        state: &mut Option<MultilineState>,
        head: &Line,
        line: &Line,
        follows_blank_line: bool,
    ) -> Membership {
        let mut trial = self.start_trial();
        let arena = trial.arena;
        let state = state.get_or_insert_with(|| {
            trial.begin_event(decode_text(head.bytes, head.has_color, arena))
        });
        let text = decode_text(line.bytes, line.has_color, arena);
        state.follows_blank_line = follows_blank_line;
        trial.classify_line(state, text)
    }

    /// Whether `line` has the header that the stack trace of `state` repeats, so that the same thread wrote it.
    pub fn repeats_header(&mut self, state: &MultilineState, line: &Line) -> bool {
        let trial = self.start_trial();
        let text = decode_text(line.bytes, line.has_color, trial.arena);
        let header = state.repeated_header.as_ref();
        header.is_some_and(|header| header.is_shared(&state.head, text, trial.file.header_rules))
    }

    /// Whether `line` has the header of `head` and continues its stack trace, although other events lie between them.
    pub fn continues_after_gap(
        &mut self,
        state: &mut Option<MultilineState>,
        head: &Line,
        line: &Line,
    ) -> bool {
        let mut trial = self.start_trial();
        let arena = trial.arena;
        let state = state.get_or_insert_with(|| {
            trial.begin_event(decode_text(head.bytes, head.has_color, arena))
        });
        let text = decode_text(line.bytes, line.has_color, arena);
        trial.continues_traceback(state, text)
            || trial.continues_repeated_header(state, text)
                && trial.has_time_of_record(&state.head, text)
    }

    /// Whether the container output `line` continues the event from `head` to `last`. `joined_head` has the pieces of a
    /// split first line, or is empty.
    pub fn continues_output(
        &mut self,
        state: &mut Option<MultilineState>,
        [head, last, line]: [&Envelope; 3],
        joined_head: &[u8],
    ) -> Membership {
        let mut trial = self.start_trial();
        let arena = trial.arena;
        let state = state.get_or_insert_with(|| {
            let mut state = trial.begin_event(decode_head(head, joined_head, arena));
            if matches!(state.kind, HeadKind::Timestamped { .. })
                || state.kind == HeadKind::OpenQuote && head.is_partial
            {
                state.kind = HeadKind::Other;
            }
            state.has_line_times = true;
            state
        });
        let text = decode_output(line.content, arena);
        let time = Timestamp::parse_value(line.time);
        let is_within = |earlier: &Envelope, limit: Micros| {
            is_written_within(Timestamp::parse_value(earlier.time), time, limit)
        };
        let is_inside_record = || {
            state.kind != HeadKind::Other
                || state.awaits_exception
                || state.has_prefixed_trace()
                || stack_trace::is_any_frame(text)
                || starts_with_any(text, &CAUSE_PREFIXES)
                || state.has_frame && is_within(last, MAX_WRITE_DURATION)
        };
        if is_within(head, MAX_WRITE_DURATION)
            || is_within(head, MAX_STALLED_WRITE_DURATION) && is_inside_record()
        {
            // A wrapper's whole seconds show no burst, so only an exception and its message may precede the frames.
            let has_whole_seconds = trial.file.wrapper.is_some()
                && time.is_some_and(|time| time.resolution.as_micros() > MAX_BURST_DURATION);
            let has_other_output = |state: &MultilineState| {
                !state.has_exception && !state.has_trace()
                    || state.tentative_text_count > 1
                        && !state.has_frame
                        && stack_trace::has_exception_name(text)
            };
            match trial.classify_line(state, text) {
                Membership::Tentative
                    if state.tentative_text_count > 0
                        && (!is_within(head, MAX_BURST_DURATION)
                            || has_whole_seconds && has_other_output(state)) =>
                {
                    Membership::Unrelated
                }
                membership => membership,
            }
        } else {
            Membership::Unrelated
        }
    }

    /// Whether the container output `head`, whose later lines have led to `state`, is a warning, an error or a stack trace.
    pub fn is_failure_output(
        &mut self,
        state: Option<&MultilineState>,
        head: &Envelope,
        joined_head: &[u8],
    ) -> bool {
        if let Some(state) = state {
            return state.is_failure
                || state.is_in_trace
                || stack_trace::is_class_line(&state.head);
        }
        let mut trial = self.start_trial();
        let text = decode_head(head, joined_head, trial.arena);
        trial.find_level(text) >= Some(Level::Warn)
            || crash::find_message_level(text, trial.arena).is_some()
            || stack_trace::is_class_line(text)
    }

    /// Appends the text of the container output `piece`, with its color codes, to `line`.
    pub fn append_output(&mut self, line: &mut Vec<u8>, piece: Scalar) {
        line.extend_from_slice(piece.decode(self.start_trial().arena));
    }

    /// Whether the container output `piece` plainly starts a new event, though the line that starts with
    /// `head` is unfinished.
    pub fn restarts_output(&mut self, head: Scalar, piece: Scalar) -> bool {
        let mut trial = self.start_trial();
        let mask_digit = |byte: &u8| if byte.is_ascii_digit() { b'0' } else { *byte };
        let is_similar = head.text.iter().take(6).map(mask_digit).eq(piece
            .text
            .iter()
            .take(6)
            .map(mask_digit));
        let piece = decode_output(piece, trial.arena);
        let header = trial.parse_header(piece);
        let has_same_header = header.is_time_leading
            && header.level.is_some()
            && trial
                .parse_header(decode_output(head, trial.arena))
                .level
                .is_some();
        has_same_header || (is_similar && trial.starts_event(piece, true))
    }
}

/// Whether the two container records are at most `limit` apart.
pub fn is_written_together(earlier: &Envelope, later: &Envelope, limit: Micros) -> bool {
    let [earlier, later] = [earlier, later].map(|line| Timestamp::parse_value(line.time));
    is_written_within(earlier, later, limit)
}

/// Whether `earlier` and `later` are at most `limit` or one unit of their resolution apart, or one is unknown.
fn is_written_within(earlier: Option<Timestamp>, later: Option<Timestamp>, limit: Micros) -> bool {
    earlier.zip(later).is_none_or(|(earlier, later)| {
        later.measure_since(earlier).abs() <= limit.max(later.resolution.as_micros())
    })
}

fn decode_output<'a>(content: Scalar<'a>, arena: &'a Bump) -> &'a [u8] {
    let text = content.decode(arena);
    decode_text(text, text.contains(&ESCAPE), arena)
}

/// The whole first line of the container output that starts with `head`.
fn decode_head<'a>(head: &Envelope<'a>, joined_head: &'a [u8], arena: &'a Bump) -> &'a [u8] {
    match joined_head.is_empty() {
        true => decode_output(head.content, arena),
        false => decode_text(joined_head, joined_head.contains(&ESCAPE), arena),
    }
}

/// Whether `line` has a method, a path and a status, as in `GET /cart 200`.
fn is_access_line(line: &[u8]) -> bool {
    let mut words = line
        .split(|byte| b" \"".contains(byte))
        .filter(|word| !word.is_empty());
    words.any(|word| equals_any(word, &HTTP_METHODS))
        && words.next().is_some_and(|path| path[0] == b'/')
        && (words.take(2)).any(|word| matches!(word, [b'1'..=b'5', b'0'..=b'9', b'0'..=b'9']))
}

/// Whether `head`, the kept start of a line with `level`, is a server's report of a request. No stack trace is part of that.
fn is_served_request(head: &[u8], level: Option<Level>) -> bool {
    let mut words = head
        .split(|byte| b" \"()|".contains(byte))
        .filter(|word| !word.is_empty());
    let is_status = |word: &[u8]| matches!(word, [b'1'..=b'5', b'0'..=b'9', b'0'..=b'9']);
    let has_earlier_status = || {
        head.split(|&byte| byte == b'|')
            .any(|cell| is_status(cell.trim_ascii()))
    };
    let (Some(method), Some([b'/', ..])) = (
        words.find(|word| equals_any(word, &HTTP_METHODS)),
        words.next(),
    ) else {
        return false;
    };
    let is_cut = head.len() == KEPT_HEAD_BYTES;
    if level.is_none() {
        return words.any(is_status) || is_cut || has_earlier_status();
    }
    // A logger's sentence may mention a request too: `GET / HTTP/1.1 timed out`, or `… returned 503 from upstream`.
    let is_quoted = head[..method.as_ptr().addr() - head.as_ptr().addr()].ends_with(b"\"");
    let is_prose = |word: &[u8]| word.len() > 2 && word.iter().all(u8::is_ascii_lowercase);
    let mut later_words = words.clone();
    let is_sentence = !is_quoted
        && (later_words.next()).is_some_and(|word| word.starts_with(b"HTTP/"))
        && later_words.next().is_some_and(is_prose)
        && match later_words.next() {
            Some(word) if is_status(word) => {
                word[0] >= b'4' && later_words.next().is_some_and(is_prose)
            }
            _ => !later_words.any(is_status),
        };
    (!is_sentence && (words.any(is_status) || is_cut) || has_earlier_status())
        && memchr::memmem::find(head, b"HTTP/").is_some()
}

/// Whether `line` is an access line without a timestamp, with no word before its method other than an address.
fn is_request_line(line: &[u8]) -> bool {
    let words = line
        .strip_prefix(b" ")
        .unwrap_or(line)
        .split(|&byte| byte == b' ');
    let mut words = words.skip_while(|word| {
        !word.is_empty()
            && (word.contains(&b':') || !word.iter().any(u8::is_ascii_alphabetic))
            && !word.ends_with(b":")
    });
    words
        .next()
        .is_some_and(|word| equals_any(word, &HTTP_METHODS))
        && is_access_line(line)
}

/// Whether `line` has the form of `future: <Task …>`, which asyncio logs before a traceback.
fn is_object_context(line: &[u8]) -> bool {
    let end = skip_while(line, 0, |byte| byte.is_ascii_lowercase());
    matches!(line[end..], [b':', b' ', b'<', .., b'>'])
}

/// Whether `line` starts as a JSON or logfmt record does.
pub fn is_structured(line: &[u8]) -> bool {
    line.starts_with(b"{") || logfmt::find_first_key(line).is_some()
}

fn measure_indent(line: &[u8]) -> usize {
    skip_while(line, 0, is_blank)
}

/// Whether `line` has spaces in place of the timestamp of the event's first line, and then a level in the same column.
fn has_blank_time(state: &MultilineState, line: &[u8]) -> bool {
    state.level_start.is_some_and(|start| {
        skip_while(line, 0, |byte| byte == b' ') == start && {
            let end = skip_while(line, start, |byte| byte.is_ascii_uppercase());
            line.get(end) == Some(&b' ') && Level::parse(&line[start..end]).is_some()
        }
    })
}

/// Whether `line` and the event's first line start with levels that are aligned on the right, as ` INFO` and `ERROR` are.
fn has_padded_level(state: &MultilineState, line: &[u8]) -> bool {
    let find_level_end = |line: &[u8]| {
        let start = skip_while(line, 0, |byte| byte == b' ');
        let end = skip_while(line, start, |byte| byte.is_ascii_uppercase());
        (line.get(end) == Some(&b' ') && Level::parse(&line[start..end]).is_some()).then_some(end)
    };
    line.starts_with(b" ")
        && find_level_end(line).is_some_and(|end| Some(end) == find_level_end(&state.head))
}

struct Trial<'a> {
    syntax: &'a Syntax,
    event_start: Option<&'a Regex>,
    file: &'a FileLayout,
    names: &'a mut NameTable,
    arena: &'a Bump,
}

impl<'a> Trial<'a> {
    fn parse_header<'l>(&self, line: &'l [u8]) -> Header<'l>
    where
        'a: 'l,
    {
        Header::parse(
            replace_unicode_spaces(line, self.arena).unwrap_or(line),
            self.file.header_rules,
        )
    }

    /// Whether `line` matches a row of [`RECORD_STARTS`].
    fn is_listed_start(&self, line: &[u8]) -> bool {
        static TEMPLATES: LazyLock<[Template; RECORD_STARTS.len()]> =
            LazyLock::new(|| RECORD_STARTS.map(|(_, template)| Template::compile(template)));
        RECORD_STARTS
            .iter()
            .enumerate()
            .any(|(index, (prefix, _))| {
                line.starts_with(prefix.as_bytes())
                    && TEMPLATES[index]
                        .match_after(line, 0, &mut Captures::new_in(self.arena))
                        .is_some()
            })
    }

    fn is_crash_head(&self, line: &[u8]) -> bool {
        crash::find_report_level(line, self.arena).is_some()
    }

    fn matches_pattern(&self, line: &[u8]) -> bool {
        matches!(self.syntax, Syntax::Regex(regex) if regex.is_match(line))
    }

    fn begin_event(&mut self, head: &[u8]) -> MultilineState {
        let (mut time_start, mut header_time, mut has_value_time) = (None, None, false);
        let spaced_head = replace_unicode_spaces(head, self.arena).unwrap_or(head);
        let is_pattern_match = self.matches_pattern(head);
        let rules = self.file.header_rules;
        let header = LazyCell::new(|| Header::parse(spaced_head, rules));
        let mut awaits_second_line = head.starts_with(BLOCK_STARTS[0].as_bytes());
        let kind = match head.trim_ascii() {
            _ if is_pattern_match => HeadKind::Timestamped {
                is_time_leading: true,
            },
            b"{" => HeadKind::OpenObject,
            text if journal::is_entry_start(text) => HeadKind::JournalEntry,
            b"[" => HeadKind::Closed,
            text if text.starts_with(b"{\"") || logfmt::find_first_key(text).is_some() => {
                if logfmt::has_open_quote(text, false) {
                    HeadKind::OpenQuote
                } else if let [b'{', .., b',' | b'[' | b'{'] = text
                    && let depth @ 1.. = json::update_depth(0, text)
                {
                    HeadKind::OpenRecord(depth)
                } else {
                    HeadKind::Other
                }
            }
            _ if starts_with_any(head, &BLOCK_STARTS) => HeadKind::Block,
            _ if self.is_listed_start(head) => HeadKind::Timestamped {
                is_time_leading: true,
            },
            _ => match &*header {
                // A banner's date says nothing about the timestamps of the lines below it.
                Header { time: Some(_), .. } if matches!(head[0], b'#' | b'=' | b'-' | b'*') => {
                    HeadKind::Timestamped {
                        is_time_leading: false,
                    }
                }
                header if self.file.loggers.is_message_time(spaced_head, header) => HeadKind::Other,
                header @ Header { time: Some(_), .. } => {
                    time_start = header.time.as_ref().map(|(_, range)| range.start);
                    header_time = time_prefix::find_header_time(spaced_head, header);
                    has_value_time =
                        PrefixedLine::new(spaced_head, header).is_some_and(|line| line.is_value());
                    // A name such as `web-1` is no word, but the next line's name may be one.
                    let follows_name = !header.is_level_leading
                        && head[0].is_ascii_alphabetic()
                        && time_start == Some(find_any(head, 0, [b' ']) + 1);
                    let is_time_leading = header.is_time_leading && !follows_name;
                    awaits_second_line = header.awaits_level(spaced_head);
                    HeadKind::Timestamped { is_time_leading }
                }
                _ => HeadKind::Other,
            },
        };
        let level = match is_structured(head) {
            true => self.find_level(head),
            false => header.level.map(|(level, _)| level),
        };
        let is_crash = kind == HeadKind::Other
            && level.is_none_or(|level| level >= Level::Error)
            && self.is_crash_head(head);
        let is_in_trace = is_crash || stack_trace::is_trace_start(head);
        let ends_in_colon = head.trim_ascii_end().ends_with(b":");
        let announces_body = matches!(kind, HeadKind::Timestamped { .. }) && ends_in_colon;
        MultilineState {
            time_start,
            level_start: (time_start.or(head.starts_with(b"        ").then_some(0))).and_then(
                |time_start| {
                    Some(header.find_level_range(spaced_head)?.start)
                        .filter(|&start| start > time_start)
                },
            ),
            header_time,
            has_value_time,
            is_pattern_match,
            ends_in_colon,
            announces_body,
            has_list: announces_body,
            is_in_body: announces_body,
            awaits_stack_trace: false,
            level,
            awaits_first_frame: false,
            awaits_detail: false,
            head: head[..head.len().min(KEPT_HEAD_BYTES)].to_vec(),
            kind,
            awaits_second_line,
            is_in_trace,
            has_timestamp: matches!(kind, HeadKind::Timestamped { .. }),
            has_frame: stack_trace::is_any_frame(head),
            has_whole_message: is_structured(head),
            has_line_times: false,
            has_exception: is_in_trace || stack_trace::mentions_exception(head),
            has_python_traceback: head == TRACEBACK.as_bytes(),
            has_elixir_exception: false,
            has_go_stack: false,
            awaits_exception: head == TRACEBACK.as_bytes(),
            tentative_count: 0,
            tentative_text_count: 0,
            is_failure: is_in_trace || level >= Some(Level::Warn),
            message_line_budget: if stack_trace::is_exception_head(head) {
                MAX_MESSAGE_LINES
            } else {
                u8::from(is_crash && crash::has_second_line(head))
            },
            trace_phase: TracePhase::Absent.advance(head),
            has_traceback_in_message: head.ends_with(TRACEBACK.as_bytes()),
            awaits_prefixed_frame: false,
            follows_blank_line: false,
            traceback: PrefixedTraceback::open(head, head, rules),
            repeated_header: None,
        }
    }

    fn find_level(&mut self, line: &[u8]) -> Option<Level> {
        if !is_structured(line) {
            return self.parse_header(line).level.map(|(level, _)| level);
        }
        let mut record = Record::new(self.arena, self.names);
        if json::add_object(&mut record, line, false).is_none() {
            logfmt::add_pairs(&mut record, line, false);
        }
        record.canonical.level
    }

    /// Whether `line` is a JSON object with a time and without a level, as the body of an error response is.
    fn is_dated_data(&mut self, line: &[u8]) -> bool {
        if !line.starts_with(b"{") || self.matches_pattern(line) {
            return false;
        }
        let mut record = Record::new(self.arena, self.names);
        json::add_object(&mut record, line, false);
        record.apply_conventions();
        record.is_log_record() && record.canonical.level.is_none()
    }

    /// Whether `line` names a trace or a request, as another request's line does.
    fn has_id(&mut self, line: &[u8]) -> bool {
        let mut record = Record::new(self.arena, self.names);
        record.add_fallback_message(line);
        add_message_ids(&mut record);
        record
            .canonical
            .trace_id
            .or(record.canonical.request_id)
            .is_some()
    }

    fn classify_line(&mut self, state: &mut MultilineState, line: &[u8]) -> Membership {
        if let Some(regex) = self.event_start {
            return (!regex.is_match(line)).into();
        }
        let is_marked_frame = state.trace_phase == TracePhase::InTraceback
            && !state.awaits_first_frame
            && line.starts_with(MARKED_FRAME.as_bytes());
        let line = match is_marked_frame {
            true => self.arena.alloc_slice_copy(&[b" ", &line[1..]].concat()),
            false => line,
        };
        if std::mem::take(&mut state.awaits_prefixed_frame)
            && (state.traceback.clone()).is_some_and(|mut it| !it.is_continued_by(line))
            || self.starts_own_trace(state, line)
        {
            return Membership::Unrelated;
        }
        let has_traceback = state.traceback.is_some();
        let mut membership = self.classify_by_form(state, line);
        if membership == Membership::Member {
            state.awaits_prefixed_frame = !has_traceback
                && (state.traceback.as_ref()).is_some_and(PrefixedTraceback::may_be_message);
            if state.awaits_prefixed_frame {
                membership = Membership::Tentative;
            }
        }
        if membership != Membership::Unrelated {
            state.trace_phase = state.trace_phase.advance(line);
            state.has_traceback_in_message &= !trace_extent::is_traceback_start(line);
            state.follows_blank_line = line.is_empty();
        }
        membership
    }

    /// Whether `line` starts a stack trace that is no part of the event: that has a whole one, or can have none.
    fn starts_own_trace(&mut self, state: &MultilineState, line: &[u8]) -> bool {
        if !matches!(state.kind, HeadKind::Other | HeadKind::Timestamped { .. })
            || !matches!(line, [b'A'..=b'Z' | b'a'..=b'z', ..] | [b' ', b' ', b'+', ..])
        {
            return false;
        }
        let head = &state.head[..];
        let is_record = || {
            state.has_timestamp || state.level.is_some() && !stack_trace::has_exception_name(head)
        };
        match state.trace_phase {
            TracePhase::Absent if state.is_failure || state.is_in_trace => false,
            TracePhase::Absent => {
                trace_extent::may_start_trace(line)
                    && (is_served_request(head, state.level)
                        || !trace_extent::announces_trace(head)
                            && (head.starts_with(b"{") || !is_record() && !self.has_id(head)))
            }
            // A program may print exceptions without their frames, and the JVM drops those of a frequent one.
            TracePhase::BeforeFrames => {
                !state.has_frame
                    && stack_trace::has_exception_name(head)
                    && stack_trace::find_type_name(head) == stack_trace::find_type_name(line)
            }
            // A message that has a stack trace ends with its line break, and the logger may add its own.
            _ if (state.follows_blank_line || state.has_traceback_in_message) && is_record() => {
                false
            }
            phase => phase.is_ended_by(line),
        }
    }

    /// No form identifies the lines of a message or the name of an exception, so the stack frame after them does.
    fn classify_by_form(&mut self, state: &mut MultilineState, line: &[u8]) -> Membership {
        // A traceback from the outermost frame is a crash, and no part of an earlier record that reports no failure.
        if std::mem::take(&mut state.awaits_first_frame) {
            if stack_trace::is_outermost_frame(line) {
                return Membership::Unrelated;
            }
            state.is_in_trace = true;
            self.classify_by_form(state, TRACEBACK.as_bytes());
        } else if (equals_any(line, &[TRACEBACK, GROUP_TRACEBACK])
            || crash::is_syntax_error_location(line))
            && !state.is_in_trace
            && !state.is_failure
            && !stack_trace::mentions_failure(&state.head)
        {
            if crash::is_syntax_error_location(line) {
                return Membership::Unrelated;
            }
            state.awaits_first_frame = true;
            return Membership::Tentative;
        }
        if self.is_padded_record(state, line)
            || has_blank_time(state, line)
            || has_padded_level(state, line)
        {
            return Membership::Unrelated;
        }
        if std::mem::take(&mut state.awaits_detail) {
            return (starts_with_any(line, &DRIVER_DETAILS) || prefixed::is_bare_detail(line))
                .into();
        }
        if std::mem::take(&mut state.awaits_stack_trace) {
            let starts_trace =
                stack_trace::is_trace_start(line) || stack_trace::has_exception_name(line);
            state.is_in_trace |= starts_trace;
            if !starts_trace || state.kind != HeadKind::Other && self.starts_event(line, true) {
                return Membership::Unrelated;
            }
        }
        let is_announced = std::mem::take(&mut state.announces_body);
        state.has_list = state.has_list && !stack_trace::is_any_frame(line);
        let may_have_body = state.has_timestamp && state.is_failure && !state.has_frame;
        if (is_announced || may_have_body) && self.is_dated_data(line) {
            state.awaits_stack_trace = !is_announced;
            return if is_announced {
                Membership::Member
            } else {
                Membership::Tentative
            };
        }
        if state.kind != HeadKind::Other {
            let is_member = self.continues_event(state, line);
            state.is_in_body =
                is_member && measure_indent(line) == 0 && !stack_trace::has_exception_name(line);
            state.awaits_detail = !is_member && self.repeats_error_level(state, line);
            return if state.awaits_detail {
                Membership::Tentative
            } else {
                is_member.into()
            };
        }
        let is_frame = stack_trace::is_any_frame(line);
        let is_in_python_message = state.has_python_traceback && state.has_frame;
        let is_elixir_exception = state.is_failure
            && state.has_timestamp
            && line.starts_with(ELIXIR_EXCEPTION_PREFIX.as_bytes());
        let is_member = match state.tentative_text_count {
            _ if is_elixir_exception => true,
            // The exception that ends a traceback may have any name.
            0 if state.awaits_exception
                && state.has_frame
                && stack_trace::find_type_name(line).is_some()
                && !self.starts_event(line, true)
                && !self.is_crash_head(line) =>
            {
                true
            }
            0 if state.has_elixir_exception && starts_with_any(line, &ELIXIR_REPORT_LINES) => true,
            _ if is_in_python_message && stack_trace::continues_python_exception(line) => true,
            0 => {
                self.continues_event(state, line)
                    || is_frame && (state.is_in_trace || state.is_failure)
            }
            _ => is_frame && (!state.has_frame || state.has_go_stack),
        };
        let names_exception =
            stack_trace::has_exception_name(line) || stack_trace::is_trace_start(line);
        // The class of an exception, or the function of Go's first frame.
        let may_start_trace =
            || measure_indent(line) == 0 && !line.is_empty() && stack_trace::is_trace_line(line);
        state.has_exception = state.has_exception || names_exception || may_start_trace();
        if is_member {
            (state.tentative_count, state.tentative_text_count) = (0, 0);
            state.awaits_exception =
                line == TRACEBACK.as_bytes() || state.awaits_exception && measure_indent(line) > 0;
            state.has_python_traceback |= state.awaits_exception;
            state.has_elixir_exception |= is_elixir_exception;
            state.has_go_stack |= state.has_timestamp && line == GO_OUTERMOST_FUNCTION.as_bytes();
            state.has_frame |= is_frame;
            state.is_in_trace |= is_frame;
            return Membership::Member;
        }
        if state.tentative_count == 0 && self.repeats_error_level(state, line) {
            state.awaits_detail = true;
            return Membership::Tentative;
        }
        let max_text_count = if is_in_python_message || state.has_go_stack {
            MAX_MESSAGE_LINES
        } else if state.has_frame {
            0
        } else if !state.has_line_times
            && (state.has_whole_message
                && !(state.tentative_count == 0 && trace_extent::may_start_trace(line))
                || !state.has_exception)
        {
            // Any time may have passed since the first line.
            0
        } else if state.is_failure {
            MAX_MESSAGE_LINES
        } else {
            u8::from(state.has_timestamp && may_start_trace())
        };
        // Text before an exception is other output, unless its time allows it to be the rest of a text line's message.
        let has_open_message =
            state.has_line_times && !state.head.starts_with(b"{") && !state.has_frame;
        let starts_exception = || match state.has_line_times && !state.has_frame {
            true => stack_trace::has_exception_name(line),
            false => stack_trace::mentions_exception(line),
        } || line == TRACEBACK.as_bytes();
        if state.tentative_text_count > 0 && !has_open_message && starts_exception()
            || !state.has_exception && is_access_line(line)
        {
            return Membership::Unrelated;
        }
        state.tentative_count += 1;
        state.tentative_text_count += u8::from(
            !(line.trim_ascii().is_empty() || state.is_failure && is_object_context(line)),
        );
        if state.tentative_count > MAX_MESSAGE_LINES
            || state.tentative_text_count > max_text_count
            || line.starts_with(b"{") && state.head.starts_with(b"{")
            || self.starts_event(line, false)
            || self.is_crash_head(line)
            || self.has_id(line)
        {
            Membership::Unrelated
        } else {
            Membership::Tentative
        }
    }

    /// Whether `line` is indented only because its first column is right-aligned: its timestamp is where the event has its
    /// own, or it has a level and a timestamp after a line that has neither.
    fn is_padded_record(&self, state: &MultilineState, line: &[u8]) -> bool {
        let is_banner = state.kind == HeadKind::Other
            && !state.has_timestamp
            && !state.is_failure
            && state.level.is_none();
        if !line.starts_with(b" ")
            || !is_banner
                && state
                    .time_start
                    .is_none_or(|start| start <= measure_indent(line))
        {
            return false;
        }
        let header = self.parse_header(line);
        header.time.as_ref().is_some_and(|(_, range)| {
            header.is_time_leading
                // The bullet of a list is no column.
                && line.iter().take(range.start).any(u8::is_ascii_alphanumeric)
                && (Some(range.start) == state.time_start || is_banner && header.is_level_leading)
        })
    }

    /// Whether `line` has no timestamp and repeats the level of the event's error, as the message of a database does.
    fn repeats_error_level(&self, state: &MultilineState, line: &[u8]) -> bool {
        state.level >= Some(Level::Error)
            && state.has_timestamp
            && parse_level_line(line).is_some_and(|(level, _)| Some(level) == state.level)
            && !self.matches_pattern(line)
            && self.parse_header(line).time.is_none()
    }

    /// Whether `line` has no timestamp and repeats the ID of the event's error, as the tagged lines of Rails do.
    fn repeats_error_id(&self, state: &MultilineState, line: &[u8]) -> bool {
        if state.level < Some(Level::Error) {
            return false;
        }
        let header = self.parse_header(line);
        let is_in_head = |id| memchr::memmem::find(&state.head, id).is_some();
        header.time.is_none()
            && header.level.is_none()
            && header.ids.is_some_and(|ids| is_in_head(ids.trace_id))
    }

    /// Whether the time in the header of `line` allows it to be part of the record that starts with `head`.
    fn has_time_of_record(&self, head: &[u8], line: &[u8]) -> bool {
        let limit = if prefixed::starts_exception(line) || line.ends_with(TRACEBACK.as_bytes()) {
            MAX_WRITE_DURATION
        } else {
            MAX_STALLED_WRITE_DURATION
        };
        self.has_time_within(head, line, limit)
    }

    fn has_time_within(&self, head: &[u8], line: &[u8], limit: Micros) -> bool {
        let [earlier, later] =
            [head, line].map(|text| Some(Header::parse_time(text, self.file.header_rules)?.0));
        is_written_within(earlier, later, limit)
    }

    /// Whether `line` continues the event's prefixed traceback. After its exception, a pause is no stall inside it.
    fn continues_traceback(&self, state: &mut MultilineState, line: &[u8]) -> bool {
        state.traceback.as_mut().is_some_and(|traceback| {
            (!traceback.has_exception()
                || self.has_time_within(&state.head, line, MAX_WRITE_DURATION))
                && traceback.is_continued_by(line)
                && self.has_time_of_record(&state.head, line)
        })
    }

    fn continues_event(&mut self, state: &mut MultilineState, line: &[u8]) -> bool {
        // Most continuation lines are indented by one tab, which settles the question after a timestamp.
        if let (HeadKind::Timestamped { .. }, [b'\t', b'!'..=b'~', ..], Syntax::Auto) =
            (state.kind, line, self.syntax)
            && self.file.columns.is_empty()
            && !stack_trace::may_open_traceback(line)
        {
            state.awaits_second_line = false;
            return true;
        }
        if self.continues_traceback(state, line) {
            return true;
        }
        if let Some(traceback) = PrefixedTraceback::open(&state.head, line, self.file.header_rules)
            && state.traceback.is_none()
            && self.has_time_of_record(&state.head, line)
        {
            state.traceback = Some(traceback);
            return true;
        }
        if self.continues_repeated_header(state, line) && self.has_time_of_record(&state.head, line)
            || prefixed::is_bare_detail(line)
            || repeated_header::continues_message(
                &state.head,
                state.ends_in_colon,
                line,
                self.file.header_rules,
            )
        {
            return true;
        }
        if std::mem::take(&mut state.awaits_second_line)
            && match state.kind {
                HeadKind::Block => line.starts_with(BLOCK_STARTS[1].as_bytes()),
                _ => parse_level_line(line).is_some(),
            }
            || self.file.has_prefixed_records
                && measure_indent(line) == 0
                && prefixed::is_continuation(&state.head, line, self.file.header_rules)
                && self.has_time_of_record(&state.head, line)
        {
            return true;
        }
        if starts_with_any(line, &BLOCK_STARTS) || self.is_listed_start(line) {
            return false;
        }
        let (text, is_indented) = (
            line.trim_ascii(),
            measure_indent(line) > measure_indent(&state.head),
        );
        let is_closing = matches!(text, b"}" | b"}," | b"};" | b"})" | b"]" | b"]," | b")");
        match state.kind {
            HeadKind::Closed => false,
            HeadKind::JournalEntry => !journal::is_entry_start(line),
            HeadKind::OpenObject if is_closing && !is_indented => {
                state.kind = HeadKind::Closed;
                true
            }
            HeadKind::OpenObject => is_indented || text.starts_with(b"\""),
            HeadKind::OpenRecord(depth) => {
                state.kind = match json::update_depth(depth, text) {
                    0 => HeadKind::Other,
                    depth => HeadKind::OpenRecord(depth),
                };
                (is_indented || matches!(text, [b'"' | b'}' | b']', ..]))
                    && !self.starts_event(line, true)
            }
            HeadKind::OpenQuote => {
                if !logfmt::has_open_quote(line, true) {
                    state.kind = HeadKind::Other;
                }
                !self.starts_event(line, true)
            }
            HeadKind::Block => true,
            HeadKind::Timestamped { is_time_leading } => {
                let is_next_request = state.level.is_none()
                    && starts_with_any(line, &RESPONSE_REPORTS)
                    && is_access_line(&state.head);
                !is_next_request
                    && (!self.starts_next_event(state, line, is_time_leading)
                        || !self.matches_pattern(line) && self.repeats_error_id(state, line))
                    && !self.is_crash_head(line)
                    && (state.has_list || !is_request_line(line))
            }
            HeadKind::Other => {
                let is_message = state.message_line_budget > 0 && !text.starts_with(b"{");
                state.message_line_budget = match line {
                    _ if stack_trace::is_exception_head(line) => MAX_MESSAGE_LINES,
                    _ if stack_trace::is_frame(line) => 0,
                    _ => state.message_line_budget.saturating_sub(1),
                };
                if state.has_timestamp && self.repeats_error_id(state, line) {
                    // The tagged lines include the stack frames.
                    state.has_frame = true;
                    return true;
                }
                let is_member = is_indented
                    || is_message
                    || stack_trace::is_trace_start(line)
                    || (state.is_in_trace && (is_closing || stack_trace::is_trace_line(line)));
                state.is_in_trace |= is_member;
                is_member
                    && !self.starts_event(line, true)
                    && !(is_message && self.is_crash_head(line))
            }
        }
    }

    /// Whether `line` has the header of the event's first line, and then a line of a stack trace.
    fn continues_repeated_header(&self, state: &mut MultilineState, line: &[u8]) -> bool {
        let rules = self.file.header_rules;
        if let Some(header) = &state.repeated_header {
            return header.is_continued_by(&state.head, line, rules);
        }
        if measure_indent(line) == 0 && repeated_header::has_marker(line) {
            state.repeated_header = RepeatedHeader::open(&state.head, line, rules);
        }
        state.repeated_header.is_some()
    }

    /// Whether `line` looks like the first line of an event. If `needs_leading_time`, a timestamp after a
    /// word does not count, as in the HTTP header `Date: Wed, 27 Jun 2018 04:45:28 GMT`.
    fn starts_event(&mut self, line: &[u8], needs_leading_time: bool) -> bool {
        self.decide_without_header(line)
            .unwrap_or_else(|| is_event_header(line, &self.parse_header(line), needs_leading_time))
    }

    /// Like [`Trial::starts_event`] after the timestamped event of `state`, whose message may mention times.
    fn starts_next_event(
        &mut self,
        state: &MultilineState,
        line: &[u8],
        needs_leading_time: bool,
    ) -> bool {
        if let Some(is_start) = self.decide_without_header(line) {
            return is_start;
        }
        let line = replace_unicode_spaces(line, self.arena).unwrap_or(line);
        let header = Header::parse(line, self.file.header_rules);
        let prefixes = &self.file.time_prefixes;
        let may_follow = |prefixed: &PrefixedLine<'_>| {
            matches!(self.syntax, Syntax::Auto | Syntax::Text)
                && (state.header_time)
                    .is_some_and(|time| prefixed.may_follow(time, state.is_in_body))
        };
        let may_be_record = |value: &PrefixedLine<'_>| {
            prefixes.are_unusual
                && header.level.is_none()
                && may_follow(value)
                && !stack_trace::has_exception_name(line)
                && !stack_trace::is_trace_line(line)
        };
        match PrefixedLine::new(line, &header).filter(|_| !header.is_time_trailing) {
            Some(prefixed) if prefixed.is_value() && !state.has_value_time => {
                may_be_record(&prefixed) || prefixed.has_logger_header(prefixes)
            }
            Some(prefixed) if state.header_time.is_some() || state.is_pattern_match => {
                may_follow(&prefixed)
                    || prefixed.has_logger_header(prefixes)
                    || time_prefix::has_known_layout(line, self.file, self.names, self.arena)
            }
            None if header.time.is_none()
                && !state.is_in_body
                && PrefixedLine::find_value(line, self.file.header_rules)
                    .is_some_and(|value| may_be_record(&value)) =>
            {
                true
            }
            _ => is_event_header(line, &header, needs_leading_time),
        }
    }

    /// Whether `line` starts an event, unless that depends on the header of a text line.
    fn decide_without_header(&mut self, line: &[u8]) -> Option<bool> {
        if self.matches_pattern(line) {
            return Some(true);
        }
        if self
            .file
            .columns
            .iter()
            .any(|columns| columns.is_row(line, self.arena))
        {
            return Some(true);
        }
        let text = line.trim_ascii();
        let indent = measure_indent(line);
        if indent > 2 || line[..indent].contains(&b'\t') {
            return Some(false);
        }
        if text.starts_with(b"{") || logfmt::find_first_key(text).is_some() {
            let mut record = Record::new(self.arena, self.names);
            match json::add_object(&mut record, text, false) {
                // More closing brackets make it the end of a larger value.
                Some(length) if matches!(text[length..], [b'}' | b']', ..] | [b',', _, ..]) => {
                    return Some(false);
                }
                Some(_) => {}
                None => drop(logfmt::add_pairs(&mut record, text, false)),
            }
            return Some(record.is_log_record());
        }
        None
    }
}

/// See [`Trial::starts_event`].
fn is_event_header(line: &[u8], header: &Header<'_>, needs_leading_time: bool) -> bool {
    match header.time {
        Some(_) => header.is_time_leading || header.is_level_leading || !needs_leading_time,
        None => {
            measure_indent(line) == 0
                && (header.is_level_leading || header.ids.is_some() && line[0] == b'[')
                // In `java.sql.SQLException: ERROR: duplicate key`, the level is part of the message.
                && !stack_trace::is_exception_head(line)
        }
    }
}
