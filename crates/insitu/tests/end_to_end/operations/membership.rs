//! A fleet that differs from an inventory: restored directories, outdated clients, clones, shares and wrong clocks.

use super::installation::*;
use insitu_testkit::{Client, Output, wait_until};
use std::fs;

pub fn add_node(installation: &Installation, name: &str) {
    let arguments = ["node", "add", name, "--address", &find_free_address()];
    assert_output(&installation.run_operator_command(&arguments), 0, "copy");
}

/// A user with a copy of the admin's files, which no operator's command updates.
pub fn copy_user(installation: &Installation) -> Client {
    installation.copy_directory("cluster/users/admin", "user");
    Client {
        config: installation.get_path("user/client.toml"),
        ..installation.admin.clone()
    }
}

pub fn restore_backup(installation: &Installation) {
    fs::remove_dir_all(installation.get_path("cluster")).unwrap();
    installation.copy_directory("backup", "cluster");
}

pub fn prepend_setting(installation: &Installation, host: &str, setting: &str) {
    let path = installation.get_path(host).join("agent.toml");
    let config = fs::read_to_string(&path).unwrap();
    fs::write(path, format!("{setting}\n{config}")).unwrap();
}

pub fn search_all(client: &Client) -> Output {
    client.run(&SEARCH_ALL).unwrap()
}

#[test]
fn restored_directory_changes_nothing_until_it_is_pulled() {
    let mut installation = Installation::start(&["a", "b"]);
    installation.add_user("bob", "90d");
    installation.copy_directory("cluster", "backup");
    add_node(&installation, "c");
    installation.deploy_node("c");
    restore_backup(&installation);

    let revoke = ["user", "revoke", "bob"];
    let add = ["node", "add", "d", "--address", "127.0.0.1:1"];
    for arguments in [
        &revoke[..],
        &add,
        &["node", "retire", "a"],
        &["node", "publish"],
    ] {
        let output = installation.run_operator_command(arguments);
        assert_output(&output, 1, "the addition of node \"c\"");
        assert_output(&output, 1, "insitu node pull");
    }
    assert_output(&installation.run_init(), 1, "insitu node pull");

    let output = installation.run_operator_command(&["node", "pull"]);
    assert_output(&output, 0, "inventory 2 has 3 nodes");
    let output = installation.run_operator_command(&revoke);
    assert_output(&output, 0, "3 of 3 nodes enforce inventory 3");
    let bob = Client::new(
        BINARY,
        installation.get_path("cluster/users/bob/client.toml"),
    );
    assert_output(&search_all(&bob), 1, "revoked");
    assert_output(&search_all(&installation.admin), 0, "complete: 3/3");
}

#[test]
fn change_from_a_restored_directory_while_no_agent_runs_drops_no_node() {
    let mut installation = Installation::start(&["a"]);
    installation.copy_directory("cluster", "backup");
    add_node(&installation, "b");
    installation.deploy_node("b");
    let user = copy_user(&installation);
    assert_output(
        &installation.run_operator_command(&["node", "publish"]),
        0,
        "2 of 2",
    );
    installation.stop_agent("a");
    restore_backup(&installation);
    // A restored snapshot of the file system is not recognised either.
    fs::remove_file(installation.get_path("cluster/copy-marker")).unwrap();
    add_node(&installation, "c");
    add_node(&installation, "d");

    // The installed inventory 3 lacks b.
    installation.copy_node_file("a", "inventory.signed");
    installation.start_agent("a");
    assert_output(&search_all(&user), 0, "line 0 of b");
    let through_a = [&SEARCH_ALL[..], &["--coordinator=a"]].concat();
    let output = installation.admin.run(&through_a).unwrap();
    assert_output(&output, 3, "missing c (inventory), d (inventory)");
    let count = ["stats", "--since=all", "--coordinator=a", "--output=ndjson"];
    let output = installation.admin.run(&count).unwrap();
    assert_output(&output, 3, r#""partial":true"#);
    installation.deploy_node("c");
    assert_output(&search_all(&user), 3, "the inventory of c conflicts");

    let output = installation.run_operator_command(&["node", "pull"]);
    assert_output(
        &output,
        0,
        "the fleet has refused the addition of node \"c\"",
    );
    assert_output(&output, 0, "inventory 4 has 2 nodes");
}

#[test]
fn node_that_only_the_client_knows_is_missing() {
    let installation = Installation::start(&["a"]);
    add_node(&installation, "b");
    let output = installation.admin.run(&SEARCH_ALL).unwrap();
    assert_output(&output, 3, "PARTIAL 1/2 nodes; missing b (unreachable)");
}

#[test]
fn client_outlives_all_its_nodes_and_coordinators() {
    let mut installation = Installation::start(&["a", "b"]);
    let user = copy_user(&installation);
    let user = user.with_coordinators(&["a".into(), "b".into()]).unwrap();
    add_node(&installation, "c");
    installation.deploy_node("c");
    assert_output(&search_all(&user), 0, "complete: 3/3");
    let output = installation.run_operator_command(&["node", "retire", "a", "b"]);
    assert_output(&output, 0, "1 of 1 nodes");
    installation.stop_agent("a");
    installation.stop_agent("b");
    assert_output(&search_all(&user), 3, "line 0 of c");
    let output = user.run(&["status"]).unwrap();
    assert_output(&output, 0, "coordinator of the client config");
}

#[test]
fn footer_names_the_newest_failure_first_and_retired_nodes_last() {
    let mut installation = Installation::start(&["a", "b", "c", "d", "e", "f"]);
    let output = installation.run_operator_command(&["node", "retire", "a", "b", "c"]);
    assert_output(&output, 0, "3 of 3 nodes");
    installation.stop_agent("d");
    // A restart makes f ping e, which is then the node seen last.
    installation.stop_agent("e");
    installation.start_agent("e");
    std::thread::sleep(std::time::Duration::from_secs(1));
    installation.stop_agent("e");
    let output = search_all(&installation.admin);
    let pattern = r"missing e \(unreachable, last seen \d+ s ago; has app\), d \(unreachable, last seen \d+ s ago; has app\); retired [abc], [abc], [abc];";
    assert!(
        regex::Regex::new(pattern).unwrap().is_match(&output.stderr),
        "{}",
        output.stderr
    );
}

#[test]
fn trace_has_a_gap_only_for_a_retired_node_that_ran_within_its_margin() {
    let installation = Installation::start(&["a", "b"]);
    let log = "{\"time\":\"2023-01-01T00:00:00Z\",\"trace_id\":\"aaaa1111bbbb2222\"}\n\
               {\"time\":\"2024-05-01T09:59:50Z\",\"trace_id\":\"cccc3333dddd4444\"}\n";
    fs::write(installation.get_path("a/logs/traced.log"), log).unwrap();
    assert_output(
        &installation.run_operator_command(&["node", "retire", "b"]),
        0,
        "1 of 1",
    );
    let look_up = |id| installation.admin.run(&["trace", id]).unwrap();
    assert_output(&look_up("aaaa1111bbbb2222"), 0, "complete: 1/1");
    assert_output(&look_up("cccc3333dddd4444"), 3, "retired b");
    assert_output(&look_up("eeee5555ffff6666"), 3, "retired b");
}

#[test]
fn clone_is_named_in_results_and_in_its_own_health_and_log() {
    let mut installation = Installation::start(&["a", "b"]);
    installation.copy_directory("cluster/nodes/b", "clone");
    let path = installation.get_path("clone/agent.toml");
    let metrics_address = installation.read_setting("clone", "metrics_listen");
    let config = fs::read_to_string(&path).unwrap();
    fs::write(path, config.replace(&metrics_address, &find_free_address())).unwrap();
    prepend_setting(
        &installation,
        "clone",
        &format!("listen = '{}'", find_free_address()),
    );
    installation.start_agent("clone");
    assert_output(&search_all(&installation.admin), 3, "PARTIAL 1/2 nodes");
    wait_until("the clone is reported", TIMEOUT, || {
        let log = fs::read_to_string(installation.get_path("clone/stderr"))?;
        let footer = search_all(&installation.admin).stderr;
        Ok(log.contains("another agent") && footer.contains("note: b: a second machine"))
    })
    .unwrap();
    assert_output(&search_all(&installation.admin), 3, "PARTIAL 1/2 nodes");
    assert!(
        installation
            .fetch_monitoring("clone", "/health")
            .contains(" 503 ")
    );
    assert!(
        installation
            .fetch_monitoring("b", "/health")
            .contains(" 200 ")
    );
}

#[test]
fn shared_file_gets_a_notice_but_an_equal_copy_does_not() {
    let mut installation = Installation::start(&["a"]);
    for node in ["copy", "mount"] {
        add_node(&installation, node);
        installation.copy_directory(&format!("cluster/nodes/{node}"), node);
    }
    installation.copy_directory("a/logs", "copy/logs");
    installation.start_agent("copy");
    assert!(
        !search_all(&installation.admin)
            .stderr
            .contains("also reads")
    );
    let logs = installation.get_path("a/logs");
    std::os::unix::fs::symlink(logs, installation.get_path("mount/logs")).unwrap();
    installation.start_agent("mount");
    let count = ["stats", "--since=all"];
    assert_output(
        &installation.admin.run(&count).unwrap(),
        0,
        "mount: a also reads",
    );
}

#[test]
fn rebuilt_node_and_expiring_credentials_are_named_by_a_search() {
    let mut installation = Installation::start(&["a", "b"]);
    installation.stop_agent("b");
    fs::remove_dir_all(installation.get_path("b")).unwrap();
    let output = installation.run_operator_command(&["node", "renew", "b", "--lifetime=13d"]);
    assert_output(&output, 0, "renewed 1");
    installation.copy_directory("cluster/nodes/b", "b");
    installation.start_agent("b");
    let output = search_all(&installation.add_user("guest", "13d"));
    for expected in [
        "no logs on b",
        "b: the credential expires",
        "your credential expires",
    ] {
        assert_output(&output, 0, expected);
    }
    wait_until("the agent logs the expiry", TIMEOUT, || {
        Ok(fs::read_to_string(installation.get_path("b/stderr"))?.contains("expires soon"))
    })
    .unwrap();
}

#[test]
fn wrong_clock_is_named_by_every_command() {
    let mut installation = Installation::start(&["a", "b", "c"]);
    let through_a = |installation: &Installation, command: &[&str]| {
        let arguments = [command, &["--coordinator=a"]].concat();
        installation.admin.run(&arguments).unwrap()
    };
    let restart_with_offset = |installation: &mut Installation, offset: &str| {
        installation.stop_agent("c");
        installation.copy_node_file("c", "agent.toml");
        prepend_setting(
            installation,
            "c",
            &format!("simulated_clock_offset = '{offset}'"),
        );
        installation.start_agent("c");
    };
    restart_with_offset(&mut installation, "-5h");
    let commands: [&[&str]; 5] = [
        &["search", "*"],
        &["stats"],
        &["traces", "{line}"],
        &["trace", "aaaa1111bbbb2222"],
        &["status"],
    ];
    for command in commands {
        assert_output(
            &through_a(&installation, command),
            0,
            "c: clock is 5h behind",
        );
    }
    restart_with_offset(&mut installation, "5h");
    assert_output(
        &through_a(&installation, &SEARCH_ALL),
        3,
        "missing c (clock",
    );
}
