//! Joins with enough tuples for senders to stream their batches ahead of their replies.

use crate::checker::check_answer;
use crate::fleet::*;
use crate::store::Event;
use futures::future::join;
use insitu_cluster::Limits;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::record::Status;
use insitu_model::request::SemiJoin;
use insitu_query::Micros;
use insitu_query::time::SECOND;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::num::NonZeroU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::sleep;

const FLEET_SIZE: u32 = 3;
const TRACES_PER_NODE: u32 = 200_000;

async fn start_fleet() -> Fleet {
    start_fleet_with_limits(Limits::default()).await
}

/// Each trace has one event.
async fn start_fleet_with_limits(limits: Limits) -> Fleet {
    let list_events = |node| {
        let traces = node * TRACES_PER_NODE..(node + 1) * TRACES_PER_NODE;
        traces
            .map(|trace| Event {
                time: WINDOW.since + SECOND + i64::from(trace),
                trace,
                word: "ok",
            })
            .collect()
    };
    Fleet::new(1, (0..FLEET_SIZE).map(list_events).collect(), limits)
        .start_agents()
        .await
}

#[test]
fn streamed_tuples_reach_their_owner_once() {
    simulate(async {
        let (fleet, request) = (start_fleet().await, build_traces_request("{ok}"));
        // Each query has another assignment of partitions to nodes.
        for coordinator in (0..FLEET_SIZE as usize).cycle().take(6) {
            let summary = fleet.run_query(coordinator, &request).await.summary;
            assert_eq!(
                (summary.status, summary.count.total),
                (Status::Complete, u64::from(FLEET_SIZE * TRACES_PER_NODE))
            );
        }
    });
}

#[test]
fn sender_that_fails_after_some_batches_contributes_none() {
    simulate(async {
        let fleet = start_fleet().await;
        fleet.nodes[1].logs.panics_in_last_run.store(true, Relaxed);
        let answer = fleet.run_query(0, &build_traces_request("{ok}")).await;
        assert_eq!(answer.list_losses(), [(1, GapReason::Failed)]);
        assert_eq!(
            answer.summary.count.total,
            u64::from((FLEET_SIZE - 1) * TRACES_PER_NODE)
        );
    });
}

/// 70 nodes, so that sets pass relays. Each trace has 6 events within `trace_length`, and one in 50 also an error.
async fn start_wide_fleet(trace_length: Micros) -> Fleet {
    let mut rng = StdRng::seed_from_u64(2);
    let mut events = vec![Vec::new(); 70];
    for trace in 0..20_000 {
        let start = rng.random_range(WINDOW.since - 30 * SECOND..WINDOW.until - trace_length);
        let words = ["ok"; 6]
            .into_iter()
            .chain((trace % 50 == 0).then_some("error"));
        for word in words {
            let time = start + rng.random_range(0..trace_length);
            events[rng.random_range(0..70)].push(Event { time, trace, word });
        }
    }
    (events.iter_mut()).for_each(|events| events.sort_by_key(|event| event.time));
    Fleet::new(2, events, Limits::default())
        .start_agents()
        .await
}

/// Checks the answer on 4 owners against that of the coordinator alone. Returns its plan, and the bytes of its join.
async fn check_join(fleet: &Fleet, pattern: &str, limit: u64) -> (String, u64) {
    check_join_with_prefixes(fleet, pattern, limit, None).await
}

async fn check_join_with_prefixes(
    fleet: &Fleet,
    pattern: &str,
    limit: u64,
    prefix_bits: Option<u8>,
) -> (String, u64) {
    let mut request = build_traces_request(pattern);
    request.options.plan.prefix_bits = prefix_bits;
    request.options.limit = Some(limit);
    request.options.explain = true;
    request.options.plan.semi_join = Some(SemiJoin::Off);
    let expected = fleet.run_query(0, &request).await;
    request.options.plan.owner_count = Some(4);
    let answer = fleet.run_query(0, &request).await;
    assert_eq!(answer.records, expected.records, "{pattern}");
    assert_eq!(
        (answer.summary.count, answer.summary.first_seen),
        (expected.summary.count, expected.summary.first_seen),
    );
    let plan = answer.summary.plan.unwrap();
    let join = plan.rounds.iter().find(|round| round.round == Round::Join);
    (plan.description, join.unwrap().stats.network_bytes)
}

#[test]
fn step_that_only_has_to_exist_travels_as_sets() {
    simulate(async {
        let fleet = start_wide_fleet(SECOND).await;
        let (plan, all_bytes) = check_join(&fleet, "{ok}", 200).await;
        assert!(!plan.contains("sets"), "{plan}");
        for pattern in ["{ok}", "{ok} or {error}", "{error} and not {ok}"] {
            let (plan, bytes) = check_join(&fleet, pattern, 10).await;
            assert!(
                plan.contains("sets") && bytes * 100 < all_bytes * 75,
                "{plan}: {bytes} of {all_bytes}"
            );
        }
    });
}

/// With 20 bits most sets fail their checksums, with 26 some, and with 34 none.
#[test]
fn prefix_sets_give_the_same_answer_whatever_their_collisions() {
    simulate(async {
        let fleet = start_wide_fleet(SECOND).await;
        for pattern in ["{ok}", "{ok} or {error}", "{error} and not {ok}"] {
            let (_, whole_bytes) = check_join(&fleet, pattern, 10).await;
            for bits in [20, 26, 34] {
                let (plan, bytes) = check_join_with_prefixes(&fleet, pattern, 10, Some(bits)).await;
                assert!(plan.contains("prefixes"), "{plan}");
                assert!(bits < 34 || bytes < whole_bytes, "{bytes} of {whole_bytes}");
            }
        }
        sleep(Duration::from_millis(50)).await;
        fleet.assert_idle();
    });
}

#[test]
fn failure_in_any_round_of_prefix_sets_loses_only_its_nodes() {
    for (delay_ms, fault) in (8..44)
        .step_by(4)
        .zip([Fault::Crash, Fault::Pause].iter().cycle())
    {
        simulate(async {
            let fleet = start_wide_fleet(SECOND).await;
            let mut request = build_traces_request("{ok}");
            request.options.limit = Some(10);
            request.options.plan.owner_count = Some(4);
            request.options.plan.prefix_bits = Some(26);
            let failed_nodes = [9, 18, 27, 36, 45, 54];
            let fail_nodes = async {
                sleep(Duration::from_millis(delay_ms)).await;
                failed_nodes
                    .iter()
                    .for_each(|&node| fleet.set_fault(node, *fault, true));
            };
            let (answer, ()) = join(fleet.run_query(0, &request), fail_nodes).await;
            check_answer(&fleet, &request, &answer);
            let losses = answer.list_losses();
            assert!(
                losses.iter().all(|loss| failed_nodes.contains(&loss.0)),
                "{losses:?}"
            );
        });
    }
}

#[test]
fn join_is_repeated_if_the_first_match_needs_a_time_that_a_set_lacks() {
    simulate(async {
        let fleet = start_wide_fleet(3_000 * SECOND).await;
        let (plan, _) = check_join(&fleet, "{ok}", 10).await;
        assert!(!plan.contains("sets"), "{plan}");
    });
}

#[test]
fn broad_join_keeps_to_the_send_rate_and_delays_no_narrow_query() {
    const BYTES_PER_SECOND: u64 = 200_000;
    simulate(async {
        let limits = Limits {
            send_bytes_per_second: NonZeroU64::new(BYTES_PER_SECOND),
            ..Limits::default()
        };
        let fleet = start_fleet_with_limits(limits).await;
        let broad_request = build_traces_request("{ok}");
        let run_narrow = async {
            sleep(Duration::from_millis(500)).await;
            let request = build_search_request("ok", Some(100));
            fleet.run_query(1, &request).await
        };
        let (broad, narrow) = join(fleet.run_query(0, &broad_request), run_narrow).await;
        assert_eq!(
            (broad.summary.status, narrow.summary.status),
            (Status::Complete, Status::Complete)
        );
        let node_bytes = broad.summary.stats.network_bytes / u64::from(FLEET_SIZE);
        let rate = node_bytes as f64 / broad.elapsed.as_secs_f64() / BYTES_PER_SECOND as f64;
        assert!((0.8..1.05).contains(&rate), "{rate}");
        assert!(
            narrow.elapsed < Duration::from_millis(50),
            "{:?}",
            narrow.elapsed
        );
    });
}

#[test]
fn join_that_the_timeout_cuts_counts_the_ranges_that_it_lists() {
    simulate(async {
        let limits = Limits {
            send_bytes_per_second: NonZeroU64::new(100_000),
            ..Limits::default()
        };
        let fleet = start_fleet_with_limits(limits).await;
        let mut request = build_traces_request("{ok}");
        request.options.timeout = 2 * SECOND;
        let summary = fleet.run_query(0, &request).await.summary;
        assert_eq!(summary.status, Status::Truncated);
        let mut expected_count = 0;
        for (node, coverage) in fleet.nodes.iter().zip(&summary.coverage.nodes) {
            let is_covered =
                |event: &&Event| (coverage.ranges.iter()).any(|range| range.contains(event.time));
            expected_count += node.logs.events.iter().filter(is_covered).count() as u64;
        }
        assert_eq!(summary.count.total, expected_count);
    });
}

/// Trace 0 has 300,000 events on each node. The traces 1 to 100 have a retry and then an error.
async fn start_fleet_with_hot_trace(limits: Limits) -> Fleet {
    let build_event = |offset: Micros, trace, word| Event {
        time: WINDOW.since + SECOND + offset,
        trace,
        word,
    };
    let hot_events = (0..300_000).map(|index| build_event(index, 0, "retry"));
    let mut events = vec![Vec::from_iter(hot_events); 3];
    events[0].extend((1..=100).map(|trace| build_event(SECOND, trace, "retry")));
    events[0].extend((0..=100).map(|trace| build_event(10 * SECOND, trace, "error")));
    Fleet::new(1, events, limits).start_agents().await
}

#[test]
fn owner_decodes_a_bounded_part_of_a_hot_trace() {
    simulate(async {
        let fleet = start_fleet_with_hot_trace(Limits::default()).await;
        // A part of a trace can prove a match, but cannot refute one.
        for (pattern, expected) in [
            ("{retry} then {error}", (Status::Complete, 101, 0)),
            ("{error} then {retry}", (Status::Truncated, 0, 1)),
        ] {
            let mut request = build_traces_request(pattern);
            request.options.limit = Some(0);
            let summary = fleet.run_query(0, &request).await.summary;
            let count = summary.count;
            assert_eq!((summary.status, count.certain, count.possible), expected);
        }
    });
}

#[test]
fn reserved_frames_of_a_hot_trace_are_joined_and_released() {
    for is_direct in [true, false] {
        simulate(async {
            let limits = Limits {
                query_memory_bytes: 16 << 20,
                send_bytes_per_second: NonZeroU64::new(10_000_000),
                ..Limits::default()
            };
            let fleet = start_fleet_with_hot_trace(limits).await;
            let mut request = build_traces_request("{retry} then {error}");
            request.options.limit = Some(0);
            request.options.plan.owner_count = Some(32);
            request.options.plan.direct_shuffle = Some(is_direct);
            assert_eq!(
                fleet.run_query(0, &request).await.summary.count.certain,
                101
            );
            tokio::time::sleep(Duration::from_secs(60)).await;
            fleet.assert_idle();
        });
    }
}

#[test]
fn owner_stops_pulling_a_partition_that_exceeds_its_memory() {
    simulate(async {
        let limits = Limits {
            query_memory_bytes: 6 << 20,
            ..Limits::default()
        };
        let fleet = start_fleet_with_hot_trace(limits).await;
        let mut request = build_traces_request("{retry} then {error}");
        request.options.limit = Some(0);
        request.options.plan.owner_count = Some(32);
        let answer = fleet.run_query(0, &request).await;
        assert_eq!(answer.summary.status, Status::Truncated);
        let losses = answer.list_losses();
        assert!(losses.iter().any(|loss| loss.1 == GapReason::Budget));
    });
}
