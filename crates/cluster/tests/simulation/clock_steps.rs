//! A step of some nodes' clocks gives every coordinator the same matches.

use crate::fleet::*;
use crate::runtime::START_TIME;
use crate::store::Event;
use insitu_cluster::Limits;
use insitu_query::Micros;
use insitu_query::time::{MILLISECOND, SECOND};
use std::time::Duration;
use tokio::time::sleep;

const STEP_DELAY: Duration = Duration::from_secs(100);
const STEP_TIME: Micros = START_TIME + 100 * SECOND;

/// The total and the certain count of `pattern` on each coordinator, `delay` after a step by `size` on `stepped_nodes`.
async fn count_after_step(
    events: Vec<Vec<Event>>,
    (stepped_nodes, size): (&[usize], Micros),
    delay: Duration,
    pattern: &str,
) -> Vec<(u64, u64)> {
    let fleet = Fleet::new(1, events, Limits::default())
        .start_agents()
        .await;
    sleep(STEP_DELAY).await;
    for &node in stepped_nodes {
        *fleet.get_process(node).clock_offset.lock() += size;
    }
    sleep(delay).await;
    let mut request = build_traces_request(pattern);
    request.window.until = STEP_TIME + 600 * SECOND;
    let mut counts = Vec::new();
    for coordinator in 0..fleet.nodes.len() {
        let count = fleet.run_query(coordinator, &request).await.summary.count;
        counts.push((count.total, count.certain));
    }
    counts
}

fn create_event(trace: u32, delay: Micros, word: &'static str) -> Event {
    Event {
        time: STEP_TIME + delay,
        trace,
        word,
    }
}

#[test]
fn step_of_a_node_without_events_changes_no_count() {
    for (size, delay) in [
        (2, 3),
        (2, 20),
        (2, 200),
        (-2, 20),
        (60, 20),
        (-60, 20),
        (-60, 200),
    ] {
        let first_events = (0..2).map(|trace| create_event(trace, 0, "retry"));
        let events = vec![
            first_events.collect(),
            vec![
                create_event(0, -1_500 * MILLISECOND, "error"),
                create_event(1, 300 * MILLISECOND, "error"),
            ],
            Vec::new(),
        ];
        let step = (&[2][..], size * SECOND);
        let counts = simulate(count_after_step(
            events,
            step,
            Duration::from_secs(delay),
            "{retry} then {error}",
        ));
        assert_eq!(counts, [(1, 1); 3], "a step by {size} s, {delay} s ago");
    }
}

/// Bug 1387. The events are 100 s apart, and logged 160 s apart.
#[test]
fn step_of_the_coordinator_together_with_another_node_hides_no_match() {
    let events = vec![
        vec![create_event(0, -50 * SECOND, "retry")],
        vec![create_event(0, 110 * SECOND, "error")],
        Vec::new(),
        Vec::new(),
    ];
    let step = (&[0, 1][..], 60 * SECOND);
    let counts = simulate(count_after_step(
        events,
        step,
        Duration::from_secs(200),
        "({retry} then {error}) within 2m",
    ));
    assert_eq!(Vec::from_iter(counts.iter().map(|count| count.0)), [1; 4]);
}

/// Bug 1805. The error precedes the retry by 200 ms, and is logged 200 ms after it.
#[test]
fn step_before_the_next_ping_makes_no_false_match_certain() {
    for (node, size) in [(0, -400), (1, 400)] {
        let [retry_shift, error_shift] = [0, 1].map(|index| Micros::from(index == node) * size);
        let events = vec![
            vec![create_event(0, (700 + retry_shift) * MILLISECOND, "retry")],
            vec![create_event(0, (500 + error_shift) * MILLISECOND, "error")],
            Vec::new(),
        ];
        let counts = simulate(count_after_step(
            events,
            (&[node], size * MILLISECOND),
            Duration::from_secs(1),
            "{retry} then {error}",
        ));
        assert_eq!(counts, [(1, 0); 3], "a step of node {node}");
    }
}

/// Bug 1804. The retries of the first trace are 500 ms apart around the step, and those of the second are 4 s apart later.
#[test]
fn step_between_two_events_of_one_node_hides_no_match() {
    let times = [(0, -200), (0, 3_300), (1, 10_000), (1, 14_000)];
    let events = times.map(|(trace, delay)| create_event(trace, delay * MILLISECOND, "retry"));
    let counts = simulate(count_after_step(
        vec![events.to_vec(), Vec::new(), Vec::new()],
        (&[0], 3 * SECOND),
        Duration::from_secs(20),
        "{retry} times 2 within 2s",
    ));
    assert_eq!(counts, [(1, 0); 3]);
}
