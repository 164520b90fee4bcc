//! What Linux reports about this machine and its processes.

use anyhow::{Context, Result, ensure};
use insitu::list_cores;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_setaffinity};
use std::collections::HashSet;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use walkdir::{DirEntry, WalkDir};

/// `TMPFS_MAGIC` of statfs(2).
const TMPFS_TYPE: rustix::fs::FsWord = 0x0102_1994;

/// The number after `key:` in a file such as /proc/meminfo.
fn read_proc_value(path: &str, key: &str) -> Result<u64> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?;
    let value = text.lines().find_map(|line| {
        line.strip_prefix(key)?
            .strip_prefix(':')?
            .split_whitespace()
            .next()
    });
    Ok(value
        .with_context(|| format!("{path} has no {key}"))?
        .parse()?)
}

/// A counter of this network namespace, such as `ActiveOpens`.
pub fn read_network_counter(name: &str) -> Result<u64> {
    let text =
        std::fs::read_to_string("/proc/net/snmp")? + &std::fs::read_to_string("/proc/net/netstat")?;
    let lines = Vec::from_iter(text.lines());
    let tables = lines.as_chunks().0.iter();
    let mut counters = tables.flat_map(|[names, values]| names.split(' ').zip(values.split(' ')));
    let counter = counters.find(|counter| counter.0 == name);
    Ok(counter
        .with_context(|| format!("/proc/net has no {name}"))?
        .1
        .parse()?)
}

pub fn get_available_memory() -> Result<u64> {
    Ok(read_proc_value("/proc/meminfo", "MemAvailable")? * 1024)
}

pub fn get_free_space(directory: &Path) -> Result<u64> {
    let statistics = rustix::fs::statvfs(directory)
        .with_context(|| format!("cannot inspect {}", directory.display()))?;
    Ok(statistics.f_bavail * statistics.f_frsize)
}

pub fn ensure_on_disk(directory: &Path) -> Result<()> {
    let statistics = rustix::fs::statfs(directory)
        .with_context(|| format!("cannot inspect {}", directory.display()))?;
    ensure!(
        statistics.f_type != TMPFS_TYPE,
        "{} is in memory: pass --scratch on a disk",
        directory.display()
    );
    Ok(())
}

/// Restricts the calling thread, and the threads and processes that it starts later, to its last
/// `core_count` cores. Returns how many it then has.
pub fn restrict_cores(core_count: usize) -> Result<usize> {
    let cores = Vec::from_iter(list_cores()?.into_iter().rev().take(core_count));
    set_affinity(&cores)?;
    Ok(cores.len())
}

/// Restricts the calling thread, and the threads and processes that it starts later, to `cpus`.
pub fn set_affinity(cpus: &[usize]) -> Result<()> {
    let mut selected = CpuSet::new();
    cpus.iter().for_each(|&cpu| selected.set(cpu));
    sched_setaffinity(None, &selected).with_context(|| format!("cannot run on the CPUs {cpus:?}"))
}

/// User plus system time of all threads, past and present.
pub fn get_cpu_time(pid: Pid) -> Result<Duration> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let fields = stat
        .rsplit_once(") ")
        .context("a stat file has no command name")?
        .1
        .split(' ');
    let tick_count = fields
        .skip(11)
        .take(2)
        .map(str::parse::<u64>)
        .sum::<Result<u64, _>>()?;
    Ok(Duration::from_secs_f64(
        tick_count as f64 / rustix::param::clock_ticks_per_second() as f64,
    ))
}

pub fn get_peak_memory(pid: Pid) -> Result<u64> {
    Ok(read_proc_value(&format!("/proc/{pid}/status"), "VmHWM")? * 1024)
}

pub fn get_resident_memory(pid: Pid) -> Result<u64> {
    Ok(read_proc_value(&format!("/proc/{pid}/status"), "VmRSS")? * 1024)
}

/// The number of read system calls, and the bytes that the kernel fetched from the disk for the process.
pub fn count_reads(pid: Pid) -> Result<[u64; 2]> {
    let path = format!("/proc/{pid}/io");
    Ok([
        read_proc_value(&path, "syscr")?,
        read_proc_value(&path, "read_bytes")?,
    ])
}

/// The read requests that the block device of `path` has completed, for all processes.
pub fn count_disk_reads(path: &Path) -> Result<u64> {
    let device = rustix::fs::stat(path)?.st_dev;
    let stat_path = format!(
        "/sys/dev/block/{}:{}/stat",
        rustix::fs::major(device),
        rustix::fs::minor(device)
    );
    let text =
        std::fs::read_to_string(&stat_path).with_context(|| format!("cannot read {stat_path}"))?;
    Ok(text.split_whitespace().next().unwrap_or_default().parse()?)
}

/// All files below `directory`.
pub fn list_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let entries = WalkDir::new(directory)
        .sort_by_file_name()
        .into_iter()
        .collect::<Result<Vec<_>, _>>()?;
    Ok(entries
        .into_iter()
        .filter(|entry| entry.file_type().is_file())
        .map(DirEntry::into_path)
        .collect())
}

pub fn sum_file_sizes(directory: &Path) -> Result<u64> {
    list_files(directory)?
        .iter()
        .map(|path| Ok(path.metadata()?.len()))
        .sum()
}

/// Removes the files below `directory` from the page cache, and no others.
pub fn evict_files(directory: &Path) -> Result<()> {
    for path in list_files(directory)? {
        let file = File::open(path)?;
        file.sync_data()?;
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

/// The TCP payload that the open sockets of `pids` have received, from the kernel's counters.
pub fn count_received_bytes(pids: &[Pid]) -> Result<u64> {
    let output = Command::new("ss")
        .args(["--tcp", "--info", "--numeric", "--processes", "--oneline"])
        .output();
    let output = output.context("cannot run ss, which is in the package iproute2")?;
    ensure!(
        output.status.success(),
        "ss failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    let pids: HashSet<u64> = pids.iter().map(|pid| pid.as_raw_pid() as u64).collect();
    let find_number = |line: &str, key: &str| -> Option<u64> {
        line.split_once(key)?
            .1
            .split([' ', ','])
            .next()?
            .parse()
            .ok()
    };
    let text = String::from_utf8_lossy(&output.stdout);
    let sockets = text
        .lines()
        .filter(|line| find_number(line, "pid=").is_some_and(|pid| pids.contains(&pid)));
    Ok(sockets
        .filter_map(|line| find_number(line, "bytes_received:"))
        .sum())
}
