//! Decides from a shape's templates whether a phrase can span its values, as [`Spanning`] defines that.

use super::constants::Constants;
use insitu_index::dictionary::{
    Attributes, FieldKey, Kind, PLACEHOLDER, STANDALONE_PLACEHOLDER, Shape,
};
use insitu_index::words::get_alphabet;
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

/// The blocks in which a value of a template may start or end with one of some words.
#[derive(Clone, Copy, Default)]
struct EdgeBlocks {
    is_in_any_block: bool,
    /// Those that any of these probes finds.
    probe_bits: u16,
}

/// What one template can contribute to one phrase, computed on first use.
#[derive(Clone, Default)]
pub struct TemplateFacts {
    column_end: OnceLock<EdgeBlocks>,
    column_start: OnceLock<EdgeBlocks>,
    words: OnceLock<WordMasks>,
}

/// Whether a row of `shape` can match in a block for which `is_found` says whether all of some probes find it. `cache`
/// is by template, and may be shorter than the dictionary.
pub fn may_span_values(
    spanning: &Spanning,
    constants: &Constants<'_>,
    shape: &Shape,
    cache: &[TemplateFacts],
    is_found: impl Fn(u16) -> bool,
) -> bool {
    if shape.attributes.has(Attributes::HAS_CLOSED_VALUES) && !spanning.spans_closed_values {
        return false;
    }
    let ids = || shape.templates.iter().map(|&id| id as usize);
    let is_in_block = |blocks: EdgeBlocks| {
        let mut bits = (0..u16::BITS - blocks.probe_bits.leading_zeros()).map(|index| 1 << index);
        blocks.is_in_any_block || bits.any(|bit| blocks.probe_bits & bit != 0 && is_found(bit))
    };
    let has_end = |id: usize| {
        let compute = || find_column_end(spanning, constants, id);
        is_in_block(
            cache
                .get(id)
                .map_or_else(compute, |facts| *facts.column_end.get_or_init(compute)),
        )
    };
    let has_start = |id: usize| {
        let compute = || find_column_start(spanning, constants, id);
        is_in_block(
            cache
                .get(id)
                .map_or_else(compute, |facts| *facts.column_start.get_or_init(compute)),
        )
    };
    if !ids().any(has_end) || !ids().any(has_start) {
        return false;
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
    probes & !found.in_probed_blocks == 0 && is_found(probes)
}

/// All that [`may_span_values`] uses of the template `id`.
pub fn describe_spanning(spanning: &Spanning, constants: &Constants<'_>, id: usize) -> [u64; 3] {
    let WordMasks {
        in_any_block,
        in_probed_blocks,
    } = find_word_masks(spanning, constants, id);
    let encode = |EdgeBlocks {
                      is_in_any_block,
                      probe_bits,
                  }| u64::from(probe_bits) << 1 | u64::from(is_in_any_block);
    [
        encode(find_column_end(spanning, constants, id)),
        encode(find_column_start(spanning, constants, id)),
        u64::from(in_any_block) << u16::BITS | u64::from(in_probed_blocks),
    ]
}

/// Whether the unknown names of `field` may have any word of the phrase.
fn has_unknown_names(spanning: &Spanning, field: &FieldKey) -> bool {
    spanning.has_names && field.targets & FieldKey::ANONYMOUS != 0
}

/// Whether `field` may have the name that the phrase ends with.
pub fn may_be_final_key(spanning: &Spanning, field: &FieldKey) -> bool {
    !spanning.final_key.is_empty()
        && (field.targets & FieldKey::ANONYMOUS != 0 || spanning.may_have_name(&field.name))
}

/// Where a variable of the template `id` may be one of `words`, at the edge of a text that `find_edge` finds.
fn find_edge_variables(
    spanning: &Spanning,
    constants: &Constants<'_>,
    id: usize,
    find_edge: fn(&[u8]) -> Option<&[u8]>,
    words: &[RequiredWord],
) -> EdgeBlocks {
    let dictionary = constants.get_dictionary();
    let variables = &dictionary.variables[id];
    let mut blocks = EdgeBlocks::default();
    for word in words {
        let alphabet = get_alphabet(&word.text);
        blocks.is_in_any_block |= variables.unindexed.could_match(word, alphabet);
        if variables.indexed.could_match(word, alphabet) {
            match spanning.words.iter().find(|(_, probed)| probed == word) {
                Some((index, _)) => blocks.probe_bits |= 1 << index,
                None => blocks.is_in_any_block = true,
            }
        }
    }
    let is_placeholder = |text: &[u8]| {
        matches!(
            find_edge(text),
            Some(&[PLACEHOLDER] | STANDALONE_PLACEHOLDER)
        )
    };
    let template = &dictionary.templates[id];
    let has_variable_edge = (blocks.is_in_any_block || blocks.probe_bits != 0)
        && (template.kind != Kind::Masked || is_placeholder(&template.text));
    if has_variable_edge {
        blocks
    } else {
        EdgeBlocks::default()
    }
}

fn find_column_end(spanning: &Spanning, constants: &Constants<'_>, id: usize) -> EdgeBlocks {
    let template = &constants.get_dictionary().templates[id];
    let ends = &spanning.column_ends;
    let mut blocks = find_edge_variables(spanning, constants, id, find_last_word, ends);
    blocks.is_in_any_block |= has_unknown_names(spanning, &template.field)
        || spanning.has_names && spanning.has_column_end(&template.field.name)
        || constants.has_passing_text(id, ends, |text| spanning.has_column_end(text));
    blocks
}

fn find_column_start(spanning: &Spanning, constants: &Constants<'_>, id: usize) -> EdgeBlocks {
    let Some(starts) = &spanning.column_starts else {
        return EdgeBlocks {
            is_in_any_block: true,
            probe_bits: 0,
        };
    };
    let mut blocks = find_edge_variables(spanning, constants, id, find_first_word, starts);
    blocks.is_in_any_block |=
        may_be_final_key(spanning, &constants.get_dictionary().templates[id].field)
            || constants.has_passing_text(id, starts, |text| spanning.has_column_start(text));
    blocks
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
            || spanning.final_key.contains(word) && may_be_final_key(spanning, &template.field)
            || variables.unindexed.could_match(word, alphabet)
            || spanning.has_names && word.occurs_in(&template.field.name)
            || constants
                .has_passing_text(id, std::slice::from_ref(word), |text| word.occurs_in(text));
        masks.in_any_block |= u16::from(is_in_any_block) << index;
        masks.in_probed_blocks |= u16::from(variables.indexed.could_match(word, alphabet)) << index;
    }
    masks
}
