//! Tells whether two events may be one record that a logger has written in two formats.

use crate::scan::is_word_byte;
use crate::tables::equals_any;
use crate::{Event, Level, LineFormat, Resolution, Role};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

const MAX_FIELD_COUNT: usize = 32;
const MAX_WORD_COUNT: usize = 16;
/// The fields that syslog and container runtimes add.
const TRANSPORT_NAMES: [&str; 3] = ["host", "msgid", "stream"];

/// Hashes of an event's content other than its timestamp.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RecordSummary {
    /// The names and the punctuation, which are equal for one formatter and one kind of message.
    layout: (u64, Resolution),
    values: u64,
    level: Option<Level>,
    /// The first value of each name.
    named_values: Vec<(u32, u32)>,
    /// Set if the message is a field, so that it has no columns of a header.
    whole_message: Option<u64>,
    /// The plain words and numbers in the first line of the message, the last first.
    words: Vec<u32>,
    /// That line's tokens with punctuation after its first word, such as URLs, other than pairs.
    operands: Vec<u32>,
    /// The name and the value of the field that states the service.
    service: Option<(u32, u64)>,
}

impl RecordSummary {
    pub fn from_event(event: &Event<'_>) -> RecordSummary {
        let (mut layout, mut values) = (Xxh3::new(), Xxh3::new());
        let (mut named_values, mut whole_message) = (Vec::<(u32, u32)>::new(), None);
        let mut service = None;
        for field in event.fields().filter(|field| field.role != Role::Time) {
            layout.update(field.name);
            for run in
                (field.value).chunk_by(|&left, &right| is_word_byte(left) == is_word_byte(right))
            {
                layout.update(if is_word_byte(run[0]) { b"a" } else { run });
            }
            let (name, value) = (xxh3_64(field.name) as u32, xxh3_64(field.value));
            values.update(&value.to_le_bytes());
            match field.role {
                _ if event.format == LineFormat::Syslog && field.name == b"pid" => {}
                _ if field.name.is_empty() || equals_any(field.name, &TRANSPORT_NAMES) => {}
                Role::Message => whole_message = Some(value),
                Role::Service => service = Some((name, value)),
                Role::Level | Role::TraceId | Role::RequestId => {}
                _ if named_values.len() == MAX_FIELD_COUNT
                    || named_values.iter().any(|other| other.0 == name) => {}
                _ => named_values.push((name, value as u32)),
            }
        }
        let first_line = event.message.split(|&byte| byte == b'\n').next();
        let tokens = (first_line
            .unwrap_or_default()
            .rsplit(u8::is_ascii_whitespace))
        .map(|word| match word {
            [word @ .., b'.' | b',' | b'!'] | word => word,
        })
        .filter(|token| !token.is_empty());
        let is_word = |token: &&[u8]| token.iter().all(|&byte| is_word_byte(byte));
        let operands = (tokens.clone().rev().skip_while(|token| !is_word(token)))
            .filter(|token| !is_word(token) && !token.contains(&b'='));
        RecordSummary {
            layout: (layout.digest(), event.resolution),
            values: values.digest(),
            level: event.level,
            named_values,
            whole_message,
            operands: Vec::from_iter(
                operands
                    .take(MAX_WORD_COUNT)
                    .map(|token| xxh3_64(token) as u32),
            ),
            service,
            words: tokens
                .filter(is_word)
                .take(MAX_WORD_COUNT)
                .map(|word| xxh3_64(word) as u32)
                .collect(),
        }
    }

    /// For an event without fields. It can be a copy only of an equal `text`.
    pub fn from_text(text: &[u8]) -> RecordSummary {
        RecordSummary {
            values: xxh3_64(text),
            ..RecordSummary::default()
        }
    }

    /// False if the two differ in something that no formatter changes.
    pub fn may_be_copy_of(&self, other: &RecordSummary) -> bool {
        if self.layout == other.layout {
            return self.values == other.values;
        }
        // A formatter may leave out fields, but two seldom select different ones.
        let has_fields_of = |own: &RecordSummary, other: &RecordSummary| {
            (other.named_values.iter()).all(|entry| own.named_values.contains(entry))
        };
        let has_same_message = match self.whole_message.zip(other.whole_message) {
            Some((own, other)) => own == other,
            // Columns such as a logger's name may precede the message.
            None => self
                .words
                .iter()
                .zip(&other.words)
                .all(|(own, other)| own == other),
        };
        let has_operands_of = |own: &RecordSummary, other: &RecordSummary| {
            (other.operands.iter()).all(|operand| own.operands.contains(operand))
        };
        has_same_message
            && (has_operands_of(self, other) || has_operands_of(other, self))
            && (self.service.zip(other.service))
                .is_none_or(|(own, other)| own.0 != other.0 || own == other)
            && self
                .level
                .zip(other.level)
                .is_none_or(|(own, other)| own == other)
            && (has_fields_of(self, other) || has_fields_of(other, self))
    }
}
