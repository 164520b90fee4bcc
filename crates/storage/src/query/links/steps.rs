//! Finds the steps that a line of a trace matches. Most lines match none, which a search of their raw bytes shows.

use crate::cache::tails::is_verbatim;
use crate::query::plan::predicates::Predicates;
use crate::query::select::selection::Selection;
use insitu_index::events::LocatedEvent;
use insitu_query::filter::{Predicate, SourceFields, Target, Test};
use insitu_query::pattern::StepMask;
use std::cell::LazyCell;
use std::sync::OnceLock;

/// Testing the few values of a shorter line costs no more than a search.
const MIN_SEARCHED_BYTES: usize = 200;

pub struct StepMatcher<'a> {
    selection: &'a Selection<'a>,
    fingerprint_seed: u64,
    /// Most nodes have no line whose service passes.
    predicates: OnceLock<Predicates<'a>>,
}

impl<'a> StepMatcher<'a> {
    pub fn new(selection: &'a Selection<'a>, fingerprint_seed: u64) -> StepMatcher<'a> {
        StepMatcher {
            selection,
            fingerprint_seed,
            predicates: OnceLock::new(),
        }
    }

    /// Like [`Selection::match_event`].
    pub fn match_event(&self, located: &LocatedEvent<'_, '_>, source: &SourceFields) -> StepMask {
        let event = located.event;
        let is_searchable =
            LazyCell::new(|| event.raw.len() >= MIN_SEARCHED_BYTES && is_verbatim(event));
        let is_miss = |predicate: &Predicate| {
            let create_predicates = || Predicates::new(self.selection, self.fingerprint_seed);
            let predicates = self.predicates.get_or_init(create_predicates);
            let info = &predicates.infos[predicates.get_index(predicate)];
            let frame = &located.buffer[event.frame.clone()];
            (info.get_literal_prefilter(false)).is_some_and(|it| it.find(frame, 0).is_none())
                && (predicate.target.get_source_value(source))
                    .is_none_or(|value| !predicate.test.matches(value))
        };
        self.selection
            .find_steps(located.locator.time, &mut |predicate| {
                let is_text = matches!(
                    (&predicate.target, &predicate.test),
                    (Target::AnyValue, Test::Phrase(_))
                );
                !(is_text && *is_searchable && is_miss(predicate))
                    && predicate.matches(event, source)
            })
    }
}
