//! A fault costs only its own time: no verdict comes before the stall timeout, and none outlasts its cause.

use crate::fleet::*;
use crate::network::LinkFault;
use crate::random_faults::{PrintOnPanic, choose, draw_request, run_seeds_of};
use crate::revisions::{run_with_revisions, with_revisions};
use futures::future::{join, join_all};
use insitu_cluster::Limits;
use insitu_model::coverage::GapReason;
use insitu_model::request::Request;
use insitu_query::time::SECOND;
use rand::rngs::StdRng;
use rand::seq::index;
use rand::{RngExt, SeedableRng};
use std::time::Duration;
use tokio::time::sleep;

/// A pause that the default stall timeout covers.
const SHORT_PAUSE_MS: u64 = 450;

fn build_flagship(stall_seconds: Option<i64>) -> Request {
    let mut request = with_revisions(build_traces_request(FLAGSHIP));
    request.options.stall_timeout = stall_seconds.map(|seconds| seconds * SECOND);
    request
}

async fn run_to_final(fleet: &Fleet, coordinator: usize, request: &Request) -> Answer {
    let mut revisions = run_with_revisions(fleet, coordinator, request).await;
    revisions.pop().unwrap()
}

/// Returns the final revision of `request`, which starts together with `faults` on `node`.
async fn run_with_faults(
    fleet: &Fleet,
    (coordinator, request): (usize, &Request),
    (node, faults, duration_ms): (usize, &[Fault], u64),
) -> Answer {
    let set_faults =
        |is_active| (faults.iter()).for_each(|&it| fleet.set_fault(node, it, is_active));
    set_faults(true);
    let heal = async {
        sleep(Duration::from_millis(duration_ms)).await;
        set_faults(false);
    };
    join(run_to_final(fleet, coordinator, request), heal)
        .await
        .0
}

#[test]
fn other_coordinator_forgets_a_stall_after_the_next_query_or_its_expiry() {
    for has_further_query in [true, false] {
        simulate(async {
            // A late ping would make the node's relay wait for it.
            let fleet = Fleet::new(1, generate_events(1, 100, 200), Limits::default());
            let (fleet, request) = (
                fleet.start_agents_without_pings().await,
                build_flagship(None),
            );
            let answer = run_with_faults(&fleet, (0, &request), (43, &[Fault::Pause], 1_500)).await;
            assert_eq!(answer.list_losses(), [(43, GapReason::Stalled)]);
            sleep(Duration::from_secs(if has_further_query { 1 } else { 31 })).await;
            if has_further_query {
                run_to_final(&fleet, 0, &request).await;
                sleep(Duration::from_millis(50)).await;
            }
            let pause = (43, &[Fault::Pause][..], SHORT_PAUSE_MS);
            let answer = run_with_faults(&fleet, (2, &request), pause).await;
            assert_eq!(answer.list_losses(), []);
        });
    }
}

#[test]
fn node_whose_replies_are_lost_keeps_its_session_for_the_stall_timeout() {
    simulate(async {
        let (fleet, request) = (Fleet::start(1, 100, 200).await, build_flagship(Some(30)));
        fleet.switch.state.lock().connection_timeout = Some(Duration::from_secs(5));
        let outage = (43, &[Fault::CutOutbound][..], 25_000);
        let answer = run_with_faults(&fleet, (0, &request), outage).await;
        assert_eq!(answer.list_losses(), []);
    });
}

#[test]
fn silent_node_behind_a_forwarder_has_its_whole_stall_timeout() {
    for (outage_ms, expected_losses) in [(26_000, vec![]), (40_000, vec![(2, GapReason::Stalled)])]
    {
        simulate(async {
            let (fleet, request) = (Fleet::start(1, 3, 100).await, build_flagship(Some(30)));
            fleet.switch.state.lock().connection_timeout = Some(Duration::from_secs(5));
            (fleet.switch).set_link_fault(0, 2, Some(LinkFault::DropConnections));
            assert_eq!(run_to_final(&fleet, 0, &request).await.list_losses(), []);
            let outage = (2, &[Fault::CutInbound, Fault::CutOutbound][..], outage_ms);
            let answer = run_with_faults(&fleet, (0, &request), outage).await;
            assert_eq!(answer.list_losses(), expected_losses);
        });
    }
}

#[test]
fn sender_whose_disk_hangs_during_a_shuffle_is_in_the_final_revision() {
    for start_ms in (50..700).step_by(50) {
        simulate(async {
            let (fleet, mut request) = (Fleet::start(1, 9, 200).await, build_flagship(None));
            request.options.plan.owner_count = Some(2);
            (0..8).for_each(|node| fleet.slow_down_scans(node, Duration::from_millis(100)));
            // This node keeps the query open.
            fleet.slow_down_disk(8, Duration::from_secs(4));
            let hang_disk = async {
                sleep(Duration::from_millis(start_ms)).await;
                fleet.set_fault(5, Fault::HungDisk, true);
                sleep(Duration::from_millis(1_500)).await;
                fleet.set_fault(5, Fault::HungDisk, false);
            };
            let (answer, ()) = join(run_to_final(&fleet, 0, &request), hang_disk).await;
            assert_eq!(answer.list_losses(), [], "from {start_ms} ms");
        });
    }
}

/// Concurrent queries meet repeated pauses, hung disks, outages and broken links. Later queries then answer as they did
/// before those faults, even if a node that had one pauses for less than the stall timeout.
async fn run_seed(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let node_count = choose(rng, &[9, 22, 70]);
    let fleet = &Fleet::start(seed, node_count, 150).await;
    let nodes = index::sample(rng, node_count, 7).into_vec();
    let (faulty_nodes, coordinators) = nodes.split_at(3);
    let mut queries = Vec::new();
    for &coordinator in coordinators {
        let mut request = with_revisions(draw_request(rng));
        request.options.limit.get_or_insert(5);
        let expected = run_to_final(fleet, coordinator, &request).await;
        queries.push((coordinator, request, expected, rng.random_range(0..3_000)));
    }
    let mut context = format!("{node_count} nodes");
    let faults = join_all(faulty_nodes.iter().map(|&node| {
        let kinds = [
            Fault::Pause,
            Fault::HungDisk,
            Fault::CutInbound,
            Fault::CutOutbound,
        ];
        let (fault, other_node) = (choose(rng, &kinds), choose(rng, faulty_nodes));
        let link_fault = choose(
            rng,
            &[LinkFault::DropMessages, LinkFault::RejectConnections],
        );
        let periods_ms =
            [(); 4].map(|()| (rng.random_range(0..600), choose(rng, &[100, 450, 1_500])));
        context +=
            &format!(", {fault:?} on {node} and {link_fault:?} to {other_node} in {periods_ms:?}");
        async move {
            for (delay_ms, duration_ms) in periods_ms {
                for (wait_ms, is_active) in [(delay_ms, true), (duration_ms, false)] {
                    sleep(Duration::from_millis(wait_ms)).await;
                    fleet.set_fault(node, fault, is_active);
                    (fleet.switch).set_link_fault(
                        node,
                        other_node,
                        is_active.then_some(link_fault),
                    );
                }
            }
        }
    }));
    let _guard = PrintOnPanic(&context);
    let early_queries = join_all(queries.iter().map(
        async |(coordinator, request, _, start_ms)| {
            sleep(Duration::from_millis(*start_ms)).await;
            let losses = run_to_final(fleet, *coordinator, request)
                .await
                .list_losses();
            assert!(
                losses.iter().all(|loss| faulty_nodes.contains(&loss.0)),
                "{losses:?}"
            );
        },
    ));
    join(early_queries, faults).await;
    sleep(Duration::from_secs(32)).await;
    for (coordinator, request, expected, _) in &queries {
        let pause = (
            choose(rng, faulty_nodes),
            &[Fault::Pause][..],
            SHORT_PAUSE_MS,
        );
        let answer = run_with_faults(fleet, (*coordinator, request), pause).await;
        assert_eq!(answer.list_losses(), []);
        let [actual, expected] =
            [&answer, expected].map(|it| (it.summary.status, it.summary.count));
        assert_eq!(actual, expected);
    }
    sleep(Duration::from_secs(12)).await;
    fleet.assert_idle();
}

#[test]
fn answers_after_random_faults_equal_those_before() {
    run_seeds_of("0..24", |seed| simulate(run_seed(seed)));
}
