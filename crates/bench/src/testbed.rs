//! Generated logs, and a local cluster that serves them.

use crate::connection::Connection;
use crate::model::{Model, ModelQuery};
use crate::observation::Observation;
use crate::statistics::{Sample, format_bytes, to_milliseconds};
use crate::system;
use anyhow::{Context, Result, ensure};
use insitu_generator::{Fleet, FleetConfig, LogWriter, Manifest, Rotation, get_current_time};
use insitu_query::Micros;
use insitu_query::request::PlanOverrides;
use insitu_query::time::{HOUR, MINUTE, parse_duration};
use insitu_testkit::LocalCluster;
use insitu_testkit::answer::Status;
use rustix::process::Pid;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tempfile::TempDir;
use tokio::runtime::Runtime;

/// The number of cores that get one hour of logs by default.
const FULL_SIZE_CORE_COUNT: usize = 8;

#[derive(Clone, clap::Args)]
#[command(mut_arg("node_count", |argument| argument.default_value("8")))]
pub struct TestbedArguments {
    /// The binary to measure [default: `insitu` beside this program]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// Use the output of `insitu generate` instead of new logs
    #[arg(long, value_name = "DIR")]
    pub logs: Option<PathBuf>,
    /// Keep the cluster's indexes here, and reuse those of an earlier run
    #[arg(long, value_name = "DIR", requires = "logs")]
    state: Option<PathBuf>,
    /// Where to keep logs and indexes during the run
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    pub scratch: PathBuf,
    /// The length of the logs [default: 1h, or less on a small machine]
    #[arg(long, value_name = "D", value_parser = parse_duration, conflicts_with = "logs")]
    pub history: Option<Micros>,
    /// Run every measured process on the same N cores
    #[arg(long, value_name = "N", default_value_t = FULL_SIZE_CORE_COUNT)]
    pub cores: usize,
    #[command(flatten)]
    pub fleet: FleetConfig,
}

/// Dropping it deletes what it generated.
pub struct Dataset {
    pub model: Model,
    pub log_directory: PathBuf,
    pub scratch_directory: TempDir,
}

/// `insitu local` on a dataset, with everything indexed.
pub struct Testbed<'a> {
    pub model: &'a Model,
    pub cluster: LocalCluster,
    connection: Connection,
    runtime: Runtime,
    /// Declared after `cluster`, so that it is deleted after the agents have ended.
    _state_directory: TempDir,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Interface {
    OpenConnection,
    /// A new `insitu` process for each query, with NDJSON output.
    CommandLine,
}

impl TestbedArguments {
    pub fn get_binary(&self) -> Result<PathBuf> {
        let binary = self
            .binary
            .clone()
            .map_or_else(|| Ok::<_, std::io::Error>(std::env::current_exe()?.with_file_name("insitu")), Ok)?;
        ensure!(
            binary.is_file(),
            "{} does not exist: run `cargo build --release`, or pass --binary",
            binary.display()
        );
        Ok(binary)
    }

    /// The logs take at most a third of the free space and of the available memory.
    fn choose_history(&self) -> Result<Micros> {
        let budget = system::get_available_memory()?.min(system::get_free_space(&self.scratch)?) / 3;
        let hourly_bytes = self.fleet.node_count as f64 * self.fleet.gigabytes_per_day * 1e9 / 24.0;
        let core_share = system::list_cores()?.len() as f64 / FULL_SIZE_CORE_COUNT as f64;
        let hour_share = (budget as f64 / hourly_bytes).min(core_share).min(1.0);
        Ok(((hour_share * 60.0) as Micros).max(1) * MINUTE)
    }

    /// New logs end at the last full hour.
    pub fn prepare_dataset(&self, rotation: Rotation) -> Result<Dataset> {
        self.get_binary()?;
        let scratch_directory = tempfile::Builder::new().prefix("insitu-bench-").tempdir_in(&self.scratch);
        let scratch_directory =
            scratch_directory.with_context(|| format!("cannot write in {}", self.scratch.display()))?;
        let log_directory = self.logs.clone().unwrap_or_else(|| scratch_directory.path().join("logs"));
        if self.logs.is_none() {
            let history = self.history.map_or_else(|| self.choose_history(), Ok)?;
            let until = get_current_time() / HOUR * HOUR;
            let fleet = Fleet::new(self.fleet.clone())?;
            let byte_count = LogWriter { rotation, ..LogWriter::new(&fleet, &log_directory) }
                .write_history(until - history..until)?;
            eprintln!(
                "generated {}: {} nodes, {} min",
                format_bytes(byte_count as f64),
                fleet.nodes.len(),
                history / MINUTE
            );
        }
        let model = Model::from_manifest(Manifest::load(&log_directory)?)?;
        Ok(Dataset { model, log_directory, scratch_directory })
    }

    pub fn start_testbed<'a>(&self, dataset: &'a Dataset) -> Result<Testbed<'a>> {
        let state_directory = TempDir::new_in(dataset.scratch_directory.path())?;
        let state_path = self.state.as_deref().unwrap_or(state_directory.path());
        let start = Instant::now();
        let cluster =
            LocalCluster::start_with(self.get_binary()?, &dataset.log_directory, Some(state_path), &[])?;
        cluster.client.wait_until_indexed()?;
        eprintln!("started and indexed in {:.1} s", start.elapsed().as_secs_f64());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let connection = runtime
            .block_on(async { Connection::new(Some(&cluster.client.config), PlanOverrides::default()) })?;
        Ok(Testbed { model: &dataset.model, cluster, connection, runtime, _state_directory: state_directory })
    }
}

impl Testbed<'_> {
    /// Fails unless the answer is complete.
    pub fn run_query(&self, query: &ModelQuery, interface: Interface) -> Result<Observation> {
        let observation = match interface {
            Interface::OpenConnection => {
                self.runtime.block_on(self.connection.run_query(&query.query, Instant::now()))?
            }
            Interface::CommandLine => {
                let output = self
                    .cluster
                    .client
                    .run(&[query.query.to_arguments(), vec!["--output=ndjson".into()]].concat())?;
                Observation::from_answer(&output.parse_answer()?, output.elapsed)
            }
        };
        let Observation { status, reason, uncovered_nodes, .. } = &observation;
        ensure!(
            *status == Status::Complete,
            "{} is {status:?}: {reason:?}, {uncovered_nodes:?}",
            query.query
        );
        Ok(observation)
    }

    /// Runs `query` once to warm up, then `repeat_count` times, and checks every answer afterwards.
    pub fn measure_query(
        &self,
        query: &ModelQuery,
        interface: Interface,
        repeat_count: usize,
    ) -> Result<Vec<Observation>> {
        let mut observations =
            (0..=repeat_count).map(|_| self.run_query(query, interface)).collect::<Result<Vec<_>>>()?;
        self.model.check_repeats(query, &observations)?;
        observations.remove(0);
        Ok(observations)
    }

    pub fn list_agent_pids(&self) -> Result<Vec<Pid>> {
        self.cluster.get_node_names().iter().map(|node| self.cluster.get_pid(node)).collect()
    }

    /// The sum over all agents.
    pub fn get_cpu_time(&self) -> Result<Duration> {
        self.list_agent_pids()?.into_iter().map(system::get_cpu_time).sum()
    }

    /// The largest of any agent since it started.
    pub fn get_peak_memory(&self) -> Result<u64> {
        self.list_agent_pids()?
            .into_iter()
            .try_fold(0, |peak, pid| Ok(peak.max(system::get_peak_memory(pid)?)))
    }

    pub fn get_index_size(&self) -> Result<u64> {
        let nodes = self.cluster.get_node_names();
        nodes.iter().map(|node| sum_file_sizes(&self.cluster.get_node_directory(node).join("index"))).sum()
    }
}

pub fn collect_latencies(observations: &[Observation]) -> Sample {
    observations.iter().map(|observation| to_milliseconds(observation.elapsed)).collect()
}

/// All files below `directory`.
pub fn list_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let entries =
        walkdir::WalkDir::new(directory).sort_by_file_name().into_iter().collect::<Result<Vec<_>, _>>()?;
    Ok(entries
        .into_iter()
        .filter(|entry| entry.file_type().is_file())
        .map(walkdir::DirEntry::into_path)
        .collect())
}

pub fn sum_file_sizes(directory: &Path) -> Result<u64> {
    list_files(directory)?.iter().map(|path| Ok(path.metadata()?.len())).sum()
}
