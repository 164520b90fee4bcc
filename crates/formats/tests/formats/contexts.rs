//! What a file's other lines and its path decide: zones, late timestamps, columns, services and records.

use crate::invariants::check_invariants;
use crate::support::{
    MODIFIED, TRACE, count_lines, expand_ids, get_field, list_values, make_config, make_format,
    parse_time, read_with,
};
use insitu_formats::{Format, find_path_fields};
use std::path::Path;

#[test]
fn the_first_word_of_a_message_is_no_zone() {
    let messages = [
        "-11 degrees",
        "+09 credits",
        "WEST gate",
        "PM review",
        "MET the target",
    ];
    let all_lines: String = messages
        .iter()
        .map(|message| format!("2024-03-05 10:00:00 {message}\n"))
        .collect();
    assert_eq!(list_values(&all_lines, "message"), messages);
    for line in all_lines.lines() {
        assert_eq!(
            list_values(line, "time"),
            ["2024-03-05T10:00:00Z"],
            "{line}"
        );
    }
    let log = "2024-03-05 10:00:00 started\n2024-03-05 10:00:00 PST file 7\n2024-03-05 10:00:00 ready\n2024-03-05 10:00:00 +1000 XP\n";
    assert_eq!(list_values(log, "time"), ["2024-03-05T10:00:00Z"; 4]);
}

#[test]
fn a_number_on_most_lines_is_no_zone() {
    for messages in [
        &["-1200 debit", "-1200 fee", "-1200 debit", "-1200"][..],
        &["-0500 debit", "-0500 fee", "-0500 tax", "closed"],
        &["+1000 credit", "+1000 bonus", "+1000 XP", "+1234 XP"],
        &["+1000 credit", "-1100 debit", "+0300 credit"],
    ] {
        let format_line = |message: &&str| format!("2024-03-05 10:00:00 {message}\n");
        let log = String::from_iter(messages.iter().map(format_line));
        let expected = vec!["2024-03-05T10:00:00Z"; messages.len()];
        assert_eq!(list_values(&log, "time"), expected, "{log}");
        assert!(list_values(&log, "message")[0].contains(&messages[0][1..]));
    }
    let log = "2024-03-05 10:00:00 -0500 [info]: a\n".repeat(4) + "2024-03-05 15:00:00 b\n";
    assert_eq!(list_values(&log, "time"), ["2024-03-05T15:00:00Z"; 5]);
}

#[test]
fn a_zone_that_every_line_has_counts() {
    for (suffix, hour) in [
        ("-03", 13),
        ("-0500", 15),
        ("WEST", 9),
        ("PM", 22),
        ("GMT+8", 2),
        ("(CET)", 9),
    ] {
        let log =
            format!("2024-03-05 10:00:00 {suffix} started\n2024-03-05 10:00:00 {suffix} ready\n");
        assert_eq!(
            list_values(&log, "time"),
            vec![format!("2024-03-05T{hour:02}:00:00Z"); 2],
            "{log}"
        );
    }
}

#[test]
fn a_configured_offset_from_utc_is_east() {
    for name in ["UTC+8", "gmt+08:00", "UTC +8", "+8", "+0800"] {
        let events = read_with(&make_config(name), MODIFIED, "2024-03-05 18:00:00 a");
        assert_eq!(
            get_field(&events[0], "time"),
            "2024-03-05T10:00:00Z",
            "{name}"
        );
    }
    for name in ["UTC+25", "UTC+8:00:00"] {
        assert!(Format::new(&make_config(name)).is_err(), "{name}");
    }
}

#[test]
fn punctuation_and_locales_do_not_shorten_a_timestamp() {
    for line in [
        "(Wed Mar  5 10:00:00 2003) a",
        "Wed Mar  5 10:00:00 2003, a",
        "Wed Mar  5 10:00:00 2003|a",
        "Wed Mar  5 10:00:00 XYT 2003 a",
        "[2003-03-05][10:00:00] a",
        "[2003-03-05] [10:00:00] a",
        "2003-03-05|10:00:00|a",
        "2003-03-05,10:00:00,a",
        "\"2003-03-05\",\"10:00:00\",\"a\"",
        "10:00:00 2003-03-05 a",
        "March 5th, 2003 at 10:00:00 a",
        "Mar-05-2003 10:00:00 a",
        "5. März 2003 10:00:00 a",
        "Mi, 05 Mär 2003 10:00:00 a",
        "mer. 5 mars 2003 10:00:00 a",
        "05-mrt-2003 10:00:00 a",
        "mar 05, 2003 10:00:00 a. m.",
        "5 марта 2003 10:00:00 a",
        "2003年3月5日 10:00:00 a",
        "2003-03-05\u{a0}10:00:00\u{2009}a",
        "web1 shop worker 2003-03-05 10:00:00 a",
        "INFO main 2003-03-05 10:00:00 a",
        "<7:2003-03-05 10:00:00> a",
    ] {
        assert_eq!(
            list_values(line, "time"),
            ["2003-03-05T10:00:00Z"],
            "{line}"
        );
    }
    for line in [
        "févr. 05 10:00:00 a b[1]: c",
        "2月  5 10:00:00 a b[1]: c",
        "Feb  5 10:00:00 2020-host b[1]: c",
    ] {
        assert_eq!(
            list_values(line, "time"),
            ["2024-02-05T10:00:00Z"],
            "{line}"
        );
    }
}

#[test]
fn a_late_timestamp_counts_only_if_most_lines_have_one() {
    let log =
        "ERROR disk is full [2024-03-05 10:00:00]\nINFO disk has room [2024-03-05 10:00:01]\n";
    assert_eq!(
        list_values(log, "time"),
        ["2024-03-05T10:00:00Z", "2024-03-05T10:00:01Z"]
    );
    assert_eq!(list_values(log, "level"), ["error", "info"]);
    assert!(list_values(log, "message")[0].starts_with("disk is full"));
    let log = "INFO started\nINFO loaded snapshot 2020-01-01 10:00:00\nINFO ready\n";
    assert_eq!(list_values(log, "time"), [MODIFIED; 3]);
}

#[test]
fn a_missing_year_survives_a_wrong_modification_time() {
    let read_time = |path: &str, modified: &str| {
        let format = make_format().with_path(Path::new(path));
        get_field(
            &check_invariants(
                &format,
                parse_time(modified),
                b"Mar  5 10:00:00 a b: c\n",
                7,
            )[0],
            "time",
        )
    };
    for (path, modified, year) in [
        ("/log/syslog", "2024-01-20T00:00:00Z", 2024),
        ("/log/syslog", "2024-11-20T00:00:00Z", 2024),
        ("/log/syslog-20210306.gz", "2024-11-20T00:00:00Z", 2021),
        ("/log/2021/03/05/syslog", "2024-11-20T00:00:00Z", 2021),
        ("/log/started-2021-03-01.log", "2024-03-05T11:00:00Z", 2024),
        (
            "/releases/20210305120000/syslog",
            "2024-11-20T00:00:00Z",
            2024,
        ),
    ] {
        assert_eq!(
            read_time(path, modified),
            format!("{year}-03-05T10:00:00Z"),
            "{path}"
        );
    }
}

#[test]
fn a_header_names_the_columns() {
    let log = "#Fields: date time c-ip cs-uri-query sc-status\n2024-03-05 10:00:00 192.0.2.1 trace_id=TRACE_ID 500\n\
               #Fields: date time sc-status cs-uri-query c-ip\n2024-03-05 10:00:01 404 - 192.0.2.2\n";
    let mut events = read_with(&make_config("Asia/Tokyo"), MODIFIED, expand_ids(log));
    events.retain(|event| event.raw.starts_with(b"2024"));
    let describe = |event| {
        ["time", "status", "c-ip", "trace_id"]
            .map(|name| get_field(event, name))
            .join(" ")
    };
    assert_eq!(
        events.iter().map(describe).collect::<Vec<_>>(),
        [
            "2024-03-05T10:00:00Z 500 192.0.2.1 -",
            "2024-03-05T10:00:01Z 404 192.0.2.2 -"
        ]
    );
    let log = "#Version: 1.0\n#Fields: date time sc-status x-edge-request-id\n2024-03-05\t10:00:00\t502\tSOX4xwn4XV6Q4rgb7XiVGOHms\n";
    assert_eq!(
        list_values(log, "request").last().unwrap(),
        "SOX4xwn4XV6Q4rgb7XiVGOHms"
    );
    let log = "level;message;trace_id;timestamp\nwarn;\"a; b\";TRACE_ID;2024-03-05T10:00:00Z\n";
    for (name, expected) in [
        ("level", "warn"),
        ("message", "a; b"),
        ("trace_id", TRACE),
        ("time", "2024-03-05T10:00:00Z"),
    ] {
        assert_eq!(list_values(log, name)[1], expected);
    }
}

#[test]
fn a_row_may_have_a_line_break_and_a_last_separator() {
    let log = "time,message,level,\n2024-03-05 10:00:00,\"a\nb\",warn,\n";
    assert_eq!(list_values(log, "level"), ["-", "warn"]);
}

#[test]
fn a_pair_on_most_lines_names_the_service_unless_one_is_configured() {
    let log =
        "2024-03-05 10:00:00 INFO paid service=pay\n2024-03-05 10:00:01 INFO sent service=mail\n";
    assert_eq!(list_values(log, "service"), ["pay", "mail"]);
    let configured = Format::new(&make_config("UTC"))
        .unwrap()
        .with_configured_service()
        .for_file(log.as_bytes());
    assert!(
        check_invariants(&configured, 0, log.as_bytes(), 7)
            .iter()
            .all(|event| event.service.is_none())
    );
    assert_ne!(
        configured.get_digest(),
        make_format().for_file(log.as_bytes()).get_digest()
    );
    let log = format!("{log}{}", "2024-03-05 10:00:02 INFO idle\n".repeat(3));
    assert_eq!(list_values(&log, "service"), ["-"; 5]);
}

#[test]
fn the_paths_of_the_kubelet_name_fields() {
    let id = "ab".repeat(32);
    let describe = |path: &str| {
        let mut fields: Vec<_> = find_path_fields(path)
            .iter()
            .map(|(name, value)| format!("{name}={value}"))
            .collect();
        fields.sort();
        fields.join(" ")
    };
    for path in [
        format!("/var/log/containers/web-0_prod_side-car-{id}.log"),
        "/var/log/pods/prod_web-0_0b7c1d52-41e9-4f0a-9d36-8a5e2c7f1b94/side-car/3.log.20240305-100000.gz".into(),
    ] {
        assert_eq!(describe(&path), "container=side-car namespace=prod pod=web-0");
    }
    assert_eq!(describe("/var/log/web_prod_app/0.log"), "");
}

#[test]
fn a_record_with_a_header_of_two_lines_is_one_event() {
    let log = "Mär 05, 2024 10:00:00 AM shop.Cart add\nWARNUNG: leer\nMär 05, 2024 10:00:01 AM shop.Cart\nFINE: a\nINFO: b\n";
    assert_eq!(list_values(log, "level"), ["warn", "debug", "info"]);
    assert_eq!(
        count_lines("2024-03-05 10:00:00 all done\nERROR: another record\n"),
        [1, 1]
    );
}

#[test]
fn a_quoted_value_may_have_line_breaks() {
    let log = "level=warn msg=\"a\nb \\\" c\nd\" trace_id=TRACE_ID\nplain\n{\"msg\":\"a\nb\",\"trace_id\":\"TRACE_ID\"}\nlevel=info msg=\"cut\nlevel=info msg=next\n";
    assert_eq!(list_values(log, "trace_id"), [TRACE, "-", TRACE, "-", "-"]);
}

#[test]
fn lines_that_repeat_the_header_continue_their_record() {
    let log = "2024-03-05 10:00:00 UTC [7] ERROR:  deadlock\n2024-03-05 10:00:00 UTC [7] HINT:  see log\n\
               2024-03-05 10:00:00 UTC [7] STATEMENT:  UPDATE a\n\tSET b = 1\n2024-03-05 10:00:00 UTC [8] DETAIL:  other process\n\
               2024-03-05 10:00:00 UTC [8] LOG:  done\n";
    assert_eq!(count_lines(log), [4, 1, 1]);
    let payloads = [
        "app[7]: ERROR failed",
        "app[7]: java.io.IOException: closed",
        "app[7]: #011at a.B.c(B.java:1)",
        "app[7]: Caused by: a.C",
        "app[7]:         ... 3 more",
        "app[7]: at noon (or later)",
        "app[8]: #011at a.B.c(B.java:1)",
        "db[9]: [4-1] LOG:  statement: SELECT",
        "db[9]: [4-2] #011FROM a",
        "db[9]: [5-1] LOG:  done",
    ];
    let log: String = payloads
        .iter()
        .map(|payload| format!("Mar  5 10:00:00 web1 {payload}\n"))
        .collect();
    assert_eq!(count_lines(&log), [5, 1, 1, 2, 1]);
}

#[test]
fn each_query_of_a_database_log_is_one_event() {
    let query = "# User@Host: a[a] @ localhost []\n# Query_time: 2.5  Rows_examined: 90\nSET timestamp=1709632800;\nSELECT\n2024-01-01 00:00:00;\n";
    let log = format!("# Time: 2024-03-05T10:00:00.000000Z\n{query}{query}");
    assert_eq!(count_lines(&log), [6, 5]);
    assert_eq!(list_values(&log, "Query_time"), ["2.5"; 2]);
    assert_eq!(list_values(&log, "time"), ["2024-03-05T10:00:00Z"; 2]);
    let log = "240305 10:00:00\t    4 Query\tSELECT\n\t\t1 AS a\n\t\t    4 Init DB\tshop\n\t\t    5 Query\tSELECT\nFROM b\n";
    assert_eq!(count_lines(log), [2, 1, 2]);
}

#[test]
fn each_object_of_a_line_is_one_event() {
    for log in [r#"{"msg":"a"}{"msg":"b"}"#, r#"[{"msg":"a"}, {"msg":"b"}]"#] {
        assert_eq!(list_values(log, "message"), ["a", "b"]);
    }
    assert_eq!(list_values(r#"{"msg":"a"}{"msg""#, "message").len(), 1);
}

#[test]
fn a_crash_is_no_part_of_the_last_logged_event() {
    let log = "2024-03-05 10:00:00 INFO idle\npanic: nil map\n\ngoroutine 1 [running]:\nmain.main()\n\t/a.go:5\n\
               2024-03-05 10:00:01 INFO idle\nException in thread \"main\" java.lang.Error\n\tat a.B.c(B.java:1)\n";
    assert_eq!(count_lines(log), [1, 5, 1, 2]);
}

#[test]
fn a_late_level_counts_only_if_most_lines_have_one() {
    let log = "2024-03-05 10:00:00 web shop cart ERROR failed\n2024-03-05 10:00:01 web shop cart INFO ready\n";
    assert_eq!(list_values(log, "level"), ["error", "info"]);
    let log = "2024-03-05 10:00:00 retrying after an ERROR\n2024-03-05 10:00:01 ready\n";
    assert_eq!(list_values(log, "level"), ["-", "-"]);
}

#[test]
fn a_report_header_or_a_tag_starts_an_event() {
    let report =
        "=ERROR REPORT==== 5-Mar-2024::10:00:00 ===\n** Server a terminating\n** Reason == b\n";
    assert_eq!(count_lines(&report.repeat(2)), [3, 3]);
    assert_eq!(
        count_lines(&format!(
            "2024-03-05 10:00:00 INFO a\n[{TRACE}] Completed\n"
        )),
        [1, 1]
    );
}

#[test]
fn a_heading_that_is_aligned_with_tabs_names_no_columns() {
    let log = "Time\t\t    Id Command\tArgument\n240305 10:00:00\t     8 Connect\tshop\n\
               \t\t     8 Query\tSELECT 1 /*traceparent='00-TRACE_ID-SPAN_ID-01'*/\n";
    assert_eq!(list_values(log, "trace_id"), ["-", "-", TRACE]);
}

#[test]
fn a_syslog_tag_may_end_like_a_verb_if_other_lines_have_its_host() {
    for (lines, expected) in [
        (
            &["web payment: full", "web shipping: full"][..],
            &["payment", "shipping"][..],
        ),
        (
            &["app-1 billing: full", "app-1 feed: full"],
            &["billing", "feed"],
        ),
        (
            &["Gateway cron[7]: run", "Gateway kernel: up"],
            &["cron", "kernel"],
        ),
        (
            &["connection failed: reset", "connection closed: idle"],
            &["-", "-"],
        ),
        (&["job-1 failed: reset", "job-2 started: now"], &["-", "-"]),
    ] {
        let format_line = |line| format!("2024-03-05T10:00:01+00:00 {line}\n");
        let log = String::from_iter(lines.iter().map(format_line));
        assert_eq!(
            crate::support::list_values(&log, "service"),
            expected,
            "{log}"
        );
    }
}
