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
