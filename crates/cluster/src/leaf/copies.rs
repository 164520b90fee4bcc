//! Finds out whether two files of a node hold one record of a step that a pattern counts.

use super::Leaf;
use super::selections::Selection;
use insitu_join::{get_counted_steps, split_overlapping};
use insitu_model::facts::FactSpec;
use insitu_query::ids::Id;
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use insitu_query::{Micros, RecordSummary};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::ControlFlow;

const MAX_COMPARED_TUPLES: u64 = 1 << 18;
const MAX_COMPARED_TIES: usize = 1 << 12;
/// Of the sum of the squares of the ties' event counts.
const MAX_COMPARED_PAIRS: usize = 1 << 20;

/// Events in several streams whose times overlap, by their primary IDs and times.
type Tie = Vec<(Id, Micros)>;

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
        let keys = Mutex::new(Vec::new());
        self.visit_runs(selection, steps, &|_| true, &FactSpec::default(), &|run| {
            let tuples = run.tuples.iter().filter(|tuple| tuple.steps & steps != 0);
            (keys.lock()).extend(
                tuples.map(|tuple| (tuple.get_id(), tuple.time, tuple.resolution, run.stream)),
            );
        });
        let mut keys = keys.into_inner();
        keys.sort_unstable();
        let ties = split_overlapping(&keys, |&(id, time, resolution, _)| (id, time, resolution))
            .filter(|run| run.iter().any(|key| key.3 != run[0].3))
            .map(|run| Tie::from_iter(run.iter().map(|key| (key.0, key.1))));
        if self.may_have_copy(selection, steps, &Vec::from_iter(ties), |_, _| true) {
            return false;
        }
        if keys.iter().all(|key| key.0.rank == keys[0].0.rank) {
            return true;
        }
        // A link may put the events of different ID fields in one trace.
        keys.sort_unstable_by_key(|key| key.1);
        let ties = split_overlapping(&keys, |&(_, time, resolution, _)| ((), time, resolution))
            .filter(|run| run.iter().any(|key| key.3 != run[0].3))
            .filter(|run| run.iter().any(|key| key.0.rank != run[0].0.rank))
            .map(|run| Tie::from_iter(run.iter().map(|key| (key.0, key.1))));
        let may_be_linked = |left: Id, right: Id| left.rank != right.rank;
        !self.may_have_copy(selection, steps, &Vec::from_iter(ties), may_be_linked)
    }

    /// Whether `ties` are too many to compare, or two events of one, whose IDs `may_share_trace`, may be the same record.
    fn may_have_copy(
        &self,
        selection: &Selection,
        steps: StepMask,
        ties: &[Tie],
        may_share_trace: impl Fn(Id, Id) -> bool,
    ) -> bool {
        if ties.len() > MAX_COMPARED_TIES
            || ties.iter().map(|tie| tie.len().pow(2)).sum::<usize>() > MAX_COMPARED_PAIRS
        {
            return true;
        }
        let tie_indexes = BTreeMap::from_iter(
            (ties.iter().enumerate())
                .flat_map(|(index, tie)| tie.iter().map(move |&key| (key, index))),
        );
        let times = tie_indexes.keys().map(|key| Window::at(key.1));
        let Some(window) = times.reduce(Window::unite) else {
            return false;
        };
        let mut ids = Vec::from_iter(tie_indexes.keys().map(|key| key.0));
        ids.dedup();
        // By tie, the stream, ID, times and content of each event.
        let records = Mutex::new(vec![Vec::new(); ties.len()]);
        (self.get_snapshot()).visit_events(&ids, window, &selection.scans, &|event| {
            for logged in event.ids.iter().filter(|logged| logged.is_primary) {
                if let Some(&index) = tie_indexes.get(&(logged.id, event.time))
                    && let line = (event.create_line)()
                    && line.steps & steps != 0
                {
                    let summary = match event.parsed {
                        Some(parsed) => RecordSummary::from_event(parsed.event),
                        None => RecordSummary::from_text(line.content.get_text()),
                    };
                    let times = Window::at(event.time).widen(0, line.resolution.as_micros() - 1);
                    records.lock()[index].push((line.stream, logged.id, times, summary));
                }
            }
            ControlFlow::Continue(())
        });
        records.into_inner().iter().any(|records| {
            records.iter().any(|(stream, id, times, summary)| {
                records.iter().any(|other| {
                    *stream < other.0
                        && may_share_trace(*id, other.1)
                        && times.overlaps(other.2)
                        && summary.may_be_copy_of(&other.3)
                })
            })
        })
    }
}
