//! Adds the members of the JSON objects in a message that does not end with its first object.

use crate::fields::rank::Origin;
use crate::fields::record::Record;
use crate::parse::remove_repeated_names;
use crate::scan::find_any;
use crate::structured::json;
use crate::structured::json_scanner::Scanner;
use crate::text::client_text::ends_with_client_label;
use crate::text::find_trailing_object;
use crate::{Event, Field};
use std::cell::LazyCell;

/// The members supply no canonical field. A name that the record already has is left out, since it would count twice in an
/// aggregate.
pub fn add_members<'a>(record: &mut Record<'a>, message: &'a [u8]) {
    let (field_count, mut end) = (record.fields.len(), 0);
    while !record.is_full() {
        let Some(start) = memchr::memmem::find(&message[end..], b"{\"").map(|offset| end + offset)
        else {
            break;
        };
        let Some(object) = Scanner::new(&message[start..]).skip_value() else {
            break;
        };
        end = start + object.len();
        record.with_origin(Origin::Client, |record| {
            json::add_object(record, object, true)
        });
    }
    remove_repeated_names(record, field_count);
}

impl<'a> Event<'a> {
    /// The first line of the message, unless it ends in a JSON object that may be the logger's own.
    fn find_payload_line(&self) -> &'a [u8] {
        let line = &self.message[..find_any(self.message, 0, [b'\n'])];
        let is_payload = find_trailing_object(line).is_none_or(|start| {
            let label = line[..start].trim_ascii_end();
            // A database's `query:` is followed by the logger's own measurements.
            matches!(label, [.., b':' | b'='])
                && ends_with_client_label(label)
                && !label
                    .last_chunk::<6>()
                    .is_some_and(|end| end.eq_ignore_ascii_case(b"query:"))
        });
        if is_payload { line } else { b"" }
    }

    /// The fields other than the members of a JSON object inside the message, or after a label such as `body:`.
    pub fn list_own_fields(&self) -> impl Iterator<Item = Field<'a>> {
        let line = LazyCell::new(|| self.find_payload_line());
        self.fields().filter(move |field| {
            !field.is_mention || {
                let offset = (field.value.as_ptr().addr()).wrapping_sub(line.as_ptr().addr());
                let before = line.get(..offset).unwrap_or_default();
                let before = before.strip_suffix(b"\"").unwrap_or(before);
                !before.trim_ascii_end().ends_with(b"\":")
            }
        })
    }
}
