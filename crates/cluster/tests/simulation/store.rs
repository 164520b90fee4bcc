//! A log store in memory, with one stream whose lines hold one word each.

use crate::runtime::START_TIME;
use insitu_model::aggregate::{Aggregate, AggregateSpec, GroupBy};
use insitu_model::causes::templates::Templates;
use insitu_model::links::*;
use insitu_model::record::{ContentFields, EventId, Line, LineKey};
use insitu_model::store::ParsedEvent;
use insitu_model::store::*;
use insitu_query::filter::{Filter, Predicate, Target};
use insitu_query::ids::{Id, KEY_RANK, LoggedId, Rank};
use insitu_query::time::Window;
use insitu_query::{Micros, Resolution, fingerprint_trace_id};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

pub const FINGERPRINT_SEED: u64 = 7;
const RUN_LENGTH: usize = 4_096;

#[derive(Clone, Copy, Debug)]
pub struct Event {
    pub time: Micros,
    pub trace: u32,
    pub word: &'static str,
}

#[derive(Default)]
pub struct Logs {
    pub node: String,
    pub stream_identity: std::sync::OnceLock<u64>,
    /// In file order.
    pub events: Vec<Event>,
    /// The bytes that each line has after its word.
    pub padding: AtomicUsize,
    /// The unindexed bytes that the events stand for, which decide the slices of a scan.
    pub unindexed_bytes: AtomicUsize,
    /// The windows for whose index a query has waited.
    pub awaited_windows: parking_lot::Mutex<Vec<Window>>,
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

fn get_fingerprint(event: &Event) -> u64 {
    fingerprint_trace_id(
        FINGERPRINT_SEED,
        format_trace_id(event.trace % COLLISION_DISTANCE).as_bytes(),
    )
    .unwrap()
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
            generation: 0x0123_4567_89ab_cdef,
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

    fn get_line(&self, index: usize) -> Line {
        Line {
            key: self.get_key(index),
            stream: 0,
            position: index as u64,
            resolution: Resolution::Microsecond,
            level: None,
            content: ContentFields {
                trace_id: Some(&format_trace_id(self.events[index].trace)),
                service: "app",
                path: "/var/log/app.log",
                text: &[
                    self.events[index].word.as_bytes(),
                    &vec![b' '; self.padding.load(Relaxed)],
                ]
                .concat(),
                ..ContentFields::default()
            }
            .into(),
            parts: Vec::new(),
            is_unterminated: false,
            steps: 0,
            is_matched: false,
            is_context: false,
            is_last_in_file: false,
            columns: Default::default(),
            duration: None,
            placement: Default::default(),
            ids: None,
        }
    }
}

impl LogStore for Store {
    fn open_snapshot(&self, _: Arc<Work>) -> Arc<dyn Snapshot> {
        assert!(!self.0.panics.load(Relaxed), "planted panic in the store");
        Arc::new(StoreSnapshot {
            logs: self.0.clone(),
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
    logs: Arc<Logs>,
}

impl Snapshot for StoreSnapshot {
    fn count_steps(&self, steps: &[StepScan], max_tuple_count: u64) -> StepCounts {
        let count = |step: &StepScan| {
            self.logs
                .events
                .iter()
                .filter(|event| self.logs.matches(event, &step.filter, step.window))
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
            let matching = events
                .iter()
                .map(|event| (event, self.logs.get_steps(event, steps)))
                .filter(|entry| entry.1 != 0);
            let resolution = Resolution::Microsecond;
            let tuples = matching.map(|(event, steps)| Tuple {
                fingerprint: get_fingerprint(event),
                time: event.time,
                steps,
                resolution,
                origin: TupleOrigin::default(),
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
        let mut keys: Vec<_> = self.logs.list_keys(search.filter, search.window).collect();
        let count = if search.needs_count {
            keys.len() as u64
        } else {
            0
        };
        keys.retain(|key| search.before.is_none_or(|before| key < before));
        keys.sort_by(|left, right| right.cmp(left));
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

    fn count_templates(&self, _: &Filter, _: Window) -> Templates {
        unreachable!("simulated events have no messages")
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
        for key in self.logs.list_keys(filter, window) {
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

    fn get_report(&self, _: Window) -> SnapshotReport {
        SnapshotReport {
            assumed: Vec::new(),
            snapshot_time: START_TIME,
            ..SnapshotReport::default()
        }
    }
}

impl LinkSnapshot for StoreSnapshot {
    fn bind_fields(&self, _: Arc<QueryFields>) {}

    fn get_id_presence(&self, _: Window) -> IdPresence {
        IdPresence {
            primary_ranks: 1 << KEY_RANK,
            child_ranks: 0,
        }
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

    fn visit_pairs(&self, _: Rank, _: Option<&[u64]>, _: Window, _: &(dyn Fn(&[Pair]) + Sync)) {}

    fn visit_events(
        &self,
        ids: &[Id],
        window: Window,
        steps: &[StepScan],
        visit: &(dyn Fn(&FoundEvent<'_>) -> ControlFlow<()> + Sync),
    ) {
        let ids: std::collections::HashSet<Id> = ids.iter().copied().collect();
        for (index, event) in self.logs.events.iter().enumerate() {
            let id = Id {
                rank: KEY_RANK,
                fingerprint: get_fingerprint(event),
            };
            if window.contains(event.time) && ids.contains(&id) {
                let text = format_trace_id(event.trace);
                let _ = visit(&FoundEvent {
                    time: event.time,
                    ids: &[LoggedId {
                        id,
                        is_primary: true,
                        text: text.as_bytes(),
                    }],
                    parsed: None,
                    create_line: &|| Line {
                        steps: self.logs.get_steps(event, steps),
                        ..self.logs.get_line(index)
                    },
                });
            }
        }
    }
}
