//! The tuples that a node has selected for a pattern, and the key that names them.

use super::link_state::{MAX_COORDINATOR_IDS, ReservedGraph, ReservedIds};
use bytes::Bytes;
use insitu_join::{IdFilter, filter_run};
use insitu_memory::Reservation;
use insitu_model::sample::TraceSample;
use insitu_model::store::{StepScan, Tuple, TupleRun};
use insitu_protocol::tag_struct;
use insitu_query::Micros;
use insitu_query::ids::{IdFields, KEY_RANK};
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use std::borrow::Cow;
use std::sync::{Arc, OnceLock};

/// Drops the tuples without one of `source_steps` whose trace is not in `encoded_ids`.
#[derive(Clone)]
pub(crate) struct SemiJoinFilter {
    pub source_steps: StepMask,
    pub encoded_ids: Bytes,
}
tag_struct!(SemiJoinFilter {
    1: source_steps,
    2: encoded_ids
});

/// Together with the call's range, it names a selection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct SelectionKey {
    /// The start of the window, which the tuple budget may have moved.
    pub since: Micros,
    /// The auxiliary step selects the events that have the field of `--by`.
    pub has_other_values: bool,
    /// Names the links that resolve the tuples without the key. With `None`, those keep their own IDs.
    pub link_set: Option<u64>,
    /// `None` for all tuples.
    pub filter_hash: Option<u64>,
    /// Only the tuples of these traces are selected, after they are linked.
    pub sample: Option<TraceSample>,
}
tag_struct!(SelectionKey {
    1: since,
    2: has_other_values,
    3: link_set,
    4: filter_hash,
    5: sample
});

impl SelectionKey {
    /// The tuples of the first round.
    pub fn new(since: Micros) -> SelectionKey {
        SelectionKey {
            since,
            has_other_values: false,
            link_set: None,
            filter_hash: None,
            sample: None,
        }
    }
}

pub(crate) struct Selection {
    pub(super) key: SelectionKey,
    pub(super) range: Window,
    pub(super) scans: Vec<StepScan>,
    pub(super) graph: Option<Arc<ReservedGraph>>,
    pub(super) filter: Option<(StepMask, IdFilter)>,
    pub(super) keyless: OnceLock<ReservedIds>,
    /// See [`super::NodeCall::wait_for_link_memory`].
    pub(super) memory_wait: tokio::sync::OnceCell<()>,
    pub step_counts: Vec<u64>,
    /// An upper bound.
    pub tuple_count: u64,
    /// The estimated size of the tuples' distinct group values.
    pub group_bytes: u64,
    /// Without them, the tuples are read from the snapshot again.
    pub(super) held_runs: Option<(Vec<TupleRun>, Reservation)>,
}

impl Selection {
    pub fn is_held(&self) -> bool {
        self.held_runs.is_some()
    }

    /// Those of the held tuples that lack the key.
    pub fn count_held_keyless_tuples(&self) -> u64 {
        let runs = self.held_runs.iter().flat_map(|(runs, _)| runs);
        let tuples = runs.flat_map(|run| &run.tuples);
        tuples.filter(|tuple| tuple.origin.rank != KEY_RANK).count() as u64
    }

    /// The IDs of the tuples without the key, if a call has collected them.
    pub fn get_keyless_tuples(&self) -> Option<&ReservedIds> {
        self.keyless.get()
    }

    pub(super) fn has_large_graph(&self) -> bool {
        self.graph.as_ref().is_some_and(|graph| graph.is_large)
    }

    pub(super) fn has_many_ids(&self) -> bool {
        (self.keyless.get()).is_some_and(|ids| ids.tuples.id_count > MAX_COORDINATOR_IDS)
    }

    /// Whether the sample and the filter keep a tuple of the trace with `fingerprint`.
    #[inline]
    pub(super) fn is_kept(&self, steps: StepMask, fingerprint: u64) -> bool {
        let passes_filter = |(source_steps, ids): &(StepMask, IdFilter)| {
            (steps & source_steps != 0) | ids.contains(fingerprint)
        };
        (self.key.sample).is_none_or(|sample| sample.contains(fingerprint))
            && self.filter.as_ref().is_none_or(passes_filter)
    }

    pub(super) fn keeps_all(&self) -> bool {
        self.filter.is_none() && self.key.sample.is_none()
    }

    /// False if every tuple is dropped that `tuple`, as the snapshot gives it, is resolved to.
    pub(super) fn may_keep(&self, fields: &IdFields, tuple: &Tuple) -> bool {
        let is_resolved = tuple.origin.rank == KEY_RANK || self.keeps_all();
        let Some(graph) = self.graph.as_ref().filter(|_| !is_resolved) else {
            return self.is_kept(tuple.steps, tuple.fingerprint);
        };
        let mut ids = vec![tuple.get_id()];
        graph.links.resolve_ids(fields, tuple.time, &mut ids);
        (ids.iter()).any(|id| self.is_kept(tuple.steps, id.fingerprint))
    }

    pub(super) fn apply_filter<'a>(&self, run: &'a TupleRun) -> Cow<'a, TupleRun> {
        match self.keeps_all() {
            true => Cow::Borrowed(run),
            false => Cow::Owned(filter_run(run, |_, tuple| {
                self.is_kept(tuple.steps, tuple.fingerprint)
            })),
        }
    }
}
