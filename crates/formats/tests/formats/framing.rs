//! Which lines form one event.

use crate::support::{TRACE, expand_ids, get_field, is_searchable, make_format, read, read_one};
use insitu_formats::{EventReader, ReadState, TimeSource};
use std::ops::ControlFlow;

fn check_events(expected: &[&str]) {
    for newline in ["\n", "\r\n"] {
        let events = read((expected.join("\n") + "\n").replace('\n', newline));
        let texts = events
            .iter()
            .map(|event| String::from_utf8_lossy(&event.raw).replace('\r', ""));
        assert_eq!(texts.collect::<Vec<_>>(), expected);
    }
}

fn wrap_in_docker(output: &str) -> String {
    let wrap =
        |line| serde_json::json!({"log": line, "stream": "stderr", "time": "2024-03-05T10:00:00Z"});
    output
        .split_inclusive('\n')
        .map(|line| format!("{}\n", wrap(line)))
        .collect()
}

fn wrap_in_cri(output: &str) -> String {
    output
        .lines()
        .map(|line| format!("2024-03-05T10:00:00.1Z stdout F {line}\n"))
        .collect()
}

const STACK_TRACES: [&str; 5] = [
    "java.sql.SQLException: Link failure\n\nThe last packet was sent 0 ms ago.\n\tat a.B.c(B.java:7)\n\
     Caused by: a.Fault: rejected\n### SQL: select 1\n\t... 3 more",
    "java.lang.IllegalStateException: closed\n\tat a.B.c(B.java:7)\nCaused by: a.Fault\n\t... 3 more",
    "Traceback (most recent call last):\n  File \"a.py\", line 1\n    run()\nKeyError: 'a'\n\n\
     During handling of the above exception, another exception occurred:\n\n\
     Traceback (most recent call last):\n  File \"a.py\", line 3\nshop.errors.OutOfStock: none left",
    "TypeError: closed\n    at run (/app/a.js:1:2) {\n  code: 'EPIPE'\n}",
    "goroutine 1 [running]:\nmain.(*Server).run(0x1, 0x2)\n\t/app/main.go:7 +0x1d\ncreated by main.main",
];

#[test]
fn a_stack_trace_continues_any_kind_of_line_in_any_envelope() {
    let heads = [
        "2024-03-05 10:00:00 ERROR Failed trace_id=TRACE_ID",
        r#"{"level":"error","msg":"Failed","trace_id":"TRACE_ID"}"#,
        "level=error msg=Failed trace_id=TRACE_ID",
        "ERROR:root:Failed trace_id=TRACE_ID",
    ];
    for (head, stack_trace) in heads
        .iter()
        .flat_map(|head| STACK_TRACES.map(|trace| (head, trace)))
    {
        let output = expand_ids(&format!("{head}\n{stack_trace}\n{head}\n"));
        for log in [
            output.replace('\n', "\r\n"),
            wrap_in_docker(&output),
            wrap_in_cri(&output),
            output,
        ] {
            let events = read(&log);
            assert_eq!(events.len(), 2, "{log}");
            assert!(events[0].message.ends_with(stack_trace), "{log}");
            assert_eq!(events[0].trace_id.as_deref(), Some(TRACE));
        }
    }
}

#[test]
fn an_exception_message_ends_at_the_first_frame_or_the_next_event() {
    check_events(&[
        "java.io.IOException: a\nb\n\tat a.B.c(B.java:7)",
        "unrelated output",
    ]);
    check_events(&["java.io.IOException: a", r#"{"id":7}"#]);
    check_events(&["java.io.IOException: a", "level=info msg=a"]);
}

#[test]
fn a_timestamped_line_is_continued_until_a_line_starts_an_event() {
    check_events(&[
        "==== service started ====",
        "2024-03-05 10:00:00 DEBUG Response:\nHTTP/1.1 200 OK\n1530160921 lease\nDate: Wed, 27 Jun 2018 04:45:28 GMT\n\n{\"id\": 7}",
        r#"{"time":"2024-03-05T10:00:01Z","msg":"a"}"#,
        "2024-03-05 10:00:02 INFO a",
        "ts=2024-03-05T10:00:03Z msg=a",
        "2024-03-05 10:00:04 INFO a",
        "WARNING:root:a",
        "2024-03-05 10:00:04 INFO a",
        "10:00:05 a",
        "10.0.0.1 - - [05/Mar/2024:10:00:06 +0000] \"GET / HTTP/1.1\" 200 5",
    ]);
}

#[test]
fn a_dated_banner_does_not_take_the_lines_below_it() {
    check_events(&[
        "#open 2024-03-05-10-00-00\n#fields ts",
        "1709632800 a",
        "1709632801.5 b",
    ]);
    check_events(&[
        "=== 2024-03-05 10:00:00 ===",
        "web Mar  5 10:00:00 a",
        "web Mar  5 10:00:01 b",
    ]);
}

#[test]
fn lines_without_timestamps_are_separate_events() {
    check_events(&[
        "starting",
        "listening on port 80\n  with TLS",
        r#"{"a":1}"#,
        "stopping",
        "a=1",
        "a=1",
    ]);
    assert_eq!(
        read(wrap_in_cri("2024-03-05 10:00:00 INFO a\nplain output\n")).len(),
        2
    );
    assert_eq!(
        read(wrap_in_cri(&format!(
            "started\npanic: nil map\n\n{}\n",
            STACK_TRACES[3]
        )))
        .len(),
        2
    );
}

#[test]
fn a_traceback_that_repeats_the_prefix_is_one_event() {
    let prefix = "2024-03-05 10:00:00.264 17 ERROR nova.api";
    let traceback = format!(
        "{prefix} [req-5b8aa5a2-d2c8-42e8-821c-f37308d69df2 - -] Failed\n\
         {prefix} Traceback (most recent call last):\n{prefix}   File \"a.py\"\n{prefix} KeyError: 'dns'\n{prefix} "
    );
    check_events(&[&traceback, &format!("{prefix} [-] Failed again")]);
    check_events(&[
        "Mar  5 10:00:00 web cron[1]: started",
        "Mar  5 10:00:00 web app[2]: Traceback (most recent call last):\n\
         Mar  5 10:00:00 web app[2]:   File \"a.py\"\nMar  5 10:00:00 web app[2]: KeyError: 1",
        "Mar  5 10:00:00 web app[2]: exiting",
    ]);
}

#[test]
fn pretty_printed_json_is_one_event() {
    let object = "{\n  \"level\": \"warn\",\n  \"user\": {\n    \"id\": 7\n  }\n}";
    check_events(&[object, object]);
    assert_eq!(get_field(&read_one(object), "user.id"), "7");
    let events = read("[\n  {\n    \"msg\": \"a\"\n  },\n  {\"msg\": \"b\"}\n]\n");
    assert_eq!(
        events
            .iter()
            .map(|event| &event.message)
            .collect::<Vec<_>>(),
        ["[", "a", "b", "]"]
    );
}

#[test]
fn only_the_first_cri_tag_counts() {
    let events =
        read("2024-03-05T10:00:00.1Z stdout P:a:b con\n2024-03-05T10:00:00.2Z stdout F:c nected\n");
    assert_eq!(
        Vec::from_iter(events.iter().map(|event| &event.message)),
        ["connected"]
    );
}

#[test]
fn cri_pieces_join_per_stream() {
    let lines = [
        "2024-03-05T10:00:00.1Z stdout P {\"msg\":\"conn\n",
        "2024-03-05T10:00:00.2Z stderr F between\n",
        "2024-03-05T10:00:00.3Z stdout P ection re\n",
        "2024-03-05T10:00:00.4Z stdout F set\"}\n",
        "2024-03-05T10:00:00.5Z stdout F after\n",
    ];
    let events = read(lines.concat());
    let messages: Vec<_> = events.iter().map(|event| &event.message).collect();
    assert_eq!(messages, ["connection reset", "between", "after"]);
    assert_eq!(
        events[0].raw,
        [lines[0], lines[2], lines[3].trim_end()]
            .concat()
            .as_bytes()
    );
    assert_eq!(events[0].parts.len(), 2);
    assert_eq!(get_field(&events[0], "time"), "2024-03-05T10:00:00.1Z");
}

#[test]
fn an_unfinished_docker_piece_does_not_take_the_next_event() {
    let count_events = |first: &str, second: &str| {
        let wrap = |log, time| serde_json::json!({"log": log, "stream": "stdout", "time": time});
        read(format!(
            "{}\n{}\n",
            wrap(first, "2024-03-05T10:00:00Z"),
            wrap(second, "2024-03-05T10:00:01Z")
        ))
        .len()
    };
    assert_eq!(count_events("17:24:13.004 INFO a long li", "ne\n"), 1);
    assert_eq!(
        count_events(
            "17:24:13.004 INFO starts at ",
            "2013-05-04 09:00:00, ends later\n"
        ),
        1
    );
    assert_eq!(
        count_events("17:24:13.004 INFO a long li", "17:24:14.000 INFO next\n"),
        2
    );
    assert_eq!(
        count_events(
            r#"{"level":"info","msg":"a lo"#,
            "{\"level\":\"info\",\"msg\":\"next\"}\n"
        ),
        2
    );
}

#[test]
fn a_line_may_be_split_at_any_byte() {
    for line in [
        "2024-03-05 10:00:00 ERROR failed a=1",
        r#"{"level":"warn","a":{"level":"info","msg":"b"},"msg":"c"}"#,
    ] {
        for (first, second) in (1..line.len()).map(|index| line.split_at(index)) {
            let events = read(format!(
                "2024-03-05T10:00:00Z stdout P {first}\n2024-03-05T10:00:01Z stdout F {second}\n"
            ));
            assert_eq!(
                events
                    .iter()
                    .map(|event| &event.message)
                    .collect::<Vec<_>>(),
                [&read_one(line).message],
                "{first}"
            );
        }
    }
}

#[test]
fn each_otlp_record_is_an_event() {
    let records = [
        r#"{"timeUnixNano":"1709632800000000000","body":{"stringValue":"a"}}"#,
        r#"{"body":{"intValue":7}}"#,
    ];
    let resource = r#"{"attributes":[{"value":{"stringValue":"pay"},"key":"service.name"}]}"#;
    let scope_logs = format!(r#"[{{"logRecords":[{}]}}]"#, records.join(", "));
    let events = read(format!(
        r#"{{"resourceLogs":[{{"scopeLogs":{scope_logs},"resource":{resource}}}]}}"#
    ));
    assert_eq!(
        events
            .iter()
            .map(|event| event.raw.as_slice())
            .collect::<Vec<_>>(),
        records.map(str::as_bytes)
    );
    assert_eq!(
        (events[1].message.as_str(), events[1].service.as_deref()),
        ("7", Some("pay"))
    );
    assert_eq!(
        (events[1].time, events[1].time_source),
        (events[0].time, TimeSource::Previous)
    );
}

#[test]
fn bom_crlf_and_invalid_utf8_stay_in_raw_but_do_not_disturb_parsing() {
    let line = [
        b"\xef\xbb\xbflevel=warn msg=\"caf\xe9 closed\" trace_id=",
        TRACE.as_bytes(),
        b"\r",
    ]
    .concat();
    let events = read([&line[..], b"\n"].concat());
    assert_eq!(events[0].raw, line);
    assert_eq!(
        (
            get_field(&events[0], "level").as_str(),
            events[0].trace_id.as_deref()
        ),
        ("warn", Some(TRACE))
    );
    assert!(is_searchable(&events[0], "closed"));
}

#[test]
fn holes_and_blank_lines_belong_to_no_event() {
    let hole = "\0".repeat(4096);
    let events = read(format!(
        "{hole}first\n\n \r\nsecond\n{hole}torn li{hole}third\n{hole}"
    ));
    assert_eq!(
        events
            .iter()
            .map(|event| &event.message)
            .collect::<Vec<_>>(),
        ["first", "second", "torn li", "third"]
    );
}

#[test]
fn a_last_frame_is_read_only_at_the_end_and_break_stops_after_a_frame() {
    let mut reader = EventReader::new(make_format(), 0, ReadState::default());
    let bytes = b"a=1\na=2\na=3\na=";
    assert_eq!(reader.read(bytes, false, |_| ControlFlow::Continue(())), 8);
    assert_eq!(
        reader.read(bytes, true, |_| ControlFlow::Continue(())),
        bytes.len()
    );
    assert_eq!(reader.read(bytes, true, |_| ControlFlow::Break(())), 4);
}

#[test]
fn a_record_continues_across_a_rotation() {
    let measure = |previous: Option<&str>, continuation: &str, rest: &str| {
        let head = format!("{continuation}{rest}");
        assert_eq!(
            make_format().measure_continuation(previous.map(str::as_bytes), head.as_bytes()),
            continuation.len()
        );
    };
    let next = "2024-03-05 10:00:01 INFO next\n";
    measure(
        Some("2024-03-05 10:00:00 ERROR failed\n"),
        "\tat a.B\nprose\n",
        next,
    );
    measure(Some("{\"msg\":\"failed\"}\n"), "\tat a.B\n", "prose\n");
    measure(
        Some("2024-03-05T10:00:00Z stdout P half\n"),
        "2024-03-05T10:00:00Z stdout F rest\n",
        &wrap_in_cri(next),
    );
    measure(Some(next), "", next);
    measure(None, "\tat a.B\nprose\n", next);
    measure(None, "", next);
}

#[test]
fn a_syslog_line_without_a_timestamp_starts_an_event() {
    check_events(&[
        "<165>1 2024-03-05T10:00:00Z web1 shop 12 - - first",
        "<165>1 - web1 shop 12 - - second",
    ]);
}

#[test]
fn an_escaped_line_break_in_syslog_separates_words() {
    let event = read_one("Mar  5 10:00:00 web1 shop[12]: failed#012java.lang.Error");
    assert!(
        event
            .fields
            .iter()
            .any(|field| !field.is_derived && field.value == "java.lang.Error")
    );
}

#[test]
fn an_entry_of_the_journal_export_format_is_one_event() {
    let create_entry = |second: u8, message: &str| {
        format!(
            "__CURSOR=s=1;i={second}\n__REALTIME_TIMESTAMP=170963280{second}000001\nPRIORITY=3\n{message}\nSYSLOG_IDENTIFIER=shop\n\n"
        )
    };
    let entries = [
        create_entry(0, "MESSAGE=failed trace_id=TRACE_ID"),
        create_entry(1, "MESSAGE\n\n\0\0\0\0\0\0\0two\nlines!"),
    ];
    let events = read(expand_ids(&entries.concat()));
    let describe = |event| {
        ["time", "level", "service", "trace_id"]
            .map(|name| get_field(event, name))
            .join(" ")
    };
    assert_eq!(
        events.iter().map(describe).collect::<Vec<_>>(),
        [
            format!("2024-03-05T10:00:00.000001Z error shop {TRACE}"),
            "2024-03-05T10:00:01.000001Z error shop -".to_owned()
        ]
    );
    assert_eq!(events[1].message, "two\nlines!");
}

#[test]
fn a_nul_before_the_newline_is_no_part_of_the_last_value() {
    assert_eq!(
        get_field(&read_one("level=info trace_id=TRACE_ID\0\n"), "trace_id"),
        TRACE
    );
}

/// Gives each line of `payloads` the header that `format_header` returns for its index.
fn repeat_header(payloads: &str, format_header: impl Fn(usize) -> String) -> String {
    let lines = payloads.lines().enumerate();
    Vec::from_iter(lines.map(|(index, line)| format_header(index) + line)).join("\n")
}

#[test]
fn a_stack_trace_that_repeats_the_header_is_one_event() {
    let headers = [
        "2024-03-05 10:00:00,99# ERROR [stderr] (default task-1) ",
        "10:00:0#,000 ERROR [stderr] (default task-1) ",
        "[05-Mar-2024 10:00:0# UTC] ",
        "[Tue Mar 05 10:00:00.12345# 2024] [php:error] [pid 7] [client 10.0.0.1:5] ",
        "2024-03-05T10:00:0#: ",
        "Mar  5 10:00:0# web1 shop[7]: ",
        "shop-1  | ",
    ];
    let stack_traces = [
        "java.lang.IllegalStateException: closed\n\tat deployment.a.war//a.B.<init>(B.java:7)\n\
         \tSuppressed: a.Fault\n\t\tat a.B.d(Native Method)\nCaused by: a.Fault: rejected\n\t... 3 more",
        "TypeError: closed\n    at /app/a.js:1:2\n    at async Promise.all (index 0)",
        "System.IO.IOException: closed\n   at Shop.Cart.Save(Int32 id) in /src/Cart.cs:line 7\n   at Shop.Main()",
        "PHP Warning:  Undefined variable $a in /a.php on line 3\nPHP Stack trace:\n\
         PHP   1. {main}() /a.php:0\nPHP  10. save($id = 7) /a.php:9",
        "PHP Fatal error:  Uncaught Error in /a.php:3\nStack trace:\n#0 /a.php(9): save()\n#1 {main}\n  thrown in /a.php on line 3",
    ];
    for (header, stack_trace) in headers
        .iter()
        .flat_map(|header| stack_traces.map(|trace| (header, trace)))
    {
        let format_header = |index: usize| header.replace('#', &index.to_string());
        let record = repeat_header(stack_trace, format_header);
        let next = repeat_header("1. step (of 3)", format_header);
        let other = repeat_header("started", format_header);
        check_events(&[&other, &record, &record, &other, &next]);
        // In syslog inside a container, a Java exception also continues the process's previous line.
        if header.starts_with("Mar") && stack_trace.starts_with("java") {
            continue;
        }
        let output = format!("{other}\n{record}\n{record}\n{other}\n");
        for log in [wrap_in_docker(&output), wrap_in_cri(&output)] {
            assert_eq!(read(&log).len(), 4, "{log}");
        }
    }
    let relayed = "NOTICE: PHP message: PHP Fatal error:  Uncaught Error\"\nStack trace:\"\n#0 {main}\"\n  thrown in /a.php\"";
    check_events(&[&repeat_header(relayed, |_| {
        "[05-Mar-2024 10:00:00] WARNING: [pool www] child 12 said into stderr: \"".to_owned()
    })]);
}

#[test]
fn a_repeated_header_alone_joins_no_lines() {
    check_events(&[
        "2024-03-05 10:00:00,000 ERROR [stderr] (task-1) java.io.IOException: closed",
        "2024-03-05 10:00:00,000 ERROR [stderr] (task-2) \tat a.B.c(B.java:7)",
        "2024-03-05 10:00:00,000 INFO  started",
        "2024-03-05 10:00:00,000 INFO  at noon (or later)",
        "2024-03-05 10:00:00,000 INFO  at 12:00:00",
        "2024-03-05 10:00:00,000 WARN  Failed at a.B.c(B.java:7)",
        "2024-03-05 10:00:00,000 WARN  Failed at a.B.c(B.java:7)",
        "2024-03-05 10:00:00,000 WARN  Failed. Stack trace:",
        "2024-03-05 10:00:00,000 WARN  Failed. Stack trace:",
    ]);
}

#[test]
fn database_details_continue_a_line_without_a_timestamp() {
    for prefix in ["", "[7] ", "shop@orders "] {
        let record = format!(
            "{prefix}ERROR:  deadlock\n{prefix}DETAIL:  Process 7 waits\n\tProcess 8 waits\n{prefix}HINT:  See the log\n{prefix}STATEMENT:  UPDATE a"
        );
        let other = format!("{prefix}LOG:  checkpoint starting");
        check_events(&[&other, &record, &record, &other, &other]);
        let output = format!("{other}\n{record}\n{other}\n");
        assert_eq!(read(wrap_in_docker(&output)).len(), 3, "{output}");
    }
}
