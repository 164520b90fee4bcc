//! A later pass costs only what has changed, so it starts at once, and a query that waits for it holds little.

use crate::fleet::*;
use crate::revisions::{list_incomplete_nodes, run_with_revisions, with_revisions};
use futures::future::join;
use insitu_cluster::Limits;
use insitu_model::record::Status;
use insitu_model::request::Request;
use insitu_protocol::runtime::run_with;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::sleep;

const NODE_COUNT: usize = 70;
/// These have lines of the winners, but no tuples.
const LATE_NODES: [usize; 3] = [20, 30, 41];

async fn start_fleet(node_count: usize, trace_count: u32) -> Fleet {
    let mut events = generate_events(1, node_count, trace_count);
    for node in LATE_NODES {
        (events[node % node_count].iter_mut()).for_each(|event| event.word = "ok");
    }
    Fleet::new(1, events, Limits::default())
        .start_agents()
        .await
}

fn build_flagship() -> Request {
    with_revisions(build_traces_request(FLAGSHIP))
}

fn count_calls(fleet: &Fleet, node: usize) -> u64 {
    fleet.get_metrics(node).call_count.load(Relaxed)
}

#[test]
fn late_nodes_without_tuples_are_added_at_once_and_cost_the_others_nothing() {
    simulate(async {
        let fleet = start_fleet(NODE_COUNT, 300).await;
        // A second join would show in the times.
        *fleet.get_process(0).compute_latency.lock() = Duration::from_millis(200);
        for (node, delay_ms) in LATE_NODES.into_iter().zip([900, 1_200, 2_500]) {
            fleet.slow_down_disk(node, Duration::from_millis(delay_ms));
        }
        let recover = async {
            sleep(Duration::from_millis(100)).await;
            LATE_NODES.map(|node| fleet.slow_down_disk(node, Duration::from_millis(70)))
        };
        let (revisions, _) = join(run_with_revisions(&fleet, 0, &build_flagship()), recover).await;
        assert_eq!(revisions.len(), 4);
        for (index, max_ms) in [(1, 1_050), (2, 1_350), (3, 2_650)] {
            assert_eq!(
                list_incomplete_nodes(&revisions[index]),
                LATE_NODES[index..]
            );
            let elapsed = revisions[index].elapsed;
            // The last join differs, since it has no gaps.
            let join_ms = if index == 3 { 200 } else { 0 };
            assert!(
                elapsed.as_millis() < max_ms + join_ms,
                "{index}: {elapsed:?}"
            );
        }
        for node in 0..NODE_COUNT {
            assert_eq!(count_calls(&fleet, node), 2, "node {node}");
        }
    });
}

#[test]
fn stalled_node_that_answers_is_added_while_the_query_waits_for_another() {
    simulate(async {
        let fleet = start_fleet(NODE_COUNT, 300).await;
        fleet.slow_down_disk(30, Duration::from_secs(10));
        fleet.slow_down_scans(41, Duration::from_millis(800));
        fleet.set_fault(20, Fault::Pause, true);
        let resume = async {
            sleep(Duration::from_millis(100)).await;
            fleet.slow_down_scans(41, Duration::from_millis(2));
            sleep(Duration::from_millis(1_400)).await;
            fleet.set_fault(20, Fault::Pause, false);
        };
        let (revisions, ()) = join(run_with_revisions(&fleet, 0, &build_flagship()), resume).await;
        let useful = (revisions.iter()).find(|revision| list_incomplete_nodes(revision) == [30]);
        let elapsed = useful.unwrap().elapsed;
        assert!(elapsed < Duration::from_millis(1_600), "{elapsed:?}");
    });
}

#[test]
fn final_pass_beside_a_node_that_is_often_silent_probes_the_others_at_most_twice() {
    simulate(async {
        let fleet = start_fleet(NODE_COUNT, 300).await;
        fleet.slow_down_disk(30, Duration::from_secs(4));
        let pause_often = async {
            sleep(Duration::from_millis(4_200)).await;
            for is_paused in [true, false].into_iter().cycle() {
                fleet.set_fault(30, Fault::Pause, is_paused);
                sleep(Duration::from_millis(450)).await;
            }
        };
        let request = build_flagship();
        let revisions = run_with(run_with_revisions(&fleet, 0, &request), pause_often).await;
        assert_eq!(revisions.last().unwrap().summary.status, Status::Complete);
        let mut counts = Vec::from_iter((0..NODE_COUNT).map(|node| count_calls(&fleet, node)));
        counts.sort_unstable();
        // Only the relays also get the probes that keep the sessions alive.
        assert!(counts[NODE_COUNT / 2] <= 4, "{counts:?}");
    });
}

/// The coordinator's reserved memory while a query with `limit` waits. Later passes then add a node without tuples, one that
/// changes the winners, and one in the final pass.
async fn measure_waiting_memory(limit: u64) -> u64 {
    let (fleet, mut request) = (start_fleet(8, 3_000).await, build_flagship());
    request.options.limit = Some(limit);
    (fleet.nodes.iter()).for_each(|node| node.logs.padding.store(1_500, Relaxed));
    for (node, delay_ms) in [(4, 1_000), (3, 2_000), (5, 7_000)] {
        fleet.slow_down_disk(node, Duration::from_millis(delay_ms));
    }
    let measure = async {
        sleep(Duration::from_millis(500)).await;
        for node in [3, 4, 5] {
            fleet.slow_down_disk(node, Duration::from_millis(2));
        }
        fleet.get_memory_usage(1).reserved_bytes
    };
    let (revisions, byte_count) = join(run_with_revisions(&fleet, 1, &request), measure).await;
    assert_eq!(revisions.len(), 4);
    assert_eq!(revisions[3].summary.status, Status::Complete);
    byte_count
}

#[test]
fn waiting_query_keeps_no_lines_that_its_client_has() {
    let byte_counts = [0, 100, 250].map(|limit| simulate(measure_waiting_memory(limit)));
    assert!(
        byte_counts[1].max(byte_counts[2]) < byte_counts[0] + 2_000,
        "{byte_counts:?}"
    );
}
