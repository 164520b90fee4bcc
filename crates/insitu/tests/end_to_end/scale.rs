//! The flagship reads the index and not the logs, and a broad join is spread over the agents.
//!
//! The logs are small by default. `INSITU_TEST_FULL_SIZE=1` gives 8 nodes a full-size hour each (14 GB in
//! `TMPDIR`), and joins a million trace IDs on 200 agents.

use crate::support::{ALL_TIME, FLEET_START, Fixture, read_variable, reserve_machine, write_fleet};
use insitu_generator::{FLAGSHIP_PATTERN, FleetConfig};
use insitu_testkit::Query;
use insitu_testkit::time::{HOUR, MILLISECOND, MINUTE, SECOND, format_time};
use rand::prelude::*;
use std::fs;
use std::path::Path;

fn is_full_size() -> bool {
    read_variable("INSITU_TEST_FULL_SIZE") == Some(1)
}

fn measure_directory(path: &Path) -> u64 {
    let measure_entry = |path: &Path| {
        if path.is_dir() {
            measure_directory(path)
        } else {
            path.metadata().unwrap().len()
        }
    };
    path.read_dir()
        .unwrap()
        .map(|entry| measure_entry(&entry.unwrap().path()))
        .sum()
}

#[test]
fn flagship_counts_and_joins_from_the_index() {
    let _machine = reserve_machine();
    let logs = tempfile::tempdir().unwrap();
    let config = FleetConfig {
        node_count: 8,
        ..FleetConfig::default()
    };
    let window = write_fleet(
        logs.path(),
        config,
        if is_full_size() { HOUR } else { MINUTE },
    );
    let fixture = Fixture::start(logs.path());
    fixture.cluster.client.wait_until_indexed().unwrap();

    let query = Query::traces(FLAGSHIP_PATTERN, window)
        .with_clock_skew(SECOND / 2)
        .with_arguments(&["--explain"]);
    let summary = fixture.check_query(&query).summary;
    assert!(
        summary.count.certain > 0 && summary.count.possible > 0,
        "{:?}",
        summary.count
    );
    let plan = summary.plan.expect("--explain adds a plan");
    let rounds = plan["rounds"]
        .as_array()
        .unwrap()
        .iter()
        .filter(|round| round["round"] != "fetch");
    let bytes_read: Vec<u64> = rounds
        .map(|round| round["stats"]["log_bytes_read"].as_u64().unwrap())
        .collect();
    let log_bytes = measure_directory(logs.path());
    println!(
        "{:?}; {bytes_read:?} of {log_bytes} log bytes read before the fetch; {plan}",
        summary.count
    );
    assert!(!bytes_read.is_empty() && bytes_read.iter().sum::<u64>() < log_bytes / 100);
}

/// Each trace is received on one random node and, unless its number is a multiple of 10, completed on another.
fn write_two_line_traces(directory: &Path, node_count: usize, trace_count: i64) {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut logs = vec![String::new(); node_count];
    for number in 0..trace_count {
        let (time, id) = (
            format_time(FLEET_START + number * MILLISECOND + 1),
            rng.random::<u128>(),
        );
        for message in ["received", "completed"]
            .iter()
            .take(if number % 10 == 0 { 1 } else { 2 })
        {
            logs[rng.random_range(0..node_count)] +=
                &format!("ts={time} trace_id={id:032x} msg={message}\n");
        }
    }
    for (index, log) in logs.iter().enumerate() {
        let node_directory = directory.join(format!("host-{index}"));
        fs::create_dir(&node_directory).unwrap();
        fs::write(node_directory.join("app.log"), log).unwrap();
    }
}

#[test]
fn no_agent_receives_all_trace_ids() {
    let _machine = reserve_machine();
    let (node_count, trace_count) = if is_full_size() {
        (200, 1_200_000)
    } else {
        (25, 300_000)
    };
    let logs = tempfile::tempdir().unwrap();
    write_two_line_traces(logs.path(), node_count, trace_count);
    let fixture = Fixture::start(logs.path());
    fixture.cluster.client.wait_until_indexed().unwrap();

    for (pattern, tenths) in [
        ("{received}", 10),
        ("{received} then {completed}", 9),
        ("{received} and not {completed}", 1),
    ] {
        let summary = fixture
            .check_query(&Query::traces(pattern, ALL_TIME))
            .summary;
        println!("{pattern}: {:?}, {:?}", summary.count, summary.stats);
        assert_eq!(summary.count.total, trace_count as u64 / 10 * tenths);
        // No encoding holds this many random 64-bit fingerprints in fewer than 5 bytes each.
        assert!(summary.stats.max_node_bytes < 5 * trace_count as u64);
    }
}
