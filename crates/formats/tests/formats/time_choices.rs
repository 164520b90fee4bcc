//! Which timestamp of a line is the event's own, and when that is undecided.

use crate::support::{make_config, parse_time, read_with};
use insitu_formats::{EventReader, Format, FormatConfig, ReadState, Reading, TimeSource};
use std::ops::ControlFlow;

const MODIFIED: &str = "2026-11-02T00:00:00Z";

fn format_time(time: i64) -> String {
    let time = jiff::Timestamp::from_microsecond(time).unwrap().to_string();
    let time = time.trim_start_matches("2026-10-30T");
    time.trim_start_matches("2026-11-01T").replace('Z', "")
}

/// The time in UTC of each event, without the usual dates. `-` is no timestamp, and `|` precedes another reading.
fn list_times_with(config: &FormatConfig, modified: &str, lines: &[&str]) -> Vec<String> {
    let log = lines.join("\n") + "\n";
    read_with(config, modified, &log);
    let format = Format::new(config).unwrap().for_file(log.as_bytes());
    let mut times = Vec::new();
    let mut reader = EventReader::new(format, parse_time(modified), ReadState::default());
    reader.read(log.as_bytes(), true, |event| {
        let mut text = match event.time_source {
            TimeSource::Own => format_time(event.time),
            _ => "-".to_owned(),
        };
        for alternative in event.alternatives {
            if let Reading::Time(time) = alternative.reading {
                text += &format!("|{}", format_time(time));
            }
        }
        times.push(text);
        ControlFlow::Continue(())
    });
    times
}

fn list_times(lines: &[&str]) -> Vec<String> {
    list_times_with(&make_config("UTC"), MODIFIED, lines)
}

#[test]
fn a_date_after_a_label_dates_no_line() {
    let record = r#"{"time":"2026-10-30T10:00:01Z","level":"info","msg":"fetching"}"#;
    let pairs = "ts=2026-10-30T10:00:01Z level=info msg=fetching";
    for mention in [
        "Last-Modified: Tue, 04 Mar 2025 09:00:00 GMT",
        "Expires: Fri, 30 Oct 2026 11:00:00 GMT",
        "< Date: Tue, 04 Mar 2025 09:00:00 GMT",
        "X-RateLimit-Reset: 2026-10-30T10:30:00Z",
        "Date:   Tue Mar 4 09:00:00 2025 +0100",
        "renewal_date: 2027-01-01 00:00:00",
        "invoice 2026-08-01 09:00:00 is overdue",
    ] {
        for own in [record, pairs] {
            let times = list_times(&[own, mention, "Segmentation fault", own]);
            let own_times = Vec::from_iter(times.iter().filter(|time| *time != "-"));
            assert_eq!(own_times, ["10:00:01"; 2], "{own} {mention}");
        }
    }
}

#[test]
fn a_date_in_a_message_dates_no_line_of_a_log_without_timestamps() {
    for [plain, mention] in [
        [
            "ERROR:billing:refused",
            "WARNING:billing:invoice 2026-08-01 09:00:00 is overdue",
        ],
        [
            "ERROR:a.b:refused",
            "WARNING:a.b:job-7: 2026-08-01 09:00:00 has passed",
        ],
        [
            "INFO:     Started",
            "WARNING:  invoice 2026-08-01 09:00:00 is overdue",
        ],
        [
            "[warn] refused",
            "[warn] invoice 2026-08-01 09:00:00 is overdue",
        ],
        [
            "HTTP/1.1 200 OK",
            "Last-Modified: Tue, 04 Mar 2025 09:00:00 GMT",
        ],
    ] {
        let times = list_times(&[plain, mention, plain]);
        assert!(times.iter().all(|time| time == "-"), "{mention}: {times:?}");
    }
}

#[test]
fn a_timestamp_after_a_prefix_of_its_logger_is_the_events_own() {
    let record = r#"{"time":"2026-10-30T09:00:00Z","level":"info","msg":"a"}"#;
    for line in [
        "worker 2026/10/30 10:00:00 started",
        "web-1: 2026-10-30 10:00:00 started",
        "INFO:root:2026-10-30 10:00:00 started",
        "INFO:root 2026-10-30 10:00:00 started",
    ] {
        assert_eq!(
            list_times(&[record, line]),
            ["09:00:00", "10:00:00"],
            "{line}"
        );
    }
    for line in [
        "INFO:app:run 2026-10-30 10:00:00 started",
        "Started: 2026-10-30 10:00:00",
    ] {
        assert_eq!(list_times(&[line, line]), ["10:00:00"; 2], "{line}");
    }
}

#[test]
fn a_time_with_a_zone_outranks_the_same_instant_without_one() {
    for line in [
        r#"{"time":"2026-10-30 19:00:02","@timestamp":"2026-10-30T10:00:02.100Z","message":"a"}"#,
        r#"{"asctime":"2026-10-30 15:30:02,100","created":1793354402.1004,"message":"a"}"#,
        r#"{"timestamp":"2026-10-30 06:00:02.100","timeMillis":1793354402100,"message":"a"}"#,
        r#"time="2026-10-30 11:00:02.100" ts=2026-10-30T10:00:02Z msg=a"#,
    ] {
        for time in list_times(&[line; 40]) {
            assert!(time.starts_with("10:00:02.1"), "{line}: {time}");
        }
    }
    let usual = r#"{"time":"2026-10-30 10:00:00","msg":"a"}"#;
    let payload = r#"{"time":"2026-10-30 10:00:01","ts":"2026-10-30T09:00:01Z","msg":"a"}"#;
    assert_eq!(list_times(&[usual, usual, payload])[2], "10:00:01|09:00:01");
}

#[test]
fn half_of_the_day_counts_if_the_first_lines_have_a_24_hour_clock() {
    for [first, last] in [
        [
            "Fri Oct 30 03:00:02 UTC 2026",
            "Fri Oct 30 01:00:02 PM UTC 2026",
        ],
        ["Fri Oct 30 03:00:02 2026", "Fri Oct 30 01:00:02 PM 2026"],
        [
            "Fri 30 Oct 2026 03:00:02 UTC",
            "Fri 30 Oct 2026 01:00:02 PM UTC",
        ],
        [
            "2026-10-30 03:00:02 +00:00",
            "2026-10-30 01:00:02 PM +00:00",
        ],
        ["10/30/2026 03:00:02", "10/30/2026 01:00:02 PM"],
        ["Oct 30, 2026 03:00:02", "Oct 30, 2026 01:00:02 PM"],
    ] {
        let [first, last] = [first, last].map(|time| format!("{time} backup started"));
        assert_eq!(
            list_times(&[&first, &first, &last])[2],
            "13:00:02",
            "{last}"
        );
    }
    let lines = [
        "Oct 30 03:00:02 started",
        "Oct 30 03:00:02 ready",
        "Oct 30 03:00:02 PM: suspend",
    ];
    assert_eq!(list_times(&lines)[2], "03:00:02");
}

#[test]
fn every_iana_name_is_a_zone() {
    let time: jiff::Timestamp = "2026-10-30T10:00:05Z".parse().unwrap();
    let names = "US/Eastern Canada/Pacific Brazil/East Etc/GMT+5 Etc/UTC Antarctica/Troll Chile/Continental \
                 America/Port-au-Prince Japan PRC GB-Eire W-SU EST5EDT";
    for name in names.split(' ') {
        // Some systems have the older names in a package of their own.
        let Ok(local) = time.in_tz(name) else {
            continue;
        };
        for form in [
            "[%d-%b-%Y %T ZONE] PHP Warning:  a",
            "[%F %T ZONE] app.ERROR: a",
            "%F %T ZONE INFO a",
        ] {
            if name.contains('/') || form.starts_with('[') {
                let line = local.strftime(form).to_string().replace("ZONE", name);
                assert_eq!(list_times(&[&line]), ["10:00:05"], "{line}");
            }
        }
    }
    assert_eq!(
        list_times(&["2026-10-30 10:00:05 Japan office is offline"]),
        ["10:00:05"]
    );
}

/// New York's clocks go back from 02:00 to 01:00 at 06:00 UTC.
fn list_repeated_times(modified: &str, local_times: &str) -> String {
    let format_line = |time| format!("2026-11-01 {time} INFO served");
    let lines = Vec::from_iter(local_times.split(' ').map(format_line));
    let lines = Vec::from_iter(lines.iter().map(String::as_str));
    list_times_with(&make_config("America/New_York"), modified, &lines).join(" ")
}

#[test]
fn a_late_line_does_not_start_the_second_pass_of_the_repeated_hour() {
    for (local_times, expected) in [
        (
            "01:10:30 01:10:00 01:30:00 01:59:00 01:01:00 02:00:00",
            "05:10:30 05:10:00 05:30:00 05:59:00 06:01:00 07:00:00",
        ),
        (
            "01:59:50 01:00:10 01:59:40 01:00:20 01:45:00 01:35:00",
            "05:59:50 06:00:10 05:59:40 06:00:20 06:45:00 06:35:00",
        ),
        (
            "01:30:00 01:15:00 01:30:05",
            "05:30:00 05:15:00|06:15:00 05:30:05",
        ),
        (
            "01:30:00 01:15:00 01:50:00",
            "05:30:00 05:15:00|06:15:00 05:50:00|06:50:00",
        ),
        (
            "00:00:40 01:00:00 01:00:40 01:00:01",
            "04:00:40 05:00:00 05:00:40|06:00:40 06:00:01",
        ),
        (
            "00:10:00 01:10:30 01:10:00",
            "04:10:00 05:10:30 05:10:00|06:10:00",
        ),
    ] {
        assert_eq!(list_repeated_times(MODIFIED, local_times), expected);
    }
}

#[test]
fn a_line_after_a_long_pause_may_be_in_either_pass_that_precedes_the_last_write() {
    let local_times = "00:10:00 01:30:00 01:31:00 02:00:00";
    assert_eq!(
        list_repeated_times(MODIFIED, local_times),
        "04:10:00 05:30:00|06:30:00 05:31:00|06:31:00 07:00:00"
    );
    assert_eq!(
        list_repeated_times("2026-11-01T05:30:00Z", "00:10:00 01:30:00"),
        "04:10:00 05:30:00"
    );
}

const ZEROLOG: &str = r#"{"level":"info","time":"2026-10-30T10:00:00Z","message":"a"}"#;

#[test]
fn a_time_far_from_the_previous_event_is_undecided_if_another_field_is_not() {
    for (own, payload, expected) in [
        (
            "10:00:01",
            "2020-01-01T00:00:00",
            "2020-01-01T00:00:00|10:00:01",
        ),
        ("10:00:01", "2026-10-30T15:00:00", "15:00:00|10:00:01"),
        (
            "15:00:00",
            "2020-01-01T00:00:00",
            "2020-01-01T00:00:00|15:00:00",
        ),
    ] {
        let line = format!(
            r#"{{"level":"info","ts":"2026-10-30T{own}Z","time":"{payload}Z","message":"b"}}"#
        );
        let lines = [&[ZEROLOG; 5][..], &[line.as_str(); 40]].concat();
        assert_eq!(list_times(&lines)[5..], [expected; 40]);
        let config = FormatConfig {
            fields: [("time".to_owned(), "ts".to_owned())].into(),
            ..make_config("UTC")
        };
        assert_eq!(list_times_with(&config, MODIFIED, &lines)[5..], [own; 40]);
    }
}

#[test]
fn a_record_with_the_time_names_of_two_loggers_is_undecided() {
    let other_logger = r#"{"level":"info","ts":"2026-10-30T10:00:00Z","message":"a"}"#;
    let both = r#"{"level":"info","ts":"2026-10-30T10:00:01Z","time":"2026-10-30T10:00:05Z","message":"b"}"#;
    let times = list_times(&[ZEROLOG, ZEROLOG, other_logger, ZEROLOG, both]);
    assert_eq!(times[4], "10:00:05|10:00:01");
}

#[test]
fn a_payload_far_from_the_previous_event_leaves_the_time_decided() {
    for own in ["10:00:01", "15:00:00"] {
        let line = format!(
            r#"{{"level":"info","ts":1600000000,"time":"2026-10-30T{own}Z","message":"b"}}"#
        );
        assert_eq!(list_times(&[ZEROLOG, ZEROLOG, &line])[2], own);
    }
}

#[test]
fn a_first_record_is_undecided_unless_the_sample_confirms_its_time_field() {
    const FIRST: &str =
        r#"{"date":"2026-10-30T10:00:00Z","time":"2026-10-30T15:00:00Z","msg":"a"}"#;
    assert_eq!(list_times(&[FIRST]), ["15:00:00|10:00:00"]);
    let pair = r#"INFO paid time=2026-10-30T10:00:00Z {"timestamp":"2026-10-30T15:00:00Z"}"#;
    assert_eq!(list_times(&[pair]), ["15:00:00|10:00:00"]);
    let config = FormatConfig {
        fields: [("time".to_owned(), "date".to_owned())].into(),
        ..make_config("UTC")
    };
    assert_eq!(list_times_with(&config, MODIFIED, &[FIRST]), ["10:00:00"]);
    for second in [
        r#"{"time":"2026-10-30T18:00:00Z","msg":"a"}"#,
        r#"{"date":"2020-01-01T00:00:00Z","time":"2026-10-30T15:00:01Z","msg":"a"}"#,
    ] {
        assert_eq!(list_times(&[FIRST, second])[0], "15:00:00");
    }
}

/// The assumption of `docs/promises.md`. The last line is go-kit's with a payload's `time`, or zerolog's with a payload's `ts`.
#[test]
fn a_time_within_an_hour_of_the_previous_event_counts_until_the_source_names_another_field() {
    let line = r#"{"level":"info","ts":"2026-10-30T10:00:01Z","time":"2026-10-30T10:30:00Z","message":"b"}"#;
    let lines = [ZEROLOG, ZEROLOG, line];
    assert_eq!(list_times(&lines)[2], "10:30:00");
    for (name, expected) in [("ts", "10:00:01"), ("time", "10:30:00")] {
        let config = FormatConfig {
            fields: [("time".to_owned(), name.to_owned())].into(),
            ..make_config("UTC")
        };
        assert_eq!(list_times_with(&config, MODIFIED, &lines)[2], expected);
    }
}

#[test]
fn a_record_in_a_syslog_line_is_undecided_if_the_header_has_another_time() {
    let config = FormatConfig {
        fields: [("time".to_owned(), "time".to_owned())].into(),
        ..make_config("UTC")
    };
    for header in [
        "Oct 30 10:00:00",
        "2026-10-30T10:00:00Z",
        "<14>Oct 30 10:00:00",
    ] {
        for record in [
            r#"{"level":"info","time":"2026-10-30TVALUEZ","msg":"paid"}"#,
            r#"{"time":"2026-10-30TVALUEZ","message":"paid"}"#,
            "level=info time=2026-10-30TVALUEZ msg=paid",
        ] {
            let format_line =
                |time| format!("{header} web1 shop[8]: {}", record.replace("VALUE", time));
            let (usual, other) = (format_line("09:59:05"), format_line("09:58:55"));
            let lines = [&[usual.as_str(); 40][..], &[other.as_str(); 2]].concat();
            let times = list_times(&lines);
            assert_eq!(times[..40], ["09:59:05"; 40], "{usual}");
            assert_eq!(times[40..], ["09:58:55|10:00:00"; 2], "{other}");
            assert_eq!(list_times_with(&config, MODIFIED, &lines)[41], "09:58:55");
        }
    }
    // The header is in the host's zone, which the source does not state.
    let line = r#"Oct 30 12:00:01 web1 shop[8]: {"level":"info","time":"2026-10-30T10:00:00Z","msg":"paid"}"#;
    assert_eq!(list_times(&[line]), ["10:00:00"]);
}

/// Bug 1744.
#[test]
fn tai_label_counts_leap_seconds_if_the_timestamps_after_it_show_that() {
    for (lead, local_time) in [(10, "10:00:01"), (37, "10:00:01"), (37, "15:30:01")] {
        let label = format!("@{:016x}00000000", (1u64 << 62) + 1_793_354_401 + lead);
        let record = format!("{label} 2026-10-30 {local_time} WARN retrying");
        let times = list_times(&[&record, &format!("{label} INFO stopped")]);
        assert_eq!(times, ["10:00:01"; 2], "{record}");
    }
}

/// Bug 1774.
#[test]
fn long_name_of_a_zone_counts_unless_it_starts_a_sentence() {
    for (line, expected) in [
        (
            "<Oct 30, 2026 3:00:05 AM Pacific Daylight Time> <Error> stuck",
            "10:00:05",
        ),
        (
            "<Oct 30, 2026 6:00:05 PM China Standard Time> <Error> stuck",
            "10:00:05",
        ),
        (
            "2026-10-30 11:00:05 Central European Standard Time ERROR stuck",
            "10:00:05",
        ),
        (
            "2026-10-30 10:00:05 Pacific Daylight Time ends on Sunday",
            "10:00:05",
        ),
        (
            "2026-10-30 10:00:05 Pacific Daylight Timer: stopped",
            "10:00:05",
        ),
    ] {
        assert_eq!(list_times(&[line]), [expected], "{line}");
    }
}

/// Bug 1775.
#[test]
fn date_that_is_the_value_of_a_last_pair_dates_no_line() {
    let record = r#"{"time":"2026-10-30T10:00:01Z","level":"info","msg":"checking"}"#;
    for (line, expected) in [
        ("notAfter=Mar  4 09:00:00 2026 GMT", "-"),
        ("notBefore=Mar 14 09:00:00 2026 GMT", "-"),
        ("pid=7 10:00:02 worker started", "10:00:02"),
    ] {
        assert_eq!(
            list_times(&[record, line]),
            ["10:00:01", expected],
            "{line}"
        );
    }
}

/// Bug 1776.
#[test]
fn read_time_of_a_shipper_supplies_the_zone_if_most_records_have_it() {
    let shipped = r#"{"date":1793354403.1,"event":"slow","timestamp":"2026-10-30 03:00:03"}"#;
    let list_times = |lines: &[&str]| list_times_with(&FormatConfig::default(), MODIFIED, lines);
    assert_eq!(list_times(&[shipped; 3]), ["10:00:03"; 3]);
    let local_time = &list_times(&[r#"{"timestamp":"2026-10-30 02:00:03"}"#])[0];
    let shipped = &shipped.replace("03:00:03", "02:00:03");
    let payload = r#"{"date":1793350000.1,"event":"slow","timestamp":"2026-10-30 03:00:03"}"#;
    assert_eq!(
        list_times(&[payload, payload, payload, shipped])[3],
        *local_time
    );
}

/// Bug 2501.
#[test]
fn time_of_a_payload_supplies_no_zone() {
    let (configured, unconfigured) = (make_config("UTC"), FormatConfig::default());
    for (name, config) in [
        ("date", &configured),
        ("start_time", &configured),
        ("start_time", &unconfigured),
        ("end_time", &unconfigured),
        ("created", &unconfigured),
    ] {
        let own = r#""event":"failed","timestamp":"2026-10-30 10:00:03"}"#;
        let expected = list_times_with(config, MODIFIED, &[&*format!("{{{own}"); 3]);
        for lead in [-86_400, -3600, -900, 900, 3600] {
            let record = format!(r#"{{"{name}":{}.123456,{own}"#, 1_793_354_403 + lead);
            let times = list_times_with(config, MODIFIED, &[&*record; 3]);
            assert_eq!(times, expected, "{record}");
        }
    }
}

/// Bug 2504.
#[test]
fn long_name_of_a_standard_time_follows_the_daylight_saving_of_the_source() {
    for (local_time, zone, expected) in [
        (
            "07-15 12:00:00 Central European Time",
            "Europe/Berlin",
            "07-15T10",
        ),
        (
            "01-15 12:00:00 Central European Time",
            "Europe/Berlin",
            "01-15T11",
        ),
        (
            "07-15 12:00:00 Central European Time",
            "Africa/Algiers",
            "07-15T11",
        ),
        (
            "07-15 12:00:00 Central European Summer Time",
            "Europe/Helsinki",
            "07-15T10",
        ),
        (
            "07-15 12:00:00 Pacific Standard Time",
            "America/Los_Angeles",
            "07-15T19",
        ),
        (
            "07-15 12:00:00 Mountain Standard Time",
            "America/Phoenix",
            "07-15T19",
        ),
        (
            "07-15 12:00:00 Central Daylight Time",
            "America/New_York",
            "07-15T17",
        ),
        (
            "07-15 12:00:00 Greenwich Mean Time",
            "Europe/London",
            "07-15T12",
        ),
        (
            "07-15 12:00:00 China Standard Time",
            "Europe/Berlin",
            "07-15T04",
        ),
        (
            "07-15 12:00:00 Arabian Standard Time",
            "Asia/Dubai",
            "07-15T08",
        ),
        (
            "07-15 12:00:00 Arabian Standard Time",
            "Asia/Riyadh",
            "07-15T09",
        ),
        (
            "03-08 01:00:00 Pacific Standard Time",
            "America/Los_Angeles",
            "03-08T09",
        ),
        (
            "10-25 02:00:00 Central European Standard Time",
            "Europe/Berlin",
            "10-25T01",
        ),
    ] {
        let line = format!("2026-{local_time} ERROR stuck");
        let times = list_times_with(&make_config(zone), MODIFIED, &[&line]);
        assert_eq!(
            times,
            [format!("2026-{expected}:00:00")],
            "{line} in {zone}"
        );
    }
}

#[test]
#[should_panic(expected = "the label is 27 s ahead")]
fn known_issue_2452_tai_label_is_not_after_the_modification_time() {
    let line = format!("@{:016x}00000000 stopped", (1u64 << 62) + 1_793_354_438);
    let times = list_times_with(&make_config("UTC"), "2026-10-30T10:00:01Z", &[&line]);
    assert_eq!(times, ["10:00:01"], "the label is 27 s ahead");
}
