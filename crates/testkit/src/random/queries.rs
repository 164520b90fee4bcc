//! Random queries over the vocabulary of the random logs.

use super::logs::{NAMES, ROUTES, SERVICES};
use super::{GRID, RandomLogs, choose};
use crate::time::{HOUR, MINUTE, SECOND, format_duration};
use crate::{Grouping, Operation, Query};
use rand::prelude::*;

#[rustfmt::skip]
const WORDS: &[&str] = &[
    "retrying", "RETRYING", "retry", "retry*", "timeout", "time*", "*out", "*exception*", "con*set", "reset",
    "\"connection reset\"", "\"card declined\"", r#""said \"card""#, "temp", "GRÖßE", "élodie", "5µs", "ve",
    "3", "500", "\"10.0.0.2\"", "order-1", "pool2", "a1b2c3d4e5f6", "acquire", "error", "payment", "checkout",
    "post", "status", "absent", "失败", "支払い", "次timeout", "izmir", "naïve", "10.0.0.0/30",
    r#""user=alice""#, r#""\"status\":500""#, r#""[main] request completed""#, r#""completed status=200""#,
];
#[rustfmt::skip]
const FIELD_TESTS: &[&str] = &[
    "level:error", "level:warn", "level=INFO", "level>=warn", "level<info", "status>=500", "status<404",
    "status:200", "status=503.0", "duration_ms:1", "status:*", "status:5*", "duration_ms>2", "duration_ms<=0.25", "duration_ms<0",
    "http.method:post", "order:o-2", "order:o-1*", "route:/v2/*", "region:eu-west", "region:ap-*", "node:host-1",
    "node:host-1*", "service:pay*", "path:*.gz", "trace_id:*", "trace_id:a*", "parent_span_id:*", "absent:*",
    r#"message~"attempt \d$""#, r#"message~"^[Rr]e""#, r#"user~"^[A-Z]""#, r#"~"10\.0\.0\.\d{2}""#,
    r#"~"(?i)pool\.java|declined""#, r#"~"said \"card""#, r#"~"order=o-\d$""#, "-retrying", "!level:info",
    "status:5xx", "status:[404 TO 500]", "status in (404, none)", "status!=200", "retry_count:2", "RetryCount>=2",
    "took>100ms", "took<=2.5s", "took>2", "duration_ms>0.1s", "duration_ms:0.250", "upstream:200", "upstream:5xx",
    "upstream>=504", r#"upstream!="""#, "http:*", "tags:3",
];

#[rustfmt::skip]
const GROUP_FIELDS: &[&str] = &[
    "service", "node", "level", "region", "status", "route", "user", "http.method", "order", "absent", "retry_count",
    // An array, which the oracle can count for events and not for traces.
    "tags",
];

const PLAN_CHOICES: [&[&str]; 4] = [
    &[
        "--plan-owner-count=1",
        "--plan-owner-count=2",
        "--plan-owner-count=5",
    ],
    &[
        "--plan-semi-join=off",
        "--plan-semi-join=sorted-set",
        "--plan-semi-join=bloom",
    ],
    &["--plan-flat-fan-out=true", "--plan-flat-fan-out=false"],
    &["--plan-direct-shuffle=true", "--plan-direct-shuffle=false"],
];

/// The hidden flags that override some of the planner's choices. No choice may change an answer.
pub fn draw_plan(rng: &mut StdRng) -> Vec<String> {
    PLAN_CHOICES
        .iter()
        .filter_map(|flags| flags.get(rng.random_range(0..=flags.len())))
        .map(ToString::to_string)
        .collect()
}

pub fn draw_query(rng: &mut StdRng, logs: &RandomLogs) -> Query {
    let operation = match rng.random_range(0..15) {
        0 => Operation::Trace {
            trace_id: choose(rng, &logs.trace_ids),
        },
        1..=3 => Operation::Search {
            filter: draw_filter(rng, logs, 3),
        },
        4 | 5 => Operation::Stats {
            filter: draw_filter(rng, logs, 2),
        },
        6 if rng.random() => Operation::Fields {
            filter: draw_filter(rng, logs, 1),
        },
        6 => Operation::Values {
            field: choose(rng, GROUP_FIELDS).into(),
            filter: draw_filter(rng, logs, 1),
        },
        _ => Operation::Traces {
            pattern: draw_pattern(rng, logs, 2),
        },
    };
    let mut draw_time =
        || rng.random_range(logs.window.clone()) / GRID * GRID + choose(rng, &[0, 0, 1]);
    let (first, second) = (draw_time(), draw_time());
    let windows = [
        logs.window.start - HOUR..logs.window.end + HOUR,
        first.min(second)..first.max(second) + GRID,
    ];
    let is_lookup = matches!(operation, Operation::Trace { .. });
    Query {
        grouping: draw_grouping(rng, &operation),
        lookback: choose(rng, &[0, SECOND, MINUTE]),
        margin: choose(rng, &[0, 2 * SECOND, HOUR]),
        limit: if is_lookup {
            Some(100)
        } else {
            choose(rng, &[Some(0), Some(1), Some(7), Some(100), None])
        },
        clock_skew: Some(choose(rng, &[0, GRID, 2 * GRID, 2 * GRID, 8 * GRID])),
        extra_arguments: draw_plan(rng),
        ..Query::new(
            operation,
            if is_lookup {
                windows[0].clone()
            } else {
                choose(rng, &windows)
            },
        )
    }
}

/// A pattern query with `>`, `>>`, `span_duration` or `after`.
pub fn draw_call_query(rng: &mut StdRng, logs: &RandomLogs) -> Query {
    let mut pattern = draw_call_sequence(rng);
    if rng.random_bool(0.4) {
        let (first, operator) = (
            draw_step(rng),
            choose(rng, &["and", "and not", "and not", "or"]),
        );
        pattern = format!("{first} {operator} {pattern}");
    }
    let operation = Operation::Traces { pattern };
    Query {
        grouping: draw_grouping(rng, &operation),
        limit: choose(rng, &[Some(1), Some(7), Some(100), None]),
        operation,
        ..draw_query(rng, logs)
    }
}

fn draw_step(rng: &mut StdRng) -> String {
    let filters = [
        "*",
        "*",
        "level>=warn",
        "level<warn",
        "status:*",
        "service:pay*",
        "retrying or timeout",
    ];
    format!("{{{}}}", choose(rng, &filters))
}

/// A step, or a chain of at most `max_step_count` with `>` and `>>`.
fn draw_calls(rng: &mut StdRng, max_step_count: u32) -> String {
    let mut text = draw_step(rng) + choose(rng, &["", "", "", "", " times 2"]);
    if rng.random_bool(0.3) {
        let bound = format_duration(choose(rng, &[1, 2, 8, 200]) * GRID);
        text += &format!(
            " span_duration{}{bound}",
            choose(rng, &[">", ">=", "<", "<="])
        );
    }
    if max_step_count > 1 && rng.random_bool(0.7) {
        text += choose(rng, &[" > ", " >> "]);
        text += &draw_calls(rng, max_step_count - 1);
    }
    text
}

fn draw_call_sequence(rng: &mut StdRng) -> String {
    let mut text = match rng.random_range(0..4) {
        0 => format!("{} then {}", draw_calls(rng, 2), draw_calls(rng, 1)),
        1 => format!("{} then {}", draw_calls(rng, 1), draw_calls(rng, 2)),
        _ => draw_calls(rng, 3),
    };
    for (keyword, lengths) in [("after", [0, 1, 4]), ("within", [4, 8, 12])] {
        if text.matches('{').count() > 1 && rng.random_bool(0.3) {
            text += &format!(
                " {keyword} {}",
                format_duration(choose(rng, &lengths) * GRID)
            );
        }
    }
    text
}

fn draw_grouping(rng: &mut StdRng, operation: &Operation) -> Grouping {
    let (max_field_count, value) = match operation {
        Operation::Stats { .. } => (
            2,
            choose(
                rng,
                &[
                    None,
                    Some("duration_ms"),
                    Some("status"),
                    Some("tags"),
                    Some("upstream"),
                    Some("took"),
                ],
            ),
        ),
        Operation::Traces { .. } if rng.random_bool(0.3) => (1, None),
        _ => return Grouping::default(),
    };
    let field_count = rng.random_range(0..=max_field_count);
    Grouping {
        by: GROUP_FIELDS
            [..GROUP_FIELDS.len() - usize::from(matches!(operation, Operation::Traces { .. }))]
            .sample(rng, field_count)
            .map(ToString::to_string)
            .collect(),
        step: choose(rng, &[None, Some(7 * SECOND), Some(MINUTE)]),
        value: value.map(String::from),
        top: choose(rng, &[None, Some(3)]).filter(|_| field_count > 0),
    }
}

fn draw_filter(rng: &mut StdRng, logs: &RandomLogs, depth: u32) -> String {
    let choice = if depth == 0 {
        u32::MAX
    } else {
        rng.random_range(0..8)
    };
    let mut draw_operand = || draw_filter(rng, logs, depth - 1);
    match choice {
        0 => format!("{} {}", draw_operand(), draw_operand()),
        1 => format!("({}) AND ({})", draw_operand(), draw_operand()),
        2 | 3 => format!("{} or {}", draw_operand(), draw_operand()),
        4 => format!("not ({})", draw_operand()),
        _ => draw_predicate(rng, logs),
    }
}

fn draw_predicate(rng: &mut StdRng, logs: &RandomLogs) -> String {
    match rng.random_range(0..24) {
        0..=5 => choose(rng, WORDS).into(),
        6 | 7 => format!("message:{}", choose(rng, WORDS)),
        8..=15 => choose(rng, FIELD_TESTS).into(),
        16..=18 => format!("service:{}", choose(rng, &SERVICES)),
        19 => format!("route:\"{}\"", choose(rng, &ROUTES).to_uppercase()),
        20 => format!("user:{}", choose(rng, &NAMES).to_lowercase()),
        21 => format!(
            "{}{}",
            choose(rng, &["", "trace_id:"]),
            choose(rng, &logs.trace_ids)
        ),
        22 => rng.random_range(0..300).to_string(),
        _ => "*".into(),
    }
}

/// Has at most 16 steps for a `depth` of 2.
fn draw_pattern(rng: &mut StdRng, logs: &RandomLogs, depth: u32) -> String {
    if depth == 0 || rng.random_bool(0.6) {
        let step_count = choose(rng, &[1, 1, 2, 2, 2, 3, 4]);
        return draw_sequence(rng, logs, step_count);
    }
    let (left, right) = (
        draw_pattern(rng, logs, depth - 1),
        draw_pattern(rng, logs, depth - 1),
    );
    let operator = choose(rng, &["and", "and not", "or"]);
    if rng.random_bool(0.7) {
        format!("({left}) {operator} ({right})")
    } else {
        format!("{left} {operator} {right}")
    }
}

fn draw_sequence(rng: &mut StdRng, logs: &RandomLogs, step_count: u32) -> String {
    let mut sequence = if step_count == 1 {
        let filter = if rng.random_bool(0.3) {
            choose(rng, &FIELD_TESTS[..5]).into()
        } else {
            draw_filter(rng, logs, 1)
        };
        format!(
            "{{{filter}}}{}",
            choose(rng, &["", "", "", " times 2", " times 2", " times 3"])
        )
    } else {
        let left_count = rng.random_range(1..step_count);
        format!(
            "{} then {}",
            draw_sequence(rng, logs, left_count),
            draw_sequence(rng, logs, step_count - left_count)
        )
    };
    if rng.random_bool(0.4) {
        sequence = format!(
            "({sequence} within {})",
            format_duration(choose(rng, &[0, 1, 2, 4, 8, 12]) * GRID)
        );
    }
    sequence
}
