//! Which logged field names a name in a query stands for.
//!
//! Two names are spellings of each other if they differ only in ASCII letter case, a leading `@`, and the
//! separators `_`, `-` and `.` after their first character: `order_id`, `orderId` and `Order-ID`.
//! Logstash's `@version` is no spelling of `version`, since it numbers the record's format.

use std::collections::BTreeMap;

#[inline]
fn is_separator(byte: &u8) -> bool {
    matches!(byte, b'_' | b'-' | b'.')
}

/// What follows a spelling of `name` at the start of `logged`.
#[inline]
fn strip_name<'a>(logged: &'a [u8], name: &[u8]) -> Option<&'a [u8]> {
    let (logged_first, mut rest) = logged.strip_prefix(b"@").unwrap_or(logged).split_first()?;
    let (first, others) = name.strip_prefix(b"@").unwrap_or(name).split_first()?;
    if !first.eq_ignore_ascii_case(logged_first) {
        return None;
    }
    for expected in others.iter().filter(|byte| !is_separator(byte)) {
        let index = rest.iter().position(|byte| !is_separator(byte))?;
        if !rest[index].eq_ignore_ascii_case(expected) {
            return None;
        }
        rest = &rest[index + 1..];
    }
    Some(rest).filter(|_| logged != b"@version" || name.starts_with(b"@"))
}

/// 0 if `logged` is exactly `name`, and more for a more distant spelling. Of an event's spellings, the least stands for `name`.
pub fn get_spelling_distance(logged: &[u8], name: &str) -> u8 {
    u8::from(logged != name.as_bytes())
        + u8::from(logged.starts_with(b"@") != name.starts_with('@'))
}

/// A text that is equal for the spellings of `name` that agree in a leading `@`.
pub fn normalize_name(name: &str) -> Vec<u8> {
    let bytes = name.bytes().enumerate();
    let bytes = bytes.filter(|(index, byte)| *index == 0 || !is_separator(byte));
    bytes.map(|(_, byte)| byte.to_ascii_lowercase()).collect()
}

/// Whether `logged` is a spelling of `name`.
#[inline]
pub fn is_same_name(logged: &[u8], name: &str) -> bool {
    logged == name.as_bytes()
        || strip_name(logged, name.as_bytes()).is_some_and(|rest| rest.iter().all(is_separator))
}

/// Whether `logged` is a spelling of `name`, or the name of a member of the object `name`.
#[inline]
pub fn is_within_name(logged: &[u8], name: &str) -> bool {
    is_same_name(logged, name)
        || strip_name(logged, name.as_bytes()).is_some_and(|rest| rest.starts_with(b"."))
}

/// Whether `name` starts with a spelling of `logged`.
pub fn starts_with_name(name: &str, logged: &[u8]) -> bool {
    strip_name(name.as_bytes(), logged).is_some()
}

/// The value of the label `name`, in that spelling or else in any.
pub fn find_label<'a>(labels: &'a BTreeMap<String, String>, name: &str) -> Option<&'a String> {
    let find_spelling = || (labels.iter()).find(|(label, _)| is_same_name(label.as_bytes(), name));
    let label = labels.get_key_value(name).or_else(find_spelling);
    label.map(|(_, value)| value)
}
