//! A query's calls on the events of a saved result.

mod doubts;

use super::events::LineParser;
use super::{SavedLogs, clip_gaps};
use crate::query::report::findings::Findings;
use crate::query::report::{describe_ambiguous_gap, is_candidate_step};
use crate::query::select::selection::{Projection, Selection, Value, split_field_names};
use insitu_model::aggregate::{Aggregate, AggregateSpec};
use insitu_model::causes::masking::write_template;
use insitu_model::causes::templates::Templates;
use insitu_model::coverage::{DeletedContent, Gap, GapReason};
use insitu_model::facts::FactSpec;
use insitu_model::late_lines::LateLines;
use insitu_model::links::{FoundEvent, IdPresence, LinkSnapshot, Pair, QueryFields, TupleOrigin};
use insitu_model::record::{EventId, Line, LineKey, compare_results};
use insitu_model::store::{
    FoundLines, LinePage, LineSearch, MAX_RUN_TUPLES, ParsedEvent, Snapshot, SnapshotReport,
    StepCounts, StepScan, Tuple, TupleRun, Work, get_log_id,
};
use insitu_model::timeline::{find_logged_duration, get_event_resolution};
use insitu_query::Micros;
use insitu_query::filter::{Filter, Target};
use insitu_query::ids::{Id, LoggedId, Rank, RankMask};
use insitu_query::pattern::StepMask;
use insitu_query::time::{Window, get_current_time};
use parking_lot::Mutex;
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::ControlFlow::{self, Continue};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

/// Blank lines and a line's end take up to this many bytes between neighbours.
const MAX_NEIGHBOUR_DISTANCE: u64 = 8;

const POD_LABELS_DETAIL: &str = "ambiguous: a saved result lacks the labels of its pods";

pub(super) struct SavedSnapshot {
    logs: Arc<SavedLogs>,
    work: Arc<Work>,
    fields: OnceLock<Arc<QueryFields>>,
    id_presence: OnceLock<IdPresence>,
    /// Set once a call has named a pod's label, which no saved result has.
    needs_pod_labels: AtomicBool,
    /// They start with the saved gaps.
    findings: Mutex<Findings>,
}

impl SavedSnapshot {
    pub fn new(logs: Arc<SavedLogs>, work: Arc<Work>) -> SavedSnapshot {
        let mut findings = Findings::default();
        findings.gaps.clone_from(&logs.node.gaps);
        SavedSnapshot {
            findings: Mutex::new(findings),
            logs,
            work,
            fields: OnceLock::new(),
            id_presence: OnceLock::new(),
            needs_pod_labels: AtomicBool::new(false),
        }
    }

    fn get_fields(&self) -> &QueryFields {
        self.fields.get_or_init(Arc::default)
    }

    fn record_pod_label_use(&self, filter: &Filter, targets: &[Target]) {
        let is_used = filter.tests_pod_label() || targets.iter().any(Target::is_pod_label);
        self.needs_pod_labels.fetch_or(is_used, Relaxed);
    }

    fn visit_lines<'a>(
        &self,
        lines: impl Iterator<Item = &'a Line>,
        mut visit: impl FnMut(&'a Line, &ParsedEvent<'_>) -> ControlFlow<()>,
    ) {
        let mut parser = None;
        for line in lines {
            self.work.report_progress();
            let flow = parser
                .get_or_insert_with(LineParser::new)
                .visit_event(line, |event| {
                    let mut source = Cow::Borrowed(&self.logs.sources[line.stream as usize]);
                    if event.service.is_none() && source.service != line.content.get_service() {
                        source.to_mut().service = line.content.get_service().to_owned();
                    }
                    let parsed = ParsedEvent {
                        event,
                        source: &source,
                        time: line.key.time,
                        id: line.key.id,
                    };
                    visit(line, &parsed)
                });
            if flow.is_some_and(|flow| flow.is_break()) {
                return;
            }
        }
    }

    /// In file order.
    fn visit_window<'a>(
        &'a self,
        window: Window,
        visit: impl FnMut(&'a Line, &ParsedEvent<'_>) -> ControlFlow<()>,
    ) {
        let lines = self.logs.node.lines.iter();
        self.visit_lines(lines.filter(|line| window.contains(line.key.time)), visit);
    }

    fn visit_matches<'a>(
        &'a self,
        filter: &Filter,
        window: Window,
        mut visit: impl FnMut(&'a Line, &ParsedEvent<'_>),
    ) {
        self.record_pod_label_use(filter, &[]);
        self.visit_window(window, |line, parsed| {
            if filter.matches(parsed.event, parsed.source) {
                visit(line, parsed);
            }
            Continue(())
        });
    }

    fn list_ids<'a>(&self, parsed: &ParsedEvent<'a>) -> Vec<LoggedId<'a>> {
        (self.get_fields().ids).list_ids(self.logs.fingerprint_seed, parsed.event, parsed.source)
    }

    fn list_pairs(&self, ids: &[LoggedId<'_>], time: Micros) -> impl Iterator<Item = Pair> {
        Pair::list_from_ids(
            &self.get_fields().ids,
            self.logs.fingerprint_seed,
            ids,
            time,
        )
    }

    /// `saved` without what its own query has added.
    fn create_line(&self, saved: &Line, parsed: &ParsedEvent<'_>) -> Line {
        Line {
            resolution: get_event_resolution(parsed.event),
            duration: find_logged_duration(parsed.event),
            columns: self.get_fields().list_columns(parsed.event, parsed.source),
            steps: 0,
            is_matched: false,
            is_context: false,
            placement: Default::default(),
            ids: None,
            ..saved.clone()
        }
    }

    /// The saved lines among the `context` on either side of the one at `index` that no unsaved line separates from it.
    fn find_neighbours(&self, index: usize, context: usize) -> &[Line] {
        let lines = &self.logs.node.lines;
        let is_adjacent = |index: &usize| {
            let [previous, next] = [&lines[index - 1], &lines[*index]];
            let end =
                (previous.key.id.offset).saturating_add(previous.content.get_text().len() as u64);
            previous.stream == next.stream
                && next.key.id.offset.saturating_sub(end) <= MAX_NEIGHBOUR_DISTANCE
        };
        let before = (1..=index).rev().take(context).take_while(is_adjacent);
        let after = (index + 1..lines.len())
            .take(context)
            .take_while(is_adjacent);
        &lines[index - before.count()..=index + after.count()]
    }
}

fn match_steps(steps: &[StepScan], parsed: &ParsedEvent<'_>) -> StepMask {
    let is_match = |step: &StepScan| {
        step.window.contains(parsed.time) && step.filter.matches(parsed.event, parsed.source)
    };
    (0..)
        .zip(steps)
        .map(|(index, step)| StepMask::from(is_match(step)) << index)
        .sum()
}

impl Snapshot for SavedSnapshot {
    fn count_steps(&self, steps: &[StepScan], max_tuple_count: u64) -> StepCounts {
        let runs = Mutex::new(Vec::new());
        self.read_tuples(steps, None, &|run| {
            runs.lock().push(run.clone());
            Continue(())
        });
        let (runs, mut counts) = (runs.into_inner(), vec![0; steps.len()]);
        runs.iter().for_each(|run| run.add_step_counts(&mut counts));
        let runs = (counts.iter().sum::<u64>() <= max_tuple_count).then_some(runs);
        StepCounts { counts, runs }
    }

    fn read_tuples(
        &self,
        steps: &[StepScan],
        group_by: Option<&str>,
        emit: &(dyn Fn(&TupleRun) -> ControlFlow<()> + Sync),
    ) {
        let spec = FactSpec {
            field: group_by.map(Into::into),
            ..FactSpec::default()
        };
        self.read_fact_tuples(steps, &spec, &|_| true, emit);
    }

    fn find_lines(&self, search: &LineSearch<'_>) -> FoundLines {
        let mut lines = Vec::new();
        self.visit_matches(search.filter, search.window, |line, _| lines.push(line));
        self.report_doubts(&Selection {
            needs_locators: true,
            ..Selection::from_filter(search.filter, search.window, Projection::default())
        });
        let count = if search.needs_count { lines.len() } else { 0 };
        let compare =
            |left: &LineKey, right: &LineKey| compare_results(left, right, search.is_reversed);
        lines
            .retain(|line| (search.before).is_none_or(|before| compare(before, &line.key).is_lt()));
        lines.sort_by(|left, right| compare(&left.key, &right.key));
        lines.truncate(search.limit);
        FoundLines {
            count: count as u64,
            keys: lines.iter().map(|line| line.key.clone()).collect(),
            sizes: (lines.iter())
                .map(|line| line.content.get_size_bytes() as u32)
                .collect(),
        }
    }

    fn read_lines(&self, keys: &[LineKey], context: u32) -> Vec<Line> {
        let find_index = |key: &LineKey| {
            (self.logs.node.lines)
                .binary_search_by_key(&key.id, |line| line.key.id)
                .ok()
        };
        let groups = keys.iter().filter_map(|key| {
            Some((
                key,
                self.find_neighbours(find_index(key)?, context as usize),
            ))
        });
        let members =
            Vec::from_iter(groups.flat_map(|(key, lines)| {
                lines.iter().rev().map(|line| (line, line.key.id != key.id))
            }));
        let mut lines = Vec::with_capacity(members.len());
        self.visit_lines(members.iter().map(|(line, _)| *line), |line, parsed| {
            lines.push(Line {
                is_context: members[lines.len()].1,
                ..self.create_line(line, parsed)
            });
            Continue(())
        });
        lines
    }

    /// A saved event's size is known, and the whole file is in memory already.
    fn read_line_page(&self, keys: &[LineKey], context: u32, _max_bytes: u64) -> LinePage {
        LinePage {
            lines: self.read_lines(keys, context),
            key_count: keys.len(),
        }
    }

    fn aggregate(&self, filter: &Filter, window: Window, spec: &AggregateSpec) -> Aggregate {
        let projection = Projection::from_aggregate(spec, &self.get_fields().extracts);
        self.record_pod_label_use(filter, &projection.targets);
        let (mut aggregate, mut values) = (Aggregate::default(), Vec::<Value>::new());
        self.visit_matches(filter, window, |_, parsed| {
            values.clear();
            projection.add_values(parsed.event, parsed.source, &mut values);
            let mut values = values.iter().map(Option::as_deref);
            let value = spec.value.as_ref().and_then(|_| values.next()?);
            if projection.has_field_names() {
                for name in values.flatten().flat_map(split_field_names) {
                    aggregate.add_logged(spec, parsed.time, &[Some(name)], 1, value);
                }
            } else {
                aggregate.add_logged(spec, parsed.time, &Vec::from_iter(values), 1, value);
            }
        });
        self.report_doubts(&Selection::from_filter(filter, window, projection));
        aggregate
    }

    /// The node's oldest saved line is taken for the start of each of its logs.
    fn count_templates(&self, filter: &Filter, window: Window) -> Templates {
        let (mut templates, mut template) = (Templates::default(), String::new());
        let log_start = self.logs.node.lines.iter().map(|line| line.key.time).min();
        self.visit_matches(filter, window, |_, parsed| {
            write_template(parsed.event, &mut template);
            templates.add_event(&template, parsed, log_start.unwrap_or(parsed.time));
        });
        let projection = Projection {
            targets: vec![Target::Level, Target::Service, Target::Message],
            ..Projection::default()
        };
        self.report_doubts(&Selection::from_filter(filter, window, projection));
        templates
    }

    fn visit_sample(
        &self,
        (filter, window): (&Filter, Window),
        is_sampled: &(dyn Fn(EventId) -> bool + Sync),
        visit: &(dyn Fn(&ParsedEvent<'_>) + Sync),
    ) {
        self.visit_matches(filter, window, |_, parsed| {
            if is_sampled(parsed.id) {
                visit(parsed);
            }
        });
    }

    /// The result has left out events of any time, so no absence is certain.
    fn list_deleted_windows(&self, _filters: &[&Filter]) -> Vec<Window> {
        vec![Window::ALL]
    }

    fn list_deleted_content(&self, window: Window, _filters: &[&Filter]) -> Vec<DeletedContent> {
        let contents = self.logs.node.deleted.iter();
        contents
            .filter(|content| content.window.overlaps(window))
            .cloned()
            .collect()
    }

    fn list_earlier_lengths(&self, _query_age: Micros) -> BTreeMap<u64, u64> {
        BTreeMap::new()
    }

    fn exclude_late_lines(&self, _late_lines: &LateLines) {}

    fn get_report(&self, window: Window) -> SnapshotReport {
        let (findings, sources) = (self.findings.lock(), &self.logs.sources);
        let mut gaps = clip_gaps(&findings.gaps, window);
        let needs_pod_labels = self.needs_pod_labels.load(Relaxed);
        let pod_sources =
            (sources.iter()).filter(|it| it.has_unknown_pod_labels && needs_pod_labels);
        gaps.extend(pod_sources.map(|source| Gap {
            window,
            reason: GapReason::Ambiguous,
            path: Some(source.path.clone()),
            round: None,
            detail: Some(POD_LABELS_DETAIL.into()),
        }));
        let (doubtful_gaps, has_only_ambiguous_values) = findings.list_doubtful_gaps(&gaps);
        let mut ambiguous_logs = Vec::new();
        for (gap, path) in
            (doubtful_gaps.into_iter()).filter_map(|it| Some((it, it.path.as_ref()?)))
        {
            // A gap may name its stream, whose rotations have longer paths.
            let streams = (0..)
                .zip(sources)
                .filter(|(_, it)| it.path.starts_with(path));
            ambiguous_logs.extend(streams.map(|(stream, _)| (get_log_id(stream), gap.window)));
        }
        SnapshotReport {
            snapshot_time: get_current_time(),
            notices: gaps.iter().filter_map(describe_ambiguous_gap).collect(),
            ambiguous_logs,
            has_only_ambiguous_values,
            gaps,
            ..SnapshotReport::default()
        }
    }
}

impl LinkSnapshot for SavedSnapshot {
    fn bind_fields(&self, fields: Arc<QueryFields>) {
        self.fields.get_or_init(|| fields);
    }

    fn get_id_presence(&self, _window: Window) -> IdPresence {
        *self.id_presence.get_or_init(|| {
            let mut presence = IdPresence::default();
            self.visit_window(Window::ALL, |_, parsed| {
                let ids = self.list_ids(parsed);
                for logged in ids.iter().filter(|logged| logged.is_primary) {
                    presence.primary_ranks |= 1 << logged.id.rank;
                    // Only the link round removes an ID that has no parent and names no trace.
                    let needs_parent = !self.get_fields().ids.is_root(logged.id.rank);
                    presence.child_ranks |= RankMask::from(needs_parent) << logged.id.rank;
                }
                for pair in self.list_pairs(&ids, parsed.time) {
                    presence.child_ranks |= 1 << pair.child.rank;
                }
                Continue(())
            });
            presence
        })
    }

    fn has_undecided_ids(&self, window: Window) -> bool {
        let mut is_found = false;
        self.visit_undecided_events(|undecided, _| {
            is_found |= window.contains(undecided.event.time) && undecided.event.has_undecided_ids()
        });
        is_found
    }

    fn read_fact_tuples(
        &self,
        steps: &[StepScan],
        spec: &FactSpec,
        _is_needed: &(dyn Fn(&Tuple) -> bool + Sync),
        emit: &(dyn Fn(&TupleRun) -> ControlFlow<()> + Sync),
    ) {
        let fields = self.get_fields();
        let projection = Projection::from_facts(spec, &fields.extracts);
        for step in steps {
            self.record_pod_label_use(&step.filter, &projection.targets);
        }
        self.findings.lock().has_candidate_step |=
            (steps.last()).is_some_and(|step| is_candidate_step(&step.filter));
        self.report_doubts(&Selection::from_steps(
            steps,
            &fields.ids,
            projection.clone(),
        ));
        let window = steps.iter().map(|step| step.window).reduce(Window::unite);
        let mut run = TupleRun::default();
        self.visit_window(window.unwrap_or(Window::ALL), |line, parsed| {
            let steps = match_steps(steps, parsed);
            if steps == 0 {
                return Continue(());
            }
            if !run.tuples.is_empty()
                && (run.stream != line.stream || run.tuples.len() >= MAX_RUN_TUPLES / 2)
            {
                emit(&std::mem::take(&mut run))?;
            }
            if run.tuples.is_empty() {
                (run.stream, run.position) = (line.stream, line.position);
            }
            let ids = self.list_ids(parsed);
            for (index, logged) in ids.iter().filter(|logged| logged.is_primary).enumerate() {
                run.tuples.to_mut().push(Tuple {
                    fingerprint: logged.id.fingerprint,
                    time: parsed.time,
                    steps,
                    resolution: get_event_resolution(parsed.event),
                    origin: TupleOrigin {
                        rank: logged.id.rank,
                        is_same_event: index > 0,
                    },
                });
                projection.add_values(parsed.event, parsed.source, &mut run.groups);
                projection.encode_facts(
                    (parsed.event, parsed.source),
                    &fields.ids,
                    logged.id.rank,
                    &mut run.groups,
                );
            }
            Continue(())
        });
        if !run.tuples.is_empty() {
            let _ = emit(&run);
        }
    }

    fn visit_pairs(
        &self,
        rank: Rank,
        children: Option<&[u64]>,
        window: Window,
        visit: &(dyn Fn(&[Pair]) + Sync),
    ) {
        let children = children.map(foldhash::HashSet::<&u64>::from_iter);
        let is_requested = |Pair { child, .. }: &Pair| {
            child.rank == rank
                && (children.as_ref()).is_none_or(|children| children.contains(&child.fingerprint))
        };
        self.visit_window(window, |_, parsed| {
            let ids = self.list_ids(parsed);
            visit(&Vec::from_iter(
                self.list_pairs(&ids, parsed.time).filter(is_requested),
            ));
            Continue(())
        });
    }

    fn visit_events(
        &self,
        ids: &[Id],
        window: Window,
        steps: &[StepScan],
        visit: &(dyn Fn(&FoundEvent<'_>) -> ControlFlow<()> + Sync),
    ) {
        self.visit_undecided_events(|event, findings| {
            event.check_lookup(&self.get_fields().ids, ids, window, findings)
        });
        let requested = foldhash::HashSet::from_iter(ids);
        self.visit_window(window, |line, parsed| {
            let ids = &self.list_ids(parsed);
            if !(ids.iter()).any(|logged| logged.is_primary && requested.contains(&logged.id)) {
                return Continue(());
            }
            visit(&FoundEvent {
                time: parsed.time,
                ids,
                create_line: &|| Line {
                    steps: match_steps(steps, parsed),
                    ..self.create_line(line, parsed)
                },
                parsed: Some(*parsed),
            })
        });
    }
}
