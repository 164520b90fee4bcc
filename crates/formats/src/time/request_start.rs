//! Recognizes the timestamp of an access line that is its request's start.

use crate::Field;
use memchr::memmem::find_iter;

/// Whether `time_field` of the access line `raw` is the request's arrival. The layouts with a column `duration_ms`,
/// Envoy's and HAProxy's, have that time in brackets. A syslog header before it has the time of the request's end.
/// A logged pair of that name shows no layout.
pub fn is_request_start<'a>(
    raw: &[u8],
    fields: impl Iterator<Item = Field<'a>>,
    time_field: Field<'_>,
) -> bool {
    const NAME: &[u8] = b"duration_ms";
    let is_key_start =
        |&start: &usize| !raw[..start].last().is_some_and(|it| b"_.-/?&".contains(it));
    is_in_brackets(raw, time_field.value)
        && fields.filter(|field| field.name == NAME).count()
            > find_iter(raw, NAME).filter(is_key_start).count()
}

pub fn is_in_brackets(line: &[u8], value: &[u8]) -> bool {
    find_iter(line, value).any(|start| line[..start].ends_with(b"["))
}
