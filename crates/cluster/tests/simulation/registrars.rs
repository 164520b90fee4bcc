//! The invariants of a fleet with registrars, each in the history that would break it.

use crate::fleet::{Answer, Fleet, build_search_request, simulate};
use crate::network::{CLIENT, LinkFault};
use crate::pool_fleet::{POOL, PoolFleet, get_name};
use insitu_model::coverage::{GapReason, NodeStatus};
use insitu_model::record::Status;
use insitu_protocol::registry::{RegistryRequest, RegistryResponse};
use insitu_transport::Peer;
use insitu_trust::{Applicant, Ballot, Batch, LogRange, OperatorAction, Proposal, Verifier};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

pub fn find_status(answer: &Answer, address: usize) -> Option<NodeStatus> {
    let mut nodes = answer.summary.coverage.nodes.iter();
    Some(nodes.find(|node| node.node == get_name(address))?.status)
}

pub fn set_partition(fleet: &PoolFleet, first: &[usize], second: &[usize], is_cut: bool) {
    for (&from, &to) in first
        .iter()
        .flat_map(|a| second.iter().map(move |b| (a, b)))
    {
        let fault = is_cut.then_some(LinkFault::DropMessages);
        fleet.switch.set_link_fault(from, to, fault);
        fleet.switch.set_link_fault(to, from, fault);
    }
}

#[track_caller]
fn assert_unconfirmed(answer: &Answer) {
    let summary = &answer.summary;
    assert!(
        summary.status == Status::Partial && !summary.count.exact,
        "{summary:?}"
    );
    let mut gaps = summary.coverage.nodes.iter().flat_map(|node| &node.gaps);
    assert!(
        gaps.any(|gap| gap.reason == GapReason::Inventory),
        "{summary:?}"
    );
}

#[test]
fn confirmation_adds_no_round_trip() {
    simulate(async {
        let fleet = PoolFleet::start(1, 3, 4).await;
        sleep(5 * SECOND).await;
        fleet.run_query("alice", 3).await.unwrap();
        fleet.switch.state.lock().latency_ms = 20..21;
        let answer = fleet.run_query("alice", 3).await.unwrap();
        assert_eq!(answer.summary.status, Status::Complete);
        let fixed_fleet = Fleet::start(1, 4, 0).await;
        sleep(5 * SECOND).await;
        fixed_fleet.switch.state.lock().latency_ms = 20..21;
        let expected = fixed_fleet
            .run_query(3, &build_search_request("error", Some(1)))
            .await;
        assert!(
            answer.elapsed <= expected.elapsed + SECOND / 100,
            "{:?}, {:?}",
            answer.elapsed,
            expected.elapsed
        );
    });
}

#[test]
fn coordinator_that_has_missed_a_join_lists_the_node_even_so() {
    simulate(async {
        let fleet = PoolFleet::start(1, 3, 4).await;
        let block = |fault| (0..5).for_each(|from| fleet.switch.set_link_fault(from, 3, fault));
        sleep(60 * SECOND).await;
        block(Some(LinkFault::RejectConnections));
        fleet.join_pool(4).await;
        assert!(
            fleet
                .get_machine(3)
                .store
                .get_inventory()
                .find_node(&get_name(4))
                .is_none()
        );
        let answer = fleet.run_query("alice", 3).await.unwrap();
        assert_eq!(answer.summary.status, Status::Complete);
        assert_eq!(find_status(&answer, 4), Some(NodeStatus::Complete));
    });
}

#[test]
fn queries_run_at_full_speed_without_a_majority_and_only_joining_waits() {
    simulate(async {
        let fleet = PoolFleet::start(1, 3, 4).await;
        fleet.join_pool(4).await;
        // The nodes answer, and two of the registrars cannot vote: they have restarted without the third.
        fleet.kill_agent(0);
        for address in [1, 2] {
            fleet.kill_agent(address);
            fleet.start_agent(address);
        }
        sleep(5 * SECOND).await;
        for _ in 0..2 {
            let answer = fleet.run_query("alice", 4).await.unwrap();
            assert_unconfirmed(&answer);
            assert_eq!(find_status(&answer, 3), Some(NodeStatus::Complete));
            assert!(answer.elapsed < SECOND / 10, "{:?}", answer.elapsed);
        }
        let join = tokio::spawn({
            let fleet = fleet.clone();
            async move { fleet.join_pool(5).await }
        });
        sleep(60 * SECOND).await;
        assert!(!join.is_finished());
        fleet.start_agent(0);
        timeout(5 * SECOND, join).await.unwrap().unwrap();
        assert_eq!(
            fleet.run_query("alice", 4).await.unwrap().summary.status,
            Status::Complete
        );
    });
}

#[test]
fn silent_registrars_delay_only_the_first_query() {
    simulate(async {
        let fleet = PoolFleet::start(1, 3, 4).await;
        set_partition(&fleet, &[0, 1], &[2, 3], true);
        assert_unconfirmed(&fleet.run_query("alice", 3).await.unwrap());
        let answer = fleet.run_query("alice", 3).await.unwrap();
        assert_unconfirmed(&answer);
        assert!(answer.elapsed < SECOND / 2, "{:?}", answer.elapsed);
        set_partition(&fleet, &[0, 1], &[2, 3], false);
        sleep(SECOND).await;
        assert_eq!(
            fleet.run_query("alice", 3).await.unwrap().summary.status,
            Status::Complete
        );
    });
}

#[test]
fn registrar_with_an_old_or_empty_disk_confirms_nothing_until_it_has_caught_up() {
    for is_empty in [false, true] {
        simulate(async {
            let fleet = PoolFleet::start(1, 3, 4).await;
            let old_disk = if is_empty {
                Vec::new()
            } else {
                fleet.copy_disk(1)
            };
            set_partition(&fleet, &[0, 1, 4], &[2, 3], true);
            fleet.join_pool(4).await;
            fleet.kill_agent(1);
            fleet.replace_disk(1, &old_disk);
            // With registrar 2, which has missed the join, registrar 1 would now be a majority that lacks it.
            set_partition(&fleet, &[1], &[0, 4], true);
            set_partition(&fleet, &[1], &[2, 3], false);
            fleet.start_agent(1);
            sleep(30 * SECOND).await;
            assert_unconfirmed(&fleet.run_query("alice", 3).await.unwrap());
            set_partition(&fleet, &[0, 4], &[1, 2, 3], false);
            sleep(5 * SECOND).await;
            fleet.kill_agent(0);
            fleet.join_pool(5).await;
            let answer = fleet.run_query("alice", 3).await.unwrap();
            assert_eq!(find_status(&answer, 4), Some(NodeStatus::Complete));
            fleet.assert_no_fork();
        });
    }
}

#[test]
fn lone_registrar_with_an_empty_disk_gets_the_roster_from_its_pool() {
    simulate(async {
        let fleet = PoolFleet::start(1, 1, 1).await;
        fleet.join_pool(1).await;
        sleep(60 * SECOND).await;
        fleet.kill_agent(0);
        fleet.replace_disk(0, &Vec::new());
        fleet.start_agent(0);
        fleet.wait_until_ready(0).await.unwrap();
        let answer = fleet.run_query("alice", 0).await.unwrap();
        assert_eq!(find_status(&answer, 1), Some(NodeStatus::Complete));
        fleet.assert_no_fork();
    });
}

#[test]
fn former_registrars_confirm_nothing_after_their_replacement() {
    simulate(async {
        let fleet = PoolFleet::start(1, 3, 7).await;
        let (old, new) = ([1, 2, 6], [3, 4, 5, 7]);
        set_partition(&fleet, &old, &new, true);
        // Registrars 1 and 2 vote for their replacement, and node 6 hears of it from nobody.
        set_partition(&fleet, &[6], &[0, 1, 2], true);
        let replace = |inventory: &mut insitu_trust::Inventory, _: &mut _| {
            let registry = Arc::make_mut(inventory.registry.as_mut().unwrap());
            let registrars = [0, 3, 4].map(get_name).into();
            registry.former_registrars = std::mem::replace(&mut registry.registrars, registrars);
        };
        fleet.change_charter(replace).await;
        set_partition(&fleet, &old, &[0], true);
        fleet.join_pool(7).await;
        set_partition(&fleet, &[6], &[1, 2], false);
        for coordinator in old {
            assert_unconfirmed(&fleet.run_query("alice", coordinator).await.unwrap());
        }
        fleet.assert_no_fork();
    });
}

#[test]
fn slots_are_reused_and_records_expire() {
    simulate(async {
        let fleet = PoolFleet::start(1, 3, 3).await;
        fleet
            .change_charter(|inventory, _| {
                let pools = &mut Arc::make_mut(inventory.registry.as_mut().unwrap()).pools;
                pools.get_mut(POOL).unwrap().retention = 200_000_000;
            })
            .await;
        for address in 3..10 {
            fleet.join_pool(address).await;
            fleet.leave_pool(address).await;
            fleet.kill_agent(address);
            sleep(61 * SECOND).await;
        }
        assert_eq!(fleet.get_machine(0).store.get_inventory().nodes.len(), 4);
        let answer = fleet.run_query("alice", 1).await.unwrap();
        assert_eq!(answer.summary.status, Status::Complete);
        let statuses = Vec::from_iter((3..10).map(|address| find_status(&answer, address)));
        let terminated = Some(NodeStatus::Terminated);
        assert_eq!(
            statuses,
            [
                None, None, None, terminated, terminated, terminated, terminated
            ]
        );
        assert!(answer.summary.notices.concat().contains("no longer listed"));
    });
}

#[test]
fn node_that_was_taken_for_gone_returns_and_one_that_has_left_returns_with_its_next_start() {
    simulate(async {
        let fleet = PoolFleet::start(1, 3, 3).await;
        fleet.join_pool(3).await;
        fleet.join_pool(4).await;
        fleet.leave_pool(3).await;
        set_partition(&fleet, &[4], &[0, 1, 2, 3], true);
        let action = OperatorAction::Reconcile {
            pool: POOL.into(),
            absent: vec![get_name(4)],
            unknown: vec![get_name(5)],
        };
        let proposal = Proposal::build_operator_request(
            &action,
            u64::MAX,
            i64::MAX,
            &fleet.create_signer("admin"),
        );
        let sender = fleet.create_endpoint(CLIENT, Peer::User("admin".into()));
        fleet.submit_proposal(&sender, proposal).await.unwrap();
        let list_statuses = async || {
            let answer = fleet.run_query("alice", 0).await.unwrap();
            [3, 4, 5].map(|address| find_status(&answer, address).unwrap())
        };
        use NodeStatus::*;
        assert_eq!(list_statuses().await, [Terminated, Terminated, Missing]);
        set_partition(&fleet, &[4], &[0, 1, 2, 3], false);
        sleep(20 * SECOND).await;
        assert_eq!(list_statuses().await, [Terminated, Complete, Missing]);
        fleet.kill_agent(3);
        fleet.start_agent(3);
        fleet.wait_until_ready(3).await.unwrap();
        fleet.join_pool(5).await;
        assert_eq!(list_statuses().await, [Complete; 3]);
    });
}

#[test]
fn node_that_has_left_and_restarts_is_ready_only_once_the_registrars_list_it() {
    simulate(async {
        let fleet = PoolFleet::start(1, 3, 3).await;
        fleet.join_pool(3).await;
        fleet.kill_agent(3);
        fleet.leave_pool(3).await;
        set_partition(&fleet, &[3], &[0, 1, 2], true);
        fleet.start_agent(3);
        assert!(
            timeout(60 * SECOND, fleet.wait_until_ready(3))
                .await
                .is_err()
        );
        set_partition(&fleet, &[3], &[0, 1, 2], false);
        fleet.wait_until_ready(3).await.unwrap();
        let answer = fleet.run_query("alice", 0).await.unwrap();
        assert_eq!(find_status(&answer, 3), Some(NodeStatus::Complete));
    });
}

#[test]
fn delayed_join_does_not_bring_back_a_node_that_has_left() {
    simulate(async {
        let fleet = PoolFleet::start(1, 3, 3).await;
        fleet.join_pool(3).await;
        fleet.kill_agent(3);
        fleet.leave_pool(3).await;
        let applicant = Applicant {
            name: get_name(3),
            address: "3".into(),
            key: fleet.get_machine(3).store.get_credential().identity.key,
            log_range: LogRange::default(),
        };
        let join = Proposal::build_join(&applicant, &fleet.token).unwrap();
        let sender = fleet.create_endpoint(3, Peer::Node(get_name(3)));
        assert!(fleet.submit_proposal(&sender, join).await.is_err());
    });
}

#[test]
fn isolated_node_with_an_old_disk_does_not_serve_a_revoked_user() {
    for address in [0, 3] {
        simulate(async {
            let fleet = PoolFleet::start(1, 3, 3).await;
            fleet.join_pool(3).await;
            fleet.get_machine(address).store.store_inventory().unwrap();
            let old_disk = fleet.copy_disk(address);
            fleet
                .change_charter(|_, revocations| _ = revocations.insert("mallory".into(), 1))
                .await;
            fleet.kill_agent(address);
            fleet.replace_disk(address, &old_disk);
            set_partition(&fleet, &[address], &[0, 1, 2, 3], true);
            fleet.start_agent(address);
            for _ in 0..2 {
                let error = fleet.run_query("mallory", address).await.err().unwrap();
                assert!(
                    error.to_string().contains("reached no other node"),
                    "{error}"
                );
            }
        });
    }
}

#[test]
fn nodes_with_old_disks_that_reach_only_each_other_do_not_serve_a_revoked_user() {
    simulate(async {
        let fleet = PoolFleet::start(1, 3, 5).await;
        fleet.join_pool(5).await;
        let (restored, others) = ([0, 3, 5], [1, 2, 4]);
        let old_disks = restored.map(|address| {
            fleet.get_machine(address).store.store_inventory().unwrap();
            fleet.copy_disk(address)
        });
        fleet
            .change_charter(|_, revocations| _ = revocations.insert("mallory".into(), 1))
            .await;
        set_partition(&fleet, &restored, &others, true);
        restored.into_iter().for_each(|it| fleet.kill_agent(it));
        for (address, disk) in restored.into_iter().zip(&old_disks) {
            fleet.replace_disk(address, disk);
            fleet.start_agent(address);
        }
        sleep(30 * SECOND).await;
        for address in restored {
            let error = fleet.run_query("mallory", address).await.err().unwrap();
            assert!(error.to_string().contains("node publish"), "{error}");
        }
        // One node that has kept running is enough, without a majority of the registrars.
        fleet.kill_agent(1);
        fleet.kill_agent(2);
        set_partition(&fleet, &restored, &others, false);
        sleep(30 * SECOND).await;
        for address in restored {
            assert_unconfirmed(&fleet.run_query("alice", address).await.unwrap());
            let error = fleet.run_query("mallory", address).await.err().unwrap();
            assert!(error.to_string().contains("is revoked"), "{error}");
        }
    });
}

#[test]
fn restarted_fleet_answers_while_its_registrars_cannot_vote() {
    simulate(async {
        let fleet = PoolFleet::start(1, 3, 4).await;
        (0..4).for_each(|address| fleet.kill_agent(address));
        (1..4).for_each(|address| fleet.start_agent(address));
        sleep(5 * SECOND).await;
        for address in 1..4 {
            assert_unconfirmed(&fleet.run_query("alice", address).await.unwrap());
        }
    });
}

#[test]
fn one_machine_cannot_remove_another() {
    simulate(async {
        let fleet = PoolFleet::start(1, 3, 3).await;
        fleet.join_pool(3).await;
        fleet.join_pool(4).await;
        let roster = fleet.get_machine(0).store.get_roster().unwrap();
        let victim = roster.inventory.find_node(&get_name(4)).unwrap();
        let action = OperatorAction::Reconcile {
            pool: POOL.into(),
            absent: vec![get_name(4)],
            unknown: Vec::new(),
        };
        for address in [0, 3] {
            let credential = fleet.get_machine(address).store.get_credential();
            let sender = fleet.create_endpoint(address, Peer::Node(get_name(address)));
            let leave = Proposal::build_leave(victim, 0, &credential).unwrap();
            fleet.submit_proposal(&sender, leave).await.unwrap();
            let request = Proposal::build_operator_request(
                &action,
                u64::MAX,
                i64::MAX,
                &fleet.create_signer("alice"),
            );
            assert!(fleet.submit_proposal(&sender, request).await.is_err());
        }
        // A registrar's own vote does not make a change, even of a valid proposal.
        let (credential, ballot) = (
            fleet.get_machine(0).store.get_credential(),
            Ballot::default(),
        );
        let proposal = Proposal::build_operator_request(
            &action,
            u64::MAX,
            i64::MAX,
            &fleet.create_signer("admin"),
        );
        let batch = Batch {
            time: 0,
            proposals: vec![proposal],
        };
        let decision = batch.decide(Some(&roster), &credential);
        let vote = decision.sign_vote(ballot, &credential).unwrap();
        let commit = decision.into_commit(ballot, vec![vote; 3]);
        assert!(fleet.get_machine(1).store.apply_commit(commit).is_err());
        let token_holder = fleet.create_endpoint(5, Peer::Token(POOL.into()));
        let response = fleet
            .send_request(&token_holder, 0, &RegistryRequest::Renew)
            .await;
        assert!(matches!(response, Some(RegistryResponse::Refused(_))));
        let answer = fleet.run_query("alice", 1).await.unwrap();
        assert_eq!(find_status(&answer, 4), Some(NodeStatus::Complete));
    });
}

#[test]
fn change_reaches_each_node_once() {
    simulate(async {
        let fleet = PoolFleet::start(1, 5, 100).await;
        fleet.join_pool(100).await;
        sleep(120 * SECOND).await;
        fleet.switch.state.lock().received_bytes.clear();
        futures::join!(fleet.leave_pool(100), sleep(SECOND));
        let bytes = fleet.switch.state.lock().received_bytes.clone();
        // That includes a second of pings.
        let mean_bytes = (5..100).map(|address| bytes[&address]).sum::<u64>() / 95;
        assert!((1_000..2_000).contains(&mean_bytes), "{mean_bytes}");
        let serial = fleet.get_machine(0).store.get_inventory().serial;
        assert!((0..100).all(|it| fleet.get_machine(it).store.get_inventory().serial == serial));
    });
}

/// A node leaves by its own hook, or without telling its agent first.
#[test]
fn query_moves_on_from_a_coordinator_that_leaves() {
    for is_announced in [true, false] {
        simulate(async {
            let fleet = PoolFleet::start(1, 3, 4).await;
            for (address, delay_ms) in (4..).zip((0..60).step_by(2)) {
                fleet.join_pool(address).await;
                let leave = async {
                    if is_announced {
                        return fleet.leave_pool(address).await;
                    }
                    let machine = fleet.get_machine(address);
                    let inventory = machine.store.get_inventory();
                    let node = inventory.find_node(&get_name(address)).unwrap();
                    let credential = machine.store.get_credential();
                    let proposal = Proposal::build_leave(node, fleet.get_time(), &credential);
                    let sender = fleet.create_endpoint(address, Peer::Node(get_name(address)));
                    (fleet.submit_proposal(&sender, proposal.unwrap()).await).unwrap();
                };
                let query = async {
                    sleep(Duration::from_millis(delay_ms)).await;
                    fleet.run_query_with_failover("alice", &[address, 3]).await
                };
                let ((), answer) = tokio::join!(leave, query);
                let losses = answer.unwrap().list_losses();
                // A minority of the five nodes is no reason to decline.
                let is_tolerated = !is_announced && losses.len() <= 2;
                assert!(
                    losses.is_empty() || is_tolerated,
                    "{is_announced}, {delay_ms} ms: {losses:?}"
                );
                fleet.kill_agent(address);
            }
        });
    }
}
