//! Summaries and hashes of the words that vary between the values of a template.

use super::directory::get_key;
use super::grams::may_have_grams;
use insitu_formats::scan::load_short_word;
use insitu_query::filter::{RequiredWord, WordKind};
use insitu_query::words::{find_words, has_non_ascii_i, with_folded_case};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A set of characters: one bit for each ASCII digit and letter, and one for all others.
pub type Alphabet = u64;

pub const DIGITS: Alphabet = (1 << 10) - 1;
pub const HEX_DIGITS: Alphabet = (1 << 16) - 1;
pub const LETTERS: Alphabet = NON_ASCII - 1 - DIGITS;
pub const NON_ASCII: Alphabet = 1 << 36;
/// A letter that is not ASCII and folds to `i`.
const NON_ASCII_I: Alphabet = 1 << 37;
/// Marks a set that has an address, as [`super::addresses::find_addresses`] defines it.
pub const ADDRESS: Alphabet = 1 << 38;
/// These mark a set that has its event's span ID, and its parent span ID.
pub const SPAN_IDS: [Alphabet; 2] = [1 << 39, 1 << 40];
/// Marks a set with a word whose grams the word directory may lack.
const LACKS_GRAMS: Alphabet = 1 << 41;
/// Marks a set with a plain word: one that has no digit and is not hex, so that it cannot be a part of a hex ID.
const PLAIN_WORD: Alphabet = 1 << 42;
/// The length of the span IDs that the word directory has.
pub const SPAN_ID_BYTES: usize = 16;
/// Longer words share this length class. The classes above it are for tokens that are chosen by their meaning.
const MAX_LENGTH_CLASS: usize = 59;
pub const GRAM_CLASS: u32 = 60;
pub const ADDRESS_CLASS: u32 = 61;
pub const SPAN_ID_CLASSES: [u32; 2] = [62, 63];
/// A shorter word is hashed in a register.
pub const SHORT_WORD_BYTES: usize = 16;

/// 0 for an ASCII separator.
static ALPHABETS: [Alphabet; 256] = {
    let mut table = [NON_ASCII; 256];
    let mut byte = 0u8;
    while byte < 128 {
        table[byte as usize] = match (byte as char).to_digit(36) {
            Some(digit) => 1 << digit,
            None => 0,
        };
        byte += 1;
    }
    table
};

pub fn get_alphabet(word: &[u8]) -> Alphabet {
    let alphabet = word
        .iter()
        .fold(0, |alphabet, &byte| alphabet | ALPHABETS[byte as usize]);
    if alphabet & NON_ASCII != 0 && has_non_ascii_i(word) {
        alphabet | NON_ASCII_I | ALPHABETS[usize::from(b'i')]
    } else {
        alphabet
    }
}

/// Visits the range and alphabet of each word that [`find_words`] finds.
#[inline]
pub fn visit_words(text: &[u8], mut visit: impl FnMut(Range<usize>, Alphabet)) {
    if !text.is_ascii() {
        return find_words(text).for_each(|range| visit(range.clone(), get_alphabet(&text[range])));
    }
    let mut offset = 0;
    while offset < text.len() {
        let (start, mut alphabet) = (offset, 0);
        while let Some(bit) = text
            .get(offset)
            .map(|&byte| ALPHABETS[byte as usize])
            .filter(|&bit| bit != 0)
        {
            alphabet |= bit;
            offset += 1;
        }
        if offset > start {
            visit(start..offset, alphabet);
        }
        offset += 1;
    }
}

/// The directory key of `word`, in any letter case.
#[inline]
pub fn get_word_key(word: &[u8], alphabet: Alphabet) -> u32 {
    let hash = |folded: &[u8]| match folded.len() {
        ..SHORT_WORD_BYTES => get_short_word_key(load_short_word(folded)),
        _ => get_key(xxhash_rust::xxh3::xxh3_64(folded)),
    };
    match word.len() {
        ..SHORT_WORD_BYTES if alphabet & NON_ASCII == 0 => {
            get_short_word_key(fold_short_word(load_short_word(word)))
        }
        _ if alphabet & !DIGITS == 0 => hash(word),
        _ => with_folded_case(word, hash),
    }
}

/// Makes the ASCII letters of `word` lower case. Its other bytes are digits or zeros.
#[inline(always)]
pub fn fold_short_word(word: u128) -> u128 {
    // Only letters have bit 6, and bit 5 is their case.
    word | word >> 1 & u128::from_le_bytes([0x20; SHORT_WORD_BYTES])
}

/// The directory key of a folded word below [`SHORT_WORD_BYTES`], in little-endian order and padded with zeros.
#[inline(always)]
pub fn get_short_word_key(word: u128) -> u32 {
    // Neither constant is valid UTF-8, so no word makes a factor 0.
    let factors = [
        word as u64 ^ 0xff51_afd7_ed55_8ccd,
        (word >> 64) as u64 ^ 0xc4ce_b9fe_1a85_ec53,
    ];
    let product = u128::from(factors[0]) * u128::from(factors[1]);
    get_key((product as u64 ^ (product >> 64) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// Whether all spellings of `word` have one trace fingerprint, so that the trace directory can stand in for
/// the word directory.
#[inline]
pub fn is_hex_id(word: &[u8], alphabet: Alphabet) -> bool {
    matches!(word.len(), 16 | 32) && alphabet & !HEX_DIGITS == 0
}

/// Folding can change the length of a word that is not ASCII, so all those share class 0.
#[inline]
pub fn get_length_class(word: &[u8], alphabet: Alphabet) -> u32 {
    if alphabet & NON_ASCII == 0 {
        word.len().min(MAX_LENGTH_CLASS) as u32
    } else {
        0
    }
}

#[inline(always)]
fn is_plain_word(alphabet: Alphabet) -> bool {
    alphabet & DIGITS == 0 && alphabet & (LETTERS & !HEX_DIGITS | NON_ASCII) != 0
}

/// A superset of some words.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WordSet {
    /// One bit per length class.
    lengths: u64,
    /// The same for the short words that may have only digits. It tells a number from the end of a timestamp, `002146Z`.
    number_lengths: u16,
    alphabet: Alphabet,
    has_word_without_digit: bool,
}

impl WordSet {
    /// All words and addresses, except those with a letter that is not ASCII and folds to `i`.
    pub const ANY: WordSet = WordSet {
        lengths: u64::MAX,
        number_lengths: u16::MAX,
        alphabet: DIGITS | LETTERS | NON_ASCII | ADDRESS | PLAIN_WORD,
        has_word_without_digit: true,
    };

    #[inline]
    pub fn insert(&mut self, word: &[u8], alphabet: Alphabet) {
        self.insert_with_grams(word, alphabet);
        self.alphabet |= LACKS_GRAMS * u64::from(may_have_grams(word, alphabet));
    }

    /// Inserts a word whose grams are added to the word directory.
    #[inline]
    pub fn insert_with_grams(&mut self, word: &[u8], alphabet: Alphabet) {
        let length_bit = 1u64 << get_length_class(word, alphabet);
        self.lengths |= length_bit;
        // A hex ID stands for all of its length, some of which have no letter.
        self.number_lengths |= length_bit as u16 * u16::from(alphabet & LETTERS & !HEX_DIGITS == 0);
        self.alphabet |= alphabet | (PLAIN_WORD * u64::from(is_plain_word(alphabet)));
        self.has_word_without_digit |= alphabet & DIGITS == 0;
    }

    #[inline]
    pub fn insert_address(&mut self) {
        self.alphabet |= ADDRESS;
    }

    pub fn has_address(&self) -> bool {
        self.alphabet & ADDRESS != 0
    }

    pub fn has_plain_word(&self) -> bool {
        self.alphabet & PLAIN_WORD != 0
    }

    pub fn extend(&mut self, other: WordSet) {
        self.lengths |= other.lengths;
        self.number_lengths |= other.number_lengths;
        self.alphabet |= other.alphabet;
        self.has_word_without_digit |= other.has_word_without_digit;
    }

    /// Whether some word of the set could satisfy `word`, whose alphabet is `alphabet`.
    pub fn could_match(&self, word: &RequiredWord, alphabet: Alphabet) -> bool {
        let class = get_length_class(&word.text, alphabet);
        let has_length = match word.kind {
            WordKind::Whole => {
                (self.lengths >> class & 1 == 1 || self.alphabet & NON_ASCII_I != 0)
                    && (alphabet & !DIGITS != 0
                        || class >= u16::BITS
                        || self.number_lengths >> class & 1 == 1)
                    && (self.has_word_without_digit || alphabet & DIGITS != 0)
                    && (self.alphabet & PLAIN_WORD != 0 || !is_plain_word(alphabet & !NON_ASCII))
            }
            _ => self.lengths >> class != 0 || self.lengths & 1 == 1,
        };
        has_length && alphabet & !self.alphabet & !NON_ASCII_I == 0
    }
}

/// The words that a template's text leaves out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Variables {
    /// Each is in a directory, with every block in which it occurs.
    pub indexed: WordSet,
    pub unindexed: WordSet,
}

impl Variables {
    /// Whether some word is as long as an ID that [`is_hex_id`] accepts.
    pub fn may_have_hex_id(&self) -> bool {
        (self.indexed.lengths | self.unindexed.lengths) & (1 << 16 | 1 << 32) != 0
    }

    /// `None` if no word can satisfy `word`, whose alphabet is `alphabet`. Otherwise whether the directory names every
    /// block in which one does: under the key of `word` if that is whole, and else under each of its grams.
    #[inline]
    pub fn find_word(&self, word: &RequiredWord, alphabet: Alphabet) -> Option<bool> {
        let is_listed = |set: &WordSet, is_indexed: bool| {
            set.could_match(word, alphabet).then_some(match word.kind {
                WordKind::Whole => is_indexed,
                _ => set.alphabet & LACKS_GRAMS == 0,
            })
        };
        match (
            is_listed(&self.indexed, true),
            is_listed(&self.unindexed, false),
        ) {
            (Some(first), Some(second)) => Some(first && second),
            (first, second) => first.or(second),
        }
    }

    pub fn has_address(&self) -> bool {
        self.indexed.has_address() || self.unindexed.has_address()
    }

    /// Whether each word is ASCII and has a digit.
    pub fn are_ascii_with_digits(&self) -> bool {
        [self.indexed, self.unindexed]
            .iter()
            .all(|words| !words.has_word_without_digit && words.alphabet & NON_ASCII == 0)
    }

    /// Whether some word has a letter that is not ASCII and folds to `i`.
    pub fn has_non_ascii_i(&self) -> bool {
        (self.indexed.alphabet | self.unindexed.alphabet) & NON_ASCII_I != 0
    }

    pub fn extend(&mut self, other: Variables) {
        self.indexed.extend(other.indexed);
        self.unindexed.extend(other.unindexed);
    }

    /// Records that the tokens of the classes in the masks are not in a directory. `letter_lengths` is for words without a
    /// digit. Returns whether there are any.
    pub fn unindex(&mut self, [mut lengths, mut letter_lengths]: [u64; 2]) -> bool {
        let has_plain_words = self.indexed.lengths & letter_lengths != 0;
        let has_grams = lengths >> GRAM_CLASS & 1 == 1;
        self.indexed.alphabet |= LACKS_GRAMS * u64::from(has_grams);
        let has_addresses = lengths >> ADDRESS_CLASS & 1 == 1 && self.indexed.has_address();
        if has_addresses {
            self.unindexed.insert_address();
        }
        for (class, marker) in SPAN_ID_CLASSES.into_iter().zip(SPAN_IDS) {
            if lengths >> class & 1 == 1 && self.indexed.alphabet & marker != 0 {
                lengths |= 1 << SPAN_ID_BYTES;
                letter_lengths |= 1 << SPAN_ID_BYTES;
            }
        }
        if !self.indexed.has_word_without_digit {
            letter_lengths = lengths;
        }
        let dropped_lengths = self.indexed.lengths & (lengths | letter_lengths);
        let has_words = dropped_lengths != 0;
        if has_words {
            self.unindexed.extend(WordSet {
                lengths: dropped_lengths,
                number_lengths: self.indexed.number_lengths & dropped_lengths as u16,
                alphabet: self.indexed.alphabet
                    & !(ADDRESS | (PLAIN_WORD * u64::from(!has_plain_words))),
                has_word_without_digit: self.indexed.has_word_without_digit
                    && self.indexed.lengths & letter_lengths != 0,
            });
            self.indexed.lengths &= !(lengths & letter_lengths);
        }
        has_grams || has_addresses || has_words
    }
}
