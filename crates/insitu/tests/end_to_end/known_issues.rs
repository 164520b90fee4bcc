//! The known issues that a few static log lines show. Each test asserts the right answer, and is expected to fail.

use crate::causes::run_command;
use crate::support::{share_machine, start_cluster};
use serde_json::Value;
use std::fs;
use std::path::Path;

const TRACE_ID: &str = "4bf92f3577b34da6a3ce929d0e0e4736";

fn query_logs(directory: &Path, arguments: &[&str]) -> (Vec<Value>, Value) {
    let _machine = share_machine();
    run_command(&start_cluster(directory).client, arguments)
}

/// Each of `files` is the name and the text of a log of one node.
fn query_files(files: &[(&str, &str)], arguments: &[&str]) -> (Vec<Value>, Value) {
    let logs = tempfile::tempdir().unwrap();
    fs::create_dir(logs.path().join("node")).unwrap();
    for (name, text) in files {
        fs::write(logs.path().join("node").join(name), text).unwrap();
    }
    query_logs(logs.path(), arguments)
}

#[test]
#[should_panic(expected = "the copy is a certain repetition")]
fn known_issue_later_copy_in_a_numbered_file_is_no_certain_repetition() {
    let [record, copy] = ["100", "101"].map(|milliseconds| {
        format!("2026-06-01T12:00:00.{milliseconds}Z WARN retrying trace_id={TRACE_ID}\n")
    });
    let files = [("handler1.log", &*record), ("handler2.log", &*copy)];
    let (_, summary) = query_files(&files, &["traces", "{retrying} times 2"]);
    assert_eq!(
        summary["count"]["certain"], 0,
        "the copy is a certain repetition"
    );
}

#[test]
#[should_panic(expected = "the copy is a certain repetition")]
fn known_issue_987_late_copy_is_no_certain_repetition() {
    let [record, copy] = ["100", "700"].map(|milliseconds| {
        format!("2026-06-01T12:00:00.{milliseconds}Z WARN retrying trace_id={TRACE_ID}\n")
    });
    let files = [("app.log", &*record), ("combined.log", &*copy)];
    let (_, summary) = query_files(&files, &["traces", "{retrying} times 2"]);
    assert_eq!(summary["count"]["total"], 1);
    assert_eq!(
        summary["count"]["certain"], 0,
        "the copy is a certain repetition"
    );
}

#[test]
#[should_panic(expected = "the service is \"app3\"")]
fn known_issue_1368_numbered_file_has_the_service_of_its_deleted_first_file() {
    let files = [("app3.log", "2026-06-01T12:00:00Z INFO started\n")];
    let (rows, _) = query_files(&files, &["stats", "--by=service"]);
    let service = &rows[0]["group"]["service"];
    assert!(service == "app", "the service is {service}");
}

#[test]
#[should_panic(expected = "the stack trace is split")]
fn known_issue_624_stack_trace_stays_whole_across_17_lines_of_other_threads() {
    let log = format!(
        "2026-06-01 12:00:00 ERROR (task-1) a.LockException: held\n{}\
         2026-06-01 12:00:00 ERROR (task-1) \tat a.B.c(B.java:7)\n",
        "2026-06-01 12:00:00 INFO (task-2) polled\n".repeat(17)
    );
    let (_, summary) = query_files(&[("app.log", &log)], &["search", "level:error"]);
    assert_eq!(summary["count"]["total"], 1, "the stack trace is split");
}
