//! Inventories, retired nodes and credentials.

use crate::checker::check_answer;
use crate::fleet::*;
use crate::runtime::START_TIME;
use insitu_cluster::Limits;
use insitu_model::coverage::{GapReason, NodeStatus};
use insitu_model::record::Status;
use insitu_query::time::{SECOND, Window};
use insitu_transport::Peer;
use insitu_trust::{Inventory, Verifier};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::sleep;

fn edit_inventory(fleet: &Fleet, node: usize, edit: impl FnOnce(&mut Inventory)) {
    edit(Arc::make_mut(&mut *fleet.nodes[node].trust.0.lock()));
}

#[test]
fn query_brings_its_inventory_to_outdated_nodes() {
    simulate(async {
        let fleet = Fleet::new(1, generate_events(1, 70, 200), Limits::default())
            .start_agents_without_pings()
            .await;
        for node in 0..69 {
            edit_inventory(&fleet, node, |inventory| {
                (inventory.serial, _) = (0, inventory.nodes.pop())
            });
        }
        let request = build_traces_request(FLAGSHIP);
        let answer = fleet.run_query(69, &request).await;
        assert_eq!(answer.summary.status, Status::Complete);
        check_answer(&fleet, &request, &answer);
    });
}

#[test]
fn newer_inventory_spreads_within_seconds_without_a_query() {
    simulate(async {
        let fleet = Fleet::start(2, 70, 0).await;
        sleep(Duration::from_secs(30)).await;
        edit_inventory(&fleet, 69, |inventory| inventory.serial = 2);
        sleep(Duration::from_secs(4)).await;
        assert!(
            fleet
                .nodes
                .iter()
                .all(|node| node.trust.get_inventory().serial == 2)
        );
    });
}

#[test]
fn retired_node_is_a_gap_only_in_its_lifetime() {
    simulate(async {
        let (fleet, retired) = (Fleet::start(3, 3, 50).await, WINDOW.since + 10 * SECOND);
        edit_inventory(&fleet, 0, |inventory| {
            (inventory.serial, inventory.nodes[2].retired) = (2, Some(retired))
        });
        let mut request = build_search_request("*", Some(0));
        let answer = fleet.run_query(0, &request).await;
        assert_eq!(answer.list_losses(), [(2, GapReason::Retired)]);
        assert_eq!(
            answer.summary.coverage.nodes[2].gaps[0].window,
            Window {
                until: retired,
                ..WINDOW
            }
        );
        request.window.since = retired;
        let summary = fleet.run_query(0, &request).await.summary;
        assert_eq!(
            (summary.status, summary.coverage.nodes[2].status),
            (Status::Complete, NodeStatus::Excluded)
        );
        assert_eq!(fleet.get_metrics(2).query_count.load(Relaxed), 0);
    });
}

#[test]
fn client_moves_on_from_a_coordinator_that_rejects_the_query() {
    simulate(async {
        let fleet = Fleet::start(5, 3, 10).await;
        edit_inventory(&fleet, 0, |inventory| {
            inventory.nodes[0].name = "other".into()
        });
        let answer = fleet.run_query(0, &build_search_request("*", None)).await;
        assert_eq!(answer.list_losses(), [(0, GapReason::Inventory)]);
    });
}

#[test]
fn only_the_signing_user_can_start_a_query() {
    simulate(async {
        let fleet = Fleet::start(4, 2, 10).await;
        for identity in [Peer::Node("node-1".into()), Peer::User("bob".into())] {
            let client = fleet.create_client_as(identity, "alice", [0]);
            assert!(
                read_answer(client.run(build_search_request("*", None)))
                    .await
                    .is_err()
            );
        }
        let metrics = fleet.get_metrics(0);
        assert!(
            metrics.refused_query_count.load(Relaxed) >= 2
                && metrics.query_count.load(Relaxed) == 0
        );
    });
}

#[test]
fn result_is_partial_if_a_node_has_a_newer_node_list_than_the_coordinator() {
    simulate(async {
        let fleet = Fleet::new(6, generate_events(6, 4, 50), Limits::default());
        for node in [0, 1] {
            edit_inventory(&fleet, node, |inventory| {
                inventory.serial = 0;
                inventory.nodes.pop();
            });
        }
        let fleet = fleet.start_agents_without_pings().await;
        let answer = fleet.run_query(0, &build_search_request("*", None)).await;
        assert_eq!(answer.list_losses(), [(2, GapReason::Inventory)]);
        assert_eq!(answer.summary.status, Status::Partial);
        assert!(!answer.summary.count.exact);
    });
}

#[test]
fn new_node_joins_although_none_of_its_peers_runs() {
    simulate(async {
        let fleet = Fleet::new(7, generate_events(7, 80, 0), Limits::default());
        for node in 0..3 {
            edit_inventory(&fleet, node, |inventory| inventory.nodes.truncate(3));
            fleet.start_agent(node);
        }
        // The grid is 8 wide, so nodes 0 to 2 are neither in the group nor in the layer of node 20.
        edit_inventory(&fleet, 20, |inventory| inventory.serial = 2);
        fleet.start_agent(20);
        let status = fleet.nodes[20].status.lock().clone();
        status.joined.cancelled().await;
        assert!((0..3).all(|node| fleet.nodes[node].trust.get_inventory().serial == 2));
    });
}

#[test]
fn coordinator_knows_when_a_node_that_is_not_its_peer_was_last_seen() {
    simulate(async {
        let fleet = Fleet::start(8, 70, 0).await;
        sleep(Duration::from_secs(60)).await;
        fleet.set_fault(27, Fault::Crash, true);
        sleep(Duration::from_secs(300)).await;
        let answer = fleet.run_query(0, &build_search_request("*", None)).await;
        let last_seen = answer.summary.coverage.nodes[27].last_seen.unwrap();
        assert!((45 * SECOND..61 * SECOND).contains(&(last_seen - START_TIME)));
    });
}

#[test]
fn common_peer_finds_a_stream_that_two_nodes_read() {
    simulate(async {
        let fleet = Fleet::new(9, generate_events(9, 70, 0), Limits::default());
        for (index, node) in (0..).zip(&fleet.nodes) {
            let identity = if index == 27 { 0 } else { index };
            node.logs.stream_identity.set(identity).unwrap();
        }
        let fleet = fleet.start_agents().await;
        sleep(Duration::from_secs(5)).await;
        let answer = fleet.run_query(5, &build_search_request("*", None)).await;
        let notices = answer.summary.notices.iter();
        let starts =
            Vec::from_iter(notices.filter_map(|notice| notice.split(" also reads").next()));
        assert_eq!(starts, ["node-27: node-0", "node-0: node-27"]);
    });
}

#[test]
fn first_node_without_state_has_the_fleets_inventory_before_it_coordinates() {
    for downtime in [0, 1, 7, 100] {
        simulate(async {
            let fleet = Fleet::start(downtime, 3, 10).await;
            sleep(Duration::from_secs(60)).await;
            fleet.set_fault(0, Fault::Crash, true);
            sleep(Duration::from_secs(downtime)).await;
            edit_inventory(&fleet, 0, |inventory| {
                inventory.serial = 0;
                inventory.nodes.truncate(1);
            });
            fleet.nodes[0].trust.1.store(true, Relaxed);
            fleet.set_fault(0, Fault::Crash, false);
            let summary = fleet
                .run_query(0, &build_search_request("*", Some(5)))
                .await
                .summary;
            assert_eq!(
                (summary.status, summary.coverage.nodes.len()),
                (Status::Complete, 3),
                "after {downtime} s"
            );
        });
    }
}
