//! Joins and aggregates that reach a limit of time, of memory or of their shortcuts.

use crate::support::{ALL_TIME, FLEET_START, share_machine, start_cluster};
use insitu_testkit::answer::Status;
use insitu_testkit::time::{MILLISECOND, Micros, SECOND, format_time};
use insitu_testkit::{Answer, Operation, Query};
use serde_json::{Value, json};
use std::fmt::Write;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::process::Stdio;

/// Each event has its offset from the start, and its line after the timestamp.
fn write_log(directory: &Path, node: &str, events: impl IntoIterator<Item = (Micros, String)>) {
    let mut text = String::new();
    for (offset, line) in events {
        writeln!(text, "{} {line}", format_time(FLEET_START + offset)).unwrap();
    }
    std::fs::create_dir_all(directory.join(node)).unwrap();
    std::fs::write(directory.join(node).join(format!("{node}.log")), text).unwrap();
}

fn format_trace(number: i64) -> String {
    format!("trace_id=4bf92f3577b34da6a3ce929d{number:08x}")
}

#[test]
fn join_on_the_coordinator_ends_at_the_timeout() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    // Each trace has very many choices of 10 retries, and no refund within the limit.
    let list_events = |offsets: Vec<(Micros, &'static str)>| {
        (0..5_000).flat_map(move |trace| {
            let format_event = move |(offset, word)| {
                (
                    trace * 10 * SECOND + offset,
                    format!("INFO {word} {}", format_trace(trace)),
                )
            };
            offsets.clone().into_iter().map(format_event)
        })
    };
    let retries = Vec::from_iter((0..40).map(|index| (index * 50 * MILLISECOND, "retrying")));
    write_log(logs.path(), "payment", list_events(retries));
    write_log(
        logs.path(),
        "checkout",
        list_events(vec![
            (3 * SECOND, "failed"),
            (5_200 * MILLISECOND, "refund"),
        ]),
    );
    let cluster = start_cluster(logs.path());
    let pattern = "{retrying} times 10 then ({failed} then {refund} within 2s)";
    let query =
        Query::traces(pattern, ALL_TIME).with_arguments(&["--timeout=2s", "--plan-owner-count=1"]);
    let summary = cluster.client.run_query(&query).unwrap().summary;
    assert_eq!(summary.status, Status::Truncated);
    assert!(!summary.count.exact);
}

#[test]
fn first_errors_of_wide_requests_are_read_in_bounded_rounds() {
    const TRACE_COUNT: i64 = 800;
    const EVENTS_PER_NODE: i64 = 500;
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let nodes = ["a", "b", "c", "d"];
    for node in nodes {
        let format_event = |index| {
            let level = if index % EVENTS_PER_NODE == 100 {
                "ERROR failed"
            } else {
                "INFO read"
            };
            (
                index * MILLISECOND,
                format!("{level} {}", format_trace(index / EVENTS_PER_NODE)),
            )
        };
        write_log(
            logs.path(),
            node,
            (0..TRACE_COUNT * EVENTS_PER_NODE).map(format_event),
        );
    }
    let cluster = start_cluster(logs.path());
    let arguments = [
        "traces",
        "{failed}",
        "--by=first_error.service",
        "--since=all",
        "--timeout=10m",
        "--coordinator=a",
        "--output=ndjson",
    ];
    let output = cluster.client.run(&arguments).unwrap();
    // The errors of a request have one timestamp, so only the nodes that lose the tie have a gap.
    let records =
        serde_json::Deserializer::from_slice(&output.stdout).into_iter::<serde_json::Value>();
    let records = Vec::from_iter(records.map(Result::unwrap));
    let ambiguous_paths = crate::first_errors::list_ambiguous_paths(records.last().unwrap());
    assert_eq!(Vec::from_iter(ambiguous_paths), ["a.log", "b.log", "c.log"]);
    assert_eq!(records[0]["count"], TRACE_COUNT);
    let peak_bytes = cluster.read_peak_memory("a").unwrap();
    assert!(peak_bytes < 300 << 20, "{peak_bytes}");
}

#[test]
fn span_query_shortens_a_round_whose_links_exceed_their_limit() {
    const TRACE_COUNT: i64 = 300;
    const CALLS_PER_TRACE: i64 = 1_000;
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let list_calls = |format_line: fn(i64) -> String| {
        (0..TRACE_COUNT * CALLS_PER_TRACE).map(move |call| {
            let line = format!(
                "{} request_id=c41b9d0e-77a2-4358-a1de-{call:012x}",
                format_line(call)
            );
            (call * MILLISECOND, line)
        })
    };
    let format_call = |call| format!("INFO called {}", format_trace(call / CALLS_PER_TRACE));
    write_log(logs.path(), "service", list_calls(format_call));
    write_log(logs.path(), "proxy", list_calls(|_| "INFO proxied".into()));
    let cluster = start_cluster(logs.path());
    let query = Query::traces("{called}", ALL_TIME).with_limit(Some(0));
    let query = query.with_arguments(&["--value=duration", "--timeout=10m"]);
    let summary = cluster.client.run_query(&query).unwrap().summary;
    assert_eq!(summary.status, Status::Complete);
    assert_eq!(summary.count.total, TRACE_COUNT as u64);
}

#[test]
fn line_with_many_trace_ids_is_read_once_for_all_of_them() {
    const TRACE_COUNT: i64 = 60_000;
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let ids =
        Vec::from_iter((0..TRACE_COUNT).map(|it| format!("4bf92f3577b34da6a3ce929d{it:08x}")));
    let build_event = |index| {
        (
            index,
            json!({"level": "error", "msg": "failed", "trace_id": ids}),
        )
    };
    crate::causes::write_log(logs.path(), "worker", "worker", (0..4).map(build_event));
    let cluster = start_cluster(logs.path());
    // A pass over each line for each of its traces would read 500 GB.
    for flags in [
        &["--by=first_error.service"][..],
        &["--by=first_error.service", "--value=duration"],
    ] {
        let query = Query::traces("{level:error}", ALL_TIME).with_limit(Some(0));
        let query = query
            .with_arguments(flags)
            .with_arguments(&["--timeout=2m"]);
        let summary = cluster.client.run_query(&query).unwrap().summary;
        assert_eq!(summary.status, Status::Complete, "{flags:?}");
        assert_eq!(summary.count.total, TRACE_COUNT as u64, "{flags:?}");
    }
}

#[test]
fn top_groups_have_the_events_of_a_node_that_is_lost_after_the_count() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    for (node, user_count, frequent_count) in [
        ("front", 150_000, 1_000),
        ("busy", 150_000, 50_000),
        ("late", 1, 0),
    ] {
        let users = (0..user_count).map(|index| format!("{node}-{index}"));
        let users = users.chain(std::iter::repeat_n(node.to_owned(), frequent_count));
        write_log(
            logs.path(),
            node,
            users.map(|user| (0, format!("INFO login user={user}"))),
        );
    }
    let mut cluster = start_cluster(logs.path());
    let query = Query {
        revisions: true,
        ..Query::new(
            Operation::Stats {
                filter: "login".into(),
            },
            ALL_TIME,
        )
    };
    let query = query.with_arguments(&[
        "--by=user",
        "--top=2",
        "--coordinator=front",
        "--stall-timeout=5m",
    ]);
    cluster.pause_agent("late").unwrap();
    let mut command = cluster.client.build_command(&query.to_ndjson_arguments());
    let mut process = command
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let mut stdout = BufReader::new(process.stdout.take().unwrap());
    let mut ndjson = String::new();
    while !ndjson.contains(r#""total":351000"#) {
        assert!(stdout.read_line(&mut ndjson).unwrap() > 0, "{ndjson}");
    }
    cluster.kill_agent("busy").unwrap();
    cluster.resume_agent("late").unwrap();
    stdout.read_to_string(&mut ndjson).unwrap();
    let answer = Answer::parse(&ndjson, process.wait().unwrap().code().unwrap()).unwrap();
    let busy = answer
        .summary
        .coverage
        .nodes
        .iter()
        .find(|node| node.node == "busy");
    let has_row = (answer.rows.iter()).any(|row| row.group["user"].as_deref() == Some("busy"));
    assert_eq!(
        has_row,
        !busy.unwrap().ranges.is_empty(),
        "{:?}",
        answer.rows
    );
}

#[test]
fn step_counts_leave_out_placeholder_keys_in_a_large_selection() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let build_event = |index: i64| {
        let order_id = if index % 10 == 0 {
            format!("ORD-{index}")
        } else {
            "-".into()
        };
        (
            index / 1_000,
            json!({"msg": "started", "order_id": order_id}),
        )
    };
    crate::causes::write_log(logs.path(), "api", "api", (0..100_000).map(build_event));
    let cluster = start_cluster(logs.path());
    cluster.client.run(&["status", "--wait-indexed"]).unwrap();
    let arguments = [
        "traces",
        "{started} and duration<1s",
        "--key=order_id",
        "--since=all",
        "--limit=0",
        "--output=ndjson",
    ];
    let summary: Value =
        serde_json::from_slice(&cluster.client.run(&arguments).unwrap().stdout).unwrap();
    assert_eq!(summary["step_counts"], json!([10_000]));
}

#[test]
fn long_group_values_of_one_trace_lose_no_node() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    for node in ["a", "b"] {
        let format_event = |index: i64| {
            (
                index / 5_000 * SECOND,
                format!("INFO job {} detail={node}{index:x<900}", format_trace(1)),
            )
        };
        write_log(logs.path(), node, (100_000..230_000).map(format_event));
    }
    let cluster = start_cluster(logs.path());
    let query = Query::traces("{job}", ALL_TIME)
        .with_limit(Some(0))
        .with_arguments(&["--by=detail", "--timeout=10m"]);
    let answer = cluster.client.run_query(&query).unwrap();
    assert_eq!(
        answer.summary.status,
        Status::Complete,
        "{:?}",
        answer.summary
    );
    let values = answer
        .rows
        .iter()
        .map(|row| &row.group["detail"].as_ref().unwrap()[..7]);
    assert_eq!(Vec::from_iter(values), ["b229999"]);
}

#[test]
fn timeline_of_over_a_million_events_has_its_match() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    for node in ["first", "second"] {
        let format_event = |index| {
            let message = if (node, index) == ("second", 300_000) {
                "ERROR failed"
            } else {
                "INFO tick"
            };
            (
                index * MILLISECOND,
                format!("{message} {}", format_trace(1)),
            )
        };
        write_log(logs.path(), node, (0..530_000).map(format_event));
    }
    // Each node of the cluster has a share of the step events that are read.
    for node in ["a", "b", "c", "d", "e", "f"] {
        write_log(logs.path(), node, [(0, "INFO idle".into())]);
    }
    let cluster = start_cluster(logs.path());
    let query = Query {
        max_timeline_events: Some(50),
        ..Query::traces("{tick} times 2 then {failed} within 10ms", ALL_TIME)
    };
    let answer = cluster
        .client
        .run_query(&query.with_arguments(&["--timeout=10m"]))
        .unwrap();
    let marked = (answer.traces[0].events.iter()).filter(|line| line.get_marks().matched);
    assert_eq!(marked.count(), 3);
}
