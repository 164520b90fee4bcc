//! Adds a gap for each event whose ambiguous number, or whose values past the field limit, can change an answer.
//!
//! The index only shows that such an event may exist. Then the candidates are read, after the selection itself.

use crate::query::node_snapshot::NodeSnapshot;
use crate::query::scan::ScanTask;
use crate::query::select::selection::{Projection, Selection, Value};
use crate::snapshot::log_file::LogFile;
use foldhash::HashSet;
use insitu_formats::Event;
use insitu_formats::limits::MAX_FIELD_COUNT;
use insitu_index::events::{LocatedEvent, TimeRange};
use insitu_logfiles::ReadError;
use insitu_model::aggregate::{AggregateSpec, is_packed};
use insitu_model::timeline::find_duration_readings;
use insitu_query::filter::{Filter, Predicate, SourceFields, Target};
use insitu_query::fingerprint_trace_id;
use insitu_query::ids::{Id, IdKinds, RankMask};
use insitu_query::number::{CommaMeaning, split_list};
use insitu_query::time::Window;
use std::ops::ControlFlow;

const EXCESS_DETAIL: &str = "an event has values past the field limit";
pub const COMMA_DETAIL: &str = "a value such as 123,456 may be one number, a list or a decimal";
pub const REPEATED_KEY_DETAIL: &str =
    "a record has the summed field twice with one value, which may be one amount or two";

/// Whether the commas in a value of `target`, which is the summed field `name`, have several readings.
pub fn has_ambiguous_summand(
    name: &str,
    target: &Target,
    event: &Event<'_>,
    source: &SourceFields,
) -> bool {
    let mut values = target.list_elements(event, source).flat_map(split_list);
    values.any(|value| {
        CommaMeaning::from_name(name)
            .remove_grouping(value)
            .is_none()
    })
}

impl NodeSnapshot {
    /// Call it after `selection` has run.
    pub fn report_undecided_events(&self, selection: &Selection<'_>) {
        for &(filter, window) in &selection.steps {
            let comma_filters = Vec::from_iter(
                (filter.get_predicates().into_iter())
                    .filter(|predicate| predicate.has_skipped_value())
                    .map(|predicate| predicate.target.build_comma_filter()),
            );
            if !comma_filters.is_empty() {
                let mut conditions = vec![
                    filter.relax(&Predicate::has_skipped_value),
                    Filter::Or(comma_filters),
                ];
                let id_filter = (selection.ids).map(|ids| ids.build_presence_filter(RankMask::MAX));
                let key = format!("{filter:?} {id_filter:?}");
                conditions.extend(id_filter);
                self.check_once(key, window, || {
                    self.report_ambiguous_events(conditions, window, |file, located| {
                        let (event, source) = (located.event, file.get_fields());
                        (filter.decide(event, source).is_none())
                            .then(|| filter.matches(event, source))
                    })
                });
            }
            self.report_unknown_units(selection, filter, window);
            if self.has_excess_fields(window) {
                let Selection {
                    ids, projection, ..
                } = selection;
                let key = (
                    filter,
                    ids,
                    &projection.targets,
                    projection.has_field_names(),
                );
                self.check_once(format!("{key:?}"), window, || {
                    self.report_excess_values(selection, filter, window)
                });
            }
        }
    }

    /// Call it if the aggregate of `spec` has skipped an ambiguous summand.
    pub fn report_ambiguous_summands(&self, filter: &Filter, window: Window, spec: &AggregateSpec) {
        let Some(name) = &spec.value else {
            return;
        };
        let target = self.get_fields().extracts.find_target(name);
        let conditions = vec![filter.clone(), target.build_comma_filter()];
        let window = window.exclude_far_future(self.time);
        self.report_ambiguous_events(conditions, window, |file, located| {
            has_ambiguous_summand(name, &target, located.event, file.get_fields()).then_some(false)
        });
    }

    /// Call it for a match whose `values` of `projection` have just been appended.
    #[inline]
    pub(in crate::query) fn report_ambiguous_values(
        &self,
        projection: &Projection<'_>,
        file: &LogFile,
        located: &LocatedEvent<'_, '_>,
        values: &[Value],
    ) {
        if projection
            .aggregate
            .is_some_and(|spec| spec.value.is_some())
            && (values[values.len() - projection.get_width()].as_deref()).is_some_and(is_packed)
            && projection.targets[0].has_repeated_key(located.event, file.get_fields())
        {
            self.add_value_gap(file, located, REPEATED_KEY_DETAIL, true);
        }
        if let Some(spec) = projection.facts.filter(|spec| spec.needs_durations)
            && let Some([shorter, longer]) = find_duration_readings(located.event)
            && (spec.duration_bounds.iter()).any(|&bound| shorter < bound && bound <= longer)
        {
            self.add_value_gap(file, located, COMMA_DETAIL, false);
        }
    }

    fn add_value_gap(
        &self,
        file: &LogFile,
        located: &LocatedEvent<'_, '_>,
        detail: &str,
        is_match: bool,
    ) {
        let (path, window) = (
            file.get_path().into_owned(),
            Window::at(located.locator.time),
        );
        self.findings
            .lock()
            .add_value_gap(path, window, detail.into(), is_match);
    }

    /// Runs `check` unless it has run for `key` and all of `window`, as it has for the later pages of an export.
    pub(super) fn check_once(&self, key: String, window: Window, check: impl FnOnce()) {
        let checked = self.findings.lock().checked_windows.get(&key).copied();
        if checked.is_none_or(|checked| checked.intersect(window) != window) {
            check();
            if self.report_progress().is_continue() {
                self.findings.lock().checked_windows.insert(key, window);
            }
        }
    }

    /// For an undecided event, `test_event` returns whether it is taken for a match.
    fn report_ambiguous_events(
        &self,
        conditions: Vec<Filter>,
        window: Window,
        test_event: impl Fn(&LogFile, &LocatedEvent<'_, '_>) -> Option<bool> + Sync,
    ) {
        let filter = Filter::And(conditions);
        let visit = |file: &LogFile, located: &LocatedEvent<'_, '_>| {
            if let Some(is_match) = test_event(file, located) {
                self.add_value_gap(file, located, COMMA_DETAIL, is_match);
            }
        };
        self.visit_matches(&filter, 0, window, &visit);
    }

    fn report_excess_values(&self, selection: &Selection<'_>, filter: &Filter, window: Window) {
        let projection = &selection.projection;
        let id_target = selection.ids.map(|_| Target::TraceId);
        let targets = Vec::from_iter(projection.targets.iter().chain(&id_target));
        let is_affected = |file: &LogFile, located: &LocatedEvent<'_, '_>| {
            let event = located.event;
            let lacks_values = || {
                targets
                    .iter()
                    .any(|target| target.may_have_excess_values(event))
                    || projection.has_field_names() && event.fields.len() >= MAX_FIELD_COUNT
            };
            (filter.decide(event, file.get_fields()))
                .is_none_or(|is_match| is_match && lacks_values())
        };
        self.report_excess_events(window, is_affected);
    }

    /// Call it after a lookup of the events with `ids`. It reads nothing unless an event of `window` is at the field limit.
    pub(super) fn report_excess_ids(&self, ids: &[Id], window: Window) {
        if ids.is_empty() || !self.has_excess_fields(window) {
            return;
        }
        let fingerprints = HashSet::from_iter(ids.iter().map(|id| id.fingerprint));
        let get_fingerprint = |id: &[u8]| fingerprint_trace_id(self.shared.fingerprint_seed, id);
        self.report_excess_events(window, |_, located| {
            let event = located.event;
            let known = HashSet::from_iter(event.trace_ids().filter_map(get_fingerprint));
            let words = (event.raw).split(|it| !it.is_ascii_alphanumeric() && *it != b'-');
            (words.filter_map(get_fingerprint))
                .any(|it| fingerprints.contains(&it) && !known.contains(&it))
        });
    }

    /// Adds a gap for each event of `window` that is at the field limit and `is_affected`.
    fn report_excess_events(
        &self,
        window: Window,
        is_affected: impl Fn(&LogFile, &LocatedEvent<'_, '_>) -> bool + Sync,
    ) {
        let is_affected = |file: &LogFile, located: &LocatedEvent<'_, '_>| {
            located.event.has_excess_fields()
                && window.contains(located.locator.time)
                && is_affected(file, located)
        };
        let tasks = self.list_excess_tasks(window);
        let cost = tasks.iter().map(ScanTask::estimate_cost).sum();
        let _ = self.shared.pool.run(&tasks, cost, |task| {
            self.scan(task, |located| {
                if let Some(located) = located.filter(|located| is_affected(task.file, located)) {
                    self.findings.lock().add_gap(
                        Some(task.file.get_path().into_owned()),
                        Window::at(located.locator.time),
                        &ReadError::Unreadable(EXCESS_DETAIL.into()),
                    );
                }
                ControlFlow::Continue(())
            })
        });
    }

    /// The ranges in `window` that may have an event at the field limit.
    fn list_excess_tasks(&self, window: Window) -> Vec<ScanTask<'_>> {
        let is_marked = |times: TimeRange| {
            times.ids.has_any(IdKinds::EXCESS_FIELDS) && times.to_window().overlaps(window)
        };
        let has_marked_scan = |file: &LogFile| {
            (self.scanned_ranges.lock().iter()).any(|range| {
                range.generation == file.content.generation.id && is_marked(range.times)
            })
        };
        let tasks = (self.segments.iter().flat_map(|used| &used.extents))
            .map(|(index, extent)| ScanTask::from_chunk(&self.files[*index], &extent.chunk))
            .chain(self.list_tasks(window, false));
        Vec::from_iter(tasks.filter(|task| {
            task.times
                .map_or_else(|| has_marked_scan(task.file), is_marked)
        }))
    }
}
