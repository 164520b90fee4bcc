//! Records that look like parts of their neighbours, and parts of records that look like records.

use crate::support::{TRACE, count_lines, expand_ids, list_values, make_format, read};

#[test]
fn a_record_with_the_layout_of_the_previous_one_starts_an_event() {
    for (log, expected) in [
        (
            " WARNING 2024-03-05 08:00:00,100 cold\n    INFO 2024-03-05 09:00:00,100 warm\n   ERROR 2024-03-05 10:00:01,100 down\n",
            &[1, 1, 1][..],
        ),
        (
            "12345 2024-03-05 08:00:00 cold\n    7 2024-03-05 09:00:00 warm\n",
            &[1, 1],
        ),
        (
            "Shop 1.2\n    INFO 2024-03-05 09:00:00 warm\n   ERROR 2024-03-05 10:00:01 down\n",
            &[1, 1, 1],
        ),
        (
            "h2 2024-03-05T10:00:01.186641Z app/shop 200\nws 2024-03-05T10:00:02.186641Z app/shop 101\n",
            &[1, 1],
        ),
        (
            "web-1 2024-03-05 10:00:01 started\ngateway 2024-03-05 10:00:02 started\n",
            &[1, 1],
        ),
        (
            "2024-03-05 10:00:00 ERROR the job's output:\n    INFO 2024-03-05 09:00:00 started\n",
            &[2],
        ),
    ] {
        assert_eq!(count_lines(log), expected, "{log}");
    }
}

#[test]
fn the_inner_lines_of_an_error_stay_in_it() {
    for record in [
        "panic: nil pointer dereference\n[signal SIGSEGV: segmentation violation]\n\ngoroutine 1 [running]:\nmain.post(0x0)\n\t/app/post.go:12 +0x21",
        "2024-03-05 10:00:01.000 ERROR query failed\nERROR: duplicate key\n  Detail: Key (id)=(7) exists.",
        "F, [2024-03-05T10:00:01.100000 #7] FATAL -- : [TRACE_ID]\n[TRACE_ID] NoMethodError (undefined method):\n[TRACE_ID]\n[TRACE_ID] app/cart.rb:7:in `save'",
        "{\"timestamp\": \"2024-03-05T10:00:01,789Z\", \"level\": \"ERROR\", \"message\": \"failed\" , \n\"stacktrace\": [\"a.LockException: held\",\n\"at a.Node.open(Node.java:12)\"] }",
        "{\"level\":\"error\",\"msg\":\"failed\",\"causes\":[\n  {\"code\":1},\n  {\"code\":2}\n]}",
    ] {
        let record = expand_ids(record);
        let line_count = record.lines().count();
        let log = format!("{record}\n{record}\n");
        assert_eq!(count_lines(&log), [line_count; 2], "{record}");
    }
    for log in [
        "2024-03-05 10:00:01 INFO running the job\nERROR: the job failed\n",
        "2024-03-05 10:00:01 ERROR query failed\nERROR:    Exception in ASGI application\n",
        "{\"level\":\"error\",\"tags\":[\n{\"order\":7}\n",
        "2024-03-05 10:00:01 ERROR query failed\nWARNING: the disk is slow\n",
        "{\"level\":\"error\",\"msg\":\"cut\",\n{\"level\":\"info\",\"msg\":\"whole\"}\n",
        "{\"level\":\"error\",\"tags\":[\n{\"level\":\"info\",\"msg\":\"whole\"}\n",
    ] {
        assert_eq!(count_lines(log), [1, 1], "{log}");
    }
}

#[test]
fn a_whole_record_after_a_cut_one_on_its_line_is_an_event() {
    let cut =
        r#"{"time":"2024-03-05T10:00:00Z","level":"info","tags":[1,{"a":2}],"msg":"started"}"#;
    let whole =
        r#"{"time":"2024-03-05T11:00:00Z","level":"error","msg":"b","trace_id":"TRACE_ID"}"#;
    for length in 1..cut.len() {
        let log = format!("{}{whole}\n", &cut[..length]);
        assert_eq!(list_values(&log, "trace_id"), ["-", TRACE], "{log}");
        assert_eq!(list_values(&log, "time")[1], "2024-03-05T11:00:00Z");
    }
    for length in 1..cut.len() {
        assert_eq!(read(&cut[..length]).len(), 1, "{}", &cut[..length]);
    }
}

#[test]
fn the_pieces_of_a_container_line_join_across_many_lines_of_the_other_stream() {
    let other_lines = "2024-03-05T10:00:01Z stderr F polling\n".repeat(3000);
    let start = format!("2024-03-05T10:00:00Z stdout P {{\"msg\":\"paid\",\n{other_lines}");
    let log = format!("{start}2024-03-05T10:00:02Z stdout F \"trace_id\":\"TRACE_ID\"}}\n");
    let events = read(expand_ids(&log));
    assert_eq!(events.len(), 3001);
    assert_eq!(events[0].trace_id.as_deref(), Some(TRACE));

    let events = read(start);
    assert_eq!(events.len(), 3001);
    assert_eq!(events[3000].frame.len(), other_lines.len() / 3000);
}

#[test]
fn an_uncaught_traceback_is_no_part_of_a_record_that_reports_no_failure() {
    for (level, function, expected) in [
        ("info", "<module>", &[1, 4][..]),
        ("debug", "_run_module_as_main", &[1, 4]),
        ("info", "retry", &[5]),
        ("error", "<module>", &[5]),
    ] {
        for head in [
            format!("ts=2024-03-05T10:00:00Z level={level} msg=listening"),
            format!("2024-03-05 10:00:00 [{level}] listening"),
        ] {
            let log = format!(
                "{head}\nTraceback (most recent call last):\n  File \"run.py\", line 41, in {function}\n    main()\nMemoryError\n"
            );
            assert_eq!(count_lines(&log), expected, "{log}");
        }
    }
}

#[test]
fn undated_errors_of_another_handler_are_events() {
    let head = "2024-03-05 10:00:01 ERROR slow disk\n";
    for (rest, expected) in [
        ("ERROR: upload failed request_id=TRACE_ID\n", &[1, 1][..]),
        ("ERROR: upload failed\nERROR: upload failed\n", &[1, 1, 1]),
        ("ERROR: upload failed\n\tat a.B.c(B.java:7)\n", &[1, 2]),
        (
            "ERROR: syntax error\n  Position: 8\nERROR: upload failed\n",
            &[3, 1],
        ),
    ] {
        assert_eq!(count_lines(&format!("{head}{rest}")), expected, "{rest}");
    }
}

#[test]
fn the_lines_of_other_threads_do_not_split_a_stack_trace() {
    let layouts: [fn(&str, &str) -> String; 2] = [
        |thread, text| format!("2024-03-05 10:00:01,123 ERROR [stderr] (task-{thread}) {text}\n"),
        |process, text| format!("Mar  5 10:00:01 web1 shop[{process}]: {text}\n"),
    ];
    // Each line is a thread, and an exception, a frame or a message. The result has the line numbers of each event.
    for (lines, expected) in [
        ("1e 1f 2m 1f 2m", "013 2 4"),
        ("1e 1f 2e 1f 2f 3m 2f 1f 2f", "0137 2468 5"),
        ("1e 1f 2m 1e 1f", "01 2 34"),
        ("1e 1f 2m 3e 3f", "01 2 34"),
        ("1e 2e 1f 2f 1f", "024 13"),
        ("1e 2m 3e 3f", "0 1 23"),
        ("1e 1m 1f", "0 12"),
    ] {
        for (layout_index, format_line) in layouts.into_iter().enumerate() {
            // Behind syslog, as in a plain file, a line between an exception and its first frame is of its message.
            let expected = if (lines, layout_index) == ("1e 1m 1f", 1) {
                "012"
            } else {
                expected
            };
            let log = String::from_iter(lines.split(' ').enumerate().map(|(number, line)| {
                let text = match &line[1..] {
                    "e" => format!("java.lang.IllegalStateException: @{number}"),
                    "f" => format!("\tat a.B.c(B@{number}.java:7)"),
                    _ => format!("healthy @{number}"),
                };
                format_line(&line[..1], &text)
            }));
            let events = read(&log);
            let numbers = events.iter().map(|event| {
                String::from_iter(event.message.split('@').skip(1).map(|rest| &rest[..1]))
            });
            assert_eq!(Vec::from_iter(numbers).join(" "), expected, "{log}");
        }
    }
}

#[test]
fn a_rotation_continues_the_last_of_the_frames_that_a_reader_has_withheld() {
    let withheld = "2024-03-05 10:00:01 ERROR (task-1) a.LockException: held\n\
                    2024-03-05 10:00:01 ERROR (task-1) \tat a.B.c(B.java:7)\n\
                    2024-03-05 10:00:02 ERROR (task-2) failed\n";
    let continuation = "\tat a.B.d(B.java:9)\n";
    let head = format!("{continuation}2024-03-05 10:00:03 INFO next\n");
    let length = make_format().measure_continuation(Some(withheld.as_bytes()), head.as_bytes());
    assert_eq!(length, continuation.len());
}

#[test]
fn a_line_before_the_first_frame_does_not_split_a_stack_trace() {
    let log = "2024-03-05 10:00:01 ERROR (task-1) a.LockException: held\n\
               2024-03-05 10:00:01 INFO  (task-2) healthy\n\
               2024-03-05 10:00:01 ERROR (task-1) \tat a.B.c(B.java:7)\n";
    assert_eq!(
        count_lines(log),
        [2, 1],
        "the exception has lost its frames"
    );
}

#[test]
fn a_traceback_from_the_outermost_frame_stays_with_a_message_about_a_failure() {
    let log = "2024-03-05 10:00:00 INFO Retrying\nTraceback (most recent call last):\n  File \"a.py\", line 9, in <module>\nTimeoutError\n";
    assert_eq!(count_lines(log), [4]);
}

/// The line count of each event, if a container writes the lines of `output` at once.
fn count_container_lines(output: &str) -> Vec<usize> {
    let records = output
        .lines()
        .map(|line| format!("2024-03-05T10:00:00.123Z stdout F {line}\n"));
    count_lines(&String::from_iter(records))
}

#[test]
fn a_crash_report_of_elixir_is_one_event_in_a_container() {
    let exception = "** (RuntimeError) failed\n    (shop 0.1.0) lib/cart.ex:12: Cart.show/2\n";
    for (before, after, expected) in [
        (
            "[error] GenServer Cart terminating\n",
            "Last message: :pay\nState: %{}\nready\n",
            &[5, 1][..],
        ),
        (
            "[error] #PID<0.5.0> terminated\nServer: localhost:4000 (http)\nRequest: GET /cart\n",
            "",
            &[5],
        ),
        ("[info] started\n", "", &[1, 2]),
    ] {
        let output = format!("10:00:00.123 {before}{exception}{after}");
        assert_eq!(count_container_lines(&output), expected, "{output}");
    }
}

#[test]
fn the_stacks_of_a_wrapped_go_error_are_one_event_in_a_container() {
    let stack =
        "main.load\n\t/app/main.go:20\nruntime.goexit\n\t/go/src/runtime/asm_amd64.s:1650\n";
    for (rest, expected) in [
        (format!("loading order\n{stack}paying\n{stack}"), &[15][..]),
        (format!("2024/03/05 10:00:00 timeout\n{stack}"), &[5, 5]),
        ("ready\nlistening\n".into(), &[5, 1, 1]),
    ] {
        let output = format!("2024/03/05 10:00:00 refused\n{stack}{rest}");
        assert_eq!(count_container_lines(&output), expected, "{output}");
    }
}

#[test]
fn a_stack_frame_that_starts_an_event_is_undecided() {
    for (header, frame) in [
        (
            "2024-03-05 10:00:01 ERROR [stderr] (task-1) ",
            "\tat a.B.c(B.java:7)",
        ),
        ("Mar  5 10:00:01 web1 shop[7]: ", "#011at a.B.c(B.java:7)"),
        ("2024-03-05T10:00:01: ", "    at run (/app/a.js:1:2)"),
        (
            "Mar  5 10:00:01 web1 shop[7]: ",
            "  File \"a.py\", line 9, in run",
        ),
    ] {
        let log = format!("{header}a.LockException: held\n")
            + &"2024-03-05 10:00:01 INFO  (task-2) healthy\n".repeat(17)
            + &format!("{header}{frame}\n");
        let doubts = Vec::from_iter(read(&log).into_iter().map(|event| event.doubts));
        assert_eq!(doubts[18], [None], "{log}");
        assert_eq!(doubts.concat().len(), 1, "{log}");
    }
    for line in [
        "2024-03-05 10:00:01 WARN  Failed   at a.B.c(B.java:7)",
        "2024-03-05 10:00:01 INFO  at a.B.c(B.java:7)",
        "2024-03-05 10:00:01 ERROR a.LockException: 7 \tat a.B.c(B.java:7)",
        "Mar  5 10:00:01 web1 shop[7]: a.Fault#012#011at a.B.c(B.java:7)",
    ] {
        assert_eq!(read(line)[0].doubts, [], "{line}");
    }
}

#[test]
fn a_quoted_time_or_the_date_of_an_http_header_starts_no_event() {
    for line in [
        "  '2020-03-01 10:00:00',",
        "(1, '2020-03-01 10:00:00', 'a'),",
        "Last-Modified: Sun, 01 Mar 2020 10:00:00 GMT",
    ] {
        let log = format!("2024-03-05 10:00:01 ERROR failed:\n{line}\ndeclined\n");
        assert_eq!(count_lines(&log), [3], "{line}");
    }
    assert_eq!(
        count_lines(&"web-1: Tue, 05 Mar 2024 10:00:00 GMT ready\n".repeat(2)),
        [1, 1]
    );
    assert_eq!(
        count_lines(&"'2024-03-05 10:00:00', 'ready'\n".repeat(2)),
        [1, 1]
    );
}

#[test]
fn a_row_with_a_past_time_continues_its_record() {
    for row in [
        "0 2020-03-01 10:00:00 declined",
        "| 7 | 2024-03-05 09:59:58 | declined |",
        "| 2020-03-01 10:00:00 | declined |",
        "7,2024-03-05T10:00:00+01:00,declined",
    ] {
        let log = format!("2024-03-05T10:00:01Z ERROR invalid rows\n{row}\n{row}\n");
        assert_eq!(count_lines(&log), [3], "{row}");
    }
}

#[test]
fn a_logged_body_stays_between_an_error_and_its_stack_trace() {
    let body = r#"{"timestamp":"2024-03-05T12:00:01.050","status":500,"message":"failed"}"#;
    let record = r#"{"time":"2024-03-05T10:00:01Z","level":"info","msg":"served"}"#;
    let java = "java.lang.IllegalStateException: bad response\n\tat a.B.c(B.java:7)";
    let python = "Traceback (most recent call last):\n  File \"a.py\", line 9, in run\nKeyError: 1";
    let node = "Error: bad response\n    at run (/a.js:1:2)";
    for (output, expected) in [
        (
            format!("ERROR answered 500 with the body:\n{body}\n{java}"),
            &[4][..],
        ),
        (format!("ERROR answered 500\n{body}\n{java}"), &[4]),
        (format!("WARN answered 500\n{body}\n{python}"), &[5]),
        (format!("ERROR answered 500\n{body}\n{node}"), &[4]),
        (format!("INFO the response was: \n{body}\n{body}"), &[2, 1]),
        (format!("ERROR upstream closed\n{body}\n{body}"), &[1, 1, 1]),
        (format!("ERROR failed:\n{record}\n{java}"), &[1, 1, 2]),
    ] {
        let output = format!("2024-03-05 10:00:01,100 {output}\n");
        assert_eq!(count_lines(&output), expected, "{output}");
        assert_eq!(count_container_lines(&output), expected, "{output}");
    }
}

#[test]
fn lines_of_the_other_stream_do_not_split_a_stack_trace_in_a_container() {
    let records = [
        "2024-03-05 10:00:01,100 ERROR failed\nTraceback (most recent call last):\n  File \"a.py\", line 4, in total\nKeyError: 'GBP'",
        "{\"level\":\"error\",\"msg\":\"failed\"}\nError: refused\nby the peer\n    at run (/a.js:1:2)",
        "panic: closed\ngoroutine 1 [running]:\nmain.main()\n\t/app/main.go:7 +0x1d",
        "Exception in thread \"main\" a.Fault\n\tat a.B.c(B.java:7)\nCaused by: a.Fault",
    ];
    let wrappers: [fn(&str, &str) -> String; 2] = [
        |stream, line| format!("2024-03-05T10:00:01.1Z {stream} F {line}\n"),
        |stream, line| {
            let log = serde_json::json!(format!("{line}\n"));
            format!(
                "{{\"log\":{log},\"stream\":\"{stream}\",\"time\":\"2024-03-05T10:00:01.1Z\"}}\n"
            )
        },
    ];
    for wrap in wrappers {
        for record in records {
            for other in ["health check passed\nready"].iter().chain(&records) {
                let line_count = record.lines().count() + other.lines().count();
                // Each bit selects the stream of one line.
                for mask in (0..1u32 << line_count)
                    .filter(|mask| mask.count_ones() as usize == record.lines().count())
                {
                    let mut streams = [("stdout", other.lines()), ("stderr", record.lines())];
                    let log = String::from_iter((0..line_count).map(|index| {
                        let (stream, lines) = &mut streams[(mask >> index & 1) as usize];
                        wrap(stream, lines.next().unwrap())
                    }));
                    let events = read(&log);
                    let expected_count = if records.contains(other) { 2 } else { 3 };
                    assert_eq!(events.len(), expected_count, "{log}");
                }
            }
        }
    }
}

#[test]
fn an_error_of_django_is_no_part_of_the_previous_access_line() {
    let log = "[05/Mar/2024 10:00:00] \"GET /health HTTP/1.1\" 200 18\nInternal Server Error: /api/600\n\
               Traceback (most recent call last):\n  File \"a.py\", line 4, in get\nZeroDivisionError: division by zero\n\
               [05/Mar/2024 10:00:01] \"GET /api/600 HTTP/1.1\" 500 145\nNot Found: /a\n";
    assert_eq!(count_lines(log), [1, 4, 1, 1]);
}
