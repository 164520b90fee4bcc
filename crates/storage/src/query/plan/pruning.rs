//! Rules a segment out by its summary and its directories, so that one without candidates costs no read of its shape table.

use super::constants::ConstantWords;
use super::predicates::{PredicateInfo, Predicates, Word};
use super::probes::{FoundBlocks, run_probes};
use crate::query::node_snapshot::NodeSnapshot;
use insitu_index::SegmentUse;
use insitu_index::codec::Result;
use insitu_index::summary::Summary;
use insitu_index::words::{DIGITS, Variables};
use insitu_query::filter::{SourceFields, Target, Test};
use insitu_query::pattern::StepMask;

/// What a segment's directories say about the words of a selection.
#[derive(Default)]
pub struct SegmentWords {
    /// The steps that may have a match. The words of other steps may not have been looked up.
    pub steps: StepMask,
    pub constants: ConstantWords,
    /// `None` if the probes were not run.
    pub found_blocks: Option<FoundBlocks>,
}

impl SegmentWords {
    /// `None` if the directories of `used` leave no candidate.
    pub fn look_up(
        snapshot: &NodeSnapshot,
        used: &SegmentUse,
        predicates: &Predicates<'_>,
    ) -> Result<Option<SegmentWords>> {
        let pruner = Pruner::new(snapshot, used, predicates);
        let mut words = SegmentWords::default();
        words.steps = pruner.find_steps(&words, StepMask::MAX);
        // A word with a digit is usually an ID, which rules out most segments by itself.
        for has_digit in [true, false] {
            let constant_words = &pruner.summary.constant_words;
            let is_selected = |word: &Word| {
                (word.alphabet & DIGITS != 0) == has_digit
                    && (!has_digit || constant_words.could_match(&word.required, word.alphabet))
            };
            let keys = predicates.list_constant_keys(words.steps, is_selected);
            let mut words_of_steps = predicates
                .list_infos(words.steps)
                .flat_map(|it| it.list_required_words());
            if has_digit
                && keys.is_empty()
                && words_of_steps.all(|word| word.alphabet & DIGITS == 0)
            {
                continue;
            }
            (words.constants).look_up(&used.segment, keys, has_digit, &snapshot.work)?;
            words.steps = pruner.find_steps(&words, words.steps);
            if words.found_blocks.is_none() && pruner.needs_probes(words.steps) {
                let found = run_probes(used, predicates, words.steps, &snapshot.work)?;
                words.found_blocks = Some(found);
                words.steps = pruner.find_steps(&words, words.steps);
            }
        }
        Ok((words.steps != 0).then_some(words))
    }

    /// Whether one of `variables` can be `word` of the predicate `info`, in some block.
    #[inline]
    pub fn may_be_variable(
        &self,
        info: &PredicateInfo<'_>,
        word: &Word,
        variables: &Variables,
    ) -> bool {
        let mut bits = (0..u16::BITS as usize).filter(|bit| word.probe_bit >> bit & 1 == 1);
        (variables.find_word(&word.required, word.alphabet)).is_some_and(|is_listed| {
            !is_listed || bits.all(|bit| self.may_find(info.first_probe + bit))
        })
    }

    fn may_find(&self, probe: usize) -> bool {
        (self.found_blocks.as_ref()).is_none_or(|found| found.probes.binary_search(&probe).is_ok())
    }
}

struct Pruner<'a> {
    snapshot: &'a NodeSnapshot,
    used: &'a SegmentUse,
    predicates: &'a Predicates<'a>,
    summary: &'a Summary,
}

/// The steps for which the summary of `used` leaves any candidate. Reads nothing.
pub fn find_possible_steps(
    snapshot: &NodeSnapshot,
    used: &SegmentUse,
    predicates: &Predicates<'_>,
) -> StepMask {
    Pruner::new(snapshot, used, predicates).find_steps(&SegmentWords::default(), StepMask::MAX)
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
        }
    }

    /// Those of `steps` that may have a match.
    fn find_steps(&self, words: &SegmentWords, steps: StepMask) -> StepMask {
        let mut found = 0;
        for (step, (filter, window)) in self.predicates.selection.steps.iter().enumerate() {
            let may_match = steps >> step & 1 == 1
                && self.used.extents.iter().any(|(file_index, extent)| {
                    let source = self.snapshot.files[*file_index].get_fields();
                    extent.chunk.times.to_window().overlaps(*window)
                        && filter.evaluate(&mut |predicate| {
                            let info = &self.predicates.infos[self.predicates.get_index(predicate)];
                            self.decide_predicate(info, source, words)
                        }) != Some(false)
                });
            found |= StepMask::from(may_match) << step;
        }
        found
    }

    /// Whether a probe of `steps` can rule out a trace ID or a variable word.
    fn needs_probes(&self, steps: StepMask) -> bool {
        let indexed = &self.summary.variables.indexed;
        let is_probed =
            |word: &Word| word.probe_bit != 0 && indexed.could_match(&word.required, word.alphabet);
        self.predicates.list_infos(steps).any(|info| {
            let has_words = matches!(
                info.predicate.target,
                Target::AnyValue | Target::Message | Target::Named(_)
            );
            matches!(info.predicate.test, Test::SameTraceId(_))
                || has_words && info.list_required_words().any(is_probed)
        })
    }

    /// The result for all of the segment's events from `source`, if the summary shows it.
    fn decide_predicate(
        &self,
        info: &PredicateInfo<'_>,
        source: &SourceFields,
        words: &SegmentWords,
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
            (Target::TraceId, Test::SameTraceId(_)) => words.may_find(info.first_probe),
            (Target::AnyValue | Target::Message | Target::Named(_), _) => (info
                .list_value_words(self.summary))
            .all(|word| self.may_have_word(info, word, words)),
            _ => true,
        };
        (!may_pass && !source_passes).then_some(false)
    }

    fn may_have_word(&self, info: &PredicateInfo<'_>, word: &Word, words: &SegmentWords) -> bool {
        let entries = words.constants.find_entries(word.constant_key);
        (self.summary.constant_words).could_match(&word.required, word.alphabet)
            && entries.is_none_or(|entries| !entries.is_empty())
            || words.may_be_variable(info, word, &self.summary.variables)
    }
}
