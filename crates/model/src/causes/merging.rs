//! Merges the templates that differ in one word of many values, such as a user's name, which no single message shows
//! to be variable, and the rare ones that differ in free text at their end.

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
/// A template with at most this many events is rare.
const MAX_RARE_COUNT: u64 = 2;
/// This many rare templates with one start of at least [`MIN_PREFIX_WORDS`] end in free text.
const MIN_ENDINGS: usize = 20;
const MIN_PREFIX_WORDS: usize = 3;

type Entries = HashMap<String, TemplateStats>;

/// The index of a word that may be masked, and a hash of the words that stay.
type Context = (usize, u64);
type ListContexts = fn(&str, &TemplateStats) -> Vec<Context>;

fn hash_word((index, word): (usize, &str)) -> u64 {
    xxh3_64_with_seed(word.as_bytes(), index as u64)
}

/// The contexts in which one word of `template` is masked.
fn list_word_contexts(template: &str, _: &TemplateStats) -> Vec<Context> {
    let is_constant = |word: &str| !word.contains('*') && word.contains(char::is_alphabetic);
    let words = template.split(' ').enumerate();
    let words = Vec::from_iter(words.map(|word| (word, hash_word(word), is_constant(word.1))));
    let sum = (words.iter()).fold(0u64, |sum, (_, hash, _)| sum.wrapping_add(*hash));
    let constant_count = words
        .iter()
        .filter(|(_, _, is_constant)| *is_constant)
        .count();
    let contexts = words
        .into_iter()
        .filter_map(|((index, word), hash, is_constant)| {
            // A word before a colon names an exception or a component, and a number is an access line's status.
            let is_fixed = word.ends_with(|last: char| last == ':' || last.is_ascii_digit())
                || word.contains('=');
            (!is_fixed && constant_count >= MIN_CONSTANT_WORDS + usize::from(is_constant))
                .then_some((index, sum.wrapping_sub(hash)))
        });
    contexts.collect()
}

/// The contexts in which a rare `template` is masked from one word to its end.
fn list_ending_contexts(template: &str, stats: &TemplateStats) -> Vec<Context> {
    if stats.count > MAX_RARE_COUNT {
        return Vec::new();
    }
    let contexts = template.split(' ').enumerate().scan(0u64, |sum, word| {
        let context = (word.0, *sum);
        *sum = sum.wrapping_add(hash_word(word));
        Some(context)
    });
    contexts.skip(MIN_PREFIX_WORDS).collect()
}

/// Applies `mask` to each template that shares a context with enough others, at the index that has the highest `rank`
/// of its number of templates and itself. Returns whether there was any.
fn merge_contexts(
    entries: &mut Entries,
    (list_contexts, min_count): (ListContexts, usize),
    rank: fn(usize, usize) -> (usize, usize),
    mask: fn(&mut Vec<&str>, usize),
) -> bool {
    let contexts = Vec::from_iter(
        entries
            .iter()
            .map(|(template, stats)| list_contexts(template, stats)),
    );
    let mut counts: HashMap<Context, usize> = HashMap::default();
    for context in contexts.iter().flatten() {
        *counts.entry(*context).or_default() += 1;
    }
    counts.retain(|_, count| *count >= min_count);
    let mut replacements = Vec::new();
    for (template, contexts) in entries.keys().zip(&contexts) {
        let counted =
            (contexts.iter()).filter_map(|context| Some((*counts.get(context)?, context.0)));
        if let Some((_, index)) = counted.max_by_key(|&(count, index)| rank(count, index)) {
            let mut words = Vec::from_iter(template.split(' '));
            mask(&mut words, index);
            replacements.push((template.clone(), words.join(" ")));
        }
    }
    // All are removed first, since one's replacement may itself be replaced.
    let removed = (replacements.into_iter())
        .filter_map(|(template, masked)| Some((masked, entries.remove(&template)?)));
    for (masked, stats) in Vec::from_iter(removed) {
        match entries.entry(masked) {
            Entry::Occupied(entry) => entry.into_mut().merge(stats),
            Entry::Vacant(entry) => drop(entry.insert(stats)),
        }
    }
    !counts.is_empty()
}

pub(super) fn merge_variants(mut entries: Entries) -> Entries {
    for _ in 0..MAX_PASSES {
        let rule = (list_word_contexts as _, MIN_VARIANTS);
        let mask_word = |words: &mut Vec<&str>, index: usize| words[index] = WILDCARD;
        if !merge_contexts(&mut entries, rule, |count, index| (count, index), mask_word) {
            break;
        }
    }
    let mask_ending = |words: &mut Vec<&str>, index| drop(words.splice(index.., [WILDCARD]));
    let rule = (list_ending_contexts as _, MIN_ENDINGS);
    merge_contexts(
        &mut entries,
        rule,
        |count, index| (index, count),
        mask_ending,
    );
    entries
}
