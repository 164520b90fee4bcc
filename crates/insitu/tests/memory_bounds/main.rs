//! Counts the heap of real agents under generated workloads, each of which must get its answers within the memory limit.
//!
//! This program is also the agents' binary, so it has no test harness. Arguments select workloads by name.

mod allocator;
mod workloads;

use insitu_testkit::{Client, LocalCluster};
use rand::prelude::*;
use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{ExitCode, Stdio};
use workloads::{TestQuery, Workload, generate_workloads};

/// If it is set, this program is `insitu`, and records its peak in that directory.
const PEAK_DIRECTORY_VARIABLE: &str = "INSITU_TEST_PEAK_DIRECTORY";
/// The default of `limits.query_memory`, and a constant for what is not reserved.
const MAX_HEAP_MEBIBYTES: u64 = 160 + 64;

fn main() -> ExitCode {
    if let Some(directory) = std::env::var_os(PEAK_DIRECTORY_VARIABLE) {
        allocator::record_peak(Path::new(&directory));
        return insitu::run_command_line().into();
    }
    let arguments = Vec::from_iter(std::env::args().skip(1));
    if arguments
        .iter()
        .any(|it| it == "--list" || it == "--ignored")
    {
        return ExitCode::SUCCESS;
    }
    let is_name = |text: &&String| text.starts_with(char::is_alphabetic);
    let names = Vec::from_iter(arguments.iter().filter(is_name));
    let seed = std::env::var("INSITU_TEST_SEED").map_or(0, |text| text.parse().unwrap());
    let mut workloads = generate_workloads(&mut StdRng::seed_from_u64(seed));
    workloads
        .retain(|workload| names.is_empty() || names.iter().any(|name| *name == workload.name));
    let failed_count = workloads
        .iter()
        .filter(|workload| !run_workload(workload, seed))
        .count();
    println!(
        "{} passed, {failed_count} failed",
        workloads.len() - failed_count
    );
    ExitCode::from(failed_count as u8)
}

/// Returns whether every agent has kept to the limit.
fn run_workload(workload: &Workload, seed: u64) -> bool {
    let [logs, peaks] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    (workload.shape).write_logs(logs.path(), &mut StdRng::seed_from_u64(seed));
    let variables = [(PEAK_DIRECTORY_VARIABLE, peaks.path().to_str().unwrap())];
    let binary = std::env::current_exe().unwrap();
    let mut cluster =
        LocalCluster::start_with_environment(binary, logs.path(), None, &[], &variables).unwrap();
    cluster.client.binary = env!("CARGO_BIN_EXE_insitu").into();
    cluster.client.stall_timeout = Some("5m");
    cluster.client.wait_until_indexed().unwrap();
    workload.queries.iter().all(|query| {
        std::thread::scope(|scope| {
            for _ in 0..query.concurrency {
                scope.spawn(|| check_answer(&cluster.client, query));
            }
        });
        let read_peak = |node: String| {
            let pid = cluster.get_pid(&node).unwrap().as_raw_pid();
            allocator::read_peak_mebibytes(peaks.path(), pid)
        };
        let peaks = Vec::from_iter(cluster.get_node_names().into_iter().map(read_peak));
        let text = query.arguments.join(" ");
        println!(
            "{}: {} times {text:.80}: {peaks:?} of {MAX_HEAP_MEBIBYTES} MiB",
            workload.name, query.concurrency
        );
        peaks.iter().all(|&peak| peak <= MAX_HEAP_MEBIBYTES)
    })
}

/// A query that a busy node refuses is sent again.
fn check_answer(client: &Client, query: &TestQuery) {
    let mut summaries = std::iter::repeat_with(|| run_query(client, query));
    let summary = summaries
        .find(|summary| summary["status"] != "refused")
        .unwrap();
    let nodes = summary["coverage"]["nodes"].as_array().unwrap();
    assert!(
        (summary["status"] == "complete"
            || (summary["status"] == "truncated" && query.may_be_truncated))
            && summary["count"]["total"] == query.expected_total
            && nodes.iter().all(|node| node["status"] == "complete"),
        "{:?} expects {}: {summary}",
        query.arguments,
        query.expected_total
    );
}

/// Returns the summary.
fn run_query(client: &Client, query: &TestQuery) -> Value {
    let mut command = client.build_command(&query.arguments);
    command.args([
        "--since=all",
        "--timeout=10m",
        "--coordinator=n0",
        "--output=ndjson",
    ]);
    let mut process = command
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let last_line = BufReader::new(process.stdout.take().unwrap())
        .lines()
        .last();
    let status = process.wait().unwrap();
    let last_line =
        last_line.unwrap_or_else(|| panic!("{:?} has ended with {status}", query.arguments));
    serde_json::from_str(&last_line.unwrap()).unwrap()
}
