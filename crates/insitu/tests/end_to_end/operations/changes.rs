//! Roles, reloads, systemd's protocol, and a fleet with a dead node.

use super::installation::{
    Installation, LINES_PER_NODE, SEARCH_ALL, TIMEOUT, assert_output, find_free_address, write_log,
};
use crate::support::BINARY;
use insitu_testkit::wait_until;
use rustix::process::{Pid, Signal, kill_process};
use std::fs;
use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::os::unix::net::UnixDatagram;
use std::process::{Command, Stdio};
use std::time::{Duration, UNIX_EPOCH};

fn count_lines(installation: &Installation, filter: &str) -> usize {
    let arguments = [
        "search",
        filter,
        "--since=2020-01-01T00:00:00Z",
        "--limit=all",
    ];
    let answer = installation.admin.run_ndjson(&arguments).unwrap();
    assert_eq!(answer.exit_code, 0, "{:?}", answer.summary);
    answer.lines.len()
}

/// Replaces the config of node "a", and waits until its agent has logged `expected` once more.
fn reload_config(installation: &Installation, config: String, expected: &str) {
    let count_messages = || {
        let log = fs::read_to_string(installation.get_path("a/stderr")).unwrap();
        log.matches(expected).count()
    };
    let earlier_count = count_messages();
    fs::write(installation.get_path("a/agent.toml"), config).unwrap();
    let pid = Pid::from_raw(installation.get_agent_pid("a") as i32).unwrap();
    kill_process(pid, Signal::HUP).unwrap();
    wait_until(expected, TIMEOUT, || Ok(count_messages() > earlier_count)).unwrap();
}

#[test]
fn a_node_overrides_its_roles_and_sources_add_up() {
    let installation = Installation::create(&["a"]);
    let path = installation.get_path("inventory.toml");
    let roles = "
        [role.web]
        labels = { tier = 'web', team = 'edge', zone = 'x' }
        source = [{ paths = ['web/*.log'] }]
        [role.canary]
        labels = { tier = 'canary', team = 'release' }";
    let inventory = fs::read_to_string(&path).unwrap();
    fs::write(
        &path,
        format!("{inventory}roles = ['web', 'canary']\nlabels = {{ team = 'own' }}\n{roles}"),
    )
    .unwrap();
    assert_output(&installation.run_init(), 0, "inventory 2 has");
    let add_node = |role| {
        installation.run_operator_command(&[
            "node",
            "add",
            "b",
            "--address",
            &find_free_address(),
            "--role",
            role,
        ])
    };
    assert_output(&add_node("wbe"), 1, "there is no [role.wbe]");
    assert_output(&add_node("web"), 0, "copy");
    for (node, expected_labels) in [
        ("a", "tier = 'canary'\nteam = 'own'\nzone = 'x'"),
        ("b", "tier = 'web'\nteam = 'edge'\nzone = 'x'"),
    ] {
        let path = installation.get_path(&format!("cluster/nodes/{node}/agent.toml"));
        let config: toml::Table = fs::read_to_string(path).unwrap().parse().unwrap();
        assert_eq!(
            config["labels"].as_table(),
            Some(&expected_labels.parse().unwrap())
        );
        assert_eq!(config["source"].as_array().unwrap().len(), 2);
    }
}

#[test]
fn sighup_reloads_sources_and_labels_and_ignores_an_invalid_config() {
    let installation = Installation::start(&["a"]);
    let config = fs::read_to_string(installation.get_path("a/agent.toml")).unwrap();
    let reload = |config, expected| reload_config(&installation, config, expected);
    write_log(&installation.get_path("a/extra"), "extra");
    let additions = "[[source]]\npaths = ['extra/*.log']\n[labels]\ntier = 'gold'\n";
    reload(
        format!("clock_skew = '1s'\n{config}{additions}"),
        r#""keys":"clock_skew""#,
    );
    assert_eq!(count_lines(&installation, "tier:gold"), 2 * LINES_PER_NODE);
    installation.admin.wait_until_indexed().unwrap();

    reload(
        format!("sorces = 1\n{config}"),
        "the config is not reloaded",
    );
    assert_eq!(count_lines(&installation, "tier:gold"), 2 * LINES_PER_NODE);
}

#[test]
fn a_reload_keeps_the_write_times_of_undated_lines() {
    let installation = Installation::start(&["a"]);
    let config = fs::read_to_string(installation.get_path("a/agent.toml")).unwrap();
    let config = format!("{config}[index]\nenabled = false\n");
    reload_config(&installation, config.clone(), "reloaded the config");
    let path = installation.get_path("a/logs/job.log");
    let count_early_lines = || {
        let window = [
            "--since=2024-05-01T00:00:00Z",
            "--until=2024-05-02T00:00:00Z",
        ];
        let arguments = [&["search", "undated"][..], &window].concat();
        installation
            .admin
            .run_ndjson(&arguments)
            .unwrap()
            .lines
            .len()
    };
    let staged_path = installation.get_path("a/job.staged");
    let mut file = fs::File::create(&staged_path).unwrap();
    file.write_all(b"undated first\n").unwrap();
    // 2024-05-01T12:00:00Z.
    file.set_modified(UNIX_EPOCH + Duration::from_secs(1_714_564_800))
        .unwrap();
    fs::rename(staged_path, path).unwrap();
    assert_eq!(count_early_lines(), 1);
    file.write_all(b"undated second\n").unwrap();
    for addition in [
        "[labels]\ntier = 'gold'",
        "[[source]]\npaths = ['extra/*.log']",
    ] {
        reload_config(
            &installation,
            format!("{config}{addition}"),
            "reloaded the config",
        );
        assert_eq!(count_early_lines(), 1, "{addition}");
    }
}

#[test]
fn a_directory_source_does_not_read_the_audit_log() {
    let installation = Installation::start(&["a"]);
    let config = fs::read_to_string(installation.get_path("a/agent.toml")).unwrap();
    let directory = installation.get_path("a");
    let source = format!("[[source]]\npaths = ['{}']", directory.display());
    reload_config(
        &installation,
        format!("{config}{source}"),
        "reloaded the config",
    );
    let search = || {
        let answer = installation.admin.run_ndjson(&["search", "unloggedword"]);
        answer.unwrap().lines.len()
    };
    search();
    let is_recorded = || {
        let text = fs::read_to_string(directory.join("state/audit/queries.ndjson"));
        Ok(text.is_ok_and(|text| text.contains("unloggedword")))
    };
    wait_until("the query is recorded", TIMEOUT, is_recorded).unwrap();
    assert_eq!(search(), 0);
}

#[test]
fn sighup_lowers_and_raises_limits() {
    let installation = Installation::start(&["a"]);
    let format_line = |index: u32| {
        let time = format!("2024-05-01T11:{:02}:{:02}Z", index / 600, index / 10 % 60);
        format!("{{\"time\":\"{time}\",\"trace_id\":\"f{index:031x}\",\"msg\":\"paid\"}}\n")
    };
    let log = String::from_iter((0..20_000).map(format_line));
    fs::write(installation.get_path("a/logs/traces.log"), log).unwrap();
    let run_traces = || {
        let window = [
            "--since=2024-05-01T11:00:00Z",
            "--until=2024-05-01T12:00:00Z",
        ];
        let arguments = [&["traces", "{paid}", "--limit=1"][..], &window].concat();
        let summary = installation.admin.run_ndjson(&arguments).unwrap().summary;
        (
            format!("{:?}", summary.status),
            summary.count.total == 20_000,
        )
    };
    let config = fs::read_to_string(installation.get_path("a/agent.toml")).unwrap();
    for limits in [
        "max_join_tuples = 5000\nscan_threads = 1",
        "query_memory = '1 KiB'",
    ] {
        reload_config(
            &installation,
            format!("{config}[limits]\n{limits}"),
            "reloaded the config",
        );
        assert_ne!(run_traces().0, "Complete", "{limits}");
        reload_config(&installation, config.clone(), "reloaded the config");
        assert_eq!(run_traces(), ("Complete".into(), true), "{limits}");
    }
    let limits = "[limits]\nnice = 5\nmax_queries = 7\naudit_log_size = '4 KiB'";
    reload_config(
        &installation,
        format!("{config}{limits}"),
        r#""keys":"limits.nice""#,
    );
    wait_until("the audit log rotates", TIMEOUT, || {
        count_lines(&installation, "line");
        Ok(installation
            .get_path("a/state/audit/queries.ndjson.1")
            .exists())
    })
    .unwrap();
}

#[test]
fn the_agent_tells_systemd_that_it_is_ready_and_alive() {
    let mut installation = Installation::start(&["a"]);
    installation.stop_agent("a");
    let socket_path = installation.get_path("notify");
    let socket = UnixDatagram::bind(&socket_path).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut agent = Command::new("sh")
        .args([
            "-c",
            r#"WATCHDOG_PID=$$ exec "$0" agent --config "$1""#,
            BINARY,
        ])
        .arg(installation.get_path("a/agent.toml"))
        .env("NOTIFY_SOCKET", socket_path)
        .env("WATCHDOG_USEC", "200000")
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let messages = [(); 3].map(|()| {
        let mut buffer = [0; 64];
        let length = socket.recv(&mut buffer).unwrap_or(0);
        String::from_utf8_lossy(&buffer[..length]).trim().to_owned()
    });
    agent.kill().unwrap();
    agent.wait().unwrap();
    assert_eq!(messages, ["READY=1", "WATCHDOG=1", "WATCHDOG=1"]);
}

#[test]
fn a_client_reaches_its_coordinator_through_a_port_forward() {
    let installation = Installation::start(&["a"]);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let coordinator = format!("--coordinator=a={}", listener.local_addr().unwrap());
    let address = installation.read_setting("a", "address");
    let forwarder = std::thread::spawn(move || {
        let client = listener.accept().unwrap().0;
        let agent = TcpStream::connect(address).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| std::io::copy(&mut &agent, &mut &client));
            let _ = std::io::copy(&mut &client, &mut &agent);
            let _ = agent.shutdown(std::net::Shutdown::Both);
        });
    });
    let output = installation
        .admin
        .run(&[&SEARCH_ALL[..], &[&coordinator]].concat())
        .unwrap();
    assert_output(&output, 0, "complete: 1/1");
    wait_until("the forwarded connection ends", TIMEOUT, || {
        Ok(forwarder.is_finished())
    })
    .unwrap();
}

#[test]
fn status_lists_only_the_nodes_with_problems() {
    let mut installation = Installation::start(&["healthy", "dead", "empty"]);
    fs::remove_file(installation.get_path("empty/logs/app.log")).unwrap();
    assert_output(
        &installation
            .admin
            .run(&["status", "--coordinator=healthy"])
            .unwrap(),
        0,
        "dead",
    );
    installation.stop_agent("dead");
    let output = installation
        .admin
        .run(&["status", "--problems", "--coordinator=healthy"])
        .unwrap();
    assert_output(&output, 3, "empty: the sources find no log file");
    assert_output(&output, 3, "dead: last seen at");
    assert!(!String::from_utf8_lossy(&output.stdout).contains("healthy"));
}

#[test]
fn published_labels_apply_without_a_reload() {
    let installation = Installation::start(&["a"]);
    let path = installation.get_path("inventory.toml");
    let inventory = fs::read_to_string(&path).unwrap();
    // A config that no SIGHUP has announced is not read.
    fs::write(installation.get_path("a/agent.toml"), "invalid").unwrap();
    for tier in ["gold", "silver"] {
        fs::write(&path, format!("{inventory}labels.tier = '{tier}'")).unwrap();
        assert_output(&installation.run_init(), 0, "inventory");
        assert_output(
            &installation.run_operator_command(&["node", "publish"]),
            0,
            "1 of 1",
        );
        wait_until("the events have the label", TIMEOUT, || {
            Ok(count_lines(&installation, &format!("tier:{tier}")) == LINES_PER_NODE)
        })
        .unwrap();
    }
}

#[test]
fn query_that_brings_new_labels_finds_them() {
    let installation = Installation::start(&["a", "b"]);
    let path = installation.get_path("inventory.toml");
    let inventory = fs::read_to_string(&path).unwrap();
    for tier in 0..10 {
        let scope = ["--all-groups", "--groups=default"][tier % 2];
        let renewal = installation.run_operator_command(&["user", "add", "admin", scope]);
        assert_output(&renewal, 0, "");
        let defaults = format!("[defaults]\nlabels.tier = 't{tier}'");
        fs::write(&path, inventory.replace("[defaults]", &defaults)).unwrap();
        assert_output(&installation.run_init(), 0, "inventory");
        let line_count = count_lines(&installation, &format!("tier:t{tier}"));
        assert_eq!(line_count, 2 * LINES_PER_NODE);
    }
}

#[test]
fn node_moves_with_its_host_name() {
    check_host_name_move(false);
}

#[test]
fn node_with_a_cached_dns_answer_flags_the_old_machine() {
    check_host_name_move(true);
}

/// Only the agent of node a resolves the name, from its own `/etc/hosts`, which keeps the old address if `is_cached`.
fn check_host_name_move(is_cached: bool) {
    let mut installation = Installation::create(&["a", "b"]);
    let address = installation.read_setting("cluster/nodes/b", "address");
    let old_address: std::net::SocketAddrV4 = address.parse().unwrap();
    let mut new_address = old_address;
    // No process ID has this bit.
    new_address.set_ip((old_address.ip().to_bits() | 1 << 22).into());
    let path = installation.get_path("inventory.toml");
    let inventory = fs::read_to_string(&path).unwrap();
    let named_address = format!("b.test:{}", old_address.port());
    let inventory = inventory.replace("metrics_listen", "# metrics_listen");
    fs::write(path, inventory.replace(&address, &named_address)).unwrap();
    fs::remove_dir_all(installation.get_path("cluster")).unwrap();
    assert_output(&installation.run_init(), 0, "inventory 1");
    let start_machine = |installation: &mut Installation, name, address: std::net::SocketAddrV4| {
        let resolved_address = if is_cached { old_address } else { address };
        let hosts = format!("{} b.test\n", resolved_address.ip());
        fs::write(installation.get_path("hosts"), hosts).unwrap();
        installation.copy_directory("cluster/nodes/b", name);
        write_log(&installation.get_path(name).join("logs"), name);
        super::membership::prepend_setting(installation, name, &format!("listen = '{address}'"));
        installation.start_agent(name);
    };
    start_machine(&mut installation, "old", old_address);
    installation.copy_directory("cluster/nodes/a", "a");
    let script = r#"mount --bind ../hosts /etc/hosts && exec "$0" agent --config=agent.toml"#;
    let mut agent = std::process::Command::new("unshare")
        .args(["--map-root-user", "--mount", "sh", "-c", script, BINARY])
        .current_dir(installation.get_path("a"))
        .stdout(std::process::Stdio::piped())
        .stderr(fs::File::create(installation.get_path("a/stderr")).unwrap())
        .spawn()
        .unwrap();
    if std::io::Read::read_exact(agent.stdout.as_mut().unwrap(), &mut [0; 5]).is_err() {
        agent.wait().unwrap();
        let error = fs::read_to_string(installation.get_path("a/stderr")).unwrap();
        assert!(
            error.starts_with("unshare:") || error.starts_with("mount:"),
            "{error}"
        );
        return insitu_testkit::skip_test("namespaces", "cannot create a mount namespace");
    }
    let (admin, search) = (
        installation.admin.clone(),
        [&SEARCH_ALL[..], &["--coordinator=a"]].concat(),
    );
    let old_output = admin.run(&search);
    start_machine(&mut installation, "new", new_address);
    let first_output = admin.run(&search);
    let result = wait_until("node a reads or names the new machine", TIMEOUT, || {
        let output = admin.run(&search)?;
        Ok(match is_cached {
            true => output.stderr.contains("a second machine"),
            false => String::from_utf8(output.stdout)?.contains("line 0 of new"),
        })
    });
    let new_output = admin.run(&search);
    agent.kill().and_then(|()| agent.wait()).unwrap();
    assert_output(&old_output.unwrap(), 0, "line 0 of old");
    result.unwrap();
    for output in [first_output.unwrap(), new_output.unwrap()] {
        let has_old_lines = String::from_utf8_lossy(&output.stdout).contains("line 0 of old");
        assert!(
            output.exit_code != 0 || !has_old_lines,
            "a ready node's old machine is read"
        );
    }
}

#[test]
fn reload_of_a_changed_address_asks_for_a_restart() {
    let installation = Installation::start(&["a"]);
    let config = fs::read_to_string(installation.get_path("a/agent.toml")).unwrap();
    let config = config.replace(
        &installation.read_setting("a", "address"),
        &find_free_address(),
    );
    reload_config(&installation, config, r#""keys":"address""#);
}

#[test]
fn labels_select_the_same_nodes_in_a_filter_and_in_the_nodes_flag() {
    let mut installation = Installation::create(&["a"]);
    let path = installation.get_path("inventory.toml");
    let labels = "labels = { service = 'payment', DeployEnv = 'prod' }";
    fs::write(&path, fs::read_to_string(&path).unwrap() + labels).unwrap();
    assert_output(&installation.run_init(), 0, "write .service:VALUE");
    installation.deploy_node("a");
    let counts = [".service:payment", "deploy_env:prod"].map(|filter| {
        let arguments = ["search", filter, "--nodes", filter, "--since=all"];
        let answer = installation.admin.run_ndjson(&arguments).unwrap();
        answer.summary.count.total as usize
    });
    assert_eq!(counts, [LINES_PER_NODE; 2]);
}

#[test]
fn reload_applies_a_config_that_was_installed_during_the_start() {
    let mut installation = Installation::start(&["a"]);
    installation.stop_agent("a");
    let [path, new_path] = ["a/agent.toml", "a/new.toml"].map(|name| installation.get_path(name));
    let config = fs::read_to_string(&path).unwrap();
    let new_config = format!("{config}[labels]\ntier = 'gold'\n");
    fs::write(&new_path, &new_config).unwrap();
    // The agent's first read of a FIFO ends only after the rename.
    fs::remove_file(&path).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, 0o600.into()).unwrap();
    let writer = std::thread::spawn(move || {
        let mut fifo = fs::File::create(&path).unwrap();
        fs::rename(new_path, path).unwrap();
        std::io::Write::write_all(&mut fifo, config.as_bytes()).unwrap();
    });
    installation.start_agent("a");
    writer.join().unwrap();
    reload_config(&installation, new_config, "reloaded the config");
    assert_eq!(count_lines(&installation, "tier:gold"), LINES_PER_NODE);
}
