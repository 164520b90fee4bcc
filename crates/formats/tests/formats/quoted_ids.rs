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
fn the_trace_of_an_error_response_does_not_replace_the_request() {
    check_values(
        "trace_id",
        REQUEST,
        &[
            r#"TIME ERROR [OWN] app: answered {"title":"Bad","status":400,"traceId":"00-OTHER-SPAN_ID-00"}"#,
            r#"TIME ERROR answered {"title":"Bad","status":400,"traceId":"00-OTHER-SPAN_ID-00"} request_id=OWN"#,
            r#"{"request_id":"OWN","err":{"headers":{"x-b3-traceid":"OTHER"}}}"#,
        ],
    );
    check_values(
        "trace_id",
        TRACE,
        &[
            r#"TIME ERROR answered {"title":"Bad","status":400,"traceId":"TRACE_ID"}"#,
            r#"{"level":"error","request_id":"OWN","msg":"answered {\"error\":\"a\",\"traceId\":\"TRACE_ID\"}"}"#,
            r#"TIME ERROR failed {"title":"Bad","status":400,"traceId":"00-TRACE_ID-SPAN_ID-00"} requestId=OWN traceId=TRACE_ID"#,
            r#"TIME ERROR [OWN] not saved {"order":{"status":1,"title":"a"},"traceId":"TRACE_ID"}"#,
            r#"TIME ERROR [OWN] app: failed {"error":"a","trace_id":"TRACE_ID"}"#,
            r#"TIME INFO saved {"title":"a","status":1,"trace_id":"TRACE_ID","request_id":"OWN"}"#,
            r#"{"level":"info","request_id":"OWN","msg":"consumed {\"traceId\":\"TRACE_ID\"}"}"#,
            r#"{"request_id":"OWN","err":{"config":{"headers":{"x-b3-traceid":"TRACE_ID"}}}}"#,
        ],
    );
}

#[test]
fn a_line_keeps_its_own_id_beside_another() {
    check_values(
        "request",
        REQUEST,
        &[
            r#"{"level":"error","requestID":"req_OTHER","requestId":"OWN"}"#,
            r#"{"response":{"data":{"requestId":"OTHER"},"headers":{"x-request-id":"OWN"}}}"#,
            "TIME ERROR finished, StatusCode: 500, RequestId: OWN, CorrelationId: OTHER",
        ],
    );
    for log in [
        r#"{"meta":{"traceId":"TRACE_ID"},"attributes":{"traceId":"OTHER"}}"#,
        r#"TIME ERROR failed, x-b3-traceid: OTHER {"trace_id":"TRACE_ID"} +2ms"#,
    ] {
        assert!(get_last_value(log, "trace_ids").contains(TRACE), "{log}");
    }
}

#[test]
#[should_panic(expected = "left: \"9d1c")]
fn known_issue_1245_trace_of_another_error_body_replaces_the_request() {
    let log = r#"TIME ERROR [OWN] answered {"error":"a","traceId":"OTHER"}"#;
    check_values("trace_id", REQUEST, &[log]);
}

#[test]
fn the_prevalent_request_id_decides_between_a_label_and_the_objects_of_monolog() {
    let object_head = r#"[TIME] app.INFO: received {"request_id":"OWN"} []"#;
    let label_head = r#"[TIME] app.INFO: Request ID: OWN received {"order":7} []"#;
    check_after_head(
        "request",
        REQUEST,
        &[
            (
                object_head,
                r#"[TIME] app.ERROR: failed (Request ID: 7QX2M4K9ZB1T6W3E) {"request_id":"OWN"} []"#,
            ),
            (
                object_head,
                r#"[TIME] app.ERROR: failed (Request ID: OTHER) {"key":"a"} {"request_id":"OWN"}"#,
            ),
            (
                object_head,
                r#"[TIME] app.ERROR: answered {"requestId":"OTHER"} [] {"request_id":"OWN"}"#,
            ),
            (
                object_head,
                r#"[TIME] app.ERROR: failed, RequestId: OWN, got {"request_id":"OTHER"} [] []"#,
            ),
            (
                object_head,
                r#"TIME ERROR failed, RequestId: OWN, got {"request_id":"OTHER"} []"#,
            ),
            (
                label_head,
                r#"[TIME] app.ERROR: Request ID: OWN failed {"aws_request_id":"OTHER"} []"#,
            ),
            (
                "[TIME] app.INFO: Correlation ID: OWN received [] []",
                r#"[TIME] app.ERROR: Correlation ID: OWN failed {"request_id":"OTHER"} []"#,
            ),
        ],
    );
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
#[should_panic(expected = "left: \"9d1c")]
fn known_issue_1246_request_id_of_an_sdk_replaces_one_that_the_first_lines_lack() {
    check_values(
        "request",
        REQUEST,
        &["TIME ERROR failed (Request ID: OTHER) req_id=OWN"],
    );
}

#[test]
#[should_panic(expected = "left: \"9d1c")]
fn known_issue_1247_trace_of_a_payload_counts_beside_the_loggers() {
    let log = r#"{"context":{"job":{"traceId":"OTHER"}},"extra":{"trace_id":"TRACE_ID"}}"#;
    check_values("trace_ids", TRACE, &[log]);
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
fn a_request_body_supplies_no_id_whatever_the_other_lines_have() {
    let line = "TIME info: received {\"requestId\":\"OWN\"}\n";
    check_values(
        "request",
        "-",
        &[&(line.repeat(2) + &line.replace("received", "invalid body"))],
    );
}

#[test]
#[should_panic(expected = "left: \"-\"")]
fn known_issue_1255_last_word_of_a_message_hides_the_loggers_context() {
    check_values(
        "request",
        REQUEST,
        &[r#"[TIME] app.ERROR: Slow query {"request_id":"OWN"}"#],
    );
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
fn a_nested_request_id_outranks_that_of_a_logged_response() {
    check_values(
        "request",
        REQUEST,
        &[
            r#"{"named_tags":{"request_id":"OWN"},"payload":{"headers":{"x-request-id":"OTHER"}}}"#,
            r#"{"metadata":{"request_id":"OWN","response":{"headers":{"x-request-id":"OTHER"}}}}"#,
            r#"{"metadata":{"request_id":"OTHER"},"req":{"id":"OWN"}}"#,
        ],
    );
}

#[test]
fn a_parent_id_may_be_a_traceparent() {
    let log = r#"{"TraceId":"TRACE_ID","ParentId":"00-TRACE_ID-SPAN_ID-01"}"#;
    check_values("parent_span_id", SPAN, &[log]);
}

#[test]
#[should_panic(expected = "left: \"-\"")]
fn known_issue_1309_traceparent_beside_a_trace_id_supplies_no_parent() {
    let log = r#"{"trace_id":"TRACE_ID","traceparent":"00-TRACE_ID-SPAN_ID-01"}"#;
    check_values("parent_span_id", SPAN, &[log]);
}

#[test]
fn the_request_id_of_an_object_outranks_that_of_a_response_in_it() {
    let log = r#"{"data":{"request_id":"OWN","response":{"headers":{"x-request-id":"OTHER"}}}}"#;
    check_values("request", REQUEST, &[log]);
}

/// Checks the field `name` of each line after three copies of its head line.
fn check_after_head(name: &str, expected: &str, cases: &[(&str, &str)]) {
    for (head, line) in cases {
        check_values(name, expected, &[&(format!("{head}\n").repeat(3) + line)]);
    }
}

#[test]
fn the_prevalent_request_id_outranks_that_of_a_response_or_an_sdk() {
    check_after_head(
        "request",
        REQUEST,
        &[
            (
                r#"{"props":{"request_id":"OWN"}}"#,
                r#"{"props":{"request_id":"OWN"},"headers":{"x-request-id":"OTHER"}}"#,
            ),
            (
                r#"{"msg":"started"}"#,
                r#"{"data":{"request_id":"OWN"},"response":{"headers":{"x-request-id":"OTHER"}}}"#,
            ),
            (
                r#"{"reqId":"OWN"}"#,
                r#"{"reqId":"OWN","response":{"headers":{"x-request-id":"OTHER"}}}"#,
            ),
            (
                r#"{"reqId":"OWN"}"#,
                r#"{"response":{"headers":{"x-request-id":"OTHER"}},"reqId":"OWN"}"#,
            ),
            (
                "TIME INFO received req_id=OWN",
                "TIME ERROR failed (Request ID: OTHER) req_id=OWN",
            ),
        ],
    );
}

#[test]
fn the_prevalent_request_id_does_not_outrank_a_propagated_one() {
    check_after_head(
        "request",
        REQUEST,
        &[
            (
                r#"{"reqId":"OTHER"}"#,
                r#"{"reqId":"OTHER","req":{"headers":{"x-request-id":"OWN"}}}"#,
            ),
            (
                r#"{"res":{"headers":{"x-request-id":"OWN"}}}"#,
                r#"{"data":{"request_id":"OTHER"},"res":{"headers":{"x-request-id":"OWN"}}}"#,
            ),
            (
                r#"{"msg":"started"}"#,
                r#"{"event":{"requestId":"OTHER","headers":{"x-request-id":"OWN"}}}"#,
            ),
            (
                "TIME INFO received req_id=OTHER",
                "TIME INFO received X-Request-ID: OWN req_id=OTHER",
            ),
            (
                "TIME INFO received req_id=OTHER",
                "TIME INFO RequestId: OWN rejected 'a req_id=OTHER'",
            ),
        ],
    );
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
fn a_prevalent_payload_does_not_remove_the_trace_id_of_the_logger() {
    let expected = format!("{TRACE}|9d1c5e0a7b3f48629e4d2c6b8a0f1357");
    check_after_head(
        "trace_ids",
        &expected,
        &[
            (
                r#"{"job":{"traceId":"OTHER"}}"#,
                r#"{"mdc":{"traceId":"TRACE_ID"},"job":{"traceId":"OTHER"}}"#,
            ),
            (
                r#"{"attributes":{"traceId":"OTHER"}}"#,
                r#"{"meta":{"traceId":"TRACE_ID"},"attributes":{"traceId":"OTHER"}}"#,
            ),
            (
                r#"{"mdc":{"traceId":"TRACE_ID"}}"#,
                r#"{"mdc":{"traceId":"TRACE_ID"},"batch":[{"traceId":"OTHER"}]}"#,
            ),
            (
                r#"{"otel":{"ids":{"traceId":"TRACE_ID"}},"meta":{"traceId":"OTHER"}}"#,
                "",
            ),
            (
                r#"TIME INFO job started {"trace_id":"OTHER"}"#,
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
        &[
            (
                laravel_head,
                r#"[TIME] app.ERROR: Slow query {"request_id":"OWN","ms":900} "#,
            ),
            (
                winston_head,
                r#"warn: invalid input {"field":"a","requestId":"OWN","timestamp":"TIME"}"#,
            ),
        ],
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
