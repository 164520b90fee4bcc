//! The flagship reads the index and not the logs, and a broad join is spread over the agents.
//!
//! The logs are small by default. `INSITU_TEST_FULL_SIZE=1` gives 8 nodes a full-size hour each (14 GB in
//! `TMPDIR`), and joins a million trace IDs on 200 agents.

use crate::support::{Fixture, read_variable, reserve_machine, write_fleet};
use insitu_generator::{FLAGSHIP_PATTERN, FleetConfig};
use insitu_testkit::Query;
use insitu_testkit::time::{HOUR, MINUTE, SECOND};
use std::path::Path;

fn is_full_size() -> bool {
    read_variable("INSITU_TEST_FULL_SIZE") == Some(1)
}

fn measure_directory(path: &Path) -> u64 {
    let measure_entry =
        |path: &Path| if path.is_dir() { measure_directory(path) } else { path.metadata().unwrap().len() };
    path.read_dir().unwrap().map(|entry| measure_entry(&entry.unwrap().path())).sum()
}

#[test]
fn flagship_counts_and_joins_from_the_index() {
    let _machine = reserve_machine();
    let logs = tempfile::tempdir().unwrap();
    let config = FleetConfig { node_count: 8, ..FleetConfig::default() };
    let window = write_fleet(logs.path(), config, if is_full_size() { HOUR } else { MINUTE });
    let fixture = Fixture::start(logs.path());
    fixture.cluster.client.wait_until_indexed().unwrap();

    let query =
        Query::traces(FLAGSHIP_PATTERN, window).with_clock_skew(SECOND / 2).with_arguments(&["--explain"]);
    let summary = fixture.check_query(&query).summary;
    assert!(summary.count.certain > 0 && summary.count.possible > 0, "{:?}", summary.count);
    let plan = summary.plan.expect("--explain adds a plan");
    let rounds = plan["rounds"].as_array().unwrap().iter().filter(|round| round["round"] != "fetch");
    let bytes_read: Vec<u64> = rounds.map(|round| round["log_bytes_read"].as_u64().unwrap()).collect();
    let log_bytes = measure_directory(logs.path());
    println!("{:?}; {bytes_read:?} of {log_bytes} log bytes read before the fetch; {plan}", summary.count);
    assert!(!bytes_read.is_empty() && bytes_read.iter().sum::<u64>() < log_bytes / 100);
}

#[test]
fn no_agent_receives_all_trace_ids() {
    let _machine = reserve_machine();
    let (node_count, duration, min_trace_count) =
        if is_full_size() { (200, HOUR, 1_000_000) } else { (25, 30 * MINUTE, 100_000) };
    let logs = tempfile::tempdir().unwrap();
    let config = FleetConfig { node_count, gigabytes_per_day: 1.0, ..FleetConfig::default() };
    let window = write_fleet(logs.path(), config, duration);
    let fixture = Fixture::start(logs.path());
    fixture.cluster.client.wait_until_indexed().unwrap();

    for pattern in ["{service:gateway}", "{service:gateway} and {not service:gateway}"] {
        let summary =
            fixture.check_query(&Query::traces(pattern, window.clone()).with_limit(Some(5))).summary;
        println!("{pattern}: {:?}, {:?}", summary.count, summary.stats);
        assert!(summary.count.total >= min_trace_count);
        // No encoding holds this many random 64-bit fingerprints in fewer than 5 bytes each.
        assert!(summary.stats.max_node_bytes < 5 * summary.count.total);
    }
}
