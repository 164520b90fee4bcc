//! Streamed results that meet a blocked reader, a failover, a rename, a deletion, new lines and an unreadable file at once.
//!
//! The random load reads each answer at once, its writers delete nothing, and it has neither context nor followers.

use crate::exports::start_query;
use crate::resumption::{append_text, format_line};
use crate::support::{ALL_TIME, share_machine, start_cluster};
use insitu_testkit::answer::Status;
use insitu_testkit::{Answer, Query, ScriptedLogs};
use rustix::process::{Signal, kill_process};
use std::collections::HashSet;
use std::fs;

const TRACE_COUNT: usize = 600;
const LINES_PER_TRACE: usize = 40;
const LINE_COUNT: usize = TRACE_COUNT * LINES_PER_TRACE;
/// Each trace has lines in all of them. The last is deleted.
const PATHS: [&str; 4] = [
    "renaming/app.log",
    "unreadable/app.log",
    "deleting/app.log",
    "deleting/pod.log",
];

/// The lines do not compress, so that they exceed the buffers. Every other one of a file has `request`.
fn format_event(index: usize) -> String {
    let words =
        (index * 60..(index + 1) * 60).map(|word| ScriptedLogs::format_trace_id(word * word));
    let kind = ["request", "other"][index / PATHS.len() % 2];
    format_line(
        index * 90,
        index / LINES_PER_TRACE % TRACE_COUNT,
        &format!("{kind} {}", String::from_iter(words)),
    )
}

/// With `has_idle_log`, the deleted log is old, and its agent lists it just before and after the deletion.
fn run_under_combined_faults(query: &Query, is_following: bool, has_idle_log: bool) -> Answer {
    let logs = tempfile::tempdir().unwrap();
    let get_path = |path| logs.path().join(path);
    for node in ["first", "renaming", "deleting", "unreadable"] {
        fs::create_dir(get_path(node)).unwrap();
    }
    for (first_index, path) in PATHS.into_iter().enumerate() {
        let lines = (first_index..LINE_COUNT)
            .step_by(PATHS.len())
            .map(format_event);
        append_text(&get_path(path), &String::from_iter(lines));
    }
    if has_idle_log {
        let idle_log = fs::File::open(get_path(PATHS[3])).unwrap();
        let modified = std::time::SystemTime::now() - std::time::Duration::from_secs(60);
        idle_log.set_modified(modified).unwrap();
    }
    fs::write(
        get_path("unreadable/app.log.1"),
        b"PK\x03\x04 a zip archive\n",
    )
    .unwrap();
    let mut cluster = start_cluster(logs.path());
    let client = cluster.client.with_coordinators(&["first".into()]).unwrap();
    let running = start_query(&client, query);
    let pid = running.get_pid();
    running.finish_with_reader(|read_records| {
        read_records(1);
        // An export would fail while its only coordinator is down.
        kill_process(pid, Signal::STOP).unwrap();
        let running_count = client.run_ndjson(&["queries"]).unwrap().other_records.len();
        cluster.kill_agent("first").unwrap();
        fs::rename(get_path(PATHS[0]), get_path("renaming/app.log.1")).unwrap();
        append_text(&get_path(PATHS[0]), &format_event(LINE_COUNT));
        let deleting_client = cluster
            .client
            .with_coordinators(&["deleting".into()])
            .unwrap();
        let list_files = || {
            has_idle_log.then(|| {
                deleting_client
                    .run(&["status", "--nodes=node:deleting"])
                    .unwrap()
            })
        };
        list_files();
        fs::remove_file(get_path(PATHS[3])).unwrap();
        list_files();
        cluster.restart_agent("first").unwrap();
        let is_reachable = || Ok(client.run(&["status"])?.exit_code == 0);
        insitu_testkit::wait_until(
            "all nodes answer",
            std::time::Duration::from_secs(60),
            is_reachable,
        )
        .unwrap();
        kill_process(pid, Signal::CONT).unwrap();
        assert!(
            is_following || running_count == 1,
            "{query} had ended before its failover"
        );
        if is_following {
            read_records(LINE_COUNT);
            kill_process(pid, Signal::INT).unwrap();
        }
    })
}

/// Each line is in its own trace, or rightly a match or context, and the summary counts the records.
fn check_records(query: &Query, answer: &Answer) {
    let trace_ids =
        HashSet::<&String>::from_iter(answer.traces.iter().map(|trace| &trace.trace_id));
    assert_eq!(
        trace_ids.len(),
        answer.traces.len(),
        "{query} repeats a trace"
    );
    let timelines =
        (answer.traces.iter()).map(|trace| (&trace.events, format!("trace_id={}", trace.trace_id)));
    let searches = [
        (&answer.lines, "msg=\"request".into()),
        (&answer.context_lines, "msg=\"other".into()),
    ];
    for (lines, expected_text) in timelines.chain(
        searches
            .into_iter()
            .filter(|_| !answer.context_lines.is_empty()),
    ) {
        let mut texts = lines.iter().map(|line| line.text.as_deref().unwrap());
        assert!(
            texts.all(|text| text.contains(&expected_text)),
            "{query}: a line lacks {expected_text}"
        );
    }
    let result_count = (answer.lines.len() + answer.traces.len()) as u64;
    assert_eq!(answer.summary.returned, result_count, "{query}");
    assert!(
        answer.summary.count.total >= result_count && !answer.summary.count.exact,
        "{query}"
    );
}

#[test]
fn streamed_results_have_each_readable_line_once_and_name_the_others() {
    let _machine = share_machine();
    let export_lines = |filter| Query::search(filter, ALL_TIME).with_limit(None);
    for (query, is_following, has_idle_log) in [
        (export_lines("*"), false, false),
        (
            Query {
                is_reversed: true,
                ..export_lines("*")
            },
            false,
            false,
        ),
        (
            export_lines("request").with_arguments(&["-C", "1"]),
            false,
            false,
        ),
        (
            Query::traces("{request}", ALL_TIME).with_limit(None),
            false,
            false,
        ),
        (
            Query::trace("SESSION-17", ALL_TIME)
                .with_limit(None)
                .with_arguments(&["--link", "session_id"]),
            false,
            false,
        ),
        (export_lines("*").with_arguments(&["--follow"]), true, false),
        (export_lines("*").with_arguments(&["--follow"]), true, true),
    ] {
        let answer = run_under_combined_faults(&query, is_following, has_idle_log);
        let events = answer.traces.iter().flat_map(|trace| &trace.events);
        let mut texts = HashSet::new();
        for line in events.chain(&answer.lines).chain(&answer.context_lines) {
            assert!(
                texts.insert(line.text.as_deref().unwrap()),
                "{query} repeats {}",
                line.id
            );
        }
        for index in 0..=LINE_COUNT {
            let is_required = is_following || (index < LINE_COUNT && index % PATHS.len() != 3);
            assert!(
                texts.remove(format_event(index).trim_end()) || !is_required,
                "{query} lacks line {index}"
            );
        }
        assert!(texts.is_empty(), "{query} invents lines");
        check_records(&query, &answer);
        // A follower may have a gap for a log that is deleted while it is written, since it may lack its last lines.
        let mut nodes = answer.summary.coverage.nodes.iter();
        let deleting = nodes.find(|node| node.node == "deleting").unwrap();
        let may_have_gap = is_following && !has_idle_log;
        for gap in deleting.list_losses().filter(|_| may_have_gap) {
            let has_path = gap
                .path
                .as_ref()
                .is_some_and(|path| path.ends_with(PATHS[3]));
            assert!(has_path && gap.has_reason("gone"), "{gap:?}");
        }
        let is_covered = has_idle_log || may_have_gap && deleting.is_covered();
        let expected_nodes = &["deleting", "unreadable"][usize::from(is_covered)..];
        assert_eq!(answer.get_uncovered_nodes(), expected_nodes, "{query}");
        assert_eq!(
            answer.summary.status,
            Status::Partial,
            "{query}: {:?}",
            answer.summary.reason
        );
    }
}
