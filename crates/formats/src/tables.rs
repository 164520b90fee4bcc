//! What is known about particular loggers, servers and languages, as data. No other module names a product.
//!
//! Each row has an example and a counterexample in the tests' case files.

pub mod conventions;
pub mod crashes;
pub mod ids;
pub mod layouts;
pub mod levels;
pub mod names;
pub mod paths;
pub mod records;
pub mod times;

use crate::scan::{load_short_word, match_range};
use foldhash::HashMap;
use std::sync::OnceLock;
use wide::u8x16;

/// Maps words of up to 16 bytes to values, ignoring ASCII letter case.
pub struct WordTable<T: 'static> {
    /// A value, and its words separated by white space.
    rows: &'static [(T, &'static str)],
    index: OnceLock<HashMap<u128, T>>,
}

impl<T: Copy> WordTable<T> {
    pub const fn new(rows: &'static [(T, &'static str)]) -> WordTable<T> {
        WordTable {
            rows,
            index: OnceLock::new(),
        }
    }

    #[inline]
    pub fn get(&self, word: &[u8]) -> Option<T> {
        self.index
            .get_or_init(|| self.build_index())
            .get(&fold_word(word)?)
            .copied()
    }

    pub fn contains(&self, word: &[u8]) -> bool {
        self.get(word).is_some()
    }

    #[cold]
    fn build_index(&self) -> HashMap<u128, T> {
        let mut index = HashMap::default();
        for &(value, words) in self.rows {
            for word in words.split_whitespace() {
                index.insert(
                    fold_word(word.as_bytes()).expect("a table's words have at most 16 bytes"),
                    value,
                );
            }
        }
        index
    }
}

/// `word` in lower case, padded with zeros. Returns `None` if it has more than 16 bytes or ends in a zero.
#[inline]
fn fold_word(word: &[u8]) -> Option<u128> {
    word.last().filter(|&&byte| byte != 0 && word.len() <= 16)?;
    let block = u8x16::from_array(load_short_word(word).to_le_bytes());
    Some(u128::from_le_bytes(
        (block | match_range(block, b'A', b'Z') & u8x16::splat(0x20)).to_array(),
    ))
}

#[inline(always)]
pub fn starts_with_any(text: &[u8], prefixes: &[&str]) -> bool {
    prefixes.iter().any(|prefix| {
        text.first() == prefix.as_bytes().first() && text.starts_with(prefix.as_bytes())
    })
}

#[inline(always)]
pub fn ends_with_any(text: &[u8], suffixes: &[&str]) -> bool {
    suffixes
        .iter()
        .any(|suffix| text.last() == suffix.as_bytes().last() && text.ends_with(suffix.as_bytes()))
}

#[inline(always)]
pub fn equals_any(text: &[u8], words: &[&str]) -> bool {
    words.iter().any(|word| text == word.as_bytes())
}
