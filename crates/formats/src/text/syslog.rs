//! The syslog headers of RFC 3164 and RFC 5424.

use crate::Level;
use crate::scan::{find_any, find_closing_quote, parse_decimal, skip_alphanumeric, skip_while};
use crate::time::timestamp::{Date, Timestamp, Zone};
use std::ops::Range;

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
    Some(Priority { level: Level::from_number(number % 8)?, length, is_rfc5424 })
}

/// What follows the timestamp. An absent value is empty.
#[derive(Clone, Copy, Default)]
pub struct SyslogHeader<'a> {
    pub host: &'a [u8],
    pub tag: &'a [u8],
    pub process_id: &'a [u8],
    pub message_id: &'a [u8],
    /// Where the message starts.
    pub end: usize,
}

impl<'a> SyslogHeader<'a> {
    /// Parses the header that follows a timestamp that ends at `time_end`, in a line with `<PRI>1`.
    pub fn parse_rfc5424(line: &'a [u8], time_end: usize) -> Option<Self> {
        let (host, index) = take_word(line, time_end)?;
        parse_rfc5424_columns(line, host, index)
    }

    /// Recognises either header after the timestamp at `time`.
    #[inline]
    pub fn parse(line: &'a [u8], timestamp: &Timestamp, time: Range<usize>) -> Option<Self> {
        let (host, index) = take_word(line, time.end)?;

        if !host[0].is_ascii_alphanumeric() || Level::parse(host.strip_suffix(b":").unwrap_or(host)).is_some()
        {
            return None;
        }
        let is_traditional =
            matches!(timestamp.date, Date::WithoutYear { .. }) && line[time.start].is_ascii_alphabetic();
        if let Some(header) =
            parse_tag(host, index).filter(|header| is_traditional || !header.process_id.is_empty())
        {
            return Some(header);
        }
        let (word, end) = take_word(line, index)?;
        let Some(header) = parse_tag(word, end) else {
            let is_process_id = |id: &[u8]| id.iter().all(u8::is_ascii_digit) && Level::parse(word).is_none();
            return parse_rfc5424_columns(line, host, index)
                .filter(|header| timestamp.zone != Zone::Absent && is_process_id(header.process_id));
        };
        // `connection failed: timeout` has the form of a host and a tag too. So without a process ID, the
        // timestamp must be one that syslog daemons write, and the words must not read like a sentence.
        let has_numeric_offset = timestamp.zone != Zone::Absent && line[time.end - 1].is_ascii_digit();
        let is_sentence = matches!(host, [b'A'..=b'Z', rest @ ..] if rest.iter().all(u8::is_ascii_lowercase))
            || header.tag.ends_with(b"ed")
            || header.tag.ends_with(b"ing");
        let is_syslog =
            is_traditional || !header.process_id.is_empty() || (has_numeric_offset && !is_sentence);
        is_syslog.then_some(SyslogHeader { host, ..header })
    }
}

/// The word after the single space at `index`, and its end.
fn take_word(line: &[u8], index: usize) -> Option<(&[u8], usize)> {
    let end = find_any(line, index + 1, [b' ']);
    (line.get(index) == Some(&b' ') && end > index + 1).then(|| (&line[index + 1..end], end))
}

/// `tag:` or `tag[pid]:`
fn parse_tag(word: &[u8], end: usize) -> Option<SyslogHeader<'_>> {
    let word = word.strip_suffix(b":")?;
    let (tag, rest) = word.split_at(find_any(word, 0, [b'[']));
    let process_id = match rest {
        [] => rest,
        [b'[', digits @ .., b']'] if parse_decimal(digits).is_some() => digits,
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
fn parse_rfc5424_columns<'a>(line: &'a [u8], host: &'a [u8], index: usize) -> Option<SyslogHeader<'a>> {
    let (tag, index) = take_word(line, index)?;
    let (process_id, index) = take_word(line, index)?;
    let (message_id, index) = take_word(line, index)?;
    let end = match take_word(line, index)? {
        (b"-", end) => end,
        ([b'[', name @ ..], _)
            if name.first().is_some_and(u8::is_ascii_alphabetic) && Level::parse(message_id).is_none() =>
        {
            // Elements that run past the header's size limit count as message.
            skip_structured_data(line, index + 1).unwrap_or(index)
        }
        _ => return None,
    };
    let [host, tag, process_id, message_id] =
        [host, tag, process_id, message_id].map(|value| if value == b"-" { &value[..0] } else { value });
    let bom_length = if line[end..].starts_with(b" \xef\xbb\xbf") { 4 } else { 0 };
    Some(SyslogHeader { host, tag, process_id, message_id, end: end + bom_length })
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
