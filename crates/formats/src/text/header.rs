//! Finds the timestamp, level and start of the message of a text line, by form and not by layout.

use crate::Level;
use crate::scan::{find_any, is_blank, is_word_byte, parse_decimal, skip_while};
use crate::tables::layouts::{
    CSV_CODE_WIDTH, MAIN_THREAD, SERVICE_MARKER, SERVICE_THREAD_WIDTH, TASK_THREAD_PREFIX,
    THREAD_POOL_SUFFIXES,
};
use crate::tables::levels::{LETTERS, LEVEL_PREFIX_WORDS};
use crate::tables::{ends_with_any, equals_any};
use crate::text::inner_time::{find_inner_time, is_in_trailing_pair, is_mentioned_column};
use crate::text::syslog::{self, SyslogHeader};
use crate::text::tokens::{Column, IdColumn, LevelColumn, skip_separators};
use crate::text::user_column::find_user_column;
use crate::text::wrapper_header;
use crate::time::suffix::SuffixRules;
use crate::time::timestamp::{Date, Timestamp, Zone};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// How much of a line can be its header.
const MAX_HEADER_BYTES: usize = 1024;
/// How many columns are searched for the timestamp, and how many after it for the rest.
const MAX_COLUMN_COUNT: usize = 10;
/// The most bytes between the first word of a timestamp and its first colon.
pub(super) const MAX_DATE_BYTES: usize = 18;
/// After an unknown name, a longer number is more likely that of an order or a user than of a thread.
const MAX_THREAD_DIGITS: usize = 4;

/// What the first lines of a file show about the headers of its text lines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeaderRules {
    pub suffixes: SuffixRules,
    /// The timestamp may follow any number of words.
    pub has_late_times: bool,
    /// The level may follow any number of words.
    pub has_late_levels: bool,
    /// The [`hash_application`] of the application that most lines name before their thread.
    pub application_hash: Option<u32>,
    /// Most lines have a host and a tag after their timestamp, so those words are no sentence on any line.
    pub has_syslog_tags: bool,
    /// Access lines have a request's ID or other columns of the server where the usual layout has only the user.
    pub has_columns_before_time: bool,
}

#[derive(Default)]
pub struct Header<'a> {
    pub(super) rules: HeaderRules,
    /// Punctuation ends the header, so all that follows is free text.
    pub is_closed: bool,
    /// The timestamp ends the line, so the message precedes it.
    pub is_time_trailing: bool,
    pub time: Option<(Timestamp, Range<usize>)>,
    /// The line has a timestamp other than whole epoch seconds, and no word precedes it.
    pub is_time_leading: bool,
    /// The level and its name, which is empty if that is not a word of the line.
    pub level: Option<(Level, &'a [u8])>,
    /// What [`Column::find_qualified_level`] found before any word.
    pub(super) qualified_level: Option<(Level, &'a [u8])>,
    /// The level is marked as one, and no word precedes it.
    pub is_level_leading: bool,
    /// The severity in a syslog line's `<PRI>`.
    pub priority_level: Option<Level>,
    pub syslog: Option<SyslogHeader<'a>>,
    pub service: Option<&'a [u8]>,
    /// The first of two groups before the thread, which may be an application and its group, or a tenant and a user.
    pub doubtful_service: Option<&'a [u8]>,
    /// The service of a column such as `[service,trace,span]` whose IDs are empty.
    pub untraced_service: Option<&'a [u8]>,
    pub ids: Option<IdColumn<'a>>,
    /// The offset of `ids`, if they are at the start of the message, where they could also name orders or files.
    pub doubtful_id_start: Option<usize>,
    /// The index of the column of `ids` among those after the timestamp. It is below 16.
    pub id_column_index: u8,
    /// The word before a single ID, which may be the logger's name or a verb whose object the ID is.
    pub word_before_id: Option<&'a [u8]>,
    pub message_start: usize,
    /// The level depends on whether a timestamp other than `time` is valid.
    pub has_second_timestamp: bool,
}

impl<'a> Header<'a> {
    pub fn parse(line: &'a [u8], rules: HeaderRules) -> Header<'a> {
        let line = &line[..line.len().min(MAX_HEADER_BYTES)];
        let mut header = Header {
            rules,
            ..Header::default()
        };
        if header.parse_letter_header(line).is_some() {
            return header;
        }
        header.parse_time_and_syslog(line);
        if let Some(syslog) = &header.syslog {
            (header.message_start, header.service) = (syslog.end, Some(syslog.tag));
            header.priority_level = header.priority_level.or(syslog.level);
        }
        header.scan_columns(line);
        header.level = header.level.or(header.qualified_level);
        if header.message_start > 0 {
            header.message_start = skip_punctuation(line, header.message_start);
        }
        if matches!(header.level, Some((Level::Info, _))) && header.is_level_leading {
            wrapper_header::take_inner_header(&mut header, line);
        }
        header
    }

    /// A header with only the `time` and `syslog` that [`Header::parse`] finds.
    pub fn parse_syslog(line: &'a [u8], rules: HeaderRules) -> Header<'a> {
        let mut header = Header {
            rules,
            ..Header::default()
        };
        header.parse_time_and_syslog(&line[..line.len().min(MAX_HEADER_BYTES)]);
        header
    }

    #[inline(always)]
    fn parse_time_and_syslog(&mut self, line: &'a [u8]) {
        let (start, is_rfc5424) = self.parse_priority_and_time(line);
        if let Some((timestamp, range)) = self.time.as_ref().filter(|_| !self.is_time_trailing) {
            self.message_start = range.end;
            if is_rfc5424 {
                self.syslog = SyslogHeader::parse_rfc5424(line, range.end);
            } else if range.start == start {
                let has_tags = self.rules.has_syslog_tags;
                self.syslog = SyslogHeader::parse(line, timestamp, range.clone(), has_tags);
            }
        }
    }

    /// The `time` that [`Header::parse`] finds.
    #[inline(never)]
    pub fn parse_time(line: &[u8], rules: HeaderRules) -> Option<(Timestamp, Range<usize>)> {
        let line = &line[..line.len().min(MAX_HEADER_BYTES)];
        // No letter, priority or client's address precedes the first column of a line that starts with a year.
        if (line.first_chunk::<4>()).is_some_and(|year| year.iter().all(u8::is_ascii_digit))
            && let Some((timestamp, length)) = parse_timestamp_column(line, 0, rules.suffixes)
        {
            return Some((timestamp, 0..length));
        }
        let mut header = Header {
            rules,
            ..Header::default()
        };
        if header.parse_letter_header(line).is_none() {
            header.parse_priority_and_time(line);
        }
        header.time
    }

    /// Where the name of the leading level is in `line`, which has this header.
    pub fn find_level_range(&self, line: &[u8]) -> Option<Range<usize>> {
        let (_, name) = self.level.filter(|_| self.is_level_leading)?;
        let start = name.as_ptr().addr().checked_sub(line.as_ptr().addr())?;
        Some(start..start + name.len()).filter(|range| range.end <= line.len())
    }

    /// Whether `line`, which has this header, names only a class and a method after its timestamp. The next line then
    /// has the record's level and message.
    pub fn awaits_level(&self, line: &[u8]) -> bool {
        let mut words = line[self.message_start..].split(|&byte| byte == b' ');
        let is_class = |word: &[u8]| !word.is_empty() && Column::parse(word, 0).is_logger_name();
        self.is_time_leading
            && self.level.is_none()
            && self.syslog.is_none()
            && words.next().is_some_and(is_class)
            && words.count() <= 1
    }

    /// Where the program's message starts in `line`, if this header is a wrapper's and a second timestamp follows it.
    #[inline]
    pub fn skip_inner_header(&self, line: &[u8]) -> Option<usize> {
        const MAX_BYTES: usize = 64;
        let message = &line[self.message_start..];
        let text = &message[..message.len().min(MAX_BYTES)];
        let has_clock = |bytes: &[u8]| matches!(bytes, [b'0'..=b'9', b':', _, _, b':']);
        (matches!(text, [b'0'..=b'9' | b'[', ..]) && text.windows(5).any(has_clock))
            .then_some(())?;
        // A skeleton needs the same result for all digits, so they become those of 2011-11-11 11:11:11.
        let mut masked = [0; MAX_BYTES];
        for (target, &byte) in masked.iter_mut().zip(text) {
            *target = if byte.is_ascii_digit() { b'1' } else { byte };
        }
        let colon = find_any(text, 0, [b':']);
        if let Some(year) = memchr::memmem::rfind(&masked[..colon], b"1111") {
            masked[year..year + 2].copy_from_slice(b"20");
        }
        let inner = Header::parse(&masked[..text.len()], HeaderRules::default());
        (inner.is_time_leading && inner.level.is_none() && inner.message_start < text.len())
            .then_some(self.message_start + inner.message_start)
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
        } else if !self.find_time_column(line) {
            self.find_inner_time(line);
        }
        (start, is_rfc5424)
    }

    /// `I0507 12:04:17.597069  1 file.go:169] text`, or `[I 240507 12:04:17 web:169] text`.
    #[inline]
    fn parse_letter_header(&mut self, line: &'a [u8]) -> Option<()> {
        let (level, timestamp, time_end) = parse_letter_prefix(line)?;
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
        self.is_closed = bracket < line.len();
        Some(())
    }

    /// Searches the first columns for one that starts with the event's timestamp. Returns whether it has a date.
    #[inline]
    fn find_time_column(&mut self, line: &'a [u8]) -> bool {
        let bracket =
            skip_client_columns(line).or_else(|| Some(find_user_column(line, self.rules)?.end + 1));
        let (mut index, first_column) = bracket.map_or((self.message_start, 0), |index| (index, 3));
        let (mut word_count, mut level, mut ids) = (0, None, None);
        for column_index in first_column..MAX_COLUMN_COUNT {
            index = skip_separators(line, index);
            let Some(&first_byte) = line.get(index).filter(|_| word_count <= 3) else {
                break;
            };
            let start = index + usize::from(matches!(first_byte, b'[' | b'(' | b'"' | b'<'));
            if let Some((timestamp, length)) =
                parse_timestamp_column(&line[start..], column_index, self.rules.suffixes)
            {
                if column_index > first_column
                    && start == index
                    && is_mentioned_column(line, start..start + length, level.is_some())
                {
                    return false;
                }
                if column_index > 0
                    && timestamp.date == Date::Absent
                    && is_in_trailing_pair(line, start)
                {
                    self.has_second_timestamp = true;
                    return false;
                }
                // An access log has up to three words before its timestamp. Otherwise, one word may be a
                // host name, but more words, or one after the level, are a sentence that mentions a time.
                let is_cell = level.is_some()
                    && matches!(line[..start], [.., b'\t' | b'|'] | [.., b'|', b' '])
                    && matches!(
                        line[start + length..],
                        [b'\t' | b'|', ..] | [b' ', b'|', ..]
                    );
                self.is_time_leading = word_count == 0
                    || is_cell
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
                return self.time.is_some()
                    && (column_index == 0 || timestamp.date != Date::Absent);
            }
            let column = Column::parse(line, index);
            index = column.end;
            self.take_qualified_level(line, &column, word_count);
            if let Some(found) = column
                .find_level(column_index == 0)
                .filter(|_| level.is_none())
            {
                (level, index) = (Some((found.level, found.name)), found.end);
            } else if column.has_quoted_value() {
                break;
            } else if column.is_prose() && !matches!(column.text, [b'A'..=b'Z', b',']) {
                // The exception is a level's letter, as in `I, [2024-…`.
                word_count += 1;
            }
            ids = ids.or_else(|| column.find_ids());
        }
        false
    }

    /// Searches for a timestamp inside a column or after several words, and takes the level and IDs before it.
    #[inline(never)]
    fn find_inner_time(&mut self, line: &'a [u8]) {
        let Some((timestamp, range)) =
            find_inner_time(line, self.message_start, self.rules.suffixes)
        else {
            return;
        };
        let (before, mut index) = (&line[..range.start], self.message_start);
        let (mut word_count, mut level, mut ids) = (0, None, None);
        let mut is_joined = false;
        while let start = skip_separators(before, index)
            && start < before.len()
        {
            let whole_column = Column::parse(line, start);
            if whole_column.has_quoted_value() {
                return;
            }
            is_joined = whole_column.end > before.len()
                && (whole_column.is_bracketed
                    || matches!(
                        before,
                        [
                            ..,
                            b':' | b',' | b';' | b'[' | b'(' | b'<' | b'{' | b'#' | b'@' | b'*'
                        ]
                    ));
            // The parts of the group that has the timestamp are columns too.
            let is_split = is_joined && whole_column.is_bracketed && start + 1 < before.len();
            let column = Column::parse(before, start + usize::from(is_split));
            index = column.end;
            let found = column
                .find_level(start == self.message_start)
                .or_else(|| column.find_inner_level(word_count == 0));
            word_count += usize::from(found.is_none() && !is_joined && column.is_prose());
            level = level.or(found.filter(|found| found.is_marked || is_joined));
            ids = ids.or_else(|| column.find_ids());
            if is_split {
                level = level.or_else(|| {
                    before[index..]
                        .split(|byte| !byte.is_ascii_alphabetic())
                        .find_map(parse_uppercase_level)
                });
                break;
            }
        }
        let is_leading = is_joined && word_count == 0;
        let follows_host = is_joined && word_count == 1 && level.is_none();
        if !(is_leading || follows_host || self.rules.has_late_times) {
            return;
        }
        self.is_time_leading = is_leading;
        self.is_time_trailing =
            !is_leading && !line[range.end..].iter().any(|&byte| is_word_byte(byte));
        self.time = Some((timestamp, range));
        if !self.is_time_trailing {
            (self.level, self.ids) = (level.map(|found| (found.level, found.name)), ids);
            self.is_level_leading = level.is_some();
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
        for column_index in 0..MAX_COLUMN_COUNT as u8 {
            index = skip_separators(line, index);
            if matches!(line[index..], [] | [b'"', ..] | [b'{', b'"', ..]) {
                return;
            }
            let column = Column::parse(line, index);
            index = column.end;
            if self.level.is_none() {
                if (word_count == 0 && self.take_letter_level(line, &column, previous))
                    || self.take_level(line, &column, is_first_word, word_count == 0)
                {
                    if self.message_start != column.end {
                        return;
                    }
                    previous = None;
                    continue;
                }
                self.take_qualified_level(line, &column, word_count);
                is_first_word &=
                    column.is_bracketed || equals_any(column.text, &LEVEL_PREFIX_WORDS);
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
                        return self.take_leading_ids(line, index, None);
                    }
                }
                marker if marker == SERVICE_MARKER.as_bytes() && self.service.is_none() => {
                    self.take_application(line, index)
                }
                _ if column.is_prose() => {
                    if self.level.is_none()
                        && word_count == 0
                        && self.time.is_some()
                        && let Some(end) = self.skip_second_header(line, &column)
                    {
                        index = end;
                        continue;
                    }
                    word_count += 1;
                    if self.level.is_some() {
                        if word_count == 1 {
                            let word = Some(column.text).filter(|word| !word.ends_with(b":"));
                            if self.ids.is_none() {
                                self.id_column_index = column_index + 1;
                            }
                            self.take_leading_ids(line, index, word);
                        }
                        return;
                    }
                    if word_count > 2 && !self.rules.has_late_levels {
                        return self.take_late_level(line, index);
                    }
                }
                _ if column.has_quoted_value() || column.text.starts_with(b"level=") => return,
                _ if word_count == 0 => {
                    if self.ids.is_none() {
                        (self.ids, self.id_column_index) = (column.find_ids(), column_index);
                    }
                    // The column follows the level, or the thread after the marker.
                    let is_thread = |thread: Column| {
                        (line[..thread.start].trim_ascii_end())
                            .ends_with(SERVICE_MARKER.trim_ascii_end().as_bytes())
                    };
                    if previous.is_none_or(is_thread) {
                        self.untraced_service =
                            self.untraced_service.or(column.find_untraced_service());
                    }
                }
                _ => {}
            }
            if !matches!(column.text, b"-" | b":" | b"--") {
                previous = Some(column);
            }
        }
    }

    /// The end of the words of a second header that `column` starts: a level's letter before its timestamp, as in
    /// `I, [2024-…`, or a timestamp that starts with the name of a day or a month.
    fn skip_second_header(&mut self, line: &[u8], column: &Column<'_>) -> Option<usize> {
        match (column.text, &line[column.end..]) {
            ([b'A'..=b'Z', b','], [b' ', b'[', b'0'..=b'9', ..]) => Some(column.end),
            ([b'A'..=b'Z', _, _] | [b'A'..=b'Z', _, _, b','], rest) => {
                let start = &rest[..rest.len().min(MAX_DATE_BYTES)];
                start
                    .windows(2)
                    .any(|pair| matches!(pair, [b'0'..=b'9', b':']))
                    .then_some(())?;
                self.has_second_timestamp = true;
                let (_, length) =
                    Timestamp::parse_prefix(&line[column.start..], SuffixRules::default())?;
                Some(column.start + length)
            }
            _ => None,
        }
    }

    /// Takes the application of `--- [application] [thread]`. A single group is the thread, which IDs may follow.
    fn take_application(&mut self, line: &'a [u8], index: usize) {
        let parse_group = |index: usize| {
            let column = line[index..]
                .starts_with(b" [")
                .then(|| Column::parse(line, index + 1));
            column.filter(|column| column.is_bracketed)
        };
        let Some(first) = parse_group(index) else {
            return;
        };
        let Some(second) = parse_group(first.end) else {
            return;
        };
        if is_application(first, second, self.rules) {
            self.service = Some(first.text);
        } else if is_plain_name(first)
            && !is_numbered_name(first.text, usize::MAX)
            && parse_group(second.end).is_some_and(|third| is_application(first, third, self.rules))
        {
            self.doubtful_service = Some(first.text);
        }
    }

    /// Takes the IDs among the columns at `index`, which follow the logger's name and precede the message.
    /// `word` is that name, if it may be a verb.
    fn take_leading_ids(&mut self, line: &'a [u8], mut index: usize, word: Option<&'a [u8]>) {
        while self.ids.is_none()
            && let start = skip_while(line, index, is_blank)
            && line
                .get(start)
                .is_some_and(|&byte| byte == b'[' || byte.is_ascii_hexdigit())
        {
            let column = Column::parse(line, start);
            if column.is_bracketed || column.is_delimited {
                let precedes_message = !line[column.end..].trim_ascii().is_empty();
                self.ids = column
                    .find_ids()
                    .filter(|ids| ids.span_id.is_some() || precedes_message);
                self.word_before_id =
                    word.filter(|_| self.ids.is_some_and(|ids| ids.span_id.is_none()));
            }
            self.doubtful_id_start = self.ids.map(|_| start);
            if !column.is_bracketed {
                return;
            }
            index = column.end;
        }
    }

    /// Takes the level of `rest`, which follows the header, if it is a line with a level letter and a timestamp, or the rest of a CSV row.
    #[inline]
    fn take_inner_level(&mut self, rest: &'a [u8]) -> bool {
        self.level = match rest {
            [b' ', line @ ..] if self.syslog.is_some() => {
                self.has_second_timestamp = split_level_letter(line).is_some();
                parse_letter_prefix(line).map(|(level, ..)| (level, &line[..0]))
            }
            [b',', ..] => find_csv_level(rest),
            _ => return false,
        };
        self.level.is_some()
    }

    /// A level of one letter is set apart by punctuation, or follows a process ID and precedes a tag.
    fn take_letter_level(
        &mut self,
        line: &[u8],
        column: &Column<'a>,
        previous: Option<Column<'a>>,
    ) -> bool {
        let ([letter], Some(_), None) = (column.text, &self.time, &self.syslog) else {
            return false;
        };
        let Some(level) = Level::from_symbol(*letter, &LETTERS) else {
            return false;
        };
        let rest = &line[column.end..];
        let is_set_apart = column.is_bracketed || column.is_delimited || rest.starts_with(b"  ");
        let follows_header = previous.is_some_and(|previous| {
            previous.is_bracketed
                || previous.is_delimited
                || previous.text.iter().all(|byte| !byte.is_ascii_alphabetic())
        });
        // MongoDB before 4.2 writes `E STORAGE  [conn7]`.
        let component_end = skip_while(rest, 1, |byte| {
            byte.is_ascii_uppercase() || b"_-".contains(&byte)
        });
        let precedes_component = component_end > 1
            && rest.get(component_end..).is_some_and(|tail| {
                tail.starts_with(b" ") && tail.trim_ascii_start().starts_with(b"[")
            });
        let is_header = is_set_apart
            || precedes_component
            || follows_header && !matches!(rest, [b' ', b'0'..=b'9', ..]);
        if is_header {
            (self.level, self.message_start) = (Some((level, column.text)), column.end);
            self.is_level_leading = true;
        }
        is_header
    }

    fn take_level(
        &mut self,
        line: &[u8],
        column: &Column<'a>,
        is_first: bool,
        is_leading: bool,
    ) -> bool {
        let find_inner_level = || {
            let follows_time = self
                .time
                .as_ref()
                .is_some_and(|(_, range)| range.end == column.start);
            (is_leading && self.time.is_some() && self.syslog.is_none())
                .then(|| column.find_inner_level(follows_time))?
        };
        let Some(found) = column.find_level(is_first).or_else(find_inner_level) else {
            return false;
        };
        if is_request_method(line, column) || is_leading && column.is_name_before_level(line, found)
        {
            return false;
        }
        self.level = Some((found.level, found.name));
        // `Error: text` is an exception's first line more often than a log line.
        self.is_level_leading =
            found.is_marked && is_leading && (column.is_bracketed || found.name != b"Error");
        if self.is_level_leading {
            self.message_start = found.end;
        }
        true
    }

    /// `word_count` is the number of words that precede `column`.
    #[inline]
    fn take_qualified_level(&mut self, line: &'a [u8], column: &Column<'a>, word_count: usize) {
        if word_count == 0 && self.qualified_level.is_none() {
            self.qualified_level = column.find_qualified_level(line);
        }
    }

    /// After the names of a host, an environment and a program, a level counts if it is in upper case and in
    /// brackets.
    fn take_late_level(&mut self, line: &'a [u8], index: usize) {
        if line[index..].starts_with(b" [") {
            let column = Column::parse(line, index + 1);
            self.level = parse_uppercase_level(column.text).map(|found| (found.level, found.name));
        }
    }
}

/// The level and its name, if `text` starts as `SEVERE: text` does.
pub fn parse_level_line(text: &[u8]) -> Option<(Level, &[u8])> {
    let (name, rest) = text.split_at(skip_while(text, 0, |byte| byte.is_ascii_uppercase()));
    Some((Level::parse(name).filter(|_| rest.starts_with(b":"))?, name))
}

fn parse_uppercase_level(name: &[u8]) -> Option<LevelColumn<'_>> {
    let column = Column::parse(Some(name).filter(|name| !name.is_empty())?, 0);
    column.find_level(false).filter(|found| found.name == name)
}

/// Whether `column` is HTTP's method `TRACE`, or the `DEBUG` of some servers, before a request's target.
fn is_request_method(line: &[u8], column: &Column<'_>) -> bool {
    let ([b' ', b'/' | b'*', ..], b"TRACE" | b"DEBUG") = (&line[column.end..], column.whole) else {
        return false;
    };
    let rest = &line[find_any(line, column.end + 1, [b' '])..];
    rest.starts_with(b" HTTP/")
        || column.whole == b"TRACE" && matches!(rest, [] | [b' ', b'0'..=b'9' | b'-', ..])
}

/// The level that `line` starts with if a digit follows it, and the index of that digit.
#[inline]
fn split_level_letter(line: &[u8]) -> Option<(Level, usize)> {
    let (letter, start) = match line {
        [letter @ b'A'..=b'Z', b'0'..=b'9', ..] => (letter, 1),
        [b'[', letter @ b'A'..=b'Z', b' ', b'0'..=b'9', ..] => (letter, 3),
        _ => return None,
    };
    Some((Level::from_symbol(*letter, &LETTERS)?, start))
}

/// The level, the timestamp and the end of the timestamp.
#[inline]
fn parse_letter_prefix(line: &[u8]) -> Option<(Level, Timestamp, usize)> {
    let (level, start) = split_level_letter(line)?;
    let (timestamp, length) = Timestamp::parse_prefix(&line[start..], SuffixRules::default())?;
    Some((level, timestamp, start + length))
}

/// The level that precedes a code of [`CSV_CODE_WIDTH`] characters.
#[inline(never)]
fn find_csv_level(row: &[u8]) -> Option<(Level, &[u8])> {
    let cells = row.split(|&byte| byte == b',');
    let is_code =
        |cell: &[u8]| cell.len() == CSV_CODE_WIDTH && cell.iter().all(u8::is_ascii_alphanumeric);
    let mut candidates = cells
        .clone()
        .zip(cells.skip(1))
        .filter(|(_, next)| is_code(next));
    candidates.find_map(|(name, _)| Some((Level::parse(name)?, name)))
}

/// The end of `192.0.2.1 - - `, with which most access logs start. These three columns are no timestamp, level or word.
#[inline]
pub(super) fn skip_client_columns(line: &[u8]) -> Option<usize> {
    const MAX_ADDRESS_BYTES: usize = 15;
    line.get(1..4)?.contains(&b'.').then_some(())?;
    let end = skip_while(line, 0, |byte| byte.is_ascii_digit() || byte == b'.');
    (end <= MAX_ADDRESS_BYTES && line[0].is_ascii_digit() && line[end..].starts_with(b" - - ["))
        .then_some(end + b" - - ".len())
}

/// A time of day counts only in the first columns, and a number since the epoch only in the first.
#[inline]
fn parse_timestamp_column(
    text: &[u8],
    column_index: usize,
    rules: SuffixRules,
) -> Option<(Timestamp, usize)> {
    Timestamp::parse_prefix(text, rules)
        .filter(|(timestamp, _)| timestamp.date != Date::Absent || column_index < 3)
        .or_else(|| {
            let text = Some(text).filter(|_| column_index == 0)?;
            Timestamp::parse_epoch(text)
                .or_else(|| Timestamp::parse_rare_epoch(text, rules.has_true_tai))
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

/// Whether `group` is neither padded nor the name of a usual thread.
fn is_plain_name(group: Column<'_>) -> bool {
    !is_standard_thread(group.text)
        && strip_thread_number(group.text) != TASK_THREAD_PREFIX.as_bytes()
        && group.whole.len() == group.text.len() + 2
}

/// Whether the two groups are an application and a thread.
fn is_application(application: Column<'_>, thread: Column<'_>, rules: HeaderRules) -> bool {
    // Only the console's layout pads the thread's name, or cuts it to that width.
    let has_thread_width = |column: Column<'_>| column.whole.len() == SERVICE_THREAD_WIDTH + 2;
    let is_lowercase = !application.text.iter().any(u8::is_ascii_uppercase);
    let is_plain_name = is_plain_name(application);
    let is_octet = |text: &[u8]| text.len() == 3 && text.iter().all(u8::is_ascii_digit);
    // A tenant or a client's address may have that width by chance.
    let is_console_thread = has_thread_width(thread)
        && (thread.text.len() < SERVICE_THREAD_WIDTH
            || is_plain_name && !thread.text.split(|&byte| byte == b'.').all(is_octet));
    let may_be_application = is_plain_name && (is_lowercase || !has_thread_width(application));
    let is_java_name = thread.text.iter().any(u8::is_ascii_uppercase)
        && thread.text.iter().any(u8::is_ascii_lowercase)
        && !thread.text.iter().any(|byte| b"=,".contains(byte));
    let is_thread = is_console_thread
        || rules.application_hash == Some(hash_application(application.text))
        || may_be_application && is_standard_thread(thread.text)
        || may_be_application
            && !is_numbered_name(application.text, usize::MAX)
            && thread.find_ids().is_none()
            && (is_numbered_name(thread.text, MAX_THREAD_DIGITS) || is_lowercase && is_java_name);
    is_thread && application.find_ids().is_none()
}

/// Ignores digits, since a skeleton does not compare them.
pub fn hash_application(name: &[u8]) -> u32 {
    let parts = name.split(u8::is_ascii_digit);
    parts.fold(0, |seed, part| {
        xxhash_rust::xxh3::xxh3_64_with_seed(part, seed)
    }) as u32
}

/// `name` without the digits that it ends with.
fn strip_thread_number(name: &[u8]) -> &[u8] {
    let digits = name.iter().rev().take_while(|byte| byte.is_ascii_digit());
    &name[..name.len() - digits.count()]
}

fn is_standard_thread(name: &[u8]) -> bool {
    name == MAIN_THREAD.as_bytes()
        || ends_with_any(strip_thread_number(name), &THREAD_POOL_SUFFIXES)
}

/// Whether `name` has the form of a thread in a pool, as `worker-7` has.
fn is_numbered_name(name: &[u8], max_digit_count: usize) -> bool {
    let pool = strip_thread_number(name);
    (1..=max_digit_count).contains(&(name.len() - pool.len()))
        && pool.ends_with(b"-")
        && pool[0].is_ascii_alphabetic()
}
