//! Tells whether two events may be one record that a logger has written in two formats.

use crate::scan::is_word_byte;
use crate::tables::equals_any;
use crate::{Event, Level, LineFormat, Resolution, Role};
use jiff::fmt::friendly::SpanParser;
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
    words: Vec<Word>,
    /// That line's tokens with punctuation after any first word, such as URLs, other than pairs.
    operands: Vec<u32>,
    /// The name and the value of the field that states the service.
    service: Option<(u32, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Word {
    hash: u32,
    is_number: bool,
}

fn split_first_line(text: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    let first_line = text.split(|&byte| byte == b'\n').next().unwrap_or_default();
    (first_line.split(u8::is_ascii_whitespace))
        .map(|token| match token {
            [token @ .., b'.' | b',' | b'!'] | token => token,
        })
        .filter(|token| !token.is_empty())
}

fn is_word(token: &[u8]) -> bool {
    token.iter().all(|&byte| is_word_byte(byte))
}

/// The plain words and numbers in the first line of `text`, the last first.
fn list_words(text: &[u8]) -> impl Iterator<Item = Word> {
    let words = split_first_line(text).rev().filter(|token| is_word(token));
    words.take(MAX_WORD_COUNT).map(|word| Word {
        hash: xxh3_64(word) as u32,
        is_number: word.iter().all(u8::is_ascii_digit),
    })
}

/// A duration has the hash of its nanoseconds, which is how Go's JSON handlers write it.
fn hash_value(value: &[u8]) -> u64 {
    static PARSER: SpanParser = SpanParser::new();
    match value {
        [b'0'..=b'9', .., b's'] if let Ok(duration) = PARSER.parse_duration(value) => {
            xxh3_64(duration.as_nanos().to_string().as_bytes())
        }
        _ => xxh3_64(value),
    }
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
            let (name, value) = (xxh3_64(field.name) as u32, hash_value(field.value));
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
        let words = Vec::from_iter(list_words(event.message));
        let operands = (split_first_line(event.message)
            .skip_while(|token| !words.is_empty() && !is_word(token)))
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
            words,
        }
    }

    /// For an event without fields. It can be a copy only of an equal `text`.
    pub fn from_text(text: &[u8]) -> RecordSummary {
        RecordSummary {
            values: xxh3_64(text),
            ..RecordSummary::default()
        }
    }

    /// Whether the message has a plain word or number.
    pub fn has_words(&self) -> bool {
        !self.words.is_empty()
    }

    /// False if the two differ in something that no formatter changes.
    pub fn may_be_copy_of(&self, other: &RecordSummary) -> bool {
        if self.layout == other.layout {
            return self.values == other.values;
        }
        let has_same_message = match self.whole_message.zip(other.whole_message) {
            Some((own, other)) => own == other,
            None => self.may_have_message_of(other) && other.may_have_message_of(self),
        };
        let has_operands_of = |own: &RecordSummary, other: &RecordSummary| {
            (other.operands.iter()).all(|operand| own.operands.contains(operand))
        };
        let has_same_operands = match self.words.is_empty() || other.words.is_empty() {
            true => self.has_operand_in(other) && other.has_operand_in(self),
            false => has_operands_of(self, other) || has_operands_of(other, self),
        };
        has_same_message
            && has_same_operands
            && (self.service.zip(other.service))
                .is_none_or(|(own, other)| own.0 != other.0 || own == other)
            && self
                .level
                .zip(other.level)
                .is_none_or(|(own, other)| own == other)
            // A formatter may leave out fields, but two seldom select different ones.
            && (self.has_fields_of(other) || other.has_fields_of(self))
    }

    /// False if the message has only tokens with punctuation, and `other` has none of them and none of the fields.
    fn has_operand_in(&self, other: &RecordSummary) -> bool {
        !self.words.is_empty()
            || self.operands.is_empty()
            || other
                .operands
                .iter()
                .any(|operand| self.operands.contains(operand))
            || other
                .named_values
                .iter()
                .any(|entry| self.operands.contains(&entry.1) || self.named_values.contains(entry))
    }

    fn has_fields_of(&self, other: &RecordSummary) -> bool {
        (other.named_values.iter()).all(|entry| self.named_values.contains(entry))
    }

    /// False if `other` has as many words or more, and further columns before its message do not explain the difference.
    fn may_have_message_of(&self, other: &RecordSummary) -> bool {
        // The message of a structured record is in each structured copy, unless that has only some of its fields.
        if let Some(message) = other.whole_message
            && self.words.is_empty()
            && self.operands.is_empty()
        {
            return other.has_fields_of(self)
                || self
                    .named_values
                    .iter()
                    .any(|entry| entry.1 == message as u32);
        }
        let pairs = self.words.iter().zip(&other.words);
        let common_count = pairs.take_while(|(own, other)| own == other).count();
        let (own_rest, other_rest) = (&self.words[common_count..], &other.words[common_count..]);
        if own_rest.is_empty() || own_rest.len() > other_rest.len() {
            return true;
        }
        // Within a whole second, a further word is as likely to be that of another message.
        let is_precise = self.layout.1.max(other.layout.1) < Resolution::Second;
        let columns = other_rest
            .iter()
            .take_while(|word| word.is_number || is_precise);
        common_count > 0
            && self.whole_message.or(other.whole_message).is_none()
            && (1..=columns.count()).any(|count| other_rest[count..].starts_with(own_rest))
    }
}
