//! A log store in memory, with one stream whose lines hold one word each.

use crate::runtime::START_TIME;
use insitu_model::aggregate::{Aggregate, AggregateSpec, GroupBy};
use insitu_model::causes::templates::{RoughTemplates, Templates};
use insitu_model::late_lines::LateLines;
use insitu_model::links::*;
use insitu_model::record::{ContentFields, EventId, Line, LineKey};
use insitu_model::store::ParsedEvent;
use insitu_model::store::*;
use insitu_protocol::runtime::Runtime;
use insitu_query::filter::{Filter, Predicate, Target};
use insitu_query::ids::{Id, IdFields, KEY_RANK, LoggedId, Rank};
use insitu_query::time::Window;
use insitu_query::{Micros, Resolution, fingerprint_trace_id};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

pub const FINGERPRINT_SEED: u64 = 7;
const GENERATION: u64 = 0x0123_4567_89ab_cdef;
const RUN_LENGTH: usize = 4_096;
/// In the default ID fields, which are the only ones that the store supports.
const SHORT_RANK: Rank = 1;
const REQUEST_RANK: Rank = 2;
const TRACES_PER_BATCH: u32 = 3;

#[derive(Clone, Copy, Debug)]
pub struct Event {
    pub time: Micros,
    pub trace: u32,
    /// An event logs only its 128-bit trace ID, except for these words: `short` has its low half instead, `proxied` has
    /// the request ID instead, `routed` has both IDs, and `batched` adds the request ID of its batch's first trace.
    pub word: &'static str,
}

#[derive(Default)]
pub struct Logs {
    pub node: String,
    pub stream_identity: std::sync::OnceLock<u64>,
    /// In file order.
    pub events: Vec<Event>,
    /// If set, each event's span ID and parent span ID. The service is then the node's name.
    pub spans: std::sync::OnceLock<Vec<(String, Option<String>)>>,
    /// If set, each event is written when this clock shows its time.
    pub writer_clock: std::sync::OnceLock<Arc<dyn Runtime>>,
    /// The bytes that each line has after its word.
    pub padding: AtomicUsize,
    /// The unindexed bytes that the events stand for, which decide the slices of a scan.
    pub unindexed_bytes: AtomicUsize,
    /// If present, the estimated CPU time of each search for lines.
    pub search_cost: std::sync::OnceLock<Duration>,
    /// The priority of each such search that its cost has not stopped.
    pub search_priorities: Mutex<Vec<Priority>>,
    /// The windows for whose index a query has waited.
    pub awaited_windows: parking_lot::Mutex<Vec<Window>>,
    /// The windows that were searched for pairs.
    pub pair_windows: parking_lot::Mutex<Vec<Window>>,
    /// The number of pairs that were found.
    pub found_pair_count: AtomicUsize,
    /// The number of IDs whose events were looked up.
    pub looked_up_id_count: AtomicUsize,
    /// Each snapshot that may defer its check does so.
    pub defers_checks: AtomicBool,
    /// The logs before an edit, which such snapshots show until a check has run.
    pub stale_logs: Mutex<Option<Arc<Logs>>>,
    pub panics: AtomicBool,
    /// A scan for tuples panics when it has emitted all runs but one.
    pub panics_in_last_run: AtomicBool,
}

pub struct Store(pub Arc<Logs>);

pub fn format_trace_id(trace: u32) -> String {
    format!(
        "{:032x}",
        u128::from(trace + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835)
    )
}

/// Traces whose numbers differ by this have the same fingerprint.
pub const COLLISION_DISTANCE: u32 = 1 << 31;

fn get_fingerprint(id: &str) -> u64 {
    fingerprint_trace_id(FINGERPRINT_SEED, id.as_bytes()).unwrap()
}

impl Event {
    pub fn format_trace_id(&self) -> Option<String> {
        match self.get_primary_rank() {
            KEY_RANK => Some(format_trace_id(self.trace)),
            SHORT_RANK => Some(format_trace_id(self.trace).split_off(16)),
            _ => None,
        }
    }

    pub fn format_request_id(&self) -> Option<String> {
        let request = match self.word {
            "proxied" | "routed" => self.trace,
            "batched" => self.trace - self.trace % TRACES_PER_BATCH,
            _ => return None,
        };
        Some(format_trace_id(request + COLLISION_DISTANCE / 2))
    }

    pub fn format_primary_id(&self) -> String {
        (self.format_trace_id().or_else(|| self.format_request_id())).unwrap()
    }

    fn get_primary_rank(&self) -> Rank {
        match self.word {
            "short" => SHORT_RANK,
            "proxied" => REQUEST_RANK,
            _ => KEY_RANK,
        }
    }

    fn get_primary_id(&self) -> Id {
        let trace = self.trace % COLLISION_DISTANCE;
        Id {
            rank: self.get_primary_rank(),
            fingerprint: get_fingerprint(&Event { trace, ..*self }.format_primary_id()),
        }
    }

    fn visit_ids(&self, visit: impl FnOnce(&[LoggedId<'_>])) {
        let (primary_id, primary_text) = (self.get_primary_id(), self.format_primary_id());
        let child_text = (self.format_request_id()).filter(|_| primary_id.rank != REQUEST_RANK);
        let mut ids = vec![LoggedId {
            id: primary_id,
            is_primary: true,
            text: primary_text.as_bytes(),
        }];
        ids.extend(child_text.iter().map(|text| LoggedId {
            id: Id {
                rank: REQUEST_RANK,
                fingerprint: get_fingerprint(text),
            },
            is_primary: false,
            text: text.as_bytes(),
        }));
        visit(&ids);
    }
}

impl Logs {
    fn matches(&self, event: &Event, filter: &Filter, window: Window) -> bool {
        let mut decide = |Predicate { target, test }: &Predicate| {
            Some(test.matches(if *target == Target::Node {
                self.node.as_bytes()
            } else {
                event.word.as_bytes()
            }))
        };
        window.contains(event.time) && filter.evaluate(&mut decide) == Some(true)
    }

    pub fn get_steps(&self, event: &Event, steps: &[StepScan]) -> u16 {
        steps
            .iter()
            .enumerate()
            .map(|(index, step)| u16::from(self.matches(event, &step.filter, step.window)) << index)
            .sum()
    }

    pub fn get_key(&self, index: usize) -> LineKey {
        let id = EventId {
            generation: GENERATION,
            offset: index as u64,
        };
        LineKey {
            time: self.events[index].time,
            node: self.node.as_str().into(),
            id,
        }
    }

    pub fn list_keys(&self, filter: &Filter, window: Window) -> impl Iterator<Item = LineKey> {
        let indexes = (0..self.events.len())
            .filter(move |&index| self.matches(&self.events[index], filter, window));
        indexes.map(|index| self.get_key(index))
    }

    pub fn get_service(&self) -> &str {
        self.spans.get().map_or("app", |_| &self.node)
    }

    /// The span ID and the parent span ID of the event at `index`.
    pub fn get_span_ids(&self, index: usize) -> [Option<&str>; 2] {
        let ids = self.spans.get().map(|spans| &spans[index]);
        ids.map_or([None; 2], |(span, parent)| [Some(span), parent.as_deref()])
    }

    fn get_line(&self, index: usize) -> Line {
        let [span_id, parent_span_id] = self.get_span_ids(index);
        Line {
            key: self.get_key(index),
            stream: 0,
            position: index as u64,
            resolution: Resolution::Microsecond,
            level: None,
            content: ContentFields {
                trace_id: Some(&self.events[index].format_primary_id()),
                service: self.get_service(),
                span_id,
                parent_span_id,
                path: "/var/log/app.log",
                text: &[
                    self.events[index].word.as_bytes(),
                    &vec![b' '; self.padding.load(Relaxed)],
                ]
                .concat(),
            }
            .into(),
            parts: Vec::new(),
            is_unterminated: false,
            steps: 0,
            is_matched: false,
            is_context: false,
            is_last_in_file: false,
            columns: Default::default(),
            parse: Default::default(),
            duration: None,
            placement: Default::default(),
            ids: None,
        }
    }
}

impl LogStore for Store {
    fn open_unchecked_snapshot(
        &self,
        work: Arc<Work>,
    ) -> (Arc<dyn Snapshot>, Option<DeferredCheck>) {
        let logs = self.0.clone();
        if !logs.defers_checks.load(Relaxed) {
            return (self.open_snapshot(work), None);
        }
        let stale_logs = logs.stale_logs.lock().clone();
        let is_current = stale_logs.is_none();
        let snapshot = Store(stale_logs.unwrap_or(logs.clone())).open_snapshot(work);
        let check = move || {
            logs.stale_logs.lock().take();
            is_current
        };
        (snapshot, Some(Arc::new(check)))
    }

    fn open_snapshot(&self, work: Arc<Work>) -> Arc<dyn Snapshot> {
        assert!(!self.0.panics.load(Relaxed), "planted panic in the store");
        let time = self.0.writer_clock.get().map(|clock| clock.get_time());
        let written_count = time.map_or(usize::MAX, |time| {
            self.0.events.partition_point(|event| event.time <= time)
        });
        Arc::new(StoreSnapshot {
            logs: self.0.clone(),
            work,
            time,
            written_count,
            late_lines: std::sync::OnceLock::new(),
        })
    }

    fn limit_to_groups(&self, _: &[String]) -> Arc<dyn LogStore> {
        unreachable!("no simulated user has access groups")
    }

    fn list_services(&self) -> BTreeSet<String> {
        BTreeSet::from([format!("service-of-{}", self.0.node)])
    }

    fn list_stream_identities(&self) -> Vec<(u64, String)> {
        let identity = self.0.stream_identity.get();
        Vec::from_iter(identity.map(|&identity| (identity, "/var/log/app.log".into())))
    }

    fn get_status(&self) -> StoreStatus {
        StoreStatus::default()
    }
}

/// The reference count of `logs` tells how many snapshots are open.
struct StoreSnapshot {
    work: Arc<Work>,
    logs: Arc<Logs>,
    /// `None` if the logs do not grow.
    time: Option<Micros>,
    written_count: usize,
    late_lines: std::sync::OnceLock<LateLines>,
}

impl StoreSnapshot {
    fn is_visible(&self, index: usize) -> bool {
        let is_late = |late: &LateLines| {
            (late.listed_lengths.get(&GENERATION)).is_some_and(|&length| index as u64 >= length)
                && late.window.contains(self.logs.events[index].time)
        };
        index < self.written_count && !self.late_lines.get().is_some_and(is_late)
    }

    /// Each with its index.
    fn list_events(&self) -> impl Iterator<Item = (usize, &Event)> {
        (self.logs.events.iter().enumerate()).filter(|(index, _)| self.is_visible(*index))
    }

    fn list_keys(&self, filter: &Filter, window: Window) -> impl Iterator<Item = LineKey> {
        (self.logs.list_keys(filter, window)).filter(|key| self.is_visible(key.id.offset as usize))
    }
}

impl Snapshot for StoreSnapshot {
    fn count_steps(&self, steps: &[StepScan], max_tuple_count: u64) -> StepCounts {
        let count = |step: &StepScan| {
            self.list_events()
                .filter(|(_, event)| self.logs.matches(event, &step.filter, step.window))
                .count()
        };
        let counts: Vec<u64> = steps.iter().map(|step| count(step) as u64).collect();
        let runs = (counts.iter().sum::<u64>() <= max_tuple_count).then(|| {
            let runs = Mutex::new(Vec::new());
            self.read_tuples(steps, None, &|run| {
                runs.lock().push(run.clone());
                ControlFlow::Continue(())
            });
            runs.into_inner()
        });
        StepCounts { counts, runs }
    }

    fn read_tuples(
        &self,
        steps: &[StepScan],
        _: Option<&str>,
        emit: &(dyn Fn(&TupleRun) -> ControlFlow<()> + Sync),
    ) {
        for (index, events) in self.logs.events.chunks(RUN_LENGTH).enumerate().rev() {
            assert!(
                index > 0 || !self.logs.panics_in_last_run.load(Relaxed),
                "planted panic in a scan"
            );
            let matching = (index * RUN_LENGTH..)
                .zip(events)
                .filter(|(index, _)| self.is_visible(*index))
                .map(|(_, event)| (event, self.logs.get_steps(event, steps)))
                .filter(|entry| entry.1 != 0);
            let resolution = Resolution::Microsecond;
            let tuples = matching.map(|(event, steps)| Tuple {
                fingerprint: event.get_primary_id().fingerprint,
                time: event.time,
                steps,
                resolution,
                origin: TupleOrigin {
                    rank: event.get_primary_rank(),
                    is_same_event: false,
                },
            });
            let run = TupleRun {
                position: (index * RUN_LENGTH) as u64,
                tuples: tuples.collect(),
                ..TupleRun::default()
            };
            if emit(&run).is_break() {
                return;
            }
        }
    }

    fn find_lines(&self, search: &LineSearch<'_>) -> FoundLines {
        if let Some(&cost) = self.logs.search_cost.get() {
            if !insitu_scheduler::try_charge_cost(cost) {
                return FoundLines::default();
            }
            (self.logs.search_priorities.lock()).push(self.work.get_priority());
        }
        let mut keys: Vec<_> = self.list_keys(search.filter, search.window).collect();
        let count = if search.needs_count {
            keys.len() as u64
        } else {
            0
        };
        let compare = |left: &LineKey, right: &LineKey| {
            insitu_model::record::compare_results(left, right, search.is_reversed)
        };
        keys.retain(|key| {
            search
                .before
                .is_none_or(|before| compare(before, key).is_lt())
        });
        keys.sort_by(compare);
        keys.truncate(search.limit);
        let lines = self.read_lines(&keys, 0);
        let sizes = lines
            .iter()
            .map(|line| line.content.get_size_bytes() as u32)
            .collect();
        FoundLines { count, keys, sizes }
    }

    fn read_lines(&self, keys: &[LineKey], context: u32) -> Vec<Line> {
        let read_around = |center: usize| {
            let indexes = center.saturating_sub(context as usize)
                ..self.logs.events.len().min(center + context as usize + 1);
            indexes.rev().map(move |index| Line {
                is_context: index != center,
                ..self.logs.get_line(index)
            })
        };
        keys.iter()
            .flat_map(|key| read_around(key.id.offset as usize))
            .collect()
    }

    /// Simulated events have no messages, so only their total is counted.
    fn count_templates(&self, filter: &Filter, window: Window) -> Templates {
        Templates {
            total: self.list_keys(filter, window).count() as u64,
            ..Templates::default()
        }
    }

    fn count_rough_templates(&self, filter: &Filter, window: Window) -> RoughTemplates {
        RoughTemplates {
            templates: self.count_templates(filter, window),
            is_provisional: true,
            ..RoughTemplates::default()
        }
    }

    fn visit_sample(
        &self,
        _: (&Filter, Window),
        _: &(dyn Fn(EventId) -> bool + Sync),
        _: &(dyn Fn(&ParsedEvent<'_>) + Sync),
    ) {
        unreachable!("simulated events have no fields")
    }

    fn aggregate(&self, filter: &Filter, window: Window, spec: &AggregateSpec) -> Aggregate {
        let mut aggregate = Aggregate::default();
        for key in self.list_keys(filter, window) {
            // Any field has the event's offset as a long value.
            let value = (spec.by != GroupBy::Nothing).then(|| format!("{:01000}", key.id.offset));
            let group = Vec::from_iter(value.iter().map(|value| Some(value.as_bytes())));
            aggregate.add(spec, key.time, &group, 1, None);
        }
        aggregate
    }

    fn list_extents(&self, _: Window) -> Vec<Extent> {
        let windows = self.logs.events.iter().map(|event| Window::at(event.time));
        Vec::from_iter(windows.reduce(Window::unite).map(|window| Extent {
            window,
            byte_count: self.logs.unindexed_bytes.load(Relaxed) as u64,
            is_indexed: false,
        }))
    }

    fn wait_for_index(
        &self,
        window: Window,
        _: &[&Filter],
        _: Micros,
    ) -> Option<Arc<dyn Snapshot>> {
        self.logs.awaited_windows.lock().push(window);
        None
    }

    fn list_earlier_lengths(&self, query_age: Micros) -> BTreeMap<u64, u64> {
        let mut written = self.logs.events.iter().take(self.written_count);
        let has_grown = |time: &Micros| written.any(|event| event.time >= time - query_age);
        BTreeMap::from_iter(self.time.filter(has_grown).map(|_| (GENERATION, 0)))
    }

    fn exclude_late_lines(&self, late_lines: &LateLines) {
        self.late_lines.get_or_init(|| late_lines.clone());
    }

    fn get_report(&self, _: Window) -> SnapshotReport {
        SnapshotReport {
            assumed: Vec::new(),
            snapshot_time: self.time.unwrap_or(START_TIME),
            ..SnapshotReport::default()
        }
    }
}

impl LinkSnapshot for StoreSnapshot {
    fn bind_fields(&self, _: Arc<QueryFields>) {}

    fn get_id_presence(&self, _: Window) -> IdPresence {
        let get_presence = |event: &Event| {
            let rank = event.get_primary_rank();
            let is_pair = rank == KEY_RANK && event.format_request_id().is_some();
            IdPresence {
                primary_ranks: 1 << rank,
                child_ranks: u16::from(rank == KEY_RANK) << SHORT_RANK
                    | u16::from(is_pair) << REQUEST_RANK,
            }
        };
        (self.logs.events.iter().map(get_presence)).fold(IdPresence::default(), IdPresence::unite)
    }

    fn read_fact_tuples(
        &self,
        steps: &[StepScan],
        _: &insitu_model::facts::FactSpec,
        _: &(dyn Fn(&Tuple) -> bool + Sync),
        emit: &(dyn Fn(&TupleRun) -> ControlFlow<()> + Sync),
    ) {
        self.read_tuples(steps, None, emit);
    }

    fn visit_pairs(
        &self,
        rank: Rank,
        children: Option<&[u64]>,
        window: Window,
        visit: &(dyn Fn(&[Pair]) + Sync),
    ) {
        self.logs.pair_windows.lock().push(window);
        let fields = IdFields::default();
        let is_requested = |Pair { child, .. }: &Pair| {
            child.rank == rank
                && children.is_none_or(|children| children.contains(&child.fingerprint))
        };
        for (_, event) in self
            .list_events()
            .filter(|(_, event)| window.contains(event.time))
        {
            event.visit_ids(|ids| {
                let pairs = Pair::list_from_ids(&fields, FINGERPRINT_SEED, ids, event.time);
                let pairs = Vec::from_iter(pairs.filter(is_requested));
                self.logs.found_pair_count.fetch_add(pairs.len(), Relaxed);
                visit(&pairs);
            });
        }
    }

    fn visit_request_pairs(
        &self,
        parents: &[u64],
        window: Window,
        visit: &(dyn Fn(&[Pair]) + Sync),
    ) -> bool {
        let parents: std::collections::HashSet<u64> = parents.iter().copied().collect();
        for (_, event) in self.list_events() {
            if window.contains(event.time) && parents.contains(&event.get_primary_id().fingerprint)
            {
                event.visit_ids(|ids| {
                    let fields = IdFields::default();
                    let pairs = Pair::list_from_ids(&fields, FINGERPRINT_SEED, ids, event.time);
                    visit(&Vec::from_iter(
                        pairs.filter(|it| it.child.rank == REQUEST_RANK),
                    ));
                });
            }
        }
        true
    }

    /// Like the real store, it leaves out the lines of trace IDs if no pair is needed.
    fn visit_linking_events(
        &self,
        ids: &[Id],
        child_ranks: u16,
        window: Window,
        visit: &(dyn Fn(&FoundEvent<'_>) -> ControlFlow<()> + Sync),
    ) {
        self.visit_events(ids, window, &[], &|event| match child_ranks == 0
            && event.ids[0].id.rank == KEY_RANK
        {
            true => ControlFlow::Continue(()),
            false => visit(event),
        });
    }

    fn visit_events(
        &self,
        ids: &[Id],
        window: Window,
        steps: &[StepScan],
        visit: &(dyn Fn(&FoundEvent<'_>) -> ControlFlow<()> + Sync),
    ) {
        self.logs.looked_up_id_count.fetch_add(ids.len(), Relaxed);
        let ids: std::collections::HashSet<Id> = ids.iter().copied().collect();
        for (index, event) in self.list_events() {
            if window.contains(event.time) && ids.contains(&event.get_primary_id()) {
                event.visit_ids(|ids| {
                    _ = visit(&FoundEvent {
                        time: event.time,
                        ids,
                        parsed: None,
                        create_line: &|| Line {
                            steps: self.logs.get_steps(event, steps),
                            ..self.logs.get_line(index)
                        },
                    })
                });
            }
        }
    }
}
