//! Timestamps that a program writes inside its message, and not in a header.

use crate::Role;
use crate::fields::names::{Meaning, priority};
use crate::fields::record::Record;
use crate::scan::{find_any, skip_alphanumeric};
use memchr::memmem;

/// Adds the timestamp of `line`, whose fields have none, if it is one of auditd, Rails or Erlang, or a Python dict.
pub fn add_time<'a>(record: &mut Record<'a>, line: &'a [u8]) {
    if let Some(text) = find_audit_time(line)
        .or_else(|| find_rails_time(line))
        .or_else(|| find_erlang_time(line))
    {
        record.add(
            b"",
            text,
            true,
            Meaning::new(Role::Time, priority::ALTERNATIVE),
        );
    } else if line.starts_with(b"{'") {
        add_dict_time(record, line);
    }
}

/// Adds the top-level entries of `{'event': 'slow', 'timestamp': '2024-03-05T10:00:00Z'}` that are a time or a level.
fn add_dict_time<'a>(record: &mut Record<'a>, line: &'a [u8]) {
    const SEPARATOR: &[u8] = b"': ";
    let (mut depth, mut start) = (0, 0);
    for key_end in memmem::find_iter(line, SEPARATOR) {
        let before = &line[start..key_end];
        depth += before
            .iter()
            .map(|&byte| i32::from(byte == b'{') - i32::from(byte == b'}'))
            .sum::<i32>();
        start = key_end + SEPARATOR.len();
        let Some(quote) = memchr::memrchr(b'\'', before).filter(|_| depth == 1) else {
            continue;
        };
        let key = &before[quote + 1..];
        let meaning = record.names.look_up(key).meaning;
        if matches!(meaning.role, Role::Time | Role::Level) && !record.is_full() {
            let value = match line.get(start) {
                Some(b'\'') => &line[start + 1..find_any(line, start + 1, [b'\''])],
                _ => &line[start..skip_alphanumeric(line, start, *b".")],
            };
            record.add(key, value, true, meaning);
        }
    }
}

/// `=ERROR REPORT==== 5-Mar-2024::10:00:00.123456 ===`
fn find_erlang_time(line: &[u8]) -> Option<&[u8]> {
    const MARKER: &[u8] = b" REPORT==== ";
    let header = line.strip_prefix(b"=")?.strip_suffix(b" ===")?;
    Some(&header[memmem::find(header, MARKER)? + MARKER.len()..])
}

/// `type=SYSCALL msg=audit(1709632800.123:24287): …`, where the last number is a serial number.
fn find_audit_time(line: &[u8]) -> Option<&[u8]> {
    const MARKER: &[u8] = b" msg=audit(";
    if !line.starts_with(b"type=") && !line.starts_with(b"node=") {
        return None;
    }
    let rest = &line[memmem::find(line, MARKER)? + MARKER.len()..];
    let identifier = &rest[..memchr::memchr(b')', rest)?];
    Some(&identifier[..memchr::memrchr(b':', identifier)?])
}

/// `[tag] Started GET "/users" for 192.0.2.1 at 2024-03-05 10:00:00 +0100`
fn find_rails_time(line: &[u8]) -> Option<&[u8]> {
    const TIME_LENGTH: usize = "2024-03-05 10:00:00 +0100".len();
    let (before, time) = line.split_at(line.len().checked_sub(TIME_LENGTH)?);
    let start = memmem::find(before.strip_suffix(b" at ")?, b"Started ")?;
    (start == 0 || line[..start].ends_with(b"] ")).then_some(time)
}
