//! `search --follow` on writers that buffer, restart and lag.

mod cursors;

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

pub struct Follower {
    child: KillOnDrop,
    stdout: NamedTempFile,
    stderr: NamedTempFile,
}

impl Follower {
    pub fn start(cluster: &LocalCluster, arguments: &[&str]) -> Follower {
        Follower::start_with_format(cluster, "raw", arguments)
    }

    pub fn start_with_format(cluster: &LocalCluster, format: &str, arguments: &[&str]) -> Follower {
        let [stdout, stderr] = [(); 2].map(|()| NamedTempFile::new().unwrap());
        let arguments = [&["search", "--follow", "--output", format], arguments].concat();
        let mut command = cluster.client.build_command(&arguments);
        command
            .stdout(stdout.reopen().unwrap())
            .stderr(stderr.reopen().unwrap());
        Follower {
            child: KillOnDrop(command.spawn().unwrap()),
            stdout,
            stderr,
        }
    }

    fn send_signal(&self, signal: rustix::process::Signal) {
        let pid = rustix::process::Pid::from_child(&self.child.0);
        rustix::process::kill_process(pid, signal).unwrap();
    }

    /// Interrupts the follower, and returns its output.
    pub fn read_final_output(mut self) -> String {
        self.send_signal(rustix::process::Signal::INT);
        self.child.0.wait().unwrap();
        fs::read_to_string(self.stdout.path()).unwrap()
    }

    /// Interrupts a follower that writes NDJSON, and returns its summary.
    fn read_summary(self) -> serde_json::Value {
        serde_json::from_str(self.read_final_output().lines().last().unwrap()).unwrap()
    }

    /// Returns the output once it has `text`.
    #[track_caller]
    pub fn wait_for_text(&self, text: &str) -> String {
        wait_for_file_text(self.stdout.path(), text)
    }

    #[track_caller]
    fn wait_for_message(&self, text: &str) {
        wait_for_file_text(self.stderr.path(), text);
    }
}

#[track_caller]
fn wait_for_file_text(path: &Path, text: &str) -> String {
    let read_output = || fs::read_to_string(path).unwrap();
    let result = wait_until("the text is printed", TIMEOUT, || {
        Ok(read_output().contains(text))
    });
    assert!(result.is_ok(), "expected {text:?} in:\n{}", read_output());
    read_output()
}

/// The reasons of the gaps that make a node of `summary` partial.
fn list_gap_reasons(summary: &serde_json::Value) -> Vec<&str> {
    let nodes = summary["coverage"]["nodes"].as_array().unwrap().iter();
    let partial_nodes = nodes.filter(|node| node["status"] == "partial");
    let gaps = partial_nodes.flat_map(|node| node["gaps"].as_array().unwrap());
    let reasons = gaps.map(|gap| gap["reason"].as_str().unwrap());
    reasons
        .filter(|reason| *reason != "before_oldest_log")
        .collect()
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

/// Returns once the follower has begun a poll after this call, and has finished the work that preceded it.
fn wait_for_poll(follower: &Follower, path: &Path, message: &str) {
    for index in 0..2 {
        let message = format!("{message} {index}");
        append_text(path, &format_line(0, &message));
        follower.wait_for_text(&message);
    }
}

#[test]
fn late_lines_are_found_among_more_left_out_ones_than_an_aggregate_holds() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let get_path = |node: &str| logs.path().join(node.repeat(12)).join("app.log");
    let ages = (1..=48_000).rev().map(|minute| 60 * minute);
    let log = String::from_iter(ages.map(|age| format_line(age, "old")));
    append_text(&get_path("alpha"), &log);
    append_text(&get_path("gamma"), &log);
    let cluster = start_cluster(logs.path());
    let follower =
        Follower::start_with_format(&cluster, "ndjson", &["*", "--since=40d", "--limit=1"]);
    follower.wait_for_text("old");
    append_text(&get_path("alpha"), &format_line(30 * 86_400, "late"));
    follower.wait_for_text("late");
    let summary = follower.read_summary();
    assert_eq!(
        (&summary["status"], &summary["returned"]),
        (&"complete".into(), &2.into())
    );
    assert_eq!(
        (&summary["count"]["total"], &summary["count"]["exact"]),
        (&96_001.into(), &true.into())
    );
}

#[test]
fn a_dead_nodes_many_left_out_lines_hide_no_late_line_of_another_node() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [alpha, beta] = ["alpha", "beta"].map(|node| logs.path().join(node).join("app.log"));
    let old_line = format_line(600, "old");
    append_text(&beta, &old_line.repeat(260_000));
    append_text(&alpha, &format_line(300, "newest"));
    let mut cluster = start_cluster(logs.path());
    let follower = Follower::start(&cluster, &["*", "--coordinator=alpha", "--limit=1"]);
    follower.wait_for_text("newest");
    cluster.kill_agent("beta").unwrap();
    append_text(&alpha, &old_line.replace("old", "late"));
    assert_eq!(follower.wait_for_text("late\n").lines().count(), 2);
}

#[test]
fn deleted_left_out_lines_hide_no_late_line_of_their_second() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [alpha, beta, pod] =
        ["alpha/app.log", "beta/app.log", "beta/pod.log"].map(|path| logs.path().join(path));
    let old_line = format_line(600, "old");
    append_text(&alpha, &(old_line.clone() + &format_line(300, "newest")));
    append_text(&beta, &format_line(900, "older"));
    append_text(&pod, &old_line.replace("old", "deleted").repeat(5));
    let cluster = start_cluster(logs.path());
    let follower = Follower::start(&cluster, &["*", "--limit=1"]);
    follower.wait_for_text("newest");
    fs::remove_file(pod).unwrap();
    append_text(&alpha, &format_line(400, "polled"));
    follower.wait_for_text("polled");
    append_text(&beta, &old_line.replace("old", "late"));
    assert_eq!(follower.wait_for_text("late\n").lines().count(), 3);
}

#[test]
fn a_left_out_line_that_a_late_one_brings_along_counts_once() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let paths = ["web", "jobs", "mail"].map(|name| logs.path().join(format!("alpha/{name}.log")));
    let old_line = format_line(60, "old");
    for (index, path) in paths.iter().enumerate() {
        append_text(path, &old_line.replace("old", &format!("old {index}")));
    }
    append_text(&paths[0], &format_line(30, "newest"));
    let cluster = start_cluster(logs.path());
    let follower = Follower::start_with_format(&cluster, "ndjson", &["*", "--limit=1"]);
    follower.wait_for_text("newest");
    append_text(&paths[1], &old_line.replace("old", "late"));
    follower.wait_for_text("late");
    assert_eq!(follower.read_summary()["count"]["total"], 5);
}

#[test]
fn the_limit_also_leaves_out_lines_that_are_dated_ahead() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [ahead, current] =
        ["ahead", "current"].map(|name| logs.path().join(format!("alpha/{name}.log")));
    let start = jiff::Timestamp::now() + Duration::from_secs(3_600);
    let format_future_line =
        |index| format!("{:.3} ERROR ahead\n", start + Duration::from_secs(index));
    append_text(&ahead, &String::from_iter((0..50).map(format_future_line)));
    append_text(&current, &format_line(60, "left out"));
    let cluster = start_cluster(logs.path());
    let follower = Follower::start_with_format(&cluster, "ndjson", &["*", "--limit=5"]);
    follower.wait_for_text("ERROR ahead");
    wait_for_poll(&follower, &current, "current");
    append_text(&ahead, &format_future_line(3).replace("ahead", "late"));
    follower.wait_for_text("late");
    let summary = follower.read_summary();
    assert_eq!(
        (&summary["returned"], &summary["count"]["total"]),
        (&8.into(), &54.into())
    );
}

#[test]
fn a_node_with_a_printed_line_is_not_excluded_by_its_label() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [alpha, beta] = ["alpha", "beta"].map(|node| logs.path().join(node).join("app.log"));
    let format_event = |age, message| format_line(age, &format!("{message} env=prod"));
    append_text(&alpha, &format_event(900, "old"));
    append_text(&beta, &format_event(600, "overrides"));
    fs::write(
        logs.path().join("beta/insitu.toml"),
        "labels = { env = \"stage\" }",
    )
    .unwrap();
    let cluster = start_cluster(logs.path());
    let follower = Follower::start_with_format(&cluster, "ndjson", &["env:prod"]);
    follower.wait_for_text("overrides");
    wait_for_poll(&follower, &alpha, "env=prod polled");
    let summary = follower.read_summary();
    let beta_coverage = &summary["coverage"]["nodes"][1];
    assert_eq!(
        (&beta_coverage["node"], &beta_coverage["status"]),
        (&"beta".into(), &"complete".into())
    );
}

#[test]
fn the_summary_includes_a_late_line_from_just_before_the_interrupt() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [path, late_path] =
        ["app", "jobs"].map(|name| logs.path().join(format!("alpha/{name}.log")));
    append_text(&path, &format_line(900, "old"));
    let cluster = start_cluster(logs.path());
    let follower = Follower::start_with_format(&cluster, "ndjson", &["*"]);
    follower.wait_for_text("old");
    wait_for_poll(&follower, &path, "polled");
    append_text(&late_path, &format_line(600, "late"));
    let summary = follower.read_summary();
    // An overloaded machine may not finish the last poll in its time.
    let has_notice = summary["notices"]
        .to_string()
        .contains("late lines that reached");
    assert!(summary["returned"] == 4 || has_notice, "{summary}");
}

/// Follows `alpha/app.log` and `beta/pod.log`, which has a line in each of the first `deleted_count` seconds of a past
/// minute. Then deletes the latter, and at once writes a line of its first second to `late_path`.
fn check_late_line_at_deletion(limit: &str, deleted_count: u64, late_path: &str) {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [alpha, pod, late_path] =
        ["alpha/app.log", "beta/pod.log", late_path].map(|path| logs.path().join(path));
    let minute =
        jiff::Timestamp::from_second(jiff::Timestamp::now().as_second() / 60 * 60 - 600).unwrap();
    let format_old_line = |second, message| {
        format!(
            "{:.3} ERROR {message}\n",
            minute + Duration::from_secs(second)
        )
    };
    append_text(
        &pod,
        &String::from_iter((0..deleted_count).map(|second| format_old_line(second, "deleted"))),
    );
    append_text(&pod, &format!("{minute:.3} INFO last\n"));
    append_text(&alpha, &format_line(300, "newest"));
    let cluster = start_cluster(logs.path());
    let follower = Follower::start(&cluster, &["level:error", limit]);
    follower.wait_for_text("newest");
    fs::remove_file(pod).unwrap();
    append_text(&late_path, &format_old_line(0, "late"));
    follower.wait_for_text("late\n");
}

#[test]
fn a_deletion_cancels_no_late_line_of_another_node() {
    check_late_line_at_deletion("--limit=1", 1, "alpha/app.log");
}

#[test]
fn a_deletion_of_printed_lines_cancels_no_late_line_of_their_node() {
    check_late_line_at_deletion("--limit=100", 5, "beta/app.log");
}

#[test]
fn replacement_of_a_file_with_a_late_line_is_a_gap() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [path, replacement] = ["alpha/pod.log", "replacement"].map(|path| logs.path().join(path));
    let old_line = format_line(600, "left out");
    append_text(&path, &old_line);
    append_text(&replacement, &old_line.replace("left out", "late"));
    append_text(
        &logs.path().join("alpha/app.log"),
        &format_line(300, "newest"),
    );
    let cluster = start_cluster(logs.path());
    let follower = Follower::start_with_format(&cluster, "ndjson", &["*", "--limit=1"]);
    follower.wait_for_text("newest");
    fs::rename(replacement, path).unwrap();
    follower.wait_for_message("pod.log is ambiguous");
    assert!(list_gap_reasons(&follower.read_summary()).contains(&"ambiguous"));
}

#[test]
fn lines_that_are_written_during_the_first_search_are_not_left_out() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [alpha, beta] = ["alpha", "beta"].map(|node| logs.path().join(node).join("app.log"));
    let ahead = jiff::Timestamp::now() + Duration::from_secs(3_600);
    append_text(&alpha, &format_line(600, "old"));
    append_text(&beta, &format!("{ahead:.3} ERROR ahead\n").repeat(3));
    let cluster = start_cluster(logs.path());
    cluster.pause_agent("beta").unwrap();
    let followers = ["--limit=0", "--limit=1"].map(|limit| {
        Follower::start(
            &cluster,
            &["*", "--coordinator=alpha", "--stall-timeout=5m", limit],
        )
    });
    let audit_path = cluster
        .get_node_directory("alpha")
        .join("audit/queries.ndjson");
    wait_until("both searches run", TIMEOUT, || {
        Ok(fs::read_to_string(&audit_path)
            .unwrap_or_default()
            .lines()
            .count()
            >= 2)
    })
    .unwrap();
    // A timestamp in milliseconds must not be rounded to before the start.
    std::thread::sleep(Duration::from_millis(2));
    append_text(&alpha, &format_line(0, "during"));
    cluster.resume_agent("beta").unwrap();
    let line_counts = followers
        .each_ref()
        .map(|follower| follower.wait_for_text("during\n").lines().count());
    assert_eq!(line_counts, [1, 2]);
}

#[test]
fn a_deletion_of_one_printed_line_cancels_no_late_line_of_its_node() {
    check_late_line_at_deletion("--limit=100", 1, "beta/app.log");
}

#[test]
fn lines_of_a_shared_file_are_printed_once_whichever_reader_is_down() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [alpha, beta, gamma] =
        ["alpha", "beta", "gamma"].map(|node| logs.path().join(node).join("app.log"));
    append_text(&alpha, &format_line(600, "shared").repeat(5));
    append_text(&gamma, &format_line(300, "newest"));
    fs::create_dir(beta.parent().unwrap()).unwrap();
    fs::hard_link(&alpha, beta).unwrap();
    let mut cluster = start_cluster(logs.path());
    let followers = ["--limit=100", "--limit=1"]
        .map(|limit| Follower::start(&cluster, &["*", "--coordinator=gamma", limit]));
    let write_late_line = |message: &str| {
        append_text(&alpha, &format_line(400, message));
        (followers.each_ref()).map(|follower| follower.wait_for_text(message).lines().count())
    };
    (followers.iter()).for_each(|follower| _ = follower.wait_for_text("newest"));
    cluster.kill_agent("alpha").unwrap();
    assert_eq!(write_late_line("without alpha"), [7, 2]);
    cluster.restart_agent("alpha").unwrap();
    cluster.kill_agent("beta").unwrap();
    assert_eq!(write_late_line("without beta"), [8, 3]);
}

#[test]
fn follower_survives_a_restart_of_its_only_coordinator() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [alpha, beta] = ["alpha", "beta"].map(|node| logs.path().join(node).join("app.log"));
    append_text(&alpha, &format_line(60, "before"));
    append_text(&beta, &format_line(60, "before"));
    let mut cluster = start_cluster(logs.path());
    let follower = Follower::start(&cluster, &["*", "--coordinator=alpha"]);
    follower.wait_for_text("before");
    cluster.kill_agent("alpha").unwrap();
    append_text(&alpha, &format_line(0, "during"));
    // Several polls fail.
    std::thread::sleep(Duration::from_secs(2));
    cluster.restart_agent("alpha").unwrap();
    assert_eq!(follower.wait_for_text("during\n").lines().count(), 3);
}

#[test]
fn a_dead_node_with_a_printed_line_is_partial() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [alpha, beta] = ["alpha", "beta"].map(|node| logs.path().join(node).join("app.log"));
    append_text(&alpha, &format_line(600, "old"));
    append_text(&beta, &format_line(60, "printed"));
    let mut cluster = start_cluster(logs.path());
    let follower = Follower::start_with_format(&cluster, "ndjson", &["*", "--coordinator=alpha"]);
    follower.wait_for_text("printed");
    cluster.kill_agent("beta").unwrap();
    append_text(&alpha, &format_line(400, "polled"));
    follower.wait_for_text("polled");
    let summary = follower.read_summary();
    assert_eq!(
        summary["coverage"]["nodes"][1]["status"], "partial",
        "{summary}"
    );
}

#[test]
fn node_that_was_down_at_the_start_is_partial_once_it_has_a_printed_line() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [alpha, beta] = ["alpha", "beta"].map(|node| logs.path().join(node).join("app.log"));
    append_text(&alpha, &format_line(600, "old"));
    append_text(&beta, "");
    let mut cluster = start_cluster(logs.path());
    cluster.kill_agent("beta").unwrap();
    let arguments = ["*", "--coordinator=alpha", "--since=30d"];
    let follower = Follower::start_with_format(&cluster, "ndjson", &arguments);
    follower.wait_for_text("ERROR old");
    let lines = (1..20_000)
        .rev()
        .map(|age| format_line(60 * age, "printed"));
    append_text(&beta, &String::from_iter(lines));
    cluster.restart_agent("beta").unwrap();
    follower.wait_for_text("printed");
    let summary = follower.read_summary();
    assert_ne!(
        summary["coverage"]["nodes"][1]["status"], "missing",
        "{summary}"
    );
}

/// Follows a log that has the first of `writes`, with a time for each `@`, and then gains the second. Returns the sorted
/// lines of the follower and of a later search.
fn follow_two_writes(filter: &str, writes: [&str; 2]) -> [Vec<String>; 2] {
    let logs = tempfile::tempdir().unwrap();
    let path = logs.path().join("alpha/app.log");
    let time = format!("{:.3}", jiff::Timestamp::now());
    let writes = writes.map(|text| text.replace('@', &time));
    append_text(&path, &writes[0]);
    let cluster = start_cluster(logs.path());
    let follower = Follower::start(&cluster, &[filter]);
    follower.wait_for_text("\n");
    append_text(&path, &writes[1]);
    let followed = follower.wait_for_text(&format!("{}\n", writes[1].lines().last().unwrap()));
    let searched = cluster
        .client
        .run(&["search", filter, "--output=raw"])
        .unwrap()
        .stdout;
    [followed, String::from_utf8(searched).unwrap()].map(|output| {
        let mut lines = Vec::from_iter(output.lines().map(String::from));
        lines.sort();
        lines
    })
}

#[test]
fn event_that_grows_behind_another_line_is_printed_whole_and_once() {
    let _machine = share_machine();
    let interleaved = [
        "@ ERROR [stderr] (default task-1) java.lang.IllegalStateException: closed\n\
         @ ERROR [stderr] (default task-1) \tat com.example.Bank.call(Bank.java:1)\n\
         @ INFO [com.example.Cart] (default task-2) added\n",
        "@ ERROR [stderr] (default task-1) \tat com.example.Bank.call(Bank.java:2)\n",
    ];
    let panic = [
        "{\"time\":\"@\",\"msg\":\"started\"}\npanic: runtime error: nil pointer dereference\n\
         [signal SIGSEGV: segmentation violation code=0x1]\n\ngoroutine 1 [running]:\nmain.postEntry(0x0)\n",
        "\t/app/post.go:12 +0x21\n",
    ];
    for (filter, writes) in [("level:error", interleaved), ("panic", panic), ("*", panic)] {
        let [followed, searched] = follow_two_writes(filter, writes);
        assert_eq!(followed, searched);
    }
}

#[test]
fn row_of_a_growing_event_is_printed_once() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let path = logs.path().join("alpha/app.log");
    let line = format_line(0, "failed order=first");
    append_text(&path, &line);
    let cluster = start_cluster(logs.path());
    let follower = Follower::start_with_format(&cluster, "text", &["*", "--fields=order"]);
    follower.wait_for_text("first");
    append_text(
        &path,
        &format!("\tat a.B.c(B.java:1)\n{}", line.replace("first", "second")),
    );
    assert_eq!(follower.wait_for_text("second\n"), "order\nfirst\nsecond\n");
}

#[test]
fn the_summary_names_new_lines_that_are_dated_over_a_day_ahead() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let path = logs.path().join("alpha/app.log");
    append_text(&path, &format_line(60, "old"));
    let cluster = start_cluster(logs.path());
    let follower = Follower::start_with_format(&cluster, "ndjson", &["*"]);
    follower.wait_for_text("ERROR old");
    let ahead = jiff::Timestamp::now() + Duration::from_secs(2 * 86_400);
    append_text(&path, &format!("{ahead:.3} ERROR ahead\n"));
    let notices = follower.read_summary()["notices"].to_string();
    // An overloaded machine may not finish the last poll in its time.
    assert!(
        notices.contains("over a day ahead") || notices.contains("late lines that reached"),
        "{notices}"
    );
}

#[test]
fn edited_or_briefly_absent_log_is_not_printed_again() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [edited, absent, other, copy, hidden] = [
        "alpha/app.log",
        "alpha/jobs.log",
        "alpha/web.log",
        "copy",
        "hidden",
    ]
    .map(|path| logs.path().join(path));
    let text = format_line(600, "secret").repeat(5);
    append_text(&edited, &text);
    append_text(&absent, &format_line(900, "left out").repeat(5));
    append_text(&other, &format_line(60, "newest"));
    let cluster = start_cluster(logs.path());
    let follower = Follower::start(&cluster, &["*", "--limit=1"]);
    follower.wait_for_text("newest");
    append_text(&copy, &text.replacen("secret", "x", 1));
    fs::rename(copy, edited).unwrap();
    for (source, target, message) in [
        (&absent, &hidden, "first poll"),
        (&hidden, &absent, "second poll"),
    ] {
        fs::rename(source, target).unwrap();
        append_text(&other, &format_line(400, message));
        follower.wait_for_text(message);
    }
    assert_eq!(follower.wait_for_text("second poll").lines().count(), 3);
}

#[test]
fn late_line_of_a_shared_file_is_printed_although_its_owner_returns() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [alpha, beta] = ["alpha", "beta"].map(|node| logs.path().join(node).join("app.log"));
    append_text(
        &alpha,
        &(format_line(600, "left out") + &format_line(60, "newest")),
    );
    fs::create_dir(beta.parent().unwrap()).unwrap();
    fs::hard_link(&alpha, beta).unwrap();
    let mut cluster = start_cluster(logs.path());
    cluster.kill_agent("alpha").unwrap();
    let follower = Follower::start(&cluster, &["*", "--coordinator=beta", "--limit=1"]);
    follower.wait_for_text("newest");
    append_text(&alpha, &format_line(400, "late"));
    cluster.restart_agent("alpha").unwrap();
    assert_eq!(follower.wait_for_text("late\n").lines().count(), 2);
}

#[test]
fn late_line_after_a_rotation_is_printed_among_left_out_ones() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [path, next] = ["alpha/app.log", "next"].map(|path| logs.path().join(path));
    let old_line = format_line(600, "left out");
    append_text(&path, &(old_line.clone() + &format_line(300, "newest")));
    let cluster = start_cluster(logs.path());
    let follower = Follower::start(&cluster, &["*", "--limit=1"]);
    follower.wait_for_text("newest");
    // With a current line, a poll lists the new file before the rotated one.
    append_text(&next, &format_line(0, "current"));
    append_text(&next, &old_line.replace("left out", "late"));
    fs::rename(&path, path.with_extension("log.1")).unwrap();
    fs::rename(next, path).unwrap();
    follower.wait_for_text("current");
    assert_eq!(follower.wait_for_text("late\n").lines().count(), 3);
}

#[test]
fn deletion_of_one_line_repeats_no_other_line() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [path, copy] = ["alpha/app.log", "copy"].map(|path| logs.path().join(path));
    let line = format_line(600, "kept");
    append_text(&path, &(line.replace("kept", "secret") + &line.repeat(3)));
    append_text(&copy, &(line.repeat(3) + &format_line(0, "later")));
    let cluster = start_cluster(logs.path());
    let follower = Follower::start_with_format(&cluster, "ndjson", &["*"]);
    follower.wait_for_text("kept");
    fs::rename(copy, path).unwrap();
    follower.wait_for_text("later");
    let summary = follower.read_summary();
    assert_eq!(summary["returned"], 5);
    assert!(list_gap_reasons(&summary).contains(&"ambiguous"));
}

#[test]
fn path_filter_follows_a_log_across_its_rotation() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [path, rotation, other_path] = ["access.log", "access.log.1", "error.log"]
        .map(|name| logs.path().join("alpha").join(name));
    let [first, unread, rotated, other, last] = [
        (9, "first"),
        (8, "unread"),
        (7, "rotated"),
        (6, "other"),
        (5, "last"),
    ]
    .map(|(age, message)| format_line(age, message));
    append_text(&path, &first);
    append_text(&other_path, &other);
    let cluster = start_cluster(logs.path());
    let follower = Follower::start_with_format(&cluster, "ndjson", &["path:*/access.log"]);
    let negated_follower = Follower::start(&cluster, &["not path:*/access.log"]);
    follower.wait_for_text("ERROR first");
    negated_follower.wait_for_text(&other);
    cluster.pause_agent("alpha").unwrap();
    append_text(&path, &unread);
    fs::rename(&path, rotation).unwrap();
    append_text(&path, &rotated);
    append_text(&other_path, &last);
    cluster.resume_agent("alpha").unwrap();
    assert_eq!(negated_follower.wait_for_text(&last), other + &last);
    follower.wait_for_text("ERROR rotated");
    let output = follower.wait_for_text("ERROR unread");
    assert_eq!(output.matches("ERROR ").count(), 3, "{output}");
    Follower::start(&cluster, &["path:*/access.log.1"]).wait_for_text(&(first + &unread));
}

#[test]
fn stack_trace_is_printed_although_many_logs_end_with_a_match() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let get_path = |age: u64| logs.path().join(format!("alpha/pod{age}x.log"));
    let time = jiff::Timestamp::now() + Duration::from_secs(1_800);
    append_text(&get_path(0), &format!("{time:.3} ERROR job 0 failed\n"));
    for age in 200..1_000 {
        append_text(
            &get_path(age),
            &format_line(2 * age, &format!("job {age} failed")),
        );
    }
    let cluster = start_cluster(logs.path());
    let follower = Follower::start(&cluster, &["level:error", "--since=1h", "--limit=all"]);
    follower.wait_for_text("job 200 failed");
    let stack_trace = "java.io.IOException: reset\n\tat shop.Pay.run(Pay.java:7)\n";
    append_text(&get_path(200), stack_trace);
    follower.wait_for_text(stack_trace);
    follower.wait_for_text("job 0 failed");
    let stack_trace = stack_trace.replace("reset", "refused");
    append_text(&get_path(0), &stack_trace);
    follower.wait_for_text(&stack_trace);
}

#[test]
fn limit_applies_to_a_returned_node_although_the_others_have_few_matches() {
    let _machine = share_machine();
    for (limit, old_count, other_count) in [(3, 10_u64, 1), (5, 2, 1), (3, 10, 4)] {
        let logs = tempfile::tempdir().unwrap();
        let [alpha, beta] = ["alpha", "beta"].map(|node| logs.path().join(node).join("app.log"));
        append_text(
            &alpha,
            &format_line(300, "oldest").repeat(other_count as usize),
        );
        for index in 0..old_count {
            append_text(
                &beta,
                &format_line(200 - index, &format!("request {index}")),
            );
        }
        let mut cluster = start_cluster(logs.path());
        cluster.kill_agent("beta").unwrap();
        let follower = Follower::start(
            &cluster,
            &["*", &format!("--limit={limit}"), "--coordinator=alpha"],
        );
        follower.wait_for_text("oldest");
        append_text(&beta, &format_line(0, "during the outage"));
        append_text(&alpha, &format_line(400, "late"));
        cluster.restart_agent("beta").unwrap();
        follower.wait_for_text("during the outage");
        for index in old_count - old_count.min(limit)..old_count {
            follower.wait_for_text(&format!("request {index}"));
        }
        let output = follower.wait_for_text("late");
        assert_eq!(
            output.lines().count() as u64,
            2 + old_count.min(limit) + limit.min(other_count),
            "{output}"
        );
        append_text(&alpha, &format_line(500, "for a later poll"));
        let output = follower.wait_for_text("for a later poll");
        assert_eq!(
            output.lines().count() as u64,
            3 + old_count.min(limit) + limit.min(other_count),
            "{output}"
        );
    }
}

#[test]
fn node_that_goes_missing_is_named_among_many_missing_ones() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let nodes = ["old-1", "old-2", "old-3", "old-4", "payment", "web"];
    for node in nodes {
        append_text(
            &logs.path().join(node).join("app.log"),
            &format_line(9, node),
        );
    }
    let mut cluster = start_cluster(logs.path());
    for node in &nodes[..4] {
        cluster.kill_agent(node).unwrap();
    }
    let follower = Follower::start(&cluster, &["*", "--coordinator=web"]);
    follower.wait_for_message("delayed from old-1");
    cluster.kill_agent("payment").unwrap();
    follower.wait_for_message("delayed from payment");
}

#[test]
fn a_deletion_cancels_no_late_line_of_a_log_that_was_rotated() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [path, rotation, pod] =
        ["app.log", "app.log.1", "pod.log"].map(|name| logs.path().join("alpha").join(name));
    let deleted_line = format_line(600, "deleted");
    append_text(
        &pod,
        &(deleted_line.clone() + &deleted_line.replace("ERROR", "INFO")),
    );
    let newest_line = format_line(300, "newest");
    append_text(
        &path,
        &(newest_line.clone() + &newest_line.replace("ERROR", "INFO")),
    );
    let cluster = start_cluster(logs.path());
    let follower = Follower::start(&cluster, &["level:error"]);
    follower.wait_for_text("newest");
    fs::remove_file(pod).unwrap();
    fs::rename(&path, rotation).unwrap();
    append_text(&path, &deleted_line.replace("deleted", "late"));
    follower.wait_for_text("late\n");
}

#[test]
fn edit_repeats_no_line_of_the_last_whole_second() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [path, copy] = ["alpha/app.log", "copy"].map(|name| logs.path().join(name));
    let time = jiff::Timestamp::now() - Duration::from_secs(300);
    let start = format!("{:.0} INFO started\n", time - Duration::from_secs(60));
    let [kept, secret] = ["kept", "secret"].map(|word| format!("{time:.0} ERROR {word}\n"));
    append_text(&path, &[&*start, &secret, &kept].concat());
    let cluster = start_cluster(logs.path());
    let follower = Follower::start_with_format(&cluster, "ndjson", &["level:error"]);
    follower.wait_for_text("kept");
    append_text(&copy, &(start + &kept));
    fs::rename(copy, path).unwrap();
    assert_eq!(follower.read_summary()["returned"], 2);
}

#[test]
fn first_search_without_a_limit_is_not_held_in_memory() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let (start, padding) = (
        jiff::Timestamp::now() - Duration::from_secs(600),
        "padding ".repeat(100),
    );
    let format_event = |index| {
        format!(
            "{:.3} ERROR {padding}{index}\n",
            start + Duration::from_millis(index)
        )
    };
    let text = String::from_iter((0..300_000).map(format_event));
    append_text(&logs.path().join("alpha/app.log"), &text);
    let cluster = start_cluster(logs.path());
    let mut command = cluster.client.build_command(&[
        "search",
        "*",
        "--follow",
        "--since=1h",
        "--limit=all",
        "--output=raw",
    ]);
    let mut follower = KillOnDrop(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(follower.0.stdout.take().unwrap())
        .lines()
        .peekable();
    lines.peek();
    let status = fs::read_to_string(format!("/proc/{}/status", follower.0.id())).unwrap();
    let mut words = status
        .split_whitespace()
        .skip_while(|word| *word != "VmHWM:");
    let peak_bytes = words.nth(1).unwrap().parse::<usize>().unwrap() << 10;
    assert!(peak_bytes < 3 * text.len() / 2, "{peak_bytes} bytes");
    for expected in text.lines() {
        assert_eq!(lines.next().unwrap().unwrap(), expected);
    }
}

#[test]
fn path_filter_tells_two_live_logs_of_one_name_apart() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let paths = ["worker.log", "worker.1.log"].map(|name| logs.path().join("alpha").join(name));
    let write_lines = |age, word: &str| {
        [0, 1].map(|index| {
            let line = format_line(age, &format!("{word} of worker {index}"));
            append_text(&paths[index], &line);
            line
        })
    };
    let first_lines = write_lines(9, "start");
    let cluster = start_cluster(logs.path());
    let followers = ["path:*/worker.log", "not path:*/worker.log"]
        .map(|filter| Follower::start(&cluster, &[filter]));
    assert_eq!(followers[0].wait_for_text(&first_lines[0]), first_lines[0]);
    for (index, line) in write_lines(0, "end").iter().enumerate() {
        assert_eq!(
            followers[index].wait_for_text(line),
            first_lines[index].clone() + line
        );
    }
}

#[test]
fn path_filter_follows_a_dated_log_across_two_rotations_while_its_agent_is_down() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let get_path = |suffix| {
        logs.path()
            .join(format!("alpha/app-2026-01-09.log{suffix}"))
    };
    let lines = [9, 8, 7, 6].map(|age| format_line(age, &format!("request {age}")));
    append_text(&get_path(""), &lines[0]);
    let mut cluster = start_cluster(logs.path());
    let follower = Follower::start(&cluster, &["path:*/app-2026-01-09.log"]);
    follower.wait_for_text(&lines[0]);
    crate::resumption::wait_for_snapshot_state(&cluster, "alpha");
    cluster.kill_agent("alpha").unwrap();
    for (line, suffix) in lines[1..].iter().zip([".2", ".1", ""]) {
        append_text(&get_path(""), line);
        fs::rename(get_path(""), get_path(suffix)).unwrap();
    }
    cluster.restart_agent("alpha").unwrap();
    let outputs = lines.each_ref().map(|line| follower.wait_for_text(line));
    assert_eq!(outputs[3].lines().count(), 4);
}

#[test]
fn service_filter_follows_a_renamed_log() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let path = logs.path().join("alpha/shop.log");
    append_text(&path, &format_line(9, "started"));
    append_text(&logs.path().join("beta/app.log"), "");
    let mut cluster = start_cluster(logs.path());
    let follower =
        Follower::start_with_format(&cluster, "ndjson", &["service:shop", "--coordinator=beta"]);
    follower.wait_for_text("started");
    crate::resumption::wait_for_snapshot_state(&cluster, "alpha");
    cluster.kill_agent("alpha").unwrap();
    append_text(&path, &format_line(0, "failed"));
    fs::rename(&path, path.with_file_name("saved.log")).unwrap();
    cluster.restart_agent("alpha").unwrap();
    follower.wait_for_text("ERROR failed");
    assert_eq!(
        follower.read_summary()["returned"],
        2,
        "the line before the rename is missing"
    );
}

#[test]
fn path_filter_follows_a_file_to_a_new_longer_path() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let get_path = |name| logs.path().join("alpha").join(name);
    append_text(&get_path("mail-failed.log"), &format_line(9, "bounced"));
    append_text(&get_path("job.log"), &format_line(8, "started"));
    let cluster = start_cluster(logs.path());
    let follower = Follower::start(&cluster, &["path:*-failed.log"]);
    follower.wait_for_text("bounced");
    fs::rename(get_path("job.log"), get_path("job-failed.log")).unwrap();
    append_text(&get_path("job-failed.log"), &format_line(0, "aborted"));
    assert_eq!(
        follower.wait_for_text("aborted").matches("aborted").count(),
        1
    );
}

#[test]
fn path_filter_follows_a_file_that_is_renamed_to_its_path() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let get_path = |name| logs.path().join("alpha").join(name);
    let first_line = format_line(9, "started");
    append_text(&get_path("app.log"), &first_line);
    let names = ["app.log.tmp", "new.log"];
    for name in names {
        append_text(&get_path(name), &format_line(8, name));
    }
    let cluster = start_cluster(logs.path());
    let follower = Follower::start(&cluster, &["path:*/app.log"]);
    follower.wait_for_text(&first_line);
    for name in names {
        fs::rename(get_path(name), get_path("app.log")).unwrap();
        let line = format_line(0, &format!("replaced by {name}"));
        append_text(&get_path("app.log"), &line);
        assert_eq!(follower.wait_for_text(&line).matches(&line).count(), 1);
    }
}

/// Follows `filter` on `alpha/NAME`, which has `first_text`. Calls `change_logs` with that path between two polls, and
/// returns the lines of `alpha` after three more.
fn follow_across_change(
    filter: &str,
    name: &str,
    first_text: &str,
    change_logs: impl FnOnce(&Path),
) -> Vec<String> {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [path, marker_path] = [name, "marker.log"].map(|name| logs.path().join("alpha").join(name));
    append_text(&path, first_text);
    append_text(&marker_path, &format_line(9, "marker 0"));
    let cluster = start_cluster(logs.path());
    let follower = Follower::start(&cluster, &[&format!("({filter}) or marker")]);
    follower.wait_for_text("marker 0");
    cluster.pause_agent("alpha").unwrap();
    change_logs(&path);
    cluster.resume_agent("alpha").unwrap();
    // Each marker is found by a later poll than the one before.
    let outputs = ["marker 1", "marker 2", "marker 3"].map(|marker| {
        append_text(&marker_path, &format_line(0, marker));
        follower.wait_for_text(marker)
    });
    let messages = (outputs[2].lines()).filter_map(|line| line.split_once(" ERROR "));
    let messages = messages.map(|(_, message)| message.to_owned());
    messages.filter(|text| !text.contains("marker")).collect()
}

#[test]
fn negated_path_filter_keeps_the_last_lines_before_a_rotation() {
    let first_line = format_line(9, "started");
    let messages = follow_across_change("not path:*.log.*", "app.log", &first_line, |path| {
        append_text(path, &format_line(0, "failed"));
        fs::rename(path, path.with_file_name("app.log.1")).unwrap();
    });
    assert_eq!(messages, ["started", "failed"]);
}

#[test]
fn filter_follows_a_log_that_a_rename_makes_match() {
    for filter in ["not path:*/new.log", "not service:new", "service:shop"] {
        let messages =
            follow_across_change(filter, "new.log", &format_line(0, "started"), |path| {
                fs::rename(path, path.with_file_name("shop.log")).unwrap();
                append_text(&path.with_file_name("shop.log"), &format_line(0, "failed"));
            });
        assert!(
            messages.contains(&"failed".into()),
            "{filter}: {messages:?}"
        );
    }
}

#[test]
fn path_filter_follows_an_empty_log_that_is_written_and_rotated_between_two_polls() {
    for (rotation, is_copied) in [("app.1.log", false), ("app.log.1", true)] {
        let messages = follow_across_change("path:*/app.log", "app.log", "", |path| {
            append_text(path, &format_line(0, "failed"));
            match is_copied {
                true => _ = fs::copy(path, path.with_file_name(rotation)).unwrap(),
                false => fs::rename(path, path.with_file_name(rotation)).unwrap(),
            }
            fs::write(path, "").unwrap();
        });
        assert_eq!(messages, ["failed"], "{rotation}");
    }
}

#[test]
fn path_filter_follows_no_new_log_beside_an_empty_one() {
    for (name, is_truncated) in [("worker.log.1", false), ("worker.1.log", true)] {
        let messages = follow_across_change("path:*/worker.log", "worker.log", "", |path| {
            if is_truncated {
                fs::write(path, "").unwrap();
            }
            append_text(&path.with_file_name(name), &format_line(0, "other"));
        });
        assert!(messages.is_empty(), "{name}: {messages:?}");
    }
}

#[test]
fn interrupt_long_after_the_last_finished_poll_truncates_the_result() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    append_text(
        &logs.path().join("alpha/app.log"),
        &format_line(9, "started"),
    );
    append_text(&logs.path().join("beta/app.log"), "");
    let mut cluster = start_cluster(logs.path());
    cluster.client.stall_timeout = Some("5m");
    let arguments = ["*", "--coordinator=alpha", "--timeout=5m"];
    let follower = Follower::start_with_format(&cluster, "ndjson", &arguments);
    follower.wait_for_text("started");
    cluster.pause_agent("beta").unwrap();
    // No poll finishes meanwhile, so there is no output to wait for. A longer time changes nothing.
    std::thread::sleep(Duration::from_secs(11));
    let summary = follower.read_summary();
    assert_eq!(summary["status"], "truncated", "{summary}");
}
