//! Joins with enough tuples for senders to stream their batches ahead of their replies.

use crate::fleet::*;
use crate::store::Event;
use insitu_cluster::Limits;
use insitu_model::coverage::GapReason;
use insitu_model::record::Status;
use insitu_query::time::SECOND;
use std::sync::atomic::Ordering::Relaxed;

const FLEET_SIZE: u32 = 3;
const TRACES_PER_NODE: u32 = 200_000;

/// Each trace has one event.
async fn start_fleet() -> Fleet {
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
    Fleet::new(
        1,
        (0..FLEET_SIZE).map(list_events).collect(),
        Limits::default(),
    )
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
