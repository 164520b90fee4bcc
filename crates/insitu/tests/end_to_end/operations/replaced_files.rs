//! What follows when the operator replaces an authority, a credential, a node or the directory itself.

use super::installation::*;
use super::membership::{add_node, prepend_setting, restore_backup};
use crate::cause_routes::Server;
use insitu_testkit::wait_until;
use std::fs;

#[test]
fn a_new_authority_changes_each_config_so_that_the_playbook_restarts() {
    let installation = Installation::create(&["a"]);
    let read_config = || fs::read(installation.get_path("cluster/nodes/a/agent.toml")).unwrap();
    let config = read_config();
    assert_output(&installation.run_init(), 0, "");
    assert!(read_config() == config);
    fs::remove_dir_all(installation.get_path("cluster")).unwrap();
    assert_output(&installation.run_init(), 0, "");
    assert!(read_config() != config);
}

#[test]
fn serve_loads_a_renewed_credential() {
    let installation = Installation::start(&["a"]);
    let server = Server::start(&installation.add_user("dashboard", "1d"));
    let fetch_groups = || {
        let (_, records) = server.fetch_path("/api/v1/search?since=all&query=*&limit=1");
        records.last().unwrap()["groups"].clone()
    };
    assert!(fetch_groups().is_null());
    let renewal = ["user", "add", "dashboard", "--groups=web"];
    assert_output(&installation.run_operator_command(&renewal), 0, "");
    let is_renewed = || Ok(fetch_groups() == serde_json::json!(["web"]));
    wait_until("the new credential is used", TIMEOUT, is_renewed).unwrap();
}

#[test]
fn a_directory_of_an_earlier_release_asks_for_the_groups_of_a_user_that_it_lacks() {
    let installation = Installation::create(&["a"]);
    let path = installation.get_path("inventory.toml");
    let source = "[[node.source]]\npaths = ['vault.log']\ngroup = 'payments'\n";
    fs::write(&path, fs::read_to_string(&path).unwrap() + source).unwrap();
    assert_output(&installation.run_init(), 0, "");
    let add_user = |arguments: &[&str]| {
        installation.run_operator_command(&[&["user", "add"], arguments].concat())
    };
    for name in ["ann", "bob"] {
        assert_output(&add_user(&[name, "--groups=default"]), 0, "");
    }
    fs::remove_dir_all(installation.get_path("cluster/users/bob")).unwrap();
    fs::remove_file(installation.get_path("cluster/user-groups.toml")).unwrap();
    assert_output(&add_user(&["ann"]), 0, "in the groups default");
    assert_output(&add_user(&["bob"]), 1, "--groups or --all-groups");
}

#[test]
fn a_retired_node_is_a_gap_for_lines_older_than_the_start_of_its_log() {
    let mut installation = Installation::start(&["a", "b"]);
    installation.stop_agent("b");
    fs::remove_dir_all(installation.get_path("b/state/index")).ok();
    prepend_setting(&installation, "b", "index = { enabled = false }");
    let format_line = |year: u32| format!("time={year}-05-01T11:00:00Z msg=backlog\n");
    let content = format_line(2024).repeat(20_000) + &format_line(2022);
    fs::write(installation.get_path("b/logs/late.log"), content).unwrap();
    installation.start_agent("b");
    assert_output(
        &installation.run_operator_command(&["node", "retire", "b"]),
        0,
        "",
    );
    let window = [
        "--since=2022-01-01T00:00:00Z",
        "--until=2023-01-01T00:00:00Z",
    ];
    let search = [&["search", "backlog", "--coordinator=a"][..], &window].concat();
    assert_output(&installation.admin.run(&search).unwrap(), 3, "retired");
}

#[test]
fn restored_directory_signs_no_inventory_while_no_agent_answers() {
    let mut installation = Installation::start(&["a"]);
    installation.copy_directory("cluster", "backup");
    add_node(&installation, "b");
    installation.deploy_node("b");
    for node in ["a", "b"] {
        installation.stop_agent(node);
    }
    restore_backup(&installation);
    let add = ["node", "add", "c", "--address", &find_free_address()];
    let output = installation.run_operator_command(&add);
    assert!(
        output.exit_code != 0,
        "an outdated directory has signed an inventory"
    );
    // Expired credentials may be why no agent answers.
    assert_output(
        &installation.run_operator_command(&["node", "renew"]),
        0,
        "renewed",
    );
    assert_output(&installation.run_operator_command(&add), 1, "copy-marker");
    std::fs::remove_file(installation.get_path("cluster/copy-marker")).unwrap();
    // A source can have got a group without a new inventory.
    assert_output(&installation.run_operator_command(&add), 1, "insitu init");
    assert_output(&installation.run_init(), 0, "");
    assert_output(&installation.run_operator_command(&add), 0, "");
}

#[test]
fn directory_of_an_interrupted_first_init_is_no_backup() {
    for blocked_path in ["nodes/a/agent.toml", "defaults.toml"] {
        let installation = Installation::create(&["a"]);
        let path = installation.get_path("inventory.toml");
        let source = "[[node.source]]\npaths = ['vault.log']\ngroup = 'payments'\n";
        fs::write(&path, fs::read_to_string(&path).unwrap() + source).unwrap();
        fs::remove_dir_all(installation.get_path("cluster")).unwrap();
        // A directory in place of a file ends `init` after it has signed the inventory.
        let blocked_path = installation.get_path("cluster").join(blocked_path);
        fs::create_dir_all(&blocked_path).unwrap();
        assert_output(&installation.run_init(), 1, "");
        fs::remove_dir(blocked_path).unwrap();
        let init = installation.run_init();
        assert_output(&init, 0, "inventory 1 has 1 nodes and is unchanged");
        let addition = installation.run_operator_command(&["user", "add", "bob"]);
        assert_output(&addition, 0, "");
    }
}

#[test]
fn limit_that_an_earlier_release_gave_outlives_the_users_directory() {
    check_limit_of_earlier_release(&Installation::start(&["a"]), &["ann", "bob"]);
}

#[test]
fn restored_directory_records_the_limit_that_an_earlier_release_gave() {
    let installation = Installation::start(&["a"]);
    assert_output(&installation.run_operator_command(&["node", "pull"]), 0, "");
    check_limit_of_earlier_release(&installation, &["bob"]);
}

fn check_limit_of_earlier_release(installation: &Installation, names: &[&str]) {
    let run_user_command = |arguments: &[&str], expected: &str| {
        let output = installation.run_operator_command(&[&["user"], arguments].concat());
        assert_output(&output, 0, expected);
    };
    run_user_command(&["add", "bob", "--all-groups"], "");
    installation.copy_directory("cluster/users/bob", "cluster/users/bob.old");
    // An earlier release does not update this file.
    let path = installation.get_path("cluster/user-groups.toml");
    let records = fs::read(&path).unwrap();
    for name in names {
        run_user_command(&["add", name, "--groups=web"], "");
    }
    fs::write(path, records).unwrap();
    run_user_command(&["add", "carol", "--all-groups"], "");
    for name in names {
        let directory = installation.get_path("cluster/users").join(name);
        fs::remove_dir_all(&directory).unwrap();
        run_user_command(&["add", name], "in the groups web");
        fs::remove_dir_all(&directory).unwrap();
        run_user_command(&["revoke", name], "");
    }
}
