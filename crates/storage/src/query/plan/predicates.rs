//! What the index needs to know about a selection's predicates, worked out once for all segments.

mod templates;

use super::constants::get_constant_key;
use crate::query::scan::prefilter::{Prefilter, Spelling};
use crate::query::select::primary_ranks::PrimaryRanks;
use crate::query::select::selection::Selection;
use foldhash::HashMap;
use insitu_formats::fingerprint_trace_id;
use insitu_index::addresses::find_addresses;
use insitu_index::dictionary::{Attributes, FieldKey};
use insitu_index::directory::get_key;
use insitu_index::grams::visit_grams;
use insitu_index::summary::Summary;
use insitu_index::words::{Alphabet, DIGITS, get_alphabet, get_word_key, is_hex_id};
use insitu_model::links::TupleOrigin;
use insitu_query::filter::{
    Alternatives, Filter, Predicate, REQUEST_ID_NAME, RequiredWord, SourceFields, Target, Test,
    WordKind,
};
use insitu_query::names::is_same_name;
use insitu_query::pattern::StepMask;
use insitu_query::words::find_words;
use memchr::memmem::Finder;
use std::sync::OnceLock;

/// The most words of one predicate that are looked up in directories.
pub const MAX_PROBED_WORDS: usize = 16;
/// The most grams that are looked up for a part of a word.
const MAX_PROBED_GRAMS: u32 = 4;
/// The most words of a selection that are looked up among a segment's constants.
const MAX_CONSTANT_KEYS: usize = 256;

/// A lookup that finds the blocks in which a word or trace ID may occur.
#[derive(Clone, Copy, Default)]
pub struct Probe {
    pub step_bit: StepMask,
    pub word_key: Option<u32>,
    pub trace_key: Option<u32>,
}

pub struct Word {
    pub required: RequiredWord,
    pub alphabet: Alphabet,
    pub constant_key: Option<u32>,
    finder: Finder<'static>,
    /// The bit in [`Outcome::Unknown`] of the word's probe, or those of its grams' probes. 0 if it has none.
    pub probe_bit: u16,
    /// What is between the previous word and this one, if that is known.
    separator: Option<Vec<u8>>,
}

pub struct PredicateInfo<'a> {
    pub predicate: &'a Predicate,
    /// The bit of the step whose filter has the predicate.
    pub step_bit: StepMask,
    /// In every value that passes, each condition has an alternative whose words all occur.
    conditions: Vec<Vec<Vec<Word>>>,
    /// The index of the predicate's first probe.
    pub first_probe: usize,
    /// The bits of the probes for the required words, and the bit of the probe for a required address, or 0.
    pub word_probe_bits: u16,
    address_probe_bit: u16,
    /// Set for [`Test::SameTraceId`].
    pub fingerprint: Option<u64>,
    literals: OnceLock<Vec<Alternatives>>,
    /// Each has a second entry for the flag of its getter.
    literal_prefilters: [OnceLock<Option<Prefilter>>; 2],
    regex_prefilters: [OnceLock<Option<Prefilter>>; 2],
}

pub struct Predicates<'a> {
    pub selection: &'a Selection<'a>,
    pub infos: Vec<PredicateInfo<'a>>,
    pub probes: Vec<Probe>,
    /// Those of the selection's ID fields.
    primary_ranks: PrimaryRanks,
    /// By the address of the predicate.
    indexes: HashMap<usize, usize>,
}

impl<'a> Predicates<'a> {
    pub fn new(selection: &'a Selection<'a>, fingerprint_seed: u64) -> Predicates<'a> {
        let mut probes = Vec::new();
        let mut infos = Vec::new();
        for (step, (filter, _)) in selection.steps.iter().enumerate() {
            infos.extend(filter.get_predicates().into_iter().map(|predicate| {
                PredicateInfo::new(predicate, 1 << step, fingerprint_seed, &mut probes)
            }));
        }
        let indexes = infos
            .iter()
            .enumerate()
            .map(|(index, info)| (std::ptr::from_ref(info.predicate).addr(), index));
        Predicates {
            selection,
            primary_ranks: selection.ids.map(PrimaryRanks::new).unwrap_or_default(),
            indexes: indexes.collect(),
            infos,
            probes,
        }
    }

    /// The origin of the tuple of a match that [`Selection::has_indexed_ids`].
    #[inline]
    pub fn get_origin(&self, attributes: Attributes) -> TupleOrigin {
        TupleOrigin {
            rank: self.primary_ranks.get_rank(attributes),
            is_same_event: false,
        }
    }

    /// The predicates of `steps`.
    pub fn list_infos(&self, steps: StepMask) -> impl Iterator<Item = &PredicateInfo<'a>> {
        (self.infos.iter()).filter(move |info| info.step_bit & steps != 0)
    }

    /// The keys to look up in a directory of constants for the words of `steps` that pass `is_selected`, in ascending order.
    pub fn list_constant_keys(
        &self,
        steps: StepMask,
        is_selected: impl Fn(&Word) -> bool,
    ) -> Vec<u32> {
        let infos = self.list_infos(steps);
        let words = infos.flat_map(|info| info.conditions.iter().flatten().flatten());
        let words = words.filter(|word| is_selected(word));
        let mut keys = Vec::from_iter(words.filter_map(|word| word.constant_key));
        keys.sort_unstable();
        keys.dedup();
        keys.truncate(MAX_CONSTANT_KEYS);
        keys
    }

    #[inline]
    pub fn get_index(&self, predicate: &Predicate) -> usize {
        self.indexes[&std::ptr::from_ref(predicate).addr()]
    }
}

impl<'a> PredicateInfo<'a> {
    fn new(
        predicate: &'a Predicate,
        step_bit: StepMask,
        seed: u64,
        probes: &mut Vec<Probe>,
    ) -> PredicateInfo<'a> {
        let mut info = PredicateInfo {
            predicate,
            step_bit,
            conditions: Vec::new(),
            first_probe: probes.len(),
            word_probe_bits: 0,
            address_probe_bit: 0,
            fingerprint: None,
            literals: OnceLock::new(),
            literal_prefilters: Default::default(),
            regex_prefilters: Default::default(),
        };
        let conditions: Vec<Vec<Vec<RequiredWord>>> = match &predicate.test {
            Test::SameTraceId(id) => {
                info.fingerprint = id.get_fingerprint(seed);
                probes.push(Probe {
                    step_bit,
                    word_key: None,
                    trace_key: info.fingerprint.map(get_key),
                });
                Vec::new()
            }
            // The words of an event's bytes need not be those of its values.
            _ if matches!(predicate.target, Target::Raw | Target::Label(_)) => {
                vec![vec![Vec::new()]]
            }
            Test::Regex(_) => {
                let split_all = |literals: &Alternatives| {
                    literals
                        .iter()
                        .map(|literal| split_literal(literal))
                        .collect()
                };
                info.get_literals().iter().map(split_all).collect()
            }
            test => vec![vec![test.get_required_words()]],
        };
        let mut separators = predicate.test.list_word_separators().into_iter();
        for alternatives in conditions {
            let is_required = alternatives.len() == 1;
            let mut create_word = |required: RequiredWord| {
                let (text, probe_count) = (&required.text, probes.len() - info.first_probe);
                let (alphabet, mut probe_bit) = (get_alphabet(text), 0u16);
                if is_required && required.kind == WordKind::Whole && probe_count < MAX_PROBED_WORDS
                {
                    let fingerprint = is_hex_id(text, alphabet)
                        .then(|| fingerprint_trace_id(seed, text))
                        .flatten();
                    probes.push(Probe {
                        step_bit,
                        word_key: Some(get_word_key(text, alphabet)),
                        trace_key: fingerprint.map(get_key),
                    });
                    probe_bit = 1 << probe_count;
                    info.word_probe_bits |= probe_bit;
                } else if is_required && required.kind != WordKind::Whole {
                    visit_grams(text, alphabet, |key| {
                        let probe_count = probes.len() - info.first_probe;
                        if probe_count < MAX_PROBED_WORDS
                            && probe_bit.count_ones() < MAX_PROBED_GRAMS
                        {
                            probe_bit |= 1 << probe_count;
                            probes.push(Probe {
                                step_bit,
                                word_key: Some(key),
                                trace_key: None,
                            });
                        }
                    });
                }
                Word {
                    finder: Finder::new(text).into_owned(),
                    constant_key: get_constant_key(&required, alphabet),
                    required,
                    alphabet,
                    probe_bit,
                    separator: separators.next().flatten(),
                }
            };
            let alternatives = alternatives
                .into_iter()
                .map(|words| words.into_iter().map(&mut create_word).collect());
            info.conditions.push(alternatives.collect());
        }
        let probe_count = probes.len() - info.first_probe;
        if let Some(text) = predicate.test.get_plain_text()
            && let Some(range) = find_addresses(text).next()
            && text.is_ascii()
            && probe_count < MAX_PROBED_WORDS
        {
            probes.push(Probe {
                step_bit,
                word_key: Some(get_word_key(&text[range], DIGITS)),
                trace_key: None,
            });
            info.address_probe_bit = 1 << probe_count;
        }
        info
    }

    /// Conditions on the raw bytes of a verbatim event whose own values pass.
    fn get_literals(&self) -> &[Alternatives] {
        self.literals.get_or_init(|| {
            Filter::Predicate(self.predicate.clone())
                .get_required_literals(&SourceFields::default())
        })
    }

    /// Matches in the raw bytes of every verbatim event whose own values pass. With `has_non_ascii_i`, also if
    /// such a letter stands for an `i` of the test.
    pub fn get_literal_prefilter(&self, has_non_ascii_i: bool) -> Option<&Prefilter> {
        let create_prefilter = || {
            let shorten = |literal: &Vec<u8>| {
                let pieces = literal.split(|&byte| has_non_ascii_i && byte == b'i');
                Some(pieces.max_by_key(|piece| piece.len())?.to_vec())
                    .filter(|piece| !piece.is_empty())
            };
            let literals = self.get_literals().first()?.iter().map(shorten);
            Prefilter::from_literals(&literals.collect::<Option<_>>()?)
        };
        self.literal_prefilters[usize::from(has_non_ascii_i)]
            .get_or_init(create_prefilter)
            .as_ref()
    }

    /// Matches in the raw bytes of every event that has a passing value as a substring. With `has_escapes`, also
    /// if the bytes have the escapes of a verbatim event.
    pub fn get_regex_prefilter(&self, has_escapes: bool) -> Option<&Prefilter> {
        let (Test::Regex(regex) | Test::VerbatimRegex(regex)) = &self.predicate.test else {
            return None;
        };
        let spelling = Spelling {
            has_escapes,
            has_replaced_bytes: matches!(self.predicate.target, Target::Label(_)),
        };
        self.regex_prefilters[usize::from(has_escapes)]
            .get_or_init(|| Prefilter::from_regex(regex, spelling))
            .as_ref()
    }

    /// The words that occur in some value of every event that passes. Those of a phrase that spans values may also be
    /// names, a level or a time. `summary` is that of the events' segment.
    pub fn list_value_words(&self, summary: &Summary) -> impl Iterator<Item = &Word> {
        let spanning = self.predicate.get_spanning();
        let has_final_key = (spanning.and_then(|spanning| spanning.final_key.first()))
            .is_some_and(|first| summary.may_have_key(&first.text));
        self.list_required_words().filter(move |word| {
            spanning.is_none_or(|spanning| {
                let is_same = |other: &RequiredWord| other.text == word.required.text;
                !(spanning.has_names || has_final_key && spanning.final_key.iter().any(is_same))
                    && (spanning.words.iter()).any(|(_, other)| other.text == word.required.text)
            })
        })
    }

    /// The words that occur in every value that passes.
    pub fn list_required_words(&self) -> impl Iterator<Item = &Word> {
        let conditions = self.conditions.iter();
        conditions
            .filter(|alternatives| alternatives.len() == 1)
            .flatten()
            .flatten()
    }
}

/// Whether `target` may see the values of `field`.
pub fn is_target(target: &Target, field: &FieldKey) -> bool {
    let has = |flag| field.targets & flag != 0;
    match target {
        Target::AnyValue => has(FieldKey::ANY_VALUE),
        Target::Message => has(FieldKey::MESSAGE),
        Target::Service => has(FieldKey::SERVICE),
        Target::Named(name) => {
            has(FieldKey::ANONYMOUS) || has(FieldKey::NAMED) && is_same_name(&field.name, name)
        }
        Target::LabelKeys(keys) => {
            let is_rewritten = has(FieldKey::MESSAGE) || !has(FieldKey::ANY_VALUE);
            has(FieldKey::ANONYMOUS)
                || keys.is_rewritten == is_rewritten && keys.has_name(&field.name)
        }
        Target::RequestId => {
            has(FieldKey::ANONYMOUS)
                || has(FieldKey::NAMED) && *field.name == *REQUEST_ID_NAME.as_bytes()
        }
        _ => false,
    }
}

/// Whether aggregates of `target` see the values of `field`. A label of `source` outranks a pair in a message.
pub fn is_aggregated(target: &Target, field: &FieldKey, source: &SourceFields) -> bool {
    is_target(target, field)
        && (field.targets & FieldKey::MENTION == 0 || !target.is_label_of(source))
}

/// The words of a lower-case ASCII substring of a value. Those at its ends may be longer in the value.
fn split_literal(literal: &[u8]) -> Vec<RequiredWord> {
    let create_word = |range: std::ops::Range<usize>| {
        let has_end = range.end < literal.len();
        // A combining mark after the literal would change its last letter in the folded word.
        let is_last_uncertain = !has_end && literal[range.end - 1].is_ascii_alphabetic();
        RequiredWord {
            text: literal[range.start..range.end - usize::from(is_last_uncertain)].to_vec(),
            kind: WordKind::from_boundaries(range.start > 0, has_end),
        }
    };
    find_words(literal)
        .map(create_word)
        .filter(|word| !word.text.is_empty())
        .collect()
}
