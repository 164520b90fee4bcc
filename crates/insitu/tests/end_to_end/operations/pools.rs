//! Machines that join a pool with a token and leave it, as docs/guide/autoscaling.md describes it.

use super::installation::*;
use insitu_testkit::answer::NodeStatus;
use insitu_testkit::{Answer, Output, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use std::collections::BTreeMap;
use std::fs;
use std::io::Read;
use std::os::unix::net::UnixDatagram;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

const REGISTRARS: [&str; 3] = ["a", "b", "c"];

struct PoolInstallation {
    fixed: Installation,
    /// By the name of the machine's directory.
    agents: BTreeMap<String, Child>,
    addresses: BTreeMap<String, String>,
}

/// Makes the first `registrar_count` nodes of the inventory file registrars, and adds the pool `web`.
fn add_registrars(installation: &Installation, registrar_count: usize, pool_keys: &str) {
    let path = installation.get_path("inventory.toml");
    let text = fs::read_to_string(&path).unwrap();
    let text = text.replacen(
        "[[node]]\n",
        "[[node]]\nregistrar = true\n",
        registrar_count,
    );
    let pool = "[pool.web]\nephemeral = true\nlabels = { tier = 'web' }";
    fs::write(path, format!("{text}{pool}\n{pool_keys}\n")).unwrap();
    assert_output(&installation.run_init(), 0, "inventory 2");
}

impl PoolInstallation {
    /// Starts a fleet without registrars, and gives it three while it runs.
    fn start(pool_keys: &str) -> PoolInstallation {
        let fixed = Installation::start(&REGISTRARS);
        add_registrars(&fixed, 3, pool_keys);
        assert_output(
            &fixed.run_operator_command(&["node", "publish"]),
            0,
            "3 of 3 nodes",
        );
        PoolInstallation::new(fixed)
    }

    fn new(fixed: Installation) -> PoolInstallation {
        let installation = PoolInstallation {
            fixed,
            agents: BTreeMap::new(),
            addresses: BTreeMap::new(),
        };
        installation.write_token(&[]);
        installation
    }

    fn write_token(&self, options: &[&str]) {
        let output = self
            .fixed
            .run_operator_command(&[&["pool", "token", "web"], options].concat());
        assert_output(&output, 0, "insitu-token-1.");
        assert_eq!(
            output.stdout.iter().filter(|&&byte| byte == b'\n').count(),
            1
        );
        fs::write(self.fixed.get_path("token"), output.stdout).unwrap();
    }

    /// The machine `web-1.second` has the name `web-1`.
    fn build_agent_command(&mut self, machine: &str) -> Command {
        let (name, directory) = (
            machine.split('.').next().unwrap(),
            self.fixed.get_path(machine),
        );
        if !directory.exists() {
            write_log(&directory.join("logs"), name);
        }
        let address = self
            .addresses
            .entry(machine.into())
            .or_insert_with(find_free_address);
        let mut command = Command::new(BINARY);
        command.args([
            "agent",
            "--join-token-file=../token",
            "--state-directory=state",
            "--log-directory=.",
        ]);
        command
            .args(["--name", name, "--address", address])
            .current_dir(&directory);
        command
            .stdout(Stdio::piped())
            .stderr(fs::File::create(directory.join("stderr")).unwrap());
        command
    }

    /// The error is what the agent has written before its exit.
    fn start_machine(&mut self, machine: &str) -> Result<(), String> {
        let agent = self.build_agent_command(machine).spawn().unwrap();
        self.agents.insert(machine.into(), agent);
        self.wait_until_ready(machine)
    }

    fn wait_until_ready(&mut self, machine: &str) -> Result<(), String> {
        let agent = self.agents.get_mut(machine).unwrap();
        if agent.stdout.take().unwrap().read_exact(&mut [0; 5]).is_ok() {
            return Ok(());
        }
        assert!(!agent.wait().unwrap().success());
        Err(fs::read_to_string(self.fixed.get_path(machine).join("stderr")).unwrap())
    }

    #[track_caller]
    fn assert_refusal(&mut self, machine: &str, expected: &str) {
        let error = self.start_machine(machine).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }

    fn kill_machine(&mut self, machine: &str) {
        let mut agent = self.agents.remove(machine).unwrap();
        agent.kill().and_then(|()| agent.wait()).unwrap();
    }

    fn run_leave(&self, machine: &str) -> Output {
        let directory = self.fixed.get_path(machine).join("state");
        let arguments = [
            "node",
            "leave",
            "--state-directory",
            directory.to_str().unwrap(),
        ];
        self.fixed.admin.run(&arguments).unwrap()
    }

    fn run_reconcile(&self, user: &str, machines: &str) -> Output {
        let path = self.fixed.get_path("machines");
        fs::write(&path, machines).unwrap();
        let config = self
            .fixed
            .get_path(&format!("cluster/users/{user}/client.toml"));
        let [path, config] = [&path, &config].map(|path| path.to_str().unwrap());
        let arguments = [
            "node",
            "reconcile",
            "web",
            "--machines",
            path,
            "--config",
            config,
        ];
        self.fixed.admin.run(&arguments).unwrap()
    }

    /// Returns the exit code and the statuses of the pool's nodes, after a check of the lines.
    fn search_all(&self, options: &[&str]) -> (i32, String) {
        let mut answer = (self.fixed.admin)
            .run_ndjson(&[&SEARCH_ALL, options].concat())
            .unwrap();
        let description = describe_pool(&answer);
        (answer.summary.coverage.nodes).retain(|node| node.status != NodeStatus::Terminated);
        check_answer(&answer);
        (answer.exit_code, description)
    }
}

impl Drop for PoolInstallation {
    fn drop(&mut self) {
        for agent in self.agents.values_mut() {
            let _ = agent.kill().and_then(|()| agent.wait());
        }
    }
}

fn describe_pool(answer: &Answer) -> String {
    let nodes = answer
        .summary
        .coverage
        .nodes
        .iter()
        .filter(|node| node.node.starts_with("web"));
    let mut statuses = Vec::from_iter(nodes.map(|node| format!("{} {:?}", node.node, node.status)));
    statuses.sort();
    statuses.join(", ")
}

#[test]
fn new_fleet_starts_its_registrars_one_after_the_other() {
    let mut fixed = Installation::create(&REGISTRARS);
    add_registrars(&fixed, 3, "");
    REGISTRARS.iter().for_each(|node| fixed.deploy_node(node));
    let mut pool = PoolInstallation::new(fixed);
    pool.start_machine("web-1").unwrap();
    for coordinator in ["web-1", "a", "b", "c"] {
        let result = pool.search_all(&["--coordinator", coordinator]);
        assert_eq!(result, (0, "web-1 Complete".into()));
    }
    let status = pool.fixed.admin.run(&["status"]).unwrap();
    assert_output(&status, 0, "web-1");
    assert!(!String::from_utf8_lossy(&status.stdout).contains("certificate expires"));
    let labelled = ["search", "tier:web", "--since=2020-01-01T00:00:00Z"];
    let answer = pool.fixed.admin.run_ndjson(&labelled).unwrap();
    assert_eq!(answer.summary.count.total, LINES_PER_NODE as u64);
    // A fixed node can still be added, but not under a pool node's name.
    let add = |name| {
        (pool.fixed).run_operator_command(&["node", "add", name, "--address", &find_free_address()])
    };
    assert_output(&add("web-1"), 1, "exists in pool");
    assert_output(&add("web-fixed"), 0, "copy");
    pool.fixed.deploy_node("web-fixed");
    assert_eq!(
        pool.search_all(&[]),
        (0, "web-1 Complete, web-fixed Complete".into())
    );
}

#[test]
fn machine_that_leaves_is_terminated_and_is_searched_again_when_it_returns() {
    const TRACE: &str = r#""trace_id":"4bf92f3577b34da6a3ce929d0e0e4736""#;
    let mut pool = PoolInstallation::start("");
    let started = format!("{{\"time\":\"2024-05-01T10:00:05Z\",\"msg\":\"started\",{TRACE}}}\n");
    fs::write(pool.fixed.get_path("a/logs/steps.log"), started).unwrap();
    let run_absence = |pool: &PoolInstallation| {
        let arguments = [
            "traces",
            "{started} and not {finished}",
            "--since=2024-05-01T00:00:00Z",
        ];
        let answer = pool.fixed.admin.run_ndjson(&arguments).unwrap();
        let count = answer.summary.count;
        (
            answer.exit_code,
            count.total,
            count.certain,
            answer.traces[0].whole,
        )
    };
    pool.start_machine("web-1").unwrap();
    pool.start_machine("web-2").unwrap();
    assert_eq!(run_absence(&pool), (0, 1, 1, Some(true)));
    assert_output(&pool.run_leave("web-1"), 0, "is terminated");
    assert_eq!(run_absence(&pool), (0, 1, 0, Some(false)));
    fs::write(pool.fixed.get_path("a/logs/steps.log"), "").unwrap();
    assert_eq!(
        pool.search_all(&[]),
        (0, "web-1 Terminated, web-2 Complete".into())
    );
    assert_output(
        &pool.fixed.admin.run(&SEARCH_ALL).unwrap(),
        0,
        "4/4 nodes; terminated web-1",
    );
    let earlier = [
        "search",
        "*",
        "--since=2020-01-01T00:00:00Z",
        "--until=2024-01-01T00:00:00Z",
    ];
    assert_eq!(
        describe_pool(&pool.fixed.admin.run_ndjson(&earlier).unwrap()),
        "web-2 Complete"
    );
    assert_output(&pool.run_leave("web-1"), 0, "not a member");

    pool.kill_machine("web-1");
    pool.kill_machine("web-2");
    assert_eq!(
        pool.search_all(&[]),
        (3, "web-1 Terminated, web-2 Missing".into())
    );
    // A machine with its disk needs no token.
    fs::remove_file(pool.fixed.get_path("token")).unwrap();
    pool.start_machine("web-1").unwrap();
    pool.start_machine("web-2").unwrap();
    assert_eq!(
        pool.search_all(&[]),
        (0, "web-1 Complete, web-2 Complete".into())
    );
}

/// Bug 1581.
#[test]
fn published_settings_apply_to_a_running_node_and_to_one_whose_first_registrar_is_silent() {
    let mut installation = PoolInstallation::start("");
    for machine in ["web-1", "web-2"] {
        installation.start_machine(machine).unwrap();
        write_log(&installation.fixed.get_path(machine).join("cards"), "cards");
    }
    assert_output(&installation.run_leave("web-1"), 0, "");
    installation.kill_machine("web-1");
    let path = installation.fixed.get_path("inventory.toml");
    let source = "source = [{ paths = ['cards/*.log'], group = 'payments' }]\n";
    fs::write(&path, fs::read_to_string(&path).unwrap() + source).unwrap();
    assert_output(&installation.fixed.run_init(), 0, "");
    let publication = (installation.fixed).run_operator_command(&["node", "publish"]);
    assert_output(&publication, 0, "4 of 4 nodes");
    let registrar = installation.fixed.get_agent_pid(REGISTRARS[0]);
    let registrar = Pid::from_raw(registrar as i32).unwrap();
    kill_process(registrar, Signal::STOP).unwrap();
    let result = installation.start_machine("web-1");
    kill_process(registrar, Signal::CONT).unwrap();
    result.unwrap();
    let arguments = ["search", "cards", "--since=all", "--limit=all"];
    let answer = installation.fixed.admin.run_ndjson(&arguments).unwrap();
    for machine in ["web-1", "web-2"] {
        let lines = answer.lines.iter().filter(|line| line.node == machine);
        assert_eq!(lines.count(), LINES_PER_NODE, "{machine}");
    }
}

/// Bug 1586.
#[test]
fn revocation_reaches_a_returning_node_without_a_majority_of_the_registrars() {
    let mut fixed = Installation::start(&[&REGISTRARS[..], &["shop-1", "shop-2"]].concat());
    add_registrars(&fixed, 3, "");
    assert_output(
        &fixed.run_operator_command(&["node", "publish"]),
        0,
        "5 of 5 nodes",
    );
    fixed.add_user("eve", "1d");
    // The operator's directory would give the user's client the revocation, and that would give it to the node.
    fixed.copy_directory("cluster/users/eve", "eve");
    let eve = insitu_testkit::Client {
        config: fixed.get_path("eve/client.toml"),
        ..fixed.admin.clone()
    };
    let arguments = [&SEARCH_ALL[..], &["--coordinator=shop-2"]].concat();
    assert_output(&eve.run(&arguments).unwrap(), 0, "line 0 of shop-2");
    for node in ["shop-2", REGISTRARS[1], REGISTRARS[2]] {
        fixed.stop_agent(node);
    }
    assert_output(
        &fixed.run_operator_command(&["user", "revoke", "eve"]),
        3,
        "",
    );
    fixed.start_agent("shop-2");
    assert_output(&eve.run(&arguments).unwrap(), 1, "is revoked");
}

/// Bugs 1597 and 2203.
#[test]
fn fleet_whose_addresses_all_change_starts_in_sequence_and_its_clients_find_it() {
    let mut pool = PoolInstallation::start("");
    assert_eq!(pool.search_all(&[]).0, 0);
    let path = pool.fixed.get_path("inventory.toml");
    let mut text = fs::read_to_string(&path).unwrap();
    for node in REGISTRARS {
        text = text.replace(
            &pool.fixed.read_setting(node, "address"),
            &find_free_address(),
        );
        pool.fixed.stop_agent(node);
    }
    fs::write(path, text).unwrap();
    assert_output(&pool.fixed.run_init(), 0, "inventory 3");
    REGISTRARS
        .iter()
        .for_each(|node| pool.fixed.deploy_node(node));
    let is_complete = || Ok(pool.fixed.admin.run(&SEARCH_ALL)?.exit_code == 0);
    wait_until("a result is complete", TIMEOUT, is_complete).unwrap();
}

#[test]
fn client_that_has_missed_a_termination_sees_no_conflict() {
    let mut pool = PoolInstallation::start("");
    pool.start_machine("web-1").unwrap();
    assert_eq!(pool.search_all(&[]), (0, "web-1 Complete".into()));
    assert_output(&pool.run_leave("web-1"), 0, "is terminated");
    assert_eq!(
        describe_pool(
            &pool
                .fixed
                .admin
                .run_ndjson(&[
                    "search",
                    "*",
                    "--until=2024-01-01T00:00:00Z",
                    "--since=2020-01-01T00:00:00Z"
                ])
                .unwrap()
        ),
        ""
    );
}

#[test]
fn name_belongs_to_one_machine_until_it_is_terminated() {
    let mut pool = PoolInstallation::start("");
    pool.start_machine("web-1").unwrap();
    pool.assert_refusal("web-1.second", "is not terminated");
    pool.assert_refusal("a.second", "is not terminated");
    pool.fixed.copy_directory("web-1", "web-1.copy");
    pool.assert_refusal("web-1.copy", "is a member at");
    assert_output(&pool.run_leave("web-1"), 0, "is terminated");
    pool.kill_machine("web-1");
    pool.start_machine("web-1.second").unwrap();
    pool.assert_refusal("web-1", "another machine has");
    assert_eq!(pool.search_all(&[]), (0, "web-1 Complete".into()));
    assert_output(
        &pool.fixed.admin.run(&SEARCH_ALL).unwrap(),
        0,
        "were deleted (logs on web-1)",
    );
    assert_output(
        &pool
            .fixed
            .run_operator_command(&["node", "retire", "web-1"]),
        0,
        "retired",
    );
    assert_eq!(
        pool.search_all(&["--coordinator=a"]),
        (3, "web-1 Missing".into())
    );
    pool.kill_machine("web-1.second");
    pool.assert_refusal("web-1.second", "is retired");
    assert_output(
        &pool.fixed.run_operator_command(&["node", "retire", "a"]),
        1,
        "is a registrar",
    );
}

#[test]
fn wrong_expired_and_exhausted_tokens_are_refused() {
    let mut pool = PoolInstallation::start("");
    pool.write_token(&["--max-nodes=1"]);
    let token = fs::read_to_string(pool.fixed.get_path("token")).unwrap();
    let (start, end) = token.split_at(76);
    fs::write(
        pool.fixed.get_path("token"),
        format!("\u{feff}{start}\r\n{end}"),
    )
    .unwrap();
    pool.start_machine("web-1").unwrap();
    pool.assert_refusal("web-2", "limit of 1 nodes");
    fs::write(pool.fixed.get_path("token"), &token[..token.len() / 2]).unwrap();
    pool.assert_refusal("web-2", "damaged or incomplete");
    pool.write_token(&["--lifetime=1ms"]);
    pool.assert_refusal("web-2", "expired at");
    // Another authority, for the same addresses.
    fs::rename(pool.fixed.get_path("cluster"), pool.fixed.get_path("first")).unwrap();
    assert_output(&pool.fixed.run_init(), 0, "inventory 1");
    pool.write_token(&[]);
    pool.assert_refusal("web-2", "another cluster's authority");
    assert_output(
        &pool.fixed.run_operator_command(&["pool", "token", "db"]),
        1,
        "no [pool.db]",
    );
}

#[test]
fn reconcile_terminates_absent_machines_and_expects_listed_ones() {
    let mut pool = PoolInstallation::start("");
    for machine in ["web-1", "web-2", "web-3"] {
        pool.start_machine(machine).unwrap();
    }
    pool.kill_machine("web-1");
    pool.fixed.add_user("alice", "1d");
    assert_output(
        &pool.run_reconcile("alice", "web-2\n"),
        1,
        "not an operator",
    );
    assert_output(&pool.run_reconcile("admin", "\n\n"), 1, "lists no machine");
    assert_output(
        &pool.run_reconcile("admin", "[\"web-2\"]"),
        1,
        "not one name",
    );
    let output = pool.run_reconcile("admin", "\u{feff}web-2\r\n\r\n web-4 \r\n");
    assert_output(&output, 0, "1 terminated, 1 newly missing, 1 spared");
    let expected = "web-1 Terminated, web-2 Complete, web-3 Complete, web-4";
    assert_eq!(pool.search_all(&[]), (3, format!("{expected} Missing")));
    pool.start_machine("web-4").unwrap();
    assert_eq!(pool.search_all(&[]), (0, format!("{expected} Complete")));
}

#[test]
fn results_are_partial_and_joins_wait_until_the_registrars_return_with_empty_disks() {
    let mut pool = PoolInstallation::start("");
    pool.start_machine("web-1").unwrap();
    assert_eq!(pool.search_all(&[]).0, 0);
    let alice = pool.fixed.add_user("alice", "1d");
    assert_output(
        &pool
            .fixed
            .run_operator_command(&["user", "revoke", "alice"]),
        0,
        "4 of 4 nodes",
    );
    for node in ["a", "b"] {
        pool.fixed.stop_agent(node);
        fs::remove_dir_all(pool.fixed.get_path(node).join("state")).unwrap();
    }
    let only_pool = [
        &SEARCH_ALL[..],
        &["--nodes=node:web-1", "--coordinator=web-1"],
    ]
    .concat();
    let output = pool.fixed.admin.run(&only_pool).unwrap();
    assert_output(&output, 3, "the list of nodes is unconfirmed");
    assert_output(&output, 3, "line 19 of web-1");
    // A member that restarts answers, but cannot know whether it is still listed.
    pool.kill_machine("web-1");
    let agent = pool.build_agent_command("web-1").spawn().unwrap();
    pool.agents.insert("web-1".into(), agent);
    let has_lines = || {
        let output = pool.fixed.admin.run(&only_pool)?;
        let text = String::from_utf8(output.stdout)?;
        Ok(output.exit_code == 3 && text.contains("line 19 of web-1"))
    };
    wait_until("web-1 answers", TIMEOUT, has_lines).unwrap();

    let socket_path = pool.fixed.get_path("notify");
    let socket = UnixDatagram::bind(&socket_path).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let agent = pool
        .build_agent_command("web-2")
        .env("NOTIFY_SOCKET", socket_path)
        .spawn();
    pool.agents.insert("web-2".into(), agent.unwrap());
    let mut message = [0; 256];
    socket.recv(&mut message).unwrap();
    let message = String::from_utf8_lossy(&message);
    assert!(
        message.contains("STATUS=waiting") && message.contains("EXTEND_TIMEOUT_USEC="),
        "{message}"
    );

    // Their installed inventory is the one without registrars.
    ["a", "b"]
        .iter()
        .for_each(|node| pool.fixed.start_agent(node));
    pool.wait_until_ready("web-1").unwrap();
    pool.wait_until_ready("web-2").unwrap();
    assert_eq!(
        pool.search_all(&[]),
        (0, "web-1 Complete, web-2 Complete".into())
    );
    assert_output(
        &alice
            .run(&[&SEARCH_ALL[..], &["--coordinator=a"]].concat())
            .unwrap(),
        1,
        "revoked",
    );
}

#[test]
fn certificates_renew_themselves_and_an_expired_one_is_replaced_with_the_token() {
    let mut pool = PoolInstallation::start("certificate_lifetime = '8s'");
    pool.start_machine("web-1").unwrap();
    let path = pool.fixed.get_path("web-1/state/credential.pem");
    let read_expiry = || {
        insitu_trust::Credential::load(&path, insitu_trust::Role::Node)
            .unwrap()
            .identity
            .expiry
    };
    let sleep_until = |time: i64| {
        let duration = (time - insitu_trust::get_current_time()).max(0) + 100_000;
        std::thread::sleep(Duration::from_micros(duration as u64));
    };
    let first_expiry = read_expiry();
    wait_until("the certificate is renewed", TIMEOUT, || {
        Ok(read_expiry() > first_expiry)
    })
    .unwrap();
    sleep_until(first_expiry);
    assert_eq!(pool.search_all(&[]), (0, "web-1 Complete".into()));
    pool.kill_machine("web-1");
    sleep_until(read_expiry());
    pool.start_machine("web-1").unwrap();
    assert_eq!(pool.search_all(&[]), (0, "web-1 Complete".into()));
}

#[test]
fn migration_waits_for_the_upgrade_and_leaves_every_result_complete() {
    let mut fixed = Installation::start(&REGISTRARS);
    fixed.stop_agent("c");
    super::membership::prepend_setting(&fixed, "c", "simulated_feature_level = 2");
    fixed.start_agent("c");
    let path = fixed.get_path("inventory.toml");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(
        path,
        text.replace("[[node]]\n", "[[node]]\nregistrar = true\n"),
    )
    .unwrap();
    assert_output(
        &fixed.run_init(),
        1,
        "such as \"c\", run a release without registrars",
    );
    fixed.stop_agent("c");
    fixed.deploy_node("c");
    assert_output(&fixed.run_init(), 0, "inventory 2");
    std::thread::scope(|scope| {
        let publication = scope.spawn(|| fixed.run_operator_command(&["node", "publish"]));
        loop {
            assert_output(&fixed.admin.run(&SEARCH_ALL).unwrap(), 0, "3/3 nodes");
            if publication.is_finished() {
                break assert_output(&publication.join().unwrap(), 0, "3 of 3 nodes");
            }
        }
    });
}

#[test]
fn inventory_file_with_wrong_registrars_or_pools_is_refused() {
    let installation = Installation::create(&REGISTRARS);
    let path = installation.get_path("inventory.toml");
    let text = fs::read_to_string(&path).unwrap();
    for (registrar_count, pool, expected) in [
        (2, "", "needs 1, 3 or 5"),
        (0, "[pool.web]", "needs 1, 3 or 5"),
        (3, "[pool.web]\nephemerall = true", "ephemerall"),
        (3, "[pool.web]\nname = 'x'", "cannot have `name`"),
        (3, "[pool.web]\nroles = ['web']", "no [role.web]"),
    ] {
        let nodes = text.replacen(
            "[[node]]\n",
            "[[node]]\nregistrar = true\n",
            registrar_count,
        );
        fs::write(&path, nodes + pool).unwrap();
        assert_output(&installation.run_init(), 1, expected);
    }
}
