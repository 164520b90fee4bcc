//! A resumed or paged result has what its first snapshots held, or names what it lacks.

use crate::exports::{run_export, start_query};
use crate::support::{ALL_TIME, FLEET_START, share_machine, start_cluster};
use insitu_testkit::answer::{Certainty, Status};
use insitu_testkit::time::{HOUR, MILLISECOND, format_time};
use insitu_testkit::{Answer, LocalCluster, Query, ScriptedLogs, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use std::collections::HashSet;
use std::fs;
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tempfile::TempDir;

/// The lines of one file, which are more than the buffers between a coordinator and a blocked reader hold.
const LINE_COUNT: usize = 40_000;

const DAY: i64 = 24 * HOUR;
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

/// The node `data`, and the nodes `first` and `second`, which have no logs.
struct Logs(TempDir);

impl Logs {
    fn new() -> Logs {
        let directory = tempfile::tempdir().unwrap();
        for node in ["data", "first", "second"] {
            fs::create_dir(directory.path().join(node)).unwrap();
        }
        Logs(directory)
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join("data").join(name)
    }

    /// Appends one line for each of `indexes`, which gives it its time and its trace.
    fn append_lines(&self, name: &str, indexes: Range<usize>, word: &str) {
        let message = format!("{word} {}", "padding ".repeat(20));
        let lines = indexes.map(|index| format_line(index, index, &message));
        append_text(&self.get_path(name), &String::from_iter(lines));
    }

    /// Runs `query` on `coordinator`. After the first record, calls `change_logs` and restarts that agent.
    fn resume_query(&self, query: &Query, coordinator: &str, change_logs: impl FnOnce()) -> Answer {
        self.resume_beside_cluster(query, coordinator, |_| change_logs())
    }

    fn resume_beside_cluster(
        &self,
        query: &Query,
        coordinator: &str,
        change_logs: impl FnOnce(&LocalCluster),
    ) -> Answer {
        self.resume_after_records(1, query, coordinator, change_logs)
    }

    fn resume_after_records(
        &self,
        record_count: usize,
        query: &Query,
        coordinator: &str,
        change_logs: impl FnOnce(&LocalCluster),
    ) -> Answer {
        let mut cluster = start_cluster(self.0.path());
        let client = cluster.client.with_coordinators(&[coordinator.into()]);
        let running = start_query(&client.unwrap(), query);
        let pid = running.get_pid();
        running.finish_after_records(record_count, || {
            // The client would fail while its only coordinator is down.
            kill_process(pid, Signal::STOP).unwrap();
            // A slow node can still list the query that waited for the cluster's start.
            let mut running_count = 0;
            wait_until("earlier queries have ended", WAIT_TIMEOUT, || {
                running_count = cluster.client.run_ndjson(&["queries"])?.other_records.len();
                Ok(running_count <= 1)
            })
            .unwrap();
            let needs_bounds = |argument: &String| argument == "traces" || argument == "-C";
            if query.to_ndjson_arguments().iter().any(needs_bounds) {
                wait_for_snapshot_bounds(&cluster);
            } else if [build_search(), build_reversed_search()]
                .map(|search| search.to_string())
                .contains(&query.clone().with_limit(None).to_string())
            {
                wait_for_search_bounds(&cluster);
            }
            cluster.kill_agent(coordinator).unwrap();
            change_logs(&cluster);
            cluster.restart_agent(coordinator).unwrap();
            cluster.wait_until_complete().unwrap();
            kill_process(pid, Signal::CONT).unwrap();
            assert_eq!(running_count, 1, "the query had already ended");
        })
    }
}

fn get_running_query(cluster: &LocalCluster) -> serde_json::Value {
    let mut answer = cluster.client.run_ndjson(&["queries"]).unwrap();
    answer.other_records.remove(0)
}

pub fn format_line(time_ms: usize, trace: usize, message: &str) -> String {
    let time = format_time(FLEET_START + time_ms as i64 * MILLISECOND);
    let trace_id = ScriptedLogs::format_trace_id(trace);
    format!("ts={time} trace_id={trace_id} session_id=SESSION-17 msg={message:?}\n")
}

pub fn append_text(path: &Path, text: &str) {
    let file = fs::File::options().create(true).append(true).open(path);
    file.unwrap().write_all(text.as_bytes()).unwrap();
}

fn compress_text(text: &str) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

/// The reason of each gap of `data`, with the name of its file.
fn list_gaps(answer: &Answer) -> Vec<(&str, Option<&str>)> {
    let mut nodes = answer.summary.coverage.nodes.iter();
    let gaps = nodes
        .find(|node| node.node == "data")
        .unwrap()
        .list_losses();
    gaps.map(|gap| {
        let name = gap.path.as_ref().and_then(|path| path.rsplit('/').next());
        (gap.reason.as_deref().unwrap(), name)
    })
    .collect()
}

fn build_search() -> Query {
    Query::search("request", ALL_TIME).with_limit(None)
}

#[test]
fn deleted_log_is_a_gap_although_new_lines_replace_its_count() {
    let _machine = share_machine();
    let traces = Query::traces("{request}", ALL_TIME).with_limit(None);
    for (query, coordinator, expected_name) in [
        (build_search(), "first", Some("batch.log")),
        (build_search(), "data", None),
        (traces, "first", Some("batch.log")),
    ] {
        let logs = Logs::new();
        logs.append_lines("batch.log", 0..100, "request");
        logs.append_lines("app.log", 200..LINE_COUNT, "request");
        let answer = logs.resume_query(&query, coordinator, || {
            fs::remove_file(logs.get_path("batch.log")).unwrap();
            logs.append_lines("late.log", 100..200, "request");
        });
        assert_eq!(answer.summary.status, Status::Partial, "{query}");
        assert_eq!(list_gaps(&answer), [("gone", expected_name)]);
        assert!(!answer.summary.count.exact);
        assert!((answer.traces.last()).is_none_or(|trace| trace.whole != Some(true)));
    }
}

fn build_reversed_search() -> Query {
    Query {
        is_reversed: true,
        ..build_search()
    }
}

/// Bug 1451.
#[test]
fn reversed_export_has_a_gap_only_for_a_deleted_log_that_it_still_needs() {
    let _machine = share_machine();
    for (deleted_name, coordinator, expected_gaps) in [
        ("new.log", "first", vec![("gone", Some("new.log"))]),
        ("new.log", "data", vec![("gone", None)]),
        ("old.log", "first", vec![]),
    ] {
        let logs = Logs::new();
        logs.append_lines("old.log", 0..1, "request");
        logs.append_lines("app.log", 1..LINE_COUNT - 100, "request");
        logs.append_lines("new.log", LINE_COUNT - 100..LINE_COUNT, "request");
        let old_log = fs::File::open(logs.get_path("old.log")).unwrap();
        let age = Duration::from_micros(FLEET_START as u64);
        old_log.set_modified(std::time::UNIX_EPOCH + age).unwrap();
        let answer = logs.resume_query(&build_reversed_search(), coordinator, || {
            fs::remove_file(logs.get_path(deleted_name)).unwrap();
        });
        assert_eq!(list_gaps(&answer), expected_gaps, "{deleted_name}");
        let expected = match expected_gaps.is_empty() {
            true => (Status::Complete, LINE_COUNT),
            false => (Status::Partial, LINE_COUNT - 100),
        };
        assert_eq!((answer.summary.status, answer.lines.len()), expected);
        assert!(
            answer
                .lines
                .is_sorted_by(|left, right| left.time < right.time)
        );
    }
}

#[test]
fn undated_line_that_crosses_the_cursor_of_a_reversed_export_is_returned_once_or_flagged() {
    let [early_time, late_time] = [0, 3 * LINE_COUNT];
    let answer = resume_beside_undated_line(&build_reversed_search(), [early_time, late_time], 0);
    assert_eq!(
        (count_undated_lines(&answer), answer.summary.status),
        (1, Status::Complete)
    );
    let answer = resume_beside_undated_line(&build_reversed_search(), [late_time, early_time], 0);
    assert!(count_undated_lines(&answer) == 1 || answer.summary.status == Status::Truncated);
}

#[test]
fn log_that_is_edited_and_renamed_during_an_export_is_still_read() {
    let _machine = share_machine();
    let logs = Logs::new();
    logs.append_lines("app.log", 0..LINE_COUNT, "request");
    let answer = logs.resume_query(&build_search(), "first", || {
        let text = fs::read_to_string(logs.get_path("app.log")).unwrap();
        fs::write(
            logs.get_path(".edited"),
            text.replacen("request", "request edited", 1),
        )
        .unwrap();
        fs::remove_file(logs.get_path("app.log")).unwrap();
        fs::rename(logs.get_path(".edited"), logs.get_path("app.log.1")).unwrap();
    });
    assert_eq!(answer.lines.len(), LINE_COUNT, "the export lacks lines");
    assert_eq!(list_gaps(&answer), [("gone", Some("app.log"))]);
}

#[test]
fn resumed_export_that_has_lost_nothing_is_complete() {
    let _machine = share_machine();
    for coordinator in ["first", "data"] {
        let logs = Logs::new();
        logs.append_lines("other.log", 0..100, "unrelated");
        logs.append_lines("app.log", 0..LINE_COUNT, "request");
        let answer = logs.resume_query(&build_search(), coordinator, || {
            fs::remove_file(logs.get_path("other.log")).unwrap();
            logs.append_lines("app.log", LINE_COUNT..LINE_COUNT + 10, "request");
            fs::rename(logs.get_path("app.log"), logs.get_path("app.log.1")).unwrap();
            logs.append_lines("app.log", LINE_COUNT + 10..LINE_COUNT + 20, "request");
        });
        let summary = &answer.summary;
        assert_eq!(summary.status, Status::Complete, "{summary:?}");
        assert_eq!(answer.lines.len(), LINE_COUNT);
        assert_eq!(
            (summary.count.total, summary.count.exact),
            (LINE_COUNT as u64, true)
        );
    }
}

#[test]
fn resumed_export_keeps_the_gap_of_a_repaired_archive() {
    let _machine = share_machine();
    let logs = Logs::new();
    logs.append_lines("app.log", 0..LINE_COUNT, "request");
    let lines = (LINE_COUNT..LINE_COUNT + 2_000).map(|index| format_line(index, index, "request"));
    let archive = compress_text(&String::from_iter(lines));
    let path = logs.get_path("batch.log.1.gz");
    fs::write(&path, &archive[..archive.len() / 2]).unwrap();
    let repair_archive = || fs::write(&path, &archive).unwrap();
    let answer = logs.resume_query(&build_search(), "first", repair_archive);
    assert!(answer.lines.len() < LINE_COUNT + 2_000);
    assert_eq!(answer.summary.status, Status::Partial);
    assert!(list_gaps(&answer).contains(&("damaged", Some("batch.log.1.gz"))));
}

fn build_session_lookup(limit: usize) -> Query {
    let query = Query::trace("SESSION-17", ALL_TIME).with_limit(Some(limit));
    query.with_arguments(&["--link", "session_id"])
}

#[test]
fn lookup_counts_the_traces_beyond_its_limit() {
    let _machine = share_machine();
    let logs = Logs::new();
    logs.append_lines("app.log", 0..30, "request");
    let cluster = start_cluster(logs.0.path());
    let answer = cluster.client.run_query(&build_session_lookup(20)).unwrap();
    let count = answer.summary.count;
    assert_eq!(
        (answer.traces.len(), count.total, count.exact),
        (20, 30, true)
    );
}

/// 600 traces, which fill several pages.
fn write_long_session() -> Logs {
    let logs = Logs::new();
    let format_event = |index: usize| {
        let words =
            (index * 60..(index + 1) * 60).map(|word| ScriptedLogs::format_trace_id(word * word));
        format_line(index * 900, index / 40, &String::from_iter(words))
    };
    append_text(
        &logs.get_path("app.log"),
        &String::from_iter((0..24_000).map(format_event)),
    );
    logs
}

#[test]
fn lookup_keeps_the_traces_of_a_node_that_is_lost_in_the_fetch() {
    let _machine = share_machine();
    let logs = write_long_session();
    let mut cluster = start_cluster(logs.0.path());
    let client = cluster.client.with_coordinators(&["first".into()]).unwrap();
    let answer = run_export(&client, &build_session_lookup(650), || {
        cluster.kill_agent("data").unwrap()
    });
    let summary = &answer.summary;
    assert_eq!(
        (answer.traces.len(), summary.count.total, summary.status),
        (600, 600, Status::Partial)
    );
}

#[test]
fn resumed_lookup_counts_each_trace_once_towards_its_limit() {
    let _machine = share_machine();
    let logs = write_long_session();
    let answer = logs.resume_query(&build_session_lookup(650), "first", || ());
    assert_eq!(
        (answer.traces.len(), answer.summary.count.total),
        (600, 600)
    );
    assert_eq!(answer.summary.status, Status::Complete);
}

/// The paused node holds the first round open, so that `data` answers it and misses the link round.
#[test]
fn lookup_that_loses_a_link_round_has_no_exact_count() {
    let _machine = share_machine();
    let logs = Logs::new();
    logs.append_lines("app.log", 0..1, "request");
    let mut cluster = start_cluster(logs.0.path());
    let client = cluster.client.with_coordinators(&["first".into()]).unwrap();
    cluster.pause_agent("second").unwrap();
    let lookup = start_query(&client, &build_session_lookup(10));
    std::thread::sleep(Duration::from_secs(1));
    cluster.kill_agent("data").unwrap();
    cluster.resume_agent("second").unwrap();
    let count = lookup.finish_after_first_record(|| ()).summary.count;
    assert_eq!((count.total, count.exact), (0, false));
}

#[test]
fn cancelled_export_is_not_resumed() {
    let _machine = share_machine();
    let logs = Logs::new();
    logs.append_lines("app.log", 0..3 * LINE_COUNT, "request");
    let cluster = start_cluster(logs.0.path());
    let client = &cluster.client;
    let query = build_search().with_arguments(&["--timeout", "5s"]);
    let answer = run_export(client, &query, || {
        let query_id = get_running_query(&cluster)["query_id"].clone();
        let output = client.run(&["cancel", query_id.as_str().unwrap()]).unwrap();
        assert_eq!(output.exit_code, 0, "{}", output.stderr);
        let has_ended = || Ok(client.run_ndjson(&["queries"])?.other_records.is_empty());
        wait_until("the export has ended", WAIT_TIMEOUT, has_ended).unwrap();
    });
    assert_eq!(answer.summary.status, Status::Truncated);
    assert!(answer.lines.len() < 3 * LINE_COUNT);
    assert_eq!(answer.summary.count.total, 3 * LINE_COUNT as u64);
}

/// One join lists 200,000 matches. Without the tuples of `second`, each trace would match.
#[test]
fn later_page_of_an_export_has_only_counted_matches() {
    const TRACE_COUNT: usize = 230_000;
    let _machine = share_machine();
    let logs = Logs::new();
    let started = (0..TRACE_COUNT).map(|index| format_line(index, index, "started"));
    append_text(&logs.get_path("app.log"), &String::from_iter(started));
    let finished = (0..TRACE_COUNT)
        .step_by(10)
        .map(|index| format_line(index, index, "finished"));
    append_text(
        &logs.0.path().join("second/app.log"),
        &String::from_iter(finished),
    );
    let mut cluster = start_cluster(logs.0.path());
    cluster.client.wait_until_indexed().unwrap();
    let client = cluster.client.with_coordinators(&["first".into()]).unwrap();
    let query = Query::traces("{started} and not {finished}", ALL_TIME).with_limit(None);
    let answer = run_export(&client, &query, || cluster.kill_agent("second").unwrap());
    let finished_ids = (0..TRACE_COUNT)
        .step_by(10)
        .map(ScriptedLogs::format_trace_id);
    let finished_ids = HashSet::<String>::from_iter(finished_ids);
    assert!(!(answer.traces.iter()).any(|trace| finished_ids.contains(&trace.trace_id)));
    let match_count = TRACE_COUNT - finished_ids.len();
    assert_eq!(answer.summary.count.total, match_count as u64);
    assert!(answer.traces.len() == match_count || answer.summary.status == Status::Truncated);
}

#[test]
fn match_that_is_older_than_its_neighbours_has_its_context() {
    let _machine = share_machine();
    let logs = Logs::new();
    let lines = (0..2_000).map(|index| {
        let time_ms = if index == 1_905 { 300 } else { index };
        format_line(
            time_ms,
            index,
            if index % 10 == 5 { "request" } else { "other" },
        )
    });
    append_text(&logs.get_path("app.log"), &String::from_iter(lines));
    let cluster = start_cluster(logs.0.path());
    let query = build_search().with_arguments(&["-C", "3"]);
    let answer = cluster.client.run_query(&query).unwrap();
    assert_eq!(
        (answer.lines.len(), answer.context_lines.len()),
        (200, 1_200)
    );
}

#[test]
fn resumed_search_has_each_context_line_once() {
    let _machine = share_machine();
    let logs = Logs::new();
    let lines = (0..3 * LINE_COUNT).map(|index| {
        format_line(
            index,
            index,
            if index % 5 == 2 { "request" } else { "other" },
        )
    });
    append_text(&logs.get_path("app.log"), &String::from_iter(lines));
    logs.append_lines("quiet.log", 0..2, "other");
    logs.append_lines("quiet.log", 4 * LINE_COUNT..4 * LINE_COUNT + 1, "request");
    let query = build_search().with_arguments(&["-C", "2"]);
    let answer = logs.resume_query(&query, "first", || ());
    let match_count = 3 * LINE_COUNT / 5;
    assert_eq!(answer.summary.status, Status::Complete);
    assert_eq!(
        (answer.lines.len(), answer.context_lines.len()),
        (match_count + 1, 4 * match_count + 2)
    );
}

#[test]
fn export_of_another_window_does_not_replace_the_files_of_a_resumed_one() {
    let _machine = share_machine();
    let recent = FLEET_START + DAY..ALL_TIME.end;
    for (window, other_window, coordinator, expected_gaps) in [
        (
            ALL_TIME,
            recent.clone(),
            "first",
            &[("gone", Some("batch.log"))][..],
        ),
        (recent.clone(), ALL_TIME, "first", &[]),
        (recent.clone(), ALL_TIME, "data", &[]),
    ] {
        let logs = Logs::new();
        logs.append_lines("batch.log", 0..100, "request");
        let modified =
            std::time::UNIX_EPOCH + Duration::from_micros(FLEET_START as u64 + 1_000_000);
        let batch = fs::File::open(logs.get_path("batch.log")).unwrap();
        batch.set_modified(modified).unwrap();
        let start = (2 * DAY / MILLISECOND) as usize;
        logs.append_lines("app.log", start..start + LINE_COUNT, "request");
        let query = Query::traces("{request}", window).with_limit(None);
        let answer = logs.resume_beside_cluster(&query, coordinator, |cluster| {
            let other = Query::traces("{absent}", other_window).with_limit(None);
            let client = cluster
                .client
                .with_coordinators(&["second".into()])
                .unwrap();
            client.run_query(&other).unwrap();
            fs::remove_file(logs.get_path("batch.log")).unwrap();
            logs.append_lines("late.log", start - 10..start, "unrelated");
        });
        assert_eq!(
            list_gaps(&answer),
            expected_gaps,
            "{query} on {coordinator}"
        );
    }
}

/// Makes `data` resume on a new snapshot, as after a write to a full disk.
fn remove_snapshot_bounds(cluster: &LocalCluster) {
    fs::remove_dir_all(wait_for_snapshot_bounds(cluster)).unwrap();
}

/// Returns their directory on `data`.
fn wait_for_snapshot_bounds(cluster: &LocalCluster) -> PathBuf {
    wait_for_snapshot_state(cluster, "data")
}

pub fn wait_for_snapshot_state(cluster: &LocalCluster, node: &str) -> PathBuf {
    wait_for_state_file(cluster.get_node_directory(node).join("snapshot-bounds"))
}

/// Returns their directory on `data`.
fn wait_for_search_bounds(cluster: &LocalCluster) -> PathBuf {
    wait_for_state_file(cluster.get_node_directory("data").join("search-bounds"))
}

fn wait_for_state_file(directory: PathBuf) -> PathBuf {
    let is_saved = || {
        let mut entries = fs::read_dir(&directory).into_iter().flatten().flatten();
        Ok(entries.any(|entry| !entry.file_name().to_string_lossy().starts_with('.')))
    };
    wait_until("the bounds are saved", WAIT_TIMEOUT, is_saved).unwrap();
    directory
}

/// Resumes an export after `trace` has logged a match at the current time.
fn resume_beside_new_event(trace: usize, change_state: fn(&LocalCluster)) -> Answer {
    let _machine = share_machine();
    let logs = Logs::new();
    logs.append_lines("app.log", 0..LINE_COUNT, "request");
    // A line that is dated over `clock_skew` after the query's start is late, and no part of the export.
    let query = Query::traces("{request}", ALL_TIME)
        .with_limit(None)
        .with_clock_skew(600_000 * MILLISECOND);
    logs.resume_beside_cluster(&query, "first", |cluster| {
        change_state(cluster);
        let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as i64;
        let time_ms = ((now - FLEET_START) / MILLISECOND) as usize;
        append_text(
            &logs.get_path("app.log"),
            &format_line(time_ms, trace, "request"),
        );
    })
}

#[test]
fn resumed_export_without_an_old_trace_is_truncated() {
    let answer = resume_beside_new_event(0, remove_snapshot_bounds);
    assert_eq!(answer.summary.status, Status::Truncated);
    assert_eq!(answer.summary.count.total, LINE_COUNT as u64);
    assert_ne!(answer.traces.len(), LINE_COUNT);
}

#[test]
fn new_trace_does_not_truncate_a_resumed_export() {
    let answer = resume_beside_new_event(LINE_COUNT, |_| ());
    assert_eq!(answer.traces.len(), LINE_COUNT);
    assert_eq!(
        (answer.summary.status, answer.summary.count.total),
        (Status::Complete, LINE_COUNT as u64),
        "a new trace truncates a resumed export"
    );
}

#[test]
fn resumed_search_has_context_that_is_far_from_its_match() {
    let _machine = share_machine();
    let logs = Logs::new();
    let end = 2 * LINE_COUNT;
    logs.append_lines("app.log", 0..end, "request");
    // The first match has a neighbour ahead of the cursor. The second is returned, and has one behind the cursor.
    let events = [
        (5, "request"),
        (end + 1, "other"),
        (end + 2, "skipped"),
        (7, "other"),
        (end + 9, "request"),
        (end + 3, "request"),
    ];
    let lines = events.map(|(time_ms, word)| format_line(time_ms, 0, word));
    append_text(&logs.get_path("quiet.log"), &lines.concat());
    logs.append_lines("job.log", end + 20..end + 21, "request");
    let query = build_search().with_arguments(&["-C", "1"]);
    let remove_returned_log = || fs::remove_file(logs.get_path("job.log")).unwrap();
    let answer = logs.resume_query(&query, "first", remove_returned_log);
    assert_eq!(
        (answer.lines.len(), answer.context_lines.len()),
        (end + 4, 2)
    );
    assert_eq!(list_gaps(&answer), []);
}

#[test]
fn trace_with_only_linked_lines_has_the_notice_of_its_unknown_id() {
    let _machine = share_machine();
    let logs = Logs::new();
    let (mut paired, mut linked) = (String::new(), String::new());
    for index in 0..LINE_COUNT {
        let time = format_time(FLEET_START + index as i64 * MILLISECOND);
        let trace_id = ScriptedLogs::format_trace_id(index);
        let prefix = format!("ts={time} request_id=req{index:020x}");
        paired.extend([&prefix, " trace_id=", &trace_id, " msg=started\n"]);
        linked.extend([&prefix, " msg=proxied\n"]);
    }
    append_text(&logs.get_path("app.log"), &linked);
    append_text(&logs.0.path().join("second/app.log"), &paired);
    let mut cluster = start_cluster(logs.0.path());
    let client = cluster.client.with_coordinators(&["first".into()]).unwrap();
    let query = Query::traces("{proxied}", ALL_TIME).with_limit(None);
    let answer = run_export(&client, &query, || cluster.kill_agent("second").unwrap());
    assert!(answer.traces.last().unwrap().has_unknown_id());
    assert!((answer.summary.notices.iter()).any(|notice| notice.contains("unknown-")));
}

/// The killed coordinator is a gap, so the next one can prove no absence.
#[test]
fn resumed_export_that_lacks_counted_matches_is_truncated() {
    let _machine = share_machine();
    let logs = Logs::new();
    logs.append_lines("app.log", 0..LINE_COUNT, "started");
    let mut cluster = start_cluster(logs.0.path());
    let coordinators = ["first".into(), "second".into()];
    let client = cluster.client.with_coordinators(&coordinators).unwrap();
    let query = Query::traces("{started} and not {finished}", ALL_TIME).with_limit(None);
    let answer = run_export(&client, &query.with_arguments(&["--certain"]), || {
        let coordinator = get_running_query(&cluster)["coordinator"].clone();
        cluster.kill_agent(coordinator.as_str().unwrap()).unwrap();
    });
    let summary = &answer.summary;
    assert_eq!(
        (summary.status, summary.count.total, summary.count.exact),
        (Status::Truncated, 0, false)
    );
    assert!((summary.notices.concat()).contains("count and rows lack some of the returned traces"));
}

#[test]
fn resumed_limit_inside_a_tie_skips_nothing() {
    const LIMIT: usize = 14_000;
    let _machine = share_machine();
    let logs = Logs::new();
    let message = format!("request {}", "padding ".repeat(300));
    let lines = (0..LIMIT + 1_000).map(|trace| format_line(0, trace, &message));
    append_text(&logs.get_path("app.log"), &String::from_iter(lines));
    let query = Query::traces("{request}", ALL_TIME).with_limit(Some(LIMIT));
    let answer = logs.resume_query(&query, "first", || ());
    assert_eq!(
        (answer.traces.len(), answer.summary.status),
        (LIMIT, Status::Complete)
    );
}

#[test]
fn export_resumes_inside_a_tie_that_is_not_ordered_by_id() {
    let _machine = share_machine();
    let logs = Logs::new();
    let message = format!("request {}", "padding ".repeat(300));
    let lines = (0..LINE_COUNT).map(|trace| format_line(0, trace, &message));
    append_text(&logs.get_path("app.log"), &String::from_iter(lines));
    let query = Query::traces("{request}", ALL_TIME).with_limit(None);
    let answer = logs.resume_query(&query, "first", || ());
    let trace_ids =
        HashSet::<&String>::from_iter(answer.traces.iter().map(|trace| &trace.trace_id));
    assert_eq!(
        (answer.traces.len(), trace_ids.len(), answer.summary.status),
        (LINE_COUNT, LINE_COUNT, Status::Complete)
    );
}

#[test]
fn new_events_move_no_trace_ahead_of_the_cursor() {
    let _machine = share_machine();
    for (coordinator, is_compressed) in [("first", false), ("data", false), ("first", true)] {
        let logs = Logs::new();
        logs.append_lines("app.log", 0..LINE_COUNT, "request");
        let path = logs.get_path("app.log");
        let query = Query::traces("{request}", ALL_TIME).with_limit(None);
        let answer = logs.resume_query(&query, coordinator, || {
            append_text(&path, &format_line(LINE_COUNT, 0, "request"));
            if is_compressed {
                let archive = compress_text(&fs::read_to_string(&path).unwrap());
                fs::write(logs.get_path("app.log.1.gz"), archive).unwrap();
                fs::remove_file(&path).unwrap();
            }
            append_text(&path, &format_line(LINE_COUNT + 1, 1, "request"));
        });
        assert_eq!(
            (answer.traces.len(), answer.summary.status),
            (LINE_COUNT, Status::Complete),
            "on {coordinator}, is_compressed: {is_compressed}"
        );
    }
}

#[test]
fn late_match_ahead_of_the_cursor_hides_no_context_line() {
    for coordinator in ["first", "data"] {
        let answer = resume_beside_late_match(coordinator, |_| ());
        assert_eq!(
            (answer.context_lines.len(), answer.summary.status),
            (1, Status::Complete)
        );
    }
}

#[test]
fn late_match_truncates_a_search_with_context_whose_snapshot_is_lost() {
    let answer = resume_beside_late_match("data", remove_snapshot_bounds);
    assert_eq!(answer.summary.status, Status::Truncated);
}

fn resume_beside_late_match(coordinator: &str, change_state: fn(&LocalCluster)) -> Answer {
    let _machine = share_machine();
    let logs = Logs::new();
    let end = 2 * LINE_COUNT;
    logs.append_lines("app.log", 0..end, "request");
    logs.append_lines("quiet.log", 5..6, "request");
    logs.append_lines("quiet.log", end - 3..end - 2, "other");
    let query = build_search().with_arguments(&["-C", "1"]);
    logs.resume_beside_cluster(&query, coordinator, |cluster| {
        change_state(cluster);
        logs.append_lines("quiet.log", end - 2..end - 1, "request");
    })
}

/// Without the killed coordinator's line, a recent trace matches ahead of the cursor.
#[test]
fn resumed_export_that_skips_a_recent_match_is_truncated() {
    let _machine = share_machine();
    let logs = Logs::new();
    logs.append_lines("app.log", 0..LINE_COUNT, "started");
    let coordinators = ["first", "second"].map(String::from);
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as i64;
    let time_ms = ((now - FLEET_START) / MILLISECOND) as usize - 10_000;
    for (trace, node) in (LINE_COUNT..).zip(&coordinators) {
        append_text(
            &logs.get_path("app.log"),
            &format_line(time_ms, trace, "started"),
        );
        let path = logs.0.path().join(node).join("app.log");
        append_text(&path, &format_line(time_ms + 1, trace, "finished"));
    }
    let mut cluster = start_cluster(logs.0.path());
    let client = cluster.client.with_coordinators(&coordinators).unwrap();
    let query = Query::traces("{started} and not {finished}", ALL_TIME).with_limit(None);
    let answer = run_export(&client, &query, || {
        let coordinator = get_running_query(&cluster)["coordinator"].clone();
        cluster.kill_agent(coordinator.as_str().unwrap()).unwrap();
    });
    assert_eq!(
        (
            answer.traces.len(),
            answer.summary.count.total,
            answer.summary.status
        ),
        (LINE_COUNT, LINE_COUNT as u64 + 1, Status::Truncated)
    );
}

/// The client forgets returned traces once it has 400,000.
#[test]
fn new_event_of_a_forgotten_trace_does_not_truncate_a_resumed_export() {
    check_new_event_of_forgotten_trace(|_| ());
    check_new_event_of_forgotten_trace(remove_snapshot_bounds);
}

fn check_new_event_of_forgotten_trace(change_state: fn(&LocalCluster)) {
    const RETURNED_COUNT: usize = 405_000;
    const TRACE_COUNT: usize = RETURNED_COUNT + 2 * LINE_COUNT;
    let _machine = share_machine();
    let logs = Logs::new();
    logs.append_lines("app.log", 0..TRACE_COUNT, "request");
    let query = Query::traces("{request}", ALL_TIME).with_limit(None);
    let answer = logs.resume_after_records(RETURNED_COUNT, &query, "first", |cluster| {
        change_state(cluster);
        let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as i64;
        let time_ms = ((now - FLEET_START) / MILLISECOND) as usize;
        let line = format_line(time_ms, TRACE_COUNT - 1, "request");
        append_text(&logs.get_path("app.log"), &line);
    });
    assert_eq!(
        (answer.traces.len(), answer.summary.status),
        (TRACE_COUNT, Status::Complete)
    );
}

#[test]
fn emptied_log_is_a_gap_if_its_context_lies_in_a_rotation() {
    let _machine = share_machine();
    let logs = Logs::new();
    let end = 2 * LINE_COUNT;
    logs.append_lines("app.log", 0..end, "request");
    logs.append_lines("quiet.log.1", 5..6, "request");
    logs.append_lines("quiet.log.1", end..end + 1, "other");
    logs.append_lines("quiet.log", end + 1..end + 2, "request");
    let query = build_search().with_arguments(&["-C", "1"]);
    let empty_log = || fs::write(logs.get_path("quiet.log"), "").unwrap();
    let answer = logs.resume_query(&query, "first", empty_log);
    assert_eq!(list_gaps(&answer), [("gone", Some("quiet.log"))]);
    assert_eq!(answer.context_lines.len(), 1);
}

#[test]
fn edited_rotation_is_a_gap_and_is_still_read() {
    let _machine = share_machine();
    let logs = Logs::new();
    logs.append_lines("app.log", 0..2 * LINE_COUNT, "request");
    logs.append_lines("quiet.log.1", 3..6, "secret");
    logs.append_lines("quiet.log", 6..7, "request");
    let query = build_search().with_arguments(&["-C", "1"]);
    let answer = logs.resume_query(&query, "first", || {
        let (path, copy) = (logs.get_path("quiet.log.1"), logs.0.path().join("copy"));
        fs::write(
            &copy,
            fs::read_to_string(&path)
                .unwrap()
                .replacen("secret", "x", 1),
        )
        .unwrap();
        fs::rename(copy, path).unwrap();
    });
    assert_eq!(
        (list_gaps(&answer), answer.context_lines.len()),
        (vec![("gone", Some("quiet.log.1"))], 1)
    );
}

#[test]
fn deleted_log_costs_no_context_outside_its_gap() {
    let _machine = share_machine();
    let logs = Logs::new();
    let end = 2 * LINE_COUNT;
    logs.append_lines("app.log", 0..end, "request");
    logs.append_lines("batch.log", 0..1, "request");
    let modified = std::time::UNIX_EPOCH + Duration::from_micros(FLEET_START as u64);
    fs::File::open(logs.get_path("batch.log"))
        .unwrap()
        .set_modified(modified)
        .unwrap();
    logs.append_lines("quiet.log", 5..6, "request");
    logs.append_lines("quiet.log", end..end + 1, "other");
    let query = build_search().with_arguments(&["-C", "1"]);
    let answer = logs.resume_query(&query, "first", || {
        fs::remove_file(logs.get_path("batch.log")).unwrap()
    });
    assert_eq!(answer.context_lines.len(), 1);
}

/// As if the node was killed before it had saved them.
#[test]
fn restarted_node_without_bounds_completes_an_export_of_unchanged_logs() {
    let _machine = share_machine();
    let traces = Query::traces("{request}", ALL_TIME).with_limit(None);
    for query in [traces, build_search().with_arguments(&["-C", "1"])] {
        let logs = Logs::new();
        logs.append_lines("app.log", 0..LINE_COUNT, "request");
        let summary = logs
            .resume_beside_cluster(&query, "data", remove_snapshot_bounds)
            .summary;
        assert_eq!(
            (summary.returned, summary.status),
            (LINE_COUNT as u64, Status::Complete)
        );
    }
}

#[test]
fn renamed_log_keeps_the_context_in_its_rotation() {
    for coordinator in ["first", "data"] {
        let answer = resume_after_rename(coordinator, |_| ());
        assert_eq!(
            (answer.context_lines.len(), answer.summary.status),
            (2, Status::Complete),
            "on {coordinator}"
        );
    }
}

#[test]
fn rename_that_separates_a_match_from_its_context_is_a_gap_without_bounds() {
    for coordinator in ["first", "data"] {
        let answer = resume_after_rename(coordinator, remove_snapshot_bounds);
        assert_eq!(answer.summary.status, Status::Partial, "on {coordinator}");
    }
}

fn resume_after_rename(coordinator: &str, change_state: fn(&LocalCluster)) -> Answer {
    let _machine = share_machine();
    let logs = Logs::new();
    logs.append_lines("app.log", 0..2 * LINE_COUNT, "request");
    logs.append_lines("quiet.log.1", 1..2, "request");
    logs.append_lines("quiet.log.1", 2..6, "other");
    logs.append_lines("quiet.log", 6..7, "request");
    let query = build_search().with_arguments(&["-C", "1"]);
    logs.resume_beside_cluster(&query, coordinator, |cluster| {
        change_state(cluster);
        fs::rename(logs.get_path("quiet.log"), logs.get_path("saved.log")).unwrap();
    })
}

#[test]
fn deleted_rotation_far_from_any_match_is_no_gap() {
    let _machine = share_machine();
    let logs = Logs::new();
    logs.append_lines("app.log.2", 0..10, "other");
    logs.append_lines("app.log.1", 10..20, "other");
    logs.append_lines("app.log", 20..2 * LINE_COUNT, "request");
    let query = build_search().with_arguments(&["-C", "1"]);
    let answer = logs.resume_query(&query, "first", || {
        fs::remove_file(logs.get_path("app.log.2")).unwrap()
    });
    assert_eq!(
        answer.summary.status,
        Status::Complete,
        "{:?}",
        answer.summary
    );
}

/// Exports `query` on `first`, which is restarted after the first record. `second` stays down from then on.
fn resume_without_second(logs: &Logs, query: &Query) -> Answer {
    let mut cluster = start_cluster(logs.0.path());
    let client = cluster.client.with_coordinators(&["first".into()]).unwrap();
    let running = start_query(&client, query);
    let pid = running.get_pid();
    running.finish_after_first_record(|| restart_first_without_second(&mut cluster, pid))
}

/// The client with `pid` is suspended meanwhile.
fn restart_first_without_second(cluster: &mut LocalCluster, pid: Pid) {
    kill_process(pid, Signal::STOP).unwrap();
    cluster.kill_agent("first").unwrap();
    cluster.kill_agent("second").unwrap();
    cluster.restart_agent("first").unwrap();
    let client = cluster.client.with_coordinators(&["first".into()]).unwrap();
    let is_ready = || {
        Ok(client.run(&["search", "*", "--limit=0"])?.exit_code == Status::Partial.get_exit_code())
    };
    wait_until("`first` answers", WAIT_TIMEOUT, is_ready).unwrap();
    kill_process(pid, Signal::CONT).unwrap();
}

#[test]
fn count_of_a_resumed_export_stands_for_the_nodes_with_ranges() {
    let _machine = share_machine();
    let traces = Query::traces("{request}", ALL_TIME).with_limit(None);
    for query in [build_search(), traces] {
        let logs = Logs::new();
        logs.append_lines("../second/app.log", 10..2 * LINE_COUNT + 10, "request");
        logs.append_lines("app.log", 0..10, "request");
        let summary = resume_without_second(&logs, &query).summary;
        let mut nodes = summary.coverage.nodes.iter();
        let is_counted = nodes.any(|node| node.node == "second" && !node.ranges.is_empty());
        let expected_count = 10 + usize::from(is_counted) * 2 * LINE_COUNT;
        assert_eq!(
            (summary.status, summary.count.total),
            (Status::Partial, expected_count as u64),
            "{query}"
        );
    }
}

#[test]
fn count_of_a_truncated_certain_export_agrees_with_its_ranges_and_rows() {
    let _machine = share_machine();
    let logs = Logs::new();
    logs.append_lines("../second/app.log", 0..10, "request");
    logs.append_lines("app.log", 10..LINE_COUNT + 10, "request");
    let query = Query::traces("{request}", ALL_TIME).with_limit(None);
    let answer = resume_without_second(&logs, &query.with_arguments(&["--certain", "--by=node"]));
    let summary = &answer.summary;
    assert!(
        (summary.coverage.nodes.iter())
            .all(|node| node.ranges.is_empty() == (node.node == "second"))
    );
    let row_total: u64 = answer.rows.iter().map(|row| row.count).sum();
    assert_eq!(
        (summary.status, summary.count.total, row_total),
        (Status::Truncated, LINE_COUNT as u64, LINE_COUNT as u64)
    );
}

/// The first resumption gives the restarted `second` a `gone` gap without a path, and the next one loses that node.
#[test]
fn count_of_a_search_that_is_resumed_twice_stands_for_the_nodes_with_ranges() {
    let _machine = share_machine();
    let logs = Logs::new();
    logs.append_lines("../second/batch.log", 0..10, "request");
    logs.append_lines("../second/app.log", 10..10 * LINE_COUNT, "request");
    let mut cluster = start_cluster(logs.0.path());
    // No count includes `data`, which is down for the first coordinator.
    logs.append_lines("app.log", 0..5, "request");
    cluster.kill_agent("data").unwrap();
    let client = cluster.client.with_coordinators(&["first".into()]).unwrap();
    let running = start_query(&client, &build_search());
    let pid = running.get_pid();
    let answer = running.finish_with_reader(|read_records| {
        read_records(1);
        kill_process(pid, Signal::STOP).unwrap();
        for node in ["first", "second"] {
            cluster.kill_agent(node).unwrap();
        }
        fs::remove_file(logs.get_path("../second/batch.log")).unwrap();
        for node in ["data", "second", "first"] {
            cluster.restart_agent(node).unwrap();
        }
        cluster.wait_until_complete().unwrap();
        kill_process(pid, Signal::CONT).unwrap();
        read_records(5 * LINE_COUNT);
        restart_first_without_second(&mut cluster, pid);
    });
    let nodes = answer.summary.coverage.nodes.iter();
    let covered = nodes.filter(|node| !node.ranges.is_empty());
    assert_eq!(
        Vec::from_iter(covered.map(|node| &node.node)),
        ["first", "second"]
    );
    assert_eq!(answer.summary.count.total, 10 * LINE_COUNT as u64);
}

#[test]
fn resumed_export_that_has_lost_all_its_nodes_is_partial() {
    let _machine = share_machine();
    let logs = Logs::new();
    logs.append_lines("../second/app.log", 0..2 * LINE_COUNT, "request");
    let query = Query::search("node:second request", ALL_TIME).with_limit(None);
    let summary = resume_without_second(&logs, &query).summary;
    assert_eq!((summary.status, summary.reason), (Status::Partial, None));
}

#[test]
fn resumed_export_counts_the_certain_matches_of_its_first_coordinator() {
    let _machine = share_machine();
    let logs = Logs::new();
    logs.append_lines("app.log", 0..LINE_COUNT, "started");
    let query = Query::traces("{started} and not {finished}", ALL_TIME).with_limit(None);
    let answer = resume_without_second(&logs, &query);
    let certain = (answer.traces.iter()).filter(|trace| trace.certainty == Certainty::Certain);
    let (count, certain_count) = (answer.summary.count, certain.count() as u64);
    assert_eq!(
        (count.certain, count.possible),
        (certain_count, LINE_COUNT as u64 - certain_count)
    );
}

/// Resumes a search on `data`. While that is down, the time of its undated line changes from the first of `times_ms` to
/// the second, and it logs `late_count` old lines.
fn resume_beside_undated_line(query: &Query, times_ms: [usize; 2], late_count: usize) -> Answer {
    let _machine = share_machine();
    let logs = Logs::new();
    logs.append_lines("app.log", 0..2 * LINE_COUNT, "request");
    let path = logs.get_path("job.log");
    append_text(&path, "undated request\n");
    let set_time = |time_ms: usize| {
        let age = Duration::from_micros(FLEET_START as u64) + Duration::from_millis(time_ms as u64);
        let file = fs::File::open(&path).unwrap();
        file.set_modified(std::time::UNIX_EPOCH + age).unwrap();
    };
    set_time(times_ms[0]);
    logs.resume_beside_cluster(query, "data", |cluster| {
        // They have the first time if the agent has saved it.
        let directory = cluster.get_node_directory("data");
        fs::remove_dir_all(directory.join("files")).ok();
        fs::remove_dir_all(directory.join("index")).ok();
        // They would leave the late lines out.
        if late_count > 0 {
            fs::remove_dir_all(wait_for_search_bounds(cluster)).unwrap();
        }
        set_time(times_ms[1]);
        logs.append_lines("late.log", 0..late_count, "late request");
    })
}

fn count_undated_lines(answer: &Answer) -> usize {
    let texts = answer.lines.iter().filter_map(|line| line.text.as_deref());
    texts.filter(|text| text.starts_with("undated")).count()
}

#[test]
fn undated_line_that_moves_behind_the_cursor_is_not_repeated() {
    let answer = resume_beside_undated_line(&build_search(), [3 * LINE_COUNT, 0], 0);
    let (summary, expected_count) = (&answer.summary, 2 * LINE_COUNT as u64 + 1);
    assert_eq!(count_undated_lines(&answer), 1);
    assert_eq!(
        (summary.status, summary.count.total, summary.returned),
        (Status::Complete, expected_count, expected_count)
    );
}

#[test]
fn undated_line_that_moves_ahead_of_the_cursor_truncates_the_result() {
    for (limit, time_ms, late_count) in [
        (None, 0, 0),
        (None, 0, 1),
        (Some(2 * LINE_COUNT - 10), 100, 0),
    ] {
        let query = build_search().with_limit(limit);
        let answer = resume_beside_undated_line(&query, [time_ms, 3 * LINE_COUNT], late_count);
        assert!(
            count_undated_lines(&answer) == 1 || answer.summary.status == Status::Truncated,
            "the undated line is missing without a flag: {query}, late_count: {late_count}"
        );
    }
}

#[test]
fn undated_line_that_stays_ahead_of_the_cursor_truncates_nothing() {
    let answer = resume_beside_undated_line(&build_search(), [3 * LINE_COUNT, 4 * LINE_COUNT], 1);
    assert_eq!(
        (count_undated_lines(&answer), answer.summary.status),
        (1, Status::Complete)
    );
}

/// All lines have one time, so the cursor lies among equal times. Each edit is the reverse of the other, so one of them
/// gives the log a lesser ID.
#[test]
fn resumed_search_repeats_no_line_of_an_edited_log() {
    let _machine = share_machine();
    for coordinator in ["first", "data"] {
        let logs = Logs::new();
        let replace_log = |token: &str| {
            let message = format!("request {token} {}", "padding ".repeat(20));
            let lines =
                (0..2 * LINE_COUNT).map(|index| format_line(index.min(10), index, &message));
            let copy = logs.0.path().join("copy");
            fs::write(&copy, String::from_iter(lines)).unwrap();
            fs::rename(copy, logs.get_path("app.log")).unwrap();
        };
        for [old_token, new_token] in [["abc", "REDACTED"], ["REDACTED", "abc"]] {
            replace_log(old_token);
            let answer = logs.resume_query(&build_search(), coordinator, || replace_log(new_token));
            let texts = answer.lines.iter().filter_map(|line| line.text.as_ref());
            let events =
                HashSet::<String>::from_iter(texts.map(|text| {
                    text.replace(&format!(" {new_token} "), &format!(" {old_token} "))
                }));
            assert_eq!(answer.lines.len(), events.len(), "on {coordinator}");
            assert_eq!(answer.lines.last().unwrap().time, FLEET_START);
            assert_eq!(
                (
                    answer.summary.returned,
                    answer.summary.count.total,
                    answer.summary.status
                ),
                (events.len() as u64, 2 * LINE_COUNT as u64, Status::Partial)
            );
        }
    }
}

#[test]
#[should_panic(expected = "the other reader does not continue the shared file")]
fn known_issue_1016_export_continues_on_the_other_reader_of_a_shared_file() {
    let _machine = share_machine();
    let logs = Logs::new();
    logs.append_lines("app.log", 0..3 * LINE_COUNT, "request");
    fs::hard_link(
        logs.get_path("app.log"),
        logs.0.path().join("second/app.log"),
    )
    .unwrap();
    let mut cluster = start_cluster(logs.0.path());
    let client = cluster.client.with_coordinators(&["first".into()]).unwrap();
    let answer = run_export(&client, &build_search(), || {
        cluster.kill_agent("data").unwrap()
    });
    assert_eq!(answer.summary.status, Status::Partial);
    assert_eq!(
        answer.lines.len(),
        3 * LINE_COUNT,
        "the other reader does not continue the shared file"
    );
}

#[test]
fn deleted_rotation_behind_one_with_few_long_events_is_a_gap() {
    let _machine = share_machine();
    let logs = Logs::new();
    logs.append_lines("app.log.2", 0..10, "other");
    logs.append_lines("app.log.1", 10..11, &"long ".repeat(1_000));
    logs.append_lines("app.log", 20..2 * LINE_COUNT, "request");
    let query = build_search().with_arguments(&["-C", "2"]);
    let answer = logs.resume_query(&query, "first", || {
        fs::remove_file(logs.get_path("app.log.2")).unwrap()
    });
    assert_eq!(list_gaps(&answer), [("gone", Some("app.log.2"))]);
}

#[test]
fn resumed_export_tests_the_paths_of_its_first_snapshot() {
    let _machine = share_machine();
    for (query, coordinator) in [
        (Query::search("path:*/app.log", ALL_TIME), "data"),
        (Query::traces("{path:*/app.log}", ALL_TIME), "first"),
    ] {
        let logs = Logs::new();
        logs.append_lines("app.log", 0..2 * LINE_COUNT, "request");
        let answer = logs.resume_beside_cluster(&query.with_limit(None), coordinator, |cluster| {
            wait_for_snapshot_bounds(cluster);
            fs::rename(logs.get_path("app.log"), logs.get_path("app.log.1")).unwrap();
        });
        assert_eq!(
            (answer.summary.returned, answer.summary.status),
            (2 * LINE_COUNT as u64, Status::Complete)
        );
        assert!(
            answer
                .get_all_lines()
                .last()
                .unwrap()
                .path
                .ends_with("app.log.1")
        );
    }
}

#[test]
fn gap_of_the_first_count_explains_no_missing_match_of_a_resumed_export() {
    let _machine = share_machine();
    let logs = Logs::new();
    logs.append_lines("app.log", 0..LINE_COUNT, "request");
    fs::write(
        logs.get_path("../second/app.log.1"),
        b"PK\x03\x04 a zip archive\n",
    )
    .unwrap();
    let mut cluster = start_cluster(logs.0.path());
    let client = cluster.client.with_coordinators(&["first".into()]).unwrap();
    let running = start_query(
        &client,
        &Query::traces("{path:*/app.log}", ALL_TIME).with_limit(None),
    );
    let pid = running.get_pid();
    let answer = running.finish_after_first_record(|| {
        kill_process(pid, Signal::STOP).unwrap();
        remove_snapshot_bounds(&cluster);
        cluster.kill_agent("first").unwrap();
        fs::rename(logs.get_path("app.log"), logs.get_path("app.log.1")).unwrap();
        cluster.restart_agent("first").unwrap();
        wait_until("all nodes answer", WAIT_TIMEOUT, || {
            Ok(client.run(&["status"])?.exit_code == 0)
        })
        .unwrap();
        kill_process(pid, Signal::CONT).unwrap();
    });
    assert_eq!(answer.summary.status, Status::Truncated);
    let reason = answer.summary.reason.unwrap();
    assert!(reason.contains("did not find all matches"), "{reason}");
}

#[test]
fn event_that_grows_into_a_match_truncates_no_resumed_search() {
    check_resumption_beside_grown_event(|_| ());
}

#[test]
#[should_panic(expected = "a whole result is truncated")]
fn known_issue_1306_grown_event_truncates_no_search_of_a_node_without_state() {
    check_resumption_beside_grown_event(|cluster| {
        fs::remove_dir_all(wait_for_search_bounds(cluster)).unwrap()
    });
}

fn check_resumption_beside_grown_event(change_state: fn(&LocalCluster)) {
    let _machine = share_machine();
    let logs = Logs::new();
    let (end, path) = (2 * LINE_COUNT, logs.get_path("quiet.log"));
    logs.append_lines("app.log", 0..end, "request");
    let time = format_time(FLEET_START + HOUR);
    append_text(
        &path,
        &format!("{time} INFO request\n{time} ERROR failed\n"),
    );
    let modified = std::time::SystemTime::now() - Duration::from_secs(5);
    fs::File::open(&path)
        .unwrap()
        .set_modified(modified)
        .unwrap();
    let answer = logs.resume_beside_cluster(&build_search(), "data", |cluster| {
        change_state(cluster);
        append_text(&path, "\tat request\n")
    });
    assert_eq!(answer.lines.len(), end + 1);
    assert_eq!(
        answer.summary.status,
        Status::Complete,
        "a whole result is truncated"
    );
}
