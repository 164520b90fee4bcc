//! Broken links and regions: a node is missing only if no route reaches it, and a round crosses to a region once.

use crate::fleet::*;
use crate::network::{CLIENT, LinkFault};
use crate::random_faults::{PrintOnPanic, choose, draw_request, run_seeds};
use crate::revisions::{read_revisions, run_with_revisions, with_revisions};
use crate::slow_hosts::pause_hosts;
use crate::store::Event;
use futures::future::{BoxFuture, join, join_all};
use insitu_client::{Client, ClientInventory};
use insitu_cluster::Limits;
use insitu_model::coverage::GapReason;
use insitu_model::request::Request;
use insitu_trust::{Inventory, Verifier};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::sleep;

const LINK_FAULTS: [LinkFault; 3] = [
    LinkFault::DropMessages,
    LinkFault::DropConnections,
    LinkFault::RejectConnections,
];
/// Between three regions. The client is in the first.
const ROUND_TRIPS_MS: [[u64; 3]; 3] = [[0, 66, 80], [66, 0, 140], [80, 140, 0]];

fn build_flagship() -> Request {
    with_revisions(build_traces_request(FLAGSHIP))
}

/// Node `i` is in region `i % 3`. Returns once the pings have measured the round trips.
async fn start_regions(seed: u64, node_count: usize, has_labels: bool) -> Fleet {
    start_regions_with(seed, generate_events(seed, node_count, 300), has_labels).await
}

async fn start_regions_with(seed: u64, events: Vec<Vec<Event>>, has_labels: bool) -> Fleet {
    let fleet = Fleet::new(seed, events, Limits::default());
    let mut inventory = Inventory::clone(&fleet.nodes[0].trust.get_inventory());
    for (index, node) in inventory.nodes.iter_mut().enumerate() {
        if has_labels {
            let region = format!("region-{}", index % 3);
            node.labels.insert("region".into(), region);
        }
    }
    let inventory = Arc::new(inventory);
    for node in &fleet.nodes {
        *node.trust.0.lock() = inventory.clone();
    }
    fleet.switch.state.lock().get_extra_latency = |from, to| {
        let get_region = |address| if address == CLIENT { 0 } else { address % 3 };
        Duration::from_millis(ROUND_TRIPS_MS[get_region(from)][get_region(to)] / 2)
    };
    let fleet = fleet.start_agents().await;
    sleep(Duration::from_secs(3)).await;
    fleet
}

/// Sets `fault` on each link between two nodes for which `is_affected` holds.
fn set_link_faults(
    fleet: &Fleet,
    fault: Option<LinkFault>,
    mut is_affected: impl FnMut(usize, usize) -> bool,
) {
    for from in 0..fleet.nodes.len() {
        for to in (0..fleet.nodes.len()).filter(|&to| to != from && is_affected(from, to)) {
            fleet.switch.set_link_fault(from, to, fault);
        }
    }
}

async fn run_to_final(fleet: &Fleet, coordinator: usize, request: &Request) -> Answer {
    let client = fleet.create_client("alice", [coordinator]);
    let response = client.run(request.clone());
    read_revisions(fleet, request, response)
        .await
        .pop()
        .unwrap()
}

/// Checks that no node is missing, and that from the second query on the broken links cost little.
async fn check_broken_links(
    fleet: &Fleet,
    fault: LinkFault,
    is_broken: impl Fn(usize, usize) -> bool,
) {
    let request = build_flagship();
    (0..fleet.nodes.len()).for_each(|node| fleet.slow_down_scans(node, Duration::from_millis(20)));
    let healthy_time = run_to_final(fleet, 0, &request).await.elapsed;
    set_link_faults(fleet, Some(fault), is_broken);
    for query_index in 0..4 {
        let answer = run_to_final(fleet, 0, &request).await;
        assert_eq!(answer.list_losses(), [], "{fault:?}");
        assert!(
            query_index == 0 || answer.elapsed <= healthy_time.mul_f64(1.5),
            "{fault:?}: query {query_index} took {:?} instead of {healthy_time:?}",
            answer.elapsed
        );
    }
}

#[test]
fn coordinator_that_reaches_every_node_misses_none() {
    let topologies: [fn(usize, usize) -> bool; 4] = [
        // Two zones that do not reach each other.
        |from, to| from != 0 && to != 0 && (from < 80) != (to < 80),
        // Node 43 and its relay, in one direction.
        |from, to| (from, to) == (11, 43),
        |from, to| (from, to) == (43, 11),
        // Only the coordinator reaches any node.
        |from, to| from != 0 && to != 0,
    ];
    for fault in LINK_FAULTS {
        for is_broken in topologies {
            simulate(async {
                check_broken_links(&Fleet::start(1, 100, 300).await, fault, is_broken).await;
            });
        }
    }
}

#[test]
fn coordinator_reaches_a_node_through_any_peer() {
    for (fault, node_count) in LINK_FAULTS.into_iter().flat_map(|it| [(it, 12), (it, 100)]) {
        simulate(async {
            // Only node 5 reaches nodes 9 to 11.
            let is_isolated = |node| (9..12).contains(&node);
            let is_broken = |from, to| from != 5 && to != 5 && is_isolated(from) != is_isolated(to);
            check_broken_links(&Fleet::start(2, node_count, 300).await, fault, is_broken).await;
        });
    }
}

#[test]
fn far_regions_that_do_not_reach_each_other_lose_no_node() {
    for has_labels in [false, true] {
        simulate(async {
            let fleet = start_regions(3, 100, has_labels).await;
            let is_broken = |from, to| from % 3 + to % 3 == 3;
            check_broken_links(&fleet, LinkFault::DropMessages, is_broken).await;
        });
    }
}

#[test]
fn region_that_only_the_coordinator_does_not_reach_is_in_the_first_result() {
    for (node_count, late_nodes) in [(120, vec![]), (120, vec![3]), (300, vec![3])] {
        simulate(async {
            let fleet = start_regions(3, node_count, true).await;
            // The pause meets the pings that follow the first query's late replies.
            join(pause_hosts(&fleet, late_nodes), async {
                sleep(Duration::from_millis(400)).await;
                run_to_final(&fleet, 0, &build_flagship()).await
            })
            .await;
            let is_broken = |from, to| from * to == 0 && (from + to) % 3 == 1;
            set_link_faults(&fleet, Some(LinkFault::DropMessages), is_broken);
            let answer = run_to_final(&fleet, 0, &build_flagship()).await;
            assert_eq!(answer.list_losses(), [], "{node_count} nodes");
        });
    }
}

#[test]
fn owners_that_reach_no_sender_lose_none() {
    for fault in LINK_FAULTS {
        simulate(async {
            let fleet = Fleet::start(4, 70, 300).await;
            let mut request = build_flagship();
            request.options.plan.owner_count = Some(4);
            // A firewall lets only the coordinator make connections.
            let can_open = |from, to| from == 0 || (fault == LinkFault::DropMessages && to == 0);
            set_link_faults(&fleet, Some(fault), |from, to| !can_open(from, to));
            assert_eq!(run_to_final(&fleet, 0, &request).await.list_losses(), []);
        });
    }
}

#[test]
fn broken_link_makes_no_suspect_on_other_nodes() {
    simulate(async {
        let fleet = Fleet::start(5, 100, 300).await;
        let is_broken = |from, to| [(11, 43), (43, 11)].contains(&(from, to));
        set_link_faults(&fleet, Some(LinkFault::DropMessages), is_broken);
        let answer = run_to_final(&fleet, 0, &build_flagship()).await;
        assert_eq!(answer.list_losses(), []);
        // A ping would clear a suspect, so none is answered.
        fleet.set_fault(43, Fault::CutInbound, true);
        sleep(Duration::from_millis(50)).await;
        let has_suspect = |&node: &usize| fleet.get_metrics(node).suspect_count.load(Relaxed) > 0;
        assert_eq!(Vec::from_iter((0..100).filter(has_suspect)), [11]);
    });
}

#[test]
fn stalled_node_that_returns_behind_a_broken_link_is_included() {
    simulate(async {
        let (fleet, request) = (Fleet::start(6, 100, 300).await, build_flagship());
        fleet.set_fault(43, Fault::Pause, true);
        let losses = run_to_final(&fleet, 0, &request).await.list_losses();
        assert_eq!(losses, [(43, GapReason::Stalled)]);
        sleep(Duration::from_secs(5)).await;
        set_link_faults(&fleet, Some(LinkFault::DropMessages), |from, to| {
            (from, to) == (11, 43)
        });
        fleet.set_fault(43, Fault::Pause, false);
        assert_eq!(run_to_final(&fleet, 0, &request).await.list_losses(), []);
    });
}

#[test]
fn round_crosses_to_each_region_once() {
    for node_count in [12, 100, 240] {
        simulate(async {
            let fleet = start_regions(7, node_count, true).await;
            let request = build_flagship();
            let client = fleet.create_client("alice", [0]);
            for _ in 0..2 {
                fleet.switch.state.lock().far_channel_count = 0;
                let revisions = read_revisions(&fleet, &request, client.run(request.clone())).await;
                let [answer] = &revisions[..] else {
                    panic!("{} revisions", revisions.len())
                };
                assert_eq!(answer.list_losses(), []);
                assert_eq!(fleet.switch.state.lock().far_channel_count, 2);
                // Two rounds to the farthest region, with the hops inside it.
                assert!(
                    answer.elapsed <= Duration::from_millis(2 * 80 + 50),
                    "{:?}",
                    answer.elapsed
                );
            }
        });
    }
}

/// Six nodes have `retry_count` retries each, and three others a tenth as many errors.
async fn run_busy_flagship(node_count: usize, retry_count: u32) -> Answer {
    let mut events = vec![Vec::new(); node_count];
    for (node, word, offset) in (0..9).map(|node| match node {
        0..6 => (node, "retry", node as i64 / 3),
        _ => (node, "error", 3),
    }) {
        let count = if word == "retry" {
            retry_count
        } else {
            retry_count / 10
        };
        events[node + 9].extend((0..count).map(|index| Event {
            time: WINDOW.since + i64::from(index) * 10_000 + offset * 1_000_000,
            trace: 3 * index + node as u32 % 3,
            word,
        }));
    }
    let fleet = start_regions_with(7, events, true).await;
    let mut request = build_flagship();
    request.options.explain = true;
    run_to_final(&fleet, 0, &request).await
}

#[test]
fn far_region_sends_its_tuples_with_its_counts_within_a_budget() {
    for node_count in [30, 240] {
        let answer = simulate(run_busy_flagship(node_count, 9_000));
        assert_eq!(answer.summary.count.total, 2_700);
        assert!(answer.elapsed.as_millis() < 3 * 80, "{:?}", answer.elapsed);
    }
    let answer = simulate(run_busy_flagship(30, 40_000));
    let count_round = &answer.summary.plan.unwrap().rounds[0];
    assert!(
        count_round.stats.coordinator_bytes < 200_000,
        "{count_round:?}"
    );
}

#[test]
fn reply_that_arrives_slowly_is_no_silence() {
    simulate(async {
        // Each node's tuples take longer than the stall timeout, in one message.
        let fleet = Fleet::start(10, 9, 2_000).await;
        let mut request = build_search_request("error", Some(0));
        request.operation = build_flagship().operation;
        request.options.plan.flat_fan_out = Some(false);
        fleet.switch.state.lock().bytes_per_ms = Some(8);
        let answer = run_to_final(&fleet, 0, &request).await;
        assert!(
            answer.elapsed > Duration::from_secs(1),
            "{:?}",
            answer.elapsed
        );
        assert_eq!(answer.list_losses(), []);
    });
}

#[test]
fn slow_relay_among_distant_peers_is_not_replaced_by_a_longer_path() {
    simulate(async {
        let (fleet, request) = (start_regions(11, 100, false).await, build_flagship());
        let healthy_time = run_to_final(&fleet, 0, &request).await.elapsed;
        fleet.slow_down_scans(1, Duration::from_secs(2));
        run_to_final(&fleet, 0, &request).await;
        fleet.slow_down_scans(1, Duration::ZERO);
        let last = run_to_final(&fleet, 0, &build_traces_request(FLAGSHIP)).await;
        assert!(
            last.elapsed <= healthy_time + Duration::from_millis(20),
            "{:?} after {healthy_time:?}",
            last.elapsed
        );
    });
}

#[test]
fn paused_gateway_or_cut_off_region_loses_no_other_node() {
    simulate(async {
        let (fleet, request) = (start_regions(8, 100, true).await, build_flagship());
        fleet.set_fault(1, Fault::Pause, true);
        let losses = run_to_final(&fleet, 0, &request).await.list_losses();
        assert_eq!(losses, [(1, GapReason::Stalled)]);
        fleet.set_fault(1, Fault::Pause, false);
        let is_broken = |from, to| (from % 3 == 2) != (to % 3 == 2);
        set_link_faults(&fleet, Some(LinkFault::DropMessages), is_broken);
        let expected = Vec::from_iter((2..100).step_by(3).map(|node| (node, GapReason::Stalled)));
        for max_ms in [1_700, 500] {
            let answer = run_to_final(&fleet, 0, &request).await;
            assert_eq!(answer.list_losses(), expected);
            assert!(answer.elapsed.as_millis() <= max_ms, "{:?}", answer.elapsed);
        }
        set_link_faults(&fleet, None, is_broken);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(run_to_final(&fleet, 0, &request).await.list_losses(), []);
    });
}

#[test]
fn replaced_relays_and_gateways_have_permits() {
    // In regions of 72 nodes: a near relay, a gateway, a relay below the other gateway, and one below the next gateway.
    for (node_count, failed_nodes) in [(216, &[1, 3, 5, 28][..]), (30, &[1])] {
        for fault in [Fault::Crash, Fault::Pause] {
            simulate(async {
                let fleet = start_regions(3, node_count, true).await;
                (failed_nodes.iter()).for_each(|&node| fleet.set_fault(node, fault, true));
                // Node 26 needs a forwarder.
                set_link_faults(&fleet, Some(LinkFault::RejectConnections), |from, to| {
                    to == 26 && from != 6
                });
                for _ in 0..2 {
                    let losses = run_to_final(&fleet, 0, &build_flagship())
                        .await
                        .list_losses();
                    assert_eq!(
                        Vec::from_iter(losses.iter().map(|loss| loss.0)),
                        failed_nodes
                    );
                }
                for node in (0..node_count).filter(|node| !failed_nodes.contains(node)) {
                    let refusal_count = fleet.get_metrics(node).refused_query_count.load(Relaxed);
                    assert_eq!(refusal_count, 0, "node {node} of {node_count}");
                }
            });
        }
    }
}

/// A client's inventory that never changes.
pub struct FixedInventory(pub Arc<Inventory>);

impl ClientInventory for FixedInventory {
    fn get_inventory(&self) -> Arc<Inventory> {
        self.0.clone()
    }

    fn export_inventory(&self) -> Vec<u8> {
        unreachable!("the agents have the same inventory")
    }

    fn import_inventory(&self, _: &[u8]) {}

    fn refresh_inventory(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn list_coordinators(&self, inventory: &Inventory) -> Vec<(String, String)> {
        let nodes = inventory.nodes.iter();
        Vec::from_iter(nodes.map(|node| (node.name.clone(), node.address.clone())))
    }

    fn list_notices(&self) -> Vec<String> {
        Vec::new()
    }
}

/// The nodes that coordinate one query of `client`.
async fn list_used_coordinators(fleet: &Fleet, client: &Client) -> Vec<usize> {
    let get_count = |node| {
        fleet
            .get_metrics(node)
            .coordinated_query_count
            .load(Relaxed)
    };
    let counts = Vec::from_iter((0..fleet.nodes.len()).map(get_count));
    read_answer(client.run(build_traces_request(FLAGSHIP)))
        .await
        .unwrap();
    Vec::from_iter((0..fleet.nodes.len()).filter(|&node| get_count(node) > counts[node]))
}

#[test]
fn client_prefers_a_near_coordinator_and_returns_to_its_region() {
    simulate(async {
        let fleet = start_regions(9, 12, true).await;
        let create_client = |first| {
            let inventory = FixedInventory(fleet.nodes[0].trust.get_inventory());
            fleet
                .create_client("alice", [first])
                .with_inventory(Arc::new(inventory))
        };
        let is_near = |nodes: Vec<usize>| matches!(nodes[..], [node] if node % 3 == 0);
        for first in 0..12 {
            assert!(is_near(
                list_used_coordinators(&fleet, &create_client(first)).await
            ));
        }
        let client = create_client(1);
        list_used_coordinators(&fleet, &client).await;
        let set_crashes = |is_active| {
            (0..12)
                .step_by(3)
                .for_each(|node| fleet.set_fault(node, Fault::Crash, is_active));
        };
        set_crashes(true);
        sleep(Duration::from_millis(10)).await;
        assert!(!is_near(list_used_coordinators(&fleet, &client).await));
        set_crashes(false);
        sleep(Duration::from_secs(61)).await;
        assert!(is_near(list_used_coordinators(&fleet, &client).await));
    });
}

/// Links break and heal at random times, except those of one hub. It is the coordinator, or a peer of it.
async fn run_seed(seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let node_count = match seed.is_multiple_of(32) {
        true => 70,
        false => choose(&mut rng, &[5, 9, 14, 22]),
    };
    let has_regions = rng.random_bool(0.4);
    let fleet = &match has_regions {
        true => start_regions(seed, node_count, rng.random_bool(0.7)).await,
        false => Fleet::start(seed, node_count, 150).await,
    };
    let hub = rng.random_range(0..node_count);
    let broken_share = choose(&mut rng, &[0.02, 0.1, 0.4]);
    let mut links = Vec::new();
    for (from, to) in (0..node_count).flat_map(|from| (0..node_count).map(move |to| (from, to))) {
        if from != to && from != hub && to != hub && rng.random_bool(broken_share) {
            let max_start_ms = choose(&mut rng, &[1, 60, 400]);
            let times_ms = (
                rng.random_range(0..max_start_ms),
                choose(&mut rng, &[100, 600, 20_000]),
            );
            links.push((from, to, choose(&mut rng, &LINK_FAULTS), times_ms));
        }
    }
    let faults = links
        .iter()
        .map(async |&(from, to, fault, (start_ms, duration_ms))| {
            sleep(Duration::from_millis(start_ms)).await;
            fleet.switch.set_link_fault(from, to, Some(fault));
            sleep(Duration::from_millis(duration_ms)).await;
            fleet.switch.set_link_fault(from, to, None);
        });
    let queries = (0..4).map(|_| {
        let mut request = draw_request(&mut rng);
        request.options.revisions = request.options.limit.is_some();
        let start_ms = choose(&mut rng, &[0, 30, 3_000]);
        let coordinator = match node_count <= 64 && rng.random_bool(0.5) {
            true => rng.random_range(0..node_count),
            false => hub,
        };
        async move {
            sleep(Duration::from_millis(start_ms)).await;
            let context = format!(
                "{request:?} on {coordinator} at {start_ms} ms, hub {hub} of {node_count}, regions {has_regions}, {broken_share} broken"
            );
            let _guard = PrintOnPanic(&context);
            let revisions = run_with_revisions(fleet, coordinator, &request).await;
            assert_eq!(revisions.last().unwrap().list_losses(), []);
        }
    });
    join(join_all(queries), join_all(faults)).await;
    sleep(Duration::from_secs(12)).await;
    fleet.assert_idle();
}

#[test]
fn random_broken_links_lose_no_node_in_the_final_revision() {
    run_seeds(|seed| simulate(run_seed(seed)));
}

#[test]
#[ignore = "prints the table of journal/design/routes.md"]
fn print_region_times() {
    for (node_count, has_labels) in [(100, false), (100, true), (300, false), (300, true)] {
        simulate(async {
            let (fleet, request) = (
                start_regions(1, node_count, has_labels).await,
                build_flagship(),
            );
            for is_broken in [false, true, true] {
                let fault = is_broken.then_some(LinkFault::DropMessages);
                set_link_faults(&fleet, fault, |from, to| from % 3 + to % 3 == 3);
                let answer = run_to_final(&fleet, 0, &request).await;
                println!(
                    "{node_count} nodes, labels {has_labels}, broken {is_broken}: {:?}",
                    answer.elapsed
                );
            }
        });
    }
}

#[test]
fn node_that_has_just_returned_is_reached_around_a_refused_link() {
    simulate(async {
        let fleet = Fleet::start(1, 9, 100).await;
        let request = build_search_request("*", Some(5));
        fleet.set_fault(5, Fault::Crash, true);
        assert_eq!(fleet.run_query(0, &request).await.list_losses().len(), 1);
        fleet.set_fault(5, Fault::Crash, false);
        sleep(Duration::from_secs(1)).await;
        for node in (0..9).filter(|&node| node != 7) {
            (fleet.switch).set_link_fault(node, 5, Some(LinkFault::RejectConnections));
        }
        assert_eq!(fleet.run_query(0, &request).await.list_losses(), []);
    });
}

/// Node `target` is down during a query, and returns behind a firewall that admits only `forwarder`.
async fn check_return_behind_firewall(target: usize, forwarder: usize, delay: Duration) {
    let fleet = Fleet::start(1, 16, 100).await;
    let request = build_search_request("*", Some(5));
    fleet.set_fault(target, Fault::Crash, true);
    assert_eq!(fleet.run_query(0, &request).await.list_losses().len(), 1);
    for node in (0..16).filter(|&node| node != forwarder) {
        (fleet.switch).set_link_fault(node, target, Some(LinkFault::RejectConnections));
    }
    fleet.set_fault(target, Fault::Crash, false);
    sleep(delay).await;
    let losses = fleet.run_query(0, &request).await.list_losses();
    assert_eq!(losses, [], "through {forwarder}");
}

#[test]
fn peer_that_returns_behind_a_firewall_is_reached_at_once() {
    for forwarder in [1, 2, 4, 8, 12] {
        simulate(check_return_behind_firewall(
            3,
            forwarder,
            Duration::from_secs(1),
        ));
    }
}

#[test]
fn other_node_that_returns_behind_a_firewall_is_reached_within_8_seconds() {
    for forwarder in [1, 2, 3, 4, 8, 12] {
        simulate(check_return_behind_firewall(
            5,
            forwarder,
            Duration::from_secs(8),
        ));
    }
}
