//! `--from FILE`.

use crate::cause_routes::Server;
use crate::causes::run_command;
use crate::support::{BINARY, Fixture, share_machine, start_cluster, write_fleet};
use insitu_generator::FleetConfig;
use insitu_testkit::random::{RandomLogs, draw_linked_query, draw_query};
use insitu_testkit::time::{Micros, SECOND, format_time};
use insitu_testkit::{Client, Operation, Query};
use rand::prelude::*;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

const FLAGSHIP: &str =
    "({service:payment retrying} times 2 within 2s) then {service:checkout level:error}";

/// Returns the flag that names the file, and a client without a cluster.
fn save_result(client: &Client, arguments: &[&str], path: &Path) -> (String, Client) {
    let output = client
        .run(&[arguments, &["--output=ndjson"]].concat())
        .unwrap();
    fs::write(path, output.stdout).unwrap();
    let offline = Client::new(BINARY, path.with_file_name("absent.toml"));
    (format!("--from={}", path.display()), offline)
}

#[test]
fn queries_on_a_whole_export_equal_those_on_the_cluster() {
    let _machine = share_machine();
    let (logs, directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let config = FleetConfig {
        node_count: 8,
        gigabytes_per_day: 4.0,
        failure_scale: 50.0,
        ..FleetConfig::default()
    };
    let window = write_fleet(logs.path(), config, 20 * SECOND);
    let window = window.start - 60 * SECOND..window.end + 60 * SECOND;
    let fixture = Fixture::start(logs.path());
    let client = &fixture.cluster.client;
    let [since, until] = [("since", window.start), ("until", window.end)]
        .map(|(flag, time)| format!("--{flag}={}", format_time(time)));
    let path = directory.path().join("all.ndjson");
    let (from, offline) = save_result(
        client,
        &["search", "*", &since, &until, "--limit=all"],
        &path,
    );
    let get_trace = |trace: &Value| {
        let ids = trace["events"]
            .as_array()
            .unwrap()
            .iter()
            .map(|event| event["id"].to_string());
        json!([
            trace["trace_id"],
            trace["match_time"],
            BTreeSet::from_iter(ids)
        ])
    };
    let trace_id = fixture
        .check_query(&Query::traces("{retrying}", window))
        .traces[0]
        .trace_id
        .clone();
    for arguments in [
        &["search", "level>=warn", "-C2", "--limit=20"][..],
        &["search", "retrying", "--reverse", "--fields=provider,node"],
        &[
            "stats",
            "--by=service,level,path",
            "--step=5s",
            "--value=duration_ms",
            "--share=status:2xx",
        ],
        &["stats", "--by=node", "--distinct=trace_id"],
        &["fields"],
        &["values", "provider"],
        &["patterns", "level>=warn"],
        &["traces", FLAGSHIP, "--clock-skew=0"],
        &["traces", "{retrying}", "--by=provider"],
        &[
            "traces",
            "{level:error}",
            "--by=first_error.service",
            "--clock-skew=0",
        ],
        &["trace", &trace_id],
        &["traces", "{service:checkout} >> {retrying}", "--limit=5"],
        &["graph", "{retrying}", "--clock-skew=0"],
    ] {
        let (expected, expected_summary) =
            run_command(client, &[arguments, &[&since, &until]].concat());
        let output = offline
            .run(&[arguments, &[&from, "--output=ndjson"]].concat())
            .unwrap();
        let mut records = Vec::from_iter(
            serde_json::Deserializer::from_slice(&output.stdout)
                .into_iter::<Value>()
                .map(Result::unwrap),
        );
        let summary = records.pop().expect(&output.stderr);
        for pointer in ["/status", "/count", "/coverage/since", "/coverage/until"] {
            assert_eq!(
                summary.pointer(pointer),
                expected_summary.pointer(pointer),
                "{arguments:?}: {summary}"
            );
        }
        assert_eq!(records.len(), expected.len(), "{arguments:?}");
        for (record, expected) in records.iter().zip(&expected) {
            match record["type"] == "trace" {
                true => assert_eq!(
                    (get_trace(record), &record["whole"]),
                    (get_trace(expected), &json!(false))
                ),
                false => assert_eq!(record, expected, "{arguments:?}"),
            }
        }
    }
    let (differences, _) = run_command(&offline, &["compare", "level>=warn", &from]);
    assert!(!differences.is_empty());
    for pattern in [
        "{retrying} and not {level:fatal}",
        "{retrying} span_duration<1h",
        "{retrying} and duration<1h",
    ] {
        let (_, summary) = run_command(&offline, &["traces", pattern, &from]);
        assert!(
            summary["count"]["certain"] == 0 && summary["count"]["possible"] != 0,
            "{summary}"
        );
    }
}

#[test]
fn gaps_times_and_services_come_from_the_file() {
    let _machine = share_machine();
    let (logs, directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    for node in ["a", "b", "c"] {
        fs::create_dir(logs.path().join(node)).unwrap();
        let lines = (0..6)
            .map(|minute| format!("2026-06-01 21:0{minute}:00 ERROR job failed code={minute}\n"));
        fs::write(
            logs.path().join(node).join("app.log"),
            String::from_iter(lines),
        )
        .unwrap();
        let settings = "[[source]]\nservice = 'billing'\ntimezone = 'Asia/Tokyo'\n";
        fs::write(logs.path().join(node).join("insitu.toml"), settings).unwrap();
    }
    let mut cluster = start_cluster(logs.path());
    cluster.kill_agent("c").unwrap();
    let path = directory.path().join("errors.ndjson");
    let arguments = [
        "search",
        "level:error",
        "--since=2026-06-01T12:00:00Z",
        "--until=2026-06-01T12:10:00Z",
        "--limit=7",
    ];
    let (from, offline) = save_result(&cluster.client, &arguments, &path);
    drop((cluster, logs));

    let answer = offline
        .run_ndjson(&["stats", "service:billing code>2", "--step=5m", &from])
        .unwrap();
    let rows = Vec::from_iter(answer.rows.iter().map(|row| (row.count, row.partial)));
    assert_eq!((rows, answer.exit_code), (vec![(4, true), (2, true)], 3));
    let (_, summary) = run_command(&offline, &["search", "*", &from]);
    let node = &summary["coverage"]["nodes"][2];
    assert_eq!(
        (&node["status"], &node["reason"]),
        (&json!("missing"), &json!("unreachable"))
    );
    let notice = summary["notices"][0].as_str().unwrap();
    assert!(
        notice.contains("7 of the 12 results of insitu search 'level:error' --limit 7"),
        "{notice}"
    );

    let server = Server::start_with(&offline, &[&from]);
    let (_, records) = server.fetch_path("/api/v1/search?query=node:a");
    assert_eq!(records.last().unwrap()["count"]["total"], 3);
    let source = server.fetch_path("/api/v1/source").1.next().unwrap();
    assert_eq!(source["saved"]["until"], "2026-06-01T12:10:00.000000Z");

    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, &text[..text.len() - 50]).unwrap();
    let (lines, summary) = run_command(&offline, &["search", "*", &from]);
    assert_eq!((lines.len(), &summary["status"]), (7, &json!("truncated")));
    fs::write(&path, "a log line\n").unwrap();
    let output = offline.run(&["search", "*", &from]).unwrap();
    assert!(
        output.exit_code == 1 && output.stderr.contains("line 1 is not a record"),
        "{output:?}"
    );
}

/// The records of `query` without what only a cluster knows, each with whether it is certain, and the status.
fn list_records(
    client: &Client,
    query: &Query,
    flags: &[&str],
) -> (BTreeSet<(String, bool)>, Value) {
    let arguments = query.to_arguments();
    let arguments = Vec::from_iter(
        arguments
            .iter()
            .map(String::as_str)
            .chain(flags.iter().copied()),
    );
    let output = client
        .run(&[&arguments[..], &["--output=ndjson"]].concat())
        .unwrap();
    let records = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let mut records = Vec::from_iter(records.map(Result::unwrap));
    let summary = records.pop().expect(&output.stderr);
    let describe_record = |record: &Value| match record["type"] == "trace" {
        // An `ambiguous` gap casts doubt on a whole log, of which the file has each rotation apart.
        true => (
            record["trace_id"].to_string(),
            record["match"] == "certain" || summary["status"] != "complete",
        ),
        false => (record.to_string(), true),
    };
    (
        records.iter().map(describe_record).collect(),
        summary["status"].clone(),
    )
}

#[test]
fn random_queries_on_a_saved_result_equal_those_on_the_cluster() {
    let _machine = share_machine();
    for seed in 0..4 {
        let (directory, files) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (mut rng, is_linked) = (StdRng::seed_from_u64(seed), seed % 2 == 1);
        let create_logs = [RandomLogs::create, RandomLogs::create_linked][usize::from(is_linked)];
        let mut logs = create_logs(&mut rng, directory.path()).unwrap();
        logs.write_until(Micros::MAX).unwrap();
        let cluster = start_cluster(directory.path());
        let export = [
            "search",
            "*",
            "--since=all",
            "--limit=all",
            "--fields=region",
        ];
        let (from, offline) = save_result(&cluster.client, &export, &files.path().join("all"));
        for _ in 0..30 {
            let mut query =
                [draw_query, draw_linked_query][usize::from(is_linked)](&mut rng, &logs);
            query.limit = None;
            let is_pattern = matches!(query.operation, Operation::Traces { .. });
            let text = query.operation.get_text();
            // The file may lack the event that refutes such a match.
            let is_refutable = is_pattern
                && ["not {", "not (", "duration"]
                    .iter()
                    .any(|it| text.contains(it));
            if is_refutable || matches!(query.operation, Operation::Fields { .. }) {
                continue;
            }
            let (expected, expected_status) = list_records(&cluster.client, &query, &[]);
            // Which of a doubtful trace's events gives its group depends on that too.
            let has_rows = expected
                .iter()
                .any(|(record, _)| record.contains(r#""type":"row""#));
            if is_pattern && has_rows && expected_status != "complete" {
                continue;
            }
            let check_records = |flag: &str| {
                let (records, status) = list_records(&offline, &query, &[flag]);
                let differences = Vec::from_iter(records.symmetric_difference(&expected));
                assert_eq!(
                    (differences, &status),
                    (vec![], &expected_status),
                    "{seed} {flag}: {query}"
                );
            };
            check_records(&from);
            if !has_rows && !query.operation.is_aggregate() && !text.contains("region") {
                let arguments = query.to_arguments();
                let arguments = Vec::from_iter(arguments.iter().map(String::as_str));
                let (own, _) = save_result(&cluster.client, &arguments, &files.path().join("own"));
                check_records(&own);
            }
        }
    }
}
