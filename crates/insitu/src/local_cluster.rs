//! A real cluster on this machine: one agent process for each subdirectory of a log directory.

mod directories;
mod nodes;

use crate::agent::find_running_agent;
use crate::deployment::{ADOPTED_INVENTORY_FILE_NAME, AGENT_CONFIG_FILE_NAME, Deployment};
use crate::host;
use anyhow::{Context, bail, ensure};
use directories::{check_state_location, list_log_directories};
use insitu_query::Micros;
use insitu_query::time::DAY;
use insitu_trust::{Visibility, write_atomically};
use nodes::{bind_sockets, build_node_settings};
use rustix::process::{Signal, WaitOptions, kill_process};
use std::collections::BTreeMap;
use std::fs::File;
use std::net::{TcpListener, UdpSocket};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};
use tokio::io::AsyncReadExt;
use tokio::process::{ChildStdout, Command};
use tokio::task::JoinSet;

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
    port_reservations: Vec<UdpSocket>,
    _lock: File,
}

impl LocalCluster {
    /// Returns when every agent accepts queries. Call it on the main thread: agents die with the thread that
    /// started them.
    pub async fn start(
        logs_directory: &Path,
        state_directory: &Path,
    ) -> anyhow::Result<LocalCluster> {
        host::raise_descriptor_limit()?;
        let log_directories = list_log_directories(logs_directory)?;
        check_state_location(state_directory, logs_directory, &log_directories)?;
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
        let has_simulated_clocks = nodes::has_simulated_clocks(&log_directories)?;
        let mut nodes = Vec::new();
        for (index, (name, log_directory)) in log_directories.iter().enumerate() {
            nodes.push(build_node_settings(
                name,
                log_directory,
                &sockets[name].listener,
                (index, log_directories.len()),
                has_simulated_clocks,
            )?);
        }
        // No agent is running, so a node without a log directory can be removed instead of retired.
        for node in deployment
            .inventory
            .nodes
            .iter()
            .filter(|node| !log_directories.contains_key(&node.name))
        {
            let link = logs_directory.join(&node.name);
            ensure!(
                !link.is_symlink(),
                "{} is a broken symlink, so node {} would be left out: restore its target, or remove the link",
                link.display(),
                node.name
            );
            // The directory may hold the user's files, and has write times that no log can restore.
            eprintln!(
                "node {} has no directory below --logs any more, so its state in {} is unused",
                node.name,
                deployment.get_node_directory(&node.name).display()
            );
        }
        deployment.inventory.nodes = nodes.iter().map(|settings| settings.node.clone()).collect();
        deployment.publish_inventory()?;
        deployment.write_node_files(&nodes, CREDENTIAL_LIFETIME)?;
        for settings in &nodes {
            // An agent would keep its last inventory if the new one drops or reorders nodes.
            let directory = deployment.get_node_directory(&settings.node.name);
            let inventory = deployment.get_published_inventory().as_bytes();
            write_atomically(
                &directory.join(ADOPTED_INVENTORY_FILE_NAME),
                inventory,
                Visibility::Public,
                false,
            )?;
        }
        let mut cluster = LocalCluster {
            client_config: deployment.write_first_user(CREDENTIAL_LIFETIME)?,
            node_directories: sockets
                .keys()
                .map(|name| (name.clone(), deployment.get_node_directory(name)))
                .collect(),
            children: JoinSet::new(),
            port_reservations: Vec::new(),
            _lock: lock,
        };
        let mut outputs = Vec::new();
        while let Some((name, port)) = sockets.pop_first() {
            cluster.port_reservations.push(port.reservation);
            let output = cluster
                .spawn_agent(&name, port.listener)
                .with_context(|| format!("cannot start agent {name}"))?;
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
        let (config, output_path) = (
            directory.join(AGENT_CONFIG_FILE_NAME),
            directory.join(AGENT_OUTPUT_FILE_NAME),
        );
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
                eprintln!(
                    "agent {name} ended with {status}; its output is in {}",
                    output_path.display()
                );
            }
        });
        Ok(output)
    }

    async fn wait_until_ready(&self, name: &str, mut output: ChildStdout) -> anyhow::Result<()> {
        if output.read_u8().await.is_err() {
            let cause =
                std::fs::read_to_string(self.node_directories[name].join(AGENT_OUTPUT_FILE_NAME))?;
            bail!("agent {name} did not start:\n{}", cause.trim_end());
        }
        Ok(())
    }

    /// Sends `signal` to the running agents, including any that was restarted by hand, and waits for them to end.
    fn signal_agents(&self, signal: Signal) {
        let mut directories = Vec::from_iter(self.node_directories.values());
        for pid in directories
            .iter()
            .filter_map(|directory| find_running_agent(directory))
        {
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
