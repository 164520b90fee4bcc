//! An event keeps its own IDs beside those of payloads and of other systems' answers.

use crate::support::{TRACE, list_values};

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
            r#"TIME ERROR answered {"title":"Bad","status":400,"traceId":"OTHER"} request_id=OWN"#,
            r#"{"level":"error","request_id":"OWN","msg":"answered {\"error\":\"a\",\"traceId\":\"OTHER\"}"}"#,
            r#"{"request_id":"OWN","err":{"headers":{"x-b3-traceid":"OTHER"}}}"#,
        ],
    );
    check_values(
        "trace_id",
        TRACE,
        &[
            r#"TIME ERROR answered {"title":"Bad","status":400,"traceId":"TRACE_ID"}"#,
            r#"TIME ERROR [OWN] app: failed {"error":"a","trace_id":"TRACE_ID"}"#,
            r#"TIME INFO saved {"title":"a","status":1,"trace_id":"TRACE_ID","request_id":"OWN"}"#,
            r#"{"level":"info","request_id":"OWN","msg":"consumed {\"traceId\":\"TRACE_ID\"}"}"#,
            r#"{"request_id":"OWN","err":{"config":{"headers":{"x-b3-traceid":"TRACE_ID"}}}}"#,
        ],
    );
}

#[test]
fn the_request_id_of_an_sdk_does_not_replace_the_loggers() {
    check_values(
        "request",
        REQUEST,
        &[
            r#"[TIME] app.ERROR: failed (Request ID: 7QX2M4K9ZB1T6W3E) {"request_id":"OWN"} []"#,
            r#"[TIME] app.ERROR: failed (Request ID: 7QX2M4K9ZB1T6W3E) {"key":"a"} {"request_id":"OWN"}"#,
            r#"{"level":"error","requestID":"req_OTHER","requestId":"OWN"}"#,
            r#"{"reqId":"OWN","response":{"headers":{"x-request-id":"OTHER"}}}"#,
            r#"{"reqId":"req-1","response":{"headers":{"x-request-id":"OWN"}}}"#,
            "TIME ERROR failed: StatusCode: 403, RequestID: 7QX2M4K9ZB1T6W3E, HostID: a req_id=OWN",
            "TIME ERROR failed: StatusCode: 403, RequestID: OWN",
        ],
    );
}

#[test]
fn the_trace_of_a_payload_does_not_count_beside_the_loggers_context() {
    check_values(
        "trace_ids",
        TRACE,
        &[
            r#"{"context":{"job":{"traceId":"OTHER"}},"extra":{"trace_id":"TRACE_ID"}}"#,
            r#"{"message":{"traceId":"OTHER"},"contextMap":{"traceId":"TRACE_ID"}}"#,
            r#"{"fields":{"job.traceId":"OTHER"},"span":{"trace_id":"TRACE_ID"}}"#,
            r#"TIME WARN retrying {"traceId":"OTHER"} trace_id=TRACE_ID"#,
            r#"TIME WARN retrying {"traceId":"TRACE_ID"} attempt=2"#,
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
fn the_last_word_of_a_message_does_not_hide_the_loggers_context() {
    let format_line =
        |message| format!("[TIME] production.ERROR: {message} {{\"request_id\":\"OWN\"}} \n");
    let head = format_line("started").repeat(2);
    check_values(
        "request",
        REQUEST,
        &[&(head.clone() + &format_line("Slow query"))],
    );
    check_values(
        "request",
        "-",
        &[
            &(head + &format_line("received body:")),
            &format_line("received body"),
        ],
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
        &[r#"TIME sent the body {"level":"fatal"} to the carrier"#],
    );
}
