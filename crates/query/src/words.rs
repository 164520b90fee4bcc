//! The definition of words and letter case that filters and the index share.
//!
//! A word is a run of Unicode letters and digits. Every other character, and every byte of invalid UTF-8, is
//! a separator. Folding maps one character to one character, keeps word boundaries, and never maps a
//! non-ASCII character to ASCII.

use std::ops::Range;

/// The length of the character at the start of `text`, which is not empty, and whether it is part of a word.
#[inline]
fn classify_first(text: &[u8]) -> (usize, bool) {
    if text[0].is_ascii() {
        return (1, text[0].is_ascii_alphanumeric());
    }
    let character = text[..text.len().min(4)]
        .utf8_chunks()
        .next()
        .and_then(|c| c.valid().chars().next());
    character.map_or((1, false), |character| {
        (character.len_utf8(), character.is_alphanumeric())
    })
}

/// Whether the first character of `text` is a letter or digit.
#[inline]
pub fn starts_with_word(text: &[u8]) -> bool {
    !text.is_empty() && classify_first(text).1
}

/// Whether the last character of `text` is a letter or digit.
#[inline]
pub fn ends_with_word(text: &[u8]) -> bool {
    let is_continuation = |index: &usize| text[*index] & 0xc0 == 0x80;
    let start = (text.len().saturating_sub(4)..text.len())
        .rev()
        .find(|index| !is_continuation(index));
    start.is_some_and(|start| classify_first(&text[start..]) == (text.len() - start, true))
}

/// The byte range of each word of `text`, in order.
#[inline]
pub fn find_words(text: &[u8]) -> impl Iterator<Item = Range<usize>> + '_ {
    let skip_run = move |mut offset: usize, is_word_run: bool| {
        while offset < text.len() {
            let (length, is_word) = classify_first(&text[offset..]);
            if is_word != is_word_run {
                break;
            }
            offset += length;
        }
        offset
    };
    let mut end = 0;
    std::iter::from_fn(move || {
        let start = skip_run(end, false);
        end = skip_run(start, true);
        (start < end).then_some(start..end)
    })
}

fn get_only(mut characters: impl Iterator<Item = char>) -> Option<char> {
    characters.next().filter(|_| characters.next().is_none())
}

/// The character that stands for `character` in every letter case.
pub fn fold_character(character: char) -> char {
    if character.is_ascii() {
        return character.to_ascii_lowercase();
    }
    // The round trip through upper case unites letters with two lower-case forms, such as the Greek sigma.
    let upper = get_only(character.to_uppercase()).unwrap_or(character);
    get_only(upper.to_lowercase())
        .filter(|lower| !lower.is_ascii())
        .unwrap_or(character)
}

/// Appends the case-folded `text` to `output`. Invalid UTF-8 is copied unchanged.
#[inline]
pub fn fold_case_into(text: &[u8], output: &mut Vec<u8>) {
    if text.is_ascii() {
        return output.extend(text.iter().map(u8::to_ascii_lowercase));
    }
    for chunk in text.utf8_chunks() {
        for character in chunk.valid().chars() {
            output.extend_from_slice(
                fold_character(character)
                    .encode_utf8(&mut [0; 4])
                    .as_bytes(),
            );
        }
        output.extend_from_slice(chunk.invalid());
    }
}

pub fn fold_case(text: &[u8]) -> Vec<u8> {
    let mut folded = Vec::with_capacity(text.len());
    fold_case_into(text, &mut folded);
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
        assert!(ends_with_word("é".as_bytes()));
        assert!(!ends_with_word(b"\xc3\xa9\xa9"));
        assert!(!ends_with_word(b"a\xc3"));
    }

    #[test]
    fn folding_keeps_its_invariants_for_every_character() {
        for character in '\0'..=char::MAX {
            let folded = fold_character(character);
            assert_eq!(
                folded.is_alphanumeric(),
                character.is_alphanumeric(),
                "{character:?}"
            );
            assert_eq!(folded.is_ascii(), character.is_ascii(), "{character:?}");
            assert_eq!(fold_character(folded), folded, "{character:?}");
        }
        assert_eq!(fold_case("ΟΔΟΣ".as_bytes()), fold_case("οδος".as_bytes()));
    }
}
