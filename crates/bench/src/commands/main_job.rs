//! `insitu-bench main-job`: the flagship query on a local cluster.

use crate::dataset::Layout;
use crate::model::ModelQuery;
use crate::observation::{Observation, format_traffic};
use crate::statistics::{format_bytes, to_milliseconds};
use crate::system;
use crate::testbed::{Interface, Testbed, TestbedArguments, collect_latencies};
use anyhow::{Context, Result};
use insitu_query::time::MILLISECOND;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    testbed: TestbedArguments,
    /// The number of timed queries per interface
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    queries: u32,
    /// Query only through the binary's own CLI, which works with any protocol version
    #[arg(long)]
    cli_only: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let dataset = arguments
        .testbed
        .dataset
        .prepare_dataset(&Layout::default())?;
    let core_count = system::restrict_cores(arguments.testbed.cores)?;
    let testbed = arguments.testbed.start_testbed(&dataset)?;
    // Each window ends 1 ms earlier than the last one, so no two queries are equal.
    let history = &dataset.model.history;
    let queries: Vec<ModelQuery> = (0..=i64::from(arguments.queries))
        .map(|index| ModelQuery::flagship(history.start..history.end - index * MILLISECOND))
        .collect();
    println!(
        "{}\n{} nodes on {core_count} cores",
        queries[0].query,
        dataset.model.fleet.nodes.len()
    );

    let latencies = collect_latencies(&measure_queries(
        &testbed,
        &queries,
        Interface::CommandLine,
    )?);
    println!("CLI wall time: {}", latencies.format_latencies());
    if !arguments.cli_only {
        report_open_connection(&testbed, &queries)?;
    }
    Ok(())
}

/// The first query is a warm-up.
fn measure_queries(
    testbed: &Testbed,
    queries: &[ModelQuery],
    interface: Interface,
) -> Result<Vec<Observation>> {
    let mut observations = queries
        .iter()
        .map(|query| testbed.run_query(&query.query, interface))
        .collect::<Result<Vec<_>>>()?;
    for (query, observation) in queries.iter().zip(&observations) {
        testbed
            .model
            .check(query, observation)
            .with_context(|| query.query.to_string())?;
    }
    Ok(observations.split_off(1))
}

fn report_open_connection(testbed: &Testbed, queries: &[ModelQuery]) -> Result<()> {
    let cpu_time_before = testbed.get_cpu_time()?;
    let observations = measure_queries(testbed, queries, Interface::OpenConnection)?;
    let cpu_time = (testbed.get_cpu_time()? - cpu_time_before) / queries.len() as u32;
    println!(
        "{} matches; all {} answers are right",
        observations[0].count,
        2 * queries.len()
    );
    println!(
        "{}",
        format_traffic(&observations.iter().collect::<Vec<_>>())
    );
    match compare_with_kernel(testbed, queries) {
        Ok(comparison) => println!("{comparison}"),
        Err(error) => eprintln!("warning: no comparison with the kernel's byte counts: {error:#}"),
    }
    println!(
        "agents: {:.1} ms of CPU per query, peak memory {}, index {}",
        to_milliseconds(cpu_time),
        format_bytes(testbed.get_peak_memory()? as f64),
        format_bytes(testbed.get_index_size()? as f64)
    );
    println!(
        "open connection: {}",
        collect_latencies(&observations).format_latencies()
    );
    Ok(())
}

fn compare_with_kernel(testbed: &Testbed, queries: &[ModelQuery]) -> Result<String> {
    let pids = testbed.list_agent_pids()?;
    let received_before = system::count_received_bytes(&pids)?;
    let mut reported_bytes = 0;
    for query in queries {
        reported_bytes += testbed
            .run_query(&query.query, Interface::OpenConnection)?
            .network_bytes;
    }
    let kernel_bytes = system::count_received_bytes(&pids)?.saturating_sub(received_before);
    Ok(format!(
        "the agents' sockets received {:.3} times the reported bytes",
        kernel_bytes as f64 / reported_bytes as f64
    ))
}
