//! The words of a field's values, found and counted once for all the details that are tried.

use crate::index::build::collect::Value;
use crate::index::words::{DIGITS, visit_words};
use foldhash::HashMap;
use std::ops::Range;

#[derive(Clone, Copy)]
pub struct Word {
    /// In the value's text, which is a template of limited length.
    start: u16,
    end: u16,
    /// 0 for a word with a digit. Otherwise the number of times that the field's rows have the word, or 1 until
    /// [`FieldWords::count_rows`].
    pub count: u32,
}

impl Word {
    pub fn get_range(self) -> Range<usize> {
        self.start.into()..self.end.into()
    }
}

pub struct FieldWords {
    words: Vec<Word>,
    /// By value, and then the end: where its words start.
    starts: Vec<u32>,
    is_counted: bool,
}

impl FieldWords {
    pub fn new(values: &[&Value]) -> FieldWords {
        let (mut words, mut starts) = (Vec::new(), vec![0]);
        for value in values {
            visit_words(&value.text, |range, alphabet| {
                let count = u32::from(alphabet & DIGITS == 0);
                words.push(Word {
                    start: range.start as u16,
                    end: range.end as u16,
                    count,
                });
            });
            starts.push(words.len() as u32);
        }
        FieldWords {
            words,
            starts,
            is_counted: false,
        }
    }

    pub fn get_words(&self, value_index: usize) -> &[Word] {
        &self.words[self.starts[value_index] as usize..self.starts[value_index + 1] as usize]
    }

    /// `values` are those of [`FieldWords::new`].
    pub fn count_rows(&mut self, values: &[&Value]) {
        if std::mem::replace(&mut self.is_counted, true) {
            return;
        }
        // A word's count is first its index in `counts`, whose first entry is for the words with digits.
        let (mut indexes, mut counts) = (HashMap::<&[u8], u32>::default(), vec![0u32]);
        for (value, range) in values.iter().zip(self.starts.windows(2)) {
            for word in self.words[range[0] as usize..range[1] as usize]
                .iter_mut()
                .filter(|word| word.count > 0)
            {
                word.count = *indexes
                    .entry(&value.text[word.get_range()])
                    .or_insert_with(|| {
                        counts.push(0);
                        counts.len() as u32 - 1
                    });
                counts[word.count as usize] += value.count;
            }
        }
        self.words
            .iter_mut()
            .for_each(|word| word.count = counts[word.count as usize]);
    }
}
