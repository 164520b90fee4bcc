//! The syslog headers of RFC 3164 and RFC 5424.

use crate::fields::record::Record;
use crate::scan::{find_any, find_closing_quote, parse_decimal, skip_alphanumeric, skip_while};
use crate::tables::layouts::CONTROL_ESCAPES;
use crate::tables::levels::USUAL_SCALE;
use crate::tables::starts_with_any;
use crate::text::free_text::FreeText;
use crate::text::header::{Header, HeaderRules};
use crate::text::pairs;
use crate::time::timestamp::{Date, Timestamp, Zone};
use crate::{Level, Resolution};
use bumpalo::Bump;
use std::collections::BTreeMap;
use std::ops::Range;

const DAEMON_TIME_LENGTH: usize = "2024-03-05T10:00:00.123456+01:00".len();

/// The `<PRI>` that a line may start with.
#[derive(Clone, Copy)]
pub struct Priority {
    pub level: Level,
    /// With RFC 5424's version.
    pub length: usize,
    pub is_rfc5424: bool,
}

#[inline]
pub fn parse_priority(line: &[u8]) -> Option<Priority> {
    let digits = line.strip_prefix(b"<")?;
    let (digits, rest) = digits.split_at(skip_while(digits, 0, |byte| byte.is_ascii_digit()));
    let number = parse_decimal(digits).filter(|&number| number < 192 && rest.starts_with(b">"))?;
    let is_rfc5424 = rest.starts_with(b">1 ");
    let length = digits.len() + if is_rfc5424 { 4 } else { 2 };
    Some(Priority {
        level: Level::from_number(number % 8, USUAL_SCALE)?,
        length,
        is_rfc5424,
    })
}

/// What follows the timestamp. An absent value is empty.
#[derive(Clone, Copy, Default)]
pub struct SyslogHeader<'a> {
    pub host: &'a [u8],
    pub tag: &'a [u8],
    pub process_id: &'a [u8],
    pub message_id: &'a [u8],
    /// The severity in a `facility.severity` column.
    pub level: Option<Level>,
    /// Where the message starts.
    pub end: usize,
}

impl<'a> SyslogHeader<'a> {
    /// Parses the header that follows a timestamp that ends at `time_end`, in a line with `<PRI>1`.
    pub fn parse_rfc5424(line: &'a [u8], time_end: usize) -> Option<Self> {
        let (host, index) = take_word(line, time_end)?;
        parse_rfc5424_columns(line, host, index)
    }

    /// Recognises either header after the timestamp at `time`. If `has_tags`, the file's other lines have one.
    #[inline]
    pub fn parse(
        line: &'a [u8],
        timestamp: &Timestamp,
        time: Range<usize>,
        has_tags: bool,
    ) -> Option<Self> {
        let (host, index) = take_word(line, time.end)?;
        if !(host[0].is_ascii_alphanumeric() || host.starts_with(b"::"))
            || Level::parse(host.strip_suffix(b":").unwrap_or(host)).is_some()
        {
            return None;
        }
        let is_traditional = matches!(timestamp.date, Date::WithoutYear { .. })
            && line[time.start].is_ascii_alphabetic();
        if let Some(header) = parse_tag(host, index).filter(|header| {
            host.ends_with(b":") && (is_traditional || !header.process_id.is_empty())
        }) {
            return Some(header);
        }
        let (mut word, mut end) = take_word(line, index)?;
        let level = parse_selector(word).filter(|_| is_traditional);
        if level.is_some() {
            (word, end) = take_word(line, end)?;
        }
        let Some(header) = parse_tag(word, end) else {
            let is_plausible = |header: &SyslogHeader<'_>| {
                timestamp.zone != Zone::Absent
                    && header.process_id.iter().all(u8::is_ascii_digit)
                    && Level::parse(word).is_none()
                    && Level::parse(header.message_id).is_none()
            };
            return parse_rfc5424_columns(line, host, index).filter(is_plausible);
        };
        // `connection failed: timeout` has the form of a host and a tag too. So without a process ID, the
        // timestamp must be one that syslog daemons write, and the words must not read like a sentence unless
        // it has their exact form.
        let has_numeric_offset =
            timestamp.zone != Zone::Absent && line[time.end - 1].is_ascii_digit();
        let is_daemon_form = time.len() == DAEMON_TIME_LENGTH
            && line[time.start + "2024-03-05".len()] == b'T'
            && timestamp.resolution == Resolution::Microsecond;
        let is_sentence = matches!(host, [b'A'..=b'Z', rest @ ..] if rest.iter().all(u8::is_ascii_lowercase))
            || header.tag.ends_with(b"ed")
            || header.tag.ends_with(b"ing");
        let is_syslog = is_traditional
            || (!header.process_id.is_empty() && word.ends_with(b":"))
            || (has_numeric_offset && (is_daemon_form || has_tags || !is_sentence));
        is_syslog.then_some(SyslogHeader {
            host,
            level,
            ..header
        })
    }
}

/// Whether most of the dated `lines` have a host and a tag, although some of those could also start a sentence. Two
/// lines must have the same host, and that must be no plain word or have a line that is no sentence.
pub fn has_tagged_lines(lines: &[&[u8]], rules: HeaderRules) -> bool {
    // Only a timestamp with an offset such as `+01:00` or `-0500` leaves a header in doubt.
    let has_offset = |line: &&[u8]| {
        let start = &line[..line.len().min(DAEMON_TIME_LENGTH + 8)];
        memchr::memchr2_iter(b'+', b'-', start).any(|index| {
            matches!(
                start[index + 1..],
                [_, _, b':', _, _, b' ', ..] | [_, _, b'0'..=b'9', _, b' ', ..]
            )
        })
    };
    if !lines.iter().any(has_offset) {
        return false;
    }
    let lenient_rules = HeaderRules {
        has_syslog_tags: true,
        ..rules
    };
    let mut dated_count = 0;
    // By host: the number of its lines, and whether it is certain.
    let mut hosts = BTreeMap::<&[u8], (usize, bool)>::new();
    for line in lines {
        let header = Header::parse(line, lenient_rules);
        dated_count += usize::from(header.time.is_some());
        if let Some(SyslogHeader { host, .. }) = header.syslog {
            let (line_count, is_certain) = hosts.entry(host).or_default();
            *line_count += 1;
            *is_certain = *is_certain
                || !host.iter().all(u8::is_ascii_alphabetic)
                || Header::parse(line, rules).syslog.is_some();
        }
    }
    2 * hosts.values().map(|host| host.0).sum::<usize>() > dated_count
        && (hosts.values()).any(|&(line_count, is_certain)| line_count >= 2 && is_certain)
}

/// A daemon writes a message's tabs and line breaks as [`CONTROL_ESCAPES`], which would join the words
/// beside them. If `text` has such escapes, adds the parts between them with their pairs, and returns true.
pub fn add_escaped_lines<'a>(
    record: &mut Record<'a>,
    text: &'a [u8],
    free_text: FreeText<'_>,
) -> bool {
    const ESCAPE_LENGTH: usize = 4;
    let is_escape = |&index: &usize| starts_with_any(&text[index..], &CONTROL_ESCAPES);
    let mut escapes = memchr::memchr_iter(b'#', text).filter(is_escape);
    let Some(mut previous) = escapes.next() else {
        return false;
    };
    pairs::add_pairs_and_ids(record, &text[..previous], free_text);
    for end in escapes.chain([text.len()]) {
        let part = &text[previous + ESCAPE_LENGTH..end];
        if record.is_full() {
            break;
        }
        record.add_column(part);
        pairs::add_pairs_and_ids(record, part, FreeText::ALL);
        previous = end;
    }
    true
}

/// `line` with blanks of the same length for each escaped tab, if it has one. The columns of its header are then apart.
pub fn restore_tabs<'a>(line: &[u8], arena: &'a Bump) -> Option<&'a [u8]> {
    let mut escapes = memchr::memmem::find_iter(line, CONTROL_ESCAPES[0]).peekable();
    escapes.peek()?;
    let restored = arena.alloc_slice_copy(line);
    for start in escapes {
        restored[start..][..CONTROL_ESCAPES[0].len()].fill(b'\t');
    }
    Some(restored)
}

/// The severity in `daemon.err`.
fn parse_selector(word: &[u8]) -> Option<Level> {
    Level::parse(word.get(find_any(word, 0, [b'.']) + 1..)?)
}

/// The word after the single space at `index`, and its end.
fn take_word(line: &[u8], index: usize) -> Option<(&[u8], usize)> {
    let end = find_any(line, index + 1, [b' ']);
    (line.get(index) == Some(&b' ') && end > index + 1).then(|| (&line[index + 1..end], end))
}

/// `tag:`, `tag[pid]:`, or `tag[pid]`, which a daemon writes for a sender that uses RFC 5424.
fn parse_tag(word: &[u8], end: usize) -> Option<SyslogHeader<'_>> {
    let word = word
        .strip_suffix(b":")
        .or(word.ends_with(b"]").then_some(word))?;
    let (tag, rest) = word.split_at(find_any(word, 0, [b'[']));
    let process_id = match rest {
        [] => rest,
        // The process ID may be a name such as `web.1`.
        [b'[', id @ .., b'0'..=b'9', b']'] if skip_alphanumeric(id, 0, *b".") == id.len() => {
            &rest[1..rest.len() - 1]
        }
        _ => return None,
    };
    let is_name = !tag.is_empty() && skip_alphanumeric(tag, 0, *b"-_./()@") == tag.len();
    (is_name && Level::parse(tag).is_none()).then_some(SyslogHeader {
        tag,
        process_id,
        end,
        ..SyslogHeader::default()
    })
}

/// `host app pid msgid [structured data]`, each of which may be `-`.
fn parse_rfc5424_columns<'a>(
    line: &'a [u8],
    host: &'a [u8],
    index: usize,
) -> Option<SyslogHeader<'a>> {
    let (tag, index) = take_word(line, index)?;
    let (process_id, index) = take_word(line, index)?;
    let (message_id, index) = take_word(line, index)?;
    let end = match take_word(line, index)? {
        (b"-", end) => end,
        ([b'[', name @ ..], _)
            if name.first().is_some_and(u8::is_ascii_alphabetic) || name.contains(&b'@') =>
        {
            // Elements that run past the header's size limit count as message.
            skip_structured_data(line, index + 1).unwrap_or(index)
        }
        _ => return None,
    };
    let [host, tag, process_id, message_id] = [host, tag, process_id, message_id]
        .map(|value| if value == b"-" { &value[..0] } else { value });
    let bom_length = if line[end..].starts_with(b" \xef\xbb\xbf") {
        4
    } else {
        0
    };
    Some(SyslogHeader {
        host,
        tag,
        process_id,
        message_id,
        level: None,
        end: end + bom_length,
    })
}

fn skip_structured_data(line: &[u8], start: usize) -> Option<usize> {
    let mut index = start;
    loop {
        index = find_any(line, index, [b'"', b']']);
        match line[index..] {
            [] => return None,
            [b'"', ..] => index = find_closing_quote(line, index + 1)?.0 + 1,
            [b']', b'[', ..] => index += 2,
            _ => return Some(index + 1),
        }
    }
}
