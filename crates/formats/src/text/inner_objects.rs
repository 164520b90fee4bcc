//! Adds the members of the JSON objects in a message that does not end with its first object.

use crate::fields::rank::Origin;
use crate::fields::record::Record;
use crate::parse::remove_repeated_names;
use crate::structured::json;
use crate::structured::json_scanner::Scanner;
use crate::text::client_text::ends_with_client_label;

/// The members supply no canonical field, except in Monolog's layout `message {context} {extra}`, where an empty object
/// is `[]`. A name that the record already has is left out, since it would count twice in an aggregate.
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
        let is_context = match (&message[..start], message[end..].trim_ascii_end()) {
            (before, b" []") => !ends_with_client_label(before),
            (before, rest) => before.ends_with(b"} ") && rest.is_empty(),
        };
        let origin = match is_context {
            true => Origin::Message.min(record.origin),
            false => Origin::Client,
        };
        record.with_origin(origin, |record| json::add_object(record, object, true));
    }
    remove_repeated_names(record, field_count);
}
