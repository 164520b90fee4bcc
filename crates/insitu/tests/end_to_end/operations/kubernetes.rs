//! A Kubernetes pool against a mock API server, as docs/guide/kubernetes.md describes it, and the chart's lint.
//! packaging/kubernetes/test/acceptance.sh runs a real cluster.

use super::installation::*;
use super::mock_api_server::MockApiServer;
use insitu_testkit::{Answer, Client, wait_until};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

const REGISTRARS: [&str; 3] = ["a", "b", "c"];
const SINCE: &str = "--since=2020-01-01T00:00:00Z";
const POD_UID: &str = "0b1e77aa-0000-4000-8000-000000000000";

struct KubernetesFleet {
    fixed: Installation,
    api: MockApiServer,
    /// By the name of the machine's directory.
    agents: BTreeMap<String, Child>,
}

impl KubernetesFleet {
    fn start() -> KubernetesFleet {
        let (mut fixed, api) = (Installation::create(&REGISTRARS), MockApiServer::start());
        let path = fixed.get_path("inventory.toml");
        let settings = format!(
            "[defaults]\nkubernetes = {{ api_server = '{}', credential_directory = '{}' }}\n",
            api.url,
            fixed.get_path("").display()
        );
        let text = (fs::read_to_string(&path).unwrap())
            .replace("[[node]]\n", "[[node]]\nregistrar = true\n")
            .replace("[defaults]\n", &settings);
        let pool = "[pool.nodes]\nephemeral = true\nservice_account = 'insitu/agent'\n\
            kubernetes.pod_labels = true\n[[pool.nodes.source]]\npaths = ['pods/*/*/*.log']\n";
        fs::write(path, text + pool).unwrap();
        fs::write(fixed.get_path("token"), "of the pod").unwrap();
        fs::write(fixed.get_path("ca.crt"), "").unwrap();
        assert_output(&fixed.run_init(), 0, "inventory 2");
        let token = fixed.run_operator_command(&["pool", "token", "nodes"]);
        fs::write(fixed.get_path("join-token"), token.stdout).unwrap();
        REGISTRARS.iter().for_each(|node| fixed.deploy_node(node));
        KubernetesFleet {
            fixed,
            api,
            agents: BTreeMap::new(),
        }
    }

    /// The machine `node-1.second` has the name `node-1`. Each start has a new address. The error is the agent's output.
    fn start_machine(&mut self, machine: &str, token: Option<&str>) -> Result<(), String> {
        let (name, directory) = (
            machine.split('.').next().unwrap(),
            self.fixed.get_path(machine),
        );
        write_log(&directory.join("logs"), name);
        fs::write(directory.join("token"), token.unwrap_or_default()).unwrap();
        let mut agent = Command::new(BINARY)
            .args([
                "agent",
                "--join-token-file=../join-token",
                "--log-directory=.",
            ])
            .args(["--state-directory=state", "--name", name])
            .args(["--address", &find_free_address()])
            .args(token.map(|_| "--service-account-token-file=token"))
            .current_dir(&directory)
            .stdout(Stdio::piped())
            .stderr(fs::File::create(directory.join("stderr")).unwrap())
            .spawn()
            .unwrap();
        let mut stdout = agent.stdout.take().unwrap();
        self.agents.insert(machine.into(), agent);
        (stdout.read_exact(&mut [0; 5]))
            .map_err(|_| fs::read_to_string(directory.join("stderr")).unwrap())
    }

    fn kill_machine(&mut self, machine: &str) {
        let mut agent = self.agents.remove(machine).unwrap();
        agent.kill().and_then(|()| agent.wait()).unwrap();
    }

    fn run_query(&self, arguments: &[&str]) -> Answer {
        (self.fixed.admin.run_ndjson(&[arguments, &[SINCE]].concat())).unwrap()
    }

    fn describe_nodes(&self) -> String {
        let nodes = self.run_query(&["search", "*"]).summary.coverage.nodes;
        let nodes = nodes.iter().filter(|node| node.node.starts_with("node"));
        let mut statuses = Vec::from_iter(nodes.map(|it| format!("{} {:?}", it.node, it.status)));
        statuses.sort();
        statuses.join(", ")
    }

    #[track_caller]
    fn wait_for_nodes(&self, expected: &str) {
        let result = wait_until(expected, TIMEOUT, || Ok(self.describe_nodes() == expected));
        assert!(result.is_ok(), "{}", self.describe_nodes());
    }

    /// The exit code and the count.
    fn count_lines(&self, filter: &str) -> (i32, u64) {
        let answer = self.run_query(&["search", filter]);
        (answer.exit_code, answer.summary.count.total)
    }

    #[track_caller]
    fn wait_for_count(&self, filter: &str, expected: u64) {
        let result = wait_until(filter, TIMEOUT, || {
            Ok(self.count_lines(filter) == (0, expected))
        });
        assert!(result.is_ok(), "{:?}", self.count_lines(filter));
    }

    fn write_pod_log(&self, pod: &str, file: &str, message: &str) {
        let directory = (self.fixed).get_path(&format!("node-1/pods/shop_{pod}_{POD_UID}/app"));
        fs::create_dir_all(&directory).unwrap();
        let trace = "trace_id=4bf92f3577b34da6a3ce929d0e0e4736";
        let line = format!("2024-05-01T10:00:05.000000000Z stdout F msg={message} {trace}\n");
        fs::write(directory.join(file), line).unwrap();
    }

    fn set_pods(&self, pods: &[(&str, &str)]) {
        let describe = |&(name, app): &(&str, &str)| json!({"namespace": "shop", "name": name, "uid": POD_UID, "labels": {"app": app}});
        self.api.state.lock().pods = pods.iter().map(describe).collect();
    }
}

impl Drop for KubernetesFleet {
    fn drop(&mut self) {
        for agent in self.agents.values_mut() {
            let _ = agent.kill().and_then(|()| agent.wait());
        }
    }
}

#[test]
fn token_admits_only_its_own_node() {
    let mut fleet = KubernetesFleet::start();
    fleet.api.set_node("node-1", "1");
    fleet.api.set_node("node-2", "2");
    let token = Some("insitu:agent node-1 1");
    fleet.start_machine("node-1", token).unwrap();
    for (machine, token, expected) in [
        ("node-2.a", None, "need --service-account-token-file"),
        ("node-2.b", token, "cannot join as \"node-2\""),
        ("node-2.c", Some("expired"), "invalid bearer token"),
        ("node-2.d", Some("shop:default node-2 2"), "shop/default"),
        ("node-2.e", Some("insitu:agent node-2 0"), "is deleted"),
        ("node-1.second", token, "a member with another key"),
        ("a.second", Some("insitu:agent a 1"), "is deleted"),
    ] {
        let error = fleet.start_machine(machine, token).unwrap_err();
        assert!(error.contains(expected), "{machine}: {error}");
    }
    fleet.wait_for_nodes("node-1 Complete, node-2 Missing");
    // With its key, a member may move.
    fleet.kill_machine("node-1");
    fleet.start_machine("node-1", token).unwrap();
    assert_eq!(fleet.describe_nodes(), "node-1 Complete, node-2 Missing");
}

/// Bug 1401.
#[test]
fn new_node_without_an_agent_is_missing_once_it_is_ready_for_pods() {
    let fleet = KubernetesFleet::start();
    let set_readiness = |status| {
        fleet
            .api
            .state
            .lock()
            .new_nodes
            .insert("node-1".into(), status)
    };
    set_readiness("False");
    fleet.api.set_node("node-1", "1");
    fleet.api.set_node("node-2", "2");
    fleet.wait_for_nodes("node-2 Missing");
    set_readiness("True");
    fleet.wait_for_nodes("node-1 Missing, node-2 Missing");
}

#[test]
#[should_panic(expected = "a new Node is not listed")]
fn known_issue_2202_new_node_is_listed_before_it_is_ready() {
    let fleet = KubernetesFleet::start();
    (fleet.api.state.lock().new_nodes).insert("node-1".into(), "False");
    fleet.api.set_node("node-1", "1");
    fleet.api.set_node("node-2", "2");
    let has_node = |name| fleet.describe_nodes().contains(name);
    wait_until("node-2 is listed", TIMEOUT, || Ok(has_node("node-2"))).unwrap();
    assert!(has_node("node-1"), "a new Node is not listed");
}

/// Bug 1710.
#[test]
fn new_node_with_a_retired_name_is_missing_until_it_is_deleted() {
    let mut fleet = KubernetesFleet::start();
    fleet.api.set_node("node-1", "1");
    (fleet.start_machine("node-1", Some("insitu:agent node-1 1"))).unwrap();
    let retirement = (fleet.fixed).run_operator_command(&["node", "retire", "node-1"]);
    assert_output(&retirement, 0, "retired");
    let since = format!("--since={}", jiff::Timestamp::now());
    fleet.api.set_node("node-1", "2");
    fleet.wait_for_nodes("node-1 (new machine) Missing, node-1 Missing");
    for selection in [&["node:node-1"][..], &["*", "--nodes=node:node-1"]] {
        let arguments = [&["search", since.as_str()], selection].concat();
        assert_eq!(
            fleet.fixed.admin.run_ndjson(&arguments).unwrap().exit_code,
            3
        );
    }
    fleet.api.state.lock().nodes.clear();
    fleet.wait_for_nodes("node-1 (new machine) Terminated, node-1 Missing");
}

#[test]
fn only_the_api_servers_statement_terminates_a_node() {
    let mut fleet = KubernetesFleet::start();
    fleet.api.set_node("node-1", "1");
    (fleet.start_machine("node-1", Some("insitu:agent node-1 1"))).unwrap();
    fleet.kill_machine("node-1");
    fleet.api.state.lock().is_broken = true;
    let has_failed_reads = || Ok(fleet.api.state.lock().failed_read_count >= 2);
    wait_until("two failed reads", TIMEOUT, has_failed_reads).unwrap();
    assert_eq!(fleet.describe_nodes(), "node-1 Missing");
    *fleet.api.state.lock() = Default::default();
    fleet.wait_for_nodes("node-1 Terminated");
    fleet.api.set_node("node-1", "2");
    (fleet.start_machine("node-1.second", Some("insitu:agent node-1 2"))).unwrap();
    assert_eq!(fleet.describe_nodes(), "node-1 Complete");
    // A Node that is replaced between two lists makes way for its successor.
    fleet.kill_machine("node-1.second");
    fleet.api.set_node("node-1", "3");
    (fleet.start_machine("node-1.third", Some("insitu:agent node-1 3"))).unwrap();
    assert_eq!(fleet.describe_nodes(), "node-1 Complete");
}

#[test]
fn pod_labels_are_fields_and_unknown_ones_are_a_gap() {
    let mut fleet = KubernetesFleet::start();
    fleet.api.set_node("node-1", "1");
    fleet.set_pods(&[("cart-0", "cart")]);
    fleet.write_pod_log("cart-0", "0.log", "started");
    fleet.write_pod_log("payment-0", "0.log", "finished");
    let token = Some("insitu:agent node-1 1");
    fleet.start_machine("node-1", token).unwrap();
    fleet.wait_for_count("pod:cart-0 pod_labels.app:cart", 1);
    assert_eq!(fleet.count_lines("finished"), (0, 1));
    for filter in ["pod_labels.app:payment", "finished podLabels.app:*"] {
        let answer = fleet.run_query(&["search", filter]);
        let mut gaps = (answer.summary.coverage.nodes.iter()).flat_map(|node| &node.gaps);
        let gap = gaps.find(|gap| gap.reason.as_deref() == Some("ambiguous"));
        assert!(gap.unwrap().path.as_ref().unwrap().contains("payment-0"));
        assert_eq!((answer.exit_code, answer.summary.count.total), (3, 0));
    }
    let answer = fleet.run_query(&["stats", "*", "--by=pod_labels.app"]);
    assert_eq!(answer.exit_code, 3);
    for pattern in [
        "{started} and not {pod_labels.app:payment}",
        "{finished not pod_labels.app:payment}",
    ] {
        let count = fleet.run_query(&["traces", pattern]).summary.count;
        assert_eq!((count.total, count.certain), (1, 0), "{pattern}");
    }
    fleet.set_pods(&[("cart-0", "cart"), ("payment-0", "payment")]);
    fleet.wait_for_count("pod_labels.app:payment", 1);
    // The layout of an indexed file is shared between queries.
    let is_indexed = || {
        let status = fleet
            .fixed
            .admin
            .run_ndjson(&["search", "started", SINCE, "--limit=0"])?;
        Ok(status.summary.stats.log_bytes_read == 0)
    };
    wait_until("the logs are indexed", TIMEOUT, is_indexed).unwrap();
    fleet.set_pods(&[("payment-0", "billing")]);
    fleet.wait_for_count("pod_labels.app:billing", 1);
    assert_eq!(fleet.count_lines("pod_labels.app:cart"), (0, 1));
    let stored_path = fleet.fixed.get_path("node-1/state/pod-labels.json");
    let is_stored = || Ok(fs::read_to_string(&stored_path)?.contains("billing"));
    wait_until("the labels are stored", TIMEOUT, is_stored).unwrap();
    fleet.set_pods(&[]);
    fleet.kill_machine("node-1");
    fleet.start_machine("node-1", token).unwrap();
    assert_eq!(fleet.count_lines("pod_labels.app:billing"), (0, 1));

    let saved = fleet
        .fixed
        .admin
        .run(&["search", "*", SINCE, "--output=ndjson"]);
    let saved_path = fleet.fixed.get_path("saved.ndjson");
    fs::write(&saved_path, saved.unwrap().stdout).unwrap();
    let from = format!("--from={}", saved_path.display());
    for (filter, exit_code) in [("pod:cart-0", 0), ("pod_labels.app:cart", 3)] {
        assert_eq!(
            fleet.run_query(&["search", filter, &from]).exit_code,
            exit_code
        );
    }
}

#[test]
fn kept_logs_have_their_event_ids_and_groups_and_each_line_once() {
    let mut installation = Installation::create(&["a"]);
    let config_path = installation.get_path("cluster/nodes/a/agent.toml");
    let sources = "[[source]]\npaths = ['pods/bank_*/*/*.log']\ngroup = 'bank'\n\
        [[source]]\npaths = ['pods/*/*/*.log']\n[kubernetes]\nkept_pod_logs = 'pods'\n";
    fs::write(
        &config_path,
        fs::read_to_string(&config_path).unwrap() + sources,
    )
    .unwrap();
    let get_directory = |root: &str, namespace: &str| {
        installation.get_path(&format!("a/{root}/{namespace}_app-0_{POD_UID}/app"))
    };
    let [pod_directories, link_directories, kept_directories] =
        ["pods", ".insitu-links/pods", ".insitu-kept/pods"]
            .map(|root| ["bank", "shop"].map(|namespace| get_directory(root, namespace)));
    let names = ["0.log.20240501-100001.gz", "0.log.20240501-100002", "0.log"];
    for (pod_index, directory) in pod_directories.iter().enumerate() {
        fs::create_dir_all(directory).unwrap();
        for (index, name) in names.iter().enumerate() {
            let format_line = |fraction| {
                format!("2024-05-01T10:00:0{index}.{fraction}00000000Z stdout F pod {pod_index}\n")
            };
            let text = String::from_iter((0..5).map(format_line));
            let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
            encoder.write_all(text.as_bytes()).unwrap();
            let content = if index == 0 {
                encoder.finish().unwrap()
            } else {
                text.into()
            };
            fs::write(directory.join(name), content).unwrap();
        }
    }
    installation.deploy_node("a");
    let add_user = ["user", "add", "dana", "--groups=default"];
    assert_output(
        &installation.run_operator_command(&add_user),
        0,
        "can query",
    );
    let limited_user = Client {
        config: installation.get_path("cluster/users/dana/client.toml"),
        ..installation.admin.clone()
    };
    let list_ids = |client: &Client| {
        let answer = client.run_ndjson(&["search", "pod:*", SINCE]).unwrap();
        let mut gaps = answer.summary.coverage.nodes[0].gaps.iter();
        let has_deletion = gaps.any(|gap| gap.reason.as_deref() == Some("deleted"));
        let ids = BTreeSet::from_iter(answer.lines.into_iter().map(|line| line.id));
        assert_eq!(
            (answer.exit_code, answer.summary.count.total),
            (0, ids.len() as u64)
        );
        (ids, has_deletion)
    };
    let run_sidecar_until = |directories: &[PathBuf]| {
        let mut sidecar = Command::new(BINARY);
        sidecar.args(["keep-pod-logs", "--min-free-percent=0"]);
        let mut sidecar = sidecar
            .arg(installation.get_path("a/pods"))
            .spawn()
            .unwrap();
        let has_files = |directory: &PathBuf| names.iter().all(|it| directory.join(it).exists());
        let result = wait_until("the links", TIMEOUT, || {
            Ok(directories.iter().all(has_files))
        });
        sidecar.kill().and_then(|()| sidecar.wait()).unwrap();
        result.unwrap();
    };
    run_sidecar_until(&link_directories);
    let expected = [&installation.admin, &limited_user].map(list_ids);
    assert_eq!((expected[0].0.len(), expected[1].0.len()), (30, 15));
    for directory in &pod_directories {
        fs::remove_dir_all(directory.parent().unwrap()).unwrap();
    }
    assert_eq!(list_ids(&installation.admin), (BTreeSet::new(), true));
    run_sidecar_until(&kept_directories);
    assert_eq!([&installation.admin, &limited_user].map(list_ids), expected);
}

#[test]
fn chart_passes_its_lint_with_the_sample_inventory() {
    if Command::new("helm").arg("version").output().is_err() {
        return insitu_testkit::skip_test("helm", "helm is not installed");
    }
    let root = tempfile::tempdir().unwrap();
    let packaging = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../packaging/kubernetes");
    std::os::unix::fs::symlink(packaging, root.path().join("packaging")).unwrap();
    let run_program = |program: &str, arguments: &str| {
        let mut command = Command::new(program);
        let output = (command
            .args(arguments.split(' '))
            .current_dir(&root)
            .output())
        .unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        if output.status.success() {
            Ok(text)
        } else {
            Err(text)
        }
    };
    run_program(
        BINARY,
        "init --inventory=packaging/inventory.toml --dir=cluster",
    )
    .unwrap();
    let values = run_program(BINARY, "pool helm-values kubernetes --dir=cluster").unwrap();
    let authority = fs::read_to_string(root.path().join("cluster/authority.pem")).unwrap();
    assert!(!values.contains(authority.lines().nth(1).unwrap()));
    fs::write(root.path().join("values.json"), values).unwrap();
    let chart = "packaging/chart --values=values.json --set=image=insitu --kube-version=1.34.0";
    for options in [
        "",
        " --set=serve.tlsSecret=tls,serve.rules=#,keepPodLogs.enabled=true",
    ] {
        let arguments = format!("{chart} --namespace=insitu{options}");
        run_program("helm", &format!("lint --strict {arguments}")).unwrap();
        let manifests = run_program("helm", &format!("template {arguments}")).unwrap();
        assert_eq!(manifests.matches("kind: StatefulSet").count(), 3);
    }
    let error = run_program("helm", &format!("template {chart} --namespace=other")).unwrap_err();
    assert!(error.contains("is not in the namespace other"), "{error}");
}
