//! What a stalled node costs in time, in each of its roles.

use crate::checker::check_answer;
use crate::fleet::*;
use futures::future::{join, join_all};
use insitu_model::coverage::GapReason;
use insitu_model::record::{Record, Status};
use insitu_model::request::{Request, SemiJoin};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::sleep;

const MAX_STALL_COST: Duration = Duration::from_secs(1);
const MAX_SUSPECT_COST: Duration = Duration::from_millis(30);

fn build_shuffle_request() -> Request {
    let mut request = build_traces_request(FLAGSHIP);
    request.options.plan.owner_count = Some(8);
    request
}

async fn check_stalled_nodes(node_count: usize, stalled: &[usize], fault: Fault) {
    let (fleet, request) = (
        Fleet::start(1, node_count, 500).await,
        build_shuffle_request(),
    );
    let healthy_time = fleet.run_query(0, &request).await.elapsed;
    stalled
        .iter()
        .for_each(|&node| fleet.set_fault(node, fault, true));
    let expected_losses: Vec<_> = stalled
        .iter()
        .map(|&node| (node, GapReason::Stalled))
        .collect();
    let other_coordinator = (node_count / 2..)
        .find(|node| !stalled.contains(node))
        .unwrap();
    for (coordinator, max_cost) in [(0, MAX_STALL_COST), (other_coordinator, MAX_SUSPECT_COST)] {
        let answer = fleet.run_query(coordinator, &request).await;
        assert_eq!(answer.list_losses(), expected_losses);
        check_answer(&fleet, &request, &answer);
        let cost = answer.elapsed.saturating_sub(healthy_time);
        assert!(
            cost <= max_cost,
            "{fault:?} of {stalled:?} cost {cost:?} on coordinator {coordinator}"
        );
        sleep(Duration::from_millis(20)).await;
    }
    stalled
        .iter()
        .for_each(|&node| fleet.set_fault(node, fault, false));
    sleep(Duration::from_millis(20)).await;
    assert_eq!(
        fleet.run_query(0, &request).await.summary.status,
        Status::Complete
    );
}

#[test]
fn stalled_leaf_relay_or_coordinator_costs_one_wait() {
    for fault in [Fault::Pause, Fault::HungDisk, Fault::PowerLoss] {
        for (node_count, node) in [(8, 0), (8, 3), (70, 0), (70, 3), (70, 8), (70, 67)] {
            simulate(check_stalled_nodes(node_count, &[node], fault));
        }
    }
}

#[test]
fn probe_gives_a_restarted_node_no_second_snapshot() {
    simulate(async {
        let (fleet, request) = (Fleet::start(1, 8, 500).await, build_shuffle_request());
        fleet.set_fault(3, Fault::Pause, true);
        let restart = async {
            sleep(Duration::from_millis(100)).await;
            fleet.set_fault(5, Fault::Crash, true);
            sleep(Duration::from_millis(10)).await;
            fleet.set_fault(5, Fault::Crash, false);
        };
        let (answer, ()) = join(fleet.run_query(0, &request), restart).await;
        assert_eq!(
            answer.list_losses(),
            [(3, GapReason::Stalled), (5, GapReason::Unreachable)]
        );
        check_answer(&fleet, &request, &answer);
    });
}

#[test]
fn ten_stalled_nodes_cost_one_wait() {
    for seed in 0..6 {
        let mut stalled =
            rand::seq::index::sample(&mut StdRng::seed_from_u64(seed), 100, 10).into_vec();
        stalled.sort_unstable();
        simulate(check_stalled_nodes(100, &stalled, Fault::Pause));
    }
}

#[test]
fn node_that_stalls_in_any_round_costs_one_wait() {
    for (node, delay_ms) in
        (1..10).flat_map(|node| (0..40).step_by(4).map(move |delay_ms| (node, delay_ms)))
    {
        simulate(async {
            let (fleet, mut request) = (Fleet::start(2, 10, 200).await, build_shuffle_request());
            (
                request.options.plan.flat_fan_out,
                request.options.plan.direct_shuffle,
            ) = (Some(false), Some(false));
            let healthy_time = fleet.run_query(0, &request).await.elapsed;
            let pause = async {
                sleep(Duration::from_millis(delay_ms)).await;
                fleet.set_fault(node, Fault::Pause, true);
            };
            let (answer, ()) = join(fleet.run_query(0, &request), pause).await;
            check_answer(&fleet, &request, &answer);
            assert!(
                answer
                    .list_losses()
                    .iter()
                    .all(|loss| *loss == (node, GapReason::Stalled))
            );
            assert!(
                answer.elapsed <= healthy_time + MAX_STALL_COST,
                "node {node} at {delay_ms} ms: {:?}",
                answer.elapsed
            );
        });
    }
}

/// Pauses `stalled_count` of 100 nodes, each at its own time within `spread_ms` of a random point of a query.
/// Returns how much longer than a healthy query it takes.
async fn measure_staggered_stalls(
    seed: u64,
    stalled_count: usize,
    spread_ms: u64,
    request: &Request,
) -> Duration {
    const FLEET_SIZE: usize = 100;
    let (fleet, mut rng) = (
        &Fleet::start(seed, FLEET_SIZE, 500).await,
        StdRng::seed_from_u64(seed),
    );
    (0..FLEET_SIZE).for_each(|node| fleet.slow_down_scans(node, Duration::from_millis(40)));
    let healthy_time = fleet.run_query(0, request).await.elapsed;
    let stalled = rand::seq::index::sample(&mut rng, FLEET_SIZE, stalled_count).into_vec();
    let coordinator = if seed.is_multiple_of(4) {
        stalled[0]
    } else {
        rng.random_range(0..FLEET_SIZE)
    };
    let first_delay = healthy_time.mul_f64(rng.random());
    let pauses = stalled.iter().map(|&node| {
        let delay = first_delay + Duration::from_millis(rng.random_range(0..=spread_ms));
        async move {
            sleep(delay).await;
            fleet.set_fault(node, Fault::Pause, true);
        }
    });
    let (answer, _) = join(fleet.run_query(coordinator, request), join_all(pauses)).await;
    check_answer(fleet, request, &answer);
    let losses = answer.list_losses();
    assert!(
        losses.iter().all(|(node, _)| stalled.contains(node)),
        "seed {seed} lost {losses:?}"
    );
    answer.elapsed.saturating_sub(healthy_time)
}

fn build_semi_join_request() -> Request {
    let mut request = build_traces_request(FLAGSHIP);
    request.options.plan.semi_join = Some(SemiJoin::SortedSet);
    request
}

#[test]
fn nodes_that_stall_together_in_any_round_cost_one_wait() {
    for (seed, request) in (0..24).zip(
        [build_semi_join_request(), build_shuffle_request()]
            .iter()
            .cycle(),
    ) {
        let cost = simulate(measure_staggered_stalls(seed / 2, 10, 0, request));
        assert!(cost <= MAX_STALL_COST, "seed {seed} cost {cost:?}");
    }
}

#[test]
#[ignore = "prints the virtual time that pauses add"]
fn print_stall_costs() {
    for (plan, request) in [
        ("semi-join", build_semi_join_request()),
        ("8 owners", build_shuffle_request()),
    ] {
        for (stalled_count, spread_ms) in [(1, 0), (10, 0), (10, 200), (10, 600)] {
            let measure = |seed| {
                simulate(measure_staggered_stalls(
                    seed,
                    stalled_count,
                    spread_ms,
                    &request,
                ))
            };
            let mut costs: Vec<_> = (0..100).map(measure).collect();
            costs.sort_unstable();
            let [p50, p90, max] = [costs[49], costs[89], costs[99]];
            println!(
                "{plan}, {stalled_count} nodes within {spread_ms} ms: {p50:?} / {p90:?} / {max:?}"
            );
        }
    }
}

#[test]
fn pause_of_the_whole_machine_loses_no_node() {
    simulate(async {
        let (fleet, request) = (Fleet::start(3, 70, 200).await, build_shuffle_request());
        let pause_all = async {
            sleep(Duration::from_millis(5)).await;
            (0..70).for_each(|node| fleet.set_fault(node, Fault::Pause, true));
            sleep(Duration::from_secs(3)).await;
            for node in 0..70 {
                fleet.set_fault(node, Fault::Pause, false);
                sleep(Duration::from_millis(2)).await;
            }
        };
        let (answer, ()) = join(fleet.run_query(0, &request), pause_all).await;
        assert_eq!(answer.summary.status, Status::Complete);
    });
}

#[test]
fn slow_node_is_awaited_and_named_in_progress_records() {
    simulate(async {
        let (fleet, request) = (
            Fleet::start(4, 70, 200).await,
            build_search_request("error", Some(0)),
        );
        fleet.slow_down_scans(43, Duration::from_secs(5));
        let answer = fleet.run_query(0, &request).await;
        assert_eq!(answer.summary.status, Status::Complete);
        let Record::Progress(progress) = &answer.records[0] else {
            panic!("no progress record")
        };
        assert_eq!(
            (progress.finished_node_count, &progress.waiting_for[..]),
            (69, &["node-43".into()][..])
        );
    });
}

#[test]
fn panic_in_the_store_fails_only_that_node() {
    simulate(async {
        let (fleet, request) = (Fleet::start(5, 4, 50).await, build_traces_request(FLAGSHIP));
        fleet.nodes[0].logs.panics.store(true, Relaxed);
        assert_eq!(
            fleet.run_query(0, &request).await.list_losses(),
            [(0, GapReason::Failed)]
        );
        fleet.nodes[0].logs.panics.store(false, Relaxed);
        assert_eq!(
            fleet.run_query(0, &request).await.summary.status,
            Status::Complete
        );
    });
}

#[test]
fn client_fails_if_its_coordinator_answers_polls_and_never_ends_the_query() {
    for limit in [Some(20), None] {
        check_coordinator_that_only_answers_polls(limit);
    }
}

/// The client interrupts an export first, and then waits as long again for its summary.
fn check_coordinator_that_only_answers_polls(limit: Option<u64>) {
    /// `ToClient::Heartbeat` in CBOR.
    const HEARTBEAT: &[u8] = &[1];
    simulate(async {
        let fleet = Fleet::start(1, 1, 10).await;
        let (listener, mut incoming) = tokio::sync::mpsc::channel(1);
        fleet.switch.state.lock().listeners.insert(0, listener);
        let mut request = build_traces_request(FLAGSHIP);
        request.options.limit = limit;
        let timeout = Duration::from_micros(request.options.timeout as u64);
        let started = tokio::time::Instant::now();
        let response = fleet.create_client("alice", [0]).run(request);
        let answer_polls = async {
            let mut channel = incoming.recv().await.unwrap().channel;
            while let Ok(Some(_)) = channel.receiver.receive().await {
                channel.sender.send(HEARTBEAT.into()).await.ok();
            }
        };
        let (result, ()) = join(read_answer(response), answer_polls).await;
        assert!(
            result
                .err()
                .unwrap()
                .to_string()
                .contains("does not end the query")
        );
        let margin = Duration::from_secs(if limit.is_some() { 30 } else { 60 });
        assert!((timeout..timeout + margin).contains(&started.elapsed()));
    });
}

#[test]
fn long_stall_timeout_outlasts_the_verdict_of_a_shorter_one() {
    simulate(async {
        let fleet = Fleet::start(1, 4, 100).await;
        let mut request = build_traces_request(FLAGSHIP);
        fleet.set_fault(3, Fault::Pause, true);
        let answer = fleet.run_query(0, &request).await;
        assert_eq!(answer.list_losses(), [(3, GapReason::Stalled)]);
        request.options.stall_timeout = Some(20 * insitu_query::time::SECOND);
        let resume_node = async {
            sleep(Duration::from_secs(6)).await;
            fleet.set_fault(3, Fault::Pause, false);
        };
        let (answer, ()) = tokio::join!(fleet.run_query(0, &request), resume_node);
        assert_eq!(answer.list_losses(), []);
    });
}

#[test]
fn node_whose_connections_time_out_has_its_whole_stall_timeout() {
    for node_count in [4, 100] {
        for (outage_seconds, expected_losses) in [(20, vec![]), (40, vec![(3, GapReason::Stalled)])]
        {
            simulate(async {
                let fleet = Fleet::start(1, node_count, 100).await;
                fleet.switch.state.lock().connection_timeout = Some(Duration::from_secs(5));
                let mut request = build_traces_request(FLAGSHIP);
                request.options.stall_timeout = Some(30 * insitu_query::time::SECOND);
                let set_outage = |is_active| {
                    for fault in [Fault::CutInbound, Fault::CutOutbound] {
                        fleet.set_fault(3, fault, is_active);
                    }
                };
                set_outage(true);
                let end_outage = async {
                    sleep(Duration::from_secs(outage_seconds)).await;
                    set_outage(false);
                };
                let (answer, ()) = tokio::join!(fleet.run_query(0, &request), end_outage);
                assert_eq!(answer.list_losses(), expected_losses, "{node_count} nodes");
            });
        }
    }
}

#[test]
fn long_join_on_the_coordinator_is_progress_of_an_export() {
    simulate(async {
        let (fleet, mut request) = (Fleet::start(5, 4, 50).await, build_traces_request(FLAGSHIP));
        request.options.limit = None;
        *fleet.get_process(0).compute_latency.lock() = Duration::from_secs(200);
        let summary = fleet.run_query(0, &request).await.summary;
        assert_eq!((summary.status, summary.reason), (Status::Complete, None));
    });
}
