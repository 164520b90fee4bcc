//! The records that container runtimes wrap around a program's output: Docker json-file and CRI.

use crate::fields::meaning::{Meaning, name_id};
use crate::fields::rank::{Origin, priority};
use crate::fields::record::Record;
use crate::scan::{find_any, find_closing_quote};
use crate::structured::json;
use crate::structured::json_scanner::{Scalar, Scanner};
use crate::{EnvelopeFormat, Role};

/// One piece of a program's output.
#[derive(Clone, Copy)]
pub struct Envelope<'a> {
    /// Without the newline.
    pub content: Scalar<'a>,
    /// The line goes on in a later piece of the same stream.
    pub is_partial: bool,
    pub format: EnvelopeFormat,
    pub stream: &'a [u8],
    pub time: &'a [u8],
    /// The whole Docker record, if it has other members, such as `attrs`.
    extended_record: Option<&'a [u8]>,
}

impl<'a> Envelope<'a> {
    #[inline(always)]
    pub fn parse(line: &'a [u8]) -> Option<Envelope<'a>> {
        match line.first_chunk()? {
            b"{\"log\"" | b"{\"stre" | b"{\"attr" => parse_docker(line),
            b"{\"time" if is_docker_key(line.get(find_any(line, 0, [b',']) + 1..)?) => {
                parse_docker(line)
            }
            [b'1' | b'2', _, _, _, b'-', _] => parse_cri(line),
            _ => None,
        }
    }

    /// The output of a service in an entry of the journal or of syslog, which has its own fields.
    pub fn from_entry(content: Scalar<'a>, is_partial: bool, time: &'a [u8]) -> Envelope<'a> {
        Envelope {
            content,
            is_partial,
            format: EnvelopeFormat::Cri,
            stream: b"stdout",
            time,
            extended_record: None,
        }
    }

    /// 0 for stdout and 1 for stderr.
    pub fn get_stream_index(&self) -> usize {
        usize::from(self.stream == b"stderr")
    }

    /// Adds the envelope's own fields. The runtime's time is in UTC and has a date, so it outranks the
    /// program's.
    pub fn add_fields(&self, record: &mut Record<'a>) {
        record.envelope = Some(self.format);
        let meaning =
            Meaning::new(Role::Time, priority::USUAL).with_name_id(name_id::ENVELOPE_TIME);
        record.with_origin(Origin::Protocol, |record| {
            record.add(b"time", self.time, false, meaning)
        });
        record.add(
            b"stream",
            self.stream,
            false,
            Meaning::NONE.with_name_id(name_id::ENVELOPE_STREAM),
        );
        if let Some(text) = self.extended_record {
            json::add_object_except(record, text, &[b"log", b"stream", b"time"]);
        }
    }
}

/// Many loggers start with `time` too, so the second key decides.
fn is_docker_key(member: &[u8]) -> bool {
    let member = member.trim_ascii_start();
    member.starts_with(b"\"log\"") || member.starts_with(b"\"stream\"")
}

fn is_stream(name: &[u8]) -> bool {
    matches!(name, b"stdout" | b"stderr")
}

/// `{"log":"text\n","stream":"stdout","time":"…"}`
#[inline(never)]
fn parse_docker(line: &[u8]) -> Option<Envelope<'_>> {
    parse_daemon_layout(line).or_else(|| parse_any_layout(line))
}

/// The exact bytes that Docker's daemon writes.
fn parse_daemon_layout(line: &[u8]) -> Option<Envelope<'_>> {
    let log = line.strip_prefix(b"{\"log\":\"")?;
    let (length, _) = find_closing_quote(log, 0)?;
    let (stream, rest) = log[length..]
        .strip_prefix(b"\",\"stream\":\"")?
        .split_at_checked(6)?;
    let time = rest.strip_prefix(b"\",\"time\":\"")?.strip_suffix(b"\"}")?;
    (find_any(time, 0, [b'"']) == time.len()).then_some(())?;
    create_docker_envelope(&log[..length], stream, time, None)
}

fn parse_any_layout(line: &[u8]) -> Option<Envelope<'_>> {
    let (mut log, mut stream, mut time, mut extended_record) = (None, None, None, None);
    let mut scanner = Scanner::new(line);
    scanner.take_object(|scanner, key| {
        let member = match key.text {
            b"log" => &mut log,
            b"stream" => &mut stream,
            b"time" => &mut time,
            _ => {
                extended_record = Some(line);
                return scanner.skip_value().map(drop);
            }
        };
        member
            .replace(scanner.take_string()?)
            .is_none()
            .then_some(())
    })?;
    scanner.peek().is_none().then_some(())?;
    create_docker_envelope(log?.text, stream?.text, time?.text, extended_record)
}

#[inline]
fn create_docker_envelope<'a>(
    log: &'a [u8],
    stream: &'a [u8],
    time: &'a [u8],
    extended_record: Option<&'a [u8]>,
) -> Option<Envelope<'a>> {
    let count_backslashes =
        |text: &[u8]| text.iter().rev().take_while(|&&byte| byte == b'\\').count();
    let complete = log
        .strip_suffix(b"\\n")
        .filter(|text| count_backslashes(text).is_multiple_of(2));
    let text = complete.unwrap_or(log);
    let content = Scalar {
        text,
        has_escape: find_any(text, 0, [b'\\']) < text.len(),
    };
    let (format, is_partial) = (EnvelopeFormat::Docker, complete.is_none());
    is_stream(stream).then_some(Envelope {
        content,
        is_partial,
        format,
        stream,
        time,
        extended_record,
    })
}

/// `2024-01-02T03:04:05.678Z stdout F text`. Further tags may follow the first after a colon.
#[inline(never)]
fn parse_cri(line: &[u8]) -> Option<Envelope<'_>> {
    let (time, rest) = line.split_at(find_any(line, 0, [b' ']));
    let (stream, rest) = rest
        .get(1..)?
        .split_at_checked(6)
        .filter(|(stream, _)| is_stream(stream))?;
    let (tag, text) = match rest {
        [b' ', tag @ (b'F' | b'P')] => (tag, b"".as_slice()),
        [b' ', tag @ (b'F' | b'P'), b' ', text @ ..] => (tag, text),
        [b' ', tag @ (b'F' | b'P'), b':', tags @ ..] => (
            tag,
            tags.get(find_any(tags, 0, [b' ']) + 1..)
                .unwrap_or_default(),
        ),
        _ => return None,
    };
    let content = Scalar {
        text,
        has_escape: false,
    };
    Some(Envelope {
        content,
        is_partial: *tag == b'P',
        format: EnvelopeFormat::Cri,
        stream,
        time,
        extended_record: None,
    })
}
