//! `insitu-bench retention`: days of logs on one node, read from the disk.
//!
//! The node holds the logs of one checkout and one payment replica of an 8-node fleet, each at half the
//! volume. So it has one node's volume, and flagship matches of its own.
//!
//! A second run with the same `--logs` and `--state` only measures, so the disk can be throttled in between.

use crate::dataset::{Dataset, Layout};
use crate::model::{ModelQuery, Step};
use crate::observation::Observation;
use crate::statistics::format_bytes;
use crate::system;
use crate::testbed::{Interface, Testbed, TestbedArguments, collect_latencies};
use anyhow::{Context, Result, ensure};
use insitu_generator::Rotation;
use insitu_query::time::DAY;
use std::path::Path;
use std::time::Duration;

/// The indexes of `checkout-2` and `payment-1`.
const MERGED_NODES: [usize; 2] = [3, 4];

#[derive(clap::Args)]
#[command(mut_arg("history", |argument| argument.help("The length of the logs [default: 7d]")))]
pub struct Arguments {
    #[command(flatten)]
    testbed: TestbedArguments,
    /// The number of cold runs of each query
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    repeats: u32,
    /// The compression level of the rotated files
    #[arg(long, value_name = "N", default_value_t = Rotation::default().gzip_level)]
    gzip_level: u32,
}

pub fn run(mut arguments: Arguments) -> Result<()> {
    let options = &mut arguments.testbed.dataset;
    ensure!(options.fleet.node_count == 8, "--nodes does not apply");
    options.history.get_or_insert(7 * DAY);
    options.fleet.gigabytes_per_day /= MERGED_NODES.len() as f64;
    let rotation = Rotation {
        gzip_level: arguments.gzip_level,
        ..Rotation::default()
    };
    let nodes = Some(MERGED_NODES[0]..MERGED_NODES[1] + 1);
    let dataset = options.prepare_dataset(&Layout {
        rotation,
        nodes,
        ..Layout::default()
    })?;
    system::ensure_on_disk(&dataset.log_directory)?;
    let node = merge_nodes(&dataset)?;
    system::restrict_cores(arguments.testbed.cores)?;
    let mut testbed = arguments.testbed.start_testbed(&dataset)?;
    let size_on_disk = system::sum_file_sizes(&dataset.log_directory)?;
    println!(
        "{} on disk; {}",
        format_bytes(size_on_disk as f64),
        testbed.describe_index(&dataset)?
    );

    let model = &dataset.model;
    let is_on_node = |request: &_| {
        model
            .fleet
            .list_events(request)
            .any(|event| model.fleet.get_stream(&event).node == MERGED_NODES[0])
    };
    let middle = model.history.start.midpoint(model.history.end);
    let request = (0..100)
        .map(|selector| model.find_checkout(middle, selector))
        .find(is_on_node);
    let search_phrase =
        |phrase| ModelQuery::search(Step::new("payment", phrase), model.history.clone());
    let queries = [
        ("flagship", ModelQuery::flagship(model.history.clone())),
        ("absent word", search_phrase("zeppelin")),
        ("phrase", search_phrase("gateway timeout")),
        (
            "trace by ID",
            ModelQuery::trace(
                model,
                request.context("the node has no trace")?,
                model.history.clone(),
            ),
        ),
    ];
    for (name, mut query) in queries {
        // On one node the engine assumes one clock.
        query.query.clock_skew = Some(0);
        measure_cold_query(
            &mut testbed,
            &dataset,
            node,
            name,
            &query,
            arguments.repeats,
        )?;
    }
    Ok(())
}

/// Moves the second node's logs to the first unless an earlier run did, and returns its name.
fn merge_nodes(dataset: &Dataset) -> Result<&str> {
    let names = MERGED_NODES.map(|node| dataset.model.fleet.nodes[node].name.as_str());
    let [target, source] = names.map(|name| dataset.log_directory.join(name));
    if source.try_exists()? {
        for path in system::list_files(&source)? {
            std::fs::rename(&path, target.join(path.strip_prefix(&source)?))?;
        }
        std::fs::remove_dir(source)?;
    }
    Ok(names[0])
}

/// Restarts the agent and evicts its files, so that neither has anything cached.
fn make_cold(testbed: &mut Testbed, node: &str, log_directory: &Path) -> Result<Duration> {
    let directories = [log_directory, &testbed.cluster.get_node_directory(node)];
    testbed.cluster.kill_agent(node)?;
    directories.into_iter().try_for_each(system::evict_files)?;
    let restart_time = testbed.restart_agent(node)?;
    testbed.cluster.client.wait_until_indexed()?;
    testbed.run_query(
        &insitu_testkit::Query::search("*", 0..1),
        Interface::OpenConnection,
    )?;
    directories.into_iter().try_for_each(system::evict_files)?;
    Ok(restart_time)
}

fn measure_cold_query(
    testbed: &mut Testbed,
    dataset: &Dataset,
    node: &str,
    name: &str,
    query: &ModelQuery,
    repeat_count: u32,
) -> Result<()> {
    let mut observations: Vec<Observation> = Vec::new();
    for _ in 0..repeat_count {
        let restart_time = make_cold(testbed, node, &dataset.log_directory)?;
        let pid = testbed.cluster.get_pid(node)?;
        let [calls_before, bytes_before] = system::count_reads(pid)?;
        let requests_before = system::count_disk_reads(&dataset.log_directory);
        observations.push(testbed.run_query(&query.query, Interface::OpenConnection)?);
        let [calls, bytes] = system::count_reads(pid)?;
        // A file system without one block device has no such count.
        let requests = requests_before
            .and_then(|before| Ok(system::count_disk_reads(&dataset.log_directory)? - before));
        eprintln!(
            "  cold restart {restart_time:.2?}; {} read calls, {} disk requests, {} from the disk, peak memory {}",
            calls - calls_before,
            requests.map_or("unknown".to_owned(), |count| count.to_string()),
            format_bytes((bytes - bytes_before) as f64),
            format_bytes(testbed.get_peak_memory()? as f64)
        );
    }
    let warm = testbed.repeat_query(&query.query, Interface::OpenConnection, &observations[0])?;
    for observation in &observations {
        dataset
            .model
            .check_merged(query, observation, &MERGED_NODES)?;
    }
    println!(
        "{name} ({}): cold {} ms, warm {:.1?}",
        warm.count,
        collect_latencies(&observations),
        warm.elapsed
    );
    Ok(())
}
