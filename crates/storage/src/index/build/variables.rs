//! Splits values into words, and records those that their templates leave out.
//!
//! ASCII text is classified 16 bytes at a time, so that most words take no loop over their bytes.

use super::tokens::Tokens;
use crate::index::dictionary::PLACEHOLDER;
use crate::index::words::{
    Alphabet, DIGITS, HEX_DIGITS, SHORT_WORD_BYTES, Variables, get_alphabet, get_short_word_key, is_hex_id,
    load_short_word, visit_words,
};
use insitu_formats::Event;
use insitu_formats::scan::{find_digit, is_lowercase_hex, match_range, skip_alphanumeric};
use wide::u8x16;

/// Makes ASCII letters lower case, and leaves digits as they are.
const CASE_BITS: u128 = u128::from_le_bytes([0x20; SHORT_WORD_BYTES]);

/// Appends `text` to `output` with a placeholder for each word that `is_variable` accepts.
#[inline]
pub fn mask_words(text: &[u8], output: &mut Vec<u8>, mut is_variable: impl FnMut(&[u8], Alphabet) -> bool) {
    let mut copied_length = 0;
    visit_words(text, |range, alphabet| {
        if is_variable(&text[range.clone()], alphabet) {
            output.extend_from_slice(&text[copied_length..range.start]);
            output.push(PLACEHOLDER);
            copied_length = range.end;
        }
    });
    output.extend_from_slice(&text[copied_length..]);
}

/// Collects the variable words of one value of `field`.
pub struct VariableCollector<'a> {
    tokens: &'a mut Tokens,
    field: usize,
    event: &'a Event<'a>,
    pub variables: Variables,
}

impl<'a> VariableCollector<'a> {
    pub fn new(tokens: &'a mut Tokens, field: usize, event: &'a Event<'a>) -> VariableCollector<'a> {
        VariableCollector { tokens, field, event, variables: Variables::default() }
    }

    /// Adds all words of `text`.
    #[inline]
    pub fn add_words(&mut self, text: &[u8]) {
        if !text.is_ascii() {
            return visit_words(text, |range, alphabet| self.add_word(&text[range], alphabet));
        }
        let (letters, mut index) = (get_alphabet(text) & !DIGITS, 0);
        while let Some(byte) = text.get(index) {
            if byte.is_ascii_alphanumeric() {
                index += self.add_first_word(&text[index..], |_| letters);
            }
            index += 1;
        }
    }

    /// Adds the words of `text` that have a digit, and returns whether there are any. Appends `text` to
    /// `output` with a placeholder for each.
    #[inline]
    pub fn mask_digits(&mut self, text: &[u8], output: &mut Vec<u8>) -> bool {
        if !text.is_ascii() {
            let mut has_variable = false;
            mask_words(text, output, |word, alphabet| {
                if alphabet & DIGITS != 0 {
                    has_variable = true;
                    self.add_word(word, alphabet);
                }
                alphabet & DIGITS != 0
            });
            return has_variable;
        }
        let mut end = 0;
        while let digit = find_digit(text, end)
            && digit < text.len()
        {
            let start = text[..digit]
                .iter()
                .rposition(|byte| !byte.is_ascii_alphabetic())
                .map_or(0, |index| index + 1);
            output.extend_from_slice(&text[end..start]);
            output.push(PLACEHOLDER);
            end = start + self.add_first_word(&text[start..], get_alphabet);
        }
        output.extend_from_slice(&text[end..]);
        end > 0
    }

    /// Adds the word that the ASCII `text` starts with, and returns its length. `get_letters` returns a
    /// superset of a word's letters, and has no digit unless the word has one.
    #[inline(always)]
    fn add_first_word(&mut self, text: &[u8], get_letters: impl Fn(&[u8]) -> Alphabet) -> usize {
        let block = load_short_word(text);
        let digits = match_range(u8x16::from_array(block.to_le_bytes()), b'0', b'9').to_bitmask();
        let folded = block | CASE_BITS;
        let letters = match_range(u8x16::from_array(folded.to_le_bytes()), b'a', b'z').to_bitmask();
        let length = (digits | letters).trailing_ones() as usize;
        if length == SHORT_WORD_BYTES {
            return self.add_long_word(text);
        }
        let (word, mask) = (&text[..length], (1 << length) - 1);
        let alphabet = if digits & mask == 0 { 0 } else { DIGITS }
            | if letters & mask == 0 { 0 } else { get_letters(word) };
        if let Some(class) = Tokens::find_class(&mut self.variables, self.field, word, alphabet) {
            self.tokens.add(class.with_key(get_short_word_key(folded & ((1 << (8 * length)) - 1))));
        }
        length
    }

    /// Like [`Self::add_first_word`], for a word that may be an ID.
    #[inline(never)]
    fn add_long_word(&mut self, text: &[u8]) -> usize {
        let word = &text[..skip_alphanumeric(text, SHORT_WORD_BYTES, [])];
        let (chunks, rest) = word.as_chunks();
        let is_mixed_hex = rest.is_empty()
            && chunks.iter().all(is_lowercase_hex)
            && matches!(match_range(u8x16::from_array(chunks[0]), b'0', b'9').to_bitmask(), 1..0xffff);
        self.add_word(word, if is_mixed_hex { HEX_DIGITS } else { get_alphabet(word) });
        word.len()
    }

    /// The event's trace ID is already in the trace directory, and span IDs would fill the word directory.
    #[inline]
    fn add_word(&mut self, word: &[u8], alphabet: Alphabet) {
        let is_id = |id: Option<&[u8]>| {
            is_hex_id(word, alphabet)
                && id.is_some_and(|id| std::ptr::eq(id, word) || id.eq_ignore_ascii_case(word))
        };
        if is_id(self.event.trace_id) {
            self.variables.indexed.insert(word, alphabet);
        } else if is_id(self.event.span_id) || is_id(self.event.parent_span_id) {
            self.variables.unindexed.insert(word, alphabet);
        } else if let Some(token) = Tokens::classify(&mut self.variables, self.field, word, alphabet) {
            self.tokens.add(token);
        }
    }
}
