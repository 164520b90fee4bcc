//! Splits values into words, and records those that their templates leave out.
//!
//! ASCII text is classified 64 bytes at a time into bit masks, so that no word takes a loop over its bytes.

use super::padded::{PADDING_BYTES, Padded};
use super::profile::Vocabulary;
use super::tokens::{Token, Tokens};
use crate::addresses::find_addresses;
use crate::dictionary::PLACEHOLDER;
use crate::grams::visit_grams;
use crate::words::{
    ADDRESS_CLASS, Alphabet, DIGITS, HEX_DIGITS, LETTERS, SHORT_WORD_BYTES, SPAN_ID_BYTES,
    SPAN_IDS, Variables, fold_short_word, get_alphabet, get_short_word_key, get_word_key,
    is_hex_id, visit_words,
};
use insitu_formats::Event;
use insitu_formats::scan::{compact_uuid, is_lowercase_hex, match_range};
use std::ops::Range;
use wide::u8x16;

const WINDOW_BYTES: usize = u64::BITS as usize;
/// Up to this many bytes are copied by one store.
const SHORT_COPY_BYTES: usize = 32;
/// A text that has this many different letters before its end is assumed to have all.
const MANY_LETTERS: u32 = 18;

const UUID_BYTES: usize = 36;
/// The first word of a UUID, which stands for all of it in the directory, and its other words.
const UUID_HEAD_BYTES: usize = 8;
const UUID_TAIL_WORDS: [Range<usize>; 4] = [9..13, 14..18, 19..23, 24..UUID_BYTES];

/// The words of a longer event stay out of the directory, since their tokens would take more memory than the event.
pub const MAX_TOKENIZED_EVENT_BYTES: usize = 256 << 10;

/// Where a value has a short ASCII word or an address that the directory should have.
pub struct WordSlot {
    start: usize,
    length: usize,
    class: Token,
}

impl WordSlot {
    #[inline(always)]
    pub fn get_token(&self, text: Padded<'_>) -> Token {
        self.class.with_key(get_short_word_key(fold_short_word(
            text.load_exact(self.start, self.length as isize),
        )))
    }
}

/// The words for which [`VariableCollector::mask_digits`] adds tokens. Returns `None` unless they are at the
/// same offsets, and the variables are the same, for each value that differs from `text` in digits and IDs.
pub fn find_word_slots(text: &[u8], field: usize, event: &Event<'_>) -> Option<Vec<WordSlot>> {
    let create_address_slot = |range: Range<usize>| WordSlot {
        start: range.start,
        length: range.len(),
        class: Token::from_class(field, ADDRESS_CLASS),
    };
    let mut slots: Option<Vec<WordSlot>> = text
        .is_ascii()
        .then(|| find_addresses(text).map(create_address_slot).collect());
    visit_words(text, |range, alphabet| {
        let word = &text[range.clone()];
        if alphabet & DIGITS == 0 {
            return;
        }
        visit_grams(word, alphabet, |_| slots = None);
        if word.len() < SHORT_WORD_BYTES {
            let class = Tokens::find_class(&mut Variables::default(), field, word, alphabet);
            let slot = class.map(|class| WordSlot {
                start: range.start,
                length: word.len(),
                class,
            });
            slots
                .iter_mut()
                .zip(slot)
                .for_each(|(slots, slot)| slots.push(slot));
        } else if !(is_hex_id(word, alphabet) && alphabet & LETTERS != 0 && is_own_id(word, event))
        {
            slots = None;
        }
    });
    slots
}

/// Whether `word` is the very text that supplies one of the event's IDs.
fn is_own_id(word: &[u8], event: &Event<'_>) -> bool {
    let ids = [event.trace_id, event.span_id, event.parent_span_id];
    find_id(word, ids)
        .and_then(|index| ids[index])
        .is_some_and(|id| std::ptr::eq(id, word))
}

/// Whether `text` starts with a UUID in lower case that ends a word.
#[inline(always)]
fn starts_with_uuid(text: &[u8]) -> bool {
    text.get(UUID_TAIL_WORDS[0].end) == Some(&b'-')
        && text.get(..UUID_BYTES).and_then(compact_uuid).is_some()
        && text
            .get(UUID_BYTES)
            .is_none_or(|byte| byte.is_ascii() && !byte.is_ascii_alphanumeric())
}

/// One bit for each of up to [`WINDOW_BYTES`] bytes.
#[derive(Default)]
struct Window {
    digits: u64,
    letters: u64,
    non_ascii: u64,
}

impl Window {
    /// Classifies the bytes of `text` from `start` on, which is within it.
    #[inline(always)]
    fn new(text: Padded<'_>, start: usize) -> Window {
        let length = WINDOW_BYTES.min(text.get_text().len() - start);
        let mut window = Window::default();
        for (index, &chunk) in text
            .load::<WINDOW_BYTES>(start)
            .as_chunks()
            .0
            .iter()
            .enumerate()
        {
            let (chunk, shift) = (u8x16::from_array(chunk), 16 * index);
            let get_bits = |matches: u8x16| u64::from(matches.to_bitmask()) << shift;
            window.digits |= get_bits(match_range(chunk, b'0', b'9'));
            window.letters |= get_bits(match_range(chunk | u8x16::splat(0x20), b'a', b'z'));
            window.non_ascii |= get_bits(chunk);
            if shift + 16 >= length {
                break;
            }
        }
        window.truncate(length);
        window
    }

    /// `length` is from 1 to [`WINDOW_BYTES`].
    #[inline(always)]
    fn truncate(&mut self, length: usize) {
        let mask = u64::MAX >> (WINDOW_BYTES - length);
        self.digits &= mask;
        self.letters &= mask;
        self.non_ascii &= mask;
    }
}

/// Collects the variable words of one value of `field`.
pub struct VariableCollector<'a> {
    tokens: &'a mut Tokens,
    field: usize,
    event: &'a Event<'a>,
    pub variables: Variables,
}

impl<'a> VariableCollector<'a> {
    pub fn new(
        tokens: &'a mut Tokens,
        field: usize,
        event: &'a Event<'a>,
    ) -> VariableCollector<'a> {
        VariableCollector {
            tokens,
            field,
            event,
            variables: Variables::default(),
        }
    }

    /// Adds all words of `text`.
    #[inline]
    pub fn add_words(&mut self, text: Padded<'_>) {
        if self.event.raw.len() > MAX_TOKENIZED_EVENT_BYTES {
            let text = text.get_text();
            let unindexed = &mut self.variables.unindexed;
            return visit_words(text, |range, alphabet| {
                unindexed.insert(&text[range], alphabet)
            });
        }
        let mut letters = 0;
        for chunk in text.get_text().chunks(2 * WINDOW_BYTES) {
            if letters != 0 && Alphabet::count_ones(letters) >= MANY_LETTERS {
                letters = LETTERS;
                break;
            }
            letters |= get_alphabet(chunk) & LETTERS;
        }
        self.add_selected_words::<true>(text, Some(letters), |_| false, |_| {});
    }

    /// Adds the words of `text` that have a digit. If there are any, returns `text` with a placeholder for
    /// each, in `buffer`.
    #[inline]
    pub fn mask_digits<'b>(
        &mut self,
        text: Padded<'_>,
        buffer: &'b mut Vec<u8>,
    ) -> Option<&'b [u8]> {
        self.mask_words::<false>(text, |_| false, buffer)
    }

    /// Like [`Self::mask_digits`], and also for the ASCII words that `vocabulary` lacks.
    #[inline(never)]
    pub fn mask_rare_words<'b>(
        &mut self,
        text: Padded<'_>,
        vocabulary: &mut Vocabulary,
        buffer: &'b mut Vec<u8>,
    ) -> Option<&'b [u8]> {
        self.mask_words::<true>(
            text,
            #[inline(always)]
            |key| vocabulary.count_word(key),
            buffer,
        )
    }

    #[inline(always)]
    fn mask_words<'b, const IS_ALL: bool>(
        &mut self,
        text: Padded<'_>,
        is_constant: impl FnMut(u32) -> bool,
        buffer: &'b mut Vec<u8>,
    ) -> Option<&'b [u8]> {
        let text_length = text.get_text().len();
        if buffer.len() < text_length + PADDING_BYTES {
            buffer.resize(text_length + PADDING_BYTES, 0);
        }
        let output = buffer.as_mut_slice();
        let (mut copied_length, mut masked_length) = (0, 0);
        self.add_selected_words::<IS_ALL>(
            text,
            None,
            is_constant,
            #[inline(always)]
            |word| {
                masked_length = copy_range(text, copied_length..word.start, output, masked_length);
                output[masked_length] = PLACEHOLDER;
                (copied_length, masked_length) = (word.end, masked_length + 1);
            },
        );
        (copied_length > 0).then_some(())?;
        let masked_length = copy_range(text, copied_length..text_length, output, masked_length);
        Some(&output[..masked_length])
    }

    /// Adds the words with a digit and, if `IS_ALL`, the others unless `is_constant` accepts their key, and visits their
    /// ranges in order. `letters` is a superset of the ASCII letters of `text`. Without it, the words are being masked,
    /// and those without a digit are constant from the first window that is not ASCII on.
    #[inline(always)]
    fn add_selected_words<const IS_ALL: bool>(
        &mut self,
        text: Padded<'_>,
        letters: Option<Alphabet>,
        mut is_constant: impl FnMut(u32) -> bool,
        mut visit: impl FnMut(Range<usize>),
    ) {
        let (bytes, mut position) = (text.get_text(), 0);
        'windows: while position < bytes.len() {
            let mut window = Window::new(text, position);
            // A word at the window's end may go on, so the next window starts with it.
            let length = WINDOW_BYTES - (window.digits | window.letters).leading_ones() as usize;
            if window.non_ascii != 0 || length == 0 {
                break;
            }
            window.truncate(length);
            let words = window.digits | window.letters;
            let mut starts = if IS_ALL { words } else { window.digits };
            while starts != 0 {
                let below = starts.wrapping_sub(1) & !starts;
                // The addition's carry stops at the end of the word.
                let after = words.wrapping_add(below + 1) & !words;
                let start = if IS_ALL {
                    starts.trailing_zeros()
                } else {
                    ((!words & below) << 1 | 1).ilog2()
                };
                let (bits, end) = (after - (1 << start), after.trailing_zeros());
                starts &= !bits;
                let range = position + start as usize..position + end as usize;
                let classes = [window.digits & bits != 0, window.letters & bits != 0];
                if IS_ALL
                    && letters.is_none()
                    && !classes[0]
                    && is_constant(get_letters_key(text, range.clone()))
                {
                    continue;
                }
                self.add_ascii_word(text, range.clone(), classes, letters);
                visit(range.clone());
                if range.len() == UUID_HEAD_BYTES && starts_with_uuid(&bytes[range.start..]) {
                    for word in UUID_TAIL_WORDS {
                        let word = range.start + word.start..range.start + word.end;
                        let unindexed = &mut self.variables.unindexed;
                        unindexed.insert(&bytes[word.clone()], HEX_DIGITS);
                        unindexed.insert(&bytes[word.clone()], HEX_DIGITS & !DIGITS);
                        visit(word);
                    }
                    position = range.start + UUID_BYTES;
                    continue 'windows;
                }
            }
            position += length;
        }
        if position < bytes.len() {
            visit_words(&bytes[position..], |range, alphabet| {
                if alphabet & DIGITS != 0 || letters.is_some() {
                    let range = position + range.start..position + range.end;
                    self.add_word(&bytes[range.clone()], alphabet);
                    visit(range);
                }
            });
        }
    }

    #[inline(always)]
    fn add_ascii_word(
        &mut self,
        text: Padded<'_>,
        range: Range<usize>,
        [has_digit, has_letter]: [bool; 2],
        text_letters: Option<Alphabet>,
    ) {
        let word = &text.get_text()[range.clone()];
        if word.len() >= SHORT_WORD_BYTES {
            return self.add_long_word(word, has_digit && has_letter);
        }
        let letters = if has_letter {
            text_letters.unwrap_or_else(|| get_alphabet(word))
        } else {
            0
        };
        let alphabet = letters & LETTERS | if has_digit { DIGITS } else { 0 };
        if let Some(class) = Tokens::find_class(&mut self.variables, self.field, word, alphabet) {
            self.tokens.add(
                WordSlot {
                    start: range.start,
                    length: word.len(),
                    class,
                }
                .get_token(text),
            );
            visit_grams(word, alphabet, |key| {
                self.tokens.add(Token::from_gram(self.field, key))
            });
        }
    }

    /// `is_mixed` says that `word` has digits and letters.
    #[inline(never)]
    fn add_long_word(&mut self, word: &[u8], is_mixed: bool) {
        let (chunks, rest) = word.as_chunks();
        let is_hex = is_mixed && rest.is_empty() && chunks.iter().all(is_lowercase_hex);
        self.add_word(
            word,
            if is_hex {
                HEX_DIGITS
            } else {
                get_alphabet(word)
            },
        );
    }

    /// The event's trace ID is already in the trace directory, and its span IDs are in the word directory.
    #[inline(always)]
    fn add_word(&mut self, word: &[u8], alphabet: Alphabet) {
        let ids = [
            self.event.trace_id,
            self.event.span_id,
            self.event.parent_span_id,
        ];
        let id_index = if is_hex_id(word, alphabet) {
            find_id(word, ids)
        } else {
            None
        };
        match id_index {
            Some(0) => self.variables.indexed.insert(word, alphabet),
            Some(index) if word.len() == SPAN_ID_BYTES => self
                .variables
                .indexed
                .insert(word, alphabet | SPAN_IDS[index - 1]),
            Some(_) => self.variables.unindexed.insert(word, alphabet),
            None => Tokens::classify(&mut self.variables, self.field, word, alphabet, |token| {
                self.tokens.add(token)
            }),
        }
    }
}

/// The directory key of the word of ASCII letters at `range` of `text`.
#[inline(always)]
fn get_letters_key(text: Padded<'_>, range: Range<usize>) -> u32 {
    match range.len() {
        length @ ..SHORT_WORD_BYTES => get_short_word_key(fold_short_word(
            text.load_exact(range.start, length as isize),
        )),
        _ => get_word_key(&text.get_text()[range], LETTERS),
    }
}

/// The index in `ids` of the hex ID `word`, in any letter case.
#[inline]
fn find_id(word: &[u8], ids: [Option<&[u8]>; 3]) -> Option<usize> {
    let fold = |chunk: &[u8; 16]| u128::from_le_bytes(*chunk) | u128::from_le_bytes([0x20; 16]);
    // The IDs of an event have their hex digits in lower case.
    let is_equal = |id: &[u8]| {
        id.len() == word.len()
            && word
                .as_chunks()
                .0
                .iter()
                .zip(id.as_chunks().0)
                .all(|(word, id)| fold(word) == u128::from_le_bytes(*id))
    };
    ids.into_iter().position(|id| id.is_some_and(is_equal))
}

/// Copies `range` of `text` to `output` at `position`, and returns the position after it. The padding of
/// `output` may be overwritten.
#[inline(always)]
fn copy_range(text: Padded<'_>, range: Range<usize>, output: &mut [u8], position: usize) -> usize {
    let end = position + (range.end - range.start);
    output[position..position + SHORT_COPY_BYTES]
        .copy_from_slice(text.load::<SHORT_COPY_BYTES>(range.start));
    if range.end - range.start > SHORT_COPY_BYTES {
        output[position..end].copy_from_slice(&text.get_text()[range]);
    }
    end
}
