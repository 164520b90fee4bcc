//! `insitu-bench churn`: an autoscaled fleet of real agents on one machine, under queries, while its machines are
//! replaced and its registrars lose their disks.

mod history;
mod machines;

use crate::connection::Connection;
use crate::processes::enter_namespaces;
use crate::statistics::{Sample, format_bytes, to_milliseconds};
use crate::system::{get_cpu_time, get_peak_memory, read_network_counter};
use crate::testbed::{get_sibling_path, parse_binary_path};
use anyhow::{Context, Result, ensure};
use history::{History, check_summary};
use insitu_model::record::{Status, Summary};
use insitu_model::request::{Operation, Options, Request};
use insitu_query::Micros;
use insitu_query::time::{SECOND, Window, parse_duration};
use machines::{COORDINATOR_SLOT, FIXED_COUNT, Installation, Machine, REGISTRAR_COUNT};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;

const FLAGSHIP: &str =
    "({service:payment retrying} times 2 within 2s) then {service:checkout level:error}";
const MACHINES_PER_DAILY_REPLACEMENT: usize = 10;
const FIRST_WAVE_SIZE: usize = 200;
/// Single departures, each followed by a wait of `CHANGE_PERIOD`.
const MEASURED_CHANGE_COUNT: u32 = 5;
const CHANGE_PERIOD: Duration = Duration::from_secs(1);
const REGISTRAR_OUTAGE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[command(
    after_help = "It needs root or user namespaces, unshare and ip. Each node takes about 12 threads, 15 MB of \
                  memory and 0.5 MB of disk."
)]
pub struct Arguments {
    /// The binary to measure
    #[arg(long, value_name = "FILE", default_value_os_t = get_sibling_path("insitu"), value_parser = parse_binary_path)]
    binary: PathBuf,
    #[arg(long, value_name = "N", default_value_t = 2_000, value_parser = clap::value_parser!(u16).range(70..=5_000))]
    nodes: u16,
    /// A tenth of the machines is replaced for each
    #[arg(long, value_name = "N", default_value_t = 7, value_parser = clap::value_parser!(u16).range(..=10))]
    days: u16,
    /// The machines that are replaced at once
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = clap::value_parser!(u16).range(1..))]
    wave_size: u16,
    /// Leave the registrars running
    #[arg(long)]
    healthy_registrars: bool,
    /// The queries before the churn, and again after it
    #[arg(long, value_name = "N", default_value_t = 20)]
    queries: usize,
    /// The pause after each query
    #[arg(long, value_name = "D", default_value = "500ms", value_parser = parse_duration)]
    pause: Micros,
    /// Long, since all agents share the machine's cores
    #[arg(long, value_name = "D", default_value = "30s", value_parser = parse_duration)]
    stall_timeout: Micros,
    /// Where to keep logs and state during the run
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    scratch: PathBuf,
}

struct Run {
    arguments: Arguments,
    installation: Installation,
    runtime: Runtime,
    connection: Connection,
    /// By slot.
    machines: Vec<Mutex<Option<Machine>>>,
    machine_count: AtomicUsize,
    history: Mutex<History>,
    window: Window,
    /// The flagship's count on all slots.
    full_count: u64,
    started: Instant,
}

pub fn run(arguments: Arguments) -> Result<()> {
    enter_namespaces()?;
    let scratch = tempfile::tempdir_in(&arguments.scratch)?;
    let mut run = Run::start(arguments, scratch.path().canonicalize()?)?;
    let result = run.measure_phases();
    if result.is_err() {
        let log = std::fs::read_to_string(run.installation.directory.join("stderr"))?;
        let lines = Vec::from_iter(log.lines().rev().take(20));
        eprintln!(
            "the agents' last messages, newest first:\n{}",
            lines.join("\n")
        );
    }
    result
}

/// Runs `task` on a thread for each of `slots`.
fn run_for_each<T: Send>(
    slots: &[usize],
    task: impl Fn(usize) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    scope(|scope| {
        let task = &task;
        let threads = Vec::from_iter(slots.iter().map(|&slot| scope.spawn(move || task(slot))));
        threads
            .into_iter()
            .map(|thread| thread.join().expect("the task does not panic"))
            .collect()
    })
}

impl Run {
    fn start(arguments: Arguments, directory: PathBuf) -> Result<Run> {
        let (started, node_count) = (Instant::now(), usize::from(arguments.nodes));
        let installation = Installation::create(&arguments.binary, &directory, node_count)?;
        let runtime = Runtime::new()?;
        let config = installation.get_client_config(true);
        let connection =
            runtime.block_on(async { Connection::new(Some(&config), Options::default()) })?;
        let until = jiff::Timestamp::now().as_microsecond();
        Ok(Run {
            arguments,
            installation,
            runtime,
            connection,
            machines: (0..node_count).map(|_| Mutex::default()).collect(),
            machine_count: node_count.into(),
            history: Mutex::default(),
            window: Window {
                since: until - 7_200 * SECOND,
                until,
            },
            full_count: 0,
            started,
        })
    }

    fn report(&self, text: String) {
        println!("{:4.0} s  {text}", self.started.elapsed().as_secs_f64());
    }

    fn measure_phases(&mut self) -> Result<()> {
        let slots = Vec::from_iter(0..self.machines.len());
        let (fixed_slots, pool_slots) = slots.split_at(FIXED_COUNT);
        run_for_each(fixed_slots, |slot| self.start_machine(slot, slot))?;
        self.installation.announce_machines()?;
        for wave in pool_slots.chunks(FIRST_WAVE_SIZE) {
            run_for_each(wave, |slot| self.start_machine(slot, slot))?;
        }
        self.report(format!("{} agents are ready", slots.len()));
        let summary = self.run_query(&self.connection, build_flagship())?;
        ensure!(
            summary.status == Status::Complete,
            "the first result is {:?}",
            summary.status
        );
        self.full_count = summary.count.total;
        self.report(format!("the flagship has {} matches", self.full_count));
        self.measure_quiet_queries("before the churn")?;
        let mut rng = StdRng::seed_from_u64(1);
        self.measure_churn(&mut rng)?;
        self.measure_quiet_queries("after the churn")?;
        self.measure_single_changes()?;
        self.measure_mass_failure(&mut rng)
    }

    fn start_machine(&self, slot: usize, number: usize) -> Result<String> {
        let mut machine = self.installation.start_machine(slot, number)?;
        machine.wait_until_ready()?;
        let name = machine.name.clone();
        self.history.lock().unwrap().ready.insert(name.clone());
        *self.machines[slot].lock().unwrap() = Some(machine);
        Ok(name)
    }

    fn take_machine(&self, slot: usize) -> Option<Machine> {
        self.machines[slot].lock().unwrap().take()
    }

    fn terminate_machine(&self, slot: usize) -> Result<()> {
        let machine = self.take_machine(slot).context("the slot has no machine")?;
        let name = machine.name.clone();
        self.history.lock().unwrap().leaving.insert(name.clone());
        self.installation.terminate_machine(machine)?;
        self.history.lock().unwrap().left.insert(name);
        Ok(())
    }

    fn run_query(&self, connection: &Connection, operation: Operation) -> Result<Summary> {
        let options = Options {
            limit: Some(100),
            clock_skew: Some(SECOND / 2),
            stall_timeout: Some(self.arguments.stall_timeout),
            ..Options::default()
        };
        let request = Request {
            operation,
            window: self.window,
            options,
        };
        let (mut revisions, result) =
            (self.runtime).block_on(connection.receive_revisions(request, Instant::now()));
        result?;
        Ok(revisions
            .pop()
            .context("the result has no summary")?
            .summary)
    }

    /// Returns its time in milliseconds, after the pause that follows it.
    fn check_flagship(&self) -> Result<(Summary, f64)> {
        let (before, start) = (self.history.lock().unwrap().clone(), Instant::now());
        let summary = self.run_query(&self.connection, build_flagship())?;
        let elapsed = to_milliseconds(start.elapsed());
        let after = self.history.lock().unwrap().clone();
        check_summary(
            &summary,
            (&before, &after),
            (self.machines.len(), self.full_count),
        )?;
        sleep(Duration::from_micros(self.arguments.pause as u64));
        Ok((summary, elapsed))
    }

    fn list_pids(&self, slots: impl IntoIterator<Item = usize>) -> Vec<rustix::process::Pid> {
        let get_pid = |slot: usize| {
            Some(
                self.machines[slot]
                    .lock()
                    .unwrap()
                    .as_ref()?
                    .process
                    .get_pid(),
            )
        };
        slots.into_iter().filter_map(get_pid).collect()
    }

    /// In milliseconds.
    fn sum_cpu_time(&self, slots: impl IntoIterator<Item = usize>) -> Result<f64> {
        let times = self.list_pids(slots).into_iter().map(get_cpu_time);
        Ok(to_milliseconds(times.sum::<Result<_>>()?))
    }

    fn measure_quiet_queries(&self, label: &str) -> Result<()> {
        let cpu_time = self.sum_cpu_time([COORDINATOR_SLOT])?;
        let results = (0..self.arguments.queries).map(|_| self.check_flagship());
        let results = results.collect::<Result<Vec<_>>>()?;
        let cpu_time = (self.sum_cpu_time([COORDINATOR_SLOT])? - cpu_time) / results.len() as f64;
        let peaks = self
            .list_pids(0..self.machines.len())
            .into_iter()
            .map(get_peak_memory);
        let peak = peaks
            .collect::<Result<Vec<_>>>()?
            .into_iter()
            .max()
            .unwrap_or(0);
        self.report(format!(
            "{label}: {}; {cpu_time:.1} ms of the coordinator's CPU each; the largest agent has had {}",
            describe_results(&results),
            format_bytes(peak as f64),
        ));
        Ok(())
    }

    fn measure_churn(&self, rng: &mut StdRng) -> Result<()> {
        let (join_times, results, fault_count) = scope(|scope| {
            let churn = scope.spawn(|| self.replace_machines(rng));
            let is_running = || !churn.is_finished();
            let (results, fault_count) = std::thread::scope(|scope| {
                let faults = scope.spawn(|| self.disturb_registrars(is_running));
                let queries = std::iter::from_fn(|| is_running().then(|| self.check_flagship()));
                (
                    queries.collect::<Result<Vec<_>>>(),
                    faults.join().expect("it does not panic"),
                )
            });
            (
                churn.join().expect("it does not panic"),
                results,
                fault_count,
            )
        });
        let (join_times, results, fault_count) = (join_times?, results?, fault_count?);
        self.report(format!(
            "{} machines replaced, with {fault_count} outages of registrars: {}",
            self.machine_count.load(Relaxed) - self.machines.len(),
            describe_results(&results)
        ));
        self.report(format!(
            "from a wave's start until a random coordinator returns a new machine's lines: {}",
            join_times.format_latencies()
        ));
        Ok(())
    }

    fn replace_machines(&self, rng: &mut StdRng) -> Result<Sample> {
        let slot_count = self.machines.len();
        let count = slot_count * usize::from(self.arguments.days) / MACHINES_PER_DAILY_REPLACEMENT;
        let wave_size = usize::from(self.arguments.wave_size);
        let replace_wave = |_| {
            let slots = (FIXED_COUNT..slot_count).sample(rng, wave_size);
            run_for_each(&slots, |slot| self.terminate_machine(slot))?;
            let start = Instant::now();
            let names = run_for_each(&slots, |slot| {
                self.start_machine(slot, self.machine_count.fetch_add(1, Relaxed))
            })?;
            let config = self.installation.get_client_config(false);
            let connection = (self.runtime)
                .block_on(async { Connection::new(Some(&config), Options::default()) })?;
            let filter = format!("node:{}", names[0]);
            let summary = self.run_query(&connection, Operation::Search { filter, context: 0 })?;
            let mut nodes = summary.coverage.nodes.iter();
            ensure!(
                summary.status != Status::Complete || nodes.any(|node| node.node == names[0]),
                "a complete result lacks {}",
                names[0]
            );
            Ok(match summary.returned {
                0 => f64::INFINITY,
                _ => to_milliseconds(start.elapsed()),
            })
        };
        (0..count.div_ceil(wave_size)).map(replace_wave).collect()
    }

    /// Kills one registrar after another, which returns with its first or an empty disk. Every fourth outage is of a
    /// majority, which keeps its disks. Returns the number of outages.
    fn disturb_registrars(&self, is_running: impl Fn() -> bool) -> Result<usize> {
        let mut snapshots = vec![None; REGISTRAR_COUNT];
        let mut count = 0;
        while !self.arguments.healthy_registrars && is_running() {
            let first_slot = count % REGISTRAR_COUNT;
            let size = if count % 4 == 3 {
                REGISTRAR_COUNT / 2 + 1
            } else {
                1
            };
            let slots = Vec::from_iter((0..size).map(|it| (first_slot + it) % REGISTRAR_COUNT));
            slots.iter().for_each(|&slot| drop(self.take_machine(slot)));
            let name = &self.installation.log_names[first_slot];
            if size == 1 {
                let snapshot =
                    snapshots[first_slot].replace(self.installation.take_snapshot(name)?);
                self.installation
                    .restore_snapshot(name, &snapshot.unwrap_or_default())?;
            }
            sleep(REGISTRAR_OUTAGE);
            run_for_each(&slots, |slot| self.start_machine(slot, slot))?;
            sleep(2 * REGISTRAR_OUTAGE);
            count += 1;
        }
        Ok(count)
    }

    /// The costs of departures, less those of an idle period as long.
    fn measure_single_changes(&self) -> Result<()> {
        let slots = FIXED_COUNT..self.machines.len() - MEASURED_CHANGE_COUNT as usize;
        let read_costs = || {
            anyhow::Ok([
                self.sum_cpu_time(slots.clone())?,
                read_network_counter("OutOctets")? as f64,
            ])
        };
        let (first, start) = (read_costs()?, Instant::now());
        for slot in slots.end..self.machines.len() {
            self.terminate_machine(slot)?;
            sleep(CHANGE_PERIOD);
        }
        let second = read_costs()?;
        sleep(start.elapsed());
        let third = read_costs()?;
        let count = f64::from(MEASURED_CHANGE_COUNT) * slots.len() as f64;
        let [cpu_time, bytes] = [0, 1].map(|it| (2.0 * second[it] - first[it] - third[it]) / count);
        self.report(format!(
            "one change costs an agent {cpu_time:.2} ms of CPU and {} with IP headers, on average",
            format_bytes(bytes)
        ));
        Ok(())
    }

    fn measure_mass_failure(&self, rng: &mut StdRng) -> Result<()> {
        let slots = (FIXED_COUNT..self.machines.len()).sample(rng, self.machines.len() / 3);
        let machines = slots.into_iter().filter_map(|slot| self.take_machine(slot));
        let killed = BTreeSet::from_iter(machines.map(|machine| machine.name));
        // The peers first notice the closed connections, which is no cost of the query.
        sleep(2 * CHANGE_PERIOD);
        for label in ["first", "second"] {
            let cpu_time = self.sum_cpu_time([COORDINATOR_SLOT])?;
            let attempt_count = read_network_counter("ActiveOpens")?;
            let start = Instant::now();
            let (summary, elapsed) = self.check_flagship()?;
            let attempt_count = read_network_counter("ActiveOpens")? - attempt_count;
            let cpu_time = self.sum_cpu_time([COORDINATOR_SLOT])? - cpu_time;
            let idle_count = read_network_counter("ActiveOpens")?;
            sleep(start.elapsed());
            let idle_count = read_network_counter("ActiveOpens")? - idle_count;
            let failed = summary.coverage.list_failed_nodes().into_iter();
            ensure!(
                BTreeSet::from_iter(failed.map(|node| node.node.clone())) == killed,
                "the result does not name exactly the killed nodes"
            );
            self.report(format!(
                "{} killed, {label} flagship: {elapsed:.0} ms, {cpu_time:.0} ms of the coordinator's CPU, \
                 {attempt_count} connection attempts in the fleet, and {idle_count} in as long a time after it",
                killed.len()
            ));
        }
        Ok(())
    }
}

fn build_flagship() -> Operation {
    Operation::Traces {
        pattern: FLAGSHIP.into(),
        aggregate: None,
    }
}

fn describe_results(results: &[(Summary, f64)]) -> String {
    let complete = results.iter().filter(|it| it.0.status == Status::Complete);
    let times = Sample::from_iter(results.iter().map(|it| it.1));
    format!(
        "{} flagships checked, {} complete, {}",
        results.len(),
        complete.count(),
        times.format_latencies()
    )
}
