//! `search --follow` on writers that buffer, restart and lag.

use crate::output::KillOnDrop;
use crate::support::{share_machine, start_cluster};
use insitu_testkit::{LocalCluster, wait_until};
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;
use tempfile::NamedTempFile;

const TIMEOUT: Duration = Duration::from_secs(60);

struct Follower {
    child: KillOnDrop,
    stdout: NamedTempFile,
}

impl Follower {
    fn start(cluster: &LocalCluster, arguments: &[&str]) -> Follower {
        Follower::start_with_format(cluster, "raw", arguments)
    }

    fn start_with_format(cluster: &LocalCluster, format: &str, arguments: &[&str]) -> Follower {
        let stdout = NamedTempFile::new().unwrap();
        let arguments = [&["search", "--follow", "--output", format], arguments].concat();
        let mut command = cluster.client.build_command(&arguments);
        command
            .stdout(stdout.reopen().unwrap())
            .stderr(Stdio::null());
        Follower {
            child: KillOnDrop(command.spawn().unwrap()),
            stdout,
        }
    }

    /// Interrupts a follower that writes NDJSON, and returns its summary.
    fn read_summary(mut self) -> serde_json::Value {
        let pid = rustix::process::Pid::from_child(&self.child.0);
        rustix::process::kill_process(pid, rustix::process::Signal::INT).unwrap();
        self.child.0.wait().unwrap();
        let output = fs::read_to_string(self.stdout.path()).unwrap();
        serde_json::from_str(output.lines().last().unwrap()).unwrap()
    }

    /// Returns the output once it has `text`.
    #[track_caller]
    fn wait_for_text(&self, text: &str) -> String {
        let read_output = || fs::read_to_string(self.stdout.path()).unwrap();
        let result = wait_until("the text is printed", TIMEOUT, || {
            Ok(read_output().contains(text))
        });
        assert!(result.is_ok(), "expected {text:?} in:\n{}", read_output());
        read_output()
    }
}

fn append_text(path: &Path, text: &str) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    let file = File::options().create(true).append(true).open(path);
    file.unwrap().write_all(text.as_bytes()).unwrap();
}

fn format_line(age_seconds: u64, message: &str) -> String {
    let time = jiff::Timestamp::now() - Duration::from_secs(age_seconds);
    format!("{time:.3} ERROR {message}\n")
}

#[test]
fn cut_lines_and_late_stack_traces_are_printed_whole_and_once() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let path = logs.path().join("alpha/app.log");
    let first_line = format_line(30, "checkout failed");
    append_text(&path, &first_line);
    let cluster = start_cluster(logs.path());
    let follower = Follower::start(&cluster, &["level:error"]);
    follower.wait_for_text(&first_line);

    let stack_trace = "java.io.IOException: reset\n\tat shop.Pay.run(Pay.java:7)\n";
    let rest = [
        stack_trace,
        &format_line(0, "refund failed"),
        &format_line(0, "mail failed"),
    ]
    .concat();
    // The cuts are in a stack frame, in a timestamp and in a message.
    let cuts = [
        0,
        stack_trace.len() - 9,
        stack_trace.len() + 7,
        rest.len() - 5,
        rest.len(),
    ];
    for range in cuts.windows(2) {
        append_text(&path, &rest[range[0]..range[1]]);
        std::thread::sleep(Duration::from_millis(1800));
    }
    assert_eq!(follower.wait_for_text("mail failed\n"), first_line + &rest);

    let last_line = format_line(0, "killed before the newline");
    append_text(&path, last_line.trim_end());
    follower.wait_for_text(&last_line);
}

#[test]
fn lines_after_an_identical_banner_are_printed_across_an_agent_restart() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let path = logs.path().join("alpha/app.log");
    let banner = "2020-02-02T02:02:02Z INFO shop 1.4, built at this time\n";
    let mut expected = format_line(9, "run 0");
    append_text(&path, &format!("{banner}{expected}"));
    append_text(&logs.path().join("beta/app.log"), banner);
    let mut cluster = start_cluster(logs.path());
    let follower = Follower::start(&cluster, &["level:error", "--coordinator=beta"]);
    for run in 1..=4 {
        follower.wait_for_text(&expected);
        if run % 2 == 0 {
            cluster.kill_agent("alpha").unwrap();
        }
        let line = format_line(9 - 2 * run, &format!("run {run}"));
        fs::write(&path, format!("{banner}{line}")).unwrap();
        expected.push_str(&line);
        if run % 2 == 0 {
            cluster.restart_agent("alpha").unwrap();
        }
    }
    assert_eq!(follower.wait_for_text("run 4\n"), expected);
}

#[test]
fn lines_that_are_hours_late_are_printed_despite_the_limit_and_a_missing_node() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [alpha, beta] = ["alpha", "beta"].map(|node| logs.path().join(node).join("app.log"));
    for path in [&alpha, &beta] {
        append_text(path, &format_line(10_000, "left out"));
        append_text(path, &format_line(60, "left out"));
    }
    let mut expected = format_line(5, "newest");
    append_text(&alpha, &expected);
    let mut cluster = start_cluster(logs.path());
    cluster.kill_agent("beta").unwrap();
    let follower = Follower::start(&cluster, &["level:error", "--limit=1", "--since=1d"]);
    follower.wait_for_text(&expected);
    let mut write_line = |path: &Path, age_seconds, message| {
        let line = format_line(age_seconds, message);
        append_text(path, &line);
        expected.push_str(&line);
        assert_eq!(follower.wait_for_text(&line), expected);
    };
    write_line(&alpha, 20_000, "late while a node is missing");
    cluster.restart_agent("beta").unwrap();
    write_line(&beta, 0, "returned");
    write_line(&alpha, 0, "next poll");
    write_line(&beta, 30_000, "late on the returned node");
}

#[test]
fn follow_ends_when_its_reader_has() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    append_text(
        &logs.path().join("alpha/app.log"),
        &format_line(1, "only match"),
    );
    let cluster = start_cluster(logs.path());
    let mut command = cluster
        .client
        .build_command(&["search", "match", "--follow"]);
    let mut child = KillOnDrop(command.stdout(Stdio::piped()).spawn().unwrap());
    let first_line = BufReader::new(child.0.stdout.take().unwrap())
        .lines()
        .next();
    assert!(first_line.unwrap().unwrap().contains("only match"));
    wait_until("the client has exited", TIMEOUT, || {
        Ok(child.0.try_wait()?.is_some())
    })
    .unwrap();
    assert_eq!(child.0.wait().unwrap().code(), Some(0));
}

#[test]
fn a_dead_nodes_lines_hide_no_late_line_of_another_node() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [alpha, beta] = ["alpha", "beta"].map(|node| logs.path().join(node).join("app.log"));
    let old_line = format_line(600, "old");
    append_text(&beta, &old_line.repeat(3));
    append_text(&alpha, &format_line(300, "newest"));
    let mut cluster = start_cluster(logs.path());
    let followers = ["--limit=100", "--limit=1"]
        .map(|limit| Follower::start(&cluster, &["level:error", "--coordinator=alpha", limit]));
    let wait_for_text = |text| {
        followers
            .each_ref()
            .map(|follower| follower.wait_for_text(text))
    };
    wait_for_text("newest");
    append_text(&alpha, &format_line(0, "polling"));
    wait_for_text("polling");
    cluster.kill_agent("beta").unwrap();
    append_text(&alpha, &old_line.replace("old", "late"));
    let line_counts = wait_for_text("late\n").map(|output| output.lines().count());
    assert_eq!(line_counts, [6, 3]);
}

#[test]
fn the_summary_covers_the_whole_window_and_a_returned_nodes_lines() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [alpha, beta] = ["alpha", "beta"].map(|node| logs.path().join(node).join("app.log"));
    for path in [&alpha, &beta] {
        append_text(path, &format_line(7_200, "before the window"));
        append_text(path, &format_line(600, "old"));
    }
    let mut cluster = start_cluster(logs.path());
    cluster.kill_agent("beta").unwrap();
    let arguments = ["level:error", "--coordinator=alpha", "--since=1h"];
    let follower = Follower::start_with_format(&cluster, "ndjson", &arguments);
    follower.wait_for_text("ERROR old");
    cluster.restart_agent("beta").unwrap();
    // One iteration can fetch a line in its poll, with the growing events and in its sweep.
    for index in 0..4 {
        let message = format!("returned {index}");
        append_text(&beta, &format_line(0, &message));
        follower.wait_for_text(&message);
    }
    let summary = follower.read_summary();
    assert_eq!(summary["status"], "complete", "{summary}");
    assert_eq!(summary["count"]["total"], 6, "{summary}");
    let coverage = &summary["coverage"];
    for node in coverage["nodes"].as_array().unwrap() {
        let since = coverage["since"].as_str().unwrap();
        assert_eq!(node["ranges"].as_array().unwrap().len(), 1, "{summary}");
        assert!(node["ranges"][0].to_string().contains(since), "{summary}");
    }
}
