//! The runs of letters inside variable words that the word directory has, so that a search for part of a word need not
//! read every event with a random ID.
//!
//! A *gram* is [`GRAM_BYTES`] letters in which every two neighbours are a common pair. Most long words of English and of
//! identifiers have one, and few random IDs do. The choice of pairs affects only the cost of a search, never its answer.

use super::words::{Alphabet, HEX_DIGITS, LETTERS, NON_ASCII, get_alphabet, get_word_key};
use insitu_query::words::with_folded_case;

pub const GRAM_BYTES: usize = 7;

/// For each letter, those that commonly follow it: the 360 pairs that are in the most words of source code.
const COMMON_PAIRS: [&str; 26] = [
    "bcdfgiklmnprstuvwxy",
    "aceijlorstuyz",
    "acdehiklmoprstuvy",
    "abcdefgilmnoprstuvwy",
    "abcdefghiklmnopqrstuvwxy",
    "adefilnorstuy",
    "aeghilmnorstu",
    "aeilmorstu",
    "abcdefgklmnoprstvxz",
    "eou",
    "adeilnst",
    "acdefgiklnoprstuvy",
    "abdefilmopstuy",
    "abcdefghiklmnoprstuvwy",
    "abcdefgiklmnoprstuvwx",
    "acdehiloprstuy",
    "u",
    "abcdefgiklmnoprstuvwy",
    "acdefghiklmnoprstuwy",
    "abcdefhilmnoprstuvwxy",
    "abcdefgilmnoprst",
    "aeiot",
    "aehilnors",
    "ceiptx",
    "bceilmnpst",
    "aei",
];

/// By a letter's index from 1, which is its lowest 5 bits in either case: one bit for each letter that may follow.
static SUCCESSORS: [u32; 32] = {
    let mut table = [0; 32];
    let mut letter = 0;
    while letter < COMMON_PAIRS.len() {
        let mut successors = COMMON_PAIRS[letter].as_bytes();
        while let [successor, rest @ ..] = successors {
            table[letter + 1] |= 1 << (*successor % 32);
            successors = rest;
        }
        letter += 1;
    }
    table
};

/// False if a word with `alphabet` has no gram. A gram of hex digits does not count.
#[inline(always)]
pub fn may_have_grams(word: &[u8], alphabet: Alphabet) -> bool {
    (word.len() >= GRAM_BYTES) & (alphabet & LETTERS & !HEX_DIGITS != 0)
        | (alphabet & NON_ASCII != 0)
}

/// Visits the directory key of each gram of `word`, in any letter case. `alphabet` is a superset of the word's.
#[inline(always)]
pub fn visit_grams(word: &[u8], alphabet: Alphabet, mut visit: impl FnMut(u32)) {
    if alphabet & NON_ASCII != 0 {
        with_folded_case(word, |folded| visit_ascii_grams(folded, &mut visit));
    } else if may_have_grams(word, alphabet) {
        visit_ascii_grams(word, &mut visit);
    }
}

#[inline(never)]
fn visit_ascii_grams(word: &[u8], visit: &mut dyn FnMut(u32)) {
    let (mut successors, mut pair_count) = (0, 0);
    for (index, &byte) in word.iter().enumerate() {
        let letter = (byte % 32) * u8::from(byte.is_ascii_alphabetic());
        pair_count = (pair_count + 1) * (successors >> letter & 1) as usize;
        successors = SUCCESSORS[usize::from(letter)];
        if pair_count + 1 >= GRAM_BYTES {
            let gram = &word[index + 1 - GRAM_BYTES..=index];
            if get_alphabet(gram) & !HEX_DIGITS != 0 {
                visit(get_word_key(gram, LETTERS));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_grams(word: &str) -> Vec<u32> {
        let mut keys = Vec::new();
        visit_grams(word.as_bytes(), get_alphabet(word.as_bytes()), |key| {
            keys.push(key)
        });
        keys
    }

    #[test]
    fn a_word_has_the_grams_of_its_parts_in_any_case() {
        let grams = list_grams("pointer");
        assert_eq!(grams.len(), 1);
        for word in ["NullPointerException", "x9POINTER", "ÄPoİnter"] {
            assert!(list_grams(word).contains(&grams[0]), "{word}");
        }
        for word in ["point3r", "ointer", "qzxJvKwqzx", "decaded"] {
            assert!(list_grams(word).is_empty(), "{word}");
        }
    }
}
