//! Queries whose IDs to link do not fit a node's memory, together.

use crate::fleet::*;
use crate::store::Event;
use futures::future::join_all;
use insitu_cluster::Limits;
use insitu_model::coverage::GapReason;
use insitu_model::record::Status;
use insitu_model::request::SemiJoin;
use insitu_query::time::MILLISECOND;
use std::ops::Range;
use std::time::Duration;
use tokio::time::sleep;

const PROXY_COUNT: usize = 3;
const REQUESTS_PER_PROXY: u32 = 30_000;

/// The proxies log only request IDs. The last node has the pairs of a few requests.
async fn start_fleet(seed: u64) -> Fleet {
    let mut events = vec![Vec::new(); PROXY_COUNT + 1];
    let request_count = REQUESTS_PER_PROXY * PROXY_COUNT as u32;
    for trace in 0..request_count {
        let time = WINDOW.since + i64::from(trace) * 30 * MILLISECOND;
        let build_event = |word| Event { time, trace, word };
        events[trace as usize % PROXY_COUNT].push(build_event("proxied"));
        events[PROXY_COUNT].extend((trace < 100).then(|| build_event("routed")));
    }
    let limits = Limits {
        query_memory_bytes: 3 << 20,
        ..Limits::default()
    };
    Fleet::new(seed, events, limits).start_agents().await
}

#[test]
fn queries_that_each_need_most_of_the_link_memory_take_turns() {
    for seed in 0..3 {
        simulate(async {
            let fleet = &start_fleet(seed).await;
            let mut request = build_traces_request("{proxied}");
            request.options.limit = Some(0);
            request.options.plan.owner_count = Some(16);
            request.options.plan.semi_join = Some(SemiJoin::Off);
            let run_query = |index| fleet.run_query(index % PROXY_COUNT, &request);
            for answer in join_all((0..6).map(run_query)).await {
                let summary = answer.summary;
                assert_eq!(summary.status, Status::Complete, "{:?}", summary.reason);
                assert_eq!(summary.count.total, 90_000);
            }
            sleep(Duration::from_millis(50)).await;
            fleet.assert_idle();
        });
    }
}

/// The export's coordinator is the proxy, or another node.
#[test]
fn paused_export_gives_its_link_memory_to_another_query_and_continues() {
    for coordinator in [0, 1] {
        simulate(async {
            let logs = [
                ("proxied", 0..30_000),
                ("routed", 0..15_000),
                ("routed", 15_000..30_000),
            ];
            let fleet = &start_limited_fleet(1, list_events(&logs), 3 << 20).await;
            let mut request = build_traces_request("{proxied}");
            request.options.plan.owner_count = Some(16);
            request.options.plan.semi_join = Some(SemiJoin::Off);
            request.options.limit = None;
            request.options.timeout = 60_000 * MILLISECOND;
            let export = (fleet.create_client("alice", [coordinator])).run(request.clone());
            sleep(Duration::from_secs(10)).await;
            request.options.limit = Some(0);
            request.options.timeout = 20_000 * MILLISECOND;
            let count = fleet.run_query(1, &request).await;
            let export = read_answer(export).await.unwrap();
            for summary in [&count.summary, &export.summary] {
                assert_eq!(summary.status, Status::Complete, "{:?}", summary.reason);
                assert_eq!(summary.count.total, 30_000);
            }
            assert_eq!(export.summary.returned, 30_000);
        });
    }
}

/// Each node logs its word for the traces of its range.
pub fn list_events(logs: &[(&'static str, Range<u32>)]) -> Vec<Vec<Event>> {
    let list_node_events = |(word, traces): &(&'static str, Range<u32>)| {
        let build_event = |trace| Event {
            time: WINDOW.since + i64::from(trace) * MILLISECOND,
            trace,
            word,
        };
        Vec::from_iter(traces.clone().map(build_event))
    };
    logs.iter().map(list_node_events).collect()
}

/// Each node has `limit_bytes` of query memory.
async fn start_limited_fleet(seed: u64, events: Vec<Vec<Event>>, limit_bytes: u64) -> Fleet {
    let limits = Limits {
        query_memory_bytes: limit_bytes,
        ..Limits::default()
    };
    Fleet::new(seed, events, limits).start_agents().await
}

/// The gateway is the lowest or the highest node, and holds the links of two queries at most.
#[test]
fn queries_take_turns_for_the_link_memory_of_a_node_with_pairs() {
    for seed in 0..4 {
        simulate(async {
            let list_logs = |index: u32| ("proxied", index * 10_000..(index + 1) * 10_000);
            let mut logs = Vec::from_iter((0..6).map(list_logs));
            logs.insert(seed as usize % 2 * 6, ("routed", 0..60_000));
            let fleet = &start_limited_fleet(seed, list_events(&logs), 3 << 20).await;
            let mut request = build_traces_request("{proxied}");
            request.options.limit = Some(0);
            request.options.plan.owner_count = Some(16);
            request.options.plan.semi_join = (seed < 2).then_some(SemiJoin::Off);
            let run_query = |index| fleet.run_query(index, &request);
            for answer in join_all((0..6).map(run_query)).await {
                let summary = answer.summary;
                assert_eq!(summary.status, Status::Complete, "{:?}", summary.reason);
                assert_eq!(summary.count.certain, 60_000);
            }
            sleep(Duration::from_millis(50)).await;
            fleet.assert_idle();
        });
    }
}

#[test]
fn node_whose_links_never_fit_is_lost_before_the_timeout() {
    simulate(async {
        let list_logs = |index: u32| ("proxied", index * 25_000..(index + 1) * 25_000);
        let mut logs = Vec::from_iter((0..8).map(list_logs));
        logs.push(("routed", 0..200_000));
        let fleet = &start_limited_fleet(1, list_events(&logs), 3 << 20).await;
        let mut request = build_traces_request("{proxied}");
        request.options.limit = Some(0);
        request.options.plan.owner_count = Some(64);
        let answer = fleet.run_query(0, &request).await;
        assert_eq!(answer.list_losses(), [(8, GapReason::Budget)]);
        assert!(answer.elapsed.as_micros() < request.options.timeout as u128 / 2);
    });
}

/// Each request ID has three traces, so a query needs nearly three times the memory that it has reserved for its IDs.
#[test]
fn queries_take_turns_for_the_links_that_the_coordinator_sends() {
    for seed in 0..4 {
        simulate(async {
            let mut events = list_events(&[
                ("proxied", 0..30_000),
                ("proxied", 30_000..60_000),
                ("batched", 0..60_000),
                ("error", 29_250..30_750),
            ]);
            for proxy_events in &mut events[..2] {
                proxy_events.retain(|event| event.trace % 3 == 0);
            }
            events.rotate_left(seed as usize);
            let fleet = &start_limited_fleet(seed, events, 3 << 20).await;
            let mut request = build_traces_request("{proxied} and {error}");
            // A join of all tuples does not fit this limit.
            request.options.plan.semi_join = Some(SemiJoin::Bloom);
            request.options.limit = Some(0);
            let run_query =
                |index: usize| fleet.run_query((index % 2 + 6 - seed as usize) % 4, &request);
            let summary = run_query(0).await.summary;
            assert_eq!(summary.status, Status::Complete, "{summary:?}");
            for answer in join_all((0..6).map(run_query)).await {
                let summary = answer.summary;
                assert_eq!(summary.status, Status::Complete, "{summary:?}");
                assert_eq!(summary.count.certain, 1_500);
            }
            sleep(Duration::from_millis(50)).await;
            fleet.assert_idle();
        });
    }
}

/// Over a million IDs are planned without filters. Only 100 of the gateway's pairs are for them.
#[test]
fn owners_send_filters_to_a_node_whose_pairs_do_not_fit() {
    simulate(async {
        let list_logs = |index: u32| ("proxied", index * 63_000..(index + 1) * 63_000);
        let mut logs = Vec::from_iter((0..16).map(list_logs));
        logs.push(("routed", 1_007_900..1_400_000));
        let fleet = &start_limited_fleet(1, list_events(&logs), 6 << 20).await;
        let mut request = build_traces_request("{proxied}");
        request.options.limit = Some(0);
        request.options.plan.owner_count = Some(128);
        let answer = fleet.run_query(0, &request).await;
        assert_eq!(answer.list_losses(), []);
        assert_eq!(answer.summary.status, Status::Complete);
        assert_eq!(answer.summary.count.total, 1_008_000);
    });
}
