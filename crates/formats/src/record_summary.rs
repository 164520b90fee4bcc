//! Tells whether two events may be one record that a logger has written to two files.

use crate::{Event, LineFormat, Reading, Role};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const MAX_VALUE_COUNT: usize = 48;

/// The values of an event that no formatter changes. Words are not among them, since a text line does not show where
/// its columns end and its message starts.
#[derive(Clone, Debug, Default)]
pub struct RecordSummary {
    /// The hashes of each name and of its first value.
    values: Vec<(u64, u64)>,
    /// A container runtime has written the event, so another file is that of another container.
    is_from_container: bool,
}

impl RecordSummary {
    pub fn from_event(event: &Event<'_>) -> RecordSummary {
        let mut summary = RecordSummary {
            values: Vec::new(),
            is_from_container: event.envelope.is_some(),
        };
        let (mut level, mut service) = (event.level, event.service);
        for alternative in event.alternatives {
            match alternative.reading {
                Reading::Level(_) => level = None,
                Reading::Service(_) => service = None,
                _ => {}
            }
        }
        // A transport names the program and its process in its own way.
        let is_transported = matches!(event.format, LineFormat::Syslog | LineFormat::Journal);
        let scope: &[u8] = if is_transported { b"transport" } else { b"" };
        if let Some(level) = level {
            summary.add_value(Role::Level, b"", &[level as u8]);
        }
        if let Some(service) = service {
            summary.add_value(Role::Service, scope, &service.to_ascii_lowercase());
        }
        if let Some(span_id) = event.span_id {
            let zero_count = span_id.iter().take_while(|&&byte| byte == b'0').count();
            summary.add_value(Role::SpanId, b"", &span_id[zero_count..]);
        }
        for field in event.fields().filter(|field| !field.name.is_empty()) {
            match field.role {
                // Only one of two handlers may append a stack trace.
                Role::Message => {
                    let first_line = field.value.split(|&byte| byte == b'\n').next();
                    let text = first_line.unwrap_or_default().trim_ascii();
                    summary.add_value(Role::Message, field.name, text);
                }
                Role::Other if is_transported && field.name == b"pid" => {}
                Role::Other if let Some(integer) = parse_integer(field.value) => {
                    summary.add_value(Role::Other, field.name, &integer.to_le_bytes());
                }
                _ => {}
            }
        }
        summary
    }

    /// For an event that has a `message` and no other field.
    pub fn from_message(message: &[u8]) -> RecordSummary {
        let mut summary = RecordSummary::default();
        summary.add_value(Role::Message, b"", message);
        summary
    }

    fn add_value(&mut self, role: Role, name: &[u8], value: &[u8]) {
        let name = xxh3_64_with_seed(name, role as u64);
        if (self.values.len() < MAX_VALUE_COUNT || role == Role::Message)
            && self.values.iter().all(|known| known.0 != name)
        {
            self.values.push((name, xxh3_64(value)));
        }
    }

    /// For two events of different files: false if they are of two containers, or one name has different values in both.
    pub fn may_be_copy_of(&self, other: &RecordSummary) -> bool {
        let is_contradicted = |own: &(u64, u64)| {
            (other.values.iter()).any(|other| own.0 == other.0 && own.1 != other.1)
        };
        !(self.is_from_container && other.is_from_container
            || self.values.iter().any(is_contradicted))
    }
}

fn parse_integer(text: &[u8]) -> Option<i128> {
    str::from_utf8(text).ok()?.parse().ok()
}
