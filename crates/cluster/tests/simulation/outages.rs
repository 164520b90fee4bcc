//! A client in a partition, and in a restart of all agents.

use crate::checker::check_answer;
use crate::fleet::*;
use crate::network::{CLIENT, LinkFault};
use crate::revisions::{read_revisions, run_with_revisions, with_revisions};
use crate::routes::FixedInventory;
use futures::future::join;
use insitu_model::record::{Record, Status};
use insitu_query::time::SECOND;
use insitu_trust::Verifier;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const NODE_COUNT: usize = 5;

/// Separates the first `minority_count` nodes from the others. The client reaches all.
fn partition_fleet(fleet: &Fleet, minority_count: usize, fault: LinkFault) {
    for left in 0..minority_count {
        for right in minority_count..fleet.nodes.len() {
            fleet.switch.set_link_fault(left, right, Some(fault));
            fleet.switch.set_link_fault(right, left, Some(fault));
        }
    }
}

#[test]
fn client_leaves_a_coordinator_that_reaches_a_minority() {
    let requests = [
        build_traces_request(FLAGSHIP),
        with_revisions(build_traces_request(FLAGSHIP)),
        build_search_request("error", None),
    ];
    for fault in [LinkFault::DropMessages, LinkFault::RejectConnections] {
        for request in &requests {
            simulate(async {
                let fleet = Fleet::start(1, 12, 200).await;
                partition_fleet(&fleet, 2, fault);
                let answer = run_with_revisions(&fleet, 0, request).await.pop().unwrap();
                let lost_nodes = Vec::from_iter(answer.list_losses().iter().map(|loss| loss.0));
                assert_eq!(lost_nodes, [0, 1], "{fault:?}");
            });
        }
    }
}

#[test]
fn client_skips_the_coordinators_that_a_minority_reaches() {
    for seed in 0..60 {
        simulate(async {
            let fleet = Fleet::start(seed, 21, 50).await;
            partition_fleet(&fleet, 10, LinkFault::RejectConnections);
            let inventory = Arc::new(FixedInventory(fleet.nodes[0].trust.get_inventory()));
            let client = fleet.create_client("alice", [0]).with_inventory(inventory);
            let answer = read_answer(client.run(build_search_request("error", Some(5))))
                .await
                .unwrap();
            assert_eq!(answer.list_losses().len(), 10, "seed {seed}");
        });
    }
}

#[test]
fn outage_after_a_revision_ends_with_a_final_one() {
    for (is_healed, expected_status) in [(true, Status::Complete), (false, Status::Truncated)] {
        simulate(async {
            let fleet = Fleet::start(1, NODE_COUNT, 200).await;
            let mut request = with_revisions(build_traces_request(FLAGSHIP));
            request.options.stall_timeout = Some(30 * SECOND);
            fleet.set_fault(4, Fault::Pause, true);
            let response = fleet.create_client("alice", [0]).run(request.clone());
            let inject_outage = async {
                sleep(Duration::from_secs(1)).await;
                (fleet.switch).set_link_fault(CLIENT, 0, Some(LinkFault::RejectConnections));
                fleet.set_fault(0, Fault::Crash, true);
                sleep(Duration::from_secs(2)).await;
                fleet.set_fault(4, Fault::Pause, false);
                fleet.set_fault(0, Fault::Crash, false);
                if is_healed {
                    fleet.switch.set_link_fault(CLIENT, 0, None);
                }
            };
            let (revisions, ()) =
                join(read_revisions(&fleet, &request, response), inject_outage).await;
            let [first, last] = [&revisions[0], revisions.last().unwrap()].map(|it| &it.summary);
            assert_eq!(last.status, expected_status);
            assert!(last.count.certain >= first.count.certain && first.count.certain > 0);
        });
    }
}

#[test]
fn minority_answers_if_no_other_node_does() {
    for fault in [Fault::Crash, Fault::PowerLoss] {
        simulate(async {
            let (fleet, request) = (
                Fleet::start(1, 60, 200).await,
                build_traces_request(FLAGSHIP),
            );
            (1..60).for_each(|node| fleet.set_fault(node, fault, true));
            let answer = fleet.run_query(0, &request).await;
            check_answer(&fleet, &request, &answer);
            assert_eq!(answer.list_losses().len(), 59);
            assert!(
                answer.elapsed < Duration::from_secs(1),
                "{:?}",
                answer.elapsed
            );
        });
    }
}

/// Crashes all agents during an export, and starts each again after its one of `downtimes_ms`.
async fn export_across_restart(downtimes_ms: &[u64]) -> Answer {
    let fleet = &Fleet::start(1, NODE_COUNT, 12_000).await;
    let request = build_search_request("*", None);
    let mut export = fleet
        .create_client("alice", 0..NODE_COUNT)
        .run(request.clone());
    let first_record = export.next_record().await.unwrap();
    (0..NODE_COUNT).for_each(|node| fleet.set_fault(node, Fault::Crash, true));
    let restarts = downtimes_ms
        .iter()
        .enumerate()
        .map(async |(node, &downtime_ms)| {
            sleep(Duration::from_millis(downtime_ms)).await;
            fleet.set_fault(node, Fault::Crash, false);
        });
    let (answer, _) = join(read_answer(export), futures::future::join_all(restarts)).await;
    let mut answer = answer.unwrap();
    answer.records.splice(..0, first_record);
    answer
        .records
        .retain(|record| !matches!(record, Record::Progress(_)));
    if answer.summary.status != Status::Truncated {
        check_answer(fleet, &request, &answer);
    }
    answer
}

#[test]
fn export_continues_after_a_restart_of_all_agents() {
    let answer = simulate(export_across_restart(&[5_000, 3_000, 9_000, 4_000, 6_000]));
    assert_eq!(answer.summary.status, Status::Complete);
}

#[test]
fn export_continues_without_the_agent_that_does_not_return() {
    let answer = simulate(export_across_restart(&[3_000; NODE_COUNT - 1]));
    assert_eq!(answer.summary.status, Status::Partial);
    assert_eq!(answer.list_losses().len(), 1);
}

#[test]
fn export_ends_with_a_summary_if_no_agent_returns() {
    let answer = simulate(export_across_restart(&[]));
    let summary = &answer.summary;
    assert_eq!(
        (summary.status, summary.count.exact),
        (Status::Truncated, false)
    );
    assert_eq!(summary.returned, answer.list_lines().len() as u64);
    assert!(summary.returned < summary.count.total);
    assert_eq!(answer.list_losses().len(), NODE_COUNT);
}
