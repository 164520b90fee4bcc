//! One record in two files of a node is no certain repetition, and two records are one only with evidence.

use crate::causes::{run_command, write_log};
use crate::support::{ALL_TIME, share_machine, start_cluster};
use insitu_testkit::Query;
use insitu_testkit::answer::Certainty;
use serde_json::json;

#[test]
fn one_record_in_two_formats_is_no_certain_repetition() {
    let json = r#"{"time":"TIME.123456Z","level":"warn","msg":"retrying","try":1,"trace_id":"ID"}"#;
    // Two lines, and whether they may be one record.
    let cases = [
        (json, &*json.replace("123456", "123"), true),
        (json, "TIMEZ WARNING shop.pay: retrying trace_id=ID", true),
        (
            "TIME.123Z WARN root retrying trace_id=ID",
            "TIME.123Z WARN pay.py:7 retrying trace_id=ID",
            true,
        ),
        (json, &json.replace("123456", "124"), true),
        (json, &json.replace("123456", "624"), false),
        (
            json,
            &json.replace("retrying", "retrying the upload"),
            false,
        ),
        (
            r#"{"time":"TIMEZ","msg":"retrying","span_id":"b7ad6b7169203331","trace_id":"ID"}"#,
            "TIMEZ WARN retrying span_id=00f067aa0ba902b7 trace_id=ID",
            false,
        ),
        (
            &json.replace("try\"", "logger\":\"a\",\"n\""),
            &json.replace("try\"", "pid\""),
            true,
        ),
        (json, "TIMEZ WARN retrying try=2 trace_id=ID", false),
        (json, "TIMEZ ERROR retrying trace_id=ID", false),
        (
            r#"{"time":"TIMEZ","service":"checkout","msg":"retrying","trace_id":"ID"}"#,
            r#"{"time":"TIME.123Z","service":"payment","msg":"retrying","trace_id":"ID"}"#,
            false,
        ),
        (
            "TIMEZ WARN retrying http://bank/charge trace_id=ID",
            "TIMEZ WARN retrying http://stock:8080/v1/reserve trace_id=ID",
            true,
        ),
        (
            "TIMEZ WARN shop retrying trace_id=ID",
            "TIMEZ WARN shop pay.py:7 retrying trace_id=ID",
            true,
        ),
        (
            "TIMEZ WARN retrying trace_id=ID",
            "TIMEZ WARN retrying trace_id=ID (pay.py:7)",
            true,
        ),
        (json, "TIMEZ WARN retrying the upload trace_id=ID", true),
        (
            "TIMEZ WARN [worker-1] retrying trace_id=ID",
            "TIMEZ WARN [worker-2] retrying trace_id=ID",
            true,
        ),
    ];
    check_copies(&cases);
}

#[test]
fn copy_without_the_trace_id_is_no_certain_repetition() {
    let cases = [
        ("WARN retrying", "WARN retrying", true),
        ("WARN retrying", "WARN retrying the upload", true),
        ("WARN retrying", "ERROR retrying", false),
        ("WARN state=retrying", "WARN retrying the upload", true),
    ];
    let lines = Vec::from_iter(cases.iter().enumerate().map(
        |(index, (first, second, is_copy))| {
            let pair = format!("request_id={index}41b9d0e-77a2-4358-a1de-40ab93c7e215");
            (
                format!("TIMEZ {first} {pair}"),
                format!("TIMEZ {second} {pair} trace_id=ID"),
                *is_copy,
            )
        },
    ));
    check_copies(&Vec::from_iter(
        lines.iter().map(|case| (&*case.0, &*case.1, case.2)),
    ));
}

#[test]
fn record_without_a_message_may_be_a_copy_of_a_text_line() {
    let json = r#"{"time":"TIMEZ","state":"retrying","try":1,"trace_id":"ID"}"#;
    check_copies(&[(json, "TIMEZ WARN retrying the upload trace_id=ID", true)]);
}

#[test]
fn copy_that_prints_a_value_with_its_unit_is_no_certain_repetition() {
    let json = r#"{"time":"TIMEZ","service":"retrying","elapsed_ms":120,"trace_id":"ID"}"#;
    check_copies(&[(json, "TIMEZ WARN retrying took 120ms trace_id=ID", true)]);
}

#[test]
fn copy_with_more_columns_is_no_certain_repetition() {
    let coarse = "TIMEZ WARN shop retrying trace_id=ID";
    let fine = "TIME.123Z WARN shop retrying trace_id=ID";
    check_copies(&[
        (coarse, &coarse.replace("shop", "shop 812 140213"), true),
        (fine, &fine.replace("shop", "shop MainThread"), true),
        (coarse, &coarse.replace("shop", "shop is not"), true),
        (fine, &fine.replace("shop", "bank 812"), true),
        (
            &fine.replace("shop", "worker 1"),
            &fine.replace("shop", "2"),
            true,
        ),
    ]);
}

#[test]
fn copy_with_a_duration_in_nanoseconds_is_no_certain_repetition() {
    let text = "time=TIME.123Z level=WARN msg=retrying delay=1.5s trace_id=ID";
    let json = r#"{"time":"TIME.123456Z","level":"WARN","msg":"retrying","delay":1500000000,"trace_id":"ID"}"#;
    check_copies(&[
        (text, json, true),
        (
            &text.replace("1.5s", "1.5µs"),
            &json.replace("1500000000", "1500"),
            true,
        ),
        (
            &text.replace("1.5s", "2m30s"),
            &json.replace("1500000000", "150000000000"),
            true,
        ),
        (&text.replace("1.5s", "15s"), json, true),
        (&text.replace("1.5s", "15"), json, false),
    ]);
}

#[test]
fn message_without_a_plain_word_may_be_a_copy() {
    let line = "TIMEZ WARN order.retrying trace_id=ID";
    let add_column = |column| line.replace("WARN", &format!("WARN {column}"));
    check_copies(&[
        (line, &line.replace("order", "payment.card"), true),
        (line, &line.replace("order.", "upload is "), true),
        (&add_column("shop.pay:"), &add_column("pay.py:7"), true),
        (line, &add_column("shop"), true),
        (line, &format!("{line} (pay.py:7)"), true),
        (
            line,
            r#"{"time":"TIMEZ","state":"order.retrying","trace_id":"ID"}"#,
            true,
        ),
    ]);
}

#[test]
fn burst_of_linked_events_is_certain_beside_an_unrelated_equal_message() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    for (name, message, indexes) in [
        ("app", "charge failed", 0..6_000),
        ("proxy", "upstream failed", 0..6_000),
        ("job", "charge failed", 6_000..6_001),
    ] {
        let build_event = |index: i64| {
            let mut event = json!({"msg": message, "request_id": format!("req-k7Qm{index:08}")});
            if name == "app" {
                event["trace_id"] = format!("4bf92f3577b34da6a3ce929d{index:08x}").into();
            }
            (index % 6_000 / 50, event)
        };
        write_log(logs.path(), "node", name, indexes.map(build_event));
    }
    let cluster = start_cluster(logs.path());
    let query = Query::traces("{failed} times 2", ALL_TIME);
    assert_eq!(
        cluster
            .client
            .run_query(&query)
            .unwrap()
            .summary
            .count
            .certain,
        6_000
    );
}

#[test]
fn record_without_a_message_may_be_a_copy_of_any_message() {
    let json = r#"{"time":"TIMEZ","state":"retrying","try":1,"trace_id":"ID"}"#;
    check_copies(&[
        (json, "TIMEZ WARN retrying 1 more time trace_id=ID", true),
        (
            json,
            r#"{"time":"TIMEZ","msg":"upload is retrying","try":1,"trace_id":"ID"}"#,
            true,
        ),
        (json, "TIMEZ WARN shop retrying trace_id=ID", true),
        (json, "TIMEZ WARN shop state=retrying trace_id=ID", true),
        (json, &json.replace("state", "msg"), true),
        (
            json,
            &json.replace(r#""try""#, r#""msg":"changed","try""#),
            true,
        ),
        (json, "time=TIMEZ state=retrying try=1 trace_id=ID", true),
    ]);
}

#[test]
fn copy_with_another_column_is_no_certain_repetition() {
    let line = "TIMEZ WARN shop retrying trace_id=ID";
    check_copies(&[(line, &line.replace("shop", "views"), true)]);
}

fn check_copies(cases: &[(&str, &str, bool)]) {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    for (index, (first, second, _)) in cases.iter().enumerate() {
        let directory = logs.path().join(format!("node-{index}"));
        std::fs::create_dir(&directory).unwrap();
        for (name, line) in [("app.log", first), ("error.log", second)] {
            let line = line
                .replace("TIME", &format!("2024-03-05T10:00:{index:02}"))
                .replace("ID", &format!("{index:x}bf92f3577b34da6a3ce929d0e0e4736"));
            std::fs::write(directory.join(name), line + "\n").unwrap();
        }
    }
    let cluster = start_cluster(logs.path());
    for plan in ["--plan-owner-count=1", "--plan-owner-count=2"] {
        let query = Query::traces("{retrying} times 2", ALL_TIME).with_arguments(&[plan]);
        let traces = cluster.client.run_query(&query).unwrap().traces;
        let are_possible = traces
            .iter()
            .rev()
            .map(|trace| trace.certainty == Certainty::Possible);
        assert_eq!(
            Vec::from_iter(are_possible),
            Vec::from_iter(cases.iter().map(|case| case.2)),
            "the possible matches differ from the copies"
        );
    }
}

#[test]
fn only_equal_records_in_two_files_are_no_certain_repetition() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    for (node, trace, attempts) in [("copies", 1, [1, 1]), ("workers", 2, [1, 2])] {
        for (service, attempt) in ["first", "second"].into_iter().zip(attempts) {
            let trace_id = format!("4bf92f3577b34da6a3ce929d{trace:08x}");
            let event = json!({"msg": "retrying", "attempt": attempt, "trace_id": trace_id});
            write_log(logs.path(), node, service, [(0, event)].into_iter());
        }
    }
    let cluster = start_cluster(logs.path());
    for plan in ["--plan-owner-count=1", "--plan-owner-count=2"] {
        let query = Query::traces("{retrying} times 2", ALL_TIME).with_arguments(&[plan]);
        let answer = cluster.client.run_query(&query).unwrap();
        let certainties = Vec::from_iter(answer.traces.iter().map(|trace| trace.certainty));
        assert_eq!(certainties, [Certainty::Certain, Certainty::Possible]);
    }
}

#[test]
fn files_are_evidence_only_for_their_own_records() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    // The node, its files with a line that is 1 ms later in each, and the certainty of a repetition.
    let cases = [
        (
            "handlers",
            &["app.log", "error.log"][..],
            Certainty::Possible,
        ),
        (
            "instances",
            &["worker-1.log", "worker-12.log"],
            Certainty::Certain,
        ),
        ("containers", &["cart.log", "shop.log"], Certainty::Certain),
        ("configured", &["app.log", "error.log"], Certainty::Certain),
    ];
    for (index, (node, names, _)) in cases.iter().enumerate() {
        let directory = logs.path().join(node);
        std::fs::create_dir(&directory).unwrap();
        for (delay, name) in names.iter().enumerate() {
            let time = format!("2024-03-05T10:00:0{index}.00{delay}Z");
            let line =
                format!("{time} ERROR retrying trace_id={index}bf92f3577b34da6a3ce929d0e0e4736\n");
            let line = match *node {
                "containers" => format!("{time} stdout F {line}"),
                _ => line,
            };
            std::fs::write(directory.join(name), line).unwrap();
        }
    }
    // Beside the copies of `handlers`, a file with another level repeats a step.
    for (name, level) in [("app.log", "ERROR"), ("proxy.log", "WARN")] {
        let path = logs.path().join("handlers").join(name);
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        let line = format!(
            "2024-03-05T10:00:09.000Z {level} retrying trace_id=9bf92f3577b34da6a3ce929d0e0e4736\n"
        );
        std::fs::write(path, text + &line).unwrap();
    }
    let config =
        "[[source]]\npaths = ['error.log']\nhas_copies = false\n[[source]]\npaths = ['app.log']\n";
    std::fs::write(logs.path().join("configured/insitu.toml"), config).unwrap();
    let cluster = start_cluster(logs.path());
    let expected = Vec::from_iter(cases.iter().map(|case| case.2).chain([Certainty::Certain]));
    for (pattern, trace_count) in [
        ("{retrying} times 2", 5),
        ("{retrying} then {level:error}", 4),
    ] {
        for plan in ["--plan-owner-count=1", "--plan-owner-count=2"] {
            let query = Query::traces(pattern, ALL_TIME).with_arguments(&[plan]);
            let traces = cluster.client.run_query(&query).unwrap().traces;
            let certainties = traces.iter().rev().map(|trace| trace.certainty);
            assert_eq!(
                Vec::from_iter(certainties.take(trace_count)),
                expected[..trace_count],
                "{pattern}"
            );
        }
    }
}

#[test]
fn an_old_copy_without_the_trace_id_is_no_certain_repetition() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    for name in ["app", "proxy"] {
        let build_event = |index: i64| {
            let message = if index == 0 {
                "failed".into()
            } else {
                format!("{name} failed")
            };
            let mut event = json!({"msg": message, "request_id": format!("req-k7Qm{index:08}")});
            if name == "app" {
                event["trace_id"] = format!("4bf92f3577b34da6a3ce929d{index:08x}").into();
            }
            (index, event)
        };
        write_log(logs.path(), "node", name, (0..3_000).map(build_event));
    }
    let cluster = start_cluster(logs.path());
    let query = Query::traces("{failed} times 2", ALL_TIME).with_limit(None);
    let traces = cluster.client.run_query(&query).unwrap().traces;
    assert_eq!(traces[2_999].certainty, Certainty::Possible);
}

#[test]
fn equal_record_in_two_numbered_files_is_no_certain_repetition() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let directory = logs.path().join("node");
    std::fs::create_dir(&directory).unwrap();
    let trace = "trace_id=4bf92f3577b34da6a3ce929d0e0e4736";
    let error = format!("2024-03-05T10:00:00.100Z ERROR retrying {trace}\n");
    let log = format!("2024-03-05T10:00:00.000Z INFO started {trace}\n{error}");
    std::fs::write(directory.join("handler1.log"), log).unwrap();
    std::fs::write(directory.join("handler2.log"), error).unwrap();
    let cluster = start_cluster(logs.path());
    let (traces, summary) = run_command(&cluster.client, &["traces", "{retrying} times 2"]);
    assert_eq!(summary["status"], "complete");
    assert_eq!(traces[0]["match"], "possible");
    assert!(traces[0].to_string().contains("has_copies = false"));
}
