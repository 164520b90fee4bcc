use crate::{SKEW, create_context, create_event, evaluate};
use insitu_join::{ClockOffset, Clocks, OffsetPeriod, TraceEvent, Verdict, find_match};
use insitu_query::pattern::{Expression, Sequence};
use insitu_query::syntax::parse_pattern;
use insitu_query::time::{MILLISECOND, SECOND, Window};
use insitu_query::{Dating, JournalQueue, RequestTiming, Resolution};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

/// The range of the true time from `first` to `second`: under the worst error, or under the best.
fn get_elapsed(
    clocks: &Clocks,
    first: &TraceEvent,
    second: &TraceEvent,
    is_worst: bool,
) -> (i64, i64) {
    let (mut low_error, mut high_error) = if first.node == second.node {
        (0, 0)
    } else {
        (-clocks.skew, clocks.skew)
    };
    let get_offset =
        |event: &TraceEvent| Some(clocks.offsets.get(event.node as usize)?.as_ref()?.periods[0]);
    if let (true, Some(from), Some(to)) = (
        first.node != second.node,
        get_offset(first),
        get_offset(second),
    ) {
        let measured = (from.low - to.high, from.high - to.low);
        (low_error, high_error) = if is_worst {
            measured
        } else if measured.0 > clocks.skew || measured.1 < -clocks.skew {
            (low_error.min(measured.0), high_error.max(measured.1))
        } else {
            (low_error, high_error)
        };
    }
    let logged = second.time - first.time;
    (
        logged - get_interval(second).0 - (get_interval(first).1 - 1) + low_error,
        logged + get_interval(first).0 + get_interval(second).1 - 1 + high_error,
    )
}

fn has_file_order(first: &TraceEvent, second: &TraceEvent) -> bool {
    let is_queued = |event: &TraceEvent| matches!(event.resolution, Resolution::Queued(_));
    (first.node, first.stream) == (second.node, second.stream)
        && (first.resolution == second.resolution || !is_queued(first) && !is_queued(second))
}

/// Whether the groups that are not adjacent can be in order, unless a file's order contradicts its timestamps.
fn is_consistent(events: &[TraceEvent], clocks: &Clocks, chosen: &[(usize, usize)]) -> bool {
    let (mut has_inversion, mut is_ordered) = (false, true);
    let get_time = |event: &TraceEvent| event.time - get_interval(event).0.min(0);
    for &(first_group, first) in chosen {
        for &(group, second) in chosen {
            let (first, second) = (&events[first], &events[second]);
            let is_one_file = has_file_order(first, second);
            let is_timely = get_elapsed(clocks, first, second, false).1 >= 0;
            has_inversion |= group == first_group + 1 && is_one_file && !is_timely;
            is_ordered &= group <= first_group + 1
                || match is_one_file {
                    true => first.position < second.position || get_time(first) < get_time(second),
                    false => is_timely,
                };
        }
    }
    has_inversion || is_ordered
}

/// Tries every assignment of events to the slots after `chosen`, which holds (group, event).
fn has_match(
    sequence: &Sequence,
    events: &[TraceEvent],
    clocks: &Clocks,
    is_worst: bool,
    chosen: &[(usize, usize)],
) -> bool {
    let mut slots = sequence
        .groups
        .iter()
        .enumerate()
        .flat_map(|(index, group)| vec![index; group.count]);
    let Some(group) = slots.nth(chosen.len()) else {
        let list_events = |group| chosen.iter().filter(move |entry| entry.0 == group);
        let is_long_enough = sequence.lower_limits.iter().all(|limit| {
            list_events(limit.first_group).any(|&(_, first)| {
                list_events(limit.last_group).any(|&(_, last)| {
                    let (low, high) = get_elapsed(clocks, &events[first], &events[last], is_worst);
                    first != last && if is_worst { low - 1 } else { high } >= limit.duration
                })
            })
        });
        return is_long_enough && (is_worst || is_consistent(events, clocks, chosen));
    };
    events.iter().enumerate().any(|(index, event)| {
        let passes_tests = |&(earlier_group, earlier_index): &(usize, usize)| {
            let earlier = &events[earlier_index];
            let (low, high) = get_elapsed(clocks, earlier, event, is_worst);
            let is_ordered = match has_file_order(earlier, event) {
                true => earlier.position < event.position,
                false => (if is_worst { low } else { high }) >= i64::from(is_worst),
            };
            let mut limits = sequence
                .limits
                .iter()
                .filter(|limit| (limit.first_group, limit.last_group) == (earlier_group, group));
            earlier_index != index
                && (is_ordered || earlier_group + 1 != group)
                && limits.all(|limit| match is_worst {
                    true => low.abs().max(high.abs()) < limit.duration,
                    false => 0.clamp(low, high).abs() <= limit.duration,
                })
        };
        event.steps >> sequence.groups[group].step & 1 == 1
            && chosen.iter().all(passes_tests)
            && has_match(
                sequence,
                events,
                clocks,
                is_worst,
                &[chosen, &[(group, index)]].concat(),
            )
    })
}

/// Of the events of one node that follow each other within 500 ms, and that have one repeated step or else several steps,
/// only those of one stream certainly differ.
fn remove_copies(
    sequence: &Sequence,
    events: &[TraceEvent],
    preferred_stream: Option<u32>,
) -> Vec<TraceEvent> {
    let is_tied = |left: &TraceEvent, right: &TraceEvent| {
        left.node == right.node
            && left.time < right.time + right.resolution.as_micros() + 500 * MILLISECOND
            && right.time < left.time + left.resolution.as_micros() + 500 * MILLISECOND
    };
    let all_steps: u16 = sequence.groups.iter().map(|group| 1 << group.step).sum();
    let repeated = sequence.groups.iter().filter(|group| group.count > 1);
    let mut distinct = events.to_vec();
    for (steps, min_count) in repeated
        .map(|group| (1 << group.step, 1))
        .chain([(all_steps, 2)])
    {
        let is_selected = |event: &TraceEvent| (event.steps & steps).count_ones() >= min_count;
        for (event, result) in events.iter().zip(&mut distinct) {
            let mut tied = vec![event];
            while let Some(next) = events.iter().find(|other| {
                is_selected(other)
                    && !tied.contains(other)
                    && tied.iter().any(|member| is_tied(member, other))
            }) {
                tied.push(next);
            }
            let other_steps = if min_count == 1 {
                all_steps & !steps
            } else {
                all_steps
            };
            let rank_stream = |stream| {
                let own = tied.iter().filter(|other| other.stream == stream);
                let resolutions = own.map(|other| other.resolution);
                (
                    Some(stream) == preferred_stream && resolutions.clone().count() > 0,
                    resolutions.clone().count(),
                    events.iter().any(|other| {
                        (other.node, other.stream) == (event.node, stream)
                            && other.steps & other_steps != 0
                    }),
                    std::cmp::Reverse(resolutions.min()),
                )
            };
            if is_selected(event) && event.stream != u32::from(rank_stream(1) > rank_stream(0)) {
                result.steps &= !steps;
            }
        }
    }
    distinct
}

fn generate_sequence(random: &mut StdRng, group_count: usize, has_after: bool) -> String {
    let mut text = if group_count == 1 {
        format!("{{a}} times {}", [1, 1, 2, 3].choose(random).unwrap())
    } else {
        let left_count = random.random_range(1..group_count);
        let (left, right) = (
            generate_sequence(random, left_count, has_after),
            generate_sequence(random, group_count - left_count, has_after),
        );
        format!("({left}) then ({right})")
    };
    if has_after && !text.ends_with("times 1") && random.random_bool(0.7) {
        text += &format!(" after {}ms", [0, 100, 500, 1000].choose(random).unwrap());
    }
    match random.random_bool(0.4) {
        true => format!(
            "{text} within {}ms",
            [0, 100, 500, 1000, 3000].choose(random).unwrap()
        ),
        false => text,
    }
}

const INHERITED_AGE: i64 = 10 * SECOND;
const WRITE_LEAD: i64 = 2500 * MILLISECOND;

/// How far before its time an event can lie, and the exclusive bound after it.
fn get_interval(event: &TraceEvent) -> (i64, i64) {
    let length = event.resolution.as_micros();
    match event.resolution {
        resolution if resolution == Resolution::Second.widen(WRITE_LEAD, 0) => (WRITE_LEAD, length),
        Resolution::Queued(queue) if queue != create_native_queue() => {
            (10 * MILLISECOND, length + 2 * MILLISECOND)
        }
        Resolution::Queued(_) => (0, length + 64 * MILLISECOND),
        Resolution::Undated(_) => (0, length + INHERITED_AGE),
        Resolution::Request(timing) => match timing.get_dating() {
            Dating::Start => (-640 * MILLISECOND, length + 768 * MILLISECOND),
            _ => (0, length + 768 * MILLISECOND),
        },
        _ => (0, length),
    }
}

fn generate_events(random: &mut StdRng) -> Vec<TraceEvent> {
    let node_count = random.random_range(1..4);
    let spacing = *[1, 50, 250, 1000].choose(random).unwrap() * MILLISECOND;
    let jitter = *[1, 3, 20].choose(random).unwrap();
    let resolutions = [
        Resolution::Microsecond,
        Resolution::Millisecond,
        Resolution::Second,
    ];
    let resolutions = &resolutions[..random.random_range(1..=3)];
    (0..random.random_range(1..16))
        .map(|position| TraceEvent {
            is_unpaired: false,
            time: (position + random.random_range(0..jitter)) * spacing,
            node: random.random_range(0..node_count),
            stream: random.random_range(0..2),
            position: position as u64,
            steps: *[1, 2, 4, 1, 2, 4, 3, 7].choose(random).unwrap(),
            resolution: *resolutions.choose(random).unwrap(),
        })
        .collect()
}

#[test]
fn sequences_equal_an_exhaustive_search() {
    compare_with_exhaustive_search(false, |event| event);
}

#[test]
fn sequences_with_after_equal_an_exhaustive_search() {
    compare_with_exhaustive_search(true, |event| event);
}

#[test]
fn sequences_with_inherited_seconds_equal_an_exhaustive_search() {
    compare_with_exhaustive_search(false, |event| TraceEvent {
        time: event.time * 4,
        resolution: match event.resolution {
            Resolution::Millisecond => Resolution::Second.widen(0, INHERITED_AGE),
            other => other,
        },
        ..event
    });
}

#[test]
fn sequences_with_write_times_and_inherited_fractions_equal_an_exhaustive_search() {
    compare_with_exhaustive_search(false, |event| TraceEvent {
        time: event.time * 4,
        resolution: match event.resolution {
            Resolution::Millisecond => Resolution::Second.widen(WRITE_LEAD, 0),
            Resolution::Second => Resolution::Millisecond.widen(0, INHERITED_AGE),
            other => other,
        },
        ..event
    });
}

fn create_native_queue() -> JournalQueue {
    JournalQueue::new(b"journal", b"", Some(50 * MILLISECOND))
}

/// Bug 1701.
#[test]
fn sequences_in_the_queues_of_journals_equal_an_exhaustive_search() {
    compare_with_exhaustive_search(false, |event| TraceEvent {
        resolution: Resolution::Queued(match event.resolution {
            Resolution::Millisecond => create_native_queue(),
            Resolution::Second => JournalQueue::new(b"stdout", b"a", None),
            _ => JournalQueue::new(b"stdout", b"b", None),
        }),
        ..event
    });
}

/// Bug 1735.
#[test]
fn sequences_with_lines_dated_at_their_start_equal_an_exhaustive_search() {
    for has_after in [false, true] {
        compare_with_exhaustive_search(has_after, |event| {
            let create_timing = |dating| {
                let is_whole_second = event.resolution.is_whole_second();
                Resolution::Request(RequestTiming::new(
                    dating,
                    is_whole_second,
                    700 * MILLISECOND,
                ))
            };
            TraceEvent {
                resolution: match event.resolution {
                    Resolution::Millisecond => create_timing(Dating::Start),
                    Resolution::Second => create_timing(Dating::StartOrEnd),
                    other => other,
                },
                ..event
            }
        });
    }
}

fn compare_with_exhaustive_search(has_after: bool, change_event: fn(TraceEvent) -> TraceEvent) {
    let mut verdict_counts = [0; 3];
    for seed in 0..30_000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let group_count = random.random_range(1..4);
        let text = generate_sequence(random, group_count, has_after);
        let pattern = match parse_pattern(&text) {
            Err(error) if has_after && error.message.contains("exceeds that of") => continue,
            pattern => pattern.unwrap(),
        };
        let Expression::Sequence(sequence) = &pattern.root else {
            panic!("{text} is not a sequence")
        };
        let mut events = Vec::from_iter(generate_events(random).into_iter().map(change_event));
        (events.iter_mut()).for_each(|event| event.steps &= !pattern.get_undecided_mask());
        let offsets = (0..random.random_range(0..4)).map(|_| {
            let low = random.random_range(-8..8) * 50 * MILLISECOND;
            let period = OffsetPeriod {
                low,
                high: low + random.random_range(0..2) * 50 * MILLISECOND,
                window: Window::ALL,
            };
            Some(ClockOffset::new(vec![period]))
        });
        let clocks = Clocks {
            offsets: offsets.collect(),
            skew: *[0, SKEW].choose(random).unwrap(),
        };

        let choices =
            [None, Some(0), Some(1)].map(|stream| remove_copies(sequence, &events, stream));
        let expected = [(true, Verdict::Certain), (false, Verdict::Possible)]
            .into_iter()
            .find(|&(is_worst, _)| {
                let choices = if is_worst {
                    &choices
                } else {
                    std::slice::from_ref(&events)
                };
                choices
                    .iter()
                    .any(|events| has_match(sequence, events, &clocks, is_worst, &[]))
            });
        let actual = find_match(create_context(&pattern, &clocks), &events);
        assert_eq!(
            actual.as_ref().map(|found| found.verdict),
            expected.map(|found| found.1),
            "seed {seed}: {text}"
        );
        if let (Some(actual), Some((is_worst, _))) = (actual, expected) {
            let witness: Vec<_> = actual.events.iter().map(|&index| events[index]).collect();
            assert_eq!(
                witness.len(),
                sequence
                    .groups
                    .iter()
                    .map(|group| group.count)
                    .sum::<usize>(),
                "seed {seed}"
            );
            assert!(
                has_match(sequence, &witness, &clocks, is_worst, &[]),
                "seed {seed}: {text}"
            );
        }
        verdict_counts[expected.map_or(0, |(is_worst, _)| 1 + usize::from(is_worst))] += 1;
    }
    assert!(
        verdict_counts.iter().all(|&count| count > 2_000),
        "{verdict_counts:?}"
    );
}

#[test]
fn a_possible_match_names_its_uncertain_pair() {
    let events = [
        create_event(0, 0, 0, 1),
        create_event(1, 0, 5 * MILLISECOND, 2),
    ];
    let found = evaluate("{a} then {b}", &events).unwrap();
    assert_eq!(
        found.reason.as_deref(),
        Some("5 ms apart on two nodes, clocks within 500 ms")
    );
}

#[test]
fn equal_microsecond_timestamps_on_two_streams_have_no_certain_order() {
    let first = create_event(0, 0, 0, 1);
    for (time, expected) in [(0, Verdict::Possible), (1, Verdict::Certain)] {
        let second = TraceEvent {
            stream: 1,
            ..create_event(0, 1, time, 2)
        };
        assert_eq!(
            evaluate("{a} then {b}", &[first, second]).unwrap().verdict,
            expected
        );
    }
}

#[test]
fn one_record_in_two_files_is_no_certain_repetition() {
    for record_count in [1, 2, 10] {
        let events = Vec::from_iter((0..2 * record_count).map(|index| TraceEvent {
            stream: index as u32 % 2,
            ..create_event(0, index, index as i64 / 2 * SECOND, 1)
        }));
        let get_verdict = |count| {
            evaluate(&format!("{{a}} times {count}"), &events)
                .unwrap()
                .verdict
        };
        assert_eq!(get_verdict(record_count), Verdict::Certain);
        assert_eq!(get_verdict(record_count + 1), Verdict::Possible);
    }
}

#[test]
fn a_chain_needs_one_clock_error_for_all_its_pairs() {
    let pattern = "{a} then {b} then {c}";
    for (last_node, last_time, expected) in [
        (0, 0, None),
        (2, -200, None),
        (2, 0, Some(Verdict::Possible)),
    ] {
        let events = [
            create_event(0, 1, 400 * MILLISECOND, 1),
            create_event(1, 0, 200 * MILLISECOND, 2),
            create_event(last_node, 0, last_time * MILLISECOND, 4),
        ];
        assert_eq!(
            evaluate(pattern, &events).map(|found| found.verdict),
            expected
        );
    }
}

#[test]
fn boolean_operators_combine_certainty() {
    let events = [
        create_event(0, 0, 0, 0b0011),
        create_event(1, 0, 5 * MILLISECOND, 0b0100),
    ];
    let check = |pattern, expected: Option<(Verdict, &[usize])>| {
        let actual = evaluate(pattern, &events);
        assert_eq!(
            actual
                .as_ref()
                .map(|found| (found.verdict, &found.events[..])),
            expected,
            "{pattern}"
        );
    };
    check("{a} and {b}", Some((Verdict::Certain, &[0])));
    check("{a} and not {b}", None);
    check(
        "{a} and not ({b} then {c})",
        Some((Verdict::Possible, &[0])),
    );
    check(
        "{a} and {b} and {c} and not {d}",
        Some((Verdict::CertainIfCovered, &[0, 1])),
    );
    check("({a} then {b}) or {c}", Some((Verdict::Certain, &[1])));
    check(
        "{a} and ({b} then {c}) or {d}",
        Some((Verdict::Possible, &[0, 1])),
    );
}

#[test]
fn an_absence_does_not_exclude_a_trace_while_a_node_is_missing() {
    let (pattern, clocks) = (
        parse_pattern("{a} and not ({b} and not {c})").unwrap(),
        Clocks::default(),
    );
    let events = [create_event(0, 0, 0, 0b011)];
    let mut context = create_context(&pattern, &clocks);
    assert_eq!(find_match(context, &events), None);
    context.has_gaps = true;
    assert_eq!(
        find_match(context, &events).unwrap().verdict,
        Verdict::Possible
    );
}

#[test]
fn the_match_time_decides_the_window_and_whether_an_absence_is_settled() {
    let (pattern, clocks) = (parse_pattern("{a} and not {b}").unwrap(), Clocks::default());
    let events = [create_event(0, 0, 0, 1), create_event(0, 1, 10 * SECOND, 1)];
    let mut context = create_context(&pattern, &clocks);
    context.settled_until = 5 * SECOND;
    assert_eq!(
        find_match(context, &events).unwrap().verdict,
        Verdict::Possible
    );
    context.window.since = 11 * SECOND;
    assert_eq!(find_match(context, &events), None);
}

#[test]
fn an_impossible_chain_is_no_match_in_a_large_trace() {
    let steps = [(0, 0, 4), (1, 50, 2), (0, 100, 1)];
    let events = Vec::from_iter(steps.into_iter().flat_map(|(node, start, step)| {
        (0..300).map(move |index| {
            create_event(
                node,
                (start * 1_000 + index) as u64,
                start * MILLISECOND + index,
                step,
            )
        })
    }));
    assert_eq!(evaluate("{a} then {b} then {c}", &events), None);
}

#[test]
fn a_copy_with_a_coarser_timestamp_is_no_certain_repetition() {
    let copy = TraceEvent {
        stream: 1,
        resolution: Resolution::Millisecond,
        ..create_event(0, 0, 123_000, 1)
    };
    let found = evaluate("{a} times 2", &[create_event(0, 0, 123_456, 1), copy]);
    assert!(
        found.is_none_or(|found| found.verdict != Verdict::Certain),
        "a copy is a certain repetition"
    );
}

#[test]
fn a_copy_with_a_later_timestamp_is_no_certain_repetition() {
    for (pattern, steps) in [("{a} times 2", 1), ("{a} then {b}", 3)] {
        for (delay, expected) in [
            (1, Verdict::Possible),
            (500, Verdict::Possible),
            (501, Verdict::Certain),
        ] {
            let copy = TraceEvent {
                stream: 1,
                ..create_event(0, 0, delay * MILLISECOND, steps)
            };
            let found = evaluate(pattern, &[create_event(0, 0, 0, steps), copy]).unwrap();
            assert_eq!(found.verdict, expected, "{pattern} after {delay} ms");
        }
    }
}

#[test]
fn copies_in_another_file_leave_a_match_in_file_order_certain() {
    for (main_stream, resolution) in [(1, Resolution::Second), (0, Resolution::Millisecond)] {
        let mut events = Vec::new();
        for (position, time, steps) in [(0, 0, 1), (1, SECOND, 1), (2, SECOND, 2)] {
            let event = create_event(0, position, time, steps);
            events.push(TraceEvent {
                stream: main_stream,
                resolution: Resolution::Second,
                ..event
            });
            events.extend((steps == 1).then_some(TraceEvent {
                stream: 1 - main_stream,
                resolution,
                ..event
            }));
        }
        let get_verdict = |pattern| evaluate(pattern, &events).unwrap().verdict;
        assert_eq!(get_verdict("{a} times 2 then {b}"), Verdict::Certain);
        assert_eq!(get_verdict("{a} times 3 then {b}"), Verdict::Possible);
    }
}

#[test]
fn copies_on_two_nodes_leave_a_match_in_file_order_certain() {
    // The node, stream, position and steps.
    let events = [
        (0, 0, 0, 1),
        (0, 0, 1, 2),
        (0, 1, 0, 2),
        (1, 1, 0, 2),
        (1, 1, 1, 4),
        (1, 0, 0, 2),
    ];
    let events = events.map(|(node, stream, position, steps)| TraceEvent {
        stream,
        resolution: Resolution::Second,
        ..create_event(node, position, i64::from(node) * 5 * SECOND, steps)
    });
    let found = evaluate("{a} then {b} times 2 then {c}", &events).unwrap();
    assert_eq!(found.verdict, Verdict::Certain);
}
