//! One run of one build: indexing, the warm-up, the load under faults, and the check of its answers.

use super::Arguments;
use super::agents::{Agents, Phase, SCAN_USER, USER_COUNT, list_users};
use super::cpu_usage::CpuUsage;
use super::faults::{Faults, update_pauses};
use super::logs::Logs;
use super::roles::{Condition, Roles, VARIANTS};
use crate::commands::load::report::StageReport;
use crate::commands::load::verdict::{Outcome, SickNodes};
use crate::commands::load::{self, Driver};
use crate::statistics::format_bytes;
use crate::system;
use anyhow::Result;
use clap::Parser;
use insitu_generator::get_current_time;
use insitu_query::Micros;
use insitu_query::time::SECOND;
use jiff::Timestamp;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::{Duration, Instant};

/// Between the start of the faults and that of the load, in which restarted agents begin to listen.
const FAULT_LEAD_TIME: Duration = Duration::from_secs(1);
/// How long the faults outlast the load with `--useful-only`.
const USEFUL_ONLY_GRACE: Duration = Duration::from_secs(4);
/// Each of `USER_COUNT` users sends a query this often.
pub const USER_INTERVAL_SECONDS: u64 = 10;

pub struct Measurement<'a> {
    pub arguments: &'a Arguments,
    pub roles: &'a Roles,
    pub logs: &'a Logs<'a>,
    pub binary: &'a Path,
    /// Empty, for credentials and state.
    pub directory: &'a Path,
    pub output_directory: &'a Path,
    pub load_seed: u64,
}

struct Stage {
    user_count: usize,
    outcomes: Vec<Outcome>,
    cpu_table: String,
}

/// Sets the flag when it is dropped, also after an error.
struct FlagGuard<'a>(&'a AtomicBool);

impl Drop for FlagGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Measurement<'_> {
    /// Prints and returns the report of each stage.
    pub fn run(&self) -> Result<Vec<StageReport>> {
        let is_stopped = &AtomicBool::new(false);
        let rotation_time = &AtomicI64::new(Micros::MAX);
        let (model, stages) = std::thread::scope(|scope| {
            let guard = FlagGuard(is_stopped);
            let writers = Vec::from_iter(self.roles.list_nodes().map(|node| {
                scope.spawn(move || self.logs.write_live(node, is_stopped, rotation_time))
            }));
            let result = self.run_cluster(rotation_time);
            drop(guard);
            for writer in writers {
                writer.join().expect("a log writer does not panic")?;
            }
            result
        })?;
        let list_names = |conditions: &[Condition]| {
            let nodes =
                (conditions.iter()).flat_map(|&condition| self.roles.list_sick_nodes(condition));
            nodes
                .map(|&node| self.roles.get_name(node).to_owned())
                .collect()
        };
        let sick_nodes = SickNodes {
            faulty: list_names(&[Condition::Pauses, Condition::HungDisk]),
            slow: list_names(&[
                Condition::Unindexed,
                Condition::Flood,
                Condition::SlowDisks,
                Condition::PacketLoss,
            ]),
        };
        let mut records = std::fs::File::create(self.output_directory.join("records.ndjson"))?;
        let duration = self.arguments.get_duration();
        let mut reports = Vec::new();
        for stage in stages {
            let report = StageReport::new(
                &model,
                &sick_nodes,
                stage.user_count,
                duration,
                stage.outcomes,
            );
            report.print();
            println!("{}", stage.cpu_table);
            report.write_records(&mut records)?;
            reports.push(report);
        }
        load::report::print_throughput(&reports);
        Ok(reports)
    }

    fn parse_load_arguments(&self, agents: &Agents, options: &[String]) -> Result<load::Arguments> {
        let common_options = [
            "load".to_owned(),
            "--live".to_owned(),
            "--no-warm-up".to_owned(),
            format!("--variant={VARIANTS}"),
            format!("--nodes={}", self.roles.list_nodes().len()),
            format!(
                "--since={}",
                Timestamp::from_microsecond(self.logs.get_since())?
            ),
        ];
        let configs = list_users()
            .map(|user| format!("--config={}", agents.get_client_config(&user).display()));
        let words = (common_options.into_iter().chain(configs)).chain(options.iter().cloned());
        Ok(load::Arguments::try_parse_from(words)?)
    }

    fn run_cluster(&self, rotation_time: &AtomicI64) -> Result<(crate::model::Model, Vec<Stage>)> {
        let Measurement {
            arguments, roles, ..
        } = *self;
        let setup_start = Instant::now();
        let mut agents = Agents::new(
            roles,
            self.logs,
            self.binary,
            self.directory,
            self.output_directory,
            arguments.cpu_slowdown,
        )?;
        agents.restart_all(Phase::Indexing)?;
        let indexing_time = setup_start.elapsed();
        agents.restart_all(Phase::Measurement)?;
        println!(
            "indexed in {indexing_time:.1?}, restarted in {:.1?}",
            setup_start.elapsed() - indexing_time
        );

        let duration = arguments.get_duration();
        let (user_counts, interval_seconds) = match &arguments.rates[..] {
            [] => (&[USER_COUNT][..], USER_INTERVAL_SECONDS),
            rates => (rates, 1),
        };
        let mut options = vec![
            format!("--users={}", user_counts.iter().max().unwrap_or(&1)),
            format!("--interval={interval_seconds}s"),
            format!("--duration={}s", duration.as_secs()),
            format!("--timeout={}s", arguments.get_timeout_seconds()),
            format!("--load-seed={}", self.load_seed),
        ];
        if roles.has_condition(Condition::Scans) {
            options.push(format!(
                "--scan-config={}",
                agents.get_client_config(SCAN_USER).display()
            ));
        }
        options.extend(arguments.load_options.iter().cloned());
        let load_arguments = self.parse_load_arguments(&agents, &options)?;
        // Loads each agent's tables and tuples, as earlier queries would have.
        let warm_up_options = [
            "--users=4",
            "--interval=1s",
            "--duration=3s",
            "--load-seed=0",
        ]
        .map(String::from);
        let warm_up_arguments = self.parse_load_arguments(&agents, &warm_up_options)?;
        let model = load_arguments.load_model()?;

        system::set_affinity(&roles.client_cpus)?;
        let runtime = tokio::runtime::Runtime::new()?;
        runtime.block_on(async {
            Driver::connect(&warm_up_arguments, &model)
                .await?
                .run_stage(4)
                .await;
            anyhow::Ok(())
        })?;
        let mut driver = runtime.block_on(Driver::connect(&load_arguments, &model))?;
        let mut faults = Some(Faults::start(&mut agents)?);
        std::thread::sleep(FAULT_LEAD_TIME);
        if roles.has_condition(Condition::Rotation) {
            let delay = duration.mul_f64(arguments.rotation_phase).as_secs() as Micros * SECOND;
            rotation_time.store(get_current_time() + delay, Ordering::Relaxed);
        }
        let mut stages = Vec::new();
        let stage_result = user_counts.iter().try_for_each(|&user_count| {
            let query_count =
                (user_count as u64 * duration.as_secs()) as f64 / interval_seconds as f64;
            let is_done = AtomicBool::new(false);
            std::thread::scope(|scope| {
                let supervisor = scope
                    .spawn(|| self.supervise_stage(&agents, &mut faults, query_count, &is_done));
                let guard = FlagGuard(&is_done);
                let outcomes = runtime.block_on(driver.run_stage(user_count));
                drop(guard);
                stages.push(Stage {
                    user_count,
                    outcomes,
                    cpu_table: supervisor.join().expect("the supervisor does not panic")?,
                });
                anyhow::Ok(())
            })
        });
        // An agent cannot exit while it waits for the hung disk.
        faults.map(|faults| faults.stop(&agents)).transpose()?;
        stage_result?;
        drop(driver);
        system::set_affinity(&roles.all_cpus)?;
        agents.processes.clear();
        agents.mirror = None;
        let byte_count =
            system::sum_file_sizes(&self.logs.directory)? + system::sum_file_sizes(self.directory)?;
        println!("{} on disk", format_bytes(byte_count as f64));
        Ok((model, stages))
    }

    /// Drives the pauses until `is_done`. Returns the CPU table of the time in which queries were sent.
    fn supervise_stage(
        &self,
        agents: &Agents,
        faults: &mut Option<Faults>,
        query_count: f64,
        is_done: &AtomicBool,
    ) -> Result<String> {
        let duration = self.arguments.get_duration();
        let start = Instant::now();
        let mut usage = CpuUsage::start(agents)?;
        let mut cpu_table = String::new();
        for elapsed in (1..).map(Duration::from_secs) {
            if elapsed > duration && is_done.load(Ordering::Relaxed) {
                break;
            }
            std::thread::sleep(elapsed.saturating_sub(start.elapsed()));
            if self.arguments.useful_only && elapsed == duration + USEFUL_ONLY_GRACE {
                faults
                    .take()
                    .map(|faults| faults.stop(agents))
                    .transpose()?;
                break;
            }
            update_pauses(agents, elapsed)?;
            if elapsed <= duration {
                usage.sample_threads(agents)?;
            }
            if elapsed == duration {
                cpu_table = usage.format_table(agents, query_count)?;
            }
        }
        Ok(cpu_table)
    }
}
