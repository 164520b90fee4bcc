//! What a selection matches and projects, and the batches in which its matches reach a sink.

use super::block_rows::{BlockRows, RowMatch};
use crate::pool::{Cost, TASK_COST};
use crate::query::aggregates::value_counts::ValueCounts;
use crate::snapshot::log_file::LogFile;
use insitu_formats::Event;
use insitu_index::SegmentUse;
use insitu_index::dictionary::Attributes;
use insitu_index::events::{LocatedEvent, Locator, TimeRange};
use insitu_model::aggregate::{
    AggregateSpec, GroupBy, Sketch, ValueKinds, pack_elements, pack_nested_elements,
};
use insitu_model::facts::FactSpec;
use insitu_model::run_tuples::SharedTuples;
use insitu_model::store::{StepScan, Tuple};
use insitu_query::Micros;
use insitu_query::extract::Extracts;
use insitu_query::filter::{Filter, Predicate, SourceFields, Target, list_paired_elements};
use insitu_query::ids::{IdFields, IdKinds, Rank};
use insitu_query::label::Bump;
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering;

#[derive(Clone)]
pub struct Selection<'a> {
    pub steps: Vec<(&'a Filter, Window)>,
    /// If set, an event matches once for each of its primary IDs.
    pub ids: Option<&'a IdFields>,
    /// Unless it is 0, an event without any of these [`IdKinds`] need not be visited.
    pub id_kinds: u8,
    /// Unless it is 0, an event that is undecided in none of these [`insitu_formats::Aspects`] need not be visited.
    pub undecided_aspects: u8,
    /// If set, each match is parsed, and goes here instead of to the sink.
    pub visit: Option<VisitEvent<'a>>,
    /// If set, it first removes the matching rows of a block that `visit` need not get.
    pub take_rows: Option<TakeRows<'a>>,
    pub needs_locators: bool,
    pub projection: Projection<'a>,
}

pub type VisitEvent<'a> = &'a (dyn Fn(&LogFile, &LocatedEvent<'_, '_>) + Sync);

pub type TakeRows<'a> = &'a (dyn Fn(&BlockRows<'_>, &mut Vec<RowMatch>) + Sync);

/// The values that each match carries.
#[derive(Clone, Default)]
pub struct Projection<'a> {
    pub targets: Vec<Target>,
    /// If set, matches with equal values in one time bucket may be combined, and their order is free.
    pub aggregate: Option<&'a AggregateSpec>,
    /// If set, it takes the values of the aggregate's one field, but for those that it does not accept.
    pub value_counts: Option<&'a ValueCounts>,
    /// Their names are among those of an event's fields.
    pub extracts: Extracts,
    /// If set, a match has one value: its facts, which include that of the target.
    pub facts: Option<&'a FactSpec>,
    /// A tuple that it rejects need not be read from the log for its values.
    pub is_needed: Option<&'a (dyn Fn(&Tuple) -> bool + Sync)>,
    /// The sink keeps the oldest matches, so the oldest content is read first.
    pub is_reversed: bool,
    /// Only the tuples of the stored sample are needed. The sink's demand must be [`Demand::Matches`].
    pub is_sampled: bool,
}

/// Not a byte of valid UTF-8.
pub const NAME_SEPARATOR: u8 = 0xff;

pub type Value = Option<Arc<[u8]>>;

/// Matches of one file, in file order.
#[derive(Default)]
pub struct Batch {
    /// No match starts before this, and no match of an earlier batch of the file at or after it.
    pub start_offset: u64,
    /// Fingerprints are valid only if the selection needs a trace.
    pub tuples: Vec<Tuple>,
    /// Empty unless the selection needs them.
    pub locators: Vec<Locator>,
    /// The number of matches that each tuple stands for, which is 1 for the tuples past its end.
    pub weights: Vec<u64>,
    /// The projection's values, match by match.
    pub values: Vec<Value>,
    /// By tuple: the numbers that an aggregate sums for it, in place of its value. The tuples past its end have none.
    pub sketches: Vec<Option<Sketch>>,
    /// Those of the numbers in all sketches so far.
    pub value_kinds: ValueKinds,
    /// Further matches have gone to the projection's value counts.
    pub has_counted_matches: bool,
}

pub trait Sink: Sync {
    /// May leave anything in `batch`.
    fn accept(&self, file: &LogFile, batch: &mut Batch) -> ControlFlow<()>;

    /// Like [`Self::accept`], for a batch that has only `tuples`, which is not empty.
    fn accept_shared(
        &self,
        file: &LogFile,
        start_offset: u64,
        tuples: &Arc<SharedTuples>,
    ) -> ControlFlow<()> {
        let mut batch = Batch {
            start_offset,
            tuples: tuples.to_vec(),
            ..Batch::default()
        };
        self.accept(file, &mut batch)
    }

    /// Announces, before any is read, that the matches of all steps add up to at least `count` more.
    fn expect_matches(&self, _count: u64) {}

    /// The number of further matches after which the sink probably needs only [`Demand::Counts`].
    fn get_match_capacity(&self) -> u64 {
        u64::MAX
    }

    /// Takes the number of matches of each step in place of the matches, after [`Demand::Counts`].
    fn add_counts(&self, _counts: &[u64]) {}

    /// What the sink needs to know of matches that all lie in `window`.
    fn get_demand(&self, _window: Window) -> Demand {
        Demand::Matches
    }

    /// Whether the selection stops at the limit of [`insitu_scheduler::run_within_cost`]. A check whose outcome the snapshot
    /// keeps must not.
    fn has_cost_limit(&self) -> bool {
        false
    }

    /// Whether the sink gets the matches of `used` in another way.
    fn skips_segment(&self, _used: &SegmentUse) -> bool {
        false
    }

    /// A batch is flushed after the block that brings it to this many matches.
    fn get_batch_length(&self) -> usize {
        2 << 10
    }

    /// The work that one task should have at least.
    fn get_task_cost(&self) -> Cost {
        TASK_COST
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Demand {
    Nothing,
    Counts,
    /// The number of matches for each set of projected values.
    Groups,
    Matches,
}

impl<'a> Selection<'a> {
    pub fn from_steps(
        steps: &'a [StepScan],
        ids: &'a IdFields,
        projection: Projection<'a>,
    ) -> Selection<'a> {
        let steps = steps
            .iter()
            .map(|step| (&step.filter, step.window))
            .collect();
        Selection {
            steps,
            ids: Some(ids),
            id_kinds: 0,
            undecided_aspects: 0,
            visit: None,
            take_rows: None,
            needs_locators: false,
            projection,
        }
    }

    pub fn from_filter(
        filter: &'a Filter,
        window: Window,
        projection: Projection<'a>,
    ) -> Selection<'a> {
        Selection {
            steps: vec![(filter, window)],
            ids: None,
            id_kinds: 0,
            undecided_aspects: 0,
            visit: None,
            take_rows: None,
            needs_locators: false,
            projection,
        }
    }

    /// False if no event with `attributes` has the IDs and the mark that a match needs.
    #[inline]
    pub fn may_have_ids(&self, attributes: Attributes) -> bool {
        (self.id_kinds == 0 || attributes.get_id_kinds().has_any(self.id_kinds))
            && (self.undecided_aspects == 0 || attributes.has(Attributes::IS_UNDECIDED))
            // Without a fingerprint only another reading has an ID, and `SEVERAL_TRACES` makes its block parse it.
            && (attributes.has(Attributes::HAS_FINGERPRINT)
                || attributes.get_id_kinds().has_any(IdKinds::SEVERAL_TRACES)
                || self.ids.is_none_or(|ids| !ids.is_default()))
    }

    /// False if no event of `times` has the marks that a match needs.
    #[inline]
    pub fn may_have_marks(&self, times: TimeRange) -> bool {
        self.undecided_aspects == 0 || times.undecided.has_any(self.undecided_aspects)
    }

    /// Whether a match with `attributes` needs no parse for its IDs or for the visitor.
    #[inline]
    pub fn has_indexed_ids(&self, attributes: Attributes) -> bool {
        self.visit.is_none()
            && self.ids.is_none_or(|ids| {
                ids.has_trace_key()
                    && attributes.has(Attributes::HAS_FINGERPRINT)
                    && !attributes.get_id_kinds().has_any(IdKinds::SEVERAL_TRACES)
            })
    }

    /// Whether [`Self::has_indexed_ids`] holds for every match in a block with `kinds`.
    #[inline]
    pub fn has_only_indexed_ids(&self, kinds: IdKinds) -> bool {
        self.visit.is_none()
            && (self.ids)
                .is_none_or(|ids| ids.is_default() && !kinds.has_any(IdKinds::SEVERAL_TRACES))
    }

    /// The smallest window that contains those of all steps.
    pub fn get_window(&self) -> Window {
        let windows = self.steps.iter().map(|(_, window)| window);
        Window {
            since: windows
                .clone()
                .map(|window| window.since)
                .min()
                .unwrap_or(Micros::MAX),
            until: windows
                .map(|window| window.until)
                .max()
                .unwrap_or(Micros::MIN),
        }
    }

    pub fn match_event(&self, located: &LocatedEvent<'_, '_>, source: &SourceFields) -> StepMask {
        self.find_steps(located.locator.time, &mut |predicate| {
            predicate.matches(located.event, source)
        })
    }

    /// The steps of an event at `time`, whose predicates `passes` decides.
    #[inline]
    pub fn find_steps(
        &self,
        time: Micros,
        passes: &mut impl FnMut(&Predicate) -> bool,
    ) -> StepMask {
        (self.steps.iter().enumerate()).fold(0, |mask, (index, (filter, window))| {
            let is_match = window.contains(time)
                && filter.evaluate(&mut |predicate| Some(passes(predicate))) == Some(true);
            mask | StepMask::from(is_match) << index
        })
    }
}

impl<'a> Projection<'a> {
    /// The field of `spec.value`, if any, and then the key, which ends with that of `spec.distinct`.
    pub fn from_aggregate(spec: &'a AggregateSpec, extracts: &Extracts) -> Projection<'a> {
        let key_names = if let GroupBy::Fields(names) = &spec.by {
            names.as_slice()
        } else {
            &[]
        };
        let targets = spec
            .value
            .iter()
            .chain(key_names)
            .chain(&spec.distinct)
            .map(|name| Target::from_label_name(name).unwrap_or_else(|| extracts.find_target(name)))
            .collect();
        Projection {
            targets,
            aggregate: Some(spec),
            extracts: extracts.clone(),
            ..Projection::default()
        }
    }

    /// The group of each tuple, as `spec` describes it.
    pub fn from_facts(spec: &'a FactSpec, extracts: &Extracts) -> Projection<'a> {
        Projection {
            targets: Vec::from_iter(spec.field.iter().map(|name| extracts.find_target(name))),
            facts: Some(spec).filter(|spec| spec.is_encoded()),
            ..Projection::default()
        }
    }

    /// With `facts`, replaces what [`Self::add_values`] has added for the event's ID of `rank` by its facts.
    #[inline]
    pub fn encode_facts(
        &self,
        event: (&Event<'_>, &SourceFields),
        ids: &IdFields,
        rank: Rank,
        values: &mut Vec<Value>,
    ) {
        if let Some(spec) = self.facts {
            let value = spec.field.as_ref().and_then(|_| values.pop()?);
            let is_of_request = ids.get_request_ranks() >> rank & 1 == 1;
            values.push((spec.encode_facts(event, value.as_deref(), is_of_request)).map(Arc::from));
        }
    }

    /// If so, the last value has the names of the event's fields, joined by [`NAME_SEPARATOR`].
    pub fn has_field_names(&self) -> bool {
        self.aggregate
            .is_some_and(|spec| spec.by == GroupBy::FieldName)
    }

    /// Whether the values of several targets combine, so that it matters which array elements they are in.
    pub fn pairs_elements(&self) -> bool {
        self.aggregate.is_some() && self.targets.len() > 1
    }

    /// Whether a match is only its tuple.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.get_width() == 0 && self.aggregate.is_none()
    }

    #[inline]
    pub fn get_width(&self) -> usize {
        match self.facts {
            Some(_) => 1,
            None => self.targets.len() + usize::from(self.has_field_names()),
        }
    }

    pub fn add_values(&self, event: &Event<'_>, source: &SourceFields, values: &mut Vec<Value>) {
        let is_first_summed = self.aggregate.is_some_and(|spec| spec.value.is_some());
        if is_first_summed || self.pairs_elements() {
            let columns = list_paired_elements(&self.targets, is_first_summed, event, source);
            values.extend(columns.into_iter().enumerate().map(|(index, elements)| {
                pack_nested_elements(elements.into_iter(), index == 0 && is_first_summed)
            }));
        } else {
            let pack = |target: &Target| pack_elements(target.list_elements(event, source));
            values.extend(self.targets.iter().map(pack));
        }
        let start = values.len() - self.targets.len();
        for (target, value) in self.targets.iter().zip(&mut values[start..]) {
            if let Target::Label(label) = target {
                let arena = Bump::new();
                let text = label.find_value(event, source, &arena);
                *value = pack_elements(text.iter().map(|text| text.as_bytes()));
            }
        }
        if self.has_field_names() {
            let own_names = event.fields().map(|field| field.name);
            let has_value = |target: &Target| target.has_value(event, source);
            let extracted = (self.extracts.list_targets()).filter(|(_, target)| has_value(target));
            let names = own_names.chain(extracted.map(|(name, _)| name.as_bytes()));
            values.push(join_field_names(names, source, has_value));
        }
    }
}

/// The inverse of [`join_field_names`].
pub fn split_field_names(names: &[u8]) -> impl Iterator<Item = &[u8]> {
    names.split(|&byte| byte == NAME_SEPARATOR)
}

/// The names under which a filter finds a value in an event that has the fields `own_names`.
pub fn join_field_names<'a>(
    own_names: impl Iterator<Item = &'a [u8]>,
    source: &'a SourceFields,
    has_value: impl Fn(&Target) -> bool,
) -> Value {
    let canonical_fields = insitu_query::filter::CANONICAL_FIELDS;
    let canonical_names = canonical_fields
        .iter()
        .filter(|(_, target)| has_value(target))
        .map(|(name, _)| name.as_bytes());
    let labels = source.labels.keys().map(String::as_bytes);
    let mut names: Vec<&[u8]> = own_names
        .chain(labels)
        .filter(|name| !name.is_empty())
        .collect();
    names.extend(canonical_names);
    names.sort_unstable();
    names.dedup();
    Some(names.join(&NAME_SEPARATOR).into())
}

impl Batch {
    /// Adds a tuple that stands for `count` matches of an aggregate, none of which is before `time`.
    pub fn add_group(&mut self, time: Micros, count: u64) {
        self.weights.resize(self.tuples.len(), 1);
        self.weights.push(count);
        self.tuples.push(Tuple {
            fingerprint: 0,
            time,
            steps: 1,
            resolution: Default::default(),
            origin: Default::default(),
        });
    }

    /// Hands the matches to `sink`, and empties the batch.
    pub fn flush(&mut self, file: &LogFile, sink: &dyn Sink) -> ControlFlow<()> {
        let flow = if self.tuples.is_empty() && !self.has_counted_matches {
            ControlFlow::Continue(())
        } else {
            file.has_matches.store(true, Ordering::Relaxed);
            sink.accept(file, self)
        };
        self.tuples.clear();
        self.locators.clear();
        self.weights.clear();
        self.values.clear();
        self.sketches.clear();
        flow
    }
}
