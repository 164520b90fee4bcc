//! The credentials, configs and processes of one run's agents.

use super::logs::Logs;
use super::roles::{COORDINATOR_NODES, Condition, HUNG_NODE, Roles, VARIANTS};
use crate::processes::{AGENT_ADDRESS, FIRST_PORT, Process, create_pinned_command, run_command};
use anyhow::Result;
use insitu_testkit::{FuseMirror, wait_until};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

pub const USER_COUNT: usize = 20;
pub const SCAN_USER: &str = "scanner";
const SLOW_DISK_OPERATIONS_PER_SECOND: &str = "20";
const INDEXING_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// On all CPUs, without limits.
    Indexing,
    Measurement,
}

pub struct Agents<'a> {
    pub roles: &'a Roles,
    pub logs: &'a Logs<'a>,
    pub binary: &'a Path,
    /// For credentials, configs and state.
    pub directory: &'a Path,
    /// For the agents' stderr.
    output_directory: &'a Path,
    cpu_slowdown: f64,
    /// By node index.
    pub processes: BTreeMap<usize, Process>,
    /// Serves the logs of [`HUNG_NODE`].
    pub mirror: Option<FuseMirror>,
}

impl<'a> Agents<'a> {
    /// Creates a cluster in the empty `directory`, and starts no agent yet.
    pub fn new(
        roles: &'a Roles,
        logs: &'a Logs,
        binary: &'a Path,
        directory: &'a Path,
        output_directory: &'a Path,
        cpu_slowdown: f64,
    ) -> Result<Agents<'a>> {
        let mut agents = Agents {
            roles,
            logs,
            binary,
            directory,
            output_directory,
            cpu_slowdown,
            processes: BTreeMap::new(),
            mirror: None,
        };
        agents.create_credentials()?;
        std::fs::write(directory.join("shim.c"), include_str!("host_shim.c"))?;
        run_command(
            Command::new("cc")
                .args(["-O2", "-shared", "-fPIC", "-o", "shim.so", "shim.c", "-ldl"])
                .current_dir(directory),
        )?;
        if roles.has_condition(Condition::HungDisk) {
            let mount_point = directory.join("mirror");
            std::fs::create_dir(&mount_point)?;
            agents.mirror = Some(FuseMirror::mount(
                &logs.get_node_directory(HUNG_NODE),
                &mount_point,
            )?);
        }
        Ok(agents)
    }

    fn create_credentials(&self) -> Result<()> {
        let inventory = run_command(
            Command::new(std::env::current_exe()?)
                .args([
                    "inventory",
                    "--simulate-clock-offsets",
                    "--variant",
                    VARIANTS,
                ])
                .arg(format!("--nodes={}", self.roles.list_nodes().len()))
                .arg(format!("--address={AGENT_ADDRESS}:{{port}}"))
                .arg(format!("--first-port={FIRST_PORT}"))
                .arg("--log-directory")
                .arg(self.logs.directory.join("{name}"))
                .arg("--state-directory")
                .arg(self.directory.join("state/{name}")),
        )?;
        std::fs::write(self.directory.join("inventory.toml"), inventory)?;
        let run_insitu = |arguments: &[&str]| {
            let mut command = Command::new(self.binary);
            run_command(
                command
                    .args(arguments)
                    .arg("--dir=cluster")
                    .current_dir(self.directory),
            )
        };
        run_insitu(&["init", "--inventory=inventory.toml"])?;
        let coordinators = Vec::from_iter(COORDINATOR_NODES.map(|node| self.roles.get_name(node)));
        for user in list_users().chain([SCAN_USER.to_owned()]) {
            let groups = (user == SCAN_USER).then_some("--groups=default");
            run_insitu(&Vec::from_iter(
                ["user", "add", &user].into_iter().chain(groups),
            ))?;
            let mut config = File::options()
                .append(true)
                .open(self.get_client_config(&user))?;
            writeln!(config, "coordinators = {coordinators:?}")?;
        }
        Ok(())
    }

    pub fn get_client_config(&self, user: &str) -> PathBuf {
        self.directory
            .join("cluster/users")
            .join(user)
            .join("client.toml")
    }

    pub fn get_state_directory(&self, node: usize) -> PathBuf {
        self.directory.join("state").join(self.roles.get_name(node))
    }

    /// Writes the file that the agent of `node` reads instead of /proc/loadavg, and returns its path.
    pub fn write_host_load(&self, node: usize, runnable_per_core: f64) -> Result<PathBuf> {
        let cpu_information = std::fs::read_to_string("/proc/cpuinfo")?;
        let core_count = cpu_information
            .lines()
            .filter(|line| line.starts_with("processor"))
            .count();
        let runnable_count = 1.0 + (runnable_per_core * core_count as f64).round();
        let path = self.directory.join(format!("loadavg-{node}"));
        std::fs::write(&path, format!("0.00 0.00 0.00 {runnable_count}/1000 1\n"))?;
        Ok(path)
    }

    fn write_config(&self, node: usize, phase: Phase) -> Result<PathBuf> {
        let directory = self
            .directory
            .join("cluster/nodes")
            .join(self.roles.get_name(node));
        let mut text = std::fs::read_to_string(directory.join("agent.toml"))?;
        if node == HUNG_NODE && self.mirror.is_some() {
            text = text.replace(
                &*self.logs.get_node_directory(node).to_string_lossy(),
                &self.directory.join("mirror").to_string_lossy(),
            );
        }
        text += "[index]\nmin_free_space = 0\n";
        text += match phase {
            Phase::Indexing => "backfill_per_second = 0\n",
            Phase::Measurement => "[limits]\nscan_threads = 1\nnetwork_threads = 1\n",
        };
        // `SCAN_USER` cannot read this group, since dozens of agents that scan would overload the shared CPUs.
        if !self.roles.has_own_cpu(node) {
            text += "[[source]]\ngroup = \"thin\"\n";
        }
        let path = directory.join("run.toml");
        std::fs::write(&path, text)?;
        Ok(path)
    }

    pub fn start_agent(&mut self, node: usize, phase: Phase) -> Result<()> {
        let roles = self.roles;
        let cpus = match phase {
            Phase::Indexing => &roles.all_cpus,
            Phase::Measurement => roles.get_cpus(node),
        };
        let stderr_name = format!("{}.stderr", roles.get_name(node));
        let mut command = create_pinned_command(self.binary, cpus);
        command
            .args(["agent", "--config"])
            .arg(self.write_config(node, phase)?)
            .env("LD_PRELOAD", self.directory.join("shim.so"))
            .env("HOST_LOADAVG_PATH", self.write_host_load(node, 0.0)?)
            .stdout(std::process::Stdio::null())
            .stderr(File::create(self.output_directory.join(stderr_name))?);
        if phase == Phase::Measurement && roles.has_own_cpu(node) {
            command.env("CPU_SLOWDOWN", self.cpu_slowdown.to_string());
        }
        if phase == Phase::Measurement
            && roles.list_sick_nodes(Condition::SlowDisks).contains(&node)
        {
            command.env(
                "DISK_OPERATIONS_PER_SECOND",
                SLOW_DISK_OPERATIONS_PER_SECOND,
            );
        }
        self.processes.insert(node, Process::spawn(&mut command)?);
        Ok(())
    }

    /// Replaces all agents, and waits until they have indexed their logs.
    pub fn restart_all(&mut self, phase: Phase) -> Result<()> {
        self.processes.clear();
        for node in self.roles.list_nodes() {
            self.start_agent(node, phase)?;
        }
        let mut command = Command::new(self.binary);
        command
            .args(["status", "--wait-indexed", "--config"])
            .arg(self.directory.join("cluster/client.toml"));
        let mut failure_count = 0;
        wait_until(
            "the agents have indexed their logs",
            INDEXING_TIMEOUT,
            || {
                // The command fails until every agent listens.
                match run_command(&mut command) {
                    Err(_) if failure_count < 20 => {
                        failure_count += 1;
                        std::thread::sleep(Duration::from_millis(500));
                        Ok(false)
                    }
                    result => result.map(|_| true),
                }
            },
        )
    }
}

pub fn list_users() -> impl Iterator<Item = String> {
    (0..USER_COUNT).map(|index| format!("user-{index}"))
}
