//! A healthy host that is slow for some seconds gets no more messages than a fast one, and so catches up.

use crate::fleet::*;
use crate::network::{LinkFault, SlowHost};
use crate::revisions::{list_incomplete_nodes, read_revisions, run_with_revisions, with_revisions};
use futures::future::join_all;
use insitu_model::coverage::GapReason;
use insitu_protocol::runtime::run_with;
use insitu_query::time::SECOND;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const SLOW_HOST: usize = 83;
const SLOW_DISK_NODE: usize = 71;

#[derive(Debug)]
struct Measurement {
    /// Of each query's first revision with the slow host, in increasing order.
    useful_times: Vec<Duration>,
    messages_per_query: u64,
}

/// Stops each of `nodes` once during the fleet's second pings, and waits for 10 s.
pub async fn pause_hosts(fleet: &Fleet, nodes: impl IntoIterator<Item = usize>) {
    sleep(Duration::from_millis(300)).await;
    for node in nodes {
        let mut host = SlowHost::new(Duration::ZERO);
        host.pause(Duration::from_millis(1_500));
        (fleet.switch.state.lock().slow_hosts).insert(node, host);
    }
    sleep(Duration::from_secs(10)).await;
}

/// Two queries a second wait 10 s each for a slow disk. About once a second, the hypervisor stops the slow host for
/// up to `max_pause`. If `is_noisy`, it has also stopped one in 11 other hosts before.
async fn measure_queries(
    node_count: usize,
    query_count: u64,
    is_noisy: bool,
    message_duration: Duration,
    max_pause: Duration,
) -> Measurement {
    let fleet = &Fleet::start(1, node_count, 200).await;
    pause_hosts(
        fleet,
        (0..node_count).filter(|node| is_noisy && node % 11 == 0),
    )
    .await;
    let mut request = with_revisions(build_traces_request(FLAGSHIP));
    request.options.timeout = 10 * SECOND;
    fleet.slow_down_disk(SLOW_DISK_NODE, Duration::from_secs(60));
    (fleet.switch.state.lock().slow_hosts).insert(SLOW_HOST, SlowHost::new(message_duration));
    let pause_host = async {
        let mut rng = StdRng::seed_from_u64(1);
        loop {
            sleep(Duration::from_millis(rng.random_range(0..2_000))).await;
            let pause = max_pause.mul_f64(rng.random());
            (fleet.switch.state.lock().slow_hosts.get_mut(&SLOW_HOST))
                .unwrap()
                .pause(pause);
        }
    };
    let queries = join_all((0..query_count as usize).map(async |index| {
        sleep(Duration::from_millis(500 * index as u64)).await;
        let coordinator = index * 37 % node_count;
        let coordinator =
            coordinator + usize::from([SLOW_DISK_NODE, SLOW_HOST].contains(&coordinator));
        let client = fleet.create_client(&format!("user-{index}"), [coordinator]);
        let revisions = read_revisions(fleet, &request, client.run(request.clone())).await;
        let useful = (revisions.iter()).find(|it| list_incomplete_nodes(it) == [SLOW_DISK_NODE]);
        useful.map_or(Duration::MAX, |revision| revision.elapsed)
    }));
    let mut useful_times = run_with(queries, pause_host).await;
    useful_times.sort_unstable();
    let message_count = fleet.switch.state.lock().slow_hosts[&SLOW_HOST].message_count;
    Measurement {
        useful_times,
        messages_per_query: message_count / query_count,
    }
}

#[test]
fn slow_host_in_a_noisy_fleet_is_not_overloaded_by_route_checks() {
    let (message_duration, max_pause) = (Duration::from_millis(3), Duration::from_millis(400));
    let result = simulate(measure_queries(200, 30, true, message_duration, max_pause));
    assert!(result.messages_per_query <= 45, "{result:?}");
    assert!(
        result.useful_times[29] <= Duration::from_secs(2),
        "{result:?}"
    );
}

#[test]
fn slow_host_in_a_calm_fleet_is_not_overloaded_by_route_checks() {
    let (message_duration, max_pause) = (Duration::from_millis(6), Duration::from_millis(400));
    let result = simulate(measure_queries(300, 80, false, message_duration, max_pause));
    assert!(result.messages_per_query <= 100, "{result:?}");
    assert!(
        result.useful_times[79] <= Duration::from_secs(8),
        "{result:?}"
    );
}

#[test]
#[should_panic(expected = "route checks overload the host")]
fn known_issue_1818_slow_host_that_stalls_in_a_calm_fleet_is_not_overloaded_by_route_checks() {
    let (message_duration, max_pause) = (Duration::from_millis(3), Duration::from_secs(1));
    let result = simulate(measure_queries(300, 40, false, message_duration, max_pause));
    assert!(
        result.messages_per_query <= 100,
        "route checks overload the host: {result:?}"
    );
}

/// Returns the time of the first revision and the final revision. The coordinator is node 0.
async fn run_flagship(fleet: &Fleet) -> (Duration, Answer) {
    let request = with_revisions(build_traces_request(FLAGSHIP));
    let mut revisions = run_with_revisions(fleet, 0, &request).await;
    (revisions[0].elapsed, revisions.pop().unwrap())
}

#[test]
fn erratic_node_behind_broken_links_is_reached_within_8_seconds() {
    // Its relay is cut off, or all nodes but one of the coordinator's peers.
    let topologies: [fn(usize) -> bool; 2] = [|node| node % 16 == SLOW_HOST % 16, |node| node != 5];
    for is_cut_off in topologies {
        simulate(async {
            let fleet = Fleet::start(1, 100, 200).await;
            pause_hosts(&fleet, [1, SLOW_HOST]).await;
            for node in (0..100).filter(|&node| node != SLOW_HOST && is_cut_off(node)) {
                (fleet.switch).set_link_fault(node, SLOW_HOST, Some(LinkFault::DropMessages));
            }
            let end = Instant::now() + Duration::from_secs(8);
            while !run_flagship(&fleet).await.1.list_losses().is_empty() {
                assert!(Instant::now() < end);
                sleep(Duration::from_millis(500)).await;
            }
        });
    }
}

#[test]
fn erratic_node_behind_one_broken_link_is_in_the_first_result() {
    // The link from its relay, or from a coordinator that calls it without one.
    for (caller, node, is_flat) in [(SLOW_HOST % 16, SLOW_HOST, None), (0, 7, Some(true))] {
        simulate(async {
            let fleet = Fleet::start(1, 100, 200).await;
            pause_hosts(&fleet, [node]).await;
            (fleet.switch).set_link_fault(caller, node, Some(LinkFault::DropMessages));
            let mut request = build_traces_request(FLAGSHIP);
            request.options.plan.flat_fan_out = is_flat;
            assert_eq!(fleet.run_query(0, &request).await.list_losses(), []);
        });
    }
}

#[test]
fn erratic_node_that_stalls_delays_the_final_answer_by_at_most_a_second() {
    simulate(async {
        let fleet = Fleet::start(1, 100, 200).await;
        pause_hosts(&fleet, [SLOW_HOST]).await;
        fleet.set_fault(SLOW_HOST, Fault::Pause, true);
        for max_millis in [1_000, 300] {
            let (_, last) = run_flagship(&fleet).await;
            assert_eq!(last.list_losses(), [(SLOW_HOST, GapReason::Stalled)]);
            assert!(last.elapsed.as_millis() <= max_millis, "{:?}", last.elapsed);
        }
    });
}

#[test]
fn first_revision_does_not_wait_for_the_routes_to_an_agent_that_is_down() {
    simulate(async {
        let fleet = Fleet::start(1, 100, 200).await;
        (0..100).for_each(|node| fleet.slow_down_scans(node, Duration::from_millis(40)));
        let healthy_time = run_flagship(&fleet).await.0;
        fleet.set_fault(SLOW_HOST, Fault::Crash, true);
        // This peer keeps each search through all peers waiting.
        fleet
            .switch
            .set_link_fault(5, SLOW_HOST, Some(LinkFault::DropConnections));
        run_flagship(&fleet).await;
        sleep(Duration::from_secs(10)).await;
        let (first_time, last) = run_flagship(&fleet).await;
        assert!(
            first_time <= healthy_time + Duration::from_millis(20),
            "{:?}, {healthy_time:?}",
            first_time
        );
        assert_eq!(last.list_losses(), [(SLOW_HOST, GapReason::Unreachable)]);
    });
}

#[test]
#[ignore = "prints the table of journal/design/slow-hosts.md"]
fn print_slow_host_times() {
    for (message_ms, max_pause_ms) in [(1, 400), (3, 400), (6, 400), (3, 1_000)] {
        for is_noisy in [true, false] {
            let [message_duration, max_pause] =
                [message_ms, max_pause_ms].map(Duration::from_millis);
            let result = simulate(measure_queries(
                300,
                80,
                is_noisy,
                message_duration,
                max_pause,
            ));
            let [p50, p90, max] = [39, 71, 79].map(|index| result.useful_times[index]);
            println!(
                "{message_duration:?} per message, pauses to {max_pause:?}, noisy {is_noisy}: \
                {} messages per query; p50 {p50:?}, p90 {p90:?}, max {max:?}",
                result.messages_per_query
            );
        }
    }
}
