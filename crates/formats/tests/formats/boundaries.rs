//! Where a record ends, by the times of its lines and by the lines that follow.

use crate::support::count_lines;

/// The lines of `output` as CRI records of the time of day `time`.
fn format_cri(time: &str, output: &str) -> String {
    let format_line = |line| format!("2024-03-05T{time}Z stdout F {line}\n");
    output.lines().map(format_line).collect()
}

#[test]
fn the_lines_between_an_error_and_its_stack_frames_belong_to_it() {
    for head in [
        "2024-03-05 10:00:00.100 ERROR shop.Cart - failed",
        "2024-03-05T10:00:00.100Z\terror\tshop/cart.go:7\tfailed",
        "error: failed",
        r#"{"level":"error","msg":"failed"}"#,
    ] {
        for stack_trace in [
            "\njava.net.SocketTimeoutException: timed out\n\tat a.B.c(B.java:7)",
            "feign.FeignException$BadGateway: [502]\n\tat a.B.c(B.java:7)",
            "for the query\nSELECT 1\n\nshop.OutOfStock: none\n\tat a.B.c(B.java:7)",
            "shop.io/cart.(*Cart).Save\n\t/app/cart.go:7\nruntime.goexit\n\t/go/asm_amd64.s:1695",
            "Error: closed\n    at run (/app/a.js:1:2)",
            "AssertionError [ERR_ASSERTION]: differ:\n\n1 !== 2\n\n    at run (/app/a.js:1:2)",
            "Net::ReadTimeout (closed):\n\napp/cart.rb:7:in `save'\napp/shop.rb:9:in `run'",
            "Shop\\Fault: closed in /a.php:3\nStack trace:\n#0 /a.php(9): save()\n#1 {main}",
        ] {
            let output = format!("{head}\n{stack_trace}\nplain output\n{head}\nplain output\n");
            let log = format_cri("10:00:00.1", &output);
            let expected = [1 + stack_trace.lines().count(), 1, 1, 1];
            assert_eq!(count_lines(&log), expected, "{log}");
        }
    }
}

#[test]
fn stack_frames_do_not_join_unrelated_records() {
    for (output, expected) in [
        (
            "ERROR a\nplain\nINFO b\n\tat a.B.c(B.java:7)",
            &[1, 1, 2][..],
        ),
        (
            "ERROR a\npanic: b\n\ngoroutine 1 [running]:\nmain.main()\n\t/a.go:5",
            &[1, 5],
        ),
        (
            "INFO a\nplain\nError: b\n    at run (/a.js:1:2)",
            &[1, 1, 2],
        ),
        (
            "Error: a\n    at run (/a.js:1:2)\nError: b\n    at run (/a.js:1:2)",
            &[2, 2],
        ),
    ] {
        assert_eq!(
            count_lines(&format_cri("10:00:00.1", output)),
            expected,
            "{output}"
        );
    }
}

#[test]
fn output_that_a_runtime_received_later_is_another_event() {
    for output in [
        "Traceback (most recent call last):\n  File \"a.py\", line 1\nMemoryError",
        "java.lang.OutOfMemoryError: heap\n\tat a.B.c(B.java:7)",
        "  --> GET /orders 200",
    ] {
        let line_count = output.lines().count();
        let count_at = |time| {
            count_lines(&(format_cri("06:00:00.1", "INFO idle") + &format_cri(time, output)))
        };
        assert_eq!(count_at("06:00:00.2"), [1 + line_count]);
        assert_eq!(count_at("06:00:05.1"), [1, line_count]);
        assert_eq!(count_at("10:00:00.1"), [1, line_count]);
    }
    let stalled = format_cri("06:00:00.1", "ERROR a\njava.io.IOException: b")
        + &format_cri(
            "06:00:20.1",
            "\tat a.B.c(B.java:7)\nCaused by: a.Fault\n\t... 3 more",
        );
    assert_eq!(count_lines(&stalled), [5]);
}

#[test]
fn a_line_whose_header_has_a_later_time_is_another_event() {
    let log = "Mar  5 06:00:00 web app[7]: idle\nMar  5 10:00:00 web app[7]: java.lang.OutOfMemoryError: heap\n\
               Mar  5 10:00:01 web app[7]: #011at a.B.c(B.java:7)\n";
    assert_eq!(count_lines(log), [1, 2]);
    let log = "2024-03-05 06:00:00,000 ERROR [stderr] (task-1) slow\n\
               2024-03-05 10:00:00,000 ERROR [stderr] (task-1) \tat a.B.c(B.java:7)\n";
    assert_eq!(count_lines(log), [1, 1]);
}

#[test]
fn a_stack_trace_draws_no_other_output_into_a_record() {
    let crash = "node:events:497\n      throw er;\n\nError: reset\n    at run (/a.js:1:2)\n";
    let log = format!("{{\"level\":40,\"time\":1709632800000,\"msg\":\"slow\"}}\n{crash}");
    assert_eq!(count_lines(&log)[0], 1);
    for (output, expected) in [
        (
            "2024-03-05T10:00:00Z INFO served\nError: refused\n    at run (/a.js:1:2)",
            &[1, 2][..],
        ),
        (
            "2024-03-05T10:00:00Z WARN slow\nGET /a 200 request_id=k7Qm2x\nTypeError: a\n    at run (/a.js:1:2)",
            &[1, 1, 2],
        ),
    ] {
        assert_eq!(
            count_lines(&format_cri("10:00:00.1", output)),
            expected,
            "{output}"
        );
    }
}

#[test]
fn a_python_traceback_may_stall_at_any_of_its_lines() {
    let lines = [
        "ERROR failed\nTraceback (most recent call last):",
        "  File \"a.py\", line 12, in pay",
        "    raise ValueError(reason)",
        "ValueError: declined",
    ];
    for index in 1..lines.len() {
        let log = format_cri("10:00:00.1", &lines[..index].join("\n"))
            + &format_cri("10:00:20.1", &lines[index..].join("\n"))
            + &format_cri("10:00:30.1", "  --> GET /orders 200");
        assert_eq!(count_lines(&log), [5, 1], "{log}");
    }
}

#[test]
fn a_stack_trace_between_the_pieces_of_the_other_stream_stays_with_its_error() {
    for (output, expected) in [
        (
            "ERROR failed\nError: refused\n    at run (/a.js:1:2)",
            &[1, 3][..],
        ),
        ("ERROR failed\nplain output", &[1, 1, 1]),
    ] {
        let log = format_cri("10:00:00.1", "first").replace(" F ", " P ")
            + &format_cri("10:00:00.1", output).replace("stdout", "stderr")
            + &format_cri("10:00:00.1", "last");
        let events = crate::support::read(&log);
        let line_counts = Vec::from_iter(events.iter().map(|event| event.message.lines().count()));
        assert_eq!(line_counts, expected);
    }
}

#[test]
fn a_database_message_stays_in_its_error_in_a_container() {
    let detail = "  Detail: Key (id)=(1) exists.";
    for (level, rest, expected) in [
        ("ERROR", detail, &[3][..]),
        (
            "ERROR",
            &format!("{detail}\n\tat a.B.c(B.java:1)\nplain output"),
            &[4, 1],
        ),
        ("ERROR", "ERROR: upload failed", &[1, 1, 1]),
        ("ERROR", "  indented text", &[1, 2]),
        ("INFO", detail, &[1, 2]),
    ] {
        let output =
            format!("2024-03-05 10:00:00 {level} save failed\nERROR: duplicate key\n{rest}");
        assert_eq!(
            count_lines(&format_cri("10:00:00.1", &output)),
            expected,
            "{output}"
        );
    }
}

#[test]
fn a_frame_with_trailing_spaces_stays_with_its_exception() {
    for frame in ["\tat a.B.c(B.java:1)", "    at run (/a.js:1:2)"] {
        let lines = [
            "java.io.IOException: closed",
            frame,
            frame,
            "arrived at (home)",
        ];
        let log = lines
            .map(|line| format!("2024-03-05 10:00:00,123 ERROR [stderr] (task-1) {line}  \n"))
            .concat();
        assert_eq!(count_lines(&log), [3, 1], "{log}");
    }
}

#[test]
fn the_exception_of_another_request_draws_no_access_lines_into_a_warning() {
    let json = r#"{"level":"warn","message":"slow query"}"#;
    for (head, time) in [
        (json, "10:00:00.3"),
        (json, "10:00:00.1"),
        ("2024-03-05T10:00:00Z WARN slow query", "10:00:00.3"),
    ] {
        for name in ["TypeError", "Error"] {
            let output = format!("GET /cart 200 12.1 ms - 12\n{name}: a\n    at run (/a.js:1:2)");
            let log = format_cri("10:00:00.1", head) + &format_cri(time, &output);
            assert_eq!(count_lines(&log)[0], 1, "{log}");
        }
    }
}

#[test]
fn a_later_stack_trace_draws_no_text_into_an_undated_warning() {
    let frame = "\n    at run (/a.js:1:2)";
    let traceback =
        "Traceback (most recent call last):\n  File \"a.py\", line 9, in run\nKeyError: 1";
    for (log, expected) in [
        (
            format!("warn: slow\nGET /cart 200 2\nTypeError: a{frame}"),
            &[1, 1, 2][..],
        ),
        (
            format!("warn: slow\nrefresh failed Error: a{frame}"),
            &[1, 2],
        ),
        (
            format!("WARNING:root:cold\nimported 1\n{traceback}"),
            &[1, 1, 3],
        ),
        (
            format!("Error: a\nimported 1\nTypeError: b{frame}"),
            &[1, 1, 2],
        ),
        (format!("error: failed\nError: a\nsecond line{frame}"), &[4]),
        (format!("TypeError: a\nsecond line{frame}"), &[3]),
        (
            format!("ERROR:asyncio:failed\nfuture: <Task finished>\n{traceback}"),
            &[5],
        ),
    ] {
        assert_eq!(count_lines(&log), expected, "{log}");
    }
    for output in [
        format!("2024-03-05T10:00:00Z INFO served\nrefresh failed Error: a{frame}"),
        format!("2024-03-05T10:00:00Z WARN slow\nGET /cart 200 2\nTypeError: a{frame}"),
    ] {
        assert_eq!(
            count_lines(&format_cri("10:00:00.1", &output))[0],
            1,
            "{output}"
        );
    }
}

#[test]
fn an_exception_in_a_container_has_all_lines_of_its_message() {
    let traceback =
        "Traceback (most recent call last):\n  File \"a.py\", line 9, in run\na.DbError: failed";
    let head = format!("2024-03-05T10:00:00Z ERROR failed\n{traceback}");
    let tag = "[3f2b8c1e-7a4d-4e9b-b1c6-5d8e2f0a9c47]";
    for record in [
        format!("{head}\nLINE 1: SELECT a\n               ^"),
        format!("{head}\nsecond line\n\nThe above exception was the direct cause:\n\n{traceback}"),
        format!(
            "{head}\nweight\n  Field required [type=missing]\nsize\n  Field required [type=missing]"
        ),
        format!(
            "{head}\n[SQL: SELECT a\nFROM b]\n[parameters: (7,)]\n(Background on this error at: a)"
        ),
        format!(
            "F, [2024-03-05T10:00:00.100000 #7] FATAL -- : {tag}\n{tag} NoMethodError (a):\n{tag}\n{tag} a.rb:7:in `save'"
        ),
    ] {
        let log = format_cri(
            "10:00:00.1",
            &format!("{record}\nimported 1\n  of 2\n{traceback}"),
        );
        assert_eq!(count_lines(&log), [record.lines().count(), 5], "{log}");
    }
}

#[test]
fn an_uncaught_exception_group_is_no_part_of_a_record_that_reports_no_failure() {
    for (function, expected) in [("<module>", &[1, 3][..]), ("run", &[4])] {
        let log = format!(
            "2024-03-05T10:00:00Z INFO done\n  + Exception Group Traceback (most recent call last):\n  |   File \"a.py\", line 9, in {function}\n  | ExceptionGroup: a\n"
        );
        assert_eq!(count_lines(&log), expected);
    }
}
