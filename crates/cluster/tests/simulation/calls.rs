//! Queries about spans, while nodes fail and past their budget.

use crate::checker::check_answer;
use crate::fleet::*;
use crate::random_faults::{self, Workload, choose, run_seeds_of, run_workload};
use crate::store::Event;
use insitu_cluster::Limits;
use insitu_model::causes::Analysis;
use insitu_model::record::{Certainty, Record, Status, Trace};
use insitu_model::request::{Operation, Request};
use insitu_query::time::{MILLISECOND, SECOND};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeMap;

const PATTERNS: [&str; 9] = [
    "{retry} > {error}",
    "{ok} >> {error}",
    "{*} > {retry} > {error}",
    "{retry} and not {ok} > {error}",
    "{ok} and not {*} >> {error} span_duration>500ms",
    "{error} span_duration>=600ms",
    "{ok} > {retry} span_duration<600ms",
    "{retry} then {error} after 900ms",
    "{*} > {retry} times 2 then {error}",
];

/// An event with its node, its span's number and its parent's.
type SpanEvent = (usize, Event, u32, Option<u32>);

fn build_fleet(seed: u64, node_count: usize, mut events: Vec<SpanEvent>, limits: Limits) -> Fleet {
    events.sort_by_key(|(_, event, ..)| event.time);
    let list_events = |node: usize| events.iter().filter(move |entry| entry.0 == node);
    let logs = (0..node_count).map(|node| list_events(node).map(|entry| entry.1).collect());
    let fleet = Fleet::new(seed, logs.collect(), limits);
    let format_id = |span: u32| format!("{span:016x}");
    for (index, node) in fleet.nodes.iter().enumerate() {
        let ids = list_events(index).map(|it| (format_id(it.2), it.3.map(format_id)));
        node.logs.spans.set(ids.collect()).unwrap();
    }
    fleet
}

/// Trees of spans on random nodes. A few spans name no parent.
fn generate_trees(seed: u64, node_count: usize) -> Vec<SpanEvent> {
    let (mut rng, mut events) = (StdRng::seed_from_u64(seed), Vec::new());
    for trace in 0..150 {
        let start = WINDOW.since + rng.random_range(0..60) * SECOND;
        for span in 1..rng.random_range(2..7) {
            let parent = (span > 1 && rng.random_bool(0.9)).then(|| rng.random_range(1..span));
            let node = rng.random_range(0..node_count);
            for _ in 0..rng.random_range(1..4) {
                let time = start + rng.random_range(0..8) * 300 * MILLISECOND;
                let word = choose(&mut rng, &["retry", "retry", "error", "ok"]);
                events.push((node, Event { time, trace, word }, span, parent));
            }
        }
    }
    events
}

fn draw_request(rng: &mut StdRng) -> Request {
    let operation = Operation::Traces {
        pattern: choose(rng, &PATTERNS).into(),
        aggregate: None,
    };
    Request {
        operation,
        ..random_faults::draw_request(rng)
    }
}

#[test]
fn faults_never_make_a_call_wrong() {
    run_seeds_of("0..96", |seed| {
        let workload = Workload {
            create_fleet: |seed, node_count| {
                build_fleet(
                    seed,
                    node_count,
                    generate_trees(seed, node_count),
                    Limits::default(),
                )
            },
            draw_request,
            check_answer,
        };
        simulate(run_workload(seed, workload));
    });
}

fn list_traces(answer: &Answer) -> Vec<&Trace> {
    answer.records.iter().filter_map(Record::as_trace).collect()
}

/// With B3, the callee on node 1 logs its caller's span ID. Without that node, the IDs put node 2 below node 0.
#[test]
fn missing_callee_with_a_shared_span_id_makes_no_certain_parent() {
    simulate(async {
        let create_event = |(node, milliseconds, word, span, parent)| {
            let time = WINDOW.since + milliseconds * MILLISECOND;
            (
                node,
                Event {
                    time,
                    trace: 0,
                    word,
                },
                span,
                parent,
            )
        };
        let events = [
            // The parent of span 1 proves that node 0 is the caller.
            (0, 0, "ok", 3, None),
            (0, 1, "ok", 1, Some(3)),
            (1, 10, "retry", 1, Some(3)),
            (2, 20, "error", 2, Some(1)),
            (1, 30, "retry", 1, Some(3)),
            (0, 40, "ok", 1, Some(3)),
        ];
        let fleet = build_fleet(0, 3, events.map(create_event).into(), Limits::default());
        let fleet = fleet.start_agents().await;
        let find_certainties = async || {
            let mut certainties = Vec::new();
            for pattern in ["{ok} > {error}", "{ok} >> {error}"] {
                let answer = fleet.run_query(0, &build_traces_request(pattern)).await;
                certainties.push(list_traces(&answer).first().map(|trace| trace.certainty));
            }
            certainties
        };
        assert_eq!(find_certainties().await, [None, Some(Certainty::Certain)]);
        fleet.set_fault(1, Fault::Crash, true);
        let expected = [Some(Certainty::Possible), Some(Certainty::Certain)];
        assert_eq!(find_certainties().await, expected);
    });
}

#[test]
fn candidates_past_the_budget_move_the_start_of_the_window() {
    simulate(async {
        let limits = Limits {
            max_span_traces: 30,
            ..Limits::default()
        };
        let fleet = build_fleet(1, 6, generate_trees(1, 6), limits);
        let fleet = fleet.start_agents().await;
        let request = build_traces_request("{ok} >> {retry}");
        let answer = fleet.run_query(0, &request).await;
        check_answer(&fleet, &request, &answer);
        let summary = &answer.summary;
        assert_eq!(
            (summary.status, summary.count.exact),
            (Status::Truncated, false)
        );
        assert!(summary.reason.as_ref().unwrap().contains("over 30 traces"));
        assert!((1..=30).contains(&summary.count.total));
    });
}

#[test]
fn timeout_that_shortens_the_range_of_the_budget_is_the_reason() {
    const MAX_TRACE_COUNT: u64 = 3_000;
    simulate(async {
        let limits = Limits {
            max_span_traces: MAX_TRACE_COUNT,
            ..Limits::default()
        };
        let events = crate::link_memory::list_events(&[("ok", 0..4_000)]);
        let fleet = Fleet::new(1, events, limits).start_agents().await;
        fleet.slow_down_scans(0, std::time::Duration::from_millis(400));
        let mut request = build_traces_request("{ok}");
        request.options.sorts_by_duration = true;
        let mut shortened_count = 0;
        for step in 1..9 {
            request.options.timeout = step * 300_000;
            let summary = fleet.run_query(0, &request).await.summary;
            if (1..MAX_TRACE_COUNT).contains(&summary.count.total) {
                assert_eq!(summary.reason.unwrap(), "the query reached its timeout");
                shortened_count += 1;
            }
        }
        assert!(shortened_count > 0);
    });
}

/// A result in another order has the traces of the default one, or says that it may not.
pub fn check_order(fleet: &Fleet, request: &Request, answer: &Answer) {
    let (options, traces) = (&request.options, list_traces(answer));
    if answer.summary.status == Status::Complete {
        let get_key = |trace: &&Trace| {
            let value = match options.sorts_by_duration {
                true => trace.get_duration(),
                false => Some(trace.match_time),
            };
            value.map(|value| if options.is_reversed { -value } else { value })
        };
        assert!(traces.iter().rev().map(get_key).is_sorted());
    }
    let mut records = answer.records.clone();
    let get_key = |record: &Record| {
        record
            .as_trace()
            .map(|it| (it.match_time, it.trace_id.clone()))
    };
    records.sort_by_key(|record| std::cmp::Reverse(get_key(record)));
    let reordered = Answer {
        records,
        summary: answer.summary.clone(),
        elapsed: answer.elapsed,
    };
    check_answer(fleet, request, &reordered);
}

#[test]
fn faults_lose_no_trace_of_an_export_in_another_order() {
    run_seeds_of("0..48", |seed| {
        let workload = Workload {
            create_fleet: |seed, node_count| {
                build_fleet(
                    seed,
                    node_count,
                    generate_trees(seed, node_count),
                    Limits::default(),
                )
            },
            draw_request: |rng| {
                let mut request = draw_request(rng);
                let options = &mut request.options;
                options.limit = None;
                (options.sorts_by_duration, options.is_reversed) =
                    choose(rng, &[(true, false), (true, true), (false, true)]);
                request
            },
            check_answer: check_order,
        };
        simulate(run_workload(seed, workload));
    });
}

/// By caller and callee, the number of calls that the timelines of `answer` show.
fn count_calls(answer: &Answer) -> BTreeMap<(String, String), u64> {
    let mut counts = BTreeMap::new();
    for trace in list_traces(answer) {
        let mut ancestors: Vec<String> = Vec::new();
        for span in &trace.spans {
            ancestors.truncate(span.depth as usize);
            if let Some(caller) = ancestors.last().filter(|caller| **caller != span.service) {
                *counts
                    .entry((caller.clone(), span.service.to_string()))
                    .or_default() += 1;
            }
            ancestors.push(span.service.to_string());
        }
    }
    counts
}

#[test]
fn graph_equals_the_timelines_of_the_nodes_that_answer() {
    for (seed, owner_count) in [(0, None), (1, Some(3)), (2, Some(7))] {
        simulate(async {
            let fleet = build_fleet(seed, 9, generate_trees(seed, 9), Limits::default());
            let fleet = fleet.start_agents().await;
            for expected_status in [Status::Complete, Status::Partial] {
                let mut request = build_traces_request(PATTERNS[seed as usize]);
                request.options.limit = None;
                request.options.clock_skew = Some(CLOCK_SKEW);
                request.options.plan.owner_count = owner_count;
                let expected = count_calls(&fleet.run_query(0, &request).await);
                request.options.analysis = Some(Analysis::Graph);
                let answer = fleet.run_query(1, &request).await;
                let edges = answer
                    .records
                    .into_iter()
                    .filter_map(|record| match record {
                        Record::Edge(edge) => Some(((edge.caller, edge.callee), edge.count)),
                        _ => None,
                    });
                assert_eq!(BTreeMap::from_iter(edges), expected);
                assert!(!expected.is_empty() && answer.summary.status == expected_status);
                fleet.set_fault(4, Fault::Crash, true);
            }
        });
    }
}
