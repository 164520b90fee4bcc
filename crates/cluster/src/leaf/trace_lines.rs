//! Reads the lines of the traces that qualified.

use super::{Leaf, narrow_window};
use insitu_model::record::Line;
use insitu_model::request::Operation;
use insitu_query::time::Window;
use insitu_query::{Micros, fingerprint_trace_id};
use insitu_trust::Inventory;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::ops::ControlFlow;

/// The traces of one fetch.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TraceSet {
    /// As arrays, which encode in fewer bytes than integers do.
    fingerprints: Vec<[u8; 8]>,
    /// The start of the window of the join, which decides each line's steps.
    since: Micros,
}

impl TraceSet {
    pub fn new(fingerprints: impl IntoIterator<Item = u64>, since: Micros) -> TraceSet {
        let fingerprints = fingerprints.into_iter().map(u64::to_le_bytes).collect();
        TraceSet {
            fingerprints,
            since,
        }
    }

    fn list_fingerprints(&self) -> Vec<u64> {
        self.fingerprints
            .iter()
            .copied()
            .map(u64::from_le_bytes)
            .collect()
    }

    /// A lookup allows only its own trace.
    pub fn is_allowed(&self, operation: &Operation, inventory: &Inventory) -> bool {
        let Operation::Trace { trace_id } = operation else {
            return matches!(operation, Operation::Traces { .. });
        };
        let allowed = fingerprint_trace_id(inventory.fingerprint_seed, trace_id.as_bytes());
        self.list_fingerprints()
            .into_iter()
            .all(|fingerprint| Some(fingerprint) == allowed)
    }
}

impl Leaf {
    /// Passes each line of `traces` in `range` to `add_line` with its trace's fingerprint, in any order, until that
    /// breaks.
    pub fn fold_trace_lines<State: Send>(
        &self,
        traces: &TraceSet,
        range: Window,
        initial: State,
        add_line: impl Fn(&mut State, u64, Line) -> ControlFlow<()> + Sync,
    ) -> State {
        let state = Mutex::new(initial);
        let scans = self.get_step_scans(traces.since, range);
        let window = narrow_window(self.get_timeline_window(), range);
        self.get_snapshot()
            .read_traces(&traces.list_fingerprints(), window, &scans, &|lines| {
                let mut state = state.lock();
                lines
                    .into_iter()
                    .try_for_each(|(fingerprint, line)| add_line(&mut state, fingerprint, line))
            });
        state.into_inner()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lookup_allows_only_its_own_trace() {
        let inventory = Inventory::default();
        let create_set = |trace_id: &str| {
            TraceSet::new(
                fingerprint_trace_id(inventory.fingerprint_seed, trace_id.as_bytes()),
                0,
            )
        };
        let lookup = Operation::Trace {
            trace_id: "abc123".into(),
        };
        assert!(create_set("abc123").is_allowed(&lookup, &inventory));
        assert!(!create_set("abc124").is_allowed(&lookup, &inventory));
        assert!(!create_set("abc123").is_allowed(&Operation::Status, &inventory));
    }
}
