//! Finds the rows of a live tail that may match a selection, from their level and service and from a search of their bytes.

use super::prefilter::Prefilter;
use crate::cache::tails::{RowClass, TailPiece};
use crate::query::plan::predicates::{PredicateInfo, Predicates};
use crate::snapshot::log_file::LogFile;
use fixedbitset::FixedBitSet;
use insitu_index::events::Locator;
use insitu_model::store::Work;
use insitu_query::filter::{Filter, SourceFields, Target};
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use std::cell::OnceCell;
use std::sync::Arc;

/// Decides the rows of one class as far as that needs no parse.
struct ClassTest<'a> {
    predicates: &'a Predicates<'a>,
    /// By predicate.
    results: Vec<ClassResult>,
    /// The steps that the class leaves open.
    steps: StepMask,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ClassResult {
    Known(bool),
    /// False for a verbatim row in which the predicate's literal prefilter finds nothing.
    Searchable,
    Unknown,
}

/// The rows of `piece` from `first_row` on that may match a step of `predicates`.
pub fn list_step_candidates(
    predicates: &Predicates<'_>,
    file: &LogFile,
    piece: &TailPiece,
    first_row: usize,
    work: &Arc<Work>,
) -> Vec<Locator> {
    let events = &piece.events;
    let steps = &predicates.selection.steps;
    let overlapping_steps = (steps.iter().enumerate()).fold(0, |mask, (step, (_, window))| {
        mask | StepMask::from(window.overlaps(events.times.to_window())) << step
    });
    let create_test =
        |class| ClassTest::new(predicates, class, file.get_fields(), overlapping_steps);
    let tests = Vec::from_iter(events.classes.iter().map(create_test));
    if tests.iter().all(|test| test.steps == 0) {
        return Vec::new();
    }
    let bytes = OnceCell::new();
    let read_bytes = || {
        let length = (piece.end.offset - piece.start_offset) as usize;
        let mut reader = file.content.open_reader(work);
        let bytes = reader.read_prefix(piece.start_offset, length).ok();
        bytes.filter(|bytes| bytes.len() == length)
    };
    // By predicate: the rows with a hit, or `None` if it was not searched for.
    let search = |(index, info): (usize, &PredicateInfo<'_>)| {
        let is_searchable = |test: &ClassTest<'_>| {
            test.steps & info.step_bit != 0 && test.results[index] == ClassResult::Searchable
        };
        tests.iter().any(is_searchable).then_some(())?;
        let prefilter = info.get_literal_prefilter(false)?;
        let key = match prefilter {
            Prefilter::Literal(literal) => (false, literal.as_slice()),
            Prefilter::Regex(regex) => (true, regex.as_str().as_bytes()),
        };
        piece.get_hits(key, || {
            let bytes = bytes.get_or_init(read_bytes).as_ref()?;
            Some(find_hits(prefilter, piece, bytes))
        })
    };
    let hits = Vec::from_iter(predicates.infos.iter().enumerate().map(search));
    let mut any_hits = FixedBitSet::with_capacity(events.rows.len());
    (hits.iter().flatten()).for_each(|rows| any_hits.union_with(rows));
    let find_steps = |test: &ClassTest<'_>, row: Option<usize>| {
        test.find_steps(test.steps, |predicate| {
            (hits[predicate].as_ref()).is_some_and(|rows| row.is_none_or(|row| !rows[row]))
        })
    };
    let steps_without_hits = Vec::from_iter(tests.iter().map(|test| find_steps(test, None)));
    let mut locators = Vec::new();
    for (index, row) in events.rows.iter().enumerate().skip(first_row) {
        let class = usize::from(row.class);
        let open_steps = match (row.is_verbatim, any_hits[index]) {
            (false, _) => tests[class].steps,
            (true, false) => steps_without_hits[class],
            (true, true) => find_steps(&tests[class], Some(index)),
        };
        let is_open = |(step, (_, window)): (usize, &(&Filter, Window))| {
            open_steps >> step & 1 == 1 && window.contains(row.locator.time)
        };
        if open_steps != 0 && steps.iter().enumerate().any(is_open) {
            locators.push(row.locator.clone());
        }
    }
    locators
}

/// The rows of `piece` in whose frames a match of `prefilter` starts. `bytes` are those of the piece.
fn find_hits(prefilter: &Prefilter, piece: &TailPiece, bytes: &[u8]) -> FixedBitSet {
    let rows = &piece.events.rows;
    let mut hits = FixedBitSet::with_capacity(rows.len());
    let mut hit = None;
    for (index, row) in rows.iter().enumerate() {
        let start = (row.locator.frames.start - piece.start_offset) as usize;
        if hit.is_none_or(|hit| hit < start) {
            let Some(found) = prefilter.find(bytes, start) else {
                break;
            };
            hit = Some(found.start);
        }
        let end = (row.locator.frames.end - piece.start_offset) as usize;
        hits.set(index, hit < Some(end));
    }
    hits
}

impl<'a> ClassTest<'a> {
    /// Leaves only some of `steps` open.
    fn new(
        predicates: &'a Predicates<'a>,
        class: &RowClass,
        source: &SourceFields,
        steps: StepMask,
    ) -> ClassTest<'a> {
        let decide = |info: &PredicateInfo<'_>| {
            let target = &info.predicate.target;
            let passes = |value: Option<&[u8]>| {
                value.is_some_and(|value| info.predicate.test.matches(value))
            };
            let source_value = target.get_source_value(source);
            match target {
                Target::Level => {
                    ClassResult::Known(passes(class.level.map(|level| level.as_str().as_bytes())))
                }
                Target::Service => {
                    ClassResult::Known(passes(class.service.as_deref().or(source_value)))
                }
                Target::Node | Target::Path => ClassResult::Known(passes(source_value)),
                Target::AnyValue | Target::Message | Target::Named(_) if !passes(source_value) => {
                    ClassResult::Searchable
                }
                _ => ClassResult::Unknown,
            }
        };
        let mut test = ClassTest {
            predicates,
            results: predicates.infos.iter().map(decide).collect(),
            steps,
        };
        test.steps = test.find_steps(steps, |_| false);
        test
    }

    /// Those of `steps` that a row may match. `is_miss` says whether the search for a predicate found nothing in it.
    fn find_steps(&self, steps: StepMask, is_miss: impl Fn(usize) -> bool) -> StepMask {
        let may_pass = |filter: &Filter| {
            let result = filter.evaluate(&mut |predicate| {
                let index = self.predicates.get_index(predicate);
                match self.results[index] {
                    ClassResult::Known(result) => Some(result),
                    ClassResult::Searchable => is_miss(index).then_some(false),
                    ClassResult::Unknown => None,
                }
            });
            result != Some(false)
        };
        let filters = self.predicates.selection.steps.iter().enumerate();
        filters.fold(0, |found, (step, (filter, _))| {
            found | StepMask::from(steps >> step & 1 == 1 && may_pass(filter)) << step
        })
    }
}
