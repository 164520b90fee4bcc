//! The order promise: within one trace, streams keep file order and parent spans precede their children.

use crate::answer::Trace;
use anyhow::{Result, ensure};
use std::collections::{BTreeSet, HashMap, HashSet};

/// `positions[i]` is the stream of `trace.events[i]` and its position in that stream's file order.
///
/// With `has_shared_span`, a span may have started in an event that `events` lacks.
pub fn check_order(trace: &Trace, positions: &[(u32, u64)], has_shared_span: bool) -> Result<()> {
    // An edge says that one event must precede another.
    let mut edges: Vec<Vec<usize>> = vec![Vec::new(); trace.events.len()];
    let mut last_events = HashMap::new();
    for (index, (stream, position)) in positions.iter().enumerate() {
        if let Some(previous) = last_events.insert(stream, index) {
            ensure!(
                positions[previous].1 < *position,
                "events {previous} and {index} are not in file order"
            );
            edges[previous].push(index);
        }
    }
    if has_shared_span {
        return check_spans(trace);
    }
    let parent_edges = find_parent_edges(trace);
    // A span with events in several streams can start in any of them.
    let list_span_starts = |first: usize| -> Vec<usize> {
        let mut streams = HashSet::new();
        let is_start = |index: &usize| {
            trace.events[*index].span_id == trace.events[first].span_id
                && streams.insert(positions[*index].0)
        };
        (first..trace.events.len()).filter(is_start).collect()
    };
    if parent_edges.iter().any(|(parent, child)| parent > child) {
        for &(parent, child) in &parent_edges {
            for start in list_span_starts(parent) {
                edges[start].extend(list_span_starts(child));
            }
        }
    }
    for (parent, child) in parent_edges {
        // A path from the child span back to the parent means that no order satisfies all constraints.
        ensure!(
            parent <= child
                || list_span_starts(child)
                    .into_iter()
                    .any(|index| has_path(&edges, index, parent)),
            "event {child} precedes event {parent}, the first of its parent span, although file order allows both"
        );
    }
    check_spans(trace)
}

/// The indexes of the first event of each parent span and the first event of its child.
fn find_parent_edges(trace: &Trace) -> BTreeSet<(usize, usize)> {
    let mut first_events = HashMap::new();
    for (index, event) in trace
        .events
        .iter()
        .enumerate()
        .filter(|(_, event)| event.span_id.is_some())
    {
        first_events.entry(&event.span_id).or_insert(index);
    }
    let edges = trace.events.iter().filter_map(|event| {
        Some((
            *first_events.get(&event.parent_span_id)?,
            *first_events.get(&event.span_id)?,
        ))
    });
    edges.collect()
}

fn has_path(edges: &[Vec<usize>], start: usize, end: usize) -> bool {
    let mut visited = HashSet::from([start]);
    let mut pending = vec![start];
    while let Some(index) = pending.pop() {
        pending.extend(edges[index].iter().filter(|&&next| visited.insert(next)));
    }
    visited.contains(&end)
}

fn check_spans(trace: &Trace) -> Result<()> {
    let logged: HashSet<&String> = trace
        .events
        .iter()
        .filter_map(|event| event.span_id.as_ref())
        .collect();
    let mut ancestors: Vec<Option<&String>> = Vec::new();
    for span in &trace.spans {
        ensure!(
            span.depth as usize <= ancestors.len(),
            "span {:?} skips a depth",
            span.span_id
        );
        ancestors.truncate(span.depth as usize);
        let parent = span.parent_span_id.as_ref();
        if parent.is_some_and(|parent| logged.contains(parent))
            && span.span_id != span.parent_span_id
        {
            ensure!(
                ancestors.contains(&parent),
                "span {:?} is not below its parent {parent:?}",
                span.span_id
            );
        }
        ancestors.push(span.span_id.as_ref());
    }
    let listed: HashSet<&String> = trace
        .spans
        .iter()
        .filter_map(|span| span.span_id.as_ref())
        .collect();
    ensure!(
        logged.is_subset(&listed),
        "spans lacks {:?}",
        logged.difference(&listed)
    );
    Ok(())
}
