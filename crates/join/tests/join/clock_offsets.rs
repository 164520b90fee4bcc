//! A measured clock offset holds only for the times at which it was measured.

use crate::{SKEW, create_context, create_event};
use insitu_join::{
    ClockOffset, Clocks, OffsetPeriod, TraceEvent, Verdict, find_match, measure_duration,
};
use insitu_model::facts::NO_STATED_DURATION;
use insitu_query::syntax::parse_pattern;
use insitu_query::time::{MILLISECOND, SECOND, Window};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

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
        Some(ClockOffset::new(
            windows.iter().map(create_period).collect(),
        ))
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
    for (first, second, expected) in [
        // Slow pings widen both measurements, and say nothing about the two nodes.
        ((-SKEW, SKEW), (-SKEW, SKEW), None),
        // Both clocks may have stepped between the events.
        ((0, 4 * SKEW), (0, 4 * SKEW), Some(Verdict::Possible)),
        ((4 * SKEW, 4 * SKEW), (4 * SKEW, 4 * SKEW), None),
        ((4 * SKEW, 4 * SKEW), (0, 0), Some(Verdict::Certain)),
        // Only the first node's clock has stepped.
        ((0, 4 * SKEW), (0, 0), Some(Verdict::Possible)),
    ] {
        let create_offset = |(low, high)| {
            let window = Window::ALL;
            Some(ClockOffset::new(vec![OffsetPeriod { low, high, window }]))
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
        Some(ClockOffset::new(vec![OffsetPeriod { low, high, window }]))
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

/// The start and the end of each period, and the bounds of its offset, in seconds.
type Periods<'a> = &'a [[i64; 4]];

/// The verdict on `{a} then {b}` for "a" on node 0 and "b" on node 1, at `seconds`. A node without periods is the coordinator.
fn match_with_offsets(seconds: [i64; 2], nodes: &[Periods<'_>]) -> Option<Verdict> {
    let create_period = |period: &[i64; 4]| {
        let [since, until, low, high] = period.map(|seconds| seconds * SECOND);
        OffsetPeriod {
            low: low - MILLISECOND,
            high: high + MILLISECOND,
            window: Window { since, until },
        }
    };
    let create_offset = |periods: &Periods<'_>| {
        let periods = match periods {
            [] => vec![OffsetPeriod {
                low: 0,
                high: 0,
                window: Window::ALL,
            }],
            _ => periods.iter().map(create_period).collect(),
        };
        Some(ClockOffset::new(periods))
    };
    let clocks = Clocks {
        skew: SKEW,
        offsets: nodes.iter().map(create_offset).collect(),
    };
    let pattern = parse_pattern("{a} then {b}").unwrap();
    let [small, large] = [1, 20].map(|count| {
        let mut events =
            Vec::from_iter((0..count).map(|index| create_event(0, index, seconds[0] * SECOND, 1)));
        events.push(create_event(1, 0, seconds[1] * SECOND, 2));
        find_match(create_context(&pattern, &clocks), &events).map(|found| found.verdict)
    });
    assert_eq!(small, large);
    small
}

/// The other clocks are exact. The coordinator's was 2 minutes ahead until second 30.
#[test]
fn step_of_the_coordinator_clock_reverses_no_order() {
    let exact: Periods<'_> = &[[-900, 30, -120, -120], [30, 45, -120, 0], [45, 900, 0, 0]];
    let coordinator: Periods<'_> = &[];
    for (seconds, nodes, expected) in [
        ([50, 10], [exact, exact, coordinator], Verdict::Possible),
        ([10, 50], [exact, exact, coordinator], Verdict::Possible),
        ([10, 20], [exact, exact, coordinator], Verdict::Certain),
        ([50, 60], [exact, exact, coordinator], Verdict::Certain),
        ([10, 200], [exact, exact, coordinator], Verdict::Certain),
        ([50, 130], [exact, coordinator, exact], Verdict::Possible),
        ([50, 10], [coordinator, exact, exact], Verdict::Possible),
        ([300, 301], [coordinator, exact, exact], Verdict::Certain),
    ] {
        assert_eq!(
            match_with_offsets(seconds, &nodes),
            Some(expected),
            "{seconds:?}"
        );
    }
}

/// One node's clock was 2 minutes behind until it showed second 30.
#[test]
fn step_of_one_node_costs_no_certainty() {
    let stepped: Periods<'_> = &[[-900, 30, -120, -120], [165, 900, 0, 0]];
    let steady: Periods<'_> = &[[-900, 900, 0, 0]];
    for nodes in [[steady, stepped, &[]], [&[], stepped, steady]] {
        for seconds in [[120, 10], [120, 170]] {
            assert_eq!(match_with_offsets(seconds, &nodes), Some(Verdict::Certain));
        }
    }
    let set_back: Periods<'_> = &[[-900, 0, 60, 60], [0, 90, 0, 60], [90, 900, 0, 0]];
    assert_eq!(
        match_with_offsets([80, 100], &[&[], set_back, steady]),
        Some(Verdict::Certain)
    );
}

/// Both nodes' clocks were set back by 60 s between the two events.
#[test]
fn step_of_two_clocks_hides_no_match() {
    let stepped: Periods<'_> = &[[0, 90, 0, 60]];
    assert_eq!(
        match_with_offsets([50, 20], &[stepped, stepped]),
        Some(Verdict::Possible)
    );
}

/// Bug 1804. The events are in two files of one node, and 70 of them need the search for large traces.
#[test]
fn step_between_the_events_of_one_node_hides_no_match_and_makes_no_false_one_certain() {
    let patterns = [
        "({a} then {b}) within 2s",
        "{a} times 2 within 1s",
        "({a} then {b}) after 2s",
        "{b} then {a}",
        "{a} and not (({a} then {b}) within 2s)",
    ]
    .map(|text| parse_pattern(text).unwrap());
    for seed in 0..400 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let size = [-60, -3, 3, 60][rng.random_range(0..4)] * SECOND;
        let mut times = Vec::from_iter((0..3).map(|_| rng.random_range(-3 * SECOND..3 * SECOND)));
        times.sort_unstable();
        let mut events =
            Vec::from_iter(times.iter().zip(0..).map(|(&time, position)| TraceEvent {
                stream: rng.random_range(0..2),
                ..create_event(0, position, time, 1 << (position % 2))
            }));
        let filler_count = rng.random_range(0..2) * 70;
        events.extend(
            (0..filler_count)
                .map(|index| create_event(0, 3 + index, (1_000 + 10 * index as i64) * SECOND, 1)),
        );
        let create_run = |since, until, offset| OffsetPeriod {
            low: offset,
            high: offset,
            window: Window { since, until },
        };
        let runs = vec![
            create_run(i64::MIN, SECOND / 2, 0),
            create_run(size - SECOND / 2, i64::MAX, size),
        ];
        let mut logged = events.clone();
        (logged.iter_mut()).for_each(|event| event.time += size * i64::from(event.time >= 0));
        logged.sort_unstable();
        let [steady, stepped] = [Vec::new(), runs].map(|runs| Clocks {
            skew: SKEW,
            offsets: vec![Some(ClockOffset {
                runs,
                ..Default::default()
            })],
        });
        for pattern in &patterns {
            let [expected, verdict] =
                [(&steady, &events), (&stepped, &logged)].map(|(clocks, events)| {
                    Some(find_match(create_context(pattern, clocks), events)?.verdict)
                });
            let is_right = match expected {
                Some(_) => verdict.is_some(),
                None => verdict != Some(Verdict::Certain),
            };
            assert!(is_right, "seed {seed}: {verdict:?} for {pattern:?}");
        }
        let [expected, duration] =
            [(&steady, &events), (&stepped, &logged)].map(|(clocks, events)| {
                let mut events =
                    Vec::from_iter(events.iter().map(|&event| (event, NO_STATED_DURATION)));
                measure_duration(&mut events, clocks)
            });
        assert!(duration.min <= expected.min && expected.max <= duration.max);
    }
}
