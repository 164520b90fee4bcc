//! A node that a query reaches late adds nothing from the time that the other nodes have not searched.

use crate::checker::check_answer;
use crate::fleet::*;
use crate::revisions::{run_with_revisions, with_revisions};
use crate::runtime::START_TIME;
use crate::store::Event;
use insitu_cluster::Limits;
use insitu_model::aggregate::AggregateSpec;
use insitu_model::coverage::GapReason;
use insitu_model::record::{Record, Status};
use insitu_model::request::{Operation, Request};
use insitu_protocol::runtime::{Runtime, to_duration};
use insitu_query::Micros;
use insitu_query::time::{MILLISECOND, SECOND};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::sleep;

const PERIOD: Micros = 200 * MILLISECOND;
const EARLIER_TRACE_COUNT: u32 = 10;

/// Every node logs an error of one new trace in each `PERIOD`, for 30 s.
fn create_fleet(seed: u64, clock_offsets: &[Micros]) -> Fleet {
    let list_events = |offset: &Micros| {
        Vec::from_iter((0..150).map(|trace: u32| Event {
            time: START_TIME
                + offset
                + (Micros::from(trace) - Micros::from(EARLIER_TRACE_COUNT)) * PERIOD
                + PERIOD / 2,
            trace,
            word: "error",
        }))
    };
    let mut fleet = Fleet::new(
        seed,
        clock_offsets.iter().map(list_events).collect(),
        Limits::default(),
    );
    for (node, &offset) in fleet.nodes.iter_mut().zip(clock_offsets) {
        node.clock_offset = offset;
    }
    fleet.with_growing_logs()
}

fn open_window(mut request: Request) -> Request {
    request.window.until = Micros::MAX;
    request.options.stall_timeout = Some(30 * SECOND);
    request
}

async fn run_with_fault(
    fleet: &Fleet,
    request: &Request,
    (node, fault): (usize, Fault),
    duration: Duration,
) -> Answer {
    fleet.set_fault(node, fault, true);
    let end_fault = async {
        sleep(duration).await;
        fleet.set_fault(node, fault, false);
    };
    tokio::join!(fleet.run_query(0, request), end_fault).0
}

#[test]
fn late_node_adds_no_lines_from_after_the_start() {
    for seed in 0..48 {
        simulate(async {
            let mut rng = StdRng::seed_from_u64(seed);
            let node_count = [3, 5, 40][rng.random_range(0..3)];
            let offsets =
                Vec::from_iter((0..node_count).map(|_| rng.random_range(-200..200) * MILLISECOND));
            let fleet = create_fleet(seed, &offsets).start_agents().await;
            let stats = Operation::Stats {
                filter: "error".into(),
                aggregate: AggregateSpec::default(),
            };
            let requests = [
                build_search_request("error", Some(20)),
                build_request(stats, None),
                build_traces_request("{error}"),
            ];
            let request = open_window(requests[seed as usize % 3].clone());
            let fault = (
                rng.random_range(1..node_count),
                [Fault::Pause, Fault::HungDisk][rng.random_range(0..2)],
            );
            let duration = Duration::from_millis(rng.random_range(100..20_000));
            let answer = run_with_fault(&fleet, &request, fault, duration).await;
            assert_eq!(answer.summary.status, Status::Complete, "seed {seed}");
            check_answer(&fleet, &request, &answer);
            let counted_node_count = if seed % 3 == 2 { 1 } else { node_count as u64 };
            let min_count = u64::from(EARLIER_TRACE_COUNT) * counted_node_count;
            let max_count = min_count + 4 * counted_node_count.min(8);
            let count = answer.summary.count.total;
            assert!(
                (min_count..=max_count).contains(&count),
                "seed {seed}: {count}"
            );
        });
    }
}

#[test]
fn measured_clock_that_is_far_off_loses_no_line() {
    for offsets in [
        [0, 0, 40 * SECOND],
        [0, 0, -40 * SECOND],
        [-40 * SECOND, 0, 0],
        [40 * SECOND, 0, 0],
    ] {
        simulate(async {
            let fleet = create_fleet(1, &offsets).start_agents().await;
            let request = open_window(build_search_request("error node:node-2", None));
            let answer =
                run_with_fault(&fleet, &request, (2, Fault::Pause), Duration::from_secs(10)).await;
            let summary = answer.summary;
            assert_eq!(
                (summary.status, summary.count.total),
                (Status::Complete, 13),
                "{offsets:?}"
            );
        });
    }
}

/// Bug 1801. The paused machine is the coordinator, a relay or a leaf, and its wall clock may stay behind too.
#[test]
fn paused_machine_hides_no_line_that_was_on_disk() {
    for seed in 0..48 {
        simulate(async {
            let mut rng = StdRng::seed_from_u64(seed);
            let node_count = [3, 70][rng.random_range(0..2)];
            let fleet = create_fleet(seed, &vec![0; node_count]);
            let fleet = fleet.start_agents().await;
            let node = [0, rng.random_range(0..node_count)][rng.random_range(0..2)];
            let pause = rng.random_range(600..8_000) * MILLISECOND;
            let process = fleet.get_process(node);
            fleet.set_fault(node, Fault::Pause, true);
            sleep(to_duration(pause)).await;
            *process.monotonic_lag.lock() += pause;
            if rng.random_bool(0.3) {
                *process.clock_offset.lock() -= pause;
            }
            fleet.set_fault(node, Fault::Pause, false);
            sleep(Duration::from_millis(rng.random_range(0..18_000))).await;
            // A long first round keeps the coordinator from telling a wrong age by its own timer.
            let reader = (node + 1) % node_count;
            let latency = Duration::from_secs(rng.random_range(0..2) * 5);
            *fleet.get_process(reader).store_latency.lock() += latency;
            let mut request = open_window(build_search_request("error", None));
            request.options.timeout = 600 * SECOND;
            let start = fleet.get_process(reader).get_time();
            let answer = fleet.run_query(0, &request).await;
            let mut line_counts = vec![0; node_count];
            for record in &answer.records {
                if let Record::Line(line) = record {
                    line_counts[line.key.node["node-".len()..].parse::<usize>().unwrap()] += 1;
                }
            }
            let min_count = (start - START_TIME) / PERIOD + Micros::from(EARLIER_TRACE_COUNT);
            // The simulated store of the paused machine shows its lines by its own wall clock.
            line_counts.remove(node);
            assert!(
                line_counts.iter().all(|&count| count >= min_count),
                "seed {seed}: {line_counts:?} against {min_count}"
            );
        });
    }
}

#[test]
fn late_node_has_a_gap_if_its_caller_cannot_state_the_age() {
    for (pause_seconds, is_complete) in [(0, true), (5, false)] {
        simulate(async {
            let mut fleet = create_fleet(1, &[0, 0, 0]);
            fleet.nodes[0].feature_level = insitu_protocol::QUERY_AGE_LEVEL - 1;
            let fleet = fleet.start_agents().await;
            let request = open_window(build_search_request("error", None));
            let pause = Duration::from_secs(pause_seconds);
            let answer = run_with_fault(&fleet, &request, (2, Fault::Pause), pause).await;
            assert_eq!(answer.summary.status == Status::Complete, is_complete);
            assert!(answer.list_losses().iter().all(|loss| loss.0 == 2));
        });
    }
}

/// Bug 2006.
#[test]
fn late_node_with_idle_logs_needs_no_age_from_its_caller() {
    simulate(async {
        let mut fleet = Fleet::new(1, generate_events(1, 3, 10), Limits::default());
        fleet.nodes[0].feature_level = insitu_protocol::QUERY_AGE_LEVEL - 1;
        let fleet = fleet.with_growing_logs().start_agents().await;
        let request = open_window(build_search_request("error", None));
        let pause = Duration::from_secs(5);
        let answer = run_with_fault(&fleet, &request, (2, Fault::Pause), pause).await;
        assert_eq!(answer.summary.status, Status::Complete);
    });
}

#[test]
fn unmeasured_clock_loses_no_line_and_is_an_ambiguous_gap_if_it_is_far_behind() {
    for offset in [5 * SECOND, -5 * SECOND, 300 * MILLISECOND] {
        simulate(async {
            let fleet = create_fleet(1, &[0, 0, offset])
                .start_agents_without_pings()
                .await;
            let answer = fleet
                .run_query(0, &open_window(build_search_request("error", None)))
                .await;
            let expected =
                Vec::from_iter((offset < -CLOCK_SKEW).then_some((2, GapReason::Ambiguous)));
            assert_eq!(answer.list_losses(), expected);
            let expected_count = 3 * u64::from(EARLIER_TRACE_COUNT);
            assert_eq!(answer.summary.count.total, expected_count, "{offset}");
        });
    }
}

/// The simulated agents have no state directory, and so no bounds of their first snapshots.
#[test]
fn resumed_query_adds_no_lines_from_after_its_first_start() {
    const TRACE_COUNT: u32 = 12_000;
    simulate(async {
        let mut events = generate_events(4, 4, TRACE_COUNT);
        events[2].extend((0..50).map(|index| Event {
            time: START_TIME + Micros::from(5 + index) * SECOND,
            trace: TRACE_COUNT + index,
            word: "ok",
        }));
        let fleet = Fleet::new(4, events, Limits::default()).with_growing_logs();
        let fleet = fleet.start_agents().await;
        let mut request = open_window(build_traces_request("{retry or error or ok}"));
        request.options.limit = None;
        let response = fleet.create_client("alice", [0]).run(request.clone());
        sleep(Duration::from_secs(62)).await;
        let answer = read_answer(response).await.unwrap();
        assert!(fleet.get_metrics(0).coordinated_query_count.load(Relaxed) > 1);
        let summary = &answer.summary;
        assert_eq!(
            (summary.status, summary.count.total),
            (Status::Complete, TRACE_COUNT.into()),
            "{:?}",
            summary.reason
        );
        check_answer(&fleet, &request, &answer);
    });
}

#[test]
fn late_node_has_a_gap_under_a_coordinator_of_the_base_level() {
    for (pause_seconds, expected) in [(0, vec![]), (5, vec![(2, GapReason::Ambiguous)])] {
        simulate(async {
            let mut fleet = create_fleet(1, &[0, 3 * SECOND, 0, 0]);
            fleet.nodes[0].feature_level = insitu_protocol::BASE_LEVEL;
            let fleet = fleet.start_agents().await;
            let request = open_window(build_search_request("error", None));
            let pause = Duration::from_secs(pause_seconds);
            let answer = run_with_fault(&fleet, &request, (2, Fault::Pause), pause).await;
            assert_eq!(answer.list_losses(), expected);
        });
    }
}

/// Bug 1806. An agent of 0.4.0 takes its unmeasured clock for right.
#[test]
fn later_revision_keeps_the_gap_of_an_unmeasured_clock() {
    simulate(async {
        let mut fleet = create_fleet(1, &[0, 0, 4 * SECOND]);
        fleet.nodes[2].feature_level = insitu_protocol::QUERY_AGE_LEVEL - 1;
        let fleet = fleet.start_agents_without_pings().await;
        let request = with_revisions(open_window(build_search_request("error", Some(20))));
        fleet.set_fault(1, Fault::Pause, true);
        let resume_node = async {
            sleep(Duration::from_secs(5)).await;
            fleet.set_fault(1, Fault::Pause, false);
        };
        let revisions = tokio::join!(run_with_revisions(&fleet, 0, &request), resume_node).0;
        assert!(revisions.len() > 1);
        for answer in revisions {
            assert!(answer.list_losses().contains(&(2, GapReason::Ambiguous)));
        }
    });
}

/// Bug 1907.
#[test]
fn ranges_of_a_resumed_query_do_not_depend_on_the_clock_of_the_client() {
    simulate(async {
        let mut fleet = Fleet::new(4, generate_events(4, 4, 12_000), Limits::default());
        fleet.client_clock_offset = -120 * SECOND;
        let fleet = fleet.with_growing_logs().start_agents().await;
        let mut request = open_window(build_traces_request("{retry or error or ok}"));
        request.options.limit = None;
        let response = fleet.create_client("alice", [0]).run(request);
        sleep(Duration::from_secs(62)).await;
        let coverage = read_answer(response).await.unwrap().summary.coverage;
        assert!(fleet.get_metrics(0).coordinated_query_count.load(Relaxed) > 1);
        for node in &coverage.nodes {
            assert!(node.ranges.last().unwrap().until >= START_TIME, "{node:?}");
        }
    });
}
