//! A trace query sees an edit of an indexed file whose comparison with the index runs beside the query's rounds.

use crate::support::{FLEET_START, share_machine, start_cluster};
use insitu_testkit::ScriptedLogs;
use insitu_testkit::time::{HOUR, format_time};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;

/// With these, the file is so long that a node defers its check.
const LINE_COUNT: usize = 60_000;
const FAILURE_INTERVAL: usize = 1_000;

fn format_line(index: usize) -> String {
    let time = format_time(FLEET_START + index as i64 * 1_000);
    let id = ScriptedLogs::format_trace_id(index);
    let outcome = match index % FAILURE_INTERVAL {
        0 => "declined",
        _ => "accepted",
    };
    format!("ts={time} level=info trace_id={id} msg=\"the card was {outcome}\"\n")
}

#[test]
fn trace_query_counts_an_edit_that_an_append_hides() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let content = String::from_iter((0..LINE_COUNT).map(format_line));
    for (node, content) in [("a", &format_line(LINE_COUNT + 1)), ("b", &content)] {
        fs::create_dir(logs.path().join(node)).unwrap();
        fs::write(logs.path().join(node).join("app.log"), content).unwrap();
    }
    let cluster = start_cluster(logs.path());
    let path = logs.path().join("b/app.log");
    let file = File::options().write(true).open(path).unwrap();
    let offsets = Vec::from_iter(content.match_indices("declined").map(|it| it.0 as u64));
    // Nodes defer no check for a long window.
    let since = format!("--since={}", format_time(FLEET_START));
    let until = format!("--until={}", format_time(FLEET_START + HOUR));
    for edit_count in 1..=3 {
        cluster.client.wait_until_indexed().unwrap();
        let line = format_line(LINE_COUNT + 1 + edit_count);
        (file.write_all_at(line.as_bytes(), file.metadata().unwrap().len())).unwrap();
        (file.write_all_at(b"REDACTED", offsets[10 * edit_count])).unwrap();
        let arguments = [
            "traces",
            "{declined}",
            &since,
            &until,
            "--revisions",
            "--coordinator=a",
            "--output=ndjson",
        ];
        let output = cluster.client.build_command(&arguments).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let records = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
        let mut summaries = Vec::<serde_json::Value>::from_iter(records.map(Result::unwrap));
        summaries.retain(|record| record["type"] == "summary");
        let summary = summaries.last().unwrap();
        assert_eq!(summary["status"], "complete", "{summary}");
        assert_eq!(summary["count"]["total"], offsets.len() - edit_count);
    }
}
