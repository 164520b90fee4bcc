//! A stalled node is named, costs only its own data, and is included again when it recovers.
//!
//! Nothing here asserts a latency. With `--nocapture`, each stall prints the slowest query's wall time.

use crate::support::{BINARY, Fixture, reserve_machine, write_fleet};
use insitu_generator::{FLAGSHIP_PATTERN, FleetConfig};
use insitu_testkit::time::{Micros, SECOND};
use insitu_testkit::{
    Answer, Client, FuseMirror, LocalCluster, Query, Reference, skip_test, wait_until,
};
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

fn write_logs(directory: &Path, node_count: usize) -> Range<Micros> {
    let config = FleetConfig {
        node_count,
        gigabytes_per_day: 1.0,
        failure_scale: 100.0,
        ..FleetConfig::default()
    };
    write_fleet(directory, config, 20 * SECOND)
}

/// The first query leaves the plan to the cluster. The others use relays and make every node an owner, which a
/// cluster this small would not do by itself.
fn build_queries(window: &Range<Micros>, node_count: usize) -> Vec<Query> {
    let owners = format!("--plan-owner-count={node_count}");
    let plan = [
        owners.as_str(),
        "--plan-flat-fan-out=false",
        "--plan-direct-shuffle=false",
    ];
    let flagship = Query::traces(FLAGSHIP_PATTERN, window.clone())
        .with_limit(Some(10))
        .with_clock_skew(SECOND / 2);
    vec![
        flagship.clone(),
        flagship
            .with_arguments(&plan)
            .with_arguments(&["--plan-semi-join=sorted-set"]),
        Query::traces("{level:info} times 2", window.clone())
            .with_limit(Some(10))
            .with_clock_skew(0)
            .with_arguments(&plan),
        Query::search("level>=info", window.clone()).with_arguments(&plan),
        Query::search("level>=warn", window.clone())
            .with_limit(None)
            .with_arguments(&plan),
    ]
}

/// Starts all queries at once, so that none knows of a stall from another. Also returns the longest wall time.
fn run_queries(client: &Client, queries: &[Query]) -> (Vec<Answer>, Duration) {
    let start = Instant::now();
    let answers: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = queries
            .iter()
            .map(|query| scope.spawn(|| client.run_query(query)))
            .collect();
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap().unwrap())
            .collect()
    });
    (answers, start.elapsed())
}

fn check_queries(client: &Client, reference: &Reference, queries: &[Query]) -> Duration {
    check_answers(reference, queries, run_queries(client, queries))
}

fn check_answers(
    reference: &Reference,
    queries: &[Query],
    (answers, elapsed): (Vec<Answer>, Duration),
) -> Duration {
    for (query, answer) in queries.iter().zip(&answers) {
        reference.check(query, answer).unwrap();
    }
    elapsed
}

/// `set_stalled` starts and ends the fault.
fn check_stall(
    client: &Client,
    reference: &Reference,
    queries: &[Query],
    nodes: &[String],
    set_stalled: impl Fn(bool),
) {
    let healthy = check_queries(client, reference, queries);
    set_stalled(true);
    let stalled_runs = [0; 2].map(|_| run_queries(client, queries));
    set_stalled(false);
    let start = Instant::now();
    let is_recovered = || {
        Ok(client
            .run_query(&queries[0])?
            .get_uncovered_nodes()
            .is_empty())
    };
    wait_until(
        "the nodes are included again",
        Duration::from_secs(30),
        is_recovered,
    )
    .unwrap();
    let recovery = start.elapsed();
    check_queries(client, reference, queries);
    // The reference reads the logs of missing nodes too, which it cannot do while their disk hangs.
    let without_nodes = reference.with_missing_nodes(nodes);
    let [first, second] = stalled_runs.map(|run| check_answers(&without_nodes, queries, run));
    println!(
        "{nodes:?}: healthy {healthy:.2?}, stalled {first:.2?}, known suspect {second:.2?}, recovery {recovery:.2?}"
    );
}

fn check_pause(fixture: &Fixture, client: &Client, queries: &[Query], nodes: &[String]) {
    check_stall(client, &fixture.reference, queries, nodes, |is_stalled| {
        for node in nodes {
            if is_stalled {
                fixture.cluster.pause_agent(node)
            } else {
                fixture.cluster.resume_agent(node)
            }
            .unwrap();
        }
    });
}

#[test]
fn paused_node_in_any_role_is_named() {
    let _machine = reserve_machine();
    let logs = tempfile::tempdir().unwrap();
    let queries = build_queries(&write_logs(logs.path(), 9), 9);
    let fixture = Fixture::start_for_stalls(logs.path());
    let nodes = fixture.cluster.get_node_names();
    // With a fixed coordinator, pausing every other node in turn reaches each relay and each leaf.
    let client = fixture
        .cluster
        .client
        .with_coordinators(&nodes[..1])
        .unwrap();
    for node in nodes[1..].chunks(1) {
        check_pause(&fixture, &client, &queries, node);
    }
    // Whichever of two coordinators the client prefers, one of these pauses hits it.
    let client = fixture
        .cluster
        .client
        .with_coordinators(&nodes[..2])
        .unwrap();
    for node in nodes[..2].chunks(1) {
        check_pause(&fixture, &client, &queries, node);
    }
}

#[test]
fn ten_paused_nodes_are_named() {
    let _machine = reserve_machine();
    let logs = tempfile::tempdir().unwrap();
    let queries = build_queries(&write_logs(logs.path(), 36), 36);
    let fixture = Fixture::start_for_stalls(logs.path());
    // While 36 agents index on two cores, one may be named without a fault (journal/design/priority.md).
    fixture.cluster.client.wait_until_indexed().unwrap();
    for nodes in fixture.cluster.get_node_names().chunks_exact(10) {
        check_pause(&fixture, &fixture.cluster.client, &queries, nodes);
    }
}

#[test]
fn hung_disk_under_a_live_agent_is_named() {
    let _machine = reserve_machine();
    let (logs, disk) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let queries = build_queries(&write_logs(logs.path(), 8), 8);
    let nodes = [String::from("payment-1")];
    let (mount_point, source) = (logs.path().join(&nodes[0]), disk.path().join("logs"));
    fs::rename(&mount_point, &source).unwrap();
    fs::create_dir(&mount_point).unwrap();
    let mirror = match FuseMirror::mount(&source, &mount_point) {
        Ok(mirror) => mirror,
        Err(error) => return skip_test("fuse", &format!("cannot mount with bindfs: {error}")),
    };
    let cluster = LocalCluster::start(BINARY, logs.path()).unwrap();
    let reference = Reference::open(logs.path()).unwrap();
    // The second client makes the node with the hung disk coordinate.
    let others = ["gateway-1".to_string()];
    for coordinators in [&others, &nodes] {
        let client = cluster.client.with_coordinators(coordinators).unwrap();
        check_stall(&client, &reference, &queries, &nodes, |is_stalled| {
            mirror.set_hung(is_stalled)
        });
    }
}

#[test]
fn busy_cores_make_no_node_missing() {
    struct StopOnDrop<'a>(&'a AtomicBool);
    impl Drop for StopOnDrop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }

    let _machine = reserve_machine();
    let logs = tempfile::tempdir().unwrap();
    let mut queries = build_queries(&write_logs(logs.path(), 16), 16);
    queries.push(Query::search(
        r#"~"\d{3}[a-f]{5}""#,
        queries[0].window.clone(),
    ));
    let fixture = Fixture::start_for_stalls(logs.path());
    let is_stopped = AtomicBool::new(false);
    thread::scope(|scope| {
        let _stop = StopOnDrop(&is_stopped);
        for _ in 0..2 * thread::available_parallelism().unwrap().get() {
            scope.spawn(|| {
                while !is_stopped.load(Ordering::Relaxed) {
                    std::hint::spin_loop();
                }
            });
        }
        for _ in 0..4 {
            println!(
                "busy cores: {:.2?}",
                check_queries(&fixture.cluster.client, &fixture.reference, &queries)
            );
        }
    });
}
