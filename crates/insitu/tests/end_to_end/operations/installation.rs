//! A cluster from `insitu init`, with each node's files copied apart as they would be to a server.

pub use crate::support::BINARY;
use crate::support::LONG_STALL_TIMEOUT;
use insitu_testkit::{Answer, Client, Output, wait_until};
use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::io::Read;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::time::Duration;
use tempfile::TempDir;

pub const LINES_PER_NODE: usize = 20;
pub const SEARCH_ALL: [&str; 4] = ["search", "*", "--since=2020-01-01T00:00:00Z", "--limit=all"];
pub const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Installation {
    pub admin: Client,
    agents: BTreeMap<String, Child>,
    root: TempDir,
}

pub fn build_log(node: &str) -> String {
    (0..LINES_PER_NODE).fold(String::new(), |mut log, index| {
        writeln!(
            log,
            r#"{{"time":"2024-05-01T10:00:{index:02}Z","msg":"line {index} of {node}"}}"#
        )
        .unwrap();
        log
    })
}

pub fn write_log(directory: &Path, node: &str) {
    fs::create_dir_all(directory).unwrap();
    fs::write(directory.join("app.log"), build_log(node)).unwrap();
}

/// An address that stays free while its agent is down. Its loopback IP address holds this process's ID, so neither
/// another test process nor an outgoing connection uses it, and each port is handed out once.
pub fn find_free_address() -> String {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(2_000);
    let ip = Ipv4Addr::from_bits(0x7f80_0000 | std::process::id());
    let socket =
        (0..1_000).find_map(|_| TcpListener::bind((ip, NEXT_PORT.fetch_add(1, Relaxed))).ok());
    socket.unwrap().local_addr().unwrap().to_string()
}

#[track_caller]
pub fn assert_output(output: &Output, exit_code: i32, expected: &str) {
    let text = format!(
        "{}{}",
        String::from_utf8_lossy(&output.stdout),
        output.stderr
    );
    assert!(
        output.exit_code == exit_code && text.contains(expected),
        "exit code {}:\n{text}",
        output.exit_code
    );
}

/// Checks that `answer` has exactly the lines of the nodes that it calls complete, and only real lines of others.
pub fn check_answer(answer: &Answer) {
    for coverage in &answer.summary.coverage.nodes {
        let lines = answer
            .lines
            .iter()
            .rev()
            .filter(|line| line.node == coverage.node);
        let (texts, log) = (
            Vec::from_iter(lines.filter_map(|line| line.text.as_deref())),
            build_log(&coverage.node),
        );
        let expected = log
            .lines()
            .filter(|line| coverage.is_covered() || texts.contains(line));
        assert_eq!(texts, Vec::from_iter(expected), "{:?}", answer.summary);
        assert!(
            coverage.is_covered() || answer.exit_code == 3,
            "{:?}",
            answer.summary
        );
    }
}

impl Installation {
    /// Runs `insitu init` for `nodes`, and starts no agent.
    pub fn create(nodes: &[&str]) -> Installation {
        let root = TempDir::new().unwrap();
        let admin = Client {
            stall_timeout: Some(LONG_STALL_TIMEOUT),
            ..Client::new(BINARY, root.path().join("cluster/client.toml"))
        };
        let mut inventory = String::from(
            "[defaults]\nstate_directory = 'state'\n[[defaults.source]]\npaths = ['logs/*.log']\n",
        );
        for node in nodes {
            let (address, metrics_address) = (find_free_address(), find_free_address());
            writeln!(
                inventory,
                "[[node]]\nname = '{node}'\naddress = '{address}'\nmetrics_listen = '{metrics_address}'"
            )
            .unwrap();
        }
        fs::write(root.path().join("inventory.toml"), inventory).unwrap();
        let installation = Installation {
            admin,
            agents: BTreeMap::new(),
            root,
        };
        assert_output(&installation.run_init(), 0, "inventory 1 has");
        installation
    }

    pub fn start(nodes: &[&str]) -> Installation {
        let mut installation = Installation::create(nodes);
        for node in nodes {
            installation.deploy_node(node);
        }
        installation
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.root.path().join(relative_path)
    }

    pub fn run_init(&self) -> Output {
        self.run_operator_command(&[
            "init",
            "--inventory",
            self.get_path("inventory.toml").to_str().unwrap(),
        ])
    }

    /// Runs a command on the operator's directory.
    pub fn run_operator_command(&self, arguments: &[&str]) -> Output {
        let directory = self.get_path("cluster");
        self.admin
            .run(&[arguments, &["--dir", directory.to_str().unwrap()]].concat())
            .unwrap()
    }

    pub fn add_user(&self, name: &str, lifetime: &str) -> Client {
        assert_output(
            &self.run_operator_command(&["user", "add", name, "--lifetime", lifetime]),
            0,
            "can query",
        );
        Client {
            config: self.get_path(&format!("cluster/users/{name}/client.toml")),
            ..self.admin.clone()
        }
    }

    pub fn copy_node_file(&self, node: &str, file: &str) {
        fs::copy(
            self.get_path(&format!("cluster/nodes/{node}/{file}")),
            self.get_path(&format!("{node}/{file}")),
        )
        .unwrap();
    }

    /// Copies what is in `source` into `destination`, which is created. Both are relative paths.
    pub fn copy_directory(&self, source: &str, destination: &str) {
        let mut command = std::process::Command::new("cp");
        command.args(["-R", "-T", source, destination]);
        assert!(command.current_dir(&self.root).status().unwrap().success());
    }

    pub fn deploy_node(&mut self, node: &str) {
        write_log(&self.get_path(node).join("logs"), node);
        for file in ["agent.toml", "credential.pem", "inventory.signed"] {
            self.copy_node_file(node, file);
        }
        self.start_agent(node);
    }

    /// Returns once the agent accepts queries.
    pub fn start_agent(&mut self, node: &str) {
        let mut command = self
            .admin
            .build_command(&["agent", "--config", "agent.toml"]);
        let stderr_path = self.get_path(node).join("stderr");
        command
            .current_dir(self.get_path(node))
            .stdout(Stdio::piped())
            .stderr(fs::File::create(&stderr_path).unwrap());
        let agent = self
            .agents
            .entry(node.into())
            .insert_entry(command.spawn().unwrap())
            .into_mut();
        let is_ready = agent.stdout.take().unwrap().read_exact(&mut [0; 5]).is_ok();
        assert!(is_ready, "{}", fs::read_to_string(stderr_path).unwrap());
    }

    pub fn stop_agent(&mut self, node: &str) {
        let mut agent = self.agents.remove(node).unwrap();
        rustix::process::kill_process(
            rustix::process::Pid::from_child(&agent),
            rustix::process::Signal::TERM,
        )
        .unwrap();
        assert!(agent.wait().unwrap().success());
    }

    pub fn get_agent_pid(&self, node: &str) -> u32 {
        self.agents[node].id()
    }

    pub fn read_setting(&self, node: &str, key: &str) -> String {
        let config: toml::Table = fs::read_to_string(self.get_path(node).join("agent.toml"))
            .unwrap()
            .parse()
            .unwrap();
        config[key].as_str().unwrap().to_owned()
    }

    /// The whole HTTP response of the node's monitoring endpoint.
    pub fn fetch_monitoring(&self, node: &str, path: &str) -> String {
        self.fetch_monitoring_as(node, path, "*/*")
    }

    /// The same with an `Accept` header.
    pub fn fetch_monitoring_as(&self, node: &str, path: &str, accept: &str) -> String {
        let mut stream =
            std::net::TcpStream::connect(self.read_setting(node, "metrics_listen")).unwrap();
        std::io::Write::write_all(
            &mut stream,
            format!("GET {path} HTTP/1.0\r\nAccept: {accept}\r\n\r\n").as_bytes(),
        )
        .unwrap();
        std::io::read_to_string(stream).unwrap()
    }

    pub fn read_metric(&self, node: &str, name: &str) -> u64 {
        let response = self.fetch_monitoring(node, "/metrics");
        let value = response
            .lines()
            .find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok());
        value.unwrap_or_else(|| panic!("no metric {name} in {response}"))
    }

    /// Waits until the node's audit file `name` has a line with `expected`, and removes the file.
    #[track_caller]
    pub fn expect_audit_line(&self, node: &str, name: &str, expected: &str) {
        let path = self.get_path(&format!("{node}/state/audit/{name}.ndjson"));
        let read_log = || fs::read_to_string(&path).unwrap_or_default();
        let result = wait_until("the audit log has the line", TIMEOUT, || {
            Ok(read_log().contains(expected))
        });
        assert!(
            result.is_ok(),
            "no {expected:?} in {}:\n{}",
            path.display(),
            read_log()
        );
        fs::remove_file(&path).unwrap();
    }
}

impl Drop for Installation {
    fn drop(&mut self) {
        for agent in self.agents.values_mut() {
            let _ = agent.kill().and_then(|()| agent.wait());
        }
    }
}
