//! A query that waits for a slow node costs few messages, and still notices a stall in time.

use crate::checker::check_answer;
use crate::fleet::*;
use crate::revisions::{list_incomplete_nodes, read_revisions, with_revisions};
use futures::future::{join, join_all};
use insitu_cluster::Limits;
use insitu_model::record::Status;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// With coordinator 0, this node is behind a relay.
const FAR_NODE: usize = 30;

/// The messages between agents in 8 s, in which `query_count` queries of one coordinator wait for three nodes.
async fn count_messages(query_count: u64) -> u64 {
    let fleet = &Fleet::start(1, 70, 50).await;
    let request = &with_revisions(build_traces_request(FLAGSHIP));
    for node in [FAR_NODE, 41, 52] {
        fleet.slow_down_disk(node, Duration::from_secs(15));
    }
    let queries = join_all((0..query_count).map(async |index| {
        sleep(Duration::from_millis(50 * index)).await;
        let response = fleet.create_client("alice", [0]).run(request.clone());
        let last = read_revisions(fleet, request, response).await.pop();
        assert_eq!(last.unwrap().summary.status, Status::Complete);
    }));
    let measure = async {
        sleep(Duration::from_secs(5)).await;
        let earlier_count = fleet.switch.state.lock().message_count;
        sleep(Duration::from_secs(8)).await;
        for node in [FAR_NODE, 41, 52] {
            fleet.slow_down_disk(node, Duration::from_millis(2));
        }
        fleet.switch.state.lock().message_count - earlier_count
    };
    join(queries, measure).await.1
}

#[test]
fn further_waiting_query_costs_under_ten_messages_a_second() {
    let counts = [1, 11].map(|query_count| simulate(count_messages(query_count)));
    assert!(counts[1] - counts[0] < 10 * 8 * 10, "{counts:?}");
}

#[test]
fn node_that_stalls_in_a_long_call_delays_the_final_answer_by_at_most_a_second() {
    let faults = [Fault::Pause, Fault::HungDisk, Fault::CutOutbound];
    for (index, fault) in faults.into_iter().cycle().take(12).enumerate() {
        simulate(async {
            let node_count = if index % 2 == 0 { 70 } else { 32 };
            let fleet = Fleet::start(1, node_count, 50).await;
            let request = build_traces_request(FLAGSHIP);
            let stall_time = Duration::from_millis(30_000 + 37 * index as u64);
            fleet.slow_down_scans(FAR_NODE, Duration::from_secs(50));
            let stall = async {
                sleep(stall_time).await;
                fleet.set_fault(FAR_NODE, fault, true);
            };
            let (answer, ()) = join(fleet.run_query(0, &request), stall).await;
            check_answer(&fleet, &request, &answer);
            assert_eq!(list_incomplete_nodes(&answer), [FAR_NODE]);
            let delay = answer.elapsed - stall_time;
            assert!(
                delay <= Duration::from_secs(1),
                "{fault:?} among {node_count} nodes: {delay:?}"
            );
        });
    }
}

#[test]
fn queries_queue_for_a_slow_disk_without_threads_and_stall_if_it_hangs() {
    for hangs in [false, true] {
        simulate(async {
            let fleet = &Fleet::start(1, 8, 20).await;
            let request = &with_revisions(build_search_request("error", Some(0)));
            fleet.slow_down_disk(7, Duration::from_secs(8));
            let queries = join_all((0..100).map(async |index| {
                sleep(Duration::from_millis(60 * index)).await;
                let client = fleet.create_client(&format!("user-{index}"), [0]);
                let revisions = read_revisions(fleet, request, client.run(request.clone()));
                revisions.await.pop().unwrap()
            }));
            let count_jobs = async {
                sleep(Duration::from_secs(7)).await;
                fleet.set_fault(7, Fault::HungDisk, hangs);
                Arc::strong_count(&fleet.get_process(7).job_references) - 1
            };
            let (answers, job_count) = join(queries, count_jobs).await;
            assert!(job_count <= 64, "{job_count}");
            for answer in answers {
                assert_eq!(answer.summary.status == Status::Complete, !hangs);
                assert!(!hangs || answer.elapsed <= Duration::from_secs(8));
            }
        });
    }
}

#[test]
fn final_passes_of_many_waiting_queries_are_spread() {
    simulate(async {
        let fleet = &Fleet::start(1, 8, 20).await;
        let request = &with_revisions(build_search_request("error", Some(5)));
        let started = Instant::now();
        let queries = join_all((0..40).map(async |index| {
            let delay = Duration::from_millis(100 * index);
            sleep(delay).await;
            fleet.slow_down_disk(7, Duration::from_secs(20) - delay);
            let client = fleet.create_client(&format!("user-{index}"), [0]);
            read_revisions(fleet, request, client.run(request.clone())).await;
            started.elapsed().as_millis() / 500
        }));
        let recover = async {
            sleep(Duration::from_secs(10)).await;
            fleet.slow_down_disk(7, Duration::from_millis(2));
        };
        let (intervals, ()) = join(queries, recover).await;
        for interval in &intervals {
            let count = intervals.iter().filter(|&other| other == interval).count();
            assert!(count <= 12 && *interval < 49, "{intervals:?}");
        }
    });
}

/// The messages between 300 agents for a query in which each call takes `scan_duration`.
async fn count_query_messages(scan_duration: Duration) -> u64 {
    let fleet = Fleet::new(1, generate_events(1, 300, 50), Limits::default());
    let fleet = fleet.start_agents_without_pings().await;
    (0..300).for_each(|node| fleet.slow_down_scans(node, scan_duration));
    fleet.run_query(0, &build_traces_request(FLAGSHIP)).await;
    fleet.switch.state.lock().message_count
}

#[test]
fn round_of_100_ms_costs_at_most_four_polls_of_each_node() {
    let counts =
        [0, 100].map(|millis| simulate(count_query_messages(Duration::from_millis(millis))));
    // Two rounds, and each poll has an answer.
    assert!(counts[1] - counts[0] <= 300 * 2 * 4 * 2, "{counts:?}");
}
