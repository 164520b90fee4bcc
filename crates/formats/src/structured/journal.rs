//! An entry of `journalctl --output=export`: one `NAME=value` line per field.

use crate::fields::record::Record;
use crate::scan::{find_any, parse_decimal};
use crate::{JournalQueue, LineFormat, Micros};

/// Whether `line` is the first of an entry.
#[inline]
pub fn is_entry_start(line: &[u8]) -> bool {
    line.starts_with(b"__CURSOR=")
}

pub fn add_entry<'a>(record: &mut Record<'a>, mut text: &'a [u8]) {
    record.format = LineFormat::Journal;
    while !record.is_full()
        && let Some((name, value, rest)) = split_field(text)
    {
        record.add_named(name, value, false);
        text = rest.get(1..).unwrap_or_default();
    }
    record.add_column(text);
}

/// The `MESSAGE` of the entry `text`.
pub fn find_message(mut text: &[u8]) -> Option<&[u8]> {
    loop {
        match split_field(text)? {
            (b"MESSAGE", value, _) => return Some(value),
            (_, _, rest) => text = rest.get(1..)?,
        }
    }
}

/// The queue of the entry in `record`, in either format. `None` if the entry names no transport.
#[inline(never)]
pub fn find_queue(record: &Record<'_>) -> Option<JournalQueue> {
    let find_value = |name: &[u8]| record.find_field(name).map(|field| field.value);
    let find_time = |name: &[u8]| Micros::try_from(parse_decimal(find_value(name)?)?).ok();
    let receipt_delay = find_time(b"_SOURCE_REALTIME_TIMESTAMP")
        .map(|time| find_time(b"__REALTIME_TIMESTAMP").unwrap_or(time) - time);
    Some(JournalQueue::new(
        find_value(b"_TRANSPORT")?,
        find_value(b"_STREAM_ID").unwrap_or_default(),
        receipt_delay,
    ))
}

/// The name and value of the first field, and the text from its last newline on. A value with control
/// characters follows its name's line, after its length as a little-endian `u64`.
fn split_field(text: &[u8]) -> Option<(&[u8], &[u8], &[u8])> {
    let (name, rest) = text.split_at(find_any(text, 0, [b'=', b'\n']));
    let (value, rest) = match rest.split_first()? {
        (b'=', rest) => rest.split_at(find_any(rest, 0, [b'\n'])),
        (_, rest) => {
            let (length, rest) = rest.split_first_chunk()?;
            rest.split_at_checked(usize::try_from(u64::from_le_bytes(*length)).ok()?)?
        }
    };
    matches!(rest, [] | [b'\n', ..]).then_some((name, value, rest))
}
