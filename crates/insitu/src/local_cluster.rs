//! A real cluster on this machine: one agent process for each subdirectory of a log directory.

use crate::agent::find_running_agent;
use crate::config::{AgentFile, ConfigText, NODE_SETTINGS_FILE_NAME, merge_tables};
use crate::deployment::{AGENT_CONFIG_FILE_NAME, Deployment, NodeSettings};
use crate::host;
use anyhow::{Context, bail, ensure};
use insitu_query::Micros;
use insitu_query::time::DAY;
use rustix::process::{Signal, WaitOptions, kill_process};
use std::collections::BTreeMap;
use std::fs::File;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::path::{Component, Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};
use tokio::io::AsyncReadExt;
use tokio::process::{ChildStdout, Command};
use tokio::task::JoinSet;

/// Below the kernel's ephemeral ports, so that no outgoing connection takes the port of an agent that is down.
const PORTS: Range<u16> = 10_000..32_768;
const MAX_PORT_ATTEMPTS: usize = 1000;
const CREDENTIAL_LIFETIME: Micros = 3650 * DAY;
const LOCK_FILE_NAME: &str = "local.lock";
const AGENT_OUTPUT_FILE_NAME: &str = "agent.stderr";
const STOP_TIMEOUT: Duration = Duration::from_secs(2);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Dropping it stops the agents.
pub struct LocalCluster {
    pub client_config: PathBuf,
    /// Each node's state directory, by name.
    node_directories: BTreeMap<String, PathBuf>,
    /// Each task owns one child process, and kills it when it is dropped.
    children: JoinSet<()>,
    _lock: File,
}

impl LocalCluster {
    /// Returns when every agent accepts queries. Call it on the main thread: agents die with the thread that
    /// started them.
    pub async fn start(logs_directory: &Path, state_directory: &Path) -> anyhow::Result<LocalCluster> {
        host::raise_descriptor_limit()?;
        let log_directories = list_log_directories(logs_directory)?;
        check_state_location(
            state_directory,
            log_directories.values().map(PathBuf::as_path).chain([logs_directory]),
        )?;
        let mut deployment = Deployment::open_or_create(state_directory)?;
        let lock_path = state_directory.join(LOCK_FILE_NAME);
        ensure!(
            deployment.inventory.nodes.is_empty() || lock_path.try_exists()?,
            "--state {} holds a cluster from `insitu init`, which this command would overwrite",
            state_directory.display()
        );
        let lock = File::create(lock_path)?;
        ensure!(
            lock.try_lock().is_ok(),
            "another `insitu local` is using --state {}",
            state_directory.display()
        );

        let mut sockets = bind_sockets(&deployment, &log_directories)?;
        let mut nodes = Vec::new();
        for (name, log_directory) in &log_directories {
            nodes.push(build_node_settings(name, log_directory, &sockets[name], log_directories.len())?);
        }
        // No agent is running, so a node whose directory is gone can be forgotten instead of retired.
        for node in deployment.inventory.nodes.iter().filter(|node| !log_directories.contains_key(&node.name))
        {
            eprintln!("node {} has no directory below --logs any more, so its state is removed", node.name);
            let directory = deployment.get_node_directory(&node.name);
            if directory.try_exists()? {
                std::fs::remove_dir_all(&directory)
                    .with_context(|| format!("cannot remove {}", directory.display()))?;
            }
        }
        deployment.inventory.nodes = nodes.iter().map(|settings| settings.node.clone()).collect();
        deployment.publish_inventory()?;
        for settings in &nodes {
            deployment.write_node_files(settings, CREDENTIAL_LIFETIME)?;
        }
        let mut cluster = LocalCluster {
            client_config: deployment.write_first_user(CREDENTIAL_LIFETIME)?,
            node_directories: sockets
                .keys()
                .map(|name| (name.clone(), deployment.get_node_directory(name)))
                .collect(),
            children: JoinSet::new(),
            _lock: lock,
        };
        let mut outputs = Vec::new();
        while let Some((name, socket)) = sockets.pop_first() {
            let output =
                cluster.spawn_agent(&name, socket).with_context(|| format!("cannot start agent {name}"))?;
            outputs.push((name, output));
        }
        for (name, output) in outputs {
            cluster.wait_until_ready(&name, output).await?;
        }
        Ok(cluster)
    }

    pub fn get_node_count(&self) -> usize {
        self.node_directories.len()
    }

    /// The agent inherits the bound `socket`, so no other process can take its port meanwhile.
    fn spawn_agent(&mut self, name: &str, socket: TcpListener) -> anyhow::Result<ChildStdout> {
        let directory = &self.node_directories[name];
        let (config, output_path) =
            (directory.join(AGENT_CONFIG_FILE_NAME), directory.join(AGENT_OUTPUT_FILE_NAME));
        let mut child = Command::new(std::env::current_exe()?)
            .args(["agent", "--config"])
            .arg(config)
            .args(["--parent", &std::process::id().to_string()])
            .stdin(OwnedFd::from(socket))
            .stdout(Stdio::piped())
            .stderr(File::create(&output_path)?)
            // Ctrl-C reaches this process alone, which then stops the agents.
            .process_group(0)
            .kill_on_drop(true)
            .spawn()?;
        let output = child.stdout.take().context("the agent has no stdout")?;
        let name = name.to_owned();
        self.children.spawn(async move {
            if let Ok(status) = child.wait().await {
                eprintln!("agent {name} ended with {status}; its output is in {}", output_path.display());
            }
        });
        Ok(output)
    }

    async fn wait_until_ready(&self, name: &str, mut output: ChildStdout) -> anyhow::Result<()> {
        if output.read_u8().await.is_err() {
            let cause = std::fs::read_to_string(self.node_directories[name].join(AGENT_OUTPUT_FILE_NAME))?;
            bail!("agent {name} did not start:\n{}", cause.trim_end());
        }
        Ok(())
    }

    /// Sends `signal` to the running agents, including any that was restarted by hand, and waits for them to end.
    fn signal_agents(&self, signal: Signal) {
        let mut directories = Vec::from_iter(self.node_directories.values());
        for pid in directories.iter().filter_map(|directory| find_running_agent(directory)) {
            // Either call fails only if the agent has just ended. A paused agent needs SIGCONT to react.
            let _ = kill_process(pid, signal).and_then(|()| kill_process(pid, Signal::CONT));
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        while !directories.is_empty() && Instant::now() < deadline {
            std::thread::sleep(STOP_POLL_INTERVAL);
            directories.retain(|directory| find_running_agent(directory).is_some());
        }
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.signal_agents(Signal::TERM);
        self.signal_agents(Signal::KILL);
        reap_children();
    }
}

/// Without this, an agent stays a zombie where no init process reaps orphans, and its PID still looks alive.
fn reap_children() {
    let deadline = Instant::now() + STOP_TIMEOUT;
    // The call fails once no child is left.
    while let Ok(reaped) = rustix::process::wait(WaitOptions::NOHANG)
        && Instant::now() < deadline
    {
        if reaped.is_none() {
            std::thread::sleep(STOP_POLL_INTERVAL);
        }
    }
}

/// The absolute path of each subdirectory by its name, without hidden ones.
fn list_log_directories(logs_directory: &Path) -> anyhow::Result<BTreeMap<String, PathBuf>> {
    let describe_error = || format!("cannot read --logs {}", logs_directory.display());
    let mut directories = BTreeMap::new();
    for entry in resolve_path(logs_directory)?.read_dir().with_context(describe_error)? {
        let entry = entry.with_context(describe_error)?;
        let (path, name) = (entry.path(), entry.file_name());
        if !path.exists() {
            eprintln!("warning: {} is a broken symlink, so it is not a node", path.display());
        } else if path.is_dir() && !name.as_encoded_bytes().starts_with(b".") {
            directories
                .insert(name.to_str().with_context(|| format!("{path:?} is not UTF-8"))?.to_owned(), path);
        }
    }
    let path = logs_directory.display();
    ensure!(
        !directories.is_empty(),
        "--logs {path} has no subdirectory: put each node's logs in one of its own"
    );
    Ok(directories)
}

/// The absolute form of `path` without `..`, which keeps symlinks as the user wrote them where it can.
fn resolve_path(path: &Path) -> anyhow::Result<PathBuf> {
    let mut resolved = PathBuf::new();
    for component in std::path::absolute(path)?.components() {
        resolved.push(component);
        if component == Component::ParentDir {
            resolved =
                resolved.canonicalize().with_context(|| format!("cannot resolve {}", path.display()))?;
        }
    }
    Ok(resolved)
}

fn check_state_location<'a>(
    state_directory: &Path,
    log_directories: impl Iterator<Item = &'a Path>,
) -> anyhow::Result<()> {
    let existing_ancestor =
        resolve_path(state_directory)?.ancestors().find_map(|path| path.canonicalize().ok());
    for log_directory in log_directories.filter_map(|directory| directory.canonicalize().ok()) {
        let is_inside =
            existing_ancestor.as_ref().is_some_and(|ancestor| ancestor.starts_with(&log_directory));
        let (state, logs) = (state_directory.display(), log_directory.display());
        ensure!(!is_inside, "--state {state} lies in {logs}, but nothing may be written below --logs");
    }
    Ok(())
}

/// Binds each node's previous port if it is free, or else a random one.
fn bind_sockets(
    deployment: &Deployment,
    nodes: &BTreeMap<String, PathBuf>,
) -> anyhow::Result<BTreeMap<String, TcpListener>> {
    let mut sockets = BTreeMap::new();
    for node in &deployment.inventory.nodes {
        if let Some(pid) = find_running_agent(&deployment.get_node_directory(&node.name)) {
            bail!("the agent of node {:?} is still running as process {}", node.name, pid.as_raw_nonzero());
        }
        let address =
            node.address.parse::<std::net::SocketAddr>().ok().filter(|address| address.ip().is_loopback());
        if nodes.contains_key(&node.name)
            && let Some(socket) = address.and_then(|address| TcpListener::bind(address).ok())
        {
            sockets.insert(node.name.clone(), socket);
        }
    }
    for name in nodes.keys() {
        if !sockets.contains_key(name) {
            sockets.insert(name.clone(), bind_random_port()?);
        }
    }
    Ok(sockets)
}

fn bind_random_port() -> anyhow::Result<TcpListener> {
    for _ in 0..MAX_PORT_ATTEMPTS {
        match TcpListener::bind((Ipv4Addr::LOCALHOST, rand::random_range(PORTS))) {
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {}
            result => return result.context("cannot listen on a loopback port"),
        }
    }
    bail!("found no free loopback port in {PORTS:?}")
}

/// The node's `insitu.toml` applies on top of defaults that suit agents which share one machine.
fn build_node_settings(
    name: &str,
    log_directory: &Path,
    socket: &TcpListener,
    node_count: usize,
) -> anyhow::Result<NodeSettings> {
    // Twice a node's share of the cores, since nodes seldom have equal work.
    let core_count = host::get_core_count();
    let scan_threads = (2 * core_count).div_ceil(node_count).min(core_count) as i64;
    let network_threads = (core_count / node_count).clamp(1, 4) as i64;
    let mut table = toml::toml! {
        [index]
        backfill_per_second = 0
        min_free_space = "128 MiB"

        [limits]
        scan_threads = scan_threads
        network_threads = network_threads
    };
    let settings_path = log_directory.join(NODE_SETTINGS_FILE_NAME);
    if settings_path.try_exists()? {
        let text = ConfigText::read(&settings_path)?;
        let file: AgentFile = text.parse()?;
        let path = settings_path.display();
        ensure!(
            file.index.directory.is_none(),
            "{path}: index.directory cannot be set, as the index lies below --state"
        );
        merge_tables(&mut table, text.parse()?);
    }
    let address = socket.local_addr()?.to_string();
    let log_directory = log_directory.to_str().with_context(|| format!("{log_directory:?} is not UTF-8"))?;
    let fixed_settings = toml::toml! {
        name = name
        address = (address.as_str())
        listen = (address.as_str())
        state_directory = "."
        log_directory = log_directory
    };
    merge_tables(&mut table, fixed_settings);
    NodeSettings::new(table).with_context(|| format!("node {name:?}"))
}
