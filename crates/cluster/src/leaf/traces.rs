//! A node's share of the fetch round: the events of the traces that qualified.

use super::{Leaf, get_timeline_window};
use crate::protocol::{FetchMode, NodeIndex, Output, TraceSize};
use insitu_join::TraceEvent;
use insitu_model::record::Line;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

/// The step events of one trace that a node returns. A match that needs a later one is not marked.
const MAX_STEP_EVENTS: usize = 1 << 20;

pub(crate) fn get_trace_event(node: NodeIndex, line: &Line) -> TraceEvent {
    let Line {
        stream,
        position,
        steps,
        resolution,
        ..
    } = *line;
    TraceEvent {
        time: line.key.time,
        node,
        stream,
        position,
        steps,
        resolution,
        is_unpaired: false,
    }
}

impl Leaf {
    pub(super) fn fetch_traces(&self, fingerprints: &[u64], mode: &FetchMode) -> Output {
        match mode {
            FetchMode::Lines { max_bytes, .. } => {
                self.fold_lines(fingerprints, |output: &mut Output, fingerprint, line| {
                    output.trace_bytes += TraceSize::measure_line(&line);
                    output.trace_lines.add_line(fingerprint, line);
                    output.limit_trace_lines(*max_bytes);
                })
            }
            FetchMode::StepEvents => {
                self.fold_lines(fingerprints, |output: &mut Output, _, line| {
                    if line.steps != 0 && output.step_events.len() < MAX_STEP_EVENTS {
                        output.step_events.push(get_trace_event(self.node, &line));
                    }
                })
            }
            FetchMode::Sample { fraction, required } => {
                self.sample_trace(fingerprints, *fraction, required)
            }
        }
    }

    fn sample_trace(
        &self,
        fingerprints: &[u64],
        fraction: f64,
        required: &[(NodeIndex, u32, u64)],
    ) -> Output {
        let size = self.fold_lines(fingerprints, |size: &mut TraceSize, _, line| {
            size.add_line(&line)
        });
        let max_count = (size.event_count as f64 * fraction).ceil() as usize;
        let max_bytes = (size.byte_count as f64 * fraction).ceil() as u64;
        let required: BTreeSet<_> = required
            .iter()
            .filter(|(node, ..)| *node == self.node)
            .collect();
        let add_line =
            |(output, oldest): &mut (Output, BTreeMap<_, _>), fingerprint: u64, line: Line| {
                if required.contains(&(self.node, line.stream, line.position)) {
                    output.trace_lines.add_line(fingerprint, line);
                    return;
                }
                output.trace_bytes += TraceSize::measure_line(&line);
                // Ascending keys leave the tree's nodes half empty, so the lines are boxed.
                oldest.insert(
                    (line.key.time, line.stream, line.position),
                    (fingerprint, Box::new(line)),
                );
                while (oldest.len() > max_count
                    || (output.trace_bytes > 2 * max_bytes && oldest.len() > 1))
                    && let Some((_, (_, newest))) = oldest.pop_last()
                {
                    output.trace_bytes -= TraceSize::measure_line(&newest);
                }
            };
        let (mut output, oldest) = self.fold_lines(fingerprints, add_line);
        oldest
            .into_values()
            .for_each(|(fingerprint, line)| output.trace_lines.add_line(fingerprint, *line));
        output
    }

    fn fold_lines<State: Default + Send>(
        &self,
        fingerprints: &[u64],
        add_line: impl Fn(&mut State, u64, Line) + Sync,
    ) -> State {
        let state = Mutex::new(State::default());
        let window = self
            .selection
            .lock()
            .as_ref()
            .map_or(self.request.window, |selection| selection.window);
        let (scans, timeline_window) = (
            self.get_step_scans(window),
            get_timeline_window(&self.request),
        );
        self.get_snapshot()
            .read_traces(fingerprints, timeline_window, &scans, &|lines| {
                let mut state = state.lock();
                for (fingerprint, line) in lines {
                    add_line(&mut state, fingerprint, line);
                }
                ControlFlow::Continue(())
            });
        state.into_inner()
    }
}
