//! The questions about a whole trace: its duration, its group, and whether its match is certain.

use crate::{SKEW, create_context};
use insitu_join::{BatchWriter, Clocks, JoinRequest, JoinResult, MatchContext, join_batches};
use insitu_model::aggregate::{AggregateSpec, GroupBy};
use insitu_model::coverage::Coverage;
use insitu_model::facts::{ErrorSpans, EventFacts, encode_stated_duration};
use insitu_model::links::TupleOrigin;
use insitu_model::store::{Tuple, TupleRun, Work};
use insitu_query::pattern::StepMask;
use insitu_query::syntax::parse_pattern;
use insitu_query::time::{MILLISECOND, SECOND, Window};
use insitu_query::{Micros, Resolution};
use parking_lot::Mutex;

/// An event of the only trace.
#[derive(Clone, Default)]
struct Event {
    node: u32,
    milliseconds: Micros,
    steps: StepMask,
    resolution: Resolution,
    rank: u8,
    group: Option<Vec<u8>>,
}

#[derive(Default)]
struct Question {
    pattern: &'static str,
    by: Option<&'static str>,
    only_certain: bool,
    has_gaps: bool,
}

fn join_events(question: &Question, events: &[Event]) -> (JoinResult, Option<AggregateSpec>) {
    let batches = Mutex::new(Vec::new());
    for (event, position) in events.iter().zip(0..) {
        let emit = |_, batch| batches.lock().push((event.node, batch));
        let writer = BatchWriter::new(1, 0..1, 0, &emit);
        let tuple = Tuple {
            fingerprint: 7,
            time: event.milliseconds * MILLISECOND,
            steps: event.steps,
            resolution: event.resolution,
            origin: TupleOrigin {
                rank: event.rank,
                is_same_event: false,
            },
        };
        writer.push_run(&TupleRun {
            stream: position as u32,
            position,
            tuples: vec![tuple].into(),
            groups: vec![event.group.as_deref().map(Into::into)],
        });
        writer.finish();
    }
    let batches = batches.into_inner();
    let pattern = parse_pattern(question.pattern).unwrap();
    let clocks = Clocks {
        skew: SKEW,
        offsets: Vec::new(),
    };
    let spec = question.by.map(|name| AggregateSpec {
        by: GroupBy::Fields(vec![name.into()]),
        ..AggregateSpec::default()
    });
    let request = JoinRequest {
        context: MatchContext {
            has_gaps: question.has_gaps,
            copies: Default::default(),
            ambiguous_logs: &[],
            ..create_context(&pattern, &clocks)
        },
        limit: 1,
        is_reversed: false,
        max_rank: Micros::MAX,
        aggregate: spec.as_ref(),
        only_certain: question.only_certain,
        work: &Work::default(),
    };
    let batches = Vec::from_iter(batches.iter().map(|(node, batch)| (*node, &batch[..])));
    (join_batches(&request, &batches).unwrap(), spec)
}

/// The total and the certain count.
fn count_matches(question: &Question, events: &[Event]) -> (u64, u64) {
    let count = join_events(question, events)
        .0
        .get_count(!question.has_gaps);
    (count.total, count.certain)
}

fn find_group(by: &'static str, events: &[Event]) -> Option<String> {
    let question = Question {
        pattern: "{a}",
        by: Some(by),
        ..Question::default()
    };
    let (result, spec) = join_events(&question, events);
    let coverage = Coverage {
        window: Window::ALL,
        timeline_window: None,
        expired_window: None,
        nodes: Vec::new(),
    };
    let rows = result.aggregate.into_rows(&spec.unwrap(), &coverage);
    assert_eq!(rows.len(), 1);
    rows[0].group[0].clone()
}

/// It matches `{a}` if it is at time 0, and otherwise only the auxiliary step.
fn create_timed_event(node: u32, milliseconds: Micros, stated_duration: Option<Micros>) -> Event {
    let facts = EventFacts {
        duration: stated_duration,
        ..EventFacts::default()
    };
    Event {
        node,
        milliseconds,
        steps: if milliseconds == 0 { 3 } else { 2 },
        group: Some(facts.encode()),
        ..Event::default()
    }
}

#[test]
fn a_duration_is_that_of_one_clock_unless_skew_cannot_explain_the_rest() {
    let check = |events: &[Event], pattern, expected| {
        let question = Question {
            pattern,
            ..Question::default()
        };
        assert_eq!(count_matches(&question, events).0, expected, "{pattern}");
    };
    let events = [(0, 0), (0, 1_000), (1, 600), (1, 1_000)]
        .map(|(node, time)| create_timed_event(node, time, Some(0)));
    check(&events, "{a} and duration>=1s", 1);
    check(&events, "{a} and duration>1s", 0);
    check(&events, "{a} and duration<=1s", 1);
    check(&events, "{a} and duration<1s", 0);
    check(&events, "{a} and not duration < 1s", 1);
    check(&events, "{a} and duration>999ms and duration<1001ms", 1);

    let question = |pattern| Question {
        pattern,
        ..Question::default()
    };
    let overhanging = [(0, 0), (0, 1_000), (1, 1_000), (1, 1_400)]
        .map(|(node, time)| create_timed_event(node, time, Some(0)));
    let two_calls = [0, 900].map(|time| create_timed_event(0, time, Some(900 * MILLISECOND)));
    // A node of 0.4.0 does not say whether a line is dated at its start.
    let mut old_proxy = [Some(3 * SECOND), Some(0)].map(|stated| create_timed_event(0, 0, stated));
    old_proxy[0].group.as_mut().unwrap().pop();
    old_proxy[1].milliseconds = 2_900;
    let single = [create_timed_event(0, 0, Some(0))];
    let instant = [create_timed_event(
        0,
        0,
        Some(encode_stated_duration(Some(0))),
    )];
    for (events, pattern, expected_counts) in [
        (&overhanging[..], "{a} and duration>=1s", (1, 1)),
        (&overhanging, "{a} and duration>1s", (1, 0)),
        (&overhanging, "{a} and duration<=1s", (1, 0)),
        (&overhanging, "{a} and duration<1s", (0, 0)),
        (&overhanging, "{a} and duration<=1400ms", (1, 0)),
        (&overhanging, "{a} and duration>1800ms", (1, 0)),
        (&overhanging, "{a} and duration<=1900ms", (1, 1)),
        (&two_calls, "{a} and duration<1s", (0, 0)),
        (&two_calls, "{a} and duration>=1800ms", (1, 1)),
        (&old_proxy, "{a} and duration>4s", (0, 0)),
        (&single, "{a} and duration>1s", (1, 0)),
        (&single, "{a} and duration<1s", (1, 0)),
        (&instant, "{a} and duration>0s", (0, 0)),
        (&instant, "{a} and duration<1s", (1, 1)),
    ] {
        assert_eq!(
            count_matches(&question(pattern), events),
            expected_counts,
            "{pattern}"
        );
    }

    let queued = [(0, 0), (0, 1_000), (1, 5_000), (1, 5_400)]
        .map(|(node, time)| create_timed_event(node, time, Some(0)));
    for (pattern, expected_counts) in [
        ("{a} and duration>4s", (1, 1)),
        ("{a} and duration>5s", (1, 0)),
        ("{a} and duration>6s", (0, 0)),
        ("{a} and duration<2s", (0, 0)),
        ("{a} and duration<5s", (1, 0)),
        ("{a} and duration<6s", (1, 1)),
    ] {
        let question = Question {
            pattern,
            ..Question::default()
        };
        assert_eq!(
            count_matches(&question, &queued),
            expected_counts,
            "{pattern}"
        );
    }

    let stated = [create_timed_event(0, 0, Some(2 * SECOND))];
    check(&stated, "{a} and duration>=2s", 1);

    let from_link_field = [
        create_timed_event(0, 0, Some(1)),
        create_timed_event(0, 9_000, None),
    ];
    check(&from_link_field, "{a} and duration>1ms", 0);

    let mut whole_second = [
        create_timed_event(0, 0, Some(0)),
        create_timed_event(0, 900, Some(0)),
    ];
    whole_second[0].resolution = Resolution::Second;
    let counts = count_matches(&question("{a} and duration>0s"), &whole_second);
    assert_eq!(counts, (1, 0));
    check(&whole_second, "{a} and duration>1s", 0);
}

#[test]
fn an_upper_bound_on_the_duration_is_an_absence() {
    let events = [create_timed_event(0, 0, Some(SECOND))];
    let count = |pattern, only_certain| {
        let question = Question {
            pattern,
            only_certain,
            has_gaps: true,
            by: None,
        };
        count_matches(&question, &events)
    };
    assert_eq!(count("{a} and duration<2s", false), (1, 0));
    assert_eq!(count("{a} and duration<2s", true), (0, 0));
    assert_eq!(count("{a} and duration>500ms", true), (1, 1));
}

#[test]
fn an_unpaired_request_id_is_certain_only_without_gaps() {
    let create_event = |milliseconds, steps, rank| Event {
        milliseconds,
        steps,
        rank,
        ..Event::default()
    };
    // The first pattern is evaluated a column at a time, and the second is not.
    for pattern in ["{a} then {b}", "{a} or {b}"] {
        for (rank, has_gaps, expected) in [(2, true, 0), (2, false, 1), (1, true, 1), (0, true, 1)]
        {
            let question = Question {
                pattern,
                has_gaps,
                ..Question::default()
            };
            let events = [create_event(0, 1, rank), create_event(5, 2, rank)];
            assert_eq!(
                count_matches(&question, &events),
                (1, expected),
                "{pattern}, rank {rank}"
            );
        }
    }
}

#[test]
fn a_group_comes_from_a_matching_event_or_else_from_the_first() {
    let create_event = |milliseconds, steps, value: Option<&str>| Event {
        milliseconds,
        steps,
        group: value.map(Into::into),
        ..Event::default()
    };
    let mut events = vec![
        create_event(2, 2, Some("later")),
        create_event(1, 2, Some("first")),
        create_event(3, 1, None),
    ];
    assert_eq!(find_group("currency", &events).as_deref(), Some("first"));
    events.push(create_event(2, 3, Some("matching")));
    assert_eq!(find_group("currency", &events).as_deref(), Some("matching"));
}

#[test]
fn only_errors_with_different_values_are_left_to_the_timeline() {
    let create_error = |node, milliseconds, service: &str| {
        let facts = EventFacts {
            value: Some(service.as_bytes()),
            error: Some(ErrorSpans {
                span: None,
                parent: None,
                duration: None,
            }),
            ..EventFacts::default()
        };
        Event {
            node,
            milliseconds,
            steps: 3,
            group: Some(postcard::to_vec(&facts).unwrap()),
            ..Event::default()
        }
    };
    let events = [
        create_error(0, 100, "payment"),
        create_error(1, 300, "payment"),
    ];
    assert_eq!(
        find_group("first_error.service", &events).as_deref(),
        Some("payment")
    );
    let without_error = Event {
        steps: 1,
        ..Event::default()
    };
    assert_eq!(find_group("first_error.service", &[without_error]), None);

    // However much earlier an error is, the request may have recovered from it.
    let question = Question {
        pattern: "{a}",
        by: Some("first_error.service"),
        ..Question::default()
    };
    let events = [
        create_error(0, 100, "driver"),
        create_error(1, 60_000, "route"),
    ];
    let (result, _) = join_events(&question, &events);
    assert_eq!(result.ungrouped.len(), 1);
    assert_eq!(result.aggregate.get_total(), 0);
}
