//! Finds the user of `192.0.2.1 - USER [10/Jan/2027:…] "GET`. The client chooses that text, and the server escapes only its
//! quotes, so it is no ID and no level. A custom layout may have other columns there.

use crate::id::classify::is_unique_column;
use crate::scan::skip_while;
use crate::text::header::HeaderRules;
use foldhash::HashSet;
use memchr::memmem;
use std::net::IpAddr;
use std::ops::Range;

/// The user of `line`, unless the line or the file's `rules` show that the text there is not just a user's name.
#[inline]
pub fn find_user_column(line: &[u8], rules: HeaderRules) -> Option<Range<usize>> {
    find_text_before_time(line)
        .filter(|user| !rules.has_columns_before_time && !has_several_columns(&line[user.clone()]))
}

/// All text between the dash after the address that starts `line` and the timestamp.
#[inline]
fn find_text_before_time(line: &[u8]) -> Option<Range<usize>> {
    let is_address_byte = |byte: u8| byte.is_ascii_hexdigit() || matches!(byte, b'.' | b':');
    let address_end = skip_while(line, 0, is_address_byte);
    let rest = line[address_end..].strip_prefix(b" - ")?;
    let address = str::from_utf8(&line[..address_end]).ok()?;
    address.parse::<IpAddr>().ok()?;
    let columns = rest[..memchr::memchr(b'"', rest)?].strip_suffix(b"] ")?;
    let (user, time) = columns.split_at(memmem::rfind(columns, b" [")?);
    let start = line.len() - rest.len();
    (time.get(4) == Some(&b'/')).then_some(start..start + user.len())
}

/// Whether `text` has a dash for an absent value, a group in brackets, or an ID beside another word.
fn has_several_columns(text: &[u8]) -> bool {
    text.starts_with(b"- ")
        || text.ends_with(b" -")
        || text.starts_with(b"[")
        || text.ends_with(b"]")
        || text.contains(&b' ') && text.split(|&byte| byte == b' ').any(is_unique_column)
}

/// The value of [`HeaderRules::has_columns_before_time`] for a file that starts with `lines`.
pub fn has_columns_before_time(lines: &[&[u8]]) -> bool {
    /// So many requests without a repeated value are unlikely to be those of API keys.
    const MIN_OPTIONAL_ID_COUNT: usize = 16;
    let (mut line_count, mut anonymous_count, mut custom_count) = (0, 0, 0);
    let (mut ids, mut has_repetition) = (HashSet::default(), false);
    for line in lines {
        let Some(range) = find_text_before_time(line) else {
            continue;
        };
        let (user, rest) = line[range.start..].split_at(range.len());
        line_count += 1;
        anonymous_count += usize::from(user == b"-");
        custom_count += usize::from(has_several_columns(user));
        let mut later_words = rest.split(|byte| b" \"=".contains(byte));
        if is_unique_column(user) && !later_words.any(is_unique_column) {
            has_repetition |= !ids.insert(user);
        }
    }
    // An API key repeats, and an anonymous request has none. A request's ID is on every line, and repeats only in a retry.
    custom_count > anonymous_count.max(line_count / 8)
        || anonymous_count == 0 && 8 * ids.len() > 7 * line_count
        || ids.len() >= MIN_OPTIONAL_ID_COUNT && !has_repetition
}
