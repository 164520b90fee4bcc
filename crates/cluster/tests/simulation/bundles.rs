//! Joins on owners whose relays call each sender once for a bundle of partitions.

use crate::checker::check_answer;
use crate::fleet::*;
use insitu_cluster::Limits;
use insitu_model::coverage::GapReason;
use insitu_model::request::{Request, SemiJoin};
use insitu_protocol::BASE_LEVEL;
use std::time::Duration;
use tokio::time::sleep;

const NODE_COUNT: usize = 200;

fn build_shuffle_request() -> Request {
    let mut request = build_traces_request(FLAGSHIP);
    request.options.plan.owner_count = Some(24);
    request.options.plan.semi_join = Some(SemiJoin::Off);
    request
}

fn create_fleet() -> Fleet {
    Fleet::new(1, generate_events(1, NODE_COUNT, 3_000), Limits::default())
}

/// Checks the answer, and returns the number of messages between agents.
async fn run_shuffle(fleet: &Fleet) -> u64 {
    let request = build_shuffle_request();
    let answer = fleet.run_query(0, &request).await;
    assert_eq!(answer.list_losses(), []);
    check_answer(fleet, &request, &answer);
    sleep(Duration::from_millis(50)).await;
    fleet.assert_idle();
    fleet.switch.state.lock().message_count
}

#[test]
fn relays_call_a_sender_once_for_many_owners_unless_an_agent_is_older() {
    let count_messages = |has_older_agent: bool| {
        simulate(async {
            let mut fleet = create_fleet();
            if has_older_agent {
                fleet.nodes[77].feature_level = BASE_LEVEL;
            }
            run_shuffle(&fleet.start_agents_without_pings().await).await
        })
    };
    let (bundled_count, separate_count) = (count_messages(false), count_messages(true));
    assert!(
        3 * bundled_count < separate_count,
        "{bundled_count} of {separate_count}"
    );
}

#[test]
fn failure_at_any_time_of_a_bundled_shuffle_loses_only_its_nodes() {
    for (fault, reason) in [
        (Fault::Pause, GapReason::Stalled),
        (Fault::Crash, GapReason::Unreachable),
    ] {
        for delay_ms in (6..30).step_by(3) {
            simulate(async {
                let fleet = create_fleet().start_agents_without_pings().await;
                // One node in each layer of 16, so that owners, relays and senders fail.
                let failed_nodes = Vec::from_iter((0..12).map(|layer| 16 * layer + 1 + layer % 3));
                let fail_nodes = async {
                    sleep(Duration::from_millis(delay_ms)).await;
                    (failed_nodes.iter()).for_each(|&node| fleet.set_fault(node, fault, true));
                };
                let request = build_shuffle_request();
                let (answer, ()) = tokio::join!(fleet.run_query(0, &request), fail_nodes);
                check_answer(&fleet, &request, &answer);
                for loss in answer.list_losses() {
                    assert!(
                        failed_nodes.contains(&loss.0) && loss.1 == reason,
                        "{loss:?} after {delay_ms} ms"
                    );
                }
            });
        }
    }
}
