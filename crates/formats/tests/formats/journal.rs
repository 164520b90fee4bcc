//! The entries of systemd's journal, as `insitu-journal` decodes them.

use crate::support::{
    TRACE, expand_ids, get_field, list_example_lines, list_values, make_format, read, read_one,
};
use rand::prelude::*;

const START: u64 = 1_710_000_000_000_000;
const JAVA: &str = "ERROR charge failed\njava.lang.IllegalStateException: declined\n\tat shop.Pay.run(Pay.java:7)\nCaused by: java.io.IOException: reset\n\tat shop.Net.read(Net.java:9)\n\t... 1 more";
const PYTHON: &str = "Traceback (most recent call last):\n  File \"app.py\", line 3, in <module>\n    run()\nValueError: no order";
const GO: &str = "panic: no order\ngoroutine 1 [running]:\nmain.run()\n\t/app/main.go:7 +0x1d";
const RECORD: &str = "{\"level\":\"error\",\"msg\":\"failed\",\"trace_id\":\"TRACE_ID\"}\nError: reset\n    at read (/app/net.js:9:3)";

pub fn format_entry(time: u64, members: &str) -> String {
    format!(
        r#"{{"__CURSOR":"s=1;i={time:x}","__REALTIME_TIMESTAMP":"{time}","__MONOTONIC_TIMESTAMP":"1",{members}}}"#
    ) + "\n"
}

/// An entry for the `message` that the process `writer` has written to its stdout.
fn format_output(time: u64, writer: usize, message: &str) -> String {
    let message = match message.contains(['\x1b', '\r']) {
        true => serde_json::to_string(message.as_bytes()),
        false => serde_json::to_string(message),
    };
    let (message, stream) = (message.unwrap(), writer / 2);
    let members = format!(
        r#""_TRANSPORT":"stdout","PRIORITY":"6","SYSLOG_IDENTIFIER":"shop","_STREAM_ID":"{stream}","_PID":"{writer}","MESSAGE":{message}"#
    );
    format_entry(time, &members)
}

fn format_lines(text: &str) -> String {
    text.lines()
        .map(|line| format_output(START, 0, line))
        .collect()
}

#[test]
fn canonical_fields_come_from_the_entry_and_its_message() {
    for (members, name, expected) in [
        (r#""MESSAGE":"a""#, "time", "2024-03-09T16:00:00Z"),
        (
            r#""TIME":"2020-01-01T00:00:00Z","MESSAGE":"{\"ts\":1500000000,\"msg\":\"a\"}""#,
            "time",
            "2024-03-09T16:00:00Z",
        ),
        (
            r#""_SOURCE_REALTIME_TIMESTAMP":"1709000000000001""#,
            "time",
            "2024-02-27T02:13:20.000001Z",
        ),
        (
            r#""_SOURCE_REALTIME_TIMESTAMP":"x""#,
            "time",
            "2024-03-09T16:00:00Z",
        ),
        (
            r#""_SYSTEMD_UNIT":"shop.service","MESSAGE":"unit=kg""#,
            "unit",
            "shop.service",
        ),
        (r#""PRIORITY":"3","MESSAGE":"a""#, "level", "error"),
        (
            r#""SYSLOG_IDENTIFIER":"shop","MESSAGE":"a""#,
            "service",
            "shop",
        ),
        (r#""TRACE_ID_":"x","TRACEID":"TRACE_ID""#, "trace_id", TRACE),
        (
            r#""MESSAGE":"level=info msg=a trace_id=TRACE_ID""#,
            "trace_id",
            TRACE,
        ),
        (
            r#""MESSAGE":[27,91,49,109,34,97,92,13]"#,
            "message",
            "\"a\\",
        ),
        (
            r#""TAG":["a",[98,1]],"MESSAGE":"x\":[1]""#,
            "TAG",
            "a|b\u{1}",
        ),
        (r#""TAG":[1],"MESSAGE":"x\":[1]""#, "message", "x\":[1]"),
    ] {
        let event = read_one(&format_entry(START, members));
        assert_eq!(get_field(&event, name), expected, "{members}");
    }
}

#[test]
fn output_has_the_level_that_it_has_in_a_file() {
    let mut failures = Vec::new();
    // No service writes the header of syslog or the record of a container runtime.
    let is_wrapped = |line: &String| {
        line.starts_with(['<']) || line.starts_with("Mar  5") || line.contains(r#""stream":"#)
    };
    for line in list_example_lines()
        .into_iter()
        .filter(|line| !is_wrapped(line))
    {
        let [plain, entry] = [line.clone(), format_output(START, 0, &line)].map(read);
        if let [plain] = &plain[..]
            && plain.level.is_some()
            && plain.level != entry[0].level
        {
            failures.push(format!(
                "{:?} for {:?} in {line}",
                entry[0].level, plain.level
            ));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_stack_trace_is_one_event() {
    for (text, level) in [(JAVA, "error"), (PYTHON, "error"), (GO, "fatal")] {
        let event = read_one(&format_lines(text));
        assert_eq!(
            (&*event.message, &*get_field(&event, "level")),
            (text, level)
        );
    }
    let event = read_one(&format_lines(RECORD));
    assert_eq!(
        event.message,
        "failed\nError: reset\n    at read (/app/net.js:9:3)"
    );
    assert_eq!(event.trace_id.unwrap(), TRACE);
}

#[test]
fn the_pieces_of_a_long_line_are_joined() {
    let first = format_output(START, 0, r#"{"msg":"a","trace_"#)
        .replace("}\n", ",\"_LINE_BREAK\":\"line-max\"}\n");
    let log = first
        + &format_output(START, 2, "other").repeat(40)
        + &format_output(START, 0, r#"id":"TRACE_ID"}"#);
    assert_eq!(list_values(&log, "trace_id")[..2], [TRACE, "-"]);
}

#[test]
fn entries_that_are_no_output_or_much_later_start_events() {
    let native = PYTHON
        .lines()
        .map(|line| format_entry(START, &format!(r#""MESSAGE":{line:?}"#)));
    assert_eq!(read(String::from_iter(native)).len(), 4);
    let log = format_output(START, 0, "INFO a") + &format_output(START + 2_000_000, 0, "  b");
    assert_eq!(read(log).len(), 2);
}

#[test]
fn interleaved_writers_have_the_events_that_each_has_alone() {
    let mut random = StdRng::seed_from_u64(1);
    let texts = [
        JAVA,
        PYTHON,
        GO,
        RECORD,
        "INFO served",
        "\x1b[33mWARN\x1b[0m slow",
    ]
    .map(expand_ids);
    for _ in 0..100 {
        let (mut outputs, mut expected) = (Vec::new(), Vec::new());
        for writer in 0..random.random_range(1..6) {
            let texts = (0..4).map(|_| texts.choose(&mut random).unwrap());
            let lines = texts.flat_map(|text| text.lines().chain(["INFO done"]));
            let entries = Vec::from_iter(lines.map(|line| format_output(START, writer, line)));
            let events = read(entries.concat());
            assert_eq!(events.len(), 8);
            expected.extend(events.into_iter().map(|event| (event.raw, event.message)));
            outputs.push(entries.into_iter());
        }
        let mut log = String::new();
        while outputs.iter().any(|entries| entries.len() > 0) {
            for entries in &mut outputs {
                log.extend(entries.take(random.random_range(1..4)));
            }
        }
        let mut actual = Vec::from_iter(
            read(log)
                .into_iter()
                .map(|event| (event.raw, event.message)),
        );
        actual.sort();
        expected.sort();
        assert!(actual == expected);
    }
}

#[test]
fn a_continuation_in_the_next_file_can_have_other_events() {
    let (start, rest) = JAVA.split_at(JAVA.find("Caused").unwrap());
    let (previous, rest) = (format_lines(start), format_lines(rest));
    let (format, other) = (make_format(), format_output(START, 2, "INFO other"));
    for (head, has_event_start) in [
        (format!("{rest}{other}"), false),
        (format!("{other}{rest}"), true),
    ] {
        let (previous, head) = (previous.as_bytes(), head.as_bytes());
        let length = format.measure_continuation(Some(previous), head);
        assert_eq!(
            length,
            if has_event_start {
                head.len()
            } else {
                rest.len()
            }
        );
        assert_eq!(
            format.has_event_start(previous, &head[..length]),
            has_event_start
        );
        assert_eq!(format.find_frames_end(head, true, length), Some(length));
        assert_eq!(format.find_frames_end(head, false, length), None);
    }
}

/// Bug 1769.
#[test]
fn unit_also_has_the_unit_that_an_entry_is_about() {
    let list_units = |members: &str| {
        let events = read(format_entry(
            1,
            &format!(r#""_SYSTEMD_UNIT":"a.service",{members}"#),
        ));
        let fields = events[0].fields.iter().filter(|field| field.name == "unit");
        Vec::from_iter(fields.map(|field| field.value.clone()))
    };
    for name in [
        "COREDUMP_UNIT",
        "COREDUMP_USER_UNIT",
        "OBJECT_SYSTEMD_UNIT",
        "_SYSTEMD_USER_UNIT",
    ] {
        let members = format!(r#""{name}":"b.service","MESSAGE":"dumped core""#);
        assert_eq!(list_units(&members), ["a.service", "b.service"]);
        let members = format!(r#""MESSAGE":"dumped core {name}=b.service""#);
        assert_eq!(list_units(&members), ["a.service"]);
    }
}
