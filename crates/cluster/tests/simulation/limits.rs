//! Overload, budgets, deadlines and cancellation.

use crate::checker::check_answer;
use crate::fleet::*;
use futures::future::join_all;
use insitu_cluster::Limits;
use insitu_model::coverage::GapReason;
use insitu_model::record::{Record, Status, Trace};
use insitu_model::request::Operation;
use insitu_query::time::SECOND;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::sleep;

const LONG_SCAN: Duration = Duration::from_secs(50);

async fn start_with_limits(node_count: usize, trace_count: u32, limits: Limits) -> Fleet {
    Fleet::new(1, generate_events(1, node_count, trace_count), limits)
        .start_agents()
        .await
}

/// The numbers of complete, refused and partial answers to 100 queries a second of `user_count` users, of which only
/// node 5 has much work.
async fn flood_one_node(user_count: usize) -> [usize; 3] {
    let fleet = &Fleet::start(1, 6, 50).await;
    let request = &build_traces_request(FLAGSHIP);
    fleet.slow_down_scans(5, Duration::from_secs(2));
    *fleet.get_process(5).computing_since.lock() = Some(tokio::time::Instant::now());
    let answers = join_all((0..600).map(async |index: usize| {
        sleep(Duration::from_millis(10 * index as u64)).await;
        let user = index % user_count;
        let client = fleet.create_client(&format!("user-{user}"), [user % 5]);
        let answer = read_answer(client.run(request.clone())).await.unwrap();
        if answer.summary.status == Status::Partial {
            assert_eq!(answer.list_losses(), [(5, GapReason::Overloaded)]);
            check_answer(fleet, request, &answer);
        }
        answer.summary.status
    }));
    let statuses = answers.await;
    [Status::Complete, Status::Refused, Status::Partial]
        .map(|status| statuses.iter().filter(|&&other| other == status).count())
}

#[test]
fn backlog_of_one_node_makes_its_coordinators_refuse_queries() {
    let [complete_count, refused_count, partial_count] = simulate(flood_one_node(5));
    assert!((16..=100).contains(&complete_count), "{complete_count}");
    assert_eq!((complete_count + refused_count, partial_count), (600, 0));
}

#[test]
fn full_backlog_of_many_users_is_shed_by_its_node() {
    let [complete_count, refused_count, partial_count] = simulate(flood_one_node(600));
    assert!(
        complete_count >= 64 && partial_count >= 200,
        "{complete_count}, {partial_count}"
    );
    assert_eq!(complete_count + refused_count + partial_count, 600);
}

#[test]
fn backlog_of_one_node_delays_no_user_whose_earlier_queries_only_wait_for_it() {
    simulate(async {
        let fleet = &Fleet::start(1, 6, 50).await;
        let request = &build_traces_request(FLAGSHIP);
        fleet.slow_down_scans(5, Duration::from_secs(20));
        *fleet.get_process(5).computing_since.lock() = Some(tokio::time::Instant::now());
        // Each of 20 users sends three queries, 5 s apart.
        let answers = join_all((0..60).map(async |index: usize| {
            sleep(Duration::from_millis(250 * index as u64)).await;
            let user = index % 20;
            let client = fleet.create_client(&format!("user-{user}"), [user % 5]);
            read_answer(client.run(request.clone())).await.unwrap()
        }));
        for answer in answers.await {
            assert_eq!(answer.summary.status, Status::Complete);
        }
    });
}

#[test]
fn overload_refuses_whole_queries_and_admits_a_new_user() {
    simulate(async {
        let (fleet, request) = (
            &Fleet::start(1, 6, 50).await,
            &build_traces_request(FLAGSHIP),
        );
        (0..6).for_each(|node| fleet.slow_down_scans(node, Duration::from_millis(200)));
        let answers = join_all((0..1_000).map(async |index: usize| {
            sleep(Duration::from_millis(5 * index as u64)).await;
            let user = if index % 100 == 99 {
                format!("user-{index}")
            } else {
                "alice".into()
            };
            read_answer(fleet.create_client(&user, [index % 6]).run(request.clone()))
                .await
                .unwrap()
        }));
        let answers = answers.await;
        let count = |status| {
            answers
                .iter()
                .filter(|answer| answer.summary.status == status)
                .count()
        };
        assert_eq!(count(Status::Complete) + count(Status::Refused), 1_000);
        assert!(
            count(Status::Complete) >= 200 && count(Status::Refused) >= 500,
            "{} complete",
            count(Status::Complete)
        );
        assert!(
            answers
                .iter()
                .skip(99)
                .step_by(100)
                .all(|answer| answer.summary.status == Status::Complete)
        );
        assert!(
            answers
                .iter()
                .all(|answer| (answer.summary.status == Status::Refused)
                    == answer.summary.retry_after_ms.is_some())
        );
    });
}

#[test]
fn user_with_a_flood_of_scans_delays_no_concurrent_queries_of_another() {
    simulate(async {
        let fleet = &Fleet::start(1, 6, 50).await;
        let request = &build_traces_request(FLAGSHIP);
        (0..6).for_each(|node| fleet.slow_down_scans(node, Duration::from_millis(200)));
        let run_queries = |user, count, interval_ms| {
            join_all((0..count).map(move |index: usize| async move {
                sleep(Duration::from_millis(interval_ms * index as u64)).await;
                let client = fleet.create_client(user, [index % 6]);
                let answer = read_answer(client.run(request.clone())).await.unwrap();
                answer.summary.status
            }))
        };
        let (flood, others) =
            tokio::join!(run_queries("alice", 1_000, 4), run_queries("bob", 16, 250));
        assert!(flood.contains(&Status::Refused));
        assert_eq!(others, [Status::Complete; 16]);
    });
}

#[test]
fn lasting_overload_refuses_at_once_and_keeps_answers_quick() {
    simulate(async {
        let (fleet, request) = (
            &Fleet::start(1, 6, 50).await,
            &build_traces_request(FLAGSHIP),
        );
        (0..6).for_each(|node| fleet.slow_down_scans(node, Duration::from_millis(100)));
        let client = &fleet.create_client("alice", [0]);
        let answers = join_all((0..1_500).map(async |index: u64| {
            sleep(Duration::from_millis(4 * index)).await;
            read_answer(client.run(request.clone())).await.unwrap()
        }));
        let answers = answers.await.split_off(1_000);
        for answer in &answers {
            let max_elapsed_ms = if answer.summary.status == Status::Refused {
                10
            } else {
                600
            };
            assert!(
                answer.elapsed <= Duration::from_millis(max_elapsed_ms),
                "{:?}",
                answer.elapsed
            );
        }
        assert!(
            answers
                .iter()
                .filter(|answer| answer.summary.status == Status::Complete)
                .count()
                >= 100
        );
    });
}

#[test]
fn queries_of_a_stalled_coordinator_do_not_block_admission() {
    simulate(async {
        let (fleet, request) = (Fleet::start(1, 4, 50).await, build_traces_request(FLAGSHIP));
        let client = fleet.create_client("alice", 0..4);
        let responses: Vec<_> = (0..16).map(|_| client.run(request.clone())).collect();
        sleep(Duration::from_millis(6)).await;
        assert_eq!(fleet.get_metrics(1).active_query_count.load(Relaxed), 16);
        fleet.set_fault(0, Fault::Pause, true);
        for answer in join_all(responses.into_iter().map(read_answer)).await {
            assert_eq!(answer.unwrap().list_losses(), [(0, GapReason::Stalled)]);
        }
        assert_eq!(
            fleet.run_query(2, &request).await.summary.status,
            Status::Partial
        );
    });
}

#[test]
fn export_that_loses_its_coordinator_is_not_refused_under_overload() {
    simulate(async {
        let fleet = start_with_limits(
            5,
            12_000,
            Limits {
                max_queries: 2,
                ..Limits::default()
            },
        )
        .await;
        let request = build_search_request("*", None);
        let mut export = fleet.create_client("alice", 0..5).run(request.clone());
        let first_record = export.next_record().await.unwrap();
        // A client whose buffer is full notices the crash only when its user reads again.
        sleep(Duration::from_secs(1)).await;
        fleet.set_fault(0, Fault::Crash, true);
        sleep(Duration::from_secs(20)).await;
        fleet.slow_down_scans(4, LONG_SCAN);
        let _others = ["bob", "carol", "dave", "erin"]
            .map(|user| fleet.create_client(user, [1]).run(request.clone()));
        sleep(Duration::from_secs(1)).await;
        assert_eq!(fleet.get_metrics(2).active_query_count.load(Relaxed), 4);
        fleet.slow_down_scans(4, Duration::ZERO);
        let mut answer = read_answer(export).await.unwrap();
        answer.records.splice(..0, first_record);
        assert_eq!(answer.summary.status, Status::Partial);
        check_answer(&fleet, &request, &answer);
    });
}

#[test]
fn tuple_budget_moves_since_for_the_whole_fleet() {
    simulate(async {
        let fleet = start_with_limits(
            4,
            1_000,
            Limits {
                max_join_tuples: 1_500,
                ..Limits::default()
            },
        )
        .await;
        let mut request = build_traces_request(FLAGSHIP);
        (request.window.until, request.options.lookback) = (WINDOW.since + 70 * SECOND, 5 * SECOND);
        let answer = fleet.run_query(0, &request).await;
        assert_eq!(
            (answer.summary.status, answer.summary.count.exact),
            (Status::Truncated, false)
        );
        let range = answer.summary.coverage.nodes[0].ranges[0];
        for node in &answer.summary.coverage.nodes {
            assert_eq!(
                (
                    node.ranges[0],
                    node.gaps[0].window.until,
                    node.gaps[0].reason
                ),
                (range, range.since, GapReason::Budget)
            );
        }
        assert!(answer.summary.returned > 0);
        check_answer(&fleet, &request, &answer);
        // The oracle lets a truncated answer return fewer traces than it counts.
        let limit = request.options.limit.unwrap_or(u64::MAX);
        assert_eq!(
            answer.summary.returned,
            answer.summary.count.total.min(limit)
        );
        request.window = range;
        let narrow_answer = fleet.run_query(0, &request).await;
        assert_eq!(narrow_answer.summary.status, Status::Complete);
        assert_eq!(
            answer.summary.count.total,
            narrow_answer.summary.count.total
        );
        let list_timelines = |answer: &Answer| {
            let traces = answer.list_traces().into_iter();
            // Only a timeline of the truncated answer can have lines in a gap.
            Vec::from_iter(traces.map(|trace| Trace {
                is_whole: false,
                ..trace.clone()
            }))
        };
        assert_eq!(list_timelines(&answer), list_timelines(&narrow_answer));
    });
}

#[test]
fn memory_budget_truncates_with_a_flag() {
    for owner_count in [1, 3] {
        simulate(async {
            let fleet = start_with_limits(
                4,
                1_000,
                Limits {
                    query_memory_bytes: 1_000,
                    ..Limits::default()
                },
            )
            .await;
            let mut request = build_traces_request(FLAGSHIP);
            request.options.plan.owner_count = Some(owner_count);
            let summary = fleet.run_query(0, &request).await.summary;
            assert_eq!(
                (summary.status, summary.count.exact),
                (Status::Truncated, false)
            );
            assert!(summary.reason.unwrap().contains("memory budget"));
        });
    }
}

#[test]
fn concurrent_joins_wait_for_memory_instead_of_failing() {
    simulate(async {
        let fleet = &start_with_limits(
            4,
            1_000,
            Limits {
                query_memory_bytes: 100_000,
                ..Limits::default()
            },
        )
        .await;
        let mut request = build_traces_request(FLAGSHIP);
        request.options.plan.owner_count = Some(4);
        for answer in join_all((0..12).map(|index| fleet.run_query(index % 4, &request))).await {
            assert_eq!(answer.summary.status, Status::Complete);
            check_answer(fleet, &request, &answer);
        }
    });
}

#[test]
fn deadline_and_interrupt_return_what_is_covered() {
    for (mut request, is_interrupted) in [
        (build_traces_request(FLAGSHIP), false),
        (build_search_request("ok", None), true),
    ] {
        simulate(async {
            let fleet = Fleet::start(2, 70, 500).await;
            fleet.slow_down_scans(43, LONG_SCAN);
            request.options.timeout = 2 * SECOND;
            let mut response = fleet.create_client("alice", [0]).run(request.clone());
            if is_interrupted {
                sleep(Duration::from_millis(400)).await;
                response.interrupt();
            }
            let answer = read_answer(response).await.unwrap();
            assert_eq!(
                (answer.summary.status, answer.list_losses()),
                (Status::Truncated, vec![(43, GapReason::Deadline)])
            );
            assert!(answer.summary.returned >= 20 && answer.elapsed < Duration::from_millis(2_100));
            check_answer(&fleet, &request, &answer);
        });
    }
}

#[test]
fn dropped_response_ends_the_query_on_every_node() {
    for delay_ms in (1..50).step_by(3) {
        simulate(async {
            let fleet = Fleet::new(3, generate_events(3, 70, 200), Limits::default())
                .start_agents_without_pings()
                .await;
            let mut request = build_traces_request(FLAGSHIP);
            request.options.plan.owner_count = Some(4);
            let response = fleet.create_client("alice", [0]).run(request);
            sleep(Duration::from_millis(delay_ms)).await;
            drop(response);
            sleep(Duration::from_millis(30)).await;
            fleet.assert_idle();
        });
    }
}

#[test]
fn client_that_stops_reading_holds_nothing_and_can_continue() {
    simulate(async {
        let (fleet, request) = (
            Fleet::start(4, 4, 12_000).await,
            build_search_request("*", None),
        );
        let response = fleet.create_client("alice", [0]).run(request.clone());
        sleep(Duration::from_secs(62)).await;
        fleet.assert_idle();
        let answer = read_answer(response).await.unwrap();
        assert_eq!(answer.summary.status, Status::Complete);
        check_answer(&fleet, &request, &answer);
    });
}

#[test]
fn listed_query_can_be_cancelled_from_another_agent() {
    simulate(async {
        let fleet = Fleet::start(5, 4, 50).await;
        fleet.slow_down_scans(2, LONG_SCAN);
        let response = fleet
            .create_client("bob", [1])
            .run(build_search_request("error", Some(5)));
        sleep(Duration::from_millis(100)).await;
        let listed = fleet
            .run_query(3, &build_request(Operation::ListQueries, None))
            .await
            .records;
        let [Record::Query(query)] = &listed[..] else {
            panic!("{listed:?} is not one query")
        };
        assert_eq!(
            (&*query.user, &*query.coordinator, &*query.text),
            ("bob", "node-1", "search error")
        );
        let cancel = build_request(
            Operation::Cancel {
                query_id: query.query_id,
            },
            None,
        );
        assert_eq!(fleet.run_query(0, &cancel).await.summary.count.total, 1);
        assert_eq!(
            read_answer(response).await.unwrap().summary.status,
            Status::Truncated
        );
    });
}

#[test]
fn cancel_also_ends_the_hedge_of_an_export() {
    simulate(async {
        let fleet = Fleet::start(5, 4, 12_000).await;
        fleet.slow_down_scans(2, Duration::from_secs(1));
        let client = fleet.create_client("bob", [0, 1]);
        let mut response = client.run(build_search_request("*", None));
        while !matches!(response.next_record().await.unwrap(), Some(Record::Line(_))) {}
        let cancel_export = async {
            let list_queries = build_request(Operation::ListQueries, None);
            let listed = fleet.run_query(3, &list_queries).await.records;
            let [Record::Query(query)] = &listed[..] else {
                panic!("{listed:?} is not one query")
            };
            fleet.set_fault(0, Fault::Pause, true);
            sleep(Duration::from_millis(1_200)).await;
            let query_id = query.query_id;
            let cancel = build_request(Operation::Cancel { query_id }, None);
            fleet.run_query(3, &cancel).await;
        };
        let (answer, ()) = tokio::join!(read_answer(response), cancel_export);
        let reason = answer.unwrap().summary.reason;
        assert_eq!(reason.as_deref(), Some("the query was interrupted"));
    });
}

#[test]
fn cancelled_export_with_a_blocked_reader_is_not_resumed() {
    simulate(async {
        let fleet = Fleet::start(5, 4, 12_000).await;
        let client = fleet.create_client("bob", [0]);
        let response = client.run(build_search_request("*", None));
        sleep(Duration::from_secs(10)).await;
        let list_queries = build_request(Operation::ListQueries, None);
        let listed = fleet.run_query(3, &list_queries).await.records;
        let [Record::Query(query)] = &listed[..] else {
            panic!("{listed:?} is not one query")
        };
        let query_id = query.query_id;
        let cancel = build_request(Operation::Cancel { query_id }, None);
        fleet.run_query(3, &cancel).await;
        // The coordinator's write reaches its timeout, so the client gets no summary from it.
        sleep(Duration::from_secs(62)).await;
        let summary = read_answer(response).await.unwrap().summary;
        assert_eq!(summary.status, Status::Truncated);
        assert!(summary.reason.unwrap().ends_with("the query was cancelled"));
    });
}

#[test]
fn paused_exports_stop_no_other_query_and_lose_no_line() {
    simulate(async {
        let limits = Limits {
            max_queries: 4,
            ..Limits::default()
        };
        let fleet = start_with_limits(2, 12_000, limits).await;
        let (export, mut responses) = (build_search_request("*", None), Vec::new());
        let list_queries = build_request(Operation::ListQueries, None);
        // Twice the 32 sessions from which a node is crowded.
        for index in 0..64 {
            let client = fleet.create_client(["bob", "carol", "dave"][index % 3], [0]);
            responses.push(client.run(export.clone()));
            sleep(Duration::from_millis(if index < 40 { 50 } else { 300 })).await;
            for request in [&list_queries, &build_search_request("*", Some(1))] {
                if index % 8 == 7 {
                    assert_eq!(
                        fleet.run_query(0, request).await.summary.status,
                        Status::Complete
                    );
                }
            }
        }
        sleep(Duration::from_secs(10)).await;
        assert_eq!(fleet.run_query(0, &list_queries).await.records.len(), 8);
        let mut statuses = Vec::new();
        for response in responses.into_iter().step_by(7) {
            let answer = read_answer(response).await.unwrap();
            if answer.summary.status != Status::Refused {
                check_answer(&fleet, &export, &answer);
                statuses.push(answer.summary.status);
            }
        }
        assert!(
            statuses.len() > 4 && statuses.iter().all(|&it| it == Status::Complete),
            "{statuses:?}"
        );
    });
}
