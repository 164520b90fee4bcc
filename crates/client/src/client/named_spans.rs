//! Finds the timelines whose order depends on whether a logged `traceparent` was received or sent.
//!
//! A received header names the parent of its line's span, and a sent one a child. Only the stitched trace shows
//! whether that matters, so only the client can report it.

use foldhash::HashMap;
use insitu_model::coverage::{Gap, GapReason, NodeStatus, Round};
use insitu_model::record::{Line, Status, Summary, Trace, trim_span_id};
use insitu_query::time::Window;
use std::cell::LazyCell;
use std::collections::BTreeMap;

const SPAN_ID_DIGITS: usize = 16;
const DETAIL: &str = "ambiguous: a `traceparent` may name the parent or a child of its line's span; if it was received, set `fields.parent_span_id` in its source";

/// By node and path, the times of the lines with such a header.
#[derive(Default)]
pub(super) struct UndecidedParents(BTreeMap<(String, String), Window>);

/// The span IDs of the `traceparent` values of `line` that have its own trace ID.
fn list_named_spans(line: &Line) -> impl Iterator<Item = &[u8]> {
    let (text, trace_id) = (line.content.get_text(), line.content.get_trace_id());
    trace_id.into_iter().flat_map(move |trace_id| {
        memchr::memmem::find_iter(text, trace_id).filter_map(move |start| {
            let rest = text[start + trace_id.len()..].strip_prefix(b"-")?;
            let (span_id, flags) = rest.split_at_checked(SPAN_ID_DIGITS)?;
            (text[..start].ends_with(b"00-") && flags.starts_with(b"-"))
                .then(|| trim_span_id(span_id))
        })
    })
}

impl UndecidedParents {
    /// Adds each line of a span without a parent that names a span which starts later, on another node.
    pub fn add_trace(&mut self, trace: &Trace) {
        let get_parent_id = |line: &Line| {
            let span = trace.spans.get(line.placement.span as usize)?;
            Some(trim_span_id(span.parent_span_id.as_ref()?.as_bytes()))
        };
        // By span ID, the index of its first event.
        let first_indexes = LazyCell::new(|| {
            let lines = trace.events.iter().enumerate().rev();
            let ids = lines
                .filter_map(|(index, line)| Some((line.content.get_span_bytes().span_id?, index)));
            HashMap::from_iter(ids)
        });
        for line in trace
            .events
            .iter()
            .filter(|line| get_parent_id(line).is_none())
        {
            let Some(span_id) = line.content.get_span_bytes().span_id else {
                continue;
            };
            let is_undecided = |named_id: &[u8]| {
                first_indexes.get(named_id).is_some_and(|&index| {
                    let first = &trace.events[index];
                    index > first_indexes[span_id]
                        && first.key.node != line.key.node
                        && get_parent_id(first) != Some(span_id)
                })
            };
            if list_named_spans(line).any(is_undecided) {
                let key = (
                    line.key.node.to_string(),
                    line.content.get_path().to_owned(),
                );
                let instant = Window::at(line.key.time);
                let window = self.0.entry(key).or_insert(instant);
                *window = window.unite(instant);
            }
        }
    }

    pub fn add_gaps(&self, summary: &mut Summary) {
        for ((name, path), &window) in &self.0 {
            let nodes = summary.coverage.nodes.iter_mut();
            for node in nodes.filter(|node| node.node == *name) {
                if !node.status.is_failed() {
                    (node.status, node.reason) = (NodeStatus::Partial, Some(GapReason::Ambiguous));
                }
                node.gaps.push(Gap {
                    window,
                    reason: GapReason::Ambiguous,
                    path: Some(path.clone()),
                    round: Some(Round::Fetch),
                    detail: Some(DETAIL.into()),
                });
            }
            if summary.status == Status::Complete {
                summary.status = Status::Partial;
            }
        }
        let describe = |(name, path): &(String, String)| format!("{name}: {path} is {DETAIL}");
        summary.notices.extend(self.0.keys().next().map(describe));
    }
}
