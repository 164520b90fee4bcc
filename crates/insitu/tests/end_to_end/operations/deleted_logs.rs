//! The record of deleted logs survives changes of the fleet, and stays within its access group.

use super::installation::{Installation, TIMEOUT, assert_output};
use insitu_testkit::answer::Summary;
use insitu_testkit::time::{format_time, get_current_time};
use insitu_testkit::{Client, wait_until};
use std::fs;
use std::io::Write;

const SINCE: &str = "--since=2024-04-01T10:00:00Z";
const UNTIL: &str = "--until=2024-04-01T12:00:00Z";
const ABSENCE: &str = "{started} and not {charged}";

/// One trace starts on `a` and is charged in a rotation on `b`, whose live log begins a day later.
fn start_installation(sources: &str) -> Installation {
    let mut installation = Installation::create(&["a", "b"]);
    let path = installation.get_path("inventory.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap() + sources).unwrap();
    assert_output(&installation.run_init(), 0, "inventory");
    for (name, day, message) in [
        ("a/logs/shop.log", 1, "started"),
        ("b/logs/vault.log.1", 1, "charged"),
        ("b/logs/vault.log", 2, "listening"),
    ] {
        let path = installation.get_path(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        let line = format!(
            "time=2024-04-0{day}T11:00:00.000Z msg={message} trace_id=4bf92f3577b34da6a3ce929d0e0e4736\n"
        );
        fs::write(path, line).unwrap();
    }
    installation.deploy_node("a");
    installation.deploy_node("b");
    installation.admin.wait_until_indexed().unwrap();
    assert_eq!(find_absences(&installation.admin).count.total, 0);
    installation
}

fn find_absences(client: &Client) -> Summary {
    let answer = client.run_ndjson(&["traces", ABSENCE, SINCE, UNTIL]);
    answer.unwrap().summary
}

#[test]
fn absence_in_the_time_of_a_deleted_log_is_not_certain_after_its_node_is_retired() {
    let installation = start_installation("");
    fs::remove_file(installation.get_path("b/logs/vault.log.1")).unwrap();
    let output = installation.run_operator_command(&["node", "retire", "b"]);
    assert_output(&output, 0, "");
    let count = find_absences(&installation.admin).count;
    assert_eq!((count.total, count.certain), (1, 0));
}

#[test]
fn change_of_patterns_hides_no_deletion_and_invents_none() {
    for (pattern, is_deleted, expected_certain_count) in
        [("logs/v*.log", true, 0), ("logs/other*.log", false, 1)]
    {
        let mut installation = start_installation("");
        installation.stop_agent("b");
        let path = installation.get_path("b/agent.toml");
        let config = fs::read_to_string(&path).unwrap();
        assert!(config.contains("logs/*.log"), "{config}");
        fs::write(path, config.replace("logs/*.log", pattern)).unwrap();
        if is_deleted {
            fs::remove_file(installation.get_path("b/logs/vault.log.1")).unwrap();
        }
        installation.start_agent("b");
        wait_until("b answers", TIMEOUT, || {
            Ok(installation.admin.run(&["status"])?.exit_code == 0)
        })
        .unwrap();
        let count = find_absences(&installation.admin).count;
        assert_eq!(
            (count.total, count.certain),
            (1, expected_certain_count),
            "{pattern}"
        );
    }
}

#[test]
fn only_a_user_of_its_group_learns_of_a_deleted_log() {
    let installation =
        start_installation("[[node.source]]\npaths = ['logs/vault*.log']\ngroup = 'payments'\n");
    let clients = ["payments", "default"].map(|group| {
        let output = installation.run_operator_command(&["user", "add", group, "--groups", group]);
        assert_output(&output, 0, "can query");
        Client {
            config: installation.get_path(&format!("cluster/users/{group}/client.toml")),
            ..installation.admin.clone()
        }
    });
    fs::remove_file(installation.get_path("b/logs/vault.log.1")).unwrap();
    for (client, expected_gap_count) in clients.iter().zip([1, 0]) {
        let summary = client
            .run_ndjson(&["search", "*", SINCE, UNTIL])
            .unwrap()
            .summary;
        let nodes = summary.coverage.nodes.iter();
        assert_eq!(
            nodes.flat_map(|node| node.list_deleted_gaps()).count(),
            expected_gap_count
        );
    }
}

#[test]
fn absence_is_not_certain_after_a_node_is_rebuilt_without_its_logs() {
    let mut installation = start_installation("");
    for (name, message) in [
        ("a/logs/shop.log", "started"),
        ("b/logs/vault.log", "charged"),
    ] {
        let time = format_time(get_current_time());
        let line = format!("time={time} msg={message} trace_id=0af7651916cd43dd8448eb211c80319c");
        let file = fs::File::options()
            .append(true)
            .open(installation.get_path(name));
        writeln!(file.unwrap(), "{line}").unwrap();
    }
    let count_absences = |installation: &Installation, pattern| {
        wait_until("b answers", TIMEOUT, || {
            Ok(installation.admin.run(&["status"])?.exit_code == 0)
        })
        .unwrap();
        let answer =
            (installation.admin).run_ndjson(&["traces", pattern, "--since=1h", "--settle=0s"]);
        let count = answer.unwrap().summary.count;
        (count.total, count.certain)
    };
    assert_eq!(count_absences(&installation, ABSENCE), (0, 0));
    assert_eq!(
        count_absences(&installation, "{started} and not {refunded}"),
        (1, 1)
    );
    installation.stop_agent("b");
    for name in ["b/logs", "b/state/files"] {
        fs::remove_dir_all(installation.get_path(name)).unwrap();
    }
    for _ in 0..2 {
        installation.start_agent("b");
        assert_eq!(count_absences(&installation, ABSENCE), (1, 0));
        installation.stop_agent("b");
    }
}

#[test]
#[should_panic(expected = "the absence is only possible")]
fn known_issue_1383_path_rules_out_no_log_that_was_deleted_during_a_restart() {
    let mut installation = start_installation("");
    installation.stop_agent("b");
    fs::remove_file(installation.get_path("b/logs/vault.log.1")).unwrap();
    installation.start_agent("b");
    wait_until("b answers", TIMEOUT, || {
        Ok(installation.admin.run(&["status"])?.exit_code == 0)
    })
    .unwrap();
    let answer = (installation.admin).run_ndjson(&[
        "traces",
        "{started} and not {path:*mail.log}",
        SINCE,
        UNTIL,
    ]);
    assert_eq!(
        answer.unwrap().summary.count.certain,
        1,
        "the absence is only possible"
    );
}
