//! Tells the timestamps of one logger from those of another in the same file.

use crate::{Field, LineFormat, Role};
use serde::{Deserialize, Serialize};

/// A summary of where and how an event has its timestamp, apart from the fraction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeLayout([u8; 6]);

impl TimeLayout {
    /// Returns `None` unless the timestamp has a form that loggers trim: ISO 8601 with its `T`, or a number.
    /// `fields` are those of `text`.
    #[inline]
    pub fn from_fields(
        format: LineFormat,
        fields: &[Field<'_>],
        text: &[u8],
    ) -> Option<TimeLayout> {
        let index = fields.iter().position(|field| field.role == Role::Time)?;
        let Field { name, value, .. } = fields[index];
        let is_iso = value.get(10) == Some(&b'T');
        let is_number = || {
            value
                .first_chunk::<10>()
                .is_some_and(|start| start[2..].iter().all(u8::is_ascii_digit))
        };
        let neighbor = fields.get(usize::from(index == 0));
        // The headers of two loggers can be equal apart from the fraction, and a logger seldom trims all of it.
        let is_whole_second_header =
            name.is_empty() && is_iso && !matches!(value.get(19), Some(b'.' | b','));
        ((is_iso || is_number()) && !is_whole_second_header).then(|| {
            let offset = value.as_ptr().addr().wrapping_sub(text.as_ptr().addr());
            let previous_byte = text.get(offset.wrapping_sub(1));
            let is_quoted = previous_byte == Some(&b'"');
            let is_bracketed = previous_byte == Some(&b'[');
            let message = fields.iter().find(|field| field.role == Role::Message);
            let level = fields.iter().find(|field| field.role == Role::Level);
            let is_level_lowercase = level.is_some_and(|field| {
                !field.name.is_empty() && field.value.first().is_some_and(u8::is_ascii_lowercase)
            });
            TimeLayout([
                format as u8,
                index as u8,
                name.len() as u8,
                neighbor.map_or(0, |field| field.name.len() as u8),
                u8::from(is_iso) | u8::from(is_quoted) << 1 | u8::from(is_level_lowercase) << 2,
                u8::from(value.ends_with(b"Z"))
                    | u8::from(is_bracketed) << 1
                    | message.map_or(0, |field| field.name.len() as u8) << 2,
            ])
        })
    }
}
