//! An event with several readings costs completeness or certainty only if they give different answers.

use crate::support::{share_machine, start_cluster};
use insitu_testkit::Answer;
use insitu_testkit::answer::{Certainty, Status};
use std::collections::BTreeMap;
use std::fs;

const TRACE: &str = "4bf92f3577b34da6a3ce929d0e0e4736";

fn format_request(index: u32) -> String {
    format!("3f2b8c1e-7a4d-4e9b-b1c6-5d8e2f0a9c{index:02}")
}

/// Calls `check` with a function that runs a query, for nodes with and without an index. Each of `logs` is a node's name and text.
fn check_with_and_without_index(
    logs: &[(&str, &str)],
    source: &str,
    check: impl Fn(&dyn Fn(&[&str]) -> Answer),
) {
    let _machine = share_machine();
    for has_index in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        for (node, text) in logs {
            let node_directory = directory.path().join(node);
            fs::create_dir(&node_directory).unwrap();
            fs::write(node_directory.join("app.log"), text).unwrap();
            let config =
                format!("[index]\nenabled = {has_index}\n[[source]]\ntimezone = 'UTC'\n{source}");
            fs::write(node_directory.join("insitu.toml"), config).unwrap();
        }
        let cluster = start_cluster(directory.path());
        cluster.client.wait_until_indexed().unwrap();
        check(&|arguments| {
            let has_window = arguments
                .iter()
                .any(|argument| argument.starts_with("--since"));
            let window = (!has_window).then_some("--since=all");
            let arguments = arguments
                .iter()
                .copied()
                .chain(window)
                .chain(["--output=ndjson"]);
            cluster
                .client
                .run(&Vec::from_iter(arguments))
                .unwrap()
                .parse_answer()
                .unwrap()
        });
    }
}

/// The `ambiguous` queries have a gap with a notice that has `cause`, and the `exact` ones are complete.
fn check_gaps(log: &str, source: &str, cause: &str, ambiguous: &[&[&str]], exact: &[&[&str]]) {
    check_with_and_without_index(&[("node", log)], source, |run_query| {
        for arguments in exact {
            let summary = run_query(arguments).summary;
            assert_eq!(
                summary.status,
                Status::Complete,
                "{arguments:?}: {summary:?}"
            );
        }
        for arguments in ambiguous {
            let summary = run_query(arguments).summary;
            let mut gaps = summary.coverage.nodes[0].list_losses();
            let names_cause =
                |notice: &String| notice.contains("app.log") && notice.contains(cause);
            assert!(
                summary.status == Status::Partial
                    && gaps.all(|gap| gap.has_reason("ambiguous") && gap.path.is_some())
                    && summary.notices.iter().any(names_cause),
                "{arguments:?}: {summary:?}"
            );
        }
    });
}

#[test]
fn an_undecided_service_is_a_gap_for_queries_that_tell_its_readings_apart() {
    let log =
        "2024-03-05T10:00:00Z  INFO 7 --- [pay] [billing] [           main] c.e.A : charged\n";
    let naming: [&[&str]; 4] = [
        &["search", "service:pay"],
        &["search", "not service:pay"],
        &["stats", "--by=service"],
        &["patterns", "charged"],
    ];
    let others: [&[&str]; 5] = [
        &["search", "charged"],
        &["search", "service:shop"],
        &["search", "service:pay refunded"],
        &["stats", "--by=level"],
        &["search", "service:pay", "--since=2024-03-05T11:00:00Z"],
    ];
    check_gaps(log, "", "`service`", &naming, &others);
    check_gaps(log, "service = 'pay'", "", &[], &naming);
}

#[test]
fn an_undecided_level_is_a_gap_for_queries_that_tell_its_readings_apart() {
    let log = "{\"time\":\"2024-03-05T10:00:00Z\",\"level\":50,\"severity\":\"info\",\"msg\":\"alert\"}\n";
    let ambiguous: [&[&str]; 2] = [&["search", "level>=error"], &["stats", "--by=level"]];
    let exact: [&[&str]; 2] = [&["search", "level>=debug"], &["stats", "--by=service"]];
    check_gaps(log, "", "`fields.level`", &ambiguous, &exact);
    check_gaps(log, "fields = { level = 'level' }", "", &[], &ambiguous);
}

#[test]
fn an_undecided_boundary_is_a_gap_for_queries_that_match_either_part() {
    let log = format!(
        "2024-03-05 10:00:00.100 INFO started trace_id=0af7651916cd43dd8448eb211c80319c\n\
         2024-03-05 10:00:01.100 ERROR failed trace_id={TRACE}\n\
         17 2024-03-05 10:00:01 declined\n\
         2024-03-05 10:00:02.100 INFO stopped\n"
    );
    let ambiguous: [&[&str]; 6] = [
        &["search", "declined"],
        &["search", "failed"],
        &["stats", "failed declined"],
        &["stats", "*"],
        &["traces", "{declined}"],
        &["trace", TRACE],
    ];
    let exact: [&[&str]; 5] = [
        &["search", "started or stopped"],
        &["stats", "level:error"],
        &["search", "stopped declined"],
        &["traces", "{started}"],
        &["trace", "0af7651916cd43dd8448eb211c80319c"],
    ];
    check_gaps(&log, "", "`pattern`", &ambiguous, &exact);
}

#[test]
fn a_stack_frame_without_its_error_is_a_gap_for_that_error() {
    let other_thread = "2024-03-05 10:00:01 INFO (task-2) polled\n".repeat(17);
    let log = format!(
        "2024-03-05 10:00:01 ERROR (task-1) a.LockException: held\n{other_thread}2024-03-05 10:00:01 ERROR (task-1) \tat a.B.c(B.java:7)\n"
    );
    let ambiguous: [&[&str]; 2] = [&["search", "LockException java"], &["stats", "level:error"]];
    check_gaps(
        &log,
        "",
        "the rest of an earlier one",
        &ambiguous,
        &[&["stats", "timeout"]],
    );
}

/// Three requests that start, of which the last has an error that shows a trace ID. A second node completes requests 2 and 3.
fn format_request_logs() -> [String; 2] {
    let format_line = |index, text| {
        format!("2024-03-05T10:00:0{index}Z {text}\n").replace("ID", &format_request(index))
    };
    let started = String::from_iter((1..=3).map(|index| format_line(index, "INFO [ID] received")));
    let error = format_line(3, r#"ERROR [ID] answered {"error":"a","traceId":"TRACE"}"#)
        .replace("TRACE", TRACE);
    let completed = (2..=3).map(|index| format_line(index, "INFO completed request_id=ID"));
    [started + &error, String::from_iter(completed)]
}

#[test]
fn undecided_ids_are_a_gap_for_filters_groups_and_lookups() {
    let [log, _] = format_request_logs();
    let (filter, [decided, undecided]) = (format!("trace_id:{TRACE}"), [1, 3].map(format_request));
    let ambiguous: [&[&str]; 5] = [
        &["search", &filter],
        &["stats", "--by=trace_id"],
        &["trace", TRACE],
        &["trace", &undecided],
        &["traces", "{received}", "--link=order_id"],
    ];
    let exact: [&[&str]; 4] = [
        &["search", "answered"],
        &["search", "request_id:3f2b*"],
        &["stats", "received", "--by=trace_id"],
        &["trace", &decided],
    ];
    check_gaps(&log, "", "`fields.trace_id`", &ambiguous, &exact);
    check_gaps(&log, "fields = { trace_id = '' }", "", &[], &ambiguous);
}

#[test]
fn a_duration_with_two_readings_is_a_gap_if_the_bound_lies_between_them() {
    let log = format!("2024-03-05T10:00:00Z INFO done took=1,250ms trace_id={TRACE}\n");
    let ambiguous: [&[&str]; 2] = [
        &["traces", "{done} and duration>1s"],
        &["traces", "{done} and duration<1s"],
    ];
    check_gaps(&log, "", "123,456", &ambiguous, &[]);
    check_with_and_without_index(&[("node", &log)], "", |run_query| {
        for (pattern, status, certain_count) in [
            ("{done} and duration<1s", Status::Partial, 0),
            ("{done} and duration<2s", Status::Complete, 1),
            ("{done} and duration>1ms", Status::Complete, 1),
            ("{done} and duration>2s", Status::Complete, 0),
        ] {
            let summary = run_query(&["traces", pattern]).summary;
            assert_eq!(
                (summary.status, summary.count.certain),
                (status, certain_count),
                "{pattern}"
            );
        }
    });
}

#[test]
fn a_repeated_key_with_one_value_is_a_gap_for_its_sum() {
    let members = [
        r#""msg":"repeated","amount":5,"amount":5"#,
        r#""msg":"listed","amount":[5,5]"#,
        r#""msg":"nested","amount":[{"amount":5},{"amount":5}],"total_amount":5"#,
        r#""msg":"different","amount":5,"amount":7"#,
    ];
    let lines = members.map(|members| format!("{{\"time\":\"2024-03-05T10:00:00Z\",{members}}}\n"));
    let log = lines.concat()
        + "time=2024-03-05T10:00:00Z msg=paired amount=5 amount=5\n"
        + "2024-03-05T10:00:00Z ERROR charge amount=5 failed: declined amount=5\n"
        + "time=2024-03-05T10:00:00Z msg=\"refund amount=5 failed: declined amount=5\"\n"
        + "{\"time\":\"2024-03-05T10:00:00Z\",\"msg\":\"rows\\namount=5\\namount=5\"}\n"
        + "2024-03-05T10:00:00Z ERROR thrown\na.CardException: amount=5 amount=5\n"
        + "2024-03-05T10:00:00Z INFO split amount=5 amount=7\n";
    let ambiguous: [&[&str]; 7] = [
        &["stats", "rows", "--value=amount"],
        &["stats", "thrown", "--value=amount"],
        &["stats", "charge", "--value=amount"],
        &["stats", "refund", "--value=amount"],
        &["stats", "repeated", "--value=amount"],
        &["stats", "paired", "--value=amount"],
        &["stats", "--value=amount", "--by=message"],
    ];
    let exact: [&[&str]; 3] = [
        &["stats", "listed or different or split", "--value=amount"],
        &["stats", "nested", "--value=amount.amount"],
        &["stats", "--by=amount"],
    ];
    check_gaps(&log, "", "summed field twice", &ambiguous, &exact);
}

/// Checks the traces of each pattern under each plan. The results are complete, and a notice names `setting`.
fn check_matches(logs: &[(&str, &str)], setting: &str, cases: &[(&str, &[(&str, Certainty)])]) {
    let plans: [&[&str]; 4] = [
        &[],
        &["--plan-owner-count=2"],
        &["--plan-semi-join=bloom"],
        &["--plan-semi-join=bloom", "--plan-owner-count=2"],
    ];
    check_with_and_without_index(logs, "", |run_query| {
        for ((pattern, expected), plan) in
            cases.iter().flat_map(|case| plans.map(|plan| (case, plan)))
        {
            let Answer {
                traces, summary, ..
            } = run_query(&[&["traces", pattern], plan].concat());
            let actual = BTreeMap::from_iter(
                traces
                    .iter()
                    .map(|trace| (&*trace.trace_id, trace.certainty)),
            );
            assert_eq!(
                actual,
                BTreeMap::from_iter(expected.iter().copied()),
                "{pattern} {plan:?}"
            );
            let names_setting =
                |notice: &String| notice.contains("app.log") && notice.contains(setting);
            assert!(
                summary.status == Status::Complete
                    && summary.count.total == expected.len() as u64
                    && summary.notices.iter().any(names_setting),
                "{pattern} {plan:?}: {summary:?}"
            );
            for trace in traces
                .iter()
                .filter(|trace| trace.certainty == Certainty::Possible)
            {
                assert!(
                    trace.reason.as_ref().unwrap().contains("candidates"),
                    "{trace:?}"
                );
            }
        }
    });
}

#[test]
fn only_the_traces_of_an_event_with_undecided_ids_are_possible() {
    use Certainty::{Certain, Possible};
    let [started, completed] = format_request_logs();
    let callee = format!("2024-03-05T10:00:03Z INFO charged trace_id={TRACE}\n");
    let logs = [
        ("front", &*started),
        ("back", &completed),
        ("callee", &callee),
    ];
    let [first, second, third] = &[1, 2, 3].map(format_request);
    let cases: [(_, &[(&str, _)]); 6] = [
        ("{level:error}", &[(third, Possible), (TRACE, Possible)]),
        (
            "{received} and {completed}",
            &[(second, Certain), (third, Possible), (TRACE, Possible)],
        ),
        ("{received} and {charged}", &[(TRACE, Possible)]),
        (
            "{received} and not {completed}",
            &[(first, Certain), (third, Possible), (TRACE, Possible)],
        ),
        ("{charged} and not {completed}", &[(TRACE, Possible)]),
        ("{charged} and {refunded}", &[]),
    ];
    check_matches(&logs, "`fields.trace_id`", &cases);
}

#[test]
fn a_trace_whose_only_ids_are_undecided_is_possible() {
    let format_line = |message| {
        format!(
            "{{\"time\":\"2024-03-05T10:00:01Z\",\"msg\":\"{message}\",\"request_id\":\"brave-purple-otter\"}}\n"
        )
    };
    let logs = [
        ("front", &*format_line("received")),
        ("back", &format_line("failed")),
    ];
    let expected = [("brave-purple-otter", Certainty::Possible)];
    check_matches(
        &logs,
        "`fields.request_id`",
        &[("{received} and {failed}", &expected)],
    );
}

#[test]
fn a_traceparent_is_a_gap_if_its_other_reading_reorders_the_spans() {
    let format_line = |time: &str, members: &str| {
        format!(
            "{{\"time\":\"2024-03-05T10:00:00.{time}Z\",\"msg\":\"served\",\"trace_id\":\"{TRACE}\",{members}}}\n"
        )
    };
    let members =
        format!(r#""span_id":"b7ad6b7169203331","traceparent":"00-{TRACE}-00f067aa0ba902b7-01""#);
    let naming = format_line("200", &members);
    let (named, child) = (
        r#""span_id":"00f067aa0ba902b7""#,
        r#""span_id":"00f067aa0ba902b7","parent_span_id":"b7ad6b7169203331""#,
    );
    for (time, members, source, status, first_node) in [
        ("300", named, "", Status::Partial, "naming"),
        (
            "300",
            named,
            "fields = { parent_span_id = 'traceparent' }",
            Status::Complete,
            "named",
        ),
        ("100", named, "", Status::Partial, "named"),
        (
            "100",
            named,
            "fields = { parent_span_id = 'traceparent' }",
            Status::Complete,
            "named",
        ),
        ("300", child, "", Status::Complete, "naming"),
    ] {
        let logs = [("naming", &*naming), ("named", &format_line(time, members))];
        check_with_and_without_index(&logs, source, |run_query| {
            let Answer {
                traces, summary, ..
            } = run_query(&["trace", TRACE]);
            let has_notice =
                (summary.notices.iter()).any(|notice| notice.contains("`fields.parent_span_id`"));
            assert_eq!(
                (summary.status, has_notice, &*traces[0].events[0].node),
                (status, status == Status::Partial, first_node),
                "{time} {members} {source}"
            );
        });
    }
}

#[test]
fn a_sum_beyond_the_limit_is_truncated() {
    let log = "2024-03-05T10:00:00Z INFO paid small=1e28 large=1e29\n".repeat(2);
    check_with_and_without_index(&[("node", &log)], "", |run_query| {
        for (value, status) in [
            ("--value=small", Status::Complete),
            ("--value=large", Status::Truncated),
        ] {
            assert_eq!(
                run_query(&["stats", value]).summary.status,
                status,
                "{value}"
            );
        }
    });
}

#[test]
fn a_match_that_rests_on_an_ambiguous_event_is_possible() {
    let line = format!(
        "2024-03-05T10:00:00Z  INFO 7 --- [pay] [billing] [           main] c.e.A : charged took=1,250ms trace_id={TRACE}\n"
    );
    let other = "2024-03-05T10:00:00Z INFO charged trace_id=0af7651916cd43dd8448eb211c80319c\n";
    check_with_and_without_index(&[("pay", &line), ("shop", other)], "", |run_query| {
        for (pattern, expected) in [
            ("{charged not service:pay}", (1, 1)),
            ("{charged not took>1s}", (1, 1)),
            ("{charged} and not {service:pay}", (0, 2)),
            ("{charged not service:bank}", (2, 0)),
        ] {
            for plan in ["--plan-owner-count=1", "--plan-owner-count=2"] {
                let count = run_query(&["traces", pattern, plan]).summary.count;
                assert_eq!(
                    (count.certain, count.possible),
                    expected,
                    "{pattern} {plan}"
                );
            }
        }
    });
}

#[test]
fn an_undecided_time_is_a_gap_in_the_windows_of_both_readings() {
    let usual = "{\"level\":\"info\",\"time\":\"2024-03-05T10:00:00Z\",\"message\":\"served\"}\n";
    let undecided = format!(
        "{{\"level\":\"info\",\"ts\":\"2024-03-05T10:00:01Z\",\"time\":\"2020-01-01T00:00:00Z\",\"message\":\"booked\",\"trace_id\":\"{TRACE}\"}}\n"
    );
    let ambiguous: [&[&str]; 6] = [
        &["stats", "booked", "--since=2024-03-05T10:00:01Z"],
        &[
            "stats",
            "booked",
            "--since=2019-12-31",
            "--until=2020-01-02",
        ],
        &["stats", "booked", "--step=52w"],
        &["search", "booked"],
        &["traces", "{booked}", "--since=2024-03-05"],
        &["trace", TRACE],
    ];
    let exact: [&[&str]; 3] = [
        &["stats", "booked"],
        &["search", "served"],
        &[
            "search",
            "booked",
            "--since=2022-01-01",
            "--until=2023-01-01",
        ],
    ];
    for later_count in [0, 2] {
        let log = [
            usual.repeat(5),
            undecided.clone(),
            usual.repeat(later_count),
        ]
        .concat();
        check_gaps(&log, "", "`fields.time`", &ambiguous, &exact);
        check_gaps(&log, "fields = { time = 'ts' }", "", &[], &ambiguous);
    }
}
