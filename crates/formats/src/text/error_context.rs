//! The labelled columns with which a web server's error log names the request, under the names of its access log.

use crate::fields::rank::Origin;
use crate::fields::record::Record;
use crate::scan::{find_any, skip_while};
use crate::tables::layouts::{CONTEXT_LABELS, ERROR_COLUMN_LABELS};
use crate::tables::starts_with_any;
use crate::text::layout::{add_request, split_request};
use memchr::memmem;

/// Adds the columns of `message`, which is an event after its level. nginx writes them after any stack trace that it quotes.
#[inline]
pub fn add_fields<'a>(record: &mut Record<'a>, message: &'a [u8]) {
    let digit_count = skip_while(message, 0, |byte| byte.is_ascii_digit());
    // nginx starts with `process#thread:`.
    if digit_count > 0 && message.get(digit_count) == Some(&b'#') {
        // As mentions, the values hide no label of the node, such as `host`.
        record.with_origin(Origin::Client, |record| {
            add_labelled_values(record, message)
        });
    } else if starts_with_any(message, &ERROR_COLUMN_LABELS) {
        add_client_column(record, &message[..find_any(message, 0, [b'\n'])]);
    }
}

#[inline(never)]
fn add_labelled_values<'a>(record: &mut Record<'a>, message: &'a [u8]) {
    let Some(start) = memmem::find(message, CONTEXT_LABELS[0].0.as_bytes()) else {
        return;
    };
    let mut rest = message[start..find_any(message, start, [b'\n'])].trim_ascii_end();
    for (label, name) in CONTEXT_LABELS {
        let Some(text) = rest.strip_prefix(label.as_bytes()) else {
            continue;
        };
        let value;
        (value, rest) = match text {
            // Quotes inside a value are not escaped.
            [b'"', quoted @ ..] => match memmem::find(quoted, b"\", ") {
                Some(end) => (&quoted[..end], &quoted[end + 1..]),
                None => (quoted.strip_suffix(b"\"").unwrap_or(quoted), &b""[..]),
            },
            _ => text.split_at(find_any(text, 0, [b','])),
        };
        match split_request(value) {
            Some(_) if record.find_field(b"request_path").is_some() => {}
            Some(request) => add_request(record, request),
            None => record.add_column_value(name, value),
        }
    }
}

/// Adds the address of `[client 192.0.2.1:5120]`. Before Apache 2.4, the column is the first and has no port.
#[inline(never)]
fn add_client_column<'a>(record: &mut Record<'a>, message: &'a [u8]) {
    let label = ERROR_COLUMN_LABELS[1].as_bytes();
    let Some(index) = memmem::find(message, label) else {
        return;
    };
    let start = index + label.len();
    let value = &message[start..find_any(message, start, [b']'])];
    let has_port = index > 0 || value.contains(&b'.');
    let end = memchr::memrchr(b':', value).filter(|_| has_port);
    record.add_column_value("client", &value[..end.unwrap_or(value.len())]);
}
