//! Finds out whether two files of a node hold one record of a step that a pattern counts.

use super::Leaf;
use super::selection::Selection;
use insitu_join::{get_counted_steps, split_overlapping};
use insitu_model::facts::FactSpec;
use insitu_query::ids::Id;
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use insitu_query::{Micros, RecordSummary, Resolution};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

const MAX_COMPARED_TUPLES: u64 = 1 << 18;
const MAX_COMPARED_TIES: usize = 1 << 12;
/// Of the sum of the squares of the ties' event counts.
const MAX_COMPARED_PAIRS: usize = 1 << 20;

/// The primary ID, the timestamp and the stream of an event.
type EventKey = (Id, Micros, Resolution, u32);

/// Events of one ID in several streams, whose times overlap.
struct Tie {
    id: Id,
    window: Window,
    event_count: usize,
}

impl Leaf {
    /// Whether the pattern has a `times`, and no two files hold the same record of its step. `selection` has no filter
    /// and no links. False if its tuples or their overlapping times are too many to compare.
    pub fn is_copy_free(&self, selection: &Selection) -> bool {
        let steps =
            (self.statement.get_pattern()).map_or(0, |pattern| get_counted_steps(&pattern.root));
        let counts = (0..)
            .zip(&selection.step_counts)
            .filter(|(step, _)| steps >> step & 1 == 1);
        if steps == 0 || counts.map(|(_, count)| count).sum::<u64>() > MAX_COMPARED_TUPLES {
            return false;
        }
        let keys = self.list_event_keys(selection, steps);
        let ties = Self::list_ties(&keys);
        ties.len() <= MAX_COMPARED_TIES
            && ties.iter().map(|tie| tie.event_count.pow(2)).sum::<usize>() <= MAX_COMPARED_PAIRS
            && !self.has_copy(selection, steps, &ties)
            && !self.has_linked_copy(selection, steps, keys)
    }

    /// Sorted by ID and time.
    fn list_event_keys(&self, selection: &Selection, steps: StepMask) -> Vec<EventKey> {
        let keys = Mutex::new(Vec::new());
        self.visit_runs(selection, steps, &|_| true, &FactSpec::default(), &|run| {
            let tuples = run.tuples.iter().filter(|tuple| tuple.steps & steps != 0);
            (keys.lock()).extend(
                tuples.map(|tuple| (tuple.get_id(), tuple.time, tuple.resolution, run.stream)),
            );
        });
        let mut keys = keys.into_inner();
        keys.sort_unstable();
        keys
    }

    fn list_ties(keys: &[EventKey]) -> Vec<Tie> {
        split_overlapping(keys, |&(id, time, resolution, _)| (id, time, resolution))
            .filter(|run| run.iter().any(|key| key.3 != run[0].3))
            .map(|run| Tie {
                id: run[0].0,
                window: Window::at(run[0].1).unite(Window::at(run[run.len() - 1].1)),
                event_count: run.len(),
            })
            .collect()
    }

    /// Whether an event with only a linked ID, such as a request ID, may be a copy of one that also has the key.
    ///
    /// Most simultaneous events with different primary IDs are unrelated, so only the newest are compared, and only
    /// agreeing messages count. A handler that writes such copies does so all the time.
    fn has_linked_copy(
        &self,
        selection: &Selection,
        steps: StepMask,
        mut keys: Vec<EventKey>,
    ) -> bool {
        keys.sort_unstable_by_key(|key| (key.1, key.0));
        let is_mixed = |run: &&[EventKey]| {
            run.iter().any(|key| key.0.rank != run[0].0.rank)
                && run.iter().any(|key| key.3 != run[0].3)
        };
        let runs = split_overlapping(&keys, |&(_, time, resolution, _)| ((), time, resolution));
        let mixed_keys = Vec::from_iter(runs.filter(is_mixed).flatten());
        let compared = BTreeSet::from_iter(
            (mixed_keys.iter().rev().take(MAX_COMPARED_TIES)).map(|key| (key.0, key.1)),
        );
        let Some(window) = compared
            .iter()
            .map(|key| Window::at(key.1))
            .reduce(Window::unite)
        else {
            return false;
        };
        let mut ids = Vec::from_iter(compared.iter().map(|key| key.0));
        ids.dedup();
        // By ID, the events that have it beside their primary ID, and those that have it as that.
        let records = Mutex::new(BTreeMap::<Id, [Vec<_>; 2]>::new());
        (self.get_snapshot()).visit_events(&ids, window, &selection.scans, &|event| {
            if (event.ids.iter()).any(|logged| compared.contains(&(logged.id, event.time)))
                && let Some(parsed) = event.parsed
                && let line = (event.create_line)()
                && line.steps & steps != 0
                && let summary = RecordSummary::from_event(parsed.event)
                && summary.has_words()
            {
                let times = Window::at(event.time).widen(0, line.resolution.as_micros() - 1);
                for logged in event.ids {
                    records.lock().entry(logged.id).or_default()[usize::from(logged.is_primary)]
                        .push((line.stream, times, summary.clone()));
                }
            }
            ControlFlow::Continue(())
        });
        records.into_inner().values().any(|[keyed, keyless]| {
            keyed.iter().any(|(stream, times, summary)| {
                keyless.iter().any(|other| {
                    *stream != other.0
                        && times.overlaps(other.1)
                        && summary.may_be_copy_of(&other.2)
                })
            })
        })
    }

    /// Whether two events of one of `ties` may be the same record.
    fn has_copy(&self, selection: &Selection, steps: StepMask, ties: &[Tie]) -> bool {
        let Some(window) = ties.iter().map(|tie| tie.window).reduce(Window::unite) else {
            return false;
        };
        let mut ids = Vec::from_iter(ties.iter().map(|tie| tie.id));
        ids.dedup();
        // By tie, the stream, times and content of each event.
        let records = Mutex::new(vec![Vec::new(); ties.len()]);
        (self.get_snapshot()).visit_events(&ids, window, &selection.scans, &|event| {
            for logged in event.ids {
                let index = ties
                    .partition_point(|tie| (tie.id, tie.window.until) <= (logged.id, event.time));
                if (ties.get(index))
                    .is_some_and(|tie| tie.id == logged.id && tie.window.contains(event.time))
                    && let line = (event.create_line)()
                    && line.steps & steps != 0
                {
                    let summary = match event.parsed {
                        Some(parsed) => RecordSummary::from_event(parsed.event),
                        None => RecordSummary::from_text(line.content.get_text()),
                    };
                    let times = Window::at(event.time).widen(0, line.resolution.as_micros() - 1);
                    records.lock()[index].push((line.stream, times, summary));
                }
            }
            ControlFlow::Continue(())
        });
        records.into_inner().iter().any(|records| {
            records.iter().any(|(stream, times, summary)| {
                records.iter().any(|other| {
                    *stream < other.0 && times.overlaps(other.1) && summary.may_be_copy_of(&other.2)
                })
            })
        })
    }
}
