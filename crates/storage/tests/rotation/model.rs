//! Runs seeded sequences of writes, rotations, restarts and queries, and compares each answer with a model.
//!
//! `INSITU_MODEL_SEEDS=100..5000` chooses other seeds.

use crate::model_log::{ModelEvent, ModelLog, format_trace_id, get_event_time};
use crate::support::{FINGERPRINT_SEED, Node, list_gaps, search_lines};
use insitu_formats::fingerprint_trace_id;
use insitu_model::record::{EventId, Line};
use insitu_model::store::{Snapshot, StepScan};
use insitu_query::syntax::parse_filter;
use insitu_query::time::Window;
use insitu_testkit::damage_files;
use parking_lot::Mutex;
use rand::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

use std::ops::{ControlFlow, Range};

use std::sync::Arc;

const ACTION_COUNT: usize = 120;
/// Each filter, and the text that exactly its events contain.
const FILTERS: [(&str, &str); 5] = [
    ("*", ""),
    ("retrying", "retrying"),
    ("level:warn", " WARN "),
    ("Gateway", "Gateway"),
    ("outcome:completed", "outcome="),
];

#[derive(Clone, Copy, Debug)]
enum Action {
    Write,
    WriteBurst,
    WriteFragment,
    ContinueEvent,
    Rename,
    WriteAfterRename,
    StartCopyTruncate,
    StartCompression,
    FinishCopy,
    DiscardLiveFile,
    DeleteOldestFile,
    DeleteRotation,
    RestoreFile,
    Restart,
    RestartWithDamagedIndex,
    WaitUntilIndexed,
    Query,
    QueryHeldSnapshot,
}

const WEIGHTED_ACTIONS: [(Action, u32); 18] = [
    (Action::Write, 24),
    (Action::WriteBurst, 2),
    (Action::WriteFragment, 3),
    (Action::ContinueEvent, 5),
    (Action::Rename, 3),
    (Action::WriteAfterRename, 2),
    (Action::StartCopyTruncate, 5),
    (Action::StartCompression, 6),
    (Action::FinishCopy, 8),
    (Action::DiscardLiveFile, 1),
    (Action::DeleteOldestFile, 2),
    (Action::DeleteRotation, 1),
    (Action::RestoreFile, 1),
    (Action::Restart, 2),
    (Action::RestartWithDamagedIndex, 1),
    (Action::WaitUntilIndexed, 6),
    (Action::Query, 14),
    (Action::QueryHeldSnapshot, 12),
];

/// A snapshot, and the events that were on disk when it was opened.
struct HeldSnapshot {
    snapshot: Arc<dyn Snapshot>,
    events: Vec<ModelEvent>,
}

struct Run {
    held: Option<HeldSnapshot>,
    node: Node,
    logs: [ModelLog; 2],
    random: SmallRng,
    next_number: u64,
    /// The ID that each event had when it was first returned, by its time.
    ids: BTreeMap<i64, EventId>,
    /// By log: the numbers of the events that a snapshot of the open store has had.
    listed_numbers: [BTreeSet<u64>; 2],
    history: Vec<String>,
}

impl Drop for Run {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.history.join(", "));
        }
    }
}

impl Run {
    fn new(seed: u64, is_indexed: bool) -> Run {
        let node = Node::new(is_indexed);
        let logs = ["a.log", "b.log"].map(|name| ModelLog::new(node.get_log_path(name)));
        let (random, history) = (SmallRng::seed_from_u64(seed), vec![format!("seed {seed}")]);
        Run {
            held: None,
            node,
            logs,
            random,
            next_number: 0,
            ids: BTreeMap::new(),
            listed_numbers: Default::default(),
            history,
        }
    }

    fn apply(&mut self, action: Action) {
        let log_index = usize::from(self.random.random_ratio(1, 5));
        self.history.push(format!("{action:?} {log_index}"));
        let (log, random) = (&mut self.logs[log_index], &mut self.random);
        let mut take_numbers = |count: u64| {
            self.next_number += count;
            self.next_number - count..self.next_number
        };
        match action {
            Action::Write => log.write_events(take_numbers(1 << random.random_range(0..8)), random),
            Action::WriteBurst => {
                log.write_events(take_numbers(random.random_range(1000..25_000)), random)
            }
            Action::WriteFragment => log.write_fragment(take_numbers(2).start, random),
            Action::ContinueEvent => log.continue_event(),
            Action::Rename => log.rename(),
            Action::WriteAfterRename => {
                log.write_events(take_numbers(1), random);
                log.write_late_events(take_numbers(3), random);
            }
            Action::StartCopyTruncate => log.start_copytruncate(random),
            Action::StartCompression => log.start_compression(random),
            Action::FinishCopy => log.finish_copy(),
            Action::DiscardLiveFile => log.discard_live_file(random.random()),
            Action::DeleteOldestFile => log.delete_oldest_file(),
            Action::DeleteRotation => log.delete_rotation(random),
            Action::RestoreFile => log.restore_file(random),
            Action::Restart | Action::RestartWithDamagedIndex => {
                (self.held, self.listed_numbers) = Default::default();
                self.node.close_store();
                let damage_seed = random.random();
                if matches!(action, Action::RestartWithDamagedIndex) {
                    damage_files(&self.node.get_index_path(), damage_seed).unwrap();
                }
            }
            Action::WaitUntilIndexed => self.node.wait_until_indexed(),
            Action::Query | Action::QueryHeldSnapshot => {
                let held = self
                    .held
                    .take()
                    .filter(|_| matches!(action, Action::QueryHeldSnapshot));
                let held = held.unwrap_or_else(|| {
                    let snapshot = self.node.open_snapshot();
                    self.check_deleted_content(&*snapshot);
                    let events = self.list_events();
                    HeldSnapshot { snapshot, events }
                });
                self.check_queries(&held);
                self.held = Some(held);
            }
        }
    }

    fn list_events(&self) -> Vec<ModelEvent> {
        let mut events: Vec<_> = self
            .logs
            .iter()
            .flat_map(ModelLog::list_events)
            .cloned()
            .collect();
        events.sort_by_key(|event| event.number);
        events
    }

    /// Each lost event that was listed lies in deleted content, which is a hole if an older event remains. No deleted
    /// content starts at an event that remains, and rotation and retention leave no hole.
    fn check_deleted_content(&mut self, snapshot: &dyn Snapshot) {
        let all_contents = snapshot.list_deleted_content(Window::ALL, &[]);
        for (log, listed_numbers) in self.logs.iter().zip(&mut self.listed_numbers) {
            let contents = (all_contents.iter())
                .filter(|content| content.path.as_deref() == log.path.to_str());
            let contents = Vec::from_iter(contents);
            let on_disk = BTreeSet::from_iter(log.list_events().map(|event| event.number));
            for &number in listed_numbers.difference(&on_disk) {
                let is_hole = on_disk.first().is_some_and(|&oldest| oldest < number);
                assert!(
                    (contents.iter())
                        .any(|content| content.window.contains(get_event_time(number))
                            && content.is_hole == is_hole),
                    "event {number} with is_hole = {is_hole} is not in {contents:?}"
                );
            }
            for content in &contents {
                assert!(log.has_hole || !content.is_hole, "{content:?}");
                let mut times = log.list_events().map(ModelEvent::get_time);
                assert!(
                    times.all(|time| time != content.window.since),
                    "{content:?} exists"
                );
            }
            listed_numbers.extend(on_disk);
        }
    }

    fn check_queries(&mut self, held: &HeldSnapshot) {
        let (filter, text) = *FILTERS.choose(&mut self.random).unwrap();
        let [since, length] = [0; 2].map(|_| self.random.random_range(0..=self.next_number));
        let window = match self.random.random() {
            true => Window::ALL,
            false => Window {
                since: get_event_time(since),
                until: get_event_time(since + length),
            },
        };
        self.history.push(format!("{filter} in {window:?}"));
        let is_match =
            |event: &ModelEvent| window.contains(event.get_time()) && event.text.contains(text);
        let (count, lines) = search_lines(&*held.snapshot, filter, window);
        let step_count = held
            .snapshot
            .count_steps(
                &[StepScan {
                    filter: parse_filter(filter).unwrap(),
                    window,
                }],
                0,
            )
            .counts[0];
        self.check_answer(held, is_match, &lines, &[count, step_count]);

        let trace_id = format_trace_id(since);
        let fingerprint = fingerprint_trace_id(FINGERPRINT_SEED, trace_id.as_bytes()).unwrap();
        let lines = Mutex::new(Vec::new());
        held.snapshot
            .read_traces(&[fingerprint], Window::ALL, &[], &|batch| {
                lines.lock().extend(batch.into_iter().map(|(_, line)| line));
                ControlFlow::Continue(())
            });
        let mut lines = lines.into_inner();
        lines.sort_by_key(|line| line.key.time);
        self.check_answer(held, |event| event.number / 5 == since / 5, &lines, &[]);
    }

    /// An event that has been deleted since the snapshot may be left out, but only with a gap that covers it.
    fn check_answer(
        &mut self,
        held: &HeldSnapshot,
        is_match: impl Fn(&ModelEvent) -> bool,
        lines: &[Line],
        counts: &[u64],
    ) {
        let on_disk: BTreeSet<u64> = self
            .logs
            .iter()
            .flat_map(ModelLog::list_events)
            .map(|event| event.number)
            .collect();
        let gaps = list_gaps(&*held.snapshot);
        assert!(
            gaps.is_empty()
                || held
                    .events
                    .iter()
                    .any(|event| !on_disk.contains(&event.number)),
            "{gaps:?}"
        );
        let expected: Vec<_> = held.events.iter().filter(|event| is_match(event)).collect();
        let mut remaining = lines.iter().peekable();
        let mut last_positions = BTreeMap::new();
        for event in &expected {
            let Some(line) = remaining.next_if(|line| line.key.time == event.get_time()) else {
                assert!(
                    !on_disk.contains(&event.number),
                    "{event:?} is missing; next is {:?}; {gaps:?}",
                    remaining.peek()
                );
                assert!(
                    gaps.iter().any(|gap| gap.window.contains(event.get_time())),
                    "no gap for {event:?}: {gaps:?}"
                );
                continue;
            };
            assert_eq!(String::from_utf8_lossy(line.content.get_text()), event.text);
            assert_eq!(
                *self.ids.entry(line.key.time).or_insert(line.key.id),
                line.key.id,
                "{event:?}"
            );
            assert!(
                last_positions.insert(line.stream, line.position) < Some(line.position),
                "{event:?} is out of order"
            );
        }
        assert_eq!(remaining.next(), None);
        let min_count = expected
            .iter()
            .filter(|event| gaps.is_empty() || on_disk.contains(&event.number))
            .count();
        let allowed = min_count as u64..=expected.len() as u64;
        assert!(
            counts.iter().all(|count| allowed.contains(count)),
            "{counts:?} is not within {allowed:?}"
        );
    }
}

fn run_seeds(default_seeds: Range<u64>, is_indexed: bool, load_thread_count: usize) {
    let parse_range = |text: String| {
        text.split_once("..")
            .and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?))
    };
    let seeds = std::env::var("INSITU_MODEL_SEEDS").map_or(Some(default_seeds), parse_range);
    let seeds = seeds.expect("INSITU_MODEL_SEEDS has the form 100..200");
    let run_seed = |seed| {
        let mut run = Run::new(seed, is_indexed);
        run.node.load_thread_count = load_thread_count;
        for _ in 0..ACTION_COUNT {
            let action = WEIGHTED_ACTIONS
                .choose_weighted(&mut run.random, |(_, weight)| *weight)
                .unwrap()
                .0;
            run.apply(action);
        }
    };
    // A run mostly waits for the indexer's next pass.
    const THREAD_COUNT: usize = 3;
    std::thread::scope(|scope| {
        for index in 0..THREAD_COUNT {
            let seeds = seeds.clone().skip(index).step_by(THREAD_COUNT);
            scope.spawn(move || seeds.for_each(run_seed));
        }
    });
}

#[test]
fn scans_equal_the_model() {
    run_seeds(0..6, false, 0);
}

#[test]
fn indexed_answers_equal_the_model() {
    run_seeds(6..12, true, 0);
}

#[test]
fn concurrent_queries_change_no_later_answer() {
    run_seeds(12..14, true, 2);
}
