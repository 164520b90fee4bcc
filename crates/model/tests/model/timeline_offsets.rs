//! Corrected offsets, logged durations and the first error. Times are in microseconds.

use crate::timeline::{build_lines, describe_spans, get_unmeasured_clock};
use insitu_formats::{EventReader, Format, FormatConfig, ReadState};
use insitu_model::record::{ClockCorrection, Line};
use insitu_model::timeline::{LoggedDuration, NodeClock, find_logged_duration, stitch_timeline};
use insitu_query::{Level, Resolution};
use std::ops::ControlFlow;
use std::sync::Arc;

/// The offsets in the order of the events that `build_lines` took.
fn list_offsets(mut lines: Vec<Line>) -> Vec<i64> {
    lines.sort_by_key(|line| line.position);
    lines.iter().map(|line| line.placement.offset).collect()
}

#[test]
fn an_unmeasured_node_moves_by_the_least_that_fits_its_spans() {
    for (child_start, expected_start) in [(-300_000, 0), (400_000, 70_000), (20_000, 20_000)] {
        let events = [
            ("x", 0, "a", ""),
            ("y", child_start, "b", "a"),
            ("y", child_start + 30_000, "b", "a"),
            ("x", 100_000, "a", ""),
        ];
        let (lines, spans) = stitch_timeline(build_lines(&events), &get_unmeasured_clock);
        assert_eq!(lines[1].key.time, child_start);
        assert_eq!(
            list_offsets(lines),
            [0, expected_start, expected_start + 30_000, 100_000]
        );
        assert_eq!(
            (spans[1].offset, spans[1].duration),
            (expected_start, Some(30_000))
        );
        let is_shifted = child_start != expected_start;
        assert_eq!(
            spans[1].correction,
            is_shifted.then_some(ClockCorrection::Inferred)
        );
    }
}

#[test]
fn a_child_beyond_the_skew_bound_is_asynchronous() {
    let events = [
        ("x", 0, "a", ""),
        ("x", 9_000, "a", ""),
        ("y", 2_000_000, "b", "a"),
    ];
    let (lines, spans) = stitch_timeline(build_lines(&events), &get_unmeasured_clock);
    assert_eq!(list_offsets(lines), [0, 9_000, 2_000_000]);
    assert_eq!((spans[1].duration, spans[1].correction), (None, None));
}

#[test]
fn a_measured_clock_is_trusted() {
    let events = [
        ("x", 0, "a", ""),
        ("x", 9_000, "a", ""),
        ("y", -150_000, "b", "a"),
    ];
    let get_clock = |node: &str, _| {
        let offset = if node == "y" { -200_000 } else { 40 };
        NodeClock::new(Some((offset - 300, offset + 300)), true, 500_000)
    };
    let (lines, spans) = stitch_timeline(build_lines(&events), &get_clock);
    assert_eq!(list_offsets(lines), [0, 9_000, 50_000]);
    let corrections = Vec::from_iter(spans.iter().map(|span| span.correction));
    assert_eq!(corrections, [None, Some(ClockCorrection::Measured)]);
}

#[test]
fn a_whole_second_timestamp_does_not_stretch_a_request() {
    let events = [
        ("proxy", 0, "", ""),
        ("app", 700_000, "a", ""),
        ("app", 710_000, "a", ""),
    ];
    let mut lines = build_lines(&events);
    let proxy_line = lines.last_mut().unwrap();
    proxy_line.resolution = Resolution::Second;
    proxy_line.duration = Some(LoggedDuration {
        length: 16_000,
        starts_at_event: false,
        is_from_proxy: true,
    });
    let (lines, spans) = stitch_timeline(lines, &get_unmeasured_clock);
    assert_eq!(list_offsets(lines), [16_000, 3_000, 13_000]);
    assert_eq!(describe_spans(&spans), "-0 a1?");
    assert_eq!((spans[0].offset, spans[0].duration), (0, Some(16_000)));
}

#[test]
fn a_callee_that_logs_its_callers_span_id_is_its_child() {
    let events = [
        ("x", 0, "a", ""),
        ("x", 10, "b", "a"),
        ("w", 20, "b", "a"),
        ("z", 30, "c", "b"),
        ("w", 80, "b", "a"),
        ("x", 99, "a", ""),
    ];
    let (_, spans) = stitch_timeline(build_lines(&events), &get_unmeasured_clock);
    assert_eq!(describe_spans(&spans), "a0 b1 b2 c3");
    assert_eq!(
        Vec::from_iter(spans.iter().map(|span| span.node.as_str())),
        ["x", "x", "w", "z"]
    );
}

#[test]
fn a_skewed_span_whose_parent_never_logs_nests_in_the_request() {
    let events = [
        ("x", 0, "a", ""),
        ("x", 60_000, "a", ""),
        ("y", -90_000, "c", "client"),
    ];
    let (lines, spans) = stitch_timeline(build_lines(&events), &get_unmeasured_clock);
    assert_eq!(describe_spans(&spans), "a0 c1?");
    assert_eq!(list_offsets(lines), [0, 60_000, 0]);
}

#[test]
fn a_callees_error_is_first_unless_its_callers_is_certainly_earlier() {
    for (callee_time, expected_node) in [(-10_000, "z"), (300_000, "z"), (900_000, "x")] {
        // The span in between has no error, and the callee is too long to fit into it.
        let events = [
            ("x", -2_000_000, "a", ""),
            ("x", 0, "a", ""),
            ("y", -1_900_000, "b", "a"),
            ("z", -1_800_000, "c", "b"),
            ("z", callee_time, "c", "b"),
        ];
        let mut lines = build_lines(&events);
        for line in lines
            .iter_mut()
            .filter(|line| [1, 4].contains(&line.position))
        {
            line.level = Some(Level::Error);
        }
        let (lines, _) = stitch_timeline(lines, &get_unmeasured_clock);
        let first_errors = lines.iter().filter(|line| line.placement.is_first_error);
        assert_eq!(
            Vec::from_iter(first_errors.map(|line| &line.key.node)),
            [expected_node]
        );
    }
}

#[test]
fn durations_are_read_only_with_a_known_unit() {
    let access = r#"10.0.0.1 - - [02/Feb/2026:08:00:00 +0000] "GET / HTTP/1.1" 200 5 "-" "curl""#;
    let cases = [
        (r#"{"msg":"done","duration_ms":12.5}"#, Some(12_500)),
        (
            r#"{"msg":"done","responseTime":7,"elapsedMillis":3}"#,
            Some(7_000),
        ),
        (r#"{"msg":"done","latency":"1.5s"}"#, Some(1_500_000)),
        (r#"{"msg":"done","elapsed":0.25}"#, None),
        (r#"{"msg":"done","duration_days":2}"#, None),
        ("level=info msg=done took=350µs", Some(350)),
        ("level=info msg=done duration=1m30s", Some(90_000_000)),
        ("level=info msg=done elapsed=2m0s", Some(120_000_000)),
        ("level=info msg=leased duration=30m0s", None),
        ("level=info msg=booked duration_minutes=30", None),
        ("level=info msg=done duration=60s", Some(60_000_000)),
        ("level=info msg=done duration_ns=2.5e+09", Some(2_500_000)),
        ("level=info msg=done elapsed_ms=12,250", Some(12_250_000)),
        ("level=info msg=done took=2,5s", Some(2_500_000)),
        ("level=info msg=done latency_usec=7", Some(7)),
        (r#"{"msg":"done","elapsed":"PT1M2.5S"}"#, Some(62_500_000)),
        (r#"{"httpRequest":{"latency":"0.5s"}}"#, Some(500_000)),
        (r#"{"msg":"done","video":{"duration":"9s"}}"#, None),
        ("2026-02-02 08:00:00 INFO took 1m5.2s.", Some(65_200_000)),
        ("2026-02-02 08:00:00 INFO took 5 ms, 2 rows", Some(5_000)),
        ("2026-02-02 08:00:00 INFO took 1m 5s", Some(65_000_000)),
        (
            r#"{"requestTime":"17:19:43.120","duration_ms":40}"#,
            Some(40_000),
        ),
        (r#"{"msg":"played","duration":"00:03:25"}"#, None),
        (
            "level=info msg=played duration=3m25s elapsed_ms=40",
            Some(40_000),
        ),
        ("level=info msg=leased duration=23h59m59.9s", None),
        (r#"{"msg":"done","Elapsed":"00:00:02.5"}"#, Some(2_500_000)),
        ("2026-02-02 08:00:00 INFO took 1 second", Some(1_000_000)),
        ("2026-02-02 08:00:00 INFO took 512m of heap", None),
        (&format!("{access} rt=0.016"), Some(16_000)),
        (
            "2026-02-02 08:00:00.120 UTC [77] LOG:  duration: 41.250 ms  statement: SELECT 1",
            Some(41_250),
        ),
        ("2026-02-02 08:00:00,120 INFO took 3 samples", None),
        (r#"{"msg":"done","grpc.time_ms":2500.5}"#, Some(2_500_500)),
        (r#"{"latency":2500,"latency_human":"2.5µs"}"#, Some(3)),
        (
            "level=info msg=close time.busy=2ms time.idle=1.5s",
            Some(1_502_000),
        ),
        (
            "INFO Completed 503 Service Unavailable in 2500ms (Views: 1ms)",
            Some(2_500_000),
        ),
        ("INFO HTTP GET / responded 200 in 12.5000 ms", Some(12_500)),
        (
            "INFO Task shop.mail[7] succeeded in 2.5s: None",
            Some(2_500_000),
        ),
        ("INFO the job will be done in 30s", None),
        ("WARN failed, retrying in 30s", None),
        ("INFO finished in 3 regions", None),
        ("level=info msg=done time-taken=5.250", Some(5_250_000)),
        ("level=info msg=done time-taken=5", Some(5_000)),
        ("level=info msg=done rt=250 rt_ms=250", Some(250_000)),
    ];
    let format = Arc::new(Format::new(&FormatConfig::default()).unwrap());
    for (text, expected_length) in cases {
        let mut lengths = Vec::new();
        let mut reader = EventReader::new(format.clone(), 0, ReadState::default());
        reader.read(text.as_bytes(), true, |event| {
            lengths.push(find_logged_duration(event).map(|duration| duration.length));
            ControlFlow::Continue(())
        });
        assert_eq!(lengths, [expected_length], "{text}");
    }
}

#[test]
fn a_proxys_request_has_one_start_under_any_header() {
    let format = Arc::new(Format::new(&FormatConfig::default()).unwrap());
    let start: jiff::Timestamp = "2026-10-01T10:00:00.505Z".parse().unwrap();
    for line in [
        r#"10.0.0.7:57076 [01/Oct/2026:10:00:00.505] www app/app-1 0/0/0/4000/4001 200 198 - - ---- 11/11/10/10/0 0/0 "GET / HTTP/1.1""#,
        r#"[2026-10-01T10:00:00.505Z] "POST / HTTP/2" 204 - 154 0 4001 100 "10.0.35.28" "curl" "-" "locations" "10.0.2.1:80""#,
        r#"{"start_time":"2026-10-01T10:00:00.505Z","duration_ms":4001}"#,
    ] {
        for header in [
            "",
            "2026-10-01T10:00:04.506Z edge proxy[1540]: ",
            "<134>1 2026-10-01T10:00:04.506Z edge proxy 1540 - - ",
            "2026-10-01T10:00:04.506Z stdout F ",
        ] {
            let text = format!("{header}{line}");
            let mut starts = Vec::new();
            let mut reader = EventReader::new(format.clone(), 0, ReadState::default());
            reader.read(text.as_bytes(), true, |event| {
                let duration = find_logged_duration(event);
                starts.push(duration.map(|duration| duration.get_range(event.time).0));
                ControlFlow::Continue(())
            });
            assert_eq!(starts, [Some(start.as_microsecond())], "{text}");
        }
    }
}

#[test]
fn only_a_duration_column_dates_a_line_at_its_start() {
    let format = Arc::new(Format::new(&FormatConfig::default()).unwrap());
    let apache = r#"10.0.0.7 - - [01/Oct/2026:10:00:02 +0000] "GET / HTTP/1.1" 200 12 "-" "curl""#;
    let envoy = r#"[2026-10-01T10:00:00.505Z] "GET /?duration_ms=5 HTTP/2" 204 - 154 0 2000 100 "-" "curl" "-" "shop" "10.0.2.1:80""#;
    for (line, expected) in [(apache, false), (envoy, true)] {
        for pair in ["duration_ms=2000", r#"duration_ms="2000""#] {
            let text = format!("{line} {pair}");
            let mut datings = Vec::new();
            let mut reader = EventReader::new(format.clone(), 0, ReadState::default());
            reader.read(text.as_bytes(), true, |event| {
                datings.push(find_logged_duration(event).map(|duration| duration.starts_at_event));
                ControlFlow::Continue(())
            });
            assert_eq!(datings, [Some(expected)], "{text}");
        }
    }
}

/// Both measurements are right for a clock that is 100.5 ms ahead.
#[test]
#[should_panic(expected = "the order depends on the measurement")]
fn known_issue_1156_near_events_of_two_nodes_have_one_order() {
    let events = [("x", 0, "a", ""), ("y", 100_500, "b", "")];
    let orders = [(100_200, 100_600), (100_400, 100_800)].map(|bounds| {
        let get_clock = |node: &str, _| {
            NodeClock::new(
                Some(if node == "y" { bounds } else { (0, 0) }),
                true,
                500_000,
            )
        };
        let (lines, _) = stitch_timeline(build_lines(&events), &get_clock);
        Vec::from_iter(lines.iter().map(|line| line.key.time))
    });
    assert_eq!(orders[0], orders[1], "the order depends on the measurement");
}

#[test]
fn a_duration_with_an_ambiguous_comma_has_two_readings() {
    let format = Arc::new(Format::new(&FormatConfig::default()).unwrap());
    for (line, expected) in [
        ("level=info msg=done took=1,250ms", Some([1_250, 1_250_000])),
        ("INFO the query took 12,500 ms", Some([12_500, 12_500_000])),
        (
            "level=info msg=done took=1,250ms elapsed=2s",
            Some([2_000_000; 2]),
        ),
        ("level=info msg=done took=1,250.5ms", None),
        ("level=info msg=done elapsed_ms=12,250", None),
    ] {
        let mut reader = EventReader::new(format.clone(), 0, ReadState::default());
        reader.read(line.as_bytes(), true, |event| {
            assert_eq!(
                insitu_model::timeline::find_duration_readings(event),
                expected,
                "{line}"
            );
            ControlFlow::Continue(())
        });
    }
}
