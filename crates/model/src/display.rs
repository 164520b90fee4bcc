//! The readable part of an event: its message and its other fields, without JSON syntax or an envelope.

use crate::record::Line;
use insitu_formats::{
    Event, EventReader, Format, FormatConfig, Level, LineFormat, ReadState, Role,
};
use insitu_query::Micros;
use insitu_query::time::get_current_time;
use std::ops::ControlFlow;
use std::sync::Arc;

/// The fields in which a logger names its own host, which the line's source shows.
const HOST_FIELDS: [&[u8]; 5] = [b"host", b"hostname", b"host.name", b"_HOSTNAME", b"node"];

/// Untrusted text, with invalid UTF-8 replaced.
#[derive(Default)]
pub struct EventText {
    /// The columns of a text line before its message, such as the thread and the logger.
    pub header: String,
    /// With its continuation lines.
    pub message: String,
    /// `name=value` for each field that has no column of its own.
    pub fields: String,
}

impl EventText {
    /// Moves a logger's context from the start of the message to the fields, where a narrow row cuts it first.
    fn move_context(&mut self) {
        if let Some((context, message)) = split_context(&self.message) {
            self.fields = format!("{} {context}", self.fields).trim_start().to_owned();
            self.message = message.to_owned();
        }
    }

    /// Moves the IDs at the start of the message to the header, with a logger's dotted name before them.
    pub fn move_leading_ids(&mut self, line: &Line) {
        let is_logger = |name: &str| name.contains('.') && !name.contains([':', '=', '[']);
        let after_logger = (self.message.split_once(' '))
            .filter(|(name, _)| is_logger(name))
            .map_or(self.message.as_str(), |(_, rest)| rest);
        let mut rest = EventText {
            message: after_logger.to_owned(),
            ..EventText::default()
        };
        rest.remove_ids(line);
        if (1..after_logger.len()).contains(&rest.message.len())
            && let Some(header) = self.message.strip_suffix(&rest.message)
        {
            self.header = format!("{} {header}", self.header).trim().to_owned();
            self.message = rest.message;
        }
    }

    /// Removes the trace and span IDs from the message, since a timeline shows them once.
    pub fn remove_ids(&mut self, line: &Line) {
        for id in [
            line.content.get_trace_id(),
            line.content.get_span_id(),
            line.content.get_parent_span_id(),
        ]
        .into_iter()
        .flatten()
        {
            // `contains` takes a fraction of the time that `split_once` needs to prepare its search.
            let parts = self
                .message
                .contains(id)
                .then(|| self.message.split_once(id));
            let Some((before, after)) = parts.flatten() else {
                continue;
            };
            if let Some((before, after)) =
                strip_label(before, after).or(strip_brackets(before, after))
            {
                self.message = [before, after.trim_start_matches(' ')]
                    .concat()
                    .trim_end()
                    .to_owned();
            }
        }
    }
}

/// The text around `TraceID: ID` or `trace_id=ID`, given the text around the ID.
fn strip_label<'a>(before: &'a str, after: &'a str) -> Option<(&'a str, &'a str)> {
    let labelled = before
        .strip_suffix(": ")
        .or(before.strip_suffix(['=', ':']))?;
    let start = labelled.trim_end_matches(|character: char| {
        character.is_alphanumeric() || "_.-".contains(character)
    });
    let is_whole_token = (start.is_empty() || start.ends_with(' '))
        && after.chars().next().is_none_or(char::is_whitespace);
    (is_whole_token && labelled.to_ascii_lowercase().ends_with("id")).then_some((start, after))
}

/// The text around a request context such as `[ID user project]`, given the text around the ID.
fn strip_brackets<'a>(before: &'a str, after: &'a str) -> Option<(&'a str, &'a str)> {
    let (context, after) = after.split_once(']')?;
    before
        .strip_suffix('[')
        .filter(|_| !context.contains(['\n', '[']))
        .map(|before| (before, after))
}

/// Parses events again on the client, since a result holds only their bytes.
#[derive(Default)]
pub struct EventParser {
    /// Created on first use.
    reader: Option<EventReader>,
}

impl EventParser {
    fn read_events(&mut self, text: &[u8], time: Micros, mut visit: impl FnMut(&Event<'_>)) {
        if self.reader.is_none() {
            let format = Format::new(&FormatConfig {
                timezone: Some("UTC".to_owned()),
                ..FormatConfig::default()
            });
            self.reader = format
                .ok()
                .map(|format| EventReader::new(Arc::new(format), time, ReadState::default()));
        }
        if let Some(reader) = &mut self.reader {
            reader.read(text, true, |event| {
                visit(event);
                ControlFlow::Continue(())
            });
        }
    }

    /// Whether the lines `rest` continue the event `text` when they directly follow it.
    pub fn is_continuation(&mut self, text: &[u8], rest: &[u8]) -> bool {
        let (time, mut event_count) = (get_current_time(), 0);
        if let Some(reader) = &mut self.reader {
            reader.set_state(ReadState::default(), time);
        }
        self.read_events(&[text, b"\n", rest].concat(), time, |_| event_count += 1);
        event_count == 1
    }

    /// The name and the unescaped value of each field of `text` that a [`Line`] does not have by itself.
    pub fn list_fields(&mut self, text: &[u8]) -> Vec<(String, String)> {
        let mut fields = Vec::new();
        self.read_events(text, get_current_time(), |event| {
            for field in event.fields().filter(|field| !field.name.is_empty()) {
                if !matches!(
                    field.role,
                    Role::Time | Role::Level | Role::Message | Role::Service | Role::TraceId
                ) {
                    let [name, value] = [field.name, field.value].map(String::from_utf8_lossy);
                    fields.push((name.into_owned(), value.into_owned()));
                }
            }
        });
        fields
    }

    pub fn has_server_error_status(&mut self, line: &Line) -> bool {
        let mut has_status = false;
        self.read_events(line.content.get_text(), line.key.time, |event| {
            has_status |= crate::timeline::has_server_error_status(event);
        });
        has_status
    }

    /// The whole text becomes the message unless it parses as exactly one event that is no row of a table.
    pub fn parse_line(&mut self, line: &Line) -> EventText {
        let mut text = None;
        let mut event_count = 0;
        self.read_events(line.content.get_text(), line.key.time, |event| {
            event_count += 1;
            text = Some(describe_event(event, line)).filter(|text| !may_be_table_row(event, text));
        });
        let text = text.filter(|text| {
            event_count == 1 && !(text.message.is_empty() && text.fields.is_empty())
        });
        text.unwrap_or_else(|| EventText {
            message: format_message(line.content.get_text()),
            ..EventText::default()
        })
    }
}

/// Whether the header of `text` has a word in a cell before the level's. Only the first line of a CSV or TSV file tells
/// whether that cell is the message.
fn may_be_table_row(event: &Event<'_>, text: &EventText) -> bool {
    let is_header_word = |cell: &[u8]| {
        str::from_utf8(cell)
            .is_ok_and(|cell| cell.contains(char::is_alphabetic) && text.header.contains(cell))
    };
    event.format == LineFormat::Text
        && !text.header.is_empty()
        && b",;|\t".iter().any(|separator| {
            let cells = event.raw.split(|byte| byte == separator);
            let level_index = cells.clone().position(|cell| {
                cell.first().is_some_and(u8::is_ascii_alphabetic)
                    && Level::parse(cell).is_some_and(|level| Some(level) == event.level)
            });
            cells.take(level_index.unwrap_or(0)).any(is_header_word)
        })
}

fn format_message(message: &[u8]) -> String {
    String::from_utf8_lossy(message.trim_ascii_end()).into_owned()
}

/// Whether `field` only repeats a pair of the message with its Unicode spaces.
fn is_respelled_pair(event: &Event<'_>, field: &insitu_formats::Field<'_>) -> bool {
    !field.value.is_ascii()
        && event.fields().any(|pair| {
            pair.is_derived && pair.name == field.name && pair.value != field.value && {
                let [own, other] = [field.value, pair.value].map(String::from_utf8_lossy);
                own.split_whitespace().eq(other.split_whitespace())
            }
        })
}

fn describe_event(event: &Event<'_>, line: &Line) -> EventText {
    let (mut header, mut fields) = (String::new(), String::new());
    for field in event.fields().filter(|field| match field.role {
        Role::Other | Role::RequestId => !field.is_derived && !is_respelled_pair(event, field),
        // The source may take the service from another field.
        Role::Service => {
            field.name == b"service" && field.value != line.content.get_service().as_bytes()
        }
        _ => false,
    }) {
        let value = field.value.trim_ascii();
        if field.name.is_empty() {
            header.extend([" ", &String::from_utf8_lossy(value)]);
            continue;
        }
        let is_from_envelope = event.envelope.is_some()
            && matches!(
                (field.name, value),
                (b"stream", b"stdout" | b"stderr") | (b"time", _)
            );
        let is_own_host = HOST_FIELDS.contains(&field.name) && value == line.key.node.as_bytes();
        // Each entry of the journal has some twenty of these.
        let is_from_journald = event.format == LineFormat::Journal
            && matches!(
                field.name,
                [b'_', ..]
                    | b"PRIORITY"
                    | b"SYSLOG_FACILITY"
                    | b"SYSLOG_IDENTIFIER"
                    | b"SYSLOG_PID"
                    | b"SYSLOG_TIMESTAMP"
                    | b"SYSLOG_RAW"
                    | b"MESSAGE"
            )
            && !matches!(field.name, b"_SYSTEMD_UNIT" | b"_PID");
        if is_from_envelope || is_own_host || is_from_journald {
            continue;
        }
        let quote = if value.is_empty() || value.contains(&b' ') {
            "\""
        } else {
            ""
        };
        let separator = if fields.is_empty() { "" } else { " " };
        fields.extend([
            separator,
            &String::from_utf8_lossy(field.name),
            "=",
            quote,
            &String::from_utf8_lossy(value),
            quote,
        ]);
    }
    let is_level =
        |column: &str| Level::parse(column.trim_matches(['[', ']', ':']).as_bytes()).is_some();
    let columns = header
        .split_whitespace()
        .filter(|column| column.contains(char::is_alphanumeric) && !is_level(column));
    let mut text = EventText {
        header: columns.collect::<Vec<_>>().join(" "),
        message: format_message(event.message),
        fields,
    };
    text.move_context();
    text
}

/// Splits `com.example.Logger {user=7, tenant=3} - text` into the logger with its context, and the text. The context
/// is one or more groups in brackets, or spans such as `request{id=7}:`, of which the last has a `key=value`.
pub(crate) fn split_context(message: &str) -> Option<(&str, &str)> {
    memchr::memchr2(b'[', b'{', message.as_bytes())?;
    let is_in_name = |character: char| character.is_alphanumeric() || "._$#:".contains(character);
    let after_name = message.trim_start_matches(is_in_name);
    let has_logger = message[..message.len() - after_name.len()].contains('.');
    let mut rest = if has_logger { after_name } else { message };
    let mut text = None;
    while let Some((group, after)) =
        split_group(rest.trim_start_matches(' ')).or_else(|| split_span(rest))
    {
        rest = after;
        text = group.contains('=').then_some(after).or(text);
    }
    let context = &message[..message.len() - text?.len()];
    let text = text?.strip_prefix([' ', ':'])?.trim_start_matches(' ');
    let text = ["- ", ": "]
        .iter()
        .find_map(|separator| text.strip_prefix(separator))
        .unwrap_or(text);
    Some((context, text)).filter(|_| !text.is_empty() && !text.starts_with('\n'))
}

/// Like [`split_group`] for the fields of the span that `text` starts with, after the names of any spans.
fn split_span(text: &str) -> Option<(&str, &str)> {
    let is_in_name = |character: char| character.is_alphanumeric() || "_:.-".contains(character);
    let group = text.trim_start_matches(|character| is_in_name(character) || character == ' ');
    let has_space = text[..text.len() - group.len()].contains(' ');
    let (group, after) = split_group(group).filter(|(group, _)| group.starts_with('{'))?;
    let rest = after.strip_prefix(':')?;
    // Several words may be a sentence, unless another span or the path of a module follows.
    let is_before_module = |rest: &str| {
        rest.split(' ')
            .next()
            .is_some_and(|word| word.contains("::"))
    };
    (!has_space || rest.strip_prefix(' ').is_none_or(is_before_module)).then_some((group, after))
}

/// The group in brackets or braces at the start of `text`, and what follows it on the line.
fn split_group(text: &str) -> Option<(&str, &str)> {
    let mut depth = 0;
    let line = text.bytes().take_while(|byte| *byte != b'\n');
    let end = text
        .starts_with(['[', '{'])
        .then_some(line)?
        .position(|byte| {
            depth += i32::from(b"[{".contains(&byte)) - i32::from(b"]}".contains(&byte));
            depth == 0
        })?;
    Some(text.split_at(end + 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_context_with_pairs_is_split_from_the_message() {
        let get_message = |text| split_context(text).map(|(_, message)| message);
        assert_eq!(get_message("a.B {x=1, y={z=2}} - done"), Some("done"));
        assert_eq!(
            get_message("[main] [tenant=7] [auth] denied"),
            Some("[auth] denied")
        );
        assert_eq!(
            get_message("request{uri=/pay}:retry:charge{card=7}: shop::client: declined"),
            Some("shop::client: declined")
        );
        for text in [
            "HTTP request{uri=/pay}:db-query{id=7}: done",
            "db-query{id=7}: done",
        ] {
            assert_eq!(get_message(text), Some("done"), "{text}");
        }
        for text in [
            "Cannot save Order{id=7}: timeout",
            "Invalid Order{id=7}: empty",
            "[auth] denied",
            "{x=1}",
            "Loaded {x=1} twice",
            "{x=1\n} a",
            "[a=1]b",
        ] {
            assert_eq!(get_message(text), None, "{text}");
        }
    }

    #[test]
    fn only_labels_and_brackets_around_an_id_are_stripped() {
        assert_eq!(strip_label("a TraceID: ", " b"), Some(("a ", " b")));
        assert_eq!(
            strip_label("", "\nb")
                .or(strip_label("GET /a?id=", " b"))
                .or(strip_label("order=", "")),
            None
        );
        assert_eq!(
            strip_brackets("nova [", " user -] b"),
            Some(("nova ", " b"))
        );
        assert_eq!(strip_brackets("nova [", "\nb]"), None);
    }
}
