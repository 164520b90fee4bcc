//! The entries of the word directory while a segment is built.

use super::budget::Budget;
use crate::build::row::ANONYMOUS_FIELD;
use crate::directory::{Entry, KEY_BITS, sort_by_directory_key};
use crate::grams::visit_grams;
use crate::sectors::{ANY_SECTOR, SECTOR_BITS, combine_sectors, create_position};
use crate::words::{
    ADDRESS_CLASS, Alphabet, DIGITS, GRAM_CLASS, SPAN_ID_BYTES, SPAN_ID_CLASSES, Variables,
    get_length_class, get_word_key,
};
use foldhash::HashMap;
use insitu_formats::scan::is_lowercase_hex;

/// Numbers up to this length occur in nearly every block, so their entries would exclude nothing.
const MAX_COMMON_NUMBER_LENGTH: usize = 3;
/// Words up to this length are in so many blocks that their entries exclude little.
const MAX_SHORT_WORD_LENGTH: u32 = 4;
/// Longer numbers are usually IDs, which filters search for. Shorter ones in a column are mostly compared.
const MAX_MEASURE_LENGTH: u32 = 6;
const MIN_SHORT_ID_LENGTH: u32 = MAX_MEASURE_LENGTH + 1;
/// Words from this length on are IDs and hashes, for which a search is otherwise a scan.
const MIN_LONG_ID_LENGTH: u32 = 20;
const POSITION_BITS: u32 = 16;
pub const MAX_BLOCK_COUNT: usize = 1 << (POSITION_BITS - SECTOR_BITS);
const LENGTH_BITS: u32 = 6;
/// A class is a field, a bit for words without a digit, and a length class: the unit in which words are left out of
/// the directory. The bit keeps a search for a plain word indexed where random IDs of its length are left out.
const FIELD_SHIFT: u32 = LENGTH_BITS + 1;
const CLASS_BITS: u32 = u64::BITS - KEY_BITS - POSITION_BITS;
/// One bit for each class within a field: set for long words with a digit, addresses and span IDs.
const ID_CLASSES: u128 = (u64::MAX << MIN_SHORT_ID_LENGTH & !(1 << GRAM_CLASS)) as u128;
/// A result of [`find_share`].
const SHORT_ID_SHARE: usize = 3;
const RECENT_COUNT: usize = 1 << 14;
/// The approximate sizes of a key's first entry and of each further one.
const FIRST_ENTRY_BITS: u64 = 22;
const FURTHER_ENTRY_BITS: u64 = 5;

/// From the high bits: the key, the position of [`crate::sectors`] and the class.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Token(u64);

impl Token {
    /// A token without a key.
    #[inline(always)]
    pub fn from_class(field: usize, length_class: u32) -> Token {
        Token((field as u64) << FIELD_SHIFT | u64::from(length_class))
    }

    /// The token of `address`, which is in a value of `field`.
    #[inline]
    pub fn from_address(field: usize, address: &[u8]) -> Token {
        Token::from_class(field, ADDRESS_CLASS).with_key(get_word_key(address, DIGITS))
    }

    #[inline]
    pub fn from_gram(field: usize, key: u32) -> Token {
        Token::from_class(field, GRAM_CLASS).with_key(key)
    }

    /// `self` has only a class.
    #[inline(always)]
    pub fn with_key(self, key: u32) -> Token {
        Token(u64::from(key) << (POSITION_BITS + CLASS_BITS) | self.0)
    }

    fn get_key(self) -> u32 {
        (self.0 >> (POSITION_BITS + CLASS_BITS)) as u32
    }

    fn get_class(self) -> u32 {
        self.0 as u32 % (1 << CLASS_BITS)
    }

    fn to_entry(self) -> Entry {
        Entry::new(
            self.get_key(),
            (self.0 >> CLASS_BITS) as u32 % (1 << POSITION_BITS),
        )
    }
}

pub struct Tokens {
    /// The position bits of added tokens: for IDs and addresses, and for other words, most of which are in many sectors.
    positions: [u64; 2],
    pub added_count: usize,
    pub last_added: Token,
    tokens: Vec<Token>,
    /// A direct-mapped cache that removes most repeats before they take memory.
    recent: Box<[Token; RECENT_COUNT]>,
}

impl Default for Tokens {
    fn default() -> Tokens {
        Tokens {
            positions: [0; 2],
            added_count: 0,
            last_added: Token::default(),
            tokens: Vec::new(),
            recent: vec![Token(u64::MAX); RECENT_COUNT]
                .try_into()
                .ok()
                .expect("the length is RECENT_COUNT"),
        }
    }
}

impl Tokens {
    /// Adds `word` to `variables`, and passes the tokens that the directory should have for it to `add`.
    #[inline]
    pub fn classify(
        variables: &mut Variables,
        field: usize,
        word: &[u8],
        alphabet: Alphabet,
        mut add: impl FnMut(Token),
    ) {
        if let Some(class) = Tokens::find_class(variables, field, word, alphabet) {
            add(class.with_key(get_word_key(word, alphabet)));
            visit_grams(word, alphabet, |key| add(Token::from_gram(field, key)));
        }
    }

    /// Like [`Tokens::classify`], but it returns the word's token without a key. The caller adds the grams.
    #[inline(always)]
    pub fn find_class(
        variables: &mut Variables,
        field: usize,
        word: &[u8],
        alphabet: Alphabet,
    ) -> Option<Token> {
        if word.len() <= MAX_COMMON_NUMBER_LENGTH && alphabet & !DIGITS == 0
            || field >> (CLASS_BITS - FIELD_SHIFT) != 0
        {
            variables.unindexed.insert(word, alphabet);
            return None;
        }
        variables.indexed.insert_with_grams(word, alphabet);
        let digit_bit = u32::from(alphabet & DIGITS == 0) << LENGTH_BITS;
        Some(Token::from_class(
            field,
            digit_bit | get_length_class(word, alphabet),
        ))
    }

    /// Adds `id`, which is an event's span ID if `index` is 0 and its parent span ID if it is 1. Returns false for an
    /// ID that the directory does not take.
    #[inline(always)]
    pub fn add_span_id(&mut self, index: usize, id: Option<&[u8]>) -> bool {
        let id = id.and_then(|id| <&[u8; SPAN_ID_BYTES]>::try_from(id).ok());
        let Some(id) = id.filter(|id| is_lowercase_hex(id)) else {
            return false;
        };
        let class = Token::from_class(ANONYMOUS_FIELD, SPAN_ID_CLASSES[index]);
        // The alphabet of digits skips the case folding, which `id` does not need.
        self.add(class.with_key(get_word_key(id, DIGITS)));
        true
    }

    #[inline(always)]
    pub fn add(&mut self, token: Token) {
        (self.added_count, self.last_added) = (self.added_count + 1, token);
        let is_id = ID_CLASSES >> (token.0 % (1 << FIELD_SHIFT)) & 1 == 1;
        let token = Token(token.0 | self.positions[usize::from(!is_id)]);
        let slot = &mut self.recent[token.get_key() as usize % RECENT_COUNT];
        let is_repeat = std::mem::replace(slot, token) == token;
        // A branch on `is_repeat` would be unpredictable, and would wait for the cache miss of `slot`.
        self.tokens.push(token);
        (self.tokens).truncate(self.tokens.len() - usize::from(is_repeat));
    }

    /// Sets where the tokens that are added next belong.
    #[inline(always)]
    pub fn set_position(&mut self, block: u32, sector: u32) {
        self.positions = [sector, ANY_SECTOR]
            .map(|sector| u64::from(create_position(block, sector)) << CLASS_BITS);
    }

    pub fn reserve(&mut self, factor: usize) {
        self.tokens.reserve_exact(self.tokens.len() * factor);
    }

    pub fn get_memory_size(&self) -> usize {
        size_of_val(self.tokens.as_slice())
    }

    /// Leaves out the classes that cost most for their use until the rest fits in about `max_bytes`. Addresses,
    /// grams and IDs may take their shares of `budget` more. `has_columns` is by field. Returns the sorted entries, and for each field the
    /// masks of the length classes that were left out: of words with a digit, and of those without.
    pub fn finish(
        mut self,
        has_columns: &[bool],
        max_bytes: u64,
        budget: &Budget,
    ) -> (Vec<Entry>, Vec<[u64; 2]>) {
        sort_by_directory_key(&mut self.tokens, Token::get_key);
        let mut dropped_by_field = vec![[0u64; 2]; has_columns.len()];
        let dropped_lengths = dropped_by_field.as_flattened_mut();
        let mut shares = [
            budget.address_bytes,
            budget.gram_bytes,
            budget.long_id_bytes,
            budget.short_id_bytes,
        ];
        // The span IDs that are kept although they were next to be left out.
        let mut spared_bits = 0;
        loop {
            let mut share_bits = [0; 4];
            let total_bits = self.estimate_bits(|class, bits| {
                if let Some(share) = find_share(class) {
                    share_bits[share] += bits;
                }
            });
            let get_free_bits = |share: usize| share_bits[share].min(8 * shares[share]);
            let free_bits = (0..shares.len()).map(get_free_bits).sum::<u64>() + spared_bits;
            let excess_bits @ 1.. = total_bits.saturating_sub(8 * max_bytes + free_bits) else {
                break;
            };
            let mut class_bits: HashMap<u32, u64> = HashMap::default();
            self.estimate_bits(|class, bits| *class_bits.entry(class).or_default() += bits);
            let mut classes: Vec<(u64, u32)> = class_bits
                .into_iter()
                .map(|(class, bits)| (bits, class))
                .collect();
            classes.sort_unstable_by_key(|&(bits, class)| {
                let is_free =
                    find_share(class).is_some_and(|share| share_bits[share] <= 8 * shares[share]);
                (
                    bits * get_cost_factor(class, has_columns) * u64::from(!is_free),
                    class,
                )
            });
            // Classes can share words, so the saving may be smaller than their sum, and the loop repeats.
            let mut saved_bits = 0;
            while saved_bits < excess_bits
                && let Some((bits, class)) = classes.pop()
            {
                if class % (1 << LENGTH_BITS) == SPAN_ID_CLASSES[0]
                    && bits <= 8 * budget.span_id_bytes
                {
                    saved_bits += bits.saturating_sub(spared_bits);
                    spared_bits = spared_bits.max(bits);
                    continue;
                }
                if let Some(share) = find_share(class) {
                    let excess = share_bits[share].saturating_sub(8 * shares[share]);
                    // Once a share fits, its other classes stay, and leaving them out would save nothing.
                    if excess == 0 {
                        continue;
                    }
                    if share == SHORT_ID_SHARE
                        && !has_columns[(class >> FIELD_SHIFT) as usize]
                        && share_bits[share] <= 8 * budget.max_short_id_bytes
                    {
                        shares[share] = share_bits[share].div_ceil(8);
                        saved_bits += excess;
                        continue;
                    }
                    share_bits[share] -= bits.min(share_bits[share]);
                    saved_bits += bits.min(excess);
                } else {
                    saved_bits += bits;
                }
                dropped_lengths[(class >> LENGTH_BITS) as usize] |=
                    1 << (class % (1 << LENGTH_BITS));
            }
            self.tokens.retain(|token| {
                let class = token.get_class();
                dropped_lengths[(class >> LENGTH_BITS) as usize] >> (class % (1 << LENGTH_BITS)) & 1
                    == 0
            });
        }
        let span_classes = SPAN_ID_CLASSES.iter().map(|class| 1 << class).sum::<u64>();
        let dropped_span_classes = dropped_lengths[2 * ANONYMOUS_FIELD] & span_classes;
        for lengths in dropped_lengths {
            *lengths |= dropped_span_classes;
        }
        let mut entries = Vec::from_iter(self.tokens.into_iter().map(Token::to_entry));
        combine_sectors(&mut entries);
        (entries, dropped_by_field)
    }

    /// The size of the directory without sectors, which come on top of the budget. `visit` gets each entry's size, with the first class that has the entry.
    fn estimate_bits(&self, mut visit: impl FnMut(u32, u64)) -> u64 {
        let (mut total, mut previous) = (0, None::<Token>);
        let get_key_and_block = |token: Token| token.0 >> (CLASS_BITS + SECTOR_BITS);
        for &token in &self.tokens {
            let bits = match previous.replace(token) {
                Some(previous) if get_key_and_block(previous) == get_key_and_block(token) => {
                    continue;
                }
                Some(previous) if previous.get_key() == token.get_key() => FURTHER_ENTRY_BITS,
                _ => FIRST_ENTRY_BITS,
            };
            visit(token.get_class(), bits);
            total += bits;
        }
        total
    }
}

/// The index of the share of the budget that `class` has beside that of all words: for addresses, grams, long IDs
/// or short IDs.
#[inline]
fn find_share(class: u32) -> Option<usize> {
    match class % (1 << LENGTH_BITS) {
        ADDRESS_CLASS => Some(0),
        GRAM_CLASS => Some(1),
        MIN_LONG_ID_LENGTH..GRAM_CLASS => Some(2),
        MIN_SHORT_ID_LENGTH..MIN_LONG_ID_LENGTH if class >> LENGTH_BITS & 1 == 0 => {
            Some(SHORT_ID_SHARE)
        }
        _ => None,
    }
}

/// The factor on the size of `class` when classes are ranked. It is high if filters lose little without the class.
fn get_cost_factor(class: u32, has_columns: &[bool]) -> u64 {
    match class % (1 << LENGTH_BITS) {
        ADDRESS_CLASS | GRAM_CLASS => 1,
        // Words without a digit.
        _ if class >> LENGTH_BITS & 1 == 1 => 1,
        ..=MAX_MEASURE_LENGTH if has_columns[(class >> FIELD_SHIFT) as usize] => 64,
        1..=MAX_SHORT_WORD_LENGTH => 32,
        length_class if length_class == SPAN_ID_CLASSES[1] => 32,
        length_class if length_class == SPAN_ID_CLASSES[0] => 6,
        MIN_LONG_ID_LENGTH.. => 1,
        _ => 4,
    }
}
