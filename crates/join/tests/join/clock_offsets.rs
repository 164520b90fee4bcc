//! A measured clock offset holds only for the times at which it was measured.

use crate::{SKEW, create_context, create_event};
use insitu_join::{ClockOffset, Clocks, OffsetPeriod, Verdict, find_match};
use insitu_query::syntax::parse_pattern;
use insitu_query::time::{MILLISECOND, SECOND, Window};

#[test]
fn close_events_are_certain_only_while_both_clocks_were_measured() {
    let create_window = |since, until| Window {
        since: since * SECOND,
        until: until * SECOND,
    };
    let create_offset = |windows: &[Window]| {
        let create_period = |&window| OffsetPeriod {
            low: -MILLISECOND,
            high: MILLISECOND,
            window,
        };
        Some(ClockOffset {
            periods: windows.iter().map(create_period).collect(),
        })
    };
    let pattern = parse_pattern("{a} then {b}").unwrap();
    for interrupted_node in 0..2 {
        let mut offsets = vec![create_offset(&[create_window(0, 300)]); 2];
        offsets[interrupted_node] =
            create_offset(&[create_window(0, 100), create_window(200, 300)]);
        let clocks = Clocks {
            skew: SKEW,
            offsets,
        };
        for (seconds, expected) in [
            (-50, Verdict::Possible),
            (50, Verdict::Certain),
            (150, Verdict::Possible),
            (250, Verdict::Certain),
            (350, Verdict::Possible),
        ] {
            let time = seconds * SECOND;
            let events = [
                create_event(0, 0, time, 1),
                create_event(1, 0, time + 10 * MILLISECOND, 2),
            ];
            let found = find_match(create_context(&pattern, &clocks), &events).unwrap();
            assert_eq!(found.verdict, expected, "at {seconds} s");
        }
    }
}

#[test]
fn only_a_measurement_beyond_the_bound_adds_a_match() {
    let pattern = parse_pattern("{a} then {b}").unwrap();
    let events = [create_event(0, 0, 3 * SKEW, 1), create_event(1, 0, 0, 2)];
    // A step of the coordinator's own clock widens both measurements, and says nothing about the two nodes.
    for (first, second, expected) in [
        ((0, 4 * SKEW), (0, 4 * SKEW), None),
        ((4 * SKEW, 4 * SKEW), (4 * SKEW, 4 * SKEW), None),
        ((4 * SKEW, 4 * SKEW), (0, 0), Some(Verdict::Certain)),
        // Only the first node's clock has stepped.
        ((0, 4 * SKEW), (0, 0), Some(Verdict::Possible)),
    ] {
        let create_offset = |(low, high)| {
            let window = Window::ALL;
            Some(ClockOffset {
                periods: vec![OffsetPeriod { low, high, window }],
            })
        };
        let clocks = Clocks {
            skew: SKEW,
            offsets: [first, second].map(create_offset).into(),
        };
        let found = find_match(create_context(&pattern, &clocks), &events);
        assert_eq!(found.map(|found| found.verdict), expected);
    }
}

#[test]
fn a_measurement_within_the_bound_removes_no_trace_by_an_absence() {
    let pattern = parse_pattern("{a} and not ({b} then {c})").unwrap();
    let create_offset = |offset| {
        let (low, high, window) = (offset, offset, Window::ALL);
        Some(ClockOffset {
            periods: vec![OffsetPeriod { low, high, window }],
        })
    };
    for event_count in [1, 20] {
        let mut events =
            Vec::from_iter((0..event_count).map(|index| create_event(0, index, 0, 0b011)));
        events.push(create_event(1, 0, 100 * MILLISECOND, 0b100));
        for (offsets, expected) in [
            (vec![], Some(Verdict::Possible)),
            (vec![0, 0], Some(Verdict::Possible)),
            (vec![2 * SKEW, 0], None),
        ] {
            let offsets = offsets.into_iter().map(create_offset).collect();
            let clocks = Clocks {
                skew: SKEW,
                offsets,
            };
            let found = find_match(create_context(&pattern, &clocks), &events);
            assert_eq!(found.map(|found| found.verdict), expected);
        }
    }
}

/// The verdict on `{a} then {b}` for "a" on node 0 at second 50, and "b" on node 1 at `b_second`. Both nodes have
/// `periods`, each with its start, its end and the bounds of its offset in seconds.
fn match_with_equal_offsets(b_second: i64, periods: &[[i64; 4]]) -> Option<Verdict> {
    let periods = periods.iter().map(|period| {
        let [since, until, low, high] = period.map(|seconds| seconds * SECOND);
        OffsetPeriod {
            low,
            high,
            window: Window { since, until },
        }
    });
    let clocks = Clocks {
        skew: SKEW,
        offsets: vec![
            Some(ClockOffset {
                periods: periods.collect()
            });
            2
        ],
    };
    let events = [
        create_event(0, 0, 50 * SECOND, 1),
        create_event(1, 0, b_second * SECOND, 2),
    ];
    let pattern = parse_pattern("{a} then {b}").unwrap();
    find_match(create_context(&pattern, &clocks), &events).map(|found| found.verdict)
}

/// Both nodes' clocks are exact. The coordinator's was 2 minutes ahead until second 30.
#[test]
#[should_panic(expected = "a false order is certain")]
fn known_issue_1277_step_of_the_coordinator_clock_reverses_no_order() {
    let verdict = match_with_equal_offsets(10, &[[0, 30, -120, -120], [45, 90, 0, 0]]);
    assert_ne!(verdict, Some(Verdict::Certain), "a false order is certain");
}

/// Both nodes' clocks were set back by 60 s between the two events.
#[test]
#[should_panic(expected = "a match is hidden")]
fn known_issue_1317_step_of_two_clocks_hides_no_match() {
    let verdict = match_with_equal_offsets(20, &[[0, 90, 0, 60]]);
    assert!(verdict.is_some(), "a match is hidden");
}
