//! Traces of 500,000 events. A search that is not near-linear reaches its step limit and reports a
//! possible match, so these assertions need no timer.

use crate::{create_event, evaluate};
use insitu_join::{TraceEvent, Verdict};
use insitu_query::Micros;

const EVENT_COUNT: u64 = 500_000;

fn create_events(
    spacing: Micros,
    node_count: u64,
    get_steps: impl Fn(u64) -> u16,
) -> Vec<TraceEvent> {
    let create = |index| {
        create_event(
            (index % node_count) as u32,
            index,
            index as i64 * spacing,
            get_steps(index),
        )
    };
    (0..EVENT_COUNT).map(create).collect()
}

fn check_verdict(pattern: &str, events: &[TraceEvent], expected: Option<Verdict>) {
    let actual = evaluate(pattern, events);
    let reason = actual
        .as_ref()
        .and_then(|found| found.reason.clone())
        .unwrap_or_default();
    assert!(!reason.contains("too many"), "{pattern}: {reason}");
    assert_eq!(actual.map(|found| found.verdict), expected, "{pattern}");
}

#[test]
fn steps_in_the_wrong_order_do_not_match() {
    for spacing in [0, 1, 7_000] {
        let events = create_events(
            spacing,
            1,
            |index| if index < EVENT_COUNT / 2 { 2 } else { 1 },
        );
        check_verdict("{a} then {b}", &events, None);
        check_verdict("({a} times 2 within 2s) then {b}", &events, None);
    }
}

#[test]
fn evenly_spaced_events_match_exactly_up_to_their_rate() {
    for spacing in [10, 7_000] {
        let mut events = create_events(spacing, 1, |_| 1);
        events.push(create_event(1, 0, 1 << 40, 3));
        for count in [2, 3, 50] {
            let span = (count - 1) as f64 * spacing as f64 / 1e3;
            let limit = span + 0.001;
            check_verdict(
                &format!("{{a}} times {count} within {limit:.3}ms"),
                &events,
                Some(Verdict::Certain),
            );
            check_verdict(
                &format!(
                    "{{a}} times {count} within {:.3}ms then {{b}}",
                    span - 0.001
                ),
                &events,
                None,
            );
        }
    }
}

#[test]
fn a_chain_with_a_limit_is_searched_near_each_start() {
    for spacing in [1_000, 7_000] {
        let events = create_events(spacing, 1, |index| 1 << (index % 3));
        let limit = 2 * spacing / 1_000;
        check_verdict(
            &format!("{{a}} then {{b}} then {{c}} within {limit}.001ms"),
            &events,
            Some(Verdict::Certain),
        );
        check_verdict(
            &format!("{{a}} then {{b}} then {{c}} within {}ms", limit - 1),
            &events,
            None,
        );
    }
}

#[test]
fn a_chain_whose_last_step_is_beyond_the_limit_is_not_searched() {
    let mut events = create_events(250, 4, |_| 0b0111);
    events.push(create_event(0, EVENT_COUNT, 200_000_000, 0b1000));
    check_verdict("{a} then {b} then {c} then {d} within 1s", &events, None);
    check_verdict(
        "{a} then {b} then {c} then {d} within 80s",
        &events,
        Some(Verdict::Certain),
    );
}

#[test]
fn large_counts_match() {
    let events = create_events(
        7_000,
        300,
        |index| if index < EVENT_COUNT - 1 { 1 } else { 2 },
    );
    check_verdict("{a} times 1000", &events, Some(Verdict::Certain));
    check_verdict(
        "{a} times 100000 within 1h then {b}",
        &events,
        Some(Verdict::Certain),
    );
    check_verdict(
        "{a} times 1000 within 1m then {b}",
        &events,
        Some(Verdict::Certain),
    );
    check_verdict(
        "({a} times 2 within 2s) then {b}",
        &events,
        Some(Verdict::Certain),
    );
    check_verdict(
        "{a} then {b} within 100ms",
        &events[EVENT_COUNT as usize - 200..],
        Some(Verdict::Possible),
    );
}

#[test]
fn a_count_before_a_failing_step_does_not_try_every_subset() {
    let events = create_events(
        7_000,
        1,
        |index| if index % 2 == 1 && index < 78 { 2 } else { 1 },
    );
    check_verdict(
        "{a} times 20 then {b} times 20",
        &events,
        Some(Verdict::Certain),
    );
    check_verdict("{a} times 20 then {b} times 21", &events, None);
}

#[test]
fn a_rate_that_several_nodes_do_not_reach_together_does_not_match() {
    let events = create_events(100_000, 4, |_| 1);
    check_verdict("{a} times 16 within 1s", &events[..20_000], None);
    check_verdict(
        "{a} times 12 within 1s",
        &events[..20_000],
        Some(Verdict::Possible),
    );
}

#[test]
fn a_rate_above_the_sum_of_the_nodes_rates_does_not_match() {
    let events = create_events(250, 4, |_| 1);
    check_verdict("{a} times 8 within 1ms", &events, Some(Verdict::Possible));
    check_verdict("{a} times 9 within 1ms", &events, None);
    check_verdict("{a} times 405 within 100ms", &events, None);
}

#[test]
fn a_failing_end_of_the_chain_is_searched_once() {
    let events = create_events(7_000, 1, |index| 1 << (index % 3));
    check_verdict("{a} then ({b} times 2 within 20ms)", &events, None);
    check_verdict(
        "({a} times 2 within 1s) then ({b} then {c} within 6ms)",
        &events,
        None,
    );
    check_verdict(
        "{a} then ({b} times 2 within 21.001ms)",
        &events,
        Some(Verdict::Certain),
    );
}

/// Each of four nodes logs 1,000 events a second, and twice as many during one second of its own.
fn create_events_with_bursts(burst_spacing: Micros) -> Vec<TraceEvent> {
    let mut events = create_events(250, 4, |_| 1);
    for (node, index) in (0..4).flat_map(|node| (0..1_000).map(move |index| (node, index))) {
        let time = 60_000_000 + Micros::from(node) * burst_spacing + index * 1_000 + 100;
        events.push(create_event(node, EVENT_COUNT + index as u64, time, 1));
    }
    events.push(create_event(4, 0, 1 << 40, 2));
    events
}

#[test]
fn bursts_of_several_nodes_add_up_only_within_the_skew() {
    for (burst_spacing, expected) in [(400_000, Some(Verdict::Possible)), (10_000_000, None)] {
        let events = create_events_with_bursts(burst_spacing);
        check_verdict("{a} times 800 within 100ms", &events, expected);
        check_verdict("{a} times 800 within 100ms then {b}", &events, expected);
    }
    let events = create_events_with_bursts(10_000_000);
    check_verdict(
        "{a} times 504 within 100ms",
        &events,
        Some(Verdict::Possible),
    );
    check_verdict("{a} times 505 within 100ms", &events, None);
}

#[test]
fn two_large_counts_are_tested_only_where_they_meet() {
    for node_count in [1, 4] {
        let events = create_events(7_000, node_count, |_| 3);
        check_verdict(
            "{a} times 2000 then {b} times 2000",
            &events,
            Some(Verdict::Certain),
        );
        check_verdict(
            "{a} times 2000 then {b} times 2000 within 1h",
            &events,
            Some(Verdict::Certain),
        );
    }
}

#[test]
fn a_search_that_reaches_its_step_limit_reports_a_possible_match() {
    let events = create_events(7_000, 4, |_| 3);
    let found = evaluate(
        "{a} times 2000 then {b} times 2000 within 27s",
        &events[..20_000],
    )
    .unwrap();
    assert_eq!(found.verdict, Verdict::Possible);
    assert_eq!(
        found.reason.as_deref(),
        Some("too many combinations of events to test them all")
    );
}

#[test]
fn after_is_decided_without_testing_every_pair() {
    // The trace lasts 50 s, and has every second event in each step.
    let events = create_events(100, 1, |index| 1 << (index % 2));
    for (pattern, expected) in [
        ("{a} then {b} after 49s", Some(Verdict::Certain)),
        ("{a} then {b} after 51s", None),
        ("{a} times 50 after 49s", Some(Verdict::Certain)),
        ("{a} times 50 after 51s", None),
        ("{a} then {b} after 2s within 3s", Some(Verdict::Certain)),
        ("{a} then {b} after 0.15ms within 0.25ms", None),
        (
            "({a} times 3 within 1ms) then {b} after 9s",
            Some(Verdict::Certain),
        ),
        ("({a} times 3 within 0.1ms) then {b} after 9s", None),
    ] {
        check_verdict(pattern, &events, expected);
    }
}
