//! Finds the timestamp, level and start of the message of a text line, by form and not by layout.

use crate::Level;
use crate::column::{Column, IdColumn, skip_separators};
use crate::scan::{find_any, is_blank, skip_while};
use crate::syslog::{self, SyslogHeader};
use crate::timestamp::{Date, Timestamp};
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
    /// The line has a timestamp, and no word precedes it.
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
}

impl<'a> Header<'a> {
    pub fn parse(line: &'a [u8]) -> Header<'a> {
        let line = &line[..line.len().min(MAX_HEADER_BYTES)];
        let mut header = Header::default();
        if header.parse_klog(line).is_some() {
            return header;
        }
        let priority = syslog::parse_priority(line);
        header.priority_level = priority.map(|priority| priority.level);
        header.message_start = priority.map_or(0, |priority| priority.length);
        header.find_time(line);
        if let Some((timestamp, range)) = &header.time {
            header.message_start = range.end;
            let is_rfc5424 = priority.is_some_and(|priority| priority.is_rfc5424);
            if range.start == priority.map_or(0, |priority| priority.length) {
                header.syslog = SyslogHeader::parse(line, timestamp, range.clone(), is_rfc5424);
            }
        }
        if let Some(syslog) = &header.syslog {
            (header.message_start, header.service) = (syslog.end, Some(syslog.tag));
        }
        header.scan_columns(line);
        if header.message_start > 0 {
            header.message_start = skip_punctuation(line, header.message_start);
        }
        header
    }

    /// `I0507 12:04:17.597069  1 file.go:169] text`
    #[inline]
    fn parse_klog(&mut self, line: &'a [u8]) -> Option<()> {
        let [letter @ b'A'..=b'Z', b'0'..=b'9', ..] = line else { return None };
        let level = Level::from_letter(*letter)?;
        let (timestamp, length) = Timestamp::parse_prefix(&line[1..])?;
        // The range includes the letter, because it is part of the word `I0507`.
        self.time = Some((timestamp, 0..1 + length));
        (self.level, self.is_time_leading) = (Some((level, &line[..0])), true);
        let bracket = find_any(line, length, [b']']);
        let end = if bracket < line.len() { bracket + 1 } else { 1 + length };
        self.message_start = skip_while(line, end, is_blank);
        Some(())
    }

    /// Searches the first columns for a timestamp. One word may precede it, such as a host name.
    #[inline]
    fn find_time(&mut self, line: &'a [u8]) {
        let mut index = self.message_start;
        let (mut word_count, mut level, mut ids) = (0, None, None);
        for column_index in 0..MAX_COLUMN_COUNT {
            index = skip_separators(line, index);
            let Some(first_byte) = line.get(index) else { return };
            let start = index + usize::from(matches!(first_byte, b'[' | b'(' | b'"' | b'<'));
            let found = Timestamp::parse_prefix(&line[start..])
                .filter(|(timestamp, _)| {
                    timestamp.date != Date::Absent || (word_count == 0 && column_index < 3)
                })
                .or_else(|| Timestamp::parse_epoch(&line[start..]).filter(|_| column_index == 0))
                .filter(|(_, length)| !line.get(start + length).is_some_and(|&byte| is_word_byte(byte)));
            if let Some((timestamp, length)) = found {
                self.time = Some((timestamp, start..start + length));
                // An access log has words, the host and user, before its timestamp in brackets.
                self.is_time_leading = word_count == 0 || *first_byte == b'[';
                (self.level, self.ids) = (level, ids);
                return;
            }
            let column = Column::parse(line, index);
            match column.find_level(column_index == 0) {
                Some(found) if level.is_none() => level = Some((found.level, found.name)),
                // Ruby writes `I, [2024-…`.
                _ => word_count += usize::from(column.is_prose() && column.text.len() > 2),
            }
            ids = ids.or_else(|| column.find_ids());
            if word_count > usize::from(level.is_none()) + usize::from(column.is_delimited) && word_count > 0
                || (!column.is_bracketed && column.text.contains(&b'"'))
            {
                return;
            }
            index = column.end;
        }
    }

    /// Searches the columns after the timestamp, up to the first words of the message.
    #[inline]
    fn scan_columns(&mut self, line: &'a [u8]) {
        let mut index = self.message_start;
        // Columns that belong to the message unless a separator follows them.
        let (mut word_count, mut bare_count) = (0, 0);
        for column_index in 0..MAX_COLUMN_COUNT {
            index = skip_separators(line, index);
            if matches!(line[index..], [] | [b'"' | b'{', ..]) {
                return;
            }
            let column = Column::parse(line, index);
            index = column.end;
            match column.text {
                b"-" | b":" | b"--" if !column.is_bracketed && line[..column.start].ends_with(b" ") => {
                    if word_count == 0 && bare_count <= 2 && self.level.is_some() {
                        self.message_start = index;
                        if bare_count > 0 {
                            return;
                        }
                    }
                }
                b"---" => self.service = self.service.or_else(|| find_spring_service(line, index)),
                _ if self.level.is_none() && self.take_level(&column, column_index == 0, word_count == 0) => {
                    if word_count > 0 || self.message_start != column.end {
                        return;
                    }
                    bare_count = 0;
                }
                _ if column.is_prose() => {
                    word_count += 1;
                    if self.level.is_some() || word_count > 2 {
                        return;
                    }
                }
                text if !column.is_bracketed && (text.starts_with(b"level=") || text.contains(&b'"')) => {
                    return;
                }
                _ => {
                    bare_count += usize::from(!column.is_bracketed && !column.text[0].is_ascii_digit());
                    if word_count == 0 {
                        self.ids = self.ids.or_else(|| column.find_ids());
                    }
                }
            }
        }
    }

    fn take_level(&mut self, column: &Column<'a>, is_first: bool, is_leading: bool) -> bool {
        // Android and others write the level as one letter.
        if let ([letter], true) = (column.text, is_leading && self.time.is_some() && self.syslog.is_none())
            && (column.is_bracketed || !is_first)
            && let Some(level) = Level::from_letter(*letter)
        {
            (self.level, self.message_start) = (Some((level, column.text)), column.end);
            return true;
        }
        let Some(found) = column.find_level(is_first) else { return false };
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

fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || !byte.is_ascii()
}

/// Skips the separators between the header and the message.
fn skip_punctuation(line: &[u8], start: usize) -> usize {
    let index = skip_while(line, start, |byte| b" \t|]):,>".contains(&byte));
    if line[index..].starts_with(b"- ") { skip_while(line, index + 1, is_blank) } else { index }
}

/// The application in Spring Boot's `--- [application] [thread]`. Older versions write only the thread.
fn find_spring_service(line: &[u8], index: usize) -> Option<&[u8]> {
    let parse_group = |index: usize| line[index..].starts_with(b" [").then(|| Column::parse(line, index + 1));
    let application = parse_group(index)?;
    let thread = parse_group(application.end)?;
    (application.is_bracketed && thread.end - thread.start == SPRING_THREAD_WIDTH + 2)
        .then_some(application.text)
}
