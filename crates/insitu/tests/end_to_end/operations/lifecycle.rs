//! `init`, `node` and `user` on a running cluster, and the agent's monitoring.

use super::installation::*;
use insitu_testkit::wait_until;
use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{TryRecvError, channel};
use std::time::Duration;

fn read_tree(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries
            .flat_map(|entry| read_tree(&entry.unwrap().path()))
            .collect(),
        Err(_) => BTreeMap::from([(path.to_owned(), fs::read(path).unwrap())]),
    }
}

/// Waits until a search covers exactly `expected_nodes`, whichever of them coordinates it.
#[track_caller]
fn wait_for_coverage(installation: &Installation, expected_nodes: &[&str]) {
    for coordinator in expected_nodes {
        let result = wait_until(
            &format!("{coordinator} covers {expected_nodes:?}"),
            TIMEOUT,
            || {
                let answer = installation
                    .admin
                    .run_ndjson(&[&SEARCH_ALL[..], &["--coordinator", coordinator]].concat())?;
                check_answer(&answer);
                let covered = answer
                    .summary
                    .coverage
                    .nodes
                    .iter()
                    .filter(|node| node.is_covered());
                Ok(covered.map(|node| &node.node).eq(expected_nodes))
            },
        );
        result.unwrap();
    }
}

#[test]
fn init_is_idempotent_and_keeps_keys_private() {
    let installation = Installation::create(&["a", "b"]);
    let files = read_tree(&installation.get_path("cluster"));
    assert_output(
        &installation.run_init(),
        0,
        "inventory 1 has 2 nodes and is unchanged",
    );
    assert_eq!(read_tree(&installation.get_path("cluster")), files);

    let authority = fs::read_to_string(installation.get_path("cluster/authority.pem")).unwrap();
    let authority_key = authority.lines().nth(1).unwrap();
    for (path, content) in &files {
        let text = String::from_utf8_lossy(content);
        assert_eq!(
            text.contains(authority_key),
            path.ends_with("authority.pem"),
            "{path:?}"
        );
        if text.contains("PRIVATE KEY") {
            assert_eq!(
                path.metadata().unwrap().permissions().mode() & 0o777,
                0o600,
                "{path:?}"
            );
        }
    }

    let inventory_path = installation.get_path("inventory.toml");
    let inventory = fs::read_to_string(&inventory_path).unwrap();
    fs::write(
        inventory_path,
        inventory + "[[node]]\nname = 'c'\naddress = 'c.invalid:7441'\n",
    )
    .unwrap();
    assert_output(&installation.run_init(), 0, "inventory 2 has 3 nodes");
    let credential_path = installation.get_path("cluster/nodes/a/credential.pem");
    assert_eq!(fs::read(&credential_path).unwrap(), files[&credential_path]);

    fs::remove_file(installation.get_path("cluster/authority.pem")).unwrap();
    assert_output(&installation.run_init(), 1, "authority.pem");
}

#[test]
fn cluster_changes_under_query_load_give_no_wrong_answer() {
    let mut installation = Installation::start(&["a", "b", "c"]);
    let (load_guard, load_stop) = channel::<()>();
    let client = installation.add_user("load", "1d");
    let load = std::thread::spawn(move || {
        let mut answer_count = 0;
        while load_stop.try_recv() == Err(TryRecvError::Empty) {
            let answer = client.run_ndjson(&SEARCH_ALL).unwrap();
            assert!(
                answer.summary.coverage.nodes.len() >= 3,
                "{:?}",
                answer.summary
            );
            check_answer(&answer);
            answer_count += 1;
        }
        answer_count
    });

    assert_output(
        &installation.run_operator_command(&[
            "node",
            "add",
            "d",
            "--address",
            &find_free_address(),
        ]),
        0,
        "nodes/d",
    );
    installation.deploy_node("d");
    wait_for_coverage(&installation, &["a", "b", "c", "d"]);

    assert_output(
        &installation.run_operator_command(&["node", "retire", "b"]),
        0,
        "3 of 3 nodes enforce inventory 3",
    );
    assert!(
        installation
            .fetch_monitoring("b", "/health")
            .contains("503")
    );
    installation.stop_agent("b");
    wait_for_coverage(&installation, &["a", "c", "d"]);
    assert_output(
        &installation.admin.run(&["status"]).unwrap(),
        0,
        "complete: 3/3 nodes\n",
    );

    let old_expiry = installation.read_metric("a", "insitu_certificate_expiry_seconds");
    assert_output(
        &installation.run_operator_command(&["node", "renew", "--lifetime=700d"]),
        0,
        "renewed 3 credentials",
    );
    for node in ["a", "c", "d"] {
        installation.copy_node_file(node, "credential.pem");
    }
    let is_renewed =
        || Ok(installation.read_metric("a", "insitu_certificate_expiry_seconds") > old_expiry);
    wait_until("the agent has the new credential", TIMEOUT, is_renewed).unwrap();

    for node in ["a", "c", "d"] {
        installation.stop_agent(node);
        installation.start_agent(node);
        wait_for_coverage(&installation, &["a", "c", "d"]);
    }
    drop(load_guard);
    assert!(load.join().unwrap() > 0);

    assert_eq!(
        installation.admin.run(&SEARCH_ALL).unwrap().exit_code,
        3,
        "the window overlaps b's life"
    );
    assert_eq!(
        installation
            .admin
            .run(&["search", "*", "--since=0s", "--limit=0"])
            .unwrap()
            .exit_code,
        0
    );
}

#[test]
fn revocation_names_a_stopped_node_and_reaches_it_when_it_returns() {
    let mut installation = Installation::start(&["a", "b"]);
    let alice = installation.add_user("alice", "1d");
    installation.stop_agent("b");
    assert_output(
        &installation.run_operator_command(&["user", "revoke", "alicia"]),
        1,
        "check the name",
    );
    assert_output(
        &installation.run_operator_command(&["user", "revoke", "alice"]),
        3,
        "not yet enforced on b",
    );

    installation.start_agent("b");
    wait_until("b has the revocation", TIMEOUT, || {
        Ok(installation.read_metric("b", "insitu_inventory_serial") == 2)
    })
    .unwrap();
    assert!(
        alice
            .run(&["search", "*", "--coordinator=b"])
            .unwrap()
            .stderr
            .contains("revoked")
    );
    assert_output(
        &installation
            .add_user("alice", "1d")
            .run(&SEARCH_ALL)
            .unwrap(),
        0,
        "line 0 of b",
    );
}

#[test]
fn status_warns_of_a_credential_that_expires_soon() {
    let mut installation = Installation::create(&["a"]);
    assert_output(
        &installation.run_operator_command(&["node", "renew", "a", "--lifetime=2d"]),
        0,
        "renewed 1",
    );
    installation.deploy_node("a");
    assert_output(&installation.admin.run(&["status"]).unwrap(), 0, "expires");
}

#[test]
fn status_warns_if_the_own_credential_expires_soon() {
    let installation = Installation::start(&["a"]);
    assert!(
        !installation
            .admin
            .run(&["status"])
            .unwrap()
            .stderr
            .contains("your credential")
    );
    assert_output(
        &installation.run_operator_command(&["user", "add", "admin", "--lifetime=2d"]),
        0,
        "can query",
    );
    assert_output(
        &installation.admin.run(&["status"]).unwrap(),
        0,
        "your credential expires",
    );
}

/// The name and nice value of the thread with `task_directory` in `/proc`. `None` if it has ended.
fn read_thread_nice(task_directory: &Path) -> Option<(String, i32)> {
    let stat = fs::read_to_string(task_directory.join("stat")).ok()?;
    let (start, fields) = stat.rsplit_once(") ").unwrap();
    let name = start.split_once('(').unwrap().1.to_owned();
    Some((name, fields.split(' ').nth(16).unwrap().parse().unwrap()))
}

#[test]
fn agent_reports_health_and_metrics_and_indexes_at_low_priority() {
    let installation = Installation::start(&["a"]);
    installation.admin.wait_until_indexed().unwrap();
    assert!(
        installation
            .fetch_monitoring("a", "/health")
            .starts_with("HTTP/1.0 200")
    );
    assert_eq!(
        installation.read_metric("a", "insitu_log_bytes"),
        build_log("a").len() as u64
    );
    assert!(installation.read_metric("a", "insitu_queries_total") > 0);
    assert!(installation.read_metric("a", "insitu_network_sent_bytes_total") > 0);
    let metrics = installation.fetch_monitoring("a", "/metrics");
    assert!(metrics.contains("text/plain; version=0.0.4") && !metrics.contains("# EOF"));
    for (accept, is_open_metrics) in [
        (
            "application/openmetrics-text;version=1.0.0;q=0.5,text/plain;version=0.0.4;q=0.2,*/*;q=0.1",
            true,
        ),
        ("application/openmetrics-text", true),
        ("text/plain, application/openmetrics-text; q=0.1", false),
        ("application/openmetrics-text;q=0", false),
    ] {
        let response = installation.fetch_monitoring_as("a", "/metrics", accept);
        assert_eq!(response.contains("# EOF"), is_open_metrics, "{accept}");
    }

    let base_nice = rustix::process::getpriority_process(None).unwrap();
    let low_nice = (base_nice + 10).min(19);
    let indexer_nice = (base_nice + 5).min(19);
    let mut has_indexer = false;
    for task in fs::read_dir(format!("/proc/{}/task", installation.get_agent_pid("a"))).unwrap() {
        let task_directory = task.unwrap().path();
        let Some((name, nice)) = read_thread_nice(&task_directory) else {
            continue;
        };
        match name.as_str() {
            "worker" => {
                assert!(
                    [base_nice, indexer_nice, low_nice].contains(&nice),
                    "{name}: {nice}"
                );
                has_indexer |= nice == indexer_nice;
            }
            // These threads have the priority of the worker or blocking thread that starts them.
            "listing" | "mount-probe" => assert!(
                [base_nice, indexer_nice, low_nice].contains(&nice),
                "{name}: {nice}"
            ),
            // A new thread has its name before it sets its nice value. An idle one ends after 10 s, so the timeout is shorter.
            "blocking" => wait_until(
                "a blocking thread has the low priority",
                Duration::from_secs(5),
                || Ok(read_thread_nice(&task_directory).is_none_or(|(_, nice)| nice == low_nice)),
            )
            .unwrap(),
            _ => assert_eq!(nice, base_nice, "{name}"),
        }
    }
    assert!(has_indexer);
    for line in fs::read_to_string(installation.get_path("a/stderr"))
        .unwrap()
        .lines()
    {
        assert!(
            serde_json::from_str::<serde_json::Value>(line).unwrap()["message"].is_string(),
            "{line}"
        );
    }
}
