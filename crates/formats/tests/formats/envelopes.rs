//! A program's output has the same events in a plain file and inside every envelope.

use crate::invariants::{OwnedEvent, read_in_chunks};
use crate::journal::format_entry;
use crate::support::{
    MODIFIED, count_lines, get_field, list_values, make_format, parse_time, read,
};
use jiff::Timestamp;
use rand::prelude::*;
use serde_json::json;

/// The first line of a record, with `TIME`, `LEVEL`, `TEXT` and `ID` to replace.
const LAYOUTS: [&str; 7] = [
    "TIME LEVEL [main] com.shop.Cart - TEXT trace_id=ID",
    "TIME LEVEL 4711 --- [shop] [nio-8080-exec-1] [ID-00f067aa0ba902b7] com.shop.Cart   : TEXT",
    "[TIME] shop.LEVEL: TEXT {\"trace_id\":\"ID\"} []",
    "TIME | LEVEL    | shop.cart:pay:7 - TEXT trace_id=ID",
    "LEVEL:shop.cart:TEXT trace_id=ID",
    "time=\"TIME\" level=LEVEL msg=\"TEXT\" trace_id=ID",
    r#"{"time":"TIME","level":"LEVEL","msg":"TEXT order=7","trace_id":"ID"}"#,
];

/// Lines after which a stack trace is an event of its own.
const REQUESTS: [&str; 4] = [
    r#"192.0.2.7 - - [05/Mar/2024:CLOCK +0000] "GET /error HTTP/1.1" 200 5 "-" "curl/8""#,
    "[pid: 7|app: 0|req: 1/1] 192.0.2.7 () {32 vars in 367 bytes} [Tue Mar  5 CLOCK 2024] GET /health => generated 2 bytes in 0 msecs (HTTP/1.1 200) 0 headers in 19 bytes (1 switches on core 0)",
    "GET /health 200 1.3 ms - 2",
    r#"{"level":"info","msg":"served"}"#,
];

/// The stack traces of each runtime.
const STACK_TRACES: [&[&str]; 4] = [
    &[
        "java.lang.IllegalStateException: closed\n\tat a.B.c(B.java:7)\nCaused by: java.io.IOException: reset\n\t... 3 more",
        "a.SqlException: could not execute [ERROR: duplicate key\n  Detail: Key (id)=(5) exists.]\n\tat a.B.c(B.java:7) ~[classes/:?]",
        "a.SqlException: link failure\nThe last packet was sent 0 ms ago.\n\tat a.B.c(B.java:7)\n\tSuppressed: java.io.IOException: close\n\t\tat a.B.d(B.java:9) ~[a.jar:1]\nCaused by: a.Fault\n\t... 1 common frames omitted",
        "java.net.ConnectException: refused\n\tat a.B.c(Native Method)\nWrapped by: a.PaymentException: down\n\tat a.B.d(B.java:9)",
        "com.shop.OutOfStock: none left\n\tat a.B.c(B.java:7)",
    ],
    &[
        "Traceback (most recent call last):\n  File \"a.py\", line 6, in pay\n    return prices[sku]\nKeyError: 'sku'",
        "Traceback (most recent call last):\n  File \"a.py\", line 6, in pay\nsocket.timeout: timed out\n\nDuring handling of the above exception, another exception occurred:\n\nTraceback (most recent call last):\n  File \"a.py\", line 9, in run\nDeclined: no answer",
    ],
    &[
        "TypeError: cart is undefined\n    at pay (/app/a.js:29:7)\n    at async run (/app/a.js:3:1)",
        "Error: write EPIPE\n    at run (/app/a.js:1:2) {\n  code: 'EPIPE'\n}",
    ],
    &[
        "System.IO.IOException: closed\n ---> System.TimeoutException: late\n   at Shop.Net.Read()\n   --- End of inner exception stack trace ---\n   at Shop.Cart.Save(Int32 id) in /src/Cart.cs:line 7",
    ],
];

/// Wraps the line that the process with a number has written at a time. All but the first two name the process.
const ENVELOPES: [fn(Timestamp, usize, &str) -> String; 9] = [
    |time, _, line| format!("[{}] [info] {line}\n", time.strftime("%F %T")),
    |time, _, line| format!("{} {line}\n", time.strftime("%F %T%.9f")),
    |time, process, line| format!("{time:.9} {} F {line}\n", ["stdout", "stderr"][process]),
    |time, process, line| {
        let (log, stream) = (format!("{line}\n"), ["stdout", "stderr"][process]);
        format!(
            "{}\n",
            json!({"log": log, "stream": stream, "time": format!("{time:.9}")})
        )
    },
    |time, process, line| {
        let (time, line) = (time.strftime("%FT%T%.6f+00:00"), line.replace('\t', "#011"));
        format!("{time} web-1 shop[7{process}]: {line}\n")
    },
    |time, process, line| {
        let (time, line) = (time.strftime("%b %e %T"), line.replace('\t', "#011"));
        format!("{time} web-1 shop[7{process}]: {line}\n")
    },
    |time, process, line| format!("<30>1 {time:.6} web-1 shop 7{process} - - {line}\n"),
    |time, process, line| {
        let members = format!(
            r#""_TRANSPORT":"stdout","PRIORITY":"6","_STREAM_ID":"1","_PID":"7{process}","MESSAGE":{}"#,
            json!(line)
        );
        format_entry(time.as_microsecond() as u64, &members)
    },
    |time, process, line| format_container_entry(time, [6, 3][process], "", line),
];

fn format_container_entry(time: Timestamp, priority: u8, more_members: &str, line: &str) -> String {
    let members = format!(
        r#""_TRANSPORT":"journal","PRIORITY":"{priority}","_PID":"9","CONTAINER_ID_FULL":"4c"{more_members},"MESSAGE":{}"#,
        json!(line)
    );
    format_entry(time.as_microsecond() as u64, &members)
}

fn get_time(micros: usize) -> Timestamp {
    Timestamp::from_microsecond(parse_time("2024-03-05T10:00:00Z") + micros as i64).unwrap()
}

/// The number of lines that are not blank, the level if it is a warning or an error, and the trace ID.
type Summary = (usize, Option<String>, Option<String>);

fn summarize_event(event: &OwnedEvent) -> Summary {
    let level =
        Some(get_field(event, "level")).filter(|level| ["warn", "error"].contains(&&**level));
    (
        event.raw.split(|&byte| byte == b'\n').count(),
        level,
        event.trace_id.clone(),
    )
}

/// The text of each event of one program, with its summary. The event at an index is written 300 ms after the previous one.
fn generate_output(random: &mut StdRng) -> Vec<(String, Summary)> {
    let (layout, stack_traces) = (
        LAYOUTS.choose(random).unwrap(),
        STACK_TRACES.choose(random).unwrap(),
    );
    let mut events: Vec<(String, Summary)> = Vec::new();
    let mut may_print_trace = false;
    for index in 0..12 {
        let (id, stack_trace) = (
            format!("{:032x}", random.random::<u128>()),
            stack_traces.choose(random).unwrap(),
        );
        let time = get_time(index * 300_000).strftime("%F %T%.3f").to_string();
        let format_record = |level: &str, text: &str| {
            let record = layout.replace("LEVEL", level).replace("TIME", &time);
            record.replace("TEXT", text).replace("ID", &id)
        };
        let (text, level, id) = match random.random_range(0..6) {
            _ if index == 0 => (format_record("INFO", "started"), None, Some(id)),
            0..3 if may_print_trace => (stack_trace.to_string(), Some("error"), None),
            0 | 3 => (
                format!("{}\n{stack_trace}", format_record("ERROR", "not paid")),
                Some("error"),
                Some(id),
            ),
            1 => (
                format!("{}\n{stack_trace}", format_record("WARN", "slow")),
                Some("warn"),
                Some(id),
            ),
            4 => (
                REQUESTS
                    .choose(random)
                    .unwrap()
                    .replace("CLOCK", &time[11..19]),
                None,
                None,
            ),
            _ => (format_record("INFO", "paid"), None, Some(id)),
        };
        may_print_trace = text.contains('\n') || id.is_none();
        let summary = (text.lines().count(), level.map(str::to_owned), id);
        events.push((text, summary));
    }
    events
}

/// The times and the wrapped lines of the `output` of `process`.
fn wrap_output(
    output: &[(String, Summary)],
    envelope_index: usize,
    process: usize,
) -> Vec<(usize, String)> {
    let lines = output.iter().enumerate().flat_map(|(index, (text, _))| {
        (text.lines().enumerate())
            .map(move |(number, line)| (index * 300_000 + 20 * number + process, line))
    });
    Vec::from_iter(lines.map(|(micros, line)| {
        (
            micros,
            ENVELOPES[envelope_index](get_time(micros), process, line),
        )
    }))
}

#[test]
fn every_layout_has_the_same_events_inside_every_envelope() {
    for seed in 0..80 {
        let random = &mut StdRng::seed_from_u64(seed);
        let outputs = [generate_output(random), generate_output(random)];
        let list_expected = |count: usize| {
            let events =
                (0..12).flat_map(|index| outputs[..count].iter().map(move |it| &it[index]));
            Vec::from_iter(events.map(|(_, summary)| summary.clone()))
        };
        let plain = String::from_iter(outputs[0].iter().map(|(text, _)| format!("{text}\n")));
        let mut logs = vec![(plain, list_expected(1))];
        for index in 0..ENVELOPES.len() {
            // Without a timestamp of its own in the output, nothing shows that a bare time is a wrapper's.
            if index == 1 && !outputs[0][0].0.starts_with("2024") {
                continue;
            }
            let process_count = if index < 2 { 1 } else { 1 + seed as usize % 2 };
            let mut lines = Vec::from_iter(
                (0..process_count).flat_map(|it| wrap_output(&outputs[it], index, it)),
            );
            lines.sort();
            let mut expected = list_expected(process_count);
            // A container's runtime gives the priority `error` to each line of stderr.
            for (summary, (text, _)) in expected.iter_mut().skip(1).step_by(2).zip(&outputs[1]) {
                if index == 8 && process_count == 2 && text.contains("GET /") {
                    summary.1 = Some("error".into());
                }
            }
            logs.push((
                String::from_iter(lines.into_iter().map(|(_, line)| line)),
                expected,
            ));
        }
        for (log, expected) in logs {
            let events = read(&log);
            for (event, expected) in events.iter().zip(&expected) {
                assert_eq!(
                    summarize_event(event),
                    *expected,
                    "seed {seed}:\n{}",
                    String::from_utf8_lossy(&event.raw)
                );
                // Among another logger's records, a time after other text has two readings.
                let is_decided = event.doubts.is_empty() && !event.has_sequence_doubt;
                assert!(
                    is_decided || event.raw.starts_with(b"[pid:"),
                    "seed {seed}: {}",
                    event.message
                );
            }
            assert_eq!(events.len(), expected.len(), "{log}");
            let (format, bytes) = (make_format().for_file(log.as_bytes()), log.as_bytes());
            let grown = read_in_chunks(&format, parse_time(MODIFIED), bytes, 0..bytes.len(), 41);
            assert!(grown == events, "a growing log has other events:\n{log}");
        }
    }
}

/// The line count of each event of `output`, which must be the same in a plain file and in a container.
fn count_output_lines(output: &str) -> Vec<usize> {
    let wrapped = String::from_iter(
        output
            .lines()
            .map(|line| ENVELOPES[2](get_time(0), 0, line)),
    );
    assert_eq!(count_lines(&wrapped), count_lines(output), "{output}");
    count_lines(output)
}

#[test]
fn the_stack_traces_of_one_error_stay_together() {
    let head = "2024-03-05 10:00:00,000 ERROR not paid";
    let [java, python] = [0, 1].map(|index| STACK_TRACES[index][0]);
    for rest in [
        format!("{java}\n\n{java}"),
        format!("{java}\nCaused by: a.RemoteException: the peer said\n{java}"),
        format!("{python}\n\n{python}"),
        format!(
            "{python}\n\nThe above exception was the direct cause of the following exception:\n\n{python}"
        ),
        "main.handleError\n\t/app/main.go:7\nmain.NewError\n\t/app/main.go:9".into(),
    ] {
        assert_eq!(
            count_output_lines(&format!("{head}\n{rest}")).len(),
            1,
            "{rest}"
        );
    }
    for rest in [
        format!("{java}\nCaused by:\n{java}"),
        format!("{java}\nNestedThrowablesStackTrace:\n{java}"),
        format!("{python}\nOriginal {python}"),
        format!(
            "pool.RemoteTraceback: \n\"\"\"\n{python}\n\"\"\"\n\nThe above exception was the direct cause:\n\n{python}"
        ),
    ] {
        assert_eq!(count_lines(&format!("{head}\n{rest}")).len(), 1, "{rest}");
    }
}

#[test]
fn exceptions_without_frames_are_separate_events() {
    for line in [
        "java.lang.NullPointerException\n",
        "TypeError: a is undefined\n",
    ] {
        assert_eq!(count_output_lines(&line.repeat(3)), [1, 1, 1]);
    }
}

#[test]
fn a_stack_trace_after_a_start_up_record_may_be_an_error() {
    for (head, level, is_undecided) in [
        (
            "2024-03-05 10:00:00 INFO Server startup in 2578 ms",
            "info",
            true,
        ),
        (
            "2024-03-05 10:00:00 INFO Error parsing the request",
            "info",
            false,
        ),
        (
            "2024-03-05 10:00:00 DEBUG Connection with a disconnected",
            "debug",
            false,
        ),
        ("2024-03-05 10:00:00 INFO the cart is closed", "info", false),
        (
            "2024-03-05 10:00:00 INFO started, but the cart is closed",
            "info",
            false,
        ),
        (
            "2024-03-05 10:00:00 DEBUG releasing the connection",
            "debug",
            false,
        ),
        ("2024-03-05 10:00:00 paying", "error", false),
    ] {
        let output = format!("{head}\n{}", STACK_TRACES[0][0]);
        let wrap = |index: usize| {
            String::from_iter(
                output
                    .lines()
                    .map(|line| ENVELOPES[index](get_time(0), 0, line)),
            )
        };
        for log in [2, 3, 4, 7].map(wrap).into_iter().chain([output.clone()]) {
            let events = read(&log);
            assert_eq!(
                (events.len(), &*get_field(&events[0], "level")),
                (1, level),
                "{log}"
            );
            assert_eq!(events[0].has_sequence_doubt, is_undecided, "{log}");
        }
    }
}

#[test]
fn records_whose_level_is_padded_are_separate_events() {
    let lines = [
        "ERROR shop: not paid",
        " WARN shop: slow",
        " INFO shop: paid",
        "DEBUG shop: done",
    ];
    let wrap = |envelope: &fn(Timestamp, usize, &str) -> String| {
        String::from_iter(lines.map(|line| envelope(get_time(0), 0, line)))
    };
    for log in ENVELOPES.iter().map(wrap).chain([lines.join("\n")]) {
        assert_eq!(
            list_values(&log, "level"),
            ["error", "warn", "info", "debug"],
            "{log}"
        );
    }
}

#[test]
fn a_message_with_a_dot_does_not_continue_a_stack_trace_in_syslog() {
    let lines = STACK_TRACES[0][0].lines().chain(["cache.miss"]);
    let log = String::from_iter(lines.map(|line| ENVELOPES[4](get_time(0), 0, line)));
    assert_eq!(count_lines(&log), [4, 1]);
}

#[test]
fn the_rest_of_a_stack_trace_that_a_limit_has_cut_is_undecided() {
    for envelope in [2, 3].map(|index| ENVELOPES[index]) {
        for (line, expected_count) in [
            ("\tat a.B.c(B.java:7)", 1),
            ("Caused by: a.Fault", 1),
            ("  File \"a.py\", line 6, in pay", 1),
            ("  File \"a.py\", line 6", 0),
            ("  at least 3 are left", 0),
        ] {
            let log = envelope(get_time(0), 0, "ERROR not paid")
                + &envelope(get_time(90_000_000), 0, line);
            assert_eq!(read(&log)[1].doubts.len(), expected_count, "{log}");
        }
    }
}

/// Bug 1715. One of the two processes is always inside a stack trace.
#[test]
fn the_rests_of_stack_traces_that_the_size_limit_has_cut_in_the_journal_are_undecided() {
    let exception = format!("a.LockException: {}", "x".repeat(60_000));
    let lines = [
        "ERROR not paid",
        &exception,
        "\tat a.B.c(B.java:7)",
        "Caused by: a.Fault",
    ];
    let log = String::from_iter((0..1400).map(|index| {
        let (process, number) = (index % 2, index / 2 + 2 * (index % 2));
        ENVELOPES[7](
            get_time(index * 20_000),
            process,
            lines[number % lines.len()],
        )
    }));
    let events = read_in_chunks(&make_format(), 0, log.as_bytes(), 0..log.len(), usize::MAX);
    let rests = Vec::from_iter(
        events[2..]
            .iter()
            .filter(|it| !it.message.starts_with("ERROR")),
    );
    assert!(!rests.is_empty() && rests.iter().all(|it| it.doubts == [None]));
    assert_eq!(
        events.iter().filter(|it| !it.doubts.is_empty()).count(),
        rests.len()
    );
}

#[test]
fn the_records_of_one_syslog_tag_stay_separate() {
    for messages in [
        [
            "sudo: pam_unix(sudo:session): session closed",
            "sudo:     root : TTY=pts/0 ; COMMAND=/bin/ls",
        ],
        ["kernel: Call Trace:", "kernel:  dump_stack+0x41/0x60"],
        ["shop[7]: java.io.IOException: closed", "shop[7]: listening"],
        ["shop[7]: ERROR not paid", "shop[7]: listening"],
        [
            "shop[7]: ERROR not paid",
            "shop[8]: java.io.IOException: closed",
        ],
    ] {
        let log = String::from_iter(messages.map(|text| format!("Mar  5 10:00:00 web-1 {text}\n")));
        assert_eq!(count_lines(&log), [1, 1], "{log}");
    }
}

#[test]
fn a_burst_of_the_other_stream_does_not_split_a_stack_trace() {
    let lines = Vec::from_iter(
        ["ERROR not paid"]
            .into_iter()
            .chain(STACK_TRACES[0][0].lines()),
    );
    for (envelope, index) in
        (2..ENVELOPES.len()).flat_map(|it| (2..lines.len()).map(move |index| (it, index)))
    {
        let wrap = |process, lines: &[&str]| {
            String::from_iter(
                lines
                    .iter()
                    .map(|line| ENVELOPES[envelope](get_time(0), process, line)),
            )
        };
        let log =
            wrap(0, &lines[..index]) + &wrap(1, &["INFO polled"; 300]) + &wrap(0, &lines[index..]);
        let counts = count_lines(&log);
        assert_eq!(
            (counts[0], counts.len()),
            (lines.len(), 301),
            "{envelope} {index}"
        );
    }
}

#[test]
fn the_pieces_of_a_long_line_give_the_whole_line() {
    let line = format!(
        "{} ERROR rows: {} parcel1  2024-03-04 08:00:00 INFO parcel2",
        get_time(0),
        "x".repeat(981)
    );
    let (first, second) = line.split_at(line.find("2024-03-04").unwrap());
    let first = format!("{first:<1024}");
    let cut_entry = ENVELOPES[7](get_time(0), 0, first.trim_end())
        .replace("}\n", ",\"_LINE_BREAK\":\"line-max\"}\n");
    for log in [
        ENVELOPES[2](get_time(0), 0, &first).replace(" F ", " P ")
            + &ENVELOPES[2](get_time(20), 0, second),
        cut_entry + &ENVELOPES[7](get_time(20), 0, second),
        format_container_entry(
            get_time(0),
            6,
            r#","CONTAINER_PARTIAL_MESSAGE":"true""#,
            &first,
        ) + &format_container_entry(get_time(20), 6, "", second),
    ] {
        let messages = list_values(&log, "message");
        assert!(
            matches!(&messages[..], [message] if message.ends_with(&(first[40..].to_owned() + second))),
            "{log}"
        );
    }
}

#[test]
fn the_pairs_in_the_message_of_a_record_are_fields_inside_every_envelope() {
    for envelope in ENVELOPES {
        let log = envelope(
            get_time(0),
            0,
            r#"{"level":"error","msg":"not paid provider=acme"}"#,
        );
        assert_eq!(list_values(&log, "provider"), ["acme"], "{log}");
    }
}

#[test]
fn a_message_does_not_supply_the_unit_of_its_entry() {
    let members = r#""_SYSTEMD_UNIT":"a.service","_PID":"7","MESSAGE":"{\"msg\":\"dropped\",\"_SYSTEMD_UNIT\":\"b.service\",\"_PID\":\"8\"}""#;
    let event = &read(format_entry(1, members))[0];
    assert_eq!(
        ["unit", "_PID"].map(|name| get_field(event, name)),
        ["a.service", "7"]
    );
}

/// `read` checks that the frames are the same if they are read alone or in chunks.
#[test]
fn invariants_hold_on_shuffled_lines_of_wrapped_output() {
    let traces = STACK_TRACES.concat();
    let mut lines = Vec::from_iter(traces.iter().flat_map(|text| text.lines()).chain(REQUESTS));
    lines.extend([
        "ERROR failed:",
        " INFO paid",
        "[7-1] ERROR:  deadlock",
        "[7-2] DETAIL:  waits",
        "#033[31mé#015",
    ]);
    for seed in 0..500 {
        let random = &mut StdRng::seed_from_u64(seed);
        let envelope = ENVELOPES[*[0, 1, 4, 5, 6].choose(random).unwrap()];
        let (mut micros, healthy_share) = (0, *[0.0, 0.5, 0.97].choose(random).unwrap());
        read(String::from_iter((0..random.random_range(1..150)).map(
            |_| {
                micros += [10, 10, 10, 30_000, 1_500_000].choose(random).unwrap();
                let line = match random.random_bool(healthy_share) {
                    true => ["INFO paid", "WARN slow", "ready"].choose(random),
                    false => lines.choose(random),
                };
                match random.random_bool(0.03) {
                    true => format!("{}\n", line.unwrap()),
                    false => envelope(get_time(micros), random.random_range(0..2), line.unwrap()),
                }
            },
        )));
    }
}

/// `output` in a plain file and in each envelope that names its writer.
fn list_logs(output: &str) -> Vec<String> {
    let wrap = |envelope: &fn(Timestamp, usize, &str) -> String| {
        String::from_iter(output.lines().map(|line| envelope(get_time(0), 0, line)))
    };
    Vec::from_iter(ENVELOPES[2..].iter().map(wrap).chain([output.to_owned()]))
}

/// Bugs 2321 and 2322.
#[test]
fn a_record_whose_message_is_a_traceback_is_one_event() {
    let python = STACK_TRACES[1][0];
    for layout in ["- shop - LEVEL -", "LEVEL", "[LEVEL]"] {
        let records = [
            ("00,100", "INFO", "shipped"),
            ("00,500", "ERROR", python),
            ("00,700", "ERROR", "declined"),
            ("00,900", "ERROR", python),
            ("45,000", "ERROR", "declined"),
        ];
        let output = String::from_iter(records.map(|(seconds, level, text)| {
            let columns = layout.replace("LEVEL", level);
            format!("2024-03-05 10:00:{seconds} {columns} {text}\n")
        }));
        for log in list_logs(&output) {
            assert_eq!(count_lines(&log), [1, 4, 1, 4, 1], "{log}");
        }
    }
}

/// Bug 2321.
#[test]
fn a_prefixed_traceback_with_a_later_time_joins_only_a_failure() {
    for (head, expected) in [("shipped", &[1, 4][..]), ("ERROR not paid", &[5])] {
        let lines = [head].into_iter().chain(STACK_TRACES[1][0].lines());
        let log = String::from_iter(lines.enumerate().map(|(index, line)| {
            format!("[2024-03-05 10:00:00,10{index}: WARNING/Worker-1] {line}\n")
        }));
        assert_eq!(count_lines(&log), expected, "{log}");
    }
}

/// Bugs 2324 and 2325.
#[test]
fn remote_and_suppressed_stack_traces_stay_in_their_record() {
    let [java, python] = [0, 1].map(|index| STACK_TRACES[index][0]);
    let prefix = "2024-03-05 10:00:00.011 2931 WARNING nova.conductor";
    let remote = |name| format!("{}\n{python}", python.replace("KeyError", name));
    let prefixed = (remote("a.Fault").lines()).fold(String::new(), |text, line| {
        format!("{text}\n{prefix} {line}")
    });
    for rest in [
        prefixed,
        format!("\n{}", remote("shop.RemoteError")),
        format!("\n{}", remote("nova.exception_Remote.NoHost_Remote")),
        format!(": {python}\n{python}"),
        format!("\nAlso:   a.CallSite: call to agent-1\n\t\tat a.B.d(B.java:9)\n{java}"),
    ] {
        let output = format!("{prefix} [-] not cleaned up{rest}\n");
        for log in list_logs(&output) {
            assert_eq!(list_values(&log, "level"), ["warn"], "{log}");
        }
    }
}

#[test]
fn a_count_in_the_message_of_an_exception_joins_no_stack_traces() {
    for log in list_logs(&"a.BindException: 2 errors\n\tat a.B.c(B.java:7)\n".repeat(4)) {
        assert_eq!(count_lines(&log), [2; 4], "{log}");
    }
}

#[test]
#[should_panic(expected = "the second stack trace is an event")]
fn known_issue_2233_a_warning_keeps_the_stack_traces_of_its_attempts() {
    let java = STACK_TRACES[0][0];
    let log = format!("2024-03-05 10:00:00,000 WARN 2 attempts have failed\n{java}\n{java}\n");
    assert_eq!(read(&log).len(), 1, "the second stack trace is an event");
}

/// Bug 2326.
#[test]
fn the_level_on_the_second_line_holds_inside_every_envelope() {
    for (name, level) in [("WARNING", "warn"), ("INFO", "info"), ("SEVERE", "error")] {
        let output = format!(
            "Mar 05, 2024 10:00:00 AM com.shop.Cache refresh\n{name}: not refreshed\n{}\n",
            STACK_TRACES[0][0]
        );
        for log in list_logs(&output) {
            assert_eq!(list_values(&log, "level"), [level], "{log}");
        }
    }
}

/// Bug 2328.
#[test]
fn whole_seconds_join_no_other_output_to_an_error() {
    for (head, delay) in [
        ("ERROR declined", 0),
        ("ERROR declined", 1_500_000),
        ("ERROR declined: TypeError: no card", 0),
    ] {
        let wrap = |micros, line| ENVELOPES[5](get_time(micros), 0, line);
        let lines = STACK_TRACES[2][0].lines().map(|line| wrap(delay, line));
        let log = wrap(0, head) + &wrap(0, "order 7 shipped") + &String::from_iter(lines);
        assert_eq!(count_lines(&log), [1, 1, 3], "{log}");
    }
}

/// Bug 2329.
#[test]
fn the_first_word_of_a_message_does_not_replace_the_level_info() {
    for (message, level) in [
        ("alert: sent to the pager", "info"),
        ("[alert] rule 7 evaluated", "info"),
        ("ERROR count is 0", "info"),
        ("SEVERE: not paid", "error"),
        ("[WARN] slow", "warn"),
        ("ERROR [main] not paid", "error"),
    ] {
        let log = ENVELOPES[0](get_time(0), 0, message);
        assert_eq!(list_values(&log, "level"), [level], "{log}");
    }
}

/// Bug 2322.
#[test]
fn a_prefixed_traceback_absorbs_no_later_line_with_its_prefix() {
    let python = STACK_TRACES[1][0];
    for (later, seconds, expected) in [
        ("cache.miss".to_owned(), 5, &[4, 1][..]),
        (python.to_owned(), 0, &[4, 4]),
        (format!("shipped\n{python}"), 0, &[4, 1, 4]),
        (format!("shipped\n{python}"), 5, &[4, 1, 4]),
    ] {
        let lines =
            (python.lines().map(|line| (0, line))).chain(later.lines().map(|line| (seconds, line)));
        let log = String::from_iter(lines.enumerate().map(|(index, (seconds, line))| {
            format!("[2024-03-05 10:00:0{seconds},10{index}: WARNING/Worker-1] {line}\n")
        }));
        assert_eq!(count_lines(&log), expected, "{log}");
    }
}

/// Bug 2234.
#[test]
fn a_logged_traceback_with_the_time_of_the_previous_record_is_an_event() {
    let python = STACK_TRACES[1][0];
    for layout in ["LEVEL", "- shop - LEVEL -", "2931 LEVEL nova.compute"] {
        let format_header =
            |level| format!("2024-03-05 10:00:00 {}", layout.replace("LEVEL", level));
        for (level, name) in [("INFO", "info"), ("ERROR", "error")] {
            let (head, header) = (format_header(level), format_header("ERROR"));
            for log in list_logs(&format!("{head} shipped\n{header} {python}\n{head} paid\n")) {
                assert_eq!(count_lines(&log), [1, 4, 1], "{log}");
                assert_eq!(list_values(&log, "level"), [name, "error", name], "{log}");
            }
            let lines = String::from_iter(python.lines().map(|line| format!("{header} {line}\n")));
            for log in list_logs(&format!("{head} not shipped\n{lines}")) {
                assert_eq!(count_lines(&log), [5], "{log}");
            }
        }
    }
}

/// Bug 2567.
#[test]
fn a_split_line_after_an_exception_has_the_event_of_the_whole_line() {
    let wrap_pieces: [fn(&str, bool) -> String; 2] = [
        |piece, is_partial| {
            format!(
                "{:.9} stderr {} {piece}\n",
                get_time(0),
                ["F", "P"][usize::from(is_partial)]
            )
        },
        |piece, is_partial| {
            let members = ["", r#","CONTAINER_PARTIAL_MESSAGE":"true""#][usize::from(is_partial)];
            format_container_entry(get_time(0), 3, members, piece)
        },
    ];
    for head in [
        "java.lang.IllegalStateException: closed",
        "2024-03-05 10:00:00 ERROR failed:",
    ] {
        for line in [
            r#"msg="slow request" body="x y x y" level=warn"#,
            r#"query="select 1" rows=7"#,
            r#"{"body":"x y x y","msg":"slow","level":"warn"}"#,
        ] {
            for (wrap, rest) in wrap_pieces
                .iter()
                .flat_map(|it| [(it, "paid"), (it, "\tat a.B.c(B.java:7)")])
            {
                let list_messages = |pieces: String| {
                    let log = wrap(head, false) + &pieces + &wrap(rest, false);
                    (list_values(&log, "message"), list_values(&log, "level"))
                };
                for index in (7..line.len() - 1).filter(|&index| !line[..index].ends_with(' ')) {
                    let pieces = wrap(&line[..index], true) + &wrap(&line[index..], false);
                    assert_eq!(
                        list_messages(pieces),
                        list_messages(wrap(line, false)),
                        "{head} {line} {index}"
                    );
                }
            }
        }
    }
}

/// Bug 1951.
#[test]
fn an_xml_record_has_the_level_of_its_element() {
    let format_record = |level| {
        format!(
            "<record>\n  <date>2024-03-05T10:00:00.250Z</date>\n  <millis>1709632800250</millis>\n  <logger>a.B</logger>\n  <level>{level}</level>\n  <message>sent &lt;level&gt;</message>\n</record>\n"
        )
    };
    let log = String::from_iter(["SEVERE", "INFO", "WARNING"].map(format_record));
    let mut levels = list_values(&log, "level");
    levels.retain(|level| level != "-");
    assert_eq!(levels, ["error", "info", "warn"]);
    let log = "2024-03-05 10:00:00 received\n  <level>SEVERE</level>\n";
    assert_eq!(list_values(log, "level"), ["-"]);
}
