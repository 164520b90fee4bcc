//! Many nodes fail or are late at once: that costs few connections, and hides no node that some route reaches.

use crate::fleet::*;
use crate::network::LinkFault;
use crate::revisions::read_revisions;
use crate::revisions::with_revisions;
use insitu_cluster::Limits;
use insitu_model::coverage::GapReason;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::index::sample;
use std::time::Duration;
use tokio::time::sleep;

const COORDINATOR: usize = 0;

/// Between agents, during one query.
#[derive(Debug)]
struct Costs {
    connection_attempt_count: u64,
    message_count: u64,
    byte_count: u64,
    elapsed: Duration,
}

async fn start_fleet(node_count: usize) -> Fleet {
    let events = generate_events(1, node_count, 300);
    let fleet = Fleet::new(1, events, Limits::default());
    let fleet = fleet.start_agents_without_pings().await;
    run_flagship(&fleet, COORDINATOR).await;
    fleet
}

/// The final revision's losses, and the costs until its end has reached the nodes.
async fn run_flagship(fleet: &Fleet, coordinator: usize) -> (Vec<(usize, GapReason)>, Costs) {
    {
        let mut switch = fleet.switch.state.lock();
        (switch.connection_attempt_count, switch.message_count) = (0, 0);
        switch.received_bytes.clear();
    }
    let request = with_revisions(build_traces_request(FLAGSHIP));
    let client = fleet.create_client("alice", [coordinator]);
    let mut revisions = read_revisions(fleet, &request, client.run(request.clone())).await;
    let answer = revisions.pop().unwrap();
    sleep(Duration::from_millis(50)).await;
    let switch = fleet.switch.state.lock();
    let costs = Costs {
        connection_attempt_count: switch.connection_attempt_count,
        message_count: switch.message_count,
        byte_count: switch.received_bytes.values().sum(),
        elapsed: answer.elapsed,
    };
    (answer.list_losses(), costs)
}

/// Returns the failed nodes in increasing order. The first two nodes do not fail.
pub fn fail_third(fleet: &Fleet, fault: Fault) -> Vec<usize> {
    let count = fleet.nodes.len();
    let indexes = sample(&mut StdRng::seed_from_u64(2), count - 2, count / 3);
    let mut nodes = Vec::from_iter(indexes.into_iter().map(|index| index + 2));
    nodes.sort_unstable();
    (nodes.iter()).for_each(|&node| fleet.set_fault(node, fault, true));
    nodes
}

fn list_losses(nodes: &[usize], reason: GapReason) -> Vec<(usize, GapReason)> {
    nodes.iter().map(|&node| (node, reason)).collect()
}

/// Only `forwarder` can connect to `nodes`.
fn hide_nodes(fleet: &Fleet, nodes: &[usize], forwarder: usize, fault: LinkFault) {
    for &node in nodes {
        for other in (0..fleet.nodes.len()).filter(|&it| it != forwarder && it != node) {
            fleet.switch.set_link_fault(other, node, Some(fault));
        }
    }
}

/// Pauses all nodes from `first_node` on, for the first 300 ms of a query. The relays are the first layer and the next node.
async fn run_with_late_nodes(fleet: &Fleet, first_node: usize) -> Costs {
    let set_pauses = |is_active| {
        (first_node..fleet.nodes.len()).for_each(|it| fleet.set_fault(it, Fault::Pause, is_active));
    };
    set_pauses(true);
    let resume = async {
        sleep(Duration::from_millis(300)).await;
        set_pauses(false);
    };
    let ((losses, costs), ()) = tokio::join!(run_flagship(fleet, COORDINATOR), resume);
    assert_eq!(losses, []);
    costs
}

#[test]
fn killed_third_costs_few_connection_attempts() {
    simulate(async {
        let fleet = start_fleet(600).await;
        let killed_nodes = fail_third(&fleet, Fault::Crash);
        // Each relay dials its killed nodes in every query.
        for max_attempt_count in [1_700, 300] {
            let (losses, costs) = run_flagship(&fleet, COORDINATOR).await;
            assert_eq!(losses, list_losses(&killed_nodes, GapReason::Unreachable));
            assert!(
                costs.connection_attempt_count <= max_attempt_count,
                "{costs:?}"
            );
        }
    });
}

#[test]
fn late_leaves_cost_no_connection_attempt() {
    simulate(async {
        let costs = run_with_late_nodes(&start_fleet(400).await, 25).await;
        assert_eq!(costs.connection_attempt_count, 0);
        assert!(costs.elapsed < Duration::from_millis(400), "{costs:?}");
    });
}

#[test]
fn late_relay_of_the_coordinators_group_costs_few_connection_attempts() {
    simulate(async {
        let costs = run_with_late_nodes(&start_fleet(400).await, 24).await;
        // A group has 17 nodes, and the hedges of its relay may connect to each a few times.
        assert!(costs.connection_attempt_count <= 3 * 17, "{costs:?}");
        assert!(costs.elapsed < Duration::from_millis(400), "{costs:?}");
    });
}

#[test]
fn many_nodes_behind_one_forwarder_are_covered_by_the_first_query() {
    for fault in [LinkFault::RejectConnections, LinkFault::DropMessages] {
        for forwarder in [COORDINATOR, 5] {
            simulate(async {
                let fleet = start_fleet(400).await;
                hide_nodes(&fleet, &Vec::from_iter(150..400), forwarder, fault);
                let (losses, _) = run_flagship(&fleet, COORDINATOR).await;
                assert_eq!(losses, [], "{fault:?} through {forwarder}");
            });
        }
    }
}

#[test]
fn sweep_finds_a_node_with_one_route_among_many_failed_ones() {
    for (fault, link_fault, reason) in [
        (
            Fault::Crash,
            LinkFault::RejectConnections,
            GapReason::Unreachable,
        ),
        (
            Fault::PowerLoss,
            LinkFault::DropMessages,
            GapReason::Stalled,
        ),
    ] {
        for forwarder in [COORDINATOR, 1] {
            simulate(async {
                let fleet = start_fleet(400).await;
                let failed_nodes = fail_third(&fleet, fault);
                let hidden_node = (0..399).rfind(|it| !failed_nodes.contains(it)).unwrap();
                hide_nodes(&fleet, &[hidden_node], forwarder, link_fault);
                run_flagship(&fleet, COORDINATOR).await;
                sleep(Duration::from_secs(3)).await;
                let (losses, _) = run_flagship(&fleet, COORDINATOR).await;
                assert_eq!(
                    losses,
                    list_losses(&failed_nodes, reason),
                    "through {forwarder}"
                );
            });
        }
    }
}

#[test]
fn restarted_nodes_are_covered_at_once() {
    simulate(async {
        let fleet = start_fleet(400).await;
        let killed_nodes = fail_third(&fleet, Fault::Crash);
        run_flagship(&fleet, COORDINATOR).await;
        (killed_nodes.iter()).for_each(|&node| fleet.set_fault(node, Fault::Crash, false));
        assert_eq!(run_flagship(&fleet, COORDINATOR).await.0, []);
    });
}

#[test]
fn other_coordinator_does_not_wait_for_a_stalled_third() {
    simulate(async {
        let fleet = start_fleet(400).await;
        let losses = list_losses(&fail_third(&fleet, Fault::Pause), GapReason::Stalled);
        for (coordinator, max_ms) in [(COORDINATOR, 1_200), (COORDINATOR, 300), (1, 300)] {
            let (actual_losses, costs) = run_flagship(&fleet, coordinator).await;
            assert_eq!(actual_losses, losses);
            assert!(costs.elapsed.as_millis() <= max_ms, "{costs:?}");
        }
    });
}

#[test]
#[ignore = "prints the table of journal/design/mass-failure.md"]
fn print_mass_failure_costs() {
    for (node_count, grid_width) in [(2_000, 48), (10_000, 104)] {
        let print = |case: &str, costs: Costs| {
            let (attempts, messages) = (costs.connection_attempt_count, costs.message_count);
            let (megabytes, ms) = (costs.byte_count as f64 / 1e6, costs.elapsed.as_millis());
            println!("| {node_count} | {case} | {attempts} | {messages} | {megabytes:.1} | {ms} |");
        };
        simulate(async {
            let fleet = start_fleet(node_count).await;
            print("healthy", run_flagship(&fleet, COORDINATOR).await.1);
            print("late", run_with_late_nodes(&fleet, grid_width + 1).await);
        });
        for fault in [Fault::Crash, Fault::Pause] {
            simulate(async {
                let fleet = start_fleet(node_count).await;
                let failed_count = fail_third(&fleet, fault).len();
                for query in ["first", "second"] {
                    let (losses, costs) = run_flagship(&fleet, COORDINATOR).await;
                    assert_eq!(losses.len(), failed_count);
                    print(&format!("{fault:?}, {query}"), costs);
                }
            });
        }
    }
}

/// Without a budget, each late pong causes further pings.
#[test]
fn congestion_does_not_multiply_the_pings() {
    const NODE_COUNT: usize = 40;
    const SECONDS: u64 = 30;
    simulate(async {
        let fleet = Fleet::start(1, NODE_COUNT, 0).await;
        sleep(Duration::from_secs(30)).await;
        fleet.switch.state.lock().latency_ms = 300..900;
        sleep(Duration::from_secs(45)).await;
        fleet.switch.state.lock().message_count = 0;
        sleep(Duration::from_secs(SECONDS)).await;
        let ping_count = fleet.switch.state.lock().message_count / 2;
        let rate = ping_count / SECONDS / NODE_COUNT as u64;
        assert!(rate <= 22, "{rate} pings a second from each node");
    });
}
