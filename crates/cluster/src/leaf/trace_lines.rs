//! Reads the lines of the traces that qualified.

use super::{Leaf, narrow_window};
use crate::protocol::tag_struct;
use bytes::Bytes;
use insitu_join::links::{Member, visit_trace_events, visit_trace_lines};
use insitu_model::record::Line;
use insitu_model::request::Operation;
use insitu_model::store::ParsedEvent;
use insitu_query::Micros;
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::ops::ControlFlow;

/// The traces of one fetch.
#[derive(Clone)]
pub(crate) struct TraceSet {
    /// Each in 8 bytes, little-endian.
    fingerprints: Bytes,
    /// The start of the window of the join, which decides each line's steps.
    since: Micros,
}
tag_struct!(TraceSet {
    1: fingerprints,
    2: since
});

impl TraceSet {
    pub fn new(fingerprints: impl IntoIterator<Item = u64>, since: Micros) -> TraceSet {
        let fingerprints = fingerprints
            .into_iter()
            .flat_map(u64::to_le_bytes)
            .collect();
        TraceSet {
            fingerprints,
            since,
        }
    }

    pub fn list_fingerprints(&self) -> Vec<u64> {
        let (arrays, _) = self.fingerprints.as_chunks();
        arrays.iter().copied().map(u64::from_le_bytes).collect()
    }

    /// The traces of a lookup follow from the pairs of other nodes, so no node can check them.
    pub fn is_allowed(operation: &Operation) -> bool {
        matches!(
            operation,
            Operation::Traces { .. } | Operation::Trace { .. }
        )
    }
}

impl Leaf {
    /// Passes each event of `traces` in `range` to `visit` with its trace's fingerprint, from several threads.
    pub fn visit_trace_events(
        &self,
        (traces, members): (&TraceSet, &[Member]),
        range: Window,
        visit: &(dyn Fn(u64, &ParsedEvent<'_>) + Sync),
    ) {
        visit_trace_events(
            &*self.get_snapshot(),
            &self.statement.fields.ids,
            (&traces.list_fingerprints(), members),
            narrow_window(self.get_timeline_window(), range),
            visit,
        );
    }

    /// Passes each line of `traces` in `range` to `add_line` with its trace's fingerprint, in any order, until that
    /// breaks.
    pub fn fold_trace_lines<State: Send>(
        &self,
        traces: (&TraceSet, &[Member]),
        range: Window,
        initial: State,
        add_line: impl Fn(&mut State, u64, Line) -> ControlFlow<()> + Sync,
    ) -> State {
        let state = Mutex::new(initial);
        self.visit_trace_lines(traces, range, &|fingerprint, line| {
            add_line(&mut state.lock(), fingerprint, line)
        });
        state.into_inner()
    }

    /// Like [`Self::fold_trace_lines`], but calls `visit` from several threads at once.
    pub fn visit_trace_lines(
        &self,
        (traces, members): (&TraceSet, &[Member]),
        range: Window,
        visit: &(dyn Fn(u64, Line) -> ControlFlow<()> + Sync),
    ) {
        let scans = self.get_step_scans(traces.since, range);
        let window = narrow_window(self.get_timeline_window(), range);
        visit_trace_lines(
            &*self.get_snapshot(),
            &self.statement.fields.ids,
            (&traces.list_fingerprints(), members),
            (window, &scans),
            visit,
        );
    }
}
