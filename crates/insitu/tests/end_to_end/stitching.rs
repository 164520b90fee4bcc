//! How events of different files and spellings become one trace.

use crate::support::{ALL_TIME, share_machine, start_cluster};
use insitu_testkit::Query;
use insitu_testkit::answer::Trace;

const TRACE_ID: &str = "4bf92f3577b34da6a3ce929d0e0e4736";

/// The second, the message and the trace ID.
type Event<'a> = (u8, &'a str, &'a str);

fn find_traces(files: &[(&str, &[Event])], pattern: &str) -> Vec<Trace> {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    std::fs::create_dir(logs.path().join("node")).unwrap();
    for (name, events) in files {
        let format_event = |(second, message, trace_id): &Event| {
            format!("time=2024-03-05T10:00:{second:02}Z msg={message} trace_id={trace_id}\n")
        };
        std::fs::write(
            logs.path().join("node").join(name),
            events.iter().map(format_event).collect::<String>(),
        )
        .unwrap();
    }
    let cluster = start_cluster(logs.path());
    cluster
        .client
        .run_query(&Query::traces(pattern, ALL_TIME))
        .unwrap()
        .traces
}

#[test]
fn overlapping_numbered_files_are_ordered_by_timestamp() {
    let started: &[_] = &[(2, "started", TRACE_ID), (9, "idle", "-")];
    let finished: &[_] = &[(1, "idle", "-"), (4, "finished", TRACE_ID)];
    let files = [("worker.1.log", started), ("worker.2.log", finished)];
    for files in [&files[..], &[files[0], files[1], ("worker.log", &[])]] {
        assert_eq!(find_traces(files, "{started} then {finished}").len(), 1);
        assert_eq!(find_traces(files, "{finished} then {started}").len(), 0);
    }
}

#[test]
fn consecutive_numbered_files_are_ordered_by_position_only_beside_a_live_file() {
    let started: &[_] = &[(1, "idle", "-"), (4, "started", TRACE_ID)];
    let finished: &[_] = &[(4, "finished", TRACE_ID), (9, "idle", "-")];
    let files = [("worker.1.log", started), ("worker.2.log", finished)];
    assert_eq!(find_traces(&files, "{finished} then {started}").len(), 1);
    let rotated_files = [files[0], files[1], ("worker.log", &[])];
    assert_eq!(
        find_traces(&rotated_files, "{started} then {finished}").len(),
        1
    );
    assert_eq!(
        find_traces(&rotated_files, "{finished} then {started}").len(),
        0
    );
}

#[test]
fn a_timeline_has_the_w3c_spelling_of_its_id() {
    let events = [
        (1, "a", "4bf92f35-77b3-4da6-a3ce-929d0e0e4736"),
        (2, "a", TRACE_ID),
    ];
    assert_eq!(
        find_traces(&[("app.log", &events)], "{a} times 2")[0].trace_id,
        TRACE_ID
    );
}
