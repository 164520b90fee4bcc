//! The size of a fetch's page, and what a fetch repeats if a branch exceeds its share.

use crate::checker::check_answer;
use crate::fleet::*;
use crate::revisions::with_revisions;
use insitu_model::record::Status;
use insitu_model::request::Request;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::sleep;

const ROUND_DURATION: Duration = Duration::from_millis(100);
const NODE_COUNT: usize = 12;

/// Each round takes [`ROUND_DURATION`], and the request returns about 200 lines.
async fn start_fleet() -> (Fleet, Request) {
    let fleet = Fleet::start(1, NODE_COUNT, 100).await;
    (0..NODE_COUNT).for_each(|node| fleet.slow_down_scans(node, ROUND_DURATION));
    let mut request = build_traces_request("{retry}");
    request.options.limit = Some(40);
    (fleet, request)
}

async fn count_rounds(fleet: &Fleet, request: &Request) -> u128 {
    let answer = fleet.run_query(0, request).await;
    assert_eq!(answer.summary.status, Status::Complete);
    check_answer(fleet, request, &answer);
    answer.elapsed.as_millis() / ROUND_DURATION.as_millis()
}

#[test]
fn queries_that_wait_for_a_slow_node_shrink_no_page() {
    // They wait in the first round, between two passes, or in the fetch.
    for (has_revisions, delay_ms) in [(false, 0), (true, 0), (false, 50)] {
        simulate(async {
            let (fleet, request) = start_fleet().await;
            let waiting_request = match has_revisions {
                true => with_revisions(request.clone()),
                false => request.clone(),
            };
            let mut responses = Vec::new();
            for index in 0..40 {
                let client = fleet.create_client(&format!("user-{index}"), [0]);
                responses.push(client.run(waiting_request.clone()));
                sleep(Duration::from_millis(delay_ms)).await;
                fleet.slow_down_disk(5, Duration::from_secs(25));
                sleep(Duration::from_millis(200)).await;
                fleet.slow_down_scans(5, ROUND_DURATION);
            }
            sleep(Duration::from_secs(1)).await;
            assert_eq!(fleet.get_metrics(0).active_query_count.load(Relaxed), 40);
            fleet.get_process(5).has_slow_disk.store(false, Relaxed);
            (fleet.nodes.iter()).for_each(|node| node.logs.padding.store(40_000, Relaxed));
            assert_eq!(count_rounds(&fleet, &request).await, 2);
        });
    }
}

#[test]
fn only_the_branch_that_exceeds_its_share_is_fetched_again() {
    simulate(async {
        let (fleet, request) = start_fleet().await;
        fleet.nodes[3].logs.padding.store(500_000, Relaxed);
        assert_eq!(count_rounds(&fleet, &request).await, 3);
    });
}
