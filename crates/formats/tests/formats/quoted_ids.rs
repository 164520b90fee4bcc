//! An event keeps its own IDs beside those of payloads and of other systems' answers.

use crate::support::{SPAN, TRACE, list_values};

const REQUEST: &str = "3f2b8c1e-7a4d-4e9b-b1c6-5d8e2f0a9c47";

fn get_last_value(log: &str, name: &str) -> String {
    let log = log
        .replace("TIME", "2024-03-05T10:00:00Z")
        .replace("OWN", REQUEST)
        .replace("OTHER", "9d1c5e0a7b3f48629e4d2c6b8a0f1357");
    list_values(&log, name).pop().unwrap()
}

fn check_values(name: &str, expected: &str, logs: &[&str]) {
    for log in logs {
        assert_eq!(get_last_value(log, name), expected, "{log}");
    }
}

#[test]
fn a_body_with_the_default_members_of_winston_supplies_no_id() {
    check_after_head(
        "trace_id",
        REQUEST,
        &[
            (
                r#"info: request_id=OWN received {"service":"api","env":"prod"}"#,
                r#"error: request_id=OWN invalid body {"service":"api","env":"prod","traceId":"OTHER"}"#,
            ),
            (
                r#"info: request_id=OWN received {"service":"api","requestId":"OWN"}"#,
                r#"error: request_id=OWN invalid body {"service":"api","requestId":"OWN","traceId":"OTHER"}"#,
            ),
        ],
    );
}

#[test]
fn punctuation_and_wrappers_are_no_part_of_an_id() {
    for (value, expected) in [
        ("OWN，耗时12ms", REQUEST),
        ("OWN。", REQUEST),
        ("【OWN】", REQUEST),
        ("OWN...", REQUEST),
        ("`OWN`", REQUEST),
        (r#"Ok("OWN")"#, REQUEST),
        (r#"RequestId("OWN")"#, REQUEST),
        (r#"<<"OWN">>"#, REQUEST),
        ("null，耗时12ms", "-"),
        ("，耗时12ms", "-"),
    ] {
        check_values(
            "request",
            expected,
            &[&format!("TIME ERROR failed requestId={value}")],
        );
    }
}

#[test]
fn the_members_of_an_object_inside_a_message_are_fields() {
    check_values(
        "order_id",
        "7731",
        &[
            r#"[TIME] app.INFO: placed {"order_id":7731} []"#,
            r#"[TIME] app.INFO: placed {"order_id":7731} {"host":"a"}"#,
            r#"TIME INFO sent {"order_id":7731} to the carrier"#,
            r#"TIME INFO sent {"order_id":7731} order_id=7731"#,
        ],
    );
    check_values(
        "level",
        "-",
        &[
            r#"TIME sent {"level":"fatal"} to the carrier"#,
            r#"TIME changed {"a":1} {"level":"fatal"}"#,
        ],
    );
}

#[test]
fn a_parent_id_may_be_a_traceparent() {
    let log = r#"{"TraceId":"TRACE_ID","ParentId":"00-TRACE_ID-SPAN_ID-01"}"#;
    check_values("parent_span_id", SPAN, &[log]);
}

#[test]
fn a_traceparent_supplies_no_parent_if_it_may_be_sent_or_names_its_own_span() {
    let logs = [
        r#"{"trace_id":"TRACE_ID","traceparent":"00-TRACE_ID-SPAN_ID-01"}"#,
        r#"{"trace_id":"TRACE_ID","span_id":"f067aa0ba902b7","req":{"headers":{"traceparent":"00-TRACE_ID-00f067aa0ba902b7-01"}}}"#,
        r#"{"trace_id":"TRACE_ID","span_id":"B7AD6B7169203331","req":{"headers":{"traceparent":"00-TRACE_ID-b7ad6b7169203331-01"}}}"#,
    ];
    check_values("parent_span_id", "-", &logs);
}

/// Checks the field `name` of each line after three copies of its head line.
fn check_after_head(name: &str, expected: &str, cases: &[(&str, &str)]) {
    for (head, line) in cases {
        check_values(name, expected, &[&(format!("{head}\n").repeat(3) + line)]);
    }
}

#[test]
fn the_prevalent_trace_id_outranks_that_of_a_payload() {
    check_after_head(
        "trace_ids",
        TRACE,
        &[
            (
                r#"{"extra":{"trace_id":"TRACE_ID"}}"#,
                r#"{"context":{"job":{"traceId":"OTHER"}},"extra":{"trace_id":"TRACE_ID"}}"#,
            ),
            (
                r#"{"mdc":{"traceId":"TRACE_ID"}}"#,
                r#"{"mdc":{"traceId":"TRACE_ID"},"job":{"traceId":"OTHER"}}"#,
            ),
            (
                "TIME INFO job started trace_id=TRACE_ID",
                r#"TIME INFO job skipped {"traceId":"OTHER"} trace_id=TRACE_ID"#,
            ),
            (
                "TIME INFO job started trace_id=TRACE_ID",
                r#"TIME INFO job skipped trace_id=TRACE_ID {"trace_id":"OTHER"}"#,
            ),
        ],
    );
}

#[test]
fn an_object_with_the_members_of_every_context_is_the_loggers_after_any_word() {
    let laravel_head = r#"[TIME] app.INFO: received {"request_id":"OWN"}"#;
    let winston_head = r#"info: received {"requestId":"OWN","timestamp":"TIME"}"#;
    check_after_head(
        "request",
        REQUEST,
        &[(
            winston_head,
            r#"warn: invalid input {"field":"a","requestId":"OWN","timestamp":"TIME"}"#,
        )],
    );
    check_after_head(
        "request",
        "-",
        &[
            (
                laravel_head,
                r#"[TIME] app.ERROR: invalid body: {"request_id":"OTHER"}"#,
            ),
            (
                laravel_head,
                r#"[TIME] app.ERROR: invalid body {"requestId":"OTHER"}"#,
            ),
            (winston_head, r#"warn: invalid body {"requestId":"OTHER"}"#),
        ],
    );
}

#[test]
fn a_received_traceparent_or_an_unpadded_id_is_the_parent() {
    let format_line =
        |rest| format!(r#"{{"trace_id":"TRACE_ID","span_id":"b7ad6b7169203331",{rest}}}"#);
    for (rest, expected) in [
        (
            r#""req":{"headers":{"traceparent":"00-TRACE_ID-SPAN_ID-01"}}"#,
            SPAN,
        ),
        (r#""http_traceparent":"00-TRACE_ID-SPAN_ID-01""#, SPAN),
        (r#""http_traceparent":"00-OTHER-SPAN_ID-01""#, "-"),
        (
            r#""http_traceparent":"00-TRACE_ID-b7ad6b7169203331-01""#,
            "-",
        ),
        (
            r#""config":{"headers":{"traceparent":"00-TRACE_ID-SPAN_ID-01"}}"#,
            "-",
        ),
        (r#""parentId":"f067aa0ba902b7""#, "f067aa0ba902b7"),
        (r#""parentId":"170963280012345""#, "-"),
        (r#""parentId":"a1b2c3d""#, "-"),
    ] {
        check_values("parent_span_id", expected, &[&format_line(rest)]);
    }
}
