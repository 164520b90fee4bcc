//! Inventories, retired nodes and credentials.

use crate::checker::check_answer;
use crate::fleet::*;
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
