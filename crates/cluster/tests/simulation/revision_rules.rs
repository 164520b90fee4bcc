//! One counterexample for each rule that keeps a revision right while nodes come and go between its rounds.
//!
//! `read_revisions` checks every revision against the logs. Each test adds the answer that the missing rule would change.

use crate::fleet::*;
use crate::revisions::{list_incomplete_nodes, run_with_revisions, with_revisions};
use crate::runtime::START_TIME;
use crate::store::{Event, format_trace_id};
use futures::future::{join, join_all};
use insitu_cluster::Limits;
use insitu_model::record::Certainty::{self, Certain, Possible};
use insitu_model::request::{Request, SemiJoin};
use insitu_query::time::{MILLISECOND, SECOND, Window};
use std::time::Duration;
use tokio::time::sleep;

const ABSENCE: &str = "{a} and not {b}";
/// Each round takes this long on node 0, the coordinator, so that a fault can start in a chosen one.
const ROUND_MS: u64 = 100;

/// Node 0 has a match of no step. Each further node has the events (word, trace, second).
async fn start_fleet(nodes: &[&[(&'static str, u32, i64)]]) -> Fleet {
    let build_event = |&(word, trace, second): &(&'static str, u32, i64)| Event {
        time: WINDOW.since + second * SECOND,
        trace,
        word,
    };
    let coordinator: &[_] = &[("idle", 99, 1)];
    let events = [coordinator]
        .into_iter()
        .chain(nodes.iter().copied())
        .map(|events| events.iter().map(build_event).collect());
    let fleet = Fleet::new(1, events.collect(), Limits::default())
        .start_agents()
        .await;
    fleet.slow_down_scans(0, Duration::from_millis(ROUND_MS));
    fleet
}

fn build_pattern_request(pattern: &str, semi_join: Option<SemiJoin>) -> Request {
    let mut request = with_revisions(build_traces_request(pattern));
    request.options.stall_timeout = Some(30 * SECOND);
    request.options.plan.semi_join = semi_join;
    request
}

/// Runs `request` while each node of `pauses` is paused from the first millisecond to the second.
async fn run_with_pauses(
    fleet: &Fleet,
    request: &Request,
    pauses: &[(usize, u64, u64)],
) -> Vec<Answer> {
    let pauses = join_all(pauses.iter().map(async |&(node, start_ms, end_ms)| {
        if start_ms > 0 {
            sleep(Duration::from_millis(start_ms)).await;
        }
        fleet.set_fault(node, Fault::Pause, true);
        sleep(Duration::from_millis(end_ms - start_ms)).await;
        fleet.set_fault(node, Fault::Pause, false);
    }));
    join(pauses, run_with_revisions(fleet, 0, request)).await.1
}

fn list_matches(answer: &Answer) -> Vec<(String, Certainty)> {
    answer
        .list_traces()
        .iter()
        .map(|trace| (trace.trace_id.clone(), trace.certainty))
        .collect()
}

#[test]
fn late_source_gets_a_new_filter() {
    simulate(async {
        let fleet = start_fleet(&[&[("a", 1, 7)], &[("b", 0, 9)], &[("a", 0, 7)]]).await;
        let request = build_pattern_request(ABSENCE, Some(SemiJoin::SortedSet));
        let revisions = run_with_pauses(&fleet, &request, &[(3, 0, 2_000)]).await;
        assert_eq!(
            list_matches(&revisions[0]),
            [(format_trace_id(1), Possible)]
        );
        assert_eq!(list_matches(&revisions[1]), [(format_trace_id(1), Certain)]);
    });
}

#[test]
fn node_that_misses_the_filter_is_a_gap_of_the_join() {
    simulate(async {
        let fleet = start_fleet(&[&[("a", 0, 7)], &[("b", 0, 9)]]).await;
        let request = build_pattern_request(ABSENCE, Some(SemiJoin::SortedSet));
        let revisions = run_with_pauses(&fleet, &request, &[(2, ROUND_MS / 2, 2_000)]).await;
        assert_eq!(
            list_matches(&revisions[0]),
            [(format_trace_id(0), Possible)]
        );
        assert_eq!(revisions[0].summary.step_counts, [1, 0]);
        assert_eq!(list_matches(&revisions[1]), []);
    });
}

#[test]
fn node_that_misses_the_count_gives_no_lines() {
    simulate(async {
        let fleet = start_fleet(&[&[("a", 0, 7)], &[("b", 0, 9)]]).await;
        let mut request = build_pattern_request(ABSENCE, None);
        // A pass with owners does not start again for the late node.
        request.options.plan.owner_count = Some(2);
        let revisions = run_with_pauses(&fleet, &request, &[(2, 0, ROUND_MS * 3 / 2)]).await;
        let trace = revisions[0].list_traces()[0];
        assert_eq!((trace.events.len(), trace.is_whole), (1, false));
    });
}

#[test]
fn count_that_arrives_during_the_fetch_is_joined_before_the_first_revision() {
    simulate(async {
        let fleet = start_fleet(&[&[("a", 0, 7), ("a", 1, 7)], &[("b", 0, 9)]]).await;
        let request = build_pattern_request(ABSENCE, None);
        let revisions = run_with_pauses(&fleet, &request, &[(2, 0, ROUND_MS * 3 / 2)]).await;
        assert_eq!(list_matches(&revisions[0]), [(format_trace_id(1), Certain)]);
    });
}

#[test]
fn node_that_misses_the_fetch_stays_counted() {
    simulate(async {
        let fleet = start_fleet(&[&[("a", 0, 7)], &[("b", 0, 9)]]).await;
        let request = build_pattern_request("{a} then {b}", None);
        let revisions = run_with_pauses(&fleet, &request, &[(2, ROUND_MS / 2, 2_000)]).await;
        assert_eq!(list_incomplete_nodes(&revisions[0]), [2]);
        for (answer, event_count) in revisions.iter().zip([1, 2]) {
            let trace = answer.list_traces()[0];
            assert_eq!(
                (answer.summary.count.certain, answer.summary.count.exact),
                (1, true)
            );
            assert_eq!(
                (trace.events.len(), trace.is_whole),
                (event_count, event_count == 2)
            );
        }
    });
}

#[test]
fn coverage_shrinks_when_a_late_source_meets_a_paused_node() {
    simulate(async {
        let fleet = start_fleet(&[
            &[("a", 1, 7)],
            &[("b", 0, 9), ("b", 1, 9), ("b", 2, 9)],
            &[("a", 0, 7)],
        ])
        .await;
        let request = build_pattern_request("{a} then {b}", Some(SemiJoin::SortedSet));
        let revisions = run_with_pauses(&fleet, &request, &[(3, 0, 500), (2, 400, 5_000)]).await;
        let outcomes = Vec::from_iter(
            revisions
                .iter()
                .map(|answer| (list_incomplete_nodes(answer), answer.summary.count.certain)),
        );
        assert_eq!(outcomes, [(vec![3], 1), (vec![2], 0), (vec![], 2)]);
    });
}

/// Node 3 is paused for the first `pause_ms`, and node 2 has `fault` after the first revision.
async fn check_failure_between_passes(fault: Fault, owner_count: Option<u32>, pause_ms: u64) {
    let fleet = start_fleet(&[
        &[("a", 1, 7)],
        &[("b", 0, 9), ("b", 1, 9), ("b", 2, 9)],
        &[("a", 0, 7)],
    ])
    .await;
    let mut request = build_pattern_request("{a} then {b}", Some(SemiJoin::SortedSet));
    request.options.plan.owner_count = owner_count;
    let inject_fault = async {
        sleep(Duration::from_millis(1_500)).await;
        fleet.set_fault(2, fault, true);
    };
    let (revisions, ()) = join(
        run_with_pauses(&fleet, &request, &[(3, 0, pause_ms)]),
        inject_fault,
    )
    .await;
    let expected = [(format_trace_id(1), Certain)];
    assert_eq!(list_matches(&revisions[0]), expected);
    assert_eq!(
        list_matches(revisions.last().unwrap()),
        expected,
        "the final revision lacks a match"
    );
}

#[test]
fn final_revision_keeps_the_matches_of_a_node_that_fails_between_two_passes() {
    simulate(check_failure_between_passes(Fault::Crash, None, 2_000));
    simulate(check_failure_between_passes(Fault::Pause, None, 2_000));
    // The late node stalls, so the first revision covers most.
    simulate(check_failure_between_passes(Fault::Crash, Some(2), 40_000));
}

#[test]
#[should_panic(expected = "the final revision lacks a match")]
fn known_issue_2281_join_on_owners_keeps_the_matches_of_a_node_that_fails_between_two_passes() {
    simulate(check_failure_between_passes(Fault::Crash, Some(2), 2_000));
}

#[test]
fn late_event_moves_a_match() {
    simulate(async {
        let fleet = start_fleet(&[&[("a", 0, 7)], &[("a", 0, 8)]]).await;
        let revisions = run_with_pauses(
            &fleet,
            &build_pattern_request("{a}", None),
            &[(2, 0, 2_000)],
        )
        .await;
        let times = Vec::from_iter(
            revisions
                .iter()
                .map(|answer| answer.list_traces()[0].match_time - WINDOW.since),
        );
        assert_eq!(times, [7 * SECOND, 8 * SECOND]);
    });
}

#[test]
fn replaced_relay_leaves_the_clock_offsets_as_they_were() {
    simulate(async {
        let mut events = vec![Vec::new(); 70];
        for (node, word, delay) in [(11, "a", 0), (19, "b", 100 * MILLISECOND)] {
            let time = START_TIME + SECOND + delay;
            events[node].push(Event {
                time,
                trace: 0,
                word,
            });
        }
        let fleet = Fleet::new(1, events, Limits::default())
            .start_agents()
            .await;
        sleep(Duration::from_secs(2)).await;
        fleet.slow_down_scans(0, Duration::from_millis(ROUND_MS));
        let mut request = build_pattern_request("{a} then {b}", Some(SemiJoin::SortedSet));
        request.window = Window {
            since: START_TIME,
            until: START_TIME + 2 * SECOND,
        };
        for answer in run_with_pauses(&fleet, &request, &[(3, ROUND_MS / 2, 2_000)]).await {
            assert_eq!(list_matches(&answer), [(format_trace_id(0), Certain)]);
        }
    });
}

#[test]
fn count_does_not_depend_on_the_round_in_which_a_node_crashes() {
    for crash_ms in [0, ROUND_MS / 2] {
        simulate(async {
            let fleet =
                start_fleet(&[&[("a", 0, 7), ("a", 1, 7)], &[("b", 0, 8)], &[("c", 0, 9)]]).await;
            let mut request = build_traces_request("{a} and not ({b} and not {c})");
            request.options.plan.owner_count = Some(2);
            let crash = async {
                sleep(Duration::from_millis(crash_ms)).await;
                fleet.set_fault(3, Fault::Crash, true);
            };
            let count = join(crash, run_with_revisions(&fleet, 0, &request)).await.1[0]
                .summary
                .count;
            assert_eq!((count.possible, count.exact), (2, false));
        });
    }
}

#[test]
fn dead_node_that_every_step_rules_out_costs_no_certainty() {
    simulate(async {
        let fleet = start_fleet(&[&[("a", 0, 7)], &[], &[("b", 0, 9)]]).await;
        fleet.set_fault(3, Fault::Crash, true);
        let request = build_traces_request("{node:node-1 a} and not {node:node-2 b}");
        let answer = &run_with_revisions(&fleet, 0, &request).await[0];
        assert_eq!(
            (answer.summary.count.certain, answer.summary.count.exact),
            (1, true)
        );
        assert!(!answer.list_traces()[0].is_whole);
    });
}
