//! A complete result has each line once, also from a file that two nodes read, or from an archive with misleading dates.

use crate::support::{ALL_TIME, FLEET_START, share_machine, start_cluster};
use insitu_testkit::answer::Status;
use insitu_testkit::time::{HOUR, Micros, SECOND, format_time, get_current_time};
use insitu_testkit::{Query, ScriptedLogs, wait_until};
use std::fs;
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

fn format_lines(traces: Range<usize>, time: Micros, message: &str) -> String {
    let time = format_time(time);
    let trace_ids = traces.map(ScriptedLogs::format_trace_id);
    String::from_iter(trace_ids.map(|id| format!("ts={time} trace_id={id} msg={message:?}\n")))
}

fn write_log(path: &Path, text: &str) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, text).unwrap();
}

#[test]
fn file_that_two_nodes_read_is_returned_once() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let get_path = |name| logs.path().join(name);
    write_log(
        &get_path("a/app.log"),
        &format_lines(0..10, FLEET_START, "request"),
    );
    write_log(
        &get_path("b/own.log"),
        &format_lines(10..12, FLEET_START, "request"),
    );
    fs::hard_link(get_path("a/app.log"), get_path("b/linked.log")).unwrap();
    let cluster = start_cluster(logs.path());
    let run_query = |query: Query| {
        let answer = cluster.client.run_query(&query).unwrap();
        assert_eq!(answer.summary.status, Status::Complete, "{query}");
        answer
    };
    let count_lines = |filter| run_query(Query::search(filter, ALL_TIME)).lines.len();
    assert_eq!(count_lines("request"), 12);
    assert_eq!(count_lines("node:b request"), 12);
    assert_eq!(count_lines("service:linked"), 10);
    assert_eq!(count_lines("service:linked or failed"), 10);
    assert_eq!(count_lines("not (node:a request)"), 12);
    assert_eq!(count_lines("(node:a or node:b) request"), 12);
    let absence = Query::traces("{service:linked} and not {failed}", ALL_TIME);
    assert_eq!(run_query(absence).traces.len(), 10);
    // Neither reader alone finds all matches.
    let query = Query::search("(node:a failed) or (node:b request)", ALL_TIME);
    let answer = cluster.client.run_query(&query).unwrap();
    assert_eq!(answer.summary.status, Status::Partial);
    assert_eq!(
        run_query(Query::traces("{request} times 2", ALL_TIME))
            .traces
            .len(),
        0
    );
    let traces = run_query(Query::traces("{service:linked}", ALL_TIME)).traces;
    assert_eq!(
        Vec::from_iter(traces.iter().map(|trace| trace.events.len())),
        [1; 10]
    );

    // The two snapshots of a growing file end at different lines.
    let is_done = AtomicBool::new(false);
    let mut file = fs::File::options()
        .append(true)
        .open(get_path("a/app.log"))
        .unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                file.write_all(format_lines(20..21, FLEET_START, "idle").as_bytes())
                    .unwrap();
                std::thread::sleep(Duration::from_micros(200));
            }
        });
        let answers = [(); 5].map(|()| {
            cluster
                .client
                .run_query(&Query::search("request", ALL_TIME))
        });
        is_done.store(true, Relaxed);
        for answer in answers.map(Result::unwrap) {
            assert_eq!(
                (answer.lines.len(), answer.summary.status),
                (12, Status::Complete)
            );
        }
    });
}

#[test]
fn unindexed_rotation_with_old_dates_is_read_for_the_final_answer() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let old_time = FLEET_START - 4 * HOUR;
    let filler = format_lines(1..10_000, old_time, &"served ".repeat(200));
    let late_line = format_lines(0..1, FLEET_START, "failed");
    let path = logs.path().join("a/app.log.1");
    write_log(&path, &[&*filler, &late_line, &filler].concat());
    let modified = UNIX_EPOCH + Duration::from_micros(old_time as u64);
    fs::File::open(path)
        .unwrap()
        .set_modified(modified)
        .unwrap();
    write_log(
        &logs.path().join("a/app.log"),
        &format_lines(1..2, old_time + SECOND, "started"),
    );
    write_log(
        &logs.path().join("a/insitu.toml"),
        "[index]\nenabled = false\n",
    );
    let window = FLEET_START - HOUR..FLEET_START + HOUR;
    for query in [
        Query::search("failed", window.clone()),
        Query::traces("{failed}", window),
    ] {
        let cluster = start_cluster(logs.path());
        let answer = cluster.client.run_query(&query).unwrap();
        assert_eq!(answer.lines.len() + answer.traces.len(), 1, "{query}");
        assert_eq!(answer.summary.status, Status::Complete, "{query}");
    }
}

#[test]
fn fresh_install_joins_the_lines_that_hourly_docker_archives_have_split() {
    const HOUR_COUNT: i64 = 12;
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let format_record = |time, text: &str| {
        let time = format_time(time);
        format!("{{\"log\":\"{text}\",\"stream\":\"stdout\",\"time\":\"{time}\"}}\n")
    };
    fs::create_dir(logs.path().join("a")).unwrap();
    let filler = format!("INFO {}\\n", "served ".repeat(100));
    for hour in 0..HOUR_COUNT {
        let start = FLEET_START + hour * HOUR;
        let mut text = format_record(start, "second\\n");
        text.extend((0..400).map(|index| format_record(start + index * SECOND, &filler)));
        text += &format_record(start + HOUR - SECOND, "INFO first ");
        let path = (logs.path()).join(format!("a/app.log.{}.gz", HOUR_COUNT - hour));
        let file = fs::File::create(path).unwrap();
        // Without compression, the archives are large enough to be skipped by their dates.
        let mut encoder = flate2::write::GzEncoder::new(&file, flate2::Compression::none());
        encoder.write_all(text.as_bytes()).unwrap();
        encoder.finish().unwrap();
        let modified = UNIX_EPOCH + Duration::from_micros((start + HOUR) as u64);
        file.set_modified(modified).unwrap();
    }
    for (first_hour, is_indexed) in [(0, true), (10, true), (0, false), (10, false)] {
        let settings = format!("[index]\nenabled = {is_indexed}\n");
        write_log(&logs.path().join("a/insitu.toml"), &settings);
        let cluster = start_cluster(logs.path());
        let since = FLEET_START + first_hour * HOUR + HOUR / 2;
        let query = Query::search("first second", since..FLEET_START + HOUR_COUNT * HOUR);
        let answer = cluster.client.run_query(&query).unwrap();
        assert_eq!(
            (answer.lines.len() as i64, answer.summary.status),
            (HOUR_COUNT - 1 - first_hour, Status::Complete),
            "{query}, is_indexed={is_indexed}"
        );
    }
}

/// Unless `is_known`, the file becomes shared only just before the query. It has `line_count` lines, and its copy 10.
fn check_copy_between_snapshots(is_known: bool, line_count: usize) {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let get_path = |name| logs.path().join(name);
    let text = format_lines(0..10, FLEET_START, "request");
    write_log(
        &get_path("a/app.log"),
        &format_lines(0..line_count, FLEET_START, "request"),
    );
    // Equal files that are not shared each count.
    for name in ["a/own.log", "b/own.log"] {
        write_log(
            &get_path(name),
            &format_lines(10..20, FLEET_START, "request"),
        );
    }
    let share_log = || fs::hard_link(get_path("a/app.log"), get_path("b/app.log")).unwrap();
    if is_known {
        share_log();
    }
    let cluster = start_cluster(logs.path());
    if is_known {
        wait_until(
            "both nodes know that they share a file",
            Duration::from_secs(120),
            || {
                let answer = cluster
                    .client
                    .run_query(&Query::search("request", ALL_TIME))?;
                Ok(["a also reads", "b also reads"]
                    .iter()
                    .all(|text| answer.summary.notices.concat().contains(text)))
            },
        )
        .unwrap();
    }
    cluster.pause_agent("b").unwrap();
    if !is_known {
        share_log();
    }
    let arguments = [
        "search",
        "request",
        "--since=all",
        "--limit=1",
        "--revisions",
        "--coordinator=a",
        "--stall-timeout=5m",
        "--timeout=5m",
        "-o",
        "ndjson",
    ];
    let mut command = cluster.client.build_command(&arguments);
    let mut search = command
        .stdout(std::process::Stdio::piped())
        .spawn()
        .unwrap();
    let mut summaries = serde_json::Deserializer::from_reader(search.stdout.take().unwrap())
        .into_iter::<serde_json::Value>()
        .map(Result::unwrap)
        .filter(|record| record["type"] == "summary");
    summaries
        .find(|summary| summary["count"]["total"] == 10 + line_count)
        .unwrap();
    write_log(&get_path("a/app.log.1"), &text);
    fs::hard_link(get_path("a/app.log.1"), get_path("b/app.log.1")).unwrap();
    for name in ["a/app.log", "b/app.log"] {
        fs::remove_file(get_path(name)).unwrap();
    }
    cluster.resume_agent("b").unwrap();
    let summary = summaries.last().unwrap();
    assert!(search.wait().unwrap().success(), "{summary}");
    assert_eq!(summary["count"]["total"], 30, "a shared file counts twice");
}

#[test]
fn shared_file_that_is_copied_between_two_snapshots_is_counted_once() {
    check_copy_between_snapshots(true, 10);
}

#[test]
fn file_that_is_not_yet_known_to_be_shared_is_counted_once() {
    check_copy_between_snapshots(false, 10);
}

#[test]
fn short_shared_file_that_grows_and_is_copied_is_counted_once() {
    check_copy_between_snapshots(false, 1);
}

#[test]
fn reader_of_a_shared_file_is_partial_if_its_owner_is_lost() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let get_path = |name| logs.path().join(name);
    write_log(
        &get_path("a/app.log"),
        &format_lines(0..200_000, FLEET_START, "request"),
    );
    for name in ["b/own.log", "c/own.log"] {
        write_log(&get_path(name), &format_lines(0..1, FLEET_START, name));
    }
    fs::hard_link(get_path("a/app.log"), get_path("b/app.log")).unwrap();
    let mut cluster = start_cluster(logs.path());
    let client = cluster.client.with_coordinators(&["c".into()]).unwrap();
    let query = Query {
        limit: None,
        ..Query::search("request", ALL_TIME)
    };
    let answer = crate::exports::run_export(&client, &query, || cluster.kill_agent("a").unwrap());
    assert!(answer.lines.len() < 200_000);
    assert_eq!(answer.get_uncovered_nodes(), ["a", "b"]);
}

#[test]
fn equal_files_of_nodes_that_share_none_cause_no_restart() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    for name in ["a/app.log", "b/app.log"] {
        write_log(
            &logs.path().join(name),
            &format_lines(0..10, FLEET_START, "banner"),
        );
    }
    let cluster = start_cluster(logs.path());
    let client = cluster.client.with_coordinators(&["a".into()]).unwrap();
    for filter in ["banner", "sentinel"] {
        client.run_query(&Query::search(filter, ALL_TIME)).unwrap();
    }
    let path = cluster.get_node_directory("a").join("audit/queries.ndjson");
    let count_queries = |filter| {
        fs::read_to_string(&path)
            .unwrap_or_default()
            .matches(filter)
            .count()
    };
    wait_until(
        "the audit log has both queries",
        Duration::from_secs(60),
        || Ok(count_queries("sentinel") > 0),
    )
    .unwrap();
    assert_eq!(count_queries("banner"), 1);
}

#[test]
fn future_end_of_a_window_is_not_covered() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let now = get_current_time();
    write_log(
        &logs.path().join("a/app.log"),
        &format_lines(0..1, now + HOUR, "request"),
    );
    let cluster = start_cluster(logs.path());
    let query = Query::search("request", now - HOUR..now + 2 * HOUR);
    let answer = cluster.client.run_query(&query).unwrap();
    assert_eq!(
        (answer.summary.status, answer.lines.len()),
        (Status::Complete, 1)
    );
    let end = answer.summary.coverage.nodes[0].ranges[0].to.unwrap();
    assert!((now..get_current_time()).contains(&end));
}

#[test]
fn gap_of_a_missing_node_does_not_end_by_a_coordinator_clock_that_is_behind() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let now = get_current_time();
    for node in ["a", "b", "c"] {
        write_log(
            &logs.path().join(node).join("app.log"),
            &format_lines(0..1, now, node),
        );
    }
    write_log(
        &logs.path().join("a/insitu.toml"),
        "simulated_clock_offset = '-8m'",
    );
    let mut cluster = start_cluster(logs.path());
    cluster.kill_agent("c").unwrap();
    let client = cluster.client.with_coordinators(&["a".into()]).unwrap();
    let answer = client.run_ndjson(&["search", "*", "--since=all"]).unwrap();
    assert!(answer.summary.coverage.nodes[2].gaps[0].to >= Some(now));
}
