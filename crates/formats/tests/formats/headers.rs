//! The IDs, service, level and time of a header, in layouts that loggers document.

use crate::support::{SPAN, TRACE, get_field, is_searchable, list_values, read_one};

#[track_caller]
fn check_values(name: &str, cases: &[(&str, &str)]) {
    for (line, expected) in cases {
        assert_eq!(get_field(&read_one(line), name), *expected, "{line}");
    }
}

#[test]
fn an_id_column_may_follow_the_name_of_the_logger() {
    for (rest, expected) in [
        ("[exec-1] INFO  c.e.Pay - [TRACE_ID] charging", TRACE),
        ("INFO Pay - [ann] [TRACE_ID,SPAN_ID] charging", TRACE),
        ("INFO c.e.Pay : [TRACE_ID] charging", TRACE),
        ("INFO payments: [TRACE_ID] charging", TRACE),
        ("INFO payments [TRACE_ID-SPAN_ID] charging", TRACE),
        ("- payments - INFO - c.e.Pay - TRACE_ID - charging", TRACE),
        ("INFO c.e.Pay - evicted [TRACE_ID] from the cache", "-"),
        ("INFO c.e.Pay - TRACE_ID was evicted", "-"),
        ("INFO Evicted [TRACE_ID] from the cache", "-"),
        ("INFO Checksum: [TRACE_ID]", "-"),
    ] {
        let line = format!("2024-03-05 10:00:01.100 {rest}");
        check_values("trace_id", &[(&line, expected)]);
    }
}

#[test]
fn brackets_and_quotes_are_no_part_of_an_id() {
    for (open, close) in [
        ("[", "]"),
        ("(", ")"),
        ("{", "}"),
        ("<", ">"),
        ("'", "'"),
        ("\\\"", "\\\""),
        ("['", "']"),
        ("Some(\\\"", "\\\")"),
        ("Optional[", "]"),
    ] {
        let event = read_one(&format!(
            r#"{{"trace_id":"{open}TRACE_ID{close}","span_id":"{open}SPAN_ID{close}","request_id":"{open}k7Qm2x{close}"}}"#
        ));
        let ids = ["trace_id", "span_id", "request"].map(|name| get_field(&event, name));
        assert_eq!(ids, [TRACE, SPAN, "k7Qm2x"], "{open}");
    }
    check_values(
        "trace_id",
        &[
            ("2024-03-05 10:00:01 INFO traceId=[TRACE_ID] paid", TRACE),
            ("2024-03-05 10:00:01 INFO traceId=[] paid", "-"),
            ("2024-03-05 10:00:01 INFO traceId=[null] paid", "-"),
            (r#"{"trace_id":"{{k7Qm2x}}"}"#, "-"),
            (r#"{"request_id":"[FILTERED]"}"#, "-"),
            (r#"{"request_id":"<hidden>"}"#, "-"),
            (r#"{"request_id":"[a1] [b2]"}"#, "[a1] [b2]"),
        ],
    );
}

#[test]
fn the_application_of_spring_boot_precedes_a_thread_name_of_any_length() {
    for (groups, expected) in [
        ("[payment] [http-nio-8080-exec-1]", "payment"),
        ("[payment] [main]", "payment"),
        ("[payment-service] [scheduling-1]", "payment-service"),
        ("[nio-8080-exec-1] [tenant-7]", "-"),
        ("[           main] [tenant-7]", "-"),
        ("[ionShutdownHook] [acme]", "-"),
        ("[payment] [Timer] [TRACE_ID-SPAN_ID]", "payment"),
        ("[http-nio-8080-exec-1] [TRACE_ID-SPAN_ID]", "-"),
        ("[Timer] [                                ]", "-"),
        ("[http-nio-8080-exec-1] [ann]", "-"),
        ("[main]", "-"),
    ] {
        let line = format!("2024-03-05T10:00:01.100Z ERROR 7 --- {groups} c.e.Charge : failed");
        check_values("service", &[(&line, expected)]);
    }
}

#[test]
fn the_escapes_of_rsyslog_hide_no_level_or_id() {
    for payload in [
        "#033[2m2024-03-05T10:00:02.1Z#033[0m #033[31mERROR#033[0m quote failed #033[3mtrace_id#033[0m#033[2m=#033[0mTRACE_ID",
        "#033[1;31m[ERROR]#033[m [TRACE_ID] quote failed",
        "2024-03-05T10:00:02.100Z#011ERROR#011shop/cart.go:7#011quote failed#011{\"trace_id\": \"TRACE_ID\"}",
        "ERROR#011TRACE_ID#011quote failed",
    ] {
        let event = read_one(&format!("Mar  5 10:00:02 app-1 rates[77]: {payload}"));
        let values = ["level", "trace_id", "service"].map(|name| get_field(&event, name));
        assert_eq!(values, ["error", TRACE, "rates"], "{payload}");
    }
    let event = read_one("Mar  5 10:00:02 app-1 shop[77]: orders #0331 and #0112 shipped");
    assert!(is_searchable(&event, "#0331 and #0112"));
}

#[test]
fn a_zone_before_further_header_columns_counts_although_the_first_lines_have_none() {
    for (rest, expected) in [
        ("+0200 ERROR unreachable", "2024-03-05T10:00:01Z"),
        ("-0500 [main] unreachable", "2024-03-05T17:00:01Z"),
        ("CET [12] LOG:  checkpoint", "2024-03-05T11:00:01Z"),
        ("+1000 | account 7731", "2024-03-05T12:00:01Z"),
        ("PST ERROR in the mailbox", "2024-03-05T12:00:01Z"),
        ("-0500 units sold", "2024-03-05T12:00:01Z"),
    ] {
        let log = "2024-03-05 06:00:00 INFO polling\n".repeat(5) + "2024-03-05 12:00:01 " + rest;
        assert_eq!(list_values(&log, "time")[5], expected, "{rest}");
    }
}

#[test]
fn a_syslog_time_supplies_the_zone_that_an_inner_one_lacks() {
    for (record, expected) in [
        (
            r#"{"time":"2024-03-05T04:00:01.25","msg":"a"}"#,
            "10:00:01.25",
        ),
        (r#"{"time":"2020-01-01T04:00:01","msg":"a"}"#, "10:00:02"),
        (r#"time="2024-03-05 04:00:01" msg=a"#, "10:00:01"),
        (r#"{"time":"2024-03-05T10:00:01Z","msg":"a"}"#, "10:00:01"),
    ] {
        let line = format!("2024-03-05T11:00:02+01:00 app-1 billing[41]: {record}");
        check_values("time", &[(&line, &format!("2024-03-05T{expected}Z"))]);
    }
}

#[test]
fn zone_abbreviations_of_all_regions_are_read() {
    for (zone, expected) in [
        ("AST", "14:00"),
        ("WITA", "02:00"),
        ("WIT", "01:00"),
        ("ChST", "00:00"),
        ("MEZ", "09:00"),
        ("MESZ", "08:00"),
        ("CLST", "13:00"),
    ] {
        let line = format!("2024-03-05 10:00:00 {zone} [12] LOG:  checkpoint");
        check_values("time", &[(&line, &format!("2024-03-05T{expected}:00Z"))]);
    }
    let line = "2024-03-05 10:00:00 AST built in 3 ms";
    check_values("time", &[(line, "2024-03-05T10:00:00Z")]);
    let line = "2024-03-05 10:00:00 GST ERROR invoice failed";
    check_values("time", &[(line, "2024-03-05T10:00:00Z")]);
}

#[test]
fn a_time_in_a_cell_of_its_own_may_follow_the_level_and_other_cells() {
    for line in [
        "INFO   | jvm 1    | 2024/03/05 10:00:01 | server is listening",
        "WARN\tworker pool\t2024-03-05 10:00:01\tqueue is full",
    ] {
        let log = "STATUS | wrapper  | 2024/03/05 09:00:00 | launching\n".repeat(2) + line;
        assert_eq!(list_values(&log, "time")[2], "2024-03-05T10:00:01Z");
    }
}

#[test]
fn errors_have_a_level_in_every_layout() {
    check_values(
        "level",
        &[
            (
                r#"{"ts":1709632801123.4,"caller":"a.go:1","msg":"sync failed","err":"back-off"}"#,
                "error",
            ),
            (
                r#"{"ts":1709632801123.4,"caller":"a.go:1","msg":"retry","v":0,"err":"back-off"}"#,
                "info",
            ),
            (r#"{"logger":"","msg":"failed","error":"eof"}"#, "error"),
            (
                "2024-03-05T10:00:02Z [grpc-5  ERROR  c.e.Lookup  opId=] node lost",
                "error",
            ),
            ("2024-03-05T10:00:02Z [async ERROR sink] INFO sent", "info"),
            (
                "kern  :err   : 2024-03-05T10:00:02,120000+00:00 usb 1-1: stopped",
                "error",
            ),
            (
                "daemon:warn  : [    3.120000] systemd[1]: unit is masked",
                "warn",
            ),
            (
                "2024-03-05T10:00:02.450+0000 E STORAGE  [conn7] disk is full",
                "error",
            ),
        ],
    );
}

#[test]
fn random_letters_after_a_prefix_are_an_id_and_words_are_none() {
    for id in ["api_hatumeko", "req-bolikanu", "job_ranupesoda"] {
        check_values("request", &[(&format!("request_id={id} msg=a"), id)]);
    }
    for words in [
        "checkout-worker",
        "inventory_sync",
        "not-propagated",
        "analytics-pipeline",
        "outside-of-request",
        "prometheus-scrape",
        "cron-backfill",
        "get-metadata",
    ] {
        check_values("request", &[(&format!("request_id={words} msg=a"), "-")]);
    }
}

#[test]
fn pairs_in_the_message_of_a_record_are_fields() {
    for line in [
        r#"{"level":"info","status":200,"msg":"charged order_id=7731 status=500 level=debug"}"#,
        r#"level=info status=200 msg="charged order_id=7731 status=500 level=debug""#,
    ] {
        let event = read_one(line);
        let values = ["order_id", "status", "level"].map(|name| get_field(&event, name));
        assert_eq!(values, ["7731", "200", "info"], "{line}");
    }
    let event = read_one(r#"{"orderId":7,"msg":"paid order_id=7 traceId=TRACE_ID"}"#);
    let values = ["orderId", "order_id", "traceId"].map(|name| get_field(&event, name));
    assert_eq!(values, ["7", "-", TRACE]);
}

#[test]
fn pronounceable_letters_are_an_id_if_the_other_ids_of_the_file_have_their_form() {
    let format_line = |id| format!("level=info request_id={id} msg=a\n");
    let head = ["api_xkqzjwtb", "api_7hq2mz0c", "api_pzzkwqrd"]
        .map(format_line)
        .concat();
    for (id, expected) in [
        ("api_hatumeke", "api_hatumeke"),
        ("api_internal", "-"),
        ("api_importer", "-"),
        ("api_get_user", "-"),
        ("api_checkouts", "-"),
        ("job_backfill", "-"),
    ] {
        assert_eq!(
            list_values(&(head.clone() + &format_line(id)), "request")[3],
            expected
        );
    }
}

#[test]
fn an_abbreviation_that_is_also_a_name_is_a_zone_where_no_name_can_be() {
    for line in [
        "2024-03-05 10:00:00 NPT [12] LOG:  checkpoint",
        "Tue Mar 05 10:00:00 NPT 2024 INFO started",
        r#"{"time":"2024-03-05 10:00:00 NPT","msg":"a"}"#,
    ] {
        check_values("time", &[(line, "2024-03-05T04:15:00Z")]);
    }
    for rest in ["BOT", "BOT [12] ERROR failed", "GST 2024 return filed"] {
        let line = format!("2024-03-05 10:00:00 {rest}");
        check_values("time", &[(&line, "2024-03-05T10:00:00Z")]);
    }
}

#[test]
fn a_value_at_the_start_of_the_message_is_no_id_if_the_logger_labels_its_ids() {
    let uuid = "1bf76519-16cd-43dd-8448-eb211c80319d";
    // The trace ID and the request ID of the last line.
    for (lines, expected) in [
        (
            &["[request_id=UUID] INFO c.e.A - [TRACE_ID] read"][..],
            [uuid, uuid],
        ),
        (
            &["[trace_id=TRACE_ID] INFO c.e.A - [UUID] paid"],
            [TRACE, "-"],
        ),
        (
            &["ERROR Merging [SPAN_ID, SPAN_ID] failed trace_id=TRACE_ID"],
            [TRACE, "-"],
        ),
        (&["[trace_id=] INFO c.e.A - [UUID] paid"], ["-", "-"]),
        (
            &["INFO c.e.A - [UUID] paid trace_id=TRACE_ID"],
            [TRACE, "-"],
        ),
        (
            &[
                "INFO a trace_id=TRACE_ID",
                "INFO b trace_id=TRACE_ID",
                "INFO c.e.A - [UUID] c",
            ],
            ["-", "-"],
        ),
        (
            &[
                "INFO c.e.A - [TRACE_ID] a",
                "INFO c.e.A - [TRACE_ID] b request_id=UUID",
            ],
            [TRACE, uuid],
        ),
    ] {
        let lines = lines
            .iter()
            .map(|line| format!("2024-03-05 10:00:01.100 {line}\n"));
        let log = String::from_iter(lines).replace("UUID", uuid);
        let ids = ["trace_id", "request"].map(|name| list_values(&log, name).pop().unwrap());
        assert_eq!(ids, expected, "{log}");
    }
}

#[test]
fn the_delay_of_a_record_in_syslog_is_no_zone() {
    for (header, inner, expected) in [
        ("10:00:00+00:00", "09:50:00", "09:50:00"),
        ("10:00:00+00:00", "09:30:00", "09:30:00"),
        ("10:00:00+00:00", "09:03:00", "09:03:00"),
        ("11:00:00+01:00", "09:59:20", "09:59:20"),
        ("11:00:00+01:00", "10:55:00", "09:55:00"),
        ("05:00:00-05:00", "09:55:00", "09:55:00"),
        ("05:00:00-05:00", "09:20:00", "09:20:00"),
    ] {
        let line = format!(r#"2024-03-05T{header} a job[41]: time="2024-03-05 {inner}" msg=a"#);
        check_values("time", &[(&line, &format!("2024-03-05T{expected}Z"))]);
    }
}

#[test]
fn the_application_of_most_lines_precedes_any_thread() {
    let format_line = |groups| format!("2024-03-05T10:00:01Z INFO 7 --- {groups} c.e.A : a\n");
    for (groups, expected) in [
        ("[payment] [tomcat-handler-10000]", "payment"),
        ("[payment-2] [http-nio-8080-exec-1]", "payment-2"),
        ("[tomcat-handler-10000] [tenant-12]", "-"),
        ("[worker-1] [tenant-12]", "-"),
        ("[housekeeper] [order-123456]", "-"),
    ] {
        assert_eq!(list_values(&format_line(groups), "service"), [expected]);
    }
    for groups in [
        "[payment] []",
        "[payment] [background-preinit]",
        "[payment] [heartbeat-thread | orders]",
    ] {
        let log = format_line("[payment] [main]").repeat(2) + &format_line(groups);
        assert_eq!(list_values(&log, "service"), ["payment"; 3], "{groups}");
    }
}

#[test]
fn an_amount_or_a_tag_before_a_group_is_no_zone() {
    for [first, last] in [
        ["+17 [card] booked", "+1000 [card] booked"],
        ["-250 ERROR declined", "-1200 ERROR declined"],
        ["link is up", "PKT [64] received"],
    ] {
        let log =
            format!("2024-03-05 06:00:00 {first}\n").repeat(5) + "2024-03-05 12:00:01 " + last;
        assert_eq!(
            list_values(&log, "time")[5],
            "2024-03-05T12:00:01Z",
            "{last}"
        );
    }
}

#[test]
fn a_printed_object_is_no_id_and_random_letters_lose_their_brackets() {
    check_values(
        "request",
        &[
            (r#"{"requestId":"[object Object]"}"#, "-"),
            (r#"{"requestId":"[object Promise]"}"#, "-"),
            (r#"{"requestId":"[Object]"}"#, "-"),
            ("2024-03-05 10:00:01 INFO requestId=[object Object] a", "-"),
            ("level=info requestId=[object Object] msg=a", "-"),
            (r#"{"requestId":"[KxQmZpWvRtYbNcLd]"}"#, "KxQmZpWvRtYbNcLd"),
        ],
    );
}

#[test]
fn a_name_in_the_brackets_of_a_timestamp_is_no_zone() {
    check_values(
        "time",
        &[("[2024-03-05 10:00:00 BOT] done", "2024-03-05T10:00:00Z")],
    );
}

#[test]
fn a_delayed_record_east_of_its_syslog_header_is_in_the_zone_of_the_source() {
    let line = r#"2024-03-05T01:10:00+00:00 a job[41]: time="2024-03-05 10:00:00" msg=a"#;
    check_values("time", &[(line, "2024-03-05T10:00:00Z")]);
}

#[test]
fn a_trace_and_span_after_the_logger_count_beside_a_labelled_request_id() {
    let event = read_one("2024-03-05 10:00:01 INFO c.e.A - [TRACE_ID,SPAN_ID] a request_id=k7Qm2x");
    let ids = ["trace_id", "span_id", "request"].map(|name| get_field(&event, name));
    assert_eq!(ids, [TRACE, SPAN, "k7Qm2x"]);
}

#[test]
fn a_counter_in_the_form_of_the_other_ids_is_none() {
    for last in ["00000000", "00000017"] {
        let lines = ["k7Qm2xAb", "7hq2mz0c", "pzzkwqrd", last]
            .map(|id| format!("request_id=req-{id} msg=a\n"));
        assert_eq!(list_values(&lines.concat(), "request")[3], "-");
    }
}

#[test]
fn a_list_of_two_checksums_is_no_trace_context() {
    let line = "2024-03-05 10:00:01 INFO Verified [TRACE_ID, SPAN_ID] request_id=k7Qm2x";
    check_values("trace_id", &[(line, "k7Qm2x")]);
}

#[test]
fn a_trace_and_span_that_start_the_message_count_beside_a_labelled_request_id() {
    for column in [
        "[TRACE_ID] [SPAN_ID]",
        "[TRACE_ID][SPAN_ID]",
        "[TRACE_ID - SPAN_ID]",
        "[pay, TRACE_ID, SPAN_ID]",
    ] {
        let line = format!("2024-03-05 10:00:01 INFO c.e.A - {column} a request_id=k7Qm2x");
        check_values("trace_id", &[(&line, TRACE)]);
    }
    let line = "2024-03-05 10:00:01 INFO Verified [TRACE_ID] [SPAN_ID] request_id=k7Qm2x";
    check_values("trace_id", &[(line, "k7Qm2x")]);
}

#[test]
fn a_thread_before_another_group_is_no_application() {
    for (groups, expected) in [
        ("[task-1] [acme]", "-"),
        ("[task-1] [main]", "-"),
        ("[Thread-3] [task-4711]", "-"),
        ("[task-1] [192.168.100.200]", "-"),
        ("[worker] [192.168.100.200]", "-"),
        ("[         task-1] [acme-industries]", "-"),
        ("[nio-8080-exec-1] [acme-industries]", "-"),
        ("[pay] [         task-1]", "pay"),
        ("[pay] [task-1]", "pay"),
        ("[pay] [               ]", "pay"),
        ("[main] [           main]", "main"),
        ("[export-task-1] [main]", "export-task-1"),
    ] {
        let line = format!("2024-03-05T10:00:01.100Z  INFO 7 --- {groups} c.e.Pay : job");
        check_values("service", &[(&line, expected)]);
    }
}

#[test]
fn a_masked_id_is_none() {
    for name in ["trace_id", "request_id"] {
        for id in [
            "[xxxxxxxx]",
            "XXXXXXXXXXXXXXXX",
            "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx",
            "req-xxxxxxxx",
        ] {
            check_values("trace_id", &[(&format!(r#"{{"{name}":"{id}"}}"#), "-")]);
        }
        for id in ["xxxxxxx7", "k7Qm2x-xxxx", "KxQmZpWv-xxxx"] {
            check_values("trace_id", &[(&format!(r#"{{"{name}":"{id}"}}"#), id)]);
        }
    }
}

#[test]
fn a_tenant_at_the_start_of_the_message_is_no_request_id() {
    let format_line = |tenant: usize, trace: Option<usize>| {
        let label = trace.map_or(String::new(), |trace| {
            format!("trace_id={trace}{}", &TRACE[1..])
        });
        format!(
            "2024-03-05 10:00:01 INFO c.e.A - [c41b9d0e-77a2-4358-a1de-40ab93c7e21{tenant}] a {label}\n"
        )
    };
    for other_count in [1, 5, 200] {
        let log = format_line(1, None).repeat(other_count)
            + &format_line(1, Some(1))
            + &format_line(1, Some(2));
        let ids = list_values(&log, "request");
        assert!(ids.iter().all(|id| id == "-"), "{other_count}");
    }
}

#[test]
fn the_request_ids_of_two_calls_leave_the_trace_at_the_start_of_each_message() {
    let messages = [
        "a",
        "b requestId=k7Qm2x91",
        "c requestId=p4Zr8w35",
        "d",
        "e",
    ];
    let lines =
        messages.map(|message| format!("2024-03-05 10:00:01 INFO c.e.A - [TRACE_ID] {message}\n"));
    assert_eq!(list_values(&lines.concat(), "trace_id"), [TRACE; 5]);
}

#[test]
fn undated_lines_of_another_logger_hide_no_timestamps() {
    let object = r#"{"action":"placed","timestamp":"2024-03-05T10:00:00Z"}"#;
    let other = "INFO:httpx:HTTP Request: POST /charge\n".repeat(5);
    let pair = "INFO placed timestamp=2024-03-05T10:00:00Z\n";
    for (log, is_dated) in [
        (format!("INFO:shop.orders:{object}\n{other}"), true),
        (
            format!("INFO:shop.orders:received {object}\n{other}"),
            false,
        ),
        (format!("INFO received: {object}\n{other}"), false),
        (format!("{other}{pair}{pair}"), true),
        (format!("{pair}{other}{pair}"), false),
        (format!("{other}{pair}"), false),
        (other.repeat(20) + &pair.repeat(3), true),
        (
            format!("INFO:shop.client:{object}\n{}", other.repeat(12)),
            false,
        ),
        (format!("{}{pair}{pair}", other.repeat(12)), false),
    ] {
        let time = list_values(&log, "time").pop().unwrap();
        assert_eq!(time == "2024-03-05T10:00:00Z", is_dated, "{log}");
    }
}
