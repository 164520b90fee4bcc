//! Large aggregates wait for each other's memory.

use crate::checker::check_answer;
use crate::fleet::*;
use crate::revisions::with_revisions;
use crate::store::Event;
use futures::future::{join, join_all};
use insitu_client::Response;
use insitu_cluster::Limits;
use insitu_model::aggregate::{AggregateSpec, GroupBy};
use insitu_model::causes::Analysis;
use insitu_model::coverage::GapReason;
use insitu_model::record::{Record, Status};
use insitu_model::request::{Operation, Request};
use insitu_query::time::SECOND;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// A node's aggregate takes about 2 MB. An agent has memory for one, and can keep no reply.
async fn start_fleet() -> Fleet {
    let limits = Limits {
        query_memory_bytes: 4_000_000,
        ..Limits::default()
    };
    let fleet = Fleet::new(1, generate_events(1, 4, 1_800), limits);
    fleet.start_agents().await
}

fn build_large_request() -> Request {
    let operation = Operation::Stats {
        filter: "*".into(),
        aggregate: AggregateSpec {
            by: GroupBy::Fields(vec!["offset".into()]),
            ..AggregateSpec::default()
        },
    };
    build_request(operation, Some(100))
}

async fn read_final_revision(mut response: Response) -> Answer {
    let (started, mut records) = (Instant::now(), Vec::new());
    loop {
        match response.next_record().await.unwrap().unwrap() {
            Record::Summary(summary) if summary.is_final => {
                return Answer {
                    records,
                    summary: *summary,
                    elapsed: started.elapsed(),
                };
            }
            Record::Summary(_) => records.clear(),
            record => records.push(record),
        }
    }
}

#[track_caller]
fn check_rows(fleet: &Fleet, answer: &Answer) {
    let event_counts = fleet.nodes.iter().map(|node| node.logs.events.len() as u64);
    let counts = Vec::from_iter(answer.records.iter().filter_map(|record| match record {
        Record::Row(row) => Some(row.count),
        _ => None,
    }));
    assert_eq!(answer.summary.status, Status::Complete);
    assert_eq!(Some(counts.len() as u64), event_counts.clone().max());
    assert_eq!(counts.iter().sum::<u64>(), event_counts.sum::<u64>());
}

#[test]
fn aggregates_that_do_not_fit_together_are_all_exact() {
    for (has_revisions, has_slices) in [(false, false), (false, true), (true, false), (true, true)]
    {
        simulate(async {
            let fleet = start_fleet().await;
            for node in 0..4 {
                let duration = Duration::from_millis(350 + 100 * node as u64);
                fleet.remove_index(node, usize::from(has_slices) * 40_000_000, duration);
            }
            let mut request = build_large_request();
            request.options.plan.flat_fan_out = Some(has_slices);
            if has_revisions {
                request = with_revisions(request);
            }
            let run_query = |index: usize| {
                read_final_revision(
                    fleet
                        .create_client("alice", [index % 2])
                        .run(request.clone()),
                )
            };
            for query_count in [1, 6] {
                for answer in join_all((0..query_count).map(run_query)).await {
                    check_rows(&fleet, &answer);
                }
            }
            sleep(Duration::from_secs(11)).await;
            fleet.assert_idle();
        });
    }
}

#[test]
fn aggregate_that_waits_for_a_node_gives_way_to_another() {
    for is_paused in [true, false] {
        simulate(async {
            let fleet = start_fleet().await;
            fleet.set_fault(3, Fault::Pause, is_paused);
            fleet.slow_down_scans(3, Duration::from_secs(10));
            let mut holder = build_large_request();
            holder.options.stall_timeout = Some(30 * SECOND);
            let run_other_query = async {
                sleep(Duration::from_secs(1)).await;
                let mut request = build_large_request();
                request.options.nodes = Some("node:node-1".into());
                request.options.timeout = 2 * SECOND;
                assert_eq!(
                    fleet.run_query(0, &request).await.summary.status,
                    Status::Complete
                );
                fleet.set_fault(3, Fault::Pause, false);
            };
            let (answer, ()) = join(fleet.run_query(0, &holder), run_other_query).await;
            check_rows(&fleet, &answer);
        });
    }
}

#[test]
fn aggregates_that_cannot_all_finish_in_time_are_truncated() {
    simulate(async {
        let fleet = start_fleet().await;
        (0..4).for_each(|node| fleet.slow_down_scans(node, Duration::from_secs(1)));
        let mut request = build_large_request();
        request.options.timeout = 10 * SECOND;
        let answers = join_all((0..12).map(|_| fleet.run_query(0, &request))).await;
        let (truncated, others): (Vec<_>, Vec<_>) = answers
            .iter()
            .partition(|answer| answer.summary.status == Status::Truncated);
        assert!(!truncated.is_empty());
        for answer in truncated {
            assert!(answer.summary.reason.is_some() && !answer.summary.count.exact);
            assert!(answer.elapsed < Duration::from_secs(16));
        }
        others.iter().for_each(|answer| check_rows(&fleet, answer));
    });
}

/// A node can keep all five replies, and the coordinator cannot hold all five results.
#[test]
fn aggregates_that_reach_their_timeout_together_keep_the_finished_nodes() {
    check_coverage_at_timeout(5, Duration::ZERO);
}

#[test]
fn nodes_repeat_the_scans_whose_replies_were_discarded_at_the_timeout() {
    check_coverage_at_timeout(12, Duration::from_millis(300));
}

#[test]
#[should_panic(expected = "a finished node is lost")]
fn known_issue_1132_many_long_aggregates_keep_the_finished_nodes_at_their_timeout() {
    check_coverage_at_timeout(12, Duration::from_secs(6));
}

fn check_coverage_at_timeout(query_count: usize, scan_duration: Duration) {
    simulate(async {
        let fleet = Fleet::new(
            1,
            vec![
                vec![
                    Event {
                        time: WINDOW.since,
                        trace: 0,
                        word: "ok"
                    };
                    5_000
                ];
                4
            ],
            Limits {
                query_memory_bytes: 156_000_000,
                ..Limits::default()
            },
        )
        .start_agents()
        .await;
        let timeout = Duration::from_secs(5) + scan_duration * query_count as u32;
        (0..3).for_each(|node| fleet.slow_down_scans(node, scan_duration));
        fleet.slow_down_scans(3, 6 * timeout);
        let mut request = build_large_request();
        request.options.timeout = timeout.as_micros() as i64;
        for answer in join_all((0..query_count).map(|_| fleet.run_query(0, &request))).await {
            assert_eq!(
                answer.list_losses(),
                [(3, GapReason::Deadline)],
                "a finished node is lost"
            );
        }
    });
}

#[test]
fn patterns_return_the_rough_count_if_the_exact_one_misses_the_timeout() {
    for (has_revisions, has_slices) in [(false, false), (false, true), (true, false), (true, true)]
    {
        simulate(async {
            let fleet = start_fleet().await;
            for node in 0..4 {
                let byte_count = usize::from(has_slices) * 40_000_000;
                fleet.remove_index(node, byte_count, Duration::from_secs(20));
            }
            let mut request = build_search_request("*", Some(100));
            request.options.analysis = Some(Analysis::Patterns {
                new_since: None,
                includes_possible: false,
            });
            request.options.timeout = 1_000 * SECOND;
            if has_revisions {
                request = with_revisions(request);
            }
            let client = fleet.create_client("alice", [0]);
            let exact = read_final_revision(client.run(request.clone())).await;
            assert_eq!(exact.summary.status, Status::Complete);
            for share in [0.6, 0.75, 0.9] {
                let timeout = exact.elapsed.mul_f64(share);
                request.options.timeout = timeout.as_micros() as i64;
                let rough = read_final_revision(client.run(request.clone())).await;
                let case = (has_revisions, has_slices, timeout);
                assert_eq!(rough.list_losses(), [], "{case:?}");
                assert_eq!(
                    rough.summary.count.total, exact.summary.count.total,
                    "{case:?}"
                );
                assert_eq!(rough.summary.status, Status::Truncated, "{case:?}");
                assert!(rough.elapsed < timeout + Duration::from_secs(2), "{case:?}");
            }
        });
    }
}

#[test]
fn brief_silences_do_not_make_aggregates_give_way_for_ever() {
    simulate(async {
        let fleet = start_fleet().await;
        fleet.slow_down_scans(3, Duration::from_secs(2));
        let request = build_large_request();
        let pause_repeatedly = async {
            for is_paused in [true, false].repeat(100) {
                fleet.set_fault(3, Fault::Pause, is_paused);
                sleep(Duration::from_millis(350)).await;
            }
        };
        let queries = join_all((0..3).map(|_| fleet.run_query(0, &request)));
        for answer in join(queries, pause_repeatedly).await.0 {
            check_rows(&fleet, &answer);
        }
    });
}

#[test]
fn concurrent_aggregates_and_joins_are_exact_within_one_memory_limit() {
    simulate(async {
        let fleet = start_fleet().await;
        (0..4).for_each(|node| fleet.slow_down_scans(node, Duration::from_millis(100)));
        let (aggregate, mut traces) = (build_large_request(), build_traces_request("{*}"));
        traces.options.plan.owner_count = Some(2);
        let aggregates = join_all((0..6).map(|_| fleet.run_query(0, &aggregate)));
        let joins = join_all((0..16).map(|_| fleet.run_query(0, &traces)));
        let (aggregates, joins) = join(aggregates, joins).await;
        (aggregates.iter()).for_each(|answer| check_rows(&fleet, answer));
        for answer in joins {
            assert_eq!(answer.summary.status, Status::Complete);
            check_answer(&fleet, &traces, &answer);
        }
        let peaks = [0, 1, 2, 3].map(|node| fleet.get_memory_usage(node).peak_reserved_bytes);
        assert!(peaks.iter().all(|&peak| peak <= 4_000_000), "{peaks:?}");
    });
}

#[test]
fn ranking_of_too_many_groups_is_complete_only_if_it_is_exact() {
    simulate(async {
        // About 27,000 groups of equal counts, of which an aggregate holds 8,000.
        let fleet = Fleet::start(1, 2, 12_000).await;
        (0..2).for_each(|node| fleet.slow_down_scans(node, Duration::from_secs(1)));
        let mut request = build_large_request();
        if let Operation::Stats { aggregate, .. } = &mut request.operation {
            aggregate.top = Some(3);
        }
        let mut answers = Vec::new();
        for seconds in [600, 9, 7, 5] {
            request.options.timeout = seconds * SECOND;
            answers.push(fleet.run_query(0, &request).await);
        }
        assert_eq!(answers[0].summary.status, Status::Complete);
        let reason = answers[3].summary.reason.as_deref().unwrap_or_default();
        assert!(reason.starts_with("too many groups to rank"), "{reason}");
        for answer in answers
            .iter()
            .filter(|it| it.summary.status == Status::Complete)
        {
            assert_eq!(answer.records, answers[0].records);
        }
    });
}

#[test]
fn ranking_goes_on_after_one_slow_scan() {
    for slow_second in [3, 4] {
        simulate(async {
            let fleet = &Fleet::start(1, 2, 30_000).await;
            let set_latency = |seconds| fleet.slow_down_scans(1, Duration::from_secs(seconds));
            let mut request = build_large_request();
            if let Operation::Stats { aggregate, .. } = &mut request.operation {
                aggregate.top = Some(3);
            }
            request.options.timeout = 60 * SECOND;
            set_latency(1);
            let slow_down_once = async {
                sleep(Duration::from_millis(1_000 * slow_second + 500)).await;
                set_latency(15);
                sleep(Duration::from_secs(2)).await;
                set_latency(1);
            };
            let (answer, ()) = join(fleet.run_query(0, &request), slow_down_once).await;
            assert_eq!(answer.summary.status, Status::Complete, "{slow_second}");
        });
    }
}

#[test]
fn series_past_the_size_limit_is_exact_or_marked() {
    const EVENT_COUNT: u32 = 150_000;
    const STEP: i64 = SECOND / 50;
    simulate(async {
        let build_event = |trace: u32| Event {
            time: WINDOW.since + i64::from(trace) * STEP,
            trace,
            word: "ok",
        };
        let events = vec![(0..EVENT_COUNT).map(build_event).collect()];
        let fleet = (Fleet::new(1, events, Limits::default()).start_agents()).await;
        let operation = Operation::Stats {
            filter: "*".into(),
            aggregate: AggregateSpec {
                step: Some(STEP),
                ..AggregateSpec::default()
            },
        };
        let mut request = build_request(operation, Some(100));
        fleet.slow_down_scans(0, Duration::from_secs(1));
        for (seconds, expected_status) in [(60, Status::Complete), (2, Status::Truncated)] {
            request.options.timeout = seconds * SECOND;
            let answer = fleet.run_query(0, &request).await;
            assert_eq!(answer.summary.status, expected_status);
            let is_exact = |it: &&Record| matches!(it, Record::Row(row) if !row.is_partial);
            let expected_count = u32::from(expected_status == Status::Complete) * EVENT_COUNT;
            let exact_count = answer.records.iter().filter(is_exact).count();
            assert_eq!(exact_count as u32, expected_count);
        }
    });
}
