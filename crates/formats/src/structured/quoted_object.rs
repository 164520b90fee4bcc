//! An object with single quotes, as a language prints its own dictionaries.

use crate::Role;
use crate::fields::record::Record;
use crate::scan::{find_any, skip_alphanumeric};
use memchr::memmem;

/// Adds the top-level entries of `{'event': 'slow', 'timestamp': '2024-03-05T10:00:00Z'}` that are a time or a level.
pub fn add_time_and_level<'a>(record: &mut Record<'a>, line: &'a [u8]) {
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

/// Adds the top-level time and level of `{ level: 'error', message: 'a' }`, as Node's `util.inspect` prints it on one line
/// or on several. An object without both a level and a message is data.
#[cold]
pub fn add_inspected_record<'a>(record: &mut Record<'a>, text: &'a [u8]) {
    let (members, separator, indent): (_, _, &[u8]) = match text {
        [b'{', b'\n', members @ ..] => (members, b'\n', b"  "),
        [b'{', members @ .., b' ', b'}'] if !members.contains(&b'{') => (members, b',', b" "),
        _ => return,
    };
    let members = members
        .split(|&byte| byte == separator)
        .filter_map(|member| {
            let member = member.strip_prefix(indent)?;
            let (key, rest) = member.split_at(skip_alphanumeric(member, 0, []));
            Some((key, rest.strip_prefix(b": ")?))
        });
    let has_member = |name: &[u8]| members.clone().any(|(key, _)| key == name);
    if !has_member(b"level") || !has_member(b"message") {
        return;
    }
    for (key, value) in members {
        if let (b"level" | b"timestamp", [b'\'', value @ ..]) = (key, value) {
            record.add_named(key, &value[..find_any(value, 0, [b'\''])], true);
        }
    }
}
