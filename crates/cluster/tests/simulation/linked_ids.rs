//! Traces with request IDs and 64-bit IDs, while nodes are slow or fail at random points.

use crate::checker::check_answer;
use crate::fleet::*;
use crate::random_faults::{FAULTS, PrintOnPanic, choose, draw_request, run_seeds};
use crate::revisions::{run_with_revisions, with_revisions};
use crate::store::{Event, format_trace_id};
use futures::future::{join, join_all};
use insitu_cluster::Limits;
use insitu_model::record::Status;
use insitu_model::request::{Operation, Request, SemiJoin};
use insitu_protocol::runtime::run_with;
use insitu_query::time::HOUR;
use rand::rngs::StdRng;
use rand::seq::index;
use rand::{RngExt, SeedableRng};
use std::time::Duration;
use tokio::time::sleep;

const TRACE_COUNT: u32 = 100;
pub const LINKED_WORDS: [&str; 4] = ["proxied", "routed", "batched", "short"];
const PATTERNS: [&str; 7] = [
    "{proxied}",
    "{error}",
    "{error} and {proxied}",
    "{error} and not {proxied}",
    "{proxied} and not {short}",
    "{proxied} then {retry}",
    "{short} or {proxied} times 2",
];

/// Each node logs some of `linked_words`.
pub fn create_fleet(rng: &mut StdRng, node_count: usize, linked_words: &[&'static str]) -> Fleet {
    let mut events = generate_events(rng.random(), node_count, TRACE_COUNT);
    for events in &mut events {
        // A node takes part only in the link rounds for its kinds of IDs.
        let mut words = linked_words.to_vec();
        words.retain(|_| rng.random_bool(0.6));
        for event in events {
            if !words.is_empty() && rng.random_bool(0.6) {
                event.word = choose(rng, &words);
            }
        }
    }
    Fleet::new(rng.random(), events, Limits::default())
}

async fn start_fleet(rng: &mut StdRng, node_count: usize) -> Fleet {
    create_fleet(rng, node_count, &LINKED_WORDS)
        .start_agents()
        .await
}

fn draw_linked_request(rng: &mut StdRng) -> Request {
    let operation = match rng.random_bool(0.3) {
        true => {
            let event = Event {
                time: WINDOW.since,
                trace: rng.random_range(0..TRACE_COUNT),
                word: choose(rng, &["ok", "proxied", "short"]),
            };
            Operation::Trace {
                trace_id: event.format_primary_id(),
            }
        }
        false => Operation::Traces {
            pattern: choose(rng, &PATTERNS).into(),
            aggregate: None,
        },
    };
    let request = Request {
        operation,
        ..draw_request(rng)
    };
    match rng.random() {
        true => with_revisions(request),
        false => request,
    }
}

async fn run_seed(seed: u64) {
    run_requests(seed, draw_linked_request).await;
}

/// Owners get the links with each combination of filters and offers. Short prefixes collide.
fn draw_request_for_owners(rng: &mut StdRng) -> Request {
    let mut request = draw_linked_request(rng);
    let plan = &mut request.options.plan;
    plan.owner_count = Some(choose(rng, &[2, 3, 7]));
    plan.semi_join = choose(rng, &[None, Some(SemiJoin::Off)]);
    plan.prefix_bits = choose(rng, &[None, Some(0), Some(4), Some(7), Some(33)]);
    request.options.margin = choose(rng, &[request.options.margin, 2 * HOUR]);
    request
}

async fn run_requests(seed: u64, draw_linked_request: fn(&mut StdRng) -> Request) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let node_count = choose(rng, &[4, 6, 9, 14]);
    let fleet = &start_fleet(rng, node_count).await;
    let max_latency_ms = choose(rng, &[2, 5, 25]);
    fleet.switch.state.lock().latency_ms = 1..max_latency_ms;
    let mut context = format!("{node_count} nodes, latency under {max_latency_ms} ms");
    if rng.random_bool(0.3) {
        let node = rng.random_range(0..node_count);
        context += &format!(", a slow disk on {node}");
        fleet.slow_down_disk(node, Duration::from_millis(400));
    }
    let faulty_count = rng.random_range(0..3);
    let faulty_nodes = &index::sample(rng, node_count, faulty_count).into_vec();
    let faults = join_all(faulty_nodes.iter().map(|&node| {
        let fault = choose(rng, &FAULTS);
        let start_ms = rng.random_range(0..20 * max_latency_ms);
        let duration_ms = choose(rng, &[70, 450, 1_500, 5_000]);
        context += &format!(", {fault:?} on {node} at {start_ms} for {duration_ms} ms");
        async move {
            sleep(Duration::from_millis(start_ms)).await;
            fleet.set_fault(node, fault, true);
            sleep(Duration::from_millis(duration_ms)).await;
            fleet.set_fault(node, fault, false);
        }
    }));
    let _guard = PrintOnPanic(&context);
    let queries = (0..4).map(|_| {
        let request = draw_linked_request(rng);
        let coordinator = rng.random_range(0..node_count);
        async move {
            let context = format!("{request:?} on {coordinator}");
            let _guard = PrintOnPanic(&context);
            let revisions = run_with_revisions(fleet, coordinator, &request).await;
            let last = revisions.last().unwrap();
            let losses = last.list_losses();
            assert!(
                losses.iter().all(|(node, _)| faulty_nodes.contains(node)),
                "a healthy node is lost: {losses:?}"
            );
            assert!(!faulty_nodes.is_empty() || last.summary.status == Status::Complete);
        }
    });
    join(join_all(queries), faults).await;
    sleep(Duration::from_secs(12)).await;
    fleet.assert_idle();
}

#[test]
fn linked_answers_are_right_for_their_coverage() {
    run_seeds(|seed| simulate(run_seed(seed)));
}

#[test]
fn links_from_filters_and_offers_are_right_for_their_coverage() {
    run_seeds(|seed| simulate(run_requests(seed, draw_request_for_owners)));
}

/// In these seeds, all events with the 128-bit ID of a lookup are on a lost node, and other nodes have its low half.
#[test]
fn lookup_links_no_low_half_through_a_lost_node() {
    for seed in [1_654, 3_293] {
        simulate(run_seed(seed));
    }
}

/// So node 1 cannot refuse to fetch a trace that its own logs do not tie to the ID of a lookup.
#[test]
fn pair_of_the_coordinator_adds_a_trace_to_a_lookup() {
    for (word, expected_count) in [("ok", 0), ("batched", 1)] {
        simulate(async {
            let build_event = |trace, word| Event {
                time: WINDOW.since,
                trace,
                word,
            };
            let events = vec![vec![build_event(1, word)], vec![build_event(1, "error")]];
            let fleet = Fleet::new(1, events, Limits::default())
                .start_agents()
                .await;
            let trace_id = build_event(0, "proxied").format_primary_id();
            let request = build_request(Operation::Trace { trace_id }, Some(10));
            let answer = fleet.run_query(0, &request).await;
            check_answer(&fleet, &request, &answer);
            assert_eq!(answer.summary.status, Status::Complete);
            assert_eq!(answer.list_traces().len(), expected_count);
            for trace in answer.list_traces() {
                assert_eq!(
                    (&trace.trace_id, trace.events.len()),
                    (&format_trace_id(1), 2)
                );
            }
        });
    }
}

#[test]
fn node_with_a_partial_range_waits_for_the_index_of_all_that_it_searches_for_pairs() {
    simulate(async {
        let list_events = |word| {
            let build_event = |trace| Event {
                time: WINDOW.since + i64::from(trace) * (WINDOW.until - WINDOW.since) / 100,
                trace,
                word,
            };
            Vec::from_iter((0..100).map(build_event))
        };
        let events = vec![list_events("proxied"), list_events("routed")];
        let fleet = Fleet::new(1, events, Limits::default());
        let fleet = fleet.start_agents().await;
        fleet.remove_index(1, 5 << 30, Duration::from_millis(600));
        let mut request = build_traces_request("{proxied}");
        request.options.timeout = 1_000_000;
        fleet.run_query(0, &request).await;
        sleep(Duration::from_secs(2)).await;
        let logs = &fleet.nodes[1].logs;
        let (searched, awaited) = (logs.pair_windows.lock(), logs.awaited_windows.lock());
        assert!(awaited[0].since > WINDOW.since && !searched.is_empty());
        for &window in searched.iter() {
            assert!(awaited.iter().any(|it| it.intersect(window) == window));
        }
    });
}

/// Each loss of a node with pairs repeats the link rounds, in which the next node is lost.
#[test]
fn broad_pattern_with_links_ends_soon_after_its_timeout() {
    const NODE_COUNT: usize = 40;
    /// After the first revision, and before the exact count.
    const TIMEOUT: Duration = Duration::from_secs(4);
    simulate(async {
        let mut events = generate_events(1, NODE_COUNT, 1_000);
        for (index, event) in events.iter_mut().flatten().enumerate() {
            event.word = ["proxied", "routed"][index % 2];
        }
        let fleet = Fleet::new(1, events, Limits::default());
        let fleet = &fleet.start_agents().await;
        (0..NODE_COUNT).for_each(|node| fleet.slow_down_scans(node, Duration::from_millis(150)));
        let mut request = with_revisions(build_traces_request("{proxied} or {routed}"));
        request.options.timeout = TIMEOUT.as_micros() as i64;
        request.options.plan.broad_tuple_count = Some(1_000);
        request.options.plan.owner_count = Some(4);
        let crash_nodes = async {
            sleep(TIMEOUT).await;
            for node in 1..NODE_COUNT {
                fleet.set_fault(node, Fault::Crash, true);
                sleep(Duration::from_millis(300)).await;
            }
        };
        let revisions = run_with(run_with_revisions(fleet, 0, &request), crash_nodes).await;
        let last = revisions.last().unwrap();
        assert_eq!(last.summary.status, Status::Truncated);
        assert!(last.summary.returned > 0);
        assert!(
            last.elapsed <= TIMEOUT + Duration::from_secs(3),
            "{:?}",
            last.elapsed
        );
    });
}

/// Three nodes log each pair, and one request in 20 has the rare step.
#[test]
fn owners_get_only_the_links_that_they_need_and_each_once() {
    const REQUEST_COUNT: u32 = 30_000;
    simulate(async {
        let list_events = |word, step| {
            let build_event = |trace| Event {
                time: WINDOW.since + i64::from(trace) * 1_000,
                trace,
                word,
            };
            Vec::from_iter((0..REQUEST_COUNT).step_by(step).map(build_event))
        };
        let mut events = vec![list_events("proxied", 1), list_events("proxied", 20)];
        events.extend(vec![list_events("routed", 1); 3]);
        let fleet = &Fleet::new(1, events, Limits::default())
            .start_agents()
            .await;
        let measure_bytes = async |(pattern, expected_count), semi_join, prefix_bits| {
            let mut request = build_traces_request(pattern);
            request.options.limit = Some(0);
            request.options.plan.owner_count = Some(4);
            request.options.plan.semi_join = semi_join;
            request.options.plan.prefix_bits = prefix_bits;
            let summary = fleet.run_query(0, &request).await.summary;
            assert_eq!(
                (summary.status, summary.count.certain),
                (Status::Complete, expected_count)
            );
            summary.stats.network_bytes
        };
        let (rare, broad) = (("{proxied node:node-1}", 1_500), ("{proxied}", 30_000));
        let off = Some(SemiJoin::Off);
        let whole_bytes = measure_bytes(rare, off, Some(0)).await;
        assert!(measure_bytes(rare, None, None).await < whole_bytes / 6);
        assert!(measure_bytes(rare, off, None).await < whole_bytes / 6);
        let whole_bytes = measure_bytes(broad, off, Some(0)).await;
        assert!(measure_bytes(broad, off, None).await < whole_bytes * 3 / 4);
    });
}
