//! `insitu-bench incident`: the incident workload on one machine, with real agents as processes.
//!
//! `roles` assigns CPUs and faults to nodes, `logs` writes their logs, `agents` runs them, and `faults` makes them
//! sick. `measurement` sends the load of `insitu-bench load` and checks every answer.

mod agents;
mod cpu_usage;
mod faults;
mod logs;
mod measurement;
mod roles;

use crate::system;
use crate::testbed::{get_sibling_path, parse_binary_path};
use anyhow::{Result, ensure};
use clap::ValueEnum;
use insitu_query::Micros;
use insitu_query::time::{SECOND, parse_duration};
use logs::Logs;
use measurement::{Measurement, USER_INTERVAL_SECONDS};
use roles::{Condition, Roles};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// A p99 needs this many queries.
const DEFAULT_QUERY_COUNT: u64 = 500;

#[derive(clap::Args)]
#[command(
    after_help = "It needs root or user namespaces, and cc, taskset, unshare, ip, nft and bindfs."
)]
pub struct Arguments {
    /// The binary to measure. Several alternate on the same logs
    #[arg(long = "binary", value_name = "FILE", default_values_os_t = [get_sibling_path("insitu")], value_parser = parse_binary_path)]
    binaries: Vec<PathBuf>,
    /// The number of runs of each binary
    #[arg(long, value_name = "N", default_value_t = 1)]
    repeats: u64,
    /// 14 to 32 CPUs, such as 0-6,16-22 [default: all that this process may use]
    #[arg(long, value_name = "LIST", value_delimiter = ',', value_parser = parse_cpu_range)]
    cpus: Vec<RangeInclusive<usize>>,
    /// Multiplies the CPU time of the agents with a CPU of their own
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    cpu_slowdown: f64,
    /// Leave out these conditions
    #[arg(long, value_name = "CONDITIONS", value_delimiter = ',')]
    without: Vec<Condition>,
    /// Leave out all conditions but gzip-history
    #[arg(long)]
    healthy: bool,
    /// With --healthy, run one stage at each of these queries a second, to find the peak rate
    #[arg(
        long,
        value_name = "RATES",
        value_delimiter = ',',
        requires = "healthy"
    )]
    rates: Vec<usize>,
    /// Send 60 queries instead of 500, with a timeout of 30 s, less gzip history, and three full-size nodes
    #[arg(long)]
    short: bool,
    /// End all faults 4 s after the last query was sent, which voids the figures of final answers
    #[arg(long, conflicts_with = "healthy")]
    useful_only: bool,
    /// The length of each stage [default: 250s; 30s with --short; 8s with --rates]
    #[arg(long, value_name = "D", value_parser = parse_duration)]
    duration: Option<Micros>,
    /// The share of the duration after which the logs rotate
    #[arg(long, value_name = "SHARE", default_value_t = 0.5)]
    rotation_phase: f64,
    /// How much the unindexed and the thin nodes have before the last hour [default: 3h; 3m with --short]
    #[arg(long, value_name = "D", value_parser = parse_duration)]
    gzip_history: Option<Micros>,
    /// Seeds the schedule and the queries. Each repeat adds 1
    #[arg(long, value_name = "N", default_value_t = 1)]
    load_seed: u64,
    /// Where to keep logs and indexes during the run. It must be on a disk
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    scratch: PathBuf,
    /// Keep each run's records.ndjson and the agents' stderr in DIR/run-N
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,
    /// Further options of `insitu-bench load`, such as --owner-count=1
    #[arg(last = true)]
    load_options: Vec<String>,
}

fn parse_cpu_range(text: &str) -> Result<RangeInclusive<usize>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let range = first.parse()?..=last.parse()?;
    let max_count = rustix::thread::CpuSet::MAX_CPU;
    ensure!(
        *range.end() < max_count,
        "a CPU number must be below {max_count}"
    );
    Ok(range)
}

impl Arguments {
    /// In whole seconds.
    fn get_duration(&self) -> Duration {
        Duration::from_secs(match self.duration {
            Some(micros) => (micros / SECOND).max(1) as u64,
            None if !self.rates.is_empty() => 8,
            None if self.short => 30,
            None => DEFAULT_QUERY_COUNT * USER_INTERVAL_SECONDS / agents::USER_COUNT as u64,
        })
    }

    fn get_timeout_seconds(&self) -> u64 {
        match self.short {
            _ if !self.rates.is_empty() => 10,
            true => 30,
            false => 60,
        }
    }

    fn create_roles(&self) -> Result<Roles> {
        let cpus = match &self.cpus[..] {
            [] => insitu::list_cores()?,
            ranges => ranges.iter().cloned().flatten().collect(),
        };
        let conditions = (Condition::value_variants().iter().copied())
            .filter(|condition| !self.without.contains(condition))
            .filter(|&condition| !self.healthy || condition == Condition::GzipHistory);
        Roles::new(cpus, conditions.collect(), self.short)
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    ensure!(
        (0.0..=1.0).contains(&arguments.rotation_phase),
        "--rotation-phase is {}, but must be from 0 to 1",
        arguments.rotation_phase
    );
    let roles = arguments.create_roles()?;
    system::ensure_on_disk(&arguments.scratch)?;
    crate::processes::enter_namespaces()?;
    system::set_affinity(&roles.all_cpus)?;
    let scratch = tempfile::Builder::new()
        .prefix("insitu-bench-")
        .tempdir_in(std::path::absolute(&arguments.scratch)?)?;
    let start = Instant::now();
    let default_gzip_history = if arguments.short {
        0
    } else {
        3 * 3_600 * SECOND
    };
    let gzip_history = arguments.gzip_history.unwrap_or(default_gzip_history);
    let logs = Logs::write_history(&roles, scratch.path().join("logs"), gzip_history)?;
    println!(
        "generated the logs of {} nodes in {:.1?}; conditions {:?}",
        roles.list_nodes().len(),
        start.elapsed(),
        roles.conditions
    );
    let runs = (0..arguments.repeats).flat_map(|repeat| {
        arguments
            .binaries
            .iter()
            .map(move |binary| (repeat, binary))
    });
    let (mut summaries, mut wrong_count) = (Vec::new(), 0);
    for (number, (repeat, binary)) in (1..).zip(runs) {
        let label = format!("run {number}, {}", binary.display());
        println!("==== {label}");
        let directory = tempfile::tempdir_in(scratch.path())?;
        let output_directory =
            (arguments.output.as_deref().unwrap_or(directory.path())).join(format!("run-{number}"));
        std::fs::create_dir_all(&output_directory)?;
        logs.reset()?;
        let measurement = Measurement {
            arguments: &arguments,
            roles: &roles,
            logs: &logs,
            binary,
            directory: directory.path(),
            output_directory: &output_directory,
            load_seed: arguments.load_seed + repeat,
        };
        for report in measurement.run()? {
            wrong_count += report.count_wrong_answers();
            summaries.push(format!("{label}: {}", report.format_summary()));
        }
    }
    println!("==== summary\n{}", summaries.join("\n"));
    if arguments.useful_only {
        println!("--useful-only voids the figures of final answers");
    }
    ensure!(wrong_count == 0, "{wrong_count} answers were wrong");
    Ok(())
}
