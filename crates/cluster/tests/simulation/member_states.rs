//! A running agent is listed or has a gap, whatever the roster has made of it.

use crate::fleet::simulate;
use crate::pool_fleet::{POOL, PoolFleet, get_name};
use crate::random_faults::run_seeds_of;
use crate::registrars::{find_status, set_partition};
use insitu_model::coverage::NodeStatus;
use insitu_model::record::Status;
use insitu_protocol::runtime::to_micros;
use insitu_trust::{Inventory, Verifier};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

async fn set_retention(fleet: &PoolFleet, retention: Duration) {
    let change = |inventory: &mut Inventory, _: &mut _| {
        let pools = &mut Arc::make_mut(inventory.registry.as_mut().unwrap()).pools;
        pools.get_mut(POOL).unwrap().retention = to_micros(retention);
    };
    fleet.change_charter(change).await;
}

fn replace_registrars(inventory: &mut Inventory, names: Vec<String>) {
    let registry = Arc::make_mut(inventory.registry.as_mut().unwrap());
    registry.former_registrars = std::mem::replace(&mut registry.registrars, names);
}

/// Bug 1582.
#[test]
fn machine_that_runs_after_its_leave_has_a_gap_until_it_is_searched_again() {
    for retention in [2 * SECOND, 3_600 * SECOND] {
        simulate(async {
            let fleet = PoolFleet::start(1, 3, 3).await;
            set_retention(&fleet, retention).await;
            fleet.join_pool(3).await;
            fleet.leave_pool(3).await;
            sleep(3 * SECOND).await;
            // A change lets the record expire.
            fleet.join_pool(4).await;
            for period_index in 0..100 {
                let summary = fleet.run_query("alice", 0).await.unwrap().summary;
                let is_searched = (summary.coverage.nodes.iter())
                    .any(|it| it.node == get_name(3) && it.status == NodeStatus::Complete);
                let mut windows = summary.coverage.list_deleted_windows();
                assert!(
                    is_searched || windows.any(|it| it.until > fleet.get_time()),
                    "{period_index}: {summary:?}"
                );
                assert!(period_index > 80 || !is_searched, "{period_index}");
                assert!(period_index < 90 || is_searched, "{period_index}");
                assert_eq!(fleet.get_machine(3).store.is_listed(), is_searched);
                sleep(10 * SECOND).await;
            }
        });
    }
}

/// Bug 1595.
#[test]
fn running_member_returns_after_its_record_has_expired() {
    simulate(async {
        let fleet = PoolFleet::start(1, 3, 3).await;
        set_retention(&fleet, 2 * SECOND).await;
        fleet.join_pool(3).await;
        set_partition(&fleet, &[3], &[0, 1, 2, 4], true);
        fleet.reconcile_absent_node(3).await;
        sleep(3 * SECOND).await;
        fleet.join_pool(4).await;
        assert_eq!(
            find_status(&fleet.run_query("alice", 0).await.unwrap(), 3),
            None
        );
        set_partition(&fleet, &[3], &[0, 1, 2, 4], false);
        sleep(60 * SECOND).await;
        let answer = fleet.run_query("alice", 0).await.unwrap();
        assert_eq!(find_status(&answer, 3), Some(NodeStatus::Complete));
    });
}

/// Bug 1583.
#[test]
fn moved_node_is_ready_only_once_the_roster_has_its_address() {
    for (is_pending, has_disk) in [(true, true), (true, false), (false, true), (false, false)] {
        simulate(async {
            let fleet = PoolFleet::start(1, 3, 4).await;
            sleep(5 * SECOND).await;
            fleet.kill_agent(3);
            // The simulated network ignores leading zeros.
            fleet.sign_charter(|inventory, _| {
                let node = &mut inventory.nodes[3];
                (node.address, node.is_pending) = ("03".into(), is_pending);
            });
            fleet.install_charter(3);
            if !has_disk {
                fleet.replace_disk(3, &Vec::new());
            }
            fleet.start_agent(3);
            let store = fleet.get_machine(3).store.clone();
            assert_eq!(store.find_own_node().unwrap().address, "03");
            fleet.wait_until_ready(3).await.unwrap();
            for address in 0..3 {
                let inventory = fleet.get_machine(address).store.get_inventory();
                assert_eq!(inventory.nodes[3].address, "03", "{is_pending}, {has_disk}");
            }
        });
    }
}

/// Bug 1594.
#[test]
fn new_registrars_that_are_cut_off_start_no_second_roster() {
    simulate(async {
        let fleet = PoolFleet::start(1, 3, 6).await;
        fleet.join_pool(6).await;
        let (old, new) = ([0, 1, 2, 6], [3, 4, 5]);
        set_partition(&fleet, &old, &new, true);
        fleet.sign_charter(|inventory, _| replace_registrars(inventory, new.map(get_name).into()));
        for address in new {
            fleet.kill_agent(address);
            fleet.replace_disk(address, &Vec::new());
            fleet.install_charter(address);
            fleet.start_agent(address);
        }
        sleep(30 * SECOND).await;
        assert!(
            new.iter()
                .all(|&it| fleet.get_machine(it).store.get_roster().is_none())
        );
        set_partition(&fleet, &old, &new, false);
        sleep(30 * SECOND).await;
        fleet.assert_no_fork();
        let answer = fleet.run_query("alice", 3).await.unwrap();
        assert_eq!(answer.summary.status, Status::Complete);
        assert_eq!(find_status(&answer, 6), Some(NodeStatus::Complete));
        assert!(
            fleet
                .get_machine(0)
                .store
                .get_inventory()
                .is_registrar(&get_name(3))
        );
    });
}

/// Two `init` runs before the first start.
#[test]
fn new_fleet_with_former_registrars_gets_its_first_roster() {
    simulate(async {
        let fleet = PoolFleet::new(1, 1, 4);
        fleet.sign_charter(|inventory, _| {
            replace_registrars(inventory, [1, 2, 3].map(get_name).into())
        });
        for address in (0..4).rev() {
            fleet.install_charter(address);
            fleet.start_agent(address);
            fleet.wait_until_ready(address).await.unwrap();
        }
        fleet.join_pool(4).await;
    });
}

/// Every agent keeps running, while one node at a time is cut off and misses a change.
async fn run_state_churn(seed: u64) {
    const FIXED_COUNT: usize = 5;
    const NODE_COUNT: usize = 9;
    let (fleet, mut rng) = (
        PoolFleet::start(seed, 3, FIXED_COUNT).await,
        StdRng::seed_from_u64(seed),
    );
    set_retention(&fleet, [2 * SECOND, 3_600 * SECOND][seed as usize % 2]).await;
    for address in FIXED_COUNT..NODE_COUNT {
        fleet.join_pool(address).await;
    }
    let addresses = Vec::from_iter(0..NODE_COUNT);
    let disks = Vec::from_iter(addresses.iter().map(|&it| fleet.copy_disk(it)));
    for _ in 0..12 {
        let silent = rng.random_range(0..NODE_COUNT);
        let member = rng.random_range(FIXED_COUNT..NODE_COUNT);
        set_partition(&fleet, &[silent], &addresses, true);
        let is_listed = fleet.get_machine(member).store.is_listed();
        let duration = rng.random_range(1..10) * SECOND;
        let heal_partition = async {
            sleep(duration).await;
            set_partition(&fleet, &[silent], &addresses, false);
        };
        let change = async {
            match rng.random_range(0..4) {
                0 => fleet.reconcile_absent_node(member).await,
                1 if member != silent && is_listed => fleet.leave_pool(member).await,
                2 => {
                    let names = (0..FIXED_COUNT).map(get_name).sample(&mut rng, 3);
                    fleet
                        .change_charter(|inventory, _| replace_registrars(inventory, names))
                        .await;
                }
                _ => {
                    let address = rng.random_range(0..NODE_COUNT);
                    fleet.kill_agent(address);
                    fleet.replace_disk(address, &disks[address]);
                    fleet.start_agent(address);
                }
            }
        };
        let step = futures::future::join(change, heal_partition);
        timeout(120 * SECOND, step)
            .await
            .expect("the change ends once the partition has");
        sleep(70 * SECOND).await;
        let summary = fleet.run_query("alice", 0).await.unwrap().summary;
        assert_eq!(summary.status, Status::Complete, "{summary:?}");
        let has_gap =
            (summary.coverage.list_deleted_windows()).any(|it| it.until > fleet.get_time());
        let searched_count = summary.coverage.count_searched_nodes();
        assert!(searched_count == NODE_COUNT || has_gap, "{summary:?}");
    }
    sleep(900 * SECOND).await;
    fleet.assert_no_fork();
    for address in addresses {
        (timeout(SECOND, fleet.wait_until_ready(address)).await)
            .unwrap()
            .unwrap();
        let answer = fleet.run_query("alice", 0).await.unwrap();
        assert_eq!(
            find_status(&answer, address),
            Some(NodeStatus::Complete),
            "node {address}"
        );
    }
}

#[test]
fn running_agents_are_listed_or_have_a_gap_under_random_changes() {
    run_seeds_of("0..8", |seed| simulate(run_state_churn(seed)));
}

/// It cannot tell its disk from an old one, and only the third registrar may have the last change.
#[test]
#[should_panic(expected = "two running registrars confirm no roster")]
fn known_issue_2201_registrar_votes_after_a_restart_while_another_is_down() {
    simulate(async {
        let fleet = PoolFleet::start(1, 3, 3).await;
        (0..2).for_each(|address| fleet.kill_agent(address));
        fleet.start_agent(1);
        sleep(30 * SECOND).await;
        let answer = fleet.run_query("alice", 2).await.unwrap();
        assert!(
            find_status(&answer, 2) == Some(NodeStatus::Complete),
            "two running registrars confirm no roster"
        );
    });
}

/// Its name is retired, so it cannot return.
#[test]
#[should_panic(expected = "a running machine has no gap")]
fn known_issue_2204_retired_machine_that_keeps_running_has_a_gap() {
    simulate(async {
        let fleet = PoolFleet::start(1, 3, 3).await;
        let change = |inventory: &mut Inventory, _: &mut _| {
            let pools = &mut Arc::make_mut(inventory.registry.as_mut().unwrap()).pools;
            pools.get_mut(POOL).unwrap().is_ephemeral = false;
        };
        fleet.change_charter(change).await;
        fleet.join_pool(3).await;
        fleet.leave_pool(3).await;
        sleep(1_000 * SECOND).await;
        let start_time = fleet.get_time();
        let nodes = fleet
            .run_query("alice", 0)
            .await
            .unwrap()
            .summary
            .coverage
            .nodes;
        let mut gaps = nodes
            .iter()
            .filter(|it| it.node == get_name(3))
            .flat_map(|it| &it.gaps);
        assert!(
            gaps.any(|gap| gap.window.until >= start_time),
            "a running machine has no gap"
        );
    });
}
