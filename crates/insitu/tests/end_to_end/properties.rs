//! A real cluster satisfies the oracle over random logs, queries and plans.
//!
//! `INSITU_TEST_SEEDS=100..200` selects other seeds.

use crate::support::{ALL_TIME, BINARY, LONG_STALL_TIMEOUT, read_variable, share_machine};
use anyhow::{Context, Result, anyhow, ensure};
use insitu_testkit::answer::Line;
use insitu_testkit::random::{
    RandomLogs, draw_call_query, draw_linked_query, draw_plan, draw_query,
};
use insitu_testkit::time::{MINUTE, Micros};
use insitu_testkit::{Client, LocalCluster, Operation, Query, Reference};
use rand::prelude::*;
use std::collections::BTreeSet;
use std::io::Write;
use std::ops::Range;
use std::panic::catch_unwind;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

const STAGE_COUNT: usize = 3;
const QUERIES_PER_CHECK: usize = 10;
const MAX_CONCURRENT_SEEDS: usize = 4;

/// A kind of logs, and the queries for it.
#[derive(Clone, Copy)]
struct Workload {
    create_logs: fn(&mut StdRng, &Path) -> Result<RandomLogs>,
    draw_query: fn(&mut StdRng, &RandomLogs) -> Query,
}

const PLAIN: Workload = Workload {
    create_logs: RandomLogs::create,
    draw_query,
};
const LINKED: Workload = Workload {
    create_logs: RandomLogs::create_linked,
    draw_query: draw_linked_query,
};
const CALLS: Workload = Workload {
    draw_query: draw_call_query,
    ..PLAIN
};
const LINKED_CALLS: Workload = Workload {
    draw_query: draw_call_query,
    ..LINKED
};
const HANDLERS: Workload = Workload {
    create_logs: RandomLogs::create_with_handlers,
    draw_query: |rng, _| {
        let (level, count) = (["warn", "error"].choose(rng), rng.random_range(2..=3));
        let pattern = format!("{{level>={}}} times {count}", level.unwrap());
        Query::traces(&pattern, ALL_TIME).with_limit(None)
    },
};
const BROAD_CALLS: Workload = Workload {
    draw_query: |rng, logs| plan_as_broad(draw_call_query(rng, logs)),
    ..PLAIN
};
const BROAD: Workload = Workload {
    draw_query: |rng, logs| plan_as_broad(draw_query(rng, logs)),
    ..PLAIN
};
const BROAD_LINKED: Workload = Workload {
    draw_query: |rng, logs| plan_as_broad(draw_linked_query(rng, logs)),
    ..LINKED
};

/// Gives a pattern the plan of a broad one, which adds a revision for the newest range.
fn plan_as_broad(query: Query) -> Query {
    match query.operation {
        Operation::Traces { .. } => query.with_arguments(&["--plan-broad-tuple-count=1"]),
        _ => query,
    }
}

fn get_seeds() -> Range<u64> {
    let text = read_variable("INSITU_TEST_SEEDS").unwrap_or_else(|| String::from("0..12"));
    let (start, end) = text
        .split_once("..")
        .expect("INSITU_TEST_SEEDS is START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn random_queries_equal_the_reference() {
    check_seeds(|seed, directory| check_random_queries(seed, directory, PLAIN));
}

#[test]
fn random_linked_queries_equal_the_reference() {
    check_seeds(|seed, directory| check_random_queries(seed, directory, LINKED));
}

#[test]
fn random_calls_equal_the_reference() {
    check_seeds(|seed, directory| match seed % 6 {
        0 | 1 => check_random_queries(seed, directory, CALLS),
        2 => check_random_queries(seed, directory, LINKED_CALLS),
        3 => check_revisions(seed, directory, CALLS),
        4 => check_revisions(seed, directory, BROAD_CALLS),
        _ => check_revisions(seed, directory, LINKED_CALLS),
    });
}

fn check_two_handlers(seed: u64, directory: &Path) -> Result<u64> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut logs = create_logs(rng, directory, HANDLERS)?;
    logs.write_until(Micros::MAX)?;
    let (cluster, reference) = (start_cluster(directory)?, logs.create_reference()?);
    let query = (HANDLERS.draw_query)(rng, &logs);
    let answer = cluster.client.run_query(&query)?;
    reference.check(&query, &answer)?;
    Ok(answer.summary.returned)
}

#[test]
fn random_records_of_two_handlers_equal_the_reference() {
    check_seeds(check_two_handlers);
}

#[test]
#[should_panic(expected = "first_error is on")]
fn known_issue_2291_first_errors_of_seed_37_satisfy_the_oracle() {
    let _machine = share_machine();
    let directory = tempfile::tempdir().unwrap();
    check_two_handlers(37, directory.path()).unwrap();
}

#[test]
fn random_revisions_are_right_for_their_coverage() {
    check_seeds(|seed, directory| check_revisions(seed, directory, PLAIN));
}

#[test]
fn random_linked_revisions_are_right_for_their_coverage() {
    check_seeds(|seed, directory| check_revisions(seed, directory, LINKED));
}

#[test]
fn random_broad_revisions_are_right_for_their_coverage() {
    check_seeds(|seed, directory| check_revisions(seed, directory, BROAD));
}

#[test]
fn random_broad_linked_revisions_are_right_for_their_coverage() {
    check_seeds(|seed, directory| check_revisions(seed, directory, BROAD_LINKED));
}

#[test]
fn no_event_is_lost_while_the_indexer_catches_up() {
    check_seeds(check_many_stages);
}

/// `check_seed` returns the number of results that it compared. A failing seed keeps its logs and indexes.
fn check_seeds(check_seed: fn(u64, &Path) -> Result<u64>) {
    let _machine = share_machine();
    let seeds = Mutex::new(get_seeds());
    let result_count = AtomicU64::new(0);
    let failures = Mutex::new(Vec::new());
    let check_next_seed = || {
        let seed = seeds.lock().unwrap().next()?;
        let directory = tempfile::tempdir().unwrap();
        let result = catch_unwind(|| check_seed(seed, directory.path()));
        match result.unwrap_or_else(|_| Err(anyhow!("a panic, which is printed above"))) {
            Ok(count) => _ = result_count.fetch_add(count, Relaxed),
            Err(error) => failures.lock().unwrap().push(format!(
                "INSITU_TEST_SEEDS={seed}..{}, kept in {}: {error:#}",
                seed + 1,
                directory.keep().display()
            )),
        }
        Some(())
    };
    std::thread::scope(|scope| {
        for _ in 0..MAX_CONCURRENT_SEEDS {
            scope.spawn(|| while check_next_seed().is_some() {});
        }
    });
    let failures = failures.into_inner().unwrap();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(
        result_count.into_inner() > 0,
        "no query had anything to compare"
    );
}

fn start_cluster(directory: &Path) -> Result<LocalCluster> {
    let state_directory = directory.join("state");
    let mut cluster =
        LocalCluster::start_with(BINARY, directory.join("logs"), Some(&state_directory), &[])?;
    cluster.client.stall_timeout = Some(LONG_STALL_TIMEOUT);
    Ok(cluster)
}

/// Some nodes get no index.
fn create_logs(rng: &mut StdRng, directory: &Path, workload: Workload) -> Result<RandomLogs> {
    let directory = &directory.join("logs");
    let logs = (workload.create_logs)(rng, directory)?;
    for node in logs.node_names.iter().filter(|_| rng.random_bool(0.2)) {
        let mut settings = std::fs::File::options()
            .append(true)
            .open(directory.join(node).join("insitu.toml"))?;
        writeln!(settings, "\n[index]\nenabled = false")?;
    }
    Ok(logs)
}

/// Queries fresh logs, indexed logs, logs that grew and rotated past their index, and logs with a dead node.
fn check_random_queries(seed: u64, directory: &Path, workload: Workload) -> Result<u64> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut logs = create_logs(rng, directory, workload)?;
    let mut stage_ends: Vec<Micros> = (1..STAGE_COUNT)
        .map(|_| rng.random_range(logs.window.clone()))
        .collect();
    stage_ends.sort_unstable();
    stage_ends.push(Micros::MAX);
    logs.write_until(stage_ends[0])?;
    let mut cluster = start_cluster(directory)?;
    let client = cluster.client.clone();
    let mut result_count = 0;
    for (stage, end) in stage_ends.into_iter().enumerate() {
        logs.write_until(end)?;
        let reference = logs.create_reference()?;
        let result = check_queries(rng, workload, &logs, &client, &reference);
        result_count += result.with_context(|| format!("stage {stage}, while indexing"))?;
        client.wait_until_indexed()?;
        let result = check_queries(rng, workload, &logs, &client, &reference);
        result_count += result.with_context(|| format!("stage {stage}, indexed"))?;
    }
    if let [dead_node, _, ..] = logs.node_names.as_slice() {
        cluster.kill_agent(dead_node)?;
        let reference = logs.create_reference()?.with_missing_nodes(&[dead_node]);
        result_count +=
            check_queries(rng, workload, &logs, &client, &reference).context("with a dead node")?;
    }
    Ok(result_count)
}

/// Pauses some nodes at a random point of each query, and resumes them one by one. Returns the number of early revisions.
fn check_revisions(seed: u64, directory: &Path, workload: Workload) -> Result<u64> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut logs = create_logs(rng, directory, workload)?;
    logs.write_until(Micros::MAX)?;
    let cluster = start_cluster(directory)?;
    let reference = logs.create_reference()?;
    let mut revision_count = 0;
    for _ in 0..QUERIES_PER_CHECK {
        let mut query = (workload.draw_query)(rng, &logs);
        query.revisions = !matches!(
            query.operation,
            Operation::Fields { .. } | Operation::Values { .. }
        );
        let paused_count = rng.random_range(1..=3).min(logs.node_names.len() - 1);
        let paused_nodes: Vec<_> = logs.node_names.sample(rng, paused_count).collect();
        let answer = std::thread::scope(|scope| {
            let answer = scope.spawn(|| cluster.client.run_query(&query));
            for node in &paused_nodes {
                sleep(Duration::from_micros(rng.random_range(0..12_000)));
                cluster.pause_agent(node)?;
            }
            for node in &paused_nodes {
                sleep(Duration::from_millis(rng.random_range(100..300)));
                cluster.resume_agent(node)?;
            }
            answer.join().unwrap()
        })?;
        reference
            .check(&query, &answer)
            // The timing of the pauses is not seeded, so a failure keeps its answer.
            .inspect_err(|_| {
                _ = std::fs::write(directory.join("answer.txt"), format!("{answer:#?}"))
            })
            .with_context(|| format!("with {paused_nodes:?} paused"))?;
        revision_count += answer.earlier_revisions.len() as u64;
    }
    Ok(revision_count)
}

/// Counts the events and traces of random windows after each of many bursts of appends and rotations, without waiting for the index.
fn check_many_stages(seed: u64, directory: &Path) -> Result<u64> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut logs = create_logs(rng, directory, PLAIN)?;
    let cluster = start_cluster(directory)?;
    let queries = [
        Query::search("*", ALL_TIME),
        Query::traces("{not alice} times 2", ALL_TIME),
    ];
    let (mut result_count, mut time) = (0, logs.window.start);
    while time < logs.window.end {
        time += (logs.window.end - logs.window.start) / rng.random_range(2..30);
        logs.write_until(time)?;
        let reference = logs.create_reference()?;
        for query in queries.iter().cycle().take(rng.random_range(1..8)) {
            let since = rng.random_range(logs.window.start - MINUTE..time);
            let window = since..rng.random_range(since + 1..time + MINUTE);
            let query = Query {
                window: move_to_event_times(rng, &logs, window),
                lookback: 0,
                limit: Some(1),
                extra_arguments: draw_plan(rng),
                ..query.clone()
            };
            let answer = cluster.client.run_query(&query)?;
            reference.check(&query, &answer)?;
            result_count += answer.summary.returned;
        }
    }
    Ok(result_count)
}

/// Often puts a bound of `window` on the timestamp of an event, or just after it.
fn move_to_event_times(
    rng: &mut StdRng,
    logs: &RandomLogs,
    window: Range<Micros>,
) -> Range<Micros> {
    let [first, second] = [window.start, window.end].map(|bound| {
        let time = logs.draw_event_time(rng).filter(|_| rng.random());
        time.map_or(bound, |time| time + i64::from(rng.random_bool(0.3)))
    });
    first.min(second)..first.max(second).max(first.min(second) + 1)
}

fn check_cut_timelines(
    client: &Client,
    reference: &Reference,
    query: &Query,
    max_event_count: usize,
) -> Result<()> {
    let query = Query {
        max_timeline_events: Some(max_event_count),
        ..query.clone()
    };
    let answer = client.run_query(&query)?;
    let is_cut = answer.traces.iter().any(|trace| trace.truncated);
    ensure!(
        is_cut == answer.summary.is_cut() || answer.summary.reports_constant(),
        "{query}: {:?}",
        answer.summary
    );
    reference.check_claims(&query, &answer)
}

fn check_queries(
    rng: &mut StdRng,
    workload: Workload,
    logs: &RandomLogs,
    client: &Client,
    reference: &Reference,
) -> Result<u64> {
    let mut result_count = 0;
    for _ in 0..QUERIES_PER_CHECK {
        let mut query = (workload.draw_query)(rng, logs);
        if !matches!(query.operation, Operation::Trace { .. }) {
            query.window = move_to_event_times(rng, logs, query.window);
        }
        let answer = client.run_query(&query)?;
        reference.check(&query, &answer)?;
        result_count += answer.summary.returned;
        if !answer.traces.is_empty() && rng.random_bool(0.2) {
            check_cut_timelines(client, reference, &query, rng.random_range(1..10))?;
        }
        if answer.lines.len() == 7 {
            check_context(client, reference, &query, rng.random_range(1..=3))?;
        }
        if query.limit == Some(7) && !answer.lines.is_empty() {
            // The reference leaves the order of equal timestamps open, but it must not depend on the limit or plan.
            let export = client.run_query(&Query {
                limit: None,
                extra_arguments: Vec::new(),
                ..query.clone()
            })?;
            ensure!(
                export.lines.starts_with(&answer.lines),
                "{query} is no prefix of its export"
            );
        }
    }
    Ok(result_count)
}

/// `search -C` returns the same matches, and exactly their neighbours in file order.
fn check_context(
    client: &Client,
    reference: &Reference,
    query: &Query,
    distance: usize,
) -> Result<()> {
    let query = query
        .clone()
        .with_arguments(&[&format!("--context={distance}")]);
    let answer = client.run_query(&query)?;
    reference.check(&query, &answer)?;

    let get_key = |line: &Line| (line.path.clone(), line.offset, line.text.clone(), line.time);
    let get_stream = |line: &Line| line.path.split(".log").next().map(String::from);
    let matches: BTreeSet<_> = answer.lines.iter().map(get_key).collect();
    let mut events = reference
        .evaluate(&Query::search("*", ALL_TIME).with_limit(None))?
        .lines;
    events.sort_by_key(|event| (event.occurrence.stream, event.occurrence.position));
    let mut expected = BTreeSet::new();
    // Context lines cross a rotation even if position does not order the two files.
    for stream in events.chunk_by(|left, right| get_stream(&left.line) == get_stream(&right.line)) {
        for index in
            (0..stream.len()).filter(|&index| matches.contains(&get_key(&stream[index].line)))
        {
            let neighbours =
                &stream[index.saturating_sub(distance)..stream.len().min(index + distance + 1)];
            expected.extend(
                neighbours
                    .iter()
                    .map(|event| get_key(&event.line))
                    .filter(|key| !matches.contains(key)),
            );
        }
    }
    let actual: BTreeSet<_> = answer.context_lines.iter().map(get_key).collect();
    ensure!(
        actual.len() == answer.context_lines.len(),
        "{query} repeats a context line"
    );
    let (absent, unexpected) = (
        expected.difference(&actual).next(),
        actual.difference(&expected).next(),
    );
    ensure!(
        actual == expected,
        "{query}: absent context {absent:?}, unexpected context {unexpected:?}"
    );
    Ok(())
}
