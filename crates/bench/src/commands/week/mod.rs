//! `insitu-bench week`: a week of realistic logs in hourly gzip files on one node, read from the disk.
//!
//! The node holds the logs of two nodes of a 9-node fleet, each at half the volume. So it has one node's volume,
//! many streams and formats, and flagship matches of its own.

mod disk_reads;
mod queries;

use crate::dataset::FULL_SIZE_CORE_COUNT;
use crate::model::Model;
use crate::statistics::format_bytes;
use crate::system;
use crate::testbed::{get_sibling_path, parse_binary_path};
use anyhow::{Result, ensure};
use disk_reads::DiskReads;
use insitu_generator::{
    Fleet, FleetConfig, LogFormat, LogWriter, Manifest, Rotation, Variant, get_current_time,
};
use insitu_query::time::HOUR;
use insitu_testkit::{Answer, LocalCluster, Reference};
use queries::Case;
use std::num::NonZeroU32;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Instant;

/// The smallest fleet that runs all services.
const NODE_COUNT: usize = 9;
/// The indexes of `checkout-2` and `payment-1`.
const MERGED_NODES: Range<usize> = 3..5;
const NODE_NAME: &str = "week";
const MIN_STREAM_COUNT: usize = 11;
const FRESH_INSTALL_NAME: &str = "fresh-install";

#[derive(clap::Args)]
pub struct Arguments {
    /// The binary to measure. Several alternate on the same logs
    #[arg(long = "binary", value_name = "FILE", default_values_os_t = [get_sibling_path("insitu")], value_parser = parse_binary_path)]
    binaries: Vec<PathBuf>,
    /// The number of runs of each binary, each with a new index
    #[arg(long, value_name = "N", default_value_t = 1)]
    repeats: usize,
    /// The length of the logs
    #[arg(long, value_name = "N", default_value = "168")]
    hours: NonZeroU32,
    /// End the logs at the latest time with this hour in UTC, which decides how many hours are in past days. The default is now
    #[arg(long, value_name = "HOUR", value_parser = clap::value_parser!(i64).range(0..24))]
    end_hour: Option<i64>,
    /// Divides the traffic. The number of files stays
    #[arg(long, value_name = "N", default_value = "1")]
    thinning: NonZeroU32,
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// The compression level of the rotated files
    #[arg(long, value_name = "N", default_value_t = Rotation::default().gzip_level)]
    gzip_level: u32,
    /// Run only these cases, by the names in the output
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    only: Vec<String>,
    /// Run the agent and its client on N cores
    #[arg(long, value_name = "N", default_value_t = FULL_SIZE_CORE_COUNT)]
    cores: usize,
    /// Use the logs of an earlier run. If DIR does not exist, write the logs there and keep them
    #[arg(long, value_name = "DIR")]
    logs: Option<PathBuf>,
    /// Where to keep logs and indexes during the run. It must be on the disk of --logs
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    scratch: PathBuf,
}

impl Arguments {
    fn is_selected(&self, name: &str) -> bool {
        self.only.is_empty() || self.only.iter().any(|selected| selected == name)
    }

    fn write_logs(&self, directory: &Path) -> Result<()> {
        let default_config = FleetConfig::default();
        let divisor = MERGED_NODES.len() as f64 * f64::from(self.thinning.get());
        let fleet = Fleet::new(FleetConfig {
            seed: self.seed,
            node_count: NODE_COUNT,
            gigabytes_per_day: default_config.gigabytes_per_day / divisor,
            clock_skew_ms: 0,
            variants: vec![Variant::Realistic],
            ..default_config
        })?;
        let streams = (fleet.streams.iter()).filter(|stream| MERGED_NODES.contains(&stream.node));
        ensure!(
            streams.clone().count() >= MIN_STREAM_COUNT
                && streams
                    .clone()
                    .any(|stream| stream.format == LogFormat::Docker),
            "the nodes {MERGED_NODES:?} need {MIN_STREAM_COUNT} streams, and one in Docker's format"
        );
        let writer = LogWriter {
            nodes: MERGED_NODES,
            rotation: Rotation {
                plain_file_count: 0,
                gzip_level: self.gzip_level,
                ..Rotation::default()
            },
            ..LogWriter::new(&fleet, directory)
        };
        let current_hour = get_current_time() / HOUR;
        let age = (self.end_hour).map_or(0, |hour| (current_hour - hour).rem_euclid(24));
        let until = (current_hour - age) * HOUR;
        writer.write_history(until - i64::from(self.hours.get()) * HOUR..until)?;
        std::fs::create_dir(directory.join(NODE_NAME))?;
        for node in &fleet.nodes[MERGED_NODES] {
            std::fs::rename(
                directory.join(&node.name),
                directory.join(NODE_NAME).join(&node.name),
            )?;
        }
        Ok(())
    }
}

struct Measurement<'a> {
    arguments: &'a Arguments,
    log_directory: &'a Path,
    /// The uncompressed size of the logs.
    byte_count: u64,
    /// To check after the timing, each with the binary that gave it.
    answers: Vec<(&'a Path, &'a Case, Answer)>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    system::ensure_on_disk(&arguments.scratch)?;
    let scratch = tempfile::Builder::new()
        .prefix("insitu-bench-")
        .tempdir_in(&arguments.scratch)?;
    let log_directory = (arguments.logs.clone()).unwrap_or_else(|| scratch.path().join("logs"));
    if !log_directory.try_exists()? {
        arguments.write_logs(&log_directory)?;
    }
    let manifest = Manifest::load(&log_directory)?;
    let byte_count = manifest.byte_count;
    let model = Model::from_manifest(manifest)?;
    let streams = model.fleet.nodes[MERGED_NODES]
        .iter()
        .flat_map(|node| &node.streams);
    println!(
        "{} hours, {} streams, {} files, {} of logs, {} on disk",
        (model.history.end - model.history.start) / HOUR,
        streams.count(),
        system::list_files(&log_directory.join(NODE_NAME))?.len(),
        format_bytes(byte_count as f64),
        format_bytes(system::sum_file_sizes(&log_directory)? as f64)
    );
    let cases = queries::list_cases(&model, MERGED_NODES.start)?;
    let mut fresh_install = queries::create_flagship(&model);
    fresh_install.name = FRESH_INSTALL_NAME;
    fresh_install.query.revisions = true;
    for name in &arguments.only {
        let mut names = cases.iter().chain([&fresh_install]).map(|case| case.name);
        ensure!(
            names.any(|known| known == name),
            "--only: there is no case {name}"
        );
    }

    let all_cores = insitu::list_cores()?;
    system::restrict_cores(arguments.cores)?;
    let mut measurement = Measurement {
        arguments: &arguments,
        log_directory: &log_directory,
        byte_count,
        answers: Vec::new(),
    };
    for binary in std::iter::repeat_n(&arguments.binaries, arguments.repeats).flatten() {
        println!("==== {}", binary.display());
        if arguments.is_selected(FRESH_INSTALL_NAME) {
            let state_directory = tempfile::tempdir_in(scratch.path())?;
            measurement.measure_fresh_install(
                binary,
                &state_directory.path().join("state"),
                &fresh_install,
            )?;
        }
        let state_directory = tempfile::tempdir_in(scratch.path())?;
        let mut cluster =
            measurement.measure_backfill(binary, &state_directory.path().join("state"))?;
        for case in cases.iter().filter(|case| arguments.is_selected(case.name)) {
            let answer = measurement.measure_cold_query(&mut cluster, case)?;
            measurement.answers.push((binary, case, answer));
        }
    }
    system::set_affinity(&all_cores)?;
    measurement.check_answers()
}

impl<'a> Measurement<'a> {
    /// Starts the agent without an index, and with a cold page cache.
    fn start_cluster(
        &self,
        binary: &Path,
        state_directory: &Path,
        settings: &str,
    ) -> Result<LocalCluster> {
        let settings = format!("[index]\nmin_free_space = 0\n{settings}");
        std::fs::write(
            self.log_directory.join(NODE_NAME).join("insitu.toml"),
            settings,
        )?;
        system::evict_files(self.log_directory)?;
        LocalCluster::start_with(binary, self.log_directory, Some(state_directory), &[])
    }

    fn sample_reads(&self, cluster: &LocalCluster) -> Result<DiskReads> {
        DiskReads::sample(self.log_directory, Some(cluster.get_pid(NODE_NAME)?))
    }

    fn measure_fresh_install(
        &mut self,
        binary: &'a Path,
        state_directory: &Path,
        case: &'a Case,
    ) -> Result<()> {
        let reads_before = DiskReads::sample(self.log_directory, None)?;
        let cluster = self.start_cluster(binary, state_directory, "")?;
        let (answer, elapsed) = case.run(&cluster.client)?;
        let page_length = answer.traces.len();
        let first_page =
            (answer.earlier_revisions.iter()).find(|revision| revision.traces.len() >= page_length);
        println!(
            "{}: the newest timelines in {:.3} s, a complete answer in {:.3} s; {}; peak memory {}",
            case.name,
            first_page.unwrap_or(&answer).summary.stats.elapsed_ms / 1e3,
            elapsed.as_secs_f64(),
            self.sample_reads(&cluster)?.subtract(reads_before),
            format_bytes(cluster.read_peak_memory(NODE_NAME)? as f64)
        );
        self.answers.push((binary, case, answer));
        Ok(())
    }

    /// Indexes without a limit on the rate.
    fn measure_backfill(&self, binary: &Path, state_directory: &Path) -> Result<LocalCluster> {
        let cluster = self.start_cluster(binary, state_directory, "backfill_per_second = 0\n")?;
        let start = Instant::now();
        let status = cluster
            .client
            .build_command(&["status", "--wait-indexed"])
            .output()?;
        ensure!(
            status.status.success(),
            "status --wait-indexed failed: {}",
            String::from_utf8_lossy(&status.stderr)
        );
        let index_size =
            system::sum_file_sizes(&cluster.get_node_directory(NODE_NAME).join("index"))?;
        let cpu_time = system::get_cpu_time(cluster.get_pid(NODE_NAME)?)?;
        println!(
            "backfill: {:.1} s on {} cores, {:.0} MB/s per core; index {}, {:.2}% of the logs; peak memory {}",
            start.elapsed().as_secs_f64(),
            self.arguments.cores,
            self.byte_count as f64 / 1e6 / cpu_time.as_secs_f64(),
            format_bytes(index_size as f64),
            100.0 * index_size as f64 / self.byte_count as f64,
            format_bytes(cluster.read_peak_memory(NODE_NAME)? as f64)
        );
        Ok(cluster)
    }

    /// Restarts the agent with a cold page cache. What it reads until it is ready counts as its start.
    fn measure_cold_query(&self, cluster: &mut LocalCluster, case: &Case) -> Result<Answer> {
        let directories = [self.log_directory, &cluster.get_node_directory(NODE_NAME)];
        cluster.kill_agent(NODE_NAME)?;
        directories.into_iter().try_for_each(system::evict_files)?;
        let reads_before = DiskReads::sample(self.log_directory, None)?;
        let start = Instant::now();
        cluster.restart_agent(NODE_NAME)?;
        cluster.wait_until_complete()?;
        cluster.client.wait_until_indexed()?;
        let start_time = start.elapsed();
        let start_reads = self.sample_reads(cluster)?.subtract(reads_before);
        directories.into_iter().try_for_each(system::evict_files)?;

        let pid = cluster.get_pid(NODE_NAME)?;
        let (reads_before, cpu_time_before) =
            (self.sample_reads(cluster)?, system::get_cpu_time(pid)?);
        let (answer, elapsed) = case.run(&cluster.client)?;
        let reads = self.sample_reads(cluster)?.subtract(reads_before);
        println!(
            "{} ({}, {:?}): {:.3} s, {:.3} s computed for the slow disk; CPU {:.2} s; peak memory {}; {:.2}% of the logs read\n  \
             query: {reads}\n  start, {:.2} s: {start_reads}",
            case.name,
            answer.summary.count.total,
            answer.summary.status,
            elapsed.as_secs_f64(),
            elapsed.as_secs_f64().max(reads.compute_slow_disk_seconds()),
            (system::get_cpu_time(pid)? - cpu_time_before).as_secs_f64(),
            format_bytes(cluster.read_peak_memory(NODE_NAME)? as f64),
            100.0 * answer.summary.stats.log_bytes_read as f64 / self.byte_count as f64,
            start_time.as_secs_f64()
        );
        Ok(answer)
    }

    fn check_answers(&self) -> Result<()> {
        let start = Instant::now();
        let reference = Reference::open(self.log_directory)?;
        let mut wrong_count = 0;
        for (binary, case, answer) in &self.answers {
            if let Err(error) = case.check_answer(&reference, answer) {
                println!("{} of {} is wrong: {error:#}", case.name, binary.display());
                wrong_count += 1;
            }
        }
        println!(
            "checked {} answers in {:.1?}",
            self.answers.len(),
            start.elapsed()
        );
        ensure!(wrong_count == 0, "{wrong_count} answers were wrong");
        Ok(())
    }
}
