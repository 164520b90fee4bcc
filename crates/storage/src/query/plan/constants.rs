//! A segment's constant text for one selection: which templates have a word, and the lists of choices on demand.

use super::outcome::Outcome;
use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use insitu_index::choices::Choices;
use insitu_index::codec::{Result, ensure};
use insitu_index::decimal::{Decimal, DecimalText};
use insitu_index::dictionary::{Dictionary, Kind};
use insitu_index::directory::Entry;
use insitu_index::segment::Segment;
use insitu_index::shape_table::ShapeTable;
use insitu_index::summary::is_listed_constant;
use insitu_index::words::{Alphabet, get_alphabet, get_word_key};
use insitu_model::store::Work;
use insitu_query::filter::{RequiredWord, WordKind};
use parking_lot::Mutex;
use std::sync::{Arc, OnceLock};

/// Bounds the memory that a corrupt directory can take.
const MAX_TEMPLATE_COUNT: u32 = 1 << 22;

/// The key of `word` in the directory of constants, if that can have it.
pub fn get_constant_key(word: &RequiredWord, alphabet: Alphabet) -> Option<u32> {
    (word.kind == WordKind::Whole && is_listed_constant(&word.text, alphabet))
        .then(|| get_word_key(&word.text, alphabet))
}

/// The templates whose texts or choices have the words of a selection.
#[derive(Default)]
pub struct ConstantWords {
    /// The keys that were looked up, in ascending order.
    keys: Vec<u32>,
    /// In ascending order, with templates in place of blocks.
    entries: Vec<Entry>,
    /// For each key, the templates of its entries.
    templates: Vec<FixedBitSet>,
}

impl ConstantWords {
    /// Adds the templates of `keys`, which ascend. `has_digit` says whether their words have one.
    pub fn look_up(
        &mut self,
        segment: &Segment,
        keys: Vec<u32>,
        has_digit: bool,
        work: &Work,
    ) -> Result<()> {
        let directory = match has_digit {
            true => &segment.header.summary.constant_ids,
            false => &segment.header.summary.constants,
        };
        (self.entries).extend(directory.find_entries(&segment.reader, &keys, work)?);
        self.entries.sort_unstable();
        self.keys.extend(keys);
        self.keys.sort_unstable();
        self.keys.dedup();
        self.templates = vec![FixedBitSet::new(); self.keys.len()];
        for entry in self.entries.iter().rev() {
            ensure(entry.get_block() < MAX_TEMPLATE_COUNT, "constant")?;
            if let Ok(index) = self.keys.binary_search(&entry.get_key()) {
                self.templates[index].grow_and_insert(entry.get_block() as usize);
            }
        }
        Ok(())
    }

    /// The entries of `key`, or `None` if it was not looked up.
    #[inline]
    pub fn find_entries(&self, key: Option<u32>) -> Option<&[Entry]> {
        let key = key.filter(|key| self.keys.binary_search(key).is_ok())?;
        let start = (self.entries).partition_point(|entry| entry.get_key() < key);
        let end = (self.entries).partition_point(|entry| entry.get_key() <= key);
        Some(&self.entries[start..end])
    }
}

/// By the address of a predicate and a template of masked choices: the outcome of each choice.
type ChoiceOutcomes = HashMap<(usize, usize), Arc<[Outcome]>>;

pub struct Constants<'a> {
    pub segment: &'a Segment,
    pub table: Arc<ShapeTable>,
    words: ConstantWords,
    work: &'a Work,
    /// One for each of the table's `choice_lists`. `None` if it is damaged.
    choices: Vec<OnceLock<Option<Arc<Choices>>>>,
    pub choice_outcomes: Mutex<ChoiceOutcomes>,
}

impl<'a> Constants<'a> {
    pub fn new(
        segment: &'a Segment,
        table: Arc<ShapeTable>,
        words: ConstantWords,
        work: &'a Work,
    ) -> Constants<'a> {
        Constants {
            choices: table.choice_lists.iter().map(|_| OnceLock::new()).collect(),
            choice_outcomes: Mutex::default(),
            segment,
            table,
            words,
            work,
        }
    }

    #[inline]
    pub fn get_dictionary(&self) -> &Dictionary {
        &self.table.dictionary
    }

    /// False if neither the text nor a choice of the template `id` has `word`. Reads neither.
    pub fn may_have_word(&self, id: usize, word: &RequiredWord) -> bool {
        let alphabet = get_alphabet(&word.text);
        self.may_have_keyed_word(id, word, alphabet, get_constant_key(word, alphabet))
    }

    /// [`Self::may_have_word`] for a `word` whose `alphabet` and [`get_constant_key`] are known.
    #[inline]
    pub fn may_have_keyed_word(
        &self,
        id: usize,
        word: &RequiredWord,
        alphabet: Alphabet,
        key: Option<u32>,
    ) -> bool {
        match key.and_then(|key| self.words.keys.binary_search(&key).ok()) {
            Some(index) => self.words.templates[index].contains(id),
            None => (self.table.find_choice_list(id as u32)).is_none_or(|index| {
                self.table.choice_lists[index]
                    .words
                    .could_match(word, alphabet)
            }),
        }
    }

    /// Reads the list on first use. `None` if `template` has none, or if it is damaged, after which
    /// [`Self::check_choices`] fails.
    #[inline]
    pub fn get_choices(&self, template: u32) -> Option<&Choices> {
        let index = self.table.find_choice_list(template)?;
        let read_choices = || {
            (self
                .table
                .load_choices(index, &self.segment.reader, self.work))
            .inspect_err(|error| self.segment.mark_damaged(error))
            .ok()
        };
        self.choices[index].get_or_init(read_choices).as_deref()
    }

    /// Whether some predicate is unknown for a masked choice that has been decided so far.
    pub fn has_unknown_choices(&self) -> bool {
        let lists = self.choice_outcomes.lock();
        let mut outcomes = lists.values().flat_map(|outcomes| &**outcomes);
        outcomes.any(|outcome| matches!(outcome, Outcome::Unknown(_)))
    }

    /// Fails if a list that was needed so far is damaged.
    pub fn check_choices(&self) -> Result<()> {
        let mut lists = self.choices.iter().filter_map(OnceLock::get);
        ensure(lists.all(Option::is_some), "choice list")
    }

    /// Whether the text or a choice of the template `id` passes `test`, which implies that it has one of `words`.
    pub fn has_passing_text(
        &self,
        id: usize,
        words: &[RequiredWord],
        test: impl Fn(&[u8]) -> bool,
    ) -> bool {
        words.iter().any(|word| self.may_have_word(id, word))
            && (test(&self.get_dictionary().templates[id].text)
                || (self.get_choices(id as u32)).is_some_and(|choices| choices.iter().any(test)))
    }

    /// The value or the masked choice of a row that has `number` in the column of `template`.
    #[inline]
    pub fn get_text<'b>(
        &'b self,
        template: u32,
        number: Decimal,
        buffer: &'b mut DecimalText,
    ) -> &'b [u8] {
        match self.get_dictionary().templates[template as usize].kind {
            Kind::Choice | Kind::MaskedChoice => self
                .get_choices(template)
                .and_then(|choices| choices.get(number.get_mantissa() as usize))
                .unwrap_or_default(),
            _ => number.format(buffer),
        }
    }
}
