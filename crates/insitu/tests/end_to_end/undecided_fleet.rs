//! Compares the answers on generated logs with undecided IDs to those under each setting that decides them.

use crate::support::{share_machine, start_cluster};
use insitu_testkit::answer::{Certainty, Status};
use insitu_testkit::time::{MILLISECOND, format_time};
use insitu_testkit::{Answer, LocalCluster};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeSet;
use std::fmt::Write;
use std::fs;

/// Enough for several blocks of the index.
const REQUEST_COUNT: i64 = 6_000;
const START: i64 = 1_709_632_800_000_000;

fn format_request(index: i64) -> String {
    format!("3f2b8c1e-7a4d-4e9b-b1c6-5d8e2f0a{index:04x}")
}

fn format_trace(index: i64) -> String {
    format!("4bf92f3577b34da6a3ce929d0e0e{index:04x}")
}

/// A front end and a worker log request IDs, a callee logs trace IDs, and a few errors of the front end show a trace ID.
fn generate_logs() -> [(&'static str, String); 3] {
    let random = &mut StdRng::seed_from_u64(0);
    let mut logs = ["front", "worker", "callee"].map(|node| (node, String::new()));
    for index in 0..REQUEST_COUNT {
        let (request, trace) = (format_request(index), format_trace(index));
        let is_undecided = index % 500 == 250 || index == REQUEST_COUNT - 1;
        let chance = if is_undecided { 0.5 } else { 0.01 };
        let lines = [
            (
                0,
                true,
                format!("INFO [{request}] received {:x<99}", "padding="),
            ),
            (
                1,
                random.random_bool(chance),
                format!("WARN retrying request_id={request}"),
            ),
            (
                2,
                random.random_bool(chance),
                format!("INFO charged trace_id={trace}"),
            ),
            (
                0,
                is_undecided,
                format!(r#"ERROR [{request}] answered {{"traceId":"{trace}"}}"#),
            ),
            (
                0,
                !is_undecided && random.random_bool(chance),
                format!("ERROR [{request}] answered"),
            ),
            (
                1,
                !random.random_bool(chance),
                format!("INFO completed request_id={request}"),
            ),
        ];
        for ((node, _, line), step) in lines.into_iter().filter(|line| line.1).zip(0..) {
            let time = format_time(START + (index * 10 + step) * 600 * MILLISECOND);
            writeln!(logs[node].1, "{time} {line}").unwrap();
        }
    }
    logs
}

/// `fields` applies to the front end, and `callee_settings` to the callee.
fn start_fleet(
    fields: &str,
    callee_settings: &str,
    has_index: bool,
) -> (LocalCluster, tempfile::TempDir) {
    let directory = tempfile::tempdir().unwrap();
    for (node, text) in generate_logs() {
        let node_directory = directory.path().join(node);
        fs::create_dir(&node_directory).unwrap();
        fs::write(node_directory.join("app.log"), text).unwrap();
        let fields = if node == "front" { fields } else { "" };
        let settings = if node == "callee" {
            callee_settings
        } else {
            ""
        };
        let config = format!(
            "{settings}\n[index]\nenabled = {has_index}\n[[source]]\nfields = {{ {fields} }}\n"
        );
        fs::write(node_directory.join("insitu.toml"), config).unwrap();
    }
    let cluster = start_cluster(directory.path());
    cluster.client.wait_until_indexed().unwrap();
    (cluster, directory)
}

fn run_query(cluster: &LocalCluster, arguments: &[&str]) -> Answer {
    let arguments = [arguments, &["--since=all", "--output=ndjson"]].concat();
    cluster
        .client
        .run(&arguments)
        .unwrap()
        .parse_answer()
        .unwrap()
}

fn list_traces(answer: &Answer, min_certainty: Certainty) -> BTreeSet<String> {
    let traces = (answer.traces.iter()).filter(|trace| trace.certainty >= min_certainty);
    traces.map(|trace| trace.trace_id.clone()).collect()
}

#[test]
fn answers_hold_under_each_setting_that_decides_the_ids() {
    let _machine = share_machine();
    let decided =
        ["trace_id = ''", "trace_id = 'traceId'"].map(|fields| start_fleet(fields, "", true));
    let undecided = [false, true].map(|has_index| start_fleet("", "", has_index));
    let indexes = (250..REQUEST_COUNT).step_by(500).chain([REQUEST_COUNT - 1]);
    let candidates =
        BTreeSet::from_iter(indexes.flat_map(|index| [format_request(index), format_trace(index)]));
    for pattern in [
        "{level:error}",
        "{received} and not {completed}",
        "{charged} and not {retrying}",
        "{received} then {retrying} then {answered}",
        "{charged} then {completed} within 5s",
        "{level>=warn} times 2",
        "{retrying} and duration>1500ms",
    ] {
        let query = ["traces", pattern, "--limit=all", "--clock-skew=0"];
        let answers = (decided.each_ref()).map(|(cluster, _)| run_query(cluster, &query));
        let [first, second] =
            (answers.each_ref()).map(|answer| list_traces(answer, Certainty::Certain));
        for (cluster, _) in &undecided {
            for plan in [
                ["--plan-owner-count=1", "--plan-semi-join=off"],
                ["--plan-owner-count=3", "--plan-semi-join=bloom"],
            ] {
                let answer = run_query(cluster, &[&query[..], &plan].concat());
                let (certain, all) = (
                    list_traces(&answer, Certainty::Certain),
                    list_traces(&answer, Certainty::Possible),
                );
                assert_eq!(
                    answer.summary.status,
                    Status::Complete,
                    "{pattern} {plan:?}"
                );
                assert_eq!(
                    certain,
                    &(&first & &second) - &candidates,
                    "{pattern} {plan:?}"
                );
                assert!(all.is_superset(&(&first | &second)), "{pattern} {plan:?}");
                assert!(
                    (&all - &certain).is_subset(&candidates),
                    "{pattern} {plan:?}"
                );
            }
        }
    }
    for index in [249, 250, 3_000, 3_250, 5_750, REQUEST_COUNT - 1] {
        for id in [format_request(index), format_trace(index)] {
            for query in [["trace", &id], ["search", &format!("trace_id:{id}")]] {
                let list_lines = |answer: Answer| {
                    let events = answer.traces.into_iter().flat_map(|trace| {
                        (trace.events.into_iter())
                            .map(move |line| (trace.trace_id.clone(), line.text))
                    });
                    Vec::from_iter(
                        events.chain(
                            answer
                                .lines
                                .into_iter()
                                .map(|line| (String::new(), line.text)),
                        ),
                    )
                };
                let [first, second] =
                    (decided.each_ref()).map(|(cluster, _)| list_lines(run_query(cluster, &query)));
                for (cluster, _) in &undecided {
                    let status = run_query(cluster, &query).summary.status;
                    assert_eq!(status == Status::Complete, first == second, "{query:?}");
                }
            }
        }
    }
}

#[test]
fn an_owner_of_an_earlier_release_gets_no_undecided_ids() {
    let _machine = share_machine();
    let (cluster, _logs) = start_fleet("", "simulated_feature_level = 2", true);
    let run_with = |coordinator: &str, plan: &str| {
        let client = cluster
            .client
            .with_coordinators(&[coordinator.into()])
            .unwrap();
        let arguments = [
            "traces",
            "{answered}",
            "--since=all",
            "--limit=0",
            "--output=ndjson",
            plan,
        ];
        let summary = client
            .run(&arguments)
            .unwrap()
            .parse_answer()
            .unwrap()
            .summary;
        let front = (summary.coverage.nodes.iter()).find(|node| node.node == "front");
        (front.unwrap().reason.clone(), summary.count.possible > 0)
    };
    assert_eq!(run_with("worker", "--explain"), (None, true));
    assert_eq!(
        run_with("worker", "--plan-owner-count=3").0.as_deref(),
        Some("version")
    );
    assert_eq!(
        run_with("callee", "--explain"),
        (Some("ambiguous".into()), true)
    );
}
