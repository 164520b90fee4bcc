//! A follower whose lines are cut, deleted or replaced, or whose node loses its cursors, is right or says so.

use super::*;
use rustix::process::Signal;

#[test]
fn line_without_its_newline_is_a_notice_until_it_is_complete() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let path = logs.path().join("alpha/app.log");
    let lines = ["started", "request failed", "killed", "restarted", "last"]
        .map(|message| format_line(0, message));
    append_text(&path, &lines[0]);
    let cluster = start_cluster(logs.path());
    let follower = Follower::start(&cluster, &["*"]);
    follower.wait_for_text(&lines[0]);
    let (start, rest) = lines[1].split_at(lines[1].len() - 5);
    append_text(&path, start);
    follower.wait_for_message(start);
    append_text(&path, rest);
    assert_eq!(follower.wait_for_text("failed\n"), lines[..2].concat());

    // The generation ends. Its successor starts like a record, and so does not continue the line.
    append_text(&path, lines[2].trim_end());
    fs::rename(&path, path.with_extension("log.1")).unwrap();
    append_text(&path, &lines[3]);
    follower.wait_for_text(&lines[2]);
    follower.wait_for_text(&lines[3]);

    append_text(&path, lines[4].trim_end());
    follower.wait_for_message(lines[4].trim_end());
    let stderr = follower.stderr.reopen().unwrap();
    let output = follower.read_final_output();
    // An overloaded machine may not finish the last poll in its time.
    let is_unfinished = std::io::read_to_string(stderr)
        .unwrap()
        .contains("late lines that reached");
    assert!(output.ends_with(&lines[4]) || is_unfinished, "{output}");
    assert_eq!(
        output.lines().count(),
        5 - usize::from(is_unfinished),
        "{output}"
    );
}

#[derive(Clone, Copy, Debug)]
enum Outage {
    KilledAgent,
    PausedAgent,
    PausedFollower,
}

/// Rotates `alpha/app.log` twice during `outage`, with a line before each rotation, and keeps `kept_count` rotations.
fn follow_across_retention(outage: Outage, kept_count: usize) -> serde_json::Value {
    let logs = tempfile::tempdir().unwrap();
    let get_path = |suffix: &str| logs.path().join(format!("alpha/app.log{suffix}"));
    append_text(&get_path(".1"), &format_line(90, "expired"));
    append_text(&get_path(""), &format_line(60, "before"));
    append_text(&logs.path().join("beta/app.log"), "");
    let mut cluster = start_cluster(logs.path());
    let follower = Follower::start_with_format(&cluster, "ndjson", &["*", "--coordinator=beta"]);
    follower.wait_for_text("ERROR before");
    match outage {
        Outage::KilledAgent => cluster.kill_agent("alpha").unwrap(),
        Outage::PausedAgent => cluster.pause_agent("alpha").unwrap(),
        Outage::PausedFollower => follower.send_signal(Signal::STOP),
    }
    fs::remove_file(get_path(".1")).unwrap();
    for (age, suffix) in [(30, ".2"), (20, ".1")] {
        append_text(&get_path(""), &format_line(age, "during"));
        fs::rename(get_path(""), get_path(suffix)).unwrap();
    }
    if kept_count < 2 {
        fs::remove_file(get_path(".2")).unwrap();
    }
    append_text(&get_path(""), &format_line(10, "after"));
    match outage {
        Outage::KilledAgent => cluster.restart_agent("alpha").unwrap(),
        Outage::PausedAgent => cluster.resume_agent("alpha").unwrap(),
        Outage::PausedFollower => follower.send_signal(Signal::CONT),
    }
    follower.wait_for_text("ERROR after");
    wait_for_poll(&follower, &get_path(""), "polled");
    follower.read_summary()
}

#[test]
fn retention_during_an_outage_is_a_gap_only_if_it_deletes_unread_lines() {
    let _machine = share_machine();
    for outage in [
        Outage::KilledAgent,
        Outage::PausedAgent,
        Outage::PausedFollower,
    ] {
        let summary = follow_across_retention(outage, 1);
        assert!(
            list_gap_reasons(&summary).contains(&"gone"),
            "{outage:?}: {summary}"
        );
        let summary = follow_across_retention(outage, 2);
        assert_eq!(
            (&summary["status"], &summary["returned"]),
            (&"complete".into(), &7.into()),
            "{outage:?}: {summary}"
        );
    }
}

#[test]
fn log_that_comes_and_goes_while_the_follower_is_paused_is_a_gap() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [path, pod] = ["app.log", "pod.log"].map(|name| logs.path().join("alpha").join(name));
    append_text(&path, &format_line(60, "before"));
    let cluster = start_cluster(logs.path());
    let follower = Follower::start_with_format(&cluster, "ndjson", &["*"]);
    follower.wait_for_text("ERROR before");
    follower.send_signal(Signal::STOP);
    append_text(&pod, &format_line(0, "crashed"));
    cluster.client.run(&["status"]).unwrap();
    fs::remove_file(pod).unwrap();
    follower.send_signal(Signal::CONT);
    follower.wait_for_message("pod.log may be missing");
    assert_eq!(list_gap_reasons(&follower.read_summary())[0], "gone");
}

#[test]
fn node_without_its_cursors_continues_by_time_with_a_gap() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let path = logs.path().join("alpha/app.log");
    append_text(
        &path,
        &(format_line(600, "left out") + &format_line(0, "printed")),
    );
    append_text(&logs.path().join("beta/app.log"), "");
    let mut cluster = start_cluster(logs.path());
    let follower = Follower::start_with_format(
        &cluster,
        "ndjson",
        &["*", "--coordinator=beta", "--limit=1"],
    );
    follower.wait_for_text("printed");
    cluster.kill_agent("alpha").unwrap();
    fs::remove_dir_all(cluster.get_node_directory("alpha").join("follow-cursors")).unwrap();
    append_text(&path, &format_line(0, "during"));
    cluster.restart_agent("alpha").unwrap();
    follower.wait_for_text("during");
    wait_for_poll(&follower, &path, "polled");
    let summary = follower.read_summary();
    assert_eq!(
        (list_gap_reasons(&summary), &summary["returned"]),
        (vec!["gone"], &4.into()),
        "{summary}"
    );
}

#[test]
fn unseen_rotation_that_matches_only_at_its_live_path_is_a_gap() {
    let _machine = share_machine();
    for (message, expected) in [("failed", &["ambiguous"][..]), ("served", &[])] {
        let logs = tempfile::tempdir().unwrap();
        let get_path = |name| logs.path().join("alpha").join(name);
        append_text(&get_path("other.log"), &format_line(9, "marker"));
        let cluster = start_cluster(logs.path());
        let follower =
            Follower::start_with_format(&cluster, "ndjson", &["(path:*/app.log failed) or marker"]);
        follower.wait_for_text("ERROR marker");
        append_text(&get_path("app.log.1"), &format_line(0, message));
        wait_for_poll(&follower, &get_path("other.log"), "marker");
        assert_eq!(list_gap_reasons(&follower.read_summary()), expected);
    }
}

#[test]
fn edit_of_a_short_log_with_whole_seconds_repeats_no_line() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let [path, copy] = ["alpha/app.log", "copy"].map(|name| logs.path().join(name));
    let time = jiff::Timestamp::now() - Duration::from_secs(300);
    let [kept, secret] = ["kept", "secret"].map(|word| format!("{time:.0} ERROR {word}\n"));
    append_text(&path, &(secret + &kept));
    let cluster = start_cluster(logs.path());
    let follower = Follower::start_with_format(&cluster, "ndjson", &["*"]);
    follower.wait_for_text("kept");
    append_text(&copy, &kept);
    fs::rename(copy, &path).unwrap();
    wait_for_poll(&follower, &path, "polled");
    let summary = follower.read_summary();
    assert_eq!(summary["returned"], 4, "{summary}");
    assert!(
        list_gap_reasons(&summary).contains(&"ambiguous"),
        "{summary}"
    );
}

#[test]
fn touched_compressed_and_copied_logs_are_followed_without_a_gap() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let get_path = |name| logs.path().join("alpha").join(name);
    let path = get_path("app.log");
    append_text(
        &path,
        &(format_line(90, "left out") + &format_line(60, "first")),
    );
    let cluster = start_cluster(logs.path());
    let follower = Follower::start_with_format(&cluster, "ndjson", &["*", "--limit=1"]);
    follower.wait_for_text("first");
    (File::open(&path)
        .unwrap()
        .set_modified(std::time::SystemTime::now()))
    .unwrap();
    wait_for_poll(&follower, &get_path("other.log"), "touched");
    follower.send_signal(Signal::STOP);
    append_text(&path, &format_line(0, "unread"));
    fs::copy(&path, get_path("app.log.1")).unwrap();
    fs::write(&path, "").unwrap();
    let gzip = std::process::Command::new("gzip")
        .arg(get_path("app.log.1"))
        .status();
    assert!(gzip.unwrap().success());
    follower.send_signal(Signal::CONT);
    wait_for_poll(&follower, &path, "rotated");
    let summary = follower.read_summary();
    assert_eq!(
        (
            &summary["status"],
            &summary["returned"],
            &summary["count"]["total"]
        ),
        (&"complete".into(), &6.into(), &7.into()),
        "{summary}"
    );
}
