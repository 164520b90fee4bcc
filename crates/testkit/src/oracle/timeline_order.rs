//! The order promise: within one trace, streams keep file order and parent spans precede their children.

use super::KnownEvent;
use crate::answer::{Line, Trace};
use crate::time::Micros;
use anyhow::{Result, ensure};
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};

/// `lines` are those of `trace` and of its shared events, in the order of the timeline. `events[i]` is the event of `lines[i]`.
pub fn check_order(trace: &Trace, lines: &[&Line], events: &[&KnownEvent]) -> Result<()> {
    check_file_order(events)?;
    // An edge says that one event must precede another.
    let mut edges: Vec<Vec<usize>> = vec![Vec::new(); events.len()];
    let mut last_events = HashMap::new();
    for (index, event) in events.iter().enumerate() {
        if let Some(previous) = last_events.insert(get_log(event), index) {
            edges[previous].push(index);
        }
    }
    let parent_edges = find_parent_edges(lines);
    // A span with events in several streams can start in any of them.
    let list_span_starts = |first: usize| -> Vec<usize> {
        let mut streams = HashSet::new();
        let is_start = |index: &usize| {
            lines[*index].span_id == lines[first].span_id && streams.insert(get_log(events[*index]))
        };
        (first..lines.len()).filter(is_start).collect()
    };
    if parent_edges.iter().any(|(parent, child)| parent > child) {
        for &(parent, child) in &parent_edges {
            for start in list_span_starts(parent) {
                edges[start].extend(list_span_starts(child));
            }
        }
    }
    let is_satisfiable = LazyCell::new(|| has_parent_first_order(lines, events));
    for (parent, child) in parent_edges {
        // A path from the child span back to the parent means that no order satisfies all constraints.
        let has_cycle = || {
            let mut starts = list_span_starts(child).into_iter();
            starts.any(|index| has_path(&edges, index, parent))
        };
        ensure!(
            parent <= child || (has_cycle() && !*is_satisfiable),
            "event {child} precedes event {parent}, the first of its parent span, although file order allows both"
        );
    }
    check_spans(trace, lines)
}

/// Whether some order keeps each log's order and starts every span after its parents.
fn has_parent_first_order(lines: &[&Line], events: &[&KnownEvent]) -> bool {
    let logged: HashSet<_> = lines.iter().map(|line| &line.span_id).collect();
    let mut parents: HashMap<_, HashSet<_>> = HashMap::new();
    let mut logs: HashMap<_, VecDeque<_>> = HashMap::new();
    for (line, event) in lines.iter().zip(events) {
        let (span, parent) = (&line.span_id, &line.parent_span_id);
        if span.is_some() && parent.is_some() && parent != span && logged.contains(parent) {
            parents.entry(span).or_default().insert(parent);
        }
        logs.entry(get_log(event)).or_default().push_back(span);
    }
    // Taking an event never blocks another, so any maximal sequence of choices decides.
    let mut started = HashSet::new();
    while let Some(span) = logs.values_mut().find_map(|spans| {
        let span_parents = parents.get(spans.front()?);
        let is_ready = span_parents.is_none_or(|parents| parents.is_subset(&started));
        is_ready.then(|| spans.pop_front())?
    }) {
        started.insert(span);
    }
    logs.values().all(VecDeque::is_empty)
}

/// The node and the path that all rotations of a log share.
fn get_log(event: &KnownEvent) -> (u32, &str) {
    let length = event.path.rfind(".log").unwrap_or(event.path.len());
    (event.occurrence.node, &event.path[..length])
}

/// Each run of a log keeps its file order. Overlapping runs are merged by time.
fn check_file_order(events: &[&KnownEvent]) -> Result<()> {
    // By log and run: the last position, and the latest time so far.
    let mut logs: HashMap<_, BTreeMap<u32, (u64, Micros)>> = HashMap::new();
    for (index, event) in events.iter().enumerate() {
        let runs = logs.entry(get_log(event)).or_default();
        let (run, position) = event.get_position();
        let previous = runs.get(&run);
        ensure!(
            previous.is_none_or(|(last_position, _)| *last_position < position),
            "event {index} is not in file order"
        );
        let max_time = previous
            .map_or(Micros::MIN, |(_, time)| *time)
            .max(event.occurrence.time);
        runs.insert(run, (position, max_time));
        ensure!(
            runs.range(run + 1..)
                .all(|(_, (_, time))| *time <= max_time),
            "event {index} follows a later event of a newer file of its log"
        );
    }
    Ok(())
}

/// The indexes of the first event of each parent span and the first event of its child.
fn find_parent_edges(lines: &[&Line]) -> BTreeSet<(usize, usize)> {
    let mut first_events = HashMap::new();
    for (index, event) in lines
        .iter()
        .enumerate()
        .filter(|(_, event)| event.span_id.is_some())
    {
        first_events.entry(&event.span_id).or_insert(index);
    }
    let edges = lines.iter().filter_map(|event| {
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

fn check_spans(trace: &Trace, lines: &[&Line]) -> Result<()> {
    let logged: HashSet<&String> = lines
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
