//! `insitu-bench host`: what one agent costs the server that it runs on.

use crate::dataset::Layout;
use crate::observation::Observation;
use crate::statistics::{Sample, format_bytes, to_milliseconds};
use crate::system;
use crate::testbed::{Interface, Testbed, TestbedArguments};
use anyhow::{Context, Result, ensure};
use insitu_generator::{Fleet, LogWriter, Rotation, get_current_time};
use insitu_query::Micros;
use insitu_query::time::parse_duration;
use insitu_testkit::Query;
use insitu_testkit::answer::Status;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

const OVERLOAD_CLIENT_COUNT: usize = 64;
const OVERLOAD_ROUND_COUNT: usize = 5;
const OVERLOAD_ROUND_DURATION: Duration = Duration::from_secs(4);
/// One line at this interval is about 40 GB a day.
const WRITE_INTERVAL: Duration = Duration::from_micros(580);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    testbed: TestbedArguments,
    /// The service whose first node is measured
    #[arg(long, value_name = "NAME", default_value = "checkout")]
    service: String,
    /// How long to measure the indexing of live logs. It should span several index segments
    #[arg(long, value_name = "D", default_value = "5m", value_parser = parse_duration)]
    live_duration: Micros,
}

pub fn run(mut arguments: Arguments) -> Result<()> {
    arguments.testbed.dataset.logs = None;
    let fleet = Fleet::new(arguments.testbed.dataset.fleet.clone())?;
    let stream = fleet
        .streams
        .iter()
        .find(|stream| stream.service == arguments.service);
    let node = stream
        .with_context(|| format!("the fleet has no service {:?}", arguments.service))?
        .node;
    let nodes = Some(node..node + 1);
    let compressed = arguments.testbed.dataset.prepare_dataset(&Layout {
        nodes: nodes.clone(),
        ..Layout::compressed()
    })?;
    // Without rotation, no compression competes with the agent.
    let rotation = Rotation {
        interval_seconds: u32::MAX,
        ..Rotation::default()
    };
    let plain = arguments.testbed.dataset.prepare_dataset(&Layout {
        until: get_current_time(),
        rotation,
        nodes,
    })?;
    system::restrict_cores(arguments.testbed.cores)?;

    println!(
        "gzip: {}",
        arguments
            .testbed
            .start_testbed(&compressed)?
            .describe_index(&compressed)?
    );
    let mut testbed = arguments.testbed.start_testbed(&plain)?;
    println!("plain: {}", testbed.describe_index(&plain)?);
    let writer = LogWriter {
        nodes: node..node + 1,
        rotation,
        ..LogWriter::new(&fleet, &plain.log_directory)
    };
    report_live_indexing(
        &testbed,
        &writer,
        Duration::from_micros(arguments.live_duration as u64),
    )?;
    let name = &fleet.nodes[node].name;
    report_overload(
        &mut testbed,
        name,
        &plain.log_directory.join(name).join("probe.log"),
    )
}

fn report_live_indexing(testbed: &Testbed, writer: &LogWriter, duration: Duration) -> Result<()> {
    let is_stopped = AtomicBool::new(false);
    let measure = || -> Result<Duration> {
        // The writer first catches up with the time that the backfill took.
        std::thread::sleep(Duration::from_secs(2));
        let cpu_time_before = testbed.get_cpu_time()?;
        std::thread::sleep(duration);
        Ok(testbed.get_cpu_time()? - cpu_time_before)
    };
    let since = testbed.model.history.end;
    let cpu_time = std::thread::scope(|scope| {
        let writing = scope.spawn(|| writer.write_live(since, &is_stopped));
        let cpu_time = measure();
        is_stopped.store(true, Ordering::Relaxed);
        writing.join().expect("the writer does not panic")?;
        cpu_time
    })?;
    println!(
        "live indexing: {:.2}% of a core, memory {}",
        100.0 * cpu_time.div_duration_f64(duration),
        format_bytes(system::get_resident_memory(testbed.list_agent_pids()?[0])? as f64)
    );
    Ok(())
}

/// Alternates between an overloaded agent and none, and times a log writer on the same cores.
fn report_overload(testbed: &mut Testbed, node: &str, probe_path: &Path) -> Result<()> {
    let mut probe = File::options().create(true).append(true).open(probe_path)?;
    let (mut loaded_times, mut unloaded_times, mut restart_times) =
        (Vec::new(), Vec::new(), Vec::new());
    let mut status_counts = BTreeMap::new();
    let mut peak_memory = 0;
    let queries = prepare_overload_queries(testbed)?;
    for _ in 0..OVERLOAD_ROUND_COUNT {
        std::thread::scope(|scope| -> Result<()> {
            let writing = scope.spawn(|| time_writes(&mut probe));
            for status in testbed
                .runtime
                .block_on(overload_agent(testbed, &queries))?
            {
                *status_counts.entry(status).or_insert(0) += 1;
            }
            loaded_times.extend(writing.join().expect("the writer does not panic")?);
            Ok(())
        })?;
        peak_memory = testbed.get_peak_memory()?.max(peak_memory);
        testbed.cluster.kill_agent(node)?;
        unloaded_times.extend(time_writes(&mut probe)?);
        restart_times.push(to_milliseconds(testbed.restart_agent(node)?));
    }
    println!(
        "overload by {OVERLOAD_CLIENT_COUNT} clients: {status_counts:?}, peak memory {}",
        format_bytes(peak_memory as f64)
    );
    let [loaded, unloaded] = [loaded_times, unloaded_times].map(Sample::from_iter);
    for (label, times) in [("an overloaded agent", &loaded), ("no agent", &unloaded)] {
        println!(
            "write() with {label}: p50 {:.1} µs, p99 {:.1} µs, max {:.0} µs",
            times.get_median(),
            times.get_percentile(99),
            times.get_max()
        );
    }
    println!(
        "p99 ratio {:.2}",
        loaded.get_percentile(99) / unloaded.get_percentile(99)
    );
    println!(
        "restart to first answer: {} ms",
        Sample::from_iter(restart_times)
    );
    Ok(())
}

/// A scan, a broad join and a cheap search, each with its answer from the unloaded agent.
fn prepare_overload_queries(testbed: &Testbed) -> Result<Vec<(Query, Observation)>> {
    let window = || testbed.model.history.clone();
    let queries = [
        Query::search("*c0ffee*", window()),
        Query::traces("{status:200} and {level:debug}", window()),
        Query::search("level:error", window()),
    ];
    queries
        .iter()
        .map(|query| {
            Ok((
                query.clone(),
                testbed.run_query(query, Interface::OpenConnection)?,
            ))
        })
        .collect()
}

/// Each client repeats one of `queries` for one round. Returns the answers' statuses.
async fn overload_agent(
    testbed: &Testbed<'_>,
    queries: &[(Query, Observation)],
) -> Result<Vec<Status>> {
    let deadline = Instant::now() + OVERLOAD_ROUND_DURATION;
    let mut clients = JoinSet::new();
    for (query, expected) in queries.iter().cycle().take(OVERLOAD_CLIENT_COUNT) {
        let (connection, query, expected) =
            (testbed.connection.clone(), query.clone(), expected.clone());
        clients.spawn(async move {
            let mut statuses = Vec::new();
            while let Ok(result) = tokio::time::timeout_at(
                deadline.into(),
                connection.run_query(&query, Instant::now()),
            )
            .await
            {
                let observation = result?;
                ensure!(
                    observation.status != Status::Complete
                        || observation.has_same_results(&expected),
                    "{query} gave other results under overload"
                );
                statuses.push(observation.status);
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            Ok(statuses)
        });
    }
    Ok(clients
        .join_all()
        .await
        .into_iter()
        .collect::<Result<Vec<_>>>()?
        .concat())
}

/// Appends one line per `write` call for one round, and returns each call's time in microseconds.
fn time_writes(file: &mut File) -> Result<Vec<f64>> {
    let start = Instant::now();
    let mut times = Vec::new();
    while start.elapsed() < OVERLOAD_ROUND_DURATION {
        let line = format!(
            "time={:.6} level=info msg=\"probe {:0215}\"\n",
            jiff::Timestamp::now(),
            times.len()
        );
        let write_start = Instant::now();
        file.write_all(line.as_bytes())?;
        times.push(write_start.elapsed().as_secs_f64() * 1e6);
        std::thread::sleep(WRITE_INTERVAL);
    }
    Ok(times)
}
