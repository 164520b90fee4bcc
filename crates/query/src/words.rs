//! The definition of words and letter case that filters and the index share. A change needs a new version of
//! the index format.
//!
//! A word is a run of Unicode letters and digits, or one character of a script that has no spaces between words.
//! A combining mark belongs to the character before it. Every other character, and every byte of invalid UTF-8,
//! is a separator. Folding composes each word (NFC) and unifies its letter case. It keeps word boundaries, and
//! produces no new ASCII character but for [`has_non_ascii_i`].

use std::ops::Range;
use unicode_normalization::char::is_combining_mark;
use unicode_normalization::{IsNormalized, UnicodeNormalization, is_nfc_quick};

const DOT_ABOVE: char = '\u{307}';

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Class {
    Separator,
    /// Forms one word with adjacent letters. Includes digits.
    Letter,
    /// A word by itself.
    Standalone,
    /// Continues the character before it.
    Mark,
}

fn classify_character(character: char) -> Class {
    match character {
        '\u{4e00}'..='\u{9fff}' | '\u{ac00}'..='\u{d7a3}' => Class::Standalone,
        // The Kelvin sign, which NFC would turn into an ASCII letter.
        '\u{212a}' => Class::Separator,
        // The vowels and final consonants of a decomposed Hangul syllable.
        '\u{1160}'..='\u{11ff}' => Class::Mark,
        '\u{300}'.. if is_combining_mark(character) => Class::Mark,
        _ if !character.is_alphanumeric() => Class::Separator,
        // Thai and Lao, Myanmar, Hangul Jamo, Khmer, kana and Han, and the supplements of those.
        '\u{e00}'..='\u{eff}'
        | '\u{1000}'..='\u{109f}'
        | '\u{1100}'..='\u{115f}'
        | '\u{1780}'..='\u{17ff}'
        | '\u{3000}'..='\u{4dbf}'
        | '\u{f900}'..='\u{faff}'
        | '\u{ff66}'..='\u{ffdc}'
        | '\u{20000}'..='\u{3ffff}' => Class::Standalone,
        _ => Class::Letter,
    }
}

/// The length and the class of the first character of `text`. An empty `text` starts with a separator.
#[inline]
fn classify_first(text: &[u8]) -> (usize, Class) {
    match text.first() {
        Some(byte) if byte.is_ascii_alphanumeric() => (1, Class::Letter),
        Some(0x80..) => {
            let chunk = text[..text.len().min(4)].utf8_chunks().next();
            match chunk.and_then(|chunk| chunk.valid().chars().next()) {
                Some(character) => (character.len_utf8(), classify_character(character)),
                None => (1, Class::Separator),
            }
        }
        _ => (1, Class::Separator),
    }
}

/// The start and the class of the last character of `text` that is not a mark.
#[inline]
fn classify_last(mut text: &[u8]) -> (usize, Class) {
    loop {
        let is_first_byte = |index: &usize| text[*index] & 0xc0 != 0x80;
        let mut starts = text.len().saturating_sub(4)..text.len();
        let start = starts.rfind(is_first_byte).unwrap_or(0);
        match classify_first(&text[start..]) {
            (length, _) if start + length != text.len() => {
                return (text.len().saturating_sub(1), Class::Separator);
            }
            (_, Class::Mark) => text = &text[..start],
            (_, class) => return (start, class),
        }
    }
}

/// Whether one word of `text` has bytes on both sides of `offset`.
#[inline]
pub fn is_inside_word(text: &[u8], offset: usize) -> bool {
    let (before, after) = text.split_at(offset);
    match classify_first(after).1 {
        Class::Letter => classify_last(before).1 == Class::Letter,
        Class::Mark => classify_last(before).1 != Class::Separator,
        Class::Separator | Class::Standalone => false,
    }
}

/// Whether `word` is one character of a script without spaces, so that another word may touch it.
#[inline]
pub fn is_standalone(word: &[u8]) -> bool {
    classify_first(word).1 == Class::Standalone
}

/// Whether `character` continues the character before it.
pub(crate) fn is_mark(character: char) -> bool {
    classify_character(character) == Class::Mark
}

/// The end of the word that starts at `start` with a character of `class`.
#[inline]
fn find_word_end(text: &[u8], start: usize, class: Class) -> usize {
    let mut end = start;
    loop {
        match classify_first(&text[end..]) {
            (length, _) if end == start => end += length,
            (length, Class::Mark) => end += length,
            (length, Class::Letter) if class == Class::Letter => end += length,
            _ => return end,
        }
    }
}

/// The byte range of each word of `text`, in order.
#[inline]
pub fn find_words(text: &[u8]) -> impl Iterator<Item = Range<usize>> + '_ {
    let mut offset = 0;
    std::iter::from_fn(move || {
        while offset < text.len() {
            let start = offset;
            match classify_first(&text[start..]) {
                (length, Class::Separator | Class::Mark) => offset += length,
                (_, class) => {
                    offset = find_word_end(text, start, class);
                    return Some(start..offset);
                }
            }
        }
        None
    })
}

/// The last word of `text`, in time proportional to the bytes from its start on.
#[inline]
pub fn find_last_word(text: &[u8]) -> Option<&[u8]> {
    let is_candidate = |byte: &u8| !byte.is_ascii() || byte.is_ascii_alphanumeric();
    let mut runs = text.rsplit(|byte| !is_candidate(byte));
    runs.find_map(|run| match run {
        [] => None,
        _ if run.is_ascii() => Some(run),
        _ => Some(&run[find_words(run).last()?]),
    })
}

/// Whether `text` may have a Turkish `İ` or `ı`, which fold to the ASCII `i`.
pub fn has_non_ascii_i(text: &[u8]) -> bool {
    memchr::memchr2_iter(0xc4, 0xcc, text)
        .any(|index| matches!(text[index..], [0xc4, 0xb0 | 0xb1, ..] | [0xcc, 0x87, ..]))
}

fn get_only(mut characters: impl Iterator<Item = char>) -> Option<char> {
    characters.next().filter(|_| characters.next().is_none())
}

/// The character that stands for `character` in every letter case.
fn fold_character(character: char) -> char {
    match character {
        _ if character.is_ascii() => character.to_ascii_lowercase(),
        'İ' | 'ı' => 'i',
        '\u{345}' | '\u{3000}'..='\u{9fff}' => character,
        _ => {
            // The round trip through upper case unites letters with two lower-case forms, such as the Greek sigma.
            let upper = get_only(character.to_uppercase()).unwrap_or(character);
            get_only(upper.to_lowercase())
                .filter(|lower| !lower.is_ascii())
                .unwrap_or(character)
        }
    }
}

fn fold_word(word: &str, output: &mut Vec<u8>) {
    let add_character = |character: char| {
        // The lower case of `İ` outside Turkish locales is `i` with a second dot.
        if character != DOT_ABOVE || output.last() != Some(&b'i') {
            output.extend(fold_character(character).encode_utf8(&mut [0; 4]).bytes());
        }
    };
    if is_nfc_quick(word.chars()) == IsNormalized::Yes {
        word.chars().for_each(add_character);
    } else {
        word.nfc().for_each(add_character);
    }
}

/// `text` with each word composed and in one letter case. Separators are copied unchanged.
pub fn fold_case(text: &[u8]) -> Vec<u8> {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    let mut folded = Vec::with_capacity(text.len());
    let mut copied_length = 0;
    for range in find_words(text) {
        if let word = &text[range.clone()]
            && !word.is_ascii()
        {
            folded.extend(
                text[copied_length..range.start]
                    .iter()
                    .map(u8::to_ascii_lowercase),
            );
            fold_word(&String::from_utf8_lossy(word), &mut folded);
            copied_length = range.end;
        }
    }
    folded.extend(text[copied_length..].iter().map(u8::to_ascii_lowercase));
    folded
}

/// Calls `visit` with the case-folded `text`. Does not allocate for short ASCII text.
#[inline]
pub fn with_folded_case<T>(text: &[u8], visit: impl FnOnce(&[u8]) -> T) -> T {
    let mut buffer = [0; 256];
    match buffer.get_mut(..text.len()) {
        Some(folded) if text.is_ascii() => {
            folded
                .iter_mut()
                .zip(text)
                .for_each(|(target, byte)| *target = byte.to_ascii_lowercase());
            visit(folded)
        }
        _ => visit(&fold_case(text)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn splits_at_separators_and_invalid_utf8() {
        let text = b"Gr\xc3\xb6\xc3\x9fe_42\xffab\xc3 \xe2\x80\x94x";
        let words: Vec<_> = find_words(text)
            .map(|range| str::from_utf8(&text[range]).unwrap())
            .collect();
        assert_eq!(words, ["Größe", "42", "ab", "x"]);
        assert!(is_inside_word("éa".as_bytes(), 2));
        assert!(!is_inside_word(b"\xc3\xa9\xa9a", 3));
        assert!(!is_inside_word(b"a\xc3a", 2));
    }

    #[test]
    fn splits_scripts_without_spaces_into_characters() {
        let text = "DB接続か\u{3099}42 ⚠\u{fe0f}lo\u{308}sen 결제";
        let words: Vec<_> = find_words(text.as_bytes())
            .map(|range| &text[range])
            .collect();
        assert_eq!(
            words,
            [
                "DB",
                "接",
                "続",
                "か\u{3099}",
                "42",
                "lo\u{308}sen",
                "결",
                "제"
            ]
        );
        assert_eq!(
            find_last_word("a 失敗。 ".as_bytes()),
            Some("敗".as_bytes())
        );
    }

    #[test]
    fn folding_keeps_its_invariants_for_every_character() {
        let list_words = |text: &[u8]| -> Vec<Vec<u8>> {
            find_words(text)
                .map(|range| fold_case(&text[range]))
                .collect()
        };
        for character in ('\u{80}'..'\u{32000}').chain('\u{e0000}'..'\u{e0200}') {
            let text = format!("1{character}2");
            let folded = fold_case(text.as_bytes());
            assert_eq!(
                list_words(&folded),
                list_words(text.as_bytes()),
                "{character:?}"
            );
            let ascii_count = folded.iter().filter(|byte| byte.is_ascii()).count();
            assert!(
                ascii_count == 2 || has_non_ascii_i(text.as_bytes()),
                "{character:?}"
            );
            if classify_character(character) != Class::Separator {
                let decomposed: String = text.nfd().collect();
                assert_eq!(fold_case(decomposed.as_bytes()), folded, "{character:?}");
            }
        }
        assert_eq!(fold_case("ΟΔΟΣ".as_bytes()), fold_case("οδος".as_bytes()));
    }
}
