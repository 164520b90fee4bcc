//! An answer that a fault, a limit or an interrupt has cut says so, and is right for what it claims.

use crate::exports::{run_export, start_query};
use crate::support::{ALL_TIME, FLEET_START, Fixture, share_machine};
use insitu_testkit::answer::{Certainty, NodeStatus, Status};
use insitu_testkit::time::{MILLISECOND, SECOND, get_current_time};
use insitu_testkit::{Answer, Operation, Query, ScriptedLogs, wait_until};
use rustix::process::{Signal, kill_process};
use std::fs;
use std::thread::{self, sleep};
use std::time::Duration;

const NODES: [&str; 3] = ["alpha", "beta", "gamma"];
/// Makes a small cluster use relays and several owners.
pub const RELAY_PLAN: [&str; 3] = [
    "--plan-flat-fan-out=false",
    "--plan-direct-shuffle=false",
    "--plan-owner-count=3",
];

/// Each trace has the events `start`, `work` and `end`, a second apart, on three consecutive nodes.
pub fn create_logs(nodes: &[impl AsRef<str>], trace_count: usize) -> ScriptedLogs {
    let mut logs = ScriptedLogs::new(nodes).unwrap();
    for trace in 0..trace_count {
        for (step, message) in ["start", "work", "end"].into_iter().enumerate() {
            let time = FLEET_START + trace as i64 * 10 * MILLISECOND + step as i64 * SECOND;
            logs.add_event(
                nodes[(trace + step) % nodes.len()].as_ref(),
                time,
                trace,
                message,
            );
        }
    }
    logs
}

pub fn list_nodes(node_count: usize) -> Vec<String> {
    (0..node_count)
        .map(|index| format!("host-{index}"))
        .collect()
}

/// One query of each kind.
pub fn build_queries(arguments: &[&str]) -> Vec<Query> {
    let queries = [
        Query::search("start or end", ALL_TIME),
        Query::new(
            Operation::Stats {
                filter: "work".into(),
            },
            ALL_TIME,
        ),
        Query::traces("{start} then {end}", ALL_TIME),
        Query::traces("{start} and not {work}", ALL_TIME),
        Query::trace(&ScriptedLogs::format_trace_id(0), ALL_TIME),
    ];
    queries.map(|query| query.with_arguments(arguments)).into()
}

pub fn get_node_state<'a>(answer: &'a Answer, name: &str) -> (NodeStatus, Option<&'a str>) {
    let nodes = &answer.summary.coverage.nodes;
    let node = nodes.iter().find(|node| node.node == name).unwrap();
    (node.status, node.reason.as_deref())
}

#[test]
fn interrupted_or_cancelled_export_is_truncated() {
    let _machine = share_machine();
    let logs = create_logs(&NODES, 70_000);
    let fixture = Fixture::start_scripted(&logs);
    let client = &fixture.cluster.client;
    for query in [
        Query::search("*", ALL_TIME),
        Query::traces("{start}", ALL_TIME),
    ] {
        let query = query.with_limit(None);
        let export = start_query(client, &query);
        let pid = export.get_pid();
        let interrupted =
            export.finish_after_first_record(|| kill_process(pid, Signal::INT).unwrap());
        let cancelled = run_export(client, &query, || {
            let running = client.run_ndjson(&["queries"]).unwrap().other_records;
            let id = running[0]["query_id"].as_str().unwrap();
            assert_eq!(client.run(&["cancel", id]).unwrap().exit_code, 0);
        });
        for answer in [interrupted, cancelled] {
            fixture.reference.check_claims(&query, &answer).unwrap();
            assert_eq!(answer.summary.status, Status::Truncated, "{query}");
        }
    }
}

#[test]
fn unreadable_file_is_a_gap() {
    let _machine = share_machine();
    let nodes = list_nodes(4);
    let logs = create_logs(&nodes, 30);
    let reference = logs.write_files().unwrap();
    let encodings: [fn(String) -> Vec<u8>; 3] = [
        |text| {
            format!("\u{feff}{text}")
                .encode_utf16()
                .flat_map(u16::to_le_bytes)
                .collect()
        },
        |text| [b"\xfd7zXZ\0\0\x04", &text.as_bytes()[..100]].concat(),
        |text| [b"\x1f\x8b\x08\0\0\0\0\0\0\x03\xff\xff", text.as_bytes()].concat(),
    ];
    for (node, encode) in nodes.iter().zip(encodings) {
        let path = logs.get_log_path(node);
        fs::write(&path, encode(fs::read_to_string(&path).unwrap())).unwrap();
    }
    let fixture = Fixture::start_with_reference(logs.get_directory(), reference);
    for query in build_queries(&[]) {
        let answer = fixture.check_claims(&query.with_limit(Some(0)));
        for node in &nodes[1..3] {
            assert_eq!(
                get_node_state(&answer, node).0,
                NodeStatus::Partial,
                "{node}"
            );
        }
    }
}

#[test]
fn absence_that_a_dead_node_may_refute_is_possible() {
    let _machine = share_machine();
    let logs = create_logs(&NODES, 30);
    let mut fixture = Fixture::start_scripted(&logs);
    // On the complete logs, every trace matches the first pattern and none the second.
    let nested = Query::traces("{start} and not ({work} and not {end})", ALL_TIME);
    let simple = Query::traces("{start} and not {end}", ALL_TIME);
    assert_eq!(fixture.check_query(&nested).summary.count.certain, 30);
    assert_eq!(fixture.check_query(&simple).summary.count.total, 0);
    fixture.cluster.kill_agent("gamma").unwrap();
    for (query, expected_count) in [(nested, 20), (simple, 10)] {
        for arguments in [&[][..], &RELAY_PLAN] {
            let count = fixture
                .check_claims(&query.clone().with_arguments(arguments))
                .summary
                .count;
            assert_eq!(
                (count.possible, count.certain),
                (expected_count, 0),
                "{query}"
            );
        }
    }
}

#[test]
fn absence_is_possible_until_it_has_settled() {
    let _machine = share_machine();
    let mut logs = ScriptedLogs::new(&NODES).unwrap();
    logs.add_event("alpha", get_current_time() - 600 * SECOND, 0, "start");
    let fixture = Fixture::start_scripted(&logs);
    for (seconds, expected) in [(30, Certainty::Certain), (3_600, Certainty::Possible)] {
        let query = Query {
            settle: Some(seconds * SECOND),
            ..Query::traces("{start} and not {end}", ALL_TIME)
        };
        assert_eq!(fixture.check_query(&query).traces[0].certainty, expected);
    }
}

/// The paused node keeps every query open, so that they exceed the limit of the node `beta`.
#[test]
fn node_that_sheds_a_query_is_named() {
    const QUERY_COUNT: usize = 30;
    let _machine = share_machine();
    let logs = create_logs(&NODES, 30);
    // If `beta` reports a backlog, `alpha` throttles the user for longer than the default `queue_timeout`.
    logs.write_settings("alpha", "[limits]\nmax_queries = 64\nqueue_timeout = '50s'")
        .unwrap();
    logs.write_settings("beta", "[limits]\nmax_queries = 1")
        .unwrap();
    let fixture = Fixture::start_scripted(&logs);
    let queries = build_queries(&["--coordinator=alpha", "--stall-timeout=5m"]);
    fixture.cluster.pause_agent("gamma").unwrap();
    thread::scope(|scope| {
        let queries = queries.iter().cycle().take(QUERY_COUNT);
        let threads =
            Vec::from_iter(queries.map(|query| scope.spawn(|| fixture.check_claims(query))));
        let audit_path = fixture
            .cluster
            .get_node_directory("alpha")
            .join("audit/queries.ndjson");
        let count_queries = || {
            fs::read_to_string(&audit_path)
                .unwrap_or_default()
                .lines()
                .count()
        };
        let result = wait_until("all queries run", Duration::from_secs(50), || {
            Ok(count_queries() >= QUERY_COUNT)
        });
        fixture.cluster.resume_agent("gamma").unwrap();
        result.unwrap();
        let answers = Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()));
        assert!(
            answers
                .iter()
                .any(|answer| get_node_state(answer, "beta").1 == Some("overloaded"))
        );
    });
}

/// By the clock of the node `beta`, each request has expired.
#[test]
fn node_that_refuses_the_request_is_named() {
    let _machine = share_machine();
    let logs = create_logs(&NODES, 30);
    logs.write_settings("beta", "simulated_clock_offset = \"5h\"")
        .unwrap();
    let fixture = Fixture::start_scripted(&logs);
    for arguments in [&[][..], &RELAY_PLAN] {
        for query in build_queries(arguments) {
            let answer = fixture.check_claims(&query.with_arguments(&["--coordinator=alpha"]));
            assert_eq!(get_node_state(&answer, "beta").0, NodeStatus::Missing);
        }
    }
}

#[test]
fn timeout_names_every_node_behind_silent_relays() {
    let _machine = share_machine();
    let nodes = list_nodes(9);
    let logs = create_logs(&nodes, 90);
    let fixture = Fixture::start_scripted(&logs);
    for timeout_ms in [60, 250, 1_000] {
        let timeout = format!("--timeout={timeout_ms}ms");
        let queries =
            build_queries(&[&RELAY_PLAN[..], &["--coordinator=host-0", &timeout]].concat());
        fixture.cluster.wait_until_complete().unwrap();
        nodes[1..]
            .iter()
            .for_each(|node| fixture.cluster.pause_agent(node).unwrap());
        thread::scope(|scope| {
            for query in &queries {
                scope.spawn(|| {
                    let output = fixture
                        .cluster
                        .client
                        .run(&query.to_ndjson_arguments())
                        .unwrap();
                    // On a loaded machine, even the coordinator may not answer within the timeout.
                    if output.exit_code != 1 || timeout_ms == 1_000 {
                        let answer = output.parse_answer().unwrap();
                        fixture.reference.check_claims(query, &answer).unwrap();
                        assert!(answer.get_uncovered_nodes().len() >= 8);
                    }
                });
            }
        });
        nodes[1..]
            .iter()
            .for_each(|node| fixture.cluster.resume_agent(node).unwrap());
    }
}

/// The nodes resume one by one, so a relay and its replacement both wait for the last, and then both reply.
#[test]
fn reply_that_arrives_over_two_relays_counts_once() {
    let _machine = share_machine();
    let nodes = list_nodes(9);
    let logs = create_logs(&nodes, 90);
    let fixture = Fixture::start_scripted(&logs);
    let queries = build_queries(&[&RELAY_PLAN[..], &["--coordinator=host-0"]].concat());
    for resume_interval in [40, 120].map(Duration::from_millis) {
        nodes[1..]
            .iter()
            .for_each(|node| fixture.cluster.pause_agent(node).unwrap());
        thread::scope(|scope| {
            for query in &queries {
                scope.spawn(|| fixture.check_query(query));
            }
            for node in &nodes[1..] {
                sleep(2 * resume_interval);
                fixture.cluster.resume_agent(node).unwrap();
            }
        });
    }
}

/// Each relay has forwarded some replies when it is paused, and its replacement must supply only the others.
#[test]
fn relay_that_stalls_after_some_replies_repeats_none() {
    let _machine = share_machine();
    let nodes = list_nodes(9);
    let logs = create_logs(&nodes, 90);
    let fixture = Fixture::start_scripted(&logs);
    let cluster = &fixture.cluster;
    let queries = build_queries(&[&RELAY_PLAN[..], &["--coordinator=host-0"]].concat());
    for (leaves, relays) in [
        (&nodes[6..], &nodes[1..3]),
        (&nodes[3..6], &nodes[1..3]),
        (&nodes[6..], &nodes[3..6]),
    ] {
        leaves
            .iter()
            .for_each(|node| cluster.pause_agent(node).unwrap());
        thread::scope(|scope| {
            for query in &queries {
                scope.spawn(|| fixture.check_query(query));
            }
            sleep(Duration::from_millis(300));
            relays
                .iter()
                .for_each(|node| cluster.pause_agent(node).unwrap());
            sleep(Duration::from_millis(300));
            leaves
                .iter()
                .chain(relays)
                .for_each(|node| cluster.resume_agent(node).unwrap());
        });
    }
}

#[test]
fn cut_timeline_is_marked_and_keeps_its_match() {
    let _machine = share_machine();
    let mut logs = create_logs(&NODES, 2);
    for index in 0..40 {
        logs.add_event(
            NODES[index % 3],
            FLEET_START - SECOND + index as i64,
            0,
            "detail",
        );
    }
    let fixture = Fixture::start_scripted(&logs);
    let lookup = Query::trace(&ScriptedLogs::format_trace_id(0), ALL_TIME);
    for query in [lookup, Query::traces("{start} then {end}", ALL_TIME)] {
        for (max_event_count, expected) in [
            (5, Status::Truncated),
            (42, Status::Truncated),
            (43, Status::Complete),
        ] {
            let query = Query {
                max_timeline_events: Some(max_event_count),
                ..query.clone()
            };
            assert_eq!(
                fixture.check_claims(&query).summary.status,
                expected,
                "{query}"
            );
        }
    }
}

/// Any 4,000 of the events span 28 s, but the search reaches its limit before it has proved that.
#[test]
fn undecided_trace_is_possible_and_truncates_the_result() {
    let _machine = share_machine();
    let nodes = list_nodes(4);
    let mut logs = ScriptedLogs::new(&nodes).unwrap();
    for index in 0..20_000 {
        logs.add_event(
            &nodes[index % 4],
            FLEET_START + index as i64 * 7 * MILLISECOND,
            0,
            "step",
        );
    }
    let fixture = Fixture::start_scripted(&logs);
    let query = Query::traces(
        "{step} times 2000 then {step} times 2000 within 27s",
        ALL_TIME,
    );
    let answer = fixture
        .cluster
        .client
        .run_query(&query.with_limit(Some(0)))
        .unwrap();
    let count = answer.summary.count;
    assert_eq!(
        (answer.summary.status, answer.exit_code),
        (Status::Truncated, 3)
    );
    assert_eq!((count.possible, count.certain, count.exact), (1, 0, false));
}

#[test]
fn tuple_budget_gives_the_exact_answer_for_a_later_since() {
    let _machine = share_machine();
    let logs = create_logs(&NODES, 20_000);
    for node in NODES {
        logs.write_settings(node, "[limits]\nmax_join_tuples = 10000")
            .unwrap();
    }
    let fixture = Fixture::start_scripted(&logs);
    let query = Query {
        lookback: 5 * SECOND,
        ..Query::traces(
            "{start} then {end}",
            FLEET_START..FLEET_START + 202 * SECOND,
        )
    };
    let summary = fixture.check_claims(&query).summary;
    assert_eq!(
        (summary.status, summary.count.exact),
        (Status::Truncated, false)
    );
    assert!(summary.count.total > 0);
}

/// A forced plan streams all tuples. Otherwise the small nodes send theirs with their counts, and `alpha` streams.
#[test]
fn semi_join_keeps_the_matches_of_every_node() {
    let _machine = share_machine();
    let mut logs = create_logs(&NODES, 30_000);
    for trace in 20_000..120_000 {
        logs.add_event(
            "alpha",
            FLEET_START + 400 * SECOND + trace as i64,
            trace,
            "work",
        );
    }
    let fixture = Fixture::start_scripted(&logs);
    for flag in [
        "--plan-semi-join=sorted-set",
        "--plan-semi-join=bloom",
        "--explain",
    ] {
        for arguments in [&[][..], &RELAY_PLAN] {
            let query =
                Query::traces("{start} then {work or end}", ALL_TIME).with_arguments(arguments);
            assert_eq!(
                fixture
                    .check_query(&query.with_arguments(&[flag]))
                    .summary
                    .count
                    .total,
                30_000
            );
        }
    }
}

#[test]
fn buckets_are_partial_if_no_selected_node_answers() {
    let _machine = share_machine();
    let logs = create_logs(&NODES, 1);
    let mut fixture = Fixture::start_scripted(&logs);
    fixture.cluster.kill_agent("beta").unwrap();
    let arguments = [
        "stats",
        "node:beta",
        "--since=3h",
        "--step=10m",
        "--output=ndjson",
    ];
    let output = fixture.cluster.client.run(&arguments).unwrap();
    let answer = Answer::parse(str::from_utf8(&output.stdout).unwrap(), output.exit_code).unwrap();
    let row_count = answer.rows.iter().filter(|row| row.partial).count();
    assert!((18..=20).contains(&row_count), "{row_count} partial rows");
}

#[test]
fn buckets_of_traces_are_partial_within_the_margin_of_a_gap() {
    for pattern in ["{end}", "{end} or ({work} then {end} within 1s)"] {
        assert_eq!(
            list_partial_flags_after_a_gap(pattern, ""),
            [true, false, false]
        );
    }
}

#[test]
fn buckets_of_traces_are_partial_as_far_from_a_gap_as_their_steps_can_be() {
    for (pattern, expected) in [
        ("{end} and not {work}", [true; 3]),
        ("{end} or ({work} then {end})", [true; 3]),
        (
            "{end} or ({work} then {end} within 100m)",
            [true, true, false],
        ),
    ] {
        assert_eq!(
            list_partial_flags_after_a_gap(pattern, ""),
            expected,
            "{pattern}"
        );
    }
}

#[test]
fn buckets_of_linked_traces_are_partial_within_two_margins_of_a_gap() {
    let proxy_log = "2026-06-02T04:30:00Z INFO work request_id=3333333333333333ccccccccccccccc3\n";
    assert_eq!(
        list_partial_flags_after_a_gap("{end} or {work}", proxy_log)[..2],
        [true, true]
    );
}

/// The flags of the rows of the matches 30, 90 and 120 minutes after a gap.
fn list_partial_flags_after_a_gap(pattern: &str, proxy_log: &str) -> Vec<bool> {
    let _machine = share_machine();
    let mut logs = ScriptedLogs::new(&NODES).unwrap();
    // The gap of a file ends 14 hours after its modification time.
    for (trace, minutes) in [14 * 60 + 30, 15 * 60 + 30, 16 * 60]
        .into_iter()
        .enumerate()
    {
        logs.add_event("alpha", FLEET_START + minutes * 60 * SECOND, trace, "end");
    }
    logs.write_files().unwrap();
    let path = logs
        .get_log_path("alpha")
        .with_file_name("worker.log.1.lz4");
    fs::write(&path, b"\x04\x22\x4d\x18\x64\x40\xa7\0\0\0\0").unwrap();
    fs::write(path.with_file_name("proxy.log"), proxy_log).unwrap();
    let modified = std::time::UNIX_EPOCH + Duration::from_micros(FLEET_START as u64);
    fs::File::open(path)
        .unwrap()
        .set_modified(modified)
        .unwrap();
    let cluster = crate::support::start_cluster(logs.get_directory());
    let window = FLEET_START..FLEET_START + 17 * 3_600 * SECOND;
    let query = Query::traces(pattern, window).with_arguments(&["--step=10m"]);
    let rows = cluster.client.run_query(&query).unwrap().rows;
    let flags = rows
        .iter()
        .filter(|row| row.count > 0)
        .map(|row| row.partial);
    flags.collect()
}
