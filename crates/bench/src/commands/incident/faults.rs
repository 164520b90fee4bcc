//! Starts and ends the conditions that act on hosts, disks and the network.

use super::agents::{Agents, Phase};
use super::roles::{Condition, VARIANTS};
use crate::processes::{FIRST_PORT, Process, create_pinned_command, run_command};
use crate::system;
use anyhow::Result;
use rustix::process::Signal;
use std::process::{Command, Stdio};
use std::time::Duration;

const PAUSE_SECONDS: u64 = 20;
const PAUSE_INTERVAL_SECONDS: u64 = 30;
/// When each paused node stops first, from the start of the load.
const FIRST_PAUSE_SECONDS: [u64; 2] = [5, 15];
const LOSS_PERCENT: u32 = 10;

/// Dropping it ends the busy loops and the flood.
pub struct Faults {
    processes: Vec<Process>,
}

impl Faults {
    /// Starts all faults but the pauses, which [`update_pauses`] drives.
    pub fn start(agents: &mut Agents) -> Result<Faults> {
        let roles = agents.roles;
        let mut faults = Faults {
            processes: Vec::new(),
        };
        for &node in roles.list_sick_nodes(Condition::SlowDisks) {
            system::evict_files(&agents.logs.get_node_directory(node))?;
            system::evict_files(&agents.get_state_directory(node).join("index"))?;
        }
        for &node in roles.list_sick_nodes(Condition::Unindexed) {
            agents.processes.remove(&node);
            std::fs::remove_dir_all(agents.get_state_directory(node).join("index"))?;
            agents.start_agent(node, Phase::Measurement)?;
        }
        if roles.has_condition(Condition::Busy) {
            faults.start_busy_loops(agents)?;
        }
        for &node in roles.list_sick_nodes(Condition::Flood) {
            faults.start_flood(agents, node)?;
        }
        for &node in roles.list_sick_nodes(Condition::PacketLoss) {
            drop_packets(FIRST_PORT + node)?;
        }
        agents
            .mirror
            .iter()
            .for_each(|mirror| mirror.set_hung(true));
        Ok(faults)
    }

    fn start_busy_loops(&mut self, agents: &Agents) -> Result<()> {
        let roles = agents.roles;
        for node in roles.list_nodes() {
            let is_saturated = roles.saturated_nodes.contains(&node);
            agents.write_host_load(node, if is_saturated { 5.0 } else { 1.6 })?;
            if roles.has_own_cpu(node) {
                let mut command =
                    create_pinned_command(std::env::current_exe()?, roles.get_cpus(node));
                command.arg("busy");
                if is_saturated {
                    command.args(["--load=1", "--threads=4"]);
                }
                self.processes.push(Process::spawn(&mut command)?);
            }
        }
        Ok(())
    }

    /// Adds the logs of another fleet with 50 times the volume to `node`, from services that no step matches.
    fn start_flood(&mut self, agents: &Agents, node: usize) -> Result<()> {
        let roles = agents.roles;
        let link_directory = agents.directory.join("flood");
        let target_directory = agents.logs.get_node_directory(node).join("flood");
        std::fs::create_dir(&link_directory)?;
        std::fs::create_dir_all(&target_directory)?;
        std::os::unix::fs::symlink(target_directory, link_directory.join(roles.get_name(node)))?;
        let mut command = create_pinned_command(agents.binary, &roles.shared_cpus);
        command
            .args([
                "generate",
                "--seed=2",
                "--gigabytes-per-day=2000",
                "--history=2s",
            ])
            .args(["--live", "--rotate=1000d", "--variant", VARIANTS])
            .arg(format!("--nodes={}", roles.list_nodes().len()))
            .arg(format!("--only={node}"))
            .arg("--logs")
            .arg(link_directory)
            .stdout(Stdio::null());
        self.processes.push(Process::spawn(&mut command)?);
        Ok(())
    }

    /// Ends all faults, and kills the agents that would still be slow.
    pub fn stop(self, agents: &Agents) -> Result<()> {
        let roles = agents.roles;
        drop(self.processes);
        agents
            .mirror
            .iter()
            .for_each(|mirror| mirror.set_hung(false));
        if roles.has_condition(Condition::PacketLoss) {
            run_command(Command::new("nft").arg("delete table ip incident"))?;
        }
        let signals = [
            (Condition::Pauses, Signal::CONT),
            (Condition::Unindexed, Signal::KILL),
            (Condition::Flood, Signal::KILL),
            (Condition::SlowDisks, Signal::KILL),
        ];
        for (condition, signal) in signals {
            for node in roles.list_sick_nodes(condition) {
                agents.processes[node].send_signal(signal)?;
            }
        }
        Ok(())
    }
}

/// Drops packets on arrival, so that their sender sees no error.
fn drop_packets(port: usize) -> Result<()> {
    let mut script = "add table ip incident; \
        add chain ip incident input { type filter hook input priority 0; }"
        .to_owned();
    for field in ["sport", "dport"] {
        script += &format!(
            "; add rule ip incident input tcp {field} {port} numgen random mod 100 < {LOSS_PERCENT} drop"
        );
    }
    run_command(Command::new("nft").arg(script)).map(drop)
}

/// Stops and continues agents. Call it at each whole second of `elapsed`, the time since the start of the load.
pub fn update_pauses(agents: &Agents, elapsed: Duration) -> Result<()> {
    let nodes = agents.roles.list_sick_nodes(Condition::Pauses);
    for (node, first_second) in nodes.iter().zip(FIRST_PAUSE_SECONDS) {
        match (elapsed.as_secs().checked_sub(first_second))
            .map(|second| second % PAUSE_INTERVAL_SECONDS)
        {
            Some(0) => agents.processes[node].send_signal(Signal::STOP)?,
            Some(PAUSE_SECONDS) => agents.processes[node].send_signal(Signal::CONT)?,
            _ => {}
        }
    }
    Ok(())
}
