//! Compares the readings of a saved result's undecided events, by the questions that a node's logs are asked.

use super::Question;
use super::lookups::{EventQuestion, Lookup};
use super::selections::{StepQuestion, is_candidate_step};
use crate::query::report::findings::Findings;
use crate::query::select::selection::Selection;
use insitu_formats::{Aspects, Event};
use insitu_query::filter::SourceFields;
use insitu_query::ids::{Id, IdFields};
use insitu_query::time::Window;

pub struct UndecidedEvent<'a> {
    pub event: &'a Event<'a>,
    pub source: &'a SourceFields,
    pub fingerprint_seed: u64,
}

impl UndecidedEvent<'_> {
    /// Adds a gap if its readings give different answers to a step of `selection`.
    pub fn check_selection(&self, selection: &Selection<'_>, findings: &mut Findings) {
        for &step in (selection.steps.iter()).filter(|step| !is_candidate_step(step.0)) {
            let question = StepQuestion::new(selection, step, self.fingerprint_seed);
            self.compare_readings(&question, question.get_aspects(), findings);
        }
    }

    /// Likewise, for a lookup of the events with `ids` in `window`.
    pub fn check_lookup(
        &self,
        fields: &IdFields,
        ids: &[Id],
        window: Window,
        findings: &mut Findings,
    ) {
        let question = EventQuestion(Lookup {
            fields,
            fingerprint_seed: self.fingerprint_seed,
            fingerprints: Some(ids.iter().map(|id| id.fingerprint).collect()),
            window,
        });
        let reported = Aspects::IDS * u8::from(findings.has_candidate_step);
        self.compare_readings(&question, !reported, findings);
    }

    fn compare_readings(&self, question: &impl Question, aspects: u8, findings: &mut Findings) {
        let (event, source) = (self.event, self.source);
        for alternative in
            (event.alternatives.iter()).filter(|it| it.reading.get_aspect() & aspects != 0)
        {
            let other = event.apply_reading(alternative.reading);
            if question.has_different_answers([event, &other], source) {
                let window = Window::at(event.time);
                findings.add_reading_gap(question, source.path.clone(), alternative, window);
            }
        }
    }
}
