//! A real cluster on this machine, with faults on demand.

use crate::Client;
use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use tempfile::TempDir;

const START_TIMEOUT: Duration = Duration::from_secs(180);
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Polls `is_done` until it returns true. `description` names the condition in the timeout error.
pub fn wait_until(
    description: &str,
    timeout: Duration,
    mut is_done: impl FnMut() -> Result<bool>,
) -> Result<()> {
    let deadline = Instant::now() + timeout;
    while !is_done()? {
        ensure!(
            Instant::now() < deadline,
            "timed out after {timeout:?} waiting until {description}"
        );
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// `insitu local` and its agents. Dropping it ends every process, and prints their output during a panic.
pub struct LocalCluster {
    pub client: Client,
    state_directory: PathBuf,
    /// Holds the processes' output and, unless the caller chose one, the state directory.
    scratch_directory: TempDir,
    supervisor: Child,
    /// The agents that have not been killed.
    agents: BTreeMap<String, Pid>,
    restarted_agents: Vec<Child>,
}

impl LocalCluster {
    /// Starts one agent per subdirectory of `logs_directory` and returns when all accept queries.
    pub fn start(
        binary: impl AsRef<Path>,
        logs_directory: impl AsRef<Path>,
    ) -> Result<LocalCluster> {
        LocalCluster::start_with(binary, logs_directory, None, &[])
    }

    /// A given `state_directory` outlives the cluster. `arguments` go to `insitu local`.
    pub fn start_with(
        binary: impl AsRef<Path>,
        logs_directory: impl AsRef<Path>,
        state_directory: Option<&Path>,
        arguments: &[&str],
    ) -> Result<LocalCluster> {
        LocalCluster::start_with_environment(
            binary,
            logs_directory,
            state_directory,
            arguments,
            &[],
        )
    }

    /// Like [`Self::start_with`], and sets the environment `variables` for the agents that it starts.
    pub fn start_with_environment(
        binary: impl AsRef<Path>,
        logs_directory: impl AsRef<Path>,
        state_directory: Option<&Path>,
        arguments: &[&str],
        variables: &[(&str, &str)],
    ) -> Result<LocalCluster> {
        let scratch_directory = tempfile::Builder::new()
            .prefix("insitu-cluster-")
            .tempdir()?;
        let state_directory =
            state_directory.map_or_else(|| scratch_directory.path().join("state"), Into::into);
        let client = Client::new(binary.as_ref(), state_directory.join("client.toml"));
        let mut command = client.build_command(&["local"]);
        command
            .arg("--logs")
            .arg(logs_directory.as_ref())
            .arg("--state")
            .arg(&state_directory)
            .args(arguments)
            .envs(variables.iter().copied());
        let supervisor = spawn_logged(&mut command, scratch_directory.path())?;
        let mut cluster = LocalCluster {
            client,
            state_directory,
            scratch_directory,
            supervisor,
            agents: BTreeMap::new(),
            restarted_agents: Vec::new(),
        };
        cluster
            .wait_until_ready()
            .with_context(|| format!("insitu local printed:\n{}", cluster.read_output()))?;
        for entry in fs::read_dir(cluster.state_directory.join("nodes"))? {
            let entry = entry?;
            let pid = fs::read_to_string(entry.path().join("pid"))?
                .trim()
                .parse()?;
            let pid = Pid::from_raw(pid).context("a pid file holds 0")?;
            cluster
                .agents
                .insert(entry.file_name().to_string_lossy().into_owned(), pid);
        }
        Ok(cluster)
    }

    fn wait_until_ready(&mut self) -> Result<()> {
        wait_until("insitu local is ready", START_TIMEOUT, || {
            if let Some(status) = self.supervisor.try_wait()? {
                bail!("insitu local ended with {status}");
            }
            Ok(self
                .read_output()
                .lines()
                .any(|line| line.starts_with("ready")))
        })
    }

    /// The sorted names of the nodes whose agents have not been killed.
    pub fn get_node_names(&self) -> Vec<String> {
        self.agents.keys().cloned().collect()
    }

    /// Holds the node's `agent.toml` and `index/`.
    pub fn get_node_directory(&self, node: &str) -> PathBuf {
        self.state_directory.join("nodes").join(node)
    }

    pub fn get_pid(&self, node: &str) -> Result<Pid> {
        self.agents
            .get(node)
            .copied()
            .with_context(|| format!("node {node} has no running agent"))
    }

    /// The largest resident size of the agent of `node` so far, in bytes.
    pub fn read_peak_memory(&self, node: &str) -> Result<u64> {
        let pid = self.get_pid(node)?.as_raw_nonzero();
        let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
        let peak = peak.context("the process has no VmHWM")?;
        Ok(peak.trim_end_matches("kB").trim().parse::<u64>()? << 10)
    }

    /// What `insitu local` and the restarted agents wrote to stdout and stderr.
    pub fn read_output(&self) -> String {
        let bytes = fs::read(self.scratch_directory.path().join("output")).unwrap_or_default();
        String::from_utf8_lossy(&bytes).into_owned()
    }

    pub fn pause_agent(&self, node: &str) -> Result<()> {
        let pid = self.get_pid(node)?;
        kill_process(pid, Signal::STOP)?;
        wait_until("the agent is stopped", STOP_TIMEOUT, || {
            Ok(read_process_state(pid) == Some('T'))
        })
    }

    pub fn resume_agent(&self, node: &str) -> Result<()> {
        Ok(kill_process(self.get_pid(node)?, Signal::CONT)?)
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill_agent(&mut self, node: &str) -> Result<()> {
        let pid = self.get_pid(node)?;
        kill_process(pid, Signal::KILL)?;
        self.agents.remove(node);
        if let Some(index) = self
            .restarted_agents
            .iter()
            .position(|child| Pid::from_child(child) == pid)
        {
            self.restarted_agents.swap_remove(index).wait()?;
        }
        wait_until("the agent has exited", STOP_TIMEOUT, || {
            Ok(!is_running(pid))
        })
    }

    /// Starts a killed agent again, without waiting until it accepts queries.
    pub fn restart_agent(&mut self, node: &str) -> Result<()> {
        ensure!(
            !self.agents.contains_key(node),
            "the agent of node {node} is still running"
        );
        let mut command = self.client.build_command(&["agent", "--config"]);
        command.arg(self.get_node_directory(node).join("agent.toml"));
        let child = spawn_logged(&mut command, self.scratch_directory.path())?;
        self.agents.insert(node.into(), Pid::from_child(&child));
        self.restarted_agents.push(child);
        Ok(())
    }

    /// Returns once a query covers every node.
    pub fn wait_until_complete(&self) -> Result<()> {
        wait_until("a query covers every node", START_TIMEOUT, || {
            Ok(self
                .client
                .run(&["search", "*", "--since=1s", "--limit=0"])?
                .exit_code
                == 0)
        })
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("output of the cluster:\n{:.20000}", self.read_output());
        }
        for &pid in self.agents.values().filter(|&&pid| is_running(pid)) {
            let _ = kill_process(pid, Signal::KILL);
        }
        // SIGTERM also ends the agents of a cluster that never became ready, whose pids are unknown.
        if matches!(self.supervisor.try_wait(), Ok(None)) {
            let _ = kill_process(Pid::from_child(&self.supervisor), Signal::TERM);
            let _ = wait_until("insitu local has exited", STOP_TIMEOUT, || {
                Ok(self.supervisor.try_wait()?.is_some())
            });
        }
        for child in self
            .restarted_agents
            .iter_mut()
            .chain([&mut self.supervisor])
        {
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}

fn spawn_logged(command: &mut Command, directory: &Path) -> Result<Child> {
    let output = File::options()
        .create(true)
        .append(true)
        .open(directory.join("output"))?;
    command
        .stdout(Stdio::from(output.try_clone()?))
        .stderr(output);
    command
        .spawn()
        .with_context(|| format!("cannot run {command:?}"))
}

/// The main thread is a zombie as soon as it has ended, but the sockets stay open until the last thread has.
fn is_running(pid: Pid) -> bool {
    let threads = fs::read_dir(format!("/proc/{}/task", pid.as_raw_nonzero()));
    threads.is_ok_and(|threads| threads.count() > 1)
        || read_process_state(pid).is_some_and(|state| state != 'Z')
}

/// The state letter of proc_pid_stat(5), or `None` if there is no such process.
fn read_process_state(pid: Pid) -> Option<char> {
    let stat = fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_nonzero())).ok()?;
    stat.rsplit_once(") ")?.1.chars().next()
}
