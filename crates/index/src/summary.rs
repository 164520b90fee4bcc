//! What rules a segment out before its shape table is read.

use super::codec::Result;
use super::dictionary::{Attributes, Dictionary, FieldKey, Kind};
use super::directory::{Directory, Entry, Granularity};
use super::section::SectionWriter;
use super::words::{Alphabet, DIGITS, Variables, WordSet, get_word_key, visit_words};
use foldhash::HashSet;
use insitu_formats::Level;
use insitu_query::words::{find_words, fold_case, has_non_ascii_i, with_folded_case};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io::Write;

/// The names of more services than fit in this size are left to the shape table.
const MAX_SERVICE_BYTES: usize = 2 << 10;
const MAX_KEY_WORD_BYTES: usize = 1 << 10;

/// Whether a directory of a [`Summary`] has the case-folded `word`, if a text or a choice has it. A long word with a digit is
/// an ID, for which a search would otherwise read every list of choices.
#[inline]
pub fn is_listed_constant(word: &[u8], alphabet: Alphabet) -> bool {
    const MIN_ID_LENGTH: usize = 6;
    alphabet & DIGITS == 0 || word.len() >= MIN_ID_LENGTH
}

/// Stays in memory, and has a bounded size but for the page offsets of `constants`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    pub shape_count: u32,
    pub levels: BTreeSet<Level>,
    /// The services that events name themselves. `None` if not all are known.
    pub services: Option<BTreeSet<Box<[u8]>>>,
    /// The union over all templates.
    pub variables: Variables,
    /// The case-folded words of all texts and choices.
    pub constant_words: WordSet,
    /// For each of those words that has no digit, the IDs of its templates in place of block numbers.
    pub constants: Directory,
    /// The same for the others that pass [`is_listed_constant`]. They can be far more.
    pub constant_ids: Directory,
    /// Some name or value has a letter that is not ASCII and folds to `i`.
    pub has_non_ascii_i: bool,
    /// The case-folded first word of each name in the shapes whose values are not closed. `None` if not all are known.
    key_words: Option<BTreeSet<Box<[u8]>>>,
}

impl Summary {
    /// Whether a name that starts with `folded_word` may follow a value with only white space between them.
    pub fn may_have_key(&self, folded_word: &[u8]) -> bool {
        (self.key_words.as_ref()).is_none_or(|words| words.contains(folded_word))
    }

    /// Writes the pages of `constants`. Also returns, by template, the case-folded words of its text and choices.
    pub fn write(
        writer: &mut SectionWriter<impl Write>,
        dictionary: &Dictionary,
    ) -> Result<(Summary, Vec<WordSet>)> {
        let shapes = dictionary.shapes.iter();
        let mut summary = Summary {
            shape_count: shapes.len() as u32,
            levels: shapes.filter_map(|shape| shape.attributes.level).collect(),
            services: list_services(dictionary),
            key_words: list_key_words(dictionary),
            ..Summary::default()
        };
        // Of the words without a digit, and of those with one.
        let mut entries = [Vec::new(), Vec::new()];
        let mut word_sets = Vec::new();
        let mut keys = HashSet::default();
        for (id, template) in (0..).zip(&dictionary.templates) {
            let mut words = WordSet::default();
            for text in dictionary.list_choices(id).chain([&*template.text]) {
                summary.has_non_ascii_i |= has_non_ascii_i(text);
                with_folded_case(text, |text| {
                    visit_words(text, |range, alphabet| {
                        words.insert(&text[range.clone()], alphabet);
                        if is_listed_constant(&text[range.clone()], alphabet) {
                            let key = get_word_key(&text[range], alphabet);
                            keys.insert((key, alphabet & DIGITS != 0));
                        }
                    })
                });
            }
            for (key, has_digit) in keys.drain() {
                entries[usize::from(has_digit)].push(Entry::new(key, id));
            }
            keys.shrink_to(64);
            summary.has_non_ascii_i |= has_non_ascii_i(&template.field.name);
            summary.variables.extend(dictionary.variables[id as usize]);
            summary.constant_words.extend(words);
            word_sets.push(words);
        }
        summary.has_non_ascii_i |= summary.variables.has_non_ascii_i();
        let ([words, ids], template_count) = (entries, dictionary.templates.len());
        summary.constant_ids =
            Directory::write_entries(writer, ids, template_count, Granularity::Block)?;
        summary.constants =
            Directory::write_entries(writer, words, template_count, Granularity::Block)?;
        Ok((summary, word_sets))
    }
}

fn list_key_words(dictionary: &Dictionary) -> Option<BTreeSet<Box<[u8]>>> {
    let open_shapes = (dictionary.shapes.iter())
        .filter(|shape| !shape.attributes.has(Attributes::HAS_CLOSED_VALUES));
    let templates =
        HashSet::from_iter(open_shapes.flat_map(|shape| shape.templates.iter().copied()));
    let mut words = BTreeSet::new();
    let mut size = 0;
    for id in templates {
        let field = &dictionary.templates[id as usize].field;
        if let Some(first) = find_words(&field.name).next() {
            size += usize::from(words.insert(fold_case(&field.name[first.clone()]).into()))
                * first.len();
        }
        if field.targets & FieldKey::ANONYMOUS != 0 || size > MAX_KEY_WORD_BYTES {
            return None;
        }
    }
    Some(words)
}

fn list_services(dictionary: &Dictionary) -> Option<BTreeSet<Box<[u8]>>> {
    let mut services = BTreeSet::new();
    let mut size = 0;
    for (id, template) in (0..).zip(&dictionary.templates) {
        if template.field.targets & FieldKey::SERVICE == 0 {
            continue;
        }
        if !matches!(template.kind, Kind::Exact | Kind::Choice) {
            return None;
        }
        let text = (template.kind == Kind::Exact).then_some(&*template.text);
        for name in dictionary.list_choices(id).chain(text) {
            size += usize::from(services.insert(name.into())) * name.len();
            if size > MAX_SERVICE_BYTES {
                return None;
            }
        }
    }
    Some(services)
}
