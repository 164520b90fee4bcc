//! The choice among the IDs of an event: right if the file's profile or a setting decides it, and else undecided.
//!
//! An expected value has the readings of the last event, the likeliest first. A reading is its trace IDs joined by `|`,
//! and then `+` and its request ID, or `-` for neither. The settings that the event names follow in brackets.

use crate::support::{MODIFIED, SPAN, TRACE, make_config, parse_time, read_with};
use insitu_formats::{
    CONTEXT_BYTES, EventReader, Format, FormatConfig, ReadState, Reading, SAMPLE_BYTES,
};
use std::ops::ControlFlow;

const VALUES: [(&str, &str); 6] = [
    ("TIME", "2024-03-05T10:00:00Z"),
    ("OWN", "3f2b8c1e-7a4d-4e9b-b1c6-5d8e2f0a9c47"),
    ("OTHER", "9d1c5e0a7b3f48629e4d2c6b8a0f1357"),
    ("TENANT", "c41b9d0e-77a2-4358-a1de-40ab93c7e210"),
    ("TRACE", TRACE),
    ("SPAN", SPAN),
];

fn expand_values(text: &str) -> String {
    (VALUES.iter()).fold(text.to_owned(), |text, (name, value)| {
        text.replace(name, value)
    })
}

fn create_config(fields: &[(&str, &str)]) -> FormatConfig {
    FormatConfig {
        fields: (fields.iter().map(|&(key, name)| (key.into(), name.into()))).collect(),
        ..make_config("UTC")
    }
}

fn describe_last_event(config: &FormatConfig, log: &str) -> String {
    let log = expand_values(log);
    read_with(config, MODIFIED, &log);
    let describe = |trace_ids: Vec<&[u8]>, request_id: Option<&[u8]>| {
        let parts = [
            trace_ids.join(&b'|'),
            request_id.unwrap_or_default().to_vec(),
        ];
        let parts = Vec::from_iter(parts.into_iter().filter(|part| !part.is_empty()));
        let text = String::from_utf8(parts.join(&b'+')).unwrap();
        if text.is_empty() { "-".into() } else { text }
    };
    let (format, mut text) = (
        Format::new(config).unwrap().for_file(log.as_bytes()),
        String::new(),
    );
    let mut reader = EventReader::new(format, parse_time(MODIFIED), ReadState::default());
    reader.read(log.as_bytes(), true, |event| {
        text = describe(event.trace_ids().collect(), event.request_id);
        for alternative in event.alternatives {
            if let Reading::Ids {
                trace_id,
                request_id,
            } = alternative.reading
            {
                let setting = alternative.setting.unwrap();
                text += &format!(
                    " or {} ({setting})",
                    describe(Vec::from_iter(trace_id), request_id)
                );
            }
        }
        ControlFlow::Continue(())
    });
    (VALUES.iter()).fold(text, |text, (name, value)| text.replace(value, name))
}

/// Each case has a line that the file starts with three times, unless it is empty, the last line, and the expected value.
#[track_caller]
fn check_with(fields: &[(&str, &str)], cases: &[[&str; 3]]) {
    let describe_failure = |[head, line, expected]: &[&str; 3]| {
        let head = if head.is_empty() {
            String::new()
        } else {
            format!("{head}\n")
        };
        let actual = describe_last_event(&create_config(fields), &(head.repeat(3) + line));
        (actual != *expected)
            .then(|| format!("{head}{line}\n  expected {expected}, got {actual}\n"))
    };
    let failures = String::from_iter(cases.iter().filter_map(describe_failure));
    assert!(failures.is_empty(), "{failures}");
}

#[track_caller]
fn check(cases: &[[&str; 3]]) {
    check_with(&[], cases);
}

/// Bug 1245: a callee's error body has the bytes of a logger's context on errors.
#[test]
#[rustfmt::skip]
fn a_rare_trace_beside_a_request_id_is_undecided() {
    const HEAD: &str = "TIME INFO [OWN] received";
    const LINE: &str = r#"TIME ERROR [OWN] answered {"error":"a","traceId":"OTHER"}"#;
    check(&[
        [HEAD, LINE, "OWN or OTHER+OWN (fields.trace_id)"],
        ["", LINE, "OTHER+OWN or OWN (fields.trace_id)"],
        [HEAD, r#"TIME ERROR [OWN] app: answered {"title":"Bad","status":400,"traceId":"00-OTHER-SPAN-00"}"#, "OWN or OTHER+OWN (fields.trace_id)"],
        ["", r#"TIME ERROR answered {"title":"Bad","status":400,"traceId":"00-OTHER-SPAN-00"} request_id=OWN"#, "OTHER+OWN or OWN (fields.trace_id)"],
        ["", r#"{"level":"error","request_id":"OWN","msg":"answered {\"error\":\"a\",\"traceId\":\"TRACE\"}"}"#, "TRACE+OWN or OWN (fields.trace_id)"],
        ["", r#"{"level":"info","request_id":"OWN","msg":"consumed {\"traceId\":\"TRACE\"}"}"#, "TRACE+OWN or OWN (fields.trace_id)"],
        ["", r#"TIME ERROR [OWN] not saved {"order":{"status":1,"title":"a"},"traceId":"TRACE"}"#, "TRACE+OWN or OWN (fields.trace_id)"],
        ["", r#"TIME ERROR [OWN] app: failed {"error":"a","trace_id":"TRACE"}"#, "TRACE+OWN or OWN (fields.trace_id)"],
        ["", r#"{"request_id":"OWN","err":{"config":{"headers":{"x-b3-traceid":"TRACE"}}}}"#, "TRACE+OWN or OWN (fields.trace_id)"],
        ["", r#"{"request_id":"OWN","err":{"headers":{"x-b3-traceid":"OTHER"}}}"#, "OWN"],
    ]);
    check_with(&[("trace_id", "")], &[[HEAD, LINE, "OWN"]]);
    check_with(&[("trace_id", "trace_id")], &[[HEAD, LINE, "OWN"]]);
    check_with(&[("trace_id", "traceId")], &[[HEAD, LINE, "OTHER+OWN"]]);
}

#[test]
fn the_error_bodies_of_an_outage_do_not_become_usual() {
    let format_request = |index| {
        format!(
            "TIME INFO [request_id=k7Qm2x{index}] received\nTIME INFO [request_id=k7Qm2x{index}] calling\n\
             TIME ERROR [request_id=k7Qm2x{index}] answered {{\"traceId\":\"{index}{}\"}}\n",
            &TRACE[1..]
        )
    };
    assert_eq!(
        describe_last_event(
            &create_config(&[]),
            &String::from_iter((1..=4).map(format_request))
        ),
        "k7Qm2x4 or TRACE+k7Qm2x4 (fields.trace_id)"
    );
}

#[test]
#[rustfmt::skip]
fn the_ids_of_one_author_are_decided_without_a_profile() {
    check(&[
        ["", r#"TIME ERROR answered {"title":"Bad","status":400,"traceId":"TRACE"}"#, "TRACE"],
        ["", r#"TIME INFO saved {"title":"a","trace_id":"TRACE","user":{"id":1},"request_id":"OWN"}"#, "TRACE+OWN"],
        ["", "TIME INFO saved | {'request_id': 'OWN', 'trace_id': 'TRACE'}", "TRACE+OWN"],
        ["", "TIME INFO saved request_id=OWN trace_id=TRACE", "TRACE+OWN"],
        ["", r#"TIME ERROR failed {"title":"Bad","traceId":"00-TRACE-SPAN-00"} requestId=OWN traceId=TRACE"#, "TRACE+OWN"],
        ["", r#"{"mdc":{"requestId":"OWN","traceId":"TRACE"}}"#, "TRACE+OWN"],
        ["", r#"{"req":{"id":"OWN","headers":{"traceparent":"00-TRACE-SPAN-01"}}}"#, "TRACE+OWN"],
        ["", r#"{"request_id":"OWN","http_traceparent":"00-TRACE-SPAN-01"}"#, "TRACE+OWN"],
        ["", r#"{"mdc":{"traceId":"TRACE"},"traceparent":"00-OTHER-SPAN-01"}"#, "TRACE"],
        ["", r#"TIME INFO flushed [{"traceId":"TRACE"},{"traceId":"OTHER"}] in 3 ms"#, "TRACE|OTHER"],
    ]);
}

#[test]
fn a_logger_may_write_several_ids_on_every_line() {
    for (line, expected) in [
        (r#"{"request_id":"OWN","correlation_id":"OTHER"}"#, "OWN"),
        (
            r#"{"mdc":{"requestId":"OWN","correlationId":"OTHER"}}"#,
            "OWN",
        ),
        (
            r#"{"req":{"id":"OTHER","headers":{"x-correlation-id":"OWN"}}}"#,
            "OWN",
        ),
        ("TIME INFO paid request_id=OWN correlation_id=OTHER", "OWN"),
        (
            r#"{"mdc":{"traceId":"TRACE"},"x-amzn-trace-id":"Root=OTHER"}"#,
            "TRACE",
        ),
        (
            r#"{"request_id":"OWN","msg":"TraceID: TRACE paid"}"#,
            "TRACE+OWN",
        ),
        ("TIME INFO [OWN] paid trace_id=TRACE", "TRACE+OWN"),
        (
            "TIME INFO: paid\n    reqId: \"OWN\"\n    trace_id: \"TRACE\"",
            "TRACE+OWN",
        ),
        (
            "{\n  \"requestId\": \"OWN\",\n  \"otel\": {\n    \"traceId\": \"TRACE\"\n  }\n}",
            "TRACE+OWN",
        ),
    ] {
        check(&[[line, line, expected]]);
    }
}

/// Bug 1246.
#[test]
#[rustfmt::skip]
fn the_usual_request_id_dismisses_that_of_an_sdk_or_a_response() {
    const MONOLOG: &str = r#"[TIME] app.INFO: received {"request_id":"OWN"} []"#;
    check(&[
        ["TIME INFO received req_id=OWN", "TIME ERROR failed (Request ID: OTHER) req_id=OWN", "OWN"],
        [MONOLOG, r#"[TIME] app.ERROR: failed (Request ID: 7QX2M4K9ZB1T6W3E) {"request_id":"OWN"} []"#, "OWN"],
        [MONOLOG, r#"[TIME] app.ERROR: failed (Request ID: OTHER) {"key":"a"} {"request_id":"OWN"}"#, "OWN"],
        [MONOLOG, r#"[TIME] app.ERROR: answered {"requestId":"OTHER"} [] {"request_id":"OWN"}"#, "OWN"],
        [MONOLOG, r#"[TIME] app.ERROR: upload failed (Service: Amazon S3; Status Code: 403; Error Code: AccessDenied; Request ID: 7QX2M4K9ZB1T6W3E; Proxy: null) {"request_id":"OWN"} []"#, "OWN"],
        [r#"[TIME] app.INFO: Request ID: OWN received {"order":7} []"#, r#"[TIME] app.ERROR: Request ID: OWN failed {"aws_request_id":"OTHER"} []"#, "OWN"],
        ["[TIME] app.INFO: Correlation ID: OWN received [] []", r#"[TIME] app.ERROR: Correlation ID: OWN failed {"request_id":"OTHER"} []"#, "OWN"],
        [r#"{"reqId":"OWN"}"#, r#"{"reqId":"OWN","response":{"headers":{"x-request-id":"OTHER"}}}"#, "OWN"],
        [r#"{"reqId":"OWN"}"#, r#"{"response":{"headers":{"x-request-id":"OTHER"}},"reqId":"OWN"}"#, "OWN"],
        [r#"{"reqId":"OWN"}"#, r#"{"reqId":"OWN","requestId":"7QX2M4K9ZB1T6W3E","retryable":true}"#, "OWN"],
        [r#"{"requestId":"OWN"}"#, r#"{"level":"error","requestID":"req_OTHER","requestId":"OWN"}"#, "OWN"],
        [r#"{"metadata":{"request_id":"OWN"}}"#, r#"{"metadata":{"request_id":"OWN","response":{"headers":{"x-request-id":"OTHER"}}}}"#, "OWN"],
        [r#"{"data":{"request_id":"OWN"}}"#, r#"{"data":{"request_id":"OWN"},"response":{"headers":{"x-request-id":"OTHER"}}}"#, "OWN"],
        [r#"{"res":{"headers":{"x-request-id":"OWN"}}}"#, r#"{"data":{"request_id":"OTHER"},"res":{"headers":{"x-request-id":"OWN"}}}"#, "OWN"],
        [r#"{"reqId":"OTHER"}"#, r#"{"reqId":"OTHER","req":{"headers":{"x-request-id":"OWN"}}}"#, "OWN"],
        ["TIME INFO received req_id=OTHER", "TIME INFO RequestId: OWN rejected 'a req_id=OTHER'", "OWN"],
        [r#"{"msg":"RequestId: OWN received"}"#, r#"{"msg":"RequestId: OWN failed","data":{"requestId":"OTHER"}}"#, "OWN"],
    ]);
}

#[test]
#[rustfmt::skip]
fn the_first_inputs_of_bugs_1246_and_1247_are_right_after_usual_lines_and_undecided_alone() {
    for [head, line, expected] in [
        [r#"[TIME] app.INFO: paid {"request_id":"OWN"} []"#, r#"[TIME] app.ERROR: failed (Request ID: 7QX2M4K9ZB1T6W3E) {"request_id":"OWN"} []"#, "OWN"],
        [r#"[TIME] app.INFO: paid [] {"request_id":"OWN"}"#, r#"[TIME] app.ERROR: failed (Request ID: 7QX2M4K9ZB1T6W3E) {"key":"a"} {"request_id":"OWN"}"#, "OWN"],
        ["TIME INFO paid req_id=OWN", "TIME ERROR failed: StatusCode: 403, RequestID: 7QX2M4K9ZB1T6W3E, HostID: a req_id=OWN", "OWN"],
        [r#"{"contextMap":{"traceId":"TRACE"}}"#, r#"{"message":{"traceId":"OTHER"},"contextMap":{"traceId":"TRACE"}}"#, "TRACE"],
        [r#"{"span":{"trace_id":"TRACE"}}"#, r#"{"fields":{"job.traceId":"OTHER"},"span":{"trace_id":"TRACE"}}"#, "TRACE"],
        ["TIME INFO paid trace_id=TRACE", r#"TIME WARN retrying {"traceId":"OTHER"} trace_id=TRACE"#, "TRACE"],
    ] {
        check(&[[head, line, expected]]);
        let alone = describe_last_event(&create_config(&[]), line);
        assert!(alone.contains(" or ") && alone.contains(expected), "{line}: {alone}");
    }
}

#[test]
#[rustfmt::skip]
fn the_own_id_beside_a_payloads_is_right_or_undecided_if_no_earlier_line_has_an_id() {
    for (line, expected) in [
        (r#"{"data":{"request_id":"OWN"},"response":{"headers":{"x-request-id":"OTHER"}}}"#, "OWN"),
        (r#"{"metadata":{"request_id":"OWN","response":{"headers":{"x-request-id":"OTHER"}}}}"#, "OWN"),
        (r#"{"event":{"requestId":"OTHER","headers":{"x-request-id":"OWN"}}}"#, "OWN"),
        (r#"{"level":"error","requestID":"req_OTHER","requestId":"OWN"}"#, "OWN"),
        (r#"{"reqId":"OWN","requestId":"7QX2M4K9ZB1T6W3E","retryable":true}"#, "OWN"),
        (r#"TIME ERROR [OWN] app: answered {"title":"Bad","status":400,"traceId":"00-OTHER-SPAN-00"}"#, "OWN"),
        (r#"TIME ERROR failed {"title":"Bad","status":400,"traceId":"00-TRACE-SPAN-00"} requestId=OWN traceId=TRACE"#, "TRACE+OWN"),
        (r#"TIME INFO saved {"title":"a","status":1,"trace_id":"TRACE","request_id":"OWN"}"#, "TRACE+OWN"),
    ] {
        for head_count in [0, 3] {
            let log = "{\"msg\":\"started\"}\n".repeat(head_count) + line;
            let description = describe_last_event(&create_config(&[]), &log);
            assert!(description.split(' ').any(|reading| reading == expected), "{log}: {description}");
        }
    }
}

#[test]
fn a_slot_of_every_line_outranks_one_of_every_request() {
    let usual = r#"{"level":"info","reqId":"OWN"}"#;
    let with_sdk = |level| format!(r#"{{"level":"{level}","reqId":"OWN","requestId":"OTHER"}}"#);
    let describe = |log: String| describe_last_event(&create_config(&[]), &log.repeat(3));
    for level in ["info", "error"] {
        assert_eq!(describe(format!("{usual}\n{}\n", with_sdk(level))), "OWN");
    }
    assert_eq!(
        describe(with_sdk("error") + "\n"),
        "OTHER or OWN (fields.request_id)"
    );
    let start = "TIME INFO [OWN] joined trace_id=TRACE for a user\n";
    let log = format!("{}{start}", "TIME INFO [OWN] paid\n".repeat(3));
    assert_eq!(describe(log.clone()), "TRACE+OWN");
    assert_eq!(
        describe(log.replace("INFO", "ERROR")),
        "OWN or TRACE+OWN (fields.trace_id)"
    );
}

/// Bug 1246 without a profile, and with a rival that ranks higher than the usual slot.
#[test]
#[rustfmt::skip]
fn request_ids_that_the_profile_does_not_tell_apart_are_undecided() {
    const LINE: &str = "TIME ERROR failed (Request ID: OTHER) req_id=OWN";
    const OWN_FIRST: &str = "OWN or OTHER (fields.request_id)";
    const OTHER_FIRST: &str = "OTHER or OWN (fields.request_id)";
    check(&[
        ["", LINE, OTHER_FIRST],
        ["", r#"{"reqId":"OWN","requestId":"OTHER","retryable":true}"#, OTHER_FIRST],
        ["", r#"{"requestID":"OTHER","requestId":"OWN"}"#, OTHER_FIRST],
        ["", r#"{"response":{"data":{"requestId":"OTHER"},"headers":{"x-request-id":"OWN"}}}"#, OWN_FIRST],
        ["", "TIME ERROR finished, StatusCode: 500, RequestId: OWN, CorrelationId: OTHER", OWN_FIRST],
        ["", r#"{"named_tags":{"request_id":"OWN"},"payload":{"headers":{"x-request-id":"OTHER"}}}"#, OWN_FIRST],
        ["", r#"{"metadata":{"request_id":"OTHER"},"req":{"id":"OWN"}}"#, OWN_FIRST],
        ["", r#"{"data":{"request_id":"OWN","response":{"headers":{"x-request-id":"OTHER"}}}}"#, OTHER_FIRST],
        ["", r#"{"event":{"requestId":"OTHER","headers":{"x-request-id":"OWN"}}}"#, OWN_FIRST],
        [r#"{"props":{"request_id":"OWN"}}"#, r#"{"props":{"request_id":"OWN"},"headers":{"x-request-id":"OTHER"}}"#, OWN_FIRST],
        [r#"{"req":{"id":"OWN"}}"#, r#"{"req":{"id":"OTHER"},"requestId":"OWN"}"#, OTHER_FIRST],
        ["TIME INFO paid request_id=OWN", "TIME ERROR repeats request_id=OTHER request_id=OWN", OTHER_FIRST],
    ]);
    check_with(&[("request_id", "req_id")], &[["", LINE, "OWN"]]);
    check_with(&[("request_id", "Request ID")], &[["", LINE, "OTHER"]]);
}

/// Bug 1247, and bug 1300, in which the payload's slot is the usual one.
#[test]
#[rustfmt::skip]
fn a_trace_of_a_payload_is_dismissed_or_undecided() {
    const LINE: &str = r#"{"context":{"job":{"traceId":"OTHER"}},"extra":{"trace_id":"TRACE"}}"#;
    const BOTH: &str = r#"{"meta":{"traceId":"TRACE"},"attributes":{"traceId":"OTHER"}}"#;
    const TRACE_FIRST: &str = "TRACE or OTHER (fields.trace_id)";
    const OTHER_FIRST: &str = "OTHER or TRACE (fields.trace_id)";
    check(&[
        [r#"{"extra":{"trace_id":"TRACE"}}"#, LINE, "TRACE"],
        [r#"{"meta":{"traceId":"TRACE"}}"#, BOTH, "TRACE"],
        [r#"{"msg":"TraceID: TRACE paid"}"#, r#"{"msg":"TraceID: TRACE paid","job":{"traceId":"OTHER"}}"#, "TRACE"],
        ["TIME INFO TraceID: TRACE paid", "TIME INFO TraceID: TRACE callee reported TraceID: OTHER", "TRACE"],
        ["", LINE, TRACE_FIRST],
        ["", BOTH, TRACE_FIRST],
        [BOTH, BOTH, TRACE_FIRST],
        ["", r#"TIME ERROR failed, x-b3-traceid: OTHER {"trace_id":"TRACE"} +2ms"#, TRACE_FIRST],
        [r#"{"job":{"traceId":"OTHER"}}"#, r#"{"mdc":{"traceId":"TRACE"},"job":{"traceId":"OTHER"}}"#, OTHER_FIRST],
        [r#"{"otel":{"ids":{"traceId":"TRACE"}},"meta":{"traceId":"OTHER"}}"#, "", OTHER_FIRST],
        [r#"{"mdc":{"traceId":"TRACE"}}"#, r#"{"mdc":{"traceId":"TRACE"},"batch":[{"traceId":"OTHER"}]}"#, "TRACE|OTHER"],
    ]);
    check_with(&[("trace_id", "extra.trace_id")], &[["", LINE, "TRACE"]]);
}

/// The assumption of `docs/reference/sources.md`: the logger's slot is absent from the sample, and ranks no higher than the payload's.
#[test]
#[rustfmt::skip]
fn a_payload_in_the_usual_slot_counts_as_the_loggers_until_the_source_names_that() {
    let cases = [
        (r#"{"attributes":{"traceId":"OTHER"}}"#, r#"{"meta":{"traceId":"TRACE"},"attributes":{"traceId":"OTHER"}}"#, ("trace_id", "meta.traceId"), "TRACE"),
        (r#"TIME INFO job started {"traceId":"OTHER"}"#, r#"TIME INFO job skipped trace_id=TRACE {"traceId":"OTHER"}"#, ("trace_id", "trace_id"), "TRACE"),
        (r#"[TIME] app.INFO: received {"request_id":"OWN"} []"#, r#"[TIME] app.ERROR: failed, RequestId: OWN, got {"request_id":"OTHER"} [] []"#, ("request_id", "RequestId"), "OWN"),
    ];
    for (head, line, field, expected) in cases {
        check(&[[head, line, "OTHER"]]);
        check_with(&[field], &[[head, line, expected]]);
    }
}

#[test]
#[rustfmt::skip]
fn the_usual_slot_dismisses_no_namesake_no_received_header_and_no_id_of_another_logger() {
    const NAMESAKES: [&str; 2] = [r#"TIME INFO job started {"trace_id":"OTHER"}"#, r#"TIME INFO job skipped trace_id=TRACE {"trace_id":"OTHER"}"#];
    check(&[
        [NAMESAKES[0], NAMESAKES[1], "OTHER or TRACE (fields.trace_id)"],
        [r#"[TIME] app.INFO: received {"request_id":"OWN"} []"#, r#"TIME ERROR failed, RequestId: OWN, got {"request_id":"OTHER"} []"#, "OTHER or OWN (fields.request_id)"],
        ["TIME INFO received req_id=OTHER", "TIME INFO received X-Request-ID: OWN req_id=OTHER", "OTHER or OWN (fields.request_id)"],
        ["TIME INFO received req_id=OWN", "TIME INFO received X-Request-ID: OTHER req_id=OWN", "OWN or OTHER (fields.request_id)"],
    ]);
    check_with(&[("trace_id", "trace_id")], &[[NAMESAKES[0], NAMESAKES[1], "OTHER or TRACE (extract)"]]);
    check_with(&[("request_id", "req_id")], &[["TIME INFO received req_id=OWN", "TIME INFO received X-Request-ID: OTHER req_id=OWN", "OWN"]]);
}

#[test]
#[rustfmt::skip]
fn a_setting_selects_the_own_id_beside_another_in_the_usual_slot() {
    check_with(&[("request_id", "RequestId")], &[[r#"[TIME] app.INFO: received {"request_id":"OWN"} []"#, r#"TIME ERROR failed, RequestId: OWN, got {"request_id":"OTHER"} []"#, "OWN"]]);
    check_with(&[("request_id", "X-Request-ID")], &[["TIME INFO received req_id=OTHER", "TIME INFO received X-Request-ID: OWN req_id=OTHER", "OWN"]]);
    let config = FormatConfig { extract: vec![r" trace_id=(?<trace_id>[0-9a-f]{32})".into()], ..create_config(&[]) };
    let log = "TIME INFO job started {\"trace_id\":\"OTHER\"}\n".repeat(3) + r#"TIME INFO job skipped trace_id=TRACE {"trace_id":"OTHER"}"#;
    assert_eq!(describe_last_event(&config, &log), "TRACE");
}

/// Bugs 1255 and 1305, which have the same bytes.
#[test]
#[rustfmt::skip]
fn the_context_after_a_word_of_a_request_is_undecided_in_the_usual_slot() {
    const HEAD: &str = r#"TIME info: received {"requestId":"OWN"}"#;
    const LINE: &str = r#"TIME warn: Slow query {"requestId":"OWN"}"#;
    check(&[
        [HEAD, LINE, "- or OWN (fields.request_id)"],
        [HEAD, r#"TIME info: invalid body {"requestId":"OTHER"}"#, "- or OTHER (fields.request_id)"],
        [r#"[TIME] app.INFO: received {"request_id":"OWN"}"#, r#"[TIME] app.ERROR: Slow query {"request_id":"OWN","ms":900} "#, "- or OWN (fields.request_id)"],
        ["", LINE, "- or OWN (fields.request_id)"],
        [HEAD, r#"TIME warn: invalid body: {"requestId":"OTHER"}"#, "-"],
        [HEAD, r#"TIME warn: invalid body {"request_id":"OTHER"}"#, "-"],
        ["TIME info: received request_id=OWN", r#"TIME warn: invalid body {"requestId":"OTHER"}"#, "-"],
        ["", r#"TIME warn: [request_id=OWN] invalid body {"requestId":"OTHER"}"#, "OWN"],
    ]);
    check_with(&[("request_id", "requestId")], &[["", LINE, "OWN"], [HEAD, LINE, "OWN"]]);
    check_with(&[("request_id", "")], &[["", LINE, "-"]]);
}

/// Bug 1082.
#[test]
#[rustfmt::skip]
fn brackets_at_the_start_of_the_message_have_the_trace_if_that_is_usual() {
    const HEX: &str = "TIME INFO c.e.A - [TRACE] charged request_id=OWN";
    const UUID: &str = "TIME INFO c.e.A - [TENANT] charged";
    check(&[
        [HEX, HEX, "TRACE+OWN"],
        ["TIME [request_id=OWN] INFO c.e.A - [TRACE] read", "", "TRACE+OWN"],
        ["TIME INFO c.e.A - charged request_id=OWN", HEX, "OWN"],
        ["TIME INFO c.e.A - charged request_id=OWN", "TIME INFO c.e.A - [OTHER] evicted", "-"],
        ["", HEX, "OWN or TRACE+OWN (extract)"],
        ["", "TIME INFO c.e.A - [TRACE] charged", "TRACE"],
        ["TIME INFO c.e.A - started", "TIME INFO c.e.A - [OTHER] evicted", "- or OTHER (extract)"],
        [UUID, UUID, "- or TENANT (extract)"],
        ["", UUID, "- or TENANT (extract)"],
        [UUID, "TIME ERROR c.e.A - [TENANT] failed (Request ID: OTHER)", "OTHER or TENANT (extract)"],
        ["TIME INFO c.e.A - [TENANT] charged trace_id=TRACE", UUID, "-"],
    ]);
    check_with(&[("request_id", "")], &[[UUID, UUID, "-"]]);
}

#[test]
#[rustfmt::skip]
fn an_id_column_may_follow_a_logger_whose_name_is_one_word() {
    check(&[
        // Python's `%(levelname)s %(name)s [%(request_id)s]`, Logback's `[%thread] %logger{0} [%X{id}]` and log4js's `%c [%X{id}]`.
        ["TIME INFO shop.views [OWN] received", "TIME ERROR payments [OWN] declined", "OWN"],
        ["TIME INFO root [OWN] received", "TIME ERROR werkzeug [OWN] declined", "OWN"],
        ["TIME INFO [exec-1] PayService [TRACE] received", "TIME ERROR [exec-1] Gateway [TRACE] declined", "TRACE"],
        ["[TIME] [INFO] http [OWN] received", "[TIME] [ERROR] cheese [OWN] declined", "OWN"],
        ["", "TIME ERROR payments [OWN] declined", "- or OWN (extract)"],
        ["TIME INFO started", "TIME INFO Deleted [TENANT] from the cache", "-"],
        ["TIME INFO [OWN] received", "TIME INFO [-] deleted [TENANT] from the cache", "-"],
        ["TIME INFO [OWN] received", "TIME INFO deleted [TENANT] from the cache", "-"],
        ["TIME INFO Deleted [TENANT] from the cache", "", "- or TENANT (extract)"],
    ]);
}

#[test]
fn extract_decides_an_id_without_a_label() {
    for (regex, line, expected) in [
        (
            r" - \[(?<request_id>[-0-9a-f]{36})\]",
            "TIME INFO c.e.A - [OWN] charged",
            "OWN",
        ),
        (
            r" - \[(?<trace_id>[0-9a-f]{32})\]",
            "TIME INFO c.e.A - [TRACE] charged request_id=OWN",
            "TRACE+OWN",
        ),
        (
            r"ERROR \w+ \[(?<request_id>[-0-9a-f]{36})\]",
            "TIME ERROR payments [OWN] declined",
            "OWN",
        ),
        (
            r"request_id=(?<request_id>\S+)$",
            "TIME ERROR repeats request_id=OTHER request_id=OWN",
            "OWN",
        ),
    ] {
        let config = FormatConfig {
            extract: vec![regex.into()],
            ..create_config(&[])
        };
        assert_eq!(describe_last_event(&config, line), expected, "{line}");
    }
}

/// Bug 625.
#[test]
fn words_that_may_be_random_are_undecided_unless_the_sample_has_a_form() {
    let describe = |fields: &[(&str, &str)], ids: &[&str]| {
        let lines = ids
            .iter()
            .map(|id| format!("level=info request_id={id} msg=a\n"));
        describe_last_event(&create_config(fields), &String::from_iter(lines))
    };
    for id in [
        "api_hatumekel",
        "job_backfill",
        "brave-purple-otter",
        "calm_amber_heron",
        "BravePurple-Otter",
    ] {
        let undecided = format!("- or {id} (fields.request_id)");
        assert_eq!(describe(&[], &[id]), undecided);
        assert_eq!(
            describe(&[], &["quick-jade-fox", "lazy-azure-ox", id, id]),
            undecided
        );
        assert_eq!(describe(&[("request_id", "request_id")], &[id]), id);
        assert_eq!(describe(&[], &[id; 8]), "-");
        assert_eq!(describe(&[], &["OWN", "TENANT", id]), "-");
    }
    for id in [
        "checkout-worker",
        "not-propagated",
        "outside-of-request",
        "reconciler",
    ] {
        assert_eq!(describe(&[], &[id]), "-");
    }
}

#[test]
fn the_sample_skips_a_banner_and_ends_after_64_events_with_an_id() {
    let banner = "TIME INFO loaded one more module of the shop\n".repeat(2_000);
    let usual = "TIME INFO received req_id=OWN\n";
    let line = "TIME ERROR failed (Request ID: OTHER) req_id=OWN";
    let describe = |log: String| describe_last_event(&create_config(&[]), &(log + line));
    assert_eq!(describe(banner.clone() + usual), "OWN");
    assert_eq!(
        describe(usual.repeat(64) + &"TIME INFO Request ID: OTHER sent\n".repeat(200)),
        "OWN"
    );
    assert_eq!(
        describe(banner.repeat(9) + usual),
        "OTHER or OWN (fields.request_id)"
    );
    let form = String::from_iter(
        ["xkqzjwtb", "7hq2mz0c", "pzzkwqrd", "hatumeke"]
            .map(|id| format!("TIME INFO paid request_id=api_{id}\n")),
    );
    assert_eq!(
        describe_last_event(&create_config(&[]), &(banner + &form)),
        "api_hatumeke"
    );
}

#[test]
fn a_sample_that_grows_with_its_file_has_the_profile_of_the_whole() {
    let format_line = |index: usize| match index % 700 {
        350 => "TIME INFO root [OWN] received\n",
        351 => "TIME INFO paid\n  trace_id=TRACE\n",
        352 if index > 9_000 => "{\n  \"mdc\": {\"requestId\": \"brave-purple-otter\"}\n}\n",
        _ => "TIME INFO loaded one more module of the shop\n",
    };
    let log = expand_values(&String::from_iter((0..20_000).map(format_line))).into_bytes();
    assert!(log.len() > SAMPLE_BYTES);
    let source = Format::new(&create_config(&[])).unwrap();
    let mut format = source.for_file(&log[..CONTEXT_BYTES]);
    for length in (CONTEXT_BYTES + 1..log.len())
        .step_by(21_377)
        .chain([log.len()])
    {
        while !format.get_context().is_current(length as u64) {
            let range = format.get_context().get_next_sample_range().unwrap();
            format = format.extend_sample(&log[range.start..range.end.min(length)]);
        }
        assert_eq!(
            format.get_digest(),
            source.for_file(&log[..length]).get_digest(),
            "{length}"
        );
    }
    assert_eq!(format.get_context().get_next_sample_range(), None);
}

#[test]
fn an_empty_name_says_that_the_source_has_no_such_field() {
    let line = expand_values(
        r#"{"level":"info","service":"a","trace_id":"TRACE","span_id":"SPAN","request_id":"OWN"}"#,
    );
    let config = create_config(&[
        ("trace_id", ""),
        ("span_id", ""),
        ("service", ""),
        ("level", ""),
    ]);
    let event = read_with(&config, MODIFIED, line).remove(0);
    assert_eq!(
        (
            event.trace_ids.len(),
            event.span_id,
            event.service,
            event.level
        ),
        (0, None, None, None)
    );
    assert_eq!(event.trace_id, Some(expand_values("OWN")));
    let error = Format::new(&create_config(&[("time", "")])).unwrap_err();
    assert_eq!(
        error.to_string(),
        "invalid fields: the name of \"time\" cannot be empty"
    );
}

#[test]
fn unicode_spaces_in_a_trailing_object_keep_its_ids() {
    let objects = [
        r#"{"request_id":~"OWN",~"trace_id":~"TRACE"}"#,
        r#"{~"request_id"~:~"OWN",~"trace_id"~:~"TRACE"~}"#,
        r#"{"name":"Ann~Lee","request_id":"OWN","trace_id":"TRACE"}"#,
        r#"{"mdc":~{"request_id":~"OWN",~"trace_id":~"TRACE"}}~"#,
    ];
    for message in [
        "paid ",
        "paid~",
        "paid the last open order of the day ",
        "paid the last open order of the day~",
    ] {
        for (object, space) in objects
            .iter()
            .flat_map(|object| [" ", "\u{a0}", "\u{202f}"].map(|space| (object, space)))
        {
            let line = format!("TIME INFO {message}{object}").replace('~', space);
            check(&[[&line, &line, "TRACE+OWN"], ["", &line, "TRACE+OWN"]]);
        }
    }
}

/// Bug 2104.
#[test]
fn id_that_the_end_of_a_file_cuts_names_no_trace() {
    let format_id = |index: u128| {
        format!(
            "{:032x}",
            index.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835)
        )
    };
    let format_line = |id: &str| format!("2026-10-30T10:00:01Z INFO started trace_id={id}");
    let last_id = format_id(999);
    for line_count in [2, 200] {
        let head =
            String::from_iter((1..=line_count).map(|index| format_line(&format_id(index)) + "\n"));
        for length in (1..=32).filter(|&length| length != 16) {
            let log = head.clone() + &format_line(&last_id[..length]);
            let has_id = |log: &str| crate::support::read(log).pop().unwrap().trace_id.is_some();
            assert_eq!(has_id(&log), length == 32, "{length}");
            assert!(length < 16 || has_id(&(log + "\n")), "{length}");
        }
    }
}

#[test]
#[should_panic(expected = "the column is not read as an ID")]
fn known_issue_2663_an_optional_id_in_place_of_the_user_is_an_id() {
    let log = ["-", "TRACE_ID"].map(|id| {
        format!("192.0.2.7 - {id} [05/Mar/2024:10:00:00 +0000] \"GET / HTTP/1.1\" 200 5\n")
    });
    let ids = crate::support::list_values(&log.concat(), "trace_id");
    assert_ne!(ids[1], "-", "the column is not read as an ID");
}
