//! In a large fleet on busy hosts, some healthy node is late in nearly every round.

use crate::fleet::*;
use crate::revisions::{list_incomplete_nodes, read_revisions, run_with_revisions, with_revisions};
use futures::future::{join, join_all};
use insitu_cluster::Limits;
use insitu_protocol::runtime::run_with;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::time::Duration;
use tokio::time::sleep;

const SLOW_DISK_NODE: usize = 57;
const PAUSED_NODE: usize = 71;

/// The median is 9 ms, the p99 150 ms, and the p99.9 500 ms.
fn draw_latency(rng: &mut StdRng) -> Duration {
    let tail_share: f64 = rng.random_range(0.000_5..1.0);
    let millis = match tail_share > 0.01 {
        true => 9.0 * (0.5 / tail_share).powf(0.72),
        false => 150.0 * (0.01 / tail_share).powf(0.52),
    };
    Duration::from_secs_f64(millis / 1e3)
}

/// For each query, the time and the number of its first revision with all healthy nodes, in increasing order of times.
async fn measure_useful_answers(node_count: usize, query_count: u64) -> Vec<(Duration, u32)> {
    // The slowest hosts have the retries, so each of them changes the winners.
    let mut events = generate_events(1, node_count, 200);
    for node in (0..node_count).filter(|node| node % 50 != 49) {
        let retries = Vec::from_iter(events[node].extract_if(.., |event| event.word == "retry"));
        events[node / 50 * 50 + 49].extend(retries);
    }
    (events.iter_mut()).for_each(|events| events.sort_by_key(|event| event.time));
    let fleet = &Fleet::new(1, events, Limits::default())
        .start_agents()
        .await;
    let mut request = with_revisions(build_traces_request(FLAGSHIP));
    request.options.timeout = 12 * insitu_query::time::SECOND;
    for node in (0..node_count).filter(|&node| node != SLOW_DISK_NODE) {
        *fleet.get_process(node).draw_latency.lock() = Some(match node % 50 {
            49 => |rng| 3 * draw_latency(rng),
            _ => draw_latency,
        });
    }
    fleet.slow_down_disk(SLOW_DISK_NODE, Duration::from_secs(3));
    fleet.set_fault(PAUSED_NODE, Fault::Pause, true);
    // The hypervisor stops one host in 25 for 40 to 200 ms, about once a second.
    let steal_time = join_all((5..node_count).step_by(25).map(async |node| {
        let mut rng = StdRng::seed_from_u64(node as u64);
        loop {
            sleep(Duration::from_millis(rng.random_range(0..2_000))).await;
            fleet.set_fault(node, Fault::Pause, true);
            sleep(Duration::from_millis(rng.random_range(40..200))).await;
            fleet.set_fault(node, Fault::Pause, false);
        }
    }));
    let queries = join_all((0..query_count).map(async |index| {
        sleep(Duration::from_millis(500 * index)).await;
        let client = fleet.create_client(&format!("user-{}", index % 20), [index as usize % 4]);
        let revisions = read_revisions(fleet, &request, client.run(request.clone())).await;
        let useful = revisions.iter().find(|revision| {
            let mut nodes = list_incomplete_nodes(revision).into_iter();
            nodes.all(|node| [SLOW_DISK_NODE, PAUSED_NODE].contains(&node))
        });
        useful.map_or((Duration::MAX, 0), |it| (it.elapsed, it.summary.revision))
    }));
    let mut answers = run_with(queries, steal_time).await;
    answers.sort_unstable();
    answers
}

#[test]
fn second_pass_keeps_the_healthy_nodes_of_the_first() {
    for is_silent in [false, true] {
        simulate(async {
            let fleet = Fleet::start(1, 20, 300).await;
            let request = with_revisions(build_traces_request(FLAGSHIP));
            fleet.slow_down_disk(7, Duration::from_secs(5));
            fleet.slow_down_scans(9, Duration::from_millis(400));
            let delay_another_node = async {
                sleep(Duration::from_millis(380)).await;
                fleet.slow_down_scans(9, Duration::from_millis(2));
                match is_silent {
                    true => fleet.set_fault(11, Fault::Pause, true),
                    false => fleet.slow_down_scans(11, Duration::from_millis(500)),
                }
                sleep(Duration::from_millis(300)).await;
                fleet.set_fault(11, Fault::Pause, false);
            };
            let (revisions, ()) =
                join(run_with_revisions(&fleet, 0, &request), delay_another_node).await;
            assert_eq!(list_incomplete_nodes(&revisions[0]), [7, 9]);
            assert_eq!(list_incomplete_nodes(&revisions[1]), [7]);
            assert!(revisions[1].elapsed > Duration::from_millis(600));
        });
    }
}

#[test]
fn first_pass_of_a_busy_fleet_waits_longer() {
    simulate(async {
        let fleet = Fleet::start(1, 20, 300).await;
        (0..20).for_each(|node| fleet.slow_down_scans(node, Duration::from_millis(60)));
        fleet.slow_down_scans(9, Duration::from_millis(450));
        let request = with_revisions(build_traces_request(FLAGSHIP));
        assert_eq!(run_with_revisions(&fleet, 0, &request).await.len(), 1);
    });
}

#[test]
#[ignore = "prints the percentiles of journal/design/stragglers.md"]
fn print_useful_answer_times() {
    let answers = simulate(measure_useful_answers(500, 100));
    let max_revision = answers.iter().map(|answer| answer.1).max();
    let [p50, p90, p99] = [49, 89, 98].map(|index| answers[index].0);
    println!("p50 {p50:?}, p90 {p90:?}, p99 {p99:?}; up to revision {max_revision:?}");
}

#[test]
fn link_that_was_slow_for_a_moment_is_soon_awaited_again() {
    simulate(async {
        let fleet = Fleet::start(1, 8, 50).await;
        let request = with_revisions(build_traces_request(FLAGSHIP));
        sleep(Duration::from_secs(30)).await;
        (fleet.switch.state.lock().lossy_links).insert(5, Duration::from_millis(70));
        run_with_revisions(&fleet, 0, &request).await;
        sleep(Duration::from_millis(400)).await;
        fleet.switch.state.lock().lossy_links.clear();
        sleep(Duration::from_secs(2)).await;
        fleet.slow_down_scans(5, Duration::from_millis(40));
        assert_eq!(run_with_revisions(&fleet, 0, &request).await.len(), 1);
    });
}
