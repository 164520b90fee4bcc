//! Prints the CPU time and the bytes that a large fleet costs one agent. They lack TLS and sockets.

use crate::fleet::*;
use crate::mass_failures::fail_third;
use crate::network::CLIENT;
use crate::pool_fleet::{POOL, PoolFleet};
use crate::runtime::{Process, START_TIME};
use crate::scale::start_flagship_fleet;
use insitu_query::time::{DAY, MINUTE};
use insitu_transport::Peer;
use insitu_trust::{
    Inventory, Node, OperatorAction, Proposal, Termination, Terminations, Verifier,
};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const COORDINATOR: usize = 0;

async fn measure_cpu_time(process: &Process, work: impl Future<Output = ()>) -> Duration {
    *process.cpu_time.lock() = Some(Duration::ZERO);
    work.await;
    process.cpu_time.lock().take().unwrap()
}

/// The coordinator's CPU time, and the connection attempts of all agents.
async fn measure_flagship(fleet: &Fleet, lost_count: usize) -> (Duration, u64) {
    fleet.switch.state.lock().connection_attempt_count = 0;
    let mut request = build_traces_request(FLAGSHIP);
    request.options.limit = Some(100);
    let run = async {
        let response = fleet.create_client("alice", [COORDINATOR]).run(request);
        let answer = read_answer(response).await.unwrap();
        assert_eq!(
            (answer.list_losses().len(), answer.summary.returned),
            (lost_count, 100)
        );
        sleep(Duration::from_millis(50)).await;
    };
    let cpu_time = measure_cpu_time(&fleet.get_process(COORDINATOR), run).await;
    (cpu_time, fleet.switch.state.lock().connection_attempt_count)
}

async fn print_healthy_flagships(fleet: &Fleet, case: &str) {
    let mut times = Vec::new();
    for _ in 0..6 {
        times.push(measure_flagship(fleet, 0).await.0);
    }
    times[1..].sort();
    let (node_count, [min, median, max]) = (fleet.nodes.len(), [1, 3, 5].map(|it| times[it]));
    println!("| {node_count} | {case} | {median:.1?} ({min:.1?} to {max:.1?}) |");
}

/// Gives all nodes a roster in which `count` machines have left, at even intervals over the last week.
fn add_terminations(fleet: &Fleet, count: i64) {
    let build_record = |index| {
        let retired = START_TIME - 7 * DAY + 7 * DAY * index / count;
        let node = Node {
            name: format!("terminated-{index}"),
            oldest_log: Some(retired - DAY),
            retired: Some(retired - MINUTE),
            ..Node::default()
        };
        Arc::new(Termination {
            node,
            has_left: true,
        })
    };
    let inventory = Arc::new(Inventory {
        registry: Some(Arc::default()),
        terminations: Arc::new(Terminations {
            records: (0..count).map(build_record).collect(),
            horizon: None,
        }),
        ..(*fleet.nodes[0].trust.get_inventory()).clone()
    });
    (fleet.nodes.iter()).for_each(|node| *node.trust.0.lock() = inventory.clone());
}

#[test]
#[ignore = "prints figures of docs/performance.md"]
fn print_coordinator_costs() {
    for node_count in [1_000, 2_000, 10_000] {
        simulate(async {
            let fleet = start_flagship_fleet(node_count).await;
            print_healthy_flagships(&fleet, "healthy").await;
            add_terminations(&fleet, 8_000);
            print_healthy_flagships(&fleet, "8,000 have left").await;
            let killed_count = fail_third(&fleet, Fault::Crash).len();
            for query in ["first", "second"] {
                let (cpu_time, attempt_count) = measure_flagship(&fleet, killed_count).await;
                println!(
                    "| {node_count} | a third killed, {query} | {cpu_time:.1?} | {attempt_count} |"
                );
            }
        });
    }
}

/// Of the roster, 70 machines run, and the others are expected. A change is a join or a leave.
#[test]
#[ignore = "prints figures of docs/performance.md"]
fn print_change_costs() {
    const RUNNING_COUNT: usize = 70;
    for node_count in [2_000, 10_000] {
        simulate(async {
            let fleet = PoolFleet::start(1, 5, RUNNING_COUNT).await;
            let action = OperatorAction::Reconcile {
                pool: POOL.into(),
                absent: Vec::new(),
                unknown: (RUNNING_COUNT..node_count)
                    .map(|it| format!("node-{it}"))
                    .collect(),
            };
            let signer = fleet.create_signer("admin");
            let proposal = Proposal::build_operator_request(&action, u64::MAX, i64::MAX, &signer);
            let sender = fleet.create_endpoint(CLIENT, Peer::User("admin".into()));
            fleet.submit_proposal(&sender, proposal).await.unwrap();
            sleep(Duration::from_secs(30)).await;
            let (leaf, mut samples) = (RUNNING_COUNT - 1, Vec::new());
            for address in (RUNNING_COUNT..node_count).rev().take(13) {
                fleet.switch.state.lock().received_bytes.clear();
                let change = async {
                    fleet.join_pool(address).await;
                    fleet.leave_pool(address).await;
                    fleet.kill_agent(address);
                };
                let cpu_time = measure_cpu_time(&fleet.get_machine(leaf).process, change).await;
                samples.push((
                    cpu_time / 2,
                    fleet.switch.state.lock().received_bytes[&leaf] / 2,
                ));
            }
            samples[2..].sort();
            println!(
                "| {node_count} | {:.2?} |",
                [2, 7, 12].map(|it| samples[it])
            );
        });
    }
}
