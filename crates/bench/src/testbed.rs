//! A local cluster that serves a dataset.

use crate::connection::Connection;
use crate::dataset::{Dataset, DatasetArguments, FULL_SIZE_CORE_COUNT};
use crate::model::Model;
use crate::observation::Observation;
use crate::statistics::{Sample, format_bytes, to_milliseconds};
use crate::system;
use anyhow::{Result, ensure};
use insitu_model::request::Options;
use insitu_testkit::answer::Status;
use insitu_testkit::{LocalCluster, Query};
use rustix::process::Pid;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;

#[derive(Clone, clap::Args)]
pub struct TestbedArguments {
    /// The binary to measure
    #[arg(long, value_name = "FILE", default_value_os_t = get_sibling_path("insitu"), value_parser = parse_binary_path)]
    binary: PathBuf,
    /// Keep the cluster's indexes here, and reuse those of an earlier run
    #[arg(long, value_name = "DIR", requires = "logs")]
    pub state: Option<PathBuf>,
    /// Run every measured process on the same N cores
    #[arg(long, value_name = "N", default_value_t = FULL_SIZE_CORE_COUNT)]
    pub cores: usize,
    #[command(flatten)]
    pub dataset: DatasetArguments,
}

/// `insitu local` on a dataset, with everything indexed.
pub struct Testbed<'a> {
    pub model: &'a Model,
    pub cluster: LocalCluster,
    pub connection: Connection,
    pub runtime: Runtime,
    is_index_reused: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Interface {
    OpenConnection,
    /// A new `insitu` process for each query, with NDJSON output.
    CommandLine,
}

/// A path in the directory of this program.
pub fn get_sibling_path(name: &str) -> PathBuf {
    std::env::current_exe()
        .unwrap_or_default()
        .with_file_name(name)
}

pub fn parse_binary_path(text: &str) -> Result<PathBuf> {
    ensure!(
        PathBuf::from(text).is_file(),
        "there is no such file; run `cargo build --release`"
    );
    Ok(std::path::absolute(text)?)
}

impl TestbedArguments {
    pub fn start_testbed<'a>(&self, dataset: &'a Dataset) -> Result<Testbed<'a>> {
        let state_directory = self
            .state
            .clone()
            .unwrap_or_else(|| dataset.scratch_directory.path().join("state"));
        let is_index_reused = state_directory.try_exists()?;
        let start = Instant::now();
        // These benchmarks repeat their queries, which must not reuse an earlier run's work.
        let cluster = LocalCluster::start_with_environment(
            &self.binary,
            &dataset.log_directory,
            Some(&state_directory),
            &[],
            &[("INSITU_NO_RESULT_CACHE", "1")],
        )?;
        let status = cluster
            .client
            .build_command(&["status", "--wait-indexed"])
            .output()?;
        ensure!(
            status.status.success(),
            "status --wait-indexed failed: {}",
            String::from_utf8_lossy(&status.stderr)
        );
        eprintln!(
            "started and indexed in {:.1} s",
            start.elapsed().as_secs_f64()
        );
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let connection = runtime.block_on(async {
            Connection::new(Some(&cluster.client.config), Options::default())
        })?;
        Ok(Testbed {
            model: &dataset.model,
            cluster,
            connection,
            runtime,
            is_index_reused,
        })
    }
}

impl Testbed<'_> {
    /// Fails unless the answer is complete.
    pub fn run_query(&self, query: &Query, interface: Interface) -> Result<Observation> {
        let observation = match interface {
            Interface::OpenConnection => self
                .runtime
                .block_on(self.connection.run_query(query, Instant::now()))?,
            Interface::CommandLine => {
                let output = self
                    .cluster
                    .client
                    .run(&[query.to_arguments(), vec!["--output=ndjson".into()]].concat())?;
                Observation::from_answer(&output.parse_answer()?, output.elapsed)
            }
        };
        let Observation {
            status,
            reason,
            uncovered_nodes,
            ..
        } = &observation;
        ensure!(
            *status == Status::Complete,
            "{query} is {status:?}: {reason:?}, {uncovered_nodes:?}"
        );
        Ok(observation)
    }

    /// Fails unless the answer has the results of `expected`.
    pub fn repeat_query(
        &self,
        query: &Query,
        interface: Interface,
        expected: &Observation,
    ) -> Result<Observation> {
        let observation = self.run_query(query, interface)?;
        ensure!(
            observation.has_same_results(expected),
            "{query} gave other results when it was repeated"
        );
        Ok(observation)
    }

    pub fn list_agent_pids(&self) -> Result<Vec<Pid>> {
        self.cluster
            .get_node_names()
            .iter()
            .map(|node| self.cluster.get_pid(node))
            .collect()
    }

    /// The sum over all agents.
    pub fn get_cpu_time(&self) -> Result<Duration> {
        self.list_agent_pids()?
            .into_iter()
            .map(system::get_cpu_time)
            .sum()
    }

    /// The largest of any agent since it started.
    pub fn get_peak_memory(&self) -> Result<u64> {
        self.list_agent_pids()?
            .into_iter()
            .try_fold(0, |peak, pid| Ok(peak.max(system::get_peak_memory(pid)?)))
    }

    pub fn get_index_size(&self) -> Result<u64> {
        let nodes = self.cluster.get_node_names();
        let directories = nodes
            .iter()
            .map(|node| self.cluster.get_node_directory(node).join("index"));
        directories
            .filter(|directory| directory.is_dir())
            .map(|directory| system::sum_file_sizes(&directory))
            .sum()
    }

    /// Call it before the first query, while the agents' CPU time and memory are those of indexing.
    pub fn describe_index(&self, dataset: &Dataset) -> Result<String> {
        let cpu_seconds = self.get_cpu_time()?.as_secs_f64();
        let cost = if self.is_index_reused {
            "reused".to_owned()
        } else {
            format!(
                "built at {:.0} MB/s per core",
                dataset.byte_count as f64 / 1e6 / cpu_seconds
            )
        };
        Ok(format!(
            "{} of logs, index {:.2}%, {cost}, peak memory {}",
            format_bytes(dataset.byte_count as f64),
            100.0 * self.get_index_size()? as f64 / dataset.byte_count as f64,
            format_bytes(self.get_peak_memory()? as f64)
        ))
    }

    /// Starts the killed agent of `node`, and returns the time until a query covered it.
    pub fn restart_agent(&mut self, node: &str) -> Result<Duration> {
        let start = Instant::now();
        self.cluster.restart_agent(node)?;
        self.cluster.wait_until_complete()?;
        Ok(start.elapsed())
    }
}

pub fn collect_latencies(observations: &[Observation]) -> Sample {
    observations
        .iter()
        .map(|observation| to_milliseconds(observation.elapsed))
        .collect()
}
