//! Finds the timestamp, level and start of the message of a text line, by form and not by layout.

use crate::Level;
use crate::scan::{find_any, is_blank, is_word_byte, parse_decimal, skip_while};
use crate::text::column::{Column, IdColumn, skip_separators};
use crate::text::syslog::{self, SyslogHeader};
use crate::time::timestamp::{Date, Timestamp, Zone};
use std::ops::Range;

/// How much of a line can be its header.
const MAX_HEADER_BYTES: usize = 1024;
/// How many columns are searched for the timestamp, and how many after it for the rest.
const MAX_COLUMN_COUNT: usize = 10;
/// The width of Spring Boot's thread column.
const SPRING_THREAD_WIDTH: usize = 15;

#[derive(Default)]
pub struct Header<'a> {
    pub time: Option<(Timestamp, Range<usize>)>,
    /// The line has a timestamp other than whole epoch seconds, and no word precedes it.
    pub is_time_leading: bool,
    /// The level and its name, which is empty if that is not a word of the line.
    pub level: Option<(Level, &'a [u8])>,
    /// The level is marked as one, and no word precedes it.
    pub is_level_leading: bool,
    /// The severity in a syslog line's `<PRI>`.
    pub priority_level: Option<Level>,
    pub syslog: Option<SyslogHeader<'a>>,
    pub service: Option<&'a [u8]>,
    pub ids: Option<IdColumn<'a>>,
    pub message_start: usize,
    /// The level depends on whether a timestamp other than `time` is valid.
    pub has_second_timestamp: bool,
}

impl<'a> Header<'a> {
    pub fn parse(line: &'a [u8]) -> Header<'a> {
        let line = &line[..line.len().min(MAX_HEADER_BYTES)];
        let mut header = Header::default();
        if header.parse_klog(line).is_some() {
            return header;
        }
        let (start, is_rfc5424) = header.parse_priority_and_time(line);
        if let Some((timestamp, range)) = &header.time {
            header.message_start = range.end;
            if is_rfc5424 {
                header.syslog = SyslogHeader::parse_rfc5424(line, range.end);
            } else if range.start == start {
                header.syslog = SyslogHeader::parse(line, timestamp, range.clone());
            }
        }
        if let Some(syslog) = &header.syslog {
            (header.message_start, header.service) = (syslog.end, Some(syslog.tag));
            header.priority_level = header.priority_level.or(syslog.level);
        }
        header.scan_columns(line);
        if header.message_start > 0 {
            header.message_start = skip_punctuation(line, header.message_start);
        }
        header
    }

    /// The `time` that [`Header::parse`] finds.
    #[inline(never)]
    pub fn parse_time(line: &[u8]) -> Option<(Timestamp, Range<usize>)> {
        let line = &line[..line.len().min(MAX_HEADER_BYTES)];
        let mut header = Header::default();
        if header.parse_klog(line).is_none() {
            header.parse_priority_and_time(line);
        }
        header.time
    }

    /// Returns the length of syslog's `<PRI>`, and whether it has RFC 5424's version.
    #[inline(always)]
    fn parse_priority_and_time(&mut self, line: &'a [u8]) -> (usize, bool) {
        let priority = syslog::parse_priority(line);
        let start = priority.map_or(0, |priority| priority.length);
        let is_rfc5424 = priority.is_some_and(|priority| priority.is_rfc5424);
        (self.priority_level, self.message_start) =
            (priority.map(|priority| priority.level), start);
        if is_rfc5424 && line[start..].starts_with(b"- ") {
            self.syslog = SyslogHeader::parse_rfc5424(line, start + 1);
            self.is_level_leading = self.syslog.is_some();
        } else {
            self.find_time(line);
        }
        (start, is_rfc5424)
    }

    /// `I0507 12:04:17.597069  1 file.go:169] text`, or Tornado's `[I 240507 12:04:17 web:169] text`.
    #[inline]
    fn parse_klog(&mut self, line: &'a [u8]) -> Option<()> {
        let (level, timestamp, time_end) = parse_klog_prefix(line)?;
        // The range includes the letter, because it is part of the word `I0507`.
        self.time = Some((timestamp, 0..time_end));
        (self.level, self.is_time_leading) = (Some((level, &line[..0])), true);
        self.is_level_leading = true;
        let bracket = find_any(line, time_end, [b']']);
        let end = if bracket < line.len() {
            bracket + 1
        } else {
            time_end
        };
        self.message_start = skip_while(line, end, is_blank);
        Some(())
    }

    /// Searches the first columns for a timestamp.
    #[inline]
    fn find_time(&mut self, line: &'a [u8]) {
        let mut index = self.message_start;
        let (mut word_count, mut level, mut ids) = (0, None, None);
        for column_index in 0..MAX_COLUMN_COUNT {
            index = skip_separators(line, index);
            let Some(&first_byte) = line.get(index).filter(|_| word_count <= 3) else {
                return;
            };
            let start = index + usize::from(matches!(first_byte, b'[' | b'(' | b'"' | b'<'));
            if let Some((timestamp, length)) = parse_timestamp_column(&line[start..], column_index)
            {
                // An access log has up to three words before its timestamp. Otherwise, one word may be a
                // host name, but more words, or one after the level, are a sentence that mentions a time.
                self.is_time_leading = word_count == 0
                    || (first_byte == b'[' && (timestamp.zone != Zone::Absent || line[0] == b'['));
                if self.is_time_leading
                    || (word_count == 1 && level.is_none() && timestamp.date != Date::Absent)
                {
                    (self.time, self.level, self.ids) =
                        (Some((timestamp, start..start + length)), level, ids);
                    self.is_level_leading = level.is_some();
                }
                // Whole epoch seconds may be any large number, so they are weak evidence that an event starts.
                self.is_time_leading &=
                    length != 10 || parse_decimal(&line[start..start + length]).is_none();
                return;
            }
            let column = Column::parse(line, index);
            index = column.end;
            if let Some(found) = column
                .find_level(column_index == 0)
                .filter(|_| level.is_none())
            {
                (level, index) = (Some((found.level, found.name)), found.end);
            } else if column.has_quoted_value() {
                return;
            } else if let Some(date_start) = column.find_joined_date() {
                index = date_start;
            } else if column.is_prose() && !matches!(column.text, [b'A'..=b'Z', b',']) {
                // The exception is Ruby's `I, [2024-…`.
                word_count += 1;
            }
            ids = ids.or_else(|| column.find_ids());
        }
    }

    /// Searches the columns after the timestamp, up to the first words of the message.
    #[inline]
    fn scan_columns(&mut self, line: &'a [u8]) {
        // A colon may join the level to the timestamp.
        let mut index =
            self.message_start + usize::from(line[self.message_start..].starts_with(b":"));
        if self.level.is_none() && self.take_inner_level(&line[index..]) {
            return;
        }
        let (mut word_count, mut is_first_word) = (0, true);
        let mut previous = None;
        for column_index in 0..MAX_COLUMN_COUNT {
            index = skip_separators(line, index);
            if matches!(line[index..], [] | [b'"', ..] | [b'{', b'"', ..]) {
                return;
            }
            let column = Column::parse(line, index);
            index = column.end;
            if self.level.is_none() {
                if (word_count == 0 && self.take_letter_level(line, &column, column_index == 0))
                    || self.take_level(&column, is_first_word, word_count == 0)
                {
                    if self.message_start != column.end {
                        return;
                    }
                    previous = None;
                    continue;
                }
                // PHP puts its own name before the level.
                is_first_word &= column.is_bracketed || column.text == b"PHP";
            }
            match &line[column.start.saturating_sub(1)..column.end] {
                // The columns between the level and a separator are header, unless they may be a sentence.
                separator @ (b" -" | b" :" | b" --") if self.level.is_some() && word_count == 0 => {
                    let is_header = |last: Column| {
                        last.is_bracketed || last.is_logger_name() || separator == b" :"
                    };
                    if previous.is_none_or(is_header) {
                        self.message_start = index;
                    }
                    if previous.is_some_and(|last| !last.is_bracketed) {
                        return;
                    }
                }
                b" ---" => self.service = self.service.or_else(|| find_spring_service(line, index)),
                _ if column.is_prose() => {
                    word_count += 1;
                    if self.level.is_some() || word_count > 2 {
                        return;
                    }
                }
                _ if column.has_quoted_value() || column.text.starts_with(b"level=") => return,
                _ if word_count == 0 => self.ids = self.ids.or_else(|| column.find_ids()),
                _ => {}
            }
            if !matches!(column.text, b"-" | b":" | b"--") {
                previous = Some(column);
            }
        }
    }

    /// Takes the level of `rest`, which follows the header, if it is a klog line or the rest of a Postgres CSV row.
    #[inline]
    fn take_inner_level(&mut self, rest: &'a [u8]) -> bool {
        self.level = match rest {
            [b' ', line @ ..] if self.syslog.is_some() => {
                self.has_second_timestamp = split_klog_level(line).is_some();
                parse_klog_prefix(line).map(|(level, ..)| (level, &line[..0]))
            }
            [b',', ..] => find_csv_level(rest),
            _ => return false,
        };
        self.level.is_some()
    }

    /// Android and others write the level as one letter. As the first column, it may also be the word `I`.
    fn take_letter_level(&mut self, line: &[u8], column: &Column<'a>, is_first: bool) -> bool {
        let [letter] = column.text else { return false };
        let is_set_apart =
            column.is_bracketed || column.is_delimited || line[column.end..].starts_with(b"  ");
        let is_header = self.time.is_some() && self.syslog.is_none() && (is_set_apart || !is_first);
        let Some(level) = Level::from_letter(*letter).filter(|_| is_header) else {
            return false;
        };
        (self.level, self.message_start) = (Some((level, column.text)), column.end);
        self.is_level_leading = true;
        true
    }

    fn take_level(&mut self, column: &Column<'a>, is_first: bool, is_leading: bool) -> bool {
        let Some(found) = column.find_level(is_first) else {
            return false;
        };
        self.level = Some((found.level, found.name));
        // `Error: text` is an exception's first line more often than a log line.
        self.is_level_leading =
            found.is_marked && is_leading && (column.is_bracketed || found.name != b"Error");
        if self.is_level_leading {
            self.message_start = found.end;
        }
        true
    }
}

/// The level that `line` starts with if a digit follows it, and the index of that digit.
#[inline]
fn split_klog_level(line: &[u8]) -> Option<(Level, usize)> {
    let (letter, start) = match line {
        [letter @ b'A'..=b'Z', b'0'..=b'9', ..] => (letter, 1),
        [b'[', letter @ b'A'..=b'Z', b' ', b'0'..=b'9', ..] => (letter, 3),
        _ => return None,
    };
    Some((Level::from_letter(*letter)?, start))
}

/// The level, the timestamp and the end of the timestamp.
#[inline]
fn parse_klog_prefix(line: &[u8]) -> Option<(Level, Timestamp, usize)> {
    let (level, start) = split_klog_level(line)?;
    let (timestamp, length) = Timestamp::parse_prefix(&line[start..])?;
    Some((level, timestamp, start + length))
}

/// In Postgres's CSV log, the level precedes the five characters of the SQLSTATE code.
#[inline(never)]
fn find_csv_level(row: &[u8]) -> Option<(Level, &[u8])> {
    let cells = row.split(|&byte| byte == b',');
    let is_code = |cell: &[u8]| cell.len() == 5 && cell.iter().all(u8::is_ascii_alphanumeric);
    let mut candidates = cells
        .clone()
        .zip(cells.skip(1))
        .filter(|(_, next)| is_code(next));
    candidates.find_map(|(name, _)| Some((Level::parse(name)?, name)))
}

/// A time of day counts only in the first columns, and a number since the epoch only in the first.
#[inline]
fn parse_timestamp_column(text: &[u8], column_index: usize) -> Option<(Timestamp, usize)> {
    Timestamp::parse_prefix(text)
        .filter(|(timestamp, _)| timestamp.date != Date::Absent || column_index < 3)
        .or_else(|| {
            let text = Some(text).filter(|_| column_index == 0)?;
            Timestamp::parse_epoch(text).or_else(|| Timestamp::parse_rare_epoch(text))
        })
        .filter(|&(_, length)| !text.get(length).is_some_and(|&byte| is_word_byte(byte)))
}

/// Skips the separators between the header and the message.
fn skip_punctuation(line: &[u8], start: usize) -> usize {
    let index = skip_while(line, start, |byte| {
        matches!(
            byte,
            b' ' | b'\t' | b'|' | b']' | b')' | b':' | b',' | b';' | b'>'
        )
    });
    if line[index..].starts_with(b"- ") {
        skip_while(line, index + 1, is_blank)
    } else {
        index
    }
}

/// The application in Spring Boot's `--- [application] [thread]`. Older versions write only the thread.
fn find_spring_service(line: &[u8], index: usize) -> Option<&[u8]> {
    let parse_group = |index: usize| {
        line[index..]
            .starts_with(b" [")
            .then(|| Column::parse(line, index + 1))
    };
    let application = parse_group(index)?;
    let thread = parse_group(application.end)?;
    (application.is_bracketed && thread.end - thread.start == SPRING_THREAD_WIDTH + 2)
        .then_some(application.text)
}
