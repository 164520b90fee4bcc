//! Lines that may be an event or part of a message, and dates that a message mentions.

use crate::invariants::OwnedEvent;
use crate::support::{MODIFIED, get_field, make_config, read, read_with};
use insitu_formats::{CONTEXT_BYTES, Format, FormatConfig, TimeSource};

const INFO: &str = "2024-03-05 10:00:01.100 INFO served\n";
const ERROR: &str = "2024-03-05 10:00:01.100 ERROR failed\n";
const ANNOUNCEMENT: &str = "2024-03-05 10:00:01.100 INFO tool output:\n";
const NEXT: &str = "2024-03-05 10:30:00.100 INFO stopping\n";

fn create_full_sample() -> String {
    INFO.repeat(CONTEXT_BYTES / INFO.len() + 1)
}

fn may_continue(event: &OwnedEvent) -> bool {
    event.has_sequence_doubt || !event.doubts.is_empty()
}

/// For each event of `tail`, which follows `head`: whether it is undecided.
fn list_marks(head: &str, tail: &[&str]) -> Vec<bool> {
    let events = read([head, &tail.concat()].concat());
    let events = events
        .iter()
        .filter(|event| event.frame.start >= head.len());
    events.map(may_continue).collect()
}

fn read_with_event_start(event_start: &str, log: &str) -> Vec<OwnedEvent> {
    let config = FormatConfig {
        event_start: Some(event_start.into()),
        ..make_config("UTC")
    };
    read_with(&config, MODIFIED, log)
}

const VALUE_LINES: [&str; 5] = [
    "heartbeat: 2024-03-05T10:00:05Z\n",
    "\"2024-03-05 10:00:05\" finished\n",
    "job '2024-03-05 10:00:05' finished\n",
    "backup is done 2024-03-05 10:00:05\n",
    "Backup finished at Tue Mar  5 10:00:05 UTC 2024\n",
];

#[test]
fn a_line_whose_time_is_quoted_or_last_starts_an_undecided_event_outside_a_body() {
    let sample = create_full_sample();
    let stack_trace = "java.io.IOException: closed\n\tat a.B.c(B.java:7)\n";
    for line in VALUE_LINES {
        assert_eq!(
            list_marks(&sample, &[INFO, line, NEXT]),
            [false, true, false],
            "{line}"
        );
        assert_eq!(
            list_marks(&sample, &[ERROR, stack_trace, line]),
            [false, true],
            "{line}"
        );
        let past_line = line.replace("2024", "2020");
        assert_eq!(list_marks(&sample, &[INFO, &past_line]), [false], "{line}");
    }
}

#[test]
fn a_sampled_logger_whose_time_is_quoted_or_last_has_certain_events() {
    for line in &VALUE_LINES[..2] {
        let later_line = line.replace("10:00:05", "11:00:05");
        let events = read([INFO, line, NEXT, &later_line].concat());
        assert_eq!(events.len(), 4, "{line}");
        assert!(!events.iter().any(may_continue), "{line}");
        assert_eq!(get_field(&events[3], "time"), "2024-03-05T11:00:05Z");
    }
}

#[test]
fn a_new_prefix_in_an_earlier_zone_starts_an_undecided_event() {
    let sample = create_full_sample();
    for (previous, line) in [
        (INFO, "cache: 2024/03/05 08:00:05 refused\n"),
        (INFO, "[mysql] 2024/03/05 02:41:17 unexpected EOF\n"),
        (INFO, "cache: 2024/03/04 23:10:00 refused\n"),
        (INFO, "17 2024/03/05 04:30:05 refused\n"),
        (ANNOUNCEMENT, "cache: 2024/03/05 08:00:05 refused\n"),
    ] {
        assert_eq!(
            list_marks(&sample, &[previous, line]),
            [false, true],
            "{line}"
        );
    }
}

#[test]
fn a_line_that_is_out_of_order_in_another_layout_is_undecided() {
    for head in ["", &create_full_sample()] {
        for line in [
            "2020-03-01 10:00:00,17,declined\n",
            "2031-03-01 10:00:00,17,expires\n",
            "2020/03/01 10:00:00 [error] 7#7: refused\n",
            "Mar  1 09:00:00 web-1 pay[7]: declined\n",
            "<14>1 2020-03-05T09:50:00Z web-1 pay 7 - - declined\n",
        ] {
            // The sample cannot tell a future time from a pause.
            if head.is_empty() && line.starts_with("2031") {
                continue;
            }
            for previous in [INFO, ERROR, ANNOUNCEMENT] {
                let marks = list_marks(head, &[previous, line, line, NEXT]);
                assert_eq!(marks, [false, true, true, false], "{previous}{line}");
            }
        }
    }
}

#[test]
fn an_earlier_line_in_the_usual_layout_is_undecided_after_a_colon() {
    let line = "2024-03-05 09:00:00.100 ERROR replayed\n";
    assert_eq!(
        list_marks("", &[ANNOUNCEMENT, line, NEXT]),
        [false, true, false]
    );
    assert_eq!(list_marks("", &[ERROR, line, NEXT]), [false; 3]);
}

#[test]
fn a_line_with_only_a_level_is_undecided_after_a_colon_or_a_failure() {
    for previous in [ANNOUNCEMENT, ERROR] {
        let marks = list_marks(INFO, &[previous, "WARNING: disk is slow\n", "done\n", NEXT]);
        assert_eq!(marks, [false, true, true, false], "{previous}");
    }
    let marks = list_marks(
        "info: served\n",
        &["error: invalid rows:\n", "a\n", "b\n", "info: served\n"],
    );
    assert_eq!(marks, [false, true, true, false]);
}

#[test]
fn the_records_of_two_ordinary_loggers_are_certain() {
    let sample = create_full_sample();
    for line in [
        "INFO:     192.0.2.1:5000 - \"GET / HTTP/1.1\" 200 OK\n",
        "2024/03/05 10:00:02 refused\n",
        "Mar  5 10:00:02 web-1 pay[7]: declined\n",
        "[2024-03-05 09:58:00 +0000] [7] [INFO] flushed late\n",
    ] {
        assert_eq!(
            list_marks(&sample, &[INFO, line, line, NEXT]),
            [false; 4],
            "{line}"
        );
        assert_eq!(
            list_marks("", &[INFO, line, ERROR, line]),
            [false; 4],
            "{line}"
        );
    }
    let other_zone = "2024/03/05 08:00:02 refused\n";
    assert_eq!(
        list_marks("", &[ERROR, other_zone, INFO, other_zone]),
        [false; 4]
    );
}

#[test]
fn a_date_in_a_message_does_not_date_a_log_without_timestamps() {
    for (usual, line) in [
        ("INFO started\n", "INFO 2020-03-01 10:00:00 batch loaded\n"),
        (
            "[INFO] started\n",
            "[INFO] 2020-03-01T10:00:00Z is the cutoff\n",
        ),
        (
            "INFO:root:started\n",
            "INFO:root:2020-03-01 10:00:00 loaded\n",
        ),
        ("started\n", "processing 2020-03-01 10:00:00 batch\n"),
        ("started\n", "cutoff: 2020-03-01T10:00:00Z\n"),
    ] {
        for usual_count in [2, CONTEXT_BYTES / 8] {
            let events = read([&usual.repeat(usual_count), line, usual, usual].concat());
            assert_eq!(events.len(), usual_count + 3, "{line}");
            let is_undated = |event: &OwnedEvent| event.time_source == TimeSource::Modified;
            assert!(events.iter().all(is_undated), "{line}");
        }
    }
}

#[test]
fn a_banner_does_not_remove_the_times_of_a_logger_with_a_prefix() {
    for line in [
        "INFO 2024-03-05 10:00:00 served\n",
        "web 2024-03-05 10:00:00 served\n",
    ] {
        let events = read(["starting\nversion 7\n", line, line, line].concat());
        assert_eq!(events[2].time_source, TimeSource::Own, "{line}");
    }
}

/// Each pair is one record with two lines in one history, and two records in another.
#[test]
fn event_start_decides_between_one_record_and_two_with_the_same_bytes() {
    for (first, second, assumed_count) in [
        (INFO, "2024-03-05 10:00:01.100 ERROR nested\n", 2),
        (
            INFO,
            "<14>1 2024-03-05T10:00:01Z web-1 pay 7 - - declined\n",
            2,
        ),
        (INFO, "WARNING: disk is slow\n", 2),
        ("info: served\n", "second line\n", 2),
        (ANNOUNCEMENT, "Date: Tue, 05 Mar 2024 10:00:01 GMT\n", 1),
        (INFO, "17 2024-03-05 09:41:00 declined\n", 1),
    ] {
        let log = [first, second].concat();
        let histories = [
            (read(&log), assumed_count),
            (read_with_event_start("served|output", &log), 1),
            (read_with_event_start("^", &log), 2),
        ];
        for (events, expected_count) in histories {
            assert_eq!(events.len(), expected_count, "{log}");
            assert!(!events.iter().any(may_continue), "{log}");
        }
    }
}

#[test]
fn event_start_removes_the_marks_and_must_be_a_valid_regex() {
    let log = [
        ANNOUNCEMENT,
        "WARNING: slow\n",
        "2020-03-01 10:00:00,17\n",
        NEXT,
    ]
    .concat();
    for (event_start, expected_count) in [("^2024", 2), ("^", 4)] {
        let events = read_with_event_start(event_start, &log);
        assert_eq!(events.len(), expected_count);
        assert!(!events.iter().any(may_continue));
    }
    let config = FormatConfig {
        event_start: Some("(".into()),
        ..make_config("UTC")
    };
    assert_eq!(Format::new(&config).unwrap_err().key, "event_start");
}

#[test]
fn an_old_structured_record_after_a_colon_is_undecided() {
    let sample = create_full_sample();
    for line in [
        "{\"time\":\"2024-03-05T09:41:00Z\",\"level\":\"error\",\"msg\":\"declined\"}\n",
        "time=2024-03-05T09:41:00Z level=error msg=declined\n",
        "10.0.0.1 - - [05/Mar/2024:09:41:00 +0000] \"GET / HTTP/1.1\" 500 7\n",
    ] {
        let marks = list_marks(&sample, &[ANNOUNCEMENT, line, line, NEXT]);
        assert_eq!(marks, [false, true, true, false], "{line}");
        // A second logger's record can be this late, as an access log's of a long request is.
        assert_eq!(list_marks(&sample, &[ERROR, line]), [false; 2], "{line}");
        let current_line = line.replace("09:41:00", "10:00:01");
        let marks = list_marks(&sample, &[ANNOUNCEMENT, &current_line]);
        assert_eq!(marks, [false; 2], "{line}");
    }
}

#[test]
fn exception_whose_message_starts_with_a_level_continues_its_record() {
    let stack_trace = "java.sql.SQLException: ERROR: duplicate key\n\tat a.B.c(B.java:7)\n";
    assert_eq!(
        list_marks(&create_full_sample(), &[ERROR, stack_trace, NEXT]),
        [false, false],
        "the exception starts an event"
    );
}

#[test]
#[should_panic(expected = "the frames are another event")]
fn known_issue_2668_a_labelled_message_of_two_lines_keeps_its_frames() {
    let events = read("Failed: Error: first\nsecond\n    at run (/a.js:1:2)\n");
    assert_eq!(events.len(), 1, "the frames are another event");
}

#[test]
#[should_panic(expected = "the stack trace is another event")]
fn known_issue_2670_a_sentence_with_a_quoted_request_keeps_its_stack_trace() {
    let record = "2024-03-05 10:00:01.100 INFO \"GET /prices HTTP/1.1\" failed with 503";
    let stack_trace = "java.io.IOException: closed\n\tat a.B.c(B.java:7)";
    let events = read(format!("{record}\n{stack_trace}\n"));
    assert_eq!(events.len(), 1, "the stack trace is another event");
}
