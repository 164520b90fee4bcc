//! `-C` returns each neighbour of a match once, whatever its time, its size and its framing.

use crate::support::{ALL_TIME, FLEET_START, share_machine, start_cluster};
use insitu_testkit::answer::Status;
use insitu_testkit::time::{MILLISECOND, format_time};
use insitu_testkit::{Answer, LocalCluster, Query, ScriptedLogs};
use std::collections::HashSet;
use std::fs;
use tempfile::TempDir;

fn format_line(time_ms: usize, message: &str) -> String {
    let time = format_time(FLEET_START + time_ms as i64 * MILLISECOND);
    format!("ts={time} msg={message}\n")
}

/// Each of `logs` is a node, the name of a file, and its text.
fn start_with_logs(
    logs: impl IntoIterator<Item = (&'static str, String, String)>,
) -> (LocalCluster, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    for (node, name, text) in logs {
        fs::create_dir_all(directory.path().join(node)).unwrap();
        fs::write(directory.path().join(node).join(name), text).unwrap();
    }
    let cluster = start_cluster(directory.path());
    cluster.client.wait_until_indexed().unwrap();
    (cluster, directory)
}

/// Checks that the result is complete, and has no line twice.
fn search_with_context(cluster: &LocalCluster, context: usize) -> Answer {
    let query = Query::search("crashed", ALL_TIME).with_limit(None);
    let query = query.with_arguments(&["-C", &context.to_string()]);
    let answer = cluster.client.run_query(&query).unwrap();
    assert_eq!(
        answer.summary.status,
        Status::Complete,
        "{:?}",
        answer.summary.reason
    );
    let mut ids = HashSet::new();
    assert!((answer.lines.iter().chain(&answer.context_lines)).all(|line| ids.insert(&line.id)));
    answer
}

#[test]
fn match_that_is_much_older_than_its_neighbours_has_its_context() {
    const LINE_COUNT: usize = 240_000;
    let _machine = share_machine();
    let format_event = |index| match (index, index % 4) {
        (200_003, _) => format_line(0, "crashed"),
        (200_001 | 200_005, _) | (_, 0 | 2 | 3) => format_line(index + 1, "served"),
        _ => format_line(index + 1, "crashed"),
    };
    let text = String::from_iter((0..LINE_COUNT).map(format_event));
    let (cluster, _logs) = start_with_logs([("a", "app.log".into(), text)]);
    let answer = search_with_context(&cluster, 1);
    assert_eq!(answer.context_lines.len(), 2 * (LINE_COUNT / 4 - 1));
}

#[test]
fn context_of_many_simultaneous_matches_takes_bounded_memory() {
    const FILE_COUNT: usize = 150;
    let _machine = share_machine();
    let message = "x".repeat(2_000);
    let build_log = |file: usize| {
        let lines = (0..1_000).map(|index| format_line(index * FILE_COUNT + file, &message));
        let text =
            String::from_iter(lines.chain([format_line(1_000 * FILE_COUNT + file, "crashed")]));
        ("a", format!("pod-{file:x}z.log"), text)
    };
    let other = ("b", "app.log".into(), format_line(0, "served"));
    let (mut cluster, _logs) = start_with_logs((0..FILE_COUNT).map(build_log).chain([other]));
    cluster.client = cluster.client.with_coordinators(&["b".into()]).unwrap();
    let answer = search_with_context(&cluster, 1_000);
    assert_eq!(answer.context_lines.len(), 1_000 * FILE_COUNT);
    assert!((answer.context_lines).is_sorted_by(|newer, older| newer.time >= older.time));
    let peak_bytes = cluster.read_peak_memory("b").unwrap();
    assert!(peak_bytes < 256 << 20, "{peak_bytes}");
}

#[test]
fn searches_whose_deferred_context_does_not_fit_together_take_turns() {
    const FILE_COUNT: usize = 80;
    let _machine = share_machine();
    let logs = ScriptedLogs::new(&["a", "b"]).unwrap();
    for file in 0..FILE_COUNT {
        let format_index = |index| {
            format_line(
                index * FILE_COUNT + file,
                if index < 1_000 { "served" } else { "crashed" },
            )
        };
        let path = logs
            .get_log_path("a")
            .with_file_name(format!("pod-{file:x}z.log"));
        fs::write(path, String::from_iter((0..=1_000).map(format_index))).unwrap();
    }
    // The keys of three searches would fill it.
    logs.write_settings("b", "[limits]\nquery_memory = '14 MiB'")
        .unwrap();
    let mut cluster = start_cluster(logs.get_directory());
    cluster.client.wait_until_indexed().unwrap();
    cluster.client = cluster.client.with_coordinators(&["b".into()]).unwrap();
    std::thread::scope(|scope| {
        for _ in 0..6 {
            scope.spawn(|| {
                assert_eq!(
                    search_with_context(&cluster, 1_000).context_lines.len(),
                    1_000 * FILE_COUNT
                )
            });
        }
    });
}

#[test]
fn long_neighbours_are_returned_beside_many_matches_of_another_node() {
    let _machine = share_machine();
    let busy = String::from_iter((0..2_000).map(|index| format_line(index, "crashed")));
    let long_line = format_line(500, &"x".repeat(200_000));
    let quiet = long_line + &format_line(501, "crashed");
    let logs = [
        ("a", "app.log".into(), busy),
        ("b", "app.log".into(), quiet),
    ];
    let (cluster, _logs) = start_with_logs(logs);
    assert_eq!(search_with_context(&cluster, 1).context_lines.len(), 1);
}

#[test]
fn interleaved_container_line_costs_its_block_no_context() {
    let _machine = share_machine();
    let format_frame = |index: usize| {
        let time = format_time(FLEET_START + index as i64 * MILLISECOND);
        let frame = match index {
            10 => "stdout P first piece",
            11 => "stderr F between the pieces",
            2_500 => "stdout F crashed",
            _ => "stdout F served a request",
        };
        format!("{time} {frame} {}\n", "padding ".repeat(20))
    };
    let text = String::from_iter((0..5_000).map(format_frame));
    let (cluster, _logs) = start_with_logs([("a", "app.log".into(), text)]);
    assert_eq!(search_with_context(&cluster, 20).context_lines.len(), 40);
}

#[test]
fn context_crosses_a_rotation_whose_times_overlap() {
    let _machine = share_machine();
    let logs = [("a", 9), ("b", 10)]
        .into_iter()
        .flat_map(|(node, match_index)| {
            let format_event = |index: usize| {
                let time_ms = match index {
                    9 | 10 => 19 - index,
                    _ => index,
                };
                let message = if index == match_index {
                    "crashed"
                } else {
                    "served"
                };
                format_line(time_ms, message)
            };
            [("app.log.1", 0..10), ("app.log", 10..20)]
                .map(|(name, range)| (node, name.into(), range.map(format_event).collect()))
        });
    let (cluster, _logs) = start_with_logs(logs);
    let answer = search_with_context(&cluster, 3);
    assert_eq!((answer.lines.len(), answer.context_lines.len()), (2, 12));
}

#[test]
fn context_of_over_16_mib_truncates_the_result() {
    let _machine = share_machine();
    let lines = (0..60).map(|index| format_line(index, &"x".repeat(400_000)));
    let text = String::from_iter(lines.chain([format_line(60, "crashed")]));
    let (cluster, _logs) = start_with_logs([("a", "app.log".into(), text)]);
    let query = Query::search("crashed", ALL_TIME).with_arguments(&["-C", "60"]);
    let answer = cluster.client.run_query(&query).unwrap();
    assert_eq!(
        (answer.lines.len(), answer.summary.status),
        (1, Status::Truncated)
    );
    assert!(answer.summary.reason.unwrap().contains("exceeds 16 MiB"));
    assert!((1..60).contains(&answer.context_lines.len()));
}
