//! Broad patterns and long windows: the newest range first, then an estimate, and then the exact count.

use crate::checker::check_answer;
use crate::fleet::*;
use crate::revisions::{list_incomplete_nodes, run_with_revisions, with_revisions};
use crate::runtime::START_TIME;
use crate::store::Event;
use futures::future::join;
use insitu_cluster::Limits;
use insitu_model::coverage::{GapReason, NodeStatus};
use insitu_model::record::{Record, Status};
use insitu_model::request::{Request, SemiJoin};
use insitu_query::Micros;
use insitu_query::time::{DAY, MILLISECOND, SECOND, Window};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::sleep;

const NODE_COUNT: usize = 6;
const BROAD_TUPLE_COUNT: u64 = 1_000;
const PATTERNS: [&str; 4] = [
    "{ok}",
    "{ok} then {retry}",
    "{ok} and not {error}",
    "({retry} times 2 within 2s) or {error}",
];

/// The number of a trace's events has a Zipf distribution, and the first trace is hot: it has a fifth of all events,
/// throughout `window`. Each seed has other trace IDs.
fn generate_skewed_events(seed: u64, trace_count: u32, window: Window) -> Vec<Vec<Event>> {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut events = vec![Vec::new(); NODE_COUNT];
    let first_trace = seed as u32 * trace_count;
    for trace in first_trace..first_trace + trace_count {
        let is_hot = trace == first_trace;
        let event_count = match is_hot {
            true => trace_count,
            false => (1.0 / rng.random_range(0.02..1.0)) as u32,
        };
        let start = rng.random_range(window.since..window.until - SECOND);
        for _ in 0..event_count {
            let (word, time) = match is_hot {
                true => ("ok", rng.random_range(window.since..window.until)),
                false => (
                    ["ok", "ok", "ok", "retry", "retry", "error"][rng.random_range(0..6)],
                    start + rng.random_range(0..900) * MILLISECOND,
                ),
            };
            let node = (NODE_COUNT as f64 + 1.0).powf(rng.random()) as usize - 1;
            events[node].push(Event { time, trace, word });
        }
    }
    (events.iter_mut()).for_each(|events| events.sort_by_key(|event| event.time));
    events
}

async fn start_fleet(seed: u64, window: Window, limits: Limits) -> Fleet {
    let events = generate_skewed_events(seed, 6_000, window);
    Fleet::new(seed, events, limits).start_agents().await
}

fn build_broad_request(pattern: &str) -> Request {
    let mut request = with_revisions(build_traces_request(pattern));
    request.options.plan.broad_tuple_count = Some(BROAD_TUPLE_COUNT);
    request.options.plan.sample_bits = Some(3);
    request.options.max_timeline_events = 10_000;
    request
}

fn get_range_start(answer: &Answer) -> Micros {
    answer.summary.coverage.nodes[0].ranges[0].since
}

#[test]
fn broad_pattern_gives_the_newest_matches_then_an_estimate_then_the_count() {
    for pattern in PATTERNS {
        simulate(async {
            let fleet = start_fleet(1, WINDOW, Limits::default()).await;
            let revisions = run_with_revisions(&fleet, 2, &build_broad_request(pattern)).await;
            let [first, second, last] = &revisions[..] else {
                panic!("{pattern} has {} revisions", revisions.len());
            };
            assert_eq!(
                (first.summary.returned, first.summary.count.estimate),
                (20, None)
            );
            assert!(get_range_start(first) > WINDOW.until - (WINDOW.until - WINDOW.since) / 4);
            assert_eq!(first.records, second.records);
            let estimate = second.summary.count.estimate.unwrap();
            let total = last.summary.count.total;
            assert!(
                estimate.value.abs_diff(total) < total / 5,
                "{pattern}: {estimate:?}, {total}"
            );
            assert_eq!(
                (last.summary.status, last.summary.count.estimate),
                (Status::Complete, None)
            );
            sleep(Duration::from_millis(50)).await;
            fleet.assert_idle();
        });
    }
}

#[test]
fn narrow_pattern_has_one_revision_in_a_long_window() {
    simulate(async {
        let fleet = start_fleet(2, WINDOW, Limits::default()).await;
        let mut request = with_revisions(build_traces_request(FLAGSHIP));
        request.window.since = START_TIME - 7 * DAY;
        assert_eq!(run_with_revisions(&fleet, 0, &request).await.len(), 1);
    });
}

#[test]
fn interval_holds_the_count_for_most_seeds() {
    const SEED_COUNT: u64 = 100;
    let count_hits = |seed| {
        simulate(async {
            let fleet = start_fleet(seed, WINDOW, Limits::default()).await;
            let mut hit_count = 0;
            for pattern in PATTERNS {
                let mut request = build_broad_request(pattern);
                request.options.limit = Some(0);
                let mut response = fleet.create_client("alice", [0]).run(request);
                let mut counts = Vec::new();
                while let Some(record) = response.next_record().await.unwrap() {
                    if let Record::Summary(summary) = record {
                        counts.push(summary.count);
                    }
                }
                let estimate = counts[1].estimate.unwrap();
                hit_count += u64::from((estimate.low..=estimate.high).contains(&counts[2].total));
            }
            hit_count
        })
    };
    let hit_count: u64 = (0..SEED_COUNT).map(count_hits).sum();
    let share = hit_count as f64 / (SEED_COUNT * PATTERNS.len() as u64) as f64;
    println!("the interval holds {share} of the counts");
    assert!((0.91..0.985).contains(&share), "{share}");
}

#[test]
fn result_past_the_tuple_budget_has_an_estimate_for_the_whole_window() {
    simulate(async {
        let mut request = build_broad_request("{ok}");
        request.options.revisions = false;
        let fleet = start_fleet(3, WINDOW, Limits::default()).await;
        let total = fleet.run_query(0, &request).await.summary.count.total;
        let limits = Limits {
            max_join_tuples: 3_000,
            ..Limits::default()
        };
        let fleet = start_fleet(3, WINDOW, limits).await;
        let answer = fleet.run_query(0, &request).await;
        check_answer(&fleet, &request, &answer);
        let count = answer.summary.count;
        assert!(answer.summary.status == Status::Truncated && count.total < total / 3);
        assert!(count.estimate.unwrap().value.abs_diff(total) < total / 10);
    });
}

#[test]
fn long_window_has_matches_before_its_busy_nodes_have_finished() {
    simulate(async {
        let window = Window {
            since: WINDOW.until - DAY,
            ..WINDOW
        };
        let fleet = start_fleet(4, window, Limits::default()).await;
        fleet.slow_down_scans(0, Duration::from_millis(80));
        (fleet.nodes[0].logs.unindexed_bytes).store(4 << 30, Relaxed);
        let mut request = with_revisions(build_traces_request("{ok} then {retry}"));
        request.window = window;
        request.options.limit = Some(3);
        // The first query must not make the second take the busy node for slow.
        for _ in 0..2 {
            let revisions = run_with_revisions(&fleet, 3, &request).await;
            let nodes = &revisions[0].summary.coverage.nodes;
            assert!(nodes.iter().all(|node| node.status == NodeStatus::Pending
                && node.ranges[0].since == get_range_start(&revisions[0])));
            assert_eq!(revisions[0].summary.returned, 3);
            assert_eq!(revisions.last().unwrap().summary.status, Status::Complete);
            sleep(Duration::from_millis(50)).await;
        }
    });
}

#[test]
fn interrupted_join_ends_with_the_newest_range_and_the_estimate() {
    (0..16).for_each(check_interrupted_join);
}

fn check_interrupted_join(seed: u64) {
    simulate(async move {
        let fleet = start_fleet(seed, WINDOW, Limits::default()).await;
        // The second summary must reach the client, which injects the fault, before the join's calls reach the nodes.
        fleet.switch.state.lock().get_extra_latency = |from, to| match from.max(to) < NODE_COUNT {
            true => Duration::from_millis(5),
            false => Duration::ZERO,
        };
        let mut request = build_broad_request("{ok}");
        request.options.plan.owner_count = Some(3);
        request.options.timeout = 3 * SECOND;
        let mut response = fleet.create_client("alice", [0]).run(request.clone());
        let mut summary_count = 0;
        while summary_count < 2 {
            let record = response.next_record().await.unwrap().unwrap();
            summary_count += usize::from(matches!(record, Record::Summary(_)));
        }
        (0..NODE_COUNT).for_each(|node| fleet.slow_down_scans(node, Duration::from_secs(20)));
        sleep(Duration::from_secs(1)).await;
        (0..NODE_COUNT).for_each(|node| fleet.slow_down_scans(node, Duration::from_millis(2)));
        let last = read_answer(response).await.unwrap();
        check_answer(&fleet, &request, &last);
        assert_eq!(
            (last.summary.status, last.summary.returned),
            (Status::Truncated, 20)
        );
        assert!(last.summary.is_final && last.summary.count.estimate.is_some());
        assert_eq!(last.list_losses()[0], (0, GapReason::Deadline));
    });
}

#[test]
fn estimate_waits_for_a_late_node() {
    simulate(async {
        let window = Window {
            since: WINDOW.until - DAY,
            ..WINDOW
        };
        let fleet = start_fleet(6, window, Limits::default()).await;
        for node in 0..NODE_COUNT {
            let slice_ms = if node == 0 { 500 } else { 100 };
            fleet.remove_index(node, 400 << 20, Duration::from_millis(slice_ms));
        }
        let mut request = build_broad_request("{ok}");
        request.window = window;
        request.options.plan.broad_tuple_count = Some(1);
        request.options.plan.sample_bits = Some(0);
        let revisions = run_with_revisions(&fleet, 3, &request).await;
        let total = revisions.last().unwrap().summary.count.total;
        let estimated = revisions
            .iter()
            .find_map(|answer| answer.summary.count.estimate);
        assert_eq!(estimated.unwrap().value, total);
    });
}

#[test]
fn unindexed_node_finishes_its_newest_range_before_it_waits_for_older_logs() {
    simulate(async {
        let fleet = start_fleet(7, WINDOW, Limits::default()).await;
        fleet.remove_index(1, 5 << 30, Duration::from_millis(600));
        let mut request = build_traces_request("{error}");
        request.options.timeout = SECOND;
        let answer = fleet.run_query(0, &request).await;
        let range = answer.summary.coverage.nodes[1].ranges[0];
        let first_window = fleet.nodes[1].logs.awaited_windows.lock()[0];
        assert!(range.since > WINDOW.since && first_window.since >= range.since);
    });
}

#[test]
fn slow_sender_does_not_delay_the_join_of_the_other_nodes() {
    const SLOW_NODE: usize = 4;
    const SLOW_READ: Duration = Duration::from_secs(10);
    simulate(async {
        let fleet = start_fleet(8, WINDOW, Limits::default()).await;
        let mut request = with_revisions(build_traces_request("{ok} then {retry}"));
        request.options.plan.owner_count = Some(2);
        request.options.plan.semi_join = Some(SemiJoin::Off);
        request.options.timeout = 600 * SECOND;
        // The first round has started with the usual latency by then.
        let slow_down = async {
            while fleet.nodes[SLOW_NODE]
                .logs
                .awaited_windows
                .lock()
                .is_empty()
            {
                sleep(Duration::from_micros(100)).await;
            }
            fleet.slow_down_disk(SLOW_NODE, SLOW_READ);
        };
        let (revisions, ()) = join(run_with_revisions(&fleet, 2, &request), slow_down).await;
        assert!(
            revisions[0].elapsed < SLOW_READ / 4,
            "{:?}",
            revisions[0].elapsed
        );
        assert_eq!(list_incomplete_nodes(&revisions[0]), [SLOW_NODE]);
        assert_eq!(revisions[0].summary.coverage.nodes[SLOW_NODE].ranges, []);
        assert!(revisions[0].summary.count.total > 0 && revisions.len() <= 3);
        assert_eq!(revisions.last().unwrap().summary.status, Status::Complete);
    });
}
