use crate::build_line;
use insitu_model::record::{ContentFields, Line, LineContent, Span};
use insitu_model::store::LOG_ID_BITS;
use insitu_model::timeline::{NodeClock, stitch_timeline};
use rand::prelude::*;
use std::collections::HashMap;

pub fn get_unmeasured_clock(_node: &str, _time: i64) -> NodeClock {
    NodeClock::new(None, false, 500_000)
}

/// An empty ID is absent.
fn build_content(span_id: &str, parent_span_id: &str) -> LineContent {
    let [span_id, parent_span_id] =
        [span_id, parent_span_id].map(|id| Some(id).filter(|id| !id.is_empty()));
    ContentFields {
        span_id,
        parent_span_id,
        ..crate::CONTENT
    }
    .into()
}

/// `events` holds the node, time, span and parent of each line in file order.
pub fn build_lines(events: &[(&str, i64, &str, &str)]) -> Vec<Line> {
    let lines = events
        .iter()
        .zip(0..)
        .map(|((node, time, span, parent), position)| Line {
            content: build_content(span, parent),
            ..build_line(node, position, *time)
        });
    lines.collect::<Vec<_>>().into_iter().rev().collect()
}

/// The expected order as indexes into `events`, and the expected spans as their ID and depth.
#[track_caller]
fn check_timeline(
    events: &[(&str, i64, &str, &str)],
    expected_order: &[u64],
    expected_spans: &str,
) {
    let (lines, spans) = stitch_timeline(build_lines(events), &|_, _| NodeClock::default());
    assert_eq!(
        lines.iter().map(|line| line.position).collect::<Vec<_>>(),
        expected_order
    );
    assert_eq!(describe_spans(&spans), expected_spans);
}

pub fn describe_spans(spans: &[Span]) -> String {
    let spans = spans.iter().map(|span| {
        format!(
            "{}{}{}",
            span.span_id.as_deref().unwrap_or("-"),
            span.depth,
            if span.is_inferred { "?" } else { "" }
        )
    });
    spans.collect::<Vec<_>>().join(" ")
}

#[test]
fn a_child_with_an_early_clock_waits_for_its_parent() {
    check_timeline(
        &[("x", 10, "a", ""), ("x", 30, "a", ""), ("y", 5, "b", "a")],
        &[0, 2, 1],
        "a0 b1",
    );
}

#[test]
fn file_order_wins_over_timestamps_and_parents() {
    check_timeline(
        &[("x", 20, "b", "a"), ("x", 10, "a", ""), ("y", 5, "c", "a")],
        &[0, 1, 2],
        "a0 b1 c1",
    );
}

#[test]
fn overlapping_rotations_of_one_log_keep_their_time_order() {
    let mut lines = build_lines(&[
        ("x", 10, "b", "a"),
        ("x", 30, "b", "a"),
        ("x", 25, "b", "a"),
        ("x", 20, "c", "a"),
        ("x", 60, "a", ""),
    ]);
    for line in &mut lines {
        line.stream = u32::from(line.position < 3) << LOG_ID_BITS;
    }
    let (lines, _) = stitch_timeline(lines, &|_, _| NodeClock::default());
    let positions = Vec::from_iter(lines.iter().map(|line| line.position));
    assert_eq!(positions, [0, 3, 1, 2, 4]);
}

#[test]
fn a_deadlock_releases_only_a_stream_on_its_cycle() {
    let events = [
        ("w", 1, "e", "b"),
        ("x", 5, "c", "b"),
        ("x", 6, "a", "r"),
        ("y", 7, "d", "a"),
        ("y", 8, "b", "r"),
    ];
    check_timeline(&events, &[1, 2, 3, 4, 0], "b0 c1 a1? d2 e1");
}

#[test]
fn cycles_of_parents_become_trees() {
    check_timeline(
        &[("x", 1, "a", "b"), ("y", 2, "b", "a"), ("z", 3, "c", "c")],
        &[0, 1, 2],
        "a0 b1 c0",
    );
}

#[test]
fn nesting_is_inferred_when_no_parent_is_logged() {
    check_timeline(
        &[
            ("x", 1, "a", ""),
            ("x", 9, "a", ""),
            ("y", 2, "", ""),
            ("y", 4, "", ""),
            ("z", 5, "c", ""),
        ],
        &[0, 2, 3, 4, 1],
        "a0 -1? c1?",
    );
}

#[test]
fn a_span_that_logs_no_parent_nests_under_the_main_root() {
    let events = [
        ("x", 1, "s", ""),
        ("y", 5, "a", ""),
        ("y", 6, "b", "a"),
        ("z", 9_000_000, "t", ""),
    ];
    let (_, spans) = stitch_timeline(build_lines(&events), &get_unmeasured_clock);
    assert_eq!(describe_spans(&spans), "a0 s1? b1 t0");
}

/// Each parent is logged before its children, so no clock offset may put a child first.
#[test]
fn large_and_deep_traces_keep_both_orders() {
    let mut random = StdRng::seed_from_u64(3);
    for max_parent_distance in [1, 1_000] {
        let offsets: Vec<i64> = (0..300).map(|_| random.random_range(0..500_000)).collect();
        let lines = (1..=100_000_u64).map(|span| {
            let node = random.random_range(0..offsets.len());
            let parent = span.saturating_sub(random.random_range(1..=max_parent_distance));
            let line = build_line(&node.to_string(), span, span as i64 + offsets[node]);
            Line {
                content: build_content(&span.to_string(), &parent.to_string()),
                ..line
            }
        });
        let (lines, spans) = stitch_timeline(lines.collect(), &get_unmeasured_clock);
        assert_eq!((lines.len(), spans.len()), (100_000, 100_000));
        let mut positions = HashMap::new();
        assert!(
            lines
                .iter()
                .all(|line| positions.insert(&line.key.node, line.position) < Some(line.position))
        );
        let event_ids = lines
            .iter()
            .map(|line| {
                (
                    line.content.get_span_id(),
                    line.content.get_parent_span_id(),
                )
            })
            .collect::<Vec<_>>();
        for ids in [
            event_ids,
            spans
                .iter()
                .map(|span| (span.span_id.as_deref(), span.parent_span_id.as_deref()))
                .collect(),
        ] {
            let indexes: HashMap<_, _> = ids
                .iter()
                .enumerate()
                .map(|(index, (span, _))| (span, index))
                .collect();
            assert!(
                ids.iter()
                    .enumerate()
                    .all(|(index, (_, parent))| indexes.get(parent) < Some(&index))
            );
        }
    }
}

#[test]
fn a_span_id_is_equal_with_and_without_leading_zeros() {
    for (own, named) in [("0a", "a"), ("a", "00a")] {
        let events = [("x", 10, own, ""), ("y", 5, "b", named)];
        check_timeline(&events, &[0, 1], &format!("{own}0 b1"));
    }
}

#[test]
fn each_call_to_a_service_without_span_ids_follows_its_own_parent() {
    let events = [
        ("x", 100, "a", ""),
        ("x", 200, "b", ""),
        ("y", 10, "", "a"),
        ("y", 20, "", ""),
        ("y", 30, "", "b"),
    ];
    // The line without a parent may belong to either call.
    check_timeline(&events, &[0, 2, 3, 1, 4], "a0 -1? b0 -1?");
    let events = [0, 1, 2, 4].map(|index| events[index]);
    check_timeline(&events, &[0, 2, 1, 3], "a0 -1 b0 -1");
}
