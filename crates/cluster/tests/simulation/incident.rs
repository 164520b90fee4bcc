//! The incident workload on a large fleet whose healthy hosts are late as often as rented machines are.
//!
//! The delays are fitted to the agents' logs of 499 such machines. See journal/design/cheap-later-passes.md.

use crate::checker::check_answer;
use crate::fleet::*;
use crate::revisions::{list_incomplete_nodes, with_revisions};
use crate::store::Event;
use futures::future::{join, join_all};
use insitu_client::Response;
use insitu_cluster::Limits;
use insitu_model::record::{Record, Status};
use insitu_protocol::runtime::run_with;
use insitu_query::time::MILLISECOND;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const COORDINATORS: Range<usize> = 0..4;
const PAYMENT_NODES: Range<usize> = 50..58;
const CHECKOUT_NODES: Range<usize> = 58..66;
const GATEWAY_NODES: Range<usize> = 66..76;
/// They log both the request ID and the trace ID.
const ROUTER_NODES: Range<usize> = 76..90;
const PAUSED_NODES: [usize; 2] = [50, 91];
const SLOW_DISK_NODES: [usize; 2] = [58, 92];
const LOSSY_NODES: [usize; 2] = [93, 94];
/// Its first round ends at [`INDEXING_DURATION`].
const UNINDEXED_NODE: usize = 95;
/// A healthy payment host whose index is sometimes behind, so that it says that it is slow.
const LAGGING_NODE: usize = 51;
/// One host in this many loses much time to the hypervisor, or this many hosts of a smaller fleet.
const NODES_PER_CONTENDED_NODE: usize = 40;
const MIN_CONTENDED_NODES: usize = 12;
const INDEXING_DURATION: Duration = Duration::from_secs(25);
const PAUSE_DURATION: Duration = Duration::from_secs(20);
const QUERY_PERIOD: Duration = Duration::from_millis(500);
const QUERIES_PER_CHECKED_QUERY: u32 = 25;
const TRACE_COUNT: u32 = 1_500;
/// A coordinator can then keep the replies of a few queries only. Their size grows with the number of nodes.
const QUERY_MEMORY_BYTES_PER_NODE: u64 = 35_000;

struct QueryResult {
    /// Until the first revision that covers all healthy nodes.
    useful_time: Option<Duration>,
    /// `None` if the final revision is truncated, or lacks a node that was not paused.
    final_time: Option<Duration>,
    revision_count: u32,
}

struct Measurement {
    results: Vec<QueryResult>,
    /// These three are for each query.
    calls_per_node: f64,
    message_count: u64,
    byte_count: u64,
    coordinator_peak_bytes: u64,
}

fn is_sick(node: usize) -> bool {
    let mut sick_nodes = [PAUSED_NODES, SLOW_DISK_NODES, LOSSY_NODES].into_iter();
    node == UNINDEXED_NODE || sick_nodes.any(|nodes| nodes.contains(&node))
}

/// A Pareto distribution from `min_ms` on, which is cut at `max_ms`.
fn draw_duration(rng: &mut StdRng, min_ms: f64, shape: f64, max_ms: f64) -> Duration {
    let millis = min_ms / (1.0 - rng.random::<f64>()).powf(1.0 / shape);
    Duration::from_secs_f64(millis.min(max_ms) / 1e3)
}

/// Every trace matches, and has lines on a gateway, a router and four other nodes.
fn generate_incident_events(rng: &mut StdRng, node_count: usize) -> Vec<Vec<Event>> {
    let mut events = vec![Vec::new(); node_count];
    for trace in 0..TRACE_COUNT {
        let payment_node = rng.random_range(PAYMENT_NODES);
        let mut lines = vec![
            (rng.random_range(GATEWAY_NODES), "proxied"),
            (rng.random_range(ROUTER_NODES), "routed"),
            (payment_node, "retry"),
            (payment_node, "retry"),
            (rng.random_range(CHECKOUT_NODES), "error"),
        ];
        lines.extend((0..4).map(|_| (rng.random_range(0..node_count), "ok")));
        let start_time = WINDOW.since + i64::from(trace) * 1_000 * MILLISECOND;
        for (index, (node, word)) in (0..).zip(lines) {
            let time = start_time + index * 100 * MILLISECOND;
            events[node].push(Event { time, trace, word });
        }
    }
    events
}

async fn inject_faults(fleet: &Fleet, seed: u64) {
    let step = NODES_PER_CONTENDED_NODE.min(fleet.nodes.len() / MIN_CONTENDED_NODES);
    let contended_nodes = (11..fleet.nodes.len())
        .step_by(step)
        .filter(|&node| !is_sick(node));
    let steal_time = join_all(contended_nodes.map(async |node| {
        let mut rng = StdRng::seed_from_u64(seed << 32 | node as u64);
        loop {
            sleep(Duration::from_millis(rng.random_range(0..1_500))).await;
            // Its packets then queue for two seconds, which its peers take for a slow link.
            if rng.random_bool(0.03) {
                (fleet.switch.state.lock().lossy_links).insert(node, Duration::from_millis(50));
                sleep(Duration::from_secs(2)).await;
                fleet.switch.state.lock().lossy_links.remove(&node);
            }
            fleet.set_fault(node, Fault::Pause, true);
            sleep(draw_duration(&mut rng, 40.0, 1.2, 600.0)).await;
            fleet.set_fault(node, Fault::Pause, false);
        }
    }));
    let pause_nodes = join_all((0..).zip(PAUSED_NODES).map(async |(index, node)| {
        sleep(Duration::from_secs(2 + 10 * index)).await;
        for is_paused in [true, false].into_iter().cycle() {
            fleet.set_fault(node, Fault::Pause, is_paused);
            sleep(PAUSE_DURATION).await;
        }
    }));
    let build_index = async {
        let end = Instant::now() + INDEXING_DURATION;
        while Instant::now() < end {
            fleet.slow_down_disk(UNINDEXED_NODE, end - Instant::now());
            sleep(Duration::from_millis(100)).await;
        }
        fleet.slow_down_disk(UNINDEXED_NODE, Duration::from_millis(2));
    };
    let delay_index = async {
        for is_behind in [false, false, false, true].into_iter().cycle() {
            let process = fleet.get_process(LAGGING_NODE);
            process.has_slow_disk.store(is_behind, Relaxed);
            *process.draw_latency.lock() = Some(match is_behind {
                true => |rng| draw_duration(rng, 70.0, 1.5, 1_200.0),
                false => draw_saturated_latency,
            });
            sleep(Duration::from_secs(3)).await;
        }
    };
    join(
        join(steal_time, pause_nodes),
        join(build_index, delay_index),
    )
    .await;
}

fn draw_saturated_latency(rng: &mut StdRng) -> Duration {
    draw_duration(rng, 12.0, 1.5, 1_200.0)
}

async fn start_fleet(seed: u64, node_count: usize) -> Fleet {
    let events = generate_incident_events(&mut StdRng::seed_from_u64(seed), node_count);
    let limits = Limits {
        query_memory_bytes: QUERY_MEMORY_BYTES_PER_NODE * node_count as u64,
        ..Limits::default()
    };
    let fleet = Fleet::new(seed, events, limits).start_agents().await;
    fleet.switch.state.lock().latency_ms = 2..9;
    for node in (0..node_count).filter(|&node| !is_sick(node)) {
        let process = fleet.get_process(node);
        *process.compute_latency.lock() = Duration::from_millis(15);
        *process.draw_latency.lock() = Some(
            match PAYMENT_NODES.contains(&node) || CHECKOUT_NODES.contains(&node) {
                true => draw_saturated_latency,
                false => |rng| draw_duration(rng, 2.0, 2.0, 1_200.0),
            },
        );
    }
    for node in SLOW_DISK_NODES {
        fleet.slow_down_disk(node, Duration::from_millis(1_500));
    }
    for node in LOSSY_NODES {
        (fleet.switch.state.lock().lossy_links).insert(node, Duration::from_millis(100));
    }
    // Until the pings have measured the links.
    sleep(Duration::from_secs(16)).await;
    fleet
}

async fn read_result(mut response: Response, check_revision: impl Fn(&Answer)) -> QueryResult {
    let (started, mut records, mut useful_time) = (Instant::now(), Vec::new(), None);
    loop {
        let summary = match response.next_record().await.unwrap().unwrap() {
            Record::Summary(summary) => *summary,
            record => {
                records.push(record);
                continue;
            }
        };
        let answer = Answer {
            records: std::mem::take(&mut records),
            summary,
            elapsed: started.elapsed(),
        };
        check_revision(&answer);
        let nodes = list_incomplete_nodes(&answer);
        useful_time = useful_time.or(nodes
            .iter()
            .all(|&it| is_sick(it))
            .then_some(answer.elapsed));
        if answer.summary.is_final {
            let is_whole = answer.summary.status != Status::Truncated
                && nodes.iter().all(|node| PAUSED_NODES.contains(node));
            return QueryResult {
                useful_time,
                final_time: is_whole.then_some(answer.elapsed),
                revision_count: answer.summary.revision,
            };
        }
    }
}

async fn measure_incident(seed: u64, node_count: usize, query_count: u32) -> Measurement {
    let fleet = &start_fleet(seed, node_count).await;
    let mut request = with_revisions(build_traces_request(FLAGSHIP));
    request.options.limit = Some(100);
    fleet.switch.state.lock().message_count = 0;
    fleet.switch.state.lock().received_bytes.clear();
    let queries = join_all((0..query_count).map(async |index| {
        sleep(QUERY_PERIOD * index).await;
        let coordinator = index as usize % COORDINATORS.len();
        let client = fleet.create_client(&format!("user-{}", index % 20), [coordinator]);
        // The oracle takes longer than the simulation.
        let check_revision = |answer: &Answer| {
            if index % QUERIES_PER_CHECKED_QUERY == 0 {
                check_answer(fleet, &request, answer);
            }
        };
        read_result(client.run(request.clone()), check_revision).await
    }));
    let results = run_with(queries, inject_faults(fleet, seed)).await;
    let count_calls = |node| fleet.get_metrics(node).call_count.load(Relaxed);
    let call_count: u64 = (0..node_count).map(count_calls).sum();
    let peaks = COORDINATORS.map(|node| fleet.get_memory_usage(node).peak_reserved_bytes);
    let switch = fleet.switch.state.lock();
    Measurement {
        results,
        calls_per_node: call_count as f64 / node_count as f64 / f64::from(query_count),
        message_count: switch.message_count / u64::from(query_count),
        byte_count: switch.received_bytes.values().sum::<u64>() / u64::from(query_count),
        coordinator_peak_bytes: peaks.max().unwrap(),
    }
}

/// In milliseconds. A missing time counts as infinite.
fn list_percentiles(times: impl Iterator<Item = Option<Duration>>) -> [f64; 4] {
    let convert = |time: Option<Duration>| time.map_or(f64::INFINITY, |it| it.as_millis() as f64);
    let mut times = Vec::from_iter(times.map(convert));
    times.sort_by(f64::total_cmp);
    [50, 90, 95, 99].map(|percent| times[(times.len() * percent).div_ceil(100) - 1])
}

/// `INSITU_SIMULATION_NODES` sets the size of the fleet, from 96 on.
#[test]
#[ignore = "prints the table of journal/design/cheap-later-passes.md"]
fn print_large_incident() {
    let node_count = std::env::var("INSITU_SIMULATION_NODES").map_or(500, |it| it.parse().unwrap());
    std::thread::scope(|scope| {
        for seed in 1..=3 {
            scope.spawn(move || {
                let it = simulate(measure_incident(seed, node_count, 200));
                let results = it.results.iter();
                let revision_count: u32 = results.clone().map(|it| it.revision_count).sum();
                println!(
                    "{node_count} nodes, seed {seed}: useful {:?}, final {:?} (p50, p90, p95, p99 ms); each query: {:.1} revisions, \
                     {:.2} calls of each node, {} messages, {} kB; coordinator's peak {} kB",
                    list_percentiles(results.clone().map(|it| it.useful_time)),
                    list_percentiles(results.clone().map(|it| it.final_time)),
                    f64::from(revision_count) / results.len() as f64,
                    it.calls_per_node,
                    it.message_count,
                    it.byte_count / 1_000,
                    it.coordinator_peak_bytes / 1_000,
                );
            });
        }
    });
}
