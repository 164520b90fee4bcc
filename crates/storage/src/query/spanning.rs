//! Decides from a shape's templates whether a phrase can span its values, as [`Spanning`] defines that.

use super::constants::Constants;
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
    constants: &Constants<'_>,
    shape: &Shape,
    cache: &[TemplateFacts],
) -> Option<u16> {
    let ids = || shape.templates.iter().map(|&id| id as usize);
    let has_end = |id: usize| {
        let compute = || has_column_end(spanning, constants, id);
        cache
            .get(id)
            .map_or_else(compute, |facts| *facts.has_column_end.get_or_init(compute))
    };
    let has_start = |id: usize| {
        let compute = || has_column_start(spanning, constants, id);
        cache.get(id).map_or_else(compute, |facts| {
            *facts.has_column_start.get_or_init(compute)
        })
    };
    if !ids().any(has_end) || !ids().any(has_start) {
        return None;
    }
    let mut found = WordMasks::default();
    for id in ids() {
        let compute = || find_word_masks(spanning, constants, id);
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

/// Whether a variable of the template `id` may be one of `words`, at the edge of its text that `find_edge` finds.
fn may_have_variable(
    dictionary: &Dictionary,
    id: usize,
    find_edge: fn(&[u8]) -> Option<&[u8]>,
    words: &[RequiredWord],
) -> bool {
    let variables = &dictionary.variables[id];
    let could_match = |word: &RequiredWord| {
        let alphabet = get_alphabet(&word.text);
        variables.indexed.could_match(word, alphabet)
            || variables.unindexed.could_match(word, alphabet)
    };
    let template = &dictionary.templates[id];
    words.iter().any(could_match)
        && (template.kind != Kind::Masked
            || matches!(
                find_edge(&template.text),
                Some(&[PLACEHOLDER] | STANDALONE_PLACEHOLDER)
            ))
}

fn has_column_end(spanning: &Spanning, constants: &Constants<'_>, id: usize) -> bool {
    let dictionary = constants.get_dictionary();
    let template = &dictionary.templates[id];
    let ends = &spanning.column_ends;
    has_unknown_names(spanning, &template.field)
        || spanning.has_names && spanning.has_column_end(&template.field.name)
        || constants.has_passing_text(id, ends, |text| spanning.has_column_end(text))
        || may_have_variable(dictionary, id, find_last_word, ends)
}

fn has_column_start(spanning: &Spanning, constants: &Constants<'_>, id: usize) -> bool {
    let Some(starts) = &spanning.column_starts else {
        return true;
    };
    constants.has_passing_text(id, starts, |text| spanning.has_column_start(text))
        || may_have_variable(constants.get_dictionary(), id, find_first_word, starts)
}

fn find_first_word(text: &[u8]) -> Option<&[u8]> {
    find_words(text).next().map(|range| &text[range])
}

fn find_word_masks(spanning: &Spanning, constants: &Constants<'_>, id: usize) -> WordMasks {
    let dictionary = constants.get_dictionary();
    let template = &dictionary.templates[id];
    let variables = &dictionary.variables[id];
    let mut masks = WordMasks::default();
    for (index, word) in &spanning.words {
        let alphabet = get_alphabet(&word.text);
        let is_in_any_block = has_unknown_names(spanning, &template.field)
            || variables.unindexed.could_match(word, alphabet)
            || spanning.has_names && word.occurs_in(&template.field.name)
            || constants
                .has_passing_text(id, std::slice::from_ref(word), |text| word.occurs_in(text));
        masks.in_any_block |= u16::from(is_in_any_block) << index;
        masks.in_probed_blocks |= u16::from(variables.indexed.could_match(word, alphabet)) << index;
    }
    masks
}
