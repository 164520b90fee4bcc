//! The CPU time of the agents' threads, by role.

use super::agents::Agents;
use anyhow::Result;
use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::time::Instant;

/// CPU time in nanoseconds, run-queue wait in nanoseconds, and context switches, as in a `schedstat` file.
type Counters = [u64; 3];

pub struct CpuUsage {
    start: Instant,
    idle_ticks: u64,
    last_by_thread: HashMap<PathBuf, Counters>,
    /// By node index, then by thread name and nice value.
    totals: BTreeMap<usize, BTreeMap<String, Counters>>,
}

/// `None` if the thread has ended.
fn read_thread(directory: &Path) -> Option<(String, Counters)> {
    let schedstat = std::fs::read_to_string(directory.join("schedstat")).ok()?;
    let counters = Vec::from_iter(schedstat.split_whitespace().flat_map(str::parse));
    let stat = std::fs::read_to_string(directory.join("stat")).ok()?;
    let (name, fields) = stat.split_once('(')?.1.rsplit_once(") ")?;
    let nice = fields.split(' ').nth(16)?;
    Some((format!("{name}/{nice}"), counters.try_into().ok()?))
}

fn read_idle_ticks(cpus: &[usize]) -> Result<u64> {
    let names = Vec::from_iter(cpus.iter().map(|cpu| format!("cpu{cpu} ")));
    let text = std::fs::read_to_string("/proc/stat")?;
    let lines = (text.lines()).filter(|line| names.iter().any(|name| line.starts_with(name)));
    let columns = lines.flat_map(|line| line.split(' ').skip(4).take(2));
    Ok(columns.map(str::parse::<u64>).sum::<Result<_, _>>()?)
}

impl CpuUsage {
    pub fn start(agents: &Agents) -> Result<CpuUsage> {
        let mut usage = CpuUsage {
            start: Instant::now(),
            idle_ticks: read_idle_ticks(&agents.roles.shared_cpus)?,
            last_by_thread: HashMap::new(),
            totals: BTreeMap::new(),
        };
        usage.sample_threads(agents)?;
        usage.totals.clear();
        Ok(usage)
    }

    /// A thread's time after its last sample is lost when it ends, so call this often.
    pub fn sample_threads(&mut self, agents: &Agents) -> Result<()> {
        for (&node, process) in &agents.processes {
            for entry in std::fs::read_dir(format!("/proc/{}/task", process.get_pid()))?.flatten() {
                let Some((label, counters)) = read_thread(&entry.path()) else {
                    continue;
                };
                let last = self
                    .last_by_thread
                    .insert(entry.path(), counters)
                    .unwrap_or_default();
                let totals = self
                    .totals
                    .entry(node)
                    .or_default()
                    .entry(label)
                    .or_default();
                for (index, total) in totals.iter_mut().enumerate() {
                    *total += counters[index].saturating_sub(last[index]);
                }
            }
        }
        Ok(())
    }

    /// One line per role, with the mean of its nodes.
    pub fn format_table(&self, agents: &Agents, query_count: f64) -> Result<String> {
        let roles = agents.roles;
        let idle_seconds = (read_idle_ticks(&roles.shared_cpus)? - self.idle_ticks) as f64
            / rustix::param::clock_ticks_per_second() as f64;
        let idle_share =
            idle_seconds / roles.shared_cpus.len() as f64 / self.start.elapsed().as_secs_f64();
        let mut text = format!(
            "the shared CPUs were {:.0}% busy; above about 50% they distort the latencies\n\
             CPU ms per node and query; by thread name/nice: CPU ms + run-queue wait ms (context switches)",
            100.0 * (1.0 - idle_share)
        );
        let mut nodes_by_role: BTreeMap<String, Vec<_>> = BTreeMap::new();
        for (&node, totals) in &self.totals {
            nodes_by_role
                .entry(roles.describe_role(node))
                .or_default()
                .push(totals);
        }
        for (role, nodes) in nodes_by_role {
            let mut means: BTreeMap<&String, [f64; 3]> = BTreeMap::new();
            for (label, counters) in nodes.iter().copied().flatten() {
                for (mean, counter) in means.entry(label).or_default().iter_mut().zip(counters) {
                    *mean += *counter as f64 / nodes.len() as f64 / query_count;
                }
            }
            let total_nanos: f64 = means.values().map(|mean| mean[0]).sum();
            text += &format!("\n  {role}: {:.1};", total_nanos / 1e6);
            for (label, [cpu, wait, switches]) in
                means.into_iter().filter(|(_, mean)| mean[0] >= 5e4)
            {
                text += &format!(
                    " {label} {:.1}+{:.0} ({switches:.0})",
                    cpu / 1e6,
                    wait / 1e6
                );
            }
        }
        Ok(text)
    }
}
