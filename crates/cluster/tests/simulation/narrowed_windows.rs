//! A timeout at any round of a broad query shortens its window, and costs no node.

use crate::checker::check_answer;
use crate::fleet::*;
use crate::store::Event;
use futures::future::{join, join_all};
use insitu_cluster::Limits;
use insitu_model::causes::Analysis;
use insitu_model::coverage::{GapReason, NodeStatus};
use insitu_model::record::{Record, Status};
use insitu_model::request::Request;
use insitu_query::Micros;
use insitu_query::time::{MILLISECOND, SECOND};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const NODE_COUNT: usize = 4;
const TRACE_COUNT: u32 = 3_200;
/// A round after the deadline still gets its replies.
const STORE_LATENCY: Duration = Duration::from_millis(400);

/// About four traces share each match time.
async fn start_fleet() -> Fleet {
    let (mut rng, mut events) = (StdRng::seed_from_u64(1), vec![Vec::new(); NODE_COUNT]);
    for trace in 0..TRACE_COUNT {
        let time = WINDOW.since + i64::from(trace / 4) * 4_420 * MILLISECOND;
        let outcome = ["retry", "error"][rng.random_range(0..2)];
        for (word, delay) in [("proxied", 0), ("routed", 0), (outcome, SECOND)] {
            let time = time + delay;
            events[rng.random_range(0..NODE_COUNT)].push(Event { time, trace, word });
        }
    }
    (events.iter_mut()).for_each(|events| events.sort_by_key(|event| event.time));
    Fleet::new(1, events, Limits::default())
        .start_agents()
        .await
}

fn list_requests() -> Vec<Request> {
    let patterns = [
        "{proxied} then {retry}",
        "{proxied} and not {error}",
        "{routed} span_duration<5s",
        "{routed} span_duration<5s",
        "{routed}",
        "{routed}",
    ];
    let mut requests = patterns.map(build_traces_request);
    requests[3].options.is_reversed = true;
    requests[4].options.sorts_by_duration = true;
    requests[5].options.analysis = Some(Analysis::Graph);
    for request in &mut requests {
        request.options.plan.broad_tuple_count = Some(1_000);
        request.options.plan.owner_count = Some(1);
    }
    requests.into()
}

fn list_trace_ids(answer: &Answer) -> Vec<&str> {
    let traces = answer.records.iter().filter_map(Record::as_trace);
    traces.map(|trace| &trace.trace_id[..]).collect()
}

/// Returns the start of the range of `answer`.
async fn check_range(fleet: &Fleet, request: &Request, answer: &Answer) -> Micros {
    let (summary, context) = (&answer.summary, format!("{request:?}"));
    let since = summary.coverage.nodes[0]
        .ranges
        .first()
        .expect(&context)
        .since;
    let expected = match since == WINDOW.since {
        true => (NodeStatus::Complete, None),
        false => (NodeStatus::Partial, Some(GapReason::Budget)),
    };
    for node in &summary.coverage.nodes {
        assert_eq!((node.status, node.reason), expected, "{context}");
        assert_eq!(node.ranges[0].since, since, "{context}");
    }
    let options = &request.options;
    if options.analysis.is_none() && !options.is_reversed && !options.sorts_by_duration {
        check_answer(fleet, request, answer);
    }
    let mut rerun_request = request.clone();
    rerun_request.window.since = since;
    rerun_request.options.timeout = 500 * SECOND;
    let rerun = fleet.run_query(0, &rerun_request).await;
    assert_eq!(rerun.summary.status, Status::Complete);
    assert_eq!(summary.count.total, rerun.summary.count.total, "{context}");
    let certain_counts = [summary, &rerun.summary].map(|it| it.count.certain);
    assert_eq!(certain_counts[0], certain_counts[1], "{context}");
    assert_eq!(list_trace_ids(answer), list_trace_ids(&rerun), "{context}");
    since
}

fn check_timeouts(query_count: usize) {
    for requests in list_requests().chunks_mut(query_count) {
        let mut starts = vec![Vec::new(); requests.len()];
        for timeout_ms in [
            1_300, 2_100, 2_900, 3_900, 5_100, 6_500, 8_300, 10_500, 30_000,
        ] {
            simulate(async {
                let fleet = &start_fleet().await;
                (0..NODE_COUNT).for_each(|node| fleet.slow_down_scans(node, STORE_LATENCY));
                (requests.iter_mut()).for_each(|it| it.options.timeout = timeout_ms * MILLISECOND);
                let answers = join_all(requests.iter().map(|it| fleet.run_query(0, it))).await;
                (0..NODE_COUNT).for_each(|node| fleet.slow_down_scans(node, Duration::ZERO));
                for ((request, answer), starts) in requests.iter().zip(&answers).zip(&mut starts) {
                    starts.push(check_range(fleet, request, answer).await);
                }
            });
        }
        for (request, starts) in requests.iter().zip(starts) {
            assert!(
                starts.is_sorted_by(|earlier, later| earlier >= later)
                    && starts[0] > WINDOW.since
                    && starts.last() == Some(&WINDOW.since),
                "{request:?}: {starts:?}"
            );
        }
    }
}

#[test]
fn timeout_in_a_large_round_leaves_a_shorter_range() {
    const TIMEOUT: Duration = Duration::from_secs(5);
    const MAX_QUICK_ID_COUNT: usize = 600;
    for mut request in list_requests() {
        simulate(async {
            let fleet = &start_fleet().await;
            request.options.timeout = TIMEOUT.as_micros() as Micros;
            let set_latency = |it| (0..NODE_COUNT).for_each(|node| fleet.slow_down_scans(node, it));
            // The calls that follow one for many IDs outlast the query.
            let slow_down = async {
                let (started, logs) = (Instant::now(), &fleet.nodes[0].logs);
                while started.elapsed() < TIMEOUT {
                    let counts = [&logs.found_pair_count, &logs.looked_up_id_count];
                    if counts
                        .iter()
                        .any(|it| it.swap(0, Relaxed) > MAX_QUICK_ID_COUNT)
                    {
                        set_latency(10 * TIMEOUT);
                    }
                    sleep(Duration::from_millis(1)).await;
                }
                set_latency(Duration::ZERO);
            };
            let (answer, ()) = join(fleet.run_query(0, &request), slow_down).await;
            assert!(check_range(fleet, &request, &answer).await > WINDOW.since);
            assert!(answer.summary.count.total > 0);
        });
    }
}

#[test]
fn graph_of_traces_with_many_events_has_a_range() {
    simulate(async {
        let build_event = |index: u32| Event {
            time: WINDOW.until - 10 * SECOND + i64::from(index) * 50,
            trace: index / 50,
            word: "ok",
        };
        let events = vec![(0..200_000).map(build_event).collect()];
        let fleet = &Fleet::new(1, events, Limits::default())
            .start_agents()
            .await;
        let mut request = build_traces_request("{ok}");
        request.options.analysis = Some(Analysis::Graph);
        request.options.timeout = 5 * SECOND;
        // The calls that follow the first outlines outlast the query.
        let slow_down = async {
            while fleet.nodes[0].logs.looked_up_id_count.load(Relaxed) == 0 {
                sleep(Duration::from_micros(100)).await;
            }
            fleet.slow_down_scans(0, Duration::from_secs(50));
        };
        let summary = join(fleet.run_query(0, &request), slow_down)
            .await
            .0
            .summary;
        assert_eq!(summary.status, Status::Truncated);
        assert!(summary.count.total > 0 && summary.coverage.nodes[0].ranges.len() == 1);
    });
}

#[test]
fn more_time_never_covers_less() {
    check_timeouts(1);
}

#[test]
fn six_queries_at_once_each_cover_a_range() {
    check_timeouts(6);
}
