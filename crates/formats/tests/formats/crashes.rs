//! A crash is one event, with a level and without the IDs of the line before it.

use crate::support::{expand_ids, get_field, list_values, make_format, read};
use insitu_formats::{EventReader, Level, ReadState, Reading};
use std::ops::ControlFlow;

/// The level and the text of reports. Most are shortened output of the runtimes.
const REPORTS: [(&str, &str); 26] = [
    (
        "error",
        "  File \"/app/main.py\", line 1\n    def (\n        ^\nSyntaxError: invalid syntax",
    ),
    (
        "error",
        "Exception in thread \"main\" java.lang.OutOfMemoryError: Java heap space\n\tat a.App.main(App.java:9)",
    ),
    (
        "fatal",
        "Terminating due to java.lang.OutOfMemoryError: Java heap space",
    ),
    (
        "error",
        "Traceback (most recent call last):\n  File \"/a.py\", line 3, in <module>\n    raise KeyError('x')\nKeyError: 'x'",
    ),
    (
        "error",
        "Exception in thread Thread-1 (run):\nTraceback (most recent call last):\n  File \"/threading.py\", line 1045, in _bootstrap_inner\n    self.run()\nZeroDivisionError: division by zero",
    ),
    (
        "fatal",
        "Fatal Python error: Aborted\n\nCurrent thread 0x00007f8b47438b80 (most recent call first):\n  File \"/a.py\", line 4 in <module>",
    ),
    (
        "error",
        "thread 'main' (20506) panicked at src/main.rs:1:150:\ncalled `Option::unwrap()` on a `None` value\nnote: run with `RUST_BACKTRACE=1` environment variable to display a backtrace",
    ),
    (
        "error",
        "thread 'tokio-runtime-worker' panicked at 'closed', src/main.rs:1:150",
    ),
    (
        "fatal",
        "thread 'main' (25874) has overflowed its stack\nfatal runtime error: stack overflow, aborting",
    ),
    (
        "fatal",
        "memory allocation of 8589934592 bytes failed\nstack backtrace:\n   0: std::alloc::rust_oom",
    ),
    (
        "fatal",
        "terminate called after throwing an instance of 'std::bad_alloc'\n  what():  std::bad_alloc",
    ),
    ("fatal", "free(): double free detected in tcache 2"),
    ("fatal", "*** stack smashing detected ***: terminated"),
    (
        "fatal",
        "shop: a.cpp:5: int main(int, char**): Assertion `count == 9' failed.",
    ),
    (
        "fatal",
        "./run.sh: line 3: 25793 Killed                  java -jar shop.jar",
    ),
    ("fatal", "Segmentation fault (core dumped)"),
    (
        "fatal",
        "SIGABRT: abort\nPC=0x467d61 m=0 sigcode=0\n\ngoroutine 0 [idle]:\nruntime.futex()\n\truntime/sys_linux_amd64.s:519 +0x21\n\nrax    0xca\nrip    0x467d61",
    ),
    (
        "fatal",
        "fatal error: concurrent map writes\n\ngoroutine 7 [running]:\nmain.run()\n\t/main.go:12 +0x45",
    ),
    (
        "fatal",
        "/app/a.js:2\nnull.x;\n     ^\n\nTypeError: Cannot read properties of null (reading 'x')\n    at Object.<anonymous> (/app/a.js:2:6)\n\nNode.js v20.20.2",
    ),
    (
        "fatal",
        "node:events:502\n      throw er; // Unhandled 'error' event\n      ^\n\nError: listen EACCES\n    at Server.listen (node:net:2084:5)\nEmitted 'error' event on Server instance at:\n    at emitErrorNT (node:net:1944:8) {\n  code: 'EACCES'\n}",
    ),
    (
        "fatal",
        "node:internal/modules/cjs/loader:1210\n  throw err;\n  ^\n\nError: Cannot find module 'a'\nRequire stack:\n- /app/a.js\n    at require (node:internal/modules/helpers:182:18)",
    ),
    (
        "fatal",
        "FATAL ERROR: Reached heap limit\n----- Native stack trace -----\n\n 1: 0xb78db3 node::Abort() [node]\n10: 0xee8300 v8::Utils::ReportOOMFailure() [node]",
    ),
    (
        "fatal",
        "Unhandled exception. System.IO.IOException: closed\n   at Shop.Main()",
    ),
    (
        "fatal",
        "app.rb:7:in 'Cart#save': key not found: :id (KeyError)\n\tfrom app.rb:9:in '<main>'",
    ),
    (
        "fatal",
        "PHP Parse error:  syntax error, unexpected end of file in /pay.php on line 9",
    ),
    (
        "fatal",
        "PHP Fatal error:  Allowed memory size exhausted in /cart.php on line 4",
    ),
];

#[test]
fn a_crash_after_any_record_is_one_event_with_a_level() {
    let mut failures = Vec::new();
    for head in [
        "2024-03-05T10:00:00Z INFO served trace_id=TRACE_ID",
        "2024/03/05 10:00:00 served trace_id=TRACE_ID",
        r#"{"level":"info","msg":"served","trace_id":"TRACE_ID"}"#,
    ] {
        for (level, report) in REPORTS {
            let output = expand_ids(&format!("{head}\n{report}\n{head}\n"));
            let wrap = |line| format!("2024-03-05T10:00:00.1Z stderr F {line}\n");
            for log in [String::from_iter(output.lines().map(wrap)), output.clone()] {
                let events = read(&log);
                if events.len() != 3
                    || !report.ends_with(events[1].message.trim())
                    || events[1].message.lines().count() != report.lines().count()
                    || get_field(&events[1], "level") != level
                    || events[1].trace_id.is_some()
                {
                    failures.push(log);
                }
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_crash_has_a_level_after_the_header_of_a_transport() {
    for (level, report) in REPORTS {
        let line = report.lines().find(|line| !line.starts_with(' ')).unwrap();
        for header in [
            "<30>Mar  5 10:00:00 web1 shop[7]: ",
            "[05-Mar-2024 10:00:00 UTC] ",
        ] {
            let log = format!("{header}{line}");
            assert_eq!(list_values(&log, "level"), [level], "{log}");
        }
    }
    let log = r#"{"PRIORITY":"6","MESSAGE":"Segmentation fault (core dumped)"}"#;
    assert_eq!(list_values(log, "level"), ["fatal"]);
}

#[test]
fn a_message_that_resembles_a_crash_keeps_its_level() {
    for (log, expected) in [
        (
            "2024-03-05 10:00:00 INFO Segmentation fault handler installed",
            "info",
        ),
        (
            "2024-03-05 10:00:00 WARN Exception in thread pool, retrying",
            "warn",
        ),
        (
            "2024-03-05 10:00:00 INFO workers:\nKilled 3 idle workers\nthread 'a' is idle",
            "info",
        ),
        ("2024-03-05 10:00:00 SIGQUIT: dumping the state", "-"),
        ("2024-03-05 10:00:00 loaded /app/a.js:2", "-"),
    ] {
        assert_eq!(list_values(log, "level"), [expected], "{log}");
    }
}

#[test]
fn trailing_spaces_hide_no_crash() {
    for line in ["/app/a.js:2", "Killed", "SIGABRT: abort"] {
        let log = format!("2024-03-05 10:00:00 INFO served \n{line} \n");
        assert_eq!(list_values(&log, "level"), ["info", "fatal"], "{log}");
    }
}

#[test]
fn a_warning_before_an_uncaught_traceback_may_be_an_error() {
    for (head, function, is_undecided) in [
        (
            "2024-03-05 10:00:00 WARNING cache is cold",
            "<module>",
            true,
        ),
        (
            r#"{"level":"warn","msg":"cache is cold"}"#,
            "<module>",
            true,
        ),
        ("2024-03-05 10:00:00 WARNING cache is cold", "load", false),
        ("2024-03-05 10:00:00 WARNING load failed", "<module>", false),
    ] {
        let log = format!(
            "{head}\nTraceback (most recent call last):\n  File \"a.py\", line 9, in {function}\nKeyError: 1\n"
        );
        let mut reader = EventReader::new(make_format(), 0, ReadState::default());
        reader.read(log.as_bytes(), true, |event| {
            let may_be_error = (event.alternatives.iter())
                .any(|other| other.reading == Reading::Level(Some(Level::Error)));
            assert_eq!(may_be_error, is_undecided, "{log}");
            ControlFlow::Continue(())
        });
    }
}
