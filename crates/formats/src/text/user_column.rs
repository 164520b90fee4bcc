//! Finds the user of `192.0.2.1 - USER [10/Jan/2027:…] "GET`. The client chooses that text, and the server escapes only its
//! quotes, so it is no ID and no level. A custom layout may have other columns there.

use crate::id::classify::is_unique_column;
use crate::scan::skip_while;
use crate::text::header::HeaderRules;
use foldhash::HashSet;
use memchr::memmem;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;

const SEPARATOR: &[u8] = b" - ";

pub struct ClientColumns {
    pub client: Range<usize>,
    /// All text between the dash after `client` and the timestamp.
    pub user: Range<usize>,
}

impl ClientColumns {
    /// The columns of `line`, unless the line or the file's `rules` show that `user` is not just a user's name.
    #[inline]
    pub fn find(line: &[u8], rules: HeaderRules) -> Option<ClientColumns> {
        let columns = ClientColumns::split(line)?;
        (!rules.has_columns_before_time && !has_several_columns(&line[columns.user.clone()]))
            .then_some(columns)
    }

    #[inline]
    fn split(line: &[u8]) -> Option<ClientColumns> {
        let (before, quoted) = line.split_at(memchr::memchr(b'"', line)?);
        let time_start = memchr::memrchr_iter(b'[', before).find(|&index| {
            before[..index].ends_with(b" ")
                && matches!(
                    before[index + 1..],
                    [b'0'..=b'9', _, b'/', ..] | [b'0'..=b'9', _, _, _, b'-', ..]
                )
        })?;
        let columns = &before[..time_start - 1];
        let mut candidates = memmem::find_iter(columns, SEPARATOR).map(|end| ClientColumns {
            client: memchr::memrchr(b' ', &columns[..end]).map_or(0, |space| space + 1)..end,
            user: end + SEPARATOR.len()..columns.len(),
        });
        let found = candidates.find(|ClientColumns { client, user }| {
            let client = &line[client.clone()];
            // The name of a logger has the form of a host's.
            is_address(client) || client.contains(&b'.') && !line[user.clone()].contains(&b' ')
        })?;
        let method_end = skip_while(quoted, 1, |byte| byte.is_ascii_uppercase());
        let has_method = method_end > 1 && quoted.get(method_end) == Some(&b' ');
        (has_method || found.client.start == 0 && before.ends_with(b"] ")).then_some(found)
    }
}

fn is_address(word: &[u8]) -> bool {
    matches!(word, b"unix:" | b"localhost")
        || str::from_utf8(word)
            .is_ok_and(|word| word.parse::<IpAddr>().is_ok() || word.parse::<SocketAddr>().is_ok())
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
        let Some(columns) = ClientColumns::split(line) else {
            continue;
        };
        let (user, rest) = line[columns.user.start..].split_at(columns.user.len());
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
