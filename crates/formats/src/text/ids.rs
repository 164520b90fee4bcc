//! Finds IDs in text, by their label or by their form. All are derived fields.

use crate::fields::meaning::{Encoding, Meaning, WIDE_ID_BYTES, may_end_id_name};
use crate::fields::rank::{Origin, Rank, priority};
use crate::fields::record::Record;
use crate::id::carrier::TRACEPARENT_BYTES;
use crate::id::classify::is_hex_groups;
use crate::id::is_uuid;
use crate::id::key::decode_base64;
use crate::scan::{is_word_byte, skip_alphanumeric, skip_while};
use crate::tables::ids::{ROOT_MEMBER, UUID_PREFIX};
use crate::text::client_text::{self, ClientText};
use crate::text::free_text::FreeText;
use crate::{LineFormat, Role};

use crate::text::pairs::{find_key_start, find_separator};

const MAX_LABELLED_ID_BYTES: usize = 128;
/// The length of `defaced`, the longest word that is also a hex number.
const MAX_HEX_WORD_BYTES: usize = 7;
/// The most IDs without a label that are checked in one text.
const MAX_UNLABELLED_IDS: usize = 8;

/// Adds the labelled IDs of the message, such as `TraceID: 4bf9…`, unless a field has the event's own trace ID.
#[inline]
pub fn add_message_ids(record: &mut Record<'_>) {
    if (!record.has(Role::TraceId)
        || record.has_id_in_message
            && record.get_rank(Role::TraceId) <= Rank::new(Origin::Record, priority::NESTED))
        && let Some(message) = record.canonical.message
    {
        record.with_origin(Origin::Message, |record| add_ids(record, message));
    }
}

fn add_ids<'a>(record: &mut Record<'a>, text: &'a [u8]) {
    let (mut client_text, mut index) = (ClientText::new(FreeText::ALL), 0);
    while let Some(separator) = find_separator(text, index).filter(|_| !record.is_full()) {
        index = match client_text.find_range(text, separator) {
            Some(range) => range.end + 1,
            None => find_label_end(text, separator)
                .and_then(|key_end| add_id_after_label(record, text, key_end, separator))
                .unwrap_or(separator + 1),
        };
    }
    add_unlabelled_id(record, text, FreeText::ALL);
}

/// The end of the label before the `:` or `=` at `separator`, if it may name an ID.
#[inline(always)]
pub(super) fn find_label_end(text: &[u8], separator: usize) -> Option<usize> {
    let key_end = separator - usize::from(matches!(text[..separator].last()?, b'"' | b'\'' | b' '));
    (may_end_id_name(*text[..key_end].last_chunk()?) && matches!(text[separator], b':' | b'='))
        .then_some(key_end)
}

/// Whether `text` has the label of a trace or request ID.
pub(super) fn has_id_label(record: &mut Record<'_>, text: &[u8]) -> bool {
    memchr::memchr2_iter(b'=', b':', text)
        .filter_map(|separator| find_label_end(text, separator))
        .any(|end| {
            let key = record.names.look_up(&text[find_key_start(text, end)..end]);
            matches!(key.meaning.role, Role::TraceId | Role::RequestId)
        })
}

/// Adds the ID after `separator` if the label that ends at `key_end` names one, and returns where it ends.
pub(super) fn add_id_after_label<'a>(
    record: &mut Record<'a>,
    text: &'a [u8],
    key_end: usize,
    separator: usize,
) -> Option<usize> {
    let mut key_start = find_key_start(text, key_end);
    let is_second_word =
        |word: &[u8]| word.eq_ignore_ascii_case(b"id") || word.eq_ignore_ascii_case(b"ids");
    if is_second_word(&text[key_start..key_end]) && text[..key_start].ends_with(b" ") {
        key_start = find_key_start(text, key_start - 1);
    }
    let key = &text[key_start..key_end];
    let mut meaning = record.names.look_up(key).meaning;
    // The errors of SDKs quote their server's request ID in this form, and a logger appends its own as a pair.
    if meaning.role == Role::RequestId
        && record.origin == Origin::Message
        && meaning.priority != priority::CONFIGURED
    {
        meaning.priority = meaning.priority.min(priority::FALLBACK);
    }
    let is_outranked = match meaning.role {
        // The file's profile may prefer it.
        Role::TraceId | Role::RequestId
            if record.has_id_in_message
                || record.get_field(meaning.role).is_some_and(|field| {
                    field.is_mention
                        || field.name.is_empty()
                            && record.get_rank(meaning.role).get_priority() == priority::LAST_RESORT
                }) =>
        {
            false
        }
        Role::TraceId => {
            meaning.encoding != Encoding::IdList
                && Rank::new(record.origin, meaning.priority) < record.get_rank(Role::TraceId)
        }
        Role::RequestId | Role::SpanId | Role::ParentSpanId => {
            Rank::new(record.origin, meaning.priority) <= record.get_rank(meaning.role)
        }
        _ => true,
    };
    if is_outranked || record.origin == Origin::Client || client_text::is_url_part(text, key_start)
    {
        return None;
    }
    let start = skip_while(text, separator + 1, |byte| {
        matches!(byte, b' ' | b'"' | b'\'' | b'[' | b'>')
    });
    let mut end = start
        + find_id(&text[start..])
            .filter(|id| meaning.encoding != Encoding::WideId || id.len() >= WIDE_ID_BYTES)?
            .len();
    if meaning.role == Role::RequestId && end - start < WIDE_ID_BYTES {
        end = skip_counter(text, end);
    }
    record.add(key, &text[start..end], true, meaning);
    // Further traces of a list have the length of the first.
    while meaning.role == Role::TraceId
        && !record.is_full()
        && let next = skip_while(text, end, |byte| b", \"'".contains(&byte))
        && (meaning.encoding == Encoding::IdList || text[end..next].contains(&b','))
        && let Some(id) = find_id(&text[next..])
            .filter(|id| Some(id.len()) == record.fields.last().map(|first| first.value.len()))
    {
        record.add(key, id, true, meaning);
        end = next + id.len();
    }
    Some(end)
}

/// The end of the groups such as `:0000002A` that follow `start`. They tell the requests of one connection apart.
fn skip_counter(text: &[u8], start: usize) -> usize {
    let mut end = start;
    while text.get(end) == Some(&b':')
        && end - start < MAX_LABELLED_ID_BYTES
        && let Some(group) = find_id(&text[end + 1..]).filter(|it| it[0].is_ascii_digit())
    {
        end += 1 + group.len();
    }
    end
}

/// The ID that `text` starts with.
fn find_id(text: &[u8]) -> Option<&[u8]> {
    let window = &text[..text.len().min(MAX_LABELLED_ID_BYTES)];
    let mut end = skip_alphanumeric(window, 0, *b"-_");
    match window[end..] {
        [b'.', b'0'..=b'9', ..] => {
            end = skip_while(window, end, |byte| byte.is_ascii_digit() || byte == b'.')
        }
        [b':', ..] if is_hex_groups(&window[..skip_alphanumeric(window, 0, *b":_")]) => {
            end = skip_alphanumeric(window, 0, *b":_")
        }
        [b'+' | b'/' | b'=', ..] => {
            let encoded = &window[..skip_alphanumeric(window, 0, *b"+/=-_")];
            if encoded.ends_with(b"=") && decode_base64(encoded).is_some() {
                return Some(encoded);
            }
        }
        _ => {}
    }
    let id = window[..end].strip_suffix(b".").unwrap_or(&window[..end]);
    // After an empty ID comes the next word or label, which has no digit.
    let is_id = (id.iter().any(u8::is_ascii_digit)
        || (id.len() > MAX_HEX_WORD_BYTES && id.iter().all(u8::is_ascii_hexdigit)))
        && !text
            .get(end)
            .is_some_and(|&byte| byte == b'=' || is_word_byte(byte));
    is_id.then_some(id)
}

/// Adds an ID that its own form identifies: a `traceparent` value, a trace's root, or a UUID with its prefix.
pub(super) fn add_unlabelled_id<'a>(
    record: &mut Record<'a>,
    text: &'a [u8],
    mut free_text: FreeText<'_>,
) {
    const MIN_BYTES_AFTER_DASH: usize = 33;
    if record.has(Role::TraceId) || record.origin == Origin::Client {
        return;
    }
    let is_hex = |digits: &[u8]| digits.iter().all(u8::is_ascii_hexdigit);
    let find_candidate = |dash: usize| {
        let (before, rest) = (&text[..dash], &text[dash + 1..]);
        let trace = Meaning::new(Role::TraceId, priority::CARRIER);
        if text[..=dash].ends_with(UUID_PREFIX.as_bytes()) && rest.get(..36).is_some_and(is_uuid) {
            Some((
                dash + 1 - UUID_PREFIX.len()..dash + 37,
                Meaning::new(Role::RequestId, priority::FALLBACK),
            ))
        } else if before.ends_with(b"00")
            && rest.len() >= TRACEPARENT_BYTES - 3
            && is_hex(&rest[..32])
            && is_hex(&rest[33..49])
        {
            Some((
                dash - 2..dash - 2 + TRACEPARENT_BYTES,
                trace.with_encoding(Encoding::Traceparent),
            ))
        } else if before.strip_suffix(b"1")?.ends_with(ROOT_MEMBER.as_bytes())
            && is_hex(&rest[..8])
            && is_hex(&rest[9..33])
        {
            Some((dash - 1 - ROOT_MEMBER.len()..dash + 34, trace))
        } else {
            None
        }
    };
    let dashes = memchr::memchr_iter(
        b'-',
        &text[..text.len().saturating_sub(MIN_BYTES_AFTER_DASH)],
    );
    let may_be_id = |&dash: &usize| {
        dash > 0
            && [b'0', b'1', UUID_PREFIX.as_bytes()[UUID_PREFIX.len() - 2]].contains(&text[dash - 1])
    };
    for (range, meaning) in dashes
        .filter(may_be_id)
        .filter_map(find_candidate)
        .take(MAX_UNLABELLED_IDS)
    {
        let neighbours = [text[..range.start].last(), text.get(range.end)];
        // A proxy writes a header as a whole quoted column.
        let is_column = record.format == LineFormat::Access && neighbours[0] == Some(&b'"');
        if neighbours
            .into_iter()
            .flatten()
            .any(|&byte| is_word_byte(byte))
            || !is_column && client_text::contains(text, free_text, range.start)
        {
            continue;
        }
        let origin = if free_text.contains(range.start) {
            Origin::Message
        } else {
            record.origin
        };
        return record.with_origin(origin, |record| {
            record.add(b"", &text[range], true, meaning)
        });
    }
}
