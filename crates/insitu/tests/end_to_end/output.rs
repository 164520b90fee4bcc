//! What the query commands print, and how they end.

use crate::support::{share_machine, start_cluster};
use insitu_testkit::{Answer, LocalCluster, Output, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

const TRACE_ID: &str = "4bf92f3577b34da6";
const SINCE: &str = "--since=2026-05-01T10:00:00Z";
const UNTIL: &str = "--until=2026-05-01T10:05:00Z";

fn append(logs: &Path, node: &str, text: &str) {
    fs::create_dir_all(logs.join(node)).unwrap();
    let file = File::options()
        .create(true)
        .append(true)
        .open(logs.join(node).join("app.log"));
    file.unwrap().write_all(text.as_bytes()).unwrap();
}

fn write_logs(logs: &Path) {
    let format_line =
        |time: &str, fields: &str| format!("{{\"ts\":\"2026-05-01T10:{time}Z\",{fields}}}\n");
    let traced = format!(r#""trace_id":"{TRACE_ID}","service":"payment""#);
    let lines = [
        format_line("00:01.000", r#""msg":"booted","duration_ms":10"#),
        format_line(
            "02:00.000",
            r#""level":"error","msg":"pool exhausted \u001b[2J\u0007","duration_ms":30"#,
        ),
        format_line(
            "02:01.000",
            &format!(r#"{traced},"level":"warn","msg":"retrying","provider":"north""#),
        ),
        format_line(
            "02:01.250",
            &format!(r#"{traced},"level":"error","msg":"gave up""#),
        ),
    ];
    append(logs, "alpha", &lines.concat());
    append(
        logs,
        "beta",
        &format_line("02:01.100", r#""msg":"unrelated""#),
    );
}

fn run(cluster: &LocalCluster, arguments: &[&str]) -> (String, Output) {
    let output = cluster
        .client
        .run(&[arguments, &[SINCE, UNTIL]].concat())
        .unwrap();
    (String::from_utf8(output.stdout.clone()).unwrap(), output)
}

#[track_caller]
fn assert_contains(text: &str, expected_parts: &[&str]) {
    for expected in expected_parts {
        assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
    }
}

#[test]
fn text_output_leads_from_a_match_to_its_surroundings() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    write_logs(logs.path());
    let mut cluster = start_cluster(logs.path());

    let (timeline, output) = run(&cluster, &["traces", "{retrying} then {level:error}"]);
    assert_contains(&output.stderr, &["showing 1 of 1 trace", "2/2 nodes"]);
    assert_contains(
        &timeline,
        &[
            TRACE_ID,
            "*!    250.0",
            "retrying provider=north",
            "first seen",
        ],
    );
    assert!(output.stderr.lines().count() <= 3);

    let (nearby, _) = run(&cluster, &["trace", TRACE_ID, "--nearby"]);
    assert_contains(&nearby, &["pool exhausted"]);
    assert!(
        !nearby.contains("booted")
            && !nearby.contains("unrelated")
            && !nearby.contains(['\x1b', '\x07'])
    );

    let (context, _) = run(&cluster, &["search", "retrying", "-C1"]);
    let markers: Vec<&str> = context.lines().map(|line| &line[..2]).collect();
    assert_eq!(markers, ["--", "  ", "> ", "  "], "{context}");
    assert!(context.find("pool exhausted") < context.find("gave up"));

    assert_eq!(
        run(&cluster, &["search", "level:error", "--limit=0"]).0,
        "2\n"
    );
    assert_eq!(
        run(
            &cluster,
            &["stats", "level:error", "--by=node", "--limit=0"]
        )
        .0,
        "2\n"
    );
    assert_eq!(
        run(&cluster, &["values", "provider", "--output=raw"]).0,
        "north\t1\n"
    );
    assert_contains(&run(&cluster, &["fields"]).0, &["provider", "duration_ms"]);

    cluster.kill_agent("beta").unwrap();
    let (table, output) = run(&cluster, &["stats", "--step=1m"]);
    assert_eq!(
        (output.exit_code, table.matches("? 0").count()),
        (3, 3),
        "{table}"
    );
}

#[test]
fn a_zero_is_explained() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    fs::create_dir(logs.path().join("gamma")).unwrap();
    write_logs(logs.path());
    let cluster = start_cluster(logs.path());
    cluster.client.wait_until_indexed().unwrap();

    let pattern = "{retrying} then {service:paymnet} then {providr:north} then {exhausted}";
    let (text, output) = run(&cluster, &["traces", pattern]);
    assert_eq!((text.as_str(), output.exit_code), ("", 0));
    assert_contains(
        &output.stderr,
        &[
            "{retrying}: 1 event\n",
            "{exhausted}: 0 events",
            "2026-05-01",
        ],
    );
    let expected = [
        "`paymnet`; nearest: payment",
        "`providr`; nearest: provider",
        "lacks a trace ID",
        "with content on node gamma",
    ];
    assert_contains(&output.stderr, &expected);
    assert_contains(
        &run(&cluster, &["traces", pattern, "--output=ndjson"]).0,
        &expected,
    );
    assert_contains(
        &cluster.client.run(&["search", "retrying"]).unwrap().stderr,
        &["the logs run from 2026-05-01"],
    );
}

#[test]
fn a_saved_result_renders_like_the_live_one() {
    let _machine = share_machine();
    let (logs, results) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    write_logs(logs.path());
    let cluster = start_cluster(logs.path());
    let path = results.path().join("result.ndjson");
    let stats = ["stats", "*", "--by=service,level", "--value=duration_ms"];
    for arguments in [
        &["trace", TRACE_ID][..],
        &["search", "retrying", "-C2"],
        &stats,
    ] {
        fs::write(
            &path,
            run(&cluster, &[arguments, &["--output=ndjson"]].concat()).0,
        )
        .unwrap();
        let shown = cluster
            .client
            .run(&["show", path.to_str().unwrap()])
            .unwrap();
        let expected = format!(
            "insitu {} '{}'\n\n{}",
            arguments[0],
            arguments[1],
            run(&cluster, arguments).0
        );
        assert_eq!(
            (shown.exit_code, String::from_utf8(shown.stdout).unwrap()),
            (0, expected)
        );
    }
}

#[test]
fn raw_output_is_the_source_bytes_with_coverage_on_stderr() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let line = b"2026-05-01T10:00:01Z INFO caf\xe9 \x1b[31mred\r\n";
    fs::create_dir(logs.path().join("alpha")).unwrap();
    fs::write(logs.path().join("alpha/app.log"), line).unwrap();
    let cluster = start_cluster(logs.path());
    let output = cluster
        .client
        .run(&["search", "red", SINCE, "--output=raw"])
        .unwrap();
    assert_eq!(
        (output.exit_code, output.stdout.as_slice()),
        (0, line.as_slice())
    );
    assert_contains(&output.stderr, &["showing 1 of 1 event", "1/1 nodes"]);
}

#[test]
fn an_interrupt_prints_the_summary_of_what_is_covered() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    write_logs(logs.path());
    let cluster = start_cluster(logs.path());
    cluster.pause_agent("beta").unwrap();
    let arguments = [
        "search",
        "retrying",
        SINCE,
        "--coordinator=alpha",
        "--stall-timeout=5m",
        "--output=ndjson",
    ];
    let child = cluster
        .client
        .build_command(&arguments)
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn();
    let (child, audit_path) = (
        child.unwrap(),
        cluster
            .get_node_directory("alpha")
            .join("audit/queries.ndjson"),
    );
    let is_running =
        || Ok(fs::read_to_string(&audit_path).is_ok_and(|text| text.contains("retrying")));
    wait_until("the query is running", Duration::from_secs(60), is_running).unwrap();
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    let output = child.wait_with_output().unwrap();
    let answer = Answer::parse(
        str::from_utf8(&output.stdout).unwrap(),
        output.status.code().unwrap(),
    )
    .unwrap();
    assert_eq!(
        (answer.exit_code, answer.summary.reason.as_deref()),
        (3, Some("the query was interrupted"))
    );
    assert!(answer.get_uncovered_nodes().contains(&"beta"));
}

#[test]
fn a_closed_pipe_ends_an_export_quietly() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    append(
        logs.path(),
        "alpha",
        &"ts=2026-05-01T10:00:01Z msg=exported\n".repeat(200_000),
    );
    let cluster = start_cluster(logs.path());
    let mut command = cluster
        .client
        .build_command(&["search", "exported", SINCE, "--limit=all"]);
    let mut child = command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    child
        .stdout
        .take()
        .unwrap()
        .read_exact(&mut [0; 10])
        .unwrap();
    let output = child.wait_with_output().unwrap();
    assert_eq!((output.status.code(), output.stderr), (Some(0), Vec::new()));
}

#[test]
fn follow_prints_each_line_once_despite_late_lines_rotation_and_an_outage() {
    let _machine = share_machine();
    let (logs, results) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let mut expected = Vec::new();
    let mut write_line = |node: &str, age_seconds: u64| {
        let time = jiff::Timestamp::now() - Duration::from_secs(age_seconds);
        expected.push(format!(
            "ts={time:.0} msg=followed sequence={}",
            expected.len()
        ));
        append(
            logs.path(),
            node,
            &format!("{}\n", expected[expected.len() - 1]),
        );
        expected.len()
    };
    write_line("alpha", 0);
    write_line("beta", 0);
    let mut cluster = start_cluster(logs.path());
    let (stdout_path, stderr_path) = (results.path().join("stdout"), results.path().join("stderr"));
    let mut command =
        cluster
            .client
            .build_command(&["search", "followed", "--follow", "--output=ndjson"]);
    command
        .stdout(File::create(&stdout_path).unwrap())
        .stderr(File::create(&stderr_path).unwrap());
    let mut child = KillOnDrop(command.spawn().unwrap());
    let wait_for_text = |path: &Path, text: &str, count: usize| {
        let is_done = || Ok(fs::read_to_string(path)?.matches(text).count() >= count);
        wait_until(
            &format!("{text:?} occurs {count} times"),
            Duration::from_secs(60),
            is_done,
        )
        .unwrap();
    };

    wait_for_text(&stdout_path, "\n", 2);
    wait_for_text(&stdout_path, "\n", write_line("alpha", 0));
    fs::rename(
        logs.path().join("alpha/app.log"),
        logs.path().join("alpha/app.log.1"),
    )
    .unwrap();
    write_line("alpha", 0);
    wait_for_text(&stdout_path, "\n", write_line("alpha", 3));
    cluster.kill_agent("beta").unwrap();
    write_line("beta", 30);
    wait_for_text(&stderr_path, "delayed from beta", 1);
    cluster.restart_agent("beta").unwrap();
    wait_for_text(&stdout_path, "\n", write_line("alpha", 0));
    wait_for_text(&stderr_path, "complete again", 1);
    wait_for_text(&stdout_path, "\n", write_line("alpha", 600));

    kill_process(Pid::from_child(&child.0), Signal::INT).unwrap();
    assert_eq!(child.0.wait().unwrap().code(), Some(0));
    let records: Vec<Value> = fs::read_to_string(&stdout_path)
        .unwrap()
        .lines()
        .map(|line| line.parse().unwrap())
        .collect();
    let mut texts: Vec<&str> = records
        .iter()
        .filter_map(|record| record["text"].as_str())
        .collect();
    texts.sort_by_key(|text| text.chars().last());
    assert_eq!(texts, expected);
    assert_eq!(records[expected.len()]["count"]["total"], expected.len());
}

#[test]
fn follow_prints_a_late_line_that_is_older_than_the_limited_lines() {
    let _machine = share_machine();
    let (logs, results) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let start = jiff::Timestamp::now();
    let write_line = |node: &str, age_seconds: u64, name: &str| {
        let time = start - Duration::from_secs(age_seconds);
        append(
            logs.path(),
            node,
            &format!("ts={time:.0} msg=followed name={name}\n"),
        );
    };
    for (age_seconds, name) in [
        (300, "skipped"),
        (2, "skipped"),
        (1, "skipped"),
        (1, "first"),
    ] {
        write_line("beta", age_seconds, name);
    }
    write_line("alpha", 400, "skipped");
    let cluster = start_cluster(logs.path());
    let stdout_path = results.path().join("stdout");
    let arguments = [
        "search",
        "followed",
        "--follow",
        "--limit=1",
        "--output=ndjson",
    ];
    let mut command = cluster.client.build_command(&arguments);
    let _child = KillOnDrop(
        command
            .stdout(File::create(&stdout_path).unwrap())
            .spawn()
            .unwrap(),
    );
    let wait_for_name = |name: &str| {
        let is_done = || Ok(fs::read_to_string(&stdout_path)?.contains(&format!("name={name}")));
        wait_until(
            &format!("{name} is printed"),
            Duration::from_secs(60),
            is_done,
        )
        .unwrap();
    };
    wait_for_name("first");
    for (node, age_seconds, name) in [
        ("beta", 2, "late"),
        ("alpha", 1, "tied"),
        ("beta", 300, "swept"),
    ] {
        write_line(node, age_seconds, name);
        wait_for_name(name);
    }
    let output = fs::read_to_string(&stdout_path).unwrap();
    assert_eq!(output.matches("msg=followed").count(), 4, "{output}");
}

pub struct KillOnDrop(pub std::process::Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn show_renders_shared_errors_and_the_rows_of_a_cut_result() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let events = [
        format!("msg=attempt trace_id={TRACE_ID}"),
        format!(
            "msg=attempt trace_id={}",
            insitu_testkit::ScriptedLogs::format_trace_id(1)
        ),
        "level=error msg=refused".into(),
    ];
    let lines = events
        .map(|event| format!("ts=2026-03-01T10:00:00Z request_id=req-abcdef123450 {event}\n"));
    fs::create_dir(logs.path().join("web")).unwrap();
    fs::write(logs.path().join("web/app.log"), lines.concat()).unwrap();
    let cluster = start_cluster(logs.path());
    let read_output = |arguments: &[&str]| {
        String::from_utf8(cluster.client.run(arguments).unwrap().stdout).unwrap()
    };
    let file = tempfile::NamedTempFile::new().unwrap();
    let show_result = |saved: &str, flag| {
        fs::write(&file, saved).unwrap();
        read_output(&["show", file.path().to_str().unwrap(), flag])
    };
    let traces = read_output(&["traces", "{attempt}", "--since=all", "--output=ndjson"]);
    assert_eq!(show_result(&traces, "--list").matches("refused").count(), 2);
    let stats = read_output(&["stats", "*", "--by=msg", "--since=all", "--output=ndjson"]);
    let rows = &stats[..stats.find(r#"{"type":"summary""#).unwrap()];
    for end in ["", "{\"type\":\"error\",\"error\":\"no coordinator\"}\n"] {
        for flag in ["--output=raw", "--output=text", "--output=ndjson"] {
            let output = show_result(&format!("{rows}{end}"), flag);
            assert!(output.contains("refused"), "{flag} with {end:?}: {output}");
        }
    }
}

#[test]
fn show_keeps_the_last_digit_of_a_number() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let lines =
        ["63.800000000000004", "0.1"].map(|cost| format!("ts=2026-03-01T10:00:00Z cost={cost}\n"));
    fs::create_dir(logs.path().join("web")).unwrap();
    fs::write(logs.path().join("web/app.log"), lines.concat()).unwrap();
    let cluster = start_cluster(logs.path());
    let stats = [
        "stats",
        "*",
        "--value=cost",
        "--since=all",
        "--output=ndjson",
    ];
    let saved = cluster.client.run(&stats).unwrap().stdout;
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, &saved).unwrap();
    let show = ["show", file.path().to_str().unwrap(), "--output=ndjson"];
    let shown = cluster.client.run(&show).unwrap().stdout;
    let [saved, shown] = [saved, shown].map(|bytes| String::from_utf8(bytes).unwrap());
    assert_eq!(shown.lines().next(), saved.lines().next());
}

#[test]
fn full_stderr_is_an_ordinary_failure() {
    let mut command = std::process::Command::new(crate::support::BINARY);
    command
        .args(["show", "/dev/null"])
        .stderr(fs::File::create("/dev/full").unwrap());
    assert_eq!(command.status().unwrap().code(), Some(1));
}
