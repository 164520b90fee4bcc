//! Messages and bytes on large fleets. The ignored test prints them for each plan:
//! `cargo test --release -p insitu-cluster -- --ignored --nocapture print_traffic`

use crate::fleet::*;
use crate::store::Event;
use insitu_cluster::Limits;
use insitu_model::record::{Record, Stats, Status};
use insitu_model::request::{PlanOverrides, SemiJoin};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::ops::Range;
use std::time::Duration;
use tokio::time::sleep;

const SERVICE_COUNT: usize = 70;

#[derive(Debug)]
struct Traffic {
    message_count: u64,
    total_bytes: u64,
    max_node_bytes: u64,
    stats: Stats,
}

/// Each entry of `steps` is a word, the traces that have one event with it, and the share of the nodes
/// that log it.
async fn start_fleet(
    node_count: usize,
    steps: &[(&'static str, Range<u32>, Range<usize>)],
) -> Fleet {
    let (mut rng, mut events) = (StdRng::seed_from_u64(0), vec![Vec::new(); node_count]);
    for (step, (word, traces, services)) in (0..).zip(steps) {
        let nodes =
            services.start * node_count / SERVICE_COUNT..services.end * node_count / SERVICE_COUNT;
        for trace in traces.clone() {
            let time = WINDOW.since + i64::from(trace) * 1_000_003 % 3_500_000_000 + step * 700_000;
            events[rng.random_range(nodes.clone())].push(Event { time, trace, word });
        }
    }
    events
        .iter_mut()
        .for_each(|events| events.sort_by_key(|event| event.time));
    Fleet::new(0, events, Limits::default())
        .start_agents_without_pings()
        .await
}

pub async fn start_flagship_fleet(node_count: usize) -> Fleet {
    start_fleet(
        node_count,
        &[
            ("retry", 0..60_000, 0..2),
            ("retry", 0..40_000, 0..2),
            ("error", 33_000..53_000, 2..4),
        ],
    )
    .await
}

async fn measure_traffic(fleet: &Fleet, pattern: &str, plan: PlanOverrides) -> Traffic {
    let mut request = build_traces_request(pattern);
    (request.options.limit, request.options.plan) = (Some(100), plan);
    let summary = fleet
        .run_query(fleet.nodes.len() / 2, &request)
        .await
        .summary;
    assert_eq!((summary.status, summary.returned), (Status::Complete, 100));
    sleep(Duration::from_millis(50)).await;
    let mut switch = fleet.switch.state.lock();
    let received_bytes = std::mem::take(&mut switch.received_bytes);
    Traffic {
        message_count: std::mem::take(&mut switch.message_count),
        total_bytes: received_bytes.values().sum(),
        max_node_bytes: *received_bytes.values().max().unwrap(),
        stats: summary.stats,
    }
}

#[test]
fn flagship_on_a_thousand_nodes_stays_within_its_bytes_and_reports_them() {
    let traffic = simulate(async {
        measure_traffic(
            &start_flagship_fleet(1_000).await,
            FLAGSHIP,
            PlanOverrides::default(),
        )
        .await
    });
    assert!(
        traffic.total_bytes <= 6_000_000 && traffic.message_count <= 6_000,
        "{traffic:?}"
    );
    // The end of the query is sent after the summary, so the summary cannot count it.
    assert!(
        traffic.total_bytes.abs_diff(traffic.stats.network_bytes) <= 40 * 1_000,
        "{traffic:?}"
    );
    assert!(
        traffic
            .max_node_bytes
            .abs_diff(traffic.stats.max_node_bytes)
            <= 40,
        "{traffic:?}"
    );
}

#[test]
#[ignore = "takes minutes and several GB"]
fn print_traffic() {
    let default = PlanOverrides::default;
    let plans = [
        ("default", default()),
        (
            "flat fan-out",
            PlanOverrides {
                flat_fan_out: Some(true),
                ..default()
            },
        ),
        (
            "direct shuffle",
            PlanOverrides {
                direct_shuffle: Some(true),
                ..default()
            },
        ),
        (
            "sorted set",
            PlanOverrides {
                semi_join: Some(SemiJoin::SortedSet),
                ..default()
            },
        ),
        (
            "Bloom filter",
            PlanOverrides {
                semi_join: Some(SemiJoin::Bloom),
                ..default()
            },
        ),
        (
            "no filter",
            PlanOverrides {
                semi_join: Some(SemiJoin::Off),
                ..default()
            },
        ),
        (
            "no filter, one owner",
            PlanOverrides {
                semi_join: Some(SemiJoin::Off),
                owner_count: Some(1),
                ..default()
            },
        ),
    ];
    let print_plans = async |fleet: &Fleet, pattern: &str, indexes: &[usize]| {
        for (name, plan) in indexes.iter().map(|&index| plans[index].clone()) {
            let Traffic {
                message_count,
                total_bytes,
                max_node_bytes,
                ..
            } = measure_traffic(fleet, pattern, plan).await;
            let (node_count, total, max) = (
                fleet.nodes.len(),
                total_bytes as f64 / 1e6,
                max_node_bytes as f64 / 1e6,
            );
            println!(
                "| {node_count} | `{pattern}` | {name} | {message_count} | {total:.2} | {max:.2} |"
            );
        }
    };
    for node_count in [100, 1_000, 2_000, 10_000] {
        simulate(async {
            print_plans(
                &start_flagship_fleet(node_count).await,
                FLAGSHIP,
                &[0, 1, 5],
            )
            .await;
        });
        simulate(async {
            let steps = [
                ("a", 0..5_000_000, 0..70),
                ("b", 4_500_000..9_500_000, 0..70),
                ("rare", 0..2_000, 2..4),
            ];
            let fleet = start_fleet(node_count, &steps).await;
            print_plans(&fleet, "{a}", &[0]).await;
            print_plans(&fleet, "{a} then {rare}", &[0, 3, 4, 5, 6]).await;
            print_plans(&fleet, "{a} then {b}", &[0, 2]).await;
        });
    }
}

/// 5 million traces with 18 or 19 spans each, on any nodes. Each span has one event of the step.
#[test]
#[ignore = "takes minutes and 10 GB"]
fn print_broad_traffic() {
    const NODE_COUNT: usize = 1_000;
    simulate(async {
        let mut rng = StdRng::seed_from_u64(0);
        let mut events = vec![Vec::new(); NODE_COUNT];
        for trace in 0..5_000_000 {
            let start = WINDOW.since + i64::from(trace) * 700;
            for span in 0..if trace % 5 < 3 { 19 } else { 18 } {
                let time = start + span * 5_001;
                events[rng.random_range(0..NODE_COUNT)].push(Event {
                    time,
                    trace,
                    word: "a",
                });
            }
        }
        let fleet = Fleet::new(0, events, Limits::default())
            .start_agents_without_pings()
            .await;
        for pattern in ["{a}", "{a} then {a}"] {
            let mut request = build_traces_request(pattern);
            request.options.limit = Some(100);
            request.options.revisions = true;
            let mut response = fleet.create_client("alice", [NODE_COUNT / 2]).run(request);
            while let Some(record) = response.next_record().await.unwrap() {
                let Record::Summary(summary) = record else {
                    continue;
                };
                let total = summary.stats.network_bytes as f64 / 1e6;
                let max = summary.stats.max_node_bytes as f64 / 1e6;
                println!(
                    "| `{pattern}` | {} | {total:.1} | {max:.2} | {:?} |",
                    summary.revision, summary.count
                );
            }
        }
    });
}
