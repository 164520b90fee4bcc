//! Paging, context lines, large traces, and clock offsets.

use crate::checker::check_answer;
use crate::fleet::*;
use crate::runtime::START_TIME;
use crate::store::{COLLISION_DISTANCE, Event, format_trace_id};
use insitu_cluster::Limits;
use insitu_model::coverage::NodeStatus;
use insitu_model::record::{Record, Status};
use insitu_model::request::{Operation, Request};
use insitu_query::time::{MILLISECOND, SECOND, Window};
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::sleep;

#[test]
fn export_resumes_after_the_last_record_when_coordinators_fail() {
    let mut traces_request = build_traces_request("{retry}");
    traces_request.options.limit = None;
    for request in [build_search_request("*", None), traces_request] {
        simulate(async {
            let fleet = Fleet::start(1, 5, 12_000).await;
            let (mut response, mut records) = (
                fleet.create_client("alice", 0..5).run(request.clone()),
                Vec::new(),
            );
            for (node, fault) in [(0, Fault::Pause), (1, Fault::Crash)] {
                for _ in 0..1_000 {
                    records.extend(response.next_record().await.unwrap());
                }
                fleet.set_fault(node, fault, true);
            }
            let mut answer = read_answer(response).await.unwrap();
            answer.records.splice(..0, records);
            assert_eq!(
                answer
                    .list_losses()
                    .iter()
                    .map(|loss| loss.0)
                    .collect::<Vec<_>>(),
                [0, 1]
            );
            check_answer(&fleet, &request, &answer);
        });
    }
}

/// Runs `request` on `fleet`, whose coordinator crashes after the first record.
async fn run_with_coordinator_crash(fleet: &Fleet, request: &Request) -> Answer {
    let client = fleet.create_client("alice", 0..fleet.nodes.len());
    let mut response = client.run(request.clone());
    let first = response.next_record().await.unwrap();
    fleet.set_fault(0, Fault::Crash, true);
    let mut answer = read_answer(response).await.unwrap();
    answer.records.splice(..0, first);
    answer
}

#[test]
fn resumed_traces_are_truncated_exactly_if_a_match_has_moved_ahead_of_the_cursor() {
    // Without the errors of the crashed node, traces that are newer than the cursor start to match.
    let cases = [
        ("{retry} and not {error}", Status::Truncated),
        ("{retry}", Status::Partial),
    ];
    for (pattern, expected) in cases {
        for until in [WINDOW.until, i64::MAX] {
            simulate(async {
                let fleet = Fleet::start(1, 5, 12_000).await;
                let mut request = build_traces_request(pattern);
                request.options.limit = None;
                request.window.until = until;
                let answer = run_with_coordinator_crash(&fleet, &request).await;
                assert_eq!(answer.summary.status, expected, "{pattern}");
                check_answer(&fleet, &request, &answer);
            });
        }
    }
}

#[test]
fn resumed_traces_are_truncated_if_repeated_ones_use_up_the_limit() {
    simulate(async {
        let fleet = Fleet::start(1, 5, 12_000).await;
        let mut request = build_traces_request("{retry}");
        request.options.limit = Some(5_000);
        let answer = run_with_coordinator_crash(&fleet, &request).await;
        let traces = answer.list_traces();
        let ids = BTreeSet::from_iter(traces.iter().map(|trace| &trace.trace_id));
        assert_eq!(ids.len(), traces.len());
        assert!(ids.len() < 5_000 && answer.summary.count.total > 5_000);
        assert_eq!(answer.summary.status, Status::Truncated);
    });
}

#[test]
fn export_of_long_lines_is_read_in_parts() {
    simulate(async {
        let (fleet, request) = (
            Fleet::start(2, 3, 600).await,
            build_search_request("*", None),
        );
        fleet.nodes[1].logs.padding.store(40_000, Relaxed);
        check_answer(&fleet, &request, &fleet.run_query(0, &request).await);
    });
}

#[test]
fn overlapping_context_lines_appear_once() {
    simulate(async {
        let fleet = Fleet::start(3, 3, 3_000).await;
        let request = build_request(
            Operation::Search {
                filter: "error".into(),
                context: 2,
            },
            None,
        );
        let answer = fleet.run_query(0, &request).await;
        check_answer(&fleet, &request, &answer);
        let mut expected = BTreeSet::new();
        for logs in fleet.nodes.iter().map(|node| &node.logs) {
            let has_error = |index: &usize| {
                logs.events
                    .iter()
                    .take(index + 3)
                    .skip(index.saturating_sub(2))
                    .any(|it| it.word == "error")
            };
            expected.extend(
                (0..logs.events.len())
                    .filter(has_error)
                    .map(|index| logs.get_key(index)),
            );
        }
        let mut actual: Vec<_> = answer
            .list_lines()
            .iter()
            .map(|line| line.key.clone())
            .collect();
        actual.sort();
        assert_eq!(actual, Vec::from_iter(expected));
    });
}

#[test]
fn context_asks_only_the_node_of_the_line() {
    simulate(async {
        let fleet = Fleet::start(4, 3, 100).await;
        fleet.set_fault(2, Fault::Crash, true);
        let operation = Operation::Context {
            key: fleet.nodes[1].logs.get_key(10),
            count: 2,
        };
        let answer = fleet
            .run_query(0, &build_request(operation, Some(100)))
            .await;
        let lines: Vec<_> = answer
            .list_lines()
            .iter()
            .map(|line| (line.position, line.is_context))
            .collect();
        assert_eq!(
            lines,
            [(12, true), (11, true), (10, false), (9, true), (8, true)]
        );
        assert_eq!(
            (
                answer.summary.status,
                answer.summary.coverage.nodes[2].status
            ),
            (Status::Complete, NodeStatus::Excluded)
        );
    });
}

#[test]
fn traces_with_one_fingerprint_are_neither_mixed_nor_matched_together() {
    simulate(async {
        let build_event = |(trace, index, word)| Event {
            time: WINDOW.since + index * SECOND / 2,
            trace,
            word,
        };
        let events = [
            vec![
                (0, 0, "retry"),
                (0, 1, "retry"),
                (1, 2, "retry"),
                (1, 3, "retry"),
            ],
            vec![
                (COLLISION_DISTANCE, 4, "retry"),
                (0, 8, "error"),
                (COLLISION_DISTANCE + 1, 9, "error"),
            ],
        ];
        let events = events
            .map(|events| events.into_iter().map(build_event).collect())
            .to_vec();
        let fleet = Fleet::new(5, events, Limits::default())
            .start_agents()
            .await;
        let answer = fleet.run_query(0, &build_traces_request(FLAGSHIP)).await;
        let traces: Vec<_> = answer
            .list_traces()
            .iter()
            .map(|trace| (trace.trace_id.clone(), trace.events.len()))
            .collect();
        assert_eq!(traces, [(format_trace_id(0), 3)]);
    });
}

#[test]
fn truncated_timeline_keeps_the_events_of_a_match() {
    simulate(async {
        let build_event = |index: i64, word| Event {
            time: WINDOW.since + index * 10 * SECOND,
            trace: 0,
            word,
        };
        let mut events = vec![
            (0..300)
                .map(|index| build_event(index, "retry"))
                .collect::<Vec<_>>();
            2
        ];
        events[1] = vec![build_event(299, "retry"), build_event(300, "error")];
        let fleet = Fleet::new(5, events, Limits::default())
            .start_agents()
            .await;
        let mut request = build_traces_request(FLAGSHIP);
        request.options.max_timeline_events = 50;
        let answer = fleet.run_query(0, &request).await;
        let trace = answer.list_traces()[0];
        assert_eq!(
            (
                answer.summary.status,
                trace.is_truncated,
                trace.events.len()
            ),
            (Status::Truncated, true, 50)
        );
        let matched: Vec<_> = trace
            .events
            .iter()
            .filter(|line| line.is_matched)
            .map(|line| line.content.get_text())
            .collect();
        assert_eq!(matched, [b"retry", b"retry", b"error"]);
        assert!(answer.summary.count.exact);
    });
}

#[test]
fn large_timeline_arrives_whole_and_in_file_order() {
    simulate(async {
        let events = (0..6_000)
            .map(|index| Event {
                time: WINDOW.since + index,
                trace: 0,
                word: "ok",
            })
            .collect();
        let fleet = Fleet::new(6, vec![Vec::new(), events], Limits::default())
            .start_agents()
            .await;
        let answer = fleet.run_query(0, &build_traces_request("{ok}")).await;
        assert!(
            answer.list_traces()[0]
                .events
                .iter()
                .map(|line| line.position)
                .eq(0..6_000)
        );
    });
}

#[test]
fn timelines_beyond_one_page_of_bytes_are_fetched_in_several() {
    simulate(async {
        let (fleet, request) = (
            Fleet::start(6, 4, 300).await,
            build_traces_request(FLAGSHIP),
        );
        fleet
            .nodes
            .iter()
            .for_each(|node| node.logs.padding.store(400_000, Relaxed));
        let answer = fleet.run_query(0, &request).await;
        assert_eq!(answer.summary.status, Status::Complete);
        check_answer(&fleet, &request, &answer);
    });
}

#[test]
fn measured_offsets_make_matches_certain_and_name_a_wrong_clock() {
    simulate(async {
        let (node_count, wrong_node) = (70, 69);
        let get_offset = |node| {
            if node == wrong_node {
                2 * SECOND
            } else {
                (node as i64 * 37 % 400 - 200) * MILLISECOND
            }
        };
        let mut events = vec![Vec::new(); node_count];
        for trace in 0..node_count {
            for (step, word) in ["retry", "retry", "error"].into_iter().enumerate() {
                let node = (trace + step * 11) % node_count;
                let time =
                    START_TIME + 5 * SECOND + step as i64 * 40 * MILLISECOND + get_offset(node);
                events[node].push(Event {
                    time,
                    trace: trace as u32,
                    word,
                });
            }
        }
        let mut fleet = Fleet::new(7, events, Limits::default());
        fleet
            .nodes
            .iter_mut()
            .enumerate()
            .for_each(|(index, node)| node.clock_offset = get_offset(index));
        let fleet = fleet.start_agents().await;
        sleep(Duration::from_secs(10)).await;
        let mut request = build_traces_request(FLAGSHIP);
        request.window = Window {
            since: WINDOW.since,
            until: i64::MAX,
        };
        let summary = fleet.run_query(5, &request).await.summary;
        assert_eq!((summary.count.total, summary.count.certain), (70, 70));
        assert!(
            matches!(&summary.notices[..], [notice] if notice.starts_with("node-69: clock is 20") && notice.contains("ms ahead")),
            "{:?}",
            summary.notices
        );

        for (node, record) in fleet
            .run_query(5, &build_request(Operation::Status, None))
            .await
            .records
            .iter()
            .enumerate()
        {
            let Record::Node(report) = record else {
                panic!("{record:?} is not a node")
            };
            let error = report.health.as_ref().unwrap().clock_offset.unwrap()
                - (get_offset(node) - get_offset(5));
            assert!(error.abs() <= 4 * MILLISECOND);
        }
    });
}

#[test]
fn offsets_are_precise_soon_after_a_start_on_busy_hosts() {
    simulate(async {
        let fleet = Fleet::new(1, generate_events(1, 9, 10), Default::default());
        fleet.switch.state.lock().latency_ms = 1..25;
        let fleet = fleet.start_agents().await;
        tokio::time::sleep(std::time::Duration::from_millis(1_500)).await;
        let request = build_request(Operation::Status, None);
        for coordinator in 0..9 {
            for record in fleet.run_query(coordinator, &request).await.records {
                let Record::Node(report) = record else {
                    panic!("{record:?} is not a node")
                };
                let offset = report.health.unwrap().clock_offset.unwrap();
                assert!(offset.abs() <= 3 * MILLISECOND, "{offset}");
            }
        }
    });
}
