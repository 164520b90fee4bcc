//! Finds the variables that have no digit. Of random IDs, some have only letters, and each of those would have a
//! template and a shape of its own.

use super::Mapping;
use super::words::FieldWords;
use crate::build::collect::Value;
use foldhash::HashMap;

/// A word in fewer rows of its field may be a variable.
pub const MIN_CONSTANT_ROWS: u32 = 16;
/// Its position is a variable if this many values share the template that masks it, or if this many rows have that
/// template anyway.
const MIN_VARIANT_COUNT: u32 = 6;
/// The shortest word of a UUID.
const MIN_HEX_ID_LENGTH: usize = 4;
const MIN_ID_LENGTH: usize = 8;

/// Other words stay constants, since a search for a variable reads the log.
fn may_be_id(word: &[u8]) -> bool {
    let has_inner_capital = word[1..].iter().any(u8::is_ascii_uppercase);
    word.len() >= MIN_HEX_ID_LENGTH && word.iter().all(u8::is_ascii_hexdigit)
        || word.len() >= MIN_ID_LENGTH && has_inner_capital
}

/// Replaces the mapping of each of `values` whose rare words may be IDs with `mask_rare_words` of its index, if that joins it
/// with others. Call it after [`FieldWords::count_rows`].
pub fn join_variants(
    values: &[&Value],
    words: &FieldWords,
    mappings: &mut [Mapping],
    mask_rare_words: impl Fn(usize) -> Mapping,
) {
    let has_rare_ids = |&index: &usize| {
        let rare_counts = mappings[index].min_word_count..MIN_CONSTANT_ROWS;
        let value_words = words.get_words(index).iter();
        let mut rare_words = (value_words.filter(|word| rare_counts.contains(&word.count)))
            .map(|word| &values[index].text[word.get_range()])
            .peekable();
        rare_words.peek().is_some() && rare_words.all(may_be_id)
    };
    let indexes = (0..values.len()).filter(has_rare_ids);
    let candidates = Vec::from_iter(indexes.map(|index| (index, mask_rare_words(index))));
    if candidates.is_empty() {
        return;
    }
    let mut variant_counts = HashMap::default();
    for (_, candidate) in &candidates {
        *variant_counts
            .entry(candidate.get_template_key())
            .or_insert(0) += 1;
    }
    for (value, mapping) in values.iter().zip(&*mappings) {
        if let Some(count) = variant_counts.get_mut(&mapping.get_template_key()) {
            *count += value.count;
        }
    }
    let is_shared = |(_, candidate): &(usize, Mapping)| {
        variant_counts[&candidate.get_template_key()] >= MIN_VARIANT_COUNT
    };
    let shared_flags = Vec::from_iter(candidates.iter().map(is_shared));
    for ((index, candidate), is_shared) in candidates.into_iter().zip(shared_flags) {
        if is_shared {
            mappings[index] = candidate;
        }
    }
}
