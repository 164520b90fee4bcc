//! A query that waits for its client, its relay or its coordinator costs no other node or query anything.

use crate::checker::check_answer;
use crate::fleet::*;
use crate::revisions::{list_incomplete_nodes, run_with_revisions, with_revisions};
use futures::future::join;
use insitu_cluster::Limits;
use insitu_model::record::Status;
use insitu_query::time::SECOND;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::sleep;

#[test]
fn nodes_of_a_crashed_relay_outlast_a_paused_reader() {
    simulate(async {
        let fleet = Fleet::start(1, 70, 12_000).await;
        let request = build_search_request("*", None);
        let response = fleet.create_client("alice", [0]).run(request.clone());
        sleep(Duration::from_secs(1)).await;
        fleet.set_fault(3, Fault::Crash, true);
        sleep(Duration::from_secs(30)).await;
        let answer = read_answer(response).await.unwrap();
        check_answer(&fleet, &request, &answer);
        assert_eq!(list_incomplete_nodes(&answer), [3]);
    });
}

#[test]
fn query_with_revisions_is_freed_10_s_after_its_coordinator_dies() {
    simulate(async {
        let fleet = Fleet::start(1, 70, 100).await;
        fleet.slow_down_scans(20, Duration::from_secs(2));
        let request = with_revisions(build_search_request("error", Some(5)));
        let response = fleet.create_client("alice", [0]).run(request);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(fleet.get_metrics(30).active_query_count.load(Relaxed), 1);
        fleet.set_fault(0, Fault::Crash, true);
        drop(response);
        sleep(Duration::from_millis(10_100)).await;
        for node in 1..70 {
            assert_eq!(fleet.get_metrics(node).active_query_count.load(Relaxed), 0);
        }
    });
}

#[test]
fn long_stall_timeout_does_not_keep_the_query_of_a_dead_or_restarted_coordinator() {
    for restarts in [false, true] {
        simulate(async {
            let fleet = Fleet::start(1, 70, 100).await;
            fleet.slow_down_scans(20, Duration::from_secs(2));
            let mut request = with_revisions(build_search_request("error", Some(5)));
            request.options.stall_timeout = Some(30 * insitu_query::time::SECOND);
            let response = fleet.create_client("alice", [0]).run(request);
            sleep(Duration::from_secs(1)).await;
            fleet.set_fault(0, Fault::Crash, true);
            drop(response);
            sleep(Duration::from_millis(100)).await;
            fleet.set_fault(0, Fault::Crash, !restarts);
            sleep(Duration::from_secs(10)).await;
            let count_queries = |node| fleet.get_metrics(node).active_query_count.load(Relaxed);
            assert_eq!((1..70).map(count_queries).sum::<u64>(), 0);
        });
    }
}

/// The memory of an agent holds one partition of the fleet's join.
async fn start_small_fleet(query_memory_bytes: u64, trace_count: u32) -> Fleet {
    let limits = Limits {
        query_memory_bytes,
        ..Limits::default()
    };
    let fleet = Fleet::new(1, generate_events(1, 4, trace_count), limits);
    fleet.start_agents().await
}

#[test]
fn owners_of_a_paused_coordinator_give_way_to_another_join() {
    simulate(async {
        let fleet = start_small_fleet(100_000, 1_000).await;
        let mut request = build_traces_request("{*}");
        request.options.limit = Some(0);
        request.options.timeout = 30 * SECOND;
        request.options.plan.owner_count = Some(4);
        fleet.slow_down_scans(0, Duration::from_millis(200));
        let _response = fleet.create_client("alice", [0]).run(request.clone());
        sleep(Duration::from_millis(300)).await;
        fleet.set_fault(0, Fault::Pause, true);
        let answer = fleet.run_query(1, &request).await;
        check_answer(&fleet, &request, &answer);
        assert_eq!(list_incomplete_nodes(&answer), [0]);
        assert!(
            answer.elapsed < Duration::from_secs(5),
            "{:?}",
            answer.elapsed
        );
    });
}

#[test]
fn paused_export_gives_its_memory_to_another_query_and_continues() {
    simulate(async {
        let fleet = start_small_fleet(50_000_000, 700).await;
        for node in &fleet.nodes {
            node.logs.padding.store(60_000, Relaxed);
        }
        let mut export = build_traces_request("{*}");
        export.options.limit = None;
        let response = fleet.create_client("alice", [0]).run(export.clone());
        sleep(Duration::from_secs(10)).await;
        assert!(fleet.get_memory_usage(0).reserved_bytes > 15_000_000);
        let mut request = export.clone();
        request.options.limit = Some(128);
        request.options.timeout = 20 * SECOND;
        let answer = fleet.run_query(0, &request).await;
        assert_eq!(answer.summary.status, Status::Complete);
        let answer = read_answer(response).await.unwrap();
        assert_eq!(answer.summary.status, Status::Complete);
        check_answer(&fleet, &export, &answer);
    });
}

#[test]
fn final_revision_keeps_the_nodes_that_a_failover_at_the_deadline_would_lose() {
    simulate(async {
        let fleet = Fleet::start(1, 5, 100).await;
        let mut request = with_revisions(build_search_request("*", Some(20)));
        request.options.timeout = 30 * SECOND;
        request.options.stall_timeout = Some(60 * SECOND);
        fleet.slow_down_scans(2, Duration::from_secs(3));
        fleet.set_fault(4, Fault::Pause, true);
        let pause_coordinator = async {
            sleep(Duration::from_millis(29_500)).await;
            fleet.set_fault(0, Fault::Pause, true);
        };
        let (revisions, ()) =
            join(run_with_revisions(&fleet, 0, &request), pause_coordinator).await;
        assert_eq!(list_incomplete_nodes(revisions.last().unwrap()), [4]);
    });
}

#[test]
fn node_that_recovers_in_a_later_round_is_asked() {
    simulate(async {
        let fleet = Fleet::start(1, 4, 300).await;
        let request = build_search_request("*", Some(2_000));
        fleet.slow_down_scans(2, Duration::from_secs(3));
        fleet.set_fault(3, Fault::Pause, true);
        let faults = async {
            // The wait for node 3 starts a probe, in which node 1 stalls after its first reply.
            sleep(Duration::from_millis(50)).await;
            fleet.set_fault(1, Fault::Pause, true);
            sleep(Duration::from_secs(4)).await;
            fleet.set_fault(1, Fault::Pause, false);
        };
        let (answer, ()) = join(fleet.run_query(0, &request), faults).await;
        check_answer(&fleet, &request, &answer);
        assert_eq!(answer.summary.status, Status::Partial);
    });
}

#[test]
fn node_that_computes_as_a_coordinator_or_relay_answers_other_queries() {
    const COMPUTATION: Duration = Duration::from_secs(3);
    // On 70 nodes, node 3 is a relay of coordinator 0, and a leaf of coordinator 20.
    for coordinator in [3, 0] {
        simulate(async {
            let fleet = Fleet::start(1, 70, 100).await;
            let request = build_search_request("error", Some(5));
            let engine = fleet.get_process(3).engine.clone();
            engine.set_closed(true);
            let run_other_query = async {
                sleep(COMPUTATION / 2).await;
                let other = fleet.run_query(20, &request).await;
                sleep(COMPUTATION / 2).await;
                engine.set_closed(false);
                other
            };
            let (delayed, other) =
                join(fleet.run_query(coordinator, &request), run_other_query).await;
            assert!(delayed.elapsed >= COMPUTATION && other.elapsed < COMPUTATION / 10);
            assert_eq!(
                [delayed.summary.status, other.summary.status],
                [Status::Complete; 2]
            );
        });
    }
}

#[test]
#[should_panic(expected = "a session outlives its silent coordinator")]
fn known_issue_1072_query_is_freed_10_s_after_its_coordinator_falls_silent() {
    for fault in [Fault::PowerLoss, Fault::CutOutbound] {
        simulate(async {
            let fleet = Fleet::start(1, 70, 100).await;
            fleet.slow_down_scans(20, Duration::from_secs(50));
            let request = build_search_request("error", Some(5));
            let _response = fleet.create_client("alice", [0]).run(request);
            sleep(Duration::from_secs(5)).await;
            assert_eq!(fleet.get_metrics(30).active_query_count.load(Relaxed), 1);
            fleet.set_fault(0, fault, true);
            sleep(Duration::from_millis(10_100)).await;
            for node in 1..70 {
                assert_eq!(
                    fleet.get_metrics(node).active_query_count.load(Relaxed),
                    0,
                    "a session outlives its silent coordinator"
                );
            }
        });
    }
}

#[test]
fn export_loses_no_node_when_any_agent_pauses_or_is_cut_off_for_20_s() {
    // Node 0 is the coordinator, node 3 a relay, and node 30 a leaf.
    for (node, fault) in [
        (0, Fault::Pause),
        (3, Fault::Pause),
        (30, Fault::CutInbound),
    ] {
        simulate(async {
            let fleet = Fleet::start(1, 70, 12_000).await;
            let request = build_search_request("*", None);
            let response = fleet.create_client("alice", [0]).run(request.clone());
            sleep(Duration::from_secs(1)).await;
            fleet.set_fault(node, fault, true);
            sleep(Duration::from_secs(20)).await;
            fleet.set_fault(node, fault, false);
            let answer = read_answer(response).await.unwrap();
            check_answer(&fleet, &request, &answer);
            assert_eq!(answer.list_losses(), []);
        });
    }
}

#[test]
fn node_that_is_cut_off_within_the_stall_timeout_keeps_its_session() {
    simulate(async {
        let fleet = Fleet::start(1, 4, 300).await;
        let mut request = build_search_request("*", Some(2_000));
        request.options.stall_timeout = Some(30 * SECOND);
        fleet.slow_down_scans(2, Duration::from_secs(3));
        let cut_node = async {
            sleep(Duration::from_secs(1)).await;
            fleet.set_fault(1, Fault::CutInbound, true);
            sleep(Duration::from_secs(29)).await;
            fleet.set_fault(1, Fault::CutInbound, false);
        };
        let (answer, ()) = join(fleet.run_query(0, &request), cut_node).await;
        assert_eq!(answer.summary.status, Status::Complete);
    });
}

#[test]
fn query_outlasts_two_pauses_of_its_only_coordinator() {
    simulate(async {
        let fleet = Fleet::start(1, 2, 100).await;
        fleet.slow_down_scans(1, Duration::from_secs(25));
        let request = build_search_request("*", Some(0));
        let pause_twice = async {
            for _ in 0..2 {
                sleep(Duration::from_millis(3_500)).await;
                fleet.set_fault(0, Fault::Pause, true);
                sleep(Duration::from_secs(6)).await;
                fleet.set_fault(0, Fault::Pause, false);
            }
        };
        let response = fleet.create_client("alice", [0]).run(request);
        let (answer, ()) = join(read_answer(response), pause_twice).await;
        assert_eq!(answer.unwrap().summary.status, Status::Complete);
    });
}
