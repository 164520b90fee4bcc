//! Tells IDs that identify one request in a whole fleet from counters and placeholders.

use super::key::{decode_base64, strip_hex_prefix};
use super::{MAX_ID_BYTES, is_hex_id, is_hex_with_dashes, is_unpadded_id, is_uuid};
use crate::Role;
use crate::scan::skip_while;
use crate::tables::ends_with_any;
use crate::tables::ids::{
    COUNTER_PREFIXES, NULL_VALUES, PLACEHOLDER_STEMS, PLACEHOLDER_WORDS, VOWEL_ENDINGS,
    WORD_ENDINGS, WORD_PREFIXES, WORD_SUFFIXES,
};

/// A number with fewer significant digits is a counter.
const MIN_NUMBER_DIGITS: usize = 8;
/// An ID with fewer characters after its prefix is a counter, in any base.
const MIN_REQUEST_ID_BYTES: usize = 6;
const MIN_LONG_ID_BYTES: usize = 16;
const MIN_STEM_BYTES: usize = 3;
const MAX_WORD_BYTES: usize = 24;
/// A shorter run of letters is a word only if the tables have it.
const MIN_UNLISTED_WORD_BYTES: usize = 8;

/// Whether `id` is a value at all, and not what loggers write when they have none.
pub fn is_present(id: &[u8]) -> bool {
    id.len() <= MAX_ID_BYTES
        && strip_hex_prefix(id)
            .iter()
            .any(|&byte| byte != b'0' && !byte.is_ascii_punctuation())
        && !matches!(id, [b'%' | b'$', ..] | [b'{', b'{', ..])
        && !NULL_VALUES.contains(id)
}

/// Whether `id`, a value for `role`, is the same only on lines of one request.
pub fn is_global(id: &[u8], role: Role) -> bool {
    if id.len() >= MIN_LONG_ID_BYTES && is_hex_with_dashes(id) {
        return true;
    }
    !is_counter(id, role) && !is_words(id)
}

fn is_counter(id: &[u8], role: Role) -> bool {
    let is_small_number = |text: &[u8]| {
        let significant = &text[skip_while(text, 0, |byte| b"0#-".contains(&byte))..];
        significant
            .iter()
            .all(|byte| byte.is_ascii_digit() || b"-._:".contains(byte))
            && significant
                .iter()
                .filter(|byte| byte.is_ascii_digit())
                .count()
                < MIN_NUMBER_DIGITS
    };
    let (prefix, rest) = id.split_at(skip_while(id, 0, |byte| byte.is_ascii_alphabetic()));
    match rest {
        [b'-' | b'_' | b'#' | b':' | b'.', rest @ ..] if COUNTER_PREFIXES.contains(prefix) => {
            rest.len() < MIN_REQUEST_ID_BYTES || is_small_number(rest)
        }
        _ if role != Role::RequestId => is_small_number(id),
        _ => {
            id.len() < 4
                || (prefix.is_empty() || COUNTER_PREFIXES.contains(prefix)) && is_small_number(rest)
        }
    }
}

/// Whether `id` consists of words, as `system`, `NO_TRACE` and `notSet` do, or is a mask such as `xxxxxxxx`.
pub(super) fn is_words(id: &[u8]) -> bool {
    if id.iter().any(u8::is_ascii_digit) || is_hex_with_dashes(id) {
        return false;
    }
    let words = split_words(id);
    let is_mask = |word: &[u8]| word.iter().all(|byte| matches!(byte, b'x' | b'X'));
    if words.clone().any(is_mask)
        && (words.clone()).all(|word| is_mask(word) || COUNTER_PREFIXES.contains(word))
    {
        return id.is_ascii();
    }
    // Random letters are often pronounceable, so without a separator the letters need more evidence of being words.
    let has_separator = !id.iter().all(u8::is_ascii_alphabetic) && !has_random_letters(id);
    id.is_ascii()
        && words.into_iter().all(|word| {
            is_listed_word(word)
                || (has_word_ending(word) || has_separator) && is_pronounceable(word)
        })
}

/// The runs of letters of `id`, which also end before a capital.
fn split_words(id: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> + Clone {
    let is_in_word = |left: &u8, right: &u8| {
        left.is_ascii_alphabetic()
            && right.is_ascii_alphabetic()
            && !(left.is_ascii_lowercase() && right.is_ascii_uppercase())
    };
    id.chunk_by(is_in_word)
        .filter(|word| word[0].is_ascii_alphabetic())
}

fn is_listed_word(word: &[u8]) -> bool {
    PLACEHOLDER_WORDS.contains(word) || NULL_VALUES.contains(word) || is_compound(word)
}

/// Whether `value` consists of words, of which one is no known placeholder.
pub fn has_unlisted_word(value: &[u8]) -> bool {
    (MIN_UNLISTED_WORD_BYTES..=MAX_ID_BYTES).contains(&value.len())
        && value
            .iter()
            .all(|byte| byte.is_ascii_alphabetic() || b"-_.:".contains(byte))
        && is_words(value)
        && !split_words(value).all(is_listed_word)
}

/// Whether the words of `id` could have been drawn at random, as those of `api_hatumeke` and `brave-purple-otter`.
/// The name of a part of a program ends in a known word, as `checkout-worker` does, and that of an absence starts with one.
pub fn may_be_random_words(id: &[u8]) -> bool {
    let mut words = split_words(id);
    let unlisted_count = words.clone().filter(|word| !is_listed_word(word)).count();
    let (Some(first), Some(last)) = (words.next(), words.next_back()) else {
        return false;
    };
    !WORD_PREFIXES.contains(first)
        && (unlisted_count > 1 || last.len() >= MIN_UNLISTED_WORD_BYTES && !is_listed_word(last))
        && !id
            .iter()
            .all(|byte| !byte.is_ascii_alphabetic() || byte.eq_ignore_ascii_case(&b'x'))
}

/// Whether `word` is one or two of [`PLACEHOLDER_STEMS`], with an optional prefix and suffix.
fn is_compound(word: &[u8]) -> bool {
    let is_inflected_stem = |text: &[u8]| {
        PLACEHOLDER_STEMS.contains(text)
            || (MIN_STEM_BYTES..text.len()).any(|end| {
                WORD_SUFFIXES.contains(&text[end..]) && PLACEHOLDER_STEMS.contains(&text[..end])
            })
    };
    word.len() <= MAX_WORD_BYTES
        && (is_inflected_stem(word)
            || (1..word.len()).any(|end| {
                let (first, second) = word.split_at(end);
                (WORD_PREFIXES.contains(first) || PLACEHOLDER_STEMS.contains(first))
                    && is_inflected_stem(second)
            }))
}

fn has_word_ending(word: &[u8]) -> bool {
    word.len() >= MIN_UNLISTED_WORD_BYTES
        && ends_with_any(&word.to_ascii_lowercase(), &WORD_ENDINGS)
}

/// Whether `id` is a short prefix, a separator, and a long run of letters that ends as English words seldom do.
fn has_random_letters(id: &[u8]) -> bool {
    const MAX_PREFIX_BYTES: usize = 4;
    let prefix_length = skip_while(id, 0, |byte| byte.is_ascii_alphabetic());
    let letters = id.get(prefix_length + 1..).unwrap_or_default();
    prefix_length <= MAX_PREFIX_BYTES
        && letters.len() >= MIN_UNLISTED_WORD_BYTES
        && letters.iter().all(u8::is_ascii_lowercase)
        && letters.last().is_some_and(|byte| b"aiouv".contains(byte))
        && !ends_with_any(letters, &VOWEL_ENDINGS)
}

/// About a tenth of the random strings of 8 letters pass this test, and most English words do.
fn is_pronounceable(word: &[u8]) -> bool {
    let is_vowel = |byte: &u8| b"aeiouy".contains(&byte.to_ascii_lowercase());
    let is_one_case =
        word[1..].iter().all(u8::is_ascii_lowercase) || word.iter().all(u8::is_ascii_uppercase);
    word.len() >= 3
        && is_one_case
        && 5 * word.iter().filter(|byte| is_vowel(byte)).count() >= word.len()
        && !word
            .iter()
            .any(|byte| b"jqxz".contains(&byte.to_ascii_lowercase()))
        && word
            .chunk_by(|left, right| is_vowel(left) == is_vowel(right))
            .all(|run| run.len() <= if is_vowel(&run[0]) { 2 } else { 3 })
}

/// Whether `value` is an ID even under a name that is also used for other things.
pub fn is_long_id(value: &[u8]) -> bool {
    value.len() >= MIN_LONG_ID_BYTES
        && value.iter().any(u8::is_ascii_digit)
        && value
            .iter()
            .all(|&byte| byte.is_ascii_alphanumeric() || b"-_/.:".contains(&byte))
}

/// Whether `id` is a trace ID of a tracing protocol: 64 or 128 bits in any of their encodings.
pub fn is_protocol_id(id: &[u8]) -> bool {
    let body = strip_hex_prefix(id);
    is_unpadded_id(body)
        || body.len() >= 32 && is_hex_with_dashes(body)
        || decode_base64(id).is_some()
}

/// Whether a column without a name is a request ID by its form: a UUID, 32 hex digits, groups of upper-case hex
/// digits, a ULID, or 18 or 20 bytes in URL-safe base64.
pub fn is_unique_column(text: &[u8]) -> bool {
    let has = |test: fn(&u8) -> bool| text.iter().any(test);
    match text.len() {
        0..24 => false,
        32 if is_hex_id(text) => true,
        36 if is_uuid(text) => true,
        26 => {
            text.starts_with(b"01")
                && text
                    .iter()
                    .all(|byte| matches!(byte, b'0'..=b'9' | b'A'..=b'Z'))
        }
        24 | 27 => {
            has(u8::is_ascii_lowercase)
                && text.windows(3).any(|run| run == b"AAA")
                && text
                    .iter()
                    .all(|byte| byte.is_ascii_alphanumeric() || b"@-_".contains(byte))
        }
        _ => is_hex_groups(text),
    }
}

/// Whether `text` has the form `7F000001:8296_7F00001E:1F90_4F7B0A69_0003:790A`.
pub fn is_hex_groups(text: &[u8]) -> bool {
    text.len() >= 24
        && text.contains(&b'_')
        && text
            .iter()
            .all(|byte| matches!(byte, b'0'..=b'9' | b'A'..=b'F' | b':' | b'_'))
}
