//! Timestamps that a program writes inside its message, and not in a header.

use crate::Role;
use crate::fields::names::{Meaning, priority};
use crate::fields::record::Record;
use memchr::memmem;

/// Adds the timestamp of `line`, whose fields have none, if it is one of auditd or Rails.
pub fn add_time<'a>(record: &mut Record<'a>, line: &'a [u8]) {
    if let Some(text) = find_audit_time(line).or_else(|| find_rails_time(line)) {
        record.add(b"", text, true, Meaning::new(Role::Time, priority::ALTERNATIVE));
    }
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
