//! Decides a predicate for all values of a template.

use super::{PredicateInfo, Word, is_target};
use crate::query::plan::constants::Constants;
use crate::query::plan::outcome::Outcome;
use insitu_index::choices::Choices;
use insitu_index::dictionary::{
    FieldKey, Kind, PLACEHOLDER, STANDALONE_PLACEHOLDER, parse_masked_choice,
};
use insitu_index::words::{DIGITS, Variables};
use insitu_query::filter::{Predicate, Target, Test};
use insitu_query::names::is_within_name;
use insitu_query::words::{find_words, with_folded_case};
use std::ops::Range;
use std::sync::Arc;

/// The text of a masked template or of a prefix.
#[derive(Clone, Copy)]
struct MaskedText<'a> {
    kind: Kind,
    text: &'a [u8],
}

/// Where a template may have the words that a predicate requires.
#[derive(Default)]
struct FoundWords {
    /// The probes that must find a block in which a value passes.
    probe_bits: u16,
    may_use_variable: bool,
}

impl PredicateInfo<'_> {
    /// False if the outcome is [`Outcome::Unrelated`] for every template of `field`.
    pub fn sees_field(&self, field: &FieldKey) -> bool {
        let Predicate { target, test } = self.predicate;
        is_target(target, field)
            || matches!((target, test), (Target::Named(name), Test::Present) if is_within_name(&field.name, name))
    }

    pub fn decide_template(&self, constants: &Constants<'_>, id: usize) -> Outcome {
        let template = &constants.get_dictionary().templates[id];
        let Predicate { target, test } = self.predicate;
        let is_anonymous = template.field.targets & FieldKey::ANONYMOUS != 0;
        match (test, template.kind) {
            (Test::Present, _) if matches!(target, Target::Named(name) if is_within_name(&template.field.name, name)) => {
                Outcome::True
            }
            _ if !is_target(target, &template.field) => Outcome::Unrelated,
            (Test::Present, _) if !is_anonymous => Outcome::True,
            (_, Kind::Exact | Kind::Choice) if !self.may_have_words(constants, id) => {
                Outcome::False
            }
            (_, Kind::Exact) => test.matches(&template.text).into(),
            (_, Kind::Choice) => (constants.get_choices(id as u32))
                .map_or(Outcome::Unknown(0), |choices| self.decide_choices(choices)),
            (_, Kind::MaskedChoice) => self.decide_masked_choices(constants, id),
            (Test::Subnet(_), Kind::Number)
                if !constants.get_dictionary().variables[id].has_address() =>
            {
                Outcome::False
            }
            (_, kind) => self.decide_text(constants, id, kind, || &template.text),
        }
    }

    /// Whether the constant text of the template `id` may have all required words.
    fn may_have_words(&self, constants: &Constants<'_>, id: usize) -> bool {
        self.list_required_words()
            .all(|word| word.may_be_constant(constants, id))
    }

    fn decide_choices(&self, choices: &Choices) -> Outcome {
        let passes = |text: &[u8]| self.predicate.test.matches(text);
        let longest = self
            .list_required_words()
            .max_by_key(|word| word.required.text.len());
        let (may_pass, may_fail) =
            match longest.and_then(|word| choices.find_candidates(&word.finder)) {
                Some(indexes) if indexes.len() < choices.get_count() => (
                    indexes
                        .into_iter()
                        .filter_map(|index| choices.get(index))
                        .any(passes),
                    true,
                ),
                _ => (choices.iter().any(passes), !choices.iter().all(passes)),
            };
        match may_pass && may_fail {
            true => Outcome::Unknown(0),
            false => may_pass.into(),
        }
    }

    /// Reads the list of the template `id` only if it may have a word of the predicate.
    fn decide_masked_choices(&self, constants: &Constants<'_>, id: usize) -> Outcome {
        let mut words = self.conditions.iter().flatten().flatten();
        let may_use_constant =
            |word: &Word| word.alphabet & DIGITS == 0 && word.may_be_constant(constants, id);
        if self.list_required_words().next().is_some() && !words.any(may_use_constant) {
            return self.decide_text(constants, id, Kind::Text, || &[]);
        }
        let Some(outcomes) = self.list_choice_outcomes(constants, id) else {
            return Outcome::Unknown(0);
        };
        let mut has_matches = false;
        let mut probe_bits = None;
        for outcome in &*outcomes {
            match *outcome {
                Outcome::True => has_matches = true,
                Outcome::Unknown(bits) => probe_bits = Some(probe_bits.unwrap_or(bits) & bits),
                _ => {}
            }
        }
        match (has_matches, probe_bits) {
            (false, None) => Outcome::False,
            _ => Outcome::ByChoice {
                has_matches,
                probe_bits,
            },
        }
    }

    /// The outcome of each masked choice of the template `id`, or `None` if their list is damaged.
    pub fn list_choice_outcomes(
        &self,
        constants: &Constants<'_>,
        id: usize,
    ) -> Option<Arc<[Outcome]>> {
        let key = (std::ptr::from_ref(self.predicate).addr(), id);
        if let Some(outcomes) = constants.choice_outcomes.lock().get(&key) {
            return Some(outcomes.clone());
        }
        let choices = constants.get_choices(id as u32)?;
        let variables = &constants.get_dictionary().variables[id];
        let constant_word = (self.list_required_words())
            .filter(|word| word.find_variable(variables).is_none())
            .max_by_key(|word| word.required.text.len());
        let candidates = constant_word.and_then(|word| choices.find_candidates(&word.finder));
        let mut outcomes = vec![Outcome::False; choices.get_count()];
        for index in candidates.unwrap_or_else(|| (0..outcomes.len()).collect()) {
            outcomes[index] = self.decide_masked_choice(constants, id, choices.get(index)?);
        }
        let outcomes: Arc<[Outcome]> = outcomes.into();
        (constants.choice_outcomes.lock()).insert(key, outcomes.clone());
        Some(outcomes)
    }

    /// The outcome for the values that have `choice` in the column of the template `id`.
    fn decide_masked_choice(&self, constants: &Constants<'_>, id: usize, choice: &[u8]) -> Outcome {
        let (kind, text) = parse_masked_choice(choice);
        if kind == Kind::Masked && text.is_ascii() && !text.contains(&PLACEHOLDER) {
            return self.predicate.test.matches(text).into();
        }
        self.decide_text(constants, id, kind, || text)
    }

    /// The outcome for the values of the template `id` that a template of `kind` with the text from `get_text` stands
    /// for. The text is loaded only if it is needed.
    fn decide_text<'b>(
        &self,
        constants: &Constants<'_>,
        id: usize,
        kind: Kind,
        get_text: impl Fn() -> &'b [u8],
    ) -> Outcome {
        let test = &self.predicate.test;
        if kind == Kind::Masked
            && matches!(test, Test::Compare(_) | Test::Subnet(_))
            && !has_form(test, get_text())
        {
            return Outcome::False;
        }
        let variables = &constants.get_dictionary().variables[id];
        let has_no_digit = |word: &Word| word.alphabet & DIGITS == 0;
        if self.list_required_words().all(has_no_digit)
            && self.can_test_text(kind)
            && self.may_have_words(constants, id)
            && test.matches(get_text())
        {
            return Outcome::True;
        }
        let is_constant = |word: &Word| {
            word.alphabet & DIGITS == 0
                && word.may_be_constant(constants, id)
                && word.occurs_in(get_text())
        };
        let Some(found) = self.find_required_words(variables, is_constant) else {
            return Outcome::False;
        };
        if kind == Kind::Masked && !found.may_use_variable && self.can_test_text(kind) {
            return Outcome::False;
        }
        if !matches!(kind, Kind::Masked | Kind::Prefix) {
            return Outcome::Unknown(found.probe_bits);
        }
        let words = self.conditions.iter().flatten();
        let runs = words.flat_map(|words| words.chunk_by(|_, next| next.separator.is_some()));
        runs.filter(|run| run.len() > 1)
            .try_fold(found.probe_bits, |probe_bits, run| {
                let masked = MaskedText {
                    kind,
                    text: get_text(),
                };
                Some(probe_bits | masked.align_words(run, variables)?)
            })
            .map_or(Outcome::False, Outcome::Unknown)
    }

    /// `None` if no value with `variables` has the words that the predicate requires.
    fn find_required_words(
        &self,
        variables: &Variables,
        is_constant: impl Fn(&Word) -> bool,
    ) -> Option<FoundWords> {
        let mut found = FoundWords::default();
        if self.address_probe_bit != 0 && !variables.unindexed.has_address() {
            variables.indexed.has_address().then_some(())?;
            found.probe_bits = self.address_probe_bit;
        }
        let mut may_occur = |word: &Word| {
            let variable_bit = word.find_variable(variables);
            let is_constant = is_constant(word);
            found.may_use_variable |= variable_bit.is_some();
            found.probe_bits |= variable_bit.filter(|_| !is_constant).unwrap_or(0);
            is_constant || variable_bit.is_some()
        };
        // Every alternative is visited, since each may use a variable.
        let is_possible = self.conditions.iter().all(|alternatives| {
            alternatives
                .iter()
                .filter(|words| words.iter().all(&mut may_occur))
                .count()
                > 0
        });
        is_possible.then_some(found)
    }

    /// Whether the test on the text of a template of `kind` says anything about its values. A text test sees a
    /// placeholder as a word that it does not name, like any variable that it cannot match.
    fn can_test_text(&self, kind: Kind) -> bool {
        let mut words = self.conditions.iter().flatten().flatten();
        matches!(
            (kind, &self.predicate.test),
            (Kind::Masked, Test::Phrase(_) | Test::Equals(_)) | (Kind::Prefix, Test::Phrase(_))
        ) && !words.any(|word| word.required.text == STANDALONE_PLACEHOLDER)
    }
}

/// Whether a value with `masked_text` can be the number, list, duration or address that `test` needs.
fn has_form(test: &Test, masked_text: &[u8]) -> bool {
    match test {
        Test::Compare(compare) => {
            // An element of a list that is no number may have any text.
            let is_list =
                masked_text.contains(&b' ') && masked_text.iter().any(|byte| b",:".contains(byte));
            let starts_like_number = masked_text
                .first()
                .is_some_and(|byte| b"0+-.".contains(byte));
            let may_be_duration = compare.durations.is_some();
            // A list of addresses starts with any element that has a colon.
            let first_word = masked_text.split(|&byte| byte == b' ').next();
            is_list && (starts_like_number || first_word.is_some_and(|word| word.contains(&b':')))
                || may_be_duration && (starts_like_number || masked_text.starts_with(b"PT"))
                || starts_like_number && masked_text.iter().all(|byte| b"0+-.,eE".contains(byte))
        }
        Test::Subnet(subnet) if subnet.is_ipv4() => {
            memchr::memmem::find(masked_text, b"0.0.0.0").is_some()
        }
        Test::Subnet(_) => masked_text.contains(&b':'),
        _ => true,
    }
}

impl MaskedText<'_> {
    /// `None` unless `words` can follow each other with their separators in a value. Otherwise the probes that must
    /// find a block in which they do.
    fn align_words(self, words: &[Word], variables: &Variables) -> Option<u16> {
        with_folded_case(self.text, |text| {
            let ranges: Vec<Range<usize>> = find_words(text).collect();
            let align_word = |word: &Word, index: usize, is_first: bool| {
                let Some(range) = ranges.get(index) else {
                    // Any variables may follow a prefix.
                    return word
                        .find_variable(variables)
                        .filter(|_| self.kind == Kind::Prefix);
                };
                if !is_first
                    && word.separator.as_deref() != Some(&text[ranges[index - 1].end..range.start])
                {
                    return None;
                }
                match &text[range.clone()] {
                    [PLACEHOLDER] | STANDALONE_PLACEHOLDER => word.find_variable(variables),
                    constant => word.required.matches(constant).then_some(0),
                }
            };
            let align_from = |start: usize| {
                (start..)
                    .zip(words)
                    .try_fold(0, |probe_bits, (index, word)| {
                        Some(probe_bits | align_word(word, index, index == start)?)
                    })
            };
            (0..=ranges.len())
                .filter_map(align_from)
                .reduce(|left, right| left & right)
        })
    }
}

impl Word {
    /// `None` if none of `variables` can be the word. Otherwise the bit of the probe that finds the blocks in which
    /// one is, or 0.
    #[inline]
    fn find_variable(&self, variables: &Variables) -> Option<u16> {
        let is_listed = variables.find_word(&self.required, self.alphabet)?;
        Some(self.probe_bit * u16::from(is_listed))
    }

    #[inline]
    fn may_be_constant(&self, constants: &Constants<'_>, id: usize) -> bool {
        constants.may_have_keyed_word(id, &self.required, self.alphabet, self.constant_key)
    }

    fn occurs_in(&self, text: &[u8]) -> bool {
        with_folded_case(text, |text| {
            let Some(start) = self.finder.find(text) else {
                return false;
            };
            let end = start + self.required.text.len();
            let is_separator = |byte: &u8| byte.is_ascii() && !byte.is_ascii_alphanumeric();
            // The first occurrence is usually a whole word, which satisfies any kind.
            text[..start].last().is_none_or(is_separator) && text.get(end).is_none_or(is_separator)
                || find_words(text).any(|range| self.required.matches(&text[range]))
        })
    }
}
