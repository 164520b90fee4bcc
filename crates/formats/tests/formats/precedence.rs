//! What the logger wrote outranks what its message carries.

use crate::invariants::check_invariants;
use crate::support::{MODIFIED, TRACE, list_values, make_format, read};
use insitu_formats::Format;
use insitu_formats::Resolution;
use std::sync::Arc;

const OTHER_TRACE: &str = "91d0c4e7a2b84f65b3a7e8f1c05d6294";

/// Checks the field `name` of each line of `lines`, in which `OTHER_ID` stands for [`OTHER_TRACE`].
#[track_caller]
fn check_values(lines: &[&str], name: &str, expected: &str) {
    let log = lines.join("\n").replace("OTHER_ID", OTHER_TRACE) + "\n";
    assert_eq!(
        list_values(&log, name),
        vec![expected; lines.len()],
        "{log}"
    );
}

#[test]
fn the_time_field_of_the_other_records_outranks_a_payload() {
    for lines in [
        &[
            r#"{"asctime":"2024-03-05 10:00:00"}"#,
            r#"{"asctime":"2024-03-05 10:00:00","timestamp":1600000000}"#,
        ][..],
        &[
            r#"{"time":1709632800}"#,
            r#"{"timestamp":1600000000,"time":1709632800}"#,
        ],
        &[
            "t=2024-03-05T10:00:00Z msg=a",
            "t=2024-03-05T10:00:00Z msg=a ts=1600000000",
        ],
        &[r#"{"object":{"creationTimestamp":1600000000},"stageTimestamp":1709632800}"#],
    ] {
        check_values(lines, "time", "2024-03-05T10:00:00Z");
    }
}

#[test]
fn the_level_field_of_the_other_records_outranks_a_payload() {
    for lines in [
        [
            r#"{"level":"error"}"#,
            r#"{"severity":"info","level":"error"}"#,
        ],
        [r#"{"level":50}"#, r#"{"level":50,"severity":"critical"}"#],
        [
            r#"{"severity":"ERROR"}"#,
            r#"{"level":"info","severity":"ERROR"}"#,
        ],
        [r#"{"PRIORITY":"3"}"#, r#"{"PRIORITY":"6","level":"error"}"#],
    ] {
        check_values(&lines, "level", "error");
    }
}

#[test]
fn a_time_that_a_message_mentions_dates_no_line() {
    for message in [
        "replaying Record(topic=a, timestamp=1600000000000)",
        "time=2020-01-01T00:00:00Z is stale",
        r#"received {"ts":1600000000}"#,
        r#"{"message":"a","timestamp":1600000000}"#,
    ] {
        let line = format!("10:00:00.000 [main] INFO  a.Consumer - {message}");
        let lines = [
            "2024-03-05 10:00:00 INFO started",
            &line,
            "10:00:00.000 [main] INFO  a.Consumer - idle",
        ];
        check_values(&lines, "time", "2024-03-05T10:00:00Z");
    }
    check_values(
        &[
            "INFO started",
            "INFO replaying timestamp=1600000000",
            "INFO idle",
        ],
        "time",
        MODIFIED,
    );
    check_values(
        &["INFO started ts=1709632800", "INFO idle ts=1709632800"],
        "time",
        "2024-03-05T10:00:00Z",
    );
}

#[test]
fn the_request_id_of_another_system_ranks_last() {
    for lines in [
        &[r#"{"req":{"id":"TRACE_ID"},"err":{"$metadata":{"requestId":"OTHER_ID"}}}"#][..],
        &[r#"{"stripe":{"request_id":"OTHER_ID"},"request_id":"TRACE_ID"}"#],
        &[r#"{"error":{"requestId":"OTHER_ID"},"scope":{"requestId":"TRACE_ID"}}"#],
        &[
            r#"{"reqId":"TRACE_ID"}"#,
            r#"{"reqId":"TRACE_ID","requestId":"OTHER_ID","retryable":true}"#,
        ],
        &[
            r#"{"req":{"id":"TRACE_ID"}}"#,
            r#"{"req":{"id":"OTHER_ID","headers":{"x-request-id":"TRACE_ID"}}}"#,
        ],
        &["2024-03-05 10:00:00 ERROR upload failed (Request ID: OTHER_ID) request_id=TRACE_ID"],
    ] {
        check_values(lines, "request", TRACE);
    }
}

#[test]
fn a_logged_body_supplies_no_field_that_the_line_has() {
    let body = r#"{"message":"limit","severity":"info","service":"bank","traceId":"OTHER_ID"}"#;
    for line in [
        format!(r#"{{"level":"error","trace_id":"TRACE_ID","msg":{body:?}}}"#),
        format!(r#"{{"level":50,"mdc":{{"traceId":"TRACE_ID"}},"message":{body:?}}}"#),
        r#"{"level":"error","trace_id":"TRACE_ID","msg":"level=info msg=a service=bank trace_id=OTHER_ID"}"#.into(),
        format!("2024-03-05 10:00:00 ERROR [TRACE_ID] a.Client - {body}"),
        format!("2024-03-05 10:00:00 ERROR [TRACE_ID] {body}"),
        format!("2024-03-05 10:00:00 ERROR [trace_id=TRACE_ID] a.Client - {body}"),
    ] {
        for (name, expected) in [("level", "error"), ("service", "-"), ("trace_ids", TRACE)] {
            check_values(&[&line], name, expected);
        }
    }
    let line = format!("2024-03-05 10:00:00 ERROR {body}");
    check_values(&["2024-03-05 10:00:00 INFO calling", &line], "service", "-");
    check_values(&[&line], "service", "bank");
}

#[test]
fn a_line_is_not_in_a_trace_that_it_refers_to() {
    let lines = [
        r#"{"linked_trace_id":"OTHER_ID","trace_id":"TRACE_ID"}"#,
        r#"{"original":{"traceId":"OTHER_ID"},"mdc":{"traceId":"TRACE_ID"}}"#,
        "2024-03-05 10:00:00 WARN [TRACE_ID] linkedTraceId=OTHER_ID replaying",
        "2024-03-05 10:00:00 WARN replaying linked_trace_id=OTHER_ID trace_id=TRACE_ID",
        r#"{"ts":1709632800,"linked_trace_id":"TRACE_ID"}"#,
    ];
    check_values(&lines, "trace_ids", TRACE);
}

#[test]
fn whole_seconds_are_precise_only_after_a_fraction_in_the_same_layout() {
    for (line, expected) in [
        (
            r#"{"time":"2024-03-05T10:00:01Z","msg":"b"}"#,
            Resolution::Millisecond,
        ),
        (
            r#"{"level":"info","msg":"b","time":"2024-03-05T10:00:01Z"}"#,
            Resolution::Second,
        ),
        (
            r#"10.0.0.1 - - [05/Mar/2024:10:00:01 +0000] "GET / HTTP/1.1" 500 5"#,
            Resolution::Second,
        ),
        ("2024-03-05T10:00:01Z INFO b", Resolution::Second),
    ] {
        let log = format!("{{\"time\":\"2024-03-05T10:00:00.123Z\",\"msg\":\"a\"}}\n{line}\n");
        assert_eq!(read(log)[1].resolution, expected, "{line}");
    }
    let events = read("2024-03-05 10:00:00,123 INFO a\n2024-03-05 10:00:01 INFO b\n");
    assert_eq!(events[1].resolution, Resolution::Second);
}

#[test]
fn quotes_and_the_case_of_levels_tell_loggers_apart() {
    for (line, expected) in [
        (
            "time=2024-03-05T10:00:01Z level=WARN",
            Resolution::Millisecond,
        ),
        ("time=2024-03-05T10:00:01Z level=warn", Resolution::Second),
        (
            r#"time="2024-03-05T10:00:01Z" level=WARN"#,
            Resolution::Second,
        ),
    ] {
        let log = format!("time=2024-03-05T10:00:00.123Z level=INFO msg=a\n{line} msg=b\n");
        assert_eq!(read(log)[1].resolution, expected, "{line}");
    }
}

#[test]
fn the_names_of_one_logger_decide_nothing_for_another() {
    for lines in [
        [
            r#"{"start_time":1709632800,"method":"GET"}"#,
            r#"{"time":1709632800,"level":"error","msg":"a","start_time":1800000000}"#,
        ],
        [
            r#"{"time":1709632800,"level":"INFO","msg":"a"}"#,
            r#"{"level":"info","ts":1709632800,"msg":"b","time":1800000000}"#,
        ],
    ] {
        check_values(
            &[lines[0], lines[0], lines[1]],
            "time",
            "2024-03-05T10:00:00Z",
        );
    }
}

#[test]
fn the_level_of_a_transport_hides_nothing_of_the_record_that_it_carries() {
    let undated = r#"{"level":"error","msg":"failed","service":"pay"}"#;
    let dated = r#"{"time":1709632800,"level":"error","msg":"failed","service":"pay"}"#;
    for line in [
        format!(r#"{{"facility":"daemon","severity":"info","message":{undated:?}}}"#),
        format!(
            r#"{{"log":{{"level":"info"}},"agent":{{"type":"filebeat"}},"message":{undated:?}}}"#
        ),
        format!(r#"{{"level":"info","message":{dated:?}}}"#),
    ] {
        check_values(&[&line], "level", "error");
        check_values(&[&line], "service", "pay");
    }
}

#[test]
fn a_record_that_agrees_with_its_header_is_the_loggers() {
    let record = r#"{"event":"failed","service":"pay","timestamp":"2024-03-01T10:00:00Z"}"#;
    let undated = r#"{"message":"failed","service":"pay"}"#;
    for (header, object) in [
        ("ERROR:app:", record),
        ("11:00:00.001 [main] ERROR a.Pay - ", record),
        ("2024-03-01 10:00:00 error: ", undated),
    ] {
        let log = format!("{header}started\n").repeat(3) + header + object;
        assert_eq!(list_values(&log, "service")[3], "pay", "{log}");
        assert_eq!(
            list_values(&log, "time")[3],
            "2024-03-01T10:00:00Z",
            "{log}"
        );
    }
    let line = "10:00:00.001 INFO [TRACE_ID] ts=2024-03-01T10:00:00Z msg=settled";
    check_values(&[line], "time", "2024-03-01T10:00:00Z");
}

#[test]
fn whole_seconds_are_not_precise_after_a_similar_logger() {
    for log in [
        "TIME.100123Z  INFO app: a\n[TIMEZ ERROR worker] b",
        "TIME.101Z INFO a\nTIMEZ ERROR b",
        "{\"level\":\"info\",\"time\":\"TIME.101Z\",\"msg\":\"a\"}\n{\"level\":\"info\",\"time\":\"TIMEZ\",\"message\":\"b\"}",
    ] {
        let events = read(log.replace("TIME", "2024-03-05T10:00:00"));
        assert_eq!(events[1].resolution, Resolution::Second, "{log}");
    }
}

#[test]
fn a_group_or_a_property_hides_no_field_of_the_logger() {
    let zerolog_head = "{\"level\":\"info\",\"time\":\"TIME\",\"message\":\"a\"}\n".repeat(3);
    let time = "2024-03-05T10:00:00Z";
    for (log, name, expected) in [
        (
            "TIME  INFO 7 --- [TRACE_ID] [nio-8080-exec-1] c.e.A : a",
            "service",
            "-",
        ),
        (
            "TIME  INFO 7 --- [acme] [bob] [nio-8080-exec-1] c.e.A : a",
            "service",
            "-",
        ),
        (
            r#"{"@t":"TIME","@mt":"has {Severity}","Severity":"Critical"}"#,
            "level",
            "info",
        ),
        (
            r#"{"@t":"TIME","@mt":"has {Level}","Level":"Debug","@l":"Error"}"#,
            "level",
            "error",
        ),
        (
            r#"{"@t":"TIME","@mt":"has {LevelCount}","Level":"Error"}"#,
            "level",
            "error",
        ),
        (
            &(zerolog_head
                + r#"{"level":"error","timestamp":"2020-01-01T00:00:00Z","time":"TIME"}"#),
            "time",
            time,
        ),
    ] {
        let values = list_values(&log.replace("TIME", time), name);
        assert_eq!(values.last().unwrap(), expected, "{log}");
    }
}

#[test]
fn an_application_before_its_group_is_undecided_without_a_configured_service() {
    let format = make_format();
    let configured = Arc::new(Format::clone(&format).with_configured_service());
    for (groups, is_undecided) in [
        ("[pay] [billing] [           main]", true),
        ("[pay] [billing] [nio-8080-exec-1]", true),
        ("[pay] [           main] [acme]", false),
        ("[nio-8080-exec-1] [acme] [user-7]", false),
        ("[worker-1] [acme] [user-7]", false),
    ] {
        let log = format!("2024-03-05T10:00:00Z  INFO 7 --- {groups} c.e.A : a");
        let list_doubts = |format| {
            check_invariants(format, 0, log.as_bytes(), 7)
                .remove(0)
                .doubts
        };
        let expected = Vec::from_iter(is_undecided.then_some(Some("service")));
        assert_eq!(list_doubts(&format), expected, "{log}");
        assert_eq!(list_doubts(&configured), [], "{log}");
    }
}

#[test]
fn startup_output_a_list_and_a_transport_hide_no_time_or_level() {
    let banner = "WARNING: no config\n".to_owned() + &"Executing: CREATE TABLE a\n".repeat(400);
    let time = "2024-03-05T10:00:00Z";
    for (log, name, expected) in [
        (
            &*(banner.clone() + r#"error: failed {"timestamp":"TIME"}"#),
            "time",
            time,
        ),
        (
            &(banner + r#"INFO:root:got {"timestamp":"TIME"}"#),
            "time",
            crate::support::MODIFIED,
        ),
        (
            "ERROR TIME late:\n    - 2020-01-01T00:00:00Z ORD-7",
            "time",
            time,
        ),
        (
            r#"{"severity":"info","programname":"a","message":"level=error msg=b"}"#,
            "level",
            "error",
        ),
    ] {
        let values = list_values(&log.replace("TIME", time), name);
        assert_eq!(values.last().unwrap(), expected, "{:?}", log.lines().last());
    }
}

#[test]
fn a_logger_among_the_first_records_keeps_the_time_that_starts_its_records() {
    let usual = r#"{"timestamp":1709632800,"message":"a"}"#;
    let lines = [
        usual,
        usual,
        usual,
        usual,
        r#"{"time":1709632800,"message":"b"}"#,
        r#"{"time":1709632800,"timestamp":1600000000,"message":"b"}"#,
    ];
    check_values(&lines, "time", "2024-03-05T10:00:00Z");
}

#[test]
fn a_payload_before_the_time_of_the_only_logger_dates_no_record() {
    for [first, second, last] in [
        [
            r#"{"level":"info","time":1709632800,"message":"a"}"#,
            r#"{"level":"info","time":1709632800,"user":7,"message":"a"}"#,
            r#"{"level":"info","timestamp":1600000000,"time":1709632800,"message":"b"}"#,
        ],
        [
            r#"{"timestamp":1709632800,"message":"a"}"#,
            r#"{"timestamp":1709632800,"message":"b"}"#,
            r#"{"time":1600000000,"timestamp":1709632800,"message":"c"}"#,
        ],
    ] {
        check_values(&[first, second, last], "time", "2024-03-05T10:00:00Z");
    }
}

#[test]
fn a_record_that_node_has_inspected_has_its_level_and_time() {
    let record = "{\n  order: {\n    level: 'info'\n  },\n  level: 'error',\n  message: \"can't pay\",\n  timestamp: '2024-03-05T10:00:00.000Z'\n}";
    check_values(&[record, record], "time", "2024-03-05T10:00:00Z");
    check_values(
        &[record, "{ level: 'error', message: 'declined' }"],
        "level",
        "error",
    );
    check_values(
        &["{\n  level: 'error',\n  timestamp: '2020-01-01T00:00:00Z'\n}"],
        "time",
        MODIFIED,
    );
}

#[test]
fn a_slow_query_has_its_duration_in_the_csv_and_json_of_postgres() {
    for line in [
        r#"2024-03-05 10:00:00.123 UTC,"app","shop",7,"[local]",65e6.7,1,"SELECT",2024-03-05 10:00:00 UTC,3/0,0,LOG,00000,"duration: 0.412 ms  statement: SELECT 1",,,,,,,,,"psql""#,
        r#"2024-03-05 10:00:00.123 UTC,"app","shop",7,"[local]",65e6.7,1,"SELECT",2024-03-05 10:00:00 UTC,3/0,0,LOG,00000,"duration: 0.412 ms",,,,,,,,,"psql""#,
        r#"{"timestamp":"2024-03-05 10:00:00.123 UTC","error_severity":"LOG","message":"duration: 0.412 ms  statement: SELECT 1"}"#,
    ] {
        check_values(&[line], "duration_ms", "0.412");
    }
}

#[test]
fn startup_output_with_three_warnings_hides_no_time() {
    let banner = "WARNING: no config\n".repeat(3) + &"Executing: CREATE TABLE a\n".repeat(400);
    let log = banner + r#"error: failed {"timestamp":"2024-03-05T10:00:00Z"}"#;
    let times = list_values(&log, "time");
    assert_eq!(
        times.last().unwrap(),
        "2024-03-05T10:00:00Z",
        "the line lacks its own time"
    );
}

#[test]
fn pairs_without_a_time_level_or_message_supply_no_service_to_rsyslog() {
    let log = r#"{"severity":"info","programname":"auth","message":"user=ann result=denied service=imap"}"#;
    assert_ne!(
        list_values(log, "service")[0],
        "imap",
        "a pair of the message is the service"
    );
}

#[test]
fn the_err_of_go_kit_is_no_level() {
    let line = r#"{"caller":"a.go:1","err":"EOF","msg":"closed","ts":"2024-03-05T10:00:00Z"}"#;
    check_values(&[line], "level", "-");
}

#[test]
fn a_logger_that_writes_plain_lowercase_lines_has_no_time_in_an_object() {
    let log = "info: idle\n".repeat(30) + r#"info: got {"timestamp":"2020-01-01T00:00:00Z"}"#;
    assert_eq!(list_values(&log, "time")[30], MODIFIED);
}
