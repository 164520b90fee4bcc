//! Queries about spans in a fleet whose nodes all have lines with only a request ID.

use crate::calls::check_order;
use crate::checker::check_answer;
use crate::fleet::*;
use crate::linked_ids::{LINKED_WORDS, create_fleet};
use crate::random_faults::{Workload, choose, draw_request, run_seeds_of, run_workload};
use crate::store::Event;
use insitu_cluster::Limits;
use insitu_model::record::Status;
use insitu_model::request::{Operation, Request};
use insitu_protocol::FEATURE_LEVEL;
use insitu_query::time::MILLISECOND;
use rand::SeedableRng;
use rand::rngs::StdRng;
use std::sync::atomic::Ordering::Relaxed;

const NODE_COUNT: usize = 64;
const TRACE_COUNT: u32 = 5_000;

/// One node has `min_level`.
async fn check_span_query(min_level: u32) {
    let mut events = vec![Vec::new(); NODE_COUNT];
    for trace in 0..TRACE_COUNT {
        let time = WINDOW.since + i64::from(trace) * 100 * MILLISECOND;
        for (word, factor) in [("routed", 1), ("proxied", 7)] {
            events[trace as usize * factor % NODE_COUNT].push(Event { time, trace, word });
        }
    }
    let mut fleet = Fleet::new(1, events, Limits::default());
    fleet.nodes[9].feature_level = min_level;
    let fleet = fleet.start_agents().await;
    let request = build_traces_request("{routed} span_duration<1s and {proxied}");
    let answer = fleet.run_query(0, &request).await;
    check_answer(&fleet, &request, &answer);
    let summary = answer.summary;
    assert_eq!(summary.status, Status::Complete);
    assert_eq!(summary.count.total, u64::from(TRACE_COUNT));
}

#[test]
fn linked_ids_reach_every_node_through_owners_and_relays() {
    for min_level in [FEATURE_LEVEL, 3] {
        simulate(check_span_query(min_level));
    }
}

/// The outlines give the order, and the timelines, whose links come from another request, the durations that must have it.
#[test]
fn faults_lose_no_linked_line_of_an_outline() {
    run_seeds_of("0..32", |seed| {
        let workload = Workload {
            create_fleet: |seed, node_count| {
                // With 64-bit IDs, the links are read from the lines.
                let words = &LINKED_WORDS[..if seed % 4 == 0 { 4 } else { 3 }];
                create_fleet(&mut StdRng::seed_from_u64(seed), node_count, words)
            },
            draw_request: |rng| {
                let mut request = Request {
                    operation: Operation::Traces {
                        pattern: choose(rng, &["{retry}", "{error}", "{routed}"]).into(),
                        aggregate: None,
                    },
                    ..draw_request(rng)
                };
                (request.options.limit, request.options.sorts_by_duration) = (None, true);
                request
            },
            check_answer: check_order,
        };
        simulate(run_workload(seed, workload));
    });
}

/// The outlines go from the newest trace to the oldest, so they need no shorter range to fall back to.
#[test]
fn slow_outlines_are_not_repeated_for_growing_ranges() {
    const TRACE_COUNT: u32 = 36_000;
    /// The trace ID, the 64-bit ID and the request ID.
    const IDS_PER_TRACE: usize = 3;
    simulate(async {
        let build_event = |trace: u32| Event {
            time: WINDOW.since + i64::from(trace) * 98 * MILLISECOND,
            trace,
            word: "ok",
        };
        let events = vec![(0..TRACE_COUNT).map(build_event).collect()];
        let fleet = Fleet::new(1, events, Limits::default());
        let fleet = fleet.start_agents().await;
        fleet.slow_down_scans(0, std::time::Duration::from_millis(500));
        let request = build_traces_request("{ok} span_duration<1s");
        let summary = fleet.run_query(0, &request).await.summary;
        assert_eq!(summary.count.total, u64::from(TRACE_COUNT));
        let id_count = fleet.nodes[0].logs.looked_up_id_count.load(Relaxed);
        let max_count = IDS_PER_TRACE * TRACE_COUNT as usize * 11 / 10;
        assert!(id_count < max_count, "{id_count} IDs were looked up");
    });
}
