//! Decides from a shape's templates whether a phrase can span its values, as [`Spanning`] defines that.

use crate::index::dictionary::{
    Dictionary, FieldKey, Kind, PLACEHOLDER, STANDALONE_PLACEHOLDER, Shape,
};
use crate::index::words::get_alphabet;
use insitu_query::filter::{RequiredWord, Spanning};
use insitu_query::words::{find_last_word, find_words};
use std::sync::OnceLock;

/// Where a template may have the words of [`Spanning::words`]. Bit `i` stands for word `i` of the phrase, and so for
/// probe `i` of its predicate.
#[derive(Clone, Copy, Default)]
struct WordMasks {
    in_any_block: u16,
    /// Only in the blocks that the word's probe finds.
    in_probed_blocks: u16,
}

/// What one template can contribute to one phrase, computed on first use.
#[derive(Clone, Default)]
pub struct TemplateFacts {
    has_column_end: OnceLock<bool>,
    has_column_start: OnceLock<bool>,
    words: OnceLock<WordMasks>,
}

/// `None` if no row of `shape` can match, and else the probes that must find a block in which one does. `cache` is by
/// template, and may be shorter than the dictionary.
pub fn find_spanning_probes(
    spanning: &Spanning,
    dictionary: &Dictionary,
    shape: &Shape,
    cache: &[TemplateFacts],
) -> Option<u16> {
    let ids = || shape.templates.iter().map(|&id| id as usize);
    let has_end = |id: usize| {
        let compute = || has_column_end(spanning, dictionary, id);
        cache
            .get(id)
            .map_or_else(compute, |facts| *facts.has_column_end.get_or_init(compute))
    };
    let has_start = |id: usize| {
        let compute = || has_column_start(spanning, dictionary, id);
        cache.get(id).map_or_else(compute, |facts| {
            *facts.has_column_start.get_or_init(compute)
        })
    };
    if !ids().any(has_end) || !ids().any(has_start) {
        return None;
    }
    let mut found = WordMasks::default();
    for id in ids() {
        let compute = || find_word_masks(spanning, dictionary, id);
        let masks = cache
            .get(id)
            .map_or_else(compute, |facts| *facts.words.get_or_init(compute));
        found.in_any_block |= masks.in_any_block;
        found.in_probed_blocks |= masks.in_probed_blocks;
    }
    let required = spanning
        .words
        .iter()
        .fold(0, |mask, (index, _)| mask | 1 << index);
    let probes = required & !found.in_any_block;
    (probes & !found.in_probed_blocks == 0).then_some(probes)
}

/// Whether the unknown names of `field` may have any word of the phrase.
fn has_unknown_names(spanning: &Spanning, field: &FieldKey) -> bool {
    spanning.has_names && field.targets & FieldKey::ANONYMOUS != 0
}

/// Whether a variable of the template `id` may be one of `words`, at the edge where its text has the word `edge`.
fn may_have_variable(
    dictionary: &Dictionary,
    id: usize,
    edge: Option<&[u8]>,
    words: &[RequiredWord],
) -> bool {
    let variables = &dictionary.variables[id];
    let could_match = |word: &RequiredWord| {
        let alphabet = get_alphabet(&word.text);
        variables.indexed.could_match(word, alphabet)
            || variables.unindexed.could_match(word, alphabet)
    };
    let is_variable = dictionary.templates[id].kind != Kind::Masked
        || matches!(edge, Some(&[PLACEHOLDER] | STANDALONE_PLACEHOLDER));
    is_variable && words.iter().any(could_match)
}

fn has_column_end(spanning: &Spanning, dictionary: &Dictionary, id: usize) -> bool {
    let template = &dictionary.templates[id];
    has_unknown_names(spanning, &template.field)
        || spanning.has_names && spanning.has_column_end(&template.field.name)
        || spanning.has_column_end(&template.text)
        || dictionary.choices[id]
            .iter()
            .any(|choice| spanning.has_column_end(choice))
        || may_have_variable(
            dictionary,
            id,
            find_last_word(&template.text),
            &spanning.column_ends,
        )
}

fn has_column_start(spanning: &Spanning, dictionary: &Dictionary, id: usize) -> bool {
    let text = &dictionary.templates[id].text;
    let first_word = find_words(text).next().map(|range| &text[range]);
    let starts = spanning.column_starts.as_deref().unwrap_or_default();
    spanning.has_column_start(text)
        || dictionary.choices[id]
            .iter()
            .any(|choice| spanning.has_column_start(choice))
        || may_have_variable(dictionary, id, first_word, starts)
}

fn find_word_masks(spanning: &Spanning, dictionary: &Dictionary, id: usize) -> WordMasks {
    let template = &dictionary.templates[id];
    let variables = &dictionary.variables[id];
    let mut masks = WordMasks::default();
    for (index, word) in &spanning.words {
        let alphabet = get_alphabet(&word.text);
        let is_in_any_block = has_unknown_names(spanning, &template.field)
            || variables.unindexed.could_match(word, alphabet)
            || spanning.has_names && word.occurs_in(&template.field.name)
            || word.occurs_in(&template.text)
            || dictionary.choices[id]
                .iter()
                .any(|choice| word.occurs_in(choice));
        masks.in_any_block |= u16::from(is_in_any_block) << index;
        masks.in_probed_blocks |= u16::from(variables.indexed.could_match(word, alphabet)) << index;
    }
    masks
}
