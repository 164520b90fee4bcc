//! Finds the logs of a node that may hold the same record, if a pattern could use two copies of it.

use super::Leaf;
use super::selection::Selection;
use insitu_join::{ReusableSteps, get_copy_window, split_overlapping};
use insitu_model::facts::FactSpec;
use insitu_model::links::FoundEvent;
use insitu_model::store::{CopyClass, get_log_id};
use insitu_query::ids::Id;
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use insitu_query::{Micros, RecordSummary, Resolution};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

const MAX_COMPARED_TUPLES: u64 = 1 << 18;
const MAX_COMPARED_TIES: usize = 1 << 14;
/// Of the sum of the squares of the ties' event counts.
const MAX_COMPARED_PAIRS: usize = 1 << 22;
const MAX_LINKED_EVENTS: usize = 1 << 15;

/// The primary ID, the timestamp and the log of an event.
type EventKey = (Id, Micros, Resolution, u32);

/// Events of one ID in several logs, whose copy windows overlap.
struct Tie<'a> {
    id: Id,
    window: Window,
    keys: &'a [EventKey],
}

struct ComparedEvent {
    log: u32,
    /// The interval that its timestamp stands for.
    interval: Window,
    copy_window: Window,
    summary: RecordSummary,
}

struct CopySearch<'a> {
    leaf: &'a Leaf,
    selection: &'a Selection,
    reusable_steps: Vec<ReusableSteps>,
    /// See [`insitu_model::store::Snapshot::list_copy_classes`].
    classes: Vec<Option<CopyClass>>,
}

impl Leaf {
    /// The IDs of the logs that may hold copies, in increasing order. `selection` has no filter and no links. `None` if
    /// the pattern could use none, or if its tuples are too many to compare.
    pub fn find_logs_with_copies(&self, selection: &Selection) -> Option<Vec<u32>> {
        let reusable_steps = ReusableSteps::list_in_expression(&self.statement.get_pattern()?.root);
        if reusable_steps.is_empty() {
            return None;
        }
        let search = CopySearch {
            leaf: self,
            selection,
            reusable_steps,
            classes: self.get_snapshot().list_copy_classes(),
        };
        let mut classes = search.classes.iter().flatten();
        let first_class = classes.next();
        if classes.all(|class| Some(class) == first_class) && !search.classes.is_empty() {
            return Some(Vec::new());
        }
        let keys = search.list_event_keys()?;
        let mut logs = search.compare_ties(&search.list_ties(&keys));
        logs.extend(search.compare_linked_events(keys));
        Some(Vec::from_iter(logs))
    }
}

impl CopySearch<'_> {
    fn is_reusable(&self, steps: StepMask) -> bool {
        (self.reusable_steps.iter()).any(|reusable| reusable.selects(steps))
    }

    fn get_class(&self, log: u32) -> Option<CopyClass> {
        let own_class = CopyClass {
            stream_index: log,
            name_hash: log.into(),
        };
        (self.classes.get(log as usize)).map_or(Some(own_class), |class| *class)
    }

    /// For events of `logs` whose copy windows overlap.
    fn may_share_record(&self, logs: [u32; 2], may_be_simultaneous: bool) -> bool {
        let [left, right] = logs.map(|log| self.get_class(log));
        left.zip(right).is_some_and(|(left, right)| {
            left != right && (may_be_simultaneous || left.name_hash != right.name_hash)
        })
    }

    /// `keys` are sorted by time.
    fn may_have_copies(&self, keys: &[EventKey]) -> bool {
        let max_resolution = keys.iter().map(|key| key.2.as_micros()).max();
        keys.array_windows().any(|[left, right]| {
            self.may_share_record([left.3, right.3], Some(right.1 - left.1) < max_resolution)
        })
    }

    fn has_several_classes(&self, keys: &[EventKey]) -> bool {
        (keys.iter()).any(|key| self.get_class(key.3) != self.get_class(keys[0].3))
    }

    /// Sorted by ID and time. Only a step with `times` is worth a further read of a selection that is not held.
    fn list_event_keys(&self) -> Option<Vec<EventKey>> {
        let selection = self.selection;
        let repeated_counts = ((0..).zip(&selection.step_counts))
            .filter(|(step, _)| self.is_reusable(1 << step))
            .map(|(_, count)| count);
        match repeated_counts.sum::<u64>() {
            0 if !selection.is_held() => return None,
            count if count > MAX_COMPARED_TUPLES => return None,
            _ => {}
        }
        let steps = (self.reusable_steps.iter()).fold(0, |steps, reusable| steps | reusable.steps);
        let keys = Mutex::new(Vec::new());
        let is_over_limit = |keys: &[EventKey]| keys.len() as u64 > MAX_COMPARED_TUPLES;
        (self.leaf).visit_runs(selection, steps, &|_| true, &FactSpec::default(), &|run| {
            let (log, mut keys) = (get_log_id(run.stream), keys.lock());
            if self.get_class(log).is_some() && !is_over_limit(&keys) {
                let tuples = (run.tuples.iter()).filter(|tuple| self.is_reusable(tuple.steps));
                keys.extend(
                    tuples.map(|tuple| (tuple.get_id(), tuple.time, tuple.resolution, log)),
                );
            }
        });
        let mut keys = keys.into_inner();
        if is_over_limit(&keys) {
            return None;
        }
        if !self.has_several_classes(&keys) {
            keys.clear();
        }
        keys.sort_unstable();
        Some(keys)
    }

    fn list_ties<'k>(&self, keys: &'k [EventKey]) -> Vec<Tie<'k>> {
        split_overlapping(keys, |&(id, time, resolution, _)| (id, time, resolution))
            .filter(|keys| self.may_have_copies(keys))
            .map(|keys| Tie {
                id: keys[0].0,
                window: Window::at(keys[0].1).unite(Window::at(keys[keys.len() - 1].1)),
                keys,
            })
            .collect()
    }

    /// `None` if the pattern cannot use two copies of `event`, or its log has none.
    fn summarize_event(&self, event: &FoundEvent<'_>) -> Option<ComparedEvent> {
        let line = (event.create_line)();
        let log = get_log_id(line.stream);
        (self.is_reusable(line.steps) && self.get_class(log).is_some()).then(|| ComparedEvent {
            log,
            interval: Window::at(event.time).widen(0, line.resolution.as_micros() - 1),
            copy_window: get_copy_window(event.time, line.resolution),
            summary: match event.parsed {
                Some(parsed) => RecordSummary::from_event(parsed.event),
                None => RecordSummary::from_message(line.content.get_text()),
            },
        })
    }

    /// Adds to `logs` those of each pair of one of `events` and one of `others` that may be the same record.
    fn add_copies(
        &self,
        events: &[ComparedEvent],
        others: &[ComparedEvent],
        logs: &mut BTreeSet<u32>,
    ) {
        for event in events {
            for other in others {
                let may_be_simultaneous = event.interval.overlaps(other.interval);
                if self.may_share_record([event.log, other.log], may_be_simultaneous)
                    && event.copy_window.overlaps(other.copy_window)
                    && event.summary.may_be_copy_of(&other.summary)
                {
                    logs.extend([event.log, other.log]);
                }
            }
        }
    }

    /// The logs in which two events of one of `ties` may be the same record.
    fn compare_ties(&self, ties: &[Tie<'_>]) -> BTreeSet<u32> {
        let pair_count: usize = ties.iter().map(|tie| tie.keys.len().pow(2)).sum();
        let window = ties.iter().map(|tie| tie.window).reduce(Window::unite);
        let Some(window) =
            window.filter(|_| ties.len() <= MAX_COMPARED_TIES && pair_count <= MAX_COMPARED_PAIRS)
        else {
            return BTreeSet::from_iter(ties.iter().flat_map(|tie| tie.keys).map(|key| key.3));
        };
        let mut ids = Vec::from_iter(ties.iter().map(|tie| tie.id));
        ids.dedup();
        let events_by_tie = Mutex::new(Vec::from_iter(ties.iter().map(|_| Vec::new())));
        (self.leaf.get_snapshot()).visit_events(&ids, window, &self.selection.scans, &|event| {
            for logged in event.ids.iter().filter(|logged| logged.is_primary) {
                let index = ties
                    .partition_point(|tie| (tie.id, tie.window.until) <= (logged.id, event.time));
                if (ties.get(index))
                    .is_some_and(|tie| tie.id == logged.id && tie.window.contains(event.time))
                    && let Some(compared) = self.summarize_event(event)
                {
                    events_by_tie.lock()[index].push(compared);
                }
            }
            ControlFlow::Continue(())
        });
        let mut logs = BTreeSet::new();
        for events in events_by_tie.into_inner() {
            self.add_copies(&events, &events, &mut logs);
        }
        logs
    }

    /// The logs in which an event with only a linked ID, such as a request ID, may be a copy of one that also has the key.
    /// Links are not known yet, so it reads all events that are near one with a primary ID of another rank.
    fn compare_linked_events(&self, mut keys: Vec<EventKey>) -> BTreeSet<u32> {
        let mut logs = BTreeSet::new();
        keys.sort_unstable_by_key(|key| (key.1, key.0));
        let is_mixed = |run: &&[EventKey]| {
            run.iter().any(|key| key.0.rank != run[0].0.rank) && self.may_have_copies(run)
        };
        let runs = split_overlapping(&keys, |&(_, time, resolution, _)| ((), time, resolution));
        let mixed_keys = Vec::from_iter(runs.filter(is_mixed).flatten());
        if mixed_keys.len() > MAX_LINKED_EVENTS {
            return BTreeSet::from_iter(mixed_keys.iter().map(|key| key.3));
        }
        let compared = BTreeSet::from_iter(mixed_keys.iter().map(|key| (key.0, key.1)));
        let instants = compared.iter().map(|key| Window::at(key.1));
        let Some(window) = instants.reduce(Window::unite) else {
            return logs;
        };
        let mut ids = Vec::from_iter(compared.iter().map(|key| key.0));
        ids.dedup();
        // By ID, the events that have it beside their primary ID, and those that have it as that.
        let events_by_id = Mutex::new(BTreeMap::<Id, [Vec<_>; 2]>::new());
        (self.leaf.get_snapshot()).visit_events(&ids, window, &self.selection.scans, &|event| {
            if (event.ids.iter()).any(|logged| compared.contains(&(logged.id, event.time))) {
                for logged in event.ids {
                    let compared = self.summarize_event(event);
                    events_by_id.lock().entry(logged.id).or_default()
                        [usize::from(logged.is_primary)]
                    .extend(compared);
                }
            }
            ControlFlow::Continue(())
        });
        for [keyed, keyless] in events_by_id.into_inner().values() {
            match keyed.len() * keyless.len() > MAX_COMPARED_PAIRS {
                true => logs.extend(keyed.iter().chain(keyless).map(|event| event.log)),
                false => self.add_copies(keyed, keyless, &mut logs),
            }
        }
        logs
    }
}
