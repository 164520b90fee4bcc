//! What the index needs to know about a selection's predicates, worked out once for all segments.

use super::prefilter::Prefilter;
use super::select::Selection;
use crate::index::dictionary::{Dictionary, FieldKey, Kind, PLACEHOLDER};
use crate::index::directory::get_key;
use crate::index::words::{Alphabet, DIGITS, get_alphabet, get_word_key, is_hex_id};
use foldhash::HashMap;
use insitu_formats::fingerprint_trace_id;
use insitu_query::filter::{
    Alternatives, Filter, Predicate, RequiredWord, SourceFields, Target, Test, WordKind,
};
use insitu_query::words::{find_words, with_folded_case};
use memchr::memmem::Finder;
use std::sync::OnceLock;

/// The most words of one predicate that are looked up in directories.
pub const MAX_PROBED_WORDS: usize = 16;

/// A lookup that finds the blocks in which a word or trace ID may occur.
#[derive(Clone, Copy, Default)]
pub struct Probe {
    pub word_key: Option<u32>,
    pub trace_key: Option<u32>,
}

struct Word {
    required: RequiredWord,
    alphabet: Alphabet,
    finder: Finder<'static>,
    /// The word's bit in [`Outcome::Unknown`], or 0 if no probe looks it up.
    probe_bit: u16,
}

/// What a predicate gives on the values of a template.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The template's field is not the predicate's target.
    Unrelated,
    False,
    True,
    /// False in a block that any of these probes of the predicate does not find.
    Unknown(u16),
}

pub struct PredicateInfo<'a> {
    pub predicate: &'a Predicate,
    /// In every value that passes, each condition has an alternative whose words all occur.
    conditions: Vec<Vec<Vec<Word>>>,
    /// The index of the predicate's first probe.
    pub first_probe: usize,
    /// Set for [`Test::SameTraceId`].
    pub fingerprint: Option<u64>,
    literals: OnceLock<Vec<Alternatives>>,
    literal_prefilter: OnceLock<Option<Prefilter>>,
    regex_prefilter: OnceLock<Option<Prefilter>>,
}

pub struct Predicates<'a> {
    pub selection: &'a Selection<'a>,
    pub infos: Vec<PredicateInfo<'a>>,
    pub probes: Vec<Probe>,
    /// By the address of the predicate.
    indexes: HashMap<usize, usize>,
}

impl<'a> Predicates<'a> {
    pub fn new(selection: &'a Selection<'a>, fingerprint_seed: u64) -> Predicates<'a> {
        let mut probes = Vec::new();
        let predicates = selection.steps.iter().flat_map(|(filter, _)| filter.get_predicates());
        let infos: Vec<_> = predicates
            .map(|predicate| PredicateInfo::new(predicate, fingerprint_seed, &mut probes))
            .collect();
        let indexes =
            infos.iter().enumerate().map(|(index, info)| (std::ptr::from_ref(info.predicate).addr(), index));
        Predicates { selection, indexes: indexes.collect(), infos, probes }
    }

    #[inline]
    pub fn get_index(&self, predicate: &Predicate) -> usize {
        self.indexes[&std::ptr::from_ref(predicate).addr()]
    }
}

impl<'a> PredicateInfo<'a> {
    fn new(predicate: &'a Predicate, seed: u64, probes: &mut Vec<Probe>) -> PredicateInfo<'a> {
        let mut info = PredicateInfo {
            predicate,
            conditions: Vec::new(),
            first_probe: probes.len(),
            fingerprint: None,
            literals: OnceLock::new(),
            literal_prefilter: OnceLock::new(),
            regex_prefilter: OnceLock::new(),
        };
        let conditions: Vec<Vec<Vec<RequiredWord>>> = match &predicate.test {
            Test::SameTraceId(id) => {
                info.fingerprint = id.get_fingerprint(seed);
                probes.push(Probe { word_key: None, trace_key: info.fingerprint.map(get_key) });
                Vec::new()
            }
            Test::Regex(_) if predicate.target != Target::Raw => {
                let split_all =
                    |literals: &Alternatives| literals.iter().map(|literal| split_literal(literal)).collect();
                info.get_literals().iter().map(split_all).collect()
            }
            test => vec![vec![test.get_required_words()]],
        };
        for alternatives in conditions {
            let is_required = alternatives.len() == 1;
            let mut create_word = |required: RequiredWord| {
                let (text, probe_count) = (&required.text, probes.len() - info.first_probe);
                let (alphabet, mut probe_bit) = (get_alphabet(text), 0);
                if is_required && required.kind == WordKind::Whole && probe_count < MAX_PROBED_WORDS {
                    let fingerprint =
                        is_hex_id(text, alphabet).then(|| fingerprint_trace_id(seed, text)).flatten();
                    probes.push(Probe {
                        word_key: Some(get_word_key(text, alphabet)),
                        trace_key: fingerprint.map(get_key),
                    });
                    probe_bit = 1 << probe_count;
                }
                Word { finder: Finder::new(text).into_owned(), required, alphabet, probe_bit }
            };
            let alternatives =
                alternatives.into_iter().map(|words| words.into_iter().map(&mut create_word).collect());
            info.conditions.push(alternatives.collect());
        }
        info
    }

    /// Conditions on the raw bytes of a verbatim event whose own values pass.
    fn get_literals(&self) -> &[Alternatives] {
        self.literals.get_or_init(|| {
            Filter::Predicate(self.predicate.clone()).get_required_literals(&SourceFields::default())
        })
    }

    /// Matches in the raw bytes of every verbatim event whose own values pass.
    pub fn get_literal_prefilter(&self) -> Option<&Prefilter> {
        self.literal_prefilter.get_or_init(|| Prefilter::from_literals(self.get_literals().first()?)).as_ref()
    }

    /// Matches in the raw bytes of every event that has a passing value as a substring.
    pub fn get_regex_prefilter(&self) -> Option<&Prefilter> {
        let Test::Regex(regex) = &self.predicate.test else { return None };
        self.regex_prefilter.get_or_init(|| Prefilter::from_regex(regex)).as_ref()
    }

    pub fn decide_template(&self, dictionary: &Dictionary, id: usize) -> Outcome {
        let (template, variables) = (&dictionary.templates[id], &dictionary.variables[id]);
        let Predicate { target, test } = self.predicate;
        if !is_target(target, &template.field) {
            return Outcome::Unrelated;
        }
        let to_outcome = |is_match| if is_match { Outcome::True } else { Outcome::False };
        let is_anonymous = template.field.targets & FieldKey::ANONYMOUS != 0;
        match (test, template.kind) {
            (Test::Present, _) if !is_anonymous => return Outcome::True,
            (_, Kind::Exact) => return to_outcome(test.matches(&template.text)),
            (_, Kind::Choice) => {
                let mut results = dictionary.choices[id].iter().map(|text| test.matches(text));
                let first = results.next().unwrap_or(false);
                return if results.all(|result| result == first) {
                    to_outcome(first)
                } else {
                    Outcome::Unknown(0)
                };
            }
            (Test::Compare(_), Kind::Masked)
                if !template.text.iter().all(|byte| b"0+-.eE".contains(byte)) =>
            {
                return Outcome::False;
            }
            _ => {}
        }
        let (mut probe_bits, mut may_use_variable) = (0, false);
        for alternatives in &self.conditions {
            let mut is_possible = false;
            for words in alternatives {
                is_possible |= words.iter().all(|word| {
                    let is_unindexed = variables.unindexed.could_match(&word.required, word.alphabet);
                    let is_variable =
                        is_unindexed || variables.indexed.could_match(&word.required, word.alphabet);
                    let is_constant = word.is_constant_in(&template.text);
                    may_use_variable |= is_variable;
                    probe_bits |= if is_constant || is_unindexed { 0 } else { word.probe_bit };
                    is_constant || is_variable
                });
            }
            if !is_possible {
                return Outcome::False;
            }
        }
        let is_sound = matches!(
            (template.kind, test),
            (Kind::Masked, Test::Phrase(_) | Test::Equals(_)) | (Kind::Prefix, Test::Phrase(_))
        );
        // Text tests see a placeholder as a word that they do not name, like any variable that they cannot
        // match.
        if is_sound {
            let names_placeholder = self
                .conditions
                .iter()
                .flatten()
                .flatten()
                .any(|word| word.required.text.contains(&PLACEHOLDER));
            let is_match = !names_placeholder && test.matches(&template.text);
            if is_match || !may_use_variable && template.kind == Kind::Masked {
                return to_outcome(is_match);
            }
        }
        Outcome::Unknown(probe_bits)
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
            has(FieldKey::ANONYMOUS) || has(FieldKey::NAMED) && *field.name == *name.as_bytes()
        }
        _ => false,
    }
}

impl Word {
    fn is_constant_in(&self, masked_text: &[u8]) -> bool {
        self.alphabet & DIGITS == 0
            && with_folded_case(masked_text, |text| {
                self.finder.find(text).is_some()
                    && find_words(text).any(|range| self.required.matches(&text[range]))
            })
    }
}

/// The words of a lower-case substring of a value. Those at its ends may be longer in the value.
fn split_literal(literal: &[u8]) -> Vec<RequiredWord> {
    let create_word = |range: std::ops::Range<usize>| {
        let kind = WordKind::from_boundaries(range.start > 0, range.end < literal.len());
        RequiredWord { text: literal[range].to_vec(), kind }
    };
    find_words(literal).map(create_word).collect()
}
