//! A window without `--until` ends at the query's start on every node, also on one that the query reaches late.

use crate::support::{FLEET_START, share_machine, start_cluster};
use insitu_testkit::time::{HOUR, Micros, SECOND, format_time, get_current_time};
use insitu_testkit::{ScriptedLogs, wait_until};
use serde_json::Value;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

fn append_line(path: &Path, trace: usize, time: Micros, message: &str) {
    let (time, id) = (format_time(time), ScriptedLogs::format_trace_id(trace));
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    let mut file = File::options()
        .create(true)
        .append(true)
        .open(path)
        .unwrap();
    file.write_all(format!("ts={time} level=error trace_id={id} msg={message:?}\n").as_bytes())
        .unwrap();
}

fn wait_for_time(time: Micros) {
    let has_passed = || Ok(get_current_time() > time);
    wait_until("the time has passed", Duration::from_secs(120), has_passed).unwrap();
}

fn list_values(records: &[Value], key: &str) -> Vec<Value> {
    records
        .iter()
        .filter_map(|record| record.get(key).cloned())
        .collect()
}

#[test]
fn late_node_leaves_out_only_the_lines_that_it_wrote_after_the_start() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let get_path = |name| logs.path().join(name);
    append_line(&get_path("a/app.log"), 0, FLEET_START, "request failed");
    append_line(&get_path("b/app.log"), 1, FLEET_START, "request failed");
    let cluster = start_cluster(logs.path());
    let ahead_time = get_current_time() + 4 * SECOND;
    append_line(&get_path("b/app.log"), 2, ahead_time, "request failed");
    assert_eq!(
        cluster
            .client
            .run_ndjson(&["search", "*", "--since=all"])
            .unwrap()
            .lines
            .len(),
        3
    );
    cluster.pause_agent("b").unwrap();
    append_line(&get_path("b/idle.log"), 3, ahead_time, "request failed");
    wait_for_time(get_current_time() + SECOND / 10);
    let commands: [&[&str]; 6] = [
        &["search", "request"],
        &["stats", "request", "--by=node"],
        &["traces", "{request}"],
        &["traces", "{request}", "--by=first_error.node"],
        &["patterns", "request"],
        &["compare", "request"],
    ];
    let options = [
        "--since=all",
        "--revisions",
        "--coordinator=a",
        "--stall-timeout=5m",
        "--timeout=5m",
        "--output=ndjson",
    ];
    let queries = commands.map(|arguments| {
        let mut command = cluster
            .client
            .build_command(&[arguments, &options].concat());
        let mut query = command.stdout(Stdio::piped()).spawn().unwrap();
        let records = serde_json::Deserializer::from_reader(query.stdout.take().unwrap());
        let mut records = records.into_iter::<Value>().map(Result::unwrap);
        records
            .find(|record| record["type"] == "summary" && record["count"]["total"] == 1)
            .unwrap();
        (query, records)
    });
    let late_time = ahead_time.max(get_current_time() + 2 * SECOND);
    wait_for_time(late_time);
    append_line(&get_path("a/app.log"), 4, late_time, "request failed");
    append_line(&get_path("b/app.log"), 4, late_time, "request failed");
    append_line(
        &get_path("b/app.log"),
        5,
        late_time + HOUR,
        "request failed",
    );
    append_line(&get_path("b/app.log"), 1, late_time, "request failed again");
    append_line(&get_path("b/new.log"), 6, late_time, "request failed");
    cluster.resume_agent("b").unwrap();
    let results = queries.map(|(mut query, records)| {
        let mut records = Vec::from_iter(records);
        assert!(query.wait().unwrap().success());
        let earlier_end = records.iter().rposition(|record| record["final"] == false);
        let summary = records.pop().unwrap();
        assert_eq!(
            (&summary["status"], &summary["count"]["total"]),
            (&"complete".into(), &5.into()),
            "{summary}"
        );
        let coverage = &summary["coverage"];
        assert_eq!(coverage["until"], coverage["nodes"][0]["ranges"][0]["to"]);
        records.split_off(earlier_end.map_or(0, |index| index + 1))
    });
    let expected_ids = [0, 1, 2, 3, 5].map(ScriptedLogs::format_trace_id);
    for records in [&results[0], &results[2]] {
        let mut ids = list_values(records, "trace_id");
        ids.sort_by_key(Value::to_string);
        let mut expected = expected_ids.clone();
        expected.sort();
        assert_eq!(ids, expected);
    }
    for records in [&results[1], &results[3]] {
        assert_eq!(list_values(records, "count"), [4, 1]);
    }
    assert!(
        list_values(&results[2], "events")
            .iter()
            .all(|events| events[1].is_null())
    );
}

#[test]
fn text_output_marks_a_timeline_that_is_not_whole() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    for node in ["a", "b"] {
        append_line(
            &logs.path().join(node).join("app.log"),
            0,
            FLEET_START,
            "request",
        );
    }
    let cluster = start_cluster(logs.path());
    for (nodes, is_marked) in [("--nodes=node:*", false), ("--nodes=node:a", true)] {
        let arguments = ["traces", "{request}", "--since=all", "--output=text", nodes];
        let output = cluster.client.build_command(&arguments).output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        assert_eq!(text.contains("NOT WHOLE"), is_marked, "{text}");
    }
}

/// Both nodes log one trace after the snapshot of "a" and before that of "b", which is late by less than the clock bound.
/// Returns the records of the final revision, and the time of that trace.
fn run_with_late_snapshot(arguments: &[&str]) -> (Vec<Value>, Micros) {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let paths = ["a/app.log", "b/app.log"].map(|name| logs.path().join(name));
    for (trace, path) in paths.iter().enumerate() {
        append_line(path, trace, FLEET_START, "request");
    }
    let cluster = start_cluster(logs.path());
    cluster.pause_agent("b").unwrap();
    let options = [
        "--since=all",
        "--revisions",
        "--coordinator=a",
        "--stall-timeout=5m",
        "--timeout=5m",
        "--clock-skew=5m",
        "--output=ndjson",
    ];
    let mut command = cluster
        .client
        .build_command(&[arguments, &options].concat());
    let mut query = command.stdout(Stdio::piped()).spawn().unwrap();
    let records = serde_json::Deserializer::from_reader(query.stdout.take().unwrap());
    let mut records = records.into_iter::<Value>().map(Result::unwrap);
    records
        .find(|record| record["type"] == "summary" && record["count"]["total"] == 1)
        .unwrap();
    let time = get_current_time() + 2 * SECOND;
    wait_for_time(time);
    for path in &paths {
        append_line(path, 2, time, "request");
    }
    cluster.resume_agent("b").unwrap();
    let mut records = Vec::from_iter(records);
    assert!(query.wait().unwrap().success());
    let earlier_end = records.iter().rposition(|record| record["final"] == false);
    let final_records = records.split_off(earlier_end.map_or(0, |index| index + 1));
    (final_records, time)
}

#[test]
fn late_snapshot_extends_no_coverage() {
    let (records, time) = run_with_late_snapshot(&["stats", "--step=1s"]);
    let [old_row, late_row, summary] = &records[..] else {
        panic!("{records:?}")
    };
    assert!(summary["coverage"]["until"].as_str().unwrap() < format_time(time - SECOND).as_str());
    assert!(old_row["covered"].is_null());
    assert_eq!(late_row["covered"]["to"], late_row["time"]);
}

#[test]
fn timeline_that_only_a_late_snapshot_reaches_is_not_whole() {
    let (records, _) = run_with_late_snapshot(&["traces", "{request}"]);
    assert_eq!(list_values(&records, "whole"), [false, true, true]);
}
