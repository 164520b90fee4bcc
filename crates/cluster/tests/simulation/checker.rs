//! Compares an answer with the logs of the nodes that its own coverage claims.

use crate::fleet::{Answer, CLOCK_SKEW, Fleet};
use crate::runtime::START_TIME;
use crate::store::{Logs, format_trace_id};
use insitu_join::{Clocks, MatchContext, TraceEvent, find_match, get_step_scans};
use insitu_model::coverage::NodeStatus;
use insitu_model::record::{Certainty, LineKey, Status};
use insitu_model::request::{Operation, Request};
use insitu_query::syntax::{parse_filter, parse_pattern};
use insitu_query::{Micros, Resolution};
use std::collections::{BTreeMap, BTreeSet};

pub fn check_answer(fleet: &Fleet, request: &Request, answer: &Answer) {
    let summary = &answer.summary;
    let names = fleet.nodes.iter().map(|node| &node.logs.node);
    assert!(
        summary
            .coverage
            .nodes
            .iter()
            .map(|node| &node.node)
            .eq(names)
    );
    assert_eq!(
        summary.status == Status::Complete,
        answer.list_losses().is_empty() && summary.reason.is_none()
    );
    assert!(!summary.count.exact || list_logs(fleet, answer, &[NodeStatus::Missing]).is_empty());
    match &request.operation {
        Operation::Search { filter, .. } => check_lines(fleet, request, filter, answer),
        Operation::Stats { filter, .. } => check_line_count(fleet, request, filter, answer),
        Operation::Traces { pattern, .. } => {
            check_timelines(fleet, answer);
            check_matches(fleet, request, pattern, answer);
        }
        _ => check_timelines(fleet, answer),
    }
}

fn list_logs<'a>(fleet: &'a Fleet, answer: &Answer, statuses: &[NodeStatus]) -> Vec<&'a Logs> {
    let nodes = fleet.nodes.iter().zip(&answer.summary.coverage.nodes);
    nodes
        .filter(|(_, coverage)| statuses.contains(&coverage.status))
        .map(|(node, _)| &*node.logs)
        .collect()
}

const COVERED: &[NodeStatus] = &[NodeStatus::Complete, NodeStatus::Excluded];
const CONTRIBUTING: &[NodeStatus] = &[NodeStatus::Complete, NodeStatus::Partial];

fn list_keys(logs: &[&Logs], request: &Request, filter: &str) -> BTreeSet<LineKey> {
    let filter = parse_filter(filter).unwrap();
    logs.iter()
        .flat_map(|logs| logs.list_keys(&filter, request.window))
        .collect()
}

fn check_line_count(fleet: &Fleet, request: &Request, filter: &str, answer: &Answer) {
    let [min_count, max_count] = [COVERED, CONTRIBUTING]
        .map(|nodes| list_keys(&list_logs(fleet, answer, nodes), request, filter).len() as u64);
    let count = answer.summary.count;
    assert!(
        (min_count..=max_count).contains(&count.total),
        "{count:?} is outside {min_count}..={max_count}"
    );
    assert!(!count.exact || count.total == max_count);
}

fn check_lines(fleet: &Fleet, request: &Request, filter: &str, answer: &Answer) {
    check_line_count(fleet, request, filter, answer);
    let lines = answer.list_lines();
    let keys: Vec<&LineKey> = lines
        .iter()
        .filter(|line| !line.is_context)
        .map(|line| &line.key)
        .collect();
    assert!(
        keys.is_sorted_by(|newer, older| newer > older),
        "lines are out of order or repeated"
    );
    assert_eq!(answer.summary.returned, keys.len() as u64);
    let allowed = list_keys(&list_logs(fleet, answer, CONTRIBUTING), request, filter);
    assert!(
        keys.iter().all(|key| allowed.contains(key)),
        "a line does not match, or its node is not named"
    );
    let limit = request.options.limit.unwrap_or(u64::MAX) as usize;
    assert!(keys.len() <= limit);
    let required = list_keys(&list_logs(fleet, answer, COVERED), request, filter);
    let is_cut = keys.len() == limit || answer.summary.status == Status::Truncated;
    for key in required
        .iter()
        .filter(|key| !is_cut || keys.last().is_some_and(|last| key >= last))
    {
        assert!(
            keys.binary_search_by(|other| key.cmp(other)).is_ok(),
            "{key:?} is left out"
        );
    }
}

fn check_timelines(fleet: &Fleet, answer: &Answer) {
    let traces = answer.list_traces();
    assert_eq!(answer.summary.returned, traces.len() as u64);
    assert!(traces.is_sorted_by(|a, b| (a.match_time, &a.trace_id) > (b.match_time, &b.trace_id)));
    let mut expected: BTreeMap<String, Vec<LineKey>> = BTreeMap::new();
    for logs in list_logs(fleet, answer, COVERED) {
        for (index, event) in logs.events.iter().enumerate() {
            expected
                .entry(format_trace_id(event.trace))
                .or_default()
                .push(logs.get_key(index));
        }
    }
    for trace in traces.iter().filter(|trace| !trace.is_truncated) {
        let keys: BTreeSet<_> = trace.events.iter().map(|line| &line.key).collect();
        assert_eq!(keys.len(), trace.events.len(), "a timeline repeats a line");
        assert!(
            expected
                .get(&trace.trace_id)
                .into_iter()
                .flatten()
                .all(|key| keys.contains(key))
        );
    }
}

/// Newest first.
fn list_matches(
    logs: &[&Logs],
    request: &Request,
    pattern: &str,
    is_covered: bool,
) -> Vec<(Micros, String, Certainty)> {
    let pattern = parse_pattern(pattern).unwrap();
    let scans = get_step_scans(&pattern, request.window, &request.options);
    let mut traces: BTreeMap<u32, Vec<TraceEvent>> = BTreeMap::new();
    for (node, logs) in (0..).zip(logs) {
        for (position, event) in (0..).zip(&logs.events) {
            let (steps, resolution) = (logs.get_steps(event, &scans), Resolution::Microsecond);
            let trace_event = TraceEvent {
                time: event.time,
                node,
                stream: 0,
                position,
                steps,
                resolution,
            };
            traces.entry(event.trace).or_default().push(trace_event);
        }
    }
    let clocks = Clocks {
        skew: request.options.clock_skew.unwrap_or(CLOCK_SKEW),
        offsets: Vec::new(),
    };
    let context = MatchContext {
        pattern: &pattern,
        window: request.window,
        settled_until: START_TIME,
        has_gaps: false,
        clocks: &clocks,
    };
    let found = traces
        .iter()
        .filter_map(|(&trace, events)| Some((trace, find_match(context, events)?)));
    let mut matches: Vec<_> = found
        .map(|(trace, found)| {
            (
                found.match_time,
                format_trace_id(trace),
                found.verdict.get_certainty(is_covered),
            )
        })
        .collect();
    matches.sort_by(|left, right| right.cmp(left));
    matches
}

fn check_matches(fleet: &Fleet, request: &Request, pattern: &str, answer: &Answer) {
    let summary = &answer.summary;
    let [covered, contributing] =
        [COVERED, CONTRIBUTING].map(|statuses| list_logs(fleet, answer, statuses));
    let [least, most] = [&covered, &contributing]
        .map(|logs| list_matches(logs, request, pattern, covered.len() == fleet.nodes.len()));
    let traces = answer.list_traces();
    assert!(!summary.count.exact || summary.count.total == most.len() as u64);
    if summary.status == Status::Truncated {
        return;
    }
    if covered.len() == contributing.len() {
        let certain_count = most
            .iter()
            .filter(|entry| entry.2 == Certainty::Certain)
            .count();
        assert_eq!(
            (summary.count.total, summary.count.certain),
            (most.len() as u64, certain_count as u64)
        );
        let actual: Vec<_> = traces
            .iter()
            .map(|trace| (trace.match_time, trace.trace_id.clone(), trace.certainty))
            .collect();
        assert_eq!(
            actual,
            most[..most
                .len()
                .min(request.options.limit.unwrap_or(u64::MAX) as usize)]
        );
        assert!(
            traces
                .iter()
                .all(|trace| trace.events.iter().any(|line| line.is_matched))
        );
    } else if !pattern.contains("not") {
        assert!((least.len()..=most.len()).contains(&(summary.count.total as usize)));
        let is_real =
            |id: &String| id.starts_with("unknown-") || most.iter().any(|entry| entry.1 == *id);
        assert!(traces.iter().all(|trace| is_real(&trace.trace_id)));
    }
}
