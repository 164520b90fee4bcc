//! Merges the templates that differ in one word of many values, such as a user's name, which no single message shows
//! to be variable, and the rare ones that differ in free text at their end.

use super::decode_text;
use super::masking::WILDCARD;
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

/// What is known of the events of one template.
pub trait TemplateEvents {
    fn get_count(&self) -> u64;

    /// Whether one is a warning or an error.
    fn is_severe(&self) -> bool;

    fn merge(&mut self, other: Self)
    where
        Self: Sized;
}

pub fn merge_entry<T: TemplateEvents>(
    entries: &mut HashMap<String, T>,
    template: String,
    stats: T,
) {
    match entries.entry(template) {
        Entry::Occupied(entry) => entry.into_mut().merge(stats),
        Entry::Vacant(entry) => drop(entry.insert(stats)),
    }
}

/// The index of a word that may be masked in the low [`INDEX_BITS`], and above them a hash of the words that stay.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Context(u64);

/// A template has fewer words than these bits can count.
const INDEX_BITS: u32 = 8;

impl Context {
    fn new(index: usize, hash: u64) -> Context {
        Context(hash << INDEX_BITS | u64::from(index as u8))
    }

    fn get_index(self) -> usize {
        usize::from(self.0 as u8)
    }
}

/// One way to merge templates.
struct Rule {
    list_contexts: fn(&str, &dyn TemplateEvents) -> Vec<Context>,
    /// The number of templates that must share a context.
    min_count: usize,
    /// A template is masked in the context that has the highest rank of its number of templates and its index.
    rank: fn(usize, usize) -> (usize, usize),
    mask: fn(&mut Vec<&str>, usize),
    max_passes: usize,
}

const WORD_RULE: Rule = Rule {
    list_contexts: list_word_contexts,
    min_count: MIN_VARIANTS,
    rank: |count, index| (count, index),
    mask: |words, index| words[index] = WILDCARD,
    max_passes: MAX_PASSES,
};
const ENDING_RULE: Rule = Rule {
    list_contexts: list_ending_contexts,
    min_count: MIN_ENDINGS,
    rank: |count, index| (index, count),
    mask: |words, index| drop(words.splice(index.., [WILDCARD])),
    max_passes: 1,
};

/// Each word of `template` with its hash, which depends on its index too.
fn list_words(template: &str) -> impl Iterator<Item = (&[u8], u64)> {
    let words = template.as_bytes().split(|byte| *byte == b' ');
    (words.zip(0..1 << INDEX_BITS)).map(|(word, index)| (word, xxh3_64_with_seed(word, index)))
}

/// The contexts in which one word of `template` is masked.
fn list_word_contexts(template: &str, stats: &dyn TemplateEvents) -> Vec<Context> {
    let mut words = Vec::with_capacity(template.len() / 2 + 1);
    words.extend(list_words(template).map(|(word, hash)| {
        let has_letter = || {
            word.iter().any(u8::is_ascii_alphabetic)
                || decode_text(word).contains(char::is_alphabetic)
        };
        (
            word,
            hash,
            word.iter().all(|byte| *byte != b'*') && has_letter(),
        )
    }));
    // A failure is no variant of a success.
    let seed = u64::from(stats.is_severe());
    let sum = (words.iter()).fold(seed, |sum, (_, hash, _)| sum.wrapping_add(*hash));
    let constant_count = (words.iter())
        .filter(|(_, _, is_constant)| *is_constant)
        .count();
    let mut contexts = Vec::with_capacity(words.len());
    for (index, (word, hash, is_constant)) in words.into_iter().enumerate() {
        // A word before a colon names an exception or a component, and a number is an access line's status.
        let is_fixed = matches!(word, [.., b':' | b'0'..=b'9']) || word.contains(&b'=');
        if !is_fixed && constant_count >= MIN_CONSTANT_WORDS + usize::from(is_constant) {
            contexts.push(Context::new(index, sum.wrapping_sub(hash)));
        }
    }
    contexts
}

/// The contexts in which a rare `template` is masked from one word to its end.
fn list_ending_contexts(template: &str, stats: &dyn TemplateEvents) -> Vec<Context> {
    if stats.get_count() > MAX_RARE_COUNT {
        return Vec::new();
    }
    let contexts = list_words(template)
        .enumerate()
        .scan(0u64, |sum, (index, (_, hash))| {
            let context = Context::new(index, *sum);
            *sum = sum.wrapping_add(hash);
            Some(context)
        });
    contexts.skip(MIN_PREFIX_WORDS).collect()
}

/// Those of `contexts` that occur at least `min_count` times, with their numbers. Most occur once, so a table of
/// upper bounds keeps them out of the map.
fn count_frequent_contexts<'a>(
    contexts: impl Iterator<Item = &'a Context> + Clone,
    min_count: usize,
) -> HashMap<Context, usize> {
    let mut bounds = vec![0u8; contexts.clone().count().next_power_of_two()];
    let slot_mask = bounds.len() - 1;
    let get_slot = |context: &Context| (context.0 >> INDEX_BITS) as usize & slot_mask;
    for context in contexts.clone() {
        let bound = &mut bounds[get_slot(context)];
        *bound = bound.saturating_add(1);
    }
    let mut counts: HashMap<Context, usize> = HashMap::default();
    for context in contexts.filter(|context| usize::from(bounds[get_slot(context)]) >= min_count) {
        *counts.entry(*context).or_default() += 1;
    }
    counts.retain(|_, count| *count >= min_count);
    counts.shrink_to_fit();
    counts
}

/// Masks each template that shares a context with enough others, until none does or `rule.max_passes` have run.
fn apply_rule<T: TemplateEvents>(entries: &mut HashMap<String, T>, rule: &Rule) {
    // A copy of each template would double the memory of a merge. The address of a key's text identifies it while it is in
    // `entries`, and no candidate's is empty.
    let get_address = |template: &String| template.as_ptr().addr();
    let describe = |template: &String, stats: &T| {
        let contexts = (rule.list_contexts)(template, stats);
        (!contexts.is_empty()).then(|| (get_address(template), Box::from(&contexts[..])))
    };
    let mut candidates: Vec<(usize, Box<[Context]>)> = Vec::with_capacity(entries.len());
    candidates.extend((entries.iter()).filter_map(|(template, stats)| describe(template, stats)));
    for _ in 0..rule.max_passes {
        let contexts = candidates.iter().flat_map(|(_, contexts)| contexts);
        let counts = count_frequent_contexts(contexts, rule.min_count);
        if counts.is_empty() {
            return;
        }
        // All are removed first, since one's replacement may itself be replaced. Its contexts depend on all of its events.
        let mut masked_indexes = HashMap::default();
        candidates.retain(|(address, contexts)| {
            let counted = (contexts.iter())
                .filter_map(|context| Some((*counts.get(context)?, context.get_index())));
            let Some((_, index)) = counted.max_by_key(|&(count, index)| (rule.rank)(count, index))
            else {
                return true;
            };
            masked_indexes.insert(*address, index);
            false
        });
        let mut replacements = HashMap::default();
        let is_masked =
            |template: &String, _: &mut T| masked_indexes.contains_key(&get_address(template));
        for (template, stats) in entries.extract_if(is_masked) {
            let mut words = Vec::from_iter(template.split(' '));
            (rule.mask)(&mut words, masked_indexes[&get_address(&template)]);
            merge_entry(&mut replacements, words.join(" "), stats);
        }
        for (masked, stats) in replacements {
            if !entries.contains_key(&masked) {
                candidates.extend(describe(&masked, &stats));
            }
            merge_entry(entries, masked, stats);
        }
    }
}

pub fn merge_variants<T: TemplateEvents>(mut entries: HashMap<String, T>) -> HashMap<String, T> {
    apply_rule(&mut entries, &WORD_RULE);
    apply_rule(&mut entries, &ENDING_RULE);
    entries
}
