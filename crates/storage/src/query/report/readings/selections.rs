//! Whether the matches of a filter, their groups or their tuples depend on the reading of an event.

use super::Question;
use super::marked_ranges::MarkSearch;
use crate::query::node_snapshot::NodeSnapshot;
use crate::query::select::selection::{Projection, Selection, Value};
use crate::query::sinks::DiscardingSink;
use crate::snapshot::log_file::LogFile;
use insitu_formats::{Aspects, Event, Level, Reading};
use insitu_index::events::LocatedEvent;
use insitu_model::store::StepScan;
use insitu_query::Micros;
use insitu_query::filter::{Filter, Predicate, SourceFields, Target};
use insitu_query::ids::Id;
use insitu_query::time::Window;

/// A parse of an event's frame alone finds the marks of these aspects.
const LOCAL_ASPECTS: u8 = Aspects::IDS | Aspects::LEVEL | Aspects::SERVICE;

pub fn is_candidate_step(filter: &Filter) -> bool {
    matches!(
        filter,
        Filter::Predicate(Predicate {
            target: Target::UndecidedIds,
            ..
        })
    )
}

/// One step of a selection.
pub(super) struct StepQuestion<'a> {
    selection: &'a Selection<'a>,
    filter: &'a Filter,
    predicates: Vec<&'a Predicate>,
    window: Window,
    fingerprint_seed: u64,
}

/// What a matching event adds to the answer.
#[derive(PartialEq)]
struct Contribution {
    ids: Vec<Id>,
    values: Vec<Value>,
    /// If the answer depends on it: the time, or the start of its bucket.
    time: Option<Micros>,
    is_counted_error: bool,
}

#[derive(Clone)]
pub(super) struct Host {
    is_in_window: bool,
    has_ids: bool,
    /// By predicate.
    results: Vec<bool>,
}

impl<'a> StepQuestion<'a> {
    pub(super) fn new(
        selection: &'a Selection<'a>,
        (filter, window): (&'a Filter, Window),
        fingerprint_seed: u64,
    ) -> StepQuestion<'a> {
        StepQuestion {
            selection,
            filter,
            predicates: filter.get_predicates(),
            window,
            fingerprint_seed,
        }
    }

    /// `None` if the selection needs no IDs.
    fn list_primary_ids(&self, event: &Event<'_>, source: &SourceFields) -> Option<Vec<Id>> {
        let fields = self.selection.ids?;
        if fields.includes_candidates && event.has_undecided_ids() {
            // The join gets all candidates, so it is the same under each reading.
            return Some(vec![Id {
                rank: 0,
                fingerprint: 0,
            }]);
        }
        let ids = fields.list_ids(self.fingerprint_seed, event, source);
        let primary_ids = ids.iter().filter(|logged| logged.is_primary);
        Some(primary_ids.map(|logged| logged.id).collect())
    }

    fn has_ids(&self, event: &Event<'_>, source: &SourceFields) -> bool {
        (self.list_primary_ids(event, source)).is_none_or(|ids| !ids.is_empty())
    }

    fn find_contribution(&self, event: &Event<'_>, source: &SourceFields) -> Option<Contribution> {
        let is_match = self.window.contains(event.time) && self.filter.matches(event, source);
        (is_match && self.has_ids(event, source)).then_some(())?;
        let (projection, mut values) = (&self.selection.projection, Vec::new());
        projection.add_values(event, source, &mut values);
        Some(Contribution {
            ids: self.list_primary_ids(event, source).unwrap_or_default(),
            values,
            time: match projection.aggregate {
                Some(spec) if !projection.targets.contains(&Target::Time) => {
                    spec.get_bucket(event.time)
                }
                _ => Some(event.time),
            },
            is_counted_error: projection.facts.is_some_and(|spec| spec.needs_errors)
                && event.level >= Some(Level::Error),
        })
    }

    /// The aspects whose reading can change the answer.
    pub(super) fn get_aspects(&self) -> u8 {
        let projection = &self.selection.projection;
        let needs_errors = projection.facts.is_some_and(|spec| spec.needs_errors);
        (projection.targets.iter()).fold(self.filter.get_aspects(), |aspects, target| {
            aspects | target.get_aspects()
        }) | (Aspects::TIME | Aspects::BOUNDARY)
            | (Aspects::IDS
                * u8::from(
                    self.selection
                        .ids
                        .is_some_and(|ids| !ids.includes_candidates),
                ))
            | (Aspects::LEVEL * u8::from(needs_errors))
            | (LOCAL_ASPECTS * u8::from(projection.has_field_names()))
    }

    /// An event's time and boundary change no answer unless it or its host matches this: either matches the filter, or the event
    /// passes a test of the host that a continuation can pass.
    fn build_candidate_filter(&self) -> Filter {
        let predicates = (self.predicates.iter()).filter(|it| it.target.includes_continuation());
        let filters = predicates.map(|&predicate| Filter::Predicate(predicate.clone()));
        match self.filter {
            Filter::Predicate(_) => self.filter.clone(),
            _ => Filter::Or(filters.chain([self.filter.clone()]).collect()),
        }
    }

    /// `decide` gets the index of a predicate.
    fn evaluate(&self, decide: impl Fn(usize) -> Option<bool>) -> Option<bool> {
        self.filter.evaluate(&mut |predicate| {
            decide((self.predicates.iter()).position(|known| std::ptr::eq(*known, predicate))?)
        })
    }
}

impl Question for StepQuestion<'_> {
    type Host = Host;

    fn has_different_answers(&self, readings: [&Event<'_>; 2], source: &SourceFields) -> bool {
        self.find_contribution(readings[0], source) != self.find_contribution(readings[1], source)
    }

    fn describe_host(&self, event: &Event<'_>, source: &SourceFields) -> Host {
        Host {
            is_in_window: self.window.contains(event.time),
            has_ids: self.has_ids(event, source),
            results: Vec::from_iter(
                self.predicates
                    .iter()
                    .map(|predicate| predicate.matches(event, source)),
            ),
        }
    }

    fn depends_on_boundary(
        &self,
        host: Option<&Host>,
        event: &Event<'_>,
        source: &SourceFields,
    ) -> bool {
        if self.find_contribution(event, source).is_some() {
            return true;
        }
        let get_host_result = |index: usize| host.map(|host| host.results[index]);
        let get_joined_result = |index: usize| match self.predicates[index] {
            predicate
                if predicate.target.includes_continuation() && predicate.matches(event, source) =>
            {
                Some(true)
            }
            _ => get_host_result(index),
        };
        let results = [
            self.evaluate(get_host_result),
            self.evaluate(get_joined_result),
        ];
        let has_ids = host.is_none_or(|host| host.has_ids);
        let gains_ids = !has_ids && self.has_ids(event, source);
        if results == [Some(false); 2]
            || !(has_ids || gains_ids)
            || host.is_some_and(|host| !host.is_in_window)
        {
            return false;
        }
        let projection = &self.selection.projection;
        let gains_value =
            |target: &Target| target.includes_continuation() && target.has_value(event, source);
        results != [Some(true); 2]
            || gains_ids
            || self.selection.needs_locators
            || projection.has_field_names()
            || projection.targets.iter().any(gains_value)
    }

    fn is_lookup(&self) -> bool {
        false
    }
}

impl NodeSnapshot {
    /// Call it after `selection` has run.
    pub(in crate::query) fn report_undecided_matches(&self, selection: &Selection<'_>) {
        let marked_aspects = self.find_undecided_aspects(selection.get_window());
        for &(filter, window) in (selection.steps.iter())
            .filter(|step| marked_aspects != 0 && !is_candidate_step(step.0))
        {
            let question =
                StepQuestion::new(selection, (filter, window), self.shared.fingerprint_seed);
            let aspects = marked_aspects & question.get_aspects();
            let projection = &selection.projection;
            let key = (
                (aspects, filter, selection.ids, selection.needs_locators),
                (
                    &projection.targets,
                    projection.facts,
                    projection.aggregate.map(|spec| (&spec.by, spec.step)),
                ),
            );
            self.check_once(format!("{key:?}"), window, || {
                self.compare_marked_rows(&question, aspects & LOCAL_ASPECTS);
                if let aspects @ 1.. = aspects & !LOCAL_ASPECTS {
                    let search = MarkSearch {
                        aspects,
                        window,
                        fingerprints: None,
                        filter: Some(&question.build_candidate_filter()),
                    };
                    self.scan_readings(&question, aspects, self.list_marked_ranges(search));
                }
            });
        }
    }

    /// Adds a notice for the files whose events are in the step of [`Target::UndecidedIds`], if `steps` have it.
    pub(in crate::query) fn report_candidate_step(&self, steps: &[StepScan]) {
        let Some(StepScan { filter, window }) =
            steps.last().filter(|step| is_candidate_step(&step.filter))
        else {
            return;
        };
        self.findings.lock().has_candidate_step = true;
        let add_notices = |file: &LogFile, located: &LocatedEvent<'_, '_>| {
            let alternatives = located.event.alternatives.iter();
            for alternative in
                alternatives.filter(|other| other.reading.get_aspect() == Aspects::IDS)
            {
                let (path, doubt) = (file.get_stream_path(), alternative.describe());
                (self.findings.lock()).add_notice(&format!(
                    "some traces can only be possible matches: in {path}, {doubt}"
                ));
            }
        };
        let selection = Selection {
            undecided_aspects: Aspects::IDS,
            visit: Some(&add_notices),
            ..Selection::from_filter(
                filter,
                window.exclude_far_future(self.time),
                Projection::default(),
            )
        };
        self.check_once("candidates".into(), *window, || {
            self.select_in_windows(&selection, &DiscardingSink)
        });
    }

    /// Reads only the undecided events that match under some reading of `aspects`.
    fn compare_marked_rows(&self, question: &StepQuestion<'_>, aspects: u8) {
        if aspects == 0 {
            return;
        }
        let filter =
            (question.filter).relax(&|predicate| predicate.target.get_aspects() & aspects != 0);
        let selection = Selection {
            undecided_aspects: aspects,
            visit: Some(&|file, located| {
                let event = located
                    .event
                    .apply_reading(Reading::Time(located.locator.time));
                self.compare_readings(question, aspects, file, &event);
            }),
            ..Selection::from_filter(&filter, question.window, Projection::default())
        };
        self.select_in_windows(&selection, &DiscardingSink);
    }
}
