//! Rules a segment out by its summary, so that a segment without candidates costs no read of its shape table.

use super::NodeSnapshot;
use super::constants::ConstantWords;
use super::predicates::{PredicateInfo, Predicates, Word};
use super::verdicts::run_probes;
use crate::index::codec::Result;
use crate::index::summary::Summary;
use crate::layout::SegmentUse;
use insitu_query::filter::{SourceFields, Target, Test};
use std::cell::Cell;

/// What is known of a segment's words, beyond its summary.
#[derive(Clone, Copy, Default)]
struct WordFacts<'a> {
    constants: Option<&'a ConstantWords<'a>>,
    /// By probe: whether it finds any block.
    found_probes: Option<&'a [bool]>,
}

struct Pruner<'a> {
    snapshot: &'a NodeSnapshot,
    used: &'a SegmentUse,
    predicates: &'a Predicates<'a>,
    summary: &'a Summary,
    /// Some word is absent unless its probe finds a block.
    needs_probes: Cell<bool>,
}

/// Whether the summary of `used` leaves any candidate. Reads nothing.
pub fn may_have_matches(
    snapshot: &NodeSnapshot,
    used: &SegmentUse,
    predicates: &Predicates<'_>,
) -> bool {
    Pruner::new(snapshot, used, predicates).may_match(WordFacts::default())
}

/// `None` if the directories of `used` leave no candidate.
pub fn look_up_constants<'a>(
    snapshot: &NodeSnapshot,
    used: &SegmentUse,
    predicates: &'a Predicates<'a>,
) -> Result<Option<ConstantWords<'a>>> {
    let pruner = Pruner::new(snapshot, used, predicates);
    let constants = ConstantWords::look_up(&used.segment, predicates, &snapshot.work)?;
    let mut facts = WordFacts {
        constants: Some(&constants),
        found_probes: None,
    };
    let mut may_match = pruner.may_match(facts);
    if may_match && pruner.needs_probes.get() {
        let mut found_probes = vec![false; predicates.probes.len()];
        for (_, probes) in run_probes(used, &predicates.probes, &snapshot.work)? {
            probes
                .into_iter()
                .for_each(|probe| found_probes[probe] = true);
        }
        facts.found_probes = Some(&found_probes);
        may_match = pruner.may_match(facts);
    }
    Ok(may_match.then_some(constants))
}

impl<'a> Pruner<'a> {
    fn new(
        snapshot: &'a NodeSnapshot,
        used: &'a SegmentUse,
        predicates: &'a Predicates<'a>,
    ) -> Pruner<'a> {
        Pruner {
            snapshot,
            used,
            predicates,
            summary: &used.segment.header.summary,
            needs_probes: Cell::new(false),
        }
    }

    fn may_match(&self, facts: WordFacts<'_>) -> bool {
        self.used.extents.iter().any(|(file_index, extent)| {
            let source = self.snapshot.files[*file_index].get_fields();
            self.predicates
                .selection
                .steps
                .iter()
                .any(|(filter, window)| {
                    extent.chunk.times.to_window().overlaps(*window)
                        && filter.evaluate(&mut |predicate| {
                            let info = &self.predicates.infos[self.predicates.get_index(predicate)];
                            self.decide_predicate(info, source, facts)
                        }) != Some(false)
                })
        })
    }

    /// The result for all of the segment's events from `source`, if the summary shows it.
    fn decide_predicate(
        &self,
        info: &PredicateInfo<'_>,
        source: &SourceFields,
        facts: WordFacts<'_>,
    ) -> Option<bool> {
        let target = &info.predicate.target;
        let test = &info.predicate.test;
        let source_passes =
            (target.get_source_value(source)).is_some_and(|value| test.matches(value));
        let may_pass = match (target, test) {
            (Target::Node | Target::Path, _) => return Some(source_passes),
            (Target::Level, _) => {
                (self.summary.levels.iter()).any(|level| test.matches(level.as_str().as_bytes()))
            }
            (Target::Service, _) => match &self.summary.services {
                Some(services) if services.is_empty() => return Some(source_passes),
                Some(services) => services.iter().any(|name| test.matches(name)),
                None => true,
            },
            (Target::TraceId, Test::SameTraceId(_)) => self.may_find(info.first_probe, facts),
            (Target::AnyValue | Target::Message | Target::Named(_), _) => {
                // The words of a phrase that spans values may be names, a level or a time.
                let spanning = info.predicate.get_spanning();
                let is_in_value = |word: &&Word| {
                    spanning.is_none_or(|spanning| {
                        !spanning.has_names
                            && (spanning.words.iter())
                                .any(|(_, other)| other.text == word.required.text)
                    })
                };
                (info.list_required_words().filter(is_in_value))
                    .all(|word| self.may_have_word(info, word, facts))
            }
            _ => true,
        };
        (!may_pass && !source_passes).then_some(false)
    }

    fn may_have_word(&self, info: &PredicateInfo<'_>, word: &Word, facts: WordFacts<'_>) -> bool {
        let Summary {
            variables,
            constant_words,
            ..
        } = self.summary;
        let entries =
            (facts.constants).and_then(|constants| constants.find_entries(word.constant_key));
        let probe = info.first_probe + word.probe_bit.trailing_zeros() as usize;
        constant_words.could_match(&word.required, word.alphabet)
            && entries.is_none_or(|entries| !entries.is_empty())
            || variables
                .unindexed
                .could_match(&word.required, word.alphabet)
            || variables.indexed.could_match(&word.required, word.alphabet)
                && (word.probe_bit == 0 || self.may_find(probe, facts))
    }

    fn may_find(&self, probe: usize, facts: WordFacts<'_>) -> bool {
        self.needs_probes.set(true);
        facts.found_probes.is_none_or(|found| found[probe])
    }
}
