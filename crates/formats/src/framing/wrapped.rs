//! The lines of a program's output that syslog or a supervisor has wrapped, each in a header with the time of its receipt.
//!
//! They are joined as the entries of the journal are. But the same header also precedes whole records, so only a stack
//! trace or an indented line of a logger's record is evidence that lines belong together.

use crate::Level;
use crate::context::FileLayout;
use crate::escape::strip_escaped_color;
use crate::framing::continuation::{MultilineState, may_repeat_header};
use crate::framing::entries::Entry;
use crate::framing::envelope::Envelope;
use crate::framing::line::{Line, trim_line};
use crate::framing::{prefixed, stack_trace};
use crate::scan::{find_any, find_sequence, is_blank, skip_while};
use crate::structured::json_scanner::Scalar;
use crate::tables::layouts::CONTROL_ESCAPES;
use crate::text::header::{Header, HeaderRules};
use crate::text::syslog::SyslogHeader;
use crate::time::resolution::Resolution;
use crate::time::timestamp::{Date, Timestamp};
use bumpalo::Bump;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The most lines from the first of an event to the first evidence that it has several.
const MAX_EVIDENCE_DISTANCE: usize = 48;

/// The most bytes of other processes between two lines of an event. A longer sample shows each event that is open at its end.
pub const MAX_GAP_BYTES: usize = 64 << 10;

/// What precedes each line of output in a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wrapper {
    Syslog,
    /// A timestamp with this byte after it, and maybe a priority such as `[info]`.
    Time(u8),
}

impl Wrapper {
    /// `headers` has the first text lines of a file.
    pub fn detect(headers: &[(&[u8], Header<'_>)], rules: HeaderRules) -> Option<Wrapper> {
        let find_wrapper = |(line, header): &(&[u8], Header<'_>)| {
            let separator = *line.get(header.time.as_ref()?.1.end)?;
            let wrapped = WrappedLine::parse_time(line, separator, rules)?;
            let is_wrapped = match wrapped.writer[1] {
                [] => {
                    Timestamp::parse_prefix(wrapped.output, rules.suffixes)
                        .is_some_and(|(inner, _)| inner.date != Date::Absent)
                        || stack_trace::is_trace_start(wrapped.output)
                }
                priority => priority == b"info" && wrapped.time.resolution == Resolution::Second,
            };
            is_wrapped.then_some(Wrapper::Time(separator))
        };
        match headers.iter().any(|(_, header)| header.syslog.is_some()) {
            true => Some(Wrapper::Syslog),
            false => headers.iter().find_map(find_wrapper),
        }
    }
}

#[derive(Clone, Copy)]
pub struct WrappedLine<'a> {
    bytes: &'a [u8],
    time: Timestamp,
    time_text: &'a [u8],
    /// The host, the tag or priority, and the process.
    writer: [&'a [u8]; 3],
    /// With the escapes of syslog.
    output: &'a [u8],
}

impl<'a> WrappedLine<'a> {
    fn new(
        bytes: &'a [u8],
        (time, range): (Timestamp, Range<usize>),
        writer: [&'a [u8]; 3],
        header_end: usize,
    ) -> WrappedLine<'a> {
        let output = &bytes[header_end..];
        WrappedLine {
            bytes,
            time,
            time_text: &bytes[range],
            writer,
            output: output.strip_prefix(b" ").unwrap_or(output),
        }
    }

    pub fn parse(line: &'a [u8], file: &FileLayout) -> Option<WrappedLine<'a>> {
        let (line, rules) = (trim_line(line), file.header_rules);
        if let Wrapper::Time(separator) = file.wrapper? {
            return WrappedLine::parse_time(line, separator, rules);
        }
        let header = Header::parse_syslog(line, rules);
        let SyslogHeader {
            host,
            tag,
            process_id,
            end,
            ..
        } = header.syslog?;
        let writer = [host, tag, process_id];
        Some(WrappedLine::new(line, header.time?, writer, end))
    }

    fn parse_time(line: &'a [u8], separator: u8, rules: HeaderRules) -> Option<WrappedLine<'a>> {
        let (time, range) = Header::parse_time(line, rules)?;
        let (priority, end) = match (&line[..range.start], &line[range.end..]) {
            (_, [first, ..]) if *first != separator => return None,
            (b"[", [b']', b' ', b'[', rest @ ..])
                if let (name, [b']', ..]) =
                    rest.split_at(skip_while(rest, 0, |byte| byte.is_ascii_lowercase()))
                    && Level::parse(name).is_some() =>
            {
                (name, range.end + name.len() + 4)
            }
            (b"[", [b']', ..]) | (b"", [b':', ..]) => (&line[..0], range.end + 1),
            (b"" | b"@", [] | [b' ', ..]) => (&line[..0], range.end),
            _ => return None,
        };
        let writer = [b"", priority, b""];
        Some(WrappedLine::new(line, (time, range), writer, end))
    }

    /// The line as the program wrote it.
    fn decode_output<'b>(&self, arena: &'b Bump) -> &'b [u8]
    where
        'a: 'b,
    {
        let [tab, _, carriage_return] = CONTROL_ESCAPES.map(str::as_bytes);
        let output = strip_escaped_color(self.output, arena).unwrap_or(self.output);
        let output = output.strip_suffix(carriage_return).unwrap_or(output);
        let mut text = output;
        while let Some(rest) = text.strip_prefix(tab) {
            text = rest;
        }
        // Some forwarders strip the indentation.
        let tab_count = ((output.len() - text.len()) / tab.len())
            .max(usize::from(prefixed::is_unindented_call(text)));
        match tab_count {
            0 => text,
            _ => arena.alloc_slice_copy(&[&b"\t".repeat(tab_count), text].concat()),
        }
    }
}

/// The output in `line`, if that has the file's wrapper.
pub fn find_output<'a>(line: &'a [u8], file: &FileLayout, arena: &'a Bump) -> Option<&'a [u8]> {
    Some(WrappedLine::parse(line, file)?.decode_output(arena))
}

/// A cheap test that is true for each line that can be the first evidence, or continue a record in a way that
/// [`may_repeat_header`] allows.
#[inline]
fn may_be_evidence(line: &[u8], file: &FileLayout) -> bool {
    let output = match (file.wrapper, line) {
        (Some(Wrapper::Time(_)), _) => WrappedLine::parse(line, file).map(|line| line.output),
        (
            _,
            [b'<', _, b'>', b'1', b' ', ..]
            | [b'<', _, _, b'>', b'1', b' ', ..]
            | [b'<', _, _, _, b'>', b'1', b' ', ..],
        ) => skip_rfc5424_header(line).or_else(|| Some(WrappedLine::parse(line, file)?.output)),
        _ => find_sequence(line, *b": ").map(|colon| &line[colon + 2..]),
    };
    output.is_some_and(|output| {
        matches!(output, [b' ' | b'\t' | b'#', ..]) || stack_trace::has_exception_name(output)
    }) || may_repeat_header(file, line)
}

/// The message of `line`, if its header has no structured data.
fn skip_rfc5424_header(line: &[u8]) -> Option<&[u8]> {
    const COLUMN_COUNT: usize = 6;
    let end = (0..COLUMN_COUNT).fold(0, |start, _| {
        find_any(line, start.min(line.len()), [b' ']) + 1
    });
    let message = line.get(end..)?.strip_prefix(b"- ")?;
    Some(trim_line(message))
}

impl<'a> Entry<'a> for WrappedLine<'a> {
    const MAX_UNCONFIRMED_ENTRIES: usize = MAX_EVIDENCE_DISTANCE;
    const MAX_GAP_BYTES: usize = MAX_GAP_BYTES;

    fn parse(line: &Line<'a>, file: &FileLayout) -> Option<Self> {
        WrappedLine::parse(line.bytes, file)
    }

    fn has_same_writer(&self, other: &Self) -> bool {
        self.writer == other.writer
    }

    fn measure_distance(&self, other: &Self) -> u64 {
        self.time.measure_since(other.time).unsigned_abs()
    }

    fn create_envelope<'b>(&self, arena: &'b Bump) -> Envelope<'b>
    where
        'a: 'b,
    {
        let content = Scalar {
            text: self.decode_output(arena),
            has_escape: false,
        };
        Envelope::from_entry(content, false, self.time_text)
    }

    fn confirms_event(
        &self,
        output: &[u8],
        state: &MultilineState,
        is_confirmed: bool,
        file: &FileLayout,
    ) -> bool {
        let is_indented = output.first().copied().is_some_and(is_blank);
        // A function of Go looks like a message such as `cache.miss`, so only its frame is evidence.
        let is_function =
            output.first().is_some_and(u8::is_ascii_lowercase) && !state.has_python_traceback();
        (is_confirmed || state.has_confirmed_traceback() || may_be_evidence(self.bytes, file))
            && (state.has_frame() && !is_function
                || state.has_prefixed_trace()
                || stack_trace::is_trace_start(output)
                || is_indented
                    && state.has_level()
                    && !Header::parse(output, file.header_rules).is_level_leading)
    }

    fn is_part_of(&self, head: &Self, file: &FileLayout) -> bool {
        prefixed::is_database_part(head.bytes, self.bytes, file.header_rules)
    }
}

/// Tests each line once for evidence, ahead of the framer, so that the lines far from any cost no parse.
#[derive(Default)]
pub struct EvidenceFinder {
    /// The start of the next line to test, or of the one that may be evidence.
    position: usize,
    has_found: bool,
    /// The starts of the last lines before `position`, as a ring, and how many lines there were.
    starts: Vec<usize>,
    line_count: usize,
}

impl EvidenceFinder {
    /// False if the lines that follow `head` in `bytes` are known to have no evidence within [`MAX_EVIDENCE_DISTANCE`].
    #[inline]
    pub fn may_follow(&mut self, head: &Line<'_>, bytes: &[u8], file: &FileLayout) -> bool {
        if self.position <= head.start {
            self.starts.resize(MAX_EVIDENCE_DISTANCE, 0);
            (self.position, self.has_found) = (head.get_next_start(), false);
            self.starts.fill(0);
        }
        // The oldest start in the ring follows `head` if a whole distance of lines does.
        while self.starts[self.line_count % MAX_EVIDENCE_DISTANCE] <= head.start {
            let rest = &bytes[self.position..];
            let Some(length) = memchr::memchr(b'\n', rest).filter(|_| !self.has_found) else {
                return true;
            };
            self.has_found = may_be_evidence(&rest[..length], file);
            if !self.has_found {
                self.starts[self.line_count % MAX_EVIDENCE_DISTANCE] = self.position;
                self.line_count += 1;
                self.position += length + 1;
            }
        }
        false
    }
}
