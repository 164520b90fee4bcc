//! Finds out whether two files of a node hold one record of a step that a pattern counts.

use super::Leaf;
use super::selections::Selection;
use insitu_join::{get_counted_steps, split_overlapping};
use insitu_model::facts::FactSpec;
use insitu_query::RecordSummary;
use insitu_query::ids::Id;
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::ops::ControlFlow;

const MAX_COMPARED_TUPLES: u64 = 1 << 18;
const MAX_COMPARED_TIES: usize = 1 << 12;
/// Of the sum of the squares of the ties' event counts.
const MAX_COMPARED_PAIRS: usize = 1 << 20;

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
        let ties = self.list_ties(selection, steps);
        ties.len() <= MAX_COMPARED_TIES
            && ties.iter().map(|tie| tie.event_count.pow(2)).sum::<usize>() <= MAX_COMPARED_PAIRS
            && !self.has_copy(selection, steps, &ties)
    }

    /// Sorted by ID and time.
    fn list_ties(&self, selection: &Selection, steps: StepMask) -> Vec<Tie> {
        let keys = Mutex::new(Vec::new());
        self.visit_runs(selection, steps, &|_| true, &FactSpec::default(), &|run| {
            let tuples = run.tuples.iter().filter(|tuple| tuple.steps & steps != 0);
            (keys.lock()).extend(
                tuples.map(|tuple| (tuple.get_id(), tuple.time, tuple.resolution, run.stream)),
            );
        });
        let mut keys = keys.into_inner();
        keys.sort_unstable();
        split_overlapping(&keys, |&(id, time, resolution, _)| (id, time, resolution))
            .filter(|run| run.iter().any(|key| key.3 != run[0].3))
            .map(|run| Tie {
                id: run[0].0,
                window: Window::at(run[0].1).unite(Window::at(run[run.len() - 1].1)),
                event_count: run.len(),
            })
            .collect()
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
