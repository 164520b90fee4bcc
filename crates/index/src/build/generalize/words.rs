//! The words of a field's values, found and counted once for all the details that are tried.

use crate::build::collect::{SHORT_TEMPLATE_BYTES, Value};
use crate::words::{DIGITS, visit_words};
use foldhash::HashMap;
use foldhash::fast::FixedState;
use std::hash::BuildHasher;
use std::ops::Range;

/// A start that fewer rows share is not worth a template.
const MIN_SHARED_ROWS: u32 = 6;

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
    pub is_counted: bool,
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

    /// For each of `values`, the length of its longest start that ends in a constant word, and that at least
    /// `min_count` rows have. Words with a lower count are variables. Call it after [`FieldWords::count_rows`].
    ///
    /// Messages are often a fixed text and then any error. As plain words, one of them would put the fixed text in the
    /// word directory, and a search for that would read the whole block.
    pub fn find_shared_lengths(&self, values: &[&Value], min_count: u32) -> Vec<usize> {
        let list_starts = |index: usize| {
            let mut hash = 0;
            let words = self.get_words(index).iter();
            words
                .take_while(|word| usize::from(word.end) <= SHORT_TEMPLATE_BYTES)
                .filter_map(move |word| {
                    let constant =
                        (word.count >= min_count).then(|| &values[index].text[word.get_range()]);
                    hash = FixedState::with_seed(hash).hash_one(constant);
                    constant.map(|_| (hash, usize::from(word.end)))
                })
        };
        let mut row_counts: HashMap<u64, u32> = HashMap::default();
        for (index, value) in values.iter().enumerate() {
            for (hash, _) in list_starts(index) {
                *row_counts.entry(hash).or_default() += value.count;
            }
        }
        let find_length = |index| {
            list_starts(index)
                .take_while(|(hash, _)| row_counts[hash] >= min_count.max(MIN_SHARED_ROWS))
                .last()
                .map_or(0, |(_, length)| length)
        };
        (0..values.len()).map(find_length).collect()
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
