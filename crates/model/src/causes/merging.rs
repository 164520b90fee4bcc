//! Merges the templates that differ in one word of many values, such as a user's name, which no single message shows
//! to be variable.

use super::masking::WILDCARD;
use super::templates::TemplateStats;
use foldhash::HashMap;
use std::collections::hash_map::Entry;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Fewer words at one position are more likely outcomes, such as `refused`, `reset` and `closed`.
const MIN_VARIANTS: usize = 5;
/// A merged template keeps at least this many words without a wildcard.
const MIN_CONSTANT_WORDS: usize = 2;
/// Each pass masks at most one word of a template.
const MAX_PASSES: usize = 4;

type Entries = HashMap<String, TemplateStats>;

/// For each word of `template` that may become a wildcard, its index and a hash of all other words.
fn list_contexts(template: &str) -> impl Iterator<Item = (usize, u64)> {
    let hash_word = |(word, index): (&str, u64)| xxh3_64_with_seed(word.as_bytes(), index);
    let words = move || template.split(' ').zip(0..);
    let sum = words().map(hash_word).fold(0, u64::wrapping_add);
    let is_constant = |word: &str| !word.contains(WILDCARD) && word.contains(char::is_alphabetic);
    let constant_count = words().filter(|(word, _)| is_constant(word)).count();
    // A word before a colon names an exception or a component.
    let is_candidate = move |(word, _): &(&str, u64)| {
        !word.ends_with(':')
            && !word.contains('=')
            && constant_count >= MIN_CONSTANT_WORDS + usize::from(is_constant(word))
    };
    (words().filter(is_candidate)).map(move |word| {
        let context = sum.wrapping_sub(hash_word(word));
        (word.1 as usize, context)
    })
}

pub(super) fn merge_variants(mut entries: Entries) -> Entries {
    for _ in 0..MAX_PASSES {
        let mut variant_counts: HashMap<(usize, u64), usize> = HashMap::default();
        for context in entries.keys().flat_map(|template| list_contexts(template)) {
            *variant_counts.entry(context).or_default() += 1;
        }
        variant_counts.retain(|_, count| *count >= MIN_VARIANTS);
        if variant_counts.is_empty() {
            break;
        }
        for (mut template, stats) in std::mem::take(&mut entries) {
            let counted = list_contexts(&template)
                .filter_map(|context| Some((*variant_counts.get(&context)?, context.0)));
            if let Some((_, index)) = counted.max() {
                let mut words = Vec::from_iter(template.split(' '));
                words[index] = WILDCARD;
                template = words.join(" ");
            }
            match entries.entry(template) {
                Entry::Occupied(entry) => entry.into_mut().merge(stats),
                Entry::Vacant(entry) => drop(entry.insert(stats)),
            }
        }
    }
    entries
}
