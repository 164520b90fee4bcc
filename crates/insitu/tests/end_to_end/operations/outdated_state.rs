//! An agent or an operator's directory that comes back with old or no state grants no more than the fleet does.

use super::installation::*;
use super::membership::{add_node, copy_user, prepend_setting, restore_backup, search_all};
use insitu_testkit::wait_until;
use std::fs;

#[track_caller]
fn run_command(installation: &Installation, arguments: &[&str]) {
    assert_output(&installation.run_operator_command(arguments), 0, "");
}

#[test]
fn node_that_was_down_learns_of_its_retirement() {
    let mut installation = Installation::start(&["a", "b", "c"]);
    let user = copy_user(&installation)
        .with_coordinators(&["a".into()])
        .unwrap();
    let eve = installation.add_user("eve", "1d");
    assert_output(&search_all(&user), 0, "complete: 3/3");
    run_command(&installation, &["node", "publish"]);
    installation.stop_agent("a");
    run_command(&installation, &["node", "retire", "a"]);
    let address = installation.read_setting("a", "address");
    run_command(&installation, &["user", "revoke", "eve"]);
    installation.start_agent("a");

    assert!(
        installation
            .fetch_monitoring("a", "/health")
            .contains("is retired")
    );
    let through_a = format!("--coordinator=a={address}");
    let output = eve.run(&[&SEARCH_ALL[..], &[&through_a]].concat()).unwrap();
    assert_output(&output, 1, "");
    assert_output(&search_all(&user), 3, "line 0 of b");
}

#[test]
fn agent_without_state_waits_for_a_peer_or_the_operator() {
    let mut installation = Installation::start(&["a", "b"]);
    let user = copy_user(&installation);
    installation.add_user("eve", "1d");
    installation.copy_directory("cluster/users/eve", "eve");
    let eve = insitu_testkit::Client::new(BINARY, installation.get_path("eve/client.toml"));
    run_command(&installation, &["user", "revoke", "eve"]);
    for is_published in [false, true] {
        installation.stop_agent("a");
        installation.stop_agent("b");
        fs::remove_dir_all(installation.get_path("a/state")).unwrap();
        installation.start_agent("a");
        // Another start finds no state that the first has made up.
        installation.stop_agent("a");
        installation.start_agent("a");
        assert_output(&search_all(&eve), 1, "insitu node publish");
        assert!(
            installation
                .fetch_monitoring("a", "/health")
                .contains(" 503 ")
        );
        if is_published {
            assert_output(
                &installation.run_operator_command(&["node", "publish"]),
                3,
                "1 of 2",
            );
            assert_output(&search_all(&user), 3, "line 0 of a");
        } else {
            installation.start_agent("b");
            assert_output(&search_all(&user), 0, "complete: 2/2");
        }
        assert_output(&search_all(&eve), 1, "revoked");
    }
}

#[test]
fn restored_agents_that_reach_only_each_other_wait_for_a_current_node() {
    let mut installation = Installation::start(&["a", "b", "c"]);
    let user = copy_user(&installation);
    installation.add_user("eve", "1d");
    installation.copy_directory("cluster/users/eve", "eve");
    let eve = insitu_testkit::Client::new(BINARY, installation.get_path("eve/client.toml"));
    run_command(&installation, &["node", "publish"]);
    for node in ["a", "b"] {
        installation.stop_agent(node);
        installation.copy_directory(&format!("{node}/state"), &format!("{node}/backup"));
        installation.start_agent(node);
    }
    run_command(&installation, &["user", "revoke", "eve"]);
    for node in ["a", "b", "c"] {
        installation.stop_agent(node);
    }
    for node in ["a", "b"] {
        installation.copy_directory(&format!("{node}/backup"), &format!("{node}/state"));
        installation.start_agent(node);
    }
    assert_output(&search_all(&eve), 1, "insitu node publish");
    installation.start_agent("c");
    assert_output(&search_all(&user), 0, "complete: 3/3");
    assert_output(&search_all(&eve), 1, "revoked");
}

#[test]
fn restarted_old_machine_does_not_coordinate_for_a_moved_node() {
    let mut installation = Installation::start(&["a", "b"]);
    let user = copy_user(&installation);
    let old_address = installation.read_setting("a", "address");
    installation.stop_agent("a");
    prepend_setting(&installation, "a", &format!("listen = '{old_address}'"));
    installation.start_agent("a");
    let path = installation.get_path("inventory.toml");
    let inventory = fs::read_to_string(&path)
        .unwrap()
        .replace(&old_address, &find_free_address());
    fs::write(path, inventory).unwrap();
    assert_output(&installation.run_init(), 0, "inventory 2");
    // A running agent may still be storing its first inventory.
    installation.stop_agent("a");
    fs::copy(
        installation.get_path("cluster/inventory.signed"),
        installation.get_path("a/state/adopted-inventory.signed"),
    )
    .unwrap();
    installation.start_agent("a");
    let output = user
        .run(&[&SEARCH_ALL[..], &["--coordinator=a"]].concat())
        .unwrap();
    assert!(!String::from_utf8_lossy(&output.stdout).contains("line 0 of a"));
    assert_ne!(output.exit_code, 0);
}

#[test]
fn init_moves_all_nodes_only_after_their_agents_have_stopped() {
    let mut installation = Installation::start(&["a", "b"]);
    let path = installation.get_path("inventory.toml");
    let mut inventory = fs::read_to_string(&path).unwrap();
    for node in ["a", "b"] {
        inventory = inventory.replace(
            &installation.read_setting(node, "address"),
            &find_free_address(),
        );
    }
    fs::write(path, inventory).unwrap();
    for node in ["a", "b"] {
        assert_output(&installation.run_init(), 1, "keep one node's address");
        installation.stop_agent(node);
    }
    assert_output(&installation.run_init(), 0, "inventory 2 has 2 nodes");
}

#[test]
fn init_moves_no_last_running_node() {
    let mut installation = Installation::start(&["a", "b"]);
    installation.stop_agent("b");
    let path = installation.get_path("inventory.toml");
    let inventory = fs::read_to_string(&path).unwrap();
    let address = installation.read_setting("a", "address");
    fs::write(path, inventory.replace(&address, &find_free_address())).unwrap();
    assert_output(&installation.run_init(), 1, "keep one node's address");
    installation.start_agent("b");
    assert_output(&installation.run_init(), 0, "inventory 2 has 2 nodes");
}

/// The agents of `new_nodes` are ready only once the agents of `old_nodes` answer.
fn check_isolated_nodes(old_nodes: &[&str], new_nodes: &[&str]) {
    let mut installation = Installation::create(old_nodes);
    new_nodes
        .iter()
        .for_each(|node| add_node(&installation, node));
    // A full backlog drops connection attempts, as a firewall does.
    let block_address = |node: &&str| {
        installation.copy_directory(&format!("cluster/nodes/{node}"), node);
        let listener =
            std::net::TcpListener::bind(installation.read_setting(node, "address")).unwrap();
        rustix::net::listen(&listener, 0).unwrap();
        (
            std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap(),
            listener,
        )
    };
    let sockets = Vec::from_iter(old_nodes.iter().map(block_address));
    check_readiness(&mut installation, new_nodes, |installation| {
        drop(sockets);
        installation.start_agent(old_nodes[0]);
    });
}

/// Installs the files of `node`, and does not wait until its agent is ready.
fn spawn_agent(installation: &Installation, node: &str) -> std::process::Child {
    installation.copy_directory(&format!("cluster/nodes/{node}"), node);
    let directory = installation.get_path(node);
    let mut command = (installation.admin).build_command(&["agent", "--config=agent.toml"]);
    command
        .stdout(fs::File::create(directory.join("stdout")).unwrap())
        .stderr(fs::File::create(directory.join("stderr")).unwrap());
    command.current_dir(directory).spawn().unwrap()
}

/// Starts the agents of `new_nodes`, which must be ready after `connect_fleet` and not before it.
fn check_readiness(
    installation: &mut Installation,
    new_nodes: &[&str],
    connect_fleet: impl FnOnce(&mut Installation),
) {
    let root = installation.get_path("");
    let agents = Vec::from_iter(new_nodes.iter().map(|node| spawn_agent(installation, node)));
    let has_output = |node: &str, file, text| {
        fs::read_to_string(root.join(node).join(file))
            .unwrap()
            .contains(text)
    };
    let is_ready = |node: &&str| has_output(node, "stdout", "ready");
    let warning =
        wait_until("the agents report their state", TIMEOUT, || {
            Ok((new_nodes.iter())
                .all(|node| is_ready(node) || has_output(node, "stderr", "not ready")))
        });
    let was_ready = new_nodes.iter().any(is_ready);
    connect_fleet(installation);
    let readiness = wait_until("the agents are ready", TIMEOUT, || {
        Ok(new_nodes.iter().all(is_ready))
    });
    for mut agent in agents {
        agent.kill().and_then(|()| agent.wait()).unwrap();
    }
    assert!(!was_ready, "an isolated node is ready");
    assert!(warning.is_ok() && readiness.is_ok());
}

#[test]
fn new_node_that_reaches_no_host_is_not_ready() {
    check_isolated_nodes(&["a"], &["b"]);
}

#[test]
fn new_nodes_that_reach_only_each_other_are_not_ready() {
    check_isolated_nodes(&["a", "b"], &["c", "d"]);
}

/// To the new nodes, a stopped agent looks like a firewall that rejects their connections.
#[test]
fn majority_that_is_added_to_a_running_fleet_is_ready_only_once_that_knows_it() {
    let mut installation = Installation::start(&["a"]);
    let user = copy_user(&installation);
    add_node(&installation, "b");
    add_node(&installation, "c");
    installation.stop_agent("a");
    // An inventory that is signed while no agent answers keeps both nodes pending.
    add_node(&installation, "d");
    check_readiness(&mut installation, &["b", "c"], |it| it.start_agent("a"));
    assert_output(&search_all(&user), 3, "1/4 nodes");
}

#[test]
fn moved_node_is_ready_only_once_the_running_fleet_knows_its_address() {
    let mut installation = Installation::start(&["a", "b"]);
    installation.stop_agent("a");
    fs::remove_dir_all(installation.get_path("a/state")).unwrap();
    let path = installation.get_path("inventory.toml");
    let inventory = fs::read_to_string(&path).unwrap();
    let address = installation.read_setting("a", "address");
    fs::write(path, inventory.replace(&address, &find_free_address())).unwrap();
    assert_output(&installation.run_init(), 0, "inventory 2");
    installation.stop_agent("b");
    check_readiness(&mut installation, &["a"], |it| it.start_agent("b"));
}

#[test]
fn grown_fleet_starts_without_state_and_without_its_first_node() {
    let mut installation = Installation::start(&["a"]);
    for node in ["b", "c"] {
        add_node(&installation, node);
        installation.deploy_node(node);
    }
    for node in ["a", "b", "c"] {
        installation.stop_agent(node);
        fs::remove_dir_all(installation.get_path(node).join("state")).unwrap();
    }
    // Node b keeps the inventory in which it is pending.
    fs::remove_dir_all(installation.get_path("cluster/nodes/b")).unwrap();
    installation.copy_directory("b", "cluster/nodes/b");
    let agents = ["b", "c"].map(|node| spawn_agent(&installation, node));
    let result = wait_until("both agents are ready and answer", TIMEOUT, || {
        let is_ready = |path| fs::read(installation.get_path(path)).unwrap() == b"ready\n";
        Ok(["b/stdout", "c/stdout"].into_iter().all(is_ready)
            && search_all(&installation.admin).stderr.contains("2/3 nodes"))
    });
    for mut agent in agents {
        agent.kill().and_then(|()| agent.wait()).unwrap();
    }
    result.unwrap();
}

/// No agent answers `node add`.
#[test]
fn isolated_new_nodes_that_are_a_majority_are_not_ready() {
    check_isolated_nodes(&["a"], &["b", "c"]);
}

#[test]
fn revocation_names_a_node_that_cannot_store_it() {
    let installation = Installation::start(&["a"]);
    installation.add_user("eve", "1d");
    run_command(&installation, &["node", "publish"]);
    let path = installation.get_path("a/state/adopted-inventory.signed");
    fs::remove_file(&path).unwrap();
    fs::create_dir(path).unwrap();
    let output = installation.run_operator_command(&["user", "revoke", "eve"]);
    assert_output(&output, 3, "a restart would undo it: cannot write");
}

#[test]
fn backup_is_recognised_in_the_same_files_but_a_moved_directory_is_no_copy() {
    let mut installation = Installation::create(&["a"]);
    installation.copy_directory("cluster", "backup");
    // A running agent would witness the limit, and show that the backup is outdated before its marker does.
    run_command(&installation, &["user", "add", "bob", "--groups=web"]);
    installation.deploy_node("a");
    for (source, destination) in [("cluster", "moved"), ("moved", "cluster")] {
        fs::rename(
            installation.get_path(source),
            installation.get_path(destination),
        )
        .unwrap();
    }
    let renew = || installation.run_operator_command(&["user", "add", "bob"]);
    assert_output(&renew(), 0, "in the groups web");
    installation.copy_directory("backup", "cluster");
    assert_output(&renew(), 1, "--groups or --all-groups");
}

#[test]
fn revocation_after_a_restore_covers_later_credentials() {
    let installation = Installation::start(&["a"]);
    installation.add_user("alice", "1d");
    installation.copy_directory("cluster", "backup");
    add_node(&installation, "b");
    installation.add_user("alice", "1d");
    installation.copy_directory("cluster/users/alice", "alice");
    restore_backup(&installation);
    run_command(&installation, &["user", "revoke", "alice"]);
    let alice = insitu_testkit::Client::new(BINARY, installation.get_path("alice/client.toml"));
    assert_output(&search_all(&alice), 1, "revoked");
    run_command(&installation, &["user", "add", "alice", "--all-groups"]);
    assert_output(
        &search_all(&installation.add_user("alice", "1d")),
        0,
        "complete",
    );
}

#[test]
fn renewal_after_a_restore_does_not_believe_the_backup() {
    let installation = Installation::start(&["a"]);
    installation.add_user("bob", "1d");
    installation.copy_directory("cluster", "backup");
    run_command(&installation, &["user", "add", "bob", "--groups=web"]);
    restore_backup(&installation);
    run_command(&installation, &["node", "pull"]);
    let renew = || installation.run_operator_command(&["user", "add", "bob"]);
    assert_output(&renew(), 1, "--groups or --all-groups");
    run_command(&installation, &["user", "add", "bob", "--groups=web"]);
    assert_output(&renew(), 0, "in the groups web");
}

#[test]
fn node_is_not_added_without_the_defaults_that_a_backup_lacks() {
    let installation = Installation::start(&["a"]);
    fs::remove_file(installation.get_path("cluster/defaults.toml")).unwrap();
    run_command(&installation, &["node", "pull"]);
    let add = [
        "node",
        "add",
        "b",
        "--address=127.0.0.1:1",
        "--source=/none/*.log",
    ];
    assert_output(&installation.run_operator_command(&add), 1, "insitu init");
    assert_output(&installation.run_init(), 0, "inventory 1");
    run_command(&installation, &add);
}

#[test]
fn user_who_was_added_again_outlives_their_coordinator() {
    let mut installation = Installation::start(&["a", "b"]);
    installation.add_user("alice", "1d");
    installation.copy_directory("cluster/users/alice", "revoked");
    run_command(&installation, &["user", "revoke", "alice"]);
    installation.add_user("alice", "1d");
    installation.copy_directory("cluster/users/alice", "alice");
    run_command(&installation, &["node", "retire", "a"]);
    installation.stop_agent("a");
    let search_as = |directory: &str| {
        let config = installation.get_path(directory).join("client.toml");
        let client = insitu_testkit::Client::new(BINARY, config);
        search_all(&client.with_coordinators(&["a".into()]).unwrap())
    };
    assert_output(&search_as("alice"), 3, "line 0 of b");
    assert_output(&search_as("revoked"), 1, "");
    assert!(
        !installation
            .get_path("revoked/adopted-inventory.signed")
            .exists()
    );
}

#[test]
fn revocation_is_named_although_a_node_is_down() {
    let mut installation = Installation::start(&["a", "b", "c"]);
    let eve = installation.add_user("eve", "1d");
    run_command(&installation, &["user", "revoke", "eve"]);
    installation.stop_agent("c");
    let eve = eve
        .with_coordinators(&["a".into(), "b".into(), "c".into()])
        .unwrap();
    (0..20).for_each(|_| assert_output(&search_all(&eve), 1, "revoked"));
}

#[test]
fn init_continues_after_it_could_not_write_the_inventory() {
    let installation = Installation::create(&["a"]);
    fs::remove_dir_all(installation.get_path("cluster")).unwrap();
    // The disk has room for one file.
    let script = r#"mkdir cluster && mount -t tmpfs -o size=4k tmpfs cluster || exit 77
        "$0" init --inventory inventory.toml --dir cluster && exit 2
        mount -o remount,size=4m cluster && "$0" init --inventory inventory.toml --dir cluster"#;
    let output = std::process::Command::new("unshare")
        .args(["--map-root-user", "--mount", "sh", "-c", script, BINARY])
        .current_dir(installation.get_path(""))
        .output()
        .unwrap();
    if output.status.code() == Some(77) || output.stderr.starts_with(b"unshare:") {
        return insitu_testkit::skip_test("namespaces", "cannot create a mount namespace");
    }
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn retired_node_is_a_gap_where_its_lines_are_dated_ahead() {
    let installation = Installation::start(&["a", "b"]);
    let format_hours = |hours: i64| {
        insitu_testkit::time::format_time(insitu_trust::get_current_time() + hours * 3_600_000_000)
    };
    let line = format!("{{\"time\":\"{}\",\"msg\":\"ahead\"}}\n", format_hours(2));
    fs::write(installation.get_path("b/logs/ahead.log"), line).unwrap();
    let search = [
        "search",
        "ahead",
        "--since",
        &format_hours(1),
        "--until",
        &format_hours(3),
    ];
    assert_output(&installation.admin.run(&search).unwrap(), 0, "ahead");
    installation.admin.wait_until_indexed().unwrap();
    run_command(&installation, &["node", "retire", "b"]);
    assert_output(&installation.admin.run(&search).unwrap(), 3, "retired");
}

#[test]
fn audit_log_has_the_options_that_choose_what_a_query_returns() {
    let installation = Installation::start(&["a"]);
    let stats = [
        "stats",
        "line",
        "--by=password",
        "--extract=(?<secret>of .)",
    ];
    for expected in ["password", "(?<secret>of .)"] {
        assert_output(&installation.admin.run(&stats).unwrap(), 0, "");
        installation.expect_audit_line("a", "queries", expected);
    }
}

#[test]
fn a_list_of_a_node_overrides_the_default_one() {
    let installation = Installation::create(&["a"]);
    let path = installation.get_path("inventory.toml");
    let inventory = fs::read_to_string(&path)
        .unwrap()
        .replace("[defaults]\n", "[defaults]\nlimits.network_cores = [0]\n");
    fs::write(path, inventory + "limits.network_cores = [1]\n").unwrap();
    assert_output(&installation.run_init(), 0, "inventory 1");
    let config = fs::read_to_string(installation.get_path("cluster/nodes/a/agent.toml")).unwrap();
    assert!(config.contains("network_cores = [1]"), "{config}");
}

#[test]
fn renewal_keeps_the_groups_of_a_removed_or_cut_credential() {
    let installation = Installation::create(&["a"]);
    run_command(&installation, &["user", "add", "bob", "--groups=web"]);
    let renew = || installation.run_operator_command(&["user", "add", "bob"]);
    fs::remove_dir_all(installation.get_path("cluster/users/bob")).unwrap();
    assert_output(&renew(), 0, "in the groups web");
    let path = installation.get_path("cluster/users/bob/credential.pem");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, &text[..text.len() - 40]).unwrap();
    assert_output(&renew(), 1, "--groups or --all-groups");
}

#[test]
fn reload_during_the_start_does_not_end_the_agent() {
    use rustix::process::{Pid, Signal, kill_process};
    let mut installation = Installation::start(&["a"]);
    installation.stop_agent("a");
    // The agent's read of its config waits for the writer of this pipe.
    let path = installation.get_path("a/pipe.toml");
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, 0o600.into()).unwrap();
    let mut command = installation
        .admin
        .build_command(&["agent", "--config=pipe.toml"]);
    let mut agent = command
        .current_dir(installation.get_path("a"))
        .spawn()
        .unwrap();
    let pipe = fs::File::create(&path).unwrap();
    kill_process(Pid::from_child(&agent), Signal::HUP).unwrap();
    let _ = std::io::Write::write_all(&mut &pipe, b"invalid");
    drop(pipe);
    assert_eq!(agent.wait().unwrap().code(), Some(1));
}

/// A package manager skips a package whose version is installed.
#[test]
fn version_differs_from_earlier_releases() {
    let output = Installation::create(&["a"])
        .admin
        .run(&["--version"])
        .unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    let version = text.split_whitespace().nth(1).unwrap();
    let numbers = Vec::from_iter(
        version
            .split('.')
            .map(|number| number.parse::<u32>().unwrap()),
    );
    assert!(numbers > vec![0, 2, 0], "{text}");
}

/// Its installed inventory says that it is alone, so it has no peer to wait for.
#[test]
#[should_panic(expected = "a revoked user reads the first node")]
fn known_issue_968_first_node_without_state_refuses_a_revoked_user() {
    let mut installation = Installation::start(&["a"]);
    installation.add_user("eve", "1d");
    installation.copy_directory("cluster/users/eve", "eve");
    run_command(&installation, &["user", "revoke", "eve"]);
    installation.stop_agent("a");
    fs::remove_dir_all(installation.get_path("a/state")).unwrap();
    installation.start_agent("a");
    let eve = insitu_testkit::Client::new(BINARY, installation.get_path("eve/client.toml"));
    assert!(
        search_all(&eve).stdout.is_empty(),
        "a revoked user reads the first node"
    );
}

/// The backup's inventory is the fleet's, so no agent shows that the directory is outdated.
#[test]
fn renewal_after_a_restore_without_a_pull_keeps_the_limit() {
    let installation = Installation::start(&["a"]);
    installation.copy_directory("cluster", "backup");
    run_command(&installation, &["user", "add", "bob", "--groups=web"]);
    restore_backup(&installation);
    let output = installation.run_operator_command(&["user", "add", "bob"]);
    let is_limited = String::from_utf8_lossy(&output.stdout).contains("in the groups web");
    assert!(
        is_limited || output.exit_code != 0,
        "a renewal lifts the limit"
    );
}

/// Answers at the address of `node` as an agent of release 0.2.0 does.
fn start_incompatible_agent(installation: &Installation, node: &str) {
    use std::io::{Read, Write};
    /// The fatal TLS alert `no_application_protocol`, with which 0.2.0 answers a later release.
    const ALERT_RECORD: [u8; 7] = [21, 3, 3, 0, 2, 2, 120];
    let address = installation.read_setting(&format!("cluster/nodes/{node}"), "address");
    let listener = std::net::TcpListener::bind(address).unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let _ = stream.write_all(&ALERT_RECORD);
            let _ = stream.read_to_end(&mut Vec::new());
        }
    });
}

#[test]
fn first_node_that_is_upgraded_from_0_2_0_coordinates_unless_it_has_no_state() {
    let mut installation = Installation::start(&["b", "a"]);
    let history_path = installation.get_path("a/state/clock-offsets-v1");
    // An empty history has a checksum and a length.
    let has_sample = || Ok(fs::metadata(&history_path).is_ok_and(|file| file.len() > 5));
    wait_until("the clock history has node b", TIMEOUT, has_sample).unwrap();
    installation.stop_agent("a");
    installation.stop_agent("b");
    start_incompatible_agent(&installation, "b");
    // Release 0.2.0 stores this history, but no unchanged inventory.
    let history = fs::read(&history_path).unwrap();
    for (history, exit_code, expected) in [(&history[..], 3, "line 0 of a"), (&[], 1, "")] {
        fs::remove_dir_all(installation.get_path("a/state")).unwrap();
        fs::create_dir(installation.get_path("a/state")).unwrap();
        fs::write(&history_path, history).unwrap();
        installation.start_agent("a");
        let is_healthy = || {
            installation
                .fetch_monitoring("a", "/health")
                .contains(" 200 ")
        };
        wait_until("the health is as expected", TIMEOUT, || {
            Ok(is_healthy() == (exit_code == 3))
        })
        .unwrap();
        assert_output(&search_all(&installation.admin), exit_code, expected);
        installation.stop_agent("a");
    }
}

#[test]
fn operator_commands_name_the_release_of_incompatible_agents() {
    let installation = Installation::create(&["a"]);
    start_incompatible_agent(&installation, "a");
    for (action, exit_code) in [("renew", 0), ("publish", 3), ("pull", 1)] {
        let output = installation.run_operator_command(&["node", action]);
        assert_output(&output, exit_code, "0.2.0");
        assert!(!output.stderr.contains("no agent"), "{}", output.stderr);
    }
}

#[test]
fn copy_of_the_directory_keeps_the_groups_of_its_users() {
    let installation = Installation::start(&["a"]);
    run_command(&installation, &["user", "add", "bob", "--groups=web"]);
    fs::remove_dir_all(installation.get_path("cluster/users/bob")).unwrap();
    installation.copy_directory("cluster", "backup");
    restore_backup(&installation);
    let renew = || installation.run_operator_command(&["user", "add", "bob"]);
    assert_output(&renew(), 1, "--groups or --all-groups");
    fs::remove_file(installation.get_path("cluster/restored")).unwrap();
    assert_output(&renew(), 0, "in the groups web");
}

/// The exit code of `node add` in a backup without the `omitted` entries, while no agent answers.
fn add_node_in_backup(installation: &Installation, omitted: &[&str]) -> i32 {
    installation.copy_directory("cluster", "backup");
    for name in omitted {
        let path = installation.get_path("backup").join(name);
        fs::remove_file(&path)
            .or_else(|_| fs::remove_dir_all(&path))
            .unwrap();
    }
    add_node(installation, "b");
    restore_backup(installation);
    let arguments = ["node", "add", "c", "--address", &find_free_address()];
    installation.run_operator_command(&arguments).exit_code
}

#[test]
fn backup_without_users_or_of_an_upgraded_directory_is_a_copy() {
    assert_eq!(
        add_node_in_backup(&Installation::create(&["a"]), &["copy-marker", "users"]),
        1
    );
    let upgraded = Installation::create(&["a"]);
    fs::remove_file(upgraded.get_path("cluster/copy-marker")).unwrap();
    run_command(&upgraded, &["node", "renew"]);
    assert_eq!(add_node_in_backup(&upgraded, &[]), 1);
}

#[test]
fn backup_of_an_earlier_release_is_a_copy_but_its_original_is_not() {
    for (script, exit_code) in [
        ("cp -R original cluster", 1),
        ("cp -a original cluster", 1),
        ("mv original cluster", 0),
    ] {
        let installation = Installation::create(&["a"]);
        for name in ["copy-marker", "user-groups.toml"] {
            fs::remove_file(installation.get_path("cluster").join(name)).unwrap();
        }
        let metadata = fs::metadata(installation.get_path("cluster/inventory.signed")).unwrap();
        if metadata.created().is_err() && script.contains("-a") {
            continue;
        }
        wait_until("the inventory is over 1 s old", TIMEOUT, || {
            Ok(metadata.modified()?.elapsed()?.as_millis() > 1_100)
        })
        .unwrap();
        let status = std::process::Command::new("sh")
            .args(["-c", &format!("mv cluster original && {script}")])
            .current_dir(installation.get_path(""))
            .status();
        assert!(status.unwrap().success());
        let add_node = ["node", "add", "c", "--address", &find_free_address()];
        for arguments in [&add_node[..], &["user", "add", "admin"]] {
            assert_output(&installation.run_operator_command(arguments), exit_code, "");
        }
    }
}

#[test]
fn backup_is_recognised_in_the_same_files_if_only_the_defaults_have_changed() {
    let installation = Installation::create(&["a"]);
    installation.copy_directory("cluster", "backup");
    let path = installation.get_path("inventory.toml");
    let inventory = fs::read_to_string(&path).unwrap();
    fs::write(path, inventory.replace("paths =", "group = 'pay'\npaths =")).unwrap();
    assert_output(&installation.run_init(), 0, "is unchanged");
    installation.copy_directory("backup", "cluster");
    let add = ["node", "add", "b", "--address", &find_free_address()];
    assert_output(&installation.run_operator_command(&add), 1, "is a copy");
}

#[test]
fn node_is_not_added_before_the_first_init_has_written_the_defaults() {
    let installation = Installation::create(&["a"]);
    fs::remove_file(installation.get_path("cluster/defaults.toml")).unwrap();
    let add = [
        "node",
        "add",
        "b",
        "--address=127.0.0.1:1",
        "--source=/none/*.log",
    ];
    assert_output(&installation.run_operator_command(&add), 1, "insitu init");
}

/// Like a snapshot of the file system, a copy of this release's directory without its marker passes for the original.
#[test]
#[should_panic(expected = "an outdated directory has signed an inventory")]
fn known_issue_1962_unrecognised_backup_forks_the_inventory() {
    let exit_code = add_node_in_backup(&Installation::create(&["a"]), &["copy-marker"]);
    assert_eq!(
        exit_code, 1,
        "an outdated directory has signed an inventory"
    );
}

/// Bug 811. A backup without its marker has all that a snapshot of the file system has.
#[test]
fn agents_show_that_an_unrecognised_backup_lacks_a_narrower_credential() {
    let installation = Installation::start(&["a", "b"]);
    for (user, first_flags, later_flag) in [
        ("unlimited", Some("--all-groups"), "--groups=web"),
        ("wider", Some("--groups=web,payments"), "--groups=web"),
        ("delegate", Some("--delegate=oidc"), "--no-delegate"),
        ("new", None, "--groups=web"),
    ] {
        if let Some(flag) = first_flags {
            run_command(&installation, &["user", "add", user, flag]);
        }
        installation.copy_directory("cluster", "snapshot");
        fs::remove_file(installation.get_path("snapshot/copy-marker")).unwrap();
        run_command(&installation, &["user", "add", user, later_flag]);
        let snapshot = installation.get_path("snapshot");
        let arguments = ["user", "add", user, "--dir", snapshot.to_str().unwrap()];
        assert_output(&installation.admin.run(&arguments).unwrap(), 1, "node pull");
        fs::remove_dir_all(snapshot).unwrap();
    }
}

/// Bug 1605.
#[test]
fn restored_directory_asks_for_the_delegation_of_a_renewal() {
    let installation = Installation::start(&["a"]);
    run_command(&installation, &["user", "add", "web", "--delegate=oidc"]);
    run_command(&installation, &["node", "pull"]);
    let renewal = ["user", "add", "web", "--all-groups"];
    assert_output(
        &installation.run_operator_command(&renewal),
        1,
        "--no-delegate",
    );
    run_command(
        &installation,
        &[&renewal[..], &["--delegate=oidc"]].concat(),
    );
    assert_output(
        &installation.run_operator_command(&renewal),
        0,
        "can sign people in",
    );
}

#[test]
fn init_keeps_the_limit_of_a_first_user_whose_files_were_removed() {
    let installation = Installation::create(&["a"]);
    run_command(&installation, &["user", "add", "admin", "--groups=web"]);
    fs::remove_dir_all(installation.get_path("cluster/users/admin")).unwrap();
    assert_output(&installation.run_init(), 0, "");
    let renewal = installation.run_operator_command(&["user", "add", "admin"]);
    assert_output(&renewal, 0, "in the groups web");
}

#[test]
fn backup_of_two_files_signs_an_inventory_once_its_marker_is_deleted() {
    let installation = Installation::create(&["a"]);
    fs::create_dir(installation.get_path("backup")).unwrap();
    for name in ["authority.pem", "inventory.signed"] {
        let [source, destination] =
            ["cluster", "backup"].map(|directory| installation.get_path(directory).join(name));
        fs::copy(source, destination).unwrap();
    }
    let path = installation.get_path("inventory.toml");
    let address = installation.read_setting("cluster/nodes/a", "address");
    let inventory = fs::read_to_string(&path).unwrap();
    fs::write(path, inventory.replace(&address, &find_free_address())).unwrap();
    restore_backup(&installation);
    for _ in 0..2 {
        assert_output(&installation.run_init(), 1, "copy-marker");
    }
    fs::remove_file(installation.get_path("cluster/copy-marker")).unwrap();
    assert_output(&installation.run_init(), 0, "inventory 2");
}

#[test]
fn node_is_not_added_with_the_defaults_of_a_backup() {
    let installation = Installation::start(&["a"]);
    installation.copy_directory("cluster", "backup");
    for action in ["pull", "renew"] {
        fs::remove_dir_all(installation.get_path("cluster")).unwrap();
        installation.copy_directory("backup", "cluster");
        run_command(&installation, &["node", action]);
        let add = [
            "node",
            "add",
            "b",
            "--address",
            &find_free_address(),
            "--source=/none/*.log",
        ];
        assert_output(&installation.run_operator_command(&add), 1, "insitu init");
        assert_output(&installation.run_init(), 0, "inventory 1");
        run_command(&installation, &add);
    }
}

/// Moves the operator's directory as to another file system, deletes `removed_files` in it, and adds a user and a node.
fn check_moved_directory(removed_files: &[&str]) {
    let installation = Installation::start(&["a"]);
    installation.copy_directory("cluster", "backup");
    restore_backup(&installation);
    run_command(&installation, &["node", "renew"]);
    for name in removed_files {
        fs::remove_file(installation.get_path("cluster").join(name)).unwrap();
    }
    let output = installation.run_operator_command(&["user", "add", "admin"]);
    assert_eq!(output.exit_code, 0, "a moved directory renews no user");
    add_node(&installation, "b");
}

#[test]
fn moved_directory_is_the_original_once_its_markers_are_deleted() {
    check_moved_directory(&["copy-marker", "restored"]);
}

#[test]
#[should_panic(expected = "a moved directory renews no user")]
fn known_issue_1112_moved_directory_is_the_original() {
    check_moved_directory(&[]);
}

#[test]
fn init_after_a_restore_does_not_record_the_groups_of_the_first_user_as_known() {
    let installation = Installation::start(&["a"]);
    run_command(&installation, &["user", "add", "admin", "--groups=web"]);
    fs::remove_dir_all(installation.get_path("cluster/users")).unwrap();
    fs::remove_file(installation.get_path("cluster/user-groups.toml")).unwrap();
    run_command(&installation, &["node", "pull"]);
    let init = installation.run_init();
    let renewal = installation.run_operator_command(&["user", "add", "admin"]);
    assert_output(&renewal, 1, "--groups or --all-groups");
    assert_output(&init, 0, "insitu user add admin");
}
